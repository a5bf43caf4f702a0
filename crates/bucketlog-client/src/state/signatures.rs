//! The signatures with which later ones are compared to detect an equivocation.

use bucketlog_proof::equivocation::{ConflictingVotes, Equivocation};
use bucketlog_proof::{Receipt, RoundValue, SignedCheckpoint, StatementSignature};

/// The latest verified signatures for one bucket, with which later ones are compared.
#[derive(Default)]
pub(crate) struct LatestSignatures {
    vote: Option<(RoundValue, StatementSignature)>,
    pub checkpoint: Option<SignedCheckpoint>,
}

impl LatestSignatures {
    pub fn new(checkpoint: Option<SignedCheckpoint>) -> Self {
        Self { vote: None, checkpoint }
    }

    pub fn record_receipt(&mut self, receipt: &Receipt) -> Option<Equivocation> {
        let (value, signature) = (receipt.proposal.to_value(), &receipt.signature);
        let (known_value, known_signature) = self.vote.replace((value, signature.clone()))?;
        let is_same_signer = known_signature.signer == signature.signer;
        let votes = ConflictingVotes { values: [known_value, value], signatures: [known_signature, signature.clone()] };
        (is_same_signer && votes.check_conflict().is_ok()).then_some(Equivocation::Votes(votes))
    }
}
