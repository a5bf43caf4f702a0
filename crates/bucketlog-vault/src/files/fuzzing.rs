//! The entry point of the fuzz target for records, which any writer of a bucket can craft.

use std::path::{Component, Path};

use bucketlog_proof::{Digest, decode, encode};

use super::catalog::Catalog;
use super::record::{Operation, Record};
use super::{Content, Node, Timestamp, VaultPath};

/// Returns a valid encoded record with one operation, which the bytes of `choices` select.
pub fn encode_record([kind, path_index, number, chunk]: [u8; 4]) -> Vec<u8> {
    let path = ["a", "a/a", "a/b", "a/a/a", "b", "a (conflict 9)"][usize::from(path_index) % 6];
    let (path, number, chunk) =
        (path.parse().expect("the path is valid"), u64::from(number % 32), Digest([chunk % 4; 32]));
    let content = match kind % 8 {
        0 => Content::Directory,
        1 => Content::Symlink { target: b"/".to_vec() },
        _ => Content::File { size: 1, chunks: vec![chunk] },
    };
    let operation = match kind % 8 {
        0..3 => Operation::Write {
            path,
            base: Some(number),
            node: Node { content, mode: 0, modified: Timestamp::default() },
        },
        3 => Operation::IndexPack { sequence: number, chunks: vec![(chunk, 1)] },
        4 => Operation::Remove { path, base: number },
        5 => Operation::RemoveTree { path, log_size: number },
        6 => Operation::DiscardVersions { path, log_size: number, keep_count: 0 },
        _ => Operation::RetirePack { sequence: number },
    };
    encode(&Record { device: 1, time: Timestamp::default(), operations: vec![operation] })
}

/// Replays the records that decode. Panics unless the result is a tree of relative paths whose contents are stored.
pub fn replay_records(records: impl IntoIterator<Item = Vec<u8>>) {
    let (mut catalog, root) = (Catalog::default(), VaultPath::default());
    for (sequence, record) in (0..).zip(records.into_iter().filter_map(|bytes| decode(&bytes).ok())) {
        catalog.apply_record(sequence, record);
    }
    for item in catalog.list_tree(&root, None).expect("a current version is never discarded") {
        assert!(item.path.parent().is_some_and(|parent| catalog.is_directory(&parent)), "{item:?}");
        let relative_path: &Path = item.path.strip_ancestor(&root);
        assert!(relative_path.components().all(|component| matches!(component, Component::Normal(_))), "{item:?}");
        assert!(item.node.chunks().iter().all(|chunk| catalog.chunks.get_location(chunk).is_some()), "{item:?}");
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn random_records_always_leave_a_restorable_tree() {
        let mut random = StdRng::seed_from_u64(1);
        let mut generate_record = || {
            let mut bytes = encode_record(random.random());
            let index = random.random_range(0..bytes.len() * 4);
            bytes.get_mut(index).into_iter().for_each(|byte| *byte = random.random());
            bytes
        };
        (0..5000).for_each(|_| replay_records((0..40).map(|_| generate_record())));
    }
}
