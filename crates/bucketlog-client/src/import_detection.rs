//! Recognizes imported entries and unfinished imports by the write IDs in a bucket's log.

use bucketlog_proof::bucket_index::list_first_share_indexes;
use bucketlog_proof::limits::MAX_ENTRIES_PER_SIGNATURE;
use bucketlog_proof::market::ReplacementState;
use bucketlog_proof::{BucketId, Entry, EntryHeader, EntryKind, WriteId};
use futures::{StreamExt, TryStreamExt, future};

use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::{Bucket, Error};

/// The first imported entry's write ID has [`WriteId::IMPORT_PREFIX`], 3 bytes of the archive's root, 3 bytes of
/// the import's variant, and the number of entries that follow in the archive, so an unfinished import is recognizable.
pub(crate) const REMAINING_COUNT_BYTES: usize = 6;
/// An imported entry's write ID has its sequence number as its time, which is below this. No clock's time is.
const MAX_IMPORTED_TIME_US: u64 = 1 << 40;
const HEADER_READ_CONCURRENCY: usize = 64;

/// Returns true if an import has copied the entry `sequence` from a writer other than the owner, who is now its writer.
pub fn is_import_of_granted_entry(sequence: u64, header: &EntryHeader) -> bool {
    header.write_id == WriteId::from_time(sequence, WriteId::IMPORTED_GRANT_SUFFIX)
}

/// Returns true if an import of release 0.3 has stopped before its second entry in `bucket`, which has `state` on the
/// ledger. If it was empty, release 0.2 may have imported into it since, without telling the ledger.
pub(crate) fn may_be_reused_target(bucket: &Bucket, state: &ReplacementState) -> bool {
    // An import into a first bucket has no source.
    let is_own_index = |index| bucket.id() == BucketId::derive(&bucket.record().owner, index);
    state.is_unfinished_import
        && state.source_index.is_none()
        && ![0].into_iter().chain(list_first_share_indexes()).any(is_own_index)
}

/// Returns true if `bucket`, which has `state` on the ledger, holds an import that no device may select.
pub(crate) async fn is_unfinished_import(bucket: &Bucket, state: &ReplacementState) -> Result<bool, Error> {
    let size = bucket.head().await?.checkpoint.size;
    // Release 0.2 could finish an import without the ledger.
    let is_uncommitted = state.is_unfinished_import && !may_be_reused_target(bucket, state);
    if size == 0 || is_uncommitted && !ends_with_device_write(bucket, size).await? {
        return Ok(state.is_unfinished_import);
    }
    match get_remaining_count(bucket.read_header_or_zeros(0).await?.write_id) {
        None | Some(0) => Ok(false),
        Some(last_sequence) if last_sequence >= size => Ok(true),
        Some(last_sequence) => {
            let entry = bucket.read(last_sequence).await?;
            Ok(entry.collapsed_run.is_none() && entry.header.write_id.get_time_us() != last_sequence)
        }
    }
}

impl Bucket {
    /// Returns false if the bucket, which is not empty, has no imported entry.
    pub async fn may_start_with_import(&self) -> Result<bool, Error> {
        may_start_with_import(self).await
    }

    /// Returns the size of the archive that an import has copied into the bucket, which is not empty, if its first entry shows one.
    #[doc(hidden)]
    pub async fn fetch_archive_size(&self) -> Result<Option<u64>, Error> {
        Ok(get_remaining_count(self.read_header_or_zeros(0).await?.write_id).map(|count| count + 1))
    }

    /// Returns true if the log shows an import that a device can have selected, and false if it cannot be read.
    pub async fn holds_complete_import(&self, state: &ReplacementState) -> bool {
        let inspect_log = async {
            if state.is_unfinished_import {
                // A device's write ends the import within one group.
                let size = self.head().await?.checkpoint.size;
                let sequences = futures::stream::iter((0..size).rev().take(MAX_ENTRIES_PER_SIGNATURE + 1));
                let headers = sequences.map(|sequence| self.read_header_or_zeros(sequence));
                let headers = headers.buffered(HEADER_READ_CONCURRENCY).boxed();
                let has_device_write = headers.try_any(|header| future::ready(is_device_write(&header))).await?;
                if has_device_write || !may_be_reused_target(self, state) {
                    return Ok(has_device_write);
                }
            }
            Ok(!is_unfinished_import(self, state).await?
                && self.get_known_checkpoint().size > 0
                && get_remaining_count(self.read_header_or_zeros(0).await?.write_id).is_some())
        };
        try_within(REPLACEMENT_TIMEOUT, inspect_log).await == Some(true)
    }
}

/// Returns false unless `bucket`, which is not empty, starts with an imported or a collapsed entry.
pub(crate) async fn may_start_with_import(bucket: &Bucket) -> Result<bool, Error> {
    Ok(may_begin_import(&bucket.read_header_or_zeros(0).await?))
}

/// Returns true if `header` is that of an import's first entry, or of a collapsed one.
pub(crate) fn may_begin_import(&EntryHeader { bucket, write_id, .. }: &EntryHeader) -> bool {
    get_remaining_count(write_id).is_some() || write_id == Entry::for_collapsed(bucket).header.write_id
}

/// Returns true if the last write among the `size` entries of `bucket` is not imported.
pub(crate) async fn ends_with_device_write(bucket: &Bucket, size: u64) -> Result<bool, Error> {
    for sequence in (0..size).rev() {
        let header = bucket.read_header_or_zeros(sequence).await?;
        if matches!(header.kind, EntryKind::Blob | EntryKind::Delete) {
            return Ok(is_device_write(&header));
        }
    }
    Ok(false)
}

pub(crate) fn is_device_write(&EntryHeader { kind, write_id, .. }: &EntryHeader) -> bool {
    let is_imported = get_remaining_count(write_id).is_some() || write_id.get_time_us() < MAX_IMPORTED_TIME_US;
    matches!(kind, EntryKind::Blob | EntryKind::Delete) && !is_imported
}

/// Returns the number of entries that follow the first entry of an import, or `None` if it was not imported.
pub(crate) fn get_remaining_count(write_id: WriteId) -> Option<u64> {
    let count = u128::from_le_bytes(write_id.0) >> (8 * (write_id.0.len() - REMAINING_COUNT_BYTES));
    write_id.0.starts_with(&WriteId::IMPORT_PREFIX).then_some(count as u64)
}
