//! Counts a bucket's live bytes, which each checkpoint states.

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::{Deletion, Entry, EntryKind, SignedEntry};

use super::Bucket;
use crate::candidate::EntryList;
use crate::context::Context;
use crate::{Storage, StorageError};

impl Bucket {
    /// Returns the log's live bytes after `list`, which extends the latest checkpoint.
    pub(super) fn count_live_bytes_after(
        &self,
        context: &Context<impl Storage>,
        list: &EntryList,
    ) -> Result<u64, StorageError> {
        let size = self.end.frontier.size();
        let mut ranges = Vec::new();
        for (sequence, signed) in (size..).zip(list.entries.iter()) {
            ranges.extend(Deletion::from_entry(&signed.entry).iter().flat_map(|item| item.list_ranges_below(sequence)));
        }
        let mut released_bytes = 0;
        for range in merge_ranges(ranges) {
            released_bytes += context.storage.count_live_bytes(&self.id(), range.start..range.end.min(size))?;
            let indexes = range.start.saturating_sub(size) as usize..range.end.saturating_sub(size) as usize;
            released_bytes += count_quota_bytes(&list.entries[indexes]);
        }
        Ok((self.checkpoint.live_byte_count + count_quota_bytes(&list.entries)).saturating_sub(released_bytes))
    }
}

/// Returns the number of sequence numbers that `entry` covers if it is a delete entry, or else 0.
pub(super) fn count_deleted_sequences(entry: &Entry) -> usize {
    Deletion::from_entry(entry).map_or(0, |deletion| deletion.count_sequences())
}

/// Returns the total length of the blob entries.
fn count_quota_bytes(entries: &[SignedEntry]) -> u64 {
    let headers = entries.iter().map(|signed| &signed.entry.header);
    headers.filter(|header| header.kind == EntryKind::Blob).map(|header| u64::from(header.blob_length)).sum()
}
