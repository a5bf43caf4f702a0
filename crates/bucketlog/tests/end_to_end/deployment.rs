//! A network built as `docs/operator-guide.md` describes, with one directory standing for each machine.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use bucketlog::cluster::{Cluster, ClusterOptions, Node, Signal};
use rustix::process::{Pid, kill_process};

use crate::audits::create_client;
use crate::harness::{TestCluster, User, block_on, generate_bytes, list_files, wait_until};

/// A foreground node that is killed when the test ends.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
fn nodes_run_from_configuration_files() {
    // A cluster that is never started supplies free ports.
    let client = User::new(None);
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 3, ..ClusterOptions::default() };
    let nodes = Cluster::open_or_create(&client.get_path("ports"), &options).unwrap().nodes().to_vec();
    let machines: Vec<User> = nodes.iter().map(|_| User::new(None)).collect();
    let init_node = |index: usize, extra_arguments: &[&str]| {
        let node = &nodes[index];
        let (role, http) = (node.role.to_string(), node.http_address.to_string());
        let address = format!("localhost:{}", node.address.port());
        let arguments = [&role, "init", "--dir", "node", "--advertise", &address, "--http", &http];
        let result = machines[index].get_json(&[&arguments, extra_arguments].concat());
        machines[index].assert_failure(&[&arguments, extra_arguments].concat(), b"", 1, "already exists");
        result
    };

    let identities = [0, 1, 2].map(|index| init_node(index, &[])["identity"].as_str().unwrap().to_owned());
    let [a, b, c] = identities.each_ref().map(String::as_str);
    let genesis = client.get_stdout(&["ledger", "genesis", "--test-network", a, b, c], b"");
    assert_eq!(client.get_stdout(&["ledger", "genesis", "--test-network", c, a, b], b""), genesis);
    client.assert_failure(&["ledger", "genesis", "--test-network", a, a], b"", 1, "appears twice");
    for machine in &machines[..3] {
        fs::write(machine.get_path("node/network.json"), &genesis).unwrap();
    }
    let network_file = client.get_path("network.json");
    fs::write(&network_file, save_as_windows_text(str::from_utf8(&genesis).unwrap())).unwrap();
    for (index, machine) in machines.iter().enumerate().skip(3) {
        init_node(index, &["--network", network_file.to_str().unwrap()]);
        fs::remove_file(machine.get_path("node/operator.key")).unwrap();
    }

    let mut processes = Vec::new();
    for (node, machine) in nodes.iter().zip(&machines) {
        let config_file = node.role.get_config_file("node".as_ref());
        let path = machine.home.path().join(&config_file);
        fs::write(&path, save_as_windows_text(&fs::read_to_string(&path).unwrap())).unwrap();
        let mut command = machine.build_command(&[&node.role.to_string(), "run", "--config"]);
        command.arg(config_file).stdout(Stdio::null()).stderr(Stdio::null());
        processes.push(NodeProcess(command.spawn().unwrap()));
    }
    let client = User { network_file: Some(network_file), ..client };
    wait_until("3 providers are registered", || client.get_json(&["providers"])["providers"].get(2).cloned());
    client.get_json(&["init"]);
    assert_eq!(client.append_blob(b"note"), 0);
    assert_eq!(client.read_blob(0), b"note");
    assert!(machines.iter().all(|machine| machine.get_path("node/data").is_dir()));
    for NodeProcess(process) in &mut processes {
        kill_process(Pid::from_child(process), Signal::TERM).unwrap();
        assert_eq!(wait_until("the node exits", || process.try_wait().unwrap()).code(), Some(0));
    }
}

#[test]
fn invalid_configuration_is_rejected_with_its_cause() {
    let user = User::new(None);
    let cluster = Cluster::open_or_create(&user.get_path("cluster"), &ClusterOptions::default()).unwrap();
    for name in ["ledger-0", "provider-0"] {
        let node = cluster.get_node(name).unwrap();
        let config_file = node.config_file();
        let valid = fs::read_to_string(&config_file).unwrap();
        let cases = [
            (format!("{valid}thread_count = 2\n"), "unknown field `thread_count`, expected one of"),
            (valid.replace("key_file =", "# key_file ="), "missing key `key_file`"),
            (valid.replace("node.key", "absent.key"), "absent.key"),
            (valid.replace("node.key", "../provider-1/node.key"), "check key_file"),
            (valid.replace("listen_address = \"", "listen_address = \"x"), "listen_address"),
            (valid.replace("threads =", "threads = 0 #"), "threads is 0"),
            (format!("{valid}\n= 1"), "line"),
        ];
        for (text, expected_message) in cases {
            fs::write(&config_file, text).unwrap();
            let arguments = [&node.role.to_string(), "run", "--config", config_file.to_str().unwrap()];
            user.assert_failure(&arguments, b"", 1, expected_message);
        }
    }
}

const WAIT_MESSAGE: &str = "waiting until the ledger or two peers confirm data_directory";

/// A cluster whose `provider-0` has the default settings for its disk. Renamed directories stand for volumes.
struct DiskFixture {
    cluster: TestCluster,
    user: User,
    node: Node,
}

impl DiskFixture {
    fn start(settings: &str) -> Self {
        let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
        let cluster = TestCluster::create_stopped(options);
        let node = cluster.cluster.get_node("provider-0").unwrap().clone();
        let config = fs::read_to_string(node.config_file()).unwrap().replace("accept_any_disk = false", settings);
        fs::write(node.config_file(), config).and_then(|()| fs::create_dir(node.directory.join("extra"))).unwrap();
        cluster.start_all();
        let user = cluster.create_owner().user;
        cluster.kill_node("provider-0");
        for names in [["data", "old"], ["extra", "old-extra"]] {
            let mut copy = Command::new("cp");
            assert!(copy.arg("-a").args(names).current_dir(&node.directory).status().unwrap().success());
        }
        Self { cluster, user, node }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.node.directory.join(name)
    }

    fn move_disk(&self, source: &str, target: &str) {
        fs::rename(self.get_path(source), self.get_path(target)).unwrap();
    }

    fn spawn_provider(&self) -> NodeProcess {
        let mut command = self.user.build_command(&["provider", "run", "--config"]);
        command.arg(self.node.config_file()).stderr(fs::File::create(self.get_path("stderr")).unwrap());
        NodeProcess(command.spawn().unwrap())
    }

    fn read_stderr(&self) -> String {
        fs::read_to_string(self.get_path("stderr")).unwrap()
    }

    fn read_files(&self) -> BTreeSet<(Vec<u8>, PathBuf)> {
        let paths = ["data", "extra"].into_iter().flat_map(|name| list_files(&self.get_path(name)));
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect()
    }

    /// Starts all nodes and saves a write. Returns once the ledger has a position of the provider's new run.
    fn run_until_anchored(&self) {
        let get_entry = || block_on(async { create_client(&self.cluster).ledger().get_provider(self.node.id).await });
        let get_boot_id = || get_entry().unwrap()?.position.map(|position| position.boot_id);
        let previous_boot_id = get_boot_id();
        self.cluster.start_all();
        self.user.append_blob(&generate_bytes(8));
        wait_until("the ledger has a position of this start", || (get_boot_id() != previous_boot_id).then_some(()));
    }

    /// Asserts that the provider asks for consent before it registers or serves.
    fn assert_refusal(&self) {
        let mut process = self.spawn_provider();
        let status = wait_until("the provider exits", || {
            let status = process.0.try_wait().unwrap();
            let stderr = self.read_stderr();
            let is_accepted = stderr.contains("registered on the ledger") || stderr.contains("serving provider=");
            assert!(!is_accepted, "the provider accepted the disk");
            status
        });
        assert!(status.code() == Some(1) && self.read_stderr().contains("data/accept-disk"), "{}", self.read_stderr());
    }
}

#[test]
fn old_directories_wait_for_the_ledger_and_are_refused_unchanged() {
    let extra_settings = "extra_data_directories = ['extra']";
    for (settings, is_shutdown_clean) in [("", false), ("", true), (extra_settings, false)] {
        let fixture = DiskFixture::start(settings);
        fixture.run_until_anchored();
        if is_shutdown_clean {
            block_on(fixture.cluster.cluster.stop_all()).unwrap();
        }
        fixture.cluster.kill_all();
        fixture.move_disk("data", "volume");
        fixture.move_disk("old", "data");
        fixture.move_disk("extra", "extra-volume");
        fixture.move_disk("old-extra", "extra");
        let expected = fixture.read_files();
        let mut process = fixture.spawn_provider();
        wait_until("the provider waits or exits", || {
            (fixture.read_stderr().contains(WAIT_MESSAGE) || process.0.try_wait().unwrap().is_some()).then_some(())
        });
        drop(process);
        block_on(fixture.cluster.cluster.start_node("ledger-0")).unwrap();
        fixture.assert_refusal();
        assert!(fixture.read_files() == expected, "the refused start changed a file");
        fixture.move_disk("data", "old");
        fixture.move_disk("volume", "data");
        fixture.move_disk("extra", "old-extra");
        fixture.move_disk("extra-volume", "extra");
        fixture.cluster.start_all();
    }
}

#[test]
fn start_counts_of_release_0_3_have_no_effect() {
    let fixture = DiskFixture::start("extra_data_directories = ['extra']");
    for (name, count) in [("data/start-count", "0"), ("extra/start-count", "q"), ("provider.start-count", "8")] {
        fs::write(fixture.get_path(name), count).unwrap();
    }
    fixture.cluster.start_all();
    assert!(fixture.cluster.fetch_page("provider-0", "/metrics").contains("bucketlog_incarnation 1"));
}

#[test]
fn provider_repairs_a_damaged_registration_without_consent() {
    let fixture = DiskFixture::start("");
    fixture.cluster.start_all();
    fixture.cluster.kill_node("provider-0");
    let segment = list_files(&fixture.get_path("data/journal")).into_iter().min().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    let offset = memchr::memmem::find(&bytes, b"1/incarnation").unwrap();
    bytes[offset..offset + 8].fill(0);
    fs::remove_dir_all(fixture.get_path("data/journal-parity")).unwrap();
    // A provider that has run for 5 s also has the record in a footer.
    fs::remove_dir_all(fixture.get_path("data/footers")).ok();
    fs::write(segment, bytes).and_then(|()| fs::remove_dir_all(fixture.get_path("data/index"))).unwrap();
    fixture.cluster.start_all();
    assert!(fixture.cluster.fetch_page("provider-0", "/metrics").contains("bucketlog_incarnation 2"));
}

/// The ledger's record alone refuses each disk but the last one used.
#[test]
fn provider_changes_its_disk_only_with_consent() {
    let fixture = DiskFixture::start("");
    let DiskFixture { cluster, user, .. } = &fixture;
    let assert_refusal = || fixture.assert_refusal();
    let run_until_anchored = || {
        fixture.run_until_anchored();
        cluster.kill_node("provider-0");
    };

    fixture.move_disk("data", "volume");
    assert_refusal();
    // The first refusal has left an empty directory.
    assert_refusal();
    fs::remove_dir(fixture.get_path("data")).unwrap();
    fixture.move_disk("volume", "data");
    run_until_anchored();

    fixture.move_disk("data", "volume");
    fixture.move_disk("old", "data");
    assert_refusal();
    assert_refusal();
    fs::write(fixture.get_path("data/accept-disk"), "").unwrap();
    run_until_anchored();

    fixture.move_disk("data", "old");
    fs::create_dir(fixture.get_path("data"))
        .and_then(|()| fs::write(fixture.get_path("data/accept-disk"), ""))
        .unwrap();
    run_until_anchored();
    fixture.move_disk("data", "replacement");
    for superseded in ["old", "volume"] {
        fixture.move_disk(superseded, "data");
        assert_refusal();
        fixture.move_disk("data", superseded);
    }

    cluster.kill_node("ledger-0");
    // A peer's answer would refuse the empty directory at once.
    (1..3).for_each(|index| cluster.kill_node(&format!("provider-{index}")));
    let _process = fixture.spawn_provider();
    wait_until("the provider waits", || fixture.read_stderr().contains(WAIT_MESSAGE).then_some(()));
    fixture.move_disk("replacement", "data");
    for name in ["ledger-0", "provider-1", "provider-2"] {
        block_on(cluster.cluster.start_node(name)).unwrap();
    }
    wait_until("the provider serves", || fixture.read_stderr().contains("serving provider=").then_some(()));
    assert_eq!(user.append_blob(b"last"), 3);
}

fn save_as_windows_text(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

#[test]
fn a_network_with_more_ledger_nodes_than_can_run_is_not_created() {
    let client = User::new(None);
    let identities: Vec<String> =
        (1..=8).map(|index| format!("{}@localhost:{index}", format!("{index}").repeat(64))).collect();
    let mut arguments = vec!["ledger", "genesis", "--test-network"];
    arguments.extend(identities.iter().map(String::as_str));
    client.get_stdout(&arguments[..arguments.len() - 1], b"");
    client.assert_failure(&arguments, b"", 1, "expected 1 to 7");
    client.assert_failure(&["cluster", "up", "--ledger-nodes", "8"], b"", 2, "1..=7");
}
