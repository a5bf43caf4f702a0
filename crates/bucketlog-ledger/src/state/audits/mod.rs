//! Storage challenges, loss declarations and recovery periods.
//!
//! Each provider has one row with its running challenges and declarations, and a queue of challenges that wait.
//!
#![cfg_attr(doc, doc = include_str!("README.md"))]

mod challenges;
mod command;
mod earlier_lags;
mod losses;
mod obligations;
mod overdue;
mod possession;
mod queue;
mod release;
mod supply_reports;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{Challenge, RecoveryKind};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, Digest, ProviderId};
use bucketlog_rpc::ledger::AuditStatus;

use self::challenges::RunningChallenge;
pub use self::command::{AuditAction, AuditCommand};
use self::losses::Declarations;
use self::queue::QueueState;
pub use self::queue::{MAX_RUNNING_CHALLENGES, SAMPLE_DEPOSIT, SAMPLES_PER_SECOND};
use super::store::{Table, TableId};
use super::{ApplyError, Ledger, Outcome, Store, StoreError, View};

const AUDITS: Table<ProviderId, AuditRow> = Table::new(TableId::Audits);
/// The hash of every audit command's randomness. No query reveals it.
const ENTROPY: Table<(), Digest> = Table::new(TableId::AuditEntropy);
pub(super) const RECOVERY_LIMIT: Table<(), Option<u64>> = Table::new(TableId::RecoveryLimit);
/// The terms of each challenge that has started.
const STARTED: Table<Digest, Challenge> = Table::new(TableId::StartedChallenges);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct AuditRow {
    /// Challenges with a deposit, and then the ledger's own. Each queue has its own limits, so neither delays the other.
    queues: [QueueState; 2],
    running: Vec<RunningChallenge>,
    /// The uptime up to which the running challenges' clocks have been advanced.
    clock_uptime_ms: u64,
    is_sweep_scheduled: bool,
    declarations: Declarations,
}

impl AuditRow {
    fn count_queued(&self) -> u64 {
        self.queues.iter().map(QueueState::get_length).sum()
    }
}

/// One provider's row, during a change.
struct ProviderAudits {
    provider: ProviderId,
    row: AuditRow,
    /// The bucket and case of each challenge that has left the queue during the change.
    dequeued: Vec<(BucketId, Digest)>,
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_audit(&mut self, command: &AuditCommand) -> Result<Outcome, ApplyError> {
        let AuditCommand { sender, entropy, action } = command;
        let mixed = hash_tagged("bucketlog/audit-entropy/1", &(ENTROPY.get(&self.store, &())?, entropy));
        ENTROPY.put(&mut self.store, &(), &mixed);
        if let AuditAction::OpenChallenges(requests) = action {
            return Ok(self.open_challenges(sender, requests)?);
        }
        self.get_provider_row(sender)?;
        // A report changes the rows of other providers.
        if let AuditAction::ReportNoOutageSupply { since_time_ms, end_index } = *action {
            self.resolve_awaited_answers(sender, since_time_ms, end_index)?;
            return Ok(Outcome::Applied);
        }
        self.update_audits(sender, |ledger, audits| match action {
            AuditAction::OpenChallenges(_) | AuditAction::ReportNoOutageSupply { .. } => Ok(()),
            AuditAction::AnswerChallenge { case, challenge } => ledger.pass_challenge(audits, case, challenge),
            AuditAction::DeclareLoss(loss) => ledger.declare_loss(audits, loss),
            AuditAction::Exonerate { case, challenge } => ledger.exonerate_provider(audits, case, challenge),
            AuditAction::ReportUndelivered(loss) => ledger.report_undelivered(audits, loss),
            AuditAction::SettleOverdue { case, challenge, scope, has_samples } => {
                ledger.settle_overdue_challenge(audits, (case, challenge), scope, *has_samples)
            }
            AuditAction::ClaimPossession { position, byte_counts } => {
                ledger.claim_possession(sender, position, byte_counts)
            }
            AuditAction::DeclareDiskDamage => Ok(ledger.declare_disk_damage(audits)?),
            AuditAction::DeclareLag => ledger.declare_lag(audits),
            AuditAction::FinishRecovery { record_index } => {
                ledger.finish_recovery(audits, *record_index);
                Ok(())
            }
        })?;
        Ok(Outcome::Applied)
    }

    pub(super) fn limit_recovery(&mut self, max_recovery_ms: Option<u64>) -> Outcome {
        self.summary.max_recovery_ms = max_recovery_ms;
        RECOVERY_LIMIT.put(&mut self.store, &(), &max_recovery_ms);
        Outcome::Applied
    }

    /// Returns the outcome of a heartbeat, which tells `provider` of its running challenges.
    pub(super) fn acknowledge_heartbeat(&self, provider: &ProviderId) -> Result<Outcome, StoreError> {
        let challenges =
            self.view().load_challenges(provider, &AUDITS.get(&self.store, provider)?.unwrap_or_default())?;
        Ok(if challenges.is_empty() { Outcome::Applied } else { Outcome::Challenges(challenges) })
    }

    /// Deletes the rows of challenge `case`, unless it is still open.
    pub(super) fn delete_closed_challenge(&mut self, provider: &ProviderId, case: &Digest) -> Result<(), StoreError> {
        if AUDITS.get(&self.store, provider)?.unwrap_or_default().running.iter().all(|running| running.case != *case)
            && self.view().find_overdue_challenge(provider, case)?.is_none()
        {
            STARTED.delete(&mut self.store, case);
            queue::CASES.delete(&mut self.store, case);
        }
        Ok(())
    }

    /// Handles [`super::deadlines::Deadline::AuditSweep`].
    pub(super) fn sweep_audits(&mut self, provider: &ProviderId) -> Result<(), StoreError> {
        self.update_audits(provider, |ledger, audits| {
            audits.row.is_sweep_scheduled = false;
            ledger.expire_challenges(audits)?;
            ledger.review_overdue_challenges(audits)
        })
    }

    /// Runs `update` on the provider's row with current clocks, and then starts the queued challenges that fit.
    /// An `update` that rejects must have changed nothing.
    fn update_audits<E: From<StoreError>>(
        &mut self,
        provider: &ProviderId,
        update: impl FnOnce(&mut Self, &mut ProviderAudits) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut audits = self.load_audits(provider)?;
        let mut challenges = Vec::from_iter(audits.row.running.iter().map(|running| (running.bucket, running.case)));
        update(self, &mut audits)?;
        self.start_queued_challenges(&mut audits)?;
        self.save_audits(&mut audits)?;
        challenges.append(&mut audits.dequeued);
        challenges.retain(|(_, case)| audits.row.running.iter().all(|running| running.case != *case));
        Ok(self.end_obligations(provider, challenges)?)
    }

    fn load_audits(&self, provider: &ProviderId) -> Result<ProviderAudits, StoreError> {
        let row = AUDITS.get(&self.store, provider)?.unwrap_or_default();
        let mut audits = ProviderAudits { provider: *provider, row, dequeued: Vec::new() };
        self.advance_challenge_clocks(&mut audits);
        Ok(audits)
    }

    fn save_audits(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        self.schedule_sweep(audits)?;
        AUDITS.put(&mut self.store, &audits.provider, &audits.row);
        Ok(())
    }

    /// Returns a value that nobody outside the ledger can predict.
    fn draw_seed(&self, case: &Digest) -> Result<Digest, StoreError> {
        let inputs = (ENTROPY.get(&self.store, &())?, self.summary.frontier.root(), self.summary.clock.time_ms, case);
        Ok(hash_tagged("bucketlog/challenge-seed/1", &inputs))
    }
}

impl<S: Store> View<'_, S> {
    fn load_challenges(&self, provider: &ProviderId, row: &AuditRow) -> Result<Vec<(Digest, Challenge)>, StoreError> {
        let overdue_cases = self.list_overdue_challenges(provider)?.into_iter().map(|overdue| overdue.running.case);
        let cases = overdue_cases.chain(row.running.iter().map(|running| running.case));
        cases.map(|case| Ok((case, STARTED.get_required(self.store, &case)?))).collect()
    }

    /// Returns true if `provider` is recovering from a disk loss that it declared after history index `record_index`.
    pub fn is_recovering_since(&self, provider: &ProviderId, record_index: u64) -> Result<bool, StoreError> {
        let Some(row) = AUDITS.get(self.store, provider)? else { return Ok(false) };
        let recovery = row.declarations.describe_recovery(&self.summary.clock);
        Ok(recovery.is_some_and(|period| period.kind == RecoveryKind::DiskLoss && period.record_index > record_index))
    }

    /// Returns what `provider` must answer and what it may copy, with the declared losses of `bucket` only.
    pub fn get_audit_status(&self, provider: &ProviderId, bucket: Option<BucketId>) -> Result<AuditStatus, StoreError> {
        let row = AUDITS.get(self.store, provider)?.unwrap_or_default();
        let clock = &self.summary.clock;
        let losses = row.declarations.list_losses(clock).filter(|declared| Some(declared.loss.bucket) == bucket);
        let recovery = row.declarations.describe_recovery(clock);
        let recovery = recovery.map(|recovery| self.include_earlier_lags(provider, recovery)).transpose()?;
        let (claims, has_all_claims) = self.list_claims(provider, bucket)?;
        Ok(AuditStatus {
            claims,
            has_all_claims,
            confirmed_byte_count: bucket.map_or(Ok(0), |bucket| self.get_confirmed_byte_count(provider, &bucket))?,
            challenges: self.load_challenges(provider, &row)?,
            queued_count: row.count_queued(),
            losses: losses.map(|declared| declared.loss.bytes).collect(),
            recovery,
            time_ms: clock.time_ms,
            supply_report_index: self.get_supply_report_index(provider)?,
            silence_ms: self.get_silence_ms(provider)?,
            is_joining: bucket.map_or(Ok(false), |bucket| self.is_joining(&bucket, provider))?,
        })
    }
}
