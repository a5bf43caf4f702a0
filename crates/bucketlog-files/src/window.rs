//! Runs the pack downloads of one operation in parallel, as many as keep the link busy.
//!
//! With a fixed number, a provider would hold 24 MiB for minutes for each device on a slow link.

use std::time::Duration;

use bucketlog_runtime::join_task;
use bucketlog_runtime::time::Instant;
use futures::stream::{self, FuturesOrdered, Stream, StreamExt};

/// The most packs in flight, which bounds the memory of a transfer. WebAssembly never returns memory.
pub(super) const MAX_WINDOW: usize = if cfg!(target_family = "wasm") { MIN_WINDOW } else { 24 };
/// At 20 Mbit/s and 600 ms, this many keep the link busy during the round trips in which TCP repairs a loss.
const MIN_WINDOW: usize = 8;
/// The window grows by one after each faster transfer, and shrinks by one after each slower one.
/// On a link where no transfer is that fast, 1.5 times the shortest earlier latency replaces it.
const TARGET_LATENCY: Duration = Duration::from_secs(1);

/// Spawns `transfers` and returns their outputs in order. Dropping the stream aborts those that are running.
#[doc(hidden)]
pub fn run_transfers<T: Send + 'static>(
    transfers: impl Iterator<Item = impl Future<Output = T> + Send + 'static>,
) -> impl Stream<Item = T> + Unpin {
    let (mut transfers, mut running, mut window) = (transfers.fuse(), FuturesOrdered::new(), MIN_WINDOW);
    let mut min_latency: Option<Duration> = None;
    stream::poll_fn(move |context| {
        for transfer in transfers.by_ref().take(window.saturating_sub(running.len())) {
            let start = Instant::now();
            running.push_back(join_task(bucketlog_runtime::spawn(async move { (transfer.await, start.elapsed()) })));
        }
        let adjust_window = |(output, latency)| {
            let target_latency = TARGET_LATENCY.max(min_latency.unwrap_or_default() * 3 / 2);
            min_latency = Some(min_latency.unwrap_or(latency).min(latency));
            window = if latency < target_latency { window + 1 } else { window - 1 }.clamp(MIN_WINDOW, MAX_WINDOW);
            output
        };
        running.poll_next_unpin(context).map(|result| result.map(adjust_window))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bucketlog_runtime::time::sleep;
    use tokio::sync::Mutex;

    use super::*;

    /// Returns the total time and the highest latency of 200 transfers over one link, in virtual time.
    async fn simulate_link(transmission_time: Duration, round_trip: Duration) -> (Duration, Duration) {
        let (link, start) = (Arc::new(Mutex::new(())), Instant::now());
        let transfer = |link: Arc<Mutex<()>>| async move {
            let start = Instant::now();
            let guard = link.lock().await;
            sleep(transmission_time).await;
            drop(guard);
            sleep(round_trip).await;
            start.elapsed()
        };
        let latencies: Vec<_> = run_transfers(std::iter::repeat_n(link, 200).map(transfer)).collect().await;
        (start.elapsed(), latencies.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_the_link_and_stays_minimal_on_a_slow_one() {
        for transmission_time in [10, 100, 800, 4000].map(Duration::from_millis) {
            let (total_time, max_latency) = simulate_link(transmission_time, Duration::from_millis(100)).await;
            assert!(total_time < transmission_time * 240, "{transmission_time:?}: {total_time:?}");
            assert!(
                max_latency < (transmission_time * MIN_WINDOW as u32).max(TARGET_LATENCY) + TARGET_LATENCY,
                "{transmission_time:?}: {max_latency:?}"
            );
        }
    }
}
