//! Reads and writes the stored state. Changes that are queued during a write share the next one.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketlog_proof::{BucketId, BucketRecord, NetworkId, Primaries, ProviderId, RecordProof, SigningKey, WriterKey};
use bucketlog_state::{Durability, StateError};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::stored::{Addresses, Change, StoredBucket, StoredValue};
use super::unwritten::UnwrittenChanges;
use crate::{Error, StateStore, StoreError};

/// Typed access to the state of one network in a [`StateStore`]. It has no task while it is idle.
pub(crate) struct Persistence {
    store: Arc<dyn StateStore>,
    network: NetworkId,
    /// `None` while no task is writing. Each update belongs to a pending operation, which bounds the queue.
    queue: Mutex<Option<BTreeMap<BucketId, Vec<Update>>>>,
    /// No update of such a bucket succeeds until these changes are durable.
    unwritten: Mutex<BTreeMap<BucketId, UnwrittenChanges>>,
}

type StoredBytes = Result<Option<Bytes>, StateError>;

struct Update {
    changes: Vec<Change>,
    handle_result: Box<dyn FnOnce(Result<(), Error>) + Send>,
}

impl Persistence {
    pub fn new(store: Arc<dyn StateStore>, network: NetworkId) -> Arc<Self> {
        Arc::new(Self { store, network, queue: Mutex::default(), unwritten: Mutex::default() })
    }

    pub async fn load_bucket(&self, bucket: BucketId) -> Result<Option<StoredBucket>, Error> {
        self.load_value(&self.get_bucket_key(&bucket)).await
    }

    pub async fn list_buckets(&self) -> Result<Vec<BucketId>, Error> {
        let prefix = self.get_bucket_prefix();
        let keys = self.store.list_keys(&prefix).await?;
        Ok(keys.iter().filter_map(|key| key.strip_prefix(&prefix)?.parse().ok()).collect())
    }

    pub async fn load_addresses(&self) -> Result<Addresses, Error> {
        Ok(self.load_value(&self.get_addresses_key()).await?.unwrap_or_default())
    }

    /// Returns the cached keys of `writer` for `primaries`. The providers supply a missing or unreadable one again.
    pub async fn load_writer_keys(&self, writer: &SigningKey, primaries: &Primaries) -> Vec<(ProviderId, WriterKey)> {
        let names = primaries.0.iter().map(|provider| self.get_writer_key_name(writer, provider)).collect();
        let decrypt_key = |(provider, item): (ProviderId, Option<Bytes>)| {
            let encrypted = WriterKey(item?[..].try_into().ok()?);
            Some((provider, encrypted.apply_keystream(writer, &self.network, &provider)))
        };
        let items = self.store.read_cache(names).await.unwrap_or_default();
        primaries.0.into_iter().zip(items).filter_map(decrypt_key).collect()
    }

    /// Caches `key` in the background, encrypted under the key of `writer`.
    pub fn cache_writer_key(&self, writer: &SigningKey, provider: &ProviderId, key: WriterKey) {
        let encrypted = Bytes::from_owner(key.apply_keystream(writer, &self.network, provider).0);
        let (store, item) = (self.store.clone(), (self.get_writer_key_name(writer, provider), Some(encrypted)));
        let mut write = Box::pin(async move {
            if let Err(error) = store.write_cache(vec![item]).await {
                tracing::debug!(%error, "cannot cache a writer key");
            }
        });
        // A store in memory needs no task.
        if (&mut write).now_or_never().is_none() {
            bucketlog_runtime::spawn(write);
        }
    }

    /// Stores a bucket unless another process already has, and returns the stored state.
    pub async fn insert_bucket(&self, record: BucketRecord, proof: RecordProof) -> Result<StoredBucket, Error> {
        let key = self.get_bucket_key(&record.bucket);
        let initial = Bytes::from(StoredBucket::new(record, proof).encode_value());
        let keep_current = |current: StoredBytes| current.map(|current| current.or_else(|| Some(initial.clone())));
        let value = self.store.update_value(&key, Durability::Strict, keep_current).await?;
        StoredBucket::decode_value(&key, &value.unwrap_or(initial))
    }

    /// Queues `changes`, and calls `handle_result` once they are durable. Updates of one bucket keep their order.
    pub fn queue_changes(
        self: &Arc<Self>,
        bucket: BucketId,
        changes: Vec<Change>,
        handle_result: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        let mut queue = self.queue.lock();
        let is_writing = queue.is_some();
        if !is_writing && changes.is_empty() && !self.unwritten.lock().contains_key(&bucket) {
            drop(queue);
            return handle_result(Ok(()));
        }
        let update = Update { changes, handle_result: Box::new(handle_result) };
        queue.get_or_insert_default().entry(bucket).or_default().push(update);
        drop(queue);
        if !is_writing {
            // A write takes time in proportion to the bucket's kept receipts, even in memory. The task lets the caller
            // queue all changes of one message, such as a round's receipts, which then share a write.
            bucketlog_runtime::spawn(self.clone().write_queued_updates());
        }
    }

    /// Returns once `changes` and all earlier changes of `bucket` are durable.
    pub async fn apply_changes(self: &Arc<Self>, bucket: BucketId, changes: Vec<Change>) -> Result<(), Error> {
        let (sender, receiver) = oneshot::channel();
        self.queue_changes(bucket, changes, |result| drop(sender.send(result)));
        receiver.await.map_err(|_| Error::from_shutdown())?
    }

    async fn write_queued_updates(self: Arc<Self>) {
        while let Some(groups) = self.take_queued_updates() {
            for (bucket, updates) in groups {
                self.write_updates(&bucket, updates).await;
            }
        }
    }

    /// Returns `None` if the queue is empty, and then the caller must stop writing.
    fn take_queued_updates(&self) -> Option<BTreeMap<BucketId, Vec<Update>>> {
        let mut queue = self.queue.lock();
        queue.take().filter(|groups| !groups.is_empty()).inspect(|_| *queue = Some(BTreeMap::new()))
    }

    /// Applies `updates` with one write of the bucket, and reports each one's result after that is durable.
    async fn write_updates(&self, bucket: &BucketId, updates: Vec<Update>) {
        let earlier = self.unwritten.lock().remove(bucket).unwrap_or_default().into_changes();
        let (updates, handlers): (Vec<_>, Vec<_>) =
            updates.into_iter().map(|update| (update.changes, update.handle_result)).unzip();
        let mut results = vec![Ok(()); updates.len()];
        let (mut write_result, mut is_bucket_changed) = (Ok(()), false);
        for changes in std::iter::once(&earlier).chain(&updates) {
            for change in changes {
                match change {
                    // The addresses come first, so that a stored epoch is always usable without the ledger.
                    Change::InsertAddresses(addresses) => {
                        write_result = write_result.and(self.write_addresses(addresses).await)
                    }
                    _ => is_bucket_changed = true,
                }
            }
        }
        if is_bucket_changed {
            let key = self.get_bucket_key(bucket);
            let apply_changes = |value: StoredBytes| -> Result<_, Error> {
                let value = value?.ok_or_else(|| StoreError::Missing { key: key.clone() })?;
                let mut stored = StoredBucket::decode_value(&key, &value)?;
                let earlier_result = earlier.iter().try_for_each(|change| stored.apply_change(change));
                for (changes, result) in updates.iter().zip(&mut results) {
                    *result =
                        changes.iter().try_for_each(|change| stored.apply_change(change)).and(earlier_result.clone());
                }
                Ok(Some(stored.encode_value().into()))
            };
            write_result =
                write_result.and(self.store.update_value(&key, Durability::Strict, apply_changes).await.map(drop));
        }
        if write_result.is_err() {
            let mut unwritten = UnwrittenChanges::default();
            earlier.into_iter().chain(updates.into_iter().flatten()).for_each(|change| unwritten.insert_change(change));
            self.unwritten.lock().insert(*bucket, unwritten);
        }
        for (handle_result, result) in handlers.into_iter().zip(results) {
            handle_result(write_result.clone().and(result));
        }
    }

    async fn write_addresses(&self, addresses: &Addresses) -> Result<(), Error> {
        let key = self.get_addresses_key();
        let merge_addresses = |value: StoredBytes| {
            // Damaged addresses are replaced, because the network supplies them again.
            let stored = value.ok().flatten().and_then(|value| Addresses::decode_value(&key, &value).ok());
            let mut stored = stored.unwrap_or_default();
            stored.merge_addresses(addresses);
            Ok(Some(stored.encode_value().into()))
        };
        self.store.update_value(&key, Durability::Strict, merge_addresses).await.map(drop)
    }

    async fn load_value<T: StoredValue>(&self, key: &str) -> Result<Option<T>, Error> {
        self.store.read_value(key).await?.map(|value| T::decode_value(key, &value)).transpose()
    }

    fn get_bucket_key(&self, bucket: &BucketId) -> String {
        format!("{}{bucket}", self.get_bucket_prefix())
    }

    fn get_bucket_prefix(&self) -> String {
        format!("{:.16}-bucket-", self.network)
    }

    fn get_writer_key_name(&self, writer: &SigningKey, provider: &ProviderId) -> String {
        format!("writer-keys/{:.16}-{}-{provider}", self.network, writer.public_key())
    }

    fn get_addresses_key(&self) -> String {
        format!("{:.16}-providers", self.network)
    }
}
