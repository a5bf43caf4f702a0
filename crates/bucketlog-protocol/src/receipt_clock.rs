//! The time that a proposal, and so each of its receipts, carries.
//!
//! A receipt's deadline is judged by the ledger's clock. A provider whose own clock was slow would backdate its
//! receipts and be fined for honoring them late, so it follows the ledger's clock instead.

use crate::Now;

/// How far one reading can move the estimate back. It covers the drift of the monotonic clock.
const MAX_CORRECTION_MS: u64 = 5;

#[derive(Default)]
pub(crate) struct ReceiptClock {
    /// The estimated ledger time at monotonic time 0.
    origin_ms: Option<u64>,
}

impl ReceiptClock {
    /// Records a reading of the ledger's clock. A reading can only be late, so the highest estimate is the best.
    pub fn record_ledger_time(&mut self, time_ms: u64, now: Now) {
        let lowest_ms = self.origin_ms.map_or(0, |origin_ms| origin_ms.saturating_sub(MAX_CORRECTION_MS));
        self.origin_ms = Some(time_ms.saturating_sub(now.monotonic_us / 1000).max(lowest_ms));
    }

    pub fn has_reading(&self) -> bool {
        self.origin_ms.is_some()
    }

    /// Returns the estimated ledger time, or the local time before the first reading.
    pub fn get_time_ms(&self, now: Now) -> u64 {
        self.origin_ms.map_or(now.unix_ms, |origin_ms| origin_ms.saturating_add(now.monotonic_us / 1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_local_clock_nor_a_delayed_reading_backdates_a_receipt() {
        let at = |seconds: u64| Now { monotonic_us: seconds * 1_000_000, unix_ms: 7 };
        let mut clock = ReceiptClock::default();
        assert_eq!(clock.get_time_ms(at(1)), 7);
        clock.record_ledger_time(500_000, at(1));
        assert_eq!(clock.get_time_ms(at(3)), 502_000);
        clock.record_ledger_time(501_000, at(60));
        assert_eq!(clock.get_time_ms(at(60)), 559_000 - MAX_CORRECTION_MS);
    }
}
