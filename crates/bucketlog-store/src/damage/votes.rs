//! Damage to the entries of an open round, which no update lists until that round ends.

use std::ops::Range;

use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;

use crate::Store;

impl Store {
    /// Notes the votes whose staged entries overlap `failed_ranges`.
    pub(super) fn add_damaged_votes(&self, failed_ranges: &[Range<u64>]) -> Result<(), StorageError> {
        if failed_ranges.is_empty() {
            return Ok(());
        }
        for bucket in self.list_pending_buckets() {
            for staged in self.list_staged_ranges(&bucket)? {
                if failed_ranges.iter().any(|failed| failed.start < staged.end && staged.start < failed.end) {
                    self.shared.damage.votes.lock().insert((bucket, staged.start));
                }
            }
        }
        // A check reads only durable records, which must include the update of a round that has just ended.
        self.sync_journal().ok();
        Ok(())
    }

    /// Requests a check of the update that may have ended each damaged vote.
    pub(super) fn check_damaged_votes(&self) -> Result<(), StorageError> {
        let votes = self.shared.damage.votes.lock().clone();
        for (bucket, position) in votes {
            let is_open = self.list_staged_ranges(&bucket)?.iter().any(|staged| staged.start == position);
            if !is_open && self.sync_journal().is_ok() {
                self.shared.resume_checks(position..u64::MAX);
                self.shared.damage.votes.lock().remove(&(bucket, position));
            }
        }
        Ok(())
    }

    fn list_staged_ranges(&self, bucket: &BucketId) -> Result<Vec<Range<u64>>, StorageError> {
        let pending =
            self.shared.state.get_stripe(self.shared.hasher.hash_bucket(bucket)).read().get_pending(bucket)?;
        let staged_ids = pending.iter().flat_map(|pending| pending.list_staged());
        Ok(staged_ids.map(|staged| staged.position..staged.position + u64::from(staged.length)).collect())
    }
}
