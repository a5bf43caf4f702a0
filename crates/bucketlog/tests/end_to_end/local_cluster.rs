//! `demo` and the `cluster` commands.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Child;

use bucketlog::cluster::{Cluster, ClusterOptions, Signal};
use rustix::process::{Pid, kill_process};
use serde_json::Value;

use crate::harness::{User, block_on, wait_until};

/// Kills the detached nodes of a cluster directory when the test ends.
struct ClusterGuard(PathBuf);

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        if let Ok(cluster) = Cluster::open(&self.0) {
            block_on(cluster.kill_all()).ok();
        }
    }
}

#[test]
fn default_cluster_stops_and_resumes_with_the_same_nodes_and_data() {
    let user = User::new(None);
    let _guard = ClusterGuard(user.get_path(".local/share/bucketlog/cluster"));
    let get_nodes = || user.get_json(&["cluster", "status"])["nodes"].as_array().unwrap().clone();
    user.get_stdout(&["cluster", "up"], b"");
    let nodes = get_nodes();
    let count_role = |role: &str| nodes.iter().filter(|node| node["role"] == role).count();
    assert_eq!((count_role("ledger"), count_role("provider")), (5, 6));
    for node in &nodes {
        assert!(node["pid"].is_u64() && node["id"].is_string() && node["http_url"].is_string(), "{node}");
        let data_directory = Path::new(node["data_directory"].as_str().unwrap());
        assert!(
            data_directory.is_dir() && !Path::new(node["config_file"].as_str().unwrap()).starts_with(data_directory)
        );
    }
    user.get_json(&["init"]);
    user.append_blob(b"note");

    let (last_node, name) = (&nodes[10], "provider-5");
    kill_process(Pid::from_raw(last_node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    wait_until("the node is reported as stopped", || get_nodes()[10]["pid"].is_null().then_some(()));
    assert_eq!(user.get_json(&["cluster", "start", name])["nodes"][10]["state"], "ready");
    assert!(user.get_json(&["cluster", "stop", name])["nodes"][10]["pid"].is_null());
    user.assert_failure(&["cluster", "stop", "provider-6"], b"", 1, "no node \"provider-6\"");
    user.assert_failure(&["cluster", "up", "--providers", "7"], b"", 1, "already holds a cluster");
    assert_eq!(user.get_json(&["cluster", "up"])["nodes"][0]["pid"], nodes[0]["pid"], "a running node is kept");

    let get_relay_states = |arguments: &[&str]| {
        let result = user.get_json(&[&["cluster"], arguments].concat());
        Vec::from_iter(result["relays"].as_array().unwrap().iter().map(|relay| relay["state"].clone()))
    };
    assert_eq!(get_relay_states(&["stop", "relay-0"]), ["stopped", "ready"]);
    assert_eq!(get_relay_states(&["down"]), ["stopped", "stopped"]);
    assert!(get_nodes().iter().all(|node| node["pid"].is_null()));
    for node in nodes.iter().rev() {
        user.get_stdout(&["cluster", "start", node["name"].as_str().unwrap()], b"");
    }
    assert_eq!(user.read_blob(0), b"note");
    let get_identity = |node: &Value| ["name", "id", "address", "http_url"].map(|key| node[key].clone());
    assert!(get_nodes().iter().map(get_identity).eq(nodes.iter().map(get_identity)));
}

#[test]
fn base_port_gives_consecutive_ports() {
    let user = User::new(None);
    // A stopped cluster keeps other tests from these ports.
    let options = ClusterOptions { provider_count: 40, ..ClusterOptions::default() };
    let reserved = Cluster::open_or_create(&user.get_path("reserved"), &options).unwrap();
    let list_ports = |cluster: &Cluster| {
        let nodes = cluster.nodes().iter().map(|node| [node.address, node.http_address]);
        let addresses = nodes.chain(cluster.relays().iter().map(|relay| [relay.address, relay.http_address]));
        Vec::from_iter(addresses.flatten().map(|address| address.port()))
    };
    let reserved_ports = list_ports(&reserved);
    let expected = reserved_ports.windows(10).find(|ports| ports[9].checked_sub(ports[0]) == Some(9)).unwrap();
    let (_guard, base_port) = (ClusterGuard(user.get_path("cluster")), expected[0].to_string());
    let build_arguments = |directory, port| {
        let shape = ["--providers", "3", "--ledger-nodes", "1", "--relays", "1"];
        [&["cluster", "up", "--dir", directory, "--base-port", port][..], &shape].concat()
    };
    for _ in 0..2 {
        user.get_json(&build_arguments("cluster", &base_port));
    }
    assert_eq!(list_ports(&Cluster::open(&user.get_path("cluster")).unwrap()), expected);
    user.assert_failure(&build_arguments("cluster", "9000"), b"", 1, "other ports");
    user.assert_failure(&build_arguments("second", &base_port), b"", 1, "pass another --base-port");
    user.assert_failure(&build_arguments("second", "65530"), b"", 1, "pass a lower --base-port");
}

#[test]
fn stale_pid_file_is_not_taken_for_a_running_node() {
    let user = User::new(None);
    let cluster = Cluster::open_or_create(&user.get_path("cluster"), &ClusterOptions::default()).unwrap();
    let mut unrelated_process = user.build_command(&["append", "-"]).spawn().unwrap();
    fs::write(cluster.nodes()[0].directory.join("node.pid"), unrelated_process.id().to_string()).unwrap();
    assert!(user.get_json(&["cluster", "--dir", "cluster", "status"])["nodes"][0]["pid"].is_null());
    user.get_stdout(&["cluster", "down", "--dir", "cluster"], b"");
    assert_eq!(unrelated_process.wait().unwrap().code(), Some(1), "it exits by itself and not by a signal");
}

#[test]
fn failed_start_names_the_cause_and_leaves_nothing_running() {
    let user = User::new(None);
    let _guard = ClusterGuard(user.get_path("cluster"));
    let cluster = Cluster::open_or_create(&user.get_path("cluster"), &ClusterOptions::default()).unwrap();
    let address = cluster.get_node("provider-2").unwrap().address;
    let _listener = TcpListener::bind(address).unwrap();
    user.assert_failure(&["cluster", "up", "--dir", "cluster"], b"", 1, &address.to_string());
    assert!(cluster.nodes().iter().all(|node| cluster.get_pid(&node.name).unwrap().is_none()));
}

#[test]
fn demo_succeeds_and_leaves_nothing() {
    let user = User::new(None);
    let (demo, pids) = start_demo(&user);
    let output = demo.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(0), "{text}");
    for expected in ["All 4 saved writes read back", "continuity proof", "it declared that it had lost one of them"] {
        assert!(text.contains(expected), "expected {expected:?} in: {text}");
    }
    assert!(!pids.iter().any(|pid| is_running(&user, pid)));
    assert_eq!(find_demo_directory(&user), None);
}

#[test]
fn interrupted_demo_leaves_nothing() {
    let user = User::new(None);
    let (mut demo, pids) = start_demo(&user);
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert!(!pids.iter().any(|pid| is_running(&user, pid)));
    assert_eq!(find_demo_directory(&user), None);
}

#[test]
#[cfg(target_os = "linux")]
fn nodes_exit_with_a_killed_demo() {
    let user = User::new(None);
    let (mut demo, pids) = start_demo(&user);
    demo.kill().unwrap();
    demo.wait().unwrap();
    wait_until("all nodes have exited", || (!pids.iter().any(|pid| is_running(&user, pid))).then_some(()));
}

/// Returns once the demo's cluster is ready, with the process IDs of its nodes.
fn start_demo(user: &User) -> (Child, Vec<u32>) {
    let mut command = user.build_command(&["demo"]);
    let mut demo = command.env("TMPDIR", user.home.path()).stderr(std::process::Stdio::inherit()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ready after")));
    let cluster = Cluster::open(&find_demo_directory(user).unwrap()).unwrap();
    let read_pid = |node: &bucketlog::cluster::Node| fs::read_to_string(node.directory.join("node.pid")).unwrap();
    let pids: Vec<u32> = cluster.nodes().iter().map(|node| read_pid(node).trim().parse().unwrap()).collect();
    assert_eq!(pids.len(), 11);
    assert!(pids.iter().any(|pid| is_running(user, pid)));
    (demo, pids)
}

fn find_demo_directory(user: &User) -> Option<PathBuf> {
    user.home.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).find(|path| path.is_dir())
}

/// A zombie has an empty command line, and a process that has reused `pid` has none with the directory of `user`.
fn is_running(user: &User, pid: &u32) -> bool {
    let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    command_line.contains(user.home.path().to_str().unwrap())
}

#[test]
fn cluster_may_start_a_new_ledger_only_if_every_data_directory_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let open_cluster = || Cluster::open_or_create(directory.path(), &ClusterOptions::default()).unwrap();
    let cluster = open_cluster();
    let bootstrap_file = cluster.nodes()[0].config_file().with_extension("bootstrap");
    fs::remove_file(&bootstrap_file).unwrap();
    for node in cluster.nodes() {
        assert!(!bootstrap_file.exists(), "{} still has data", node.name);
        fs::remove_dir(node.data_directory()).unwrap();
        open_cluster();
    }
    assert!(bootstrap_file.exists());
}
