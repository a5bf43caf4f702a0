//! The hashes with which one block of a pack can be restored without the entries before it.

use bucketlog_proof::mmr::list_aligned_subtrees;
use bucketlog_proof::{Digest, Frontier, LogPosition, NodeId};

use super::Pack;

/// The level of the subtree that covers one block.
const BLOCK_LEVEL: u8 = 4;
/// A block ends at each multiple of this sequence number, so a pack's first and last one may be shorter.
pub(super) const BLOCK_LENGTH: u64 = 1 << BLOCK_LEVEL;

/// Takes about 5 bytes for each entry of its pack. It exists only in memory.
pub(crate) struct PackOutline {
    /// The index in the log of the pack's first block.
    first_block_index: u64,
    /// The log's `byte_count` at the end of each block.
    byte_counts: Box<[u64]>,
    /// The nodes from [`BLOCK_LEVEL`] up whose last leaf is in the pack, ordered by that leaf and then by level.
    nodes: Box<[Digest]>,
}

/// Returns the number of nodes from [`BLOCK_LEVEL`] up in a log of `block_count` blocks.
fn count_nodes(block_count: u64) -> u64 {
    2 * block_count - u64::from(block_count.count_ones())
}

impl PackOutline {
    pub fn from_pack(pack: &Pack) -> Self {
        let first_sequence = pack.record.get_sequences().start;
        let (mut byte_counts, mut nodes) = (Vec::new(), Vec::new());
        for ((_, row), sequence) in pack.list_entries(first_sequence).zip(first_sequence..) {
            if (sequence + 1) % BLOCK_LENGTH == 0 {
                byte_counts.push(row.byte_offset.saturating_add(row.blob.length.into()));
                // A row's nodes start at level 1.
                nodes.extend(&row.nodes[usize::from(BLOCK_LEVEL) - 1..]);
            }
        }
        Self { first_block_index: first_sequence / BLOCK_LENGTH, byte_counts: byte_counts.into(), nodes: nodes.into() }
    }

    /// Includes an estimate for the cache's entry.
    pub fn count_bytes(&self) -> usize {
        128 + size_of_val(&*self.byte_counts) + size_of_val(&*self.nodes)
    }

    /// Returns `None` if `node` is below [`BLOCK_LEVEL`], or if its last leaf is not in the pack.
    pub fn find_node(&self, node: NodeId) -> Option<Digest> {
        let height = node.level.checked_sub(BLOCK_LEVEL)?;
        let block_index = ((node.index + 1) << height) - 1;
        let offset = count_nodes(block_index).checked_sub(count_nodes(self.first_block_index))?;
        self.nodes.get(usize::try_from(offset + u64::from(height)).ok()?).copied()
    }

    /// Returns the position before block `block_index` of the pack, whose own position is `start`.
    pub fn get_block_start(&self, start: &LogPosition, block_index: usize) -> Option<LogPosition> {
        let Some(previous_index) = block_index.checked_sub(1) else { return Some(start.clone()) };
        // A peak that ends before the pack is also a peak of `start`.
        let list_peaks = || list_aligned_subtrees(0..start.frontier.size()).zip(start.frontier.peaks());
        let find_peak = |node| list_peaks().find(|peak| peak.0 == node).map(|peak| *peak.1);
        let size = (self.first_block_index + block_index as u64) * BLOCK_LENGTH;
        let frontier = Frontier::load(size, |node| self.find_node(node).or_else(|| find_peak(node)).ok_or(())).ok()?;
        Some(LogPosition { frontier, byte_count: *self.byte_counts.get(previous_index)? })
    }
}
