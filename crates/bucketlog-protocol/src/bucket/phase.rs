//! Where a primary stands in the round after its checkpoint, and the invariants of a bucket.

use bucketlog_proof::SignedCheckpoint;

use super::Bucket;
use super::reservation::Reservation;
use crate::Storage;
use crate::context::Context;
use crate::round::Round;
use crate::storage::Role;

/// A phase only moves down this list, until a checkpoint is stored or the epoch ends.
#[derive(Default)]
pub(super) enum Phase {
    /// The primary has no part in the round yet.
    #[default]
    Idle,
    /// It has asked its peers for the right to propose, because the ledger is late or a window has just started.
    Reserving(Reservation),
    /// It has a ballot or a candidate.
    Voting(Box<Round>),
    /// The round has ended without it, and it lacks the entries up to this verified checkpoint, the target.
    Behind(Box<SignedCheckpoint>),
}

impl Phase {
    pub fn round(&self) -> Option<&Round> {
        if let Self::Voting(round) = self { Some(round) } else { None }
    }

    pub fn round_mut(&mut self) -> Option<&mut Round> {
        if let Self::Voting(round) = self { Some(round) } else { None }
    }

    pub fn target(&self) -> Option<&SignedCheckpoint> {
        if let Self::Behind(target) = self { Some(target) } else { None }
    }

    /// Enters `Voting`, unless that is the phase already.
    pub fn join_round(&mut self, context: &mut Context<impl Storage>) -> &mut Round {
        if let Self::Idle | Self::Reserving(_) = self {
            *self = Self::Voting(Round::new(context));
        }
        self.round_mut().expect("a primary that is behind joins no round")
    }

    /// Leaves `Reserving` or `Voting` for `Idle`, and returns the round if there was one.
    pub fn end_round(&mut self) -> Option<Box<Round>> {
        match std::mem::take(self) {
            Self::Voting(round) => return Some(round),
            behind @ Self::Behind(_) => *self = behind,
            Self::Idle | Self::Reserving(_) => {}
        }
        None
    }
}

impl Bucket {
    /// Panics if the bucket's state is inconsistent. No input may cause that, even if both peers collude.
    pub(super) fn assert_invariants(&self) {
        let (bucket, stored_round, size) = (self.id(), self.checkpoint.round, self.end.frontier.size());
        assert!(self.checkpoint.size <= size, "the checkpoint of {bucket} exceeds its log of {size} entries");
        assert!(
            self.decision.as_ref().is_none_or(|value| value.round > stored_round && self.is_active()),
            "{bucket} keeps {:?} at round {stored_round}",
            self.decision
        );
        assert!(
            !self.retention.is_transferring() || !self.is_active(),
            "an active primary of {bucket} transfers its entries"
        );
        assert!(!self.is_released || self.info.role == Role::Retired, "{bucket} is released, but not retired");
        match &self.phase {
            Phase::Idle => {}
            Phase::Reserving(_) => assert!(self.is_active(), "{bucket} reserves a round of an inactive epoch"),
            Phase::Voting(round) => {
                assert!(self.is_active(), "{bucket} has a round in an inactive epoch");
                // A false recovery report can create a ballot without candidates in any state.
                let is_extensible = !self.is_sealed() && self.checkpoint.size == size;
                assert!(
                    is_extensible || round.candidates.is_empty(),
                    "{bucket} has a candidate that cannot extend its log"
                );
                round.assert_invariants(stored_round + 1);
            }
            Phase::Behind(target) => {
                let is_later =
                    (target.checkpoint.epoch, target.checkpoint.round) > (self.checkpoint.epoch, stored_round);
                assert!(is_later, "{bucket} keeps a target at round {stored_round}");
            }
        }
    }
}
