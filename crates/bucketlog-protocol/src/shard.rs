//! A set of buckets that one thread drives.

use std::vec::Drain;

use crate::{Identity, Input, Now, Output, ShardConfig, Storage, StorageError};

/// Counters since the shard's creation, and current queue sizes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ShardStatistics {
    /// Rounds that this primary proposed and that reached a checkpoint.
    pub proposed_round_count: u64,
    /// Those of `proposed_round_count` that the ledger decided.
    pub ledger_round_count: u64,
    pub committed_entry_count: u64,
    pub refused_append_count: u64,
    pub invalid_message_count: u64,
    pub signed_batch_count: u64,
    pub queued_entry_count: usize,
    /// Buckets that are catching up, recovering or waiting to.
    pub lagging_bucket_count: usize,
}

pub struct Shard<S> {
    storage: S,
    outputs: Vec<Output>,
}

impl<S: Storage> Shard<S> {
    pub fn new(_config: ShardConfig, _identity: Identity, storage: S) -> Self {
        Self { storage, outputs: Vec::new() }
    }

    /// Drains `inputs`, fires due timers, and signs every statement whose records are durable.
    ///
    /// Call it when there is input, when the durable sequence number has advanced, and at `get_deadline_us`.
    /// After an error the shard must be dropped.
    pub fn step(&mut self, _inputs: &mut Vec<Input>, _now: Now) -> Result<(), StorageError> {
        unimplemented!()
    }

    pub fn drain_outputs(&mut self) -> Drain<'_, Output> {
        self.outputs.drain(..)
    }

    /// Returns the monotonic time of the next timer.
    pub fn get_deadline_us(&self) -> Option<u64> {
        unimplemented!()
    }

    /// Returns true if a statement or message waits for the durable sequence number to advance.
    pub fn is_waiting_for_sync(&self) -> bool {
        unimplemented!()
    }

    pub fn get_statistics(&self) -> ShardStatistics {
        unimplemented!()
    }

    pub fn storage(&self) -> &S {
        &self.storage
    }
}
