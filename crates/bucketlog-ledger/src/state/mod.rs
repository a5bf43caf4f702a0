//! The ledger's deterministic state machine. It performs no I/O, and reads no clock.
//!
//! [`Command::verify`] checks a transaction's signatures, [`Ledger::apply`] executes the command, and [`View`] answers
//! queries. Each concern has one module, which owns its tables, its commands' rules and its queries.

mod allowances;
mod anchors;
mod audits;
mod boot_clocks;
mod buckets;
mod clock;
mod command;
mod deadlines;
mod deposits;
mod devices;
mod disputes;
mod faults;
mod feeds;
mod history;
mod management;
mod market;
mod membership;
mod migration;
mod outages;
mod penalties;
mod providers;
mod pruning;
mod recovery;
mod registry;
mod rejection;
mod rules;
mod store;
mod verdicts;

use std::sync::Arc;

use bucketlog_proof::{Frontier, LedgerHead, VerifyError};
pub use bucketlog_rpc::ledger::{BucketEntry, FeedBatch, FeedRecord, Outcome, ProviderEntry};

pub use self::audits::{AuditAction, AuditCommand, MAX_RUNNING_CHALLENGES, SAMPLE_DEPOSIT, SAMPLES_PER_SECOND};
pub use self::boot_clocks::{BootClocks, BootTime};
pub use self::buckets::list_bucket_keys;
pub use self::clock::{Clock, TICK_INTERVAL_MS};
pub use self::command::{Command, InvalidOwner, VerifiedBucketRequest, VerifiedRegistration, VerifiedSubmission};
use self::deadlines::DeadlineQueue;
pub use self::devices::DeviceRejection;
pub use self::disputes::{DisputeCommand, DisputeRejection, DisputeRequest, VerifiedAnswer};
pub use self::faults::{AVOIDANCE_MS, MAX_RECENT_DOWNTIME_MS};
pub use self::feeds::Audience;
pub use self::history::{AppendedRecord, NodeCache};
pub use self::management::{ManagementCommand, VerifiedDelegationRequest};
pub use self::market::{MarketRejection, MarketSummary, OPERATION_FEE, Supply, USAGE_REPORT_TIMEOUT_MS};
pub use self::membership::{AcceptedLoss, MembershipCommand, MembershipRejection, MembershipState};
use self::migration::{CustodyTable, RepairCandidate};
pub use self::migration::{
    EpochCause, MAX_OPEN_REPAIRS, MIN_REPAIR_TIMEOUT_MS, MigrationCommand, MigrationRejection,
    OPEN_REPAIRS_PER_PROVIDER, SEAL_TIMEOUT_MS, VerifiedMigrationRequest,
};
pub use self::penalties::{ABSENCE_INTERVAL_MS, MIN_ABSENT_INTERVAL_COUNT, MIN_ABSENT_ROUND_COUNT, SUSPENSION_MS};
pub use self::providers::HEARTBEAT_TIMEOUT_MS;
pub use self::pruning::{DEFAULT_RETENTION_MS, MIN_RETENTION_MS, Pruning};
pub use self::registry::MAX_PROVIDER_COUNT;
use self::registry::Registry;
pub use self::rejection::Rejection;
pub use self::rules::RulesVersion;
pub use self::store::{MemoryStore, RowVisitor, Store, StoreError};
use self::store::{Table, TableId};

/// The history size, clock, history bytes and decision count.
const SUMMARY: Table<(), (u64, Clock, u64, u64)> = Table::new(TableId::Summary);

/// The state machine. Equal sequences of commands and timestamps give equal stores.
#[derive(Clone, Debug)]
pub struct Ledger<S> {
    store: S,
    summary: Summary,
    providers: Registry,
    deadlines: DeadlineQueue,
    custody: CustodyTable,
    /// Loaded at most once per command, unless one of them has run out of capacity.
    repair_candidates: Option<Vec<RepairCandidate>>,
    /// The records of the command in progress.
    appended: Vec<AppendedRecord>,
}

/// The state that belongs to no table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub rules: RulesVersion,
    pub frontier: Frontier,
    pub clock: Clock,
    /// The readings at the latest command.
    pub boot_clocks: BootClocks,
    /// The encoded size of all records and their times.
    pub history_bytes: u64,
    pub decision_count: u64,
    pub market: MarketSummary,
    pub pruning: Pruning,
    pub max_recovery_ms: Option<u64>,
    pub departure_delay_ms: Option<u64>,
    /// `None` until an operator first consents to a change of the ledger's nodes.
    pub membership: Option<Arc<MembershipState>>,
    pub accepted_loss: Option<AcceptedLoss>,
}

/// The effects of one command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    pub result: Result<Outcome, Rejection>,
    pub records: Vec<AppendedRecord>,
}

/// Read access to a ledger. `store` must not change while the view exists.
#[derive(Debug)]
pub struct View<'a, S> {
    pub store: &'a S,
    pub summary: &'a Summary,
}

/// Why a command or one of its items did not take effect.
#[derive(Debug, thiserror::Error)]
enum ApplyError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<VerifyError> for ApplyError {
    fn from(error: VerifyError) -> Self {
        Self::Rejected(error.into())
    }
}

impl<S: Store> Ledger<S> {
    /// Loads the ledger in `store`. An empty store holds a new ledger with the latest rules.
    pub fn open(store: S) -> Result<Self, StoreError> {
        let is_new = SUMMARY.get(&store, &())?.is_none();
        let mut ledger = Self::open_replicated(store)?;
        if is_new {
            ledger.adopt_rules(RulesVersion::LATEST)?;
        }
        Ok(ledger)
    }

    /// Like [`Self::open`], for a ledger that replays a Raft log: only [`Command::AdoptRules`] changes its rules.
    pub fn open_replicated(store: S) -> Result<Self, StoreError> {
        let rules = RulesVersion::load(&store)?;
        let (size, clock, history_bytes, decision_count) = SUMMARY.get(&store, &())?.unwrap_or_default();
        let (frontier, market) = (history::load_frontier(&store, size)?, MarketSummary::load(&store)?);
        let (pruning, max_recovery_ms) = (Pruning::load(&store)?, audits::RECOVERY_LIMIT.get(&store, &())?.flatten());
        let boot_clocks = boot_clocks::BOOT_CLOCKS.get(&store, &())?.unwrap_or_default();
        let summary = Summary {
            rules,
            frontier,
            clock,
            boot_clocks,
            history_bytes,
            decision_count,
            market,
            pruning,
            max_recovery_ms,
            departure_delay_ms: providers::DEPARTURE_DELAY.get(&store, &())?,
            membership: MembershipState::load(&store)?,
            accepted_loss: AcceptedLoss::load(&store)?,
        };
        let (providers, deadlines) = (Registry::load(&store)?, DeadlineQueue::load(&store)?);
        Ok(Self {
            providers,
            deadlines,
            custody: CustodyTable::load(&store)?,
            summary,
            store,
            repair_candidates: None,
            appended: Vec::new(),
        })
    }

    /// Like [`Self::apply_with_boot_clocks`], without any reading.
    pub fn apply(&mut self, command: &Command, timestamp_ms: u64) -> Result<Applied, StoreError> {
        self.apply_with_boot_clocks(command, timestamp_ms, &BootClocks::default())
    }

    /// Executes `command`, which the leader received at `timestamp_ms` since the Unix epoch, and at `boot_clocks`.
    ///
    /// After an error the store holds part of the command's writes, and must be discarded.
    pub fn apply_with_boot_clocks(
        &mut self,
        command: &Command,
        timestamp_ms: u64,
        boot_clocks: &BootClocks,
    ) -> Result<Applied, StoreError> {
        let previous_uptime_ms = self.summary.clock.uptime_ms;
        self.advance_clock(command, timestamp_ms, boot_clocks);
        let liveness = self.get_liveness(command);
        let result = split_error(self.execute_command(command))?;
        self.start_due_recovery(command, liveness)?;
        self.expire_heartbeats(previous_uptime_ms)?;
        self.handle_due_deadlines()?;
        self.index_memberships();
        self.advance_repairs()?;
        self.expire_providers();
        self.repair_candidates = None;
        self.index_feeds();
        self.prune_history()?;
        self.save_summary();
        Ok(Applied { result, records: std::mem::take(&mut self.appended) })
    }

    /// Records a change of leader. The time since the previous command is not counted against any provider.
    pub fn mark_outage(&mut self) {
        self.summary.clock.mark_outage();
        self.save_summary();
    }

    pub fn view(&self) -> View<'_, S> {
        View { store: &self.store, summary: &self.summary }
    }

    /// The caller must not change any row.
    pub(crate) fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    fn execute_command(&mut self, command: &Command) -> Result<Outcome, ApplyError> {
        match &*self.resolve_devices(command)? {
            Command::Devices { sender, operation } => self.execute_device_operation(sender, operation),
            Command::Tick => Ok(Outcome::Applied),
            Command::AdoptRules(version) => Ok(self.adopt_rules(*version)?),
            Command::SetRetention { retention_ms } => Ok(self.set_retention(*retention_ms)),
            Command::SetDepartureDelay { delay_ms } => Ok(self.set_departure_delay(*delay_ms)),
            Command::LimitRecovery { max_recovery_ms } => Ok(self.limit_recovery(*max_recovery_ms)),
            Command::RegisterProvider(registration) => self.register_provider(registration),
            &Command::ReportReachability { provider, is_reachable, previous_record_index } => {
                self.report_reachability(&provider, is_reachable, previous_record_index)
            }
            Command::CreateBuckets { payer, requests } => Ok(self.create_buckets(payer, requests, None)?),
            Command::CreateBucketsWithLimit { payer, requests, max_monthly_cost } => {
                Ok(self.create_buckets(payer, requests, Some(*max_monthly_cost))?)
            }
            Command::SubmitRounds { sender, submissions } => Ok(self.submit_rounds(sender, submissions)?),
            Command::Membership(command) => self.execute_membership_command(command),
            Command::Audit(command) => self.execute_audit(command),
            Command::PostAnchor(anchor) => self.post_anchor(anchor),
            Command::PostCheckpoint { checkpoint, signers } => self.post_checkpoint(None, checkpoint, signers),
            Command::PostCheckpointWithSender { sender, checkpoint, signers } => {
                self.post_checkpoint(Some(sender), checkpoint, signers)
            }
            Command::ConfigureMarket(config) => Ok(self.configure_market(config)),
            Command::Dispute(command) => Ok(self.execute_dispute_command(command)?),
            Command::Management(command) => self.execute_management_command(command),
            Command::Recovery { sender, operation } => self.execute_recovery_operation(sender, operation),
            Command::Market { sender, operation } => self.execute_market_operation(sender, operation),
            Command::Migration(command) => Ok(self.execute_migration_command(command)?),
        }
    }

    fn save_summary(&mut self) {
        let Summary { frontier, clock, history_bytes, decision_count, .. } = &self.summary;
        SUMMARY.put(&mut self.store, &(), &(frontier.size(), *clock, *history_bytes, *decision_count));
    }
}

impl Summary {
    /// Returns the ledger time at `boot_clocks`, including an outage that no command has ended yet, or `None` if they
    /// cannot measure the time since the latest command.
    pub fn estimate_time_ms(&self, boot_clocks: &BootClocks) -> Option<u64> {
        if self.rules < RulesVersion::V4 {
            return Some(self.clock.time_ms);
        }
        let elapsed_ms = self.boot_clocks.measure_elapsed_ms(boot_clocks)?;
        Some(self.clock.time_ms.saturating_add(if elapsed_ms > clock::MAX_WORKING_GAP_MS { elapsed_ms } else { 0 }))
    }

    pub fn get_head(&self) -> LedgerHead {
        LedgerHead { size: self.frontier.size(), root: self.frontier.root() }
    }
}

/// Separates a rejection, which is a command's result, from a failure of the store.
fn split_error<T>(result: Result<T, ApplyError>) -> Result<Result<T, Rejection>, StoreError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(ApplyError::Rejected(rejection)) => Ok(Err(rejection)),
        Err(ApplyError::Store(error)) => Err(error),
    }
}
