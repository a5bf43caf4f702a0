//! Blob encryption: AES-256-GCM under a key that is used for one blob only.
//!
//! Each blob's key is derived from the data key and a random 256-bit salt. No counter is stored, so devices need no
//! coordination and a profile restored from a backup cannot repeat a nonce.

use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, Digest};

use crate::aead::{TAG_BYTES, open_in_place, seal_in_place};
use crate::derivation::derive_key;
use crate::keys::derive_first_bucket;
use crate::{BucketAccess, DataKey};

/// The largest plaintext of one blob.
pub const MAX_PLAINTEXT_BYTES: usize = 1 << 20;
/// The difference in length between a blob and its plaintext.
pub const ENVELOPE_OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

const VERSION: u8 = 1;
const SALT_BYTES: usize = 32;
const HEADER_BYTES: usize = 1 + SALT_BYTES;

const _: () = assert!(MAX_PLAINTEXT_BYTES + ENVELOPE_OVERHEAD_BYTES <= MAX_BLOB_BYTES);

/// Encrypts and decrypts the blobs of one owner. They decrypt in each of its buckets, so an import copies them as is.
#[derive(Clone, Debug)]
pub struct BlobCipher {
    bucket: BucketId,
    data_key: DataKey,
}

/// What AES-256-GCM needs for one blob. The nonce is zero.
pub struct BlobKey {
    pub key: [u8; 32],
    /// The start of the blob, which is also the associated data.
    pub header: [u8; HEADER_BYTES],
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CipherError {
    #[error("the plaintext exceeds the limit of {MAX_PLAINTEXT_BYTES} bytes for one blob; split it into several blobs")]
    PlaintextTooLarge,
    #[error("the blob has {length} bytes, fewer than the {ENVELOPE_OVERHEAD_BYTES} of an encryption envelope")]
    Truncated { length: usize },
    #[error("the blob's envelope version is {actual}, expected {VERSION}; another program or version wrote it")]
    UnknownVersion { actual: u8 },
    #[error("authentication failed: the blob was not encrypted with this bucket's data key")]
    Authentication,
}

impl BlobCipher {
    pub fn new(access: &BucketAccess) -> Self {
        Self::from_key(derive_first_bucket(&access.owner), access.data_key.clone())
    }

    pub(crate) fn from_key(bucket: BucketId, data_key: DataKey) -> Self {
        Self { bucket, data_key }
    }

    /// Returns `version || salt || ciphertext || tag`.
    pub fn encrypt_blob(&self, plaintext: &[u8]) -> Result<Vec<u8>, CipherError> {
        if plaintext.len() > MAX_PLAINTEXT_BYTES {
            return Err(CipherError::PlaintextTooLarge);
        }
        let mut blob = Vec::new();
        self.generate_blob_key().append_blob(plaintext, &mut blob);
        Ok(blob)
    }

    pub fn decrypt_blob(&self, blob: &[u8]) -> Result<Vec<u8>, CipherError> {
        let (key, body) = self.split_blob(blob)?;
        key.decrypt_body(body)
    }

    /// Returns the key of a new blob. It must encrypt only one plaintext.
    pub fn generate_blob_key(&self) -> BlobKey {
        let mut header = [VERSION; HEADER_BYTES];
        header[1..].copy_from_slice(&generate_bytes::<SALT_BYTES>());
        self.derive_blob_key(header)
    }

    /// Returns the key of `blob`, and its ciphertext with the tag.
    pub fn split_blob<'a>(&self, blob: &'a [u8]) -> Result<(BlobKey, &'a [u8]), CipherError> {
        let parts = blob.split_first_chunk().filter(|_| blob.len() >= ENVELOPE_OVERHEAD_BYTES);
        let (header, body) = parts.ok_or(CipherError::Truncated { length: blob.len() })?;
        if header[0] != VERSION {
            return Err(CipherError::UnknownVersion { actual: header[0] });
        }
        Ok((self.derive_blob_key(*header), body))
    }

    /// Returns a keyed hash that identifies `plaintext` in the profile without revealing it.
    pub fn compute_fingerprint(&self, plaintext: &[u8]) -> Digest {
        let key = derive_key(&self.data_key.0, &[], &[b"bucketlog/fingerprint-key/1"]);
        Digest(blake3::keyed_hash(&key, plaintext).into())
    }

    fn derive_blob_key(&self, header: [u8; HEADER_BYTES]) -> BlobKey {
        BlobKey { key: derive_key(&self.data_key.0, &header[1..], &[b"bucketlog/blob-key/1", &self.bucket.0]), header }
    }
}

impl BlobKey {
    /// Appends the blob of `plaintext`, which has at most [`MAX_PLAINTEXT_BYTES`], to `output`.
    pub fn append_blob(&self, plaintext: &[u8], output: &mut Vec<u8>) {
        output.reserve_exact(plaintext.len() + ENVELOPE_OVERHEAD_BYTES);
        output.extend(self.header);
        let start = output.len();
        output.extend(plaintext);
        let tag = seal_in_place(&self.key, &self.header, &mut output[start..]);
        output.extend(tag);
    }

    /// `body` is the ciphertext with the tag.
    pub fn decrypt_body(&self, body: &[u8]) -> Result<Vec<u8>, CipherError> {
        let mut plaintext = body.to_vec();
        if !open_in_place(&self.key, &self.header, &mut plaintext) {
            return Err(CipherError::Authentication);
        }
        plaintext.truncate(body.len() - TAG_BYTES);
        Ok(plaintext)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cipher(bucket_byte: u8, key_byte: u8) -> BlobCipher {
        BlobCipher::from_key(BucketId([bucket_byte; 32]), DataKey([key_byte; 32]))
    }

    #[test]
    fn plaintext_round_trips_up_to_the_limit() {
        let cipher = create_cipher(1, 1);
        for length in [0, 1, 15, 16, 17, 256 << 10, MAX_PLAINTEXT_BYTES] {
            let plaintext = vec![7; length];
            let blob = cipher.encrypt_blob(&plaintext).unwrap();
            assert_eq!(blob.len(), length + ENVELOPE_OVERHEAD_BYTES);
            assert_eq!(cipher.decrypt_blob(&blob).unwrap(), plaintext);
        }
        assert_eq!(cipher.encrypt_blob(&vec![0; MAX_PLAINTEXT_BYTES + 1]), Err(CipherError::PlaintextTooLarge));
    }

    #[test]
    fn equal_plaintexts_have_different_ciphertexts() {
        let [first, second] = [(); 2].map(|()| create_cipher(1, 1).encrypt_blob(&[0; 32]).unwrap());
        assert_ne!(first[HEADER_BYTES..], second[HEADER_BYTES..]);
    }

    #[test]
    fn altered_or_truncated_blob_is_rejected() {
        let cipher = create_cipher(1, 1);
        let blob = cipher.encrypt_blob(b"note").unwrap();
        for index in 0..blob.len() {
            let mut altered = blob.clone();
            altered[index] ^= 1;
            assert!(cipher.decrypt_blob(&altered).is_err(), "byte {index}");
            assert!(cipher.decrypt_blob(&blob[..index]).is_err(), "length {index}");
        }
    }

    #[test]
    fn blob_is_bound_to_bucket_and_key() {
        let blob = create_cipher(1, 1).encrypt_blob(b"note").unwrap();
        assert_eq!(create_cipher(2, 1).decrypt_blob(&blob), Err(CipherError::Authentication));
        assert_eq!(create_cipher(1, 2).decrypt_blob(&blob), Err(CipherError::Authentication));
    }
}
