//! Collapsed runs, as the protocol plans, checks, stores and reads them.

use std::ops::Range;
use std::time::Duration;

use bucketlog_proof::mmr::{round_up_to_peak, verify_inclusion};
use bucketlog_proof::*;
use bucketlog_protocol::api::{prove_prefix, read_range};
use bucketlog_protocol::collapse::CollapseRules;
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::Store;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::disk::{TestDisk, wait_until};
use crate::model::{ModelBucket, list_deleting_sequences};
use crate::random_operations::run_seeds;
use crate::read_faults::ReadFault;

/// The model's checkpoints have no real signatures.
struct AcceptingVerifier;

impl SignatureVerifier for AcceptingVerifier {
    fn verify_signature(&self, _signed: &SignedDigest) -> Result<(), VerifyError> {
        Ok(())
    }
}

impl ModelBucket {
    /// Saves a round whose entries are dated by their sequence numbers.
    pub fn save_dated(&mut self, store: &mut Store, mut entries: Vec<Entry>) -> Result<(), StorageError> {
        for (time_us, entry) in (self.entries.len() as u64 + 1..).zip(&mut entries) {
            entry.header.write_id = WriteId::from_time(time_us, [0; 5]);
        }
        self.vote_entries(store, entries)?;
        self.commit(store)
    }

    fn get_rules<'a>(&'a self, store: &'a Store) -> CollapseRules<'a, Store> {
        let collapse_count = self.state.info.horizon.collapse_count + 1;
        let horizon = Horizon { write_time_us: self.entries.len() as u64, collapse_count };
        CollapseRules { reader: store, checkpoint: &self.state.checkpoint, horizon, min_removed_count: 32 }
    }

    /// Votes for the next collapse entry, and returns false if none is due.
    pub fn vote_collapse(&mut self, store: &mut Store) -> Result<bool, StorageError> {
        let rules = self.get_rules(store);
        let Some((collapse, _)) = rules.plan_collapse(0, 0)? else { return Ok(false) };
        assert!(rules.is_valid(&collapse)?, "{collapse:?}");
        let entry = collapse.to_entry(self.id, PublicKey([2; 32]), rules.horizon).unwrap();
        self.vote_entries(store, vec![entry]).map(|()| true)
    }

    pub fn commit_with_runs(&mut self, store: &mut Store) -> Result<(), StorageError> {
        for bounds in Collapse::from_entry(&self.staged.as_ref().unwrap().1[0].entry).unwrap_or_default().runs {
            // After a loss, the log may still have the run of a later collapse entry.
            if store
                .list_runs(&self.id, bounds.sequences.clone())?
                .iter()
                .any(|run| run.collapsed_by > self.entries.len() as u64)
            {
                continue;
            }
            let get_node = |node| store.get_node(&self.id, node);
            let start = LogPosition {
                frontier: Frontier::load(bounds.sequences.start, get_node)?,
                byte_count: bounds.bytes.start,
            };
            let run = CollapsedRun::load(bounds, get_node)?;
            store.collapse_run(&self.id, &start, &run, self.entries.len() as u64)?;
        }
        self.commit(store)
    }

    /// Reads and verifies all entries as a client does, and compares them with the model.
    pub fn verify_entries(&self, store: &Store, page_length: u64) -> (VerifiedCheckpoint, Vec<RangeEntry>) {
        let signed = self.checkpoints.last().unwrap();
        let primaries = &self.state.info.record.primaries;
        let checkpoint = signed.clone().verify(&NetworkId([1; 32]), &self.id, primaries, &AcceptingVerifier).unwrap();
        let (mut items, size) = (Vec::new(), signed.checkpoint.size);
        while let first = items.len() as u64
            && first < size
        {
            let range = read_range(store, &self.id, first, page_length).unwrap().range.unwrap();
            range.verify(&checkpoint, first).unwrap();
            items.extend(range.into_entries(first..first + page_length));
        }
        for ((item, entry), deleted_by) in items.iter().zip(&self.entries).zip(list_deleting_sequences(&self.entries)) {
            if item.collapsed_run.is_some() {
                assert!(deleted_by.is_some() || entry.header.kind != EntryKind::Blob);
                continue;
            }
            assert!(item.deleted_by == deleted_by && (deleted_by.is_some() || item.entry == *entry));
        }
        (checkpoint, items)
    }

    /// Verifies all ranges and proofs as a client does, and returns the number of collapsed entries.
    pub fn verify_ranges(&self, store: &Store, page_length: u64) -> usize {
        let Some(size) = self.checkpoints.last().map(|signed| signed.checkpoint.size) else { return 0 };
        let (checkpoint, items) = self.verify_entries(store, page_length);
        for (item, entry) in items.iter().zip(&self.entries) {
            let saved = store.prove_saved_entry(&self.id, &entry.header.id()).unwrap();
            if item.collapsed_run.is_some() {
                assert!(saved.is_none() || self.deleted_log_ids.contains(&entry.header.id()));
                continue;
            }
            let (stored, proof) = saved.unwrap();
            let Checkpoint { size, root, .. } = stored.signed.checkpoint;
            verify_inclusion(proof.to_leaf(&entry.header).hash(), item.sequence, size, &proof.path, &root).unwrap();
        }
        let mut end = LogPosition::default();
        let mut roots = vec![end.frontier.root()];
        for Entry { header, .. } in &self.entries {
            end.append_entry(self.id, header.id(), header.blob_length, |_, _| ());
            roots.push(end.frontier.root());
        }
        for old in self.checkpoints.iter().map(|signed| signed.checkpoint).step_by(7) {
            let (path, collapse) = prove_prefix(store, &self.id, (old.size, size)).unwrap();
            let run = checkpoint.find_split_run(old.size, collapse.as_slice());
            let proven_size = run.map_or(old.size, |(run, _)| round_up_to_peak(run.sequences.start, old.size));
            checkpoint.verify_extension(proven_size, &roots[proven_size as usize], &path).unwrap();
        }
        items.iter().filter(|item| item.collapsed_run.is_some()).count()
    }
}

/// Applies one update of a workload in which most blobs are soon deleted, and some much later.
pub fn apply_random_step(
    store: &mut Store,
    bucket: &mut ModelBucket,
    random: &mut StdRng,
    scale: u64,
) -> Result<(), StorageError> {
    let size = bucket.entries.len() as u64;
    let mut entries =
        bucket.build_entries(&vec![900 / scale as usize; scale as usize * random.random_range(1..7usize)]);
    let start = random.random_range(0..=size);
    match random.random_range(0..100) {
        _ if bucket.staged.is_some() => return bucket.commit_with_runs(store),
        0..45 => (),
        45..65 => entries.insert(scale as usize, bucket.build_deletion(size.saturating_sub(20)..size + scale)),
        65..70 => entries = vec![bucket.build_deletion(start..start + 60)],
        70..75 => return bucket.vote_collapse(store).map(drop),
        75..77 => return bucket.set_incarnation(store, random.random_range(1..1000)),
        77..90 => return store.seal_anchor().map(drop),
        _ => return store.compact_journal(),
    }
    for (time_us, entry) in (size + 1..).zip(&mut entries) {
        entry.header.write_id = WriteId::from_time(time_us, [0; 5]);
    }
    bucket.vote_entries(store, entries)
}

/// Rounds have 1 to 6 times `scale` entries.
fn run_seed(seed: u64, scale: u64) -> usize {
    println!("seed {seed}");
    let (mut random, mut disk) = (StdRng::seed_from_u64(seed), TestDisk::with_eager_compaction());
    disk.config.memtable_bytes = [8 << 10, 64 << 10, 1 << 30][random.random_range(0..3)];
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    for _ in 0..6 {
        let mut faults = disk.lock_faults();
        (faults.remaining_sync_count, faults.tear_seed) = (Some(random.random_range(0..60)), Some(random.random()));
        drop(faults);
        bucket.sequence = 0;
        let mut history = vec![bucket.clone()];
        while history.len() < 150 / scale.isqrt() as usize
            && apply_random_step(&mut store, &mut bucket, &mut random, scale).is_ok()
        {
            history.push(bucket.clone());
        }
        disk.cut_power(&store);
        let durable_index = history.iter().rposition(|model| model.sequence <= store.get_durable_sequence()).unwrap();
        store = if random.random() { disk.reopen_without_index(store) } else { disk.open_store() };
        assert!(!store.has_lost_state());
        let state = store.load_bucket(&bucket.id).unwrap();
        let is_recovered = |model: &ModelBucket| state == model.is_created.then(|| model.state.clone());
        bucket = history.drain(durable_index..).rev().find(is_recovered).expect("a durable update is lost");
        if bucket.staged.is_some() {
            bucket.commit_with_runs(&mut store).unwrap();
            // The next iteration takes its first state as durable.
            store.sync_journal().unwrap();
        }
        bucket.verify_ranges(&store, random.random_range(10..200));
    }
    let collapsed_count = bucket.verify_ranges(&store, 4096);
    bucket.delete_log(&mut store).unwrap();
    store.compact_journal().unwrap();
    assert!(!disk.reopen_without_index(store).has_lost_state());
    collapsed_count
}

#[test]
fn collapsing_matches_the_model_across_power_losses() {
    assert!(run_seeds(|seed| run_seed(seed, 1)).into_iter().sum::<usize>() > 1000, "too little was collapsed");
}

#[test]
fn paged_entries_match_the_model_across_deletions_collapses_and_power_losses() {
    assert!(run_seeds(|seed| run_seed(seed, 25)).into_iter().sum::<usize>() > 1000, "too little was collapsed");
}

#[test]
fn collapse_is_valid_only_if_it_hides_nothing_and_keeps_every_proof() {
    let disk = TestDisk::new();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    let mut entries = bucket.build_entries(&[1; 200]);
    entries[100].header.kind = EntryKind::Policy;
    // Entry 50 stays live.
    entries.extend([bucket.build_deletion(0..50), bucket.build_deletion(51..200)]);
    bucket.save_dated(&mut store, entries).unwrap();
    let is_valid = |bucket: &ModelBucket, store: &Store, write_time_us, ranges: &[Range<u64>]| {
        let get_offset =
            |size: u64| bucket.entries.iter().take(size as usize).map(|entry| entry.blob.len() as u64).sum();
        let build_run = |range: &Range<u64>| RunBounds {
            sequences: range.clone(),
            bytes: get_offset(range.start)..get_offset(range.end),
        };
        let mut rules = bucket.get_rules(store);
        rules.horizon.write_time_us = write_time_us;
        let mut collapse = Collapse { runs: ranges.iter().map(build_run).collect() };
        let is_valid = rules.is_valid(&collapse).unwrap();
        collapse.runs[0].bytes.end += 1;
        assert!(!rules.is_valid(&collapse).unwrap(), "the run claims a byte of the next entry");
        is_valid
    };
    for (write_time_us, ranges, expected) in [
        (999, &[0..50, 101..201][..], true),
        (999, &[0..51, 101..200], false),
        (999, &[0..50, 100..200], false),
        (999, &[1..50, 101..201], false),
        (999, &[0..50, 101..202], false),
        (999, &[0..50, 51..100, 101..202], true),
        (999, &[0..50, 51..100, 101..203], false),
        (999, &[0..10, 20..30], false),
        (150, &[0..50, 101..150], true),
        (150, &[0..50, 101..151], false),
    ] {
        assert_eq!(is_valid(&bucket, &store, write_time_us, ranges), expected, "{ranges:?}");
    }
}

#[test]
fn journal_levels_off_under_steady_writes_and_deletions() {
    const LIVE_COUNT: u64 = 100;
    const BLOB_BYTES: u64 = 8000;
    let mut disk = TestDisk::with_eager_compaction();
    (disk.config.dispute_retention, disk.config.memtable_bytes) = (Duration::ZERO, 256 << 10);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    let mut live = std::collections::VecDeque::new();
    let mut sizes = Vec::new();
    for _ in 0..40 {
        for _ in 0..LIVE_COUNT / 10 {
            live.push_back(bucket.entries.len() as u64..bucket.entries.len() as u64 + 10);
            let mut entries = bucket.build_entries(&[BLOB_BYTES as usize; 10]);
            if live.len() as u64 > LIVE_COUNT / 10 {
                entries.push(bucket.build_deletion(live.pop_front().unwrap()));
            }
            bucket.save_dated(&mut store, entries).unwrap();
            store.confirm_anchor(&store.seal_anchor().unwrap().unwrap().root).unwrap();
        }
        while bucket.vote_collapse(&mut store).unwrap() {
            bucket.commit_with_runs(&mut store).unwrap();
        }
        store.compact_journal().unwrap();
        sizes.push(store.get_statistics().journal_file_bytes);
    }
    assert!(sizes[20..].iter().all(|size| 2 * size < 3 * LIVE_COUNT * BLOB_BYTES), "{sizes:?}");
    assert!(store.list_runs(&bucket.id, 0..u64::MAX).unwrap().len() <= 11);
    assert!(bucket.verify_ranges(&disk.reopen_without_index(store), 4096) > 4000);
}

/// Returns the journal's growth for each period in which 40 blobs are saved, deleted and collapsed.
fn measure_growth_per_period(has_policy: bool, has_renewal: bool, period_count: u64) -> u64 {
    let mut disk = TestDisk::with_eager_compaction();
    (disk.config.dispute_retention, disk.config.memtable_bytes) = (Duration::ZERO, 256 << 10);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    let mut sizes = Vec::new();
    for period in 0..2 * period_count {
        let (size, mut entries) = (bucket.entries.len() as u64, bucket.build_entries(&[2000; 40]));
        entries.push(bucket.build_deletion(size..size + 40));
        bucket.save_dated(&mut store, entries).unwrap();
        store.confirm_anchor(&store.seal_anchor().unwrap().unwrap().root).unwrap();
        if has_policy {
            let mut entries = bucket.build_entries(&[100]);
            entries[0].header.kind = EntryKind::Policy;
            bucket.save_dated(&mut store, entries).unwrap();
        }
        if has_renewal {
            bucket.set_incarnation(&mut store, period as u32 + 2).unwrap();
        }
        while bucket.vote_collapse(&mut store).unwrap() {
            bucket.commit_with_runs(&mut store).unwrap();
        }
        store.compact_journal().unwrap();
        sizes.push(store.get_statistics().journal_file_bytes);
    }
    let (earlier, later) = sizes.split_at(period_count as usize);
    later.iter().sum::<u64>().saturating_sub(earlier.iter().sum()) / (period_count * period_count)
}

#[test]
#[ignore = "slow"]
fn only_policy_entries_and_renewals_are_permanent() {
    let blob_bytes = measure_growth_per_period(false, false, 600);
    let (policy_bytes, renewal_bytes) =
        (measure_growth_per_period(true, false, 150), measure_growth_per_period(false, true, 150));
    println!("40 blobs leave {blob_bytes} bytes, a policy entry {policy_bytes} and a renewal {renewal_bytes}");
    assert!(blob_bytes < 40 && policy_bytes < 2100 && renewal_bytes < 450);
}

#[test]
fn packed_entry_before_a_run_stays_provable_after_its_dispute_checkpoints_expire() {
    let mut disk = TestDisk::without_flushes();
    disk.config.min_deleted_bytes = 1;
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    // The write ID of entry 0 has no time, so it is never collapsed.
    bucket.save(&mut store, &[8000]);
    for _ in 0..2 {
        store.seal_anchor().unwrap();
        bucket.save_dated(&mut store, bucket.build_entries(&[8000; 40])).unwrap();
    }
    bucket.save_dated(&mut store, vec![bucket.build_deletion(0..41)]).unwrap();
    store.compact_journal().unwrap();
    // These blobs share a segment with the pack, so their deletion rewrites it.
    let mut filler = ModelBucket::new(1);
    filler.save(&mut store, &[500_000; 8]);
    bucket.save_dated(&mut store, vec![bucket.build_deletion(41..81)]).unwrap();
    assert!(bucket.vote_collapse(&mut store).unwrap());
    bucket.commit_with_runs(&mut store).unwrap();
    store.close();
    disk.config.dispute_retention = Duration::ZERO;
    let mut store = disk.open_store();
    filler.delete(&mut store, 0..8).unwrap();
    store.compact_journal().unwrap();
    store.close();
    assert!(bucket.verify_ranges(&disk.open_store(), 100) >= 80);
}

#[test]
fn start_with_lost_state_does_not_skip_an_unreadable_collapse_entry() {
    let mut disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save_dated(&mut store, bucket.build_entries(&[100; 40])).unwrap();
    bucket.save_dated(&mut store, vec![bucket.build_deletion(0..40)]).unwrap();
    assert!(bucket.vote_collapse(&mut store).unwrap());
    let offset = bucket.staged.as_ref().unwrap().0.position as usize;
    bucket.commit_with_runs(&mut store).unwrap();
    store.report_lost_state().unwrap();
    store.close();
    // After a flush, the replay no longer reads the first segment.
    disk.config.memtable_bytes = 16;
    let store = disk.open_store();
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    let fault = ReadFault::for_block(&disk.list_segments()[0], offset);
    Store::open(disk.config.clone()).unwrap_err();
    drop(fault);
    assert_eq!(bucket.verify_ranges(&disk.open_store(), 100), 41);
}
