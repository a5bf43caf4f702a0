//! One bucket's only permitted history, rebuilt from what honest primaries co-sign.
//!
//! Roots come from the recursive definition in RFC 6962, not from the product's MMR.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::withdrawal::WITHDRAWAL_BLOB;
use bucketlog_proof::{
    BucketRecord, Checkpoint, Digest, Entry, EntryHeader, EntryKind, Leaf, Policy, Proposal, PublicKey,
};
use sha2::{Digest as _, Sha256};

#[derive(Debug, Default)]
pub struct History {
    pub entries: Vec<Entry>,
    /// The co-signed checkpoint of each round.
    pub checkpoints: BTreeMap<u64, Checkpoint>,
    /// The proposal that the ledger decided in each round.
    pub decisions: BTreeMap<u64, Proposal>,
    /// The size of the largest checkpoint in which a client has seen its write saved.
    pub saved_size: u64,
    /// Each epoch that the ledger has activated.
    pub epochs: BTreeMap<u32, BucketRecord>,
    /// The target of the open migration.
    pub target: Option<BucketRecord>,
    pub latest_epoch: u32,
    /// The target epoch of a migration that the providers know and the ledger has lost, or 0.
    pub(super) lost_epoch: u32,
    pub(super) collapsed_indexes: BTreeSet<usize>,
    policy: Policy,
    /// The version of the revocation of each device that the ledger has enrolled, or `u32::MAX`.
    pub(super) devices: BTreeMap<PublicKey, u32>,
}

impl History {
    pub(super) fn new(record: BucketRecord) -> Self {
        Self { epochs: [(record.epoch, record)].into(), ..Self::default() }
    }

    pub fn is_current_device(&self, key: &PublicKey) -> bool {
        self.devices.get(key) == Some(&u32::MAX)
    }

    /// Returns true for a blob of a device that the ledger has not revoked, in a log without a fence.
    pub fn is_current_device_blob(&self, header: &EntryHeader) -> bool {
        header.kind == EntryKind::Blob && self.is_current_device(&header.writer) && self.policy.successor.is_none()
    }

    pub fn count_revoked_device_entries(&self) -> u64 {
        let is_revoked = |key: &PublicKey| self.devices.contains_key(key) && !self.is_current_device(key);
        self.entries.iter().filter(|entry| is_revoked(&entry.header.writer)).count() as u64
    }

    pub fn get_active(&self) -> &BucketRecord {
        self.epochs.values().last().expect("a bucket starts with an epoch")
    }

    /// Lists the active epoch and the open migration's target.
    pub fn list_current_records(&self) -> impl Iterator<Item = &BucketRecord> {
        [self.get_active()].into_iter().chain(&self.target)
    }

    /// Returns the highest round that is co-signed or that the ledger has decided.
    pub fn get_decided_round(&self) -> u64 {
        self.checkpoints.keys().last().max(self.decisions.keys().last()).copied().unwrap_or(0)
    }

    pub fn find_entry(&self, entry: &Entry) -> Option<usize> {
        self.entries.iter().position(|other| other.header == entry.header)
    }

    /// Returns the index of the entry that withdraws the blob with `header`.
    pub fn find_withdrawal(&self, header: &EntryHeader) -> Option<usize> {
        self.entries.iter().position(|Entry { header: other, blob }| {
            (other.kind, header.kind) == (EntryKind::Blob, EntryKind::Blob)
                && (other.writer, other.write_id) == (header.writer, header.write_id)
                && blob == WITHDRAWAL_BLOB
                && other != header
        })
    }

    /// Checks that `log` and the history agree wherever both have an entry.
    pub(super) fn check_prefix<'a>(&self, log: impl Iterator<Item = &'a Entry>) {
        for (sequence, (expected, actual)) in self.entries.iter().zip(log).enumerate() {
            assert!(
                expected == actual,
                "fork: sequence {sequence} holds {:?} and {:?}",
                expected.header,
                actual.header
            );
        }
    }

    /// Records that an honest primary co-signed `checkpoint` over `log`.
    pub(super) fn record_checkpoint(&mut self, checkpoint: Checkpoint, log: &[&Entry], owner: &PublicKey) {
        let parent = self.checkpoints.get(&(checkpoint.round - 1));
        if checkpoint.epoch != parent.map_or(0, |parent| parent.epoch) {
            // It enters the history only if the ledger activates its epoch.
            return self.check_first_checkpoint(&checkpoint);
        }
        assert!(parent.is_none_or(|parent| !parent.is_sealed), "fork: {checkpoint:?} extends a sealed epoch");
        let known = *self.checkpoints.entry(checkpoint.round).or_insert(checkpoint);
        assert!(known == checkpoint, "fork: honest primaries co-signed {known:?} and {checkpoint:?}");
        self.check_prefix(log.iter().copied());
        let byte_count: usize = log.iter().map(|entry| entry.blob.len()).sum();
        assert!(checkpoint.byte_count == byte_count as u64, "invalid checkpoint: expected {byte_count} bytes");
        let live_bytes = count_live_bytes(log);
        assert!(checkpoint.live_byte_count == live_bytes, "invalid checkpoint: expected {live_bytes} live bytes");
        let old_size = self.entries.len();
        for entry in log.iter().skip(old_size) {
            let is_withdrawn = self.find_withdrawal(&entry.header).is_some_and(|index| index < old_size);
            assert!(!is_withdrawn, "invalid entry: {:?} was withdrawn in an earlier round", entry.header);
            self.append_entry(entry, owner);
        }
        let previous_size = self.get_size(checkpoint.round - 1);
        assert!(previous_size.is_some(), "gap: no honest primary co-signed the round before {checkpoint:?}");
        let is_valid = if checkpoint.is_sealed {
            previous_size == Some(log.len()) && self.latest_epoch.max(self.lost_epoch) > checkpoint.epoch
        } else {
            previous_size < Some(log.len())
        };
        assert!(is_valid, "invalid checkpoint: {checkpoint:?} neither adds an entry nor seals for a migration");
        self.check_decision(checkpoint.round);
    }

    pub(super) fn record_decision(&mut self, proposal: Proposal) {
        let known = *self.decisions.entry(proposal.round).or_insert(proposal);
        assert!(known == proposal, "fork: the ledger decided {known:?} and {proposal:?}");
        self.check_decision(proposal.round);
    }

    fn get_size(&self, round: u64) -> Option<usize> {
        if round == 0 { Some(0) } else { self.checkpoints.get(&round).map(|checkpoint| checkpoint.size as usize) }
    }

    /// Checks that the ledger's decision of `round` and the co-signed checkpoint contain the same entries.
    fn check_decision(&self, round: u64) {
        if let Some(proposal) = self.decisions.get(&round)
            && let (Some(start), Some(end)) = (self.get_size(round - 1), self.get_size(round))
        {
            let entries_root = compute_entries_root(self.entries[start..end].iter());
            assert!(entries_root == proposal.entries_root, "fork: the ledger's {proposal:?} is not what was co-signed");
        }
    }

    fn append_entry(&mut self, entry: &Entry, owner: &PublicKey) {
        let header = &entry.header;
        assert!(self.find_entry(entry).is_none(), "duplicate: the log contains {header:?} twice");
        if header.kind == EntryKind::Collapse {
            self.record_collapse(entry);
            return self.entries.push(entry.clone());
        }
        assert!(!self.is_expired(header), "invalid entry: {header:?} is dated before the horizon");
        let is_guest_allowed = self.policy.writers.contains(&header.writer)
            && (header.kind == EntryKind::Blob
                || header.kind == EntryKind::Delete && self.policy.deleters.contains(&header.writer));
        assert!(
            header.kind != EntryKind::Blob || self.policy.successor.is_none(),
            "invalid entry: {header:?} follows a successor"
        );
        let logged_version = self.policy.devices.as_ref().map_or(0, |devices| devices.version);
        let is_device = self.devices.get(&header.writer).is_some_and(|version| logged_version < *version);
        assert!(
            header.writer == *owner || is_device || is_guest_allowed,
            "invalid entry: {header:?} is not authorized"
        );
        if header.kind == EntryKind::Policy {
            self.policy = borsh::from_slice(&entry.blob).expect("invalid entry: malformed policy");
        }
        self.entries.push(entry.clone());
    }
}

/// Returns true if a later entry of `log` deletes the blob at `index`.
pub fn is_deleted(log: &[&Entry], index: usize) -> bool {
    let covers_index = |entry: &&Entry| {
        let ranges: Vec<(u64, u64)> = borsh::from_slice(&entry.blob).unwrap_or_default();
        ranges.iter().any(|&(start, end)| (start..end).contains(&(index as u64)))
    };
    log[index].header.kind == EntryKind::Blob
        && log[index..]
            .iter()
            .copied()
            .filter(|entry| entry.header.kind == EntryKind::Delete)
            .any(|entry| covers_index(&entry))
}

pub fn count_live_bytes(log: &[&Entry]) -> u64 {
    let is_live = |&index: &usize| log[index].header.kind == EntryKind::Blob && !is_deleted(log, index);
    (0..log.len()).filter(is_live).map(|index| u64::from(log[index].header.blob_length)).sum()
}

/// Returns the root of the log that consists of `entries`.
pub fn compute_log_root(entries: &[&Entry]) -> Digest {
    let mut byte_offset = 0;
    let encode_leaf = |(entry, sequence): (&&Entry, u64)| {
        let leaf = Leaf { bucket: entry.header.bucket, sequence, byte_offset, entry_id: entry.header.id() };
        byte_offset += entry.blob.len() as u64;
        leaf.to_bytes()
    };
    compute_root(&entries.iter().zip(0..).map(encode_leaf).collect::<Vec<_>>())
}

/// Returns the `entries_root` of a proposal of `entries`.
pub fn compute_entries_root<'a>(entries: impl Iterator<Item = &'a Entry>) -> Digest {
    compute_root(&entries.map(|entry| entry.header.id().0).collect::<Vec<_>>())
}

fn compute_root(leaves: &[impl AsRef<[u8]>]) -> Digest {
    let hasher = match leaves {
        [] => Sha256::new(),
        [leaf] => Sha256::new_with_prefix([0]).chain_update(leaf),
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Sha256::new_with_prefix([1]).chain_update(compute_root(left).0).chain_update(compute_root(right).0)
        }
    };
    Digest(hasher.finalize().into())
}

/// Returns the checkpoint of `proposal`'s round, if the log then consists of `log`.
pub fn compute_checkpoint(proposal: &Proposal, log: &[&Entry]) -> Checkpoint {
    Checkpoint {
        bucket: proposal.bucket,
        epoch: proposal.epoch,
        round: proposal.round,
        size: log.len() as u64,
        byte_count: log.iter().map(|entry| entry.blob.len() as u64).sum(),
        live_byte_count: count_live_bytes(log),
        root: compute_log_root(log),
        is_sealed: proposal.is_seal(),
    }
}
