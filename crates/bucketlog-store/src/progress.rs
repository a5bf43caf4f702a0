//! The store's first fatal error, and the durable sequence number that stops advancing with it.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::JournalSequence;
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Progress {
    durable_sequence: AtomicU64,
    durable_sender: watch::Sender<JournalSequence>,
    failure: OnceLock<StorageError>,
    /// Separate from `durable_sender`, so that a task that waits for a failure is not woken by every sync.
    failure_sender: watch::Sender<bool>,
}

impl Progress {
    pub fn get_durable_sequence(&self) -> JournalSequence {
        self.durable_sequence.load(Ordering::Acquire)
    }

    pub fn set_durable_sequence(&self, sequence: JournalSequence) {
        self.durable_sequence.store(sequence, Ordering::Release);
        self.durable_sender.send_replace(sequence);
    }

    pub fn subscribe_durable(&self) -> watch::Receiver<JournalSequence> {
        self.durable_sender.subscribe()
    }

    /// Keeps `error` unless there is an earlier one, and wakes all subscribers.
    pub fn set_failure(&self, error: StorageError) {
        if self.failure.set(error).is_ok() {
            self.failure_sender.send_replace(true);
            self.durable_sender.send_modify(|_| ());
        }
    }

    pub fn check_failure(&self) -> Result<(), StorageError> {
        self.failure.get().map_or(Ok(()), |error| Err(clone_error(error)))
    }

    pub async fn wait_for_failure(&self) -> StorageError {
        let mut receiver = self.failure_sender.subscribe();
        loop {
            if let Err(error) = self.check_failure() {
                return error;
            }
            // `self` owns the sender, so the channel cannot close.
            let _ = receiver.changed().await;
        }
    }
}

pub(crate) fn clone_error(error: &StorageError) -> StorageError {
    match error {
        StorageError::Io(error) => io::Error::new(error.kind(), error.to_string()).into(),
        StorageError::Damaged(reason) => StorageError::Damaged(reason.clone()),
        &StorageError::DamagedEntry { bucket, sequence } => StorageError::DamagedEntry { bucket, sequence },
    }
}

/// Returns the error for a call that breaks a documented requirement.
pub(crate) fn build_input_error(message: String) -> StorageError {
    io::Error::new(io::ErrorKind::InvalidInput, message).into()
}

/// Returns true if a write failed for lack of free space or of disk quota.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Returns true if the process or the system lacks descriptors, threads or memory.
pub(crate) fn is_resource_exhausted(error: &io::Error) -> bool {
    use nix::libc::{EAGAIN, EMFILE, ENFILE, ENOMEM};
    matches!(error.raw_os_error(), Some(EAGAIN | EMFILE | ENFILE | ENOMEM))
}

/// Returns true if a read found the stored data missing or malformed. A failure of the read itself, such as `EIO` or
/// `EMFILE`, shows nothing about the data.
pub(crate) fn is_data_unreadable(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
}

/// Returns true for the error of both a bad sector and an unreachable disk. The caller may use another copy of the data,
/// but must not discard this one.
pub(crate) fn is_device_error(error: &io::Error) -> bool {
    use nix::libc;
    // With direct I/O, Linux reports the block layer's status: ENODATA is a medium error, and EILSEQ a failed integrity check.
    match error.raw_os_error() {
        Some(libc::EIO | libc::ENODATA | libc::EILSEQ | libc::ENOLINK | libc::ENODEV | libc::ENXIO | libc::EBADMSG) => {
            true
        }
        #[cfg(target_os = "linux")]
        Some(libc::EREMOTEIO | libc::EBADE | libc::EUCLEAN) => true,
        _ => false,
    }
}

/// Returns `None` if the data of `result` is damaged or absent, and an error if reading it failed.
pub(crate) fn ignore_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Io(error)) if !is_data_unreadable(&error) => Err(error.into()),
        result => Ok(result.ok()),
    }
}
