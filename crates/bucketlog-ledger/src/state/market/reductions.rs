//! Lowers a bucket's plan, down to what the bucket uses.
//!
//! Limits never decrease within an epoch, and only a seal proves a bucket's final use. So a reduction opens an epoch on
//! the same primaries, and takes effect at its activation. See journal/plan-changes.md.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::check_limit;
use bucketlog_proof::limits::ENTRY_CHARGE_BYTES;
use bucketlog_proof::market::{MAX_REDUCTIONS_PER_TRANSACTION, MONTH_MS, Plan};
use bucketlog_proof::{BucketId, BucketRecord, Checkpoint, Credits, PublicKey};

use super::MarketRejection;
use super::agreements::{AgreementRow, NOTICE_PERIOD_MS, count_periods};
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Outcome, Rejection, Store, StoreError, View, split_error};

/// The latest reduction of each bucket, until the activation or the abort of its epoch.
const REDUCTIONS: Table<BucketId, Reduction> = Table::new(TableId::PlanReductions);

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
        let plan = plan.raise_to(view.get_used_plan(&old_row, seal)).lower_to(old_plan);
        let mut row = old_row.clone();
        row.plan = plan;

        // The primaries get the difference for the notice period, so that reserving capacity is never free.
        let (period_ms, paid_count) = (config.billing_period_ms.get(), old_row.count_paid_periods(view.summary));
        let notice_count = count_periods(&config, NOTICE_PERIOD_MS).min(paid_count);
        let notice_payments = row
            .prices
            .map(|prices| (prices.get_rate(&old_plan, period_ms) - prices.get_rate(&plan, period_ms)) * notice_count);
        // If the larger plan has shortened the term that the payer has paid for, the savings restore it first.
        let available = escrow - notice_payments.into_iter().sum::<Credits>();
        let affordable_count = available.0.checked_div(row.get_rate(&config).0).unwrap_or(0);
        let payer_count = self.load_payer_terms(&record.bucket, &old_row)?.count_paid_periods(view.summary);
        let period_count = paid_count.max(affordable_count.min(payer_count.into()) as u64);

        let mut row = old_row.clone();
        row.set_term(view.summary, plan, period_count);
        // The end of the migration publishes the limits.
        batch.is_silent = true;
        let payments = record.primaries.0.into_iter().zip(notice_payments).collect();
        batch.reduce_agreement(&view, (record, &old_row), (record.primaries, row), payments)?;
        self.lower_payer_plan(&record.bucket, plan)?;
        self.commit_escrow(batch)
    }
}

impl<S: Store> View<'_, S> {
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
