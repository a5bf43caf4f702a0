//! Renews the buckets of which at most half a term remains, and reports those that may lapse anyway.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{BucketFilter, DAY_MS, Plan, Purchase, Renewal, RenewalQuote};
use bucketlog_proof::{BucketId, Credits};

use super::renewal_plan::{Quotes, plan_renewal, sum_costs};
use super::{Daemon, DaemonOptions, MIN_RENEWAL_ATTEMPT_COUNT};
use crate::commands::market::account::{parse_bucket_id, parse_lines};
use crate::commands::market::buckets::{list_renewable_buckets, list_unknown_buckets};
use crate::commands::market::failures::Failures;

/// The buckets for which the budget is reserved at once.
const CHUNK_LENGTH: usize = 16_384;
/// A bucket is reported if a pass leaves it less than the term divided by this.
const WARNING_TERM_DIVISOR: u64 = 8;
/// A pass that follows the end of a term waits at least the interval divided by this.
const MIN_INTERVAL_DIVISOR: u64 = 60;

/// The results of one pass.
#[derive(Default)]
struct RenewalPass {
    renewed_until_ms: HashMap<BucketId, u64>,
    rejections: HashMap<BucketId, String>,
    /// The name of the limit that was too low for the whole term.
    shortage: Option<&'static str>,
}

pub fn read_skipped_buckets(options: &DaemonOptions) -> Result<Vec<BucketId>> {
    let buckets = options.except.as_ref().map(|file| parse_lines(file, parse_bucket_id)).transpose()?;
    Ok(buckets.unwrap_or_default())
}

impl Daemon {
    pub(super) async fn renew_due_buckets(&self) -> Result<u64> {
        let account = self.client.get_account(self.key.account_key()).await?;
        ensure!(!account.is_retired, "this key is retired; restart the daemon with the key of its successor");
        let expires_before_ms = Some(self.client.get_ledger_time_ms().await? + self.options.term / 2);
        let filter = BucketFilter { expires_before_ms, ..BucketFilter::new(self.key.account_key()) };
        let skipped_buckets = read_skipped_buckets(&self.options)?;
        let unknown_buckets = HashSet::from_iter(list_unknown_buckets(&self.client, &skipped_buckets).await?);
        for bucket in self.statistics.unknown_buckets.replace_buckets(unknown_buckets) {
            tracing::warn!(%bucket, "--except lists a bucket that does not exist");
        }
        let due = list_renewable_buckets(&self.client, filter, skipped_buckets).await?;
        // Anyone can delegate a bucket to this account, so these do not affect its health.
        for bucket in self.statistics.unaccepted_buckets.replace_buckets(due.unaccepted.into_iter().collect()) {
            tracing::warn!(%bucket, "a managed bucket is due, but not renewed until `account fund` has named it once");
        }
        let mut pass = RenewalPass::default();
        self.renew_by_urgency(due.accepted.clone(), &mut pass).await?;
        self.fetch_daily_spending().await?;
        self.report_expiring_buckets(due.accepted, pass).await
    }

    async fn renew_by_urgency(&self, mut buckets: Vec<BucketId>, pass: &mut RenewalPass) -> Result<()> {
        let mut quotes = Vec::new();
        let add_quote = |bucket, quote: Result<RenewalQuote, bucketlog_client::Error>| match quote {
            Ok(quote) => quotes.extend(quote.is_changed.then_some((bucket, quote))),
            Err(error) => _ = pass.rejections.insert(bucket, error.to_string()),
        };
        let time_ms = self.client.get_ledger_time_ms().await?;
        let end_ms = time_ms + self.options.term;
        self.client.quote_renewal(self.key.account_key(), &self.build_renewal(buckets, end_ms), add_quote).await?;
        // A renewal is urgent as far as it cannot wait for the next day's budget.
        let urgent_end_ms = self.get_next_budget_time_ms(time_ms).min(end_ms);
        let (amount, limit_name) = self.fetch_spendable_amount(urgent_end_ms == end_ms).await?;
        if sum_costs(&quotes) <= amount {
            return self.renew_until(&quotes, u64::MAX, amount, pass).await;
        }
        (buckets, pass.shortage) = (quotes.into_iter().map(|(bucket, _)| bucket).collect(), Some(limit_name));
        let precision_ms = self.client.genesis().market.billing_period_ms.get().into();
        let fetch_quotes = async |buckets, paid_until_ms| self.fetch_quotes(buckets, paid_until_ms).await;
        let plan = plan_renewal(buckets.clone(), urgent_end_ms..=end_ms, precision_ms, amount, fetch_quotes).await?;
        if plan.skipped_buckets.is_empty() {
            return self.renew_until(&plan.quotes, plan.paid_until_ms, amount, pass).await;
        }
        // The first round serves the buckets that can be paid until the next day's budget, and the others share the rest.
        let mut skipped_buckets = buckets.clone();
        for is_first_round in [true, false] {
            let (time_ms, (amount, _)) =
                (self.client.get_ledger_time_ms().await?, self.fetch_spendable_amount(true).await?);
            let urgent_end_ms = self.get_next_budget_time_ms(time_ms).min(time_ms + self.options.term);
            let end_times_ms = if is_first_round { urgent_end_ms } else { time_ms + 1 }..=urgent_end_ms;
            let plan = plan_renewal(skipped_buckets, end_times_ms, precision_ms, amount, fetch_quotes).await?;
            self.renew_until(&plan.quotes, plan.paid_until_ms, amount, pass).await?;
            skipped_buckets = plan.skipped_buckets;
        }
        // A bucket that fits no budget must not keep the others from being renewed early.
        let (amount, _) = self.fetch_spendable_amount(false).await?;
        let plan = plan_renewal(buckets, urgent_end_ms..=end_ms, precision_ms, amount, fetch_quotes).await?;
        self.renew_until(&plan.quotes, plan.paid_until_ms, amount, pass).await
    }

    /// Returns the time by which a pass has used the budget of the day after `time_ms`.
    fn get_next_budget_time_ms(&self, time_ms: u64) -> u64 {
        (time_ms / DAY_MS + 1) * DAY_MS + MIN_RENEWAL_ATTEMPT_COUNT * self.options.interval
    }

    /// Returns the lower of the budget and the balance, with its name.
    async fn fetch_spendable_amount(&self, is_urgent: bool) -> Result<(Credits, &'static str)> {
        let balance = self.client.get_account(self.key.account_key()).await?.balance;
        let budget =
            if is_urgent { self.fetch_remaining_budget().await? } else { self.fetch_early_renewal_budget().await? };
        Ok((budget, "today's --daily-budget").min((balance, "the account's balance")))
    }

    fn build_renewal(&self, buckets: Vec<BucketId>, min_paid_until_ms: u64) -> Renewal {
        let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms, max_cost: Credits::ZERO };
        Renewal { purchase, max_monthly_cost: self.options.max_monthly_cost }
    }

    async fn fetch_quotes(&self, buckets: Vec<BucketId>, paid_until_ms: u64) -> Result<Quotes> {
        let (renewal, mut quotes) = (self.build_renewal(buckets, paid_until_ms), Vec::new());
        let add_quote = |bucket, quote: Result<RenewalQuote, _>| {
            quotes.extend(quote.ok().filter(|quote| quote.is_changed).map(|quote| (bucket, quote)));
        };
        self.client.quote_renewal(self.key.account_key(), &renewal, add_quote).await?;
        Ok(quotes)
    }

    /// Renews the buckets of `quotes` for the term, or until `max_paid_until_ms` if that is earlier.
    /// It reserves at most `max_cost` at a time.
    async fn renew_until(
        &self,
        quotes: &Quotes,
        max_paid_until_ms: u64,
        max_cost: Credits,
        pass: &mut RenewalPass,
    ) -> Result<()> {
        for chunk in quotes.chunks(CHUNK_LENGTH) {
            // If the term counted from the start of a long pass, its last buckets would expire before the next pass reached them.
            let paid_until_ms = max_paid_until_ms.min(self.client.get_ledger_time_ms().await? + self.options.term);
            let mut renewal = self.build_renewal(chunk.iter().map(|(bucket, _)| *bucket).collect(), paid_until_ms);
            // A renewal costs more if a billing period begins after its quote.
            let reservation = self.reserve_budget(Credits::ZERO, (sum_costs(chunk) * 2).min(max_cost)).await?;
            renewal.purchase.max_cost = reservation.amount;
            let add_result = |bucket, result: Result<RenewalQuote, bucketlog_client::Error>| match result {
                Ok(quote) if quote.is_changed => {
                    self.statistics.renewals.fetch_add(1, Ordering::Relaxed);
                    pass.renewed_until_ms.insert(bucket, quote.paid_until_ms);
                }
                Ok(_) => {}
                Err(error) => _ = pass.rejections.insert(bucket, error.to_string()),
            };
            self.client.renew_buckets(&self.key, &renewal, add_result).await?;
        }
        Ok(())
    }

    /// Reports what the ledger shows after `pass` for those `buckets` that it has not renewed for long enough. Returns
    /// the milliseconds until the next pass.
    async fn report_expiring_buckets(&self, mut buckets: Vec<BucketId>, pass: RenewalPass) -> Result<u64> {
        let (time_ms, DaemonOptions { term, interval, .. }) = (self.client.get_ledger_time_ms().await?, &self.options);
        let lapse_time_ms = time_ms + MIN_RENEWAL_ATTEMPT_COUNT * interval;
        let warning_time_ms = match pass.shortage {
            Some(_) => self.get_next_budget_time_ms(time_ms).min(time_ms + term / 2),
            None => lapse_time_ms,
        }
        .max(time_ms + term / WARNING_TERM_DIVISOR);
        buckets.retain(|bucket| {
            pass.renewed_until_ms.get(bucket).is_none_or(|paid_until_ms| *paid_until_ms < warning_time_ms)
        });
        let statuses = self.client.get_bucket_statuses(&buckets).await?.into_iter().flatten();
        let mut agreements =
            Vec::from_iter(statuses.map(|status| (status.summary.record.bucket, status.summary.agreement)));
        agreements.retain(|(_, agreement)| !agreement.is_closed);
        agreements.sort_by_key(|(_, agreement)| agreement.limits.paid_until_ms);

        let (mut failures, mut reasons, mut delay_ms) = (Failures::default(), HashMap::new(), *interval);
        for (bucket, agreement) in agreements {
            let (paid_until_ms, rejection) = (agreement.limits.paid_until_ms, pass.rejections.get(&bucket));
            if paid_until_ms >= warning_time_ms && rejection.is_none() {
                continue;
            }
            let cause = match (rejection, pass.shortage) {
                (Some(rejection), _) => rejection.clone(),
                (None, Some(limit_name)) => format!("{limit_name} does not pay for a longer term"),
                (None, None) => format!(
                    "a larger plan or a move has raised its cost above the monthly limit; it now costs {} credits a \
                     month, so rebalance it or see --max-monthly-cost",
                    agreement.get_monthly_cost()
                ),
            };
            let reason = format!("it is paid until {}: {cause}", format_time(paid_until_ms));
            // The end of an owner's larger plan is no failure while the bucket stays paid.
            if rejection.is_some() || pass.shortage.is_some() || paid_until_ms < lapse_time_ms {
                failures.add_failure(bucket, &reason);
            }
            // A renewal lowers such a plan once its term has ended, and the next one pays for the lowered plan.
            if paid_until_ms > time_ms || pass.renewed_until_ms.contains_key(&bucket) {
                delay_ms = delay_ms.min(paid_until_ms.saturating_sub(time_ms).max(interval / MIN_INTERVAL_DIVISOR));
            }
            reasons.insert(bucket, reason);
        }
        for bucket in self.statistics.expiring_buckets.replace_buckets(HashSet::from_iter(reasons.keys().copied())) {
            tracing::warn!(%bucket, "a bucket may lapse: {}", reasons[&bucket]);
        }
        // A rejection lasts until a price or the balance changes, so it is reported without an early retry.
        self.statistics.record_job_result("renewal of some buckets", failures.check_empty("renew").err().as_ref());
        Ok(delay_ms)
    }
}
