//! The API below the language bindings, on a real cluster and beside the command line.

use std::sync::Arc;

use bucketlog::cluster::{ClusterOptions, Role, Signal};
use bucketlog_api::*;
use bucketlog_state::faults::FaultyStore;
use futures::future::BoxFuture;

use crate::harness::{LONG_TIMEOUT, TestCluster, block_on, generate_bytes};

pub fn open_network(cluster: &TestCluster, store: Arc<dyn StateStore>) -> Network {
    let config = ClientConfig { append_timeout: LONG_TIMEOUT, read_timeout: LONG_TIMEOUT, ..ClientConfig::default() };
    Network::new(&std::fs::read_to_string(cluster.cluster.network_file()).unwrap(), config, store).unwrap()
}

pub fn create_device(cluster: &TestCluster) -> Network {
    open_network(cluster, Arc::new(MemoryStore::default()))
}

/// Checks `is_reached` only after each new status, as an application does.
pub async fn wait_for_state(session: &Session, is_reached: impl AsyncFn(&Status) -> bool) {
    let wait_for_revisions = async {
        let mut status = session.get_status();
        while !is_reached(&status).await {
            status = session.wait_for_status(status.revision).await;
        }
    };
    let result = tokio::time::timeout(LONG_TIMEOUT, wait_for_revisions).await;
    result.unwrap_or_else(|_| panic!("the last status is {:?}", session.get_status()));
}

pub async fn wait_until_saved(session: &Session, path: &str, text: &str) {
    let is_saved = async |_: &Status| {
        let document = session.open_document(path).await.unwrap();
        document.get_contents().await.as_deref() == Some(text.as_bytes())
            && session
                .list_documents(path)
                .await
                .unwrap()
                .first()
                .is_some_and(|document| document.state == SaveState::Saved)
    };
    wait_for_state(session, is_saved).await;
}

pub async fn set_text(session: &Session, path: &str, text: &str) {
    session.open_document(path).await.unwrap().set_contents(text.into()).await.unwrap();
}

async fn read_to_end(reader: ByteReader) -> Result<Vec<u8>> {
    let mut contents = Vec::new();
    while let Some(chunk) = reader.read_chunk().await? {
        contents.extend(chunk);
    }
    assert_eq!(reader.read_chunk().await, Ok(None));
    Ok(contents)
}

pub async fn export_archive(session: &Session, path: &std::path::Path) {
    std::fs::write(path, read_to_end(session.export_archive().await.unwrap()).await.unwrap()).unwrap();
}

#[test]
fn edits_reach_other_devices_with_history_and_proofs() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    block_on(async {
        let network = create_device(&cluster);
        assert_eq!(network.sign_in(&phrase).await.err().unwrap().kind, ErrorKind::NotFound);
        let laptop = network.sign_up(&phrase).await.unwrap();
        let phone = create_device(&cluster).sign_up(&phrase).await.unwrap();
        for (writer, reader, text) in [(&laptop, &phone, "first"), (&phone, &laptop, "second")] {
            set_text(writer, "note", text).await;
            wait_until_saved(reader, "note", text).await;
            wait_until_saved(writer, "note", text).await;
        }
        assert_eq!(cluster.recover_user(&phrase).get_stdout(&["get", "note", "-"], b""), b"second");

        let history = laptop.list_history("note").await.unwrap();
        assert!(history.iter().map(|version| version.byte_count).eq([5, 6]), "{history:?}");
        let first = laptop.read_file("note", Some(history[0].number)).await.unwrap();
        assert_eq!(first.contents, b"first");
        let proof = laptop.prove_version(history[0].number).await.unwrap();
        network.verify_file(proof.as_bytes()).unwrap();
        let altered = proof.replacen(&laptop.get_bucket_id(), &"0".repeat(64), 1);
        assert_eq!(network.verify_file(altered.as_bytes()).unwrap_err().kind, ErrorKind::Verification);

        let written = laptop.write_file("note", "third".into(), Some(first.version)).await.unwrap();
        assert_eq!(laptop.read_file(&written.conflict_copies[0], None).await.unwrap().contents, b"second");
        laptop.remove_tree(&written.conflict_copies[0]).await.unwrap();
        laptop.delete_tree("note").await.unwrap();
        assert_eq!(phone.read_file("note", None).await.unwrap_err().kind, ErrorKind::NotFound);
        wait_for_state(&phone, async |_| phone.list_documents("/").await.unwrap().is_empty()).await;
    });
}

#[test]
fn offline_edit_is_unsaved_until_the_network_returns() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    let store = Arc::new(FaultyStore::default());
    let network = open_network(&cluster, store.clone());
    block_on(async { network.sign_up(&phrase).await.map(drop).unwrap() });
    cluster.kill_all();
    block_on(async {
        let session = network.sign_in(&phrase).await.unwrap();
        store.set_full(true);
        let error = session.create_document("refused").unwrap().set_contents("text".into()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::StorageFull);
        store.set_full(false);
        set_text(&session, "note", "offline").await;
        let documents = session.list_documents("/").await.unwrap();
        assert!(matches!(&documents[..], [DocumentInfo { state: SaveState::Unsaved, .. }]), "{documents:?}");
    });
    cluster.start_all();
    block_on(async {
        let session = network.sign_in(&phrase).await.unwrap();
        wait_until_saved(&session, "note", "offline").await;
        assert_eq!(session.list_history("/").await.unwrap().len(), 1);
    });
}

#[test]
fn offline_removal_is_unsaved_until_the_network_returns() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    let network = create_device(&cluster);
    block_on(async {
        let session = network.sign_up(&phrase).await.unwrap();
        set_text(&session, "note", "text").await;
        wait_until_saved(&session, "note", "text").await;
    });
    cluster.kill_all();
    block_on(async {
        let session = network.sign_in(&phrase).await.unwrap();
        session.open_document("note").await.unwrap().remove_file().await.unwrap();
        let documents = session.list_documents("/").await.unwrap();
        assert_eq!(documents, [DocumentInfo { path: "note".into(), content_id: None, state: SaveState::Unsaved }]);
    });
    cluster.start_all();
    block_on(async {
        let session = network.sign_in(&phrase).await.unwrap();
        wait_for_state(&session, async |_| session.list_documents("/").await.unwrap().is_empty()).await;
        let other_session = create_device(&cluster).sign_in(&phrase).await.unwrap();
        assert_eq!(other_session.read_file("note", None).await.unwrap_err().kind, ErrorKind::NotFound);
    });
}

#[test]
fn failed_edit_is_reported_until_it_is_discarded() {
    let cluster = TestCluster::start_minimal();
    block_on(async {
        let session = create_device(&cluster).sign_up(&generate_phrase()).await.unwrap();
        session.write_file("directory/file", "text".into(), None).await.unwrap();
        session.create_document("directory").unwrap().set_contents("text".into()).await.unwrap();
        wait_for_state(&session, async |status| status.failed_edits.iter().any(|edit| edit.path == "directory")).await;
        set_text(&session, "note", "text").await;
        wait_until_saved(&session, "note", "text").await;
        session.discard_edits("directory").await.unwrap();
        wait_for_state(&session, async |status| status.failed_edits.is_empty()).await;
    });
}

#[test]
fn wait_ignores_the_error_of_an_earlier_attempt() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    block_on(async {
        let session = create_device(&cluster).sign_up(&phrase).await.unwrap();
        session.write_file("directory/file", "text".into(), None).await.unwrap();
        session.create_document("directory").unwrap().set_contents("text".into()).await.unwrap();
        assert_eq!(session.wait_until_saved("/").await.unwrap_err().kind, ErrorKind::InvalidInput);
        // The session's own removal would first attempt the edit.
        create_device(&cluster).sign_in(&phrase).await.unwrap().remove_tree("directory").await.unwrap();
        session.read_file("directory/file", None).await.unwrap_err();
        session.wait_until_saved("/").await.unwrap();
    });
}

#[test]
fn session_saves_a_cancelled_edit_and_that_of_another_process() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    block_on(async {
        let network = create_device(&cluster);
        let session = network.sign_up(&phrase).await.unwrap();
        let document = session.open_document("cancelled").await.unwrap();
        _ = futures::FutureExt::now_or_never(document.set_contents("text".into()));
        assert_eq!(document.get_contents().await.unwrap(), b"text");
        wait_until_saved(&session, "cancelled", "text").await;
        let closed = network.sign_in(&phrase).await.unwrap();
        closed.close();
        set_text(&closed, "abandoned", "text").await;
        wait_until_saved(&session, "abandoned", "text").await;
    });
}

#[test]
fn open_document_continues_after_an_import() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    block_on(async {
        let network = create_device(&cluster);
        let session = network.sign_in(&owner.phrase).await.unwrap();
        let (document, first_bucket) = (session.create_document("note").unwrap(), session.get_bucket_id());
        document.set_contents("before".into()).await.unwrap();
        wait_until_saved(&session, "note", "before").await;
        owner.user.get_json(&["export", "archive"]);
        owner.user.get_json(&["import", "archive"]);
        document.set_contents("after".into()).await.unwrap();
        wait_until_saved(&session, "note", "after").await;

        assert_ne!(session.get_bucket_id(), first_bucket);
        assert_eq!(network.sign_in(&owner.phrase).await.unwrap().get_bucket_id(), session.get_bucket_id());
        assert_eq!(session.list_documents("/").await.unwrap().len(), 1);
    });
    assert_eq!(owner.user.get_stdout(&["get", "note", "-"], b""), b"after");
}

/// Its connections never open.
#[derive(Debug)]
struct StalledConnector;

impl bucketlog_client::Connector for StalledConnector {
    fn open_stream<'a>(&'a self, _address: &'a str) -> BoxFuture<'a, std::io::Result<bucketlog_client::Stream>> {
        Box::pin(std::future::pending())
    }
}

#[test]
fn closed_connection_does_not_hide_an_import_that_another_process_has_followed() {
    let cluster = TestCluster::start_minimal();
    let (owner, store) = (cluster.create_owner(), Arc::new(MemoryStore::default()));
    block_on(async {
        let session = open_network(&cluster, store.clone()).sign_in(&owner.phrase).await.unwrap();
        let genesis = std::fs::read_to_string(cluster.cluster.network_file()).unwrap();
        let config = ClientConfig { connector: Arc::new(StalledConnector), ..ClientConfig::default() };
        let idle = Network::new(&genesis, config, store).unwrap().sign_in(&owner.phrase).await.unwrap();
        ["export", "import"].into_iter().for_each(|command| _ = owner.user.get_json(&[command, "archive"]));
        set_text(&session, "note", "text").await;
        session.wait_until_saved("/").await.unwrap();
        wait_for_state(&idle, async |_| idle.get_bucket_id() == session.get_bucket_id()).await;
        assert_eq!(idle.open_document("note").await.unwrap().get_contents().await.unwrap(), b"text");
    });
}

#[test]
fn company_pays_for_a_bucket_that_its_user_audits_and_moves() {
    let (cluster, phrase) = (TestCluster::start(), generate_phrase());
    let company = cluster.create_owner().user;
    block_on(async {
        let network = create_device(&cluster);
        let request = network.create_sign_up_request(&phrase, Some(&company.get_key())).await.unwrap();
        company.get_stdout(&["account", "create-buckets", "-"], request.as_bytes());
        let session = network.sign_in(&phrase).await.unwrap();
        session.write_file("file", "text".into(), None).await.unwrap();

        let providers = session.list_providers().await.unwrap().into_iter();
        let mut others = Vec::from_iter(providers.filter(|provider| !provider.is_primary).map(|provider| provider.id));
        assert_eq!(session.select_providers(Goal::Cheapest).await.unwrap().len(), 3);
        assert_eq!(session.migrate_bucket(others[..2].to_vec()).await.unwrap_err().kind, ErrorKind::InvalidInput);
        network.verify_file(session.migrate_bucket(others.clone()).await.unwrap().unwrap().as_bytes()).unwrap();
        export_archive(&session, &company.get_path("archive")).await;
        company.get_json(&["verify", "archive"]);
        let mut audits = session.audit_providers(true).await.unwrap();
        audits.sort_by(|left, right| left.provider.cmp(&right.provider));
        others.sort();
        let pass = |provider| AuditResult { provider, folder: None, failure: None, evidence: None };
        assert_eq!(audits, Vec::from_iter(others.into_iter().map(pass)));
    });
}

#[test]
fn watcher_reports_each_state_and_the_changes_of_other_devices() {
    // The leader does not change, so two paused followers leave it able to acknowledge and unable to save.
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
    options.window.length_ms = 86_400_000.try_into().unwrap();
    let (cluster, phrase) = (TestCluster::start_with(options), generate_phrase());
    block_on(async {
        let session = create_device(&cluster).sign_up(&phrase).await.unwrap();
        session.write_file("other/file", "text".into(), None).await.unwrap();
        let watcher = session.watch_documents("notes").unwrap();
        let wait_for_changes =
            async || tokio::time::timeout(LONG_TIMEOUT, watcher.wait_for_changes()).await.unwrap().unwrap();
        assert_eq!(wait_for_changes().await, Some(DocumentChanges { changed: Vec::new(), removed: Vec::new() }));

        let receipt = cluster.recover_user(&phrase);
        receipt.get_stdout(&["append", "-", "--receipt", "receipt"], b"blob");
        let receipt = std::fs::read_to_string(receipt.get_path("receipt")).unwrap();
        let leader =
            serde_json::from_str::<serde_json::Value>(&receipt).unwrap()["receipt"]["proposal"]["proposer"].clone();
        let followers = cluster.cluster.get_nodes(Role::Provider).filter(|node| leader != node.id.to_string());
        let followers = Vec::from_iter(followers.map(|node| &node.name));
        assert_eq!(followers.len(), 2);
        let signal_followers =
            |signal| followers.iter().for_each(|name| cluster.cluster.signal_node(name, signal).unwrap());
        // A write needs a fresh read within the last 2 s, which needs a follower. A loaded machine may miss that.
        for index in 0.. {
            session.prepare_write().await.unwrap();
            signal_followers(Signal::STOP);
            set_text(&session, "notes/note", &index.to_string()).await;
            let wait_for_receipt =
                async { while wait_for_changes().await.unwrap().changed[0].state == SaveState::Unsaved {} };
            let has_receipt = tokio::time::timeout(std::time::Duration::from_secs(10), wait_for_receipt).await.is_ok();
            let expected_state = if has_receipt { SaveState::Acknowledged } else { SaveState::Unsaved };
            assert_eq!(session.list_documents("notes").await.unwrap()[0].state, expected_state);
            signal_followers(Signal::CONT);
            while wait_for_changes().await.unwrap().changed[0].state != SaveState::Saved {}
            if has_receipt {
                break;
            }
            assert!(index < 10, "no edit was acknowledged");
        }

        let other_session = create_device(&cluster).sign_in(&phrase).await.unwrap();
        other_session.write_file("notes/new", "text".into(), None).await.unwrap();
        assert_eq!(wait_for_changes().await.unwrap().changed, other_session.list_documents("notes/new").await.unwrap());
        other_session.remove_tree("notes/note").await.unwrap();
        assert_eq!(wait_for_changes().await.unwrap().removed, ["notes/note"]);
        assert_eq!(tokio::join!(wait_for_changes(), async { session.close() }).0, None);
    });
}

#[test]
fn guest_shares_a_store_with_the_owner_and_follows_an_import_until_it_is_revoked() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    let (owner, key) = (cluster.create_owner(), derive_public_key(&phrase).unwrap());
    block_on(async {
        let network = create_device(&cluster);
        let session = network.sign_in(&owner.phrase).await.unwrap();
        session.write_file("note", "owner".into(), None).await.unwrap();
        let invitation = session.grant_access(&key, Access::Write).await.unwrap();
        assert_eq!(session.list_grants().await.unwrap(), [Grant { key: key.clone(), access: Access::Write }]);
        let error = network.join_bucket(&phrase, &invitation, &key).await.err().unwrap();
        assert!(error.message.contains("it is from key"), "{error}");
        let guest = network.join_bucket(&phrase, &invitation, &owner.user.get_key()).await.unwrap();
        assert_eq!(guest.revoke_access(&key).await.unwrap_err().kind, ErrorKind::Refused);
        wait_until_saved(&guest, "note", "owner").await;

        ["export", "import"].into_iter().for_each(|command| _ = owner.user.get_json(&[command, "archive"]));
        set_text(&guest, "note", "guest").await;
        wait_until_saved(&session, "note", "guest").await;
        let reader = cluster.create_user();
        let invitation = session.grant_access(&reader.get_key(), Access::Read).await.unwrap();
        reader.get_json(&["join", &invitation, "--owner", &owner.user.get_key()]);
        assert_eq!(reader.get_stdout(&["get", "note", "-"], b""), b"guest");

        session.revoke_access(&key).await.unwrap();
        set_text(&guest, "note", "revoked").await;
        let is_refused = |error: &Error| error.kind == ErrorKind::Refused;
        wait_for_state(&guest, async |status| {
            status.error.iter().chain(status.failed_edits.iter().map(|edit| &edit.error)).any(is_refused)
        })
        .await;
        assert_eq!(guest.list_documents("/").await.unwrap()[0].state, SaveState::Unsaved);
        wait_until_saved(&session, "note", "guest").await;
    });
}

#[test]
fn streamed_files_equal_whole_ones_and_a_dropped_writer_changes_nothing() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    block_on(async {
        let session = create_device(&cluster).sign_in(&owner.phrase).await.unwrap();
        let mut base = None;
        let chunk_bytes = bucketlog_vault_core::envelope::PACK_BYTES;
        for length in [0, 1, chunk_bytes - 1, chunk_bytes, 2 * chunk_bytes, 30 * chunk_bytes + 1] {
            let (contents, writer) = (generate_bytes(length), session.create_file("file", base, None).unwrap());
            for piece in contents.chunks(700_001).chain([&[][..]]) {
                writer.write_chunk(piece.to_vec()).await.unwrap();
            }
            let written = writer.finish_file().await.unwrap();
            assert_eq!(written.conflict_copies, [""; 0]);
            assert_eq!(writer.write_chunk(vec![1]).await.unwrap_err().kind, ErrorKind::InvalidInput);
            let file = session.open_file("file", None).await.unwrap();
            assert_eq!((&file.version, file.byte_count), (&written.version, length as u64));
            assert!(read_to_end(file.reader).await.unwrap() == contents, "{length}");
            let range = session.open_range("file", None, length as u64 / 2, Some(9)).await.unwrap();
            assert_eq!(read_to_end(range.reader).await.unwrap(), contents[length / 2..length.min(length / 2 + 9)]);
            let copy = session.write_file("copy", contents, None).await.unwrap();
            session.rename_tree("copy", &format!("copy-{length}")).await.unwrap();
            assert_eq!(copy.version.content_id, written.version.content_id);
            base = Some(written.version);
        }
        let writer = session.create_file("file", base.clone(), None).unwrap();
        for _ in 0..40 {
            writer.write_chunk(generate_bytes(100_000)).await.unwrap();
        }
        drop(writer);
        let writer = session.create_file("file", base.clone(), Some(1 << 50)).unwrap();
        writer.write_chunk(generate_bytes(2 << 20)).await.unwrap();
        assert_eq!(writer.finish_file().await.unwrap_err().kind, ErrorKind::LimitExceeded);
        let file = session.open_file("file", None).await.unwrap();
        assert_eq!(Some(file.version), base);

        for path in ["file".to_owned(), format!("copy-{}", file.byte_count)] {
            session.delete_tree(&path).await.unwrap();
        }
        for _ in 0..2 {
            assert_eq!(file.reader.read_chunk().await.unwrap_err().kind, ErrorKind::NotFound);
        }
    });
}

#[test]
fn streamed_archive_verifies_and_imports_also_after_a_concurrent_deletion() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let (user, path) = (&owner.user, owner.user.get_path("archive"));
    block_on(async {
        let session = create_device(&cluster).sign_in(&owner.phrase).await.unwrap();
        export_archive(&session, &path).await;
        user.get_json(&["verify", "archive"]);
        session.write_file("large", generate_bytes(5 << 20), None).await.unwrap();
        session.write_file("note", "text".into(), None).await.unwrap();
        let reader = session.export_archive().await.unwrap();
        session.delete_tree("large").await.unwrap();
        std::fs::write(&path, read_to_end(reader).await.unwrap()).unwrap();
    });
    assert!(path.metadata().unwrap().len() < 1 << 20, "the deleted file is not in the archive");
    ["verify", "import"].into_iter().for_each(|command| _ = user.get_json(&[command, "archive"]));
    assert_eq!(user.get_stdout(&["get", "note", "-"], b""), b"text");
}

/// A binding spawns each call on its runtime, which this would not compile without.
#[expect(dead_code, reason = "the compiler is the check")]
fn spawn_calls(network: Arc<Network>) {
    tokio::spawn(async move {
        network.create_sign_up_request("", None).await?;
        let session = network.sign_up("").await?;
        session.open_document("").await?.set_contents(session.read_file("", None).await?.contents).await?;
        session.write_file("", Vec::new(), None).await?;
        let (writer, guest) = (session.create_file("", None, None)?, network.join_bucket("", "", "").await?);
        _ = tokio::join!(writer.write_chunk(Vec::new()), writer.finish_file(), session.list_receipts());
        _ = tokio::join!(guest.grant_access("", Access::Read), guest.revoke_access(""), guest.list_grants());
        session.open_file("", None).await?.reader.read_chunk().await?;
        session.export_archive().await?.read_chunk().await?;
        session.watch_documents("")?.wait_for_changes().await?;
        session.migrate_bucket(session.select_providers(Goal::Fastest).await?).await?;
        _ = tokio::join!(session.audit_providers(true), session.list_providers(), session.wait_for_status(0));
        _ = tokio::join!(session.list_documents(""), session.list_history(""), session.prove_version(0));
        tokio::try_join!(
            session.remove_tree(""),
            session.delete_tree(""),
            session.discard_edits(""),
            session.prepare_write()
        )
    });
}
