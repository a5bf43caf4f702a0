//! The periods in which ledger time passed and uptime did not.

use std::ops::{ControlFlow, Range};

use super::boot_clocks::BOOT_CLOCKS;
use super::store::{OrderedIndex, Table, TableId};
use super::{BootClocks, Clock, Command, Ledger, MembershipCommand, RulesVersion, Store, StoreError, View};

/// Each outage's end and length in milliseconds, by its end.
type OutageTable = Table<OrderedIndex, (u64, u64)>;

const OUTAGES: OutageTable = Table::new(TableId::Outages);
/// Those of at least [`MIN_LONG_OUTAGE_MS`], which are few enough to scan for a whole term.
const LONG_OUTAGES: OutageTable = Table::new(TableId::LongOutages);

const MIN_LONG_OUTAGE_MS: u64 = 3_600_000;

impl<S: Store> Ledger<S> {
    /// Advances the clock, and records the part of the step that is not uptime.
    pub(super) fn advance_clock(&mut self, command: &Command, timestamp_ms: u64, boot_clocks: &BootClocks) {
        let previous = self.summary.clock;
        let mut elapsed_ms = None;
        if self.summary.rules >= RulesVersion::V4 && !boot_clocks.0.is_empty() {
            elapsed_ms = self.summary.boot_clocks.advance(boot_clocks);
            BOOT_CLOCKS.put(&mut self.store, &(), &self.summary.boot_clocks);
        }
        self.summary.clock.advance(timestamp_ms, elapsed_ms, self.summary.rules);
        // A log that continues from a backup lacks the time since. A stamp without any reading is not a node's.
        let is_restoration = matches!(command, Command::Membership(MembershipCommand::AcceptLoss { .. }));
        if self.summary.rules >= RulesVersion::V5 && (is_restoration || boot_clocks.0.is_empty()) {
            self.summary.clock.trust_step();
        }
        let Clock { time_ms, uptime_ms, .. } = self.summary.clock;
        let length_ms = (time_ms - previous.time_ms).saturating_sub(uptime_ms - previous.uptime_ms);
        if length_ms > 0 {
            OUTAGES.put(&mut self.store, &time_ms.to_be_bytes(), &(time_ms, length_ms));
        }
        // Ledger time is 0 before the first command.
        if length_ms >= MIN_LONG_OUTAGE_MS && previous.time_ms > 0 && self.summary.rules >= RulesVersion::V3 {
            LONG_OUTAGES.put(&mut self.store, &time_ms.to_be_bytes(), &(time_ms, length_ms));
        }
    }
}

impl<S: Store> View<'_, S> {
    /// Returns how much of `period_ms`, in ledger time, was not uptime.
    pub(super) fn count_downtime_ms(&self, period_ms: Range<u64>) -> Result<u64, StoreError> {
        self.sum_outages_ms(OUTAGES, period_ms)
    }

    /// Returns how much of `period_ms` lies in outages of at least [`MIN_LONG_OUTAGE_MS`].
    pub(super) fn count_long_downtime_ms(&self, period_ms: Range<u64>) -> Result<u64, StoreError> {
        self.sum_outages_ms(LONG_OUTAGES, period_ms)
    }

    fn sum_outages_ms(&self, table: OutageTable, period_ms: Range<u64>) -> Result<u64, StoreError> {
        let mut downtime_ms = 0;
        table.scan(self.store, &period_ms.start.to_be_bytes(), &u64::MAX.to_be_bytes(), |(end_ms, length_ms)| {
            downtime_ms += end_ms.min(period_ms.end).saturating_sub((end_ms - length_ms).max(period_ms.start));
            if end_ms < period_ms.end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(downtime_ms)
    }

    /// Returns how much of `period_ms`, in ledger time, was uptime.
    pub(super) fn count_uptime_ms(&self, period_ms: Range<u64>) -> Result<u64, StoreError> {
        Ok(period_ms.end.saturating_sub(period_ms.start).saturating_sub(self.count_downtime_ms(period_ms)?))
    }
}
