//! Archives with a sector whose reads fail with `EIO`, by replacing a function of libc in this process.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;

use bucketlog_client::Archive;
use futures::TryStreamExt;
use nix::libc;

use crate::harness::{TestCluster, block_on, generate_bytes};

const UNREADABLE_OFFSETS: Range<i64> = 40_960..45_056;
static UNREADABLE_FILE: OnceLock<PathBuf> = OnceLock::new();

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut c_void, mut length: usize, offset: i64) -> isize {
    if let Some(path) = UNREADABLE_FILE.get()
        && offset < UNREADABLE_OFFSETS.end
        && fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|actual| actual == *path)
    {
        if offset >= UNREADABLE_OFFSETS.start {
            nix::errno::Errno::EIO.set();
            return -1;
        }
        length = length.min((UNREADABLE_OFFSETS.start - offset) as usize);
    }
    // SAFETY: the arguments are the caller's, and `length` has not grown.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, bytes, length, offset) as isize }
}

#[test]
fn unreadable_sector_affects_only_its_entry() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    for length in [1, 100_000, 1] {
        user.append_blob(&generate_bytes(length));
    }
    user.get_json(&["export", "archive"]);
    let archive = Archive::open(UNREADABLE_FILE.get_or_init(|| user.get_path("archive").canonicalize().unwrap()));
    let entries = archive.unwrap().scan_range(..).map_ok(|entry| entry.is_ok());
    assert_eq!(block_on(entries.try_collect()), Ok(vec![true, false, true]));
}
