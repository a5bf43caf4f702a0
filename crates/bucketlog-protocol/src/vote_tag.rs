//! Message authentication codes that let one follower check the other's vote without verifying its signature.
//!
//! The two followers share a secret that the proposer, which relays the tag, does not know. A tag convinces only its
//! recipient, so the ledger and third parties still get signatures. `journal/vote-tags.md` compares the two.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{ProviderId, RoundValue};

/// A secret of the current link between two providers.
pub type LinkSecret = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteTag {
    /// The incarnation in which the voter voted.
    pub incarnation: u32,
    pub mac: [u8; 32],
}

impl VoteTag {
    pub(crate) fn new(secret: &LinkSecret, voter: &ProviderId, incarnation: u32, value: &RoundValue) -> Self {
        Self { incarnation, mac: compute_mac(secret, voter, incarnation, value).into() }
    }

    pub(crate) fn is_valid(&self, secret: &LinkSecret, voter: &ProviderId, value: &RoundValue) -> bool {
        // `blake3::Hash` compares in constant time.
        compute_mac(secret, voter, self.incarnation, value) == self.mac
    }
}

/// The input names the voter, so a tag cannot be reflected to the provider that created it.
fn compute_mac(secret: &LinkSecret, voter: &ProviderId, incarnation: u32, value: &RoundValue) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    (voter, incarnation, value).serialize(&mut hasher).expect("writing to a hasher cannot fail");
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, Digest, PublicKey};

    use super::*;

    #[test]
    fn tag_binds_the_secret_voter_incarnation_and_value() {
        let (secret, voter) = ([1; 32], PublicKey([2; 32]));
        let value = RoundValue { bucket: BucketId([3; 32]), epoch: 0, round: 1, proposal: Digest([4; 32]) };
        let tag = VoteTag::new(&secret, &voter, 1, &value);
        assert!(tag.is_valid(&secret, &voter, &value));
        assert!(!tag.is_valid(&[9; 32], &voter, &value));
        assert!(!tag.is_valid(&secret, &PublicKey([9; 32]), &value));
        assert!(!VoteTag { incarnation: 2, ..tag }.is_valid(&secret, &voter, &value));
        assert!(!tag.is_valid(&secret, &voter, &RoundValue { proposal: Digest([9; 32]), ..value }));
    }
}
