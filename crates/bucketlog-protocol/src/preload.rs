//! Finds the signatures that an input will need, so that a shard can verify them in batches.

use bucketlog_proof::{NetworkId, SignedCheckpoint, SignedDigest, SignedEntry, Statement, StatementSignature};

use crate::Message;
use crate::message::RelayedVote;

/// Collects signature checks. Malformed ones are left out, and fail when their handler verifies them.
pub(crate) struct SignatureCollector<'a> {
    pub network: NetworkId,
    pub signatures: &'a mut Vec<SignedDigest>,
}

impl SignatureCollector<'_> {
    pub fn add_message(&mut self, message: &Message) {
        match message {
            Message::Propose(offer) => {
                self.add_statement(
                    offer.support.kind.to_statement(offer.proposal.to_value()),
                    &offer.support.signature,
                );
                self.add_entries(&offer.entries);
            }

            Message::Commit(commit) => {
                self.add_statement(Statement::Checkpoint(commit.checkpoint), &commit.cosignature);
                if let RelayedVote::Signed(vote) = &commit.vote {
                    self.add_statement(Statement::Vote(commit.value), vote);
                }
            }
            Message::Cosign { checkpoint, cosignature, .. } => {
                self.add_statement(Statement::Checkpoint(*checkpoint), cosignature);
            }
            Message::Checkpoint(signed) => self.add_checkpoint(signed),
            Message::Forward { entries, .. } => self.add_entries(entries),
            Message::Report(report) => report.checkpoint.iter().for_each(|signed| self.add_checkpoint(signed)),
            // A proposer does not verify its votes unless it passes them on.
            Message::Support { .. } => {}
            Message::Recover { .. }
            | Message::Request(_)
            | Message::Ready { .. }
            | Message::Reserve { .. }
            | Message::Grant { .. } => {}
        }
    }

    pub fn add_entries(&mut self, entries: &[SignedEntry]) {
        let entries = entries.iter().take(bucketlog_proof::limits::MAX_ROUND_ENTRIES);
        self.signatures.extend(entries.filter_map(|entry| entry.to_signed_digest(&self.network).ok()));
    }

    fn add_checkpoint(&mut self, signed: &SignedCheckpoint) {
        for signature in &signed.signatures {
            self.add_statement(Statement::Checkpoint(signed.checkpoint), signature);
        }
    }

    fn add_statement(&mut self, statement: Statement, signature: &StatementSignature) {
        self.signatures.extend(signature.to_signed_digest(&statement, &self.network).ok());
    }
}
