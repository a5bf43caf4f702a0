//! Replaces the pruned records that end a provider's part in a migration or a bucket.

use bucketlog_proof::market::{MAX_SUMMARIES_PER_QUERY, MissedRecords};
use bucketlog_proof::{BucketId, MigrationRecord, ProviderId, Record};

use super::Migration;
use crate::state::history::get_record;
use crate::state::{Store, StoreError, View};

impl<S: Store> View<'_, S> {
    /// Derives from the current state of `buckets` the records that `provider` may have missed.
    pub fn list_missed_records(&self, provider: ProviderId, buckets: &[BucketId]) -> Result<MissedRecords, StoreError> {
        let mut records = Vec::new();
        for bucket in buckets.iter().take(MAX_SUMMARIES_PER_QUERY) {
            if self.is_closed(bucket)? {
                records.push(MigrationRecord::Closed { bucket: *bucket });
            } else if let Some(migration) = self.load_migration(bucket)? {
                let to_abort = |(epoch, reason)| MigrationRecord::Aborted { bucket: *bucket, epoch, reason };
                records.extend(migration.row.last_abort.map(to_abort));
                records.extend(self.describe_custody(provider, &migration)?);
            }
        }
        Ok(MissedRecords { records, history_size: self.summary.frontier.size() })
    }

    fn describe_custody(
        &self,
        provider: ProviderId,
        migration: &Migration,
    ) -> Result<Option<MigrationRecord>, StoreError> {
        let Migration { active, active_index, row } = migration;
        Ok(if active.primaries.0.contains(&provider) {
            let is_confirmed = active.epoch > 0 && !row.unconfirmed.contains(&provider);
            is_confirmed.then_some(MigrationRecord::Confirmed { bucket: active.bucket, epoch: active.epoch, provider })
        } else if migration.list_joining().contains(&provider) {
            None
        } else if !row.retained.contains(&provider) {
            Some(MigrationRecord::Released { bucket: active.bucket, epoch: row.latest_epoch, provider })
        } else if let Record::Migration(activation) = get_record(self.store, active_index + 1)?.record {
            Some(activation)
        } else {
            None
        })
    }
}
