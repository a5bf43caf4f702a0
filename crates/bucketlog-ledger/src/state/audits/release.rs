//! The challenge that each new primary must pass before the old ones are released.

use bucketlog_proof::audit::{
    ByteRange, ChallengeFailure, ChallengeRequest, ENTRY_SAMPLING_FLAG, LEDGER_CHALLENGER, MAX_SAMPLE_COUNT,
    RecoveryKind,
};
use bucketlog_proof::{BucketId, Digest, ProviderId, SignedCheckpoint};

use super::queue::{CASES, QueuedChallenge, get_queue_index};
use super::{ProviderAudits, STARTED};
use crate::state::audits::challenges::RunningChallenge;
use crate::state::{EpochCause, Ledger, RulesVersion, Store, StoreError};

/// Enough to find a primary that copied little. Repairing one provider opens 150,000 of these challenges.
const RELEASE_SAMPLE_COUNT: u8 = 4;
/// Nobody suspects a joining primary, and these challenges come in thousands when the network is busiest. A verdict on
/// the first miss would evict a provider that is only overloaded, and its repair would overload the others.
const MAX_RELEASE_ATTEMPTS: u32 = 20;

impl<S: Store> Ledger<S> {
    /// Challenges `provider` on `checkpoint`, the first of the active epoch, which must have blob bytes.
    /// `retained_count` former primaries wait for their release.
    pub(in crate::state) fn open_release_challenge(
        &mut self,
        provider: ProviderId,
        checkpoint: SignedCheckpoint,
        retained_count: usize,
    ) -> Result<(), StoreError> {
        let bytes = ByteRange::from_checkpoint(&checkpoint.checkpoint);
        let is_v4 = self.summary.rules >= RulesVersion::V4;
        let cause = self.view().find_epoch_cause(&checkpoint.checkpoint.bucket, checkpoint.checkpoint.epoch)?;
        // Positions are drawn from deleted bytes too, so a mostly deleted log needs more to reach a live one.
        let sample_count = match bytes.get_length().checked_div(checkpoint.checkpoint.live_byte_count) {
            // Repairs and managers replace one primary in thousands of buckets at once, and leave two proven copies.
            _ if is_v4 && (cause == Some(EpochCause::OwnerMigration) || retained_count > 1) => MAX_SAMPLE_COUNT,
            Some(ratio) if self.summary.rules >= RulesVersion::V3 => {
                ratio.clamp(RELEASE_SAMPLE_COUNT.into(), MAX_SAMPLE_COUNT.into()) as u8
            }
            _ => RELEASE_SAMPLE_COUNT,
        };
        // Positions in bytes almost never hit a small entry beside a large one.
        let nonce = if self.summary.rules >= RulesVersion::V5 { ENTRY_SAMPLING_FLAG } else { 0 };
        let request = ChallengeRequest { provider, checkpoint, bytes, sample_count, nonce, vote: None };
        let mut audits = self.load_audits(&provider)?;
        self.enqueue_release_challenge(&mut audits, request);
        // The caller is changing a migration, which the end of another challenge would change too.
        match is_v4 {
            true => self.advance_queue(&mut audits, get_queue_index(None))?,
            false => self.start_queued_challenges(&mut audits)?,
        }
        self.save_audits(&mut audits)
    }

    /// Returns true if the provider's peers would supply what its release challenge in `bucket` samples.
    pub(super) fn may_fetch_confirmed_copy(
        &self,
        audits: &ProviderAudits,
        bucket: &BucketId,
    ) -> Result<bool, StoreError> {
        let (declarations, clock) = (&audits.row.declarations, &self.summary.clock);
        let record_index = self.view().find_active_epoch(bucket)?.map_or(0, |(_, index)| index);
        let has_lost_copy = declarations
            .describe_recovery(clock)
            .is_some_and(|period| period.kind == RecoveryKind::DiskLoss && period.record_index > record_index);
        Ok(self.summary.rules >= RulesVersion::V4
            && (has_lost_copy || declarations.list_losses(clock).any(|declared| declared.loss.bucket == *bucket)))
    }

    /// Queues the running release challenges again whose samples the provider's peers would now supply.
    pub(super) fn postpone_release_challenges(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        for running in std::mem::take(&mut audits.row.running) {
            if running.challenger.is_none() && self.may_fetch_confirmed_copy(audits, &running.bucket)? {
                self.repeat_release_challenge(audits, &running)?;
            } else {
                audits.row.running.push(running);
            }
        }
        Ok(())
    }

    /// Issues the verdict on `running`, or queues it again if it is a release challenge that has attempts left.
    pub(super) fn fail_or_repeat_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        running: &RunningChallenge,
        failure: ChallengeFailure,
    ) -> Result<(), StoreError> {
        // A release challenge's nonce counts its attempts.
        let nonce = (STARTED.get_required(&self.store, &running.case)?.request.nonce & !ENTRY_SAMPLING_FLAG) + 1;
        let is_recovering =
            self.summary.rules >= RulesVersion::V3 && audits.row.declarations.has_lost_disk(&self.summary.clock);
        let is_excused = is_recovering || failure == ChallengeFailure::DiskLoss;
        if running.challenger.is_some() || (nonce >= MAX_RELEASE_ATTEMPTS && !is_excused) {
            return self.fail_challenge(audits, running, failure);
        }
        self.repeat_release_challenge(audits, running)
    }

    fn repeat_release_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        running: &RunningChallenge,
    ) -> Result<(), StoreError> {
        self.cancel_challenge(&audits.provider, running)?;
        self.enqueue_next_attempt(audits, &running.case)
    }

    pub(super) fn enqueue_next_attempt(
        &mut self,
        audits: &mut ProviderAudits,
        case: &Digest,
    ) -> Result<(), StoreError> {
        let request = STARTED.get_required(&self.store, case)?.request;
        self.enqueue_release_challenge(audits, ChallengeRequest { nonce: request.nonce.saturating_add(1), ..request });
        Ok(())
    }

    /// Queues the attempt that follows the passed `request`, unless it exists.
    pub(super) fn reopen_release_challenge(&mut self, request: ChallengeRequest) -> Result<(), StoreError> {
        let request = ChallengeRequest { nonce: request.nonce.saturating_add(1), ..request };
        if CASES.get(&self.store, &request.get_case(&LEDGER_CHALLENGER))?.is_some() {
            return Ok(());
        }
        let provider = request.provider;
        self.update_audits(&provider, |ledger, audits| {
            ledger.enqueue_release_challenge(audits, request);
            Ok(())
        })
    }

    fn enqueue_release_challenge(&mut self, audits: &mut ProviderAudits, request: ChallengeRequest) {
        let case = request.get_case(&LEDGER_CHALLENGER);
        self.enqueue_challenge(audits, &QueuedChallenge { case, challenger: None, request });
    }
}
