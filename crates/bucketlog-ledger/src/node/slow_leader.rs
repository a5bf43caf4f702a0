//! Makes a leader step down whose machine or links are much slower than its followers'. Every decided round waits for it.
//!
//! A node's **step delay** does not depend on its role or its load, so an overloaded ledger keeps its leader.
//! `journal/slow-ledger-leader.md` has the measurements.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::Node;
use super::replica::Replica;
use super::resignation::resign_leadership;

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
const SLEEP_DURATION: Duration = Duration::from_millis(10);
/// About this many of the leader's threads wake up in turn for one commit.
const WAKE_UPS_PER_COMMIT: u32 = 8;
/// A shorter step delay is not worth an election, which takes half a second.
const MIN_SLOW_DELAY_US: u64 = 15_000;
/// A slow leader's step delay is this many times that of the median voter.
const SLOWNESS_FACTOR: u64 = 3;
const MIN_SLOW_SAMPLE_COUNT: u32 = 5;
/// The shortest time between two resignations of one node.
const RESIGNATION_INTERVAL: Duration = Duration::from_secs(30);

/// Keeps [`Replica::step_delay_us`] current. Runs until Raft stops.
pub async fn watch_step_delay(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let mut slow_sample_count = 0;
    loop {
        // At the task limit, a missing sample must not restart the replica.
        let Ok(wake_up_delay) = measure_wake_up_delay().await else {
            tokio::time::sleep(SAMPLE_PERIOD).await;
            continue;
        };
        let delay = WAKE_UPS_PER_COMMIT * wake_up_delay + node.get_majority_round_trip(replica);
        let delay_us = delay.as_micros() as u64;
        *replica.step_delay_us.lock() = Some(delay_us);
        let voters = replica.get_roles().get_all_voters();
        let get_peer_delay_us = |index| {
            let (report, is_reachable) = node.peers.find_peer(index)?.get_latest_report()?;
            report.step_delay_us.filter(|_| is_reachable && report.is_voter && report.is_current)
        };
        let peer_indexes = voters.iter().filter(|index| *index != node.get_index());
        let is_slow = is_slower_than_majority(delay_us, peer_indexes.map(get_peer_delay_us));
        slow_sample_count = if is_slow { slow_sample_count + 1 } else { 0 };
        let has_resigned = replica.resignation_time.lock().is_some_and(|time| time.elapsed() < RESIGNATION_INTERVAL);
        if slow_sample_count >= MIN_SLOW_SAMPLE_COUNT && replica.is_leader() && !has_resigned {
            tracing::warn!(?delay, "the leader steps down, because it is much slower than the other nodes");
            resign_leadership(replica).await?;
        }
    }
}

/// Returns true if half of the other voters are much faster, and enough of them are ready to elect a leader by themselves.
fn is_slower_than_majority(own_delay_us: u64, peer_delays_us: impl Iterator<Item = Option<u64>>) -> bool {
    let peer_delays_us = Vec::from_iter(peer_delays_us);
    let ready_delays_us = peer_delays_us.iter().flatten();
    let faster_count = ready_delays_us.clone().filter(|us| us.saturating_mul(SLOWNESS_FACTOR) < own_delay_us).count();
    own_delay_us >= MIN_SLOW_DELAY_US
        && 2 * faster_count >= peer_delays_us.len()
        && 2 * ready_delays_us.count() > peer_delays_us.len() + 1
}

/// Returns the mean time by which a sleep ends late. The kernel runs a waking thread before busy ones, so this shows the
/// time that a hypervisor or a CPU quota takes, and hardly the node's own load.
async fn measure_wake_up_delay() -> io::Result<Duration> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name("ledger-wake-ups".to_owned()).spawn(move || {
        let (start_time, mut sleep_count) = (Instant::now(), 0);
        while start_time.elapsed() < SAMPLE_PERIOD {
            std::thread::sleep(SLEEP_DURATION);
            sleep_count += 1;
        }
        sender.send((start_time.elapsed() / sleep_count.max(1)).saturating_sub(SLEEP_DURATION))
    })?;
    receiver.await.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_is_slow_only_beside_enough_faster_voters() {
        let (fast, slow) = (Some(3_000), Some(30_000));
        for (own_delay_us, peer_delays_us, expected) in [
            (40_000, &[fast, fast, slow, slow][..], true),
            (40_000, &[fast, fast, fast, None], true),
            (40_000, &[fast, slow], true),
            (14_000, &[fast; 4], false),
            (40_000, &[fast, slow, slow, slow], false),
            (40_000, &[fast, fast, None, None], false),
            (40_000, &[fast, None], false),
            (40_000, &[fast], false),
            (40_000, &[], false),
        ] {
            let is_slow = is_slower_than_majority(own_delay_us, peer_delays_us.iter().copied());
            assert_eq!(is_slow, expected, "{own_delay_us} us beside {peer_delays_us:?}");
        }
    }
}
