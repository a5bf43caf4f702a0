//! The epochs of one bucket whose primaries a client knows.

use bucketlog_proof::BucketRecord;

/// The most earlier epochs that are remembered. Another one is looked up when an answer names it.
pub const MAX_EARLIER_EPOCH_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct KnownEpochs {
    /// The latest epoch that is known to have become active.
    current: BucketRecord,
    /// In order of insertion.
    earlier: Vec<BucketRecord>,
}

impl KnownEpochs {
    pub fn new(current: BucketRecord) -> Self {
        Self { current, earlier: Vec::new() }
    }

    pub fn current(&self) -> &BucketRecord {
        &self.current
    }

    pub fn find_record(&self, epoch: u32) -> Option<&BucketRecord> {
        std::iter::once(&self.current).chain(&self.earlier).find(|record| record.epoch == epoch)
    }

    /// Returns true if the epoch of `record` was unknown.
    pub fn insert_record(&mut self, record: BucketRecord) -> bool {
        if self.find_record(record.epoch).is_some() {
            return false;
        }
        if self.earlier.len() == MAX_EARLIER_EPOCH_COUNT {
            self.earlier.remove(0);
        }
        let is_later = record.epoch > self.current.epoch;
        self.earlier.push(if is_later { std::mem::replace(&mut self.current, record) } else { record });
        true
    }
}
