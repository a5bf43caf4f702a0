//! The ages of entries, which survive a restart and use no wall clock.
//!
//! An entry's age follows from the journal position of its first checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BucketId, HashedRange};
use bucketlog_protocol::api::{FetchRequest, FetchResponse};
use bucketlog_protocol::audit::fetch_authorization::{AGE_RESOLUTION, RECENT_AGE};
use bucketlog_protocol::{Storage, StorageError};
use bucketlog_store::StoredCheckpoint;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::error::SessionError;
use crate::metadata;
use crate::session::Session;

const MARKS_PER_SAVE: u32 = 3;
/// A copy is remembered for 30 to 60 s after its last range, which exceeds [`RECENT_AGE`] and the time to store it.
const SAVES_PER_COPY_GENERATION: u32 = 5;
/// About two hours, which exceeds the longest lag period. Older records count as that old.
const MAX_MARK_COUNT: usize = 4096;
/// Each saved mark is older than the next by at least its age divided by this.
const SAVED_PRECISION_DIVISOR: u32 = 8;

#[derive(Default)]
pub(super) struct EntryAges {
    marks: Mutex<AgeMarks>,
    /// The journal position at which this session started.
    start_position: Mutex<Option<u64>>,
    /// The sequence number up to which each bucket was recently copied, in the current and the previous generation.
    copies: Mutex<[HashMap<BucketId, u64>; 2]>,
}

impl EntryAges {
    /// Returns a lower bound of the time since `stored` was written.
    pub fn get_min_age(&self, stored: &StoredCheckpoint) -> Duration {
        self.marks.lock().get_min_age(stored.journal_position(), Instant::now())
    }

    /// Returns true if entry `sequence`, whose first checkpoint is `stored`, is at most [`RECENT_AGE`] old. One that was
    /// copied, or stored before a restart, can be of any age.
    pub fn is_recent(&self, bucket: &BucketId, sequence: u64, stored: &StoredCheckpoint) -> bool {
        self.get_min_age(stored) <= RECENT_AGE
            && self.start_position.lock().is_some_and(|position| stored.journal_position() >= position)
            && self.copies.lock().iter().all(|copies| copies.get(bucket).is_none_or(|end| sequence >= *end))
    }
}

/// Notes the entries of `response` as copied, before they are stored.
pub(crate) fn record_copy(session: &Session, request: FetchRequest, response: &FetchResponse<HashedRange>) {
    let Some(range) = &response.range else { return };
    let mut copies = session.audits.ages.copies.lock();
    let end = copies[0].entry(request.bucket).or_default();
    *end = request.first_sequence.saturating_add(range.entries.len() as u64).max(*end);
}

pub(super) async fn record_positions(session: Arc<Session>) -> Result<(), SessionError> {
    let (EntryAges { marks, start_position, copies }, store) = (&session.audits.ages, &session.store);
    *marks.lock() = AgeMarks::from_saved(&metadata::load_age_marks(store)?, Instant::now());
    *start_position.lock() = Some(store.get_durable_sequence());
    loop {
        for _ in 0..SAVES_PER_COPY_GENERATION {
            for _ in 0..MARKS_PER_SAVE {
                marks.lock().add_mark(store.get_durable_sequence(), Instant::now());
                sleep(AGE_RESOLUTION).await;
            }
            let saved = marks.lock().to_saved(Instant::now());
            metadata::save_age_marks(store, &saved)?;
        }
        let mut generations = copies.lock();
        generations[1] = std::mem::take(&mut generations[0]);
    }
}

/// Returns a lower bound of the time since this provider stored the entry. Blocks.
pub(super) fn get_entry_age(session: &Session, bucket: &BucketId, sequence: u64) -> Result<Duration, StorageError> {
    let stored = session.store.find_earliest_checkpoint(bucket, sequence)?;
    Ok(stored.map_or(Duration::ZERO, |stored| session.audits.ages.get_min_age(&stored)))
}

/// The durable journal position at past times, oldest first.
#[derive(Default)]
struct AgeMarks(VecDeque<Mark>);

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
