//! Finds renamed files, and keeps a rename from being stored as a removal if the file's new contents cannot be stored.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bucketlog_files::VaultPath;
use bucketlog_files::internal::{Change, locate_uploaded_chunks};
use bucketlog_vault_core::catalog::Catalog;
use bucketlog_vault_core::record::Operation;
use itertools::Itertools;

use super::pass::Trees;
use super::plan::Plan;
use crate::SkipReason;
use crate::vault::Shared;

/// An edited file is taken to have between this fraction and this multiple of its earlier length.
const MAX_SIZE_RATIO: u64 = 2;

/// Returns true if `plan` removes a directory and creates a path.
pub(super) fn may_rename_directory(remote: &Catalog, plan: &Plan) -> bool {
    let removes_directory =
        |change: &Change| matches!(change, Change::Remove { path, .. } if remote.is_directory(path));
    !plan.uploads.is_empty() && plan.remote_changes.iter().any(removes_directory)
}

impl Trees {
    /// Pairs each removed file of `changes` with the new one that has its contents and time, and their parents likewise.
    /// Among several candidates only the same name decides, because `rm` of a wrong pair would delete a file's history.
    ///
    /// It needs the history if [`may_rename_directory`].
    pub fn list_renames(&self, shared: &Shared, changes: &[Change]) -> Vec<Operation> {
        let removals = changes.iter().filter(|change| matches!(change, Change::Remove { .. }));
        let removed: BTreeSet<_> = removals.map(Change::path).collect();
        let (mut added, mut candidates) = (BTreeSet::new(), BTreeMap::<_, [Vec<&VaultPath>; 2]>::new());
        for change in changes.iter().filter(|_| !removed.is_empty()) {
            let Change::Write { path, base, node } = change else { continue };
            added.extend(base.is_none().then_some(path));
            if !node.is_directory() {
                candidates.entry((node.content.compute_id(), node.modified)).or_default()[1].push(path);
            }
        }
        for (path, base) in removed.iter().filter_map(|path| Some((*path, self.state.tree.get_base(path)?))) {
            candidates.entry((base.content_id, base.local_modified)).and_modify(|[sources, _]| sources.push(path));
        }
        let (mut renames, mut parents) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for paths in candidates.into_values() {
            let is_ambiguous = paths.iter().any(|paths| paths.len() > 1);
            let [sources, destinations] =
                paths.map(|paths| paths.into_iter().into_group_map_by(|path| is_ambiguous.then(|| path.name())));
            for (name, sources) in sources {
                if let ([source], Some([destination])) = (&sources[..], destinations.get(&name).map(Vec::as_slice)) {
                    renames.insert((*source).clone(), (*destination).clone());
                }
            }
        }
        for (source, destination) in &renames {
            let pairs = source.list_ancestors().zip(destination.list_ancestors()).tuple_windows();
            for (_, (source, destination)) in pairs.take_while(|(child, parent): &(_, (_, _))| {
                child.0.name() == child.1.name() && removed.contains(&parent.0) && added.contains(&parent.1)
            }) {
                parents.entry(source).or_default().insert(destination);
            }
        }
        let mut parents: BTreeMap<_, _> = parents
            .into_iter()
            .filter_map(|(source, all)| Some((source, all.into_iter().exactly_one().ok()?)))
            .collect();
        if !parents.is_empty() {
            // A directory's rename takes along the history of every file that was ever in it, so all must have moved.
            let (share_changes, remote) = (shared.get_share_changes(), &shared.state.read().catalog);
            for file in shared.get_history(remote, &share_changes).list_files(&self.local.mapping.remote) {
                for parent in file.list_ancestors().skip(1) {
                    let expected = parents.get(&parent).map(|destination| file.rebase(&parent, destination).ok());
                    if expected.is_some_and(|expected| expected.is_none() || expected.as_ref() != renames.get(&file)) {
                        parents.remove(&parent);
                    }
                }
            }
        }
        renames.extend(parents);
        renames.into_iter().map(|(source, destination)| Operation::Rename { source, destination }).collect()
    }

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
                 `bucketlog rm --keep-history` on it"
            );
            self.local.skip_path(source, SkipReason::Failed(message));
        }
    }
}
