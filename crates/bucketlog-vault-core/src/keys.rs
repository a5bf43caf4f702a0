//! Key derivation with HKDF-SHA-256.

use std::fmt;

use bucketlog_proof::{BucketId, NetworkId, PublicKey, SigningKey};
use hkdf::Hkdf;
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{BlobCipher, RecoveryPhrase};

/// The index of the bucket that `init` creates. Each import creates the next one.
const FIRST_BUCKET_INDEX: u32 = 0;

/// The keys of one profile.
pub struct Keys {
    entropy: Vec<u8>,
    signing_key: SigningKey,
}

/// The key from which the keys of one bucket's blobs are derived.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataKey(#[serde(with = "hex")] pub(crate) [u8; 32]);

/// What a profile needs to use a bucket: its own, or one that it joined by an [`crate::Invitation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BucketAccess {
    pub owner: PublicKey,
    pub bucket_index: u32,
    pub data_key: DataKey,
}

impl Keys {
    pub fn derive(phrase: &RecoveryPhrase) -> Self {
        let entropy = phrase.to_entropy();
        Self { signing_key: SigningKey::from_seed(&derive_signing_seed(&entropy)), entropy }
    }

    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Returns the access to the first bucket of these keys.
    pub fn derive_owner_access(&self) -> BucketAccess {
        let owner = self.signing_key.public_key();
        let bucket = derive_first_bucket(&owner);
        let data_key = DataKey(derive_key(&self.entropy, &[], &[b"bucketlog/data-key/1", &bucket.0]));
        BucketAccess { owner, bucket_index: FIRST_BUCKET_INDEX, data_key }
    }

    /// Returns the key of `bucket` on `network` until it is shared. No invitation carries it.
    pub(crate) fn derive_owner_key(&self, network: &NetworkId, bucket: &BucketId) -> DataKey {
        DataKey(derive_key(&self.entropy, &[], &[b"bucketlog/owner-key/3", &network.0, &bucket.0]))
    }

    /// Returns a cipher for data that stays on the device. No granted key can derive it.
    pub fn create_local_cipher(&self) -> BlobCipher {
        BlobCipher::from_key(BucketId([0; 32]), DataKey(derive_key(&self.entropy, &[], &[b"bucketlog/local-key/2"])))
    }

    /// Returns the secret seed of [`Self::signing_key`], from which any Ed25519 library derives the same key.
    pub fn derive_signing_seed(&self) -> [u8; 32] {
        derive_signing_seed(&self.entropy)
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

fn derive_signing_seed(entropy: &[u8]) -> [u8; 32] {
    derive_key(entropy, &[], &[b"bucketlog/signing-key/1"])
}

/// Returns 32 bytes of HKDF-SHA-256 output. The parts of `info` are concatenated.
pub(crate) fn derive_key(secret: &[u8], salt: &[u8], info: &[&[u8]]) -> [u8; 32] {
    let mut key = [0; 32];
    Hkdf::<Sha256>::new(Some(salt), secret)
        .expand_multi_info(info, &mut key)
        .expect("32 bytes is a valid HKDF-SHA-256 output length");
    key
}
