//! A bucket's durable state beyond its latest checkpoint.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, Proposal, RoundValue, SignedCheckpoint, StatementSignature, SupportKind};
use smallvec::SmallVec;

use crate::ballot::Ballot;
use crate::inline_list;
use crate::storage::StagedId;

/// Votes and unfinished work. Storage treats it as opaque, apart from [`Pending::list_staged`] and [`FirstVote`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    /// The ballot of the round after the latest checkpoint.
    pub(crate) ballot: Ballot<Digest>,
    pub(crate) candidates: Vec<StoredCandidate>,
    /// The entries of each of `candidates`.
    pub(crate) staged: Vec<StagedId>,
    /// The ledger's latest decision, if it is beyond the latest checkpoint.
    pub(crate) decision: Option<RoundValue>,
    /// A verified checkpoint that the log has not reached.
    pub(crate) target: Option<Box<SignedCheckpoint>>,
    /// True while a migration needs work from this provider, so that a restart resumes it. A former primary's
    /// work is to delete its released copy.
    pub(crate) is_migrating: bool,
    /// The entries that were copied without their blobs, and whose delete entries the log has not reached.
    pub(crate) unproven_deletion_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredCandidate {
    pub proposal: Proposal,
    pub sender_index: u8,
    pub own_kind: Option<SupportKind>,
    /// The peers' votes that a follower needs in order to complete the round by itself. Without the proposer's,
    /// nobody would accept a blob that was taken on an authenticator.
    #[borsh(serialize_with = "inline_list::write_list", deserialize_with = "inline_list::read_list")]
    pub votes: SmallVec<[StatementSignature; 2]>,
}

/// The [`Pending`] of an uncontested round, in which the primary has only cast its first vote. Storage can encode it in fewer bytes.
pub struct FirstVote<'a> {
    pub proposal: Proposal,
    pub sender_index: u8,
    pub staged: StagedId,
    /// True if the ledger has decided `proposal`.
    pub is_decided: bool,
    pub voter: Voter<'a>,
}

pub enum Voter<'a> {
    Proposer { has_cosigned: bool },
    Follower { incarnations: [u32; 3], proposer_vote: Cow<'a, StatementSignature> },
}

impl From<FirstVote<'_>> for Pending {
    fn from(FirstVote { proposal, sender_index, staged, is_decided, voter }: FirstVote<'_>) -> Self {
        let round_value = proposal.to_value();
        let value = round_value.proposal;
        let (ballot, votes) = match voter {
            Voter::Proposer { has_cosigned } => {
                (Ballot::Proposed { value, has_cosigned, has_yielded: false }, SmallVec::new())
            }
            Voter::Follower { incarnations, proposer_vote } => {
                (Ballot::Followed { value, incarnations }, SmallVec::from_iter([proposer_vote.into_owned()]))
            }
        };
        let candidates = vec![StoredCandidate { proposal, sender_index, own_kind: Some(SupportKind::Vote), votes }];
        Self { ballot, candidates, decision: is_decided.then_some(round_value), ..Self::from_staged(vec![staged]) }
    }
}

impl Pending {
    /// Returns the first vote from which this whole value follows, if there is one.
    pub fn to_first_vote(&self) -> Option<FirstVote<'_>> {
        let Self {
            ballot,
            candidates,
            staged,
            decision,
            target: None,
            is_migrating: false,
            unproven_deletion_count: 0,
        } = self
        else {
            return None;
        };
        let ([StoredCandidate { proposal, sender_index, own_kind: Some(SupportKind::Vote), votes }], &[staged]) =
            (&candidates[..], &staged[..])
        else {
            return None;
        };
        let voter = match (ballot, &votes[..]) {
            (&Ballot::Proposed { has_cosigned, has_yielded: false, .. }, []) => Voter::Proposer { has_cosigned },
            (&Ballot::Followed { incarnations, .. }, [vote]) if vote.signer == proposal.proposer => {
                Voter::Follower { incarnations, proposer_vote: Cow::Borrowed(vote) }
            }
            _ => return None,
        };
        let (value, is_decided) = (proposal.to_value(), decision.is_some());
        (ballot.get_first_vote() == Some(value.proposal) && decision.is_none_or(|decision| decision == value))
            .then_some(FirstVote { proposal: *proposal, sender_index: *sender_index, staged, is_decided, voter })
    }

    /// Returns a value that refers to `staged` and carries no vote, for tests of [`crate::Storage`].
    pub fn from_staged(staged: Vec<StagedId>) -> Self {
        Self { staged, ..Self::default() }
    }

    /// Returns the default value, with the capacity of this one's lists.
    pub(crate) fn into_empty(self) -> Self {
        let Self { mut candidates, mut staged, .. } = self;
        candidates.clear();
        staged.clear();
        Self { candidates, staged, ..Self::default() }
    }

    /// Returns true if the primary abstains from the round because it may have forgotten its vote.
    pub fn is_vote_uncertain(&self) -> bool {
        self.ballot.is_uncertain()
    }

    /// Returns the verified checkpoint that the log has not reached, if there is one.
    pub fn get_target(&self) -> Option<&SignedCheckpoint> {
        self.target.as_deref()
    }

    /// Returns true if the ledger has decided a round that the log lacks.
    pub fn has_decision(&self) -> bool {
        self.decision.is_some()
    }

    /// Lists the proposals of the unfinished round with their entries and, unless this primary has proposed them,
    /// their proposers' votes. Those that are likeliest to be decided come first.
    pub fn list_candidates(&self) -> Vec<(Proposal, StagedId, Option<StatementSignature>)> {
        let describe_candidate = |(StoredCandidate { proposal, votes, .. }, staged): (&StoredCandidate, &StagedId)| {
            (*proposal, *staged, votes.iter().find(|vote| vote.signer == proposal.proposer).cloned())
        };
        let mut candidates: Vec<_> = self.candidates.iter().zip(&self.staged).map(describe_candidate).collect();
        candidates.sort_by_cached_key(|(proposal, ..)| {
            (
                self.decision != Some(proposal.to_value()),
                self.ballot.get_first_vote() != Some(proposal.to_value().proposal),
            )
        });
        candidates
    }

    /// Lists the staged entries that storage must keep.
    pub fn list_staged(&self) -> &[StagedId] {
        &self.staged
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BatchPosition, BucketId, SigningKey, Statement};

    use super::*;

    #[test]
    fn only_a_value_that_its_first_vote_restores_has_one() {
        let (key, digest) = (SigningKey::from_seed(&[1; 32]), Digest([2; 32]));
        let proposal = Proposal {
            bucket: BucketId([3; 32]),
            epoch: 0,
            round: 1,
            proposer: key.public_key(),
            parent: digest,
            entry_count: 1,
            entries_root: digest,
            time_ms: 4,
        };
        let position = BatchPosition { incarnation: 1, boot_id: 2, journal_sequence: 3 };
        let statements = [Statement::Vote(proposal.to_value())];
        let vote = StatementSignature::sign_statements(
            statements.iter(),
            &key,
            &bucketlog_proof::NetworkId([0; 32]),
            position,
        )
        .remove(0);
        let edits: [fn(&mut Pending); 11] = [
            |pending| pending.is_migrating = true,
            |pending| pending.unproven_deletion_count = 1,
            |pending| pending.staged.push(pending.staged[0]),
            |pending| pending.candidates.push(pending.candidates[0].clone()),
            |pending| pending.candidates[0].own_kind = Some(SupportKind::Yield),
            |pending| pending.candidates[0].proposal.time_ms += 1,
            |pending| pending.candidates[0].proposal.proposer.0[0] ^= 1,
            |pending| pending.decision.as_mut().unwrap().round += 1,
            |pending| pending.ballot = Ballot::Open,
            |pending| match &mut pending.ballot {
                Ballot::Proposed { has_yielded, .. } => *has_yielded = true,
                _ => pending.candidates[0].votes[0].signer.0[0] ^= 1,
            },
            |pending| match pending.ballot {
                Ballot::Proposed { value, .. } => pending.ballot = Ballot::Followed { value, incarnations: [0; 3] },
                _ => pending.candidates[0].votes.clear(),
            },
        ];
        let follower = Voter::Follower { incarnations: [1, 2, 3], proposer_vote: Cow::Owned(vote) };
        for voter in [Voter::Proposer { has_cosigned: true }, follower] {
            let staged = StagedId { position: 5, length: 6 };
            let expected = Pending::from(FirstVote { proposal, sender_index: 1, staged, is_decided: true, voter });
            assert_eq!(expected.to_first_vote().map(Pending::from).as_ref(), Some(&expected));
            for (index, edit) in edits.iter().enumerate() {
                let mut pending = expected.clone();
                edit(&mut pending);
                assert!(pending.to_first_vote().is_none(), "edit {index}");
            }
        }
    }
}
