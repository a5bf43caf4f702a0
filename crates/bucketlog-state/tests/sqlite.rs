//! The SQLite store conforms, and what one flipped bit does to it.

use std::fs;
use std::sync::Arc;

use bucketlog_state::conformance::{check_store, set_value};
use bucketlog_state::{SqliteStore, StateStore};

#[tokio::test]
async fn sqlite_store_conforms() {
    let directory = tempfile::tempdir().unwrap();
    check_store([0, 1].map(|_| Arc::new(SqliteStore::open(&directory.path().join("db")).unwrap()) as _)).await;
}

#[tokio::test]
async fn flipped_bit_in_the_log_of_a_killed_process_drops_commits_without_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let store = SqliteStore::open(&get_path("db")).unwrap();
    for index in 0..100 {
        set_value(&store, &index.to_string(), Some("edit".into())).await.unwrap();
    }
    let mut log = fs::read(get_path("db-wal")).unwrap();
    let index = log.len() / 2;
    log[index] ^= 1;
    fs::write(get_path("copy-wal"), log).and_then(|()| fs::copy(get_path("db"), get_path("copy"))).unwrap();
    let key_count = SqliteStore::open(&get_path("copy")).unwrap().list_keys("").await.unwrap().len();
    println!("{key_count} of 100 committed values remain");
    assert!(key_count < 60);
}
