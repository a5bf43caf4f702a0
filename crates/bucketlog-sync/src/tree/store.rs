//! The files of the synced trees. Each has a lock file, which also holds its [`Origin`].
//!
//! Version numbers have a meaning only in one log, so a state has one file per log. The first use with another log, as
//! after an import, starts from a copy of the file that was used last with a log of the same owner and [`Lineage`]. A later
//! use only notes the downloads and uploads in that file. If a lineage is unknown, the copy's bases are unconfirmed.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{EditId, EntryLog, Share, VaultOptions, VaultPath};
use bucketlog_fs::{PRIVATE_MODE, create_private_directory, replace_file, sync_directory};
use bucketlog_proof::{BucketId, Digest, NetworkId, PublicKey, encode};
use bucketlog_vault_core::record::hash_chunk;
use itertools::Itertools;
use parking_lot::Mutex;

use super::lineage::{Lineage, get_lineage_path};
use super::nested::NestedPass;
use super::synced::{SyncedTree, Update};
use crate::frames::{append_frame, encode_frame, open_locked, parse_frame, read_frames};
use crate::local::{DirectoryId, check_fault, flush_file};

/// The state of a `get` whose target is gone is removed after this time without a change.
const UNUSED_STATE_LIFETIME: Duration = Duration::from_secs(30 * 24 * 60 * 60);
pub(super) const PUT_STATE_NAME: &str = "put";
/// The state that only lists the profile's ignore files.
const IGNORE_STATE_NAME: &str = "ignore";
/// Version 2 of the format had one file for all logs.
const VERSION_2_EXTENSION: &str = "v2";
/// Of such a file after its first use. It may also describe the buckets of other owners.
const UPGRADED_EXTENSION: &str = "upgraded";
/// Of the file that holds the extension of the state's last used file.
const LAST_USED_EXTENSION: &str = "last";
/// Of the file that exists while the put state lacks the changes of a pass. It holds a [`NestedPass`].
const NESTED_PASS_EXTENSION: &str = "nested";
const LOCK_EXTENSION: &str = "lock";
/// A file is rewritten once it has this many updates more than three per entry.
const COMPACTION_SLACK: usize = 256;

/// Where a vault keeps its synced trees, by name.
#[derive(Clone)]
pub(crate) enum StateStore {
    Directory(PathBuf, LogIdentity),
    Memory(Arc<Mutex<HashMap<String, Vec<Update>>>>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogIdentity {
    /// The extension of the log's files.
    extension: String,
    is_owner: bool,
    /// True if the profile shows a use of the bucket with version 2.
    has_version_2_cache: bool,
}

impl StateStore {
    pub fn new(
        options: &VaultOptions,
        log: &dyn EntryLog,
        owner: &PublicKey,
        is_owner: bool,
        has_version_2_cache: bool,
    ) -> Self {
        let extension = format_extension(log.get_network_id(), log.get_bucket_id(), &owner.0);
        let log = LogIdentity { extension, is_owner, has_version_2_cache };
        let default_directory = options.state_directory.as_ref().map(|directory| directory.join("trees"));
        let directory = options.tree_state_directory.clone().or(default_directory);
        directory.map_or_else(|| Self::Memory(Arc::default()), |directory| Self::Directory(directory, log))
    }

    /// Returns the store of `share`, whose log is `bucket` on `network`. Only its own imports are related to that.
    pub fn for_share(&self, network: Option<NetworkId>, bucket: Option<BucketId>, share: &Share) -> Self {
        let Self::Directory(directory, _) = self else { return Self::Memory(Arc::default()) };
        let extension = format_extension(network, bucket, &share.get_id().0);
        Self::Directory(directory.clone(), LogIdentity { extension, is_owner: false, has_version_2_cache: false })
    }

    pub(super) fn get_lineage_path(&self) -> Option<PathBuf> {
        let Self::Directory(directory, log) = self else { return None };
        Some(get_lineage_path(directory, &log.extension))
    }

    pub fn has_put_state(&self) -> bool {
        self.contains(PUT_STATE_NAME).unwrap_or(false)
    }

    pub fn clear_put_state(&self, root: &VaultPath, is_rename: bool) -> Result<()> {
        let (mut file, mut tree) = StateFile::load_put_state(self)?;
        for root in &if is_rename { tree.list_put_roots(root) } else { vec![root.clone()] } {
            if tree.walk_tree(root).next().is_some() {
                tree.clear_tree(root);
                tree.mark_lost_bases(root);
            }
        }
        file.save(&mut tree)
    }

    /// Lists the commits of interrupted passes that may still change a path at or below `root`.
    pub fn list_pending_commits(&self, root: &VaultPath) -> Result<Vec<EditId>> {
        let names: Vec<String> = match self {
            Self::Directory(directory, _) => {
                list_states(directory, "").filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned())).collect()
            }
            Self::Memory(trees) => trees.lock().keys().cloned().collect(),
        };
        names.iter().map(|name| Ok(self.read_tree(name)?.list_pending_commits(root))).flatten_ok().collect()
    }

    /// Records that the state `name`, whose lock the caller holds, describes `directory`.
    pub(super) fn set_origin(&self, name: &str, directory: &Path, is_sync: bool) -> io::Result<()> {
        let Self::Directory(store_directory, _) = self else { return Ok(()) };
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

    /// Returns true if the state `name` was last used with a directory that still exists with the same ID, on another
    /// device than `directory`. One of the two is then a clone.
    pub(super) fn has_other_origin(&self, name: &str, directory: &Path) -> bool {
        let Self::Directory(store_directory, _) = self else { return false };
        let read_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
        Origin::load(&store_directory.join(name)).is_some_and(|origin| {
            read_device(Path::new(OsStr::from_bytes(&origin.directory))) != read_device(directory)
                && !origin.is_outdated(store_directory)
        })
    }

    /// Lists the states of `remote` that were last used with the directory at the path `directory`.
    pub(super) fn list_names_by_origin(&self, remote: &VaultPath, directory: &Path) -> Vec<String> {
        let Self::Directory(store_directory, _) = self else { return Vec::new() };
        list_states(store_directory, &get_state_name(remote, None))
            .filter(|path| {
                Origin::load(path).is_some_and(|origin| origin.directory == directory.as_os_str().as_bytes())
            })
            .filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned()))
            .collect()
    }

    /// Lists the directories with which the states were last used.
    pub(super) fn list_origin_directories(&self) -> BTreeSet<PathBuf> {
        let Self::Directory(directory, _) = self else { return BTreeSet::new() };
        let origins = list_states(directory, "").filter_map(|path| Origin::load(&path));
        origins.map(|origin| OsStr::from_bytes(&origin.directory).into()).collect()
    }

    /// Lists the directories with which `sync` last used the states of `remote`, or of any path. The flag is true for one that
    /// is gone or replaced.
    pub(super) fn list_synchronized_directories(&self, remote: Option<&VaultPath>) -> Vec<(PathBuf, bool)> {
        let Self::Directory(directory, _) = self else { return Vec::new() };
        let prefix = remote.map(|remote| get_state_name(remote, None)).unwrap_or_default();
        let origins = list_states(directory, &prefix).filter_map(|path| Origin::load(&path));
        let origins = origins.filter(|origin| origin.is_synchronized);
        origins.map(|origin| (OsStr::from_bytes(&origin.directory).into(), origin.is_outdated(directory))).collect()
    }

    /// Loads the states of the directories that synchronize `remote`, of which a new one may be a copy. The flag is true
    /// for one that was moved to another file system, or copied together with the profile.
    pub(super) fn load_synchronized_trees(&self, remote: &VaultPath) -> Vec<(SyncedTree, bool)> {
        let Self::Directory(directory, log) = self else { return Vec::new() };
        let load_state = |path: PathBuf| {
            let origin = Origin::load(&path).filter(|origin| origin.is_synchronized)?;
            Some((load_tree(&find_file(&path, log).ok()??).ok()?.0, origin.is_outdated(directory)))
        };
        let mut trees: Vec<_> = list_states(directory, &get_state_name(remote, None)).filter_map(load_state).collect();
        trees.sort_by_key(|(tree, _)| tree.get_first_unsynced_version(remote));
        trees
    }

    /// Removes the old states of restores into temporary directories.
    pub(super) fn remove_unused_states(&self) -> io::Result<()> {
        let Self::Directory(directory, log) = self else { return Ok(()) };
        for path in list_states(directory, "") {
            let Some(path) = find_file(&path, log)? else { continue };
            if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > UNUSED_STATE_LIFETIME)
                && Origin::load(&path).is_some_and(|origin| !origin.is_synchronized && origin.is_outdated(directory))
            {
                remove_files(directory, path.file_stem())?;
            }
        }
        Ok(())
    }

    /// Reads the state `name` without waiting for a pass that uses it.
    pub(super) fn read_tree(&self, name: &str) -> Result<SyncedTree> {
        let Self::Directory(directory, log) = self else { return Ok(StateFile::load(self, name)?.1) };
        let Some(path) = find_file(&directory.join(name), log).with_path(directory)? else {
            return Ok(SyncedTree::default());
        };
        load_tree_for_log(&path, log).with_path(&path)
    }

    /// Removes the state `name` of all logs.
    pub(super) fn remove_state(&self, name: &str) -> Result<()> {
        match self {
            Self::Directory(directory, _) => remove_files(directory, Some(name.as_ref())).with_path(directory)?,
            Self::Memory(trees) => drop(trees.lock().remove(name)),
        }
        Ok(())
    }

    /// Renames the state `old_name` of version 2, if it exists.
    pub(super) fn rename_version_2_state(&self, old_name: &str, name: &str) -> Result<()> {
        let Self::Directory(directory, _) = self else { return Ok(()) };
        let [old_path, path] = [old_name, name].map(|name| directory.join(name).with_extension(VERSION_2_EXTENSION));
        if old_name == name || !is_state_file(&old_path).with_path(&old_path)? {
            return Ok(());
        }
        // Another process may be renaming the state.
        let _locks = [self.lock(old_name)?, self.lock(name)?];
        let old_lock_path = old_path.with_extension(LOCK_EXTENSION);
        if is_state_file(&old_path).with_path(&old_path)? {
            fs::copy(&old_lock_path, path.with_extension(LOCK_EXTENSION)).ok();
            fs::rename(&old_path, path).with_path(&old_path)?;
        }
        fs::remove_file(old_lock_path).ok();
        Ok(())
    }

    /// Renames the files of the state `old_name` for all logs. Its lock file goes last, so an interrupted call is repeated.
    pub(super) fn rename_state(&self, old_name: &str, name: &str) -> Result<()> {
        let Self::Directory(directory, _) = self else { return Ok(()) };
        let [old_lock_path, lock_path] =
            [old_name, name].map(|name| directory.join(name).with_extension(LOCK_EXTENSION));
        if old_name == name || !old_lock_path.exists() {
            return Ok(());
        }
        let _locks = [self.lock(old_name)?, self.lock(name)?];
        if Origin::load(&lock_path).is_none() {
            fs::copy(&old_lock_path, &lock_path).with_path(&lock_path)?;
        }
        for old_path in directory.read_dir().with_path(directory)?.flatten().map(|entry| entry.path()) {
            let path = lock_path.with_extension(old_path.extension().unwrap_or_default());
            if old_path.file_stem() == Some(old_name.as_ref()) && !path.exists() {
                fs::rename(&old_path, path).with_path(&old_path)?;
            }
        }
        sync_directory(directory).and_then(|()| fs::remove_file(&old_lock_path)).with_path(directory)
    }

    /// Returns the [`get_state_name`] without a key of each remote path that may have a state.
    pub(super) fn list_name_prefixes(&self) -> HashSet<String> {
        let to_prefix = |name: &str| Some(name[..=name.find('-')?].to_owned());
        match self {
            Self::Directory(directory, _) => {
                list_states(directory, "").filter_map(|path| to_prefix(path.file_name()?.to_str()?)).collect()
            }
            Self::Memory(trees) => trees.lock().keys().filter_map(|name| to_prefix(name)).collect(),
        }
    }

    /// Returns true if the state `name` exists for this log or a related one.
    pub(super) fn contains(&self, name: &str) -> Result<bool> {
        match self {
            Self::Directory(directory, log) => {
                Ok(find_file(&directory.join(name), log).with_path(directory)?.is_some())
            }
            Self::Memory(trees) => Ok(trees.lock().contains_key(name)),
        }
    }

    /// Like [`Self::contains`], but only for this log.
    pub(super) fn contains_for_log(&self, name: &str) -> bool {
        match self {
            Self::Directory(directory, log) => directory.join(name).with_extension(&log.extension).is_file(),
            Self::Memory(trees) => trees.lock().contains_key(name),
        }
    }

    /// Stores or removes the [`NestedPass`] of the state `name`, whose lock the caller holds.
    pub(super) fn set_nested_pass(&self, name: &str, pass: Option<&NestedPass>) -> Result<()> {
        let Self::Directory(directory, log) = self else { return Ok(()) };
        let path = directory.join(name).with_extension(NESTED_PASS_EXTENSION);
        let change_file = |()| match pass {
            Some(pass) => replace_file(&path, &encode_frame(&(log, pass)), PRIVATE_MODE),
            None => fs::remove_file(&path).and_then(|()| sync_directory(directory)),
        };
        check_fault().and_then(change_file).with_path(&path)
    }

    /// Returns the [`NestedPass`] of the state `name`, and the store of the log with which it ran.
    pub(super) fn load_nested_pass(&self, name: &str) -> Option<(Self, NestedPass)> {
        let Self::Directory(directory, _) = self else { return None };
        let bytes = fs::read(directory.join(name).with_extension(NESTED_PASS_EXTENSION)).ok()?;
        let ((log, pass), _) = parse_frame(&bytes)?;
        Some((Self::Directory(directory.clone(), log), pass))
    }

    /// Lists the states that have a [`NestedPass`].
    pub(super) fn list_nested_states(&self) -> Vec<String> {
        let Self::Directory(directory, _) = self else { return Vec::new() };
        let paths = directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        let paths = paths.filter(|path| get_extension(path) == Some(NESTED_PASS_EXTENSION));
        paths.filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned())).collect()
    }

    /// Returns the lock of the existing state `name`, unless a pass holds it.
    pub(super) fn try_lock(&self, name: &str) -> Option<File> {
        let Self::Directory(directory, _) = self else { return None };
        let lock = File::options().write(true).open(directory.join(name).with_extension(LOCK_EXTENSION)).ok()?;
        lock.try_lock().is_ok().then_some(lock)
    }

    pub(super) fn lock(&self, name: &str) -> Result<Option<File>> {
        let Self::Directory(directory, _) = self else { return Ok(None) };
        let path = directory.join(name).with_extension(LOCK_EXTENSION);
        create_private_directory(directory).and_then(|()| open_locked(&path)).map(Some).with_path(&path)
    }
}

/// `owner` is the vault's owner key, or the ID of a shared folder.
fn format_extension(network: Option<NetworkId>, bucket: Option<BucketId>, owner: &[u8; 32]) -> String {
    format!("v3-{:.16}-{:.16}", hash_chunk(&encode(&(network, bucket))), hash_chunk(owner))
}

/// A sequence of frames, each with the updates of one save.
pub(super) struct StateFile {
    pub store: StateStore,
    pub name: String,
    /// `None` for the put and ignore states, which are locked only while they are loaded or saved.
    lock: Option<File>,
    /// The [`read_file_version`] up to which the loaded tree reflects the file.
    loaded_version: Option<(u64, u64)>,
    /// In an unlocked state, the paths with an intent in the last save.
    intent_paths: BTreeSet<VaultPath>,
}

impl StateFile {
    pub fn load(store: &StateStore, name: &str) -> Result<(Self, SyncedTree)> {
        let mut file = Self {
            store: store.clone(),
            name: name.to_owned(),
            lock: store.lock(name)?,
            loaded_version: None,
            intent_paths: BTreeSet::new(),
        };
        let mut tree = SyncedTree::default();
        match store {
            _ if !store.contains(name)? => {}
            StateStore::Memory(trees) => trees.lock()[name].iter().for_each(|update| tree.apply_update(update.clone())),
            StateStore::Directory(directory, log) => {
                let path = directory.join(name).with_extension(&log.extension);
                tree = select_file(&path, log).and_then(|()| load_and_compact(&path)).with_path(&path)?;
                file.loaded_version = read_file_version(&path);
            }
        }
        Ok((file, tree))
    }

    pub fn load_put_state(store: &StateStore) -> Result<(Self, SyncedTree)> {
        Self::load_unlocked(store, PUT_STATE_NAME)
    }

    pub fn load_ignore_state(store: &StateStore) -> Result<(Self, SyncedTree)> {
        Self::load_unlocked(store, IGNORE_STATE_NAME)
    }

    fn load_unlocked(store: &StateStore, name: &str) -> Result<(Self, SyncedTree)> {
        Self::load(store, name).map(|(file, tree)| (Self { lock: None, ..file }, tree))
    }

    /// Removes the bases of `paths` from this state's files for the owner's other logs. It needs the lock.
    pub fn remove_other_log_bases(&self, paths: &[VaultPath]) -> Result<()> {
        let (StateStore::Directory(directory, log), [_, ..]) = (&self.store, paths) else { return Ok(()) };
        let own_path = directory.join(&self.name).with_extension(&log.extension);
        for path in list_owner_files(&own_path).with_path(directory)? {
            let mut tree = load_tree(&path).with_path(&path)?.0;
            paths.iter().for_each(|path| tree.set_base(path, None));
            if !tree.take_updates().is_empty() {
                replace_tree(&path, &tree).with_path(&path)?;
            }
        }
        Ok(())
    }

    /// Returns once the changes of `tree` are durable. After an error, all or none of them are stored.
    ///
    /// It keeps the later bases that another pass has stored in an unlocked state since this one loaded it.
    pub fn save(&mut self, tree: &mut SyncedTree) -> Result<()> {
        let mut updates = tree.take_updates();
        match &self.store {
            _ if updates.is_empty() => {}
            StateStore::Memory(trees) => trees.lock().entry(self.name.clone()).or_default().extend(updates),
            StateStore::Directory(directory, log) => {
                let _lock = if self.lock.is_none() { self.store.lock(&self.name)? } else { None };
                let path = directory.join(&self.name).with_extension(&log.extension);
                let has_other_writer = self.lock.is_none() && read_file_version(&path) != self.loaded_version;
                if has_other_writer && path.exists() {
                    let stored = load_tree(&path).with_path(&path)?.0;
                    updates.retain(|update| !stored.supersedes_update(update, &self.intent_paths));
                }
                append_updates(&path, log, &updates).with_path(&path)?;
                if self.lock.is_none() {
                    self.intent_paths = updates.iter().filter_map(Update::get_intent_path).cloned().collect();
                }
                if !has_other_writer {
                    self.loaded_version = read_file_version(&path);
                }
            }
        }
        Ok(())
    }
}

/// Returns the existing file of the state at `path`: the one of `log`, or else the related one that was used last.
fn find_file(path: &Path, log: &LogIdentity) -> io::Result<Option<PathBuf>> {
    // A directory's first use after the upgrade shows which bucket its state describes.
    let is_usable = |extension: &&str| {
        let is_shared = *extension == UPGRADED_EXTENSION
            || *extension == VERSION_2_EXTENSION && path.file_stem() == Some(PUT_STATE_NAME.as_ref());
        log.is_owner || log.has_version_2_cache || !is_shared
    };
    let own_path = path.with_extension(&log.extension);
    if is_state_file(&own_path)? {
        return Ok(Some(own_path));
    }
    let is_related = |extension: &&str| is_related_file(&path.with_extension(extension), log) != Some(false);
    let mut extensions = vec![read_last_used_extension(path, &log.extension)?];
    if !is_related(&extensions[0].as_str()) {
        extensions =
            list_owner_files(&own_path)?.iter().filter_map(|path| get_extension(path).map(str::to_owned)).collect();
    }
    for extension in
        extensions.iter().map(String::as_str).chain([UPGRADED_EXTENSION]).filter(is_usable).filter(is_related)
    {
        let path = path.with_extension(extension);
        if is_state_file(&path)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// Returns whether the state file at `path` describes `log` or a related log, if that is known.
fn is_related_file(path: &Path, log: &LogIdentity) -> Option<bool> {
    let (directory, extension) = (path.parent()?, get_extension(path)?);
    let load_lineage = |extension| Lineage::load(&get_lineage_path(directory, extension)).unwrap_or(Lineage::Unread);
    let is_own_version_2_file =
        [VERSION_2_EXTENSION, UPGRADED_EXTENSION].contains(&extension) && log.has_version_2_cache;
    match extension == log.extension {
        true => Some(true),
        false => {
            load_lineage(&log.extension).is_related(load_lineage(extension)).or(is_own_version_2_file.then_some(true))
        }
    }
}

/// Loads the result of [`find_file`].
fn load_tree_for_log(path: &Path, log: &LogIdentity) -> io::Result<SyncedTree> {
    let mut tree = load_tree(path)?.0;
    if is_related_file(path, log) != Some(true) {
        tree.mark_unconfirmed_bases();
    }
    Ok(tree)
}

/// Lists the files that the state file `own_path` has for the other logs of its owner, last modified first.
fn list_owner_files(own_path: &Path) -> io::Result<Vec<PathBuf>> {
    let get_owner = |path: &Path| Some(get_extension(path)?.strip_prefix("v3-")?.rsplit('-').next()?.to_owned());
    let mut paths = Vec::new();
    for entry in own_path.parent().expect("the path is inside the store's directory").read_dir()? {
        let path = entry?.path();
        if path != own_path && path.file_stem() == own_path.file_stem() && get_owner(&path) == get_owner(own_path) {
            paths.push(path);
        }
    }
    paths.sort_by_cached_key(|path| Reverse(path.metadata().and_then(|metadata| metadata.modified()).ok()));
    Ok(paths)
}

/// Returns the inode number and the length, of which each save changes one.
fn read_file_version(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|metadata| (metadata.ino(), metadata.len()))
}

fn get_extension(path: &Path) -> Option<&str> {
    path.extension()?.to_str()
}

/// Returns false for a directory, with which release 0.3 kept earlier ones from using a state.
fn is_state_file(path: &Path) -> io::Result<bool> {
    Ok(path.try_exists()? && !path.is_dir())
}

/// `extension` ends with the hash of the bucket's owner, which an import keeps.
fn get_last_used_path(path: &Path, extension: &str) -> PathBuf {
    path.with_extension(format!("{LAST_USED_EXTENSION}-{}", extension.rsplit('-').next().unwrap_or_default()))
}

fn read_last_used_extension(path: &Path, extension: &str) -> io::Result<String> {
    let bytes = match fs::read(get_last_used_path(path, extension)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    Ok(parse_frame(&bytes).map_or_else(|| VERSION_2_EXTENSION.to_owned(), |(extension, _)| extension))
}

/// Makes `path`, which is of `log`, the last used file. If it is missing, it becomes a copy of the previous one.
fn select_file(path: &Path, log: &LogIdentity) -> io::Result<()> {
    let extension = &log.extension;
    if let Some(previous_path) = find_file(path, log)?.filter(|found| found != path) {
        replace_tree(path, &load_tree_for_log(&previous_path, log)?)?;
    }
    let last_used_path = path.with_extension(read_last_used_extension(path, extension)?);
    if last_used_path != path {
        let old_path = path.with_extension(VERSION_2_EXTENSION);
        if last_used_path != old_path && is_state_file(&last_used_path)? {
            let (mut tree, mut last_used_tree) = (load_tree(path)?.0, load_tree(&last_used_path)?.0);
            tree.take_transfers(&mut last_used_tree);
            replace_tree(path, &tree)?;
            replace_tree(&last_used_path, &last_used_tree)?;
        }
        replace_file(&get_last_used_path(path, extension), &encode_frame(&extension), PRIVATE_MODE)?;
        if old_path.is_file() {
            fs::rename(old_path, path.with_extension(UPGRADED_EXTENSION)).ok();
        }
    }
    Ok(())
}

fn remove_files(directory: &Path, name: Option<&OsStr>) -> io::Result<()> {
    let paths = directory.read_dir()?.flatten().map(|entry| entry.path());
    paths.filter(|path| path.file_stem() == name && !path.is_dir()).try_for_each(fs::remove_file)
}

/// Also returns the number of stored updates.
fn load_tree(path: &Path) -> io::Result<(SyncedTree, usize)> {
    let frames: Vec<Vec<Update>> = read_frames(&mut open_locked(path)?, &mut 0)?;
    let (mut tree, update_count) = (SyncedTree::default(), frames.iter().map(Vec::len).sum());
    frames.into_iter().flatten().for_each(|update| tree.apply_update(update));
    Ok((tree, update_count))
}

fn replace_tree(path: &Path, tree: &SyncedTree) -> io::Result<()> {
    replace_file(path, &encode_frame(&tree.to_updates()), PRIVATE_MODE)
}

fn load_and_compact(path: &Path) -> io::Result<SyncedTree> {
    let (tree, update_count) = load_tree(path)?;
    if update_count > 3 * tree.count_entries() + COMPACTION_SLACK {
        check_fault()?;
        replace_tree(path, &tree)?;
    }
    Ok(tree)
}

fn append_updates(path: &Path, log: &LogIdentity, updates: &[Update]) -> io::Result<()> {
    check_fault()?;
    if !path.try_exists()? {
        return replace_file(path, &encode_frame(&updates), PRIVATE_MODE).and_then(|()| select_file(path, log));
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
        !current.is_ok_and(|current| {
            self.directory_ids.iter().zip(current.directory_ids).all(|(id, current)| id.matches(&current))
        })
    }
}

/// Lists the lock files of the states whose names start with `prefix`.
fn list_states(directory: &Path, prefix: &str) -> impl Iterator<Item = PathBuf> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let paths = entries
        .filter(move |entry| entry.file_name().as_bytes().starts_with(prefix.as_bytes()))
        .map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == LOCK_EXTENSION))
}
