//! Finds the latest snapshot and the metadata entries after it, without downloading the packs between them.
//!
//! The search runs backwards. Each entry of a vault has a [`Link`], so the search reads the last entry, and then the
//! entries that its link lists. Only entries that no link covers are all read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use super::StoredEntry;
use super::envelope::{BodyKind, Link, MAX_RECORD_BYTES, PACK_BYTES, SnapshotPointer};
use super::error::Result;
use super::keyring::Keyring;
use super::record::{RecordOutline, clip_ranges};
use super::replica::{MAX_EARLIER_SNAPSHOTS, MetadataEntry, decode_snapshot_record};
use super::source::{EntrySource, collect_ranges};

/// The most entries that one step reads where there is no link. Steps start at 1 entry and double.
const MAX_SCAN_LENGTH: u64 = 256;
const MAX_PART_COUNT: usize = MAX_RECORD_BYTES / PACK_BYTES + 2;
/// A device with state loads a snapshot only to skip this many entries, and one more per KiB of the snapshot.
const MIN_SKIPPED_ENTRIES: u64 = 64;

/// How much of the log a replica reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReplayDepth {
    /// The current files.
    Current,
    /// Also the old versions.
    History,
    /// The same without relying on links, in which a writer could omit the records of others.
    Verified,
}

pub(super) struct Search<'a> {
    pub range: Range<u64>,
    pub depth: ReplayDepth,
    /// True if a record of version 2 precedes `range`.
    pub follows_version_2: bool,
    /// Entries that are known not to be metadata, or whose outlines are loaded.
    pub skipped_entries: RangeSet<u64>,
    /// Pointers whose snapshots did not load.
    pub rejected_pointers: &'a [SnapshotPointer],
    pub links: Vec<Link>,
    /// The snapshot that replaces the start of `range`.
    pub snapshot: Option<SnapshotPointer>,
}

impl Search<'_> {
    /// Returns the metadata entries of the range that follow [`Self::snapshot`], in order.
    pub async fn find_metadata(&mut self, source: &mut EntrySource<'_>) -> Result<Vec<MetadataEntry>> {
        std::mem::take(&mut self.links).into_iter().for_each(|link| self.add_link(link));
        let (mut found, mut end, mut scan_length) = (BTreeSet::new(), self.range.end, 1);
        while end > self.get_start() {
            let min_start = self.get_start();
            self.links.retain(|link| link.range.start < end);
            let covering_links = self.links.iter().filter(|link| link.range.end >= end);
            if let Some(link) = covering_links.min_by_key(|link| link.range.start) {
                let start = link.range.start.max(min_start);
                let runs = clip_ranges(&link.runs, end).map(|run| run.start.max(start)..run.end);
                let runs: RangeSet<u64> = runs.filter(|run| !run.is_empty()).collect();
                let listed: RangeSet<u64> = runs.iter().flat_map(|run| self.skipped_entries.gaps(run)).collect();
                source.load_entries(&listed | &self.list_snapshot_entries()).await?;
                // A listed entry counts even if it is deleted, so that replay reports the loss.
                for sequence in listed.into_iter().flatten() {
                    self.inspect_entry(source, &source.entries[&sequence]);
                    found.insert(sequence);
                }
                (end, scan_length) = (start, 1);
            } else if let Some(data_run) = self.skipped_entries.get(&(end - 1)) {
                end = data_run.start;
            } else {
                let link_end = self.links.iter().map(|link| link.range.end).max().unwrap_or(0);
                let start = end.saturating_sub(scan_length).max(min_start).max(link_end);
                let start = self.skipped_entries.overlapping(start..end).next_back().map_or(start, |run| run.end);
                // The device's own record is loaded. Doubling after it would make the first request download two packs.
                let growth_factor =
                    if (start..end).all(|sequence| source.entries.contains_key(&sequence)) { 1 } else { 2 };
                let may_skip = self.follows_version_2 || self.snapshot.is_some();
                let packs = if may_skip { source.find_large_packs(start..end).await } else { RangeSet::new() };
                let headers = source.scan_entries(packs.gaps(&(start..end)).collect()).await?;
                for entry in source.entries.range(start..end).map(|(_, entry)| entry).chain(&headers) {
                    self.inspect_entry(source, entry);
                    found.extend(source.is_metadata(entry).then_some(entry.sequence));
                }
                (end, scan_length) = (start, (scan_length * growth_factor).min(MAX_SCAN_LENGTH));
            }
        }
        let list_parts = |sequence: u64| match source
            .keyring
            .open_header(&source.entries[&sequence].blob)
            .map(|header| header.body_kind)
        {
            Some(BodyKind::Record { parts }) => {
                parts.into_iter().take(MAX_PART_COUNT).filter(|part| *part < sequence).collect()
            }
            _ => Vec::new(),
        };
        let found: Vec<(u64, Vec<u64>)> =
            found.range(self.get_start()..).map(|item| (*item, list_parts(*item))).collect();
        let parts = collect_ranges(found.iter().flat_map(|(_, parts)| parts).copied());
        source.load_entries(&parts | &self.list_snapshot_entries()).await?;
        let to_metadata = |(sequence, parts): (u64, Vec<u64>)| MetadataEntry {
            entry: source.entries[&sequence].clone(),
            parts: parts.iter().map(|part| source.entries[part].blob.clone()).collect(),
            outline: None,
        };
        Ok(found.into_iter().map(to_metadata).collect())
    }

    pub fn get_start(&self) -> u64 {
        self.snapshot.as_ref().map_or(self.range.start, |pointer| pointer.log_size)
    }

    fn list_snapshot_entries(&self) -> RangeSet<u64> {
        collect_ranges(
            self.snapshot.iter().flat_map(|pointer| pointer.key_entries.iter().chain(&pointer.first_page)).copied(),
        )
    }

    fn inspect_entry(&mut self, source: &EntrySource<'_>, entry: &StoredEntry) {
        if let Some(header) =
            source.keyring.open_header(&entry.blob).filter(|header| header.link.range.end <= entry.sequence)
        {
            self.add_link(header.link);
        }
    }

    fn add_link(&mut self, link: Link) {
        let start = self.range.start;
        let is_usable = |pointer: &&SnapshotPointer| {
            pointer.log_size > start
                && pointer.is_valid_before(link.range.end)
                && !self.rejected_pointers.contains(pointer)
        };
        // The records below a compaction may be deleted, so it is never optional.
        let compaction = link.compaction.as_ref().filter(is_usable);
        let is_cheaper = |pointer: &&SnapshotPointer| {
            start == 0
                || compaction.is_some()
                || pointer.log_size - start > MIN_SKIPPED_ENTRIES + (pointer.byte_count >> 10)
        };
        let snapshot =
            link.snapshot.as_ref().filter(|_| self.depth == ReplayDepth::Current).filter(is_usable).filter(is_cheaper);
        self.snapshot =
            self.snapshot.iter().chain(compaction).chain(snapshot).max_by_key(|pointer| pointer.record).cloned();
        self.links.extend((self.depth < ReplayDepth::Verified).then_some(link));
    }
}

/// Returns the outlines in the snapshot records `records`, which are ascending, and in all earlier ones that they list.
pub(super) async fn load_outlines(
    source: &mut EntrySource<'_>,
    keyring: &Keyring,
    mut records: Vec<u64>,
) -> Result<BTreeMap<u64, RecordOutline>> {
    let mut outlines = BTreeMap::new();
    while !records.is_empty() {
        source.load_entries(collect_ranges(records.iter().copied())).await?;
        let entries = std::mem::take(&mut records).into_iter().rev().map(|record| source.entries[&record].clone());
        for snapshot in entries.filter_map(|entry| decode_snapshot_record(keyring, entry)) {
            outlines.extend(snapshot.outlines.into_iter().map(|outline| (outline.sequence, outline)));
            records = snapshot.earlier_records;
        }
        records.truncate(MAX_EARLIER_SNAPSHOTS);
    }
    Ok(outlines)
}
