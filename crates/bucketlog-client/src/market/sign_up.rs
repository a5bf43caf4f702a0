//! A user's request for a bucket that another account pays for, and its submission by that account.

use std::collections::BTreeMap;

use bucketlog_proof::bucket_index::{get_first_index, get_last_index, is_share_index};
use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::{
    Delegation, DelegationRequest, MONTH_MS, ManagementOperation, Plan, Purchase, Renewal, SignUpRequest,
};
use bucketlog_proof::{
    BucketId, BucketRecord, BucketRequest, Credits, Operation, Primaries, PublicKey, SigningKey, VerifyError,
};

use super::selection::MAX_PRICE_FACTOR;
use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::{Client, Error};

/// The earlier buckets of an owner among which the one that an import replaces is expected.
const MAX_PREDECESSOR_COUNT: usize = 16;

impl Client {
    /// Returns the first bucket index that `owner` has not used.
    pub async fn find_unused_bucket_index(&self, owner: &PublicKey) -> Result<u32, Error> {
        self.find_next_bucket_index(owner, 0).await
    }

    /// Like [`Self::find_unused_bucket_index`], among those of the vault or shared folder that has `bucket_index`.
    pub async fn find_next_bucket_index(&self, owner: &PublicKey, bucket_index: u32) -> Result<u32, Error> {
        let (mut index, last_index) = (get_first_index(bucket_index), get_last_index(bucket_index));
        while index < last_index && self.ledger().get_bucket(BucketId::derive(owner, index)).await?.is_some() {
            index += 1;
        }
        Ok(index)
    }

    /// Returns the index and the primaries for the request of an import that replaces `owner`'s bucket `replaced_index`.
    ///
    /// Those are the next index and `primaries`, unless the bucket of an earlier request is still unused and reachable.
    pub async fn find_request_target(
        &self,
        owner: &SigningKey,
        replaced_index: u32,
        primaries: Option<Primaries>,
    ) -> Result<(u32, Option<Primaries>), Error> {
        let next_index = self.find_next_bucket_index(&owner.account_key(), replaced_index).await?;
        if next_index > get_first_index(replaced_index) + 1 {
            let bucket = self.open_owned_bucket(owner, next_index - 1).await?;
            let (state, agreement) = self.get_replacement_state(bucket.id()).await?;
            let existing = bucket.record().primaries;
            if (state.generation, agreement.is_closed, agreement.successor_index) == (0, false, None)
                && agreement.payer != owner.account_key()
                && primaries.is_none_or(|primaries| primaries.0.iter().all(|provider| existing.0.contains(provider)))
                && try_within(REPLACEMENT_TIMEOUT, bucket.head()).await.is_some_and(|head| head.checkpoint.size == 0)
            {
                return Ok((next_index - 1, Some(existing)));
            }
        }
        Ok((next_index, primaries))
    }

    /// Creates each request's bucket with its delegation and its quota, paid by `payer`, and returns each result.
    ///
    /// A request for more than the initial quota and `max_quota_bytes` is refused. So is one whose providers cost over
    /// twice the median. The call is idempotent.
    pub async fn sign_up_users(
        &self,
        payer: &SigningKey,
        requests: &[SignUpRequest],
        max_quota_bytes: u64,
    ) -> Result<Vec<Result<BucketRecord, Error>>, Error> {
        self.sign_up_users_with_limit(payer, requests, max_quota_bytes, None).await
    }

    /// Like [`Self::sign_up_users`]. `max_monthly_cost` replaces its limit on the cost of a bucket's initial plan.
    pub async fn sign_up_users_with_limit(
        &self,
        payer: &SigningKey,
        requests: &[SignUpRequest],
        max_quota_bytes: u64,
        max_monthly_cost: Option<Credits>,
    ) -> Result<Vec<Result<BucketRecord, Error>>, Error> {
        let max_monthly_cost = match max_monthly_cost {
            Some(limit) => limit,
            None => self.get_default_sign_up_limit().await?,
        };
        let initial_quota_bytes = self.genesis().market.initial_plan.quota_bytes;
        let limit = max_quota_bytes.max(initial_quota_bytes);
        let check_request = |request: &SignUpRequest| match request.quota_bytes {
            actual if actual > limit => Err(VerifyError::LimitExceeded { name: "requested quota", actual, limit }),
            _ => request.delegation.iter().try_for_each(|(delegation, _)| delegation.check_limits()),
        };
        let creations = requests.iter().filter(|request| check_request(request).is_ok());
        let creations = creations.map(|item| item.creation.clone()).collect();
        let build_operation = |chunk| Operation::CreateBucketsWithLimit(chunk, max_monthly_cost);
        let mut records = self.submit_creations(payer, creations, build_operation).await?.into_iter();
        let take_result = |request: &SignUpRequest| match check_request(request) {
            Err(error) => Err(Error::from_input(error)),
            Ok(()) => records.next().expect("each creation has a result"),
        };
        let mut results: Vec<_> = requests.iter().map(take_result).collect();

        let mut groups: BTreeMap<&Delegation, Vec<(usize, DelegationRequest)>> = BTreeMap::new();
        for (index, request) in requests.iter().enumerate().filter(|(index, _)| results[*index].is_ok()) {
            if let Some((delegation, consent)) = &request.delegation {
                groups.entry(delegation).or_default().push((index, *consent));
            }
        }
        for (delegation, items) in groups {
            for chunk in items.chunks(MAX_BUCKETS_PER_TRANSACTION) {
                let (indexes, requests): (Vec<_>, Vec<_>) = chunk.iter().copied().unzip();
                let operation = ManagementOperation::Delegate { delegation: Some(delegation.clone()), requests };
                let outcomes = self.submit_items(Operation::Management(operation), chunk.len(), payer).await?;
                for (index, outcome) in indexes.into_iter().zip(outcomes) {
                    results[index] = outcome.and(results[index].clone());
                }
            }
        }
        self.accept_repeated_requests(&payer.account_key(), requests, &mut results).await?;
        for (request, result) in requests.iter().zip(&mut results) {
            if result.is_ok()
                && let Some(purchase) = self.plan_import_purchase(payer.account_key(), request).await?
            {
                let renewal = Renewal { purchase, max_monthly_cost: None };
                self.renew_buckets(payer, &renewal, |_, quote| *result = quote.and(result.clone())).await?;
            }
        }
        Ok(results)
    }

    /// Returns twice the monthly cost of the initial plan at the median price of the providers that can take it.
    pub async fn get_default_sign_up_limit(&self) -> Result<Credits, Error> {
        let (listings, config) = (self.list_listings().await?, &self.genesis().market);
        let prices = listings.iter().filter_map(|listing| listing.quote_prices(config, &config.initial_plan).ok());
        let mut costs: Vec<Credits> = prices.map(|prices| prices.get_monthly_cost(&config.initial_plan)).collect();
        costs.sort_unstable();
        Ok(costs.get(costs.len() / 2).copied().unwrap_or_default() * 3 * MAX_PRICE_FACTOR)
    }

    /// Returns the owner and the ID of the bucket of `request`, which a device may have signed.
    pub async fn find_requested_bucket(&self, request: &BucketRequest) -> Result<(PublicKey, BucketId), Error> {
        // An owner has no device before its first bucket.
        let owner = if request.bucket_index == 0 { request.owner } else { self.get_account_key(request.owner).await? };
        Ok((owner, BucketId::derive(&owner, request.bucket_index)))
    }

    /// The ledger rejects a request that it has applied before, once the bucket has moved or its delegation has changed.
    async fn accept_repeated_requests(
        &self,
        payer: &PublicKey,
        requests: &[SignUpRequest],
        results: &mut [Result<BucketRecord, Error>],
    ) -> Result<(), Error> {
        let rejected: Vec<_> = requests
            .iter()
            .zip(results)
            .filter(|(_, result)| matches!(result, Err(Error::LedgerRejected(_))))
            .collect();
        let mut buckets = Vec::new();
        for (request, _) in &rejected {
            buckets.push(self.find_requested_bucket(&request.creation).await?.1);
        }
        for ((request, result), status) in rejected.into_iter().zip(self.get_bucket_statuses(&buckets).await?) {
            let version = request.delegation.as_ref().map_or(0, |(_, consent)| consent.version);
            if let Some(summary) = status.map(|status| status.summary)
                && summary.agreement.payer == *payer
                && !summary.agreement.is_closed
                && summary.delegation_version >= version
            {
                *result = Ok(summary.record);
            }
        }
        Ok(())
    }

    /// Returns what `payer` buys beyond the initial plan and term, if `request` is for an import or a shared folder. That
    /// is the requested quota, and the term that it has prepaid for the replaced buckets or for the vault.
    pub async fn plan_import_purchase(
        &self,
        payer: PublicKey,
        SignUpRequest { creation, quota_bytes, .. }: &SignUpRequest,
    ) -> Result<Option<Purchase>, Error> {
        let (bucket_index, is_share) = (creation.bucket_index, is_share_index(creation.bucket_index));
        if *quota_bytes == 0 && !is_share {
            return Ok(None);
        }
        let ((owner, bucket), mut min_paid_until_ms) = (self.find_requested_bucket(creation).await?, 0);
        let mut source_indexes = get_first_index(bucket_index)..bucket_index;
        if is_share && source_indexes.is_empty() {
            source_indexes = 0..self.find_unused_bucket_index(&owner).await?;
        }
        for index in source_indexes.rev().take(MAX_PREDECESSOR_COUNT) {
            let time_ms = self.get_prepaid_until_ms(payer, BucketId::derive(&owner, index)).await?;
            min_paid_until_ms = min_paid_until_ms.max(time_ms);
        }
        let (config, time_ms) = (&self.genesis().market, self.get_ledger_time_ms().await?);
        let (mut plan, mut paid_until_ms, mut epoch) = (config.initial_plan, time_ms + config.initial_term_ms, 0);
        if let Some(status) = self.get_bucket_statuses(&[bucket]).await?.swap_remove(0) {
            let (state, agreement) = self.get_replacement_state(bucket).await?;
            // A repeated request buys nothing for a bucket that has been the current one.
            if agreement.is_closed || (state.generation > 0 && !state.is_unfinished_import) {
                return Ok(None);
            }
            (plan, paid_until_ms, epoch) =
                (agreement.plan, agreement.limits.paid_until_ms, status.summary.record.epoch);
        }
        let mut min_plan = Plan::default();
        // Each reduction of a plan opens an epoch, and a repeated request must not undo it.
        if plan.quota_bytes < *quota_bytes && epoch == 0 {
            // An import that fills the quota uses half of the first month's writes.
            (min_plan, min_paid_until_ms) = (Plan::for_quota(*quota_bytes), min_paid_until_ms.max(time_ms + MONTH_MS));
        } else if min_paid_until_ms <= paid_until_ms {
            return Ok(None);
        }
        Ok(Some(Purchase { buckets: vec![bucket], min_plan, min_paid_until_ms, max_cost: Credits(u128::MAX) }))
    }
}
