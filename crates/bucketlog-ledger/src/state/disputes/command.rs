//! Dispute transactions whose signatures and proofs have been verified and removed.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::dispute::{
    Dispute, DisputeAnswer, DisputeOperation, DisputedEntry, Finding, MAX_DISPUTES_PER_TRANSACTION,
    NonInclusionStatement,
};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::equivocation::Equivocation;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::{CachingVerifier, Digest, NetworkId, Primaries, ProviderId, PublicKey, Receipt, VerifyError};

/// An item that failed verification holds the reason, so that the state machine can charge its sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DisputeCommand {
    Open(Vec<Request<DisputedEntry>>),
    Answer {
        sender: ProviderId,
        answers: Vec<Result<VerifiedAnswer, String>>,
    },
    ReportEquivocation(Request<Box<Equivocation>>),
    Testify {
        sender: ProviderId,
        testimonies: Vec<NonInclusionStatement>,
    },
    /// Replaces `Open`, and lets the ledger give anyone the evidence file of a verdict.
    OpenWithReceipts(Vec<(Request<DisputedEntry>, Receipt)>),
}

/// An item that costs its sender a fee if it is refused.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Request<T> {
    pub sender: PublicKey,
    /// The hash of the sender and the item. Anyone can resend a transaction, so each ID takes effect once.
    pub id: Digest,
    pub item: Result<T, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VerifiedAnswer {
    pub case: Digest,
    /// The epoch of the answer's checkpoint.
    pub epoch: u32,
    pub signers: [ProviderId; 2],
    pub finding: Finding,
}

impl DisputeCommand {
    pub(crate) fn verify(
        sender: PublicKey,
        operation: &DisputeOperation,
        network: &NetworkId,
        verifier: &CachingVerifier,
    ) -> Result<Self, VerifyError> {
        Ok(match operation {
            DisputeOperation::Open(disputes) => {
                check_limit("dispute count", disputes.len(), MAX_DISPUTES_PER_TRANSACTION)?;
                let verify = |dispute: &Dispute| {
                    (Request::new(sender, dispute, verify_dispute(dispute, network, verifier)), dispute.receipt.clone())
                };
                Self::OpenWithReceipts(disputes.iter().map(verify).collect())
            }
            DisputeOperation::Answer(answers) => {
                check_limit("answer count", answers.len(), MAX_DISPUTES_PER_TRANSACTION)?;
                let verify = |answer| verify_answer(answer, network, verifier).map_err(|error| error.to_string());
                Self::Answer { sender, answers: answers.iter().map(verify).collect() }
            }
            DisputeOperation::Testify(testimonies) => {
                check_limit("testimony count", testimonies.len(), MAX_DISPUTES_PER_TRANSACTION)?;
                Self::Testify { sender, testimonies: testimonies.clone() }
            }
            DisputeOperation::ReportEquivocation(statements) => {
                let verified = statements.verify(network, verifier).map(|()| statements.clone());
                Self::ReportEquivocation(Request::new(sender, statements, verified))
            }
        })
    }
}

impl<T> Request<T> {
    fn new(sender: PublicKey, signed_item: &impl BorshSerialize, item: Result<T, VerifyError>) -> Self {
        let id = hash_tagged("bucketlog/dispute-request/1", &(sender, signed_item));
        Self { sender, id, item: item.map_err(|error| error.to_string()) }
    }
}

/// The state machine checks that the proposer is a primary.
fn verify_dispute(
    dispute: &Dispute,
    network: &NetworkId,
    verifier: &CachingVerifier,
) -> Result<DisputedEntry, VerifyError> {
    // A primary could make the receipt of its own collapse entry lapse by saving another one first.
    let is_collapse_entry = dispute.entry.kind == bucketlog_proof::EntryKind::Collapse;
    bucketlog_proof::error::check_field("is_collapse_entry", false, is_collapse_entry)?;
    let proposer = Primaries([dispute.receipt.proposal.proposer; 3]);
    dispute.receipt.verify(&dispute.entry, network, &proposer, verifier).map(|()| dispute.to_disputed_entry())
}

fn verify_answer(
    answer: &DisputeAnswer,
    network: &NetworkId,
    verifier: &CachingVerifier,
) -> Result<VerifiedAnswer, VerifyError> {
    let finding = answer.verify(network, verifier)?;
    let epoch = answer.checkpoint.checkpoint.epoch;
    Ok(VerifiedAnswer { case: answer.promise.id(), epoch, signers: answer.list_signers(), finding })
}
