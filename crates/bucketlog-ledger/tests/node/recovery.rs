//! Crashes and disk faults under load.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use bucketlog_ledger::ResumeError;
use bucketlog_proof::Record;
use bucketlog_proof::market::MarketConfig;
use bucketlog_rpc::ledger::FeedBatch;
use futures::stream::{BoxStream, StreamExt};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::disk_faults::{
    FAILING_MARKER_SYNC, FAILING_SYNC, FULL_DISK, SLOW_SYNC, discard_unsynced_writes, list_files, make_unreadable,
};
use crate::workload::Workload;

/// The index of a bucket that no workload creates.
const LOST_BUCKET: u32 = u32::MAX / 2;
const ALL_NODES: [usize; 5] = [0, 1, 2, 3, 4];
/// Longer than a restart with original files and an election take together.
const OBSERVATION_TIME: Duration = Duration::from_secs(6);

#[tokio::test]
async fn an_empty_disk_does_not_form_a_majority_with_lagging_nodes() {
    check_recovery(Cluster::start(5).await, |data, _| fs::remove_dir_all(data).unwrap()).await;
}

#[tokio::test]
async fn a_restored_copy_does_not_form_a_majority_with_lagging_nodes() {
    let restore_copy = |data: &Path, backup: &Path| {
        fs::remove_dir_all(data).unwrap();
        fs::rename(backup, data).unwrap();
    };
    check_recovery(Cluster::start(5).await, restore_copy).await;
}

#[tokio::test]
async fn a_copy_restored_over_the_files_does_not_form_a_majority_with_lagging_nodes() {
    check_recovery(Cluster::start(5).await, |data, backup| copy_directory(backup, data)).await;
}

#[tokio::test]
async fn a_volume_rollback_does_not_form_a_majority_with_lagging_nodes() {
    let mut cluster = Cluster::new(5, 6);
    cluster.configs[2].snapshot_interval_bytes = 64 << 20;
    cluster.start_network().await;
    check_recovery(cluster, restore_log_contents).await;
}

#[tokio::test]
async fn ticks_alone_cause_snapshots_so_that_a_restart_replays_few_of_them() {
    let mut cluster = Cluster::new(1, 0);
    (cluster.configs[0].snapshot_interval_bytes, cluster.configs[0].snapshot_interval) =
        (64 << 20, Duration::from_secs(1));
    cluster.start_network().await;
    let list_state_files = || list_files(&cluster.configs[0].data_directory.join("raft/state"));
    for _ in 0..3 {
        let previous_files = list_state_files();
        wait_until("the node has taken a snapshot", async || (list_state_files() != previous_files).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_last_log_record_does_not_form_a_majority_with_lagging_nodes() {
    let corrupt_log = |data: &Path, _: &Path| flip_bit(&get_segment_path(data), find_synced_end(data) - 1);
    check_recovery(Cluster::start(5).await, corrupt_log).await;
}

#[tokio::test]
async fn a_torn_log_does_not_form_a_majority_with_lagging_nodes() {
    let truncate_log = |data: &Path, _: &Path| {
        let file = File::options().write(true).open(get_segment_path(data)).unwrap();
        file.set_len(find_synced_end(data) as u64 - 1).unwrap();
    };
    check_recovery(Cluster::start(5).await, truncate_log).await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_state_does_not_form_a_majority_with_lagging_nodes() {
    let corrupt_tables = |data: &Path, _: &Path| {
        let mut files = list_files(&data.join("raft/state"));
        files.retain(|path| path.parent().unwrap().ends_with("tables") && path.metadata().unwrap().len() > 100);
        assert!(!files.is_empty());
        files.iter().for_each(|path| flip_bit(path, 100));
    };
    check_recovery(Cluster::start(5).await, corrupt_tables).await;
}

async fn check_recovery(mut cluster: Cluster, damage_disk: impl FnOnce(&Path, &Path)) {
    let workload = damage_node(&mut cluster, damage_disk).await;
    cluster.start_stopped_nodes().await;
    cluster.kill_nodes(&[0, 1]);
    workload.wait_for_progress().await;
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    cluster.resume_ledger(false).await.unwrap();
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &[2, 3, 4]).await;
}

/// Commits records on nodes 0 to 2 only, damages node 2, and starts it with nodes 3 and 4.
///
/// `damage_disk` receives node 2's data directory, and a copy of it from before those records.
async fn damage_node(cluster: &mut Cluster, damage_disk: impl FnOnce(&Path, &Path)) -> Workload {
    let workload = Workload::start(cluster);
    workload.wait_for_progress().await;
    let (data, backup) = (cluster.configs[2].data_directory.clone(), cluster.get_node_directory(2).join("backup"));
    cluster.kill_nodes(&[2]);
    copy_directory(&data, &backup);
    cluster.start_stopped_nodes().await;
    cluster.kill_nodes(&[3, 4]);
    workload.wait_for_progress().await;
    wait_for_purge(cluster, 0).await;
    cluster.kill_nodes(&[0, 1, 2]);

    damage_disk(&data, &backup);
    cluster.start_nodes(&[2, 3, 4]);
    assert_unavailable(cluster, &workload).await;
    assert_eq!(cluster.client.get_node_status(2).await.unwrap().role, "recovering");
    workload
}

#[tokio::test]
async fn two_disks_restored_in_place_do_not_form_a_majority_with_lagging_nodes() {
    let mut cluster = Cluster::new(5, 6);
    cluster.configs.iter_mut().for_each(|config| config.snapshot_interval_bytes = 64 << 20);
    cluster.start_network().await;
    cluster.kill_nodes(&[3, 4]);
    let paths = [0, 1].map(|index| get_segment_path(&cluster.configs[index].data_directory));
    let backups = paths.each_ref().map(|path| fs::read(path).unwrap());
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    cluster.kill_nodes(&[0, 1, 2]);
    paths.iter().zip(backups).for_each(|(path, backup)| fs::write(path, backup).unwrap());
    cluster.start_nodes(&[0, 1, 3, 4]);
    assert_unavailable(&cluster, &workload).await;
    cluster.start_stopped_nodes().await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

/// Commits [`LOST_BUCKET`] on nodes 1 and 2 only, stops all nodes, and calls `restore_disk` with node 1's data directory and
/// an earlier copy of it.
async fn restore_one_of_two_holders(cluster: &mut Cluster, restore_disk: impl FnOnce(&Path, &Path)) {
    cluster.start_network().await;
    let (data, backup) = (cluster.configs[1].data_directory.clone(), cluster.get_node_directory(1).join("backup"));
    cluster.kill_nodes(&[1]);
    copy_directory(&data, &backup);
    cluster.start_stopped_nodes().await;
    // Node 1 announces its disk's state once a second, and node 0 applies an entry at least twice a second.
    let start_index = cluster.read_metric(1, "applied_index").await.unwrap();
    let has_progressed =
        async || cluster.read_metric(0, "applied_index").await.filter(|index| *index > start_index + 6);
    wait_until("node 0 has applied further entries", has_progressed).await;
    cluster.kill_nodes(&[0]);
    cluster.client.submit(&cluster.parties.sign_creation(LOST_BUCKET..LOST_BUCKET + 1)).await.unwrap();
    cluster.connect_to_node(2).get_bucket(cluster.parties.get_bucket_id(LOST_BUCKET)).await.unwrap().unwrap();
    cluster.kill_nodes(&[1, 2]);
    restore_disk(&data, &backup);
}

fn replace_directory(data: &Path, backup: &Path) {
    fs::remove_dir_all(data).and_then(|()| fs::rename(backup, data)).unwrap();
}

/// Keeps the inodes of the files whose metadata a node checks, so that nothing shows the restoration.
fn roll_back_volume(data: &Path, backup: &Path) {
    let [original, copy] = [data, backup].map(|directory| directory.join("raft/log/committed"));
    let bytes = fs::read(&copy).unwrap();
    fs::rename(original, &copy).and_then(|()| fs::write(copy, bytes)).unwrap();
    fs::rename(data.join("raft/log/voter"), backup.join("raft/log/voter")).unwrap();
    fs::remove_file(backup.join("raft/log/timestamp")).ok();
    replace_directory(data, backup);
}

#[tokio::test]
async fn resume_refuses_a_copied_disk_that_no_other_node_knows_to_be_old() {
    check_refused_resumption(replace_directory).await;
}

#[tokio::test]
async fn resume_refuses_a_disk_restored_in_place_that_no_other_node_knows_to_be_old() {
    let restore_in_place = |data: &Path, backup: &Path| {
        let path = data.join("raft/log/committed");
        fs::rename(&path, data.with_file_name("committed")).and_then(|()| fs::remove_dir_all(data)).unwrap();
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::rename(data.with_file_name("committed"), path).unwrap();
        copy_directory(backup, data);
    };
    check_refused_resumption(restore_in_place).await;
}

#[tokio::test]
async fn resume_refuses_a_disk_that_was_overwritten_without_its_times() {
    let overwrite_files = |data: &Path, backup: &Path| {
        assert!(Command::new("cp").arg("-r").arg(backup.join(".")).arg(data).status().unwrap().success());
    };
    check_refused_resumption(overwrite_files).await;
}

#[tokio::test]
async fn node_waits_after_a_backup_of_its_running_process_is_restored_in_place() {
    let mut cluster = Cluster::new(1, 0);
    (cluster.configs[0].snapshot_interval_bytes, cluster.configs[0].snapshot_interval) = (64 << 20, TIMEOUT * 100);
    cluster.start_network().await;
    let (log, backup) = (cluster.configs[0].data_directory.join("raft/log"), cluster.get_node_directory(0).join("log"));
    // The copy can fail, because the node keeps replacing `timestamp`.
    let copy_log = async || {
        let is_copied = Command::new("cp").arg("-a").arg(log.join(".")).arg(&backup).status().unwrap().success();
        fs::metadata(backup.join("timestamp")).and_then(|metadata| metadata.modified()).ok().filter(|_| is_copied)
    };
    let backup_time = wait_until("the log is copied", copy_log).await;
    let is_renewed =
        async || fs::metadata(log.join("timestamp")).ok()?.created().ok().filter(|time| *time > backup_time);
    wait_until("the node has recreated the file", is_renewed).await;
    cluster.kill_nodes(&[0]);
    copy_directory(&backup, &log);
    cluster.start_nodes(&[0]);
    assert_eq!(cluster.resume_ledger(false).await, Err(ResumeError::DataLoss));
}

#[tokio::test]
async fn crashed_nodes_without_a_commit_file_or_with_renewed_permissions_resume_by_themselves() {
    let mut cluster = Cluster::start(3).await;
    for has_commit_file in [true, false] {
        cluster.kill_nodes(&[0, 1, 2]);
        for config in &cluster.configs {
            for path in list_files(&config.data_directory) {
                fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
            }
            if !has_commit_file {
                fs::remove_file(config.data_directory.join("raft/log/committed")).unwrap();
            }
        }
        cluster.start_stopped_nodes().await;
    }
}

async fn check_refused_resumption(restore_disk: impl FnOnce(&Path, &Path)) {
    let mut cluster = Cluster::new(3, 6);
    restore_one_of_two_holders(&mut cluster, restore_disk).await;
    // After a power loss, node 0 may know nothing about node 1's disk.
    fs::remove_file(cluster.configs[0].data_directory.join("raft/log/committed")).unwrap();
    cluster.start_nodes(&[0, 1]);
    assert_eq!(cluster.resume_ledger(false).await, Err(ResumeError::DataLoss));
    cluster.start_stopped_nodes().await;
    assert!(cluster.client.get_bucket(cluster.parties.get_bucket_id(LOST_BUCKET)).await.unwrap().is_some());
}

#[tokio::test]
async fn resume_refuses_a_disk_that_another_node_knows_to_be_old() {
    let mut cluster = Cluster::new(3, 6);
    restore_one_of_two_holders(&mut cluster, roll_back_volume).await;
    cluster.start_nodes(&[0, 1]);
    assert_eq!(cluster.resume_ledger(false).await, Err(ResumeError::DataLoss));
    cluster.start_stopped_nodes().await;
    assert!(cluster.client.get_bucket(cluster.parties.get_bucket_id(LOST_BUCKET)).await.unwrap().is_some());
}

#[tokio::test]
async fn a_node_keeps_committed_entries_that_the_leaders_log_lacks() {
    check_missing_commits(false).await;
}

#[tokio::test]
async fn a_node_keeps_committed_entries_that_the_leaders_snapshot_lacks() {
    check_missing_commits(true).await;
}

/// Each restart of all nodes skips terms, so the lost history ends in a higher one than the ledger reaches.
#[tokio::test]
async fn a_node_with_a_lost_history_of_later_terms_does_not_depose_the_leader() {
    let mut cluster = Cluster::start(3).await;
    let (data, backup) = (cluster.configs[0].data_directory.clone(), cluster.get_node_directory(0).join("backup"));
    cluster.kill_nodes(&[0]);
    copy_directory(&data, &backup);
    // The acceptance and its survey each skip fewer than 2^26 terms.
    while cluster.read_metric(2, "term").await < Some(3 << 26) {
        cluster.kill_nodes(&[0, 1, 2]);
        cluster.start_stopped_nodes().await;
    }
    cluster.kill_nodes(&[0, 1, 2]);
    cluster.configs[..2].iter().for_each(|config| fs::remove_dir_all(&config.data_directory).unwrap());
    fs::rename(backup, data).unwrap();
    cluster.start_nodes(&[0, 1]);
    cluster.resume_ledger(true).await.unwrap();
    cluster.client.submit(&cluster.parties.sign_creation(0..1)).await.unwrap();
    cluster.start_nodes(&[2]);
    assert!(!cluster.wait_for_exit(2).await);
    assert!(cluster.read_output(2).contains("MissingCommits"));
    assert!(cluster.client.get_bucket(cluster.parties.get_bucket_id(0)).await.unwrap().is_some());
}

#[tokio::test]
async fn owners_wait_for_the_providers_after_an_accepted_loss() {
    let mut cluster = Cluster::start(3).await;
    cluster.client.submit(&cluster.parties.sign_creation(0..1)).await.unwrap();
    cluster.kill_nodes(&[0]);
    cluster.start_stopped_nodes().await;
    cluster.kill_nodes(&[0, 1, 2]);
    cluster.configs[1..].iter().for_each(|config| fs::remove_dir_all(&config.data_directory).unwrap());
    cluster.start_nodes(&[0, 1, 2]);
    let start_time = std::time::Instant::now();
    let create_bucket = async {
        cluster.client.submit(&cluster.parties.sign_creation(1..2)).await.unwrap();
        start_time.elapsed()
    };
    let (delay, result) = tokio::join!(create_bucket, cluster.resume_ledger(true));
    result.unwrap();
    assert!(delay > Duration::from_secs(14), "the ledger accepted a transaction after {delay:?}");
}

#[tokio::test]
async fn resume_waits_for_a_node_that_is_opening_its_files() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_nodes(&[0, 1, 2]);
    let fault_path = cluster.get_node_directory(2).join(FULL_DISK);
    File::create(&fault_path).unwrap();
    cluster.start_nodes(&[0, 1, 2]);
    wait_until("node 2 runs", async || cluster.read_metric(2, "is_voter").await).await;
    let repair_disk = async {
        sleep(OBSERVATION_TIME).await;
        fs::remove_file(fault_path).unwrap();
    };
    let (result, ()) = tokio::join!(cluster.resume_ledger(false), repair_disk);
    assert!(result.unwrap().absent_indexes.is_empty());
}

async fn check_missing_commits(is_log_purged: bool) {
    let mut cluster = Cluster::new(3, 6);
    restore_one_of_two_holders(&mut cluster, roll_back_volume).await;
    // After a power loss, node 0 may know nothing about node 1's disk.
    fs::remove_file(cluster.configs[0].data_directory.join("raft/log/committed")).ok();
    cluster.start_nodes(&[0, 1]);
    cluster.resume_ledger(false).await.unwrap();
    if is_log_purged {
        let _workload = Workload::start(&cluster);
        wait_for_purge(&cluster, cluster.find_leader().await).await;
    }
    for start_count in 1..=2 {
        cluster.start_nodes(&[2]);
        assert!(!cluster.wait_for_exit(2).await);
        assert_eq!(cluster.read_output(2).matches("MissingCommits").count(), start_count);
    }

    // The runbook's way back to that node's history.
    cluster.kill_nodes(&[0, 1]);
    cluster.configs[..2].iter().for_each(|config| fs::remove_dir_all(&config.data_directory).unwrap());
    cluster.start_nodes(&[0, 1, 2]);
    wait_until("node 2 answers", async || cluster.read_metric(2, "is_voter").await).await;
    cluster.resume_ledger(true).await.unwrap();
    assert!(cluster.client.get_bucket(cluster.parties.get_bucket_id(LOST_BUCKET)).await.unwrap().is_some());
}

#[tokio::test]
async fn an_empty_disk_and_a_volume_rollback_together_lose_nothing() {
    let mut cluster = Cluster::new(5, 6);
    cluster.configs[2].snapshot_interval_bytes = 64 << 20;
    cluster.start_network().await;
    let workload = damage_node(&mut cluster, restore_log_contents).await;
    fs::remove_dir_all(&cluster.configs[1].data_directory).unwrap();
    cluster.start_nodes(&[1]);
    assert_unavailable(&cluster, &workload).await;
    cluster.start_stopped_nodes().await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

#[tokio::test]
async fn restarted_nodes_with_changed_file_metadata_rejoin_two_voters_by_one_command() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    let leader = cluster.find_leader().await;
    let [voter, restarted, fourth, fifth] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    cluster.kill_nodes(&[fourth, fifth]);
    workload.wait_for_progress().await;
    cluster.kill_nodes(&[restarted]);
    for path in [restarted, fourth].into_iter().flat_map(|index| list_files(&cluster.configs[index].data_directory)) {
        fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    }
    cluster.start_nodes(&[restarted, fourth]);
    for index in [leader, voter] {
        wait_until("the voter has lost its leader", async || (!cluster.is_ready(index).await).then_some(())).await;
    }
    assert_unavailable(&cluster, &workload).await;
    assert!(cluster.send_http_request(restarted, "/health").await.unwrap().contains("bucketlog ledger resume"));
    assert_eq!(cluster.resume_ledger(false).await.unwrap().absent_indexes, [fifth]);
    workload.wait_for_progress().await;

    // The command does not apply to a later start.
    cluster.kill_nodes(&[restarted, fourth]);
    cluster.start_nodes(&[restarted, fourth]);
    assert!(cluster.client.with_timeout(OBSERVATION_TIME).list_providers().await.is_err());
    cluster.resume_ledger(false).await.unwrap();
    workload.check_nodes(&cluster, &[leader, voter, restarted, fourth]).await;
}

#[tokio::test]
async fn a_new_network_starts_only_once_all_nodes_are_up() {
    let mut cluster = Cluster::new(5, 6);
    cluster.start_nodes(&[0, 1, 2, 3]);
    assert!(cluster.client.with_timeout(OBSERVATION_TIME).list_providers().await.is_err());
    cluster.start_stopped_nodes().await;
    assert_eq!(cluster.client.list_providers().await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_new_network_starts_only_with_equal_market_parameters() {
    let mut cluster = Cluster::new(3, 6);
    cluster.start_nodes(&[0, 1]);
    let market = std::mem::replace(&mut cluster.genesis.market, MarketConfig::with_allocations(Vec::new()));
    cluster.start_nodes(&[2]);
    let is_waiting = |index| cluster.read_output(index).contains("nodes [2] have another `market` object");
    wait_until("all nodes name the difference", async || (0..3).all(is_waiting).then_some(())).await;
    cluster.kill_nodes(&[2]);
    cluster.genesis.market = market;
    cluster.start_network().await;
}

#[tokio::test]
async fn an_empty_majority_starts_no_second_history() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    cluster.kill_nodes(&ALL_NODES);
    cluster.configs[..3].iter().for_each(|config| fs::remove_dir_all(&config.data_directory).unwrap());
    cluster.start_nodes(&ALL_NODES);
    assert_unavailable(&cluster, &workload).await;
    assert!(cluster.read_output(0).contains("a majority of the nodes lost their data"));

    // Records that only the lost disks held are gone, so the workload's reads could fail from here on.
    drop(workload);
    assert_eq!(cluster.resume_ledger(false).await, Err(ResumeError::DataLoss));
    cluster.resume_ledger(true).await.unwrap();
    cluster.start_stopped_nodes().await;
    assert_eq!(cluster.client.list_providers().await.unwrap().len(), cluster.parties.providers.len());
}

#[tokio::test]
async fn a_cluster_whose_directories_were_all_copied_resumes_by_one_command() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    cluster.kill_nodes(&ALL_NODES);
    for config in &mut cluster.configs {
        let copy = config.data_directory.with_file_name("copy");
        copy_directory(&config.data_directory, &copy);
        config.data_directory = copy;
    }
    // The copies could be older than the last commit, and a restart does not change that.
    for start_count in 1..=2 {
        cluster.kill_nodes(&ALL_NODES);
        let count_warnings = |cluster: &Cluster| cluster.read_output(0).matches("a copy of it that may be old").count();
        let previous_count = count_warnings(&cluster);
        cluster.start_nodes(&ALL_NODES);
        let description = format!("node 0 waits at start {start_count}");
        wait_until(&description, async || (count_warnings(&cluster) > previous_count).then_some(())).await;
    }
    assert_eq!(cluster.resume_ledger(false).await, Err(ResumeError::DataLoss));
    cluster.resume_ledger(true).await.unwrap();
    cluster.start_stopped_nodes().await;
    cluster.kill_nodes(&ALL_NODES);
    cluster.start_stopped_nodes().await;
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

#[tokio::test]
async fn a_cluster_whose_directories_were_moved_resumes_by_itself_if_only_one_was_copied() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    cluster.kill_nodes(&ALL_NODES);
    for (index, config) in cluster.configs.iter_mut().enumerate() {
        let target = config.data_directory.with_file_name("moved");
        match index {
            0 => copy_directory(&config.data_directory, &target),
            _ => fs::rename(&config.data_directory, &target).unwrap(),
        }
        config.data_directory = target;
    }
    cluster.start_stopped_nodes().await;
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

#[tokio::test]
async fn sigkill_of_all_nodes_loses_nothing_and_any_four_resume_by_command() {
    check_total_failure(4, |_| {}).await;
}

#[tokio::test]
async fn power_loss_on_all_nodes_loses_nothing_and_all_resume_by_themselves() {
    check_total_failure(5, discard_unsynced_writes).await;
}

#[tokio::test]
async fn power_loss_on_all_nodes_loses_nothing_and_any_four_resume_by_command() {
    check_total_failure(4, discard_unsynced_writes).await;
}

#[tokio::test]
async fn power_loss_on_all_nodes_loses_nothing_and_any_majority_resumes_by_command() {
    check_total_failure(3, discard_unsynced_writes).await;
}

/// Kills all nodes five times, and each time starts another `start_count` of them.
async fn check_total_failure(start_count: usize, alter_disk: impl Fn(&Path)) {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    wait_for_purge(&cluster, 0).await;
    let mut indexes = Vec::new();
    for first_index in [0, 2, 4, 1, 3] {
        cluster.kill_nodes(&ALL_NODES);
        ALL_NODES.into_iter().for_each(|index| alter_disk(&cluster.get_node_directory(index)));
        indexes = (first_index..first_index + start_count).map(|index| index % 5).collect();
        cluster.start_nodes(&indexes);
        if start_count < ALL_NODES.len() {
            cluster.resume_ledger(false).await.unwrap();
        }
        workload.wait_for_progress().await;
    }
    workload.check_nodes(&cluster, &indexes).await;
}

#[tokio::test]
async fn a_failed_sync_is_never_acknowledged() {
    check_failing_disk(FAILING_SYNC).await;
}

#[tokio::test]
async fn a_node_with_a_full_disk_acknowledges_nothing_and_recovers_when_space_returns() {
    check_failing_disk(FULL_DISK).await;
}

/// Makes the disk of the leader, and then of a follower, fail while the node is needed for a majority.
async fn check_failing_disk(fault: &str) {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_nodes(&[2]);
    let workload = Workload::start(&cluster);
    for (attempt, is_leader) in [(1, true), (2, false)] {
        workload.wait_for_progress().await;
        let index = cluster.find_leader().await ^ usize::from(!is_leader);
        let fault_path = cluster.get_node_directory(index).join(fault);
        File::create(&fault_path).unwrap();
        let transaction = cluster.parties.sign_creation(u32::MAX / 2 + attempt..u32::MAX / 2 + attempt + 1);
        assert!(cluster.client.with_timeout(OBSERVATION_TIME).submit(&transaction).await.is_err());
        assert!(!cluster.is_ready(index).await);
        fs::remove_file(fault_path).unwrap();
    }
    workload.wait_for_progress().await;
    cluster.kill_nodes(&[0, 1]);
    (0..2).for_each(|index| discard_unsynced_writes(&cluster.get_node_directory(index)));
    cluster.start_nodes(&[1, 2]);
    cluster.resume_ledger(false).await.unwrap();
    workload.check_nodes(&cluster, &[1, 2]).await;
}

#[tokio::test]
async fn two_nodes_with_unreadable_files_repair_themselves() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    wait_for_purge(&cluster, 1).await;
    cluster.kill_nodes(&ALL_NODES);
    make_unreadable(&cluster.get_node_directory(0), &get_segment_path(&cluster.configs[0].data_directory));
    for path in
        list_files(&cluster.configs[1].data_directory).iter().filter(|path| path.parent().unwrap().ends_with("tables"))
    {
        make_unreadable(&cluster.get_node_directory(1), path);
    }
    cluster.start_stopped_nodes().await;
    (0..2).for_each(|index| assert!(cluster.read_output(index).contains("a file is unreadable")));
    cluster.kill_nodes(&[3, 4]);
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &[0, 1, 2]).await;
}

#[tokio::test]
async fn a_node_whose_history_diverges_stops_before_it_answers() {
    let mut cluster = Cluster::new(3, 6);
    cluster.configs[2].snapshot_interval_bytes = 64 << 20;
    cluster.start_network().await;
    let client = cluster.connect_to_node(2);
    let expected = client.prove_record(0).await.unwrap().unwrap().record;
    cluster.kill_nodes(&[2]);
    let data = cluster.configs[2].data_directory.clone();
    replace_in_log(&data, b"localhost:1", b"localhost:2");
    cluster.start_nodes(&[2]);
    tokio::select! {
        proof = client.prove_record(0) => panic!("the node signed {proof:?}"),
        providers = client.list_providers() => panic!("the node answered {providers:?}"),
        is_success = cluster.wait_for_exit(2) => assert!(!is_success),
    }
    assert!(cluster.read_output(2).contains("Diverged"));
    fs::remove_dir_all(data).unwrap();
    cluster.start_stopped_nodes().await;
    assert_eq!(client.prove_record(0).await.unwrap().unwrap().record, expected);
}

#[tokio::test]
async fn the_ledger_commits_while_every_sync_takes_longer_than_an_election_timeout() {
    let cluster = Cluster::start(5).await;
    ALL_NODES
        .into_iter()
        .for_each(|index| drop(File::create(cluster.get_node_directory(index).join(SLOW_SYNC)).unwrap()));
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    let leader = cluster.find_leader().await;
    cluster.signal_node(leader, libc::SIGSTOP);
    workload.wait_for_progress().await;
}

#[tokio::test]
async fn a_paused_leader_is_replaced_and_serves_no_stale_read() {
    let cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    for _ in 0..3 {
        let leader = cluster.find_leader().await;
        cluster.signal_node(leader, libc::SIGSTOP);
        workload.wait_for_progress().await;
        cluster.signal_node(leader, libc::SIGCONT);
        workload.wait_for_progress().await;
    }
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

#[tokio::test]
async fn a_stopped_node_catches_up_from_the_archive_of_a_former_follower() {
    let mut cluster = Cluster::new(5, 4);
    cluster.configs.iter_mut().for_each(|config| config.archive_bytes = 1 << 30);
    cluster.start_network().await;
    let first_leader = cluster.find_leader().await;
    let stopped = (first_leader + 1) % 5;
    cluster.kill_nodes(&[stopped]);
    let stop_index = cluster.read_metric(first_leader, "applied_index").await.unwrap();
    let workload = Workload::start(&cluster);
    let has_archived = async || (workload.count_records() > 8000).then_some(());
    wait_until("the log is several snapshot intervals long", has_archived).await;
    let former_leader = cluster.find_leader().await;
    cluster.kill_nodes(&[former_leader]);
    workload.wait_for_progress().await;
    let leader = cluster.find_leader().await;
    let purged_index = cluster.read_metric(leader, "purged_index").await.unwrap();
    assert!(purged_index <= stop_index, "entry {purged_index} is purged, but the node stopped at {stop_index}");
    let list_trees = |cluster: &Cluster| {
        let entries = fs::read_dir(cluster.configs[stopped].data_directory.join("raft/state")).unwrap();
        entries.map(|entry| entry.unwrap().file_name()).collect::<std::collections::BTreeSet<_>>()
    };
    let trees = list_trees(&cluster);
    cluster.start_stopped_nodes().await;
    wait_for_purge(&cluster, leader).await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
    assert_eq!(list_trees(&cluster), trees, "the node copied the state");
}

#[tokio::test]
async fn every_disk_is_wiped_in_turn_under_load() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    wait_for_purge(&cluster, 0).await;
    for index in ALL_NODES {
        cluster.kill_nodes(&[index]);
        fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
        cluster.start_stopped_nodes().await;
    }
    cluster.kill_nodes(&ALL_NODES);
    ALL_NODES.into_iter().for_each(|index| discard_unsynced_writes(&cluster.get_node_directory(index)));
    cluster.start_stopped_nodes().await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

/// Checks that the ledger neither acknowledges a transaction nor answers a read.
async fn assert_unavailable(cluster: &Cluster, workload: &Workload) {
    // Answers from before the failure may still be on their way.
    sleep(Duration::from_secs(1)).await;
    let record_count = workload.count_records();
    let client = cluster.client.with_timeout(OBSERVATION_TIME);
    let (providers, proof) = tokio::join!(client.list_providers(), client.prove_record(0));
    assert!(providers.is_err() && proof.is_err(), "the ledger answered: {providers:?}, {proof:?}");
    assert_eq!(workload.count_records(), record_count);
}

/// Waits until node `index` has purged every entry that it has now, so a node that lacks them needs a snapshot.
async fn wait_for_purge(cluster: &Cluster, index: usize) {
    let applied_index = wait_until("metrics exist", async || cluster.read_metric(index, "applied_index").await).await;
    let is_purged = async || cluster.read_metric(index, "purged_index").await.filter(|purged| *purged > applied_index);
    wait_until("the log is purged", is_purged).await;
}

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-a").arg(source.join(".")).arg(target).status().unwrap().success());
}

/// Changes only the contents, so the file metadata still identifies the original files, as after a volume rollback.
fn restore_log_contents(data: &Path, backup: &Path) {
    fs::write(get_segment_path(data), fs::read(get_segment_path(backup)).unwrap()).unwrap();
}

fn get_segment_path(data: &Path) -> PathBuf {
    data.join("raft/log/0")
}

/// Reads `synced_length` from the segment's header, after the frame prefix, the version and the network ID.
fn find_synced_end(data: &Path) -> usize {
    u64::from_le_bytes(*fs::read(get_segment_path(data)).unwrap()[16 + 4 + 32..].first_chunk().unwrap()) as usize
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Edits the commands in a log, and gives each frame a valid checksum.
fn replace_in_log(data: &Path, old: &[u8], new: &[u8]) {
    let (mut bytes, mut offset) = (fs::read(get_segment_path(data)).unwrap(), 4096);
    while let length @ 1.. = u32::from_le_bytes(*bytes[offset..].first_chunk().unwrap()) as usize {
        let (prefix, payload) = bytes[offset..offset + 16 + length].split_at_mut(16);
        if let Some(position) = payload.windows(old.len()).position(|window| window == old) {
            payload[position..position + old.len()].copy_from_slice(new);
            prefix[4..].copy_from_slice(&blake3::hash(payload).as_bytes()[..12]);
        }
        offset += 16 + length;
    }
    fs::write(get_segment_path(data), bytes).unwrap();
}

/// Restarts all nodes with log segments whose reads fail.
async fn restart_with_unreadable_logs(cluster: &mut Cluster) {
    cluster.kill_nodes(&ALL_NODES);
    for index in ALL_NODES {
        make_unreadable(&cluster.get_node_directory(index), &get_segment_path(&cluster.configs[index].data_directory));
    }
    cluster.start_nodes(&ALL_NODES);
    let is_waiting = |index: &usize| cluster.read_output(*index).contains("a majority of the nodes lost their data");
    wait_until("all nodes wait", async || ALL_NODES.iter().all(is_waiting).then_some(())).await;
}

#[tokio::test]
async fn nodes_resume_with_their_logs_after_reads_failed_on_all_of_them() {
    let mut cluster = Cluster::start(5).await;
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    restart_with_unreadable_logs(&mut cluster).await;
    let files = ALL_NODES.into_iter().flat_map(|index| fs::read_dir(cluster.get_node_directory(index)).unwrap());
    for file in files.flatten().filter(|file| file.file_name().to_string_lossy().starts_with("unreadable-")) {
        fs::remove_file(file.path()).unwrap();
    }
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &ALL_NODES).await;
}

#[tokio::test]
async fn node_keeps_files_that_are_readable_once_its_disk_is_writable() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_nodes(&[0]);
    cluster.find_leader().await;
    let (directory, data) = (cluster.get_node_directory(0), cluster.configs[0].data_directory.clone());
    File::create(data.join("raft/original")).unwrap();
    make_unreadable(&directory, &get_segment_path(&data));
    File::create(directory.join(FULL_DISK)).unwrap();
    cluster.start_nodes(&[0]);
    let has_probed = async || cluster.read_output(0).contains("disk is not writable").then_some(());
    wait_until("the node waits for its disk", has_probed).await;
    let files = fs::read_dir(&directory).unwrap().flatten();
    for file in files.filter(|file| file.file_name().to_string_lossy().starts_with("unreadable-")) {
        fs::remove_file(file.path()).unwrap();
    }
    fs::remove_file(directory.join(FULL_DISK)).unwrap();
    wait_until("the node has caught up", async || cluster.is_ready(0).await.then_some(())).await;
    assert!(data.join("raft/original").exists());
}

#[tokio::test]
async fn accepted_loss_keeps_the_files_that_were_set_aside() {
    let mut cluster = Cluster::start(5).await;
    let get_inode =
        |path: &std::path::PathBuf| fs::metadata(path).ok().map(|file| std::os::unix::fs::MetadataExt::ino(&file));
    let directory = cluster.configs[0].data_directory.clone();
    let segment_inode = get_inode(&get_segment_path(&directory));
    restart_with_unreadable_logs(&mut cluster).await;
    cluster.resume_ledger(true).await.unwrap();
    wait_until("the node has caught up", async || {
        (cluster.is_ready(0).await && !directory.join("corrupt").exists()).then_some(())
    })
    .await;
    cluster.kill_nodes(&ALL_NODES);
    assert!(list_files(&directory).iter().any(|path| get_inode(path) == segment_inode));
}

#[tokio::test]
async fn a_node_that_cannot_delete_its_bootstrap_file_names_it_and_resumes_once_it_is_gone() {
    let mut cluster = Cluster::new(1, 6);
    // Not even root can unlink a directory.
    let path = cluster.get_node_directory(0).join("ledger.bootstrap");
    fs::create_dir_all(&path).unwrap();
    cluster.configs[0].bootstrap_file = Some(path.clone());
    cluster.start_nodes(&[0]);
    let read_health = async || cluster.send_http_request(0, "/health").await.ok();
    wait_until("/health names the file", async || read_health().await.filter(|page| page.contains("ledger.bootstrap")))
        .await;
    assert_eq!(cluster.read_metric(0, "is_voter").await, Some(0));
    fs::remove_dir(path).unwrap();
    cluster.wait_until_ready(0).await;
}

#[tokio::test]
async fn a_node_that_fails_again_while_it_reopens_its_files_needs_no_operator() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_nodes(&[2]);
    let workload = Workload::start(&cluster);
    let faults = [FAILING_SYNC, FAILING_MARKER_SYNC].map(|fault| cluster.get_node_directory(0).join(fault));
    faults.iter().for_each(|path| drop(File::create(path).unwrap()));
    for (failure_count, path) in (1..).zip(faults) {
        let count_failures = || cluster.read_output(0).matches("the ledger replica stopped").count();
        wait_until("the replica fails", async || (count_failures() >= failure_count).then_some(())).await;
        fs::remove_file(path).unwrap();
    }
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &[0, 1]).await;
}

#[tokio::test]
async fn a_restarted_node_rejoins_while_each_commit_takes_over_a_second() {
    let mut cluster = Cluster::start(3).await;
    let follower = (cluster.find_leader().await + 1) % 3;
    cluster.kill_nodes(&[follower]);
    for index in (0..3).filter(|index| *index != follower) {
        File::create(cluster.get_node_directory(index).join(SLOW_SYNC)).unwrap();
    }
    cluster.start_nodes(&[follower]);
    let is_voter = async || cluster.read_metric(follower, "is_voter").await.filter(|is_voter| *is_voter == 1);
    wait_until("the node is a voter", is_voter).await;
}

#[tokio::test]
async fn corrupt_files_are_deleted_before_the_state_is_copied_from_a_running_majority() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_nodes(&[2]);
    let data = cluster.configs[2].data_directory.clone();
    flip_bit(&get_segment_path(&data), find_synced_end(&data) - 1);
    // The node reaches the others, which cannot send it anything.
    let port = cluster.configs[2].listen_address.port();
    cluster.configs[2].listen_address.set_port(port + 50);
    cluster.start_nodes(&[2]);
    let is_deleted = || data.join("raft/log/0").exists() && !data.join("corrupt").exists();
    let has_started = async || cluster.read_metric(2, "term").await.filter(|_| is_deleted());
    wait_until("the node runs without corrupt/", has_started).await;
    assert!(cluster.read_output(2).contains("sets its files aside"));
}

#[tokio::test]
async fn a_feed_has_no_gap_or_repeat_after_an_accepted_loss() {
    let mut cluster = Cluster::new(3, 3);
    cluster.start_network().await;
    let (client, parties) = (cluster.client.clone(), cluster.parties.clone());
    let provider = parties.get_provider(0).public_key();
    let create_buckets = async |indexes| client.submit(&parties.sign_creation(indexes)).await.unwrap();
    let read_buckets = async |feed: &mut BoxStream<'static, FeedBatch>, indexes: std::ops::Range<u32>| {
        let expected: Vec<_> = indexes.map(|index| parties.get_bucket_id(index)).collect();
        let mut buckets = Vec::new();
        while buckets.len() < expected.len() {
            for item in feed.next().await.unwrap().records {
                buckets.extend(if let Record::Bucket(record) = &item.record { Some(record.bucket) } else { None });
            }
            assert!(expected.starts_with(&buckets), "the feed skipped or repeated a bucket");
        }
    };
    create_buckets(0..2).await;
    cluster.connect_to_node(0).get_bucket(parties.get_bucket_id(1)).await.unwrap().unwrap();
    let synced_bytes = find_synced_end(&cluster.configs[0].data_directory);
    let is_synced = || find_synced_end(&cluster.configs[0].data_directory) > synced_bytes;
    wait_until("node 0 has synced the buckets", async || is_synced().then_some(())).await;
    cluster.kill_nodes(&[0]);
    create_buckets(2..20).await;
    let mut feeds = [(); 2].map(|()| client.follow(provider, 0));
    for feed in &mut feeds {
        timeout(TIMEOUT, read_buckets(feed, 0..20)).await.unwrap();
    }
    cluster.kill_nodes(&[1, 2]);
    cluster.configs[1..].iter().for_each(|config| fs::remove_dir_all(&config.data_directory).unwrap());
    cluster.start_nodes(&[0, 1, 2]);
    cluster.resume_ledger(true).await.unwrap();

    // The first feed resumes while the history is shorter than its cursor, and the second once it is longer.
    create_buckets(100..101).await;
    timeout(TIMEOUT, read_buckets(&mut feeds[0], 100..101)).await.unwrap();
    create_buckets(101..150).await;
    timeout(TIMEOUT, read_buckets(&mut feeds[1], 100..150)).await.unwrap();
}
