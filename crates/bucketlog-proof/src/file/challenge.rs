//! The evidence that a provider failed a storage challenge.

use serde::{Deserialize, Serialize};

use super::evidence::{EvidenceSummary, describe_consequence, verify_verdict};
use super::{format_time, to_malformed, verify_bucket_record};
use crate::audit::{CHALLENGE_DEADLINE_MS, ChallengeFailure, ChallengeRequest, FailedChallenge};
use crate::error::check_field;
use crate::verdict::Fault;
use crate::{DirectVerifier, Genesis, ProviderId, RecordProof, VerifyError};

/// A provider's membership, and the ledger's verdict, which contains the challenge and its checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FailedChallengeEvidence {
    pub provider: ProviderId,
    /// The ledger's record of the bucket's primaries in the checkpoint's epoch.
    pub bucket_record: RecordProof,
    pub verdict: RecordProof,
}

impl FailedChallengeEvidence {
    pub(super) fn verify(&self, genesis: &Genesis) -> Result<EvidenceSummary, VerifyError> {
        let (provider, network) = (self.provider, genesis.network_id());
        let (verdict, verdict_signers) = verify_verdict(&self.verdict, genesis, &provider)?;
        let Fault::FailedChallenge(failed) = &verdict.fault else {
            return Err(to_malformed("verdict is not about a storage challenge"));
        };
        let FailedChallenge { challenge, bucket_record_index, start_time_ms, failure } = &**failed;
        let ChallengeRequest { checkpoint: signed, bytes, sample_count, .. } = &challenge.request;
        let (checkpoint, bucket) = (signed.checkpoint, challenge.request.bucket());
        check_field("challenged provider", provider, challenge.request.provider)?;
        check_field("index of bucket_record", *bucket_record_index, self.bucket_record.index)?;
        let (record, record_signers) =
            verify_bucket_record(&self.bucket_record, &network, (bucket, checkpoint.epoch), genesis)?;
        record.primaries.get_index(&provider)?;
        signed.clone().verify(&network, &bucket, &record.primaries, &DirectVerifier)?;
        challenge.request.verify_vote(&network, &DirectVerifier)?;

        let (deadline_s, end_time) = (CHALLENGE_DEADLINE_MS / 1000, format_time(self.verdict.time_ms));
        let description = vec![
            format!("Provider {provider} failed a storage challenge."),
            format!(
                "As a primary of bucket {bucket} in epoch {}, it promised to hold every undeleted blob of the {} entries \
                 with root {:.12}.",
                checkpoint.epoch, checkpoint.size, checkpoint.root,
            ),
            format!(
                "At {} the ledger asked it for {sample_count} random positions between bytes {} and {}.",
                format_time(*start_time_ms),
                bytes.start,
                bytes.end,
            ),
            match failure {
                ChallengeFailure::Unanswered => format!(
                    "By {end_time} it had been online for {deadline_s} s and had sent no valid answer, although its own \
                     signature shows that it had received the log."
                ),
                ChallengeFailure::Uncommitted => format!(
                    "By {end_time} it had sent no valid answer. No signature of its own makes it liable for the missing \
                     entries, which the other primaries may have withheld, so this does not show that it is to blame."
                ),
                ChallengeFailure::DeclaredLoss => format!("At {end_time} it declared that it had lost one of them."),
                ChallengeFailure::Offline => format!(
                    "By {end_time} it had not answered, and was offline or had restarted. It may still hold the data."
                ),
                ChallengeFailure::Interrupted => {
                    format!("By {end_time} it had restarted before each deadline, and had sent no valid answer.")
                }
                ChallengeFailure::DiskLoss => format!("At {end_time} it declared the loss of its disk's state."),
            },
            describe_consequence(verdict),
        ];
        Ok(EvidenceSummary {
            kind: "failed_challenge",
            provider: Some(provider),
            bucket,
            verdict: Some(verdict.clone()),
            description,
            ledger_signers: Some(verdict_signers.select_weaker(record_signers)),
        })
    }
}
