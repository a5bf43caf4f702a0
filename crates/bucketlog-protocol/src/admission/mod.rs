//! Decides which of its clients' work a provider takes on. `journal/admission-controller.md` has the measurements.
//!
//! Work is shed where that costs least. As the workers' steps grow longer, the controller first refuses devices that it
//! has refused before, then all new devices, and then reads beyond their share. It refuses the appends of connected clients
//! only once those take half a second. It never sees the messages of peers.
//!
//! A step takes all input that has arrived during the previous one, so its duration is the delay that a lack of CPU time
//! adds to each hop. Unlike the latency of saves, it does not depend on distance, the ledger or a failed peer.

mod rate_gate;
mod refused_sources;
#[cfg(test)]
mod tests;
mod work_limit;

use std::hash::Hash;

use foldhash::HashMap;

use self::rate_gate::RateGate;
use self::refused_sources::RefusedSources;
use self::work_limit::WorkLimit;

/// A device that was refused before is refused again while steps take longer. The backlog of a peak so gets only the
/// capacity that other devices leave, and does not lengthen their writes.
const MAX_RETRY_STEP_US: u64 = 10_000;
/// All new devices are refused while steps take longer. An append then takes about 200 ms.
const MAX_DEVICE_STEP_US: u64 = 25_000;
/// Reads are limited to their share while steps take longer.
const MAX_READ_STEP_US: u64 = 30_000;
/// A longer step counts as this long, so that one pause of the process restricts nothing.
const MAX_STEP_SAMPLE_US: u64 = 50_000;
/// While at most this many appends are pending, long steps delay too little to restrict anything.
const MAX_UNQUEUED_COUNT: usize = 32;
/// A refused append also restricts reads for this long, and new devices if its stream was light.
const REFUSAL_MEMORY_US: u64 = 500_000;
/// The devices that a provider accepts each second in any case.
const MIN_DEVICE_RATE: f64 = 10.0;
/// The most for each thread. Their handshakes take about 30% of it, so rounds continue when all devices reconnect at once.
const MAX_DEVICE_RATE: f64 = 1500.0;
/// A handshake waits for that rate for at most this long, which is well below a device's timeout.
const MAX_HANDSHAKE_WAIT_US: u64 = 2_000_000;
/// The share of reads is this many for each saved append, and at least `MIN_READ_RATE` each second.
const READS_PER_APPEND: f64 = 0.3;
const MIN_READ_RATE: f64 = 200.0;
const UNLIMITED_RATE: f64 = 1e9;
/// Beyond that share, each source gets this many reads in each interval, so a busy one cannot take all of it.
const EXEMPT_READ_COUNT: u32 = 4;
const EXEMPTION_INTERVAL_US: u64 = 250_000;
/// A stream with fewer pending appends than this is light, as that of a device is.
const LIGHT_STREAM_APPEND_COUNT: usize = 16;
/// Longer blobs have a limit of their own, so uploads and small writes each keep a share.
const MAX_SMALL_BLOB_BYTES: usize = 128 << 10;
/// Such a blob counts as one append for each this many bytes.
const UPLOAD_UNIT_BYTES: usize = 32 << 10;

/// The kinds of work that have separate limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WorkClass {
    Append,
    Upload,
    SmallDiskRead,
    BulkDiskRead,
}

/// One request, as far as its admission depends on it. `S` identifies the party that shares of a limit apply to.
#[derive(Clone, Copy, Debug)]
pub struct Work<S> {
    source: S,
    class: WorkClass,
    weight: usize,
    is_light: bool,
    has_receipt: bool,
}

impl<S> Work<S> {
    /// Describes an append on a stream that has `stream_append_count` others pending.
    pub fn from_append(source: S, blob_length: usize, stream_append_count: usize) -> Self {
        let (class, weight) = match blob_length > MAX_SMALL_BLOB_BYTES {
            true => (WorkClass::Upload, blob_length / UPLOAD_UNIT_BYTES),
            false => (WorkClass::Append, 1),
        };
        Self { source, class, weight, is_light: stream_append_count < LIGHT_STREAM_APPEND_COUNT, has_receipt: false }
    }

    /// Marks an append whose device connected because of an overdue receipt. A light one has a further margin.
    pub fn with_receipt(self, has_receipt: bool) -> Self {
        Self { has_receipt, ..self }
    }

    /// Describes a read that may have to wait for a read thread.
    pub fn from_read(source: S, is_bulk: bool) -> Self {
        let class = if is_bulk { WorkClass::BulkDiskRead } else { WorkClass::SmallDiskRead };
        Self { source, class, weight: 1, is_light: false, has_receipt: false }
    }
}

/// Work in progress. It must be passed to [`AdmissionController::finish_work`] exactly once.
#[derive(Clone, Copy, Debug)]
pub struct Ticket<S> {
    work: Work<S>,
    generation: u64,
    pub start_us: u64,
}

/// The times of its calls may be slightly out of order.
pub struct AdmissionController<S> {
    /// By [`WorkClass`].
    limits: [WorkLimit<S>; 4],
    /// A moving average.
    step_us: u64,
    /// The ends of the restrictions by refused appends: of any stream, and of a light one.
    restriction_ends_us: [u64; 2],
    device_gate: RateGate,
    max_device_rate: f64,
    /// The devices of `refused_sources` must pass it before `device_gate`.
    retry_gate: RateGate,
    refused_sources: RefusedSources<S>,
    read_gate: RateGate,
    /// The reads of each source beyond the gate, in the interval with the given index.
    exempt_reads: (u64, HashMap<S, u32>),
}

impl<S: Copy + Eq + Hash> AdmissionController<S> {
    pub fn new(thread_count: usize, now_us: u64) -> Self {
        Self {
            limits: [true, true, false, false].map(|is_replicated| WorkLimit::new(is_replicated, now_us)),
            step_us: 0,
            restriction_ends_us: [0; 2],
            device_gate: RateGate::default(),
            max_device_rate: MAX_DEVICE_RATE * thread_count as f64,
            retry_gate: RateGate::default(),
            refused_sources: RefusedSources::default(),
            read_gate: RateGate::default(),
            exempt_reads: Default::default(),
        }
    }

    /// Records a step of any worker. `duration_us` includes its waits for a CPU, but not those for input or a sync.
    pub fn record_step(&mut self, duration_us: u64) {
        self.step_us = (3 * self.step_us + duration_us.min(MAX_STEP_SAMPLE_US)) / 4;
    }

    pub fn get_step_us(&self) -> u64 {
        self.step_us
    }

    /// Returns how long the handshake of a new device must wait, or `None` if the device is refused.
    ///
    /// A device with an overdue receipt is admitted without this call, because it brings work that was already promised.
    pub fn try_admit_device(&mut self, source: S, now_us: u64) -> Option<u64> {
        let is_retry = self.refused_sources.contains_source(&source, now_us);
        if is_retry {
            let is_closed = self.is_saturated_by_devices(MAX_RETRY_STEP_US, now_us);
            self.retry_gate.try_admit(is_closed, MIN_DEVICE_RATE..UNLIMITED_RATE, 0, now_us)?;
        }
        let (is_closed, rates) =
            (self.is_saturated_by_devices(MAX_DEVICE_STEP_US, now_us), MIN_DEVICE_RATE..self.max_device_rate);
        let wait_us = self.device_gate.try_admit(is_closed, rates, MAX_HANDSHAKE_WAIT_US, now_us);
        match (wait_us, is_retry) {
            (Some(_), true) => self.refused_sources.remove_source(&source),
            (None, false) => self.refused_sources.insert_source(source),
            _ => {}
        }
        wait_us
    }

    /// Reverses [`Self::try_admit_device`] for a device that has left before its handshake.
    pub fn cancel_device(&mut self) {
        self.device_gate.return_token();
    }

    /// Returns false if `read` is refused. It needs a [`Ticket`] only while it waits for the disk.
    pub fn try_admit_read(&mut self, read: Work<S>, now_us: u64) -> bool {
        if !self.limits[read.class as usize].check_capacity(&read, now_us) {
            return false;
        }
        let is_closed = now_us < self.restriction_ends_us[0] || self.is_saturated(MAX_READ_STEP_US, now_us);
        let min_rate =
            MIN_READ_RATE.max(READS_PER_APPEND * self.limits[WorkClass::Append as usize].get_completion_rate());
        let is_admitted = self.read_gate.try_admit(is_closed, min_rate..UNLIMITED_RATE, 0, now_us).is_some();
        if self.exempt_reads.0 < now_us / EXEMPTION_INTERVAL_US {
            self.exempt_reads = (now_us / EXEMPTION_INTERVAL_US, HashMap::default());
        }
        is_admitted || {
            let count = self.exempt_reads.1.entry(read.source).or_default();
            *count = count.saturating_add(1);
            *count <= EXEMPT_READ_COUNT
        }
    }

    /// Returns false if an append of `length` bytes should be refused before it is received. It leaves a light stream's
    /// margin unused, so that an accepted upload is rarely refused at its end.
    pub fn check_upload(&mut self, source: S, length: usize, now_us: u64) -> bool {
        let work = Work::from_append(source, length, LIGHT_STREAM_APPEND_COUNT);
        work.class == WorkClass::Append || self.limits[work.class as usize].check_capacity(&work, now_us)
    }

    pub fn try_admit_append(&mut self, append: Work<S>, now_us: u64) -> Option<Ticket<S>> {
        if self.limits[append.class as usize].check_capacity(&append, now_us) {
            return Some(self.start_work(append, now_us));
        }
        if append.class == WorkClass::Append {
            self.restriction_ends_us[..=usize::from(append.is_light)].fill(now_us + REFUSAL_MEMORY_US);
        }
        None
    }

    /// Counts `work` whatever the limit.
    pub fn start_work(&mut self, work: Work<S>, now_us: u64) -> Ticket<S> {
        Ticket { work, generation: self.limits[work.class as usize].add_work(&work), start_us: now_us }
    }

    /// `completion_us` is `None` if the work was refused or cancelled.
    pub fn finish_work(&mut self, ticket: Ticket<S>, completion_us: Option<u64>) {
        let latency_us = completion_us.map(|now_us| now_us.saturating_sub(ticket.start_us));
        self.limits[ticket.work.class as usize].remove_work(&ticket, latency_us);
    }

    /// A bulk writer keeps the steps long by itself, and must not keep devices out.
    fn is_saturated_by_devices(&mut self, max_step_us: u64, now_us: u64) -> bool {
        now_us < self.restriction_ends_us[1]
            || (self.is_saturated(max_step_us, now_us) && self.limits[WorkClass::Append as usize].is_mostly_light())
    }

    fn is_saturated(&mut self, max_step_us: u64, now_us: u64) -> bool {
        self.step_us > max_step_us && self.limits[WorkClass::Append as usize].count_pending(now_us) > MAX_UNQUEUED_COUNT
    }
}
