//! Providers and a ledger in one process, each on its own runtime, called over loopback without the SDK.

mod audits;
mod bucket;
mod cluster;
mod collusion;
mod faults;
mod limits;
mod losses;
mod service;
