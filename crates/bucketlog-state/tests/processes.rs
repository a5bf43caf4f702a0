//! Processes share a `DiskStore`, and are killed during their transactions.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;

use bucketlog_state::conformance::set_value;
use bucketlog_state::{DiskStore, Durability, StateError, StateStore};
use bytes::Bytes;

const DIRECTORY_VARIABLE: &str = "BUCKETLOG_TEST_STORE";
const PROCESS_COUNT: usize = 4;
const ROUND_COUNT: usize = 10;

/// The child process. It prints the length of the value after each byte that it has appended.
#[tokio::test]
#[ignore = "the other test runs it"]
async fn append_until_killed() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) else { return };
    let store: Arc<dyn StateStore> = Arc::new(DiskStore::new(directory));
    let append_byte = |value: Result<Option<Bytes>, StateError>| {
        value.map(|value| Some([&value.unwrap_or_default()[..], &[1]].concat().into()))
    };
    loop {
        let value = store.update_value("counter", Durability::Strict, append_byte).await.unwrap();
        println!("\nlength {}", value.unwrap().len());
        for value in [Some("value".into()), None] {
            set_value(&*store, "temporary", value).await.unwrap();
        }
    }
}

#[tokio::test]
async fn killed_processes_lose_no_acknowledged_update() {
    let (directory, mut lengths) = (tempfile::tempdir().unwrap(), Vec::<usize>::new());
    for round in 0..ROUND_COUNT {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--ignored", "--nocapture"]).env(DIRECTORY_VARIABLE, directory.path()).stdout(Stdio::piped());
        for mut child in [(); PROCESS_COUNT].map(|()| command.spawn().unwrap()) {
            let lines = BufReader::new(child.stdout.take().unwrap()).lines();
            let mut acknowledged =
                lines.filter_map(|line| line.unwrap().strip_prefix("length ")?.parse::<usize>().ok());
            lengths.extend(acknowledged.by_ref().take(1 + round));
            child.kill().unwrap();
            lengths.extend(acknowledged);
            assert_ne!(child.wait().unwrap().code(), Some(101), "the child process has panicked");
        }
    }
    lengths.sort_unstable();
    assert!(lengths.len() >= PROCESS_COUNT * ROUND_COUNT, "{lengths:?}");
    assert!(lengths.is_sorted_by(|left, right| left < right), "two updates had the same base: {lengths:?}");
    let value = DiskStore::new(directory.path()).read_value("counter").await.unwrap().unwrap();
    assert!(Some(&value.len()) >= lengths.last(), "{} bytes remain of {:?}", value.len(), lengths.last());
}
