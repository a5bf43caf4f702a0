//! Loads packs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::{BucketId, Digest, Entry, NodeId};
use bucketlog_protocol::StorageError;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use super::outline::PackOutline;
use super::{Pack, PackRecord};
use crate::index::{EntryRow, IndexedEntry};
use crate::journal::frame::{Location, RecordKind};
use crate::progress::build_input_error;
use crate::store::Shared;

/// The entries that stay unpacked in memory, at about 350 bytes each. A range's proofs use the same packs many times.
const CACHED_ENTRY_COUNT: u64 = 16_384;

/// The outlines of about 3 million entries. The proofs of scattered delete entries use a few entries of many packs.
const CACHED_OUTLINE_BYTES: u64 = 16 << 20;

/// Both caches are keyed by the pack's journal position.
pub(crate) struct PackCache {
    packs: Cache<u64, Arc<Pack>, EntryCounter>,
    outlines: Cache<u64, Arc<PackOutline>, ByteCounter>,
    unpacked_entry_count: Arc<AtomicU64>,
}

impl PackCache {
    pub fn count_unpacked_entries(&self) -> u64 {
        self.unpacked_entry_count.load(Ordering::Relaxed)
    }

    /// Returns `node` without reading the pack at `location`, if that pack's outline is cached and has it.
    pub fn find_node(&self, location: Location, node: NodeId) -> Option<Digest> {
        self.outlines.get(&location.position)?.find_node(node)
    }
}

#[derive(Clone)]
struct ByteCounter;

impl Weighter<u64, Arc<PackOutline>> for ByteCounter {
    fn weight(&self, _position: &u64, outline: &Arc<PackOutline>) -> u64 {
        outline.count_bytes() as u64
    }
}

#[derive(Clone)]
struct EntryCounter;

impl Weighter<u64, Arc<Pack>> for EntryCounter {
    fn weight(&self, _position: &u64, pack: &Arc<Pack>) -> u64 {
        let sequences = pack.record.get_sequences();
        // A checkpoint takes about as much as two entries.
        sequences.end - sequences.start + 2 * pack.record.checkpoints.len() as u64
    }
}

pub(crate) fn build_pack_cache() -> PackCache {
    PackCache {
        packs: build_cache(256, CACHED_ENTRY_COUNT, EntryCounter),
        outlines: build_cache(8192, CACHED_OUTLINE_BYTES, ByteCounter),
        unpacked_entry_count: Arc::default(),
    }
}

fn build_cache<V: Clone, W: Weighter<u64, V> + Clone>(
    item_count: usize,
    max_weight: u64,
    weighter: W,
) -> Cache<u64, V, W> {
    let mut builder = OptionsBuilder::new();
    let options = builder.shards(1).estimated_items_capacity(item_count).weight_capacity(max_weight).build();
    Cache::with_options(
        options.expect("both capacities are set"),
        weighter,
        Default::default(),
        DefaultLifecycle::default(),
    )
}

impl Shared {
    /// Loads a pack without reporting its damage.
    pub fn try_load_pack(&self, location: Location) -> Result<Arc<Pack>, StorageError> {
        let PackCache { packs, outlines, unpacked_entry_count } = &self.pack_cache;
        packs.get_or_insert_with(&location.position, || {
            let record: PackRecord = self.journal.read_record(RecordKind::Pack, location)?;
            let build_error = || StorageError::Damaged(format!("pack at journal position {}", location.position));
            if let Some(outline) = outlines.get(&location.position) {
                return Ok(Arc::new(record.unpack_lazily(location, outline, unpacked_entry_count.clone())));
            }
            let pack = record.unpack(location).ok_or_else(build_error)?;
            unpacked_entry_count.fetch_add(pack.record.count_entries() as u64, Ordering::Relaxed);
            outlines.insert(location.position, Arc::new(PackOutline::from_pack(&pack)));
            Ok(Arc::new(pack))
        })
    }

    /// Loads the pack of entry `sequence` of `bucket`, whose row has pointed to `location`. Damage stops the store.
    pub fn load_pack(&self, bucket: &BucketId, location: Location, sequence: u64) -> Result<Arc<Pack>, StorageError> {
        match self.try_load_pack(location) {
            Err(StorageError::Damaged(_)) if self.get_prefix(bucket)?.log_start > Some(location.position) => {
                Err(build_input_error(format!("the log of bucket {bucket} was deleted during the read")))
            }
            // A longer pack has replaced it during the read.
            Err(StorageError::Damaged(_))
                if let Some(IndexedEntry::Packed(current)) =
                    self.find_indexed_entry(self.get_log_key(bucket)?, sequence)?
                    && current.position > location.position =>
            {
                self.load_pack(bucket, current, sequence)
            }
            // Compaction removes a pack that a run has replaced during the read.
            Err(StorageError::Damaged(_))
                if self.get_prefix(bucket)?.collapsed_end > 0 && self.journal.segments.is_removed(location) =>
            {
                Err(build_input_error(format!("entries of bucket {bucket} were collapsed during the read")))
            }
            // The pack held the only copy of its entries' hashes. The rebuild takes the bucket back to before it.
            result => result.map_err(|error| self.handle_index_error(error)),
        }
    }

    /// Returns the entry at `sequence`, whose row points to the pack at `location`.
    pub fn read_packed_entry(
        &self,
        bucket: &BucketId,
        location: Location,
        sequence: u64,
    ) -> Result<(Entry, EntryRow), StorageError> {
        self.load_pack(bucket, location, sequence)?.list_entries(sequence).next().cloned().ok_or_else(|| {
            let reason = format!("index: the pack at journal position {} lacks entry {sequence}", location.position);
            self.handle_index_error(StorageError::Damaged(reason))
        })
    }
}
