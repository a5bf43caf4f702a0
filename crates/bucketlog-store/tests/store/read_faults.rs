//! Makes reads fail with `EIO` and writes with `ENOSPC`, by replacing functions of libc in this executable.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, RwLock};

use nix::errno::Errno;
use nix::libc;

thread_local! {
    /// The code with which this thread's reads fail.
    pub static READ_ERROR: Cell<Errno> = const { Cell::new(Errno::EIO) };
}

static FAULTS: RwLock<Vec<(PathBuf, Range<u64>)>> = RwLock::new(Vec::new());

/// The faults that the page cache hides until their file is evicted.
static CACHED_FAULTS: RwLock<Vec<(PathBuf, Range<u64>)>> = RwLock::new(Vec::new());

/// Until it is dropped, reads fail at some offsets of a file, or of all files below a directory.
pub struct ReadFault(PathBuf);

impl ReadFault {
    pub fn new(path: &Path, offsets: Range<u64>) -> Self {
        let path = path.parent().unwrap().canonicalize().unwrap().join(path.file_name().unwrap());
        FAULTS.write().unwrap().push((path.clone(), offsets));
        Self(path)
    }

    /// Makes the reads fail only once the file's pages have been evicted from the page cache.
    pub fn hide_in_page_cache(&self) {
        let faults = Vec::from_iter(FAULTS.write().unwrap().extract_if(.., |(path, _)| *path == self.0));
        CACHED_FAULTS.write().unwrap().extend(faults);
    }

    /// Fails the 4 KiB block that contains `offset`.
    pub fn for_block(path: &Path, offset: usize) -> Self {
        let start = offset as u64 / 4096 * 4096;
        Self::new(path, start..start + 4096)
    }
}

impl Drop for ReadFault {
    fn drop(&mut self) {
        FAULTS.write().unwrap().retain(|(path, _)| *path != self.0);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    let is_failing = FAULTS.read().unwrap().iter().any(|(path, offsets)| {
        offsets.start < offset as u64 + length as u64
            && (offset as u64) < offsets.end
            && fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|actual| actual.starts_with(path))
    });
    if is_failing {
        READ_ERROR.get().set();
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, bytes, length, offset) as isize }
}

#[unsafe(no_mangle)]
extern "C" fn posix_fadvise(descriptor: c_int, offset: i64, length: i64, advice: c_int) -> c_int {
    if advice == libc::POSIX_FADV_DONTNEED
        && let Ok(actual) = fs::read_link(format!("/proc/self/fd/{descriptor}"))
    {
        let faults = Vec::from_iter(CACHED_FAULTS.write().unwrap().extract_if(.., |(path, _)| *path == actual));
        FAULTS.write().unwrap().extend(faults);
    }
    // SAFETY: the call takes no pointer.
    let result = unsafe { libc::syscall(libc::SYS_fadvise64, descriptor, offset, length, advice) };
    if result == 0 { 0 } else { Errno::last_raw() }
}

/// Each directory in which `pwrite64` fails, and how often it has.
static WRITE_FAULTS: Mutex<Vec<(PathBuf, usize)>> = Mutex::new(Vec::new());

/// Until it is dropped, `pwrite64` fails for all files below a directory.
pub struct WriteFault(PathBuf);

impl WriteFault {
    pub fn new(directory: &Path) -> Self {
        let directory = directory.canonicalize().unwrap();
        WRITE_FAULTS.lock().unwrap().push((directory.clone(), 0));
        Self(directory)
    }

    pub fn count_failures(&self) -> usize {
        WRITE_FAULTS.lock().unwrap().iter().filter(|(path, _)| *path == self.0).map(|(_, count)| count).sum()
    }
}

impl Drop for WriteFault {
    fn drop(&mut self) {
        WRITE_FAULTS.lock().unwrap().retain(|(path, _)| *path != self.0);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    for (path, count) in WRITE_FAULTS.lock().unwrap().iter_mut() {
        if fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|actual| actual.starts_with(path)) {
            *count += 1;
            Errno::ENOSPC.set();
            return -1;
        }
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, bytes, length, offset) as isize }
}
