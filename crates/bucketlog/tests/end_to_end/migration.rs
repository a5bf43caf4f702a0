//! `migrate` and `continuity`, and devices that still use the old primaries.

use std::fs;

use bucketlog::cluster::ClusterOptions;
use serde_json::{Value, json};

use crate::harness::{Owner, TestCluster, User, wait_until};

/// Returns the IDs of the providers that are not in `primaries`.
pub fn list_other_providers(user: &User, primaries: &[String; 3]) -> Vec<String> {
    let providers = user.get_json(&["providers"]);
    let ids = providers["providers"].as_array().unwrap().iter().map(|provider| provider["id"].as_str().unwrap());
    ids.map(String::from).filter(|id| !primaries.contains(id)).collect()
}

pub fn has_stored_lookup(cluster: &TestCluster, provider: &str) -> bool {
    let directory = cluster.cluster.get_node(provider).unwrap().data_directory().join("lookups");
    let subdirectories = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut files = subdirectories.flat_map(|entry| fs::read_dir(entry.path()).into_iter().flatten().flatten());
    files.any(|file| file.path().extension().is_none())
}

#[test]
fn history_proofs_and_receipts_survive_a_migration_and_a_move_back() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let others = list_other_providers(&user, &primaries);
    user.assert_failure(&["continuity"], b"", 1, "has never migrated");
    user.get_stdout(&["append", "-", "--receipt", "receipt.json"], b"first");
    fs::write(user.get_path("proof.json"), user.get_stdout(&["prove", "0"], b"")).unwrap();
    let before = user.get_json(&["head"]);

    let moved = user.get_json(&["migrate", "--to", &others.join(","), "--proof", "moved.json"]);
    assert_eq!(
        (&moved["size"], &moved["root"], &moved["providers"]),
        (&before["size"], &before["root"], &json!(others))
    );
    assert_eq!(user.get_json(&["migrate", "--to", &others.join(",")])["epoch"], moved["epoch"]);
    assert_eq!(user.append_blob(b"second"), 1);
    let overlapping = [&*primaries[0], &primaries[1], &others[0]].join(",");
    let returned = user.get_json(&["migrate", "--to", &overlapping]);
    assert_eq!((&returned["previous_epoch"], &returned["size"]), (&moved["epoch"], &2.into()));
    assert_eq!(user.append_blob(b"third"), 2);
    assert_eq!(user.get_stdout(&["read", "1", "--provider", &primaries[0]], b""), b"second");
    user.assert_failure(&["read", "1", "--provider", &others[1]], b"", 1, "is not a primary");
    fs::write(user.get_path("later.json"), user.get_stdout(&["prove", "0"], b"")).unwrap();
    let continuity = user.get_stdout(&["continuity", &moved["epoch"].to_string()], b"");
    user.get_json(&["export", "archive"]);

    cluster.kill_all();
    for file in
        ["receipt.json", "proof.json", "moved.json", "later.json", "archive", returned["proof"].as_str().unwrap()]
    {
        assert_eq!(user.get_json(&["verify", file])["valid"], true);
    }
    user.get_stdout(&["verify", "-"], &continuity);
    let mut forged: Value = serde_json::from_slice(&continuity).unwrap();
    let later: Value = serde_json::from_slice(&fs::read(returned["proof"].as_str().unwrap()).unwrap()).unwrap();
    forged["first"] = later["first"].clone();
    user.assert_failure(&["verify", "-"], forged.to_string().as_bytes(), 3, "size of the first checkpoint mismatch");
}

#[test]
fn devices_with_the_old_set_follow_whether_it_is_up_paused_or_gone() {
    let cluster = TestCluster::start();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let others = list_other_providers(&user, &primaries);
    user.append_blob(b"before");
    let devices = [(); 10].map(|()| cluster.recover_user(&phrase));
    devices.iter().for_each(|device| _ = device.read_blob(0));
    // The owner goes offline at once, and the providers finish by themselves.
    let epoch = user.get_json(&["migrate", "--to", &others.join(","), "--no-wait"])["epoch"].clone();
    wait_until("the epoch is active", || (devices[9].get_json(&["head"])["epoch"] == epoch).then_some(()));
    let mut size = devices[9].append_blob(b"after") + 1;

    let faults: [fn(&TestCluster, &str); 3] = [|_, _| (), TestCluster::pause_node, TestCluster::kill_node];
    for (apply_fault, [writer, reader, observer]) in faults.into_iter().zip(devices.as_chunks().0) {
        primaries.iter().for_each(|provider| apply_fault(&cluster, provider));
        assert_eq!(writer.append_blob(b"stale writer"), size);
        assert_eq!(reader.read_blob(size), b"stale writer");
        size += 1;
        let head = observer.get_json(&["head"]);
        assert_eq!((&head["size"], &head["providers"]), (&size.into(), &json!(others)));
    }
}

#[test]
fn migration_to_dead_providers_can_be_cancelled_while_writes_continue() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let others = list_other_providers(&user, &primaries);
    user.append_blob(b"before");
    others.iter().for_each(|provider| cluster.pause_node(provider));
    user.get_json(&["migrate", "--to", &others.join(","), "--no-wait"]);
    user.assert_failure(&["migrate", "--to", &others.join(","), "--timeout", "3s"], b"", 4, "made no progress");
    assert_eq!(user.append_blob(b"during"), 1);
    assert_eq!(user.get_json(&["migrate", "--cancel"])["cancelled_epoch"], 1);
    assert_eq!(user.get_json(&["migrate", "--cancel"])["cancelled_epoch"], Value::Null);
    assert_eq!((user.append_blob(b"after"), &user.get_json(&["head"])["providers"]), (2, &json!(primaries)));
}

#[test]
fn entry_of_an_unknown_earlier_epoch_is_proven_without_the_ledger() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"first");
    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"second");
    cluster.kill_node("ledger-0");
    device.get_stdout(&["verify", "-"], &device.get_stdout(&["--timeout", "30s", "prove", "0"], b""));
}

#[test]
fn stored_lookups_follow_a_change_of_address() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, primaries, .. } = cluster.create_owner();
    let destinations = list_other_providers(&user, &primaries);
    user.get_json(&["migrate", "--to", &destinations.join(",")]);
    let directory = cluster.cluster.get_node(&primaries[0]).unwrap().data_directory().join("lookups");
    let wait_for_address = |address: &str| {
        let has_address = |path| fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(address));
        wait_until("the stored lookup has the address", || {
            crate::harness::list_files(&directory).into_iter().any(has_address).then_some(())
        });
    };
    let config_file = cluster.cluster.get_node(&destinations[0]).unwrap().config_file();
    let text = fs::read_to_string(&config_file).unwrap();
    let old_address = text.parse::<toml::Table>().unwrap()["listen_address"].as_str().unwrap().to_owned();
    wait_for_address(&old_address);
    let new_address = format!("127.255.255.254:{}", old_address.rsplit_once(':').unwrap().1);
    cluster.kill_node(&destinations[0]);
    fs::write(config_file, text.replace(&old_address, &new_address)).unwrap();
    cluster.cluster.spawn_node(&destinations[0]).unwrap();
    wait_for_address(&new_address);
}

#[test]
fn device_that_missed_a_migration_follows_it_without_the_ledger() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"first");
    let devices = [(); 2].map(|()| cluster.recover_user(&phrase));
    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    let get_directory = |name: &String| cluster.cluster.get_node(name).unwrap().data_directory().join("lookups");
    let has_lookup = |name: &String| has_stored_lookup(&cluster, name);
    for (device, is_lookup_lost) in devices.iter().zip([false, true]) {
        if is_lookup_lost {
            // The data directories of earlier releases have no lookups.
            cluster.kill_all();
            primaries.iter().for_each(|name| fs::remove_dir_all(get_directory(name)).unwrap());
            cluster.start_all();
        }
        wait_until("the former primaries store the lookup", || primaries.iter().all(has_lookup).then_some(()));
        cluster.kill_node("ledger-0");
        assert_eq!(device.get_stdout(&["--timeout", "60s", "read", "0"], b""), b"first");
        device.get_stdout(&["--timeout", "60s", "append", "-"], b"later");
    }
}
