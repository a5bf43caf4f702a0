//! Keeps a rename from being stored as a removal, if the new contents of the renamed file cannot be stored.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bucketlog_files::VaultPath;
use bucketlog_files::internal::{Change, locate_uploaded_chunks};
use bucketlog_vault_core::catalog::Catalog;
use bucketlog_vault_core::record::Operation;

use super::pass::Trees;
use super::plan::Plan;
use crate::SkipReason;

/// An edited file is taken to have between this fraction and this multiple of its earlier length.
const MAX_SIZE_RATIO: u64 = 2;

impl Trees {
    /// Lists the path and length of each regular file with contents that `plan` uploads.
    pub fn list_upload_sizes(&self, plan: &Plan) -> Vec<(VaultPath, u64)> {
        let items = plan.uploads.iter().filter_map(|upload| self.local.items.get_key_value(&upload.path));
        items.map(|(path, item)| (path.clone(), item.node.size())).filter(|(_, size)| *size > 0).collect()
    }

    /// Selects the `files` that have failed, or of which an upload with `index` and a refusal lacks a chunk.
    pub fn select_failed_uploads(
        &self,
        remote: &Catalog,
        mut files: Vec<(VaultPath, u64)>,
        index: &[Operation],
        has_refusal: bool,
    ) -> Vec<(VaultPath, u64)> {
        let uploaded = locate_uploaded_chunks(if has_refusal { index } else { &[] });
        let is_refused = |hash| has_refusal && !uploaded.contains_key(hash) && !remote.chunks.is_reusable(hash);
        files.retain(|(path, _)| {
            self.local.items.get(path).is_none_or(|item| item.node.chunks().iter().any(is_refused))
        });
        files
    }

    /// Fails each removal of `plan` whose file has the name or about the length of one of `failed_uploads`.
    pub fn postpone_removals(&mut self, remote: &Catalog, plan: &mut Plan, failed_uploads: &[(VaultPath, u64)]) {
        if failed_uploads.is_empty() {
            return;
        }
        let by_name: HashMap<_, _> = failed_uploads.iter().map(|(path, _)| (path.name(), path)).collect();
        let by_size: BTreeMap<_, _> = failed_uploads.iter().map(|(path, size)| (*size, path)).collect();
        let is_directory = |path: &VaultPath| self.local.items.get(path).is_some_and(|item| item.node.is_directory());
        let find_destination = |path: &VaultPath| {
            let size = remote.get_current(path).filter(|(_, node)| !node.is_directory())?.1.size();
            let similar = by_size.range(size / MAX_SIZE_RATIO..=size.saturating_mul(MAX_SIZE_RATIO)).next();
            let destination = by_name.get(path.name()).or(similar.map(|(_, path)| path))?;
            // Otherwise `sync` would create the removed ancestors again.
            let is_removed = |parent: &VaultPath| *parent > self.local.mapping.remote && !is_directory(parent);
            Some((path.list_ancestors().skip(1).take_while(is_removed).last().unwrap_or(path.clone()), *destination))
        };
        let removals = plan.remote_changes.iter().filter(|change| matches!(change, Change::Remove { .. }));
        let new_directories = plan.uploads.iter().map(|upload| &upload.path).filter(|path| is_directory(path));
        let sources: BTreeMap<_, _> =
            removals.map(Change::path).chain(new_directories).filter_map(find_destination).collect();
        plan.remote_changes.retain(|change| !change.path().list_ancestors().any(|path| sources.contains_key(&path)));
        let failed_paths: BTreeSet<_> = self.local.list_unknown_paths().cloned().collect();
        for (source, destination) in sources.into_iter().filter(|(source, _)| !failed_paths.contains(source)) {
            let message = format!(
                "its contents may have moved to {destination}, which was not stored; if you deleted them, run \
                 `bucketlog rm` on it"
            );
            self.local.skip_path(source, SkipReason::Failed(message));
        }
    }
}
