//! The ledger: a deterministic state machine ([`state`]) and the Raft node that replicates it ([`run_ledger`]).
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod node;
mod raft;
pub mod state;
mod storage;

pub use node::{
    GenesisLoader, LedgerConfig, NodeError, RETIREMENT, ResumeError, Resumption, consent_to_change, resume_ledger,
    run_ledger, run_ledger_with,
};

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
