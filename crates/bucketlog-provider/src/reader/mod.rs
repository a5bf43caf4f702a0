//! Reads the store off the shards' threads.

use std::sync::Arc;

use bucketlog_proof::BucketId;
use bucketlog_proof::audit::MAX_SAMPLE_COUNT;
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::storage::BucketState;
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::Store;
use bucketlog_store::platform::read_without_moved_blobs;
use tokio::sync::Semaphore;

use crate::blocking::run_blocking;
use crate::session::Session;

/// The most threads that read for each purpose. Each has its own, so that none can starve another.
const PEER_THREAD_COUNT: usize = 4;
const CHALLENGE_THREAD_COUNT: usize = 4;
const BACKGROUND_THREAD_COUNT: usize = 2;
/// The further threads for peers' reads of moved blobs. A small bucket's extents keep only a few disks busy.
const PEER_THREADS_PER_BULK_DISK: usize = 2;
/// The most damaged entries that one read repairs. It is enough for every sample of a challenge.
pub(crate) const MAX_REPAIR_COUNT: usize = MAX_SAMPLE_COUNT as usize;

pub(crate) struct Reader {
    pub peer_threads: ReadThreads,
    pub challenge_threads: ReadThreads,
    pub background_threads: ReadThreads,
}

impl Reader {
    pub fn new(bulk_disk_count: usize) -> Self {
        let create_permits = |count| Arc::new(Semaphore::new(count));
        let create_threads = |count| ReadThreads { permits: create_permits(count), bulk_permits: None };
        let bulk_thread_count = PEER_THREAD_COUNT.max(PEER_THREADS_PER_BULK_DISK * bulk_disk_count);
        Self {
            peer_threads: ReadThreads {
                bulk_permits: Some(create_permits(bulk_thread_count)),
                ..create_threads(PEER_THREAD_COUNT)
            },
            challenge_threads: create_threads(CHALLENGE_THREAD_COUNT),
            background_threads: create_threads(BACKGROUND_THREAD_COUNT),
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
pub(crate) struct ReadThreads {
    permits: Arc<Semaphore>,
    /// Those for reads of moved blobs, if they are separate. Writes wait for the fetch of a missed round or of a sealed log's
    /// tail, which must not queue behind a copy from hard disks.
    bulk_permits: Option<Arc<Semaphore>>,
}

impl ReadThreads {
    /// Runs `read` with the bucket's state.
    pub async fn read_bucket<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        read: impl FnOnce(&Session, BucketState) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        self.run_read(session, move |session| read(session, load_state(session, &bucket)?)).await
    }

    pub async fn run_read<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        read: impl FnOnce(&Session) -> T + Send + 'static,
    ) -> T {
        run_with_permit(&self.permits, session, read).await
    }

    /// Like `run_read`, for a `read` that may need moved blobs. It may run twice.
    pub async fn run_blob_read<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        read: impl FnOnce(&Session) -> T + Clone + Send + 'static,
    ) -> T {
        let Some(bulk_permits) = &self.bulk_permits else { return self.run_read(session, read).await };
        let first_read = read.clone();
        match self.run_read(session, |session| read_without_moved_blobs(|| first_read(session))).await {
            Some(result) => result,
            None => run_with_permit(bulk_permits, session, read).await,
        }
    }

    /// Like `read_bucket`, as a `run_blob_read`.
    pub async fn read_blobs<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        read: impl FnOnce(&Session, BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, ReadError> {
        self.run_blob_read(session, move |session| read(session, load_state(session, &bucket)?)).await
    }

    /// Like `read_blobs`, but if `read` finds a damaged entry, repairs it and runs `read` again.
    pub async fn read_with_repair<T: Send + 'static>(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        read: impl FnOnce(&Session, BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, ReadError> {
        for _ in 0..MAX_REPAIR_COUNT {
            match self.read_blobs(session, bucket, read.clone()).await {
                Err(ReadError::Storage(StorageError::DamagedEntry { sequence, .. }))
                    if crate::audit::repair_entry(session, bucket, sequence).await => {}
                result => return result,
            }
        }
        self.read_blobs(session, bucket, read).await
    }
}

fn load_state(session: &Session, bucket: &BucketId) -> Result<BucketState, ReadError> {
    Ok(session.store.load_bucket(bucket)?.ok_or(Refusal::UnknownBucket)?)
}

async fn run_with_permit<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    session: &Arc<Session>,
    read: impl FnOnce(&Session) -> T + Send + 'static,
) -> T {
    let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
    let session = session.clone();
    run_blocking(move || {
        let _permit = permit;
        read(&session)
    })
    .await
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
