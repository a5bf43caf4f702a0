//! A Merkle Mountain Range whose peaks are folded from the right, so roots and proofs equal RFC 6962's.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::error::check_field;
use crate::{Digest, VerifyError};

/// Returns `SHA-256(0x00 || bytes)`.
pub fn hash_leaf(bytes: &[u8]) -> Digest {
    Digest(Sha256::new_with_prefix([0]).chain_update(bytes).finalize().into())
}

/// Returns `SHA-256(0x01 || left || right)`.
pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    let mut input = [1; 65];
    input[1..33].copy_from_slice(&left.0);
    input[33..].copy_from_slice(&right.0);
    Digest(Sha256::digest(input).into())
}

/// Returns the root of a tree of size 0.
pub fn get_empty_root() -> Digest {
    Digest(Sha256::digest([]).into())
}

/// The perfect subtree over leaves `index << level .. (index + 1) << level`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    pub level: u8,
    pub index: u64,
}

/// The peaks of a tree, which are enough to append to it and to compute its root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    size: u64,
    peaks: Vec<Digest>,
}

impl Frontier {
    /// Reads the peaks of the tree of `size` leaves.
    pub fn load<E>(size: u64, get_node: impl FnMut(NodeId) -> Result<Digest, E>) -> Result<Self, E> {
        Ok(Self { size, peaks: list_aligned_subtrees(0..size).map(get_node).collect::<Result<_, E>>()? })
    }

    /// Checks that `peaks` are those of the tree with `size` and `root`.
    pub fn verify_peaks(peaks: Vec<Digest>, size: u64, root: &Digest) -> Result<Self, VerifyError> {
        let frontier = Self { size, peaks };
        frontier.check_peak_count()?;
        check_root(root, frontier.root()).map(|()| frontier)
    }

    /// Returns the peaks of the tree of `size` leaves in which `path` is the verified path of leaf `index`.
    ///
    /// The path has only one hash for all the peaks after the leaf's. `later_peaks` are checked against it.
    pub fn from_path(
        leaf_hash: Digest,
        (index, size): (u64, u64),
        path: &[Digest],
        later_peaks: &[Digest],
    ) -> Result<Self, VerifyError> {
        let level = (index ^ size).ilog2();
        let mask = (1 << level) - 1;
        check_field("later peak count", (size & mask).count_ones() as usize, later_peaks.len())?;
        let (lower_path, upper_path) = path.split_at(level as usize);
        let (later_root, earlier_peaks) = upper_path.split_at(later_peaks.len().min(1));
        later_root.iter().try_for_each(|root| check_root(root, fold_peaks(later_peaks)))?;
        let peak = compute_root(leaf_hash, index & mask, 1 << level, lower_path)?;
        Ok(Self { size, peaks: earlier_peaks.iter().rev().chain([&peak]).chain(later_peaks).copied().collect() })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn peaks(&self) -> &[Digest] {
        &self.peaks
    }

    /// Returns the peaks after the one that contains leaf `index`. Requires `index < size`.
    pub fn get_later_peaks(&self, index: u64) -> &[Digest] {
        &self.peaks[round_up_to_peak(index + 1, self.size).count_ones() as usize..]
    }

    /// Returns the tree of the fewest leading peaks that has at least `min_size` leaves. Requires `min_size <= size`.
    pub fn to_prefix(&self, min_size: u64) -> Self {
        let size = round_up_to_peak(min_size, self.size);
        Self { size, peaks: self.peaks.iter().copied().take(size.count_ones() as usize).collect() }
    }

    /// Like `clone`, with capacity for one further peak.
    pub(crate) fn clone_for_append(&self) -> Self {
        let mut peaks = Vec::with_capacity(self.peaks.len() + 1);
        peaks.extend_from_slice(&self.peaks);
        Self { size: self.size, peaks }
    }

    pub fn root(&self) -> Digest {
        fold_peaks(&self.peaks)
    }

    /// Checks a decoded frontier: a tree has one peak for each set bit of its size.
    pub fn check_peak_count(&self) -> Result<(), VerifyError> {
        check_field("peak count", self.size.count_ones() as usize, self.peaks.len())
    }

    pub fn list_peaks(&self) -> impl Iterator<Item = (NodeId, Digest)> {
        list_aligned_subtrees(0..self.size).zip(self.peaks.iter().copied())
    }

    /// Appends a leaf and calls `visit_node` for each subtree that it completes, starting with the leaf itself.
    pub fn append_leaf(&mut self, leaf_hash: Digest, visit_node: impl FnMut(NodeId, Digest)) {
        self.append_subtree(0, leaf_hash, visit_node);
    }

    /// Appends a leaf, given the hash of the largest subtree that it completes.
    pub(crate) fn append_peak(&mut self, peak: Digest) {
        self.peaks.truncate(self.peaks.len().saturating_sub(self.size.trailing_ones() as usize));
        self.peaks.push(peak);
        self.size += 1;
    }

    /// Like [`Self::append_leaf`], for a perfect subtree at `level`. The size must be a multiple of its leaf count.
    pub(crate) fn append_subtree(&mut self, level: u8, mut hash: Digest, mut visit_node: impl FnMut(NodeId, Digest)) {
        visit_node(NodeId { level, index: self.size >> level }, hash);
        for level in level + 1..=level + (self.size >> level).trailing_ones() as u8 {
            let Some(left) = self.peaks.pop() else { break };
            hash = hash_node(&left, &hash);
            visit_node(NodeId { level, index: self.size >> level }, hash);
        }
        self.peaks.push(hash);
        self.size += 1 << level;
    }
}

/// Returns the first size from `min_size` on at which a peak of the tree of `size` leaves starts or ends.
/// Requires `min_size <= size`.
pub fn round_up_to_peak(min_size: u64, size: u64) -> u64 {
    min_size.checked_sub(1).map_or(0, |index| size & (u64::MAX << (index ^ size).ilog2()))
}

/// A leaf's position and path in a tree whose root is signed together with `size`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InclusionPath {
    pub index: u32,
    pub size: u32,
    /// Shared, because a round copies each signature several times.
    #[borsh(deserialize_with = "decode_path")]
    pub path: Arc<[Digest]>,
}

impl InclusionPath {
    pub fn compute_root(&self, leaf_hash: Digest) -> Result<Digest, VerifyError> {
        compute_root(leaf_hash, self.index.into(), self.size.into(), &self.path)
    }
}

/// Decodes a path with one allocation. A tree of at most `u32::MAX` leaves has no path of more than 32 hashes.
fn decode_path(reader: &mut impl io::Read) -> io::Result<Arc<[Digest]>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > u32::BITS as usize {
        return Err(io::Error::other(VerifyError::PathLength { actual: length }));
    }
    let mut result = Ok(());
    let read_hash = |_| {
        let mut hash = Digest([0; 32]);
        if let Err(error) = reader.read_exact(&mut hash.0) {
            result = Err(error);
        }
        hash
    };
    // An empty path is allocated too, because all threads would contend for the count of `Arc::default`.
    let path = (0..length).map(read_hash).collect();
    result.map(|()| path)
}

/// A tree held in memory, such as one signature batch or one round's entry list.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// Each level in turn, leaves first. A node without a sibling is copied to the next level, which yields RFC 6962's
    /// shape.
    nodes: Vec<Digest>,
    size: usize,
}

impl MerkleTree {
    pub fn new(leaf_hashes: Vec<Digest>) -> Self {
        let (size, mut nodes) = (leaf_hashes.len(), leaf_hashes);
        nodes.reserve_exact(size.saturating_sub(1) + size.next_power_of_two().ilog2() as usize);
        let mut level = 0..size;
        while level.len() > 1 {
            for start in level.clone().step_by(2) {
                nodes.push(fold_peaks(&nodes[start..level.end.min(start + 2)]));
            }
            level = level.end..nodes.len();
        }
        Self { nodes, size }
    }

    pub fn size(&self) -> u32 {
        self.size as u32
    }

    pub fn root(&self) -> Digest {
        self.nodes.last().copied().unwrap_or_else(get_empty_root)
    }

    fn list_levels(&self) -> impl Iterator<Item = &[Digest]> {
        let (mut rest, mut length) = (&self.nodes[..], 2 * self.size);
        std::iter::from_fn(move || {
            length = length.div_ceil(2);
            rest.split_off(..length).filter(|level| !level.is_empty())
        })
    }

    pub fn prove_inclusion(&self, index: usize) -> InclusionPath {
        let mut siblings = self.list_levels().enumerate().filter_map(|(level, nodes)| nodes.get((index >> level) ^ 1));
        // A range lets `Arc` allocate only once.
        let length = count_siblings(0, index as u64, self.size as u64);
        let path = (0..length).map(|_| *siblings.next().expect("the tree has each sibling")).collect();
        InclusionPath { index: index as u32, size: self.size(), path }
    }

    /// Returns a perfect subtree's hash, for use with [`prove_consistency`].
    pub fn get_node(&self, node: NodeId) -> Result<Digest, Infallible> {
        Ok(self.list_levels().nth(node.level.into()).expect("the tree has the node")[node.index as usize])
    }
}

/// Returns the inclusion path of leaf `index`. Requires `index < size`.
pub fn prove_inclusion<E>(
    index: u64,
    size: u64,
    get_node: impl FnMut(NodeId) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    hash_ranges(list_siblings(0, index, size), get_node)
}

/// Returns the proof that the tree of `old_size` is a prefix of the tree of `size`. Requires `old_size <= size`.
pub fn prove_consistency<E>(
    old_size: u64,
    size: u64,
    get_node: impl FnMut(NodeId) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    if old_size == 0 || old_size == size {
        return Ok(Vec::new());
    }
    let level = old_size.trailing_zeros();
    let last_peak = (!old_size.is_power_of_two()).then(|| old_size - (1 << level)..old_size);
    hash_ranges(last_peak.into_iter().chain(list_siblings(level, old_size - 1, size)), get_node)
}

/// Returns the root that `path` implies. The path's length and directions are derived from `index` and `size`.
pub fn compute_root(leaf_hash: Digest, index: u64, size: u64, path: &[Digest]) -> Result<Digest, VerifyError> {
    compute_root_with(leaf_hash, index, size, path, hash_node)
}

/// Like [`compute_root`], with `hash_children` in place of [`hash_node`]. It is called once per element of a valid `path`.
pub(crate) fn compute_root_with(
    leaf_hash: Digest,
    index: u64,
    size: u64,
    path: &[Digest],
    hash_children: impl FnMut(&Digest, &Digest) -> Digest,
) -> Result<Digest, VerifyError> {
    if index >= size {
        return Err(VerifyError::IndexOutOfRange { index, size });
    }
    fold_path(leaf_hash, 0, index, size, path, hash_children, |_| ())
}

/// Checks that `leaf_hash` is leaf `index` of the tree with `size` and `root`.
pub fn verify_inclusion(
    leaf_hash: Digest,
    index: u64,
    size: u64,
    path: &[Digest],
    root: &Digest,
) -> Result<(), VerifyError> {
    check_root(root, compute_root(leaf_hash, index, size, path)?)
}

/// Checks that the tree `(old_size, old_root)` is a prefix of the tree `(size, root)`. Requires `old_size > 0`.
pub fn verify_consistency(
    (old_size, old_root): (u64, &Digest),
    (size, root): (u64, &Digest),
    path: &[Digest],
) -> Result<(), VerifyError> {
    if old_size == 0 || old_size > size {
        return Err(VerifyError::IndexOutOfRange { index: old_size, size });
    }
    let length_error = VerifyError::PathLength { actual: path.len() };
    if old_size == size {
        return if path.is_empty() { check_root(root, *old_root) } else { Err(length_error) };
    }
    let (last_peak, siblings) =
        if old_size.is_power_of_two() { (old_root, path) } else { path.split_first().ok_or(length_error)? };
    let mut computed_old_root = *last_peak;
    let extend_old_root = |sibling: &Digest| computed_old_root = hash_node(sibling, &computed_old_root);
    let computed_root =
        fold_path(*last_peak, old_size.trailing_zeros(), old_size - 1, size, siblings, hash_node, extend_old_root)?;
    check_root(old_root, computed_old_root)?;
    check_root(root, computed_root)
}

/// Like [`verify_consistency`], but also accepts the empty tree, which is a prefix of every tree.
pub fn verify_prefix(old: (u64, &Digest), new: (u64, &Digest), path: &[Digest]) -> Result<(), VerifyError> {
    if old.0 > 0 {
        return verify_consistency(old, new, path);
    }
    if !path.is_empty() {
        return Err(VerifyError::PathLength { actual: path.len() });
    }
    check_root(old.1, get_empty_root())?;
    if new.0 == 0 { check_root(new.1, get_empty_root()) } else { Ok(()) }
}

/// Returns [`VerifyError::RootMismatch`] unless the roots are equal.
pub fn check_root(expected: &Digest, computed: Digest) -> Result<(), VerifyError> {
    if *expected == computed { Ok(()) } else { Err(VerifyError::RootMismatch { expected: *expected, computed }) }
}

/// Hashes from the subtree at `level` that contains leaf `index` up to the root.
/// The left siblings, which `visit_left_sibling` receives, are the peaks of the tree that ends with that subtree.
fn fold_path(
    start: Digest,
    level: u32,
    index: u64,
    size: u64,
    path: &[Digest],
    mut hash_children: impl FnMut(&Digest, &Digest) -> Digest,
    mut visit_left_sibling: impl FnMut(&Digest),
) -> Result<Digest, VerifyError> {
    if count_siblings(level, index, size) != path.len() {
        return Err(VerifyError::PathLength { actual: path.len() });
    }
    let mut root = start;
    for (range, sibling) in list_siblings(level, index, size).zip(path) {
        if range.start > index {
            root = hash_children(&root, sibling);
        } else {
            root = hash_children(sibling, &root);
            visit_left_sibling(sibling);
        }
    }
    Ok(root)
}

/// Lists the leaf ranges of the siblings on the way from leaf `index` to the root, from `first_level` up.
fn list_siblings(first_level: u32, index: u64, size: u64) -> impl Iterator<Item = Range<u64>> {
    let height = u64::BITS - size.saturating_sub(1).leading_zeros();
    (first_level..height).filter_map(move |level| {
        let start = ((index >> level) ^ 1) << level;
        (start < size).then(|| start..start.saturating_add(1 << level).min(size))
    })
}

/// Returns the length of [`list_siblings`]. Requires `index < size`.
fn count_siblings(first_level: u32, index: u64, size: u64) -> usize {
    let (index, last_index) = (index.unbounded_shr(first_level), (size - 1).unbounded_shr(first_level));
    // Above the level at which the path joins that of the last leaf, it has only left siblings.
    let full_level_count = u64::BITS - (index ^ last_index).leading_zeros();
    (full_level_count + index.unbounded_shr(full_level_count).count_ones()) as usize
}

/// Lists the largest perfect subtrees that cover `range`, from left to right.
pub fn list_aligned_subtrees(range: Range<u64>) -> impl Iterator<Item = NodeId> {
    let mut start = range.start;
    std::iter::from_fn(move || {
        let level = range.end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        let node = NodeId { level: level as u8, index: start >> level };
        start += 1 << level;
        Some(node)
    })
}

fn hash_ranges<E>(
    ranges: impl Iterator<Item = Range<u64>>,
    mut get_node: impl FnMut(NodeId) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    ranges.map(|range| hash_range(range, &mut get_node)).collect()
}

fn hash_range<E>(range: Range<u64>, get_node: &mut impl FnMut(NodeId) -> Result<Digest, E>) -> Result<Digest, E> {
    let Some(first) = list_aligned_subtrees(range.clone()).next() else { return Ok(get_empty_root()) };
    let (left, rest) = (get_node(first)?, range.start + (1 << first.level)..range.end);
    Ok(if rest.is_empty() { left } else { hash_node(&left, &hash_range(rest, get_node)?) })
}

fn fold_peaks(peaks: &[Digest]) -> Digest {
    peaks.iter().rev().copied().reduce(|right, left| hash_node(&left, &right)).unwrap_or_else(get_empty_root)
}
