//! An in-memory [`Storage`] that loses its unsynced suffix at a crash and asserts the storage contract.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bucketlog_proof::{
    BatchPosition, BucketId, Checkpoint, CollapsedRun, Deletion, Digest, Entry, EntryHeader, EntryKind, LogPosition,
    NodeId, ProviderId, ProviderRecord, SignedCheckpoint, SignedEntry,
};
use bucketlog_protocol::storage::{
    BucketInfo, BucketState, BucketUpdate, JournalSequence, NewEntries, StagedId, StoredEntry, StoredRun,
};
use bucketlog_protocol::{LogReader, Losses, Pending, Storage, StorageError};

/// The state that a prefix of the journal produces. A backup is a copy of one.
#[derive(Clone, Debug, Default)]
pub struct Image {
    pub sequence: JournalSequence,
    /// The incarnation that this disk registered, or 0 if it has none.
    pub incarnation: u32,
    pub losses: Losses,
    /// The sequence number at which each earlier incarnation of this disk ended.
    incarnation_ends: BTreeMap<u32, JournalSequence>,
    /// The ledger history index at which the feed resumes.
    pub feed_cursor: u64,
    pub providers: BTreeMap<ProviderId, ProviderRecord>,
    pub buckets: BTreeMap<BucketId, StoredBucket>,
    staged: BTreeMap<u64, Rc<[SignedEntry]>>,
}

#[derive(Clone, Debug)]
pub struct StoredBucket {
    pub state: BucketState,
    pub signed_checkpoint: Option<SignedCheckpoint>,
    pub entries: Vec<StoredEntry>,
    pub runs: Vec<StoredRun>,
    sequences: BTreeMap<Digest, u64>,
    nodes: BTreeMap<NodeId, Digest>,
}

#[derive(Clone, Debug)]
pub enum JournalRecord {
    Incarnation(u32, Rc<Losses>),
    FeedCursor(u64),
    Provider(ProviderRecord),
    Staged(Rc<[SignedEntry]>),
    Update(Rc<Update>),
    DeleteLog(Rc<BucketInfo>),
    Run { bucket: BucketId, start: LogPosition, run: CollapsedRun, collapsed_by: u64 },
}

#[derive(Debug)]
pub struct Update {
    info: BucketInfo,
    /// Each with the sequence number of the delete entry that has released its blob.
    entries: Vec<(Entry, Option<u64>)>,
    checkpoint: Option<SignedCheckpoint>,
    pending: Option<Pending>,
}

impl StoredBucket {
    fn apply_run(&mut self, start: &LogPosition, run: &CollapsedRun, collapsed_by: u64) {
        let (mut bounds, mut end) = (run.bounds.clone(), start.clone());
        let is_extension = bounds.sequences.end > self.state.end.frontier.size();
        if is_extension {
            (bounds.sequences.start, bounds.bytes.start) = (self.state.end.frontier.size(), self.state.end.byte_count);
        }
        let is_checkpoint_peak =
            |node: &NodeId| node.index.is_multiple_of(2) && node.index + 1 == self.state.checkpoint.size >> node.level;
        self.nodes.retain(|node, _| {
            is_checkpoint_peak(node) || !bounds.sequences.contains(&(((node.index + 1) << node.level) - 1))
        });
        end.append_run(run, |node, hash| _ = self.nodes.insert(node, hash))
            .expect("storage contract: the run follows start");
        if is_extension {
            self.state.end = end;
        }
        let entry = Entry::for_collapsed(self.state.checkpoint.bucket);
        let collapsed = StoredEntry { byte_offset: bounds.bytes.start, entry, deleted_by: Some(collapsed_by) };
        self.entries.resize(self.state.end.frontier.size() as usize, collapsed.clone());
        self.entries[bounds.sequences.start as usize..bounds.sequences.end as usize].fill(collapsed);
        self.sequences.retain(|_, sequence| !bounds.sequences.contains(sequence));
        self.runs.retain(|earlier| !bounds.covers(&earlier.bounds.sequences));
        self.runs.push(StoredRun { bounds, collapsed_by });
        self.runs.sort_by_key(|run| run.bounds.sequences.start);
    }
}

impl Image {
    /// Returns the entries of each candidate that `bucket`'s pending state refers to.
    pub fn list_candidates(&self, bucket: &BucketId) -> Vec<Rc<[SignedEntry]>> {
        let pending = self.buckets.get(bucket).and_then(|stored| stored.state.pending.as_ref());
        let staged_ids = pending.iter().flat_map(|pending| pending.list_staged().to_vec());
        staged_ids.map(|staged| self.staged[&staged.position].clone()).collect()
    }

    /// Returns the round of `bucket`'s latest checkpoint, or 0.
    pub fn get_round(&self, bucket: &BucketId) -> u64 {
        self.buckets.get(bucket).map_or(0, |stored| stored.state.checkpoint.round)
    }

    pub(crate) fn covers_position(&self, position: &BatchPosition) -> bool {
        let current_end = (position.incarnation == self.incarnation).then_some(self.sequence);
        Some(position.journal_sequence) <= current_end.or(self.incarnation_ends.get(&position.incarnation).copied())
    }

    fn apply_record(&mut self, record: &JournalRecord) {
        self.sequence += 1;
        match record {
            JournalRecord::Incarnation(incarnation, losses) => {
                self.incarnation_ends.insert(self.incarnation, self.sequence);
                (self.incarnation, self.losses) = (*incarnation, Losses::clone(losses));
            }
            JournalRecord::FeedCursor(cursor) => self.feed_cursor = *cursor,
            JournalRecord::Provider(record) => drop(self.providers.insert(record.provider, record.clone())),
            JournalRecord::Staged(entries) => drop(self.staged.insert(self.sequence, entries.clone())),
            JournalRecord::Update(update) => self.apply_update(update),
            JournalRecord::Run { bucket, start, run, collapsed_by } => {
                self.buckets.get_mut(bucket).expect("storage contract: the bucket exists").apply_run(
                    start,
                    run,
                    *collapsed_by,
                );
            }
            JournalRecord::DeleteLog(info) => {
                self.buckets.remove(&info.record.bucket);
                let info = BucketInfo::clone(info);
                self.apply_update(&Update { info, entries: Vec::new(), checkpoint: None, pending: None });
            }
        }
    }

    fn apply_update(&mut self, update: &Update) {
        let bucket = update.info.record.bucket;
        let stored = self.buckets.entry(bucket).or_insert_with(|| StoredBucket {
            state: BucketState {
                info: update.info.clone(),
                end: LogPosition::default(),
                checkpoint: Checkpoint::initial(bucket),
                pending: None,
            },
            signed_checkpoint: None,
            entries: Vec::new(),
            runs: Vec::new(),
            sequences: BTreeMap::new(),
            nodes: BTreeMap::new(),
        });
        let state = &mut stored.state;
        for (entry, deleted_by) in &update.entries {
            let entry_id = entry.header.id();
            stored.sequences.insert(entry_id, stored.entries.len() as u64);
            let (sequence, byte_offset) = (stored.entries.len() as u64, state.end.byte_count);
            for range in Deletion::from_entry(entry).unwrap_or_default().list_ranges_below(sequence) {
                let covered = stored.entries[range.start as usize..range.end as usize].iter_mut();
                for released in covered.filter(|stored| {
                    stored.entry.header.kind == EntryKind::Blob && stored.entry != Entry::for_collapsed(bucket)
                }) {
                    released.deleted_by = Some(released.deleted_by.unwrap_or(sequence).min(sequence));
                    released.entry.blob.clear();
                }
            }
            stored.entries.push(StoredEntry { byte_offset, entry: entry.clone(), deleted_by: *deleted_by });
            state.end.append_entry(bucket, entry_id, entry.header.blob_length, |node, hash| {
                stored.nodes.insert(node, hash);
            });
        }
        if let Some(signed) = &update.checkpoint {
            let (old, new) = (state.checkpoint, signed.checkpoint);
            assert!(new.round >= old.round, "storage contract: checkpoint {new:?} replaces the later {old:?}");
            let log_end = (state.end.frontier.size(), state.end.frontier.root());
            assert_eq!((new.size, new.root), log_end, "storage contract: the checkpoint is not at the log's end");
            state.checkpoint = new;
            stored.signed_checkpoint = Some(signed.clone());
        }
        state.info = update.info.clone();
        state.pending = update.pending.clone();
    }

    /// Drops the staged entries that no pending state refers to, as a real store may at startup.
    fn drop_unreferenced_entries(&mut self) {
        let pending_states = self.buckets.values().filter_map(|stored| stored.state.pending.as_ref());
        let referenced: Vec<StagedId> = pending_states.flat_map(|pending| pending.list_staged().to_vec()).collect();
        self.staged.retain(|position, _| referenced.iter().any(|staged| staged.position == *position));
    }
}

#[derive(Debug, Default)]
pub struct Disk {
    /// What reads see.
    pub current: Image,
    /// What survives every crash.
    pub durable: Image,
    pub is_full: bool,
    /// The highest sequence number passed to `request_sync`.
    pub requested_sequence: JournalSequence,
    /// The checkpoints that were written since the checker last took them.
    pub new_checkpoints: Vec<SignedCheckpoint>,
    /// The number of runs that have extended a log.
    pub copied_run_count: u64,
    unsynced: VecDeque<JournalRecord>,
}

impl Disk {
    pub fn append_record(&mut self, record: JournalRecord) -> JournalSequence {
        self.current.apply_record(&record);
        self.unsynced.push_back(record);
        self.current.sequence
    }

    /// Makes all records up to `sequence` durable.
    pub fn complete_sync(&mut self, sequence: JournalSequence) {
        while self.durable.sequence < sequence {
            let record = self.unsynced.pop_front().expect("the sequence number was written");
            self.durable.apply_record(&record);
        }
    }

    /// Replaces the disk's contents with `image`, as a restart finds them.
    pub fn load_image(&mut self, mut image: Image) {
        image.drop_unreferenced_entries();
        *self = Self {
            current: image.clone(),
            durable: image,
            is_full: self.is_full,
            copied_run_count: self.copied_run_count,
            ..Self::default()
        };
    }
}

/// A handle that a shard and the simulator share.
#[derive(Clone, Debug, Default)]
pub struct SharedDisk(pub Rc<RefCell<Disk>>);

impl SharedDisk {
    fn read_bucket<T>(&self, bucket: &BucketId, read: impl FnOnce(&StoredBucket) -> Option<T>) -> Option<T> {
        self.0.borrow().current.buckets.get(bucket).and_then(read)
    }
}

impl LogReader for SharedDisk {
    fn load_bucket(&self, bucket: &BucketId) -> Result<Option<BucketState>, StorageError> {
        Ok(self.read_bucket(bucket, |stored| Some(stored.state.clone())))
    }

    fn get_checkpoint(&self, bucket: &BucketId) -> Result<Option<SignedCheckpoint>, StorageError> {
        Ok(self.read_bucket(bucket, |stored| stored.signed_checkpoint.clone()))
    }

    fn find_entry(&self, bucket: &BucketId, entry_id: &Digest) -> Result<Option<u64>, StorageError> {
        Ok(self.read_bucket(bucket, |stored| stored.sequences.get(entry_id).copied()))
    }

    fn is_newer_than_log(&self, header: &EntryHeader) -> Result<bool, StorageError> {
        let is_older = |each: &StoredEntry| each.entry.header.write_id.get_time_us() < header.write_id.get_time_us();
        Ok(self.read_bucket(&header.bucket, |stored| Some(stored.entries.iter().all(is_older))).unwrap_or(false))
    }

    fn get_node(&self, bucket: &BucketId, node: NodeId) -> Result<Digest, StorageError> {
        let hash = self.read_bucket(bucket, |stored| stored.nodes.get(&node).copied());
        let leaves = node.index << node.level..(node.index + 1) << node.level;
        if hash.is_none() && self.list_runs(bucket, leaves.end - 1..leaves.end)?.len() == 1 {
            return Err(std::io::Error::other(format!("{node:?} is collapsed")).into());
        }
        Ok(hash.expect("storage contract: the node lies within the log"))
    }

    /// Returns at most 3 entries, so that short logs exercise catch-up in several ranges.
    fn read_entries(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError> {
        let indexes = sequences.start as usize..sequences.end as usize;
        let max_count = if max_bytes == 0 { 1 } else { 3 };
        let entries = self.read_bucket(bucket, |stored| {
            Some(stored.entries.get(indexes)?.iter().take(max_count).cloned().collect::<Vec<_>>())
        });
        Ok(entries.filter(|entries| !entries.is_empty()).expect("storage contract: the range lies within the log"))
    }

    fn count_live_bytes(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<u64, StorageError> {
        let count_bytes = |stored: &StoredBucket| {
            let entries = sequences.map(|sequence| &stored.entries[sequence as usize].entry);
            Some(
                entries.filter(|entry| entry.header.kind == EntryKind::Blob).map(|entry| entry.blob.len() as u64).sum(),
            )
        };
        Ok(self.read_bucket(bucket, count_bytes).expect("storage contract: the bucket exists"))
    }

    fn list_live_blobs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<bool>, StorageError> {
        let is_live = |stored: &StoredEntry| stored.entry.header.kind == EntryKind::Blob && stored.deleted_by.is_none();
        sequences.map(|sequence| Ok(is_live(&self.read_entries(bucket, sequence..sequence + 1, 0)?[0]))).collect()
    }

    fn list_runs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<StoredRun>, StorageError> {
        let mut runs = self.read_bucket(bucket, |stored| Some(stored.runs.clone())).unwrap_or_default();
        runs.retain(|run| run.bounds.sequences.start < sequences.end && sequences.start < run.bounds.sequences.end);
        Ok(runs)
    }

    fn get_byte_offset(&self, bucket: &BucketId, sequence: u64) -> Result<u64, StorageError> {
        Ok(self.read_entries(bucket, sequence..sequence + 1, 0)?[0].byte_offset)
    }

    fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
        let disk = self.0.borrow();
        Ok(disk.current.staged.get(&staged.position).expect("storage contract: the staged ID is valid").to_vec())
    }
}

impl Storage for SharedDisk {
    fn stage_entries(&mut self, _bucket: &BucketId, entries: &[SignedEntry]) -> Result<StagedId, StorageError> {
        let position = self.0.borrow_mut().append_record(JournalRecord::Staged(entries.into()));
        Ok(StagedId { position, length: entries.len() as u32 })
    }

    fn write_update(&mut self, update: BucketUpdate<'_>) -> Result<JournalSequence, StorageError> {
        match self.load_bucket(&update.info.record.bucket)? {
            Some(state) => {
                assert_eq!(&state.end, update.previous_end, "storage contract: previous_end");
                assert_eq!(&state.checkpoint, update.previous_checkpoint, "storage contract: previous_checkpoint");
                assert!(update.is_info_changed || &state.info == update.info, "storage contract: is_info_changed");
            }
            None => assert!(update.is_info_changed, "storage contract: the first update sets is_info_changed"),
        }
        let entries = match update.entries {
            NewEntries::None => Vec::new(),
            NewEntries::Copied { entries, deleted_by, .. } => {
                entries.iter().cloned().zip(deleted_by.to_vec()).collect()
            }
            NewEntries::Staged(staged, entries) => {
                assert!(self.read_staged(staged)? == entries, "storage contract: the entries differ from {staged:?}");
                entries.iter().map(|signed| (signed.entry.clone(), None)).collect()
            }
        };
        let (checkpoint, pending) = (update.checkpoint.cloned(), update.pending.cloned());
        self.0.borrow_mut().new_checkpoints.extend(checkpoint.clone());
        let update = Update { info: update.info.clone(), entries, checkpoint, pending };
        Ok(self.0.borrow_mut().append_record(JournalRecord::Update(Rc::new(update))))
    }

    fn collapse_run(
        &mut self,
        bucket: &BucketId,
        start: &LogPosition,
        run: &CollapsedRun,
        collapsed_by: u64,
    ) -> Result<(), StorageError> {
        let size = self.read_bucket(bucket, |stored| Some(stored.entries.len() as u64));
        self.0.borrow_mut().copied_run_count += u64::from(Some(run.bounds.sequences.end) > size);
        let record = JournalRecord::Run { bucket: *bucket, start: start.clone(), run: run.clone(), collapsed_by };
        self.0.borrow_mut().append_record(record);
        Ok(())
    }

    fn delete_log(&mut self, info: &BucketInfo) -> Result<(), StorageError> {
        self.0.borrow_mut().append_record(JournalRecord::DeleteLog(Rc::new(info.clone())));
        Ok(())
    }

    fn request_sync(&mut self, sequence: JournalSequence) {
        let mut disk = self.0.borrow_mut();
        disk.requested_sequence = disk.requested_sequence.max(sequence);
    }

    fn get_durable_sequence(&self) -> JournalSequence {
        self.0.borrow().durable.sequence
    }

    fn has_capacity(&self) -> bool {
        !self.0.borrow().is_full
    }
}
