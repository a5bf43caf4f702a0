//! Exports [`bucketlog_api`] to Python, Kotlin and Swift. It only converts values, and moves each call to its own threads.

mod devices;
mod error;
mod network;
mod records;
mod runtime;
mod session;
mod shares;
mod streams;

uniffi::setup_scaffolding!("bucketlog");
