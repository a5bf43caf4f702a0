//! The example `notes` follows an import.

#[path = "../../../bucketlog-vault/examples/notes.rs"]
#[expect(dead_code, reason = "the test replaces `main`")]
mod example;

use std::time::{Duration, Instant};

use bucketlog_proof::Genesis;
use bucketlog_vault::Profile;
use tokio::io::AsyncWriteExt;
use tokio::task::block_in_place;

use crate::harness::TestCluster;

#[test]
fn notes_keep_their_bases_when_the_app_selects_the_successor() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let (user, network_file) = (&owner.user, owner.user.network_file.clone().unwrap());
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&network_file).unwrap()).unwrap();
    let profile = Profile::new(user.get_path("app"));
    for title in ["plan", "secret"] {
        std::fs::write(user.get_path(title), "first").unwrap();
        user.get_json(&["put", title]);
    }
    let arguments =
        [network_file.display().to_string(), user.get_path("app").display().to_string(), owner.phrase.clone()];
    let (mut writer, reader) = tokio::io::duplex(1024);
    let type_lines = async {
        let deadline = Instant::now() + Duration::from_secs(300);
        writer.write_all(b"started: text\n").await.unwrap();
        while !block_in_place(|| user.run_command(&["ls", "started"], b"")).status.success() {
            assert!(Instant::now() < deadline, "the app has saved no note");
            tokio::task::yield_now().await;
        }
        block_in_place(|| ["export", "import"].map(|command| user.get_json(&[command, "archive"])));
        writer.write_all(b"started:\n").await.unwrap();
        while profile.load_access(&genesis.network_id()).unwrap().unwrap().bucket_index == 0 {
            assert!(Instant::now() < deadline, "the app has not selected the successor");
            tokio::task::yield_now().await;
        }
        writer.write_all(b"secret:\nplan: second\n").await.unwrap();
        writer.shutdown().await.unwrap();
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { tokio::join!(example::run_app(&arguments, reader), type_lines).0.unwrap() });
    assert_eq!(user.get_json(&["ls"])["files"].as_array().unwrap().len(), 1);
    assert_eq!(user.get_stdout(&["get", "plan", "-"], b""), b"second");
}
