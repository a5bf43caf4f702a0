//! Writes to buckets.

use std::borrow::Cow;
use std::sync::atomic::Ordering;

use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::{BucketId, CollapsedRun, Digest, Entry, EntryKind, LogPosition, SignedEntry};
use bucketlog_protocol::storage::{BucketInfo, BucketUpdate, JournalSequence, NewEntries, StagedId};
use bucketlog_protocol::{LogReader, Storage, StorageError};
use smallvec::SmallVec;

use crate::Store;
use crate::directory::Marker;
use crate::index::{BlobState, Head, IndexedEntry, Key};
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::journal::{EncodedRecords, encode_boxed};
use crate::progress::build_input_error;
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, EntrySummary, RepairRecord, UpdateRecord, list_deletions};
use crate::update::PreparedUpdate;
use crate::update_encoding::EncodedPending;

/// The most entries and blob bytes in one call. Both are far above the limits of a round.
const MAX_WRITE_ENTRIES: usize = 1 << 20;
const MAX_WRITE_BYTES: usize = 128 << 20;
const FLUSH_STEP_COUNT: usize = 1024;

impl Storage for Store {
    fn prefetch_buckets(&self, buckets: impl Iterator<Item = BucketId>) {
        let keys: Vec<_> = buckets.map(|bucket| self.shared.hasher.hash_bucket(&bucket)).collect();
        self.shared.state.prefetch_heads(&keys);
    }

    fn stage_entries(&mut self, _bucket: &BucketId, entries: &[SignedEntry]) -> Result<StagedId, StorageError> {
        check_write_size(entries.iter().map(|signed| &signed.entry))?;
        let records = EncodedRecords::from_entries(entries.iter().map(|signed| (&signed.entry, &signed.signature)));
        let Location { position, length } = self.shared.journal.start_append()?.append_encoded(&records);
        Ok(StagedId { position, length })
    }

    fn write_update(&mut self, update: BucketUpdate<'_>) -> Result<JournalSequence, StorageError> {
        self.journal_update(update, false)
    }

    fn collapse_run(
        &mut self,
        bucket: &BucketId,
        start: &LogPosition,
        run: &CollapsedRun,
        collapsed_by: u64,
    ) -> Result<(), StorageError> {
        self.write_run(bucket, start, run, collapsed_by)
    }

    fn delete_log(&mut self, info: &BucketInfo) -> Result<(), StorageError> {
        let Some(state) = self.load_bucket(&info.record.bucket)? else { return Ok(()) };
        let update = BucketUpdate { info, is_info_changed: true, pending: None, ..state.to_update() };
        self.journal_update(update, true).map(drop)
    }

    fn request_sync(&mut self, sequence: JournalSequence) {
        self.shared.journal.request_sync(sequence);
    }

    fn get_durable_sequence(&self) -> JournalSequence {
        self.shared.journal.progress.get_durable_sequence()
    }

    fn has_capacity(&self) -> bool {
        let journal = &self.shared.journal;
        // The last check of the free space has not seen the unsynced records.
        let has_unsynced_space = journal.get_unsynced_bytes() <= journal.available_bytes.load(Ordering::Relaxed) / 4;
        self.has_free_space() && self.has_reserve() && has_unsynced_space
    }

    fn has_copy_capacity(&self) -> bool {
        let shared = &self.shared;
        self.has_capacity() && shared.state.unflushed_bytes.load(Ordering::Relaxed) <= shared.config.memtable_bytes
    }

    fn has_free_space(&self) -> bool {
        let journal = &self.shared.journal;
        journal.has_free_space.load(Ordering::Relaxed)
            && !journal.is_disk_full.load(Ordering::Relaxed)
            && !self.shared.lacks_merge_space.load(Ordering::Relaxed)
    }

    fn has_reserve(&self) -> bool {
        self.shared.journal.has_reserved_space.load(Ordering::Relaxed) && self.has_deletion_reserve()
    }

    fn has_rewrite_reserve(&self) -> bool {
        // A copy can append the whole reserve between two checks of the free space.
        self.count_free_bytes() >= self.shared.config.get_reserved_bytes() / 8 * 3 && self.has_deletion_reserve()
    }

    fn has_deletion_reserve(&self) -> bool {
        let (shared, journal) = (&*self.shared, &self.shared.journal);
        journal.has_deletion_space.load(Ordering::Relaxed)
            && journal.get_unsynced_bytes() <= shared.config.max_unsynced_bytes
            && !journal.is_disk_full.load(Ordering::Relaxed)
            && !shared.is_index_behind()
            && journal.progress.check_failure().is_ok()
    }

    fn has_room(&self, byte_count: u64) -> bool {
        self.count_unclaimed_bytes() > byte_count.saturating_add(self.shared.config.get_reserved_bytes() / 2)
    }

    fn has_deletion_room(&self, byte_count: u64) -> bool {
        self.count_unclaimed_bytes() > byte_count.saturating_add(self.shared.config.get_reserved_bytes() / 4)
    }
}

impl Store {
    /// Returns the free space that remains once every appended record is written, the index is flushed, and a running
    /// compaction has written its file.
    fn count_unclaimed_bytes(&self) -> u64 {
        let journal = &self.shared.journal;
        if journal.is_disk_full.load(Ordering::Relaxed) {
            return 0;
        }
        let unflushed_bytes = self.shared.state.unflushed_bytes.load(Ordering::Relaxed) as u64;
        let max_end = self.shared.journal_compactor.max_journal_end.load(Ordering::Relaxed);
        self.count_free_bytes().min(max_end.saturating_sub(journal.get_end())).saturating_sub(unflushed_bytes)
    }

    /// Returns the free space that remains once every appended record is written.
    fn count_free_bytes(&self) -> u64 {
        let journal = &self.shared.journal;
        let unchecked_bytes = journal.get_end().saturating_sub(journal.checked_sequence.load(Ordering::Acquire));
        journal.available_bytes.load(Ordering::Relaxed).saturating_sub(unchecked_bytes)
    }

    /// Replaces the stored copy of the bucket's entry at `sequence`. Returns false, and writes nothing, unless
    /// `entry` is exactly the one that the log holds there.
    pub fn repair_entry(&self, bucket: &BucketId, sequence: u64, entry: &Entry) -> Result<bool, StorageError> {
        let shared = &*self.shared;
        let _row_lock = shared.state.lock_rows(shared.hasher.hash_bucket(bucket));
        let log_key = shared.get_log_key(bucket)?;
        let (key, id) = (Key::for_entry(log_key, sequence), entry.header.id());
        let row = match shared.find_indexed_entry(log_key, sequence)? {
            Some(IndexedEntry::Row(row)) if row.id == id => row,
            // The damaged record is no longer needed.
            Some(IndexedEntry::Packed(pack)) => return Ok(shared.read_packed_entry(bucket, pack, sequence)?.1.id == id),
            _ => return Ok(false),
        };
        let blob: &[u8] = match row.blob.deleted_by {
            Some(_) => &[],
            None if entry.verify_blob().is_ok() => &entry.blob,
            None => return Ok(false),
        };
        let mut stripe = shared.state.get_stripe(log_key).write();
        let mut appender = shared.journal.start_append()?;
        let location = appender.append_record(RecordKind::Entry, &(&entry.header, blob));
        appender.append_record(RecordKind::Repair, &RepairRecord { bucket: *bucket, sequence, id, location });
        drop(appender);
        let previous_byte_count = stripe.memtables.active.get_byte_count();
        shared.state.move_entry(&shared.journal.segments, &mut stripe, key, row, location);
        shared.schedule_flush(stripe.memtables.active.get_byte_count() - previous_byte_count);
        drop(stripe);
        self.check_runs(bucket, sequence, entry).map(|()| true)
    }

    /// Journals the size to which a loss has reduced the bucket's log, so that every later replay skips the records beyond
    /// it. Compaction keeps an update of the info.
    pub(crate) fn record_truncation(&self, bucket: &BucketId) -> Result<(), StorageError> {
        let Some(state) = self.load_bucket(bucket)? else { return Ok(()) };
        self.journal_update(BucketUpdate { is_info_changed: true, ..state.to_update() }, false).map(drop)
    }

    /// Forgets, as lost state, each pending value whose staged entries are damaged.
    pub(crate) fn drop_damaged_pending(&self) -> Result<(), StorageError> {
        for bucket in self.list_pending_buckets() {
            let stripe = self.shared.state.get_stripe(self.shared.hasher.hash_bucket(&bucket));
            let Some(pending) = stripe.read().get_pending(&bucket)? else { continue };
            match pending.list_staged().iter().try_for_each(|&staged| self.shared.read_staged(staged).map(drop)) {
                Err(StorageError::Damaged(reason)) => tracing::error!(%bucket, reason, "a pending vote is lost"),
                result => {
                    result?;
                    continue;
                }
            }
            self.shared.directory.set_marker(Marker::LostBucket(bucket))?;
            let Some(state) = self.load_bucket(&bucket)? else { continue };
            self.clone().write_update(BucketUpdate { pending: None, ..state.to_update() })?;
        }
        Ok(())
    }

    fn journal_update(&self, update: BucketUpdate<'_>, is_log_deleted: bool) -> Result<JournalSequence, StorageError> {
        let shared = &*self.shared;
        let hashes = if let NewEntries::Copied { hashes, .. } = update.entries { hashes } else { update.staged_hashes };
        let record = UpdateRecord {
            bucket: update.info.record.bucket,
            previous_size: update.previous_end.frontier.size(),
            previous_round: update.previous_checkpoint.round,
            is_log_deleted,
            is_near_quota: is_near_quota(&update),
            info: update.is_info_changed.then_some(Cow::Borrowed(update.info)),
            entries: self
                .summarize_entries(update.entries, list_entry_ids(hashes, update.previous_end.frontier.size()))?,
            max_write_time_us: update
                .entries
                .iter()
                .map(|entry| entry.header.write_id.get_time_us())
                .max()
                .unwrap_or(0),
            deletions: list_deletions(update.entries.iter(), update.previous_end.frontier.size()),
            checkpoint: update.checkpoint.map(Cow::Borrowed),
            pending: update.pending.map(|pending| encode_boxed(&EncodedPending(pending))),
        };
        let bucket_key = shared.hasher.hash_bucket(&record.bucket);
        let encoded = EncodedRecords::from_record(RecordKind::Update, &record);
        if record.is_pending_only() {
            let mut stripe = shared.state.get_stripe(bucket_key).write();
            let location = shared.journal.start_append()?.append_encoded(&encoded);
            stripe.apply_pending(record.bucket, record.pending);
            shared.schedule_flush(0);
            return Ok(location.get_end());
        }
        let changes_rows = is_log_deleted || !record.deletions.is_empty();
        let _row_lock = changes_rows.then(|| shared.state.lock_rows(bucket_key));
        let stored_prefix = shared.get_head_prefix(bucket_key)?;
        let head = Head {
            prefix: stored_prefix.unwrap_or_default(),
            info: Cow::Borrowed(update.info),
            end: update.previous_end.clone_for_append(),
            checkpoint: *update.previous_checkpoint,
        };
        let mut update =
            PreparedUpdate::new(&shared.state, &shared.tree, bucket_key, record, head, stored_prefix.is_none())
                .map_err(|error| shared.handle_index_error(error))?;
        update.hashes = hashes;

        let mut stripe = shared.state.get_stripe(bucket_key).write();
        let location = {
            // The anchor's leaves must be in journal order.
            let mut global = shared.state.global.write();
            let mut appender = shared.journal.start_append()?;
            let location = appender.append_encoded(&encoded);
            global.add_update(&shared.journal.segments, &update, location);
            global.write_full_chunk(&mut appender);
            location
        };
        let previous_byte_count = stripe.memtables.active.get_byte_count();
        shared.state.apply_update(&shared.journal.segments, &mut stripe, update, location);
        if changes_rows {
            shared.journal_compactor.signal.request_work();
        }
        // All shards share the count of unflushed bytes, so an update adds to it only in whole steps.
        let step_bytes = shared.config.memtable_bytes / FLUSH_STEP_COUNT + 1;
        let step_count = stripe.memtables.active.get_byte_count() / step_bytes - previous_byte_count / step_bytes;
        shared.schedule_flush(step_count * step_bytes);
        Ok(location.get_end())
    }

    /// Journals copied entries, and locates staged ones.
    fn summarize_entries(
        &self,
        entries: NewEntries<'_>,
        mut known_ids: impl Iterator<Item = Digest>,
    ) -> Result<SmallVec<[EntrySummary; 1]>, StorageError> {
        let mut summarize_entry = |entry: &Entry, deleted_by, location| EntrySummary {
            id: known_ids.next().unwrap_or_else(|| entry.header.id()),
            blob: BlobState {
                length: entry.header.blob_length,
                is_deletable: entry.header.kind == EntryKind::Blob,
                deleted_by,
            },
            location,
        };
        match entries {
            NewEntries::None => Ok(SmallVec::new()),
            NewEntries::Copied { entries, deleted_by, .. } => {
                check_write_size(entries.iter())?;
                let records = EncodedRecords::from_entries(entries.iter().map(|entry| (entry, ())));
                let mut end = self.shared.journal.start_append()?.append_encoded(&records).position;
                let summarize_copy = |(entry, &deleted_by): (&Entry, _)| {
                    let location =
                        Location { position: end, length: EMPTY_ENTRY_RECORD_BYTES + entry.blob.len() as u32 };
                    end = location.get_end();
                    summarize_entry(entry, deleted_by, location)
                };
                Ok(entries.iter().zip(deleted_by).map(summarize_copy).collect())
            }
            NewEntries::Staged(staged, entries) => {
                let mut summaries = SmallVec::with_capacity(entries.len());
                let mut position = staged.position;
                for signed in entries {
                    let length = (HEADER_BYTES + borsh::object_length(&(&signed.entry, &signed.signature))?) as u32;
                    summaries.push(summarize_entry(&signed.entry, None, Location { position, length }));
                    position += u64::from(length);
                }
                let length = position - staged.position;
                if length != u64::from(staged.length) {
                    return Err(build_input_error(format!("entries of {length} bytes are not those of {staged:?}")));
                }
                Ok(summaries)
            }
        }
    }
}

/// Lists the IDs in `hashes`, which has each entry's ID, its leaf and the nodes that it completes.
fn list_entry_ids(mut hashes: &[Digest], first_sequence: u64) -> impl Iterator<Item = Digest> {
    (first_sequence..).map_while(move |sequence| Some(hashes.split_off(..2 + sequence.trailing_ones() as usize)?[0]))
}

/// Returns true if a checkpoint on either side of `update` could prove that some blob did not fit the quota.
fn is_near_quota(update: &BucketUpdate<'_>) -> bool {
    let later_bytes = update.checkpoint.map_or(0, |signed| signed.checkpoint.live_byte_count);
    let live_bytes = later_bytes.max(update.previous_checkpoint.live_byte_count);
    update.info.limits.is_some_and(|limits| limits.quota_bytes.saturating_sub(live_bytes) < MAX_BLOB_BYTES as u64)
}

fn check_write_size<'a>(entries: impl ExactSizeIterator<Item = &'a Entry>) -> Result<(), StorageError> {
    let entry_count = entries.len();
    let byte_count: usize = entries.map(|entry| entry.blob.len()).sum();
    if entry_count > MAX_WRITE_ENTRIES || byte_count > MAX_WRITE_BYTES {
        return Err(build_input_error(format!(
            "{entry_count} entries of {byte_count} bytes exceed {MAX_WRITE_ENTRIES} entries or {MAX_WRITE_BYTES} bytes"
        )));
    }
    Ok(())
}
