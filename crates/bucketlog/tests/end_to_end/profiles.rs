//! A profile keeps its only copy of a phrase, and has one user on all networks.

use std::fs;
use std::io::{BufRead, BufReader};
use std::sync::Arc;

use bucketlog_api::Network;
use bucketlog_client::MemoryStore;
use bucketlog_vault::RecoveryPhrase;

use crate::harness::{Owner, TestCluster, block_on, wait_until};

const PHRASE_PATH: &str = ".local/share/bucketlog/profile/recovery-phrase";

#[test]
fn init_keeps_a_phrase_that_it_cannot_print() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_user();
    // Unlike a dropped pipe, this stays closed while another test's child holds a copy of the descriptor.
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Both).unwrap();
    let output = user.build_command(&["init"]).stdout(std::os::fd::OwnedFd::from(writer)).output().unwrap();
    crate::harness::assert_failure(&output, 1, "its recovery phrase stays in");
    user.assert_failure(&["init"], b"", 1, "its phrase is in");
    user.put_text("note", "text");
    assert_eq!(cluster.recover_user(&fs::read_to_string(user.get_path(PHRASE_PATH)).unwrap()).get_text("note"), "text");
}

#[test]
fn dash_is_rejected_where_it_is_no_standard_stream() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.put_text("note", "text");
    for arguments in [&["--use-phrase", "put", "-", "note"][..], &["--use-phrase", "append", "-"]] {
        user.assert_failure(arguments, phrase.as_bytes(), 1, "--use-phrase reads stdin");
    }
    for arguments in [&["export", "-"][..], &["append", "-", "--receipt", "-"]] {
        user.assert_failure(arguments, b"", 1, "cannot write its file to stdout");
    }
    assert!(user.get_text("note") == "text" && !user.get_path("-").exists());
}

#[test]
fn profile_gets_no_second_user_on_another_network() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { mut user, phrase, .. } = cluster.create_owner();
    user.put_text("note", "text");
    user.get_json(&["export", "archive"]);
    let account = user.get_json(&["account"])["account"].take();
    user.network_file = Some(other_cluster.cluster.network_file());
    for command in ["account", "key", "init"] {
        user.assert_failure(&[command], b"", 1, "only for another network");
    }
    assert_eq!(user.get_json_with_stdin(&["account", "--use-phrase"], &phrase)["account"], account);

    // Release 0.4 has stored such a phrase.
    fs::write(user.get_path(PHRASE_PATH), RecoveryPhrase::generate().expose_words()).unwrap();
    user.assert_failure(&["account"], b"", 1, "only for another network");
    user.get_json_with_stdin(&["import", "archive"], &phrase);
    assert_eq!(user.get_json(&["account"])["account"], account);
    user.assert_failure(&["init"], b"", 1, "already has bucket");
    assert!(!String::from_utf8_lossy(&user.run_command(&["init"], b"").stderr).contains("its phrase is in"));
}

#[test]
fn init_with_the_phrase_creates_the_users_bucket_on_another_network() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { mut user, phrase, .. } = cluster.create_owner();
    let account = user.get_json(&["account"])["account"].take();
    user.network_file = Some(other_cluster.cluster.network_file());
    let other_phrase = RecoveryPhrase::generate().expose_words();
    user.assert_failure(&["init", "--use-phrase"], other_phrase.as_bytes(), 1, "not that of the user");
    user.get_json_with_stdin(&["init", "--use-phrase"], &phrase);
    user.put_text("note", "text");
    assert_eq!(user.get_json(&["account"])["account"], account);
    assert!(!user.get_path(PHRASE_PATH).exists());
}

#[test]
fn first_paired_device_gets_every_key_or_is_not_enrolled() {
    let cluster = TestCluster::start_minimal();
    let (user, friend, phone) = (cluster.create_user(), cluster.create_owner().user, cluster.create_user());
    let primaries = user.get_json(&["init", "--keep-phrase"])["providers"].take();
    for (owner, member) in [(&user, &friend), (&friend, &user)] {
        owner.put_text("Own/file", "text");
        owner.share_folder("Own", member, "Accepted", &[]);
    }
    (0..2).for_each(|index| cluster.kill_node(primaries[index].as_str().unwrap()));
    let mut offer = user.build_command(&["devices", "pair", "--timeout", "5s"]).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(offer.stderr.as_mut().unwrap()).read_line(&mut line).unwrap();
    let code = line.strip_prefix("Pairing code: ").unwrap().trim();
    assert!(!phone.run_command(&["init", "--pair", code], b"").status.success());
    assert_eq!(offer.wait_with_output().unwrap().status.code(), Some(4));

    cluster.start_all();
    assert_eq!(user.get_json(&["devices"])["devices"], serde_json::json!([]));
    user.get_json(&["ls"]);
    let phone = crate::devices::pair_device(&cluster, &user, "phone");
    assert_eq!([phone.get_text("Own/file"), phone.get_text("Accepted/file")], ["text"; 2]);
}

#[test]
fn repeated_enrollment_adds_one_device_with_every_folder() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_user();
    let created = user.get_json(&["init", "--keep-phrase"]);
    let phrase = created["recovery_phrase"].as_str().unwrap();
    user.put_text("Own/file", "text");
    user.share_folder("Own", &cluster.create_owner().user, "Accepted", &[]);
    let genesis = fs::read_to_string(cluster.cluster.network_file()).unwrap();
    let network = Network::new(&genesis, Default::default(), Arc::new(MemoryStore::default())).unwrap();
    (0..2).for_each(|index| cluster.kill_node(created["providers"][index].as_str().unwrap()));
    (0..2).for_each(|_| assert!(block_on(network.enroll_device(phrase, "phone")).is_err()));
    cluster.start_all();

    // This enrollment is not the owner's first, and completes that one.
    wait_until("a later device reads the folder", || {
        (cluster.recover_user(phrase).run_command(&["get", "Own/file", "-"], b"").stdout == b"text").then_some(())
    });
    wait_until("the enrollment succeeds", || block_on(network.enroll_device(phrase, "phone")).ok());
    let devices = user.get_json(&["devices"])["devices"].take();
    let names = devices.as_array().unwrap().iter().map(|device| device["name"].as_str().unwrap());
    assert_eq!(Vec::from_iter(names.filter(|name| name.starts_with("phone"))), ["phone"]);
}
