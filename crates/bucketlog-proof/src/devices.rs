//! The keys that act for an owner, whose own secret stays in the recovery phrase. See `docs/reference/access.md`.

mod members;

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::members::{MAX_MEMBER_BUCKETS, MAX_MEMBERS, MemberKey, MemberRegistration};
use crate::encoding::hash_tagged;
use crate::error::check_limit;
use crate::{
    BucketId, Digest, Entry, EntryKind, NetworkId, Policy, PublicKey, Signature, SignedDigest, SigningKey, VerifyError,
};

/// The most current devices of one owner, and the most revoked ones that its [`DeviceSet`] lists.
pub const MAX_DEVICES: usize = 128;
/// The most buckets, other than deleted ones, of an owner that has devices.
pub const MAX_DEVICE_BUCKETS: usize = 1024;
/// An owner's own buckets have consecutive indexes from 0, and its shared folders start at this one.
pub const FIRST_SHARED_BUCKET_INDEX: u32 = 1 << 31;
/// The distance between the first indexes of two shared folders. Imports use the indexes in between.
pub const SHARED_BUCKET_STRIDE: usize = 1 << 8;
/// The longest [`PairingMessage::bytes`] of the last step. The earlier steps have at most 512 bytes.
pub const MAX_PAIRING_BYTES: usize = 64 << 10;
/// How long the ledger keeps the messages of a pairing.
pub const PAIRING_TIMEOUT_MS: u64 = 10 * 60_000;
/// The longest encrypted name or sealed secret.
const MAX_SECRET_BYTES: usize = 256;
const MAX_EARLIER_SECRETS_BYTES: usize = 4096;
/// Starts a version 2 encoding of [`DeviceKeys`]. Version 1 starts with its `version`, which is never this high.
const KEYS_VERSION_2_PREFIX: [u8; 4] = [2, 0xff, 0xff, 0xff];

/// An owner's devices, as the ledger stores them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceSet {
    /// Each enrollment and each revocation increments it.
    pub version: u32,
    /// The version that the latest revocation produced, or 0.
    pub revocation_version: u32,
    pub group: GroupKey,
    /// In the order of their enrollment.
    pub devices: Vec<Device>,
    /// The latest revoked devices, oldest first. They have no sealed secret.
    pub revoked_devices: Vec<Device>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Device {
    pub key: PublicKey,
    /// The owner, or the device that has paired this one.
    pub enrolled_by: PublicKey,
    pub enrollment_time_ms: u64,
    pub encrypted_name: Vec<u8>,
    /// The secret of [`DeviceSet::group`], sealed to `key`.
    pub sealed_secret: Vec<u8>,
}

/// The key that exactly the current devices and the owner have. It decrypts in the owner's buckets, and also signs in
/// those of other users.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupKey {
    pub key: PublicKey,
    /// Its secret, sealed to the owner.
    pub sealed_secret: Vec<u8>,
    /// The secrets of the keys that it has replaced, encrypted under its own.
    pub earlier_secrets: Vec<u8>,
}

/// The sender of each is the owner or one of its devices, except for the second message of a pairing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DeviceOperation {
    Enroll(Box<Enrollment>),
    Revoke(Box<Revocation>),
    PostMessage(PairingMessage),
    RegisterMembers(MemberRegistration),
    /// States that the sender has accepted the shared folder that has this first bucket.
    RecordAcceptance(BucketId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Enrollment {
    pub consent: DeviceConsent,
    pub encrypted_name: Vec<u8>,
    pub sealed_secret: Vec<u8>,
    /// It becomes the group key of an owner's first device. Otherwise its `key` must be the current one.
    pub group: GroupKey,
}

/// A key's statement that it becomes a device of `owner`. From then on, all of its transactions are the owner's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DeviceConsent {
    pub owner: PublicKey,
    pub key: PublicKey,
    pub signature: Signature,
}

/// Replaces the group key, and revokes every device that does not get the new one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// The [`DeviceSet::version`] that the sender has read. A device's must be current. The owner's must only follow its
    /// own previous revocation, so that no device can outdate it.
    pub version: u32,
    pub group: GroupKey,
    /// Each device that stays, with the new secret sealed to it.
    pub sealed_secrets: Vec<(PublicKey, Vec<u8>)>,
}

/// One of the three messages with which a device pairs another. The ledger accepts each step once, in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PairingMessage {
    /// The public part of the pairing code.
    pub channel: u32,
    /// 0 and 2 are the steps of the enrolled device, and 1 is that of the new one.
    pub step: u8,
    pub bytes: Vec<u8>,
}

/// What a bucket's primaries know of the devices of its owner and of its members.
///
/// It has one encoding: that of the earliest version that has all of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceKeys {
    pub version: u32,
    pub keys: Vec<PublicKey>,
    /// The keys that the latest revocations have removed, each with the version that its revocation produced.
    pub revoked_keys: Vec<(PublicKey, u32)>,
    /// The owner's group key, once a revocation has replaced the first one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_key: Option<PublicKey>,
    /// The group key of each registered member that has devices, after a few of the keys that these have replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_keys: Vec<MemberKey>,
}

/// The ledger sends one to a bucket's primaries at its creation, in each new epoch, and after each change of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceRecord {
    pub bucket: BucketId,
    pub devices: Box<DeviceKeys>,
}

/// The ledger sends one to the primaries of one of the owner's buckets after each revocation. They return its proof if the
/// ledger loses the revocation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevocationRecord {
    pub bucket: BucketId,
    pub owner: PublicKey,
    /// The keys of [`DeviceSet::revoked_devices`], so that one record restores the earlier revocations too.
    pub revoked_keys: Vec<PublicKey>,
    /// Its version is the one that the revocation produced.
    pub revocation: Revocation,
}

/// The part of a [`DeviceSet`] that a policy repeats. It gives no access at the primaries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PolicyDevices {
    pub version: u32,
    pub group_key: PublicKey,
    pub keys: Vec<PublicKey>,
}

/// The owner's signature of the key with which its devices sign invitations and archives. That key has no access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuerCertificate {
    pub key: PublicKey,
    pub signature: Signature,
}

impl DeviceSet {
    pub fn find_device(&self, key: &PublicKey) -> Option<&Device> {
        self.devices.iter().find(|device| device.key == *key)
    }

    /// Returns true if `key`, which has acted for `owner`, is known not to be one of the revoked devices `revoked_keys`
    /// or their descendants. The set no longer lists the ancestry of a device that was revoked long ago.
    pub fn is_unaffected(&self, owner: &PublicKey, key: &PublicKey, revoked_keys: &[PublicKey]) -> bool {
        let is_listed = self.devices.iter().chain(&self.revoked_devices).any(|device| device.key == *key);
        key == owner || is_listed && !revoked_keys.contains(key)
    }

    pub fn to_policy_devices(&self) -> PolicyDevices {
        let keys = self.devices.iter().map(|device| device.key).collect();
        PolicyDevices { version: self.version, group_key: self.group.key, keys }
    }
}

impl GroupKey {
    fn check_limits(&self) -> Result<(), VerifyError> {
        check_limit("sealed secret length", self.sealed_secret.len(), MAX_SECRET_BYTES)?;
        check_limit("length of the earlier secrets", self.earlier_secrets.len(), MAX_EARLIER_SECRETS_BYTES)
    }
}

impl DeviceOperation {
    pub fn check_limits(&self) -> Result<(), VerifyError> {
        let check_secret = |secret: &[u8]| check_limit("sealed secret length", secret.len(), MAX_SECRET_BYTES);
        match self {
            Self::Enroll(enrollment) => {
                check_limit("encrypted name length", enrollment.encrypted_name.len(), MAX_SECRET_BYTES)?;
                check_secret(&enrollment.sealed_secret).and(enrollment.group.check_limits())
            }
            Self::Revoke(revocation) => {
                check_limit("device count", revocation.sealed_secrets.len(), MAX_DEVICES)?;
                revocation.sealed_secrets.iter().try_for_each(|(_, secret)| check_secret(secret))?;
                revocation.group.check_limits()
            }
            Self::PostMessage(PairingMessage { step, bytes, .. }) => {
                check_limit("pairing step", usize::from(*step), 2)?;
                let max_length = if *step == 2 { MAX_PAIRING_BYTES } else { 2 * MAX_SECRET_BYTES };
                check_limit("pairing message length", bytes.len(), max_length)
            }
            Self::RecordAcceptance(_) => Ok(()),
            Self::RegisterMembers(registration) => {
                check_limit("member count", registration.identities.len(), MAX_MEMBERS)
            }
        }
    }
}

impl DeviceConsent {
    pub fn sign(device: &SigningKey, network: &NetworkId, owner: PublicKey) -> Self {
        Self { owner, key: device.public_key(), signature: device.sign_digest(&hash_consent(network, &owner)) }
    }

    pub fn to_signed_digest(&self, network: &NetworkId) -> SignedDigest {
        SignedDigest { signer: self.key, digest: hash_consent(network, &self.owner), signature: self.signature }
    }
}

impl DeviceKeys {
    /// Removes the keys that `earlier` lists as revoked. Only a ledger that has lost the revocation lists them again.
    pub fn keep_revocations(&mut self, earlier: &Self) {
        self.revoked_keys.extend(earlier.revoked_keys.iter().filter(|(key, _)| self.keys.contains(key)));
        self.keys.retain(|key| earlier.revoked_keys.iter().all(|(revoked, _)| revoked != key));
    }

    /// Returns true if `key` may submit entries and read as the owner.
    ///
    /// A `policy` with a later version shows a revocation that this primary has not received from the ledger yet.
    pub fn is_current(&self, policy: &Policy, key: &PublicKey) -> bool {
        let later = policy.get_active_devices().filter(|devices| devices.version > self.version);
        self.keys.contains(key) && later.is_none_or(|devices| devices.keys.contains(key))
    }

    /// Returns true if an entry of `key` is valid in a round that follows `policy`.
    ///
    /// Primaries receive a revocation at different times, so it invalidates admitted entries only once the log has it.
    pub fn is_valid_writer(&self, policy: &Policy, key: &PublicKey) -> bool {
        let is_logged = |version: u32| {
            policy.devices.as_ref().is_some_and(|devices| devices.version >= version && !devices.keys.contains(key))
        };
        self.is_current(policy, key)
            || self.revoked_keys.iter().any(|(revoked, version)| revoked == key && !is_logged(*version))
    }
}

/// Recognizes a policy entry that revokes, which a bucket over its limits still accepts.
#[derive(Clone, Copy, Debug)]
pub struct RevocationCheck {
    group_key: Option<PublicKey>,
    has_group_key: bool,
    granted_key_count: usize,
}

impl RevocationCheck {
    /// `policy` is the current one, and `group_key` the [`DeviceKeys::group_key`].
    pub fn new(policy: &Policy, group_key: Option<PublicKey>) -> Self {
        let has_group_key = policy.devices.as_ref().is_some_and(|devices| Some(devices.group_key) == group_key);
        Self { group_key, has_group_key, granted_key_count: policy.writers.len() + policy.readers.len() }
    }

    /// Returns true if `entry` is a policy with fewer granted keys, or with no more that is the first to name the group
    /// key. No device can predict that key, and only few such entries can follow each other.
    pub fn is_revocation(&self, Entry { header, blob }: &Entry) -> bool {
        let next = (header.kind == EntryKind::Policy).then(|| Policy::from_blob(blob).ok()).flatten();
        let Some(next) = next.map(|policy| Self::new(&policy, self.group_key)) else { return false };
        match (self.has_group_key, next.has_group_key) {
            (false, true) => next.granted_key_count <= self.granted_key_count,
            (true, false) => false,
            _ => next.granted_key_count < self.granted_key_count,
        }
    }
}

impl BorshSerialize for DeviceKeys {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, keys, revoked_keys, group_key, member_keys } = self;
        if group_key.is_none() && member_keys.is_empty() {
            BorshSerialize::serialize(&(version, keys, revoked_keys), writer)
        } else {
            let fields = (KEYS_VERSION_2_PREFIX, version, keys, revoked_keys, group_key, member_keys);
            BorshSerialize::serialize(&fields, writer)
        }
    }
}

impl BorshDeserialize for DeviceKeys {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        if prefix != KEYS_VERSION_2_PREFIX {
            let (keys, revoked_keys) = BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self { version: u32::from_le_bytes(prefix), keys, revoked_keys, ..Self::default() });
        }
        let (version, keys, revoked_keys, group_key, member_keys) = BorshDeserialize::deserialize_reader(reader)?;
        let decoded = Self { version, keys, revoked_keys, group_key, member_keys };
        if decoded.group_key.is_none() && decoded.member_keys.is_empty() {
            let reason = "device keys must have the encoding of the earliest version that has all of their fields";
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        Ok(decoded)
    }
}

impl IssuerCertificate {
    pub fn sign(owner: &SigningKey, key: PublicKey) -> Self {
        Self { key, signature: owner.sign_digest(&hash_issuer(&key)) }
    }

    pub fn to_signed_digest(&self, owner: PublicKey) -> SignedDigest {
        SignedDigest { signer: owner, digest: hash_issuer(&self.key), signature: self.signature }
    }
}

fn hash_consent(network: &NetworkId, owner: &PublicKey) -> Digest {
    hash_tagged("bucketlog/device-consent/1", &(network, owner))
}

fn hash_issuer(key: &PublicKey) -> Digest {
    hash_tagged("bucketlog/issuer-certificate/1", key)
}
