//! Injects disk faults into a node process, by replacing libc's read, write and sync functions in this executable.
#![allow(unsafe_code)]

use std::ffi::{OsStr, c_int, c_void};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// While a file of this name exists in the node's directory, every sync fails with `EIO`.
pub const FAILING_SYNC: &str = "failing-sync";
/// While a file of this name exists in the node's directory, every write fails with `ENOSPC`.
pub const FULL_DISK: &str = "full-disk";

/// While a file of this name exists in the node's directory, every sync takes a second.
pub const SLOW_SYNC: &str = "slow-sync";
/// While a file of this name exists in the node's directory, no sync returns.
pub const HUNG_SYNC: &str = "hung-sync";
/// While a file of this name exists in the node's directory, no sync of an lsm-tree version file returns. lsm-tree holds the
/// lock that every access to the state needs during that sync.
pub const HUNG_VERSION_SYNC: &str = "hung-version-sync";
/// While a file of this name exists in the node's directory, no `pread` returns.
pub const HUNG_READ: &str = "hung-read";
/// While a file of this name exists in the node's directory, each sync of the `voter` marker fails with `ENOSPC`.
pub const FAILING_MARKER_SYNC: &str = "failing-marker-sync";

/// The parent of the data directory. It is unset in the test process, and in nodes without fault injection.
static NODE_DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

pub fn enable_faults(node_directory: &Path) {
    fs::create_dir_all(node_directory.join("synced")).unwrap();
    NODE_DIRECTORY.set(node_directory.canonicalize().unwrap()).unwrap();
}

/// Resets each file of a stopped node, in place, to its contents at its last sync.
pub fn discard_unsynced_writes(node_directory: &Path) {
    for path in list_files(&node_directory.join("data")) {
        let synced = fs::read(get_synced_path(node_directory, &path)).unwrap_or_default();
        if fs::read(&path).unwrap() != synced {
            fs::write(path, synced).unwrap();
        }
    }
}

/// Makes each read of `file` fail with `EIO`, wherever it is moved.
pub fn make_unreadable(node_directory: &Path, file: &Path) {
    // The link keeps the inode number from being reused.
    fs::hard_link(file, node_directory.join(format!("unreadable-{}", fs::metadata(file).unwrap().ino()))).unwrap();
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn get_synced_path(node_directory: &Path, file: &Path) -> PathBuf {
    node_directory.join("synced").join(fs::metadata(file).unwrap().ino().to_string())
}

/// Returns the node's directory if `descriptor` is in its data directory.
fn find_node_directory(descriptor: c_int) -> Option<&'static PathBuf> {
    let directory = NODE_DIRECTORY.get()?;
    fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?.starts_with(directory.join("data")).then_some(directory)
}

fn inject_error(descriptor: c_int, fault: &str, error_number: c_int) -> bool {
    let is_active = find_node_directory(descriptor).is_some_and(|directory| directory.join(fault).exists());
    if is_active {
        // SAFETY: the pointer is to this thread's `errno`.
        unsafe { *libc::__errno_location() = error_number };
    }
    is_active
}

fn block_during_fault(descriptor: c_int, fault: &str) {
    while find_node_directory(descriptor).is_some_and(|directory| directory.join(fault).exists()) {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}

fn sync_file(descriptor: c_int, system_call: libc::c_long) -> c_int {
    block_during_fault(descriptor, HUNG_SYNC);
    let path = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let is_version_name = |name: &str| name.strip_prefix('v').is_some_and(|number| number.parse::<u64>().is_ok());
    if fs::read_link(&path).is_ok_and(|target| target.file_name().and_then(OsStr::to_str).is_some_and(is_version_name))
    {
        block_during_fault(descriptor, HUNG_VERSION_SYNC);
    }
    let is_marker = fs::read_link(&path).is_ok_and(|target| target.ends_with("voter.temporary"));
    if is_marker && inject_error(descriptor, FAILING_MARKER_SYNC, libc::ENOSPC) {
        return -1;
    }
    if inject_error(descriptor, FAILING_SYNC, libc::EIO) {
        return -1;
    }
    if find_node_directory(descriptor).is_some_and(|directory| directory.join(SLOW_SYNC).exists()) {
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    if let Some(directory) = find_node_directory(descriptor).filter(|_| path.is_file()) {
        let synced_path = get_synced_path(directory, &path);
        fs::write(synced_path.with_extension("partial"), fs::read(path).unwrap()).unwrap();
        fs::rename(synced_path.with_extension("partial"), synced_path).unwrap();
    }
    // SAFETY: the call takes only a descriptor.
    unsafe { libc::syscall(system_call, descriptor) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_file(descriptor, libc::SYS_fsync)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_file(descriptor, libc::SYS_fdatasync)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, bytes: *const c_void, length: usize) -> isize {
    if inject_error(descriptor, FULL_DISK, libc::ENOSPC) {
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_write, descriptor, bytes, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    if inject_error(descriptor, FULL_DISK, libc::ENOSPC) {
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, bytes, length, offset) as isize }
}

fn inject_read_error(descriptor: c_int) -> bool {
    let metadata = NODE_DIRECTORY.get().and_then(|_| fs::metadata(format!("/proc/self/fd/{descriptor}")).ok());
    metadata.is_some_and(|metadata| inject_error(descriptor, &format!("unreadable-{}", metadata.ino()), libc::EIO))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, bytes: *mut c_void, length: usize) -> isize {
    if inject_read_error(descriptor) {
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_read, descriptor, bytes, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    block_during_fault(descriptor, HUNG_READ);
    if inject_read_error(descriptor) {
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, bytes, length, offset) as isize }
}
