//! Executes the local part of a plan.
//!
//! Downloads are installed in batches: flush the staged items, store their intents, rename them, flush the directories,
//! and store the bases. After a kill or a power loss, an intent whose staged item is missing was therefore executed.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;

use super::Command;
use super::download::{Download, DownloadResult};
use super::pass::{Pass, Trees};
use super::plan::{Plan, PlannedDownload};
use super::state::SyncState;
use super::synced::{Base, Intent, Update};
use crate::files::error::{IoContext, Result};
use crate::files::local::{
    Fingerprint, LocalItem, OWNER_ACCESS, StagedFile, StagingDirectory, UnflushedPaths, create_chunkless_item,
    is_within_resolution, read_clock, remove_item, rename_path, rename_unchanged, restore_mode, set_mode, set_modified,
};
use crate::files::record::MODE_MASK;
use crate::files::{Conflict, Content, Item, SkipReason, VaultPath};

/// Fewer staged items than this are read without other threads.
const ITEMS_PER_TASK: usize = 512;

impl Pass {
    pub async fn pull_changes(&self, plan: Plan) -> Result<()> {
        let Plan { downloads, local_removals, mut local_attributes, .. } = plan;
        let new_directories = downloads.iter().map(|download| &download.item).filter(|item| item.node.is_directory());
        local_attributes.extend(new_directories.map(|item| (item.clone(), item.node.mode)));
        let prepare_files = move |trees: &mut Trees, _: &_| {
            trees.widen_directories(&downloads, &local_removals)?;
            trees.remove_local_items(local_removals)?;
            trees.stage_downloads(downloads)
        };
        let files = self.run_step(prepare_files).await?;
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let install_files = async {
            let mut results = Vec::new();
            while receiver.recv_many(&mut results, usize::MAX).await > 0 {
                let batch = std::mem::take(&mut results);
                self.run_step(|trees, _| trees.install_batch(batch)).await?;
            }
            Ok(())
        };
        futures::try_join!(self.vault.download_files(files, sender), install_files)?;
        self.run_step(|trees, _| {
            trees.staging_directories.clear();
            trees.check_disks()?;
            trees.state.restore_modes()?;
            trees.set_local_attributes(local_attributes)
        })
        .await
    }
}

impl SyncState {
    /// Undoes the temporary modes of a killed pass, and ends the intents whose staging directory exists. Returns the
    /// staged paths of those intents.
    pub fn recover_downloads(&mut self) -> Result<Vec<PathBuf>> {
        let (mut bases, mut pending_paths) = (Vec::new(), Vec::new());
        for (path, state) in self.tree.walk_tree(&VaultPath::default()) {
            let Some(Intent::Download { base, staged_path }) = state.intent.as_deref() else { continue };
            let staged_path = self.root.directory.join(OsStr::from_bytes(staged_path));
            let is_renamed = staged_path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
            if staged_path.parent().is_some_and(Path::is_dir) {
                bases.push((path.clone(), if is_renamed { Some(base.clone()) } else { state.base.clone() }));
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
        let mut directories: Vec<_> = paths.into_iter().flat_map(StagingDirectory::open).collect();
        directories.iter_mut().for_each(|directory| directory.pending_paths.clone_from(&pending_paths));
        self.state.save()?;
        directories.iter_mut().for_each(|directory| directory.pending_paths.clear());
        Ok(())
    }

    /// Makes the read-only directories whose children will change writable, after storing their modes.
    fn widen_directories(&mut self, downloads: &[PlannedDownload], removals: &[VaultPath]) -> Result<()> {
        let items = downloads.iter().map(|download| &download.item);
        let parents: BTreeSet<_> =
            items.clone().map(|item| &item.path).chain(removals).filter_map(VaultPath::parent).collect();
        let directories =
            parents.iter().flat_map(|parent| [Some(parent.clone()), self.find_mount_root(parent)]).flatten();
        let is_restricted = |(_, mode): &(VaultPath, u32)| mode & OWNER_ACCESS != OWNER_ACCESS;
        let get_mode = |path| {
            let mode = self.local.items.get(&path).filter(|item| item.node.is_directory())?.node.mode;
            Some((path, mode))
        };
        let existing: BTreeMap<_, _> = directories.filter_map(get_mode).filter(is_restricted).collect();
        let new =
            items.filter(|item| item.node.is_directory()).map(|item| (item.path.clone(), item.node.mode & MODE_MASK));
        let modes: BTreeMap<_, _> = new.filter(is_restricted).chain(existing.clone()).collect();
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
    fn check_disks(&self) -> Result<()> {
        self.state.root.check_identity().and_then(|()| self.local.check_mounts())
    }

    /// Returns the outermost scanned directory on the mount of `directory`.
    fn find_mount_root(&self, directory: &VaultPath) -> Option<VaultPath> {
        let is_mount_point = |path: &VaultPath| self.local.items.get(path).is_some_and(|item| item.mount.is_some());
        directory.list_ancestors().find(|path| *path == self.local.mapping.remote || is_mount_point(path))
    }

    /// `paths` lists children first.
    fn remove_local_items(&mut self, paths: Vec<VaultPath>) -> Result<()> {
        self.check_disks()?;
        for path in &paths {
            let inode = self.local.items[path].fingerprint.inode;
            self.state.tree.set_intent(path, Some(Intent::RemoveLocal { inode }));
        }
        self.state.save()?;
        self.check_disks()?;
        for path in paths {
            let local_path = self.local.mapping.to_local(&path);
            self.state.tree.set_cache(&path, None);
            self.state.tree.set_intent(&path, None);
            let Some(item) = self.local.items.get(&path) else { continue };
            match remove_item(&local_path, &item.node).with_path(&local_path) {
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

    /// Installs the directories, links and empty files among `downloads`, and returns the other files.
    fn stage_downloads(&mut self, downloads: Vec<PlannedDownload>) -> Result<Vec<Arc<Download>>> {
        let (mut chunkless_items, mut files) = (Vec::new(), Vec::new());
        for plan in downloads.into_iter().rev() {
            let staged_path =
                match self.check_destination(&plan.item).and_then(|()| self.allocate_staged_path(&plan.item.path)) {
                    Ok(path) => path,
                    Err(error) => {
                        self.fail_local_path(&plan.item.path, error);
                        continue;
                    }
                };
            let download = Arc::new(Download { plan, file: StagedFile::new(staged_path) });
            let (node, path) = (&download.plan.item.node, &download.file.path);
            match node.size() {
                0 => chunkless_items.push((download.clone(), create_chunkless_item(path, node).with_path(path))),
                _ => files.push(download),
            }
        }
        // A rename from a staging directory fails once its disk is replaced, so one check covers all batches.
        self.check_disks()?;
        self.install_batch(chunkless_items)?;
        files.retain(|download| self.has_parent_directory(&download.plan.item.path));
        Ok(files)
    }

    /// Fails if `item` must not replace what is at its path.
    fn check_destination(&self, item: &Item) -> io::Result<()> {
        let message = match (self.local.get_skip_reason(&item.path), self.local.items.get(&item.path)) {
            (Some(reason), _) => reason.to_string(),
            (_, Some(local)) if local.node.is_directory() => "a directory has the name of a file to restore".to_owned(),
            (_, Some(_)) if item.node.is_directory() && self.command != Command::Sync => {
                "a file or link has the name of a directory to restore".to_owned()
            }
            _ => return Ok(()),
        };
        Err(io::Error::other(message + "; move it or choose another target"))
    }

    /// Returns an unused path in the staging directory on the mount of the parent of `path`.
    fn allocate_staged_path(&mut self, path: &VaultPath) -> io::Result<PathBuf> {
        let mapping = &self.local.mapping;
        let parent = match path.parent().and_then(|parent| self.find_mount_root(&parent)) {
            Some(mount_root) => mapping.to_local(&mount_root),
            None => mapping.local.parent().unwrap_or(&mapping.local).to_owned(),
        };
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
        let read_item = |(download, result): DownloadResult| {
            let result = result.and_then(|()| read_staged_item(&download).with_path(&download.file.path));
            (download, result)
        };
        let mut staged = Vec::new();
        for (download, result) in batch.into_par_iter().with_min_len(ITEMS_PER_TASK).map(read_item).collect::<Vec<_>>()
        {
            match result {
                Ok((local, base)) => staged.push((download, local, base)),
                Err(error) => self.fail_path(&download.plan.item.path, error),
            }
        }
        if staged.is_empty() {
            return Ok(());
        }
        // Concurrent packs interleave their files, and lookups in path order are faster.
        staged.sort_by(|left, right| left.0.plan.item.path.cmp(&right.0.plan.item.path));
        let staged_paths: Vec<PathBuf> = staged.iter().map(|(download, ..)| download.file.path.clone()).collect();
        let mut unflushed_paths = UnflushedPaths::default();
        staged_paths.iter().for_each(|path| unflushed_paths.add_path(path));
        unflushed_paths.flush().with_path(&self.local.mapping.local)?;
        staged.iter().for_each(|(download, _, base)| self.set_download_intent(download, base));
        self.staging_directories
            .values_mut()
            .for_each(|directory| directory.pending_paths.extend(staged_paths.clone()));
        self.state.save()?;
        for (download, local, base) in staged {
            let path = &download.plan.item.path;
            let local_path = self.local.mapping.to_local(path);
            match self.has_parent_directory(path).then(|| self.rename_staged_item(&download, &local_path)) {
                Some(Ok(true)) => {
                    self.add_installed_item(path, local_path, local, base);
                    continue;
                }
                Some(Ok(false)) if self.command == Command::Sync => self.needs_next_pass = true,
                Some(Ok(false)) => self.fail_local_path(path, io::Error::other(SkipReason::Changing.to_string())),
                Some(Err(error)) => self.fail_local_path(path, error),
                None => {}
            }
            self.state.tree.set_cache(path, None);
            self.state.tree.set_intent(path, None);
        }
        self.state.save()?;
        self.staging_directories.values_mut().for_each(|directory| directory.pending_paths.clear());
        Ok(())
    }

    /// Also caches a file's contents, so that the next pass does not read it. Its change time is recent, but any write
    /// would replace the old modification time that it has just been given.
    fn add_installed_item(&mut self, path: &VaultPath, local_path: PathBuf, mut item: LocalItem, base: Base) {
        let get_parent = || self.local.items.get(&path.parent()?);
        item.is_cacheable = self.command == Command::Sync && get_parent().is_some_and(|parent| parent.is_cacheable);
        let mut cache = None;
        if item.is_cacheable
            && item.node.size() > 0
            && !is_within_resolution(item.node.modified, read_clock())
            && let Ok(fingerprint) = local_path.symlink_metadata().as_ref().map(Fingerprint::new)
            && fingerprint == (Fingerprint { changed: fingerprint.changed, ..item.fingerprint })
        {
            cache = Some((fingerprint, item.node.content.clone()));
        }
        match self.command {
            Command::GetVersion => self.state.tree.set_cache(path, None),
            _ => self.state.tree.set_base_and_cache(path, base, cache),
        }
        self.state.flush_before_save(local_path);
        self.report.downloaded.push(path.clone());
        self.local.items.insert(path.clone(), item);
    }

    fn set_download_intent(&mut self, Download { plan, file }: &Download, base: &Base) {
        let SyncState { tree, root, .. } = &mut self.state;
        // The path is absent between its two renames, which must not count as a removal of the current version.
        if plan.keeps_copy && self.command != Command::Sync {
            tree.set_base(&plan.item.path, None);
        }
        if self.command != Command::GetVersion {
            let staged_path =
                file.path.strip_prefix(&root.directory).unwrap_or(&file.path).as_os_str().as_bytes().to_vec();
            tree.set_intent(&plan.item.path, Some(Intent::Download { base: base.clone(), staged_path }));
        }
    }

    /// Returns false if the destination has changed since the scan.
    fn rename_staged_item(&mut self, Download { plan, file }: &Download, local_path: &Path) -> io::Result<bool> {
        let path = &plan.item.path;
        let expected = self.local.items.get(path).map(|item| &item.node);
        if !plan.keeps_copy {
            return rename_path(&file.path, local_path, expected);
        }
        let list_labels = std::iter::once("local".to_owned()).chain((2_u64..).map(|number| format!("local-{number}")));
        let mut copies = list_labels.map(|label| path.to_conflict_path(&label));
        let is_unused = |copy: &VaultPath| local_path.with_file_name(copy.name()).symlink_metadata().is_err();
        let copy = copies.find(is_unused).expect("the labels do not end");
        if !rename_unchanged(local_path, &local_path.with_file_name(copy.name()), expected)? {
            return Ok(false);
        }
        self.report.conflicts.push(Conflict { path: path.clone(), copy });
        self.needs_next_pass |= self.command == Command::Sync;
        rename_path(&file.path, local_path, None)
    }

    /// Sets each mode, and the time except for an existing item in `sync`.
    fn set_local_attributes(&mut self, mut items: Vec<(Item, u32)>) -> Result<()> {
        for (item, mode) in
            items.iter().filter(|(item, mode)| *mode == item.node.mode && self.command != Command::GetVersion)
        {
            let is_changed = |local: &&LocalItem| local.node.mode != *mode && local.node.content == item.node.content;
            let Some(local) = self.local.items.get(&item.path).filter(is_changed) else { continue };
            let base = Base { local_mode: *mode, ..Base::new(item.version, item.node.to_summary(), local) };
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
                    let mut base = Base::new(item.version, item.node.to_summary(), &local);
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
        self.fail_path(path, crate::files::FileError::Io { path: self.local.mapping.to_local(path), source });
    }
}

/// Returns the local item and the base that the destination gets.
fn read_staged_item(Download { plan, file }: &Download) -> io::Result<(LocalItem, Base)> {
    let (item, mut local) = (&plan.item, read_local_item(&file.path, &plan.item)?);
    // The base has the version's mode, so that `local_mode` remains a change.
    plan.local_mode.map_or(Ok(()), |mode| set_mode(&file.path, false, mode))?;
    // A directory loses its temporary permissions later.
    local.node.mode &= if item.node.is_directory() { item.node.mode | !OWNER_ACCESS } else { MODE_MASK };
    let base =
        Base { content_version: plan.content_version, ..Base::new(item.version, item.node.to_summary(), &local) };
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
