//! Verified reads. Each answer must extend every checkpoint that the handle has seen.

mod answer;
mod evidence;
mod fresh;
mod query;
mod range;
mod subscription;

use std::sync::Arc;

use bucketlog_proof::{Checkpoint, CollapsedRun, EntryHeader, RangeEntry, SignedCheckpoint};
use bytes::Bytes;
use futures::stream::BoxStream;

use self::answer::Answer;
pub(crate) use self::answer::Query;
pub(crate) use self::range::{flatten_pages, resolve_bounds};
use crate::{Bucket, Error};

/// Consecutive verified entries. The stream ends at its first error.
pub type EntryStream = BoxStream<'static, Result<LogEntry, Error>>;

/// An entry that is verified to be saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The entry's index in the log.
    pub sequence: u64,
    /// The entry's header, whose `kind` distinguishes ciphertext from policies and deletions.
    pub header: EntryHeader,
    /// The bytes that were appended, or none if the entry is deleted.
    pub blob: Bytes,
    /// The sequence number of a delete entry that is verified to have released the blob.
    pub deleted_by: Option<u64>,
    /// Set if a collapse entry, which `deleted_by` then names, has removed the entry. Its `header` is then all zeros.
    pub collapsed_run: Option<Arc<CollapsedRun>>,
    /// A checkpoint that is verified to contain the entry.
    pub checkpoint: Checkpoint,
}

impl LogEntry {
    /// Converts an entry of a range that was verified against `checkpoint`.
    pub fn new(RangeEntry { sequence, entry, deleted_by, collapsed_run }: RangeEntry, checkpoint: Checkpoint) -> Self {
        Self { sequence, header: entry.header, blob: entry.blob, deleted_by, collapsed_run, checkpoint }
    }
}

/// A verified checkpoint of a bucket, which may be empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHead {
    /// The log's size and root.
    pub checkpoint: Checkpoint,
    /// The same with its co-signatures, or `None` before the bucket's first round.
    pub signed: Option<SignedCheckpoint>,
}

impl Bucket {
    /// Returns entry `sequence`. [`Error::EntryNotFound`] rests on a fresh [`Self::head`].
    pub async fn read(&self, sequence: u64) -> Result<LogEntry, Error> {
        Ok(self.read_page(sequence, 1).await?.swap_remove(0))
    }

    /// Returns one primary's checkpoint. It includes every write that this handle saw, but may lack the latest writes
    /// of other devices. A handle that has seen no checkpoint returns a fresh one.
    pub async fn read_head(&self) -> Result<VerifiedHead, Error> {
        if self.get_known_checkpoint().round == 0 {
            let head = self.head().await?;
            if self.pinned_provider.is_none() {
                return Ok(head);
            }
        }
        self.read_any_head().await
    }

    /// Returns one primary's checkpoint, even if the handle has seen none.
    pub(crate) async fn read_any_head(&self) -> Result<VerifiedHead, Error> {
        Ok(self.read_answer(Query::default()).await?.head)
    }

    /// Returns the last entry of a checkpoint as recent as [`Self::read_head`], or `None` if the bucket is empty.
    pub async fn read_latest(&self) -> Result<Option<LogEntry>, Error> {
        if let Some(sequence) = self.get_known_checkpoint().size.checked_sub(1) {
            // One request suffices unless another device has written.
            let entry = self.read(sequence).await?;
            if entry.checkpoint.size == sequence + 1 {
                return Ok(Some(entry));
            }
        } else {
            self.read_head().await?;
        }
        let checkpoint = self.get_known_checkpoint();
        let Some(sequence) = checkpoint.size.checked_sub(1) else { return Ok(None) };
        // The log may grow again meanwhile. The read proves that its own checkpoint extends `checkpoint`.
        Ok(Some(LogEntry { checkpoint, ..self.read(sequence).await? }))
    }

    /// Returns from 1 to `max_count` entries, starting with `first_sequence`.
    async fn read_page(&self, first_sequence: u64, max_count: u64) -> Result<Vec<LogEntry>, Error> {
        loop {
            let entries = self.read_answer(Query { first_sequence, max_count, ..Query::default() }).await?.entries;
            if !entries.is_empty() {
                return Ok(entries);
            }
            // Once the entry is known to exist, an answer without it fails verification, so this repeats only once.
            self.confirm_entry(first_sequence).await?;
        }
    }

    /// Returns once the known checkpoint includes `sequence`. One primary's word that it does not is never enough.
    pub(crate) async fn confirm_entry(&self, sequence: u64) -> Result<(), Error> {
        if sequence < self.get_known_checkpoint().size {
            return Ok(());
        }
        let size = self.head().await?.checkpoint.size;
        if sequence < size { Ok(()) } else { Err(Error::EntryNotFound { sequence, size }) }
    }

    async fn read_answer(&self, query: Query) -> Result<Answer, Error> {
        let mut answer = self.query_primaries(|provider| self.fetch_answer(provider, query)).await?;
        self.record_answer(&mut answer).await?;
        Ok(answer)
    }
}
