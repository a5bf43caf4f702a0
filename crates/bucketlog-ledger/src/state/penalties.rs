//! Deprioritization, suspension and eviction, and the count of rounds that the ledger decides without a provider.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{ProviderId, PublicKey};

use super::deadlines::Deadline;
use super::providers::ProviderRow;
use super::store::{Table, TableId};
use super::{Ledger, RulesVersion, Store, StoreError};

/// The providers that are evicted only until they have answered their overdue challenges.
const PROVISIONAL_EVICTIONS: Table<ProviderId, ()> = Table::new(TableId::ProvisionalEvictions);

/// The length of a first demotion of either kind. Each further one is twice as long.
pub const SUSPENSION_MS: u64 = 30_000;
const MAX_DOUBLING_COUNT: u32 = 7;
/// After this long without a demotion of one kind, the next one counts as the first.
const SUSPENSION_MEMORY_MS: u64 = 3_600_000;
/// Absences are counted in intervals of this much uptime.
pub const ABSENCE_INTERVAL_MS: u64 = 5_000;
/// A provider is absent in an interval if two operators have had this many rounds decided without it.
pub const MIN_ABSENT_ROUND_COUNT: u32 = 20;
/// It must also miss the median provider's rounds divided by this, because a busy honest provider is late for a few.
const ABSENT_SHARE_DIVISOR: u32 = 8;
/// A provider is deprioritized when it is absent in this many consecutive intervals. A restart takes fewer.
pub const MIN_ABSENT_INTERVAL_COUNT: u32 = 4;

/// Why leader ranking skips a provider for a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Demotion {
    /// The penalty of a verdict.
    Suspension,
    /// Its rounds are slow. That may be its peers' fault, so it costs the provider nothing.
    Deprioritization,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct DemotionState {
    is_in_force: bool,
    /// The uptime at which the latest demotion ends.
    end_uptime_ms: u64,
    count: u32,
}

/// A provider's history of faults.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct PenaltyState {
    pub is_evicted: bool,
    /// Indexed by [`Demotion`].
    demotions: [DemotionState; 2],
    absence: Absence,
    activity: Activity,
    /// The ledger time at which the provider last returned from being offline.
    return_time_ms: Option<u64>,
    /// The ledger time at which the provider last declared the loss of its disk.
    pub disk_loss_time_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Absence {
    interval_index: u64,
    round_count: u32,
    required_round_count: u32,
    first_reporter: Option<PublicKey>,
    has_second_reporter: bool,
    /// The number of consecutive intervals before this one in which the provider was absent.
    previous_interval_count: u32,
}

/// The checkpoints that a provider has anchored in one interval and in the one before it.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Activity {
    interval_index: u64,
    checkpoint_count: u32,
    previous_checkpoint_count: u32,
}

impl Activity {
    fn advance_to(self, interval_index: u64) -> Self {
        match interval_index - self.interval_index {
            0 => self,
            1 => Self { interval_index, checkpoint_count: 0, previous_checkpoint_count: self.checkpoint_count },
            _ => Self { interval_index, ..Self::default() },
        }
    }
}

impl Absence {
    fn is_absent(&self) -> bool {
        self.round_count >= self.required_round_count && self.has_second_reporter
    }
}

impl PenaltyState {
    pub fn is_demoted(&self, demotion: Demotion) -> bool {
        self.demotions[demotion as usize].is_in_force
    }

    pub fn record_return(&mut self, time_ms: u64) {
        (self.return_time_ms, self.absence) = (Some(time_ms), Absence::default());
    }
}

impl<S: Store> Ledger<S> {
    /// Returns true if `provider` has been offline, or has lost its disk, at or after ledger time `time_ms`.
    pub(super) fn is_offline_since(&self, provider: &ProviderId, time_ms: u64) -> bool {
        self.providers.get(provider).is_none_or(|row| row.is_offline || row.penalties.return_time_ms >= Some(time_ms))
            || self.has_lost_disk_since(provider, time_ms)
    }

    pub(super) fn has_lost_disk_since(&self, provider: &ProviderId, time_ms: u64) -> bool {
        self.providers.get(provider).is_some_and(|row| row.penalties.disk_loss_time_ms >= Some(time_ms))
    }

    pub(super) fn evict_provider(&mut self, provider: &ProviderId) {
        PROVISIONAL_EVICTIONS.delete(&mut self.store, provider);
        self.update_provider_row(provider, |row| row.penalties.is_evicted = true);
    }

    pub(super) fn evict_provisionally(&mut self, provider: &ProviderId) {
        if !self.is_evicted(provider) {
            self.evict_provider(provider);
            PROVISIONAL_EVICTIONS.put(&mut self.store, provider, &());
        }
    }

    pub(super) fn end_provisional_eviction(&mut self, provider: &ProviderId) -> Result<(), StoreError> {
        if PROVISIONAL_EVICTIONS.get(&self.store, provider)?.is_some() {
            PROVISIONAL_EVICTIONS.delete(&mut self.store, provider);
            self.update_provider_row(provider, |row| row.penalties.is_evicted = false);
        }
        Ok(())
    }

    pub(super) fn is_permanently_evicted(&self, provider: &ProviderId) -> Result<bool, StoreError> {
        Ok(self.is_evicted(provider) && PROVISIONAL_EVICTIONS.get(&self.store, provider)?.is_none())
    }

    fn is_evicted(&self, provider: &ProviderId) -> bool {
        self.providers.get(provider).is_some_and(|row| row.penalties.is_evicted)
    }

    /// Starts a demotion, or extends the current one to its full length from now.
    pub(super) fn demote_provider(&mut self, provider: &ProviderId, demotion: Demotion) {
        let index = demotion as usize;
        let Some(mut state) = self.providers.get(provider).map(|row| row.penalties.demotions[index]) else { return };
        let uptime_ms = self.summary.clock.uptime_ms;
        let is_new = !std::mem::replace(&mut state.is_in_force, true);
        if is_new {
            let is_remembered = uptime_ms < state.end_uptime_ms + SUSPENSION_MEMORY_MS;
            state.count = if is_remembered { state.count.saturating_add(1) } else { 1 };
        }
        state.end_uptime_ms = uptime_ms + (SUSPENSION_MS << (state.count - 1).min(MAX_DOUBLING_COUNT));
        if is_new {
            self.schedule_deadline(state.end_uptime_ms, Deadline::DemotionEnd(*provider, demotion));
        }
        self.update_provider_row(provider, |row| row.penalties.demotions[index] = state);
    }

    pub(super) fn end_demotion(&mut self, provider: &ProviderId, demotion: Demotion) {
        let index = demotion as usize;
        match self.providers.get(provider).map(|row| row.penalties.demotions[index].end_uptime_ms) {
            Some(end_ms) if end_ms > self.summary.clock.uptime_ms => {
                self.schedule_deadline(end_ms, Deadline::DemotionEnd(*provider, demotion));
            }
            _ => self.update_provider_row(provider, |row| row.penalties.demotions[index].is_in_force = false),
        }
    }

    /// Counts the checkpoints of a new anchor of `provider`.
    pub(super) fn record_activity(&mut self, provider: &ProviderId, checkpoint_count: u32) {
        let interval_index = self.summary.clock.uptime_ms / ABSENCE_INTERVAL_MS;
        self.update_provider_row(provider, |row| {
            let activity = &mut row.penalties.activity;
            *activity = activity.advance_to(interval_index);
            activity.checkpoint_count = activity.checkpoint_count.saturating_add(checkpoint_count);
        });
    }

    /// Counts a round that `reporter` had the ledger decide without the support of `provider`.
    ///
    /// A leader that withholds its proposals cannot vote for the rounds that replace them, so it is absent from those.
    pub(super) fn record_absence(&mut self, provider: &ProviderId, reporter: &ProviderId) {
        let (Some(row), Some(reporter_row)) = (self.providers.get(provider), self.providers.get(reporter)) else {
            return;
        };
        let interval_index = self.summary.clock.uptime_ms / ABSENCE_INTERVAL_MS;
        let mut absence = row.penalties.absence;
        if row.is_offline || provider == reporter || (absence.interval_index == interval_index && absence.is_absent()) {
            return;
        }
        if absence.interval_index != interval_index || absence.round_count == 0 {
            let is_consecutive = absence.is_absent() && absence.interval_index + 1 == interval_index;
            let previous_interval_count = if is_consecutive { absence.previous_interval_count + 1 } else { 0 };
            let required_round_count =
                MIN_ABSENT_ROUND_COUNT.max(self.get_median_round_count(interval_index) / ABSENT_SHARE_DIVISOR);
            absence = Absence { interval_index, required_round_count, previous_interval_count, ..Absence::default() };
        }
        let operator = reporter_row.record.operator;
        absence.round_count = absence.round_count.saturating_add(1);
        absence.has_second_reporter |= *absence.first_reporter.get_or_insert(operator) != operator;
        let should_deprioritize = absence.is_absent()
            && absence.previous_interval_count + 1 >= MIN_ABSENT_INTERVAL_COUNT
            && self.can_demote(provider, Demotion::Deprioritization);
        self.update_provider_row(provider, |row| row.penalties.absence = absence);
        if should_deprioritize {
            self.demote_provider(provider, Demotion::Deprioritization);
        }
    }

    /// Returns the median over the online providers of the checkpoints that they anchored in the previous interval.
    /// An adversary can inflate its own count, but not the median.
    fn get_median_round_count(&self, interval_index: u64) -> u32 {
        let rows = self.list_custodians().filter(|row| !row.is_offline);
        let mut counts: Vec<_> =
            rows.map(|row| row.penalties.activity.advance_to(interval_index).previous_checkpoint_count).collect();
        counts.sort_unstable();
        counts.get(counts.len() / 2).copied().unwrap_or(0)
    }

    /// Returns false if `demotion` would then apply to more than a third of the providers. In a general overload it
    /// would otherwise leave none to lead or to take buckets.
    pub(super) fn can_demote(&self, provider: &ProviderId, demotion: Demotion) -> bool {
        let is_demoted = |row: &&ProviderRow| row.penalties.is_demoted(demotion);
        self.providers.get(provider).filter(is_demoted).is_some()
            || 3 * (self.providers.values().filter(is_demoted).count() + 1) <= self.list_custodians().count()
    }

    /// Lists the providers that hold a bucket. Any other may have registered for free.
    fn list_custodians(&self) -> impl Iterator<Item = &ProviderRow> {
        self.providers.values().filter(|row| {
            self.summary.rules < RulesVersion::V3 || !self.custody.get_counts(&row.record.provider).is_empty()
        })
    }
}
