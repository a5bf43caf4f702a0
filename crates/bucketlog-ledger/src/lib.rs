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
pub use raft::rejoin::COPIED_DISKS;
