//! Fills a bucket before the load starts.

use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use bucketlog_client::{Bucket, Saved};
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::history::{Operation, OperationKind, Outcome};
use crate::load::buckets::BucketTable;
use crate::load::workload::sample_blob_length;
use crate::progress::create_progress_bar;

const MAX_BATCH_ENTRIES: u64 = 1024;
const MAX_BATCH_BYTES: u64 = 16 << 20;
const MAX_CONCURRENT_BATCHES: usize = 4;
const DEVICE: u32 = u32::MAX - 1;

/// The entries that bucket 0 has at time 0.
#[derive(Clone, Debug)]
pub struct Preload {
    pub entry_count: u64,
    pub blob_size: RangeInclusive<u32>,
}

impl Preload {
    /// Returns the writes as operations that ended at time 0, so that they are checked like all others.
    pub async fn fill_bucket(&self, table: &BucketTable) -> Result<Vec<Operation>> {
        let progress = create_progress_bar("filling the bucket", self.entry_count as usize);
        let batch_length = (MAX_BATCH_BYTES / u64::from(*self.blob_size.end()).max(1)).min(MAX_BATCH_ENTRIES);
        let spawn_batch = |start: u64| {
            let count = batch_length.min(self.entry_count - start);
            tokio::spawn(append_random_blobs(table.attach_bucket(0, None), count, self.blob_size.clone()))
        };
        let starts = (0..self.entry_count).step_by(batch_length as usize);
        let mut batches = stream::iter(starts).map(spawn_batch).buffer_unordered(MAX_CONCURRENT_BATCHES);
        let mut operations = Vec::with_capacity(self.entry_count as usize);
        while let Some(batch) = batches.next().await {
            operations.extend(batch?.context("cannot fill the bucket")?);
            progress.set_position(operations.len() as u64);
        }
        Ok(operations)
    }
}

/// Returns the writes as operations on bucket 0 that ended at time 0.
pub async fn append_random_blobs(bucket: Bucket, count: u64, blob_size: RangeInclusive<u32>) -> Result<Vec<Operation>> {
    let mut random = SmallRng::from_rng(&mut rand::rng());
    let generate_blob = |_| {
        let mut blob = vec![0; sample_blob_length(&mut random, &blob_size) as usize];
        random.fill_bytes(&mut blob);
        blob.into()
    };
    let to_operation = |Saved { sequence, header, checkpoint, .. }| {
        let checkpoint = checkpoint.checkpoint();
        Operation {
            outcome: Outcome::Ok,
            blob_length: header.blob_length,
            blob_hash: header.blob_hash.0,
            sequence,
            epoch: checkpoint.epoch,
            size: checkpoint.size,
            root: checkpoint.root.0,
            ..Operation::new(OperationKind::Append, 0, DEVICE, 0)
        }
    };
    let blobs = (0..count).map(generate_blob).collect();
    Ok(bucket.append_batch(blobs).await?.into_iter().map(to_operation).collect())
}
