//! Brings the replica up to a checkpoint: by replaying the new entries, or by loading a snapshot and those after it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use bucketlog_runtime::{spawn, unwrap_task};
use bucketlog_state::Durability;
use rangemap::RangeSet;

use super::cache::{CacheIndex, Retention};
use super::discovery::{Links, ReplayDepth, Search};
use super::envelope::{Link, SnapshotPointer};
use super::error::{FileError, Result};
use super::replica::{MetadataEntry, Replica};
use super::source::{EntrySource, collect_ranges};
use super::vault::Shared;
use super::writer::KeyConfirmation;
use super::{Vault, VaultPath};
use crate::VaultError;

/// The cache is searched for entries to evict each time that the log has grown by this many.
const EVICTION_INTERVAL_ENTRIES: u64 = 1024;
/// The most outcomes that wait for their writer, which may be another process of the same profile.
const MAX_OUTCOME_COUNT: usize = 1024;

impl Vault {
    /// Replays the log up to a fresh checkpoint, and returns the log size that the cached state has reached.
    pub async fn refresh(&self) -> Result<u64> {
        let mut confirmation = KeyConfirmation::start();
        let head = self.fetch_current_head().await?;
        self.0.record_head(&head);
        let mut log_size = self.replay_log(head.size).await?;
        // Only the history shows whether that snapshot lacks the files of a compaction that an import has damaged.
        if self.0.state.read().has_version_2_base && self.may_be_import().await? {
            self.0.raise_depth(ReplayDepth::History);
            log_size = self.replay_log(log_size).await?;
        }
        confirmation.policy_hash = head.policy_hash;
        self.record_confirmation(confirmation).map(|()| log_size)
    }

    /// Like [`Self::refresh`], after which the catalog may lack old versions. From now on, it has those too.
    #[doc(hidden)]
    pub async fn refresh_history(&self) -> Result<u64> {
        // The latest snapshot comes first, because it leads to the outlines.
        self.load_history(self.refresh().await?).await
    }

    /// Like [`Self::refresh_history`], for a catalog that has reached the fresh `log_size`.
    #[doc(hidden)]
    pub async fn load_history(&self, log_size: u64) -> Result<u64> {
        self.0.raise_depth(ReplayDepth::History);
        let log_size = self.replay_log(log_size).await?;
        self.check_imported_packs().await.map(|()| log_size)
    }

    /// Brings the replica up to the last replay of any process. Fails if a part of that is missing from the cache.
    pub(super) async fn load_cache(&self) -> Result<()> {
        let (mut index, mut is_version_2) = (self.0.cache.load_index().await?, false);
        if index.is_none() && self.0.state.read().log_size == 0 {
            (index, is_version_2) = (self.0.version_2_cache.load_index().await?, true);
        }
        let Some(index) = index else { return Ok(()) };
        if index.link.range.end <= self.0.get_verified_size() {
            self.0.has_catalog.store(true, Ordering::Relaxed);
            return Ok(());
        }
        let (vault, CacheIndex { link, unreadable_packs, replayed_byte_count }) = (self.clone(), index);
        let replay = spawn(async move {
            let (_guard, mut source) = (vault.0.replay_lock.lock().await, EntrySource::new(&vault, true));
            if is_version_2 && vault.0.state.read().log_size > 0 {
                return Ok(());
            } else if is_version_2 {
                source.cache = vault.0.version_2_cache.clone();
            }
            vault.0.replayed_byte_count.store(replayed_byte_count, Ordering::Relaxed);
            vault.0.state.write().catalog.chunks.unreadable_packs.extend(unreadable_packs);
            vault.replay_from(source, link.range.end, Some(link)).await?;
            vault.0.is_unverified.store(is_version_2, Ordering::Relaxed);
            vault.0.has_catalog.store(true, Ordering::Relaxed);
            Ok(())
        });
        unwrap_task(replay).await
    }

    /// Makes the catalog include each write that a process of this device saw saved. It sends a request only if the
    /// cache is new or damaged.
    #[doc(hidden)]
    pub async fn update_catalog(&self) -> Result<()> {
        let result = self.load_cache().await.inspect_err(|error| tracing::warn!(%error, "cannot load the cache"));
        if result.is_err() || !self.0.has_catalog.load(Ordering::Relaxed) {
            self.refresh().await?;
            self.update_cache(false).await;
        }
        Ok(())
    }

    /// On return, no process reads an earlier state than the current one from the cache, even after a power loss.
    pub(super) async fn persist_cache(&self) -> Result<()> {
        self.store_cache_index(Durability::Strict).await
    }

    /// Writes the index. With `evicts`, it also removes the entries that are deleted or exceed the cache's size.
    pub(super) async fn update_cache(&self, evicts: bool) {
        if let Err(error) = self.store_cache_index(Durability::Relaxed).await {
            tracing::warn!(%error, "cannot store the cache's index");
        }
        if evicts && self.0.cache.is_enabled() {
            self.0.cache.evict_entries(self.run_blocking(Shared::build_retention_policy).await).await;
        }
    }

    async fn store_cache_index(&self, durability: Durability) -> Result<()> {
        let Shared { cache, version_2_cache, is_cache_migrated, .. } = &*self.0;
        let Some(index) = self.0.build_cache_index() else { return Ok(()) };
        cache.store_index(&index, durability).await?;
        if !is_cache_migrated.swap(true, Ordering::Relaxed) {
            cache.remove_earlier_index().await;
            version_2_cache.remove_earlier_index().await;
            version_2_cache.evict_entries(|_| Retention::Obsolete).await;
        }
        Ok(())
    }

    /// Returns once the cache has everything that a start without the network loads.
    pub(super) async fn cache_metadata(&self) -> Result<()> {
        if !self.0.cache.is_enabled() {
            return Ok(());
        }
        let _guard = self.0.replay_lock.lock().await;
        let sequences = list_required_entries(&self.0.state.read());
        EntrySource::new(self, false).load_entries(sequences.clone()).await?;
        self.0.cache.check_entries(sequences.into_iter().flatten().collect()).await?;
        self.store_cache_index(Durability::Relaxed).await
    }

    /// Downloads the latest snapshot if replay has skipped its pages, because the next start loads it from the cache.
    async fn cache_snapshot(&self) -> Result<()> {
        let (record, entries) = {
            let state = self.0.state.read();
            let Some(pointer) = state.snapshot.as_ref().filter(|_| self.0.cache.is_enabled()) else { return Ok(()) };
            (pointer.record, collect_ranges(pointer.key_entries.iter().chain(&state.snapshot_pages).copied()))
        };
        if *self.0.cached_snapshot.lock() != Some(record) {
            EntrySource::new(self, false).load_entries(entries).await?;
            *self.0.cached_snapshot.lock() = Some(record);
        }
        Ok(())
    }

    /// Returns the size that the replica has reached, which is at least `log_size`.
    pub(super) async fn replay_log(&self, log_size: u64) -> Result<u64> {
        // A task finishes the replay even if the caller is cancelled, so no stale result ever replaces the state.
        let vault = self.clone();
        let replay = spawn(async move {
            let _guard = vault.0.replay_lock.lock().await;
            let mut source = EntrySource::new(&vault, false);
            source.entries = vault.0.own_entries.lock().metadata.clone();
            let before = vault.0.get_cache_position();
            vault.replay_from(source, log_size, None).await?;
            if let Err(error) = vault.cache_snapshot().await {
                tracing::warn!(%error, "cannot cache the latest snapshot");
            }
            let after = vault.0.get_cache_position();
            if let Some(byte_count) = vault.0.log.get_known_byte_count()
                && vault.0.log.get_known_size() <= after.log_size
            {
                vault.0.replayed_byte_count.store(byte_count, Ordering::Relaxed);
            }
            // The index of an empty log shows the next start that the cache is not new.
            if !vault.0.has_catalog.swap(true, Ordering::Relaxed) || after != before {
                vault.0.own_entries.lock().remove_below(after.log_size);
                vault.update_cache(after.eviction_epoch != before.eviction_epoch).await;
            }
            Ok(after.log_size)
        });
        unwrap_task(replay).await
    }

    async fn replay_from(
        &self,
        mut source: EntrySource<'_>,
        mut log_size: u64,
        cached_link: Option<Link>,
    ) -> Result<()> {
        let (mut rejected_pointers, mut has_reloaded) = (Vec::new(), false);
        if log_size == 0 && self.0.is_unverified.load(Ordering::Relaxed) {
            return self.0.apply_tail(Some(Replica::new(self.0.initial_keyring.clone())), &[], 0);
        }
        loop {
            source.set_log_size(log_size);
            let known_deleted = source.deleted.clone();
            let Some(mut search) = self.0.plan_search(log_size, has_reloaded, &rejected_pointers) else {
                return Ok(());
            };
            cached_link.iter().for_each(|link| search.add_trusted_link(link.clone()));
            let tail = self.find_tail(&mut source, &mut search).await?;
            let snapshot = search.get_snapshot().map(|(pointer, is_trusted)| (pointer.clone(), is_trusted));
            // A compaction whose record was found deleted just now is more likely replaced than lost.
            let is_required = search.has_trusted_compaction() && source.deleted == known_deleted;
            let Search { range, depth, .. } = search;
            let base = match &snapshot {
                Some((pointer, is_trusted)) => {
                    Some(self.load_snapshot(&mut source, pointer, *is_trusted, is_required, &tail, depth).await)
                }
                None => (range.start == 0).then(|| Ok(Replica::new(self.0.initial_keyring.clone()))),
            };
            // A compaction beyond `log_size` may have deleted those entries. Its pointer precedes the deletion.
            if source.deleted != known_deleted && cached_link.is_none() {
                log_size = self.0.log.fetch_size().await?;
                continue;
            }
            match base.transpose() {
                Err(FileError::Malformed { .. }) if !is_required => {
                    rejected_pointers.extend(snapshot.map(|(pointer, _)| pointer))
                }
                // The old versions stand in for lost current ones, and all devices must have the same current files.
                Ok(Some(replica)) if !replica.has_history && !replica.lost_entries.is_empty() => {
                    self.0.raise_depth(ReplayDepth::History);
                }
                base => {
                    // The first load follows only links, and the only link to a compaction may be lost.
                    let (base, is_first_load) = (base?, self.0.get_verified_size() == 0);
                    self.run_blocking(move |shared| shared.apply_tail(base, &tail, range.end)).await?;
                    has_reloaded = range.start == 0 && !is_first_load;
                }
            }
        }
    }

    /// Runs `search`. When it reloads the history, outlines replace the inline records.
    async fn find_tail(&self, source: &mut EntrySource<'_>, search: &mut Search<'_>) -> Result<Vec<MetadataEntry>> {
        let mut outlines = BTreeMap::new();
        if search.depth == ReplayDepth::History && search.range.start == 0 {
            let (keyring, pages) = {
                let state = self.0.state.read();
                (state.keyring.clone(), state.list_outline_pages())
            };
            outlines = search.load_outlines(source, &keyring, pages).await?;
            search.skipped_entries.extend(collect_ranges(outlines.keys().copied()));
        }
        let mut tail = search.find_metadata(source).await?;
        tail.extend(outlines.split_off(&search.get_start()).into_values().map(MetadataEntry::from));
        tail.sort_by_key(|item| item.entry.sequence);
        Ok(tail)
    }

    /// With `is_required`, `pointer` is a trusted compaction, below which replay would find deleted records.
    async fn load_snapshot(
        &self,
        source: &mut EntrySource<'_>,
        pointer: &SnapshotPointer,
        is_trusted: bool,
        is_required: bool,
        tail: &[MetadataEntry],
        depth: ReplayDepth,
    ) -> Result<Replica> {
        let (mut replica, has_history) = (Replica::new(self.0.initial_keyring.clone()), depth > ReplayDepth::Current);
        let key_entries: Vec<_> = pointer.key_entries.iter().map(|sequence| source.entries[sequence].clone()).collect();
        let snapshot = match replica.open_snapshot(pointer, &key_entries, tail, has_history) {
            Err(VaultError::Malformed { .. }) if is_required => {
                return self.recover_compaction(source, replica, pointer).await;
            }
            result => result?,
        };
        let is_authorized = match (&snapshot.compaction, replica.granted_signer) {
            _ if is_trusted => true,
            (Some(_), Some(signer)) => self.verify_deleter(&signer, pointer.record).await?,
            (compaction, _) => compaction.is_some(),
        };
        if !is_authorized {
            let reason = "it is not a compaction by a key that may delete".to_owned();
            return Err(FileError::Malformed { sequence: pointer.record, reason });
        }
        source.load_entries(collect_ranges(snapshot.list_pages(has_history).map(|page| page.sequence))).await?;
        let pages: Vec<_> =
            snapshot.list_pages(has_history).map(|page| source.entries[&page.sequence].blob.clone()).collect();
        // Only the log shows whether a later compaction has replaced the page.
        if source.is_offline && pages.iter().any(|page| page.is_empty()) {
            return Err(FileError::Malformed {
                sequence: pointer.record,
                reason: "its pages are not cached".to_owned(),
            });
        }
        Ok(self.run_blocking(move |_| replica.load_snapshot(&snapshot, &pages).map(|()| replica)).await?)
    }
}

/// Lists the entries of the latest snapshot, and the metadata that follows it.
fn list_required_entries(state: &Replica) -> RangeSet<u64> {
    let tail_start = state.snapshot.as_ref().map_or(0, |pointer| pointer.log_size);
    let tail = &(&state.metadata_entries | &state.record_entries) & &RangeSet::from_iter(Some(tail_start..u64::MAX));
    let key_entries = state.snapshot.iter().flat_map(|pointer| &pointer.key_entries);
    &tail | &collect_ranges(key_entries.chain(&state.snapshot_pages).copied())
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct CachePosition {
    log_size: u64,
    /// Changes when the cache may hold deleted entries, or too many.
    eviction_epoch: (u64, Option<u64>),
}

impl Shared {
    pub(crate) fn raise_depth(&self, min_depth: ReplayDepth) {
        let mut depth = self.depth.lock();
        *depth = min_depth.max(*depth);
    }

    /// Returns the size of the log that the replica is known to reflect.
    pub fn get_verified_size(&self) -> u64 {
        let state = self.state.read();
        if self.is_unverified.load(Ordering::Relaxed) { 0 } else { state.log_size }
    }

    /// Returns `None` if there is no store, or the replica is not known to reflect the log.
    fn build_cache_index(&self) -> Option<CacheIndex> {
        let state = self.state.read();
        let is_verified = self.has_catalog.load(Ordering::Relaxed) && !self.is_unverified.load(Ordering::Relaxed);
        (is_verified && self.cache.is_enabled()).then(|| CacheIndex {
            link: state.to_link(state.snapshot.as_ref().map_or(0, |pointer| pointer.log_size)),
            unreadable_packs: state.catalog.chunks.unreadable_packs.clone(),
            replayed_byte_count: self.replayed_byte_count.load(Ordering::Relaxed),
        })
    }

    /// Returns the retention of each entry, as of now.
    pub(crate) fn build_retention_policy(&self) -> impl Fn(u64) -> Retention + use<> {
        let state = self.state.read();
        let (deleted, required) = (state.catalog.chunks.deleted.clone(), list_required_entries(&state));
        let current_packs = state.catalog.list_small_file_packs(&VaultPath::default());
        move |sequence| match sequence {
            _ if required.contains(&sequence) => Retention::Required,
            _ if deleted.contains(&sequence) => Retention::Obsolete,
            _ => Retention::Optional { is_current: current_packs.contains(&sequence) },
        }
    }

    fn get_cache_position(&self) -> CachePosition {
        let log_size = self.get_verified_size();
        let state = self.state.read();
        CachePosition { log_size, eviction_epoch: (state.log_size / EVICTION_INTERVAL_ENTRIES, state.last_deletion) }
    }

    /// Returns `None` if the replica has reached `log_size` at the handle's depth.
    fn plan_search<'a>(
        &self,
        log_size: u64,
        has_reloaded: bool,
        rejected_pointers: &'a [SnapshotPointer],
    ) -> Option<Search<'a>> {
        let verified_size = self.get_verified_size();
        let (depth, state) = (*self.depth.lock(), self.state.read());
        let needs_reload =
            (depth >= ReplayDepth::History && !state.has_history) || (state.precedes_compaction() && !has_reloaded);
        let range = if needs_reload { 0 } else { verified_size }..log_size.max(verified_size);
        if range.is_empty() {
            return None;
        }
        let (skipped_entries, links) = (self.own_entries.lock().data.clone(), Links::default());
        let follows_version_2 = range.start > 0 && state.catalog.has_version_2_record;
        let mut search = Search { range, depth, follows_version_2, skipped_entries, rejected_pointers, links };
        if needs_reload && verified_size > 0 {
            search.add_trusted_link(state.to_link(0));
        }
        Some(search)
    }

    /// Applies `tail` to `base` and makes that the state, or else applies it to the state.
    fn apply_tail(&self, base: Option<Replica>, tail: &[MetadataEntry], log_size: u64) -> Result<()> {
        let mut state = self.state.write();
        let new_outcomes = match base {
            Some(mut replica) => {
                let outcomes = replica.apply_entries(tail, log_size, self.device)?;
                replica.catalog.chunks.unreadable_packs.clone_from(&state.catalog.chunks.unreadable_packs);
                replica.catalog.chunks.lost_packs.clone_from(&state.catalog.chunks.lost_packs);
                if !self.is_unverified.load(Ordering::Relaxed) {
                    replica.adopt_current_files(&mut state, tail)?;
                }
                *state = replica;
                self.is_unverified.store(false, Ordering::Relaxed);
                outcomes
            }
            None => state.apply_entries(tail, log_size, self.device)?,
        };
        self.queue.iter().for_each(|queue| _ = queue.replay_count.fetch_add(1, Ordering::Relaxed));
        let mut outcomes = self.outcomes.lock();
        outcomes.extend(new_outcomes);
        while outcomes.len() > MAX_OUTCOME_COUNT {
            outcomes.pop_first();
        }
        Ok(())
    }
}
