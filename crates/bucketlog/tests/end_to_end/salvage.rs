//! The runbook's steps for a bucket that its primaries do not serve.

use std::fs;
use std::path::PathBuf;

use bucketlog::cluster::{ClusterOptions, Signal};
use bucketlog_proof::{Digest, EntryKind};
use bucketlog_vault::Keys;
use serde_json::Value;

use crate::archive_damage::{export_entries, put_files};
use crate::collapse::add_collapsed_run;
use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, list_files, wait_until};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

fn get_data_directory(cluster: &TestCluster, provider: &str) -> PathBuf {
    cluster.cluster.get_node(provider).unwrap().data_directory()
}

/// Flips two bits, which no CRC corrects, in each copy of `pattern` in the journal of `provider`, and deletes its parity.
pub fn damage_pattern(cluster: &TestCluster, provider: &str, pattern: &[u8]) {
    fs::remove_dir_all(get_data_directory(cluster, provider).join("journal-parity")).ok();
    cluster.waive_disk_consent(provider);
    let mut copy_count = 0;
    for path in list_files(&get_data_directory(cluster, provider).join("journal")) {
        let mut bytes = fs::read(&path).unwrap();
        while let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
            bytes[offset] ^= 0b11;
            copy_count += 1;
        }
        fs::write(path, bytes).unwrap();
    }
    assert!(copy_count > 0);
}

/// Saves three blobs on all primaries.
fn append_blobs(user: &User) -> [Vec<u8>; 3] {
    let blobs = [20_000; 3].map(generate_bytes);
    blobs.iter().for_each(|blob| _ = user.append_blob(blob));
    user.get_json(&["audit", "--full"]);
    blobs
}

/// Repeats an export until a provider that is starting answers.
fn wait_for_salvage(user: &User, file: &str) -> Value {
    wait_until("the salvage succeeds", || {
        let output = user.run_command(&["export", file, "--salvage", "--json", "--timeout", "3s"], b"");
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
    })
}

#[test]
fn owner_salvages_a_bucket_whose_primaries_have_all_lost_state() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    block_on(cluster.cluster.stop_all()).unwrap();
    // Damage to the provider's own records cannot be attributed to a bucket.
    primaries.iter().for_each(|provider| damage_pattern(&cluster, provider, b"1/incarnation"));
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    let summary = wait_for_salvage(&user, "offline.archive");
    assert_eq!((&summary["size"], &summary["is_fresh"]), (&3.into(), &false.into()));

    cluster.start_all();
    user.assert_failure(&["export", "rest.archive", "--timeout", "2s"], b"", 4, "--salvage");
    assert_eq!(user.get_json(&["export", "rest.archive", "--salvage"])["root"], summary["root"]);
    user.get_json(&["import", "rest.archive"]);
    assert_eq!([0, 1, 2].map(|sequence| user.read_blob(sequence)), blobs);
}

#[test]
fn owner_salvages_from_a_lone_primary_that_no_witness_confirms() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    block_on(cluster.cluster.stop_all()).unwrap();
    cluster.cluster.spawn_node(&primaries[1]).unwrap();
    assert_eq!(wait_for_salvage(&user, "rest.archive")["is_fresh"], false);
    assert_eq!(user.get_stdout(&["read", "2", "--archive", "rest.archive"], b""), blobs[2]);
}

#[test]
fn owner_salvages_the_copy_of_a_former_primary() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    // It never learns of its release.
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    cluster.kill_all();
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    assert_eq!(wait_for_salvage(&user, "rest.archive")["epoch"], 0);
    assert_eq!(user.get_stdout(&["read", "2", "--archive", "rest.archive"], b""), blobs[2]);
}

#[test]
fn entry_that_every_primary_has_lost_is_left_out_only_on_request() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    user.get_json(&["export", "intact.archive"]);
    let ciphertext = fs::read(user.get_path("intact.archive")).unwrap();
    block_on(cluster.cluster.stop_all()).unwrap();
    primaries.iter().for_each(|provider| damage_pattern(&cluster, provider, &ciphertext[30_000..30_032]));
    cluster.start_all();

    user.assert_failure(&["export", "rest.archive", "--salvage"], b"", 3, "entry 1 is saved, but no intact copy");
    user.assert_failure(&["export", "intact.archive", "--salvage", "--allow-missing"], b"", 1, "choose another file");
    let summary = user.get_json(&["export", "rest.archive", "--allow-missing", "--timeout", "5s"]);
    assert_eq!((&summary["lost_count"], &summary["first_lost_sequence"]), (&1.into(), &1.into()));
    assert_eq!(user.get_json(&["verify", "rest.archive"])["lost_count"], 1);
    user.assert_failure(&["read", "1", "--archive", "rest.archive"], b"", 3, "no intact copy");
    user.get_json(&["import", "rest.archive"]);
    assert_eq!([user.read_blob(0), user.read_blob(2)], [blobs[0].clone(), blobs[2].clone()]);
}

#[test]
fn export_replaces_no_special_file() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    for (socket, file) in [("first", "first"), ("second.partial", "second")] {
        let _listener = std::os::unix::net::UnixListener::bind(user.get_path(socket)).unwrap();
        user.assert_failure(&["export", file], b"", 1, "is not a regular file");
        assert!(!user.get_path(socket).is_file());
    }
}

/// Repeats a salvage until a provider that is starting answers, and asserts that it names the `expected` gap.
fn wait_for_gap(user: &User, expected: &str) {
    wait_until(expected, || {
        let output = user.run_command(&["export", "rest.archive", "--salvage", "--timeout", "20s"], b"");
        assert_eq!(output.status.code(), Some(4), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains(expected).then_some(())
    });
}

#[test]
fn lone_primary_yields_the_write_that_was_saved_just_before_its_crash() {
    check_salvage_of_last_write(1);
}

#[test]
fn lone_primary_yields_the_first_round_without_any_checkpoint() {
    check_salvage_of_last_write(0);
}

fn check_salvage_of_last_write(sequence: u64) {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    (0..sequence).for_each(|_| _ = user.append_blob(b"first"));
    let mut device = cluster.recover_user(&phrase);
    device.get_json(&["head"]);
    user.append_blob(b"last");
    primaries.iter().for_each(|provider| cluster.cluster.signal_node(provider, Signal::KILL).unwrap());
    primaries.iter().for_each(|provider| cluster.kill_node(provider));
    let has_last_write = |provider: &&String| {
        cluster.cluster.spawn_node(provider).unwrap();
        wait_for_salvage(&device, provider);
        cluster.kill_node(provider);
        device.get_json(&["verify", provider]);
        device.run_command(&["read", &sequence.to_string(), "--archive", provider], b"").stdout == b"last"
    };
    let archives: Vec<_> = primaries.iter().filter(has_last_write).collect();
    assert!(archives.len() >= 2, "two primaries signed for the write, and {} yield it", archives.len());

    let other_cluster = TestCluster::start_minimal();
    device.network_file = Some(other_cluster.cluster.network_file());
    device.get_json_with_stdin(&["import", archives[0]], &phrase);
    assert_eq!(device.read_blob(sequence), b"last");
}

#[test]
fn lagging_primary_yields_no_archive_without_consent_to_the_gap_that_the_ledger_shows() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    append_blobs(&user);
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    let device = cluster.recover_user(&phrase);
    (0..5).for_each(|index| _ = device.append_blob(&[index]));
    primaries[1..].iter().for_each(|provider| cluster.kill_node(provider));
    cluster.cluster.spawn_node(&primaries[0]).unwrap();

    wait_for_gap(&user, "entries 3 to 7 are saved");
    user.assert_failure(&["export", "rest.archive", "--allow-missing", "--timeout", "2s"], b"", 4, "--salvage");
    assert_eq!(user.get_json(&["export", "rest.archive", "--salvage", "--allow-missing"])["missing_count"], 5);
}

#[test]
fn lone_primary_that_has_lost_a_hash_reports_the_later_entries_without_the_ledger() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    append_blobs(&user);
    let device = cluster.recover_user(&phrase);
    let roots = [b"first", b"later"].map(|blob| {
        device.append_blob(blob);
        device.get_json(&["audit", "--full"]);
        device.get_json(&["head"])["root"].as_str().unwrap().parse::<Digest>().unwrap()
    });
    append_blobs(&device);
    block_on(cluster.cluster.stop_all()).unwrap();
    let directory = get_data_directory(&cluster, &primaries[0]);
    ["journal-parity", "footers", "index"].iter().for_each(|name| _ = fs::remove_dir_all(directory.join(name)));
    // These bytes include both the entry with the second root and its update.
    let damage_file = |path: &PathBuf| {
        let mut bytes = fs::read(path).unwrap();
        let [start, end] = roots.map(|root| bytes.windows(root.0.len()).position(|window| window == root.0));
        bytes[start?..=end?].fill(0xaa);
        fs::write(path, bytes).ok()
    };
    assert_eq!(list_files(&directory.join("journal")).iter().filter_map(damage_file).count(), 1);
    cluster.cluster.spawn_node(&primaries[0]).unwrap();

    // Each attempt waits several timeouts for the ledger.
    wait_until("the salvage names the missing entries", || {
        let output = user.run_command(&["export", "rest.archive", "--salvage", "--timeout", "3s"], b"");
        assert_eq!(output.status.code(), Some(4), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("entries 3 to 7 are saved").then_some(())
    });
}

#[test]
fn salvage_from_a_restored_disk_reports_the_gap_to_a_published_checkpoint() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    append_blobs(&user);
    let (directory, backup) = (get_data_directory(&cluster, &primaries[0]), user.get_path("backup"));
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&directory, &backup]).status().unwrap().success());
    cluster.start_all();
    let owner = Keys::derive(&phrase.parse().unwrap()).signing_key().clone();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        bucket.append_batch(vec!["blob".into(); 50]).await.unwrap();
    });
    cluster.recover_user(&phrase).get_json(&["status", "--publish"]);
    primaries.iter().for_each(|provider| cluster.kill_node(provider));
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(backup, directory)).unwrap();
    cluster.waive_disk_consent(&primaries[0]);
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    wait_for_gap(&user, "entries 3 to 52 are saved");
}

#[test]
fn salvage_follows_a_missed_migration_and_asks_the_primaries_of_every_former_epoch() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, phrase, primaries } = cluster.create_owner();
    append_blobs(&user);
    let (device, others) = (cluster.recover_user(&phrase), list_other_providers(&user, &primaries));
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    for third in [&primaries[1], &primaries[2], &others[2]] {
        device.get_json(&["migrate", "--to", &format!("{},{},{third}", others[0], others[1])]);
    }
    let blobs = append_blobs(&device);
    others[1..].iter().for_each(|provider| cluster.kill_node(provider));
    user.get_json(&["export", "current.archive", "--salvage"]);
    assert_eq!(user.get_stdout(&["read", "5", "--archive", "current.archive"], b""), blobs[2]);

    cluster.kill_all();
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    wait_until("the first epoch's primary answers", || {
        let arguments = ["export", "former.archive", "--salvage", "--allow-missing", "--timeout", "3s"];
        user.run_command(&arguments, b"").status.success().then_some(())
    });
    assert_eq!(user.get_json(&["verify", "former.archive"])["size"], 3);
}

#[test]
fn damaged_entry_before_a_collapsed_run_and_its_collapse_entry_are_left_out() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.provider_settings.insert("dispute_retention".into(), "2s".into());
    let cluster = TestCluster::start_with(options);
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let (blobs, owner) = (append_blobs(&user), Keys::derive(&phrase.parse().unwrap()).signing_key().clone());
    block_on(async { add_collapsed_run(&create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap()).await });
    let [contents] = put_files(&user, ["kept"]);
    user.get_json(&["audit", "--full"]);
    let entries = export_entries(&user);
    assert!(entries[3].collapsed_run.is_some());
    primaries[1..].iter().for_each(|provider| cluster.kill_node(provider));

    for damaged in [&entries[2], &entries[entries[3].deleted_by.unwrap() as usize]] {
        block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
        damage_pattern(&cluster, &primaries[0], &damaged.header.blob_hash.0);
        cluster.cluster.spawn_node(&primaries[0]).unwrap();
        let file = format!("without-{}.archive", damaged.sequence);
        let arguments = ["export", &file, "--salvage", "--allow-missing"];
        wait_until("the salvage succeeds", || user.run_command(&arguments, b"").status.success().then_some(()));
        assert_eq!(user.get_json(&["verify", &file])["first_lost_sequence"], 2);
        assert_eq!(user.get_stdout(&["read", "1", "--archive", &file], b""), blobs[1]);
        assert!(user.run_command(&["get", "kept", "-", "--archive", &file], b"").stdout == contents);
    }
}

#[test]
fn damaged_policy_entry_is_rebuilt_so_that_a_guests_compaction_stays_valid() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, primaries, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    guest.join_bucket(&user, &["--delete"]);
    let [_, contents] = put_files(&user, ["file", "file"]);
    guest.get_json(&["gc", "--keep", "0"]);
    user.get_json(&["audit", "--full"]);
    let policy = export_entries(&user).into_iter().rfind(|entry| entry.header.kind == EntryKind::Policy).unwrap();
    primaries.iter().for_each(|provider| block_on(cluster.cluster.stop_node(provider)).unwrap());
    damage_pattern(&cluster, &primaries[0], &policy.header.blob_hash.0);
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    assert_eq!(wait_for_salvage(&user, "rest.archive")["lost_count"], 0);
    assert!(user.get_stdout(&["get", "file", "-", "--archive", "rest.archive"], b"") == contents);
}

#[test]
fn salvage_with_an_unconfirmed_entry_replaces_no_archive_that_has_a_saved_one_there() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    append_blobs(&user);
    let device = cluster.recover_user(&phrase);
    let owner = Keys::derive(&phrase.parse().unwrap()).signing_key().clone();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        primaries[1..].iter().for_each(|provider| cluster.pause_node(provider));
        tokio::time::timeout(std::time::Duration::from_secs(8), bucket.append("never saved")).await.unwrap_err();
    });
    primaries.iter().for_each(|provider| cluster.kill_node(provider));
    primaries[1..].iter().for_each(|provider| block_on(cluster.cluster.start_node(provider)).unwrap());
    let (sequence, path) = (user.append_blob(b"saved").to_string(), user.get_path("backup.archive"));
    let file = path.to_str().unwrap();
    user.get_json(&["export", file]);
    cluster.kill_all();
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    wait_for_salvage(&device, "other.archive");
    device.assert_failure(&["export", file, "--salvage", "--timeout", "5s"], b"", 1, "may hold entries");
    assert_eq!(user.get_stdout(&["read", &sequence, "--archive", file], b""), b"saved");
}

#[test]
fn salvage_beside_appends_and_a_silent_primary_has_every_earlier_write_and_reports_no_loss() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let owner = Keys::derive(&phrase.parse().unwrap()).signing_key().clone();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        bucket.append("first").await.unwrap();
        let stateless = bucket.client().attach_bucket(bucket.record(), owner.clone(), None);
        cluster.pause_node(&primaries[0]);
        let saved_size = bucket.append("second").await.unwrap().sequence + 1;
        let append_blobs = async {
            loop {
                bucket.append("later").await.unwrap();
            }
        };
        let options = bucketlog_client::ExportOptions { is_salvage: true, ..Default::default() };
        let paths = ["writer.archive", "other.archive"].map(|name| user.get_path(name));
        let exports = futures::future::try_join(
            bucket.export_archive(&paths[0], options, |_| ()),
            stateless.export_archive(&paths[1], options, |_| ()),
        );
        let summaries = tokio::select! {
            result = Box::pin(exports) => result.unwrap(),
            never = append_blobs => never,
        };
        for summary in <[_; 2]>::from(summaries) {
            assert!(summary.checkpoint.size + summary.unconfirmed_count >= saved_size && summary.missing_count == 0);
        }
    });
}
