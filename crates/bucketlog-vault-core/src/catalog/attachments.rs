//! The shared folders of a vault. Each is another bucket, attached at an empty directory that no record can change.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::{BucketId, Digest, encode};

use super::replay::IMPLICIT_DIRECTORY_MODE;
use super::{Catalog, RecordOutcome, Version, VersionState};
use crate::record::{decode_bucket_id, encode_bucket_id};
use crate::{BucketAccess, Content, Node, VaultPath};

/// The most shares of one vault, and the most former attachments that it keeps.
pub const MAX_SHARE_COUNT: usize = 256;

/// What a move adds to the version numbers of a share that it renumbers. It exceeds the length of a log of files, so no
/// number from before the move names another version of the share afterwards, and no later move renumbers it.
pub const RENUMBERING_STEP: u64 = 1_000_000_000;

/// The bucket of a shared folder. It belongs to the user who shares it, and has the folder as its root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// The bucket, or one that an import has replaced by it.
    pub access: BucketAccess,
    /// The sealed file keys of an invitation to a full or unpaid bucket. They are empty otherwise.
    pub file_keys: Vec<u8>,
}

/// A share, and its path in the vault.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// The bucket and its keys.
    pub share: Share,
    /// The directory at which it is attached, or is to be.
    pub path: VaultPath,
    /// The sequence number of the record that first attached it. Until then, the vault holds the files at `path`.
    pub number: Option<u64>,
}

/// A change of the attachments. `id` is a [`Share::get_id`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AttachmentChange {
    /// Adds a share that is not attached yet. If the vault has it, this only replaces its [`Share`].
    Add { share: Share, path: VaultPath },
    /// Attaches the share at `path`, and removes the paths below that. It has no effect unless `tree_hash` is their
    /// [`Catalog::hash_descendants`], so that it removes no change that the share lacks.
    Attach { id: BucketId, path: VaultPath, tree_hash: Digest },
    /// Removes the share and its directory, if `is_attached` is its state.
    Remove { id: BucketId, is_attached: bool },
}

/// The attachments of a vault.
#[derive(Clone, Debug, Default)]
pub struct Attachments {
    shares: BTreeMap<BucketId, Attachment>,
    /// The latest ones that were removed or moved, oldest first, and the first one of each share. An offline device may
    /// still have edits for them.
    former: VecDeque<Attachment>,
    /// The shares at paths whose own versions would have collided with theirs. A value is the sum of the
    /// [`Attachment::number`], if that record has renumbered the share, and [`RENUMBERING_STEP`], if a move has.
    renumberings: BTreeMap<BucketId, u64>,
}

/// The directory from which a shared folder was created.
pub(super) struct ShareOrigin<'a> {
    pub id: BucketId,
    /// The [`Attachment::number`].
    pub number: u64,
    /// The directory's path at that record.
    pub path: &'a VaultPath,
}

impl Share {
    /// Returns the ID of the share's first bucket, which an import does not change.
    pub fn get_id(&self) -> BucketId {
        BucketId::derive(&self.access.owner, get_first_index(self.access.bucket_index))
    }
}

impl Attachments {
    pub fn get_share(&self, id: &BucketId) -> Option<&Attachment> {
        self.shares.get(id)
    }

    /// Lists all shares, also those that are not attached yet.
    pub fn list_shares(&self) -> impl Iterator<Item = &Attachment> {
        self.shares.values()
    }

    pub fn list_former(&self) -> impl DoubleEndedIterator<Item = &Attachment> {
        self.former.iter()
    }

    /// Returns the attachment at `path` or at one of its ancestors.
    pub fn find_enclosing(&self, path: &VaultPath) -> Option<&Attachment> {
        self.list_attached().find(|attachment| path.is_within(&attachment.path))
    }

    /// Lists the attachments at and below `root`.
    pub fn list_within<'a>(&'a self, root: &'a VaultPath) -> impl Iterator<Item = &'a Attachment> {
        self.list_attached().filter(|attachment| attachment.path.is_within(root))
    }

    /// Returns an attachment that encloses `path`, or is below it.
    pub fn find_overlap(&self, path: &VaultPath) -> Option<&Attachment> {
        self.list_attached().find(|attachment| path.is_within(&attachment.path) || attachment.path.is_within(path))
    }

    /// Returns the number that is added to the versions of `attachment`. The vault has the versions below it.
    pub fn get_version_offset(&self, attachment: &Attachment, is_own: bool) -> u64 {
        let renumbering = self.renumberings.get(&attachment.share.get_id()).copied().unwrap_or(0);
        match attachment.number.filter(|_| is_own && renumbering.is_multiple_of(RENUMBERING_STEP)) {
            Some(number) => renumbering.saturating_add(number),
            None => renumbering,
        }
    }

    /// Applies the renumbering in the record `number`.
    pub(super) fn renumber_share(&mut self, id: BucketId, number: u64) {
        let Some(first_number) = self.get_share(&id).and_then(|attachment| attachment.number) else { return };
        let renumbering = self.renumberings.entry(id).or_default();
        *renumbering = if number == first_number { number } else { *renumbering % RENUMBERING_STEP + RENUMBERING_STEP };
    }

    /// Returns each renumbered share's ID and its offset.
    pub(super) fn encode_renumberings(&self) -> impl Iterator<Item = u64> {
        self.renumberings.iter().flat_map(|(id, number)| encode_bucket_id(*id).into_iter().chain([*number]))
    }

    /// Reverses [`Self::encode_renumberings`].
    pub(super) fn decode_renumberings(&mut self, words: &[u64]) {
        for &[id @ .., number] in words.as_chunks::<5>().0 {
            let id = decode_bucket_id(id);
            if self.get_share(&id).is_some_and(|attachment| attachment.number.is_some()) {
                self.renumberings.insert(id, number);
            }
        }
    }

    pub(super) fn insert_share(&mut self, attachment: Attachment) {
        if self.shares.len() < MAX_SHARE_COUNT {
            self.shares.entry(attachment.share.get_id()).or_insert(attachment);
        }
    }

    /// Ignores a share that was never attached.
    pub(super) fn insert_former(&mut self, mut attachment: Attachment) {
        if attachment.number.is_none() {
            return;
        }
        attachment.share.file_keys = Vec::new();
        let is_equal = |other: &Attachment| (&other.path, &other.share) == (&attachment.path, &attachment.share);
        let repeated = self.former.iter().rposition(is_equal).filter(|index| !self.is_origin(*index));
        let evicted = || (0..self.former.len()).find(|index| !self.is_origin(*index)).unwrap_or(0);
        if let Some(index) = repeated.or_else(|| (self.former.len() == MAX_SHARE_COUNT).then(evicted)) {
            self.former.remove(index);
        }
        self.former.push_back(attachment);
    }

    /// Returns true if the former attachment `index` is the first one of a share that the vault still has.
    fn is_origin(&self, index: usize) -> bool {
        let number = self.former[index].number;
        self.list_attached().any(|attachment| attachment.number == number)
            && self.former.iter().position(|former| former.number == number) == Some(index)
    }

    fn list_attached(&self) -> impl Iterator<Item = &Attachment> {
        self.list_shares().filter(|attachment| attachment.number.is_some())
    }
}

impl Catalog {
    /// Returns true if `path` is in a shared folder, or is one.
    pub fn is_attached(&self, path: &VaultPath) -> bool {
        self.attachments.find_enclosing(path).is_some()
    }

    /// Returns true if `path` is a directory whose record has also removed that path, as the one that a detached shared
    /// folder leaves. It needs the history.
    pub fn is_placeholder(&self, path: &VaultPath) -> bool {
        let Some((version, node)) = self.get_current(path) else { return false };
        node.is_directory() && self.list_transitions(path).contains(&(version.write_number, false))
    }

    /// Returns true if a deletion has replaced the folder `former` by a directory, and has not discarded that version, wherever
    /// the directory has gone since. It needs the history.
    pub fn has_unfinished_deletion(&self, former: &Attachment) -> bool {
        // Unlike the replacement of a directory by another, it keeps the node.
        let is_detachment = |[previous, removal, next]: &[Version; 3]| {
            (removal.number, &removal.state) == (next.number, &VersionState::Removed)
                && Some(next.number) > former.number
                && previous.state == next.state
                && next.node().is_some_and(|node| node.is_directory())
        };
        self.get_versions(&former.path).windows(3).flat_map(<&[Version; 3]>::try_from).any(is_detachment)
    }

    /// Lists the origin of each current or former share that `is_own`. It needs the history.
    pub(super) fn list_share_origins(&self, is_own: impl Fn(&Share) -> bool) -> Vec<ShareOrigin<'_>> {
        let mut origins = BTreeMap::new();
        let attachments = self.attachments.list_former().chain(self.attachments.list_shares());
        for Attachment { share, path, number } in attachments.filter(|attachment| is_own(&attachment.share)) {
            // Release 0.4 may have dropped the first attachment, and a later one's directory is newer than `number`.
            if let Some(number) = number.filter(|number| self.has_existed(path, *number)) {
                origins.entry(number).or_insert_with(|| ShareOrigin { id: share.get_id(), number, path });
            }
        }
        origins.into_values().collect()
    }

    /// Returns a hash of the current paths below `root`, with their contents and attributes.
    pub fn hash_descendants(&self, root: &VaultPath) -> Digest {
        let mut hasher = blake3::Hasher::new();
        for (path, versions) in self.versions.range(root.get_descendant_range()) {
            if let Some(node) = versions.last().and_then(Version::node) {
                hasher.update(&encode(&(path, &**node)));
            }
        }
        Digest(hasher.finalize().into())
    }

    /// Returns false if `change` has no effect. `removal` is the version that a removed path gets.
    pub(super) fn change_attachment(&mut self, change: AttachmentChange, removal: &Version) -> bool {
        match change {
            AttachmentChange::Add { share, path } => {
                let id = share.get_id();
                self.attachments.insert_share(Attachment { share: share.clone(), path, number: None });
                self.attachments.shares.get_mut(&id).map(|attachment| attachment.share = share).is_some()
            }
            AttachmentChange::Attach { id, path, tree_hash } => self.attach_share(&id, path, tree_hash, removal),
            AttachmentChange::Remove { id, is_attached } => {
                let is_expected = |attachment: &Attachment| attachment.number.is_some() == is_attached;
                if !self.attachments.get_share(&id).is_some_and(is_expected) {
                    return false;
                }
                self.attachments.renumberings.remove(&id);
                self.detach_share(&id, removal).map(|former| self.attachments.insert_former(former)).is_some()
            }
        }
    }

    fn attach_share(&mut self, id: &BucketId, path: VaultPath, tree_hash: Digest, removal: &Version) -> bool {
        let is_file = |path: VaultPath| self.get_current(&path).is_some() && !self.is_directory(&path);
        if path.is_root()
            || path.list_ancestors().any(is_file)
            || self.attachments.find_overlap(&path).is_some()
            || self.hash_descendants(&path) != tree_hash
        {
            return false;
        }
        let Some(previous) = self.detach_share(id, removal) else { return false };
        for descendant in self.list_paths(&path).into_iter().rev().filter(|descendant| *descendant != path) {
            self.remove_path(descendant, |_| true, removal);
        }
        if !self.is_directory(&path) {
            let node = Node { content: Content::Directory, mode: IMPLICIT_DIRECTORY_MODE, modified: removal.time };
            self.write_path(path.clone(), None, node, removal, &mut RecordOutcome::default());
        }
        let number = previous.number.or(Some(removal.number));
        self.attachments.insert_share(Attachment { share: previous.share.clone(), path, number });
        self.attachments.insert_former(previous);
        true
    }

    fn detach_share(&mut self, id: &BucketId, removal: &Version) -> Option<Attachment> {
        let attachment = self.attachments.shares.remove(id)?;
        if attachment.number.is_some() {
            self.remove_path(attachment.path.clone(), |_| true, removal);
        }
        Some(attachment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::RecordOrigin;
    use crate::record::{CommitId, Operation, Record};
    use crate::{EditId, Keys, RecoveryPhrase, Timestamp};

    struct Log {
        catalog: Catalog,
        size: u64,
        share: Share,
    }

    impl Log {
        /// Returns a log with the link `trip/plan`, and a share for `trip` that is not attached.
        fn new() -> Self {
            let access = Keys::derive(&RecoveryPhrase::generate()).derive_owner_access();
            let share = Share { access, file_keys: Vec::new() };
            let mut log = Self { catalog: Catalog::default(), size: 0, share: share.clone() };
            log.append_record(vec![write_link("trip/plan", "first")], true);
            log.append_change(AttachmentChange::Add { share, path: parse_path("trip") });
            log
        }

        fn append_record(&mut self, operations: Vec<Operation>, is_privileged: bool) -> RecordOutcome {
            self.size += 1;
            let (sequence, inline_chunk) = (self.size, None);
            let origin = RecordOrigin { sequence, is_version_1: false, is_privileged, is_trusted: true, inline_chunk };
            self.catalog.apply_record(origin, Record { device: 1, time: Timestamp::default(), operations })
        }

        fn append_change(&mut self, change: AttachmentChange) -> bool {
            self.append_record(vec![Operation::ChangeAttachment(change)], true).rejected_indexes.is_empty()
        }

        fn build_attach(&self, path: &str) -> AttachmentChange {
            let (id, path) = (self.share.get_id(), parse_path(path));
            AttachmentChange::Attach { id, tree_hash: self.catalog.hash_descendants(&path), path }
        }

        fn list_paths(&self) -> Vec<String> {
            let items = self.catalog.list_tree(&VaultPath::default(), None).unwrap();
            items.iter().map(|item| item.path.to_string()).collect()
        }
    }

    fn parse_path(text: &str) -> VaultPath {
        text.parse().unwrap()
    }

    fn write_link(path: &str, target: &str) -> Operation {
        let node =
            Node { content: Content::Symlink { target: target.into() }, mode: 0, modified: Timestamp::default() };
        Operation::Write { path: parse_path(path), base: Some(1), node, locations: Vec::new(), edit: None }
    }

    #[test]
    fn attach_needs_the_current_tree_and_a_privileged_author() {
        let mut log = Log::new();
        let outdated = log.build_attach("trip");
        log.append_record(vec![write_link("trip/plan", "second")], false);
        assert!(!log.append_change(outdated));
        log.append_record(vec![Operation::ChangeAttachment(log.build_attach("trip"))], false);
        assert!(!log.append_change(log.build_attach("trip/plan")) && !log.append_change(log.build_attach("/")));
        assert_eq!(log.list_paths(), ["trip", "trip/plan"]);

        assert!(log.append_change(log.build_attach("trip")));
        assert_eq!(log.list_paths(), ["trip"]);
        assert_eq!(log.catalog.list_tree(&parse_path("trip"), Some(log.size - 1)).unwrap().len(), 2);
    }

    #[test]
    fn no_record_changes_an_attached_path_also_after_a_snapshot() {
        let mut log = Log::new();
        assert!(log.append_change(log.build_attach("trip")));
        log.catalog = Catalog::decode_pages(&log.catalog.encode_current_pages().concat()).unwrap();

        assert_eq!(log.append_record(vec![write_link("trip/late", "")], true).rejected_indexes, [0]);
        let commit = CommitId { edit: EditId { editor: 1, index: 1 }, log_size: log.size };
        assert!(log.append_record(vec![write_link("trip/late", ""), commit.to_operation()], true).is_rejected);
        assert!(log.catalog.edits.is_new(commit));
        log.append_record(vec![Operation::RemoveTree { path: parse_path("trip"), log_size: u64::MAX }], true);
        log.append_record(vec![write_link("trip", ""), write_link("trip 2", "")], true);
        assert_eq!(log.list_paths(), ["trip", "trip 2"]);
        assert!(log.catalog.is_directory(&parse_path("trip")));
    }

    #[test]
    fn move_and_removal_leave_former_attachments() {
        let mut log = Log::new();
        assert!(log.append_change(log.build_attach("trip")));
        let number = Some(log.size);
        assert!(log.append_change(log.build_attach("old/trip")));
        assert_eq!(log.list_paths(), ["old", "old/trip"]);
        assert_eq!(log.catalog.attachments.get_share(&log.share.get_id()).unwrap().number, number);

        assert!(!log.append_change(AttachmentChange::Remove { id: log.share.get_id(), is_attached: false }));
        assert!(log.append_change(AttachmentChange::Remove { id: log.share.get_id(), is_attached: true }));
        assert_eq!(log.list_paths(), ["old"]);
        let catalog = Catalog::decode_pages(&log.catalog.encode_current_pages().concat()).unwrap();
        assert!(catalog.attachments.list_former().map(|former| former.path.to_string()).eq(["trip", "old/trip"]));
    }
}
