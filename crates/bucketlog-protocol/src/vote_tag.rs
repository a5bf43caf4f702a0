//! Message authentication codes that let a proposer relay one follower's vote to the other.
//!
//! A tag is keyed by a secret of the two followers' link, which the proposer does not know. It convinces only its
//! recipient, so the ledger and third parties still get signatures. `journal/vote-tags.md` compares the two.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, ProviderId, RoundValue};

/// The length of an encoded [`TaggedVote`].
const TAGGED_VOTE_BYTES: usize = 116;

/// A secret of the current link between two providers.
pub type LinkSecret = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteTag {
    /// The incarnation in which the vote was cast.
    pub incarnation: u32,
    pub mac: [u8; 32],
}

/// What a [`VoteTag`] authenticates.
#[derive(Clone, Copy, BorshSerialize)]
pub struct TaggedVote {
    /// Prevents the reflection of a tag to the provider that created it.
    pub voter: ProviderId,
    pub voter_incarnation: u32,
    /// Keeps a vote that follows the voter's recovery report from unlocking a co-signature that the recipient made
    /// before it lost its disk.
    pub recipient_incarnation: u32,
    pub value: RoundValue,
}

impl TaggedVote {
    /// `secret` is that of the link between the two followers.
    pub fn to_tag(&self, secret: &LinkSecret) -> VoteTag {
        let mut bytes = [0; TAGGED_VOTE_BYTES];
        self.serialize(&mut &mut bytes[..]).expect("the encoding has TAGGED_VOTE_BYTES bytes");
        VoteTag { incarnation: self.voter_incarnation, mac: blake3::keyed_hash(secret, &bytes).into() }
    }

    pub(crate) fn has_tag(&self, secret: &LinkSecret, tag: &VoteTag) -> bool {
        // `blake3::Hash` compares in constant time.
        blake3::Hash::from(self.to_tag(secret).mac) == tag.mac
    }
}

impl VoteTag {
    /// Returns the key of the recipient's locked co-signature.
    ///
    /// `salt` is the secret of the link between the recipient and the proposer. The voter does not know it, so it cannot
    /// show the recipient's signature on the root of a proposal that loses.
    pub fn to_lock_key(&self, salt: &LinkSecret) -> Digest {
        Digest(blake3::keyed_hash(salt, &self.mac).into())
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, PublicKey};

    use super::*;

    #[test]
    fn tag_binds_the_secret_voter_incarnations_and_value() {
        let value = RoundValue { bucket: BucketId([3; 32]), epoch: 0, round: 1, proposal: Digest([4; 32]) };
        let vote = TaggedVote { voter: PublicKey([2; 32]), voter_incarnation: 1, recipient_incarnation: 1, value };
        let tag = vote.to_tag(&[1; 32]);
        assert!(vote.has_tag(&[1; 32], &tag));
        assert!(!vote.has_tag(&[9; 32], &tag));
        for other in [
            TaggedVote { voter: PublicKey([9; 32]), ..vote },
            TaggedVote { voter_incarnation: 2, ..vote },
            TaggedVote { recipient_incarnation: 2, ..vote },
            TaggedVote { value: RoundValue { proposal: Digest([9; 32]), ..value }, ..vote },
        ] {
            assert!(!other.has_tag(&[1; 32], &tag));
        }
    }
}
