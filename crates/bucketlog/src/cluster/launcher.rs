//! Starts node processes and finds them again.
//!
//! A node inherits its locked `node.pid` as stdin. The kernel releases the lock when the process exits, so the
//! file's process ID is trusted only while the file is locked, and a reused ID or a zombie is never taken for a node.

use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};

use super::Node;
use crate::node::PARENT_PID_VARIABLE;

/// Adjusts one node's launch.
pub type CustomizeLaunch = Arc<dyn Fn(&Node, &mut Launch) + Send + Sync>;

/// How a cluster starts its nodes. The default runs the current executable, detached.
#[derive(Clone, Default)]
pub struct Launcher {
    /// A program that implements `ROLE run --config FILE` with [`crate::node`]. `None` is the current executable.
    pub executable: Option<PathBuf>,
    /// On Linux, makes the kernel kill the nodes when this process exits, even by SIGKILL.
    pub dies_with_parent: bool,
    pub customize: Option<CustomizeLaunch>,
}

/// What a cluster needs in order to start, find and observe the process of a node or a relay.
#[derive(Clone, Debug)]
pub struct Process {
    pub name: String,
    /// It has the process ID and the log.
    pub directory: PathBuf,
    pub http_address: SocketAddr,
    pub(super) arguments: Vec<OsString>,
    /// `None` for a relay.
    pub(super) node: Option<Node>,
}

impl Process {
    pub fn log_file(&self) -> PathBuf {
        self.directory.join("node.log")
    }
}

/// One node's command, to which a caller may add arguments and environment variables.
pub struct Launch {
    pub command: Command,
    /// On Linux, the CPUs on which the node may run. Empty inherits the caller's.
    pub cpus: Vec<usize>,
}

impl Launcher {
    /// Starts `process` unless it is running. Returns true if it started a process.
    pub(super) fn spawn_process(&self, process: &Process) -> Result<bool> {
        let _guard = DirectoryLock::acquire(&process.directory)?;
        if read_pid(process)?.is_some() {
            return Ok(false);
        }
        // A new inode, because a concurrent fork may briefly share a descriptor of the old one.
        std::fs::remove_file(get_pid_path(process)).or_else(ignore_not_found)?;
        let mut pid_file = File::create_new(get_pid_path(process))?;
        pid_file.lock()?;
        let log_file = File::options().create(true).append(true).open(process.log_file())?;
        let executable = self.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        let mut command = Command::new(&executable);
        command.args(&process.arguments);
        command.stdin(pid_file.try_clone()?).stdout(log_file.try_clone()?).stderr(log_file);
        // In its own process group, the node does not receive the terminal's signals.
        command.process_group(0).env_remove(PARENT_PID_VARIABLE);
        if self.dies_with_parent {
            command.env(PARENT_PID_VARIABLE, std::process::id().to_string());
        }
        let mut launch = Launch { command, cpus: Vec::new() };
        if let (Some(customize), Some(node)) = (&self.customize, &process.node) {
            customize(node, &mut launch);
        }
        let pid = spawn_supervised(launch).with_context(|| format!("cannot run {}", executable.display()))?;
        writeln!(pid_file, "{pid}")?;
        Ok(true)
    }
}

/// Returns the ID of `process` if it is running.
pub(super) fn find_pid(process: &Process) -> Result<Option<u32>> {
    let _guard = DirectoryLock::acquire(&process.directory)?;
    read_pid(process)
}

fn read_pid(process: &Process) -> Result<Option<u32>> {
    let path = get_pid_path(process);
    let mut file = match File::open(&path) {
        Ok(file) => file,
        Err(error) => return Ok(ignore_not_found(error).map(|()| None)?),
    };
    match file.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error.into()),
        Err(TryLockError::WouldBlock) => {
            let mut text = String::new();
            file.read_to_string(&mut text)?;
            let pid = text.trim().parse().with_context(|| format!("{} holds no process ID", path.display()))?;
            Ok(Some(pid))
        }
    }
}

/// Spawns from a thread that then waits for the child. The child inherits that thread's CPU affinity, is reaped
/// by it, and has it as the parent whose exit triggers the parent-death signal.
fn spawn_supervised(launch: Launch) -> io::Result<u32> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().name("node-supervisor".into()).spawn(move || match spawn_child(launch) {
        Ok(mut child) => {
            sender.send(Ok(child.id())).ok();
            child.wait().ok();
        }
        Err(error) => drop(sender.send(Err(error))),
    })?;
    receiver.recv().map_err(io::Error::other)?
}

/// Consumes `launch`, which closes this process's copy of the locked descriptor.
fn spawn_child(mut launch: Launch) -> io::Result<Child> {
    #[cfg(target_os = "linux")]
    if !launch.cpus.is_empty() {
        let mut cpu_set = rustix::thread::CpuSet::new();
        launch.cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
        rustix::thread::sched_setaffinity(None, &cpu_set)?;
    }
    launch.command.spawn()
}

fn get_pid_path(process: &Process) -> PathBuf {
    process.directory.join("node.pid")
}

fn ignore_not_found(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) }
}

/// An exclusive lock on a directory, across threads and processes.
pub(super) struct DirectoryLock(File);

impl DirectoryLock {
    pub(super) fn acquire(directory: &Path) -> Result<Self> {
        let lock = File::open(directory).and_then(|file| file.lock().map(|()| Self(file)));
        lock.with_context(|| format!("cannot lock {}", directory.display()))
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing alone would leave the lock held by a child between its fork and exec.
        self.0.unlock().ok();
    }
}
