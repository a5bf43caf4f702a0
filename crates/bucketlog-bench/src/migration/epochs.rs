//! Reads a bucket's epochs from the ledger, in the checker's terms.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog_client::{Bucket, Client};
use bucketlog_proof::file::EpochCheckpoint;
use bucketlog_proof::{BucketId, Record};

use crate::checker::epochs::{Boundary, Epoch};
use crate::load::buckets::BucketTable;
use crate::retry::retry_for;

/// Waits until the bucket has exactly one set: no migration is open, and every former primary is released.
/// Returns its epoch.
pub async fn wait_until_settled(client: &Client, bucket: BucketId, timeout: Duration) -> Result<u32> {
    let check_entry = || async {
        let entry = client.ledger().get_bucket(bucket).await?.context("the ledger has lost the bucket")?;
        let status = entry.migration;
        ensure!(status.target.is_none() && status.retained_count == 0, "its migration does not end: {status:?}");
        Ok(entry.record.epoch)
    };
    retry_for(timeout, check_entry).await
}

/// Returns every epoch that became active, oldest first, and leaves `bucket` at the last one.
pub async fn fetch_epochs(table: &BucketTable, bucket: &Bucket) -> Result<Vec<Epoch>> {
    let (mut record, mut seal, mut epochs) = (bucket.refresh_record().await?, None, Vec::new());
    loop {
        let provider_indexes = table.find_provider_indexes(&record.primaries)?;
        let epoch = Epoch { number: record.epoch, provider_indexes, first: None, seal };
        if record.epoch == 0 {
            epochs.push(epoch);
            return Ok(epochs.into_iter().rev().collect());
        }
        let file = bucket.prove_continuity(record.epoch).await?;
        epochs.push(Epoch { first: Some(to_boundary(&file.first)), ..epoch });
        let Record::Bucket(previous) = file.seal.bucket_record.record else { anyhow::bail!("a seal has no record") };
        (record, seal) = (previous, Some(to_boundary(&file.seal)));
    }
}

fn to_boundary(side: &EpochCheckpoint) -> Boundary {
    let checkpoint = side.checkpoint.checkpoint;
    Boundary { round: checkpoint.round, size: checkpoint.size, root: checkpoint.root.0 }
}
