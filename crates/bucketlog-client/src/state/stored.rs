//! The format of stored state, and the task that writes it with group commit.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, Digest, EntryHeader, NetworkId, ProviderId, ProviderRecord, Receipt,
    RecordProof, SigningKey, decode, encode,
};
use tokio::sync::{mpsc, oneshot};

use super::epochs::MAX_EARLIER_EPOCH_COUNT;
use super::{BucketState, KnownCheckpoints, Prefix};
use crate::client::get_unix_ms;
use crate::{Error, Source, StateStore, StoreError};

const FORMAT_VERSION: u8 = 1;
/// The most entries per bucket whose receipts are kept.
const MAX_KEPT_ENTRY_COUNT: usize = 1 << 17;

/// A verified receipt for an entry that this client has not seen saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeptReceipt {
    /// The acknowledged entry.
    pub header: EntryHeader,
    /// The proposer's promise.
    pub receipt: Receipt,
    /// When the client received it, in milliseconds since the Unix epoch.
    pub received_ms: u64,
}

impl KeptReceipt {
    /// Records `receipt` as received now.
    pub fn new(header: EntryHeader, receipt: Receipt) -> Self {
        Self { header, receipt, received_ms: get_unix_ms() }
    }
}

/// Everything that a client stores about one bucket.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredBucket {
    /// The latest epochs, and those of `receipts`.
    pub epochs: BTreeMap<u32, (BucketRecord, RecordProof)>,
    pub known: KnownCheckpoints,
    /// By entry ID, then by proposer.
    pub receipts: BTreeMap<Digest, BTreeMap<ProviderId, KeptReceipt>>,
}

/// Changes are applied to the stored value, so they merge with those of other processes.
pub(crate) enum Change {
    InsertCheckpoint(Checkpoint, Vec<Prefix>),
    InsertEpoch(Box<(BucketRecord, RecordProof)>),
    KeepReceipt(Box<KeptReceipt>),
    /// Releases the receipts of an entry that has just been seen saved, unless their deadline has passed.
    ReleaseReceipts {
        entry_id: Digest,
    },
    ReleaseReceipt {
        entry_id: Digest,
        proposer: ProviderId,
    },
}

impl StoredBucket {
    pub fn into_state(self, key: SigningKey) -> Result<BucketState, Error> {
        let mut records = self.epochs.values().map(|(record, _)| *record);
        let current = records.next_back().ok_or_else(|| StoreError::Missing { key: "epochs".to_owned() })?;
        let state = BucketState::new(current, key, self.known, true);
        records.for_each(|record| _ = state.insert_record(record));
        Ok(state)
    }

    pub fn apply_change(&mut self, change: &Change) -> Result<(), Error> {
        match change {
            Change::InsertCheckpoint(checkpoint, prefixes) => {
                self.known.insert_checkpoint(*checkpoint, prefixes)?;
            }
            Change::InsertEpoch(epoch) => {
                let receipts = self.receipts.values().flat_map(BTreeMap::values);
                let mut kept: BTreeSet<u32> = receipts.map(|kept| kept.receipt.proposal.epoch).collect();
                kept.extend(self.epochs.keys().rev().take(MAX_EARLIER_EPOCH_COUNT));
                self.epochs.retain(|epoch, _| kept.contains(epoch));
                self.epochs.entry(epoch.0.epoch).or_insert_with(|| (**epoch).clone());
            }
            Change::KeepReceipt(_) if self.receipts.len() >= MAX_KEPT_ENTRY_COUNT => {
                return Err(StoreError::TooManyReceipts { limit: MAX_KEPT_ENTRY_COUNT }.into());
            }
            Change::KeepReceipt(kept) => {
                let receipts = self.receipts.entry(kept.header.id()).or_default();
                receipts.entry(kept.receipt.proposal.proposer).or_insert_with(|| (**kept).clone());
            }
            Change::ReleaseReceipts { entry_id } => self.retain_receipts(entry_id, |kept| kept.is_overdue()),
            Change::ReleaseReceipt { entry_id, proposer } => {
                self.retain_receipts(entry_id, |kept| kept.receipt.proposal.proposer != *proposer);
            }
        }
        Ok(())
    }

    fn retain_receipts(&mut self, entry_id: &Digest, should_keep: impl Fn(&KeptReceipt) -> bool) {
        let Some(receipts) = self.receipts.get_mut(entry_id) else { return };
        receipts.retain(|_, kept| should_keep(kept));
        if receipts.is_empty() {
            self.receipts.remove(entry_id);
        }
    }
}

struct Update {
    changes: Vec<Change>,
    handle_result: Box<dyn FnOnce(Result<(), Error>) + Send>,
}

/// Typed, non-blocking access to the state of one network in a [`StateStore`].
#[derive(Clone)]
pub(crate) struct Persistence {
    namespace: Namespace,
    /// Each queued update belongs to a pending append or a waiting read, which bounds the queue.
    updates: mpsc::UnboundedSender<(BucketId, Update)>,
}

#[derive(Clone)]
struct Namespace {
    store: Arc<dyn StateStore>,
    network: NetworkId,
}

impl Persistence {
    /// Starts the writer task, which ends when all clones are dropped and its queue is empty.
    pub fn start(store: Arc<dyn StateStore>, network: NetworkId) -> Self {
        let namespace = Namespace { store, network };
        let (updates, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_writer(namespace.clone(), receiver));
        Self { namespace, updates }
    }

    pub async fn load_bucket(&self, bucket: BucketId) -> Result<Option<StoredBucket>, Error> {
        self.namespace.run_blocking(move |namespace| namespace.load_value(&namespace.get_bucket_key(&bucket))).await
    }

    /// Stores a bucket unless another process already has, and returns the stored state.
    pub async fn insert_bucket(&self, record: BucketRecord, record_proof: RecordProof) -> Result<StoredBucket, Error> {
        let known = KnownCheckpoints::new(Checkpoint::initial(record.bucket));
        let epochs = BTreeMap::from([(record.epoch, (record, record_proof))]);
        let mut value = encode_value(&StoredBucket { epochs, known, receipts: BTreeMap::new() });
        let insert = move |namespace: &Namespace| {
            let key = namespace.get_bucket_key(&record.bucket);
            namespace.store.update_value(&key, &mut |current| {
                value = current.unwrap_or(&value).to_vec();
                Ok(value.clone())
            })?;
            decode_value(&key, &value)
        };
        self.namespace.run_blocking(insert).await
    }

    /// Queues `changes`, and calls `handle_result` once they are durable. Updates of one bucket keep their order.
    pub fn queue_changes(
        &self,
        bucket: BucketId,
        changes: Vec<Change>,
        handle_result: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        let update = Update { changes, handle_result: Box::new(handle_result) };
        // The writer outlives every sender unless the runtime has shut down, and then no caller is waiting.
        let _ = self.updates.send((bucket, update));
    }

    /// Returns once `changes` are durable.
    pub async fn apply_changes(&self, bucket: BucketId, changes: Vec<Change>) -> Result<(), Error> {
        let (sender, receiver) = oneshot::channel();
        self.queue_changes(bucket, changes, |result| drop(sender.send(result)));
        receiver.await.map_err(|_| Error::from_shutdown())?
    }

    pub async fn load_providers(&self) -> Result<Option<Vec<ProviderRecord>>, Error> {
        self.namespace.run_blocking(|namespace| namespace.load_value(&namespace.get_providers_key())).await
    }

    pub async fn save_providers(&self, records: &[ProviderRecord]) -> Result<(), Error> {
        let value = encode_value(&records);
        let save = move |namespace: &Namespace| {
            namespace.store.update_value(&namespace.get_providers_key(), &mut |_| Ok(value.clone()))
        };
        self.namespace.run_blocking(save).await
    }
}

impl Namespace {
    fn get_bucket_key(&self, bucket: &BucketId) -> String {
        format!("{:.16}-bucket-{bucket}", self.network)
    }

    fn get_providers_key(&self) -> String {
        format!("{:.16}-providers", self.network)
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let namespace = self.clone();
        let result = tokio::task::spawn_blocking(move || function(&namespace)).await;
        result.map_err(|error| StoreError::Application(Source::new(error)))?
    }

    fn load_value<T: BorshDeserialize>(&self, key: &str) -> Result<Option<T>, Error> {
        self.store.read_value(key)?.map(|value| decode_value(key, &value)).transpose()
    }

    /// Applies `updates` with one write, and reports each one's result.
    fn write_updates(&self, bucket: &BucketId, updates: Vec<Update>) {
        let key = self.get_bucket_key(bucket);
        let mut results = vec![Ok(()); updates.len()];
        let write_result = self.store.update_value(&key, &mut |value| {
            let value = value.ok_or_else(|| StoreError::Missing { key: key.clone() })?;
            let mut stored: StoredBucket = decode_value(&key, value)?;
            for (update, result) in updates.iter().zip(&mut results) {
                *result = update.changes.iter().try_for_each(|change| stored.apply_change(change));
            }
            Ok(encode_value(&stored))
        });
        for (update, result) in updates.into_iter().zip(results) {
            (update.handle_result)(write_result.clone().and(result));
        }
    }
}

async fn run_writer(namespace: Namespace, mut receiver: mpsc::UnboundedReceiver<(BucketId, Update)>) {
    let mut queued = Vec::new();
    while receiver.recv_many(&mut queued, usize::MAX).await > 0 {
        let mut groups = HashMap::<BucketId, Vec<Update>>::new();
        queued.drain(..).for_each(|(bucket, update)| groups.entry(bucket).or_default().push(update));
        let write = |namespace: &Namespace| {
            groups.into_iter().for_each(|(bucket, updates)| namespace.write_updates(&bucket, updates));
            Ok(())
        };
        if let Err(error) = namespace.run_blocking(write).await {
            tracing::warn!(%error, "cannot write client state");
        }
    }
}

/// Returns `BLAKE3(body) || body`, where `body` is the version and the value.
pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    let body = encode(&(FORMAT_VERSION, value));
    [blake3::hash(&body).as_bytes(), body.as_slice()].concat()
}

pub(crate) fn decode_value<T: BorshDeserialize>(key: &str, value: &[u8]) -> Result<T, Error> {
    let body = value.split_first_chunk().filter(|(checksum, body)| blake3::hash(body) == **checksum);
    let key = key.to_owned();
    match body.and_then(|(_, body)| body.split_first()) {
        Some((&FORMAT_VERSION, body)) => decode(body).map_err(|error| StoreError::Malformed { key, error }.into()),
        Some((&version, _)) => Err(StoreError::Version { key, version }.into()),
        None => Err(StoreError::Checksum { key }.into()),
    }
}
