//! Leader ranking. Leadership affects speed only, so clocks never affect safety.

use std::cmp::Reverse;

use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, Primaries, ProviderId, WindowConfig};

/// Returns the index of `bucket`'s window at `unix_ms`.
pub fn get_window(window: &WindowConfig, bucket: &BucketId, unix_ms: u64) -> u64 {
    add_window_offset(window, bucket, unix_ms) / window.length_ms
}

/// Returns the time since the start of `bucket`'s window at `unix_ms`.
pub(crate) fn get_window_age_ms(window: &WindowConfig, bucket: &BucketId, unix_ms: u64) -> u64 {
    add_window_offset(window, bucket, unix_ms) % window.length_ms
}

fn add_window_offset(window: &WindowConfig, bucket: &BucketId, unix_ms: u64) -> u64 {
    let offset_ms = if window.is_aligned { 0 } else { read_u64(&bucket.0, 0) % window.length_ms };
    unix_ms.saturating_add(offset_ms)
}

/// Returns `primaries` in leader order at `unix_ms`. The leader is the first one that is available.
pub fn rank_primaries(
    window: &WindowConfig,
    bucket: &BucketId,
    primaries: &Primaries,
    unix_ms: u64,
) -> [ProviderId; 3] {
    let digest = hash_tagged("bucketlog/leader/1", &(bucket, get_window(window, bucket, unix_ms)));
    let mut indexes = [0, 1, 2];
    indexes.sort_by_key(|index| Reverse(read_u64(&digest.0, 8 * index)));
    indexes.map(|index| primaries.0[index])
}

/// Returns true if primary `first_index` prevails over `second_index` when both insist on a proposal in `round`.
///
/// Any six consecutive rounds use all six orders, so each honest primary gets one in which an adversary comes last and
/// it comes first.
pub(crate) fn has_precedence(round: u64, first_index: usize, second_index: usize) -> bool {
    let get_rank = |index: usize| (round % 3 + index as u64) % 3;
    (get_rank(first_index) < get_rank(second_index)) == round.is_multiple_of(2)
}

/// Returns the shard, of `shard_count`, that owns `bucket`.
///
/// Shards are ranges, so a larger count subdivides them. The keys of a store's index depend on this function.
pub fn get_shard_index(bucket: &BucketId, shard_count: usize) -> usize {
    ((u128::from(read_u64(&bucket.0, 8)) * shard_count as u128) >> 64) as usize
}

fn read_u64(bytes: &[u8; 32], offset: usize) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]))
}
