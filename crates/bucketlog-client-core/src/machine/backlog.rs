//! Recognizes an outage and the backlog that it leaves, for a client of many buckets. See `journal/outage-backlog.md`.

use super::ClientCore;
use super::operation::PendingOperation;
use super::throttle::{RECOVERY_DELAY, Throttle};
use crate::health::RequestClass;
use crate::{OperationId, Target};

/// An outage throttles only a client with operations in this many buckets. Those of a device must instead wait in their
/// connection, where a slow link's progress postpones their timeouts.
const MIN_OUTAGE_BUCKET_COUNT: usize = 32;

impl ClientCore {
    /// Throttles a provider that was unreachable or not ready for `operation`, if no candidate answers anything.
    ///
    /// The whole backlog would otherwise be sent each second to providers that are starting, and be saved in random order.
    /// A refusal may concern one bucket only, so it merely prolongs an outage in which the provider was unreachable.
    pub(super) fn detect_outage(&mut self, operation: &PendingOperation, provider_index: usize, is_unreachable: bool) {
        let (candidates, now) = (operation.list_candidates(), self.now);
        let throttle = self.view_throttle(operation, provider_index);
        let is_outage = operation.retries.attempt_count as usize >= candidates.len()
            && !candidates.iter().any(|index| self.has_recent_answer(operation, *index))
            && (throttle.is_starting(now) || (is_unreachable && self.has_many_active_buckets()));
        if is_outage && let Some(throttle) = self.get_throttle(operation, provider_index) {
            throttle.record_outage(is_unreachable, now);
        }
    }

    /// Returns true if `operation` is new, and tries a connected provider although it has refused the older ones in an outage.
    ///
    /// Those may all belong to buckets without a quorum, and would then never let an answer end the outage.
    pub(super) fn is_exempt_from_outage(&self, operation: &PendingOperation, provider_index: usize) -> bool {
        self.view_throttle(operation, provider_index).is_in_outage(self.now)
            && self.providers[provider_index].is_connected()
            && !operation.retries.is_throttled
            && (operation.retries.attempt_count as usize) < operation.list_candidates().len()
    }

    /// Returns true if an outage keeps `operation` from trying any of its candidates.
    pub(super) fn is_waiting_for_outage(&self, operation: &PendingOperation) -> bool {
        let is_in_outage = |index: &usize| self.view_throttle(operation, *index).is_in_outage(self.now);
        operation.retries.is_throttled && operation.list_candidates().iter().all(is_in_outage)
    }

    /// Returns true if operations wait for the throttle of any of the candidates.
    pub(super) fn has_backlog(&self, operation: &PendingOperation) -> bool {
        operation.list_candidates().iter().any(|index| self.view_throttle(operation, *index).has_waiting_operations())
    }

    /// Starts [`super::operation::Retries::backlog_attempt_count`] once a candidate with a backlog answers.
    pub(super) fn detect_backlog(&self, operation: &mut PendingOperation) {
        let is_draining = |index: &usize| {
            self.view_throttle(operation, *index).has_waiting_operations() && self.has_recent_answer(operation, *index)
        };
        if operation.list_candidates().iter().any(is_draining) {
            operation.retries.backlog_attempt_count.get_or_insert(0);
        }
    }

    /// Updates the leader order of an append in a backlog. Returns the leader if the next attempt is a retry.
    ///
    /// Retries that take turns among the primaries would mostly be forwarded, and bypass the leader's admission.
    pub(super) fn select_backlog_leader(&mut self, operation: &mut PendingOperation) -> Option<usize> {
        let is_routable = operation.is_new_to_backlog()
            && operation.get_class() == RequestClass::Append
            && matches!(operation.request.target, Target::Primaries)
            && operation.attempts.is_empty();
        if !is_routable {
            return None;
        }
        let (current, previous) = (self.rank_candidates(&operation.request).ok()?, operation.candidates.as_mut()?);
        if current.epoch == previous.epoch {
            *previous = current;
        }
        let candidates = operation.list_candidates().iter().copied();
        let leader = candidates.min_by_key(|index| self.providers[*index].health.get_preference(self.now));
        leader.filter(|index| operation.retries.attempt_count > 0 && self.providers[*index].is_connected())
    }

    fn view_throttle(&self, operation: &PendingOperation, provider_index: usize) -> &Throttle {
        &self.providers[provider_index].throttles[operation.get_class() as usize]
    }

    fn has_recent_answer(&self, operation: &PendingOperation, provider_index: usize) -> bool {
        let health = &self.providers[provider_index].health;
        health.has_answered_since(operation.get_class(), self.now.saturating_sub(RECOVERY_DELAY))
    }

    fn has_many_active_buckets(&self) -> bool {
        let find_key = |min_key: u64| Some(self.bucket_operations.range((min_key, OperationId(0))..).next()?.0);
        let mut keys = std::iter::successors(find_key(0), |key| find_key(key.checked_add(1)?));
        keys.nth(MIN_OUTAGE_BUCKET_COUNT - 1).is_some()
    }
}
