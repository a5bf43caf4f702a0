//! Counts refusals by cause.

use std::time::{Duration, Instant};

use bucketlog_protocol::device::{MAX_RETRY_AFTER_MS, Overload, OverloadCause};
use parking_lot::Mutex;

use crate::Metrics;

/// `/health` names a cause for this long after its latest refusal.
const REPORT_DURATION: Duration = Duration::from_secs(10);

/// The number of refusals and the time of the latest, in the order of [`OverloadCause::ALL`].
#[derive(Debug, Default)]
pub(super) struct RefusalLog(Mutex<[(u64, Option<Instant>); OverloadCause::ALL.len()]>);

impl RefusalLog {
    pub fn record_refusal(&self, cause: OverloadCause, retry_delay: Duration) -> Overload {
        let (count, time) = &mut self.0.lock()[cause as usize];
        (*count, *time) = (*count + 1, Some(Instant::now()));
        Overload { cause, retry_after_ms: retry_delay.as_millis().min(MAX_RETRY_AFTER_MS.into()) as u16 }
    }

    pub fn list_recent_causes(&self) -> Vec<&'static str> {
        let entries = OverloadCause::ALL.into_iter().zip(*self.0.lock());
        let recent = entries.filter(|(_, (_, time))| time.is_some_and(|time| time.elapsed() < REPORT_DURATION));
        recent.map(|(cause, _)| cause.name()).collect()
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        for (cause, (count, _)) in OverloadCause::ALL.into_iter().zip(*self.0.lock()) {
            metrics.add_counter(&format!("refusals_{}", cause.name()), &format!("Refusals because {cause}"), count);
        }
    }
}
