//! What the bucket of an import or of a shared folder takes over from its source, before any data enters it: the account
//! that renews it, the prepaid term and the delegation.

use bucketlog_proof::bucket_index::is_share_index;
use bucketlog_proof::market::{
    Agreement, DelegationRequest, MONTH_MS, MarketAnswer, MarketQuery, Plan, Prices, Purchase,
};
use bucketlog_proof::{BucketId, BucketRequest, Credits, Operation, Primaries, PublicKey, SigningKey};

use super::BucketStatus;
use crate::transaction::report_mismatch;
use crate::{Bucket, Client, Error, ErrorKind, InputError, UnavailableCause};

/// How often a shared folder's delegation is set again because the vault's has changed meanwhile.
const MAX_DELEGATION_ATTEMPTS: usize = 16;

/// A payer renews a bucket once half of its term remains. So if a new bucket has this share of the term that the payer
/// has prepaid for its source, a renewal of the source explains the difference, and a later one includes the new bucket.
const MIN_INHERITED_TERM_PERCENT: u64 = 40;

/// The ledger time until which a bucket's owner, payer and manager have each paid. It omits what a cheaper move has added.
#[derive(Clone, Debug, Default)]
pub struct PrepaidTerms(Vec<(PublicKey, u64)>);

impl PrepaidTerms {
    pub(crate) fn get_term_ms(&self, account: &PublicKey) -> u64 {
        self.0.iter().find(|term| term.0 == *account).map_or(0, |term| term.1)
    }

    /// Returns the ledger time until which the payer of the derived bucket with `agreement` must have paid for it.
    pub(crate) fn get_min_payer_term_ms(&self, &Agreement { payer, time_ms, .. }: &Agreement) -> u64 {
        let paid_until_ms = self.get_term_ms(&payer);
        paid_until_ms.min(time_ms + paid_until_ms.saturating_sub(time_ms) * MIN_INHERITED_TERM_PERCENT / 100)
    }
}

impl Client {
    /// Creates `owner`'s bucket `bucket_index` for a shared folder of `vault`, unless it exists, and gives it the vault's
    /// term and current delegation. If `owner` pays for it, its plan also gets `quota_bytes`.
    ///
    /// If another account renews the vault, the error is [`InputError::RequestRequired`] until that account has created
    /// the bucket, and has paid about as long for it as for the vault.
    pub async fn prepare_share_bucket(
        &self,
        owner: &SigningKey,
        vault: BucketId,
        bucket_index: u32,
        quota_bytes: u64,
    ) -> Result<Bucket, Error> {
        let (identity, source) = (owner.account_key(), self.get_bucket_status(vault).await?);
        let id = BucketId::derive(&identity, bucket_index);
        let is_new = self.get_bucket_statuses(&[id]).await?[0].is_none();
        if is_new && let Some(payer) = self.find_renewing_account(&source).await? {
            return Err(InputError::RequestRequired { payer }.into());
        }
        let primaries = is_new.then_some(source.summary.record.primaries);
        let bucket = match self.create_bucket(owner, bucket_index, primaries).await {
            // One of the vault's providers takes no further bucket.
            Err(Error::LedgerRejected(_)) => self.create_bucket(owner, bucket_index, None).await?,
            result => result?,
        };
        self.copy_vault_delegation(owner, vault, id).await?;

        // A payment for the vault that this status lacks is followed by one for each folder that exists.
        let source = self.get_bucket_status(vault).await?;
        let terms = self.list_prepaid_terms(&source).await?;
        // It is read last, so that a concurrent renewal of both buckets does not make its term appear shorter.
        let (agreement, mut min_plan) = (self.get_agreement(id).await?, Plan::default());
        let mut min_paid_until_ms = source.summary.agreement.limits.paid_until_ms;
        if agreement.payer != identity {
            if agreement.limits.paid_until_ms < terms.get_min_payer_term_ms(&agreement) {
                return Err(InputError::RequestRequired { payer: agreement.payer }.into());
            }
            min_paid_until_ms = terms.get_term_ms(&identity);
        }
        if agreement.payer == identity && agreement.plan.quota_bytes < quota_bytes {
            min_plan = Plan::for_quota(quota_bytes);
            min_paid_until_ms = min_paid_until_ms.max(agreement.time_ms + MONTH_MS);
        } else if min_paid_until_ms <= agreement.limits.paid_until_ms {
            return Ok(bucket);
        }
        let purchase = Purchase { buckets: vec![id], min_plan, min_paid_until_ms, max_cost: Credits(u128::MAX) };
        self.fund_buckets(owner, &purchase).await.map(|()| bucket)
    }

    /// Returns `preferred` if each of those providers can take a new bucket with `quota_bytes`, and otherwise others.
    pub async fn select_eligible_primaries(&self, preferred: Primaries, quota_bytes: u64) -> Result<Primaries, Error> {
        let config = &self.genesis().market;
        let plan = config.initial_plan.raise_to(Plan::for_quota(quota_bytes));
        for provider in preferred.0 {
            if self.get_listing(provider).await?.is_none_or(|listing| listing.quote_prices(config, &plan).is_err()) {
                return match self.select_primaries_with_quota(quota_bytes).await {
                    // The ledger accepts a provider that is briefly offline, and names the cause of any rejection.
                    Err(error) if error.kind() == ErrorKind::Unavailable => Ok(preferred),
                    result => result,
                };
            }
        }
        Ok(preferred)
    }

    /// Fails if `owner` would end another account's renewals by paying for the successor of its bucket `source_index`.
    ///
    /// An owner leaves that account by revoking the delegation. This then returns the account, which still pays for the source.
    pub(crate) async fn check_self_paid_import(
        &self,
        owner: &SigningKey,
        source_index: u32,
    ) -> Result<Option<PublicKey>, Error> {
        let mut indexes = vec![source_index];
        if is_share_index(source_index) {
            match self.resolve_owner_lineage(owner).await {
                Err(Error::BucketNotFound { .. }) => {}
                result => indexes.push(result?.current_index),
            }
        }
        let buckets = Vec::from_iter(indexes.into_iter().map(|index| BucketId::derive(&owner.account_key(), index)));
        let mut former_payer = None;
        for status in self.get_bucket_statuses(&buckets).await?.into_iter().flatten() {
            let Some(payer) = self.find_renewing_account(&status).await? else { continue };
            if status.delegation.is_some() || status.summary.delegation_version <= DelegationRequest::FIRST_VERSION {
                return Err(InputError::RequestRequired { payer }.into());
            }
            former_payer = Some(payer);
        }
        Ok(former_payer)
    }

    /// Creates `owner`'s new bucket `bucket_index` if its initial plan and term cost at most `max_cost`. Returns the cost.
    pub(crate) async fn create_bucket_within_limit(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        primaries: Primaries,
        max_cost: Option<Credits>,
    ) -> Result<(Bucket, Credits), Error> {
        let config = &self.genesis().market;
        let (plan, period_ms) = (config.initial_plan, config.billing_period_ms.get());
        // The term starts within a billing period.
        let period_count = config.initial_term_ms.div_ceil(period_ms.into()) + 1;
        let get_cost = |prices: &[Prices]| {
            prices.iter().map(|prices| prices.get_rate(&plan, period_ms)).sum::<Credits>() * period_count
        };
        if let Some(max_cost) = max_cost {
            let mut prices = Vec::new();
            for provider in primaries.0 {
                prices.extend(self.get_listing(provider).await?.and_then(|listing| Some(listing.offer?.prices)));
            }
            let cost = get_cost(&prices);
            if cost > max_cost {
                return Err(InputError::CostTooHigh { byte_count: plan.quota_bytes, cost, max_cost }.into());
            }
            // The ledger rejects the creation if a provider has raised its prices since.
            let limit = prices.iter().map(|prices| prices.get_monthly_cost(&plan)).sum();
            let request = BucketRequest::sign(owner, self.network_id(), bucket_index, primaries);
            let build_operation = |requests| Operation::CreateBucketsWithLimit(requests, limit);
            if let Some(Err(rejection)) = self.submit_creations(owner, vec![request], build_operation).await?.pop()
                && self.ledger().get_bucket(BucketId::derive(&owner.account_key(), bucket_index)).await?.is_none()
            {
                return Err(rejection);
            }
        }
        let bucket = self.create_bucket(owner, bucket_index, Some(primaries)).await?;
        // If the ledger has lost this device's enrollment, it lacks the bucket too, and the import names that cause.
        let status = self.get_bucket_statuses(&[bucket.id()]).await?.swap_remove(0);
        Ok((bucket, status.map_or(Credits::ZERO, |status| get_cost(&status.summary.agreement.prices))))
    }

    /// Returns an account that has prepaid `source` for longer than `bucket`, which derives from it, is paid, with the end
    /// of the term of `bucket`. Neither the owner nor the payer of `bucket` buys the term of such a third account.
    pub async fn find_longer_prepayment(
        &self,
        source: BucketId,
        bucket: BucketId,
    ) -> Result<Option<(PublicKey, u64)>, Error> {
        let source = self.get_bucket_status(source).await?;
        let terms = self.list_prepaid_terms(&source).await?;
        let Agreement { payer, limits, .. } = self.get_agreement(bucket).await?;
        let is_third_account = |account: &PublicKey| ![payer, source.summary.record.owner].contains(account);
        let term = terms.0.iter().find(|term| is_third_account(&term.0) && term.1 > limits.paid_until_ms);
        Ok(term.map(|term| (term.0, limits.paid_until_ms)))
    }

    pub(crate) async fn list_prepaid_terms(&self, source: &BucketStatus) -> Result<PrepaidTerms, Error> {
        let (record, payer, mut terms) = (source.summary.record, source.summary.agreement.payer, Vec::new());
        for account in [record.owner, payer].into_iter().chain(source.delegation.as_ref().map(|item| item.manager)) {
            terms.push((account, self.get_prepaid_until_ms(account, record.bucket).await?));
        }
        Ok(PrepaidTerms(terms))
    }

    pub(super) async fn get_prepaid_until_ms(&self, account: PublicKey, bucket: BucketId) -> Result<u64, Error> {
        match self.ledger().query_market(&MarketQuery::PrepaidUntil(account, bucket)).await? {
            MarketAnswer::PrepaidUntil(time_ms) => Ok(time_ms),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the account besides the owner whose renewals include the bucket: its payer, or a manager that has accepted it.
    async fn find_renewing_account(&self, status: &BucketStatus) -> Result<Option<PublicKey>, Error> {
        let (record, agreement) = (status.summary.record, status.summary.agreement);
        if agreement.is_closed {
            return Ok(None);
        } else if agreement.payer != record.owner {
            return Ok(Some(agreement.payer));
        } else if status.delegation.is_none() {
            return Ok(None);
        }
        match self.ledger().query_market(&MarketQuery::AcceptedManager(record.bucket)).await? {
            MarketAnswer::AcceptedManager(manager) => Ok(manager.filter(|manager| *manager != record.owner)),
            _ => Err(report_mismatch()),
        }
    }

    /// The delegation in a request may be older than the owner's latest change.
    async fn copy_vault_delegation(&self, owner: &SigningKey, vault: BucketId, folder: BucketId) -> Result<(), Error> {
        for _ in 0..MAX_DELEGATION_ATTEMPTS {
            // In this order, a concurrent change of both delegations outdates the copy.
            let status = self.get_bucket_status(folder).await?;
            let delegation = self.get_bucket_status(vault).await?.delegation;
            if status.delegation == delegation {
                return Ok(());
            }
            self.replace_delegation(owner, folder, status.summary.delegation_version, delegation.as_deref().cloned())
                .await?;
        }
        Err(UnavailableCause::ReplacementConflict { bucket: folder }.into())
    }
}
