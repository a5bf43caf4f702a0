//! The load generator.

pub mod buckets;
pub mod generator;
pub mod operations;
pub mod recorder;
pub mod trace;
pub mod workload;
