//! The ledger: a deterministic state machine ([`state`]) and the Raft node that replicates it.

pub mod state;
