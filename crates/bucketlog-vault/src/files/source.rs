//! Reads the entries that one replay needs: from memory, from the cache, or else from the log.

use std::collections::BTreeMap;
use std::ops::Range;

use bucketlog_proof::EntryKind;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use rangemap::RangeSet;

use super::envelope::MAX_HEADER_BYTES;
use super::error::{FileError, Result};
use super::keyring::Keyring;
use super::{StoredEntry, Vault};

const READ_CONCURRENCY: usize = 64;

pub(super) struct EntrySource<'a> {
    vault: &'a Vault,
    is_offline: bool,
    pub keyring: Keyring,
    pub entries: BTreeMap<u64, StoredEntry>,
    /// The entries that were found deleted.
    pub deleted: RangeSet<u64>,
}

impl<'a> EntrySource<'a> {
    pub fn new(vault: &'a Vault, is_offline: bool) -> Self {
        let keyring = vault.0.initial_keyring.clone();
        Self { vault, is_offline, keyring, entries: BTreeMap::new(), deleted: RangeSet::new() }
    }

    /// Adds all of `sequences` to [`Self::entries`], in one round trip.
    pub async fn load_entries(&mut self, sequences: RangeSet<u64>) -> Result<()> {
        self.read_entries(sequences, false).await.map(drop)
    }

    /// Adds the metadata entries of `range`. Of the others it returns only the headers, unless they are loaded.
    pub async fn scan_entries(&mut self, range: Range<u64>) -> Result<Vec<StoredEntry>> {
        self.read_entries([range].into(), true).await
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
        let load_cached = move |shared: &super::vault::Shared| -> Vec<_> {
            missing.into_iter().map(|sequence| shared.cache.load_entry(sequence).ok_or(sequence)).collect()
        };
        let mut uncached = RangeSet::new();
        for result in self.vault.run_blocking(load_cached).await {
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
            stream::iter(uncached).flat_map_unordered(READ_CONCURRENCY, |range| log.read_entries(range)).boxed();
        while let Some(mut entry) = entries.try_next().await? {
            let is_kept = !skips_data || self.is_metadata(&entry);
            // The blob shares its buffer with the packs of the same response.
            let length = if is_kept { entry.blob.len() } else { entry.blob.len().min(MAX_HEADER_BYTES) };
            entry.blob = Bytes::copy_from_slice(&entry.blob[..length]);
            if is_kept || length == 0 {
                downloaded.extend(is_kept.then(|| entry.clone()));
                self.insert_entry(entry);
            } else {
                headers.push(entry);
            }
        }
        self.vault
            .run_blocking(move |shared| downloaded.iter().for_each(|entry| shared.cache.store_entry(entry)))
            .await;
        Ok(headers)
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
