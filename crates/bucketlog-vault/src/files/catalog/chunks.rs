//! Where each chunk is stored, and which packs may be deleted.
//!
//! A pack is deleted only after a record has *retired* it. Replay ignores the retirement of a pack that is in use, and
//! rejects a later write that needs a retired pack. The log's order therefore settles every race between the two.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bucketlog_proof::Digest;

use crate::files::record::{Content, Node};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::files) struct ChunkLocation {
    /// The pack's sequence number.
    pub pack: u64,
    pub offset: u32,
    pub length: u32,
}

#[derive(Default)]
struct Chunk {
    /// `None` if an application deleted the pack without retiring it.
    location: Option<ChunkLocation>,
    reference_count: u64,
}

#[derive(Default)]
struct Pack {
    chunks: Vec<Digest>,
    byte_count: u64,
    has_been_referenced: bool,
}

pub(in crate::files) struct PackUsage {
    pub sequence: u64,
    /// The length of all chunks, before compression.
    pub byte_count: u64,
    /// The chunks that versions read from this pack.
    pub live_chunks: Vec<(Digest, ChunkLocation)>,
    /// True if the pack belongs to an upload that is running or was interrupted.
    pub is_uncommitted: bool,
}

#[derive(Default)]
pub(in crate::files) struct ChunkIndex {
    chunks: HashMap<Digest, Chunk>,
    packs: BTreeMap<u64, Pack>,
    /// Retired or deleted entries, which can never be indexed again.
    released: BTreeSet<u64>,
    awaiting_deletion: BTreeSet<u64>,
    /// The undeleted entries that hold quota in reserve.
    pub reserves: BTreeSet<u64>,
}

impl ChunkIndex {
    pub fn get_location(&self, chunk: &Digest) -> Option<ChunkLocation> {
        self.chunks.get(chunk)?.location
    }

    /// Returns true if a write may refer to `chunk` without uploading it.
    pub fn is_reusable(&self, chunk: &Digest) -> bool {
        self.get_location(chunk).is_some()
    }

    /// Returns true if the entry is an indexed pack, or is retired or deleted.
    pub fn is_known_entry(&self, sequence: u64) -> bool {
        self.packs.contains_key(&sequence) || self.is_released(sequence)
    }

    pub fn is_released(&self, sequence: u64) -> bool {
        self.released.contains(&sequence)
    }

    /// Lists the packs that are retired but not yet deleted.
    pub fn list_retired_packs(&self) -> Vec<u64> {
        self.awaiting_deletion.iter().copied().collect()
    }

    pub fn list_pack_usage(&self) -> impl Iterator<Item = PackUsage> {
        self.packs.iter().map(|(sequence, pack)| self.get_pack_usage(*sequence, pack))
    }

    /// Returns true if all chunks of `node` are stored and add up to its size.
    pub fn has_content(&self, node: &Node) -> bool {
        let Content::File { size, chunks } = &node.content else { return true };
        let lengths = chunks.iter().map(|chunk| self.get_location(chunk).map(|location| u64::from(location.length)));
        lengths.sum::<Option<u64>>() == Some(*size)
    }

    pub fn index_pack(&mut self, sequence: u64, chunks: &[(Digest, u32)]) {
        if self.is_known_entry(sequence) {
            return;
        }
        let mut pack = Pack::default();
        for &(hash, length) in chunks {
            let Ok(offset) = pack.byte_count.try_into() else { break };
            let chunk = self.chunks.entry(hash).or_default();
            chunk.location = Some(ChunkLocation { pack: sequence, offset, length });
            pack.has_been_referenced |= chunk.reference_count > 0;
            pack.byte_count += u64::from(length);
            pack.chunks.push(hash);
        }
        self.packs.insert(sequence, pack);
    }

    pub fn add_references(&mut self, node: &Node) {
        for hash in node.chunks() {
            let chunk = self.chunks.entry(*hash).or_default();
            chunk.reference_count += 1;
            if let Some(pack) = chunk.location.and_then(|location| self.packs.get_mut(&location.pack)) {
                pack.has_been_referenced = true;
            }
        }
    }

    pub fn remove_references(&mut self, node: &Node) {
        for hash in node.chunks() {
            self.chunks.get_mut(hash).expect("a referenced chunk stays in the index").reference_count -= 1;
        }
    }

    pub fn retire_pack(&mut self, sequence: u64) {
        let is_in_use = |pack| !self.get_pack_usage(sequence, pack).live_chunks.is_empty();
        if !self.is_released(sequence) && !self.packs.get(&sequence).is_some_and(is_in_use) {
            self.release_entry(sequence);
            self.awaiting_deletion.insert(sequence);
        }
    }

    /// Records that the providers no longer hold the entry, or soon will not.
    pub fn release_entry(&mut self, sequence: u64) {
        self.released.insert(sequence);
        self.awaiting_deletion.remove(&sequence);
        self.reserves.remove(&sequence);
        for hash in self.packs.remove(&sequence).unwrap_or_default().chunks {
            let Some(chunk) = self.chunks.get_mut(&hash) else { continue };
            chunk.location.take_if(|location| location.pack == sequence);
            if chunk.location.is_none() && chunk.reference_count == 0 {
                self.chunks.remove(&hash);
            }
        }
    }

    fn get_pack_usage(&self, sequence: u64, pack: &Pack) -> PackUsage {
        let mut usage =
            PackUsage { sequence, byte_count: pack.byte_count, live_chunks: Vec::new(), is_uncommitted: false };
        for hash in &pack.chunks {
            let Some(&Chunk { location: Some(location), reference_count }) = self.chunks.get(hash) else { continue };
            if location.pack == sequence {
                usage.is_uncommitted = !pack.has_been_referenced;
                usage.live_chunks.extend((reference_count > 0).then_some((*hash, location)));
            }
        }
        usage
    }
}
