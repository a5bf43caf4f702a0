//! The figures that only a run with real devices has.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;

use serde::Serialize;

use super::Devices;
use crate::history::{DeviceStart, Operation, OperationKind};
use crate::report::get_percentile_ms;

#[derive(Debug, Serialize)]
pub struct DeviceReport {
    /// Starts of a client after the warm-up.
    pub session_count: usize,
    /// Devices, including subscribers, with an operation after the warm-up that did not complete.
    pub failed_device_count: usize,
    /// Includes the warm-up.
    pub connections_per_session: f64,
    /// Writes that were due when their client started.
    pub first_write: Percentiles,
    pub first_write_without_state: Percentiles,
    pub later_write: Percentiles,
    /// From the scheduled time of a write until a subscriber had verified it.
    pub delivery: Percentiles,
    /// Sent and received during the load. It needs `--link`.
    pub subscriber_bytes: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl FromIterator<u64> for Percentiles {
    fn from_iter<T: IntoIterator<Item = u64>>(latencies_us: T) -> Self {
        let mut latencies_us: Vec<u64> = latencies_us.into_iter().collect();
        let [p50_ms, p99_ms, max_ms] = [500, 990, 1000].map(|rank| get_percentile_ms(&mut latencies_us, rank));
        Self { count: latencies_us.len(), p50_ms, p99_ms, max_ms }
    }
}

impl DeviceReport {
    pub fn new(devices: &Devices, operations: &[Operation], warm_up_us: u64, subscriber_bytes: u64) -> Self {
        let measured = || operations.iter().filter(|operation| operation.is_measured(warm_up_us));
        let summarize_writes = |is_match: fn(Option<DeviceStart>) -> bool| {
            let writes = measured().filter(|write| write.is_saved() && is_match(write.device_start));
            writes.map(Operation::get_latency_us).collect()
        };
        let starts = operations.iter().filter(|operation| operation.device_start.is_some());
        let sessions: HashSet<_> = starts.map(|start| (start.start_us, start.bucket_index, start.device)).collect();
        let failures = measured().filter(|operation| !operation.has_checkpoint());
        let failed_devices: HashSet<_> = failures.map(|failure| (failure.bucket_index, failure.device)).collect();
        let connection_count = devices.traffic.connection_count.load(Ordering::Relaxed);
        let buckets = operations.chunk_by(Operation::has_same_bucket);
        Self {
            session_count: sessions.iter().filter(|(start_us, ..)| *start_us >= warm_up_us).count(),
            failed_device_count: failed_devices.len(),
            connections_per_session: connection_count as f64 / sessions.len().max(1) as f64,
            first_write: summarize_writes(|start| start.is_some()),
            first_write_without_state: summarize_writes(|start| start == Some(DeviceStart::NoState)),
            later_write: summarize_writes(|start| start.is_none()),
            delivery: buckets.flat_map(|operations| list_delivery_latencies_us(operations, warm_up_us)).collect(),
            subscriber_bytes: devices.link.map(|_| subscriber_bytes),
        }
    }
}

/// `operations` are those of one bucket.
fn list_delivery_latencies_us(operations: &[Operation], warm_up_us: u64) -> impl Iterator<Item = u64> {
    let writes = operations.iter().filter(|write| write.is_saved() && write.is_measured(warm_up_us));
    let start_times: HashMap<u64, u64> = writes.map(|write| (write.sequence, write.start_us)).collect();
    let deliveries =
        operations.iter().filter(|operation| operation.kind == OperationKind::Receive && operation.has_entry());
    deliveries.filter_map(move |delivery| Some(delivery.end_us.saturating_sub(*start_times.get(&delivery.sequence)?)))
}
