//! The state of one operation and of its attempts.

use std::time::Duration;

use bucketlog_proof::{ProviderId, ReadNonce};

use super::appends::Overlap;
use super::subscriptions::Subscription;
use crate::connection::Wait;
use crate::failure::FailureLog;
use crate::health::RequestClass;
use crate::{KnownCheckpoint, Operation, OperationId, Target, Task};

/// A request ID is its operation's ID followed by the attempt's number.
const ATTEMPT_BITS: u32 = u16::BITS;
/// After this many attempts in a backlog, the leader may only pretend to be busy, or the bucket may have moved.
const MAX_NEW_BACKLOG_ATTEMPTS: u32 = 3;

pub(super) struct PendingOperation {
    pub id: OperationId,
    pub request: Operation,
    pub purpose: Purpose,
    /// One nonce serves all attempts of a fresh read, because each is sent after the read began.
    pub nonce: ReadNonce,
    /// `None` until the operation first advances.
    pub candidates: Option<Candidates>,
    /// At most one per candidate. An earlier attempt stays valid after a failover.
    pub attempts: Vec<Attempt>,
    pub retries: Retries,
    /// The time from which its timeout counts: its start, or the latest progress of a transfer.
    pub progress_at: Duration,
    pub started_at: Duration,
    /// Its entry in the deadline queue.
    pub timer_at: Option<Duration>,
    /// The number of times that it was written to a connection.
    pub send_count: u32,
    /// The highest round of the bucket that the client knew to be finished at `started_at`.
    pub start_round: u64,
    /// The epoch and proposer of each receipt that was reported.
    pub receipts: Vec<(u32, ProviderId)>,
    /// The time from which its first receipt is overdue, because no healthy round takes that long.
    pub receipt_overdue_at: Option<Duration>,
    /// True once [`crate::Event::Slow`] was reported.
    pub is_slow: bool,
    pub subscription: Option<Box<Subscription>>,
    last_attempt_number: u16,
}

/// Who gets an operation's result.
pub(super) enum Purpose {
    Application,
    /// A read that proves that the known checkpoints agree. Appends may wait for it.
    Consistency(Option<Box<Overlap>>),
    /// A read that links these checkpoints.
    Link(Vec<KnownCheckpoint>),
    /// A fresh read that checks the source of this subscription.
    SourceCheck(OperationId),
    /// A lookup of a bucket's records, which are adopted when they arrive.
    Lookup,
    /// A request for a writer key, which is adopted when it arrives.
    WriterKey,
}

/// The providers that may serve an operation in one epoch.
#[derive(Clone, Copy)]
pub(super) struct Candidates {
    pub epoch: u32,
    /// Provider indexes, in leader order at the operation's start. Only the first `count` are used.
    pub indexes: [usize; 3],
    pub count: usize,
}

/// What has gone wrong since the operation started at its candidates.
#[derive(Default)]
pub(super) struct Retries {
    pub failures: FailureLog,
    pub attempt_count: u32,
    /// The transfers that were withdrawn because they stalled.
    pub stall_count: u32,
    pub backoff_count: u32,
    /// The refusals after which its throttle set the pace. They are not in `backoff_count`.
    pub paced_count: u32,
    /// True once it has waited for a throttle.
    pub is_throttled: bool,
    /// The attempts since it first found a backlog at one of its candidates.
    pub backlog_attempt_count: Option<u32>,
    /// The provider whose throttle it has waited for last.
    pub throttled_index: Option<usize>,
    /// No attempt starts before this time.
    pub retry_at: Duration,
}

pub(super) struct Attempt {
    pub provider_index: usize,
    pub request_id: u64,
    pub phase: Phase,
    pub wait: Wait,
    /// The time without progress after which it is late, apart from what depends on measurements.
    pub timeout: Duration,
    /// How much of the operation's timeout had elapsed at its start.
    pub elapsed_timeout: Duration,
    /// The checkpoints that its next response must extend, highest first.
    pub known: Vec<KnownCheckpoint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// It waits for the handshake of its connection.
    Connecting,
    /// It is queued or written, and has had no response.
    Sent,
    /// An append has a receipt, and waits to be saved.
    Acknowledged,
    /// A subscription is established, and its source owes no entry.
    Subscribed,
}

impl PendingOperation {
    pub fn new(id: OperationId, request: Operation, purpose: Purpose, nonce: ReadNonce, now: Duration) -> Self {
        let start_round = request.bucket.lock().known.highest().round;
        Self {
            id,
            start_round,
            request,
            purpose,
            nonce,
            candidates: None,
            attempts: Vec::new(),
            retries: Retries::default(),
            progress_at: now,
            started_at: now,
            timer_at: None,
            send_count: 0,
            receipts: Vec::new(),
            receipt_overdue_at: None,
            is_slow: false,
            subscription: None,
            last_attempt_number: 0,
        }
    }

    pub fn get_class(&self) -> RequestClass {
        if matches!(self.request.task, Task::Append { .. }) { RequestClass::Append } else { RequestClass::Read }
    }

    /// Returns the size up to which the response must prove the first two of [`Attempt::known`], whatever is collapsed.
    pub fn get_min_proven_size(&self) -> u64 {
        if let Purpose::Consistency(Some(overlap)) = &self.purpose { overlap.end_sequence } else { 0 }
    }

    /// Returns the time from which the next attempt may have waited for a throttle.
    pub fn get_ready_time(&self) -> Duration {
        self.started_at.max(self.retries.retry_at)
    }

    /// Returns true during its first attempts in a backlog. Its earlier failures are then outdated.
    pub fn is_new_to_backlog(&self) -> bool {
        self.retries.backlog_attempt_count.is_some_and(|count| count < MAX_NEW_BACKLOG_ATTEMPTS)
    }

    pub fn has_overdue_receipt(&self, now: Duration) -> bool {
        self.receipt_overdue_at.is_some_and(|time| now >= time)
    }

    pub fn is_download(&self) -> bool {
        matches!(self.request.task, Task::Read(query) if query.max_count > 0)
    }

    pub fn list_candidates(&self) -> &[usize] {
        self.candidates.as_ref().map_or(&[], |candidates| &candidates.indexes[..candidates.count])
    }

    pub fn allocate_request_id(&mut self) -> u64 {
        self.last_attempt_number = self.last_attempt_number.wrapping_add(1);
        to_request_id(self.id, self.last_attempt_number)
    }

    /// Returns the index in `attempts` of request `request_id`.
    pub fn find_request(&self, request_id: u64) -> Option<usize> {
        self.attempts.iter().position(|attempt| attempt.request_id == request_id)
    }

    pub fn find_attempt(&self, provider_index: usize) -> Option<&Attempt> {
        self.attempts.iter().find(|attempt| attempt.provider_index == provider_index)
    }

    /// Returns a request for the same bucket with the same key.
    pub fn derive_request(&self, task: Task, target: Target) -> Operation {
        let (bucket, key) = (self.request.bucket.clone(), self.request.key.clone());
        Operation { bucket, key, target, task, is_uncached: false }
    }
}

pub(super) fn to_request_id(operation: OperationId, attempt_number: u16) -> u64 {
    operation.0 << ATTEMPT_BITS | u64::from(attempt_number)
}

pub(super) fn to_operation_id(request_id: u64) -> OperationId {
    OperationId(request_id >> ATTEMPT_BITS)
}
