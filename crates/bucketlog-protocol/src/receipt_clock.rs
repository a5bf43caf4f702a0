//! The time that a proposal, and so each of its receipts, carries.
//!
//! A receipt's deadline is judged by the ledger's clock. A provider whose own clock was slow would backdate its
//! receipts and be fined for honoring them late, so it follows the ledger's clock instead. Ledger time also passes in
//! an outage of the ledger, so extrapolation is right whether the ledger is down or only unreachable.

use crate::Now;

/// The estimate follows this many readings, so that a delayed one does not move it back, but slower ledger time does.
const READING_COUNT: usize = 3;
/// The ledger's answer is at most 2.3 s older than the query.
const MAX_ANSWER_AGE_MS: u64 = 3000;

#[derive(Default)]
pub(crate) struct ReceiptClock {
    /// The ledger time at monotonic time 0, according to each of the latest readings.
    origins_ms: [Option<u64>; READING_COUNT],
    /// True while the estimate must date no proposal.
    pub is_unconfirmed: bool,
}

impl ReceiptClock {
    /// Records a reading of the ledger's clock. A reading can only be late, so the highest estimate is the best.
    pub fn record_ledger_time(&mut self, time_ms: u64, now: Now) {
        self.origins_ms.rotate_right(1);
        self.origins_ms[0] = Some(time_ms.saturating_sub(now.monotonic_us / 1000));
    }

    /// Lowers the readings that the answer `time_ms` to a query sent after `request_us` shows to be too high.
    pub fn limit_estimate(&mut self, time_ms: u64, request_us: u64) {
        let max_origin_ms = time_ms.saturating_add(MAX_ANSWER_AGE_MS).saturating_sub(request_us / 1000);
        self.origins_ms.iter_mut().flatten().for_each(|origin_ms| *origin_ms = max_origin_ms.min(*origin_ms));
        self.is_unconfirmed = false;
    }

    pub fn has_reading(&self) -> bool {
        self.origins_ms[0].is_some()
    }

    /// Returns the estimated ledger time, or the local time before the first reading.
    pub fn get_time_ms(&self, now: Now) -> u64 {
        let origin_ms = self.origins_ms.into_iter().flatten().max();
        origin_ms.map_or(now.unix_ms, |origin_ms| origin_ms.saturating_add(now.monotonic_us / 1000))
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
    fn only_a_prompt_answer_lowers_the_estimate_at_once() {
        let create_now = |seconds: u64| Now { monotonic_us: seconds * 1_000_000, unix_ms: 7 };
        for (request_us, expected_ms) in [(1_000_000, 540_000), (40_000_000, 501_000 + MAX_ANSWER_AGE_MS)] {
            let mut clock = ReceiptClock::default();
            clock.record_ledger_time(500_000, create_now(0));
            clock.record_ledger_time(501_000, create_now(40));
            clock.limit_estimate(501_000, request_us);
            assert_eq!(clock.get_time_ms(create_now(40)), expected_ms, "request_us {request_us}");
        }
    }

    #[test]
    fn time_without_a_reading_misdates_no_receipt_whatever_the_local_clock() {
        for unix_ms in [7, 500_000, 560_000, 900_000] {
            let mut clock = ReceiptClock::default();
            clock.record_ledger_time(500_000, Now { monotonic_us: 0, unix_ms: 0 });
            assert_eq!(clock.get_time_ms(Now { monotonic_us: 60_000_000, unix_ms }), 560_000);
        }
    }
}
