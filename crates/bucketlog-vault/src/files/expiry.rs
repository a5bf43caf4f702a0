//! Keeps programs that predate commit IDs from applying a record that is saved after its successor.
//!
//! A commit's record has a [last sequence number](super::envelope::BodyKind::get_last_sequence), which those programs
//! also enforce. If its outcome stays unknown, the editor's next commit first pads the log beyond that number.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, NetworkId};
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;

use super::catalog::RecordOutcome;
use super::envelope::PADDING_BLOB;
use super::error::{FileError, Result};
use super::queue::migration::list_names;
use super::record::Operation;
use super::vault::Shared;
use super::{EditId, Vault};
use crate::atomic_file::{create_private_directory, sync_directory};

/// The least number of entries that may precede a commit's record, besides those that its writer knows.
const MIN_UNSEEN_ENTRIES: u64 = 32;
/// One expired record raises that number by at most this factor, so that a suspended device causes little padding.
const MAX_GROWTH_FACTOR: u64 = 8;
const PADDING_CONCURRENCY: usize = 256;

/// The records of commits that were sent, and whose outcome is unknown.
pub(super) struct PendingRecords {
    /// It has an empty file per record, for other processes.
    directory: Option<PathBuf>,
    own_records: Mutex<BTreeSet<PendingRecord>>,
    /// The number of unseen entries that may precede the next record. It follows the bucket's load.
    max_unseen_entries: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PendingRecord {
    id: EditId,
    last_sequence: u64,
}

impl Vault {
    /// Like [`Self::append_record`], for `operations` that include the commit ID `id`.
    pub(super) async fn append_commit(&self, id: EditId, operations: Vec<Operation>) -> Result<(u64, RecordOutcome)> {
        let mut pending = self.run_blocking(|shared| shared.pending_records.list_records(shared.get_seen_size())).await;
        // Those of other editors may be saved first.
        let pending_count = pending.len() as u64;
        pending.retain(|record| record.id.editor == id.editor && self.0.find_applied_edit(record.id).is_none());
        if let Some(last_sequence) = pending.iter().map(|record| record.last_sequence).max() {
            self.pad_log(last_sequence).await?;
        }
        // A record with only a commit ID changes no path.
        if operations.len() == 1 {
            return self.append_record(operations).await;
        }
        let (piece, limit) = (self.append_parts(operations).await?, &self.0.pending_records.max_unseen_entries);
        let mut max_unseen_entries = limit.load(Ordering::Relaxed).max(2 * pending_count);
        loop {
            let seen_size = self.0.get_seen_size();
            let record = PendingRecord { id, last_sequence: seen_size + max_unseen_entries };
            self.run_blocking(move |shared| shared.pending_records.insert_record(record)).await;
            let result = self.append_last_piece(&piece, Some(record.last_sequence)).await;
            if result.as_ref().err().is_none_or(FileError::is_refusal) {
                self.run_blocking(move |shared| shared.pending_records.remove_record(record)).await;
            }
            let sequence = result?;
            let min_limit = MIN_UNSEEN_ENTRIES.max(max_unseen_entries - max_unseen_entries / MAX_GROWTH_FACTOR);
            max_unseen_entries =
                (2 * sequence.saturating_sub(seen_size)).clamp(min_limit, MAX_GROWTH_FACTOR * max_unseen_entries);
            limit.store(max_unseen_entries, Ordering::Relaxed);
            if sequence <= record.last_sequence {
                return self.take_outcome(sequence);
            } else if self.0.find_applied_edit(id).is_some() {
                return Ok((sequence, RecordOutcome { is_rejected: true, ..RecordOutcome::default() }));
            }
        }
    }

    /// Returns once the entry `last_sequence` exists.
    async fn pad_log(&self, last_sequence: u64) -> Result<()> {
        let appends =
            stream::iter(self.0.get_seen_size()..=last_sequence).map(|_| self.append_blob(PADDING_BLOB, false));
        appends.buffer_unordered(PADDING_CONCURRENCY).map_ok(drop).boxed().try_collect().await
    }
}

impl PendingRecords {
    pub fn new(state_directory: Option<&Path>, network: Option<NetworkId>, bucket: &BucketId) -> Self {
        let name = format!("pending-{:.32}", hash_tagged("bucketlog/pending-records/3", &(network, bucket)));
        let directory = state_directory.map(|directory| directory.join(name));
        Self { directory, own_records: Mutex::default(), max_unseen_entries: MIN_UNSEEN_ENTRIES.into() }
    }

    /// Removes the records that have expired in a log of `log_size` entries, and returns the others.
    fn list_records(&self, log_size: u64) -> Vec<PendingRecord> {
        let mut records = self.own_records.lock().clone();
        let names = self.directory.iter().flat_map(|directory| list_names(directory, "")).flatten();
        records.extend(names.filter_map(|name| {
            let [editor, index, last_sequence] = name.split('-').map_while(|word| word.parse().ok()).collect_array()?;
            Some(PendingRecord { id: EditId { editor, index }, last_sequence })
        }));
        let (expired, pending): (Vec<_>, _) = records.into_iter().partition(|record| record.last_sequence < log_size);
        expired.into_iter().for_each(|record| self.remove_record(record));
        pending
    }

    /// A full local disk must not stop a write, so an error is only logged.
    fn insert_record(&self, record: PendingRecord) {
        self.own_records.lock().insert(record);
        let Some(directory) = &self.directory else { return };
        let result = create_private_directory(directory)
            .and_then(|()| std::fs::write(directory.join(record.to_file_name()), []))
            .and_then(|()| sync_directory(directory));
        if let Err(error) = result {
            tracing::warn!(%error, path = %directory.display(), "cannot store a pending record");
        }
    }

    fn remove_record(&self, record: PendingRecord) {
        self.own_records.lock().remove(&record);
        self.directory.iter().for_each(|directory| drop(std::fs::remove_file(directory.join(record.to_file_name()))));
    }
}

impl PendingRecord {
    fn to_file_name(self) -> String {
        format!("{}-{}-{}", self.id.editor, self.id.index, self.last_sequence)
    }
}

impl Shared {
    /// Returns the highest log size that this handle has seen, whether or not it is replayed.
    pub fn get_seen_size(&self) -> u64 {
        let own_size = self.own_entries.lock().data.last().map_or(0, |run| run.end);
        own_size.max(self.state.read().log_size).max(self.log.get_known_size())
    }
}
