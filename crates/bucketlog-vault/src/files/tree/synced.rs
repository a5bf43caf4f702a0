//! The synced tree: the version that each local path derives from. It performs no I/O.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Digest;

use crate::files::catalog::{ContentId, NodeSummary};
use crate::files::local::{DirectoryId, Fingerprint, LocalItem};
use crate::files::{Content, Timestamp, VaultPath};

/// A version that both sides had. A change on either side is a difference from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Base {
    pub version: u64,
    /// The version that wrote the contents. Those after it, up to `version`, changed only attributes.
    pub content_version: u64,
    pub content_id: ContentId,
    pub remote_mode: u32,
    /// The attributes that the local file system reported. It may have rounded or ignored the version's.
    pub local_mode: u32,
    pub local_modified: Timestamp,
    /// True if the local item equals this old version in a directory that may never have synchronized it.
    pub is_inferred: bool,
}

impl Base {
    pub fn new(version: u64, remote: NodeSummary, local: &LocalItem) -> Self {
        let (local_mode, local_modified) = (local.node.mode, local.node.modified);
        Self { local_mode, local_modified, ..Self::from_version(version, remote) }
    }

    /// For a copy of the version. If its mode differs, the vault's wins.
    pub fn for_copy(version: u64, remote: NodeSummary, local: &LocalItem) -> Self {
        Self { remote_mode: local.node.mode, ..Self::new(version, remote, local) }
    }

    /// Assumes that the local item had the version's attributes.
    pub fn from_version(version: u64, NodeSummary { content_id, mode, modified }: NodeSummary) -> Self {
        let (remote_mode, local_mode) = (mode, mode);
        Self {
            version,
            content_version: version,
            content_id,
            remote_mode,
            local_mode,
            local_modified: modified,
            is_inferred: false,
        }
    }
}

/// A change that is stored before it starts, so that the next pass can find out whether it happened.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Intent {
    /// [`Base::version`] is a lower bound of the new version's number.
    Upload {
        base: Base,
        node: NodeSummary,
    },
    RemoveRemote {
        version: u64,
    },
    /// `staged_path` is relative to the state's directory.
    Download {
        base: Base,
        staged_path: Vec<u8>,
    },
    RemoveLocal {
        inode: u64,
    },
    /// The path is part of a copy, and was unreadable when the rest was compared with the history.
    Compare,
    SetLocalMode(Base),
    /// The item in a copy equals an old version of its path, and also what `source` had. It is either outdated or renamed.
    ConfirmRename {
        source: VaultPath,
        /// True if a directory that may have been copied had that old version.
        is_inherited: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PathState {
    pub base: Option<Base>,
    pub intent: Option<Box<Intent>>,
    /// The contents that the local file has while it has the fingerprint.
    pub cache: Option<(Fingerprint, Content)>,
    /// Set if the bases below the path describe a file system that is mounted there.
    pub mount: Option<Box<DirectoryId>>,
}

/// A directory, and the file system that is mounted there, if any.
pub(super) type MountKey = (VaultPath, Option<Box<DirectoryId>>);

/// The local file or directory from which `put` last stored a remote path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PutSource {
    pub state_key: Digest,
    /// The local path, if it is a mount point.
    pub mount_path: Option<Vec<u8>>,
}

/// The stored form of a [`SyncedTree`] is a sequence of these.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::files) enum Update {
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    Path(VaultPath, Box<PathState>),
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    PutSource(VaultPath, PutSource),
    FirstUnsyncedVersion(u64),
    WidenedDirectories(BTreeMap<VaultPath, u32>),
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    UnmountedStates(MountKey, Vec<(VaultPath, PathState)>),
    SourceContent(VaultPath, Option<ContentId>),
}

#[derive(Default)]
pub(super) struct SyncedTree {
    paths: BTreeMap<VaultPath, PathState>,
    put_sources: BTreeMap<VaultPath, PutSource>,
    /// The directory has never been compared with this version or a later one.
    first_unsynced_version: u64,
    /// The original modes of the directories that a download has made writable.
    widened_directories: BTreeMap<VaultPath, u32>,
    /// The states of the file systems that are unmounted, or covered by a mount.
    unmounted_states: BTreeMap<MountKey, Vec<(VaultPath, PathState)>>,
    /// In a copied directory, what its source had at the paths that differed, while those have no base.
    source_contents: BTreeMap<VaultPath, ContentId>,
    unsaved_updates: Vec<Update>,
}

impl SyncedTree {
    pub fn get_base(&self, path: &VaultPath) -> Option<&Base> {
        self.paths.get(path)?.base.as_ref()
    }

    pub fn source_contents(&self) -> &BTreeMap<VaultPath, ContentId> {
        &self.source_contents
    }

    pub fn has_unmounted_states(&self, key: &MountKey) -> bool {
        self.unmounted_states.contains_key(key)
    }

    pub fn get_mount(&self, path: &VaultPath) -> Option<&DirectoryId> {
        self.paths.get(path)?.mount.as_deref()
    }

    pub fn get_put_source(&self, path: &VaultPath) -> Option<&PutSource> {
        self.put_sources.get(path)
    }

    pub fn list_put_roots_below(&self, root: &VaultPath) -> Vec<VaultPath> {
        self.put_sources.range(root.get_descendant_range()).map(|(path, _)| path.clone()).collect()
    }

    pub fn first_unsynced_version(&self) -> u64 {
        self.first_unsynced_version
    }

    pub fn widened_directories(&self) -> &BTreeMap<VaultPath, u32> {
        &self.widened_directories
    }

    pub fn count_entries(&self) -> usize {
        self.paths.len() + self.put_sources.len()
    }

    /// Returns the states of `root` and of all paths below it, parents first.
    pub fn walk_tree(&self, root: &VaultPath) -> impl DoubleEndedIterator<Item = (&VaultPath, &PathState)> + use<'_> {
        self.paths.get_key_value(root).into_iter().chain(self.paths.range(root.get_descendant_range()))
    }

    /// Like [`Self::walk_tree`], after the states of the unmounted file systems.
    pub fn walk_all_mounts<'a>(&'a self, root: &'a VaultPath) -> impl Iterator<Item = (&'a VaultPath, &'a PathState)> {
        let unmounted = self.unmounted_states.values().flatten().map(|(path, state)| (path, state));
        unmounted.filter(|(path, _)| path.list_ancestors().any(|path| path == *root)).chain(self.walk_tree(root))
    }

    pub fn walk_bases(&self, root: &VaultPath) -> impl DoubleEndedIterator<Item = (&VaultPath, &Base)> + use<'_> {
        self.walk_tree(root).filter_map(|(path, state)| Some((path, state.base.as_ref()?)))
    }

    /// Also ends the path's intent.
    pub fn set_base(&mut self, path: &VaultPath, base: Option<Base>) {
        self.raise_first_unsynced_version(base.as_ref().map_or(0, |base| base.version.saturating_add(1)));
        self.change_state(path, |state| replace_base(state, base));
    }

    /// [`Self::set_base`] and [`Self::set_cache`] with one lookup.
    pub fn set_base_and_cache(&mut self, path: &VaultPath, base: Base, cache: Option<(Fingerprint, Content)>) {
        self.raise_first_unsynced_version(base.version.saturating_add(1));
        self.change_state(path, |state| {
            replace_base(state, Some(base));
            state.cache = cache;
        });
    }

    pub fn raise_first_unsynced_version(&mut self, version: u64) {
        if version > self.first_unsynced_version {
            self.add_update(Update::FirstUnsyncedVersion(version));
        }
    }

    pub fn set_intent(&mut self, path: &VaultPath, intent: Option<Intent>) {
        self.change_state(path, |state| state.intent = intent.map(Box::new));
    }

    pub fn set_cache(&mut self, path: &VaultPath, cache: Option<(Fingerprint, Content)>) {
        self.change_state(path, |state| state.cache = cache);
    }

    /// Keeps the states of the directory's previous file system, and restores those of the one in `key`, if it has any.
    pub fn switch_mount(&mut self, key: MountKey) {
        let (directory, mount) = key.clone();
        let previous_key = (directory.clone(), self.get_mount(&directory).copied().map(Box::new));
        let previous: Vec<_> = self.walk_tree(&directory).map(|(path, state)| (path.clone(), state.clone())).collect();
        if let Some(states) = self.unmounted_states.remove(&key) {
            let cleared = previous.iter().map(|(path, _)| (path.clone(), PathState::default()));
            cleared.chain(states).for_each(|(path, restored)| self.change_state(&path, |state| *state = restored));
            self.add_update(Update::UnmountedStates(key, Vec::new()));
        }
        self.add_update(Update::UnmountedStates(previous_key, previous));
        self.change_state(&directory, |state| state.mount = mount);
    }

    /// Removes the bases and intents of `root` and of all paths below it.
    pub fn clear_tree(&mut self, root: &VaultPath) {
        let paths: Vec<VaultPath> = self.walk_tree(root).map(|(path, _)| path.clone()).collect();
        paths.iter().for_each(|path| self.set_base(path, None));
    }

    /// Adds the part of `other` at and below `root`.
    pub fn copy_tree(&mut self, other: &Self, root: &VaultPath) {
        self.add_update(Update::FirstUnsyncedVersion(other.first_unsynced_version));
        other.walk_tree(root).for_each(|(path, copy)| self.change_state(path, |state| *state = copy.clone()));
    }

    pub fn add_update(&mut self, update: Update) {
        self.unsaved_updates.push(update.clone());
        self.apply_update(update);
    }

    /// Applies an update that is already stored.
    pub fn apply_update(&mut self, update: Update) {
        match update {
            Update::Path(path, state) if *state == PathState::default() => drop(self.paths.remove(&path)),
            Update::Path(path, state) => drop(self.paths.insert(path, *state)),
            Update::PutSource(path, source) => {
                // The bases of an overlapping tree no longer describe its own source.
                path.list_ancestors().for_each(|ancestor| drop(self.put_sources.remove(&ancestor)));
                self.put_sources.extract_if(path.get_descendant_range(), |_, _| true).for_each(drop);
                self.put_sources.insert(path, source);
            }
            Update::FirstUnsyncedVersion(version) => self.first_unsynced_version = version,
            Update::WidenedDirectories(modes) => self.widened_directories = modes,
            Update::UnmountedStates(key, states) if states.is_empty() => drop(self.unmounted_states.remove(&key)),
            Update::UnmountedStates(key, states) => drop(self.unmounted_states.insert(key, states)),
            Update::SourceContent(path, None) => drop(self.source_contents.remove(&path)),
            Update::SourceContent(path, Some(id)) => drop(self.source_contents.insert(path, id)),
        }
    }

    /// Returns the changes since the last call.
    pub fn take_updates(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.unsaved_updates)
    }

    /// Returns the updates that build this tree from an empty one.
    pub fn to_updates(&self) -> Vec<Update> {
        let paths = self.paths.iter().map(|(path, state)| Update::Path(path.clone(), Box::new(state.clone())));
        let sources = self.put_sources.iter().map(|(path, source)| Update::PutSource(path.clone(), source.clone()));
        let fields = [
            Update::FirstUnsyncedVersion(self.first_unsynced_version),
            Update::WidenedDirectories(self.widened_directories.clone()),
        ];
        let unmounted =
            self.unmounted_states.iter().map(|(key, states)| Update::UnmountedStates(key.clone(), states.clone()));
        let contents = self.source_contents.iter().map(|(path, id)| Update::SourceContent(path.clone(), Some(*id)));
        paths.chain(sources).chain(unmounted).chain(contents).chain(fields).collect()
    }

    fn change_state(&mut self, path: &VaultPath, change: impl FnOnce(&mut PathState)) {
        let mut entry = match self.paths.entry(path.clone()) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(PathState::default()),
        };
        let previous = entry.get().clone();
        change(entry.get_mut());
        if *entry.get() != previous {
            self.unsaved_updates.pop_if(|update| matches!(update, Update::Path(last, _) if last == path));
            self.unsaved_updates.push(Update::Path(path.clone(), Box::new(entry.get().clone())));
        }
        if *entry.get() == PathState::default() {
            entry.remove();
        }
    }
}

/// Keeps the version that first had the contents.
fn replace_base(state: &mut PathState, mut base: Option<Base>) {
    if let Some((base, previous)) = base.as_mut().zip(state.base.as_ref())
        && base.content_id == previous.content_id
    {
        base.content_version = base.content_version.min(previous.content_version);
    }
    (state.base, state.intent) = (base, None);
}
