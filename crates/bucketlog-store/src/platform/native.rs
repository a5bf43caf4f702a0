//! The operating system's files, through directory descriptors.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

use super::read_scope::{check_disk_access, is_memory_only};
use super::{Caching, Directory, FileReader, FileWriter, LockGuard, Platform};
use crate::journal::batch::{BLOCK_BYTES, BUFFER_ALIGNMENT};
use crate::progress::is_disk_full;

/// With fewer free inodes a disk counts as full, while the accepted entries can still get their files.
const MIN_FREE_INODE_COUNT: u64 = 32;

/// The real disks. Segments use direct I/O where the file system supports it.
#[derive(Clone, Copy, Debug, Default)]
pub struct NativePlatform;

impl Platform for NativePlatform {
    fn open_directory(&self, path: &Path) -> io::Result<Arc<dyn Directory>> {
        let file = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into();
        Ok(Arc::new(NativeDirectory::new(file, std::path::absolute(path)?)?))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        bucketlog_fs::create_directory(path)
    }

    fn get_monotonic_time(&self) -> Instant {
        Instant::now()
    }

    fn get_unix_time(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn generate_random_bytes(&self) -> [u8; 32] {
        bucketlog_proof::random::generate_bytes()
    }

    fn has_threads(&self) -> bool {
        true
    }
}

struct NativeDirectory {
    file: File,
    path: PathBuf,
    id: (u64, u64),
}

impl NativeDirectory {
    fn new(file: File, path: PathBuf) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self { file, path, id: (metadata.dev(), metadata.ino()) })
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        check_disk_access()?;
        match rustix::fs::openat(&self.file, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666)) {
            // Callers match other errors by their number, which a message would replace.
            Err(error @ Errno::ACCESS) => {
                Err(io::Error::new(error.kind(), format!("{:?}: {error}", self.path.join(name))))
            }
            result => Ok(result?.into()),
        }
    }

    fn open_native_file(&self, name: &str, flags: OFlags, caching: Caching) -> io::Result<Box<NativeFile>> {
        let mut file = NativeFile::from(self.open_file(name, flags)?);
        if caching == Caching::Direct {
            // Read-ahead could cache blocks that a direct write is about to replace.
            linux::disable_read_ahead(&file.buffered)?;
            let direct = linux::DIRECT_FLAG.and_then(|flag| self.open_file(name, flags & OFlags::RWMODE | flag).ok());
            (file.direct, file.alignment) = (direct, linux::get_direct_alignment(&file.buffered));
        }
        Ok(Box::new(file))
    }

    fn open_subdirectory(&self, name: &str, flags: OFlags) -> io::Result<Self> {
        Self::new(self.open_file(name, flags | OFlags::DIRECTORY)?, self.path.join(name))
    }
}

impl Directory for NativeDirectory {
    fn path(&self) -> &Path {
        &self.path
    }

    fn id(&self) -> (u64, u64) {
        self.id
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in rustix::fs::Dir::read_from(&self.file)? {
            names.extend(entry?.file_name().to_str().ok().filter(|name| !matches!(*name, "." | "..")).map(Into::into));
        }
        Ok(names)
    }

    fn get_file_length(&self, name: &str) -> io::Result<u64> {
        Ok(rustix::fs::statat(&self.file, name, AtFlags::empty())?.st_size as u64)
    }

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn Directory>> {
        Ok(Arc::new(self.open_subdirectory(name, OFlags::empty())?))
    }

    fn create_directory(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::mkdirat(&self.file, name, Mode::from_raw_mode(0o777))?)
    }

    fn open_reader(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileReader>> {
        Ok(self.open_native_file(name, OFlags::RDONLY, caching)?)
    }

    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        Ok(self.open_native_file(name, OFlags::WRONLY, Caching::Buffered)?)
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileWriter>> {
        Ok(self.open_native_file(name, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC, caching)?)
    }

    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        let file = self.open_file(name, OFlags::WRONLY)?;
        file.set_len(length)?;
        file.sync_all()
    }

    fn rename(&self, name: &str, new_name: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.file, name, &self.file, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.file, name, AtFlags::empty())?)
    }

    fn remove_entry(&self, name: &str) -> io::Result<()> {
        let directory = match self.open_subdirectory(name, OFlags::NOFOLLOW) {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOTDIR | Errno::LOOP)) => {
                return self.remove_file(name);
            }
            result => result?,
        };
        directory.list_names()?.iter().try_for_each(|name| directory.remove_entry(name))?;
        Ok(rustix::fs::unlinkat(&self.file, name, AtFlags::REMOVEDIR)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn try_lock(&self, name: &str) -> io::Result<LockGuard> {
        // NFS grants an exclusive lock of a file only to a descriptor that can write.
        let file = match self.open_file(name, if name == "." { OFlags::RDONLY } else { OFlags::WRONLY }) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => self.open_file(name, OFlags::RDONLY)?,
            result => result?,
        };
        file.try_lock().map_err(TryLockError::into).map(|()| Box::new(NativeLock(file)) as LockGuard)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        // `rustix` bypasses libc, in which the benchmark injects a full disk.
        let statistics = nix::sys::statvfs::fstatvfs(&self.file)?;
        let available_bytes = (statistics.blocks_available() as u64).saturating_mul(statistics.fragment_size() as u64);
        Ok(if has_free_inodes(statistics.files_available() as u64, statistics.files() as u64) {
            available_bytes
        } else {
            0
        })
    }

    fn get_write_alignment(&self) -> io::Result<usize> {
        // Only a regular file has an alignment.
        const PROBE_NAME: &str = "alignment";
        if let Some(name) = self.list_names()?.pop() {
            return Ok(linux::get_direct_alignment(&self.open_file(&name, OFlags::RDONLY)?));
        }
        match self.open_file(PROBE_NAME, OFlags::WRONLY | OFlags::CREATE) {
            Err(error) if is_disk_full(&error) => Ok(BLOCK_BYTES),
            result => {
                let alignment = linux::get_direct_alignment(&result?);
                self.remove_file(PROBE_NAME).map(|()| alignment)
            }
        }
    }
}

/// A file system that allocates inodes on demand reports a `total_count` of 0.
fn has_free_inodes(available_count: u64, total_count: u64) -> bool {
    total_count == 0 || available_count >= MIN_FREE_INODE_COUNT
}

struct NativeLock(File);

impl Drop for NativeLock {
    fn drop(&mut self) {
        // A child process may hold a copy of the descriptor between fork and exec, so closing it is not enough.
        if let Err(error) = self.0.unlock() {
            tracing::warn!(%error, "cannot unlock the data directory");
        }
    }
}

pub(crate) struct NativeFile {
    buffered: File,
    direct: Option<File>,
    alignment: usize,
}

impl From<File> for NativeFile {
    fn from(buffered: File) -> Self {
        Self { buffered, direct: None, alignment: BLOCK_BYTES }
    }
}

impl FileReader for NativeFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.buffered.metadata()?.len())
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        if is_memory_only() && linux::read_cached(&self.buffered, bytes, offset) {
            return Ok(());
        }
        check_disk_access()?;
        self.buffered.read_exact_at(bytes, offset)
    }

    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        check_disk_access()?;
        let file = self.direct.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let skipped_length = offset as usize % BUFFER_ALIGNMENT;
        let aligned_length = (skipped_length + length).next_multiple_of(BUFFER_ALIGNMENT);
        let mut buffer = vec![0; aligned_length + BUFFER_ALIGNMENT];
        let start = buffer.as_ptr().addr().wrapping_neg() % BUFFER_ALIGNMENT;
        let read_length = file.read_at(&mut buffer[start..][..aligned_length], offset - skipped_length as u64)?;
        if read_length < skipped_length + length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Bytes::from(buffer).slice(start + skipped_length..start + skipped_length + length))
    }

    fn prefetch_bytes(&self, offset: u64, length: u32) -> io::Result<()> {
        if is_memory_only() { Ok(()) } else { linux::prefetch_bytes(&self.buffered, offset, length) }
    }

    fn sync(&self) -> io::Result<()> {
        self.buffered.sync_data()
    }

    fn evict_pages(&self) -> io::Result<()> {
        linux::evict_pages(&self.buffered)
    }
}

impl FileWriter for NativeFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_aligned = (bytes.as_ptr().addr() | bytes.len() | offset as usize).is_multiple_of(self.alignment);
        self.direct.as_ref().filter(|_| is_aligned).unwrap_or(&self.buffered).write_all_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.buffered.sync_data()
    }
}

/// The calls that only Linux has.
#[cfg(target_os = "linux")]
mod linux {
    use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
    use rustix::fs::{StatxFlags, statx};
    use rustix::io::{ReadWriteFlags, preadv2};

    use super::{AtFlags, BLOCK_BYTES, File, OFlags, io};

    pub const DIRECT_FLAG: Option<OFlags> = Some(OFlags::DIRECT);

    /// Kernels that do not report an alignment support no sector above [`BLOCK_BYTES`].
    pub fn get_direct_alignment(file: &File) -> usize {
        let status = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        BLOCK_BYTES.max(status.map_or(0, |status| status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize))
    }

    /// Returns true if the page cache has filled all of `bytes`.
    pub fn read_cached(file: &File, bytes: &mut [u8], offset: u64) -> bool {
        let length = bytes.len();
        preadv2(file, &mut [io::IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) == Ok(length)
    }

    pub fn disable_read_ahead(file: &File) -> io::Result<()> {
        Ok(posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?)
    }

    pub fn prefetch_bytes(file: &File, offset: u64, length: u32) -> io::Result<()> {
        Ok(posix_fadvise(file, offset as _, length as _, PosixFadviseAdvice::POSIX_FADV_WILLNEED)?)
    }

    pub fn evict_pages(file: &File) -> io::Result<()> {
        Ok(posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
    }
}

/// Other systems use the page cache, without hints.
#[cfg(not(target_os = "linux"))]
mod linux {
    use super::{BLOCK_BYTES, File, OFlags, io};

    pub const DIRECT_FLAG: Option<OFlags> = None;

    pub fn get_direct_alignment(_file: &File) -> usize {
        BLOCK_BYTES
    }

    pub fn read_cached(_file: &File, _bytes: &mut [u8], _offset: u64) -> bool {
        false
    }

    pub fn disable_read_ahead(_file: &File) -> io::Result<()> {
        Ok(())
    }

    pub fn prefetch_bytes(_file: &File, _offset: u64, _length: u32) -> io::Result<()> {
        Ok(())
    }

    pub fn evict_pages(_file: &File) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_is_full_without_free_inodes_unless_it_reports_no_total() {
        assert_eq!(
            [(0, 300), (31, 300), (32, 300), (0, 0)].map(|(free, total)| has_free_inodes(free, total)),
            [false, false, true, true]
        );
    }
}
