//! Connects openraft to this ledger's storage and network.

pub mod clock;
pub mod machine;
pub mod messages;
pub mod network;
pub mod peers;
pub mod reconfiguration;
pub mod rejoin;
pub mod roster;
pub mod snapshot;
pub mod types;

use openraft::{Config, SnapshotPolicy};

pub type Raft = openraft::Raft<types::RaftTypes, machine::StateMachine>;

/// The leader refuses transactions while its log takes more memory than this.
pub const MAX_LOG_BYTES: u64 = 512 << 20;

pub fn build_raft_config() -> Config {
    Config {
        heartbeat_interval: 75,
        heartbeat_min_interval: Some(50),
        // The node times elections itself. The maximum is how long a leader accepts writes without a majority's answer.
        enable_elect: false,
        election_timeout_min: 1500,
        election_timeout_max: 3000,
        // A node that was paused or cut off cannot depose a leader that a majority still hears.
        enable_pre_vote: Some(true),
        // A restarted node may have an old disk. The rejoin rules make that safe.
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
