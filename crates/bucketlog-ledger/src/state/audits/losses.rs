//! Loss declarations and recovery periods, which let a provider copy old entries from its peers.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{AuditRecord, Challenge, ChallengeFailure, Loss, Recovery, RecoveryKind};
use bucketlog_proof::market::{Cause, GIB};
use bucketlog_proof::{BucketRecord, Credits, ProviderId, Record};

use super::challenges::RunningChallenge;
use super::earlier_lags::EarlierLag;
use super::{ProviderAudits, STARTED};
use crate::state::allowances::Allowance;
use crate::state::faults::{AVOIDANCE_MS, FaultContext};
use crate::state::store::{Table, TableId};
use crate::state::{
    ApplyError, Audience, Clock, Command, HEARTBEAT_TIMEOUT_MS, Ledger, Rejection, RulesVersion, Store, StoreError,
};

/// The ledger time at which each provider last finished a recovery period. Only version 3 of the rules writes it.
const FINISH_TIMES: Table<ProviderId, u64> = Table::new(TableId::RecoveryFinishTimes);
/// The start uptime of each provider's latest lag period whose findings do not count toward avoidance.
const EXCUSED_LAGS: Table<ProviderId, u64> = Table::new(TableId::ExcusedLags);

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;

/// A provider's latest declarations that are kept. An older one ends early.
const MAX_DECLARED_LOSSES: usize = 256;
/// A declared loss may be repaired for this long, plus its length at [`REPAIR_BYTES_PER_MS`], up to the maximum.
const MIN_REPAIR_TIME_MS: u64 = MINUTE_MS;
const MAX_REPAIR_TIME_MS: u64 = 24 * HOUR_MS;
const REPAIR_BYTES_PER_MS: u64 = 10_000;
/// A declaration costs this much, plus [`LOSS_FEE_PER_GIB`], which is a year of storage at the default price.
const LOSS_FEE: Credits = Credits::from_millis(10);
const LOSS_FEE_PER_GIB: Credits = Credits::from_millis(120);
/// A declaration costs at most this fraction of the minimum stake, which is less than a failed challenge.
const MAX_LOSS_FEE_DIVISOR: u64 = 20;
/// The most overdue challenges that one declaration is compared with.
const MAX_EXAMINED_CHALLENGES: usize = 256;

const MAX_LAG_PERIOD_MS: u64 = HOUR_MS;
/// A continuing lag gets a new period this many times within the length of one.
const LAG_RENEWAL_COUNT: u64 = 16;
/// A declared lag is taken to have begun this long before its declaration.
const LAG_BACKDATE_MS: u64 = MINUTE_MS;
/// The allowance for recovery from disk losses is the time to copy the quotas of the provider's buckets at this rate,
/// within the two bounds. It refills at one [`ALLOWANCE_REFILL_DIVISOR`]th of uptime.
const RECOVERY_BYTES_PER_MS: u64 = 100_000;
const MIN_ALLOWANCE_MS: u64 = 48 * HOUR_MS;
const MAX_ALLOWANCE_MS: u64 = 20 * 24 * HOUR_MS;
const ALLOWANCE_REFILL_DIVISOR: u64 = 10;
/// What one disk loss takes from the allowance at least.
const MIN_DISK_LOSS_CHARGE_MS: u64 = HOUR_MS / 2;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Declarations {
    losses: VecDeque<DeclaredLoss>,
    period: Option<RecoveryPeriod>,
    /// The uptime at which the allowance for disk losses is full again.
    refilled_uptime_ms: u64,
    /// The incarnation after the latest excused disk loss. The peers may have withheld from the recovery what earlier
    /// incarnations signed for.
    pub min_binding_incarnation: u32,
    /// The uptime from which a disk loss raises `min_binding_incarnation` even without an allowance.
    next_excuse_uptime_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct DeclaredLoss {
    pub loss: Loss,
    end_uptime_ms: u64,
    /// False for undelivered bytes, whose repair extends no deadline.
    is_paid: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RecoveryPeriod {
    kind: RecoveryKind,
    record_index: u64,
    /// The ledger time from which the provider may lack entries.
    since_time_ms: u64,
    start_uptime_ms: u64,
    end_uptime_ms: u64,
}

pub(in crate::state) struct Liveness {
    provider: ProviderId,
    incarnation: u32,
    boot_id: Option<u32>,
    heartbeat_time_ms: u64,
    heartbeat_uptime_ms: u64,
}

impl Declarations {
    /// Lists the losses whose repair period has not ended.
    pub fn list_losses(&self, clock: &Clock) -> impl Iterator<Item = &DeclaredLoss> {
        self.losses.iter().filter(|declared| declared.end_uptime_ms > clock.uptime_ms)
    }

    /// Returns the time until the repair periods of all positions of `challenge` have ended.
    pub fn get_repair_time_ms(&self, challenge: &Challenge, clock: &Clock) -> u64 {
        let overlapping =
            self.list_losses(clock).filter(|declared| declared.is_paid && is_overlapping(challenge, &declared.loss));
        overlapping.map(|declared| declared.end_uptime_ms - clock.uptime_ms).max().unwrap_or(0)
    }

    pub fn describe_recovery(&self, clock: &Clock) -> Option<Recovery> {
        let RecoveryPeriod { kind, record_index, since_time_ms, .. } = self.get_period(clock)?;
        Some(Recovery { kind, record_index, age_ms: clock.time_ms - since_time_ms })
    }

    pub fn has_lost_disk(&self, clock: &Clock) -> bool {
        self.get_period(clock).is_some_and(|period| period.kind == RecoveryKind::DiskLoss)
    }

    pub fn finish_recovery(&mut self, record_index: u64, clock: &Clock) {
        let Some(period) = self.get_period(clock).filter(|period| period.record_index == record_index) else { return };
        self.period = None;
        if period.kind == RecoveryKind::DiskLoss {
            let charged_uptime_ms = clock.uptime_ms.max(period.start_uptime_ms + MIN_DISK_LOSS_CHARGE_MS);
            self.refilled_uptime_ms -=
                period.end_uptime_ms.saturating_sub(charged_uptime_ms) * ALLOWANCE_REFILL_DIVISOR;
        }
    }

    fn finish_disk_recovery(&mut self, clock: &Clock) {
        if let Some(period) = self.period.filter(|period| period.kind == RecoveryKind::DiskLoss) {
            self.finish_recovery(period.record_index, clock);
        }
    }

    fn add_loss(&mut self, loss: Loss, is_paid: bool, clock: &Clock) {
        let repair_time_ms =
            (MIN_REPAIR_TIME_MS + loss.bytes.get_length() / REPAIR_BYTES_PER_MS).min(MAX_REPAIR_TIME_MS);
        self.losses.retain(|declared| declared.end_uptime_ms > clock.uptime_ms);
        if self.losses.len() == MAX_DECLARED_LOSSES {
            self.losses.pop_front();
        }
        self.losses.push_back(DeclaredLoss { loss, end_uptime_ms: clock.uptime_ms + repair_time_ms, is_paid });
    }

    fn get_period(&self, clock: &Clock) -> Option<RecoveryPeriod> {
        self.period.filter(|period| period.end_uptime_ms > clock.uptime_ms)
    }

    /// Takes the whole allowance, of which [`Self::finish_recovery`] returns the unused part.
    fn take_allowance_ms(&mut self, full_allowance_ms: u64, clock: &Clock) -> Option<u64> {
        let used_ms = self.refilled_uptime_ms.saturating_sub(clock.uptime_ms).div_ceil(ALLOWANCE_REFILL_DIVISOR);
        let allowance_ms = Some(full_allowance_ms.saturating_sub(used_ms))
            .filter(|rest| *rest >= MIN_DISK_LOSS_CHARGE_MS.min(full_allowance_ms))?;
        self.refilled_uptime_ms = clock.uptime_ms + full_allowance_ms * ALLOWANCE_REFILL_DIVISOR;
        Some(allowance_ms)
    }
}

/// Returns true if `loss` contains one of the first `sample_count` positions, which every answer covers.
fn is_overlapping(challenge: &Challenge, loss: &Loss) -> bool {
    let mut positions = challenge.list_positions().take(challenge.request.sample_count.into());
    challenge.request.bucket() == loss.bucket && positions.any(|position| loss.bytes.contains(position))
}

impl<S: Store> Ledger<S> {
    pub(super) fn declare_loss(&mut self, audits: &mut ProviderAudits, loss: &Loss) -> Result<(), ApplyError> {
        let provider = audits.provider;
        let record = self.check_new_loss(audits, loss)?;
        self.end_claim(&provider, loss.bucket)?;
        let Some(BucketRecord { epoch, .. }) = record else { return Ok(()) };
        self.record_paid_loss(&provider, loss)?;
        audits.row.declarations.add_loss(*loss, true, &self.summary.clock);
        let is_v4 = self.summary.rules >= RulesVersion::V4;
        // Each loss postpones the release challenge, for which the former primaries wait.
        if is_v4 && self.is_copy_proof_overdue(&loss.bucket, &provider)? {
            self.schedule_replacement(provider, loss.bucket, epoch);
        }
        for running in std::mem::take(&mut audits.row.running) {
            let is_due = running.epoch == epoch || (is_v4 && self.is_answer_due(audits, &running)?);
            if is_due && is_overlapping(&STARTED.get_required(&self.store, &running.case)?, loss) {
                self.fail_or_repeat_challenge(audits, &running, ChallengeFailure::DeclaredLoss)?;
            } else {
                audits.row.running.push(running);
            }
        }
        // The loss may cover a position that replaces a deleted one.
        self.postpone_release_challenges(audits)?;
        Ok(self.count_challenged_loss(&provider, loss)?)
    }

    /// Counts `loss` as damage if a liable challenge has found it.
    fn count_challenged_loss(&mut self, provider: &ProviderId, loss: &Loss) -> Result<(), StoreError> {
        for overdue in self.view().list_overdue_in_bucket(provider, &loss.bucket, MAX_EXAMINED_CHALLENGES)? {
            if is_overlapping(&STARTED.get_required(&self.store, &overdue.running.case)?, loss) {
                return self.count_damage(&overdue, loss.bytes);
            }
        }
        Ok(())
    }

    /// Lets the provider copy bytes that it never received. A fee would let colluding peers drain its stake with
    /// checkpoints that they do not serve, so it loses the bucket instead.
    pub(super) fn report_undelivered(&mut self, audits: &mut ProviderAudits, loss: &Loss) -> Result<(), ApplyError> {
        let provider = audits.provider;
        let Some(BucketRecord { epoch, primaries, .. }) = self.check_new_loss(audits, loss)? else { return Ok(()) };
        // The provider must not fetch the answer to a challenge that is already running.
        let overdue = self.view().list_overdue_in_bucket(&provider, &loss.bucket, 1)?.pop().map(|row| row.running);
        if let Some(running) = audits.row.running.iter().chain(&overdue).find(|running| running.bucket == loss.bucket) {
            return Err(Rejection::ChallengeRunning { case: running.case }.into());
        }
        self.end_claim(&provider, loss.bucket)?;
        audits.row.declarations.add_loss(*loss, false, &self.summary.clock);
        self.append_record(Record::Audit(AuditRecord::UndeliveredReported { provider, loss: *loss }), Audience::Nobody);
        self.schedule_replacement(provider, loss.bucket, epoch);
        if self.summary.rules >= RulesVersion::V2 {
            let counts_toward_avoidance = !self.is_partition_recent(&provider, &primaries)
                && !self.excuse_lag(&provider, &audits.row.declarations)?;
            let context = FaultContext { bucket: loss.bucket, primaries, counts_toward_avoidance };
            self.count_fault(&provider, Cause::Undelivered, Some(context))?;
        }
        Ok(())
    }

    /// Checks that the provider has custody of the bucket. Returns its epoch, or `None` if `loss` is already listed.
    fn check_new_loss(&self, audits: &ProviderAudits, loss: &Loss) -> Result<Option<BucketRecord>, ApplyError> {
        let (provider, bucket) = (audits.provider, loss.bucket);
        let record = self.view().get_bucket(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?.record;
        if !self.has_custody(&provider, &bucket, record.epoch)? {
            return Err(Rejection::NoCustody { provider, bucket }.into());
        }
        let is_listed = audits.row.declarations.list_losses(&self.summary.clock).any(|declared| declared.loss == *loss);
        Ok((!is_listed).then_some(record))
    }

    /// Takes the fee from the balance and then from the stake. A provider that has neither may still repair.
    pub(super) fn record_paid_loss(&mut self, provider: &ProviderId, loss: &Loss) -> Result<(), ApplyError> {
        let max_fee = self.summary.market.config.min_stake / MAX_LOSS_FEE_DIVISOR;
        let fee = (LOSS_FEE + LOSS_FEE_PER_GIB * loss.bytes.get_length() / GIB).min(max_fee);
        let from_balance = fee.min(self.view().get_balance(provider)?);
        self.hold_credits(provider, from_balance)?;
        let from_stake = self.slash_stake(provider, fee - from_balance)?;
        self.burn_credits(from_balance + from_stake)?;
        let record = AuditRecord::LossDeclared { provider: *provider, loss: *loss };
        self.append_record(Record::Audit(record), Audience::Nobody);
        Ok(())
    }

    /// Returns true if the provider is in its one lag period a month in which lacking entries does not count toward its
    /// avoidance. A full disk makes it lack entries in many buckets at once.
    pub(super) fn excuse_lag(
        &mut self,
        provider: &ProviderId,
        declarations: &Declarations,
    ) -> Result<bool, StoreError> {
        let period = declarations.get_period(&self.summary.clock).filter(|period| period.kind == RecoveryKind::Lag);
        let Some(period) = period.filter(|_| self.summary.rules >= RulesVersion::V3) else { return Ok(false) };
        match EXCUSED_LAGS.get(&self.store, provider)? {
            Some(start_ms) if period.start_uptime_ms < start_ms + AVOIDANCE_MS => {
                Ok(start_ms == period.start_uptime_ms)
            }
            _ => {
                EXCUSED_LAGS.put(&mut self.store, provider, &period.start_uptime_ms);
                Ok(true)
            }
        }
    }

    pub(super) fn declare_lag(&mut self, audits: &mut ProviderAudits) -> Result<(), ApplyError> {
        let clock = self.summary.clock;
        let renewed_end_ms = clock.uptime_ms + self.get_lag_length_ms();
        let is_renewal_due = |period: RecoveryPeriod| {
            self.summary.rules >= RulesVersion::V5
                && period.kind == RecoveryKind::Lag
                && period.end_uptime_ms + self.get_lag_renewal_interval_ms() <= renewed_end_ms
        };
        if audits.row.declarations.get_period(&clock).is_none_or(is_renewal_due) {
            if self.summary.rules >= RulesVersion::V3 {
                if self.custody.get_counts(&audits.provider).is_empty() {
                    return Ok(());
                }
                self.spend_allowance(self.check_allowance(Allowance::LagPeriods, audits.provider.0)??);
            }
            let since_time_ms = self.summary.clock.time_ms.saturating_sub(LAG_BACKDATE_MS);
            self.start_lag_period(audits, since_time_ms)?;
        }
        Ok(())
    }

    /// Replaces a lag period that is open, whose entries stay available until its own end.
    fn start_lag_period(&mut self, audits: &mut ProviderAudits, since_time_ms: u64) -> Result<(), StoreError> {
        let replaced = audits.row.declarations.get_period(&self.summary.clock);
        self.start_period(audits, RecoveryKind::Lag, since_time_ms, MAX_LAG_PERIOD_MS);
        let Some((replaced, period)) = replaced.zip(audits.row.declarations.period.as_mut()) else { return Ok(()) };
        // The start identifies an excused lag, which a renewal must neither end early nor keep open without limit.
        if period.start_uptime_ms < replaced.start_uptime_ms + self.get_lag_length_ms() {
            period.start_uptime_ms = replaced.start_uptime_ms;
        }
        let RecoveryPeriod { since_time_ms, end_uptime_ms, .. } = replaced;
        self.add_earlier_lag(&audits.provider, EarlierLag { since_time_ms, end_uptime_ms })
    }

    fn get_lag_length_ms(&self) -> u64 {
        self.bound_recovery_ms(MAX_LAG_PERIOD_MS)
    }

    pub(super) fn get_lag_renewal_interval_ms(&self) -> u64 {
        self.get_lag_length_ms().div_ceil(LAG_RENEWAL_COUNT)
    }

    /// A provider that was offline during its recovery from a disk loss may still lag in the buckets that it had
    /// recovered by then, so a lag period follows.
    pub(super) fn finish_recovery(&mut self, audits: &mut ProviderAudits, record_index: u64) {
        let clock = self.summary.clock;
        let period = audits.row.declarations.get_period(&clock);
        audits.row.declarations.finish_recovery(record_index, &clock);
        if self.summary.rules >= RulesVersion::V5 && period.is_some_and(|period| period.record_index == record_index) {
            self.remove_earlier_lags(&audits.provider);
        }
        if self.summary.rules == RulesVersion::V3 && period.is_some() {
            FINISH_TIMES.put(&mut self.store, &audits.provider, &clock.time_ms);
        }
        if let Some(period) = period.filter(|period| period.record_index == record_index)
            && period.kind == RecoveryKind::DiskLoss
            && self.summary.rules >= RulesVersion::V2
            && let since_time_ms = clock.time_ms.saturating_sub(clock.uptime_ms - period.start_uptime_ms)
            && self.is_offline_since(&audits.provider, since_time_ms + HEARTBEAT_TIMEOUT_MS)
        {
            self.start_period(audits, RecoveryKind::Lag, since_time_ms, MAX_LAG_PERIOD_MS);
        }
    }

    /// Returns the state of the provider for which `command` is a heartbeat, if it is one.
    pub(in crate::state) fn get_liveness(&self, command: &Command) -> Option<Liveness> {
        let row = match command {
            Command::PostAnchor(anchor) => self.providers.get(&anchor.provider),
            Command::RegisterProvider(registration) => self.providers.get(&registration.provider),
            _ => None,
        }?;
        Some(Liveness {
            provider: row.record.provider,
            incarnation: row.record.incarnation,
            boot_id: row.position.map(|position| position.boot_id),
            heartbeat_time_ms: row.heartbeat_time_ms,
            heartbeat_uptime_ms: row.heartbeat_uptime_ms,
        })
    }

    /// Handles the return, the disk loss or the restart that `command`, which followed `previous`, shows.
    pub(in crate::state) fn start_due_recovery(
        &mut self,
        command: &Command,
        previous: Option<Liveness>,
    ) -> Result<(), StoreError> {
        let Some((previous, current)) = previous.zip(self.get_liveness(command)) else { return Ok(()) };
        if current.heartbeat_time_ms - previous.heartbeat_time_ms > HEARTBEAT_TIMEOUT_MS {
            self.record_return(&previous)?;
        }
        if (current.incarnation, current.boot_id) != (previous.incarnation, previous.boot_id) {
            self.end_all_claims(&current.provider)?;
        }
        if current.incarnation > previous.incarnation {
            self.record_disk_loss(&current.provider, current.incarnation)?;
        }
        if self.summary.rules < RulesVersion::V2 {
            return Ok(());
        }
        let silence_ms = current.heartbeat_uptime_ms - previous.heartbeat_uptime_ms;
        if silence_ms > self.get_min_outage_ms() {
            self.count_downtime(&current.provider, silence_ms)?;
        }
        if previous.boot_id.is_some() && current.boot_id != previous.boot_id {
            self.update_audits(&current.provider, |_, audits| {
                audits.row.running.iter_mut().for_each(RunningChallenge::record_restart);
                Ok::<_, StoreError>(())
            })?;
        }
        Ok(())
    }

    /// Starts a lag period for a provider whose `previous` heartbeat is long ago.
    fn record_return(&mut self, previous: &Liveness) -> Result<(), StoreError> {
        let (provider, heartbeat_time_ms) = (&previous.provider, previous.heartbeat_time_ms);
        let is_v5 = self.summary.rules >= RulesVersion::V5;
        self.update_audits(provider, |ledger, audits| {
            if is_v5 {
                ledger.exclude_outage_from_lags(audits, previous.heartbeat_uptime_ms)?;
            }
            match audits.row.declarations.get_period(&ledger.summary.clock) {
                Some(period) if !is_v5 || period.kind == RecoveryKind::DiskLoss => {
                    // A new record tells the provider of the period, and voids a `FinishRecovery` that is in flight.
                    let record_index = ledger.append_recovery_record(provider, period.kind);
                    let since_time_ms = period.since_time_ms.min(heartbeat_time_ms);
                    audits.row.declarations.period = Some(RecoveryPeriod { record_index, since_time_ms, ..period });
                    // A disk loss with the new index permits copying the buckets that the provider has joined since.
                    ledger.postpone_release_challenges(audits)?;
                    // The recovery's allowance may end before the provider has caught up.
                    if is_v5 {
                        let end_uptime_ms = ledger.summary.clock.uptime_ms + ledger.get_lag_length_ms();
                        ledger.add_earlier_lag(
                            provider,
                            EarlierLag { since_time_ms: heartbeat_time_ms, end_uptime_ms },
                        )?;
                    }
                    Ok(())
                }
                _ => ledger.start_lag_period(audits, heartbeat_time_ms),
            }
        })
    }

    /// Gives each lag that was open at `heartbeat_uptime_ms` the time that it had left then, if the silence since counts
    /// as downtime.
    fn exclude_outage_from_lags(
        &mut self,
        audits: &mut ProviderAudits,
        heartbeat_uptime_ms: u64,
    ) -> Result<(), StoreError> {
        let uptime_ms = self.summary.clock.uptime_ms;
        if uptime_ms - heartbeat_uptime_ms <= self.get_min_outage_ms() {
            return Ok(());
        }
        let length_ms = self.get_lag_length_ms();
        let get_end_uptime_ms = |end_ms: u64| uptime_ms + end_ms.saturating_sub(heartbeat_uptime_ms).min(length_ms);
        if let Some(period) = audits.row.declarations.period.as_mut().filter(|period| period.kind == RecoveryKind::Lag)
        {
            period.end_uptime_ms = get_end_uptime_ms(period.end_uptime_ms);
        }
        self.extend_earlier_lags(&audits.provider, get_end_uptime_ms)
    }

    /// Treats a new incarnation as the declared loss of everything, for as long as the provider's allowance lasts.
    fn record_disk_loss(&mut self, provider: &ProviderId, incarnation: u32) -> Result<(), StoreError> {
        let full_allowance_ms = self.get_full_allowance_ms(provider)?;
        self.update_audits(provider, |ledger, audits| {
            let (clock, declarations) = (ledger.summary.clock, &mut audits.row.declarations);
            declarations.finish_disk_recovery(&clock);
            let allowance_ms = declarations.take_allowance_ms(full_allowance_ms, &clock);
            // Peers that withhold one bucket from a recovery use up the whole allowance.
            if allowance_ms.is_none() && clock.uptime_ms < declarations.next_excuse_uptime_ms {
                return Ok(());
            }
            declarations.min_binding_incarnation = incarnation;
            declarations.next_excuse_uptime_ms = clock.uptime_ms + MIN_DISK_LOSS_CHARGE_MS * ALLOWANCE_REFILL_DIVISOR;
            if let Some(allowance_ms) = allowance_ms {
                ledger.start_period(audits, RecoveryKind::DiskLoss, 0, allowance_ms);
            }
            ledger.end_running_challenges(audits)?;
            // The next sweeps close the overdue challenges. One verdict records why.
            if let Some(overdue) = ledger.view().list_overdue_challenges(provider)?.first() {
                ledger.fail_challenge(audits, &overdue.running, ChallengeFailure::DiskLoss)?;
            }
            Ok(())
        })
    }

    /// Starts the period of a disk loss, but excuses no signature, so every challenge after it is liable again.
    ///
    /// It replaces a period that is open, which does not cover the copies that were confirmed since its start.
    pub(super) fn declare_disk_damage(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        let (provider, clock) = (audits.provider, self.summary.clock);
        if self.custody.get_counts(&provider).is_empty() {
            return Ok(());
        }
        audits.row.declarations.finish_disk_recovery(&clock);
        let full_allowance_ms = self.get_full_allowance_ms(&provider)?;
        let Some(allowance_ms) = audits.row.declarations.take_allowance_ms(full_allowance_ms, &clock) else {
            return Ok(());
        };
        self.end_all_claims(&provider)?;
        self.start_period(audits, RecoveryKind::DiskLoss, 0, allowance_ms);
        self.end_running_challenges(audits)
    }

    fn end_running_challenges(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        for running in std::mem::take(&mut audits.row.running) {
            match self.is_answer_due(audits, &running)? {
                true => self.fail_or_repeat_challenge(audits, &running, ChallengeFailure::DiskLoss)?,
                false => self.cancel_challenge(&audits.provider, &running)?,
            }
        }
        Ok(())
    }

    fn get_full_allowance_ms(&self, provider: &ProviderId) -> Result<u64, StoreError> {
        let max_allowance_ms = if self.summary.rules < RulesVersion::V2 { MIN_ALLOWANCE_MS } else { MAX_ALLOWANCE_MS };
        let copy_time_ms = self.view().get_reserved_bytes(provider)? / RECOVERY_BYTES_PER_MS;
        Ok(self.bound_recovery_ms(copy_time_ms.clamp(MIN_ALLOWANCE_MS, max_allowance_ms)))
    }

    fn bound_recovery_ms(&self, length_ms: u64) -> u64 {
        length_ms.min(self.summary.max_recovery_ms.unwrap_or(u64::MAX))
    }

    fn start_period(&mut self, audits: &mut ProviderAudits, kind: RecoveryKind, since_time_ms: u64, length_ms: u64) {
        let record_index = self.append_recovery_record(&audits.provider, kind);
        let start_uptime_ms = self.summary.clock.uptime_ms;
        let end_uptime_ms = start_uptime_ms + self.bound_recovery_ms(length_ms);
        audits.row.declarations.period =
            Some(RecoveryPeriod { kind, record_index, since_time_ms, start_uptime_ms, end_uptime_ms });
    }

    fn append_recovery_record(&mut self, provider: &ProviderId, kind: RecoveryKind) -> u64 {
        let record = AuditRecord::RecoveryStarted { provider: *provider, kind };
        self.append_record(Record::Audit(record), Audience::Provider(*provider))
    }
}
