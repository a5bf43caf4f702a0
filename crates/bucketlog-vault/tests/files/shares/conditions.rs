//! Renames, copies and removals that depend on the versions that their caller has seen.

use std::pin::pin;

use bucketlog_vault::files::internal::Change;
use bucketlog_vault::files::{FileError, FileVersion, Item, Mount, MoveConditions};

use super::{UserDevice, create_users, interleave, restore_versions};
use crate::support::{generate_bytes, parse_path};

#[tokio::test]
async fn rename_replaces_its_destination_only_if_both_are_unchanged() {
    for (source, destination) in itertools::iproduct!(["a", "trip/a"], ["b", "trip/b"]) {
        let (_, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let outdated = owner.write_text(source, "outdated").await;
        let source_version = owner.write_text(source, "new").await;
        let version = owner.write_text(&format!("{destination}/child"), "old").await;
        let [from, to] = [source, destination].map(parse_path);
        let files = owner.read_files().await;
        for (source_version, destination_version) in
            [(outdated, Some(version)), (source_version, None), (source_version, Some(version - 1))]
        {
            let conditions = MoveConditions { source_version, destination_version, is_strict: false };
            assert_eq!(owner.rename_tree_if(&from, &to, conditions).await.unwrap(), None);
            assert_eq!(owner.copy_tree_if(&from, &to, conditions).await.unwrap(), None);
        }
        assert_eq!(owner.read_files().await, files);
        let conditions = MoveConditions { source_version, destination_version: Some(version), is_strict: false };
        for append_count in 0.. {
            owner.device.log.fail_after(append_count);
            let result = owner.rename_tree_if(&from, &to, conditions).await;
            owner.device.log.resume();
            if owner.read_files().await != files {
                assert_eq!(owner.read_text(destination, None).await.unwrap(), "new");
                if result.is_err() {
                    owner.rename_path(source, destination).await;
                }
                break;
            }
            assert!(result.is_err());
        }
        assert_eq!(owner.read_files().await, [format!("{destination}=new")]);
        assert_eq!(restore_versions(&owner, &format!("{destination}/child")).await, ["old"]);
    }
}

#[tokio::test]
async fn rename_replaces_no_shared_folder_and_no_ancestor() {
    let (_, owner, member) = create_users().await;
    owner.write_text("parent/trip/plan", "plan").await;
    owner.write_text("other/file", "file").await;
    owner.share_with("parent/trip", &member, "trip").await;
    let files = owner.read_files().await;
    for paths in
        [["other", "parent"], ["other", "parent/trip"], ["other/file", "other"], ["parent/trip/plan", "parent"]]
    {
        let [source, destination] = paths.map(parse_path);
        let [source_version, version] = [&source, &destination].map(|path| owner.get_item(path).unwrap().version);
        let conditions = MoveConditions { source_version, destination_version: Some(version), is_strict: false };
        let result = owner.rename_tree_if(&source, &destination, conditions).await;
        assert!(matches!(result, Err(FileError::InvalidInput(_))), "{result:?}");
    }
    assert_eq!(owner.read_files().await, files);
}

#[tokio::test]
async fn conditional_removal_keeps_a_newer_version() {
    for name in ["note", "trip/note"] {
        let (user, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let (path, phone) = (parse_path(name), user.open_device().await);
        let first = owner.write_text(name, "1").await;
        let second = phone.write_text(name, "2").await;
        assert_eq!(owner.remove_tree_if(&path, first).await.unwrap(), None);
        let (result, third) =
            interleave(&owner, 0, owner.remove_tree_if(&path, second), phone.write_text(name, "3")).await;
        assert_eq!((result.unwrap(), owner.read_text(name, None).await.unwrap().as_str()), (None, "3"));
        assert_eq!(owner.remove_tree_if(&path, third.unwrap()).await.unwrap(), Some(1));
        assert_eq!(owner.remove_tree_if(&path, third.unwrap()).await.unwrap(), None);
    }
}

#[tokio::test]
async fn conditional_move_has_no_effect_after_another_devices_change() {
    let changed_names = ["source/file", "source/new", "destination/file", "unrelated"];
    for (root, changed_name, is_rename) in itertools::iproduct!(["private", "trip"], changed_names, [true, false]) {
        let (user, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let source_version = owner.write_text(&format!("{root}/source/file"), "source").await;
        let destination_version = Some(owner.write_text(&format!("{root}/destination/file"), "replaced").await);
        let [source, destination] = ["source", "destination"].map(|name| parse_path(&format!("{root}/{name}")));
        let (phone, conditions) =
            (user.open_device().await, MoveConditions { source_version, destination_version, is_strict: false });
        let move_tree = async {
            match is_rename {
                true => owner.rename_tree_if(&source, &destination, conditions).await,
                false => owner.copy_tree_if(&source, &destination, conditions).await,
            }
        };
        let change_file = async {
            phone.write_text(&format!("{root}/{changed_name}"), "phone").await;
            phone.read_files().await
        };
        let (result, files) = interleave(&owner, 0, move_tree, change_file).await;
        if changed_name == "unrelated" || !is_rename && changed_name.starts_with("source") {
            assert!(result.unwrap().is_some_and(|report| report.kept.is_empty() && report.conflicts.is_empty()));
            assert_eq!(phone.read_text(&format!("{destination}/file"), None).await.unwrap(), "source");
        } else {
            assert_eq!((result.unwrap(), phone.read_files().await), (None, files.unwrap()), "{root}/{changed_name}");
        }
    }
}

#[tokio::test]
async fn conditional_rename_copies_the_chunks_that_a_deletion_has_closed() {
    let (_, owner, _) = create_users().await;
    owner.write_text("source", "text").await;
    owner.write_text("deleted", "deleted").await;
    owner.delete_tree(&parse_path("deleted")).await.unwrap();
    let [source, destination] = ["source", "destination"].map(parse_path);
    let conditions = MoveConditions {
        source_version: owner.get_item(&source).unwrap().version,
        destination_version: None,
        is_strict: false,
    };
    assert!(owner.rename_tree_if(&source, &destination, conditions).await.unwrap().is_some());
    assert_eq!(owner.read_files().await, ["destination=text"]);
}

#[tokio::test]
async fn replacing_a_file_widens_the_mode_of_neither_file() {
    let modes = [(0o644, 0o600, 0o600), (0o644, 0o755, 0o755), (0o600, 0o644, 0o600), (0o755, 0o640, 0o740)];
    for (destination, (source_mode, replaced_mode, expected_mode)) in itertools::iproduct!(["b", "trip/b"], modes) {
        let (_, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let create_file = async |name: &str, mode: u32| {
            owner.write_text(name, name).await;
            let path = &parse_path(name);
            let set_mode = |mount: Mount| async move {
                let Item { path, version: base, node } = mount.vault.get_item(&mount.to_inner_path(path)).unwrap();
                let change = Change::SetAttributes { path, base, mode, modified: node.modified };
                mount.vault.commit_changes(Vec::new(), vec![change], Default::default()).await
            };
            owner.route(path, None, set_mode).await.unwrap();
            owner.get_item(path).unwrap()
        };
        let (source, replaced) = (create_file("a", source_mode).await, create_file(destination, replaced_mode).await);
        let conditions = MoveConditions {
            source_version: source.version,
            destination_version: Some(replaced.version),
            is_strict: false,
        };
        owner.rename_tree_if(&source.path, &replaced.path, conditions).await.unwrap().unwrap();
        assert_eq!(owner.get_item(&replaced.path).unwrap().node.mode, expected_mode, "{destination}");
    }
}

#[tokio::test]
async fn conditional_write_has_no_effect_after_another_devices_write() {
    let cases = itertools::iproduct!(["file", "trip/file"], [10, 3 << 20], [true, false], [true, false]);
    for (name, length, has_base, is_same_path) in cases {
        let (user, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let (path, other_name, contents) = (parse_path(name), format!("{name}-other"), generate_bytes(length));
        owner.write_text(if has_base { name } else { &other_name }, "old").await;
        let (phone, base) = (user.open_device().await, owner.get_item(&path).as_ref().map(FileVersion::from));
        let pieces = futures::stream::iter([Ok(contents.clone().into())]);
        let write_stream = owner.write_stream_if(&path, pieces, None, base, None);
        // The record follows one pack for each MiB.
        let write_text = phone.write_text(if is_same_path { name } else { &other_name }, "phone");
        let (result, _) = interleave(&owner, length >> 20, write_stream, write_text).await;
        assert_eq!(result.unwrap().map(|report| report.conflicts), (!is_same_path).then(Vec::new));
        let expected = if is_same_path { b"phone".to_vec() } else { contents };
        assert!(phone.read_versioned_file(&path, None).await.unwrap().0 == expected);
    }
}

/// Runs `first`, and before each of its appends `second` with the index of that append.
pub async fn precede_appends<T>(device: &UserDevice, first: impl Future<Output = T>, second: impl AsyncFn(usize)) -> T {
    let (log, mut first) = (&device.device.log, pin!(first));
    for index in 0.. {
        log.pause_after(0);
        tokio::select! {
            result = &mut first => {
                log.resume();
                return result;
            }
            () = log.wait_until_paused() => second(index).await,
        }
        log.release_paused_appends();
    }
    unreachable!()
}

#[tokio::test]
async fn strict_commit_changes_nothing_while_another_device_precedes_each_record() {
    for (destination, is_write) in itertools::iproduct!(["b", "trip/b"], [true, false]) {
        let (user, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let source_version = owner.write_text("a", "source").await;
        let (phone, [from, to]) = (user.open_device().await, ["a", destination].map(parse_path));
        let commit = async {
            let pieces = futures::stream::iter([Ok("owner".into())]);
            let conditions = MoveConditions { source_version, destination_version: None, is_strict: true };
            match is_write {
                true => owner.write_stream_if(&to, pieces, None, None, None).await.map(drop),
                false => owner.rename_tree_if(&from, &to, conditions).await.map(drop),
            }
        };
        let write_other = async |index: usize| _ = phone.write_text(&format!("{destination}{index}"), "").await;
        let result = precede_appends(&owner, Box::pin(commit), write_other).await;
        assert!(matches!(result, Err(FileError::ChangingFolder { .. })), "{destination}: {result:?}");
        assert_eq!(phone.read_text("a", None).await.unwrap(), "source");
        assert!(phone.read_text(destination, None).await.is_err());
    }
}

#[tokio::test]
async fn writes_of_the_same_device_do_not_fail_a_strict_commit() {
    let (_, owner, _) = create_users().await;
    let write_file = async |name: String| {
        let pieces = futures::stream::iter([Ok("text".into())]);
        owner.write_stream_if(&parse_path(&name), pieces, None, None, None).await.unwrap().unwrap();
    };
    owner.write_text("first", "first").await;
    futures::future::join_all((0..32).map(|index| write_file(index.to_string()))).await;
    assert_eq!(owner.read_files().await.len(), 33);
}

#[tokio::test]
async fn new_directory_displaces_no_concurrent_file() {
    // The fifth record has no condition.
    for file_index in [0, 4] {
        let (user, owner, _) = create_users().await;
        owner.write_text("other", "other").await;
        let (phone, path) = (user.open_device().await, parse_path("new"));
        let write_file = async |index: usize| {
            phone.write_text(if index == file_index { "new" } else { "other" }, "phone").await;
        };
        let result = precede_appends(&owner, Box::pin(owner.create_directory(&path)), write_file).await;
        assert!(matches!(result, Err(FileError::InvalidInput(_))), "{result:?}");
        let mut files = phone.read_files().await;
        files.retain(|file| !file.starts_with("other"));
        assert_eq!(files, ["new=phone"]);
    }
}

#[tokio::test]
async fn strict_move_has_no_effect_after_a_change_of_its_source_or_of_another_buckets_destination() {
    for (destination, changed_name, is_rename) in
        [("b", "a", false), ("trip/b", "trip/b", false), ("trip/b", "trip/b", true)]
    {
        let (user, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        let source_version = owner.write_text("a", "source").await;
        let (phone, [from, to]) = (user.open_device().await, ["a", destination].map(parse_path));
        let conditions = MoveConditions { source_version, destination_version: None, is_strict: true };
        let move_tree = async {
            match is_rename {
                true => owner.rename_tree_if(&from, &to, conditions).await,
                false => owner.copy_tree_if(&from, &to, conditions).await,
            }
        };
        let change_file = async {
            phone.write_text(changed_name, "phone").await;
            phone.read_files().await
        };
        let (result, files) = interleave(&owner, 0, Box::pin(move_tree), change_file).await;
        assert_eq!((result.unwrap(), phone.read_files().await), (None, files.unwrap()), "{destination}");
    }
}

#[tokio::test]
async fn opposite_renames_between_buckets_leave_a_file() {
    for (shared_text, is_conditional, index) in itertools::iproduct!([None, Some("other")], [true, false], 0..4) {
        let (user, owner, member) = create_users().await;
        owner.create_directory(&parse_path("trip")).await.unwrap();
        owner.share_with("trip", &member, "trip").await;
        owner.write_text("a", "text").await;
        match shared_text {
            Some(text) => _ = owner.write_text("trip/a", text).await,
            None => _ = owner.copy_tree(&parse_path("a"), &parse_path("trip/a")).await.unwrap(),
        }
        let phone = user.open_device().await;
        let rename_file = async |device: &UserDevice, source: &str, destination: &str| {
            let [from, to] = [source, destination].map(parse_path);
            device.read_files().await;
            let [source_version, destination_version] = [&from, &to].map(|path| Some(device.get_item(path)?.version));
            match source_version.filter(|_| is_conditional) {
                Some(source_version) => {
                    let conditions = MoveConditions { source_version, destination_version, is_strict: false };
                    device.rename_tree_if(&from, &to, conditions).await.unwrap();
                }
                // It refuses a destination with other contents.
                None => _ = device.rename_tree(&from, &to).await,
            }
        };
        let (first, second) = (rename_file(&owner, "a", "trip/a"), rename_file(&phone, "trip/a", "a"));
        interleave(&owner, index, Box::pin(first), second).await;
        assert!(!phone.read_files().await.is_empty(), "{shared_text:?}, {is_conditional}, {index}");
    }
}

#[tokio::test]
async fn conditional_write_replaces_a_later_version_with_the_expected_contents() {
    let (user, owner, _) = create_users().await;
    owner.write_text("file", "old").await;
    let (phone, path) = (user.open_device().await, parse_path("file"));
    let base = owner.get_item(&path).as_ref().map(FileVersion::from);
    let write_stream = owner.write_stream_if(&path, futures::stream::iter([Ok("new".into())]), None, base, None);
    interleave(&owner, 0, write_stream, phone.write_text("file", "old")).await.0.unwrap().unwrap();
    assert_eq!(phone.read_files().await, ["file=new"]);
}

#[tokio::test]
async fn conditional_write_displaces_no_concurrent_file_at_an_ancestor() {
    let (user, owner, _) = create_users().await;
    owner.write_text("other", "other").await;
    let (phone, path) = (user.open_device().await, parse_path("parent/file"));
    let write_stream = owner.write_stream_if(&path, futures::stream::iter([Ok("new".into())]), None, None, None);
    let (result, _) = interleave(&owner, 0, write_stream, phone.write_text("parent", "phone")).await;
    assert!(result.unwrap().is_none());
    assert_eq!(phone.read_files().await, ["other=other", "parent=phone"]);
}
