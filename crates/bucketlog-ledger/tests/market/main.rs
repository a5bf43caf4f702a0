//! The marketplace's rules, on an in-memory store.

mod accounts;
mod agreements;
mod cases;
mod conservation;
mod framing;
mod growth;
mod harness;
mod management;
mod migration;
mod payer;
mod repair_timeouts;
mod rotation;
