//! `share`, `mv`, `rm` and the history with shared folders, beside crashes and other devices.

pub mod conditions;
mod model;

use std::cell::Cell;
use std::pin::pin;

use bucketlog_proof::Policy;
use bucketlog_vault::files::{Attachment, FileError, GarbageOptions, Mount, MoveConditions};
use bucketlog_vault::{Keys, RecoveryPhrase};
use bucketlog_vault_core::catalog::AttachmentChange;

use self::conditions::precede_appends;
use crate::support::{MIB, generate_bytes, parse_path};
use crate::users::{TestNetwork, User, UserDevice};

/// Returns a user, one of its devices, and a device of another user.
async fn create_users() -> (User, UserDevice, UserDevice) {
    let network = TestNetwork::default();
    let user = network.create_user();
    let device = user.open_device().await;
    (user, device, network.create_user().open_device().await)
}

/// Runs `second` while `first` waits before the append `index` of `device`. Returns `None` for it if there is no such append.
pub async fn interleave<First, Second>(
    device: &UserDevice,
    index: usize,
    first: impl Future<Output = First>,
    second: impl Future<Output = Second>,
) -> (First, Option<Second>) {
    let (log, mut first) = (&device.device.log, pin!(first));
    log.pause_after(index);
    let result = tokio::select! {
        result = &mut first => Some(result),
        () = log.wait_until_paused() => None,
    };
    let second = if result.is_none() { Some(Box::pin(second).await) } else { None };
    log.resume();
    match result {
        Some(result) => (result, None),
        None => (first.await, second),
    }
}

/// Restores each version that the history of the file `path` lists, by that path, and omits repetitions.
pub async fn restore_versions(device: &UserDevice, path: &str) -> Vec<String> {
    let mut texts = Vec::new();
    for (_, version) in device.list_history(&parse_path(path)).await.unwrap().into_result().unwrap() {
        if version.node().is_some() {
            texts.push(device.read_text(path, Some(version.number)).await.unwrap());
        }
    }
    texts.dedup();
    texts
}

/// Lists the path of each restorable version of a file.
async fn list_restorable(device: &UserDevice) -> Vec<String> {
    let history = device.list_history(&parse_path("/")).await.unwrap().into_result().unwrap().into_iter();
    let files = history.filter(|(_, version)| version.node().is_some_and(|node| !node.is_directory()));
    files.map(|(path, _)| path.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn file_that_is_deleted_during_share_reaches_no_member() {
    for index in 0.. {
        let (user, desktop, member) = create_users().await;
        desktop.write_file(&parse_path("trip/passport"), generate_bytes(MIB / 2), None).await.unwrap();
        desktop.write_text("trip/plan", "plan").await;
        let (laptop, path) = (user.open_device().await, parse_path("trip"));
        let delete_file = async {
            laptop.delete_tree(&parse_path("trip/passport")).await.unwrap();
            let shares = laptop.vault().list_shares();
            assert!(shares.iter().all(|share| laptop.count_share_bytes(share).unwrap_or(0) < MIB / 4), "{index}");
        };
        let (result, deletion) = interleave(&desktop, index, desktop.create_share(&path), delete_file).await;
        if deletion.is_none() {
            return assert!(index > 3);
        }
        assert!(desktop.count_share_bytes(&result.unwrap()).unwrap() < MIB / 4, "{index}");
        desktop.share_with("trip", &member, "trip").await;
        assert_eq!(list_restorable(&member).await, ["trip/plan"], "{index}");
        assert!(member.list_history(&parse_path("trip/passport")).await.is_err(), "{index}");
    }
}

#[tokio::test(start_paused = true)]
async fn bucket_of_an_interrupted_share_has_nothing_of_the_earlier_directory() {
    for index in 0.. {
        let (_, owner, member) = create_users().await;
        owner.write_file(&parse_path("trip/passport"), generate_bytes(MIB / 2), None).await.unwrap();
        owner.write_text("trip/plan", "private").await;
        owner.device.log.fail_after(index);
        if owner.create_share(&parse_path("trip")).await.is_ok() {
            return assert!(index > 3);
        }
        owner.device.log.resume();
        owner.rename_path("trip", "private").await;
        owner.write_text("trip/plan", "public").await;
        let attachment = owner.share_with("trip", &member, "trip").await;
        assert_eq!(list_restorable(&member).await, ["trip/plan"], "{index}");
        assert_eq!(member.read_files().await, ["trip/plan=public"]);
        assert!(owner.count_share_bytes(&attachment).unwrap() < MIB / 4, "{index}");
    }
}

#[tokio::test(start_paused = true)]
async fn slower_of_two_shares_changes_nothing() {
    for index in 0.. {
        let (user, slow, member) = create_users().await;
        slow.write_text("trip/plan", "first").await;
        slow.write_text("trip/removed", "removed").await;
        let (fast, path) = (user.open_device().await, parse_path("trip"));
        let share_and_edit = async {
            fast.share_with("trip", &member, "trip").await;
            fast.remove_tree(&parse_path("trip/removed")).await.unwrap();
            member.write_text("trip/plan", "second").await;
        };
        let (result, edits) = interleave(&slow, index, slow.create_share(&path), share_and_edit).await;
        if edits.is_none() {
            return assert!(index > 3);
        }
        result.unwrap();
        assert_eq!(member.read_files().await, ["trip/plan=second"], "{index}");
        assert_eq!(restore_versions(&member, "trip/plan").await, ["first", "second"], "{index}");
        assert_eq!(restore_versions(&member, "trip/removed").await, ["removed"], "{index}");
    }
}

#[tokio::test]
async fn folder_that_a_rolled_back_vault_lists_as_unfinished_keeps_its_files() {
    for command in ["share", "delete", "remove"] {
        let (user, owner, member) = create_users().await;
        owner.write_text("trip/plan", "plan").await;
        owner.device.log.fail_after(1);
        owner.create_share(&parse_path("trip")).await.unwrap_err();
        owner.device.log.resume();
        let imported = User { bucket: user.bucket.copy_bucket(), network: user.network.clone() };
        owner.share_with("trip", &member, "trip").await;
        member.write_text("trip/photo", "photo").await;
        let device = imported.open_device().await;
        device.write_text("trip/private", "private").await;
        match command {
            "share" => drop(device.create_share(&parse_path("trip")).await.unwrap()),
            "delete" => drop(device.delete_tree(&parse_path("trip/plan")).await.unwrap()),
            _ => drop(device.remove_tree(&parse_path("trip")).await.unwrap()),
        }
        assert!(owner.count_share_bytes(&owner.vault().list_shares()[0]).is_some(), "{command}");
        assert_eq!(member.read_files().await, ["trip/photo=photo", "trip/plan=plan"], "{command}");
    }
}

#[tokio::test]
async fn update_of_a_share_does_not_restore_it_after_its_deletion() {
    let (user, desktop, member) = create_users().await;
    desktop.write_text("trip/plan", "plan").await;
    let (Attachment { share, path, .. }, laptop) =
        (desktop.share_with("trip", &member, "trip").await, user.open_device().await);
    let update = AttachmentChange::Add { share, path: path.clone() };
    let (result, _) =
        interleave(&desktop, 0, desktop.change_attachments([update.clone()]), laptop.delete_tree(&path)).await;
    assert_eq!((result.unwrap(), desktop.vault().list_shares()), (false, Vec::new()));

    // Release 0.4 has left such a share.
    desktop.change_attachments([update.clone(), update]).await.unwrap();
    desktop.write_text("trip/new", "new").await;
    desktop.share_with("trip", &member, "second").await;
    assert_eq!(member.read_text("second/new", None).await.unwrap(), "new");
}

#[tokio::test]
async fn import_deletes_the_bucket_of_a_share_only_after_its_removal() {
    let (user, desktop, member) = create_users().await;
    desktop.write_text("trip/plan", "plan").await;
    let (attachment, laptop) = (desktop.share_with("trip", &member, "trip").await, user.open_device().await);
    laptop.rename_path("trip", "journey").await;
    assert!(!desktop.delete_removed_share(&attachment).await.unwrap());
    assert_eq!(member.read_files().await, ["trip/plan=plan"]);

    let removal = AttachmentChange::Remove { id: attachment.share.get_id(), is_attached: true };
    laptop.change_attachments([removal]).await.unwrap();
    assert!(desktop.delete_removed_share(&attachment).await.unwrap());
    assert_eq!(desktop.count_share_bytes(&attachment), None);
}

#[tokio::test]
async fn root_is_not_shared() {
    let (user, owner, _) = create_users().await;
    owner.write_text("note", "private").await;
    let entry_count = user.bucket.entries.lock().len();
    for path in ["", ".", "/", "./", "//./."] {
        let error = owner.create_share(&parse_path(path)).await.unwrap_err();
        assert!(error.to_string().contains("the root cannot be a shared folder"), "{error}");
    }
    assert_eq!(user.bucket.entries.lock().len(), entry_count);
}

#[tokio::test]
async fn guest_neither_removes_nor_moves_a_shared_folder() {
    let (user, owner, member) = create_users().await;
    owner.write_text("documents/notes", "notes").await;
    owner.write_text("documents/trip/plan", "plan").await;
    owner.share_with("documents/trip", &member, "trip").await;
    let phrase = RecoveryPhrase::generate();
    let writers = vec![Keys::derive(&phrase).signing_key().public_key()];
    user.bucket.set_policy(&Policy { writers: writers.clone(), deleters: writers, ..Policy::default() });
    owner.vault().share_file_key().await.unwrap();
    let guest = user.open_device_with(&phrase, tempfile::tempdir().unwrap()).await;
    let entry_count = user.bucket.entries.lock().len();
    for path in ["documents", "documents/trip"].map(parse_path) {
        let results = [
            guest.remove_tree(&path).await.map(drop),
            guest.delete_tree(&path).await.map(drop),
            guest.rename_tree(&path, &parse_path("new")).await.map(drop),
        ];
        assert!(results.iter().all(|result| matches!(result, Err(FileError::InvalidInput(_)))), "{results:?}");
    }
    assert_eq!(user.bucket.entries.lock().len(), entry_count);
    assert_eq!(owner.read_files().await, ["documents/notes=notes", "documents/trip/plan=plan"]);
}

#[tokio::test]
async fn deletion_that_lost_metadata_prevents_keeps_the_shared_folder() {
    let (user, owner, member) = create_users().await;
    owner.write_text("documents/trip/plan", "plan").await;
    let attachment = owner.share_with("documents/trip", &member, "trip").await;
    let lost = owner.write_text("other", "lost").await;
    owner.write_text("last", "last").await;
    user.bucket.entries.lock()[lost as usize].blob = Default::default();
    for path in ["documents", "documents/trip", "documents/trip/plan"] {
        let result = user.open_device().await.delete_tree(&parse_path(path)).await;
        assert!(matches!(result, Err(FileError::Malformed { .. })), "{result:?}");
    }
    assert!(owner.count_share_bytes(&attachment).is_some());
    assert_eq!(member.read_files().await, ["trip/plan=plan"]);
}

#[tokio::test]
async fn tree_with_a_shared_folder_is_deleted_in_a_full_vault() {
    let (user, owner, member) = create_users().await;
    owner.write_file(&parse_path("documents/large"), generate_bytes(MIB), None).await.unwrap();
    owner.write_text("documents/trip/plan", "plan").await;
    let attachment = owner.share_with("documents/trip", &member, "trip").await;
    let entries = user.bucket.entries.lock().clone();
    let quota_bytes = entries.iter().map(|entry| entry.blob.len()).sum();
    owner.device.log.control.send_modify(|control| control.quota_bytes = Some(quota_bytes));
    owner.delete_tree(&parse_path("documents")).await.unwrap();
    assert_eq!((owner.count_share_bytes(&attachment), list_restorable(&owner).await), (None, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn removal_beside_share_leaves_no_file() {
    let cases = itertools::iproduct!([false, true], ["parent", "parent/trip", "parent/trip/plan"], 0..6, 0..2);
    for (is_permanent, removed, share_index, removal_index) in cases {
        let (user, desktop, _) = create_users().await;
        desktop.write_text("parent/trip/plan", "plan").await;
        let (laptop, [path, removed]) = (user.open_device().await, ["parent/trip", removed].map(parse_path));
        // The removal starts while the share waits, and the share finishes while the removal waits.
        let (is_shared, mut finished) = tokio::sync::watch::channel(false);
        desktop.device.log.pause_after(share_index);
        let share = async {
            desktop.create_share(&path).await.ok();
            is_shared.send_replace(true);
        };
        let remove = async {
            tokio::select! {
                () = desktop.device.log.wait_until_paused() => {}
                _ = finished.wait_for(|is_shared| *is_shared) => {}
            }
            let remove = async {
                match is_permanent {
                    true => laptop.delete_tree(&removed).await.map(drop),
                    false => laptop.remove_tree(&removed).await.map(drop),
                }
            };
            let finish_share = async {
                desktop.device.log.resume();
                finished.wait_for(|is_shared| *is_shared).await.unwrap();
            };
            interleave(&laptop, removal_index, remove, finish_share).await.0.unwrap();
            desktop.device.log.resume();
        };
        tokio::join!(share, remove);
        let (device, case) = (user.open_device().await, format!("{removed} {share_index} {removal_index}"));
        assert_eq!(device.read_files().await, [""; 0], "{case}");
        assert_eq!(list_restorable(&device).await.is_empty(), is_permanent, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn folder_has_the_files_that_left_and_returned_during_share() {
    for is_busy in [false, true] {
        for return_index in 0.. {
            let (user, desktop, _) = create_users().await;
            for path in ["trip/plan", "trip/map"] {
                desktop.write_text(path, path).await;
            }
            let (laptop, path, has_returned) = (user.open_device().await, parse_path("trip"), Cell::new(false));
            let change_vault = async |index: usize| {
                if is_busy {
                    laptop.write_text("other", "other").await;
                }
                if index == return_index {
                    laptop.rename_path("trip", "away").await;
                    laptop.write_text("trip/temporary", "temporary").await;
                    laptop.delete_tree(&parse_path("trip/temporary")).await.unwrap();
                    for name in ["plan", "map"] {
                        laptop.rename_path(&format!("away/{name}"), &format!("trip/{name}")).await;
                    }
                    has_returned.set(true);
                }
            };
            precede_appends(&desktop, Box::pin(desktop.create_share(&path)), change_vault).await.unwrap();
            let mut files = user.open_device().await.read_files().await;
            files.retain(|file| file != "other=other");
            assert_eq!(files, ["trip/map=trip/map", "trip/plan=trip/plan"], "{is_busy} {return_index}");
            if !has_returned.get() {
                assert!(return_index > 3);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_a_folder_that_has_been_moved() {
    // The 16th record has no condition.
    let moves = (0..4).map(|index| (index, false)).chain([(15, true)]);
    for ((move_index, is_busy), root) in itertools::iproduct!(moves, ["parent", "parent/trip"]) {
        let (user, desktop, member) = create_users().await;
        desktop.write_text("parent/trip/plan", "plan").await;
        let (attachment, laptop) = (desktop.share_with("parent/trip", &member, "trip").await, user.open_device().await);
        let is_moved = Cell::new(false);
        let move_folder = async |index: usize| {
            if index == move_index && laptop.read_text("parent/trip/plan", None).await.is_ok() {
                laptop.rename_path("parent/trip", "journey").await;
                is_moved.set(true);
            } else if is_busy && index < move_index {
                laptop.write_text("other", "other").await;
            }
        };
        let result = precede_appends(&desktop, Box::pin(desktop.delete_tree(&parse_path(root))), move_folder).await;
        let case = format!("{root} {move_index}: {result:?}");
        assert_eq!(desktop.count_share_bytes(&attachment).is_some(), is_moved.get(), "{case}");
        assert_eq!(result.is_err_and(|error| error.to_string().contains("is not deleted")), is_moved.get(), "{case}");
        let text = user.open_device().await.read_text("journey/plan", None).await.ok();
        assert_eq!(text.as_deref(), is_moved.get().then_some("plan"), "{case}");
    }
}

#[tokio::test]
async fn move_of_a_folder_that_has_just_been_deleted_fails() {
    let (user, desktop, member) = create_users().await;
    desktop.write_text("trip/plan", "plan").await;
    desktop.share_with("trip", &member, "trip").await;
    let (laptop, [source, destination]) = (user.open_device().await, ["trip", "journey"].map(parse_path));
    let (result, _) =
        interleave(&laptop, 0, laptop.rename_tree(&source, &destination), desktop.delete_tree(&source)).await;
    assert!(result.unwrap_err().to_string().contains("has removed the shared folder trip"));
}

#[tokio::test]
async fn interrupted_deletion_of_a_folder_leaves_its_directory_and_can_be_repeated() {
    for index in 0.. {
        let (user, desktop, member) = create_users().await;
        desktop.write_text("parent/trip/plan", "plan").await;
        let (attachment, path) = (desktop.share_with("parent/trip", &member, "trip").await, parse_path("parent"));
        desktop.device.log.fail_after(index);
        if desktop.delete_tree(&path).await.is_ok() {
            return assert!(index > 2);
        }
        let laptop = user.open_device().await;
        laptop.vault().refresh().await.unwrap();
        if laptop.count_share_bytes(&attachment).is_some() {
            assert!(laptop.get_item(&attachment.path).is_some(), "{index}");
            laptop.delete_tree(&path).await.unwrap();
            assert_eq!((laptop.count_share_bytes(&attachment), laptop.get_item(&path)), (None, None), "{index}");
        }
    }
}

#[tokio::test]
async fn interrupted_deletion_of_a_folder_is_finished_wherever_its_directory_has_gone() {
    for command in ["rename", "remove", "collect", "delete"] {
        let (user, desktop, member) = create_users().await;
        desktop.write_text("parent/trip/plan", "plan").await;
        desktop.write_text("other", "other").await;
        let attachment = desktop.share_with("parent/trip", &member, "trip").await;
        desktop.device.log.fail_after(1);
        desktop.delete_tree(&attachment.path).await.unwrap_err();
        let (laptop, [parent, archive]) = (user.open_device().await, ["parent", "archive"].map(parse_path));
        match command {
            "rename" => {
                let error = laptop.rename_tree(&parent, &archive).await.unwrap_err();
                assert!(error.to_string().contains("has begun to delete"), "{error}");
                // `sync` checks nothing.
                laptop.vault().rename_tree(&parent, &archive).await.unwrap();
                laptop.delete_tree(&parse_path("archive/trip")).await.unwrap();
            }
            "remove" => _ = laptop.remove_tree(&parent).await.unwrap(),
            _ => {
                laptop.vault().remove_tree(&parent).await.unwrap();
                match command {
                    "collect" => {
                        let options = GarbageOptions { keep_count: Some(0), ..GarbageOptions::default() };
                        laptop.collect_garbage(&options).await.unwrap();
                    }
                    _ => _ = laptop.delete_tree(&parse_path("other")).await.unwrap(),
                }
            }
        }
        assert_eq!(laptop.count_share_bytes(&attachment), None, "{command}");
    }
}

#[tokio::test]
async fn finished_deletion_of_a_folder_is_not_repeated() {
    let (_, desktop, member) = create_users().await;
    desktop.write_text("trip/plan", "plan").await;
    let attachment = desktop.share_with("trip", &member, "trip").await;
    desktop.delete_tree(&attachment.path).await.unwrap();
    let destination_version = Some(desktop.write_text("trip/old", "old").await);
    let source_version = desktop.write_text("other/new", "new").await;
    let conditions = MoveConditions { source_version, destination_version, is_strict: false };
    desktop.rename_tree_if(&parse_path("other"), &attachment.path, conditions).await.unwrap().unwrap();
    assert!(!desktop.vault().0.state.read().catalog.has_unfinished_deletion(&attachment));
    desktop.rename_path("trip", "journey").await;
}

#[tokio::test]
async fn removal_of_a_parent_continues_after_an_unavailable_folder() {
    let (user, owner, member) = create_users().await;
    owner.write_text("parent/notes", "notes").await;
    owner.write_text("parent/trip/plan", "plan").await;
    let (attachment, device) = (owner.share_with("parent/trip", &member, "trip").await, user.open_device().await);
    device.separate_share_log(&attachment).set_offline(true);
    assert!(matches!(device.remove_tree(&parse_path("parent")).await, Err(FileError::Client(_))));
    assert_eq!(owner.read_files().await, ["parent/trip/plan=plan"]);
}

#[tokio::test]
async fn removal_covers_the_queued_edits() {
    let paths = ["notes/saved", "notes/new", "notes/trip/plan"];
    for (is_permanent, root) in itertools::iproduct!([false, true], [&paths[..], &["notes"]]) {
        let (_, owner, member) = create_users().await;
        owner.write_text("notes/saved", "saved").await;
        owner.write_text("notes/trip/plan", "saved").await;
        owner.share_with("notes/trip", &member, "trip").await;
        for path in paths {
            owner.open_document(&parse_path(path)).await.unwrap().queue_contents("edit").await.unwrap();
        }
        for path in root.iter().map(|path| parse_path(path)) {
            match is_permanent {
                true => drop(owner.delete_tree(&path).await.unwrap()),
                false => drop(owner.remove_tree(&path).await.unwrap()),
            }
        }
        assert!(owner.flush_queue().await.unwrap().is_empty());
        assert_eq!(owner.read_files().await, [""; 0]);
    }
}

#[tokio::test]
async fn tree_with_shared_folders_is_renamed_in_one_record() {
    let (user, owner, member) = create_users().await;
    owner.write_text("old/notes", "notes").await;
    owner.write_text("old/sub/trip/plan", "plan").await;
    member.write_text("own/file", "file").await;
    owner.share_with("old/sub/trip", &member, "trip").await;
    member.share_with("own", &owner, "old/accepted").await;
    owner.device.log.fail_after(1);
    assert_eq!(owner.rename_path("old", "new").await.kept, []);
    let device = user.open_device().await;
    assert_eq!(device.read_files().await, ["new/accepted/file=file", "new/notes=notes", "new/sub/trip/plan=plan"]);
    assert_eq!(device.get_item(&parse_path("old")), None);
}

#[tokio::test]
async fn rename_into_a_folder_displaces_no_file() {
    let (_, owner, member) = create_users().await;
    owner.write_text("map", "map").await;
    owner.write_text("trip/plan", "plan").await;
    owner.share_with("trip", &member, "trip").await;
    for (source, destination, file) in [("map", "trip/plan/map", "trip/plan"), ("trip/plan", "map/plan", "map")] {
        let [source, destination] = [source, destination].map(parse_path);
        for result in [owner.rename_tree(&source, &destination).await, owner.copy_tree(&source, &destination).await] {
            assert!(result.unwrap_err().to_string().starts_with(&format!("{file} is not a directory")));
        }
    }
    assert_eq!(owner.read_files().await, ["map=map", "trip/plan=plan"]);
}

#[tokio::test]
async fn rename_beside_share_moves_the_file_or_fails() {
    let cases = [
        ("old/trip/plan", "out", Some("out=plan")),
        ("old/trip/plan", "old/trip/renamed", Some("old/trip/renamed=plan")),
        ("old/trip/plan", "accepted/plan", None),
        ("old", "new", None),
    ];
    for (source, destination, expected) in cases {
        let (user, laptop, member) = create_users().await;
        laptop.write_text("old/trip/plan", "plan").await;
        member.create_directory(&parse_path("own")).await.unwrap();
        member.share_with("own", &laptop, "accepted").await;
        let (desktop, [from, to]) = (user.open_device().await, [source, destination].map(parse_path));
        let share = desktop.share_with("old/trip", &member, "trip");
        let (result, _) = interleave(&laptop, 0, laptop.rename_tree(&from, &to), share).await;
        if source == "old" {
            assert!(result.unwrap_err().to_string().contains("the shared folder old/trip has not moved"));
            continue;
        }
        assert_eq!(result.unwrap().kept, []);
        assert_eq!(desktop.read_files().await, [expected.unwrap_or("accepted/plan=plan")]);
    }
}

#[tokio::test]
async fn second_of_two_concurrent_accepts_fails() {
    let (user, desktop, owner) = create_users().await;
    desktop.write_text("note", "note").await;
    owner.write_text("trip/plan", "plan").await;
    let (attachment, laptop) = (owner.create_share(&parse_path("trip")).await.unwrap(), user.open_device().await);
    owner.add_member(&attachment, &desktop).await;
    let [first, second] = ["first", "second"].map(parse_path);
    let [slow, fast] = [(&desktop, &second), (&laptop, &first)].map(async |(device, path)| {
        device.vault().refresh().await?;
        device.attach_empty_directory(&attachment.share, path, true).await
    });
    let (slow, fast) = interleave(&desktop, 0, slow, fast).await;
    fast.unwrap().unwrap();
    assert!(slow.unwrap_err().to_string().contains("already attached at first"));
    assert_eq!(laptop.read_files().await, ["first/plan=plan", "note=note"]);
}

#[tokio::test]
async fn versions_from_before_share_follow_the_file_and_the_folder() {
    for keep_count in [None, Some(1), Some(2)] {
        let (user, owner, member) = create_users().await;
        owner.write_text("inbox/plan", "1").await;
        owner.write_text("inbox/other", "other").await;
        owner.rename_path("inbox", "trip").await;
        owner.share_with("trip", &member, "trip").await;
        owner.rename_path("trip/plan", "trip/route").await;
        owner.write_text("trip/route", "2").await;
        owner.rename_path("trip", "journey").await;
        owner.write_text("trip/plan", "unrelated").await;
        owner.delete_tree(&parse_path("trip")).await.unwrap();
        owner.collect_garbage(&GarbageOptions { keep_count, ..GarbageOptions::default() }).await.unwrap();
        let device = user.open_device().await;
        assert_eq!(restore_versions(&device, "journey/route").await, ["1", "2"]);
        let history = device.list_history(&parse_path("journey/route")).await.unwrap().value;
        let count = history.iter().filter(|(_, version)| version.node().is_some()).count();
        assert_eq!(count, keep_count.map_or(5, |count| count as usize + 1));
        user.open_device().await.delete_tree(&parse_path("journey/route")).await.unwrap();
        assert!(list_restorable(&device).await.iter().all(|path| path.ends_with("other")), "{keep_count:?}");
        device.delete_tree(&parse_path("journey")).await.unwrap();
        assert_eq!(device.list_history(&parse_path("/")).await.unwrap().value, []);
    }
}

#[tokio::test]
async fn collection_counts_the_copy_of_share_and_its_original_as_one_version() {
    for (later_count, keep_count) in [(0, 0), (0, 1), (0, 2), (1, 1), (1, 2), (1, 3), (2, 1), (2, 2), (2, 3)] {
        let (_, owner, member) = create_users().await;
        let texts = Vec::from_iter((0..4 + later_count).map(|index: usize| index.to_string()));
        for (index, text) in texts.iter().enumerate() {
            owner.write_text("trip/plan", text).await;
            if index == 3 {
                owner.share_with("trip", &member, "trip").await;
            }
        }
        let options = GarbageOptions { keep_count: Some(keep_count as u32), ..GarbageOptions::default() };
        for _ in 0..2 {
            owner.collect_garbage(&options).await.unwrap();
            assert_eq!(restore_versions(&owner, "trip/plan").await, texts[texts.len() - keep_count - 1..]);
        }
    }
}

#[tokio::test]
async fn numbers_from_before_a_renumbering_restore_the_same_versions() {
    for (is_owner, has_private_versions) in [(true, false), (false, false), (false, true)] {
        let (_, owner, member) = create_users().await;
        owner.write_text("draft/plan", "first").await;
        if has_private_versions {
            member.write_text("draft/private", "private").await;
            member.remove_tree(&parse_path("draft")).await.unwrap();
        }
        owner.share_with("draft", &member, "draft").await;
        let (device, mut versions) = (if is_owner { &owner } else { &member }, Vec::new());
        for text in (0..30).map(|index| index.to_string()) {
            versions.push((device.write_text("draft/plan", &text).await, text));
        }
        for (source, destination) in [("draft", "trip"), ("trip", "journey")] {
            device.write_text(&format!("{destination}/other"), "other").await;
            device.remove_tree(&parse_path(destination)).await.unwrap();
            device.rename_path(source, destination).await;
            device.vault().collect_garbage(&GarbageOptions::default()).await.unwrap();
            let path = format!("{destination}/plan");
            versions.push((device.write_text(&path, destination).await, destination.into()));
            for (number, text) in &versions {
                assert_eq!(device.read_text(&path, Some(*number)).await.unwrap(), *text);
            }
            let ((number, text), local) = (&versions[29], device.device.get_path(destination));
            device.run_get(&parse_path(destination), &local, Some(*number)).await.unwrap().into_result().unwrap();
            assert_eq!(std::fs::read_to_string(local.join("plan")).unwrap(), *text);
        }
    }
}

#[tokio::test]
async fn folder_is_renumbered_only_at_a_path_with_earlier_versions() {
    let (user, owner, member) = create_users().await;
    owner.write_text("draft/plan", "shared 0").await;
    for device in [&member, &member, &member] {
        device.write_text("trip/plan", "private").await;
    }
    member.remove_tree(&parse_path("trip")).await.unwrap();
    owner.share_with("draft", &member, "trip").await;
    let number = owner.write_text("draft/plan", "shared 1").await;
    owner.rename_path("draft", "new").await;
    assert_eq!(owner.read_text("new/plan", Some(number)).await.unwrap(), "shared 1");
    let mut numbers = Vec::new();
    for index in 0..8 {
        numbers.push(owner.write_text("trip/plan", &index.to_string()).await);
    }
    owner.remove_tree(&parse_path("trip")).await.unwrap();
    owner.rename_path("new", "trip").await;
    owner.collect_garbage(&GarbageOptions::default()).await.unwrap();
    let device = user.open_device().await;
    // The folder has had its file at these numbers.
    let get_range = |mount: Mount| async move {
        let (log_size, history) = (mount.vault.refresh().await?, mount.vault.list_history(&parse_path("plan")).await?);
        Ok([history[0].1.number, log_size].map(|number| mount.to_outer_number(number) - 1_000_000_000))
    };
    let [start, end] = device.route(&parse_path("trip"), None, get_range).await.unwrap();
    assert!(numbers.iter().any(|number| !(start..end).contains(number)), "{numbers:?} {start}..{end}");
    for (index, mut number) in numbers.into_iter().enumerate() {
        if (start..end).contains(&number) {
            let error = device.read_text("trip/plan", Some(number)).await.unwrap_err();
            number += 2_000_000_000;
            assert!(error.to_string().contains(&format!("{number} for what had the path")), "{error}");
        }
        assert_eq!(device.read_text("trip/plan", Some(number)).await.unwrap(), index.to_string());
        let local = device.device.get_path(&format!("restored {index}"));
        device.run_get(&parse_path("trip"), &local, Some(number)).await.unwrap().into_result().unwrap();
        assert_eq!(std::fs::read_to_string(local.join("plan")).unwrap(), index.to_string());
    }
    assert!(restore_versions(&device, "trip/plan").await.ends_with(&["7", "shared 0", "shared 1"].map(String::from)));
    assert_eq!(restore_versions(&member, "trip/plan").await, ["private", "shared 0", "shared 1"]);
}

#[tokio::test]
async fn number_that_a_folder_and_a_removed_file_have_had_restores_neither() {
    for is_owner in [true, false] {
        let (_, owner, member) = create_users().await;
        owner.write_text("draft/plan", "first").await;
        owner.share_with("draft", &member, "draft").await;
        let (device, mut shared, mut private) = (if is_owner { &owner } else { &member }, Vec::new(), Vec::new());
        for index in 0..12 {
            shared.push(device.write_text("draft/plan", &format!("shared {index}")).await);
            private.push(device.write_text("trip/plan", &format!("private {index}")).await);
        }
        device.remove_tree(&parse_path("trip")).await.unwrap();
        device.rename_path("draft", "trip").await;
        let (index, number) = shared.into_iter().enumerate().find(|(_, number)| private.contains(number)).unwrap();
        let error = device.read_text("trip/plan", Some(number)).await.unwrap_err();
        assert!(error.to_string().contains("is ambiguous"), "{error}");
        let (local, root) = (device.device.get_path("restored"), parse_path("trip"));
        assert!(device.run_get(&root, &local, Some(number)).await.is_err() && !local.exists());

        let text = device.read_text("trip/plan", Some(number + 1_000_000_000)).await.unwrap();
        assert_eq!(text, format!("shared {index}"));
        let texts = restore_versions(device, "trip/plan").await;
        let list_texts = |prefix| Vec::from_iter((0..12).map(|index| format!("{prefix} {index}")));
        assert!(texts.windows(12).any(|texts| texts == list_texts("private")), "{texts:?}");
        assert!(texts.ends_with(&list_texts("shared")), "{texts:?}");
        // The listed numbers keep their meaning after the folder has left the path.
        device.rename_path("trip", "journey").await;
        assert_eq!(device.read_text("trip/plan", Some(private[3] + 2_000_000_000)).await.unwrap(), "private 3");
    }
}
