//! Invalidates the votes and acknowledgements that a restarted node gave to a node that it cannot ask about them.
//!
//! Those count only together with the answer of a third node. A fenced node gives no such answer: it refuses leaders
//! below the fence's term, and candidates whose election began before the fence.

use std::io;

use bucketlog_proof::random::generate_u64;
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard};

use super::types::{NodeIndex, Vote};

/// This node's latest fence. It is not stored, because a restart is followed by a recovery of its own.
pub struct Fence(RwLock<FenceState>);

pub struct FenceState {
    /// Changes at each start and each fence. A request for a vote must name it.
    pub id: u64,
    min_term: u64,
}

impl Fence {
    pub fn new() -> Self {
        Self(RwLock::new(FenceState { id: generate_u64(), min_term: 0 }))
    }

    /// Returns once no request that the new fence would refuse is in progress.
    pub async fn raise_fence(&self, min_term: u64) {
        let mut state = self.0.write().await;
        *state = FenceState { id: generate_u64(), min_term: min_term.max(state.min_term) };
    }

    /// The caller holds the guard until Raft has handled its request.
    pub async fn lock_state(&self) -> RwLockReadGuard<'_, FenceState> {
        self.0.read().await
    }
}

impl FenceState {
    /// Returns a vote that deposes the leader with `vote`, if that leader is below the fence.
    pub fn find_higher_vote(&self, vote: Vote) -> Option<Vote> {
        let higher_vote = Vote { term: self.min_term, candidate: NodeIndex::MAX, is_committed: false };
        (vote.term < self.min_term).then_some(higher_vote)
    }
}

/// The other nodes' fence IDs, as a candidate knows them.
#[derive(Default)]
pub struct PeerFences(Mutex<KnownFences>);

type FenceIds = std::collections::BTreeMap<NodeIndex, u64>;

#[derive(Default)]
struct KnownFences {
    latest_ids: FenceIds,
    /// The latest election, and the IDs that were known before its first request was sent.
    election: (Vote, FenceIds),
}

impl PeerFences {
    pub fn record_fence_id(&self, node: NodeIndex, id: u64) {
        self.0.lock().latest_ids.insert(node, id);
    }

    /// Returns the ID that `node` had before any request for `vote` was sent, if it was known by then.
    pub fn get_election_fence_id(&self, vote: Vote, node: NodeIndex) -> io::Result<Option<u64>> {
        let known = &mut *self.0.lock();
        if vote < known.election.0 {
            return Err(io::Error::other(format!("the election in term {} has ended", vote.term)));
        }
        if vote > known.election.0 {
            known.election = (vote, known.latest_ids.clone());
        }
        Ok(known.election.1.get(&node).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_vote(term: u64) -> Vote {
        Vote { term, candidate: 4, is_committed: false }
    }

    #[tokio::test]
    async fn an_election_that_began_before_a_fence_cannot_name_it() {
        let (fence, known) = (Fence::new(), PeerFences::default());
        let old_id = fence.lock_state().await.id;
        known.record_fence_id(1, old_id);
        assert_eq!(known.get_election_fence_id(build_vote(7), 2).unwrap(), None);

        fence.raise_fence(3).await;
        let new_id = fence.lock_state().await.id;
        assert_ne!(new_id, old_id);
        known.record_fence_id(1, new_id);
        assert_eq!(known.get_election_fence_id(build_vote(7), 1).unwrap(), Some(old_id));
        assert_eq!(known.get_election_fence_id(build_vote(8), 1).unwrap(), Some(new_id));
        assert!(known.get_election_fence_id(build_vote(7), 1).is_err());
    }

    #[tokio::test]
    async fn a_fence_deposes_earlier_leaders_and_is_never_lowered() {
        let fence = Fence::new();
        fence.raise_fence(5).await;
        fence.raise_fence(2).await;
        let state = fence.lock_state().await;
        let leader = Vote { is_committed: true, ..build_vote(4) };
        assert!(state.find_higher_vote(leader) > Some(leader));
        assert_eq!(state.find_higher_vote(build_vote(5)), None);
    }
}
