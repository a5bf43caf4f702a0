//! Copies the changes that a device saved in a bucket that an import had already replaced.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use bucketlog_client::{Bucket, Client, Error, ErrorKind, Source, UnavailableCause};
use bucketlog_proof::BucketId;
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::market::{Agreement, ReplacementState};
use bucketlog_runtime::time::timeout;
use itertools::Itertools;

use crate::error::{FileError, Result};
use crate::namespace::{LEDGER_TIMEOUT, Mount, Namespace};
use crate::queue::{LateWrite, MAX_OWN_WRITE_COUNT, OwnWrite, OwnWriteKind, Queue};
use crate::{BucketAccess, Conflict, Timestamp, Vault, VaultPath, Version, VersionSummary};

/// How far the ledger's time in an answer may lag behind the local time of its arrival.
const MAX_LEDGER_LAG_MS: u64 = 5000;

impl Namespace {
    /// From now on, the late writes that cannot be copied cause no [`FileError::LateWrites`], and stay in the store.
    #[doc(hidden)]
    pub fn keep_late_writes(&self) {
        self.vault().0.queue.iter().for_each(|queue| queue.keeps_late_writes.store(true, Ordering::Relaxed));
    }

    /// Lists the kept late writes by path, after it has dropped those whose path this device has changed again.
    #[doc(hidden)]
    pub async fn list_late_writes(&self) -> Result<Vec<LateWrite>> {
        let is_repeated = |write: &LateWrite| {
            let attachment = self.find_parent_attachment(&write.path);
            let mount = attachment.map_or_else(|| Some(self.get_root_mount()), |item| self.find_open_share(&item));
            mount.is_some_and(|mount| {
                let catalog = &mount.vault.0.state.read().catalog;
                catalog.get_versions(&mount.to_inner_path(&write.path)).iter().any(|version| {
                    version.device == mount.vault.0.device
                        && version.time > write.report_time
                        && version.node().is_none() == write.is_removal
                })
            })
        };
        let mut writes = self.retain_late_writes(|write| !is_repeated(write)).await?;
        writes.sort_by(|left, right| left.path.cmp(&right.path));
        writes.dedup_by(|left, right| (&left.path, left.is_removal) == (&right.path, right.is_removal));
        Ok(writes)
    }

    /// Drops the kept late writes for which `is_kept` is false, and returns the others.
    #[doc(hidden)]
    pub async fn retain_late_writes(
        &self,
        is_kept: impl Fn(&LateWrite) -> bool + Send + Sync,
    ) -> Result<Vec<LateWrite>> {
        let Some(queue) = &self.vault().0.queue else { return Ok(Vec::new()) };
        queue.retain_late_writes(is_kept).await
    }

    /// Copies this device's late changes in the buckets that the folder of `mount` has had before.
    ///
    /// Another of the user's devices may have recorded the folder's new bucket, so each device lists those that it has opened.
    /// Returns false if one of them cannot be examined yet.
    #[doc(hidden)]
    pub async fn copy_late_folder_changes(&self, mount: &Mount) -> Result<bool> {
        let bucket = mount.bucket.as_ref().filter(|_| !self.vault().0.options.allows_replaced_bucket);
        let Some((bucket, attachment)) = bucket.zip(mount.attachment.as_ref()) else { return Ok(true) };
        let (client, vault, access) = (bucket.client(), &mount.vault, &attachment.share.access);
        let first_bucket = BucketId::derive(&access.owner, get_first_index(mount.bucket_index));
        let cache = vault.0.cache.select_bucket(*client.network_id(), &first_bucket);
        let stored_indexes = cache.load_opened_indexes().await;
        let (mut indexes, mut result) = (BTreeSet::from([mount.bucket_index]), Ok(()));
        for &bucket_index in stored_indexes.iter().filter(|index| **index != mount.bucket_index) {
            let copy = async {
                let (access, keys) =
                    (BucketAccess { bucket_index, ..access.clone() }, self.load_share_keys(access, false).await?);
                let log = Box::new(client.open_bucket(access.bucket(), keys.signing_key()).await?);
                let replaced = Vault::open_with_queue(log, &keys, &access, vault.0.options.clone(), None).await?;
                vault.copy_late_changes(bucket, &replaced).await
            };
            match copy.await {
                Ok(_) => {}
                Err(FileError::LateWrites { paths, removed_paths, cause }) => {
                    let [paths, removed_paths] = [paths, removed_paths]
                        .map(|paths| paths.iter().map(|path| mount.to_outer_path(path)).collect());
                    result = Err(FileError::LateWrites { paths, removed_paths, cause });
                }
                Err(error) => {
                    tracing::warn!(%error, bucket_index, "cannot examine a replaced bucket of a shared folder yet");
                    indexes.insert(bucket_index);
                }
            }
        }
        if indexes != stored_indexes {
            cache.store_opened_indexes(&indexes).await;
        }
        result.map(|()| indexes.len() == 1)
    }
}

impl FileError {
    pub(crate) fn from_late_writes(writes: &[LateWrite]) -> Self {
        let list_paths = |is_removal| {
            writes.iter().filter(|write| write.is_removal == is_removal).map(|write| write.path.clone()).collect()
        };
        let cause = writes.iter().map(|write| &write.cause).unique().join("; ");
        Self::LateWrites { paths: list_paths(false), removed_paths: list_paths(true), cause }
    }

    /// Names every path, because a command reports each only once.
    pub(crate) fn format_paths(paths: &[VaultPath], removed_paths: &[VaultPath]) -> String {
        let to_name =
            |path: &VaultPath| if path.is_root() { "changes of unknown paths".into() } else { path.to_string() };
        let removals = removed_paths.iter().map(|path| format!("the removal of {path}"));
        paths.iter().map(to_name).chain(removals).join(", ")
    }
}

impl Vault {
    /// Returns when the ledger fenced this vault's bucket, by this device's clock, and the bucket's agreement.
    pub async fn find_fence_time(&self, client: &Client) -> Result<Option<(Timestamp, Agreement)>, Error> {
        let (state, agreement) = match client.get_replacement_state(self.0.bucket).await {
            // The ledger has pruned the bucket.
            Err(Error::BucketNotFound { .. }) => return Ok(None),
            result => result?,
        };
        let now = Timestamp::now();
        let now_ms = now.seconds as u64 * 1000 + u64::from(now.nanoseconds) / 1_000_000;
        let ledger_time_ms =
            state.fence_expiry_ms.and_then(|time_ms| time_ms.checked_sub(ReplacementState::FENCE_TIMEOUT_MS));
        Ok(ledger_time_ms.map(|ledger_time_ms| {
            let latest_ms = now_ms.saturating_sub(agreement.time_ms.saturating_sub(ledger_time_ms));
            let time_ms = ledger_time_ms.clamp(latest_ms.saturating_sub(MAX_LEDGER_LAG_MS), latest_ms);
            (Timestamp::from_system_time(UNIX_EPOCH + Duration::from_millis(time_ms)), agreement)
        }))
    }

    /// Copies to this vault, which is in `bucket`, what this device has changed in `replaced` since the ledger fenced that.
    ///
    /// Only the owner can read a replaced bucket, so the changes and the contents of small files come from the cache. Each
    /// change is handled once: it is copied, or named by a [`FileError::LateWrites`]. After another error, call it again.
    pub async fn copy_late_changes(
        &self,
        bucket: &Bucket,
        replaced: &Vault,
    ) -> Result<(Vec<VaultPath>, Vec<Conflict>)> {
        let (client, handled_size) = (bucket.client(), replaced.0.cache.load_copied_size().await);
        let get_number =
            |path: &VaultPath| replaced.0.state.read().catalog.get_versions(path).last().map(|last| last.number);
        let mut deletions = self.load_own_writes(replaced, OwnWriteKind::Deletion).await?;
        deletions.retain(|deletion| deletion.sequence >= handled_size);
        let has_new_change = |start| {
            deletions.iter().any(|deletion| deletion.time >= start)
                || replaced.list_own_changes(start).iter().any(|path| get_number(path) >= Some(handled_size))
        };
        if !has_new_change(Timestamp::default()) {
            return Ok(Default::default());
        }
        let fence = timeout(LEDGER_TIMEOUT, replaced.find_fence_time(client)).await.map_err(|_| {
            Error::from(UnavailableCause::Application(Source::new("the ledger has not answered in time")))
        })??;
        let Some((start, Agreement { successor_index: Some(successor_index), .. })) = fence else {
            return Ok(Default::default());
        };
        let successor = BucketId::derive(&bucket.record().owner, successor_index);
        if successor == replaced.0.bucket || !has_new_change(start) {
            return Ok(Default::default());
        }
        self.refresh_history().await?;
        let mut paths = self.list_missing_changes(replaced, start);
        deletions.retain(|deletion| deletion.time >= start);
        let numbers = paths.iter().filter_map(get_number).chain(deletions.iter().map(|deletion| deletion.sequence));
        let (numbers, mut first_number) = (BTreeSet::from_iter(numbers), handled_size);
        // A change that the import has copied, and that was deleted since, must not return.
        if successor == bucket.id() {
            first_number = first_number.max(find_imported_size(bucket, numbers).await?);
        }
        paths.retain(|path| get_number(path) >= Some(first_number));
        deletions.retain(|deletion| deletion.sequence >= first_number);

        let mut uncopied = self.list_missing_deletions(replaced, &deletions);
        let (copied, conflicts) = self.copy_available_paths(replaced, paths, &mut uncopied).await?;
        // The report is durable before the changes count as handled.
        if let Some(queue) = self.get_late_write_queue() {
            uncopied.iter_mut().for_each(|write| write.path = self.0.to_outer_path(&write.path));
            queue.add_late_writes(&std::mem::take(&mut uncopied)).await?;
        }
        replaced.record_changes_as_copied().await;
        if uncopied.is_empty() { Ok((copied, conflicts)) } else { Err(FileError::from_late_writes(&uncopied)) }
    }

    /// Applies the last change of those of the ascending `paths` that can be copied, and adds the others to `uncopied`.
    ///
    /// It applies no removal unless it can copy all paths, because the removal may be one half of a rename.
    async fn copy_available_paths(
        &self,
        replaced: &Vault,
        mut paths: Vec<VaultPath>,
        uncopied: &mut Vec<LateWrite>,
    ) -> Result<(Vec<VaultPath>, Vec<Conflict>)> {
        replaced.0.prefers_cached_packs.store(true, Ordering::Relaxed);
        let is_removal = |path: &VaultPath| replaced.get_item(path).is_none();
        let mut omit_paths = |paths: &mut Vec<_>,
                              is_omitted: &(dyn Fn(&VaultPath) -> bool + Sync),
                              cause: &FileError| {
            let (cause, report_time) = (cause.to_string(), Timestamp::now());
            let to_write = |path| LateWrite { is_removal: is_removal(&path), path, cause: cause.clone(), report_time };
            uncopied.extend(paths.extract_if(.., |path| is_omitted(path) || is_removal(path)).map(to_write));
        };
        if let Some(cause) = paths.iter().find_map(|path| self.check_detached(path).err()) {
            omit_paths(&mut paths, &|path| self.check_detached(path).is_err(), &cause);
        }
        let uncached_paths = self.list_uncached_paths(replaced, &paths).await;
        let mut result = self.copy_paths(replaced, &paths).await;
        if let Some(cause) = result.as_ref().err().filter(|_| !uncached_paths.is_empty()) {
            omit_paths(&mut paths, &|path| uncached_paths.contains(path), cause);
            result = self.copy_paths(replaced, &paths).await;
        }
        match result {
            Ok(conflicts) => Ok((paths, conflicts)),
            Err(error @ FileError::BucketReplaced { .. }) => Err(error),
            Err(FileError::Client(error)) if error.kind() == ErrorKind::Unavailable => Err(error.into()),
            Err(cause) => {
                omit_paths(&mut paths, &|_| true, &cause);
                Ok(Default::default())
            }
        }
    }

    /// Lists the topmost paths that this vault has versions of, and that one of the `deletions` has deleted in `replaced`.
    fn list_missing_deletions(&self, replaced: &Vault, deletions: &[OwnWrite]) -> Vec<LateWrite> {
        let hashes = BTreeSet::from_iter(deletions.iter().filter_map(|deletion| deletion.path_hash));
        let (root, mut paths, mut former_paths) = (VaultPath::default(), BTreeSet::new(), BTreeSet::new());
        if !hashes.is_empty() {
            let catalog = &self.0.state.read().catalog;
            let roots = catalog.walk_tree(&root).filter(|(path, _)| hashes.contains(&OwnWrite::hash_path(path)));
            paths.extend(roots.flat_map(|(root, _)| catalog.walk_tree(root)).map(|(path, _)| path.clone()));
            let all_paths = catalog.walk_tree(&root).map(|(path, _)| path);
            former_paths.extend(all_paths.filter(|path| hashes.contains(&OwnWrite::hash_former_path(path))).cloned());
        }
        // The import may have copied the rename, and another file may have the former path.
        former_paths.retain(|path| self.get_item(path).is_some() && replaced.get_item(path).is_none());
        paths.append(&mut former_paths);
        let to_write = |path: &VaultPath, cause: &str| LateWrite {
            path: path.clone(),
            is_removal: true,
            cause: cause.into(),
            report_time: Timestamp::now(),
        };
        let topmost = paths.iter().filter(|path| path.parent().is_none_or(|parent| !paths.contains(&parent)));
        let get_cause = |path| match replaced.get_item(path) {
            None => "a deletion of history is not copied",
            Some(_) => "a deleted path was stored again; get its new contents before you repeat the deletion",
        };
        let mut writes = Vec::from_iter(topmost.map(|path| to_write(path, get_cause(path))));
        if deletions.len() >= MAX_OWN_WRITE_COUNT {
            let cause = format!("the device knows only its last {MAX_OWN_WRITE_COUNT} deletions");
            writes.push(LateWrite { is_removal: false, ..to_write(&root, &cause) });
        }
        writes
    }

    /// Records that this device has appended the application's blob `sequence`, for [`Self::list_late_blobs`].
    #[doc(hidden)]
    pub async fn record_own_blob(&self, sequence: u64) {
        // The owner finds its blobs in the replaced bucket.
        if let Some(queue) = self.0.queue.as_ref().filter(|_| self.0.is_guest) {
            let write = OwnWrite { sequence, time: Timestamp::now(), path_hash: None };
            queue.add_own_writes(&self.0.bucket, OwnWriteKind::Blob, &[write]).await;
        }
    }

    /// Records that this device's record `sequence` has deleted `path`, and its versions at `former_paths`. The next
    /// collection drops those names.
    pub(crate) async fn record_own_deletion(
        &self,
        sequence: u64,
        path: &VaultPath,
        former_paths: &BTreeSet<VaultPath>,
    ) {
        if let Some(queue) = &self.0.queue {
            let hashes = former_paths.iter().map(OwnWrite::hash_former_path).chain([OwnWrite::hash_path(path)]);
            let time = Timestamp::now();
            let writes = Vec::from_iter(hashes.map(|hash| OwnWrite { sequence, time, path_hash: Some(hash) }));
            Box::pin(queue.add_own_writes(&self.0.bucket, OwnWriteKind::Deletion, &writes)).await;
        }
    }

    /// Lists the blobs of [`Self::record_own_blob`] that follow the fence of this vault's bucket and that `current` lacks.
    /// Also returns true if earlier ones may be missing too.
    #[doc(hidden)]
    pub async fn list_late_blobs(&self, current: &Bucket) -> Result<(Vec<u64>, bool)> {
        let blobs = self.load_own_writes(self, OwnWriteKind::Blob).await?;
        if blobs.is_empty() {
            return Ok(Default::default());
        }
        let Some((start, _)) = self.find_fence_time(current.client()).await? else { return Ok(Default::default()) };
        let mut sequences =
            BTreeSet::from_iter(blobs.iter().filter(|blob| blob.time >= start).map(|blob| blob.sequence));
        let imported_size = match find_imported_size(current, sequences.clone()).await {
            // An import that cannot read the old policy keeps no grant.
            Err(error) if error.is_unauthorized() => 0,
            result => result?,
        };
        let sequences = Vec::from_iter(sequences.split_off(&imported_size));
        let is_incomplete = sequences.len() >= MAX_OWN_WRITE_COUNT;
        Ok((sequences, is_incomplete))
    }

    /// Returns this device's writes of `kind` in the bucket of `source`, which has the same store.
    async fn load_own_writes(&self, source: &Vault, kind: OwnWriteKind) -> Result<Vec<OwnWrite>> {
        let Some(queue) = &self.0.queue else { return Ok(Vec::new()) };
        queue.load_own_writes(&source.0.bucket, kind).await
    }

    /// Returns the queue after [`Namespace::keep_late_writes`].
    pub(crate) fn get_late_write_queue(&self) -> Option<&Queue> {
        self.0.queue.as_ref().filter(|queue| queue.keeps_late_writes.load(Ordering::Relaxed))
    }

    /// Lists the paths whose last change this device has made since `start`, as of the last refresh or the cache.
    pub fn list_own_changes(&self, start: Timestamp) -> Vec<VaultPath> {
        let (root, catalog) = (VaultPath::default(), &self.0.state.read().catalog);
        let versions = catalog.walk_tree(&root).flat_map(|(_, versions)| versions);
        let own_numbers: BTreeSet<_> =
            versions.filter(|version| version.device == self.0.device).map(|version| version.number).collect();
        // A conflict copy has no device. It belongs to those that have written one of the two versions.
        let is_own = |version: &Version| {
            let is_party =
                |source_number| own_numbers.contains(&source_number) || own_numbers.contains(&version.number);
            version.time >= start && (version.device == self.0.device || version.source_number.is_some_and(is_party))
        };
        let changes = catalog.walk_tree(&root).filter(|(_, versions)| versions.last().is_some_and(is_own));
        changes.map(|(path, _)| path.clone()).collect()
    }

    /// Applies the [`Self::list_own_changes`] of `replaced` that this vault lacks, and returns their paths and conflicts.
    ///
    /// A change replaces or removes only contents that its path has had in `replaced`. Otherwise both versions are kept.
    pub async fn copy_own_changes(
        &self,
        replaced: &Vault,
        start: Timestamp,
    ) -> Result<(Vec<VaultPath>, Vec<Conflict>)> {
        self.refresh_history().await?;
        if self.list_missing_changes(replaced, start).is_empty() {
            return Ok(Default::default());
        }
        replaced.refresh_history().await?;
        let paths = self.list_missing_changes(replaced, start);
        let conflicts = self.copy_paths(replaced, &paths).await?;
        replaced.record_changes_as_copied().await;
        Ok((paths, conflicts))
    }

    /// Applies the last change of each of the ascending `paths` in `replaced`.
    async fn copy_paths(&self, replaced: &Vault, paths: &[VaultPath]) -> Result<Vec<Conflict>> {
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let root = VaultPath::default();
        // A private file must not reach the members of a folder that this vault has at its path.
        paths.iter().try_for_each(|path| self.check_detached(path))?;
        let (mut current, mut expected) = (self.capture_tree(&root), replaced.capture_tree(&root));
        expected.retain(|path, _| paths.binary_search(path).is_ok());
        current.retain(|path, item| {
            let is_known = |summary: &VersionSummary| {
                summary.node.is_some_and(|node| node.content_id == item.node.content.compute_id())
            };
            paths.binary_search(path).is_ok()
                && replaced.0.state.read().catalog.list_summaries(path).iter().any(is_known)
        });
        let result = self.mirror_tree(&root, &current, replaced, &expected).await?;
        Ok(result.map(|(_, conflicts)| conflicts).unwrap_or_default())
    }

    /// Returns those of `paths` in `replaced` that have a chunk that is neither in this vault nor in the cache.
    async fn list_uncached_paths(&self, replaced: &Vault, paths: &[VaultPath]) -> BTreeSet<VaultPath> {
        let mut required_packs = Vec::new();
        {
            let (source, target) = (&replaced.0.state.read().catalog, &self.0.state.read().catalog);
            for path in paths {
                let node = source.get_versions(path).last().and_then(Version::node);
                let hashes = node.iter().flat_map(|node| node.chunks()).filter(|hash| !target.chunks.is_reusable(hash));
                required_packs
                    .extend(hashes.map(|hash| (path, source.chunks.get_location(hash).map(|item| item.pack))));
            }
        }
        let packs = BTreeSet::from_iter(required_packs.iter().filter_map(|(_, pack)| *pack));
        let missing = BTreeSet::from_iter(replaced.0.cache.select_missing_entries(Vec::from_iter(packs)).await);
        required_packs.retain(|(_, pack)| pack.is_none_or(|pack| missing.contains(&pack)));
        required_packs.into_iter().map(|(path, _)| path.clone()).collect()
    }

    /// Keeps the changes so far from being copied again, after the successor has replaced or removed them.
    async fn record_changes_as_copied(&self) {
        let log_size = self.0.state.read().log_size;
        self.0.cache.store_copied_size(log_size).await;
    }

    /// Removes the paths that one of the records `sequences` of `replaced` has removed, and whose names a collection has
    /// dropped there, so that [`Self::copy_own_changes`] misses them. It returns those paths, and keeps their history.
    ///
    /// A path stays if it has contents that it never had in `replaced`.
    pub async fn copy_own_deletions(&self, replaced: &Vault, sequences: &BTreeSet<u64>) -> Result<Vec<VaultPath>> {
        self.refresh_history().await?;
        replaced.refresh_history().await?;
        let (root, mut removed) = (VaultPath::default(), self.capture_tree(&VaultPath::default()));
        {
            let (source, target) = (&replaced.0.state.read().catalog, &self.0.state.read().catalog);
            removed.retain(|path, item| {
                let summaries = source.list_summaries(path);
                let Some(removal) = summaries.last().filter(|last| last.node.is_none()) else { return false };
                let content_id = item.node.content.compute_id();
                sequences.contains(&removal.number)
                    && source.get_versions(path).is_empty()
                    && summaries.iter().filter_map(|summary| summary.node).any(|node| node.content_id == content_id)
                    // An import has copied the removal, and the path was stored again.
                    && !target.list_summaries(path).contains(removal)
            });
        }
        self.mirror_tree(&root, &removed, replaced, &Default::default()).await?;
        // The caller names them, so `copy_late_changes` must not.
        if let Some(queue) = &self.0.queue {
            queue.remove_own_writes(&replaced.0.bucket, OwnWriteKind::Deletion).await?;
        }
        Ok(removed.into_keys().filter(|path| self.get_item(path).is_none()).collect())
    }

    /// Lists the own changes of `replaced` that neither an import nor an earlier call has copied, in ascending order.
    fn list_missing_changes(&self, replaced: &Vault, start: Timestamp) -> Vec<VaultPath> {
        let mut paths = replaced.list_own_changes(start);
        let (source, target) = (&replaced.0.state.read().catalog, &self.0.state.read().catalog);
        paths.retain(|path| {
            let (Some(change), versions) = (source.get_versions(path).last(), target.get_versions(path)) else {
                return false;
            };
            versions.last().and_then(Version::node) != change.node()
                && !versions.iter().any(|version| (version.number, version.time) == (change.number, change.time))
        });
        paths.sort();
        paths
    }
}

/// Returns the successor of the last of `sequences` up to which an import has copied them to `bucket`, or else 0.
async fn find_imported_size(bucket: &Bucket, sequences: BTreeSet<u64>) -> Result<u64> {
    let mut size = 0;
    for sequence in sequences {
        match bucket.read(sequence).await {
            Ok(entry) if entry.header.write_id.get_imported_sequence() == Some(sequence) => size = sequence + 1,
            Ok(_) | Err(Error::EntryNotFound { .. }) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(size)
}
