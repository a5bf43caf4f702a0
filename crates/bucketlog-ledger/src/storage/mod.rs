//! A node's data directory.
//!
//! | Path | Contents |
//! |---|---|
//! | `lock` | Locked while a process uses the directory |
//! | `raft/log/` | The Raft log and vote ([`segments`]), the [`commit_file`], and what reveals a [`restoration`] |
//! | `raft/state/` | The state machine's tables ([`tree`]) |
//! | `corrupt/` | A former `raft/` that failed a check, kept until the node has caught up |
//! | `corrupt-*/` | A `corrupt/` that may hold records which the ledger has lost. Only an operator deletes it. |

pub mod archive;
pub mod batching;
pub mod commit_file;
#[cfg(test)]
mod conformance;
pub mod files;
pub mod log;
mod restoration;
mod segments;
pub mod step_timer;
#[cfg(test)]
mod tests;
pub mod tree;
mod tree_verification;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_fs::sync_directory;
use bucketlog_proof::{NetworkId, ProviderId};
use rustix::io::Errno;
use tokio::sync::mpsc;

use self::batching::BatchingStore;
use self::files::allow_missing;
use self::log::Log;
use self::tree::TreeDirectory;
use crate::raft::roster::LoggedRoster;
use crate::raft::types::LogId;
use crate::state::{Ledger, StoreError};

const RAFT_NAME: &str = "raft";
const CORRUPT_NAME: &str = "corrupt";
/// The space that must be writable before a node restarts after an I/O error.
const PROBE_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{} belongs to another network or release: network ID {network}, format version {version}", path.display())]
    Foreign { path: PathBuf, version: u32, network: NetworkId },
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Store(error.into())
    }
}

/// Reports storage failures. Everything that can touch the files holds a clone, so the channel closes when they close.
#[derive(Clone)]
pub struct Monitor {
    /// Keeps other processes out until background work on the files has ended. It is dropped before `failures`.
    _lock: Arc<File>,
    failures: mpsc::Sender<StoreError>,
}

impl Monitor {
    pub fn new(lock: Arc<File>) -> (Self, mpsc::Receiver<StoreError>) {
        let (failures, receiver) = mpsc::channel(1);
        (Self { failures, _lock: lock }, receiver)
    }

    /// Makes the node stop and reopen its storage. Returns an error with the same message.
    pub fn report_failure(&self, error: StoreError) -> io::Error {
        let copy = io::Error::other(error.to_string());
        // A full channel already holds the first failure.
        _ = self.failures.try_send(error);
        copy
    }

    /// Runs `operation` on a thread that may block, and reports its failure.
    pub fn run_blocking<T: Send + 'static, F: FnOnce() -> Result<T, StoreError> + Send + 'static>(
        &self,
        operation: F,
    ) -> impl Future<Output = io::Result<T>> + use<T, F> {
        let monitor = self.clone();
        let task = tokio::task::spawn_blocking(move || operation().map_err(|error| monitor.report_failure(error)));
        async { task.await? }
    }
}

/// The open log and state.
pub struct Storage {
    pub log: Log,
    pub trees: TreeDirectory,
    pub ledger: Ledger<BatchingStore>,
    pub applied_id: LogId,
    pub roster: Option<LoggedRoster>,
    /// The providers that have a stake or a bucket in `ledger`.
    pub established_providers: HashSet<ProviderId>,
    /// False if the files are new, or if the node has not yet caught up with them.
    pub has_been_voter: bool,
    /// True if corrupt files were set aside since the node last caught up.
    pub is_replacing_corrupt_data: bool,
}

impl Storage {
    pub fn open(directory: &Path, network: NetworkId, cache_bytes: u64, monitor: Monitor) -> Result<Self, OpenError> {
        let raft_path = directory.join(RAFT_NAME);
        let (log_path, state_path) = (raft_path.join("log"), raft_path.join("state"));
        fs::create_dir_all(&log_path)?;
        fs::create_dir_all(&state_path)?;
        sync_directory(&raft_path)?;
        sync_directory(directory)?;
        let (log, has_been_voter) = Log::open(&log_path, network, monitor.clone())?;
        let cache = Arc::new(lsm_tree::Cache::with_capacity_bytes(cache_bytes));
        let trees = TreeDirectory { path: state_path, cache, monitor };
        let store = trees.open_current_tree()?;
        let (applied_id, roster) = (store.get_applied_id()?, store.get_roster()?);
        log.reconcile_with_state(applied_id)?;
        store.delete_other_trees()?;
        let is_replacing_corrupt_data = directory.join(CORRUPT_NAME).try_exists()?;
        let ledger = Ledger::open_replicated(BatchingStore::new(store))?;
        // This precedes the first write to the commit file, so that an interrupted start repeats it.
        log.detect_copy_from_before_upgrade(ledger.view().summary.clock.time_ms)?;
        log.reconcile_commits(applied_id)?;
        Ok(Self {
            log,
            trees,
            established_providers: ledger.view().list_established_providers()?,
            ledger,
            applied_id,
            roster,
            has_been_voter,
            is_replacing_corrupt_data,
        })
    }
}

/// Creates `directory` if necessary, and locks it until the returned file is dropped.
pub fn lock_directory(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    sync_directory(&directory.join(".."))?;
    let file = File::options().create(true).append(true).open(directory.join("lock"))?;
    file.try_lock().map_err(|error| io::Error::other(format!("another process may be using it: {error}")))?;
    Ok(file)
}

/// Returns true for the errors by which a disk or file system reports a bad sector or checksum.
pub fn is_media_failure(failure: &StoreError) -> bool {
    matches!(failure, StoreError::Io(error) if matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG)))
}

/// Turns a media failure into corruption if one of the closed files cannot be read. A failed write, or a read that
/// succeeds when it is repeated, has damaged nothing that was acknowledged.
pub fn diagnose_failure(directory: &Path, failure: StoreError) -> StoreError {
    if !is_media_failure(&failure) {
        return failure;
    }
    match read_files(&directory.join(RAFT_NAME)).map_err(StoreError::from) {
        Err(error) if is_media_failure(&error) => StoreError::Corrupt(format!("a file is unreadable: {error}")),
        _ => failure,
    }
}

pub fn are_files_readable(directory: &Path) -> bool {
    read_files(&directory.join(RAFT_NAME)).is_ok()
}

fn read_files(directory: &Path) -> io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|entry| {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            return read_files(&entry.path());
        }
        io::copy(&mut File::open(entry.path())?, &mut io::sink()).map(drop)
    })
}

/// Sets the closed log and state aside, so that the node starts empty. Files set aside earlier take precedence.
pub fn quarantine_data(directory: &Path) -> io::Result<()> {
    let mut target_path = directory.join(CORRUPT_NAME);
    if target_path.try_exists()? {
        target_path.push("replacement");
        allow_missing(fs::remove_dir_all(&target_path))?;
    }
    allow_missing(fs::rename(directory.join(RAFT_NAME), target_path))?;
    sync_directory(directory)
}

pub fn keep_quarantined_data(directory: &Path) -> io::Result<()> {
    let name = format!("{CORRUPT_NAME}-{:016x}", bucketlog_proof::random::generate_u64());
    allow_missing(fs::rename(directory.join(CORRUPT_NAME), directory.join(name)))?;
    sync_directory(directory)
}

pub fn delete_bootstrap_file(path: &Path) -> io::Result<()> {
    if !path.try_exists()? {
        return Ok(());
    }
    let result = fs::remove_file(path).and_then(|()| sync_directory(&path.with_file_name(".")));
    result.map_err(|error| io::Error::other(format!("cannot delete {}: {error}", path.display())))
}

pub fn delete_quarantined_data(directory: &Path) -> io::Result<()> {
    allow_missing(fs::remove_dir_all(directory.join(CORRUPT_NAME))).map(drop)
}

/// Checks that the disk accepts and syncs a write.
pub fn probe_disk(directory: &Path) -> io::Result<()> {
    let path = directory.join("probe");
    let mut file = File::create(&path)?;
    let result = file.write_all(&vec![0; PROBE_BYTES]).and_then(|()| file.sync_data());
    result.and(fs::remove_file(path))
}
