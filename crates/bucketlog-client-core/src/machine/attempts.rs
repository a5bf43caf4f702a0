//! Starts, ends and times the attempts of an operation.
//!
//! There is one failover rule: an operation gets another attempt when all of its attempts have failed or are late.

use std::time::Duration;

use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_protocol::device::OverloadCause;

use super::ClientCore;
use super::operation::{Attempt, PendingOperation, Phase, Purpose, Retries, to_operation_id};
use crate::connection::Wait;
use crate::health::{Fault, Preference, RequestClass};
use crate::timing::{MAX_ATTEMPT_TIMEOUT, MAX_BACKOFF, MAX_TRANSFER_STALL, SLOW_APPEND_DELAY, add_jitter, get_backoff};
use crate::{Event, Failure, OperationError, Target, Task};

/// Only the transfers of this many attempts postpone an operation's deadline, so that retries cannot do so forever.
const MAX_POSTPONING_ATTEMPTS: u32 = 6;
/// The most handshakes in progress for an operation that a caller waits for.
const MAX_HANDSHAKES: usize = 2;
/// The pause of a refused operation while its throttle sets the pace. Newer operations overtake it meanwhile.
const BACKLOG_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), MAX_ATTEMPT_TIMEOUT);

impl ClientCore {
    /// Does whatever is due for `operation`, and returns the time at which it must be called again.
    pub(super) fn advance_operation(&mut self, operation: &mut PendingOperation) -> Result<Duration, OperationError> {
        self.follow_epoch(operation)?;
        let mut wake_at = Duration::MAX;
        if matches!(operation.request.task, Task::Subscribe { .. }) {
            wake_at = self.advance_subscription(operation);
            if !operation.needs_entries() {
                return Ok(wake_at);
            }
        }
        let mut retry_at = self.get_retry_time(operation).max(self.get_lookup_deadline(operation));
        retry_at = retry_at.max(self.find_next_connect_time(operation).unwrap_or_default().0);
        let is_append = operation.get_class() == RequestClass::Append;
        let deadline =
            operation.progress_at + if is_append { self.config.append_timeout } else { self.config.read_timeout };
        let unlinked_count = operation.find_blocking_unlinked_count();
        if self.now >= deadline {
            let report_unlinked = |count| OperationError::UnlinkedCheckpoints { count };
            return Err(unlinked_count.map_or_else(|| self.report_timeout(operation), report_unlinked));
        }
        if unlinked_count.is_some() {
            operation.request.bucket.lock().has_waiting_appends = true;
            self.start_linking(operation);
            return Ok(deadline.min(self.now + MAX_ATTEMPT_TIMEOUT));
        }
        if self.now >= retry_at {
            // Under lasting overload the oldest operations are about to time out, and their attempts would be wasted.
            let is_expiring = operation.retries.is_throttled
                && operation.receipts.is_empty()
                && 8 * (deadline - self.now) < deadline - operation.progress_at
                && self.has_backlog(operation);
            if !is_expiring && let Some(provider_index) = self.reserve_attempt(operation) {
                self.start_attempt(operation, provider_index);
                retry_at = self.get_retry_time(operation);
            } else {
                // The throttle resumes it. This timer only tries the other primaries, ever less often in a long backlog.
                let delay = (self.now - operation.get_ready_time()).clamp(MAX_BACKOFF, MAX_ATTEMPT_TIMEOUT);
                (operation.retries.is_throttled, retry_at) = (true, self.now + delay);
            }
        }
        if is_append && !operation.is_slow {
            let slow_at = operation.started_at + SLOW_APPEND_DELAY;
            operation.is_slow = self.now >= slow_at;
            if operation.is_slow { self.push_event(operation.id, Event::Slow, None) } else { wake_at = slow_at }
        }
        // After an outage, each operation of the backlog would otherwise ask the ledger.
        if !operation.is_new_to_backlog() {
            wake_at = wake_at.min(self.check_epoch_at_ledger(operation));
        }
        Ok(wake_at.min(retry_at).min(deadline))
    }

    /// Starts over at the primaries of the bucket's latest known epoch, unless the operation has them already.
    fn follow_epoch(&mut self, operation: &mut PendingOperation) -> Result<(), OperationError> {
        if let Some(candidates) = operation.candidates {
            let is_once = matches!(operation.request.target, Target::Once(_));
            if is_once || candidates.epoch == operation.request.bucket.get_record().epoch {
                return Ok(());
            }
            self.cancel_attempts(operation, |_, _| true);
            // A former primary transfers the entries that it has proposed.
            let unanswered = std::mem::take(&mut operation.retries.failures.unanswered);
            operation.retries = Retries::default();
            operation.retries.failures.unanswered = unanswered;
            if operation.get_class() == RequestClass::Read {
                operation.progress_at = self.now;
            }
        }
        operation.candidates = Some(self.rank_candidates(&operation.request)?);
        Ok(())
    }

    /// Accounts for the progress of the attempts, and returns the time at which the next one is due.
    pub(super) fn get_retry_time(&self, operation: &mut PendingOperation) -> Duration {
        let predecessor = self.find_predecessor(operation);
        for attempt in operation.attempts.iter_mut().filter(|attempt| attempt.phase == Phase::Sent) {
            let previous = attempt.wait.progress_at;
            self.get_connection(attempt.provider_index).update_wait(attempt.request_id, &mut attempt.wait);
            // An entry of a batch that became late before its predecessor would overtake it at another primary.
            if let Some(earlier) = predecessor.and_then(|other| other.find_attempt(attempt.provider_index)) {
                attempt.wait.progress_at = attempt.wait.progress_at.max(earlier.wait.progress_at);
                attempt.wait.is_transfer |= earlier.wait.is_transfer;
                attempt.timeout = attempt.timeout.max(earlier.timeout);
            }
            if attempt.wait.progress_at > previous && operation.retries.attempt_count <= MAX_POSTPONING_ATTEMPTS {
                operation.progress_at = operation.progress_at.max(attempt.wait.progress_at);
            }
        }
        if operation.attempts.is_empty() {
            return operation.retries.retry_at;
        }
        if matches!(operation.request.target, Target::Once(_)) || self.is_at_handshake_limit(operation) {
            return Duration::MAX;
        }
        let has_free_candidate = operation.attempts.len() < operation.list_candidates().len();
        let min_timeout = if has_free_candidate { 2 * self.get_median_latency(operation) } else { MAX_ATTEMPT_TIMEOUT };
        let min_timeout = min_timeout.min(MAX_ATTEMPT_TIMEOUT);
        let get_late_time = |attempt: &Attempt| {
            // The delayed answers of a provider that has stalled would otherwise count as progress.
            let has_stalled = self.providers[attempt.provider_index].health.has_penalty_since(attempt.wait.started_at);
            match has_stalled && has_free_candidate && !attempt.wait.is_transfer {
                true => attempt.wait.started_at,
                false => attempt.wait.progress_at + self.get_timeout(attempt).max(min_timeout),
            }
        };
        operation.attempts.iter().map(get_late_time).fold(operation.retries.retry_at, Duration::max)
    }

    /// Returns true if a further attempt would need a handshake, and must wait for one of those in progress to end.
    ///
    /// When many devices connect at once, every handshake is slow, and further ones would only make them slower.
    fn is_at_handshake_limit(&self, operation: &PendingOperation) -> bool {
        let is_background = operation.has_subscribed() || matches!(operation.purpose, Purpose::Lookup);
        let handshake_count = operation.attempts.iter().filter(|attempt| attempt.phase == Phase::Connecting).count();
        let is_ready =
            |index: &usize| self.providers[*index].is_connected() && operation.find_attempt(*index).is_none();
        handshake_count >= if is_background { 1 } else { MAX_HANDSHAKES }
            && !operation.list_candidates().iter().any(is_ready)
    }

    /// Returns the time without progress after which `attempt` is late, given what is known of its link.
    pub(super) fn get_timeout(&self, attempt: &Attempt) -> Duration {
        let connection = self.get_connection(attempt.provider_index);
        let Some(round_trip) = connection.round_trip else {
            return attempt.timeout + (3 * connection.first_packet_delay).min(MAX_ATTEMPT_TIMEOUT);
        };
        // TCP needs several round trips to recover from a loss, and a repetition wastes the time spent so far.
        let (round_trips, transfer_time) = match attempt.wait.is_transfer {
            true => (4 * round_trip, attempt.wait.progress_at - attempt.wait.started_at),
            false => (round_trip, Duration::ZERO),
        };
        let allowance = round_trips.max(2 * connection.progress.get_answer_interval());
        attempt.timeout + allowance.min(MAX_ATTEMPT_TIMEOUT) + transfer_time.min(MAX_TRANSFER_STALL)
    }

    /// Returns the median of the candidates' latencies, with 0 for an unknown one. One primary cannot raise it, so it
    /// loses its requests if it alone is slow. General overload raises it, and so causes few retries.
    fn get_median_latency(&self, operation: &PendingOperation) -> Duration {
        let mut latencies = [Duration::ZERO; 3];
        for (latency, index) in latencies.iter_mut().zip(operation.list_candidates()) {
            let health = &self.providers[*index].health;
            *latency = health.get_recent_latency(operation.get_class(), self.now).unwrap_or_default();
        }
        latencies.sort_unstable();
        latencies[1]
    }

    fn start_attempt(&mut self, operation: &mut PendingOperation, provider_index: usize) {
        for late in &operation.attempts {
            tracing::debug!(provider = ?self.providers[late.provider_index].id, phase = ?late.phase, wait = ?late.wait, "request is late");
        }
        operation.retries.attempt_count += 1;
        operation.retries.backlog_attempt_count = operation.retries.backlog_attempt_count.map(|count| count + 1);
        if operation.find_attempt(provider_index).is_some_and(|attempt| attempt.phase != Phase::Connecting) {
            // Only the answer to the cancelled request might name the peers to which the primary has forwarded the entry.
            let peer_indexes = operation.list_candidates().iter().filter(|index| **index != provider_index);
            for peer in Vec::from_iter(peer_indexes.map(|index| self.providers[*index].id)) {
                operation.record_entry_copy(peer, self.now);
            }
        }
        self.cancel_attempts(operation, |_, attempt| attempt.provider_index == provider_index);
        let (request_id, now) = (operation.allocate_request_id(), self.now);
        let wait = Wait::new(now);
        // A handshake takes two round trips of unknown length.
        let timeout = self.get_base_timeout(operation, request_id) * 3 / 2;
        let connection = self.open_connection(provider_index, operation.has_overdue_receipt(now));
        connection.request_ids.insert(request_id);
        let is_open = connection.is_open();
        let (phase, elapsed_timeout) = (Phase::Connecting, now.saturating_sub(operation.progress_at));
        let attempt = Attempt { provider_index, request_id, phase, wait, timeout, elapsed_timeout, known: Vec::new() };
        operation.attempts.reserve_exact(1);
        operation.attempts.push(attempt);
        if is_open {
            self.send_attempt(operation, request_id);
        }
    }

    /// Returns the minimum timeout, doubled if another attempt is already late, and again for each stalled transfer.
    ///
    /// It does not grow with other retries, or a silent primary would delay those at the others by seconds each.
    pub(super) fn get_base_timeout(&self, operation: &PendingOperation, request_id: u64) -> Duration {
        let has_late_attempt = operation.attempts.iter().any(|attempt| attempt.request_id != request_id);
        let minimum = self.config.min_failover_timeout;
        let backoff = Backoff::new(minimum, MAX_ATTEMPT_TIMEOUT.max(minimum));
        backoff.get_delay(u32::from(has_late_attempt) + operation.retries.stall_count)
    }

    /// Removes an attempt that has had its last response, or whose connection is closing.
    pub(super) fn remove_attempt(&mut self, operation: &mut PendingOperation, attempt_index: usize) -> Attempt {
        let (mut attempt, now) = (operation.attempts.remove(attempt_index), self.now);
        self.release_attempt(operation, attempt.provider_index);
        let connection = self.edit_connection(attempt.provider_index);
        assert!(connection.request_ids.remove(&attempt.request_id), "a connection lists each of its attempts");
        connection.progress.end_wait(&mut attempt.wait);
        connection.last_used_at = now;
        attempt
    }

    /// Withdraws the attempts that satisfy `predicate`.
    pub(super) fn cancel_attempts(
        &mut self,
        operation: &mut PendingOperation,
        predicate: impl Fn(&Self, &Attempt) -> bool,
    ) {
        while let Some(index) = operation.attempts.iter().position(|attempt| predicate(self, attempt)) {
            let attempt = self.remove_attempt(operation, index);
            if attempt.phase != Phase::Connecting {
                self.edit_connection(attempt.provider_index).cancel_request(attempt.request_id);
            }
        }
    }

    /// Records that attempt `request_id` has a verified answer, and withdraws all others.
    pub(super) fn record_success(&mut self, operation: &mut PendingOperation, request_id: u64) {
        let (class, now) = (operation.get_class(), self.now);
        let winner = &operation.attempts[operation.find_request(request_id).expect("the attempt is pending")];
        for attempt in operation.attempts.iter().filter(|attempt| attempt.phase != Phase::Connecting) {
            // A transfer's duration shows the link's rate, and not the provider's load.
            let latency =
                now - if attempt.wait.is_transfer { attempt.wait.progress_at } else { attempt.wait.started_at };
            let stalled_since = now.saturating_sub(self.config.min_failover_timeout);
            let is_link_busy =
                self.get_connection(attempt.provider_index).progress.has_transferred_since(stalled_since);
            let health = &mut self.providers[attempt.provider_index].health;
            if attempt.request_id == request_id {
                health.record_answer(class, latency, now);
                continue;
            }
            health.record_cancellation(class, latency, now);
            // A provider that answers other requests may be waiting for a faulty peer of this bucket.
            let is_overtaken = attempt.wait.started_at < winner.wait.started_at;
            let has_stalled = is_overtaken && !is_link_busy && !health.has_answered_since(class, stalled_since);
            if has_stalled && health.get_preference(now) != Preference::Avoided {
                health.record_fault(Fault::Degraded, now);
                let request_ids = self.get_connection(attempt.provider_index).request_ids.iter();
                let operation_ids = Vec::from_iter(request_ids.copied().map(to_operation_id));
                self.woken_operations.extend(operation_ids);
            }
        }
        if let Some(throttle) = self.get_throttle(operation, winner.provider_index) {
            throttle.record_answer(now);
        }
        if operation.retries.attempt_count > 1 && operation.list_candidates().len() > 1 {
            let bucket = &mut *operation.request.bucket.lock();
            let is_download = operation.is_download() && winner.wait.is_transfer;
            let index = if is_download { &mut bucket.download_index } else { &mut bucket.home_index };
            *index = Some(winner.provider_index);
        }
        self.cancel_attempts(operation, |_, attempt| attempt.request_id != request_id);
    }

    /// Ends attempt `request_id` with `failure`. Returns an error if that ends the operation.
    pub(super) fn fail_attempt(
        &mut self,
        operation: &mut PendingOperation,
        request_id: u64,
        failure: Failure,
    ) -> Result<(), OperationError> {
        let Some(attempt_index) = operation.find_request(request_id) else { return Ok(()) };
        let Attempt { provider_index, phase, wait, elapsed_timeout, .. } =
            self.remove_attempt(operation, attempt_index);
        let is_refused = matches!(failure, Failure::Refused(_) | Failure::Overloaded(_));
        // The progress of a refused attempt has only suspended the timeout, and does not restart it.
        if is_refused && phase == Phase::Sent && operation.progress_at == wait.progress_at {
            operation.progress_at = operation.progress_at.saturating_sub(elapsed_timeout);
        }
        if phase == Phase::Subscribed {
            (operation.progress_at, operation.retries.attempt_count) = (self.now, 1);
        }
        let provider = self.providers[provider_index].id;
        tracing::debug!(?provider, %failure, "request failed");
        // Only a refusal ends the request at the provider too.
        if !is_refused {
            self.edit_connection(provider_index).cancel_request(request_id);
        }
        // `record_failure` subtracts the copy of a refused request, but this one was never sent and has added none.
        if is_refused && phase == Phase::Connecting {
            operation.record_entry_copy(provider, self.now);
        }
        if matches!(failure, Failure::Invalid(_)) {
            self.statistics.invalid_reply_count += 1;
            self.providers[provider_index].health.record_fault(Fault::Degraded, self.now);
        }
        if let Failure::Refused(Refusal::Queued { holders, .. }) = &failure {
            let candidates = operation.list_candidates().iter().map(|index| self.providers[*index].id);
            for peer in Vec::from_iter(candidates.filter(|id| *id != provider && holders.contains(id))) {
                operation.record_entry_copy(peer, self.now);
            }
        }
        let cause = failure.clone().remove_holders();
        if cause == Failure::Refused(Refusal::CatchingUp) && operation.get_class() == RequestClass::Append {
            self.providers[provider_index].health.record_referral(self.now);
        }
        let now = self.now;
        // A refused connection has its own backoff.
        let overload = if let Failure::Overloaded(overload) = failure { Some(overload) } else { None };
        let overload = overload.filter(|_| phase != Phase::Connecting);
        let mut is_paced = false;
        if let (Some(overload), Some(throttle)) = (overload, self.get_throttle(operation, provider_index)) {
            throttle.record_refusal(now);
            is_paced = throttle.is_pacing() && overload.cause != OverloadCause::Disk;
        }
        if matches!(cause, Failure::Unreachable(_) | Failure::Refused(Refusal::NoQuorum | Refusal::CatchingUp)) {
            self.detect_outage(operation, provider_index, matches!(failure, Failure::Unreachable(_)));
        }
        self.check_epoch_after_failure(operation, provider_index, &failure);
        if matches!(operation.request.target, Target::Once(_)) {
            return Err(OperationError::Attempt(provider, Box::new(failure)));
        }
        // Each candidate is tried once without a pause, unless one reports overload or a later epoch.
        let candidate_count = operation.list_candidates().len();
        let age = if operation.receipts.is_empty() { self.now - operation.started_at } else { Duration::ZERO };
        let (retries, bucket) = (&mut operation.retries, operation.request.bucket.id());
        let mut pause = match overload {
            Some(_) if is_paced => {
                retries.paced_count += 1;
                Some(add_jitter(BACKLOG_BACKOFF.get_delay(retries.paced_count - 1), &bucket))
            }
            Some(overload) => {
                // Of two overloaded primaries one is honest. Refusing all devices each second would take its capacity.
                let is_confirmed = retries.failures.is_another_overloaded(&provider);
                let min_pause = if is_confirmed { age.min(MAX_ATTEMPT_TIMEOUT) } else { Duration::ZERO };
                Some(Duration::from_millis(overload.retry_after_ms.into()).min(MAX_BACKOFF).max(min_pause))
            }
            None => (failure.suggests_migration() || retries.attempt_count as usize >= candidate_count)
                .then_some(Duration::ZERO),
        };
        if let Some(pause) = pause.as_mut().filter(|_| !is_paced) {
            *pause = get_backoff(retries.backoff_count, &bucket).max(*pause);
            retries.backoff_count += 1;
        }
        retries.retry_at = self.now + pause.unwrap_or_default();
        retries.failures.record_failure((provider, failure), candidate_count, self.now)
    }

    fn report_timeout(&self, operation: &PendingOperation) -> OperationError {
        let mut failures = operation.retries.failures.list_failures();
        for attempt in &operation.attempts {
            let provider = self.providers[attempt.provider_index].id;
            if operation.retries.failures.get_last_failure_time(&provider).is_none() {
                let reason = match attempt.phase {
                    Phase::Connecting => "the connection is not established",
                    Phase::Acknowledged => "it has only sent a receipt",
                    Phase::Sent | Phase::Subscribed => "it has not answered",
                };
                failures.0.push((provider, Failure::Unreachable(reason.to_owned())));
            }
        }
        OperationError::Timeout(failures)
    }
}
