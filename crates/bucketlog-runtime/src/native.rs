//! The runtime on tokio.

pub use tokio::runtime::Handle;
pub use tokio::task::{JoinError, JoinHandle, spawn, spawn_blocking, yield_now};
pub use tokio_util::task::AbortOnDropHandle;

/// Timers, the monotonic clock and the system clock.
pub mod time {
    pub use std::time::{SystemTime, UNIX_EPOCH};

    pub use tokio::time::error::Elapsed;
    pub use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};
}

/// Returns the number of threads that run tasks, or 1 outside a runtime.
pub fn get_worker_count() -> usize {
    Handle::try_current().map_or(1, |runtime| runtime.metrics().num_workers())
}
