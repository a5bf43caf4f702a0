//! Where each chunk is stored, and which entries may be deleted.
//!
//! An entry is deleted only after a record has *closed* it, and only if no version uses it at that point. Replay rejects
//! a later write that names a closed pack. The log's order therefore decides every race between the two.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Digest;
use rangemap::RangeSet;
use smallvec::SmallVec;

use super::RecordOrigin;
use crate::record::{Content, Node};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkLocation {
    /// The sequence number of the pack, or of the record with the inline chunk.
    pub pack: u64,
    pub offset: u32,
    pub length: u32,
}

/// How a new location of a chunk relates to its earlier ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Placement {
    /// The earlier ones may then be deleted, so a key without that permission must not cause this with a false location.
    Replace,
    First,
    Last,
}

#[derive(Default)]
struct Chunk {
    /// In order of preference. It is empty if an application deleted the pack.
    locations: SmallVec<[ChunkLocation; 1]>,
    reference_count: u64,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PackInfo {
    /// The length of all chunks, before compression.
    pub byte_count: u64,
    /// True for a record, which only a compaction may close.
    pub is_inline: bool,
    /// False if the index comes from a key that this device does not trust.
    has_trusted_index: bool,
    has_been_referenced: bool,
}

#[derive(Default)]
struct Pack {
    info: PackInfo,
    chunks: Vec<Digest>,
}

pub struct PackUsage {
    pub sequence: u64,
    pub info: PackInfo,
    /// The chunks that versions use.
    pub live_chunks: Vec<(Digest, ChunkLocation)>,
    /// All chunks, if the pack belongs to an upload that is running or was interrupted.
    pub uncommitted_chunks: Vec<(Digest, ChunkLocation)>,
}

#[derive(Default)]
pub struct ChunkIndex {
    chunks: HashMap<Digest, Chunk>,
    packs: BTreeMap<u64, Pack>,
    /// Entries that no write may name. All devices agree on this set.
    pub closed: RangeSet<u64>,
    /// Entries that are known to be deleted. No outcome depends on it, because old delete entries are collapsed.
    pub deleted: RangeSet<u64>,
    /// Entries that belong to the files according to a key that may delete.
    pub authenticated: RangeSet<u64>,
    /// The undeleted entries that hold quota in reserve.
    pub reserves: BTreeSet<u64>,
    /// Packs whose last download failed on this device.
    pub unreadable_packs: BTreeSet<u64>,
    /// Packs that an import has omitted. No snapshot has them, because an import of a better archive restores them.
    pub lost_packs: BTreeSet<u64>,
}

impl ChunkIndex {
    pub fn list_locations(&self, chunk: &Digest) -> &[ChunkLocation] {
        self.chunks.get(chunk).map_or(&[], |chunk| &chunk.locations)
    }

    /// Returns the location from which to read `chunk`.
    pub fn get_location(&self, chunk: &Digest) -> Option<ChunkLocation> {
        let locations = self.list_locations(chunk).iter().filter(|location| !self.lost_packs.contains(&location.pack));
        locations.min_by_key(|location| self.unreadable_packs.contains(&location.pack)).copied()
    }

    /// Returns a location that a write may name.
    pub fn get_reusable_location(&self, chunk: &Digest) -> Option<ChunkLocation> {
        let is_reusable = |pack| {
            !self.closed.contains(pack) && !self.unreadable_packs.contains(pack) && !self.lost_packs.contains(pack)
        };
        self.list_locations(chunk).iter().find(|location| is_reusable(&location.pack)).copied()
    }

    /// Returns true if a write may refer to `chunk` without uploading it.
    pub fn is_reusable(&self, chunk: &Digest) -> bool {
        self.get_reusable_location(chunk).is_some()
    }

    /// Returns true if `chunk` is in a pack that a version uses or has used.
    pub fn is_referenced(&self, chunk: &Digest) -> bool {
        let mut packs = self.list_locations(chunk).iter().filter_map(|location| self.packs.get(&location.pack));
        packs.any(|pack| pack.info.has_been_referenced)
    }

    /// Returns true if the entry is an indexed pack or a reserve, or is closed or deleted.
    pub fn is_known_entry(&self, sequence: u64) -> bool {
        self.packs.contains_key(&sequence)
            || self.reserves.contains(&sequence)
            || self.closed.contains(&sequence)
            || self.deleted.contains(&sequence)
    }

    /// Returns true if the pack belongs to an unfinished upload of a key that this device trusts.
    pub fn is_resumable(&self, sequence: u64) -> bool {
        self.packs.get(&sequence).is_some_and(|pack| pack.info.has_trusted_index && !pack.info.has_been_referenced)
    }

    /// Lists the pack's locations of the chunks that have several. Any writer can have added a false one.
    pub fn list_redundant_locations(&self, sequence: u64) -> Vec<(Digest, ChunkLocation)> {
        let hashes = self.packs.get(&sequence).into_iter().flat_map(|pack| &pack.chunks);
        let hashes: BTreeSet<_> = hashes.filter(|hash| self.list_locations(hash).len() > 1).collect();
        let locations = hashes.into_iter().flat_map(|hash| self.list_locations(hash).iter().map(|item| (*hash, *item)));
        locations.filter(|(_, location)| location.pack == sequence).collect()
    }

    /// Removes a `location` whose bytes do not have the hash `chunk`.
    pub fn remove_location(&mut self, chunk: &Digest, location: ChunkLocation) {
        if let Some(chunk) = self.chunks.get_mut(chunk) {
            chunk.locations.retain(|other| *other != location);
        }
    }

    pub fn is_in_use(&self, sequence: u64) -> bool {
        self.packs.get(&sequence).is_some_and(|pack| !self.get_pack_usage(sequence, pack).live_chunks.is_empty())
    }

    pub fn list_packs(&self, range: &Range<u64>) -> Vec<u64> {
        self.packs.range(range.clone()).map(|(sequence, _)| *sequence).collect()
    }

    pub fn list_pack_usage(&self) -> impl Iterator<Item = PackUsage> {
        self.packs.iter().map(|(sequence, pack)| self.get_pack_usage(*sequence, pack))
    }

    /// Lists the packs of unfinished uploads. It looks up no chunk of any other pack.
    pub fn list_uncommitted_packs(&self) -> impl Iterator<Item = PackUsage> {
        let packs = self.packs.iter().filter(|(_, pack)| !pack.info.has_been_referenced);
        let packs = packs.map(|(sequence, pack)| self.get_pack_usage(*sequence, pack));
        packs.filter(|pack| !pack.uncommitted_chunks.is_empty())
    }

    /// Returns true if all chunks of `node` are stored and add up to its size.
    pub fn has_content(&self, node: &Node) -> bool {
        let Content::File { size, chunks } = &node.content else { return true };
        let lengths = chunks.iter().map(|chunk| self.get_location(chunk).map(|location| u64::from(location.length)));
        lengths.sum::<Option<u64>>() == Some(*size)
    }

    /// Records that the providers no longer hold the entries of `range`, which is not empty.
    pub fn mark_deleted(&mut self, range: Range<u64>) {
        self.reserves.retain(|sequence| !range.contains(sequence));
        let packs: Vec<u64> = self.packs.range(range.clone()).map(|(sequence, _)| *sequence).collect();
        packs.into_iter().for_each(|sequence| self.remove_pack(sequence));
        self.deleted.insert(range);
    }

    pub(super) fn index_pack(
        &mut self,
        sequence: u64,
        chunks: &[(Digest, u32)],
        placement: Placement,
        origin: RecordOrigin,
    ) {
        if self.is_known_entry(sequence) {
            return;
        }
        let mut byte_count = 0_u64;
        for &(hash, length) in chunks {
            let Ok(offset) = byte_count.try_into() else { break };
            self.add_location(hash, ChunkLocation { pack: sequence, offset, length }, placement);
            byte_count += u64::from(length);
        }
        let info = &mut self.packs.entry(sequence).or_default().info;
        (info.byte_count, info.is_inline) = (byte_count, sequence == origin.sequence);
        info.has_trusted_index = origin.is_trusted;
    }

    pub(super) fn add_location(&mut self, hash: Digest, location: ChunkLocation, placement: Placement) {
        let chunk = self.chunks.entry(hash).or_default();
        if self.deleted.contains(&location.pack) || chunk.locations.contains(&location) {
            return;
        }
        if placement == Placement::Replace {
            chunk.locations.clear();
        }
        chunk.locations.insert(if placement == Placement::Last { chunk.locations.len() } else { 0 }, location);
        let pack = self.packs.entry(location.pack).or_default();
        pack.chunks.push(hash);
        pack.info.has_been_referenced |= chunk.reference_count > 0;
    }

    pub(super) fn restore_pack(&mut self, sequence: u64, info: PackInfo) {
        let stored = &mut self.packs.entry(sequence).or_default().info;
        if info.byte_count >= stored.byte_count {
            *stored = PackInfo { has_been_referenced: info.has_been_referenced || stored.has_been_referenced, ..info };
        }
    }

    pub(super) fn add_references(&mut self, node: &Node) {
        for hash in node.chunks() {
            let chunk = self.chunks.entry(*hash).or_default();
            chunk.reference_count += 1;
            for location in &chunk.locations {
                self.packs.entry(location.pack).or_default().info.has_been_referenced = true;
            }
        }
    }

    pub(super) fn remove_references(&mut self, node: &Node) {
        for hash in node.chunks() {
            self.chunks.get_mut(hash).expect("a referenced chunk stays in the index").reference_count -= 1;
        }
    }

    /// Requires a `range` that is not empty.
    pub(super) fn close_entries(&mut self, range: Range<u64>) {
        self.reserves.retain(|sequence| !range.contains(sequence));
        self.closed.insert(range);
    }

    /// Closes a pack by the rule of version 1, which needs the history.
    pub(super) fn retire_pack(&mut self, sequence: u64) {
        if !self.is_in_use(sequence) {
            self.remove_pack(sequence);
            self.close_entries(sequence..sequence + 1);
        }
    }

    fn remove_pack(&mut self, sequence: u64) {
        for hash in self.packs.remove(&sequence).unwrap_or_default().chunks {
            let Some(chunk) = self.chunks.get_mut(&hash) else { continue };
            chunk.locations.retain(|location| location.pack != sequence);
            if chunk.locations.is_empty() && chunk.reference_count == 0 {
                self.chunks.remove(&hash);
            }
        }
    }

    fn get_pack_usage(&self, sequence: u64, pack: &Pack) -> PackUsage {
        let mut usage =
            PackUsage { sequence, info: pack.info, live_chunks: Vec::new(), uncommitted_chunks: Vec::new() };
        for (hash, chunk) in pack.chunks.iter().filter_map(|hash| self.chunks.get_key_value(hash)) {
            let Some(location) = chunk.locations.iter().find(|location| location.pack == sequence) else { continue };
            usage.live_chunks.extend((chunk.reference_count > 0).then_some((*hash, *location)));
            usage.uncommitted_chunks.extend((!pack.info.has_been_referenced).then_some((*hash, *location)));
        }
        usage
    }
}
