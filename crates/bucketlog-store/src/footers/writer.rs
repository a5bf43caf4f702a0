//! Writes the footers of new records, and shrinks those whose records were superseded or compacted away.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::{EntryHeader, EntryKind, encode};
use bucketlog_protocol::StorageError;
use foldhash::HashSet;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::mirror::MirrorState;
use super::summary::{copy_record, get_copied_body, summarize_update};
use super::{DIRECTORY_NAME, Footer, FooterFile, FooterItem, FooterName};
use crate::bulk::MIN_MOVED_BLOB_BYTES;
use crate::journal::frame::RecordKind;
use crate::journal::restoration::apply_compactions;
use crate::journal::scan::ScanItem;
use crate::record::{MetadataRecord, UpdateRecord};
use crate::store::Shared;
use crate::{ScrubStep, Store};

/// A record gets its footer after one to two times this delay.
pub(super) const SHORT_DELAY: Duration = Duration::from_secs(5);
/// On a store with one disk that is busy with small entries, this delay applies instead. Most checkpoints are superseded by then, and their signatures
/// are three quarters of a footer.
const LONG_DELAY: Duration = Duration::from_mins(5);
/// A store is busy if it appends more entries than this per second.
const MAX_IDLE_ENTRY_RATE: u64 = 500;
/// Entries are small if each takes less than this of the journal. Their signatures would then add over 3% to it.
const MIN_LARGE_ENTRY_BYTES: u64 = 16 << 10;
/// The most bytes of the journal that one step reads.
pub(super) const MAX_SCANNED_BYTES: u64 = 64 << 20;
pub(crate) const MAX_FOOTER_BYTES: u64 = 4 << 20;
/// A footer up to this length is merged with the next one.
const MIN_FOOTER_BYTES: u64 = 64 << 10;
/// How long records that cannot be read wait for the next attempt to write their footer.
const READ_RETRY_DELAY: Duration = Duration::from_secs(30);

pub(crate) struct FooterWriter {
    pub(super) state: Mutex<WriterState>,
}

/// The files alone show which positions have footers.
#[derive(Default)]
pub(super) struct WriterState {
    /// The records before this position are due for footers.
    due_end: u64,
    /// The start of this boot. The long delay would otherwise begin again for the earlier records.
    boot_position: u64,
    /// The next `due_end`, when the journal reached it, and the number of entries at that time.
    mark: Option<(u64, Instant, u64)>,
    /// The positions whose footers may have shrunk, and the journal's end at that time.
    pub stale_ranges: VecDeque<(Range<u64>, u64)>,
    /// The positions that are skipped, each until a time.
    pub delayed_ranges: Vec<(Range<u64>, Instant)>,
    /// After a failed write, the time before which no new footer is written.
    retry_time: Option<Instant>,
    pub mirror: MirrorState,
}

impl FooterWriter {
    pub fn new(boot_position: u64) -> Self {
        Self { state: Mutex::new(WriterState { boot_position, ..Default::default() }) }
    }

    /// Makes the records before `end` due, and ends all delays.
    fn request_footers(&self, end: u64) {
        let state = &mut *self.state.lock();
        (state.due_end, state.retry_time, state.mirror.retry_time) = (state.due_end.max(end), None, None);
        state.delayed_ranges.clear();
    }

    /// Skips `positions` for some time after `now`, so that they do not block the later footers.
    pub(super) fn delay_range(&self, positions: Range<u64>, now: Instant) {
        self.state.lock().delayed_ranges.push((positions, now + READ_RETRY_DELAY));
    }

    pub fn request_shrink(&self, positions: Range<u64>, journal_end: u64) {
        self.state.lock().stale_ranges.push_back((positions, journal_end));
    }
}

/// Collects the items of a footer during a scan.
pub(crate) struct FooterBuilder {
    /// True if the footer must be able to replace the data directory's disk, and so has the entries' headers.
    has_entries: bool,
    pub(super) items: Vec<FooterItem>,
    byte_count: u64,
}

impl FooterBuilder {
    pub(super) fn new(has_entries: bool) -> Self {
        Self { has_entries, items: Vec::new(), byte_count: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_FOOTER_BYTES
    }

    pub fn add_item(&mut self, item: &ScanItem<'_>) {
        let (kind, positions, summary) = match *item {
            ScanItem::Record { kind: RecordKind::Identity | RecordKind::Commit, .. } => return,
            ScanItem::Record { kind: RecordKind::Entry, .. } if !self.has_entries => return,
            ScanItem::Record { kind, location, body } => {
                let header =
                    (kind == RecordKind::Entry).then(|| EntryHeader::deserialize(&mut { body }).ok()).flatten();
                let summary = match header
                    .filter(|header| header.kind == EntryKind::Blob && header.blob_length >= MIN_MOVED_BLOB_BYTES)
                {
                    Some(header) => copy_record(&encode(&(header, &[] as &[u8]))),
                    None => copy_record(body),
                };
                (Some(kind), location.position..location.get_end(), summary)
            }
            ScanItem::Gap(ref range) => (None, range.clone(), Vec::new()),
            _ => return,
        };
        self.byte_count += summary.len() as u64;
        self.items.push(FooterItem { kind, positions, summary });
    }
}

impl Store {
    /// Writes or shrinks one footer. Returns what reading its records has found, or `None` if nothing was due.
    ///
    /// Blocks, for good if a bulk disk hangs meanwhile. Another call then uses the other disks.
    pub fn update_footers(&self) -> Result<Option<ScrubStep>, StorageError> {
        let shared = &*self.shared;
        shared.journal.check_active()?;
        let steps = [Self::write_next_footer, Self::mirror_next_footer, Self::shrink_next_footer];
        match steps.into_iter().find_map(|run_step| run_step(self).transpose()).transpose() {
            // A write is repeated after a delay, and a shrink by the next pass of the scrub.
            Err(StorageError::Io(error)) if self.get_failure().is_none() => {
                tracing::warn!(%error, "cannot write a footer");
                Ok(Some(ScrubStep::default()))
            }
            result => result,
        }
    }

    /// Makes all records durable and writes their footers, without the usual delay. Blocks.
    pub fn write_footers(&self) -> Result<(), StorageError> {
        self.sync_journal()?;
        self.shared.footer_writer.request_footers(self.shared.journal.progress.get_durable_sequence());
        while self.update_footers()?.is_some() {}
        Ok(())
    }

    fn write_next_footer(&self) -> Result<Option<ScrubStep>, StorageError> {
        let shared = &*self.shared;
        let Some(hole) = shared.find_due_hole() else { return Ok(None) };
        let is_full = shared.journal.available_bytes.load(Ordering::Relaxed) < shared.config.min_free_bytes;
        if is_full && shared.list_footer_disks(&hole).is_empty() {
            return Ok(None);
        }
        let (has_entries, platform) = (shared.has_footer_mirror(), &shared.config.platform);
        let delay_writes = |_: &StorageError| {
            shared.footer_writer.state.lock().retry_time = Some(platform.get_monotonic_time() + SHORT_DELAY)
        };
        let mut builder = FooterBuilder::new(has_entries);
        let check = self
            .check_and_record(hole.clone(), MAX_SCANNED_BYTES, true, Some(&mut builder))
            .inspect_err(delay_writes)?;
        let end = check.unreadable_start.unwrap_or(check.end).min(check.end);
        if end < check.end {
            shared.footer_writer.delay_range(end..check.end, platform.get_monotonic_time());
        }
        if end > hole.start {
            builder.items.retain(|item| item.positions.start < end);
            builder.items.iter_mut().for_each(|item| item.positions.end = item.positions.end.min(end));
            let draft = FooterDraft { positions: hole.start..end, items: builder.items, has_entries };
            let write_footer = |is_on_bulk_disk| shared.write_footer(&draft, is_on_bulk_disk, None);
            // The data directory holds the footer until a bulk disk takes it.
            write_footer(has_entries)
                .or_else(|error| if has_entries && !is_full { write_footer(false) } else { Err(error) })
                .inspect_err(delay_writes)?;
            shared.journal.segments.remove_obsolete_parity();
        }
        Ok(Some(check.step))
    }

    /// Returns `None` if no footer was due.
    fn shrink_next_footer(&self) -> Result<Option<ScrubStep>, StorageError> {
        let shared = &*self.shared;
        if shared.footer_writer.state.lock().stale_ranges.is_empty() {
            return Ok(None);
        }
        // A mirror must first have the records for which compaction has removed others.
        let max_end = if shared.has_footer_mirror() { shared.find_mirror_end(0..0) } else { u64::MAX };
        let (footers, mut state) = (&shared.journal.segments.footers, shared.footer_writer.state.lock());
        let Some((positions, journal_end)) = state.stale_ranges.pop_front_if(|(_, end)| *end <= max_end) else {
            return Ok(None);
        };
        let file = footers.find_file(positions.start);
        let end = file.as_ref().map_or_else(|| footers.find_next_start(positions.start), |file| file.name.end);
        if end < positions.end {
            state.stale_ranges.push_front((end..positions.end, journal_end));
        }
        drop(state);
        let Some(FooterFile { name, disk_index, .. }) = file else { return Ok(Some(ScrubStep::default())) };
        let loaded =
            shared.check_footer_disk(disk_index).and_then(|()| footers.load_footer(name.start)).or_else(|error| {
                // An unreadable footer is replaced only if the journal can supply its records.
                let check = self.check_and_record(name.start..name.end, u64::MAX, true, None)?;
                if check.needs_rewrite || check.unreadable_start.is_some() {
                    return Err(StorageError::Io(error));
                }
                footers.discard_files(|other| other.name == name);
                Ok(None)
            })?;
        if let Some((FooterFile { name, disk_index, .. }, footer)) = loaded {
            let items = apply_compactions(&shared.journal.segments, shared.journal.seed, &footer.items)?;
            let draft = FooterDraft { positions: name.start..name.end, items, has_entries: name.has_entries };
            // A footer leaves a disk that is being drained or has its records, once there is another.
            let disk_indexes = shared.list_footer_disks(&draft.positions);
            let is_placed = disk_index == 0 || disk_indexes.is_empty() || disk_indexes.contains(&disk_index);
            shared.write_footer(&draft, disk_index > 0, is_placed.then(|| count_bytes(&footer.items)))?;
        }
        Ok(Some(ScrubStep::default()))
    }

    /// Returns the length of the parts of the journal that wait for their footers.
    pub(crate) fn count_unprotected_bytes(&self) -> u64 {
        let shared = &*self.shared;
        let is_protected = |file: &FooterFile| !shared.has_footer_mirror() || file.is_mirrored();
        let holes = shared.journal.segments.footers.list_holes(shared.journal.get_end(), is_protected);
        holes.iter().map(|hole| hole.end - hole.start).sum()
    }
}

/// The contents of a footer before it has a file.
pub(super) struct FooterDraft {
    pub positions: Range<u64>,
    pub items: Vec<FooterItem>,
    pub has_entries: bool,
}

impl Shared {
    pub(super) fn has_footer_mirror(&self) -> bool {
        !self.config.extra_directories.is_empty()
    }

    /// Returns the positions of the first hole that is due.
    fn find_due_hole(&self) -> Option<Range<u64>> {
        let (footers, now) = (&self.journal.segments.footers, self.config.platform.get_monotonic_time());
        let entry_count = self.state.stripes.iter().map(|stripe| stripe.read().summary.entry_count).sum::<u64>();
        let (state, end) = (&mut *self.footer_writer.state.lock(), self.journal.progress.get_durable_sequence());
        let (position, time, previous_count) = *state.mark.get_or_insert((end, now, entry_count));
        let new_count = entry_count.saturating_sub(previous_count);
        let is_busy = !self.has_footer_mirror()
            && new_count as f64 > MAX_IDLE_ENTRY_RATE as f64 * (now - time).as_secs_f64()
            && (end - position) / MIN_LARGE_ENTRY_BYTES < new_count;
        if now - time >= SHORT_DELAY {
            state.due_end = state.due_end.max(state.boot_position);
        }
        if now - time >= if is_busy { LONG_DELAY } else { SHORT_DELAY } {
            (state.due_end, state.mark) = (state.due_end.max(position), Some((end, now, entry_count)));
        }
        state.delayed_ranges.retain(|(_, time)| now < *time);
        if state.retry_time.is_some_and(|time| now < time) {
            return None;
        }
        let delayed_ranges = merge_ranges(state.delayed_ranges.iter().map(|(positions, _)| positions.clone()));
        footers.list_holes(state.due_end, |_| true).into_iter().find_map(|Range { mut start, end }| {
            start = delayed_ranges.iter().find(|delayed| delayed.contains(&start)).map_or(start, |delayed| delayed.end);
            let next_delayed = delayed_ranges.iter().find(|delayed| delayed.start > start);
            Some(start..next_delayed.map_or(end, |delayed| end.min(delayed.start))).filter(|hole| !hole.is_empty())
        })
    }

    /// Writes `draft`, merged with small earlier footers, to a bulk disk or else to the data directory. Does nothing if that
    /// saves little of `stored_bytes`.
    pub(super) fn write_footer(
        &self,
        draft: &FooterDraft,
        is_on_bulk_disk: bool,
        stored_bytes: Option<u64>,
    ) -> Result<(), StorageError> {
        let FooterDraft { positions: Range { mut start, end }, has_entries, .. } = *draft;
        let (footers, journal_end) = (&self.journal.segments.footers, self.journal.progress.get_durable_sequence());
        // The loss of the data directory's disk keeps only what the mirror has.
        let max_position = if self.has_footer_mirror() { self.find_mirror_end(start..end) } else { journal_end };
        let mut items = self.drop_superseded(draft.items.clone(), max_position)?;
        if stored_bytes.is_some_and(|stored_bytes| count_bytes(&items) > stored_bytes / 8 * 7) {
            return Ok(());
        }
        while let Some(previous) = start.checked_sub(1).and_then(|position| footers.find_file(position))
            && previous.name.has_entries == has_entries
            && (is_on_bulk_disk || previous.disk_index == 0)
            && self.check_footer_disk(previous.disk_index).is_ok()
            && let (Ok(previous_bytes), own_bytes) =
                (previous.directory.get_file_length(&previous.name.to_string()), count_bytes(&items))
            && previous_bytes <= MIN_FOOTER_BYTES.max(own_bytes)
            && previous_bytes + own_bytes <= MAX_FOOTER_BYTES
            && let Ok(Some((_, footer))) = footers.load_footer(previous.name.start)
        {
            start = previous.name.start;
            items = self.drop_superseded([&footer.items[..], &items].concat(), max_position)?;
        }
        let (name, footer) = (
            FooterName { start, end, boot_id: self.boot_id, journal_end, has_entries },
            Footer { identity: self.journal.identity, items },
        );
        let mut result = Err(io::Error::other("no bulk disk is writable"));
        for disk_index in if is_on_bulk_disk { self.list_footer_disks(&(start..end)) } else { vec![0] } {
            self.journal.check_active()?;
            let directory = self.journal.segments.disks()[disk_index].root.open_or_create_directory(DIRECTORY_NAME);
            result = directory
                .and_then(|directory| footers.install_file(FooterFile { name, directory, disk_index }, &footer));
            if result.is_ok() {
                break;
            }
        }
        footers.remove_obsolete_files(|disk_index| self.check_footer_disk(disk_index).is_ok());
        Ok(result?)
    }

    /// Fails if the disk is a bulk disk that hangs or has failed.
    fn check_footer_disk(&self, disk_index: usize) -> io::Result<()> {
        let disk = disk_index.checked_sub(1).map(|index| &self.bulk.disks[index]);
        match disk.filter(|disk| disk.is_stalled() || disk.get_failure().is_some()) {
            Some(disk) => Err(io::Error::other(format!("{:?} does not answer", disk.root.path()))),
            None => Ok(()),
        }
    }

    /// Lists the indexes of the bulk disks for the footer of `positions`, the best first.
    pub(super) fn list_footer_disks(&self, positions: &Range<u64>) -> Vec<usize> {
        let segments = &self.journal.segments;
        let starts =
            std::iter::successors(segments.find_start(positions.start), |&start| segments.find_next_start(start));
        let own_indexes = HashSet::from_iter(
            starts.take_while(|start| *start < positions.end).filter_map(|start| segments.get_disk_index(start)),
        );
        let writable_disks = (1..).zip(&self.bulk.disks).filter(|(_, disk)| disk.get_writable_bytes().is_some());
        let mut indexes = Vec::from_iter(writable_disks.map(|(index, _)| index));
        if indexes.iter().any(|index| !own_indexes.contains(index)) {
            indexes.retain(|index| !own_indexes.contains(index));
        }
        indexes.sort_by_key(|&index| xxh3_64(&encode(&(positions.start, index as u64))));
        indexes
    }

    /// Removes the votes, signatures and metadata that a later item, or a record before `max_position`, has superseded.
    fn drop_superseded(&self, items: Vec<FooterItem>, max_position: u64) -> Result<Vec<FooterItem>, StorageError> {
        let (mut updated_buckets, mut signed_buckets) = (HashSet::default(), HashSet::default());
        let (mut keys, mut kept_items) = (HashSet::default(), Vec::with_capacity(items.len()));
        // Replay hashes the signatures of the checkpoints after this position into the next anchor.
        let mut anchored_end = self.state.global.read().summary.anchors.last_position.min(max_position);
        for mut item in items.into_iter().rev() {
            let (position, body) = (item.positions.start, get_copied_body(&item.summary).unwrap_or_default());
            match item.kind {
                Some(RecordKind::Anchor | RecordKind::AnchorChunk) => anchored_end = anchored_end.max(position),
                Some(RecordKind::Metadata) => {
                    if let Ok(record) = borsh::from_slice::<MetadataRecord>(body)
                        && record.into_iter().filter(|(key, _)| keys.insert(key.clone())).count() == 0
                    {
                        continue;
                    }
                }
                Some(RecordKind::Update) if let Ok(record) = borsh::from_slice::<UpdateRecord>(body) => {
                    let (bucket, has_checkpoint) = (record.bucket, record.checkpoint.is_some());
                    let has_later_update = !updated_buckets.insert(bucket);
                    let is_superseded = signed_buckets.contains(&bucket)
                        || (has_later_update && !has_checkpoint)
                        || (position + 1..max_position).contains(&self.get_prefix(&bucket)?.get_round_start());
                    signed_buckets.extend(has_checkpoint.then_some(bucket));
                    if is_superseded && record.is_pending_only() {
                        continue;
                    }
                    if is_superseded && (!has_checkpoint || position < anchored_end) {
                        item.summary = summarize_update(record);
                    }
                }
                _ => (),
            }
            kept_items.push(item);
        }
        kept_items.reverse();
        Ok(kept_items)
    }
}

fn count_bytes(items: &[FooterItem]) -> u64 {
    items.iter().map(|item| item.summary.len() as u64).sum()
}
