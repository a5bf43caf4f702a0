//! Saving and reading while nodes are killed or paused.

use std::num::NonZeroU64;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketlog::cluster::{ClusterOptions, Role, Signal};
use rustix::process::{Pid, kill_process};

use crate::harness::{Owner, TestCluster, User, assert_failure, generate_bytes, list_files, wait_until};

#[test]
fn writes_are_saved_with_any_one_primary_and_two_ledger_nodes_killed() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let ledger_pairs = [["ledger-0", "ledger-1"], ["ledger-2", "ledger-3"], ["ledger-4", "ledger-0"]];
    for (sequence, (primary, ledger_nodes)) in (0..).zip(primaries.iter().zip(ledger_pairs)) {
        cluster.kill_node(primary);
        ledger_nodes.iter().for_each(|name| cluster.kill_node(name));
        assert_eq!(user.append_blob(primary.as_bytes()), sequence);
        assert_eq!(user.read_blob(sequence), primary.as_bytes());
        assert_eq!(user.get_json(&["head"])["size"], sequence + 1);
        user.assert_failure(&["read", "0", "--provider", primary, "--timeout", "1s"], b"", 4, "unavailable");
        cluster.start_all();
    }
    for reader in &primaries {
        for (sequence, expected) in primaries.iter().enumerate() {
            assert_eq!(
                user.get_stdout(&["read", &sequence.to_string(), "--provider", reader], b""),
                expected.as_bytes()
            );
        }
    }
}

#[test]
fn writes_are_saved_with_any_one_primary_paused() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    for (sequence, primary) in (0..).zip(&primaries) {
        cluster.pause_node(primary);
        assert_eq!(user.append_blob(primary.as_bytes()), sequence);
        assert_eq!(user.read_blob(sequence), primary.as_bytes());
        cluster.cluster.signal_node(primary, Signal::CONT).unwrap();
    }
    assert_eq!(user.get_json(&["head"])["size"], 3);
}

#[test]
fn writes_are_saved_with_the_whole_ledger_killed() {
    let cluster = TestCluster::start();
    let Owner { user, .. } = cluster.create_owner();
    user.append_blob(b"before");
    cluster.cluster.get_nodes(Role::Ledger).for_each(|node| cluster.kill_node(&node.name));
    for sequence in 1..4 {
        let plaintext = generate_bytes(1000);
        assert_eq!(user.append_blob(&plaintext), sequence);
        assert_eq!(user.read_blob(sequence), plaintext);
    }
    assert_eq!(user.get_json(&["head"])["size"], 4);
    user.get_stdout(&["verify", "-"], &user.get_stdout(&["prove", "3"], b""));
    cluster.create_user().assert_failure(&["init", "--timeout", "1s"], b"", 4, "unavailable");
}

#[test]
fn append_exits_4_with_two_primaries_killed_and_its_retry_is_applied_once() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    user.append_blob(b"before");
    std::fs::write(user.get_path("note"), b"retried").unwrap();
    primaries[..2].iter().for_each(|primary| cluster.kill_node(primary));

    let mut with_default_timeout = user.build_command(&["--json", "append", "note"]);
    assert_failure(&with_default_timeout.env_remove("BUCKETLOG_TIMEOUT").output().unwrap(), 4, "not confirmed");
    user.assert_failure(&["append", "note", "--timeout", "1s"], b"", 4, "not confirmed");
    [Signal::INT, Signal::KILL].into_iter().for_each(|signal| interrupt_retry(&user, signal));
    let receipts = user.get_json(&["receipts", "--export-dir", "receipts", "--timeout", "1s"]);
    for receipt in receipts["receipts"].as_array().unwrap() {
        assert_eq!(user.get_json(&["verify", receipt["file"].as_str().unwrap()])["provider"], primaries[2].as_str());
    }

    cluster.start_all();
    assert_eq!(user.get_json(&["append", "note"])["sequence"], 1);
    assert_eq!(user.get_json(&["head"])["size"], 2);
    assert_eq!(user.get_json(&["receipts"])["receipts"], serde_json::json!([]));
    assert_eq!(user.get_json(&["append", "note"])["sequence"], 2, "a confirmed write is not reused");
}

/// Sends `signal` to a retry that has locked the profile's unconfirmed write.
fn interrupt_retry(user: &User, signal: Signal) {
    let is_unconfirmed = |path: &std::path::PathBuf| path.parent().unwrap().ends_with("unconfirmed");
    let path = list_files(user.home.path()).into_iter().find(is_unconfirmed).unwrap();
    let append = user.build_command(&["append", "note"]).spawn().unwrap();
    let descriptors = std::path::PathBuf::from(format!("/proc/{}/fd", append.id()));
    wait_until("the retry has opened the write", || {
        descriptors
            .read_dir()
            .unwrap()
            .flatten()
            .find(|file| file.path().read_link().is_ok_and(|target| target == path))
    });
    kill_process(Pid::from_child(&append), signal).unwrap();
    let output = append.wait_with_output().unwrap();
    if signal == Signal::INT {
        assert_failure(&output, 1, "interrupted by SIGINT");
    }
    assert!(path.exists());
}

#[test]
fn saved_writes_survive_sigkill_of_every_process_under_load() {
    let mut options = ClusterOptions::default();
    options.window.length_ms = NonZeroU64::new(200).unwrap();
    let cluster = TestCluster::start_with(options);
    let owners = [(); 3].map(|()| cluster.create_owner());
    let saved_writes = Mutex::new(Vec::new());
    for restart_index in 1..=3 {
        let is_killed = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for (owner_index, owner) in owners.iter().enumerate().cycle().take(6) {
                let (saved_writes, is_killed) = (&saved_writes, &is_killed);
                scope.spawn(move || {
                    while !is_killed.load(Ordering::Relaxed) {
                        let plaintext = generate_bytes(rand::random_range(0..20_000));
                        let output = owner.user.run_command(&["--json", "append", "-", "--timeout", "3s"], &plaintext);
                        if !output.status.success() {
                            assert_failure(&output, 4, "not confirmed");
                            continue;
                        }
                        let saved: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
                        saved_writes.lock().unwrap().push((
                            owner_index,
                            saved["sequence"].as_u64().unwrap(),
                            plaintext,
                        ));
                    }
                });
            }
            let has_enough_writes = || (saved_writes.lock().unwrap().len() >= 40 * restart_index).then_some(());
            let result = std::panic::catch_unwind(|| wait_until("40 more writes are saved", has_enough_writes));
            cluster.kill_all();
            is_killed.store(true, Ordering::Relaxed);
            result.unwrap();
        });
        cluster.start_all();
    }
    let devices = owners.each_ref().map(|owner| cluster.recover_user(&owner.phrase));
    for (owner_index, sequence, plaintext) in saved_writes.into_inner().unwrap() {
        assert!(devices[owner_index].read_blob(sequence) == plaintext, "bucket {owner_index}, entry {sequence}");
    }
    for owner in &owners {
        let sequence = owner.user.append_blob(b"after");
        assert_eq!(owner.user.read_blob(sequence), b"after");
    }
}

#[test]
fn primary_with_an_empty_disk_recovers_the_log() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    user.append_blob(b"before");
    cluster.kill_node(&primaries[0]);
    std::fs::remove_dir_all(cluster.cluster.get_node(&primaries[0]).unwrap().data_directory()).unwrap();
    cluster.waive_disk_consent(&primaries[0]);
    user.append_blob(b"during");
    cluster.start_all();
    assert_eq!(user.get_stdout(&["read", "0", "--provider", &primaries[0]], b""), b"before");
    assert_eq!(user.get_stdout(&["read", "1", "--provider", &primaries[0]], b""), b"during");
    cluster.kill_node(&primaries[1]);
    assert_eq!(user.append_blob(b"after"), 2);
}
