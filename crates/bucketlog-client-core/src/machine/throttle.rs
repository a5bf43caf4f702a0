//! Limits the attempts in flight at a provider that has reported overload, or is part of an outage.
//!
//! Backoff alone repeats every waiting operation once a second, so a large backlog would keep a provider busy refusing
//! it. The excess waits here instead, oldest first. See `journal/overload.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use super::ClientCore;
use super::operation::PendingOperation;
use crate::timing::MAX_BACKOFF;
use crate::{OperationId, Target, Task};

/// A device with a few operations is never throttled.
const MIN_LIMIT: usize = 4;
/// More attempts than a device has in flight.
const MIN_PACED_COUNT: usize = 16;
/// The limit grows by one for this many answers, so about one attempt in this many is refused under lasting overload.
const ANSWERS_PER_INCREASE: usize = 16;
/// At a primary other than its preferred one, an operation counts as this much newer, because it would be forwarded.
const ALTERNATIVE_PENALTY: Duration = Duration::from_secs(2);
/// After this long without a refusal, the limit grows with each answer, doubles at this interval, and ends once
/// nothing waits.
pub(super) const RECOVERY_DELAY: Duration = Duration::from_secs(2);
/// During an outage, a provider gets [`MIN_LIMIT`] attempts at this interval.
const OUTAGE_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// For this long after a provider was unreachable, its refusals count as an outage, unless it has answered anything.
const MAX_STARTUP_TIME: Duration = Duration::from_secs(10);

/// The attempts of one [`crate::health::RequestClass`] at one provider.
#[derive(Default)]
pub(super) struct Throttle {
    attempt_count: usize,
    limit: Option<Limit>,
    /// When the provider was last unreachable in an outage. An answer clears it.
    unreachable_at: Option<Duration>,
    /// By start time, plus any [`ALTERNATIVE_PENALTY`]. An operation may since have ended or gone to another provider.
    waiting: BTreeSet<(Duration, OperationId)>,
}

struct Limit {
    /// The most attempts, multiplied by [`ANSWERS_PER_INCREASE`].
    scaled_count: usize,
    refused_at: Duration,
    /// The time of the latest refusal or doubling.
    changed_at: Duration,
    /// Set if the latest refusal was an outage. The limit then admits nothing before this time, and grows with each answer.
    probe_at: Option<Duration>,
}

impl Throttle {
    fn has_capacity(&self, now: Duration) -> bool {
        self.limit.as_ref().is_none_or(|limit| {
            self.attempt_count < limit.scaled_count / ANSWERS_PER_INCREASE && limit.probe_at <= Some(now)
        })
    }

    pub fn has_waiting_operations(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_in_outage(&self, now: Duration) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.probe_at.is_some() && now < limit.refused_at + RECOVERY_DELAY)
    }

    /// The attempts that are left are those that the provider has accepted or has yet to refuse.
    pub fn record_refusal(&mut self, now: Duration) {
        let scaled_count = self.attempt_count.max(MIN_LIMIT) * ANSWERS_PER_INCREASE;
        self.limit = Some(Limit { scaled_count, refused_at: now, changed_at: now, probe_at: None });
    }

    pub fn is_starting(&self, now: Duration) -> bool {
        self.unreachable_at.is_some_and(|time| now < time + MAX_STARTUP_TIME)
    }

    pub fn record_outage(&mut self, is_unreachable: bool, now: Duration) {
        self.unreachable_at = self.unreachable_at.max(is_unreachable.then_some(now));
        let (scaled_count, probe_at) = (MIN_LIMIT * ANSWERS_PER_INCREASE, Some(now + OUTAGE_PROBE_INTERVAL));
        self.limit = Some(Limit { scaled_count, refused_at: now, changed_at: now, probe_at });
    }

    /// Returns true if the client has so many operations that this throttle, and not their pauses, limits its attempts.
    pub fn is_pacing(&self) -> bool {
        !self.waiting.is_empty() || self.attempt_count >= MIN_PACED_COUNT
    }

    pub fn record_answer(&mut self, now: Duration) {
        self.unreachable_at = None;
        let Some(limit) = &mut self.limit else { return };
        let is_recovering = limit.probe_at.is_some() || now >= limit.refused_at + RECOVERY_DELAY;
        limit.scaled_count += if is_recovering { ANSWERS_PER_INCREASE } else { 1 };
        self.relax_limit(now);
    }

    /// This needs no answer, since attempts that are lost or wait for a quorum can hold every slot.
    fn relax_limit(&mut self, now: Duration) {
        self.limit.take_if(|limit| now >= limit.refused_at + RECOVERY_DELAY && self.waiting.is_empty());
        if let Some(limit) = self.limit.as_mut().filter(|limit| now >= limit.changed_at + RECOVERY_DELAY) {
            (limit.scaled_count, limit.changed_at) = (2 * limit.scaled_count.min(usize::MAX / 4), now);
        }
    }
}

impl ClientCore {
    /// Returns `None` for a subscription, which stays in flight, and for an operation that has only one attempt.
    pub(super) fn get_throttle(
        &mut self,
        operation: &PendingOperation,
        provider_index: usize,
    ) -> Option<&mut Throttle> {
        let request = &operation.request;
        let is_exempt = matches!(request.task, Task::Subscribe { .. }) || matches!(request.target, Target::Once(_));
        (!is_exempt).then(|| &mut self.providers[provider_index].throttles[operation.get_class() as usize])
    }

    /// Counts the next attempt of `operation` and returns its provider's index, or else makes the operation wait.
    ///
    /// A provider may only pretend to be busy, so an operation waits for one provider alone for at most [`MAX_BACKOFF`].
    pub(super) fn reserve_attempt(&mut self, operation: &mut PendingOperation) -> Option<usize> {
        self.detect_backlog(operation);
        let leader = self.select_backlog_leader(operation);
        let (mut preferred, now) = (leader.unwrap_or_else(|| self.select_provider(operation)), self.now);
        preferred = self.find_shared_connection(operation, preferred).unwrap_or(preferred);
        if self.get_connect_time(operation, preferred) > now {
            preferred = self.find_next_connect_time(operation).map_or(preferred, |(_, index)| index);
        }
        let may_change =
            self.now >= operation.get_ready_time() + MAX_BACKOFF && self.find_predecessor_provider(operation).is_none();
        let is_alternative = |index: &usize| may_change && operation.find_attempt(*index).is_none();
        for index in [preferred].into_iter().chain(operation.list_candidates().iter().copied().filter(is_alternative)) {
            if index != preferred && self.get_connect_time(operation, index) > now {
                continue;
            }
            let is_exempt = self.is_exempt_from_outage(operation, index);
            let Some(throttle) = self.get_throttle(operation, index) else { return Some(index) };
            throttle.relax_limit(now);
            let penalty = if index == preferred { Duration::ZERO } else { ALTERNATIVE_PENALTY };
            let key = (operation.started_at + penalty, operation.id);
            if is_exempt || (throttle.has_capacity(now) && throttle.waiting.first().is_none_or(|first| *first >= key)) {
                throttle.attempt_count += 1;
                return Some(index);
            }
            throttle.waiting.insert(key);
            self.released_throttles.insert((index, operation.get_class() as usize));
        }
        operation.retries.throttled_index = Some(preferred);
        None
    }

    pub(super) fn release_attempt(&mut self, operation: &PendingOperation, provider_index: usize) {
        let Some(throttle) = self.get_throttle(operation, provider_index) else { return };
        throttle.attempt_count -= 1;
        if !throttle.waiting.is_empty() {
            self.released_throttles.insert((provider_index, operation.get_class() as usize));
        }
    }

    pub(super) fn resume_throttled_operations(&mut self) {
        while let Some((provider_index, class_index)) = self.released_throttles.pop_first() {
            while let throttle = &mut self.providers[provider_index].throttles[class_index]
                && throttle.has_capacity(self.now)
                && let Some((_, id)) = throttle.waiting.pop_first()
            {
                self.update_operation(id, |_, _| None);
            }
        }
    }
}
