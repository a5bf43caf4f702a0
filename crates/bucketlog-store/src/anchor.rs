//! Anchors: Merkle roots over the checkpoints that were stored between two points of the journal.
//!
//! Leaves are journaled in chunks of [`CHUNK_LEAF_COUNT`]. That is a power of two, so the tree over the chunks' roots
//! equals the tree over all leaves, and a proof reads one chunk and the anchor's record.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{Canonical, Digest, InclusionPath, MerkleTree, SignedCheckpoint};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::JournalSequence;

use crate::index::{Key, Table, decode_row};
use crate::journal::Appender;
use crate::journal::frame::{Location, RecordKind};
use crate::record::{AnchorChunk, AnchorRecord};
use crate::state::GlobalState;
use crate::store::Shared;
use crate::{Store, StoredCheckpoint};

const CHUNK_LEAF_COUNT: usize = 256;
/// An anchor is sealed without a request when it reaches this many chunks.
const MAX_CHUNK_COUNT: usize = 4096;
const REMOVAL_STEP_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The root over leaves `hash_leaf(SignedCheckpoint::digest())`.
    pub root: Digest,
    pub checkpoint_count: u32,
    /// The anchor survives a crash once this sequence number is durable.
    pub sequence: JournalSequence,
}

/// A checkpoint's path to the root of its anchor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnchorProof {
    pub root: Digest,
    pub inclusion: InclusionPath,
    /// True once [`Store::confirm_anchor`] has been called for `root`.
    pub is_confirmed: bool,
}

impl Store {
    /// Seals the checkpoints that were stored since the previous anchor. Returns `None` if there are none.
    ///
    /// Each anchor stays in memory until it is confirmed, so do not call this while earlier ones cannot be posted.
    pub fn seal_anchor(&self) -> Result<Option<Anchor>, StorageError> {
        let mut state = self.shared.state.global.write();
        Ok(state.write_anchor(&mut self.shared.journal.start_append()?))
    }

    /// Lists the sealed anchors that have not been confirmed, the oldest first.
    pub fn list_unconfirmed_anchors(&self) -> Vec<Anchor> {
        self.shared.state.global.read().summary.anchors.unconfirmed.clone()
    }

    /// Records that the ledger has the anchor with `root`, and all earlier ones.
    pub fn confirm_anchor(&self, root: &Digest) -> Result<(), StorageError> {
        let mut state = self.shared.state.global.write();
        self.shared.journal.start_append()?.append_record(RecordKind::AnchorConfirmation, root);
        state.apply_anchor_confirmation(root);
        Ok(())
    }

    /// Proves that `checkpoint` is in an anchor. Returns `None` if that anchor is not sealed yet, has expired, or was lost.
    pub fn prove_anchor(&self, checkpoint: &StoredCheckpoint) -> Result<Option<AnchorProof>, StorageError> {
        match self.build_anchor_proof(checkpoint) {
            Err(StorageError::Damaged(reason)) if self.get_failure().is_none() => {
                tracing::warn!(reason, "an anchor is lost");
                Ok(None)
            }
            result => result,
        }
    }

    fn build_anchor_proof(&self, checkpoint: &StoredCheckpoint) -> Result<Option<AnchorProof>, StorageError> {
        let (journal, position) = (&self.shared.journal, checkpoint.position);
        let Some(location) = self.shared.find_anchor(position)? else { return Ok(None) };
        let anchor: AnchorRecord = journal.read_record(RecordKind::Anchor, location)?;
        let chunk_index = anchor.chunks.partition_point(|chunk| chunk.location.position < position);
        let leaves = match anchor.chunks.get(chunk_index) {
            Some(chunk) => journal.read_record(RecordKind::AnchorChunk, chunk.location)?,
            None => anchor.last_leaves.clone(),
        };
        let leaf = hash_checkpoint(&checkpoint.signed);
        let Some(leaf_index) = leaves.iter().position(|other| *other == leaf) else { return Ok(None) };
        let mut path = MerkleTree::new(leaves).prove_inclusion(leaf_index).path.to_vec();
        path.extend_from_slice(
            &build_chunk_tree(&anchor.chunks, &anchor.last_leaves).prove_inclusion(chunk_index).path,
        );
        let index = (chunk_index * CHUNK_LEAF_COUNT + leaf_index) as u32;
        let inclusion = InclusionPath { index, size: count_leaves(&anchor), path: path.into() };
        let is_confirmed = self.list_unconfirmed_anchors().iter().all(|other| other.root != anchor.root);
        Ok(Some(AnchorProof { root: anchor.root, inclusion, is_confirmed }))
    }
}

impl Shared {
    /// Removes some of the anchors that are older than `dispute_retention`, and returns false if there were none. Only
    /// the holder of the compaction lock calls it.
    pub fn remove_expired_anchors(&self) -> Result<bool, StorageError> {
        let (keys, mut locations) = {
            let state = self.state.global.read();
            let anchors = &state.summary.anchors;
            let end = anchors.unconfirmed.first().map_or(u64::MAX, |_| anchors.confirmed_end);
            let end = end.min(state.summary.get_expired_position());
            if end <= anchors.removed_end {
                return Ok(false);
            }
            let keys = Key::for_anchor(anchors.removed_end)..=Key::for_anchor(end - 1);
            let rows = state.memtables.list_rows(Table::Anchors as usize).filter(|row| keys.contains(&row.0));
            let locations = rows.map(|(_, value)| decode_row(value)).collect::<Result<Vec<Location>, _>>()?;
            (keys, locations)
        };
        for row in self.tree.list_rows(&keys).take(REMOVAL_STEP_COUNT) {
            locations
                .push(row.and_then(|(_, value)| decode_row(&value)).map_err(|error| self.handle_index_error(error))?);
        }
        locations.sort_unstable_by_key(|location| location.position);
        locations.dedup();
        for &location in locations.iter().take(REMOVAL_STEP_COUNT) {
            let record = self.journal.read_record::<AnchorRecord>(RecordKind::Anchor, location);
            let state = &mut *self.state.global.write();
            for part in record.iter().flat_map(|record| &record.chunks).map(|chunk| chunk.location).chain([location]) {
                state.summary.usage.release_bytes(&self.journal.segments, part.position, part.length);
            }
            state.memtables.active.delete_row(Key::for_anchor(location.position));
            state.summary.anchors.removed_end = location.get_end();
        }
        Ok(!locations.is_empty())
    }

    /// Returns the location of the first anchor after `position`.
    pub fn find_anchor(&self, position: u64) -> Result<Option<Location>, StorageError> {
        if position < self.state.global.read().summary.anchors.removed_end {
            return Ok(None);
        }
        let later_anchors = Key::for_anchor(position)..=Key::for_anchor(u64::MAX);
        let unflushed_row = self.state.global.read().memtables.find_first_location(&later_anchors)?;
        match self.tree.find_first_row(&later_anchors, position) {
            // The anchor has expired during this call.
            Ok(Some((_, value))) if value.is_empty() => Ok(None),
            flushed_row => self.select_first_location(flushed_row, unflushed_row),
        }
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchorState {
    /// The position of the latest anchor.
    pub last_position: u64,
    /// The leaves since the last chunk.
    open_leaves: Vec<Digest>,
    /// The chunks since the last anchor.
    open_chunks: Vec<AnchorChunk>,
    unconfirmed: Vec<Anchor>,
    /// The end of the latest confirmed anchor.
    confirmed_end: u64,
    /// The anchors before this position have expired and have no rows.
    pub removed_end: u64,
}

impl GlobalState {
    pub fn add_anchor_leaf(&mut self, leaf: Digest) {
        let leaves = &mut self.summary.anchors.open_leaves;
        // Replay meets this many in a row only if their anchors have expired.
        if leaves.len() == 2 * CHUNK_LEAF_COUNT {
            leaves.drain(..CHUNK_LEAF_COUNT);
        }
        leaves.push(leaf);
    }

    /// Journals the open leaves if they fill a chunk.
    pub fn write_full_chunk(&mut self, appender: &mut Appender<'_>) {
        let leaves = &mut self.summary.anchors.open_leaves;
        if leaves.len() < CHUNK_LEAF_COUNT {
            return;
        }
        // There are more only after a chunk's record was lost.
        let leaves = leaves.split_off(leaves.len() - CHUNK_LEAF_COUNT);
        let location = appender.append_record(RecordKind::AnchorChunk, &leaves);
        self.apply_anchor_chunk(leaves, location);
        if self.summary.anchors.open_chunks.len() >= MAX_CHUNK_COUNT {
            self.write_anchor(appender);
        }
    }

    pub fn apply_anchor_chunk(&mut self, leaves: Vec<Digest>, location: Location) {
        self.summary.anchors.open_leaves.clear();
        self.summary.anchors.open_chunks.push(AnchorChunk { root: MerkleTree::new(leaves).root(), location });
    }

    pub fn apply_anchor(&mut self, record: &AnchorRecord, location: Location) -> Anchor {
        let anchor = Anchor { root: record.root, checkpoint_count: count_leaves(record), sequence: location.get_end() };
        self.memtables.active.insert_row(Key::for_anchor(location.position), &location);
        let anchors = &mut self.summary.anchors;
        anchors.open_leaves.clear();
        anchors.open_chunks.clear();
        anchors.last_position = location.position;
        anchors.unconfirmed.push(anchor);
        anchor
    }

    pub fn apply_anchor_confirmation(&mut self, root: &Digest) {
        let AnchorState { unconfirmed, confirmed_end, .. } = &mut self.summary.anchors;
        // Compaction may have removed the confirmations of earlier anchors before those anchors.
        if let Some(index) = unconfirmed.iter().position(|anchor| anchor.root == *root) {
            *confirmed_end = unconfirmed[index].sequence;
            unconfirmed.drain(..=index);
        }
    }

    fn write_anchor(&mut self, appender: &mut Appender<'_>) -> Option<Anchor> {
        let anchors = &mut self.summary.anchors;
        let (chunks, last_leaves) = (mem::take(&mut anchors.open_chunks), mem::take(&mut anchors.open_leaves));
        if chunks.is_empty() && last_leaves.is_empty() {
            return None;
        }
        let record = AnchorRecord { root: build_chunk_tree(&chunks, &last_leaves).root(), chunks, last_leaves };
        Some(self.apply_anchor(&record, appender.append_record(RecordKind::Anchor, &record)))
    }
}

/// Returns the checkpoint's leaf in an anchor.
pub(crate) fn hash_checkpoint(checkpoint: &SignedCheckpoint) -> Digest {
    hash_leaf(&checkpoint.digest().0)
}

fn build_chunk_tree(chunks: &[AnchorChunk], last_leaves: &[Digest]) -> MerkleTree {
    let last_root = (!last_leaves.is_empty()).then(|| MerkleTree::new(last_leaves.to_vec()).root());
    MerkleTree::new(chunks.iter().map(|chunk| chunk.root).chain(last_root).collect())
}

fn count_leaves(record: &AnchorRecord) -> u32 {
    (record.chunks.len() * CHUNK_LEAF_COUNT + record.last_leaves.len()) as u32
}
