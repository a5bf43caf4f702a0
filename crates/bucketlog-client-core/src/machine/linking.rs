//! Background reads that prove the unlinked checkpoints of a bucket to be prefixes of its log.
//!
//! Each read links its own share of them, so linking keeps pace with any rate of answers, whatever the round trip.

use bucketlog_protocol::device::MAX_KNOWN_SIZES;

use super::ClientCore;
use super::operation::{PendingOperation, Purpose};
use crate::{KnownCheckpoint, Query, Target, Task};

/// The number of unlinked checkpoints without a read at which one starts.
const LINK_THRESHOLD: usize = MAX_KNOWN_SIZES / 2;
/// The number of unlinked checkpoints at which new appends wait. It also bounds those that have a read.
const MAX_UNLINKED_COUNT: usize = 1024;

impl ClientCore {
    /// Starts the reads that are due for the bucket of `operation`.
    pub(super) fn start_linking(&mut self, operation: &PendingOperation) {
        loop {
            let mut bucket = operation.request.bucket.lock();
            let linking_count = bucket.linking_sizes.len();
            if bucket.known.unlinked_count() < linking_count + LINK_THRESHOLD || linking_count >= MAX_UNLINKED_COUNT {
                return;
            }
            let is_free = |known: &&KnownCheckpoint| !bucket.linking_sizes.contains(&known.checkpoint.size);
            let share = Vec::from_iter(bucket.known.iter().skip(1).filter(is_free).take(MAX_KNOWN_SIZES - 1).cloned());
            if share.is_empty() {
                return;
            }
            bucket.linking_sizes.extend(share.iter().map(|known| known.checkpoint.size));
            drop(bucket);
            let (id, task) = (self.allocate_internal_id(), Task::Read(Query::default()));
            self.insert_operation(id, operation.derive_request(task, Target::Primaries), Purpose::Link(share));
        }
    }

    /// Handles the end of the read `operation`. After a failure, the next answer or append starts another.
    pub(super) fn finish_linking(&mut self, operation: &PendingOperation, share: &[KnownCheckpoint], is_linked: bool) {
        let mut bucket = operation.request.bucket.lock();
        share.iter().for_each(|known| _ = bucket.linking_sizes.remove(&known.checkpoint.size));
        let has_waiting_appends = is_linked && std::mem::take(&mut bucket.has_waiting_appends);
        drop(bucket);
        if has_waiting_appends {
            self.wake_operations(&operation.request.bucket);
        }
        if is_linked {
            self.start_linking(operation);
        }
    }
}

impl PendingOperation {
    /// Returns the number of unlinked checkpoints if this is an append that must wait for them before it is first sent.
    pub fn find_blocking_unlinked_count(&self) -> Option<usize> {
        let is_unsent =
            matches!(self.request.task, Task::Append { .. }) && self.send_count == 0 && self.attempts.is_empty();
        is_unsent.then(|| self.request.bucket.count_unlinked_checkpoints()).filter(|count| *count >= MAX_UNLINKED_COUNT)
    }
}
