//! A salvage, an import and a switch cover a vault's shared folders, or name those that they leave out.

use std::fs;

use crate::harness::{Owner, TestCluster, User, block_on, wait_until};

/// Returns an owner who has shared `Trip`, and its member.
fn create_users(cluster: &TestCluster) -> (Owner, User) {
    let (owner, member) = (cluster.create_owner(), cluster.create_owner().user);
    owner.user.put_text("Trip/plan", "plan");
    owner.user.share_folder("Trip", &member, "Trip", &[]);
    (owner, member)
}

#[test]
fn salvage_replaces_no_archive_with_a_longer_folder() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, primaries, .. }, _) = create_users(&cluster);
    user.get_json(&["audit", "--full"]);
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    user.put_text("Trip/later", "saved");
    user.get_json(&["export", "archive"]);
    primaries[1..].iter().for_each(|primary| cluster.kill_node(primary));
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    let run_salvage =
        |file| user.run_command(&["export", file, "--salvage", "--allow-missing", "--timeout", "5s"], b"");
    wait_until("a salvage has the folder", || {
        _ = fs::remove_file(user.get_path("other"));
        run_salvage("other");
        user.run_command(&["get", "Trip/plan", "-", "--archive", "other"], b"").status.success().then_some(())
    });
    crate::harness::assert_failure(&run_salvage("archive"), 1, "may hold entries");
    assert_eq!(user.get_stdout(&["get", "Trip/later", "-", "--archive", "archive"], b""), b"saved");
    assert!(run_salvage("other").status.success());
}

#[test]
fn salvage_in_a_ledger_outage_names_a_folder_that_another_device_has_shared() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, phrase, primaries }, member) = (cluster.create_owner(), cluster.create_owner().user);
    let device = cluster.recover_user(&phrase);
    device.put_text("Trip/plan", "plan");
    user.share_folder("Trip", &member, "Trip", &[]);
    user.get_json(&["audit", "--full"]);
    [&primaries[0], &primaries[1], "ledger-0"].iter().for_each(|name| cluster.kill_node(name));
    let arguments = ["export", "archive", "--salvage", "--timeout", "5s", "--allow-missing"];
    device.assert_failure(&arguments[..5], b"", 4, "shared folder Trip");
    let output = device.run_command(&arguments, b"");
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("lacks the shared folder Trip")
    );
}

#[test]
fn import_of_a_truncated_archive_names_the_missing_folder() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, phrase, .. }, _) = create_users(&cluster);
    user.get_json(&["export", "archive"]);
    let (bytes, other_cluster) = (fs::read(user.get_path("archive")).unwrap(), TestCluster::start_minimal());
    let moved = other_cluster.create_user();
    fs::write(moved.get_path("archive"), &bytes[..bytes.len() - 20_000]).unwrap();
    moved.assert_failure(&["import", "archive"], phrase.as_bytes(), 3, "lacks the shared folders Trip");
    moved.get_json(&["import", "archive", "--allow-missing"]);
    fs::write(moved.get_path("archive"), &bytes).unwrap();
    moved.get_json_with_stdin(&["import", "archive", "--use-phrase"], &phrase);
    assert_eq!(moved.get_text("Trip/plan"), "plan");
}

#[test]
fn import_accepts_an_archive_without_a_folder_that_was_deleted_before_the_export() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, .. }, _) = create_users(&cluster);
    user.get_json(&["export", "truncated"]);
    let bytes = fs::read(user.get_path("truncated")).unwrap();
    fs::write(user.get_path("truncated"), &bytes[..bytes.len() - 1]).unwrap();
    let shares = user.get_json(&["shares"]);
    user.get_json(&["delete-bucket", shares["shares"][0]["bucket"].as_str().unwrap(), "--current"]);
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive", "--roll-back"]);
    user.assert_failure(&["import", "truncated", "--roll-back"], b"", 3, "lacks the shared folders Trip");
}

#[test]
fn switch_undoes_and_redoes_the_roll_back_of_a_folder() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, phrase, .. }, member) = create_users(&cluster);
    let removed = cluster.create_owner().user;
    user.share_folder("Trip", &removed, "Trip", &[]);
    user.get_json(&["export", "archive"]);
    member.put_text("Trip/plan", "before the import");
    user.get_json(&["import", "archive", "--roll-back"]);
    member.put_text("Trip/plan", "after the import");
    user.get_json(&["unshare", "Trip", removed.get_json(&["identity"])["identity"].as_str().unwrap()]);

    let reader = cluster.create_user();
    let recover = ["init", "--recover", "--bucket-index", "2147483648"];
    reader.assert_failure(&recover, phrase.as_bytes(), 1, "is a shared folder's");
    user.assert_failure(&["switch", "--bucket-index", "2147483648"], b"", 1, "is a shared folder's");
    reader.get_json_with_stdin(&["init", "--recover", "--bucket-index", "0"], &phrase);
    assert_eq!(reader.get_text("Trip/plan"), "before the import");
    reader.get_json(&["export", "replaced"]);
    assert_eq!(reader.get_stdout(&["get", "Trip/plan", "-", "--archive", "replaced"], b""), b"before the import");

    for (index, expected) in [("0", "before the import"), ("0", "before the import"), ("1", "after the import")] {
        user.get_json(&["switch", "--bucket-index", index]);
        assert_eq!([member.get_text("Trip/plan"), user.get_text("Trip/plan")], [expected; 2]);
        assert!(!removed.run_command(&["get", "Trip/plan", "-"], b"").status.success());
    }
}
