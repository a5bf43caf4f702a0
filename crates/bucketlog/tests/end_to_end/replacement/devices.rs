//! Which bucket other devices and keys use after a replacement.

use bucketlog_client::{Archive, CopyProgress, Error, ImportOptions, InputError, Refusal};
use tokio::sync::Notify;

use super::{derive_key, get_file, invite_guest, put_file};
use crate::harness::{Owner, TestCluster, User, block_on, list_files, wait_until};
use crate::migration_sdk::create_client;

/// Starts to import the file `archive` of `user`, and stops before its last entry.
pub fn interrupt_import(cluster: &TestCluster, user: &User, phrase: &str) {
    block_on(async {
        let (archive, interruption) = (Archive::open(&user.get_path("archive")).unwrap(), Notify::new());
        let (client, key) = (create_client(cluster), derive_key(phrase));
        let report_progress = |progress: CopyProgress| {
            if progress.size + 1 == progress.total_size {
                interruption.notify_one();
            }
        };
        tokio::select! {
            biased;
            () = interruption.notified() => {}
            result = client.import_archive(&archive, &key, ImportOptions::default(), report_progress) => {
                panic!("the import was not interrupted: {result:?}");
            }
        }
    });
}

#[test]
fn every_command_of_a_device_that_selected_the_bucket_by_index_acts_on_its_successor() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (guest, key) = invite_guest(&cluster, &user);
    put_file(&user, "note", "text");
    let select_first_bucket = || {
        let device = cluster.create_user();
        device.get_stdout(&["init", "--recover", "--bucket-index", "0"], phrase.as_bytes());
        device
    };
    let commands = [
        &["revoke", &key][..],
        &["ls"],
        &["fund"],
        &["manager", "revoke"],
        &["status"],
        &["audit"],
        &["prove", "0"],
        &["migrate", "--cheapest", "--dry-run"],
    ];
    let mut devices = Vec::from(commands.map(|arguments| (select_first_bucket(), arguments)));
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    // This device selects a replaced bucket, which is then replaced once more.
    devices.push((select_first_bucket(), &["ls"]));
    user.get_json(&["switch", "--bucket-index", "0"]);
    user.get_json(&["import", "archive"]);
    for (device, arguments) in devices {
        let output = device.run_command(arguments, b"");
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && stderr.contains("now uses bucket 2"), "{arguments:?}: {stderr}");
    }
    guest.assert_failure(&["ls"], b"", 1, "not authorized");
    select_first_bucket().assert_failure(&["grant", &key], b"", 1, "an import has replaced the bucket");
}

#[test]
fn replaced_bucket_serves_only_its_owner_and_refuses_deletions_and_revocations() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (owner, guest) = (derive_key(&phrase), bucketlog_proof::SigningKey::generate());
    user.get_json(&["grant", &guest.public_key().to_string(), "--delete"]);
    user.get_json(&["export", "archive"]);
    let sequence = user.append_blob(b"later");
    user.get_json(&["import", "archive", "--roll-back"]);
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let guest_bucket = create_client(&cluster).open_bucket(bucket.id(), &guest).await.unwrap();
        let refusal = Some(Error::Refused { bucket: bucket.id(), refusal: Refusal::Unauthorized });
        assert_eq!(guest_bucket.read(sequence).await.err(), refusal);
        let deletion = bucketlog_proof::Deletion::split_ranges(Some(sequence..sequence + 1)).remove(0);
        for handle in [&guest_bucket, &bucket] {
            let entry = handle.sign_deletion(bucketlog_client::generate_write_id(), &deletion).unwrap();
            assert_eq!(handle.submit(entry).await.unwrap().await.err(), refusal);
        }
        let result = bucket.revoke_key(guest.public_key()).await;
        assert_eq!(result.err(), Some(InputError::BucketReplaced { bucket_index: 1 }.into()));
        assert_eq!(bucket.read(sequence).await.unwrap().deleted_by, None);
    });
}

#[test]
fn unfinished_import_grants_nothing_and_is_never_selected() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (guest, _) = invite_guest(&cluster, &user);
    put_file(&user, "note", "old");
    user.get_json(&["export", "archive"]);
    [&cluster, &other_cluster].into_iter().for_each(|cluster| interrupt_import(cluster, &user, &phrase));
    guest.assert_failure(&["switch", "--bucket-index", "1"], b"", 1, "not authorized");
    user.assert_failure(&["switch", "--bucket-index", "1"], b"", 1, "unfinished import");
    other_cluster.create_user().assert_failure(&["init", "--recover"], phrase.as_bytes(), 1, "unfinished import");
    put_file(&user, "note", "current");
    assert_eq!(get_file(&cluster.recover_user(&phrase), "note"), "current");
    let imported = user.get_json(&["import", "archive"]);
    assert!(imported["bucket_index"] == 1 && imported["resumed_count"] != 0, "{imported}");
    assert_eq!(get_file(&guest, "note"), "current");
}

#[test]
fn phrase_and_devices_find_the_current_bucket_after_the_others_are_deleted() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let devices = [invite_guest(&cluster, &user).0, cluster.recover_user(&phrase)];
    put_file(&user, "note", "text");
    let mut buckets = vec![user.get_json(&["export", "archive"])["bucket"].take()];
    buckets.extend([(); 2].map(|()| user.get_json(&["import", "archive", "--roll-back"])["bucket"].take()));
    user.get_json(&["switch", "--bucket-index", "1"]);
    [0, 2].into_iter().for_each(|index| _ = user.get_json(&["delete-bucket", buckets[index].as_str().unwrap()]));
    assert_eq!(cluster.recover_user(&phrase).get_json(&["switch"])["bucket"], buckets[1]);
    for device in devices {
        wait_until("the device follows", || {
            device.run_command(&["ls", "--timeout", "2s"], b"").status.success().then_some(())
        });
        assert_eq!(device.get_json(&["head"])["bucket"], buckets[1]);
    }
}

#[test]
fn concurrent_switches_leave_one_writable_bucket() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"first");
    user.get_json(&["export", "archive"]);
    (0..2).for_each(|_| _ = user.get_json(&["import", "archive", "--roll-back"]));
    let devices = ["0", "1"].map(|index| (cluster.recover_user(&phrase), index));
    let children =
        devices.each_ref().map(|(user, index)| user.build_command(&["switch", "--bucket-index", index]).spawn());
    let outputs = children.map(|child| child.unwrap().wait_with_output().unwrap());
    let codes = outputs.each_ref().map(|output| output.status.code().unwrap());
    assert!(matches!(codes, [0, 0 | 4] | [4, 0]), "{outputs:?}");
    for (device, index) in &devices {
        assert_eq!(user.read_blob(device.append_blob(index.as_bytes())), index.as_bytes());
    }
}

#[test]
fn resumed_import_names_the_keys_that_it_does_not_grant() {
    let [first_cluster, cluster] = [(); 2].map(|()| TestCluster::start_minimal());
    let Owner { mut user, phrase, .. } = first_cluster.create_owner();
    let (_, key) = invite_guest(&first_cluster, &user);
    put_file(&user, "note", "text");
    user.get_json(&["export", "archive"]);
    interrupt_import(&cluster, &user, &phrase);
    user.network_file = Some(cluster.cluster.network_file());
    let imported = user.get_json_with_stdin(&["import", "archive"], &phrase);
    assert_ne!(imported["resumed_count"], 0);
    assert_eq!(imported["ungranted_keys"], serde_json::json!([key]));
}

#[test]
fn rollback_shares_no_bucket_with_an_import_that_may_copy_later_entries() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    put_file(&user, "note", "old");
    put_file(&user, "other", "old");
    user.get_json(&["export", "archive"]);
    interrupt_import(&cluster, &user, &phrase);
    assert_eq!(user.get_json(&["import", "archive", "--roll-back"])["bucket_index"], 2);
    assert_eq!(user.get_json(&["import", "archive"])["is_repeated"], true);
    assert_eq!(get_file(&user, "note"), "old");
}

#[test]
fn grant_continues_in_a_successor_that_is_committed_while_it_runs() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    put_file(&user, "note", "text");
    user.get_json(&["export", "archive"]);
    let (device, key) = (cluster.recover_user(&phrase), bucketlog_proof::SigningKey::generate().public_key());
    // The command reads this file between its policy entry and its key entry, so a pipe pauses it there.
    let access_path = list_files(&device.get_path("")).into_iter().find(|path| path.ends_with("bucket.json"));
    let path = access_path.unwrap().with_file_name("file-keys");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let grant = device.build_command(&["grant", &key.to_string()]).spawn().unwrap();
    let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK | rustix::fs::OFlags::CLOEXEC;
    let pipe =
        wait_until("the grant reads the pipe", || rustix::fs::open(&path, flags, rustix::fs::Mode::empty()).ok());
    std::fs::remove_file(&path).unwrap();
    user.get_json(&["import", "archive"]);
    drop(pipe);
    let output = grant.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn first_bucket_is_not_deleted_after_its_requested_import_is_refused() {
    let cluster = TestCluster::start_minimal();
    let (user, company) = (cluster.create_owner().user, cluster.create_user());
    put_file(&user, "removed", "text");
    let bucket = user.get_json(&["export", "archive"])["bucket"].take();
    let request = user.get_stdout(&["import", "archive", "--request"], b"");
    company.get_json(&["account", "--key-file", "key"]);
    company.get_stdout(&["account", "--key-file", "key", "create-buckets", "-"], &request);
    put_file(&user, "note", "later");
    user.get_json(&["rm", "removed"]);
    user.assert_failure(&["import", "archive"], b"", 1, "has deleted blobs");
    user.assert_failure(&["delete-bucket", bucket.as_str().unwrap()], b"", 1, "--current");
    assert_eq!(get_file(&user, "note"), "later");
}
