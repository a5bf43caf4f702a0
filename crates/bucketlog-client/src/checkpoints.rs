//! Exchanges a bucket's checkpoints and epochs with the store.

use std::sync::Arc;

use bucketlog_client_core::CheckpointUpdate;

use crate::Error;
use crate::client::Shared;
use crate::state::{BucketState, Change};

impl Shared {
    /// Adopts the epochs and checkpoints that other processes have stored, so that the next read includes their writes.
    pub async fn merge_stored_state(self: &Arc<Self>, state: &BucketState) -> Result<(), Error> {
        if !state.is_stored {
            return Ok(());
        }
        let Some(stored) = self.persistence.load_bucket(state.id).await? else { return Ok(()) };
        if let Some((record, _)) = stored.epochs.values().next_back()
            && record.bucket == state.id
            && record.epoch > state.verified.get_record().epoch
        {
            self.directory.merge_stored_addresses(&self.persistence).await;
            self.adopt_record(state, *record);
        }
        Ok(state.verified.merge_checkpoints(&stored.known, stored.signed)?)
    }

    /// Calls `handle_result` once `update`, `change` and all earlier changes of the bucket are durable.
    pub fn store_update(
        self: &Arc<Self>,
        state: &Arc<BucketState>,
        update: Option<CheckpointUpdate>,
        change: Option<Change>,
        handle_result: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        if !state.is_stored {
            return handle_result(Ok(()));
        }
        let mut changes = Vec::new();
        if let Some(CheckpointUpdate { signed, tree }) = update {
            self.examine_checkpoint(state, &signed);
            let known = tree.to_known_checkpoint(signed.checkpoint);
            changes.extend([Change::InsertCheckpoint(known, tree.prefixes), Change::KeepSignatures(signed)]);
        }
        changes.extend(change);
        self.persistence.queue_changes(state.id, changes, handle_result);
    }
}
