//! What an import takes from the bucket that it replaces, and when it refuses.

use bucketlog_proof::{EntryKind, Policy};

use super::{get_file, invite_guest, put_file};
use crate::harness::{Owner, TestCluster};

#[test]
fn import_copies_later_writes_and_keeps_the_term_the_quota_and_the_manager() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    put_file(&user, "first", "first");
    user.get_json(&["export", "archive"]);
    let (guest, key) = invite_guest(&cluster, &user);
    put_file(&guest, "later", "later");
    let sequence = user.append_blob(b"later");
    let limits = user.get_json(&["fund", "--term", "3000d", "--quota", "200GiB"])["limits"].take();
    let old = user.get_json(&["manager", "set", &key]);

    user.assert_failure(&["import", "archive", "--max-cost", "1"], b"", 1, "see --term");
    assert_eq!(user.get_json(&["import", "archive"])["paid_until_ms"], limits["paid_until_ms"]);
    user.get_json(&["delete-bucket", old["bucket"].as_str().unwrap()]);
    assert_eq!(user.get_json(&["import", "archive"])["bucket_index"], 1);
    let device = cluster.recover_user(&phrase);
    assert_eq!((get_file(&device, "later"), device.read_blob(sequence)), ("later".into(), b"later".into()));
    assert_eq!(device.get_json(&["manager"])["delegation"], old["delegation"]);
    assert_eq!(device.get_json(&["fund"])["limits"]["quota_bytes"], limits["quota_bytes"]);
}

#[test]
fn only_a_rollback_undoes_a_deletion_or_discards_another_history() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    put_file(&user, "note", "text");
    user.get_json(&["export", "first"]);
    user.get_json(&["rm", "note"]);
    let (guest, _) = invite_guest(&cluster, &user);
    user.get_json(&["export", "second"]);
    user.assert_failure(&["import", "first"], b"", 1, "has deleted blobs that the archive holds");
    assert_eq!(user.get_json(&["import", "first", "--roll-back"])["bucket_index"], 1);
    // The archive has no file key for this guest.
    assert_eq!(get_file(&guest, "note"), "text");
    user.assert_failure(&["import", "second"], b"", 1, "that the archive lacks");
}

#[test]
fn import_from_another_network_replaces_no_unrelated_bucket_and_says_that_the_old_one_stays_writable() {
    let [first_cluster, second_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    // Only a profile that keeps its phrase creates a bucket of the same owner on another network.
    let mut user = first_cluster.create_user();
    user.get_json(&["init", "--keep-phrase"]);
    put_file(&user, "first", "first");
    user.get_json(&["export", "archive"]);
    user.network_file = Some(second_cluster.cluster.network_file());
    user.get_json(&["init"]);
    put_file(&user, "second", "second");
    invite_guest(&second_cluster, &user);
    user.assert_failure(&["import", "archive"], b"", 1, "that the archive lacks");
    assert_eq!(get_file(&user, "second"), "second");
    let output = user.run_command(&["import", "archive", "--roll-back"], b"");
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not replaced: its devices still write"), "{output:?}");
    assert_eq!(get_file(&user, "first"), "first");
    assert_eq!(user.get_json(&["grants"])["writers"], serde_json::json!([]));
}

#[test]
fn no_request_or_switch_restores_a_revoked_manager() {
    let cluster = TestCluster::start_minimal();
    let (user, company) = (cluster.create_user(), cluster.create_user());
    let manager = company.get_json(&["account", "--key-file", "key"])["account"].take();
    let create_bucket = |arguments: &[&str]| {
        let request = user.get_stdout(&[arguments, &["--request"]].concat(), b"");
        company.get_stdout(&["account", "--key-file", "key", "create-buckets", "-"], &request);
    };
    create_bucket(&["init", "--manager", manager.as_str().unwrap()]);
    user.get_json(&["init"]);
    user.append_blob(b"note");
    user.get_json(&["export", "archive"]);
    // The revocation follows the second request, and precedes the third.
    for bucket_index in 1..=3 {
        create_bucket(&["import", "archive"]);
        if bucket_index == 2 {
            user.get_json(&["manager", "revoke"]);
        }
        assert_eq!(user.get_json(&["import", "archive"])["bucket_index"], bucket_index);
        assert_eq!(user.get_json(&["manager"])["delegation"].is_null(), bucket_index > 1);
    }
    user.get_json(&["switch", "--bucket-index", "0"]);
    assert!(user.get_json(&["manager"])["delegation"].is_null());
}

#[test]
fn import_selects_providers_that_can_hold_the_quota() {
    let cluster = super::start_large_cluster();
    let Owner { user, mut primaries, .. } = cluster.create_owner();
    user.append_blob(b"note");
    user.get_json(&["fund", "--quota", "200GiB"]);
    user.get_json(&["export", "archive"]);
    for provider in crate::migration::list_other_providers(&user, &primaries) {
        let config = cluster.cluster.get_node(&provider).unwrap().config_file();
        let key = config.with_file_name("operator.key");
        let offer =
            "provider offer --storage-price 0.001 --write-price 0.001 --capacity 150GiB --region test".split(' ');
        let options = ["--config", config.to_str().unwrap(), "--operator-key", key.to_str().unwrap()];
        user.get_json(&Vec::from_iter(offer.chain(options)));
    }
    let mut selected: [String; 3] =
        serde_json::from_value(user.get_json(&["import", "archive"])["providers"].take()).unwrap();
    [&mut selected, &mut primaries].into_iter().for_each(|providers| providers.sort());
    assert_eq!(selected, primaries);
}

#[test]
fn archive_of_a_read_only_key_is_imported_on_another_network() {
    let [first_cluster, second_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let (Owner { mut user, phrase, .. }, guest) = (first_cluster.create_owner(), first_cluster.create_user());
    put_file(&user, "note", "text");
    guest.join_bucket(&user, &["--read-only"]);
    let (path, network_file) = (guest.get_path("archive"), first_cluster.cluster.network_file());
    let import = ["import", path.to_str().unwrap()];
    guest.get_json(&["export", import[1]]);

    let new_device = second_cluster.create_user();
    new_device.assert_failure(&import, phrase.as_bytes(), 3, "--source-network");
    let arguments = [&import[..], &["--source-network", network_file.to_str().unwrap()]].concat();
    new_device.get_stdout(&arguments, phrase.as_bytes());
    assert_eq!(get_file(&new_device, "note"), "text");
    // This profile knows the archive's network.
    user.network_file = Some(second_cluster.cluster.network_file());
    user.get_json_with_stdin(&import, &phrase);
}

#[test]
fn import_refuses_an_archive_of_the_users_own_key_that_is_not_of_the_source_network() {
    let [first_cluster, second_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let (Owner { user, phrase, .. }, new_device) = (first_cluster.create_owner(), second_cluster.create_user());
    put_file(&user, "note", "text");
    let (path, network_files) =
        (user.get_path("archive"), [&first_cluster, &second_cluster].map(|cluster| cluster.cluster.network_file()));
    user.get_json(&["export", "archive"]);
    let [matching, other] = network_files
        .each_ref()
        .map(|file| ["import", path.to_str().unwrap(), "--source-network", file.to_str().unwrap()]);
    new_device.assert_failure(&other, phrase.as_bytes(), 3, "but --source-network is");
    new_device.get_stdout(&matching, phrase.as_bytes());
    assert_eq!(get_file(&new_device, "note"), "text");
}

#[test]
fn bucket_that_was_once_replaced_is_imported_on_another_network() {
    let [first_cluster, second_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { mut user, phrase, .. } = first_cluster.create_owner();
    put_file(&user, "first", "first");
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    user.get_json(&["switch", "--bucket-index", "0"]);
    put_file(&user, "second", "second");
    let size = user.get_json(&["export", "archive"])["size"].as_u64().unwrap();
    user.network_file = Some(second_cluster.cluster.network_file());
    assert_eq!(user.get_json_with_stdin(&["import", "archive"], &phrase)["bucket_index"], 0);
    // Bucket 0 has the same ID on both networks, so a copied successor would refer other devices to a missing bucket.
    let entries = crate::archive_damage::export_entries(&user);
    let policies = entries[..size as usize].iter().filter(|entry| entry.header.kind == EntryKind::Policy);
    for entry in policies {
        assert_eq!(Policy::from_blob(&entry.blob).unwrap().get_successor_index(&entry.header.bucket), None);
    }
    assert_eq!(get_file(&user, "second"), "second");
}

#[test]
fn get_to_stdout_does_not_start_again_after_an_import() {
    use std::io::Read;

    let cluster = crate::harness::TestCluster::start_minimal();
    let crate::harness::Owner { user, phrase, .. } = cluster.create_owner();
    let (device, contents) = (cluster.recover_user(&phrase), crate::harness::generate_bytes(40 << 20));
    user.get_stdout(&["put", "-", "dump"], &contents);
    let mut reader = crate::files::RunningCommand(device.build_command(&["get", "dump", "-"]).spawn().unwrap());
    let (mut stdout, mut output) = (reader.0.stdout.take().unwrap(), vec![0]);
    stdout.read_exact(&mut output).unwrap();
    user.put_text("dump", "second");
    user.get_json(&["gc", "--keep", "0"]);
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    stdout.read_to_end(&mut output).unwrap();
    assert!(contents.starts_with(&output));
    assert_eq!(reader.0.wait().unwrap().success(), output.len() == contents.len());
    assert_eq!(device.get_text("dump"), "second");
}
