//! Transfers the mode and the time of a shared folder's own directory. The folder's bucket has no node for its root, so
//! each user's vault has them.

use bucketlog_files::internal::{Change, CommitOptions, IoContext, Result};
use bucketlog_files::{Item, Node, Timestamp, VaultPath};
use bucketlog_vault_core::record::MODE_MASK;

use super::Command;
use super::pass::{Pass, Trees};
use super::plan::intersect_modes;
use super::synced::{RootAttributes, Update};
use crate::local::{LocalItem, set_mode, set_modified};

/// The attributes that the two sides get.
struct RootPlan {
    remote_mode: u32,
    remote_modified: Timestamp,
    local_mode: u32,
}

impl Pass {
    /// Ends a pass over a whole shared folder, and does nothing in any other.
    pub async fn transfer_root_attributes(&self) {
        let (root, vault) = (VaultPath::default(), self.vault.0.get_root_vault());
        let directory = self.vault.0.scope.attachment.as_ref().and_then(|attachment| vault.get_item(&attachment.path));
        let Some(Item { path, version, node }) = directory else { return };
        let Some(plan) = self.trees.lock().plan_root(&node) else { return };
        let (mode, modified) = (plan.remote_mode, plan.remote_modified);
        if (mode, modified) != (node.mode, node.modified) {
            let changes = vec![Change::SetAttributes { path, base: version, mode, modified }];
            let commit = vault.commit_changes(Vec::new(), changes, CommitOptions::default()).await;
            match commit.and_then(|mut commit| commit.outcomes.remove(0).into_result()) {
                Ok(Some(_)) => self.trees.lock().report.uploaded.extend((mode != node.mode).then(|| root.clone())),
                Ok(None) => return self.trees.lock().needs_next_pass = true,
                // A full vault must not fail each `put` that adds a file to the folder.
                Err(error) if error.is_refusal() && mode == node.mode => return,
                Err(error) => return self.trees.lock().fail_attributes(&root, error),
            }
        }
        let apply_plan = move |trees: &mut Trees, _: &_| {
            if let Err(error) = trees.set_root_attributes(&plan) {
                trees.fail_attributes(&root, error);
            }
        };
        self.run_step(apply_plan).await;
    }
}

impl Trees {
    /// Follows the rules of other directories. `remote` is the vault's node.
    fn plan_root(&self, remote: &Node) -> Option<RootPlan> {
        let (root, synced) = (VaultPath::default(), &self.state.tree);
        let is_foreign = synced.get_base(&root).is_some_and(|base| base.origin.is_some());
        let item = self.local.items.get(&root).filter(|item| item.node.is_directory() && !is_foreign)?;
        let (local, base) = (&item.node, synced.root_attributes());
        let is_local_changed = base.is_none_or(|base| base.local_mode != local.mode);
        let is_remote_changed = base.is_none_or(|base| base.remote_mode != remote.mode);
        let merged_mode = intersect_modes(remote.mode & MODE_MASK, local.mode);
        let (remote_mode, local_mode) = match (self.command, is_local_changed, is_remote_changed) {
            (Command::GetVersion, ..) => return None,
            (Command::Get, ..) => (remote.mode, merged_mode),
            (Command::Put, true, _) | (Command::Sync, true, false) => (local.mode, local.mode),
            (Command::Put, false, _) | (Command::Sync, false, false) => (remote.mode, local.mode),
            (Command::Sync, false, true) => (remote.mode, remote.mode & MODE_MASK),
            (Command::Sync, true, true) => (if item.may_lack_mode { remote.mode } else { merged_mode }, merged_mode),
        };
        let stores_time = self.command == Command::Put && base.is_none_or(|base| base.local_modified != local.modified);
        Some(RootPlan {
            remote_mode,
            remote_modified: if stores_time { local.modified } else { remote.modified },
            local_mode,
        })
    }

    fn set_root_attributes(&mut self, plan: &RootPlan) -> Result<()> {
        let (path, base) = (self.local.mapping.local.clone(), self.state.tree.root_attributes());
        let mut local = self.local.items[&VaultPath::default()].node.clone();
        if self.command == Command::Get || local.mode != plan.local_mode {
            let set_attributes = || {
                (self.command == Command::Get).then(|| set_modified(&path, plan.remote_modified)).transpose()?;
                (local.mode != plan.local_mode).then(|| set_mode(&path, true, plan.local_mode)).transpose()?;
                LocalItem::read(&path, &path.symlink_metadata()?)
            };
            local = set_attributes().with_path(&path)?.map_or(local, |item| item.node);
            self.state.flush_before_save(path);
        }
        let mut attributes =
            RootAttributes { remote_mode: plan.remote_mode, local_mode: local.mode, local_modified: local.modified };
        match (self.command, base) {
            (Command::Sync, Some(base)) => attributes.local_modified = base.local_modified,
            // The next `sync` decides which side has changed.
            (Command::Put | Command::Get, Some(base)) if plan.local_mode != plan.remote_mode & MODE_MASK => {
                (attributes.remote_mode, attributes.local_mode) = (base.remote_mode, base.local_mode);
            }
            _ => {}
        }
        if base != Some(attributes) {
            self.state.tree.add_update(Update::RootAttributes(attributes));
        }
        Ok(())
    }
}
