//! Keeps programs that predate commit IDs from applying a record that is saved after its successor.
//!
//! A commit's record has a [last sequence number](BodyKind::get_last_sequence), which those programs also enforce. If
//! its outcome stays unknown, the editor's next commit first pads the log beyond that number.

use futures::future::try_join_all;

use super::catalog::RecordOutcome;
use super::envelope::BodyKind;
use super::error::{FileError, Result};
use super::packs::fetch_free_bytes;
use super::record::Operation;
use super::vault::Shared;
use super::{EditId, Vault};

/// The number of entries that may precede a commit's record, besides those that its writer knows.
const MAX_UNSEEN_ENTRIES: u64 = 32;
/// The most records with a last sequence number that one handle has in flight or has seen expire. In a busy bucket,
/// this bounds the records that it sends twice.
pub(super) const MAX_EXPIRING_RECORDS: usize = 8;
/// With less free space, padding might take the room of the commit.
const MIN_FREE_BYTES: u64 = 256 << 10;

impl Vault {
    /// Like [`Self::append_record`], for `operations` that include the commit ID `id`.
    pub(super) async fn append_commit(&self, id: EditId, operations: Vec<Operation>) -> Result<(u64, RecordOutcome)> {
        let previous = self.run_blocking(move |shared| shared.cache.load_pending_record(id.editor)).await;
        if let Some((index, last_sequence)) = previous
            && self.0.find_applied_edit(EditId { index, ..id }).is_none()
        {
            self.pad_log(last_sequence).await?;
        }
        let store_pending =
            |pending| self.run_blocking(move |shared| shared.cache.store_pending_record(id.editor, pending));
        // A record with only a commit ID changes no path.
        let permit = self.0.expiry_permits.try_acquire().ok().filter(|_| operations.len() > 1);
        let last_sequence = permit.is_some().then(|| self.0.get_seen_size() + MAX_UNSEEN_ENTRIES);
        if let Some(last_sequence) = last_sequence {
            store_pending(Some((id.index, last_sequence))).await;
        }
        let result = self.append_expiring_record(operations, last_sequence).await;
        if let Ok((sequence, _)) = result {
            permit.into_iter().filter(|_| Some(sequence) > last_sequence).for_each(|permit| permit.forget());
            store_pending(None).await;
        } else if result.as_ref().is_err_and(FileError::is_refusal) {
            store_pending(previous).await;
        }
        result
    }

    /// Returns once the entry `last_sequence` exists, unless the bucket lacks the room or refuses.
    async fn pad_log(&self, last_sequence: u64) -> Result<()> {
        let sequences = self.0.get_seen_size()..=last_sequence;
        if sequences.is_empty() || fetch_free_bytes(self.clone()).await < MIN_FREE_BYTES {
            return Ok(());
        }
        // An empty part would leave the record's frame valid.
        match try_join_all(sequences.map(|_| self.append_entry(BodyKind::Part, &[0]))).await {
            Err(error) if error.is_refusal() => Ok(()),
            result => result.map(drop),
        }
    }
}

impl Shared {
    /// Returns the highest log size that this handle has seen, whether or not it is replayed.
    pub fn get_seen_size(&self) -> u64 {
        let own_size = self.own_entries.lock().data.last().map_or(0, |run| run.end);
        own_size.max(self.state.read().log_size).max(self.log.get_known_size())
    }
}
