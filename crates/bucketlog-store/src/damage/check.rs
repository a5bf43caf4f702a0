//! Reads a part of the journal in physical order, and finds its damaged records and the entries that it lacks.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;

use bucketlog_proof::{BucketId, Digest, Entry, decode, encode};
use bucketlog_protocol::StorageError;

use crate::ScrubStep;
use crate::footers::writer::FooterBuilder;
use crate::index::IndexedEntry;
use crate::journal::frame::{HEADER_BYTES, RecordKind};
use crate::journal::scan::{ScanItem, scan_journal};
use crate::pack::PackRecord;
use crate::record::{MetadataRecord, RepairRecord, UpdateRecord};
use crate::state::State;
use crate::store::Shared;

const KNOWN_GAPS_KEY: &str = "store/known-gaps";
/// Exceeds the entries of all open rounds.
const REMEMBERED_ENTRY_COUNT: usize = 1 << 16;
/// A check ends once it has found this many missing entries.
const MAX_MISSING_COUNT: usize = 1 << 16;
/// It also ends once it holds this many bytes of entries to copy.
const MAX_COPIED_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(crate) struct JournalCheck {
    /// The position at which the next check continues.
    pub end: u64,
    pub step: ScrubStep,
    /// From the first to the last record that is damaged, or that lists a missing entry.
    pub damaged_positions: Option<Range<u64>>,
    /// The positions whose bytes were damaged, missing or unreadable, in order.
    pub failed_ranges: Vec<Range<u64>>,
    /// The entries whose records in the journal have failed or are absent, but that can still be read, with their sequence
    /// numbers. A rewrite of their segment, or the deletion of a moved blob, would drop them.
    pub readable_entries: Vec<(u64, Entry)>,
    /// True if a footer stands in for some records, or entries are unreadable.
    pub needs_rewrite: bool,
    pub has_read_errors: bool,
    /// The position of records without a footer that the disk fails to read. The check ends after them.
    pub unreadable_start: Option<u64>,
}

/// The position and the length of the last intact entry records that a sequence of checks has read.
#[derive(Default)]
pub(crate) struct IntactEntries {
    end: u64,
    records: Vec<(u64, u32)>,
}

struct Checker<'a> {
    shared: &'a Shared,
    check: JournalCheck,
    intact: &'a mut Vec<(u64, u32)>,
    finds_dropped_blobs: bool,
    /// The ranges before this check that earlier checks have failed to read.
    earlier_failed_ranges: Vec<Range<u64>>,
    readable_bytes: u64,
}

impl Shared {
    /// Checks the durable records that start in `positions`, up to about `max_bytes`. Requires the check lock.
    ///
    /// A gap that neither a footer covers nor a replay has seen stops the store. Left until a rebuild of the index, faults that
    /// the primaries of a bucket had at different times would take effect together.
    ///
    /// Only if `finds_dropped_blobs` does it look up each intact entry without a blob, to confirm that this is deleted or has moved.
    pub fn check_journal(
        &self,
        positions: Range<u64>,
        max_bytes: u64,
        finds_dropped_blobs: bool,
        mut builder: Option<&mut FooterBuilder>,
    ) -> Result<JournalCheck, StorageError> {
        let (journal, segments) = (&self.journal, &self.journal.segments);
        // The footers and the scrub each continue their own sequence.
        let sequence_index = usize::from(builder.is_some());
        let mut intact = self.damage.intact_entries[sequence_index].lock();
        let dropped_count = match intact.end == positions.start {
            true => intact.records.len().saturating_sub(REMEMBERED_ENTRY_COUNT),
            false => intact.records.len(),
        };
        intact.records.drain(..dropped_count);
        let check = JournalCheck { end: positions.start, ..Default::default() };
        let mut checker = Checker {
            shared: self,
            check,
            intact: &mut intact.records,
            finds_dropped_blobs,
            earlier_failed_ranges: self.list_failed_ranges(0..positions.start),
            readable_bytes: 0,
        };
        let (mut evicted_start, mut is_stopped) = (None, false);
        let scan_end = journal.progress.get_durable_sequence();
        let mut start = positions.start;
        while start < positions.end.min(scan_end) && !is_stopped {
            // A cached page would hide damage on the disk. The scan reports a file that cannot be opened.
            if let Ok((reader, offset)) = segments.open_reader(start)
                && evicted_start.replace(start - offset) != Some(start - offset)
            {
                reader.evict_pages().ok();
            }
            let end = journal.get_file_end(start).min(scan_end);
            let result = scan_journal(segments, journal.seed, start..end, |item| {
                journal.progress.check_failure()?;
                let Some(range) = item.get_positions() else { return Ok(()) };
                let JournalCheck { step, unreadable_start, .. } = &checker.check;
                let is_full = step.byte_count >= max_bytes
                    || step.damaged.len() >= MAX_MISSING_COUNT
                    || checker.readable_bytes >= MAX_COPIED_BYTES
                    || builder.as_ref().is_some_and(|builder| builder.is_full());
                if range.start >= positions.end
                    || (is_full && range.start > positions.start)
                    || unreadable_start.is_some()
                {
                    (checker.check.end, is_stopped) = (range.start, true);
                    return Err(io::Error::from(io::ErrorKind::Interrupted).into());
                }
                builder.iter_mut().for_each(|builder| builder.add_item(&item));
                checker.check_item(item, range)
            });
            match result {
                Err(_) if is_stopped => break,
                Err(StorageError::Io(error)) if journal.progress.check_failure().is_ok() => {
                    tracing::error!(%error, start, "cannot check a journal segment");
                    // The next check must start at a record.
                    let position =
                        Some(checker.check.end.max(start)).filter(|position| *position < end).unwrap_or(start);
                    checker.add_damage(position..end);
                    (checker.check.has_read_errors, is_stopped) = (true, true);
                    checker.check.unreadable_start.get_or_insert(position);
                }
                result => _ = result?,
            }
            (checker.check.end, start) = (end, end);
        }
        let mut check = checker.check;
        check.end = check.end.min(positions.end);
        intact.end = check.end;
        if !check.failed_ranges.is_empty() {
            // The other sequence may have read those records before they failed.
            self.damage.intact_entries[1 - sequence_index].lock().records.clear();
        }
        Ok(check)
    }

    /// Records the gaps that a replay has seen.
    pub fn add_known_gaps(&self, mut gaps: Vec<Range<u64>>) -> Result<(), StorageError> {
        let known_gaps = self.state.load_known_gaps();
        gaps.retain(|gap| !contains_gap(&known_gaps, gap));
        if !gaps.is_empty() {
            let record: MetadataRecord = vec![(KNOWN_GAPS_KEY.into(), Some(encode(&[known_gaps, gaps].concat())))];
            let mut state = self.state.global.write();
            self.journal.start_append()?.append_record(RecordKind::Metadata, &record);
            state.apply_metadata(record);
        }
        Ok(())
    }
}

impl Checker<'_> {
    fn check_item(&mut self, item: ScanItem<'_>, range: Range<u64>) -> Result<(), StorageError> {
        match item {
            ScanItem::Record { kind, location, body } => {
                self.check.step.byte_count += u64::from(location.length);
                match kind {
                    // A footer's copy of an entry may lack the blob.
                    RecordKind::Entry => self.intact.push((location.position, (HEADER_BYTES + body.len()) as u32)),
                    RecordKind::Update if let Ok(record) = borsh::from_slice::<UpdateRecord>(body) => {
                        for (sequence, entry) in (record.previous_size..).zip(&record.entries) {
                            let listed = (entry.location.position, entry.blob.get_record_length());
                            self.check_entry(&record.bucket, sequence, &entry.id, listed, &range)?;
                        }
                    }
                    RecordKind::Repair if let Ok(record) = borsh::from_slice::<RepairRecord>(body) => {
                        let RepairRecord { bucket, sequence, id, location } = record;
                        self.check_entry(&bucket, sequence, &id, (location.position, location.length), &range)?;
                    }
                    RecordKind::Pack
                        if self.finds_dropped_blobs
                            && let Ok(record) = borsh::from_slice::<PackRecord>(body) =>
                    {
                        // A replay of release 0.4 could skip a pack, and keep rows whose records and updates were removed.
                        let log_key = self.shared.get_log_key(&record.bucket)?;
                        let rows = self.shared.read_entry_rows(log_key, record.get_sequences())?;
                        for (sequence, row) in record
                            .get_sequences()
                            .zip(&rows)
                            .filter_map(|(sequence, row)| Some((sequence, row.as_row()?)))
                        {
                            let listed = (row.location.position, row.blob.get_record_length());
                            self.check_entry(&record.bucket, sequence, &row.id, listed, &range)?;
                        }
                    }
                    _ => (),
                }
                // After an error above, the next check repeats this record.
                self.check.end = self.check.end.max(range.end);
                return Ok(());
            }
            ScanItem::Gap(gap) if !contains_gap(&self.shared.state.load_known_gaps(), &gap) => {
                let error = StorageError::Damaged(format!("records at journal positions {gap:?}"));
                return Err(self.shared.handle_index_error(error));
            }
            ScanItem::Gap(_) | ScanItem::Compacted => return Ok(()),
            ScanItem::DamagedEntries { .. } => (),
            ScanItem::Restored { has_read_errors, .. } => {
                self.check.needs_rewrite = true;
                self.check.has_read_errors |= has_read_errors;
            }
            ScanItem::Unreadable { has_only_entries, error, .. } => {
                tracing::error!(%error, has_only_entries, "journal records are unreadable");
                (self.check.needs_rewrite, self.check.has_read_errors) = (true, true);
                self.check.unreadable_start = (!has_only_entries).then_some(range.start);
            }
        }
        self.check.failed_ranges.push(range.clone());
        self.add_damage(range);
        Ok(())
    }

    /// Checks an entry that the record at `listing` locates at `position`, with at least `length` bytes.
    fn check_entry(
        &mut self,
        bucket: &BucketId,
        sequence: u64,
        id: &Digest,
        (position, length): (u64, u32),
        listing: &Range<u64>,
    ) -> Result<(), StorageError> {
        let index = self.intact.binary_search_by_key(&position, |record| record.0);
        let intact_length = index.map_or(0, |index| self.intact[index].1);
        let is_trusted = intact_length > 0 && !self.finds_dropped_blobs && self.check.damaged_positions.is_none();
        if intact_length >= length || is_trusted {
            return Ok(());
        }
        let shared = self.shared;
        let Some(IndexedEntry::Row(row)) = shared.find_indexed_entry(shared.get_log_key(bucket)?, sequence)? else {
            return Ok(());
        };
        // A repair lists the entry's later copy, unless that repair is lost.
        let is_listed = row.location.position == position || shared.journal.segments.is_removed(row.location);
        if row.id != *id
            || !is_listed
            || (row.location.position == position && intact_length >= row.blob.get_record_length())
        {
            return Ok(());
        }
        // The blob has moved, and is checked there.
        if intact_length > 0 && shared.find_bulk_segment(bucket, &row)?.is_some() {
            return Ok(());
        }
        let has_failed = [&self.earlier_failed_ranges, &self.check.failed_ranges]
            .into_iter()
            .any(|ranges| contains_range(ranges, &(position..position + 1)));
        let journal_copy = shared.read_intact_entries(&[&row])?.pop().map(|stored| stored.entry);
        let read_moved_copy = || Ok::<_, StorageError>(shared.read_moved_entries(bucket, &[&row])?.pop().flatten());
        if let Some(entry) = journal_copy.map_or_else(read_moved_copy, |entry| Ok(Some(entry)))? {
            if has_failed || shared.journal.segments.is_removed(row.location) {
                self.readable_bytes += u64::from(row.blob.get_record_length());
                self.check.readable_entries.push((sequence, entry));
                self.add_damage(listing.clone());
            }
        } else {
            shared.damaged_entry_count.fetch_add(1, Ordering::Relaxed);
            self.check.step.damaged.push((*bucket, sequence));
            self.check.step.missing_bytes += u64::from(row.blob.get_record_length());
            self.add_damage(listing.clone());
        }
        Ok(())
    }

    fn add_damage(&mut self, range: Range<u64>) {
        let damaged = self.check.damaged_positions.get_or_insert(range.clone());
        *damaged = damaged.start.min(range.start)..damaged.end.max(range.end);
    }
}

impl State {
    pub fn load_known_gaps(&self) -> Vec<Range<u64>> {
        let state = self.global.read();
        state.summary.metadata.get(KNOWN_GAPS_KEY).and_then(|value| decode(value).ok()).unwrap_or_default()
    }
}

/// Returns true if one of `ranges`, which are ascending, contains all of `range`.
pub(super) fn contains_range(ranges: &[Range<u64>], range: &Range<u64>) -> bool {
    ranges.get(ranges.partition_point(|other| other.end < range.end)).is_some_and(|other| other.start <= range.start)
}

pub(crate) fn contains_gap(known_gaps: &[Range<u64>], gap: &Range<u64>) -> bool {
    [gap.start, gap.end.saturating_sub(1)]
        .iter()
        .all(|position| known_gaps.iter().any(|known| known.contains(position)))
}
