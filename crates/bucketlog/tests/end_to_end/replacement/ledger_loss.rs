//! Shared folders and imports whose buckets the ledger has lost.

use std::path::PathBuf;
use std::process::Command;

use super::start_large_cluster;
use crate::harness::{Owner, TestCluster, User, wait_until};
use crate::migration::list_other_providers;

fn get_ledger_directories(cluster: &TestCluster) -> (PathBuf, PathBuf) {
    let data_directory = cluster.cluster.get_node("ledger-0").unwrap().data_directory();
    (data_directory.with_file_name("backup"), data_directory)
}

fn back_up_ledger(cluster: &TestCluster) {
    let (backup_directory, data_directory) = get_ledger_directories(cluster);
    cluster.kill_node("ledger-0");
    assert!(Command::new("cp").arg("-a").args([data_directory, backup_directory]).status().unwrap().success());
    cluster.start_all();
}

/// Returns once the ledger accepts transactions again.
fn restore_ledger(cluster: &TestCluster) {
    let ((backup_directory, data_directory), user) = (get_ledger_directories(cluster), cluster.create_user());
    cluster.kill_node("ledger-0");
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::rename(backup_directory, data_directory).unwrap();
    cluster.cluster.spawn_node("ledger-0").unwrap();
    let config_file = cluster.cluster.get_node("ledger-0").unwrap().config_file().display().to_string();
    let arguments = ["ledger", "resume", "--accept-data-loss", "--config", &config_file];
    wait_until("the ledger resumes", || user.run_command(&arguments, b"").status.success().then_some(()));
    cluster.start_all();
    wait_until("a user signs up", || user.run_command(&["init"], b"").status.success().then_some(()));
}

fn get_archived_file(user: &User, path: &str) -> Vec<u8> {
    user.get_stdout(&["--archive", "archive", "get", path, "-"], b"")
}

#[test]
fn folder_that_the_ledger_lost_is_exported_and_is_deleted_only_after_its_import() {
    let cluster = start_large_cluster();
    let (Owner { user, phrase, .. }, member) = (cluster.create_owner(), cluster.create_owner().user);
    let other_device = cluster.recover_user(&phrase);
    user.put_text("team/plan", "first");
    back_up_ledger(&cluster);
    user.share_folder("team", &member, "team", &[]);
    member.put_text("team/later", "second");
    restore_ledger(&cluster);

    user.assert_failure(&["rm", "team"], b"", 1, "the ledger has lost the bucket of the shared folder team");
    let payment = user.run_command(&["fund", "--term", "60d"], b"");
    let output = String::from_utf8([payment.stdout, payment.stderr].concat()).unwrap();
    assert_eq!(payment.status.code(), Some(1), "{output}");
    assert!(output.contains("credits") && output.contains("lost the bucket of the shared folder team"), "{output}");
    other_device.assert_failure(&["export", "archive"], b"", 1, "the ledger has no bucket for the shared folder team");
    user.get_json(&["export", "archive"]);
    assert_eq!(get_archived_file(&user, "team/later"), b"second");
    user.get_json(&["import", "archive"]);
    assert_eq!(cluster.recover_user(&phrase).get_text("team/later"), "second");
    user.get_json(&["rm", "team"]);
    let is_refused = || !member.run_command(&["get", "team/later", "-"], b"").status.success();
    wait_until("the member cannot read the deleted folder", || is_refused().then_some(()));
}

#[test]
fn new_folder_gets_no_bucket_that_the_ledger_lost() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (other_device, member) = (cluster.recover_user(&phrase), cluster.create_owner().user);
    for path in ["deleted/plan", "team/plan", "private/secret"] {
        user.put_text(path, "text");
    }
    back_up_ledger(&cluster);
    user.share_folder("deleted", &member, "deleted", &[]);
    user.share_folder("team", &member, "team", &[]);
    member.get_json(&["ls", "team"]);
    user.get_json(&["rm", "deleted"]);
    restore_ledger(&cluster);

    other_device.assert_failure(&["rm", "team"], b"", 1, "the ledger has no bucket for the shared folder team");
    other_device.get_json(&["rm", "team", "--allow-missing"]);
    user.get_json(&["share", "private", &cluster.create_owner().user.get_identity()]);
    assert!(!member.run_command(&["get", "team/secret", "-"], b"").status.success());
    user.get_json(&["export", "archive"]);
    assert_eq!(get_archived_file(&user, "private/secret"), b"text");
}

#[test]
fn two_imports_that_the_ledger_lost_are_repeated_on_their_own_providers_with_the_current_folder() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let other_device = cluster.recover_user(&phrase);
    user.put_text("team/plan", "first");
    user.get_json(&["share", "team", &cluster.create_owner().user.get_identity()]);
    back_up_ledger(&cluster);
    for providers in [list_other_providers(&user, &primaries).join(","), primaries.join(",")] {
        user.get_json(&["export", "archive"]);
        user.get_json(&["import", "archive", "--providers", &providers]);
        std::fs::remove_file(user.get_path("archive")).unwrap();
    }
    user.put_text("team/plan", "edited");
    user.put_text("note", "saved");
    restore_ledger(&cluster);

    user.get_json(&["export", "archive"]);
    assert_eq!(get_archived_file(&user, "team/plan"), b"edited");
    let archive = user.get_path("archive").display().to_string();
    other_device.assert_failure(&["import", &archive], b"", 1, "this device does not know its providers");
    user.get_json(&["import", "archive"]);
    for device in [other_device, cluster.recover_user(&phrase)] {
        assert_eq!(device.get_text("note"), "saved");
        assert_eq!(device.get_text("team/plan"), "edited");
    }
}
