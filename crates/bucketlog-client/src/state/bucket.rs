//! What a client remembers about an open bucket.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bucketlog_proof::{BucketId, SignedCheckpoint, SigningKey};
use parking_lot::Mutex;

use super::signatures::LatestSignatures;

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

/// The stored buckets that have a handle, so that opening one again shares its state.
#[derive(Default)]
pub(crate) struct OpenBuckets(Mutex<HashMap<BucketId, Weak<BucketState>>>);

impl OpenBuckets {
    pub fn get_state(&self, bucket: &BucketId) -> Option<Arc<BucketState>> {
        self.0.lock().get(bucket)?.upgrade()
    }

    pub fn insert_state(&self, state: BucketState) -> Arc<BucketState> {
        let mut states = self.0.lock();
        if states.len() == states.capacity() {
            states.retain(|_, state| state.strong_count() > 0);
            let live_count = states.len();
            states.reserve(live_count);
        }
        let slot = states.entry(state.id).or_default();
        slot.upgrade().unwrap_or_else(|| {
            let state = Arc::new(state);
            *slot = Arc::downgrade(&state);
            state
        })
    }
}
