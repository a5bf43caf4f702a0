//! What each bucket has paid for: its creation, later purchases, and the move of its payments in a migration.

mod retention;

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::limits::ENTRY_CHARGE_BYTES;
use bucketlog_proof::market::{
    Agreement, DAY_MS, Ineligibility, Limits, MAX_TERM_MS, MONTH_MS, MarketConfig, PaymentKind, Plan, Prices,
};
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, Credits, MigrationRecord, Primaries, ProviderId, ProviderStatus, PublicKey,
    Record,
};

use super::MarketRejection;
use super::escrow::EscrowBatch;
use super::listings::Load;
use super::purchases::{PAYER_TERMS, check_monthly_cost, get_monthly_cost};
use super::reservations::Reservation;
use super::shares::sum_payments;
use super::write_debts::WriteDebt;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, RulesVersion, Store, StoreError, Summary, View};

pub(super) const AGREEMENTS: Table<BucketId, AgreementRow> = Table::new(TableId::Agreements);
/// For a bucket whose term was shortened by a migration that its owner did not request: the billing period from which
/// its grace period counts, as far as its deletion is concerned.
const RETENTION_PERIODS: Table<BucketId, u64> = Table::new(TableId::RetentionPeriods);
/// [`AgreementRow::min_write_limit_bytes`], for as long as it exceeds the paid write limit.
const MIN_WRITE_LIMITS: Table<BucketId, u64> = Table::new(TableId::MinWriteLimits);

/// The factor by which a migration without the payer's consent may raise a price, unless it is a repair's last choice.
const MAX_PRICE_FACTOR: u64 = 2;
/// A move or a reduction leaves this much of the unused write allowance, because the removal of a file is a write too.
const WRITE_RESERVE_BYTES: u64 = 4 << 20;
/// The primaries are paid for this much longer after a deletion or a reduction, so that reserving capacity is not free.
pub(super) const NOTICE_PERIOD_MS: u64 = DAY_MS;

/// What bounds the prices of a migration's target.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::state) enum PriceLimit {
    None,
    /// No joining provider may cost over [`MAX_PRICE_FACTOR`] times the most expensive primary.
    Repair,
    /// The target may not cost over [`MAX_PRICE_FACTOR`] times what the payer has accepted, unless this manager is the
    /// payer. A manager could otherwise pay the escrow to providers of its own.
    Manager(PublicKey),
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct AgreementRow {
    pub payer: PublicKey,
    pub plan: Plan,
    write_limit_bytes: u64,
    /// The first billing period that is not paid.
    pub end_period: u64,
    /// In the order of the bucket's primaries.
    pub prices: [Prices; 3],
    /// The target of the open migration, with its prices when the migration opened.
    pub target: Option<Box<(Primaries, [Prices; 3])>>,
    pub is_closed: bool,
    /// It has a table of its own, which [`View::load_agreement`] reads.
    #[borsh(skip)]
    pub reservation: Reservation,
    /// The write limit that a move to higher prices or a reduction has left. It is apart from the paid limit, so that no later purchase
    /// or move adds to it. It also has a table of its own.
    #[borsh(skip)]
    pub min_write_limit_bytes: u64,
}

/// A current or retired key of a bucket's payer, and the ledger time at which its paid term ends.
type PaidTerm = (PublicKey, u64);

/// The agreements of one `CreateBuckets` command.
pub(in crate::state) struct InitialPurchase {
    payer: PublicKey,
    current_key: PublicKey,
    balance: Credits,
    max_monthly_cost: Option<Credits>,
    batch: EscrowBatch,
}

impl AgreementRow {
    pub fn get_escrow(&self, summary: &Summary) -> Credits {
        self.get_rate(&summary.market.config) * self.count_paid_periods(summary)
    }

    pub fn get_limits(&self, config: &MarketConfig) -> Limits {
        let paid_until_ms = self.end_period.saturating_mul(config.billing_period_ms.get().into());
        let write_limit_bytes = self.write_limit_bytes.max(self.min_write_limit_bytes);
        Limits { quota_bytes: self.plan.quota_bytes, write_limit_bytes, paid_until_ms }
    }

    /// Lists each provider's share, with the billing period at whose start it ends. Payments end with the term, and
    /// capacity stays reserved through the grace period, or as long as the [`Reservation`] lasts.
    pub fn list_loads(
        &self,
        config: &MarketConfig,
        primaries: &Primaries,
    ) -> impl Iterator<Item = (ProviderId, u64, Load)> {
        let (period_ms, kept_period) = (config.billing_period_ms.get(), self.get_kept_period(config));
        let payments = primaries.0.into_iter().zip(self.prices).map(move |(provider, prices)| {
            (provider, self.end_period, Load { rate: prices.get_rate(&self.plan, period_ms), reserved_bytes: 0 })
        });
        let joiners = self.target.iter().flat_map(|target| target.0.0).filter(|member| !primaries.0.contains(member));
        let capacity =
            Load { rate: Credits::ZERO, reserved_bytes: if self.is_closed { 0 } else { self.plan.quota_bytes } };
        let end_period = self.reservation.end_period.unwrap_or(kept_period).min(kept_period);
        let joining_end_period = if self.reservation.is_target_unreserved { 0 } else { kept_period };
        let reservations = primaries.0.into_iter().map(move |provider| (provider, end_period, capacity));
        payments.chain(reservations).chain(joiners.map(move |provider| (provider, joining_end_period, capacity)))
    }

    pub fn check_open(&self, bucket: BucketId) -> Result<(), MarketRejection> {
        if self.is_closed { Err(MarketRejection::Closed { bucket }) } else { Ok(()) }
    }

    pub fn get_rate(&self, config: &MarketConfig) -> Credits {
        self.prices.iter().map(|prices| prices.get_rate(&self.plan, config.billing_period_ms.get())).sum()
    }

    /// Returns the first billing period after the grace period.
    pub fn get_kept_period(&self, config: &MarketConfig) -> u64 {
        self.end_period + count_periods(config, config.grace_period_ms)
    }

    fn get_kept_until_ms(&self, config: &MarketConfig) -> u64 {
        self.get_kept_period(config).saturating_mul(config.billing_period_ms.get().into())
    }

    /// Includes the current period.
    pub fn count_paid_periods(&self, summary: &Summary) -> u64 {
        self.end_period.saturating_sub(summary.get_billing_period())
    }

    /// Returns how many of `written_bytes` exceed the allowance of the billing periods that have ended.
    pub fn count_advance_bytes(&self, summary: &Summary, written_bytes: u64) -> u64 {
        let mut unpaid_row = self.clone();
        unpaid_row.set_term(summary, self.plan, 0);
        written_bytes.saturating_sub(unpaid_row.write_limit_bytes)
    }

    /// Leaves [`WRITE_RESERVE_BYTES`] of the allowance that a log with these totals had left under `old_row`.
    pub fn keep_write_reserve(&mut self, summary: &Summary, old_row: &Self, written_bytes: u64, charged_bytes: u64) {
        if summary.rules >= RulesVersion::V5 {
            // `Limits::check_entry_count` admits a blob up to twice the limit.
            let used_bytes = written_bytes.max(charged_bytes.div_ceil(2));
            let old_limit_bytes = old_row.get_limits(&summary.market.config).write_limit_bytes;
            self.min_write_limit_bytes = used_bytes.saturating_add(WRITE_RESERVE_BYTES).min(old_limit_bytes);
        }
    }

    /// Replaces the rest of the term, and the write allowance that it paid for, with `period_count` periods of `plan`.
    pub fn set_term(&mut self, summary: &Summary, plan: Plan, period_count: u64) {
        let period_ms = summary.market.config.billing_period_ms.get();
        let get_allowance = |plan: Plan, period_count: u64| {
            let bytes = u128::from(plan.monthly_write_bytes) * u128::from(period_count) * u128::from(period_ms);
            u64::try_from(bytes.div_ceil(MONTH_MS.into())).unwrap_or(u64::MAX)
        };
        let old_allowance = get_allowance(self.plan, self.count_paid_periods(summary));
        let kept_allowance = self.write_limit_bytes.saturating_sub(old_allowance);
        self.write_limit_bytes = kept_allowance.saturating_add(get_allowance(plan, period_count));
        self.plan = plan;
        if period_count > 0 || self.count_paid_periods(summary) > 0 {
            self.end_period = summary.get_billing_period() + period_count;
        }
    }
}

impl<S: Store> Ledger<S> {
    pub(in crate::state) fn start_initial_purchase(
        &self,
        payer: &PublicKey,
        max_monthly_cost: Option<Credits>,
    ) -> Result<InitialPurchase, StoreError> {
        let (current_key, balance) = (self.view().get_current_key(payer)?, self.view().get_balance(payer)?);
        Ok(InitialPurchase { payer: *payer, current_key, balance, max_monthly_cost, batch: EscrowBatch::default() })
    }

    /// Adds the network's initial plan for a new bucket to `purchase`.
    pub(in crate::state) fn add_initial_agreement(
        &self,
        purchase: &mut InitialPurchase,
        record: &BucketRecord,
    ) -> Result<(), ApplyError> {
        let InitialPurchase { payer, current_key, balance, max_monthly_cost, batch } = purchase;
        // The successor's renewals would pay for the bucket.
        if payer != current_key {
            return Err(MarketRejection::RetiredKey { current: *current_key }.into());
        }
        let config = &self.summary.market.config;
        let plan = config.initial_plan;
        let prices = map_primaries(&record.primaries, |provider| self.quote_prices(batch, provider, &plan))?;
        check_monthly_cost(record.bucket, get_monthly_cost(&prices, &plan), *max_monthly_cost)?;
        let mut row = AgreementRow {
            payer: *payer,
            plan,
            write_limit_bytes: 0,
            end_period: 0,
            prices,
            target: None,
            is_closed: false,
            reservation: Reservation::default(),
            min_write_limit_bytes: 0,
        };
        // The current period has partly passed.
        row.set_term(&self.summary, plan, count_periods(config, config.initial_term_ms) + 1);
        let (balance, required) = (*balance - batch.cost, row.get_escrow(&self.summary));
        if balance < required {
            return Err(MarketRejection::InsufficientBalance { account: *payer, balance, required }.into());
        }
        Ok(batch.add_agreement(&self.view(), record.bucket, record.primaries, row, Credits::ZERO)?)
    }

    pub(in crate::state) fn finish_initial_purchase(&mut self, purchase: InitialPurchase) -> Result<(), StoreError> {
        if purchase.batch.cost > Credits::ZERO {
            let balance = self.view().get_balance(&purchase.payer)? - purchase.batch.cost;
            self.set_balance(&purchase.payer, balance, PaymentKind::Storage)?;
        }
        self.commit_escrow(purchase.batch)
    }

    /// Checks that the offers of `target` cost the bucket of `source` at most `limit` per month.
    pub(in crate::state) fn check_offered_cost(
        &self,
        source: &BucketRecord,
        target: &Primaries,
        limit: Credits,
    ) -> Result<(), ApplyError> {
        let (row, mut monthly_cost) = (self.view().load_agreement(&source.bucket)?, Credits::ZERO);
        for provider in &target.0 {
            self.get_provider_row(provider)?;
            let offered = self.view().settle_listing(provider)?.row.offer.map(|offer| offer.prices);
            let prices = offered.or_else(|| source.primaries.get_index(provider).ok().map(|index| row.prices[index]));
            monthly_cost += prices.map_or(Credits::ZERO, |prices| prices.get_monthly_cost(&row.plan));
        }
        if monthly_cost > limit {
            return Err(MarketRejection::TargetAboveLimit { monthly_cost, limit }.into());
        }
        Ok(())
    }

    /// Fixes the prices of the members that join in a migration to `target`, and checks their capacity. It replaces
    /// an earlier target.
    pub(in crate::state) fn reserve_target(
        &mut self,
        source: &BucketRecord,
        target: &Primaries,
        price_limit: PriceLimit,
    ) -> Result<(), ApplyError> {
        let (mut batch, mut row, escrow) = self.view().reopen_agreement(source)?;
        row.check_open(source.bucket)?;
        batch.is_silent = true;
        let get_cost = |prices: &Prices| prices.get_monthly_cost(&row.plan);
        let max_cost = get_max_repair_cost(&row.prices, &row.plan);
        let get_prices = |provider: &ProviderId| {
            if let Ok(index) = source.primaries.get_index(provider) {
                return Ok(row.prices[index]);
            }
            match self.quote_prices(&mut batch, provider, &row.plan)? {
                prices if price_limit == PriceLimit::Repair && get_cost(&prices) > max_cost => {
                    Err(MarketRejection::Ineligible { provider: *provider, reason: Ineligibility::TooExpensive }.into())
                }
                prices => Ok(prices),
            }
        };
        let prices = map_primaries(target, get_prices)?;
        if matches!(price_limit, PriceLimit::Manager(manager) if manager != row.payer) {
            let accepted_cost = get_monthly_cost(&self.load_payer_terms(&source.bucket, &row)?.prices, &row.plan);
            let (monthly_cost, limit) = (get_monthly_cost(&prices, &row.plan), accepted_cost * MAX_PRICE_FACTOR);
            if monthly_cost > limit.max(get_monthly_cost(&row.prices, &row.plan)) {
                return Err(MarketRejection::TargetTooExpensive { monthly_cost, limit }.into());
            }
        }
        row.target = Some(Box::new((*target, prices)));
        batch.add_agreement(&self.view(), source.bucket, source.primaries, row, escrow)?;
        Ok(self.commit_escrow(batch)?)
    }

    /// Ends the migration from `source`, after which the bucket is on `primaries`.
    ///
    /// If those are the target, the escrow now pays them, for as many periods as it covers at their prices. If
    /// `requester` is the payer, it has accepted the joining primaries' prices for its renewals too. `written_bytes`
    /// is the `byte_count` of the seal.
    pub(in crate::state) fn move_agreement(
        &mut self,
        source: &BucketRecord,
        primaries: &Primaries,
        requester: Option<PublicKey>,
        written_bytes: u64,
    ) -> Result<(), StoreError> {
        let (mut batch, mut row, mut escrow) = self.view().reopen_agreement(source)?;
        let (old_row, mut payments) = (row.clone(), Vec::new());
        if let Some(target) = row.target.take().filter(|target| target.0 == *primaries) {
            // A purchase during the migration may have changed the continuing primaries' prices.
            row.prices = self.merge_prices(source, &row.prices, &target);
            self.reprice_payer_terms(source, &old_row, &(*primaries, row.prices), requester == Some(row.payer))?;
            let (view, config) = (self.view(), &self.summary.market.config);
            if self.summary.rules >= RulesVersion::V4 {
                // What the move saves pays for the bytes written in advance, so the rest of the term no longer has to.
                let savings = escrow.saturating_sub(row.get_escrow(view.summary));
                let debt = batch.load_write_debt(&view, &source.bucket)?;
                payments = debt.take_payments(savings);
                let advance_bytes = old_row.count_advance_bytes(view.summary, written_bytes);
                let (paid_bytes, amounts) =
                    old_row.price_advance_writes(advance_bytes, savings - sum_payments(&payments));
                if self.summary.rules >= RulesVersion::V5 {
                    let unpaid_bytes = advance_bytes - paid_bytes;
                    debt.add_move(view.summary, (&source.primaries, &old_row), (primaries, &row), unpaid_bytes);
                }
                payments.extend(source.primaries.0.into_iter().zip(amounts));
                row.write_limit_bytes = row.write_limit_bytes.saturating_add(paid_bytes);
                escrow -= sum_payments(&payments);
            }
            let max_period_count = count_periods(config, MAX_TERM_MS);
            let period_count = match escrow.0.checked_div(row.get_rate(config).0) {
                Some(count) => u64::try_from(count).unwrap_or(u64::MAX).min(max_period_count),
                None => row.count_paid_periods(view.summary),
            };
            row.set_term(view.summary, row.plan, period_count);
            row.keep_write_reserve(view.summary, &old_row, written_bytes, view.count_charged_bytes(&source.bucket)?);
            row.reservation.end_period = Some(0);
        }
        let view = self.view();
        for provider in source.primaries.0.iter().filter(|provider| !primaries.0.contains(provider)) {
            batch.load_listing(&view, provider)?.unbonding_start_ms = view.summary.clock.time_ms;
        }
        let mut retention_period = old_row.end_period;
        if self.summary.rules < RulesVersion::V3 {
            retention_period =
                retention_period.min(row.end_period + row.count_paid_periods(view.summary) * (MAX_PRICE_FACTOR - 1));
        }
        let is_shortened = retention_period > row.end_period && requester != Some(source.owner);
        if sum_payments(&payments) == Credits::ZERO {
            batch.replace_agreement(&view, (source, &old_row), (*primaries, row), old_row.payer)?;
        } else {
            batch.reduce_agreement(&view, (source, &old_row), (*primaries, row), payments, Credits::ZERO)?;
        }
        if is_shortened && self.summary.rules >= RulesVersion::V2 {
            let stored_period = RETENTION_PERIODS.get(&self.store, &source.bucket)?.unwrap_or(0);
            RETENTION_PERIODS.put(&mut self.store, &source.bucket, &stored_period.max(retention_period));
        }
        self.commit_escrow(batch)
    }

    /// Returns the prices of `target`, in which each primary of `source` keeps its item of `source_prices`.
    pub(super) fn merge_prices(
        &self,
        source: &BucketRecord,
        source_prices: &[Prices; 3],
        (target, target_prices): &(Primaries, [Prices; 3]),
    ) -> [Prices; 3] {
        std::array::from_fn(|index| match source.primaries.get_index(&target.0[index]) {
            Ok(source_index) if self.summary.rules >= RulesVersion::V3 => source_prices[source_index],
            _ => target_prices[index],
        })
    }

    /// Frees the capacity of the bucket of `record`, and returns its escrow to those who paid it.
    pub(in crate::state) fn close_agreement(&mut self, record: &BucketRecord) -> Result<(), StoreError> {
        let (mut batch, mut row, escrow) = self.view().reopen_agreement(record)?;
        let old_row = row.clone();
        let notice_count = count_periods(&self.summary.market.config, NOTICE_PERIOD_MS);
        row.end_period = row.end_period.min(self.summary.get_billing_period() + notice_count);
        (row.is_closed, batch.is_silent) = (true, true);
        if self.summary.rules < RulesVersion::V3 {
            let prepaid = self.load_payer_terms(&record.bucket, &old_row)?.get_prepaid(&self.summary);
            let owner_refund = escrow.saturating_sub(prepaid.max(row.get_escrow(&self.summary)));
            batch.add_refund(record.owner, owner_refund);
            batch.add_agreement(&self.view(), record.bucket, record.primaries, row, escrow - owner_refund)?;
        } else {
            batch.replace_agreement(
                &self.view(),
                (record, &old_row),
                (record.primaries, row.clone()),
                old_row.payer,
            )?;
            if self.summary.rules >= RulesVersion::V4 {
                self.hold_write_refund(&mut batch, record, &old_row, &row)?;
            }
        }
        *batch.load_write_debt(&self.view(), &record.bucket)? = WriteDebt::default();
        self.save_used_grace(&record.bucket, 0)?;
        PAYER_TERMS.delete(&mut self.store, &record.bucket);
        super::manager_terms::MANAGER_TERMS.delete(&mut self.store, &record.bucket);
        RETENTION_PERIODS.delete(&mut self.store, &record.bucket);
        self.commit_escrow(batch)
    }

    pub(super) fn save_min_write_limit(&mut self, bucket: &BucketId, row: &AgreementRow) {
        if row.min_write_limit_bytes > row.write_limit_bytes && !row.is_closed {
            MIN_WRITE_LIMITS.put(&mut self.store, bucket, &row.min_write_limit_bytes);
        } else if row.min_write_limit_bytes > 0 {
            MIN_WRITE_LIMITS.delete(&mut self.store, bucket);
        }
    }

    /// Returns the prices at which `provider` takes a further bucket with `plan`.
    fn quote_prices(&self, batch: &mut EscrowBatch, provider: &ProviderId, plan: &Plan) -> Result<Prices, ApplyError> {
        let reject = |reason| MarketRejection::Ineligible { provider: *provider, reason };
        let provider_row = self.get_provider_row(provider)?;
        let status = if provider_row.is_exiting { ProviderStatus::Exiting } else { provider_row.record.status };
        if matches!(status, ProviderStatus::Exiting | ProviderStatus::Unreachable | ProviderStatus::Departed) {
            return Err(reject(Ineligibility::Status(status)).into());
        }
        let row = batch.load_listing(&self.view(), provider)?;
        let config = &self.summary.market.config;
        Ok(config
            .quote_prices(row.offer.as_ref(), row.finances.stake, row.load.reserved_bytes, plan)
            .map_err(reject)?)
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_agreement(&self, bucket: &BucketId) -> Result<Option<Agreement>, StoreError> {
        let successor_index = super::successors::REPLACED_BUCKETS.get(self.store, bucket)?;
        let config = &self.summary.market.config;
        let row = AGREEMENTS.get(self.store, bucket)?.map(|row| self.complete_row(bucket, row)).transpose()?;
        let (retained_row, used_grace_ms) = (self.find_retained_term(bucket)?, self.get_used_grace_ms(bucket)?);
        Ok(row.map(|row| Agreement {
            payer: row.payer,
            plan: row.plan,
            limits: row.get_limits(config),
            prices: row.prices,
            escrow: row.get_escrow(self.summary),
            kept_until_ms: retained_row.as_ref().unwrap_or(&row).get_kept_until_ms(config) - used_grace_ms,
            is_closed: row.is_closed,
            successor_index,
            time_ms: self.summary.clock.time_ms,
        }))
    }

    pub fn get_payer(&self, bucket: &BucketId) -> Result<Option<PublicKey>, StoreError> {
        Ok(self.get_agreement(bucket)?.map(|agreement| agreement.payer))
    }

    pub(super) fn load_agreement(&self, bucket: &BucketId) -> Result<AgreementRow, StoreError> {
        let row = self.complete_row(bucket, AGREEMENTS.get_required(self.store, bucket)?)?;
        Ok(AgreementRow { reservation: self.load_reservation(bucket)?, ..row })
    }

    /// Returns what [`Limits::check_entry_count`] counts for the first checkpoint of the active epoch of `bucket`.
    fn count_charged_bytes(&self, bucket: &BucketId) -> Result<u64, StoreError> {
        let Some((_, index)) = self.find_active_epoch(bucket)? else { return Ok(0) };
        Ok(match self.find_record(index + 1)?.map(|item| item.record) {
            Some(Record::Migration(MigrationRecord::Activated { first_checkpoint, .. })) => {
                let Checkpoint { size, byte_count, .. } = first_checkpoint.checkpoint;
                size.saturating_mul(ENTRY_CHARGE_BYTES).saturating_add(byte_count)
            }
            _ => 0,
        })
    }

    /// Gives the stored `row` of `bucket` the current key of its payer, and its minimum write limit.
    fn complete_row(&self, bucket: &BucketId, row: AgreementRow) -> Result<AgreementRow, StoreError> {
        let min_write_limit_bytes = MIN_WRITE_LIMITS.get(self.store, bucket)?.unwrap_or(0);
        Ok(AgreementRow { payer: self.get_current_key(&row.payer)?, min_write_limit_bytes, ..row })
    }

    /// Returns the first `max_count` buckets from `first_bucket` on. Each that is not closed has its [`PaidTerm`].
    pub(in crate::state) fn list_paid_terms(
        &self,
        first_bucket: &BucketId,
        max_count: usize,
    ) -> Result<Vec<(BucketId, Option<PaidTerm>)>, StoreError> {
        let (mut terms, config) = (Vec::new(), &self.summary.market.config);
        AGREEMENTS.scan_rows(self.store, first_bucket, &BucketId([u8::MAX; 32]), |bucket, row| {
            terms.push((bucket, (!row.is_closed).then(|| (row.payer, row.get_limits(config).paid_until_ms))));
            if terms.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(terms)
    }

    /// Starts a batch without the agreement of `record`, which the caller changes and adds again. Also returns its
    /// escrow.
    pub(super) fn reopen_agreement(
        &self,
        record: &BucketRecord,
    ) -> Result<(EscrowBatch, AgreementRow, Credits), StoreError> {
        let row = self.load_agreement(&record.bucket)?;
        let mut batch = EscrowBatch::default();
        let escrow = batch.remove_agreement(self, &record.primaries, &row)?;
        Ok((batch, row, escrow))
    }
}

pub(in crate::state) fn encode_agreement_key(bucket: &BucketId) -> Vec<u8> {
    AGREEMENTS.encode_key(bucket)
}

/// Returns the highest monthly cost of a joining provider under [`PriceLimit::Repair`].
pub(in crate::state) fn get_max_repair_cost(prices: &[Prices; 3], plan: &Plan) -> Credits {
    prices.iter().map(|prices| prices.get_monthly_cost(plan)).max().unwrap_or_default() * MAX_PRICE_FACTOR
}

pub(super) fn count_periods(config: &MarketConfig, duration_ms: u64) -> u64 {
    duration_ms.div_ceil(config.billing_period_ms.get().into())
}

fn map_primaries(
    primaries: &Primaries,
    mut get_prices: impl FnMut(&ProviderId) -> Result<Prices, ApplyError>,
) -> Result<[Prices; 3], ApplyError> {
    let [first, second, third] = &primaries.0;
    Ok([get_prices(first)?, get_prices(second)?, get_prices(third)?])
}
