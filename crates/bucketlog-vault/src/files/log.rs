//! The log that holds a vault: a bucket on the network, or an export archive.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_client::{Archive, Bucket, EntryStream, Error, InputError};
use bucketlog_proof::EntryKind;
use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt, TryFutureExt};
use futures::stream::{BoxStream, StreamExt, TryStreamExt};

/// The parts of a verified entry that an import preserves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredEntry {
    /// The entry's index in the log.
    pub sequence: u64,
    /// The entry's kind.
    pub kind: EntryKind,
    /// The appended bytes, or none if the entry is deleted.
    pub blob: Bytes,
}

/// What a [`super::Vault`] needs from its log.
pub trait EntryLog: Send + Sync + 'static {
    /// Returns a size that includes every entry that any device saw saved.
    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>>;

    /// Returns all entries of `range` in order, or an error.
    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>>;

    /// Returns once the entry `sequence` exists.
    fn wait_for_entry(&self, sequence: u64) -> BoxFuture<'_, Result<(), Error>>;

    /// Returns the sequence number once `blob` is saved.
    fn append_blob(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>>;

    /// Deletes the blobs of `ranges`.
    fn delete_entries(&self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>>;

    /// Returns the length of the blobs that the bucket's limits still allow, or `u64::MAX` if that is unknown.
    fn fetch_free_bytes(&self) -> BoxFuture<'_, Result<u64, Error>> {
        future::ok(u64::MAX).boxed()
    }
}

impl EntryLog for Bucket {
    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        self.head().map_ok(|head| head.checkpoint.size).boxed()
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        convert_entries(self.read_range(range))
    }

    fn wait_for_entry(&self, sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        async move { self.subscribe(sequence).try_next().await.map(drop) }.boxed()
    }

    fn append_blob(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        self.append(blob).map_ok(|saved| saved.sequence).boxed()
    }

    fn delete_entries(&self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        self.delete(ranges).map_ok(drop).boxed()
    }

    fn fetch_free_bytes(&self) -> BoxFuture<'_, Result<u64, Error>> {
        async {
            let (agreement, head) = futures::try_join!(self.client().get_agreement(self.id()), self.head())?;
            let free_quota_bytes = agreement.limits.quota_bytes.saturating_sub(head.checkpoint.live_byte_count);
            Ok(free_quota_bytes.min(agreement.limits.write_limit_bytes.saturating_sub(head.checkpoint.byte_count)))
        }
        .boxed()
    }
}

impl EntryLog for Archive {
    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        future::ok(self.checkpoint().size).boxed()
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        convert_entries(self.read_range(range))
    }

    fn wait_for_entry(&self, _sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        refuse_change()
    }

    fn append_blob(&self, _blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        refuse_change()
    }

    fn delete_entries(&self, _ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        refuse_change()
    }
}

fn convert_entries(entries: EntryStream) -> BoxStream<'static, Result<StoredEntry, Error>> {
    entries.map_ok(|entry| StoredEntry { sequence: entry.sequence, kind: entry.header.kind, blob: entry.blob }).boxed()
}

fn refuse_change<T: Send + 'static>() -> BoxFuture<'static, Result<T, Error>> {
    future::err(InputError::ReadOnlyArchive.into()).boxed()
}

pub(super) async fn read_entry(log: &dyn EntryLog, sequence: u64) -> Result<StoredEntry, Error> {
    let entry = log.read_entries(sequence..sequence.saturating_add(1)).try_next().await?;
    entry.ok_or(Error::EntryNotFound { sequence, size: sequence })
}
