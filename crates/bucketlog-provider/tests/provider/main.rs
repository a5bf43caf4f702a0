//! Providers and a ledger in one process, each on its own runtime, called over loopback. Only `sdk` uses the SDK.

mod admission;
mod audits;
mod bucket;
mod cluster;
mod collusion;
mod device;
mod device_service;
mod disks;
mod faults;
mod ledger_route;
mod limits;
mod links;
mod losses;
mod migrations;
mod ordering;
mod reachability;
mod repairs;
mod salvage;
mod sdk;
mod service;
mod slow_copies;
mod startup;
mod workers;
