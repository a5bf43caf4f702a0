//! Executes the local part of a plan.
//!
//! Downloads are installed in batches: flush the staged items, store their intents, rename them, flush the directories,
//! and store the bases. After a kill or a power loss, an intent whose staged item is missing or exchanged was therefore executed.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Conflict, Content, FileError, Item, VaultPath};
use bucketlog_vault_core::record::MODE_MASK;
use rayon::prelude::*;

use super::Command;
use super::bases::find_content_version;
use super::download::{Download, DownloadResult};
use super::pass::{Pass, Trees};
use super::plan::{Plan, PlannedDownload};
use super::state::SyncState;
use super::subtree::Subtrees;
use super::synced::{Base, Intent, Update};
use crate::local::{
    Fingerprint, LocalItem, OWNER_ACCESS, StagedFile, StagingDirectory, UnflushedPaths, create_chunkless_item,
    install_item, is_alias, is_installed, is_temporary_name, is_unchanged, is_within_resolution, read_clock,
    rename_to_copy, replace_file, restore_mode, set_mode, set_modified, undo_displacement,
};
use crate::vault::Shared;
use crate::{SkipReason, Skipped};

/// Fewer staged items than this are read without other threads.
const ITEMS_PER_TASK: usize = 512;

impl Pass {
    pub async fn pull_changes(&self, plan: Plan) -> Result<()> {
        let Plan { mut downloads, mut local_removals, mut local_attributes, .. } = plan;
        let new_directories = downloads.iter().map(|download| &download.item).filter(|item| item.node.is_directory());
        local_attributes.extend(new_directories.map(|item| (item.clone(), item.node.mode)));
        let prepare_files = move |trees: &mut Trees, shared: &Shared| {
            trees.skip_open_files(&mut downloads, &mut local_removals);
            trees.find_unrestorable_paths(&shared.state.read().catalog, &downloads, &local_removals);
            trees.widen_directories(&downloads, &local_removals)?;
            let local_removals = trees.defer_removals(&downloads, local_removals);
            let local_chunks = trees.locate_local_chunks(&downloads, &local_removals);
            trees.remove_local_items(local_removals)?;
            trees.stage_downloads(downloads).map(|files| (files, local_chunks))
        };
        let (files, local_chunks) = self.run_step(prepare_files).await?;
        let has_links = local_chunks.values().any(|chunk| chunk.is_linked());
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let install_files = async {
            let mut results = Vec::new();
            while receiver.recv_many(&mut results, usize::MAX).await > 0 {
                let batch = std::mem::take(&mut results);
                self.run_step(|trees, _| trees.install_batch(batch)).await?;
            }
            Ok(())
        };
        futures::try_join!(self.vault.download_files(files, local_chunks, sender), install_files)?;
        self.run_step(move |trees, shared| {
            trees.staging_directories.clear();
            // The linked files no longer take space.
            trees.needs_next_pass |= has_links
                && matches!(&trees.error, Some(FileError::Io { source, .. }) if source.kind() == io::ErrorKind::StorageFull);
            trees.check_disks()?;
            trees.state.restore_modes()?;
            trees.set_local_attributes(shared, local_attributes)
        })
        .await
    }
}

impl SyncState {
    /// Undoes the temporary modes of a killed pass, and ends the intents whose staging directory exists. Returns the
    /// staged paths of those intents. If it `precedes_scan`, it also returns the displaced files.
    pub fn recover_downloads(&mut self, precedes_scan: bool) -> Result<Vec<PathBuf>> {
        let (mut bases, mut pending_paths) = (Vec::new(), Vec::new());
        for (path, state) in self.tree.walk_tree(&VaultPath::default()) {
            let Some(Intent::Download { base, staged_path }) = state.intent.as_deref() else { continue };
            let staged_path = self.root.directory.join(OsStr::from_bytes(staged_path));
            if staged_path.parent().is_some_and(Path::is_dir) {
                let local_path = self.root.mapping.to_local(path);
                let is_renamed = is_installed(&staged_path, &local_path, base.content_id).with_path(&staged_path)?;
                let base = match is_renamed {
                    true => Some(base.clone()),
                    false
                        if precedes_scan && !undo_displacement(&staged_path, &local_path).with_path(&local_path)? =>
                    {
                        None
                    }
                    false => state.base.clone(),
                };
                bases.push((path.clone(), base));
                pending_paths.push(staged_path);
            }
        }
        for (path, base) in bases {
            self.tree.set_base(&path, base);
            self.flush_before_save(self.root.mapping.to_local(&path));
        }
        self.restore_modes().map(|()| pending_paths)
    }

    /// Children come first, because a directory's mode may deny access to them.
    fn restore_modes(&mut self) -> Result<()> {
        if self.tree.widened_directories().is_empty() {
            return Ok(());
        }
        for (path, mode) in self.tree.widened_directories().clone().iter().rev() {
            let path = self.root.mapping.to_local(path);
            restore_mode(&path, *mode).with_path(&path)?;
            self.flush_before_save(path);
        }
        self.tree.add_update(Update::WidenedDirectories(BTreeMap::new()));
        Ok(())
    }
}

impl Drop for Trees {
    fn drop(&mut self) {
        self.staging_directories.clear();
        self.state.restore_modes().ok();
    }
}

impl Trees {
    /// Removes the staging directories of killed passes. The stored state still names `pending_paths`.
    pub fn remove_abandoned_staging(&mut self, pending_paths: Vec<PathBuf>) -> Result<()> {
        let paths = std::mem::take(&mut self.local.staging_paths);
        let mut directories: Vec<_> = paths.iter().cloned().flat_map(StagingDirectory::open).collect();
        directories.iter_mut().for_each(|directory| directory.pending_paths.clone_from(&pending_paths));
        self.state.save()?;
        if !paths.is_empty() {
            self.widen_modes(self.local.items.keys().cloned().collect(), Vec::new())?;
        }
        let mut results: Vec<_> = paths.iter().map(|path| (path, self.displacer.finish_removal(path))).collect();
        for directory in &directories {
            results.push((&directory.path, self.displacer.finish_replacements(&directory.path)));
            self.displacer.start_subdirectory();
        }
        for (path, result) in results {
            if let Err(error) = result.with_path(path) {
                let reason = self.record_error(error);
                self.report.skipped.push(Skipped { path: path.clone(), reason });
            }
        }
        directories.iter_mut().for_each(|directory| directory.pending_paths.clear());
        drop(directories);
        self.state.restore_modes()
    }

    /// Makes the read-only directories whose children will change writable, after storing their modes.
    fn widen_directories(&mut self, downloads: &[PlannedDownload], removals: &[VaultPath]) -> Result<()> {
        let items = downloads.iter().map(|download| &download.item);
        let parents: BTreeSet<_> =
            items.clone().map(|item| &item.path).chain(removals).filter_map(VaultPath::parent).collect();
        let directories =
            parents.iter().flat_map(|parent| [Some(parent.clone()), self.find_mount_root(parent)]).flatten();
        let new =
            items.filter(|item| item.node.is_directory()).map(|item| (item.path.clone(), item.node.mode & MODE_MASK));
        self.widen_modes(directories.collect(), new.collect())
    }

    /// Stores the modes of the read-only directories among `paths` and `new_modes`, and makes the former writable.
    fn widen_modes(&mut self, paths: Vec<VaultPath>, new_modes: Vec<(VaultPath, u32)>) -> Result<()> {
        let is_restricted = |(_, mode): &(VaultPath, u32)| mode & OWNER_ACCESS != OWNER_ACCESS;
        let get_mode = |path| {
            let mode = self.local.items.get(&path).filter(|item| item.node.is_directory())?.node.mode;
            Some((path, mode))
        };
        let existing: BTreeMap<_, _> = paths.into_iter().filter_map(get_mode).filter(is_restricted).collect();
        let modes: BTreeMap<_, _> = new_modes.into_iter().filter(is_restricted).chain(existing.clone()).collect();
        if !modes.is_empty() {
            self.state.tree.add_update(Update::WidenedDirectories(modes));
            self.state.save()?;
        }
        for (path, mode) in existing {
            // If this fails, so do the changes of the children, which are reported.
            set_mode(&self.local.mapping.to_local(&path), true, mode | OWNER_ACCESS).ok();
        }
        Ok(())
    }

    /// Fails if a file system has been unmounted since the scan. A download would then get a base without being on it.
    pub fn check_disks(&self) -> Result<()> {
        self.state.root.check_identity().and_then(|()| self.local.check_mounts())
    }

    /// Returns the outermost scanned directory on the mount of `directory`.
    fn find_mount_root(&self, directory: &VaultPath) -> Option<VaultPath> {
        let is_mount_point = |path: &VaultPath| self.local.items.get(path).is_some_and(|item| item.mount.is_some());
        directory.list_ancestors().find(|path| *path == self.local.mapping.remote || is_mount_point(path))
    }

    /// Installs the directories, links and empty files among `downloads`, and returns the other files.
    fn stage_downloads(&mut self, downloads: Vec<PlannedDownload>) -> Result<Vec<Arc<Download>>> {
        let (mut chunkless_items, mut files) = (Vec::new(), Vec::new());
        self.subtrees = Subtrees::new(&downloads);
        for plan in downloads.into_iter().rev() {
            let Item { path, node, .. } = &plan.item;
            let location = self.check_destination(&plan.item).and_then(|()| match self.subtrees.add_child(path) {
                Some((index, staged_path)) => Ok((Some(index), staged_path)),
                None => Ok((None, self.allocate_staged_path(path)?)),
            });
            let (mut subtree_index, staged_path) = match location {
                Ok(location) => location,
                Err(error) => {
                    self.fail_local_path(path, error);
                    continue;
                }
            };
            let result = (node.size() == 0).then(|| create_chunkless_item(&staged_path, node).with_path(&staged_path));
            if node.is_directory() && matches!(result, Some(Ok(()))) {
                subtree_index = self.subtrees.add_directory(path, &staged_path, subtree_index);
            }
            let download = Arc::new(Download { plan, file: StagedFile::new(staged_path), subtree_index });
            match result {
                Some(result) => chunkless_items.push((download, result)),
                None => files.push(download),
            }
        }
        // A rename from a staging directory fails once its disk is replaced, so one check covers all batches.
        self.check_disks()?;
        self.install_batch(chunkless_items)?;
        files
            .retain(|download| download.subtree_index.is_some() || self.has_parent_directory(&download.plan.item.path));
        Ok(files)
    }

    /// Fails if `item` must not replace what is at its path.
    fn check_destination(&self, item: &Item) -> io::Result<()> {
        let message = match (self.local.get_skip_reason(&item.path), self.local.items.get(&item.path)) {
            (Some(reason), _) => reason.to_string(),
            _ if is_temporary_name(item.path.name()) && item.path != self.local.mapping.remote => {
                "its name is reserved for temporary files".to_owned()
            }
            // Only the root is scanned without listing its directory.
            (_, Some(_)) if item.path == self.local.mapping.remote && is_alias(&self.local.mapping.local)? => {
                "this file system takes another name in its directory for the same".to_owned()
            }
            _ if self.deferred_removals.contains_key(&item.path) => return Ok(()),
            (_, Some(local)) if local.node.is_directory() => "a directory has the name of a file to restore".to_owned(),
            (_, Some(_)) if item.node.is_directory() && self.command != Command::Sync => {
                "a file or link has the name of a directory to restore".to_owned()
            }
            _ => return Ok(()),
        };
        Err(io::Error::other(message + "; move it or choose another target"))
    }

    /// Returns the directory that holds the staging directory and the kept files for `path`, on its parent's mount.
    pub fn get_staging_root(&self, path: &VaultPath) -> PathBuf {
        let mapping = &self.local.mapping;
        match path.parent().and_then(|parent| self.find_mount_root(&parent)) {
            Some(mount_root) => mapping.to_local(&mount_root),
            None => mapping.local.parent().unwrap_or(&mapping.local).to_owned(),
        }
    }

    /// Returns an unused path in the staging directory for `path`.
    pub(super) fn allocate_staged_path(&mut self, path: &VaultPath) -> io::Result<PathBuf> {
        let parent = self.get_staging_root(path);
        match self.staging_directories.entry(parent.clone()) {
            Entry::Occupied(entry) => entry.into_mut().allocate_path(),
            Entry::Vacant(entry) => entry.insert(StagingDirectory::create(&parent)?).allocate_path(),
        }
    }

    /// Returns true if this pass has found or created a directory as the parent. No write passes through a link.
    fn has_parent_directory(&self, path: &VaultPath) -> bool {
        let parent = path.parent().and_then(|parent| self.local.items.get(&parent));
        *path == self.local.mapping.remote || parent.is_some_and(|item| item.node.is_directory())
    }

    fn install_batch(&mut self, batch: Vec<DownloadResult>) -> Result<()> {
        let batch = self.subtrees.add_results(batch);
        if let Some((_, Err(error))) = batch.iter().find(|(download, _)| download.file.has_remnant()) {
            return Err(error.clone());
        }
        let read_item = |(download, result): DownloadResult| {
            let result = result.and_then(|()| read_staged_item(&download).with_path(&download.file.path));
            (download, result)
        };
        let mut staged = Vec::new();
        for (download, result) in batch.into_par_iter().with_min_len(ITEMS_PER_TASK).map(read_item).collect::<Vec<_>>()
        {
            match result {
                Ok((local, base)) => {
                    let item = &download.plan.item;
                    if let Some(paths) = self.deferred_removals.remove(&item.path) {
                        self.remove_local_items(paths)?;
                        if let Err(error) = self.check_destination(item) {
                            self.fail_local_path(&item.path, error);
                            continue;
                        }
                    }
                    staged.push((download, local, base));
                }
                Err(error) => self.fail_path(&download.plan.item.path, error),
            }
        }
        if staged.is_empty() {
            return Ok(());
        }
        // Concurrent packs interleave their files, and lookups in path order are faster.
        staged.sort_by(|left, right| left.0.plan.item.path.cmp(&right.0.plan.item.path));
        let (mut unflushed_paths, mut renamed_paths) = (UnflushedPaths::default(), Vec::new());
        for (download, _, base) in &staged {
            unflushed_paths.add_path(&download.file.path);
            renamed_paths.extend(self.is_renamed(download).then(|| download.file.path.clone()));
            self.set_download_intent(download, base);
        }
        unflushed_paths.flush().with_path(&self.local.mapping.local)?;
        self.staging_directories.values_mut().for_each(|directory| directory.pending_paths.clone_from(&renamed_paths));
        self.state.save()?;
        let manifest_directories = self.begin_replacements(staged.iter().map(|(download, ..)| &**download))?;
        for (download, local, base) in staged {
            let path = &download.plan.item.path;
            let local_path = self.local.mapping.to_local(path);
            match self.has_parent_directory(path).then(|| self.rename_staged_item(&download, &local_path)) {
                Some(Ok(true)) => {
                    self.add_installed_item(&download, local_path, local, base);
                    continue;
                }
                Some(Ok(false)) if self.command == Command::Sync => self.needs_next_pass = true,
                Some(Ok(false)) => self.fail_local_path(path, io::Error::other(SkipReason::Changing.to_string())),
                Some(Err(error)) => self.fail_local_path(path, error),
                None => {}
            }
            // An item that was created between the two renames does not derive from the displaced one.
            if !undo_displacement(&download.file.path, &local_path).with_path(&local_path)? {
                self.state.tree.set_base(path, None);
            }
            self.state.tree.set_cache(path, None);
            self.state.tree.set_intent(path, None);
        }
        self.state.save()?;
        self.staging_directories.values_mut().for_each(|directory| directory.pending_paths.clear());
        manifest_directories.iter().try_for_each(|path| self.displacer.finish_replacements(path).with_path(path))
    }

    /// Also caches a file's contents, so that the next pass does not read it. Its change time is recent, but any write
    /// would replace the old modification time that it has just been given.
    fn add_installed_item(&mut self, download: &Download, local_path: PathBuf, mut item: LocalItem, base: Base) {
        let path = &download.plan.item.path;
        let read_fingerprint = || match self.is_renamed(download) {
            true => local_path.symlink_metadata().as_ref().map(Fingerprint::new).ok(),
            false => Some(item.fingerprint),
        };
        let get_parent = || self.local.items.get(&path.parent()?);
        item.is_cacheable = self.command == Command::Sync && get_parent().is_some_and(|parent| parent.is_cacheable);
        let mut cache = None;
        if item.is_cacheable
            && item.node.size() > 0
            && !is_within_resolution(item.node.modified, read_clock())
            && let Some(fingerprint) = read_fingerprint()
            && fingerprint == (Fingerprint { changed: fingerprint.changed, ..item.fingerprint })
        {
            cache = Some((fingerprint, item.node.content.clone()));
        }
        match self.command {
            Command::GetVersion => {
                self.state.tree.set_cache(path, None);
                self.state.tree.set_intent(path, Some(Intent::RestoredVersion(base.content_id)));
            }
            _ => self.state.tree.set_base_and_cache(path, base, cache),
        }
        self.state.flush_before_save(local_path);
        self.report.downloaded.push(path.clone());
        self.local.items.insert(path.clone(), item);
    }

    /// Returns false if the item is installed by the rename of an ancestor.
    fn is_renamed(&self, download: &Download) -> bool {
        download
            .subtree_index
            .is_none_or(|index| self.subtrees.get_staged_path(index).as_os_str() == download.file.path.as_os_str())
    }

    fn set_download_intent(&mut self, Download { plan, file, subtree_index }: &Download, base: &Base) {
        let path = subtree_index.map_or(&*file.path, |index| self.subtrees.get_staged_path(index));
        let SyncState { tree, root, .. } = &mut self.state;
        // The path is absent between its two renames, which must not count as a removal of the current version.
        if plan.keeps_copy && self.command != Command::Sync {
            tree.set_base(&plan.item.path, None);
        }
        if self.command != Command::GetVersion {
            let staged_path = path.strip_prefix(&root.directory).unwrap_or(path).as_os_str().as_bytes().to_vec();
            tree.set_intent(&plan.item.path, Some(Intent::Download { base: base.clone(), staged_path }));
        }
    }

    /// Returns false if the destination has changed since the scan.
    fn rename_staged_item(&mut self, download: &Download, local_path: &Path) -> io::Result<bool> {
        if !self.is_renamed(download) {
            return Ok(true);
        }
        let (Download { plan, file, .. }, path) = (download, &download.plan.item.path);
        match self.local.items.get(path).map(|item| &item.node) {
            None => {}
            Some(expected) if plan.keeps_copy => {
                if !is_unchanged(local_path, Some(expected))? {
                    return Ok(false);
                }
                let copy = rename_to_copy(local_path, local_path)?;
                if copy.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()) {
                    return install_item(&copy, local_path).map(|_| false);
                }
                let copy = path.parent().unwrap_or_default().join(copy.file_name().unwrap_or_default().as_bytes());
                self.report.conflicts.push(Conflict { path: path.clone(), copy: copy.map_err(io::Error::other)? });
                self.needs_next_pass |= self.command == Command::Sync;
            }
            // The file has changed, and so was not removed.
            Some(_) if plan.item.node.is_directory() => return Ok(false),
            Some(expected) => {
                return replace_file(&file.path, local_path, expected, !self.unrestorable_paths.contains(path));
            }
        }
        let is_installed = install_item(&file.path, local_path)?;
        if !is_installed && is_alias(local_path)? {
            return Err(io::Error::other(
                "this file system takes another name in its directory for the same; rename one of them",
            ));
        }
        Ok(is_installed)
    }

    /// Sets each mode, and the time except for an existing item in `sync`.
    fn set_local_attributes(&mut self, shared: &Shared, mut items: Vec<(Item, u32)>) -> Result<()> {
        let create_base = |state: &SyncState, item: &Item, local: &LocalItem| Base {
            content_version: find_content_version(&shared.state.read().catalog, &state.tree, &item.path, item.version),
            ..Base::new(item.version, item.node.to_summary(), local)
        };
        for (item, mode) in
            items.iter().filter(|(item, mode)| *mode == item.node.mode && self.command != Command::GetVersion)
        {
            let is_changed = |local: &&LocalItem| local.node.mode != *mode && local.node.content == item.node.content;
            let Some(local) = self.local.items.get(&item.path).filter(is_changed) else { continue };
            let base = Base { local_mode: *mode, ..create_base(&self.state, item, local) };
            self.state.tree.set_intent(&item.path, Some(Intent::SetLocalMode(base)));
        }
        self.state.save()?;
        let new_paths: BTreeSet<VaultPath> = self.report.downloaded.iter().cloned().collect();
        items.sort_by(|left, right| right.0.path.cmp(&left.0.path));
        for (item, mode) in items {
            let Some(scanned) =
                self.local.items.get(&item.path).filter(|local| local.node.content == item.node.content)
            else {
                continue;
            };
            let local_path = self.local.mapping.to_local(&item.path);
            let sets_time = self.command != Command::Sync || item.node.is_directory() && new_paths.contains(&item.path);
            let set_attributes = || {
                let local = read_local_item(&local_path, &item)?;
                // The old time would hide an edit since the scan.
                let is_unchanged =
                    item.node.is_directory() || local.fingerprint.modified == scanned.fingerprint.modified;
                if sets_time && is_unchanged && local.node.modified != item.node.modified {
                    set_modified(&local_path, item.node.modified)?;
                }
                if local.node.mode != mode & MODE_MASK && !matches!(item.node.content, Content::Symlink { .. }) {
                    set_mode(&local_path, item.node.is_directory(), mode)?;
                }
                read_local_item(&local_path, &item)
            };
            match set_attributes().with_path(&local_path) {
                Ok(local) => {
                    let mut base = create_base(&self.state, &item, &local);
                    let (remote_mode, is_root) = (item.node.mode & MODE_MASK, item.path == self.local.mapping.remote);
                    if mode != remote_mode && base.local_mode == mode && !is_root {
                        // The next `sync` stores a merged mode. After `get`, it also decides which side had changed.
                        let previous = self.state.tree.get_base(&item.path).filter(|_| self.command != Command::Sync);
                        (base.local_mode, base.remote_mode) = previous
                            .map_or((remote_mode, base.remote_mode), |base| (base.local_mode, base.remote_mode));
                        self.needs_next_pass |= self.command == Command::Sync;
                    }
                    self.record_download(&item.path, base);
                    self.state.flush_before_save(local_path);
                }
                Err(error) => self.fail_attributes(&item.path, error),
            }
        }
        Ok(())
    }

    fn record_download(&mut self, path: &VaultPath, base: Base) {
        if self.command != Command::GetVersion {
            self.state.tree.set_base(path, Some(base));
        }
        self.report.downloaded.push(path.clone());
    }

    fn fail_local_path(&mut self, path: &VaultPath, source: io::Error) {
        self.fail_path(path, FileError::Io { path: self.local.mapping.to_local(path), source });
    }
}

/// Returns the local item and the base that the destination gets.
fn read_staged_item(Download { plan, file, .. }: &Download) -> io::Result<(LocalItem, Base)> {
    let (item, mut local) = (&plan.item, read_local_item(&file.path, &plan.item)?);
    // The base has the version's mode, so that `local_mode` remains a change.
    plan.local_mode.map_or(Ok(()), |mode| set_mode(&file.path, false, mode))?;
    // A directory loses its temporary permissions later.
    local.node.mode &= if item.node.is_directory() { item.node.mode | !OWNER_ACCESS } else { MODE_MASK };
    let base = Base {
        content_version: plan.content_version,
        is_downloaded: true,
        ..Base::new(item.version, item.node.to_summary(), &local)
    };
    Ok((local, base))
}

/// Reads the attributes of `path`, which holds the contents of `item`.
fn read_local_item(path: &Path, item: &Item) -> io::Result<LocalItem> {
    let local = LocalItem::read(path, &path.symlink_metadata()?)?;
    let local =
        local.filter(|local| std::mem::discriminant(&local.node.content) == std::mem::discriminant(&item.node.content));
    let mut local = local.ok_or_else(|| io::Error::other(SkipReason::Changing.to_string()))?;
    local.node.content = item.node.content.clone();
    Ok(local)
}
