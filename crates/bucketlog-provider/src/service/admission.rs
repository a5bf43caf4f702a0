//! Shares the [`AdmissionController`] among the provider's threads, and gives it a clock.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_protocol::admission::{AdmissionController, Ticket, Work};
use bucketlog_rpc::{Histogram, Metrics, Source};
use parking_lot::Mutex;
use tokio::time::Instant;

const SAVE_LATENCY_BOUNDS_SECONDS: [f64; 13] =
    [0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0];

pub(crate) struct SharedController {
    controller: Mutex<AdmissionController<Source>>,
    clock_origin: Instant,
    save_latency: Histogram,
}

/// Counts one request as in progress until it is dropped.
pub(super) struct Slot {
    shared: Arc<SharedController>,
    ticket: Ticket<Source>,
    completion_us: Option<u64>,
}

impl SharedController {
    pub fn new(thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            controller: Mutex::new(AdmissionController::new(thread_count, 0)),
            clock_origin: Instant::now(),
            save_latency: Histogram::new(SAVE_LATENCY_BOUNDS_SECONDS),
        })
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        let help = "Time from the admission of an append until it is saved";
        metrics.add_histogram("save_latency_seconds", help, &self.save_latency);
        let help = "Recent duration of the workers' steps, up to 50 ms";
        metrics.add_gauge("step_microseconds", help, self.controller.lock().get_step_us());
    }

    pub fn record_step(&self, duration: Duration) {
        self.controller.lock().record_step(duration.as_micros() as u64);
    }

    pub(super) fn try_admit_device(&self, source: Source) -> Option<Duration> {
        let now_us = self.get_time_us(Instant::now());
        self.controller.lock().try_admit_device(source, now_us).map(Duration::from_micros)
    }

    pub(super) fn cancel_device(&self) {
        self.controller.lock().cancel_device();
    }

    pub(super) fn try_admit_read(&self, read: Work<Source>) -> bool {
        let now_us = self.get_time_us(Instant::now());
        self.controller.lock().try_admit_read(read, now_us)
    }

    pub(super) fn start_disk_read(self: &Arc<Self>, read: Work<Source>) -> Slot {
        let now_us = self.get_time_us(Instant::now());
        let ticket = self.controller.lock().start_work(read, now_us);
        Slot { shared: self.clone(), ticket, completion_us: None }
    }

    pub(super) fn check_upload(&self, source: Source, length: usize, now: Instant) -> bool {
        self.controller.lock().check_upload(source, length, self.get_time_us(now))
    }

    pub(super) fn try_admit_append(self: &Arc<Self>, append: Work<Source>, now: Instant) -> Option<Slot> {
        let ticket = self.controller.lock().try_admit_append(append, self.get_time_us(now))?;
        Some(Slot { shared: self.clone(), ticket, completion_us: None })
    }

    fn get_time_us(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.clock_origin).as_micros() as u64
    }
}

impl Slot {
    pub fn record_completion(mut self, now: Instant) {
        self.completion_us = Some(self.shared.get_time_us(now));
    }

    /// Like [`Self::record_completion`], for an append.
    pub fn record_save(self, now: Instant) {
        let latency_us = self.shared.get_time_us(now).saturating_sub(self.ticket.start_us);
        self.shared.save_latency.observe(latency_us as f64 / 1e6);
        self.record_completion(now);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.shared.controller.lock().finish_work(self.ticket, self.completion_us);
    }
}
