//! Where a file is after renames, removals and `share`.

use bucketlog_vault::files::{FileError, GarbageOptions, Location, Mount, Presence};

use crate::support::parse_path;
use crate::users::{TestNetwork, UserDevice};

async fn get_location(device: &UserDevice, path: &str) -> Location {
    let path = &parse_path(path);
    device.refresh_path(path).await.unwrap();
    let get_location = |mount: Mount| async move { Ok(mount.get_location(&mount.to_inner_path(path))) };
    device.route(path, None, get_location).await.unwrap()
}

/// Returns the outer path, and the presence.
async fn resolve_location(device: &UserDevice, location: &Location) -> Result<(String, Presence), FileError> {
    let (location, attachment) = device.resolve_location(location).await?;
    let root = attachment.map(|attachment| attachment.path).unwrap_or_default();
    Ok((location.path.add_prefix(&root).to_string(), location.presence))
}

#[tokio::test]
async fn location_follows_its_own_file_through_renames_and_a_shared_folder() {
    let network = TestNetwork::default();
    let (user, member) = (network.create_user(), network.create_user().open_device().await);
    let owner = user.open_device().await;
    owner.write_text("inbox/sub/plan", "first").await;
    let (stored, new) = (get_location(&owner, "inbox/sub/plan").await, get_location(&owner, "inbox/sub/x/new").await);
    owner.rename_path("inbox", "trip").await;
    owner.write_text("inbox/sub/plan", "other").await;
    owner.rename_path("inbox", "taxes").await;
    let attachment = owner.share_with("trip", &member, "accepted").await;
    member.rename_path("accepted/sub", "accepted/moved").await;
    for (source, destination) in [("trip", "journey"), ("journey", "trip"), ("trip", "old/trip")] {
        owner.rename_path(source, destination).await;
    }
    owner.collect_garbage(&GarbageOptions::default()).await.unwrap();
    let device = user.open_device().await;
    let share_log = device.separate_share_log(&attachment);
    share_log.set_offline(true);
    assert!(matches!(resolve_location(&device, &stored).await, Err(FileError::Client(_))));
    assert!(device.device.list_remote().await.contains(&"old/trip".to_owned()));
    share_log.set_offline(false);
    assert_eq!(resolve_location(&device, &stored).await.unwrap(), ("old/trip/moved/plan".into(), Presence::Stored));
    assert_eq!(resolve_location(&device, &new).await.unwrap(), ("old/trip/moved/x/new".into(), Presence::New));
    assert_eq!(member.read_files().await, ["accepted/moved/plan=first"]);
}

#[tokio::test]
async fn location_enters_no_folder_that_has_only_taken_its_path() {
    let network = TestNetwork::default();
    let (owner, other) = (network.create_user().open_device().await, network.create_user().open_device().await);
    for path in ["renamed/note", "removed/note", "cleaned/note"] {
        owner.write_text(path, "private").await;
    }
    owner.create_directory(&parse_path("empty")).await.unwrap();
    let mut locations = Vec::new();
    for path in ["renamed/note", "removed/note", "removed/new", "cleaned/note", "empty/new", "later/new"] {
        locations.push(get_location(&owner, path).await);
    }
    owner.rename_path("renamed", "private").await;
    owner.remove_tree(&parse_path("removed")).await.unwrap();
    owner.delete_tree(&parse_path("cleaned/note")).await.unwrap();
    for directory in ["renamed", "removed", "cleaned", "later"] {
        owner.write_text(&format!("{directory}/note"), "public").await;
        owner.share_with(directory, &other, directory).await;
    }
    other.write_text("own/file", "public").await;
    other.share_with("own", &owner, "empty").await;
    assert_eq!(resolve_location(&owner, &locations[0]).await.unwrap(), ("private/note".into(), Presence::Stored));
    for location in &locations[1..] {
        let result = resolve_location(&owner, location).await;
        assert!(matches!(result, Err(FileError::Attached { .. })), "{location:?}: {result:?}");
    }
}

#[tokio::test]
async fn location_in_a_folder_follows_the_folder_until_the_member_leaves() {
    let network = TestNetwork::default();
    let (owner, member) = (network.create_user().open_device().await, network.create_user().open_device().await);
    owner.write_text("trip/plan", "first").await;
    owner.share_with("trip", &member, "trip").await;
    let location = get_location(&member, "trip/plan").await;
    member.rename_path("trip", "journey").await;
    owner.remove_tree(&parse_path("trip/plan")).await.unwrap();
    assert_eq!(resolve_location(&member, &location).await.unwrap(), ("journey/plan".into(), Presence::Removed));
    member.remove_tree(&parse_path("journey")).await.unwrap();
    let result = resolve_location(&member, &location).await;
    assert!(matches!(&result, Err(FileError::ShareEnded { path }) if *path == parse_path("journey")), "{result:?}");
}
