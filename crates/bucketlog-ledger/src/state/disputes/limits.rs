//! A bucket's earlier limits and the time of its closure, either of which can make a receipt invalid.

use std::ops::ControlFlow;

use bucketlog_proof::BucketId;
use bucketlog_proof::market::Limits;

use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError};

/// The limits that a bucket had until a ledger time.
const FORMER_LIMITS: Table<(BucketId, OrderedIndex), Limits> = Table::new(TableId::FormerLimits);
/// The ledger time of each closure within the history's retention period.
const CLOSURE_TIMES: Table<BucketId, u64> = Table::new(TableId::ClosureTimes);

impl<S: Store> Ledger<S> {
    pub(in crate::state) fn record_closure_time(&mut self, bucket: &BucketId) {
        if self.summary.rules >= RulesVersion::V3 {
            CLOSURE_TIMES.put(&mut self.store, bucket, &self.summary.clock.time_ms);
            self.schedule_row_deletion(CLOSURE_TIMES.encode_key(bucket));
        }
    }

    pub(super) fn find_closure_time(&self, bucket: &BucketId) -> Result<Option<u64>, StoreError> {
        CLOSURE_TIMES.get(&self.store, bucket)
    }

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

    /// Returns the first limits from `time_ms` on for which `is_applicable` holds, or else the current ones.
    pub(super) fn find_limits_at(
        &self,
        bucket: &BucketId,
        time_ms: u64,
        is_applicable: impl Fn(&Limits) -> bool,
    ) -> Result<Option<Limits>, StoreError> {
        let mut former_limits = None;
        let [first_key, last_key] = [time_ms, u64::MAX].map(|time_ms| (*bucket, time_ms.to_be_bytes()));
        FORMER_LIMITS.scan(&self.store, &first_key, &last_key, |limits| {
            former_limits = Some(limits).filter(&is_applicable);
            if former_limits.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(former_limits.or(self.view().get_agreement(bucket)?.map(|agreement| agreement.limits)))
    }
}
