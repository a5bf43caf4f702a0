//! The hashes by which a round's entries extend a log. Each is computed once, for the checkpoint, the index and the proofs.

use bucketlog_proof::mmr::hash_node;
use bucketlog_proof::{BucketId, Digest, Frontier, LogPosition, NodeId};
use smallvec::SmallVec;

#[derive(Default)]
pub(crate) struct LogExtension {
    pub end: LogPosition,
    /// For each entry, its ID and then the MMR nodes that it completes, as in [`bucketlog_proof::HashedRange::hashes`].
    pub hashes: SmallVec<[Digest; 4]>,
}

impl LogExtension {
    /// `entries` yields each entry's ID and blob length.
    pub fn new(bucket: BucketId, start: &LogPosition, entries: impl Iterator<Item = (Digest, u32)>) -> Self {
        let (mut end, mut hashes) = (start.clone_for_append(), SmallVec::with_capacity(3 * entries.size_hint().0));
        for (id, blob_length) in entries {
            hashes.push(id);
            end.append_entry(bucket, id, blob_length, |_, hash| hashes.push(hash));
        }
        Self { end, hashes }
    }
}

/// Builds the inclusion paths of the leaves from `start` to `end`, whose [`LogExtension::hashes`] it has.
pub(crate) struct PathBuilder<'a> {
    start: &'a Frontier,
    end: &'a Frontier,
    hashes: &'a [Digest],
    /// Element `index` is the root of the last `index + 1` peaks of `end`. It grows on demand.
    suffix_roots: Vec<Digest>,
}

impl<'a> PathBuilder<'a> {
    pub fn new(start: &'a Frontier, end: &'a Frontier, hashes: &'a [Digest]) -> Self {
        Self { start, end, hashes, suffix_roots: Vec::new() }
    }

    pub fn build_path(&mut self, sequence: u64) -> Vec<Digest> {
        let (peaks, later_count) = (self.end.peaks(), self.end.get_later_peaks(sequence).len());
        for peak in peaks.iter().rev().take(later_count).skip(self.suffix_roots.len()) {
            self.suffix_roots.push(self.suffix_roots.last().map_or(*peak, |right| hash_node(peak, right)));
        }
        let peak_level = (sequence ^ self.end.size()).ilog2() as u8;
        let siblings = (0..peak_level).map(|level| self.get_node(NodeId { level, index: (sequence >> level) ^ 1 }));
        let earlier_peaks = peaks.iter().rev().skip(later_count + 1);
        siblings.chain(self.suffix_roots[..later_count].last().into_iter().chain(earlier_peaks).copied()).collect()
    }

    /// `node` is a peak of `start`, or a new leaf completes it.
    fn get_node(&self, node: NodeId) -> Digest {
        let end_size = (node.index + 1) << node.level;
        if end_size <= self.start.size() {
            return self.start.peaks()[end_size.count_ones() as usize - 1];
        }
        // A log of `size` entries has `2 * size - size.count_ones()` nodes.
        let (start_size, last_sequence) = (self.start.size(), end_size - 1);
        let id_index = 3 * (last_sequence - start_size) as u32 + start_size.count_ones() - last_sequence.count_ones();
        self.hashes[id_index as usize + 1 + usize::from(node.level)]
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{Leaf, MerkleTree};

    use super::*;

    #[test]
    fn paths_equal_those_of_the_whole_tree() {
        let bucket = BucketId([1; 32]);
        let get_entry = |sequence: u64| (Digest([sequence as u8; 32]), 0);
        let hash_leaf = |sequence| Leaf { bucket, sequence, byte_offset: 0, entry_id: get_entry(sequence).0 }.hash();
        for end_size in 1..=40 {
            let tree = MerkleTree::new((0..end_size).map(hash_leaf).collect());
            for start_size in 0..end_size {
                let start = LogExtension::new(bucket, &LogPosition::default(), (0..start_size).map(get_entry)).end;
                let extension = LogExtension::new(bucket, &start, (start_size..end_size).map(get_entry));
                let mut builder = PathBuilder::new(&start.frontier, &extension.end.frontier, &extension.hashes);
                for sequence in start_size..end_size {
                    assert_eq!(builder.build_path(sequence), *tree.prove_inclusion(sequence as usize).path);
                }
            }
        }
    }
}
