//! One proposal that a primary holds, with its entries and the statements collected for it.

use std::sync::Arc;

use bucketlog_proof::entry::build_entry_tree;
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{
    Checkpoint, Digest, InclusionPath, LogPosition, MerkleTree, Proposal, Receipt, RoundValue, SignedEntry,
    StatementSignature, Support, SupportKind,
};
use smallvec::SmallVec;

use crate::ballot::Tally;
use crate::extension::LogExtension;
use crate::send_window::TransmissionStatus;
use crate::storage::StagedId;

/// A round's entries, with their IDs and the tree over those.
pub(crate) struct EntryList {
    pub entries: Arc<[SignedEntry]>,
    /// Most rounds have one entry.
    pub ids: SmallVec<[Digest; 1]>,
    pub root: Digest,
    /// `None` for one entry, whose leaf is the root.
    tree: Option<Box<MerkleTree>>,
}

impl EntryList {
    pub fn new(entries: Arc<[SignedEntry]>) -> Self {
        let ids = entries.iter().map(|signed| signed.entry.header.id()).collect();
        Self::with_ids(entries, ids)
    }

    pub fn with_ids(entries: Arc<[SignedEntry]>, ids: SmallVec<[Digest; 1]>) -> Self {
        if let [id] = ids[..] {
            return Self { entries, ids, root: hash_leaf(&id.0), tree: None };
        }
        let tree = Box::new(build_entry_tree(ids.iter().copied()));
        Self { entries, ids, root: tree.root(), tree: Some(tree) }
    }

    fn prove_inclusion(&self, index: usize) -> InclusionPath {
        match &self.tree {
            Some(tree) => tree.prove_inclusion(index),
            None => InclusionPath { index: 0, size: 1, path: [].into() },
        }
    }

    pub fn count_blob_bytes(&self) -> usize {
        self.entries.iter().map(|signed| signed.entry.blob.len()).sum()
    }
}

/// Votes and yields for one value, indexed by primary. Each is of the highest incarnation seen.
///
/// The signatures of peers' votes for this primary's own proposal are unverified. All others are verified.
#[derive(Clone, Default)]
pub(crate) struct Supports {
    pub votes: [Option<StatementSignature>; 3],
    /// Boxed because few rounds have any.
    yields: [Option<Box<StatementSignature>>; 3],
}

impl Supports {
    pub fn insert(&mut self, index: usize, support: Support) {
        if self.get_incarnation(support.kind, index) < Some(support.signature.position.incarnation) {
            match support.kind {
                SupportKind::Vote => self.votes[index] = Some(support.signature),
                SupportKind::Yield => self.yields[index] = Some(Box::new(support.signature)),
            }
        }
    }

    /// Returns primary `index`'s latest statement.
    pub fn get_support(&self, index: usize) -> Option<Support> {
        let is_yield = self.get_incarnation(SupportKind::Yield, index) > self.get_incarnation(SupportKind::Vote, index);
        let kind = if is_yield { SupportKind::Yield } else { SupportKind::Vote };
        Some(Support { kind, signature: self.get_signature(kind, index)?.clone() })
    }

    pub fn to_tally(
        &self,
        value: Digest,
        own_index: usize,
        proposer_index: usize,
        incarnations: [u32; 3],
    ) -> Tally<Digest> {
        let votes = std::array::from_fn(|index| self.get_incarnation(SupportKind::Vote, index));
        let yields = std::array::from_fn(|index| self.get_incarnation(SupportKind::Yield, index));
        Tally { value, own_index, proposer_index, votes, yields, incarnations }
    }

    fn get_signature(&self, kind: SupportKind, index: usize) -> Option<&StatementSignature> {
        match kind {
            SupportKind::Vote => self.votes[index].as_ref(),
            SupportKind::Yield => self.yields[index].as_deref(),
        }
    }

    fn get_incarnation(&self, kind: SupportKind, index: usize) -> Option<u32> {
        self.get_signature(kind, index).map(|signature| signature.position.incarnation)
    }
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
    pub extension: LogExtension,
    /// The statement that this primary has committed to. Its signature enters `supports` once that is durable.
    pub own_kind: Option<SupportKind>,
    pub supports: Supports,
    /// The latest transmission of the entries to each primary.
    pub transmissions: [TransmissionStatus; 3],
    /// False if its receipts are sent with its checkpoint.
    pub has_early_receipts: bool,
}

impl Candidate {
    /// Creates a candidate without support that extends the log at `start`, and leaves `live_byte_count` bytes.
    ///
    /// `value` is `proposal.to_value()`, which a follower has already computed.
    pub fn new(
        (proposal, value): (Proposal, RoundValue),
        proposer_index: usize,
        sender_index: usize,
        list: EntryList,
        staged: StagedId,
        start: &LogPosition,
        live_byte_count: u64,
    ) -> Self {
        let lengths = list.entries.iter().map(|signed| signed.entry.header.blob_length);
        let extension = LogExtension::new(proposal.bucket, start, list.ids.iter().copied().zip(lengths));
        let end = &extension.end;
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
        Self {
            proposal,
            value,
            proposer_index,
            sender_index,
            list,
            staged,
            checkpoint,
            extension,
            own_kind: None,
            supports: Supports::default(),
            transmissions: Default::default(),
            has_early_receipts: false,
        }
    }

    pub fn to_tally(&self, own_index: usize, incarnations: [u32; 3]) -> Tally<Digest> {
        self.supports.to_tally(self.value.proposal, own_index, self.proposer_index, incarnations)
    }

    /// Returns the receipt for entry `entry_index`, if the proposer's vote is at hand.
    pub fn create_receipt(&self, entry_index: usize) -> Option<Receipt> {
        let signature = self.supports.votes[self.proposer_index].clone()?;
        Some(Receipt { proposal: self.proposal, signature, inclusion: self.list.prove_inclusion(entry_index) })
    }
}
