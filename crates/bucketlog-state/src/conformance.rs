//! The tests that every [`StateStore`] must pass. A violation is a panic.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, join_all};

use crate::{Condition, Durability, MAX_KEY_BYTES, StateError, StateStore, Transaction};

const WRITER_COUNT: usize = 6;
const WRITES_PER_WRITER: usize = 10;
/// It exceeds a disk block, and the size above which browsers keep a value outside their database.
const LARGE_VALUE_BYTES: usize = 3 << 20;

/// Tests two independently opened handles of one empty store.
pub async fn check_store(stores: [Arc<dyn StateStore>; 2]) {
    let stores = stores.each_ref().map(|store| &**store);
    for durability in [Durability::Strict, Durability::Relaxed] {
        check_conditions(stores, durability).await;
        check_concurrent_updates(stores, durability).await;
    }
    check_concurrent_removals(stores).await;
    check_isolation(stores).await;
    check_failed_update(stores[0]).await;
    check_outdated_update(stores).await;
    check_listing(stores).await;
    check_cache(stores).await;
    check_invalid_keys(stores[0]).await;
}

/// Sets `key` to `value` durably, whatever it has.
pub async fn set_value(store: &dyn StateStore, key: &str, value: Option<Bytes>) -> Result<(), StateError> {
    store.update_value(key, Durability::Strict, |_| Ok(value.clone())).await.map(drop)
}

async fn check_conditions([writer, reader]: [&dyn StateStore; 2], durability: Durability) {
    let values = [&b"first"[..], b"", b"other", &[7; LARGE_VALUE_BYTES], b"short"].map(Bytes::copy_from_slice);
    let mut conditions = Vec::from(values.clone().map(Condition::Equals));
    conditions.extend([Condition::Missing, Condition::Damaged]);
    let mut current = None;
    for value in values.map(Some).into_iter().flat_map(|value| [value.clone(), value]).chain([None, None]) {
        let commit_value = |condition| {
            writer.commit_transaction(Transaction { key: "value".into(), condition, value: value.clone(), durability })
        };
        let true_condition = current.clone().map_or(Condition::Missing, Condition::Equals);
        for condition in conditions.iter().filter(|condition| **condition != true_condition) {
            assert_eq!(commit_value(condition.clone()).await, Ok(false), "a false condition must not commit");
        }
        assert!(reader.read_value("value").await == Ok(current), "a false condition must change nothing");
        assert_eq!(commit_value(true_condition).await, Ok(true), "a true condition must commit");
        assert!(reader.read_value("value").await == Ok(value.clone()), "a commit must be visible to other handles");
        current = value;
    }
}

async fn check_concurrent_updates(stores: [&dyn StateStore; 2], durability: Durability) {
    let append_bytes = async |index: usize| {
        for _ in 0..WRITES_PER_WRITER {
            let append_byte = |value: Result<Option<Bytes>, StateError>| {
                value.map(|value| Some([&value.unwrap_or_default()[..], &[index as u8]].concat().into()))
            };
            stores[index % 2].update_value("counter", durability, append_byte).await.unwrap();
        }
    };
    join_all((0..WRITER_COUNT).map(append_bytes)).await;
    let mut bytes = stores[0].read_value("counter").await.unwrap().unwrap().to_vec();
    bytes.sort_unstable();
    let expected = Vec::from_iter((0..WRITER_COUNT as u8).flat_map(|index| [index; WRITES_PER_WRITER]));
    assert_eq!(bytes, expected, "concurrent updates must not be lost");
    set_value(stores[0], "counter", None).await.unwrap();
}

/// Uses a key as a mutex, which its holder removes.
async fn check_concurrent_removals(stores: [&dyn StateStore; 2]) {
    let hold_mutex = async |index: usize| {
        let (store, owner) = (stores[index % 2], Bytes::from(index.to_string()));
        let commit_value = |condition, value| {
            store.commit_transaction(Transaction {
                key: "mutex".into(),
                condition,
                value,
                durability: Durability::Relaxed,
            })
        };
        for _ in 0..WRITES_PER_WRITER {
            while !commit_value(Condition::Missing, Some(owner.clone())).await.unwrap() {}
            assert_eq!(commit_value(Condition::Equals(owner.clone()), None).await, Ok(true), "two inserts committed");
        }
    };
    join_all((0..WRITER_COUNT).map(hold_mutex)).await;
}

async fn check_isolation([writer, reader]: [&dyn StateStore; 2]) {
    let write_values = async {
        for byte in 0..WRITES_PER_WRITER as u8 {
            set_value(writer, "large", Some(vec![byte; LARGE_VALUE_BYTES].into())).await.unwrap();
        }
    };
    let read_values = async {
        let mut last_byte = None;
        while last_byte != Some(WRITES_PER_WRITER as u8 - 1) {
            let value = reader.read_value("large").await.unwrap();
            let byte = value.as_ref().map(|value| value[0]);
            assert!(byte >= last_byte, "a read must not return an earlier value than the previous read");
            assert!(value.is_none_or(|value| value == vec![value[0]; LARGE_VALUE_BYTES]), "a read must not be torn");
            last_byte = byte;
        }
    };
    join(write_values, read_values).await;
    set_value(writer, "large", None).await.unwrap();
}

async fn check_failed_update(store: &dyn StateStore) {
    set_value(store, "kept", Some("value".into())).await.unwrap();
    let error = StateError::Other(crate::Source::new("the update failed"));
    assert_eq!(store.update_value("kept", Durability::Strict, |_| Err(error.clone())).await, Err(error));
    assert_eq!(store.read_value("kept").await, Ok(Some("value".into())));
    set_value(store, "kept", None).await.unwrap();
}

/// Neither the result nor the failure of an update may depend on what its handle has seen earlier.
async fn check_outdated_update([store, other_store]: [&dyn StateStore; 2]) {
    for outdated in [None, Some(Bytes::from("outdated"))] {
        for fails_if_outdated in [false, true] {
            set_value(store, "shared", outdated.clone()).await.unwrap();
            set_value(other_store, "shared", Some("current".into())).await.unwrap();
            let keep_value = |value: Result<Option<Bytes>, StateError>| match value? {
                value if value == outdated && fails_if_outdated => Err(StateError::Damaged { location: String::new() }),
                value => Ok(value),
            };
            assert_eq!(store.update_value("shared", Durability::Strict, keep_value).await, Ok(Some("current".into())));
        }
    }
    set_value(store, "shared", None).await.unwrap();
}

async fn check_listing([writer, reader]: [&dyn StateStore; 2]) {
    for key in ["a/y", "a/x-2", "a/x", "a/x/nested", "a/removed", "a-b", "a", "b/x"] {
        set_value(writer, key, Some(key.into())).await.unwrap();
    }
    set_value(writer, "a/removed", None).await.unwrap();
    writer.write_cache(vec![("a/cached".into(), Some("item".into()))]).await.unwrap();
    let cases: [(&str, &[&str]); 6] = [
        ("", &["a", "a-b"]),
        ("a/", &["a/x", "a/x-2", "a/y"]),
        ("a/x", &["a/x", "a/x-2"]),
        ("a/x/", &["a/x/nested"]),
        ("a/z", &[]),
        ("missing/", &[]),
    ];
    for (prefix, expected) in cases {
        assert_eq!(reader.list_keys(prefix).await.unwrap(), expected, "prefix {prefix:?}");
        let values = Vec::from_iter(expected.iter().map(|key| (key.to_string(), Ok(Bytes::from(*key)))));
        assert_eq!(reader.read_values(prefix).await.unwrap(), values, "prefix {prefix:?}");
    }
    assert_eq!(reader.read_value("b").await, Ok(None), "a prefix of a key has no value");
    assert_eq!(reader.list_cache("a/").await.unwrap().len(), 1, "values must not be listed as cached items");
}

async fn check_cache([writer, reader]: [&dyn StateStore; 2]) {
    let keys = ["cache/0", "cache/1", "cache/2", "cache/nested/0"].map(String::from);
    let large_item = Some(Bytes::from(vec![1; LARGE_VALUE_BYTES]));
    let rounds = [
        [large_item.clone(), Some("".into()), None, Some("nested".into())],
        [Some("short".into()), None, large_item, Some("nested".into())],
    ];
    let mut last_write_time = 0;
    for items in rounds {
        writer.write_cache(keys.clone().into_iter().zip(items.clone()).collect()).await.unwrap();
        assert!(reader.read_cache(keys.to_vec()).await.unwrap() == items, "the cache must return what was written");
        let mut listing = reader.list_cache("cache/").await.unwrap();
        listing.sort_by(|left, right| left.key.cmp(&right.key));
        let expected =
            Vec::from_iter(keys[..3].iter().zip(&items).filter_map(|(key, item)| Some((key, item.as_ref()?))));
        assert_eq!(listing.len(), expected.len(), "{listing:?}");
        for (actual, (key, item)) in listing.iter().zip(expected) {
            assert!(actual.key == *key && actual.byte_count >= item.len() as u64, "{actual:?}");
            assert!(actual.write_time >= last_write_time, "{actual:?} precedes {last_write_time}");
        }
        last_write_time = listing[0].write_time;
    }
    assert_eq!(reader.read_cache(Vec::new()).await, Ok(Vec::new()));
    assert_eq!(writer.write_cache(Vec::new()).await, Ok(()));
}

async fn check_invalid_keys(store: &dyn StateStore) {
    let longest_key = "k".repeat(MAX_KEY_BYTES);
    set_value(store, &longest_key, Some("value".into())).await.unwrap();
    for key in ["../parent", "/absolute", "a//b", "Upper", "a.0", "a\\b", "é", &format!("{longest_key}k")] {
        let (condition, value) = (Condition::Missing, Some(Bytes::from("value")));
        let transaction =
            Transaction { key: key.into(), condition, value: value.clone(), durability: Durability::Strict };
        let errors = [
            store.read_value(key).await.err(),
            store.list_keys(key).await.err(),
            store.read_values(key).await.err(),
            store.commit_transaction(transaction).await.err(),
            store.read_cache(vec![key.into()]).await.err(),
            store.list_cache(key).await.err(),
            store.write_cache(vec![(key.into(), value)]).await.err(),
        ];
        assert!(errors.iter().all(|error| *error == Some(StateError::InvalidKey { key: key.into() })), "{errors:?}");
    }
}
