//! Loads packs.

use std::sync::Arc;

use bucketlog_proof::{BucketId, Entry};
use bucketlog_protocol::StorageError;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use super::{Pack, PackRecord};
use crate::index::{EntryRow, IndexedEntry};
use crate::journal::frame::{Location, RecordKind};
use crate::progress::build_input_error;
use crate::store::Shared;

/// The entries that stay unpacked in memory, at about 350 bytes each. A range's proofs use the same packs many times.
const CACHED_ENTRY_COUNT: u64 = 16_384;

/// By the pack's journal position.
pub(crate) type PackCache = Cache<u64, Arc<Pack>, EntryCounter>;

#[derive(Clone)]
pub(crate) struct EntryCounter;

impl Weighter<u64, Arc<Pack>> for EntryCounter {
    fn weight(&self, _position: &u64, pack: &Arc<Pack>) -> u64 {
        let sequences = pack.record.get_sequences();
        // A checkpoint takes about as much as two entries.
        sequences.end - sequences.start + 2 * pack.record.checkpoints.len() as u64
    }
}

pub(crate) fn build_pack_cache() -> PackCache {
    let mut builder = OptionsBuilder::new();
    let options = builder.shards(1).estimated_items_capacity(256).weight_capacity(CACHED_ENTRY_COUNT).build();
    Cache::with_options(
        options.expect("both capacities are set"),
        EntryCounter,
        Default::default(),
        DefaultLifecycle::default(),
    )
}

impl Shared {
    /// Loads a pack without reporting its damage.
    pub fn try_load_pack(&self, location: Location) -> Result<Arc<Pack>, StorageError> {
        self.pack_cache.get_or_insert_with(&location.position, || {
            let record: PackRecord = self.journal.read_record(RecordKind::Pack, location)?;
            let build_error = || StorageError::Damaged(format!("pack at journal position {}", location.position));
            record.unpack(location).map(Arc::new).ok_or_else(build_error)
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
        self.load_pack(bucket, location, sequence)?.get_entries(sequence).first().cloned().ok_or_else(|| {
            let reason = format!("index: the pack at journal position {} lacks entry {sequence}", location.position);
            self.handle_index_error(StorageError::Damaged(reason))
        })
    }
}
