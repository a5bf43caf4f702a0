//! An import refuses to discard a saved write, whatever shows that it was saved.

use std::fs;
use std::process::Command;

use bucketlog_client::{Archive, CopyProgress, ImportOptions};

use super::{derive_key, get_file, put_file, start_large_cluster};
use crate::harness::{Owner, TestCluster, block_on, generate_bytes, wait_until};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

#[test]
fn damaged_blob_that_the_bucket_still_has_is_not_left_out() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.append_blob(b"first");
    let sequence = user.append_blob(&generate_bytes(200_000));
    user.get_json(&["export", "archive"]);
    let mut bytes = fs::read(user.get_path("archive")).unwrap();
    bytes[100_000] ^= 1;
    fs::write(user.get_path("archive"), bytes).unwrap();
    user.assert_failure(&["import", "archive", "--allow-missing"], b"", 1, "that the archive lacks");
    let imported = user.get_json(&["import", "archive", "--allow-missing", "--roll-back"]);
    assert_eq!(imported["omitted_ranges"], serde_json::json!([{ "start": sequence, "end": sequence + 1 }]));
}

#[test]
fn write_that_the_only_copy_has_forgotten_is_not_left_out() {
    let cluster = start_large_cluster();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let read_everywhere = |sequence: u64| {
        primaries.iter().for_each(|id| _ = user.get_stdout(&["read", &sequence.to_string(), "--provider", id], b""));
    };
    read_everywhere(user.append_blob(b"archived"));
    user.get_json(&["export", "archive"]);
    let (directory, backup) =
        (cluster.cluster.get_node(&primaries[0]).unwrap().data_directory(), user.get_path("disk"));
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    assert!(Command::new("cp").arg("-a").args([&directory, &backup]).status().unwrap().success());
    cluster.start_all();
    user.get_json(&["audit", "--full"]);
    read_everywhere(user.append_blob(b"later"));
    primaries.iter().for_each(|primary| cluster.kill_node(primary));
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&backup, &directory).unwrap();
    cluster.waive_disk_consent(&primaries[0]);
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    wait_until("the restored primary answers", || {
        user.run_command(&["export", "rest", "--salvage", "--allow-missing"], b"").status.success().then_some(())
    });
    let destination = list_other_providers(&user, &primaries).join(",");
    user.assert_failure(
        &["import", "archive", "--providers", &destination],
        b"",
        1,
        "may have saved entries from 1 on",
    );
}

#[test]
fn only_copy_that_may_have_forgotten_a_write_does_not_show_the_end_of_the_log() {
    let cluster = start_large_cluster();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let sequence = user.append_blob(b"archived").to_string();
    user.get_stdout(&["read", &sequence, "--provider", &primaries[0]], b"");
    user.get_json(&["export", "archive"]);
    let get_boot_id = || {
        let entry =
            block_on(async { create_client(&cluster).ledger().get_provider(primaries[0].parse().unwrap()).await });
        entry.unwrap().unwrap().position.map(|position| position.boot_id)
    };
    let boot_id = wait_until("the ledger has the primary's position", get_boot_id);
    let (directory, backup) =
        (cluster.cluster.get_node(&primaries[0]).unwrap().data_directory(), user.get_path("disk"));
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    assert!(Command::new("cp").arg("-a").args([&directory, &backup]).status().unwrap().success());
    cluster.start_all();
    // Nothing that the import can reach would show a write that another device saved here.
    wait_until("the backup is outdated", || get_boot_id().filter(|current_id| *current_id != boot_id));
    primaries.iter().for_each(|primary| cluster.kill_node(primary));
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&backup, &directory).unwrap();
    fs::write(directory.join("accept-disk"), "").unwrap();
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    wait_until("the restored primary answers", || {
        user.run_command(&["export", "rest", "--salvage"], b"").status.success().then_some(())
    });
    let destination = list_other_providers(&user, &primaries).join(",");
    let arguments = ["import", "archive", "--providers", &destination, "--roll-back"];
    user.assert_failure(&arguments[..4], b"", 1, "may have saved entries from 1 on");
    assert_eq!(user.get_json(&arguments)["bucket_index"], 1);
}

#[test]
fn unconfirmed_entry_does_not_replace_the_write_that_won_its_round() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    // The lone primary stores a write only until it notices that its peers are silent.
    let lone_index = wait_until("a salvage has an unconfirmed entry", || {
        cluster.start_all();
        let sequence = user.append_blob(&generate_bytes(10)).to_string();
        primaries.iter().for_each(|id| _ = user.get_stdout(&["read", &sequence, "--provider", id], b""));
        let lone_index = rand::random_range(0..3);
        let others = || (0..3).filter(|index| *index != lone_index).map(|index| &primaries[index]);
        others().for_each(|primary| cluster.pause_node(primary));
        user.run_command(&["append", "-", "--timeout", "3s"], &generate_bytes(10));
        others().for_each(|primary| cluster.kill_node(primary));
        _ = fs::remove_file(user.get_path("archive"));
        let summary = user.get_json(&["export", "archive", "--salvage", "--allow-missing"]);
        (summary["unconfirmed_count"] == 1 && summary["missing_count"] == 0).then_some(lone_index)
    });
    cluster.kill_node(&primaries[lone_index]);
    let others = [1, 2].map(|offset| &primaries[(lone_index + offset) % 3]);
    others.iter().for_each(|primary| cluster.cluster.spawn_node(primary).unwrap());
    let sequence = wait_until("a write is saved", || {
        let output = device.run_command(&["append", "-", "--json"], b"saved");
        serde_json::from_slice::<serde_json::Value>(&output.stdout).ok()?["sequence"].as_u64()
    });
    device.get_stdout(&["read", &sequence.to_string(), "--provider", others[1]], b"");
    cluster.kill_node(others[0]);
    let destination = list_other_providers(&user, &primaries).join(",");
    user.assert_failure(&["import", "archive", "--providers", &destination], b"", 1, "--roll-back");
}

#[test]
fn write_between_the_entries_of_an_unfinished_import_is_not_left_out() {
    let [old_cluster, cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { mut user, phrase, .. } = old_cluster.create_owner();
    (0..3).for_each(|_| _ = user.append_blob(b"archived"));
    user.get_json(&["export", "archive"]);
    user.network_file = Some(cluster.cluster.network_file());
    let request = user.get_stdout(&["import", "archive", "--request"], phrase.as_bytes());
    let company = cluster.create_user();
    company.get_json(&["account", "--key-file", "key"]);
    company.get_stdout(&["account", "--key-file", "key", "create-buckets", "-"], &request);
    let device = cluster.recover_user(&phrase);
    let (archive, key) = (Archive::open(&user.get_path("archive")).unwrap(), derive_key(&phrase));
    let write_during_copy = |progress: CopyProgress| {
        if progress.size == 1 {
            device.append_blob(b"saved");
        }
    };
    block_on(async {
        let client = create_client(&cluster);
        client.import_archive(&archive, &key, ImportOptions::default(), write_during_copy).await.unwrap_err();
    });
    user.assert_failure(&["import", "archive"], phrase.as_bytes(), 1, "has an entry 1 that the archive lacks");
    assert_eq!(device.read_blob(1), b"saved");
}

#[test]
fn repeated_restore_does_not_delete_the_current_bucket() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    put_file(&user, "first", "first");
    user.get_json(&["export", "archive"]);
    let bucket = user.get_json(&["import", "archive"])["bucket"].take();
    put_file(&user, "second", "second");
    let text = String::from_utf8(user.get_stdout(&["import", "archive"], b"")).unwrap();
    user.assert_failure(&["delete-bucket", bucket.as_str().unwrap()], b"", 1, "--current");
    assert!(text.contains("Nothing was changed") && !text.contains("new bucket"), "{text}");
    assert_eq!(get_file(&user, "second"), "second");
}

#[test]
fn only_bucket_is_deleted_only_as_the_current_one() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    let bucket = user.get_json(&["head"])["bucket"].take();
    let arguments = ["delete-bucket", bucket.as_str().unwrap(), "--current"];
    user.assert_failure(&arguments[..2], b"", 1, "--current");
    assert_eq!(user.get_json(&arguments)["is_deleted"], true);
}

#[test]
fn import_without_some_file_metadata_appends_nothing_that_blocks_a_later_archive() {
    let [old_cluster, cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { mut user, phrase, .. } = old_cluster.create_owner();
    fs::create_dir(user.get_path("tree")).unwrap();
    for _ in 0..2 {
        (0..100).for_each(|index| fs::write(user.get_path(&format!("tree/{index}")), generate_bytes(9)).unwrap());
        user.get_json(&["put", "tree"]);
    }
    user.get_json(&["gc", "--keep", "0"]);
    user.get_json(&["export", "damaged"]);
    put_file(&user, "later", "text");
    user.get_json(&["export", "intact"]);
    let original = fs::read(user.get_path("damaged")).unwrap();
    let has_damaged_metadata = |offset: usize| {
        // An archive has two copies of each metadata entry.
        let mut bytes = original.clone();
        let copies = (0..original.len()).filter(|start| original[*start..].starts_with(&original[offset..][..16]));
        copies.for_each(|start| bytes[start..][..16].fill(0));
        fs::write(user.get_path("damaged"), bytes).unwrap();
        let output = user.run_command(&["--archive", "damaged", "history"], b"");
        String::from_utf8_lossy(&output.stderr).contains("may be file metadata")
    };
    assert!((5000..original.len() - 16).step_by(5000).any(has_damaged_metadata));
    user.network_file = Some(cluster.cluster.network_file());
    user.get_json_with_stdin(&["import", "damaged", "--allow-missing"], &phrase);
    user.get_json(&["import", "intact"]);
    assert_eq!(get_file(&user, "later"), "text");
}
