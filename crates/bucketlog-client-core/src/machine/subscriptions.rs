//! Subscriptions. One primary, the source, pushes entries as far as it has credit.
//!
//! A source that withholds entries looks like an idle bucket. So a fresh read at intervals, like any other operation
//! on the bucket, reveals entries that the source owes. It then has an ordinary timeout to deliver them.

use std::time::Duration;

use bucketlog_protocol::device::Request;

use super::operation::{Attempt, PendingOperation, Phase, Purpose, Retries, to_operation_id};
use super::{ClientCore, Completion};
use crate::health::Preference;
use crate::timing::{MIN_BYTES_PER_SECOND, TLS_RECORD_BYTES, get_transfer_time};
use crate::verify::report_malformed;
use crate::{
    Answer, Event, Failure, LogEntry, OperationError, OperationId, Output, Query, Target, Task, VerifiedHead,
    VerifiedTree,
};

/// The most [`Event::Entries`] that are in transit or not yet consumed. It bounds an unpolled subscription's memory.
const MAX_CREDIT: u16 = 4;

pub(super) struct Subscription {
    /// The running fresh read.
    pub check: Option<OperationId>,
    check_at: Duration,
    unconsumed_count: u16,
    /// The attempt that has delivered a response, if any.
    source_request_id: Option<u64>,
}

impl PendingOperation {
    pub fn get_subscription_credit(&self) -> u16 {
        self.subscription.as_ref().map_or(0, |subscription| MAX_CREDIT - subscription.unconsumed_count)
    }

    /// Returns true for a subscription that has had a source.
    pub fn has_subscribed(&self) -> bool {
        self.subscription.as_ref().is_some_and(|subscription| subscription.source_request_id.is_some())
    }

    /// Returns true if a subscription waits for a response, so that timeouts apply to it.
    pub fn needs_entries(&self) -> bool {
        self.get_subscription_credit() > 0 && self.attempts.iter().all(|attempt| attempt.phase != Phase::Subscribed)
    }
}

impl ClientCore {
    /// Reports that the application has consumed one [`Event::Entries`] of subscription `id`.
    pub fn release_entries(&mut self, id: OperationId, now: crate::Now) {
        self.set_time(now);
        self.update_operation(id, |core, operation| {
            if !operation.needs_entries() {
                operation.progress_at = core.now;
            }
            let subscription = operation.subscription.as_mut()?;
            subscription.unconsumed_count = subscription.unconsumed_count.checked_sub(1)?;
            operation.attempts.iter().for_each(|attempt| core.send_credit(attempt));
            None
        });
    }

    /// Makes a subscription whose connection is lost wait for a random time, unless another primary is connected.
    pub(super) fn delay_resubscription(&mut self, operation: &mut PendingOperation, lost_index: usize) {
        let is_connected = |index: &usize| *index != lost_index && self.providers[*index].is_connected();
        if !operation.list_candidates().iter().any(is_connected) {
            let [low, high, ..] = (self.generate_nonce)().0;
            let retry_at = self.now
                + self.config.max_resubscribe_delay * (u32::from(u16::from_le_bytes([low, high])) + 1) / (1 << 16);
            (operation.retries.retry_at, operation.progress_at) = (retry_at, retry_at);
            self.delayed_subscriptions.insert(operation.id);
        }
    }

    /// Ends the wait of the subscriptions that the new connection to `provider_index` can serve.
    pub(super) fn resume_subscriptions(&mut self, provider_index: usize) {
        self.delayed_subscriptions.retain(|id| {
            let Some(operation) = self.operations.get_mut(id) else { return false };
            let is_waiting = self.now < operation.retries.retry_at;
            if is_waiting && operation.list_candidates().contains(&provider_index) {
                (operation.retries, operation.progress_at) = (Retries::default(), self.now);
                operation.request.bucket.lock().home_index = Some(provider_index);
                self.woken_operations.insert(*id);
                return false;
            }
            is_waiting
        });
    }

    /// Makes each push that has begun to arrive from `provider_index` count as a download, which has a timeout of its own.
    pub(super) fn wake_receiving_subscriptions(&mut self, provider_index: usize) {
        let Some(connection) = &self.providers[provider_index].connection else { return };
        let is_idle_subscription = |id: &OperationId| {
            self.operations
                .get(id)
                .is_some_and(|operation| operation.attempts.iter().any(|attempt| attempt.phase == Phase::Subscribed))
        };
        self.woken_operations
            .extend(connection.list_downloading_ids().map(to_operation_id).filter(is_idle_subscription));
    }

    fn is_receiving(&self, attempt: &Attempt) -> bool {
        self.get_connection(attempt.provider_index).list_downloading_ids().any(|id| id == attempt.request_id)
    }

    /// Starts a check if one is due, and a timeout if the source owes entries. Returns the time of the next check.
    pub(super) fn advance_subscription(&mut self, operation: &mut PendingOperation) -> Duration {
        let next_check_at = self.now + self.config.subscription_check_interval;
        if operation.subscription.is_none() {
            let mut bucket = operation.request.bucket.lock();
            bucket.subscriptions.push(operation.id);
            let check_at = *bucket.source_check_at.get_or_insert(next_check_at);
            let subscription = Subscription { check: None, check_at, unconsumed_count: 0, source_request_id: None };
            operation.subscription = Some(Box::new(subscription));
        }
        let source = operation.attempts.first().filter(|attempt| attempt.phase == Phase::Subscribed);
        let source = source.map(|attempt| self.providers[attempt.provider_index].id);
        let is_receiving = source.is_some() && self.is_receiving(&operation.attempts[0]);
        if source.is_some() && operation.get_subscription_credit() > 0 && (is_receiving || is_behind(operation)) {
            (operation.progress_at, operation.retries.attempt_count) = (self.now, 1);
            self.start_wait(operation, 0, false);
            if is_receiving {
                operation.attempts[0].timeout += get_transfer_time(TLS_RECORD_BYTES, MIN_BYTES_PER_SECOND);
            }
        }
        let is_disconnected = operation.attempts.iter().all(|attempt| attempt.phase == Phase::Connecting);
        let target = match (operation.request.target, source) {
            (Target::Primaries | Target::StartingAt(_), Some(source)) => Target::StartingAt(source),
            (target, _) => target,
        };
        let subscription = operation.subscription.as_mut().expect("the subscription was created above");
        if self.now < subscription.check_at {
            return subscription.check_at;
        }
        if subscription.source_request_id.is_none() {
            // The check stays due until there is a source.
            return next_check_at;
        }
        (subscription.check_at, operation.request.bucket.lock().source_check_at) = (next_check_at, Some(next_check_at));
        if subscription.check.is_none() && !is_disconnected {
            let id = *subscription.check.insert(self.allocate_internal_id());
            let request = operation.derive_request(Task::FreshRead(Query::default()), target);
            self.insert_operation(id, request, Purpose::SourceCheck(operation.id));
        }
        next_check_at
    }

    /// Changes the source unless the fresh read succeeded and the source is still trusted.
    ///
    /// Without a quorum, the sources rotate at each check, so one honest primary suffices to get every entry.
    pub(super) fn finish_source_check(
        &mut self,
        operation: &mut PendingOperation,
        result: Result<Answer, OperationError>,
    ) -> Option<Completion> {
        operation.subscription.as_mut()?.check = None;
        if let Err(error @ OperationError::Fork(_)) = result {
            return Some(error.into());
        }
        let source = operation.attempts.first().filter(|attempt| attempt.phase == Phase::Subscribed)?;
        let get_preference = |index: usize| self.providers[index].health.get_preference(self.now);
        let has_better_source = get_preference(source.provider_index) == Preference::Avoided
            && operation.list_candidates().iter().any(|index| get_preference(*index) < Preference::Avoided);
        if result.is_ok() && !has_better_source {
            return None;
        }
        let failure = Failure::Unreachable("it did not answer a fresh read".to_owned());
        self.fail_attempt(operation, source.request_id, failure).err().map(Into::into)
    }

    /// Makes the next subscription start at another source, after `check` of one that has ended has failed.
    pub(super) fn replace_next_source(&self, check: &PendingOperation) {
        let (Target::StartingAt(source), candidates) = (check.request.target, check.list_candidates()) else { return };
        let position = candidates.iter().position(|index| self.providers[*index].id == source);
        check.request.bucket.lock().home_index = position.map(|position| candidates[(position + 1) % candidates.len()]);
    }

    /// Applies a verified response to attempt `attempt_index` of a subscription.
    pub(super) fn accept_push(
        &mut self,
        operation: &mut PendingOperation,
        attempt_index: usize,
        (head, entries): (VerifiedHead, Vec<LogEntry>),
        tree: VerifiedTree,
    ) -> Option<Completion> {
        let (request_id, now) = (operation.attempts[attempt_index].request_id, self.now);
        if operation.get_subscription_credit() == 0 {
            let failure = report_malformed("the subscription has no credit");
            return self.fail_attempt(operation, request_id, failure).err().map(Into::into);
        }
        let known = tree.to_known_checkpoint(head.checkpoint);
        let (result, update) = match &head.signed {
            Some(signed) => self.record_checkpoint(operation, signed, tree),
            None => (Ok(()), None),
        };
        if let Err(fork) = result {
            return Some(Completion { result: Err(fork.into()), update });
        }
        operation.attempts[attempt_index].known = vec![known];
        // A source that owes entries cannot satisfy its timeout with empty responses.
        let is_first = operation.subscription.as_mut()?.source_request_id.replace(request_id) != Some(request_id);
        if is_first || !entries.is_empty() {
            let attempt = &mut operation.attempts[attempt_index];
            if std::mem::replace(&mut attempt.phase, Phase::Subscribed) == Phase::Sent {
                self.edit_connection(attempt.provider_index).progress.record_response(&mut attempt.wait, now);
                self.record_success(operation, request_id);
                operation.retries = Retries::default();
            }
        }
        if entries.is_empty() {
            let bucket = &operation.request.bucket;
            self.outputs.extend(update.map(|update| Output::Checkpoint { bucket: bucket.clone(), update }));
            self.send_credit(&operation.attempts[operation.find_request(request_id)?]);
            return None;
        }
        let Task::Subscribe { next_sequence } = &mut operation.request.task else { return None };
        *next_sequence += entries.len() as u64;
        operation.subscription.as_mut()?.unconsumed_count += 1;
        self.push_event(operation.id, Event::Entries(entries), update);
        None
    }

    fn send_credit(&mut self, attempt: &Attempt) {
        let now = self.now;
        if attempt.phase != Phase::Connecting {
            self.edit_connection(attempt.provider_index).push_request(attempt.request_id, Request::Credit(1), now);
        }
    }
}

fn is_behind(operation: &PendingOperation) -> bool {
    operation.request.task.get_query().first_sequence < operation.request.bucket.get_checkpoint().size
}
