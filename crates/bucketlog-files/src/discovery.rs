//! Finds the latest snapshot and the metadata entries after it, without downloading the packs between them.
//!
//! The search runs backwards. Each entry of a vault has a [`Link`], so the search reads the last entry, and then the
//! entries that its link lists. A link could omit other writers' records, so it counts only if its author is
//! [trusted](Keyring::is_trusted). Every entry that no such link covers is examined.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use super::envelope::{BodyKind, Link, SnapshotPointer};
use super::error::Result;
use super::keyring::Keyring;
use super::record::{RecordOutline, clip_ranges};
use super::replica::{MAX_OUTLINE_PAGES, MetadataEntry, decode_outline_page};
use super::source::{EntrySource, collect_ranges};
use super::{Author, StoredEntry};

/// The most entries that one step reads where there is no link. Steps start at 1 entry and double.
const MAX_SCAN_LENGTH: u64 = 256;
/// Up to this many new entries are requested at once, which is faster than following their links.
const MAX_SHORT_TAIL_ENTRIES: usize = 8;
/// A further request, for a snapshot or for the grants, is made only to skip this many entries.
const MIN_SKIPPED_ENTRIES: u64 = 64;

/// How much of the log a replica reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReplayDepth {
    /// The current files.
    Current,
    /// Also the old versions.
    History,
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
    pub links: Links,
}

/// What the links that a search has read say.
#[derive(Default)]
pub(super) struct Links {
    /// Those whose authors are not checked yet.
    unchecked: Vec<(Author, Link)>,
    trusted: Vec<Link>,
    /// The highest end of a trusted link. Other links add nothing below it.
    trusted_end: u64,
    /// The entries that untrusted links omit.
    likely_packs: RangeSet<u64>,
    /// The latest snapshot or compaction of a trusted link.
    trusted_pointer: Option<SnapshotPointer>,
    /// The record of the latest compaction of a trusted link.
    trusted_compaction_record: Option<u64>,
    /// The latest compaction of another link. It is valid only with the signature of a key that may delete.
    untrusted_pointer: Option<SnapshotPointer>,
}

impl Search<'_> {
    /// Returns the metadata entries of the range that follow [`Self::get_snapshot`], in order.
    pub async fn find_metadata(&mut self, source: &mut EntrySource<'_>) -> Result<Vec<MetadataEntry>> {
        let (mut found, mut end, mut scan_length) = (BTreeSet::new(), self.range.end, 1);
        let mut large_packs = RangeSet::new();
        let sequences: Vec<u64> =
            self.skipped_entries.gaps(&self.range).flatten().take(MAX_SHORT_TAIL_ENTRIES + 1).collect();
        // Offline, the index's link lists the metadata, and the packs are not cached.
        if self.follows_version_2 && !source.is_offline && sequences.len() <= MAX_SHORT_TAIL_ENTRIES {
            self.skipped_entries.extend(source.load_except_packs(sequences).await?);
        }
        while end > self.get_start() {
            let (min_start, links) = (self.get_start(), &mut self.links.trusted);
            links.retain(|link| link.range.start < end);
            let covering_links = links.iter().filter(|link| link.range.end >= end);
            if let Some(link) = covering_links.min_by_key(|link| link.range.start) {
                let start = link.range.start.max(min_start);
                let runs = clip_ranges(&link.runs, end).map(|run| run.start.max(start)..run.end);
                let runs: RangeSet<u64> = runs.filter(|run| !run.is_empty()).collect();
                let listed: RangeSet<u64> = runs.iter().flat_map(|run| self.skipped_entries.gaps(run)).collect();
                let blobs = BTreeSet::from_iter(link.runs.iter().filter(|run| run.is_empty()).map(|run| run.start));
                source.load_entries(&listed | &self.list_snapshot_entries()).await?;
                // A listed entry counts even if it is deleted, so that replay reports the loss.
                for sequence in listed.into_iter().flatten() {
                    self.inspect_entry(source, &source.entries[&sequence]);
                    if !(blobs.contains(&sequence) && source.entries[&sequence].blob.is_empty()) {
                        found.insert(sequence);
                    }
                }
                (end, scan_length) = (start, 1);
            } else if let Some(data_run) = self.skipped_entries.get(&(end - 1)) {
                end = data_run.start;
            } else {
                let link_end = links.iter().map(|link| link.range.end).max().unwrap_or(0);
                let start = end.saturating_sub(scan_length).max(min_start).max(link_end);
                let start = self.skipped_entries.overlapping(start..end).next_back().map_or(start, |run| run.end);
                // The device's own record is loaded. Doubling after it would make the first request download two packs.
                let growth_factor =
                    if (start..end).all(|sequence| source.entries.contains_key(&sequence)) { 1 } else { 2 };
                large_packs.extend(source.find_large_packs(start..end, &self.links.likely_packs).await);
                found.extend(self.scan_entries(source, large_packs.gaps(&(start..end)).collect()).await?);
                (end, scan_length) = (start, (scan_length * growth_factor).min(MAX_SCAN_LENGTH));
            }
            self.check_links(source, end).await?;
        }
        // Lengths mean nothing in version 1, whose records are valid up to the first one of version 2.
        if !self.follows_version_2 && self.get_snapshot().is_none() {
            let is_version_2_record = |sequence: &&u64| {
                let header = source.keyring.open_header(&source.entries[sequence].blob);
                header.is_some_and(|header| !header.is_version_1 && matches!(header.body_kind, BodyKind::Record { .. }))
            };
            found.iter().find(is_version_2_record).inspect(|record| large_packs.remove(**record..u64::MAX));
            found.extend(self.scan_entries(source, large_packs).await?);
        }
        let list_parts = |sequence: u64| {
            let header = source.keyring.open_header(&source.entries[&sequence].blob);
            header.map(|header| header.body_kind.list_parts(sequence)).unwrap_or_default()
        };
        let found: Vec<(u64, Vec<u64>)> =
            found.range(self.get_start()..).map(|item| (*item, list_parts(*item))).collect();
        let parts = collect_ranges(found.iter().flat_map(|(_, parts)| parts).copied());
        source.load_entries(&parts | &self.list_snapshot_entries()).await?;
        // Another author's entry is no part of a record, so that a compaction does not delete it with that record.
        let to_metadata = |(sequence, parts): (u64, Vec<u64>)| {
            let (entry, parts) = (source.entries[&sequence].clone(), parts.iter().map(|part| &source.entries[part]));
            let is_valid = parts.clone().all(|part| part.author == entry.author || part.blob.is_empty());
            is_valid.then(|| MetadataEntry {
                entry,
                parts: parts.map(|part| part.blob.clone()).collect(),
                outline: None,
            })
        };
        Ok(found.into_iter().filter_map(to_metadata).collect())
    }

    /// Returns the outlines in the outline pages `pages`, oldest first, and in all earlier ones that they list.
    ///
    /// It also loads the other metadata entries between them, for which the entries' links would need many round trips.
    pub async fn load_outlines(
        &mut self,
        source: &mut EntrySource<'_>,
        keyring: &Keyring,
        mut pages: Vec<u64>,
    ) -> Result<BTreeMap<u64, RecordOutline>> {
        let (mut outlines, mut metadata) = (BTreeMap::new(), RangeSet::new());
        while !pages.is_empty() {
            source.load_entries(collect_ranges(pages.iter().copied())).await?;
            let entries = std::mem::take(&mut pages).into_iter().rev().map(|page| &source.entries[&page]);
            for page in entries.filter_map(|entry| decode_outline_page(keyring, entry)) {
                metadata.extend(clip_ranges(&page.link.runs, page.link.range.end));
                outlines.extend(page.outlines.into_iter().map(|outline| (outline.sequence, outline)));
                pages = page.earlier_pages;
            }
            pages.truncate(MAX_OUTLINE_PAGES);
        }
        self.skipped_entries.extend(collect_ranges(outlines.keys().copied()));
        let unknown: RangeSet<u64> = self.skipped_entries.gaps(&(self.get_start()..self.range.end)).collect();
        source.load_entries(&metadata & &unknown).await.map(|()| outlines)
    }

    /// Returns the snapshot that replaces the start of the range, and true if a trusted link points to it.
    pub fn get_snapshot(&self) -> Option<(&SnapshotPointer, bool)> {
        let Links { trusted_pointer, untrusted_pointer, trusted_end, .. } = &self.links;
        let is_later = |pointer: &&SnapshotPointer| pointer.record >= *trusted_end;
        let untrusted = untrusted_pointer.as_ref().filter(is_later).map(|pointer| (pointer, false));
        untrusted.or(trusted_pointer.as_ref().map(|pointer| (pointer, true)))
    }

    /// Returns true if a trusted link calls the result of [`Self::get_snapshot`] a compaction.
    pub fn has_trusted_compaction(&self) -> bool {
        let record = self.links.trusted_compaction_record;
        self.get_snapshot().is_some_and(|(pointer, is_trusted)| is_trusted && Some(pointer.record) == record)
    }

    pub fn get_start(&self) -> u64 {
        self.get_snapshot().map_or(self.range.start, |(pointer, _)| pointer.log_size)
    }

    /// Adds a link of a trusted author, or of this device's own state.
    pub fn add_trusted_link(&mut self, link: Link) {
        let start = self.range.start;
        // The records below a compaction may be deleted, so it is never optional.
        let compaction = link.compaction.as_ref().filter(|pointer| self.is_usable(pointer, &link));
        // Each KiB of the snapshot costs as much as one entry.
        let is_cheaper = |pointer: &&SnapshotPointer| {
            start == 0
                || compaction.is_some()
                || pointer.log_size - start > MIN_SKIPPED_ENTRIES + (pointer.byte_count >> 10)
        };
        let snapshot = link.snapshot.as_ref().filter(|_| self.depth == ReplayDepth::Current);
        let snapshot = snapshot.filter(|pointer| self.is_usable(pointer, &link)).filter(is_cheaper);
        let pointers = self.links.trusted_pointer.iter().chain(compaction).chain(snapshot);
        self.links.trusted_pointer = pointers.max_by_key(|pointer| pointer.record).cloned();
        let record = compaction.map(|pointer| pointer.record);
        self.links.trusted_compaction_record = self.links.trusted_compaction_record.max(record);
        self.links.trusted_end = self.links.trusted_end.max(link.range.end);
        self.links.trusted.push(link);
    }

    fn add_untrusted_link(&mut self, link: Link) {
        let compaction = link.compaction.as_ref().filter(|pointer| self.is_usable(pointer, &link));
        let pointers = self.links.untrusted_pointer.iter().chain(compaction);
        self.links.untrusted_pointer = pointers.max_by_key(|pointer| pointer.log_size).cloned();
        let runs: RangeSet<u64> = clip_ranges(&link.runs, link.range.end).collect();
        self.links.likely_packs.extend(runs.gaps(&link.range));
    }

    fn is_usable(&self, pointer: &SnapshotPointer, link: &Link) -> bool {
        pointer.log_size > self.range.start
            && pointer.is_valid_before(link.range.end)
            && !self.rejected_pointers.contains(pointer)
    }

    /// Adds the unchecked links, latest first. The entries from `end` on are already examined.
    async fn check_links(&mut self, source: &mut EntrySource<'_>, end: u64) -> Result<()> {
        self.links.unchecked.sort_by_key(|(_, link)| link.range.end);
        let mut is_covered = self.links.trusted.iter().any(|link| link.range.start < end && end <= link.range.end);
        while let Some((author, link)) = self.links.unchecked.pop() {
            if source.check_trust(author, !is_covered && end > self.get_start() + MIN_SKIPPED_ENTRIES).await? {
                is_covered |= link.range.start < end && end <= link.range.end;
                self.add_trusted_link(link);
            } else {
                self.add_untrusted_link(link);
            }
        }
        Ok(())
    }

    /// Reads `sequences`, and returns the metadata entries among them.
    async fn scan_entries(&mut self, source: &mut EntrySource<'_>, sequences: RangeSet<u64>) -> Result<Vec<u64>> {
        let headers = source.scan_entries(sequences.clone()).await?;
        let entries = sequences.into_iter().flat_map(|run| source.entries.range(run)).map(|(_, entry)| entry);
        let entries = entries.chain(&headers).inspect(|entry| self.inspect_entry(source, entry));
        let (metadata, others): (Vec<_>, Vec<_>) = entries.partition(|entry| source.is_metadata(entry));
        let deleted = others.into_iter().filter(|entry| entry.blob.is_empty()).map(|entry| entry.sequence).collect();
        let lost = source.select_lost_metadata(deleted).await?;
        Ok(metadata.into_iter().map(|entry| entry.sequence).chain(lost).collect())
    }

    fn list_snapshot_entries(&self) -> RangeSet<u64> {
        let pointer = self.get_snapshot().into_iter();
        collect_ranges(pointer.flat_map(|(pointer, _)| pointer.key_entries.iter().chain(&pointer.first_page)).copied())
    }

    fn inspect_entry(&mut self, source: &EntrySource<'_>, entry: &StoredEntry) {
        // An application appends its blobs itself, so their links may describe another log, as before an import.
        let header = source.keyring.open_header(&entry.blob);
        let link = header.filter(|header| !matches!(header.body_kind, BodyKind::Blob { .. })).map(|header| header.link);
        self.links
            .unchecked
            .extend(link.filter(|link| link.range.end <= entry.sequence).map(|link| (entry.author, link)));
    }
}
