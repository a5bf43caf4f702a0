//! A bucket's durable state beyond its latest checkpoint.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, Proposal, RoundValue, SignedCheckpoint, StatementSignature, SupportKind};
use smallvec::SmallVec;

use crate::ballot::Ballot;
use crate::inline_list;
use crate::storage::StagedId;

/// Votes and unfinished work. Storage treats it as opaque, apart from [`Pending::list_staged`].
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

impl Pending {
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
