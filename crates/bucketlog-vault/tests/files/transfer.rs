//! `put`, `get`, listing and history.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::{Duration, UNIX_EPOCH};

use bucketlog_vault::files::{EntryLog, FileError, SkipReason, VaultPath};

use crate::support::{FIRST_PACK, MIB, TestBucket, describe_tree, generate_bytes, parse_path};

#[tokio::test]
async fn names_types_modes_and_times_survive_a_restore() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let chunk_length = MIB - 4096;
    for length in [0, 1, chunk_length - 1, chunk_length, chunk_length + 1, 3 * chunk_length] {
        device.write_local(&format!("tree/sizes/{length}"), generate_bytes(length));
    }
    device.write_local("tree/zeros", vec![0; 4 * chunk_length]);
    let root = device.get_path("tree");
    let long_name = "n".repeat(255);
    let names = ["é", "e\u{301}", "Case", "case", " ", "-rf", "a\nb", "a\\b", "...", "\u{1b}[2J", "日本語", &long_name];
    for name in names.map(str::as_bytes).into_iter().chain([&b"\xff\xfe"[..]]) {
        fs::write(root.join(OsStr::from_bytes(name)), name).unwrap();
    }
    fs::create_dir_all(root.join("empty/nested")).unwrap();
    for (name, target) in [("relative", "sizes/1"), ("dangling", "/no/such/path"), ("loop", "."), ("parent", "..")] {
        symlink(target, root.join(name)).unwrap();
    }
    for (name, mode) in [("Case", 0o755), ("case", 0o400), ("empty", 0o750)] {
        fs::set_permissions(root.join(name), Permissions::from_mode(mode)).unwrap();
    }
    File::open(root.join("é")).unwrap().set_modified(UNIX_EPOCH - Duration::new(86_400, 5)).unwrap();
    File::open(root.join("...")).unwrap().set_modified(UNIX_EPOCH + Duration::new(1 << 32, 999_999_999)).unwrap();

    assert_eq!(device.put_path("tree").await.skipped, []);
    let restored_device = bucket.open_device().await;
    assert_eq!(describe_tree(&restored_device.get_path_as("tree", "new/copy").await), describe_tree(&root));
    assert_eq!(describe_tree(&restored_device.get_path_as("tree", "new/copy").await), describe_tree(&root));
    assert_eq!(restored_device.read_remote("tree/zeros").await, vec![0; 4 * chunk_length]);
    assert_eq!(device.put_path("tree").await.version, None);
}

#[tokio::test]
async fn second_put_mirrors_the_tree_and_keeps_its_history() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let large = generate_bytes(3 * MIB);
    for (name, contents) in [("large", &large[..]), ("edited", b"one"), ("removed", b"x"), ("a/b", b"x"), ("c", b"x")] {
        device.write_local(&format!("tree/{name}"), contents);
    }
    let root = device.get_path("tree");
    let (first_version, first_tree) = (device.put_path("tree").await.version, describe_tree(&root));

    // An edit that keeps the length and the modification time.
    let modified = root.join("edited").metadata().unwrap().modified().unwrap();
    device.write_local("tree/edited", "two");
    File::open(root.join("edited")).unwrap().set_modified(modified).unwrap();
    fs::rename(root.join("large"), root.join("renamed")).unwrap();
    fs::remove_dir_all(root.join("a")).unwrap();
    ["removed", "c"].into_iter().for_each(|name| fs::remove_file(root.join(name)).unwrap());
    device.write_local("tree/a", "was a directory");
    device.write_local("tree/c/d", "was a file");
    let device = bucket.reopen_device(device).await;
    let report = device.put_path("tree").await;
    assert!(report.uploaded_bytes < 1024 && report.conflicts.is_empty(), "{report:?}");

    assert_eq!(describe_tree(&device.get_path_as("tree", "second").await), describe_tree(&root));
    device.vault.get_tree(&parse_path("tree"), &device.get_path("first"), first_version).await.unwrap();
    assert_eq!(describe_tree(&device.get_path("first")), first_tree);
    let history = device.vault.list_history(&parse_path("tree/edited")).await.unwrap();
    assert_eq!(
        history.iter().map(|(_, version)| Some(version.number)).collect::<Vec<_>>(),
        [first_version, report.version]
    );
}

#[tokio::test]
async fn put_keeps_versions_that_the_device_has_not_seen() {
    let bucket = TestBucket::new();
    let (first, second) = (bucket.open_device().await, bucket.open_device().await);
    first.write_local("tree/note.md", "original");
    first.put_path("tree").await;
    second.get_path_as("tree", "tree").await;
    first.write_local("tree/note.md", "first edit");
    first.write_local("tree/added", "added");
    first.put_path("tree").await;

    second.list_remote().await;
    second.write_local("tree/note.md", "second edit");
    let report = second.put_path("tree").await;
    assert_eq!((report.conflicts.len(), report.unseen_count), (1, 1));
    assert_eq!(second.put_path("tree").await.unseen_count, 2);
    assert_eq!(first.read_remote("tree/note.md").await, b"second edit");
    assert_eq!(first.read_remote(&report.conflicts[0].copy.to_string()).await, b"first edit");
    assert_eq!(first.read_remote("tree/added").await, b"added");

    first.write_local("tree/note.md", "edit after reading");
    assert_eq!(first.put_path("tree/note.md").await.conflicts.len(), 1);
    second.get_path_as("tree/note.md", "tree/note.md").await;
    second.write_local("tree/note.md", "edit after a restore");
    assert_eq!(second.put_path("tree/note.md").await.conflicts, []);
}

#[tokio::test]
async fn interrupted_put_shows_nothing_and_resumes() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let contents = generate_bytes(140 * MIB);
    device.write_local("large", &contents);
    device.log.fail_after(120);
    let result = device.vault.put_tree(&device.get_path("large"), &parse_path("large")).await;
    assert!(matches!(result, Err(FileError::Client(_))), "{result:?}");

    let observer = bucket.open_device().await;
    assert_eq!(observer.list_remote().await, [""; 0]);
    assert!(observer.log.control.borrow().read_bytes < 64 * MIB);
    let device = bucket.reopen_device(device).await;
    let uploaded_bytes = device.put_path("large").await.uploaded_bytes as usize;
    assert!(uploaded_bytes < 110 * MIB, "{uploaded_bytes}");
    assert!(observer.read_remote("large").await == contents);
}

#[tokio::test]
async fn new_device_lists_files_without_reading_their_contents() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    // The names do not compress, so the record needs several entries.
    for index in 0..8000 {
        device.write_local(&format!("tree/{}/{}", index % 50, hex::encode(generate_bytes(120))), generate_bytes(4096));
    }
    device.put_path("tree").await;
    for index in 0..150 {
        device.vault.write_file(&parse_path(&format!("note-{index}")), generate_bytes(100_000), None).await.unwrap();
    }
    for _ in 0..3 {
        device.log.append_blob(generate_bytes(100).into()).await.unwrap();
    }
    let new_device = bucket.open_device().await;
    assert_eq!(new_device.list_remote().await.len(), 1 + 50 + 8000 + 150);
    let read_bytes = new_device.log.control.borrow().read_bytes;
    assert!((MIB..3 * MIB).contains(&read_bytes), "{read_bytes} of {}", bucket.count_stored_bytes());

    let new_device = bucket.reopen_device(new_device).await;
    assert_eq!(new_device.list_remote().await, device.list_remote().await);
    assert_eq!(new_device.log.control.borrow().read_bytes, 0);
}

#[tokio::test]
async fn damaged_local_state_is_rebuilt() {
    let bucket = TestBucket::new();
    let mut device = bucket.open_device().await;
    for index in 0..4 {
        device.vault.write_file(&parse_path(&index.to_string()), "text", None).await.unwrap();
    }
    for (divisor, step) in itertools::iproduct!([2, 3, usize::MAX], [1, 3]) {
        for file in bucket.get_cache_directory(&device).read_dir().unwrap().step_by(step) {
            let path = file.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            bytes.resize(bytes.len().max(1), 0);
            let index = bytes.len() / divisor;
            bytes[index] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        device = bucket.reopen_device(device).await;
        assert_eq!(device.list_remote().await, ["0", "1", "2", "3"]);
        assert_eq!(device.read_remote("3").await, b"text");
    }
}

#[tokio::test]
async fn restore_never_writes_through_a_link() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("outside/file", "untouched");
    let expected_outside = describe_tree(&device.get_path("outside"));
    fs::create_dir(device.get_path("tree")).unwrap();
    symlink(device.get_path("outside"), device.get_path("tree/link")).unwrap();
    device.put_path("tree").await;
    let copy = device.get_path_as("tree", "copy").await;

    // A path below the stored link turns it into a directory, which an earlier restore's link now obstructs.
    let report = device.vault.write_file(&parse_path("tree/link/file"), "stored", None).await.unwrap();
    assert_eq!(report.conflicts.len(), 1);
    let result = device.vault.get_tree(&parse_path("tree"), &copy, None).await;
    assert!(matches!(result, Err(FileError::Io { .. })), "{result:?}");
    let fresh_copy = device.get_path_as("tree", "fresh").await;
    assert_eq!(fs::read(fresh_copy.join("link/file")).unwrap(), b"stored");

    fs::remove_file(fresh_copy.join("link/file")).unwrap();
    symlink(device.get_path("outside/file"), fresh_copy.join("link/file")).unwrap();
    device.get_path_as("tree", "fresh").await;
    assert!(!fresh_copy.join("link/file").is_symlink());
    assert_eq!(describe_tree(&device.get_path("outside")), expected_outside);
}

#[tokio::test]
async fn failed_restore_leaves_no_partial_file() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.vault.write_file(&parse_path("file"), generate_bytes(3 * MIB), None).await.unwrap();
    bucket.entries.lock()[FIRST_PACK as usize + 1].blob = generate_bytes(100).into();
    device.write_local("target/file", "earlier contents");
    let result = device.vault.get_tree(&parse_path("file"), &device.get_path("target"), None).await;
    assert!(matches!(result, Err(FileError::Malformed { sequence, .. }) if sequence == FIRST_PACK + 1), "{result:?}");
    assert_eq!(fs::read(device.get_path("target/file")).unwrap(), b"earlier contents");
    device.vault.close().await;
    assert_eq!(device.home.path().join("target").read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn put_skips_special_files_and_the_profile_and_refuses_an_empty_source() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("tree/file", "text");
    std::os::unix::net::UnixListener::bind(device.get_path("socket")).unwrap();
    let report = device.vault.put_tree(device.home.path(), &VaultPath::default()).await.unwrap();
    let reasons: Vec<_> = report.skipped.into_iter().map(|skipped| skipped.reason).collect();
    assert_eq!(reasons, [SkipReason::Excluded, SkipReason::UnsupportedType]);

    fs::remove_file(device.get_path("tree/file")).unwrap();
    let result = device.vault.put_tree(&device.get_path("tree"), &parse_path("tree")).await;
    assert!(result.unwrap_err().to_string().contains("is empty"));
    assert_eq!(device.list_remote().await, ["tree", "tree/file"]);
}

#[tokio::test]
async fn file_that_changes_during_put_keeps_its_stored_version() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("tree/file", "stored");
    device.put_path("tree").await;
    device.write_local("tree/file", generate_bytes(40 * MIB));
    device.log.pause_after(0);
    let edit_file = async {
        device.log.wait_until_paused().await;
        device.write_local("tree/file", generate_bytes(40 * MIB));
        device.log.resume();
    };
    let (report, ()) = tokio::join!(device.put_path("tree"), edit_file);
    assert_eq!(report.skipped[0].reason, SkipReason::Changing);
    assert_eq!(device.read_remote("tree/file").await, b"stored");
}

#[tokio::test]
async fn operations_run_in_spawned_tasks_and_wake_a_waiting_device() {
    let bucket = TestBucket::new();
    let (writer, reader) = (bucket.open_device().await, bucket.open_device().await);
    let vault = reader.vault.clone();
    let change = tokio::spawn(async move { vault.wait_for_change().await });
    let (vault, directory, path) = (writer.vault.clone(), writer.get_path("tree"), parse_path("tree/file"));
    let run_operations = async move {
        let root = parse_path("tree");
        vault.write_file(&path, "text", None).await?;
        vault.get_tree(&root, &directory, None).await?;
        vault.put_tree(&directory, &root).await?;
        vault.sync_directory(&directory, &root).await?;
        let contents = vault.read_file(&path, None).await?;
        vault.delete_tree(&root).await.map(|_| contents)
    };
    assert_eq!(tokio::spawn(run_operations).await.unwrap().unwrap(), b"text");
    change.await.unwrap().unwrap();
    assert_eq!(reader.vault.list_history(&VaultPath::default()).await.unwrap(), []);
}

#[tokio::test]
async fn put_of_a_note_beside_another_upload_is_one_entry_and_downloads_no_pack() {
    let bucket = TestBucket::new();
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    let note = phone.get_path("note");
    fs::write(&note, "old").unwrap();
    phone.vault.put_tree(&note, &parse_path("note")).await.unwrap();
    laptop.log.fail_after(1);
    laptop.vault.write_file(&parse_path("photo"), generate_bytes(MIB / 2), None).await.unwrap_err();
    let (phone, entry_count) = (bucket.reopen_device(phone).await, bucket.entries.lock().len());
    fs::write(&note, "new").unwrap();
    phone.vault.put_tree(&note, &parse_path("note")).await.unwrap();
    assert_eq!((bucket.entries.lock().len(), phone.log.control.borrow().read_bytes), (entry_count + 1, 0));
    assert_eq!(laptop.read_remote("note").await, b"new");
}

#[tokio::test(start_paused = true)]
async fn restarted_waits_still_check_for_a_successor() {
    let device = TestBucket::new().open_device().await;
    let get_request_count = || device.log.control.borrow().request_count;
    let initial_count = get_request_count();
    // Each wait makes one request for the next entry. The fourth is the first after 300 s, and also fetches the head.
    for expected_count in [1, 2, 3, 5, 6] {
        tokio::time::sleep(Duration::from_secs(90)).await;
        assert!(futures::FutureExt::now_or_never(device.vault.wait_for_change()).is_none());
        assert_eq!(get_request_count() - initial_count, expected_count);
    }
}
