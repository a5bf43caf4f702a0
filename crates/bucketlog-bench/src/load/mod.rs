//! The load generator.

pub mod buckets;
pub mod generator;
mod recorder;
pub mod trace;
pub mod workload;
