//! An in-memory log whose requests and replies each wait for the scheduler.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_client::{Error, Refusal, UnavailableCause};
use bucketlog_files::{Author, EntryLog, StoredEntry};
use bucketlog_proof::deletion::Deletion;
use bucketlog_proof::market::LimitError;
use bucketlog_proof::{BucketId, EntryKind};
use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt, TryFutureExt};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::get_machine;

#[derive(Clone, Default)]
pub(super) struct Bucket {
    pub entries: Vec<StoredEntry>,
    pub is_full: bool,
    /// The appends whose senders have given up before they were saved.
    pub late_blobs: Vec<Bytes>,
}

impl Bucket {
    /// Returns the number of saved blobs.
    pub fn save_late_blobs(&mut self) -> usize {
        let blobs = if self.is_full { Vec::new() } else { std::mem::take(&mut self.late_blobs) };
        blobs.into_iter().map(|blob| self.push_entry(EntryKind::Blob, blob)).count()
    }

    fn push_entry(&mut self, kind: EntryKind, blob: Bytes) -> u64 {
        let sequence = self.entries.len() as u64;
        self.entries.push(StoredEntry { sequence, kind, blob, author: Author::Owner });
        sequence
    }
}

/// An append that becomes one of [`Bucket::late_blobs`] if it is dropped with its blob.
struct SentAppend {
    bucket: Arc<Mutex<Bucket>>,
    blob: Option<Bytes>,
}

impl SentAppend {
    fn forget_blob(&mut self) {
        self.blob = None;
    }
}

impl Drop for SentAppend {
    fn drop(&mut self) {
        if let Some(blob) = self.blob.take() {
            self.bucket.lock().late_blobs.push(blob);
        }
    }
}

/// The connection of one process.
pub(super) struct Connection {
    bucket: Arc<Mutex<Bucket>>,
    /// Each message takes a permit. Once it is closed, all messages are lost.
    pub permits: Semaphore,
    /// Notified when a message waits for a permit.
    pub blocked: Notify,
    pub append_count: AtomicUsize,
}

impl Connection {
    pub fn new(bucket: Arc<Mutex<Bucket>>) -> Arc<Self> {
        Arc::new(Self { bucket, permits: Semaphore::new(0), blocked: Notify::new(), append_count: AtomicUsize::new(0) })
    }

    async fn deliver_message(&self) -> Result<(), Error> {
        if get_machine().is_some_and(|machine| machine.is_killed.get()) {
            self.permits.close();
        }
        if self.permits.available_permits() == 0 && !self.permits.is_closed() {
            self.blocked.notify_one();
        }
        self.permits.acquire().await.map(|permit| permit.forget()).map_err(|_| UnavailableCause::Shutdown.into())
    }

    async fn send_request<T>(&self, execute: impl FnOnce(&mut Bucket) -> T) -> Result<T, Error> {
        self.deliver_message().await?;
        let reply = execute(&mut self.bucket.lock());
        self.deliver_message().await.map(|()| reply)
    }
}

/// The log that a process reaches through its connection.
pub(super) struct ConnectedLog(pub Arc<Connection>);

impl EntryLog for ConnectedLog {
    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        self.0.send_request(|bucket| bucket.entries.len() as u64).boxed()
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        let (connection, range) = (self.0.clone(), range.start as usize..range.end as usize);
        let reply = async move { connection.send_request(|bucket| bucket.entries[range].to_vec()).await };
        reply.map_ok(|entries| stream::iter(entries).map(Ok)).try_flatten_stream().boxed()
    }

    fn wait_for_entry(&self, _sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        future::pending().boxed()
    }

    fn append_blob(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        self.0.append_count.fetch_add(1, Ordering::Relaxed);
        let is_killed = get_machine().is_some_and(|machine| machine.is_killed.get());
        let mut sent = SentAppend { bucket: self.0.bucket.clone(), blob: (!is_killed).then(|| blob.clone()) };
        let append = move |bucket: &mut Bucket| {
            sent.forget_blob();
            if bucket.is_full {
                let refusal = Refusal::Limit(LimitError::QuotaExceeded { quota_bytes: 0 });
                return Err(Error::Refused { bucket: BucketId([0; 32]), refusal });
            }
            Ok(bucket.push_entry(EntryKind::Blob, blob))
        };
        self.0.send_request(append).map(Result::flatten).boxed()
    }

    fn delete_entries(&self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        let delete = |bucket: &mut Bucket| {
            ranges.iter().cloned().flatten().for_each(|sequence| bucket.entries[sequence as usize].blob = Bytes::new());
            for deletion in Deletion::split_ranges(ranges) {
                bucket.push_entry(EntryKind::Delete, deletion.to_blob());
            }
        };
        self.0.send_request(delete).boxed()
    }
}
