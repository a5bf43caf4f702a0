//! Starts elections. openraft's own timeouts are fixed, so this timer replaces them with ones that follow the measured
//! round trips: nodes in one region elect after 450 to 600 ms of silence, and nodes 300 ms apart after about 2 s.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use openraft::raft::TransferLeaderRequest;
use tokio::time::sleep;

use super::Node;
use super::replica::Replica;
use super::resignation::BASE_STALL_TIMEOUT;
use crate::raft::types::NodeIndex;

/// After a leader's message, a follower refuses other candidates for this long plus two round trips. The leader sends
/// a heartbeat only once the previous one is answered.
const BASE_LEASE: Duration = Duration::from_millis(300);
/// After the lease, and between elections, a voter waits for 1 to 2 times the sum of this and two round trips: one for
/// the pre-vote and one for the vote.
const BASE_ELECTION_TIMEOUT: Duration = Duration::from_millis(150);
/// An election also needs two syncs, whose duration is unknown, so each term without a leader doubles that timeout.
const MAX_DOUBLING_COUNT: u64 = 5;

/// Runs until Raft stops.
pub async fn run_election_timer(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let get_activity = || (replica.leader_contact.get_time(), replica.log.get_bounds().0.vote);
    let (mut previous_term, mut doubling_count) = (get_activity().1.term, 0);
    loop {
        let activity @ (contact_time, vote) = get_activity();
        let lease_end = contact_time + BASE_LEASE + 2 * node.get_round_trip(vote.candidate);
        if let Some(remaining) = lease_end.checked_duration_since(Instant::now()) {
            (previous_term, doubling_count) = (vote.term, 0);
            sleep(remaining).await;
            continue;
        }
        if std::mem::replace(&mut previous_term, vote.term) != vote.term {
            doubling_count = MAX_DOUBLING_COUNT.min(doubling_count + 1);
        }
        if !replica.raft.is_leader() {
            // A transfer to no node only ends openraft's own lease. No read relies on a lease.
            let request = TransferLeaderRequest::new(vote.into(), NodeIndex::MAX, None);
            _ = replica.raft.handle_transfer_leader(request).await.map_err(io::Error::other)?;
        }
        let timeout = (BASE_ELECTION_TIMEOUT + 2 * node.get_majority_round_trip(replica)) * (1 << doubling_count);
        sleep(timeout.mul_f64(rand::random_range(1.0..2.0))).await;
        // A node that has just stepped down has the longest log, and would often be elected again.
        let has_resigned = replica.resignation_time.lock().is_some_and(|time| time.elapsed() < BASE_STALL_TIMEOUT);
        // A survey omits a node once its removal is committed, even if that node does not know that it is.
        let is_member = replica.get_roles().get_all_voters().contains(node.get_index());
        let is_eligible = replica.is_voter() && is_member && !has_resigned && !replica.is_apply_stalled();
        if is_eligible && !replica.raft.is_leader() && get_activity() == activity {
            replica.raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
    }
}

impl Node {
    /// Returns the round trip to node `index`, which is zero for this node.
    fn get_round_trip(&self, index: NodeIndex) -> Duration {
        self.peers.find_peer(index).map_or(Duration::ZERO, |peer| peer.get_round_trip())
    }

    /// Returns the time within which a majority answers even if the nearest other node has failed.
    pub(super) fn get_majority_round_trip(&self, replica: &Replica) -> Duration {
        let mut round_trips: Vec<Duration> =
            replica.get_roles().get_all_voters().iter().map(|index| self.get_round_trip(index)).collect();
        round_trips.sort_unstable();
        round_trips[(round_trips.len() / 2 + 1).min(round_trips.len() - 1)]
    }
}
