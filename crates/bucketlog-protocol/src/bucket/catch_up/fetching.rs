//! Tells an attempt which range the log lacks, and stores its responses.

use bucketlog_proof::{HashedRange, ProviderId};

use super::Bucket;
use crate::api::{FetchRequest, FetchResponse, MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use crate::catch_up::{FetchCompletion, FetchResult};
use crate::context::Context;
use crate::fetch_window::{Fetch, MissingRange};
use crate::storage::Role;
use crate::{Storage, StorageError};

/// The most ranges that a shard reads ahead, for all of its buckets.
const MAX_READ_AHEAD_COUNT: usize = 24;

impl Bucket {
    pub(super) fn fetch_entries(&mut self, context: &mut Context<impl Storage>) {
        let missing = self.get_missing_range();
        let (entry_count, blob_bytes) =
            (missing.entry_count.min(MAX_RANGE_ENTRIES), missing.byte_count.min(MAX_RANGE_BYTES as u64));
        let has_room =
            self.has_room_for_copy(context, entry_count, blob_bytes) || self.may_probe_range(context, entry_count);
        let Some(catch_up) = self.catch_up.as_mut().filter(|_| has_room) else { return };
        let storage = &context.storage;
        let has_capacity = match (storage.has_free_space(), missing.is_long()) {
            (true, true) => storage.has_copy_capacity(),
            (true, false) => storage.has_capacity(),
            (false, _) => storage.has_deletion_reserve(),
        } && !(missing.is_long() && context.unsynced_copies.is_full(storage.get_durable_sequence()));
        if !has_capacity {
            return catch_up.pause_fetches(missing, context.now_us());
        }
        let (may_read_ahead, time) = (context.usage.read_ahead_count < MAX_READ_AHEAD_COUNT, context.get_retry_time());
        catch_up.start_fetches(missing, may_read_ahead, &context.peers, time, &mut context.outputs);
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

    /// Returns false if an overdue attempt awaits no source.
    pub(super) fn check_awaited_source(&mut self, context: &mut Context<impl Storage>) -> bool {
        let is_awaited = self.has_waiting_work() || self.phase.round().is_some() || self.is_seal_known();
        let is_urgent = is_awaited && !self.get_missing_range().is_long();
        let time = context.get_retry_time();
        let Some(catch_up) = &mut self.catch_up else { return false };
        catch_up.check_awaited_source(is_urgent, &mut context.peers, time, &mut context.outputs)
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        peer: &ProviderId,
        request: &FetchRequest,
        response: Option<Box<FetchResponse<HashedRange>>>,
    ) -> Result<(), StorageError> {
        let (log_size, time) = (self.end.frontier.size(), context.get_retry_time());
        let completion = match &mut self.catch_up {
            Some(catch_up) => catch_up.receive_response(peer, request, response, log_size, time),
            None => FetchCompletion::Late(response),
        };
        match completion {
            FetchCompletion::Ready(fetch) => self.complete_fetch(context, fetch)?,
            FetchCompletion::Held => return Ok(()),
            FetchCompletion::Late(Some(response)) if self.info.role != Role::Retired => {
                self.apply_late_response(context, *response)?
            }
            FetchCompletion::Late(_) => {}
        }
        while let Some(fetch) =
            self.catch_up.as_mut().and_then(|catch_up| catch_up.take_held_fetch(self.end.frontier.size()))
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
            catch_up.record_late_range(copied, &mut context.outputs);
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
        let (is_copying, primaries, time) = (self.is_copying(), self.get_source().primaries, context.get_retry_time());
        let Some(catch_up) = &mut self.catch_up else { return Ok(()) };
        catch_up.record_result(
            &fetch.peer,
            FetchResult { is_valid, is_progress, is_outdated },
            time,
            &mut context.outputs,
        );
        if !is_valid {
            return Ok(());
        }
        let (log_size, target) = (self.end.frontier.size(), self.phase.target());
        if is_copying && target.is_none() && catch_up.record_reached_source(fetch.peer, &primaries, &context.peers) {
            self.end_catch_up(context);
            self.finish_copy(context);
        } else if catch_up.advance_previous_target(fetch.peer, &primaries, &context.peers, log_size, target, time)
            && is_copying
        {
            self.send_ready(context);
        }
        Ok(())
    }
}
