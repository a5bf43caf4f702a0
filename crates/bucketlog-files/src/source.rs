//! Reads the entries that one replay needs: from memory, from the cache, or else from the log.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;

use bucketlog_client::DamagedEntry;
use bucketlog_proof::{EntryKind, Policy};
use bytes::Bytes;
use futures::future::{TryFutureExt, join_all, ready};
use futures::stream::{self, StreamExt, TryStreamExt};
use rangemap::RangeSet;

use super::cache::Cache;
use super::envelope::{BodyKind, MAX_HEADER_BYTES, is_data_length};
use super::error::{FileError, Result};
use super::keyring::Keyring;
use super::{Author, StoredEntry, Vault};

/// A pack of this length costs more than the round trip that asks for its length.
const MIN_SKIPPED_BYTES: usize = 64 << 10;
/// The scan steps that ask for lengths first, after one has found a pack or another entry of that length.
const LENGTH_REQUEST_CREDIT: i64 = 4;
pub(super) const READ_CONCURRENCY: usize = 64;

pub(super) struct EntrySource<'a> {
    vault: &'a Vault,
    pub is_offline: bool,
    /// The cache that entries are loaded from.
    pub cache: Cache,
    /// It has the header key, and with `has_grants` a fresh policy.
    pub keyring: Keyring,
    has_grants: bool,
    pub entries: BTreeMap<u64, StoredEntry>,
    /// The entries that were found deleted.
    pub deleted: RangeSet<u64>,
}

impl<'a> EntrySource<'a> {
    pub fn new(vault: &'a Vault, is_offline: bool) -> Self {
        let keyring = vault.0.initial_keyring.clone();
        Self {
            vault,
            is_offline,
            cache: vault.0.cache.clone(),
            keyring,
            has_grants: false,
            entries: BTreeMap::new(),
            deleted: RangeSet::new(),
        }
    }

    /// Adds all of `sequences` to [`Self::entries`], in one round trip.
    pub async fn load_entries(&mut self, sequences: RangeSet<u64>) -> Result<()> {
        self.read_entries(sequences, false).await.map(drop)
    }

    /// Adds the metadata entries of `sequences`. Of the others it returns only the headers, unless they are loaded.
    pub async fn scan_entries(&mut self, sequences: RangeSet<u64>) -> Result<Vec<StoredEntry>> {
        self.read_entries(sequences, true).await
    }

    /// Makes [`Self::keyring`] trust every writer if the log is known to have no policy entry below `log_size`.
    pub fn set_log_size(&mut self, log_size: u64) {
        let is_initial = log_size <= self.vault.0.unshared_size.load(Ordering::Relaxed);
        if is_initial || self.keyring.is_fresh_and_initial() {
            let keyring = &self.vault.0.initial_keyring;
            (self.keyring, self.has_grants) = (keyring.with_policy(Policy::default(), is_initial), is_initial);
        }
    }

    /// Gives [`Self::keyring`] a fresh policy, unless it has one or the source is offline.
    pub async fn load_grants(&mut self) -> Result<()> {
        if !self.has_grants && !self.is_offline {
            (self.keyring, self.has_grants) = (self.vault.fetch_grants().await?, true);
        }
        Ok(())
    }

    /// Returns true if `author`'s links are trusted. With `may_fetch`, it asks once which keys may delete.
    pub async fn check_trust(&mut self, author: Author, may_fetch: bool) -> Result<bool> {
        let needs_grants = matches!(author, Author::Granted(_)) && !self.keyring.is_trusted(author);
        if needs_grants && may_fetch {
            self.load_grants().await?;
        }
        Ok(self.keyring.is_trusted(author))
    }

    /// Returns the large entries of `range` whose lengths show that they are not metadata of version 2.
    ///
    /// It asks for the lengths of `likely_packs`, and for all while another device is uploading.
    pub async fn find_large_packs(&self, range: Range<u64>, likely_packs: &RangeSet<u64>) -> RangeSet<u64> {
        let shared = &self.vault.0;
        let expects_packs = shared.length_request_credit.load(Ordering::Relaxed) > 0;
        let range = range.filter(|sequence| !self.is_offline && (expects_packs || likely_packs.contains(sequence)));
        let check_entry = |sequence| self.check_large_pack(sequence);
        let unknown: Vec<u64> = range.filter(|sequence| !self.entries.contains_key(sequence)).collect();
        let results: Vec<_> = stream::iter(unknown).map(check_entry).buffered(READ_CONCURRENCY).boxed().collect().await;
        shared.length_request_credit.fetch_sub(i64::from(!results.is_empty()), Ordering::Relaxed);
        collect_ranges(results.into_iter().flatten().inspect(|_| self.expect_packs()))
    }

    /// Adds `sequences` to [`Self::entries`], except for the large packs, which it returns. It takes one round trip, and
    /// one more for the lengths if the log has grown by enough for such a pack since the last replay.
    pub async fn load_except_packs(&mut self, sequences: Vec<u64>) -> Result<RangeSet<u64>> {
        let shared = &self.vault.0;
        let replayed_bytes = shared.replayed_byte_count.load(Ordering::Relaxed);
        let new_bytes = shared.log.get_known_byte_count().map_or(u64::MAX, |count| count.abs_diff(replayed_bytes));
        let may_be_pack = |sequence: &u64| {
            new_bytes >= MIN_SKIPPED_BYTES as u64 && !self.is_offline && !self.entries.contains_key(sequence)
        };
        let unknown =
            shared.cache.select_missing_entries(sequences.iter().copied().filter(may_be_pack).collect()).await;
        let checks = unknown.into_iter().map(|sequence| self.check_large_pack(sequence));
        let packs = collect_ranges(join_all(checks).await.into_iter().flatten());
        self.load_entries(collect_ranges(sequences.into_iter().filter(|sequence| !packs.contains(sequence)))).await?;
        Ok(packs)
    }

    /// Returns `sequence` if it is a large entry that is not metadata. After an error, the entry is read like any other.
    async fn check_large_pack(&self, sequence: u64) -> Option<u64> {
        let length = self.vault.0.log.fetch_blob_length(sequence).await.ok()??;
        (length >= MIN_SKIPPED_BYTES && is_data_length(length)).then_some(sequence)
    }

    fn expect_packs(&self) {
        self.vault.0.length_request_credit.store(LENGTH_REQUEST_CREDIT, Ordering::Relaxed);
    }

    /// Returns the metadata entries among the loaded and deleted `sequences`, after caching them.
    pub async fn select_lost_metadata(&self, sequences: Vec<u64>) -> Result<Vec<u64>> {
        let log = &self.vault.0.log;
        let check_entry =
            |sequence| log.is_marked_metadata(sequence).map_ok(move |is_lost| is_lost.then_some(sequence));
        let checks = stream::iter(sequences).filter(|_| ready(!self.is_offline)).map(check_entry);
        let results: Vec<_> = checks.buffered(READ_CONCURRENCY).boxed().try_collect().await?;
        let lost: Vec<u64> = results.into_iter().flatten().collect();
        self.vault
            .0
            .cache
            .store_entries(&Vec::from_iter(lost.iter().map(|sequence| self.entries[sequence].clone())))
            .await;
        Ok(lost)
    }

    pub fn is_metadata(&self, entry: &StoredEntry) -> bool {
        entry.kind != EntryKind::Blob
            || self.keyring.open_header(&entry.blob).is_some_and(|header| header.body_kind.is_metadata())
    }

    async fn read_entries(&mut self, sequences: RangeSet<u64>, skips_data: bool) -> Result<Vec<StoredEntry>> {
        let missing: Vec<u64> =
            sequences.into_iter().flatten().filter(|item| !self.entries.contains_key(item)).collect();
        if missing.is_empty() {
            return Ok(Vec::new());
        }
        let mut uncached = RangeSet::new();
        for result in self.cache.load_entries(&missing).await {
            match result {
                Ok(entry) => self.insert_entry(entry),
                Err(sequence) if self.is_offline => {
                    return Err(FileError::Malformed { sequence, reason: "it is not cached".to_owned() });
                }
                Err(sequence) => uncached.insert(sequence..sequence + 1),
            }
        }
        let (log, mut downloaded, mut headers) = (&self.vault.0.log, Vec::new(), Vec::new());
        let mut entries =
            stream::iter(uncached).flat_map_unordered(READ_CONCURRENCY, |range| log.scan_entries(range)).boxed();
        while let Some(result) = entries.try_next().await? {
            let mut entry = result.or_else(|damaged| self.replace_damaged_entry(damaged))?;
            let is_kept = !skips_data || self.is_metadata(&entry);
            // The blob shares its buffer with the packs of the same response.
            let length =
                if is_kept { entry.blob.len() } else { entry.blob.len().min(MAX_HEADER_BYTES + entry.blob.len() % 2) };
            // The short last pack of an upload is often saved before its full ones.
            let is_pack = || {
                self.keyring.open_header(&entry.blob).is_some_and(|header| matches!(header.body_kind, BodyKind::Pack))
            };
            if !is_kept && (entry.blob.len() >= MIN_SKIPPED_BYTES || is_pack()) {
                self.expect_packs();
            }
            entry.blob = Bytes::copy_from_slice(&entry.blob[..length]);
            if is_kept || length == 0 {
                downloaded.extend(is_kept.then(|| entry.clone()));
                self.insert_entry(entry);
            } else {
                headers.push(entry);
            }
        }
        self.vault.0.cache.store_entries(&downloaded).await;
        Ok(headers)
    }

    /// Returns an entry without effect. A blob's header has its own authentication, and often outlasts the damage.
    fn replace_damaged_entry(&self, damaged: DamagedEntry) -> Result<StoredEntry> {
        let (sequence, header) = (damaged.sequence, self.keyring.open_header(&damaged.unverified_blob));
        let is_data = |kind: BodyKind| matches!(kind, BodyKind::Pack | BodyKind::Blob { .. }) && !kind.is_metadata();
        if damaged.kind != Some(EntryKind::Blob) || !header.is_some_and(|header| is_data(header.body_kind)) {
            self.vault.0.log.skip_damaged_metadata(damaged)?;
        }
        Ok(StoredEntry { sequence, kind: EntryKind::Delete, blob: Bytes::new(), author: Author::Unknown })
    }

    fn insert_entry(&mut self, entry: StoredEntry) {
        if entry.blob.is_empty() {
            self.deleted.insert(entry.sequence..entry.sequence + 1);
        }
        self.entries.insert(entry.sequence, entry);
    }
}

pub(super) fn collect_ranges(sequences: impl IntoIterator<Item = u64>) -> RangeSet<u64> {
    sequences.into_iter().map(|sequence| sequence..sequence + 1).collect()
}
