//! What only a bucket's owner can do on the ledger: delegate the bucket, and delete it.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::market::{
    Appointment, Delegation, DelegationRequest, ManagementOperation, MarketAnswer, MarketQuery,
};
use bucketlog_proof::{BucketId, Credits, Operation, PublicKey, SigningKey};
use bucketlog_runtime::time::{sleep, timeout};

use crate::policy::MAX_CHANGE_ATTEMPTS;
use crate::transaction::report_mismatch;
use crate::{BucketStatus, Client, Error, UnavailableCause};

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
    /// A migration that the previous manager has open is aborted, unless an accepted loss of the ledger may have given
    /// up its activation. [`Self::get_bucket_status`] then still shows it, and it may finish. The call costs nothing.
    pub async fn set_delegation(
        &self,
        owner: &SigningKey,
        bucket: BucketId,
        delegation: Option<Delegation>,
    ) -> Result<(), Error> {
        let version = self.get_bucket_status(bucket).await?.summary.delegation_version;
        self.replace_delegation(owner, bucket, version, delegation).await
    }

    /// Removes each manager of `owner`'s buckets that one of the revoked `devices` may have appointed, and returns them.
    ///
    /// A device of release 0.4 may have appointed any manager that has no recorded appointment, except for the account that
    /// created the owner's first bucket.
    pub async fn remove_managers_appointed_by(
        &self,
        owner: &SigningKey,
        devices: &[PublicKey],
    ) -> Result<Vec<PublicKey>, Error> {
        let identity = owner.account_key();
        let set = if devices.is_empty() { None } else { self.get_device_set(identity).await? };
        let Some(set) = set else { return Ok(Vec::new()) };
        let mut managers = BTreeSet::new();
        let first_payer = self.get_agreement(BucketId::derive(&identity, 0)).await?.payer;
        let MarketAnswer::Appointments(appointments) =
            self.ledger().query_market(&MarketQuery::Appointments(identity)).await?
        else {
            return Err(report_mismatch());
        };
        let (kept, revoked): (Vec<Appointment>, Vec<_>) = appointments
            .into_iter()
            .partition(|appointment| set.is_unaffected(&identity, &appointment.signer, devices));
        let is_listed = |appointments: &[Appointment], manager| appointments.iter().any(|item| item.manager == manager);
        let is_removed = |manager| {
            is_listed(&revoked, Some(manager))
                || is_listed(&revoked, None) && manager != first_payer && !is_listed(&kept, Some(manager))
        };
        // A concurrent import or share may copy a delegation before its removal, so the last pass finds none.
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let mut is_changed = false;
            for BucketStatus { summary, delegation, .. } in self.list_owned_statuses(&identity).await? {
                let manager = delegation.map(|delegation| delegation.manager).filter(|manager| is_removed(*manager));
                let Some(manager) = manager.filter(|_| !summary.agreement.is_closed) else { continue };
                self.replace_delegation(owner, summary.record.bucket, summary.delegation_version, None).await?;
                managers.insert(manager);
                is_changed = true;
            }
            if !is_changed {
                return Ok(managers.into_iter().collect());
            }
        }
        Err(UnavailableCause::ReplacementConflict { bucket: BucketId::derive(&identity, 0) }.into())
    }

    /// Lists the current, replaced and unfinished buckets of `owner`'s vault and shared folders.
    async fn list_owned_statuses(&self, owner: &PublicKey) -> Result<Vec<BucketStatus>, Error> {
        let mut buckets = Vec::new();
        for index in [0].into_iter().chain(self.list_share_indexes(owner).await?) {
            let indexes = get_first_index(index)..self.find_next_bucket_index(owner, index).await?;
            buckets.extend(indexes.map(|index| BucketId::derive(owner, index)));
        }
        Ok(self.get_bucket_statuses(&buckets).await?.into_iter().flatten().collect())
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
