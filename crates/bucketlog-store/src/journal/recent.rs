//! Copies of the latest durable batches. Direct I/O bypasses the page cache, so their readers would wait for the disk.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;

use super::batch::Batch;
use super::frame::Location;

/// The journal positions that are kept.
const WINDOW_BYTES: u64 = 8 << 20;
/// The bytes that each read in the window allows to be copied. Copying them costs less than one read from the disk.
const COPIED_BYTES_PER_READ: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct RecentBatches {
    /// The start and the bytes of each batch, in order.
    batches: RwLock<VecDeque<(u64, Box<[u8]>)>>,
    /// The batches that start before this position are copied.
    copy_end: AtomicU64,
}

impl RecentBatches {
    /// Returns the bytes at `location` if one batch has them. The journal ends at `end`.
    pub fn read_bytes(&self, location: Location, end: u64) -> Option<Vec<u8>> {
        if end.saturating_sub(location.position) > WINDOW_BYTES {
            return None;
        }
        let copy_end = self.copy_end.load(Ordering::Relaxed).clamp(end, end + WINDOW_BYTES);
        self.copy_end.store(copy_end + COPIED_BYTES_PER_READ, Ordering::Relaxed);
        let batches = self.batches.read();
        let (start, bytes) =
            batches.get(batches.partition_point(|batch| batch.0 <= location.position).checked_sub(1)?)?;
        bytes.get((location.position - start) as usize..)?.get(..location.length as usize).map(<[u8]>::to_vec)
    }

    pub fn add_batch(&self, batch: &Batch) {
        let is_copied =
            batch.start < self.copy_end.load(Ordering::Relaxed) && batch.get_end() - batch.start <= WINDOW_BYTES;
        let copy = is_copied.then(|| (batch.start, batch.buffer.as_slice().into()));
        let mut batches = self.batches.write();
        while batches.pop_front_if(|(start, _)| *start + WINDOW_BYTES < batch.get_end()).is_some() {}
        batches.extend(copy);
    }

    pub fn clear(&self) {
        self.batches.write().clear();
    }
}
