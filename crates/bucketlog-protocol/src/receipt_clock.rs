//! The time that a proposal, and so each of its receipts, carries.
//!
//! A receipt's deadline is judged by the ledger's clock. A provider whose own clock was slow would backdate its
//! receipts and be fined for honoring them late, so it follows the ledger's clock instead.

use crate::Now;

/// The estimate follows this many readings, so that a delayed one does not move it back, but slower ledger time does.
const READING_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct ReceiptClock {
    /// The ledger time at monotonic time 0, according to each of the latest readings.
    origins_ms: [Option<u64>; READING_COUNT],
    /// How many of them follow the latest failed reading.
    consecutive_count: usize,
    latest_reading_ms: u64,
}

impl ReceiptClock {
    /// Records a reading of the ledger's clock. A reading can only be late, so the highest estimate is the best.
    pub fn record_ledger_time(&mut self, time_ms: u64, now: Now) {
        self.origins_ms.rotate_right(1);
        self.origins_ms[0] = Some(time_ms.saturating_sub(now.monotonic_us / 1000));
        self.consecutive_count = READING_COUNT.min(self.consecutive_count + 1);
        self.latest_reading_ms = time_ms;
    }

    pub fn record_failed_reading(&mut self) {
        self.consecutive_count = 0;
    }

    pub fn has_reading(&self) -> bool {
        self.origins_ms[0].is_some()
    }

    /// Returns the estimated ledger time, or the local time before the first reading.
    pub fn get_time_ms(&self, now: Now) -> u64 {
        self.extrapolate_readings(READING_COUNT, now).unwrap_or(now.unix_ms)
    }

    /// Like [`Self::get_time_ms`], but extrapolates past a failed reading only as far as the local time.
    ///
    /// Ledger time that is ahead of the clocks stands still in an outage. Extrapolating it would post-date receipts,
    /// which extends their deadlines.
    pub fn get_receipt_time_ms(&self, now: Now) -> u64 {
        let confirmed_ms = self.extrapolate_readings(self.consecutive_count, now).unwrap_or(self.latest_reading_ms);
        self.get_time_ms(now).min(confirmed_ms.max(now.unix_ms))
    }

    fn extrapolate_readings(&self, reading_count: usize, now: Now) -> Option<u64> {
        let origin_ms = self.origins_ms.into_iter().take(reading_count).flatten().max()?;
        Some(origin_ms.saturating_add(now.monotonic_us / 1000))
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
        assert_eq!(clock.get_time_ms(at(60)), 559_000);
    }

    #[test]
    fn receipts_are_not_post_dated_after_ledger_time_has_stood_still() {
        let at = |seconds: u64| Now { monotonic_us: seconds * 1_000_000, unix_ms: 7 };
        let mut clock = ReceiptClock::default();
        for (time_ms, seconds) in [(500_000, 0), (500_000, 25), (502_000, 27), (504_000, 29)] {
            clock.record_ledger_time(time_ms, at(seconds));
        }
        assert_eq!(clock.get_time_ms(at(30)), 505_000);
    }

    #[test]
    fn outage_post_dates_no_receipt_while_ledger_time_is_ahead_of_the_clocks() {
        let create_now = |seconds: u64| Now { monotonic_us: seconds * 1_000_000, unix_ms: seconds * 1000 };
        let mut clock = ReceiptClock::default();
        clock.record_ledger_time(500_000, create_now(0));
        clock.record_failed_reading();
        assert_eq!(clock.get_receipt_time_ms(create_now(39)), 500_000);
        clock.record_ledger_time(501_000, create_now(40));
        assert_eq!(clock.get_receipt_time_ms(create_now(41)), 502_000);
        // In a longer outage the clocks pass ledger time, which then resumes at their time.
        clock.record_failed_reading();
        assert_eq!(clock.get_receipt_time_ms(create_now(600)), 600_000);
    }

    #[test]
    fn neither_a_partition_with_a_correct_or_fast_clock_nor_a_pause_misdates_a_receipt() {
        for (is_partitioned, unix_ms) in [(true, 560_000), (true, 900_000), (false, 7)] {
            let mut clock = ReceiptClock::default();
            clock.record_ledger_time(500_000, Now { monotonic_us: 0, unix_ms: 0 });
            if is_partitioned {
                clock.record_failed_reading();
            }
            assert_eq!(clock.get_receipt_time_ms(Now { monotonic_us: 60_000_000, unix_ms }), 560_000);
        }
    }
}
