//! Keeps each bucket's latest activations as the feed has delivered them, and reports those that the ledger has lost.
//!
//! A proof of an activation takes further calls, which the ledger may no longer answer. Without one, the ledger needs
//! the reports of two primaries of the sealed epoch.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BucketId, BucketRecord, MigrationOperation, MigrationRecord, MigrationStep, Operation, Record, SignedCheckpoint,
    decode, encode,
};
use bucketlog_rpc::ledger::FeedRecord;
use tokio::time::sleep;

use super::lookups::{STEP_INTERVAL, load_lookup, prepare_directory};
use super::restoration::MAX_ACTIVATION_COUNT;
use super::submit_operation;
use crate::blocking::run_blocking;
use crate::session::Session;

#[derive(BorshSerialize, BorshDeserialize)]
struct Activation {
    target: BucketRecord,
    seal: Box<SignedCheckpoint>,
    first_checkpoint: Box<SignedCheckpoint>,
    time_ms: u64,
}

fn get_directory(session: &Session) -> PathBuf {
    session.node.config.data_directory.join("activations")
}

fn get_path(session: &Session, bucket: &BucketId) -> PathBuf {
    get_directory(session).join(bucket.to_string())
}

/// Returns the stored activations of `bucket`, the earliest first. Blocks.
fn load_activations(session: &Session, bucket: &BucketId) -> Vec<Activation> {
    fs::read(get_path(session, bucket)).ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
}

/// Stores the activations in `records`, without a sync. Call it before the feed cursor passes them.
pub(super) fn track_activations(session: &Session, records: &[FeedRecord]) {
    for item in records {
        let Record::Migration(record) = &item.record else { continue };
        let result = match record.clone() {
            MigrationRecord::Activated { target, seal, first_checkpoint } => {
                store_activation(session, Activation { target, seal, first_checkpoint, time_ms: item.time_ms })
            }
            MigrationRecord::Closed { bucket } => {
                _ = session.store.check_directories().map(|()| fs::remove_file(get_path(session, &bucket)));
                continue;
            }
            _ => continue,
        };
        if let Err(error) = result {
            tracing::warn!(bucket = %record.bucket(), %error, "cannot store an activation");
        }
    }
}

fn store_activation(session: &Session, activation: Activation) -> io::Result<()> {
    let bucket = activation.target.bucket;
    let mut activations = load_activations(session, &bucket);
    // A repeated or restored activation must not displace the later ones, which the ledger may still lack.
    activations.retain(|other| other.seal.checkpoint.epoch != activation.seal.checkpoint.epoch);
    activations.push(activation);
    activations.sort_by_key(|activation| activation.target.epoch);
    activations.drain(..activations.len().saturating_sub(MAX_ACTIVATION_COUNT));
    let temporary_path = get_directory(session).join("temporary");
    prepare_directory(session, &get_directory(session))?;
    fs::write(&temporary_path, encode(&activations))?;
    fs::rename(temporary_path, get_path(session, &bucket))
}

/// Continues after an error, and returns all errors. A bucket that still needs another report is one.
pub(super) async fn report_activations(session: &Arc<Session>) -> Vec<io::Error> {
    let task_session = session.clone();
    let list_unproven_buckets = move || {
        let files = match fs::read_dir(get_directory(&task_session)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?.collect::<io::Result<Vec<_>>>()?,
        };
        let is_unproven = |bucket: &BucketId| {
            let epoch = load_activations(&task_session, bucket).last().map(|last| last.target.epoch);
            epoch > load_lookup(&task_session, bucket).map(|(epoch, _)| epoch)
        };
        let buckets = files.iter().filter_map(|file| file.file_name().to_str()?.parse().ok());
        io::Result::Ok(buckets.filter(is_unproven).collect())
    };
    let (buckets, mut errors) = match run_blocking(list_unproven_buckets).await {
        Ok(buckets) => (buckets, Vec::new()),
        Err(error) => (Vec::new(), vec![error]),
    };
    for bucket in buckets {
        errors.extend(report_bucket(session, bucket).await.err());
        sleep(STEP_INTERVAL).await;
    }
    errors
}

async fn report_bucket(session: &Arc<Session>, bucket: BucketId) -> io::Result<()> {
    let task_session = session.clone();
    let get_active = async || {
        let entry = session.node.ledger.get_bucket(bucket).await.map_err(io::Error::other)?;
        io::Result::Ok(entry.map(|entry| entry.record))
    };
    for activation in run_blocking(move || load_activations(&task_session, &bucket)).await {
        let Activation { target, seal, first_checkpoint, time_ms } = activation;
        let source_epoch = seal.checkpoint.epoch;
        let Some(active) = get_active().await?.filter(|active| active.epoch <= source_epoch) else { continue };
        if active.epoch == source_epoch && active.primaries.0.contains(&session.id()) {
            tracing::warn!(%bucket, epoch = target.epoch, "reporting a migration that the ledger has lost");
            let steps = vec![MigrationStep::ReportActivation { target, seal, first_checkpoint, time_ms }];
            let operation = Operation::Migration(MigrationOperation::Report(steps));
            submit_operation(&session.node, operation).await.map_err(io::Error::other)?;
        }
        if get_active().await?.is_some_and(|active| active.epoch <= source_epoch) {
            return Err(io::Error::other(format!("the ledger lacks epoch {} of bucket {bucket}", target.epoch)));
        }
    }
    Ok(())
}
