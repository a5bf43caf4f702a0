//! The entry point of the fuzz target for records, which any writer of a bucket can craft.

use std::path::{Component, Path};

use bucketlog_proof::{Digest, EntryKind, decode, encode};

use crate::catalog::{Catalog, ChunkLocation, RecordOrigin};
use crate::envelope::{BodyKind, compress_bytes};
use crate::keyring::Keyring;
use crate::record::{Operation, Record};
use crate::replica::{Author, MetadataEntry, Replica, StoredEntry, decode_outline_page, decode_pack};
use crate::{Content, EditId, Keys, Node, Timestamp, VaultPath};

/// Returns a valid encoded record with one operation or a rename, which the bytes of `choices` select.
pub fn encode_record([kind, path_index, number, chunk]: [u8; 4]) -> Vec<u8> {
    let select_path = |index: u8| -> VaultPath {
        ["a", "a/a", "a/b", "a/a/a", "b", "a (conflict 9)"][usize::from(index) % 6].parse().expect("the path is valid")
    };
    let (path, number, chunk) = (select_path(path_index), u64::from(number % 32), Digest([chunk % 4; 32]));
    let (source, destination) = (select_path(path_index / 6), path.clone());
    let content = match kind % 8 {
        0 => Content::Directory,
        1 => Content::Symlink { target: b"/".to_vec() },
        _ => Content::File { size: 1, chunks: vec![chunk] },
    };
    let (base, node) = (Some(number), Node { content, mode: 0, modified: Timestamp::default() });
    let locations = vec![ChunkLocation { pack: number / 2, offset: 0, length: 1 }; node.chunks().len()];
    let edit = (kind >= 128).then_some(EditId { editor: number % 2, index: number });
    let operation = match kind % 16 {
        0..3 => Operation::WriteVersion1 { path, base, node },
        8..14 => Operation::Write { path, base, node, locations, edit },
        14 => Operation::SetAttributes { path, base: number, mode: 1, modified: Timestamp::default() },
        15 => Operation::CloseEntries { ranges: std::iter::once(number..number + 1).collect() },
        3 => Operation::IndexPack { sequence: number, chunks: vec![(chunk, 1)] },
        4 => Operation::Remove { path, base: number },
        5 => Operation::RemoveTree { path, log_size: number },
        6 if number % 2 == 1 => Operation::DiscardVersion { path, number: number / 2 },
        6 => Operation::DiscardVersions { path, log_size: number, keep_count: 0 },
        _ => Operation::RetirePack { sequence: number },
    };
    let removal = Operation::RemoveTree { path: source.clone(), log_size: u64::MAX };
    let operations = match (64..128).contains(&kind) {
        true => vec![removal, operation, Operation::Rename { source, destination }],
        false => vec![operation],
    };
    encode(&Record { device: 1, time: Timestamp::default(), operations })
}

/// Replays the records that decode, the first third as version 1. Panics unless the result is a tree of relative paths,
/// and equal on a device that has started from a snapshot. Returns the pages of a compaction.
pub fn replay_records(records: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let records: Vec<Record> = records.into_iter().filter_map(|bytes| decode(&bytes).ok()).collect();
    let (mut catalog, mut partial, third) = (Catalog::default(), Catalog::default(), records.len() as u64 / 3);
    for (sequence, record) in (0..).zip(records) {
        if sequence == 2 * third {
            partial = Catalog::decode_pages(&catalog.encode_current_pages().concat()).expect("the pages are valid");
        }
        let origin = RecordOrigin {
            sequence,
            is_version_1: sequence < third,
            is_privileged: sequence % 4 > 0,
            is_trusted: false,
            inline_chunk: (sequence % 16 == 15).then_some((Digest([1; 32]), 1)),
        };
        let outcomes = [&mut catalog, &mut partial].map(|catalog| catalog.apply_record(origin, record.clone()));
        assert!(sequence < 2 * third || outcomes[0] == outcomes[1], "{outcomes:?}");
    }
    assert_eq!(list_valid_tree(&catalog), list_valid_tree(&partial));
    for item in list_valid_tree(&catalog) {
        let is_located =
            |chunk| [&catalog, &partial].iter().all(|catalog| catalog.chunks.get_location(chunk).is_some());
        assert!(item.node.chunks().iter().all(is_located), "{item:?}");
    }
    let pages = [catalog.encode_history_pages(), catalog.encode_current_pages()].concat().concat();
    let compacted = Catalog::decode_pages(&pages).expect("the pages are valid");
    assert_eq!(list_valid_tree(&catalog), list_valid_tree(&compacted));
    for (path, _) in catalog.walk_tree(&VaultPath::default()) {
        assert_eq!(catalog.list_summaries(path), compacted.list_summaries(path));
        catalog.get_history(|_| true, &Default::default()).list_tree(path, third).ok();
        check_discards(&pages, path);
    }
    pages
}

/// Panics unless a deletion of `root` in the catalog of `pages` leaves exactly the versions of the other files.
fn check_discards(pages: &[u8], root: &VaultPath) {
    let (mut catalog, sequence) = (Catalog::decode_pages(pages).expect("the pages are valid"), 1 << 40);
    let list_files = |catalog: &Catalog, root: Option<&VaultPath>| {
        let is_kept =
            |path, number| root.is_none_or(|root| !catalog.follow_renames(path, number, true).is_within(root));
        let versions = catalog.list_history(&VaultPath::default()).into_iter();
        let files = versions.filter(|(path, version)| version.node().is_some() && is_kept(path, version.number));
        Vec::from_iter(files.map(|(path, version)| (path.clone(), version.number)))
    };
    let mut operations = vec![Operation::RemoveTree { path: root.clone(), log_size: sequence }];
    operations.extend(catalog.get_history(|_| false, &Default::default()).list_discards(root, sequence, 0, true));
    let expected = list_files(&catalog, Some(root));
    let origin =
        RecordOrigin { sequence, is_version_1: false, is_privileged: true, is_trusted: true, inline_chunk: None };
    catalog.apply_record(origin, Record { device: 1, time: Timestamp::default(), operations });
    assert_eq!(list_files(&catalog, None), expected, "{root}");
}

/// Replays entries that a granted writer has encrypted correctly. Each has a choice of its type, and any link and body.
pub fn replay_entries(items: impl IntoIterator<Item = (u8, Vec<u8>, Vec<u8>)>) {
    let keys = Keys::derive(&("abandon ".repeat(23) + "art").parse().expect("the phrase is valid"));
    let keyring = Keyring::new(&keys, &keys.derive_owner_access());
    let mut replica = Replica::new(keyring.clone());
    for (sequence, (choice, link, body)) in (0..).zip(items) {
        let (body_kind, body) = match choice % 4 {
            0 => (BodyKind::Keys, body),
            1 => (BodyKind::Page, compress_bytes(&body)),
            _ => (BodyKind::Record { parts: Vec::new() }, compress_bytes(&body)),
        };
        let blob = keyring.encrypt_with_first_key(decode(&link).unwrap_or_default(), body_kind, &body);
        let entry = StoredEntry { sequence, kind: EntryKind::Blob, blob, author: Author::Owner };
        decode_outline_page(&keyring, &entry);
        decode_pack(&keyring, &entry, Vec::new()).ok();
        replica
            .apply_entries(&[MetadataEntry { entry, parts: Vec::new(), outline: None }], sequence + 1, 1)
            .expect("the owner lacks no key");
        (replica.is_snapshot_due() || choice >= 128).then(|| replica.start_snapshot());
        assert!(replica.list_deletable_entries().is_empty(), "an unsigned record made an entry deletable");
    }
    list_valid_tree(&replica.catalog);
}

/// Panics if `bytes` decode as the pages of a snapshot that is not a tree of relative paths.
pub fn decode_snapshot(bytes: &[u8]) {
    Catalog::decode_pages(bytes).as_ref().map(list_valid_tree).ok();
}

fn list_valid_tree(catalog: &Catalog) -> Vec<crate::Item> {
    let root = VaultPath::default();
    let items = catalog.list_tree(&root, None).expect("a current version is never discarded");
    for item in &items {
        assert!(item.path.parent().is_some_and(|parent| catalog.is_directory(&parent)), "{item:?}");
        let relative_path: &Path = item.path.strip_ancestor(&root);
        assert!(relative_path.components().all(|component| matches!(component, Component::Normal(_))), "{item:?}");
    }
    items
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
        for index in 0..5000 {
            let mut pages = replay_records((0..40).map(|_| generate_record()));
            pages.get_mut(index % 2000).into_iter().for_each(|byte| *byte ^= 1);
            decode_snapshot(&pages);
        }
    }
}
