//! Signed requests to change the ledger. Each operation is idempotent, so a retry or replay has no effect.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::dispute::DisputeOperation;
use crate::encoding::hash_tagged;
use crate::market::MarketOperation;
use crate::{
    AnchorRecord, BucketId, Canonical, Digest, MigrationOperation, NetworkId, Primaries, ProviderId, PublicKey,
    RoundValue, Signature, SignedCheckpoint, SignedDigest, SigningKey, Support,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Registers the sender as a provider, or changes its address or incarnation.
    RegisterProvider(Registration),
    /// Creates buckets, with the sender as their payer.
    CreateBuckets(Vec<BucketRequest>),
    /// Asks the ledger to decide rounds. The sender is a primary of each bucket.
    SubmitRounds(Vec<Submission>),
    /// Posts the sender's anchor. An anchor of no checkpoints is only a heartbeat and appends no record.
    PostAnchor(AnchorRecord),
    PostCheckpoint(Box<SignedCheckpoint>),
    Market(MarketOperation),
    Dispute(DisputeOperation),
    Migration(MigrationOperation),
    Audit(crate::audit::AuditOperation),
    Management(crate::market::ManagementOperation),
    Recovery(crate::recovery::RecoveryOperation),
    /// Like [`Self::CreateBuckets`], but rejects each new bucket that would cost more than the given credits per month.
    CreateBucketsWithLimit(Vec<BucketRequest>, crate::Credits),
    /// Sets or clears the sender's status `Unreachable`, if its latest record has this history index.
    ReportReachability {
        is_reachable: bool,
        previous_record_index: u64,
    },
    Devices(crate::devices::DeviceOperation),
}

impl Canonical for Operation {
    const DOMAIN: &'static str = "bucketlog/transaction/1";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    pub sender: PublicKey,
    pub operation: Operation,
    pub signature: Signature,
}

impl Transaction {
    pub fn sign(operation: Operation, sender: &SigningKey, network: &NetworkId) -> Self {
        let signature = sender.sign_digest(&operation.signing_digest(network));
        Self { sender: sender.public_key(), operation, signature }
    }

    pub fn to_signed_digest(&self, network: &NetworkId) -> SignedDigest {
        SignedDigest { signer: self.sender, digest: self.operation.signing_digest(network), signature: self.signature }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    pub operator: OperatorCertificate,
    pub address: String,
    /// The current incarnation, or the next one. The first is 1.
    pub incarnation: u32,
    /// The history index of the provider's latest record, which prevents replay. `None` for a new provider.
    pub previous_record_index: Option<u64>,
}

/// An operator's statement that it runs a provider. The provider never needs the operator's secret key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorCertificate {
    pub key: PublicKey,
    pub signature: Signature,
}

impl OperatorCertificate {
    pub fn sign(operator: &SigningKey, network: &NetworkId, provider: &ProviderId) -> Self {
        Self { key: operator.public_key(), signature: operator.sign_digest(&hash_certificate(network, provider)) }
    }

    pub fn to_signed_digest(&self, network: &NetworkId, provider: &ProviderId) -> SignedDigest {
        SignedDigest { signer: self.key, digest: hash_certificate(network, provider), signature: self.signature }
    }
}

fn hash_certificate(network: &NetworkId, provider: &ProviderId) -> Digest {
    hash_tagged("bucketlog/operator-certificate/1", &(network, provider))
}

/// An owner's consent to the creation of its bucket on `primaries`. Any payer can submit it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketRequest {
    /// The signer: the owner, or one of its devices.
    pub owner: PublicKey,
    pub bucket_index: u32,
    pub primaries: Primaries,
    pub signature: Signature,
}

impl BucketRequest {
    pub fn sign(owner: &SigningKey, network: &NetworkId, bucket_index: u32, primaries: Primaries) -> Self {
        let signature = owner.sign_digest(&hash_bucket_request(network, bucket_index, &primaries));
        Self { owner: owner.public_key(), bucket_index, primaries, signature }
    }

    /// Returns the bucket's ID, unless a device has signed the request.
    pub fn bucket(&self) -> BucketId {
        BucketId::derive(&self.owner, self.bucket_index)
    }

    pub fn to_signed_digest(&self, network: &NetworkId) -> SignedDigest {
        let digest = hash_bucket_request(network, self.bucket_index, &self.primaries);
        SignedDigest { signer: self.owner, digest, signature: self.signature }
    }
}

fn hash_bucket_request(network: &NetworkId, bucket_index: u32, primaries: &Primaries) -> Digest {
    hash_tagged("bucketlog/bucket-request/1", &(network, bucket_index, primaries))
}

/// A value with the support of two primaries.
///
/// The ledger decides it if the signers are different primaries of the bucket's active epoch, both signed in
/// their current incarnations, and the round is above the bucket's latest decision.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub value: RoundValue,
    pub supports: [Support; 2],
}
