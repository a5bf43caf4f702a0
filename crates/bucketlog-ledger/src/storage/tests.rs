//! Reopens a data directory after each kind of damage.

use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogReader, RaftLogStorage};

use super::*;
use crate::raft::rejoin::FileOrigin;
use crate::raft::types::{Entry, Payload, StampedCommand, Vote};
use crate::state::{Command, InvalidOwner};
use bucketlog_proof::PublicKey;

const VOTE: Vote = Vote { term: 3, candidate: 1, is_committed: true };

fn build_id(index: u64) -> LogId {
    LogId { term: 3, leader: 1, index }
}

/// Opens the storage, passes it to `use_storage`, and waits until it has closed.
async fn open_storage<T>(directory: &Path, use_storage: impl AsyncFnOnce(Storage) -> T) -> Result<T, OpenError> {
    let (monitor, mut failures) = Monitor::new(lock_directory(directory).unwrap().into());
    let result = match Storage::open(directory, NetworkId([1; 32]), 1 << 20, monitor) {
        Ok(storage) => Ok(use_storage(storage).await),
        Err(error) => Err(error),
    };
    assert!(failures.recv().await.is_none());
    result
}

/// Durably appends entries with `item_count` items of 33 bytes.
async fn append_entries(log: &mut Log, indexes: std::ops::RangeInclusive<u64>, item_count: usize) {
    let command = Arc::new(Command::CreateBuckets {
        payer: PublicKey([7; 32]),
        requests: vec![Err(InvalidOwner(PublicKey([7; 32]))); item_count],
    });
    for index in indexes {
        let entry = Entry {
            id: build_id(index),
            payload: Payload::Command(StampedCommand {
                timestamp_ms: 1,
                command: command.clone(),
                boot_clocks: Default::default(),
            }),
        };
        log.append([entry.into()], IOFlushed::noop()).await.unwrap();
        log.sync_records().await.unwrap();
    }
}

fn flush_state(storage: &Storage, applied_index: u64) {
    let store = &storage.ledger.view().store.tree;
    store.put_applied_id(build_id(applied_index));
    store.seal_memtable();
    store.flush_memtables().unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn is_corrupt<T>(result: &Result<T, OpenError>) -> bool {
    matches!(result, Err(OpenError::Store(StoreError::Corrupt(_))))
}

#[tokio::test]
async fn a_flipped_bit_is_detected_or_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let fill_storage = async |mut storage: Storage| {
        storage.log.raise_vote(VOTE).await.unwrap();
        append_entries(&mut storage.log, 1..=3, 1).await;
        flush_state(&storage, 2);
        storage.log.purge(build_id(1).into()).await.unwrap();
        storage.log.sync_records().await.unwrap();
    };
    open_storage(directory.path(), fill_storage).await.unwrap();
    let describe_storage = async |storage: Storage| (storage.log.get_bounds(), storage.applied_id);
    let expected = open_storage(directory.path(), describe_storage).await.unwrap();
    let files: Vec<_> = list_files(directory.path()).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    let mut detected_count = 0;
    for (bytes, path) in &files {
        let is_padding = |offset: &usize| bytes[offset.saturating_sub(32)..=*offset].iter().all(|byte| *byte == 0);
        for offset in (0..bytes.len()).filter(|offset| !is_padding(offset)) {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1 << (offset % 8);
            fs::write(path, flipped).unwrap();
            let result = open_storage(directory.path(), describe_storage).await;
            detected_count += usize::from(is_corrupt(&result));
            assert!(is_corrupt(&result) || result.as_ref().ok() == Some(&expected), "{path:?} at {offset}: {result:?}");
            fs::write(path, bytes).unwrap();
        }
    }
    assert!(detected_count > 100);
}

#[tokio::test]
async fn an_interrupted_write_is_dropped_and_is_no_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let segment_path = directory.path().join("raft/log/0");
    let append_entry = async |index| {
        let append = async |mut storage: Storage| {
            storage.log.mark_voter().await.unwrap();
            append_entries(&mut storage.log, index..=index, 10).await;
        };
        open_storage(directory.path(), append).await.unwrap();
        fs::read(&segment_path).unwrap()
    };
    append_entry(1).await;
    let mut synced = Vec::new();
    let append_second = async |mut storage: Storage| {
        synced = fs::read(&segment_path).unwrap();
        append_entries(&mut storage.log, 2..=2, 10).await;
    };
    open_storage(directory.path(), append_second).await.unwrap();
    let complete = fs::read(&segment_path).unwrap();
    let first_end = synced.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    let second_end = complete.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    for (length, expected_index) in [(first_end + 1, 1), (second_end - 1, 1), (second_end, 2)] {
        fs::write(&segment_path, [&synced[..first_end], &complete[first_end..length]].concat()).unwrap();
        let describe_log = async |storage: Storage| (storage.log.get_bounds().1.index, storage.has_been_voter);
        assert_eq!(open_storage(directory.path(), describe_log).await.unwrap(), (expected_index, true));
    }
}

#[tokio::test]
async fn pinned_rows_outlast_flushes_and_compactions() {
    let directory = tempfile::tempdir().unwrap();
    let check_pins = async |storage: Storage| {
        let store = &storage.ledger.view().store.tree;
        let mut pinned_stores = Vec::new();
        for index in 1..=12 {
            flush_state(&storage, index);
            pinned_stores.extend((index % 4 == 2).then(|| store.pin_rows()));
            while store.compact_tables().unwrap() {}
        }
        let read_index = |store: &tree::TreeStore| store.get_applied_id().unwrap().index;
        assert_eq!(pinned_stores.iter().chain([store]).map(read_index).collect::<Vec<_>>(), [2, 6, 10, 12]);
    };
    open_storage(directory.path(), check_pins).await.unwrap();
}

#[tokio::test]
async fn segments_are_purged_and_a_missing_one_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let fill_storage = async |mut storage: Storage| {
        storage.log.raise_vote(VOTE).await.unwrap();
        storage.log.mark_voter().await.unwrap();
        // Three entries fill a segment.
        append_entries(&mut storage.log, 1..=10, 400_000).await;
        storage.log.truncate_after(Some(build_id(8).into())).await.unwrap();
        flush_state(&storage, 4);
        storage.log.purge(build_id(4).into()).await.unwrap();
        append_entries(&mut storage.log, 9..=9, 1).await;
    };
    open_storage(directory.path(), fill_storage).await.unwrap();
    let log_path = directory.path().join("raft/log");
    assert_eq!(files::list_numbered_files(&log_path).unwrap(), [1, 2, 3]);
    let describe_log = async |storage: Storage| (storage.log.get_bounds(), storage.has_been_voter);
    for name in ["1", "2", "3"] {
        fs::rename(log_path.join(name), log_path.join("removed")).unwrap();
        assert!(is_corrupt(&open_storage(directory.path(), describe_log).await), "segment {name}");
        fs::rename(log_path.join("removed"), log_path.join(name)).unwrap();
    }
    let ((bounds, last_id), has_been_voter) = open_storage(directory.path(), describe_log).await.unwrap();
    assert_eq!((bounds.vote, bounds.purged, last_id, has_been_voter), (VOTE, build_id(4), build_id(9), true));
}

#[tokio::test]
async fn a_log_with_the_largest_index_is_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let purge_log = async |mut storage: Storage| {
        storage.log.purge(build_id(u64::MAX).into()).await.unwrap();
        storage.log.sync_records().await.unwrap();
    };
    open_storage(directory.path(), purge_log).await.unwrap();
    assert!(is_corrupt(&open_storage(directory.path(), async |_| ()).await));
}

#[tokio::test]
async fn archived_entries_are_replicated_until_they_are_purged_or_the_log_is_reopened() {
    let directory = tempfile::tempdir().unwrap();
    let list_indexes = async |log: &mut Log, first_index| {
        let mut indexes: Vec<u64> = Vec::new();
        while let entries = log.limited_get_log_entries(first_index + indexes.len() as u64, 21).await.unwrap()
            && !entries.is_empty()
        {
            indexes.extend(entries.iter().map(|entry| entry.log_id.index));
        }
        indexes
    };
    let archive_entries = async |mut storage: Storage| {
        append_entries(&mut storage.log, 1..=20, 8000).await;
        flush_state(&storage, 18);
        let log = &mut storage.log;
        [7, 15].into_iter().for_each(|index| log.archive_entries(index).unwrap());
        assert_eq!(log.get_bounds().0.purged, build_id(15));
        assert_eq!(list_indexes(log, 2).await, Vec::from_iter(2..=20));
        assert_eq!([0, 3 << 20, 1 << 30].map(|byte_count| log.archive.find_purge_index(byte_count)), [15, 4, 0]);
        log.purge(build_id(7).into()).await.unwrap();
        assert!(list_indexes(log, 7).await.is_empty());
        assert_eq!(list_indexes(log, 8).await, Vec::from_iter(8..=20));
        log.sync_records().await.unwrap();
    };
    open_storage(directory.path(), archive_entries).await.unwrap();
    let get_purged_id = async |storage: Storage| storage.log.get_bounds().0.purged;
    assert_eq!(open_storage(directory.path(), get_purged_id).await.unwrap(), build_id(15));
}

#[tokio::test]
async fn a_log_that_lacks_the_last_entry_of_an_installed_snapshot_continues_after_it() {
    for (term, index) in [(2, 6), (3, 6), (4, 6), (2, 2), (4, 2)] {
        let (directory, applied_id) = (tempfile::tempdir().unwrap(), LogId { term, leader: 1, index });
        let install_snapshot = async |mut storage: Storage| {
            append_entries(&mut storage.log, 1..=3, 1).await;
            let store = &storage.ledger.view().store.tree;
            store.put_applied_id(applied_id);
            store.seal_memtable();
            store.flush_memtables().unwrap();
        };
        open_storage(directory.path(), install_snapshot).await.unwrap();
        let (bounds, last_id) = open_storage(directory.path(), async |storage| storage.log.get_bounds()).await.unwrap();
        assert_eq!((bounds.purged, bounds.last_index, last_id), (applied_id, index, applied_id));
    }
}

#[tokio::test]
async fn voter_without_any_segment_is_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    open_storage(directory.path(), async |storage: Storage| storage.log.mark_voter().await.unwrap()).await.unwrap();
    fs::remove_file(directory.path().join("raft/log/0")).unwrap();
    assert!(is_corrupt(&open_storage(directory.path(), async |_: Storage| ()).await));
}

#[tokio::test]
async fn a_missing_newest_segment_is_detected_after_an_interrupted_rotation() {
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("raft/log");
    let fill_segment = async |mut storage: Storage| {
        storage.log.mark_voter().await.unwrap();
        append_entries(&mut storage.log, 1..=3, 400_000).await;
    };
    open_storage(directory.path(), fill_segment).await.unwrap();
    // A crash after segment 1 was created, and before segment 0 was sealed, leaves this header.
    edit_header(&log_path.join("0"), |(_, _, _, is_sealed, _)| assert!(std::mem::take(is_sealed)));

    let append_entry = async |mut storage: Storage| append_entries(&mut storage.log, 4..=4, 1).await;
    open_storage(directory.path(), append_entry).await.unwrap();
    fs::remove_file(log_path.join("1")).unwrap();
    assert!(is_corrupt(&open_storage(directory.path(), async |_: Storage| ()).await));
}

#[tokio::test]
async fn an_opened_log_has_a_version_that_releases_with_earlier_rules_refuse() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("raft/log/0");
    open_storage(directory.path(), async |_: Storage| ()).await.unwrap();
    edit_header(&path, |(version, ..)| *version = 2);
    open_storage(directory.path(), async |_: Storage| ()).await.unwrap();
    edit_header(&path, |(version, ..)| assert!(*version >= crate::state::RulesVersion::LATEST as u32));
}

async fn get_origin(directory: &Path) -> FileOrigin {
    open_storage(directory, async |storage: Storage| storage.log.commits.get_commits().origin).await.unwrap()
}

/// The entries' timestamp of 1 ms precedes the creation of every file, as in a copy.
#[tokio::test]
async fn log_that_is_newer_than_its_entries_is_a_copy_only_without_a_commit_file() {
    let directory = tempfile::tempdir().unwrap();
    let fill_log = async |mut storage: Storage| append_entries(&mut storage.log, 1..=3, 1).await;
    open_storage(directory.path(), fill_log).await.unwrap();
    assert_eq!(get_origin(directory.path()).await, FileOrigin::Original);
    fs::remove_file(directory.path().join("raft/log/committed")).unwrap();
    for _ in 0..2 {
        assert_eq!(get_origin(directory.path()).await, FileOrigin::Copied);
    }
}

#[tokio::test]
async fn log_of_an_earlier_release_beside_a_commit_file_is_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let commit_entry =
        async |storage: Storage| storage.log.commits.update_commits(|commits| commits.own_id = build_id(1));
    open_storage(directory.path(), commit_entry).await.unwrap().unwrap();
    edit_header(&directory.path().join("raft/log/0"), |(version, ..)| *version = 4);
    assert_eq!(get_origin(directory.path()).await, FileOrigin::Copied);
}

#[tokio::test]
async fn log_is_a_copy_with_an_earlier_timestamp_but_not_with_a_torn_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("raft/log/timestamp");
    let renew_timestamp = async |storage: Storage| {
        let log_directory = &storage.log.directory;
        log_directory.renew_timestamp().unwrap();
        let earlier_bytes = fs::read(&path).unwrap();
        assert!(!earlier_bytes.is_empty());
        // File times advance in steps.
        while fs::read(&path).unwrap() == earlier_bytes {
            log_directory.renew_timestamp().unwrap();
        }
        earlier_bytes
    };
    let earlier_bytes = open_storage(directory.path(), renew_timestamp).await.unwrap();
    // A power loss can leave a part of the contents, or zeros.
    let bytes = fs::read(&path).unwrap();
    for contents in [&bytes[..], &[], &bytes[..bytes.len() - 1], &vec![0; bytes.len()]] {
        fs::write(&path, contents).unwrap();
        assert_eq!(get_origin(directory.path()).await, FileOrigin::Original);
    }
    fs::write(&path, earlier_bytes).unwrap();
    assert_eq!(get_origin(directory.path()).await, FileOrigin::Copied);
}

#[tokio::test]
async fn log_is_a_copy_with_an_empty_timestamp_that_has_an_earlier_modification_time() {
    let directory = tempfile::tempdir().unwrap();
    let renew_timestamp = async |storage: Storage| storage.log.directory.renew_timestamp().unwrap();
    open_storage(directory.path(), renew_timestamp).await.unwrap();
    let file = File::create(directory.path().join("raft/log/timestamp")).unwrap();
    file.set_modified(file.metadata().unwrap().created().unwrap() - std::time::Duration::from_secs(1)).unwrap();
    assert_eq!(get_origin(directory.path()).await, FileOrigin::Copied);
}

/// An expected failure. See `journal/bugs/stale-timestamp-block-stops-ledger.md`.
#[tokio::test]
#[should_panic(expected = "a stale block counts as a copy")]
async fn log_is_original_with_a_stale_block_in_its_timestamp() {
    let directory = tempfile::tempdir().unwrap();
    let renew_timestamp = async |storage: Storage| storage.log.directory.renew_timestamp().unwrap();
    open_storage(directory.path(), renew_timestamp).await.unwrap();
    let (path, mut stale_bytes) = (directory.path().join("raft/log/timestamp"), Vec::new());
    let modification_time = path.metadata().unwrap().modified().unwrap();
    files::append_frame(&mut stale_bytes, &Some(1u128));
    fs::write(&path, stale_bytes).unwrap();
    File::options().write(true).open(path).unwrap().set_modified(modification_time).unwrap();
    assert_eq!(get_origin(directory.path()).await, FileOrigin::Original, "a stale block counts as a copy");
}

#[tokio::test]
async fn marker_is_original_after_its_creation_was_interrupted() {
    let directory = tempfile::tempdir().unwrap();
    let temporary_path = directory.path().join("raft/log/voter.temporary");
    let mark_voter = async |storage: Storage| {
        let creation_time = File::create(&temporary_path).unwrap().metadata().unwrap().modified().unwrap();
        // File times advance in steps.
        while tempfile::tempfile().unwrap().metadata().unwrap().modified().unwrap() <= creation_time {}
        storage.log.mark_voter().await.unwrap();
    };
    open_storage(directory.path(), mark_voter).await.unwrap();
    assert_eq!(get_origin(directory.path()).await, FileOrigin::Original);
}

/// The fields of a segment's header. The fourth is `is_sealed`.
type HeaderFields = (u32, NetworkId, u64, bool, Option<[u8; 32]>);

fn edit_header(path: &Path, edit_fields: impl FnOnce(&mut HeaderFields)) {
    let (mut bytes, mut header) = (fs::read(path).unwrap(), Vec::new());
    let (mut fields, _) = files::read_frame(&bytes).unwrap();
    edit_fields(&mut fields);
    files::append_frame(&mut header, &fields);
    bytes[..header.len()].copy_from_slice(&header);
    fs::write(path, bytes).unwrap();
}
