//! Accounts, offers and payments, and the management of other users' buckets.

mod buckets;
mod derived_bucket;
mod ownership;
mod rebalance;
mod reduction;
mod renewal;
mod sampled_audit;
mod selection;
mod sign_up;

use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::{
    Account, AccountStatement, Agreement, Listing, MarketAction, MarketAnswer, MarketOperation, MarketQuery,
    PeriodicJob, Purchase,
};
use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{BucketId, Credits, Operation, ProviderId, PublicKey, SigningKey};
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;

pub use self::buckets::BucketStatus;
pub use self::derived_bucket::PrepaidTerms;
pub use self::rebalance::{Move, MoveOptions, MoveOutcome, RebalanceOptions, RebalancePlan, StuckReason};
pub use self::sampled_audit::{AuditPlan, SampledAudit};
pub use self::selection::{Goal, MigrationPlan, ProviderSet};
use crate::transaction::report_mismatch;
use crate::{Client, Error};

impl Client {
    /// Returns the balance of `key`. Every key has an account.
    pub async fn get_account(&self, key: PublicKey) -> Result<Account, Error> {
        match self.ledger().query_market(&MarketQuery::Account(key)).await? {
            MarketAnswer::Account(account) => Ok(account),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the daily totals of the payments of `key`, from the UTC day that contains the ledger time `from_ms` on.
    pub async fn get_statement(&self, key: PublicKey, from_ms: u64) -> Result<AccountStatement, Error> {
        match self.ledger().query_market(&MarketQuery::Statement(key, from_ms)).await? {
            MarketAnswer::Statement(statement) if statement.is_reconciled() => Ok(statement),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the ledger time before which [`Self::get_statement`] lacks all payments, or 0 if it has every one.
    pub async fn get_statement_start_ms(&self) -> Result<u64, Error> {
        match self.ledger().query_market(&MarketQuery::StatementStart).await? {
            MarketAnswer::StatementStart(time_ms) => Ok(time_ms),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns true if no process of `account` holds a lease of `job`.
    pub async fn is_lease_available(&self, account: PublicKey, job: PeriodicJob) -> Result<bool, Error> {
        Ok(self.get_lease_end_ms(account, job).await? <= self.get_ledger_time_ms().await?)
    }

    /// Returns the ledger time at which the latest lease of `job` by `account` ends, or 0.
    pub async fn get_lease_end_ms(&self, account: PublicKey, job: PeriodicJob) -> Result<u64, Error> {
        match self.ledger().query_market(&MarketQuery::LeaseEnd(account, job)).await? {
            MarketAnswer::LeaseEnd(end_ms) => Ok(end_ms),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns true if this call has taken the lease of `job` until the ledger time `end_ms`. No other call gets it
    /// before then.
    pub async fn acquire_lease(&self, sender: &SigningKey, job: PeriodicJob, end_ms: u64) -> Result<bool, Error> {
        match self.execute_action(sender, MarketAction::AcquireLease { job, end_ms }).await {
            Err(Error::LedgerRejected(_))
                if !self.is_lease_available(sender.account_key(), job).await?
                    || end_ms <= self.get_ledger_time_ms().await? =>
            {
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// Returns what `bucket` has paid for.
    pub async fn get_agreement(&self, bucket: BucketId) -> Result<Agreement, Error> {
        match self.ledger().query_market(&MarketQuery::Agreement(bucket)).await? {
            MarketAnswer::Agreement(agreement) => Ok(*agreement.ok_or(Error::BucketNotFound { bucket })?),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the ledger's time in milliseconds since the Unix epoch, in which paid terms count.
    pub async fn get_ledger_time_ms(&self) -> Result<u64, Error> {
        match self.ledger().query_market(&MarketQuery::Time).await? {
            MarketAnswer::Time(time_ms) => Ok(time_ms),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns how much of `period_ms`, in ledger time, counts toward the deadline of a receipt.
    pub(crate) async fn count_uptime_ms(&self, period_ms: std::ops::Range<u64>) -> Result<u64, Error> {
        match self.ledger().query_market(&MarketQuery::Downtime(period_ms.start, period_ms.end)).await? {
            MarketAnswer::Downtime(length_ms) => {
                Ok(period_ms.end.saturating_sub(period_ms.start).saturating_sub(length_ms))
            }
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the offer, finances and track record of `provider`, even if it has departed.
    pub async fn get_listing(&self, provider: ProviderId) -> Result<Option<Listing>, Error> {
        match self.ledger().query_market(&MarketQuery::Listing(provider)).await? {
            MarketAnswer::Listing(listing) => Ok(listing.map(|listing| *listing)),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the listing of every provider that has not departed.
    pub async fn list_listings(&self) -> Result<Vec<Listing>, Error> {
        match self.ledger().query_market(&MarketQuery::Listings).await? {
            MarketAnswer::Listings(listings) => Ok(listings),
            _ => Err(report_mismatch()),
        }
    }

    /// Executes `action` on the account of `sender`, at most once. Concurrent actions of one account take turns.
    ///
    /// After [`Error::Unavailable`] the action may or may not have taken effect. After any other error it has not.
    pub async fn execute_action(&self, sender: &SigningKey, action: MarketAction) -> Result<(), Error> {
        self.submit_action(sender, action).await.map(drop)
    }

    /// The outcome is [`Outcome::Applied`] if the first transmission of `action` took effect but got no answer.
    async fn submit_action(&self, sender: &SigningKey, action: MarketAction) -> Result<Outcome, Error> {
        let mut nonce = self.get_account(sender.account_key()).await?.nonce;
        loop {
            let operation = MarketOperation { nonce, request_id: generate_u64(), action: action.clone() };
            let rejection = match self.submit_operation(Operation::Market(operation), sender).await {
                Err(rejection @ LedgerError::Rejected(_)) => rejection,
                result => return Ok(result?),
            };
            // The loop continues only while other actions of the account complete.
            match self.get_account(sender.account_key()).await {
                Ok(account) if account.nonce > nonce => nonce = account.nonce,
                _ => return Err(rejection.into()),
            }
        }
    }

    /// Returns what `sender` would pay for `purchase` now. It may name any number of buckets.
    pub async fn quote_purchase(&self, sender: PublicKey, purchase: &Purchase) -> Result<Credits, Error> {
        let mut total = Credits::ZERO;
        for buckets in purchase.buckets.chunks(MAX_BUCKETS_PER_TRANSACTION) {
            total += self.quote_chunk(sender, select_buckets(purchase, buckets)).await?;
        }
        Ok(total)
    }

    /// Pays for any number of buckets of which `sender` is the payer or the owner. It needs no other key.
    ///
    /// The total stays within `purchase.max_cost`. It can be repeated after an error, and then pays only for the rest.
    pub async fn fund_buckets(&self, sender: &SigningKey, purchase: &Purchase) -> Result<(), Error> {
        let mut budget = purchase.max_cost;
        for buckets in purchase.buckets.chunks(MAX_BUCKETS_PER_TRANSACTION) {
            let chunk = select_buckets(purchase, buckets);
            // The cost can change slightly if a billing period ends before the purchase is executed.
            let cost = self.quote_chunk(sender.account_key(), chunk.clone()).await?;
            let max_cost = budget.min(cost + cost / 100);
            self.execute_action(sender, MarketAction::Purchase(Purchase { max_cost, ..chunk })).await?;
            budget -= max_cost;
        }
        Ok(())
    }

    /// Returns the buckets of `provider` that have stayed unpaid through their grace period, for [`MarketAction::Close`].
    pub async fn list_expired_buckets(&self, provider: ProviderId) -> Result<Vec<BucketId>, Error> {
        let (mut buckets, mut next_index) = (Vec::new(), Some(0));
        while let Some(from_index) = next_index {
            let answer = self.ledger().query_market(&MarketQuery::ExpiredBuckets { provider, from_index }).await?;
            let MarketAnswer::ExpiredBuckets(page) = answer else { return Err(report_mismatch()) };
            buckets.extend(page.buckets);
            next_index = page.next_index;
        }
        Ok(buckets)
    }

    async fn quote_chunk(&self, sender: PublicKey, purchase: Purchase) -> Result<Credits, Error> {
        match self.ledger().query_market(&MarketQuery::Cost(sender, purchase)).await? {
            MarketAnswer::Cost(result) => result.map_err(Error::LedgerRejected),
            _ => Err(report_mismatch()),
        }
    }
}

fn select_buckets(purchase: &Purchase, buckets: &[BucketId]) -> Purchase {
    Purchase { buckets: buckets.to_vec(), ..*purchase }
}
