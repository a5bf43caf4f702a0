//! The runtime on tokio.

pub use tokio::runtime::Handle;
pub use tokio::task::{JoinError, JoinHandle, spawn, yield_now};
pub use tokio_util::task::AbortOnDropHandle;

/// Timers, the monotonic clock and the system clock.
pub mod time {
    pub use std::time::{SystemTime, UNIX_EPOCH};

    pub use tokio::time::error::Elapsed;
    pub use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};
}

#[cfg(feature = "simulation")]
thread_local! {
    static IS_BLOCKING_POOL_DISABLED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Returns the number of threads that run tasks, or 1 outside a runtime.
pub fn get_worker_count() -> usize {
    Handle::try_current().map_or(1, |runtime| runtime.metrics().num_workers())
}

/// Runs `function` on a thread that may block. Dropping the future cancels it only if it has not started.
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    #[cfg(feature = "simulation")]
    if IS_BLOCKING_POOL_DISABLED.get() {
        return function();
    }
    crate::join_task(tokio::task::spawn_blocking(function)).await
}

/// Makes this thread's calls of [`run_blocking`] synchronous, so that they have a deterministic order and see the
/// thread-local state of a simulation.
#[cfg(feature = "simulation")]
pub fn disable_blocking_pool() {
    IS_BLOCKING_POOL_DISABLED.set(true);
}

/// Returns the output of `task`, which nobody aborts, or resumes its panic.
pub async fn unwrap_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops the caller next.
        Err(Err(_)) => std::future::pending().await,
    }
}
