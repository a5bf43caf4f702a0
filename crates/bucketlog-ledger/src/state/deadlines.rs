//! Actions that the ledger takes at a given uptime, so that no outage of its own counts against a provider.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, ProviderId};

use bucketlog_proof::BucketId;

use super::penalties::Demotion;
use super::store::{OrderedIndex, Table, TableId};
use super::{Ledger, Store, StoreError};

/// The most deadlines that one command handles. The following commands handle the rest.
const MAX_DEADLINES_PER_COMMAND: usize = 2048;

/// A deadline's uptime, and a serial number that makes its key unique.
type DeadlineKey = (u64, u64);

const DEADLINES: Table<(OrderedIndex, OrderedIndex), (DeadlineKey, Deadline)> = Table::new(TableId::Deadlines);
const QUEUE: Table<(), DeadlineQueue> = Table::new(TableId::DeadlineQueue);

/// The encoding is stored, so variants are only ever appended. A deadline cannot be cancelled, so its handler ignores
/// a case that is already closed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Deadline {
    DemotionEnd(ProviderId, Demotion),
    /// The end of the time to answer the receipt dispute with this ID.
    Dispute(Digest),
    /// Each names a bucket and the target epoch of its migration.
    MigrationCheck(BucketId, u32),
    SealTimeout(BucketId, u32),
    AuditSweep(ProviderId),
    /// The provider lacks entries of the bucket's epoch through no proven fault.
    Replacement(BucketId, u32, ProviderId),
    /// The row with this encoded key has expired.
    RowDeletion(Vec<u8>),
    /// A provider, a generation of its possession claims, and the claimed bucket.
    ClaimExpiry((ProviderId, u64, BucketId)),
    /// The end of the wait for the primaries of this deleted bucket to report its written bytes.
    UsageReportTimeout(BucketId),
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct DeadlineQueue {
    /// The earliest deadline that has not been handled.
    first_key: Option<DeadlineKey>,
    scheduled_count: u64,
}

impl DeadlineQueue {
    pub fn load(store: &impl Store) -> Result<Self, StoreError> {
        Ok(QUEUE.get(store, &())?.unwrap_or_default())
    }
}

impl<S: Store> Ledger<S> {
    /// Handles `deadline` after the first command at or after `uptime_ms`.
    pub(super) fn schedule_deadline(&mut self, uptime_ms: u64, deadline: Deadline) {
        // A key in the past could precede a handled one, which would then be handled again.
        let key = (uptime_ms.max(self.summary.clock.uptime_ms), self.deadlines.scheduled_count);
        DEADLINES.put(&mut self.store, &to_table_key(key), &(key, deadline));
        self.deadlines.scheduled_count += 1;
        self.deadlines.first_key = Some(self.deadlines.first_key.map_or(key, |first_key| first_key.min(key)));
        QUEUE.put(&mut self.store, &(), &self.deadlines);
    }

    pub(super) fn handle_due_deadlines(&mut self) -> Result<(), StoreError> {
        let uptime_ms = self.summary.clock.uptime_ms;
        let Some(first_key) = self.deadlines.first_key.filter(|key| key.0 <= uptime_ms) else { return Ok(()) };
        let (mut due_deadlines, mut next_key) = (Vec::new(), None);
        let last_key = to_table_key((u64::MAX, u64::MAX));
        DEADLINES.scan(&self.store, &to_table_key(first_key), &last_key, |(key, deadline)| {
            if key.0 > uptime_ms || due_deadlines.len() == MAX_DEADLINES_PER_COMMAND {
                next_key = Some(key);
                return ControlFlow::Break(());
            }
            due_deadlines.push((key, deadline));
            ControlFlow::Continue(())
        })?;
        self.deadlines.first_key = next_key;
        QUEUE.put(&mut self.store, &(), &self.deadlines);
        due_deadlines.into_iter().try_for_each(|(key, deadline)| {
            DEADLINES.delete(&mut self.store, &to_table_key(key));
            self.handle_deadline(deadline)
        })
    }

    fn handle_deadline(&mut self, deadline: Deadline) -> Result<(), StoreError> {
        match deadline {
            Deadline::MigrationCheck(bucket, epoch) => self.check_migration(&bucket, epoch)?,
            Deadline::SealTimeout(bucket, epoch) => self.expire_seal(&bucket, epoch)?,
            Deadline::AuditSweep(provider) => self.sweep_audits(&provider)?,
            Deadline::DemotionEnd(provider, demotion) => self.end_demotion(&provider, demotion),
            Deadline::Replacement(bucket, epoch, provider) => self.replace_primary(&bucket, epoch, provider)?,
            Deadline::RowDeletion(key) => self.store.delete(&key),
            Deadline::ClaimExpiry(key) => self.expire_claim(key)?,
            Deadline::UsageReportTimeout(bucket) => self.settle_held_refund(&bucket)?,
            Deadline::Dispute(case) => self.uphold_dispute(&case)?,
        }
        Ok(())
    }
}

fn to_table_key((uptime_ms, serial): DeadlineKey) -> (OrderedIndex, OrderedIndex) {
    (uptime_ms.to_be_bytes(), serial.to_be_bytes())
}
