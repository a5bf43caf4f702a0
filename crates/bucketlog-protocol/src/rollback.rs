//! Reveals that a provider runs on an old copy of its disk.
//!
//! Each signature states the signer's journal position. Before a link comes up, the peer or the ledger shows the
//! provider the latest position that it has seen. It **confirms** the disk if the journal covers that position.

use bucketlog_proof::{BatchPosition, ProviderId, SignedBatch, Statement, StatementSignature};

use crate::Message;

/// The latest batch signature that a peer has sent.
///
/// The signature is not verified here. The peer verifies it, so a false one only hides the peer's own rollback.
pub struct LastBatch {
    batch: Option<SignedBatch>,
    /// A statement of a later batch. Hashing its path is put off until the batch is needed.
    latest: Option<(Statement, StatementSignature)>,
    is_saved: bool,
}

impl LastBatch {
    pub fn new(batch: Option<SignedBatch>) -> Self {
        Self { batch, latest: None, is_saved: true }
    }

    pub fn get_batch(&mut self) -> Option<SignedBatch> {
        let latest = self.latest.take().and_then(|(statement, signature)| signature.to_signed_batch(&statement).ok());
        self.batch = latest.or(self.batch);
        self.batch
    }

    /// Returns the batch if it has changed since the previous call.
    pub fn take_unsaved(&mut self) -> Option<SignedBatch> {
        self.get_batch().filter(|_| !std::mem::replace(&mut self.is_saved, true))
    }

    /// Keeps the batch of `message` if `sender` signed it at a later position.
    pub fn observe_message(&mut self, sender: &ProviderId, message: &Message) {
        let Some(signature) = get_signature(message).filter(|signature| signature.signer == *sender) else { return };
        let get_order = |position: &BatchPosition| (position.incarnation, position.journal_sequence);
        let known = self.latest.as_ref().map(|(_, known)| known.position).or(self.batch.map(|batch| batch.position));
        if known.is_none_or(|position| get_order(&position) < get_order(&signature.position))
            && let Some(statement) = build_statement(message)
        {
            (self.latest, self.is_saved) = (Some((statement, signature.clone())), false);
        }
    }
}

/// Returns the signature of the statement that `build_statement` returns.
fn get_signature(message: &Message) -> Option<&StatementSignature> {
    match message {
        Message::Propose(message) => Some(&message.support.signature),
        Message::Support { support, .. } => Some(&support.signature),
        Message::Commit(commit) => Some(&commit.cosignature),
        Message::Checkpoint(signed) => Some(&signed.signatures[0]),
        Message::Cosign { cosignature, .. } => Some(cosignature),
        _ => None,
    }
}

fn build_statement(message: &Message) -> Option<Statement> {
    match message {
        Message::Propose(message) => Some(message.support.kind.to_statement(message.proposal.to_value())),
        Message::Support { value, support, .. } => Some(support.kind.to_statement(*value)),
        Message::Commit(commit) => Some(Statement::Checkpoint(commit.checkpoint)),
        Message::Checkpoint(signed) => Some(Statement::Checkpoint(signed.checkpoint)),
        Message::Cosign { checkpoint, .. } => Some(Statement::Checkpoint(*checkpoint)),
        _ => None,
    }
}
