//! Enrolls, lists and revokes the devices of an owner. See `docs/reference/access.md`.

use std::time::Duration;

use bucketlog_client::{Bucket, Client, Error, ErrorKind, InputError, Refusal, Source, UnavailableCause};
use bucketlog_proof::devices::{Device, DeviceConsent, DeviceOperation, DeviceSet};
use bucketlog_proof::{BucketId, PublicKey, SigningKey};
use bucketlog_runtime::time::timeout;
use bucketlog_vault_core::device::{DeviceSecrets, GroupSecrets, NameRequest, Seed};
use bucketlog_vault_core::{BucketAccess, DataKey, DeviceCredential, DeviceName, Keys};

use crate::error::{FileError, Result};
use crate::{Namespace, Vault, VaultOptions};

/// How often a request is signed again because another device has changed the devices meanwhile.
const MAX_CHANGE_ATTEMPTS: usize = 8;
/// An enrollment must work for a bucket without a majority, which only an enrolled device can salvage.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the enrollment of a later device waits for the shared folders, whose keys it usually has already.
const SHARE_ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// The shortest start of a key that selects a device.
const MIN_KEY_DIGITS: usize = 8;
/// Selects every device whose enrollment the ledger has lost, unless a current device has this name.
const UNLISTED_NAME: &str = "unlisted";
/// What a user must know while [`Client::may_omit_devices`] is true.
pub const UNLISTED_DEVICES_NOTICE: &str = "the ledger has lost records, so a device that was enrolled in that time is not \
    listed, but keeps its access; `bucketlog devices revoke unlisted` revokes all such devices";

/// One of an owner's current or recently revoked devices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceInfo {
    /// Its name, which only the owner's devices can decrypt.
    pub name: DeviceName,
    /// The key with which it signs.
    pub key: PublicKey,
    /// The device that has paired this one, or `None` for the recovery phrase.
    pub enrolled_by: Option<PublicKey>,
    /// The ledger time of its enrollment.
    pub enrollment_time_ms: u64,
    /// A revoked key never becomes a device again.
    pub is_revoked: bool,
}

/// The result of [`enroll_device`].
pub struct Enrolled {
    /// What the device stores.
    pub credential: DeviceCredential,
    /// The name that it has got.
    pub name: DeviceName,
    /// Set if the bucket could not be read. The device then lacks the file keys that only the phrase's own key has.
    pub read_error: Option<FileError>,
}

/// The result of [`admit_device`].
pub(crate) struct Admitted {
    pub secrets: DeviceSecrets,
    pub name: DeviceName,
    pub read_error: Option<FileError>,
}

/// Returns the name of the one of `devices` whose versions have the [`crate::Version::device`] `device_id`, or else the
/// first 8 digits of the writer's key. Any writer can state any ID. A conflict copy has the ID 0.
pub fn get_writer_name(devices: &[DeviceInfo], device_id: u64) -> String {
    if device_id == 0 {
        return "unknown".to_owned();
    }
    let prefix = (device_id >> u32::BITS) as u32;
    let device = devices.iter().find(|device| get_device_prefix(&device.key) == prefix);
    device.map_or_else(|| format!("{prefix:08x}"), |device| device.name.to_string())
}

pub(crate) fn get_device_prefix(key: &PublicKey) -> u32 {
    u32::from_be_bytes(*key.0.first_chunk().expect("a key has 32 bytes"))
}

/// Lists the current devices of the owner of `keys` in the order of their enrollment, and then the latest revoked ones.
pub async fn list_devices(client: &Client, keys: &Keys) -> Result<Vec<DeviceInfo>> {
    Ok(client.get_device_set(keys.owner_key()).await?.map(|set| describe_devices(keys, &set)).unwrap_or_default())
}

/// Enrolls the key of `seed` as a device of the owner of `keys`, whose current bucket is `bucket_index`. A repeat with the
/// same `seed` enrolls no other device.
///
/// `options` select the cache of the replay that finds the file keys.
pub async fn enroll_device(
    client: &Client,
    keys: &Keys,
    bucket_index: u32,
    (seed, name): (Seed, &NameRequest),
    options: VaultOptions,
) -> Result<Enrolled> {
    let consent = DeviceConsent::sign(&SigningKey::from_seed(&seed), client.network_id(), keys.owner_key());
    let Admitted { secrets, name, mut read_error } =
        admit_device(client, keys, bucket_index, (consent, name), options.clone()).await?;
    let credential = DeviceCredential { seed, secrets };
    if read_error.is_none() {
        client.open_owned_bucket(credential.to_keys().signing_key(), bucket_index).await?.wait_for_enrollment().await;
        let admit_to_shares = async {
            let access = BucketAccess { bucket_index, ..keys.derive_owner_access() };
            let bucket = client.open_bucket(access.bucket(), keys.signing_key()).await?;
            let vault =
                Vault::open(bucket, keys, &access, VaultOptions { allows_replaced_bucket: true, ..options }).await?;
            Namespace::new(vault, client.clone(), keys.clone()).admit_devices().await
        };
        // A later device has the keys through its group, unless the first enrollment has stopped before this step.
        if list_devices(client, keys).await?.iter().filter(|device| !device.is_revoked).count() == 1 {
            read_error = Box::pin(admit_to_shares).await.err();
        } else if !matches!(timeout(SHARE_ADMISSION_TIMEOUT, Box::pin(admit_to_shares)).await, Ok(Ok(()))) {
            tracing::warn!("cannot confirm that the devices have the keys of every shared folder");
        }
    }
    Ok(Enrolled { credential, name, read_error })
}

/// Revokes on the ledger the device that has `name`, or whose key starts with it, and returns the revoked devices. With
/// `with_enrolled` they include those that it has paired, directly or through others, except for the caller. A device
/// counts as one of them if the ledger no longer lists an ancestor that may be.
///
/// From then on they can neither pay nor move or delete a bucket, and honest primaries refuse them. They can decrypt what
/// is written to a bucket until [`finish_revocation`] or [`update_bucket_keys`] has returned for it. A repeat returns the
/// same devices.
///
/// The name `unlisted` selects the devices whose enrollments an accepted ledger loss has given up. Every revocation ends
/// their access, because it gives the new group key only to listed devices.
pub async fn revoke_device(client: &Client, keys: &Keys, name: &str, with_enrolled: bool) -> Result<Vec<DeviceInfo>> {
    let mut rejection = None;
    for _ in 0..MAX_CHANGE_ATTEMPTS {
        let set = client.get_device_set(keys.owner_key()).await?;
        let devices = set.as_ref().map(|set| describe_devices(keys, set)).unwrap_or_default();
        let unlisted_name: DeviceName = UNLISTED_NAME.parse().expect("the name is valid");
        let is_unlisted = name.parse().as_ref() == Ok(&unlisted_name)
            && devices.iter().all(|device| device.is_revoked || device.name != unlisted_name);
        let revoked = match select_revoked_devices(devices, &keys.device_key(), name, with_enrolled) {
            Err(FileError::DeviceRevoked) => return Err(FileError::DeviceRevoked),
            _ if is_unlisted && set.is_none() => {
                let reason =
                    "the ledger lists no device; enroll one with `bucketlog init --recover`, and repeat this there";
                return Err(FileError::InvalidInput(reason.to_owned()));
            }
            _ if is_unlisted => {
                let key = PublicKey([0; 32]);
                vec![DeviceInfo {
                    name: unlisted_name,
                    key,
                    enrolled_by: None,
                    enrollment_time_ms: 0,
                    is_revoked: false,
                }]
            }
            Err(error) if client.may_omit_devices(keys.owner_key()).await? => {
                return Err(FileError::InvalidInput(format!("{error}; {UNLISTED_DEVICES_NOTICE}")));
            }
            result => result?,
        };
        let Some(set) = set.filter(|_| revoked.iter().any(|device| !device.is_revoked)) else { return Ok(revoked) };
        if let Some((_, error)) = rejection.take_if(|(version, _)| *version == set.version) {
            return Err(error);
        }
        let revocation = keys.build_revocation(&set, &Vec::from_iter(revoked.iter().map(|device| device.key)));
        match client.execute_device_operation(keys.signing_key(), DeviceOperation::Revoke(revocation.into())).await {
            Err(error @ Error::LedgerRejected(_)) => rejection = Some((set.version, error.into())),
            result => return Ok(result.map(|()| revoked)?),
        }
    }
    Err(report_contention())
}

/// Completes a revocation in the owner's `bucket`, and revokes and returns the keys that one of `granters` may have granted.
pub async fn finish_revocation(bucket: &Bucket, granters: &[PublicKey]) -> Result<Vec<PublicKey>> {
    Ok(bucket.finish_revocation(granters).await?)
}

/// Completes a revocation in `bucket`, which belongs to the owner of `keys` or has that owner as a member. Once it has
/// returned, no write that starts there uses a key that a revoked device has. A repeat has no effect.
pub async fn update_bucket_keys(client: &Client, keys: &Keys, bucket: BucketId) -> Result<()> {
    let (handle, identity) = (client.open_bucket(bucket, keys.signing_key()).await?, keys.owner_key());
    if handle.record().owner == identity {
        return Ok(handle.update_devices().await?);
    }
    let is_refused =
        |result: &Result<(), Error>| matches!(result, Err(Error::Refused { refusal: Refusal::Unauthorized, .. }));
    let group = load_group(client, keys).await?;
    let is_registered =
        client.list_registered_members(bucket).await?.is_some_and(|members| members.contains(&identity));
    if let Some(key) = group.list_signing_keys().next().filter(|_| is_registered) {
        let claimant = client.open_bucket(bucket, &key).await?;
        let mut result = claimant.update_delegate(identity).await;
        if is_refused(&result) {
            claimant.wait_for_enrollment().await;
            result = claimant.update_delegate(identity).await;
        }
        return Ok(result?);
    } else if !keys.is_device() {
        return Ok(handle.update_delegate(identity).await?);
    }
    // The primaries know only the group key that the policy names.
    let mut result = Ok(());
    for key in group.list_signing_keys() {
        result = client.open_bucket(bucket, &key).await?.update_delegate(identity).await;
        if !is_refused(&result) {
            break;
        }
    }
    Ok(result?)
}

/// Returns the keys with which this user signs and decrypts in other users' buckets. A revocation outdates them.
pub async fn load_member_keys(client: &Client, keys: &Keys) -> Result<Keys> {
    Ok(keys.to_member_keys(Some(load_group(client, keys).await?)))
}

/// Enrolls the device of `consent`, and returns what it needs to use the owner's bucket `bucket_index`.
pub(crate) async fn admit_device(
    client: &Client,
    keys: &Keys,
    bucket_index: u32,
    (consent, name): (DeviceConsent, &NameRequest),
    options: VaultOptions,
) -> Result<Admitted> {
    let bucket = client.open_owned_bucket(keys.signing_key(), bucket_index).await?;
    let (name, group) = add_device(client, keys, consent, name).await?;
    let access = BucketAccess { bucket_index, ..keys.derive_owner_access() };
    let (file_keys, read_error) = match read_file_keys(&bucket, keys, &access, options).await {
        Ok(file_keys) => (file_keys, None),
        Err(error) => (Vec::new(), Some(error)),
    };
    let secrets = keys.derive_device_secrets(*client.network_id(), bucket_index, file_keys, group);
    Ok(Admitted { secrets, name, read_error })
}

/// Adds the device of `consent` to the ledger's set, and returns its name and the group secrets.
async fn add_device(
    client: &Client,
    keys: &Keys,
    consent: DeviceConsent,
    request: &NameRequest,
) -> Result<(DeviceName, GroupSecrets)> {
    let mut rejection: Option<(Option<u32>, Error)> = None;
    for _ in 0..MAX_CHANGE_ATTEMPTS {
        let set = client.get_device_set(keys.owner_key()).await?;
        let version = set.as_ref().map(|set| set.version);
        if let Some((_, error)) = rejection.take_if(|(rejected_version, _)| *rejected_version == version) {
            return Err(error.into());
        }
        let (operation, result) = match set.as_ref().map(|set| (set, keys.open_group(set))) {
            // The last revocation has not given these keys a valid secret.
            Some((set, None)) => (DeviceOperation::Revoke(keys.build_revocation(set, &[]).into()), None),
            opened => {
                let group = opened.and_then(|(_, group)| group).unwrap_or_else(|| keys.generate_group(None));
                if let Some(device) = set.as_ref().and_then(|set| set.find_device(&consent.key)) {
                    return Ok((keys.decrypt_device_name(device), group));
                }
                let name = select_name(keys, set.as_ref(), request)?;
                (DeviceOperation::Enroll(keys.build_enrollment(consent, &name, &group).into()), Some((name, group)))
            }
        };
        match (client.execute_device_operation(keys.signing_key(), operation).await, result) {
            (Ok(()), Some(result)) => return Ok(result),
            (Ok(()), None) => {}
            (Err(error @ Error::LedgerRejected(_)), _) => rejection = Some((version, error)),
            (Err(error), _) => return Err(error.into()),
        }
    }
    Err(report_contention())
}

/// The recovery phrase has no group secret until its first device.
pub(crate) async fn load_group(client: &Client, keys: &Keys) -> Result<GroupSecrets> {
    let owner = keys.owner_key();
    let mut set = client.get_device_set(owner).await?;
    // The ledger has replaced an exposed group key with the owner's key.
    let has_access = |set: &DeviceSet| !keys.is_device() || set.find_device(&keys.device_key()).is_some();
    if let Some(exposed) = set.take_if(|set| set.group.key == owner && has_access(set)) {
        let rotation = DeviceOperation::Revoke(keys.build_revocation(&exposed, &[]).into());
        let result = client.execute_device_operation(keys.signing_key(), rotation).await;
        set = client.get_device_set(owner).await?;
        // Another device may have rotated it first.
        if set.as_ref().is_some_and(|set| set.group.key == owner) {
            result?;
        }
    }
    let group = set.and_then(|set| keys.open_group(&set));
    group.or_else(|| (!keys.is_device()).then(Default::default)).ok_or(FileError::DeviceRevoked)
}

/// Returns the keys of the bucket's files. If the bucket has a policy, it first makes that name the group key, so that
/// the new device can unseal all later keys.
async fn read_file_keys(
    bucket: &Bucket,
    keys: &Keys,
    access: &BucketAccess,
    options: VaultOptions,
) -> Result<Vec<DataKey>> {
    let Ok(head) = timeout(MAJORITY_TIMEOUT, bucket.head()).await else {
        let reason = format!("no majority of its primaries has answered within {MAJORITY_TIMEOUT:?}");
        return Err(Error::Unavailable(UnavailableCause::Application(Source::new(reason))).into());
    };
    if head?.checkpoint.size == 0 {
        return Ok(Vec::new());
    }
    match bucket.update_devices().await {
        // A replaced bucket gets no further writes. Otherwise the device's first write repeats this.
        Err(Error::InvalidInput(InputError::BucketReplaced { .. })) => {}
        Err(error) if error.kind() == ErrorKind::Unavailable => {}
        result => result?,
    }
    // A device has received these keys at its own enrollment.
    if keys.is_device() {
        return Ok(Vec::new());
    }
    let vault =
        Vault::open(bucket.clone(), keys, access, VaultOptions { allows_replaced_bucket: true, ..options }).await?;
    vault.refresh().await?;
    Ok(vault.0.state.read().keyring.list_file_keys())
}

fn select_name(keys: &Keys, set: Option<&DeviceSet>, request: &NameRequest) -> Result<DeviceName> {
    let names = Vec::from_iter(set.iter().flat_map(|set| &set.devices).map(|device| keys.decrypt_device_name(device)));
    let numbered = (2..).map(|number| request.name.with_number(number)).take_while(|_| request.allows_suffix);
    [request.name.clone()].into_iter().chain(numbered).find(|name| !names.contains(name)).ok_or_else(|| {
        FileError::InvalidInput(format!("another device is named {:?}; choose another name", request.name.as_str()))
    })
}

fn describe_devices(keys: &Keys, set: &DeviceSet) -> Vec<DeviceInfo> {
    let describe_device = |device: &Device, is_revoked| DeviceInfo {
        name: keys.decrypt_device_name(device),
        key: device.key,
        enrolled_by: Some(device.enrolled_by).filter(|key| *key != keys.owner_key()),
        enrollment_time_ms: device.enrollment_time_ms,
        is_revoked,
    };
    let revoked = set.revoked_devices.iter().map(|device| describe_device(device, true));
    set.devices.iter().map(|device| describe_device(device, false)).chain(revoked).collect()
}

fn select_revoked_devices(
    mut devices: Vec<DeviceInfo>,
    own_key: &PublicKey,
    name: &str,
    with_enrolled: bool,
) -> Result<Vec<DeviceInfo>> {
    if devices.iter().any(|device| device.key == *own_key && device.is_revoked) {
        return Err(FileError::DeviceRevoked);
    }
    let (parsed_name, digits) = (name.parse().ok(), name.trim().to_ascii_lowercase());
    let is_named = |device: &&DeviceInfo| {
        parsed_name.as_ref() == Some(&device.name)
            || digits.len() >= MIN_KEY_DIGITS && device.key.to_string().starts_with(&digits)
    };
    let report_error = |reason: &str| Err(FileError::InvalidInput(format!("{name:?} {reason}")));
    let (revoked, current): (Vec<_>, Vec<_>) = devices.iter().filter(is_named).partition(|device| device.is_revoked);
    let report_ambiguity = || {
        let keys = Vec::from_iter(current.iter().chain(&revoked).map(|device| device.key.to_string()));
        report_error(&format!("matches several devices; pass the key of one: {}", keys.join(", ")))
    };
    let named = match (&current[..], revoked.last()) {
        ([device], _) if device.key == *own_key => {
            return report_error("is this device; revoke it on another one, or with the recovery phrase");
        }
        ([device], _) | ([], Some(device)) => *device,
        ([], None) => return report_error("is not the name of a device; `bucketlog devices` lists them"),
        _ => return report_ambiguity(),
    };
    let find_device = |key: PublicKey| devices.iter().find(|device| device.key == key);
    // A stolen device can give its name to a descendant, and then revoke itself.
    let ancestors = std::iter::successors(Some(named), |device| find_device(device.enrolled_by?));
    if with_enrolled && ancestors.skip(1).take(devices.len()).any(|device| is_named(&device)) {
        return report_ambiguity();
    }
    let mut keys = vec![named.key];
    let is_enrolled = |device: &&DeviceInfo, keys: &[PublicKey]| {
        let may_descend =
            |parent| find_device(parent).is_none() && device.enrollment_time_ms >= named.enrollment_time_ms;
        device.key != *own_key
            && !keys.contains(&device.key)
            && device.enrolled_by.is_some_and(|parent| keys.contains(&parent) || may_descend(parent))
    };
    while let Some(device) = devices.iter().find(|device| with_enrolled && is_enrolled(device, &keys)) {
        keys.push(device.key);
    }
    devices.retain(|device| keys.contains(&device.key));
    Ok(devices)
}

fn report_contention() -> FileError {
    let reason = format!("other devices changed the owner's devices in each of {MAX_CHANGE_ATTEMPTS} attempts");
    Error::Unavailable(UnavailableCause::Application(Source::new(reason))).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each device is a number, which is also its time of enrollment, its name, its parent's number, and whether it is revoked.
    fn select_numbers(devices: &[(u8, &str, Option<u8>, bool)], name: &str) -> Result<Vec<u8>> {
        let to_device = |&(number, name, parent, is_revoked): &(u8, &str, Option<u8>, bool)| DeviceInfo {
            name: name.parse().unwrap(),
            key: PublicKey([number; 32]),
            enrolled_by: parent.map(|parent| PublicKey([parent; 32])),
            enrollment_time_ms: number.into(),
            is_revoked,
        };
        let selected =
            select_revoked_devices(devices.iter().map(to_device).collect(), &PublicKey([0; 32]), name, true)?;
        Ok(selected.iter().map(|device| device.key.0[0]).collect())
    }

    #[test]
    fn later_device_with_an_unlisted_ancestor_counts_as_a_descendant() {
        let devices = [
            (2, "earlier", Some(1), false),
            (3, "laptop", None, false),
            (5, "later", Some(4), true),
            (6, "phone", Some(5), false),
            (7, "tablet", Some(2), false),
        ];
        assert_eq!(select_numbers(&devices, "laptop").unwrap(), [3, 5, 6]);
    }

    #[test]
    fn name_that_a_revoked_ancestor_also_has_is_ambiguous() {
        let devices = [(1, "laptop", None, true), (2, "phone", Some(1), false), (3, "laptop", Some(1), false)];
        assert!(select_numbers(&devices, "laptop").unwrap_err().to_string().contains(&PublicKey([1; 32]).to_string()));
        assert_eq!(select_numbers(&devices, "01010101").unwrap(), [1, 2, 3]);
    }
}
