//! Fixed-length identifiers. Their text and JSON form is lowercase hex.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;

/// A string that is not the hex form of an identifier.
#[derive(Debug, thiserror::Error)]
#[error("invalid {type_name}: expected {digit_count} hex digits: {reason}")]
pub struct ParseIdError {
    type_name: &'static str,
    digit_count: usize,
    reason: hex::FromHexError,
}

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident, $length:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        /// A hasher takes an integer in a few instructions, and a slice in dozens.
        impl Hash for $name {
            #[inline]
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                const { assert!($length % size_of::<u128>() == 0) };
                self.0.as_chunks().0.iter().for_each(|chunk| hasher.write_u128(u128::from_le_bytes(*chunk)));
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        /// Prints the first 12 digits, or all digits with `{:#?}`.
        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                if formatter.alternate() { write!(formatter, "{self}") } else { write!(formatter, "{self:.12}") }
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                hex::FromHex::from_hex(text.trim()).map(Self).map_err(|reason| ParseIdError {
                    type_name: stringify!($name),
                    digit_count: 2 * $length,
                    reason,
                })
            }
        }
    };
}

define_id!(
    /// A SHA-256 or BLAKE3 hash.
    Digest, 32
);
define_id!(
    /// The digest of a network's genesis parameters. Every signature covers it.
    NetworkId, 32
);
define_id!(
    /// Identifies a bucket. See [`BucketId::derive`].
    BucketId, 32
);
define_id!(
    /// An Ed25519 public key.
    PublicKey, 32
);
define_id!(
    /// An Ed25519 signature.
    Signature, 64
);
define_id!(
    /// A value chosen by the writer, which distinguishes two writes of equal bytes.
    WriteId, 16
);

impl WriteId {
    /// The first bytes of the ID of an import's first entry.
    pub const IMPORT_PREFIX: [u8; 4] = *b"impt";
    /// The last bytes of the ID of a later imported entry that the owner wrote. Its time is its sequence number.
    pub const IMPORTED_OWNER_SUFFIX: [u8; 5] = *b"owner";
    /// Like [`Self::IMPORTED_OWNER_SUFFIX`], for an entry that another key wrote.
    pub const IMPORTED_GRANT_SUFFIX: [u8; 5] = *b"grant";

    /// Returns the only sequence number at which an import may save the entry, or `None` if the ID is no import's.
    pub fn get_imported_sequence(&self) -> Option<u64> {
        // The zeros are the high bytes of an entry count.
        if self.0.starts_with(&Self::IMPORT_PREFIX) && self.0.ends_with(&[0; 2]) {
            return Some(0);
        }
        let suffixes = [Self::IMPORTED_OWNER_SUFFIX, Self::IMPORTED_GRANT_SUFFIX];
        // No clock's time is this low.
        Some(self.get_time_us()).filter(|time_us| {
            time_us >> 40 == 0 && suffixes.map(|suffix| Self::from_time(*time_us, suffix)).contains(self)
        })
    }

    /// Returns an ID that starts with `time_us` as 11 big-endian bytes. Any ID is valid, but primaries find no duplicate
    /// of an ID whose time is above all others in the log without searching their index.
    pub fn from_time(time_us: u64, random_bytes: [u8; 5]) -> Self {
        let mut bytes = (u128::from(time_us) << 40).to_be_bytes();
        bytes[11..].copy_from_slice(&random_bytes);
        Self(bytes)
    }

    /// Returns the Unix time in the ID, or 0 if that is after the year 2112, as in all but one in 2^36 random IDs.
    pub fn get_time_us(&self) -> u64 {
        let time_us = u128::from_be_bytes(self.0) >> 40;
        if time_us >> 52 == 0 { time_us as u64 } else { 0 }
    }
}

/// A provider is identified by its public key.
pub type ProviderId = PublicKey;

impl BucketId {
    /// Returns the ID of `owner`'s bucket number `bucket_index`, so the owner's key is enough to find it.
    pub fn derive(owner: &PublicKey, bucket_index: u32) -> Self {
        Self(hash_tagged("bucketlog/bucket/1", &(owner, bucket_index)).0)
    }
}
