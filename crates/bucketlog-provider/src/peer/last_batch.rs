//! The latest batch signature that a peer has sent. It is shown to the peer in each handshake, to reveal a rollback.

use bucketlog_proof::{BatchPosition, ProviderId, SignedBatch, Statement, StatementSignature};
use bucketlog_protocol::Message;

/// The signature is not verified here. The peer verifies it, so a false one only hides the peer's own rollback.
pub(crate) struct LastBatch {
    batch: Option<SignedBatch>,
    is_saved: bool,
}

impl LastBatch {
    pub fn new(batch: Option<SignedBatch>) -> Self {
        Self { batch, is_saved: true }
    }

    pub fn get_batch(&self) -> Option<SignedBatch> {
        self.batch
    }

    /// Returns the batch if it has changed since the previous call.
    pub fn take_unsaved(&mut self) -> Option<SignedBatch> {
        self.batch.filter(|_| !std::mem::replace(&mut self.is_saved, true))
    }

    /// Keeps the batch of `message` if `sender` signed it at a later position.
    pub fn observe_message(&mut self, sender: &ProviderId, message: &Message) {
        let Some(signature) = get_signature(message).filter(|signature| signature.signer == *sender) else { return };
        let get_order = |position: &BatchPosition| (position.incarnation, position.journal_sequence);
        if self.batch.is_none_or(|batch| get_order(&batch.position) < get_order(&signature.position))
            && let Some(Ok(batch)) = build_statement(message).map(|statement| signature.to_signed_batch(&statement))
        {
            *self = Self { batch: Some(batch), is_saved: false };
        }
    }
}

/// Returns the signature of the statement that `build_statement` returns.
fn get_signature(message: &Message) -> Option<&StatementSignature> {
    match message {
        Message::Propose(offer) => Some(&offer.support.signature),
        Message::Support { support, .. } => Some(&support.signature),
        Message::Commit(commit) => Some(&commit.cosignature),
        Message::Cosign { cosignature, .. } => Some(cosignature),
        _ => None,
    }
}

fn build_statement(message: &Message) -> Option<Statement> {
    match message {
        Message::Propose(offer) => Some(offer.support.kind.to_statement(offer.proposal.to_value())),
        Message::Support { value, support, .. } => Some(support.kind.to_statement(*value)),
        Message::Commit(commit) => Some(Statement::Checkpoint(commit.checkpoint)),
        Message::Cosign { checkpoint, .. } => Some(Statement::Checkpoint(*checkpoint)),
        _ => None,
    }
}
