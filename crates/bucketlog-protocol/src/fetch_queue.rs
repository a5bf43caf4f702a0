//! Turns the fetches of all shards from one peer into calls. A slow link gets few at a time, so that each ends soon.
//!
//! A fetch waits here without a timeout, until it is answered or its shard cancels it.

use std::collections::BTreeMap;

use bucketlog_proof::BucketId;
use foldhash::HashMap;

use crate::api::{FetchRequest, MAX_RANGE_BYTES};
pub use crate::timing::BULK_FETCH_TIMEOUT_US;

/// The driver sends [`crate::Input::FetchProgress`] at this interval while a peer's bytes arrive.
pub const PROGRESS_INTERVAL_US: u64 = 500_000;
/// The driver fails a call if its connection receives almost nothing for this long.
pub const IDLE_TIMEOUT_US: u64 = 10_000_000;
pub const MAX_BATCH_LENGTH: usize = 256;
/// The response to a batch takes no further range once it has this many bytes.
pub const FULL_BATCH_BYTES: usize = MAX_RANGE_BYTES / 4;
/// A range that is expected to be longer gets a call of its own.
const MAX_BATCHED_RANGE_BYTES: usize = 64 << 10;
/// A class starts no call while its open ones expect this many bytes.
const MAX_EXPECTED_BYTES: usize = 8 * MAX_RANGE_BYTES;
/// A call that takes longer halves the number of concurrent calls of its class. A shorter one raises it.
const SLOW_CALL_US: u64 = 1_000_000;

/// Each class has calls of its own, so that no short range waits for a bulk copy.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FetchClass {
    Short,
    /// The start of a log of unknown size.
    Initial,
    Long,
}

/// A bucket and a first sequence number.
pub(crate) type FetchKey = (BucketId, u64);

#[derive(Default)]
pub struct FetchQueue {
    fetches: HashMap<FetchKey, QueuedFetch>,
    /// Indexed by [`FetchClass`].
    classes: [ClassQueue; 3],
    calls: BTreeMap<u64, OpenCall>,
    next_id: u64,
}

#[derive(Default)]
struct ClassQueue {
    /// By [`QueuedFetch::get_rank`].
    waiting: BTreeMap<(usize, u64), FetchKey>,
    /// The calls that may be open beyond the first.
    extra_call_count: usize,
}

struct QueuedFetch {
    id: u64,
    request: FetchRequest,
    missing_bytes: usize,
    is_in_call: bool,
    is_cancelled: bool,
}

struct OpenCall {
    class: FetchClass,
    first_request: FetchRequest,
    expected_bytes: usize,
    start_us: u64,
}

/// A call that the driver must make, and then pass to [`FetchQueue::finish_call`].
pub struct Call {
    id: u64,
    /// The peer answers a prefix of them.
    pub requests: Vec<FetchRequest>,
    pub is_batch: bool,
    pub expected_bytes: usize,
}

impl QueuedFetch {
    fn get_class(&self) -> FetchClass {
        match self.missing_bytes {
            0 if self.request.first_sequence == 0 => FetchClass::Initial,
            ..=MAX_BATCHED_RANGE_BYTES => FetchClass::Short,
            _ => FetchClass::Long,
        }
    }

    /// The copy that lacks the least goes first. With equal shares, all repairs would reach their timeouts unfinished.
    fn get_rank(&self) -> (usize, u64) {
        (if self.get_class() == FetchClass::Long { self.missing_bytes } else { 0 }, self.id)
    }
}

impl FetchQueue {
    /// Handles [`crate::Output::Fetch`]. An open call for the same bucket and first entry answers it.
    pub fn add_fetch(&mut self, request: FetchRequest, missing_bytes: usize) {
        self.cancel_fetch(&request);
        self.next_id += 1;
        let is_in_call = self.fetches.contains_key(&get_key(&request));
        self.insert_fetch(QueuedFetch { id: self.next_id, request, missing_bytes, is_in_call, is_cancelled: false });
    }

    /// Handles [`crate::Output::CancelFetch`].
    pub fn cancel_fetch(&mut self, request: &FetchRequest) {
        let Some(fetch) = self.fetches.get_mut(&get_key(request)) else { return };
        fetch.is_cancelled = true;
        if !fetch.is_in_call {
            self.classes[fetch.get_class() as usize].waiting.remove(&fetch.get_rank());
            self.fetches.remove(&get_key(request));
        }
    }

    /// Returns the next call, if one may start.
    pub fn start_call(&mut self, now_us: u64) -> Option<Call> {
        let classes = [FetchClass::Short, FetchClass::Initial, FetchClass::Long];
        let class = classes.into_iter().find(|class| self.may_start_call(*class))?;
        let (is_batch, mut requests, mut expected_bytes) = (class != FetchClass::Long, Vec::new(), FULL_BATCH_BYTES);
        while requests.len() < if is_batch { MAX_BATCH_LENGTH } else { 1 }
            && let Some((_, key)) = self.classes[class as usize].waiting.pop_first()
        {
            let fetch = self.fetches.get_mut(&key).expect("a waiting key has a fetch");
            fetch.is_in_call = true;
            requests.push(fetch.request);
            expected_bytes = fetch.missing_bytes.clamp(FULL_BATCH_BYTES, MAX_RANGE_BYTES);
        }
        self.next_id += 1;
        let open = OpenCall { class, first_request: requests[0], expected_bytes, start_us: now_us };
        self.calls.insert(self.next_id, open);
        Some(Call { id: self.next_id, requests, is_batch, expected_bytes })
    }

    /// Ends `call`, whose first `answered_count` requests have a response or have failed. The others wait again.
    pub fn finish_call(&mut self, call: &Call, answered_count: usize, now_us: u64) {
        let open = self.calls.remove(&call.id).expect("a call ends once");
        let max_count = if call.is_batch { 2 } else { MAX_EXPECTED_BYTES / FULL_BATCH_BYTES };
        let count = &mut self.classes[open.class as usize].extra_call_count;
        *count = if now_us > open.start_us + SLOW_CALL_US { *count / 2 } else { (*count + 1).min(max_count - 1) };
        for (index, request) in call.requests.iter().enumerate() {
            let fetch = self.fetches.remove(&get_key(request)).expect("a fetch outlives its call");
            if index >= answered_count && !fetch.is_cancelled {
                self.insert_fetch(QueuedFetch { is_in_call: false, ..fetch });
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fetches.is_empty()
    }

    /// Returns the first request and the age of each open call, for [`crate::Input::FetchProgress`].
    pub fn list_call_ages_us(&self, now_us: u64) -> Vec<(FetchRequest, u64)> {
        self.calls.values().map(|call| (call.first_request, now_us.saturating_sub(call.start_us))).collect()
    }

    fn may_start_call(&self, class: FetchClass) -> bool {
        let queue = &self.classes[class as usize];
        let open_bytes = self.calls.values().filter(|call| call.class == class).map(|call| call.expected_bytes);
        !queue.waiting.is_empty()
            && open_bytes.clone().count() <= queue.extra_call_count
            && open_bytes.sum::<usize>() < MAX_EXPECTED_BYTES
    }

    fn insert_fetch(&mut self, fetch: QueuedFetch) {
        if !fetch.is_in_call {
            self.classes[fetch.get_class() as usize].waiting.insert(fetch.get_rank(), get_key(&fetch.request));
        }
        self.fetches.insert(get_key(&fetch.request), fetch);
    }
}

pub(crate) fn get_key(request: &FetchRequest) -> FetchKey {
    (request.bucket, request.first_sequence)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_request(bucket_byte: u8) -> FetchRequest {
        FetchRequest { bucket: BucketId([bucket_byte; 32]), first_sequence: 1, max_count: 1 }
    }

    #[test]
    fn unanswered_requests_of_a_batch_are_repeated_unless_cancelled() {
        let mut queue = FetchQueue::default();
        (0..5).for_each(|byte| queue.add_fetch(build_request(byte), 0));
        queue.cancel_fetch(&build_request(4));
        let call = queue.start_call(0).unwrap();
        assert_eq!(call.requests, [0, 1, 2, 3].map(build_request));
        [0, 2, 3].into_iter().for_each(|byte| queue.cancel_fetch(&build_request(byte)));
        [0, 3].into_iter().for_each(|byte| queue.add_fetch(build_request(byte), 0));
        queue.finish_call(&call, 1, 0);
        let call = queue.start_call(0).unwrap();
        assert_eq!(call.requests, [1, 3].map(build_request));
        queue.finish_call(&call, 2, 0);
        assert!(queue.is_empty());
    }

    #[test]
    fn number_of_concurrent_calls_follows_their_duration() {
        let (mut queue, mut now_us) = (FetchQueue::default(), 0);
        (0..100).for_each(|byte| queue.add_fetch(build_request(byte), MAX_RANGE_BYTES));
        let call_counts = [1, 1, 1, 1, 2 * SLOW_CALL_US, 1].map(|duration_us| {
            let calls = Vec::from_iter(std::iter::from_fn(|| queue.start_call(now_us)));
            now_us += duration_us;
            calls.iter().for_each(|call| queue.finish_call(call, 1, now_us));
            calls.len()
        });
        assert_eq!(call_counts, [1, 2, 4, 8, 8, 1]);
    }
}
