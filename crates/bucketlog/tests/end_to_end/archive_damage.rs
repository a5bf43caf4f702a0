//! Damage to an archive affects only the data that needs the damaged bytes.

use std::fs;

use bucketlog_client::{Archive, LogEntry};
use bucketlog_proof::EntryKind;
use futures::TryStreamExt;

use crate::harness::{TestCluster, User, block_on, generate_bytes};

pub fn export_entries(user: &User) -> Vec<LogEntry> {
    user.get_json(&["export", "intact.archive"]);
    block_on(Archive::open(&user.get_path("intact.archive")).unwrap().read_range(..).try_collect()).unwrap()
}

/// Returns the offset of the blob of `entry`, and that of its copy if it has one.
fn find_blob_offsets(archive: &[u8], entry: &LogEntry) -> Vec<usize> {
    let header = bucketlog_proof::encode(&entry.header);
    let header_offsets = archive.windows(header.len()).enumerate().filter(|(_, window)| *window == header);
    // `deleted_by` and the checksum lie between the header and the blob.
    let offsets = header_offsets.map(|(offset, _)| offset + header.len() + 5);
    offsets.filter(|offset| archive[*offset..].starts_with(&entry.blob)).collect()
}

/// Copies `intact.archive` to `damaged.archive`, with a flipped bit at the end of each copy of the blob of `entry`.
fn damage_entry(user: &User, entry: &LogEntry) {
    let mut bytes = fs::read(user.get_path("intact.archive")).unwrap();
    find_blob_offsets(&bytes, entry).into_iter().for_each(|offset| bytes[offset + entry.blob.len() - 1] ^= 1);
    fs::write(user.get_path("damaged.archive"), bytes).unwrap();
}

pub fn put_files<const COUNT: usize>(user: &User, names: [&str; COUNT]) -> [Vec<u8>; COUNT] {
    names.map(|name| {
        let contents = generate_bytes(200_000);
        fs::write(user.get_path(name), &contents).unwrap();
        user.get_json(&["put", name]);
        contents
    })
}

#[test]
fn each_damaged_blob_leaves_other_files_readable_and_no_listing_silently_wrong() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.get_json(&["grant", cluster.create_user().get_json(&["key"])["key"].as_str().unwrap()]);
    put_files(&user, ["removed"]);
    user.get_json(&["rm", "removed"]);
    let [contents] = put_files(&user, ["first"]);
    let first_size = user.get_json(&["head"])["size"].as_u64().unwrap();
    put_files(&user, ["second"]);
    let last_sequence = [b"note"; 3].map(|blob| user.append_blob(blob))[2];
    let (entries, listing) = (export_entries(&user), user.get_stdout(&["ls"], b""));
    assert!(
        [EntryKind::Policy, EntryKind::Delete].iter().all(|kind| entries.iter().any(|item| item.header.kind == *kind))
    );

    for entry in entries.iter().filter(|entry| !entry.blob.is_empty()) {
        damage_entry(&user, entry);
        let run = |arguments: &[&str]| user.run_command(&[arguments, &["--archive", "damaged.archive"]].concat(), b"");
        let output = run(&["ls"]);
        let is_complete = output.status.success() && output.stdout == listing;
        assert!(is_complete || output.status.code() == Some(3), "entry {}: {output:?}", entry.sequence);
        if entry.sequence >= first_size {
            assert!(run(&["get", "first", "-"]).stdout == contents, "entry {}", entry.sequence);
            assert!(is_complete || entry.blob.len() < contents.len(), "pack {}: {output:?}", entry.sequence);
        }
        if entry.header.kind == EntryKind::Delete {
            assert_eq!(run(&["read", &last_sequence.to_string()]).stdout, b"note");
        }
        user.assert_failure(&["verify", "damaged.archive"], b"", 3, "blob hash mismatch");
    }
}

#[test]
fn import_skips_a_damaged_blob_only_on_request() {
    let (cluster, other_cluster) = (TestCluster::start_minimal(), TestCluster::start_minimal());
    let crate::harness::Owner { mut user, phrase, .. } = cluster.create_owner();
    let [_, contents] = put_files(&user, ["damaged", "intact"]);
    damage_entry(&user, export_entries(&user).iter().find(|entry| entry.blob.len() > contents.len()).unwrap());
    user.network_file = Some(other_cluster.cluster.network_file());
    user.assert_failure(&["import", "damaged.archive"], phrase.as_bytes(), 3, "blob hash mismatch");
    user.get_json_with_stdin(&["import", "damaged.archive", "--allow-missing"], &phrase);
    assert!(user.get_stdout(&["get", "intact", "-"], b"") == contents);
    assert!(!user.run_command(&["get", "damaged", "-"], b"").status.success());
}

#[test]
fn damage_at_any_offset_affects_only_the_blobs_in_it() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.get_json(&["grant", cluster.create_user().get_json(&["key"])["key"].as_str().unwrap()]);
    put_files(&user, ["removed"]);
    user.get_json(&["rm", "removed"]);
    user.append_blob(b"one");
    user.append_blob(b"two");
    let (entries, path) = (export_entries(&user), user.get_path("damaged.archive"));
    let intact = fs::read(user.get_path("intact.archive")).unwrap();
    // Only a metadata entry has an even length.
    let data_entries = entries.iter().filter(|entry| entry.header.kind == EntryKind::Blob && entry.blob.len() % 2 == 1);
    let blob_ranges: Vec<_> = data_entries
        .map(|entry| {
            let offset = find_blob_offsets(&intact, entry)[0];
            (entry.sequence, offset..offset + entry.blob.len())
        })
        .collect();
    let check_damage = |bytes: &[u8], damaged: std::ops::Range<usize>| {
        fs::write(&path, bytes).unwrap();
        let archive = Archive::open(&path).unwrap_or_else(|error| panic!("damage at {damaged:?}: {error}"));
        let results: Vec<_> = block_on(archive.scan_range(..).try_collect()).unwrap();
        assert_eq!(results.len(), entries.len());
        for (result, expected) in results.iter().zip(&entries) {
            match result {
                Ok(entry) => assert_eq!((&entry.header, &entry.blob), (&expected.header, &expected.blob)),
                Err(entry) => assert!(
                    blob_ranges.iter().any(|(sequence, range)| {
                        *sequence == entry.sequence && range.start < damaged.end && damaged.start < range.end
                    }),
                    "damage at {damaged:?} affects entry {}",
                    entry.sequence
                ),
            }
        }
    };
    for offset in (0..intact.len()).step_by(23) {
        let (mut bytes, end) = (intact.clone(), intact.len().min(offset + 512));
        bytes[offset] ^= 1;
        check_damage(&bytes, offset..offset + 1);
        bytes[offset..end].fill(0);
        check_damage(&bytes, offset..end);
    }

    // The copies after a damaged one remain usable.
    let mut bytes = intact.clone();
    bytes[intact.windows(18).rposition(|window| window == b"bucketlog/archive/").unwrap()] ^= 1;
    bytes[blob_ranges[1].1.start - 10] ^= 1;
    check_damage(&bytes, 0..0);
    user.assert_failure(&["verify", "damaged.archive"], b"", 3, "frame checksum");
}

#[test]
fn damaged_key_entry_or_page_leaves_the_files_readable() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    put_files(&user, ["earlier"]);
    user.get_json(&["grant", cluster.create_user().get_json(&["key"])["key"].as_str().unwrap()]);
    let [contents, _] = put_files(&user, ["later", "removed"]);
    // A compaction replaces the records with pages.
    user.get_json(&["rm", "removed"]);
    user.get_json(&["gc"]);
    for entry in export_entries(&user).iter().filter(|entry| (1..contents.len()).contains(&entry.blob.len())) {
        let mut bytes = fs::read(user.get_path("intact.archive")).unwrap();
        let offset = find_blob_offsets(&bytes, entry)[0] + entry.blob.len() - 1;
        bytes[offset] ^= 1;
        fs::write(user.get_path("damaged.archive"), bytes).unwrap();
        let output = user.run_command(&["get", "later", "-", "--archive", "damaged.archive"], b"");
        assert!(output.status.success() && output.stdout == contents, "entry {}", entry.sequence);
    }
}

#[test]
fn export_starts_over_from_a_partial_archive_of_version_2() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.append_blob(b"saved");
    let entry_count = export_entries(&user).len();
    let archive = fs::read(user.get_path("intact.archive")).unwrap();
    // That version has another first line, and tag 0 in its header frame.
    let first_line = b"bucketlog/archive/2\n";
    let frames = &archive[first_line.len()..];
    let mut header = frames[..4 + bucketlog_proof::decode::<u32>(&frames[..4]).unwrap() as usize].to_vec();
    header[4] = 0;
    let partial = [&first_line[..], &header, &crc32fast::hash(&header).to_le_bytes()].concat();
    fs::write(user.get_path("intact.archive.partial"), partial).unwrap();
    assert_eq!(export_entries(&user).len(), entry_count);
}
