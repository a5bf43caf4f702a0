//! Transfers whose directory changes its bucket, or whose files move between buckets.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bucketlog_vault::files::{GarbageOptions, MoveConditions, NamespaceSyncSession, SkipReason};
use itertools::iproduct;

use crate::support::parse_path;
use crate::users::{TestNetwork, User, UserDevice};

/// Returns a user, two of its devices and another user's device. The first device has synchronized `files` below `home`.
async fn create_devices(files: &[&str]) -> (User, [UserDevice; 3]) {
    let network = TestNetwork::default();
    let user = network.create_user();
    let (laptop, desktop) = (user.open_device().await, user.open_device().await);
    for (path, text) in files.iter().map(|file| file.split_once('=').unwrap()) {
        laptop.device.write_at(&format!("home/{path}"), text, 1000);
    }
    laptop.sync_tree("home").await;
    desktop.vault().refresh().await.unwrap();
    (user, [laptop, desktop, network.create_user().open_device().await])
}

async fn list_failures(device: &UserDevice, path: &str) -> Vec<String> {
    let skipped = device.run_sync(path, path).await.unwrap().report.skipped;
    let failures = skipped.iter().filter(|skipped| skipped.reason.is_failure());
    failures
        .map(|skipped| skipped.path.strip_prefix(device.device.get_path(path)).unwrap().display().to_string())
        .collect()
}

#[tokio::test]
async fn edits_of_one_folder_stay_out_of_the_next_folder_at_its_path() {
    let (_, [laptop, desktop, member]) = create_devices(&["client/contract=first", "client/same=same"]).await;
    desktop.share_with("home/client", &member, "first").await;
    laptop.sync_tree("home").await;
    laptop.device.run_script("cd home/client; printf revised > contract; mkdir new; printf invoice > new/invoice");
    desktop.rename_path("home/client", "home/old").await;
    desktop.write_text("home/client/contract", "second").await;
    desktop.share_with("home/client", &member, "second").await;
    let (local, remote) = (laptop.device.get_path("home"), parse_path("home"));
    assert!(laptop.run_put(&local, &remote).await.unwrap().error.is_some());
    assert!(laptop.run_get(&remote, &local, None).await.unwrap().error.is_some());
    for _ in 0..2 {
        assert_eq!(list_failures(&laptop, "home").await, ["client/contract", "client/new"]);
    }
    assert_eq!(member.read_files().await, ["first/contract=first", "first/same=same", "second/contract=second"]);

    laptop.device.run_script("cd home/client; mv contract new ../old; printf later > later");
    laptop.sync_tree("home").await;
    let expected = [
        "first/contract=revised",
        "first/new/invoice=invoice",
        "first/same=same",
        "second/contract=second",
        "second/later=later",
    ];
    assert_eq!(member.read_files().await, expected);
}

#[tokio::test]
async fn private_changes_stay_out_of_an_accepted_folder() {
    let (_, [laptop, desktop, friend]) =
        create_devices(&["work/diary=private", "work/license=text", "work/same=same"]).await;
    laptop.device.run_script("cd home/work; printf edited > diary; rm license");
    desktop.rename_path("home/work", "home/private").await;
    friend.write_text("shared/license", "text").await;
    friend.share_with("shared", &desktop, "home/work").await;
    assert_eq!(list_failures(&laptop, "home").await, ["work/diary"]);
    assert_eq!(friend.read_files().await, ["shared/license=text"]);

    let (local, remote) = (laptop.device.get_path("home/work/diary"), parse_path("home/work/diary"));
    laptop.run_put(&local, &remote).await.unwrap().into_result().unwrap();
    laptop.sync_tree("home").await;
    assert_eq!(friend.read_files().await, ["shared/diary=edited", "shared/license=text"]);
}

#[tokio::test]
async fn new_file_enters_a_folder_only_if_its_empty_directory_was_accepted() {
    for is_replaced in [false, true] {
        let (_, [laptop, desktop, friend]) = create_devices(&["note=note"]).await;
        laptop.device.run_script("mkdir home/work");
        laptop.sync_tree("home").await;
        if is_replaced {
            desktop.rename_path("home/work", "home/private").await;
        }
        friend.write_text("shared/license", "text").await;
        friend.share_with("shared", &desktop, "home/work").await;
        laptop.device.write_local("home/work/new", "new");
        assert_eq!(list_failures(&laptop, "home").await, ["work/new"][..usize::from(is_replaced)]);
        assert_eq!(
            friend.read_files().await,
            ["shared/license=text", "shared/new=new"][..2 - usize::from(is_replaced)]
        );
    }
}

#[tokio::test]
async fn put_keeps_a_private_source_out_of_an_accepted_folder() {
    let (_, [laptop, desktop, friend]) = create_devices(&["note=note"]).await;
    let put_tree =
        async |local: &str| laptop.run_put(&laptop.device.get_path(local), &parse_path("work")).await.unwrap();
    laptop.device.write_local("work/diary", "private");
    put_tree("work").await.into_result().unwrap();
    desktop.rename_path("work", "private").await;
    friend.write_text("shared/license", "text").await;
    friend.share_with("shared", &desktop, "work").await;
    put_tree("work").await.into_result().unwrap();
    laptop.device.write_local("work/new", "private");
    assert!(put_tree("work").await.error.is_some());
    laptop.device.write_local("other/diary", "public");
    put_tree("other").await.into_result().unwrap();
    assert_eq!(friend.read_files().await, ["shared/diary=public", "shared/license=text"]);
}

#[tokio::test]
async fn edit_of_a_file_that_left_before_share_stays_private() {
    let (_, [laptop, desktop, member]) = create_devices(&["trip/passport=private", "trip/plan=plan"]).await;
    laptop.device.run_script("cd home/trip; printf edited > passport; printf edited > plan");
    desktop.rename_path("home/trip/passport", "home/passport").await;
    desktop.share_with("home/trip", &member, "trip").await;
    assert_eq!(list_failures(&laptop, "home").await, ["trip/passport"]);
    assert_eq!(member.read_files().await, ["trip/plan=edited"]);
}

#[tokio::test]
async fn member_cannot_include_what_a_parent_ignores() {
    let (_, [laptop, desktop, member]) = create_devices(&[".bucketlogignore=*.key", "trip/inner/a.key=secret"]).await;
    desktop.share_with("home/trip", &member, "trip").await;
    for rules in ["!*.key", "*"] {
        member.write_text("trip/.bucketlogignore", rules).await;
        for path in ["home", "home"] {
            laptop.sync_tree(path).await;
        }
        laptop.device.run_script("mkdir -p copy; cp -a home/. copy");
        laptop.run_put(&laptop.device.get_path("copy/trip/inner"), &parse_path("home/trip/inner")).await.ok();
        assert_eq!(member.read_files().await, [format!("trip/.bucketlogignore={rules}")]);
    }
}

#[tokio::test]
async fn removed_ignore_file_stays_while_a_folder_needs_it() {
    let (_, [laptop, desktop, member]) = create_devices(&[".bucketlogignore=*.key", "trip/a.key=secret"]).await;
    desktop.share_with("home/trip", &member, "trip").await;
    desktop.remove_tree(&parse_path("home/.bucketlogignore")).await.unwrap();
    assert!(laptop.sync_tree("home").await.skipped.iter().any(|item| item.reason == SkipReason::IgnoresLocalPaths));
    assert_eq!(member.read_files().await, [""; 0]);
    laptop.device.run_script("rm home/trip/a.key");
    assert_eq!(laptop.sync_tree("home").await.removed_locally, [parse_path("home/.bucketlogignore")]);
}

#[tokio::test]
async fn share_keeps_offline_removals_unless_the_directory_was_deleted() {
    let (_, [laptop, desktop, member]) = create_devices(&["trip/old/a=a", "trip/b=b", "work/c=c"]).await;
    laptop.device.run_script("cd home; mv trip/old trip/new; rm trip/b");
    desktop.share_with("home/trip", &member, "trip").await;
    desktop.share_with("home/work", &member, "work").await;
    laptop.device.run_script("rm -r home/work");
    laptop.sync_tree("home").await;
    assert_eq!(member.read_files().await, ["trip/new/a=a", "work/c=c"]);
}

#[tokio::test]
async fn share_during_an_upload_keeps_its_removal() {
    let (_, [laptop, desktop, member]) = create_devices(&["trip/passport=private", "trip/plan=plan"]).await;
    laptop.device.run_script("rm home/trip/passport");
    laptop.device.log.fail_after(0);
    assert!(!laptop.run_sync("home", "home").await.is_ok_and(|transfer| transfer.error.is_none()));
    laptop.device.log.resume();
    desktop.share_with("home/trip", &member, "trip").await;
    laptop.sync_tree("home").await;
    assert_eq!(member.read_files().await, ["trip/plan=plan"]);
}

#[tokio::test]
async fn outdated_directories_give_the_members_nothing() {
    let (user, [laptop, desktop, member]) =
        create_devices(&["trip/papers/passport=private", "trip/papers/plan=old"]).await;
    let [nested, moved, restored] = [user.open_device().await, user.open_device().await, user.open_device().await];
    nested.sync_tree("home/trip/papers").await;
    moved.sync_tree("home").await;
    moved.sync_tree("home/trip").await;
    moved.device.run_script("mv home/trip moved");
    laptop.device.run_script(&format!("cp -a home backup; cp -a home {}", restored.device.get_path("home").display()));
    desktop.delete_tree(&parse_path("home/trip/papers/passport")).await.unwrap();
    desktop.write_text("home/trip/papers/plan", "new").await;
    desktop.share_with("home/trip", &member, "trip").await;
    laptop.sync_tree("home").await;
    laptop.device.run_script("rm -r home/trip; cp -a backup/trip home");
    let runs = [
        (&nested, "home/trip", "home/trip"),
        (&moved, "moved", "home/trip"),
        (&restored, "home", "home"),
        (&laptop, "home", "home"),
    ];
    for (device, local, remote) in runs {
        for _ in 0..2 {
            device.run_sync(local, remote).await.unwrap().into_result().unwrap();
        }
        assert_eq!(member.read_files().await, ["trip/papers/plan=new"], "{local}");
        assert!(device.read_local_files(local).iter().any(|file| file.ends_with("papers/plan=new")));
    }
}

#[tokio::test]
async fn get_keeps_the_bases_of_a_deleted_folder() {
    let (_, [laptop, desktop, member]) = create_devices(&["plan=plan", "work/notes=notes"]).await;
    desktop.share_with("home/work", &member, "work").await;
    desktop.write_text("home/work/salaries", "salaries").await;
    laptop.sync_tree("home").await;
    desktop.delete_tree(&parse_path("home/work")).await.unwrap();
    laptop.run_get(&parse_path("home"), &laptop.device.get_path("home"), None).await.unwrap().into_result().unwrap();
    laptop.sync_tree("home").await;
    assert_eq!(desktop.read_files().await, ["home/plan=plan"]);
}

#[tokio::test]
async fn restore_from_before_share_is_an_edit_until_get_cancels_it() {
    for is_cancelled in [true, false] {
        let (_, [laptop, desktop, member]) = create_devices(&["trip/passport=private", "trip/plan=draft"]).await;
        let version = desktop.vault().refresh().await.unwrap() - 1;
        laptop.device.run_script("rm home/trip/passport; printf public > home/trip/plan");
        laptop.sync_tree("home").await;
        desktop.share_with("home/trip", &member, "trip").await;
        member.write_text("trip/plan", "later").await;
        laptop.sync_tree("home").await;
        let (local, remote) = (laptop.device.get_path("home/trip"), parse_path("home/trip"));
        for version in [Some(version)].into_iter().chain(is_cancelled.then_some(None)) {
            assert_eq!(laptop.run_get(&remote, &local, version).await.unwrap().into_result().unwrap().copies, []);
        }
        laptop.sync_tree("home").await;
        let expected: &[&str] =
            if is_cancelled { &["trip/plan=later"] } else { &["trip/passport=private", "trip/plan=draft"] };
        assert_eq!(member.read_files().await, expected);
    }
}

#[tokio::test]
async fn pass_that_fails_after_its_local_removals_removes_nothing_from_a_moved_folder() {
    let (_, [laptop, desktop, member]) = create_devices(&["trip/a=a", "trip/b=b"]).await;
    desktop.share_with("home/trip", &member, "trip").await;
    laptop.sync_tree("home").await;
    desktop.rename_path("home/trip", "home/rome").await;
    desktop.write_text("home/trip/large", &"x".repeat(100_000)).await;
    laptop.vault().refresh_history().await.unwrap();
    let sync_tree = laptop.run_sync("home/trip", "home/trip");
    let wait_for_removal = async {
        while laptop.device.get_path("home/trip/a").exists() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_removal => {}
        _ = sync_tree => {}
    }
    laptop.run_sync("home/trip", "home/rome").await.unwrap().into_result().unwrap();
    assert!(member.read_files().await.starts_with(&["trip/a=a".into(), "trip/b=b".into()]));
}

#[tokio::test]
async fn file_that_moves_into_a_failing_bucket_stays_stored() {
    for is_offline in [false, true] {
        let (_, [laptop, desktop, member]) =
            create_devices(&["photo=the only photo", "other=x", "trip/plan=plan"]).await;
        let attachment = desktop.share_with("home/trip", &member, "trip").await;
        let log = laptop.separate_share_log(&attachment);
        laptop.sync_tree("home").await;
        laptop.device.run_script("cd home; mv photo trip/renamed; rm other");
        log.set_offline(is_offline);
        log.control.send_modify(|control| control.quota_bytes = Some(0));
        let skipped = laptop.run_sync("home", "home").await.unwrap().report.skipped;
        let reason = &skipped.iter().find(|skipped| skipped.path.ends_with("photo")).unwrap().reason;
        assert!(reason.to_string().contains("`bucketlog rm --keep-history`"), "{reason}");
        assert_eq!(desktop.read_files().await, ["home/photo=the only photo", "home/trip/plan=plan"]);
        log.set_offline(false);
        log.resume();
        assert_eq!(laptop.sync_tree("home").await.removed_remotely, [parse_path("home/photo")]);
        assert_eq!(desktop.read_files().await, ["home/trip/plan=plan", "home/trip/renamed=the only photo"]);
    }
}

#[tokio::test]
async fn continuous_sync_removes_nothing_while_a_folder_is_being_deleted() {
    let (_, [laptop, desktop, member]) = create_devices(&["trip/a=a", "trip/b=b", "trip/c=c"]).await;
    desktop.share_with("home/trip", &member, "trip").await;
    let mut session = NamespaceSyncSession::new(&laptop, &laptop.device.get_path("home"), &parse_path("home"), true);
    for script in ["true", "rm home/trip/a", "rm home/trip/b", "rm -r home/trip", "rm home/trip/c"] {
        laptop.device.run_script(script);
        assert_eq!(session.run_sync().await.unwrap().into_result().unwrap().removed_remotely, []);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    session.run_sync().await.unwrap().into_result().unwrap();
    assert_eq!(member.read_files().await, ["trip/a=a", "trip/b=b"]);
}

#[tokio::test]
async fn old_copy_of_one_folder_stays_out_of_the_next_folder_at_its_path() {
    for (command, is_left) in iproduct!(["sync", "get", "put"], [false, true]) {
        let (user, [laptop, desktop, friend]) = create_devices(&["note=note"]).await;
        friend.write_text("first/contract", "first").await;
        friend.write_text("first/invoices/may", "first").await;
        friend.share_with("first", &desktop, "home/client").await;
        laptop.sync_tree("home").await;
        match is_left {
            true => _ = desktop.remove_tree(&parse_path("home/client")).await.unwrap(),
            false => _ = desktop.rename_path("home/client", "home/old").await,
        }
        let other = user.network.create_user().open_device().await;
        other.write_text("second/contract", "second").await;
        other.share_with("second", &desktop, "home/client").await;

        let new = user.open_device().await;
        new.device.run_script(&format!("cp -r '{}' home", laptop.device.get_path("home").display()));
        let (local, remote) = (new.device.get_path("home"), parse_path("home"));
        match command {
            "get" => assert!(new.run_get(&remote, &local, None).await.unwrap().error.is_some()),
            "put" => assert!(new.run_put(&local, &remote).await.unwrap().error.is_some()),
            _ => {}
        }
        for _ in 0..2 {
            assert_eq!(list_failures(&new, "home").await, ["client/contract", "client/invoices"], "{command}");
        }
        assert_eq!(other.read_files().await, ["second/contract=second"], "{command}");

        new.device.run_script("cd home/client; rm -r contract invoices; printf later > later");
        new.sync_tree("home").await;
        assert_eq!(other.read_files().await, ["second/contract=second", "second/later=later"], "{command}");
    }
}

/// Returns the permission bits and the modification time in seconds of the local path `name`.
fn read_attributes(device: &UserDevice, name: &str) -> (u32, i64) {
    let metadata = device.device.get_path(name).metadata().unwrap();
    (metadata.mode() & 0o777, metadata.mtime())
}

#[tokio::test]
async fn put_and_get_transfer_the_attributes_of_a_folders_directory() {
    let (_, [laptop, desktop, member]) = create_devices(&["note=note"]).await;
    let put_tree = async || laptop.run_put(&laptop.device.get_path("work"), &parse_path("work")).await.unwrap();
    laptop.device.write_local("work/trip/plan", "plan");
    put_tree().await.into_result().unwrap();
    desktop.share_with("work/trip", &member, "trip").await;
    laptop.device.run_script("chmod 700 work/trip; touch -d @1000 work/trip; touch -d @2000 work");
    put_tree().await.into_result().unwrap();
    let local = desktop.device.get_path("restored");
    desktop.run_get(&parse_path("work"), &local, None).await.unwrap().into_result().unwrap();
    assert_eq!(
        (read_attributes(&desktop, "restored/trip"), read_attributes(&desktop, "restored").1),
        ((0o700, 1000), 2000)
    );

    // An unchanged source undoes no other device's `chmod`.
    desktop.device.run_script("chmod 750 restored/trip");
    desktop.run_sync("restored", "work").await.unwrap().into_result().unwrap();
    put_tree().await.into_result().unwrap();
    assert_eq!(laptop.get_item(&parse_path("work/trip")).unwrap().node.mode, 0o750);
}

#[tokio::test]
async fn sync_transfers_the_mode_of_a_folders_directory() {
    let (user, [laptop, desktop, member]) = create_devices(&["trip/plan=plan"]).await;
    laptop.device.run_script("chmod 755 home/trip");
    laptop.sync_tree("home").await;
    desktop.share_with("home/trip", &member, "trip").await;
    desktop.sync_tree("home").await;
    for (writer, reader, mode) in [(&laptop, &desktop, 0o700), (&desktop, &laptop, 0o775), (&laptop, &desktop, 0o750)] {
        writer.device.run_script(&format!("chmod {mode:o} home/trip"));
        writer.sync_tree("home").await;
        let entry_count = user.bucket.entries.lock().len();
        for device in [reader, writer] {
            device.sync_tree("home").await;
            assert_eq!(read_attributes(device, "home/trip").0, mode);
        }
        assert_eq!(user.bucket.entries.lock().len(), entry_count);
    }
}

#[tokio::test]
async fn first_sync_after_share_transfers_a_changed_mode_of_the_folders_directory() {
    let (_user, [laptop, desktop, member]) = create_devices(&["trip/plan=plan"]).await;
    laptop.device.run_script("chmod 700 home/trip");
    laptop.sync_tree("home").await;
    desktop.share_with("home/trip", &member, "trip").await;
    laptop.device.run_script("chmod 755 home/trip");
    for device in [&laptop, &desktop] {
        device.sync_tree("home").await;
        assert_eq!(read_attributes(device, "home/trip").0, 0o755);
    }
}

/// Returns a user's devices, and the owner of a folder that has taken the path `home/trip` from one with `photos/old`.
async fn reuse_path(is_left: bool) -> (User, [UserDevice; 3]) {
    let (user, [laptop, desktop, friend]) = create_devices(&["note=note"]).await;
    friend.write_text("first/photos/old", "first").await;
    friend.share_with("first", &desktop, "home/trip").await;
    laptop.sync_tree("home").await;
    match is_left {
        true => _ = desktop.remove_tree(&parse_path("home/trip")).await.unwrap(),
        false => _ = desktop.rename_path("home/trip", "home/archive").await,
    }
    laptop.sync_tree("home").await;
    let other = user.network.create_user().open_device().await;
    other.write_text("second/plan", "second").await;
    other.share_with("second", &desktop, "home/trip").await;
    (user, [laptop, desktop, other])
}

#[tokio::test]
async fn new_directory_of_a_synchronized_one_enters_a_folder_at_a_reused_path() {
    for (is_left, root, command) in iproduct!([false, true], ["home", "home/trip"], ["sync", "put"]) {
        let (_, [laptop, _, other]) = reuse_path(is_left).await;
        laptop.device.write_local("home/trip/photos/new", "new");
        let (local, remote) = (laptop.device.get_path(root), parse_path(root));
        if command == "put" {
            laptop.run_put(&local, &remote).await.unwrap().into_result().unwrap();
        }
        assert_eq!(list_failures(&laptop, root).await, [""; 0], "{is_left} {root} {command}");
        assert_eq!(other.read_files().await, ["second/photos/new=new", "second/plan=second"]);
    }
}

#[tokio::test]
async fn first_sync_at_a_reused_path_fails_only_for_a_possible_copy_and_until_put() {
    for (is_left, name) in iproduct!([false, true], ["photos", "maps"]) {
        let (user, [_, _, other]) = reuse_path(is_left).await;
        let (device, root) = (user.open_device().await, format!("home/trip/{name}"));
        device.device.write_local(&format!("{root}/new"), "new");
        if is_left || name == "photos" {
            for _ in 0..2 {
                assert!(!device.run_sync(&root, &root).await.is_ok_and(|transfer| transfer.error.is_none()));
                assert_eq!(other.read_files().await, ["second/plan=second"]);
            }
            device.run_put(&device.device.get_path(&root), &parse_path(&root)).await.unwrap().into_result().unwrap();
        }
        device.sync_tree(&root).await;
        assert_eq!(other.read_files().await, [&format!("second/{name}/new=new"), "second/plan=second"]);
    }
}

#[tokio::test]
async fn put_of_an_unchanged_file_keeps_a_save_through_a_temporary_file() {
    for (directory, method) in iproduct!(["home", "home/trip"], ["replace", "rename", "remove"]) {
        let (_, [laptop, desktop, member]) = create_devices(&["trip/plan=plan"]).await;
        desktop.share_with("home/trip", &member, "trip").await;
        let [path, temporary] = ["note", "temporary"].map(|name| format!("{directory}/{name}"));
        laptop.device.write_local("source", "old");
        let (local, remote) = (laptop.device.get_path("source"), parse_path(&path));
        laptop.run_put(&local, &remote).await.unwrap().into_result().unwrap();
        match method {
            "replace" => {
                let source_version = laptop.write_text(&temporary, "new").await;
                let destination_version = laptop.get_item(&remote).map(|item| item.version);
                let conditions = MoveConditions { source_version, destination_version, is_strict: false };
                laptop.rename_tree_if(&parse_path(&temporary), &remote, conditions).await.unwrap().unwrap();
                laptop.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
            }
            "rename" => _ = laptop.rename_path(&path, &temporary).await,
            _ => _ = laptop.remove_tree(&remote).await.unwrap(),
        }
        if method != "replace" {
            laptop.write_text(&path, "new").await;
        }
        let expected = desktop.read_files().await;
        for _ in 0..2 {
            let report = laptop.run_put(&local, &remote).await.unwrap().into_result().unwrap();
            assert_eq!(desktop.read_files().await, expected, "{directory} {method}");
            assert_eq!(report.skipped[0].reason, SkipReason::Outdated);
        }
    }
}

#[tokio::test]
async fn put_stores_a_deleted_file_again_although_its_path_has_other_contents() {
    let (_, [laptop, desktop, _]) = create_devices(&["note=note"]).await;
    laptop.device.write_local("source", "local");
    let (local, remote) = (laptop.device.get_path("source"), parse_path("file"));
    laptop.run_put(&local, &remote).await.unwrap().into_result().unwrap();
    laptop.delete_tree(&remote).await.unwrap();
    desktop.write_text("file", "other").await;
    assert_eq!(laptop.run_put(&local, &remote).await.unwrap().into_result().unwrap().conflicts.len(), 1);
    assert_eq!(desktop.read_text("file", None).await.unwrap(), "local");
}

#[tokio::test]
async fn changes_of_a_left_folder_wait_for_a_repeated_accept() {
    for (script, is_accepted) in iproduct!(["printf edited > plan", "printf edited > new"], [true, false]) {
        let (_, [laptop, desktop, friend]) = create_devices(&["note=note"]).await;
        friend.write_text("trip/plan", "plan").await;
        friend.write_text("trip/same", "same").await;
        let attachment = friend.share_with("trip", &desktop, "home/trip").await;
        laptop.sync_tree("home").await;
        laptop.device.run_script(&format!("cd home/trip; {script}"));
        desktop.leave_folder(&desktop.find_attachment(&parse_path("home/trip")).unwrap()).await.unwrap();
        for _ in 0..2 {
            assert_eq!(list_failures(&laptop, "home").await, ["trip"]);
        }
        assert_eq!(desktop.read_files().await, ["home/note=note"]);

        let name = script.rsplit(' ').next().unwrap();
        let mut expected = BTreeMap::from([("plan", "plan"), ("same", "same")]);
        if is_accepted {
            desktop.attach_empty_directory(&attachment.share, &parse_path("home/trip"), true).await.unwrap();
            expected.insert(name, "edited");
        } else {
            let path = format!("home/trip/{name}");
            laptop.run_put(&laptop.device.get_path(&path), &parse_path(&path)).await.unwrap().into_result().unwrap();
        }
        laptop.sync_tree("home").await;
        assert_eq!(laptop.read_text(&format!("home/trip/{name}"), None).await.unwrap(), "edited");
        let expected = Vec::from_iter(expected.iter().map(|(name, text)| format!("trip/{name}={text}")));
        assert_eq!(friend.read_files().await, expected);
    }
}
