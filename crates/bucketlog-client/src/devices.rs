//! An owner's devices on the ledger, and their copy in a bucket's policy.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_client_core::Target;
use bucketlog_proof::devices::{DeviceOperation, DeviceSet, MAX_DEVICES, PolicyDevices};
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::policy::{KeyAccess, Member};
use bucketlog_proof::{Operation, Policy, PublicKey, SigningKey};
use bucketlog_protocol::api::Refusal;
use bucketlog_runtime::time::{sleep, timeout};
use futures::future::{self, join_all};

use crate::optional_requests::{OPTIONAL_REQUEST_TIMEOUT, try_within};
use crate::policy::{MAX_CHANGE_ATTEMPTS, wait_for_policy_lease};
use crate::transaction::report_mismatch;
use crate::{Bucket, Client, Error, InputError, Saved, UnavailableCause};

const ACCESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a primary may refuse a new device. Its feed lags by seconds after a restart of the ledger.
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Returns `None` if `owner` has never had a device.
    pub async fn get_device_set(&self, owner: PublicKey) -> Result<Option<DeviceSet>, Error> {
        match self.ledger().query_market(&MarketQuery::Devices(owner)).await? {
            MarketAnswer::Devices(set) => Ok(set.map(|set| *set)),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the owner of which `key` is or was a device, or else `key`.
    pub async fn get_account_key(&self, key: PublicKey) -> Result<PublicKey, Error> {
        match self.ledger().query_market(&MarketQuery::DeviceOwner(key)).await? {
            MarketAnswer::DeviceOwner(owner) => Ok(owner.unwrap_or(key)),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the key with which the user `identity` signs and decrypts in other users' buckets: the group key of its
    /// devices, or `identity` if it has none.
    pub async fn get_member_key(&self, identity: PublicKey) -> Result<PublicKey, Error> {
        Ok(self.get_device_set(identity).await?.map_or(identity, |set| set.group.key))
    }

    /// Returns the messages of the pairing `channel`, by step.
    pub async fn list_pairing_messages(&self, channel: u32) -> Result<Vec<Vec<u8>>, Error> {
        match self.ledger().query_market(&MarketQuery::PairingMessages(channel)).await? {
            MarketAnswer::PairingMessages(messages) => Ok(messages),
            _ => Err(report_mismatch()),
        }
    }

    /// Executes `operation` on the ledger. A repeat has no effect.
    pub async fn execute_device_operation(&self, sender: &SigningKey, operation: DeviceOperation) -> Result<(), Error> {
        Ok(self.submit_operation(Operation::Devices(operation), sender).await.map(drop)?)
    }
}

impl Bucket {
    /// Replaces the access of the user `identity` and of all its devices. `None` revokes it, and needs no ledger.
    pub async fn set_member_access(&self, identity: PublicKey, access: Option<KeyAccess>) -> Result<Saved, Error> {
        let set_access = |mut policy: Policy, _| async move {
            // The policy is read first, so a revocation that this misses finds the entry and replaces the delegate.
            let delegate = if access.is_some() { self.client.get_member_key(identity).await? } else { identity };
            policy.set_member_access(Member { identity, delegate, change_count: 0 }, access);
            Ok(Some(policy))
        };
        Ok(self.change_policy(set_access).await?.expect("the change is unconditional"))
    }

    /// Makes the policy name the owner's current group key, and the devices that have it. After a revocation, it returns
    /// once every write that starts uses a key that the revoked devices lack.
    ///
    /// A bucket without a policy entry gets one only after a revocation.
    pub async fn update_devices(&self) -> Result<(), Error> {
        let is_first_policy = &AtomicBool::new(false);
        let copy_devices = |mut policy: Policy, version: u64| async move {
            let Some(set) = self.client.get_device_set(self.record().owner).await? else { return Ok(None) };
            let is_current = match policy.devices.as_deref() {
                Some(PolicyDevices { version, group_key, keys }) => {
                    (set.revocation_version..=set.version).contains(version)
                        && *group_key == set.group.key
                        && keys.iter().all(|key| set.find_device(key).is_some())
                }
                None => version == 0 && policy == Policy::default() && set.revocation_version == 0,
            };
            is_first_policy.store(!is_current && version == 0, Ordering::Relaxed);
            policy.devices = Some(set.to_policy_devices().into());
            Ok((!is_current).then_some(policy))
        };
        self.change_policy(copy_devices).await?;
        // It removes no listed key, although a revoked device has the key that precedes it.
        if is_first_policy.load(Ordering::Relaxed) {
            wait_for_policy_lease().await;
        }
        Ok(())
    }

    /// Makes the policy list this handle's key, which is a device of the owner. Only a policy that lists no devices yet
    /// needs the ledger.
    pub async fn add_own_device(&self) -> Result<(), Error> {
        let key = self.key.public_key();
        let add_key = |mut policy: Policy, _| {
            let is_listed = policy.has_device(&key);
            policy.devices.take_if(|devices| devices.keys.len() >= MAX_DEVICES);
            policy.devices.iter_mut().for_each(|devices| devices.keys.push(key));
            future::ok((!is_listed).then_some(policy))
        };
        self.change_policy(add_key).await.map(drop)
    }

    /// Revokes all of `keys` with one policy entry.
    pub async fn revoke_keys(&self, keys: &[PublicKey]) -> Result<Saved, Error> {
        self.update_policy(|policy| keys.iter().for_each(|key| policy.set_access(*key, None))).await
    }

    /// In another user's bucket, makes the current group key of `identity` its delegate. The handle's key is `identity`,
    /// or the previous delegate. It returns once every write that starts uses a key that the previous one lacks.
    pub async fn update_delegate(&self, identity: PublicKey) -> Result<(), Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let (policy, version) = self.fetch_current_policy().await?;
            let delegate = self.client.get_member_key(identity).await?;
            if policy.find_member(&identity).is_none_or(|member| member.delegate == delegate) {
                return Ok(());
            }
            let policy = policy.replace_delegate(&self.key.public_key(), delegate);
            let policy = policy.ok_or(InputError::DelegateNotReplaceable { bucket: self.id() })?;
            if self.append_exact_policy(&policy, version).await?.is_some() {
                wait_for_policy_lease().await;
                return Ok(());
            }
        }
        Err(UnavailableCause::PolicyContention { attempt_count: MAX_CHANGE_ATTEMPTS }.into())
    }

    /// Waits until no primary refuses this handle's key, which the ledger has just enrolled.
    pub async fn wait_for_enrollment(&self) {
        let wait_for_primary = async |provider| {
            // A request to one primary reports its refusal as a failure of that provider, and not as a final error.
            while let Ok(Err(Error::Unavailable(UnavailableCause::Provider(failures)))) =
                timeout(OPTIONAL_REQUEST_TIMEOUT, self.request_policy(0, Target::Once(provider))).await
                && matches!(failures.0[..], [(_, crate::Failure::Refused(Refusal::Unauthorized))])
            {
                sleep(ACCESS_POLL_INTERVAL).await;
            }
        };
        timeout(ENROLLMENT_TIMEOUT, join_all(self.record().primaries.0.map(wait_for_primary))).await.ok();
    }

    /// Gives `policy` the owner's current devices if it lists none, or if it is part of a replacement, whose grants come
    /// from another log.
    pub(crate) async fn add_devices(&self, policy: &mut Policy) -> Result<(), Error> {
        let owner = self.record().owner;
        if self.key.account_key() != owner || policy.devices.is_some() && policy.successor.is_none() {
            return Ok(());
        }
        let request = self.client.get_device_set(owner);
        // Most owners that sign with the phrase have no devices, and their grants must not depend on the ledger.
        let set = match self.key.public_key() == owner && policy.successor.is_none() {
            true => try_within(OPTIONAL_REQUEST_TIMEOUT, request).await.flatten(),
            false => request.await?,
        };
        policy.devices = set.map(|set| set.to_policy_devices().into());
        Ok(())
    }
}
