//! A user's request for a bucket that another account pays for, and its submission by that account.

use std::collections::BTreeMap;

use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::{
    Delegation, DelegationRequest, MONTH_MS, ManagementOperation, Plan, Purchase, Renewal, SignUpRequest,
};
use bucketlog_proof::{BucketId, BucketRecord, Credits, Operation, PublicKey, SigningKey, VerifyError};

use super::selection::MAX_PRICE_FACTOR;
use crate::{Client, Error};

impl Client {
    /// Returns the first bucket index that `owner` has not used.
    pub async fn find_unused_bucket_index(&self, owner: &PublicKey) -> Result<u32, Error> {
        let mut index = 0;
        while index < u32::MAX && self.ledger().get_bucket(BucketId::derive(owner, index)).await?.is_some() {
            index += 1;
        }
        Ok(index)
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
        self.accept_repeated_requests(&payer.public_key(), requests, &mut results).await?;
        for (request, result) in requests.iter().zip(&mut results) {
            if request.quota_bytes > initial_quota_bytes
                && result.is_ok()
                && self.get_agreement(request.creation.bucket()).await?.plan.quota_bytes < request.quota_bytes
            {
                let renewal = self.build_quota_renewal(request).await?;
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
        let buckets: Vec<_> = rejected.iter().map(|(request, _)| request.creation.bucket()).collect();
        for ((request, result), status) in rejected.into_iter().zip(self.get_bucket_statuses(&buckets).await?) {
            let version = request.delegation.as_ref().map_or(0, |(_, consent)| consent.version);
            if let Some(summary) = status.map(|status| status.summary)
                && summary.agreement.payer == *payer
                && summary.delegation_version >= version
            {
                *result = Ok(summary.record);
            }
        }
        Ok(())
    }

    /// An import that fills the quota uses half of the first month's writes.
    async fn build_quota_renewal(&self, request: &SignUpRequest) -> Result<Renewal, Error> {
        let purchase = Purchase {
            buckets: vec![request.creation.bucket()],
            min_plan: Plan::for_quota(request.quota_bytes),
            min_paid_until_ms: self.get_ledger_time_ms().await? + MONTH_MS,
            max_cost: Credits(u128::MAX),
        };
        Ok(Renewal { purchase, max_monthly_cost: None })
    }
}
