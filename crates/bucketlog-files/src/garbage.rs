//! Removes files and frees the providers' space.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bucketlog_client::ErrorKind;
use bucketlog_proof::Digest;
use futures::stream::{self, StreamExt, TryStreamExt};
use rangemap::RangeSet;

use super::catalog::{Attachment, AttachmentChange, Catalog, ChunkLocation, PackUsage};
use super::envelope::{BodyKind, PACK_BYTES, decompress_bytes, is_stream_chunk};
use super::error::{FileError, MAX_ATTEMPTS, Result, retry_after_collection};
use super::packs::{ClaimedChunks, MAX_PACK_CHUNKS, Pack, PackBuilder, fetch_free_bytes, group_chunks, hash_chunk};
use super::record::Operation;
use super::source::collect_ranges;
use super::vault::Shared;
use super::{ContentId, StoredEntry, Vault, VaultPath, Version};

/// The most ranges that one record closes. Such a record is small enough for a bucket that has reached its quota.
const MAX_CLOSED_RANGES_PER_RECORD: usize = 1024;
/// A record with this many indexes of one chunk is as small.
const MAX_INDEXED_PACKS_PER_RECORD: usize = 256;
/// The name of a conflict copy is shortened to at least this length, and may then be that of several files.
const MIN_SHORTENED_NAME_BYTES: usize = 252;
/// The most packs that a rewrite stores before it deletes the replaced ones. Full disks keep little room for the copies.
const REWRITE_BATCH_PACKS: usize = 8;
/// The small entries that one task reads at once.
const READ_CONCURRENCY: usize = 8;

/// What [`Vault::collect_garbage`] deletes in addition to the chunks that no version uses.
#[derive(Clone, Debug, Default)]
pub struct GarbageOptions {
    /// The tree whose old versions are discarded.
    pub path: VaultPath,
    /// The number of old versions of each file that stay restorable, or `None` for all.
    pub keep_count: Option<u32>,
    /// Also deletes the packs of uploads that have not finished. One that is still running then uploads them again.
    pub includes_unfinished: bool,
}

/// What [`Vault::collect_garbage`] or [`Vault::delete_tree`] freed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GarbageReport {
    /// Packs and inline files that the providers were told to delete.
    pub deleted_pack_count: usize,
    /// The compressed length of the chunks that were moved out of those packs.
    pub rewritten_bytes: u64,
    /// Packs that stay because they belong to an upload that is running or was interrupted.
    pub unfinished_pack_count: usize,
    /// True if deleted contents or names stay, because the quota leaves no room to rewrite them.
    pub lacks_quota: bool,
}

/// The result of [`Vault::select_data_entries`].
#[derive(Default)]
struct DataEntries {
    sequences: RangeSet<u64>,
    /// The hash and length of the chunk of each stream's pack among them. It is empty if they include parts.
    stream_chunks: BTreeMap<u64, (Digest, u32)>,
}

/// A removal that [`Vault::prepare_removal`] has checked.
pub(super) struct Removal<'a> {
    path: &'a VaultPath,
    discards_versions: bool,
    /// It applies to the versions below this number.
    pub log_size: u64,
}

impl Vault {
    /// Removes `path` and everything below it, and keeps their history. Returns the number of removed paths.
    ///
    /// This device's queued edits of the tree are saved first. A path that another device changes concurrently stays.
    pub async fn remove_tree(&self, path: &VaultPath) -> Result<usize> {
        let removal = self.prepare_removal(path, false).await?;
        self.commit_removal(&removal, &[]).await
    }

    /// Removes `path` and everything below it with all their versions, and frees the space. It cannot be undone.
    pub async fn delete_tree(&self, path: &VaultPath) -> Result<(usize, GarbageReport)> {
        let _token = self.0.deletion_token.clone();
        let removal = self.prepare_removal(path, true).await?;
        self.finish_deletion(path, self.commit_removal(&removal, &[]).await).await
    }

    /// Frees the space after [`Self::commit_removal`] has returned `result`.
    async fn finish_deletion(&self, path: &VaultPath, result: Result<usize>) -> Result<(usize, GarbageReport)> {
        match result {
            Err(FileError::NotFound { .. }) => Ok((0, self.resume_collection(path).await?)),
            result => Ok((result?, self.run_collection(&GarbageOptions::default(), true).await?)),
        }
    }

    /// Like [`Self::finish_deletion`], for a namespace, whose operations otherwise run again in the bucket's successor.
    pub(super) async fn finish_routed_deletion(
        &self,
        path: &VaultPath,
        result: Result<usize>,
    ) -> Result<(usize, GarbageReport)> {
        let is_saved = result.is_ok();
        let result = self.finish_deletion(path, result).await;
        result.map_err(|error| if is_saved { error.mark_failure_after_save() } else { error })
    }

    /// Deletes the packs that no version uses, and rewrites those that are partly used, so that no deleted contents
    /// stay readable. It then replaces all records by a snapshot without the deleted names.
    ///
    /// It is safe while other devices read, write or collect, and continues where an interrupted call stopped.
    pub async fn collect_garbage(&self, options: &GarbageOptions) -> Result<GarbageReport> {
        match self.run_collection(options, false).await {
            Err(FileError::NotFound { .. }) => self.resume_collection(&options.path).await,
            result => result,
        }
    }

    /// Finishes a collection that has already dropped the name `path`. Fails with `NotFound` if nothing was left to do.
    async fn resume_collection(&self, path: &VaultPath) -> Result<GarbageReport> {
        let get_last_deletion = || self.0.state.read().last_deletion;
        let last_deletion = get_last_deletion();
        if !self.0.state.read().catalog.list_summaries(path).is_empty() {
            let report = self.run_collection(&GarbageOptions::default(), true).await?;
            if report.lacks_quota || get_last_deletion() > last_deletion {
                return Ok(report);
            }
        }
        Err(FileError::NotFound { path: path.clone() })
    }

    /// With `keeps_inline_versions`, it does not download and upload the history of all autosaves to compress it.
    async fn run_collection(&self, options: &GarbageOptions, keeps_inline_versions: bool) -> Result<GarbageReport> {
        let _guard = self.0.collection_lock.lock().await;
        let _token = self.0.deletion_token.clone();
        self.check_deletion_grant().await?;
        let log_size = self.refresh_history().await?;
        self.check_lost_entries()?;
        if let Some(keep_count) = options.keep_count {
            self.list_history(&options.path).await?;
            let operations = self.list_discards(&options.path, log_size, keep_count, false);
            if !operations.is_empty() {
                self.append_freeing_record(operations).await?;
            }
        }
        let mut report = GarbageReport::default();
        let range = self.select_unindexed_range(options);
        let DataEntries { sequences: mut unindexed, stream_chunks } =
            self.find_unindexed_entries(range.clone(), options.includes_unfinished).await?;
        if !options.includes_unfinished {
            self.index_stream_packs(stream_chunks).await?.into_iter().for_each(|range| unindexed.remove(range));
        }
        // Deleting comes first, because the other steps need free quota. In a full bucket, the first compaction frees
        // the room to rewrite packs.
        report.deleted_pack_count += self.delete_unused_entries(options, unindexed).await?;
        self.0.state.write().catalog.collected_size = range.end;
        let mut attempt = 1;
        loop {
            let (deleted_pack_count, earlier_count) = (AtomicUsize::new(0), report.deleted_pack_count);
            let rewrite_packs = || self.rewrite_packs(keeps_inline_versions, &deleted_pack_count);
            let rewrite = allow_full_bucket(retry_after_collection(rewrite_packs).await)?;
            report.deleted_pack_count += deleted_pack_count.into_inner();
            report.deleted_pack_count += self.delete_unused_entries(options, RangeSet::new()).await?;
            // The replaced packs have freed the room for further ones.
            if rewrite.is_none() && report.deleted_pack_count > earlier_count {
                continue;
            }
            let compaction = allow_full_bucket(retry_after_collection(|| self.compact_records()).await)?;
            report.deleted_pack_count += self.delete_unused_entries(options, RangeSet::new()).await?;
            report.rewritten_bytes += rewrite.unwrap_or(0);
            report.lacks_quota = rewrite.is_none() || compaction.is_none();
            // Another device's write may have named a pack after its rewrite, which then stays.
            let has_old_pack = || {
                let catalog = &self.0.state.read().catalog;
                let chunks = catalog.list_chunks_to_rewrite(true);
                chunks
                    .iter()
                    .flat_map(|(hash, _)| catalog.chunks.list_locations(hash))
                    .any(|location| location.pack < log_size)
            };
            match rewrite {
                None if attempt == 1 && compaction.is_some() => {}
                Some(1..) if has_old_pack() => {
                    (attempt < MAX_ATTEMPTS).then_some(()).ok_or(FileError::ConcurrentCollection)?
                }
                _ => break,
            }
            attempt += 1;
        }
        self.restore_reserve().await?;
        report.unfinished_pack_count = self.list_packs(|pack| !pack.uncommitted_chunks.is_empty()).len();
        Ok(report)
    }

    /// Fails unless `path` may be removed, and ends this device's unfinished changes of it, which would restore it.
    pub(super) async fn prepare_removal<'a>(
        &self,
        path: &'a VaultPath,
        discards_versions: bool,
    ) -> Result<Removal<'a>> {
        if path.is_root() {
            return Err(FileError::InvalidInput(
                "the root cannot be removed; name the paths that `bucketlog ls` lists".into(),
            ));
        }
        if discards_versions {
            self.load_history(self.check_deletion_grant().await?).await?;
            self.check_lost_entries()?;
        } else {
            self.refresh().await?;
        }
        match self.flush_tree(path).await {
            // After an outage, a provider may still save the edit.
            Err(FileError::Client(error)) if error.kind() == ErrorKind::Unavailable => Err(error)?,
            Err(_) if discards_versions => self.discard_queued_tree(path).await?,
            result => result?,
        }
        if let Some(hooks) = self.0.removal_hooks.get() {
            match hooks.prepare_removal(self, path).await {
                Err(error) if error.is_quota_exceeded() && discards_versions && self.delete_reserves().await? => {
                    hooks.prepare_removal(self, path).await?
                }
                result => result?,
            }
        }
        Ok(Removal { path, discards_versions, log_size: self.0.state.read().log_size })
    }

    /// Removes the tree, and in the same record its shared folders `detached`. Returns the number of removed paths.
    pub(super) async fn commit_removal(&self, removal: &Removal<'_>, detached: &[Attachment]) -> Result<usize> {
        let &Removal { path, discards_versions, log_size } = removal;
        let to_operation = |Attachment { share, number, .. }: &Attachment| {
            Operation::ChangeAttachment(AttachmentChange::Remove { id: share.get_id(), is_attached: number.is_some() })
        };
        let mut operations = Vec::from_iter(detached.iter().map(to_operation));
        operations.push(Operation::RemoveTree { path: path.clone(), log_size });
        // Deleting also applies to the history of a path that is already removed, unless that belongs to a renamed file.
        let is_found = match discards_versions {
            true if self.0.has_versions(path) => {
                operations.extend(self.list_discards(path, log_size, 0, true));
                operations.len() > 1
            }
            _ => self.get_item(path).is_some(),
        };
        if !is_found && detached.is_empty() {
            return Err(FileError::NotFound { path: path.clone() });
        }
        let former_paths = if discards_versions { self.list_former_tree_paths(path) } else { BTreeSet::new() };
        let (sequence, outcome) = match discards_versions {
            true => self.append_freeing_record(operations).await?,
            false => self.append_record(operations).await?,
        };
        if discards_versions {
            self.record_own_deletion(sequence, path, &former_paths).await;
        }
        if let Some(hooks) = self.0.removal_hooks.get() {
            hooks.finish_removal(self, path).await;
        }
        let is_detached =
            |(index, item): &(usize, &Attachment)| item.number.is_some() && !outcome.rejected_indexes.contains(index);
        Ok(outcome.removed_count + detached.iter().enumerate().filter(is_detached).count())
    }

    fn list_former_tree_paths(&self, root: &VaultPath) -> BTreeSet<VaultPath> {
        let (share_changes, catalog) = (self.0.get_share_changes(), &self.0.state.read().catalog);
        self.0.get_history(catalog, &share_changes).list_former_tree_paths(root)
    }

    /// Drops this device's queued edits of the tree `root`.
    pub(super) async fn discard_queued_tree(&self, root: &VaultPath) -> Result<()> {
        for path in self.list_queued_paths().await?.iter().filter(|path| path.is_within(root)) {
            self.discard_queued_edits(path).await?;
        }
        Ok(())
    }

    /// Returns true if the log has a pack that no record uses yet, as of the last replay.
    pub(super) async fn has_unfinished_packs(&self) -> Result<bool> {
        let log_size = self.0.state.read().log_size;
        Ok(!self.list_packs(|pack| !pack.uncommitted_chunks.is_empty()).is_empty()
            || !self.find_unindexed_entries(0..log_size, true).await?.sequences.is_empty())
    }

    /// Indexes those of the unindexed `packs` of streams whose chunks no version has had, and returns them. Their streams
    /// may be running, and cannot upload them again. It needs the history.
    async fn index_stream_packs(&self, mut packs: BTreeMap<u64, (Digest, u32)>) -> Result<RangeSet<u64>> {
        {
            let chunks = &self.0.state.read().catalog.chunks;
            packs.retain(|sequence, (hash, _)| chunks.is_known_entry(*sequence) || !chunks.is_referenced(hash));
        }
        let to_operation = |(&sequence, chunk): (&u64, &_)| Operation::IndexPack { sequence, chunks: vec![*chunk] };
        for operations in Vec::from_iter(packs.iter().map(to_operation)).chunks(MAX_INDEXED_PACKS_PER_RECORD) {
            self.append_freeing_record(operations.to_vec()).await?;
        }
        Ok(collect_ranges(packs.into_keys()))
    }

    /// Deletes the packs from `start` on that hold the `claimed` chunks of a failed stream, unless a version or another stream
    /// of this handle uses them.
    pub(super) async fn delete_stream_packs(&self, claimed: ClaimedChunks, start: u64) -> Result<()> {
        let _guard = self.0.collection_lock.lock().await;
        let _token = self.0.deletion_token.clone();
        self.check_deletion_grant().await?;
        let log_size = self.refresh_history().await?;
        self.check_lost_entries()?;
        let mut packs = self.find_unindexed_entries(start..log_size.max(start), false).await?.stream_chunks;
        let sequences = {
            let chunks = &mut self.0.state.write().catalog.chunks;
            for PackUsage { sequence, uncommitted_chunks, .. } in chunks.list_uncommitted_packs() {
                if let [(hash, location)] = uncommitted_chunks[..] {
                    packs.insert(sequence, (hash, location.length));
                }
            }
            let mut others = Vec::from_iter(self.0.running_streams.lock().iter().filter_map(Weak::upgrade));
            others.retain(|other| !Arc::ptr_eq(other, &claimed.0));
            packs.retain(|sequence, (hash, _)| {
                *sequence >= start
                    && claimed.0.lock().contains(hash)
                    && !others.iter().any(|other| other.lock().contains(hash))
            });
            // No later stream reuses them.
            chunks.unreadable_packs.extend(packs.keys());
            collect_ranges(packs.into_keys())
        };
        if !sequences.is_empty() {
            self.delete_unused_entries(&GarbageOptions::default(), sequences.clone()).await?;
            self.0.state.write().catalog.chunks.unreadable_packs.retain(|pack| !sequences.contains(pack));
            self.restore_reserve().await?;
        }
        Ok(())
    }

    /// Returns the operations that discard the old versions of `path`, and their contents in its removed conflict copies.
    fn list_discards(&self, path: &VaultPath, log_size: u64, keep_count: u32, is_removed: bool) -> Vec<Operation> {
        let (share_changes, catalog) = (self.0.get_share_changes(), &self.0.state.read().catalog);
        let history = self.0.get_history(catalog, &share_changes);
        let mut operations = history.list_discards(path, log_size, keep_count, is_removed);
        let last_stored = catalog.get_versions(path).iter().rfind(|version| version.node().is_some());
        let has_left = last_stored.is_some_and(|version| history.follow_file(path, version.number, true) != *path);
        let paths = history.list_former_paths(path).into_iter().chain((!has_left).then(|| path.clone()));
        operations.extend(paths.flat_map(|path| list_copy_discards(catalog, &path, keep_count)));
        operations
    }

    /// Returns a fresh log size.
    async fn check_deletion_grant(&self) -> Result<u64> {
        let log_size = self.refresh().await?;
        if self.0.may_delete() { Ok(log_size) } else { Err(FileError::DeletionNotGranted) }
    }

    fn list_packs(&self, is_selected: impl Fn(&PackUsage) -> bool) -> Vec<PackUsage> {
        self.0.state.read().catalog.chunks.list_pack_usage().filter(is_selected).collect()
    }

    async fn compact_records(&self) -> Result<()> {
        self.refresh().await?;
        if self.list_unreadable_entries().is_empty() && !self.0.state.read().has_changes {
            return Ok(());
        }
        match self.store_compaction().await {
            Err(error) if error.is_quota_exceeded() && self.delete_reserves().await? => self.store_compaction().await,
            result => result,
        }
    }

    /// Closes `unused`, the unused packs and the pages of old snapshots. Then it deletes each closed entry that no
    /// version uses, and returns the number of packs among them.
    async fn delete_unused_entries(&self, options: &GarbageOptions, mut unused: RangeSet<u64>) -> Result<usize> {
        let unindexed_count = unused.iter().cloned().flatten().count();
        let is_collectable = |pack: &PackUsage| options.includes_unfinished || pack.uncommitted_chunks.is_empty();
        let packs = self.list_packs(|pack| pack.live_chunks.is_empty() && !pack.info.is_inline && is_collectable(pack));
        unused.extend(collect_ranges(packs.iter().map(|pack| pack.sequence)));
        unused.extend(self.0.state.read().list_obsolete_pages());
        let ranges = Vec::from_iter(unused);
        // The link of an empty record points readers to the latest compaction.
        let empty_batch = (ranges.is_empty() && !self.0.state.read().is_compaction_linked()).then_some(&[][..]);
        for ranges in ranges.chunks(MAX_CLOSED_RANGES_PER_RECORD).chain(empty_batch) {
            self.append_freeing_record(vec![Operation::CloseEntries { ranges: ranges.to_vec() }]).await?;
        }
        let head = self.0.log.fetch_head().await?;
        self.replay_log(head.size).await?;
        let (mut deletable, authenticated) = {
            let state = self.0.state.read();
            (state.list_deletable_entries(), state.catalog.chunks.authenticated.clone())
        };
        if !head.has_initial_policy() {
            // A writer can call any entry a pack or a page.
            let doubtful = deletable.iter().flat_map(|range| authenticated.gaps(range)).collect();
            deletable = &(&deletable & &authenticated) | &self.select_data_entries(doubtful, true).await?.sequences;
        }
        let pack_count = self.list_packs(|pack| deletable.contains(&pack.sequence)).len();
        if !deletable.is_empty() {
            self.delete_entries(deletable.into_iter().collect()).await?;
            self.refresh().await?;
        }
        Ok(pack_count + unindexed_count)
    }

    /// Copies the live chunks out of records, and out of packs that are closed, partly used or duplicated.
    /// Returns the bytes written. It deletes the replaced packs of each batch but the last, and counts them.
    async fn rewrite_packs(&self, keeps_inline_versions: bool, deleted_pack_count: &AtomicUsize) -> Result<u64> {
        self.refresh().await?;
        let chunks = self.0.state.read().catalog.list_chunks_to_rewrite(keeps_inline_versions);
        self.0.total_bytes.fetch_add(chunks.iter().map(|chunk| u64::from(chunk.1.length)).sum(), Ordering::Relaxed);
        if chunks.is_empty() {
            return Ok(0);
        }
        let free_bytes = fetch_free_bytes(self.clone()).await;
        let records = collect_ranges(self.list_packs(|pack| pack.info.is_inline).iter().map(|pack| pack.sequence));
        let groups = group_whole_packs(&chunks, &records, free_bytes);
        let (mut groups, mut byte_count) = (groups.into_iter(), 0);
        loop {
            let batch = Vec::from_iter(groups.by_ref().take(REWRITE_BATCH_PACKS));
            let upload = self.upload_packs(batch.into_iter().map(|group| self.clone().copy_chunks(group))).await?;
            if !upload.operations.is_empty() {
                self.append_freeing_record(upload.operations).await?;
            }
            upload.refusal.map_or(Ok(()), |refusal| Err(FileError::clone(&refusal)))?;
            byte_count += upload.byte_count;
            if groups.len() == 0 {
                return Ok(byte_count);
            }
            let pack_count = self.delete_unused_entries(&GarbageOptions::default(), RangeSet::new()).await?;
            deleted_pack_count.fetch_add(pack_count, Ordering::Relaxed);
        }
    }

    /// A malformed pack stays as it is, and stops nothing else.
    pub(super) async fn copy_chunks(self, chunks: Vec<(Digest, ChunkLocation)>) -> Result<((), PackBuilder, usize)> {
        let runs: Vec<Vec<_>> = chunks.chunk_by(|left, right| left.1.pack == right.1.pack).map(<[_]>::to_vec).collect();
        let read_run = |run: Vec<(Digest, ChunkLocation)>| {
            let sequence = run[0].1.pack;
            let is_record = self.0.state.read().record_entries.contains(&sequence);
            let copy_run = move |_: &Shared, pack: Pack| -> Result<Vec<_>> {
                run.into_iter().map(|(hash, location)| Ok((hash, pack.get_chunk(&hash, location)?.to_vec()))).collect()
            };
            self.load_pack(sequence, is_record, copy_run)
        };
        let (mut builder, mut results) =
            (PackBuilder::default(), stream::iter(runs).map(read_run).buffered(READ_CONCURRENCY).boxed());
        while let Some(result) = results.next().await {
            if !matches!(result, Err(FileError::Malformed { .. } | FileError::MissingKey { .. })) {
                result?.into_iter().for_each(|(hash, chunk)| builder.push_chunk(hash, &chunk));
            }
        }
        Ok(((), builder, chunks.iter().map(|chunk| chunk.1.length as usize).sum()))
    }

    /// Returns the entries in which to look for unindexed packs.
    ///
    /// An interrupted upload can leave such packs with a version's contents, and they precede that version.
    fn select_unindexed_range(&self, options: &GarbageOptions) -> Range<u64> {
        let state = self.0.state.read();
        let (start, end) = (state.catalog.collected_size, state.catalog.find_last_discarded_version().unwrap_or(0));
        if options.includes_unfinished { 0..state.log_size } else { start..end.max(start) }
    }

    /// Finds the packs and pages in `range` that no record lists yet. It reads every entry that no record explains.
    async fn find_unindexed_entries(&self, range: Range<u64>, includes_parts: bool) -> Result<DataEntries> {
        let unknown = {
            let state = self.0.state.read();
            let is_unknown = |item: &u64| {
                !state.metadata_entries.contains(item)
                    && !state.record_entries.contains(item)
                    && !state.page_entries.contains(item)
                    && !state.catalog.chunks.is_known_entry(*item)
            };
            collect_ranges(state.catalog.chunks.closed.gaps(&range).flatten().filter(is_unknown))
        };
        self.select_data_entries(unknown, includes_parts).await
    }

    /// Reads `sequences`, and returns the packs and pages among them, and with `includes_parts` the parts.
    async fn select_data_entries(&self, sequences: RangeSet<u64>, includes_parts: bool) -> Result<DataEntries> {
        let mut selected = DataEntries::default();
        let mut entries = stream::iter(sequences)
            .flat_map_unordered(READ_CONCURRENCY, |range| self.0.log.read_entries(range))
            .boxed();
        while let Some(entry) = entries.try_next().await? {
            let range = entry.sequence..entry.sequence + 1;
            match self.0.initial_keyring.open_header(&entry.blob).map(|header| header.body_kind) {
                Some(BodyKind::Pack) => {
                    selected.sequences.insert(range.clone());
                    if !includes_parts {
                        let chunk = self.run_blocking(move |shared| shared.decode_stream_chunk(&entry)).await;
                        selected.stream_chunks.extend(chunk.map(|chunk| (range.start, chunk)));
                    }
                }
                Some(BodyKind::Page) => selected.sequences.insert(range),
                Some(BodyKind::Part) if includes_parts => selected.sequences.insert(range),
                None if entry.blob.is_empty() => self.0.state.write().catalog.chunks.mark_deleted(range),
                _ => {}
            }
        }
        Ok(selected)
    }
}

impl Shared {
    /// Returns the hash and length of the chunk in the pack `entry`, if a stream has written that.
    fn decode_stream_chunk(&self, StoredEntry { sequence, blob, .. }: &StoredEntry) -> Option<(Digest, u32)> {
        let keyring = self.state.read().keyring.clone();
        let (_, frame) = keyring.decrypt_entry(*sequence, blob).ok().filter(|(_, frame)| is_stream_chunk(frame))?;
        let chunk = decompress_bytes(*sequence, &frame, PACK_BYTES).ok()?;
        Some((hash_chunk(&chunk), chunk.len() as u32))
    }

    /// Returns true if the tree `root` has a version, under whichever path. It needs the history.
    fn has_versions(&self, root: &VaultPath) -> bool {
        let (share_changes, catalog) = (self.get_share_changes(), &self.state.read().catalog);
        catalog.walk_tree(root).next().is_some()
            || !self.get_history(catalog, &share_changes).list_versions(root).is_empty()
    }
}

/// Groups `chunks` into new packs, smallest first. No source pack is split, so each saved group makes some deletable.
///
/// Packs are merged only up to half of `free_bytes`. `records` always are, because they compress well only together.
fn group_whole_packs(
    chunks: &[(Digest, ChunkLocation)],
    records: &RangeSet<u64>,
    free_bytes: u64,
) -> Vec<Vec<(Digest, ChunkLocation)>> {
    let mut groups = Vec::<(u64, Vec<_>)>::new();
    let runs = chunks.chunk_by(|left, right| left.1.pack == right.1.pack);
    // A false index can list more chunks than a pack holds.
    for run in runs.flat_map(|run| group_chunks(run.iter().copied(), |chunk| chunk.1.length as usize)) {
        let run_bytes = run.iter().map(|chunk| u64::from(chunk.1.length)).sum();
        let room_bytes = if records.contains(&run[0].1.pack) { u64::MAX } else { free_bytes / 2 };
        match groups.last_mut() {
            Some((byte_count, group))
                if *byte_count + run_bytes <= room_bytes.min(PACK_BYTES as u64)
                    && group.len() + run.len() <= MAX_PACK_CHUNKS =>
            {
                *byte_count += run_bytes;
                group.extend(run);
            }
            _ => groups.push((run_bytes, run)),
        }
    }
    groups.sort_by_key(|(byte_count, _)| *byte_count);
    groups.into_iter().map(|(_, group)| group).collect()
}

fn list_copy_discards(catalog: &Catalog, path: &VaultPath, keep_count: u32) -> Vec<Operation> {
    let nodes = catalog.list_summaries(path).into_iter().filter_map(|summary| summary.node);
    let own_ids: BTreeSet<ContentId> = nodes.map(|node| node.content_id).collect();
    let mut operations = Vec::new();
    let siblings = catalog.walk_tree(&path.parent().unwrap_or_default());
    for (copy, versions) in siblings.filter(|(copy, _)| catalog.get_current(copy).is_none()) {
        let is_copied = |version: &&Version| {
            let Some(source_number) = version.source_number else { return false };
            let has_source =
                || catalog.find_content_id(path, source_number) == catalog.find_content_id(copy, version.number);
            *copy == path.to_conflict_path(&version.number.to_string())
                && (copy.name_bytes().len() < MIN_SHORTENED_NAME_BYTES || has_source())
        };
        let Some(copied) = versions.iter().find(is_copied) else { continue };
        // A file that lost its name to a directory was never a version of `path`.
        let copied_id = catalog.find_content_id(copy, copied.number);
        let is_selected = |version: &&Version| {
            let node = version.node().filter(|node| !node.is_directory() && (keep_count == 0 || node.size() > 0));
            node.map(|node| node.content.compute_id()).is_some_and(|id| Some(id) == copied_id || own_ids.contains(&id))
        };
        let selected = versions.iter().rev().filter(is_selected).skip(keep_count as usize);
        operations
            .extend(selected.map(|version| Operation::DiscardVersion { path: copy.clone(), number: version.number }));
    }
    operations
}

/// Returns `None` if the quota refused a step.
fn allow_full_bucket<T>(result: Result<T>) -> Result<Option<T>> {
    if result.as_ref().is_err_and(FileError::is_quota_exceeded) { Ok(None) } else { result.map(Some) }
}
