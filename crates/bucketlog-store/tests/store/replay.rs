//! Replaying the journal gives the running store's state, after any damage, repair, collapse and compaction.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bucketlog_protocol::LogReader;
use bucketlog_store::Store;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::disk::{TestDisk, flip_bit, remove_parity, wait_until};
use crate::model::ModelBucket;
use crate::random_operations::run_seeds;
use crate::read_faults::ReadFault;
use crate::replay_model::Primary;
use crate::runs::apply_random_step;

const HEADER_BYTES: usize = 16;
const ENTRY_KIND: u8 = 3;
const UPDATE_KIND: u8 = 4;
const PACK_KIND: u8 = 12;
const REFERENCE_KIND: u8 = 13;
const RUN_KIND: u8 = 14;

impl Primary {
    /// Lists the file and the offsets of each of the bucket's records of `kind`. Their bodies start with its ID.
    fn list_records(&self, kind: u8) -> Vec<(PathBuf, Range<usize>)> {
        let mut records = Vec::new();
        for path in self.disk.list_segments() {
            let bytes = fs::read(&path).unwrap();
            for (offset, window) in bytes.windows(HEADER_BYTES + 32).enumerate() {
                let length = u32::from_le_bytes(*window.first_chunk().unwrap()) as usize % (1 << 28);
                let end = offset + HEADER_BYTES + length;
                if window[3] >> 4 == kind && window[HEADER_BYTES..] == self.bucket.id.0 && end <= bytes.len() {
                    records.push((path.clone(), offset..end));
                }
            }
        }
        records
    }

    fn save_blobs(&mut self, count: usize, length: usize) {
        self.bucket.save_dated(&mut self.store, self.bucket.build_entries(&vec![length; count])).unwrap();
    }

    fn collapse_blobs(&mut self, sequences: Range<u64>) {
        self.bucket.save_dated(&mut self.store, vec![self.bucket.build_deletion(sequences)]).unwrap();
        assert!(self.bucket.vote_collapse(&mut self.store).unwrap());
        self.bucket.commit_with_runs(&mut self.store).unwrap();
    }

    /// Makes compaction rewrite the current segment, by saving and deleting blobs of 1 MiB in another bucket.
    fn compact_last_segment(&mut self, blob_count: usize) {
        let mut filler = ModelBucket::new(self.store.get_statistics().bucket_count as u32);
        filler.save(&mut self.store, &vec![1 << 20; blob_count]);
        filler.delete(&mut self.store, 0..blob_count as u64).unwrap();
        self.store.compact_journal().unwrap();
    }

    /// Returns a store without `dispute_retention` that has a reference in its first segment, and its pack in the last.
    fn with_pack() -> Self {
        let mut disk = TestDisk::without_flushes();
        (disk.config.dispute_retention, disk.config.replay_bytes) = (Duration::ZERO, 8 << 20);
        let mut primary = Self::new(disk);
        for _ in 0..8 {
            primary.bucket.save(&mut primary.store, &[100; 8]);
            primary.store.seal_anchor().unwrap();
        }
        primary.bucket.delete(&mut primary.store, 0..64).unwrap();
        // This blob keeps the segment from being compacted again.
        ModelBucket::new(1).save(&mut primary.store, &[1 << 20]);
        primary.compact_last_segment(2);
        primary.store.sync_journal().unwrap();
        primary
    }
}

fn invert_bytes(path: &Path, offsets: Range<usize>) {
    let bytes = fs::read(path).unwrap();
    let inverted = Vec::from_iter(bytes[offsets.start..offsets.end.min(bytes.len())].iter().map(|byte| !byte));
    remove_parity(path);
    fs::File::options().write(true).open(path).unwrap().write_all_at(&inverted, offsets.start as u64).unwrap();
}

fn damage_random_record(primary: &Primary, random: &mut StdRng) {
    let kind = *[ENTRY_KIND, UPDATE_KIND, UPDATE_KIND, PACK_KIND, REFERENCE_KIND, RUN_KIND].choose(random).unwrap();
    let records = primary.list_records(kind);
    let Some((path, record)) = records.choose(random) else { return };
    let start = random.random_range(record.clone());
    let offsets = start..start + [2, 2, 8, 600].choose(random).unwrap();
    println!(
        "{:?}: damaging {offsets:?} of {path:?}, in a record of kind {kind} at {record:?}",
        std::thread::current().id()
    );
    invert_bytes(path, offsets);
}

/// Fails reads during a scrub, a compaction and a start.
fn inject_read_errors(primary: &mut Primary, random: &mut StdRng) {
    let start = 4096 * random.random_range(0..12);
    let end = if random.random() { start + 4096 } else { u64::MAX };
    let fault = ReadFault::new(&primary.disk.get_path("journal"), start..end);
    primary.store.scrub_entries(&mut Default::default(), u64::MAX).unwrap();
    primary.store.compact_journal().ok();
    assert!(primary.store.get_failure().is_none());
    primary.store.close();
    drop((Store::open(primary.disk.config.clone()), fault));
    primary.reopen_store(false);
    assert!(!primary.store.has_lost_state());
}

/// Returns the number of losses from which the bucket has recovered.
fn run_seed(seed: u64, has_footers: bool) -> usize {
    println!("{:?}: seed {seed}", std::thread::current().id());
    let (mut random, mut disk) = (StdRng::seed_from_u64(seed), TestDisk::new());
    (disk.config.min_deleted_bytes, disk.config.min_garbage_bytes) = (16 << 10, 16 << 10);
    disk.config.memtable_bytes = *[8 << 10, 64 << 10, 1 << 30].choose(&mut random).unwrap();
    if random.random() {
        disk.config.dispute_retention = Duration::ZERO;
    }
    let mut primary = Primary::new(disk);
    for _ in 0..12 {
        for _ in 0..random.random_range(20..150) {
            apply_random_step(&mut primary.store, &mut primary.bucket, &mut random, 1).unwrap();
            if has_footers && random.random_bool(0.02) {
                primary.store.write_footers().unwrap();
            }
        }
        match random.random_range(0..12) {
            0..6 => {
                primary.store.close();
                damage_random_record(&primary, &mut random);
                primary.reopen_store(random.random_bool(0.3));
                primary.repair_store();
            }
            6..9 => inject_read_errors(&mut primary, &mut random),
            9 => primary.replace_log(),
            _ => (),
        }
        primary.verify_replay(random.random());
    }
    primary.verify_replay(true);
    primary.loss_count
}

#[test]
fn replay_matches_the_running_store_under_damage_read_errors_compaction_and_rebuilds() {
    assert!(run_seeds(|seed| run_seed(seed, false)).into_iter().sum::<usize>() > 10, "too little was lost");
}

/// Only some records have footers, so losses and restorations meet.
#[test]
fn replay_matches_the_running_store_with_footers() {
    assert!(run_seeds(|seed| run_seed(seed, true)).into_iter().sum::<usize>() > 0, "nothing was lost");
}

#[test]
fn later_run_does_not_revive_the_updates_after_a_lost_one() {
    let mut primary = Primary::new(TestDisk::without_flushes());
    primary.bucket.set_incarnation(&mut primary.store, 1).unwrap();
    primary.save_blobs(40, 100);
    primary.save_blobs(20, 1000);
    let mut filler = ModelBucket::new(9);
    filler.save(&mut primary.store, &[1 << 20; 2]);
    primary.store.close();
    primary.disk.damage_pattern(&primary.bucket.checkpoints[0].signatures[0].signature.0);
    primary.reopen_store(false);
    primary.recover_bucket();
    assert_eq!(primary.loss_count, 1);
    primary.collapse_blobs(0..40);
    filler.delete(&mut primary.store, 0..2).unwrap();
    primary.store.compact_journal().unwrap();
    primary.verify_replay(false);
}

#[test]
fn repaired_damage_across_two_entries_is_no_loss_at_a_rebuild() {
    let mut primary = Primary::new(TestDisk::without_flushes());
    primary.save_blobs(40, 50_000);
    primary.reopen_store(false);
    let (path, record) = primary.list_records(ENTRY_KIND).remove(1);
    invert_bytes(&path, record.start - 2000..record.start + 2096);
    primary.repair_store();
    assert_eq!((primary.store.get_statistics().damaged_entry_count, primary.loss_count), (2, 0));
    primary.verify_replay(true);
    // Compaction removes the update that locates the entries.
    primary.collapse_blobs(0..40);
    primary.store.compact_journal().unwrap();
    primary.verify_replay(true);
}

#[test]
fn scrub_reports_a_damaged_old_update_before_a_rebuild_does() {
    let mut primary = Primary::new(TestDisk::without_flushes());
    (0..3).for_each(|_| primary.save_blobs(2, 100));
    primary.reopen_store(false);
    primary.disk.damage_pattern(&primary.bucket.checkpoints[1].signatures[0].signature.0);
    for _ in 0..2 {
        primary.repair_store();
        assert_eq!(primary.loss_count, 1);
    }
    primary.verify_replay(true);
}

#[test]
fn lost_run_is_restored_from_its_collapse_entry() {
    let mut primary = Primary::new(TestDisk::without_flushes());
    primary.save_blobs(80, 100);
    primary.collapse_blobs(10..70);
    primary.compact_last_segment(2);
    let expected = primary.store.list_runs(&primary.bucket.id, 0..80).unwrap();
    primary.store.close();
    let (path, record) = primary.list_records(RUN_KIND).remove(0);
    invert_bytes(&path, record.start + 80..record.start + 88);
    primary.reopen_store(false);
    assert_eq!(primary.store.list_runs(&primary.bucket.id, 0..80).unwrap(), expected);
    primary.recover_bucket();
    primary.verify_replay(true);
}

#[test]
fn restart_after_a_rebuild_reports_no_loss_for_the_pack_of_a_deleted_log() {
    let mut primary = Primary::with_pack();
    // An index snapshot lies between the reference and the deletion.
    let mut filler = ModelBucket::new(9);
    filler.save(&mut primary.store, &[1 << 20; 6]);
    wait_until(|| primary.store.get_statistics().index_bytes > 0);
    primary.bucket.delete_log(&mut primary.store).unwrap();
    filler.delete(&mut primary.store, 0..6).unwrap();
    primary.store.compact_journal().unwrap();
    primary.store.close();
    assert!(primary.list_records(PACK_KIND).is_empty() && !primary.list_records(REFERENCE_KIND).is_empty());
    primary.reopen_store(true);
    primary.verify_replay(false);
}

#[test]
fn flipped_bit_in_a_shortened_pack_is_corrected() {
    let mut primary = Primary::with_pack();
    let original_length = primary.list_records(PACK_KIND)[0].1.len();
    primary.compact_last_segment(2);
    primary.store.close();
    let (path, record) = primary.list_records(PACK_KIND).remove(0);
    assert!(record.len() < original_length);
    for offset in [record.start, record.start + 9, record.end - 1] {
        flip_bit(&path, offset, 1);
        primary.reopen_store(true);
        assert!(!primary.store.has_lost_state());
        primary.bucket.verify(&primary.store).unwrap();
        flip_bit(&path, offset, 1);
    }
}

impl Primary {
    fn open_for_salvage(&self) -> Store {
        self.store.open_for_salvage(&self.bucket.id, Duration::from_secs(120)).unwrap().unwrap()
    }
}

/// Returns true if the damage has truncated the log.
fn run_salvage_seed(seed: u64, has_footers: bool) -> bool {
    let (mut random, mut disk) = (StdRng::seed_from_u64(seed), TestDisk::new());
    let min_bytes = *[16 << 10, 1 << 30].choose(&mut random).unwrap();
    (disk.config.min_deleted_bytes, disk.config.min_garbage_bytes) = (min_bytes, min_bytes);
    let mut primary = Primary::new(disk);
    let Primary { store, bucket, .. } = &mut primary;
    // A provider, too, writes the info twice before the first round: for the bucket's record and for its limits.
    (1..3).for_each(|incarnation| bucket.set_incarnation(store, incarnation).unwrap());
    for _ in 0..random.random_range(100..400) {
        if bucket.staged.is_none() && random.random_bool(0.3) {
            // A losing proposal.
            bucket.vote(store, &[33; 2]).unwrap();
            bucket.staged = None;
        }
        apply_random_step(store, bucket, &mut random, 1).unwrap();
    }
    if bucket.staged.is_some() {
        bucket.commit_with_runs(store).unwrap();
    }
    primary.save_blobs(1, 100);
    primary.store.close();
    let mut records = primary.list_records(if seed.is_multiple_of(4) { REFERENCE_KIND } else { UPDATE_KIND });
    // Only a later checkpoint can confirm the entries of a lost update, and a short update has only votes.
    records.pop();
    records.retain(|(_, offsets)| seed.is_multiple_of(4) || offsets.len() > 400);
    if let Some((path, offsets)) = records.choose(&mut random) {
        invert_bytes(path, offsets.end - 4..offsets.end);
    }
    (primary.disk.config.min_deleted_bytes, primary.disk.config.min_garbage_bytes) = (16 << 10, 16 << 10);
    for is_index_deleted in [true, false, true] {
        primary.reopen_store(is_index_deleted);
        if has_footers {
            primary.store.write_footers().unwrap();
        }
        let copy = primary.open_for_salvage();
        primary.compact_last_segment(2);
        let checkpoint = copy.get_checkpoint(&primary.bucket.id).unwrap();
        assert_eq!(checkpoint.map(|signed| signed.checkpoint), Some(primary.bucket.state.checkpoint), "seed {seed}");
        primary.bucket.verify_entries(&copy, 100);
    }
    primary.store.get_checkpoint(&primary.bucket.id).unwrap().as_ref() != primary.bucket.checkpoints.last()
}

#[test]
fn salvage_reads_the_entries_after_a_damaged_update_across_restarts_and_compactions() {
    assert!(run_seeds(|seed| run_salvage_seed(seed, false)).contains(&true), "no log was truncated");
    // The next update has no checkpoint; the truncated log ends with a pack; a run follows the lost update.
    for seed in [49, 54, 117] {
        run_salvage_seed(seed, false);
    }
}

#[test]
fn salvage_reads_the_entries_after_an_update_that_was_lost_before_its_footer() {
    assert!(run_seeds(|seed| run_salvage_seed(seed, true)).contains(&true), "no log was truncated");
}

#[test]
fn salvage_keeps_the_later_entries_after_a_partial_catch_up() {
    let mut primary = Primary::new(TestDisk::without_flushes());
    primary.save_blobs(1, 100);
    let mut lagging_peer = primary.bucket.clone();
    (0..5).for_each(|_| primary.save_blobs(1, 100));
    primary.store.close();
    primary.disk.damage_pattern(&primary.bucket.checkpoints[1].checkpoint.root.0);
    primary.reopen_store(true);
    for _ in 0..2 {
        lagging_peer.save_dated(&mut primary.store, lagging_peer.build_entries(&[100])).unwrap();
    }
    primary.compact_last_segment(2);
    primary.reopen_store(true);
    let copy = primary.open_for_salvage();
    assert_eq!(copy.get_checkpoint(&primary.bucket.id).unwrap().unwrap().checkpoint.size, 6);
    primary.bucket.verify_entries(&copy, 100);
}
