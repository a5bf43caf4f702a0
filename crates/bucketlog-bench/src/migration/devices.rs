//! The devices of buckets that migrate. Other buckets get a new handle for each operation, which costs no memory.

use std::sync::atomic::{AtomicBool, Ordering};

use bucketlog_client::Bucket;
use bucketlog_proof::{BucketRecord, Checkpoint};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};

/// Each device starts with the bucket's first primaries, and keeps the epoch that it learns.
#[derive(Default)]
pub struct MovedBuckets {
    is_used: AtomicBool,
    /// By bucket index, then by device.
    handles: RwLock<HashMap<u32, Mutex<HashMap<u32, Bucket>>>>,
}

impl MovedBuckets {
    pub fn insert_bucket(&self, bucket_index: u32) {
        if !self.handles.read().contains_key(&bucket_index) {
            self.handles.write().entry(bucket_index).or_default();
            self.is_used.store(true, Ordering::Relaxed);
        }
    }

    /// Returns a handle of the device that has seen `known`. `attach` creates one, with a record if the device has one.
    pub fn get_handle(
        &self,
        (bucket_index, device): (u32, u32),
        known: Option<Checkpoint>,
        attach: impl FnOnce(Option<BucketRecord>) -> Bucket,
    ) -> Bucket {
        let buckets = self.is_used.load(Ordering::Relaxed).then(|| self.handles.read());
        let Some(devices) = buckets.as_ref().and_then(|buckets| buckets.get(&bucket_index)) else {
            return attach(None);
        };
        let mut devices = devices.lock();
        let kept = devices.get(&device);
        // An operation that started before the migration reported its checkpoint to another handle.
        if let Some(kept) =
            kept.filter(|kept| known.is_none_or(|known| known.round <= kept.get_known_checkpoint().round))
        {
            return kept.clone();
        }
        let handle = attach(kept.map(Bucket::record));
        devices.insert(device, handle.clone());
        handle
    }
}
