//! Moves the buckets of a provider that is evicted, exiting or offline for too long, without their owners.
//!
//! The ledger passes over the provider's buckets a few at a time, and repeats the pass while any remain.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::market::Delegation;
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, Primaries, ProviderId, PublicKey, Record};

use super::{Cause, Migration};
use crate::state::history::get_record;
use crate::state::market::PriceLimit;
use crate::state::providers::ProviderRow;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, MarketRejection, Rejection, RulesVersion, Store, StoreError, split_error};

/// The most repairs that are open at once in a small network. A slow ledger or slow providers then slow the repair down.
///
/// A repair that has timed out before does not count. Its bucket may have a second faulty primary, and then cannot be
/// sealed; such buckets would otherwise take every slot.
pub const MAX_OPEN_REPAIRS: u64 = 1024;
/// A larger network's limit, for each provider that holds a bucket.
pub const OPEN_REPAIRS_PER_PROVIDER: u64 = 16;
/// The most buckets that one step examines, which bounds the delay to the next command.
const MAX_STEP_BUCKETS: usize = 256;
/// The most repairs that one step opens. With the interval, it keeps the ledger free to decide the degraded rounds.
const MAX_STEP_REPAIRS: u64 = 32;
/// The uptime between two steps, of all providers together.
const STEP_INTERVAL_MS: u64 = 80;
/// Each open repair lengthens that interval by this much, up to one step's repairs. Under load a repair takes longer, so
/// the rate falls from 400 to 80 a second and leaves CPU time to writes. See `journal/repair-pacing.md`.
const INTERVAL_PER_OPEN_REPAIR_MS: u64 = 10;
/// The uptime between the end of one pass and the next.
const PASS_INTERVAL_MS: u64 = 5_000;

/// The uptime of the first retry of a repair after a destination had no space for this epoch of this bucket.
const FIRST_FAILURES: Table<(BucketId, u32), u64> = Table::new(TableId::FirstRepairFailures);

/// The progress of the pass over one provider's buckets.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RepairScan {
    /// The history index at which the pass continues.
    next_index: u64,
    last_step_uptime_ms: Option<u64>,
}

impl RepairScan {
    fn has_step_within(&self, interval_ms: u64, uptime_ms: u64) -> bool {
        self.last_step_uptime_ms.is_some_and(|step_ms| uptime_ms < step_ms + interval_ms)
    }
}

impl<S: Store> Ledger<S> {
    /// Takes one step for the leaving provider that has waited longest.
    pub(crate) fn advance_repairs(&mut self) -> Result<(), StoreError> {
        let uptime_ms = self.summary.clock.uptime_ms;
        let leaving = self.providers.values().filter(|row| self.needs_repair(row));
        let rows = leaving.map(|row| (row.record.provider, self.custody.get_row(&row.record.provider)));
        let rows: Vec<_> = rows.filter(|(_, row)| row.counts.primary_count > row.counts.repair_count).collect();
        let open_count: u64 = rows.iter().map(|(_, row)| row.limited_repair_count).sum();
        let paced_count = if self.summary.rules >= RulesVersion::V5 { open_count.min(MAX_STEP_REPAIRS) } else { 0 };
        let interval_ms = STEP_INTERVAL_MS + INTERVAL_PER_OPEN_REPAIR_MS * paced_count;
        if rows.iter().any(|(_, row)| row.scan.has_step_within(interval_ms, uptime_ms)) {
            return Ok(());
        }
        let is_due = |scan: &RepairScan| scan.next_index > 0 || !scan.has_step_within(PASS_INTERVAL_MS, uptime_ms);
        let due_rows = rows.into_iter().filter(|(_, row)| is_due(&row.scan));
        let Some((provider, row)) = due_rows.min_by_key(|(_, row)| row.scan.last_step_uptime_ms) else { return Ok(()) };
        if !self.can_open_repairs(MAX_STEP_REPAIRS) {
            return Ok(());
        }
        let indexes = self.view().list_memberships(provider, row.scan.next_index, MAX_STEP_BUCKETS)?;
        let mut next_index = indexes.get(MAX_STEP_BUCKETS - 1).map_or(0, |index| index + 1);
        let is_voluntary = self.providers.get(&provider).is_some_and(|row| !self.has_failed(row));
        for index in indexes {
            if self.custody.get_row(&provider).counts.repair_count == row.counts.repair_count + MAX_STEP_REPAIRS {
                next_index = index;
                break;
            }
            let Record::Bucket(record) = get_record(&self.store, index)?.record else { continue };
            if is_voluntary && self.postpone_exit_if_blocked(&provider, &record.bucket)? {
                continue;
            }
            self.update_migration(&record.bucket, |ledger, migration| {
                let is_due = migration.active.epoch == record.epoch && migration.row.open.is_none();
                if is_due { ledger.open_repair(migration, provider) } else { Ok(()) }
            })?;
        }
        self.custody.update_row(&mut self.store, provider, |row| {
            row.scan = RepairScan { next_index, last_step_uptime_ms: Some(uptime_ms) };
        });
        Ok(())
    }

    pub(super) fn can_open_repairs(&self, count: u64) -> bool {
        let (mut open_count, mut scaled_limit) = (0, 0);
        for row in self.providers.keys().map(|provider| self.custody.get_row(provider)) {
            open_count += row.limited_repair_count;
            if row.counts.primary_count > 0 && self.summary.rules >= RulesVersion::V4 {
                scaled_limit += OPEN_REPAIRS_PER_PROVIDER;
            }
        }
        // After an accepted loss, primaries first post the seals of the migrations that it has given up.
        let is_paused = self.summary.rules >= RulesVersion::V5 && self.summary.is_restoring_revocations();
        !is_paused && open_count + count <= MAX_OPEN_REPAIRS.max(scaled_limit)
    }

    /// Returns true if the provider's buckets must move to others.
    pub(super) fn needs_repair(&self, row: &ProviderRow) -> bool {
        row.is_exiting || self.has_failed(row)
    }

    /// Returns true if the provider is evicted, or has been offline for too long.
    fn has_failed(&self, row: &ProviderRow) -> bool {
        let silence_ms = self.summary.clock.uptime_ms - row.heartbeat_uptime_ms;
        row.penalties.is_evicted || (row.is_offline && silence_ms >= self.summary.market.config.repair_delay_ms)
    }

    /// Opens a migration away from `provider`, if a replacement has an offer and capacity for the bucket.
    ///
    /// An expensive replacement shortens the bucket's paid term without its owner's consent, so only an avoided
    /// provider is a later choice.
    pub(super) fn open_repair(&mut self, migration: &mut Migration, provider: ProviderId) -> Result<(), StoreError> {
        if self.is_frozen_by_loss(migration)? {
            return Ok(());
        }
        let avoided: Vec<ProviderId> = self.view().list_avoided_providers()?.into_keys().collect();
        let mut first_excluded = avoided.clone();
        // A cheap provider that cannot copy the bucket would otherwise be chosen in every attempt.
        let has_failed = self.summary.rules >= RulesVersion::V3
            && matches!(
                migration.row.last_abort,
                Some((_, AbortReason::DestinationFull(_) | AbortReason::CopyTimeout))
            );
        if has_failed {
            first_excluded.extend(&migration.row.suspects);
            first_excluded.sort_unstable();
        }
        let is_cheap_retry_allowed = matches!(migration.row.last_abort, Some((_, AbortReason::DestinationFull(_))))
            && self.is_failure_recent(migration)?;
        let attempts = [
            Some((&first_excluded[..], PriceLimit::Repair)),
            is_cheap_retry_allowed.then_some((&avoided, PriceLimit::Repair)),
            Some((&avoided, PriceLimit::None)),
            (!avoided.is_empty()).then_some((&[], PriceLimit::None)),
        ];
        for (excluded, price_limit) in attempts.into_iter().flatten() {
            if migration.row.open.is_none() {
                self.try_repair(migration, provider, excluded, price_limit)?;
            }
        }
        Ok(())
    }

    /// Returns true for `repair_delay_ms` from its first call in the active epoch. A destination gets as long to recover
    /// as a primary, before a far more expensive provider takes its place.
    fn is_failure_recent(&mut self, migration: &Migration) -> Result<bool, StoreError> {
        if self.summary.rules < RulesVersion::V4 {
            return Ok(false);
        }
        let (key, uptime_ms) = ((migration.active.bucket, migration.active.epoch), self.summary.clock.uptime_ms);
        let first_ms = FIRST_FAILURES.get(&self.store, &key)?;
        if first_ms.is_none() {
            FIRST_FAILURES.put(&mut self.store, &key, &uptime_ms);
            self.schedule_row_deletion(FIRST_FAILURES.encode_key(&key));
        }
        Ok(uptime_ms - first_ms.unwrap_or(uptime_ms) < self.summary.market.config.repair_delay_ms)
    }

    /// `excluded` is sorted.
    fn try_repair(
        &mut self,
        migration: &mut Migration,
        provider: ProviderId,
        excluded: &[ProviderId],
        price_limit: PriceLimit,
    ) -> Result<(), StoreError> {
        let bucket = migration.active.bucket;
        let mut destinations = self.list_destinations(&bucket, price_limit)?;
        destinations.retain(|other| *other != provider && excluded.binary_search(other).is_err());
        let delegation = self.view().get_delegation(&bucket)?.filter(|_| self.summary.rules >= RulesVersion::V3);
        while let Some(primaries) = self.plan_repair(migration, provider, &destinations, delegation.as_ref()) {
            match split_error(self.reserve_target(&migration.active, &primaries, price_limit))? {
                Ok(()) => {
                    self.open_migration(migration, primaries, Cause::Repair(provider));
                    self.count_planned_quota(migration)?;
                    break;
                }
                Err(Rejection::Market(MarketRejection::Ineligible { provider, .. }))
                    if destinations.contains(&provider) =>
                {
                    destinations.retain(|other| *other != provider);
                    self.repair_candidates = None;
                }
                Err(_) => break,
            }
        }
        Ok(())
    }

    /// Returns the primaries with `provider` and each leaving one replaced, as far as replacements exist. Returns
    /// `None` if there is none, or if too few primaries are online to seal the epoch.
    fn plan_repair(
        &self,
        migration: &Migration,
        provider: ProviderId,
        destinations: &[ProviderId],
        delegation: Option<&Delegation>,
    ) -> Option<Primaries> {
        let rows = migration.active.primaries.0.each_ref().map(|provider| self.providers.get(provider));
        let mut rows = [rows[0]?, rows[1]?, rows[2]?];
        if rows.iter().filter(|row| row.is_offline).count() > 1 {
            return None;
        }
        for index in 0..rows.len() {
            let other_operators = [1, 2].map(|offset| rows[(index + offset) % 3].record.operator);
            if rows[index].record.provider == provider || self.needs_repair(rows[index]) {
                rows[index] = self
                    .select_replacement(migration, &other_operators, destinations, delegation)
                    .unwrap_or(rows[index]);
            }
        }
        Some(Primaries(rows.map(|row| row.record.provider))).filter(|target| *target != migration.active.primaries)
    }

    /// Prefers an operator that `delegation` lists, and then the provider with the fewest copies in progress or
    /// unconfirmed, so one that is slow or stalls gets few.
    fn select_replacement(
        &self,
        migration: &Migration,
        excluded_operators: &[PublicKey],
        destinations: &[ProviderId],
        delegation: Option<&Delegation>,
    ) -> Option<&ProviderRow> {
        let seed = hash_tagged("bucketlog/repair/1", &(migration.active.bucket, migration.row.latest_epoch));
        let candidates = destinations
            .iter()
            .filter_map(|provider| self.providers.get(provider))
            .filter(|row| row.record.status.accepts_buckets() && !excluded_operators.contains(&row.record.operator));
        candidates.min_by_key(|row| {
            let provider: ProviderId = row.record.provider;
            let distance: [u8; 8] = std::array::from_fn(|index| provider.0[index] ^ seed.0[index]);
            let custody = self.custody.get_row(&provider);
            let copy_count = custody.counts.joining_count + custody.unconfirmed_count;
            let suspect_index = migration.row.suspects.iter().position(|suspect| *suspect == provider);
            let suspect_rank = suspect_index.map(|index| if self.summary.rules < RulesVersion::V3 { 0 } else { index });
            let is_unlisted = delegation.is_some_and(|delegation| !delegation.allows_operator(&row.record.operator));
            (suspect_rank, is_unlisted, copy_count, distance)
        })
    }
}
