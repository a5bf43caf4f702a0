//! Replacing a bucket that has no majority.

use bucketlog::cluster::{ClusterOptions, Signal};
use bucketlog_proof::Policy;
use bucketlog_proof::policy::Successor;

use super::{get_file, invite_guest, put_file, start_large_cluster};
use crate::harness::{Owner, TestCluster, block_on, generate_bytes, wait_until};
use crate::migration::list_other_providers;
use crate::salvage::damage_pattern;

#[test]
fn bucket_that_the_ledger_has_replaced_confirms_no_write_when_it_returns_during_a_ledger_outage() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"first");
    user.get_json(&["export", "outdated"]);
    let sequence = device.append_blob(b"second").to_string();
    user.get_json(&["export", "archive"]);
    user.get_stdout(&["read", &sequence, "--provider", &primaries[2]], b"");
    // Only one primary can restart without the ledger.
    cluster.kill_node(&primaries[0]);
    cluster.cluster.signal_node(&primaries[1], Signal::STOP).unwrap();
    // This ends the paused primary's feed, so its socket cannot receive the fence.
    cluster.kill_node("ledger-0");
    block_on(cluster.cluster.start_node("ledger-0")).unwrap();
    let destination = list_other_providers(&user, &primaries).join(",");
    user.assert_failure(&["import", "outdated", "--providers", &destination], b"", 1, "export --salvage");
    user.get_json(&["import", "archive", "--providers", &destination]);

    cluster.kill_node("ledger-0");
    cluster.cluster.signal_node(&primaries[1], Signal::CONT).unwrap();
    block_on(cluster.cluster.start_node(&primaries[0])).unwrap();
    wait_until("the primaries serve", || {
        let arguments = ["read", &sequence, "--provider", &primaries[0], "--timeout", "2s"];
        let is_served = |arguments: &[&str]| device.run_command(arguments, b"").status.success();
        (is_served(&arguments) && is_served(&["head", "--timeout", "2s"])).then_some(())
    });
    let output = device.run_command(&["append", "-", "--timeout", "5s"], b"later");
    assert!(!output.status.success(), "{output:?}");
    cluster.start_all();
    wait_until("the append succeeds", || {
        let output = device.run_command(&["append", "-", "--json", "--timeout", "5s"], b"later");
        let result: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        assert_eq!(user.read_blob(result["sequence"].as_u64()?), b"later");
        Some(())
    });
}

#[test]
fn switch_from_an_unavailable_bucket_grants_nothing_and_replaces_it() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let (guest, key) = invite_guest(&cluster, &user);
    user.get_json(&["export", "archive"]);
    let destination = list_other_providers(&user, &primaries);
    user.get_json(&["import", "archive", "--providers", &destination.join(",")]);
    user.get_json(&["revoke", &key]);
    destination[..2].iter().for_each(|primary| cluster.kill_node(primary));
    user.get_json(&["switch", "--bucket-index", "0"]);
    cluster.start_all();
    put_file(&user, "secret", "text");
    guest.assert_failure(&["get", "secret", "-"], b"", 1, "not authorized");
    assert_eq!(get_file(&cluster.recover_user(&phrase), "secret"), "text");
}

#[test]
fn intact_archive_fills_the_gaps_of_a_salvaged_one_and_keeps_later_writes() {
    let cluster = crate::harness::TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = [(); 3].map(|()| generate_bytes(20_000));
    let sequences = blobs.each_ref().map(|blob| user.append_blob(blob));
    user.get_json(&["audit", "--full"]);
    user.get_json(&["export", "intact"]);
    let ciphertext = std::fs::read(user.get_path("intact")).unwrap();
    block_on(cluster.cluster.stop_all()).unwrap();
    primaries.iter().for_each(|provider| damage_pattern(&cluster, provider, &ciphertext[30_000..30_032]));
    cluster.start_all();
    user.get_json(&["head"]);
    assert_eq!(user.get_json(&["export", "salvaged", "--salvage", "--allow-missing"])["lost_count"], 1);
    user.get_json(&["import", "salvaged"]);
    let later_sequence = user.append_blob(b"later");
    user.get_json(&["import", "intact"]);
    assert!(user.read_blob(sequences[1]) == blobs[1]);
    assert_eq!(user.read_blob(later_sequence), b"later");
    user.assert_failure(&["import", "salvaged"], b"", 1, "that the archive lacks");
}

#[test]
fn receipts_of_a_replaced_bucket_stay_listed() {
    let cluster = start_large_cluster();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let list_receipts = || user.get_json(&["receipts", "--timeout", "1s"])["receipts"].take();
    // The third primary issues a receipt only until it notices that its peers are silent.
    let receipts = wait_until("an unsaved write has a receipt", || {
        primaries.iter().for_each(|name| cluster.cluster.signal_node(name, Signal::CONT).unwrap());
        user.append_blob(&generate_bytes(10));
        user.get_json(&["export", "archive"]);
        let running_index = rand::random_range(0..3);
        (0..3).filter(|index| *index != running_index).for_each(|index| cluster.pause_node(&primaries[index]));
        user.run_command(&["append", "-", "--timeout", "2s"], &generate_bytes(10));
        Some(list_receipts()).filter(|receipts| !receipts[0].is_null())
    });
    let destination = list_other_providers(&user, &primaries).join(",");
    user.get_json(&["import", "archive", "--roll-back", "--providers", &destination]);
    assert_eq!(list_receipts(), receipts);
}

#[test]
fn export_after_a_delay_archives_the_successor() {
    let cluster = crate::harness::TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"first");
    let device = cluster.recover_user(&phrase);
    user.get_json(&["export", "archive"]);
    let bucket = user.get_json(&["import", "archive"])["bucket"].take();
    let names = || primaries.iter().map(String::as_str).chain(["ledger-0"]);
    names().for_each(|name| cluster.pause_node(name));
    std::thread::scope(|scope| {
        let export = scope.spawn(|| device.get_json(&["export", "archive", "--timeout", "60s"]));
        std::thread::sleep(std::time::Duration::from_secs(4));
        names().for_each(|name| cluster.cluster.signal_node(name, Signal::CONT).unwrap());
        assert_eq!(export.join().unwrap()["bucket"], bucket);
    });
}

#[test]
fn fence_during_a_ledger_outage_is_reported_as_unavailable() {
    let cluster = crate::harness::TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (guest, _) = invite_guest(&cluster, &user);
    guest.append_blob(b"first");
    block_on(async {
        let client = crate::migration_sdk::create_client(&cluster);
        let bucket = client.open_owned_bucket(&super::derive_key(&phrase), 0).await.unwrap();
        let successor = Some(Successor { replaced_bucket: bucket.id(), bucket_index: 0 }.into());
        bucket.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
    });
    cluster.kill_node("ledger-0");
    for device in [&guest, &user] {
        device.assert_failure(&["append", "-", "--timeout", "5s"], b"later", 4, "retry later");
    }
}

#[test]
fn import_of_a_bucket_whose_creation_the_ledger_lost_does_not_reuse_its_id() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 3, ..Default::default() });
    let (node, names) = (cluster.cluster.get_node("ledger-0").unwrap(), ["ledger-0", "ledger-1", "ledger-2"]);
    cluster.create_owner();
    cluster.kill_node("ledger-0");
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"saved");
    let bucket = user.get_json(&["export", "archive"])["bucket"].take();
    user.append_blob(b"later");
    for name in &names[1..] {
        cluster.kill_node(name);
        std::fs::remove_dir_all(cluster.cluster.get_node(name).unwrap().data_directory()).unwrap();
    }
    names.iter().for_each(|name| cluster.cluster.spawn_node(name).unwrap());
    let arguments = ["ledger", "resume", "--accept-data-loss", "--config", &node.config_file().display().to_string()];
    wait_until("the ledger resumes", || user.run_command(&arguments, b"").status.success().then_some(()));
    cluster.start_all();

    let providers = list_other_providers(&user, &primaries).join(",");
    let import = ["import", "archive", "--providers", &providers, "--use-phrase"];
    user.assert_failure(&import[..4], b"", 1, "the ledger has lost this device's enrollment");
    user.get_stdout(&import, phrase.as_bytes());
    assert_eq!(user.read_blob(1), b"later");
    let device = cluster.recover_user(&phrase);
    assert_ne!(device.get_json(&["status"])["bucket"], bucket);
    assert_eq!([0, 1].map(|sequence| device.read_blob(sequence)), [b"saved", b"later"]);
}

#[test]
fn failed_rollback_keeps_access_although_the_target_of_an_earlier_failure_is_unreachable() {
    let cluster = start_large_cluster();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let (_, key) = invite_guest(&cluster, &user);
    user.get_json(&["manager", "set", &key]);
    user.get_json(&["export", "archive"]);
    let others = list_other_providers(&user, &primaries);
    let fail_import = |providers: [&str; 3], options: &[&str]| {
        let arguments =
            ["import", "archive", "--term", "900d", "--max-cost", "10", "--providers", &providers.join(",")];
        user.assert_failure(&[&arguments, options].concat(), b"", 1, "above the maximum");
    };
    let stopped = [&primaries[0], &primaries[1], &others[0]].map(String::as_str);
    fail_import(stopped, &[]);
    stopped.iter().for_each(|provider| block_on(cluster.cluster.stop_node(provider)).unwrap());
    let running = [&primaries[2], &others[1], &others[2]].map(String::as_str);
    fail_import(running, &["--roll-back"]);
    cluster.start_all();
    assert!(!user.get_json(&["manager"])["delegation"].is_null());
    user.get_json(&["import", "archive", "--providers", &running.join(",")]);
    assert_eq!(user.get_json(&["grants"])["writers"], serde_json::json!([key]));
}

#[test]
fn read_follows_the_successor_in_the_log_while_the_ledger_is_paused() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    cluster.pause_node("ledger-0");
    // Bucket 0 still serves the entry, but only the ledger has the record of bucket 1.
    device.assert_failure(&["read", "0", "--timeout", "10s"], b"", 4, "now uses bucket 1");
}
