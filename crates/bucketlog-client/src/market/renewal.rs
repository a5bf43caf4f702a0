//! Renews any number of buckets, each of which succeeds or fails alone.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::market::{
    MONTH_MS, MarketAction, MarketAnswer, MarketOperation, MarketQuery, Purchase, RENEWAL_NONCE_WINDOW, Renewal,
    RenewalQuote,
};
use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{BucketId, Credits, Operation, PublicKey, SigningKey};
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};

use super::select_buckets;
use crate::transaction::report_mismatch;
use crate::{Client, Error};

/// The buckets in one transaction. The ledger decides no round while it applies one, so this is below its limit.
const CHUNK_LENGTH: usize = 1024;
/// The quotes, and the transactions, that are in flight.
const PIPELINE_DEPTH: usize = 8;
const MAX_QUOTE_AGE_MS: u64 = 60_000;

const _: () = assert!(PIPELINE_DEPTH as u64 <= RENEWAL_NONCE_WINDOW);

type Quotes = Vec<Result<RenewalQuote, String>>;
/// Buckets with their results.
type Chunk = (Vec<BucketId>, Quotes);

impl Client {
    /// Passes to `report_result` what `renewal` would do to each of its buckets. It ignores `max_cost`.
    pub async fn quote_renewal(
        &self,
        sender: PublicKey,
        renewal: &Renewal,
        mut report_result: impl FnMut(BucketId, Result<RenewalQuote, Error>),
    ) -> Result<(), Error> {
        let mut chunks = pin!(self.stream_quotes(sender, renewal));
        while let Some((buckets, quotes)) = chunks.try_next().await? {
            report_quotes(buckets, quotes, &mut report_result);
        }
        Ok(())
    }

    /// Pays for each bucket of `renewal` that the ledger accepts, and passes each result to `report_result`.
    ///
    /// The total stays within `max_cost`. After an error, a repeated call pays only for the rest.
    pub async fn renew_buckets(
        &self,
        sender: &SigningKey,
        renewal: &Renewal,
        mut report_result: impl FnMut(BucketId, Result<RenewalQuote, Error>),
    ) -> Result<(), Error> {
        let next_nonce = AtomicU64::new(self.get_account(sender.account_key()).await?.nonce);
        let mut budget = renewal.purchase.max_cost;
        let period_ms = u64::from(self.genesis().market.billing_period_ms.get());
        let get_max_cost = |quote: &RenewalQuote| quote.cost + get_cost_margin(renewal, quote, period_ms);
        let renewals = self.stream_quotes(sender.account_key(), renewal).map_ok(|(buckets, quotes)| {
            let max_cost = quotes.iter().flatten().map(get_max_cost).sum::<Credits>().min(budget);
            budget -= max_cost;
            let chunk = Renewal { purchase: Purchase { buckets, max_cost, ..renewal.purchase }, ..*renewal };
            self.renew_chunk(sender, chunk, quotes, &next_nonce)
        });
        let mut chunks = pin!(renewals.try_buffered(PIPELINE_DEPTH));
        while let Some((buckets, results)) = chunks.try_next().await? {
            report_quotes(buckets, results, &mut report_result);
        }
        Ok(())
    }

    fn stream_quotes(&self, sender: PublicKey, renewal: &Renewal) -> impl Stream<Item = Result<Chunk, Error>> {
        let quote_chunk = move |buckets: Vec<BucketId>| async move {
            self.quote_buckets(sender, renewal, &buckets).await.map(|quotes| (buckets, quotes))
        };
        stream::iter(renewal.purchase.buckets.clone()).chunks(CHUNK_LENGTH).map(quote_chunk).buffered(PIPELINE_DEPTH)
    }

    /// Sends `renewal` with `next_nonce`. If another process has used that, it takes turns like any other action.
    async fn submit_renewal(
        &self,
        sender: &SigningKey,
        renewal: Renewal,
        next_nonce: &AtomicU64,
    ) -> Result<Outcome, Error> {
        let (nonce, action) = (next_nonce.fetch_add(1, Ordering::Relaxed), MarketAction::Renew(renewal));
        let operation = MarketOperation { nonce, request_id: generate_u64(), action: action.clone() };
        match self.submit_operation(Operation::Market(operation), sender).await {
            Err(LedgerError::Rejected(_)) => {
                next_nonce.fetch_max(self.get_account(sender.account_key()).await?.nonce + 1, Ordering::Relaxed);
                self.submit_action(sender, action).await
            }
            result => Ok(result?),
        }
    }

    /// Renews those buckets of `renewal` that change according to `quotes`.
    async fn renew_chunk(
        &self,
        sender: &SigningKey,
        renewal: Renewal,
        mut quotes: Quotes,
        next_nonce: &AtomicU64,
    ) -> Result<Chunk, Error> {
        let is_changed = |index: &usize| quotes[*index].as_ref().is_ok_and(|quote| quote.is_changed);
        let indexes: Vec<usize> = (0..quotes.len()).filter(is_changed).collect();
        if indexes.is_empty() {
            return Ok((renewal.purchase.buckets, quotes));
        }
        let changed_buckets: Vec<BucketId> = indexes.iter().map(|index| renewal.purchase.buckets[*index]).collect();
        let changes = Renewal { purchase: select_buckets(&renewal.purchase, &changed_buckets), ..renewal };
        let results = match self.submit_renewal(sender, changes, next_nonce).await? {
            Outcome::Items(results) if results.len() == indexes.len() => results,
            Outcome::Applied => {
                let check_renewed = |quote: RenewalQuote| match quote.is_changed {
                    true => Err("the account's balance or max_cost is too low".to_owned()),
                    false => Ok(()),
                };
                let new_quotes = self.quote_buckets(sender.account_key(), &renewal, &changed_buckets).await?;
                new_quotes.into_iter().map(|quote| quote.and_then(check_renewed)).collect()
            }
            _ => return Err(report_mismatch()),
        };
        for (index, result) in indexes.into_iter().zip(results) {
            if let Err(reason) = result {
                quotes[index] = Err(reason);
            }
        }
        Ok((renewal.purchase.buckets, quotes))
    }

    async fn quote_buckets(&self, sender: PublicKey, renewal: &Renewal, buckets: &[BucketId]) -> Result<Quotes, Error> {
        let chunk = Renewal { purchase: select_buckets(&renewal.purchase, buckets), ..*renewal };
        match self.ledger().query_market(&MarketQuery::Renewal(sender, chunk)).await? {
            MarketAnswer::Renewal(quotes) if quotes.len() == buckets.len() => Ok(quotes),
            _ => Err(report_mismatch()),
        }
    }
}

fn report_quotes(
    buckets: Vec<BucketId>,
    quotes: Quotes,
    report_result: &mut impl FnMut(BucketId, Result<RenewalQuote, Error>),
) {
    for (bucket, quote) in buckets.iter().zip(quotes) {
        report_result(*bucket, quote.map_err(|reason| LedgerError::Rejected(reason).into()));
    }
}

/// Returns how much `renewal` may cost above `quote`. The minimum term of a larger plan or a late renewal counts from the
/// purchase, which may be in a later billing period than its quote.
fn get_cost_margin(Renewal { purchase, .. }: &Renewal, quote: &RenewalQuote, period_ms: u64) -> Credits {
    let is_longer = quote.paid_until_ms.saturating_sub(purchase.min_paid_until_ms) >= period_ms;
    // An unused margin is missing from the budget of later chunks.
    let is_budget_shared = purchase.buckets.len() > CHUNK_LENGTH && purchase.max_cost.0 < u128::MAX;
    let has_margin = if is_budget_shared { is_longer && quote.cost > Credits::ZERO } else { quote.is_changed };
    // The three primaries' rates are rounded up separately.
    let max_rate = quote.monthly_cost * period_ms / MONTH_MS + Credits(3);
    if has_margin { max_rate * MAX_QUOTE_AGE_MS.div_ceil(period_ms) } else { Credits::ZERO }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::market::{DAY_MS, Plan};

    use super::*;

    #[test]
    fn free_change_of_a_plan_may_cost_the_period_that_begins_after_its_quote() {
        let min_plan = Plan { quota_bytes: 1, monthly_write_bytes: 0 };
        let purchase = Purchase {
            buckets: vec![BucketId([0; 32])],
            min_plan,
            min_paid_until_ms: MONTH_MS,
            max_cost: Credits(5000),
        };
        let quote = RenewalQuote {
            cost: Credits::ZERO,
            paid_until_ms: MONTH_MS,
            monthly_cost: Credits(30_000),
            is_changed: true,
        };
        let margin = get_cost_margin(&Renewal { purchase, max_monthly_cost: None }, &quote, DAY_MS);
        assert_eq!(margin, Credits(1003));
    }
}
