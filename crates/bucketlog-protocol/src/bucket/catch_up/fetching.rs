//! Requests an attempt's ranges, and judges each source by its responses.

use bucketlog_proof::{HashedRange, ProviderId};

use super::Bucket;
use crate::api::{FetchRequest, FetchResponse};
use crate::context::Context;
use crate::fetch_window::{Fetch, MissingRange};
use crate::storage::Role;
use crate::timing::{BULK_FETCH_TIMEOUT_US, FETCH_INTERVAL_COUNT, FETCH_PENALTY_US, SYNC_WAIT_US};
use crate::{Output, Storage, StorageError};

/// The most ranges that a shard reads ahead, for all of its buckets.
const MAX_READ_AHEAD_COUNT: usize = 24;

impl Bucket {
    pub(super) fn fetch_entries(&mut self, context: &mut Context<impl Storage>) {
        let missing = self.get_missing_range();
        let Some(catch_up) = self.catch_up.as_mut().filter(|_| context.storage.has_free_space()) else { return };
        let storage = &context.storage;
        let has_capacity = match missing.is_long() {
            true => storage.has_copy_capacity() && !context.unsynced_copies.is_full(storage.get_durable_sequence()),
            false => storage.has_capacity(),
        };
        if !has_capacity {
            // A short copy for which no write waits is left to its next attempt.
            catch_up.resume_us =
                (missing.is_long() || catch_up.is_after_seal).then_some(context.now_us() + SYNC_WAIT_US);
            return;
        }
        catch_up.window.retain_sources(|peer| context.peers.get(peer).is_connected);
        let may_read_ahead = context.usage.read_ahead_count < MAX_READ_AHEAD_COUNT;
        while let Some(&Fetch { peer, request, .. }) =
            catch_up.window.start_fetch(missing, may_read_ahead, &context.peers, context.now_us())
        {
            let missing_bytes = missing.count_response_bytes();
            context.outputs.push(Output::Fetch { peer, request, missing_bytes });
            if request.first_sequence == missing.first_sequence {
                catch_up.extend_deadline(context);
            }
        }
    }

    fn get_missing_range(&self) -> MissingRange {
        let first_sequence = self.end.frontier.size();
        let target = self.phase.target().map_or(&self.checkpoint, |target| &target.checkpoint);
        MissingRange {
            bucket: self.id(),
            first_sequence,
            entry_count: target.size.saturating_sub(first_sequence),
            byte_count: target.byte_count.saturating_sub(self.end.byte_count),
        }
    }

    /// Keeps waiting for `peer`, unless it is silent or another source is likely to be much faster.
    pub(super) fn check_awaited_source(&mut self, context: &mut Context<impl Storage>, peer: ProviderId) {
        let is_awaited = self.has_waiting_work() || self.phase.round().is_some() || self.is_seal_known();
        let is_urgent = is_awaited && !self.get_missing_range().is_long();
        let Some(catch_up) = &mut self.catch_up else { return };
        let (window, now_us) = (&mut catch_up.window, context.now_us());
        let timeout_us = FETCH_INTERVAL_COUNT * context.get_retry_interval_us();
        let slow_timeout_us = if is_urgent { timeout_us } else { timeout_us.max(BULK_FETCH_TIMEOUT_US) };
        if window.is_source_silent(&context.peers, timeout_us, now_us) {
            window.remove_source(&peer, &mut context.outputs);
        } else if window.is_source_slow(&context.peers, slow_timeout_us, now_us) {
            window.bypass_source(&peer, &mut context.outputs);
        } else {
            return catch_up.extend_deadline(context);
        }
        context.peers.get_mut(peer).last_source_until_us = now_us + FETCH_PENALTY_US;
        catch_up.extend_deadline(context);
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        peer: &ProviderId,
        request: &FetchRequest,
        response: Option<Box<FetchResponse<HashedRange>>>,
    ) -> Result<(), StorageError> {
        let prompt_start_us = context.now_us().saturating_sub(context.get_retry_interval_us() / 2);
        let window = self.catch_up.as_mut().map(|catch_up| &mut catch_up.window);
        if let Some((mut fetch, window)) =
            window.and_then(|window| Some((window.finish_fetch(peer, request, prompt_start_us)?, window)))
        {
            fetch.response = response;
            window.record_response(&fetch);
            if fetch.count_entries() > 0 && request.first_sequence > self.end.frontier.size() {
                window.hold_fetch(fetch);
                return Ok(());
            }
            self.complete_fetch(context, fetch)?;
        } else if let Some(response) = response.filter(|_| self.info.role != Role::Retired) {
            self.apply_late_response(context, *response)?;
        }
        while let Some(fetch) =
            self.catch_up.as_mut().and_then(|catch_up| catch_up.window.take_held_fetch(self.end.frontier.size()))
        {
            self.complete_fetch(context, fetch)?;
        }
        Ok(())
    }

    /// Stores a response that is no longer awaited. If it extends the log, its replacement is cancelled.
    fn apply_late_response(
        &mut self,
        context: &mut Context<impl Storage>,
        response: FetchResponse<HashedRange>,
    ) -> Result<(), StorageError> {
        let previous_size = self.end.frontier.size();
        let result = self.apply_fetched(context, response);
        let copied = previous_size..self.end.frontier.size();
        if let Some(catch_up) = &mut self.catch_up {
            catch_up
                .window
                .cancel_fetches(|fetch| copied.contains(&fetch.request.first_sequence), &mut context.outputs);
        }
        context.discard_invalid(result)
    }

    /// Stores the result of `fetch`, and judges its source by it.
    fn complete_fetch(&mut self, context: &mut Context<impl Storage>, fetch: Fetch) -> Result<(), StorageError> {
        let before = (self.end.frontier.size(), self.checkpoint.round);
        let is_outdated = fetch.request.first_sequence < before.0;
        let result = fetch.response.map(|response| self.apply_fetched(context, *response));
        let is_valid = matches!(result, Some(Ok(())));
        context.discard_invalid(result.unwrap_or(Ok(())))?;
        let is_progress = (self.end.frontier.size(), self.checkpoint.round) != before;
        let Some(catch_up) = &mut self.catch_up else { return Ok(()) };
        // The log may now lack only the decided round.
        catch_up.request_us = (is_progress || catch_up.request_us.is_some()).then_some(context.now_us());
        if !is_valid || !(is_progress || is_outdated) {
            catch_up.window.remove_source(&fetch.peer, &mut context.outputs);
        }
        catch_up.extend_deadline(context);
        if is_valid {
            self.record_valid_response(context, fetch.peer);
        }
        Ok(())
    }
}
