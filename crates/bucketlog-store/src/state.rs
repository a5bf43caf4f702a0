//! The store's state in memory.
//!
//! Buckets are spread over stripes with a lock each, so that shards rarely wait for each other. A record is journaled
//! and applied under one lock, so a snapshot that holds all locks matches a position in the journal. The lock order is
//! a row lock, the bulk tables, stripes by index, the global state, then the journal's end.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::anchor::AnchorState;
use crate::bulk::BulkTables;
use crate::deleted_logs::DeletedLog;
use crate::index::{
    BucketKey, Head, HeadPrefix, Key, KeyHasher, Memtable, Memtables, RowMap, STRIPE_COUNT, Table, Tree,
};
use crate::journal::frame::Location;
use crate::record::{BootRecord, MetadataRecord};
use crate::stripe::{Stripe, StripeSummary};
use crate::usage::JournalUsage;

pub(crate) struct State {
    /// In the order of their buckets' keys.
    pub stripes: Vec<RwLock<Stripe>>,
    /// One for each stripe. It is held from reading an entry's row until that row is replaced.
    row_locks: [Mutex<()>; STRIPE_COUNT],
    /// No write to a bucket takes this lock.
    pub bulk: RwLock<BulkTables>,
    pub global: CachePadded<RwLock<GlobalState>>,
    /// The size of the rows that writes have added since the last snapshot.
    pub unflushed_bytes: CachePadded<AtomicUsize>,
    /// The journal position of the last snapshot.
    pub snapshot_position: AtomicU64,
    /// That of the last snapshot that has reached the tree.
    pub flushed_position: AtomicU64,
    pub is_flushing: AtomicBool,
}

/// The state that belongs to no bucket.
pub(crate) struct GlobalState {
    pub summary: GlobalSummary,
    pub memtables: Memtables,
}

/// The part of the global state that stays in memory.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct GlobalSummary {
    pub metadata: BTreeMap<String, Vec<u8>>,
    /// Every boot, because a peer or the ledger can show a signature of any age.
    pub boots: VecDeque<Boot>,
    pub anchors: AnchorState,
    /// Gaps that replay has found, and that no boot record has listed since.
    pub unreported_gaps: Vec<Range<u64>>,
    /// True if replay has passed a gap or a compacted segment, after which an update may lack its predecessor.
    pub has_gaps: bool,
    pub usage: JournalUsage,
    /// Deleted logs whose index rows still exist, by the position of the update that deleted them.
    pub deleted_logs: RowMap<DeletedLog>,
    /// Deleted logs whose entry records `usage` still counts as needed.
    pub unreleased_logs: VecDeque<DeletedLog>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Boot {
    pub boot_id: u32,
    /// The end of the boot's records on this disk, or `None` for the latest boot.
    pub end: Option<u64>,
}

/// Identifies the `IndexSnapshot` record at which a flushed index ends.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotId {
    pub location: Location,
    pub nonce: u64,
}

/// The index row that each flush writes.
#[derive(Default, BorshDeserialize)]
pub(crate) struct Snapshot {
    pub id: SnapshotId,
    global: GlobalSummary,
    stripes: [StripeSummary; STRIPE_COUNT],
}

impl State {
    pub fn new(snapshot: Snapshot, hasher: KeyHasher, head_cache_bytes: u64) -> Self {
        Self {
            stripes: snapshot
                .stripes
                .into_iter()
                .map(|summary| RwLock::new(Stripe::new(summary, hasher, head_cache_bytes as usize / STRIPE_COUNT)))
                .collect(),
            row_locks: Default::default(),
            bulk: RwLock::default(),
            global: RwLock::new(GlobalState { summary: snapshot.global, memtables: Memtables::default() }).into(),
            unflushed_bytes: AtomicUsize::new(0).into(),
            snapshot_position: AtomicU64::new(snapshot.id.location.get_end()),
            flushed_position: AtomicU64::new(snapshot.id.location.get_end()),
            is_flushing: AtomicBool::new(false),
        }
    }

    pub fn get_stripe(&self, bucket: BucketKey) -> &RwLock<Stripe> {
        &self.stripes[bucket.get_stripe_index()]
    }

    pub fn count_pending_buckets(&self) -> usize {
        self.stripes.iter().map(|stripe| stripe.read().summary.pending.len()).sum()
    }

    pub fn lock_rows(&self, bucket: BucketKey) -> MutexGuard<'_, ()> {
        self.row_locks[bucket.get_stripe_index()].lock()
    }

    /// Returns the newest value at `key`, which belongs to `bucket`.
    pub fn read_row<T>(
        &self,
        tree: &Tree,
        bucket: BucketKey,
        key: &Key,
        decode_value: impl Fn(&[u8]) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        // A row leaves the memtables only after it has reached the tree, so this order cannot miss it.
        if let Some(value) = self.get_stripe(bucket).read().memtables.get_value(key) {
            return (!value.is_empty()).then(|| decode_value(value)).transpose();
        }
        tree.get_value(key)?.as_deref().map(decode_value).transpose()
    }

    pub fn get_head_prefix(&self, tree: &Tree, bucket: BucketKey) -> Result<Option<HeadPrefix>, StorageError> {
        self.read_head_row(tree, bucket, |_, row| HeadPrefix::from_row(row))
    }

    /// Brings the cached heads of `buckets` into the processor's cache. No lock is taken inside the two inner loops, so
    /// their cache misses overlap.
    pub fn prefetch_heads(&self, buckets: &[BucketKey]) {
        const GROUP_LENGTH: usize = 32;
        const CACHE_LINE_BYTES: usize = 64;
        for group in buckets.chunks(GROUP_LENGTH) {
            let mut stripes = [const { None }; STRIPE_COUNT];
            for index in group.iter().map(|bucket| bucket.get_stripe_index()) {
                stripes[index] = stripes[index].take().or_else(|| self.stripes[index].try_read());
            }
            let mut rows: [&[u8]; GROUP_LENGTH] = [&[]; _];
            for (row, &bucket) in rows.iter_mut().zip(group) {
                let stripe = stripes[bucket.get_stripe_index()].as_ref();
                *row = stripe.and_then(|stripe| stripe.heads.get_row(bucket)).unwrap_or_default();
            }
            let bytes = rows.iter().flat_map(|row| row.iter().step_by(CACHE_LINE_BYTES));
            std::hint::black_box(bytes.fold(0, |sum, byte| sum ^ byte));
        }
    }

    fn read_head_row<T>(
        &self,
        tree: &Tree,
        bucket: BucketKey,
        decode_head: impl FnOnce(&Stripe, &[u8]) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let stripe = self.get_stripe(bucket).read();
        if let Some(row) = stripe.heads.get_row(bucket) {
            return decode_head(&stripe, row).map(Some);
        }
        let eviction_count = stripe.heads.eviction_count();
        drop(stripe);
        let Some(row) = self.read_row(tree, bucket, &Key::for_head(bucket), |value| Ok(value.to_vec()))? else {
            return Ok(None);
        };
        let mut stripe = self.get_stripe(bucket).write();
        if stripe.heads.eviction_count() == eviction_count && stripe.heads.get_row(bucket).is_none() {
            stripe.heads.insert_row(bucket, &row);
        }
        decode_head(&stripe, &row).map(Some)
    }

    pub fn load_head(
        &self,
        tree: &Tree,
        key: BucketKey,
        bucket: BucketId,
    ) -> Result<Option<Head<'static>>, StorageError> {
        self.read_head_row(tree, key, |stripe, row| stripe.summary.providers.decode_head(bucket, row))
    }

    /// Freezes all memtables at the record that `write_record` returns, and adds the snapshot row. Returns the
    /// memtables in the order of their keys.
    pub fn start_flush(
        &self,
        write_record: impl FnOnce() -> Result<SnapshotId, StorageError>,
    ) -> Result<Vec<Arc<Memtable>>, StorageError> {
        let mut bulk = self.bulk.write();
        let mut stripes: Vec<_> = self.stripes.iter().map(RwLock::write).collect();
        let global = &mut *self.global.write();
        let id = write_record()?;
        let stripe_summaries: [_; STRIPE_COUNT] = std::array::from_fn(|index| &stripes[index].summary);
        global.memtables.active.insert_row(Key::for_snapshot(), &(id, &global.summary, stripe_summaries));
        global.memtables.active.insert_row(Key::for_blob_releases(), &global.summary.usage.blob_releases);
        global.summary.usage.segments.write_changes(&mut global.memtables.active, Table::JournalSegments);
        global.summary.deleted_logs.write_changes(&mut global.memtables.active, Table::DeletedLogs);
        self.snapshot_position.store(id.location.get_end(), Ordering::Relaxed);
        self.unflushed_bytes.store(0, Ordering::Relaxed);
        self.is_flushing.store(true, Ordering::Relaxed);
        let memtables =
            stripes.iter_mut().map(|stripe| &mut stripe.memtables).chain([&mut global.memtables, &mut bulk.memtables]);
        Ok(memtables.map(Memtables::freeze).collect())
    }

    /// Drops the frozen memtables, whose rows have reached the tree.
    pub fn finish_flush(&self) {
        self.stripes.iter().for_each(|stripe| stripe.write().memtables.drop_frozen());
        self.global.write().memtables.drop_frozen();
        self.bulk.write().memtables.drop_frozen();
        self.flushed_position.store(self.snapshot_position.load(Ordering::Relaxed), Ordering::Relaxed);
        self.is_flushing.store(false, Ordering::Relaxed);
    }
}

impl GlobalSummary {
    /// Loads the parts that the snapshot row lacks.
    pub fn load_rows(&mut self, tree: &Tree) -> Result<(), StorageError> {
        self.usage.segments.load_rows(tree, Table::JournalSegments)?;
        self.deleted_logs.load_rows(tree, Table::DeletedLogs)
    }
}

impl GlobalState {
    pub fn apply_metadata(&mut self, record: MetadataRecord) {
        for (key, value) in record {
            match value {
                Some(value) => self.summary.metadata.insert(key, value),
                None => self.summary.metadata.remove(&key),
            };
        }
    }

    pub fn apply_boot(&mut self, record: &BootRecord) {
        let GlobalSummary { boots, unreported_gaps, .. } = &mut self.summary;
        if let Some(previous_boot) = boots.back_mut() {
            previous_boot.end = Some(record.previous_end);
        }
        boots.push_back(Boot { boot_id: record.boot_id, end: None });
        // Both lists are in journal order.
        unreported_gaps.retain(|gap| {
            let later_index = record.reported_gaps.partition_point(|reported| reported.end < gap.end);
            record.reported_gaps.get(later_index).is_none_or(|reported| reported.start > gap.start)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boot_is_kept_after_many_failed_starts() {
        let mut state = GlobalState { summary: GlobalSummary::default(), memtables: Memtables::default() };
        for boot_id in 0..10_000 {
            state.apply_boot(&BootRecord { boot_id, previous_end: boot_id.into(), reported_gaps: Vec::new() });
        }
        assert_eq!(state.summary.boots.front().map(|boot| (boot.boot_id, boot.end)), Some((0, Some(1))));
    }
}
