//! The canonical encoding (Borsh) and domain-separated hashing.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};

use crate::{Digest, NetworkId, VerifyError};

/// A format that is hashed or signed.
pub trait Canonical: BorshSerialize {
    /// The domain tag, which ends with the format's version.
    const DOMAIN: &'static str;

    /// Returns `SHA-256(DOMAIN || 0x00 || encoding)`.
    fn digest(&self) -> Digest {
        hash_tagged(Self::DOMAIN, self)
    }

    /// Returns `SHA-256(DOMAIN || 0x00 || network || encoding)`, the message that a signature covers.
    fn signing_digest(&self, network: &NetworkId) -> Digest {
        hash_tagged(Self::DOMAIN, &(network, self))
    }
}

/// Returns the canonical encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, VerifyError> {
    borsh::from_slice(bytes)
        .map_err(|error| VerifyError::Malformed { format: std::any::type_name::<T>(), reason: error.to_string() })
}

/// Returns `SHA-256(domain || 0x00 || encoding of value)`.
pub fn hash_tagged(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    finish_hash(Sha256::new_with_prefix(domain).chain_update([0]), value)
}

/// Returns `hash_leaf(&encode(value))` without allocating.
pub(crate) fn hash_encoded_leaf(value: &impl BorshSerialize) -> Digest {
    finish_hash(Sha256::new_with_prefix([0]), value)
}

fn finish_hash(hasher: Sha256, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    let mut writer = HashWriter(hasher);
    value.serialize(&mut writer).expect("writing to a hasher cannot fail");
    Digest(writer.0.finalize().into())
}

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
