//! Encrypts a key to the X25519 form of a profile's Ed25519 key.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, PublicKey};
use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest, Sha512};

use crate::keys::derive_key;
use crate::{BlobCipher, DataKey, Keys};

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
        let point = CompressedEdwardsY(recipient.0).decompress().filter(|point| !point.is_small_order())?;
        let ephemeral_secret = generate_bytes();
        let ephemeral_key = MontgomeryPoint::mul_base_clamped(ephemeral_secret).0;
        let cipher = derive_cipher(&point.to_montgomery().mul_clamped(ephemeral_secret), &ephemeral_key, recipient);
        Some(Self { ephemeral_key, ciphertext: cipher.encrypt_blob(&key.0).expect("a key fits in one blob") })
    }
}

impl SealingSecret {
    pub fn new(keys: &Keys) -> Self {
        // RFC 8032: the secret scalar is the clamped first half of SHA-512(seed).
        let expanded_seed = Sha512::digest(keys.derive_signing_seed());
        let scalar = *expanded_seed.first_chunk().expect("SHA-512 yields 64 bytes");
        Self { public_key: keys.signing_key().public_key(), scalar }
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

fn derive_cipher(shared_secret: &MontgomeryPoint, ephemeral_key: &[u8; 32], recipient: &PublicKey) -> BlobCipher {
    let key = derive_key(&shared_secret.0, &[], &[b"bucketlog/sealing-key/1", ephemeral_key, &recipient.0]);
    BlobCipher::from_key(BucketId([0; 32]), DataKey(key))
}
