//! Downloads are built in a private directory on the destination's mount, and renamed when they are complete.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::num::NonZero;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use bucketlog_files::{Content, Node};
use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags};

use super::disk::{create_directory, open_parent, set_file_mode, to_timestamps};
use super::displace::{MANIFEST_NAME, parse_removal_name};
use super::link::get_marker_path;
use super::{LocalItem, OWNER_ACCESS, check_fault, open_path, set_mode, set_modified};

const STAGING_PREFIX: &str = ".bucketlog-partial-";
const MAX_CREATION_ATTEMPTS: usize = 8;
/// Staged items are spread over subdirectories, because the kernel serializes the creations in one directory.
const ITEMS_PER_SUBDIRECTORY: usize = 128;
/// The subdirectories are used in rotation, because removing one may wait for the disk.
const SUBDIRECTORY_COUNT: usize = 64;
/// The part of a staged file that stays in the page cache.
const CACHED_BYTES: u64 = 48 << 20;
/// An aligned block of this many zeros becomes a hole.
const BLOCK_BYTES: usize = 4096;

/// Returns true for the name of a staging directory, of a file that is being removed, or of a partial file of sync
/// state version 1.
pub(crate) fn is_temporary_name(name: &OsStr) -> bool {
    let suffix = name.as_bytes().strip_prefix(STAGING_PREFIX.as_bytes());
    suffix.is_some_and(|suffix| suffix.len() == 16 && suffix.iter().all(u8::is_ascii_hexdigit))
        || parse_removal_name(name).is_some()
}

fn generate_staging_name() -> String {
    format!("{STAGING_PREFIX}{:016x}", rand::random::<u64>())
}

/// A locked staging directory. Dropping it removes everything but the `pending_paths`, unless it has a manifest.
pub(crate) struct StagingDirectory {
    pub path: PathBuf,
    /// The staged paths that the stored sync state names. One that is missing counts as renamed.
    pub pending_paths: Vec<PathBuf>,
    item_count: usize,
    lock: File,
}

impl StagingDirectory {
    pub fn create(parent: &Path) -> io::Result<Self> {
        Self::create_and_open(parent, Self::open)
    }

    /// Until `open` has locked a new directory, another process may take it for abandoned and remove it.
    fn create_and_open(parent: &Path, mut open: impl FnMut(PathBuf) -> io::Result<Self>) -> io::Result<Self> {
        for _ in 0..MAX_CREATION_ATTEMPTS {
            let path = parent.join(generate_staging_name());
            check_fault()?;
            create_directory(&path, OWNER_ACCESS)?;
            match open(path).and_then(|directory| directory.path.symlink_metadata().map(|_| directory)) {
                Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::WouldBlock) => {}
                result => return result,
            }
        }
        Err(io::Error::other(format!("other processes have removed {MAX_CREATION_ATTEMPTS} new staging directories")))
    }

    /// Fails if a running download uses `path`, or if it is a file that is being removed.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        if path.file_name().and_then(parse_removal_name).is_some() {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        let lock = LocalItem::open(&path)?;
        match lock.try_lock() {
            Err(error @ fs::TryLockError::WouldBlock) => Err(error.into()),
            // NFS cannot lock a directory.
            _ => Ok(Self { path, pending_paths: Vec::new(), item_count: 0, lock }),
        }
    }

    /// Returns an unused path.
    pub fn allocate_path(&mut self) -> io::Result<PathBuf> {
        let index = self.item_count / ITEMS_PER_SUBDIRECTORY;
        let subdirectory = self.path.join((index % SUBDIRECTORY_COUNT).to_string());
        if index < SUBDIRECTORY_COUNT && self.item_count.is_multiple_of(ITEMS_PER_SUBDIRECTORY) {
            create_directory(&subdirectory, OWNER_ACCESS)?;
        }
        self.item_count += 1;
        Ok(subdirectory.join(self.item_count.to_string()))
    }

    fn remove_files(&self) -> io::Result<()> {
        let remove_path = |path: &Path| fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
        check_fault()?;
        match self.path.join(MANIFEST_NAME).symlink_metadata() {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {}
            // It may hold the user's files, which the next pass moves out.
            result => return result.map(drop),
        }
        if self.pending_paths.is_empty() {
            // Another profile's state may name a staged path. A partly removed directory would show it as renamed.
            let unused_path = self.path.with_file_name(generate_staging_name());
            return fs::rename(&self.path, &unused_path).and_then(|()| remove_path(&unused_path));
        }
        let is_directory = |entry: &fs::DirEntry| entry.file_type().is_ok_and(|file_type| file_type.is_dir());
        let subdirectories =
            self.path.read_dir()?.flatten().filter(is_directory).flat_map(|entry| entry.path().read_dir());
        let paths = subdirectories.flatten().flatten().map(|entry| entry.path());
        let marker_paths: Vec<_> = self.pending_paths.iter().filter_map(|path| get_marker_path(path)).collect();
        let pending_paths: HashSet<&PathBuf> = self.pending_paths.iter().chain(&marker_paths).collect();
        paths.filter(|path| !pending_paths.contains(path)).try_for_each(|path| remove_path(&path))
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        if let Err(error) = self.remove_files() {
            tracing::debug!(%error, path = %self.path.display(), "cannot remove the staging directory");
        }
        // A child process shares the descriptor until its `exec`, so closing it may not release the lock.
        self.lock.unlock().ok();
    }
}

/// A regular file whose chunks are written in any order. It holds no file descriptor between writes.
pub(crate) struct StagedFile {
    pub path: PathBuf,
    /// `None` once the file is discarded.
    written_bytes: Mutex<Option<u64>>,
    /// Where names ignore case, `path` may be another item's.
    is_created: AtomicBool,
}

impl StagedFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, written_bytes: Mutex::new(Some(0)), is_created: AtomicBool::new(false) }
    }

    /// Writes one chunk of `node`. Returns true if that completed the file.
    pub fn write_chunk(&self, node: &Node, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        // The kernel serializes writes to one file with a spinning lock, so threads wait here instead.
        let mut guard = self.written_bytes.lock();
        let Some(written_bytes) = &mut *guard else { return Ok(false) };
        check_fault()?;
        let creation_flags = if *written_bytes == 0 { OFlags::CREATE | OFlags::EXCL } else { OFlags::empty() };
        let file = open_path(&self.path, OFlags::WRONLY | creation_flags)?;
        self.is_created.store(true, Ordering::Relaxed);
        write_sparse(&file, offset, bytes, node.size())?;
        *written_bytes += bytes.len() as u64;
        if *written_bytes < node.size() {
            drop(guard);
            start_writeback(&file, offset, bytes.len());
            return Ok(false);
        }
        set_file_mode(&file, node.mode)?;
        rustix::fs::futimens(&file, &to_timestamps(node.modified))?;
        Ok(true)
    }

    /// Frees the file's space, and makes later writes do nothing. Returns false if it is already discarded.
    pub fn discard(&self) -> bool {
        let is_first = self.written_bytes.lock().take().is_some();
        if is_first && self.is_created.load(Ordering::Relaxed) && fs::remove_file(&self.path).is_ok() {
            self.is_created.store(false, Ordering::Relaxed);
        }
        is_first
    }

    /// Returns true if the file is discarded, but could not be removed.
    pub fn has_remnant(&self) -> bool {
        self.written_bytes.lock().is_none() && self.is_created.load(Ordering::Relaxed)
    }

    pub fn is_discarded(&self) -> bool {
        self.written_bytes.try_lock().is_some_and(|written_bytes| written_bytes.is_none())
    }
}

/// Lets the disk write a chunk during the download, and not in the final flush. It also drops earlier chunks from
/// the page cache, so that a large file reuses a few pages.
fn start_writeback(file: &File, offset: u64, length: usize) {
    rustix::fs::fadvise(file, offset, NonZero::new(length as u64), Advice::DontNeed).ok();
    if let Some(prefix_bytes) = NonZero::new(offset.saturating_sub(CACHED_BYTES)) {
        rustix::fs::fadvise(file, 0, Some(prefix_bytes), Advice::DontNeed).ok();
    }
}

/// Writes the blocks of `bytes` that are not all zeros, into a file whose final length is `size`.
fn write_sparse(file: &File, offset: u64, bytes: &[u8], size: u64) -> io::Result<()> {
    let holes: Vec<bool> = bytes.chunks(BLOCK_BYTES).map(|block| *block == [0; BLOCK_BYTES]).collect();
    let mut start = 0;
    for run in holes.chunk_by(PartialEq::eq) {
        let end = bytes.len().min(start + run.len() * BLOCK_BYTES);
        if !run[0] {
            file.write_all_at(&bytes[start..end], offset + start as u64)?;
        } else if offset + end as u64 == size {
            file.set_len(size)?;
        }
        start = end;
    }
    Ok(())
}

/// Creates a link, an empty file, or a directory whose mode includes [`OWNER_ACCESS`].
pub(crate) fn create_chunkless_item(path: &Path, node: &Node) -> io::Result<()> {
    check_fault()?;
    let result = match &node.content {
        Content::File { .. } => StagedFile::new(path.into()).write_chunk(node, 0, &[]).map(drop),
        Content::Directory => {
            create_directory(path, OWNER_ACCESS).and_then(|()| set_mode(path, true, node.mode | OWNER_ACCESS))
        }
        Content::Symlink { target } => {
            let (parent, name) = open_parent(path)?;
            rustix::fs::symlinkat(OsStr::from_bytes(target), parent, name)
                .map_err(io::Error::from)
                .and_then(|()| set_modified(path, node.modified))
        }
    };
    // The rename of an ancestor must not install an incomplete item.
    if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::AlreadyExists) {
        fs::remove_file(path).or_else(|_| fs::remove_dir(path)).ok();
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_directory_is_unlocked_although_a_child_process_shares_its_descriptor() {
        let parent = tempfile::tempdir().unwrap();
        let mut directory = StagingDirectory::create(parent.path()).unwrap();
        directory.pending_paths = vec![directory.allocate_path().unwrap()];
        let (path, _inherited_lock) = (directory.path.clone(), directory.lock.try_clone().unwrap());
        drop(directory);
        StagingDirectory::open(path).unwrap();
    }

    #[test]
    fn directory_that_another_process_takes_before_its_lock_is_created_again() {
        for is_removed in [true, false] {
            let (parent, mut other_directory) = (tempfile::tempdir().unwrap(), None);
            let open_second = |path: PathBuf| {
                other_directory
                    .get_or_insert_with(|| StagingDirectory::open(path.clone()).ok().filter(|_| !is_removed));
                StagingDirectory::open(path)
            };
            let mut directory = StagingDirectory::create_and_open(parent.path(), open_second).unwrap();
            drop(other_directory);
            fs::write(directory.allocate_path().unwrap(), "text").unwrap();
        }
    }
}
