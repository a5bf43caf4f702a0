//! Finds, loads and saves synced trees.
//!
//! Each target of `sync` or `get` has its own. All other sources of `put` share the *put state*, so that a rebuilt
//! directory or another file replaces what the profile stored before.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_proof::{Digest, encode};
use parking_lot::Mutex;

use super::Command;
use super::synced::{PutSource, SyncedTree, Update};
use crate::atomic_file::{PRIVATE_MODE, create_private_directory, replace_file};
use crate::files::error::{FileError, IoContext, Result};
use crate::files::frames::{append_frame, encode_frame, open_locked, read_frames};
use crate::files::local::{DirectoryId, LocalTree, PathMapping, check_fault};
use crate::files::packs::hash_chunk;
use crate::files::{VaultOptions, VaultPath};

const PUT_STATE_NAME: &str = "put";
/// The extension is the format's version.
const STATE_EXTENSION: &str = "v2";
/// A file is rewritten once it has this many updates more than three per entry.
const COMPACTION_SLACK: usize = 256;

/// Where a vault keeps its synced trees, by name.
#[derive(Clone)]
pub(in crate::files) enum StateStore {
    Directory(PathBuf),
    Memory(Arc<Mutex<HashMap<String, Vec<Update>>>>),
}

impl StateStore {
    pub fn new(options: &VaultOptions) -> Self {
        let default_directory = options.state_directory.as_ref().map(|directory| directory.join("trees"));
        let directory = options.tree_state_directory.clone().or(default_directory);
        directory.map_or_else(|| Self::Memory(Arc::default()), Self::Directory)
    }

    pub fn clear_put_state(&self, root: &VaultPath) -> Result<()> {
        let (mut file, mut tree) = StateFile::load_put_state(self)?;
        tree.clear_tree(root);
        file.save(&mut tree)
    }

    fn contains(&self, name: &str) -> bool {
        match self {
            Self::Directory(directory) => directory.join(name).with_extension(STATE_EXTENSION).exists(),
            Self::Memory(trees) => trees.lock().contains_key(name),
        }
    }

    fn lock(&self, name: &str) -> Result<Option<File>> {
        let Self::Directory(directory) = self else { return Ok(None) };
        let path = directory.join(name).with_extension("lock");
        create_private_directory(directory).and_then(|()| open_locked(&path)).map(Some).with_path(&path)
    }
}

/// A sequence of frames, each with the updates of one save.
struct StateFile {
    store: StateStore,
    name: String,
    /// `None` for the put state, which is locked only while it is loaded or saved.
    lock: Option<File>,
}

impl StateFile {
    fn load(store: &StateStore, name: &str) -> Result<(Self, SyncedTree)> {
        let file = Self { store: store.clone(), name: name.to_owned(), lock: store.lock(name)? };
        let mut tree = SyncedTree::default();
        match store {
            _ if !store.contains(name) => {}
            StateStore::Memory(trees) => trees.lock()[name].iter().for_each(|update| tree.apply_update(update.clone())),
            StateStore::Directory(directory) => {
                let path = directory.join(name).with_extension(STATE_EXTENSION);
                load_and_compact(&path, &mut tree).with_path(&path)?;
            }
        }
        Ok((file, tree))
    }

    fn load_put_state(store: &StateStore) -> Result<(Self, SyncedTree)> {
        Self::load(store, PUT_STATE_NAME).map(|(file, tree)| (Self { lock: None, ..file }, tree))
    }

    /// Returns once the changes of `tree` are durable. After an error, all or none of them are stored.
    fn save(&mut self, tree: &mut SyncedTree) -> Result<()> {
        let updates = tree.take_updates();
        match &self.store {
            _ if updates.is_empty() => {}
            StateStore::Memory(trees) => trees.lock().entry(self.name.clone()).or_default().extend(updates),
            StateStore::Directory(directory) => {
                let _lock = if self.lock.is_none() { self.store.lock(&self.name)? } else { None };
                let path = directory.join(&self.name).with_extension(STATE_EXTENSION);
                append_updates(&path, &updates).with_path(&path)?;
            }
        }
        Ok(())
    }
}

fn load_and_compact(path: &Path, tree: &mut SyncedTree) -> io::Result<()> {
    let frames: Vec<Vec<Update>> = read_frames(&mut open_locked(path)?, &mut 0)?;
    let update_count: usize = frames.iter().map(Vec::len).sum();
    frames.into_iter().flatten().for_each(|update| tree.apply_update(update));
    if update_count > 3 * tree.count_entries() + COMPACTION_SLACK {
        check_fault()?;
        replace_file(path, &encode_frame(&tree.to_updates()), PRIVATE_MODE)?;
    }
    Ok(())
}

fn append_updates(path: &Path, updates: &[Update]) -> io::Result<()> {
    check_fault()?;
    if !path.exists() {
        return replace_file(path, &encode_frame(&updates), PRIVATE_MODE);
    }
    let mut file = open_locked(path)?;
    let length = file.metadata()?.len();
    // A partial frame would hide all later ones.
    append_frame(&mut file, &updates).inspect_err(|_| drop(file.set_len(length)))?;
    file.sync_data()
}

/// A pair of a local and a remote path that can have a state.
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
        format!("{:.32}", self.key)
    }

    fn is_put_source(&self, put_tree: &SyncedTree) -> bool {
        put_tree.get_put_source(&self.mapping.remote).is_some_and(|source| source.state_key == self.key)
    }

    /// Fails if the directory has been renamed or unmounted since the state was opened.
    pub fn check_identity(&self) -> Result<()> {
        if DirectoryId::read(&self.directory).with_path(&self.directory)? == self.directory_id {
            return Ok(());
        }
        Err(io::Error::other("it was replaced during the transfer")).with_path(&self.directory)
    }
}

/// The synced tree of one command, and its file.
pub(super) struct SyncState {
    pub tree: SyncedTree,
    pub root: StateRoot,
    /// True if no file existed.
    pub is_new: bool,
    file: StateFile,
}

impl SyncState {
    /// Opens the state of `mapping`. For `put` and `get`, that of an enclosing directory serves too.
    pub fn open(store: &StateStore, mapping: &PathMapping, is_directory: bool, command: Command) -> Result<Self> {
        let mut roots = vec![StateRoot::read(mapping.clone(), is_directory)?];
        for parent in std::iter::successors(mapping.parent().filter(|_| command != Command::Sync), PathMapping::parent)
        {
            roots.push(StateRoot::read(parent, true)?);
        }
        if let Some(index) = roots.iter().position(|root| store.contains(&root.get_name())) {
            return Self::load(store, roots.swap_remove(index));
        }
        let (file, put_tree) = StateFile::load_put_state(store)?;
        let root = roots.swap_remove(roots.iter().position(|root| root.is_put_source(&put_tree)).unwrap_or(0));
        if command == Command::Put {
            return Ok(Self { tree: put_tree, root, is_new: !store.contains(PUT_STATE_NAME), file });
        }
        let mut state = Self::load(store, root)?;
        if state.is_new && state.root.is_put_source(&put_tree) {
            state.tree.copy_tree(&put_tree, &state.root.mapping.remote);
        }
        Ok(state)
    }

    pub fn is_put_state(&self) -> bool {
        self.file.name == PUT_STATE_NAME
    }

    pub fn save(&mut self) -> Result<()> {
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

    fn load(store: &StateStore, root: StateRoot) -> Result<Self> {
        let (file, tree) = StateFile::load(store, &root.get_name())?;
        Ok(Self { tree, is_new: !store.contains(&file.name), root, file })
    }
}
