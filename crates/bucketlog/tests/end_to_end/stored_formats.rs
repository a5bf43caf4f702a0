//! Opens ledger data, provider data, a profile and an archive that an earlier build wrote.
//!
//! A failure here means that a change cannot read existing data. Each fixture was written by a release's
//! program through `generate_fixture`, and is never replaced. Their keys protect nothing.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use bucketlog::cluster::{Cluster, ClusterOptions, Launcher, Role};
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, User, block_on};

pub const DATA_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");
/// The stored data contains the nodes' addresses. No other cluster uses this loopback address, so its ports are free.
const NODE_IP: &str = "127.66.76.1";
const TERM_MS: u64 = 3000 * 24 * 60 * 60 * 1000;
const BLOB: &[u8] = b"stored blob";
const FILE_CONTENTS: &[u8] = b"stored file";

pub fn run_tar(directory: &Path, arguments: &[&str]) {
    assert!(Command::new("tar").current_dir(directory).args(arguments).status().unwrap().success());
}

pub fn create_user() -> User {
    let mut user = User::new(None);
    user.network_file = Some(user.get_path("cluster/network.json"));
    user
}

/// Recreates the empty marker in a ledger node's `log_directory`, and removes the timestamp, so that neither shows a copy.
pub fn recreate_empty_files(log_directory: &Path) {
    let path = log_directory.join("voter");
    if path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
        fs::remove_file(&path).and_then(|()| File::create_new(path)).unwrap();
    }
    fs::remove_file(log_directory.join("timestamp")).ok();
}

/// Makes the extracted log of an earlier release count as the original, so that it is upgraded without an accepted loss.
fn hide_extraction(log_directory: &Path) {
    if log_directory.exists() && !log_directory.join("committed").exists() {
        recreate_empty_files(log_directory);
        // A node ignores these invalid contents, but compares its segments' creation times only if there are none.
        fs::write(log_directory.join("committed"), [0]).unwrap();
    }
}

/// The cluster in a user's home directory.
pub struct RunningCluster {
    cluster: Cluster,
    /// Keeps concurrent test runs off the same addresses.
    _lock: File,
}

impl RunningCluster {
    pub fn start(user: &User) -> Self {
        let lock =
            File::create(format!("/tmp/bucketlog-fixture-{}.lock", rustix::process::geteuid().as_raw())).unwrap();
        lock.lock().unwrap();
        let mut cluster = Cluster::open(&user.get_path("cluster")).unwrap();
        cluster.get_nodes(Role::Ledger).for_each(|node| hide_extraction(&node.data_directory().join("raft/log")));
        cluster.set_launcher(Launcher { executable: Some(EXECUTABLE.into()), dies_with_parent: true, customize: None });
        let running = Self { cluster, _lock: lock };
        block_on(running.cluster.start_all()).unwrap();
        running
    }
}

impl Drop for RunningCluster {
    fn drop(&mut self) {
        block_on(self.cluster.stop_all()).ok();
    }
}

/// Returns the values that opening the stored data must not change. A provider that discards data gets a new incarnation.
fn get_state(user: &User) -> Value {
    let providers = user.get_json(&["providers"])["providers"].as_array().unwrap().clone();
    let get_incarnation = |provider: &Value| (provider["id"].as_str().unwrap().into(), provider["incarnation"].clone());
    // The releases that wrote the fixtures did not print this key.
    let mut history = user.get_json(&["history"]);
    for version in history["versions"].as_array_mut().unwrap() {
        version.as_object_mut().unwrap().remove("device_name").unwrap();
    }
    json!({
        "head": user.get_json(&["head"]),
        "grants": user.get_json(&["grants"]),
        "history": history,
        "account": user.get_json(&["account"]),
        "incarnations": Value::Object(providers.iter().map(get_incarnation).collect()),
    })
}

#[test]
fn stored_ledger_providers_profile_and_archive_open() {
    check_fixture("stored-formats.tar.gz", 1);
}

#[test]
fn stored_data_of_version_2_opens() {
    check_fixture("stored-formats-2.tar.gz", 0);
}

#[test]
fn stored_data_of_version_3_opens() {
    check_fixture("stored-formats-3.tar.gz", 0);
}

#[test]
fn files_of_earlier_releases_verify_as_signed_by_one_node() {
    let mut user = create_user();
    run_tar(user.home.path(), &["-xzf", &format!("{DATA_DIRECTORY}/single-signer-files.tar.gz")]);
    for release in ["0.1", "0.2", "0.3"] {
        let network_file = user.get_path(&format!("{release}/network.json"));
        user.network_file = Some(network_file.clone());
        let names = ["proof.json", "continuity.json", "bucket.archive"].map(|name| format!("{release}/{name}"));
        for name in &names {
            let expected = json!({ "is_majority": false, "configuration": 0, "signer_count": 1, "node_count": 5 });
            assert_eq!(user.get_json(&["verify", name])["ledger_signers"], expected, "{name}");
            assert!(String::from_utf8(user.get_stdout(&["verify", name], b"")).unwrap().contains("ONLY ONE of the 5"));
        }
        let mut genesis: Value = serde_json::from_slice(&fs::read(&network_file).unwrap()).unwrap();
        genesis["requires_majority"] = true.into();
        fs::write(network_file, genesis.to_string()).unwrap();
        for name in &names {
            assert_eq!(user.run_command(&["verify", name], b"").status.code(), Some(3), "{name}");
        }
    }
}

/// `key_entry_count` is the number of key entries that the next blob needs before it.
fn check_fixture(name: &str, key_entry_count: u64) {
    let user = create_user();
    run_tar(user.home.path(), &["-xzf", &format!("{DATA_DIRECTORY}/{name}")]);
    let expected: Value = serde_json::from_slice(&fs::read(user.get_path("expected.json")).unwrap()).unwrap();

    assert_eq!(user.get_json(&["verify", "bucket.archive"])["root"], expected["head"]["root"]);
    assert_eq!(user.get_stdout(&["read", "0", "--archive", "bucket.archive"], b""), BLOB);
    assert_eq!(user.get_stdout(&["get", "kept", "-", "--archive", "bucket.archive"], b""), FILE_CONTENTS);

    let cluster = RunningCluster::start(&user);
    assert_eq!(get_state(&user), expected);
    drop(cluster);
    let _cluster = RunningCluster::start(&user);
    assert_eq!(get_state(&user), expected);
    for provider in expected["head"]["providers"].as_array().unwrap() {
        assert_eq!(user.get_stdout(&["read", "0", "--provider", provider.as_str().unwrap()], b""), BLOB);
    }
    assert_eq!(user.get_stdout(&["get", "kept", "-"], b""), FILE_CONTENTS);
    let continuity = user.get_stdout(&["continuity"], b"");
    user.get_stdout(&["verify", "-"], &continuity);
    let continuity: Value = serde_json::from_slice(&continuity).unwrap();
    assert!(["seal", "first"].iter().all(|part| continuity[part]["bucket_record"]["certificate"].is_object()));
    assert_eq!(user.append_blob(b"new blob") - key_entry_count, expected["head"]["size"]);
}

#[test]
#[ignore = "writes the fixture of a new release"]
fn generate_fixture() {
    let user = create_user();
    let mut options = ClusterOptions { provider_count: 4, ledger_node_count: 1, ..ClusterOptions::default() };
    options.market.initial_term_ms = TERM_MS;
    options.provider_settings = toml::toml! { threads = 1 };
    options.ledger_settings = toml::toml! { snapshot_interval_bytes = 4096 };
    let layout = Cluster::open_or_create(&user.get_path("cluster"), &options).unwrap();
    let config_files = layout.nodes().iter().map(|node| node.config_file());
    for path in config_files.chain([layout.network_file(), user.get_path("cluster/cluster.json")]) {
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("127.0.0.1", NODE_IP)).unwrap();
    }

    let cluster = RunningCluster::start(&user);
    let providers: Vec<_> = layout.get_nodes(Role::Provider).map(|node| node.id.to_string()).collect();
    user.get_json(&["init", "--providers", &providers[..3].join(",")]);
    user.append_blob(BLOB);
    for (name, contents) in [("kept", FILE_CONTENTS), ("deleted", b"deleted file")] {
        fs::write(user.get_path(name), contents).unwrap();
        user.get_json(&["put", name]);
    }
    user.get_json(&["rm", "deleted"]);
    user.get_json(&["grant", create_user().get_json(&["key"])["key"].as_str().unwrap(), "--read-only"]);
    user.get_json(&["migrate", "--to", &providers[1..].join(",")]);
    user.append_blob(b"blob of epoch 1");
    user.get_json(&["audit", "--full"]);
    user.get_json(&["export", "bucket.archive"]);
    fs::write(user.get_path("expected.json"), get_state(&user).to_string()).unwrap();
    drop(cluster);

    let path = format!("{DATA_DIRECTORY}/stored-formats-new.tar.gz");
    let options = [
        "--sparse",
        "--owner=0",
        "--group=0",
        "--exclude=node.log",
        "--exclude=node.pid",
        "--exclude=*.bootstrap",
        "-czf",
        &path,
    ];
    run_tar(user.home.path(), &[&options[..], &["cluster", ".local", "bucket.archive", "expected.json"]].concat());
}
