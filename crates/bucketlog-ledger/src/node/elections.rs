//! Starts elections. openraft's own timeouts are fixed, so this timer replaces them with ones that follow the measured
//! round trips: nodes in one region elect after 450 to 600 ms of silence, and nodes 300 ms apart after about 2 s.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use openraft::raft::TransferLeaderRequest;
use tokio::time::sleep;

use super::Node;
use super::replica::Replica;
use crate::raft::types::NodeIndex;

/// After a leader's message, a follower refuses other candidates for this long plus two round trips. The leader sends
/// a heartbeat only once the previous one is answered.
const BASE_LEASE: Duration = Duration::from_millis(300);
/// After the lease, and between elections, a voter waits for 1 to 2 times the sum of this and two round trips: one for
/// the pre-vote and one for the vote.
const BASE_ELECTION_TIMEOUT: Duration = Duration::from_millis(150);

/// Runs until Raft stops.
pub async fn run_election_timer(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let get_activity = || (*replica.leader_contact_time.lock(), replica.log.get_bounds().0.vote);
    loop {
        let activity @ (contact_time, vote) = get_activity();
        let lease_end = contact_time + BASE_LEASE + 2 * node.get_round_trip(vote.candidate);
        if let Some(remaining) = lease_end.checked_duration_since(Instant::now()) {
            sleep(remaining).await;
            continue;
        }
        if !replica.raft.is_leader() {
            // A transfer to no node only ends openraft's own lease. No read relies on a lease.
            let request = TransferLeaderRequest::new(vote.into(), NodeIndex::MAX, None);
            _ = replica.raft.handle_transfer_leader(request).await.map_err(io::Error::other)?;
        }
        sleep((BASE_ELECTION_TIMEOUT + 2 * node.get_majority_round_trip()).mul_f64(rand::random_range(1.0..2.0))).await;
        if replica.is_voter() && !replica.raft.is_leader() && get_activity() == activity {
            replica.raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
    }
}

impl Node {
    /// Returns the round trip to node `index`, which is zero for this node.
    fn get_round_trip(&self, index: NodeIndex) -> Duration {
        self.peers.iter().find(|peer| peer.index == index).map_or(Duration::ZERO, |peer| peer.get_round_trip())
    }

    /// Returns the time within which a majority answers even if the nearest other node has failed.
    fn get_majority_round_trip(&self) -> Duration {
        let mut round_trips: Vec<Duration> =
            (0..self.get_node_count()).map(|index| self.get_round_trip(index)).collect();
        round_trips.sort_unstable();
        round_trips[(round_trips.len() / 2 + 1).min(round_trips.len() - 1)]
    }
}
