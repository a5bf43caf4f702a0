//! Real files, with counts of the operations on them by disk and by kind of file. Reads count as if there were no page cache.

use std::fs::File;
use std::io;
use std::ops::Sub;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bucketlog_store::platform::{Caching, Directory, FileReader, FileWriter, LockGuard, NativePlatform, Platform};
use bytes::Bytes;

const DISK_BYTES: u64 = 4 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Index,
    /// With the other files of `data_directory`.
    Journal,
    Footer,
    Bulk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// Opening a file or listing a directory counts as one.
    pub read_count: f64,
    pub read_bytes: f64,
    /// Syncs included.
    pub write_count: f64,
    pub written_bytes: f64,
}

impl Counts {
    /// Returns the time of a hard disk with 150 reads or 120 writes a second, and 200 MB/s.
    pub fn get_hard_disk_seconds(self) -> f64 {
        self.read_count / 150.0 + self.write_count / 120.0 + (self.read_bytes + self.written_bytes) / 200e6
    }
}

impl Sub for Counts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            read_count: self.read_count - other.read_count,
            read_bytes: self.read_bytes - other.read_bytes,
            write_count: self.write_count - other.write_count,
            written_bytes: self.written_bytes - other.written_bytes,
        }
    }
}

#[derive(Debug, Default)]
struct Counters {
    /// The fields of [`Counts`].
    operations: [AtomicU64; 4],
    stored_bytes: AtomicU64,
    max_stored_bytes: AtomicU64,
    /// The most that `stored_bytes` has been below an earlier value.
    max_freed_bytes: AtomicU64,
}

impl Counters {
    fn add_operation(&self, is_write: bool, byte_count: usize) {
        self.operations[2 * usize::from(is_write)].fetch_add(1, Relaxed);
        self.operations[2 * usize::from(is_write) + 1].fetch_add(byte_count as u64, Relaxed);
    }

    fn add_bytes(&self, byte_count: u64) {
        self.max_stored_bytes.fetch_max(self.stored_bytes.fetch_add(byte_count, Relaxed) + byte_count, Relaxed);
    }

    fn remove_bytes(&self, byte_count: u64) {
        let stored_bytes = self.stored_bytes.fetch_sub(byte_count, Relaxed) - byte_count;
        self.max_freed_bytes.fetch_max(self.max_stored_bytes.load(Relaxed).saturating_sub(stored_bytes), Relaxed);
    }
}

#[derive(Debug)]
pub struct Disks {
    /// `data_directory` is the first.
    pub roots: Vec<PathBuf>,
    /// By disk and [`FileKind`].
    counters: Vec<[Arc<Counters>; 4]>,
    /// While it is set, the files that the store is not about to read again keep only their first block and their length.
    pub is_discarding: AtomicBool,
}

impl Disks {
    pub fn new(roots: Vec<PathBuf>) -> Arc<Self> {
        let counters = roots.iter().map(|_| Default::default()).collect();
        Arc::new(Self { roots, counters, is_discarding: false.into() })
    }

    pub fn get_counts(&self, kinds: &[FileKind]) -> Counts {
        let [read_count, read_bytes, write_count, written_bytes] = std::array::from_fn(|index| {
            kinds.iter().map(|&kind| self.sum_counters(kind, |counters| &counters.operations[index]) as f64).sum()
        });
        Counts { read_count, read_bytes, write_count, written_bytes }
    }

    pub fn get_stored_bytes(&self, kind: FileKind) -> u64 {
        self.sum_counters(kind, |counters| &counters.stored_bytes)
    }

    /// Returns the most space that the index has held only for a time, which bounds what a merge needs. It includes the
    /// obsolete rows that merges have dropped.
    pub fn get_merge_bytes(&self) -> u64 {
        self.sum_counters(FileKind::Index, |counters| &counters.max_freed_bytes)
    }

    fn sum_counters(&self, kind: FileKind, get_counter: impl Fn(&Counters) -> &AtomicU64) -> u64 {
        self.counters.iter().map(|counters| get_counter(&counters[kind as usize]).load(Relaxed)).sum()
    }

    fn wrap_directory(self: &Arc<Self>, inner: Arc<dyn Directory>) -> Arc<dyn Directory> {
        let disk_index = self.roots.iter().position(|root| inner.path().starts_with(root)).unwrap_or(0);
        let subdirectory = inner.path().strip_prefix(&self.roots[disk_index]).unwrap_or(Path::new(""));
        let kind = match subdirectory.to_string_lossy() {
            name if name.starts_with("index") => FileKind::Index,
            name if name.starts_with("footers") => FileKind::Footer,
            _ if disk_index > 0 => FileKind::Bulk,
            _ => FileKind::Journal,
        };
        let counters = self.counters[disk_index][kind as usize].clone();
        Arc::new(CountedDirectory { inner, disks: self.clone(), disk_index, counters })
    }
}

macro_rules! forward_methods {
    ($(fn $method:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($parameter: $type),*) -> $result { self.inner.$method($($parameter),*) })*
    };
}

#[derive(Debug)]
pub struct CountedPlatform {
    pub inner: NativePlatform,
    pub disks: Arc<Disks>,
}

impl Platform for CountedPlatform {
    fn open_directory(&self, path: &Path) -> io::Result<Arc<dyn Directory>> {
        Ok(self.disks.wrap_directory(self.inner.open_directory(path)?))
    }

    forward_methods! {
        fn create_directory(path: &Path) -> io::Result<()>;
        fn get_monotonic_time() -> Instant;
        fn get_unix_time() -> Duration;
        fn generate_random_bytes() -> [u8; 32];
        fn has_threads() -> bool;
    }
}

struct CountedDirectory {
    inner: Arc<dyn Directory>,
    disks: Arc<Disks>,
    disk_index: usize,
    counters: Arc<Counters>,
}

impl CountedDirectory {
    fn count_removal(&self, name: &str) {
        let metadata = self.path().join(name).metadata().ok().filter(|metadata| metadata.is_file());
        self.counters
            .remove_bytes(metadata.map_or(0, |metadata| metadata.len()).min(self.counters.stored_bytes.load(Relaxed)));
    }
}

impl Directory for CountedDirectory {
    forward_methods! {
        fn path() -> &Path;
        fn id() -> (u64, u64);
        fn get_file_length(name: &str) -> io::Result<u64>;
        fn create_directory(name: &str) -> io::Result<()>;
        fn open_writer(name: &str) -> io::Result<Box<dyn FileWriter>>;
        fn truncate_file(name: &str, length: u64) -> io::Result<()>;
        fn remove_entry(name: &str) -> io::Result<()>;
        fn try_lock(name: &str) -> io::Result<LockGuard>;
        fn get_write_alignment() -> io::Result<usize>;
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        let names = self.inner.list_names()?;
        self.counters.add_operation(false, names.iter().map(String::len).sum());
        Ok(names)
    }

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn Directory>> {
        Ok(self.disks.wrap_directory(self.inner.open_directory(name)?))
    }

    fn open_reader(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileReader>> {
        self.counters.add_operation(false, 0);
        Ok(Box::new(CountedReader { inner: self.inner.open_reader(name, caching)?, counters: self.counters.clone() }))
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileWriter>> {
        self.count_removal(name);
        let inner = self.inner.create_file(name, caching)?;
        // A move reads the journal's new segments.
        let is_read_again = self.disk_index == 0 && self.disks.roots.len() > 1 && name.ends_with(".segment");
        let is_discarded = self.disks.is_discarding.load(Relaxed) && caching == Caching::Direct && !is_read_again;
        let sparse_file = is_discarded.then(|| File::options().write(true).open(self.path().join(name))).transpose()?;
        let (disks, counters) = (self.disks.clone(), self.counters.clone());
        Ok(Box::new(CountedWriter { inner, disks, counters, length: 0, sparse_file }))
    }

    fn rename(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.count_removal(new_name);
        self.inner.rename(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.count_removal(name);
        self.inner.remove_file(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.counters.add_operation(true, 0);
        self.inner.sync()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let counters = &self.disks.counters[self.disk_index];
        Ok(DISK_BYTES - counters.iter().map(|counters| counters.stored_bytes.load(Relaxed)).sum::<u64>())
    }
}

struct CountedReader {
    inner: Box<dyn FileReader>,
    counters: Arc<Counters>,
}

impl FileReader for CountedReader {
    forward_methods! {
        fn get_length() -> io::Result<u64>;
        fn prefetch_bytes(offset: u64, length: u32) -> io::Result<()>;
        fn sync() -> io::Result<()>;
        fn evict_pages() -> io::Result<()>;
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.counters.add_operation(false, bytes.len());
        self.inner.read_exact_at(bytes, offset)
    }

    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.inner.read_uncached(offset, length).inspect(|_| self.counters.add_operation(false, length))
    }
}

struct CountedWriter {
    inner: Box<dyn FileWriter>,
    disks: Arc<Disks>,
    counters: Arc<Counters>,
    length: u64,
    /// The same file, if its contents are discarded.
    sparse_file: Option<File>,
}

impl FileWriter for CountedWriter {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let added_bytes = (offset + bytes.len() as u64).saturating_sub(self.length);
        self.length += added_bytes;
        self.counters.add_operation(true, bytes.len());
        self.counters.add_bytes(added_bytes);
        match &self.sparse_file {
            Some(file) if self.disks.is_discarding.load(Relaxed) => {
                if offset == 0 {
                    self.inner.write_at(&bytes[..bytes.len().min(4096)], 0)?;
                }
                file.set_len(self.length)
            }
            _ => self.inner.write_at(bytes, offset),
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.counters.add_operation(true, 0);
        self.inner.sync()
    }
}
