//! Ends a bucket that its owner deletes, or that has stayed unpaid through its grace period.
//!
//! Only a request closes a bucket. A ledger clock that jumps forward therefore deletes nothing.

use bucketlog_proof::error::check_limit;
use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::ExpiredBuckets;
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, BucketRecord, MigrationRecord, ProviderId, Record};

use crate::state::allowances::Allowance;
use crate::state::history::get_record;
use crate::state::{ApplyError, Audience, Ledger, Outcome, RulesVersion, Store, StoreError, View};

impl<S: Store> Ledger<S> {
    /// Closes each of `buckets` that `provider` may close, and skips the others, which may just have been renewed.
    pub(in crate::state) fn close_buckets(
        &mut self,
        provider: &ProviderId,
        buckets: &[BucketId],
    ) -> Result<(), ApplyError> {
        check_limit("bucket count", buckets.len(), MAX_BUCKETS_PER_TRANSACTION)?;
        for bucket in buckets {
            match self.view().find_closable(provider, bucket)? {
                Some(record) if self.summary.rules < RulesVersion::V3 => self.close_bucket(&record)?,
                Some(_) => self.delete_bucket(bucket)?,
                None => {}
            }
        }
        Ok(())
    }

    /// Closes `bucket` at its owner's request. An unfinished migration ends, and all its providers are released.
    pub(in crate::state) fn delete_bucket(&mut self, bucket: &BucketId) -> Result<(), StoreError> {
        if self.view().is_closed(bucket)? {
            return Ok(());
        }
        let record = self.update_migration(bucket, |ledger, migration| {
            ledger.abort_migration(migration, AbortReason::Cancelled);
            (migration.row.is_sealed, migration.row.unconfirmed, migration.row.unproven) = Default::default();
            Ok(migration.active)
        })?;
        record.map_or(Ok(()), |record| self.close_bucket(&record))
    }

    pub(in crate::state) fn repeat_closure(
        &mut self,
        sender: &ProviderId,
        bucket: BucketId,
    ) -> Result<Outcome, ApplyError> {
        if self.view().is_closed(&bucket)?
            && let Some((BucketRecord { primaries, .. }, _)) = self.view().find_active_epoch(&bucket)?
            && primaries.0.contains(sender)
        {
            let unit = self.check_allowance(Allowance::RepeatedClosures, bucket.0)??;
            self.spend_allowance(unit);
            self.append_record(Record::Migration(MigrationRecord::Closed { bucket }), Audience::Primaries(primaries));
        }
        Ok(Outcome::Applied)
    }

    fn close_bucket(
        &mut self,
        record @ &BucketRecord { bucket, primaries, .. }: &BucketRecord,
    ) -> Result<(), StoreError> {
        self.close_agreement(record)?;
        self.record_closure_time(&bucket);
        for primary in primaries.0 {
            self.custody.update_row(&mut self.store, primary, |row| row.counts.primary_count -= 1);
        }
        self.append_record(Record::Migration(MigrationRecord::Closed { bucket }), Audience::Primaries(primaries));
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub(in crate::state) fn is_closed(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        Ok(self.get_agreement(bucket)?.is_some_and(|agreement| agreement.is_closed))
    }

    /// Examines one page of the epochs that name `provider`, from history index `from_index` on.
    pub(in crate::state) fn list_expired_buckets(
        &self,
        provider: ProviderId,
        from_index: u64,
    ) -> Result<ExpiredBuckets, StoreError> {
        let indexes = self.list_memberships(provider, from_index, MAX_BUCKETS_PER_TRANSACTION)?;
        let mut buckets = Vec::new();
        for index in &indexes {
            if let Record::Bucket(record) = get_record(self.store, *index)?.record
                && self.find_closable(&provider, &record.bucket)? == Some(record)
            {
                buckets.push(record.bucket);
            }
        }
        Ok(ExpiredBuckets { buckets, next_index: indexes.get(MAX_BUCKETS_PER_TRANSACTION - 1).map(|index| index + 1) })
    }

    /// Returns the active epoch of `bucket` if its grace period has ended and `provider` is its primary. An open
    /// migration does not protect it, because that may never end.
    fn find_closable(&self, provider: &ProviderId, bucket: &BucketId) -> Result<Option<BucketRecord>, StoreError> {
        if !self.is_expired(bucket)? {
            return Ok(None);
        }
        let migration = self.load_migration(bucket)?.filter(|migration| {
            migration.active.primaries.0.contains(provider)
                && (self.summary.rules >= RulesVersion::V3
                    || (migration.row.open.is_none() && migration.row.retained.is_empty()))
        });
        Ok(migration.map(|migration| migration.active))
    }
}
