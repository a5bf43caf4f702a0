//! Postpones the removals of one bucket until the other buckets of the transfer have stored their uploads, because a removed
//! file may have moved there. It performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_files::internal::Change;
use bucketlog_files::{Content, Timestamp, VaultPath};
use bucketlog_vault_core::catalog::Catalog;

use super::attached::list_attached_paths;
use super::pass::Trees;
use super::plan::Plan;

/// The removals of one bucket in a transfer. The paths are that bucket's.
#[derive(Default)]
pub(crate) struct RemovalFilter {
    /// If false, a pass postpones removals only if its tree has a shared folder.
    pub is_required: bool,
    /// The removals that an earlier pass has postponed, and that the next one stores.
    pub permitted_paths: BTreeSet<VaultPath>,
    /// The path in the namespace and the length of each file that another bucket has failed to store.
    pub failed_uploads: Vec<(VaultPath, u64)>,
    /// The result of the passes, each removal with the length and local time of its file.
    pub postponed_files: BTreeMap<VaultPath, (u64, Timestamp)>,
}

impl Trees {
    /// Takes from `plan` each removal that `filter` does not permit, unless `plan` itself stores the file under another path.
    pub fn apply_removal_filter(&self, remote: &Catalog, plan: &mut Plan, filter: &mut RemovalFilter) {
        if !filter.is_required && list_attached_paths(remote, &self.local.mapping.remote, None).is_empty() {
            return;
        }
        let uploads = plan.uploads.iter().filter_map(|upload| self.local.items.get_key_value(&upload.path));
        let (uploaded_paths, uploaded_ids): (BTreeSet<_>, BTreeSet<_>) =
            uploads.map(|(path, item)| (path, item.node.content.compute_id())).unzip();
        let (directory_id, mut has_rename) = (Content::Directory.compute_id(), false);
        let (mut files, mut directories) = (BTreeSet::new(), BTreeSet::new());
        for change in &plan.remote_changes {
            let Change::Remove { path, .. } = change else { continue };
            let Some(base) = self.state.tree.get_base(path) else { continue };
            // An upload of another type needs the removal in its own record.
            if filter.permitted_paths.contains(path) || path.list_ancestors().any(|path| uploaded_paths.contains(&path))
            {
                continue;
            }
            match base.content_id {
                id if id == directory_id => drop(directories.insert(path.clone())),
                id if uploaded_ids.contains(&id) => has_rename = true,
                _ => drop(files.insert(path.clone())),
            }
        }
        if files.is_empty() && has_rename {
            return;
        }
        let postponed: BTreeSet<_> = files.iter().chain(&directories).flat_map(VaultPath::list_ancestors).collect();
        let is_postponed =
            |change: &mut Change| matches!(change, Change::Remove { path, .. } if postponed.contains(path));
        for change in plan.remote_changes.extract_if(.., is_postponed) {
            let size = remote.get_current(change.path()).map_or(0, |(_, node)| node.size());
            let modified = self.state.tree.get_base(change.path()).map(|base| base.local_modified).unwrap_or_default();
            filter.postponed_files.insert(change.path().clone(), (size, modified));
        }
    }
}
