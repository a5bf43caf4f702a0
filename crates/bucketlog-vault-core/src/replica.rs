//! One device's state of a vault: the catalog and the keys after a prefix of the log. It performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::deletion::Deletion;
use bucketlog_proof::{Digest, EntryKind, Policy, PublicKey, decode, encode};
use bytes::Bytes;
use rangemap::RangeSet;

use crate::catalog::{Catalog, RecordOrigin, RecordOutcome};
use crate::envelope::{BodyKind, Link, MAX_LINK_RUNS, MAX_RECORD_BYTES, PACK_BYTES, SnapshotPointer, decompress_bytes};
use crate::error::{Result, VaultError};
use crate::keyring::Keyring;
use crate::record::{Operation, OutlinePage, PageReference, Record, RecordOutline, Snapshot, clip_ranges, hash_chunk};

/// A snapshot is due once it would save a new device this many bytes beyond its own length.
const SNAPSHOT_INTERVAL_BYTES: u64 = 256 << 10;
/// The bytes that a reader receives with each entry, besides its blob.
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// A reader needs a round trip per [`MAX_LINK_RUNS`] runs. With this weight, a snapshot is due after four.
const RUN_OVERHEAD_BYTES: u64 = SNAPSHOT_INTERVAL_BYTES / 4 / MAX_LINK_RUNS as u64;
/// The most sequence numbers in [`Snapshot::outline_pages`].
pub const MAX_OUTLINE_PAGES: usize = 128;
/// A longer record has no outline.
const MAX_OUTLINE_BYTES: usize = 8 << 10;
/// The most blobs that a link marks.
const MAX_LINK_BLOBS: usize = 16;
const MAX_OUTLINE_RUNS: usize = 256;
/// An outline page ends at this length, which leaves room for one more outline, the link and the earlier pages.
const OUTLINE_PAGE_BYTES: usize = PACK_BYTES - 2 * MAX_OUTLINE_BYTES;

/// The key that first appended an entry, which the log proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Author {
    /// The bucket's owner.
    Owner,
    /// Any other key.
    Granted(PublicKey),
    /// Some key other than the owner's, before an import.
    Unknown,
}

/// The parts of a verified entry that an import preserves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredEntry {
    /// The entry's index in the log.
    pub sequence: u64,
    /// The entry's kind.
    pub kind: EntryKind,
    /// The appended bytes, or none if the entry is deleted.
    pub blob: Bytes,
    /// The key that appended it.
    pub author: Author,
}

/// A record, key share, policy or deletion, as it is stored.
#[derive(Clone, Debug)]
pub struct MetadataEntry {
    pub entry: StoredEntry,
    /// The blobs of a record's leading pieces.
    pub parts: Vec<Bytes>,
    /// If present, it replaces the blob, which is empty.
    pub outline: Option<RecordOutline>,
}

impl From<RecordOutline> for MetadataEntry {
    fn from(outline: RecordOutline) -> Self {
        let entry = StoredEntry {
            sequence: outline.sequence,
            kind: EntryKind::Blob,
            blob: Bytes::new(),
            author: Author::Unknown,
        };
        Self { entry, parts: Vec::new(), outline: Some(outline) }
    }
}

pub struct Replica {
    /// All entries below it are applied.
    pub log_size: u64,
    pub catalog: Catalog,
    pub keyring: Keyring,
    /// False if the catalog started from the current files of a snapshot.
    pub has_history: bool,
    /// The record of the snapshot that the catalog started from.
    base_record: Option<u64>,
    /// True if that is a snapshot by a program of version 2, and no compaction.
    pub has_version_2_base: bool,
    /// The first expired record without operations. It follows an import that has omitted metadata.
    first_empty_expired_record: Option<u64>,
    /// All metadata entries from `metadata_start` on.
    pub metadata_entries: RangeSet<u64>,
    pub metadata_start: u64,
    /// The applications' blobs among them.
    blob_entries: Vec<u64>,
    pub snapshot: Option<SnapshotPointer>,
    /// The pages of the current files in `snapshot`.
    pub snapshot_pages: Vec<u64>,
    pub compaction: Option<SnapshotPointer>,
    /// All pages of `compaction`, if its record is replayed.
    pub compaction_pages: Vec<PageReference>,
    /// The record of the latest compaction that the link of a replayed record points to.
    linked_compaction_record: Option<u64>,
    /// The replayed records and their parts, which the next compaction replaces.
    pub record_entries: RangeSet<u64>,
    /// The pages of the replayed snapshots.
    pub page_entries: RangeSet<u64>,
    /// The granted key that signed the compaction which the catalog started from. That compaction names its own policy
    /// entry, so the caller of [`Self::open_snapshot`] must check the key against the log.
    pub granted_signer: Option<PublicKey>,
    /// True if a replayed record has changed a version or a location.
    pub has_changes: bool,
    /// The latest replayed delete entry.
    pub last_deletion: Option<u64>,
    /// The metadata entries and pages of the compaction that an import has omitted, or an application has deleted.
    pub lost_entries: BTreeSet<u64>,
    /// The granted keys' records that another granted key has signed. An import would make them that signer's.
    pub copied_records: BTreeSet<u64>,
    /// The granted keys' records whose file key is unknown. A later key entry may reveal such a signature.
    pub undecryptable_records: BTreeSet<u64>,
    /// The length of each metadata entry that follows `snapshot`, and their sum.
    tail_lengths: BTreeMap<u64, u64>,
    tail_bytes: u64,
    /// The inline records that follow `snapshot`.
    tail_outlines: Vec<RecordOutline>,
    /// The [`Snapshot::outline_pages`] of `snapshot`.
    outline_pages: Vec<u64>,
}

impl Replica {
    pub fn new(keyring: Keyring) -> Self {
        Self {
            log_size: 0,
            catalog: Catalog::default(),
            keyring,
            has_history: true,
            base_record: None,
            has_version_2_base: false,
            first_empty_expired_record: None,
            linked_compaction_record: None,
            snapshot_pages: Vec::new(),
            metadata_entries: RangeSet::new(),
            metadata_start: 0,
            blob_entries: Vec::new(),
            snapshot: None,
            compaction: None,
            compaction_pages: Vec::new(),
            record_entries: RangeSet::new(),
            page_entries: RangeSet::new(),
            granted_signer: None,
            has_changes: false,
            lost_entries: BTreeSet::new(),
            copied_records: BTreeSet::new(),
            undecryptable_records: BTreeSet::new(),
            last_deletion: None,
            tail_lengths: BTreeMap::new(),
            tail_bytes: 0,
            tail_outlines: Vec::new(),
            outline_pages: Vec::new(),
        }
    }

    /// Returns the snapshot in `record`, for a new replica. `tail` has the metadata entries that follow the snapshot.
    ///
    /// Unless a trusted link has `pointer`, the caller must accept only a compaction.
    pub fn open_snapshot(
        &mut self,
        pointer: &SnapshotPointer,
        key_entries: &[StoredEntry],
        tail: &[MetadataEntry],
        has_history: bool,
    ) -> Result<Snapshot> {
        key_entries.iter().for_each(|entry| self.keyring.apply_entry(entry));
        self.collect_keys(tail)?;
        let item = tail.iter().find(|item| item.entry.sequence == pointer.record);
        let record = item.and_then(|item| decode_record(&self.keyring, item).ok());
        let signer = record.as_ref().zip(item).and_then(|(record, item)| self.verify_signer(record, &item.entry));
        self.granted_signer = signer.filter(|signer| !self.keyring.is_owner(signer));
        let is_acceptable = |snapshot: &Snapshot| match snapshot.compaction {
            Some(_) => signer.is_some_and(|signer| self.keyring.may_delete(&signer)),
            None => !has_history,
        };
        (self.has_history, self.base_record) = (has_history, Some(pointer.record));
        let has_edit_table = record.iter().flat_map(|record| &record.operations).any(Operation::is_edit_table_marker);
        match record.and_then(|record| record.operations.into_iter().next()) {
            Some(Operation::Snapshot(snapshot))
                if snapshot.to_pointer(pointer.record) == *pointer
                    && snapshot.is_valid_at(pointer.record)
                    && is_acceptable(&snapshot) =>
            {
                self.has_version_2_base = !has_edit_table && snapshot.compaction.is_none();
                Ok(*snapshot)
            }
            _ => Err(VaultError::Malformed { sequence: pointer.record, reason: "it has no valid snapshot".to_owned() }),
        }
    }

    /// Loads the result of [`Self::open_snapshot`] from the `blobs` of [`Snapshot::list_pages`].
    ///
    /// No other entry has the rows of a compaction, so that loads without its lost pages.
    pub fn load_snapshot(&mut self, snapshot: &Snapshot, blobs: &[Bytes]) -> Result<()> {
        let mut pages = Vec::new();
        for (&PageReference { sequence, hash }, blob) in snapshot.list_pages(self.has_history).zip(blobs) {
            let page = decode_page(&self.keyring, sequence, blob).filter(|page| hash_chunk(page) == hash);
            if page.is_none() && snapshot.compaction.is_none() {
                return Err(VaultError::Malformed { sequence, reason: format!("it is not the page with hash {hash}") });
            }
            self.lost_entries.extend(page.is_none().then_some(sequence));
            pages.push(page.unwrap_or_default());
        }
        let (history, current) = pages.split_at(pages.len().saturating_sub(snapshot.pages.len()));
        let catalog = match self.lost_entries.is_empty() {
            true => Catalog::decode_pages(&pages.concat()),
            false if current.iter().any(Vec::is_empty) => Ok(Catalog::recover_pages(&pages, snapshot.log_size)),
            false => Catalog::decode_pages(&current.concat()).map(|mut catalog| {
                catalog.merge_history(history);
                catalog.lost_history_size = snapshot.log_size;
                catalog
            }),
        };
        self.catalog = match catalog {
            Ok(catalog) => catalog,
            Err(_) if snapshot.compaction.is_some() => {
                self.lost_entries.extend(self.base_record);
                Catalog::recover_pages(&pages, snapshot.log_size)
            }
            Err(error) => return Err(VaultError::Malformed { sequence: snapshot.log_size, reason: error.to_string() }),
        };
        (self.log_size, self.metadata_start) = (snapshot.log_size, snapshot.log_size);
        self.compaction = snapshot.previous_compaction.clone();
        Ok(())
    }

    /// Replaces [`Self::load_snapshot`] if [`Self::open_snapshot`] fails for the trusted compaction `pointer`. `pages`
    /// are those that precede its record, in the entries `sequences`.
    pub fn recover_compaction(&mut self, pointer: SnapshotPointer, sequences: Vec<u64>, pages: &[Vec<u8>]) {
        self.catalog = Catalog::recover_pages(pages, pointer.log_size);
        self.lost_entries.insert(pointer.record);
        self.page_entries.extend(sequences.iter().map(|&page| page..page + 1));
        (self.log_size, self.metadata_start, self.has_history) = (pointer.log_size, pointer.log_size, true);
        // The record had the hashes. Without one, the next compaction does not reuse the page.
        let to_reference = |&sequence| PageReference { sequence, hash: Digest([0; 32]) };
        self.compaction_pages = sequences.iter().map(to_reference).collect();
        (self.snapshot_pages, self.snapshot, self.compaction) = (sequences, Some(pointer.clone()), Some(pointer));
    }

    /// Makes the current files those of `current`, if that has started from a later snapshot, which reflects the entries
    /// that are lost below it. This replica has applied `tail`, and `current` must not be used afterwards.
    pub fn adopt_current_files(&mut self, current: &mut Self, tail: &[MetadataEntry]) -> Result<()> {
        if current.metadata_start <= self.metadata_start || current.log_size > self.log_size {
            return Ok(());
        }
        // A program of version 2 ignores an incomplete compaction, so its snapshots may lack all of those files. A later
        // import may have restored the lost entries.
        let mut entries = self.compaction_pages.iter().map(|page| page.sequence).chain(self.base_record);
        if current.has_version_2_base
            && self.first_empty_expired_record.is_some_and(|record| record < current.metadata_start)
            && entries.any(|sequence| self.lost_entries.is_empty() || self.lost_entries.contains(&sequence))
        {
            return Ok(());
        }
        current.apply_entries(tail, self.log_size, 0)?;
        if !current.precedes_compaction()
            && current.lost_entries.is_subset(&self.lost_entries)
            && !self.catalog.has_same_files(&current.catalog)
        {
            let history = std::mem::replace(&mut self.catalog, std::mem::take(&mut current.catalog));
            self.catalog.merge_history(&[history.encode_history_pages(), history.encode_current_pages()].concat());
        }
        Ok(())
    }

    /// Applies all metadata entries below `log_size`, or none if a key is missing.
    /// Returns the outcomes of the records of `device`.
    pub fn apply_entries(
        &mut self,
        entries: &[MetadataEntry],
        log_size: u64,
        device: u64,
    ) -> Result<Vec<(u64, RecordOutcome)>> {
        let entries = &entries[entries.partition_point(|item| item.entry.sequence < self.log_size)..];
        let latest_keyring = self.collect_keys(entries)?;
        let mut outcomes = Vec::new();
        for item @ MetadataEntry { entry, parts, outline } in entries {
            let starts_run = self.metadata_entries.last().is_none_or(|run| run.end < entry.sequence);
            let length = u64::from(starts_run) * RUN_OVERHEAD_BYTES
                + ENTRY_OVERHEAD_BYTES
                + parts.iter().chain([&entry.blob]).map(|blob| blob.len() as u64).sum::<u64>();
            self.metadata_entries.insert(entry.sequence..entry.sequence + 1);
            self.tail_lengths.insert(entry.sequence, length);
            self.tail_bytes += length;
            match entry.kind {
                _ if let Some(outline) = outline => self.apply_outline(outline),
                // A collection has taken the part for that of an interrupted write, and may have deleted it.
                EntryKind::Blob if !parts.is_empty() && self.has_closed_part(entry) => {
                    self.record_entries.insert(entry.sequence..entry.sequence + 1);
                }
                EntryKind::Blob if parts.iter().chain([&entry.blob]).any(Bytes::is_empty) => {
                    self.lost_entries.insert(entry.sequence);
                }
                EntryKind::Blob => {
                    outcomes.extend(self.apply_record(item, device).map(|outcome| (entry.sequence, outcome)))
                }
                EntryKind::Delete => {
                    self.last_deletion = Some(entry.sequence);
                    let deletion = Deletion::from_blob(&entry.blob).unwrap_or_default();
                    // An import replaces a lost entry by a delete entry that covers only itself.
                    let is_loss_marker = deletion.contains(entry.sequence) && deletion.count_sequences() == 1;
                    self.lost_entries.extend(is_loss_marker.then_some(entry.sequence));
                    deletion
                        .list_ranges_below(entry.sequence)
                        .for_each(|range| self.catalog.chunks.mark_deleted(range));
                }
                _ => self.keyring.apply_entry(entry),
            }
        }
        (self.keyring, self.log_size) = (latest_keyring, log_size.max(self.log_size));
        Ok(outcomes)
    }

    /// Returns true if the catalog may still have names that the latest compaction has dropped.
    pub fn precedes_compaction(&self) -> bool {
        self.compaction
            .as_ref()
            .is_some_and(|pointer| pointer.record >= self.metadata_start && Some(pointer.record) != self.base_record)
    }

    /// Returns false if no record points to the latest compaction yet.
    pub fn is_compaction_linked(&self) -> bool {
        self.compaction.as_ref().map(|pointer| pointer.record) == self.linked_compaction_record
    }

    pub fn policy(&self) -> &Policy {
        self.keyring.policy()
    }

    /// Returns a link with the last [`MAX_LINK_RUNS`] runs, and with every other one that ends after `min_start`.
    pub fn to_link(&self, min_start: u64) -> Link {
        let (snapshot, compaction) = (self.snapshot.clone(), self.compaction.clone());
        // The range starts above the last blob that the link cannot mark.
        let unmarked_blob = self.blob_entries.iter().rev().skip(MAX_LINK_BLOBS).find(|blob| **blob < min_start);
        let start = unmarked_blob.map_or(self.metadata_start, |blob| blob + 1);
        let mut link = Link { range: start..self.log_size, runs: Vec::new(), snapshot, compaction };
        for run in self.metadata_entries.iter().rev().take_while(|run| run.end > start) {
            if link.runs.len() >= MAX_LINK_RUNS && run.end <= min_start {
                link.range.start = run.end;
                break;
            }
            link.runs.push(run.start.max(start)..run.end);
        }
        let blobs = &self.blob_entries[self.blob_entries.partition_point(|blob| *blob < link.range.start)..];
        link.runs.extend(blobs.iter().map(|blob| *blob..*blob));
        link
    }

    /// Lists the open pages that neither the latest snapshot nor the latest compaction uses.
    pub fn list_obsolete_pages(&self) -> RangeSet<u64> {
        let open_pages = self.page_entries.iter().flat_map(|run| self.catalog.chunks.closed.gaps(run));
        self.remove_required_entries(open_pages.collect())
    }

    /// Lists the closed entries that are neither deleted nor in use. It needs the history.
    pub fn list_deletable_entries(&self) -> RangeSet<u64> {
        let chunks = &self.catalog.chunks;
        let mut entries: RangeSet<u64> = chunks.closed.iter().flat_map(|run| chunks.deleted.gaps(run)).collect();
        for pack in chunks.list_pack_usage().filter(|pack| !pack.live_chunks.is_empty()) {
            entries.remove(pack.sequence..pack.sequence + 1);
        }
        // A record may have been saved just before the closure of its parts. Only a compaction replaces it.
        for run in self.record_entries.iter().flat_map(|run| chunks.authenticated.gaps(run)) {
            entries.remove(run);
        }
        // Readers need the records that a compaction has closed until a later entry points to it.
        if !self.is_compaction_linked() {
            entries.clear();
        }
        self.remove_required_entries(entries)
    }

    fn remove_required_entries(&self, mut entries: RangeSet<u64>) -> RangeSet<u64> {
        let pages = self.compaction_pages.iter().map(|page| &page.sequence).chain(&self.snapshot_pages);
        pages.for_each(|page| entries.remove(*page..page + 1));
        entries
    }

    /// Snapshots thus take at most half of the metadata, and a new device reads about twice the current files' rows.
    pub fn is_snapshot_due(&self) -> bool {
        let old_bytes = self.snapshot.as_ref().map_or(0, |pointer| pointer.byte_count);
        let saved_bytes =
            self.tail_bytes.saturating_add(old_bytes).saturating_sub(2 * self.catalog.estimate_current_bytes());
        // The estimate omits unfinished uploads, which the previous snapshot's length includes.
        self.tail_bytes >= SNAPSHOT_INTERVAL_BYTES.max(old_bytes / 2) && saved_bytes >= SNAPSHOT_INTERVAL_BYTES
    }

    /// Returns a snapshot that lists no pages yet, and the pages of the current files.
    pub fn start_snapshot(&self) -> (Box<Snapshot>, Vec<Vec<u8>>) {
        let pages = self.catalog.encode_current_pages();
        let snapshot = Snapshot {
            log_size: self.log_size,
            key_entries: self.keyring.list_key_entries(),
            pages: Vec::new(),
            byte_count: pages.iter().map(|page| page.len() as u64).sum(),
            previous_compaction: self.compaction.clone(),
            outline_pages: self.list_outline_pages(),
            compaction: None,
        };
        (Box::new(snapshot), pages)
    }

    /// Lists the open outline pages of the latest snapshot.
    pub fn list_outline_pages(&self) -> Vec<u64> {
        self.outline_pages.iter().copied().filter(|page| !self.catalog.chunks.closed.contains(page)).collect()
    }

    /// Returns the [`OutlinePage`]s of the inline records that follow the latest snapshot.
    pub fn encode_outline_pages(&self) -> Vec<Vec<u8>> {
        let (mut pages, mut outlines, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let link = self.to_link(self.snapshot.as_ref().map_or(0, |pointer| pointer.log_size));
        let link = if link.runs.len() <= MAX_OUTLINE_RUNS { link } else { self.to_link(u64::MAX) };
        for (index, outline) in self.tail_outlines.iter().enumerate() {
            byte_count += size_of::<RecordOutline>() + outline.record.len();
            outlines.push(outline.clone());
            if byte_count >= OUTLINE_PAGE_BYTES || index + 1 == self.tail_outlines.len() {
                let outlines = std::mem::take(&mut outlines);
                pages.push(encode(&OutlinePage {
                    earlier_pages: self.list_outline_pages(),
                    link: link.clone(),
                    outlines,
                }));
                byte_count = 0;
            }
        }
        pages
    }

    fn has_closed_part(&self, entry: &StoredEntry) -> bool {
        let header = self.keyring.open_header(&entry.blob);
        let parts = header.as_ref().and_then(|header| header.body_kind.get_parts()).unwrap_or_default();
        parts.iter().any(|part| self.catalog.chunks.closed.contains(part))
    }

    fn verify_signer(&self, record: &Record, entry: &StoredEntry) -> Option<PublicKey> {
        record.verify_signer().filter(|signer| self.keyring.may_be_author(signer, entry.author))
    }

    /// Returns the keyring after `entries`, and takes its keys: a new device receives them after the records that need them.
    fn collect_keys(&mut self, entries: &[MetadataEntry]) -> Result<Keyring> {
        let mut latest_keyring = self.keyring.clone();
        entries.iter().for_each(|item| latest_keyring.apply_entry(&item.entry));
        if let Some(item) = entries.iter().find(|item| latest_keyring.is_excluded_from(&item.entry)) {
            return Err(VaultError::MissingKey { sequence: item.entry.sequence });
        }
        self.keyring.copy_keys(&latest_keyring);
        Ok(latest_keyring)
    }

    /// A record that does not decode has no effect on any device, so that a writer cannot block the others with one.
    fn apply_record(&mut self, item: &MetadataEntry, device: u64) -> Option<RecordOutcome> {
        let (sequence, header) = (item.entry.sequence, self.keyring.open_header(&item.entry.blob)?);
        self.blob_entries.extend(matches!(header.body_kind, BodyKind::Blob { .. }).then_some(sequence));
        let parts = header.body_kind.get_parts()?;
        self.record_entries.insert(sequence..sequence + 1);
        if header.link.compaction == self.compaction {
            self.linked_compaction_record = header.link.compaction.map(|pointer| pointer.record);
        }
        if header.body_kind.get_last_sequence().is_some_and(|last_sequence| sequence > last_sequence) {
            // Only a compaction deletes its names and inline contents.
            self.has_changes = true;
            if decode_record(&self.keyring, item).is_ok_and(|record| record.operations.is_empty())
                && item.entry.author == Author::Owner
            {
                self.first_empty_expired_record.get_or_insert(sequence);
            }
            return None;
        }
        let is_granted = matches!(item.entry.author, Author::Granted(_));
        let mut record = match decode_record(&self.keyring, item) {
            Err(VaultError::MissingKey { .. }) if is_granted => {
                self.has_changes |= self.undecryptable_records.insert(sequence);
                return None;
            }
            result => result.ok()?,
        };
        self.record_entries.extend(parts.iter().filter(|part| **part < sequence).map(|&part| part..part + 1));
        let signer = self.verify_signer(&record, &item.entry);
        if is_granted && signer.is_none() && record.verify_signer().is_some_and(|key| !self.keyring.is_owner(&key)) {
            self.has_changes |= self.copied_records.insert(sequence);
        }
        let is_privileged = match header.is_version_1 {
            // The record names no author, and an import makes the owner the writer of every entry.
            true => self.policy().writers.iter().all(|writer| self.keyring.may_delete(writer)),
            false => signer.is_some_and(|signer| self.keyring.may_delete(&signer)),
        };
        if let Some(Operation::Snapshot(snapshot)) = record.operations.first().filter(|_| !header.is_version_1) {
            self.apply_snapshot(&item.entry, snapshot, is_privileged);
        }
        self.has_changes |= record.operations.iter().any(Operation::changes_catalog);
        let inline_chunk = record.take_inline_chunk();
        record.bind_signer(signer);
        if let (Some(chunk), [Operation::Write { .. }, rest @ ..], false) =
            (inline_chunk, &record.operations[..], header.is_version_1)
            && rest.len() == usize::from(record.find_commit_id().is_some())
        {
            let outline = RecordOutline { sequence, chunk, record: encode(&record) };
            self.tail_outlines.extend((outline.record.len() <= MAX_OUTLINE_BYTES).then_some(outline));
        }
        let (is_own, is_version_1) = (record.device == device, header.is_version_1);
        let is_trusted = self.keyring.is_trusted_in_replay(item.entry.author);
        let origin = RecordOrigin { sequence, is_version_1, is_privileged, is_trusted, inline_chunk };
        Some(self.catalog.apply_record(origin, record)).filter(|_| is_own)
    }

    fn apply_outline(&mut self, &RecordOutline { sequence, chunk, ref record }: &RecordOutline) {
        if let Ok(record) = decode(record) {
            self.record_entries.insert(sequence..sequence + 1);
            self.has_changes = true;
            self.catalog.apply_record(
                RecordOrigin {
                    sequence,
                    is_version_1: false,
                    is_privileged: false,
                    is_trusted: false,
                    inline_chunk: Some(chunk),
                },
                record,
            );
        }
    }

    fn apply_snapshot(&mut self, entry: &StoredEntry, snapshot: &Snapshot, is_privileged: bool) {
        let (sequence, chunks) = (entry.sequence, &mut self.catalog.chunks);
        let is_trusted = self.keyring.is_trusted_in_replay(entry.author) || self.base_record == Some(sequence);
        let list_pages = || snapshot.list_pages(true).map(|page| page.sequence);
        let all_pages = list_pages().chain(snapshot.outline_pages.iter().copied());
        self.page_entries.extend(all_pages.filter(|page| *page < sequence).map(|page| page..page + 1));
        let pointer = snapshot.to_pointer(sequence);
        // A snapshot that missed a compaction has the names that it dropped, and may reuse pages that it closed.
        let is_outdated =
            snapshot.previous_compaction != self.compaction || list_pages().any(|page| chunks.closed.contains(&page));
        if is_outdated || !snapshot.is_valid_at(sequence) {
            return;
        }
        match &snapshot.compaction {
            Some(compaction) if is_privileged => {
                let records = || clip_ranges(&compaction.obsolete_records, snapshot.log_size);
                chunks.authenticated.extend(records());
                chunks.closed.extend(records().chain(clip_ranges(&compaction.obsolete_pages, snapshot.log_size)));
                self.compaction = Some(pointer.clone());
                self.compaction_pages = snapshot.list_pages(true).copied().collect();
            }
            None if is_trusted && self.snapshot.as_ref().is_none_or(|latest| latest.log_size < pointer.log_size) => {}
            _ => return,
        }
        self.snapshot_pages = snapshot.pages.iter().map(|page| page.sequence).collect();
        self.outline_pages = snapshot.outline_pages.rchunks(MAX_OUTLINE_PAGES).next().unwrap_or_default().to_vec();
        self.tail_outlines.retain(|outline| outline.sequence >= pointer.log_size);
        self.tail_lengths = self.tail_lengths.split_off(&pointer.log_size);
        (self.tail_bytes, self.snapshot) = (self.tail_lengths.values().sum(), Some(pointer));
    }
}

/// Returns the chunks of a pack, or the inline chunk of a record, whose parts have the blobs `parts`.
pub fn decode_pack(keyring: &Keyring, entry: &StoredEntry, parts: Vec<Bytes>) -> Result<Vec<u8>> {
    let sequence = entry.sequence;
    let (header, frame) = keyring.decrypt_entry(sequence, &entry.blob)?;
    if matches!(header.body_kind, BodyKind::Pack) {
        return decompress_bytes(sequence, &frame, PACK_BYTES);
    }
    let record = decode_record(keyring, &MetadataEntry { entry: entry.clone(), parts, outline: None })?;
    let mut operations = record.operations.into_iter();
    let chunk =
        operations.find_map(|operation| if let Operation::InlineChunk(chunk) = operation { Some(chunk) } else { None });
    chunk.ok_or_else(|| VaultError::Malformed { sequence, reason: "it has no chunks".to_owned() })
}

/// Returns the uncompressed body of the entry `sequence`, or `None` if `blob` has none.
pub fn decode_page(keyring: &Keyring, sequence: u64, blob: &[u8]) -> Option<Vec<u8>> {
    decompress_bytes(sequence, &keyring.decrypt_entry(sequence, blob).ok()?.1, PACK_BYTES).ok()
}

/// Returns `None` if `entry` is deleted, or is not an outline page that lists only earlier entries.
pub fn decode_outline_page(keyring: &Keyring, entry: &StoredEntry) -> Option<OutlinePage> {
    let page: OutlinePage = decode(&decode_page(keyring, entry.sequence, &entry.blob)?).ok()?;
    let mut sequences = page.outlines.iter().map(|outline| &outline.sequence).chain(&page.earlier_pages);
    (page.link.range.end <= entry.sequence && sequences.all(|sequence| *sequence < entry.sequence)).then_some(page)
}

fn decode_record(keyring: &Keyring, item: &MetadataEntry) -> Result<Record> {
    let sequence = item.entry.sequence;
    let mut frame = Vec::new();
    for blob in &item.parts {
        let (header, piece) = keyring.decrypt_entry(sequence, blob)?;
        // A compaction deletes a record's parts, and zstd ignores any bytes inside a skippable frame.
        if !matches!(header.body_kind, BodyKind::Part) {
            return Err(VaultError::Malformed { sequence, reason: "it lists an entry that is not a part".to_owned() });
        }
        frame.extend(piece);
    }
    frame.extend(keyring.decrypt_entry(sequence, &item.entry.blob)?.1);
    let record = decode(&decompress_bytes(sequence, &frame, MAX_RECORD_BYTES)?);
    record.map_err(|error| VaultError::Malformed { sequence, reason: error.to_string() })
}
