//! Locked co-signatures. Which tag unlocks which lock is decided by the protocol's own [`TaggedVote`].

use std::sync::LazyLock;

use bucketlog_proof::{BucketId, Digest, PublicKey, RoundValue};
use bucketlog_protocol::TaggedVote;
use bucketlog_protocol::ballot::{Ballot, get_third_index};

use super::state::{State, get_proposer};
use super::{BYZANTINE_INDEX, RoundModel};

/// Returns one bit for each distinct MAC among the tags of incarnations 1 and 2.
fn get_key_bit(voter_incarnation: u8, recipient_incarnation: u8) -> u8 {
    static BITS: LazyLock<[u8; 4]> = LazyLock::new(|| {
        let value = RoundValue { bucket: BucketId([0; 32]), epoch: 0, round: 1, proposal: Digest([0; 32]) };
        let macs = [(1, 1), (1, 2), (2, 1), (2, 2)].map(|(voter_incarnation, recipient_incarnation)| {
            TaggedVote { voter: PublicKey([0; 32]), voter_incarnation, recipient_incarnation, value }
                .to_tag(&[0; 32])
                .mac
        });
        macs.map(|mac| 1 << macs.iter().take_while(|other| **other != mac).count())
    });
    BITS[usize::from(2 * (voter_incarnation - 1) + recipient_incarnation - 1)]
}

impl RoundModel {
    /// Records the tag that follower `index` can send now, and its lock if it has just voted. The Byzantine proposer
    /// unlocks a co-signature as soon as it can. An honest one uses a lock only beside its own co-signature.
    pub(super) fn record_lock(&self, state: &mut State, index: usize, is_first_vote: bool) {
        let replica = &state.replicas[index];
        let Ballot::Followed { value, .. } = replica.ballot else { return };
        if self.is_honest(get_proposer(value)) {
            return;
        }
        let (round, follower) = (replica.round, get_third_index(index, BYZANTINE_INDEX));
        let (own_incarnation, follower_incarnation) = (state.incarnations[index], replica.incarnations[follower]);
        let record = &mut state.rounds[usize::from(round)];
        let (locks, keys) = (&mut record.locks[usize::from(value)], &mut record.lock_keys[usize::from(value)]);
        keys[follower] |= get_key_bit(own_incarnation, follower_incarnation);
        if is_first_vote {
            locks[index] |= get_key_bit(follower_incarnation, own_incarnation);
        }
        if locks.iter().zip(*keys).any(|(locks, keys)| locks & keys != 0) {
            record.is_unlocked = true;
            state.record_outcome(round, value);
        }
    }
}

impl State {
    /// Returns true if primary `index` can get a checkpoint of its round that has a locked co-signature.
    pub fn has_locked_checkpoint(&self, index: usize) -> bool {
        let replica = &self.replicas[index];
        matches!(replica.ballot, Ballot::Proposed { has_cosigned: true, .. })
            || self.rounds.get(usize::from(replica.round)).is_some_and(|record| record.is_unlocked)
    }
}
