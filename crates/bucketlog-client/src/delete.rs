//! Deletion of blobs, by entries of the bucket's own log.

use std::ops::Range;

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::{Deletion, EntryKind, SignedEntry, WriteId};

use crate::{Bucket, Error, Saved, generate_write_id};

impl Bucket {
    /// Deletes the blobs at the sequence numbers in `ranges`, and returns the delete entries once all are saved.
    ///
    /// Deletion frees quota at once and cannot be undone. The entries keep their sequence numbers, headers and proofs.
    /// Policy entries, delete entries and blobs that are already deleted are skipped, so repeating a call is safe.
    /// If a range exceeds the log, the result is [`Error::EntryNotFound`] and nothing is deleted.
    pub async fn delete(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> Result<Vec<Saved>, Error> {
        let ranges = merge_ranges(ranges);
        let Some(last_range) = ranges.last() else { return Ok(Vec::new()) };
        self.confirm_entry(last_range.end - 1).await?;
        let sign_deletion = |deletion| self.sign_deletion(generate_write_id(), &deletion);
        self.submit_batch(Deletion::split_ranges(ranges).into_iter().map(sign_deletion).collect::<Result<_, _>>()?)
            .await
    }

    /// Signs one delete entry for [`Self::submit`]. It also deletes covered blobs that are appended before it is saved.
    pub fn sign_deletion(&self, write_id: WriteId, deletion: &Deletion) -> Result<SignedEntry, Error> {
        self.sign_entry(EntryKind::Delete, write_id, deletion.to_blob())
    }
}
