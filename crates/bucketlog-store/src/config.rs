//! A store's location, owner and limits.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::dispute::DISPUTE_WINDOW_MS;
use bucketlog_proof::{NetworkId, ProviderId};

use crate::index::MergeLimits;
use crate::platform::{NativePlatform, Platform};

/// A small `min_free_bytes` shortens the journal's segments to no less than this.
const MIN_LIMITED_SEGMENT_BYTES: u64 = 2 << 20;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// Created if it does not exist.
    pub directory: PathBuf,
    /// Existing directories on other disks, to which blobs move from the journal.
    pub extra_directories: Vec<PathBuf>,
    pub network: NetworkId,
    pub provider: ProviderId,
    /// The memory for cached bucket states and index blocks. The default holds 150,000 small buckets.
    pub cache_bytes: u64,
    /// `has_capacity` is false while `directory` has less free space than this, or than a quarter of it if a bulk disk has
    /// room. Moves leave as much on each bulk disk.
    pub min_free_bytes: u64,
    /// `has_capacity` is false while more journal bytes than this wait for a sync.
    pub max_unsynced_bytes: u64,
    /// The longest that a busy store delays a requested sync, so that it covers more records.
    pub max_sync_delay: Duration,
    /// The size at which the journal starts a new segment file at the latest. At most 2 GiB.
    pub segment_bytes: u64,
    /// Blobs move once the journal has this many unmoved bytes, or earlier if `directory` lacks the space. A bucket's blobs
    /// of one window become adjacent.
    pub move_window_bytes: u64,
    /// The share of each disk's time that compaction, merges of the index and the scrub take together, from 1 to 100.
    pub background_disk_percent: u32,
    /// The journal is compacted while deleted blobs and logs take a fifth of it, and at least this many bytes.
    pub min_deleted_bytes: u64,
    /// It is also compacted while all garbage, with superseded votes and padding, takes half and at least this much.
    pub min_garbage_bytes: u64,
    /// How long a pack keeps the checkpoints that answer disputes of its entries.
    /// It exceeds the dispute window, which pauses while the ledger is down.
    pub dispute_retention: Duration,
    /// The scrub looks up each entry whose blob compaction has dropped. If the index is N times this size, it does so only in a
    /// random Nth of its steps, since those lookups then read the disk. It still verifies every record and every blob.
    pub scrub_lookup_bytes: u64,
    /// The most zeros that are written ahead of small batches, so that their syncs change no file metadata.
    pub zero_fill_bytes: u64,
    /// The index is flushed before its unflushed rows exceed this size.
    pub memtable_bytes: usize,
    /// The index is flushed before the journal grows by more than this, which bounds the replay at startup.
    pub replay_bytes: u64,
    /// Performs all I/O. Tests replace it to inject faults.
    pub platform: Arc<dyn Platform>,
}

impl StoreConfig {
    /// Returns the default settings.
    pub fn new(directory: impl Into<PathBuf>, network: NetworkId, provider: ProviderId) -> Self {
        Self {
            directory: directory.into(),
            extra_directories: Vec::new(),
            network,
            provider,
            cache_bytes: 56 << 20,
            min_free_bytes: 1 << 30,
            max_unsynced_bytes: 64 << 20,
            max_sync_delay: Duration::from_millis(2),
            segment_bytes: 1 << 30,
            move_window_bytes: 32 << 30,
            background_disk_percent: 40,
            min_deleted_bytes: 1 << 20,
            min_garbage_bytes: 1 << 30,
            dispute_retention: Duration::from_millis(7 * DISPUTE_WINDOW_MS),
            scrub_lookup_bytes: 4 << 30,
            zero_fill_bytes: 1 << 20,
            memtable_bytes: 12 << 20,
            replay_bytes: 192 << 20,
            platform: Arc::new(NativePlatform),
        }
    }

    /// Returns the free space of `directory` below which new entries are always refused.
    pub(crate) fn get_reserved_bytes(&self) -> u64 {
        if self.extra_directories.is_empty() { self.min_free_bytes } else { self.min_free_bytes / 4 }
    }

    /// Returns the length at which a journal segment ends at the latest. Deletions leave a quarter of `min_free_bytes`, and
    /// they free nothing unless the compaction of a segment fits into that. With bulk disks, a segment can spill instead.
    pub(crate) fn get_max_journal_segment_bytes(&self) -> u64 {
        match self.extra_directories.is_empty() && self.min_free_bytes > 0 {
            true => (self.min_free_bytes / 16 * 3).max(MIN_LIMITED_SEGMENT_BYTES).min(self.segment_bytes),
            false => self.segment_bytes,
        }
    }

    /// A merge of the index leaves the reserve for the entries that are already accepted.
    pub(crate) fn get_merge_limits(&self, available_bytes: u64) -> MergeLimits {
        let free_bytes = available_bytes.saturating_sub(self.get_reserved_bytes() / 2);
        MergeLimits { free_bytes, min_table_bytes: self.memtable_bytes as u64 }
    }

    pub(crate) fn get_block_cache_bytes(&self) -> u64 {
        self.cache_bytes / 8
    }

    pub(crate) fn get_head_cache_bytes(&self) -> u64 {
        self.cache_bytes - self.get_block_cache_bytes()
    }
}
