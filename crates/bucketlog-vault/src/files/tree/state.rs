//! Selects the synced tree of a command.
//!
//! Each target of `sync` or `get` has its own. All other sources of `put` share the *put state*, so that a rebuilt
//! directory or another file replaces what the profile stored before.

use std::path::PathBuf;

use bucketlog_proof::{Digest, encode};

use super::Command;
use super::store::{PUT_STATE_NAME, StateFile, StateStore, get_state_name};
use super::synced::{PutSource, SyncedTree, Update};
use crate::files::VaultPath;
use crate::files::error::{FileError, IoContext, Result};
use crate::files::local::{DirectoryId, LocalTree, PathMapping, UnflushedPaths};
use crate::files::packs::hash_chunk;

/// A pair of a local and a remote path that can have a state.
#[derive(Clone)]
pub(super) struct StateRoot {
    pub mapping: PathMapping,
    /// `mapping.local`, or its parent if it is not a directory.
    pub directory: PathBuf,
    pub directory_id: DirectoryId,
    key: Digest,
}

impl StateRoot {
    fn read(mapping: PathMapping, is_directory: bool) -> Result<Self> {
        let local = &mapping.local;
        let directory = local.parent().filter(|_| !is_directory).unwrap_or(local).to_owned();
        let directory_id = DirectoryId::read(&directory).with_path(&directory)?;
        let name = local.strip_prefix(&directory).ok().filter(|_| directory_id.is_unique()).unwrap_or(local);
        let key = hash_chunk(&encode(&(directory_id, name.as_os_str().as_encoded_bytes(), &mapping.remote)));
        Ok(Self { mapping, directory, directory_id, key })
    }

    fn get_name(&self) -> String {
        get_state_name(&self.mapping.remote, Some(self.key))
    }

    fn is_put_source(&self, put_tree: &SyncedTree) -> bool {
        put_tree.get_put_source(&self.mapping.remote).is_some_and(|source| source.state_key == self.key)
    }

    /// Returns false if the bases of `path` in `tree` describe a file system that is not mounted.
    fn has_same_mounts(&self, tree: &SyncedTree, path: &VaultPath) -> bool {
        let mut directories = path.list_ancestors().take_while(|directory| *directory != self.mapping.remote);
        directories.all(|path| {
            tree.get_mount(&path).is_none_or(|id| id.check_directory(&self.mapping.to_local(&path)).is_ok())
        })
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
    file: StateFile,
    /// Local paths whose changes the tree describes, and that may not be durable.
    unflushed_paths: UnflushedPaths,
}

impl SyncState {
    /// Opens the state of `mapping`. For `put` and `get`, that of an enclosing directory serves too.
    pub fn open(store: &StateStore, mapping: &PathMapping, is_directory: bool, command: Command) -> Result<Self> {
        let mut roots = vec![StateRoot::read(mapping.clone(), is_directory)?];
        for parent in std::iter::successors(mapping.parent().filter(|_| command != Command::Sync), PathMapping::parent)
        {
            roots.push(StateRoot::read(parent, true)?);
        }
        if let Some(root) = roots.iter().find(|root| store.contains(&root.get_name())) {
            let state = Self::load(store, root.clone(), command)?;
            if root.has_same_mounts(&state.tree, &mapping.remote) {
                return Ok(state);
            }
        }
        let (file, put_tree) = StateFile::load_put_state(store)?;
        let is_source =
            |root: &StateRoot| root.is_put_source(&put_tree) && root.has_same_mounts(&put_tree, &mapping.remote);
        let root = roots.swap_remove(roots.iter().position(is_source).unwrap_or(0));
        if command == Command::Put {
            let is_new = !store.contains(PUT_STATE_NAME);
            return Ok(Self { tree: put_tree, root, is_new, file, unflushed_paths: UnflushedPaths::default() });
        }
        let mut state = Self::load(store, root, command)?;
        if state.is_new && state.root.is_put_source(&put_tree) {
            state.tree.copy_tree(&put_tree, &state.root.mapping.remote);
        } else if is_directory {
            store.remove_unused_states().ok();
        }
        Ok(state)
    }

    pub fn is_put_state(&self) -> bool {
        self.file.name == PUT_STATE_NAME
    }

    /// Makes the next save flush `path`, if it exists, and its parent.
    pub fn flush_before_save(&mut self, path: PathBuf) {
        self.unflushed_paths.add_path(&path);
    }

    /// The stored tree never describes a local change that a power loss could revert.
    pub fn save(&mut self) -> Result<()> {
        self.unflushed_paths.flush().with_path(&self.root.mapping.local)?;
        self.file.save(&mut self.tree)
    }

    /// Records in the put state that its bases now describe `local`. Fails if the last source's disk is unmounted.
    pub fn set_put_source(&mut self, local: &LocalTree) -> Result<()> {
        if !self.is_put_state() || self.root.is_put_source(&self.tree) {
            return Ok(());
        }
        let PathMapping { local: path, remote } = &local.mapping;
        let is_mount_point = local.items.get(remote).is_some_and(|item| item.mount.is_some());
        let mount_path = Some(path.as_os_str().as_encoded_bytes().to_vec());
        if !is_mount_point && self.tree.get_put_source(remote).is_some_and(|source| source.mount_path == mount_path) {
            let message = format!("{} was a mount point when it was last stored; mount its disk", path.display());
            return Err(FileError::InvalidInput(message));
        }
        // The local tree never had what other sources stored below `remote`.
        for root in self.tree.list_put_roots_below(remote).iter().filter(|root| !local.items.contains_key(root)) {
            self.tree.clear_tree(root);
        }
        let source = PutSource { state_key: self.root.key, mount_path: mount_path.filter(|_| is_mount_point) };
        self.tree.add_update(Update::PutSource(remote.clone(), source));
        Ok(())
    }

    fn load(store: &StateStore, root: StateRoot, command: Command) -> Result<Self> {
        let (file, tree) = StateFile::load(store, &root.get_name())?;
        // Without an origin, the state is merely never inherited or removed.
        store.set_origin(&file.name, &root.directory, command == Command::Sync).ok();
        Ok(Self { tree, is_new: !store.contains(&file.name), root, file, unflushed_paths: UnflushedPaths::default() })
    }
}
