//! Providers with full or several disks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{fs, io};

use bucketlog_client::ExportOptions;
use bucketlog_proof::audit::AuditOperation;
use bucketlog_proof::{Deletion, EntryKind, Operation, SigningKey, Transaction};
use bucketlog_provider::{RunError, run_provider_until};
use bucketlog_rpc::TlsIdentity;
use bucketlog_rpc::proto::replication_client::ReplicationClient;
use bucketlog_store::platform::{FileWriter, Interceptor, intercept_platform};
use bucketlog_vault::files::Vault;
use bucketlog_vault::{Keys, RecoveryPhrase};

use crate::bucket::Bucket;
use crate::cluster::{Cluster, TIMEOUT, copy_directory, wait_until};
use crate::limits::build_fetch;
use crate::sdk::create_client;
use crate::startup::{
    append_anchored_blob, assert_refusal, create_snapshot, read_files, spawn_failing_provider, swap_snapshot,
};

const DISK_BYTES: u64 = 1 << 40;

#[derive(Debug, Default)]
struct DiskState {
    is_quota_exceeded: AtomicBool,
    exceeds_quota_after_sync: AtomicBool,
    failed_write_count: AtomicU64,
    used_bytes: AtomicU64,
}

impl DiskState {
    fn check_quota(&self) -> io::Result<()> {
        if !self.is_quota_exceeded.load(Relaxed) {
            return Ok(());
        }
        self.failed_write_count.fetch_add(1, Relaxed);
        Err(io::ErrorKind::QuotaExceeded.into())
    }
}

#[derive(Clone, Debug, Default)]
struct LimitedDisk(Arc<DiskState>);

struct LimitedFile(Box<dyn FileWriter>, Arc<DiskState>);

impl Interceptor for LimitedDisk {
    fn wrap_segment(&self, _path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        Box::new(LimitedFile(file, self.0.clone()))
    }

    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(DISK_BYTES - self.0.used_bytes.load(Relaxed))
    }

    /// The real platform may create a file for this.
    fn get_write_alignment(&self, actual: usize) -> io::Result<usize> {
        self.0.check_quota().map(|()| actual)
    }
}

impl FileWriter for LimitedFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.check_quota().and_then(|()| self.0.write_at(bytes, offset))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.1.is_quota_exceeded.fetch_or(self.1.exceeds_quota_after_sync.swap(false, Relaxed), Relaxed);
        self.0.sync()
    }
}

#[tokio::test]
async fn provider_waits_for_disk_space_during_its_start_and_its_registration() {
    for is_store_open in [false, true] {
        let (mut cluster, disk) = (Cluster::new(), LimitedDisk::default());
        cluster.configs[0].platform = Some(intercept_platform(disk.clone()));
        disk.0.is_quota_exceeded.store(!is_store_open, Relaxed);
        // The first sync ends the activation, which precedes the registration.
        disk.0.exceeds_quota_after_sync.store(is_store_open, Relaxed);
        cluster.spawn_provider(0);
        cluster.start_ledger();
        wait_until("the provider is registered", async || {
            let entry = cluster.ledger.get_provider(cluster.keys[0].public_key()).await.unwrap();
            (entry.is_some() || !is_store_open).then_some(())
        })
        .await;
        let expected_count = disk.0.failed_write_count.load(Relaxed) + 4;
        let has_retried = async || (disk.0.failed_write_count.load(Relaxed) >= expected_count).then_some(());
        wait_until("the write is repeated", has_retried).await;
        disk.0.is_quota_exceeded.store(false, Relaxed);
        wait_until("the provider is ready", async || cluster.is_ready(0).await.then_some(())).await;
    }
}

#[tokio::test]
async fn disks_that_refuse_blobs_still_save_a_deletion() {
    let (mut cluster, disk, min_free_bytes) = (Cluster::new(), LimitedDisk::default(), 1 << 30);
    for config in &mut cluster.configs {
        config.platform = Some(intercept_platform(disk.clone()));
        config.min_free_bytes = Some(min_free_bytes);
    }
    cluster.start_all().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    bucket.append_blob(&client, "first").await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    // Accepted blobs have used up their part of the reserve.
    let free_bytes = min_free_bytes / 3;
    disk.0.used_bytes.store(DISK_BYTES - free_bytes, Relaxed);
    for index in 0..3 {
        cluster.wait_for_metric(index, "disk_available_bytes", free_bytes).await;
    }
    bucket.try_append(&client, &bucket.sign_blob("second")).await.unwrap_err();
    let deletion = Deletion::split_ranges(std::iter::once(0..1)).remove(0);
    let entry = bucket.sign_entry(&bucket.owner, EntryKind::Delete, deletion.to_blob());
    assert_eq!(bucket.try_append(&client, &entry).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_that_refuse_blobs_still_delete_a_file() {
    let (mut cluster, disk, min_free_bytes) = (Cluster::new(), LimitedDisk::default(), 1 << 30);
    for config in &mut cluster.configs[..2] {
        config.platform = Some(intercept_platform(disk.clone()));
        config.min_free_bytes = Some(min_free_bytes);
    }
    cluster.start_all().await;
    let (client, keys) = (create_client(&cluster), Keys::derive(&RecoveryPhrase::generate()));
    let bucket = client.create_bucket(keys.signing_key(), 0, Some(cluster.get_primaries())).await.unwrap();
    let vault = Vault::open(bucket.clone(), &keys, &keys.derive_owner_access(), Default::default()).await.unwrap();
    // The files share a pack, which the deletion rewrites.
    let (directory, mut contents) = (tempfile::tempdir().unwrap(), vec![0; 300_000]);
    for name in ["deleted", "kept"] {
        rand::fill(&mut contents[..]);
        std::fs::write(directory.path().join(name), &contents).unwrap();
    }
    vault.put_tree(directory.path(), &"files".parse().unwrap()).await.unwrap();
    let size = bucket.head().await.unwrap().checkpoint.size;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", size).await;
    }
    // Accepted blobs have used up their part of the reserve.
    let free_bytes = min_free_bytes / 2 - 1;
    disk.0.used_bytes.store(DISK_BYTES - free_bytes, Relaxed);
    for index in 0..2 {
        cluster.wait_for_metric(index, "disk_available_bytes", free_bytes).await;
    }
    let (_, report) = vault.delete_tree(&"files/deleted".parse().unwrap()).await.unwrap();
    assert!(report.rewritten_bytes >= 300_000);
    assert!(bucket.head().await.unwrap().checkpoint.live_byte_count < 400_000);
    assert_eq!(vault.read_file(&"files/kept".parse().unwrap(), None).await.unwrap(), contents);
}

/// Reports half as much free space below its path as elsewhere.
#[derive(Debug)]
struct SmallerDisk(PathBuf);

impl Interceptor for SmallerDisk {
    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64> {
        Ok(if directory.starts_with(&self.0) { DISK_BYTES / 2 } else { DISK_BYTES })
    }
}

/// Gives provider 0 an extra directory. Returns its data directory and the extra one.
fn add_extra_directory(cluster: &mut Cluster) -> (PathBuf, PathBuf) {
    let config = &mut cluster.configs[0];
    let extra_directory = config.data_directory.with_extension("extra");
    fs::create_dir(&extra_directory).unwrap();
    config.extra_data_directories.push(extra_directory.clone());
    (config.data_directory.clone(), extra_directory)
}

#[tokio::test]
async fn refused_snapshot_leaves_the_volume_usable() {
    let mut cluster = Cluster::new();
    let (directory, extra_directory) = add_extra_directory(&mut cluster);
    let snapshot = directory.with_extension("snapshot");
    cluster.configs[0].platform = Some(intercept_platform(SmallerDisk(extra_directory.clone())));
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(0);
    copy_directory(&directory, &snapshot);
    cluster.start_provider(0).await;
    let blob = append_anchored_blob(&cluster, &bucket).await;
    cluster.stop_provider(0);

    let mut config = cluster.configs[0].clone();
    config.platform = Some(intercept_platform(SmallerDisk(snapshot.clone())));
    config.data_directory = snapshot;
    let run =
        run_provider_until(config, cluster.keys[0].clone(), cluster.genesis.clone(), None, std::future::pending());
    let result = tokio::time::timeout(TIMEOUT, run).await.unwrap();
    assert!(matches!(result, Err(RunError::UnacceptedDisk { .. })), "{result:?}");
    assert_eq!(fs::read_dir(extra_directory.join("bulk")).unwrap().count(), 0);
    cluster.start_provider(0).await;
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
    cluster.wait_for_metric(0, "disk_available_bytes", DISK_BYTES / 2 * 3).await;
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(0), 1).await, [blob]);
}

#[tokio::test]
async fn old_extra_directory_loses_no_state_and_its_volume_stays_usable() {
    let mut cluster = Cluster::new();
    let (directory, extra_directory) = add_extra_directory(&mut cluster);
    let (snapshot, volume) = (directory.with_extension("snapshot"), directory.with_extension("volume"));
    cluster.configs[0].move_window_bytes = Some(1);
    cluster.start_all().await;
    let (bucket, blob) = (Bucket::create(&cluster).await, "blob".repeat(100));
    copy_directory(&extra_directory, &snapshot);
    bucket.append_blob(&cluster.connect_provider(0), blob.clone()).await;
    cluster.wait_for_metric(0, "entries", 1).await;
    // The restart ends the blob's segment.
    cluster.stop_provider(0);
    cluster.start_provider(0).await;
    let has_compacted = async || cluster.get_metric(0, "compacted_bytes_total").await.filter(|count| *count > 0);
    wait_until("the blob has left the journal", has_compacted).await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    let expected_files = read_files(&extra_directory);
    assert_eq!(fs::read_dir(extra_directory.join("bulk")).unwrap().count(), 1);
    fs::rename(&extra_directory, &volume).and_then(|()| fs::rename(&snapshot, &extra_directory)).unwrap();
    cluster.start_provider(0).await;
    cluster.stop_provider(0);
    fs::rename(&extra_directory, &snapshot).and_then(|()| fs::rename(&volume, &extra_directory)).unwrap();
    cluster.start_provider(0).await;
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
    assert!(bucket.read_blobs(&cluster.connect_provider(0), 1).await == [&blob[..]]);
    assert!(read_files(&extra_directory) == expected_files);

    // While the old copy is in use, the peers supply the blob that it lacks.
    cluster.stop_provider(0);
    fs::rename(&extra_directory, &volume).and_then(|()| fs::rename(&snapshot, &extra_directory)).unwrap();
    for index in [1, 2, 0] {
        cluster.start_provider(index).await;
    }
    cluster.wait_for_metric(0, "repaired_entries_total", 1).await;
    assert!(bucket.read_blobs(&cluster.connect_provider(0), 1).await == [&blob[..]]);
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
}

#[tokio::test]
async fn old_data_directory_is_refused_although_the_extra_directory_is_current() {
    let mut cluster = Cluster::new();
    let (directory, extra_directory) = add_extra_directory(&mut cluster);
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    create_snapshot(&cluster, 0, 0).await;
    let blob = append_anchored_blob(&cluster, &bucket).await;
    cluster.stop_provider(0);
    swap_snapshot(&cluster, 0);
    let read_all_files = || [read_files(&directory), read_files(&extra_directory)];
    let expected_files = read_all_files();
    assert_refusal(spawn_failing_provider(&cluster, 0)).await;
    assert!(read_all_files() == expected_files, "a refused start changed a file");
    swap_snapshot(&cluster, 0);
    cluster.start_provider(0).await;
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(0), 1).await, [blob]);
}

#[tokio::test]
async fn provider_uses_its_extra_disk_after_a_restart_without_the_ledger() {
    let mut cluster = Cluster::new();
    let (directory, extra_directory) = add_extra_directory(&mut cluster);
    cluster.configs[0].platform = Some(intercept_platform(SmallerDisk(directory)));
    cluster.configs[0].move_window_bytes = Some(1);
    cluster.start_all().await;
    cluster.wait_for_metric(0, "disk_available_bytes", DISK_BYTES / 2 * 3).await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "before".repeat(100)).await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    cluster.stop_ledger();
    cluster.stop_provider(0);
    cluster.start_provider(0).await;
    cluster.wait_for_metric(0, "disk_available_bytes", DISK_BYTES / 2 * 3).await;
    wait_until("the blob has moved", async || fs::read_dir(extra_directory.join("bulk")).unwrap().next())
        .await
        .unwrap();
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "after").await, 1);
}

/// Has no space below `directory` while `state` is over its quota, and less space elsewhere than it otherwise has there.
#[derive(Debug)]
struct LargerDisk {
    directory: PathBuf,
    state: Arc<DiskState>,
}

impl Interceptor for LargerDisk {
    fn wrap_segment(&self, path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        if path.starts_with(&self.directory) { Box::new(LimitedFile(file, self.state.clone())) } else { file }
    }

    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64> {
        Ok(match directory.starts_with(&self.directory) {
            true if self.state.is_quota_exceeded.load(Relaxed) => 0,
            true => DISK_BYTES,
            false => DISK_BYTES / 2,
        })
    }
}

#[tokio::test]
async fn provider_with_an_extra_disk_starts_if_the_disk_of_its_journal_is_full() {
    let mut cluster = Cluster::new();
    let ((directory, extra_directory), state) = (add_extra_directory(&mut cluster), Arc::new(DiskState::default()));
    cluster.configs[0].platform = Some(intercept_platform(LargerDisk { directory, state: state.clone() }));
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "before").await;
    cluster.stop_provider(0);
    assert!(!extra_directory.join("journal").exists());
    state.is_quota_exceeded.store(true, Relaxed);
    cluster.start_provider(0).await;
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(0), 1).await, ["before"]);
}

/// Fails a read with `EIO` for each set bit, starting with the lowest bit and the next read.
#[derive(Debug)]
struct FailingDisk(Arc<AtomicU64>);

impl Interceptor for FailingDisk {
    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(DISK_BYTES)
    }

    fn check_read(&self) -> io::Result<()> {
        const EIO: i32 = 5;
        let mask = self.0.fetch_update(Relaxed, Relaxed, |mask| Some(mask >> 1)).unwrap();
        if mask & 1 == 1 { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_calls_no_entry_lost_after_read_errors() {
    let (mut cluster, failure_mask) = (Cluster::new(), Arc::new(AtomicU64::new(0)));
    cluster.configs[0].platform = Some(intercept_platform(FailingDisk(failure_mask.clone())));
    cluster.start_all().await;
    let (client, primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append(vec![1; 20_000]).await.unwrap();
    cluster.wait_for_metric(0, "entries", 1).await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    // The restart empties the store's caches.
    cluster.start_provider(0).await;
    let options = ExportOptions { is_salvage: true, allows_lost_entries: true, ..Default::default() };
    for mask in 0..128 {
        let path = cluster.configs[0].data_directory.with_file_name(format!("archive-{mask}"));
        failure_mask.store(mask, Relaxed);
        let summary = bucket.export_archive(&path, options, |_| ()).await.unwrap();
        assert_eq!((summary.checkpoint.size, summary.lost_count), (1, 0), "failure_mask is {mask:#b}");
    }
}

/// Counts the reads of bulk disks, which block while `is_blocked`.
#[derive(Debug, Default)]
struct BulkReads {
    count: AtomicU64,
    is_blocked: AtomicBool,
}

#[derive(Debug)]
struct BlockingBulkDisk(Arc<BulkReads>);

impl Interceptor for BlockingBulkDisk {
    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(DISK_BYTES)
    }

    fn check_read(&self) -> io::Result<()> {
        if std::thread::current().name() == Some("store-read") {
            self.0.count.fetch_add(1, Relaxed);
            while self.0.is_blocked.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_from_the_journal_does_not_wait_for_copies_from_a_bulk_disk() {
    const THREAD_COUNT: u64 = 4;
    let (mut cluster, reads) = (Cluster::new(), Arc::new(BulkReads::default()));
    add_extra_directory(&mut cluster);
    for config in &mut cluster.configs {
        (config.audit_samples_per_second, config.scrub_interval) = (0, Duration::ZERO);
    }
    cluster.configs[0].platform = Some(intercept_platform(BlockingBulkDisk(reads.clone())));
    cluster.configs[0].move_window_bytes = Some(1 << 20);
    cluster.start_all().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    // A blob under 128 bytes never moves.
    bucket.append_blob(&client, "tail").await;
    for byte in 0..8 {
        bucket.append_blob(&client, vec![byte; 200_000]).await;
    }
    // A start ends the segment.
    cluster.stop_provider(0);
    cluster.start_provider(0).await;
    cluster.wait_for_metric(0, "entries", 9).await;
    // The test fetches as provider 1, which may then copy every entry.
    cluster.stop_provider(1);
    let (operation, network) = (Operation::Audit(AuditOperation::DeclareDiskDamage), cluster.identity.network());
    cluster.ledger.submit(&Transaction::sign(operation, &cluster.keys[1], &network)).await.unwrap();
    let primary = TlsIdentity::new(&cluster.keys[1], network);
    let start_fetch = |sequence| {
        let (mut client, call) =
            (ReplicationClient::new(cluster.open_channel(0, &primary)), build_fetch(&bucket, sequence));
        tokio::spawn(async move { client.fetch(call).await.map(drop) })
    };
    wait_until("entry 1 has moved", async || {
        start_fetch(1).await.unwrap().ok().filter(|()| reads.count.load(Relaxed) > 0)
    })
    .await;

    reads.is_blocked.store(true, Relaxed);
    reads.count.store(0, Relaxed);
    let copies = Vec::from_iter((0..2 * THREAD_COUNT).map(|_| start_fetch(1)));
    wait_until("all threads are blocked", async || (reads.count.load(Relaxed) >= THREAD_COUNT).then_some(())).await;
    let result = start_fetch(0).await.unwrap();
    // A read that times out frees its thread, and counts as damage.
    let timeout_count = cluster.get_metric(0, "damaged_entries_total").await;
    let finished_count = copies.iter().filter(|copy| copy.is_finished()).count();
    reads.is_blocked.store(false, Relaxed);
    result.unwrap();
    assert_eq!((timeout_count, finished_count), (Some(0), 0));
    for copy in copies {
        copy.await.unwrap().unwrap();
    }
}
