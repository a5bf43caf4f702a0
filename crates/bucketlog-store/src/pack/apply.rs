//! How a pack changes the state in memory. Writing and replay share this code.

use std::borrow::Cow;

use bucketlog_protocol::StorageError;

use super::{Pack, PackRecord};
use crate::index::{BucketKey, EntryRow, Head, IndexedEntry, Key, Tree};
use crate::journal::frame::Location;
use crate::journal::segments::Segments;
use crate::record::{EntrySummary, UpdateRecord, list_deletions};
use crate::state::{GlobalState, State};
use crate::stripe::Stripe;
use crate::update::PreparedUpdate;

impl Stripe {
    /// Points the rows of the entries of `record`, which is at `location`, to it. `rows` are their current values.
    pub fn apply_pack(&mut self, log_key: BucketKey, record: &PackRecord, location: Location, rows: &[IndexedEntry]) {
        for (sequence, _) in record.get_sequences().zip(rows).filter(|(_, row)| **row != IndexedEntry::Absent) {
            self.memtables.active.replace_row(Key::for_entry(log_key, sequence), &IndexedEntry::Packed(location));
        }
    }
}

impl GlobalState {
    /// Counts the pack at `location` as needed, and the records of `replaced_rows` as deleted.
    pub fn add_pack(
        &mut self,
        segments: &Segments,
        log_key: BucketKey,
        record: &PackRecord,
        location: Location,
        replaced_rows: &[IndexedEntry],
    ) {
        let usage = &mut self.summary.usage;
        usage.add_bytes(segments, location.position, location.length);
        usage.add_expiring_bytes(segments, location.position, record.count_dispute_bytes(), record.unix_seconds);
        usage.release_entries(segments, log_key, replaced_rows);
    }
}

impl State {
    /// Appends the entries of `pack`, which is at `location`, that follow `head`. Only replay needs this.
    pub fn append_pack(
        &self,
        (tree, segments): (&Tree, &Segments),
        bucket_key: BucketKey,
        head: Head<'_>,
        pack: &Pack,
        location: Location,
    ) -> Result<(), StorageError> {
        let (log_key, size) = (head.prefix.get_log_key(bucket_key), head.end.frontier.size());
        let entries = Vec::from_iter(pack.list_entries(size));
        let summarize_row = |&EntryRow { id, blob, location, .. }: &EntryRow| EntrySummary { id, blob, location };
        let checkpoint = pack.record.get_last_checkpoint().filter(|signed| signed.checkpoint.size > size);
        let record = UpdateRecord {
            bucket: pack.record.bucket,
            previous_size: size,
            previous_round: head.checkpoint.round,
            is_log_deleted: false,
            is_near_quota: false,
            info: None,
            entries: entries.iter().map(|entry| summarize_row(&entry.1)).collect(),
            max_write_time_us: entries.iter().map(|entry| entry.0.header.write_id.get_time_us()).max().unwrap_or(0),
            deletions: list_deletions(entries.iter().map(|entry| &entry.0), size),
            checkpoint: checkpoint.map(Cow::Borrowed),
            pending: None,
        };
        let update = PreparedUpdate::new(self, tree, bucket_key, record, head, false)?;
        let stripe = self.get_stripe(bucket_key);
        self.apply_update(segments, &mut stripe.write(), update, location);
        let rows = self.read_entry_rows(tree, log_key, pack.record.get_sequences())?;
        stripe.write().apply_pack(log_key, &pack.record, location, &rows);
        Ok(())
    }
}
