//! `sync`, `put` and `get` on several devices. Each step is a shell script in one device's home directory.

mod attributes;
mod editors;
mod failed_paths;
mod local_contents;
mod stale_devices;
mod state_migration;
mod unseen_versions;

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::{EXECUTABLE, Owner, TestCluster, User, list_files};

/// Runs a command with mounts of its own, which end with it.
const MOUNT_NAMESPACE: &[&str] = &["unshare", "--mount", "--map-root-user"];

/// Returns a cluster, and two devices of one owner.
fn start_devices() -> (TestCluster, User, User) {
    create_devices(TestCluster::start_minimal())
}

fn create_devices(cluster: TestCluster) -> (TestCluster, User, User) {
    let Owner { user, phrase, .. } = cluster.create_owner();
    let second = cluster.recover_user(&phrase);
    (cluster, user, second)
}

/// Returns false in a container that forbids mounts. The simulation in `bucketlog-vault` covers them everywhere.
fn can_mount() -> bool {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("env");
    command.args(MOUNT_NAMESPACE).args(["mount", "-t", "tmpfs", "tmpfs"]).arg(directory.path());
    command.status().unwrap().success()
}

impl User {
    /// Asserts that every command of `script` succeeds, and returns its stdout without the last line end.
    ///
    /// `expect_exit CODE COMMAND...` asserts another exit code, and writes the command's stderr to the file `stderr`.
    #[track_caller]
    fn run_script(&self, script: &str) -> String {
        self.run_script_under(&[], script)
    }

    #[track_caller]
    fn run_script_under(&self, wrapper: &[&str], script: &str) -> String {
        let prelude = r#"set -e; umask 022; PATH=$1:$PATH
            expect_exit() { local code=0; "${@:2}" 2> stderr || code=$?; cat stderr >&2; [ $code = $1 ]; }"#;
        let (template, mut command) = (self.build_command(&[]), Command::new("env"));
        for (name, value) in template.get_envs() {
            command.env_remove(name).envs(value.map(|value| (name, value)));
        }
        command.args(wrapper).args(["bash", "-c", &format!("{prelude}\nset -x\n{script}"), "bash"]);
        let output =
            command.arg(Path::new(EXECUTABLE).parent().unwrap()).current_dir(self.home.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).trim_end().to_owned()
    }

    /// Returns `path=text` for each file below the local `directory`, sorted, with `N` for a conflict's version.
    fn read_files(&self, directory: &str) -> Vec<String> {
        let root = self.get_path(directory);
        let describe_file = |path: &Path| {
            let mut name = path.strip_prefix(&root).unwrap().display().to_string();
            if let Some((stem, rest)) = name.split_once("(conflict ").filter(|(_, rest)| !rest.starts_with("local")) {
                name = format!("{stem}(conflict N{}", rest.trim_start_matches(char::is_numeric));
            }
            format!("{name}={}", fs::read_to_string(path).unwrap().trim_end())
        };
        let mut files: Vec<String> = list_files(&root).iter().map(|path| describe_file(path)).collect();
        files.sort();
        files
    }

    /// Like [`Self::read_files`], for a directory in the bucket.
    fn read_remote_files(&self, remote: &str) -> Vec<String> {
        self.run_script(&format!("rm -rf restored; bucketlog get {remote} restored"));
        self.read_files("restored")
    }

    /// Synchronizes `directory` with `tree`, and asserts that the log does not grow.
    #[track_caller]
    fn sync_without_upload(&self, directory: &str) {
        let size = self.get_json(&["head"])["size"].take();
        let report = self.get_json(&["sync", directory, "tree"]);
        assert_eq!(self.get_json(&["head"])["size"], size, "{report}");
    }
}
