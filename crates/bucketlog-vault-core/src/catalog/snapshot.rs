//! The catalog as two lists of rows: those of the current files, and those of the history.
//!
//! A page ends after a row whose hash says so. A change therefore alters few pages, and a compaction reuses the others.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, encode};

use super::chunks::{PackInfo, PackUsage, Placement};
use super::summary::{PathHash, hash_path};
use super::{Attachment, Catalog, ChunkLocation, EditTable, Rename, Version, VersionState, VersionSummary};
use crate::VaultPath;
use crate::envelope::PACK_BYTES;

const MEAN_PAGE_ROWS: u16 = 2048;
/// Precedes the words of the [`EditTable`] among the [`Row::CollectedSize`] rows.
const EDIT_TABLE_TAG: u64 = u64::MAX;
/// Precedes the words of the shares' version offsets, which end at [`EDIT_TABLE_TAG`].
const RENUMBERING_TAG: u64 = u64::MAX - 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Row {
    /// `locations` has one list per chunk.
    Version {
        path: VaultPath,
        version: Version,
        locations: Vec<Vec<ChunkLocation>>,
    },
    Summary(PathHash, VersionSummary),
    Pack {
        sequence: u64,
        info: PackInfo,
        uncommitted_chunks: Vec<(Digest, ChunkLocation)>,
    },
    Reserve(u64),
    Closed(Range<u64>),
    Deleted(Range<u64>),
    Authenticated(Range<u64>),
    /// The last such row has [`Catalog::collected_size`]. The others hold the version offsets and the [`EditTable`].
    CollectedSize(u64),
    /// A [`Catalog::lost_history_size`] other than 0.
    LostHistorySize(u64),
    /// The path is the source.
    Rename(VaultPath, Rename),
    Attachment(Box<Attachment>),
    FormerAttachment(Box<Attachment>),
}

impl Catalog {
    /// Returns the pages from which a device can list, read and change the current files.
    pub fn encode_current_pages(&self) -> Vec<Vec<u8>> {
        let current = self.versions.iter().filter_map(|(path, versions)| Some((path, versions.last()?)));
        let versions = current.filter(|item| item.1.node().is_some()).map(|(path, version)| self.to_row(path, version));
        let rows = versions
            .chain(self.chunks.list_uncommitted_packs().map(to_pack_row))
            .chain(self.attachments.list_shares().map(|item| Row::Attachment(item.clone().into())))
            .chain(self.attachments.list_former().map(|item| Row::FormerAttachment(item.clone().into())))
            .chain(self.chunks.reserves.iter().copied().map(Row::Reserve))
            .chain(self.chunks.closed.iter().cloned().map(Row::Closed))
            .chain(self.chunks.deleted.iter().cloned().map(Row::Deleted));
        let words = [EDIT_TABLE_TAG].into_iter().chain(self.edits.encode_words()).chain([self.collected_size]);
        let mut renumberings = self.attachments.encode_renumberings().peekable();
        let words = renumberings.peek().map(|_| RENUMBERING_TAG).into_iter().chain(renumberings).chain(words);
        split_pages(rows.chain(words.map(Row::CollectedSize)))
    }

    /// Returns the pages of everything else. They omit the names of paths that have no restorable version.
    pub fn encode_history_pages(&self) -> Vec<Vec<u8>> {
        let (mut rows, mut dropped_paths, mut summaries) = (Vec::new(), Vec::new(), self.summaries.clone());
        for (path, versions) in &self.versions {
            let is_restorable = |version: &Version| version.node().is_some_and(|node| self.chunks.has_content(node));
            if self.get_current(path).is_none() && !versions.iter().any(is_restorable) {
                summaries.insert(hash_path(path), self.list_summaries(path));
                dropped_paths.push(path);
                continue;
            }
            let old_versions = &versions[..versions.len() - usize::from(self.get_current(path).is_some())];
            // The first of consecutive discarded versions stays, so that a read as of any of them fails.
            let is_discarded = |version: &Version| version.state == VersionState::Discarded;
            let runs = old_versions.chunk_by(|left, right| is_discarded(left) && is_discarded(right));
            rows.extend(runs.map(|run| self.to_row(path, &run[0])));
        }
        summaries.extend(self.summarize_dropped_paths(&dropped_paths));
        let summary_rows =
            summaries.iter().flat_map(|(hash, list)| list.iter().map(|summary| Row::Summary(*hash, *summary)));
        let packs = self.chunks.list_pack_usage().filter(|pack| pack.uncommitted_chunks.is_empty());
        let is_kept =
            |path: &VaultPath| self.versions.contains_key(path) && dropped_paths.binary_search(&path).is_err();
        let renames = self.list_kept_renames(is_kept).into_iter();
        let rename_rows = renames.map(|(source, rename)| Row::Rename(source.clone(), rename.clone()));
        let rows = rows.into_iter().chain(rename_rows).chain(summary_rows).chain(packs.map(to_pack_row));
        let rows = rows.chain([Row::CollectedSize(self.collected_size)]);
        let rows = rows.chain((self.lost_history_size > 0).then_some(Row::LostHistorySize(self.lost_history_size)));
        split_pages(rows.chain(self.chunks.authenticated.iter().cloned().map(Row::Authenticated)))
    }

    /// Decodes concatenated pages: those of the history, if any, and then the current ones.
    pub fn decode_pages(mut bytes: &[u8]) -> io::Result<Self> {
        let mut catalog = Self { has_version_2_record: true, ..Self::default() };
        let mut words = Vec::new();
        while !bytes.is_empty() {
            match Row::deserialize(&mut bytes)? {
                Row::CollectedSize(word) => words.push(word),
                row => catalog.apply_row(row)?,
            }
        }
        catalog.collected_size = words.pop().unwrap_or(0);
        if let Some(index) = words.iter().position(|word| *word == EDIT_TABLE_TAG) {
            catalog.edits = EditTable::decode_words(&words[index + 1..]);
            if let Some(start) = words[..index].iter().position(|word| *word == RENUMBERING_TAG) {
                catalog.attachments.decode_renumberings(&words[start + 1..index]);
            }
        }
        // A restore relies on this to never write through a link.
        let is_invalid = |(path, versions): &(&VaultPath, &Vec<Version>)| match versions.last().map(|last| &last.state)
        {
            Some(VersionState::Stored(_)) => !path.parent().is_some_and(|parent| catalog.is_directory(&parent)),
            state => state != Some(&VersionState::Removed),
        };
        if let Some((path, _)) = catalog.versions.iter().find(is_invalid) {
            return Err(io::Error::other(format!(
                "the current version of {path} is discarded or has no parent directory"
            )));
        }
        Ok(catalog)
    }

    /// Ignores a [`Row::CollectedSize`], whose meaning depends on the other rows.
    pub(super) fn apply_row(&mut self, row: Row) -> io::Result<()> {
        let chunks = &mut self.chunks;
        match row {
            Row::Version { path, version, locations } => {
                self.restore_locations(&version, locations);
                self.add_version(path, version);
            }
            Row::Summary(hash, summary) => self.summaries.entry(hash).or_default().push(summary),
            Row::Pack { sequence, info, uncommitted_chunks } => {
                chunks.restore_pack(sequence, info);
                for (hash, location) in uncommitted_chunks {
                    chunks.add_location(hash, location, Placement::Last);
                }
            }
            Row::Closed(range) | Row::Deleted(range) | Row::Authenticated(range) if range.is_empty() => {
                return Err(io::Error::other(format!("the range {range:?} is empty")));
            }
            Row::Rename(source, rename) => self.insert_rename(source, rename),
            Row::CollectedSize(_) => {}
            Row::Attachment(attachment) => self.attachments.insert_share(*attachment),
            Row::FormerAttachment(attachment) => self.attachments.insert_former(*attachment),
            Row::LostHistorySize(log_size) => self.lost_history_size = self.lost_history_size.max(log_size),
            Row::Reserve(sequence) => drop(chunks.reserves.insert(sequence)),
            Row::Closed(range) => chunks.closed.insert(range),
            Row::Deleted(range) => chunks.deleted.insert(range),
            Row::Authenticated(range) => chunks.authenticated.insert(range),
        }
        Ok(())
    }

    pub(super) fn restore_locations(&mut self, version: &Version, locations: Vec<Vec<ChunkLocation>>) {
        for (hash, locations) in version.node().into_iter().flat_map(|node| node.chunks()).zip(locations) {
            locations.into_iter().for_each(|location| self.chunks.add_location(*hash, location, Placement::Last));
        }
    }

    fn to_row(&self, path: &VaultPath, version: &Version) -> Row {
        let chunks = version.node().into_iter().flat_map(|node| node.chunks());
        let locations = chunks.map(|hash| self.chunks.list_locations(hash).to_vec()).collect();
        Row::Version { path: path.clone(), version: version.clone(), locations }
    }
}

fn to_pack_row(PackUsage { sequence, info, uncommitted_chunks, .. }: PackUsage) -> Row {
    Row::Pack { sequence, info, uncommitted_chunks }
}

/// A row that exceeds the room in a page continues in the next one.
fn split_pages(rows: impl Iterator<Item = Row>) -> Vec<Vec<u8>> {
    let (mut pages, mut pending) = (Vec::new(), Vec::new());
    let mut rows = rows.map(|row| encode(&row)).peekable();
    while let Some(row) = rows.next() {
        let [first, second, ..] = *blake3::hash(&row).as_bytes();
        pending.extend(row);
        if u16::from_le_bytes([first, second]).is_multiple_of(MEAN_PAGE_ROWS) || rows.peek().is_none() {
            pages.extend(std::mem::take(&mut pending).chunks(PACK_BYTES).map(<[u8]>::to_vec));
        }
    }
    pages
}
