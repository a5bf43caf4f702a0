//! What a client remembers about a bucket, in memory and in its store.

mod persistence;
pub(crate) mod stored;
mod unwritten;

use std::sync::Arc;

use bucketlog_client_core::CheckpointUpdate;
use bucketlog_proof::{BucketId, SignedCheckpoint, SigningKey};
use parking_lot::Mutex;

pub(crate) use self::persistence::Persistence;
pub use self::stored::KeptReceipt;
pub(crate) use self::stored::{Address, Addresses, Change};
use crate::Error;
use crate::client::Shared;
use crate::disputes::LatestSignatures;

/// The state that all clones of a [`crate::Bucket`] and its pending appends share.
pub(crate) struct BucketState {
    pub id: BucketId,
    /// The key that first opened the bucket. It signs and pays for disputes.
    pub key: SigningKey,
    /// True if changes are written to the store.
    pub is_stored: bool,
    /// The epochs and checkpoints, which the core updates.
    pub verified: Arc<bucketlog_client_core::BucketState>,
    /// Only a stored bucket has them, because its writes cost far more than the copies.
    pub signatures: Option<Box<Mutex<LatestSignatures>>>,
    /// The hash of the latest policy that was seen to name no successor.
    pub unfenced_policy_hash: Mutex<Option<bucketlog_proof::Digest>>,
}

impl BucketState {
    pub fn new(
        verified: bucketlog_client_core::BucketState,
        key: SigningKey,
        signed: Option<SignedCheckpoint>,
    ) -> Self {
        let (id, is_stored) = (verified.id(), verified.is_stored());
        let signatures = is_stored.then(|| Box::new(Mutex::new(LatestSignatures::new(signed))));
        Self { id, key, is_stored, verified: Arc::new(verified), signatures, unfenced_policy_hash: Mutex::default() }
    }
}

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
            self.merge_stored_addresses().await;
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
