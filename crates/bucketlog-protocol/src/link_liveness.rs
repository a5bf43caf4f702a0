//! Decides when a link needs a keepalive, and when it has failed. See `journal/link-selection.md`.
//!
//! A provider with many links sends fewer keepalives on the idle ones, so their total rate stays constant. Each keepalive
//! states the **period**, in ticks, until the next. A protocol message sets the periods of both directions back to 1.

use std::time::Duration;

pub const TICK_INTERVAL: Duration = Duration::from_millis(1500);
/// A link has failed after this many periods without a received byte.
const MAX_SILENT_PERIODS: u32 = 5;
/// A link is idle after this many ticks without a protocol message.
const MIN_IDLE_TICKS: u32 = 4;
/// The most keepalives that a provider sends per tick on idle links, unless the period has reached its maximum.
const KEEPALIVES_PER_TICK: usize = 32;
const MAX_PERIOD: u8 = 40;

#[derive(Default)]
pub struct LinkLiveness {
    silent_tick_count: u32,
    idle_tick_count: u32,
    /// The ticks that remain of the period that the peer was told.
    skipped_tick_count: u8,
    /// 0 stands for 1.
    peer_period: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TickAction {
    Wait,
    SendKeepalive { period: u8 },
    Close,
}

impl LinkLiveness {
    pub fn record_bytes(&mut self) {
        self.silent_tick_count = 0;
    }

    pub fn record_keepalive(&mut self, period: u8) {
        self.peer_period = period.min(MAX_PERIOD);
    }

    /// Records a protocol message in either direction.
    pub fn record_message(&mut self) {
        if std::mem::take(&mut self.peer_period) > 1 {
            self.silent_tick_count = 0;
        }
        (self.idle_tick_count, self.skipped_tick_count) = (0, 0);
    }

    pub fn handle_tick(&mut self, link_count: usize) -> TickAction {
        self.silent_tick_count += 1;
        self.idle_tick_count = self.idle_tick_count.saturating_add(1);
        if self.silent_tick_count > MAX_SILENT_PERIODS * u32::from(self.peer_period.max(1)) {
            return TickAction::Close;
        } else if self.skipped_tick_count > 0 {
            self.skipped_tick_count -= 1;
            return TickAction::Wait;
        }
        let idle_period = link_count.div_ceil(KEEPALIVES_PER_TICK).clamp(1, MAX_PERIOD.into()) as u8;
        let period = if self.idle_tick_count > MIN_IDLE_TICKS { idle_period } else { 1 };
        self.skipped_tick_count = period - 1;
        TickAction::SendKeepalive { period }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Runs one tick at each end, and returns the number of keepalives. Neither end may close the link.
    fn exchange_keepalives(ends: &mut [LinkLiveness; 2], link_counts: [usize; 2]) -> usize {
        let mut count = 0;
        for index in 0..2 {
            let action = ends[index].handle_tick(link_counts[index]);
            assert_ne!(action, TickAction::Close);
            if let TickAction::SendKeepalive { period } = action {
                ends[1 - index].record_bytes();
                ends[1 - index].record_keepalive(period);
                count += 1;
            }
        }
        count
    }

    fn count_ticks_until_closed(mut end: LinkLiveness) -> usize {
        (1..1000).find(|_| end.handle_tick(600) == TickAction::Close).unwrap()
    }

    fn create_idle_link(link_count: usize) -> [LinkLiveness; 2] {
        let mut ends = Default::default();
        (0..100).for_each(|_| _ = exchange_keepalives(&mut ends, [link_count; 2]));
        ends
    }

    #[test]
    fn rate_of_keepalives_does_not_grow_with_idle_links() {
        for link_count in [32, 64, 640, 1280] {
            let mut ends = create_idle_link(link_count);
            let count: usize = (0..40).map(|_| exchange_keepalives(&mut ends, [link_count; 2])).sum();
            assert_eq!(count * link_count, 2 * 40 * KEEPALIVES_PER_TICK);
        }
    }

    #[test]
    fn unanswered_message_closes_an_idle_link_as_soon_as_a_busy_one() {
        let [mut sender, idle] = create_idle_link(640);
        sender.record_message();
        assert_eq!(count_ticks_until_closed(sender), 6);
        assert!((80..=101).contains(&count_ticks_until_closed(idle)));
        let mut end = LinkLiveness::default();
        end.record_keepalive(u8::MAX);
        assert_eq!(count_ticks_until_closed(end), 201);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn working_link_stays_open_with_any_messages_and_link_counts(
            ticks in prop::collection::vec((0..60_usize, [0..2000_usize, 0..2000]), 300),
        ) {
            let mut ends = create_idle_link(600);
            for (recipient_index, link_counts) in ticks {
                if recipient_index < 2 {
                    ends.iter_mut().for_each(LinkLiveness::record_message);
                    ends[recipient_index].record_bytes();
                }
                exchange_keepalives(&mut ends, link_counts);
            }
        }
    }
}
