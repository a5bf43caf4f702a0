//! Reads and writes the stored state. Changes that are queued during a write share the next one.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketlog_proof::{BucketId, BucketRecord, NetworkId, RecordProof};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::stored::{Addresses, Change, StoredBucket, StoredValue};
use super::unwritten::UnwrittenChanges;
use crate::{Error, StateStore, StoreError};

/// Typed, non-blocking access to the state of one network in a [`StateStore`]. It has no task while it is idle.
pub(crate) struct Persistence {
    store: Arc<dyn StateStore>,
    network: NetworkId,
    /// `None` while no thread is writing. Each update belongs to a pending operation, which bounds the queue.
    queue: Mutex<Option<BTreeMap<BucketId, Vec<Update>>>>,
    /// No update of such a bucket succeeds until these changes are durable.
    unwritten: Mutex<BTreeMap<BucketId, UnwrittenChanges>>,
}

struct Update {
    changes: Vec<Change>,
    handle_result: Box<dyn FnOnce(Result<(), Error>) + Send>,
}

impl Persistence {
    pub fn new(store: Arc<dyn StateStore>, network: NetworkId) -> Arc<Self> {
        Arc::new(Self { store, network, queue: Mutex::default(), unwritten: Mutex::default() })
    }

    pub async fn load_bucket(self: &Arc<Self>, bucket: BucketId) -> Result<Option<StoredBucket>, Error> {
        self.run_blocking(move |this| this.load_value(&this.get_bucket_key(&bucket))).await
    }

    pub async fn load_addresses(self: &Arc<Self>) -> Result<Addresses, Error> {
        self.run_blocking(|this| Ok(this.load_value(&this.get_addresses_key())?.unwrap_or_default())).await
    }

    /// Stores a bucket unless another process already has, and returns the stored state.
    pub async fn insert_bucket(
        self: &Arc<Self>,
        record: BucketRecord,
        proof: RecordProof,
    ) -> Result<StoredBucket, Error> {
        let mut value = StoredBucket::new(record, proof).encode_value();
        let insert_value = move |this: &Self| {
            let key = this.get_bucket_key(&record.bucket);
            this.store.update_value(&key, &mut |current| {
                value = current.unwrap_or(&value).to_vec();
                Ok(value.clone())
            })?;
            StoredBucket::decode_value(&key, &value)
        };
        self.run_blocking(insert_value).await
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
        if !is_writing && self.store.is_blocking() {
            let this = self.clone();
            bucketlog_runtime::spawn_blocking(move || this.write_queued_updates());
        } else if !is_writing {
            self.write_queued_updates();
        }
    }

    /// Returns once `changes` and all earlier changes of `bucket` are durable.
    pub async fn apply_changes(self: &Arc<Self>, bucket: BucketId, changes: Vec<Change>) -> Result<(), Error> {
        let (sender, receiver) = oneshot::channel();
        self.queue_changes(bucket, changes, |result| drop(sender.send(result)));
        receiver.await.map_err(|_| Error::from_shutdown())?
    }

    fn write_queued_updates(&self) {
        loop {
            let mut queue = self.queue.lock();
            let Some(groups) = queue.take().filter(|groups| !groups.is_empty()) else { return };
            *queue = Some(BTreeMap::new());
            drop(queue);
            groups.into_iter().for_each(|(bucket, updates)| self.write_updates(&bucket, updates));
        }
    }

    /// Applies `updates` with one write of the bucket, and reports each one's result.
    fn write_updates(&self, bucket: &BucketId, mut updates: Vec<Update>) {
        let earlier = self.unwritten.lock().remove(bucket).unwrap_or_default().into_changes();
        let mut results = vec![Ok(()); updates.len()];
        let (mut write_result, mut is_bucket_changed) = (Ok(()), false);
        for change in earlier.iter().chain(updates.iter().flat_map(|update| &update.changes)) {
            match change {
                // The addresses come first, so that a stored epoch is always usable without the ledger.
                Change::InsertAddresses(addresses) => write_result = write_result.and(self.write_addresses(addresses)),
                _ => is_bucket_changed = true,
            }
        }
        if is_bucket_changed {
            let key = self.get_bucket_key(bucket);
            write_result = write_result.and(self.store.update_value(&key, &mut |value| {
                let value = value.ok_or_else(|| StoreError::Missing { key: key.clone() })?;
                let mut stored = StoredBucket::decode_value(&key, value)?;
                let earlier_result = earlier.iter().try_for_each(|change| stored.apply_change(change));
                for (update, result) in updates.iter().zip(&mut results) {
                    *result = update
                        .changes
                        .iter()
                        .try_for_each(|change| stored.apply_change(change))
                        .and(earlier_result.clone());
                }
                Ok(stored.encode_value())
            }));
        }
        if write_result.is_err() {
            let mut unwritten = UnwrittenChanges::default();
            let changes = updates.iter_mut().flat_map(|update| std::mem::take(&mut update.changes));
            earlier.into_iter().chain(changes).for_each(|change| unwritten.insert_change(change));
            self.unwritten.lock().insert(*bucket, unwritten);
        }
        for (update, result) in updates.into_iter().zip(results) {
            (update.handle_result)(write_result.clone().and(result));
        }
    }

    fn write_addresses(&self, addresses: &Addresses) -> Result<(), Error> {
        let key = self.get_addresses_key();
        self.store.update_value(&key, &mut |value| {
            // Damaged addresses are replaced, because the network supplies them again.
            let mut stored = value.and_then(|value| Addresses::decode_value(&key, value).ok()).unwrap_or_default();
            stored.merge_addresses(addresses);
            Ok(stored.encode_value())
        })
    }

    fn load_value<T: StoredValue>(&self, key: &str) -> Result<Option<T>, Error> {
        self.store.read_value(key)?.map(|value| T::decode_value(key, &value)).transpose()
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        if !self.store.is_blocking() {
            return function(self);
        }
        let this = self.clone();
        bucketlog_runtime::spawn_blocking(move || function(&this)).await.map_err(|_| Error::from_shutdown())?
    }

    fn get_bucket_key(&self, bucket: &BucketId) -> String {
        format!("{:.16}-bucket-{bucket}", self.network)
    }

    fn get_addresses_key(&self) -> String {
        format!("{:.16}-providers", self.network)
    }
}
