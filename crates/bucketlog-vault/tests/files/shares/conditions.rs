//! Renames, copies and removals that depend on the versions that their caller has seen.

use bucketlog_vault::files::{FileError, MoveConditions};

use super::{create_users, interleave, restore_versions};
use crate::support::parse_path;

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
            let conditions = MoveConditions { source_version, destination_version };
            assert_eq!(owner.rename_tree_if(&from, &to, conditions).await.unwrap(), None);
            assert_eq!(owner.copy_tree_if(&from, &to, conditions).await.unwrap(), None);
        }
        assert_eq!(owner.read_files().await, files);
        let conditions = MoveConditions { source_version, destination_version: Some(version) };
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
        let conditions = MoveConditions { source_version, destination_version: Some(version) };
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
