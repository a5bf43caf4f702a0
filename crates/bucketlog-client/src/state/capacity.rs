//! The limits on the appends in flight.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_proof::SignedEntry;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{ClientConfig, Error, UnavailableCause};

pub(crate) struct Appender {
    /// One permit per pending blob byte.
    capacity: Arc<Semaphore>,
    /// The fewest permits that an append takes, which bounds the number of appends.
    min_permit_count: usize,
    pub pending_count: Arc<AtomicUsize>,
}

impl Appender {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            capacity: Arc::new(Semaphore::new(config.max_pending_bytes)),
            min_permit_count: (config.max_pending_bytes / config.max_pending_appends).max(1),
            pending_count: Arc::default(),
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending_count.load(Ordering::Relaxed)
    }

    /// Returns the share of `max_pending_bytes` that `entry` takes.
    pub fn get_permit_count(&self, entry: &SignedEntry) -> usize {
        entry.entry.blob.len().max(self.min_permit_count)
    }

    /// Waits for `permit_count` permits. Requires `permit_count <= max_pending_bytes`.
    pub async fn acquire_permits(&self, permit_count: usize) -> Result<OwnedSemaphorePermit, Error> {
        self.capacity.clone().acquire_many_owned(permit_count as u32).await.map_err(|_| Error::from_shutdown())
    }

    pub fn try_acquire_permits(&self, permit_count: usize) -> Result<OwnedSemaphorePermit, Error> {
        self.capacity
            .clone()
            .try_acquire_many_owned(permit_count as u32)
            .map_err(|_| UnavailableCause::ClientFull.into())
    }
}
