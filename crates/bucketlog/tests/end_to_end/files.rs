//! The file commands. `bucketlog-vault`'s own tests cover their races and edge cases on an in-memory log.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use bucketlog::cluster::ClusterOptions;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::market::{MarketConfig, Plan};
use bucketlog_vault::Keys;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::access::invite_guest;
use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, list_files, wait_until};
use crate::migration_sdk::create_client;

/// Creates the directory `tree`.
fn create_tree(user: &User) {
    let root = user.get_path("tree");
    fs::create_dir_all(root.join("nested")).unwrap();
    fs::write(root.join("nested/large"), generate_bytes(5 << 20)).unwrap();
    fs::write(root.join("empty"), "").unwrap();
    fs::write(root.join("naïve \u{1b}[2J\nname"), "odd").unwrap();
    fs::write(root.join("script"), "#!/bin/sh").unwrap();
    fs::set_permissions(root.join("script"), fs::Permissions::from_mode(0o755)).unwrap();
}

/// Returns the mode, time and hash of each file.
fn describe_files(root: &Path) -> BTreeMap<PathBuf, (u32, i64, String)> {
    let describe_file = |path: PathBuf| {
        let (metadata, hash) = (path.metadata().unwrap(), hash_tagged("test", &fs::read(&path).unwrap()));
        (path.strip_prefix(root).unwrap().to_owned(), (metadata.mode(), metadata.mtime_nsec(), hash.to_string()))
    };
    list_files(root).into_iter().map(describe_file).collect()
}

fn list_paths(listing: &Value) -> Vec<&str> {
    listing["files"].as_array().unwrap().iter().map(|file| file["path"].as_str().unwrap()).collect()
}

fn get_head_number(user: &User, key: &str) -> u64 {
    user.get_json(&["head"])[key].as_u64().unwrap()
}

/// A command that is killed when the test ends.
pub struct RunningCommand(pub Child);

impl RunningCommand {
    pub fn spawn(user: &User, arguments: &[&str]) -> Self {
        Self(user.build_command(arguments).stdout(Stdio::null()).stderr(Stdio::inherit()).spawn().unwrap())
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[test]
fn tree_is_restored_from_the_phrase_with_a_dead_primary_an_archive_or_an_import() {
    let cluster = TestCluster::start();
    let Owner { user, phrase, .. } = cluster.create_owner();
    create_tree(&user);
    let expected = describe_files(&user.get_path("tree"));
    assert_eq!(user.get_json(&["put", "tree", "backup"])["file_count"], 4);
    user.get_json(&["export", "archive"]);
    let archive = user.get_path("archive").display().to_string();

    let importer = cluster.recover_user(&phrase);
    importer.get_json(&["import", &archive]);
    importer.get_json(&["get", "backup", "copy"]);
    assert_eq!(describe_files(&importer.get_path("copy")), expected);

    cluster.kill_node(user.get_json(&["switch"])["providers"][0].as_str().unwrap());
    user.get_json(&["get", "backup", "copy"]);
    assert_eq!(describe_files(&user.get_path("copy")), expected);
    let listing = String::from_utf8(user.get_stdout(&["ls"], b"")).unwrap();
    assert!(listing.contains("backup/naïve \\u{1b}[2J\\nname\n"), "{listing}");
    assert_eq!(list_paths(&user.get_json(&["ls", "--depth", "1"])), ["backup"]);

    cluster.kill_all();
    let offline_user = User::new(None);
    offline_user.get_stdout(&["--archive", &archive, "get", "backup", "copy"], phrase.as_bytes());
    assert_eq!(describe_files(&offline_user.get_path("copy")), expected);
    offline_user.assert_failure(&["--archive", &archive, "rm", "backup"], phrase.as_bytes(), 1, "read-only");
    user.assert_failure(&["ls", "--timeout", "200ms"], b"", 4, "retry");
}

#[test]
fn history_restores_old_versions_until_rm_deletes_them() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    create_tree(&user);
    user.get_json(&["put", "tree"]);
    fs::write(user.get_path("tree/script"), "edited").unwrap();
    user.get_json(&["put", "tree"]);
    let version = user.get_json(&["history", "tree/script"])["versions"][0]["version"].to_string();
    assert_eq!(user.get_stdout(&["get", "tree/script", "-", "--version", &version], b""), b"#!/bin/sh");
    user.assert_failure(&["get", "tree", "copy", "--version", "999"], b"", 1, "version 999 does not exist yet");
    user.assert_failure(&["get", "missing", "copy"], b"", 1, "`bucketlog ls` lists");
    user.assert_failure(&["get", "tree/../..", "copy"], b"", 2, "invalid path");
    user.assert_failure(&["put", "missing"], b"", 1, "cannot access missing");
    user.assert_failure(&["rm", "/"], b"", 1, "root cannot be removed");
    user.assert_failure(&["read", "0"], b"", 1, "part of the stored files");

    assert!(get_head_number(&user, "live_byte_count") > 5 << 20);
    assert_eq!(user.get_json(&["rm", "tree/nested"])["removed_count"], 2);
    assert!(get_head_number(&user, "live_byte_count") < 100_000);
    user.get_json(&["gc", "--keep", "0"]);
    user.assert_failure(&["get", "tree/script", "-", "--version", &version], b"", 1, "were deleted");
    fs::remove_dir_all(user.get_path("tree/nested")).unwrap();
    let device = cluster.recover_user(&phrase);
    device.get_json(&["get", "tree", "copy"]);
    assert_eq!(describe_files(&device.get_path("copy")), describe_files(&user.get_path("tree")));
}

#[test]
fn killed_put_shows_the_whole_file_or_none_and_can_be_repeated() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (device, contents) = (cluster.recover_user(&phrase), generate_bytes(96 << 20));
    fs::write(user.get_path("large"), &contents).unwrap();
    let command = RunningCommand::spawn(&user, &["put", "large"]);
    wait_until("the upload has started", || (get_head_number(&device, "size") > 0).then_some(()));
    drop(command);
    let listing = device.get_json(&["ls"]);
    assert!(listing["files"].as_array().unwrap().iter().all(|file| file["size"] == contents.len()), "{listing}");
    user.get_json(&["put", "large"]);
    assert!(device.get_stdout(&["get", "large", "-"], b"") == contents);
}

#[test]
fn continuous_sync_exchanges_changes_while_a_primary_dies() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let devices = [user, cluster.recover_user(&phrase)];
    let mut commands = devices.each_ref().map(|device| RunningCommand::spawn(device, &["sync", "notes", "--watch"]));
    for (index, text) in ["first", "second", "third"].into_iter().enumerate() {
        let [writer, reader] = [index, index + 1].map(|index| &devices[index % 2]);
        fs::create_dir_all(writer.get_path("notes")).unwrap();
        fs::write(writer.get_path("notes/note"), text).unwrap();
        wait_until("the edit arrives", || {
            fs::read_to_string(reader.get_path("notes/note")).ok().filter(|read| read == text)
        });
        if index == 0 {
            cluster.kill_node(&primaries[0]);
        }
    }
    assert_eq!(list_paths(&devices[0].get_json(&["ls"])), ["note"]);
    kill_process(Pid::from_child(&commands[0].0), Signal::TERM).unwrap();
    assert_eq!(commands[0].0.wait().unwrap().code(), Some(0));
}

#[test]
fn revoked_device_cannot_decrypt_later_files_in_a_copy_of_the_log() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner().user;
    let join_device = |device: &User| device.join_bucket(&owner, &["--read-only"]);
    let (revoked, late) = (cluster.create_user(), cluster.create_user());
    fs::write(owner.get_path("note"), "text").unwrap();
    fs::write(revoked.get_path("note"), "denied").unwrap();
    owner.get_json(&["put", "note", "before"]);
    let key = join_device(&revoked);
    assert_eq!(revoked.get_stdout(&["get", "before", "-"], b""), b"text");
    revoked.assert_failure(&["put", "note"], b"", 1, "not authorized");
    revoked.assert_failure(&["rm", "before"], b"", 1, "not authorized");

    owner.get_json(&["revoke", &key]);
    owner.get_json(&["put", "note", "after"]);
    owner.get_json(&["export", "archive"]);
    revoked.assert_failure(&["--archive", owner.get_path("archive").to_str().unwrap(), "ls"], b"", 1, "has no key");
    join_device(&late);
    assert_eq!(list_paths(&late.get_json(&["ls"])), ["after", "before"]);
}

#[test]
fn full_bucket_refuses_a_put_and_can_be_freed() {
    let initial_plan = Plan { quota_bytes: 3 << 20, monthly_write_bytes: 1 << 30 };
    let market = MarketConfig { initial_plan, ..MarketConfig::for_test_network() };
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, market, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with(options);
    let user = cluster.create_owner().user;
    fs::write(user.get_path("file"), generate_bytes(2 << 20)).unwrap();
    user.get_json(&["put", "file", "first"]);
    for length in [200_000, 20_000, 2000, 200] {
        wait_until("the bucket is full", || {
            let output = user.run_command(&["append", "-"], &generate_bytes(length));
            String::from_utf8_lossy(&output.stderr).contains("exceed its quota").then_some(())
        });
    }
    fs::write(user.get_path("file"), generate_bytes(1 << 20)).unwrap();
    user.assert_failure(&["put", "file", "second"], b"", 1, "gc --unfinished");
    user.get_json(&["rm", "first"]);
    user.get_json(&["put", "file", "second"]);
    assert_eq!(list_paths(&user.get_json(&["ls"])), ["second"]);
}

#[test]
fn new_device_reports_a_deleted_last_record_but_no_other_deleted_blob() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    fs::write(user.get_path("file"), "text").unwrap();
    let record = user.get_json(&["put", "file"])["version"].as_u64().unwrap();
    let key = Keys::derive(&phrase.parse().unwrap()).signing_key().clone();
    for is_record_deleted in [false, true] {
        block_on(async {
            let bucket = create_client(&cluster).open_owned_bucket(&key, 0).await.unwrap();
            let blob = bucket.append("even").await.unwrap().sequence;
            let sequences = is_record_deleted.then_some(record).into_iter().chain([blob]);
            bucket.delete(sequences.map(|sequence| sequence..sequence + 1)).await.unwrap();
        });
        let output = cluster.recover_user(&phrase).run_command(&["ls"], b"");
        assert_eq!(output.stderr.is_empty(), !is_record_deleted, "{output:?}");
    }
    cluster.recover_user(&phrase).assert_failure(&["gc"], b"", 1, "it is deleted");
}

#[test]
fn guest_that_is_invited_to_a_full_bucket_reads_its_archive() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
    options.market.initial_plan.quota_bytes = 70 << 10;
    let cluster = TestCluster::start_with(options);
    let owner = cluster.create_owner().user;
    fs::write(owner.get_path("note"), "text").unwrap();
    owner.get_json(&["put", "note"]);
    let sequence = owner.append_blob(b"blob").to_string();
    while owner.run_command(&["append", "-"], b"").status.success() {}
    let guest = invite_guest(&cluster, &owner).0;
    guest.get_json(&["export", "archive"]);
    assert_eq!(guest.get_stdout(&["--archive", "archive", "get", "note", "-"], b""), b"text");
    assert_eq!(guest.get_stdout(&["--archive", "archive", "read", &sequence], b""), b"blob");
}

#[test]
fn file_goes_into_a_new_directory_whose_name_ends_with_a_slash() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    for name in ["first", "second"] {
        fs::write(user.get_path(name), name).unwrap();
        assert_eq!(user.get_json(&["put", name, "inbox/"])["path"], format!("inbox/{name}"));
    }
    assert_eq!(user.get_stdout(&["get", "inbox/first", "-"], b""), b"first");
}

#[test]
fn streamed_file_is_renamed_and_read_by_range() {
    let cluster = TestCluster::start_minimal();
    let (user, contents) = (cluster.create_owner().user, generate_bytes(3 << 20));
    let first: Value = serde_json::from_slice(&user.get_stdout(&["--json", "put", "-", "d/a"], b"first")).unwrap();
    let second: Value = serde_json::from_slice(&user.get_stdout(&["--json", "put", "-", "d/a"], &contents)).unwrap();
    assert_eq!((&second["byte_count"], &second["conflicts"]), (&contents.len().into(), &Value::Array(Vec::new())));
    assert_eq!(user.get_json(&["mv", "d/a", "b"])["moved_count"], 1);
    assert_eq!(user.get_json(&["mv", "b", "d"])["path"], "d/b");
    assert_eq!(list_paths(&user.get_json(&["ls"])), ["d", "d/b"]);
    assert_eq!(user.get_json(&["history", "d/b"])["versions"].as_array().unwrap().len(), 4);
    assert_eq!(user.get_stdout(&["get", "d/b", "-", "--version", &first["version"].to_string()], b""), b"first");
    let range = user.get_stdout(&["get", "d/b", "-", "--offset", "1000000", "--length", "100000"], b"");
    assert!(range == contents[1_000_000..1_100_000]);
    assert!(user.get_stdout(&["get", "d/b", "-", "--offset", "3000000"], b"") == contents[3_000_000..]);
    user.assert_failure(&["get", "d/b", "local", "--length", "1"], b"", 1, "pass `-` as LOCAL");
    user.assert_failure(&["put", "-"], b"text", 1, "pass REMOTE");
    user.assert_failure(&["put", "-", "d"], b"text", 1, "is a directory");
    user.assert_failure(&["mv", "d/b", "d/"], b"", 1, "inside it");
}
