//! The deadlines and outcomes of running challenges.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{
    AuditRecord, CHALLENGE_DEADLINE_MS, ChallengeFailure, FailedChallenge, REPLACEMENT_DELAY_MS,
};
use bucketlog_proof::error::check_field;
use bucketlog_proof::verdict::{Fault, Sanction};
use bucketlog_proof::{BucketId, Canonical, Credits, Digest, Primaries, ProviderId, PublicKey, Record};

use super::queue::{MAX_RUNNING_CHALLENGES, QueuedChallenge, get_deposit};
use super::{ProviderAudits, STARTED};
use crate::state::deadlines::Deadline;
use crate::state::faults::FaultContext;
use crate::state::verdicts::Ruling;
use crate::state::{ApplyError, Audience, Clock, Ledger, RulesVersion, Store, StoreError};

const SWEEP_INTERVAL_MS: u64 = 500;
/// The slash is this fraction of the minimum stake, and the challenger's reward this fraction of the slash.
const SLASH_DIVISOR: u64 = 2;
const REWARD_DIVISOR: u64 = 10;
/// How much of a deadline one heartbeat can use up. A provider sends one a second, each after the previous reply, and
/// that reply carries its challenges. So deadlines stretch with the ledger's latency, which delays answers too.
const HEARTBEAT_CREDIT_MS: u64 = 1_500;
/// The most online time that a provider's restarts add to one challenge's deadline.
const MAX_RESTART_EXTENSION_MS: u64 = 10 * CHALLENGE_DEADLINE_MS;
/// For this long after a peer was offline, a provider may lack entries that were saved during a partition.
const PARTITION_MEMORY_MS: u64 = 3_600_000;

// Each heartbeat must advance the deadline in at least one sweep, and none may advance it once its provider is offline.
const _: () =
    assert!(SWEEP_INTERVAL_MS < HEARTBEAT_CREDIT_MS && HEARTBEAT_CREDIT_MS < crate::state::HEARTBEAT_TIMEOUT_MS);

/// Whether a provider is liable for a challenge. Its first two variants have the encoding of a `bool`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Liability {
    /// No signature of the provider makes it liable, or it has been exonerated.
    None,
    Signed,
    /// The provider has restarted since the challenge started, which has added `extension_ms` to the deadline.
    Restarted {
        is_signed: bool,
        extension_ms: u64,
    },
}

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
    liability: Liability,
    start_uptime_ms: u64,
    pub start_time_ms: u64,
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
            liability: match request.get_commitment() {
                Some(commitment) if commitment.position.incarnation >= min_incarnation => Liability::Signed,
                _ => Liability::None,
            },
            start_uptime_ms: clock.uptime_ms,
            start_time_ms: clock.time_ms,
        }
    }

    pub fn is_liable(&self) -> bool {
        matches!(self.liability, Liability::Signed | Liability::Restarted { is_signed: true, .. })
    }

    /// Returns `None` if the provider has not restarted since the challenge started.
    fn get_restart_extension_ms(&self) -> Option<u64> {
        if let Liability::Restarted { extension_ms, .. } = self.liability { Some(extension_ms) } else { None }
    }

    /// Gives the provider's new process the whole deadline, because a restart discards an answer in progress.
    pub fn record_restart(&mut self) {
        let added_ms = CHALLENGE_DEADLINE_MS.saturating_sub(self.remaining_ms);
        self.remaining_ms += added_ms;
        let extension_ms = self.get_restart_extension_ms().unwrap_or(0) + added_ms;
        self.liability = Liability::Restarted { is_signed: self.is_liable(), extension_ms };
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

    pub(super) fn schedule_sweep(
        &mut self,
        ProviderAudits { provider, row, .. }: &mut ProviderAudits,
    ) -> Result<(), StoreError> {
        if !row.is_sweep_scheduled
            && (!row.running.is_empty()
                || row.count_queued() > 0
                || !self.view().list_overdue_challenges(provider)?.is_empty())
        {
            row.is_sweep_scheduled = true;
            self.schedule_deadline(self.summary.clock.uptime_ms + SWEEP_INTERVAL_MS, Deadline::AuditSweep(*provider));
        }
        Ok(())
    }

    /// Closes the challenges whose custody or deadline has ended.
    pub(super) fn expire_challenges(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        let provider = audits.provider;
        let mut reported_count = audits.row.running.iter().filter(|running| running.is_reported).count();
        for running in std::mem::take(&mut audits.row.running) {
            let is_overdue = self.summary.clock.uptime_ms >= running.start_uptime_ms + CHALLENGE_DEADLINE_MS
                && !running.is_reported
                && running.challenger.is_some();
            let (is_offline, extension_ms) = (self.is_provider_offline(&provider), running.get_restart_extension_ms());
            if !self.is_answer_due(audits, &running)? {
                self.cancel_challenge(&provider, &running)?;
            } else if running.remaining_ms == 0 {
                let failure =
                    if running.is_liable() { ChallengeFailure::Unanswered } else { ChallengeFailure::Uncommitted };
                self.fail_or_repeat_challenge(audits, &running, failure)?;
            } else if extension_ms > Some(MAX_RESTART_EXTENSION_MS) {
                self.fail_or_repeat_challenge(audits, &running, ChallengeFailure::Interrupted)?;
            } else if is_overdue && (is_offline || extension_ms.is_some()) && reported_count < MAX_RUNNING_CHALLENGES {
                // The challenge stays open, so that neither going offline nor restarting evades the penalty.
                reported_count += 1;
                self.fail_challenge(audits, &running, ChallengeFailure::Offline)?;
                audits.row.running.push(RunningChallenge { is_reported: true, ..running });
            } else if is_overdue && is_offline {
                self.fail_challenge(audits, &running, ChallengeFailure::Offline)?;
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
        if let Some(overdue) = self.view().find_overdue_challenge(&audits.provider, case)? {
            self.check_challenge_digest(case, challenge_digest)?;
            return Ok(self.pass_overdue_challenge(audits, &overdue)?);
        }
        let Some(index) = self.find_running_index(audits, case, challenge_digest)? else { return Ok(()) };
        let (provider, running) = (audits.provider, audits.row.running.remove(index));
        if self.summary.rules >= RulesVersion::V4 && running.challenger.is_none() {
            return Ok(self.request_supply_reports(provider, &running)?);
        }
        let record = AuditRecord::ChallengePassed { case: *case, provider, bucket: running.bucket };
        self.append_case_record(case, Record::Audit(record), Audience::Nobody);
        if running.challenger.is_none() {
            self.record_proven_copy(&running.bucket, running.epoch, &provider)?;
        } else if !running.is_reported {
            // The burned half makes it costly for a provider to fill its own queue.
            let deposit = self.take_deposit(case, get_deposit(running.sample_count))?;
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
        if let Some(overdue) = self.view().find_overdue_challenge(&audits.provider, case)? {
            self.check_challenge_digest(case, challenge_digest)?;
            self.fail_challenge(audits, &overdue.running, ChallengeFailure::Uncommitted)?;
            self.close_overdue_challenge(&overdue)?;
        } else if let Some(index) = self.find_running_index(audits, case, challenge_digest)? {
            match &mut audits.row.running[index].liability {
                Liability::Restarted { is_signed, .. } => *is_signed = false,
                liability => *liability = Liability::None,
            }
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
        self.check_challenge_digest(case, challenge_digest).map(|()| Some(index))
    }

    pub(super) fn check_challenge_digest(&self, case: &Digest, challenge_digest: &Digest) -> Result<(), ApplyError> {
        let expected_digest = STARTED.get_required(&self.store, case)?.digest();
        Ok(check_field("digest of the answered challenge", &expected_digest, challenge_digest)?)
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
        audits: &ProviderAudits,
        running: &RunningChallenge,
        failure: ChallengeFailure,
    ) -> Result<(), StoreError> {
        let provider = audits.provider;
        self.unblock_exit(&provider, running.bucket, running.case);
        if matches!(failure, ChallengeFailure::Uncommitted | ChallengeFailure::Interrupted) {
            self.schedule_replacement(provider, running.bucket, running.epoch);
        }
        let is_proven = match failure {
            ChallengeFailure::Unanswered => true,
            ChallengeFailure::DeclaredLoss => running.is_liable() || self.summary.rules < RulesVersion::V2,
            _ => false,
        };
        let is_deferred = is_proven && self.summary.rules >= RulesVersion::V3;
        if is_deferred {
            self.add_overdue_challenge(audits, running);
        }
        let is_excused =
            failure == ChallengeFailure::Uncommitted && self.excuse_lag(&provider, &audits.row.declarations)?;
        self.issue_challenge_verdict(running, failure, is_proven && !is_deferred, is_excused)
    }

    /// Slashes and evicts the provider if `is_proven`. The verdict does not count toward its avoidance if `is_excused`.
    pub(super) fn issue_challenge_verdict(
        &mut self,
        running: &RunningChallenge,
        failure: ChallengeFailure,
        is_proven: bool,
        is_excused: bool,
    ) -> Result<(), StoreError> {
        self.refund_deposit(running)?;
        let challenge = STARTED.get_required(&self.store, &running.case)?;
        let provider = challenge.request.provider;
        // One loss of data is punished once, however many challenges find it.
        let is_evicted = self.is_permanently_evicted(&provider)?;
        let slash = self.summary.market.config.min_stake / SLASH_DIVISOR;
        let (amount, sanction) = match is_proven && !is_evicted {
            true => (self.slash_stake(&provider, slash)?, Sanction::Eviction),
            false => (Credits::ZERO, Sanction::None),
        };
        let (reward, audience) =
            (running.challenger.map(|key| (key, slash / REWARD_DIVISOR)), Audience::Provider(provider));
        let primaries = challenge.primaries;
        let counts_toward_avoidance = match failure {
            // Anyone can open challenges in many buckets of a provider that is down.
            ChallengeFailure::Offline => false,
            // So can they while its disk stalls. The challenge stays open, and ends in an answer or an eviction.
            ChallengeFailure::Unanswered | ChallengeFailure::DeclaredLoss if running.is_liable() && !is_proven => false,
            // Only the first verdict of a disk loss counts, for the same reason.
            ChallengeFailure::DiskLoss => {
                !self.appended.iter().any(|item| matches!(item.record.record, Record::Verdict(_)))
            }
            _ => !is_excused && !self.is_partition_recent(&provider, &primaries),
        };
        let context = Some(FaultContext { bucket: running.bucket, primaries, counts_toward_avoidance });
        let RunningChallenge { case, bucket_record_index, start_time_ms, .. } = *running;
        let fault = Fault::FailedChallenge(Box::new(FailedChallenge {
            challenge,
            bucket_record_index,
            start_time_ms,
            failure,
        }));
        self.issue_verdict(Ruling { case, provider, fault, amount, reward, sanction, audience, context }).map(drop)
    }

    /// Returns true if both other `primaries` were recently cut off from the ledger, and so perhaps from `provider`.
    pub(super) fn is_partition_recent(&self, provider: &ProviderId, primaries: &Primaries) -> bool {
        let start_ms = self.summary.clock.time_ms.saturating_sub(PARTITION_MEMORY_MS);
        primaries.0.iter().all(|primary| primary == provider || self.is_offline_since(primary, start_ms))
    }

    /// A reported challenge's deposit was returned with its first verdict.
    fn refund_deposit(&mut self, running: &RunningChallenge) -> Result<(), StoreError> {
        let Some(challenger) = running.challenger.filter(|_| !running.is_reported) else { return Ok(()) };
        let deposit = self.take_deposit(&running.case, get_deposit(running.sample_count))?;
        self.release_credits(&challenger, deposit)
    }

    /// Returns true if `provider` is offline, and `running` has lasted as long as it takes to replace such a provider.
    pub(super) fn is_abandoned(&self, provider: &ProviderId, running: &RunningChallenge) -> bool {
        let duration_ms = self.summary.clock.uptime_ms - running.start_uptime_ms;
        self.is_provider_offline(provider)
            && running.is_reported
            && duration_ms >= self.summary.market.config.repair_delay_ms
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

    /// Returns true until the bucket is closed. Up to then it can be renewed, so its primaries must hold it.
    pub(in crate::state) fn is_bucket_kept(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        self.view().is_kept(bucket)
    }
}
