//! Bucketlog's client as one state machine: appends, reads, subscriptions, failover and epochs.
//!
//! [`ClientCore`] has no socket, file, clock or thread. A driver passes it operations, received bytes and the time,
//! and executes its [`Output`]s. `bucketlog-client` is the driver for devices, and the simulator is another.
//! Every answer is verified here, so a driver needs no trust in what it transports.
#![warn(missing_docs)]

mod api;
mod bucket;
mod connection;
mod failure;
mod health;
mod machine;
mod range;
pub mod timing;
mod unanswered;
mod verify;

pub use api::{
    Answer, CheckpointUpdate, ConnectionId, CoreConfig, Event, Now, Operation, OperationId, Output, Query, Saved,
    Statistics, Target, Task, VerifiedHead, VerifiedTree,
};
pub use bucket::{BucketState, KnownCheckpoint, KnownCheckpoints, MAX_EARLIER_EPOCH_COUNT, Peaks, Prefix};
pub use failure::{Failure, Fork, OperationError, ProviderFailures};
pub use health::ProviderHealth;
pub use machine::ClientCore;
pub use range::LogEntry;
