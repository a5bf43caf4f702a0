//! The file operations that write the journal. Tests wrap them to inject faults.

use std::fmt::Debug;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

#[cfg(target_os = "linux")]
use bucketlog_fs::sync_directory;
use bytes::Bytes;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use super::batch::{BLOCK_BYTES, BUFFER_ALIGNMENT};

pub trait FileLayer: Debug + Send + Sync {
    /// Creates an empty file at `path`, replacing any other, and makes its directory entry durable.
    fn create_segment(&self, path: &Path) -> io::Result<Box<dyn SegmentFile>>;

    /// Returns the free space of the file system that holds `directory`.
    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64>;

    /// Returns the multiple of bytes at which the journal's writes in `directory` must start and end.
    fn get_write_alignment(&self, directory: &Path) -> io::Result<usize> {
        // Only a regular file has an alignment.
        let path = directory.join("alignment");
        let alignment = get_direct_alignment(&File::create(&path)?);
        std::fs::remove_file(path).map(|()| alignment)
    }
}

/// The store reads bytes from the file only after `sync` has covered them, so a wrapper may hold writes until then.
pub trait SegmentFile: Send {
    /// Writes all of `bytes`. The store repeats a write that fails with [`io::ErrorKind::StorageFull`], and stops
    /// after any other error.
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Makes all earlier writes durable. The store stops after any error.
    fn sync(&mut self) -> io::Result<()>;
}

/// The real disk. It uses direct I/O where the file system supports it.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskLayer;

impl FileLayer for DiskLayer {
    fn create_segment(&self, path: &Path) -> io::Result<Box<dyn SegmentFile>> {
        let buffered = File::create(path)?;
        path.parent().map_or(Ok(()), sync_directory)?;
        Ok(Box::new(DiskFile {
            alignment: get_direct_alignment(&buffered),
            buffered,
            direct: open_direct(File::options().write(true), path),
        }))
    }

    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64> {
        let statistics = nix::sys::statvfs::statvfs(directory)?;
        Ok((statistics.blocks_available() as u64).saturating_mul(statistics.fragment_size() as u64))
    }
}

struct DiskFile {
    buffered: File,
    direct: Option<File>,
    alignment: usize,
}

impl SegmentFile for DiskFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_aligned = (bytes.as_ptr().addr() | bytes.len() | offset as usize).is_multiple_of(self.alignment);
        self.direct.as_ref().filter(|_| is_aligned).unwrap_or(&self.buffered).write_all_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.buffered.sync_data()
    }
}

#[cfg(target_os = "linux")]
pub(super) fn open_direct(options: &mut OpenOptions, path: &Path) -> Option<File> {
    use std::os::unix::fs::OpenOptionsExt;
    options.custom_flags(nix::libc::O_DIRECT).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
pub(super) fn open_direct(_options: &mut OpenOptions, _path: &Path) -> Option<File> {
    None
}

/// Reads `length` bytes at `offset` from a file of [`open_direct`].
pub(super) fn read_direct(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let skipped_length = offset as usize % BUFFER_ALIGNMENT;
    let aligned_length = (skipped_length + length).next_multiple_of(BUFFER_ALIGNMENT);
    let mut buffer = vec![0; aligned_length + BUFFER_ALIGNMENT];
    let start = buffer.as_ptr().addr().wrapping_neg() % BUFFER_ALIGNMENT;
    if file.read_at(&mut buffer[start..][..aligned_length], offset - skipped_length as u64)? < skipped_length + length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(Bytes::from(buffer).slice(start + skipped_length..start + skipped_length + length))
}

/// Returns the alignment of direct I/O. Kernels that do not report one support no sector above [`BLOCK_BYTES`].
fn get_direct_alignment(_file: &File) -> usize {
    #[cfg(target_os = "linux")]
    if let Ok(status) = rustix::fs::statx(_file, "", rustix::fs::AtFlags::EMPTY_PATH, rustix::fs::StatxFlags::DIOALIGN)
    {
        return BLOCK_BYTES.max(status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize);
    }
    BLOCK_BYTES
}

/// Turns off read-ahead, which could cache blocks that a direct write is about to replace.
pub(crate) fn disable_read_ahead(_file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    posix_fadvise(_file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    Ok(())
}

/// Starts reading `length` bytes at `offset` into the page cache.
pub(crate) fn prefetch_bytes(_file: &File, _offset: u64, _length: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    posix_fadvise(_file, _offset as _, _length as _, PosixFadviseAdvice::POSIX_FADV_WILLNEED)?;
    Ok(())
}

/// Syncs `file` and drops its cached pages. After a failed sync they may hold bytes that the disk does not.
pub(crate) fn sync_and_evict(file: &File) -> io::Result<()> {
    file.sync_data()?;
    evict_pages(file)
}

/// Drops the file's clean pages from the page cache.
pub(super) fn evict_pages(_file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    posix_fadvise(_file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    Ok(())
}
