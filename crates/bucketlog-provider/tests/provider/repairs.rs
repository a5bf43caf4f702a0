//! Damage that a provider repairs while it serves.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use bucketlog_proof::Record;
use bucketlog_proof::audit::RecoveryKind;

use crate::audits::OLD_ENTRY_AGE;
use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};

const SECTOR_BYTES: usize = 4096;

fn build_blobs(count: usize) -> Vec<Vec<u8>> {
    (0..count).map(|index| format!("blob {index:04} ").repeat(100).into_bytes()).collect()
}

/// Saves `blobs`, and waits until peers no longer supply them freely and every provider has their footers.
async fn start_with_old_blobs(blobs: &[Vec<u8>]) -> (Cluster, Bucket) {
    let mut cluster = Cluster::new();
    cluster.configs.iter_mut().for_each(|config| config.scrub_interval = Duration::from_secs(4));
    cluster.start_all().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    for blob in blobs {
        bucket.append_blob(&client, blob.clone()).await;
    }
    let mut ends = Vec::new();
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", blobs.len() as u64).await;
        ends.push(cluster.get_metric(index, "journal_written_bytes_total").await.unwrap());
    }
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    for (index, end) in ends.into_iter().enumerate() {
        wait_for_footers(&cluster, index, end).await;
        wait_for_period_end(&cluster, index).await;
    }
    (cluster, bucket)
}

async fn wait_for_footers(cluster: &Cluster, index: usize, journal_end: u64) {
    let get_excess = async || {
        let written_bytes = cluster.get_metric(index, "journal_written_bytes_total").await?;
        written_bytes.checked_sub(cluster.get_metric(index, "unprotected_bytes").await? + journal_end)
    };
    wait_until("the records have footers", get_excess).await;
}

async fn wait_for_period_end(cluster: &Cluster, index: usize) {
    let get_status = async || cluster.ledger.get_audit_status(cluster.keys[index].public_key(), None).await.ok();
    wait_until("no recovery period is open", async || get_status().await.filter(|status| status.recovery.is_none()))
        .await;
}

/// Returns the segment of provider `index` that contains `blob`, and the offset of its sector.
fn find_blob(cluster: &Cluster, index: usize, blob: &[u8]) -> (PathBuf, usize) {
    let paths =
        fs::read_dir(cluster.configs[index].data_directory.join("journal")).unwrap().map(|entry| entry.unwrap().path());
    let find_offset = |path: PathBuf| {
        let offset = fs::read(&path).unwrap().windows(blob.len()).position(|window| window == blob)?;
        Some((path, offset / SECTOR_BYTES * SECTOR_BYTES))
    };
    paths.filter_map(find_offset).next().unwrap()
}

/// Zeroes the sectors from that of the first of `blobs` to that of the last, with all updates between them.
fn zero_blobs(cluster: &Cluster, index: usize, blobs: &[Vec<u8>]) {
    let [(path, start), (_, last_start)] =
        [&blobs[0], &blobs[blobs.len() - 1]].map(|blob| find_blob(cluster, index, blob));
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&vec![0; last_start + SECTOR_BYTES - start], start as u64).unwrap();
}

async fn wait_for_repair(cluster: &Cluster, index: usize, min_count: u64) {
    let get_count =
        async || cluster.get_metric(index, "repaired_entries_total").await.filter(|count| *count >= min_count);
    wait_until("the entries are repaired", get_count).await;
    cluster.wait_for_metric(index, "damaged_ranges", 0).await;
}

/// Requires that provider `index` has all `blobs` by itself, in its first incarnation, and that no verdict is a penalty.
async fn verify_provider(cluster: &mut Cluster, index: usize, bucket: &Bucket, blobs: &[Vec<u8>]) {
    let verdicts = cluster.ledger.list_verdicts(0).await.unwrap();
    assert!(verdicts.iter().all(|item| !matches!(&item.record, Record::Verdict(verdict) if verdict.is_penalty())));
    (0..3).filter(|other| *other != index).for_each(|other| cluster.stop_provider(other));
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(index), blobs.len()).await[..blobs.len()], *blobs);
    assert_eq!(cluster.get_metric(index, "incarnation").await, Some(1));
}

#[tokio::test]
async fn zeroed_sectors_with_updates_are_repaired_without_a_restart() {
    let blobs = build_blobs(10);
    let (mut cluster, bucket) = start_with_old_blobs(&blobs).await;
    zero_blobs(&cluster, 0, &blobs[3..6]);
    wait_for_repair(&cluster, 0, 3).await;
    // A restart would have reset this counter.
    assert_eq!(cluster.get_metric(0, "committed_entries_total").await, Some(10));
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "later").await, 10);
    verify_provider(&mut cluster, 0, &bucket, &blobs).await;
}

#[tokio::test]
async fn overlapping_damage_on_two_primaries_is_repaired_without_fees() {
    let blobs = build_blobs(150);
    let (mut cluster, bucket) = start_with_old_blobs(&blobs).await;
    zero_blobs(&cluster, 0, &blobs[..100]);
    zero_blobs(&cluster, 1, &blobs[50..]);
    let get_status = async || cluster.ledger.get_audit_status(cluster.keys[0].public_key(), None).await.ok()?.recovery;
    wait_until("the damage is declared", async || {
        get_status().await.filter(|period| period.kind == RecoveryKind::DiskLoss)
    })
    .await;
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "later").await, 150);
    for index in 0..2 {
        wait_for_repair(&cluster, index, 100).await;
        // A peer's audit can find a few entries first.
        assert!(cluster.get_metric(index, "declared_losses_total").await < Some(50));
        wait_for_period_end(&cluster, index).await;
    }
    verify_provider(&mut cluster, 1, &bucket, &blobs).await;
}

#[tokio::test]
async fn damage_is_repaired_during_an_outage_of_the_ledger() {
    let blobs = build_blobs(100);
    let (mut cluster, bucket) = start_with_old_blobs(&blobs).await;
    cluster.stop_ledger();
    zero_blobs(&cluster, 0, &blobs);
    wait_for_repair(&cluster, 0, 100).await;
    cluster.start_ledger();
    verify_provider(&mut cluster, 0, &bucket, &blobs).await;
}

#[tokio::test]
async fn segment_that_is_missing_at_a_start_needs_no_new_incarnation() {
    let blobs = build_blobs(100);
    let (mut cluster, bucket) = start_with_old_blobs(&blobs).await;
    cluster.stop_provider(0);
    cluster.start_provider(0).await;
    let end = cluster.get_metric(0, "journal_written_bytes_total").await.unwrap();
    wait_for_footers(&cluster, 0, end).await;
    cluster.stop_provider(0);
    fs::remove_file(find_blob(&cluster, 0, &blobs[0]).0).unwrap();
    cluster.start_provider(0).await;
    wait_for_repair(&cluster, 0, 100).await;
    verify_provider(&mut cluster, 0, &bucket, &blobs).await;
}
