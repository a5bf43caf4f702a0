//! Reads by a thread that must not wait for any disk, or for a bulk disk.

use std::cell::Cell;
use std::io;

/// Where a read finds its data, from the fastest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Tier {
    Memory,
    DataDirectory,
    BulkDisk,
}

thread_local! {
    /// The slowest tier that this thread may read.
    static MAX_TIER: Cell<Tier> = const { Cell::new(Tier::BulkDisk) };
    /// True once a read has needed a slower one.
    static HAS_MISSED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read`, which only reads a store, without waiting for the disk. The page cache counts as memory.
///
/// Returns `None` if any part of it needed the disk, even if `read` has continued without that part. The part fails with
/// [`io::ErrorKind::WouldBlock`], which the store never takes for damage.
pub fn read_from_memory<T>(read: impl FnOnce() -> T) -> Option<T> {
    read_within_tier(Tier::Memory, read)
}

/// Like [`read_from_memory`], but returns `None` only if `read` needed a blob that has moved to a bulk disk.
pub fn read_without_moved_blobs<T>(read: impl FnOnce() -> T) -> Option<T> {
    read_within_tier(Tier::DataDirectory, read)
}

fn read_within_tier<T>(max_tier: Tier, read: impl FnOnce() -> T) -> Option<T> {
    struct ScopeGuard;
    impl Drop for ScopeGuard {
        fn drop(&mut self) {
            MAX_TIER.set(Tier::BulkDisk);
            HAS_MISSED.set(false);
        }
    }
    assert!(MAX_TIER.replace(max_tier) == Tier::BulkDisk, "read scopes cannot be nested");
    let _guard = ScopeGuard;
    Some(read()).filter(|_| !HAS_MISSED.get())
}

pub(super) fn is_memory_only() -> bool {
    MAX_TIER.get() == Tier::Memory
}

/// Fails inside [`read_from_memory`].
pub(crate) fn check_disk_access() -> io::Result<()> {
    check_access(Tier::DataDirectory)
}

/// Also fails inside [`read_without_moved_blobs`].
pub(crate) fn check_bulk_access() -> io::Result<()> {
    check_access(Tier::BulkDisk)
}

fn check_access(tier: Tier) -> io::Result<()> {
    if tier <= MAX_TIER.get() {
        return Ok(());
    }
    HAS_MISSED.set(true);
    Err(io::ErrorKind::WouldBlock.into())
}
