//! `export`, `verify` of an archive, reading it offline, and `import`.

use std::fs;

use crate::harness::{Owner, TestCluster, User, generate_bytes};

fn append_blobs(user: &User, lengths: &[usize]) -> Vec<Vec<u8>> {
    let blobs: Vec<_> = lengths.iter().copied().map(generate_bytes).collect();
    blobs.iter().for_each(|blob| _ = user.append_blob(blob));
    blobs
}

#[test]
fn archive_and_phrase_restore_the_data_offline_and_on_another_network() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let path = user.get_path("bucket.archive");
    let file = path.to_str().unwrap();
    assert_eq!(user.get_json(&["export", file])["size"], 0);
    let blobs = append_blobs(&user, &[0, 10, 1 << 20, 1 << 20, 1 << 20, 5]);
    let (exported, head) = (user.get_json(&["export", file]), user.get_json(&["head"]));
    assert_eq!((&exported["root"], &exported["is_fresh"]), (&head["root"], &true.into()));
    cluster.kill_all();

    let verifier = cluster.create_user();
    assert_eq!(verifier.get_json(&["verify", file])["root"], head["root"]);
    let mut bytes = fs::read(&path).unwrap();
    verifier.assert_failure(
        &["verify", "-"],
        &bytes[..bytes.len() - 1],
        3,
        "entry 6: malformed archive: it is truncated",
    );
    bytes[3 << 19] ^= 1;
    verifier.assert_failure(&["verify", "-"], &bytes, 3, "entry 3: blob hash mismatch");

    let offline = User::new(None);
    for (sequence, blob) in blobs.iter().enumerate() {
        assert_eq!(&offline.get_stdout(&["read", &sequence.to_string(), "--archive", file], phrase.as_bytes()), blob);
    }
    offline.assert_failure(&["read", "6", "--archive", file], phrase.as_bytes(), 1, "entry 6 does not exist");
    fs::write(offline.get_path("damaged"), bytes).unwrap();
    offline.assert_failure(&["read", "3", "--archive", "damaged"], phrase.as_bytes(), 3, "blob hash mismatch");
    assert_eq!(offline.get_stdout(&["read", "4", "--archive", "damaged"], phrase.as_bytes()), blobs[4]);

    let other_cluster = TestCluster::start_minimal();
    other_cluster.create_owner().user.assert_failure(&["import", file], b"", 1, "not that of this recovery phrase");
    let importer = other_cluster.create_user();
    importer.get_stdout(&["import", file], phrase.as_bytes());
    assert_eq!(importer.get_json(&["import", file])["resumed_count"], 6);
    assert!((0..).zip(&blobs).all(|(sequence, blob)| importer.read_blob(sequence) == *blob));
    assert_eq!(importer.append_blob(b"next"), 6);
}

#[test]
fn export_resumes_and_replaces_only_its_own_archive() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    append_blobs(&user, &[1000; 5]);
    user.get_json(&["export", "first"]);
    let mut bytes = fs::read(user.get_path("first")).unwrap();
    user.append_blob(b"later");
    bytes[3000] ^= 1;
    for length in [0, 7, 2500, bytes.len()] {
        fs::write(user.get_path("second.partial"), &bytes[..length]).unwrap();
        assert_eq!(user.get_json(&["export", "second"])["size"], 6);
        assert_eq!(user.get_json(&["verify", "second"])["size"], 6);
        assert!(!user.get_path("second.partial").exists());
    }

    fs::write(user.get_path("notes"), "text").unwrap();
    user.assert_failure(&["export", "notes"], b"", 1, "exists and is not an archive");
    let other_path = user.get_path("first");
    cluster.create_owner().user.assert_failure(&["export", other_path.to_str().unwrap()], b"", 1, "holds bucket");
}
