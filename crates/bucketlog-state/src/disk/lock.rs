//! The lock file of a value. Its exclusive holder may remove it.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use same_file::Handle;

use super::{allow_missing, create_file, to_error};
use crate::StateError;

/// The longest wait for a lock. It is never broken, because a suspended holder would resume its write.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The most that one pause counts toward [`LOCK_TIMEOUT`], so that a suspension of this process is no timeout.
const MAX_COUNTED_PAUSE: Duration = Duration::from_millis(200);

/// Dropping it releases the lock.
pub(super) struct Lock {
    _file: Option<Handle>,
}

impl Lock {
    /// Takes a shared lock, or none if `path` does not exist. It creates nothing, so it works on a read-only disk.
    pub fn acquire_shared(path: &Path) -> Result<Self, StateError> {
        Self::acquire(path, || allow_missing(File::open(path)), File::try_lock_shared)
    }

    pub fn acquire_exclusive(path: &Path) -> Result<Self, StateError> {
        Self::acquire(path, || create_file(path, File::options().read(true).append(true)).map(Some), File::try_lock)
    }

    fn acquire(
        path: &Path,
        open_file: impl Fn() -> io::Result<Option<File>>,
        try_lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Result<Self, StateError> {
        let to_lock_error = |error| to_error("lock", path, error);
        let mut waited = Duration::ZERO;
        while waited < LOCK_TIMEOUT {
            let Some(file) = open_file().map_err(to_lock_error)? else { return Ok(Self { _file: None }) };
            match try_lock(&file) {
                Ok(()) => {
                    let file = Some(Handle::from_file(file).map_err(to_lock_error)?);
                    // The previous holder may have removed the file after it was opened here.
                    if file == allow_missing(Handle::from_path(path)).map_err(to_lock_error)? {
                        return Ok(Self { _file: file });
                    }
                }
                Err(TryLockError::Error(error)) => return Err(to_lock_error(error)),
                Err(TryLockError::WouldBlock) => {
                    let start = Instant::now();
                    std::thread::sleep(LOCK_POLL_INTERVAL);
                    waited += start.elapsed().min(MAX_COUNTED_PAUSE);
                }
            }
        }
        Err(StateError::Locked { path: path.into(), timeout: LOCK_TIMEOUT })
    }
}
