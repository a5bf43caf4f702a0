//! Archives whose reads or opens fail with `EIO`, by replacing functions of libc in this process.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, Ordering};

use bucketlog_client::Archive;
use bucketlog_vault::Keys;
use futures::TryStreamExt;
use nix::libc;

use crate::harness::{Owner, TestCluster, block_on, generate_bytes};
use crate::migration_sdk::create_client;

const UNREADABLE_OFFSETS: Range<i64> = 40_960..45_056;
static UNREADABLE_FILE: OnceLock<PathBuf> = OnceLock::new();
static UNOPENABLE_FILE: OnceLock<PathBuf> = OnceLock::new();
/// The number of opens of `UNOPENABLE_FILE` that precede the only one that fails.
static REMAINING_OPEN_COUNT: AtomicI32 = AtomicI32::new(-1);

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the caller passes a null-terminated `path`.
    let bytes = unsafe { CStr::from_ptr(path) }.to_bytes();
    if UNOPENABLE_FILE.get().is_some_and(|expected| expected.as_os_str().as_encoded_bytes() == bytes)
        && REMAINING_OPEN_COUNT.fetch_sub(1, Ordering::SeqCst) == 0
    {
        nix::errno::Errno::EIO.set();
        return -1;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_openat, libc::AT_FDCWD, path, flags, mode) as c_int }
}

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

#[test]
fn failed_open_does_not_let_an_export_replace_the_archive_of_a_replaced_bucket() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    let path = UNOPENABLE_FILE.get_or_init(|| user.get_path("archive"));
    let (expected, keys) = (fs::read(path).unwrap(), Keys::derive(&phrase.parse().unwrap()));
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 1).await.unwrap();
        for open_count in 0.. {
            REMAINING_OPEN_COUNT.store(open_count, Ordering::SeqCst);
            let result = bucket.export_archive(path, Default::default(), |_| ()).await;
            let has_failed_open = REMAINING_OPEN_COUNT.swap(-1, Ordering::SeqCst) < 0;
            assert!(result.is_err() && fs::read(path).unwrap() == expected, "open_count {open_count}");
            if !has_failed_open {
                assert_ne!(open_count, 0);
                break;
            }
        }
    });
}
