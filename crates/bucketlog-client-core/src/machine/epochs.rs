//! Follows migrations and changes of address.
//!
//! Only a record that the ledger signed changes a bucket's primaries, but any provider can pass one on. The ledger
//! itself is asked only if an operation has tried every primary, and fewer than two have shown that they serve it.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BucketLookup, ProviderId, Record};
use bucketlog_protocol::api::Refusal;

use super::operation::{PendingOperation, Phase, Purpose};
use super::{ClientCore, get_bucket_key};
use crate::timing::{ADDRESS_LOOKUP_INTERVAL, LEDGER_LOOKUP_INTERVAL, MAX_ATTEMPT_TIMEOUT};
use crate::{BucketState, Failure, Now, OperationId, Output, Target, Task};

/// The most lookups at the ledger at a time. It bounds the load that an outage of providers moves to the ledger.
const MAX_LEDGER_LOOKUPS: usize = 16;

impl ClientCore {
    /// Reports the result of [`Output::LookUpBucket`], which is `None` if it failed or found nothing.
    pub fn handle_ledger_lookup(&mut self, bucket: &Arc<BucketState>, lookup: Option<Box<BucketLookup>>, now: Now) {
        self.set_time(now);
        self.ledger_lookup_count -= 1;
        bucket.lock().ledger_lookup_at = self.now + LEDGER_LOOKUP_INTERVAL;
        let Some(lookup) = lookup else { return };
        match lookup.verify(&bucket.id(), &self.genesis, &*self.signature_cache) {
            Ok((record, _)) => {
                // The primaries are then slow or down, and all of their devices would keep asking the ledger.
                if record.epoch == bucket.get_record().epoch {
                    bucket.lock().ledger_lookup_at = self.now + MAX_ATTEMPT_TIMEOUT;
                }
                self.adopt_lookup(bucket, lookup);
            }
            Err(error) => tracing::warn!(bucket = ?bucket.id(), %error, "the ledger's lookup is invalid"),
        }
    }

    /// Reports that [`BucketState::insert_record`] added an epoch. Pending appends are resent in their order.
    pub fn handle_new_epoch(&mut self, bucket: &Arc<BucketState>) {
        let key = get_bucket_key(bucket);
        for (_, id) in self.bucket_operations.range((key, OperationId(0))..=(key, OperationId(u64::MAX))) {
            let Some(operation) = self.operations.get_mut(id) else { continue };
            if Arc::ptr_eq(&operation.request.bucket, bucket) {
                operation.retries.retry_at = Duration::ZERO;
                self.woken_operations.insert(*id);
            }
        }
    }

    /// Requires that `lookup` is verified for `bucket`.
    pub(super) fn adopt_lookup(&mut self, bucket: &Arc<BucketState>, lookup: Box<BucketLookup>) {
        let Record::Bucket(record) = lookup.bucket.record else { unreachable!("the lookup is verified") };
        self.outputs.push_back(Output::Located { bucket: bucket.clone(), lookup });
        if bucket.insert_record(record) {
            tracing::debug!(bucket = ?record.bucket, epoch = record.epoch, "learned an epoch");
            self.handle_new_epoch(bucket);
        }
    }

    /// Asks a provider for the bucket's records if `failure` suggests that the known ones are outdated.
    pub(super) fn check_epoch_after_failure(
        &mut self,
        operation: &PendingOperation,
        provider_index: usize,
        failure: &Failure,
    ) {
        let is_once = matches!(operation.request.target, Target::Once(_));
        let provider = &mut self.providers[provider_index];
        match failure {
            Failure::UnknownEpoch(epoch) => {
                let epoch = Some(*epoch).filter(|epoch| *epoch < operation.request.bucket.get_record().epoch);
                let id = provider.id;
                self.start_lookup(operation, epoch, Some(id));
            }
            // A provider that is copying the bucket is asked for its progress only.
            Failure::Refused(Refusal::Copying { .. } | Refusal::UnknownBucket) if is_once => {}
            _ if failure.suggests_migration() => {
                let id = provider.id;
                self.start_lookup(operation, None, Some(id));
            }
            Failure::Unreachable(_) if !provider.is_connected() && self.now >= provider.address_lookup_at => {
                provider.address_lookup_at = self.now + ADDRESS_LOOKUP_INTERVAL;
                self.start_lookup(operation, None, None);
            }
            _ => {}
        }
    }

    /// Asks the primaries, starting at `provider`, for the records of `epoch`, unless the bucket has a lookup running.
    pub(super) fn start_lookup(
        &mut self,
        operation: &PendingOperation,
        epoch: Option<u32>,
        provider: Option<ProviderId>,
    ) {
        let mut bucket = operation.request.bucket.lock();
        let is_running = |id: OperationId| id == operation.id || self.operations.contains_key(&id);
        if bucket.lookup.is_some_and(is_running) {
            return;
        }
        let id = *bucket.lookup.insert(self.allocate_internal_id());
        drop(bucket);
        let request =
            operation.derive_request(Task::Locate { epoch }, provider.map_or(Target::Primaries, Target::StartingAt));
        self.insert_operation(id, request, Purpose::Lookup);
    }

    /// Returns the time until which `operation` waits for its bucket's running lookup instead of making an attempt.
    ///
    /// An attempt at an outdated epoch is wasted. One primary's claim of a later epoch delays the operation no more than
    /// its silence would.
    pub(super) fn get_lookup_deadline(&self, operation: &PendingOperation) -> Duration {
        let mut times = operation.retries.failures.list_epoch_change_times();
        let Some(latest_time) = times.next_back() else { return Duration::ZERO };
        if !operation.request.bucket.lock().lookup.is_some_and(|id| self.operations.contains_key(&id)) {
            return Duration::ZERO;
        }
        latest_time + if times.next().is_some() { MAX_ATTEMPT_TIMEOUT } else { self.config.min_failover_timeout }
    }

    /// Asks the ledger if all known primaries may be gone. Returns the time at which to consider that again.
    pub(super) fn check_epoch_at_ledger(&mut self, operation: &PendingOperation) -> Duration {
        let is_exempt =
            matches!(operation.request.target, Target::Once(_)) || matches!(operation.purpose, Purpose::Lookup);
        let attempt_count = operation.retries.attempt_count as usize;
        if is_exempt || (attempt_count < operation.list_candidates().len() && !self.is_waiting_for_outage(operation)) {
            return Duration::MAX;
        }
        // Slow handshakes suggest overload rather than a migration, until two primaries have failed.
        let is_connecting = operation.attempts.iter().any(|attempt| attempt.phase == Phase::Connecting);
        let has_failed =
            |index: &&usize| operation.retries.failures.get_last_failure_time(&self.providers[**index].id).is_some();
        let failed_count = operation.list_candidates().iter().filter(has_failed).count();
        let is_needed = (!is_connecting || 2 * failed_count > operation.list_candidates().len())
            && !self.has_live_attempt(operation)
            && !self.has_serving_majority(operation);
        let mut bucket = operation.request.bucket.lock();
        if is_needed && self.now >= bucket.ledger_lookup_at && self.ledger_lookup_count < MAX_LEDGER_LOOKUPS {
            bucket.ledger_lookup_at = Duration::MAX;
            drop(bucket);
            self.ledger_lookup_count += 1;
            self.outputs.push_back(Output::LookUpBucket { bucket: operation.request.bucket.clone() });
        }
        self.now + LEDGER_LOOKUP_INTERVAL
    }

    /// Returns true while a transfer makes progress, or a first attempt at a candidate may still be answered.
    fn has_live_attempt(&self, operation: &PendingOperation) -> bool {
        let is_first_pass = operation.retries.attempt_count as usize <= operation.list_candidates().len();
        operation.attempts.iter().any(|attempt| {
            let has_progressed = attempt.phase == Phase::Sent && attempt.wait.progress_at > attempt.wait.started_at;
            (is_first_pass || has_progressed)
                && self.now < attempt.wait.progress_at + self.get_timeout(attempt).max(LEDGER_LOOKUP_INTERVAL)
        })
    }

    /// Returns true if a majority of the candidates, and so an honest one, has sent a receipt or reported overload.
    fn has_serving_majority(&self, operation: &PendingOperation) -> bool {
        let is_serving = |index: &&usize| {
            operation.find_attempt(**index).is_some_and(|attempt| attempt.phase == Phase::Acknowledged)
                || operation.retries.failures.is_overloaded(&self.providers[**index].id)
        };
        let candidates = operation.list_candidates();
        2 * candidates.iter().filter(is_serving).count() > candidates.len()
    }
}
