//! The pending appends, and each one's attempts at its primaries.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bucketlog_proof::BucketRecord;
use bucketlog_protocol::api::Refusal;
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::job::Job;
use super::stream;
use crate::Error;
use crate::client::Shared;
use crate::failure::{Failure, FailureLog, get_backoff};
use crate::provider::{Preference, Provider};

const SHARD_COUNT: usize = 32;
/// A request ID is the append's ID followed by these bits of the attempt's number.
const ATTEMPT_BITS: u32 = u8::BITS;

pub(super) type Shard = HashMap<u64, PendingEntry>;

#[derive(Default)]
pub(super) struct Table {
    /// Locked before any provider's health or send queue, and never while an observer runs.
    shards: [Mutex<Shard>; SHARD_COUNT],
    next_append_id: AtomicU64,
    pending_count: AtomicUsize,
    pending_bytes: AtomicUsize,
    /// Notified when the table stops being empty.
    pub activity: Notify,
}

pub(super) struct PendingEntry {
    pub job: Arc<Job>,
    /// The epoch of `providers`.
    epoch: u32,
    /// The primaries in leader order when the append was first sent to them.
    pub providers: [Arc<Provider>; 3],
    /// The unanswered attempt at each primary. An earlier attempt stays valid after a failover.
    pub attempts: [Option<Attempt>; 3],
    pub current_rank: usize,
    /// Set while the append waits out a backoff.
    pub retry_at: Option<Instant>,
    pub deadline: Instant,
    pub failures: FailureLog,
    attempt_count: u32,
    backoff_count: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sent_at: Instant,
    number: u8,
}

impl Table {
    pub fn get_pending_count(&self) -> usize {
        self.pending_count.load(Ordering::Relaxed)
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes.load(Ordering::Relaxed)
    }

    pub fn lock_shard(&self, append_id: u64) -> MutexGuard<'_, Shard> {
        self.shards[append_id as usize % SHARD_COUNT].lock()
    }

    /// Returns the job of an append, if `provider` is one of its primaries.
    pub fn get_job(&self, append_id: u64, provider: &Provider) -> Option<Arc<Job>> {
        let shard = self.lock_shard(append_id);
        shard.get(&append_id).filter(|pending| pending.get_rank(provider).is_some()).map(|pending| pending.job.clone())
    }

    /// Removes an append. The caller that receives it delivers its result.
    pub fn remove_append(&self, append_id: u64) -> Option<PendingEntry> {
        let pending = self.lock_shard(append_id).remove(&append_id)?;
        self.pending_count.fetch_sub(1, Ordering::Relaxed);
        self.pending_bytes.fetch_sub(pending.job.entry.entry.blob.len(), Ordering::Relaxed);
        Some(pending)
    }

    /// Returns the IDs of the appends that satisfy `predicate`, in submission order.
    pub fn filter_appends(&self, mut predicate: impl FnMut(&PendingEntry) -> bool) -> Vec<u64> {
        let mut append_ids = Vec::new();
        for shard in &self.shards {
            append_ids.extend(shard.lock().iter().filter(|(_, pending)| predicate(pending)).map(|(id, _)| *id));
        }
        append_ids.sort_unstable();
        append_ids
    }
}

impl PendingEntry {
    pub fn get_rank(&self, provider: &Provider) -> Option<usize> {
        self.providers.iter().position(|primary| primary.index == provider.index)
    }

    /// Returns the unanswered attempt at `provider`.
    pub fn get_attempt(&self, provider: &Provider) -> Option<Attempt> {
        self.attempts[self.get_rank(provider)?]
    }

    pub fn send_attempt(&mut self, shared: &Arc<Shared>, append_id: u64, rank: usize, now: Instant) {
        let is_retry = self.attempt_count > 0;
        if is_retry {
            if self.follow_epoch(shared, append_id, now) {
                return;
            }
            shared.statistics.retry_count.fetch_add(1, Ordering::Relaxed);
        }
        if self.attempt_count >= 2 {
            shared.start_speculative_check(&self.job.bucket);
        }
        // The providers' own ranking skips the primaries that the ledger lists as offline.
        let is_takeover = is_retry || self.providers[..rank].iter().any(|skipped| !skipped.get_health().is_offline);
        let number = self.attempt_count as u8;
        self.attempt_count += 1;
        self.attempts[rank] = Some(Attempt { sent_at: now, number });
        (self.current_rank, self.retry_at) = (rank, None);
        let request_id = append_id << ATTEMPT_BITS | u64::from(number);
        stream::queue_request(shared, &self.providers[rank], request_id, is_takeover, &self.job);
    }

    /// Returns the primary to try after a failure: one that lacks the append and failed least recently, by rank.
    pub fn select_retry_rank(&self) -> usize {
        let ranks = [1, 2, 3].map(|offset| (self.current_rank + offset) % 3);
        let get_cost = |rank: &usize| {
            let provider = &self.providers[*rank];
            let failed_at = self.failures.get_last_failure_time(&provider.id);
            (self.attempts[*rank].is_some(), failed_at, provider.get_health().get_preference())
        };
        ranks.into_iter().min_by_key(get_cost).unwrap_or(ranks[0])
    }

    /// Starts over at the primaries of the bucket's latest known epoch. Returns false if it has them already.
    pub fn follow_epoch(&mut self, shared: &Arc<Shared>, append_id: u64, now: Instant) -> bool {
        let record = self.job.bucket.get_record();
        if record.epoch == self.epoch {
            return false;
        }
        (self.epoch, self.providers, self.attempts) = (record.epoch, shared.rank_providers(&record), [None; 3]);
        (self.failures, self.attempt_count, self.backoff_count) = (FailureLog::default(), 0, 0);
        self.send_attempt(shared, append_id, select_first_rank(&self.providers), now);
        true
    }

    fn record_failure(
        &mut self,
        shared: &Arc<Shared>,
        (append_id, rank): (u64, usize),
        failure: Failure,
        now: Instant,
    ) -> Result<(), Error> {
        self.attempts[rank] = None;
        if self.follow_epoch(shared, append_id, now) {
            return Ok(());
        }
        shared.check_epoch_after(&self.job.bucket, &failure);
        let bucket = self.job.bucket.id;
        let needs_backoff =
            matches!(failure, Failure::Refused(Refusal::Overloaded | Refusal::Moved) | Failure::UnknownEpoch(_));
        self.failures.record_failure(bucket, (self.providers[rank].id, failure), 3, now)?;
        if rank != self.current_rank {
            return Ok(());
        }
        // Each primary is tried once without a pause, unless one reports overload or a later epoch.
        if needs_backoff || self.attempt_count >= 3 {
            self.retry_at = Some(now + get_backoff(self.backoff_count, &bucket));
            self.backoff_count += 1;
        } else {
            self.send_attempt(shared, append_id, self.select_retry_rank(), now);
        }
        Ok(())
    }
}

pub(super) fn get_append_id(request_id: u64) -> u64 {
    request_id >> ATTEMPT_BITS
}

/// Sends `jobs` to the highest-ranked primary that is available.
pub(super) fn insert_jobs(shared: &Arc<Shared>, record: &BucketRecord, jobs: impl Iterator<Item = Job>) {
    let table = &shared.appender.table;
    let providers = shared.rank_providers(record);
    let rank = select_first_rank(&providers);
    let now = Instant::now();
    for job in jobs {
        let append_id = table.next_append_id.fetch_add(1, Ordering::Relaxed);
        table.pending_bytes.fetch_add(job.entry.entry.blob.len(), Ordering::Relaxed);
        if table.pending_count.fetch_add(1, Ordering::Relaxed) == 0 {
            table.activity.notify_one();
        }
        let pending = PendingEntry {
            job: Arc::new(job),
            epoch: record.epoch,
            providers: providers.clone(),
            attempts: [None; 3],
            current_rank: rank,
            retry_at: None,
            deadline: now + shared.config.append_timeout,
            failures: FailureLog::default(),
            attempt_count: 0,
            backoff_count: 0,
        };
        table.lock_shard(append_id).entry(append_id).or_insert(pending).send_attempt(shared, append_id, rank, now);
    }
}

fn select_first_rank(providers: &[Arc<Provider>; 3]) -> usize {
    let get_preference = |rank: &usize| providers[*rank].get_health().get_preference();
    (0..3)
        .find(|rank| get_preference(rank) == Preference::Available)
        .or_else(|| (0..3).min_by_key(get_preference))
        .unwrap_or(0)
}

/// Handles the failure of one request. It has no effect if the request is not `provider`'s latest for the append.
pub(super) fn fail_request(shared: &Arc<Shared>, provider: &Provider, request_id: u64, failure: Failure) {
    fail_attempt(shared, provider, get_append_id(request_id), Some(request_id as u8), failure);
}

/// Handles the loss of `provider`'s stream, which fails every attempt that waits for it.
pub(super) fn fail_provider(shared: &Shared, provider: &Provider, failure: &Failure) {
    shared.appender.sweeps.add_lost_stream(provider, failure.clone());
}

/// Ends an append with the error that `build_error` returns.
pub(super) fn fail_append(shared: &Arc<Shared>, append_id: u64, build_error: impl FnOnce(&PendingEntry) -> Error) {
    if let Some(pending) = shared.appender.table.remove_append(append_id) {
        pending.job.accept_error(build_error(&pending), shared);
    }
}

/// Fails the attempt at `provider`, unless `number` names another one.
pub(super) fn fail_attempt(
    shared: &Arc<Shared>,
    provider: &Provider,
    append_id: u64,
    number: Option<u8>,
    failure: Failure,
) {
    let mut shard = shared.appender.table.lock_shard(append_id);
    let Some(pending) = shard.get_mut(&append_id) else { return };
    let Some(rank) = pending.get_rank(provider) else { return };
    if pending.attempts[rank].is_none_or(|attempt| number.is_some_and(|number| number != attempt.number)) {
        return;
    }
    let result = pending.record_failure(shared, (append_id, rank), failure, Instant::now());
    drop(shard);
    if let Err(error) = result {
        fail_append(shared, append_id, |_| error);
    }
}
