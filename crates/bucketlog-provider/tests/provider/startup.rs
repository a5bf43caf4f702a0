//! Providers that start on old, incomplete or replaced directories. A renamed directory stands for a mounted volume.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bucketlog_client::ErrorKind;
use bucketlog_proof::SigningKey;
use bucketlog_protocol::{Input, LogReader, Output};
use bucketlog_provider::{RunError, ShardHook, run_provider_until};
use futures::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::bucket::Bucket;
use crate::cluster::{Cluster, TIMEOUT, copy_directory, wait_until};
use crate::reachability::forward_port;
use crate::sdk::create_client;

/// Exceeds the time after which witnesses can replace the ledger.
pub const OBSERVATION_TIME: Duration = Duration::from_secs(4);

fn get_directory(cluster: &Cluster, index: usize, extension: &str) -> PathBuf {
    cluster.configs[index].data_directory.with_extension(extension)
}

pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        match entry.file_type().unwrap().is_dir() {
            true => files.extend(read_files(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes))),
            false => _ = files.insert(name, fs::read(entry.path()).unwrap()),
        }
    }
    files
}

/// Copies the data directory of a running provider once it has `entry_count` durable entries.
pub async fn create_snapshot(cluster: &Cluster, index: usize, entry_count: u64) {
    cluster.wait_for_metric(index, "entries", entry_count).await;
    cluster.wait_for_metric(index, "journal_unsynced_bytes", 0).await;
    copy_directory(&cluster.configs[index].data_directory, &get_directory(cluster, index, "snapshot"));
}

/// Exchanges the data directory and its snapshot.
pub fn swap_snapshot(cluster: &Cluster, index: usize) {
    let [directory, snapshot, temporary] = ["", "snapshot", "swap"].map(|name| get_directory(cluster, index, name));
    for (source, target) in [(&directory, &temporary), (&snapshot, &directory), (&temporary, &snapshot)] {
        fs::rename(source, target).unwrap();
    }
}

/// Runs a provider that is expected to exit.
pub fn spawn_failing_provider(cluster: &Cluster, index: usize) -> JoinHandle<Result<(), RunError>> {
    let (config, key) = (cluster.configs[index].clone(), cluster.keys[index].clone());
    tokio::spawn(run_provider_until(config, key, cluster.genesis.clone(), None, std::future::pending()))
}

pub async fn assert_refusal(provider: JoinHandle<Result<(), RunError>>) {
    let result = timeout(TIMEOUT, provider).await.expect("the provider accepted the disk").unwrap();
    assert!(matches!(result, Err(RunError::UnacceptedDisk { .. })), "{result:?}");
}

/// Saves a blob that exceeds a snapshot's zero fill, and waits until the ledger has each provider's position after it.
pub async fn append_anchored_blob(cluster: &Cluster, bucket: &Bucket) -> Vec<u8> {
    let blob = vec![1; 500_000];
    bucket.append_blob(&cluster.connect_provider(0), blob.clone()).await;
    for key in &cluster.keys {
        wait_until("the ledger has a position after the blob", async || {
            let position = cluster.ledger.get_provider(key.public_key()).await.ok()??.position?;
            (position.journal_sequence > blob.len() as u64).then_some(())
        })
        .await;
    }
    blob
}

async fn assert_bucket_continues(cluster: &Cluster, bucket: &Bucket, expected_blobs: &[&[u8]]) {
    for index in 0..3 {
        cluster.wait_for_metric(index, "incarnation", 1).await;
        assert!(bucket.read_blobs(&cluster.connect_provider(index), expected_blobs.len()).await == expected_blobs);
    }
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "next").await, expected_blobs.len() as u64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshots_of_all_primaries_wait_for_the_ledger_and_are_refused_unchanged() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    join_all((0..3).map(|index| create_snapshot(&cluster, index, 0))).await;
    let blob = append_anchored_blob(&cluster, &bucket).await;
    cluster.stop_ledger();
    (0..3).for_each(|index| cluster.stop_provider(index));
    (0..3).for_each(|index| swap_snapshot(&cluster, index));
    let directories = cluster.configs.each_ref().map(|config| config.data_directory.clone());
    let expected_files = directories.each_ref().map(|directory| read_files(directory));

    let providers = [0, 1, 2].map(|index| spawn_failing_provider(&cluster, index));
    sleep(OBSERVATION_TIME).await;
    let result = bucket.try_append(&cluster.connect_provider(0), &bucket.sign_blob("fork")).await;
    assert!(result.is_err(), "{result:?}");
    cluster.start_ledger();
    join_all(providers.map(assert_refusal)).await;
    assert!(directories.map(|directory| read_files(&directory)) == expected_files, "a refused start changed a file");

    (0..3).for_each(|index| swap_snapshot(&cluster, index));
    (0..3).for_each(|index| cluster.spawn_provider(index));
    assert_bucket_continues(&cluster, &bucket, &[&blob]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peer_reveals_a_rollback_that_the_ledger_has_not_seen_before_the_disk_changes() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "old").await;
    cluster.wait_for_metric(0, "entries", 1).await;
    cluster.stop_ledger();
    create_snapshot(&cluster, 0, 1).await;
    bucket.append_blob(&cluster.connect_provider(0), vec![1; 500_000]).await;
    cluster.stop_provider(0);
    swap_snapshot(&cluster, 0);
    let expected_files = read_files(&cluster.configs[0].data_directory);
    assert_refusal(spawn_failing_provider(&cluster, 0)).await;
    assert!(read_files(&cluster.configs[0].data_directory) == expected_files, "a refused start changed a file");
    swap_snapshot(&cluster, 0);
    cluster.start_provider(0).await;
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "next").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ledger_refuses_the_snapshot_of_a_primary_whose_checkpoint_only_its_peer_has_anchored() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "old").await;
    for key in &cluster.keys {
        let get_position = async || cluster.ledger.get_provider(key.public_key()).await.ok()??.position;
        wait_until("the ledger has a position", get_position).await;
    }
    cluster.stop_ledger();
    join_all([1, 2].map(|index| create_snapshot(&cluster, index, 1))).await;
    let blob = vec![2; 500_000];
    bucket.append_blob(&cluster.connect_provider(0), blob.clone()).await;
    cluster.wait_for_metric(0, "entries", 2).await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    cluster.start_ledger();
    cluster.spawn_provider(0);
    let signer_index = wait_until("the ledger has the position of a stopped signer", async || {
        for index in [1, 2] {
            let position = cluster.ledger.get_provider(cluster.keys[index].public_key()).await.ok()??.position?;
            if position.journal_sequence > blob.len() as u64 {
                return Some(index);
            }
        }
        None
    })
    .await;
    cluster.stop_provider(0);
    swap_snapshot(&cluster, signer_index);
    assert_refusal(spawn_failing_provider(&cluster, signer_index)).await;
    swap_snapshot(&cluster, signer_index);
    (0..3).for_each(|index| cluster.spawn_provider(index));
    assert_bucket_continues(&cluster, &bucket, &[b"old", &blob]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ledger_gets_the_position_of_a_stopped_peer_after_an_outage_in_which_no_anchor_fails() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "old").await;
    for key in &cluster.keys {
        let get_position = async || cluster.ledger.get_provider(key.public_key()).await.ok()??.position;
        wait_until("the ledger has a position", get_position).await;
    }
    cluster.stop_ledger();
    let blob = vec![2; 500_000];
    bucket.append_blob(&cluster.connect_provider(0), blob.clone()).await;
    cluster.wait_for_metric(0, "entries", 2).await;
    [1, 2].into_iter().for_each(|index| cluster.stop_provider(index));
    // The outage delays an anchor by more than its interval of 1 s, and by less than its timeout of 10 s.
    sleep(Duration::from_secs(3)).await;
    cluster.start_ledger();
    wait_until("the ledger has the position of a stopped signer", async || {
        for key in &cluster.keys[1..] {
            let position = cluster.ledger.get_provider(key.public_key()).await.ok()??.position?;
            if position.journal_sequence > blob.len() as u64 {
                return Some(());
            }
        }
        None
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_start_without_the_last_segment_leaves_that_segment_usable() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    for index in 0..3 {
        cluster.stop_provider(index);
        cluster.start_provider(index).await;
    }
    let blob = append_anchored_blob(&cluster, &bucket).await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    for index in 0..3 {
        let (directory, uncopied) = (get_directory(&cluster, index, ""), get_directory(&cluster, index, "uncopied"));
        let segments = fs::read_dir(directory.join("journal")).unwrap().map(|entry| entry.unwrap().path());
        let last_segment = segments.max().unwrap();
        fs::rename(&last_segment, &uncopied).unwrap();
        let expected_files = read_files(&directory);
        assert_refusal(spawn_failing_provider(&cluster, index)).await;
        assert!(read_files(&directory) == expected_files, "a refused start changed a file");
        fs::rename(uncopied, last_segment).unwrap();
    }
    (0..3).for_each(|index| cluster.spawn_provider(index));
    assert_bucket_continues(&cluster, &bucket, &[&blob]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_that_are_mounted_during_the_wait_for_the_ledger_are_served() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    join_all((0..3).map(|index| create_snapshot(&cluster, index, 0))).await;
    let blob = append_anchored_blob(&cluster, &bucket).await;
    cluster.stop_ledger();
    for index in 0..3 {
        cluster.stop_provider(index);
    }
    let expected_files = [0, 1, 2].map(|index| read_files(&get_directory(&cluster, index, "snapshot")));
    for index in 0..3 {
        swap_snapshot(&cluster, index);
        cluster.spawn_provider(index);
        cluster.wait_for_port(index).await;
    }
    (0..3).for_each(|index| swap_snapshot(&cluster, index));
    let files = [0, 1, 2].map(|index| read_files(&get_directory(&cluster, index, "snapshot")));
    assert!(files == expected_files, "an unconfirmed start changed a file");
    cluster.start_ledger();
    assert_bucket_continues(&cluster, &bucket, &[&blob]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serving_provider_exits_without_changing_a_volume_that_is_mounted_over_its_directory() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(0);
    let provider = spawn_failing_provider(&cluster, 0);
    create_snapshot(&cluster, 0, 0).await;
    let blob = append_anchored_blob(&cluster, &bucket).await;
    let expected_files = read_files(&get_directory(&cluster, 0, "snapshot"));
    swap_snapshot(&cluster, 0);
    timeout(TIMEOUT, provider).await.expect("the provider still serves").unwrap().unwrap_err();
    assert!(read_files(&cluster.configs[0].data_directory) == expected_files, "the provider changed the volume");
    swap_snapshot(&cluster, 0);
    cluster.spawn_provider(0);
    assert_bucket_continues(&cluster, &bucket, &[&blob]).await;
}

#[tokio::test]
async fn witnesses_with_slow_connection_setup_confirm_a_disk() {
    let mut cluster = Cluster::new();
    for (config, port) in cluster.configs[1..].iter_mut().zip(11_030..) {
        let public_address = SocketAddr::new(config.listen_address.ip(), port);
        config.advertised_address = public_address.to_string();
        forward_port(public_address, config.listen_address, Duration::from_secs(2));
    }
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "before").await;
    cluster.stop_ledger();
    cluster.stop_provider(0);
    cluster.start_provider(0).await;
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "after").await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn health_names_a_peer_that_accepts_no_link_until_the_ledger_returns() {
    let mut cluster = Cluster::start().await;
    let _witness = cluster.start_spare_provider(None).await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "before").await;
    cluster.wait_for_metric(0, "connected_peers", 3).await;
    // The restart finds the witness only if its record is durable.
    bucket.append_blob(&cluster.connect_provider(0), "synced").await;
    cluster.wait_for_metric(0, "journal_unsynced_bytes", 0).await;
    cluster.stop_provider(0);
    cluster.stop_provider(1);
    cluster.start_provider(1).await;
    bucket.append_blob(&cluster.connect_provider(1), "confirmed by the ledger").await;
    cluster.stop_ledger();
    cluster.spawn_provider(0);
    let expected = format!("no link: {}", cluster.keys[1].public_key());
    let find_report = async || cluster.get_http(0, "/health").await.filter(|page| page.contains(&expected));
    let page = wait_until("/health names provider 1", find_report).await;
    assert!(page.starts_with("HTTP/1.0 503") && page.contains("1 peers accept no link"), "{page}");

    cluster.start_ledger();
    wait_until("provider 0 is healthy", async || cluster.is_ready(0).await.then_some(())).await;
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "after").await, 3);
}

/// Records the ledger time in the inputs of a shard's first step.
struct FirstLedgerTime(Arc<OnceLock<Option<u64>>>);

impl ShardHook for FirstLedgerTime {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        let get_time = |input: &Input| if let Input::LedgerTime { time_ms } = input { Some(*time_ms) } else { None };
        self.0.get_or_init(|| inputs.iter().find_map(get_time));
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn provider_that_restarts_without_the_ledger_has_ledger_time_before_its_first_receipt() {
    let mut cluster = Cluster::start().await;
    cluster.stop_ledger();
    cluster.stop_provider(0);
    let first_time_ms = Arc::new(OnceLock::new());
    let hook_time_ms = first_time_ms.clone();
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(FirstLedgerTime(hook_time_ms.clone()))));
    cluster.start_provider(0).await;
    let time_ms = wait_until("the shard has run", async || first_time_ms.get().copied()).await;
    let local_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(time_ms.expect("the shard has no ledger time").abs_diff(local_time_ms) < TIMEOUT.as_millis() as u64);
}

/// Returns a cluster in the state of an execution without the last write, the device that saw it saved, and another one.
///
/// This is the limit of the fault model.
async fn roll_back_unwitnessed_write() -> (Cluster, [bucketlog_client::Bucket; 2]) {
    let mut cluster = Cluster::start().await;
    let (owner, client) = (SigningKey::generate(), create_client(&cluster));
    let writer = client.create_bucket(&owner, 0, Some(cluster.get_primaries())).await.unwrap();
    writer.append("first").await.unwrap();
    join_all((0..3).map(|index| cluster.wait_for_metric(index, "entries", 1))).await;
    cluster.stop_ledger();
    join_all((0..3).map(|index| create_snapshot(&cluster, index, 1))).await;
    assert_eq!(writer.append("lost").await.unwrap().sequence, 1);
    (0..3).for_each(|index| cluster.stop_provider(index));
    (0..3).for_each(|index| swap_snapshot(&cluster, index));
    cluster.start_all().await;
    let other_writer = create_client(&cluster).open_bucket(writer.id(), &owner).await.unwrap();
    (cluster, [writer, other_writer])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn device_detects_the_fork_after_all_primaries_rolled_back_past_an_unwitnessed_write() {
    let (_cluster, [writer, other_writer]) = roll_back_unwitnessed_write().await;
    assert_eq!(other_writer.append("replacement").await.unwrap().sequence, 1);
    let error = writer.read(1).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Verification, "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn device_prevents_the_fork_after_all_primaries_rolled_back_past_an_unwitnessed_write() {
    let (cluster, [writer, other_writer]) = roll_back_unwitnessed_write().await;
    // The device accepts no shorter log, and shows its checkpoint to the primaries, which store it as pending.
    let target_checks = join_all((0..3).map(|index| cluster.wait_for_metric(index, "pending_buckets", 1)));
    tokio::select! {
        result = writer.head() => panic!("{result:?}"),
        _ = target_checks => {}
    }
    let result = timeout(OBSERVATION_TIME, other_writer.append("replacement")).await;
    assert!(result.is_err(), "{result:?}");
}
