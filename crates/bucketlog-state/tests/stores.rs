//! The native stores pass the conformance suite, and a `DiskStore` survives crashes, damage and suspended processes.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_state::conformance::{check_store, set_value};
use bucketlog_state::{DiskStore, Durability, MemoryStore, StateError, StateStore};
use bytes::Bytes;

struct Fixture {
    directory: tempfile::TempDir,
    store: Arc<dyn StateStore>,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { store: Arc::new(DiskStore::open(directory.path()).unwrap()), directory }
    }

    fn get_path(&self, extension: impl ToString) -> PathBuf {
        self.directory.path().join("key").with_extension(extension.to_string())
    }

    fn read_copies(&self) -> [Vec<u8>; 2] {
        [0, 1].map(|index| fs::read(self.get_path(index)).unwrap())
    }

    fn write_copies(&self, copies: [&[u8]; 2]) {
        (0..2).for_each(|index| fs::write(self.get_path(index), copies[index]).unwrap());
    }

    async fn append_byte(&self, durability: Durability) -> Result<(), StateError> {
        let append_byte =
            |value: Result<Option<Bytes>, _>| Ok(Some([&value?.unwrap_or_default()[..], &[1]].concat().into()));
        self.store.update_value("key", durability, append_byte).await.map(drop)
    }

    /// Also checks that the value has only the bytes of [`Self::append_byte`].
    async fn read_length(&self) -> Result<Option<usize>, StateError> {
        let value = self.store.read_value("key").await?;
        assert!(value.iter().flatten().all(|byte| *byte == 1), "{value:?}");
        Ok(value.map(|value| value.len()))
    }
}

#[tokio::test]
async fn memory_store_conforms() {
    let store = Arc::new(MemoryStore::default());
    check_store([store.clone(), store]).await;
}

#[tokio::test]
async fn disk_store_conforms() {
    let Fixture { directory, store } = Fixture::new();
    check_store([store, Arc::new(DiskStore::open(directory.path()).unwrap())]).await;
}

#[tokio::test]
async fn write_that_is_torn_at_any_byte_leaves_the_old_or_the_new_value() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    let [old, _] = &fixture.read_copies();
    fixture.append_byte(Durability::Strict).await.unwrap();
    let [new, _] = &fixture.read_copies();
    for length in 0..new.len() {
        let torn = &[&new[..length], old.get(length..).unwrap_or_default()].concat();
        // Release 0.3 wrote the copies in either order.
        for (copies, expected_length) in [([torn, old], 1), ([new, torn], 2), ([old, torn], 1), ([torn, new], 2)] {
            fixture.write_copies(copies.map(Vec::as_slice));
            assert_eq!(fixture.read_length().await, Ok(Some(expected_length)), "torn at byte {length}");
        }
    }
}

#[tokio::test]
async fn damage_to_either_copy_loses_nothing_and_is_repaired() {
    let fixture = Fixture::new();
    for (length, index) in [(1, 0), (2, 0), (3, 1), (4, 1)] {
        fixture.append_byte(Durability::Strict).await.unwrap();
        fs::write(fixture.get_path(index), b"damaged").unwrap();
        assert_eq!(fixture.read_length().await, Ok(Some(length)));
    }
    fs::write(fixture.get_path(0), b"").unwrap();
    assert!(matches!(fixture.read_length().await, Err(StateError::Damaged { .. })));
    assert!(matches!(fixture.append_byte(Durability::Strict).await, Err(StateError::Damaged { .. })));
    set_value(&*fixture.store, "key", Some("new".into())).await.unwrap();
    assert_eq!(fixture.store.read_value("key").await, Ok(Some("new".into())));
}

#[tokio::test]
async fn copy_with_any_flipped_bit_is_rejected() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    let [intact, _] = fixture.read_copies();
    for bit_index in 0..intact.len() * 8 {
        let mut flipped = intact.clone();
        flipped[bit_index / 8] ^= 1 << (bit_index % 8);
        fixture.write_copies([&flipped, &flipped]);
        assert!(matches!(fixture.read_length().await, Err(StateError::Damaged { .. })), "bit {bit_index}");
    }
}

#[tokio::test]
async fn copy_with_any_length_field_and_file_length_is_rejected() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    // The decoder branches only on these two lengths and on the hash.
    for file_length in 1..64 {
        for length_field in (0..64).chain([i32::MAX as u32, u32::MAX - 44, u32::MAX - 12, u32::MAX]) {
            let mut bytes = [&[1; 8][..], &length_field.to_le_bytes(), &[7; 52]].concat();
            bytes.truncate(file_length);
            fixture.write_copies([&bytes, &bytes]);
            let result = fixture.read_length().await;
            assert!(matches!(result, Err(StateError::Damaged { .. })), "{length_field} in {file_length} bytes");
        }
    }
}

#[cfg(unix)]
#[tokio::test]
async fn unreadable_copy_loses_nothing_and_is_replaced() {
    for index in 0..2 {
        let fixture = Fixture::new();
        fixture.append_byte(Durability::Strict).await.unwrap();
        // A link to itself cannot be read or overwritten.
        let break_copy = |index: usize| {
            let path = fixture.get_path(index);
            fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
        };
        break_copy(index);
        assert_eq!(fixture.read_length().await, Ok(Some(1)));
        fixture.append_byte(Durability::Strict).await.unwrap();
        break_copy(1 - index);
        assert_eq!(fixture.read_length().await, Ok(Some(2)));
        break_copy(index);
        assert!(matches!(fixture.read_length().await, Err(StateError::File { .. })));
        assert!(set_value(&*fixture.store, "key", Some("new".into())).await.is_err());
    }
}

#[tokio::test]
async fn torn_relaxed_write_leaves_the_last_strict_value() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    for _ in 0..2 {
        fixture.append_byte(Durability::Relaxed).await.unwrap();
    }
    let [first, second] = fixture.read_copies();
    fixture.write_copies([&first[1..], &second]);
    assert_eq!(fixture.read_length().await, Ok(Some(1)));

    // A strict transaction that keeps the value makes it durable.
    fixture.write_copies([&first, &second]);
    fixture.store.update_value("key", Durability::Strict, |value| value).await.unwrap();
    fs::write(fixture.get_path(0), b"").unwrap();
    assert_eq!(fixture.read_length().await, Ok(Some(3)));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn full_disk_is_reported_and_keeps_the_value() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    fs::remove_file(fixture.get_path(0)).unwrap();
    // Every write to this device fails with ENOSPC.
    std::os::unix::fs::symlink("/dev/full", fixture.get_path("temporary")).unwrap();
    assert!(matches!(fixture.append_byte(Durability::Strict).await, Err(StateError::Full { .. })));
    assert_eq!(fixture.read_length().await, Ok(Some(1)));
    fixture.append_byte(Durability::Strict).await.unwrap();
    assert_eq!(fixture.read_length().await, Ok(Some(2)));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn write_without_space_for_its_second_copy_keeps_the_value() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    fs::remove_file(fixture.get_path(1)).unwrap();
    std::os::unix::fs::symlink("/dev/full", fixture.get_path("temporary-1")).unwrap();
    assert!(matches!(fixture.append_byte(Durability::Strict).await, Err(StateError::Full { .. })));
    assert_eq!(fixture.read_length().await, Ok(Some(1)));
}

#[tokio::test]
async fn strict_write_completes_an_interrupted_sync_of_the_directory() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    fs::write(fixture.get_path("unsynced"), "").unwrap();
    fixture.store.update_value("key", Durability::Strict, |value| value).await.unwrap();
    assert!(!fixture.get_path("unsynced").exists());
}

#[tokio::test]
async fn removal_leaves_no_file() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    fs::write(fixture.get_path(""), "value of release 0.1").unwrap();
    for _ in 0..2 {
        set_value(&*fixture.store, "key", None).await.unwrap();
        assert_eq!(fixture.directory.path().read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn lock_of_a_suspended_process_is_neither_awaited_forever_nor_broken() {
    let fixture = Fixture::new();
    fixture.append_byte(Durability::Strict).await.unwrap();
    let lock = fs::File::open(fixture.get_path("lock")).unwrap();
    lock.lock().unwrap();
    set_value(&*fixture.store, "other", Some("value".into())).await.unwrap();
    let (condition, durability) = (bucketlog_state::Condition::Equals(vec![1].into()), Durability::Strict);
    let removal = bucketlog_state::Transaction { key: "key".into(), condition, value: None, durability };
    let calls = async { tokio::join!(fixture.read_length(), fixture.store.commit_transaction(removal)) };
    let (read, commit) = tokio::time::timeout(Duration::from_secs(60), calls).await.unwrap();
    for error in [read.unwrap_err(), commit.unwrap_err()] {
        assert!(matches!(error, StateError::Locked { .. }) && error.to_string().contains("key.lock"), "{error}");
    }
    drop(lock);
    assert_eq!(fixture.read_length().await, Ok(Some(1)));
}

#[tokio::test]
async fn plain_value_of_release_0_1_is_read_and_replaced() {
    let fixture = Fixture::new();
    fs::write(fixture.get_path(""), [7]).unwrap();
    assert_eq!(fixture.store.read_value("key").await, Ok(Some(vec![7].into())));
    fixture.append_byte(Durability::Strict).await.unwrap();
    assert_eq!(fixture.store.read_value("key").await, Ok(Some(vec![7, 1].into())));
    assert!(!fixture.get_path("").exists());
}

#[tokio::test]
async fn marker_of_release_0_3_is_no_value() {
    let fixture = Fixture::new();
    fs::write(fixture.get_path(""), [blake3::hash(&[2]).as_bytes().as_slice(), &[2]].concat()).unwrap();
    assert_eq!(fixture.read_length().await, Ok(None));
}

#[tokio::test]
async fn cached_item_with_any_damaged_byte_is_missing() {
    let fixture = Fixture::new();
    fixture.store.write_cache(vec![("key".into(), Some("item".into()))]).await.unwrap();
    let intact = fs::read(fixture.get_path("")).unwrap();
    for index in 0..intact.len() {
        let mut flipped = intact.clone();
        flipped[index] ^= 0x80;
        for contents in [&flipped, &intact[..index]] {
            fs::write(fixture.get_path(""), contents).unwrap();
            assert_eq!(fixture.store.read_cache(vec!["key".into()]).await, Ok(vec![None]), "byte {index}");
        }
    }
}
