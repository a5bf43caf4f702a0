//! Finds the journal position before which every record is older than `dispute_retention`.
//!
//! Records have no time. The compaction thread notes the journal's end at intervals, in the store's metadata.

use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};
use bucketlog_protocol::StorageError;

use crate::journal::frame::RecordKind;
use crate::platform::Platform;
use crate::record::MetadataRecord;
use crate::state::GlobalSummary;
use crate::store::Shared;

const TIME_MARKS_KEY: &str = "store/time-marks";
/// A record expires at most two intervals between marks late.
const MARKS_PER_RETENTION: u32 = 16;
const MIN_MARK_INTERVAL: Duration = Duration::from_millis(250);

/// The most that one start can move the [`RetentionClock`] beyond the latest mark.
const MAX_START_ADVANCE: Duration = Duration::from_hours(12);

/// Starts at the wall clock, within limits that the latest mark sets, and then follows the monotonic clock. So a wrong wall
/// clock expires nothing that a dispute can need.
pub(crate) struct RetentionClock {
    platform: Arc<dyn Platform>,
    start_time: Instant,
    start_ms: u64,
}

impl RetentionClock {
    pub fn new(platform: Arc<dyn Platform>, summary: &GlobalSummary) -> Self {
        let wall_ms = platform.get_unix_time().as_millis() as u64;
        let mark_ms = summary.load_time_marks().marks.last().map_or(wall_ms, |mark| mark.0);
        let start_ms = wall_ms.clamp(mark_ms, mark_ms.saturating_add(MAX_START_ADVANCE.as_millis() as u64));
        Self { start_time: platform.get_monotonic_time(), start_ms, platform }
    }

    pub fn get_unix_seconds(&self) -> u64 {
        self.get_unix_ms() / 1000
    }

    fn get_unix_ms(&self) -> u64 {
        self.start_ms.saturating_add((self.platform.get_monotonic_time() - self.start_time).as_millis() as u64)
    }
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct TimeMarks {
    expired_position: u64,
    /// The Unix time in milliseconds and the journal's end at that time, oldest first.
    marks: Vec<(u64, u64)>,
}

impl GlobalSummary {
    /// Returns the position before which no dispute can need a record.
    pub fn get_expired_position(&self) -> u64 {
        self.load_time_marks().expired_position
    }

    fn load_time_marks(&self) -> TimeMarks {
        self.metadata.get(TIME_MARKS_KEY).and_then(|value| decode(value).ok()).unwrap_or_default()
    }
}

impl Shared {
    pub fn get_time_mark_interval(&self) -> Duration {
        (self.config.dispute_retention / MARKS_PER_RETENTION).max(MIN_MARK_INTERVAL)
    }

    /// Adds a mark if one is due, and advances the expired position.
    pub fn update_time_marks(&self) -> Result<(), StorageError> {
        let now_ms = self.retention_clock.get_unix_ms();
        let retention_ms = self.config.dispute_retention.as_millis() as u64;
        let mut state = self.state.global.write();
        let previous = state.summary.load_time_marks();
        let TimeMarks { mut expired_position, mut marks } = previous.clone();
        let (last_time_ms, last_position) = marks.last().copied().unwrap_or((0, expired_position));
        // Only anchors and deleted logs expire, so an idle store writes no marks.
        let deletion_position =
            state.summary.deleted_logs.range(..).next_back().map_or(0, |(position, _)| position + 1);
        if state.summary.anchors.last_position.max(deletion_position) > last_position
            && now_ms.abs_diff(last_time_ms) >= retention_ms / u64::from(MARKS_PER_RETENTION)
        {
            marks.push((now_ms, self.journal.get_end()));
        }
        let expired_count = marks.iter().take_while(|mark| mark.0.saturating_add(retention_ms) <= now_ms).count();
        expired_position = marks.drain(..expired_count).next_back().map_or(expired_position, |mark| mark.1);
        let current = TimeMarks { expired_position, marks };
        if current != previous {
            let record: MetadataRecord = vec![(TIME_MARKS_KEY.into(), Some(encode(&current)))];
            self.journal.start_append()?.append_record(RecordKind::Metadata, &record);
            state.apply_metadata(record);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::platform::NativePlatform;

    #[test]
    fn wall_clock_that_is_a_month_off_moves_the_clock_by_less_than_a_day() {
        const DAY_MS: u64 = 86_400_000;
        let wall_ms = NativePlatform.get_unix_time().as_millis() as u64;
        for mark_ms in [wall_ms - 30 * DAY_MS, wall_ms + 30 * DAY_MS] {
            let mut summary = GlobalSummary::default();
            let marks = TimeMarks { expired_position: 0, marks: vec![(mark_ms, 1)] };
            summary.metadata.insert(TIME_MARKS_KEY.into(), encode(&marks));
            assert!(
                (mark_ms..mark_ms + DAY_MS)
                    .contains(&RetentionClock::new(Arc::new(NativePlatform), &summary).get_unix_ms())
            );
        }
    }
}
