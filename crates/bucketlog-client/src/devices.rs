//! An owner's devices on the ledger, and their copy in a bucket's policy.

use std::time::Duration;

use bucketlog_client_core::Target;
use bucketlog_proof::devices::{DeviceOperation, DeviceSet, MAX_DEVICES, PolicyDevices};
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{Operation, Policy, PublicKey, SigningKey};
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::LedgerError;
use bucketlog_runtime::time::{sleep, timeout};
use futures::future::{self, join_all};
use parking_lot::Mutex;

use crate::optional_requests::{OPTIONAL_REQUEST_TIMEOUT, try_within};
use crate::policy::wait_for_policy_lease;
use crate::transaction::report_mismatch;
use crate::{Bucket, Client, Error, Saved, UnavailableCause};

const ACCESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a primary may refuse a new device. Its feed lags by seconds after a restart of the ledger.
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// What the latest attempt of [`Bucket::finish_revocation`] has changed.
#[derive(Default)]
struct Outcome {
    removed_keys: Vec<PublicKey>,
    is_first_policy: bool,
    has_members: bool,
}

impl Client {
    /// Returns `None` if `owner` has never had a device.
    pub async fn get_device_set(&self, owner: PublicKey) -> Result<Option<DeviceSet>, Error> {
        match self.ledger().query_market(&MarketQuery::Devices(owner)).await? {
            MarketAnswer::Devices(set) => Ok(set.map(|set| *set)),
            _ => Err(report_mismatch()),
        }
    }

    /// Like [`Self::get_device_set`], for a caller that gives keys or authority to the result. It fails as unavailable
    /// while an accepted ledger loss may have undone a revocation.
    pub async fn get_confirmed_device_set(&self, owner: PublicKey) -> Result<Option<DeviceSet>, Error> {
        match self.ledger().query_market(&MarketQuery::ConfirmedDevices(owner)).await? {
            MarketAnswer::ConfirmedDevices(result) => Ok(result.map_err(LedgerError::Unavailable)?.map(|set| *set)),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns true from an accepted ledger loss until the next revocation by `owner`. A device whose enrollment is lost
    /// is not listed, but keeps its access to the buckets until then.
    pub async fn may_omit_devices(&self, owner: PublicKey) -> Result<bool, Error> {
        match self.ledger().query_market(&MarketQuery::MayOmitDevices(owner)).await? {
            MarketAnswer::MayOmitDevices(may_omit) => Ok(may_omit),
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
        Ok(self.get_confirmed_device_set(identity).await?.map_or(identity, |set| set.group.key))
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
    /// Makes the policy name the owner's current group key, and the devices that have it. After a revocation, it returns
    /// once every write that starts uses a key that the revoked devices lack.
    ///
    /// A bucket without a policy entry gets one only after a revocation.
    pub async fn update_devices(&self) -> Result<(), Error> {
        self.finish_revocation(&[]).await.map(drop)
    }

    /// Like [`Self::update_devices`]. Unless `granters` is empty, the same policy entry removes each grant that one of
    /// these revoked devices may have made. It returns their keys, and for a member the identity.
    pub async fn finish_revocation(&self, granters: &[PublicKey]) -> Result<Vec<PublicKey>, Error> {
        let owner = self.record().owner;
        let outcome = &Mutex::new(Outcome::default());
        let copy_devices = |mut policy: Policy, version: u64| async move {
            let Some(set) = self.client.get_confirmed_device_set(owner).await? else { return Ok(None) };
            let is_current = match policy.devices.as_deref() {
                Some(PolicyDevices { version, group_key, keys }) => {
                    (set.revocation_version..=set.version).contains(version)
                        && *group_key == set.group.key
                        && keys.iter().all(|key| set.find_device(key).is_some())
                }
                None => version == 0 && policy == Policy::default() && set.revocation_version == 0,
            };
            let (kept, removed): (Vec<_>, Vec<_>) = policy.list_grants().into_iter().partition(|grant| {
                let authors = &grant.origin.authors;
                granters.is_empty()
                    || !authors.is_empty() && authors.iter().all(|key| set.is_unaffected(&owner, key, granters))
            });
            let is_changed = !is_current || !removed.is_empty();
            policy.replace_grants(kept);
            *outcome.lock() = Outcome {
                removed_keys: removed.iter().map(|grant| grant.origin.key).collect(),
                is_first_policy: is_changed && version == 0,
                has_members: !policy.members.is_empty(),
            };
            policy.devices = Some(set.to_policy_devices().into());
            Ok(is_changed.then_some(policy))
        };
        self.change_policy(copy_devices).await?;
        let Outcome { removed_keys, is_first_policy, has_members } = std::mem::take(&mut *outcome.lock());
        // It removes no listed key, although a revoked device has the key that precedes it.
        if is_first_policy {
            wait_for_policy_lease().await;
        }
        // A revoked device may have removed registrations.
        if has_members {
            let (policy, version) = self.fetch_policy().await?;
            self.register_members(&policy, version).await?;
        }
        Ok(removed_keys)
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

    /// Waits until no primary refuses this handle's key, which the ledger has just made a device or a member's group key.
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
        let request = self.client.get_confirmed_device_set(owner);
        // Most owners that sign with the phrase have no devices, and their grants must not depend on the ledger.
        let set = match self.key.public_key() == owner && policy.successor.is_none() {
            true => try_within(OPTIONAL_REQUEST_TIMEOUT, request).await.flatten(),
            false => request.await?,
        };
        policy.devices = set.map(|set| set.to_policy_devices().into());
        Ok(())
    }
}
