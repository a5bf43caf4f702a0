//! The ledger's history: a Merkle log of records, each provable from the genesis file.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::dispute::DisputeRecord;
use crate::encoding::hash_encoded_leaf;
use crate::market::AgreementRecord;
use crate::verdict::Verdict;
use crate::{
    BatchPosition, BucketId, Checkpoint, Digest, MigrationRecord, ProviderId, PublicKey, RoundValue, VerifyError,
};

/// The three providers that hold a bucket during one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Primaries(pub [ProviderId; 3]);

impl Primaries {
    pub fn get_index(&self, provider: &ProviderId) -> Result<usize, VerifyError> {
        self.0.iter().position(|primary| primary == provider).ok_or(VerifyError::NotPrimary { signer: *provider })
    }

    /// Checks that `signers` are two different primaries.
    pub fn check_majority(&self, signers: [&ProviderId; 2]) -> Result<(), VerifyError> {
        if self.get_index(signers[0])? == self.get_index(signers[1])? {
            return Err(VerifyError::DuplicateSigner { signer: *signers[0] });
        }
        Ok(())
    }
}

/// A bucket's owner and primaries during one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BucketRecord {
    pub bucket: BucketId,
    pub owner: PublicKey,
    pub epoch: u32,
    pub primaries: Primaries,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProviderStatus {
    Active,
    /// The provider has stopped posting anchors. Leader ranking skips it.
    Offline,
    /// The provider serves its buckets until they have moved, and accepts no others.
    Exiting,
    /// A penalty under version 1 of the rules: for a time, the provider does not lead and gets no new bucket.
    Suspended,
    /// A verdict removed the provider for good. It serves its buckets until they are repaired, and never leads.
    Evicted,
    /// Leader ranking skips the provider for speed. That is no penalty, and implies no fault of its own.
    Deprioritized,
    /// The provider runs, and reports that no peer can connect to its address. It does not lead and gets no new bucket.
    Unreachable,
    /// The provider holds no bucket, and has been offline for the ledger's `departure_delay`. Lists omit it, and its peers
    /// forget it. It returns with its next heartbeat.
    Departed,
}

impl ProviderStatus {
    pub fn accepts_buckets(self) -> bool {
        matches!(self, Self::Active | Self::Deprioritized)
    }

    /// Returns true if the provider takes its turns as a leader.
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Active | Self::Exiting)
    }
}

impl fmt::Display for ProviderStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// A provider's registration. A new record is appended whenever a field changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderRecord {
    pub provider: ProviderId,
    pub operator: PublicKey,
    /// `host:port`.
    pub address: String,
    /// Starts at 1. The ledger refuses votes and yields of earlier incarnations.
    pub incarnation: u32,
    pub status: ProviderStatus,
}

/// Commits to the checkpoints that a provider completed since its previous anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorRecord {
    pub provider: ProviderId,
    pub position: BatchPosition,
    pub checkpoint_count: u32,
    /// The root over leaves `hash_leaf(SignedCheckpoint::digest())`.
    pub root: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Provider(ProviderRecord),
    Bucket(BucketRecord),
    Decision(RoundValue),
    Anchor(AnchorRecord),
    /// A checkpoint that was posted individually, after the ledger verified its co-signatures.
    Checkpoint(Checkpoint),
    Agreement(AgreementRecord),
    Verdict(Box<Verdict>),
    Dispute(DisputeRecord),
    Migration(MigrationRecord),
    Audit(crate::audit::AuditRecord),
    Devices(crate::devices::DeviceRecord),
    Revocation(Box<crate::devices::RevocationRecord>),
}

impl Record {
    const VERSION: u8 = 1;

    /// Returns the hash of the record's leaf in the ledger's history.
    pub fn hash_leaf(&self, time_ms: u64) -> Digest {
        hash_encoded_leaf(&(Self::VERSION, time_ms, self))
    }
}
