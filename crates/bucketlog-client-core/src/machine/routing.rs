//! Selects the provider of an attempt.
//!
//! A device stays with the primary that it is connected to, which forwards its appends. A client of many buckets is
//! connected to every leader anyway, and uses it.

use bucketlog_protocol::device::MAX_WHOLE_MESSAGE_BYTES;
use bucketlog_protocol::leader::rank_primaries;

use super::ClientCore;
use super::operation::{Candidates, PendingOperation, Phase};
use crate::health::{Preference, RequestClass};
use crate::timing::MAX_ATTEMPT_TIMEOUT;
use crate::{Operation, OperationError, Target, Task};

/// With this many requests pending at a primary that is not the leader, forwarding costs more than a handshake.
const MIN_DIRECT_REQUEST_COUNT: usize = 32;

impl ClientCore {
    /// Returns the providers that may serve `request` in its bucket's latest known epoch.
    pub(super) fn rank_candidates(&mut self, request: &Operation) -> Result<Candidates, OperationError> {
        let record = request.bucket.get_record();
        let (providers, count) = match request.target {
            Target::Pinned(provider) if !record.primaries.0.contains(&provider) => {
                return Err(OperationError::NotPrimary { provider, epoch: record.epoch });
            }
            Target::Pinned(provider) | Target::Once(provider) => ([provider; 3], 1),
            Target::Primaries | Target::StartingAt(_) => {
                (rank_primaries(&self.genesis.window, &record.bucket, &record.primaries, self.unix_ms), 3)
            }
        };
        Ok(Candidates { epoch: record.epoch, indexes: providers.map(|id| self.get_provider_index(id)), count })
    }

    /// Returns the index of the provider for the next attempt of `operation`.
    pub(super) fn select_provider(&mut self, operation: &PendingOperation) -> usize {
        let candidates = operation.list_candidates().iter().copied();
        match operation.request.target {
            Target::Primaries if operation.retries.attempt_count == 0 => return self.select_first_provider(operation),
            Target::StartingAt(id) if operation.retries.attempt_count == 0 => {
                let first = candidates.clone().find(|index| self.providers[*index].id == id);
                let first =
                    first.filter(|index| self.providers[*index].health.get_preference(self.now) < Preference::Avoided);
                return first.unwrap_or_else(|| self.select_first_provider(operation));
            }
            _ => {}
        }
        // Prefers one that lacks the request, then one that was tried least recently. A request without progress for
        // `MAX_ATTEMPT_TIMEOUT` counts as lost, or a provider that keeps refusing would get every further attempt.
        let get_cost = |index: &usize| {
            let provider = &self.providers[*index];
            let attempt = operation.find_attempt(*index);
            let is_lost = attempt.is_some_and(|attempt| {
                matches!(attempt.phase, Phase::Sent | Phase::Acknowledged)
                    && self.now >= attempt.wait.progress_at + MAX_ATTEMPT_TIMEOUT
            });
            let sent_at = attempt.map(|attempt| attempt.wait.started_at);
            let failed_at = operation.retries.failures.get_last_failure_time(&provider.id);
            let (pending_since, tried_at) = (sent_at.filter(|_| !is_lost), failed_at.max(sent_at));
            (pending_since, tried_at, provider.health.get_preference(self.now), !provider.is_connected())
        };
        candidates.min_by_key(get_cost).expect("an operation has a candidate")
    }

    /// Returns the provider that the first attempt of an append must use, because only one connection keeps an order.
    pub(super) fn find_predecessor_provider(&self, operation: &PendingOperation) -> Option<usize> {
        let predecessor = self.find_predecessor(operation).filter(|_| operation.retries.attempt_count == 0)?;
        let index = predecessor.attempts.last().map(|attempt| attempt.provider_index);
        index.or(predecessor.retries.throttled_index).filter(|index| operation.list_candidates().contains(index))
    }

    /// Returns the pending append that `operation` must not overtake.
    pub(super) fn find_predecessor(&self, operation: &PendingOperation) -> Option<&PendingOperation> {
        let Task::Append { predecessor: Some(id), .. } = operation.request.task else { return None };
        self.operations.get(&id).map(Box::as_ref)
    }

    fn select_first_provider(&mut self, operation: &PendingOperation) -> usize {
        let (candidates, now) = (operation.list_candidates(), self.now);
        let get_preference = |index: usize| self.providers[index].health.get_preference(now);
        let leader = *candidates.iter().min_by_key(|index| get_preference(**index)).expect("there are 3 primaries");
        let is_usable = |index: &usize| {
            candidates.contains(index)
                && self.providers[*index].connection.is_some()
                && get_preference(*index) == get_preference(leader)
        };
        let mut bucket = operation.request.bucket.lock();
        let home = bucket.home_index.filter(is_usable).unwrap_or(leader);
        let is_append = operation.get_class() == RequestClass::Append;
        let is_leader_ready = self.providers[leader].is_connected() && bucket.download_index != Some(leader);
        let mut selected = if is_append && is_leader_ready { leader } else { home };
        bucket.home_index = Some(selected);
        if operation.is_download() {
            selected = bucket.download_index.filter(is_usable).unwrap_or(selected);
            bucket.download_index = Some(selected);
        }
        drop(bucket);
        let has_many_buckets = self.providers.len() > candidates.len();
        // A device's uploads share its link, so a second connection would only repeat TCP's slow start.
        let is_upload = matches!(&operation.request.task, Task::Append { entry, .. } if entry.entry.blob.len() > MAX_WHOLE_MESSAGE_BYTES);
        if is_upload && !has_many_buckets && !self.config.is_following_leader {
            let is_uploading =
                |index: &usize| is_usable(index) && self.get_connection(*index).progress.has_pending_upload();
            selected = [selected].into_iter().chain(candidates.iter().copied()).find(is_uploading).unwrap_or(selected);
        }
        selected = self.find_predecessor_provider(operation).unwrap_or(selected);

        let connection = self.providers[selected].connection.as_ref();
        let is_busy = connection.is_some_and(|connection| connection.request_ids.len() >= MIN_DIRECT_REQUEST_COUNT);
        let is_leader_needed = is_append && (self.config.is_following_leader || is_busy);
        if is_leader_needed && !self.providers[leader].refused_connections.is_recent(now) {
            self.open_connection(leader, false);
        }
        // A device that has moved to another primary has no use for the avoided one, so it does not reconnect to it.
        // The leader is avoided too after an outage of all three.
        for &index in candidates.iter().take_while(|index| **index != leader).chain([&leader]) {
            let provider = &self.providers[index];
            let is_avoided = provider.health.get_preference(now) == Preference::Avoided;
            if is_avoided && (is_leader_needed || has_many_buckets || provider.connection.is_some()) {
                self.probe_provider(index);
            }
        }
        selected
    }
}
