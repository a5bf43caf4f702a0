//! The state of one attempt to catch up: its timers, its sources and the answers that it has collected.
//!
//! It neither reads nor writes the log. The bucket verifies and stores each response, and reports the result.

mod fetching;
mod progress;

use bucketlog_proof::ProviderId;

pub(crate) use self::fetching::{FetchCompletion, FetchResult};
use self::progress::CopyProgress;
use crate::Output;
use crate::attempts::{AttemptClass, AttemptCounts};
use crate::fetch_window::FetchWindow;
use crate::message::Report;
use crate::timing::{FETCH_INTERVAL_COUNT, SIZE_PROOF_INTERVAL_US};

/// One attempt to catch up and, if necessary, to recover or to confirm custody.
pub(crate) struct CatchUp {
    class: AttemptClass,
    /// The attempt ends at this time unless it makes progress.
    deadline_us: u64,
    /// The end of a pause for the disk.
    resume_us: Option<u64>,
    next_size_proof_us: u64,
    /// When to ask both peers for the decided proposal, if that has not been done.
    request_us: Option<u64>,
    /// True once they have been asked for the checkpoint of a full disk.
    has_requested_checkpoint: bool,
    /// True if the attempt began after the seal was known.
    is_after_seal: bool,
    /// The peers' answers to `Recover`.
    reports: [Option<Report>; 3],
    /// True once the attempt has sent its claim to the ledger.
    has_sent_claim: bool,
    /// A source that fails or brings nothing new is removed for the rest of the attempt.
    window: FetchWindow,
    progress: CopyProgress,
}

/// The current time, and the interval in which an attempt counts its timeouts.
#[derive(Clone, Copy)]
pub(crate) struct RetryTime {
    pub now_us: u64,
    pub interval_us: u64,
}

pub(crate) struct CatchUpOptions {
    pub class: AttemptClass,
    /// In the order of preference.
    pub sources: Vec<ProviderId>,
    /// True if the attempt must last until the peers can answer `Recover`.
    pub are_reports_due: bool,
    /// True if many buckets of the shard are catching up.
    pub is_bulk: bool,
    pub is_after_seal: bool,
}

impl CatchUp {
    pub fn new(options: CatchUpOptions, RetryTime { now_us, interval_us }: RetryTime) -> Box<Self> {
        let interval_count = if options.are_reports_due { FETCH_INTERVAL_COUNT } else { 1 };
        Box::new(Self {
            class: options.class,
            deadline_us: now_us + interval_count * interval_us,
            reports: Default::default(),
            has_sent_claim: false,
            has_requested_checkpoint: false,
            resume_us: None,
            request_us: Some(now_us + if options.is_bulk { interval_us } else { 0 }),
            is_after_seal: options.is_after_seal,
            next_size_proof_us: now_us + SIZE_PROOF_INTERVAL_US / 2,
            window: FetchWindow::new(options.sources),
            progress: CopyProgress::default(),
        })
    }

    pub fn cancel_fetches(&mut self, outputs: &mut Vec<Output>) {
        self.window.cancel_fetches(|_| true, outputs);
    }

    pub fn to_counts(&self) -> AttemptCounts {
        AttemptCounts::from_attempt(self.class, self.window.get_awaited_source().is_some())
    }

    pub fn count_read_ahead(&self) -> usize {
        self.window.count_read_ahead()
    }

    pub fn get_deadline_us(&self) -> u64 {
        [self.resume_us, self.request_us].into_iter().flatten().fold(self.deadline_us, u64::min)
    }

    pub fn is_overdue(&self, now_us: u64) -> bool {
        self.deadline_us <= now_us
    }

    pub fn is_after_seal(&self) -> bool {
        self.is_after_seal
    }

    /// Returns true if the peers must be asked for the decided proposal now. `is_awaited` skips the delay.
    pub fn take_proposal_request(&mut self, is_awaited: bool, now_us: u64) -> bool {
        self.request_us.take_if(|time_us| is_awaited || *time_us <= now_us).is_some()
    }

    /// Returns true if the peers may be asked for a checkpoint, which an attempt does once.
    pub fn take_checkpoint_request(&mut self) -> bool {
        !std::mem::replace(&mut self.has_requested_checkpoint, true)
    }

    /// Returns true if a copy must prove its size to the ledger now, and then schedules the next proof.
    pub fn take_size_proof(&mut self, now_us: u64) -> bool {
        let is_due = self.next_size_proof_us <= now_us;
        if is_due {
            self.next_size_proof_us = now_us + SIZE_PROOF_INTERVAL_US;
        }
        is_due
    }

    /// Returns true if the attempt may send a claim to the ledger, which it does once.
    pub fn take_claim(&mut self) -> bool {
        !std::mem::replace(&mut self.has_sent_claim, true)
    }

    pub fn record_report(&mut self, sender_index: usize, report: Report) {
        self.reports[sender_index] = Some(report);
    }

    pub fn get_reports(&self) -> &[Option<Report>; 3] {
        &self.reports
    }

    fn extend_deadline(&mut self, time: RetryTime) {
        let interval_count = if self.window.get_awaited_source().is_some() { FETCH_INTERVAL_COUNT } else { 1 };
        self.deadline_us = time.now_us + interval_count * time.interval_us;
    }
}
