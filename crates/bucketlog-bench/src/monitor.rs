//! Samples resources once a second during the load, prints progress, and enforces the disk limit.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::sleep_until;

use crate::load::generator::Generator;
use crate::progress::report_progress;
use crate::resources::{Sample, Sampler};

const INTERVAL_US: u64 = 1_000_000;

pub struct Monitor {
    pub sampler: Sampler,
    pub generator: Arc<Generator>,
    pub warm_up_us: u64,
    pub max_disk_bytes: u64,
}

pub struct Measurement {
    /// In order of time: at the start, each second, at the ends of the warm-up and of the arrivals, and at the end.
    pub samples: Vec<Sample>,
    pub is_disk_limit_reached: bool,
}

impl Monitor {
    /// Runs until `finished` completes.
    pub async fn collect_samples(mut self, mut finished: oneshot::Receiver<()>) -> Measurement {
        let recorder = self.generator.recorder.clone();
        let mut measurement = Measurement { samples: Vec::new(), is_disk_limit_reached: false };
        let mut previous_saved_count = 0;
        // The ledger's counters are known before the start even if it is down by then.
        self.sampler.take_sample(0).await;
        let mut due_us = 0;
        loop {
            let is_finished = tokio::select! {
                () = sleep_until((recorder.start + Duration::from_micros(due_us)).into()) => false,
                _ = &mut finished, if !measurement.samples.is_empty() => true,
            };
            let saved_count = recorder.counters.saved_count.load(Ordering::Relaxed);
            let sample = self.sampler.take_sample(recorder.get_elapsed_us()).await;
            if let Some(previous) = measurement.samples.last().filter(|_| !is_finished) {
                let elapsed_us = (sample.time_us - previous.time_us).max(1) as f64;
                report_progress!(
                    "{:9.3} s  {:7.0} saved/s  {:6} in flight  {} incomplete  cores: {:.1} nodes, {:.1} generator",
                    sample.time_us as f64 / 1e6,
                    (saved_count - previous_saved_count) as f64 * 1e6 / elapsed_us,
                    recorder.counters.in_flight_count.load(Ordering::Relaxed),
                    recorder.counters.incomplete_count.load(Ordering::Relaxed),
                    sample.get_server_cpu_us().saturating_sub(previous.get_server_cpu_us()) as f64 / elapsed_us,
                    sample.generator_cpu_us.saturating_sub(previous.generator_cpu_us) as f64 / elapsed_us,
                );
            }
            previous_saved_count = saved_count;
            measurement.samples.push(sample);
            if is_finished {
                return measurement;
            }
            if sample.disk_bytes >= self.max_disk_bytes && sample.time_us < self.generator.get_end_us() {
                report_progress!(
                    "ending the load early: the cluster occupies {} bytes (--max-disk)",
                    sample.disk_bytes
                );
                self.generator.stop_arrivals(sample.time_us);
                measurement.is_disk_limit_reached = true;
            }
            let due_times =
                [self.warm_up_us, self.generator.get_end_us(), (sample.time_us / INTERVAL_US + 1) * INTERVAL_US];
            due_us = due_times.into_iter().filter(|time_us| *time_us > sample.time_us).min().unwrap_or_default();
        }
    }
}

impl Measurement {
    /// Returns the first sample at or after `time_us`, or else the last.
    pub fn find_sample(&self, time_us: u64) -> &Sample {
        &self.samples[self.samples.partition_point(|sample| sample.time_us < time_us).min(self.samples.len() - 1)]
    }
}
