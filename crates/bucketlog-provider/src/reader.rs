//! Reads the store off the shards' threads, and repairs damaged entries from peers.

use std::sync::Arc;

use bucketlog_proof::BucketId;
use bucketlog_proof::audit::MAX_SAMPLE_COUNT;
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::storage::BucketState;
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::Store;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::audit::{self, RepairMode};
use crate::node::run_blocking;
use crate::peer;
use crate::session::Session;

/// The most threads that read for each purpose. Each has its own, so that none can starve another.
const CLIENT_THREAD_COUNT: usize = 4;
const PEER_THREAD_COUNT: usize = 4;
const CHALLENGE_THREAD_COUNT: usize = 4;
const BACKGROUND_THREAD_COUNT: usize = 2;
/// The most damaged entries that one read repairs. It is enough for every sample of a challenge.
pub(crate) const MAX_REPAIR_COUNT: usize = MAX_SAMPLE_COUNT as usize;

pub(crate) struct Reader {
    /// Repairs what the reads of clients find damaged.
    pub client_threads: ReadThreads,
    pub peer_threads: ReadThreads,
    pub challenge_threads: ReadThreads,
    pub background_threads: ReadThreads,
    repair_lock: Mutex<()>,
}

impl Default for Reader {
    fn default() -> Self {
        let create_threads = |count| ReadThreads(Arc::new(Semaphore::new(count)));
        Self {
            client_threads: create_threads(CLIENT_THREAD_COUNT),
            peer_threads: create_threads(PEER_THREAD_COUNT),
            challenge_threads: create_threads(CHALLENGE_THREAD_COUNT),
            background_threads: create_threads(BACKGROUND_THREAD_COUNT),
            repair_lock: Mutex::default(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<ReadError> for Refusal {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Refused(refusal) => refusal,
            // The store itself ends the session if it cannot continue.
            ReadError::Storage(error) => {
                tracing::warn!(%error, "a read failed");
                Self::CatchingUp
            }
        }
    }
}

/// A bounded share of the blocking thread pool, granted in arrival order.
pub(crate) struct ReadThreads(Arc<Semaphore>);

impl ReadThreads {
    /// Runs `read` with the bucket's state.
    pub async fn read_bucket<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        read: impl FnOnce(&Session, BucketState) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        self.run_read(session, move |session| {
            read(session, session.store.load_bucket(&bucket)?.ok_or(Refusal::UnknownBucket)?)
        })
        .await
    }

    pub async fn run_read<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        read: impl FnOnce(&Session) -> T + Send + 'static,
    ) -> T {
        let permit = self.0.clone().acquire_owned().await.expect("the semaphore is never closed");
        let session = session.clone();
        run_blocking(move || {
            let _permit = permit;
            read(&session)
        })
        .await
    }

    /// Like `read_bucket`, but if `read` finds a damaged entry, repairs it and runs `read` again.
    pub async fn read_with_repair<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        read: impl FnOnce(&Session, BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, ReadError> {
        for _ in 0..MAX_REPAIR_COUNT {
            match self.read_bucket(session, bucket, read.clone()).await {
                Err(ReadError::Storage(StorageError::DamagedEntry { sequence, .. }))
                    if self.repair_entry(session, bucket, sequence).await? => {}
                result => return result,
            }
        }
        self.read_bucket(session, bucket, read).await
    }

    /// Copies an entry from a peer. Unless it is recent, peers supply it only after its loss is declared.
    pub async fn repair_entry(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        sequence: u64,
    ) -> Result<bool, ReadError> {
        let hook = session.node.config.blob_hook.as_ref();
        let mode = hook.map_or(RepairMode::DeclareAndFetch, |hook| hook.get_repair_mode());
        let mut is_repaired = mode != RepairMode::None && self.copy_entry(session, bucket, sequence).await?;
        if !is_repaired && mode == RepairMode::DeclareAndFetch {
            audit::declare_entry_loss(session, bucket, sequence).await;
            is_repaired = self.copy_entry(session, bucket, sequence).await?;
        }
        if let Some(hook) = hook.filter(|_| is_repaired) {
            hook.handle_repair(&bucket, sequence);
        }
        Ok(is_repaired)
    }

    /// Replaces an entry with the first peer's copy that matches the local leaf. Returns false if none does.
    async fn copy_entry(&self, session: &Arc<Session>, bucket: BucketId, sequence: u64) -> Result<bool, ReadError> {
        let primaries = self.read_bucket(session, bucket, |_, state| Ok(state.info.record.primaries)).await?;
        for peer in primaries.0.iter().filter(|primary| **primary != session.id()) {
            let Some(entry) = peer::fetch_entry(session, peer, bucket, sequence).await else { continue };
            let (session, peer) = (session.clone(), *peer);
            let replace_entry = move || {
                let _repair_lock = session.reader.repair_lock.lock();
                // A concurrent read or the scrub may have repaired the entry already. A hook only simulates damage.
                let is_damaged = session.node.config.blob_hook.is_some()
                    || session.store.read_entries(&bucket, sequence..sequence + 1, 0).is_err();
                let is_replaced = session.store.repair_entry(&bucket, sequence, &entry)?;
                if is_replaced && is_damaged {
                    tracing::warn!(%bucket, sequence, %peer, "repaired a damaged entry");
                    session.counters.repaired_entries.add(1);
                }
                Ok::<_, StorageError>(is_replaced)
            };
            if run_blocking(replace_entry).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns the first sequence number whose earliest stored checkpoint is of `round` or a later one, or `log_size`.
pub(crate) fn find_round_start(
    store: &Store,
    bucket: &BucketId,
    round: u64,
    log_size: u64,
) -> Result<u64, StorageError> {
    let (mut low, mut high) = (0, log_size);
    while low < high {
        let middle = low + (high - low) / 2;
        match store.find_earliest_checkpoint(bucket, middle)? {
            Some(stored) if stored.signed.checkpoint.round < round => low = middle + 1,
            _ => high = middle,
        }
    }
    Ok(low)
}
