//! The disk procedures of docs/reference/runbook.md, and released providers with an extra disk.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use bucketlog::cluster::{Cluster, ClusterOptions, Role, Signal};
use serde_json::Value;

use crate::harness::{TestCluster, User, block_on, generate_bytes, wait_until};
use crate::stored_formats::{DATA_DIRECTORY, RunningCluster, create_user, run_tar};

const NAME: &str = "provider-0";

fn list_disks(user: &User, config_file: &Path) -> Vec<Value> {
    let result = user.get_json(&["provider", "disks", "--config", config_file.to_str().unwrap()]);
    result["disks"].as_array().unwrap().clone()
}

fn wait_for_disks(user: &User, config_file: &Path, description: &str, is_done: impl Fn(&[Value]) -> bool) {
    wait_until(description, || is_done(&list_disks(user, config_file)).then_some(()));
}

fn set_extra_directories(config_file: &Path, names: &[&str]) {
    let mut table: toml::Table = fs::read_to_string(config_file).unwrap().parse().unwrap();
    table.insert("extra_data_directories".into(), names.to_vec().into());
    fs::write(config_file, table.to_string()).unwrap();
}

fn get_incarnations(user: &User) -> Vec<Value> {
    let result = user.get_json(&["providers"]);
    let mut providers = result["providers"].as_array().unwrap().clone();
    providers.sort_by_key(|provider| provider["id"].to_string());
    providers.iter().map(|provider| provider["incarnation"].clone()).collect()
}

struct DiskTest {
    cluster: TestCluster,
    user: User,
    config_file: PathBuf,
    blobs: Vec<(u64, Vec<u8>)>,
}

impl DiskTest {
    /// Returns a cluster whose first provider has blobs on its first extra disk, and none in its journal.
    fn start() -> Self {
        let provider_settings = toml::toml! { move_window_bytes = 1 };
        let options =
            ClusterOptions { provider_count: 3, ledger_node_count: 1, provider_settings, ..Default::default() };
        let cluster = TestCluster::start_with(options);
        let (user, config_file) = (cluster.create_owner().user, cluster.cluster.get_node(NAME).unwrap().config_file());
        let blobs = Vec::from_iter((0..8).map(|_| generate_bytes(200_000)).map(|blob| (user.append_blob(&blob), blob)));
        let test = Self { cluster, user, config_file, blobs };
        wait_until("the provider has all blobs", || test.has_blob(&test.blobs[7]).then_some(()));
        test.restart_with(&["first"]);
        test.wait_for_disks("the blobs have moved", |disks| {
            disks[0]["journal_bytes"].as_u64() < Some(800_000) && disks[1]["live_bytes"].as_u64() > Some(1_600_000)
        });
        test
    }

    fn restart_with(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::create_dir_all(self.config_file.with_file_name(name)).unwrap());
        set_extra_directories(&self.config_file, names);
        block_on(self.cluster.cluster.stop_node(NAME)).unwrap();
        block_on(self.cluster.cluster.start_node(NAME)).unwrap();
    }

    fn wait_for_disks(&self, description: &str, is_done: impl Fn(&[Value]) -> bool) {
        wait_for_disks(&self.user, &self.config_file, description, is_done);
    }

    fn has_blob(&self, (sequence, blob): &(u64, Vec<u8>)) -> bool {
        let id = self.cluster.cluster.get_node(NAME).unwrap().id.to_string();
        self.user.run_command(&["read", &sequence.to_string(), "--provider", &id], b"").stdout == *blob
    }

    /// Reads every blob while no peer can supply it.
    fn verify_own_blobs(&self) {
        assert!(get_incarnations(&self.user).iter().all(|incarnation| incarnation == 1));
        ["provider-1", "provider-2"].into_iter().for_each(|name| self.cluster.kill_node(name));
        assert!(self.blobs.iter().all(|blob| self.has_blob(blob)));
    }
}

#[test]
fn disk_is_added_drained_and_removed() {
    let test = DiskTest::start();
    let [config_file, first, data] =
        ["provider.toml", "first", "data"].map(|name| test.config_file.with_file_name(name));
    let [config_file, first, data] = [&config_file, &first, &data].map(|path| path.to_str().unwrap());
    let drain = |directory| ["provider", "drain-disk", directory, "--config", config_file];
    test.user.assert_failure(&drain(first), b"", 1, "first add a directory");
    test.restart_with(&["first", "second"]);
    test.user.assert_failure(&drain(data), b"", 1, "is not one of extra_data_directories");
    test.user.get_json(&drain(first));
    test.wait_for_disks("the disk is drained", |disks| disks[1]["state"] == "drained");
    test.user.get_json(&[&drain(first)[..], &["--cancel"]].concat());
    test.wait_for_disks("the disk takes blobs", |disks| disks[1]["state"] == "healthy");
    test.user.get_json(&drain(first));
    test.wait_for_disks("the disk is drained", |disks| disks[1]["state"] == "drained");
    test.restart_with(&["second"]);
    fs::remove_dir_all(first).unwrap();
    assert_eq!(list_disks(&test.user, &test.config_file).len(), 2);
    test.verify_own_blobs();
}

#[test]
fn lost_disk_is_replaced_and_refilled_from_peers() {
    let test = DiskTest::start();
    fs::remove_dir_all(test.config_file.with_file_name("first")).unwrap();
    test.wait_for_disks("the disk has failed", |disks| disks[1]["state"] == "failed");
    test.user.append_blob(b"saved during the failure");
    test.restart_with(&[]);
    test.restart_with(&["new"]);
    test.wait_for_disks("nothing is missing", |disks| disks.iter().all(|disk| disk["missing_bytes"] == 0));
    test.verify_own_blobs();
}

/// Each fixture is that release's `stored-formats` cluster after two more runs of the release with an extra directory, which
/// saved three blobs each.
#[test]
fn released_providers_with_an_extra_disk_open_whole_and_are_converted() {
    for release in ["0.1", "0.2", "0.3"] {
        let user = create_user();
        run_tar(user.home.path(), &["-xzf", &format!("{DATA_DIRECTORY}/extra-disks-{release}.tar.gz")]);
        let (layout, sequences) = (
            Cluster::open(&user.get_path("cluster")).unwrap(),
            fs::read_to_string(user.get_path("sequences")).unwrap(),
        );
        for _ in 0..2 {
            let _cluster = RunningCluster::start(&user);
            for node in layout.get_nodes(Role::Provider) {
                wait_for_disks(&user, &node.config_file(), "the journal has left the disk", |disks| {
                    disks[1]["journal_bytes"] == 0
                });
            }
            assert!(get_incarnations(&user).iter().all(|incarnation| incarnation == 1), "{release}");
            for provider in user.get_json(&["head"])["providers"].as_array().unwrap() {
                for (index, sequence) in sequences.lines().enumerate() {
                    let expected = format!("run {} blob {} ", index / 3 + 1, index % 3 + 1).repeat(200);
                    let actual = user.get_stdout(&["read", sequence, "--provider", provider.as_str().unwrap()], b"");
                    assert!(actual == expected.as_bytes(), "entry {sequence} of {release}");
                }
            }
            for node in layout.get_nodes(Role::Provider) {
                let disks = list_disks(&user, &node.config_file());
                assert!(disks.iter().all(|disk| disk["missing_bytes"] == 0 && disk["error_count"] == 0));
            }
        }
    }
}

#[test]
fn provider_exits_at_sigterm_while_its_store_is_still_opening() {
    let cluster = TestCluster::start_minimal();
    let node = cluster.cluster.get_node(NAME).unwrap();
    cluster.kill_node(NAME);
    // The start blocks when it opens this file, as it does for the duration of an index rebuild.
    let status = Command::new("mkfifo").arg(node.data_directory().join("truncated-logs")).status();
    assert!(status.unwrap().success());
    cluster.cluster.spawn_node(NAME).unwrap();
    wait_until("the provider listens", || TcpStream::connect(node.http_address).ok());
    cluster.fetch_page(NAME, "/health");
    cluster.cluster.signal_node(NAME, Signal::TERM).unwrap();
    wait_until("the provider exits", || cluster.cluster.get_pid(NAME).unwrap().is_none().then_some(()));
}
