//! Disputes of receipts that were not checkpointed in time, and the answers to them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::equivocation::Equivocation;
use crate::error::check_field;
use crate::mmr::hash_leaf;
use crate::{
    Canonical, Credits, Digest, Entry, EntryHeader, EntryKind, EntryProof, InclusionPath, NetworkId, Policy, Primaries,
    Proposal, ProviderId, PublicKey, Receipt, SignatureVerifier, SignedCheckpoint, VerifyError,
};

/// How long after its time a receipt can be disputed.
pub const DISPUTE_WINDOW_MS: u64 = 24 * 3600 * 1000;
/// The ledger uptime that primaries have to answer a dispute.
pub const ANSWER_TIMEOUT_MS: u64 = 10_000;
/// The most disputes, answers or testimonies in one transaction.
pub const MAX_DISPUTES_PER_TRANSACTION: usize = 256;
/// What the ledger holds while a dispute is open.
pub const DISPUTE_DEPOSIT: Credits = Credits::from_millis(10);
/// What a dispute costs that the ledger refuses, or that is opened before the entry's timely anchor.
pub const DISPUTE_FEE: Credits = Credits::from_millis(1);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DisputeOperation {
    /// Opens disputes, with a deposit from the sender for each.
    Open(Vec<Dispute>),
    Answer(Vec<DisputeAnswer>),
    ReportEquivocation(Box<Equivocation>),
    Testify(Vec<NonInclusionStatement>),
}

/// A primary's statement, after a receipt's deadline, that its log lacks the disputed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NonInclusionStatement {
    pub case: Digest,
    /// True if the sender was also ready to vote and had no unfinished round, so the entry was never offered to it.
    pub is_withheld: bool,
}

/// The claim that `receipt` for `entry` was not honored in time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dispute {
    pub entry: EntryHeader,
    pub receipt: Receipt,
}

/// What a dispute is about: one entry of one proposal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DisputedEntry {
    pub proposal: Proposal,
    pub entry: EntryHeader,
}

impl Dispute {
    pub fn to_disputed_entry(&self) -> DisputedEntry {
        DisputedEntry { proposal: self.receipt.proposal, entry: self.entry.clone() }
    }
}

impl DisputedEntry {
    /// Returns the ID of the ledger's case.
    pub fn id(&self) -> Digest {
        hash_tagged("bucketlog/dispute/1", &(self.proposal.digest(), self.entry.id()))
    }
}

/// A dispute's state, unless it ends in a [`crate::verdict::Verdict`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum DisputeRecord {
    Opened(Box<DisputedEntry>),
    Dismissed { case: Digest, reason: DismissalReason },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DismissalReason {
    /// The entry is in the log.
    Saved,
    /// The owner or the writer made the entry invalid before it was saved.
    Invalid,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DisputeAnswer {
    pub promise: DisputedEntry,
    pub checkpoint: SignedCheckpoint,
    pub defense: Defense,
}

/// What an answer's checkpoint shows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Defense {
    /// The checkpoint contains the entry. `anchor` is its path in an anchor of the transaction's sender.
    Saved { proof: EntryProof, anchor: Option<InclusionPath> },
    /// The checkpoint is of the promised round or a later one, and ends with a policy that excludes the entry's writer
    /// or outdates the entry. Or `policy` is a collapse entry in it, whose horizon covers the entry.
    Revoked { policy: Entry, proof: EntryProof },
    /// The checkpoint is of the promised round or a later one, and the bucket's limits left no room for the entry.
    OverLimit,
    /// The checkpoint contains the [withdrawal](crate::withdrawal) of the entry.
    Withdrawn { proof: EntryProof },
}

/// What a valid [`DisputeAnswer`] proves, provided that its checkpoint's signers are primaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    /// The entry is saved. An anchor with `anchor_root`, if the ledger has one, shows when.
    Saved {
        anchor_root: Option<Digest>,
    },
    Revoked,
    /// With the entry, the bucket would have had these totals. The ledger compares them with its limits.
    Usage {
        live_byte_count: u64,
        byte_count: u64,
    },
    /// The same for an entry of any kind. It has replaced `Usage`, which only commands of version 1 contain.
    EntryUsage {
        kind: EntryKind,
        size: u64,
        live_byte_count: u64,
        byte_count: u64,
    },
    /// The policy does not grant the entry to its writer. The ledger checks that this is not the owner or its device.
    NotGranted,
    /// The same, and the policy's list of devices, which has this version, lacks the writer. Primaries take that for
    /// a revocation, so it also excludes a device that the ledger had enrolled by that version.
    NotListed {
        device_version: u32,
    },
}

impl DisputeAnswer {
    pub fn list_signers(&self) -> [ProviderId; 2] {
        self.checkpoint.signatures.each_ref().map(|signature| signature.signer)
    }

    /// Checks the proofs and signatures. The caller checks that the signers are primaries of the checkpoint's epoch.
    pub fn verify(&self, network: &NetworkId, verifier: &impl SignatureVerifier) -> Result<Finding, VerifyError> {
        let DisputedEntry { proposal, entry } = &self.promise;
        let [first, second] = self.list_signers();
        let signers = Primaries([first, second, second]);
        let verified = self.checkpoint.clone().verify(network, &entry.bucket, &signers, verifier)?;
        let checkpoint = verified.checkpoint();
        if !matches!(self.defense, Defense::Saved { .. } | Defense::Withdrawn { .. }) {
            check_field("lowest round", proposal.round, checkpoint.round.min(proposal.round))?;
        }
        match &self.defense {
            Defense::Saved { proof, anchor } => {
                proof.verify(entry, &verified)?;
                let leaf = hash_leaf(&self.checkpoint.digest().0);
                Ok(Finding::Saved { anchor_root: anchor.as_ref().map(|path| path.compute_root(leaf)).transpose()? })
            }
            Defense::Revoked { policy, proof } => {
                proof.verify(&policy.header, &verified)?;
                // A policy is the last entry of its round, so this shows that it was in force at the checkpoint.
                // A horizon never recedes.
                if policy.header.kind != EntryKind::Collapse {
                    check_field("sequence of the policy", checkpoint.size - 1, proof.sequence)?;
                }
                policy.verify_blob()?;
                if is_revoked_by(entry, true, policy) {
                    return Ok(Finding::Revoked);
                }
                check_field("is_revoked", true, is_revoked_by(entry, false, policy))?;
                let device_version = find_omitting_version(&entry.writer, policy);
                Ok(device_version.map_or(Finding::NotGranted, |device_version| Finding::NotListed { device_version }))
            }
            Defense::Withdrawn { proof } => {
                let reason = "only a blob can be withdrawn";
                let withdrawal = entry.to_withdrawal();
                let withdrawal =
                    withdrawal.ok_or_else(|| VerifyError::Malformed { format: "defense", reason: reason.into() })?;
                proof.verify(&withdrawal, &verified).map(|()| Finding::Revoked)
            }
            Defense::OverLimit => {
                let add_entry = |count: u64| count.saturating_add(entry.blob_length.into());
                Ok(Finding::EntryUsage {
                    kind: entry.kind,
                    size: checkpoint.size.saturating_add(1),
                    live_byte_count: add_entry(checkpoint.live_byte_count),
                    byte_count: add_entry(checkpoint.byte_count),
                })
            }
        }
    }
}

/// Returns true if `policy` is a policy entry of a log under which the writer of `entry` may not append it, or
/// a collapse entry after which `entry` has expired. `is_owner` states whether that writer is the owner or its device.
pub fn is_revoked_by(entry: &EntryHeader, is_owner: bool, policy: &Entry) -> bool {
    if let Some(horizon) = crate::Horizon::from_header(&policy.header) {
        return horizon.covers(entry);
    }
    // Nobody can sign for a key of zeros.
    let owner = if is_owner { &entry.writer } else { &PublicKey([0; 32]) };
    let is_excluded = |policy: Policy| {
        // Only the blob shows whether a member's policy entry is valid, and any other change outdates that entry.
        let is_member_policy = entry.kind == EntryKind::Policy && policy.find_member(&entry.writer).is_some();
        !policy.may_append(owner, entry) && !is_member_policy
    };
    // A policy without a version outdates none, but can invalidate one whose validity depends on its predecessor.
    let version = Some(policy.header.get_policy_version()).filter(|version| *version > 0).unwrap_or(u64::MAX);
    let is_outdated = *entry != policy.header && entry.is_outdated_policy(version);
    policy.header.kind == EntryKind::Policy && (is_outdated || Policy::from_blob(&policy.blob).is_ok_and(is_excluded))
}

/// Returns the version of the list of devices in the policy entry `policy`, if that list lacks `writer`.
pub fn find_omitting_version(writer: &PublicKey, policy: &Entry) -> Option<u32> {
    let policy = Policy::from_blob(&policy.blob).ok()?;
    policy.get_active_devices().filter(|devices| !devices.keys.contains(writer)).map(|devices| devices.version)
}
