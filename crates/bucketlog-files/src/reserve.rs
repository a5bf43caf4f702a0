//! Keeps a little of the quota in reserve, so that a full bucket can still record a removal.
//!
//! Deleting a pack is safe only after a record has closed it, and a full bucket refuses that record. The reserve is an
//! entry that nothing refers to, so it can be deleted without one.

use super::Vault;
use super::catalog::RecordOutcome;
use super::envelope::{BodyKind, MAX_HEADER_BYTES};
use super::error::{FileError, Result};
use super::log::read_entry;
use super::packs::fetch_free_bytes;
use super::record::Operation;

const RESERVE_BYTES: usize = 64 << 10;
/// The record of a shorter reserve could take more quota than deleting that frees.
const MIN_RESERVE_BYTES: usize = 2 << 10;

impl Vault {
    /// Stores a reserve if there is none.
    pub(super) async fn store_reserve(&self) -> Result<()> {
        let is_missing = || self.0.state.read().catalog.chunks.reserves.is_empty();
        self.0.reserve_lock.run_request(is_missing, self.append_reserve(RESERVE_BYTES)).await
    }

    /// Replaces as much of a used reserve as fits, before other appends take its room.
    pub(super) async fn restore_reserve(&self) -> Result<()> {
        if self.0.state.read().catalog.chunks.list_pack_usage().next().is_none() {
            return Ok(());
        }
        let (reserves, mut missing_bytes) = (self.0.state.read().catalog.chunks.reserves.clone(), RESERVE_BYTES);
        for sequence in reserves {
            missing_bytes = missing_bytes.saturating_sub(self.0.log.fetch_blob_length(sequence).await?.unwrap_or(0));
            if missing_bytes < MIN_RESERVE_BYTES {
                return Ok(());
            }
        }
        let room_bytes = fetch_free_bytes(self.clone()).await.saturating_sub(2 * MAX_HEADER_BYTES as u64);
        match room_bytes.min(missing_bytes as u64) as usize {
            ..MIN_RESERVE_BYTES => Ok(()),
            length => self
                .append_reserve(length)
                .await
                .or_else(|error| if error.is_refused_by_majority() { Ok(()) } else { Err(error) }),
        }
    }

    async fn append_reserve(&self, length: usize) -> Result<()> {
        let sequence = self.append_entry(BodyKind::Part, &vec![0; length]).await?;
        self.append_record(vec![Operation::AddReserve { sequence }]).await.map(drop)
    }

    /// Appends a record, which must lead to a deletion, and uses up the reserve if the record needs that.
    pub(super) async fn append_freeing_record(&self, operations: Vec<Operation>) -> Result<(u64, RecordOutcome)> {
        let result = self.append_record(operations.clone()).await;
        if result.as_ref().is_err_and(FileError::is_quota_exceeded) && self.delete_reserves().await? {
            return self.append_record(operations).await;
        }
        result
    }

    /// Returns false if there is no reserve, or if this key may not delete it.
    pub(super) async fn delete_reserves(&self) -> Result<bool> {
        let reserves = self.0.state.read().catalog.chunks.reserves.clone();
        let mut ranges = Vec::new();
        for sequence in reserves.into_iter().filter(|_| self.0.may_delete()) {
            // Any writer can call any entry a reserve.
            let blob = read_entry(&*self.0.log, sequence).await?.blob;
            if blob.is_empty() {
                self.0.state.write().catalog.chunks.mark_deleted(sequence..sequence + 1);
            }
            let opened = self.0.state.read().keyring.decrypt_entry(sequence, &blob);
            let is_padding = opened.is_ok_and(|(header, body)| {
                matches!(header.body_kind, BodyKind::Part) && body.iter().all(|byte| *byte == 0)
            });
            ranges.extend(is_padding.then_some(sequence..sequence + 1));
        }
        if ranges.is_empty() {
            return Ok(false);
        }
        self.delete_entries(ranges).await.map(|()| true)
    }
}
