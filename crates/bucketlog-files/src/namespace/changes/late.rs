//! Copies the changes that a device saved in a bucket that an import had already replaced.

use std::collections::BTreeSet;

use crate::error::Result;
use crate::{Conflict, Timestamp, Vault, VaultPath, Version, VersionSummary};

impl Vault {
    /// Lists the paths whose last change this device has made since `start`, as of the last refresh or the cache.
    pub fn list_own_changes(&self, start: Timestamp) -> Vec<VaultPath> {
        let is_own = |version: &Version| {
            version.time >= start && (version.device == self.0.device || version.source_number.is_some())
        };
        let (root, catalog) = (VaultPath::default(), &self.0.state.read().catalog);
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
        let (root, paths) = (VaultPath::default(), self.list_missing_changes(replaced, start));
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
        Ok((paths, result.map(|(_, conflicts)| conflicts).unwrap_or_default()))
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
