//! Runs the binary and a cluster in a temporary directory.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use bucketlog::cluster::{Cluster, ClusterOptions, Launcher, Signal};
use bucketlog_vault::{Keys, Profile};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_bucketlog");
/// Bounds operations that are expected to succeed, on a loaded machine.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(120);

/// One user of the binary, with its own home directory and therefore its own default profile.
pub struct User {
    pub home: TempDir,
    pub network_file: Option<PathBuf>,
}

impl User {
    pub fn new(network_file: Option<PathBuf>) -> Self {
        Self { home: tempfile::tempdir().unwrap(), network_file }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    /// Has `owner` grant this user's key with `options`, joins that bucket, and returns the key.
    pub fn join_bucket(&self, owner: &User, options: &[&str]) -> String {
        let key = self.get_key();
        let granted = owner.get_json(&[&["grant", &key], options].concat());
        self.get_json(&["join", granted["invitation"].as_str().unwrap(), "--owner", &owner.get_key()]);
        key
    }

    /// Returns the keys with which the default profile signs on the network of `cluster`.
    pub fn load_keys(&self, cluster: &TestCluster) -> Keys {
        let profile = Profile::new(self.get_path(".local/share/bucketlog/profile"));
        profile.load_keys(&cluster.cluster.genesis().network_id()).unwrap().unwrap()
    }

    pub fn get_key(&self) -> String {
        self.get_json(&["key"])["key"].as_str().unwrap().to_owned()
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments).current_dir(self.home.path()).env("HOME", self.home.path());
        command.env("BUCKETLOG_TIMEOUT", format!("{}s", LONG_TIMEOUT.as_secs()));
        command.env_remove("XDG_DATA_HOME").env_remove("BUCKETLOG_PROFILE").env_remove("BUCKETLOG_NETWORK");
        command.envs(self.network_file.iter().map(|path| ("BUCKETLOG_NETWORK", path)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run_command(&self, arguments: &[&str], stdin: &[u8]) -> Output {
        let mut child = self.build_command(arguments).spawn().unwrap();
        // The command may exit without reading all of its input.
        child.stdin.take().unwrap().write_all(stdin).ok();
        child.wait_with_output().unwrap()
    }

    /// Asserts exit code 0 and returns stdout.
    #[track_caller]
    pub fn get_stdout(&self, arguments: &[&str], stdin: &[u8]) -> Vec<u8> {
        let output = self.run_command(arguments, stdin);
        assert_eq!(output.status.code(), Some(0), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    #[track_caller]
    pub fn get_json(&self, arguments: &[&str]) -> Value {
        self.get_json_with_stdin(arguments, "")
    }

    #[track_caller]
    pub fn get_json_with_stdin(&self, arguments: &[&str], stdin: &str) -> Value {
        serde_json::from_slice(&self.get_stdout(&[arguments, &["--json"]].concat(), stdin.as_bytes())).unwrap()
    }

    /// Asserts the exit code, that stdout is empty, and that stderr contains `expected_message`.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &[&str], stdin: &[u8], expected_code: i32, expected_message: &str) {
        assert_failure(&self.run_command(arguments, stdin), expected_code, expected_message);
    }

    /// Returns the sequence number.
    #[track_caller]
    pub fn append_blob(&self, plaintext: &[u8]) -> u64 {
        let result: Value = serde_json::from_slice(&self.get_stdout(&["--json", "append", "-"], plaintext)).unwrap();
        result["sequence"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn read_blob(&self, sequence: u64) -> Vec<u8> {
        self.get_stdout(&["read", &sequence.to_string()], b"")
    }
}

#[track_caller]
pub fn assert_failure(output: &Output, expected_code: i32, expected_message: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(expected_code), "{stderr}");
    assert!(stderr.contains(expected_message), "expected {expected_message:?} in: {stderr}");
    assert_eq!(String::from_utf8_lossy(&output.stdout), "");
}

/// A running cluster whose processes end with the test.
pub struct TestCluster {
    pub cluster: Cluster,
    directory: TempDir,
}

/// A user who has run `init`.
pub struct Owner {
    pub user: User,
    pub phrase: String,
    /// Provider IDs, which the cluster accepts as node names.
    pub primaries: [String; 3],
}

impl TestCluster {
    /// Starts 5 ledger nodes and 6 providers.
    pub fn start() -> Self {
        Self::start_with(ClusterOptions::default())
    }

    /// Starts 1 ledger node and 3 providers, for tests without faults.
    pub fn start_minimal() -> Self {
        Self::start_with(ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() })
    }

    pub fn start_with(options: ClusterOptions) -> Self {
        let test_cluster = Self::create_stopped(options);
        test_cluster.start_all();
        test_cluster
    }

    pub fn create_stopped(mut options: ClusterOptions) -> Self {
        // A provider's default, which local clusters override. An intact disk must never need the operator's consent.
        options.provider_settings.insert("accept_any_disk".into(), false.into());
        let directory = tempfile::tempdir().unwrap();
        let mut cluster = Cluster::open_or_create(directory.path(), &options).unwrap();
        cluster.set_launcher(Launcher { executable: Some(EXECUTABLE.into()), dies_with_parent: true, customize: None });
        Self { cluster, directory }
    }

    pub fn create_user(&self) -> User {
        User::new(Some(self.cluster.network_file()))
    }

    pub fn create_owner(&self) -> Owner {
        let user = self.create_user();
        let result = user.get_json(&["init"]);
        let primaries = serde_json::from_value(result["providers"].clone()).unwrap();
        Owner { user, phrase: result["recovery_phrase"].as_str().unwrap().into(), primaries }
    }

    /// Returns a new device that knows only `phrase`.
    pub fn recover_user(&self, phrase: &str) -> User {
        let user = self.create_user();
        user.get_stdout(&["init", "--recover"], phrase.as_bytes());
        user
    }

    /// Returns the body of `path` on the node's HTTP port.
    pub fn fetch_page(&self, name: &str, path: &str) -> String {
        let mut stream = std::net::TcpStream::connect(self.cluster.get_node(name).unwrap().http_address).unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response.split_once("\r\n\r\n").unwrap().1.to_owned()
    }

    pub fn start_all(&self) {
        block_on(self.cluster.start_all()).unwrap();
    }

    pub fn kill_node(&self, name: &str) {
        block_on(self.cluster.kill_node(name)).unwrap();
    }

    /// Lets provider `name` continue on an empty or old disk, from its next start on.
    pub fn waive_disk_consent(&self, name: &str) {
        let path = self.cluster.get_node(name).unwrap().config_file();
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, config.replace("accept_any_disk = false", "accept_any_disk = true")).unwrap();
    }

    pub fn kill_all(&self) {
        block_on(self.cluster.kill_all()).unwrap();
    }

    pub fn pause_node(&self, name: &str) {
        self.cluster.signal_node(name, Signal::STOP).unwrap();
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        block_on(self.cluster.kill_all()).ok();
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the nodes' logs and data are kept in {}", self.directory.path().display());
        }
    }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// Polls `probe` until it returns a value.
#[track_caller]
pub fn wait_until<T>(description: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + LONG_TIMEOUT;
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Lists the files under `path`, recursively.
pub fn list_files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.into()];
    }
    path.read_dir().unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}
