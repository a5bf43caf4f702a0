//! Removes local items, and prepares their replacement. Whatever the bases say, only contents that the catalog can
//! restore are unlinked.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Content, FileError, VaultPath, Version};
use bucketlog_vault_core::catalog::Catalog;

use super::Command;
use super::download::Download;
use super::pass::Trees;
use super::plan::PlannedDownload;
use super::synced::Intent;
use crate::SkipReason;
use crate::local::{MAX_SAVE_TIME, Replacement, begin_replacements, has_writer, remove_directory};

/// How often the files that are open for writing are checked during [`MAX_SAVE_TIME`].
const WRITER_CHECK_COUNT: u32 = 10;

impl Trees {
    /// Skips the replacement or removal of each file that a program keeps open for writing.
    pub fn skip_open_files(&mut self, downloads: &mut Vec<PlannedDownload>, removals: &mut Vec<VaultPath>) {
        let replaced_paths =
            downloads.iter().filter(|download| !download.keeps_copy).map(|download| &download.item.path);
        let is_open =
            |path: &VaultPath| self.local.items.contains_key(path) && has_writer(&self.local.mapping.to_local(path));
        let mut open_paths: BTreeSet<_> =
            replaced_paths.chain(&*removals).filter(|path| is_open(path)).cloned().collect();
        for _ in 0..WRITER_CHECK_COUNT {
            if open_paths.is_empty() {
                return;
            }
            std::thread::sleep(MAX_SAVE_TIME / WRITER_CHECK_COUNT);
            open_paths.retain(is_open);
        }
        // A directory of such a file stays too, and so does the file in the position of a directory.
        let kept_paths: BTreeSet<_> = open_paths.iter().flat_map(VaultPath::list_ancestors).collect();
        removals.retain(|path| !kept_paths.contains(path));
        downloads.retain(|PlannedDownload { item, .. }| {
            !kept_paths.contains(&item.path) && !item.path.list_ancestors().any(|path| open_paths.contains(&path))
        });
        for path in open_paths {
            match self.command {
                Command::Sync => self.local.skip_path(path, SkipReason::OpenForWriting),
                _ => {
                    let source = std::io::Error::other(SkipReason::OpenForWriting.to_string());
                    self.fail_path(&path, FileError::Io { path: self.local.mapping.to_local(&path), source });
                }
            }
        }
    }

    /// Sets [`Self::unrestorable_paths`].
    pub fn find_unrestorable_paths(&mut self, remote: &Catalog, downloads: &[PlannedDownload], removals: &[VaultPath]) {
        // A renamed file is restorable under its new path.
        let stored_files = LazyCell::new(|| {
            let versions = remote.walk_tree(&VaultPath::default()).flat_map(|(_, versions)| versions);
            versions.filter_map(Version::node).map(|node| node.chunks()).collect::<HashSet<_>>()
        });
        let is_unrestorable = |path: &&VaultPath| {
            let Some(node) = self.local.items.get(*path).map(|item| &item.node) else { return false };
            let mut versions = remote.get_versions(path).iter().rev().filter_map(Version::node);
            let has_version = versions.any(|version| version.content == node.content);
            match node.content {
                Content::Directory | Content::File { size: 0, .. } => false,
                Content::Symlink { .. } => !has_version,
                Content::File { .. } => {
                    !(remote.can_reuse_content(node) && (has_version || stored_files.contains(node.chunks())))
                }
            }
        };
        let paths = downloads.iter().map(|download| &download.item.path).chain(removals);
        self.unrestorable_paths = paths.filter(is_unrestorable).cloned().collect();
    }

    /// Moves the `removals` that free the name of a download to [`Self::deferred_removals`], and returns the others.
    pub fn defer_removals(&mut self, downloads: &[PlannedDownload], mut removals: Vec<VaultPath>) -> Vec<VaultPath> {
        let download_paths: BTreeSet<&VaultPath> = downloads.iter().map(|download| &download.item.path).collect();
        removals.retain(|path| {
            let root = path.list_ancestors().find(|ancestor| download_paths.contains(ancestor));
            root.map(|root| self.deferred_removals.entry(root).or_default().push(path.clone())).is_none()
        });
        removals
    }

    /// `paths` lists children first.
    pub fn remove_local_items(&mut self, paths: Vec<VaultPath>) -> Result<()> {
        self.check_disks()?;
        for (path, item) in paths.iter().filter_map(|path| self.local.items.get_key_value(path)) {
            self.state.tree.set_intent(path, Some(Intent::RemoveLocal { inode: item.fingerprint.inode }));
        }
        self.state.save()?;
        self.state.remove_other_log_bases(&paths)?;
        self.check_disks()?;
        for path in paths {
            let local_path = self.local.mapping.to_local(&path);
            let Some(item) = self.local.items.get(&path) else { continue };
            self.state.tree.set_cache(&path, None);
            self.state.tree.set_intent(&path, None);
            let kept_root = self.unrestorable_paths.contains(&path).then(|| self.get_staging_root(&path));
            let result = match item.node.is_directory() {
                true => remove_directory(&local_path),
                false => self.displacer.remove_file(&local_path, &item.node, kept_root.as_deref()),
            };
            match result.with_path(&local_path) {
                Ok(true) => {
                    self.state.flush_before_save(local_path);
                    self.local.items.remove(&path);
                    self.state.tree.set_base(&path, None);
                    self.report.removed_locally.push(path);
                }
                Ok(false) => self.needs_next_pass |= !item.node.is_directory(),
                Err(error) => self.fail_path(&path, error),
            }
        }
        Ok(())
    }

    /// Stores the manifests for those of `downloads` that replace a file. Returns their staging directories.
    pub fn begin_replacements<'a>(&self, downloads: impl Iterator<Item = &'a Download>) -> Result<Vec<PathBuf>> {
        let mut manifests = BTreeMap::<PathBuf, Vec<Replacement>>::new();
        for Download { plan: PlannedDownload { item, keeps_copy, .. }, file, .. } in downloads {
            let local = self.local.items.get(&item.path).filter(|_| !keeps_copy && !item.node.is_directory());
            let Some(local) = local else { continue };
            let root = self.get_staging_root(&item.path);
            let to_relative = |path: &Path| VaultPath::parse(path.strip_prefix(&root).expect("root is an ancestor"));
            manifests.entry(self.staging_directories[&root].path.clone()).or_default().push(Replacement {
                staged_path: to_relative(&file.path)?,
                path: to_relative(&self.local.mapping.to_local(&item.path))?,
                staged_id: item.node.content.compute_id(),
                expected_id: local.node.content.compute_id(),
                is_restorable: !self.unrestorable_paths.contains(&item.path),
            });
        }
        for (directory, replacements) in &manifests {
            begin_replacements(directory, replacements).with_path(directory)?;
        }
        Ok(manifests.into_keys().collect())
    }
}
