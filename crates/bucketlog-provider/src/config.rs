//! A provider's settings.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bucketlog_proof::transaction::OperatorCertificate;
use bucketlog_proof::{NetworkId, ProviderId, WindowConfig};
use bucketlog_protocol::ShardConfig;
use bucketlog_rpc::AdmissionConfig;
use bucketlog_store::StoreConfig;
use bucketlog_store::platform::Platform;
use serde::{Deserialize, Serialize};

use crate::RunError;
use crate::audit::BlobHook;

/// Blobs leave `data_directory` at the latest below `min_free_bytes`, so a copied range must still fit into that.
const MIN_FREE_BYTES_WITH_BULK_DISKS: u64 = 8 << 20;

/// Each sample is audited at both other primaries of its bucket.
pub const DEFAULT_AUDIT_SAMPLES_PER_SECOND: u32 = 4;
const MAX_THREADS: usize = 256;
const MAX_AUDIT_SAMPLES_PER_SECOND: u32 = 256;
const MAX_DELAY: Duration = Duration::from_secs(2);

/// A setting that is `None` has the default of [`ShardConfig`] or [`StoreConfig`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderConfig {
    pub data_directory: PathBuf,
    /// Read again while the ledger is unreachable.
    #[serde(skip)]
    pub genesis_source: Option<bucketlog_rpc::ledger::GenesisSource>,
    /// Existing directories on further disks, to which blobs move from `data_directory`.
    #[serde(default)]
    pub extra_data_directories: Vec<PathBuf>,
    /// Rebuilds an empty or old `data_directory` without the operator's consent, even if its volume is only unmounted.
    #[serde(default)]
    pub accept_any_disk: bool,
    /// The gRPC address for clients and peers.
    pub listen_address: SocketAddr,
    /// The `host:port` under which the ledger lists `listen_address`.
    pub advertised_address: String,
    /// The address of `/health` and `/metrics`.
    pub http_address: SocketAddr,
    pub operator: OperatorCertificate,
    /// The number of shards, and the most threads that drive them. As many serve handshakes and gRPC.
    #[serde(default = "get_default_threads")]
    pub threads: usize,
    /// The fewest threads that drive the shards. Further ones cost CPU time at a low load (journal/workers.md), but a
    /// thread that the host pauses then delays fewer buckets.
    #[serde(default = "get_default_min_threads")]
    pub min_threads: usize,
    /// The longest interval for which a busy provider collects input for one step. 0 disables pacing.
    #[serde(default = "get_default_step_interval", with = "humantime_serde")]
    pub max_step_interval: Duration,
    /// The shortest wait for a round's last vote before the ledger decides it.
    #[serde(default, with = "humantime_serde")]
    pub vote_timeout: Option<Duration>,
    /// The number of idle buckets that each shard keeps in memory.
    pub cached_bucket_count: Option<usize>,
    /// The size of the index's block cache.
    pub cache_bytes: Option<u64>,
    /// New writes are refused while `data_directory` has less free space than this.
    pub min_free_bytes: Option<u64>,
    /// Blobs move to `extra_data_directories` once `data_directory` has this many new bytes, or earlier if it lacks the space.
    pub move_window_bytes: Option<u64>,
    /// The share of each disk's time that compaction and the scrub take together, from 1 to 100.
    pub background_disk_percent: Option<u32>,
    /// The bytes per second on which this provider audits the other primaries of its buckets. 0 disables audits.
    #[serde(default = "get_default_audit_rate")]
    pub audit_samples_per_second: u32,
    /// The time in which the whole store is read and repaired. 0 disables scrubbing.
    #[serde(default = "get_default_scrub_interval", with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// How long the proofs of deleted entries and released logs are kept. All providers of a network use one value.
    #[serde(default = "get_default_dispute_retention", with = "humantime_serde")]
    pub dispute_retention: Duration,
    #[serde(default)]
    pub admission: AdmissionConfig,
    #[cfg(feature = "test-hooks")]
    #[serde(skip)]
    pub blob_hook: Option<Arc<dyn BlobHook>>,
    /// Always `None`.
    #[cfg(not(feature = "test-hooks"))]
    #[serde(skip)]
    pub(crate) blob_hook: Option<Arc<dyn BlobHook>>,
    /// Replaces the number of workers that the load selects, so that tests can move shards between them.
    #[serde(skip)]
    pub worker_count_hook: Option<Arc<AtomicUsize>>,
    /// Replaces [`StoreConfig::platform`], so that tests can inject disk faults.
    #[serde(skip)]
    pub platform: Option<Arc<dyn Platform>>,
}

impl ProviderConfig {
    /// Returns the default settings of a provider that advertises `listen_address`.
    pub fn new(
        data_directory: PathBuf,
        listen_address: SocketAddr,
        http_address: SocketAddr,
        operator: OperatorCertificate,
    ) -> Self {
        Self {
            data_directory,
            genesis_source: None,
            extra_data_directories: Vec::new(),
            accept_any_disk: false,
            listen_address,
            advertised_address: listen_address.to_string(),
            http_address,
            operator,
            threads: get_default_threads(),
            min_threads: get_default_min_threads(),
            max_step_interval: get_default_step_interval(),
            vote_timeout: None,
            cached_bucket_count: None,
            cache_bytes: None,
            min_free_bytes: None,
            move_window_bytes: None,
            background_disk_percent: None,
            audit_samples_per_second: get_default_audit_rate(),
            scrub_interval: get_default_scrub_interval(),
            dispute_retention: get_default_dispute_retention(),
            admission: AdmissionConfig::default(),
            blob_hook: None,
            worker_count_hook: None,
            platform: None,
        }
    }

    pub(crate) fn check_limits(&self) -> Result<(), RunError> {
        if !(1..=MAX_THREADS).contains(&self.threads) {
            return Err(RunError::Config(format!("threads is {}, expected 1 to {MAX_THREADS}", self.threads)));
        }
        if !(1..=self.threads).contains(&self.min_threads) {
            let (min_threads, threads) = (self.min_threads, self.threads);
            return Err(RunError::Config(format!("min_threads is {min_threads}, expected 1 to threads ({threads})")));
        }
        if self.audit_samples_per_second > MAX_AUDIT_SAMPLES_PER_SECOND {
            let (rate, limit) = (self.audit_samples_per_second, MAX_AUDIT_SAMPLES_PER_SECOND);
            return Err(RunError::Config(format!("audit_samples_per_second is {rate}, expected at most {limit}")));
        }
        if let Some(percent) = self.background_disk_percent.filter(|percent| !(1..=100).contains(percent)) {
            return Err(RunError::Config(format!("background_disk_percent is {percent}, expected 1 to 100")));
        }
        for (name, delay) in [("max_step_interval", Some(self.max_step_interval)), ("vote_timeout", self.vote_timeout)]
        {
            if let Some(delay) = delay.filter(|delay| *delay > MAX_DELAY) {
                return Err(RunError::Config(format!("{name} is {delay:?}, expected at most {MAX_DELAY:?}")));
            }
        }
        Ok(())
    }

    pub(crate) fn to_shard_config(&self, window: WindowConfig) -> ShardConfig {
        let defaults = ShardConfig::default();
        ShardConfig {
            window,
            collapse_delay: self.dispute_retention,
            vote_timeout: self.vote_timeout.unwrap_or(defaults.vote_timeout),
            verifier_thread_count: self.threads,
            cached_bucket_count: self.cached_bucket_count.unwrap_or(defaults.cached_bucket_count),
            ..defaults
        }
    }

    pub(crate) fn to_store_config(&self, network: NetworkId, provider: ProviderId) -> StoreConfig {
        let defaults = StoreConfig::new(&self.data_directory, network, provider);
        let lower_bound = if self.extra_data_directories.is_empty() { 0 } else { MIN_FREE_BYTES_WITH_BULK_DISKS };
        StoreConfig {
            extra_directories: self.extra_data_directories.clone(),
            dispute_retention: self.dispute_retention,
            cache_bytes: self.cache_bytes.unwrap_or(defaults.cache_bytes),
            max_sync_delay: defaults.max_sync_delay.min(self.max_step_interval),
            min_free_bytes: self.min_free_bytes.unwrap_or(defaults.min_free_bytes).max(lower_bound),
            move_window_bytes: self.move_window_bytes.unwrap_or(defaults.move_window_bytes),
            background_disk_percent: self.background_disk_percent.unwrap_or(defaults.background_disk_percent),
            platform: self.platform.clone().unwrap_or(defaults.platform),
            ..defaults
        }
    }
}

fn get_default_threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS)
}

fn get_default_min_threads() -> usize {
    1
}

fn get_default_step_interval() -> Duration {
    Duration::from_millis(25)
}

fn get_default_audit_rate() -> u32 {
    DEFAULT_AUDIT_SAMPLES_PER_SECOND
}

fn get_default_dispute_retention() -> Duration {
    ShardConfig::default().collapse_delay
}

fn get_default_scrub_interval() -> Duration {
    Duration::from_hours(7 * 24)
}
