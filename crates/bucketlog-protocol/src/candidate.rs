//! One proposal that a primary holds, with its entries and the statements collected for it.

use std::sync::Arc;

use bucketlog_proof::entry::build_entry_tree;
use bucketlog_proof::{
    BucketId, Checkpoint, Digest, LogPosition, MerkleTree, NodeId, Proposal, Receipt, RoundValue, SignedEntry,
    StatementSignature, Support, SupportKind,
};

use crate::ballot::Tally;
use crate::storage::StagedId;

/// A round's entries, with their IDs and the tree over those.
pub(crate) struct EntryList {
    pub entries: Arc<[SignedEntry]>,
    pub ids: Vec<Digest>,
    pub tree: MerkleTree,
}

impl EntryList {
    pub fn new(entries: Arc<[SignedEntry]>) -> Self {
        let ids: Vec<Digest> = entries.iter().map(|signed| signed.entry.header.id()).collect();
        Self { tree: build_entry_tree(ids.iter().copied()), entries, ids }
    }

    pub fn count_blob_bytes(&self) -> usize {
        self.entries.iter().map(|signed| signed.entry.blob.len()).sum()
    }

    /// Returns the end of the log after appending the entries at `start`.
    pub fn extend_log(
        &self,
        bucket: BucketId,
        start: &LogPosition,
        mut visit_node: impl FnMut(NodeId, Digest),
    ) -> LogPosition {
        let mut end = start.clone();
        for (signed, id) in self.entries.iter().zip(&self.ids) {
            end.append_entry(bucket, *id, signed.entry.header.blob_length, &mut visit_node);
        }
        end
    }
}

/// Votes and yields for one value, indexed by primary. Each is of the highest incarnation seen.
///
/// The signatures of peers' votes for this primary's own proposal are unverified. All others are verified.
#[derive(Clone, Default)]
pub(crate) struct Supports {
    pub votes: [Option<StatementSignature>; 3],
    yields: [Option<StatementSignature>; 3],
}

impl Supports {
    pub fn insert(&mut self, index: usize, support: Support) {
        let slot = match support.kind {
            SupportKind::Vote => &mut self.votes[index],
            SupportKind::Yield => &mut self.yields[index],
        };
        if get_incarnation(slot) < Some(support.signature.position.incarnation) {
            *slot = Some(support.signature);
        }
    }

    /// Returns primary `index`'s latest statement.
    pub fn get_support(&self, index: usize) -> Option<Support> {
        let (kind, signature) = if get_incarnation(&self.yields[index]) > get_incarnation(&self.votes[index]) {
            (SupportKind::Yield, &self.yields[index])
        } else {
            (SupportKind::Vote, &self.votes[index])
        };
        Some(Support { kind, signature: signature.clone()? })
    }

    pub fn to_tally(
        &self,
        value: Digest,
        own_index: usize,
        proposer_index: usize,
        incarnations: [u32; 3],
    ) -> Tally<Digest> {
        let votes = self.votes.each_ref().map(get_incarnation);
        Tally {
            value,
            own_index,
            proposer_index,
            votes,
            yields: self.yields.each_ref().map(get_incarnation),
            incarnations,
        }
    }
}

fn get_incarnation(signature: &Option<StatementSignature>) -> Option<u32> {
    signature.as_ref().map(|signature| signature.position.incarnation)
}

pub(crate) struct Candidate {
    pub proposal: Proposal,
    pub value: RoundValue,
    pub proposer_index: usize,
    /// The primary that supplied the candidate.
    pub sender_index: usize,
    pub list: EntryList,
    pub staged: StagedId,
    /// The checkpoint that results if this candidate is decided.
    pub checkpoint: Checkpoint,
    /// The statement that this primary has committed to. Its signature enters `supports` once that is durable.
    pub own_kind: Option<SupportKind>,
    pub supports: Supports,
}

impl Candidate {
    /// Creates a candidate without support that extends the log at `start`, and leaves `live_byte_count` bytes.
    pub fn new(
        proposal: Proposal,
        proposer_index: usize,
        sender_index: usize,
        list: EntryList,
        staged: StagedId,
        start: &LogPosition,
        live_byte_count: u64,
    ) -> Self {
        let end = list.extend_log(proposal.bucket, start, |_, _| ());
        let checkpoint = Checkpoint {
            bucket: proposal.bucket,
            epoch: proposal.epoch,
            round: proposal.round,
            size: end.frontier.size(),
            byte_count: end.byte_count,
            live_byte_count,
            root: end.frontier.root(),
            is_sealed: proposal.is_seal(),
        };
        let (value, supports) = (proposal.to_value(), Supports::default());
        Self { proposal, value, proposer_index, sender_index, list, staged, checkpoint, own_kind: None, supports }
    }

    pub fn to_tally(&self, own_index: usize, incarnations: [u32; 3]) -> Tally<Digest> {
        self.supports.to_tally(self.value.proposal, own_index, self.proposer_index, incarnations)
    }

    /// Returns the receipt for entry `entry_index`, if the proposer's vote is at hand.
    pub fn create_receipt(&self, entry_index: usize) -> Option<Receipt> {
        let signature = self.supports.votes[self.proposer_index].clone()?;
        Some(Receipt { proposal: self.proposal, signature, inclusion: self.list.tree.prove_inclusion(entry_index) })
    }
}
