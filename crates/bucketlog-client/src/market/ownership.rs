//! What only a bucket's owner can do on the ledger: delegate the bucket, and delete it.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketlog_proof::market::{Delegation, DelegationRequest, ManagementOperation, MarketAnswer, MarketQuery};
use bucketlog_proof::{BucketId, Credits, Operation, PublicKey, SigningKey};
use bucketlog_runtime::time::{sleep, timeout};

use crate::transaction::report_mismatch;
use crate::{Client, Error};

/// How long a deletion waits for the whole refund. Without two primaries' reports, it arrives 10 minutes later.
const REFUND_TIMEOUT: Duration = Duration::from_secs(5);
const REFUND_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// Returns a delegation to `manager` that allows the operators that have a staked provider now.
    pub async fn build_default_delegation(&self, manager: PublicKey) -> Result<Delegation, Error> {
        let (listings, min_stake) = (self.list_listings().await?, self.genesis().market.min_stake);
        let staked = listings.iter().filter(|listing| listing.finances.stake >= min_stake);
        let operators: BTreeSet<_> = staked.map(|listing| listing.record.operator).collect();
        let delegation = Delegation { manager, operators: Some(operators) };
        delegation.check_limits().map_err(Error::from_input).map(|()| delegation)
    }

    /// Replaces the delegation of `owner`'s `bucket`. `None` revokes it, and also voids the one in a sign-up request.
    ///
    /// A migration that the previous manager has open is aborted. It costs nothing.
    pub async fn set_delegation(
        &self,
        owner: &SigningKey,
        bucket: BucketId,
        delegation: Option<Delegation>,
    ) -> Result<(), Error> {
        let version = self.get_bucket_status(bucket).await?.summary.delegation_version;
        self.replace_delegation(owner, bucket, version, delegation).await
    }

    /// Removes the manager of `owner`'s current bucket `vault` if one of the revoked `devices` has appointed it, and
    /// returns the removed managers. A shared folder copies the vault's delegation, so it loses any other one.
    pub async fn remove_managers_appointed_by(
        &self,
        owner: &SigningKey,
        vault: BucketId,
        devices: &[PublicKey],
    ) -> Result<Vec<PublicKey>, Error> {
        if devices.is_empty() {
            return Ok(Vec::new());
        }
        // In this order, a concurrent `set_delegation` outdates each removal.
        let (identity, mut statuses) = (owner.account_key(), Vec::new());
        for index in self.list_share_indexes(&identity).await? {
            statuses.push(self.get_bucket_status(BucketId::derive(&identity, index)).await?);
        }
        let status = self.get_bucket_status(vault).await?;
        let MarketAnswer::Appointer(appointer) = self.ledger().query_market(&MarketQuery::Appointer(vault)).await?
        else {
            return Err(report_mismatch());
        };
        let kept = status.delegation.clone().filter(|_| appointer.is_none_or(|key| !devices.contains(&key)));
        let mut managers = BTreeSet::new();
        for status in statuses.into_iter().chain([status]).filter(|status| status.delegation != kept) {
            let Some(delegation) = status.delegation else { continue };
            self.replace_delegation(owner, status.summary.record.bucket, status.summary.delegation_version, None)
                .await?;
            managers.insert(delegation.manager);
        }
        Ok(managers.into_iter().collect())
    }

    /// Like [`Self::set_delegation`], but has no effect if the bucket's delegation is later than `version`.
    pub(crate) async fn replace_delegation(
        &self,
        owner: &SigningKey,
        bucket: BucketId,
        version: u32,
        delegation: Option<Delegation>,
    ) -> Result<(), Error> {
        let version = version.max(DelegationRequest::FIRST_VERSION).saturating_add(1);
        let requests = vec![DelegationRequest::sign(owner, self.network_id(), bucket, version, delegation.as_ref())];
        let operation = Operation::Management(ManagementOperation::Delegate { delegation, requests });
        self.submit_item_operation(operation, 1, owner).await
    }

    /// Has all providers delete `owner`'s `bucket` for good. Its escrow beyond one day returns to those who paid it,
    /// less the price of the write allowance that it has used in advance.
    pub async fn delete_bucket(&self, owner: &SigningKey, bucket: BucketId) -> Result<(), Error> {
        Box::pin(self.record_logged_successor(owner, bucket)).await?;
        self.submit_operation(Operation::Management(ManagementOperation::DeleteBucket(bucket)), owner).await?;
        self.wait_for_refund(bucket).await;
        Ok(())
    }

    /// Returns the part of the deleted `bucket`'s refund that still waits for two of its primaries to report its usage.
    pub async fn get_held_refund(&self, bucket: BucketId) -> Result<Credits, Error> {
        match self.ledger().query_market(&MarketQuery::HeldRefund(bucket)).await? {
            MarketAnswer::HeldRefund(amount) => Ok(amount),
            _ => Err(report_mismatch()),
        }
    }

    pub(crate) async fn wait_for_refund(&self, bucket: BucketId) {
        let poll_refund = async {
            while let Ok(Credits(1..)) = self.get_held_refund(bucket).await {
                sleep(REFUND_POLL_INTERVAL).await;
            }
        };
        _ = timeout(REFUND_TIMEOUT, poll_refund).await;
    }
}
