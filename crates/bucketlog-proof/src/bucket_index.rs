//! How clients number an owner's buckets. Nodes give an index no meaning.
//!
//! The vault has the indexes from 0, and each import takes the next. So does each shared folder, from its own first index.

const FIRST_SHARE_INDEX: u32 = 1 << 31;
/// The number of buckets that one shared folder can have.
const INDEXES_PER_SHARE: u32 = 256;
/// The number of shared folders that one owner can ever create.
const MAX_CREATED_SHARE_COUNT: u32 = 16_384;

/// Returns true for a bucket of a shared folder.
pub fn is_share_index(bucket_index: u32) -> bool {
    bucket_index >= FIRST_SHARE_INDEX
}

/// Returns the first index of the vault or shared folder to which `bucket_index` belongs.
pub fn get_first_index(bucket_index: u32) -> u32 {
    if is_share_index(bucket_index) { bucket_index - bucket_index % INDEXES_PER_SHARE } else { 0 }
}

/// Returns the last index that the vault or shared folder of `bucket_index` can have.
pub fn get_last_index(bucket_index: u32) -> u32 {
    if is_share_index(bucket_index) { bucket_index | (INDEXES_PER_SHARE - 1) } else { FIRST_SHARE_INDEX - 1 }
}

/// Lists the first indexes of shared folders, in the order of their use.
pub fn list_first_share_indexes() -> impl Iterator<Item = u32> + Clone {
    (0..MAX_CREATED_SHARE_COUNT).map(|slot| FIRST_SHARE_INDEX + slot * INDEXES_PER_SHARE)
}
