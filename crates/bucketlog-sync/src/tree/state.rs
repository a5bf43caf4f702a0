//! Selects the synced tree of a command.
//!
//! Each target of `sync` or `get` has its own, which also serves the paths below it. All other sources of `put` share
//! the *put state*, so that a rebuilt directory or another file replaces what the profile stored before.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{FileError, VaultPath};
use bucketlog_proof::{Digest, encode};
use bucketlog_vault_core::catalog::Catalog;
use bucketlog_vault_core::record::hash_chunk;

use super::Command;
use super::disks::is_replaced_directory;
use super::nested::{NestedPass, finish_interrupted_pass, finish_interrupted_passes};
use super::store::{PUT_STATE_NAME, StateFile, StateStore, get_state_name};
use super::synced::{Base, Intent, PutSource, SyncedTree, Update};
use crate::local::{DirectoryId, LocalTree, PathMapping, UnflushedPaths, correct_case, is_alias};
use crate::vault::Shared;

/// A pair of a local and a remote path that can have a state.
#[derive(Clone)]
pub(super) struct StateRoot {
    pub mapping: PathMapping,
    /// `mapping.local`, or its parent if it is not a directory.
    pub directory: PathBuf,
    pub directory_id: DirectoryId,
    key: Digest,
    version_2_key: Digest,
    release_4_key: Digest,
}

impl StateRoot {
    fn read(mapping: PathMapping, is_directory: bool) -> Result<Self> {
        let local = &mapping.local;
        let directory = local.parent().filter(|_| !is_directory).unwrap_or(local).to_owned();
        let directory_id = DirectoryId::read(&directory).with_path(&directory)?;
        let name = local.strip_prefix(&directory).ok().filter(|_| directory_id.is_unique()).unwrap_or(local);
        let hash_key =
            |id, name: &Path| hash_chunk(&encode(&(id, name.as_os_str().as_encoded_bytes(), &mapping.remote)));
        let listed_name = (is_directory && !directory_id.is_unique()).then(|| correct_case(local));
        let key = hash_key(directory_id, listed_name.as_deref().unwrap_or(name));
        let version_2_key = hash_key(directory_id.to_version_2(&directory).with_path(&directory)?, name);
        let release_4_id = directory_id.to_release_4(&directory).with_path(&directory)?;
        let release_4_key = hash_key(release_4_id, listed_name.as_deref().unwrap_or(name));
        Ok(Self { mapping, directory, directory_id, key, version_2_key, release_4_key })
    }

    /// Lists the root of `mapping`, and then those of its ancestors.
    fn list_enclosing(mapping: &PathMapping, is_directory: bool) -> Result<Vec<Self>> {
        let parents =
            std::iter::successors(mapping.parent(), PathMapping::parent).map(|parent| Self::read(parent, true));
        std::iter::once(Self::read(mapping.clone(), is_directory)).chain(parents).collect()
    }

    /// Returns the root at `path`, which is this one or below it, if the local path exists.
    fn read_nested(&self, path: &VaultPath) -> Option<Self> {
        let local = self.mapping.to_local(path);
        let is_directory = local.symlink_metadata().ok()?.is_dir();
        Self::read(PathMapping { local, remote: path.clone() }, is_directory).ok()
    }

    /// Returns the root of a file at `path`, which may have been deleted.
    fn read_nested_file(&self, path: &VaultPath) -> Option<Self> {
        Self::read(PathMapping { local: self.mapping.to_local(path), remote: path.clone() }, false).ok()
    }

    /// Returns false if the directory may be on another disk, or `local` may list the file in another case.
    fn is_deleted_file(&self, local: &LocalTree) -> bool {
        let fold_case = |path: &VaultPath| String::from_utf8_lossy(path.as_bytes()).to_lowercase();
        let (parent, folded_path) = (self.mapping.remote.parent().unwrap_or_default(), fold_case(&self.mapping.remote));
        self.directory_id.is_unique()
            && self.mapping.local.symlink_metadata().is_err()
            && local.items.range(parent.get_descendant_range()).all(|(path, _)| fold_case(path) != folded_path)
    }

    fn get_name(&self) -> String {
        get_state_name(&self.mapping.remote, Some(self.key))
    }

    fn get_version_2_name(&self) -> String {
        get_state_name(&self.mapping.remote, Some(self.version_2_key))
    }

    fn has_state(&self, store: &StateStore) -> Result<bool> {
        let name = self.get_name();
        store.rename_state(&get_state_name(&self.mapping.remote, Some(self.release_4_key)), &name)?;
        store.rename_version_2_state(&self.get_version_2_name(), &name)?;
        store.contains(&name)
    }

    fn is_put_source(&self, put_tree: &SyncedTree) -> bool {
        let source = put_tree.get_put_source(&self.mapping.remote);
        source.is_some_and(|source| [self.key, self.version_2_key, self.release_4_key].contains(&source.state_key))
    }

    /// Like [`Self::is_put_source`], but also true for a new directory at the source's path and on its file system.
    fn replaces_put_source(&self, put_tree: &SyncedTree) -> bool {
        let location = put_tree.get_put_source(&self.mapping.remote).and_then(|source| source.location);
        self.is_put_source(put_tree) || location.is_some_and(|location| location == self.read_location())
    }

    /// Returns the [`PutSource::location`].
    fn read_location(&self) -> (Digest, Digest) {
        let mount = self.directory.ancestors().find_map(|path| DirectoryId::read_mount_point(path).ok()?);
        (hash_chunk(&encode(&mount)), hash_chunk(self.mapping.local.as_os_str().as_encoded_bytes()))
    }

    /// Returns true if a name between this root and `local` is typed in another case. A scan of this root would not find
    /// its bases.
    fn has_alias(&self, local: &Path) -> Result<bool> {
        let mut paths = local.ancestors().take_while(|path| *path != self.mapping.local);
        paths.try_fold(false, |has_alias, path| Ok(has_alias || is_alias(path).with_path(path)?))
    }

    /// Returns a directory between this root and `path` that is not on the file system which its bases in `tree`
    /// describe, and whether it is a mount point now.
    fn find_changed_mount(&self, tree: &SyncedTree, path: &VaultPath) -> Result<Option<(PathBuf, bool)>> {
        for path in path.list_ancestors().take_while(|path| *path != self.mapping.remote) {
            let local = self.mapping.to_local(&path);
            match (tree.get_mount(&path), DirectoryId::read_mount_point(&local).with_path(&local)?) {
                (None, None) => {}
                (Some(stored), Some(current)) if stored.matches(&current) => {}
                (_, current) => return Ok(Some((local, current.is_some()))),
            }
        }
        Ok(None)
    }

    /// Fails if the directory has been renamed or unmounted since the state was opened.
    pub fn check_identity(&self) -> Result<()> {
        self.directory_id.check_directory(&self.directory)
    }
}

/// The synced tree of one command, and its file.
pub(super) struct SyncState {
    pub tree: SyncedTree,
    pub root: StateRoot,
    /// True if no file existed.
    pub is_new: bool,
    /// The trees whose bases are still in another bucket's state, and which the pass must leave out.
    pub relocation_failures: Vec<(VaultPath, FileError)>,
    /// The trees that a relocation has just found to have [`Intent::NewDirectory`].
    pub new_directories: Vec<VaultPath>,
    file: StateFile,
    /// Local paths whose changes the tree describes, and that may not be durable.
    unflushed_paths: UnflushedPaths,
    pass_stage: PassStage,
}

/// Whether the put state needs the changes of a [`SyncState`].
#[derive(Default)]
enum PassStage {
    #[default]
    Independent,
    /// The pass has saved nothing yet.
    Unchanged(Command),
    Nested(NestedPass),
}

impl SyncState {
    /// Opens the state of the outermost directory that has one and includes `mapping`, or else that of `mapping`.
    pub fn open(store: &StateStore, mapping: &PathMapping, is_directory: bool, command: Command) -> Result<Self> {
        finish_interrupted_passes(store, &mapping.remote)?;
        let roots = StateRoot::list_enclosing(mapping, is_directory)?;
        let includes_target = |root: &StateRoot, tree: &SyncedTree| {
            if root.has_alias(&mapping.local)? {
                return Ok(false);
            }
            match root.find_changed_mount(tree, &mapping.remote)? {
                Some((path, false)) if command == Command::Put => Err(create_unmounted_error(&path)),
                changed_mount => Ok(changed_mount.is_none()),
            }
        };
        for root in roots.iter().rev() {
            if root.has_state(store)? {
                let mut state = Self::load(store, root.clone(), command)?;
                state.leave_enclosing_state(store)?;
                // A nested target that was moved away takes its bases from this state, so none may be added there.
                let is_replaced_target = |nested: &StateRoot| {
                    nested.directory_id.is_unique()
                        && is_replaced_directory(&nested.mapping, &state.tree, nested.directory_id) == Some(true)
                        && store.list_name_prefixes().contains(&get_state_name(&nested.mapping.remote, None))
                };
                let mut ancestors = roots[1..].iter().take_while(|nested| nested.mapping.remote > root.mapping.remote);
                if includes_target(root, &state.tree)? && !ancestors.any(is_replaced_target) {
                    if command == Command::Sync && !roots[0].has_state(store)? {
                        state.link_nested_root(store, &roots[0])?;
                    }
                    return Ok(state);
                }
            }
        }
        let (file, put_tree) = StateFile::load_put_state(store)?;
        let root = match roots.iter().find(|root| put_tree.get_put_source(&root.mapping.remote).is_some()) {
            Some(root)
                if (root.is_put_source(&put_tree)
                    || command == Command::Put && root.replaces_put_source(&put_tree))
                    && includes_target(root, &put_tree)? =>
            {
                root.clone()
            }
            _ => roots[0].clone(),
        };
        if command == Command::Put {
            let is_new = !store.contains(PUT_STATE_NAME)?;
            return Ok(Self {
                tree: put_tree,
                root,
                is_new,
                file,
                unflushed_paths: UnflushedPaths::default(),
                pass_stage: PassStage::default(),
                relocation_failures: Vec::new(),
                new_directories: Vec::new(),
            });
        }
        // A nested target leaves the source in the put state, so that a rebuild still replaces it.
        let mut state = Self::load(store, roots[0].clone(), command)?;
        state.tree.copy_pending_commits(&put_tree, &state.root.mapping.remote);
        if state.is_new && root.is_put_source(&put_tree) {
            state.copy_put_bases(&put_tree, &root, &state.root.mapping.remote.clone());
            return Ok(state);
        }
        for path in if state.is_new { put_tree.list_put_roots(&state.root.mapping.remote) } else { Vec::new() } {
            let read_deleted_file = || state.root.read_nested_file(&path).filter(|root| root.directory_id.is_unique());
            let source = state.root.read_nested(&path).or_else(read_deleted_file);
            if let Some(source) = source.filter(|source| source.is_put_source(&put_tree)) {
                state.copy_put_bases(&put_tree, &source, &path);
            }
        }
        if is_directory {
            store.remove_unused_states().ok();
        }
        Ok(state)
    }

    /// Returns true if a state in `store` describes a path of `mapping`, which must exist locally. It waits for no pass. With
    /// `accepts_any_source`, a `put` also finds the bases that were stored from another directory.
    pub fn has_bases(
        store: &StateStore,
        mapping: &PathMapping,
        command: Command,
        accepts_any_source: bool,
    ) -> Result<bool> {
        let is_directory = mapping.local.symlink_metadata().with_path(&mapping.local)?.is_dir();
        let roots = StateRoot::list_enclosing(mapping, is_directory)?;
        let has_bases = |tree: &SyncedTree| {
            let mut states = tree.walk_tree(&mapping.remote).map(|(_, state)| state);
            states.any(|state| {
                state.base.is_some() || matches!(state.intent.as_deref(), Some(Intent::RestoredVersion(_)))
            })
        };
        let mut has_own_state = false;
        for root in roots.iter().rev() {
            if root.has_state(store)? {
                let tree = store.read_tree(&root.get_name())?;
                if has_bases(&tree) || tree.enclosing_state().is_some() && !has_own_state {
                    return Ok(true);
                }
                has_own_state = true;
            }
        }
        for directory in store.list_origin_directories() {
            let path = directory.strip_prefix(&mapping.local).ok().and_then(|path| VaultPath::parse(path).ok());
            let root = path.and_then(|path| roots[0].read_nested(&path.add_prefix(&mapping.remote)));
            if let Some(root) = root
                && has_bases(&store.read_tree(&root.get_name())?)
            {
                return Ok(true);
            }
        }
        if has_own_state {
            return Ok(false);
        }
        let put_tree = store.read_tree(PUT_STATE_NAME)?;
        let is_source = |root: &StateRoot| {
            root.is_put_source(&put_tree)
                || command == Command::Put && (accepts_any_source || root.replaces_put_source(&put_tree))
        };
        let nested_roots =
            put_tree.list_put_roots(&mapping.remote).into_iter().filter_map(|path| roots[0].read_nested(&path));
        Ok(has_bases(&put_tree) && roots.iter().cloned().chain(nested_roots).any(|root| is_source(&root)))
    }

    /// Reads the state of the outermost directory that has one and includes the directory `mapping`, without opening it.
    pub fn read_tree(store: &StateStore, mapping: &PathMapping) -> Result<SyncedTree> {
        for root in StateRoot::list_enclosing(mapping, true)?.iter().rev() {
            if store.contains(&root.get_name())? {
                return store.read_tree(&root.get_name());
            }
        }
        Ok(SyncedTree::default())
    }

    /// Returns false for the put state, if its bases were stored from another directory.
    pub fn is_same_source(&self) -> bool {
        !self.is_put_state() || self.root.is_put_source(&self.tree)
    }

    /// Takes the bases at and below `path` that `put` has stored from `source`.
    fn copy_put_bases(&mut self, put_tree: &SyncedTree, source: &StateRoot, path: &VaultPath) {
        self.tree.copy_tree(put_tree, path);
        self.drop_put_bases(list_foreign_bases(put_tree, source, path));
    }

    fn drop_put_bases(&mut self, foreign_bases: Vec<(VaultPath, Base)>) {
        for (path, _) in foreign_bases {
            self.tree.set_base(&path, None);
            self.tree.mark_lost_bases(&path);
        }
    }

    /// Takes over the states of the paths in `local` that were targets before an enclosing directory was. Where both
    /// have compared a subtree, the later one describes it.
    ///
    /// The put state serves no other command, so a directory takes its bases back from that at its next use. Without
    /// `shared`, the states of deleted files stay.
    pub fn merge_nested_states(&mut self, shared: Option<&Shared>, local: &LocalTree) -> Result<()> {
        let store = &self.file.store.clone();
        let prefixes = store.list_name_prefixes();
        if prefixes.iter().all(|prefix| self.file.name.starts_with(prefix)) {
            return Ok(());
        }
        let outer_path = self.root.mapping.remote.clone();
        let may_have_state = |path: &VaultPath| *path > outer_path && prefixes.contains(&get_state_name(path, None));
        // The put state removes only what its source has stored.
        let missing_paths = match shared.filter(|_| !self.is_put_state()) {
            None => BTreeSet::new(),
            Some(shared) => list_missing_paths(&shared.state.read().catalog, local),
        };
        let paths = local.mapping.remote.list_ancestors().chain(local.items.keys().chain(&missing_paths).cloned());
        for path in paths.filter(may_have_state).collect::<BTreeSet<_>>() {
            let Some(root) = self.root.read_nested(&path).or_else(|| self.root.read_nested_file(&path)) else {
                continue;
            };
            if missing_paths.contains(&path)
                && !(store.contains_for_log(&root.get_name()) && root.is_deleted_file(local))
            {
                continue;
            }
            if !root.has_state(store)? || self.root.find_changed_mount(&self.tree, &path)?.is_some() {
                continue;
            }
            let mut nested = Self::load(store, root, Command::Get)?;
            if nested.tree.enclosing_state().is_some_and(|name| name == self.file.name || self.is_put_state()) {
                continue;
            }
            nested.leave_enclosing_state(store)?;
            nested.recover_downloads(false)?;
            nested.save()?;
            merge_nested_tree(&mut self.tree, &nested.tree, &path);
            self.save()?;
            let is_directory = nested.root.directory == nested.root.mapping.local;
            if is_directory && self.is_put_state() {
                nested.tree.add_update(Update::EnclosingState(Some(self.file.name.clone())));
                nested.save()?;
                continue;
            }
            store.remove_state(&nested.file.name)?;
            if is_directory {
                self.link_nested_root(store, &nested.root)?;
            }
        }
        Ok(())
    }

    /// Removes the bases of `removed_paths` from the states of the nested targets that had them. No pass merges the
    /// state of an absent target, which would take the removals for another device's when it returns.
    pub fn remove_nested_bases(&self, removed_paths: &[VaultPath]) -> Result<()> {
        if removed_paths.is_empty() {
            return Ok(());
        }
        let (store, mut nested_paths) = (&self.file.store, BTreeMap::<_, Vec<_>>::new());
        let prefixes = store.list_name_prefixes();
        for path in removed_paths {
            let roots = path.list_ancestors().filter(|root| *root > self.root.mapping.remote);
            for root in roots.filter(|root| prefixes.contains(&get_state_name(root, None))) {
                nested_paths.entry(root).or_default().push(path);
            }
        }
        for (root, paths) in nested_paths {
            let local = self.root.mapping.to_local(&root);
            let file_name = self.root.read_nested_file(&root).map(|file| file.get_name());
            for name in store.list_names_by_origin(&root, &local).into_iter().chain(file_name) {
                if local.symlink_metadata().is_err() && store.contains(&name)? {
                    let (mut file, mut tree) = StateFile::load(store, &name)?;
                    paths.iter().for_each(|path| tree.set_base(path, None));
                    file.save(&mut tree)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the pass's [`NestedPass`], if the state's directory is part of a source of `put`.
    fn find_enclosing_source(&self, command: Command) -> Result<Option<NestedPass>> {
        let (store, StateRoot { mapping, directory, .. }) = (&self.file.store, &self.root);
        let is_nested_directory = !self.is_put_state() && *directory == mapping.local && mapping.parent().is_some();
        if !is_nested_directory || !store.contains(PUT_STATE_NAME)? {
            return Ok(None);
        }
        let put_tree = StateFile::load_put_state(store)?.1;
        let mut parents = std::iter::successors(mapping.parent(), PathMapping::parent);
        let Some((parent, stored)) = parents.find_map(|parent| {
            let stored = put_tree.get_put_source(&parent.remote)?;
            Some((parent, stored))
        }) else {
            return Ok(None);
        };
        let source = StateRoot::read(parent, true)?;
        // A directory that only `get` has added may be temporary, and its deletion must remove nothing.
        let is_part_of_source = (command == Command::Sync || put_tree.get_base(&mapping.remote).is_some())
            && source.is_put_source(&put_tree)
            && !source.has_alias(&mapping.local)?
            && source.find_changed_mount(&put_tree, &mapping.remote)?.is_none();
        let (root, source_root, source_key) = (mapping.remote.clone(), source.mapping.remote, stored.state_key);
        Ok(is_part_of_source.then_some(NestedPass { root, source_root, source_key }))
    }

    /// Makes the saves until [`Self::finish_pass`] those of a pass of `command`.
    pub fn start_pass(&mut self, command: Command) {
        self.pass_stage = PassStage::Unchanged(command);
    }

    /// Saves the tree. If the pass has changed it, an enclosing source of `put` gets its bases.
    pub fn finish_pass(&mut self) -> Result<()> {
        self.save()?;
        let store = &self.file.store;
        match std::mem::take(&mut self.pass_stage) {
            PassStage::Nested(pass) => {
                pass.update_put_state(store, &self.tree).and_then(|()| store.set_nested_pass(&self.file.name, None))
            }
            _ => Ok(()),
        }
    }

    /// Lets `root`, which has no state, find its bases in this one after a rename.
    fn link_nested_root(&self, store: &StateStore, root: &StateRoot) -> Result<()> {
        let (mut file, mut tree) = StateFile::load(store, &root.get_name())?;
        tree.add_update(Update::EnclosingState(Some(self.file.name.clone())));
        file.save(&mut tree)
    }

    /// Takes the bases from the put state, or from the state that enclosed the directory before its rename, if they still describe it.
    fn leave_enclosing_state(&mut self, store: &StateStore) -> Result<()> {
        let Some(name) = self.tree.enclosing_state() else { return Ok(()) };
        let (enclosing, root) = (store.read_tree(name)?, self.root.mapping.remote.clone());
        if is_replaced_directory(&self.root.mapping, &enclosing, self.root.directory_id) == Some(false) {
            self.tree.copy_tree(&enclosing, &root);
            let mut foreign_bases = list_foreign_bases(&enclosing, &self.root, &root);
            foreign_bases.retain(|(path, _)| find_put_root(&enclosing, path).is_some_and(|source| source > root));
            self.drop_put_bases(foreign_bases);
        } else {
            self.tree.copy_marks(&enclosing, &root);
        }
        self.tree.copy_pending_commits(&enclosing, &self.root.mapping.remote);
        self.tree.add_update(Update::EnclosingState(None));
        Ok(())
    }

    pub fn is_put_state(&self) -> bool {
        self.file.name == PUT_STATE_NAME
    }

    /// Makes the next save flush `path`, if it exists, and its parent.
    pub fn flush_before_save(&mut self, path: PathBuf) {
        self.unflushed_paths.add_path(&path);
    }

    /// Precedes the local removal of `paths`, which must not count as the user's in another log.
    pub fn remove_other_log_bases(&self, paths: &[VaultPath]) -> Result<()> {
        self.file.remove_other_log_bases(paths)
    }

    /// The stored tree never describes a local change that a power loss could revert.
    pub fn save(&mut self) -> Result<()> {
        self.unflushed_paths.flush().with_path(&self.root.mapping.local)?;
        if let PassStage::Unchanged(command) = self.pass_stage
            && self.tree.has_unsaved_updates()
        {
            // The pass for whose lock this one has waited may have been interrupted.
            finish_interrupted_pass(&self.file.store, &self.file.name)?;
            let pass = self.find_enclosing_source(command)?;
            pass.iter().try_for_each(|pass| self.file.store.set_nested_pass(&self.file.name, Some(pass)))?;
            self.pass_stage = pass.map_or(PassStage::Independent, PassStage::Nested);
        }
        self.file.save(&mut self.tree)
    }

    /// Records in the put state that its bases now describe `local`. Fails if the last source's disk is unmounted.
    ///
    /// Returns the trees of other sources that `local` lacks. They keep their bases, so the pass must leave them out.
    pub fn set_put_source(&mut self, local: &LocalTree) -> Result<BTreeSet<VaultPath>> {
        if !self.is_put_state() {
            return Ok(BTreeSet::new());
        }
        let PathMapping { local: path, remote } = &local.mapping;
        // A program may have created the source again below an unmounted mount point.
        for source in remote.list_ancestors().filter_map(|root| self.tree.get_put_source(&root)) {
            let is_mount_path =
                |path: &&Path| source.mount_path.as_deref() == Some(path.as_os_str().as_encoded_bytes());
            if let Some(path) = path.ancestors().find(is_mount_path)
                && DirectoryId::read_mount_point(path).with_path(path)?.is_none()
                && self.tree.walk_bases(remote).any(|(path, _)| !local.items.contains_key(path))
            {
                return Err(create_unmounted_error(path));
            }
        }
        let keeps_location = self.tree.list_put_roots(remote).is_empty() || self.root.replaces_put_source(&self.tree);
        // A directory replaces the previous source of the same remote path and file system. It removes nothing else
        // that it never had. The bases of version 1 have no source.
        let file_system = self.root.read_location().0;
        let replaced_root = match self.tree.get_put_source(remote) {
            Some(source) => {
                source.location.is_none_or(|location| location.0 == file_system).then(|| Some(remote.clone()))
            }
            None => self.tree.list_put_roots(remote).is_empty().then_some(None),
        };
        let foreign_bases = list_foreign_bases(&self.tree, &self.root, remote);
        let foreign_roots = foreign_bases.iter().filter_map(|(path, _)| find_put_root(&self.tree, path));
        let other_roots: BTreeSet<_> =
            foreign_roots.filter(|root| root > remote && !local.items.contains_key(root)).collect();
        let is_included = |path: &VaultPath| !path.list_ancestors().any(|root| other_roots.contains(&root));
        // The change times of a replaced directory say nothing about this one.
        let outdated =
            self.tree.walk_bases(remote).filter(|(path, _)| !self.root.is_put_source(&self.tree) && is_included(path));
        for (path, base) in outdated.map(|(path, base)| (path.clone(), base.clone())).collect::<Vec<_>>() {
            self.tree.adopt_base(&path, Some(base).filter(|base| base.origin.is_none()));
        }
        for (path, base) in foreign_bases.into_iter().filter(|(path, _)| is_included(path)) {
            let is_replaced =
                local.items.contains_key(&path) || Some(find_put_root(&self.tree, &path)) == replaced_root;
            self.tree.adopt_base(&path, Some(base).filter(|base| is_replaced && base.origin.is_none()));
        }
        let is_root = self.root.mapping.remote == *remote;
        if is_root && self.tree.get_put_source(remote).is_none() {
            self.tree.add_update(Update::FirstUnsyncedVersion(remote.clone(), 0));
        }
        let is_mount_point = local.items.get(remote).is_some_and(|item| item.mount.is_some());
        let mount_path = is_mount_point.then(|| path.as_os_str().as_encoded_bytes().to_vec());
        let source = PutSource { state_key: self.root.key, mount_path, location: Some(self.root.read_location()) };
        for root in self.tree.list_put_roots(remote).into_iter().filter(|root| root != remote && is_included(root)) {
            self.tree.add_update(Update::PutSource(root, None));
        }
        if is_root && self.tree.get_put_source(remote) != Some(&source) {
            self.tree.add_update(Update::PutSource(remote.clone(), Some(source)));
            // A nested pass during the upload must find the source. One at another path replaces it only with its commit.
            if keeps_location && self.root.directory == *path {
                self.save()?;
            }
        }
        Ok(other_roots)
    }

    fn load(store: &StateStore, root: StateRoot, command: Command) -> Result<Self> {
        let (mut file, mut tree) = StateFile::load(store, &root.get_name())?;
        if store.has_other_origin(&file.name, &root.directory) {
            tree.set_intent(&root.mapping.remote, Some(Intent::Compare));
            file.save(&mut tree)?;
        }
        // Without an origin, the state is merely never inherited or removed.
        store.set_origin(&file.name, &root.directory, command == Command::Sync).ok();
        Ok(Self {
            tree,
            is_new: !store.contains(&file.name)?,
            root,
            file,
            unflushed_paths: UnflushedPaths::default(),
            pass_stage: PassStage::default(),
            relocation_failures: Vec::new(),
            new_directories: Vec::new(),
        })
    }
}

/// Gives `tree` the part of `nested` at and below `root`, unless its own is later.
///
/// Another source of `put` there keeps its bases, unless `nested` has downloaded its tree.
pub(super) fn merge_nested_tree(tree: &mut SyncedTree, nested: &SyncedTree, root: &VaultPath) {
    // In version 2, a command on any path raised the first unsynced version of all others.
    let get_progress = |tree: &SyncedTree| {
        (tree.walk_bases(root).map(|(_, base)| base.version).max(), tree.get_first_unsynced_version(root))
    };
    let (progress, nested_progress) = (get_progress(tree), get_progress(nested));
    // Removals and interrupted uploads add no later base.
    if nested_progress > progress || nested_progress.1 >= progress.1 {
        let (kept_roots, downloaded_roots): (Vec<_>, Vec<_>) =
            tree.list_put_roots(root).into_iter().partition(|root| nested.get_base(root).is_none());
        let mut kept_tree = SyncedTree::default();
        kept_roots.iter().for_each(|root| kept_tree.copy_tree(tree, root));
        tree.copy_tree(nested, root);
        kept_roots.iter().for_each(|root| tree.copy_tree(&kept_tree, root));
        downloaded_roots.into_iter().for_each(|root| tree.add_update(Update::PutSource(root, None)));
    }
    tree.copy_pending_commits(nested, root);
}

/// Lists the bases at and below `path` that were stored from neither `root` nor one of its subdirectories.
fn list_foreign_bases(put_tree: &SyncedTree, root: &StateRoot, path: &VaultPath) -> Vec<(VaultPath, Base)> {
    let is_own_source = |path: &VaultPath| {
        root.read_nested(path)
            .or_else(|| root.read_nested_file(path))
            .is_some_and(|root| root.replaces_put_source(put_tree))
    };
    let own_roots: BTreeSet<_> =
        put_tree.list_put_roots(&root.mapping.remote).into_iter().filter(is_own_source).collect();
    let is_foreign = |path: &VaultPath| find_put_root(put_tree, path).is_none_or(|root| !own_roots.contains(&root));
    let bases = put_tree.walk_bases(path).filter(|(path, _)| is_foreign(path));
    bases.map(|(path, base)| (path.clone(), base.clone())).collect()
}

/// Lists the stored paths that `local` lacks.
fn list_missing_paths(remote: &Catalog, local: &LocalTree) -> BTreeSet<VaultPath> {
    let is_missing = |path: &&VaultPath| {
        !local.items.contains_key(path) && remote.get_current(path).is_some() && local.is_known_absent(path, false)
    };
    remote.walk_tree(&local.mapping.remote).map(|(path, _)| path).filter(is_missing).cloned().collect()
}

/// Returns the remote path of the `put` that stored `path`.
fn find_put_root(put_tree: &SyncedTree, path: &VaultPath) -> Option<VaultPath> {
    path.list_ancestors().find(|root| put_tree.get_put_source(root).is_some())
}

fn create_unmounted_error(path: &Path) -> FileError {
    FileError::InvalidInput(format!("{} was a mount point when it was last stored; mount its disk", path.display()))
}
