//! A shard's identity and settings.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::limits::MAX_ROUND_ENTRIES;
use bucketlog_proof::{NetworkId, SigningKey, WindowConfig};

use crate::Losses;
use crate::storage::BucketInfo;

/// Who signs a shard's statements.
#[derive(Clone, Debug)]
pub struct Identity {
    pub key: SigningKey,
    pub network: NetworkId,
    /// The incarnation that this disk registered on the ledger.
    pub incarnation: u32,
    pub boot_id: u32,
    pub losses: Arc<Losses>,
}

impl Identity {
    /// Returns true if the provider may have forgotten a vote in the bucket of `info`.
    pub fn needs_recovery(&self, info: &BucketInfo) -> bool {
        info.incarnation < self.incarnation
            && info.incarnation < self.losses.get_intact_incarnation(&info.record.bucket)
    }
}

/// Timeouts and limits. None of them affects safety.
#[derive(Clone, Debug)]
pub struct ShardConfig {
    /// The length of a leader's window.
    pub window: WindowConfig,
    /// The shortest wait for the last vote before a proposer turns to the ledger.
    pub vote_timeout: Duration,
    /// The interval at which an unfinished round, forwarded entry or catch-up is retried.
    pub retry_interval: Duration,
    /// The lowest age of a collapse entry's horizon. It must exceed the dispute window, and be equal on all providers.
    pub collapse_delay: Duration,
    /// The fewest entries that a collapse entry removes, so that it cannot make a log grow. It must be equal on all
    /// providers. Only the simulator, whose logs are short, lowers it.
    pub min_collapsed_count: u64,
    /// The number of idle buckets that stay in memory. A small number keeps their allocations in the CPU cache.
    pub cached_bucket_count: usize,
    /// The most entries that wait to be saved. Further appends are refused.
    pub max_queued_entries: usize,
    /// The most blob bytes that wait to be saved. Further appends are refused. Stalled buckets have twice both limits
    /// in addition.
    pub max_queued_bytes: usize,
    /// No bucket starts to catch up in the background while this many fetch. Twice as many may for waiting work.
    pub max_catch_up_count: usize,
    /// The most threads that verify the signatures of one large step, so that one busy bucket is not limited to one core.
    pub verifier_thread_count: usize,
}

impl Default for ShardConfig {
    fn default() -> Self {
        Self {
            window: WindowConfig::default(),
            vote_timeout: Duration::from_micros(crate::timing::MIN_VOTE_TIMEOUT_US),
            retry_interval: Duration::from_micros(crate::timing::MIN_RETRY_INTERVAL_US),
            collapse_delay: Duration::from_hours(7 * 24),
            min_collapsed_count: 32,
            cached_bucket_count: 256,
            // One bucket may take half, which is a full round and the entries of the next.
            max_queued_entries: 4 * MAX_ROUND_ENTRIES,
            max_queued_bytes: 64 << 20,
            max_catch_up_count: 1024,
            verifier_thread_count: 1,
        }
    }
}
