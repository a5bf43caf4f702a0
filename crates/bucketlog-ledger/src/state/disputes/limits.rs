//! A bucket's earlier limits, so that raising them does not restore a receipt that they made invalid.

use std::ops::ControlFlow;

use bucketlog_proof::BucketId;
use bucketlog_proof::market::Limits;

use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Ledger, Store, StoreError};

/// The limits that a bucket had until a ledger time.
const FORMER_LIMITS: Table<(BucketId, OrderedIndex), Limits> = Table::new(TableId::FormerLimits);

impl<S: Store> Ledger<S> {
    /// Records the `limits` of `bucket`, which the caller is about to raise.
    pub(in crate::state) fn record_former_limits(
        &mut self,
        bucket: &BucketId,
        limits: &Limits,
    ) -> Result<(), StoreError> {
        let key = (*bucket, self.summary.clock.time_ms.to_be_bytes());
        // An earlier purchase in the same millisecond has recorded lower limits.
        if FORMER_LIMITS.get(&self.store, &key)?.is_none() {
            FORMER_LIMITS.put(&mut self.store, &key, limits);
        }
        Ok(())
    }

    pub(in crate::state) fn delete_former_limits(&mut self, bucket: &BucketId, time_ms: u64) {
        FORMER_LIMITS.delete(&mut self.store, &(*bucket, time_ms.to_be_bytes()));
    }

    pub(super) fn find_limits_at(&self, bucket: &BucketId, time_ms: u64) -> Result<Option<Limits>, StoreError> {
        let mut former_limits = None;
        let [first_key, last_key] = [time_ms, u64::MAX].map(|time_ms| (*bucket, time_ms.to_be_bytes()));
        FORMER_LIMITS.scan(&self.store, &first_key, &last_key, |limits| {
            former_limits = Some(limits);
            ControlFlow::Break(())
        })?;
        Ok(former_limits.or(self.view().get_agreement(bucket)?.map(|agreement| agreement.limits)))
    }
}
