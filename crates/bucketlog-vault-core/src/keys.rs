//! Key derivation with HKDF-SHA-256.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, NetworkId, PublicKey, SigningKey};
use serde::{Deserialize, Serialize};

use crate::derivation::{Seed, derive_key};
use crate::device::{DeviceCredential, DeviceSecrets, GroupSecrets};
use crate::sealed::SealingSecret;
use crate::{BlobCipher, RecoveryPhrase};

/// The index of the bucket that `init` creates. Each import creates the next one.
const FIRST_BUCKET_INDEX: u32 = 0;
/// The most earlier buckets whose owner keys are derived. The log has those of any others.
const MAX_EARLIER_BUCKET_COUNT: u32 = 16;

/// The keys of a recovery phrase, or of one of its devices.
#[derive(Clone)]
pub struct Keys {
    /// The key that [`Self::signing_key`] has in the owner's own buckets.
    device_key: PublicKey,
    /// `None` on a device.
    entropy: Option<Vec<u8>>,
    signing_seed: Seed,
    signing_key: SigningKey,
    pub(crate) stable: StableSecrets,
    /// On a device, the fields of the same names in its [`crate::device::DeviceSecrets`].
    owner_keys: Vec<(BucketId, DataKey)>,
    pub(crate) file_keys: Vec<DataKey>,
    pub(crate) group: GroupSecrets,
}

/// The secrets that every device of an owner keeps, also after its revocation. They give no access to a bucket.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StableSecrets {
    pub owner: PublicKey,
    data_key: DataKey,
    local_key: DataKey,
    pub secret: DataKey,
}

/// The key from which the keys of one bucket's blobs are derived.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct DataKey(#[serde(with = "hex")] pub(crate) [u8; 32]);

/// What a profile needs to use a bucket: its own, or one that it joined by an [`crate::Invitation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct BucketAccess {
    pub owner: PublicKey,
    pub bucket_index: u32,
    pub data_key: DataKey,
}

impl Keys {
    pub fn derive(phrase: &RecoveryPhrase) -> Self {
        let entropy = phrase.to_entropy();
        let signing_seed = derive_key(&entropy, &[], &[b"bucketlog/signing-key/1"]);
        let signing_key = SigningKey::from_seed(&signing_seed);
        let owner = signing_key.public_key();
        let stable = StableSecrets {
            owner,
            data_key: DataKey(derive_key(&entropy, &[], &[b"bucketlog/data-key/1", &derive_first_bucket(&owner).0])),
            local_key: DataKey(derive_key(&entropy, &[], &[b"bucketlog/local-key/2"])),
            secret: DataKey(derive_key(&entropy, &[], &[b"bucketlog/stable-secret/4"])),
        };
        let (owner_keys, file_keys, group) = Default::default();
        Self {
            device_key: owner,
            entropy: Some(entropy),
            signing_seed,
            signing_key,
            stable,
            owner_keys,
            file_keys,
            group,
        }
    }

    pub(crate) fn from_credential(DeviceCredential { seed, secrets }: &DeviceCredential) -> Self {
        let DeviceSecrets { stable, certificate, owner_keys, file_keys, group, .. } = secrets.clone();
        let signing_key = SigningKey::for_device(seed, stable.owner, stable.derive_issuer(), certificate);
        let device_key = signing_key.public_key();
        Self { device_key, entropy: None, signing_seed: *seed, signing_key, stable, owner_keys, file_keys, group }
    }

    /// Returns the keys for other users' buckets. They decrypt with `group`, by default that of the enrollment, and on a
    /// device they also sign with it.
    pub fn to_member_keys(&self, group: Option<GroupSecrets>) -> Self {
        let group = group.unwrap_or_else(|| self.group.clone());
        let signing_seed = *group.0.first().filter(|_| self.is_device()).unwrap_or(&self.signing_seed);
        Self { signing_seed, signing_key: SigningKey::from_seed(&signing_seed), group, ..self.clone() }
    }

    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Returns the key of the recovery phrase, which identifies the user on all of its devices.
    pub fn owner_key(&self) -> PublicKey {
        self.stable.owner
    }

    /// Returns the key that names this device, also after [`Self::to_member_keys`].
    pub fn device_key(&self) -> PublicKey {
        self.device_key
    }

    /// Returns false for the keys of a recovery phrase.
    pub fn is_device(&self) -> bool {
        self.entropy.is_none()
    }

    /// Returns the key that signs the archives of the owner's devices.
    pub fn derive_issuer_key(&self) -> PublicKey {
        self.stable.derive_issuer().public_key()
    }

    /// Returns the access to the first bucket of these keys.
    pub fn derive_owner_access(&self) -> BucketAccess {
        BucketAccess {
            owner: self.owner_key(),
            bucket_index: FIRST_BUCKET_INDEX,
            data_key: self.stable.data_key.clone(),
        }
    }

    /// Returns the access to the owner's bucket `bucket_index`, with a data key that only that shared folder has.
    pub fn derive_shared_access(&self, bucket_index: u32) -> BucketAccess {
        let info: [&[u8]; 2] = [b"bucketlog/shared-data-key/4", &(bucket_index >> 8).to_le_bytes()];
        BucketAccess {
            owner: self.owner_key(),
            bucket_index,
            data_key: DataKey(derive_key(&self.stable.secret.0, &[], &info)),
        }
    }

    /// Lists the keys that encrypt `bucket`, which has `bucket_index`, and the buckets before it until they are shared. No
    /// invitation carries them. A device has only those of the buckets that preceded its enrollment.
    pub(crate) fn list_owner_keys(
        &self,
        network: &NetworkId,
        bucket_index: u32,
        bucket: BucketId,
    ) -> Vec<(BucketId, DataKey)> {
        let Some(entropy) = &self.entropy else { return self.owner_keys.clone() };
        let indexes = bucket_index.saturating_sub(MAX_EARLIER_BUCKET_COUNT)..bucket_index;
        let derive_owner_key = |bucket: BucketId| {
            (bucket, DataKey(derive_key(entropy, &[], &[b"bucketlog/owner-key/3", &network.0, &bucket.0])))
        };
        indexes.map(|index| BucketId::derive(&self.owner_key(), index)).chain([bucket]).map(derive_owner_key).collect()
    }

    /// Lists the secrets with which these keys unseal: that of [`Self::signing_key`], and then those of the group keys.
    pub(crate) fn list_sealing_secrets(&self) -> Vec<SealingSecret> {
        [&self.signing_seed].into_iter().chain(&self.group.0).map(SealingSecret::from_seed).collect()
    }

    /// Returns a cipher for data that stays on the device. No granted key can derive it.
    pub fn create_local_cipher(&self) -> BlobCipher {
        BlobCipher::from_key(BucketId([0; 32]), self.stable.local_key.clone())
    }

    /// Returns the secret seed of [`Self::signing_key`], from which any Ed25519 library derives the same key.
    pub fn derive_signing_seed(&self) -> [u8; 32] {
        self.signing_seed
    }
}

impl StableSecrets {
    pub fn derive_issuer(&self) -> SigningKey {
        SigningKey::from_seed(&derive_key(&self.secret.0, &[], &[b"bucketlog/issuer-key/4"]))
    }
}

impl BucketAccess {
    pub fn bucket(&self) -> BucketId {
        BucketId::derive(&self.owner, self.bucket_index)
    }
}

impl fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DataKey(<redacted>)")
    }
}

/// Returns the bucket ID that the encryption keys of all of `owner`'s buckets are bound to.
pub(crate) fn derive_first_bucket(owner: &PublicKey) -> BucketId {
    BucketId::derive(owner, FIRST_BUCKET_INDEX)
}
