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
    ) -> Result<Vec<MigrationRecord>, StoreError> {
        let Migration { active, active_index, row } = migration;
        let (bucket, mut records) = (active.bucket, Vec::new());
        if active.primaries.0.contains(&provider) {
            let is_confirmed = active.epoch > 0 && !row.unconfirmed.contains(&provider);
            records.extend(is_confirmed.then_some(MigrationRecord::Confirmed {
                bucket,
                epoch: active.epoch,
                provider,
            }));
        } else if !migration.list_joining().contains(&provider) {
            if active.epoch > 0
                && let Record::Migration(activation) = get_record(self.store, active_index + 1)?.record
            {
                records.push(activation);
            }
            let is_released = !row.retained.contains(&provider);
            records.extend(is_released.then_some(MigrationRecord::Released {
                bucket,
                epoch: row.latest_epoch,
                provider,
            }));
        }
        Ok(records)
    }
}
