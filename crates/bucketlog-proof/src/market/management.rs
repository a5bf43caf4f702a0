//! An owner's delegation of its bucket to a manager, and the deletion of a bucket. See `docs/company-guide.md`.

use std::collections::BTreeSet;
use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::encoding::hash_tagged;
use crate::error::check_limit;
use crate::{
    BucketId, BucketRequest, Digest, NetworkId, Primaries, PublicKey, Signature, SignedDigest, SigningKey, VerifyError,
    decode, encode,
};

/// The most operators that a delegation lists.
pub const MAX_DELEGATED_OPERATORS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ManagementOperation {
    /// Gives the bucket of each request `delegation`. `None` revokes the current one. Anyone may submit it.
    Delegate { delegation: Option<Delegation>, requests: Vec<DelegationRequest> },
    /// Ends the sender's own bucket for good. Its primaries delete it.
    DeleteBucket(BucketId),
}

/// Lets `manager` move and renew a bucket. It gives no access to the bucket's entries.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Delegation {
    pub manager: PublicKey,
    /// The operators to whose providers the manager may move the bucket. `None` allows all, also future ones.
    #[borsh(deserialize_with = "read_operators")]
    pub operators: Option<BTreeSet<PublicKey>>,
}

/// Borsh accepts a set in any order, which would give one delegation several encodings.
fn read_operators(reader: &mut impl io::Read) -> io::Result<Option<BTreeSet<PublicKey>>> {
    let operators = Option::<Vec<PublicKey>>::deserialize_reader(reader)?;
    if operators.as_ref().is_some_and(|operators| !operators.is_sorted_by(|left, right| left < right)) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a delegation's operators must be in ascending order"));
    }
    Ok(operators.map(BTreeSet::from_iter))
}

impl Delegation {
    pub fn allows_operator(&self, operator: &PublicKey) -> bool {
        self.operators.as_ref().is_none_or(|operators| operators.contains(operator))
    }

    pub fn check_limits(&self) -> Result<(), VerifyError> {
        check_limit("operator count", self.operators.as_ref().map_or(0, BTreeSet::len), MAX_DELEGATED_OPERATORS)
    }

    pub fn digest(&self) -> Digest {
        hash_tagged("bucketlog/delegation/1", self)
    }
}

/// States that an owner or its device has signed a delegation other than a copy of the vault's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Appointment {
    pub signer: PublicKey,
    /// `None` for a device that may have appointed any manager before the ledger recorded that.
    pub manager: Option<PublicKey>,
}

/// An owner's consent to one [`Delegation`] of its bucket, or to a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DelegationRequest {
    pub owner: PublicKey,
    pub bucket: BucketId,
    /// It must exceed the version of the bucket's previous request, which prevents replay.
    pub version: u32,
    pub signature: Signature,
}

impl DelegationRequest {
    /// The version of a request that is signed before its bucket exists.
    pub const FIRST_VERSION: u32 = 1;

    pub fn sign(
        owner: &SigningKey,
        network: &NetworkId,
        bucket: BucketId,
        version: u32,
        delegation: Option<&Delegation>,
    ) -> Self {
        let signature = owner.sign_digest(&hash_request(network, &bucket, version, delegation.map(Delegation::digest)));
        Self { owner: owner.public_key(), bucket, version, signature }
    }

    /// `delegation` is the [`Delegation::digest`].
    pub fn to_signed_digest(&self, network: &NetworkId, delegation: Option<Digest>) -> SignedDigest {
        let digest = hash_request(network, &self.bucket, self.version, delegation);
        SignedDigest { signer: self.owner, digest, signature: self.signature }
    }
}

/// What a user sends to the account that will pay for its bucket. Its text form is one line of hex.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignUpRequest {
    pub creation: BucketRequest,
    pub delegation: Option<(Delegation, DelegationRequest)>,
    /// The quota that the user asks for, such as the size of an archive to import. It may be 0.
    pub quota_bytes: u64,
}

impl SignUpRequest {
    pub fn sign(
        owner: &SigningKey,
        network: &NetworkId,
        bucket_index: u32,
        primaries: Primaries,
        delegation: Option<Delegation>,
    ) -> Self {
        let (creation, version) =
            (BucketRequest::sign(owner, network, bucket_index, primaries), DelegationRequest::FIRST_VERSION);
        let add_consent = |delegation| {
            let bucket = BucketId::derive(&owner.account_key(), bucket_index);
            let consent = DelegationRequest::sign(owner, network, bucket, version, Some(&delegation));
            (delegation, consent)
        };
        Self { delegation: delegation.map(add_consent), creation, quota_bytes: 0 }
    }
}

/// A request with nothing but `creation` has the encoding of that field alone.
impl fmt::Display for SignUpRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_plain = self.delegation.is_none() && self.quota_bytes == 0;
        formatter.write_str(&hex::encode(if is_plain { encode(&self.creation) } else { encode(self) }))
    }
}

impl FromStr for SignUpRequest {
    type Err = VerifyError;

    fn from_str(text: &str) -> Result<Self, VerifyError> {
        let bytes = hex::decode(text.trim())
            .map_err(|error| VerifyError::Malformed { format: "sign-up request", reason: error.to_string() })?;
        decode(&bytes).map(|creation| Self { creation, delegation: None, quota_bytes: 0 }).or_else(|_| decode(&bytes))
    }
}

fn hash_request(network: &NetworkId, bucket: &BucketId, version: u32, delegation: Option<Digest>) -> Digest {
    hash_tagged("bucketlog/delegation-request/1", &(network, bucket, version, delegation))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_decode_only_in_ascending_order() {
        let decode_operators = |bytes: [u8; 2]| {
            let operators = Vec::from(bytes.map(|byte| PublicKey([byte; 32])));
            crate::decode::<Delegation>(&crate::encode(&(PublicKey([0; 32]), Some(operators))))
        };
        assert_eq!(decode_operators([1, 2]).unwrap().operators.unwrap().len(), 2);
        assert!(decode_operators([2, 1]).is_err());
        assert!(decode_operators([1, 1]).is_err());
    }
}
