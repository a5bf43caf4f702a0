//! The result of replaying the records: the versions of every path. It performs no I/O.
//!
#![cfg_attr(doc, doc = include_str!("README.md"))]

mod attachments;
mod chunks;
mod edits;
mod history;
mod locations;
mod overwrites;
mod recovery;
mod renames;
mod replay;
mod snapshot;
mod summary;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Digest;

pub use self::attachments::{Attachment, AttachmentChange, Attachments, MAX_SHARE_COUNT, RENUMBERING_STEP, Share};
pub use self::chunks::{ChunkIndex, ChunkLocation, PackUsage};
pub use self::edits::{AppliedEdit, EditTable};
pub use self::history::{History, ShareChanges};
pub use self::locations::{Anchor, Location, PathRemoval, Presence};
pub use self::overwrites::{FileVersions, Overwrite};
use self::renames::Rename;
pub use self::replay::{RecordOrigin, RecordOutcome};
pub use self::summary::{ContentId, NodeSummary, VersionSummary};
use self::summary::{PathHash, hash_path};
use crate::error::{Result, VaultError};
use crate::{EditId, Node, Timestamp, VaultPath};

/// The approximate lengths of the parts of a snapshot, before compression.
const VERSION_ROW_BYTES: u64 = 90;
const CHUNK_BYTES: u64 = 52;
const RANGE_ROW_BYTES: u64 = 17;

/// One state of one path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    /// The sequence number of the record that created the version.
    pub number: u64,
    /// The writer's clock at that time.
    pub time: Timestamp,
    /// The writing profile's random ID, or 0 for a conflict copy.
    pub device: u64,
    /// What the path held.
    pub state: VersionState,
    /// The number of the write that stored the contents. It is lower than `number` after a change of attributes.
    pub write_number: u64,
    /// The edit that the version holds, if an editor saved it.
    pub edit: Option<EditId>,
    /// For a conflict copy, the number of the version that it keeps.
    pub source_number: Option<u64>,
}

/// What a path held in one [`Version`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VersionState {
    /// A node that can be restored.
    Stored(Arc<Node>),
    /// A file whose contents have been released.
    Discarded,
    /// Nothing.
    Removed,
}

/// A path that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The path from the vault's root.
    pub path: VaultPath,
    /// The [`Version::number`].
    pub version: u64,
    /// The type, contents and attributes.
    pub node: Arc<Node>,
}

/// Two concurrent changes of one path, both of which were kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The path that both changed.
    pub path: VaultPath,
    /// The path of the version that lost the name.
    pub copy: VaultPath,
}

/// The current versions always form a tree: each one's parent is a directory.
#[derive(Default)]
pub struct Catalog {
    /// Oldest first, and never empty.
    versions: BTreeMap<VaultPath, Vec<Version>>,
    /// What remains of discarded versions, and of the removals of paths whose names are deleted.
    summaries: BTreeMap<PathHash, Vec<VersionSummary>>,
    /// By source, oldest first. They are complete only with the history.
    renames: BTreeMap<VaultPath, Vec<Rename>>,
    pub chunks: ChunkIndex,
    pub edits: EditTable,
    pub attachments: Attachments,
    /// If true, later records of version 1 have no effect.
    pub has_version_2_record: bool,
    /// A collection has closed every pack below this entry that no record indexes.
    pub collected_size: u64,
    /// The log size of the latest compaction that has lost history pages but no current file, or 0. A version below it
    /// that the catalog lacks was replaced or removed. It needs the history.
    pub lost_history_size: u64,
    /// The log size of the compaction that [`Self::recover_pages`] has loaded, or 0.
    recovered_size: u64,
    /// The approximate length of the current versions' rows.
    version_bytes: u64,
}

impl Version {
    /// Returns the node, if it can be restored.
    pub fn node(&self) -> Option<&Arc<Node>> {
        if let VersionState::Stored(node) = &self.state { Some(node) } else { None }
    }
}

impl Catalog {
    pub fn get_versions(&self, path: &VaultPath) -> &[Version] {
        self.versions.get(path).map_or(&[], Vec::as_slice)
    }

    /// Returns the current version and its node, if the path exists.
    pub fn get_current(&self, path: &VaultPath) -> Option<(&Version, &Arc<Node>)> {
        let version = self.get_versions(path).last()?;
        Some((version, version.node()?))
    }

    pub fn is_directory(&self, path: &VaultPath) -> bool {
        path.is_root() || self.get_current(path).is_some_and(|(_, node)| node.is_directory())
    }

    /// Returns the versions of `root` and of all paths that were ever below it, parents first.
    pub fn walk_tree(
        &self,
        root: &VaultPath,
    ) -> impl DoubleEndedIterator<Item = (&VaultPath, &Vec<Version>)> + use<'_> {
        self.versions.get_key_value(root).into_iter().chain(self.versions.range(root.get_descendant_range()))
    }

    /// Lists `root` and its descendants as of the record `version`, or now. The vault's root itself is not listed.
    pub fn list_tree(&self, root: &VaultPath, version: Option<u64>) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for (path, versions) in self.walk_tree(root) {
            let Some(found) = versions.iter().rfind(|found| version.is_none_or(|last| found.number <= last)) else {
                continue;
            };
            let (path, version) = (path.clone(), found.number);
            match &found.state {
                VersionState::Stored(node) => items.push(Item { path, version, node: node.clone() }),
                VersionState::Discarded => return Err(VaultError::ContentDeleted { path, version }),
                VersionState::Removed => {}
            }
        }
        if items.is_empty() && !root.is_root() {
            return Err(VaultError::NotFound { path: root.clone() });
        }
        Ok(items)
    }

    /// Returns true if a write of `node` needs no upload.
    pub fn can_reuse_content(&self, node: &Node) -> bool {
        self.chunks.has_content(node) && node.chunks().iter().all(|chunk| self.chunks.is_reusable(chunk))
    }

    /// Lists the packs of the current files of one chunk in the tree `root`.
    pub fn list_small_file_packs(&self, root: &VaultPath) -> BTreeSet<u64> {
        let nodes = self.walk_tree(root).filter_map(|(_, versions)| versions.last()?.node());
        let hashes = nodes.map(|node| node.chunks()).filter(|chunks| chunks.len() == 1).flatten();
        hashes.filter_map(|hash| Some(self.chunks.get_location(hash)?.pack)).collect()
    }

    /// Lists the live chunks of records, and of packs that are closed, partly used or share a chunk with another.
    ///
    /// The chunks of one pack are adjacent. So are the inline versions of one file, which then compress well.
    /// With `keeps_inline_versions`, it omits each record whose only change is a write that is still a restorable version.
    pub fn list_chunks_to_rewrite(&self, keeps_inline_versions: bool) -> Vec<(Digest, ChunkLocation)> {
        let kept_records = if keeps_inline_versions { self.list_single_writes() } else { HashMap::new() };
        let is_final = |pack: &PackUsage| {
            let live_bytes: u64 = pack.live_chunks.iter().map(|(_, location)| u64::from(location.length)).sum();
            live_bytes == pack.info.byte_count
                && match pack.info.is_inline {
                    true => kept_records.contains_key(&pack.sequence),
                    false => !self.chunks.closed.contains(&pack.sequence),
                }
                && pack.live_chunks.iter().all(|(hash, _)| self.chunks.list_locations(hash).len() == 1)
        };
        let packs = self.chunks.list_pack_usage().filter(|pack| !is_final(pack));
        let mut packs: BTreeMap<_, _> = packs.map(|pack| (pack.sequence, pack.live_chunks)).collect();
        let hashes = self.versions.values().flatten().filter_map(Version::node).flat_map(|node| node.chunks());
        let chunks = hashes.filter_map(|hash| packs.remove(&self.chunks.get_location(hash)?.pack)).flatten();
        chunks.filter(|(hash, location)| self.chunks.get_location(hash) == Some(*location)).collect()
    }

    /// Lists the records that have written a restorable file, and name no path besides it and its ancestors.
    fn list_single_writes(&self) -> HashMap<u64, &VaultPath> {
        // Conflict copies share the number of the write that has caused them.
        let versions = self.versions.iter().flat_map(|(path, versions)| versions.iter().map(move |item| (path, item)));
        let versions = versions.filter(|(_, version)| version.device != 0);
        let writes = versions.clone().filter(|(_, version)| {
            version.number == version.write_number && version.node().is_some_and(|node| node.size() > 0)
        });
        let mut records: HashMap<_, _> = writes.map(|(path, version)| (version.number, path)).collect();
        for (path, version) in versions {
            if records.get(&version.number).is_some_and(|file| !file.list_ancestors().any(|other| other == *path)) {
                records.remove(&version.number);
            }
        }
        records
    }

    /// Returns the approximate length of [`Self::encode_current_pages`].
    pub fn estimate_current_bytes(&self) -> u64 {
        let range_count = self.chunks.closed.len() + self.chunks.deleted.len();
        self.version_bytes + RANGE_ROW_BYTES * range_count as u64
    }

    pub fn has_children(&self, path: &VaultPath) -> bool {
        let mut descendants = self.versions.range(path.get_descendant_range());
        descendants.any(|(_, versions)| versions.last().is_some_and(|version| version.node().is_some()))
    }

    fn add_version(&mut self, path: VaultPath, version: Version) {
        let path_length = path.as_bytes().len() as u64;
        let estimate_bytes = |version: &Version| {
            version.node().map_or(0, |node| VERSION_ROW_BYTES + path_length + CHUNK_BYTES * node.chunks().len() as u64)
        };
        if let Some(node) = version.node() {
            self.chunks.add_references(node);
        }
        let versions = self.versions.entry(path).or_insert_with(|| Vec::with_capacity(1));
        self.version_bytes = self.version_bytes + estimate_bytes(&version) - versions.last().map_or(0, estimate_bytes);
        versions.push(version);
    }

    /// Requires the `index` of an old version of `path`.
    fn discard_version(&mut self, path: &VaultPath, index: usize) {
        let version = &mut self.versions.get_mut(path).expect("the path has a version")[index];
        if let VersionState::Stored(node) = std::mem::replace(&mut version.state, VersionState::Discarded) {
            let summary =
                VersionSummary { number: version.number, node: Some(node.to_summary()), is_restorable: false };
            self.summaries.entry(hash_path(path)).or_default().push(summary);
            self.chunks.remove_references(&node);
        }
    }
}
