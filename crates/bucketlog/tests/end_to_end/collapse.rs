//! A bucket whose deleted entries its primaries have collapsed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog::cluster::ClusterOptions;
use bucketlog_client::{Archive, Bucket, Error, ImportOptions, LogEntry, generate_write_id};
use bucketlog_proof::{EntryKind, SignedEntry, SigningKey, WriteId};
use bucketlog_protocol::api::Refusal;
use bucketlog_vault::Keys;
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::{LONG_TIMEOUT, Owner, TestCluster, block_on, generate_bytes};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

/// Saves and deletes 100 blobs, waits until they are collapsed, and returns the last one.
pub async fn add_collapsed_run(bucket: &Bucket) -> SignedEntry {
    // A horizon between their times would collapse only the earlier ones, and could leave too few for another collapse.
    let time_us = generate_write_id().get_time_us();
    let sign_blob = |index| bucket.sign_blob(WriteId::from_time(time_us, [index; _]), vec![index; 500].into()).unwrap();
    let entries: Vec<_> = (0..100).map(sign_blob).collect();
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
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let streamed = bucket.stream_archive().await.unwrap().try_concat().await.unwrap();
        assert!(streamed.len() < 60_000);
        user.get_stdout(&["verify", "-"], &streamed);

        let archive = Archive::open(&user.get_path("bucket.archive")).unwrap();
        let imported =
            create_client(&cluster).import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        let entries: Vec<LogEntry> = imported.bucket.read_range(..).try_collect().await.unwrap();
        let blobs: Vec<_> = entries.iter().filter(|entry| entry.header.kind == EntryKind::Blob).collect();
        assert_eq!((blobs.len(), blobs[1].blob.len(), blobs[2].sequence), (3, 50_000, last_sequence));
    });
}

#[test]
fn import_of_a_resumed_export_keeps_a_deletion_that_only_a_collapse_entry_records() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.provider_settings.insert("dispute_retention".into(), "2s".into());
    let (cluster, directory) = (TestCluster::start_with(options), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, owner, path) = (create_client(&cluster), SigningKey::generate(), directory.path().join("archive"));
        let bucket = client.create_bucket(&owner, 0, None).await.unwrap();
        bucket.append_batch((0..=100).map(|index| vec![index; 500].into()).collect()).await.unwrap();
        bucket.export_archive(&path, Default::default(), |_| ()).await.unwrap();
        std::fs::rename(&path, path.with_extension("partial")).unwrap();
        let delete_sequence = bucket.delete(Some(0..100)).await.unwrap()[0].sequence;
        while bucket.read(delete_sequence).await.unwrap().collapsed_run.is_none() {
            add_collapsed_run(&bucket).await;
        }
        bucket.export_archive(&path, Default::default(), |_| ()).await.unwrap();
        let archive = Archive::open(&path).unwrap();
        assert_eq!(archive.read(0).await.unwrap().blob.len(), 500);
        let imported = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        assert_eq!(imported.bucket.head().await.unwrap().checkpoint.live_byte_count, 500);
    });
}

/// Appends and deletes until `is_done`, and returns the live blobs by sequence number.
async fn churn_bucket(bucket: &Bucket, seed: u64, is_done: &AtomicBool) -> BTreeMap<u64, Vec<u8>> {
    let (mut random, mut live) = (StdRng::seed_from_u64(seed), BTreeMap::new());
    while !is_done.load(Ordering::Relaxed) {
        let blobs: Vec<_> =
            (0..random.random_range(1..40)).map(|_| generate_bytes(random.random_range(0..8000))).collect();
        let saved = bucket.append_batch(blobs.iter().cloned().map(Into::into).collect()).await.unwrap();
        for (saved, blob) in saved.iter().zip(blobs) {
            assert_eq!(live.insert(saved.sequence, blob), None);
        }
        let probability = (live.len() as f64 / 10_000.0).min(1.0);
        let deleted: Vec<_> = live.extract_if(.., |_, _| random.random_bool(probability)).collect();
        bucket.delete(deleted.iter().map(|(sequence, _)| *sequence..sequence + 1)).await.unwrap();
    }
    live
}

#[test]
fn every_primary_keeps_exactly_the_live_blobs_through_kills_and_disk_losses() {
    let mut options = ClusterOptions { ledger_node_count: 1, provider_count: 3, ..Default::default() };
    options.provider_settings.insert("dispute_retention".into(), "1s".into());
    let cluster = TestCluster::start_with(options);
    block_on(async {
        let (client, is_done) = (create_client(&cluster), AtomicBool::new(false));
        let bucket = client.create_bucket(&SigningKey::generate(), 0, None).await.unwrap();
        let primaries = bucket.record().primaries.0;
        let inject_faults = async {
            for (index, provider) in primaries.iter().cycle().take(6).enumerate() {
                let name = provider.to_string();
                tokio::time::sleep(Duration::from_secs(1)).await;
                cluster.cluster.kill_node(&name).await.unwrap();
                if index % 2 == 1 {
                    std::fs::remove_dir_all(cluster.cluster.get_node(&name).unwrap().data_directory()).unwrap();
                    cluster.waive_disk_consent(&name);
                }
                tokio::time::sleep(Duration::from_millis(700 * index as u64)).await;
                cluster.cluster.start_node(&name).await.unwrap();
                // The next fault waits until this primary has recovered and caught up.
                let saved = bucket.append(vec![0]).await.unwrap();
                bucket.pin_provider(*provider).unwrap().read(saved.sequence).await.unwrap();
                bucket.delete(Some(saved.sequence..saved.sequence + 1)).await.unwrap();
            }
            is_done.store(true, Ordering::Relaxed);
        };
        let (expected, ()) = tokio::join!(churn_bucket(&bucket, 1, &is_done), inject_faults);
        for provider in primaries {
            let entries: Vec<LogEntry> =
                bucket.pin_provider(provider).unwrap().read_range(..).try_collect().await.unwrap();
            assert!(entries.iter().any(|entry| entry.collapsed_run.is_some()));
            let live =
                entries.iter().filter(|entry| entry.header.kind == EntryKind::Blob && entry.deleted_by.is_none());
            assert!(live.map(|entry| (entry.sequence, entry.blob.to_vec())).collect::<BTreeMap<_, _>>() == expected);
        }
    });
}
