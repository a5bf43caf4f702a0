//! The synced tree: the version that each local path derives from. It performs no I/O.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_files::{Content, Timestamp, VaultPath};
use bucketlog_proof::{BucketId, Digest};
use bucketlog_vault_core::catalog::{ContentId, NodeSummary};
use bucketlog_vault_core::record::EditId;

use crate::local::{DirectoryId, Fingerprint, LocalItem};

/// A version that both sides had. A change on either side is a difference from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Base {
    pub version: u64,
    /// A lower bound of the version that wrote the contents, above every earlier write of the same contents. In another
    /// log, a version from this number on that has the contents is therefore this write or its repetition.
    pub content_version: u64,
    pub content_id: ContentId,
    pub remote_mode: u32,
    /// The attributes that the local file system reported. It may have rounded or ignored the version's.
    pub local_mode: u32,
    pub local_modified: Timestamp,
    /// True if the local item equals this old version in a directory that may never have synchronized it.
    pub is_inferred: bool,
    /// True if a pass has written the contents, and not the user.
    pub is_downloaded: bool,
    /// True if the base is from a log that may be unrelated to this one, and no pass has seen the local item since.
    pub is_unconfirmed: bool,
    /// The local item's inode number and change time.
    pub local_identity: Option<(u64, Timestamp)>,
    /// Set if the item belongs to another bucket, or to an earlier directory of a shared folder's path.
    pub origin: Option<Box<BaseOrigin>>,
}

/// The bucket to which the item of a [`Base`] belongs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BaseOrigin {
    /// The ID of a shared folder, or `None` for the vault.
    pub share: Option<BucketId>,
    /// The base's version there, or 0 if that is unknown.
    pub version: u64,
}

/// The [`Base::version`] in an [`Update::OtherLogBase`] whose contents the user may have written.
pub(super) const OTHER_LOG_UPLOAD_VERSION: u64 = u64::MAX;

/// The byte of `is_inferred` also has these flags, so that a base of version 2 decodes unchanged.
const HAS_LOCAL_IDENTITY: u8 = 2;
const IS_DOWNLOADED: u8 = 4;
const IS_UNCONFIRMED: u8 = 8;
const HAS_ORIGIN: u8 = 16;

impl BorshSerialize for Base {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version,
            content_version,
            content_id,
            remote_mode,
            local_mode,
            local_modified,
            is_inferred,
            is_downloaded,
            is_unconfirmed,
            local_identity,
            origin,
        } = self;
        let flags = u8::from(*is_inferred)
            | local_identity.map_or(0, |_| HAS_LOCAL_IDENTITY)
            | if *is_downloaded { IS_DOWNLOADED } else { 0 }
            | if *is_unconfirmed { IS_UNCONFIRMED } else { 0 }
            | if origin.is_some() { HAS_ORIGIN } else { 0 };
        (version, content_version, content_id, remote_mode, local_mode, local_modified, flags).serialize(writer)?;
        local_identity.map_or(Ok(()), |identity| identity.serialize(writer))?;
        origin.as_ref().map_or(Ok(()), |origin| origin.serialize(writer))
    }
}

impl BorshDeserialize for Base {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, content_version, content_id, remote_mode, local_mode, local_modified) =
            BorshDeserialize::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        let local_identity =
            (flags & HAS_LOCAL_IDENTITY != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        let origin = (flags & HAS_ORIGIN != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        let is_inferred = flags & 1 != 0;
        Ok(Self {
            version,
            content_version,
            content_id,
            remote_mode,
            local_mode,
            local_modified,
            is_inferred,
            is_downloaded: flags & IS_DOWNLOADED != 0,
            is_unconfirmed: flags & IS_UNCONFIRMED != 0,
            local_identity,
            origin,
        })
    }
}

impl Base {
    pub fn new(version: u64, remote: NodeSummary, local: &LocalItem) -> Self {
        let (local_mode, local_modified) = (local.node.mode, local.node.modified);
        let local_identity = Some((local.fingerprint.inode, local.fingerprint.changed));
        Self { local_mode, local_modified, local_identity, ..Self::from_version(version, remote) }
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
            is_downloaded: false,
            is_unconfirmed: false,
            local_identity: None,
            origin: None,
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
    /// The last upload has overwritten this mode, which another device stored after the upload was planned.
    RestoreRemoteMode(u32),
    /// The base is inferred outside a copy. The user may have just added the item, so no removal applies to it.
    ConfirmRemoval,
    /// `get --version` has written these contents, so a later `get` replaces them without a conflict copy.
    RestoredVersion(ContentId),
    /// The user has created this directory since the last pass, and a shared folder has its path. It is no copy of another.
    NewDirectory,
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
    /// The hashes of its file system's ID and of the local path. Version 2 has neither.
    pub location: Option<(Digest, Digest)>,
}

/// The attributes that the directory of a shared folder had on both sides at the end of a pass.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RootAttributes {
    pub remote_mode: u32,
    pub local_mode: u32,
    pub local_modified: Timestamp,
}

/// The stored form of a [`SyncedTree`] is a sequence of these.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Update {
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    Path(VaultPath, Box<PathState>),
    PutSourceVersion2(VaultPath, Digest, Option<Vec<u8>>),
    FirstUnsyncedVersion2(u64),
    WidenedDirectories(BTreeMap<VaultPath, u32>),
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    UnmountedStates(MountKey, Vec<(VaultPath, PathState)>),
    SourceContent(VaultPath, Option<ContentId>),
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    PutSource(VaultPath, Option<PutSource>),
    /// It also replaces the lower values of the subtrees.
    FirstUnsyncedVersion(VaultPath, u64),
    EnclosingState(Option<String>),
    PendingCommit(EditId, Option<VaultPath>),
    LostBases(VaultPath, Option<bool>),
    /// A local path, and whether the file exists.
    IgnoreFile(Vec<u8>, bool),
    #[allow(private_interfaces, reason = "other modules only store and decode updates")]
    OtherLogBase(VaultPath, Option<Box<Base>>),
    RootAttributes(RootAttributes),
}

impl Update {
    /// Returns the path to which this update gives an intent.
    pub(super) fn get_intent_path(&self) -> Option<&VaultPath> {
        let Self::Path(path, state) = self else { return None };
        state.intent.as_ref().map(|_| path)
    }
}

#[derive(Default)]
pub(super) struct SyncedTree {
    paths: BTreeMap<VaultPath, PathState>,
    put_sources: BTreeMap<VaultPath, PutSource>,
    /// By the root of a subtree, the version from which on it has never been compared. The innermost root applies.
    first_unsynced_versions: BTreeMap<VaultPath, u64>,
    /// The original modes of the directories that a download has made writable.
    widened_directories: BTreeMap<VaultPath, u32>,
    /// The states of the file systems that are unmounted, or covered by a mount.
    unmounted_states: BTreeMap<MountKey, Vec<(VaultPath, PathState)>>,
    /// In a copied directory, what its source had at the paths that differed, while those have no base.
    source_contents: BTreeMap<VaultPath, ContentId>,
    /// The bases that local items have in another log, until a pass has compared or stored them in this one.
    other_log_bases: BTreeMap<VaultPath, Base>,
    /// The name of the enclosing directory's state, if that holds this directory's bases.
    enclosing_state: Option<String>,
    /// The commits that may still be saved, each with the root of the paths that it changes.
    pending_commits: BTreeMap<EditId, VaultPath>,
    /// By the root of a subtree, whether a local item there may have lost its base. The innermost root applies.
    lost_base_marks: BTreeMap<VaultPath, bool>,
    /// In the ignore state, the local paths of the ignore files that any scan has loaded.
    ignore_files: BTreeSet<Vec<u8>>,
    root_attributes: Option<RootAttributes>,
    unsaved_updates: Vec<Update>,
    /// The subtree that the running command compares. It is not stored.
    pub compared_root: VaultPath,
    /// True if the running command's catalog has the old versions. It is not stored.
    pub has_history: bool,
}

impl SyncedTree {
    pub fn get_base(&self, path: &VaultPath) -> Option<&Base> {
        self.paths.get(path)?.base.as_ref()
    }

    pub fn get_intent(&self, path: &VaultPath) -> Option<&Intent> {
        self.paths.get(path)?.intent.as_deref()
    }

    pub fn enclosing_state(&self) -> Option<&str> {
        self.enclosing_state.as_deref()
    }

    pub fn root_attributes(&self) -> Option<RootAttributes> {
        self.root_attributes
    }

    pub fn source_contents(&self) -> &BTreeMap<VaultPath, ContentId> {
        &self.source_contents
    }

    pub fn has_unmounted_states(&self, key: &MountKey) -> bool {
        self.find_unmounted_key(key).is_some()
    }

    fn find_unmounted_key(&self, key: &MountKey) -> Option<MountKey> {
        let has_same_id = |stored: &MountKey| {
            stored.1.as_ref().zip(key.1.as_ref()).map_or(stored.1 == key.1, |(stored, id)| stored.matches(id))
        };
        self.unmounted_states.keys().rfind(|stored| stored.0 == key.0 && has_same_id(stored)).cloned()
    }

    pub fn get_mount(&self, path: &VaultPath) -> Option<&DirectoryId> {
        self.paths.get(path)?.mount.as_deref()
    }

    pub fn get_put_source(&self, path: &VaultPath) -> Option<&PutSource> {
        self.put_sources.get(path)
    }

    /// Lists the paths at and below `root` that have a source.
    pub fn list_put_roots(&self, root: &VaultPath) -> Vec<VaultPath> {
        walk_subtree(&self.put_sources, root).map(|(path, _)| path.clone()).collect()
    }

    pub fn get_first_unsynced_version(&self, path: &VaultPath) -> u64 {
        path.list_ancestors().find_map(|root| self.first_unsynced_versions.get(&root).copied()).unwrap_or(0)
    }

    /// Lists the subtrees at and below `root` that have their own first unsynced version, if it exceeds `version`.
    pub fn list_roots_above(&self, root: &VaultPath, version: u64) -> Vec<VaultPath> {
        let entries = walk_subtree(&self.first_unsynced_versions, root);
        entries.filter(|(_, first)| **first > version).map(|(path, _)| path.clone()).collect()
    }

    /// Lists the outermost subtrees at and below `root` that have never been compared.
    pub fn list_unsynced_roots(&self, root: &VaultPath) -> Vec<VaultPath> {
        if self.get_first_unsynced_version(root) == 0 {
            return vec![root.clone()];
        }
        let entries = self.first_unsynced_versions.range(root.get_descendant_range());
        let is_outermost =
            |path: &VaultPath| path.parent().is_some_and(|parent| self.get_first_unsynced_version(&parent) > 0);
        entries.filter(|(path, first)| **first == 0 && is_outermost(path)).map(|(path, _)| path.clone()).collect()
    }

    pub fn ignore_files(&self) -> &BTreeSet<Vec<u8>> {
        &self.ignore_files
    }

    pub fn lost_base_marks(&self) -> &BTreeMap<VaultPath, bool> {
        &self.lost_base_marks
    }

    /// Lists the commits that may still change a path at or below `root`.
    pub fn list_pending_commits(&self, root: &VaultPath) -> Vec<EditId> {
        let is_below = |path: &VaultPath, ancestor: &VaultPath| path.list_ancestors().any(|path| path == *ancestor);
        let commits = self.pending_commits.iter().filter(|(_, path)| is_below(path, root) || is_below(root, path));
        commits.map(|(id, _)| *id).collect()
    }

    /// Adds the pending commits of `other` that may change a path at or below `root`.
    pub fn copy_pending_commits(&mut self, other: &Self, root: &VaultPath) {
        for id in other.list_pending_commits(root) {
            self.add_update(Update::PendingCommit(id, Some(other.pending_commits[&id].clone())));
        }
    }

    pub fn widened_directories(&self) -> &BTreeMap<VaultPath, u32> {
        &self.widened_directories
    }

    pub fn count_entries(&self) -> usize {
        self.paths.len()
            + self.put_sources.len()
            + self.first_unsynced_versions.len()
            + self.lost_base_marks.len()
            + self.ignore_files.len()
    }

    /// Returns the states of `root` and of all paths below it, parents first.
    pub fn walk_tree(&self, root: &VaultPath) -> impl DoubleEndedIterator<Item = (&VaultPath, &PathState)> + use<'_> {
        walk_subtree(&self.paths, root)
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
        if *path == self.compared_root || self.compared_root.get_descendant_range().contains(path) {
            self.raise_first_unsynced_version(base.as_ref().map_or(0, |base| base.version.saturating_add(1)));
        }
        self.change_state(path, |state| {
            let downloaded_id = state.base.as_ref().filter(|base| base.is_downloaded).map(|base| base.content_id);
            let keep_flag = |base: Base| Base {
                is_downloaded: base.is_downloaded || downloaded_id == Some(base.content_id),
                ..base
            };
            (state.base, state.intent) = (base.map(keep_flag), None);
        });
    }

    /// Like [`Self::set_base`], for a base that the compared directory takes over from another source.
    pub fn adopt_base(&mut self, path: &VaultPath, base: Option<Base>) {
        let base = base.map(|base| Base { local_identity: None, ..base });
        self.change_state(path, |state| (state.base, state.intent) = (base, None));
    }

    /// [`Self::set_base`] and [`Self::set_cache`] with one lookup.
    pub fn set_base_and_cache(&mut self, path: &VaultPath, base: Base, cache: Option<(Fingerprint, Content)>) {
        self.raise_first_unsynced_version(base.version.saturating_add(1));
        self.change_state(path, |state| (state.base, state.intent, state.cache) = (Some(base), None, cache));
    }

    /// Applies to [`Self::compared_root`].
    pub fn raise_first_unsynced_version(&mut self, version: u64) {
        if version > self.get_first_unsynced_version(&self.compared_root) {
            self.add_update(Update::FirstUnsyncedVersion(self.compared_root.clone(), version));
        }
    }

    /// Applies to `root` and all its subtrees.
    pub fn lower_first_unsynced_version(&mut self, root: &VaultPath, version: u64) {
        let own_root = (self.get_first_unsynced_version(root) > version).then(|| root.clone());
        for path in own_root.into_iter().chain(self.list_roots_above(root, version)) {
            self.add_update(Update::FirstUnsyncedVersion(path, version));
        }
    }

    pub fn set_intent(&mut self, path: &VaultPath, intent: Option<Intent>) {
        self.change_state(path, |state| state.intent = intent.map(Box::new));
    }

    /// Sets [`Base::is_unconfirmed`] in every base of a tree that has no unsaved updates. The change is no update.
    pub fn mark_unconfirmed_bases(&mut self) {
        let unmounted = self.unmounted_states.values_mut().flatten().map(|(_, state)| state);
        for state in self.paths.values_mut().chain(unmounted) {
            let uploaded = match state.intent.as_deref_mut() {
                Some(Intent::Upload { base, .. }) => Some(base),
                _ => None,
            };
            state.base.iter_mut().chain(uploaded).for_each(|base| base.is_unconfirmed = true);
        }
    }

    /// Clears [`Base::is_unconfirmed`], and keeps the path's intent.
    pub fn confirm_base(&mut self, path: &VaultPath) {
        self.change_state(path, |state| state.base.iter_mut().for_each(|base| base.is_unconfirmed = false));
    }

    pub fn set_cache(&mut self, path: &VaultPath, cache: Option<(Fingerprint, Content)>) {
        self.change_state(path, |state| state.cache = cache);
    }

    pub fn set_mount(&mut self, path: &VaultPath, id: Box<DirectoryId>) {
        self.change_state(path, |state| state.mount = Some(id));
    }

    /// Keeps the states of the directory's previous file system, and restores those of the one in `key`, if it has any.
    pub fn switch_mount(&mut self, key: MountKey) {
        let (directory, mount) = key.clone();
        let previous_key = (directory.clone(), self.get_mount(&directory).copied().map(Box::new));
        let previous: Vec<_> = self.walk_tree(&directory).map(|(path, state)| (path.clone(), state.clone())).collect();
        if let Some((key, states)) =
            self.find_unmounted_key(&key).and_then(|key| self.unmounted_states.remove_entry(&key))
        {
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

    /// Replaces the part at and below `root` with that of `other`. The mount at `root` itself stays.
    pub fn copy_tree(&mut self, other: &Self, root: &VaultPath) {
        let mount = self.get_mount(root).copied().map(Box::new);
        let paths = self.walk_tree(root).map(|(path, _)| path).filter(|path| !other.paths.contains_key(path));
        let paths: Vec<VaultPath> = paths.cloned().collect();
        paths.iter().for_each(|path| self.change_state(path, |state| *state = PathState::default()));
        other.walk_tree(root).for_each(|(path, copy)| self.change_state(path, |state| *state = copy.clone()));
        self.change_state(root, |state| state.mount = mount);
        let removed = walk_subtree(&self.source_contents, root).map(|(path, _)| (path.clone(), None));
        let added = walk_subtree(&other.source_contents, root).map(|(path, id)| (path.clone(), Some(*id)));
        for (path, content_id) in removed.chain(added).collect::<Vec<_>>() {
            self.add_update(Update::SourceContent(path, content_id));
        }
        self.add_update(Update::FirstUnsyncedVersion(root.clone(), other.get_first_unsynced_version(root)));
        self.copy_marks(other, root);
        other.list_other_log_bases(root).iter().for_each(|(path, base)| self.set_other_log_base(path, Some(base)));
    }

    /// Notes what the directory has transferred while `other`, the tree of another log, was in use. It clears
    /// [`Base::is_downloaded`] there, because those bases become outdated from now on.
    pub fn take_transfers(&mut self, other: &mut Self) {
        for (path, state) in &mut other.paths {
            let Some(base) = state.base.as_mut() else { continue };
            if self.get_base(path).is_none_or(|own| own.content_id != base.content_id) {
                if base.is_downloaded {
                    self.set_other_log_base(path, Some(base));
                } else if !self.other_log_bases.contains_key(path) {
                    self.set_other_log_base(path, Some(&Base { version: OTHER_LOG_UPLOAD_VERSION, ..base.clone() }));
                }
            }
            base.is_downloaded = false;
        }
    }

    pub fn list_other_log_bases(&self, root: &VaultPath) -> Vec<(VaultPath, Base)> {
        walk_subtree(&self.other_log_bases, root).map(|(path, base)| (path.clone(), base.clone())).collect()
    }

    pub fn set_other_log_base(&mut self, path: &VaultPath, base: Option<&Base>) {
        self.add_update(Update::OtherLogBase(path.clone(), base.cloned().map(Box::new)));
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
            Update::PutSourceVersion2(path, state_key, mount_path) => {
                self.put_sources.extract_if(path.get_descendant_range(), |_, _| true).for_each(drop);
                self.put_sources.insert(path, PutSource { state_key, mount_path, location: None });
            }
            Update::PutSource(path, None) => drop(self.put_sources.remove(&path)),
            Update::PutSource(path, Some(source)) => drop(self.put_sources.insert(path, source)),
            Update::FirstUnsyncedVersion2(version) => {
                self.first_unsynced_versions = [(VaultPath::default(), version)].into()
            }
            Update::FirstUnsyncedVersion(root, version) => {
                let versions = &mut self.first_unsynced_versions;
                versions.extract_if(root.get_descendant_range(), |_, first| *first <= version).for_each(drop);
                versions.insert(root, version);
            }
            Update::RootAttributes(attributes) => self.root_attributes = Some(attributes),
            Update::EnclosingState(name) => self.enclosing_state = name,
            Update::WidenedDirectories(modes) => self.widened_directories = modes,
            Update::UnmountedStates(key, states) if states.is_empty() => drop(self.unmounted_states.remove(&key)),
            Update::UnmountedStates(key, states) => drop(self.unmounted_states.insert(key, states)),
            Update::PendingCommit(id, None) => drop(self.pending_commits.remove(&id)),
            Update::PendingCommit(id, Some(root)) => drop(self.pending_commits.insert(id, root)),
            Update::LostBases(root, None) => drop(self.lost_base_marks.remove(&root)),
            Update::LostBases(root, Some(is_lost)) => drop(self.lost_base_marks.insert(root, is_lost)),
            Update::IgnoreFile(path, false) => drop(self.ignore_files.remove(&path)),
            Update::IgnoreFile(path, true) => drop(self.ignore_files.insert(path)),
            Update::OtherLogBase(path, None) => drop(self.other_log_bases.remove(&path)),
            Update::OtherLogBase(path, Some(base)) => drop(self.other_log_bases.insert(path, *base)),
            Update::SourceContent(path, None) => drop(self.source_contents.remove(&path)),
            Update::SourceContent(path, Some(id)) => drop(self.source_contents.insert(path, id)),
        }
    }

    /// Returns true if this stored tree has a later base than `update`, or if another pass has already ended the intent that
    /// `update` ends. Its writer has stored intents at `intent_paths`.
    pub fn supersedes_update(&self, update: &Update, intent_paths: &BTreeSet<VaultPath>) -> bool {
        let Update::Path(path, state) = update else { return false };
        let has_later_base = |stored: &Base| match &state.base {
            Some(base) => stored.version > base.version,
            None => intent_paths.contains(path) && self.get_intent(path).is_none(),
        };
        state.intent.is_none() && self.get_base(path).is_some_and(has_later_base)
    }

    pub fn has_unsaved_updates(&self) -> bool {
        !self.unsaved_updates.is_empty()
    }

    /// Returns the changes since the last call.
    pub fn take_updates(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.unsaved_updates)
    }

    /// Returns the updates that build this tree from an empty one.
    pub fn to_updates(&self) -> Vec<Update> {
        let paths = self.paths.iter().map(|(path, state)| Update::Path(path.clone(), Box::new(state.clone())));
        let sources =
            self.put_sources.iter().map(|(path, source)| Update::PutSource(path.clone(), Some(source.clone())));
        let versions =
            self.first_unsynced_versions.iter().map(|(root, first)| Update::FirstUnsyncedVersion(root.clone(), *first));
        let fields = [
            Update::WidenedDirectories(self.widened_directories.clone()),
            Update::EnclosingState(self.enclosing_state.clone()),
        ];
        let unmounted =
            self.unmounted_states.iter().map(|(key, states)| Update::UnmountedStates(key.clone(), states.clone()));
        let contents = self.source_contents.iter().map(|(path, id)| Update::SourceContent(path.clone(), Some(*id)));
        let commits = self.pending_commits.iter().map(|(id, root)| Update::PendingCommit(*id, Some(root.clone())));
        let marks = self.lost_base_marks.iter().map(|(root, is_lost)| Update::LostBases(root.clone(), Some(*is_lost)));
        let updates = paths.chain(commits).chain(sources).chain(unmounted).chain(contents);
        let ignore_files = self.ignore_files.iter().map(|path| Update::IgnoreFile(path.clone(), true));
        let bases = self
            .other_log_bases
            .iter()
            .map(|(path, base)| Update::OtherLogBase(path.clone(), Some(base.clone().into())));
        let fields = fields.into_iter().chain(self.root_attributes.map(Update::RootAttributes));
        updates.chain(versions).chain(bases).chain(marks).chain(ignore_files).chain(fields).collect()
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

fn walk_subtree<'a, T>(
    map: &'a BTreeMap<VaultPath, T>,
    root: &VaultPath,
) -> impl DoubleEndedIterator<Item = (&'a VaultPath, &'a T)> + use<'a, T> {
    map.get_key_value(root).into_iter().chain(map.range(root.get_descendant_range()))
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{decode, encode};

    use super::*;

    #[test]
    fn disk_that_version_2_recorded_without_a_volume_gets_its_states_back() {
        let path: VaultPath = "disk".parse().unwrap();
        let to_key = |inode: u64, volume: Option<u64>| {
            (path.clone(), Some(decode(&encode(&(Some(inode), Some(Timestamp::default()), volume))).unwrap()))
        };
        let mut tree = SyncedTree::default();
        tree.switch_mount(to_key(1, None));
        tree.set_intent(&path, Some(Intent::Compare));
        tree.switch_mount(to_key(2, None));
        tree.set_intent(&path, None);
        tree.switch_mount(to_key(1, Some(7)));
        assert_eq!(tree.get_intent(&path), Some(&Intent::Compare));
    }
}
