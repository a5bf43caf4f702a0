//! Limits the effect of lost entries, which an import has omitted or an application has deleted, to the data in them.

use std::sync::atomic::Ordering;

use bucketlog_proof::{Deletion, EntryKind};
use futures::future;
use futures::stream::{self, StreamExt, TryStreamExt};
use rangemap::RangeSet;

use super::catalog::Catalog;
use super::envelope::{BodyKind, SnapshotPointer};
use super::error::{FileError, Result};
use super::replica::{Replica, decode_page};
use super::source::{EntrySource, READ_CONCURRENCY, collect_ranges};
use super::{StoredEntry, Vault};
use crate::cache::ImportedPacks;

/// The most entries that one step of a search for pages reads. Steps start at 1 entry and double.
const MAX_SCAN_LENGTH: usize = 1024;
/// The number of packs after which [`Vault::check_imported_packs`] stores its progress.
const CHECK_BATCH_LENGTH: usize = 4096;

impl Vault {
    /// Lets this handle and its clones free space in spite of [`Self::list_unreadable_entries`].
    ///
    /// The next collection then makes the readable files the state of all devices, and may delete contents that only
    /// the lost entries describe.
    pub fn allow_lost_entries(&self) {
        self.0.allows_lost_entries.store(true, Ordering::Relaxed);
    }

    /// Fails if the catalog is incomplete, unless the caller has allowed that. It requires the history.
    pub(super) fn check_lost_entries(&self) -> Result<()> {
        match self.list_unreadable_entries().first() {
            Some(&sequence) if !self.0.allows_lost_entries.load(Ordering::Relaxed) => {
                let reason = "it is deleted or lost, so the chunks that it uses are unknown and none is deleted; \
                              `--allow-missing` accepts the loss";
                Err(FileError::Malformed { sequence, reason: reason.to_owned() })
            }
            _ => Ok(()),
        }
    }

    /// Returns the size of the imported archive if a collection may have accepted a loss of metadata in it, and otherwise 0.
    /// The log then no longer shows whether a missing version below that size was removed or lost. It needs the history.
    #[doc(hidden)]
    pub async fn fetch_accepted_loss_size(&self) -> Result<u64> {
        if !self.list_unreadable_entries().is_empty() {
            return Ok(0);
        } else if let Some(size) = self.0.accepted_loss_size.get() {
            return Ok(*size);
        }
        let size = self.0.log.fetch_archive_size().await?.unwrap_or(0);
        let packs = collect_ranges(self.0.state.read().catalog.chunks.list_packs(&(0..size)));
        let ranges = Vec::from_iter(packs.gaps(&(0..size)));
        // A collapsed entry has no blob, and may have been the marker of a loss.
        let may_mark_loss = |StoredEntry { sequence, kind, blob, .. }| {
            let is_marker = || Deletion::from_blob(&blob).is_ok_and(|deletion| deletion.contains(sequence));
            future::ready(kind == EntryKind::Delete && (blob.is_empty() || is_marker()))
        };
        let entries = stream::iter(ranges).flat_map_unordered(READ_CONCURRENCY, |range| self.0.log.read_entries(range));
        let has_loss = entries.boxed().try_any(may_mark_loss).await?;
        Ok(*self.0.accepted_loss_size.get_or_init(|| if has_loss { size } else { 0 }))
    }

    /// Returns false if the log is known to be no import. A device asks the log only once.
    pub(super) async fn may_be_import(&self) -> Result<bool> {
        let mut known = self.0.imported_packs.lock().await;
        if known.is_none() {
            *known = self.0.cache.load_imported_packs().await;
        }
        // An import can still use an empty bucket.
        if known.is_none() && self.0.get_verified_size() > 0 {
            let unchecked_ranges = Vec::from_iter(self.0.log.fetch_imported_range().await?);
            let initial = known.insert(ImportedPacks { unchecked_ranges, ..ImportedPacks::default() }).clone();
            self.0.cache.store_imported_packs(&initial).await;
        }
        Ok(known.as_ref().is_some_and(|known| !known.unchecked_ranges.is_empty()))
    }

    /// Finds the packs of the catalog that an import has omitted. A device reads each imported pack's header once.
    #[doc(hidden)]
    pub async fn check_imported_packs(&self) -> Result<()> {
        self.may_be_import().await?;
        let (log, mut known) = (&self.0.log, self.0.imported_packs.lock().await);
        let Some(known) = &mut *known else { return Ok(()) };
        let store_result = |result: ImportedPacks| async move { self.0.cache.store_imported_packs(&result).await };
        let mut unchecked = RangeSet::from_iter(known.unchecked_ranges.iter().cloned());
        let packs = {
            let chunks = &self.0.state.read().catalog.chunks;
            let reserves = chunks.reserves.iter().copied().filter(|reserve| unchecked.contains(reserve));
            Vec::from_iter(unchecked.iter().flat_map(|run| chunks.list_packs(run)).chain(reserves))
        };
        for batch in packs.chunks(CHECK_BATCH_LENGTH) {
            let requests = stream::iter(batch.to_vec()).map(|pack| async move {
                match log.fetch_blob_length(pack).await {
                    // Unless the whole bucket is unavailable, the error concerns only the files in this pack.
                    Err(error) => log.fetch_size().await.map(|_| Err(error)),
                    result => Ok(result),
                }
            });
            let lengths: Vec<_> = requests.buffered(READ_CONCURRENCY).boxed().try_collect().await?;
            for (&pack, length) in batch.iter().zip(lengths) {
                match length {
                    Ok(length) => {
                        known.lost_packs.extend(length.is_none_or(|length| length == 0).then_some(pack));
                        unchecked.remove(pack..pack + 1);
                    }
                    Err(_) => drop(self.0.state.write().catalog.chunks.unreadable_packs.insert(pack)),
                }
            }
            known.unchecked_ranges = unchecked.iter().cloned().collect();
            store_result(known.clone()).await;
        }
        let chunks = &mut self.0.state.write().catalog.chunks;
        chunks.lost_packs.clone_from(&known.lost_packs);
        chunks.reserves.retain(|reserve| !known.lost_packs.contains(reserve));
        Ok(())
    }

    /// Loads the trusted compaction `pointer`, whose record is lost, from the pages that precede that record.
    ///
    /// A compaction reuses pages of any age. The search runs backwards, and skips the entries that later pages explain.
    pub(super) async fn recover_compaction(
        &self,
        source: &mut EntrySource<'_>,
        mut replica: Replica,
        pointer: &SnapshotPointer,
    ) -> Result<Replica> {
        source.load_grants().await?;
        let author = pointer.first_page.map(|page| source.entries[&page].author);
        let (mut pages, mut sequences, mut explained) = (Vec::new(), Vec::new(), RangeSet::new());
        let (mut end, mut scan_length) = (pointer.record, 1);
        loop {
            let gaps = Vec::from_iter(explained.gaps(&(0..end)));
            let batch = Vec::from_iter(gaps.into_iter().flatten().rev().take(scan_length));
            let Some(&start) = batch.last() else { break };
            let headers = source.scan_entries(collect_ranges(batch.iter().copied())).await?;
            let entries = batch.iter().filter_map(|sequence| source.entries.get(sequence)).chain(&headers);
            let found = entries.filter(|entry| {
                (source.keyring.is_trusted(entry.author) || Some(entry.author) == author)
                    && source
                        .keyring
                        .open_header(&entry.blob)
                        .is_some_and(|item| matches!(item.body_kind, BodyKind::Page))
            });
            let (found, page_count) = (collect_ranges(found.map(|entry| entry.sequence)), pages.len());
            source.load_entries(found.clone()).await?;
            for sequence in found.into_iter().flatten().rev() {
                sequences.push(sequence);
                let page = decode_page(&replica.keyring, sequence, &source.entries[&sequence].blob);
                // Only the record had the order of the pages, so an empty one separates each from the next.
                pages.extend([page.unwrap_or_default(), Vec::new()]);
            }
            let chunks = Catalog::recover_pages(&pages[page_count..], pointer.log_size).chunks;
            explained.extend(&collect_ranges(chunks.list_packs(&(0..start))) | &chunks.closed);
            (end, scan_length) = (start, (2 * scan_length).min(MAX_SCAN_LENGTH));
        }
        let pointer = pointer.clone();
        let load_pages = move |_: &_| {
            replica.recover_compaction(pointer, sequences, &pages);
            replica
        };
        Ok(self.run_blocking(load_pages).await)
    }
}
