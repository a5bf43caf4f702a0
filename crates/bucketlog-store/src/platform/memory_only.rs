//! Reads by a thread that must not wait for the disk.

use std::cell::Cell;
use std::io;

thread_local! {
    /// `Some` inside [`read_from_memory`], and then true once a read has needed the disk.
    static HAS_MISSED: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Runs `read`, which only reads a store, without waiting for the disk. The page cache counts as memory.
///
/// Returns `None` if any part of it needed the disk, even if `read` has continued without that part. The part fails with
/// [`io::ErrorKind::WouldBlock`], which the store never takes for damage.
pub fn read_from_memory<T>(read: impl FnOnce() -> T) -> Option<T> {
    struct ModeGuard;
    impl Drop for ModeGuard {
        fn drop(&mut self) {
            HAS_MISSED.set(None);
        }
    }
    assert!(HAS_MISSED.replace(Some(false)).is_none(), "read_from_memory is not reentrant");
    let _guard = ModeGuard;
    Some(read()).filter(|_| HAS_MISSED.get() == Some(false))
}

pub(super) fn is_memory_only() -> bool {
    HAS_MISSED.get().is_some()
}

/// Fails inside [`read_from_memory`].
pub(crate) fn check_disk_access() -> io::Result<()> {
    if !is_memory_only() {
        return Ok(());
    }
    HAS_MISSED.set(Some(true));
    Err(io::ErrorKind::WouldBlock.into())
}
