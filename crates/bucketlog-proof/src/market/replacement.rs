//! The ledger's part in replacing one of an owner's buckets with another. See `docs/reference/archives.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::BucketId;

/// One step in the replacement of the sender's bucket, which must have no successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Replacement {
    pub bucket: BucketId,
    /// The index from which `bucket` is derived.
    pub bucket_index: u32,
    /// The ledger rejects the step unless this is the bucket's [`ReplacementState::generation`].
    pub generation: u64,
    pub step: ReplacementStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ReplacementStep {
    /// Marks the sender's bucket `target_index` as an unfinished import of the bucket. It may be the bucket itself.
    BeginImport { target_index: u32 },
    /// Makes the bucket the successor of the sender's other bucket `target_index`, until that is committed.
    BeginSwitch { target_index: u32 },
    /// Announces a fence. With `is_enforced`, the primaries confirm no further write, even if the log has no fence.
    Fence { is_enforced: bool },
    /// Makes `target_index` the bucket's successor, and removes the target's. The bucket's own index aborts instead.
    Commit { target_index: u32 },
    /// States that the log's fence is removed.
    Finish,
    /// Sets [`ReplacementState::source_index`] of the unfinished import `target_index` to the bucket's index.
    /// Only logs of rule version 3 need it, in which [`Self::BeginImport`] does not set that.
    ReferToSource { target_index: u32 },
    /// Sets [`ReplacementState::continues_unrecorded_import`], after which the bucket is no unfinished import.
    MarkUnrecordedImport,
    /// Deletes the bucket, which may have a successor. Unlike a plain deletion, it cannot follow a commit to that bucket.
    Delete,
    /// Sets [`ReplacementState::has_outdated_grants`].
    MarkGrants { is_outdated: bool },
}

/// States which of the sender's buckets the imports of earlier releases have replaced. The ledger accepts one per owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LineageRecord {
    /// The current bucket, which must have no successor.
    pub bucket: BucketId,
    /// The index from which `bucket` is derived.
    pub bucket_index: u32,
    /// The ledger rejects the record unless this is the bucket's [`ReplacementState::generation`].
    pub generation: u64,
    /// At most [`Self::MAX_REPLACED_COUNT`] other buckets, which get `bucket` as their successor.
    pub replaced_indexes: Vec<u32>,
    /// True if the owner has chosen `bucket` among several. The ledger then fences it, increments its generation, and sets
    /// [`ReplacementState::has_outdated_grants`].
    pub is_ambiguous: bool,
}

impl LineageRecord {
    pub const MAX_REPLACED_COUNT: usize = 4096;
}

/// What the ledger stores about the replacement of one bucket. A bucket that never took part in one has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplacementState {
    /// Each step but [`ReplacementStep::Finish`] increments it, and so invalidates any concurrent replacement.
    pub generation: u64,
    /// True from [`ReplacementStep::BeginImport`] until the bucket is the target of a commit.
    pub is_unfinished_import: bool,
    /// Set while the bucket may be fenced: the ledger time from which another device may abort the replacement.
    pub fence_expiry_ms: Option<u64>,
    /// The bucket that this unfinished import is to replace.
    pub source_index: Option<u32>,
    /// True if the bucket, or one that it has replaced, counted as an earlier release's import before its first step.
    pub continues_unrecorded_import: bool,
    /// True if an earlier release's import may have revoked the bucket's keys and manager, until they are removed.
    pub has_outdated_grants: bool,
}

impl ReplacementState {
    /// How long other devices wait for the commit after [`ReplacementStep::Fence`].
    pub const FENCE_TIMEOUT_MS: u64 = 25_000;
}
