//! Polling with a timeout.

use std::time::{Duration, Instant};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The interval grows to this fraction of the time so far, so that thousands of waiting buckets add little load.
const BACKOFF_DIVISOR: u32 = 20;

/// Repeats `attempt` until it succeeds, and returns its last error once `timeout` has passed.
pub async fn retry_for<T, E, F: Future<Output = Result<T, E>>>(
    timeout: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T, E> {
    let start = Instant::now();
    loop {
        let result = attempt().await;
        if result.is_ok() || start.elapsed() >= timeout {
            return result;
        }
        drop(result);
        tokio::time::sleep(RETRY_INTERVAL.max(start.elapsed() / BACKOFF_DIVISOR)).await;
    }
}
