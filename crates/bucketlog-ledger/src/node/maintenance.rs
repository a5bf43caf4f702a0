//! A replica's background work: ticks, snapshots and compaction.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::Node;
use super::replica::Replica;
use crate::state::{Command, TICK_INTERVAL_MS};

const POLL_INTERVAL: Duration = Duration::from_millis(TICK_INTERVAL_MS / 4);
/// A renewal writes over 20 times its size in the log to the memtable, and pruning writes without any log entry.
const MAX_MEMTABLE_INTERVAL_COUNT: u64 = 6;

/// Runs until Raft stops.
pub async fn maintain_replica(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let get_interval_index = || {
        let uptime_ms = replica.publisher.get_state().summary.clock.uptime_ms;
        u128::from(uptime_ms) / node.config.snapshot_interval.as_millis().max(1)
    };
    let (mut previous_snapshot_index, mut interval_index) = (None, get_interval_index());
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
        // A tick is a few bytes of the log, but can search the replacements of hundreds of buckets.
        let previous_interval_index = std::mem::replace(&mut interval_index, get_interval_index());
        if interval_index != previous_interval_index {
            replica.raft.trigger().snapshot().await.map_err(io::Error::other)?;
        }
        trigger_snapshot(replica, node.config.snapshot_interval_bytes, snapshot_index, applied_index).await?;
        propose_tick(replica).await?;
        replica.publisher.remove_closed_feeds();
        sleep(POLL_INTERVAL).await;
    }
}

/// Takes a snapshot after each `interval_bytes` of applied entries, or once the memtable is
/// [`MAX_MEMTABLE_INTERVAL_COUNT`] times as large. One also follows each roster, so that a restart needs no removed node.
async fn trigger_snapshot(
    replica: &Replica,
    interval_bytes: u64,
    snapshot_index: u64,
    applied_index: u64,
) -> io::Result<()> {
    let log = &replica.log;
    let log_bytes = log.count_bytes_after(snapshot_index).saturating_sub(log.count_bytes_after(applied_index));
    let state = replica.publisher.get_state();
    let (store, roster_index) = (state.store.clone(), state.roster.as_ref().map_or(0, |(id, _)| id.index));
    drop(state);
    let memtable_bytes = replica.monitor.run_blocking(move || Ok(store.get_memtable_bytes())).await?;
    if log_bytes.max(memtable_bytes / MAX_MEMTABLE_INTERVAL_COUNT) > interval_bytes || roster_index > snapshot_index {
        replica.raft.trigger().snapshot().await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Advances ledger time if this node leads and has had no command to propose.
async fn propose_tick(replica: &Replica) -> io::Result<()> {
    let is_due = replica.proposal_time.lock().elapsed() + POLL_INTERVAL > Duration::from_millis(TICK_INTERVAL_MS);
    if is_due && replica.is_leader() && replica.has_recent_state() {
        replica.raft.client_write_ff(replica.stamp_command(Command::Tick), None).await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Compacts the state after each snapshot. Runs until the storage fails.
pub async fn compact_state(replica: &Replica) -> io::Result<Infallible> {
    loop {
        let store = replica.publisher.get_state().store.clone();
        let throttled_store = store.clone();
        let _throttle = replica.monitor.run_blocking(move || Ok(throttled_store.throttle_compaction())).await?;
        if !replica.monitor.run_blocking(move || store.compact_tables()).await? {
            replica.compaction_trigger.notified().await;
        }
    }
}
