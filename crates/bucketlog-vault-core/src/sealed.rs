//! Encrypts a key to the X25519 form of a profile's Ed25519 key.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, PublicKey, SigningKey};
use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest, Sha512};

use crate::derivation::{Seed, derive_key};
use crate::{BlobCipher, DataKey};

/// A key that one recipient can decrypt. It does not authenticate the sender.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SealedKey {
    ephemeral_key: [u8; 32],
    ciphertext: Vec<u8>,
}

/// The recipient's X25519 secret.
pub(crate) struct SealingSecret {
    public_key: PublicKey,
    scalar: [u8; 32],
}

impl SealedKey {
    /// Returns `None` if `recipient` is not a valid Ed25519 public key.
    pub fn seal(key: &DataKey, recipient: &PublicKey) -> Option<Self> {
        Self::seal_with(key, recipient, generate_bytes())
    }

    /// Like [`Self::seal`], but whoever holds `key` can check the result with [`Self::is_valid_for`].
    pub fn seal_verifiably(key: &DataKey, recipient: &PublicKey) -> Option<Self> {
        Self::seal_with(key, recipient, derive_ephemeral_secret(key, recipient))
    }

    /// Returns true if `sealed` is a result of [`Self::seal_verifiably`] for `key` and `recipient`.
    pub fn is_valid_for(sealed: Option<&Self>, key: &DataKey, recipient: &PublicKey) -> bool {
        agree_on_cipher(recipient, derive_ephemeral_secret(key, recipient)).is_none_or(|(ephemeral_key, cipher)| {
            let sealed = sealed.filter(|sealed| sealed.ephemeral_key == ephemeral_key);
            sealed.is_some_and(|sealed| cipher.decrypt_blob(&sealed.ciphertext).is_ok_and(|actual| actual == key.0))
        })
    }

    fn seal_with(key: &DataKey, recipient: &PublicKey, ephemeral_secret: [u8; 32]) -> Option<Self> {
        let (ephemeral_key, cipher) = agree_on_cipher(recipient, ephemeral_secret)?;
        Some(Self { ephemeral_key, ciphertext: cipher.encrypt_blob(&key.0).expect("a key fits in one blob") })
    }
}

impl SealingSecret {
    pub fn from_seed(seed: &Seed) -> Self {
        // RFC 8032: the secret scalar is the clamped first half of SHA-512(seed).
        let expanded_seed = Sha512::digest(seed);
        let scalar = *expanded_seed.first_chunk().expect("SHA-512 yields 64 bytes");
        Self { public_key: SigningKey::from_seed(seed).public_key(), scalar }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn unseal_key(&self, sealed: &SealedKey) -> Option<DataKey> {
        let shared_secret = MontgomeryPoint(sealed.ephemeral_key).mul_clamped(self.scalar);
        let cipher = derive_cipher(&shared_secret, &sealed.ephemeral_key, &self.public_key);
        cipher.decrypt_blob(&sealed.ciphertext).ok()?.try_into().ok().map(DataKey)
    }
}

fn derive_ephemeral_secret(key: &DataKey, recipient: &PublicKey) -> [u8; 32] {
    derive_key(&key.0, &[], &[b"bucketlog/ephemeral-secret/2", &recipient.0])
}

/// Returns the ephemeral public key and the sender's cipher, or `None` if `recipient` is not a valid key.
fn agree_on_cipher(recipient: &PublicKey, ephemeral_secret: [u8; 32]) -> Option<([u8; 32], BlobCipher)> {
    let point = CompressedEdwardsY(recipient.0).decompress().filter(|point| !point.is_small_order())?;
    let ephemeral_key = MontgomeryPoint::mul_base_clamped(ephemeral_secret).0;
    Some((
        ephemeral_key,
        derive_cipher(&point.to_montgomery().mul_clamped(ephemeral_secret), &ephemeral_key, recipient),
    ))
}

fn derive_cipher(shared_secret: &MontgomeryPoint, ephemeral_key: &[u8; 32], recipient: &PublicKey) -> BlobCipher {
    let key = derive_key(&shared_secret.0, &[], &[b"bucketlog/sealing-key/1", ephemeral_key, &recipient.0]);
    BlobCipher::from_key(BucketId([0; 32]), DataKey(key))
}
