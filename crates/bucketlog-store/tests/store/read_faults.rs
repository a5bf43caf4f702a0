//! Makes reads fail with `EIO`, by replacing libc's `pread64` in this executable.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::RwLock;

use nix::libc;

static FAULTS: RwLock<Vec<(PathBuf, Range<u64>)>> = RwLock::new(Vec::new());

/// Until it is dropped, reads fail at some offsets of a file, or of all files below a directory.
pub struct ReadFault(PathBuf);

impl ReadFault {
    pub fn new(path: &Path, offsets: Range<u64>) -> Self {
        let path = path.parent().unwrap().canonicalize().unwrap().join(path.file_name().unwrap());
        FAULTS.write().unwrap().push((path.clone(), offsets));
        Self(path)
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
        nix::errno::Errno::EIO.set();
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, bytes, length, offset) as isize }
}
