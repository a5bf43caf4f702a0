//! The client commands on a healthy cluster, and their handling of bad input.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;

use bucketlog_vault::{Keys, MAX_PLAINTEXT_BYTES, Profile, RecoveryPhrase};

use crate::harness::{Owner, TestCluster, User, generate_bytes};

#[test]
fn blobs_from_empty_to_the_limit_round_trip() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    assert_eq!(user.get_json(&["head"])["size"], 0);
    for (sequence, length) in (0..).zip([0, 1, 4096, 256 << 10, MAX_PLAINTEXT_BYTES]) {
        let plaintext = generate_bytes(length);
        fs::write(user.get_path("input"), &plaintext).unwrap();
        let saved = user.get_json(&["append", "input"]);
        assert_eq!((&saved["sequence"], &saved["size"]), (&sequence.into(), &(sequence + 1).into()));
        let head = user.get_json(&["head"]);
        assert_eq!((&head["epoch"], &head["size"], &head["root"]), (&0.into(), &saved["size"], &saved["root"]));
        assert_eq!(head["providers"], serde_json::json!(primaries));
        assert!(user.read_blob(sequence) == plaintext, "length {length}");
        for primary in &primaries {
            assert!(user.get_stdout(&["read", &sequence.to_string(), "--provider", primary], b"") == plaintext);
        }
    }
    user.assert_failure(&["append", "-"], &vec![0; MAX_PLAINTEXT_BYTES + 1], 1, "limit of 1048576 bytes");
    user.assert_failure(&["append", "missing"], b"", 1, "cannot read missing");
    user.assert_failure(&["read", "5"], b"", 1, "entry 5 does not exist");
    user.assert_failure(&["read", &u64::MAX.to_string()], b"", 1, "does not exist");
    user.assert_failure(&["prove", "5"], b"", 1, "entry 5 does not exist");
    assert_eq!(user.get_json(&["head"])["size"], 5);
    assert_eq!(user.get_json(&["receipts"])["receipts"], serde_json::json!([]));
}

#[test]
fn concurrent_appends_of_equal_plaintext_get_consecutive_sequences() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let devices = [user, cluster.recover_user(&phrase)];
    let sequences: BTreeSet<u64> = std::thread::scope(|scope| {
        let spawn_append = |device| scope.spawn(move || User::append_blob(device, b"same"));
        let threads: Vec<_> = devices.iter().cycle().take(24).map(spawn_append).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(sequences, (0..24).collect());
    assert_eq!(devices[0].get_json(&["head"]), devices[1].get_json(&["head"]));
}

#[test]
fn recovery_phrase_restores_the_bucket_and_keys_are_never_overwritten() {
    let cluster = TestCluster::start_minimal();
    let (owner, other) = (cluster.create_owner(), cluster.create_owner());
    owner.user.append_blob(b"first");
    let typed_phrase = format!("\u{feff} {}\r\n", owner.phrase.to_uppercase().replace(' ', " \r\n"));
    let device = cluster.recover_user(&typed_phrase);
    assert_eq!(device.read_blob(0), b"first");
    assert_eq!(device.append_blob(b"second"), 1);

    owner.user.assert_failure(&["init"], b"", 1, "already has bucket");
    owner.user.assert_failure(&["init", "--recover"], other.phrase.as_bytes(), 1, "never overwritten");
    assert_eq!(owner.user.read_blob(1), b"second");

    let new_user = cluster.create_user();
    new_user.assert_failure(&["init", "--recover"], b"only three words", 1, "has 3 words");
    let unused_phrase = RecoveryPhrase::generate().expose_words();
    new_user.assert_failure(&["init", "--recover"], unused_phrase.as_bytes(), 1, "owns no bucket");
    new_user.assert_failure(&["head"], b"", 1, "run `bucketlog init`");
    new_user.get_stdout(&["init", "--recover"], owner.phrase.as_bytes());
}

#[test]
fn init_uses_the_requested_providers() {
    let cluster = TestCluster::start();
    let user = cluster.create_user();
    let listed = user.get_json(&["providers"])["providers"].as_array().unwrap().clone();
    assert_eq!(listed.len(), 6);
    assert!(listed.iter().all(|provider| provider["latency_ms"].is_number()), "{listed:?}");
    let ids: Vec<&str> = listed.iter().map(|provider| provider["id"].as_str().unwrap()).collect();
    let unknown_id = user.get_json(&["key"])["key"].as_str().unwrap().to_owned();
    user.assert_failure(&["init", "--providers", &[ids[0], ids[1], &unknown_id].join(",")], b"", 1, &unknown_id);
    user.assert_failure(&["init", "--providers", &[ids[0], ids[1], ids[1]].join(",")], b"", 2, "must differ");
    let result = user.get_json(&["init", "--providers", &ids[3..].join(", ").to_uppercase()]);
    assert_eq!(result["providers"], serde_json::json!(ids[3..]));
    user.append_blob(b"note");
    user.assert_failure(&["read", "0", "--provider", ids[0]], b"", 1, "not a primary");
}

#[test]
fn unknown_bucket_and_malformed_messages_do_not_affect_other_clients() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let pids = || cluster.cluster.nodes().iter().map(|node| cluster.cluster.get_pid(&node.name).unwrap().unwrap());
    let initial_pids: Vec<u32> = pids().collect();

    let user = cluster.create_user();
    let profile = Profile::new(user.get_path("profile"));
    let access = Keys::derive(&profile.load_or_create_phrase().unwrap()).derive_owner_access();
    profile.save_access(&cluster.cluster.genesis().network_id(), &access).unwrap();
    let expected = format!("bucket {} does not exist", access.bucket());
    user.assert_failure(&["append", "-", "--profile", "profile"], b"note", 1, &expected);

    let messages = [generate_bytes(100_000), b"GET / HTTP/1.1\r\n\r\n".into(), b"\x16\x03\x01\xff\xff".into(), vec![]];
    let mut open_connections = Vec::new();
    for address in cluster.cluster.nodes().iter().flat_map(|node| [node.address, node.http_address]) {
        for message in &messages {
            let mut connection = TcpStream::connect(address).unwrap();
            // The node may close the connection before it has read everything.
            connection.write_all(message).ok();
            open_connections.push(connection);
        }
    }
    assert_eq!(owner.user.append_blob(b"note"), 0);
    assert_eq!(owner.user.read_blob(0), b"note");
    assert_eq!(pids().collect::<Vec<_>>(), initial_pids);
}

#[test]
fn closed_stdout_is_not_an_error() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, .. } = cluster.create_owner();
    user.append_blob(&generate_bytes(MAX_PLAINTEXT_BYTES));
    for arguments in [&["read", "0"][..], &["head"], &["prove", "0"], &["providers", "--json"], &["--help"]] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = user.build_command(arguments).stdout(writer).output().unwrap();
        assert_eq!((output.status.code(), output.stderr), (Some(0), vec![]), "{arguments:?}");
    }
}

#[test]
fn errors_name_the_next_step_and_escape_control_characters() {
    let user = User::new(None);
    user.assert_failure(&["head"], b"", 1, "bucketlog cluster up");
    user.assert_failure(&["cluster", "status"], b"", 1, "bucketlog cluster up");
    user.assert_failure(&["--network", "a\x1b[2Jb", "head"], b"", 1, "a\\u{1b}[2Jb");
    fs::write(user.get_path("network.json"), r#"{"ledger_nodes": []}"#).unwrap();
    user.assert_failure(&["head", "--network", "network.json"], b"", 1, "the ledger has 0 nodes");
    for arguments in [&["read"][..], &["read", "x"], &["unknown"], &["cluster", "up", "--providers", "2"]] {
        user.assert_failure(arguments, b"", 2, "--help");
    }
}

#[test]
fn json_result_keeps_characters_that_a_terminal_must_not_receive() {
    let (user, directory) = (User::new(None), "a\u{202b}b\u{7f}c");
    let result = user.get_json(&["ledger", "init", "--dir", directory, "--advertise", "127.0.0.1:1"]);
    assert!(result["config_file"].as_str().unwrap().contains(directory), "{result}");
}

#[test]
fn watch_under_nohup_continues_after_sighup() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    std::fs::create_dir(user.get_path("notes")).unwrap();
    let command = user.build_command(&["sync", "notes", "notes", "--watch"]);
    let mut watcher = std::process::Command::new("nohup");
    watcher.arg(command.get_program()).args(command.get_args()).current_dir(user.get_path(""));
    let mut watcher =
        watcher.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?)))).spawn().unwrap();
    for path in ["notes/first", "notes/second"] {
        std::fs::write(user.get_path(path), "text").unwrap();
        crate::harness::wait_until("the file is stored", || {
            assert_eq!(watcher.try_wait().unwrap(), None);
            user.run_command(&["get", path, "-"], b"").status.success().then_some(())
        });
        rustix::process::kill_process(rustix::process::Pid::from_child(&watcher), rustix::process::Signal::HUP)
            .unwrap();
    }
    watcher.kill().unwrap();
    watcher.wait().unwrap();
}
