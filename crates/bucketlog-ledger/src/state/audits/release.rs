//! The challenge that each new primary must pass before the old ones are released.

use bucketlog_proof::audit::{ByteRange, ChallengeFailure, ChallengeRequest, MAX_SAMPLE_COUNT};
use bucketlog_proof::{ProviderId, PublicKey, SignedCheckpoint};

use super::queue::QueuedChallenge;
use super::{ProviderAudits, STARTED};
use crate::state::audits::challenges::RunningChallenge;
use crate::state::{Ledger, RulesVersion, Store, StoreError};

/// Enough to find a primary that copied little. Repairing one provider opens 150,000 of these challenges.
const RELEASE_SAMPLE_COUNT: u8 = 4;
/// Nobody suspects a joining primary, and these challenges come in thousands when the network is busiest. A verdict on
/// the first miss would evict a provider that is only overloaded, and its repair would overload the others.
const MAX_RELEASE_ATTEMPTS: u32 = 20;
/// Names the ledger's own cases. It has small order, so nobody can sign for it.
const LEDGER_CHALLENGER: PublicKey = PublicKey([0; 32]);

impl<S: Store> Ledger<S> {
    /// Challenges `provider` on `checkpoint`, the first of the active epoch, which must have blob bytes.
    pub(in crate::state) fn open_release_challenge(
        &mut self,
        provider: ProviderId,
        checkpoint: SignedCheckpoint,
    ) -> Result<(), StoreError> {
        let bytes = ByteRange::from_checkpoint(&checkpoint.checkpoint);
        // Positions are drawn from deleted bytes too, so a mostly deleted log needs more to reach a live one.
        let sample_count = match bytes.get_length().checked_div(checkpoint.checkpoint.live_byte_count) {
            Some(ratio) if self.summary.rules >= RulesVersion::V3 => {
                ratio.clamp(RELEASE_SAMPLE_COUNT.into(), MAX_SAMPLE_COUNT.into()) as u8
            }
            _ => RELEASE_SAMPLE_COUNT,
        };
        let request = ChallengeRequest { provider, checkpoint, bytes, sample_count, nonce: 0, vote: None };
        self.update_audits(&provider, |ledger, audits| {
            ledger.enqueue_release_challenge(audits, request);
            Ok(())
        })
    }

    /// Issues the verdict on `running`, or queues it again if it is a release challenge that has attempts left.
    pub(super) fn fail_or_repeat_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        running: &RunningChallenge,
        failure: ChallengeFailure,
    ) -> Result<(), StoreError> {
        let request = STARTED.get_required(&self.store, &running.case)?.request;
        // A release challenge's nonce counts its attempts.
        let nonce = request.nonce.saturating_add(1);
        let is_recovering =
            self.summary.rules >= RulesVersion::V3 && audits.row.declarations.has_lost_disk(&self.summary.clock);
        let is_excused = is_recovering || failure == ChallengeFailure::DiskLoss;
        if running.challenger.is_some() || (nonce >= MAX_RELEASE_ATTEMPTS && !is_excused) {
            return self.fail_challenge(audits, running, failure);
        }
        self.cancel_challenge(&audits.provider, running)?;
        self.enqueue_release_challenge(audits, ChallengeRequest { nonce, ..request });
        Ok(())
    }

    fn enqueue_release_challenge(&mut self, audits: &mut ProviderAudits, request: ChallengeRequest) {
        let case = request.get_case(&LEDGER_CHALLENGER);
        self.enqueue_challenge(audits, &QueuedChallenge { case, challenger: None, request });
    }
}
