//! A node's settings.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use bucketlog_rpc::AdmissionConfig;
use serde::{Deserialize, Serialize};

/// The largest `snapshot_interval_bytes`, which leaves the log room to grow while a snapshot is written.
pub const MAX_SNAPSHOT_INTERVAL_BYTES: u64 = crate::raft::MAX_LOG_BYTES / 8;
pub const DEFAULT_ARCHIVE_BYTES: u64 = 2 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerConfig {
    pub data_directory: PathBuf,
    /// A file outside `data_directory` that exists until the node has first voted. Without it, an empty `data_directory`
    /// counts as lost. `None` lets empty nodes start a new history at any time.
    #[serde(skip)]
    pub bootstrap_file: Option<PathBuf>,
    /// Lets a node that the genesis file does not list wait until the ledger adds it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_join: bool,
    /// Serves clients, providers and the other ledger nodes.
    pub listen_address: SocketAddr,
    /// Serves `/health` and `/metrics`.
    pub http_address: SocketAddr,
    /// The worker threads of the caller's async runtime. Signatures and storage use other threads.
    #[serde(default = "get_default_threads")]
    pub threads: usize,
    /// The size of the state's block cache.
    #[serde(default = "get_default_cache_bytes")]
    pub cache_bytes: u64,
    /// The log growth after which the node takes a snapshot. It keeps twice as much log in memory.
    #[serde(default = "get_default_snapshot_interval_bytes")]
    pub snapshot_interval_bytes: u64,
    /// The most ledger uptime between two snapshots. A restart repeats the work of every tick since the last one.
    #[serde(default = "get_default_snapshot_interval", with = "humantime_serde")]
    pub snapshot_interval: Duration,
    /// The most older log that the node keeps on disk while another node lacks it.
    #[serde(default = "get_default_archive_bytes")]
    pub archive_bytes: u64,
    /// The ledger uptime for which every record is kept. The leader's value applies to all nodes.
    #[serde(default = "get_default_history_retention", with = "humantime_serde")]
    pub history_retention: Duration,
    /// The ledger uptime after which an offline provider without a bucket has departed. The leader's value applies.
    #[serde(default = "get_default_departure_delay", with = "humantime_serde")]
    pub departure_delay: Duration,
    /// Shortens each provider's lag periods and its allowance for disk losses. Only a test network may set it.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub max_recovery_time: Option<Duration>,
    #[serde(default)]
    pub admission: AdmissionConfig,
}

impl LedgerConfig {
    /// Returns the default settings.
    pub fn new(data_directory: PathBuf, listen_address: SocketAddr, http_address: SocketAddr) -> Self {
        Self {
            data_directory,
            bootstrap_file: None,
            may_join: false,
            listen_address,
            http_address,
            threads: get_default_threads(),
            cache_bytes: get_default_cache_bytes(),
            snapshot_interval_bytes: get_default_snapshot_interval_bytes(),
            snapshot_interval: get_default_snapshot_interval(),
            archive_bytes: DEFAULT_ARCHIVE_BYTES,
            history_retention: get_default_history_retention(),
            departure_delay: get_default_departure_delay(),
            max_recovery_time: None,
            admission: AdmissionConfig::default(),
        }
    }
}

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn get_default_threads() -> usize {
    count_cores().min(4)
}

fn get_default_cache_bytes() -> u64 {
    256 << 20
}

fn get_default_snapshot_interval_bytes() -> u64 {
    16 << 20
}

fn get_default_snapshot_interval() -> Duration {
    Duration::from_mins(2)
}

fn get_default_archive_bytes() -> u64 {
    DEFAULT_ARCHIVE_BYTES
}

fn get_default_departure_delay() -> Duration {
    Duration::from_hours(7 * 24)
}

fn get_default_history_retention() -> Duration {
    Duration::from_millis(crate::state::DEFAULT_RETENTION_MS)
}
