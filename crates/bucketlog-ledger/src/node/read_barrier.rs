//! Makes a node's next read linearizable, with one confirmation by the leader for all reads that wait.
//!
//! A follower asks the leader, so reads spread over all nodes. openraft wakes each of its waiting reads at every change
//! of its metrics, which makes their cost grow with their number, so only one waits there at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::{mpsc, oneshot};

use crate::raft::Raft;
use crate::raft::messages::Request;
use crate::raft::peers::Peers;

/// How long a follower may take to apply what the leader had committed.
const APPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// The queue holds one element per read, whose number the node limits. Its task ends when this is dropped.
pub struct ReadBarrier(mpsc::UnboundedSender<oneshot::Sender<()>>);

impl ReadBarrier {
    pub fn start(raft: Raft, peers: Arc<Peers>) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        tokio::spawn(async move {
            let mut waiters = Vec::new();
            while receiver.recv_many(&mut waiters, usize::MAX).await > 0 {
                match reach_read_index(&raft, &peers).await {
                    Ok(()) => waiters.drain(..).for_each(|waiter| _ = waiter.send(())),
                    Err(error) => tracing::debug!(%error, "cannot confirm that the state is current"),
                }
                waiters.clear();
            }
        });
        Self(sender)
    }

    /// Returns true once the published state includes every command that was acknowledged before this call.
    pub async fn wait_until_passed(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).is_ok() && receiver.await.is_ok()
    }
}

/// Returns the index of an applied entry that is not before any acknowledged one. Only the leader can.
pub async fn confirm_read_index(raft: &Raft) -> io::Result<u64> {
    Ok(raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?.log_id().index)
}

async fn reach_read_index(raft: &Raft, peers: &Peers) -> io::Result<()> {
    let leader_index = raft.metrics().borrow_watched().current_leader;
    let Some(leader) = leader_index.and_then(|index| peers.find_peer(index)) else {
        return confirm_read_index(raft).await.map(drop);
    };
    wait_until_applied(raft, leader.send_control(&Request::ReadIndex).await?).await
}

pub async fn wait_until_applied(raft: &Raft, index: u64) -> io::Result<()> {
    let wait = raft.wait(Some(APPLY_TIMEOUT));
    wait.applied_index_at_least(Some(index), "read index").await.map(drop).map_err(io::Error::other)
}
