//! How an update changes the state in memory. Writing and replay share this code.

use bucketlog_proof::{Checkpoint, Digest, LogPosition};
use bucketlog_protocol::StorageError;
use foldhash::HashMap;

use crate::anchor::hash_checkpoint;
use crate::deleted_logs::DeletedLog;
use crate::index::pages::decode_slot;
use crate::index::{BucketKey, EntryRow, Head, HeadPrefix, IndexedEntry, Key, Tree, decode_row};
use crate::journal::frame::Location;
use crate::journal::segments::Segments;
use crate::record::UpdateRecord;
use crate::state::{GlobalState, State};
use crate::stripe::Stripe;
use crate::usage::BlobRelease;

/// An update with everything that applying it would otherwise read from the disk or compute under a lock.
pub(crate) struct PreparedUpdate<'a> {
    pub record: UpdateRecord<'a>,
    bucket_key: BucketKey,
    /// The bucket's state before the update.
    head: Head<'a>,
    is_new_bucket: bool,
    anchor_leaf: Option<Digest>,
    /// The entries' [`bucketlog_proof::HashedRange::hashes`], or none.
    pub hashes: &'a [Digest],
    /// The rows of the earlier updates' entries that the update's deletions cover.
    covered_rows: HashMap<u64, IndexedEntry>,
}

impl<'a> PreparedUpdate<'a> {
    /// If `record` has deletions, the caller holds the row lock until the update is applied.
    pub fn new(
        state: &State,
        tree: &Tree,
        bucket_key: BucketKey,
        record: UpdateRecord<'a>,
        head: Head<'a>,
        is_new_bucket: bool,
    ) -> Result<Self, StorageError> {
        let mut covered_rows = HashMap::default();
        for deletion in &record.deletions {
            let sequences = deletion.sequences.start..deletion.sequences.end.min(record.previous_size);
            let rows = state.read_entry_rows(tree, head.prefix.get_log_key(bucket_key), sequences.clone())?;
            covered_rows.extend(sequences.zip(rows));
        }
        let anchor_leaf = record.checkpoint.as_deref().map(hash_checkpoint);
        Ok(Self { record, bucket_key, head, is_new_bucket, anchor_leaf, hashes: &[], covered_rows })
    }
}

impl GlobalState {
    /// Applies the part of the update at `location` that must follow the journal's order across all buckets.
    pub fn add_update(&mut self, segments: &Segments, update: &PreparedUpdate<'_>, location: Location) {
        update.anchor_leaf.into_iter().for_each(|leaf| self.add_anchor_leaf(leaf));
        let summary = &mut self.summary;
        summary.usage.add_bytes(segments, location.position, location.length);
        // An update's entries are adjacent, so they are in one segment.
        if let Some(first_entry) = update.record.entries.first() {
            let byte_count = update.record.entries.iter().map(|entry| entry.blob.get_record_length()).sum();
            summary.usage.add_bytes(segments, first_entry.location.position, byte_count);
            let last_entry = update.record.entries.last().unwrap_or(first_entry);
            summary.add_listing(first_entry.location.position..last_entry.location.get_end(), location.position);
        }
        if update.record.is_log_deleted {
            let log_key = update.head.prefix.get_log_key(update.bucket_key);
            let (log_start, size) = (update.head.prefix.log_start.unwrap_or(0), update.head.end.frontier.size());
            summary.deleted_logs.get_or_insert(location.position, DeletedLog { log_key, log_start, size });
            summary.unreleased_logs.push_back(DeletedLog { log_key, log_start, size });
        }
    }
}

impl State {
    /// Applies the rest of the update at `location` to `stripe`, the bucket's.
    pub fn apply_update(
        &self,
        segments: &Segments,
        stripe: &mut Stripe,
        update: PreparedUpdate<'_>,
        location: Location,
    ) {
        let PreparedUpdate { record, bucket_key, mut head, is_new_bucket, hashes, covered_rows, .. } = update;
        stripe.summary.bucket_count += u64::from(is_new_bucket);
        stripe.summary.live_blob_bytes -= head.checkpoint.live_byte_count;
        if record.is_log_deleted {
            stripe.summary.entry_count = stripe.summary.entry_count.wrapping_sub(head.end.frontier.size());
            stripe.summary.blob_bytes = stripe.summary.blob_bytes.wrapping_sub(head.end.byte_count);
            (head.prefix, head.end) = (HeadPrefix::for_new_log(location.position), LogPosition::default());
            head.checkpoint = Checkpoint::initial(record.bucket);
        }
        let log_key = head.prefix.get_log_key(bucket_key);
        stripe.append_entries(log_key, &record, hashes, location, &mut head);
        self.delete_blobs(segments, stripe, log_key, &record, &covered_rows);
        stripe.apply_pending(record.bucket, record.pending);
        let memtable = &mut stripe.memtables.active;
        if let Some(signed) = &record.checkpoint {
            if record.previous_size > head.checkpoint.size {
                memtable.insert_row(Key::for_catch_up_checkpoint(log_key, signed.checkpoint.size), &location);
            }
            (head.checkpoint, head.prefix.checkpoint_location) = (signed.checkpoint, Some(location));
        }
        stripe.summary.live_blob_bytes += head.checkpoint.live_byte_count;
        if let Some(info) = record.info {
            memtable.insert_row(Key::for_bucket(bucket_key), &(record.bucket, info.incarnation));
            (head.info, head.prefix.info_position) = (info, location.position);
        }
        self.store_head(stripe, bucket_key, head);
    }

    pub fn store_head(&self, stripe: &mut Stripe, bucket_key: BucketKey, head: Head<'_>) {
        let row = stripe.summary.providers.build_row(head.prefix, &head.info, head.end, head.checkpoint);
        stripe.heads.insert_row(bucket_key, stripe.memtables.active.insert_row(Key::for_head(bucket_key), &row));
    }

    /// Points `row`, which is at `key` of `stripe`, at the entry's new copy.
    pub fn move_entry(&self, segments: &Segments, stripe: &mut Stripe, key: Key, row: EntryRow, location: Location) {
        let usage = &mut self.global.write().summary.usage;
        usage.release_entry_record(segments, key.get_log_key(), &row);
        usage.add_bytes(segments, location.position, row.blob.get_record_length());
        stripe.memtables.active.replace_row(key, &IndexedEntry::Row(EntryRow { location, ..row }));
    }

    fn delete_blobs(
        &self,
        segments: &Segments,
        stripe: &mut Stripe,
        log_key: BucketKey,
        record: &UpdateRecord<'_>,
        covered_rows: &HashMap<u64, IndexedEntry>,
    ) {
        let mut released = Vec::new();
        for deletion in &record.deletions {
            for sequence in deletion.sequences.clone() {
                let (memtable, key) = (&mut stripe.memtables.active, Key::for_entry(log_key, sequence));
                // The active memtable has the rows that this update has added or changed.
                let newer_row = memtable.get_value(&key).and_then(|value| decode_row(value).ok());
                let find_in_page =
                    || decode_slot(memtable.get_value(&Key::for_entry_page(log_key, sequence))?, sequence).ok()?;
                let row = newer_row.or_else(|| covered_rows.get(&sequence).cloned()).or_else(find_in_page);
                let Some(IndexedEntry::Row(mut row)) = row else { continue };
                if row.blob.is_deletable && row.blob.deleted_by.is_none_or(|other| other > deletion.deleted_by) {
                    released.push(BlobRelease::new(log_key, &row));
                    row.blob.deleted_by = Some(deletion.deleted_by);
                    memtable.replace_row(key, &IndexedEntry::Row(row));
                }
            }
        }
        if !released.is_empty() {
            let usage = &mut self.global.write().summary.usage;
            released.into_iter().for_each(|release| usage.release_blob(segments, release));
        }
    }
}
