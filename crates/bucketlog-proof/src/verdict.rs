//! The ledger's findings against providers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::audit::ChallengeFailure;
use crate::equivocation::Equivocation;
use crate::market::Cause;
use crate::{Credits, Digest, ProviderId};

/// The ledger's finding that a provider broke a promise, and what that cost the provider.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Verdict {
    /// The ID of the dispute, challenge or report that this verdict closes.
    pub case: Digest,
    pub provider: ProviderId,
    pub fault: Fault,
    /// The credits that the provider paid.
    pub amount: Credits,
    pub sanction: Sanction,
}

impl Verdict {
    /// Returns false if the verdict only records a broken promise, for which the provider may not be to blame.
    pub fn is_penalty(&self) -> bool {
        self.amount > Credits::ZERO || self.sanction != Sanction::None
    }

    /// Returns the cause under which the provider's track record lists the verdict, or `None` if it counts against
    /// nobody.
    pub fn get_cause(&self) -> Option<Cause> {
        Some(match &self.fault {
            Fault::LapsedReceipt(lapse) => match lapse.exemption {
                Some(Exemption::LostProof) => return None,
                _ if lapse.is_saved_late => Cause::LateSave,
                None | Some(Exemption::FewWitnesses) => Cause::WithheldEntry,
                Some(_) => Cause::LapsedReceipt,
            },
            Fault::Equivocation(_) => Cause::Equivocation,
            Fault::FailedChallenge(failed) => match failed.failure {
                ChallengeFailure::Unanswered => Cause::Unanswered,
                ChallengeFailure::DeclaredLoss => Cause::DeclaredLoss,
                ChallengeFailure::Offline => Cause::Offline,
                ChallengeFailure::DiskLoss => Cause::DiskLoss,
                ChallengeFailure::Uncommitted => Cause::Uncommitted,
                ChallengeFailure::Interrupted => Cause::Interrupted,
            },
        })
    }
}

/// The encoding is part of the ledger's history, so variants are only ever appended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    LapsedReceipt(LapsedReceipt),
    Equivocation(Box<Equivocation>),
    FailedChallenge(Box<crate::audit::FailedChallenge>),
}

/// Nobody answered a dispute with a checkpoint that was anchored in time, or with proof that the entry was invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LapsedReceipt {
    /// The ledger time from which the receipt's deadline was counted.
    pub start_time_ms: u64,
    /// True if an answer showed the entry in the log, but with no anchor before the deadline.
    pub is_saved_late: bool,
    /// Why the lapse does not show that the provider is to blame, if it does not.
    pub exemption: Option<Exemption>,
}

/// Why an honest, reachable provider may have missed a receipt's deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exemption {
    LedgerOutage,
    /// The receipt's epoch was sealed.
    Migration,
    /// Another primary of the bucket was offline.
    PeerOffline,
    /// The provider declared the loss of its disk.
    DiskLoss,
    /// The other primaries did not both testify that the entry was withheld from them.
    Uncorroborated,
    /// They did, but too few other operators have found fault with the provider to rule out their collusion.
    FewWitnesses,
    /// The receipt may have been cancelled, or honored before a disk loss, a migration or a deletion erased the proof.
    LostProof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sanction {
    None,
    /// The provider does not lead for a time. Only version 1 of the rules issues it.
    Suspension,
    /// The provider is permanently removed, and its buckets are repaired.
    Eviction,
}
