//! Lower bounds of the ages of journal records, which survive a restart and use no wall clock.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// About two hours, which exceeds the longest lag period. Older records count as that old.
const MAX_MARK_COUNT: usize = 4096;
/// Each saved mark is older than the next by at least its age divided by this.
const SAVED_PRECISION_DIVISOR: u32 = 8;

/// The durable journal position at past times, oldest first.
#[derive(Default)]
pub(super) struct AgeMarks(VecDeque<Mark>);

/// At `time`, every record before `position` was at least `age` old.
struct Mark {
    time: Instant,
    age: Duration,
    position: u64,
}

impl AgeMarks {
    /// Restores the result of [`Self::to_saved`]. The time since then does not count.
    pub fn from_saved(saved: &[(u32, u64)], now: Instant) -> Self {
        let to_mark =
            |&(age_ms, position): &(u32, u64)| Mark { time: now, age: Duration::from_millis(age_ms.into()), position };
        Self(saved.iter().map(to_mark).collect())
    }

    /// Returns a few dozen ages in milliseconds with their positions, oldest first.
    pub fn to_saved(&self, now: Instant) -> Vec<(u32, u64)> {
        let get_age_ms = |mark: &Mark| u32::try_from((mark.age + (now - mark.time)).as_millis()).unwrap_or(u32::MAX);
        let mut saved: Vec<_> = self.0.iter().map(|mark| (get_age_ms(mark), mark.position)).collect();
        saved.dedup_by(|(age_ms, _), (older_age_ms, _)| {
            *older_age_ms - *age_ms < *older_age_ms / SAVED_PRECISION_DIVISOR
        });
        saved
    }

    pub fn add_mark(&mut self, position: u64, now: Instant) {
        if self.0.len() == MAX_MARK_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(Mark { time: now, age: Duration::ZERO, position });
    }

    /// Returns a lower bound of the time since the record at `journal_position` was written.
    pub fn get_min_age(&self, journal_position: u64, now: Instant) -> Duration {
        let index = self.0.partition_point(|mark| mark.position <= journal_position);
        self.0.get(index).map_or(Duration::ZERO, |mark| mark.age + (now - mark.time))
    }
}
