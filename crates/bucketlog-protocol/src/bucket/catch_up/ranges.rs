//! Verifies and stores fetched ranges.

use bucketlog_proof::{Entry, HashedRange};

use super::Bucket;
use crate::api::FetchResponse;
use crate::context::{Context, HandlerError};
use crate::storage::NewEntries;
use crate::{Storage, StorageError};

impl Bucket {
    pub(super) fn apply_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        response: FetchResponse<HashedRange>,
    ) -> Result<(), HandlerError> {
        let Some(signed) = response.checkpoint.filter(|signed| self.is_later_checkpoint(signed)) else {
            return Ok(());
        };
        let verified = self.verify_checkpoint(context, signed)?;
        self.apply_checkpoint(context, verified.signed().clone())?;
        // Other buckets may have used the space since the request.
        let range = response.range.filter(|range| self.admit_range(context, range, &verified));
        // The log may have grown since the request.
        let size = self.end.frontier.size();
        if let Some(range) = range.as_ref().filter(|range| Self::has_collapse(range)) {
            if range.starts_at(size) && Self::is_plausible_end(&range.verify(&verified, size)?) {
                self.copy_collapsed_range(context, range, verified.signed())?;
            }
        } else if let Some(range) =
            range.filter(|range| range.start.frontier.size() == size && !range.entries.is_empty())
        {
            let end = range.verify(&verified, size)?;
            bucketlog_proof::error::check_field("start of range", &self.end, &range.start)?;
            let is_complete = end.frontier.size() == verified.checkpoint().size;
            let deleted_by = range.list_deleting_sequences();
            let count =
                if is_complete { 0 } else { self.commit_previous_target(context, &range.entries, &deleted_by)? };
            if count < range.entries.len() {
                let hashes = if count == 0 { range.hashes() } else { &[] };
                let entries =
                    NewEntries::Copied { entries: &range.entries[count..], deleted_by: &deleted_by[count..], hashes };
                self.commit_copied_entries(context, entries, end, is_complete.then(|| verified.signed()))?;
            }
        }
        // A seal adds no entry, so a source that has not learned of it still supplies the whole log.
        if let Some(target) =
            self.phase.target().cloned().filter(|target| target.checkpoint.size == self.end.frontier.size())
        {
            self.apply_checkpoint(context, target)?;
        }
        Ok(())
    }

    /// Stores the verified `entries` up to the previous target, if it lies within them. Returns their number.
    fn commit_previous_target(
        &mut self,
        context: &mut Context<impl Storage>,
        entries: &[Entry],
        deleted_by: &[Option<u64>],
    ) -> Result<usize, StorageError> {
        let Some(signed) = self.catch_up.as_ref().and_then(|catch_up| catch_up.get_previous_target()) else {
            return Ok(0);
        };
        let count = signed.checkpoint.size.saturating_sub(self.end.frontier.size());
        if count == 0 || count > entries.len() as u64 {
            return Ok(0);
        }
        let (count, signed, mut end) = (count as usize, signed.clone(), self.end.clone());
        for Entry { header, .. } in &entries[..count] {
            end.append_entry(header.bucket, header.id(), header.blob_length, |_, _| ());
        }
        if end.frontier.root() != signed.checkpoint.root {
            return Ok(0);
        }
        let entries = NewEntries::Copied { entries: &entries[..count], deleted_by: &deleted_by[..count], hashes: &[] };
        self.commit_copied_entries(context, entries, end, Some(&signed))?;
        Ok(count)
    }
}
