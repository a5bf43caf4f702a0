//! An edit applies once, to the file that its editor opened, wherever that is by then.
//!
//! The queue of release 0.4 wrote the fixture `documents-4.tar.gz`, which is never regenerated. It has the logs of a vault
//! and of its shared folders, and a profile with these queued edits:
//!
//! - `work/salaries`, which was opened before `work` was renamed to `private` and a new `work` was shared.
//! - `trip/plan` in a shared folder, which has since been renamed to `journey`.
//! - The new file `team/new` and the removal of `team/old`, in a shared folder.
//! - `sent/note`, which is saved, and was replaced before `sent` was shared.
//! - The removal of `draft`, which has since been renamed to `final`. Another `draft` has the same contents.

use std::path::PathBuf;

use bucketlog_proof::BucketId;
use bucketlog_vault::files::{
    Document, GarbageOptions, Mount, MoveConditions, NamespaceSyncSession, SaveState, StoredEntry, VaultPath,
};

use crate::queue::{read_files, restore_files};
use crate::shares::conditions::precede_appends;
use crate::shares::{interleave, restore_versions};
use crate::support::{TestBucket, parse_path};
use crate::users::{TestNetwork, User, UserDevice};

/// Returns the owner, two of its devices, and another user's device.
pub async fn create_devices() -> (User, [UserDevice; 2], UserDevice) {
    let network = TestNetwork::default();
    let owner = network.create_user();
    let devices = [owner.open_device().await, owner.open_device().await];
    (owner, devices, network.create_user().open_device().await)
}

/// Replays the vault and all shared folders.
pub async fn refresh_all(device: &UserDevice) {
    device.list_tree(&VaultPath::default(), None).await.unwrap().into_result().unwrap();
}

fn read_queue(device: &UserDevice) -> Vec<(PathBuf, Vec<u8>)> {
    let directory = device.device.get_path("profile/queue");
    if directory.exists() { read_files(&directory) } else { Vec::new() }
}

pub async fn flush_all(device: &UserDevice) {
    refresh_all(device).await;
    device.flush_queue().await.unwrap().into_iter().for_each(|edit| _ = edit.result.unwrap());
    assert_eq!(read_queue(device), []);
}

/// Saves the queued edits and leaves them in the queue, as a process does that ends before the reply.
pub async fn flush_without_reply(device: &UserDevice) {
    let backup = read_queue(device);
    flush_all(device).await;
    restore_files(&backup);
}

async fn open_document(device: &UserDevice, path: &str) -> Document {
    refresh_all(device).await;
    device.open_document(&parse_path(path)).await.unwrap()
}

async fn save_text(device: &UserDevice, document: &mut Document, text: &str) {
    document.queue_contents(text.to_owned()).await.unwrap();
    flush_all(device).await;
}

async fn list_unsaved(device: &UserDevice) -> Vec<String> {
    let states = device.list_document_states(&VaultPath::default()).await.unwrap().into_iter();
    states.filter(|(_, (_, state))| *state != SaveState::Saved).map(|(path, _)| path.to_string()).collect()
}

#[tokio::test]
async fn private_edit_stays_private_after_a_shared_folder_has_taken_its_path() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.write_text("work/salaries", "first").await;
    let mut document = open_document(&laptop, "work/salaries").await;
    phone.rename_path("work", "private").await;
    phone.create_directory(&parse_path("work")).await.unwrap();
    phone.share_with("work", &member, "work").await;
    save_text(&laptop, &mut document, "second").await;
    assert_eq!(member.read_files().await, [""; 0]);
    assert_eq!(phone.read_files().await, ["private/salaries=second"]);
}

#[tokio::test]
async fn move_between_buckets_writes_its_destination_beside_a_conflict_copy_of_its_editor() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.create_directory(&parse_path("team")).await.unwrap();
    laptop.share_with("team", &member, "team").await;
    let mut document = open_document(&laptop, "note").await;
    save_text(&laptop, &mut document, "first").await;
    phone.rename_path("note", "team/note").await;
    let mut other_document = open_document(&phone, "note").await;
    save_text(&laptop, &mut document, "second").await;
    save_text(&phone, &mut other_document, "other").await;
    phone.remove_tree(&parse_path("note")).await.unwrap();
    let files = phone.read_files().await;
    assert!(files.iter().any(|file| file.contains("conflict") && file.ends_with("=second")), "{files:?}");
    phone.rename_path("team/note", "note").await;
    let files = phone.read_files().await;
    assert!(files.len() == 2 && files.contains(&"note=first".to_owned()), "{files:?}");
}

#[tokio::test]
async fn copy_between_buckets_restores_an_earlier_edit() {
    let (_, [laptop, _], member) = create_devices().await;
    laptop.create_directory(&parse_path("team")).await.unwrap();
    laptop.share_with("team", &member, "team").await;
    let (mut document, [note, backup]) =
        (open_document(&laptop, "note").await, ["note", "team/backup"].map(parse_path));
    save_text(&laptop, &mut document, "good").await;
    laptop.copy_tree(&note, &backup).await.unwrap();
    save_text(&laptop, &mut document, "bad").await;
    let [source_version, destination_version] = [&backup, &note].map(|path| laptop.get_item(path).unwrap().version);
    let conditions =
        MoveConditions { source_version, destination_version: Some(destination_version), is_strict: false };
    laptop.copy_tree_if(&backup, &note, conditions).await.unwrap().unwrap();
    assert_eq!(laptop.read_files().await, ["note=good", "team/backup=good"]);
}

#[tokio::test]
async fn edit_follows_a_move_by_its_device_out_of_a_shared_folder_and_back() {
    let (owner, [laptop, _], member) = create_devices().await;
    laptop.write_text("team/review", "public").await;
    laptop.share_with("team", &member, "team").await;
    let mut document = open_document(&laptop, "team/review").await;
    laptop.rename_path("team/review", "review").await;
    document.queue_contents("private").await.unwrap();
    assert_eq!(list_unsaved(&laptop).await, ["review"]);
    let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
    flush_all(&laptop).await;
    assert_eq!(member.read_files().await, [""; 0]);
    laptop.rename_path("review", "team/final").await;
    save_text(&laptop, &mut document, "final").await;
    assert_eq!(laptop.read_files().await, ["team/final=final"]);
}

#[tokio::test]
async fn edit_of_a_removed_file_fails_if_a_shared_folder_has_its_path() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.write_text("work/salaries", "first").await;
    let (mut document, path) = (open_document(&laptop, "work/salaries").await, parse_path("work/salaries"));
    phone.remove_tree(&path).await.unwrap();
    phone.share_with("work", &member, "work").await;
    document.queue_contents("second").await.unwrap();
    refresh_all(&laptop).await;
    let failed = laptop.flush_queue().await.unwrap().remove(0);
    assert_eq!(member.read_files().await, [""; 0]);
    assert!(failed.path == path && failed.result.unwrap_err().to_string().contains("outside the shared folder work"));
    assert_eq!(open_document(&laptop, "work/salaries").await.contents().unwrap(), "second");
    laptop.vault().discard_queued_edits(&path).await.unwrap();
    flush_all(&laptop).await;
}

#[tokio::test]
async fn edit_follows_a_renamed_shared_folder() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.write_text("trip/plan", "first").await;
    laptop.share_with("trip", &member, "trip").await;
    let mut document = open_document(&laptop, "trip/plan").await;
    phone.rename_path("trip", "journey").await;
    save_text(&laptop, &mut document, "second").await;
    assert_eq!(laptop.read_files().await, ["journey/plan=second"]);
}

#[tokio::test]
async fn edit_follows_a_rename_into_a_directory_that_is_then_shared() {
    let (_, [laptop, _], member) = create_devices().await;
    laptop.write_text("plan", "first").await;
    let mut document = open_document(&laptop, "plan").await;
    laptop.rename_path("plan", "trip/plan").await;
    laptop.share_with("trip", &member, "trip").await;
    save_text(&laptop, &mut document, "second").await;
    assert_eq!(member.read_files().await, ["trip/plan=second"]);
}

#[tokio::test]
async fn edit_after_a_rename_replaces_no_other_file_of_that_name() {
    let (_, [laptop, phone], _) = create_devices().await;
    laptop.write_text("untitled", "recipe").await;
    let mut document = open_document(&laptop, "untitled").await;
    phone.rename_path("untitled", "recipe").await;
    phone.write_text("untitled", "taxes").await;
    phone.rename_path("untitled", "taxes").await;
    phone.write_text("untitled", "third").await;
    save_text(&laptop, &mut document, "edited").await;
    assert_eq!(phone.read_files().await, ["recipe=edited", "taxes=taxes", "untitled=third"]);
}

#[tokio::test]
async fn edit_and_removal_follow_a_rename_after_a_collection() {
    let (_, [laptop, phone], _) = create_devices().await;
    laptop.write_text("draft", "first").await;
    let mut document = open_document(&laptop, "draft").await;
    phone.rename_path("draft", "plan").await;
    save_text(&laptop, &mut document, "second").await;
    phone.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
    save_text(&laptop, &mut document, "third").await;
    assert_eq!(phone.read_files().await, ["plan=third"]);
    phone.rename_path("plan", "final").await;
    document.queue_removal().await.unwrap();
    flush_all(&laptop).await;
    assert_eq!(phone.read_files().await, [""; 0]);
}

#[tokio::test]
async fn queued_edit_of_a_renamed_file_is_listed_opened_and_discarded_under_its_new_name() {
    let (_, [laptop, _], _) = create_devices().await;
    laptop.write_text("draft", "first").await;
    let (mut document, path) = (open_document(&laptop, "draft").await, parse_path("plan"));
    laptop.rename_path("draft", "plan").await;
    laptop.device.log.set_offline(true);
    document.queue_contents("second").await.unwrap();
    assert_eq!(list_unsaved(&laptop).await, ["plan"]);
    assert_eq!(laptop.open_document(&path).await.unwrap().contents().unwrap(), "second");
    laptop.vault().discard_queued_edits(&path).await.unwrap();
    assert_eq!(list_unsaved(&laptop).await, [""; 0]);
}

#[tokio::test]
async fn edit_after_share_keeps_an_unseen_revert() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.write_text("trip/plan", "opened").await;
    let mut document = open_document(&laptop, "trip/plan").await;
    save_text(&laptop, &mut document, "first").await;
    phone.share_with("trip", &member, "trip").await;
    phone.write_text("trip/plan", "opened").await;
    save_text(&laptop, &mut document, "second").await;
    let files = phone.read_files().await;
    assert!(files.len() == 2 && files[0] == "trip/plan=second" && files[1].ends_with("=opened"), "{files:?}");
}

#[tokio::test]
async fn saved_edit_is_not_saved_again_after_share_or_a_key_change() {
    for changes_key in [false, true] {
        let (owner, [laptop, phone], member) = create_devices().await;
        laptop.write_text("trip/plan", "first").await;
        open_document(&laptop, "trip/plan").await.queue_contents("queued").await.unwrap();
        flush_without_reply(&laptop).await;
        phone.write_text("trip/plan", "later").await;
        if changes_key {
            flush_all(&owner.enroll_device(laptop.device.home).await).await;
        } else {
            phone.share_with("trip", &member, "trip").await;
            flush_all(&laptop).await;
        }
        assert_eq!(phone.read_files().await, ["trip/plan=later"], "changes_key {changes_key}");
    }
}

#[tokio::test]
async fn edit_does_not_overtake_its_base_on_the_way_to_another_bucket() {
    let (_, [laptop, _], member) = create_devices().await;
    laptop.write_text("team/plan", "first").await;
    laptop.share_with("team", &member, "team").await;
    let mut document = open_document(&laptop, "team/plan").await;
    laptop.rename_path("team/plan", "plan").await;
    document.queue_contents("second").await.unwrap();
    save_text(&laptop, &mut open_document(&laptop, "plan").await, "third").await;
    assert_eq!(laptop.read_files().await, ["plan=third"]);
}

#[tokio::test]
async fn editor_that_has_removed_its_file_twice_creates_it_in_a_later_share() {
    let (_, [laptop, _], member) = create_devices().await;
    laptop.write_text("trip/plan", "first").await;
    let mut document = open_document(&laptop, "trip/plan").await;
    for _ in 0..2 {
        document.queue_removal().await.unwrap();
        flush_all(&laptop).await;
    }
    laptop.share_with("trip", &member, "trip").await;
    save_text(&laptop, &mut document, "second").await;
    assert_eq!(member.read_files().await, ["trip/plan=second"]);
}

#[tokio::test]
async fn new_file_enters_its_later_directory_if_the_user_shares_that_but_no_accepted_folder() {
    let (_, [laptop, phone], member) = create_devices().await;
    for path in ["own/note", "accepted/note"] {
        open_document(&laptop, path).await.queue_contents("queued").await.unwrap();
    }
    phone.create_directory(&parse_path("own")).await.unwrap();
    phone.share_with("own", &member, "own").await;
    member.create_directory(&parse_path("other")).await.unwrap();
    member.share_with("other", &phone, "accepted").await;
    refresh_all(&laptop).await;
    let flushed = laptop.flush_queue().await.unwrap();
    assert!(
        flushed.iter().filter(|edit| edit.result.is_err()).map(|edit| &edit.path).eq([&parse_path("accepted/note")])
    );
    assert_eq!(member.read_files().await, ["own/note=queued"]);
}

#[tokio::test]
async fn removal_of_a_tree_covers_the_edit_of_a_document_from_before_share() {
    let (_, [laptop, _], member) = create_devices().await;
    laptop.write_text("trip/plan", "first").await;
    let mut document = open_document(&laptop, "trip/plan").await;
    laptop.share_with("trip", &member, "trip").await;
    document.queue_contents("second").await.unwrap();
    laptop.remove_tree(&parse_path("trip/plan")).await.unwrap();
    flush_all(&laptop).await;
    assert_eq!(laptop.read_files().await, [""; 0]);
}

#[tokio::test]
async fn listing_of_a_new_device_has_the_shared_files_or_fails() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.write_text("trip/plan", "first").await;
    let log = phone.separate_share_log(&laptop.share_with("trip", &member, "trip").await);
    log.set_offline(true);
    phone.list_document_states(&VaultPath::default()).await.unwrap_err();
    log.resume();
    assert!(phone.list_document_states(&VaultPath::default()).await.unwrap().keys().eq([&parse_path("trip/plan")]));
}

#[tokio::test]
async fn discard_of_the_root_drops_only_the_damaged_edits() {
    let (_, [laptop, _], _) = create_devices().await;
    open_document(&laptop, "damaged").await.queue_contents("text").await.unwrap();
    laptop.device.run_script("truncate -s -1 profile/queue/*/*.[01]");
    open_document(&laptop, "intact").await.queue_contents("text").await.unwrap();
    laptop.vault().discard_queued_edits(&VaultPath::default()).await.unwrap();
    assert_eq!(list_unsaved(&laptop).await, ["intact"]);
}

#[tokio::test]
async fn edits_that_release_0_4_has_queued_reach_their_own_files_once() {
    let bucket = TestBucket { phrase: ("abandon ".repeat(23) + "art").parse().unwrap(), ..TestBucket::new() };
    let (owner, path) = (User { bucket, network: TestNetwork::default() }, "tests/data/documents-4.tar.gz");
    let device = owner.open_device().await.device;
    device.run_script(&format!("rm -r profile; tar --no-same-owner -xzf '{}/{path}'", env!("CARGO_MANIFEST_DIR")));
    let (entries, shares): (_, Vec<(BucketId, Vec<StoredEntry>)>) =
        bucketlog_proof::decode(&std::fs::read(device.get_path("entries")).unwrap()).unwrap();
    *owner.bucket.entries.lock() = entries;
    shares.into_iter().for_each(|(id, entries)| owner.network.insert_bucket(id, entries));
    let laptop = owner.open_device_with(&owner.bucket.phrase, device.home).await;
    laptop.device.log.set_offline(true);
    let unsaved = ["draft", "sent/note", "team/new", "team/old", "trip/plan", "work/salaries"];
    assert_eq!(list_unsaved(&laptop).await, unsaved);
    assert_eq!(laptop.open_document(&parse_path("trip/plan")).await.unwrap().contents().unwrap(), "queued");
    laptop.device.log.resume();
    flush_all(&laptop).await;
    assert_eq!(
        owner.open_device().await.read_files().await,
        ["draft=first", "journey/plan=queued", "private/salaries=queued", "sent/note=later", "team/new=queued"]
    );
}

#[tokio::test]
async fn document_created_before_its_shared_folder_is_open_follows_a_move_out_of_it() {
    let (owner, [laptop, _], member) = create_devices().await;
    laptop.write_text("trip/drafts/plan", "plan").await;
    laptop.share_with("trip", &member, "trip").await;
    refresh_all(&laptop).await;
    let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
    laptop.vault().refresh().await.unwrap();
    let [mut saved, mut unsaved] =
        ["trip/note", "trip/drafts/note"].map(|path| laptop.create_document(&parse_path(path)));
    save_text(&laptop, &mut saved, "public").await;
    laptop.rename_path("trip/note", "note").await;
    laptop.rename_path("trip/drafts", "drafts").await;
    save_text(&laptop, &mut saved, "secret").await;
    save_text(&laptop, &mut unsaved, "secret").await;
    assert_eq!(member.read_files().await, [""; 0]);
    assert_eq!(laptop.read_files().await, ["drafts/note=secret", "drafts/plan=plan", "note=secret"]);
}

#[tokio::test]
async fn new_file_follows_no_rename_of_a_directory_that_another_device_has_created_later() {
    let (_, [laptop, phone], member) = create_devices().await;
    laptop.write_text("other", "other").await;
    open_document(&laptop, "untitled/diary").await.queue_contents("secret").await.unwrap();
    phone.write_text("untitled/list", "list").await;
    phone.rename_path("untitled", "party").await;
    phone.share_with("party", &member, "party").await;
    flush_all(&laptop).await;
    assert_eq!(member.read_files().await, ["party/list=list"]);
    assert_eq!(laptop.read_files().await, ["other=other", "party/list=list", "untitled/diary=secret"]);
}

#[tokio::test]
async fn removal_and_rename_cover_the_edit_of_a_document_that_has_left_a_shared_folder() {
    for operation in ["remove", "delete", "rename"] {
        let (owner, [laptop, _], member) = create_devices().await;
        laptop.write_text("trip/note", "first").await;
        laptop.share_with("trip", &member, "trip").await;
        let (mut document, path) = (open_document(&laptop, "trip/note").await, parse_path("note"));
        laptop.rename_path("trip/note", "note").await;
        document.queue_contents("second").await.unwrap();
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        match operation {
            "remove" => _ = laptop.remove_tree(&path).await.unwrap(),
            "delete" => _ = laptop.delete_tree(&path).await.unwrap(),
            _ => _ = laptop.rename_path("note", "final").await,
        }
        flush_all(&laptop).await;
        let expected = Vec::from_iter((operation == "rename").then_some("final=second"));
        assert_eq!(laptop.read_files().await, expected, "{operation}");
    }
}

#[tokio::test]
async fn document_created_before_its_shared_folder_is_open_follows_a_rename_in_it() {
    for (is_own_device, leaves_folder) in [(true, false), (true, true), (false, false), (false, true)] {
        let (owner, [laptop, phone], member) = create_devices().await;
        laptop.write_text("trip/drafts/earlier", "earlier").await;
        laptop.share_with("trip", &member, "trip").await;
        laptop.rename_path("trip/drafts", "trip/earlier").await;
        laptop.write_text("trip/drafts/plan", "plan").await;
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        laptop.vault().refresh().await.unwrap();
        let mut document = laptop.create_document(&parse_path("trip/drafts/note"));
        let (device, mut directory) = (if is_own_device { &laptop } else { &phone }, "trip/old");
        device.rename_path("trip/drafts", directory).await;
        if leaves_folder {
            device.rename_path(std::mem::replace(&mut directory, "private"), "private").await;
        }
        if leaves_folder && !is_own_device {
            assert_edit_refused([&laptop, &phone], &mut document, "trip/old/note").await;
            continue;
        }
        save_text(&laptop, &mut document, "secret").await;
        let mut files = laptop.read_files().await;
        files.retain(|file| file.ends_with("secret"));
        assert_eq!(files, [format!("{directory}/note=secret")], "is_own_device {is_own_device}");
    }
}

/// Returns a laptop that has opened `trip/note` in a shared folder, and its document.
async fn open_shared_note() -> (User, [UserDevice; 2], UserDevice, Document) {
    let (owner, [laptop, phone], member) = create_devices().await;
    phone.write_text("template", "first").await;
    phone.copy_tree(&parse_path("template"), &parse_path("trip/note")).await.unwrap();
    phone.share_with("trip", &member, "trip").await;
    let document = open_document(&laptop, "trip/note").await;
    (owner, [laptop, phone], member, document)
}

/// Asserts that the edit `secret` of `path` fails, stays queued, and changes no file.
async fn assert_edit_refused([laptop, phone]: [&UserDevice; 2], document: &mut Document, path: &str) {
    let expected = phone.read_files().await;
    document.queue_contents("secret").await.unwrap();
    let error = laptop.flush_queue().await.unwrap().remove(0).result.unwrap_err();
    assert!(error.to_string().contains("out of its shared folder"), "{error}");
    assert_eq!(phone.read_files().await, expected);
    assert_eq!(open_document(laptop, path).await.contents().unwrap(), "secret");
}

#[tokio::test]
async fn edit_fails_after_a_move_by_another_device_out_of_a_shared_folder() {
    for case in ["move", "saved", "rename", "collect", "second editor", "outdated folder", "undone removal"] {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        if case == "saved" {
            save_text(&laptop, &mut document, "public").await;
        }
        phone.rename_path("trip/note", if case == "rename" { "draft" } else { "note" }).await;
        match case {
            "rename" => _ = phone.rename_path("draft", "note").await,
            "collect" => {
                let options = GarbageOptions { keep_count: Some(0), ..Default::default() };
                phone.collect_garbage(&options).await.unwrap();
            }
            "second editor" => {
                document.queue_contents("earlier secret").await.unwrap();
                document = open_document(&laptop, "trip/note").await;
            }
            "outdated folder" => {
                laptop.vault().refresh().await.unwrap();
                document = laptop.open_document(&parse_path("trip/note")).await.unwrap();
            }
            "undone removal" => {
                document.queue_removal().await.unwrap();
                flush_all(&laptop).await;
            }
            _ => {}
        }
        // The laptop has not replayed the move.
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        assert_eq!(member.read_files().await, [""; 0], "{case}");
    }
}

#[tokio::test]
async fn edit_fails_after_a_move_out_of_a_shared_folder_that_another_device_has_synchronized() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    let directory = phone.device.get_path("local");
    let mut session = NamespaceSyncSession::new(&phone, &directory, &VaultPath::default(), false);
    session.run_sync().await.unwrap().into_result().unwrap();
    phone.device.run_script("mv local/trip/note local/note");
    session.run_sync().await.unwrap().into_result().unwrap();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    assert_eq!(member.read_files().await, [""; 0]);
}

#[tokio::test]
async fn edit_fails_if_another_device_has_moved_its_file_to_another_folder_or_deleted_the_copy() {
    for is_deleted in [false, true] {
        let (owner, [laptop, phone], member, mut document) = open_shared_note().await;
        if is_deleted {
            phone.rename_path("trip/note", "note").await;
            phone.delete_tree(&parse_path("note")).await.unwrap();
        } else {
            phone.create_directory(&parse_path("club")).await.unwrap();
            phone.share_with("club", &owner.network.create_user().open_device().await, "club").await;
            phone.rename_path("trip/note", "club/note").await;
        }
        document.queue_contents("secret").await.unwrap();
        let error = laptop.flush_queue().await.unwrap().remove(0).result.unwrap_err();
        assert!(error.to_string().contains("out of its shared folder"), "{error}");
        assert_eq!(member.read_files().await, [""; 0]);
        assert_eq!(open_document(&laptop, "trip/note").await.contents().unwrap(), "secret");
    }
}

#[tokio::test]
async fn edit_restores_a_shared_file_only_if_another_user_has_removed_it() {
    for (is_owner, is_own_removal, is_collected) in itertools::iproduct!([true, false], [true, false], [true, false]) {
        let (_, [laptop, phone], other) = create_devices().await;
        let (owner, member, path) =
            (if is_owner { &phone } else { &other }, if is_owner { &other } else { &phone }, parse_path("trip/note"));
        owner.write_text("trip/note", "first").await;
        owner.share_with("trip", member, "trip").await;
        let mut document = open_document(&laptop, "trip/note").await;
        phone.copy_tree(&path, &parse_path("backup")).await.unwrap();
        (if is_own_removal { &phone } else { &other }).remove_tree(&path).await.unwrap();
        if is_collected {
            owner.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
        }
        if is_own_removal {
            assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        } else {
            save_text(&laptop, &mut document, "second").await;
            assert_eq!(phone.read_files().await, ["backup=first", "trip/note=second"]);
        }
    }
}

#[tokio::test]
async fn edit_fails_if_its_file_leaves_the_shared_folder_after_a_member_has_removed_and_restored_it() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    member.remove_tree(&parse_path("trip/note")).await.unwrap();
    member.write_text("trip/note", "first").await;
    phone.rename_path("trip/note", "note").await;
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn edit_is_saved_after_another_device_has_replaced_its_shared_file() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    replace_file(&phone, "trip/note", "replaced").await;
    save_text(&laptop, &mut document, "second").await;
    let files = member.read_files().await;
    assert!(files.len() == 2 && files[0] == "trip/note=second" && files[1].ends_with("=replaced"), "{files:?}");
}

#[tokio::test]
async fn edit_of_a_document_that_has_left_a_shared_folder_is_saved_after_the_access_has_ended() {
    for is_restarted in [false, true] {
        let (owner, [mut laptop, _], other) = create_devices().await;
        other.write_text("trip/note", "first").await;
        let attachment = other.share_with("trip", &laptop, "trip").await;
        let mut document = open_document(&laptop, "trip/note").await;
        laptop.rename_path("trip/note", "note").await;
        other.remove_members(&attachment);
        document.queue_contents("second").await.unwrap();
        if is_restarted {
            laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        } else {
            laptop.device.log.set_offline(true);
            laptop.flush_queue().await.ok();
            laptop.device.log.resume();
        }
        laptop.flush_queue().await.unwrap().into_iter().for_each(|edit| _ = edit.result.unwrap());
        assert_eq!(laptop.read_text("note", None).await.unwrap(), "second");
    }
}

#[tokio::test]
async fn rename_of_a_document_that_has_left_a_shared_folder_flushes_no_other_folder() {
    let (_, [laptop, _], member) = create_devices().await;
    for folder in ["trip", "club"] {
        laptop.write_text(&format!("{folder}/note"), "first").await;
        laptop.share_with(folder, &member, folder).await;
    }
    let mut document = open_document(&laptop, "trip/note").await;
    laptop.rename_path("trip/note", "note").await;
    open_document(&laptop, "club/note").await.queue_contents("queued").await.unwrap();
    document.queue_contents("second").await.unwrap();
    laptop.rename_path("note", "final").await;
    assert_eq!(list_unsaved(&laptop).await, ["club/note"]);
    assert_eq!(laptop.read_text("final", None).await.unwrap(), "second");
}

#[tokio::test]
async fn edit_that_is_in_flight_during_a_move_out_of_a_shared_folder_fails() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    save_text(&laptop, &mut document, "public").await;
    document.queue_contents("concurrent").await.unwrap();
    let (flushed, _) = interleave(&laptop, 0, laptop.flush_queue(), phone.rename_path("trip/note", "note")).await;
    flushed.unwrap().remove(0).result.unwrap_err();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    assert_eq!(phone.read_files().await, ["note=public", "template=first"]);
    assert_eq!(restore_versions(&member, "trip/note").await, ["first", "public"]);
}

#[tokio::test]
async fn edit_in_a_shared_folder_is_saved_although_a_member_precedes_each_record() {
    for moves_note in [false, true] {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        save_text(&laptop, &mut document, "public").await;
        document.queue_contents("concurrent").await.unwrap();
        let write_file = async |index: usize| match index {
            // The fifth record has no condition.
            4 if moves_note => _ = phone.rename_path("trip/note", "note").await,
            _ => _ = member.write_text("trip/other", "other").await,
        };
        let flushed = precede_appends(&laptop, Box::pin(laptop.flush_queue()), write_file).await;
        flushed.unwrap().remove(0).result.unwrap();
        assert_eq!(member.read_files().await, ["trip/note=concurrent", "trip/other=other"]);
        if moves_note {
            assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
            let expected = ["note=public", "template=first", "trip/note=concurrent", "trip/other=other"];
            assert_eq!(phone.read_files().await, expected);
        }
    }
}

#[tokio::test]
async fn edit_in_a_shared_folder_keeps_a_version_that_precedes_its_record() {
    let (_, [laptop, _], member, mut document) = open_shared_note().await;
    save_text(&laptop, &mut document, "public").await;
    document.queue_contents("laptop").await.unwrap();
    interleave(&laptop, 0, flush_all(&laptop), member.write_text("trip/note", "member")).await;
    let files = member.read_files().await;
    assert!(files.len() == 2 && files[0] == "trip/note=laptop" && files[1].ends_with("=member"), "{files:?}");
}

#[tokio::test]
async fn edit_of_a_removed_shared_file_changes_no_equal_file() {
    for is_shared in [false, true] {
        let (owner, [laptop, phone], _, mut document) = open_shared_note().await;
        phone.copy_tree(&parse_path("trip/note"), &parse_path("work/todo")).await.unwrap();
        if is_shared {
            phone.share_with("work", &owner.network.create_user().open_device().await, "work").await;
        }
        phone.remove_tree(&parse_path("trip/note")).await.unwrap();
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    }
}

#[tokio::test]
async fn removal_of_a_removed_shared_file_removes_no_equal_file() {
    let (_, [laptop, phone], _, mut document) = open_shared_note().await;
    phone.copy_tree(&parse_path("trip/note"), &parse_path("backup")).await.unwrap();
    phone.remove_tree(&parse_path("trip/note")).await.unwrap();
    document.queue_removal().await.unwrap();
    flush_all(&laptop).await;
    assert_eq!(phone.read_files().await, ["backup=first", "template=first"]);
}

#[tokio::test]
async fn edit_after_a_directory_move_out_of_a_shared_folder_changes_no_equal_sibling() {
    let (_, [laptop, phone], _, _) = open_shared_note().await;
    for path in ["trip/days/monday/index", "trip/days/tuesday/index"] {
        phone.copy_tree(&parse_path("template"), &parse_path(path)).await.unwrap();
    }
    let mut document = open_document(&laptop, "trip/days/monday/index").await;
    phone.rename_path("trip/days", "days").await;
    assert_edit_refused([&laptop, &phone], &mut document, "trip/days/monday/index").await;
}

#[tokio::test]
async fn edit_is_saved_after_a_move_out_of_a_shared_folder_and_back() {
    let (_, [laptop, phone], _, mut document) = open_shared_note().await;
    phone.rename_path("trip/note", "note").await;
    phone.rename_path("note", "trip/note").await;
    for text in ["second", "third"] {
        save_text(&laptop, &mut document, text).await;
        assert_eq!(phone.read_files().await, ["template=first", &format!("trip/note={text}")]);
    }
}

#[tokio::test]
async fn edit_fails_if_a_member_has_recreated_a_file_that_has_left_the_shared_folder() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    member.copy_tree(&parse_path("trip/note"), &parse_path("copy")).await.unwrap();
    phone.rename_path("trip/note", "note").await;
    member.copy_tree(&parse_path("copy"), &parse_path("trip/note")).await.unwrap();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn editor_that_opened_a_refused_edit_fails_after_that_is_discarded() {
    let (_, [laptop, phone], _, mut document) = open_shared_note().await;
    phone.rename_path("trip/note", "note").await;
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    let mut document = open_document(&laptop, "trip/note").await;
    laptop.discard_queued_edits(&parse_path("trip/note")).await.unwrap();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn edit_fails_after_sync_has_moved_a_file_that_was_saved_again_unchanged() {
    let (_, [laptop, phone], member) = create_devices().await;
    let (directory, root) = (phone.device.get_path("local"), VaultPath::default());
    phone.write_text("trip/plan", "plan").await;
    phone.share_with("trip", &member, "trip").await;
    let mut session = NamespaceSyncSession::new(&phone, &directory, &root, false);
    session.run_sync().await.unwrap().into_result().unwrap();
    phone.device.run_script("printf text > local/trip/note; touch -d 2020-01-01 local/trip/note");
    session.run_sync().await.unwrap().into_result().unwrap();
    let mut document = open_document(&laptop, "trip/note").await;
    for text in ["text!", "text"] {
        save_text(&laptop, &mut document, text).await;
    }
    refresh_all(&phone).await;
    session.run_sync().await.unwrap().into_result().unwrap();
    phone.device.run_script("mv local/trip/note local/note");
    session.run_sync().await.unwrap().into_result().unwrap();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn edit_fails_after_sync_has_found_its_file_both_moved_and_changed() {
    for (destination, is_same_device) in itertools::iproduct!(["local/note", "local/diary", "outside"], [false, true]) {
        let (_, [laptop, phone], _, mut document) = open_shared_note().await;
        let mover = if is_same_device { &laptop } else { &phone };
        let directory = mover.device.get_path("local");
        let mut session = NamespaceSyncSession::new(mover, &directory, &VaultPath::default(), false);
        session.run_sync().await.unwrap().into_result().unwrap();
        mover.device.run_script(&format!("mv local/trip/note {destination}; printf changed > {destination}"));
        session.run_sync().await.unwrap().into_result().unwrap();
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    }
}

#[tokio::test]
async fn edit_fails_after_a_move_out_of_a_folder_that_was_then_left_and_accepted_again() {
    let (_, [laptop, phone], other) = create_devices().await;
    other.write_text("trip/note", "first").await;
    other.share_with("trip", &phone, "trip").await;
    let mut document = open_document(&laptop, "trip/note").await;
    phone.rename_path("trip/note", "note").await;
    phone.remove_tree(&parse_path("trip")).await.unwrap();
    other.share_with("trip", &phone, "trip").await;
    refresh_all(&laptop).await;
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn move_out_of_a_shared_folder_reports_a_file_that_was_saved_meanwhile() {
    for is_saved in [false, true] {
        let (_, [laptop, phone], _, mut document) = open_shared_note().await;
        let (source, destination) = (parse_path("trip/note"), parse_path("note"));
        if is_saved {
            document.queue_contents("concurrent").await.unwrap();
        }
        let (report, _) = interleave(&phone, 0, phone.rename_tree(&source, &destination), flush_all(&laptop)).await;
        let error = phone.check_source_removed(&source, &destination, &report.unwrap()).err();
        assert_eq!(error.is_some_and(|error| error.to_string().contains("trip/note during the move")), is_saved);
        assert_eq!(phone.read_files().await.contains(&"trip/note=concurrent".to_owned()), is_saved);
    }
}

#[tokio::test]
async fn document_created_before_its_shared_folder_is_open_fails_after_a_collected_move() {
    let (owner, [laptop, phone], member) = create_devices().await;
    phone.write_text("trip/drafts/plan", "plan").await;
    phone.share_with("trip", &member, "trip").await;
    refresh_all(&laptop).await;
    let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
    laptop.vault().refresh().await.unwrap();
    let mut document = laptop.create_document(&parse_path("trip/drafts/note"));
    phone.rename_path("trip/drafts", "private").await;
    let options = GarbageOptions { keep_count: Some(0), ..Default::default() };
    let collect_garbage = |mount: Mount| {
        let options = &options;
        async move { mount.vault.collect_garbage(options).await }
    };
    phone.run_in_share(&phone.find_attachment(&parse_path("trip")).unwrap(), collect_garbage).await.unwrap();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/drafts/note").await;
}

/// Saves `text` as many editors do, by renaming a temporary file to `path`.
async fn replace_file(device: &UserDevice, path: &str, text: &str) {
    let temporary = format!("{path}.tmp");
    let (source_version, destination) = (device.write_text(&temporary, text).await, parse_path(path));
    let destination_version = Some(device.get_item(&destination).unwrap().version);
    let conditions = MoveConditions { source_version, destination_version, is_strict: false };
    device.rename_tree_if(&parse_path(&temporary), &destination, conditions).await.unwrap().unwrap();
}

#[tokio::test]
async fn edit_follows_its_file_after_a_save_through_a_temporary_file() {
    for (source, destination) in [("trip/note", "note"), ("template", "renamed"), ("work/plan", "work/plan")] {
        let (_, [laptop, phone], member, _) = open_shared_note().await;
        phone.write_text("work/plan", "first").await;
        let mut document = open_document(&laptop, source).await;
        replace_file(&phone, source, "replaced").await;
        match source == destination {
            true => _ = phone.share_with("work", &member, "work").await,
            false => _ = laptop.rename_path(source, destination).await,
        }
        save_text(&laptop, &mut document, "edited").await;
        let mut files = phone.read_files().await;
        files.retain(|file| file.ends_with("=edited"));
        assert_eq!(files, [format!("{destination}=edited")]);
    }
}

#[tokio::test]
async fn edit_fails_after_a_move_to_a_folder_that_has_ended() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    member.create_directory(&parse_path("legal")).await.unwrap();
    member.share_with("legal", &phone, "legal").await;
    phone.rename_path("trip/note", "legal/note").await;
    phone.remove_tree(&parse_path("legal")).await.unwrap();
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn edit_fails_after_sync_has_moved_its_file_out_and_stored_another_at_its_path() {
    let scripts = [("mv trip/note diary", true), ("mv trip/note club", true), ("mv trip/note .; echo >> note", true)];
    for (script, is_moved) in scripts.into_iter().chain([("echo other > other", false)]) {
        let (owner, [laptop, phone], member, mut document) = open_shared_note().await;
        phone.create_directory(&parse_path("club")).await.unwrap();
        phone.share_with("club", &owner.network.create_user().open_device().await, "club").await;
        let mut session =
            NamespaceSyncSession::new(&phone, &phone.device.get_path("local"), &VaultPath::default(), false);
        session.run_sync().await.unwrap().into_result().unwrap();
        phone.device.run_script(&format!("cd local; {script}; printf placeholder > trip/note"));
        session.run_sync().await.unwrap().into_result().unwrap();
        if is_moved {
            assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        } else {
            save_text(&laptop, &mut document, "second").await;
            let files = member.read_files().await;
            assert!(files.len() == 2 && files[0] == "trip/note=second", "{files:?}");
        }
    }
}

#[tokio::test]
async fn edit_follows_no_move_that_has_failed_or_was_rolled_back() {
    for is_rolled_back in [false, true] {
        let (mut owner, [mut laptop, _], member, _) = open_shared_note().await;
        laptop.write_text("draft", "private").await;
        let (archive, [source, destination]) = (owner.bucket.copy_bucket(), ["draft", "trip/draft"].map(parse_path));
        for append_count in 0.. {
            laptop.device.log.fail_after(if is_rolled_back { usize::MAX } else { append_count });
            let result = laptop.rename_tree(&source, &destination).await;
            laptop.device.log.resume();
            if member.remove_tree(&destination).await.is_ok() {
                assert_eq!(result.is_ok(), is_rolled_back);
                break;
            }
        }
        if is_rolled_back {
            owner.bucket = archive;
            laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        }
        let mut document = open_document(&laptop, "draft").await;
        laptop.rename_path("draft", "diary").await;
        save_text(&laptop, &mut document, "secret").await;
        assert_eq!(laptop.read_files().await, ["diary=secret", "template=first", "trip/note=first"]);
    }
}

#[tokio::test]
async fn edit_of_a_file_that_a_rollback_has_dropped_follows_no_other_file() {
    for (name, write_count, is_shared) in itertools::iproduct!(["note", "new"], [0, 8], [true, false]) {
        let (mut owner, [laptop, _], member) = create_devices().await;
        laptop.write_text("project/note", "public").await;
        let (archive, path) = (owner.bucket.copy_bucket(), format!("project/{name}"));
        laptop.rename_path("project", "old").await;
        laptop.write_text("project/note", "private").await;
        let mut document = open_document(&laptop, &path).await;
        owner.bucket = archive;
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        for _ in 0..write_count {
            laptop.write_text("other", "other").await;
        }
        if is_shared {
            laptop.share_with("project", &member, "project").await;
            document.queue_contents("secret").await.unwrap();
            let error = laptop.flush_queue().await.unwrap().remove(0).result.unwrap_err();
            assert!(error.to_string().contains("outside the shared folder"), "{error}");
            assert_eq!(member.read_files().await, ["project/note=public"]);
        } else {
            // After its first save, the editor has a file in this log.
            save_text(&laptop, &mut document, "second").await;
            laptop.rename_path(&path, "renamed").await;
            save_text(&laptop, &mut document, "third").await;
            assert_eq!(laptop.read_text("renamed", None).await.unwrap(), "third");
        }
    }
}

#[tokio::test]
async fn edit_follows_its_file_into_a_later_share_after_an_import() {
    let (mut owner, [laptop, _], member) = create_devices().await;
    laptop.write_text("project/note", "first").await;
    let mut documents = [open_document(&laptop, "project/note").await, open_document(&laptop, "project/new").await];
    laptop.collect_garbage(&GarbageOptions::default()).await.unwrap();
    owner.bucket = owner.bucket.copy_bucket();
    let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
    laptop.share_with("project", &member, "project").await;
    for document in &mut documents {
        save_text(&laptop, document, "second").await;
    }
    assert_eq!(member.read_files().await, ["project/new=second", "project/note=second"]);
}

#[tokio::test]
async fn edit_during_a_move_by_its_own_process_waits_and_follows() {
    let (_, [laptop, _], member, mut document) = open_shared_note().await;
    let (source, destination) = (parse_path("trip/note"), parse_path("note"));
    let save_edit = async {
        document.queue_contents("secret").await.unwrap();
        // Only the move's append waits.
        laptop.device.log.control.send_modify(|control| control.allowed_append_count = None);
        laptop.flush_queue().await.unwrap();
    };
    let (report, _) = interleave(&laptop, 0, laptop.rename_tree(&source, &destination), save_edit).await;
    assert_eq!(report.unwrap().kept, []);
    flush_all(&laptop).await;
    assert_eq!(laptop.read_files().await, ["note=secret", "template=first"]);
    assert_eq!(restore_versions(&member, "trip/note").await, ["first"]);
}

#[tokio::test]
async fn document_created_before_its_shared_folder_is_open_restores_a_directory_that_was_deleted_earlier() {
    let (owner, [laptop, phone], member) = create_devices().await;
    phone.write_text("trip/drafts/old", "old").await;
    phone.share_with("trip", &member, "trip").await;
    phone.delete_tree(&parse_path("trip/drafts")).await.unwrap();
    phone.write_text("trip/later", "later").await;
    let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
    laptop.vault().refresh().await.unwrap();
    save_text(&laptop, &mut laptop.create_document(&parse_path("trip/drafts/new")), "new").await;
    assert_eq!(member.read_files().await, ["trip/drafts/new=new", "trip/later=later"]);
}

#[tokio::test]
async fn edit_fails_after_a_rollback_and_a_move_out_of_its_shared_folder() {
    for is_moved in [true, false] {
        let (owner, [laptop, _], member) = create_devices().await;
        laptop.write_text("trip/note", "removed").await;
        let attachment = laptop.share_with("trip", &member, "trip").await;
        laptop.remove_tree(&parse_path("trip/note")).await.unwrap();
        laptop.write_text("trip/note", "first").await;
        let archive = owner.network.read_entries(&attachment);
        laptop.write_text("trip/note", "second").await;
        let mut document = open_document(&laptop, "trip/note").await;
        owner.network.import_entries(&attachment, archive);
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        let phone = owner.open_device().await;
        if is_moved {
            phone.rename_path("trip/note", "note").await;
            assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        } else {
            save_text(&laptop, &mut document, "third").await;
            assert_eq!(phone.read_text("trip/note", None).await.unwrap(), "third");
        }
    }
}

#[tokio::test]
async fn edit_fails_after_a_rollback_if_its_shared_folder_has_no_file_at_its_path() {
    for is_rename_dropped in [true, false] {
        let (owner, [laptop, _], member) = create_devices().await;
        laptop.write_text(if is_rename_dropped { "trip/other" } else { "trip/note" }, "first").await;
        let attachment = laptop.share_with("trip", &member, "trip").await;
        let archive = owner.network.read_entries(&attachment);
        if is_rename_dropped {
            laptop.rename_path("trip/other", "trip/note").await;
        }
        laptop.write_text("trip/note", "second").await;
        let mut document = open_document(&laptop, "trip/note").await;
        owner.network.import_entries(&attachment, archive);
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        let phone = owner.open_device().await;
        if !is_rename_dropped {
            phone.rename_path("trip/note", "trip/other").await;
        }
        phone.rename_path("trip/other", "note").await;
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    }
}

#[tokio::test]
async fn edit_fails_after_a_rollback_although_a_member_has_reused_its_path() {
    for (is_rename_dropped, is_opened_late) in itertools::iproduct!([true, false], [true, false]) {
        let (owner, [laptop, _], member) = create_devices().await;
        laptop.write_text(if is_rename_dropped { "trip/other" } else { "trip/note" }, "first").await;
        let attachment = laptop.share_with("trip", &member, "trip").await;
        let archive = owner.network.read_entries(&attachment);
        if is_rename_dropped {
            laptop.rename_path("trip/other", "trip/note").await;
        }
        laptop.write_text("trip/note", "second").await;
        let mut document = open_document(&laptop, "trip/note").await;
        owner.network.import_entries(&attachment, archive);
        if !is_rename_dropped {
            member.rename_path("trip/note", "trip/other").await;
        }
        let phone = owner.open_device().await;
        phone.rename_path("trip/other", "note").await;
        member.write_text("trip/note", "unrelated").await;
        if is_opened_late {
            document = laptop.open_document(&parse_path("trip/note")).await.unwrap();
            assert_eq!(document.contents().unwrap(), "second");
        }
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    }
}

#[tokio::test]
async fn edit_fails_after_a_rollback_of_its_files_departure() {
    for (case, is_save_dropped) in itertools::iproduct!(["move", "own move", "substitution"], [true, false]) {
        let (owner, [laptop, phone], member, mut document) = open_shared_note().await;
        let attachment = laptop.find_attachment(&parse_path("trip")).unwrap();
        let mut archive = owner.network.read_entries(&attachment);
        save_text(&laptop, &mut document, "second").await;
        if !is_save_dropped {
            archive = owner.network.read_entries(&attachment);
        }
        match case {
            "move" => _ = phone.rename_path("trip/note", "note").await,
            "own move" => _ = laptop.rename_path("trip/note", "note").await,
            _ => substitute_note(&phone, "mv trip/note ../outside", async {}).await,
        }
        if case != "own move" {
            assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        }
        owner.network.import_entries(&attachment, archive);
        let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
        let phone = owner.open_device().await;
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        // Neither a member's removal nor a second editor ends the refusal.
        member.remove_tree(&parse_path("trip/note")).await.unwrap();
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        assert_edit_refused([&laptop, &phone], &mut open_document(&laptop, "trip/note").await, "trip/note").await;
        laptop.discard_queued_edits(&parse_path("trip/note")).await.unwrap();
        save_text(&laptop, &mut open_document(&laptop, "trip/note").await, "new").await;
        assert_eq!(member.read_files().await, ["trip/note=new"]);
    }
}

#[tokio::test]
async fn refusal_that_a_move_back_has_ended_does_not_return_after_an_import() {
    let (owner, [laptop, phone], member, mut document) = open_shared_note().await;
    let attachment = laptop.find_attachment(&parse_path("trip")).unwrap();
    phone.rename_path("trip/note", "note").await;
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    phone.rename_path("note", "trip/note").await;
    flush_all(&laptop).await;
    owner.network.import_entries(&attachment, owner.network.read_entries(&attachment));
    let laptop = owner.open_device_with(&owner.bucket.phrase, laptop.device.home).await;
    save_text(&laptop, &mut document, "third").await;
    assert_eq!(member.read_files().await, ["trip/note=third"]);
}

#[tokio::test]
async fn edit_in_a_replaced_directory_enters_no_share_of_its_replacement() {
    let (_, [laptop, phone], member) = create_devices().await;
    let destination_version = Some(phone.write_text("project/note", "private").await);
    let source_version = phone.write_text("redacted/note", "public").await;
    let mut document = open_document(&laptop, "project/note").await;
    let conditions = MoveConditions { source_version, destination_version, is_strict: false };
    phone.rename_tree_if(&parse_path("redacted"), &parse_path("project"), conditions).await.unwrap().unwrap();
    phone.share_with("project", &member, "project").await;
    document.queue_contents("secret").await.unwrap();
    refresh_all(&laptop).await;
    laptop.flush_queue().await.unwrap().remove(0).result.unwrap_err();
    assert_eq!(member.read_files().await, ["project/note=public"]);
}

/// Runs `script` in the phone's directory, and stores a placeholder in `trip/note`, between two passes of `sync`.
async fn substitute_note(phone: &UserDevice, script: &str, action: impl Future<Output = ()>) {
    let mut session = NamespaceSyncSession::new(phone, &phone.device.get_path("local"), &VaultPath::default(), false);
    session.run_sync().await.unwrap().into_result().unwrap();
    action.await;
    phone.device.run_script(&format!("cd local; {script}; printf placeholder > trip/note"));
    session.run_sync().await.unwrap().into_result().unwrap();
}

#[tokio::test]
async fn edit_of_a_substituted_file_fails_after_an_autosave_or_a_members_change() {
    for case in ["autosave", "remove", "rename"] {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        let autosave = async {
            if case == "autosave" {
                save_text(&laptop, &mut document, "second").await;
            }
        };
        substitute_note(&phone, "mv trip/note diary", autosave).await;
        match case {
            "remove" => _ = member.remove_tree(&parse_path("trip/note")).await.unwrap(),
            "rename" => _ = member.rename_path("trip/note", "trip/other").await,
            _ => {}
        }
        let path = if case == "rename" { "trip/other" } else { "trip/note" };
        assert_edit_refused([&laptop, &phone], &mut document, path).await;
        // A second editor continues the refused edit.
        assert_edit_refused([&laptop, &phone], &mut open_document(&laptop, path).await, path).await;
    }
}

#[tokio::test]
async fn edit_fails_after_sync_has_found_its_file_renamed_changed_and_substituted() {
    let scripts = [
        "mv trip/note diary; printf changed > diary",
        "mv trip/note ../outside",
        // The placeholder may get the note's inode number. The delay exceeds the resolution of birth times.
        "sleep 0.05; cp trip/note ../outside; rm trip/note",
    ];
    for (script, case) in itertools::iproduct!(scripts, ["plain", "autosave", "collect"]) {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        let autosave = async {
            if case == "autosave" {
                save_text(&laptop, &mut document, "second").await;
            }
        };
        substitute_note(&phone, script, autosave).await;
        if case == "collect" {
            member.write_text("trip/note", "member").await;
            let options = &GarbageOptions { keep_count: Some(0), ..Default::default() };
            let collect_garbage = |mount: Mount| async move { mount.vault.collect_garbage(options).await };
            phone.run_in_share(&phone.find_attachment(&parse_path("trip")).unwrap(), collect_garbage).await.unwrap();
        }
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
    }
}

#[tokio::test]
async fn edit_fails_after_put_or_sync_has_substituted_a_file_with_any_name() {
    for (name, is_put) in itertools::iproduct!(["plan".to_owned(), "n".repeat(250)], [true, false]) {
        let (_, [laptop, phone], _, _) = open_shared_note().await;
        let (directory, root, path) = (phone.device.get_path("local"), parse_path("trip"), format!("trip/{name}"));
        let mut session = NamespaceSyncSession::new(&phone, &directory, &root, false);
        let mut store_changes = async |script: String| {
            phone.device.run_script(&script);
            match is_put {
                true => _ = phone.run_put(&directory, &root).await.unwrap().into_result().unwrap(),
                false => _ = session.run_sync().await.unwrap().into_result().unwrap(),
            }
        };
        store_changes(format!("mkdir local; printf plan > local/{name}")).await;
        let mut document = open_document(&laptop, &path).await;
        store_changes(format!("mv local/{name} outside; printf placeholder > local/{name}")).await;
        assert_edit_refused([&laptop, &phone], &mut document, &path).await;
    }
}

#[tokio::test]
async fn edit_of_a_private_file_follows_no_substitute_into_a_shared_folder() {
    for case in ["share", "rename and share", "move"] {
        let (_, [laptop, phone], member) = create_devices().await;
        phone.write_text("trip/note", "private").await;
        phone.create_directory(&parse_path("club")).await.unwrap();
        phone.share_with("club", &member, "club").await;
        let mut document = open_document(&laptop, "trip/note").await;
        substitute_note(&phone, "mv trip/note ../outside", async {}).await;
        if case == "rename and share" {
            phone.rename_path("trip/note", "trip/other").await;
        }
        match case {
            "move" => _ = laptop.rename_path("trip/note", "club/note").await,
            _ => _ = phone.share_with("trip", &member, "trip").await,
        }
        let expected = member.read_files().await;
        document.queue_contents("secret").await.unwrap();
        refresh_all(&laptop).await;
        let result = laptop.flush_queue().await.unwrap().remove(0).result;
        assert_eq!(member.read_files().await, expected, "{case}");
        assert_eq!(result.is_ok(), case == "move", "{case}");
        let path = if case == "rename and share" { "trip/other" } else { "trip/note" };
        assert_eq!(open_document(&laptop, path).await.contents().unwrap(), "secret", "{case}");
    }
}

#[tokio::test]
async fn substitution_refuses_no_edit_of_another_user_or_of_the_new_file_or_in_the_vault() {
    for case in ["member", "reopened", "vault"] {
        let (_, [laptop, phone], member) = create_devices().await;
        phone.write_text("trip/note", "first").await;
        if case != "vault" {
            phone.share_with("trip", &member, "trip").await;
        }
        let editor = if case == "member" { &member } else { &laptop };
        let mut document = open_document(editor, "trip/note").await;
        substitute_note(&phone, "mv trip/note ../outside", async {}).await;
        if case == "reopened" {
            document = open_document(editor, "trip/note").await;
            phone.write_text("trip/note", "placeholder of the phone").await;
        }
        save_text(editor, &mut document, "second").await;
        let files = phone.read_files().await;
        assert!(files.len() == 2 && files[0] == "trip/note=second" && files[1].contains("=placeholder"), "{files:?}");
    }
}

#[tokio::test]
async fn edit_fails_after_a_members_save_with_a_backup_and_a_move_out_of_the_shared_folder() {
    for (keeps_backup, is_moved) in itertools::iproduct!([true, false], [true, false]) {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        member.rename_path("trip/note", "trip/note~").await;
        member.write_text("trip/note", "member").await;
        if is_moved {
            phone.rename_path("trip/note", "private").await;
        }
        if !keeps_backup {
            member.remove_tree(&parse_path("trip/note~")).await.unwrap();
        }
        if is_moved {
            for _ in 0..2 {
                assert_edit_refused([&laptop, &phone], &mut document, "trip/note~").await;
            }
        } else {
            save_text(&laptop, &mut document, "second").await;
        }
    }
}

#[tokio::test]
async fn edit_fails_after_sync_has_substituted_a_members_successor_of_its_file() {
    for is_renamed in [true, false] {
        let (_, [laptop, phone], member, _) = open_shared_note().await;
        let path = if is_renamed { "trip/note" } else { "trip/draft" };
        if !is_renamed {
            phone.rename_path("trip/note", path).await;
        }
        let mut document = open_document(&laptop, path).await;
        match is_renamed {
            true => _ = member.rename_path(path, "trip/backup").await,
            false => _ = member.remove_tree(&parse_path(path)).await.unwrap(),
        }
        member.write_text("trip/note", "member").await;
        substitute_note(&phone, "mv trip/note ../outside", async {}).await;
        assert_edit_refused([&laptop, &phone], &mut document, if is_renamed { "trip/backup" } else { path }).await;
    }
}

#[tokio::test]
async fn edit_fails_after_a_members_rename_without_a_link_and_the_users_removal() {
    for case in ["collect", "delete", "copy"] {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        let [source, destination] = ["trip/note", "trip/other"].map(parse_path);
        if case == "copy" {
            member.copy_tree(&source, &destination).await.unwrap();
            member.remove_tree(&source).await.unwrap();
        } else {
            member.rename_tree(&source, &destination).await.unwrap();
        }
        match case {
            "delete" => _ = phone.delete_tree(&destination).await.unwrap(),
            _ => _ = phone.rename_path("trip/other", "private").await,
        }
        if case == "collect" {
            let options = &GarbageOptions { keep_count: Some(0), ..Default::default() };
            let collect_garbage = |mount: Mount| async move { mount.vault.collect_garbage(options).await };
            phone.run_in_share(&phone.find_attachment(&parse_path("trip")).unwrap(), collect_garbage).await.unwrap();
        }
        document.queue_contents("secret").await.unwrap();
        let error = laptop.flush_queue().await.unwrap().remove(0).result.unwrap_err();
        assert!(error.to_string().contains("out of its shared folder"), "{case}: {error}");
        assert_eq!(member.read_files().await, [""; 0], "{case}");
    }
}

#[tokio::test]
async fn edit_fails_after_a_members_rename_and_save_with_a_backup_and_a_move_out() {
    for is_moved in [true, false] {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        member.rename_path("trip/note", "trip/plan").await;
        member.rename_path("trip/plan", "trip/backup").await;
        member.write_text("trip/plan", "member").await;
        if is_moved {
            phone.rename_path("trip/plan", "private").await;
            assert_edit_refused([&laptop, &phone], &mut document, "trip/backup").await;
        } else {
            save_text(&laptop, &mut document, "second").await;
        }
    }
}

#[tokio::test]
async fn edit_of_a_substituted_file_fails_after_a_member_has_restored_its_contents() {
    for is_substituted in [true, false] {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        match is_substituted {
            true => substitute_note(&phone, "mv trip/note ../outside", async {}).await,
            false => substitute_note(&phone, "true", async {}).await,
        }
        refresh_all(&member).await;
        member.write_text("trip/note", "first").await;
        if is_substituted {
            assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        } else {
            save_text(&laptop, &mut document, "second").await;
            assert_eq!(member.read_files().await, ["trip/note=second"]);
        }
    }
}

#[tokio::test]
async fn edit_fails_after_sync_has_substituted_the_directory_of_its_file() {
    let (_, [laptop, phone], _, mut document) = open_shared_note().await;
    substitute_note(&phone, "mv trip ../outside; mkdir trip", async {}).await;
    assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
}

#[tokio::test]
async fn substitution_keeps_the_conflict_copy_of_its_base() {
    let (_, [laptop, phone], _) = create_devices().await;
    laptop.write_text("trip/note", "first").await;
    let mut document = open_document(&laptop, "trip/note").await;
    laptop.write_text("trip/note", "base").await;
    let keep_only_copy = async {
        save_text(&laptop, &mut document, "second").await;
        laptop.remove_tree(&parse_path("trip/note")).await.unwrap();
    };
    substitute_note(&phone, "mv trip/note ../outside", keep_only_copy).await;
    let files = laptop.read_files().await;
    assert!(files.len() == 2 && files[0] == "trip/note=placeholder" && files[1].ends_with("=base"), "{files:?}");
}

/// Synchronizes the vault of `phone` before `action` and after `script`.
async fn sync_script(phone: &UserDevice, script: &str, action: impl Future<Output = ()>) {
    let mut session = NamespaceSyncSession::new(phone, &phone.device.get_path("local"), &VaultPath::default(), false);
    session.run_sync().await.unwrap().into_result().unwrap();
    action.await;
    phone.device.run_script(&format!("cd local; {script}"));
    session.run_sync().await.unwrap().into_result().unwrap();
}

/// Queues and flushes an edit of `document`, and asserts that `member` does not read it.
async fn assert_edit_hidden(laptop: &UserDevice, member: &UserDevice, document: &mut Document) {
    document.queue_contents("secret").await.unwrap();
    laptop.flush_queue().await.unwrap();
    assert!(!member.read_files().await.iter().any(|file| file.ends_with("=secret")), "the member reads the edit");
}

#[tokio::test]
async fn edit_fails_after_an_outdated_sync_has_moved_its_file_out() {
    let scripts = ["mv trip/note private", "mv trip/note ../outside", "true"];
    for (script, is_autosaved) in itertools::iproduct!(scripts, [true, false]) {
        let (_, [laptop, phone], member, mut document) = open_shared_note().await;
        let change_note = async {
            match is_autosaved {
                true => save_text(&laptop, &mut document, "second").await,
                false => _ = member.write_text("trip/note", "second").await,
            }
        };
        sync_script(&phone, script, change_note).await;
        assert_eq!(member.read_files().await, ["trip/note=second"]);
        assert_eq!(std::fs::read(phone.device.get_path("local/trip/note")).unwrap(), b"second");
        if script == "true" {
            save_text(&laptop, &mut document, "third").await;
            continue;
        }
        assert_edit_refused([&laptop, &phone], &mut document, "trip/note").await;
        // Documents that are opened later are unaffected.
        save_text(&member, &mut open_document(&member, "trip/note").await, "member").await;
        save_text(&phone, &mut open_document(&phone, "trip/note").await, "phone").await;
        assert_eq!(member.read_files().await, ["trip/note=phone"]);
    }
}

/// An expected failure: journal/bugs/members-read-edit-after-move-with-concurrent-edit.md.
#[tokio::test]
#[should_panic(expected = "the member reads the edit")]
async fn edit_fails_after_a_members_rename_and_an_outdated_move_out() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    let rename_note = async { _ = member.rename_path("trip/note", "trip/plan").await };
    sync_script(&phone, "mv trip/note private", rename_note).await;
    assert_edit_hidden(&laptop, &member, &mut document).await;
}

/// An expected failure: journal/bugs/members-read-edit-after-substitution-with-equal-contents.md.
#[tokio::test]
#[should_panic(expected = "the member reads the edit")]
async fn edit_fails_after_sync_has_found_its_file_moved_out_and_copied_back() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    sync_script(&phone, "mv trip/note private; cp private trip/note", async {}).await;
    assert_edit_hidden(&laptop, &member, &mut document).await;
}

/// An expected failure: journal/bugs/edit-refused-after-save-of-another-note.md.
#[tokio::test]
#[should_panic(expected = "out of its shared folder")]
async fn edit_follows_a_rename_after_an_atomic_save_at_its_former_path() {
    let (_, [laptop, phone], member, mut document) = open_shared_note().await;
    phone.rename_path("trip/note", "trip/final").await;
    phone.write_text("trip/note", "new").await;
    sync_script(&phone, "printf newer > trip/temporary; mv trip/temporary trip/note", async {}).await;
    document.queue_contents("second").await.unwrap();
    laptop.flush_queue().await.unwrap().remove(0).result.unwrap_or_else(|error| panic!("{error}"));
    assert_eq!(member.read_files().await, ["trip/final=second", "trip/note=newer"]);
}

/// An expected failure: journal/bugs/edit-after-rename-goes-to-old-name.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old name has returned")]
async fn edit_follows_a_rename_that_has_ended_just_after_the_last_refresh() {
    // An attempt that outlasts the policy's lease refreshes the catalog, and so passes.
    for _ in 0..100 {
        let (_, [laptop, phone], _) = create_devices().await;
        laptop.write_text("draft", "first").await;
        let mut document = open_document(&laptop, "draft").await;
        document.queue_contents("second").await.unwrap();
        laptop.vault().refresh().await.unwrap();
        phone.rename_path("draft", "final").await;
        laptop.flush_queue().await.unwrap().remove(0).result.unwrap();
        assert_eq!(phone.read_files().await, ["final=second"], "the old name has returned");
    }
}

#[tokio::test]
async fn conflict_keeps_both_versions_after_a_move_into_a_shared_folder() {
    let (_, [laptop, phone], member, _) = open_shared_note().await;
    phone.write_text("plan", "plan").await;
    laptop.rename_path("plan", "trip/plan").await;
    let mut document = open_document(&laptop, "trip/plan").await;
    phone.write_text("trip/plan", "phone").await;
    save_text(&laptop, &mut document, "laptop").await;
    let files = member.read_files().await;
    assert!(files.len() == 3 && files[1] == "trip/plan=laptop" && files[2].ends_with("=phone"), "{files:?}");
}
