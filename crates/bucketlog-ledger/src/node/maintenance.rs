//! A replica's background work: ticks, snapshots, log purging and compaction.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::Node;
use super::replica::Replica;
use crate::raft::MAX_LOG_BYTES;
use crate::raft::messages::{NodeReport, Request};
use crate::raft::network::Peer;
use crate::state::{Command, TICK_INTERVAL_MS};

const POLL_INTERVAL: Duration = Duration::from_millis(TICK_INTERVAL_MS / 4);
/// How long after sending a part of a snapshot the leader keeps the entries that follow the snapshot.
const TRANSFER_HOLD_TIME: Duration = Duration::from_secs(5);
/// The log that a node keeps, in snapshot intervals: normally, and while another node needs it to catch up.
const RETAINED_INTERVAL_COUNT: u64 = 2;
const MAX_RETAINED_INTERVAL_COUNT: u64 = 12;
const PEER_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until Raft stops.
pub async fn maintain_replica(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let peer_indexes: Vec<_> =
        node.peers.iter().map(|_| AtomicU64::new(replica.log.get_bounds().0.purged.index)).collect();
    let pollers = node.peers.iter().zip(&peer_indexes).map(|(peer, last_index)| track_peer_log(peer, last_index));
    tokio::select! {
        result = run_maintenance(node, replica, &peer_indexes) => result,
        _ = join_all(pollers), if !node.peers.is_empty() => unreachable!("the pollers never return"),
    }
}

/// Keeps `last_index` at the end of the peer's log. Followers need it too, because any of them may lead next.
async fn track_peer_log(peer: &Peer, last_index: &AtomicU64) -> Infallible {
    loop {
        if let Ok(report) = peer.send_control::<NodeReport>(&Request::Report).await {
            last_index.store(report.last_id.index, Ordering::Relaxed);
        }
        sleep(PEER_POLL_INTERVAL).await;
    }
}

async fn run_maintenance(node: &Node, replica: &Replica, peer_indexes: &[AtomicU64]) -> io::Result<Infallible> {
    let mut previous_snapshot_index = None;
    loop {
        let (running_state, indexes) = {
            let metrics = replica.raft.metrics();
            let metrics = metrics.borrow_watched();
            (
                metrics.running_state.clone(),
                [metrics.snapshot, metrics.last_applied].map(|id| id.map_or(0, |id| id.index)),
            )
        };
        running_state.map_err(io::Error::other)?;
        let [snapshot_index, applied_index] = indexes;
        if previous_snapshot_index.replace(snapshot_index) != Some(snapshot_index) {
            replica.compaction_trigger.notify_one();
        }
        let interval_bytes = node.config.snapshot_interval_bytes;
        trigger_snapshot(replica, interval_bytes, snapshot_index, applied_index).await?;
        purge_log(replica, interval_bytes, snapshot_index, peer_indexes).await?;
        propose_tick(replica).await?;
        replica.publisher.remove_closed_feeds();
        sleep(POLL_INTERVAL).await;
    }
}

/// Takes a snapshot after each `interval_bytes` of applied entries.
async fn trigger_snapshot(
    replica: &Replica,
    interval_bytes: u64,
    snapshot_index: u64,
    applied_index: u64,
) -> io::Result<()> {
    let log = &replica.log;
    if log.count_bytes_after(snapshot_index).saturating_sub(log.count_bytes_after(applied_index)) > interval_bytes {
        replica.raft.trigger().snapshot().await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Purges the oldest entries that the snapshot covers. A node that lacks a purged entry must copy the whole state,
/// which takes far longer than a restart or a short partition, so its entries are kept for as long as they fit.
async fn purge_log(
    replica: &Replica,
    interval_bytes: u64,
    snapshot_index: u64,
    peer_indexes: &[AtomicU64],
) -> io::Result<()> {
    let (log, purged_index) = (&replica.log, replica.log.get_bounds().0.purged.index);
    let is_transferring = replica.transfer_time.lock().is_some_and(|time| time.elapsed() < TRANSFER_HOLD_TIME);
    let find_purge_index = |interval_count: u64| {
        let max_bytes = MAX_LOG_BYTES / 2;
        log.find_purge_index(if is_transferring { max_bytes } else { max_bytes.min(interval_count * interval_bytes) })
    };
    let forced_index = find_purge_index(MAX_RETAINED_INTERVAL_COUNT).max(purged_index);
    let peer_indexes = peer_indexes.iter().map(|index| index.load(Ordering::Relaxed));
    let purge_index = peer_indexes
        .filter(|index| *index >= forced_index)
        .fold(find_purge_index(RETAINED_INTERVAL_COUNT).min(snapshot_index), u64::min);
    if purge_index > purged_index {
        replica.raft.trigger().purge_log(purge_index).await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Advances ledger time if this node leads and has had no command to propose.
async fn propose_tick(replica: &Replica) -> io::Result<()> {
    let is_due = replica.proposal_time.lock().elapsed() + POLL_INTERVAL > Duration::from_millis(TICK_INTERVAL_MS);
    if is_due && replica.raft.is_leader() && replica.is_current() {
        replica.raft.client_write_ff(replica.stamp_command(Command::Tick), None).await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Compacts the state after each snapshot. Runs until the storage fails.
pub async fn compact_state(replica: &Replica) -> io::Result<Infallible> {
    loop {
        let store = replica.publisher.get_state().store.clone();
        let _throttle = store.throttle_compaction();
        if !replica.monitor.run_blocking(move || store.compact_tables()).await? {
            replica.compaction_trigger.notified().await;
        }
    }
}
