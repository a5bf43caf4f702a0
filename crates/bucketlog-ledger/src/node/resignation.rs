//! Makes a leader without a majority or a working disk step down. Its heartbeats would prevent every election.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::raft::VoteRequest;
use tokio::time::sleep;

use super::replica::Replica;
use crate::raft::types::{LogId, Vote};

/// How long a leader may wait for a majority's answer, or for one step of its disk.
pub const BASE_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Each resignation doubles the timeout, so that nodes which are all slow still keep a leader.
const MAX_DOUBLING_COUNT: u32 = 3;
/// The doubling ends this long after the latest resignation.
const DOUBLING_PERIOD: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until Raft stops.
pub async fn watch_leadership(replica: Arc<Replica>) -> io::Result<Infallible> {
    let (mut doubling_count, mut resignation_time, mut follower_time) = (0, Instant::now(), Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        if resignation_time.elapsed() > DOUBLING_PERIOD {
            doubling_count = 0;
        }
        let (bounds, last_id) = replica.log.get_bounds();
        if !replica.is_leader() {
            follower_time = Instant::now();
            continue;
        }
        let majority_delay = replica.get_majority_delay().unwrap_or(follower_time.elapsed());
        let disk_delay = replica.get_disk_delay();
        if majority_delay.max(disk_delay) < BASE_STALL_TIMEOUT * (1 << doubling_count) {
            continue;
        }
        tracing::warn!(?majority_delay, ?disk_delay, "the leader steps down");
        (doubling_count, resignation_time) = (MAX_DOUBLING_COUNT.min(doubling_count + 1), Instant::now());
        // openraft has no call to step down, so the leader votes for another node in the next term. A higher vote is
        // always safe, and this one is the lowest, so it excludes no other node's candidacy.
        let candidate = (*replica.raft.node_id() == 0).into();
        let vote = Vote { term: bounds.vote.term + 1, candidate, is_committed: false };
        let mut request = VoteRequest::new(vote.into(), Some(LogId { index: u64::MAX, ..last_id }.into()));
        request.leadership_transfer_from = Some(bounds.vote.into());
        replica.raft.vote(request).await.map_err(io::Error::other)?;
    }
}
