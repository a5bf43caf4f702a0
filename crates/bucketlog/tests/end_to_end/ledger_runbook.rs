//! The runbook's steps for a ledger that has stopped.

use std::net::SocketAddr;

use bucketlog::cluster::{ClusterOptions, Health, Node};
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Owner, TestCluster, block_on, wait_until};
use crate::migration::{has_stored_lookup, list_other_providers};

fn start_cluster() -> (TestCluster, Owner) {
    let cluster = TestCluster::start_with(ClusterOptions { provider_count: 3, ..ClusterOptions::default() });
    let owner = cluster.create_owner();
    owner.user.append_blob(b"before");
    (cluster, owner)
}

/// Kills the nodes, empties the data directories of the first `empty_count`, and starts them again.
fn restart_nodes(cluster: &TestCluster, names: &[&str], empty_count: usize) {
    names.iter().for_each(|name| cluster.kill_node(name));
    for name in &names[..empty_count] {
        std::fs::remove_dir_all(cluster.cluster.get_node(name).unwrap().data_directory()).unwrap();
    }
    for name in names {
        cluster.cluster.spawn_node(name).unwrap();
        let node = cluster.cluster.get_node(name).unwrap();
        wait_until("the node answers", || (block_on(node.check_health()) != Health::Unreachable).then_some(()));
    }
}

/// A new device finds the old bucket, and a new bucket can be created.
fn check_ledger(cluster: &TestCluster, owner: &Owner) {
    assert_eq!(cluster.recover_user(&owner.phrase).read_blob(0), b"before");
    cluster.create_owner().user.append_blob(b"after");
}

fn get_config_file(cluster: &TestCluster) -> String {
    cluster.cluster.get_node("ledger-0").unwrap().config_file().display().to_string()
}

#[test]
fn one_command_resumes_a_ledger_that_lost_a_node_and_restarted_two() {
    let (cluster, owner) = start_cluster();
    cluster.kill_node("ledger-4");
    restart_nodes(&cluster, &["ledger-2", "ledger-3"], 0);
    let result = owner.user.get_json(&["ledger", "resume", "--config", &get_config_file(&cluster)]);
    assert_eq!(result["absent_indexes"], json!([4]));
    check_ledger(&cluster, &owner);
}

#[test]
fn an_empty_replacement_of_the_lost_node_resumes_the_ledger_without_a_command() {
    let (cluster, owner) = start_cluster();
    restart_nodes(&cluster, &["ledger-4", "ledger-2", "ledger-3"], 1);
    check_ledger(&cluster, &owner);
}

#[test]
fn a_ledger_that_lost_three_disks_resumes_only_once_the_loss_is_accepted() {
    let (cluster, owner) = start_cluster();
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2"], 3);
    let config_file = get_config_file(&cluster);
    owner.user.assert_failure(&["ledger", "resume", "--config", &config_file], b"", 1, "--accept-data-loss");
    owner.user.get_stdout(&["ledger", "resume", "--config", &config_file, "--accept-data-loss"], b"");
    check_ledger(&cluster, &owner);
}

#[test]
fn ledger_without_its_volumes_starts_no_second_history() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    cluster.kill_all();
    let (directory, unmounted) =
        (cluster.cluster.get_node("ledger-0").unwrap().data_directory(), user.get_path("volume"));
    std::fs::rename(&directory, &unmounted).unwrap();
    cluster.cluster.spawn_node("ledger-0").unwrap();
    wait_until("the node reports the loss", || {
        let log = std::fs::read_to_string(directory.with_file_name("node.log")).unwrap();
        assert!(!directory.join("raft/log/voter").exists(), "the node votes with an empty log");
        log.contains("a majority of the nodes lost their data").then_some(())
    });
    cluster.kill_all();
    std::fs::remove_dir_all(&directory).and_then(|()| std::fs::rename(unmounted, directory)).unwrap();
    cluster.start_all();
    user.get_json(&["status"]);
}

#[test]
fn two_nodes_move_to_new_addresses_without_a_restart_of_the_others() {
    let (cluster, owner) = start_cluster();
    let (names, network_file) = (["ledger-0", "ledger-1"], owner.user.network_file.clone().unwrap());
    for name in names {
        cluster.kill_node(name);
        let node = cluster.cluster.get_node(name).unwrap();
        std::fs::remove_dir_all(node.data_directory()).unwrap();
        let config: toml::Table = std::fs::read_to_string(node.config_file()).unwrap().parse().unwrap();
        let old_address: SocketAddr = config["listen_address"].as_str().unwrap().parse().unwrap();
        // The port is this cluster's, so no other test has it on any loopback address.
        let new_address = SocketAddr::from(([127, 255, 255, 254], old_address.port()));
        for path in [node.config_file(), network_file.clone()] {
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(path, text.replace(&format!("\"{old_address}\""), &format!("\"{new_address}\""))).unwrap();
        }
    }
    for name in names {
        cluster.cluster.spawn_node(name).unwrap();
        let node = cluster.cluster.get_node(name).unwrap();
        wait_until("the node has caught up", || (block_on(node.check_health()) == Health::Ready).then_some(()));
    }
    check_ledger(&cluster, &owner);
}

#[test]
fn a_provider_whose_registration_was_lost_serves_after_the_loss_is_accepted() {
    let (cluster, owner) = start_cluster();
    cluster.kill_node("ledger-3");
    cluster.kill_node("ledger-4");
    let [replaced, stopped, _] = owner.primaries.each_ref().map(String::as_str);
    cluster.waive_disk_consent(replaced);
    restart_nodes(&cluster, &[replaced], 1);
    let node = cluster.cluster.get_node(replaced).unwrap();
    wait_until("the provider has registered", || (block_on(node.check_health()) == Health::Ready).then_some(()));
    owner.user.append_blob(b"lost incarnation");
    let get_incarnations = || {
        let listing = owner.user.get_json(&["providers"]);
        let providers = listing["providers"].as_array().unwrap().iter();
        providers.map(|item| item["incarnation"].as_u64().unwrap()).max()
    };
    assert_eq!(get_incarnations(), Some(2));
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"], 3);
    owner.user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    wait_until("the provider has registered again", || (get_incarnations() == Some(2)).then_some(()));
    owner.user.append_blob(b"three primaries");
    // A recovery needs both peers.
    let is_recovered =
        || cluster.fetch_page(replaced, "/metrics").contains("bucketlog_lagging_buckets 0").then_some(());
    wait_until("the provider has recovered", is_recovered);
    cluster.kill_node(stopped);
    owner.user.append_blob(b"two primaries");
}

#[test]
fn providers_whose_first_registrations_were_lost_keep_a_bucket_that_moved_to_them() {
    let cluster = TestCluster::create_stopped(ClusterOptions::default());
    let (destinations, first_nodes): (Vec<_>, Vec<_>) =
        cluster.cluster.nodes().iter().partition(|node| node.name.as_str() >= "provider-3");
    let start_nodes = |nodes: &[&Node]| {
        nodes.iter().for_each(|node| cluster.cluster.spawn_node(&node.name).unwrap());
        for node in nodes {
            wait_until("the node is ready", || (block_on(node.check_health()) == Health::Ready).then_some(()));
        }
    };
    start_nodes(&first_nodes);
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"before");
    // Each of the two logs that remain is then complete.
    restart_nodes(&cluster, &["ledger-3", "ledger-4"], 0);
    start_nodes(&first_nodes);
    cluster.kill_node("ledger-3");
    cluster.kill_node("ledger-4");
    start_nodes(&destinations);
    let ids: Vec<_> = destinations.iter().map(|node| node.id.to_string()).collect();
    // The command repeats a migration whose seal has timed out, which skips an epoch.
    let epoch = user.get_json(&["migrate", "--to", &ids.join(",")])["epoch"].to_string();
    wait_until("a provider has stored the proof", || has_stored_lookup(&cluster, &ids[0]).then_some(()));
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"], 3);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    let has_epoch = || user.run_command(&["continuity", &epoch], b"").status.success().then_some(());
    wait_until("the ledger has the migration's epoch", has_epoch);
    let device = cluster.recover_user(&phrase);
    assert_eq!(device.append_blob(b"after"), 1);
    assert_eq!(device.read_blob(0), b"before");
}

#[test]
fn providers_restore_a_migration_that_an_accepted_loss_gave_up() {
    let cluster = TestCluster::start();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"before");
    let others = list_other_providers(&user, &primaries);
    cluster.kill_node("ledger-3");
    cluster.kill_node("ledger-4");
    let epoch = user.get_json(&["migrate", "--to", &others.join(",")])["epoch"].to_string();
    wait_until("a provider has stored the proof", || has_stored_lookup(&cluster, &others[0]).then_some(()));
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"], 3);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    let has_epoch = || user.run_command(&["continuity", &epoch], b"").status.success().then_some(());
    wait_until("the ledger has the migration's epoch", has_epoch);
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"after");
    device.get_json(&["migrate", "--to", &primaries.join(",")]);
    assert_eq!(device.read_blob(0), b"before");
}

fn wait_for_revocation_proof(cluster: &TestCluster, provider: &str) {
    let directory = cluster.cluster.get_node(provider).unwrap().data_directory().join("revocations");
    let has_proof = || std::fs::read_dir(&directory).ok()?.flatten().find(|file| file.file_name().len() == 64);
    wait_until("a provider has stored the proof", has_proof);
}

#[test]
fn later_primaries_without_lookups_restore_a_revocation() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 3, ..ClusterOptions::default() });
    let Owner { user, primaries, .. } = cluster.create_owner();
    let phone = crate::devices::pair_device(&cluster, &user, "phone");
    let others = list_other_providers(&user, &primaries);
    // Its log is complete once it has caught up.
    restart_nodes(&cluster, &["ledger-2"], 0);
    cluster.start_all();
    cluster.kill_node("ledger-2");
    user.get_json(&["devices", "revoke", "phone"]);
    user.get_json(&["migrate", "--to", &others.join(",")]);
    primaries.iter().for_each(|name| cluster.kill_node(name));
    for name in &others {
        wait_for_revocation_proof(&cluster, name);
        cluster.kill_node(name);
        std::fs::remove_dir_all(cluster.cluster.get_node(name).unwrap().data_directory().join("lookups")).ok();
        block_on(cluster.cluster.start_node(name)).unwrap();
    }
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2"], 2);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    let is_revoked = || (user.get_json(&["devices"])["devices"].as_array().unwrap().len() == 1).then_some(());
    wait_until("the ledger has the revocation", is_revoked);
    phone.assert_failure(&["account", "transfer", &cluster.create_user().get_key(), "1"], b"", 1, "revoked");
}

#[test]
fn devices_wait_for_the_late_restoration_of_a_revocation() {
    let options = ClusterOptions { ledger_node_count: 3, provider_count: 3, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with(options);
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let devices = ["phone", "tablet"].map(|name| crate::devices::pair_device(&cluster, &user, name));
    // Its log is complete once it has caught up.
    restart_nodes(&cluster, &["ledger-2"], 0);
    cluster.start_all();
    cluster.kill_node("ledger-2");
    user.get_json(&["devices", "revoke", "phone"]);
    primaries.iter().for_each(|name| wait_for_revocation_proof(&cluster, name));
    // The primaries keep saving entries, but cannot read their proofs.
    let paths = primaries.map(|name| cluster.cluster.get_node(&name).unwrap().data_directory().join("revocations"));
    for path in &paths {
        std::fs::rename(path, path.with_extension("saved")).and_then(|()| std::fs::write(path, b"")).unwrap();
    }
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2"], 2);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    let transfer = ["account", "transfer", &cluster.create_user().get_key(), "1"];
    devices[0].assert_failure(&[&transfer[..], &["--timeout", "5s"]].concat(), b"", 4, "ledger");
    let revocation = ["devices", "revoke", "tablet", "--use-phrase"];
    user.assert_failure(&revocation, phrase.as_bytes(), 4, "waits for the primaries");

    for path in &paths {
        std::fs::remove_file(path).and_then(|()| std::fs::rename(path.with_extension("saved"), path)).unwrap();
    }
    let revoke_tablet = || user.run_command(&revocation, phrase.as_bytes()).status.success().then_some(());
    wait_until("the revocation is finished", revoke_tablet);
    user.put_text("later", "text");
    let keys = user.load_keys(&cluster);
    let policy = block_on(async {
        let bucket = keys.derive_owner_access().bucket();
        crate::audits::create_client(&cluster).open_bucket(bucket, keys.signing_key()).await?.get_policy().await
    });
    // The restored group key is the tablet's, and the one that has replaced it is the phone's.
    assert_eq!(Vec::from_iter(policy.unwrap().list_recipients()), [keys.device_key(), keys.owner_key()]);
    devices.iter().for_each(|device| device.assert_failure(&transfer, b"", 1, "revoked"));
    user.get_json(&transfer);
}

#[test]
fn device_whose_enrollment_is_lost_can_be_revoked() {
    let options = ClusterOptions { ledger_node_count: 3, provider_count: 3, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with(options);
    let user = cluster.create_owner().user;
    // Its log is complete once it has caught up.
    restart_nodes(&cluster, &["ledger-2"], 0);
    cluster.start_all();
    cluster.kill_node("ledger-2");
    let phone = crate::devices::pair_device(&cluster, &user, "phone");
    phone.put_text("earlier", "earlier");
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2"], 2);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    let has_notice =
        || String::from_utf8_lossy(&user.run_command(&["devices"], b"").stderr).contains("revoke unlisted");
    assert!(has_notice());
    user.assert_failure(&["devices", "revoke", "phone"], b"", 1, "revoke unlisted");
    user.get_json(&["devices", "revoke", "unlisted"]);
    assert!(!has_notice());

    user.put_text("later", "later");
    assert_eq!(user.get_text("earlier"), "earlier");
    let (keys, phone_keys) = (user.load_keys(&cluster), phone.load_keys(&cluster));
    let policy = block_on(async {
        let bucket = keys.derive_owner_access().bucket();
        crate::audits::create_client(&cluster).open_bucket(bucket, keys.signing_key()).await?.get_policy().await
    });
    let recipients = Vec::from_iter(policy.unwrap().list_recipients());
    let known_keys = [phone_keys.device_key(), phone_keys.to_member_keys(None).signing_key().public_key()];
    assert!(recipients.len() == 2 && known_keys.iter().all(|key| !recipients.contains(key)), "{recipients:?}");
    phone.assert_failure(&["append", "-"], b"blob", 1, "lost this device's enrollment");
}

#[test]
fn providers_restore_a_revocation_that_an_accepted_loss_gave_up() {
    let (cluster, Owner { user, phrase, primaries }) = start_cluster();
    let (phone, friend) = (crate::devices::pair_device(&cluster, &user, "phone"), cluster.create_owner().user);
    friend.put_text("Trip/a.md", "first");
    friend.share_folder("Trip", &user, "Trip", &[]);
    // Each of the two logs that remain is then complete.
    restart_nodes(&cluster, &["ledger-3", "ledger-4"], 0);
    for name in ["ledger-3", "ledger-4"] {
        let node = cluster.cluster.get_node(name).unwrap();
        wait_until("the node is ready", || (block_on(node.check_health()) == Health::Ready).then_some(()));
    }
    ["ledger-3", "ledger-4"].into_iter().for_each(|name| cluster.kill_node(name));
    user.get_json(&["devices", "revoke", "phone"]);
    wait_for_revocation_proof(&cluster, &primaries[0]);
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"], 3);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    let is_revoked = || (user.get_json(&["devices"])["devices"].as_array().unwrap().len() == 1).then_some(());
    wait_until("the ledger has the revocation", is_revoked);

    // The shared folder's delegate is the group key of the lost revocation.
    user.put_text("Trip/a.md", "second");
    for device in [crate::devices::pair_device(&cluster, &user, "tablet"), cluster.recover_user(&phrase)] {
        assert_eq!((device.read_blob(0), device.get_text("Trip/a.md")), (b"before".into(), "second".into()));
    }
    phone.assert_failure(&["fund", "--term", "300d"], b"", 1, "this device is revoked");
    phone.assert_failure(&["append", "-"], b"blob", 1, "this device is revoked");
}

#[test]
fn providers_use_a_peer_if_their_only_ledger_node_cannot_connect_to_the_leader() {
    let cluster = TestCluster::start_with(ClusterOptions { provider_count: 4, ..ClusterOptions::default() });
    let Owner { user, primaries: [first, second, stopped], .. } = cluster.create_owner();
    let (mut genesis, proxies) = (cluster.cluster.genesis().clone(), tokio::runtime::Runtime::new().unwrap());
    for node in &mut genesis.ledger_nodes[1..] {
        let listener = proxies.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let target = std::mem::replace(&mut node.address, listener.local_addr().unwrap().to_string());
        proxies.spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let server = TcpStream::connect(target.clone());
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server.await?).await });
            }
        });
    }
    std::fs::write(cluster.cluster.directory().join("proxies.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
    for name in ["ledger-0", &first, &second] {
        let config_file = cluster.cluster.get_node(name).unwrap().config_file();
        let config = std::fs::read_to_string(&config_file).unwrap();
        std::fs::write(config_file, config.replace("network.json", "proxies.json")).unwrap();
        cluster.kill_node(name);
        cluster.start_all();
    }
    cluster.kill_node(&stopped);
    user.append_blob(b"before");
    drop(proxies);
    let append = || user.run_command(&["--timeout", "5s", "append", "-"], b"after").status.success().then_some(());
    wait_until("an append is saved", append);
}

#[test]
fn providers_restore_a_deletion_that_an_accepted_loss_gave_up() {
    check_restored_deletion(false);
}

#[test]
fn provider_repeats_a_lost_deletion_that_the_ledger_has_ignored() {
    check_restored_deletion(true);
}

/// With `is_ignored_at_first`, the first submissions lack the activation that makes their senders primaries.
fn check_restored_deletion(is_ignored_at_first: bool) {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    user.append_blob(b"before");
    let (bucket, others) = (user.get_json(&["status"])["bucket"].take(), list_other_providers(&user, &primaries));
    let bucket = bucket.as_str().unwrap();
    cluster.kill_node("ledger-3");
    cluster.kill_node("ledger-4");
    user.get_json(&["migrate", "--to", &others.join(",")]);
    user.get_json(&["delete-bucket", bucket, "--current"]);
    let get_directory = |name: &String| cluster.cluster.get_node(name).unwrap().data_directory();
    let mut files = Vec::new();
    for path in others.iter().map(|name| get_directory(name).join("lookups/closed").join(bucket)) {
        let bytes = wait_until("the provider has stored the proofs", || std::fs::read(&path).ok());
        if is_ignored_at_first {
            let proofs: Vec<bucketlog_proof::RecordProof> = bucketlog_proof::decode(&bytes).unwrap();
            std::fs::write(&path, bucketlog_proof::encode(&proofs[1..].to_vec())).unwrap();
            files.push((path, bytes));
        }
    }
    // The former primaries could also restore the activation.
    for name in primaries.iter().filter(|_| is_ignored_at_first) {
        cluster.kill_node(name);
        std::fs::remove_dir_all(get_directory(name)).unwrap();
    }
    restart_nodes(&cluster, &["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"], 3);
    user.get_stdout(&["ledger", "resume", "--config", &get_config_file(&cluster), "--accept-data-loss"], b"");
    if let Some((path, bytes)) = files.first() {
        let read_log = || std::fs::read_to_string(get_directory(&others[0]).with_file_name("node.log")).unwrap();
        wait_until("the provider has submitted", || read_log().contains("restoring a deletion").then_some(()));
        std::fs::write(path.with_extension("new"), bytes).unwrap();
        std::fs::rename(path.with_extension("new"), path).unwrap();
    }
    let get_agreement = async || crate::audits::create_client(&cluster).get_agreement(bucket.parse().unwrap()).await;
    wait_until("the bucket is closed", || crate::harness::block_on(get_agreement()).ok()?.is_closed.then_some(()));
}
