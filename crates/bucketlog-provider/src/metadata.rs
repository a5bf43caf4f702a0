//! The provider's own durable state, kept in the store's metadata and so ordered with every other journal record.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, ProviderId, ProviderRecord, ProviderStatus, SignedBatch, decode, encode};
use bucketlog_protocol::storage::JournalSequence;
use bucketlog_protocol::{Losses, StorageError};
use bucketlog_store::{ScrubCursor, Store};

pub(crate) const INCARNATION_KEY: &str = "1/incarnation";
pub(crate) const FEED_CURSOR_KEY: &str = "1/feed-cursor";
pub(crate) const AGE_MARKS_KEY: &str = "1/age-marks";
const SCRUB_CURSOR_KEY: &str = "2/scrub-cursor";
pub(crate) const VERSION_2_LOSSES_KEY: &str = "2/losses";
pub(crate) const LOSSES_KEY: &str = "3/losses";
/// Release 0.3 moved [`INCARNATION_KEY`] here when another disk had registered an incarnation.
pub(crate) const LAST_INCARNATION_KEY: &str = "3/last-incarnation";
pub(crate) const REPLAYED_BUCKETS_KEY: &str = "2/replayed-buckets";
pub(crate) const UNCLAIMED_KEY: &str = "2/unclaimed-position";
pub(crate) const PROVIDER_PREFIX: &str = "1/provider/";
pub(crate) const LAST_BATCH_PREFIX: &str = "1/last-batch/";

/// Returns the incarnation that this disk registered.
pub(crate) fn load_incarnation(store: &Store) -> Result<Option<u32>, StorageError> {
    load_value(store, INCARNATION_KEY)
}

/// Returns the latest incarnation that this disk registered, even if another disk has registered one since.
pub(crate) fn load_last_incarnation(store: &Store) -> Result<Option<u32>, StorageError> {
    Ok(load_incarnation(store)?.or(load_value(store, LAST_INCARNATION_KEY)?))
}

/// Returns which votes of earlier incarnations this disk holds.
pub(crate) fn load_losses(store: &Store) -> Result<Losses, StorageError> {
    let (intact_incarnation, buckets) =
        load_value(store, VERSION_2_LOSSES_KEY)?.unwrap_or((load_incarnation(store)?, Default::default()));
    Ok(load_value(store, LOSSES_KEY)?.unwrap_or(Losses { intact_incarnation, buckets, ..Losses::default() }))
}

/// Records a new incarnation after a loss in any bucket, and rewinds the feed, whose records' effects may be lost too.
pub(crate) fn save_total_loss(store: &Store, incarnation: u32, losses: &Losses) -> Result<(), StorageError> {
    let mut changes = list_incarnation_changes(incarnation, losses);
    let is_replacement = incarnation > 1 && store.get_statistics().bucket_count == 0;
    changes.push((UNCLAIMED_KEY.to_owned(), is_replacement.then(Vec::new)));
    changes.extend([FEED_CURSOR_KEY, REPLAYED_BUCKETS_KEY].map(|key| (key.to_owned(), None)));
    changes.extend(store.list_metadata(PROVIDER_PREFIX).into_iter().map(|(key, _)| (key, None)));
    write_changes(store, &changes).map(drop)
}

/// Records a new incarnation after a loss of records in `buckets` only.
pub(crate) fn save_bucket_loss(
    store: &Store,
    incarnation: u32,
    mut losses: Losses,
    mut buckets: BTreeSet<BucketId>,
) -> Result<(), StorageError> {
    losses.buckets.extend(buckets.iter().map(|bucket| (*bucket, incarnation)));
    buckets.extend(load_replayed_buckets(store)?);
    let mut changes = list_incarnation_changes(incarnation, &losses);
    changes.push((REPLAYED_BUCKETS_KEY.to_owned(), Some(encode(&buckets))));
    write_changes(store, &changes).map(drop)
}

fn list_incarnation_changes(incarnation: u32, losses: &Losses) -> Vec<(String, Option<Vec<u8>>)> {
    vec![
        (INCARNATION_KEY.to_owned(), Some(encode(&incarnation))),
        (LOSSES_KEY.to_owned(), Some(encode(losses))),
        (VERSION_2_LOSSES_KEY.to_owned(), None),
    ]
}

/// Returns the buckets to which the feed's records before its cursor must be applied again.
pub(crate) fn load_replayed_buckets(store: &Store) -> Result<BTreeSet<BucketId>, StorageError> {
    Ok(load_value(store, REPLAYED_BUCKETS_KEY)?.unwrap_or_default())
}

pub(crate) fn clear_replayed_buckets(store: &Store) -> Result<(), StorageError> {
    store.write_metadata(&[(REPLAYED_BUCKETS_KEY, None)]).map(drop)
}

/// Returns the history index at which the feed continues.
pub(crate) fn load_feed_cursor(store: &Store) -> Result<u64, StorageError> {
    Ok(load_value(store, FEED_CURSOR_KEY)?.unwrap_or(0))
}

/// Returns the latest record before the feed cursor of each provider that has not departed.
pub(crate) fn load_providers(store: &Store) -> Result<Vec<ProviderRecord>, StorageError> {
    store.list_metadata(PROVIDER_PREFIX).iter().map(|(key, value)| decode_value(key, value)).collect()
}

/// Atomically moves the feed cursor and saves the provider records that it passes, in history order.
pub(crate) fn save_feed_cursor(
    store: &Store,
    next_index: u64,
    providers: &[ProviderRecord],
) -> Result<JournalSequence, StorageError> {
    let mut changes = Vec::new();
    for record @ ProviderRecord { provider, status, .. } in providers {
        let has_departed = *status == ProviderStatus::Departed;
        changes.push((format!("{PROVIDER_PREFIX}{provider}"), (!has_departed).then(|| encode(record))));
        changes.extend(has_departed.then(|| (format!("{LAST_BATCH_PREFIX}{provider}"), None)));
    }
    changes.push((FEED_CURSOR_KEY.to_owned(), Some(encode(&next_index))));
    write_changes(store, &changes)
}

pub(crate) fn load_last_batch(store: &Store, peer: &ProviderId) -> Result<Option<SignedBatch>, StorageError> {
    load_value(store, &format!("{LAST_BATCH_PREFIX}{peer}"))
}

pub(crate) fn save_last_batches(store: &Store, batches: &[(ProviderId, SignedBatch)]) -> Result<(), StorageError> {
    let changes: Vec<_> =
        batches.iter().map(|(peer, batch)| (format!("{LAST_BATCH_PREFIX}{peer}"), Some(encode(batch)))).collect();
    if !changes.is_empty() {
        write_changes(store, &changes)?;
    }
    Ok(())
}

pub(crate) fn load_scrub_cursor(store: &Store) -> Result<ScrubCursor, StorageError> {
    Ok(load_value(store, SCRUB_CURSOR_KEY)?.unwrap_or_default())
}

pub(crate) fn save_scrub_cursor(store: &Store, cursor: &ScrubCursor) -> Result<(), StorageError> {
    write_changes(store, &[(SCRUB_CURSOR_KEY.to_owned(), Some(encode(cursor)))]).map(drop)
}

/// Returns past journal positions, each after its age in milliseconds when it was saved.
pub(crate) fn load_age_marks(store: &Store) -> Result<Vec<(u32, u64)>, StorageError> {
    Ok(load_value(store, AGE_MARKS_KEY)?.unwrap_or_default())
}

pub(crate) fn save_age_marks(store: &Store, marks: &[(u32, u64)]) -> Result<(), StorageError> {
    write_changes(store, &[(AGE_MARKS_KEY.to_owned(), Some(encode(&marks)))]).map(drop)
}

fn write_changes(store: &Store, changes: &[(String, Option<Vec<u8>>)]) -> Result<JournalSequence, StorageError> {
    store.write_metadata(&changes.iter().map(|(key, value)| (key.as_str(), value.as_deref())).collect::<Vec<_>>())
}

fn load_value<T: BorshDeserialize>(store: &Store, key: &str) -> Result<Option<T>, StorageError> {
    store.get_metadata(key).map(|value| decode_value(key, &value)).transpose()
}

fn decode_value<T: BorshDeserialize>(key: &str, value: &[u8]) -> Result<T, StorageError> {
    decode(value).map_err(|error| StorageError::Damaged(format!("metadata key {key}: {error}")))
}
