//! Read grants. Each is bound to its recipient, so a provider cannot replay one at the bucket's other primaries.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash_tagged;
use crate::{BucketId, NetworkId, ProviderId, PublicKey, Signature, SignedDigest, SigningKey};

const SESSION_DOMAIN: &str = "bucketlog/read-grant/1";
const PROVIDER_DOMAIN: &str = "bucketlog/read-grant/2";

/// A reader's permission to read a bucket. It has effect only while the bucket's policy lets `reader` read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadGrant {
    pub reader: PublicKey,
    pub signature: Signature,
}

impl ReadGrant {
    /// Signs a grant that only `provider` accepts, on connections without a client certificate. Send it to nobody else.
    pub fn sign_for_provider(
        reader: &SigningKey,
        network: &NetworkId,
        bucket: &BucketId,
        provider: &ProviderId,
    ) -> Self {
        let signature = reader.sign_digest(&hash_tagged(PROVIDER_DOMAIN, &(network, bucket, provider)));
        Self { reader: reader.public_key(), signature }
    }

    /// Signs a grant that is valid only on connections whose client certificate proves `session_key`.
    pub fn sign(reader: &SigningKey, network: &NetworkId, bucket: &BucketId, session_key: &PublicKey) -> Self {
        let signature = reader.sign_digest(&hash_tagged(SESSION_DOMAIN, &(network, bucket, session_key)));
        Self { reader: reader.public_key(), signature }
    }

    /// Returns the signature check of a grant from [`Self::sign_for_provider`].
    pub fn to_provider_digest(&self, network: &NetworkId, bucket: &BucketId, provider: &ProviderId) -> SignedDigest {
        let digest = hash_tagged(PROVIDER_DOMAIN, &(network, bucket, provider));
        SignedDigest { signer: self.reader, digest, signature: self.signature }
    }

    /// Returns the signature check of a grant from [`Self::sign`].
    pub fn to_signed_digest(&self, network: &NetworkId, bucket: &BucketId, session_key: &PublicKey) -> SignedDigest {
        let digest = hash_tagged(SESSION_DOMAIN, &(network, bucket, session_key));
        SignedDigest { signer: self.reader, digest, signature: self.signature }
    }
}
