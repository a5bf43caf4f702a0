//! A device's secrets, and those that an owner's devices share through the ledger. None of them derives the owner's key.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::{Device, DeviceConsent, DeviceSet, Enrollment, GroupKey, IssuerCertificate, Revocation};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, NetworkId, PublicKey, SigningKey, decode, encode};

pub use crate::derivation::Seed;
use crate::derivation::derive_key;
use crate::keys::StableSecrets;
use crate::sealed::{SealedKey, SealingSecret};
use crate::{BlobCipher, DataKey, Keys};

const TEXT_PREFIX: &str = "bucketlog-device-1-";
const CHECKSUM_BYTES: usize = 8;
pub const MAX_DEVICE_NAME_BYTES: usize = 64;
/// Every write after a revocation shares all file keys under the new group key, so older secrets are rarely needed.
const MAX_GROUP_SECRET_COUNT: usize = 64;

/// Everything that one device stores in place of the recovery phrase. Its text form is a prefix and hex digits.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceCredential {
    pub seed: Seed,
    pub secrets: DeviceSecrets,
}

/// What a new device receives from the phrase, or from the device that pairs it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceSecrets {
    pub network: NetworkId,
    pub(crate) stable: StableSecrets,
    pub(crate) certificate: IssuerCertificate,
    /// The keys that encrypt these buckets until their first policy entry.
    pub(crate) owner_keys: Vec<(BucketId, DataKey)>,
    /// The file keys that the log seals only to the owner's own key.
    pub(crate) file_keys: Vec<DataKey>,
    pub(crate) group: GroupSecrets,
}

/// The secrets of an owner's group keys, the current one first.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupSecrets(pub(crate) Vec<Seed>);

/// 1 to [`MAX_DEVICE_NAME_BYTES`] bytes without control characters. Names that differ only in case are equal.
#[derive(Clone, Debug, Eq)]
pub struct DeviceName(String);

/// The name that a new device asks for.
#[derive(Clone, Debug)]
pub struct NameRequest {
    pub name: DeviceName,
    /// If another device has `name`, this adds a number to it. Otherwise that is an error.
    pub allows_suffix: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeviceError {
    #[error("a device name has 1 to {MAX_DEVICE_NAME_BYTES} bytes, and no control characters")]
    InvalidName,
    #[error("the device key is malformed: expected `{TEXT_PREFIX}` and hex digits with a valid checksum")]
    MalformedCredential,
}

impl Keys {
    /// Returns the secrets for a new device of this owner, whose current bucket is `bucket_index`.
    ///
    /// `file_keys` are from [`crate::keyring::Keyring::list_file_keys`].
    pub fn derive_device_secrets(
        &self,
        network: NetworkId,
        bucket_index: u32,
        mut file_keys: Vec<DataKey>,
        group: GroupSecrets,
    ) -> DeviceSecrets {
        let (issuer, certificate) = self.signing_key().get_issuer();
        let certificate =
            certificate.unwrap_or_else(|| IssuerCertificate::sign(issuer, self.stable.derive_issuer().public_key()));
        let owner_keys =
            self.list_owner_keys(&network, bucket_index, BucketId::derive(&self.owner_key(), bucket_index));
        file_keys.extend(self.file_keys.iter().cloned());
        file_keys.retain(|key| owner_keys.iter().all(|(_, owner_key)| owner_key != key));
        file_keys.sort_by_key(|key| key.0);
        file_keys.dedup();
        DeviceSecrets { network, stable: self.stable.clone(), certificate, owner_keys, file_keys, group }
    }

    /// Returns `None` unless `set` gives these keys the secret of its group key.
    pub fn open_group(&self, set: &DeviceSet) -> Option<GroupSecrets> {
        self.unseal_group(set).filter(|group| SigningKey::from_seed(&group.0[0]).public_key() == set.group.key)
    }

    /// Returns the secrets that `set` gives these keys. The first need not be that of its group key.
    fn unseal_group(&self, set: &DeviceSet) -> Option<GroupSecrets> {
        let key = self.signing_key().public_key();
        let sealed =
            if key == self.owner_key() { &set.group.sealed_secret } else { &set.find_device(&key)?.sealed_secret };
        let secret = SealingSecret::from_seed(&self.derive_signing_seed()).unseal_key(&decode(sealed).ok()?)?.0;
        let earlier = create_secret_cipher(&secret, b"earlier-secrets").decrypt_blob(&set.group.earlier_secrets).ok();
        let earlier: Vec<Seed> = earlier.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Some(GroupSecrets::from_secrets([secret].iter().chain(&earlier).chain(&self.group.0)))
    }

    /// Returns a new group key, which keeps the earlier secrets that these keys and `set` have.
    pub fn generate_group(&self, set: Option<&DeviceSet>) -> GroupSecrets {
        // The ledger replaces an exposed group key with the owner's key, and keeps the sealed secrets.
        let open_secrets = |set: &DeviceSet| match set.group.key == self.owner_key() {
            true => self.unseal_group(set),
            false => self.open_group(set),
        };
        let earlier = set.and_then(open_secrets).unwrap_or_else(|| self.group.clone());
        GroupSecrets::from_secrets([generate_bytes()].iter().chain(&earlier.0))
    }

    /// Returns the request that adds the device of `consent` to the devices that have `group`.
    pub fn build_enrollment(&self, consent: DeviceConsent, name: &DeviceName, group: &GroupSecrets) -> Enrollment {
        let encrypted_name = self.create_name_cipher().encrypt_blob(name.0.as_bytes()).expect("a name fits in a blob");
        let (sealed_secret, group) = (group.seal_secret(&consent.key), group.to_group_key(&self.owner_key()));
        Enrollment { consent, encrypted_name, sealed_secret, group }
    }

    /// Returns the request that removes `revoked_keys` from `set`, and gives all other devices a new group key.
    pub fn build_revocation(&self, set: &DeviceSet, revoked_keys: &[PublicKey]) -> Revocation {
        let group = self.generate_group(Some(set));
        let keys = set.devices.iter().map(|device| device.key).filter(|key| !revoked_keys.contains(key));
        let sealed_secrets = keys.map(|key| (key, group.seal_secret(&key))).collect();
        Revocation { version: set.version, group: group.to_group_key(&self.owner_key()), sealed_secrets }
    }

    /// A device with an invalid name is named by the first digits of its key, so that the user can still revoke it.
    pub fn decrypt_device_name(&self, device: &Device) -> DeviceName {
        let bytes = self.create_name_cipher().decrypt_blob(&device.encrypted_name).ok();
        let name = bytes.and_then(|bytes| str::from_utf8(&bytes).ok()?.parse().ok());
        name.unwrap_or_else(|| DeviceName(format!("{:.8}", device.key)))
    }

    fn create_name_cipher(&self) -> BlobCipher {
        create_secret_cipher(&self.stable.secret.0, b"device-name")
    }
}

impl DeviceCredential {
    /// Returns true if `text` starts like the text form.
    pub fn has_prefix(text: &str) -> bool {
        text.trim_start().starts_with(TEXT_PREFIX)
    }

    pub fn to_keys(&self) -> Keys {
        Keys::from_credential(self)
    }

    /// Returns the text form, which is as secret as the credential.
    pub fn expose_text(&self) -> String {
        encode_text(TEXT_PREFIX, &encode(self))
    }
}

impl DeviceSecrets {
    pub fn owner_key(&self) -> PublicKey {
        self.stable.owner
    }

    /// Adds the keys of `earlier`, which the same device had for the same owner and network.
    pub fn add_keys(&mut self, mut earlier: Self) {
        earlier.owner_keys.retain(|key| !self.owner_keys.contains(key));
        earlier.file_keys.retain(|key| !self.file_keys.contains(key));
        self.owner_keys.extend(earlier.owner_keys);
        self.file_keys.extend(earlier.file_keys);
        self.group = GroupSecrets::from_secrets(self.group.0.iter().chain(&earlier.group.0));
    }
}

impl GroupSecrets {
    fn from_secrets<'a>(secrets: impl Iterator<Item = &'a Seed>) -> Self {
        let mut group = Self::default();
        for secret in secrets {
            if group.0.len() < MAX_GROUP_SECRET_COUNT && !group.0.contains(secret) {
                group.0.push(*secret);
            }
        }
        group
    }

    /// Lists the group keys, the current one first.
    pub fn list_signing_keys(&self) -> impl Iterator<Item = SigningKey> {
        self.0.iter().map(SigningKey::from_seed)
    }

    fn to_group_key(&self, owner: &PublicKey) -> GroupKey {
        let (secret, earlier) = self.0.split_first().expect("an opened or generated group has a secret");
        let earlier_secrets = create_secret_cipher(secret, b"earlier-secrets").encrypt_blob(&encode(&earlier.to_vec()));
        GroupKey {
            key: SigningKey::from_seed(secret).public_key(),
            sealed_secret: self.seal_secret(owner),
            earlier_secrets: earlier_secrets.expect("the secrets fit in a blob"),
        }
    }

    /// The result is empty if `recipient` is not a valid key, which can neither sign nor decrypt.
    fn seal_secret(&self, recipient: &PublicKey) -> Vec<u8> {
        SealedKey::seal(&DataKey(self.0[0]), recipient).map(|sealed| encode(&sealed)).unwrap_or_default()
    }
}

impl DeviceName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns this name with the suffix `-number`, and shortened if necessary.
    pub fn with_number(&self, number: usize) -> Self {
        let suffix = format!("-{number}");
        Self(format!("{}{suffix}", &self.0[..self.0.floor_char_boundary(MAX_DEVICE_NAME_BYTES - suffix.len())]))
    }
}

impl PartialEq for DeviceName {
    fn eq(&self, other: &Self) -> bool {
        self.0.to_lowercase() == other.0.to_lowercase()
    }
}

/// Ignores surrounding white space.
impl FromStr for DeviceName {
    type Err = DeviceError;

    fn from_str(text: &str) -> Result<Self, DeviceError> {
        let name = text.trim();
        let is_valid = (1..=MAX_DEVICE_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        is_valid.then(|| Self(name.to_owned())).ok_or(DeviceError::InvalidName)
    }
}

impl fmt::Display for DeviceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl FromStr for DeviceCredential {
    type Err = DeviceError;

    fn from_str(text: &str) -> Result<Self, DeviceError> {
        decode_text(TEXT_PREFIX, text).and_then(|bytes| decode(&bytes).ok()).ok_or(DeviceError::MalformedCredential)
    }
}

impl fmt::Debug for DeviceCredential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DeviceCredential(<redacted>)")
    }
}

/// Returns `prefix`, and the hex digits of `bytes` and of their checksum.
pub(crate) fn encode_text(prefix: &str, bytes: &[u8]) -> String {
    format!("{prefix}{}{}", hex::encode(bytes), hex::encode(&blake3::hash(bytes).as_bytes()[..CHECKSUM_BYTES]))
}

/// Reverses [`encode_text`]. It ignores letter case, white space and a byte order mark.
pub(crate) fn decode_text(prefix: &str, text: &str) -> Option<Vec<u8>> {
    let text = String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace()).to_ascii_lowercase();
    let mut bytes = hex::decode(text.strip_prefix(prefix)?).ok()?;
    let checksum = bytes.split_off(bytes.len().checked_sub(CHECKSUM_BYTES)?);
    blake3::hash(&bytes).as_bytes().starts_with(&checksum).then_some(bytes)
}

/// Returns the cipher for one `purpose` of `secret`.
pub(crate) fn create_secret_cipher(secret: &[u8], purpose: &[u8]) -> BlobCipher {
    BlobCipher::from_key(BucketId([0; 32]), DataKey(derive_key(secret, &[], &[b"bucketlog/", purpose, b"/4"])))
}
