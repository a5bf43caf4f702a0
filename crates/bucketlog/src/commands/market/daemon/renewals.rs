//! Renews the buckets of which at most half a term remains.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use bucketlog_proof::market::{BucketFilter, Plan, Purchase, Renewal, RenewalQuote};
use bucketlog_proof::{BucketId, Credits};

use super::{Daemon, DaemonOptions};
use crate::commands::market::account::parse_lines;
use crate::commands::market::failures::Failures;

/// The buckets for which the budget is reserved at once.
const CHUNK_LENGTH: usize = 16_384;
/// The buckets with less than the term divided by the first of these left are renewed first, in case the budget ends.
const TERM_DIVISORS: [u64; 2] = [8, 2];

pub fn read_skipped_buckets(options: &DaemonOptions) -> Result<HashSet<BucketId>> {
    let buckets = options.except.as_ref().map(|file| parse_lines(file, |line| Ok(line.parse()?))).transpose()?;
    Ok(buckets.into_iter().flatten().collect())
}

impl Daemon {
    pub(super) async fn renew_due_buckets(&self) -> Result<u64> {
        let account = self.client.get_account(self.key.account_key()).await?;
        ensure!(!account.is_retired, "this key is retired; restart the daemon with the key of its successor");
        let (mut seen_buckets, mut failures) = (read_skipped_buckets(&self.options)?, Failures::default());
        let result = self.renew_by_urgency(&mut seen_buckets, &mut failures).await;
        self.fetch_daily_spending().await?;
        result?;
        // A rejection lasts until a price or the balance changes, so it is reported without an early retry.
        self.statistics.record_job_result("renewal of some buckets", failures.check_empty("renew").err().as_ref());
        Ok(self.options.interval)
    }

    async fn renew_by_urgency(&self, seen_buckets: &mut HashSet<BucketId>, failures: &mut Failures) -> Result<()> {
        for divisor in TERM_DIVISORS {
            let expires_before_ms = Some(self.client.get_ledger_time_ms().await? + self.options.term / divisor);
            let filter = BucketFilter { expires_before_ms, ..BucketFilter::new(self.key.account_key()) };
            let mut buckets = self.client.list_accepted_bucket_ids(filter).await?;
            buckets.retain(|bucket| seen_buckets.insert(*bucket));
            for chunk in buckets.chunks(CHUNK_LENGTH) {
                self.renew_chunk(chunk, failures).await?;
            }
        }
        Ok(())
    }

    /// Renews as many of `buckets` as the budget pays for, and fails if that is not all of them.
    async fn renew_chunk(&self, buckets: &[BucketId], failures: &mut Failures) -> Result<()> {
        // If the term counted from the start of a long pass, its last buckets would expire before the next pass reached them.
        let min_paid_until_ms = self.client.get_ledger_time_ms().await? + self.options.term;
        let purchase = Purchase {
            buckets: buckets.to_vec(),
            min_plan: Plan::default(),
            min_paid_until_ms,
            max_cost: Credits::ZERO,
        };
        let mut renewal = Renewal { purchase, max_monthly_cost: self.options.max_monthly_cost };
        let mut costs = Vec::new();
        let add_quote = |bucket, quote: Result<RenewalQuote, _>| match quote {
            Ok(quote) => costs.extend(quote.is_changed.then_some((bucket, quote.cost))),
            Err(error) => failures.add_failure(bucket, error),
        };
        self.client.quote_renewal(self.key.account_key(), &renewal, add_quote).await?;
        let mut costs = &costs[..];
        while let Some(&(_, first_cost)) = costs.first() {
            // A late renewal costs more if a billing period begins after its quote.
            let total_cost: Credits = costs.iter().map(|(_, cost)| *cost).sum();
            let reservation = self.reserve_budget(first_cost, total_cost * 2).await?;
            let mut remaining = Some(reservation.amount);
            let affordable = costs.iter().take_while(|(_, cost)| {
                remaining = remaining.and_then(|remaining| remaining.checked_sub(*cost));
                remaining.is_some()
            });
            renewal.purchase.buckets = affordable.map(|(bucket, _)| *bucket).collect();
            renewal.purchase.max_cost = reservation.amount;
            costs = &costs[renewal.purchase.buckets.len()..];
            let add_result = |bucket, result: Result<RenewalQuote, _>| match result {
                Ok(_) => _ = self.statistics.renewals.fetch_add(1, Ordering::Relaxed),
                Err(error) => failures.add_failure(bucket, error),
            };
            self.client.renew_buckets(&self.key, &renewal, add_result).await?;
        }
        Ok(())
    }
}
