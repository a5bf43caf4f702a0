//! Writes one bucket as the protocol does, and remembers its state and hashes.

use std::collections::BTreeMap;
use std::ops::Range;

use bucketlog_proof::*;
use bucketlog_protocol::storage::{BucketInfo, BucketState, BucketUpdate, JournalSequence, NewEntries, StagedId};
use bucketlog_protocol::{Pending, Storage};

const OWNER: PublicKey = PublicKey([9; 32]);

pub struct Log {
    pub id: BucketId,
    pub state: BucketState,
    pub signed_checkpoint: Option<SignedCheckpoint>,
    pub entries: Vec<Entry>,
    pub nodes: BTreeMap<NodeId, Digest>,
    /// Of the last update.
    pub sequence: JournalSequence,
}

impl Log {
    pub fn create(storage: &mut impl Storage, index: u32) -> Self {
        let (id, primaries) = (BucketId::derive(&OWNER, index), Primaries([2, 3, 4].map(|byte| PublicKey([byte; 32]))));
        let info = BucketInfo::new(BucketRecord { bucket: id, owner: OWNER, epoch: 0, primaries }, 1);
        let mut log = Self::from_info(info);
        log.sequence = storage.write_update(BucketUpdate { is_info_changed: true, ..log.state.to_update() }).unwrap();
        log
    }

    /// Returns an empty log, without writing it.
    pub fn from_info(info: BucketInfo) -> Self {
        let id = info.record.bucket;
        let state =
            BucketState { info, end: LogPosition::default(), checkpoint: Checkpoint::initial(id), pending: None };
        Self { id, state, signed_checkpoint: None, entries: Vec::new(), nodes: BTreeMap::new(), sequence: 0 }
    }

    pub fn build_entry(&self, kind: EntryKind, time_us: u64, blob: impl Into<Vec<u8>>) -> Entry {
        Entry::new(self.id, kind, WriteId::from_time(time_us, [0; 5]), OWNER, blob.into().into()).unwrap()
    }

    /// Returns the next blob entries. Each one's write time is its sequence number plus 1.
    pub fn build_blobs(&self, lengths: &[usize]) -> Vec<Entry> {
        let build_blob = |(time_us, &length)| self.build_entry(EntryKind::Blob, time_us, vec![time_us as u8; length]);
        (self.entries.len() as u64 + 1..).zip(lengths).map(build_blob).collect()
    }

    pub fn build_deletion(&self, sequences: Range<u64>) -> Entry {
        self.build_entry(
            EntryKind::Delete,
            self.entries.len() as u64 + 1,
            Deletion::split_ranges([sequences])[0].to_blob(),
        )
    }

    /// Stages `entries`, and stores a vote that refers to them.
    pub fn vote(&mut self, storage: &mut impl Storage, entries: Vec<Entry>) -> (StagedId, Vec<SignedEntry>) {
        let signature = WriterSignature { inclusion: build_path(), signature: Signature([5; 64]) };
        let entries =
            Vec::from_iter(entries.into_iter().map(|entry| SignedEntry { entry, signature: signature.clone() }));
        let staged = storage.stage_entries(&self.id, &entries).unwrap();
        self.state.pending = Some(Pending::from_staged(vec![staged]));
        self.sequence = storage.write_update(self.state.to_update()).unwrap();
        (staged, entries)
    }

    pub fn save(&mut self, storage: &mut impl Storage, entries: Vec<Entry>) {
        let (staged, entries) = self.vote(storage, entries);
        self.append(storage, NewEntries::Staged(staged, &entries), true);
    }

    /// Writes an update with `entries` and no vote.
    pub fn append(&mut self, storage: &mut impl Storage, entries: NewEntries<'_>, has_checkpoint: bool) {
        let previous = self.state.clone();
        entries.iter().for_each(|entry| self.add_entry(entry));
        let BucketState { end, checkpoint, pending, .. } = &mut self.state;
        *pending = None;
        if has_checkpoint {
            let (size, byte_count, root) = (end.frontier.size(), end.byte_count, end.frontier.root());
            *checkpoint = Checkpoint { round: checkpoint.round + 1, size, byte_count, root, ..*checkpoint };
            let signatures = [2, 3].map(|byte| StatementSignature {
                signer: PublicKey([byte; 32]),
                position: BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 },
                inclusion: build_path(),
                signature: Signature([byte; 64]),
            });
            self.signed_checkpoint = Some(SignedCheckpoint { checkpoint: *checkpoint, signatures, lock_key: None });
        }
        let checkpoint = self.signed_checkpoint.as_ref().filter(|_| has_checkpoint);
        self.sequence =
            storage.write_update(BucketUpdate { entries, checkpoint, pending: None, ..previous.to_update() }).unwrap();
    }

    /// Extends the remembered log, without writing.
    pub fn add_entry(&mut self, entry: &Entry) {
        let add_node = |node, hash| _ = self.nodes.insert(node, hash);
        self.state.end.append_entry(self.id, entry.header.id(), entry.header.blob_length, add_node);
        self.entries.push(entry.clone());
    }

    /// Returns the run of the remembered entries at `sequences`, and the position before it.
    pub fn build_run(&self, sequences: Range<u64>) -> (LogPosition, CollapsedRun) {
        let count_bytes =
            |end: u64| self.entries[..end as usize].iter().map(|entry| u64::from(entry.header.blob_length)).sum();
        let get_node = |node| self.nodes.get(&node).copied().ok_or(node);
        let bytes = count_bytes(sequences.start)..count_bytes(sequences.end);
        let start =
            LogPosition { frontier: Frontier::load(sequences.start, get_node).unwrap(), byte_count: bytes.start };
        (start, CollapsedRun::load(RunBounds { sequences, bytes }, get_node).unwrap())
    }

    #[track_caller]
    pub fn check_state(&self, storage: &impl Storage) {
        assert_eq!(storage.load_bucket(&self.id).unwrap().as_ref(), Some(&self.state));
        assert_eq!(storage.get_checkpoint(&self.id).unwrap(), self.signed_checkpoint);
    }
}

fn build_path() -> InclusionPath {
    InclusionPath { index: 0, size: 2, path: vec![Digest([7; 32])].into() }
}
