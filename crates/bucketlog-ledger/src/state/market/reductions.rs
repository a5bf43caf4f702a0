//! Lowers a bucket's plan, down to what the bucket uses.
//!
//! Limits never decrease within an epoch, and only a seal proves a bucket's final use. So a reduction opens an epoch on
//! the same primaries, and takes effect at its activation. See journal/plan-changes.md.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::check_limit;
use bucketlog_proof::limits::ENTRY_CHARGE_BYTES;
use bucketlog_proof::market::{DAY_MS, MAX_REDUCTIONS_PER_TRANSACTION, MONTH_MS, Plan};
use bucketlog_proof::{BucketId, BucketRecord, Checkpoint, Credits, PublicKey};

use super::MarketRejection;
use super::agreements::{AgreementRow, NOTICE_PERIOD_MS, count_periods};
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Outcome, Rejection, RulesVersion, Store, StoreError, View, split_error};

/// The latest reduction of each bucket, until the activation or the abort of its epoch.
const REDUCTIONS: Table<BucketId, Reduction> = Table::new(TableId::PlanReductions);

/// For a bucket whose use has prevented a whole reduction: the ledger time from which a renewal requests the next one.
const OVERSIZED_PLANS: Table<BucketId, u64> = Table::new(TableId::OversizedPlans);
/// That time is a day later, or the grace period divided by this if that is shorter.
const RETRY_GRACE_DIVISOR: u64 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Reduction {
    sender: PublicKey,
    /// The reduction is void if a purchase has changed this.
    old_plan: Plan,
    plan: Plan,
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_plan_reductions(
        &mut self,
        sender: &PublicKey,
        buckets: &[BucketId],
        max_plan: Plan,
    ) -> Result<Outcome, ApplyError> {
        check_limit("bucket count", buckets.len(), MAX_REDUCTIONS_PER_TRANSACTION)?;
        let results = buckets.iter().map(|bucket| split_error(self.request_plan_reduction(sender, bucket, max_plan)));
        let results = results.map(|result| Ok(result?.map_err(|rejection| rejection.to_string())));
        Ok(Outcome::Items(results.collect::<Result<_, StoreError>>()?))
    }

    /// Does nothing if the plan of `bucket` is already within `max_plan`.
    pub(super) fn request_plan_reduction(
        &mut self,
        sender: &PublicKey,
        bucket: &BucketId,
        max_plan: Plan,
    ) -> Result<(), ApplyError> {
        let (record, _) = self.view().find_active_epoch(bucket)?.ok_or(Rejection::UnknownBucket { bucket: *bucket })?;
        let row = self.view().load_agreement(bucket)?;
        self.view().check_reduction(sender, &record, &row)?;
        let plan = row.plan.lower_to(max_plan);
        if plan != row.plan {
            self.open_reduction_epoch(bucket, *sender == record.owner)?;
            REDUCTIONS.put(&mut self.store, bucket, &Reduction { sender: *sender, old_plan: row.plan, plan });
        }
        Ok(())
    }

    pub(in crate::state) fn discard_plan_reduction(&mut self, bucket: &BucketId) {
        REDUCTIONS.delete(&mut self.store, bucket);
    }

    /// Applies the reduction whose epoch `record` has just been activated after `seal`.
    pub(in crate::state) fn apply_plan_reduction(
        &mut self,
        record: &BucketRecord,
        seal: &Checkpoint,
    ) -> Result<(), StoreError> {
        let Reduction { sender, old_plan, plan } = REDUCTIONS.get_required(&self.store, &record.bucket)?;
        self.discard_plan_reduction(&record.bucket);
        let (view, config) = (self.view(), self.summary.market.config.clone());
        let (mut batch, old_row, escrow) = view.reopen_agreement(record)?;
        if old_row.plan != old_plan || split_error(view.check_reduction(&sender, record, &old_row))?.is_err() {
            return Ok(());
        }
        let (requested_plan, plan) = (plan, plan.raise_to(view.get_used_plan(&old_row, seal)).lower_to(old_plan));
        let mut row = old_row.clone();
        row.plan = plan;
        let (terms, is_v5) = (self.load_payer_terms(&record.bucket, &old_row)?, view.summary.rules >= RulesVersion::V5);
        // The plan without the part of the reduction that another account had added to the payer's.
        let payer_plan = if is_v5 { terms.plan.lower_to(old_plan).raise_to(plan) } else { old_plan };
        let notice_plan = if sender == record.owner { old_plan } else { payer_plan };

        // The primaries get the difference for the notice period, so that reserving capacity is never free.
        let (period_ms, paid_count) = (config.billing_period_ms.get(), old_row.count_paid_periods(view.summary));
        let notice_count = count_periods(&config, NOTICE_PERIOD_MS).min(paid_count);
        let notice_payments = row.prices.map(|prices| {
            (prices.get_rate(&notice_plan, period_ms) - prices.get_rate(&plan, period_ms)) * notice_count
        });
        // If the larger plan has shortened the term that the payer has paid for, the savings restore it first.
        let available = escrow - notice_payments.into_iter().sum::<Credits>();
        let affordable_count = available.0.checked_div(row.get_rate(&config).0).unwrap_or(0);
        let payer_count = terms.count_paid_periods(view.summary);
        let period_count = paid_count.max(affordable_count.min(payer_count.into()) as u64);

        let mut row = old_row.clone();
        row.set_term(view.summary, plan, period_count);
        let charged_bytes = seal.size.saturating_mul(ENTRY_CHARGE_BYTES).saturating_add(seal.byte_count);
        row.keep_write_reserve(view.summary, &old_row, seal.byte_count, charged_bytes);
        // The end of the migration publishes the limits.
        batch.is_silent = true;
        let payments = record.primaries.0.into_iter().zip(notice_payments).collect();
        let payer_rate = row.prices.iter().map(|prices| prices.get_rate(&payer_plan, period_ms)).sum();
        let surcharge_rate = old_row.get_rate(&config) - payer_rate;
        batch.reduce_agreement(&view, (record, &old_row), (record.primaries, row), payments, surcharge_rate)?;
        if is_v5 && sender != record.owner && plan != requested_plan {
            let delay_ms = DAY_MS.min(config.grace_period_ms / RETRY_GRACE_DIVISOR);
            OVERSIZED_PLANS.put(&mut self.store, &record.bucket, &(self.summary.clock.time_ms + delay_ms));
            self.schedule_row_deletion(OVERSIZED_PLANS.encode_key(&record.bucket));
        }
        self.lower_payer_plan(&record.bucket, plan)?;
        self.commit_escrow(batch)
    }
}

impl<S: Store> View<'_, S> {
    /// Returns true if only the payer's credits remain in the escrow of `row`, and a reduction is worth an attempt.
    pub(super) fn has_lapsed_plan(&self, record: &BucketRecord, row: &AgreementRow) -> Result<bool, StoreError> {
        Ok(row.target.is_none()
            && REDUCTIONS.get(self.store, &record.bucket)?.is_none()
            && OVERSIZED_PLANS
                .get(self.store, &record.bucket)?
                .is_none_or(|time_ms| time_ms <= self.summary.clock.time_ms)
            && split_error(self.check_reduction(&row.payer, record, row))?.is_ok())
    }

    /// The owner may lower any plan. The payer may not take away what another account has paid for.
    fn check_reduction(&self, sender: &PublicKey, record: &BucketRecord, row: &AgreementRow) -> Result<(), ApplyError> {
        let bucket = record.bucket;
        row.check_open(bucket)?;
        if *sender == record.owner {
            Ok(())
        } else if *sender != row.payer {
            Err(MarketRejection::ReductionNotAllowed { bucket }.into())
        } else if self.load_shares(record, row)?.list_payments().any(|(account, _)| account != sender) {
            Err(MarketRejection::SharedEscrow { bucket }.into())
        } else {
            Ok(())
        }
    }

    /// Returns the smallest plan whose limits hold the log at `seal`, in the remaining term of `row`.
    fn get_used_plan(&self, row: &AgreementRow, seal: &Checkpoint) -> Plan {
        let config = &self.summary.market.config;
        // The write limit also bounds the entry count. See `Limits::check_entry_count`.
        let charged_bytes = seal.size.saturating_mul(ENTRY_CHARGE_BYTES).saturating_add(seal.byte_count);
        let used_bytes = seal.byte_count.max(charged_bytes.div_ceil(2));
        let advance_bytes = row.count_advance_bytes(self.summary, used_bytes);
        let term_ms = row.count_paid_periods(self.summary) * u64::from(config.billing_period_ms.get());
        let monthly_bytes = (u128::from(advance_bytes) * u128::from(MONTH_MS)).div_ceil(term_ms.max(1).into());
        Plan {
            quota_bytes: seal.live_byte_count.max(Plan::MIN_REDUCED_QUOTA_BYTES),
            monthly_write_bytes: u64::try_from(monthly_bytes).unwrap_or(u64::MAX),
        }
    }
}
