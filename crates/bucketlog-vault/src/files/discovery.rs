//! Finds the metadata entries in a range of the log without downloading the packs between them.
//!
//! The search runs backwards. Each entry of a vault has a [`Link`], so the search reads the last entry, and then
//! 64 metadata entries per round trip. Only entries that no link covers are read in full.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::EntryKind;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::envelope::{BodyKind, Link, MAX_LINK_LENGTH, MAX_RECORD_BYTES, PACK_BYTES, open_header};
use super::error::Result;
use super::log::{EntryLog, StoredEntry, read_entry};
use crate::BlobCipher;

/// The most entries that one step reads where there is no link. Steps start at 1 entry and double.
const MAX_SCAN_LENGTH: u64 = 256;
const READ_CONCURRENCY: usize = 16;
const MAX_PART_COUNT: usize = MAX_RECORD_BYTES / PACK_BYTES + 2;

/// A record, key share, policy or deletion, as it is stored.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct MetadataEntry {
    pub entry: StoredEntry,
    /// The blobs of a record's leading pieces.
    pub parts: Vec<Bytes>,
}

/// Returns the metadata entries of `range` in order. `data_entries` are known not to be any.
pub(super) async fn find_metadata(
    log: &dyn EntryLog,
    header_cipher: &BlobCipher,
    range: Range<u64>,
    data_entries: &BTreeSet<u64>,
) -> Result<Vec<MetadataEntry>> {
    let mut search = Search { header_cipher, found: BTreeMap::new(), links: Vec::new() };
    let (mut end, mut scan_length) = (range.end, 1);
    while end > range.start {
        search.links.retain(|link| link.range.start < end);
        let covering_links = search.links.iter().filter(|link| link.range.end >= end);
        if let Some(link) = covering_links.min_by_key(|link| link.range.start).cloned() {
            let covered = link.range.start.max(range.start)..end;
            let sequences = link.sequences.into_iter().take(MAX_LINK_LENGTH).filter(|item| covered.contains(item));
            for entry in read_entries(log, sequences.collect()).await? {
                search.inspect_entry(entry, true);
            }
            (end, scan_length) = (covered.start, 1);
        } else if data_entries.contains(&(end - 1)) {
            end -= 1;
        } else {
            let link_end = search.links.iter().map(|link| link.range.end).max().unwrap_or(0);
            let data_end = data_entries.range(..end).next_back().map_or(0, |sequence| sequence + 1);
            let start = end.saturating_sub(scan_length).max(range.start).max(link_end).max(data_end);
            let mut entries = log.read_entries(start..end);
            while let Some(entry) = entries.try_next().await? {
                search.inspect_entry(entry, false);
            }
            (end, scan_length) = (start, (scan_length * 2).min(MAX_SCAN_LENGTH));
        }
    }
    let mut metadata = Vec::with_capacity(search.found.len());
    for (entry, part_sequences) in search.found.into_values() {
        let parts = read_entries(log, part_sequences).await?.into_iter().map(|part| part.blob).collect();
        metadata.push(MetadataEntry { entry, parts });
    }
    Ok(metadata)
}

async fn read_entries(log: &dyn EntryLog, sequences: Vec<u64>) -> Result<Vec<StoredEntry>> {
    let reads = stream::iter(sequences).map(|sequence| read_entry(log, sequence));
    Ok(reads.buffered(READ_CONCURRENCY).try_collect().await?)
}

struct Search<'a> {
    header_cipher: &'a BlobCipher,
    /// Each metadata entry, with the sequence numbers of its parts.
    found: BTreeMap<u64, (StoredEntry, Vec<u64>)>,
    links: Vec<Link>,
}

impl Search<'_> {
    /// An entry that a link lists is kept even if it is unreadable, so that replay reports the loss.
    fn inspect_entry(&mut self, mut entry: StoredEntry, is_linked: bool) {
        let mut is_metadata = is_linked || entry.kind != EntryKind::Blob;
        let mut part_sequences = Vec::new();
        if let Some((header, _)) = open_header(self.header_cipher, &entry.blob) {
            is_metadata |= header.body_kind.is_metadata();
            if let BodyKind::Record { parts } = header.body_kind {
                part_sequences.extend(parts.into_iter().take(MAX_PART_COUNT).filter(|part| *part < entry.sequence));
            }
            self.links.extend(Some(header.link).filter(|link| link.range.end <= entry.sequence));
        }
        if is_metadata {
            // The blob shares its buffer with the packs of the same response.
            entry.blob = Bytes::copy_from_slice(&entry.blob);
            self.found.insert(entry.sequence, (entry, part_sequences));
        }
    }
}
