//! Finds out how many entries are known to be saved, whether or not a copy returns them.

use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{Checkpoint, Digest, MigrationRecord, Proposal, Record, RoundValue};

use super::Copies;
use crate::Error;

/// The latest evidence of saved rounds.
pub(super) struct SavedRounds {
    pub checkpoint: Checkpoint,
    /// The size of a partial archive that is longer than every copy.
    pub archived_size: u64,
    decision: Option<RoundValue>,
    /// True if `decision` is known to be that of a seal, which has no entries.
    is_seal_decided: bool,
}

impl SavedRounds {
    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.checkpoint = std::cmp::max_by_key(checkpoint, self.checkpoint, |checkpoint| checkpoint.round);
    }

    /// `proposal` needs no verification, because the decision has its digest.
    pub fn check_for_decided_seal(&mut self, proposal: &Proposal) {
        self.is_seal_decided |= proposal.is_seal() && self.is_decided(proposal) == Some(true);
    }

    /// Returns a lower bound on the size of the log. A decided round counts as an entry unless a copy shows it to be a seal.
    pub fn get_min_size(&self) -> u64 {
        // Only an epoch's first and last round can be empty, and `checkpoint` is not before the first.
        let last_round = self.decision.map_or(0, |decision| decision.round.saturating_sub(self.is_seal_decided.into()));
        self.checkpoint.size.saturating_add(last_round.saturating_sub(self.checkpoint.round)).max(self.archived_size)
    }

    /// Returns whether `proposal`, which gives the log `root`, has won its round, or `None` if that is unknown.
    pub fn is_winner(&self, proposal: &Proposal, root: &Digest) -> Option<bool> {
        if self.checkpoint.root == *root || self.checkpoint.round == proposal.round {
            return Some(self.checkpoint.root == *root);
        }
        self.is_decided(proposal)
    }

    /// Returns whether the ledger has decided on `proposal`, or `None` if its latest decision is of another round.
    pub fn is_decided(&self, proposal: &Proposal) -> Option<bool> {
        self.decision
            .filter(|decision| decision.round == proposal.round)
            .map(|decision| decision == proposal.to_value())
    }
}

impl Copies {
    /// Combines the client's and the copies' checkpoints, and the ledger's activation, posted checkpoint and decision.
    pub(super) async fn find_saved_rounds(&self) -> Result<SavedRounds, Error> {
        let head = Checkpoint::initial(self.bucket.id());
        let mut saved = SavedRounds { checkpoint: head, archived_size: 0, decision: None, is_seal_decided: false };
        saved.add_checkpoint(self.bucket.get_known_checkpoint());
        self.heads.iter().for_each(|(_, head)| saved.add_checkpoint(head.checkpoint));
        let (Some(entry), ledger) = (self.ledger_entry, self.bucket.client.ledger()) else { return Ok(saved) };
        saved.decision = entry.decision;
        if entry.record.epoch > saved.checkpoint.epoch
            && let Some(proof) = ledger.prove_record(entry.record_index + 1).await?
            && let Record::Migration(MigrationRecord::Activated { first_checkpoint, .. }) = proof.record
        {
            saved.add_checkpoint(first_checkpoint.checkpoint);
        }
        let answer = ledger.query_market(&MarketQuery::PostedCheckpoint(head.bucket)).await?;
        if let MarketAnswer::PostedCheckpoint(Some(checkpoint)) = answer {
            saved.add_checkpoint(checkpoint);
        }
        Ok(saved)
    }
}
