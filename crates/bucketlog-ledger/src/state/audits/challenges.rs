//! The deadlines and outcomes of running challenges.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{
    AuditRecord, CHALLENGE_DEADLINE_MS, ChallengeFailure, FailedChallenge, REPLACEMENT_DELAY_MS,
};
use bucketlog_proof::error::check_field;
use bucketlog_proof::verdict::{Fault, Sanction};
use bucketlog_proof::{BucketId, Canonical, Digest, ProviderId, PublicKey, Record};

use super::queue::{MAX_RUNNING_CHALLENGES, QueuedChallenge, get_deposit};
use super::{ProviderAudits, STARTED};
use crate::state::deadlines::Deadline;
use crate::state::verdicts::{Penalty, Ruling};
use crate::state::{ApplyError, Audience, Clock, Ledger, Store, StoreError};

const SWEEP_INTERVAL_MS: u64 = 500;
/// The slash is this fraction of the minimum stake, and the challenger's reward this fraction of the slash.
const SLASH_DIVISOR: u64 = 2;
const REWARD_DIVISOR: u64 = 10;
/// How much of a deadline one heartbeat can use up. A provider sends one a second, each after the previous reply, and
/// that reply carries its challenges. So deadlines stretch with the ledger's latency, which delays answers too.
const HEARTBEAT_CREDIT_MS: u64 = 1_500;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RunningChallenge {
    pub case: Digest,
    pub bucket: BucketId,
    pub epoch: u32,
    pub bucket_record_index: u64,
    /// The provider's online time until it fails.
    pub remaining_ms: u64,
    /// True once there is a verdict that the provider was offline. The challenge then waits for its return.
    pub is_reported: bool,
    pub challenger: Option<PublicKey>,
    sample_count: u8,
    /// True if the provider's own signature makes it liable, and it has not been exonerated.
    is_binding: bool,
    start_uptime_ms: u64,
    start_time_ms: u64,
}

impl RunningChallenge {
    /// The provider's statements of incarnations below `min_incarnation` do not bind it.
    pub fn new(queued: &QueuedChallenge, min_incarnation: u32, clock: &Clock) -> Self {
        let QueuedChallenge { case, challenger, request } = queued;
        Self {
            case: *case,
            bucket: request.bucket(),
            epoch: request.checkpoint.checkpoint.epoch,
            bucket_record_index: 0,
            remaining_ms: CHALLENGE_DEADLINE_MS,
            is_reported: false,
            challenger: *challenger,
            sample_count: request.sample_count,
            is_binding: request
                .get_commitment()
                .is_some_and(|commitment| commitment.position.incarnation >= min_incarnation),
            start_uptime_ms: clock.uptime_ms,
            start_time_ms: clock.time_ms,
        }
    }
}

impl<S: Store> Ledger<S> {
    /// Counts the uptime since the row's last change against its challenges, if the provider's heartbeats are timely.
    pub(super) fn advance_challenge_clocks(&self, audits: &mut ProviderAudits) {
        let clock = &self.summary.clock;
        let elapsed_ms = clock.uptime_ms - std::mem::replace(&mut audits.row.clock_uptime_ms, clock.uptime_ms);
        let heartbeat_uptime_ms = self.get_provider_row(&audits.provider).map_or(0, |row| row.heartbeat_uptime_ms);
        if clock.uptime_ms - heartbeat_uptime_ms > HEARTBEAT_CREDIT_MS {
            return;
        }
        for running in &mut audits.row.running {
            running.remaining_ms = running.remaining_ms.saturating_sub(elapsed_ms);
        }
    }

    pub(super) fn schedule_sweep(&mut self, ProviderAudits { provider, row }: &mut ProviderAudits) {
        if !row.is_sweep_scheduled && (!row.running.is_empty() || row.count_queued() > 0) {
            row.is_sweep_scheduled = true;
            self.schedule_deadline(self.summary.clock.uptime_ms + SWEEP_INTERVAL_MS, Deadline::AuditSweep(*provider));
        }
    }

    /// Closes the challenges whose custody or deadline has ended.
    pub(super) fn expire_challenges(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        let provider = audits.provider;
        let mut reported_count = audits.row.running.iter().filter(|running| running.is_reported).count();
        for running in std::mem::take(&mut audits.row.running) {
            let is_overdue = self.summary.clock.uptime_ms >= running.start_uptime_ms + CHALLENGE_DEADLINE_MS;
            if !self.has_custody(&provider, &running.bucket, running.epoch)? {
                self.cancel_challenge(&provider, &running)?;
            } else if running.remaining_ms == 0 {
                let failure =
                    if running.is_binding { ChallengeFailure::Unanswered } else { ChallengeFailure::Uncommitted };
                self.fail_or_repeat_challenge(audits, &running, failure)?;
            } else if is_overdue
                && !running.is_reported
                && running.challenger.is_some()
                && self.is_provider_offline(&provider)
            {
                // Some stay open, so that going offline does not evade the penalty.
                if reported_count < MAX_RUNNING_CHALLENGES {
                    reported_count += 1;
                    self.fail_challenge(&running, ChallengeFailure::Offline)?;
                    audits.row.running.push(RunningChallenge { is_reported: true, ..running });
                } else {
                    self.fail_challenge(&running, ChallengeFailure::Offline)?;
                }
            } else {
                audits.row.running.push(running);
            }
        }
        Ok(())
    }

    /// Closes `case`, for which the provider has sent a valid answer to the challenge with `challenge_digest`.
    pub(super) fn pass_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        case: &Digest,
        challenge_digest: &Digest,
    ) -> Result<(), ApplyError> {
        let Some(index) = self.find_running_index(audits, case, challenge_digest)? else { return Ok(()) };
        let (provider, running) = (audits.provider, audits.row.running.remove(index));
        let record = AuditRecord::ChallengePassed { case: *case, provider, bucket: running.bucket };
        self.append_case_record(case, Record::Audit(record), Audience::Nobody);
        if running.challenger.is_none() {
            self.record_proven_copy(&running.bucket, running.epoch, &provider)?;
        } else if !running.is_reported {
            // The burned half makes it costly for a provider to fill its own queue.
            let deposit = get_deposit(running.sample_count);
            self.release_credits(&provider, deposit / 2)?;
            self.burn_credits(deposit - deposit / 2)?;
        }
        Ok(())
    }

    /// Rules out a slash for `case`. The provider can still pass it.
    pub(super) fn exonerate_provider(
        &mut self,
        audits: &mut ProviderAudits,
        case: &Digest,
        challenge_digest: &Digest,
    ) -> Result<(), ApplyError> {
        if let Some(index) = self.find_running_index(audits, case, challenge_digest)? {
            audits.row.running[index].is_binding = false;
        }
        Ok(())
    }

    /// Rejects a `challenge_digest` that is not that of the running challenge `case`.
    fn find_running_index(
        &self,
        audits: &ProviderAudits,
        case: &Digest,
        challenge_digest: &Digest,
    ) -> Result<Option<usize>, ApplyError> {
        let Some(index) = audits.row.running.iter().position(|running| running.case == *case) else { return Ok(None) };
        let expected_digest = STARTED.get_required(&self.store, case)?.digest();
        check_field("digest of the answered challenge", &expected_digest, challenge_digest)?;
        Ok(Some(index))
    }

    pub(super) fn schedule_replacement(&mut self, provider: ProviderId, bucket: BucketId, epoch: u32) {
        let uptime_ms = self.summary.clock.uptime_ms + REPLACEMENT_DELAY_MS;
        self.schedule_deadline(uptime_ms, Deadline::Replacement(bucket, epoch, provider));
    }

    pub(super) fn cancel_challenge(
        &mut self,
        provider: &ProviderId,
        running: &RunningChallenge,
    ) -> Result<(), StoreError> {
        let record =
            AuditRecord::ChallengeCancelled { case: running.case, provider: *provider, bucket: running.bucket };
        self.append_case_record(&running.case, Record::Audit(record), Audience::Nobody);
        self.refund_deposit(running)
    }

    pub(super) fn fail_challenge(
        &mut self,
        running: &RunningChallenge,
        failure: ChallengeFailure,
    ) -> Result<(), StoreError> {
        self.refund_deposit(running)?;
        let challenge = STARTED.get_required(&self.store, &running.case)?;
        let provider = challenge.request.provider;
        if failure == ChallengeFailure::Uncommitted {
            self.schedule_replacement(provider, running.bucket, running.epoch);
        }
        let is_proven = matches!(failure, ChallengeFailure::Unanswered | ChallengeFailure::DeclaredLoss);
        // One loss of data is punished once, however many challenges find it.
        let is_evicted = self.get_provider_row(&provider).is_ok_and(|row| row.standing.is_evicted);
        let slash = self.summary.market.config.min_stake / SLASH_DIVISOR;
        let (penalty, sanction) = match is_proven && !is_evicted {
            true => (Penalty::Slash(slash), Sanction::Eviction),
            false => (Penalty::None, Sanction::None),
        };
        let (reward, audience) =
            (running.challenger.map(|key| (key, slash / REWARD_DIVISOR)), Audience::Provider(provider));
        let RunningChallenge { case, bucket_record_index, start_time_ms, .. } = *running;
        let fault = Fault::FailedChallenge(Box::new(FailedChallenge {
            challenge,
            bucket_record_index,
            start_time_ms,
            failure,
        }));
        self.issue_verdict(Ruling { case, provider, fault, penalty, reward, sanction, audience }).map(drop)
    }

    /// A reported challenge's deposit was returned with its first verdict.
    fn refund_deposit(&mut self, running: &RunningChallenge) -> Result<(), StoreError> {
        match running.challenger.filter(|_| !running.is_reported) {
            Some(challenger) => self.release_credits(&challenger, get_deposit(running.sample_count)),
            None => Ok(()),
        }
    }

    fn is_provider_offline(&self, provider: &ProviderId) -> bool {
        self.get_provider_row(provider).is_ok_and(|row| row.is_offline)
    }

    /// Returns true if `epoch` is the bucket's active epoch, and `provider` is paid to hold it.
    pub(super) fn has_custody(&self, provider: &ProviderId, bucket: &BucketId, epoch: u32) -> Result<bool, StoreError> {
        let record = self.view().get_bucket(bucket)?.map(|entry| entry.record);
        Ok(record.is_some_and(|record| record.epoch == epoch && record.primaries.0.contains(provider))
            && self.is_bucket_kept(bucket)?)
    }

    /// Returns true until the bucket's paid term and its grace period have ended.
    pub(in crate::state) fn is_bucket_kept(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        Ok(self.view().get_agreement(bucket)?.is_some_and(|agreement| agreement.time_ms < agreement.kept_until_ms))
    }
}
