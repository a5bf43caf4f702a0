//! The source of ledger time: the median of the nodes' system clocks, and their clocks since boot.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::roster::NodeSet;
use super::types::NodeIndex;
use crate::state::{BootClocks, BootTime};

/// A node is polled each second. An older reading than this would only repeat the rate of this node's own clock.
const MAX_READING_AGE: Duration = Duration::from_secs(3);
/// A reading is late by up to its round trip. With this limit, a late one and an idle tick do not look like an outage.
const MAX_BOOT_TIME_ROUND_TRIP: Duration = Duration::from_millis(800);
/// A larger forward step of the system clock is not trusted at once, because ledger time and payments cannot move back.
const MAX_TRUSTED_STEP_MS: i64 = 3_600_000;
/// How long such a step must persist. It may be a correction, as after the pause of a virtual machine.
const STEP_CONFIRMATION_MS: i64 = 3_600_000;

/// A node's clocks. Every response between nodes carries them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClockReading {
    pub unix_ms: u64,
    pub boot_time: BootTime,
}

impl ClockReading {
    pub fn read() -> Self {
        Self { unix_ms: read_system_clock_ms(), boot_time: read_boot_time() }
    }
}

/// The latest readings of each other node's clocks, with the times of their arrival.
pub struct ClusterClock {
    own_index: Mutex<Option<NodeIndex>>,
    /// The nodes whose clocks count.
    nodes: Mutex<NodeSet>,
    unix_times_ms: Mutex<Vec<Option<(u64, Instant)>>>,
    boot_times: Mutex<Vec<Option<(BootTime, Instant)>>>,
}

impl ClusterClock {
    pub fn new(nodes: impl IntoIterator<Item = NodeIndex>, own_index: Option<NodeIndex>) -> Self {
        let index_count = usize::from(NodeIndex::MAX) + 1;
        Self {
            own_index: own_index.into(),
            nodes: NodeSet::from_iter(nodes).into(),
            unix_times_ms: vec![None; index_count].into(),
            boot_times: vec![None; index_count].into(),
        }
    }

    pub fn set_nodes(&self, nodes: impl IntoIterator<Item = NodeIndex>) {
        *self.nodes.lock() = nodes.into_iter().collect();
    }

    pub fn set_own_index(&self, index: NodeIndex) {
        *self.own_index.lock() = Some(index);
    }

    pub fn record_boot_time(&self, node: NodeIndex, boot_time: BootTime, round_trip: Duration) {
        if round_trip <= MAX_BOOT_TIME_ROUND_TRIP {
            self.boot_times.lock()[usize::from(node)] = Some((boot_time, Instant::now()));
        }
    }

    /// Returns the current time since boot of this node, and of each one with a recent reading.
    pub fn get_boot_clocks(&self) -> BootClocks {
        let extrapolate = |reading: &Option<(BootTime, Instant)>| {
            let (boot_time, age) = reading.map(|(boot_time, instant)| (boot_time, instant.elapsed()))?;
            let time_ms = boot_time.time_ms.saturating_add(age.as_millis() as u64);
            (age <= MAX_READING_AGE).then_some(BootTime { time_ms, ..boot_time })
        };
        let (nodes, own_index) = (*self.nodes.lock(), *self.own_index.lock());
        let boot_times = self.boot_times.lock();
        let read_node = |index| match Some(index) == own_index {
            true => Some(read_boot_time()),
            false => extrapolate(&boot_times[usize::from(index)]),
        };
        BootClocks(nodes.iter().map(read_node).collect())
    }

    pub fn record_reading(&self, node: NodeIndex, unix_ms: u64) {
        self.unix_times_ms.lock()[usize::from(node)] = Some((unix_ms, Instant::now()));
    }

    /// Returns the median clock. Of two middle values it takes the lower, because ledger time cannot move back.
    ///
    /// Without recent readings of a majority, the latest old ones complete it, unchanged.
    pub fn get_median_ms(&self) -> u64 {
        let nodes = *self.nodes.lock();
        let mut latest: Vec<_> = nodes.iter().map(|index| self.unix_times_ms.lock()[usize::from(index)]).collect();
        latest.sort_unstable_by_key(|reading| std::cmp::Reverse(reading.map(|(_, instant)| instant)));
        let select_reading = |(index, &(unix_ms, instant)): (usize, &(u64, Instant))| match instant.elapsed() {
            age if age <= MAX_READING_AGE => Some(unix_ms.saturating_add(age.as_millis() as u64)),
            _ => (index < latest.len() / 2).then_some(unix_ms),
        };
        let mut readings: Vec<u64> = latest.iter().flatten().enumerate().filter_map(select_reading).collect();
        readings.push(read_system_clock_ms());
        readings.sort_unstable();
        readings[(readings.len() - 1) / 2]
    }
}

/// Returns the system clock, without the large forward steps that it has recently made while this process ran.
fn read_system_clock_ms() -> u64 {
    static FILTER: Mutex<Option<StepFilter>> = Mutex::new(None);
    let mut filter = FILTER.lock();
    let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_millis() as i64);
    filter.get_or_insert_default().filter_reading(unix_ms, read_boot_time().time_ms as i64).try_into().unwrap_or(0)
}

/// Unlike `Instant`, this clock includes the time in which the machine was suspended.
fn read_boot_time() -> BootTime {
    static BOOT_ID: LazyLock<u64> = LazyLock::new(|| {
        let text = std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the kernel's boot_id, so this node measures no outage across a restart");
            rand::random::<[u8; 16]>().into()
        });
        u64::from_le_bytes(std::array::from_fn(|index| blake3::hash(&text).as_bytes()[index]))
    });
    let time = clock_gettime(ClockId::Boottime);
    BootTime { boot_id: *BOOT_ID, time_ms: (time.tv_sec * 1000 + time.tv_nsec / 1_000_000) as u64 }
}

#[derive(Default)]
struct StepFilter {
    /// The highest trusted difference between the system clock and the time since boot.
    max_offset_ms: Option<i64>,
    /// The time since boot at which the untrusted step was first read.
    step_time_ms: Option<i64>,
}

impl StepFilter {
    fn filter_reading(&mut self, unix_ms: i64, boot_time_ms: i64) -> i64 {
        let max_offset_ms = self.max_offset_ms.get_or_insert(unix_ms - boot_time_ms);
        let step_ms = unix_ms - boot_time_ms - *max_offset_ms;
        if step_ms > MAX_TRUSTED_STEP_MS {
            let step_time_ms = self.step_time_ms.get_or_insert_with(|| {
                tracing::warn!(step_ms, "the system clock stepped forward; if it is wrong, correct it within an hour");
                boot_time_ms
            });
            if boot_time_ms - *step_time_ms < STEP_CONFIRMATION_MS {
                return unix_ms - step_ms;
            }
        }
        *max_offset_ms += step_ms.max(0);
        self.step_time_ms = None;
        unix_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn large_forward_step_counts_only_after_it_has_lasted_an_hour() {
        let mut filter = StepFilter::default();
        // The time since boot, the system clock's offset from it and the expected offset, in minutes.
        let readings = [
            (0, 1000, 1000),
            (1, 1060, 1060),
            (2, 0, 0),
            (3, 1060, 1060),
            (4, 9000, 1060),
            (5, 1060, 1060),
            (70, 9000, 1060),
            (129, 9000, 1060),
            (130, 9000, 9000),
            (131, 20_000, 9000),
        ];
        for (time, offset, expected_offset) in readings {
            let reading_ms = filter.filter_reading((time + offset) * 60_000, time * 60_000);
            assert_eq!(reading_ms, (time + expected_offset) * 60_000, "minute {time}");
        }
    }

    #[test]
    fn delayed_and_old_boot_times_are_omitted() {
        let (clock, boot_time) = (ClusterClock::new(0..4, Some(0)), BootTime { boot_id: 1, time_ms: 5 });
        clock.record_boot_time(1, boot_time, 2 * MAX_BOOT_TIME_ROUND_TRIP);
        clock.boot_times.lock()[2] = Some((boot_time, Instant::now() - 2 * MAX_READING_AGE));
        clock.record_boot_time(3, boot_time, Duration::ZERO);
        let boot_ids: Vec<_> =
            clock.get_boot_clocks().0.iter().map(|reading| Some(reading.as_ref()?.boot_id)).collect();
        assert_eq!(boot_ids, [Some(read_boot_time().boot_id), None, None, Some(1)]);
    }

    #[test]
    fn stopped_nodes_do_not_support_a_fast_clock() {
        const AGE_MS: u64 = 20_000;
        let (clock, own_ms) = (ClusterClock::new(0..5, Some(0)), read_system_clock_ms());
        clock.unix_times_ms.lock()[3..].fill(Some((own_ms - AGE_MS, Instant::now() - Duration::from_millis(AGE_MS))));
        (1..3).for_each(|node| clock.record_reading(node, own_ms - HOUR_MS));
        assert!(clock.get_median_ms() < own_ms - HOUR_MS / 2);
    }

    #[test]
    fn one_wrong_clock_does_not_move_the_median() {
        let now_ms = read_system_clock_ms();
        // In the last two cases the wrong clock is this node's.
        let cases = [(now_ms, u64::MAX), (now_ms, 0), (now_ms + HOUR_MS, now_ms + HOUR_MS), (HOUR_MS, HOUR_MS)];
        for (correct_ms, other_ms) in cases {
            let clock = ClusterClock::new(0..5, Some(0));
            clock.record_reading(1, correct_ms);
            clock.record_reading(2, other_ms);
            assert!(clock.get_median_ms().abs_diff(correct_ms) < HOUR_MS / 2);
        }
    }
}
