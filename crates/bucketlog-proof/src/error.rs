//! Reasons for which verification fails.

use crate::{Digest, ProviderId, PublicKey};

/// Untrusted bytes did not prove what they claim.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("malformed {format}: {reason}")]
    Malformed { format: &'static str, reason: String },
    #[error("invalid signature by key {signer}")]
    InvalidSignature { signer: PublicKey },
    #[error("signer {signer} is not a primary of the bucket")]
    NotPrimary { signer: ProviderId },
    #[error("signer {signer} signed twice; two different primaries are required")]
    DuplicateSigner { signer: ProviderId },
    #[error("ledger record {index} is signed by a single node, as in releases before 0.4, but a majority is required")]
    SingleSigner { index: u64 },
    #[error("index {index} is out of range for size {size}")]
    IndexOutOfRange { index: u64, size: u64 },
    #[error("Merkle path has the wrong length: {actual} hashes")]
    PathLength { actual: usize },
    #[error("root mismatch: expected {expected}, computed {computed}")]
    RootMismatch { expected: Digest, computed: Digest },
    #[error("{field} mismatch: expected {expected}, actual {actual}")]
    FieldMismatch { field: &'static str, expected: String, actual: String },
    #[error("{name} is {actual}, which exceeds the limit of {limit}")]
    LimitExceeded { name: &'static str, actual: u64, limit: u64 },
}

/// Returns [`VerifyError::FieldMismatch`] unless `expected == actual`.
pub fn check_field<T: PartialEq + std::fmt::Debug>(
    field: &'static str,
    expected: T,
    actual: T,
) -> Result<(), VerifyError> {
    if expected == actual {
        return Ok(());
    }
    Err(VerifyError::FieldMismatch { field, expected: format!("{expected:#?}"), actual: format!("{actual:#?}") })
}

/// Returns [`VerifyError::LimitExceeded`] if `actual > limit`.
pub fn check_limit(name: &'static str, actual: usize, limit: usize) -> Result<(), VerifyError> {
    if actual <= limit {
        return Ok(());
    }
    Err(VerifyError::LimitExceeded { name, actual: actual as u64, limit: limit as u64 })
}
