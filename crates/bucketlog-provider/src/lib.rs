//! A provider: drives [`bucketlog_protocol::Shard`]s with the store, peer links, the ledger and clients' requests.
//!
//! [`run_provider`] runs one *session* after another. A session lasts from opening the store until the process stops
//! or the disk turns out to have lost state, and has one boot ID and one incarnation.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

mod audit;
mod blocking;
mod collapser;
mod config;
mod disk_confirmation;
mod disk_consent;
mod disks;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod hook;
mod ledger;
mod metadata;
mod metrics;
mod node;
mod peer;
mod reader;
mod salvage;
mod service;
mod session;
mod stall_detection;
mod startup;
mod worker;

#[cfg(feature = "test-hooks")]
pub use audit::{BlobHook, RepairMode};
pub use bucketlog_store::RestoredJournal;
pub use config::{DEFAULT_AUDIT_SAMPLES_PER_SECOND, ProviderConfig};
pub use disk_consent::restore_journal;
pub use error::RunError;
#[cfg(feature = "test-hooks")]
pub use hook::{HookFactory, ShardHook};
pub use node::run_provider;
#[cfg(feature = "test-hooks")]
pub use node::{run_provider_until, run_provider_with_hooks};

/// Returns true if the environment variable `BUCKETLOG_DISABLED` names `change`.
pub(crate) fn is_disabled(change: &str) -> bool {
    static NAMES: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("BUCKETLOG_DISABLED").unwrap_or_default());
    NAMES.contains(change)
}

/// Returns the number in the environment variable `BUCKETLOG_TUNING` at `index`, or else `default`.
pub(crate) fn get_tuning(index: usize, default: u64) -> u64 {
    static VALUES: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| {
        std::env::var("BUCKETLOG_TUNING").unwrap_or_default().split(',').flat_map(str::parse).collect()
    });
    VALUES.get(index).copied().unwrap_or(default)
}
