//! Detects that a program has a file open for writing. Its later writes would go to the unlinked file after a replacement.
#![allow(unsafe_code, reason = "neither rustix nor nix wraps F_SETLEASE")]

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use super::LocalItem;

/// The same on all architectures but PA-RISC. The crate `libc` lacks it.
const F_SETSIG: libc::c_int = 10;
/// The `f_type` of NFS, CIFS and SMB2, which also refuse a lease that their server has not delegated.
const TYPES_WITH_REMOTE_LEASES: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Returns true if any process has the regular file `path` open or mapped for writing, so that it gets no read lease.
///
/// It returns false if the kernel does not tell, as for another user's file.
pub(crate) fn has_writer(path: &Path) -> bool {
    let is_file = path.symlink_metadata().is_ok_and(|metadata| metadata.is_file());
    let Some(file) = is_file.then(|| LocalItem::open(path).ok()).flatten() else { return false };
    let run_fcntl = |command, argument: libc::c_int| {
        // SAFETY: `file` keeps the descriptor open, and each command takes an integer and accesses no memory.
        let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
        if result == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    // An `open` during the lease sends this signal, which is ignored by default. SIGIO would end the process.
    let result = run_fcntl(F_SETSIG, libc::SIGURG)
        .and_then(|()| run_fcntl(libc::F_SETLEASE, libc::F_RDLCK))
        .and_then(|()| run_fcntl(libc::F_SETLEASE, libc::F_UNLCK));
    result.is_err_and(|error| error.raw_os_error() == Some(libc::EAGAIN))
        && rustix::fs::fstatfs(&file).is_ok_and(|status| !TYPES_WITH_REMOTE_LEASES.contains(&(status.f_type as u32)))
}
