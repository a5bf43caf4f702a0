//! The runbook's changes of the ledger's nodes.

mod addresses;
mod old_disks;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bucketlog::cluster::{Cluster, ClusterOptions, Health, Node, Role};
use bucketlog_client::{Bucket, Client, ClientConfig, MemoryStore};
use bucketlog_proof::{BucketRecord, Primaries, SigningKey, WindowConfig};
use bucketlog_protocol::leader::rank_primaries;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::audits::create_client;
use crate::harness::{LONG_TIMEOUT, Owner, TestCluster, User, block_on, list_files, wait_until};
use crate::market::daemon::Daemon;
use crate::migration::list_other_providers;
use crate::stored_formats::{DATA_DIRECTORY, RunningCluster, create_user, run_tar};

const STEP_NAMES: [&str; 5] = ["add a learner", "begin", "enter joint consensus", "certify", "keep only the voters"];

/// A ledger node that the test starts itself, because a local cluster knows only its genesis file's.
struct LedgerProcess {
    node: Node,
    child: Option<Child>,
    /// The part of the log that has been searched for steps.
    log_length: usize,
}

/// Runs the commands of every node's operator.
struct Operators {
    user: User,
    /// By node index.
    processes: Vec<LedgerProcess>,
    /// A cluster that is never started supplies free ports.
    spare_nodes: Vec<Node>,
}

impl LedgerProcess {
    fn get_identity(&self) -> String {
        format!("{}@{}", self.node.id, self.node.address)
    }

    fn get_config_file(&self) -> String {
        self.node.config_file().display().to_string()
    }

    fn get_log_file(&self) -> PathBuf {
        self.node.directory.join("node.log")
    }

    fn start(&mut self) {
        let log = File::options().create(true).append(true).open(self.get_log_file()).unwrap();
        let mut command = Command::new(crate::harness::EXECUTABLE);
        command.args(["ledger", "run", "--config", &self.get_config_file()]).stdout(Stdio::null()).stderr(log);
        command.env("BUCKETLOG_PARENT_PID", std::process::id().to_string());
        assert!(self.child.replace(command.spawn().unwrap()).is_none());
    }

    fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    fn wait_until_ready(&self) {
        wait_until("the node is ready", || (block_on(self.node.check_health()) == Health::Ready).then_some(()));
    }

    fn wait_for_log(&self, text: &str) {
        wait_until(text, || fs::read_to_string(self.get_log_file()).unwrap().contains(text).then_some(()));
    }

    /// Returns the last step that the node has logged since the previous call.
    fn take_step(&mut self) -> Option<&'static str> {
        let log = fs::read_to_string(self.get_log_file()).ok()?;
        let length = log.rfind('\n')?;
        let lines = &log[std::mem::replace(&mut self.log_length, length)..length];
        STEP_NAMES.into_iter().rfind(|name| lines.contains(&format!("step=\"{name}\"")))
    }
}

impl Drop for LedgerProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Drop for Operators {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.user.home.disable_cleanup(true);
            eprintln!("the new ledger nodes' logs are kept in {}", self.user.home.path().display());
        }
    }
}

impl Operators {
    fn new(network_file: PathBuf, nodes: impl Iterator<Item = Node>) -> Self {
        let user = User::new(Some(network_file));
        let options = ClusterOptions { provider_count: 6, ledger_node_count: 1, ..ClusterOptions::default() };
        let spare_nodes = Cluster::open_or_create(&user.get_path("ports"), &options).unwrap().nodes().to_vec();
        Self {
            user,
            processes: nodes.map(|node| LedgerProcess { node, child: None, log_length: 0 }).collect(),
            spare_nodes,
        }
    }

    /// Starts the cluster, with its ledger nodes as this test's processes.
    fn start_cluster(options: ClusterOptions) -> (TestCluster, Self) {
        let mut cluster = TestCluster::create_stopped(options);
        cluster.cluster.create_relays(1, None).unwrap();
        let mut operators = Self::new(cluster.cluster.network_file(), cluster.cluster.get_nodes(Role::Ledger).cloned());
        operators.processes.iter_mut().for_each(LedgerProcess::start);
        start_providers(&cluster);
        (cluster, operators)
    }

    /// Runs `ledger init --join`, and returns the index that the node will get.
    fn create_node(&mut self, address: Option<SocketAddr>) -> usize {
        let (spare, index) = (self.spare_nodes.pop().unwrap(), self.processes.len());
        let (address, directory) = (address.unwrap_or(spare.address), self.user.get_path(&format!("ledger-{index}")));
        let addresses = [address, spare.http_address].map(|address| address.to_string());
        let options = ["--dir", directory.to_str().unwrap(), "--advertise", &addresses[0], "--http", &addresses[1]];
        let result = self.user.get_json(&[&["ledger", "init", "--join"], &options[..]].concat());
        let id = result["id"].as_str().unwrap().parse().unwrap();
        let node = Node { name: format!("ledger-{index}"), role: Role::Ledger, id, address, directory, ..spare };
        self.processes.push(LedgerProcess { node, child: None, log_length: 0 });
        index
    }

    fn describe_replacement(&self, old_index: usize, new_index: usize) -> Vec<String> {
        vec!["replace".into(), self.processes[old_index].node.id.to_string(), self.processes[new_index].get_identity()]
    }

    fn build_arguments(&self, index: usize, change: &[String]) -> Vec<String> {
        [&["ledger".into()], change, &["--config".into(), self.processes[index].get_config_file()]].concat()
    }

    /// Returns the state of `change` after the consent of node `index`.
    fn consent(&self, index: usize, change: &[String], options: &[&str]) -> Value {
        let arguments = self.build_arguments(index, change);
        self.user.get_json(&Vec::from_iter(arguments.iter().map(String::as_str).chain(options.iter().copied())))["state"].take()
    }

    fn assert_refused(&self, index: usize, change: &[String], expected_message: &str) {
        let arguments = self.build_arguments(index, change);
        self.user.assert_failure(&Vec::from_iter(arguments.iter().map(String::as_str)), b"", 1, expected_message);
    }

    /// Gives the consent of each of `indexes`, and waits for the change.
    fn make_change(&self, indexes: &[usize], change: &[String]) {
        let (last, others) = indexes.split_last().unwrap();
        others.iter().for_each(|index| assert_eq!(self.consent(*index, change, &[]), "proposed"));
        assert_eq!(self.consent(*last, change, &["--wait"]), "complete");
    }

    /// Switches to the genesis file with the current nodes, and returns it.
    fn update_network_file(&mut self) -> PathBuf {
        let path = self.user.get_path("network.json");
        fs::write(&path, self.user.get_stdout(&["ledger", "network-file"], b"")).unwrap();
        self.user.network_file.insert(path).clone()
    }

    fn list_member_indexes(&self) -> Vec<u64> {
        let members = self.user.get_json(&["ledger", "members"]);
        members["nodes"].as_array().unwrap().iter().map(|node| node["index"].as_u64().unwrap()).collect()
    }

    fn restart_nodes(&mut self, indexes: &[usize], change_disk: impl Fn(&Node)) {
        indexes.iter().for_each(|index| self.processes[*index].kill());
        for process in self.processes.iter_mut().enumerate().filter(|(index, _)| indexes.contains(index)) {
            change_disk(&process.1.node);
            process.1.start();
        }
    }

    /// Calls `crash_nodes` with the leader's index after each step of `change`, and returns the steps' names.
    fn make_change_with_crashes(
        &mut self,
        indexes: [usize; 3],
        change: &[String],
        crash_nodes: impl Fn(&mut Self, usize),
    ) -> BTreeSet<&'static str> {
        self.processes.iter_mut().for_each(|process| _ = process.take_step());
        indexes[..2].iter().for_each(|index| assert_eq!(self.consent(*index, change, &[]), "proposed"));
        let arguments = [self.build_arguments(indexes[2], change), vec!["--wait".into()]].concat();
        let mut command =
            self.user.build_command(&Vec::from_iter(arguments.iter().map(String::as_str))).spawn().unwrap();
        let (mut steps, deadline) = (BTreeSet::new(), Instant::now() + LONG_TIMEOUT);
        loop {
            let is_finished = command.try_wait().unwrap().is_some();
            for index in 0..self.processes.len() {
                if self.processes[index].take_step().is_some_and(|step| steps.insert(step)) {
                    crash_nodes(self, index);
                }
            }
            if is_finished {
                let output = command.wait_with_output().unwrap();
                assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
                return steps;
            }
            if Instant::now() > deadline {
                command.kill().unwrap();
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

fn start_providers(cluster: &TestCluster) {
    let names = || cluster.cluster.get_nodes(Role::Provider).map(|node| &node.name);
    names().for_each(|name| cluster.cluster.spawn_node(name).unwrap());
    // `start_node` does not wait for a ledger whose nodes the cluster has not started. A provider serves once it has registered.
    for node in cluster.cluster.get_nodes(Role::Provider) {
        wait_until("the provider serves", || (block_on(node.check_health()) >= Health::Degraded).then_some(()));
    }
}

/// Saves blobs and reads them back, and creates buckets, until it is stopped. No operation may fail.
struct Workload {
    runtime: Runtime,
    client: Client,
    is_stopped: Arc<AtomicBool>,
    step_count: Arc<AtomicUsize>,
    writers: Vec<JoinHandle<(Bucket, Vec<u64>)>>,
    creator: JoinHandle<Vec<BucketRecord>>,
}

impl Workload {
    fn start(cluster: &TestCluster, primaries: Primaries) -> Self {
        let (runtime, is_stopped, step_count) =
            (Runtime::new().unwrap(), Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
        let client = runtime.block_on(async { create_client(cluster) });
        let start_writer = |_| {
            let bucket = runtime.block_on(client.create_bucket(&SigningKey::generate(), 0, Some(primaries))).unwrap();
            let (is_stopped, step_count) = (is_stopped.clone(), step_count.clone());
            runtime.spawn(async move {
                let mut sequences = Vec::new();
                while !is_stopped.load(Ordering::Relaxed) {
                    let sequence = bucket.append(sequences.len().to_string()).await.unwrap().sequence;
                    assert_eq!(bucket.read_latest().await.unwrap().unwrap().sequence, sequence);
                    sequences.push(sequence);
                    step_count.fetch_add(1, Ordering::Relaxed);
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                (bucket, sequences)
            })
        };
        let writers = (0..4).map(start_writer).collect();
        let (task_client, task_is_stopped) = (client.clone(), is_stopped.clone());
        let others: Vec<_> = cluster
            .cluster
            .get_nodes(Role::Provider)
            .map(|node| node.id)
            .filter(|id| !primaries.0.contains(id))
            .collect();
        let creator = runtime.spawn(async move {
            let (mut records, others) = (Vec::new(), Primaries([others[0], others[1], others[2]]));
            while !task_is_stopped.load(Ordering::Relaxed) {
                records
                    .push(task_client.create_bucket(&SigningKey::generate(), 0, Some(others)).await.unwrap().record());
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            records
        });
        Self { runtime, client, is_stopped, step_count, writers, creator }
    }

    fn wait_for_progress(&self) {
        let expected_count = self.step_count.load(Ordering::Relaxed) + 4 * self.writers.len();
        wait_until("the workload progresses", || {
            (self.step_count.load(Ordering::Relaxed) > expected_count).then_some(())
        });
    }

    /// Stops the load, runs `interrupt_network`, and checks every acknowledged write and record.
    fn check_results(self, interrupt_network: impl FnOnce()) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let buckets = self.runtime.block_on(futures::future::try_join_all(self.writers)).unwrap();
        let records = self.runtime.block_on(self.creator).unwrap();
        interrupt_network();
        self.runtime.block_on(async {
            for (bucket, sequences) in &buckets {
                for (number, sequence) in sequences.iter().enumerate() {
                    assert_eq!(bucket.read(*sequence).await.unwrap().blob, number.to_string().as_bytes());
                }
            }
            let ledger = self.client.ledger();
            for record in &records {
                assert_eq!(ledger.get_bucket(record.bucket).await.unwrap().map(|entry| entry.record), Some(*record));
            }
            let (write_count, decision_count) =
                (self.step_count.load(Ordering::Relaxed) as u64, ledger.get_status().await.unwrap().decision_count);
            println!("{write_count} writes, {decision_count} decided rounds and {} buckets", records.len());
            assert!(decision_count > write_count / 2, "the ledger decided {decision_count} of {write_count} writes");
        });
    }
}

/// Saves a proof, an archive, and the evidence that the stopped primary failed an audit, in `name`.
fn collect_files(user: &User, name: &str) {
    fs::create_dir(user.get_path(name)).unwrap();
    let sequence = user.append_blob(name.as_bytes()).to_string();
    fs::write(user.get_path(&format!("{name}/proof.json")), user.get_stdout(&["prove", &sequence], b"")).unwrap();
    user.get_json(&["export", &format!("{name}/bucket.archive")]);
    assert_eq!(user.run_command(&["audit", "--evidence-dir", name], b"").status.code(), Some(3));
    assert_eq!(list_files(&user.get_path(name)).len(), 3);
}

fn delete_disk(node: &Node) {
    fs::remove_dir_all(node.data_directory()).unwrap();
}

fn copy_directory(source: PathBuf, target: PathBuf) {
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

#[test]
fn all_five_nodes_are_replaced_under_load_with_a_crash_after_each_step() {
    let (cluster, mut operators) = Operators::start_cluster(ClusterOptions::default());
    let Owner { user, primaries, phrase } = cluster.create_owner();
    let (offline_device, migrated) = (cluster.recover_user(&phrase), cluster.create_owner());
    let workload = Workload::start(&cluster, Primaries(primaries.each_ref().map(|id| id.parse().unwrap())));
    user.append_blob(b"first");
    migrated.user.append_blob(b"migrated");
    // With one primary down, the ledger decides each round and signs each fresh read.
    cluster.kill_node(&primaries[0]);
    collect_files(&user, "before");
    let old_disk = operators.user.get_path("old-disk");
    operators.restart_nodes(&[4], |node| copy_directory(node.data_directory(), old_disk.clone()));
    operators.processes[4].wait_until_ready();

    let (mut steps, deletion_count) = (BTreeSet::new(), Cell::new(0));
    for old_index in 0..5 {
        let new_index = operators.create_node(None);
        operators.processes[new_index].start();
        if old_index == 3 {
            operators.processes[old_index].kill();
        }
        let crash_nodes = |operators: &mut Operators, leader: usize| match old_index {
            0 => operators.restart_nodes(&[leader], |_| ()),
            1 => operators.restart_nodes(&Vec::from_iter(old_index..=new_index), |_| ()),
            2 => operators.restart_nodes(&[new_index], |node| {
                // A node that is killed just after its start has not created the directory.
                if node.data_directory().exists() {
                    delete_disk(node);
                    deletion_count.set(deletion_count.get() + 1);
                }
            }),
            // The old node is lost, and another returns with a disk from before all changes.
            3 => operators.restart_nodes(&[4], |node| {
                delete_disk(node);
                copy_directory(old_disk.clone(), node.data_directory());
            }),
            _ => operators.restart_nodes(&Vec::from_iter(BTreeSet::from([old_index, leader])), |_| ()),
        };
        let change = operators.describe_replacement(old_index, new_index);
        steps.extend(operators.make_change_with_crashes(
            [1, 2, 3].map(|offset| old_index + offset),
            &change,
            crash_nodes,
        ));
        operators.processes[old_index + 1..].iter().for_each(LedgerProcess::wait_until_ready);
        if old_index != 3 {
            operators.processes[old_index].wait_for_log("this node has left the ledger");
        }
        operators.processes[old_index].kill();
        operators.update_network_file();
        assert_eq!(operators.list_member_indexes(), Vec::from_iter(old_index as u64 + 1..=new_index as u64));
        workload.wait_for_progress();
        if old_index == 1 {
            let others = list_other_providers(&migrated.user, &migrated.primaries);
            let mut targets: Vec<_> =
                others.iter().chain(&migrated.primaries).filter(|id| **id != primaries[0]).cloned().collect();
            targets.truncate(3);
            migrated.user.get_json(&["migrate", "--to", &targets.join(",")]);
        }
        if old_index == 3 {
            // These know only node 4 of the current nodes.
            for device in [&offline_device, &user, &migrated.user] {
                device.get_json(&["account"]);
            }
            block_on(cluster.cluster.start_node(&primaries[0])).unwrap();
            let provider_log = cluster.cluster.get_node(&primaries[0]).unwrap().directory.join("node.log");
            let has_stored = || fs::read_to_string(&provider_log).unwrap().contains("stored the ledger's nodes");
            wait_until("the provider has stored the nodes", || has_stored().then_some(()));
            cluster.kill_node(&primaries[0]);
            block_on(cluster.cluster.start_node("relay-0")).unwrap();
            crate::relay::wait_for_route(&cluster, operators.processes[new_index].node.address);
        }
    }
    assert_eq!(steps, STEP_NAMES.into());
    assert_ne!(deletion_count.get(), 0, "no learner has lost its disk");
    collect_files(&user, "after");
    fs::write(user.get_path("after/continuity.json"), migrated.user.get_stdout(&["continuity"], b"")).unwrap();

    workload.check_results(|| {
        cluster.kill_all();
        operators.restart_nodes(&[5, 6, 7, 8, 9], |_| ());
        start_providers(&cluster);
    });
    block_on(cluster.cluster.start_node("relay-0")).unwrap();
    crate::relay::wait_for_route(&cluster, operators.processes[9].node.address);
    offline_device.get_json(&["account"]);
    assert_eq!(migrated.user.read_blob(0), b"migrated");
    cluster.create_user().assert_failure(&["providers", "--timeout", "1s"], b"", 4, "unavailable");
    let new_device = User::new(Some(operators.update_network_file()));
    new_device.get_stdout(&["init", "--recover"], phrase.as_bytes());
    assert_eq!(new_device.read_blob(0), b"first");
    let get_statuses = || {
        Vec::from_iter(
            new_device.get_json(&["providers"])["providers"]
                .as_array()
                .unwrap()
                .iter()
                .map(|item| item["status"].clone()),
        )
    };
    wait_until("every provider reaches the ledger", || (!get_statuses().contains(&json!("offline"))).then_some(()));

    cluster.kill_all();
    drop(operators);
    let (verifier, mut configurations) = (cluster.create_user(), BTreeSet::new());
    for path in ["before", "after"].into_iter().flat_map(|name| list_files(&user.get_path(name))) {
        let signers = verifier.get_json(&["verify", path.to_str().unwrap()])["ledger_signers"].take();
        assert_eq!((&signers["is_majority"], &signers["signer_count"]), (&json!(true), &json!(3)), "{path:?}");
        configurations.insert(signers["configuration"].as_u64().unwrap());
    }
    assert!(configurations.contains(&0) && configurations.len() > 1, "{configurations:?}");
}

#[test]
fn change_needs_a_majoritys_consent_and_a_node_that_answers() {
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 3, ..ClusterOptions::default() };
    let (cluster, mut operators) = Operators::start_cluster(options);
    let new_index = operators.create_node(None);
    let build_change = |words: &[&str]| Vec::from_iter(words.iter().map(ToString::to_string));
    let [keys, identities]: [Vec<String>; 2] = [
        operators.processes.iter().map(|process| process.node.id.to_string()).collect(),
        operators.processes.iter().map(LedgerProcess::get_identity).collect(),
    ];
    let addition = build_change(&["add", &identities[new_index]]);
    let taken_address = format!("{}@{}", keys[new_index], operators.processes[1].node.address);
    operators.assert_refused(new_index, &addition, "is not one of the ledger's nodes");
    operators.assert_refused(0, &build_change(&["remove", &keys[new_index]]), "is not one of the ledger's nodes");
    operators.assert_refused(0, &build_change(&["add", &format!("{}@a:1", keys[1])]), "is already one of");
    operators.assert_refused(0, &build_change(&["add", &taken_address]), "already has the address");

    // One operator's repeated consent is no majority, and neither are two different ones.
    assert_eq!([0, 0].map(|index| operators.consent(index, &addition, &[])), ["proposed"; 2]);
    assert_eq!(operators.consent(1, &build_change(&["remove", &keys[2]]), &[]), "proposed");
    assert_eq!(operators.user.get_json(&["ledger", "members"])["changes"].as_array().unwrap().len(), 2);
    assert_eq!(operators.consent(1, &addition, &[]), "approved");
    let has_warning = |process: &LedgerProcess| {
        fs::read_to_string(process.get_log_file()).unwrap().contains("node 3 does not answer")
    };
    wait_until("the leader waits", || operators.processes[..3].iter().any(has_warning).then_some(()));
    // The absent node is no learner, so the ledger restarts without it.
    operators.restart_nodes(&[0, 1, 2], |_| ());
    operators.consent(1, &build_change(&["withdraw"]), &[]);
    operators.processes[new_index].start();
    operators.processes[new_index].wait_for_log("this node is not one of the ledger's nodes");
    assert_eq!(operators.list_member_indexes(), [0, 1, 2]);

    assert_eq!(operators.consent(2, &addition, &["--wait"]), "complete");
    assert_eq!(operators.consent(1, &addition, &[]), "complete");
    for (index, consenting_indexes) in [(0, &[1, 2, 3][..]), (1, &[2, 3]), (2, &[2, 3])] {
        operators.update_network_file();
        operators.make_change(consenting_indexes, &build_change(&["remove", &keys[index]]));
    }
    let network_file = operators.update_network_file();
    assert_eq!(operators.list_member_indexes(), [3]);
    // Each node's own file still lists only the retired nodes, which must name their successors.
    operators.processes[..3].iter().for_each(|process| process.wait_for_log("this node has left the ledger"));
    operators.assert_refused(3, &build_change(&["remove", &keys[3]]), "would have 0 nodes");
    operators.assert_refused(3, &build_change(&["add", &identities[0]]), "is retired");
    operators.assert_refused(0, &build_change(&["add", &identities[0]]), "is not one of the ledger's nodes");

    // Retired nodes that return with the disks and the file of configuration 0 start no second history.
    operators.restart_nodes(&[0, 1, 2, 3], |_| ());
    let user = User::new(Some(network_file));
    user.get_json(&["init"]);
    assert_eq!(cluster.create_user().get_json(&["ledger", "members"])["configuration"], 4);
    assert!(operators.processes[..3].iter().all(|process| block_on(process.node.check_health()) != Health::Ready));
}

#[test]
fn resume_works_after_a_change_without_a_node_and_without_any_disk() {
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 3, ..ClusterOptions::default() };
    let (cluster, mut operators) = Operators::start_cluster(options);
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"before");
    let new_index = operators.create_node(None);
    operators.processes[new_index].start();
    operators.make_change(&[1, 2], &operators.describe_replacement(0, new_index));
    operators.processes[0].wait_for_log("this node has left the ledger");
    let network_file = operators.update_network_file();
    for index in [0, 2] {
        operators.processes[index].kill();
    }
    operators.restart_nodes(&[1, new_index], |_| ());
    operators.processes[1].wait_for_log("do not answer");
    let config_file = operators.processes[1].get_config_file();
    let result = operators.user.get_json(&["ledger", "resume", "--config", &config_file]);
    assert_eq!(result["absent_indexes"], json!([2]));
    assert_eq!(cluster.recover_user(&phrase).read_blob(0), b"before");

    // Only the genesis file now says who the nodes are.
    fs::copy(&network_file, cluster.cluster.network_file()).unwrap();
    fs::copy(&network_file, operators.processes[new_index].node.directory.join("network.json")).unwrap();
    operators.restart_nodes(&[1, 2, new_index], delete_disk);
    operators.processes[1].wait_for_log("lost their data");
    operators.user.get_json(&["ledger", "resume", "--config", &config_file, "--accept-data-loss"]);
    operators.make_change(&[1, 2], &["remove".into(), operators.processes[new_index].node.id.to_string()]);
    assert_eq!(operators.user.get_json(&["ledger", "members"])["configuration"], 2);
}

#[test]
fn node_changes_its_key_in_place_and_another_its_address() {
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 3, ..ClusterOptions::default() };
    let (cluster, mut operators) = Operators::start_cluster(options);
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"before");
    let new_index = operators.create_node(Some(operators.processes[0].node.address));
    operators.processes[0].kill();
    let [old_directory, new_directory] = [0, new_index].map(|index| operators.processes[index].node.data_directory());
    copy_directory(old_directory, new_directory);
    operators.processes[new_index].start();
    operators.make_change(&[1, 2], &operators.describe_replacement(0, new_index));

    let (runtime, store) = (Runtime::new().unwrap(), Arc::new(MemoryStore::default()));
    let call_ledger = || {
        let create_client =
            async { Client::new(cluster.cluster.genesis().clone(), ClientConfig::default(), store.clone()) };
        runtime.block_on(runtime.block_on(create_client).unwrap().ledger().list_providers()).unwrap();
    };
    let (address, moved) = (operators.spare_nodes.pop().unwrap().address, &mut operators.processes[1]);
    moved.kill();
    let config = fs::read_to_string(moved.node.config_file()).unwrap();
    let old_address = std::mem::replace(&mut moved.node.address, address);
    fs::write(moved.node.config_file(), config.replace(&old_address.to_string(), &address.to_string())).unwrap();
    moved.start();
    operators.make_change(&[2, new_index], &operators.describe_replacement(1, 1));
    operators.processes[1].wait_until_ready();
    operators.processes[2].wait_for_log("adopted a configuration of the ledger number=2");
    user.get_json(&["account"]);
    call_ledger();

    // The moved and the new node are now the majority, and the genesis file has neither's key at its address.
    operators.processes[2].kill();
    user.get_json(&["account"]);
    call_ledger();
    let device = User::new(Some(operators.processes[new_index].node.directory.join("network.json")));
    device.assert_failure(&["providers", "--timeout", "1s"], b"", 4, "unavailable");
    operators.processes[2].start();
    assert_eq!(cluster.recover_user(&phrase).read_blob(0), b"before");
}

#[test]
fn daemon_without_a_profile_keeps_the_new_nodes_through_a_restart() {
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
    let (cluster, mut operators) = Operators::start_cluster(options);
    let (company, new_index) = (cluster.create_user(), operators.create_node(None));
    company.get_json(&["account", "--key-file", "payer.key"]);
    operators.processes[new_index].start();
    operators.make_change(&[0], &operators.describe_replacement(0, new_index));
    operators.processes[0].wait_for_log("this node has left the ledger");
    let start_daemon = || Daemon::start_as(&company, &["--daily-budget", "1", "--samples", "0"]);
    start_daemon().wait_for_ledger();
    operators.processes[0].kill();
    start_daemon().wait_for_ledger();
}

#[test]
fn dispute_that_spans_the_replacement_of_the_only_node_becomes_evidence() {
    // One window covers all time, so a bucket's leader never changes.
    let window = WindowConfig { length_ms: NonZeroU64::MAX, is_aligned: true };
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, window, ..ClusterOptions::default() };
    let (cluster, mut operators) = Operators::start_cluster(options);
    let user = cluster.create_user();
    let created = user.get_json(&["init"]);
    let (bucket, primaries) = serde_json::from_value(json!([created["bucket"], created["providers"]])).unwrap();
    let primaries = rank_primaries(&window, &bucket, &primaries, 0).map(|primary| primary.to_string());
    user.append_blob(b"before");
    user.get_stdout(&["read", "0", "--provider", &primaries[0]], b"");
    primaries[1..].iter().for_each(|name| cluster.pause_node(name));
    user.assert_failure(&["append", "-", "--timeout", "4s"], b"acknowledged", 4, "not confirmed");
    let new_index = operators.create_node(None);
    operators.processes[new_index].start();
    let result = std::thread::scope(|scope| {
        let dispute = scope.spawn(|| user.get_json(&["dispute", "--evidence-dir", "evidence"]));
        operators.make_change(&[0], &operators.describe_replacement(0, new_index));
        operators.processes[0].wait_for_log("this node has left the ledger");
        dispute.join().unwrap()
    });
    cluster.kill_all();
    drop(operators);
    let path = user.get_path(result["evidence"][0]["file"].as_str().unwrap());
    assert_eq!(cluster.create_user().get_json(&["verify", path.to_str().unwrap()])["provider"], primaries[0]);
    let file: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert_eq!(file["evidence"]["lapsed_receipt"]["verdict"]["certificate"]["signatures"][0]["node_index"], new_index);
}

#[test]
fn node_of_a_ledger_that_release_3_created_is_replaced() {
    let user = create_user();
    run_tar(user.home.path(), &["-xzf", &format!("{DATA_DIRECTORY}/stored-formats-3.tar.gz")]);
    let _running = RunningCluster::start(&user);
    let (cluster, account) = (Cluster::open(&user.get_path("cluster")).unwrap(), user.get_json(&["account"]));
    let mut operators = Operators::new(cluster.network_file(), cluster.get_nodes(Role::Ledger).cloned());
    let new_index = operators.create_node(None);
    operators.processes[new_index].start();
    operators.make_change(&[0], &operators.describe_replacement(0, new_index));
    assert_eq!(user.get_json(&["account"]), account);
    block_on(cluster.kill_node("ledger-0")).unwrap();
    let continuity = user.get_stdout(&["continuity"], b"");
    assert!(String::from_utf8(user.get_stdout(&["verify", "-"], &continuity)).unwrap().contains("of configuration 1"));
    user.get_json(&["verify", "bucket.archive"]);
}
