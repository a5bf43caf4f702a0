//! Requests an attempt's ranges, and judges each source by its responses.

use std::ops::Range;

use bucketlog_proof::{HashedRange, ProviderId};

use super::{CatchUp, RetryTime};
use crate::Output;
use crate::api::{FetchRequest, FetchResponse};
use crate::fetch_window::{Fetch, MissingRange};
use crate::peers::PeerTable;
use crate::timing::{BULK_FETCH_TIMEOUT_US, FETCH_INTERVAL_COUNT, FETCH_PENALTY_US, SYNC_WAIT_US};

/// What the bucket must do with a response.
pub(crate) enum FetchCompletion {
    /// Store it, and report the [`FetchResult`].
    Ready(Fetch),
    /// Nothing yet, because it starts beyond the end of the log.
    Held,
    /// Store it, although the attempt no longer awaits it.
    Late(Option<Box<FetchResponse<HashedRange>>>),
}

/// The effect of storing a response.
pub(crate) struct FetchResult {
    pub is_valid: bool,
    /// True if the log or its checkpoint advanced.
    pub is_progress: bool,
    /// True if the log had already passed the start of the request.
    pub is_outdated: bool,
}

impl CatchUp {
    /// Schedules the end of a pause for the disk. A short copy for which no write waits is left to its next attempt.
    pub fn pause_fetches(&mut self, missing: MissingRange, now_us: u64) {
        self.resume_us = (missing.is_long() || self.is_after_seal).then_some(now_us + SYNC_WAIT_US);
    }

    pub fn end_pause(&mut self) {
        self.resume_us = None;
    }

    pub fn start_fetches(
        &mut self,
        missing: MissingRange,
        may_read_ahead: bool,
        peers: &PeerTable,
        time: RetryTime,
        outputs: &mut Vec<Output>,
    ) {
        self.window.retain_sources(|peer| peers.get(peer).is_connected);
        while let Some(&Fetch { peer, request, .. }) =
            self.window.start_fetch(missing, may_read_ahead, peers, time.now_us)
        {
            let missing_bytes = missing.count_response_bytes();
            outputs.push(Output::Fetch { peer, request, missing_bytes });
            if request.first_sequence == missing.first_sequence {
                self.extend_deadline(time);
            }
        }
    }

    /// Continues an overdue attempt. It keeps waiting for its source, unless that is silent or another is likely to be much
    /// faster. Returns false if it awaits none, and so must end.
    pub fn check_awaited_source(
        &mut self,
        is_urgent: bool,
        peers: &mut PeerTable,
        time: RetryTime,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let Some(peer) = self.window.get_awaited_source() else { return false };
        let timeout_us = FETCH_INTERVAL_COUNT * time.interval_us;
        let slow_timeout_us = if is_urgent { timeout_us } else { timeout_us.max(BULK_FETCH_TIMEOUT_US) };
        let is_silent = self.window.is_source_silent(peers, timeout_us, time.now_us);
        if is_silent || self.window.is_source_slow(peers, slow_timeout_us, time.now_us) {
            if is_silent {
                self.window.remove_source(&peer, outputs);
            } else {
                self.window.bypass_source(&peer, outputs);
            }
            peers.get_mut(peer).last_source_until_us = time.now_us + FETCH_PENALTY_US;
        }
        self.extend_deadline(time);
        true
    }

    /// Receives the `response` of `peer` to `request`, while the log has `log_size` entries.
    pub fn receive_response(
        &mut self,
        peer: &ProviderId,
        request: &FetchRequest,
        response: Option<Box<FetchResponse<HashedRange>>>,
        log_size: u64,
        time: RetryTime,
    ) -> FetchCompletion {
        let prompt_start_us = time.now_us.saturating_sub(time.interval_us / 2);
        let Some(mut fetch) = self.window.finish_fetch(peer, request, prompt_start_us) else {
            return FetchCompletion::Late(response);
        };
        fetch.response = response;
        self.window.record_response(&fetch);
        if fetch.count_entries() > 0 && request.first_sequence > log_size {
            self.window.hold_fetch(fetch);
            return FetchCompletion::Held;
        }
        FetchCompletion::Ready(fetch)
    }

    /// Returns a held response that a log of `log_size` entries has reached.
    pub fn take_held_fetch(&mut self, log_size: u64) -> Option<Fetch> {
        self.window.take_held_fetch(log_size)
    }

    /// Cancels the fetches that start within `copied`, which a late response has supplied.
    pub fn record_late_range(&mut self, copied: Range<u64>, outputs: &mut Vec<Output>) {
        self.window.cancel_fetches(|fetch| copied.contains(&fetch.request.first_sequence), outputs);
    }

    pub fn record_result(
        &mut self,
        source: &ProviderId,
        result: FetchResult,
        time: RetryTime,
        outputs: &mut Vec<Output>,
    ) {
        // The log may now lack only the decided round.
        self.request_us = (result.is_progress || self.request_us.is_some()).then_some(time.now_us);
        if !result.is_valid || !(result.is_progress || result.is_outdated) {
            self.window.remove_source(source, outputs);
        }
        self.extend_deadline(time);
    }
}
