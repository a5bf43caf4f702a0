//! Keeps a little of the quota in reserve, so that a full bucket can still record a removal.
//!
//! Deleting a pack is safe only after a record has retired it, and a full bucket refuses that record. The reserve is an
//! entry that nothing refers to, so it can be deleted without one.

use bucketlog_client::{Error, Refusal};
use bucketlog_proof::market::LimitError;

use super::Vault;
use super::envelope::BodyKind;
use super::error::{FileError, Result};
use super::record::Operation;

const RESERVE_BYTES: usize = 64 << 10;

impl Vault {
    /// Updates the file key, and stores a reserve if there is none.
    pub(super) async fn prepare_upload(&self) -> Result<()> {
        let _guard = self.0.reserve_lock.lock().await;
        self.share_keys().await?;
        if self.0.state.read().catalog.chunks.reserves.is_empty() {
            let sequence = self.append_entry(BodyKind::Part, vec![0; RESERVE_BYTES]).await?;
            self.append_record(vec![Operation::AddReserve { sequence }]).await?;
        }
        Ok(())
    }

    /// Appends a record that leads to a deletion, and returns its sequence number. It may use up the reserve.
    pub(super) async fn append_freeing_record(&self, operations: Vec<Operation>) -> Result<u64> {
        let mut result = self.append_record(operations.clone()).await;
        if result.as_ref().is_err_and(FileError::is_quota_exceeded) {
            let reserves = self.0.state.read().catalog.chunks.reserves.iter().map(|item| *item..item + 1).collect();
            self.0.log.delete_entries(reserves).await?;
            result = self.append_record(operations).await;
        }
        result.map(|(sequence, _)| sequence)
    }
}

impl FileError {
    /// Returns true if the bucket is full.
    pub fn is_quota_exceeded(&self) -> bool {
        matches!(
            self,
            FileError::Client(Error::Refused { refusal: Refusal::Limit(LimitError::QuotaExceeded { .. }), .. })
        )
    }
}
