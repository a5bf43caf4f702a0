//! Samples of CPU time, memory, disk use and the ledger's counters.

use std::collections::HashMap;
use std::time::Duration;

use bucketlog::cluster::{Cluster, Role};
use bucketlog_client::Client;
use procfs::process::Process;

use crate::faults::disk::get_allocated_bytes;

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// Counters are cumulative. Those of nodes are 0 for a network that this process did not start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub time_us: u64,
    pub provider_cpu_us: u64,
    pub ledger_cpu_us: u64,
    pub generator_cpu_us: u64,
    pub provider_rss_bytes: u64,
    pub max_ledger_rss_bytes: u64,
    pub generator_rss_bytes: u64,
    pub disk_bytes: u64,
    pub ledger_history_bytes: u64,
    pub ledger_decision_count: u64,
}

impl Sample {
    pub fn get_server_cpu_us(&self) -> u64 {
        self.provider_cpu_us + self.ledger_cpu_us
    }
}

pub struct Sampler {
    cluster: Option<Cluster>,
    client: Client,
    /// The last CPU time of every process seen, so that the total includes those that have exited.
    cpu_times_us: HashMap<u32, (Role, u64)>,
    previous: Sample,
}

impl Sampler {
    pub fn new(cluster: Option<Cluster>, client: Client) -> Self {
        Self { cluster, client, cpu_times_us: HashMap::new(), previous: Sample::default() }
    }

    pub async fn take_sample(&mut self, time_us: u64) -> Sample {
        let mut sample = Sample { time_us, provider_rss_bytes: 0, max_ledger_rss_bytes: 0, ..self.previous };
        tokio::task::block_in_place(|| self.read_processes(&mut sample));
        // While the ledger is unreachable, or a lagging node answers, the previous counters stand.
        if let Ok(status) = self.client.ledger().with_timeout(STATUS_TIMEOUT).get_status().await {
            sample.ledger_history_bytes = status.history_bytes.max(sample.ledger_history_bytes);
            sample.ledger_decision_count = status.decision_count.max(sample.ledger_decision_count);
        }
        self.previous = sample;
        sample
    }

    fn read_processes(&mut self, sample: &mut Sample) {
        (sample.generator_cpu_us, sample.generator_rss_bytes) = read_usage(std::process::id()).unwrap_or_default();
        let Some(cluster) = &self.cluster else { return };
        for node in cluster.nodes() {
            let Ok(Some(pid)) = cluster.get_pid(&node.name) else { continue };
            let Some((cpu_us, rss_bytes)) = read_usage(pid) else { continue };
            self.cpu_times_us.insert(pid, (node.role, cpu_us));
            match node.role {
                Role::Provider => sample.provider_rss_bytes += rss_bytes,
                Role::Ledger => sample.max_ledger_rss_bytes = rss_bytes.max(sample.max_ledger_rss_bytes),
            }
        }
        let sum_cpu_us =
            |expected| self.cpu_times_us.values().filter(|(role, _)| *role == expected).map(|(_, cpu_us)| cpu_us).sum();
        (sample.provider_cpu_us, sample.ledger_cpu_us) = (sum_cpu_us(Role::Provider), sum_cpu_us(Role::Ledger));
        sample.disk_bytes = get_allocated_bytes(cluster.directory());
    }
}

/// Returns the user and system CPU time of all threads in microseconds, and the resident bytes.
fn read_usage(pid: u32) -> Option<(u64, u64)> {
    let stat = Process::new(pid as i32).and_then(|process| process.stat()).ok()?;
    Some(((stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second(), stat.rss * procfs::page_size()))
}
