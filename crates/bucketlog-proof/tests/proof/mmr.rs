//! The MMR against ct-merkle, and against RFC 6962's recursive definitions at sizes that no memory holds.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::Range;

use bucketlog_proof::mmr::{
    get_empty_root, hash_leaf, hash_node, prove_consistency, prove_inclusion, verify_consistency, verify_inclusion,
    verify_prefix,
};
use bucketlog_proof::{Digest, Frontier, MerkleTree, NodeId};
use ct_merkle::mem_backed_tree::MemoryBackedTree;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::Sha256;

/// Builds one tree of random leaves in all three implementations, and compares the proofs at `indices`.
fn compare_with_oracle(size: usize, indices: impl Iterator<Item = usize>, rng: &mut StdRng) {
    let mut oracle = MemoryBackedTree::<Sha256, Vec<u8>>::new();
    let (mut frontier, mut nodes, mut leaf_hashes) = (Frontier::default(), HashMap::new(), Vec::new());
    let mut roots = vec![frontier.root()];
    for _ in 0..size {
        let leaf: Vec<u8> = (0..rng.random_range(0..8)).map(|_| rng.random()).collect();
        leaf_hashes.push(hash_leaf(&leaf));
        frontier.append_leaf(hash_leaf(&leaf), |node, hash| assert_eq!(nodes.insert(node, hash), None));
        oracle.push(leaf);
        roots.push(frontier.root());
    }
    let (tree, root, size) = (MerkleTree::new(leaf_hashes.clone()), frontier.root(), size as u64);
    let get_node = |node| nodes.get(&node).copied().ok_or(node);
    assert_eq!(root.0, oracle.root().as_bytes().0, "size {size}");
    assert_eq!(tree.root(), root, "size {size}");
    assert_eq!(Frontier::load(size, get_node).as_ref(), Ok(&frontier));
    assert!(frontier.list_peaks().all(|(node, hash)| nodes[&node] == hash));
    assert!(nodes.iter().all(|(node, hash)| tree.get_node(*node) == Ok(*hash)));

    let concatenate = |path: &[Digest]| path.iter().flat_map(|hash| hash.0).collect::<Vec<u8>>();
    for index in indices {
        let path = prove_inclusion(index as u64, size, get_node).unwrap();
        assert_eq!(concatenate(&path), oracle.prove_inclusion(index).as_bytes(), "index {index}, size {size}");
        assert_eq!(*tree.prove_inclusion(index).path, path);
        assert_eq!(verify_inclusion(leaf_hashes[index], index as u64, size, &path, &root), Ok(()));

        let old_size = index as u64 + 1;
        let path = prove_consistency(old_size, size, get_node).unwrap();
        let expected = oracle.prove_consistency((size - old_size) as usize);
        assert_eq!(concatenate(&path), expected.as_bytes(), "old_size {old_size}, size {size}");
        assert_eq!(verify_consistency((old_size, &roots[index + 1]), (size, &root), &path), Ok(()));
    }
}

#[test]
fn every_proof_of_small_trees_equals_oracle() {
    let mut rng = StdRng::seed_from_u64(1);
    (0..=70).for_each(|size| compare_with_oracle(size, 0..size, &mut rng));
}

#[test]
fn proofs_at_boundary_and_random_sizes_equal_oracle() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut sizes: Vec<usize> = (7..=14).flat_map(|level| (1 << level) - 1..=(1 << level) + 1).collect();
    sizes.extend((0..50).map(|_| rng.random_range(2..5000)));
    for size in sizes {
        let mut indices = vec![0, size / 2, size - 2, size - 1];
        indices.extend((0..50).map(|_| rng.random_range(0..size)));
        compare_with_oracle(size, indices.into_iter(), &mut rng);
    }
}

/// A tree of any size in which every leaf is equal, except the one at `marked_index`.
struct SparseTree {
    marked_index: u64,
    uniform_roots: Vec<Digest>,
}

impl SparseTree {
    fn new(marked_index: u64) -> Self {
        let roots = std::iter::successors(Some(hash_leaf(b"uniform")), |hash| Some(hash_node(hash, hash)));
        Self { marked_index, uniform_roots: roots.take(64).collect() }
    }

    fn split_range(range: &Range<u64>) -> (Range<u64>, Range<u64>) {
        let middle = range.start + (1 << (range.end - range.start - 1).ilog2());
        (range.start..middle, middle..range.end)
    }

    /// RFC 6962's `MTH`.
    fn hash_range(&self, range: Range<u64>) -> Digest {
        let length = range.end - range.start;
        if length.is_power_of_two() && !range.contains(&self.marked_index) {
            return self.uniform_roots[length.ilog2() as usize];
        }
        if length == 1 {
            return hash_leaf(b"marked");
        }
        let (left, right) = Self::split_range(&range);
        hash_node(&self.hash_range(left), &self.hash_range(right))
    }

    /// RFC 6962's `PATH`.
    fn get_inclusion_path(&self, range: Range<u64>) -> Vec<Digest> {
        if range.end - range.start == 1 {
            return Vec::new();
        }
        let (left, right) = Self::split_range(&range);
        let (child, sibling) = if self.marked_index < left.end { (left, right) } else { (right, left) };
        [self.get_inclusion_path(child), vec![self.hash_range(sibling)]].concat()
    }

    /// RFC 6962's `SUBPROOF`.
    fn get_consistency_path(&self, old_size: u64, range: Range<u64>) -> Vec<Digest> {
        if old_size == range.end {
            return if range.start == 0 { Vec::new() } else { vec![self.hash_range(range)] };
        }
        let (left, right) = Self::split_range(&range);
        let (child, sibling) = if old_size <= left.end { (left, right) } else { (right, left) };
        [self.get_consistency_path(old_size, child), vec![self.hash_range(sibling)]].concat()
    }

    fn get_node(&self, node: NodeId) -> Result<Digest, Infallible> {
        Ok(self.hash_range(node.index << node.level..(node.index + 1) << node.level))
    }
}

#[test]
fn proofs_up_to_the_largest_size_equal_recursive_definition() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut sizes: Vec<u64> = (1..64).flat_map(|level| (1 << level) - 1..=(1 << level) + 1).collect();
    sizes.extend([u64::MAX - 2, u64::MAX - 1, u64::MAX]);
    sizes.extend((0..20).map(|_| rng.random_range(1..u64::MAX)));
    for size in sizes {
        for index in [0, (size - 1) / 2, size / 2, size.saturating_sub(2), size - 1, rng.random_range(0..size)] {
            let tree = SparseTree::new(index);
            let (get_node, root) = (|node| tree.get_node(node), tree.hash_range(0..size));
            let Ok(mut frontier) = Frontier::load(size - 1, get_node);
            frontier.append_leaf(tree.hash_range(size - 1..size), |node, hash| assert_eq!(get_node(node), Ok(hash)));
            assert_eq!(frontier.root(), root, "size {size}");

            let path = tree.get_inclusion_path(0..size);
            assert_eq!(prove_inclusion(index, size, get_node).as_ref(), Ok(&path), "index {index}, size {size}");
            assert_eq!(verify_inclusion(hash_leaf(b"marked"), index, size, &path, &root), Ok(()));
            assert!(verify_inclusion(hash_leaf(b"marked"), index ^ 1, size, &path, &root).is_err());

            let old_size = index + 1;
            let path = tree.get_consistency_path(old_size, 0..size);
            assert_eq!(prove_consistency(old_size, size, get_node).as_ref(), Ok(&path), "{old_size} to {size}");
            assert_eq!(verify_consistency((old_size, &tree.hash_range(0..old_size)), (size, &root), &path), Ok(()));
        }
    }
}

/// Returns `path` with each hash replaced, each hash removed, and a hash inserted at each index.
fn list_altered_paths(path: &[Digest]) -> Vec<Vec<Digest>> {
    let other = [hash_leaf(b"other")];
    let splice = |start, end, hashes: &[Digest]| [&path[..start], hashes, &path[end..]].concat();
    let changed = (0..path.len()).flat_map(|index| [splice(index, index + 1, &other), splice(index, index + 1, &[])]);
    changed.chain((0..=path.len()).map(|index| splice(index, index, &other))).collect()
}

#[test]
fn altered_proofs_are_rejected() {
    let leaf_hashes: Vec<Digest> = (0..34u8).map(|index| hash_leaf(&[index])).collect();
    let (build_tree, other) = (|size: u64| MerkleTree::new(leaf_hashes[..size as usize].to_vec()), hash_leaf(b"other"));
    for (size, index) in (1..=34).flat_map(|size| (0..size).map(move |index| (size, index))) {
        let tree = build_tree(size);
        let (root, leaf_hash, path) = (tree.root(), leaf_hashes[index as usize], tree.prove_inclusion(index as _).path);
        let is_included = |index, path: &[Digest]| verify_inclusion(leaf_hash, index, size, path, &root).is_ok();
        assert_eq!((0..=size + 1).filter(|index| is_included(*index, &path)).collect::<Vec<_>>(), [index]);
        assert!(!list_altered_paths(&path).iter().any(|path| is_included(index, path)));
        assert!(verify_inclusion(other, index, size, &path, &root).is_err());

        let (old_size, old_root) = (index + 1, build_tree(index + 1).root());
        let Ok(path) = prove_consistency(old_size, size, |node| tree.get_node(node));
        let is_prefix = |old_size, path: &[Digest]| verify_prefix((old_size, &old_root), (size, &root), path).is_ok();
        assert_eq!((0..=size + 1).filter(|size| is_prefix(*size, &path)).collect::<Vec<_>>(), [old_size]);
        assert!(!list_altered_paths(&path).iter().any(|path| is_prefix(old_size, path)));
        assert!(verify_prefix((old_size, &other), (size, &root), &path).is_err());
        assert!(verify_prefix((old_size, &old_root), (size, &other), &path).is_err());
    }
}

#[test]
fn empty_tree_has_one_root_and_is_a_prefix_of_every_tree() {
    let (empty, other) = (get_empty_root(), hash_leaf(b"other"));
    assert_eq!(empty.to_string(), "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
    assert_eq!(verify_prefix((0, &empty), (0, &empty), &[]), Ok(()));
    assert_eq!(verify_prefix((0, &empty), (u64::MAX, &other), &[]), Ok(()));
    assert!(verify_prefix((0, &empty), (0, &other), &[]).is_err());
    assert!(verify_prefix((0, &other), (1, &other), &[]).is_err());
    assert!(verify_prefix((0, &empty), (1, &other), &[other]).is_err());
    assert!(verify_inclusion(empty, 0, 0, &[], &empty).is_err());
}

#[test]
fn inclusion_path_of_more_than_32_hashes_does_not_decode() {
    use bucketlog_proof::{InclusionPath, decode, encode};
    let build_path = |length| InclusionPath { index: 0, size: u32::MAX, path: vec![Digest([7; 32]); length].into() };
    for length in [0, 1, 32] {
        assert_eq!(decode(&encode(&build_path(length))), Ok(build_path(length)));
    }
    assert!(decode::<InclusionPath>(&encode(&build_path(33))).is_err());
}
