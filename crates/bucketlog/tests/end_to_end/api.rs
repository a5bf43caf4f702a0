//! The API below the language bindings, on a real cluster and beside the command line.

use std::sync::Arc;

use bucketlog_api::*;
use bucketlog_state::faults::FaultyStore;

use crate::harness::{LONG_TIMEOUT, TestCluster, block_on};

fn open_network(cluster: &TestCluster, store: Arc<dyn StateStore>) -> Network {
    let config = ClientConfig { append_timeout: LONG_TIMEOUT, read_timeout: LONG_TIMEOUT, ..ClientConfig::default() };
    Network::new(&std::fs::read_to_string(cluster.cluster.network_file()).unwrap(), config, store).unwrap()
}

fn create_device(cluster: &TestCluster) -> Network {
    open_network(cluster, Arc::new(MemoryStore::default()))
}

/// Checks `is_reached` only after each new status, as an application does.
async fn wait_for_state(session: &Session, is_reached: impl AsyncFn(&Status) -> bool) {
    let wait_for_revisions = async {
        let mut status = session.get_status();
        while !is_reached(&status).await {
            status = session.wait_for_status(status.revision).await;
        }
    };
    let result = tokio::time::timeout(LONG_TIMEOUT, wait_for_revisions).await;
    result.unwrap_or_else(|_| panic!("the last status is {:?}", session.get_status()));
}

async fn wait_until_saved(session: &Session, path: &str, text: &str) {
    let is_saved = async |_: &Status| {
        let document = session.open_document(path).await.unwrap();
        document.get_contents().await.as_deref() == Some(text.as_bytes())
            && session.list_documents(path).await.unwrap().first().is_some_and(|document| document.is_saved)
    };
    wait_for_state(session, is_saved).await;
}

async fn set_text(session: &Session, path: &str, text: &str) {
    session.open_document(path).await.unwrap().set_contents(text.into()).await.unwrap();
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
        assert!(matches!(&documents[..], [DocumentInfo { is_saved: false, .. }]), "{documents:?}");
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
        assert_eq!(documents, [DocumentInfo { path: "note".into(), content_id: None, is_saved: false }]);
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
        session.migrate_bucket(others.clone()).await.unwrap();
        let mut audits = session.audit_providers(true).await.unwrap();
        audits.sort_by(|left, right| left.provider.cmp(&right.provider));
        others.sort();
        let pass = |provider| AuditResult { provider, failure: None, evidence: None };
        assert_eq!(audits, Vec::from_iter(others.into_iter().map(pass)));
    });
}

/// A binding spawns each call on its runtime, which this would not compile without.
#[expect(dead_code, reason = "the compiler is the check")]
fn spawn_calls(network: Arc<Network>) {
    tokio::spawn(async move {
        network.create_sign_up_request("", None).await?;
        let session = network.sign_up("").await?;
        session.open_document("").await?.set_contents(session.read_file("", None).await?.contents).await?;
        session.write_file("", Vec::new(), None).await?;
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
