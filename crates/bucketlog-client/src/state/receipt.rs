//! The receipts that a client holds, and whether a save that is seen now may be later than their deadline.
//!
//! A wall clock can be wrong or be set, and a monotonic clock stops while the device sleeps. In doubt a receipt counts as
//! overdue, and then only an anchor shows that it was honored.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::{EntryHeader, Receipt};
use bucketlog_runtime::time::Instant;

use crate::clock::get_unix_ms;

const DEADLINE: Duration = Duration::from_millis(RECEIPT_DEADLINE_MS);

/// A verified receipt for an entry that this client has not seen saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeptReceipt {
    /// The acknowledged entry.
    pub header: EntryHeader,
    /// The proposer's promise.
    pub receipt: Receipt,
    /// When the client received it, in milliseconds since the Unix epoch.
    pub received_ms: u64,
}

impl KeptReceipt {
    /// Records `receipt` as received now.
    pub fn new(header: EntryHeader, receipt: Receipt) -> Self {
        Self { header, receipt, received_ms: get_unix_ms() }
    }

    pub(crate) fn is_overdue(&self) -> bool {
        self.is_overdue_at(get_unix_ms())
    }

    /// The receipt's own time is the ledger's, so it still holds if the device's clock was corrected after `received_ms`.
    fn is_overdue_at(&self, unix_ms: u64) -> bool {
        let start_ms = self.received_ms.min(self.receipt.proposal.time_ms);
        unix_ms < self.received_ms || unix_ms - start_ms > RECEIPT_DEADLINE_MS
    }
}

/// A reading of both clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockReading {
    instant: Instant,
    unix_ms: u64,
}

impl ClockReading {
    pub fn now() -> Self {
        Self { instant: Instant::now(), unix_ms: get_unix_ms() }
    }

    fn is_within_deadline(&self, now: Self) -> bool {
        now.instant - self.instant <= DEADLINE && now.unix_ms.abs_diff(self.unix_ms) <= RECEIPT_DEADLINE_MS
    }
}

/// A receipt in the memory of this process.
pub(crate) struct HeldReceipt {
    pub kept: KeptReceipt,
    /// True once the store has it. From then on, its absence there means that some process has released it.
    pub is_stored: AtomicBool,
    /// When its append was submitted and when it arrived, unless it was loaded from the store.
    times: Option<(ClockReading, ClockReading)>,
}

impl HeldReceipt {
    pub fn from_append(kept: KeptReceipt, submitted_at: ClockReading) -> Self {
        Self { kept, is_stored: AtomicBool::new(false), times: Some((submitted_at, ClockReading::now())) }
    }

    pub fn from_store(kept: KeptReceipt) -> Self {
        Self { kept, is_stored: AtomicBool::new(true), times: None }
    }

    pub fn is_overdue(&self, now: ClockReading) -> bool {
        match self.times {
            Some((submitted_at, _)) if submitted_at.is_within_deadline(now) => false,
            Some((_, received_at)) if !received_at.is_within_deadline(now) => true,
            // The receipt may have waited in a socket while the process was suspended.
            _ => self.kept.is_overdue_at(now.unix_ms),
        }
    }
}
