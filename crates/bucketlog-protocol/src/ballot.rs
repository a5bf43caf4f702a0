//! The voting rules of one primary in one round. The round's safety depends on this file alone.
//!
//! A value is decided in one of two ways:
//! - directly: all three primaries cast their first vote for it, and its proposer co-signs without having yielded;
//! - by the ledger, on votes or yields of two primaries in their current incarnations.
//!
//! The rules keep one invariant: if a value is decided directly, no honest primary supports another value in a way
//! that the ledger accepts. The caller makes each change durable before it signs the resulting statement.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::SupportKind;

/// A primary's durable commitment in one round. `V` identifies a proposal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Ballot<V> {
    #[default]
    Open,
    /// The first vote is for the primary's own proposal.
    Proposed { value: V, has_cosigned: bool, has_yielded: bool },
    /// The first vote is for another primary's proposal. `incarnations` are those that were known at the time.
    Followed { value: V, incarnations: [u32; 3] },
    /// The primary casts no first vote. After a loss of disk state, `reports` holds the first vote that each peer
    /// reported, since an earlier incarnation may have helped to decide one of them.
    Abstained { reports: [Option<V>; 3] },
}

/// The authenticated statements that a primary holds for one value. Arrays are indexed by primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tally<V> {
    pub value: V,
    pub own_index: usize,
    pub proposer_index: usize,
    /// The highest incarnation in which each primary voted for the value.
    pub votes: [Option<u32>; 3],
    /// The highest incarnation in which each primary yielded to the value.
    pub yields: [Option<u32>; 3],
    /// Each primary's latest incarnation according to the ledger's feed.
    pub incarnations: [u32; 3],
}

impl<V> Tally<V> {
    fn has_current_vote(&self, index: usize) -> bool {
        self.votes[index] >= Some(self.incarnations[index])
    }

    pub fn has_current_support(&self, index: usize) -> bool {
        self.has_current_vote(index) || self.yields[index] >= Some(self.incarnations[index])
    }
}

/// Returns the indexes of the two primaries other than `index`.
pub fn list_other_indexes(index: usize) -> [usize; 2] {
    [(index + 1) % 3, (index + 2) % 3]
}

/// Returns the index of the primary that is neither `first` nor `second`, which differ.
pub fn get_third_index(first: usize, second: usize) -> usize {
    3 - first - second
}

impl<V: Copy + Eq> Ballot<V> {
    /// Returns the ballot of a primary that lost disk state, from the first vote that each peer reported.
    pub fn recover(reports: [Option<V>; 3]) -> Self {
        if reports == [None; 3] { Self::Open } else { Self::Abstained { reports } }
    }

    /// Returns the value to report to a recovering peer.
    pub fn get_first_vote(&self) -> Option<V> {
        match self {
            Self::Proposed { value, .. } | Self::Followed { value, .. } => Some(*value),
            Self::Open | Self::Abstained { .. } => None,
        }
    }

    /// Returns true if an earlier incarnation may have cast a first vote that decided the round.
    pub fn is_uncertain(&self) -> bool {
        matches!(self, Self::Abstained { reports } if *reports != [None; 3])
    }

    /// Casts the first vote for the primary's own proposal. Returns false if the ballot is not open.
    pub fn propose(&mut self, value: V) -> bool {
        let is_open = *self == Self::Open;
        if is_open {
            *self = Self::Proposed { value, has_cosigned: false, has_yielded: false };
        }
        is_open
    }

    /// Supports a value that a peer sent, and returns the statement to sign, if the rules allow one.
    pub fn support(&mut self, tally: &Tally<V>) -> Option<SupportKind> {
        let peers = list_other_indexes(tally.own_index);
        if !peers.iter().any(|&peer| tally.has_current_support(peer)) {
            return None;
        }
        let may_yield = match self {
            Self::Open => {
                // A vote for a proposal in the primary's own name would be a receipt that it never issued.
                if tally.proposer_index != tally.own_index && peers.iter().any(|&peer| tally.has_current_vote(peer)) {
                    *self = Self::Followed { value: tally.value, incarnations: tally.incarnations };
                    return Some(SupportKind::Vote);
                }
                *self = Self::Abstained { reports: [None; 3] };
                true
            }
            Self::Proposed { value, .. } | Self::Followed { value, .. } if *value == tally.value => {
                return Some(SupportKind::Vote);
            }
            Self::Proposed { has_cosigned, has_yielded, .. } => {
                *has_yielded |= !*has_cosigned;
                !*has_cosigned
            }
            // One of the two peers is honest, so the followed value can never have all three first votes.
            Self::Followed { incarnations, .. } => {
                peers.iter().all(|&peer| tally.votes[peer] >= Some(incarnations[peer]))
            }
            // Either the supporting peer is honest, or the other one is and reported no other value.
            Self::Abstained { reports } => peers.iter().any(|&peer| {
                let other_vote = reports[get_third_index(tally.own_index, peer)];
                tally.has_current_support(peer) && other_vote.is_none_or(|value| value == tally.value)
            }),
        };
        may_yield.then_some(SupportKind::Yield)
    }

    /// Decides the primary's own proposal directly. Returns true if it may co-sign.
    pub fn cosign_as_proposer(&mut self, tally: &Tally<V>) -> bool {
        let Self::Proposed { value, has_cosigned, has_yielded } = self else { return false };
        let has_votes = list_other_indexes(tally.own_index).iter().all(|&peer| tally.has_current_vote(peer));
        *has_cosigned |= *value == tally.value && has_votes && !*has_yielded;
        *has_cosigned && *value == tally.value
    }

    /// Returns true if a follower may co-sign. `cosigned_incarnation` is that of the proposer's co-signature.
    pub fn may_cosign_as_follower(&self, tally: &Tally<V>, cosigned_incarnation: Option<u32>) -> bool {
        matches!(self, Self::Followed { value, .. } if *value == tally.value)
            && cosigned_incarnation >= Some(tally.incarnations[tally.proposer_index])
            && tally.has_current_vote(get_third_index(tally.own_index, tally.proposer_index))
    }
}
