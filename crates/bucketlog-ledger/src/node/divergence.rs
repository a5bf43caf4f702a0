//! Keeps a node's committed entries from being replaced by a history that lacks them.
//!
//! Raft excludes such a history only while fewer than a majority of the disks are old or absent. `ledger resume` cannot
//! always check that.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::Node;
use super::replica::Replica;
use crate::raft::messages::Request;
use crate::raft::types::Vote;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Returns the answer to the leader with `vote`, whose log lacks a committed entry of `replica`.
    ///
    /// It ends this process, unless that leader's log predates the known configuration. Such a leader stops instead.
    pub(super) async fn refuse_leader(&self, replica: &Replica, vote: Vote) -> io::Error {
        if let Some(leader) = self.peers.find_peer(vote.candidate)
            && let Ok(report) = leader.request_report().await
            && !report.predates_configuration(self.peers.get_known().membership.get_number())
        {
            replica.divergence.notify_one();
        }
        io::Error::other(format!("the leader lacks the committed entry {:?}", replica.log.commits.get_own_id()))
    }
}

/// Tells the other nodes how far this one's disk is, so that a survey recognizes an earlier copy of it.
pub async fn announce_synced_entries(node: &Node, replica: &Replica) -> Infallible {
    loop {
        let id = replica.log.get_synced_id().min(replica.log.commits.get_own_id());
        let (peers, request) = (node.list_peers(), Request::Synced(id));
        let requests = peers.iter().map(|peer| peer.send_control::<()>(&request));
        tokio::join!(join_all(requests), sleep(ANNOUNCEMENT_INTERVAL));
    }
}
