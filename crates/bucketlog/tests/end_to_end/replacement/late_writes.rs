//! Writes that primaries save while a partition hides from them that an import has replaced their bucket.

use bucketlog::cluster::Signal;
use bucketlog_api::Session;

use super::{get_file, start_large_cluster};
use crate::api::{create_device, wait_for_state};
use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, wait_until};
use crate::migration::list_other_providers;

/// Imports `archive` to other providers, and leaves the `primaries` paused.
fn import_unnoticed(cluster: &TestCluster, user: &User, primaries: &[String; 3]) {
    // The restart ends the primaries' connections to the ledger, which would otherwise buffer the fence.
    primaries.iter().for_each(|primary| cluster.pause_node(primary));
    cluster.kill_node("ledger-0");
    block_on(cluster.cluster.start_node("ledger-0")).unwrap();
    let destination = list_other_providers(user, primaries).join(",");
    user.get_json(&["import", "archive", "--roll-back", "--providers", &destination, "--timeout", "40s"]);
}

fn resume_without_ledger(cluster: &TestCluster, primaries: &[String; 3]) {
    cluster.kill_node("ledger-0");
    primaries.iter().for_each(|primary| cluster.cluster.signal_node(primary, Signal::CONT).unwrap());
}

#[test]
fn device_keeps_the_writes_that_a_partitioned_bucket_saved_after_its_import() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let [device, appender] = [(); 2].map(|()| cluster.recover_user(&phrase));
    ["edited", "removed", "deleted/file", "contested"].iter().for_each(|path| device.put_text(path, "archived"));
    appender.append_blob(b"archived");
    let member = cluster.create_owner().user;
    device.put_text("Trip/plan", "archived");
    device.share_folder("Trip", &member, "Trip", &[]);
    user.get_json(&["export", "archive"]);
    device.put_text("rolled-back", "text");
    user.get_json(&["audit", "--full"]);

    import_unnoticed(&cluster, &user, &primaries);
    user.put_text("contested", "current");
    resume_without_ledger(&cluster, &primaries);
    ["edited", "contested", "new/file", "Trip/plan"].iter().for_each(|path| device.put_text(path, "late"));
    device.get_json(&["rm", "removed", "--keep-history"]);
    device.get_json(&["rm", "deleted"]);
    let sequence = appender.append_blob(b"late");

    cluster.start_all();
    wait_until("the device has switched", || {
        let output = device.run_command(&["ls"], b"");
        String::from_utf8_lossy(&output.stderr).contains("now uses bucket 1").then_some(())
    });
    let files = user.get_json(&["ls"])["files"].take();
    let files = files.as_array().unwrap().iter().filter(|item| item["type"] == "file");
    let mut contents = Vec::from_iter(files.map(|item| get_file(&user, item["path"].as_str().unwrap())));
    contents.sort();
    assert_eq!(contents, ["current", "late", "late", "late", "late"]);
    assert_eq!(["edited", "new/file", "Trip/plan"].map(|path| get_file(&user, path)), ["late"; 3]);

    wait_until("the appender's command fails", || (!appender.run_command(&["ls"], b"").status.success()).then_some(()));
    appender.assert_failure(&["ls"], b"", 1, &format!("lacks the entries [{sequence}]"));
    appender.get_json(&["switch"]);
    assert_eq!(get_file(&appender, "edited"), "late");
}

#[test]
fn guests_members_and_sessions_keep_the_writes_that_a_partitioned_bucket_saved_after_its_import() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    ["guest", "session", "Trip/member", "Trip/laptop", "Trip/session"]
        .iter()
        .for_each(|path| user.put_text(path, "archived"));
    let (guest, member) = (cluster.create_user(), cluster.create_owner());
    guest.join_bucket(&user, &[]);
    user.share_folder("Trip", &member.user, "Trip", &[]);
    let laptop = cluster.recover_user(&member.phrase);
    assert_eq!([get_file(&guest, "guest"), get_file(&laptop, "Trip/laptop")], ["archived"; 2]);
    member.user.put_text("Trip/rolled-back", "archived");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let session = runtime.block_on(create_device(&cluster).sign_in(&phrase)).unwrap();
    let old_bucket = session.get_bucket_id();
    let bases = ["session", "Trip/session"]
        .map(|path| (path, runtime.block_on(session.read_file(path, None)).unwrap().version));
    user.get_json(&["export", "archive"]);
    member.user.put_text("Trip/rolled-back", "omitted");
    user.get_json(&["audit", "--full"]);

    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["share", "Trip", &member.user.get_key()]);
    resume_without_ledger(&cluster, &primaries);
    guest.put_text("guest", "late");
    member.user.put_text("Trip/member", "late");
    laptop.put_text("Trip/laptop", "late");
    laptop.get_stdout(&["put", "-", "Trip/large"], &generate_bytes(200_000));
    for (path, base) in bases {
        runtime.block_on(session.write_file(path, "late".into(), Some(base))).unwrap();
    }

    cluster.start_all();
    wait_until("the guest notices the import", || (!guest.run_command(&["ls"], b"").status.success()).then_some(()));
    guest.assert_failure(&["ls"], b"", 1, "cannot copy guest,");
    guest.join_bucket(&user, &[]);
    assert_eq!(get_file(&user, "guest"), "late");
    wait_until("the member has copied its write", || {
        member.user.run_command(&["get", "Trip/member", "-"], b"");
        (get_file(&user, "Trip/member") == "late").then_some(())
    });
    // The member's other device has recorded the new bucket, and the cache lacks the contents of a large file.
    laptop.assert_failure(&["get", "Trip/laptop", "-"], b"", 1, "the new bucket lacks Trip/large,");
    assert_eq!([get_file(&laptop, "Trip/laptop"), get_file(&user, "Trip/laptop")], ["late"; 2]);
    // An idle session looks for a successor only every 5 minutes.
    runtime.block_on(async { session.create_document("note").unwrap().set_contents("text".into()).await.unwrap() });
    wait_until("the session has switched", || (session.get_bucket_id() != old_bucket).then_some(()));
    runtime.block_on(wait_for_state(&session, async |_| session.read_file("Trip/session", None).await.is_ok()));
    assert_eq!(
        ["session", "Trip/session", "Trip/rolled-back"].map(|path| get_file(&user, path)),
        ["late", "late", "archived"]
    );

    // A copy that was removed does not return.
    user.get_json(&["rm", "Trip/member"]);
    member.user.assert_failure(&["get", "Trip/member", "-"], b"", 1, "Trip/member");
}

/// Has a session save `diary` and `project/private` in a replaced vault whose successor shares `project`, and then switch.
fn write_below_a_later_share(check_session: impl FnOnce(Session, &dyn Fn() -> Session)) {
    let cluster = start_large_cluster();
    let (Owner { user, phrase, primaries }, member) = (cluster.create_owner(), cluster.create_owner().user);
    user.put_text("project/plan", "archived");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let device = create_device(&cluster);
    let sign_in = || runtime.block_on(device.sign_in(&phrase)).unwrap();
    let session = sign_in();
    runtime.block_on(session.read_file("project/plan", None)).unwrap();
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["share", "project", &member.get_key()]);
    resume_without_ledger(&cluster, &primaries);
    for path in ["diary", "project/private"] {
        runtime.block_on(session.write_file(path, "late".into(), None)).unwrap();
    }

    cluster.start_all();
    wait_until("an edit has reached the successor", || {
        let text = format!("{:?}", generate_bytes(8));
        runtime.block_on(async { session.create_document("note").unwrap().set_contents(text.into()).await.unwrap() });
        user.run_command(&["get", "note", "-"], b"").status.success().then_some(())
    });
    wait_until("the session has copied the file", || {
        user.run_command(&["ls", "diary"], b"").status.success().then_some(())
    });
    assert!(!user.run_command(&["get", "project/private", "-"], b"").status.success());
    assert_eq!(get_file(&user, "diary"), "late");
    check_session(session, &sign_in);
}

#[test]
fn late_write_below_a_later_share_keeps_no_other_file_from_being_copied() {
    write_below_a_later_share(|_, _| {});
}

/// Returns the paths of the failed edits that name a late write.
fn list_late_paths(session: &Session) -> Vec<String> {
    let edits = session.get_status().failed_edits.into_iter();
    edits.filter(|edit| edit.error.message.starts_with("the new bucket lacks")).map(|edit| edit.path).collect()
}

#[test]
fn session_keeps_reporting_a_late_write_that_it_cannot_copy() {
    write_below_a_later_share(|session, sign_in| {
        wait_until("the status has the report", || (list_late_paths(&session) == ["project/private"]).then_some(()));
        drop(session);
        let session = sign_in();
        assert_eq!(list_late_paths(&session), ["project/private"]);
        block_on(session.discard_edits("project/private")).unwrap();
        assert!(list_late_paths(&session).is_empty());
        assert!(list_late_paths(&sign_in()).is_empty());
    });
}

#[test]
fn member_session_reports_late_changes_until_it_repeats_them() {
    let cluster = start_large_cluster();
    let (Owner { user, primaries, .. }, member) = (cluster.create_owner(), cluster.create_owner());
    ["Trip/plan", "Trip/deleted"].iter().for_each(|path| user.put_text(path, "archived"));
    user.share_folder("Trip", &member.user, "Trip", &["--delete"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let session = runtime.block_on(create_device(&cluster).sign_in(&member.phrase)).unwrap();
    runtime.block_on(session.read_file("Trip/plan", None)).unwrap();
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["share", "Trip", &member.user.get_key(), "--delete"]);
    resume_without_ledger(&cluster, &primaries);
    runtime.block_on(session.delete_tree("Trip/deleted")).unwrap();
    runtime.block_on(session.write_file("Trip/large", generate_bytes(1_200_000), None)).unwrap();

    cluster.start_all();
    wait_until("the session reports both paths", || {
        runtime.block_on(session.read_file("Trip/plan", None)).ok();
        (list_late_paths(&session) == ["Trip/deleted", "Trip/large"]).then_some(())
    });
    runtime.block_on(session.delete_tree("Trip/deleted")).unwrap();
    assert_eq!(list_late_paths(&session), ["Trip/large"]);
    runtime.block_on(session.write_file("Trip/large", "repeated".into(), None)).unwrap();
    wait_until("the report has ended", || list_late_paths(&session).is_empty().then_some(()));
}

#[test]
fn guest_copies_small_late_files_and_names_its_other_late_changes() {
    let cluster = start_large_cluster();
    let (Owner { user, primaries, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    ["deleted/file", "source"].iter().for_each(|path| user.put_text(path, path));
    guest.join_bucket(&user, &["--delete"]);
    assert_eq!(get_file(&guest, "source"), "source");
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["grant", &guest.get_key(), "--delete"]);
    resume_without_ledger(&cluster, &primaries);
    guest.get_json(&["rm", "deleted"]);
    std::fs::create_dir(guest.get_path("small")).unwrap();
    let small_paths = ["small/first", "small/second"];
    small_paths.iter().for_each(|path| std::fs::write(guest.get_path(path), path).unwrap());
    guest.get_json(&["put", "small", "small"]);
    guest.get_json(&["mv", "source", "destination"]);
    guest.get_stdout(&["put", "-", "destination"], &generate_bytes(200_000));

    cluster.start_all();
    let stderr = wait_until("the guest notices the import", || {
        Some(String::from_utf8(guest.run_command(&["ls"], b"").stderr).unwrap())
            .filter(|text| text.contains("an import"))
    });
    assert!(stderr.contains("lacks destination, the removal of deleted, the removal of source, which"), "{stderr}");
    assert_eq!(small_paths.map(|path| get_file(&user, path)), small_paths);
    assert_eq!(get_file(&user, "source"), "source");
    assert_eq!(get_file(&guest, "deleted/file"), "deleted/file");
}

#[test]
fn guest_names_all_late_files_and_deletions_of_renamed_and_rewritten_paths() {
    let cluster = start_large_cluster();
    let (Owner { user, primaries, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    ["source", "rewritten", "reused"].iter().for_each(|path| user.put_text(path, path));
    user.get_json(&["mv", "reused", "moved"]);
    user.put_text("reused", "another file");
    guest.join_bucket(&user, &["--delete"]);
    assert_eq!(get_file(&guest, "source"), "source");
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["grant", &guest.get_key(), "--delete"]);
    resume_without_ledger(&cluster, &primaries);
    guest.get_json(&["mv", "source", "destination"]);
    ["destination", "rewritten", "moved"].iter().for_each(|path| drop(guest.get_json(&["rm", path])));
    guest.put_text("rewritten", "late");
    std::fs::create_dir(guest.get_path("large")).unwrap();
    let large_paths = Vec::from_iter((0..22).map(|index| format!("large/{index:02}")));
    large_paths.iter().for_each(|path| std::fs::write(guest.get_path(path), generate_bytes(500_000)).unwrap());
    guest.get_json(&["put", "large", "large"]);

    cluster.start_all();
    let stderr = wait_until("the guest notices the import", || {
        Some(String::from_utf8(guest.run_command(&["ls"], b"").stderr).unwrap())
            .filter(|text| text.contains("an import"))
    });
    let is_copied = |path: &str| user.run_command(&["ls", path], b"").status.success();
    let mut expected = Vec::from_iter(["source", "rewritten", "moved"].map(|path| format!("the removal of {path}")));
    expected.extend(large_paths.into_iter().filter(|path| !stderr.contains(path) && !is_copied(path)));
    expected.retain(|name| !stderr.contains(name));
    assert!(expected.is_empty(), "{expected:?} are not named in {stderr}");
    assert!(!stderr.contains("reused"), "{stderr}");
    assert_eq!(get_file(&user, "rewritten"), "late");
}

#[test]
fn late_deletion_of_a_renamed_file_is_named_by_its_former_path() {
    let cluster = start_large_cluster();
    let (Owner { user, primaries, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    user.put_text("source", "archived");
    guest.join_bucket(&user, &["--delete"]);
    assert_eq!(get_file(&guest, "source"), "archived");
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["grant", &guest.get_key(), "--delete"]);
    resume_without_ledger(&cluster, &primaries);
    guest.get_json(&["mv", "source", "destination"]);
    guest.get_json(&["rm", "destination"]);

    cluster.start_all();
    let stderr = wait_until("the guest notices the import", || {
        Some(String::from_utf8(guest.run_command(&["ls"], b"").stderr).unwrap())
            .filter(|text| text.contains("an import"))
    });
    assert!(stderr.contains("lacks the removal of source, which"), "{stderr}");
}

#[test]
fn late_append_of_a_guest_is_reported() {
    let cluster = start_large_cluster();
    let (Owner { user, primaries, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    guest.join_bucket(&user, &[]);
    guest.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    resume_without_ledger(&cluster, &primaries);
    let sequence = guest.append_blob(b"late");

    cluster.start_all();
    let stderr = wait_until("the guest notices the import", || {
        Some(String::from_utf8(guest.run_command(&["ls"], b"").stderr).unwrap())
            .filter(|text| text.contains("an import"))
    });
    assert!(stderr.contains(&format!("lacks the entries [{sequence}]")), "the guest's late entry is not named");
}

/// An expected failure. See `journal/bugs/known-partitioned-bucket-saves-after-import.md`.
#[test]
#[should_panic(expected = "the large file is not copied")]
fn large_late_file_of_a_guest_is_copied() {
    let cluster = start_large_cluster();
    let (Owner { user, primaries, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    guest.join_bucket(&user, &[]);
    guest.put_text("small", "archived");
    user.get_json(&["export", "archive"]);
    user.get_json(&["audit", "--full"]);
    import_unnoticed(&cluster, &user, &primaries);
    user.get_json(&["grant", &guest.get_key()]);
    resume_without_ledger(&cluster, &primaries);
    guest.get_stdout(&["put", "-", "large"], &generate_bytes(200_000));

    cluster.start_all();
    wait_until("the guest notices the import", || {
        String::from_utf8_lossy(&guest.run_command(&["ls"], b"").stderr).contains("an import").then_some(())
    });
    assert!(user.run_command(&["ls", "large"], b"").status.success(), "the large file is not copied");
}
