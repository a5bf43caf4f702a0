//! Renews any number of buckets, each of which succeeds or fails alone.

use bucketlog_proof::market::{MarketAction, MarketAnswer, MarketQuery, Renewal, RenewalQuote};
use bucketlog_proof::{BucketId, Credits, PublicKey, SigningKey};
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;

use super::select_buckets;
use crate::transaction::report_mismatch;
use crate::{Client, Error};

/// The buckets in one transaction. The ledger decides no round while it applies one, so this is below its limit.
const CHUNK_LENGTH: usize = 1024;

type Quotes = Vec<Result<RenewalQuote, String>>;

impl Client {
    /// Passes to `report_result` what `renewal` would do to each of its buckets. It ignores `max_cost`.
    pub async fn quote_renewal(
        &self,
        sender: PublicKey,
        renewal: &Renewal,
        mut report_result: impl FnMut(BucketId, Result<RenewalQuote, Error>),
    ) -> Result<(), Error> {
        for buckets in renewal.purchase.buckets.chunks(CHUNK_LENGTH) {
            report_quotes(buckets, self.quote_buckets(sender, renewal, buckets).await?, &mut report_result);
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
        let (mut chunks, mut budget) = (renewal.purchase.buckets.chunks(CHUNK_LENGTH), renewal.purchase.max_cost);
        let mut buckets = chunks.next().unwrap_or_default();
        let mut quotes = self.quote_buckets(sender.public_key(), renewal, buckets).await?;
        while !buckets.is_empty() {
            let next_buckets = chunks.next().unwrap_or_default();
            let (results, next_quotes) = tokio::join!(
                self.renew_chunk(sender, renewal, buckets, quotes, &mut budget),
                self.quote_buckets(sender.public_key(), renewal, next_buckets),
            );
            report_quotes(buckets, results?, &mut report_result);
            (buckets, quotes) = (next_buckets, next_quotes?);
        }
        Ok(())
    }

    /// Renews those of `buckets` that change according to `quotes`, and subtracts the most that this costs from `budget`.
    async fn renew_chunk(
        &self,
        sender: &SigningKey,
        renewal: &Renewal,
        buckets: &[BucketId],
        mut quotes: Quotes,
        budget: &mut Credits,
    ) -> Result<Quotes, Error> {
        let is_changed = |index: &usize| quotes[*index].as_ref().is_ok_and(|quote| quote.is_changed);
        let indexes: Vec<usize> = (0..buckets.len()).filter(is_changed).collect();
        if indexes.is_empty() {
            return Ok(quotes);
        }
        let changed_buckets: Vec<BucketId> = indexes.iter().map(|index| buckets[*index]).collect();
        let mut chunk = Renewal { purchase: select_buckets(&renewal.purchase, &changed_buckets), ..*renewal };
        chunk.purchase.max_cost = quotes.iter().flatten().map(|quote| quote.cost).sum::<Credits>().min(*budget);
        *budget -= chunk.purchase.max_cost;
        let results = match self.submit_action(sender, MarketAction::Renew(chunk)).await? {
            Outcome::Items(results) if results.len() == indexes.len() => results,
            Outcome::Applied => {
                let check_renewed = |quote: RenewalQuote| match quote.is_changed {
                    true => Err("the account's balance or max_cost is too low".to_owned()),
                    false => Ok(()),
                };
                let new_quotes = self.quote_buckets(sender.public_key(), renewal, &changed_buckets).await?;
                new_quotes.into_iter().map(|quote| quote.and_then(check_renewed)).collect()
            }
            _ => return Err(report_mismatch()),
        };
        for (index, result) in indexes.into_iter().zip(results) {
            if let Err(reason) = result {
                quotes[index] = Err(reason);
            }
        }
        Ok(quotes)
    }

    async fn quote_buckets(&self, sender: PublicKey, renewal: &Renewal, buckets: &[BucketId]) -> Result<Quotes, Error> {
        if buckets.is_empty() {
            return Ok(Vec::new());
        }
        let chunk = Renewal { purchase: select_buckets(&renewal.purchase, buckets), ..*renewal };
        match self.ledger().query_market(&MarketQuery::Renewal(sender, chunk)).await? {
            MarketAnswer::Renewal(quotes) if quotes.len() == buckets.len() => Ok(quotes),
            _ => Err(report_mismatch()),
        }
    }
}

fn report_quotes(
    buckets: &[BucketId],
    quotes: Quotes,
    report_result: &mut impl FnMut(BucketId, Result<RenewalQuote, Error>),
) {
    for (bucket, quote) in buckets.iter().zip(quotes) {
        report_result(*bucket, quote.map_err(|reason| LedgerError::Rejected(reason).into()));
    }
}
