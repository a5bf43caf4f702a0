//! Devices that only subscribe.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bucketlog_client::{Bucket, ErrorKind};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

use super::link::Traffic;
use super::{DeviceId, Devices, PREPARATION_CONCURRENCY};
use crate::history::{Operation, OperationKind, Outcome};
use crate::load::operations::describe_entry;
use crate::progress::{create_progress_bar, report_progress};

/// Subscribers are numbered from here, above the devices of any load.
const FIRST_DEVICE: u32 = 1 << 31;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Subscribers {
    subscribers: Vec<Arc<Subscriber>>,
    tasks: JoinSet<()>,
    traffic: Arc<Traffic>,
}

struct Subscriber {
    id: DeviceId,
    /// Each delivery or error, and its time.
    events: Mutex<Vec<(Instant, Operation)>>,
}

impl Subscribers {
    /// Connects `count` devices, each of which subscribes to one of the first `bucket_count` buckets from entry 0.
    pub async fn connect(devices: &Arc<Devices>, count: u32, bucket_count: u32, seed: u64) -> Result<Self> {
        let mut own = Self { subscribers: Vec::new(), tasks: JoinSet::new(), traffic: Arc::default() };
        let progress = create_progress_bar("connecting subscribers", count as usize);
        let (mut random, traffic) = (SmallRng::seed_from_u64(!seed), own.traffic.clone());
        let spawn_connection = |index| {
            let (devices, traffic, bucket_index) =
                (devices.clone(), traffic.clone(), random.random_range(0..bucket_count));
            tokio::spawn(async move {
                let (_, bucket) = devices.start_client(bucket_index, &Arc::default(), traffic).await?;
                bucket.head().await.map(|_| ((bucket_index, FIRST_DEVICE + index), bucket))
            })
        };
        let mut connections = stream::iter(0..count).map(spawn_connection).buffer_unordered(PREPARATION_CONCURRENCY);
        while let Some(result) = connections.next().await {
            let (id, bucket) = result?.context("cannot connect a subscriber")?;
            let subscriber = Arc::new(Subscriber { id, events: Mutex::default() });
            own.tasks.spawn(subscriber.clone().receive_entries(bucket));
            own.subscribers.push(subscriber);
            progress.inc(1);
        }
        Ok(own)
    }

    /// Returns the bytes that the subscribers have sent and received on shaped links.
    pub fn get_traffic_bytes(&self) -> u64 {
        self.traffic.sent_bytes.load(Ordering::Relaxed) + self.traffic.received_bytes.load(Ordering::Relaxed)
    }

    /// Waits up to `timeout` until each subscriber has every write in `operations`, and returns what they received.
    ///
    /// A subscriber that still lacks a write then gets an unavailable operation. `start` is time 0.
    pub async fn collect_deliveries(
        mut self,
        operations: &[Operation],
        start: Instant,
        timeout: Duration,
    ) -> Vec<Operation> {
        let mut sizes: HashMap<u32, u64> = self.subscribers.iter().map(|subscriber| (subscriber.id.0, 0)).collect();
        for write in operations.iter().filter(|operation| operation.is_saved()) {
            sizes.entry(write.bucket_index).and_modify(|size| *size = (write.sequence + 1).max(*size));
        }
        let deadline = Instant::now() + timeout;
        for subscriber in &self.subscribers {
            while subscriber.count_deliveries() < sizes[&subscriber.id.0] {
                if Instant::now() > deadline {
                    report_progress!("subscriber {:?} lacks a saved write after {timeout:?}", subscriber.id);
                    subscriber.record_event(|operation| operation.outcome = Outcome::Unavailable);
                    break;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        self.tasks.shutdown().await;
        let set_times = |(time, operation): (Instant, Operation)| {
            let time_us = time.saturating_duration_since(start).as_micros() as u64;
            Operation { start_us: time_us, end_us: time_us, ..operation }
        };
        self.subscribers
            .iter()
            .flat_map(|subscriber| std::mem::take(&mut *subscriber.events.lock()))
            .map(set_times)
            .collect()
    }
}

impl Subscriber {
    /// Subscribes again after each timeout, as an application would.
    async fn receive_entries(self: Arc<Self>, bucket: Bucket) {
        let mut entries = bucket.subscribe(0);
        while let Some(result) = entries.next().await {
            match result {
                Ok(entry) => self.record_event(|operation| {
                    describe_entry(operation, &entry);
                    operation.set_checkpoint(Outcome::Ok, &entry.checkpoint);
                }),
                Err(error) if error.kind() == ErrorKind::Unavailable => {
                    self.record_event(|operation| operation.outcome = Outcome::Unavailable);
                    entries = bucket.subscribe(self.count_deliveries());
                }
                Err(error) => {
                    report_progress!("subscriber {:?} failed: {error}", self.id);
                    break;
                }
            }
        }
        self.record_event(|operation| operation.outcome = Outcome::Failed);
    }

    fn count_deliveries(&self) -> u64 {
        self.events.lock().iter().filter(|(_, operation)| operation.has_entry()).count() as u64
    }

    fn record_event(&self, describe: impl FnOnce(&mut Operation)) {
        let mut operation = Operation::new(OperationKind::Receive, self.id.0, self.id.1, 0);
        describe(&mut operation);
        self.events.lock().push((Instant::now(), operation));
    }
}
