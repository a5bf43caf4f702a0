//! Connects openraft to this ledger's storage and network.

pub mod clock;
pub mod fence;
pub mod machine;
pub mod messages;
pub mod network;
pub mod snapshot;
pub mod types;

use openraft::{Config, SnapshotPolicy};

pub type Raft = openraft::Raft<types::RaftTypes, machine::StateMachine>;

/// The leader refuses transactions while its log takes more memory than this.
pub const MAX_LOG_BYTES: u64 = 512 << 20;

/// A follower starts an election after 450 to 600 ms of silence: a lease of `election_timeout_max`, then a timeout.
pub fn build_raft_config() -> Config {
    Config {
        heartbeat_interval: 75,
        heartbeat_min_interval: Some(50),
        election_timeout_min: 150,
        election_timeout_max: 300,
        // A node that was paused or cut off cannot depose a leader that a majority still hears.
        enable_pre_vote: Some(true),
        // Recovery enables elections once the node has caught up, which also makes log reversion safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        backoff: Some("100ms".to_owned()),
        max_payload_entries: 4096,
        // The node triggers snapshots and purges by the log's size in bytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Config::default()
    }
}
