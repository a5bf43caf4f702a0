//! Shared folders in the API below the language bindings.

use std::sync::Arc;

use bucketlog_api::*;
use bucketlog_client::Client;
use bucketlog_vault::{Keys, Profile};

use crate::api::{create_device, export_archive, open_network, set_text, wait_for_state, wait_until_saved};
use crate::harness::{LONG_TIMEOUT, TestCluster, User, block_on};

fn create_client(cluster: &TestCluster) -> Client {
    let config = ClientConfig { read_timeout: LONG_TIMEOUT, ..ClientConfig::default() };
    let genesis = bucketlog::files::load_genesis(&cluster.cluster.network_file()).unwrap();
    Client::new(genesis, config, Arc::new(MemoryStore::default())).unwrap()
}

pub(super) fn load_profile_keys(cluster: &TestCluster, user: &User) -> Keys {
    let profile = Profile::new(user.get_path(".local/share/bucketlog/profile"));
    profile.load_device(&block_on(async { *create_client(cluster).network_id() })).unwrap().unwrap().to_keys()
}

/// Returns false if the providers refuse `keys` the first entry of `bucket`.
pub(super) fn can_read_bucket(cluster: &TestCluster, keys: &Keys, bucket: &str) -> bool {
    block_on(async {
        let bucket = create_client(cluster).open_bucket(bucket.parse().unwrap(), keys.signing_key()).await.unwrap();
        match bucket.read(0).await {
            Err(bucketlog_client::Error::Refused { .. }) => false,
            result => result.map(|_| true).unwrap(),
        }
    })
}

#[test]
fn documents_and_queued_edits_follow_a_folder_into_its_share_and_out() {
    let (cluster, phrase) = (TestCluster::start_minimal(), generate_phrase());
    block_on(async {
        let laptop = create_device(&cluster).sign_up(&phrase).await.unwrap();
        let bob = create_device(&cluster).sign_up(&generate_phrase()).await.unwrap();
        let open_document = laptop.open_document("trip/open.md").await.unwrap();
        open_document.set_contents("first".into()).await.unwrap();
        set_text(&laptop, "trip/plan.md", "first").await;
        wait_until_saved(&laptop, "trip/open.md", "first").await;
        wait_until_saved(&laptop, "trip/plan.md", "first").await;

        // A closed session saves nothing, like a device that is offline.
        let phone_network = open_network(&cluster, Arc::new(MemoryStore::default()));
        let phone = phone_network.sign_in(&phrase).await.unwrap();
        phone.close();
        set_text(&phone, "trip/plan.md", "offline").await;

        let invitation = laptop.share_folder("trip", &bob.get_identity(), Access::Write).await.unwrap();
        assert_eq!(bob.accept_share(&invitation, "shared", None).await.unwrap(), laptop.get_identity());
        wait_until_saved(&bob, "shared/plan.md", "first").await;
        open_document.set_contents("second".into()).await.unwrap();
        let phone = phone_network.sign_in(&phrase).await.unwrap();
        wait_until_saved(&bob, "shared/plan.md", "offline").await;
        wait_until_saved(&bob, "shared/open.md", "second").await;
        set_text(&bob, "shared/plan.md", "bob").await;
        wait_until_saved(&phone, "trip/plan.md", "bob").await;
        assert_eq!(phone.list_documents("/").await.unwrap().len(), 2);

        for version in laptop.list_history("trip/plan.md").await.unwrap() {
            let proof = laptop.prove_file_version("trip/plan.md", version.number).await.unwrap();
            phone_network.verify_file(proof.as_bytes()).unwrap();
        }
        let number = laptop.read_file("trip/plan.md", None).await.unwrap().version.number;
        assert_eq!(laptop.prove_version(number).await.unwrap_err().kind, ErrorKind::InvalidInput);
        assert_eq!(laptop.audit_providers(false).await.unwrap()[3].folder.as_deref(), Some("trip"));
        let reader = cluster.create_user();
        export_archive(&laptop, &reader.get_path("archive")).await;
        reader.get_json(&["verify", "archive"]);
        assert_eq!(reader.get_stdout(&["--archive", "archive", "get", "trip/plan.md", "-"], phrase.as_bytes()), b"bob");

        laptop.unshare_folder("trip", &bob.get_identity()).await.unwrap();
        set_text(&bob, "shared/plan.md", "late").await;
        set_text(&bob, "own.md", "text").await;
        wait_for_state(&bob, async |status| {
            status.failed_edits.iter().any(|edit| edit.error.kind == ErrorKind::Refused)
        })
        .await;
        wait_until_saved(&bob, "own.md", "text").await;
        assert_eq!(bob.list_shares().await.unwrap()[0].state, ShareState::Ended);
        bob.remove_tree("shared").await.unwrap();
        wait_until_saved(&bob, "shared/plan.md", "late").await;
        wait_for_state(&bob, async |status| status.failed_edits.is_empty()).await;
        assert_eq!(laptop.read_file("trip/plan.md", None).await.unwrap().contents, b"bob");
    });
}
