//! A local copy of entries, still encrypted, so that a device starts and reads without the network.
//!
//! Each entry is one cached item of the store, named by its sequence number, and a damaged or missing one is downloaded
//! again. The keys belong to one bucket on one network, and processes share them. The index never moves backwards, so a
//! read that it does not satisfy fails instead of returning an old state.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, NetworkId, decode, encode};
use bucketlog_state::{CacheItem, Durability, Source, StateError, StateStore};
use bytes::Bytes;

use super::StoredEntry;
use super::envelope::Link;
use super::error::Result;

/// The size to which an eviction reduces the entries that are not needed for a start.
pub(super) const MAX_CACHE_BYTES: u64 = 256 << 20;
/// The most entries of one read of the store, which bounds the memory of a check.
const READ_BATCH_LENGTH: usize = 64;
const INDEX_NAME: &str = "replay-index";
/// Releases 0.2 and 0.3 kept the index as a cached item.
const EARLIER_INDEX_NAME: &str = "index";
const IMPORTED_PACKS_NAME: &str = "imported-packs";
const OPENED_INDEXES_NAME: &str = "opened-indexes";
const COPIED_SIZE_NAME: &str = "copied-size";
const OWNER_KEY_MARKER_NAME: &str = "has-owner-key";

/// Without a store, it keeps nothing.
#[derive(Clone)]
#[doc(hidden)]
pub struct Cache {
    store: Option<Arc<dyn StateStore>>,
    prefix: Arc<str>,
}

/// What a start loads.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CacheIndex {
    /// It lists every metadata entry after its snapshot.
    pub link: Link,
    pub unreadable_packs: BTreeSet<u64>,
    pub replayed_byte_count: u64,
}

pub(super) enum Retention {
    Required,
    /// The contents of current files are evicted last.
    Optional {
        is_current: bool,
    },
    Obsolete,
}

impl Cache {
    pub(crate) fn new(store: Option<Arc<dyn StateStore>>, network: Option<NetworkId>, bucket: &BucketId) -> Self {
        Self { store, prefix: format!("cache-{:.32}/", hash_tagged("bucketlog/cache/3", &(network, bucket))).into() }
    }

    /// Returns the cache of version 2, which may have entries of an archive or of another network.
    pub(crate) fn new_version_2(store: Option<Arc<dyn StateStore>>, bucket: &BucketId) -> Self {
        Self { store, prefix: format!("{}/", get_version_2_name(bucket)).into() }
    }

    /// Returns the cache of another bucket in the same store.
    pub(crate) fn select_bucket(&self, network: NetworkId, bucket: &BucketId) -> Self {
        Self::new(self.store.clone(), Some(network), bucket)
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.store.is_some()
    }

    /// Returns `None` if there is no index, and an error if it is damaged.
    pub(crate) async fn load_index(&self) -> Result<Option<CacheIndex>> {
        let (Some(store), key) = (&self.store, self.get_key(INDEX_NAME)) else { return Ok(None) };
        match store.read_value(&key).await? {
            Some(value) => Ok(Some(decode(&value).map_err(|_| StateError::Damaged { location: key })?)),
            None => Ok(self.load_item(EARLIER_INDEX_NAME).await),
        }
    }

    /// Stores `index`, unless another process has stored a later one. `durability` applies in either case.
    pub(crate) async fn store_index(&self, index: &CacheIndex, durability: Durability) -> Result<()> {
        let Some(store) = &self.store else { return Ok(()) };
        let is_later =
            |value: &Bytes| decode(value).is_ok_and(|stored: CacheIndex| stored.link.range.end > index.link.range.end);
        let select_later = |stored: Result<Option<Bytes>, _>| {
            Ok(Some(stored.ok().flatten().filter(is_later).unwrap_or_else(|| encode(index).into())))
        };
        store.update_value(&self.get_key(INDEX_NAME), durability, select_later).await.map(drop)
    }

    /// Removes the index of an earlier release, which [`Self::store_index`] has replaced.
    pub(crate) async fn remove_earlier_index(&self) {
        self.write_items(vec![(self.get_key(EARLIER_INDEX_NAME), None)]).await;
    }

    /// Records that a metadata entry of the log has the owner key.
    pub(crate) async fn mark_owner_key(&self) {
        self.store_item(OWNER_KEY_MARKER_NAME, &true).await;
    }

    pub(crate) async fn has_owner_key(&self) -> bool {
        self.load_item(OWNER_KEY_MARKER_NAME).await == Some(true)
    }

    /// Of a folder's first bucket: the indexes of the folder's buckets in which this device may have uncopied changes.
    pub(crate) async fn load_opened_indexes(&self) -> BTreeSet<u32> {
        self.load_item(OPENED_INDEXES_NAME).await.unwrap_or_default()
    }

    pub(crate) async fn store_opened_indexes(&self, indexes: &BTreeSet<u32>) {
        self.store_item(OPENED_INDEXES_NAME, indexes).await;
    }

    /// Of a replaced bucket: the log size below which this device has copied or reported its late changes.
    pub(crate) async fn load_copied_size(&self) -> u64 {
        self.load_item(COPIED_SIZE_NAME).await.unwrap_or(0)
    }

    pub(crate) async fn store_copied_size(&self, log_size: u64) {
        self.store_item(COPIED_SIZE_NAME, &log_size).await;
    }

    pub(crate) async fn load_imported_packs(&self) -> Option<ImportedPacks> {
        self.load_item(IMPORTED_PACKS_NAME).await
    }

    pub(crate) async fn store_imported_packs(&self, packs: &ImportedPacks) {
        self.store_item(IMPORTED_PACKS_NAME, packs).await;
    }

    pub async fn load_entry(&self, sequence: u64) -> Option<StoredEntry> {
        self.load_entries(&[sequence]).await.pop()?.ok()
    }

    /// Returns the entry of each of `sequences`, or else its sequence number.
    pub(crate) async fn load_entries(&self, sequences: &[u64]) -> Vec<Result<StoredEntry, u64>> {
        let mut items = self.read_items(sequences.iter().map(|sequence| self.get_key(sequence)).collect()).await;
        let decode_entry = |&sequence| {
            let entry = items.next().flatten().and_then(|item| decode::<StoredEntry>(&item).ok());
            entry.filter(|entry| entry.sequence == sequence).ok_or(sequence)
        };
        sequences.iter().map(decode_entry).collect()
    }

    /// Returns those of `sequences` that have no intact entry.
    pub(crate) async fn select_missing_entries(&self, sequences: Vec<u64>) -> Vec<u64> {
        let mut missing = Vec::new();
        for batch in sequences.chunks(READ_BATCH_LENGTH) {
            missing.extend(self.load_entries(batch).await.into_iter().filter_map(Result::err));
        }
        missing
    }

    /// Fails if there is a store, and it lacks an intact entry for one of `sequences`.
    pub(crate) async fn check_entries(&self, sequences: Vec<u64>) -> Result<()> {
        match self.select_missing_entries(sequences).await.first().filter(|_| self.is_enabled()) {
            Some(sequence) => {
                let message =
                    format!("cannot cache {}; check that the local storage has space", self.get_key(sequence));
                Err(StateError::Other(Source::new(message)).into())
            }
            None => Ok(()),
        }
    }

    /// A full local disk must not stop a read or a write, so an error is only logged.
    pub(crate) async fn store_entries(&self, entries: &[StoredEntry]) {
        if self.is_enabled() && !entries.is_empty() {
            let items = entries.iter().map(|entry| (self.get_key(entry.sequence), Some(encode(entry).into())));
            self.write_items(items.collect()).await;
        }
    }

    /// Removes the obsolete entries, and the oldest optional ones beyond [`MAX_CACHE_BYTES`].
    pub(crate) async fn evict_entries(&self, get_retention: impl Fn(u64) -> Retention) {
        self.evict_beyond(|_| MAX_CACHE_BYTES, get_retention).await;
    }

    /// Removes half of the optional entries' bytes. Returns true if the cache has shrunk.
    pub(crate) async fn halve_entries(&self, get_retention: impl Fn(u64) -> Retention) -> bool {
        let item_count = self.list_items().await.len();
        self.evict_beyond(|byte_count| byte_count / 2, get_retention).await;
        self.list_items().await.len() < item_count
    }

    async fn list_items(&self) -> Vec<CacheItem> {
        let Some(store) = &self.store else { return Vec::new() };
        store.list_cache(&self.prefix).await.unwrap_or_default()
    }

    /// `get_limit` receives the size of the optional entries.
    async fn evict_beyond(&self, get_limit: impl FnOnce(u64) -> u64, get_retention: impl Fn(u64) -> Retention) {
        let (mut evicted_keys, mut optional_items) = (Vec::new(), Vec::new());
        for item in self.list_items().await {
            match item.key[self.prefix.len()..].parse().ok().map(&get_retention) {
                Some(Retention::Obsolete) => evicted_keys.push(item.key),
                Some(Retention::Optional { is_current }) => {
                    optional_items.push(((is_current, item.write_time), item.byte_count, item.key));
                }
                Some(Retention::Required) | None => {}
            }
        }
        optional_items.sort_unstable();
        let (mut byte_count, max_bytes) = (0, get_limit(optional_items.iter().map(|item| item.1).sum()));
        for (_, length, key) in optional_items.into_iter().rev() {
            byte_count += length;
            evicted_keys.extend((byte_count > max_bytes).then_some(key));
        }
        self.write_items(evicted_keys.into_iter().map(|key| (key, None)).collect()).await;
    }

    fn get_key(&self, name: impl std::fmt::Display) -> String {
        format!("{}{name}", self.prefix)
    }

    async fn load_item<T: BorshDeserialize>(&self, name: &str) -> Option<T> {
        decode(&self.read_items(vec![self.get_key(name)]).await.next()??).ok()
    }

    async fn store_item(&self, name: &str, value: &impl BorshSerialize) {
        self.write_items(vec![(self.get_key(name), Some(encode(value).into()))]).await;
    }

    /// After an error, it returns no items.
    async fn read_items(&self, keys: Vec<String>) -> std::vec::IntoIter<Option<Bytes>> {
        let Some(store) = &self.store else { return Default::default() };
        let result = store.read_cache(keys).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot read the cache")).unwrap_or_default().into_iter()
    }

    async fn write_items(&self, items: Vec<(String, Option<Bytes>)>) {
        if let Some(store) = self.store.as_ref().filter(|_| !items.is_empty())
            && let Err(error) = store.write_cache(items).await
        {
            tracing::warn!(%error, "cannot write to the cache");
        }
    }
}

#[doc(hidden)]
pub fn get_version_2_name(bucket: &BucketId) -> String {
    format!("cache-{bucket:.16}")
}

/// What a device knows about the packs that an import may have omitted. No link or snapshot shows those.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ImportedPacks {
    pub unchecked_ranges: Vec<Range<u64>>,
    pub lost_packs: BTreeSet<u64>,
}
