//! Makes a leader without a majority or a working disk step down. Its heartbeats would prevent every election.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use tokio::time::sleep;

use super::replica::Replica;
use crate::raft::types::{LogId, NodeIndex, Vote};

/// How long a leader may wait for a majority's answer, for progress toward a commit, or for one step of its disk.
pub const BASE_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Each resignation doubles the timeout, so that nodes which are all slow still keep a leader.
const MAX_DOUBLING_COUNT: u32 = 3;
/// The doubling ends this long after the latest resignation.
const DOUBLING_PERIOD: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until Raft stops.
pub async fn watch_leadership(replica: Arc<Replica>) -> io::Result<Infallible> {
    let (mut doubling_count, mut follower_time) = (0, Instant::now());
    let (mut previous_progress, mut progress_time) = (None, Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        if replica.resignation_time.lock().is_some_and(|time| time.elapsed() > DOUBLING_PERIOD) {
            doubling_count = 0;
        }
        let progress = get_commit_progress(&replica, replica.log.get_bounds().1);
        if std::mem::replace(&mut previous_progress, progress) != progress || progress.is_none() {
            progress_time = Instant::now();
        }
        // A follower that the majority needs may be receiving the whole state.
        let commit_delay = replica.transfer_time.lock().map_or(progress_time, |time| time.max(progress_time)).elapsed();
        replica
            .is_commit_stalled
            .store(commit_delay >= BASE_STALL_TIMEOUT && !replica.is_only_voter(), Ordering::Relaxed);
        // A single node has no successor.
        if !replica.is_leader() || replica.is_only_voter() {
            follower_time = Instant::now();
            continue;
        }
        let majority_delay = replica.get_majority_delay().unwrap_or(follower_time.elapsed());
        let disk_delay = replica.get_disk_delay();
        if majority_delay.max(commit_delay).max(disk_delay) < BASE_STALL_TIMEOUT * (1 << doubling_count) {
            continue;
        }
        tracing::warn!(?majority_delay, ?commit_delay, ?disk_delay, "the leader steps down");
        doubling_count = MAX_DOUBLING_COUNT.min(doubling_count + 1);
        resign_leadership(&replica).await?;
    }
}

/// Makes this node a follower, which starts no election for a while.
pub async fn resign_leadership(replica: &Replica) -> io::Result<()> {
    let (bounds, last_id) = replica.log.get_bounds();
    *replica.resignation_time.lock() = Some(Instant::now());
    // openraft has no call to step down, so the leader takes the highest vote of its term. A higher vote is always
    // safe, and this one excludes no candidate of the next term. It names no node, because a leader that learns of a
    // higher vote for itself does not become a follower.
    let vote = Vote { term: bounds.vote.term, candidate: NodeIndex::MAX, is_committed: false };
    let mut request = VoteRequest::new(vote.into(), Some(LogId { index: u64::MAX, ..last_id }.into()));
    request.leadership_transfer_from = Some(bounds.vote.into());
    replica.raft.vote(request).await.map(drop).map_err(io::Error::other)
}

/// Returns a value that changes whenever a node gets closer to holding the first uncommitted entry, or `None` unless this
/// node leads and has such an entry.
fn get_commit_progress(replica: &Replica, last_id: LogId) -> Option<(u64, u64)> {
    let (is_leader, voters) = (replica.is_leader(), replica.get_roles().get_all_voters());
    let metrics = replica.raft.metrics();
    let metrics = metrics.borrow_watched();
    let pending_index = metrics.local_committed.map_or(0, |id| id.index) + 1;
    let matches = metrics.replication.as_ref()?.iter().filter(|(index, _)| voters.contains(**index));
    let indexes = matches.filter_map(|(_, id)| Some(id.as_ref()?.index.min(pending_index)));
    (is_leader && pending_index <= last_id.index).then(|| (pending_index, indexes.sum()))
}
