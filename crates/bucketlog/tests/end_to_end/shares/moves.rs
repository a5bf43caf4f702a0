//! Sharing and removing a folder while other devices edit it, or have edited it offline.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::json;

use super::*;
use crate::harness::{TestCluster, generate_bytes, wait_until};

#[test]
fn sync_keeps_offline_changes_and_ignore_rules_when_its_folder_is_shared_and_deleted() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner(), cluster.create_owner().user);
    let (laptop, desktop) = (&alice.user, cluster.recover_user(&alice.phrase));
    let rules = (".bucketlogignore", "*.key\n");
    desktop.write_local_files(&[("home/.bucketlogignore", rules.1), ("home/Trip/secret.key", "ignored")]);
    for name in ["same", "edited", "deleted", "outdated", "obsolete", "both"] {
        desktop.write_local_files(&[(&format!("home/Trip/{name}"), &format!("first {name}"))]);
    }
    desktop.get_json(&["sync", "home"]);

    laptop.put_text("Trip/outdated", "second");
    laptop.put_text("Trip/both", "laptop");
    laptop.get_json(&["rm", "--keep-history", "Trip/obsolete"]);
    laptop.share_folder("Trip", &bob, "Shared", &[]);
    bob.put_text("Shared/new", "bob");
    desktop.write_local_files(&[
        ("home/Trip/edited", "second"),
        ("home/Trip/both", "desktop"),
        ("home/Trip/added", "desktop"),
    ]);
    std::fs::remove_file(desktop.get_path("home/Trip/deleted")).unwrap();

    let report = desktop.get_json(&["sync", "home"]);
    let [conflict] = &report["conflicts"].as_array().unwrap()[..] else { panic!("{report}") };
    let copy = conflict["copy"].as_str().unwrap().strip_prefix("Trip/").unwrap();
    let expected = [
        ("same", "first same"),
        ("edited", "second"),
        ("outdated", "second"),
        ("both", "desktop"),
        (copy, "laptop"),
        ("new", "bob"),
        ("added", "desktop"),
    ];
    bob.get_json(&["sync", "shared", "Shared"]);
    bob.assert_local_files("shared", &expected);
    desktop.assert_local_files("home/Trip", &[&expected[..], &[("secret.key", "ignored")]].concat());
    assert_eq!(desktop.get_json(&["sync", "home"])["uploaded"], json!([]));

    std::fs::remove_dir_all(bob.get_path("shared")).unwrap();
    assert_eq!(bob.get_json(&["sync", "shared", "Shared"])["removed_remotely"], json!([]));
    bob.assert_local_files("shared", &expected);

    laptop.get_json(&["rm", "Trip"]);
    desktop.write_local_files(&[("home/Trip/same", "late edit")]);
    desktop.get_json(&["sync", "home"]);
    desktop.assert_local_files("home", &[rules, ("Trip/same", "late edit"), ("Trip/secret.key", "ignored")]);
    assert_eq!(laptop.list_remote_files("Trip"), ["Trip/same"]);
    assert_eq!(bob.get_share("Shared")["state"], "ended");
}

#[test]
fn put_continues_in_the_shared_folder_without_conflicts() {
    let cluster = TestCluster::start_minimal();
    let [alice, bob] = [(); 2].map(|()| cluster.create_owner().user);
    alice.write_local_files(&[
        ("Docs/Trip/a", "first"),
        ("Docs/Trip/b", "b"),
        ("Docs/Trip/c", "c"),
        ("Docs/tax", "secret"),
    ]);
    alice.get_json(&["put", "Docs"]);
    alice.share_folder("Docs/Trip", &bob, "Trip", &[]);
    bob.put_text("Trip/d", "bob");
    alice.write_local_files(&[("Docs/Trip/a", "second")]);
    std::fs::remove_file(alice.get_path("Docs/Trip/b")).unwrap();
    assert_eq!(alice.get_json(&["put", "Docs"])["conflicts"], json!([]));
    bob.get_json(&["get", "/", "copy"]);
    bob.assert_local_files("copy", &[("Trip/a", "second"), ("Trip/c", "c"), ("Trip/d", "bob")]);

    alice.get_json(&["rm", "Docs/Trip/c"]);
    alice.get_json(&["put", "Docs"]);
    assert_eq!(bob.get_text("Trip/c"), "c");

    // A link in the folder's position must not publish its target.
    std::fs::rename(alice.get_path("Docs/Trip"), alice.get_path("moved")).unwrap();
    alice.write_local_files(&[("private/key", "secret")]);
    std::os::unix::fs::symlink("../private", alice.get_path("Docs/Trip")).unwrap();
    assert_eq!(alice.run_command(&["put", "Docs"], b"").status.code(), Some(1));
    assert_eq!(bob.list_remote_files("Trip"), ["Trip/a", "Trip/c", "Trip/d"]);
}

#[test]
fn killed_and_concurrent_sharing_loses_no_saved_write() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner(), cluster.create_owner().user);
    let [phone, writer] = [(); 2].map(|()| cluster.recover_user(&alice.phrase));
    let (video, identity) = (generate_bytes(20 << 20), bob.get_identity());
    alice.user.get_stdout(&["put", "-", "Trip/video"], &video);
    let is_shared = AtomicBool::new(false);
    let write_files = || {
        let mut paths = Vec::new();
        while paths.len() < 3 || !is_shared.load(Ordering::Relaxed) {
            let path = format!("Trip/{:04}", paths.len());
            writer.write_local_files(&[(&path, &path)]);
            let arguments: &[&str] =
                if paths.len() % 2 == 0 { &["sync", "Trip", "Trip"] } else { &["put", &path, &path] };
            writer.get_json(arguments);
            paths.push(path);
            std::thread::sleep(Duration::from_millis(100));
        }
        paths
    };
    let share_folder = |device: &User| {
        for delay_ms in (20..400).step_by(40) {
            let mut child = device.build_command(&["share", "Trip", &identity]).spawn().unwrap();
            std::thread::sleep(Duration::from_millis(delay_ms));
            child.kill().and(child.wait()).unwrap();
        }
        wait_until("the folder is shared", || {
            let output = device.run_command(&["share", "Trip", &identity], b"");
            assert!(matches!(output.status.code(), Some(0 | 4)), "{}", String::from_utf8_lossy(&output.stderr));
            output.status.success().then_some(output.stdout)
        })
    };
    let (paths, invitation) = std::thread::scope(|scope| {
        let writes = scope.spawn(write_files);
        let results =
            [&alice.user, &phone].map(|device| scope.spawn(move || share_folder(device))).map(|thread| thread.join());
        is_shared.store(true, Ordering::Relaxed);
        (writes.join().unwrap(), results.map(Result::unwrap))
    });
    bob.get_stdout(&["accept", "-", "Trip"], &invitation[0]);
    bob.get_stdout(&["accept", "-", "Trip"], &invitation[1]);
    assert_eq!(alice.user.get_json(&["shares"])["shares"].as_array().unwrap().len(), 1);
    assert!(bob.get_stdout(&["get", "Trip/video", "-"], b"") == video);
    assert_eq!(bob.list_remote_files("Trip"), [&paths[..], &["Trip/video".to_owned()]].concat());
    paths.iter().for_each(|path| assert_eq!(bob.get_text(path), *path));
}

#[test]
fn repeated_mv_out_of_a_folder_only_removes_the_source_that_it_has_copied() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner().user, cluster.create_owner().user);
    alice.put_text("Trip/plan", "text");
    alice.share_folder("Trip", &bob, "Trip", &[]);
    alice.write_local_files(&[("photos/a", "a"), ("note", "note"), ("other/b", "b")]);
    // This is the state after the copy of an interrupted `mv`.
    for (local, remote) in [("photos", "Trip/photos"), ("photos", "moved"), ("note", "Trip/note"), ("note", "note")] {
        alice.get_json(&["put", local, remote]);
    }
    alice.get_json(&["mv", "Trip/photos", "moved"]);
    alice.get_json(&["mv", "Trip/note", "note"]);
    alice.assert_failure(&["mv", "Trip/plan", "note"], b"", 1, "already exists");
    alice.get_json(&["put", "other", "Trip/other"]);
    alice.get_json(&["mv", "Trip/other", "moved"]);
    assert_eq!(alice.list_remote_files("/"), ["Trip/plan", "moved/a", "moved/other/b", "note"]);
}

#[test]
fn watching_sync_follows_a_folder_into_its_share() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner(), cluster.create_owner().user);
    let desktop = cluster.recover_user(&alice.phrase);
    alice.user.put_text("Trip/a", "first");
    let mut watcher = desktop.build_command(&["sync", "home", "--watch"]).spawn().unwrap();
    let wait_for_text = |text: &str| {
        wait_until(text, || {
            std::fs::read(desktop.get_path("home/Trip/a")).ok().filter(|bytes| bytes == text.as_bytes())
        })
    };
    wait_for_text("first");
    alice.user.share_folder("Trip", &bob, "Trip", &[]);
    bob.put_text("Trip/a", "second");
    wait_for_text("second");
    desktop.write_local_files(&[("home/Trip/a", "third")]);
    wait_until("the edit is saved", || (bob.get_text("Trip/a") == "third").then_some(()));
    watcher.kill().and(watcher.wait()).unwrap();
    assert_eq!(bob.list_remote_files("/"), ["Trip/a"]);
}

#[test]
fn file_that_is_newer_than_a_roll_back_is_stored_after_its_folder_has_moved() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner(), cluster.create_owner().user);
    let (desktop, laptop) = (&alice.user, cluster.recover_user(&alice.phrase));
    desktop.put_text("Trip/plan", "plan");
    desktop.share_folder("Trip", &bob, "Trip", &[]);
    desktop.get_json(&["export", "vault.archive"]);
    laptop.write_local_files(&[("home/Trip/later", "later")]);
    laptop.get_json(&["sync", "home"]);
    desktop.get_json(&["import", "vault.archive", "--roll-back"]);
    desktop.get_json(&["mv", "Trip", "Rome"]);
    laptop.get_json(&["sync", "home"]);
    assert_eq!(desktop.list_remote_files("/"), ["Rome/plan", "Trip/later"]);
}
