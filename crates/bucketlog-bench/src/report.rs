//! The figures of a run, computed from its history and resource samples.

use std::fmt;

use serde::Serialize;

use crate::history::{Operation, OperationKind};
use crate::resources::Sample;
use crate::verification::CheckSummary;

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub latencies: Latencies,
    /// The operations on buckets of which a primary had been the target of a fault, or that had a migration.
    pub affected: Latencies,
    /// The other operations.
    pub unaffected: Latencies,
    #[serde(flatten)]
    pub rates: Rates,
    pub violation_count: u64,
    #[serde(flatten)]
    pub evidence: crate::evidence::EvidenceReport,
    #[serde(flatten)]
    pub checks: CheckSummary,
    #[serde(flatten)]
    pub details: RunDetails,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub devices: Option<crate::devices::report::DeviceReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interference: Option<crate::raw::interference::InterferenceReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handoff: Option<crate::scenario::HandoffReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub migration: Option<crate::migration::MigrationReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detection: Option<crate::faults::detection::DetectionReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repair: Option<crate::migration::RepairReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub manager: Option<crate::migration::manager::ManagerReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub audits: Option<crate::audits::AuditReport>,
    pub timeline: Vec<TimelineEntry>,
}

#[derive(Debug, Default, Serialize)]
pub struct RunDetails {
    pub bucket_count: usize,
    pub bucket_creation_seconds: f64,
    /// Time 0 of the load.
    pub start_unix_ms: u64,
    pub retry_count: u64,
    pub invalid_reply_count: u64,
    /// Operations that were verified without the signature cache that the simulated clients share.
    pub uncached_verification_count: u64,
    /// Unsynced bytes that power losses discarded.
    pub discarded_bytes: u64,
    /// The longest time from a provider's `start` until it was ready, or 0.
    pub max_restart_ms: u64,
    pub is_disk_limit_reached: bool,
}

/// Counts and exact percentiles. A percentile of no operations is 0.
#[derive(Debug, Default, Serialize)]
pub struct Latencies {
    pub saved_count: usize,
    pub unsaved_count: usize,
    pub saved_p50_ms: f64,
    pub saved_p99_ms: f64,
    pub saved_p999_ms: f64,
    pub saved_max_ms: f64,
    /// The part of a write's latency that passed in the generator, which is high if the generator is the bottleneck.
    pub submit_p99_ms: f64,
    pub receipt_count: usize,
    pub receipt_p99_ms: f64,
    /// The most writes that had a receipt and no result at the same time.
    pub max_unbacked_receipt_count: usize,
    pub read_count: usize,
    pub failed_read_count: usize,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
}

/// Rates over the writes that were saved between two samples. Figures of nodes are `None` for `--network`.
#[derive(Debug, Serialize)]
pub struct Rates {
    pub measured_seconds: f64,
    pub saved_per_second: f64,
    pub payload_bytes_per_second: f64,
    pub server_cpu_us_per_write: Option<f64>,
    pub ledger_cpu_us_per_write: Option<f64>,
    pub generator_cpu_us_per_write: f64,
    pub provider_rss_bytes: Option<u64>,
    pub max_ledger_rss_bytes: Option<u64>,
    pub generator_rss_bytes: u64,
    pub disk_bytes: Option<u64>,
    pub ledger_bytes_per_second: f64,
    pub ledger_decided_fraction: f64,
}

/// The writes that ended between the previous entry and `time_s`, and the resources used meanwhile.
#[derive(Debug, Serialize)]
pub struct TimelineEntry {
    pub time_s: f64,
    pub saved_count: usize,
    pub unsaved_count: usize,
    pub saved_p50_ms: f64,
    pub saved_p99_ms: f64,
    pub saved_max_ms: f64,
    pub server_cpu_cores: f64,
    pub generator_cpu_cores: f64,
    pub provider_rss_bytes: u64,
    pub disk_bytes: u64,
    pub ledger_decision_count: u64,
}

impl Latencies {
    pub fn from_operations<'a>(operations: impl Iterator<Item = &'a Operation>) -> Self {
        let [mut saved, mut submits, mut receipts, mut reads] = [const { Vec::new() }; 4];
        let (mut unsaved_count, mut failed_read_count, mut unbacked_periods) = (0, 0, Vec::new());
        for operation in operations.filter(|operation| {
            !matches!(operation.kind, OperationKind::Migrate | OperationKind::Audit | OperationKind::Receive)
        }) {
            submits.extend(operation.is_append().then_some(u64::from(operation.submit_latency_us)));
            receipts.extend(operation.receipt_latency_us.map(u64::from));
            let receipt_us = operation.receipt_latency_us.map(|latency_us| operation.start_us + u64::from(latency_us));
            unbacked_periods.extend(receipt_us.map(|receipt_us| (receipt_us, operation.end_us)));
            match (operation.is_append(), operation.has_checkpoint()) {
                (true, true) => saved.push(operation.get_latency_us()),
                (true, false) => unsaved_count += 1,
                (false, true) => reads.push(operation.get_latency_us()),
                (false, false) => failed_read_count += 1,
            }
        }
        Self {
            saved_count: saved.len(),
            unsaved_count,
            saved_p50_ms: get_percentile_ms(&mut saved, 500),
            saved_p99_ms: get_percentile_ms(&mut saved, 990),
            saved_p999_ms: get_percentile_ms(&mut saved, 999),
            saved_max_ms: get_percentile_ms(&mut saved, 1000),
            submit_p99_ms: get_percentile_ms(&mut submits, 990),
            receipt_count: receipts.len(),
            receipt_p99_ms: get_percentile_ms(&mut receipts, 990),
            max_unbacked_receipt_count: count_max_overlap(unbacked_periods),
            read_count: reads.len(),
            failed_read_count,
            read_p50_ms: get_percentile_ms(&mut reads, 500),
            read_p99_ms: get_percentile_ms(&mut reads, 990),
        }
    }
}

/// Returns the most `periods`, each a start and an exclusive end, that contain one instant.
fn count_max_overlap(periods: Vec<(u64, u64)>) -> usize {
    let (mut starts, mut ends): (Vec<_>, Vec<_>) = periods.into_iter().unzip();
    starts.sort_unstable();
    ends.sort_unstable();
    let count_open =
        |(index, start): (usize, &u64)| (index + 1).saturating_sub(ends.partition_point(|end| end <= start));
    starts.iter().enumerate().map(count_open).max().unwrap_or(0)
}

/// Returns the nearest-rank percentile `per_mille` / 10.
pub fn get_percentile_ms(latencies_us: &mut [u64], per_mille: usize) -> f64 {
    let index = (latencies_us.len() * per_mille).div_ceil(1000).checked_sub(1);
    index.map_or(0.0, |index| *latencies_us.select_nth_unstable(index).1 as f64 / 1e3)
}

impl Rates {
    /// The operations of one bucket are adjacent in `operations`.
    pub fn from_samples(operations: &[Operation], first: &Sample, last: &Sample, has_nodes: bool) -> Self {
        let is_counted =
            |operation: &&Operation| operation.is_saved() && (first.time_us..=last.time_us).contains(&operation.end_us);
        let (mut write_count, mut payload_bytes, mut round_count) = (0, 0, 0);
        let mut sizes = Vec::new();
        for group in operations.chunk_by(Operation::has_same_bucket) {
            for operation in group.iter().filter(is_counted) {
                payload_bytes += u64::from(operation.blob_length);
                sizes.push(operation.size);
            }
            write_count += sizes.len() as u64;
            sizes.sort_unstable();
            sizes.dedup();
            round_count += sizes.drain(..).count() as u64;
        }
        let seconds = (last.time_us - first.time_us).max(1) as f64 / 1e6;
        let get_increase =
            |get_counter: fn(&Sample) -> u64| get_counter(last).saturating_sub(get_counter(first)) as f64;
        let get_per_write =
            |get_counter| if write_count == 0 { 0.0 } else { get_increase(get_counter) / write_count as f64 };
        Self {
            measured_seconds: seconds,
            saved_per_second: write_count as f64 / seconds,
            payload_bytes_per_second: payload_bytes as f64 / seconds,
            server_cpu_us_per_write: has_nodes.then(|| get_per_write(Sample::get_server_cpu_us)),
            ledger_cpu_us_per_write: has_nodes.then(|| get_per_write(|sample| sample.ledger_cpu_us)),
            generator_cpu_us_per_write: get_per_write(|sample| sample.generator_cpu_us),
            provider_rss_bytes: has_nodes.then_some(last.provider_rss_bytes),
            max_ledger_rss_bytes: has_nodes.then_some(last.max_ledger_rss_bytes),
            generator_rss_bytes: last.generator_rss_bytes,
            disk_bytes: has_nodes.then_some(last.disk_bytes),
            ledger_bytes_per_second: get_increase(|sample| sample.ledger_history_bytes) / seconds,
            ledger_decided_fraction: (get_increase(|sample| sample.ledger_decision_count) / round_count.max(1) as f64)
                .min(1.0),
        }
    }
}

pub fn build_timeline(operations: &[Operation], samples: &[Sample]) -> Vec<TimelineEntry> {
    let mut groups = vec![Vec::new(); samples.len()];
    for operation in operations.iter().filter(|operation| operation.end_us > 0) {
        let index = samples.partition_point(|sample| sample.time_us < operation.end_us);
        groups[index.max(1).min(samples.len() - 1)].push(operation);
    }
    let build_entry = |([first, last], group): (&[Sample; 2], &Vec<&Operation>)| {
        let latencies = Latencies::from_operations(group.iter().copied());
        let elapsed_us = (last.time_us - first.time_us).max(1) as f64;
        TimelineEntry {
            time_s: last.time_us as f64 / 1e6,
            saved_count: latencies.saved_count,
            unsaved_count: latencies.unsaved_count,
            saved_p50_ms: latencies.saved_p50_ms,
            saved_p99_ms: latencies.saved_p99_ms,
            saved_max_ms: latencies.saved_max_ms,
            server_cpu_cores: last.get_server_cpu_us().saturating_sub(first.get_server_cpu_us()) as f64 / elapsed_us,
            generator_cpu_cores: last.generator_cpu_us.saturating_sub(first.generator_cpu_us) as f64 / elapsed_us,
            provider_rss_bytes: last.provider_rss_bytes,
            disk_bytes: last.disk_bytes,
            ledger_decision_count: last.ledger_decision_count - first.ledger_decision_count,
        }
    };
    samples.array_windows().zip(&groups[1..]).map(build_entry).collect()
}

/// Lists the keys of the JSON form, without the timeline.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut value = serde_json::to_value(self).map_err(|_| fmt::Error)?;
        value["timeline"].take();
        if self.affected.saved_count + self.affected.unsaved_count == 0 {
            value["affected"].take();
            value["unaffected"].take();
        }
        write_value(formatter, "", &value)
    }
}

fn write_value(formatter: &mut fmt::Formatter<'_>, key: &str, value: &serde_json::Value) -> fmt::Result {
    use serde_json::Value;
    match value {
        Value::Null => Ok(()),
        Value::Object(fields) => fields.iter().try_for_each(|(name, field)| {
            write_value(formatter, format!("{key}.{name}").trim_start_matches('.'), field)
        }),
        Value::Array(items) => items.iter().try_for_each(|item| write_value(formatter, key, item)),
        Value::Number(number) if number.is_f64() => {
            writeln!(formatter, "{key:36} {:.3}", number.as_f64().unwrap_or_default())
        }
        _ => writeln!(formatter, "{key:36} {value}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Outcome;

    #[test]
    fn figures_count_only_saved_writes_in_the_interval() {
        // Write `index` takes `index` ms, and two consecutive writes share a checkpoint.
        let build_write = |index: u64| Operation {
            outcome: if index <= 200 { Outcome::Ok } else { Outcome::Unavailable },
            end_us: 1000 * index,
            blob_length: 10,
            size: index.next_multiple_of(2),
            ..Operation::new(OperationKind::Append, 0, 0, 0)
        };
        let operations: Vec<Operation> = (1..=203).map(build_write).collect();
        let latencies = Latencies::from_operations(operations.iter());
        assert_eq!((latencies.saved_count, latencies.unsaved_count), (200, 3));
        assert_eq!([latencies.saved_p50_ms, latencies.saved_p99_ms, latencies.saved_max_ms], [100.0, 198.0, 200.0]);

        let first = Sample::default();
        let last =
            Sample { time_us: 100_000, provider_cpu_us: 900, ledger_cpu_us: 100, ledger_decision_count: 5, ..first };
        let rates = Rates::from_samples(&operations, &first, &last, true);
        assert_eq!([rates.saved_per_second, rates.payload_bytes_per_second], [1000.0, 10_000.0]);
        assert_eq!((rates.server_cpu_us_per_write, rates.ledger_decided_fraction), (Some(10.0), 0.1));

        let timeline = build_timeline(&operations, &[first, last, Sample { time_us: 300_000, ..last }]);
        let counts: Vec<_> = timeline.iter().map(|entry| (entry.saved_count, entry.unsaved_count)).collect();
        assert_eq!(counts, [(100, 0), (100, 3)]);
    }

    #[test]
    fn overlap_counts_only_periods_that_share_an_instant() {
        assert_eq!(
            [vec![], vec![(0, 5), (5, 9)], vec![(0, 9), (1, 3), (2, 4), (3, 3)]].map(count_max_overlap),
            [0, 1, 3]
        );
    }
}
