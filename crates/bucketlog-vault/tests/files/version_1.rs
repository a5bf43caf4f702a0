//! Opens the log that the released commit 678d78e wrote for an owner and a guest. The guest's `rm` moved the other
//! files to a new pack, which that version allowed. The fixture is never regenerated, and its keys protect nothing.

use bucketlog_client::Archive;
use bucketlog_vault::files::{EntryLog, GarbageOptions, VaultPath, VersionState};
use futures::TryStreamExt;

use crate::support::TestBucket;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/shared-bucket-1.archive");

async fn describe_history(bucket: &TestBucket) -> Vec<String> {
    let (device, mut lines) = (bucket.open_device().await, Vec::new());
    for (path, version) in device.vault.list_history(&VaultPath::default()).await.unwrap().into_iter().skip(1) {
        let text = match version.state {
            VersionState::Stored(_) => {
                String::from_utf8(device.vault.read_file(&path, Some(version.number)).await.unwrap()).unwrap()
            }
            state => format!("{state:?}"),
        };
        lines.push(format!("{} {path}: {text}", version.number));
    }
    lines
}

#[tokio::test]
async fn shared_bucket_opens_whole_and_compacts() {
    let bucket = TestBucket { phrase: ("abandon ".repeat(23) + "art").parse().unwrap(), ..TestBucket::new() };
    let archive = Archive::open(FIXTURE.as_ref()).unwrap();
    let entries = archive.read_entries(0..archive.checkpoint().size).try_collect().await.unwrap();
    *bucket.entries.lock() = entries;
    let mut expected = vec![
        "3 tree/deleted: Discarded",
        "3 tree/edited: edited",
        "3 tree/kept: kept",
        "7 tree/edited: second",
        "9 tree/edited: guest",
        "9 tree/edited (conflict 9): second",
        "10 tree/deleted: Removed",
    ];
    assert_eq!(describe_history(&bucket).await, expected);
    bucket.open_device().await.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    expected.retain(|line| !line.contains("tree/deleted"));
    assert_eq!(describe_history(&bucket).await, expected);
}
