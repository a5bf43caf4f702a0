//! Replacements for libc's functions on files, the wall clock and connections.
//!
//! The linker resolves these symbols to this executable for the standard library and every dependency, so the faults
//! reach unmodified node code. Until a fault layer is installed, each one only makes the system call.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_long, c_void};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};

use libc::{iovec, off_t, sockaddr, sockaddr_in, socklen_t, syscall};

use super::state::get_active_state;
use super::undo::UndoLogs;
use super::{exit_on_error, relay};

static CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);
static TRACKED_DISK: OnceLock<(PathBuf, UndoLogs)> = OnceLock::new();

thread_local! {
    /// Set while the fault layers themselves do I/O.
    static IS_BYPASSED: Cell<bool> = const { Cell::new(false) };
}

pub fn set_clock_offset_ms(offset_ms: i64) {
    CLOCK_OFFSET_MS.store(offset_ms, Ordering::Relaxed);
}

/// Starts intercepting the writes under `data_directory`, which is a canonical path. Later calls have no effect.
pub fn track_directory(data_directory: PathBuf, undo_directory: PathBuf) {
    TRACKED_DISK.get_or_init(|| (data_directory, UndoLogs::new(undo_directory)));
}

/// Runs `function` with no interception of this thread's files and connections.
pub fn run_bypassed<T>(function: impl FnOnce() -> T) -> T {
    let was_bypassed = IS_BYPASSED.replace(true);
    let result = function();
    IS_BYPASSED.set(was_bypassed);
    result
}

/// Defines the function of libc that has the given signature, under one or more names.
macro_rules! interpose {
    ([$($name:ident),+] $parameters:tt -> $result:ty $body:block) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters -> $result {
            // SAFETY: the caller meets the contract of libc's function, whose arguments are passed on unchanged.
            unsafe { $body }
        }
    )+};
}

/// Returns the next definition of the symbol `$name`, which is libc's, as a function of type `$signature`.
macro_rules! get_original {
    ($name:literal as $signature:ty) => {{
        static ORIGINAL: OnceLock<$signature> = OnceLock::new();
        *ORIGINAL.get_or_init(|| {
            let address = libc::dlsym(libc::RTLD_NEXT, $name.as_ptr());
            std::mem::transmute::<*mut c_void, Option<$signature>>(address).expect("libc is linked dynamically")
        })
    }};
}

interpose!([write](fd: c_int, buffer: *const c_void, length: usize) -> isize {
    write_file(fd, None, || length, || syscall(libc::SYS_write, fd, buffer, length))
});

interpose!([pwrite, pwrite64](fd: c_int, buffer: *const c_void, length: usize, offset: off_t) -> isize {
    write_file(fd, Some(offset), || length, || syscall(libc::SYS_pwrite64, fd, buffer, length, offset))
});

interpose!([writev](fd: c_int, slices: *const iovec, count: c_int) -> isize {
    let get_length = || (0..count as isize).map(|index| (*slices.offset(index)).iov_len).sum();
    write_file(fd, None, get_length, || syscall(libc::SYS_writev, fd, slices, count as c_long))
});

interpose!([pwritev, pwritev64](fd: c_int, slices: *const iovec, count: c_int, offset: off_t) -> isize {
    let get_length = || (0..count as isize).map(|index| (*slices.offset(index)).iov_len).sum();
    write_file(fd, Some(offset), get_length, || syscall(libc::SYS_pwritev, fd, slices, count as c_long, offset, 0i64))
});

interpose!([ftruncate, ftruncate64](fd: c_int, length: off_t) -> c_int {
    let get_range = |old_length: u64| old_length.min(length as u64)..old_length;
    change_file(fd, get_range, || syscall(libc::SYS_ftruncate, fd, length)) as c_int
});

interpose!([fsync](fd: c_int) -> c_int { sync_file(fd, || syscall(libc::SYS_fsync, fd)) });

interpose!([fdatasync](fd: c_int) -> c_int { sync_file(fd, || syscall(libc::SYS_fdatasync, fd)) });

interpose!([statvfs, statvfs64](path: *const c_char, output: *mut libc::statvfs) -> c_int {
    let result = get_original!(c"statvfs" as unsafe extern "C" fn(*const c_char, *mut libc::statvfs) -> c_int)(path, output);
    hide_free_space((result == 0).then(|| &mut *output));
    result
});

interpose!([fstatvfs, fstatvfs64](fd: c_int, output: *mut libc::statvfs) -> c_int {
    let result = get_original!(c"fstatvfs" as unsafe extern "C" fn(c_int, *mut libc::statvfs) -> c_int)(fd, output);
    hide_free_space((result == 0).then(|| &mut *output));
    result
});

fn hide_free_space(statistics: Option<&mut libc::statvfs>) {
    if let Some(statistics) = statistics.filter(|_| get_active_state().is_disk_full) {
        (statistics.f_bavail, statistics.f_bfree) = (0, 0);
    }
}

interpose!([clock_gettime](clock: libc::clockid_t, output: *mut libc::timespec) -> c_int {
    let original = get_original!(c"clock_gettime" as unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> c_int);
    let result = original(clock, output);
    let offset_ms = CLOCK_OFFSET_MS.load(Ordering::Relaxed);
    if offset_ms != 0 && result == 0 && clock == libc::CLOCK_REALTIME {
        let time_ns = (*output).tv_sec * 1_000_000_000 + (*output).tv_nsec + offset_ms * 1_000_000;
        ((*output).tv_sec, (*output).tv_nsec) = (time_ns / 1_000_000_000, time_ns % 1_000_000_000);
    }
    result
});

interpose!([bind](fd: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    let replacement = translate_address(address, relay::translate_listen_address);
    syscall(libc::SYS_bind, fd, replacement.as_ref().map_or(address, |ipv4| (&raw const *ipv4).cast()), length) as c_int
});

interpose!([connect](fd: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    let replacement = translate_address(address, relay::translate_peer_address);
    syscall(libc::SYS_connect, fd, replacement.as_ref().map_or(address, |ipv4| (&raw const *ipv4).cast()), length) as c_int
});

/// # Safety
/// `address` points to a socket address of the family that it states.
unsafe fn translate_address(
    address: *const sockaddr,
    translate: impl FnOnce(SocketAddrV4) -> Option<SocketAddrV4>,
) -> Option<sockaddr_in> {
    // SAFETY: by the function's contract.
    let mut ipv4 = unsafe {
        if IS_BYPASSED.get() || c_int::from((*address).sa_family) != libc::AF_INET {
            return None;
        }
        address.cast::<sockaddr_in>().read_unaligned()
    };
    let original = SocketAddrV4::new(Ipv4Addr::from(u32::from_be(ipv4.sin_addr.s_addr)), u16::from_be(ipv4.sin_port));
    let translated = run_bypassed(|| translate(original))?;
    (ipv4.sin_addr.s_addr, ipv4.sin_port) = (translated.ip().to_bits().to_be(), translated.port().to_be());
    Some(ipv4)
}

/// Returns the undo logs and a path of `fd`, if it is a regular file in the tracked directory.
fn find_tracked_file(fd: c_int) -> Option<(&'static UndoLogs, PathBuf)> {
    let (data_directory, logs) = TRACKED_DISK.get().filter(|_| !IS_BYPASSED.get())?;
    let path = PathBuf::from(format!("/proc/self/fd/{fd}"));
    (path.read_link().ok()?.starts_with(data_directory) && path.is_file()).then_some((logs, path))
}

fn fail_with(error_number: c_int) -> c_long {
    // SAFETY: the address is that of this thread's `errno`.
    unsafe { *libc::__errno_location() = error_number };
    -1
}

/// Runs a system call and returns its error number as a value, because later calls overwrite `errno`.
fn capture_error(call: impl FnOnce() -> c_long) -> Result<c_long, c_int> {
    Some(call()).filter(|result| *result >= 0).ok_or_else(nix::errno::Errno::last_raw)
}

fn write_file(
    fd: c_int,
    offset: Option<off_t>,
    get_length: impl FnOnce() -> usize,
    call: impl FnOnce() -> c_long,
) -> isize {
    let Some((logs, path)) = find_tracked_file(fd) else { return call() as isize };
    // SAFETY: neither call has a pointer argument.
    let (flags, position) = unsafe { (libc::fcntl(fd, libc::F_GETFL), libc::lseek(fd, 0, libc::SEEK_CUR)) };
    let is_synchronous = flags & libc::O_DSYNC != 0;
    let state = get_active_state();
    let length = get_length() as u64;
    let get_range = |file_length| {
        let start = if flags & libc::O_APPEND != 0 { file_length } else { offset.unwrap_or(position) as u64 };
        start..start + length
    };
    if state.is_disk_full && is_space_needed(&path, get_range) {
        return fail_with(libc::ENOSPC) as isize;
    }
    let result = run_bypassed(|| exit_on_error(logs.record_change(&path, get_range, || capture_error(call))));
    match result {
        Ok(_) if is_synchronous && sync_file(fd, || 0) != 0 => -1,
        _ => result.unwrap_or_else(fail_with) as isize,
    }
}

/// Returns true if a write extends the file at `path`, or may fill one of its holes.
fn is_space_needed(path: &Path, get_range: impl FnOnce(u64) -> Range<u64>) -> bool {
    use std::os::unix::fs::MetadataExt;
    path.metadata().is_ok_and(|metadata| get_range(metadata.len()).end > metadata.len().min(metadata.blocks() * 512))
}

fn change_file(fd: c_int, get_range: impl FnOnce(u64) -> Range<u64>, call: impl FnOnce() -> c_long) -> c_long {
    let Some((logs, path)) = find_tracked_file(fd) else { return call() };
    run_bypassed(|| exit_on_error(logs.record_change(&path, get_range, || capture_error(call))))
        .unwrap_or_else(fail_with)
}

fn sync_file(fd: c_int, call: impl FnOnce() -> c_long) -> c_int {
    let Some((logs, path)) = find_tracked_file(fd) else { return call() as c_int };
    let state = get_active_state();
    std::thread::sleep(std::time::Duration::from_millis(state.sync_delay_ms));
    let mut result = if state.is_sync_failing { Err(libc::EIO) } else { Ok(0) };
    if !state.is_sync_failing && !state.is_sync_skipped {
        let sync = || {
            result = capture_error(call);
            result.is_ok()
        };
        run_bypassed(|| exit_on_error(logs.record_sync(&path, sync)));
    }
    result.unwrap_or_else(fail_with) as c_int
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::node::undo::discard_unsynced_writes;

    /// A process has one tracked directory, so one test covers all kinds of writes.
    #[test]
    fn power_loss_discards_exactly_the_unsynced_writes_of_std() {
        let root = tempfile::tempdir().unwrap();
        let [data, undo] = ["data", "undo"].map(|name| root.path().canonicalize().unwrap().join(name));
        [&data, &undo].into_iter().for_each(|directory| fs::create_dir(directory).unwrap());
        track_directory(data.clone(), undo.clone());
        let create_synced = |name: &str| {
            let mut file = File::create(data.join(name)).unwrap();
            file.write_all(b"synced").unwrap();
            file.sync_data().unwrap();
            file
        };

        create_synced("appended").write_all(b" lost").unwrap();
        let overwritten = create_synced("overwritten");
        overwritten.write_all_at(b"XX", 1).unwrap();
        overwritten.write_all_at(b"YYYYYYYY", 2).unwrap();
        create_synced("truncated").set_len(2).unwrap();
        create_synced("old-name").write_all(b" lost").unwrap();
        fs::rename(data.join("old-name"), data.join("renamed")).unwrap();
        fs::write(data.join("never-synced"), "lost").unwrap();
        let mut concurrent = File::create(data.join("concurrent")).unwrap();
        concurrent.write_all(b"synced").unwrap();
        let write_during_sync = || concurrent.write_all(b" lost").is_ok();
        TRACKED_DISK.get().unwrap().1.record_sync(&data.join("concurrent"), write_during_sync).unwrap();

        run_bypassed(|| discard_unsynced_writes(&data, &undo, false)).unwrap();
        for name in ["appended", "overwritten", "truncated", "renamed", "concurrent"] {
            assert_eq!(fs::read_to_string(data.join(name)).unwrap(), "synced", "{name}");
        }
        assert_eq!(fs::read_to_string(data.join("never-synced")).unwrap(), "");

        create_synced("torn").write_all(&[1; 1 << 16]).unwrap();
        run_bypassed(|| discard_unsynced_writes(&data, &undo, true)).unwrap();
        let torn = fs::read(data.join("torn")).unwrap();
        assert!(torn.starts_with(b"synced") && torn[6..].contains(&0) && torn[6..].contains(&1));
    }
}
