//! Tests of real ledger nodes. Each node is a child process of this executable.

mod admission;
mod clocks;
mod cluster;
mod disk_faults;
#[path = "../fixtures/mod.rs"]
mod fixtures;
mod isolation;
mod leadership;
mod load;
mod reads;
mod recovery;
mod service;
mod slow_links;
mod wide_area;
mod workload;

/// The allocator of the `bucketlog` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
