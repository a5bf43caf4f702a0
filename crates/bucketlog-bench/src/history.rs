//! What clients sent and received. Statistics and checks are both computed from this record.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::Result;
use bucketlog_proof::Checkpoint;
use serde::Serialize;

pub type Hash = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Append,
    /// A read of the last entry, which reflects at least what its device has seen.
    ReadLatest,
    /// The same for a random entry.
    ReadRandom,
    /// A read of the last entry, which reflects every write that any device has seen saved.
    ReadFresh,
    /// The same for the checkpoint alone.
    ReadHead,
    /// The delivery of an entry by a subscription from entry 0. It starts and ends at the time of the delivery.
    Receive,
    /// A move to other primaries. Its checkpoint is the first of their epoch.
    Migrate,
    /// An audit of the default number of samples at each primary, against a fresh checkpoint.
    Audit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The append is saved, or the read is verified.
    Ok,
    /// The read found a bucket with no entries.
    Empty,
    /// The client gave up. An append may still be in the log.
    Unavailable,
    /// The generator was at its limit of operations in flight and sent nothing.
    Dropped,
    /// The client reported an error that no retry resolves, such as a failed verification.
    Failed,
    /// The ledger rejected or aborted the migration.
    Aborted,
    /// The audit ended with evidence against a primary.
    Evidence,
}

/// What a real device had when its client started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceStart {
    NoState,
    StoredState,
}

/// One operation. Times are microseconds since the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub kind: OperationKind,
    pub outcome: Outcome,
    pub bucket_index: u32,
    pub device: u32,
    /// Set if a real device started its client for this operation.
    pub device_start: Option<DeviceStart>,
    /// The scheduled time, from which latency counts. The client was called no earlier.
    pub start_us: u64,
    pub end_us: u64,
    /// The time from `start_us` until the generator had signed an append and called the client.
    pub submit_latency_us: u32,
    /// The time from `start_us` to the first verified receipt.
    pub receipt_latency_us: Option<u32>,
    pub blob_length: u32,
    pub blob_hash: Hash,
    /// For the append of a delete entry, the one blob that it deletes. For a read, `sequence` if that is deleted.
    pub deleted_sequence: Option<u64>,
    /// Valid if `has_entry()`.
    pub sequence: u64,
    /// `epoch`, `size` and `root` are those of the verified checkpoint, and valid if `has_checkpoint()`.
    pub epoch: u32,
    pub size: u64,
    pub root: Hash,
}

impl Operation {
    pub fn new(kind: OperationKind, bucket_index: u32, device: u32, start_us: u64) -> Self {
        Self {
            kind,
            outcome: Outcome::Dropped,
            bucket_index,
            device,
            device_start: None,
            start_us,
            end_us: start_us,
            submit_latency_us: 0,
            receipt_latency_us: None,
            blob_length: 0,
            blob_hash: [0; 32],
            deleted_sequence: None,
            sequence: 0,
            epoch: 0,
            size: 0,
            root: [0; 32],
        }
    }

    pub fn set_checkpoint(&mut self, outcome: Outcome, checkpoint: &Checkpoint) {
        (self.outcome, self.epoch, self.size, self.root) =
            (outcome, checkpoint.epoch, checkpoint.size, checkpoint.root.0);
    }

    /// Returns false for the operations of the warm-up, and those that prepared the run.
    pub fn is_measured(&self, warm_up_us: u64) -> bool {
        self.start_us >= warm_up_us && self.end_us > 0
    }

    pub fn is_append(&self) -> bool {
        self.kind == OperationKind::Append
    }

    pub fn is_saved(&self) -> bool {
        self.is_append() && self.outcome == Outcome::Ok
    }

    /// Returns true if `sequence` and `blob_hash` are those of an entry in the log.
    pub fn has_entry(&self) -> bool {
        self.outcome == Outcome::Ok
            && !matches!(self.kind, OperationKind::ReadHead | OperationKind::Migrate | OperationKind::Audit)
    }

    /// Returns true for a read that found its entry in a collapsed run, which has no hash.
    pub fn is_collapsed(&self) -> bool {
        !self.is_append() && self.deleted_sequence.is_some() && self.blob_hash == [0; 32]
    }

    pub fn has_checkpoint(&self) -> bool {
        matches!(self.outcome, Outcome::Ok | Outcome::Empty | Outcome::Evidence)
    }

    pub fn has_same_bucket(&self, other: &Self) -> bool {
        self.bucket_index == other.bucket_index
    }

    pub fn get_latency_us(&self) -> u64 {
        self.end_us - self.start_us
    }
}

#[derive(Serialize)]
struct HistoryLine {
    op: OperationKind,
    bucket: u64,
    device: u32,
    start_us: u64,
    end_us: u64,
    submit_us: Option<u64>,
    receipt_us: Option<u64>,
    result: Outcome,
    sequence: Option<u64>,
    deleted_sequence: Option<u64>,
    blob_hash: Option<String>,
    epoch: Option<u32>,
    size: Option<u64>,
    root: Option<String>,
}

/// Writes `operations` as JSON Lines, in order of start time.
pub fn write_history(file: File, operations: &[Operation], bucket_numbers: &[u64]) -> Result<()> {
    let mut ordered: Vec<&Operation> = operations.iter().collect();
    ordered.sort_by_key(|operation| operation.start_us);
    let mut writer = BufWriter::new(file);
    for operation in ordered {
        let is_ok = operation.has_entry();
        let has_blob = is_ok || (operation.is_append() && operation.outcome != Outcome::Dropped);
        let line = HistoryLine {
            op: operation.kind,
            bucket: bucket_numbers[operation.bucket_index as usize],
            device: operation.device,
            start_us: operation.start_us,
            end_us: operation.end_us,
            submit_us: operation.is_append().then(|| operation.start_us + u64::from(operation.submit_latency_us)),
            receipt_us: operation.receipt_latency_us.map(|latency_us| operation.start_us + u64::from(latency_us)),
            result: operation.outcome,
            sequence: is_ok.then_some(operation.sequence),
            deleted_sequence: operation.deleted_sequence,
            blob_hash: has_blob.then(|| hex::encode(operation.blob_hash)),
            epoch: operation.has_checkpoint().then_some(operation.epoch),
            size: operation.has_checkpoint().then_some(operation.size),
            root: operation.has_checkpoint().then(|| hex::encode(operation.root)),
        };
        serde_json::to_writer(&mut writer, &line)?;
        writer.write_all(b"\n")?;
    }
    Ok(writer.flush()?)
}
