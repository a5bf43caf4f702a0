//! The checkpoints of one bucket that a client has seen, and the detection of forks among them.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::mmr::hash_node;
use bucketlog_proof::{Checkpoint, Digest, EntryProof};

use crate::Fork;

/// The size and root of a tree that is proven to be a prefix of some checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// The number of leaves.
    pub size: u64,
    /// The root hash.
    pub root: Digest,
}

impl Prefix {
    /// Returns the tree that ends just before the entry of `proof`, which was verified in a tree of `size` leaves.
    ///
    /// The left siblings on the entry's path are that tree's peaks. Returns `None` for entry 0.
    pub fn from_entry_proof(proof: &EntryProof, size: u64) -> Option<Self> {
        let has_sibling = |level: &u32| ((proof.sequence >> level) ^ 1) << level < size;
        let siblings = (0..u64::BITS).filter(has_sibling).zip(&proof.path);
        let peaks = siblings.filter(|(level, _)| (proof.sequence >> level) & 1 == 1).map(|(_, peak)| *peak);
        Some(Self { size: proof.sequence, root: peaks.reduce(|right, left| hash_node(&left, &right))? })
    }
}

/// Every checkpoint that was seen is one of these or a proven prefix of one of these.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownCheckpoints {
    highest: Checkpoint,
    /// Lower checkpoints that are not yet proven to be prefixes of a higher one, oldest first.
    unlinked: Vec<Checkpoint>,
}

impl KnownCheckpoints {
    /// Creates a set of one trusted checkpoint.
    pub fn new(highest: Checkpoint) -> Self {
        Self { highest, unlinked: Vec::new() }
    }

    /// Returns the checkpoint of the latest round.
    pub fn highest(&self) -> Checkpoint {
        self.highest
    }

    /// Returns the number of checkpoints that await a consistency proof.
    pub fn unlinked_count(&self) -> usize {
        self.unlinked.len()
    }

    /// Lists the highest checkpoint, then the unlinked ones.
    pub fn list_checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        std::iter::once(&self.highest).chain(&self.unlinked)
    }

    /// Returns a checkpoint other than `checkpoint` that also assigns an entry to `sequence`.
    pub fn find_overlap(&self, checkpoint: &Checkpoint, sequence: u64) -> Option<Checkpoint> {
        self.list_checkpoints().find(|known| known.size > sequence && known.size != checkpoint.size).copied()
    }

    /// Fails if `checkpoint`, which is proven to extend `prefixes`, conflicts with a known one.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint, prefixes: &[Prefix]) -> Result<(), Fork> {
        match self.list_checkpoints().find(|known| is_conflicting(known, checkpoint, prefixes)) {
            Some(known) => Err(Fork { known: Box::new(*known), received: Box::new(*checkpoint) }),
            None => Ok(()),
        }
    }

    /// Adds a verified checkpoint that is proven to extend `prefixes`. Returns true if the set changed.
    pub fn insert_checkpoint(&mut self, checkpoint: Checkpoint, prefixes: &[Prefix]) -> Result<bool, Fork> {
        self.check_checkpoint(&checkpoint, prefixes)?;
        let is_prefix = |known: &Checkpoint| known.size == 0 || prefixes.iter().any(|prefix| prefix.size == known.size);
        let previous_count = self.unlinked.len();
        self.unlinked.retain(|known| known.size == checkpoint.size || !is_prefix(known));
        let is_changed = self.unlinked.len() != previous_count;
        if get_order(&checkpoint) > get_order(&self.highest) {
            let previous = std::mem::replace(&mut self.highest, checkpoint);
            if previous.size != checkpoint.size && !is_prefix(&previous) {
                self.unlinked.push(previous);
            }
            return Ok(true);
        }
        if checkpoint.size > 0 && self.list_checkpoints().all(|known| known.size != checkpoint.size) {
            self.unlinked.push(checkpoint);
            return Ok(true);
        }
        Ok(is_changed)
    }
}

fn get_order(checkpoint: &Checkpoint) -> (u32, u64) {
    (checkpoint.epoch, checkpoint.round)
}

fn is_conflicting(known: &Checkpoint, checkpoint: &Checkpoint, prefixes: &[Prefix]) -> bool {
    let is_order_violated = match get_order(checkpoint).cmp(&get_order(known)) {
        std::cmp::Ordering::Less => checkpoint.size > known.size,
        std::cmp::Ordering::Equal => checkpoint != known,
        std::cmp::Ordering::Greater => checkpoint.size < known.size,
    };
    is_order_violated
        || (checkpoint.size == known.size && checkpoint.root != known.root)
        || prefixes.iter().any(|prefix| prefix.size == known.size && prefix.root != known.root)
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::mmr::hash_leaf;
    use bucketlog_proof::{BucketId, MerkleTree};

    use super::*;

    fn build_tree(size: u64) -> MerkleTree {
        MerkleTree::new((0..size).map(|index| hash_leaf(&index.to_le_bytes())).collect())
    }

    fn build_checkpoint(size: u64) -> Checkpoint {
        Checkpoint { round: size, size, root: build_tree(size).root(), ..Checkpoint::initial(BucketId([0; 32])) }
    }

    fn build_prefix(size: u64) -> Prefix {
        Prefix { size, root: build_tree(size).root() }
    }

    #[test]
    fn entry_proof_yields_the_root_before_the_entry() {
        for size in 1..=40 {
            for sequence in 0..size {
                let path = build_tree(size).prove_inclusion(sequence as usize).path.to_vec();
                let prefix = Prefix::from_entry_proof(&EntryProof { sequence, byte_offset: 0, path }, size);
                assert_eq!(prefix, (sequence > 0).then(|| build_prefix(sequence)), "entry {sequence} of {size}");
            }
        }
    }

    #[test]
    fn unproven_checkpoints_are_kept_until_linked() {
        let mut known = KnownCheckpoints::new(build_checkpoint(2));
        assert_eq!(known.insert_checkpoint(build_checkpoint(3), &[build_prefix(2)]), Ok(true));
        assert_eq!(known.unlinked_count(), 0);
        assert_eq!(known.insert_checkpoint(build_checkpoint(7), &[build_prefix(6)]), Ok(true));
        assert_eq!(known.insert_checkpoint(build_checkpoint(5), &[]), Ok(true));
        assert_eq!(known.insert_checkpoint(build_checkpoint(5), &[]), Ok(false));
        assert_eq!((known.highest().size, known.unlinked_count()), (7, 2));
        assert_eq!(known.insert_checkpoint(build_checkpoint(9), &[3, 5, 7].map(build_prefix)), Ok(true));
        assert_eq!(known, KnownCheckpoints::new(build_checkpoint(9)));
    }

    #[test]
    fn conflicts_are_forks_and_change_nothing() {
        let mut known = KnownCheckpoints::new(build_checkpoint(3));
        known.insert_checkpoint(build_checkpoint(7), &[]).unwrap();
        let other_root = Digest([1; 32]);
        let conflicts = [
            (Checkpoint { root: other_root, ..build_checkpoint(7) }, None),
            (Checkpoint { round: 7, ..build_checkpoint(8) }, None),
            (Checkpoint { round: 9, ..build_checkpoint(6) }, None),
            (Checkpoint { round: 6, ..build_checkpoint(8) }, None),
            (build_checkpoint(9), Some(Prefix { size: 3, root: other_root })),
        ];
        for (checkpoint, prefix) in conflicts {
            let mut updated = known.clone();
            assert!(matches!(updated.insert_checkpoint(checkpoint, prefix.as_slice()), Err(Fork { .. })));
            assert_eq!(updated, known);
        }
    }
}
