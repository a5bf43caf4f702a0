//! What the protocol requires of a provider's disk.
//!
//! All writes of a provider, from every shard, form one ordered journal. A crash loses only a suffix of it, and
//! never a record at or below a sequence number that was reported durable. Reads see every completed write,
//! durable or not.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::DeviceKeys;
use bucketlog_proof::market::Limits;
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, CollapsedRun, Digest, Entry, EntryHeader, Horizon, LogPosition, NodeId, Policy,
    ProviderId, PublicKey, RunBounds, SignedCheckpoint, SignedEntry,
};

use crate::Pending;

/// Increases with each journal record. Values need not be consecutive.
pub type JournalSequence = u64;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The stored copy of one entry fails its checksum. A peer's copy can repair it.
    #[error("entry {sequence} of bucket {bucket} is damaged")]
    DamagedEntry { bucket: BucketId, sequence: u64 },
    /// Any other stored data fails its checksum or is missing.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    #[error("storage I/O failed: {0}")]
    Io(#[from] std::io::Error),
}

/// The part of a bucket's state that rarely changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BucketInfo {
    /// The latest epoch in which this provider is, was or will be a primary.
    pub record: BucketRecord,
    pub role: Role,
    /// The highest epoch of any migration that this provider has seen opened.
    pub latest_epoch: u32,
    /// The policy in force at the end of the log.
    pub policy: Policy,
    /// The [`EntryHeader::get_policy_version`] of the entry that set `policy`.
    pub policy_version: u64,
    /// The horizon at the end of the log. The encoding of version 1 lacks it, so storage keeps it separately.
    #[borsh(skip)]
    pub horizon: Horizon,
    /// The owner's devices in the ledger's latest record of them. The encoding of version 1 lacks it too.
    #[borsh(skip)]
    pub devices: Option<Box<DeviceKeys>>,
    /// The paid limits in the ledger's latest agreement record. There are none before the first.
    pub limits: Option<Limits>,
    /// The provider's latest incarnation that has accounted for its votes in this bucket.
    /// The bucket needs recovery while this is below the current incarnation. It is `u32::MAX` unless the role is active.
    pub incarnation: u32,
}

impl BucketInfo {
    /// Returns the state of a bucket that was created on this provider, in `incarnation`.
    pub fn new(record: BucketRecord, incarnation: u32) -> Self {
        Self {
            record,
            role: Role::INITIAL,
            latest_epoch: record.epoch,
            policy: Policy::default(),
            policy_version: 0,
            horizon: Horizon::default(),
            devices: None,
            limits: None,
            incarnation,
        }
    }

    /// Returns true if `key` is the owner or one of its current devices.
    pub fn has_owner_access(&self, key: &PublicKey) -> bool {
        *key == self.record.owner || self.devices.as_ref().is_some_and(|devices| devices.is_current(&self.policy, key))
    }

    /// Like [`Self::has_owner_access`], but also true for a device whose revocation is not in the log yet.
    pub fn is_owner_writer(&self, key: &PublicKey) -> bool {
        *key == self.record.owner
            || self.devices.as_ref().is_some_and(|devices| devices.is_valid_writer(&self.policy, key))
    }

    /// Returns true if `key` may be a device that the ledger has enrolled after its record in [`Self::devices`].
    pub fn may_be_unknown_device(&self, key: &PublicKey) -> bool {
        self.devices.as_ref().is_none_or(|devices| !devices.keys.contains(key)) && !self.is_revoked_device(key)
    }

    /// Returns true if `key` is among the devices that the ledger has revoked last.
    pub fn is_revoked_device(&self, key: &PublicKey) -> bool {
        self.devices.as_ref().is_some_and(|devices| devices.revoked_keys.iter().any(|(revoked, _)| revoked == key))
    }

    /// Returns true if `key` may read as a granted key, or as the current group key of a member.
    pub fn has_read_grant(&self, key: &PublicKey) -> bool {
        self.policy.may_read(&self.record.owner, key) && !self.is_outdated_member_key(key)
            || self.devices.as_ref().is_some_and(|devices| devices.is_member_key(&self.policy, key))
    }

    /// See [`DeviceKeys::is_outdated_member_key`].
    pub fn is_outdated_member_key(&self, key: &PublicKey) -> bool {
        self.devices.as_ref().is_some_and(|devices| devices.is_outdated_member_key(&self.policy, key))
    }

    /// Returns true if the policy lets the header's writer append it, other than as a change of its delegate.
    pub fn may_append(&self, header: &EntryHeader) -> bool {
        let owner = if self.is_owner_writer(&header.writer) { &header.writer } else { &self.record.owner };
        self.policy.may_append(owner, header)
    }

    /// Gives the provider `role` in `record`. Its incarnations before `incarnation` cannot have voted in that epoch.
    pub(crate) fn set_role(&mut self, record: BucketRecord, role: Role, incarnation: u32) {
        self.incarnation = if matches!(role, Role::Active { .. }) { incarnation } else { u32::MAX };
        (self.record, self.role) = (record, role);
    }

    /// Returns the target of the open migration.
    pub fn get_successor(&self) -> Option<&BucketRecord> {
        match &self.role {
            Role::Active { successor, .. } => successor.as_ref(),
            Role::Joining { .. } => Some(&self.record),
            Role::Retired => None,
        }
    }

    /// Returns true if `provider` is a primary of `record` or of the open migration's target.
    pub fn is_member(&self, provider: &ProviderId) -> bool {
        [Some(&self.record), self.get_successor()]
            .into_iter()
            .flatten()
            .any(|record| record.primaries.0.contains(provider))
    }
}

/// The provider's relation to [`BucketInfo::record`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// The epoch is active.
    Active {
        /// The target of the open migration.
        successor: Option<BucketRecord>,
        /// True once any migration has been opened in this epoch.
        may_seal: bool,
        /// True once the ledger has recorded that this provider holds the log.
        is_confirmed: bool,
    },
    /// The epoch is the target of an open migration, and the provider is not a primary of `source`.
    Joining { source: BucketRecord },
    /// The epoch has ended or was aborted. The log is empty once the ledger has released the provider.
    Retired,
}

impl Role {
    /// The role of a primary of a new bucket.
    pub const INITIAL: Self = Self::Active { successor: None, may_seal: false, is_confirmed: true };
}

/// Everything that the protocol needs in order to take part in a bucket's next round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BucketState {
    pub info: BucketInfo,
    /// The end of the log. It is beyond `checkpoint` only during catch-up.
    pub end: LogPosition,
    /// The latest stored checkpoint, or [`Checkpoint::initial`].
    pub checkpoint: Checkpoint,
    pub pending: Option<Pending>,
}

impl BucketState {
    /// Returns the update that changes nothing, from which others are built.
    pub fn to_update(&self) -> BucketUpdate<'_> {
        BucketUpdate {
            info: &self.info,
            is_info_changed: false,
            previous_end: &self.end,
            previous_checkpoint: &self.checkpoint,
            entries: NewEntries::None,
            staged_hashes: &[],
            checkpoint: None,
            pending: self.pending.as_ref(),
        }
    }
}

/// Locates the entries of one [`Storage::stage_entries`] call. It stays valid across restarts for as long as a
/// [`Pending`] refers to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StagedId {
    pub position: u64,
    pub length: u32,
}

/// Entries that extend a log. The storage releases the blobs that the delete entries among them cover.
#[derive(Clone, Copy, Debug)]
pub enum NewEntries<'a> {
    None,
    /// Exactly the entries of an earlier `stage_entries` call, so their blobs are not written again.
    Staged(StagedId, &'a [SignedEntry]),
    /// Entries that were copied from a peer.
    Copied {
        entries: &'a [Entry],
        /// For each entry, the verified delete entry that has released its blob. The log may not have reached it.
        deleted_by: &'a [Option<u64>],
        /// The entries' [`bucketlog_proof::HashedRange::hashes`]. If it is empty, the storage computes them.
        hashes: &'a [Digest],
    },
}

impl<'a> NewEntries<'a> {
    pub fn iter(self) -> impl Iterator<Item = &'a Entry> {
        let (staged, copied): (&[SignedEntry], &[Entry]) = match self {
            Self::None => (&[], &[]),
            Self::Staged(_, entries) => (entries, &[]),
            Self::Copied { entries, .. } => (&[], entries),
        };
        staged.iter().map(|signed| &signed.entry).chain(copied)
    }
}

/// One atomic change to a bucket. The first update of a bucket has `is_info_changed` set, and creates it.
#[derive(Clone, Copy, Debug)]
pub struct BucketUpdate<'a> {
    /// The value after the update.
    pub info: &'a BucketInfo,
    pub is_info_changed: bool,
    /// The end of the log before the update.
    pub previous_end: &'a LogPosition,
    /// The latest checkpoint before the update.
    pub previous_checkpoint: &'a Checkpoint,
    pub entries: NewEntries<'a>,
    /// Like the `hashes` of [`NewEntries::Copied`], for [`NewEntries::Staged`].
    pub staged_hashes: &'a [Digest],
    /// A new latest checkpoint, whose size is the log's size after `entries`.
    pub checkpoint: Option<&'a SignedCheckpoint>,
    /// The value after the update.
    pub pending: Option<&'a Pending>,
}

/// A stored entry and the total length of the blobs before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StoredEntry {
    pub byte_offset: u64,
    pub entry: Entry,
    /// The sequence number of a delete entry that has released the blob, which is then empty.
    ///
    /// For a collapsed entry it is that of the collapse entry, `entry` is [`Entry::for_collapsed`], and `byte_offset` is
    /// that of the run.
    pub deleted_by: Option<u64>,
}

/// Entries of which a log keeps only the MMR nodes that proofs of other entries need.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StoredRun {
    pub bounds: RunBounds,
    /// The sequence number of the latest collapse entry that covers the run. During catch-up it may be beyond the log.
    pub collapsed_by: u64,
}

/// Reads. Once a checkpoint is visible to a thread, so are all entries and nodes below its size.
pub trait LogReader {
    fn load_bucket(&self, bucket: &BucketId) -> Result<Option<BucketState>, StorageError>;

    /// Returns the latest checkpoint with its signatures, or `None` before the first round.
    fn get_checkpoint(&self, bucket: &BucketId) -> Result<Option<SignedCheckpoint>, StorageError>;

    /// Returns the sequence number of the entry whose ID is `entry_id`, if the log contains it.
    fn find_entry(&self, bucket: &BucketId, entry_id: &Digest) -> Result<Option<u64>, StorageError>;

    /// Returns true only if the time in `header.write_id` is above that of every entry in the bucket's log, so that
    /// `find_entry` would not find it. Its cost does not depend on the log's size.
    fn is_newer_than_log(&self, header: &EntryHeader) -> Result<bool, StorageError>;

    /// Returns an MMR node that lies within the log, and whose parent does not lie within a run or which is a peak of
    /// the latest checkpoint.
    fn get_node(&self, bucket: &BucketId, node: NodeId) -> Result<Digest, StorageError>;

    /// Returns the entries at `sequences`, which is not empty and lies within the log. Stops early, after at least
    /// one entry, when their blobs reach `max_bytes`.
    fn read_entries(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError>;

    /// Returns the total length of the blob entries at `sequences` that are not deleted. They lie within the log.
    fn count_live_bytes(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<u64, StorageError>;

    /// Returns [`StoredEntry::deleted_by`] of each entry at `sequences`, which lies within the log.
    fn list_deleting_sequences(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        sequences.map(|sequence| Ok(self.read_entries(bucket, sequence..sequence + 1, 0)?[0].deleted_by)).collect()
    }

    /// Returns, for each entry at `sequences`, which lies within the log, whether it is a blob that is not deleted.
    fn list_live_blobs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<bool>, StorageError>;

    /// Lists the runs that overlap `sequences`, in order.
    fn list_runs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<StoredRun>, StorageError>;

    /// Returns [`StoredEntry::byte_offset`] without reading the entry.
    fn get_byte_offset(&self, bucket: &BucketId, sequence: u64) -> Result<u64, StorageError>;

    fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError>;
}

/// One shard's write access. Only one shard writes a given bucket. No method waits for the disk.
pub trait Storage: LogReader {
    /// A hint that `buckets` are about to be loaded or updated. It has no visible effect.
    fn prefetch_buckets(&self, _buckets: impl Iterator<Item = BucketId>) {}

    /// Journals a candidate's entries. They are durable when the bucket's next update is.
    fn stage_entries(&mut self, bucket: &BucketId, entries: &[SignedEntry]) -> Result<StagedId, StorageError>;

    /// Journals `update`, and returns the sequence number at which it becomes durable.
    fn write_update(&mut self, update: BucketUpdate<'_>) -> Result<JournalSequence, StorageError>;

    /// Replaces the entries and runs within `run`, which follows `start`, by one [`StoredRun`].
    ///
    /// If the log ends inside `run` or at its start, it keeps its entries and is extended by the rest of `run` instead.
    fn collapse_run(
        &mut self,
        bucket: &BucketId,
        start: &LogPosition,
        run: &CollapsedRun,
        collapsed_by: u64,
    ) -> Result<(), StorageError>;

    /// Atomically replaces the bucket with `info`, an empty log and no pending state. A later migration may fill it again.
    fn delete_log(&mut self, info: &BucketInfo) -> Result<(), StorageError>;

    /// Starts making all records up to `sequence` durable. Other records become durable within a second.
    fn request_sync(&mut self, sequence: JournalSequence);

    /// Returns the highest sequence number that is durable.
    fn get_durable_sequence(&self) -> JournalSequence;

    /// Returns false while the disk is nearly full or far behind. The protocol then takes on no new entries, but
    /// completes the rounds that it has voted in.
    fn has_capacity(&self) -> bool;

    /// Like [`Self::has_capacity`], but false at a smaller backlog, so that a long copy leaves capacity for writes.
    fn has_copy_capacity(&self) -> bool {
        self.has_capacity()
    }

    /// Returns false only if disk space is the reason for a lack of capacity, and not a backlog of writes.
    fn has_free_space(&self) -> bool {
        self.has_capacity()
    }

    /// Like [`Self::has_capacity`], but with a lower bound on the free space. The protocol uses that margin for
    /// entries that a primary has already accepted, so that their receipts are honored when all disks fill together.
    fn has_reserve(&self) -> bool {
        self.has_capacity()
    }

    /// Like [`Self::has_reserve`], but with a still lower bound on the free space. Only entries that lead to a deletion
    /// or change the policy may use that margin, so that a full disk can still delete blobs and revoke keys.
    fn has_deletion_reserve(&self) -> bool {
        self.has_reserve()
    }

    /// Like [`Self::has_deletion_reserve`], for large blobs. They may use only half of that margin.
    fn has_rewrite_reserve(&self) -> bool {
        self.has_deletion_reserve()
    }

    /// Returns true if `byte_count` further bytes leave the free space that [`Self::has_reserve`] requires. It counts
    /// the unsynced records, and ignores any other backlog.
    fn has_room(&self, _byte_count: u64) -> bool {
        self.has_reserve()
    }

    /// Like [`Self::has_room`], for the free space that [`Self::has_deletion_reserve`] requires.
    fn has_deletion_room(&self, _byte_count: u64) -> bool {
        self.has_deletion_reserve()
    }
}
