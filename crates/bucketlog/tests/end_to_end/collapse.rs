//! A bucket whose deleted entries its primaries have collapsed.

use std::time::Duration;

use bucketlog::cluster::ClusterOptions;
use bucketlog_client::{Archive, Bucket, Error, ImportOptions, LogEntry, generate_write_id};
use bucketlog_proof::{EntryKind, SignedEntry};
use bucketlog_protocol::api::Refusal;
use bucketlog_vault::Keys;
use futures::TryStreamExt;

use crate::harness::{LONG_TIMEOUT, Owner, TestCluster, block_on};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

/// Saves and deletes 100 blobs, waits until they are collapsed, and returns the last one.
async fn add_collapsed_run(bucket: &Bucket) -> SignedEntry {
    let entries: Vec<_> =
        (0..100).map(|index| bucket.sign_blob(generate_write_id(), vec![index; 500].into()).unwrap()).collect();
    let saved = bucket.submit_batch(entries.clone()).await.unwrap();
    bucket.delete(saved.iter().map(|saved| saved.sequence..saved.sequence + 1)).await.unwrap();
    let wait_for_run = async {
        while bucket.read(saved[99].sequence).await.unwrap().collapsed_run.is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, wait_for_run).await.unwrap();
    entries[99].clone()
}

#[test]
fn collapsed_bucket_is_read_audited_copied_moved_and_exported() {
    let mut options = ClusterOptions { ledger_node_count: 1, ..Default::default() };
    options.provider_settings.insert("dispute_retention".into(), "2s".into());
    let cluster = TestCluster::start_with(options);
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let owner = Keys::derive(&phrase.parse().unwrap()).signing_key().clone();
    user.append_blob(b"first");
    let proof = user.get_stdout(&["prove", &user.append_blob(b"deleted").to_string()], b"");
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        bucket.delete(Some(1..2)).await.unwrap();
        // This primary's log, like the checkpoint that `user` knows, will end inside the run.
        cluster.cluster.stop_node(&primaries[0]).await.unwrap();
        let replayed = add_collapsed_run(&bucket).await;
        let result = bucket.submit_batch(vec![replayed]).await;
        assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Expired { .. }, .. })), "{result:?}");
        bucket.append(vec![7; 50_000]).await.unwrap();
        add_collapsed_run(&bucket).await;
        cluster.cluster.start_node(&primaries[0]).await.unwrap();
    });
    let last_sequence = user.append_blob(b"last");
    assert_eq!(user.get_stdout(&["read", "0", "--provider", &primaries[0]], b""), b"first");
    user.get_stdout(&["verify", "-"], &proof);
    user.assert_failure(&["prove", "1"], b"", 1, "its proof is no longer kept");
    user.get_json(&["audit"]);

    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    user.get_json(&["audit", "--full"]);
    user.get_stdout(&["verify", "-"], &user.get_stdout(&["prove", "0"], b""));
    assert!(user.get_json(&["export", "bucket.archive"])["deleted_count"].as_u64() > Some(200));
    assert!(user.get_path("bucket.archive").metadata().unwrap().len() < 60_000);
    user.get_json(&["verify", "bucket.archive"]);
    block_on(async {
        let archive = Archive::open(&user.get_path("bucket.archive")).unwrap();
        let imported =
            create_client(&cluster).import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        let entries: Vec<LogEntry> = imported.bucket.read_range(..).try_collect().await.unwrap();
        let blobs: Vec<_> = entries.iter().filter(|entry| entry.header.kind == EntryKind::Blob).collect();
        assert_eq!((blobs.len(), blobs[1].blob.len(), blobs[2].sequence), (3, 50_000, last_sequence));
    });
}
