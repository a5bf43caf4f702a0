//! The files of the synced trees. Each has a lock file, which also holds its [`Origin`].

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, encode};
use parking_lot::Mutex;

use super::synced::{SyncedTree, Update};
use crate::atomic_file::{PRIVATE_MODE, create_private_directory, replace_file};
use crate::files::error::{IoContext, Result};
use crate::files::frames::{append_frame, encode_frame, open_locked, read_frames};
use crate::files::local::{DirectoryId, check_fault, flush_file};
use crate::files::packs::hash_chunk;
use crate::files::{VaultOptions, VaultPath};

/// The state of a `get` whose target is gone is removed after this time without a change.
const UNUSED_STATE_LIFETIME: Duration = Duration::from_secs(30 * 24 * 60 * 60);
pub(super) const PUT_STATE_NAME: &str = "put";
/// The extension is the format's version.
const STATE_EXTENSION: &str = "v2";
const LOCK_EXTENSION: &str = "lock";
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

    /// Records that the state `name`, whose lock the caller holds, describes `directory`.
    pub(super) fn set_origin(&self, name: &str, directory: &Path, is_sync: bool) -> io::Result<()> {
        let Self::Directory(store_directory) = self else { return Ok(()) };
        let path = store_directory.join(name);
        let stored = Origin::load(&path);
        let is_synchronized = is_sync || stored.as_ref().is_some_and(|origin| origin.is_synchronized);
        let origin = Origin::read(store_directory, directory, is_synchronized)?;
        if stored.as_ref() == Some(&origin) {
            return Ok(());
        }
        // Other processes wait for the lock of this inode, so the file cannot be replaced.
        let (file, bytes) = (File::options().write(true).open(path.with_extension(LOCK_EXTENSION))?, encode(&origin));
        file.write_all_at(&bytes, 0)?;
        flush_file(&file)
    }

    /// Loads the states of the directories that synchronize `remote`, of which a new one may be a copy. The flag is true
    /// for one that was moved to another file system, or copied together with the profile.
    pub(super) fn load_synchronized_trees(&self, remote: &VaultPath) -> Vec<(SyncedTree, bool)> {
        let Self::Directory(directory) = self else { return Vec::new() };
        let load_state = |path: PathBuf| {
            let origin = Origin::load(&path).filter(|origin| origin.is_synchronized)?;
            Some((load_tree(&path).ok()?.0, origin.is_outdated(directory)))
        };
        let mut trees: Vec<_> = list_states(directory, &get_state_name(remote, None)).filter_map(load_state).collect();
        trees.sort_by_key(|(tree, _)| tree.first_unsynced_version());
        trees
    }

    /// Removes the old states of restores into temporary directories.
    pub(super) fn remove_unused_states(&self) -> io::Result<()> {
        let Self::Directory(directory) = self else { return Ok(()) };
        for path in list_states(directory, "") {
            if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > UNUSED_STATE_LIFETIME)
                && Origin::load(&path).is_some_and(|origin| !origin.is_synchronized && origin.is_outdated(directory))
            {
                fs::remove_file(&path).and_then(|()| fs::remove_file(path.with_extension(LOCK_EXTENSION)))?;
            }
        }
        Ok(())
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        match self {
            Self::Directory(directory) => directory.join(name).with_extension(STATE_EXTENSION).exists(),
            Self::Memory(trees) => trees.lock().contains_key(name),
        }
    }

    fn lock(&self, name: &str) -> Result<Option<File>> {
        let Self::Directory(directory) = self else { return Ok(None) };
        let path = directory.join(name).with_extension(LOCK_EXTENSION);
        create_private_directory(directory).and_then(|()| open_locked(&path)).map(Some).with_path(&path)
    }
}

/// A sequence of frames, each with the updates of one save.
pub(super) struct StateFile {
    store: StateStore,
    pub name: String,
    /// `None` for the put state, which is locked only while it is loaded or saved.
    lock: Option<File>,
}

impl StateFile {
    pub fn load(store: &StateStore, name: &str) -> Result<(Self, SyncedTree)> {
        let file = Self { store: store.clone(), name: name.to_owned(), lock: store.lock(name)? };
        let mut tree = SyncedTree::default();
        match store {
            _ if !store.contains(name) => {}
            StateStore::Memory(trees) => trees.lock()[name].iter().for_each(|update| tree.apply_update(update.clone())),
            StateStore::Directory(directory) => {
                let path = directory.join(name).with_extension(STATE_EXTENSION);
                tree = load_and_compact(&path).with_path(&path)?;
            }
        }
        Ok((file, tree))
    }

    pub fn load_put_state(store: &StateStore) -> Result<(Self, SyncedTree)> {
        Self::load(store, PUT_STATE_NAME).map(|(file, tree)| (Self { lock: None, ..file }, tree))
    }

    /// Returns once the changes of `tree` are durable. After an error, all or none of them are stored.
    pub fn save(&mut self, tree: &mut SyncedTree) -> Result<()> {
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

/// Also returns the number of stored updates.
fn load_tree(path: &Path) -> io::Result<(SyncedTree, usize)> {
    let frames: Vec<Vec<Update>> = read_frames(&mut open_locked(path)?, &mut 0)?;
    let (mut tree, update_count) = (SyncedTree::default(), frames.iter().map(Vec::len).sum());
    frames.into_iter().flatten().for_each(|update| tree.apply_update(update));
    Ok((tree, update_count))
}

fn load_and_compact(path: &Path) -> io::Result<SyncedTree> {
    let (tree, update_count) = load_tree(path)?;
    if update_count > 3 * tree.count_entries() + COMPACTION_SLACK {
        check_fault()?;
        replace_file(path, &encode_frame(&tree.to_updates()), PRIVATE_MODE)?;
    }
    Ok(tree)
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
    flush_file(&file)
}

/// The states of one remote path have a common prefix.
pub(super) fn get_state_name(remote: &VaultPath, key: Option<Digest>) -> String {
    format!("{:.16}-{}", hash_chunk(remote.as_bytes()), key.map(|key| format!("{key:.32}")).unwrap_or_default())
}

/// Where a state was last used.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Origin {
    directory: Vec<u8>,
    /// The IDs of that directory and of the store's.
    directory_ids: [DirectoryId; 2],
    /// False if only `get` and `put` have used the state.
    is_synchronized: bool,
}

impl Origin {
    fn read(store_directory: &Path, directory: &Path, is_synchronized: bool) -> io::Result<Self> {
        let directory_ids = [DirectoryId::read(directory)?, DirectoryId::read(store_directory)?];
        Ok(Self { directory: directory.as_os_str().as_bytes().to_vec(), directory_ids, is_synchronized })
    }

    fn load(state_path: &Path) -> Option<Self> {
        // The end of a longer, earlier origin may follow.
        Self::deserialize(&mut &fs::read(state_path.with_extension(LOCK_EXTENSION)).ok()?[..]).ok()
    }

    /// Returns true if the directory is gone, or the profile is a copy.
    fn is_outdated(&self, store_directory: &Path) -> bool {
        let current = Self::read(store_directory, Path::new(OsStr::from_bytes(&self.directory)), self.is_synchronized);
        current.ok().as_ref() != Some(self)
    }
}

/// Lists the state files whose names start with `prefix`.
fn list_states(directory: &Path, prefix: &str) -> impl Iterator<Item = PathBuf> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let paths = entries
        .filter(move |entry| entry.file_name().as_bytes().starts_with(prefix.as_bytes()))
        .map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == STATE_EXTENSION))
}
