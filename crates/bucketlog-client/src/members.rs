//! The users with devices who have access to another user's bucket, in its policy and on the ledger.
//!
//! The owner registers each member on the ledger before its grant. The member's revocations therefore find the bucket,
//! and the bucket's primaries get the member's current group key.

use std::time::Duration;

use bucketlog_proof::devices::{DeviceOperation, MemberKey, MemberRegistration};
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::policy::{GrantOrigin, KeyAccess, Member};
use bucketlog_proof::{BucketId, Policy, PublicKey};
use bucketlog_runtime::time::sleep;

use crate::policy::{MAX_CHANGE_ATTEMPTS, wait_for_policy_lease};
use crate::transaction::report_mismatch;
use crate::{Bucket, Client, Error, InputError, Refusal, Saved, UnavailableCause};

const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

impl Client {
    /// Lists the members that the owner of `bucket` has registered. It returns `None` if that has never registered any,
    /// as in a folder whose access has not changed since release 0.4.
    pub async fn list_registered_members(&self, bucket: BucketId) -> Result<Option<Vec<PublicKey>>, Error> {
        match self.ledger().query_market(&MarketQuery::Members(bucket)).await? {
            MarketAnswer::Members(identities) => Ok(identities),
            _ => Err(report_mismatch()),
        }
    }

    /// Lists the buckets, other than deleted ones, whose owners have registered the user `identity` as a member.
    pub async fn list_member_buckets(&self, identity: PublicKey) -> Result<Vec<BucketId>, Error> {
        match self.ledger().query_market(&MarketQuery::MemberBuckets(identity)).await? {
            MarketAnswer::MemberBuckets(buckets) => Ok(buckets),
            _ => Err(report_mismatch()),
        }
    }

    /// Lists the first buckets of the folders that `owner` or its devices have accepted, other than the revoked `devices`.
    pub async fn list_acceptances(&self, owner: PublicKey, devices: &[PublicKey]) -> Result<Vec<BucketId>, Error> {
        let set = self.get_device_set(owner).await?;
        let listed = set.iter().flat_map(|set| set.devices.iter().chain(&set.revoked_devices)).map(|device| device.key);
        let mut folders = Vec::new();
        for key in Vec::from_iter(listed.filter(|key| !devices.contains(key)).chain([owner])) {
            match self.ledger().query_market(&MarketQuery::Acceptances(key)).await? {
                MarketAnswer::Acceptances(accepted) => folders.extend(accepted),
                _ => return Err(report_mismatch()),
            }
        }
        Ok(folders)
    }

    /// Returns the bucket that `bucket` has last replaced, unless release 0.4 or earlier has done that.
    pub async fn find_last_predecessor(&self, bucket: BucketId) -> Result<Option<BucketId>, Error> {
        match self.ledger().query_market(&MarketQuery::LastPredecessor(bucket)).await? {
            MarketAnswer::LastPredecessor(predecessor) => Ok(predecessor),
            _ => Err(report_mismatch()),
        }
    }

    /// Like [`Self::get_member_key`], with the key's version.
    async fn fetch_member_key(&self, identity: PublicKey) -> Result<MemberKey, Error> {
        let set = self.get_confirmed_device_set(identity).await?;
        let (group_key, version) = set.map_or((identity, 0), |set| (set.group.key, set.revocation_version));
        Ok(MemberKey { identity, group_key, version })
    }
}

impl Bucket {
    /// Replaces the access of the user `identity` and of all its devices. `None` revokes it, and needs no ledger.
    pub async fn set_member_access(&self, identity: PublicKey, access: Option<KeyAccess>) -> Result<Saved, Error> {
        let member = Member { identity, delegate: identity, change_count: 0 };
        if access.is_none() {
            return self.update_policy(|policy| policy.set_member_access(member, None)).await;
        }
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let key = self.client.fetch_member_key(identity).await?;
            let grant_access = |mut policy: Policy, version| async move {
                policy.set_member_access(member, access);
                // A user can state any key as its group key, also that of another grant.
                if !policy.has_own_grant(&key.group_key) {
                    policy.set_member_access(Member { delegate: key.group_key, ..member }, access);
                }
                let authors = vec![self.key.public_key()];
                policy.set_origin(GrantOrigin { key: identity, authors, delegate_version: key.version });
                self.register_members(&policy, version).await?;
                Ok(Some(policy))
            };
            let saved = self.change_policy(grant_access).await?.expect("the change is unconditional");
            // A later revocation finds both the registration and the grant.
            if self.client.fetch_member_key(identity).await? == key {
                return Ok(saved);
            }
        }
        Err(UnavailableCause::PolicyContention { attempt_count: MAX_CHANGE_ATTEMPTS }.into())
    }

    /// In another user's bucket, makes the current group key of `identity` its delegate. It returns once every write that
    /// starts uses a key that the previous one lacks.
    ///
    /// The handle's key is that group key if the owner has registered `identity`, and otherwise `identity` or the previous
    /// delegate.
    pub async fn update_delegate(&self, identity: PublicKey) -> Result<(), Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let (policy, version) = self.fetch_current_policy().await?;
            let (key, writer) = (self.client.fetch_member_key(identity).await?, self.key.public_key());
            let member = policy.find_member(&identity).filter(|member| member.identity == identity);
            if member.is_none_or(|member| member.delegate == key.group_key) {
                return Ok(());
            }
            let policy = match writer == key.group_key {
                true => policy.claim_delegate(&key),
                false => policy.replace_delegate(&writer, key.group_key),
            };
            let policy = policy.ok_or(InputError::DelegateNotReplaceable { bucket: self.id() })?;
            match self.append_exact_policy(&policy, version).await {
                Ok(Some(_)) => {
                    wait_for_policy_lease().await;
                    return Ok(());
                }
                // The next read shows whether the access has ended, or an import or a late record has caused this.
                Err(Error::Refused { refusal: Refusal::Unauthorized, .. }) => sleep(REFUSAL_RETRY_DELAY).await,
                result => drop(result?),
            }
        }
        Err(UnavailableCause::PolicyContention { attempt_count: MAX_CHANGE_ATTEMPTS }.into())
    }

    /// Registers the members of `policy`, which has `policy_version` or is about to follow it.
    pub(crate) async fn register_members(&self, policy: &Policy, policy_version: u64) -> Result<(), Error> {
        let identities = policy.members.iter().map(|member| member.identity).collect();
        let registration = MemberRegistration { bucket: self.id(), policy_version, identities };
        self.client.execute_device_operation(&self.key, DeviceOperation::RegisterMembers(registration)).await
    }
}
