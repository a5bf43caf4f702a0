//! Shows other threads how long a thread has been blocked on the disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Clones share the start time of the step in progress.
#[derive(Clone, Default)]
pub struct StepTimer(Arc<Mutex<Option<Instant>>>);

impl StepTimer {
    /// Runs `step`. Only one thread may call this at a time.
    pub fn run_step<T>(&self, step: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Instant::now());
        let result = step();
        *self.0.lock() = None;
        result
    }

    /// Returns the age of the step in progress, or zero.
    pub fn get_delay(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }
}
