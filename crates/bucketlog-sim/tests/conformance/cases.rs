//! One case for each statement of the contract.

use std::ops::Range;
use std::time::{Duration, Instant};

use bucketlog_proof::mmr::prove_inclusion;
use bucketlog_proof::{BucketId, Digest, Entry, EntryKind};
use bucketlog_protocol::storage::{BucketInfo, NewEntries, Role, StoredEntry, StoredRun};
use bucketlog_protocol::{LogReader, Storage};

use crate::log::Log;
use crate::subjects::Subject;

#[track_caller]
fn wait_until<S: Subject>(subject: &mut S, is_done: impl Fn(&S::Storage) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_done(subject.get_storage()) {
        assert!(Instant::now() < deadline, "the condition did not hold within 120 s");
        subject.make_progress();
    }
}

fn sync_log(subject: &mut impl Subject, log: &Log) {
    subject.get_storage().request_sync(log.sequence);
    wait_until(subject, |storage| storage.get_durable_sequence() >= log.sequence);
}

/// Calls `check_reads` before any sync, after a sync and background work, and after a power loss.
fn check_at_each_stage<S: Subject>(subject: &mut S, check_reads: impl Fn(&S::Storage)) {
    check_reads(subject.get_storage());
    // A later record's sync covers the writes that return no sequence number.
    let later_log = Log::create(subject.get_storage(), 1000);
    sync_log(subject, &later_log);
    check_reads(subject.get_storage());
    subject.lose_power(0);
    check_reads(subject.get_storage());
}

fn read_all(storage: &impl LogReader, bucket: &BucketId, sequences: Range<u64>) -> Vec<StoredEntry> {
    let mut entries = Vec::new();
    while let start = sequences.start + entries.len() as u64
        && start < sequences.end
    {
        let page = storage.read_entries(bucket, start..sequences.end, usize::MAX).unwrap();
        assert!(!page.is_empty());
        entries.extend(page);
    }
    entries
}

/// Returns a subject with a log of blobs of `lengths`, in one round.
fn create_log<S: Subject>(lengths: &[usize]) -> (S, Log) {
    let mut subject = S::create(0);
    let mut log = Log::create(subject.get_storage(), 0);
    if !lengths.is_empty() {
        log.save(subject.get_storage(), log.build_blobs(lengths));
    }
    (subject, log)
}

fn to_stored(entry: &Entry, byte_offset: u64, deleted_by: Option<u64>) -> StoredEntry {
    let blob = if deleted_by.is_some() { Default::default() } else { entry.blob.clone() };
    StoredEntry { byte_offset, entry: Entry { blob, ..entry.clone() }, deleted_by }
}

#[track_caller]
fn check_proofs(storage: &impl LogReader, log: &Log, sequences: impl IntoIterator<Item = u64>) {
    for sequence in sequences {
        let size = log.entries.len() as u64;
        let expected = prove_inclusion(sequence, size, |node| log.nodes.get(&node).copied().ok_or(node)).unwrap();
        assert_eq!(prove_inclusion(sequence, size, |node| storage.get_node(&log.id, node)).unwrap(), expected);
    }
}

pub fn unknown_bucket_has_no_state<S: Subject>() {
    let ((mut subject, log), other) = (create_log::<S>(&[]), BucketId([1; 32]));
    check_at_each_stage(&mut subject, |storage| {
        log.check_state(storage);
        assert_eq!((storage.load_bucket(&other).unwrap(), storage.get_checkpoint(&other).unwrap()), (None, None));
        assert_eq!(storage.find_entry(&other, &Digest([0; 32])).unwrap(), None);
        assert_eq!(storage.list_runs(&other, 0..10).unwrap(), []);
    });
}

pub fn staged_entries_join_the_log_with_their_checkpoint<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[10, 0]);
    let storage = subject.get_storage();
    let (_, losing_entries) = log.vote(storage, log.build_blobs(&[7]));
    let (staged, entries) = log.vote(storage, log.build_blobs(&[20, 30, 40]));
    log.check_state(storage);
    assert_eq!(storage.read_staged(staged).unwrap(), entries);
    assert_eq!(storage.find_entry(&log.id, &entries[0].entry.header.id()).unwrap(), None);
    log.append(storage, NewEntries::Staged(staged, &entries), true);
    check_at_each_stage(&mut subject, |storage| {
        log.check_state(storage);
        for (sequence, (entry, byte_offset)) in (0..).zip(log.entries.iter().zip([0, 10, 10, 30, 60])) {
            assert_eq!(read_all(storage, &log.id, sequence..sequence + 1), [to_stored(entry, byte_offset, None)]);
            assert_eq!(storage.get_byte_offset(&log.id, sequence).unwrap(), byte_offset);
            assert_eq!(storage.find_entry(&log.id, &entry.header.id()).unwrap(), Some(sequence));
        }
        assert_eq!(storage.find_entry(&log.id, &losing_entries[0].entry.header.id()).unwrap(), None);
        log.nodes.iter().for_each(|(node, hash)| assert_eq!(storage.get_node(&log.id, *node).unwrap(), *hash));
    });
}

pub fn read_stops_once_its_blobs_reach_the_limit<S: Subject>() {
    let (mut subject, log) = create_log::<S>(&[100; 5]);
    check_at_each_stage(&mut subject, |storage| {
        for (max_bytes, max_count) in [(0, 1), (100, 1), (101, 2), (usize::MAX, 4)] {
            let entries = storage.read_entries(&log.id, 1..5, max_bytes).unwrap();
            assert!((1..=max_count).contains(&entries.len()), "{} entries for max_bytes {max_bytes}", entries.len());
            assert!(entries.iter().map(|stored| &stored.entry).eq(&log.entries[1..=entries.len()]));
        }
    });
}

pub fn copied_entries_precede_their_checkpoint<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[5]);
    // The last blob's delete entry is beyond the log.
    let (mut entries, mut deleted_by) = (log.build_blobs(&[10; 70]), vec![None; 70]);
    (entries[69].blob, deleted_by[69]) = (Default::default(), Some(100));
    log.append(
        subject.get_storage(),
        NewEntries::Copied { entries: &entries, deleted_by: &deleted_by, hashes: &[] },
        false,
    );
    check_at_each_stage(&mut subject, |storage| {
        log.check_state(storage);
        let expected = (0..70).map(|index| to_stored(&entries[index], 5 + 10 * index as u64, deleted_by[index]));
        assert_eq!(read_all(storage, &log.id, 1..71), Vec::from_iter(expected));
        check_proofs(storage, &log, 0..71);
    });
    assert_eq!(log.state.checkpoint.size, 1);
    log.append(subject.get_storage(), NewEntries::None, true);
    log.check_state(subject.get_storage());
}

pub fn delete_entry_releases_only_earlier_blobs<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[1, 2, 4]);
    log.save(subject.get_storage(), vec![log.build_deletion(1..2)]);
    // It covers a deleted blob, a live one, a delete entry, itself and a later blob.
    log.save(subject.get_storage(), vec![log.build_deletion(1..10)]);
    log.save(subject.get_storage(), log.build_blobs(&[8]));
    check_at_each_stage(&mut subject, |storage| {
        let deleted_by = [None, Some(3), Some(4), None, None, None];
        assert_eq!(storage.list_deleting_sequences(&log.id, 0..6).unwrap(), deleted_by);
        assert_eq!(storage.list_live_blobs(&log.id, 0..6).unwrap(), [true, false, false, false, false, true]);
        assert_eq!([0..6, 1..5].map(|sequences| storage.count_live_bytes(&log.id, sequences).unwrap()), [9, 0]);
        for (sequence, stored) in read_all(storage, &log.id, 0..6).into_iter().enumerate() {
            let (entry, byte_offset) = (&log.entries[sequence], log.build_run(sequence as u64..6).0.byte_count);
            assert_eq!(stored, to_stored(entry, byte_offset, deleted_by[sequence]));
            assert_eq!(storage.find_entry(&log.id, &entry.header.id()).unwrap(), Some(sequence as u64));
        }
    });
}

pub fn only_a_later_write_time_is_newer_than_the_log<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[]);
    for time_us in [50, 40] {
        log.save(subject.get_storage(), vec![log.build_entry(EntryKind::Blob, time_us, "saved")]);
    }
    check_at_each_stage(&mut subject, |storage| {
        let is_newer =
            |time_us| storage.is_newer_than_log(&log.build_entry(EntryKind::Blob, time_us, "new").header).unwrap();
        assert_eq!([40, 45, 50, 51].map(is_newer), [false, false, false, true]);
    });
}

pub fn run_replaces_entries_and_keeps_the_proofs_of_the_others<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[10; 20]);
    log.save(subject.get_storage(), vec![log.build_deletion(3..17)]);
    log.save(subject.get_storage(), log.build_blobs(&[1, 1]));
    // The second run covers the first.
    let runs = [(5..9, 21), (3..17, 22)].map(|(sequences, collapsed_by)| (log.build_run(sequences), collapsed_by));
    for ((start, run), collapsed_by) in &runs {
        subject.get_storage().collapse_run(&log.id, start, run, *collapsed_by).unwrap();
    }
    check_at_each_stage(&mut subject, |storage| {
        log.check_state(storage);
        let expected = [StoredRun { bounds: runs[1].0.1.bounds.clone(), collapsed_by: 22 }];
        for (sequences, count) in [(0..23, 1), (16..17, 1), (0..3, 0), (17..23, 0)] {
            assert_eq!(storage.list_runs(&log.id, sequences).unwrap(), expected[..count]);
        }
        let collapsed = StoredEntry { byte_offset: 30, entry: Entry::for_collapsed(log.id), deleted_by: Some(22) };
        assert_eq!(read_all(storage, &log.id, 3..17), vec![collapsed; 14]);
        assert_eq!(read_all(storage, &log.id, 17..18), [to_stored(&log.entries[17], 170, None)]);
        assert_eq!(storage.list_deleting_sequences(&log.id, 2..4).unwrap(), [None, Some(22)]);
        assert_eq!(storage.count_live_bytes(&log.id, 0..20).unwrap(), 60);
        assert_eq!(storage.find_entry(&log.id, &log.entries[4].header.id()).unwrap(), None);
        check_proofs(storage, &log, (0..3).chain(17..23));
    });
}

pub fn run_extends_a_log_that_ends_inside_it<S: Subject>() {
    for run_start in [2, 4] {
        let (mut subject, mut log) = create_log::<S>(&[10; 4]);
        log.build_blobs(&[10; 9]).iter().for_each(|entry| log.add_entry(entry));
        let (start, run) = log.build_run(run_start..13);
        subject.get_storage().collapse_run(&log.id, &start, &run, 14).unwrap();
        log.check_state(subject.get_storage());
        let entries = &log.build_blobs(&[1, 1]);
        log.append(subject.get_storage(), NewEntries::Copied { entries, deleted_by: &[None; 2], hashes: &[] }, true);
        check_at_each_stage(&mut subject, |storage| {
            log.check_state(storage);
            let bounds = log.build_run(4..13).1.bounds;
            assert_eq!(storage.list_runs(&log.id, 0..15).unwrap(), [StoredRun { bounds, collapsed_by: 14 }]);
            assert_eq!(read_all(storage, &log.id, 3..4), [to_stored(&log.entries[3], 30, None)]);
            check_proofs(storage, &log, [0, 1, 13, 14]);
        });
    }
}

pub fn deleted_log_is_empty_and_can_be_filled_again<S: Subject>() {
    let (mut subject, mut old_log) = create_log::<S>(&[10; 3]);
    old_log.vote(subject.get_storage(), old_log.build_blobs(&[1]));
    let mut log = Log::from_info(BucketInfo { role: Role::Retired, ..old_log.state.info.clone() });
    subject.get_storage().delete_log(&log.state.info).unwrap();
    log.check_state(subject.get_storage());
    log.save(subject.get_storage(), vec![old_log.entries[1].clone()]);
    check_at_each_stage(&mut subject, |storage| {
        log.check_state(storage);
        let find_entry = |index: usize| storage.find_entry(&log.id, &old_log.entries[index].header.id()).unwrap();
        assert_eq!([0, 1, 2].map(find_entry), [None, Some(0), None]);
        assert_eq!(read_all(storage, &log.id, 0..1), [to_stored(&old_log.entries[1], 0, None)]);
    });
}

pub fn power_loss_keeps_a_prefix_of_all_buckets_with_every_durable_record<S: Subject>() {
    for seed in 0..24 {
        let mut subject = S::create(seed);
        let mut logs = [0, 1].map(|index| Log::create(subject.get_storage(), index));
        let mut history = Vec::new();
        for step in 0..12 {
            let (log, previous_sequence) = (&mut logs[step % 2], history.last().map_or(0, |(sequence, _)| *sequence));
            let entries = &log.build_blobs(&[700, 300]);
            log.append(
                subject.get_storage(),
                NewEntries::Copied { entries, deleted_by: &[None; 2], hashes: &[] },
                true,
            );
            assert!(log.sequence > previous_sequence);
            if step == 3 {
                sync_log(&mut subject, log);
            }
            history.push((log.sequence, logs.each_ref().map(|log| log.state.clone())));
        }
        let durable_sequence = subject.get_storage().get_durable_sequence();
        subject.lose_power(seed);
        let storage = subject.get_storage();
        let states = logs.each_ref().map(|log| storage.load_bucket(&log.id).unwrap().unwrap());
        let durable_index = history.iter().rposition(|(sequence, _)| *sequence <= durable_sequence).unwrap();
        assert!(history[durable_index..].iter().any(|(_, expected)| *expected == states), "seed {seed}");
        for (log, state) in logs.iter().zip(states) {
            let entries = read_all(storage, &log.id, 0..state.checkpoint.size);
            assert!(entries.iter().map(|stored| &stored.entry).eq(&log.entries[..entries.len()]));
        }
    }
}

pub fn staged_entries_outlast_a_power_loss_while_a_vote_refers_to_them<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[50_000]);
    log.save(subject.get_storage(), vec![log.build_deletion(0..1)]);
    let (staged, entries) = log.vote(subject.get_storage(), log.build_blobs(&[100, 0]));
    check_at_each_stage(&mut subject, |storage| {
        log.check_state(storage);
        assert_eq!(storage.read_staged(staged).unwrap(), entries);
    });
    log.append(subject.get_storage(), NewEntries::Staged(staged, &entries), true);
    assert_eq!(read_all(subject.get_storage(), &log.id, 2..3)[0].entry, entries[0].entry);
}

pub fn full_disk_has_no_capacity<S: Subject>() {
    let (mut subject, mut log) = create_log::<S>(&[10]);
    let list_flags = |storage: &S::Storage| {
        let capacities = [storage.has_capacity(), storage.has_copy_capacity(), storage.has_free_space()];
        [capacities, [storage.has_reserve(), storage.has_rewrite_reserve(), storage.has_deletion_reserve()]]
    };
    let (staged, entries) = log.vote(subject.get_storage(), log.build_blobs(&[10]));
    subject.set_full(true);
    wait_until(&mut subject, |storage| list_flags(storage) == [[false; 3]; 2]);
    // A round that has a vote still completes.
    log.append(subject.get_storage(), NewEntries::Staged(staged, &entries), true);
    sync_log(&mut subject, &log);
    subject.set_full(false);
    wait_until(&mut subject, |storage| list_flags(storage) == [[true; 3]; 2]);
}
