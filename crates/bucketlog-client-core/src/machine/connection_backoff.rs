//! Delays new connections to providers that have refused one because of overload.
//!
//! The delay applies to all operations together, so a waiting device costs its primaries one refusal every few seconds.

use std::time::Duration;

use super::ClientCore;
use super::operation::PendingOperation;
use crate::Target;
use crate::timing::add_jitter;

/// It is the default timeout of a read, so each operation has an attempt.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// The delay after each of the first refusals, and then after all further ones. It grows quickly, because ten refusals cost
/// a provider as much as a handshake.
const DELAYS: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(2), MAX_DELAY];
/// A provider's refusals are forgotten this long after its latest. Meanwhile the other two primaries have had their turns.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(30);
/// The longest delay after a provider's refusal, for an append with an overdue receipt.
const RECEIPT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The connections that one provider has recently refused.
#[derive(Clone, Copy, Default)]
pub(super) struct RefusedConnections {
    count: u32,
    refused_at: Duration,
}

impl RefusedConnections {
    pub fn record_refusal(&mut self, now: Duration) {
        *self = Self { count: self.count_recent(now).saturating_add(1), refused_at: now };
    }

    /// Returns true if no connection should be opened that only improves on another one.
    pub fn is_recent(&self, now: Duration) -> bool {
        self.count > 0 && now < self.refused_at + MAX_DELAY
    }

    fn count_recent(&self, now: Duration) -> u32 {
        if now < self.refused_at + REFUSAL_LIFETIME { self.count } else { 0 }
    }
}

impl ClientCore {
    /// Returns the earliest time at which `operation` may use a candidate at which it has no attempt, if it has one.
    pub(super) fn find_next_connect_time(&self, operation: &PendingOperation) -> Option<(Duration, usize)> {
        let unused = operation.list_candidates().iter().filter(|index| operation.find_attempt(**index).is_none());
        unused.map(|index| (self.get_connect_time(operation, *index), *index)).min_by_key(|(time, _)| *time)
    }

    /// Returns a candidate whose connection `operation` uses instead of a new one to `preferred_index`, after refusals.
    ///
    /// Each waiting operation would otherwise connect to its own next primary when the delay ends.
    pub(super) fn find_shared_connection(&self, operation: &PendingOperation, preferred_index: usize) -> Option<usize> {
        let mut candidates = operation.list_candidates().iter().copied();
        let has_refused = |index: usize| self.providers[index].refused_connections.count_recent(self.now) > 0;
        if self.providers[preferred_index].connection.is_some() || !candidates.clone().any(has_refused) {
            return None;
        }
        candidates.find(|index| {
            let provider = &self.providers[*index];
            let failed_at = operation.retries.failures.get_last_failure_time(&provider.id);
            operation.find_attempt(*index).is_none()
                && provider.connection.as_ref().is_some_and(|connection| failed_at < Some(connection.started_at))
        })
    }

    /// Returns the earliest time at which `operation` may use the provider.
    ///
    /// One primary may only pretend to be overloaded, so its refusals delay no connection to another.
    pub(super) fn get_connect_time(&self, operation: &PendingOperation, provider_index: usize) -> Duration {
        let provider = &self.providers[provider_index];
        if provider.connection.is_some() || matches!(operation.request.target, Target::Once(_)) {
            return Duration::ZERO;
        }
        let refusals = operation.list_candidates().iter().map(|index| &self.providers[*index].refused_connections);
        let refusals = refusals.filter(|refusals| refusals.count_recent(self.now) > 0);
        if refusals.clone().count() < 2 && provider.refused_connections.count_recent(self.now) == 0 {
            return Duration::ZERO;
        }
        let latest_at = refusals.clone().map(|refusals| refusals.refused_at).max().unwrap_or_default();
        let count = refusals.map(|refusals| refusals.count).fold(0, u32::saturating_add);
        let time =
            latest_at + add_jitter(DELAYS[(count as usize).min(DELAYS.len()) - 1], &operation.request.bucket.id());
        // An honest primary admits the holder of an overdue receipt, whatever its load.
        let receipt_retry_at = provider.refused_connections.refused_at + RECEIPT_RETRY_DELAY;
        operation.receipt_overdue_at.map_or(time, |overdue_at| time.min(overdue_at.max(receipt_retry_at)))
    }
}
