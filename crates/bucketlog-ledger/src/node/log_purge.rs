//! Decides which log entries stay in memory, which move to the archive, and which are purged.
//!
//! A node that lacks a purged entry must copy the whole state, which takes far longer than a restart or a short
//! partition. Its entries are therefore kept for as long as they fit. Followers do so too, because any may lead next.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Node;
use super::config::DEFAULT_ARCHIVE_BYTES;
use super::replica::Replica;

const POLL_INTERVAL: Duration = Duration::from_millis(125);
/// How long after sending a part of a snapshot the leader keeps the entries that follow the snapshot.
const TRANSFER_HOLD_TIME: Duration = Duration::from_secs(5);

/// Runs until Raft stops.
pub async fn limit_log(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let initial_index = replica.get_purged_index();
    loop {
        purge_log(node, replica, initial_index).await?;
        sleep(POLL_INTERVAL).await;
    }
}

/// A node that has never answered is assumed to hold the log up to `initial_index`.
async fn purge_log(node: &Node, replica: &Replica, initial_index: u64) -> io::Result<()> {
    let (log, interval_bytes) = (&replica.log, node.config.snapshot_interval_bytes);
    let snapshot_index = replica.raft.metrics().borrow_watched().snapshot.map_or(0, |id| id.index);
    let find_old_index =
        |interval_count: u64| log.find_purge_index(interval_count * interval_bytes).min(snapshot_index);
    let is_transferring = replica.transfer_time.lock().is_some_and(|time| time.elapsed() < TRANSFER_HOLD_TIME);
    let archive_bytes = node.config.archive_bytes.max(if is_transferring { DEFAULT_ARCHIVE_BYTES } else { 0 });
    let purged_index = replica.get_purged_index();
    let forced_index = log.archive.find_purge_index(archive_bytes).max(purged_index);
    let peers = node.connect_peers(&replica.list_nodes());
    let needed_indexes =
        peers.iter().map(|peer| peer.get_latest_report().map_or(initial_index, |(report, _)| report.last_id.index));
    let mut purge_index = needed_indexes
        .filter(|index| *index >= forced_index)
        .chain(is_transferring.then_some(forced_index))
        .fold(find_old_index(2), u64::min);
    // The gap between the two lengths makes each file of the archive about one interval long.
    if find_old_index(3) > purge_index.max(log.get_bounds().0.purged.index) {
        let (log, old_index) = (log.clone(), find_old_index(2));
        if let Err(error) = spawn_blocking(move || log.archive_entries(old_index)).await? {
            tracing::warn!(%error, "cannot archive log entries; a node that lacks them will copy the whole state");
            purge_index = old_index;
        }
    }
    if purge_index > purged_index {
        replica.purge_request_index.fetch_max(purge_index, Ordering::Relaxed);
        replica.raft.trigger().purge_log(purge_index).await.map_err(io::Error::other)?;
    }
    Ok(())
}
