//! A deterministic simulation of Bucketlog's real state machines, and a model of its voting rules.
//!
//! [`Cluster`] runs shards and the ledger's state machine on a simulated network, disks and clocks. [`run_seed`]
//! drives one with random requests and faults; tests script it step by step. A failed check panics.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

pub mod adversary;
mod blame;
pub mod checker;
pub mod client;
mod cluster;
mod collapse;
pub mod collusion;
pub mod cpu;
mod deletion;
mod devices;
pub mod disk;
pub mod downlink;
pub mod environment;
mod faults;
pub mod ledger;
mod link;
mod migration;
pub mod model;
pub mod network;
pub mod packet;
pub mod process;
mod progress;
pub mod provider;
pub mod random;
mod read_service;
mod real_store;
mod scenario;
pub mod topology;
pub mod transcript;

pub use cluster::Cluster;
pub use deletion::FIRST_DELETION_SEED;
pub use progress::PROGRESS_TIMEOUT_US;
pub use real_store::{count_moved_bytes, with_real_stores};
pub use scenario::{
    FIRST_CONNECTION_RESET_SEED, FIRST_WRITER_ATTACK_SEED, Summary, run_collapse_seed, run_device_seed,
    run_migration_seed, run_seed, run_slow_link_seed, run_straggler_seed,
};
