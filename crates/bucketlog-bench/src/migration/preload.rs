//! Fills buckets before the load starts.

use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use bucketlog_client::{Bucket, Saved};
use futures::{StreamExt, TryFutureExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::history::{Operation, OperationKind, Outcome};
use crate::load::buckets::BucketTable;
use crate::load::workload::sample_blob_length;
use crate::progress::create_progress_bar;

const MAX_BATCH_ENTRIES: u64 = 1024;
const MAX_BATCH_BYTES: u64 = 16 << 20;
const MAX_CONCURRENT_BATCHES: usize = 4;
/// With several buckets, a batch has the entries of one extent of a full provider's bulk disk.
const EXTENT_ENTRY_COUNT: u64 = 8;
const MAX_CONCURRENT_EXTENTS: usize = 256;
const DEVICE: u32 = u32::MAX - 1;

/// The entries that each of the first `bucket_count` buckets has at time 0.
#[derive(Clone, Debug)]
pub struct Preload {
    pub bucket_count: u32,
    pub entry_count: u64,
    pub blob_size: RangeInclusive<u32>,
}

impl Preload {
    /// Returns the writes as operations that ended at time 0, so that they are checked like all others.
    pub async fn fill_buckets(&self, table: &BucketTable) -> Result<Vec<Operation>> {
        let total_count = self.entry_count as usize * self.bucket_count as usize;
        let progress = create_progress_bar("filling the buckets", total_count);
        let (batch_length, batch_count) = match self.bucket_count {
            1 => (
                (MAX_BATCH_BYTES / u64::from(*self.blob_size.end()).max(1)).min(MAX_BATCH_ENTRIES),
                MAX_CONCURRENT_BATCHES,
            ),
            _ => (EXTENT_ENTRY_COUNT, MAX_CONCURRENT_EXTENTS),
        };
        let spawn_batch = |(start, bucket_index): (u64, u32)| {
            let count = batch_length.min(self.entry_count - start);
            let batch = append_random_blobs(table.attach_bucket(bucket_index, None), count, self.blob_size.clone());
            let set_bucket = move |operation| Operation { bucket_index, ..operation };
            tokio::spawn(batch.map_ok(move |operations| operations.into_iter().map(set_bucket)))
        };
        let starts = (0..self.entry_count).step_by(batch_length as usize);
        let batches = starts.flat_map(|start| (0..self.bucket_count).map(move |index| (start, index)));
        let mut batches = stream::iter(batches).map(spawn_batch).buffer_unordered(batch_count);
        let mut operations = Vec::with_capacity(total_count);
        while let Some(batch) = batches.next().await {
            operations.extend(batch?.context("cannot fill a bucket")?);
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
