//! Copies the changes that a device saved in a bucket that an import had already replaced.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use bucketlog_client::{Bucket, Client, Error, ErrorKind, Source, UnavailableCause};
use bucketlog_proof::BucketId;
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::market::{Agreement, ReplacementState};
use bucketlog_runtime::time::timeout;
use itertools::Itertools;

use crate::error::{FileError, Result};
use crate::namespace::{LEDGER_TIMEOUT, Mount, Namespace};
use crate::{BucketAccess, Conflict, Timestamp, Vault, VaultPath, Version, VersionSummary};

/// How far the ledger's time in an answer may lag behind the local time of its arrival.
const MAX_LEDGER_LAG_MS: u64 = 5000;
/// The most paths that an error names.
const MAX_NAMED_PATH_COUNT: usize = 20;

impl Namespace {
    /// Copies this device's late changes in the buckets that the folder of `mount` has had before.
    ///
    /// Another of the user's devices may have recorded the folder's new bucket, so each device lists those that it has opened.
    pub(in crate::namespace) async fn copy_late_folder_changes(
        &self,
        mount: &Mount,
        access: &BucketAccess,
    ) -> Result<()> {
        let Some(bucket) = mount.bucket.as_ref().filter(|_| !self.vault().0.options.allows_replaced_bucket) else {
            return Ok(());
        };
        let (client, vault) = (bucket.client(), &mount.vault);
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
                Err(FileError::LateWrites { paths, cause }) => {
                    let paths = paths.iter().map(|path| mount.to_outer_path(path)).collect();
                    result = Err(FileError::LateWrites { paths, cause });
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
        result
    }
}

impl FileError {
    pub(crate) fn format_paths(paths: &[VaultPath]) -> String {
        let names = paths.iter().take(MAX_NAMED_PATH_COUNT).join(", ");
        match paths.len().saturating_sub(MAX_NAMED_PATH_COUNT) {
            0 => names,
            count => format!("{names} and {count} further paths"),
        }
    }
}

impl Vault {
    /// Returns when the ledger fenced this vault's bucket, by this device's clock, and the bucket's agreement.
    pub async fn find_fence_time(&self, client: &Client) -> Result<Option<(Timestamp, Agreement)>, Error> {
        let (state, agreement) = client.get_replacement_state(self.0.bucket).await?;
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
        let has_new_change =
            |start| replaced.list_own_changes(start).iter().any(|path| get_number(path) >= Some(handled_size));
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
        let mut first_number = handled_size;
        // A change that the import has copied, and that was deleted since, must not return.
        for number in paths.iter().filter_map(get_number).sorted().dedup().filter(|_| successor == bucket.id()) {
            match bucket.read(number).await {
                Ok(entry) if entry.header.write_id.get_imported_sequence() == Some(number) => {
                    first_number = first_number.max(number + 1);
                }
                Ok(_) | Err(Error::EntryNotFound { .. }) => break,
                Err(error) => return Err(error.into()),
            }
        }
        paths.retain(|path| get_number(path) >= Some(first_number));
        // One path that cannot be copied fails its whole group.
        let (paths, attached_paths): (Vec<_>, _) =
            paths.into_iter().partition(|path| self.check_detached(path).is_ok());
        let (cached_paths, other_paths): (Vec<_>, _) =
            paths.into_iter().partition(|path| self.can_copy_offline(replaced, path));
        let (mut copied, mut conflicts, mut uncopied, mut cause) = (Vec::new(), Vec::new(), Vec::new(), None);
        for (paths, is_cached) in [(cached_paths, true), (other_paths, false), (attached_paths, false)] {
            match self.copy_paths(replaced, &paths).await {
                Ok(new_conflicts) => {
                    copied.extend(paths);
                    conflicts.extend(new_conflicts);
                }
                Err(error @ FileError::BucketReplaced { .. }) if is_cached => return Err(error),
                Err(FileError::Client(error)) if is_cached && error.kind() == ErrorKind::Unavailable => {
                    return Err(error.into());
                }
                Err(error) => {
                    uncopied.extend(paths);
                    cause = Some(error);
                }
            }
        }
        replaced.record_changes_as_copied().await;
        match cause {
            Some(cause) => Err(FileError::LateWrites { paths: uncopied, cause: cause.to_string() }),
            None => Ok((copied, conflicts)),
        }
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

    /// Returns true if each chunk of `path` in `replaced` is in this vault or in a record, which the cache has.
    fn can_copy_offline(&self, replaced: &Vault, path: &VaultPath) -> bool {
        let (source, target) = (replaced.0.state.read(), self.0.state.read());
        let is_in_record = |hash| {
            source
                .catalog
                .chunks
                .get_location(hash)
                .is_some_and(|location| source.record_entries.contains(&location.pack))
        };
        let node = source.catalog.get_versions(path).last().and_then(Version::node);
        node.iter()
            .flat_map(|node| node.chunks())
            .all(|hash| target.catalog.chunks.is_reusable(hash) || is_in_record(hash))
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
