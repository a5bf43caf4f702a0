//! The store's interface to the operating system: files, time, randomness and threads.
//!
//! A path is resolved only by [`Platform::open_directory`]. Every other operation is relative to an open [`Directory`], so
//! it cannot reach a volume that was mounted over that path later.

mod interceptor;
mod native;
mod read_scope;
mod simulated;

use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

pub use self::interceptor::{Interceptor, intercept_platform};
#[cfg(feature = "fuzzing")]
pub(crate) use self::native::NativeFile;
pub use self::native::NativePlatform;
pub(crate) use self::read_scope::{check_bulk_access, check_disk_access};
pub use self::read_scope::{read_from_memory, read_without_moved_blobs};
pub use self::simulated::{Fault, IoCounts, SimulatedPlatform};

pub trait Platform: Debug + Send + Sync {
    fn open_directory(&self, path: &Path) -> io::Result<Arc<dyn Directory>>;

    /// Durably creates `path` and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    fn get_monotonic_time(&self) -> Instant;

    /// Returns the wall clock's time since the Unix epoch.
    fn get_unix_time(&self) -> Duration;

    /// The bytes key the store's hashes, so in production nobody may predict them.
    fn generate_random_bytes(&self) -> [u8; 32];

    /// Returns false if the store must start no thread and never sleep. Its owner then calls [`crate::Store::run_task`], and
    /// a call that waits for a sync performs it.
    fn has_threads(&self) -> bool;
}

/// How the contents of a file are cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    Buffered,
    /// For journal segments: aligned writes bypass the page cache, and there is no read-ahead.
    Direct,
}

/// An open directory. A `name` is that of one entry. Changes to the entries are durable only after [`Self::sync`].
pub trait Directory: Send + Sync {
    /// Returns the absolute path at which the directory was opened.
    fn path(&self) -> &Path;

    /// Returns the device and inode numbers.
    fn id(&self) -> (u64, u64);

    /// Lists the names that are valid UTF-8, in no order.
    fn list_names(&self) -> io::Result<Vec<String>>;

    fn get_file_length(&self, name: &str) -> io::Result<u64>;

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn Directory>>;

    fn create_directory(&self, name: &str) -> io::Result<()>;

    fn open_reader(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileReader>>;

    /// Opens an existing file.
    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>>;

    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileWriter>>;

    /// Durably sets the length of a file.
    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()>;

    /// Atomically renames a file or a directory. It replaces a file at `new_name`.
    fn rename(&self, name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Removes a file, or a directory with its contents. It is not atomic.
    fn remove_entry(&self, name: &str) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// Exclusively locks an existing file, or this directory if `name` is `.`. Fails with [`io::ErrorKind::WouldBlock`] if it
    /// is locked.
    fn try_lock(&self, name: &str) -> io::Result<LockGuard>;

    /// Returns the free space of the file system, or 0 if it has almost no free inodes.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Returns the multiple of bytes at which writes with [`Caching::Direct`] must start and end.
    fn get_write_alignment(&self) -> io::Result<usize>;
}

/// Releases a lock when it is dropped.
pub type LockGuard = Box<dyn Send + Sync>;

pub trait FileReader: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;

    /// Bypasses the page cache. Fails with [`io::ErrorKind::Unsupported`] without [`Caching::Direct`], and where the file
    /// system has no direct I/O.
    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Starts reading into the page cache.
    fn prefetch_bytes(&self, offset: u64, length: u32) -> io::Result<()>;

    /// Makes the writes of an earlier process durable.
    fn sync(&self) -> io::Result<()>;

    /// Drops the clean pages from the page cache. After a failed sync they may hold bytes that the disk does not.
    fn evict_pages(&self) -> io::Result<()>;
}

/// The store reads a segment's bytes only after `sync` has covered them, so a wrapper may hold writes until then.
pub trait FileWriter: Send {
    /// Writes all of `bytes`. The store repeats a write that fails with [`io::ErrorKind::StorageFull`], and stops
    /// after any other error.
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Makes all earlier writes durable. The store stops after any error.
    fn sync(&mut self) -> io::Result<()>;
}

impl dyn Platform {
    pub(crate) fn generate_u64(&self) -> u64 {
        let bytes = self.generate_random_bytes();
        u64::from_le_bytes(std::array::from_fn(|index| bytes[index]))
    }
}

impl dyn Directory {
    pub(crate) fn contains_name(&self, name: &str) -> io::Result<bool> {
        Ok(ignore_missing(self.get_file_length(name))?.is_some())
    }

    pub(crate) fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open_reader(name, Caching::Buffered)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    /// Atomically and durably creates or replaces a file. The caller must exclude other writers.
    pub(crate) fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{name}.temporary");
        let mut file = self.create_file(&temporary_name, Caching::Buffered)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.rename(&temporary_name, name)?;
        self.sync()
    }

    /// Opens a subdirectory, and makes it durable if it must be created.
    pub(crate) fn open_or_create_directory(&self, name: &str) -> io::Result<Arc<dyn Directory>> {
        if !self.contains_name(name)? {
            self.create_directory(name)?;
        }
        // An earlier process may have created it without a sync.
        self.sync()?;
        self.open_directory(name)
    }
}

/// Returns `None` for [`io::ErrorKind::NotFound`].
pub(crate) fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
