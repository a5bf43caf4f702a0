//! An in-memory [`Storage`] that loses its unsynced suffix at a crash and asserts the storage contract.
//!
//! Inside [`crate::with_real_stores`] it also drives a real store, to compare every answer.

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
use bucketlog_store::Store;
use bucketlog_store::platform::SimulatedPlatform;

use crate::real_store::{RealStore, STORE_ERROR};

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
    pub staged: BTreeMap<u64, Rc<[SignedEntry]>>,
    /// The real store's files, in a backup of a disk that has one.
    files: Option<SimulatedPlatform>,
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
    Staged(StagedId, Rc<[SignedEntry]>),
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
            JournalRecord::Staged(staged, entries) => drop(self.staged.insert(staged.position, entries.clone())),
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

/// What a full disk still has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reserve {
    #[default]
    None,
    /// Deletions, with this many bytes.
    Deletions(u64),
    /// The same, within the second half of the deletion reserve, which takes no large blob of a rewrite.
    SmallDeletions(u64),
    AcceptedEntries,
}

#[derive(Debug, Default)]
pub struct Disk {
    /// What reads see.
    pub current: Image,
    /// What survives every crash.
    pub durable: Image,
    pub is_full: bool,
    /// It applies while `is_full` is true.
    pub reserve: Reserve,
    /// The highest sequence number passed to `request_sync`.
    pub requested_sequence: JournalSequence,
    /// The checkpoints that were written since the checker last took them.
    pub new_checkpoints: Vec<SignedCheckpoint>,
    /// The number of runs that have extended a log.
    pub copied_run_count: u64,
    unsynced: VecDeque<JournalRecord>,
    real: Option<RealStore>,
}

impl Disk {
    /// Appends a record of the provider's own state.
    pub fn append_record(&mut self, record: JournalRecord) -> JournalSequence {
        let value = self.current.sequence.to_le_bytes();
        self.write_real_store(|store| store.write_metadata(&[("sequence", Some(&value))]));
        self.apply_record(record)
    }

    /// Makes all records up to `sequence` durable.
    pub fn complete_sync(&mut self, sequence: JournalSequence) {
        while self.durable.sequence < sequence {
            let record = self.unsynced.pop_front().expect("the sequence number was written");
            self.durable.apply_record(&record);
            self.real.iter_mut().for_each(RealStore::sync_record);
        }
    }

    /// Returns a copy of what is durable. A real store is synced first, since its files may hold later records anyway.
    pub fn create_backup(&mut self) -> Image {
        if self.real.is_some() {
            self.complete_sync(self.current.sequence);
        }
        Image { files: self.real.as_ref().map(RealStore::copy_files), ..self.durable.clone() }
    }

    /// Replaces the disk's contents with `image`, as a restart finds them.
    pub fn load_image(&mut self, mut image: Image) {
        let files = image.files.take();
        self.real.iter_mut().for_each(|real| real.replace_files(files.as_ref()));
        self.restart(image);
    }

    fn restart(&mut self, mut image: Image) {
        image.drop_unreferenced_entries();
        *self = Self {
            current: image.clone(),
            durable: image,
            is_full: self.is_full,
            reserve: self.reserve,
            copied_run_count: self.copied_run_count,
            real: self.real.take(),
            ..Self::default()
        };
    }

    fn apply_record(&mut self, record: JournalRecord) -> JournalSequence {
        self.current.apply_record(&record);
        self.unsynced.push_back(record);
        self.current.sequence
    }

    /// Repeats the next record in the real store, if there is one. `write_record` returns the record's end.
    fn write_real_store(&mut self, write_record: impl FnOnce(&mut Store) -> Result<JournalSequence, StorageError>) {
        if let Some(real) = &mut self.real {
            let end = write_record(&mut real.store).expect(STORE_ERROR);
            real.add_record(end);
        }
    }
}

/// A handle that a shard and the simulator share.
#[derive(Clone, Debug, Default)]
pub struct SharedDisk(pub Rc<RefCell<Disk>>);

impl SharedDisk {
    /// Returns an empty disk, which has a real store inside [`crate::with_real_stores`].
    pub fn create() -> Self {
        Self(Rc::new(RefCell::new(Disk { real: RealStore::create_if_enabled(), ..Disk::default() })))
    }

    /// Restarts with a prefix of the unsynced records. `count_kept` maps their number to the prefix's length, unless a real
    /// store decides that.
    pub fn lose_power(&self, count_kept: impl FnOnce(u64) -> u64) {
        let mut disk = self.0.borrow_mut();
        let unsynced_count = disk.unsynced.len() as u64;
        let kept_count = disk.real.as_mut().map_or_else(|| count_kept(unsynced_count), RealStore::lose_power);
        let sequence = disk.durable.sequence + kept_count;
        disk.complete_sync(sequence);
        let image = disk.durable.clone();
        disk.restart(image);
        drop(disk);
        self.compare_all_buckets().expect(STORE_ERROR);
    }

    fn compare_all_buckets(&self) -> Result<(), StorageError> {
        let disk = self.0.borrow();
        let Some(real) = &disk.real else { return Ok(()) };
        assert_eq!(real.store.get_statistics().bucket_count, disk.current.buckets.len() as u64);
        for (bucket, StoredBucket { state, entries, sequences, .. }) in &disk.current.buckets {
            self.load_bucket(bucket)?;
            self.get_checkpoint(bucket)?;
            self.list_runs(bucket, 0..entries.len() as u64)?;
            (0..entries.len() as u64).try_for_each(|start| self.read_entries(bucket, start..start + 1, 0).map(drop))?;
            sequences.keys().try_for_each(|entry_id| self.find_entry(bucket, entry_id).map(drop))?;
            let mut staged_ids = state.pending.iter().flat_map(Pending::list_staged);
            staged_ids.try_for_each(|staged| self.read_staged(*staged).map(drop))?;
        }
        Ok(())
    }

    /// Returns `expected`, after requiring the same answer from the real store if there is one.
    #[track_caller]
    fn compare_answer<T: PartialEq + std::fmt::Debug>(
        &self,
        expected: T,
        read_store: impl FnOnce(&Store) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        if let Some(real) = &self.0.borrow().real {
            assert_eq!(read_store(&real.store).expect(STORE_ERROR), expected, "the real store differs");
        }
        Ok(expected)
    }

    fn read_bucket<T>(&self, bucket: &BucketId, read: impl FnOnce(&StoredBucket) -> Option<T>) -> Option<T> {
        self.0.borrow().current.buckets.get(bucket).and_then(read)
    }
}

impl LogReader for SharedDisk {
    fn load_bucket(&self, bucket: &BucketId) -> Result<Option<BucketState>, StorageError> {
        self.compare_answer(self.read_bucket(bucket, |stored| Some(stored.state.clone())), |store| {
            store.load_bucket(bucket)
        })
    }

    fn get_checkpoint(&self, bucket: &BucketId) -> Result<Option<SignedCheckpoint>, StorageError> {
        let signed = self.read_bucket(bucket, |stored| stored.signed_checkpoint.clone());
        self.compare_answer(signed, |store| store.get_checkpoint(bucket))
    }

    fn find_entry(&self, bucket: &BucketId, entry_id: &Digest) -> Result<Option<u64>, StorageError> {
        let sequence = self.read_bucket(bucket, |stored| stored.sequences.get(entry_id).copied());
        self.compare_answer(sequence, |store| store.find_entry(bucket, entry_id))
    }

    fn is_newer_than_log(&self, header: &EntryHeader) -> Result<bool, StorageError> {
        let is_older = |each: &StoredEntry| each.entry.header.write_id.get_time_us() < header.write_id.get_time_us();
        let is_newer =
            self.read_bucket(&header.bucket, |stored| Some(stored.entries.iter().all(is_older))).unwrap_or(false);
        // A store may also answer false for a newer entry.
        self.compare_answer(is_newer, |store| Ok(store.is_newer_than_log(header)? || is_newer))
    }

    fn get_node(&self, bucket: &BucketId, node: NodeId) -> Result<Digest, StorageError> {
        let hash = self.read_bucket(bucket, |stored| stored.nodes.get(&node).copied());
        let leaves = node.index << node.level..(node.index + 1) << node.level;
        if hash.is_none() && self.list_runs(bucket, leaves.end - 1..leaves.end)?.len() == 1 {
            return Err(std::io::Error::other(format!("{node:?} is collapsed")).into());
        }
        self.compare_answer(hash.expect("storage contract: the node lies within the log"), |store| {
            store.get_node(bucket, node)
        })
    }

    /// Returns at most 3 entries, so that short logs exercise catch-up in several ranges.
    fn read_entries(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError> {
        let indexes = sequences.start as usize..sequences.end as usize;
        let mut byte_count = 0;
        let is_included = |(index, stored): &(usize, &StoredEntry)| {
            let is_below_limit = *index == 0 || byte_count < max_bytes;
            byte_count += stored.entry.blob.len();
            is_below_limit
        };
        let entries = self.read_bucket(bucket, |stored| {
            Some(
                stored
                    .entries
                    .get(indexes)?
                    .iter()
                    .take(3)
                    .enumerate()
                    .take_while(is_included)
                    .map(|(_, stored)| stored.clone())
                    .collect::<Vec<_>>(),
            )
        });
        let entries =
            entries.filter(|entries| !entries.is_empty()).expect("storage contract: the range lies within the log");
        let end = sequences.start + entries.len() as u64;
        self.compare_answer(entries, |store| store.read_entries(bucket, sequences.start..end, usize::MAX))
    }

    fn count_live_bytes(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<u64, StorageError> {
        let count_bytes = |stored: &StoredBucket| {
            let entries = sequences.clone().map(|sequence| &stored.entries[sequence as usize].entry);
            Some(
                entries.filter(|entry| entry.header.kind == EntryKind::Blob).map(|entry| entry.blob.len() as u64).sum(),
            )
        };
        let byte_count = self.read_bucket(bucket, count_bytes).expect("storage contract: the bucket exists");
        self.compare_answer(byte_count, |store| store.count_live_bytes(bucket, sequences))
    }

    fn list_live_blobs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<bool>, StorageError> {
        let is_live = |stored: &StoredEntry| stored.entry.header.kind == EntryKind::Blob && stored.deleted_by.is_none();
        let read_flag = |sequence| Ok(is_live(&self.read_entries(bucket, sequence..sequence + 1, 0)?[0]));
        let flags = sequences.clone().map(read_flag).collect::<Result<_, StorageError>>()?;
        self.compare_answer(flags, |store| store.list_live_blobs(bucket, sequences))
    }

    fn list_deleting_sequences(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        let read_deleted_by = |sequence| Ok(self.read_entries(bucket, sequence..sequence + 1, 0)?[0].deleted_by);
        let expected = sequences.clone().map(read_deleted_by).collect::<Result<_, StorageError>>()?;
        self.compare_answer(expected, |store| store.list_deleting_sequences(bucket, sequences))
    }

    fn list_runs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<StoredRun>, StorageError> {
        let mut runs = self.read_bucket(bucket, |stored| Some(stored.runs.clone())).unwrap_or_default();
        runs.retain(|run| run.bounds.sequences.start < sequences.end && sequences.start < run.bounds.sequences.end);
        self.compare_answer(runs, |store| store.list_runs(bucket, sequences))
    }

    fn get_byte_offset(&self, bucket: &BucketId, sequence: u64) -> Result<u64, StorageError> {
        let byte_offset = self.read_entries(bucket, sequence..sequence + 1, 0)?[0].byte_offset;
        self.compare_answer(byte_offset, |store| store.get_byte_offset(bucket, sequence))
    }

    fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
        let disk = self.0.borrow();
        let entries = disk.current.staged.get(&staged.position).expect("storage contract: the staged ID is valid");
        self.compare_answer(entries.to_vec(), |store| store.read_staged(staged))
    }
}

impl Storage for SharedDisk {
    fn stage_entries(&mut self, bucket: &BucketId, entries: &[SignedEntry]) -> Result<StagedId, StorageError> {
        let mut disk = self.0.borrow_mut();
        let mut staged = StagedId { position: disk.current.sequence + 1, length: entries.len() as u32 };
        disk.write_real_store(|store| {
            staged = store.stage_entries(bucket, entries)?;
            Ok(staged.position + u64::from(staged.length))
        });
        disk.apply_record(JournalRecord::Staged(staged, entries.into()));
        Ok(staged)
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
        self.0.borrow_mut().write_real_store(|store| store.write_update(update));
        let update = Update { info: update.info.clone(), entries, checkpoint, pending };
        Ok(self.0.borrow_mut().apply_record(JournalRecord::Update(Rc::new(update))))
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
        let mut disk = self.0.borrow_mut();
        disk.write_real_store(|store| {
            store.collapse_run(bucket, start, run, collapsed_by).map(|()| get_journal_end(store))
        });
        disk.apply_record(record);
        Ok(())
    }

    fn delete_log(&mut self, info: &BucketInfo) -> Result<(), StorageError> {
        let mut disk = self.0.borrow_mut();
        disk.write_real_store(|store| store.delete_log(info).map(|()| get_journal_end(store)));
        disk.apply_record(JournalRecord::DeleteLog(Rc::new(info.clone())));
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

    fn has_reserve(&self) -> bool {
        self.has_capacity() || self.0.borrow().reserve == Reserve::AcceptedEntries
    }

    fn has_deletion_reserve(&self) -> bool {
        self.has_capacity() || self.0.borrow().reserve != Reserve::None
    }

    fn has_deletion_room(&self, byte_count: u64) -> bool {
        let reserve = self.0.borrow().reserve;
        self.has_reserve()
            || matches!(reserve, Reserve::Deletions(limit) | Reserve::SmallDeletions(limit) if byte_count <= limit)
    }

    fn has_rewrite_reserve(&self) -> bool {
        self.has_capacity() || !matches!(self.0.borrow().reserve, Reserve::None | Reserve::SmallDeletions(_))
    }
}

fn get_journal_end(store: &Store) -> JournalSequence {
    store.get_statistics().journal_bytes
}
