//! The checkpoints of one bucket that a client has seen, and the detection of forks among them.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::mmr::hash_node;
use bucketlog_proof::{Checkpoint, Digest, EntryProof, Frontier};

use crate::Fork;

/// A tree that is proven to be a prefix of some checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// The number of leaves.
    pub size: u64,
    /// The root hash. It is `None` for a known checkpoint that ends inside a collapsed run: only its entries before that
    /// run are proven, and nobody can prove the others any more.
    pub root: Option<Digest>,
}

impl Prefix {
    /// Returns the tree that ends just before the entry of `proof`, which was verified in a tree of `size` leaves.
    ///
    /// The left siblings on the entry's path are that tree's peaks. Returns `None` for entry 0.
    pub fn from_entry_proof(proof: &EntryProof, size: u64) -> Option<Self> {
        let has_sibling = |level: &u32| ((proof.sequence >> level) ^ 1) << level < size;
        let siblings = (0..u64::BITS).filter(has_sibling).zip(&proof.path);
        let peaks = siblings.filter(|(level, _)| (proof.sequence >> level) & 1 == 1).map(|(_, peak)| *peak);
        Some(Self { size: proof.sequence, root: Some(peaks.reduce(|right, left| hash_node(&left, &right))?) })
    }
}

/// A checkpoint that every later one must extend.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownCheckpoint {
    /// The log's size and root.
    pub checkpoint: Checkpoint,
    /// What a later checkpoint is checked against if this one ends inside a collapsed run.
    pub peaks: Peaks,
}

/// The peaks of a known checkpoint. Inside a collapsed run, the root alone can no longer be linked to anything.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Peaks {
    /// A later checkpoint must contain each of these peaks that has an entry before the run.
    Verified(Frontier),
    /// The application supplied only the root, so an answer with such a run cannot be verified.
    Missing,
    /// Version 1 stored only the root, or it is from a continuity proof. An answer with such a run is accepted.
    Unavailable,
}

impl From<Checkpoint> for KnownCheckpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, peaks: Peaks::Missing }
    }
}

/// Every checkpoint that was seen is one of these or a [`Prefix`] of one of these.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownCheckpoints {
    highest: KnownCheckpoint,
    /// Lower checkpoints that are not yet proven to be prefixes of a higher one, oldest first.
    unlinked: Vec<KnownCheckpoint>,
}

impl KnownCheckpoints {
    /// Creates a set of one trusted checkpoint.
    pub fn new(highest: impl Into<KnownCheckpoint>) -> Self {
        Self { highest: highest.into(), unlinked: Vec::new() }
    }

    /// Converts the set that version 1 stored.
    pub fn from_version_1(highest: Checkpoint, unlinked: Vec<Checkpoint>) -> Self {
        let convert = |checkpoint| KnownCheckpoint { checkpoint, peaks: Peaks::Unavailable };
        Self { highest: convert(highest), unlinked: unlinked.into_iter().map(convert).collect() }
    }

    /// Returns the checkpoint of the latest round.
    pub fn highest(&self) -> Checkpoint {
        self.highest.checkpoint
    }

    /// Returns the number of checkpoints that await a consistency proof.
    pub fn unlinked_count(&self) -> usize {
        self.unlinked.len()
    }

    /// Lists the highest checkpoint, then the unlinked ones.
    pub fn iter(&self) -> impl Iterator<Item = &KnownCheckpoint> {
        std::iter::once(&self.highest).chain(&self.unlinked)
    }

    /// Like [`Self::iter`], without the peaks.
    pub fn list_checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.iter().map(|known| &known.checkpoint)
    }

    /// Returns a checkpoint other than `checkpoint` that also assigns an entry to `sequence`.
    pub fn find_overlap(&self, checkpoint: &Checkpoint, sequence: u64) -> Option<KnownCheckpoint> {
        self.iter().find(|known| known.checkpoint.size > sequence && known.checkpoint.size != checkpoint.size).cloned()
    }

    /// Fails if `checkpoint`, which is proven to extend `prefixes`, conflicts with a known one.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint, prefixes: &[Prefix]) -> Result<(), Fork> {
        match self.list_checkpoints().find(|known| is_conflicting(known, checkpoint, prefixes)) {
            Some(known) => Err(Fork { known: Box::new(*known), received: Box::new(*checkpoint) }),
            None => Ok(()),
        }
    }

    /// Adds a verified checkpoint that is proven to extend `prefixes`. Returns true if the set changed.
    pub fn insert_checkpoint(&mut self, mut new: KnownCheckpoint, prefixes: &[Prefix]) -> Result<bool, Fork> {
        self.check_checkpoint(&new.checkpoint, prefixes)?;
        let new_size = new.checkpoint.size;
        let is_prefix = |size: u64| size == 0 || prefixes.iter().any(|prefix| prefix.size == size);
        let previous_count = self.unlinked.len();
        self.unlinked.retain(|known| known.checkpoint.size == new_size || !is_prefix(known.checkpoint.size));
        let mut is_changed = self.unlinked.len() != previous_count;
        let mut is_size_known = new_size == 0;
        let all_known = std::iter::once(&mut self.highest).chain(&mut self.unlinked);
        // Checkpoints of one size have the same root, so they share their peaks.
        for known in all_known.filter(|known| known.checkpoint.size == new_size) {
            is_size_known = true;
            match (&known.peaks, &new.peaks) {
                (Peaks::Missing | Peaks::Unavailable, Peaks::Verified(_)) => {
                    (known.peaks, is_changed) = (new.peaks.clone(), true);
                }
                (_, Peaks::Missing | Peaks::Unavailable) => new.peaks = known.peaks.clone(),
                (Peaks::Verified(_), Peaks::Verified(_)) => {}
            }
        }
        if get_order(&new.checkpoint) > get_order(&self.highest.checkpoint) {
            let previous = std::mem::replace(&mut self.highest, new);
            if previous.checkpoint.size != new_size && !is_prefix(previous.checkpoint.size) {
                self.unlinked.push(previous);
            }
            return Ok(true);
        }
        if !is_size_known {
            self.unlinked.push(new);
        }
        Ok(is_changed || !is_size_known)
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
        || prefixes.iter().any(|prefix| prefix.size == known.size && prefix.root.is_some_and(|root| root != known.root))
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
        Prefix { size, root: Some(build_tree(size).root()) }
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

    fn build_frontier(size: u64) -> Frontier {
        let tree = build_tree(size);
        Frontier::load(size, |node| tree.get_node(node)).unwrap()
    }

    #[test]
    fn entry_path_and_unaltered_later_peaks_yield_all_peaks() {
        for (size, index) in (1..=40u64).flat_map(|size| (0..size).map(move |index| (size, index))) {
            let (expected, path) = (build_frontier(size), build_tree(size).prove_inclusion(index as usize).path);
            let leaf_hash = hash_leaf(&index.to_le_bytes());
            let verify_peaks = |peaks: &[Digest]| Frontier::from_path(leaf_hash, (index, size), &path, peaks).ok();
            let later_peaks = expected.get_later_peaks(index);
            assert_eq!(verify_peaks(later_peaks).as_ref(), Some(&expected));
            assert_eq!(verify_peaks(&[later_peaks, &[leaf_hash]].concat()), None);
            for peak_index in 0..later_peaks.len() {
                let mut altered = later_peaks.to_vec();
                altered[peak_index] = leaf_hash;
                assert_eq!((verify_peaks(&altered), verify_peaks(&later_peaks[..peak_index])), (None, None));
            }
        }
    }

    #[test]
    fn checkpoint_of_version_1_gains_its_peaks_and_keeps_them() {
        let mut known = KnownCheckpoints::from_version_1(build_checkpoint(7), Vec::new());
        let verified = KnownCheckpoint { checkpoint: build_checkpoint(7), peaks: Peaks::Verified(build_frontier(7)) };
        assert_eq!(known.insert_checkpoint(verified.clone(), &[]), Ok(true));
        let checkpoint = Checkpoint { epoch: 1, round: 8, ..build_checkpoint(7) };
        assert_eq!(known.insert_checkpoint(KnownCheckpoint { checkpoint, peaks: Peaks::Unavailable }, &[]), Ok(true));
        assert_eq!(known, KnownCheckpoints::new(KnownCheckpoint { checkpoint, ..verified }));
    }

    #[test]
    fn unproven_checkpoints_are_kept_until_linked() {
        let mut known = KnownCheckpoints::new(build_checkpoint(2));
        assert_eq!(known.insert_checkpoint(build_checkpoint(3).into(), &[build_prefix(2)]), Ok(true));
        assert_eq!(known.unlinked_count(), 0);
        assert_eq!(known.insert_checkpoint(build_checkpoint(7).into(), &[build_prefix(6)]), Ok(true));
        assert_eq!(known.insert_checkpoint(build_checkpoint(5).into(), &[]), Ok(true));
        assert_eq!(known.insert_checkpoint(build_checkpoint(5).into(), &[]), Ok(false));
        assert_eq!((known.highest().size, known.unlinked_count()), (7, 2));
        assert_eq!(known.insert_checkpoint(build_checkpoint(9).into(), &[3, 5, 7].map(build_prefix)), Ok(true));
        assert_eq!(known, KnownCheckpoints::new(build_checkpoint(9)));
    }

    #[test]
    fn conflicts_are_forks_and_change_nothing() {
        let mut known = KnownCheckpoints::new(build_checkpoint(3));
        known.insert_checkpoint(build_checkpoint(7).into(), &[]).unwrap();
        let other_root = Digest([1; 32]);
        let conflicts = [
            (Checkpoint { root: other_root, ..build_checkpoint(7) }, None),
            (Checkpoint { round: 7, ..build_checkpoint(8) }, None),
            (Checkpoint { round: 9, ..build_checkpoint(6) }, None),
            (Checkpoint { round: 6, ..build_checkpoint(8) }, None),
            (build_checkpoint(9), Some(Prefix { size: 3, root: Some(other_root) })),
        ];
        for (checkpoint, prefix) in conflicts {
            let mut updated = known.clone();
            assert!(matches!(updated.insert_checkpoint(checkpoint.into(), prefix.as_slice()), Err(Fork { .. })));
            assert_eq!(updated, known);
        }
    }
}
