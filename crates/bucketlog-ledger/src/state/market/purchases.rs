//! Purchases of more time or a larger plan, and the bound on what they cost a payer.
//!
//! An owner can raise its bucket's plan or move it to other prices, and a provider can raise its prices. None of that
//! raises what the payer pays per billing period: its payment then buys a shorter term, or the purchase is rejected.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::check_limit;
use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::{
    Ineligibility, Limits, MAX_TERM_MS, MONTH_MS, MarketConfig, PaymentKind, Plan, Prices, Purchase, Renewal,
    RenewalQuote,
};
use bucketlog_proof::{BucketId, BucketRecord, Credits, Primaries, PublicKey};

use super::MarketRejection;
use super::agreements::{AgreementRow, count_periods};
use super::escrow::EscrowBatch;
use super::manager_terms::{MANAGER_TERMS, ManagerTerms};
use crate::state::store::{Table, TableId};
use crate::state::{
    ApplyError, Ledger, Outcome, Rejection, RulesVersion, Store, StoreError, Summary, View, split_error,
};

/// While a bucket costs more than the limit, a purchase leaves the requested term divided by this to the bucket or unspent.
const RESERVED_TERM_DIVISOR: u64 = 5;

/// A bucket has a row only once its terms differ from [`PayerTerms::from_agreement`].
pub(super) const PAYER_TERMS: Table<BucketId, PayerTerms> = Table::new(TableId::PayerTerms);

/// The part of an agreement that its payer has chosen and paid for.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct PayerTerms {
    pub plan: Plan,
    pub prices: [Prices; 3],
    /// The payer has paid `rate` for each billing period before this one.
    end_period: u64,
    rate: Credits,
}

/// What a purchase does to one bucket.
struct Extension {
    record: BucketRecord,
    old_row: AgreementRow,
    row: AgreementRow,
    cost: Credits,
    /// The row of [`PAYER_TERMS`] to write.
    payer_terms: Option<PayerTerms>,
    manager_terms: Option<ManagerTerms>,
    /// The payer's own plan, if the sender is the payer, and its limit is too low for the bucket's larger one.
    payer_plan: Option<Plan>,
}

/// The extensions of one purchase.
#[derive(Default)]
struct PurchaseBatch {
    escrow: EscrowBatch,
    /// The changed buckets, each with its former limits and [`Extension::payer_terms`].
    buckets: Vec<(BucketId, Limits, Option<PayerTerms>)>,
    manager_terms: Vec<(BucketId, ManagerTerms)>,
    /// The buckets whose delegations the sender accepts by naming them.
    accepted_buckets: Vec<BucketId>,
    /// Each changed bucket's used grace periods.
    used_grace_counts: Vec<(BucketId, u64)>,
    /// The buckets whose owners have stopped paying for a larger plan, each with its payer and the payer's plan.
    lapsed_plans: Vec<(BucketId, PublicKey, Plan)>,
}

impl PayerTerms {
    pub fn from_agreement(row: &AgreementRow, config: &MarketConfig) -> Self {
        Self { plan: row.plan, prices: row.prices, end_period: row.end_period, rate: row.get_rate(config) }
    }

    /// Returns what the payer has paid for the current and later billing periods.
    pub fn get_prepaid(&self, summary: &Summary) -> Credits {
        self.rate * self.count_paid_periods(summary)
    }

    pub fn count_paid_periods(&self, summary: &Summary) -> u64 {
        self.end_period.saturating_sub(summary.get_billing_period())
    }
}

impl PurchaseBatch {
    fn add_extension(
        &mut self,
        view: &View<'_, impl Store>,
        sender: &PublicKey,
        extension: Extension,
    ) -> Result<RenewalQuote, StoreError> {
        let Extension { record, old_row, row, cost, payer_terms, manager_terms, payer_plan } = extension;
        let is_lapsed = payer_plan.is_some() && view.has_lapsed_plan(&record, &old_row)?;
        self.lapsed_plans.extend(payer_plan.filter(|_| is_lapsed).map(|plan| (record.bucket, row.payer, plan)));
        let is_accepted = view.is_awaiting_acceptance(&record.bucket, sender)?;
        self.accepted_buckets.extend(is_accepted.then_some(record.bucket));
        let quote = RenewalQuote {
            cost,
            paid_until_ms: row.get_limits(&view.summary.market.config).paid_until_ms,
            monthly_cost: get_monthly_cost(&row.prices, &row.plan),
            is_changed: row != old_row || is_accepted || is_lapsed || view.summary.rules < RulesVersion::V2,
        };
        if quote.is_changed {
            let payer_plan = payer_terms.map(|terms| terms.plan).filter(|plan| *plan != row.plan);
            let used_count = view.count_used_grace(&record.bucket, (&old_row, &row), payer_plan.is_some())?;
            self.used_grace_counts.push((record.bucket, used_count));
            if let Some(plan) = payer_plan.filter(|_| used_count > 0 && view.summary.rules < RulesVersion::V5) {
                self.lapsed_plans.push((record.bucket, row.payer, plan));
            }
            self.escrow.remove_agreement(view, &record.primaries, &old_row)?;
            self.escrow.replace_agreement(view, (&record, &old_row), (record.primaries, row), *sender)?;
            self.manager_terms.extend(manager_terms.map(|terms| (record.bucket, terms)));
            self.buckets.push((record.bucket, old_row.get_limits(&view.summary.market.config), payer_terms));
        }
        Ok(quote)
    }
}

impl<S: Store> Ledger<S> {
    /// Applies `purchase` to all of its buckets or to none.
    pub(super) fn execute_purchase(&mut self, sender: &PublicKey, purchase: &Purchase) -> Result<(), ApplyError> {
        let batch = self.view().prepare_purchase(sender, purchase)?;
        if batch.escrow.cost > purchase.max_cost {
            return Err(MarketRejection::CostTooHigh { cost: batch.escrow.cost, max_cost: purchase.max_cost }.into());
        }
        self.commit_purchase(sender, batch)
    }

    /// Applies `renewal` to each of its buckets that it can be applied to.
    pub(super) fn execute_renewal(&mut self, sender: &PublicKey, renewal: &Renewal) -> Result<Outcome, ApplyError> {
        let (balance, max_cost) = (self.view().get_balance(sender)?, renewal.purchase.max_cost);
        let check_total = |cost| match cost {
            _ if cost > max_cost => Err(MarketRejection::CostTooHigh { cost, max_cost }),
            _ if cost > balance => {
                Err(MarketRejection::InsufficientBalance { account: *sender, balance, required: cost })
            }
            _ => Ok(()),
        };
        let mut batch = PurchaseBatch::default();
        let results = self.view().prepare_renewal(&mut batch, sender, renewal, check_total)?;
        self.commit_purchase(sender, batch)?;
        Ok(Outcome::Items(results.into_iter().map(|result| result.map(drop)).collect()))
    }

    /// Updates the payer's terms of a bucket whose agreement `row` is about to move from `source` to `target`.
    pub(super) fn reprice_payer_terms(
        &mut self,
        source @ BucketRecord { bucket, .. }: &BucketRecord,
        row: &AgreementRow,
        target @ (primaries, prices): &(Primaries, [Prices; 3]),
        is_accepted: bool,
    ) -> Result<(), StoreError> {
        let is_rise = get_monthly_cost(prices, &row.plan) > get_monthly_cost(&row.prices, &row.plan);
        let mut terms = match PAYER_TERMS.get(&self.store, bucket)? {
            Some(terms) if is_accepted => {
                PayerTerms { prices: self.merge_prices(source, &terms.prices, target), ..terms }
            }
            None if is_rise && !is_accepted && self.summary.rules >= RulesVersion::V2 => {
                PayerTerms::from_agreement(row, &self.summary.market.config)
            }
            Some(terms) if self.summary.rules >= RulesVersion::V5 => terms,
            _ => return Ok(()),
        };
        if !is_accepted && self.summary.rules >= RulesVersion::V5 {
            terms.prices = reorder_prices(&source.primaries, terms.prices, primaries);
        }
        PAYER_TERMS.put(&mut self.store, bucket, &terms);
        Ok(())
    }

    /// Lets later purchases of `manager`, or else of the payer, pay `refund` again, which that account has got back.
    pub(super) fn reduce_prepayment(
        &mut self,
        bucket: &BucketId,
        manager: Option<PublicKey>,
        refund: Credits,
    ) -> Result<(), StoreError> {
        let subtract_refund = |terms: PayerTerms| {
            let prepaid = terms.get_prepaid(&self.summary).saturating_sub(refund);
            let rate = Credits(prepaid.0.div_ceil(terms.count_paid_periods(&self.summary).max(1).into()));
            PayerTerms { rate, ..terms }
        };
        if let Some(manager) = manager {
            let mut items = self.view().load_manager_terms(bucket)?;
            if let Some((_, terms)) = items.iter_mut().find(|item| item.0 == manager) {
                *terms = subtract_refund(*terms);
                MANAGER_TERMS.put(&mut self.store, bucket, &items);
            }
        } else if let Some(terms) = PAYER_TERMS.get(&self.store, bucket)? {
            PAYER_TERMS.put(&mut self.store, bucket, &subtract_refund(terms));
        }
        Ok(())
    }

    pub(super) fn load_payer_terms(&self, bucket: &BucketId, row: &AgreementRow) -> Result<PayerTerms, StoreError> {
        let terms = PAYER_TERMS.get(&self.store, bucket)?;
        Ok(terms.unwrap_or_else(|| PayerTerms::from_agreement(row, &self.summary.market.config)))
    }

    fn commit_purchase(&mut self, sender: &PublicKey, batch: PurchaseBatch) -> Result<(), ApplyError> {
        self.debit_account(sender, batch.escrow.cost, PaymentKind::Storage)?;
        for (bucket, former_limits, payer_terms) in &batch.buckets {
            self.record_former_limits(bucket, former_limits)?;
            if let Some(terms) = payer_terms {
                PAYER_TERMS.put(&mut self.store, bucket, terms);
            }
        }
        for (bucket, terms) in &batch.manager_terms {
            MANAGER_TERMS.put(&mut self.store, bucket, terms);
        }
        batch.accepted_buckets.iter().for_each(|bucket| self.accept_delegation(bucket));
        for (bucket, period_count) in &batch.used_grace_counts {
            self.save_used_grace(bucket, *period_count)?;
        }
        self.commit_escrow(batch.escrow)?;
        for (bucket, payer, plan) in batch.lapsed_plans {
            // The next renewal repeats a rejected request.
            _ = split_error(self.request_plan_reduction(&payer, &bucket, plan))?;
        }
        Ok(())
    }

    /// Notes that the plan of `bucket` has been lowered to `plan`.
    pub(super) fn lower_payer_plan(&mut self, bucket: &BucketId, plan: Plan) -> Result<(), StoreError> {
        let Some(terms) = PAYER_TERMS.get(&self.store, bucket)? else { return Ok(()) };
        PAYER_TERMS.put(&mut self.store, bucket, &PayerTerms { plan: terms.plan.lower_to(plan), ..terms });
        // The payer's renewals pay for such a plan in full.
        if terms.plan.lower_to(plan) == plan { self.save_used_grace(bucket, 0) } else { Ok(()) }
    }
}

impl<S: Store> View<'_, S> {
    pub(super) fn get_prepaid_until_ms(&self, account: &PublicKey, bucket: &BucketId) -> Result<u64, StoreError> {
        let Some((record, _)) = self.find_active_epoch(bucket)? else { return Ok(0) };
        let Some(agreement) = self.get_agreement(bucket)?.filter(|agreement| !agreement.is_closed) else {
            return Ok(0);
        };
        let config = &self.summary.market.config;
        let end_period = if *account == agreement.payer {
            PAYER_TERMS.get(self.store, bucket)?.map_or(u64::MAX, |terms| terms.end_period)
        } else if *account == record.owner {
            let row = self.load_agreement(bucket)?;
            let amount = self.load_shares(&record, &row)?.sum_through_last_share(account);
            let period_count = amount.0.div_ceil(row.get_rate(config).0.max(1)) as u64;
            if period_count == 0 { 0 } else { self.summary.get_billing_period() + period_count }
        } else {
            let terms = self.load_manager_terms(bucket)?.into_iter().find(|(manager, _)| manager == account);
            terms.map_or(0, |(_, terms)| terms.end_period)
        };
        Ok(agreement.limits.paid_until_ms.min(end_period.saturating_mul(config.billing_period_ms.get().into())))
    }

    pub(super) fn quote_purchase(&self, sender: &PublicKey, purchase: &Purchase) -> Result<Credits, ApplyError> {
        Ok(self.prepare_purchase(sender, purchase)?.escrow.cost)
    }

    pub(super) fn quote_renewal(
        &self,
        sender: &PublicKey,
        renewal: &Renewal,
    ) -> Result<Vec<Result<RenewalQuote, String>>, StoreError> {
        let result = split_error(self.prepare_renewal(&mut PurchaseBatch::default(), sender, renewal, |_| Ok(())))?;
        Ok(result.unwrap_or_else(|rejection| vec![Err(rejection.to_string())]))
    }

    fn prepare_purchase(&self, sender: &PublicKey, purchase: &Purchase) -> Result<PurchaseBatch, ApplyError> {
        check_limit("bucket count", purchase.buckets.len(), MAX_BUCKETS_PER_TRANSACTION)?;
        let mut batch = PurchaseBatch::default();
        for bucket in purchase.buckets.iter().collect::<BTreeSet<_>>() {
            let extension = self.plan_extension(&mut batch.escrow, sender, *bucket, purchase, None)?;
            batch.add_extension(self, sender, extension)?;
        }
        Ok(batch)
    }

    /// Adds to `batch` each bucket with which `check_total` accepts the total cost.
    fn prepare_renewal(
        &self,
        batch: &mut PurchaseBatch,
        sender: &PublicKey,
        Renewal { purchase, max_monthly_cost }: &Renewal,
        check_total: impl Fn(Credits) -> Result<(), MarketRejection>,
    ) -> Result<Vec<Result<RenewalQuote, String>>, ApplyError> {
        check_limit("bucket count", purchase.buckets.len(), MAX_BUCKETS_PER_TRANSACTION)?;
        let mut seen_buckets = BTreeSet::new();
        let mut renew_bucket = |bucket: BucketId| -> Result<RenewalQuote, ApplyError> {
            if !seen_buckets.insert(bucket) {
                return Err(MarketRejection::RepeatedBucket { bucket }.into());
            }
            let extension = self.plan_extension(&mut batch.escrow, sender, bucket, purchase, *max_monthly_cost)?;
            let Extension { old_row, row, .. } = &extension;
            // A renewal's `max_cost` comes from its quote, so it is no consent to a price rise.
            if self.summary.rules >= RulesVersion::V3 && max_monthly_cost.is_none() && *sender != row.payer {
                let agreed_cost = get_monthly_cost(&old_row.prices, &row.plan);
                check_monthly_cost(bucket, get_monthly_cost(&row.prices, &row.plan), Some(agreed_cost))?;
            }
            check_total(batch.escrow.cost + extension.cost)?;
            Ok(batch.add_extension(self, sender, extension)?)
        };
        let results = purchase.buckets.iter().map(|bucket| split_error(renew_bucket(*bucket)));
        results.map(|result| Ok(result?.map_err(|rejection| rejection.to_string()))).collect()
    }

    /// Raises the plan and extends the term. The whole remaining term is bought again at the current offers.
    fn plan_extension(
        &self,
        batch: &mut EscrowBatch,
        sender: &PublicKey,
        bucket: BucketId,
        purchase: &Purchase,
        max_monthly_cost: Option<Credits>,
    ) -> Result<Extension, ApplyError> {
        let config = &self.summary.market.config;
        let (record, _) = self.find_active_epoch(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
        let old_row = self.load_agreement(&bucket)?;
        old_row.check_open(bucket)?;
        let is_manager = ![old_row.payer, record.owner].contains(sender);
        if is_manager && self.get_delegation(&bucket)?.is_none_or(|delegation| delegation.manager != *sender) {
            return Err(MarketRejection::NotPayer { bucket }.into());
        }
        if is_manager && max_monthly_cost.is_none() {
            return Err(MarketRejection::MonthlyLimitRequired { bucket }.into());
        }
        let plan = old_row.plan.raise_to(purchase.min_plan);
        plan.check_limits()?;
        // The grace period reserves the plan for free, so a larger plan is first paid for about as long.
        let (is_version_3, period) = (self.summary.rules >= RulesVersion::V3, self.summary.get_billing_period());
        let grace_count = count_periods(config, config.grace_period_ms.clamp(1, MONTH_MS));
        let min_end_period = if is_version_3 && plan != old_row.plan { period + grace_count } else { 0 };
        let mut requested_period = min_end_period.max(count_periods(config, purchase.min_paid_until_ms));
        // A renewal starts a new grace period, so it is at least as long as the used part of the last one.
        if is_version_3 && requested_period > period && old_row.end_period < period {
            // A payer does not pay for the part that another account has caused by shortening the term.
            let terms = PAYER_TERMS.get(self.store, &bucket)?.filter(|_| *sender != record.owner);
            let used_count = period.saturating_sub(old_row.end_period.max(terms.map_or(0, |terms| terms.end_period)));
            requested_period = requested_period.max(period + grace_count.min(used_count));
        }
        let end_period = old_row.end_period.max(requested_period);
        let period_count = end_period.saturating_sub(self.summary.get_billing_period());
        if period_count > count_periods(config, MAX_TERM_MS) {
            return Err(MarketRejection::TermTooLong { bucket }.into());
        }
        self.check_plan_capacity(batch, &record, &old_row, &plan)?;
        let mut row = old_row.clone();
        for (prices, provider) in row.prices.iter_mut().zip(&record.primaries.0) {
            *prices = batch.load_listing(self, provider)?.offer.as_ref().map_or(*prices, |offer| offer.prices);
        }
        row.set_term(self.summary, plan, period_count);
        let cost = row.get_escrow(self.summary).saturating_sub(old_row.get_escrow(self.summary));
        let mut extension =
            Extension { record, old_row, row, cost, payer_terms: None, manager_terms: None, payer_plan: None };
        if self.summary.rules < RulesVersion::V2 || (cost == Credits::ZERO && !is_version_3) {
            return Ok(extension);
        }
        let is_refunded = extension.row.get_escrow(self.summary) < extension.old_row.get_escrow(self.summary);
        if (plan, end_period) == (extension.old_row.plan, extension.old_row.end_period) && !is_refunded {
            // Nothing is bought, so the prices of the paid term stay.
            return Ok(Extension { row: extension.old_row.clone(), cost: Credits::ZERO, ..extension });
        }
        if is_version_3 && is_manager {
            self.load_shares(&record, &extension.old_row)?.check_capacity(sender)?;
        }
        let stored_terms = PAYER_TERMS.get(self.store, &bucket)?;
        let mut terms = stored_terms.unwrap_or_else(|| PayerTerms::from_agreement(&extension.old_row, config));
        let end_periods = min_end_period..=requested_period;
        if *sender == record.owner && *sender != extension.row.payer {
            check_monthly_cost(bucket, get_monthly_cost(&extension.row.prices, &plan), max_monthly_cost)?;
        } else if is_version_3 && is_manager {
            let (own_terms, mut items) = self.split_manager_terms(&bucket, sender)?;
            // Earlier rules counted a manager's payments in the payer's terms.
            let own_terms = PayerTerms { plan: terms.plan, prices: terms.prices, ..own_terms.unwrap_or(terms) };
            let paid =
                self.limit_payment(&mut extension, own_terms, purchase.min_plan, end_periods, max_monthly_cost)?;
            items.push((*sender, paid));
            extension.manager_terms = Some(items);
        } else {
            let paid = self.limit_payment(&mut extension, terms, purchase.min_plan, end_periods, max_monthly_cost)?;
            // A manager's choices do not bind the payer.
            terms = if is_manager { PayerTerms { plan: terms.plan, prices: terms.prices, ..paid } } else { paid };
        }
        extension.payer_plan = extension.payer_plan.filter(|_| !is_manager);
        let is_needed = stored_terms.is_some() || terms != PayerTerms::from_agreement(&extension.row, config);
        Ok(Extension { payer_terms: is_needed.then_some(terms), ..extension })
    }

    /// Shortens the term of `extension` to what the payer's monthly limit pays for. Returns the payer's new terms.
    ///
    /// `end_periods` ranges from the earliest acceptable end of the term to the requested one.
    fn limit_payment(
        &self,
        Extension { record, old_row, row, cost, payer_plan, .. }: &mut Extension,
        terms: PayerTerms,
        min_plan: Plan,
        end_periods: RangeInclusive<u64>,
        max_monthly_cost: Option<Credits>,
    ) -> Result<PayerTerms, MarketRejection> {
        let (config, bucket) = (&self.summary.market.config, record.bucket);
        let plan = terms.plan.raise_to(min_plan);
        let limit = max_monthly_cost.unwrap_or_else(|| get_monthly_cost(&terms.prices, &plan));
        // After a repair or the owner's migration, the agreed prices may be above those that the payer has accepted.
        let max_offered_cost = max_monthly_cost.unwrap_or_else(|| limit.max(get_monthly_cost(&old_row.prices, &plan)));
        check_monthly_cost(bucket, get_monthly_cost(&row.prices, &plan), Some(max_offered_cost))?;

        let (period, mut end_period) = (self.summary.get_billing_period(), terms.end_period.max(*end_periods.end()));
        let period_ms = config.billing_period_ms.get();
        let max_rate = match max_monthly_cost {
            // The three primaries' rates are rounded up separately, which adds at most 2 units.
            Some(limit) => Credits(limit.0.saturating_mul(period_ms.into()).div_ceil(MONTH_MS.into()) + 2),
            None => terms.prices.iter().map(|prices| prices.get_rate(&plan, period_ms)).sum(),
        };
        // An earlier payment under a higher limit does not count against later billing periods.
        let prepaid = PayerTerms { rate: terms.rate.min(max_rate), ..terms }.get_prepaid(self.summary);
        let get_budget =
            |end_period: u64| Credits(max_rate.0.saturating_mul(end_period.saturating_sub(period).into())) - prepaid;
        let (old_escrow, rate) = (old_row.get_escrow(self.summary), row.get_rate(config));
        if self.summary.rules >= RulesVersion::V5 && rate > max_rate && *cost > get_budget(end_period) {
            *payer_plan = Some(plan).filter(|plan| *plan != row.plan);
            // The higher cost consumes the payment early. If that were all of it, then once the cost has fallen again,
            // each renewal could pay only for the time since the previous one.
            let affordable_count = ((old_escrow + get_budget(end_period)).0 / rate.0) as u64;
            let reserved_count = end_periods.end().saturating_sub(period) / RESERVED_TERM_DIVISOR;
            end_period = terms.end_period.max(end_period - reserved_count.saturating_sub(affordable_count));
        }
        let (budget, period_count) = (get_budget(end_period), end_period.saturating_sub(period));
        if *cost > budget {
            let affordable_count = ((old_escrow + budget).0 / rate.0) as u64;
            if self.summary.get_billing_period() + affordable_count < old_row.end_period.max(*end_periods.start()) {
                let monthly_cost = get_monthly_cost(&row.prices, &row.plan);
                return Err(MarketRejection::MonthlyCostTooHigh { bucket, monthly_cost, limit });
            }
            row.set_term(self.summary, row.plan, affordable_count);
            row.end_period = if affordable_count == 0 { old_row.end_period } else { row.end_period };
            *cost = row.get_escrow(self.summary).saturating_sub(old_escrow);
        }
        let prices =
            if max_monthly_cost.is_some() || terms.prices == old_row.prices { row.prices } else { terms.prices };
        let rate = Credits((prepaid + *cost).0.div_ceil(period_count.max(1).into()));
        Ok(PayerTerms { plan, prices, end_period, rate })
    }

    /// Checks that each provider of `row` can reserve the quota of `plan`.
    fn check_plan_capacity(
        &self,
        batch: &mut EscrowBatch,
        record: &BucketRecord,
        row: &AgreementRow,
        plan: &Plan,
    ) -> Result<(), ApplyError> {
        let config = &self.summary.market.config;
        let is_reserved = self.summary.get_billing_period() < row.get_kept_period(config);
        // The primaries hold the data until the bucket is closed, even if they have sold its capacity again.
        if (is_reserved || self.summary.rules >= RulesVersion::V3) && plan.quota_bytes == row.plan.quota_bytes {
            return Ok(());
        }
        for (provider, end_period, load) in
            row.list_loads(config, &record.primaries).filter(|item| item.2.reserved_bytes > 0)
        {
            let listing = batch.load_listing(self, &provider)?;
            let is_reserved = self.summary.get_billing_period() < end_period;
            let other_bytes = listing.load.reserved_bytes - if is_reserved { load.reserved_bytes } else { 0 };
            let offer = listing.offer.as_ref().ok_or(Ineligibility::NoOffer);
            let result = offer.and_then(|offer| offer.check_capacity(other_bytes, plan.quota_bytes));
            result.map_err(|reason| MarketRejection::PlanTooLarge { provider, reason })?;
        }
        Ok(())
    }
}

/// Returns the `prices` of `source` in the order of `target`. Each joining primary gets those of a leaving one.
fn reorder_prices(source: &Primaries, prices: [Prices; 3], target: &Primaries) -> [Prices; 3] {
    let mut leaving_indexes = (0..3).filter(|index| !target.0.contains(&source.0[*index]));
    target.0.map(|primary| prices[source.get_index(&primary).ok().or_else(|| leaving_indexes.next()).unwrap_or(0)])
}

pub(super) fn get_monthly_cost(prices: &[Prices; 3], plan: &Plan) -> Credits {
    prices.iter().map(|prices| prices.get_monthly_cost(plan)).sum()
}

pub(super) fn check_monthly_cost(
    bucket: BucketId,
    monthly_cost: Credits,
    limit: Option<Credits>,
) -> Result<(), MarketRejection> {
    match limit {
        Some(limit) if monthly_cost > limit => Err(MarketRejection::MonthlyCostTooHigh { bucket, monthly_cost, limit }),
        _ => Ok(()),
    }
}
