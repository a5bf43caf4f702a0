//! The proof that a bucket has two histories.

use serde::{Deserialize, Serialize};

use super::{EpochCheckpoint, EvidenceSummary};
use crate::equivocation::{PrefixProof, check_checkpoint_conflict};
use crate::{Genesis, VerifyError};

/// Two valid checkpoints that conflict.
///
/// It names no culprit: two colluding primaries can unlock an honest one's co-signature of a proposal that lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForkEvidence {
    pub first: EpochCheckpoint,
    pub second: EpochCheckpoint,
    /// Required if the checkpoints differ in both round and size.
    pub prefix: Option<PrefixProof>,
}

impl ForkEvidence {
    pub(super) fn verify(&self, genesis: &Genesis) -> Result<EvidenceSummary, VerifyError> {
        let parts = [&self.first, &self.second];
        let [first, second] = parts.map(|part| part.verify(&genesis.network_id(), genesis).map(|(_, signers)| signers));
        let ledger_signers = Some(first?.select_weaker(second?));
        let checkpoints = parts.map(|part| &part.checkpoint.checkpoint);
        check_checkpoint_conflict(checkpoints, self.prefix.as_ref())?;
        let bucket = checkpoints[0].bucket;
        let [first, second] =
            checkpoints.map(|item| format!("{:.12} (round {}, size {})", item.root, item.round, item.size));
        let description = vec![
            format!("Bucket {bucket} has two histories."),
            format!("Its primaries co-signed roots {first} and {second}, which exclude each other."),
            "That takes two faulty primaries. The signatures do not show which two.".into(),
        ];
        Ok(EvidenceSummary { kind: "fork", provider: None, bucket, verdict: None, description, ledger_signers })
    }
}
