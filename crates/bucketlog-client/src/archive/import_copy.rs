//! Appends entries to an import's bucket, each at its original sequence number.

use std::ops::Range;
use std::sync::Arc;

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::limits::{MAX_BLOB_BYTES, MAX_ROUND_BYTES};
use bucketlog_proof::{
    Checkpoint, Collapse, Deletion, Digest, Entry, EntryKind, Policy, PublicKey, RangeEntry, SignedEntry, WriteId,
    encode,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future};
use tokio_util::task::AbortOnDropHandle;

use super::reader::contains_sequence;
use super::{Archive, DamagedEntry, run_blocking};
use crate::import_detection::{
    REMAINING_COUNT_BYTES, get_remaining_count, is_device_write, is_import_of_granted_entry,
};
use crate::{Bucket, EntryStream, Error, InputError, LogEntry, Refusal, UnavailableCause};

/// The first bytes of that ID, which all imports of one archive share, including those of earlier releases.
const ARCHIVE_ID_BYTES: usize = 7;

/// The log that an import copies: an archive, and then the later entries of a bucket that extends it.
#[derive(Clone)]
pub(super) struct ImportedLog {
    pub archive: Archive,
    pub extension: Option<Bucket>,
    /// Differs between imports of one archive whose entries may differ. They share no bucket, because one may still be copying.
    variant: Digest,
    /// The runs of the archive's collapse entries, ascending. A resumed export can still hold their deleted blobs.
    collapsed_ranges: Arc<[Range<u64>]>,
    /// The entries that are lost or damaged in the archive, ascending.
    pub omitted_ranges: Arc<[Range<u64>]>,
    /// True if a policy of the archive, or a copied one of `extension`, lets a granted key delete.
    pub has_deleter: bool,
    /// The owner and its current devices, whose entries stay the owner's.
    pub owner_keys: Arc<[PublicKey]>,
}

/// The entries that an import copies, with their original writers.
pub struct ImportSource(pub(super) ImportedLog);

impl ImportSource {
    /// Returns the archive that has the first entries.
    pub fn get_archive(&self) -> &Archive {
        &self.0.archive
    }

    /// Returns the replaced bucket, if its later entries follow those of the archive.
    pub fn get_extension(&self) -> Option<&Bucket> {
        self.0.extension.as_ref()
    }

    /// Returns the entries of `range`, with the kinds and blobs that they get in the new bucket.
    pub fn read_range(&self, range: Range<u64>) -> EntryStream {
        self.0.read_range(range)
    }
}

/// Copies an [`ImportedLog`] to one bucket.
pub(super) struct Copier {
    pub log: ImportedLog,
    /// It has no stored state, and so keeps no receipts, which would cost two updates of the store per entry.
    pub target: Bucket,
    /// The number of entries that `target` is known to have in common with `log`.
    pub size: u64,
    /// The number of entries that earlier attempts have appended.
    resumed_size: u64,
    /// The grants of the last policy among the first `size` entries.
    pub grants: Policy,
}

impl ImportedLog {
    /// Reads the whole archive, and determines which entries are omitted.
    pub async fn open(archive: &Archive) -> Result<Self, Error> {
        let (mut entries, mut ranges, mut omitted_ranges) = (archive.read_range(..), Vec::new(), Vec::new());
        let mut has_deleter = false;
        loop {
            match entries.try_next().await {
                Ok(None) => break,
                Ok(Some(entry)) if entry.header.kind == EntryKind::Collapse => {
                    let runs = Collapse::from_blob(&entry.blob).into_iter().flat_map(|collapse| collapse.runs);
                    ranges.extend(runs.map(|run| run.sequences));
                }
                Ok(Some(entry)) if entry.header.kind == EntryKind::Policy => {
                    has_deleter |=
                        Policy::from_blob(&entry.blob).is_ok_and(|policy| allows_deletion(&policy.to_original()));
                }
                Ok(Some(_)) => {}
                Err(Error::EntryLost { sequence }) => {
                    omitted_ranges.push(sequence..sequence + 1);
                    entries = archive.read_range(sequence + 1..);
                }
                Err(error) => return Err(error),
            }
        }
        let [collapsed_ranges, omitted_ranges] = [ranges, omitted_ranges].map(|ranges| merge_ranges(ranges).into());
        let archive = archive.fix_losses(Arc::clone(&omitted_ranges));
        let (variant, owner_keys) = (Digest([0; _]), Arc::default());
        Ok(Self { archive, extension: None, variant, collapsed_ranges, omitted_ranges, has_deleter, owner_keys })
    }

    /// Fails unless `sequences` is empty, or `archive`, the argument of [`Self::open`], allows damage.
    pub fn omit_forged_entries(&mut self, archive: &Archive, sequences: Vec<u64>) -> Result<(), Error> {
        let mut ranges = self.omitted_ranges.to_vec();
        for sequence in sequences {
            let error = InputError::ForgedEntry { bucket: archive.id(), sequence }.into();
            archive.skip_entry(DamagedEntry { sequence, kind: None, unverified_blob: Bytes::new(), error })?;
            ranges.push(sequence..sequence + 1);
        }
        self.omitted_ranges = merge_ranges(ranges).into();
        self.archive = archive.fix_losses(self.omitted_ranges.clone());
        Ok(())
    }

    /// Makes this the log that replaces the owner's bucket `source_index`. With `is_rollback`, it omits later entries.
    pub fn select_source(&mut self, source_index: u32, extension: Option<Bucket>, is_rollback: bool) {
        let omitted = Vec::from_iter(self.omitted_ranges.iter().map(|range| (range.start, range.end)));
        let inputs = (self.archive.checkpoint().root, source_index, is_rollback, omitted);
        (self.extension, self.variant) = (extension, hash_tagged("bucketlog/import-variant/3", &inputs));
    }

    fn build_first_write_id(&self) -> WriteId {
        let Checkpoint { root, size, .. } = self.archive.checkpoint();
        let remaining_count = &size.saturating_sub(1).to_le_bytes()[..REMAINING_COUNT_BYTES];
        let bytes = [&WriteId::IMPORT_PREFIX, &root.0[..3], &self.variant.0[..3], remaining_count].concat();
        WriteId(bytes.try_into().expect("the parts have 16 bytes"))
    }

    /// Returns true if any import of the archive has written the first entry of `bucket`, which extends the archive.
    pub async fn is_archive_imported(&self, bucket: &Bucket) -> Result<bool, Error> {
        let extract_archive_id = |id: WriteId| (id.0[..ARCHIVE_ID_BYTES].to_vec(), get_remaining_count(id));
        Ok(self.archive.checkpoint().size > 0
            && extract_archive_id(bucket.read_header_or_zeros(0).await?.write_id)
                == extract_archive_id(self.build_first_write_id()))
    }

    /// Returns the entries of `range`, with the kinds and blobs that they get in the new bucket.
    pub fn read_range(&self, range: Range<u64>) -> EntryStream {
        let archive_size = self.archive.checkpoint().size;
        let ranges = self.collapsed_ranges.clone();
        let remove_collapsed = move |entry: LogEntry| match contains_sequence(&ranges, entry.sequence) {
            true => build_placeholder(entry.sequence, Deletion::default().to_blob(), entry.checkpoint),
            false => entry,
        };
        let archived = read_archived_entries(&self.archive, range.start..range.end.min(archive_size));
        let archived = archived.map_ok(remove_collapsed).boxed();
        match self.extension.as_ref().filter(|_| range.end > range.start.max(archive_size)) {
            Some(bucket) => {
                archived.chain(read_bucket_entries(bucket, range.start.max(archive_size)..range.end)).boxed()
            }
            None => archived,
        }
    }
}

impl Copier {
    pub fn new(log: ImportedLog, bucket: &Bucket, resumed_size: u64) -> Self {
        let target =
            bucket.client.resume_bucket(bucket.record(), bucket.key.clone(), bucket.get_checkpoint_with_peaks());
        Self { log, target, size: 0, resumed_size, grants: Policy::default() }
    }

    /// Returns true if the target holds only a prefix of the log's first `end` entries, and fences of earlier attempts.
    pub async fn can_resume(&mut self, end: u64) -> Result<bool, Error> {
        if self.resumed_size == 0 {
            return Ok(true);
        }
        if self.target.read_header_or_zeros(0).await?.write_id != self.log.build_first_write_id()
            || !self.skip_copied_entries(end).await?
        {
            return Ok(false);
        }
        let is_fenced = self.target.get_policy().await?.get_successor_index(&self.target.id()).is_some();
        // Only a policy entry can follow a fence.
        let next_range = self.size..end.min(self.size + u64::from(is_fenced));
        Ok(has_only_policies(self.log.read_range(next_range)).await?
            && has_only_policies(self.target.read_range(self.size..self.resumed_size)).await?)
    }

    /// Copies the log up to `end`, at most `max_group_length` entries at once. It reports each size and byte count.
    pub async fn copy_entries(
        &mut self,
        end: u64,
        max_group_length: u64,
        mut report_progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let (target, first_id) = (self.target.clone(), self.log.build_first_write_id());
        let archive_size = self.log.archive.checkpoint().size;
        let report_reordering =
            |expected, actual| UnavailableCause::ImportReordered { bucket: target.id(), expected, actual }.into();
        if !self.skip_copied_entries(end).await? {
            return Err(report_reordering(self.size, self.resumed_size));
        }
        let owner_keys = self.log.owner_keys.clone();
        let spawn_signing = |entries, first_sequence: u64| {
            // The archive's first entry identifies the import and its last one completes it, so neither may be reordered.
            let max_length = match archive_size.checked_sub(first_sequence + 1) {
                _ if first_sequence == 0 => 1,
                Some(remaining_count) => remaining_count.clamp(1, max_group_length),
                None => max_group_length,
            };
            AbortOnDropHandle::new(tokio::spawn(sign_group(
                target.clone(),
                (first_id, owner_keys.clone()),
                entries,
                max_length,
            )))
        };
        let mut signing = spawn_signing(self.log.read_range(self.size..end), self.size);
        while self.size < end {
            report_progress(self.size, target.get_known_checkpoint().byte_count);
            let (group, remaining) = signing.await.map_err(|_| Error::from_shutdown())??;
            let last = &group.last().ok_or(Error::EntryNotFound { sequence: self.size, size: self.size })?.entry;
            self.record_grants(last.header.kind, &last.blob);
            signing = spawn_signing(remaining, self.size + group.len() as u64);
            let saved_entries = match target.submit_batch(group).await {
                // Another entry has taken the sequence number, or another attempt has fenced the bucket.
                Err(Error::Refused { refusal: Refusal::Unauthorized, .. }) => {
                    return Err(report_reordering(self.size, target.head().await?.checkpoint.size));
                }
                result => result?,
            };
            for saved in saved_entries {
                if saved.sequence != self.size {
                    return Err(report_reordering(self.size, saved.sequence));
                }
                self.size += 1;
            }
        }
        Ok(())
    }

    /// Fails if `list_forged_entries` returns an entry of the extension.
    pub async fn check_extension<Check: Future<Output = Result<Vec<u64>, Error>>>(
        &self,
        list_forged_entries: impl Fn(ImportSource) -> Check,
    ) -> Result<(), Error> {
        let Some(bucket) = self.log.extension.as_ref().filter(|_| self.log.has_deleter) else { return Ok(()) };
        let sequences = list_forged_entries(ImportSource(self.log.clone())).await?;
        match sequences.into_iter().find(|sequence| *sequence >= self.log.archive.checkpoint().size) {
            Some(sequence) => Err(InputError::ForgedEntry { bucket: bucket.id(), sequence }.into()),
            None => Ok(()),
        }
    }

    /// Advances over the entries below `end` that earlier attempts have appended. Returns false if one differs.
    async fn skip_copied_entries(&mut self, end: u64) -> Result<bool, Error> {
        let range = self.size..end.min(self.resumed_size).max(self.size);
        let mut pairs = self.log.read_range(range.clone()).zip(self.target.read_range(range));
        while let Some((expected, actual)) = pairs.next().await {
            let (expected, actual) = (expected?, actual?);
            let is_equal = match expected.header.kind {
                kind if kind != actual.header.kind => false,
                // The target's fence stands for the source's.
                EntryKind::Policy => true,
                EntryKind::Blob => {
                    expected.deleted_by.is_some() || expected.header.blob_hash == actual.header.blob_hash
                }
                _ => expected.blob == actual.blob,
            };
            if !is_equal {
                return Ok(false);
            }
            self.record_grants(expected.header.kind, &expected.blob);
            self.size += 1;
        }
        Ok(true)
    }

    fn record_grants(&mut self, kind: EntryKind, blob: &[u8]) {
        if kind == EntryKind::Policy
            && let Ok(policy) = Policy::from_blob(blob)
        {
            self.grants = policy.to_original();
            self.log.has_deleter |= allows_deletion(&self.grants);
        }
    }
}

/// Returns true if a granted writer can copy the signed record of another key that may delete, other than the owner's.
fn allows_deletion(policy: &Policy) -> bool {
    policy.writers.iter().any(|key| policy.devices.is_some() || policy.deleters.contains(key))
}

/// Returns the sequence number of the first write of `bucket` in `range` that is not imported.
pub(super) async fn find_device_write(bucket: &Bucket, range: Range<u64>) -> Result<Option<u64>, Error> {
    let mut writes = bucket.read_range(range).try_filter(|entry| future::ready(is_device_write(&entry.header)));
    Ok(writes.try_next().await?.map(|entry| entry.sequence))
}

pub(super) async fn has_only_policies(entries: EntryStream) -> Result<bool, Error> {
    entries.try_all(|entry| future::ready(entry.header.kind == EntryKind::Policy)).await
}

/// Returns the blob of the delete entry that stands for the lost entry `sequence`. It covers only itself, so nothing.
pub(super) fn build_loss_marker(sequence: u64) -> Bytes {
    Deletion::split_ranges(Some(sequence..sequence + 1)).swap_remove(0).to_blob()
}

/// Returns the entries of `range`, with the kinds and blobs that they get in a new bucket.
pub(super) fn read_bucket_entries(bucket: &Bucket, range: Range<u64>) -> EntryStream {
    let owner = bucket.record().owner;
    bucket.read_range(range).map_ok(move |entry| convert_entry(entry, &owner)).boxed()
}

/// Like [`read_bucket_entries`], for an archive.
pub(super) fn read_archived_entries(archive: &Archive, range: Range<u64>) -> EntryStream {
    let (end, entries) = (range.end, archive.read_range(range));
    let read_next = move |(archive, mut entries): (Archive, EntryStream)| async move {
        let entry = match entries.try_next().await {
            Err(Error::EntryLost { sequence }) => {
                entries = archive.read_range(sequence + 1..end);
                Some(build_placeholder(sequence, build_loss_marker(sequence), archive.checkpoint()))
            }
            result => result?.map(|entry| convert_entry(entry, &archive.summary().owner)),
        };
        Ok(entry.map(|entry| (entry, (archive, entries))))
    };
    Box::pin(futures::stream::try_unfold((archive.clone(), entries), read_next))
}

/// Converts an entry of a bucket of `owner`. The hash and length in its header stay those of the original blob.
fn convert_entry(mut entry: LogEntry, owner: &PublicKey) -> LogEntry {
    if entry.collapsed_run.is_some() || entry.header.kind == EntryKind::Collapse {
        return build_placeholder(entry.sequence, Deletion::default().to_blob(), entry.checkpoint);
    }
    // No key but the owner's has access before the commit.
    if entry.header.kind == EntryKind::Policy
        && let Ok(policy) = Policy::from_blob(&entry.blob)
    {
        entry.blob = encode(&policy.to_original().extract_grants(owner).to_imported()).into();
    }
    entry
}

/// Returns a delete entry with `blob`. Unlike an empty blob, that can be collapsed again.
fn build_placeholder(sequence: u64, blob: Bytes, checkpoint: Checkpoint) -> LogEntry {
    let mut entry = Entry::for_collapsed(checkpoint.bucket);
    (entry.header.kind, entry.blob) = (EntryKind::Delete, blob);
    LogEntry::new(RangeEntry { sequence, entry, deleted_by: None, collapsed_run: None }, checkpoint)
}

/// Signs up to `max_length` of `entries`, as far as they fit in one round, and returns the rest.
async fn sign_group(
    bucket: Bucket,
    (first_id, owner_keys): (WriteId, Arc<[PublicKey]>),
    mut entries: EntryStream,
    max_length: u64,
) -> Result<(Vec<SignedEntry>, EntryStream), Error> {
    let (mut group, mut byte_count) = (Vec::<Entry>::new(), 0);
    while (group.len() as u64) < max_length
        && byte_count + MAX_BLOB_BYTES <= MAX_ROUND_BYTES
        && group.last().is_none_or(|last| !last.header.kind.ends_round())
        && let Some(LogEntry { sequence, header, blob, .. }) = entries.try_next().await?
    {
        byte_count += blob.len();
        let is_imported = header.write_id.get_imported_sequence() == Some(sequence);
        let is_granted =
            is_import_of_granted_entry(sequence, &header) || !is_imported && !owner_keys.contains(&header.writer);
        // Entry 0 precedes every grant, and has no writer if it is collapsed.
        let write_id = match is_granted {
            _ if sequence == 0 => first_id,
            // A time that rises, and stays below those of later writes, spares the primaries a search for a duplicate.
            true => WriteId::from_time(sequence, WriteId::IMPORTED_GRANT_SUFFIX),
            false => WriteId::from_time(sequence, WriteId::IMPORTED_OWNER_SUFFIX),
        };
        group.push(
            Entry::new(bucket.id(), header.kind, write_id, bucket.key.public_key(), blob).map_err(Error::from_input)?,
        );
    }
    let sign = move || Ok(SignedEntry::sign_entries(group, &bucket.key, bucket.client.network_id()));
    Ok((run_blocking(sign).await?, entries))
}
