//! Returns to the ledger the activations, closures and revocations of devices that it gave up with
//! `ledger resume --accept-data-loss`.
//!
//! The ledger's own signature is their authority, so each stored lookup has the proofs of the latest ones.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_fs::replace_locked_file;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::recovery::RecoveryOperation;
use bucketlog_proof::{
    BucketId, MigrationOperation, MigrationRecord, MigrationStep, Operation, Record, RecordProof, decode, encode,
};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::LedgerError;
use tokio::time::{sleep, timeout};

use super::activations::report_activations;
use super::lookups::{STEP_INTERVAL, get_directory, list_stored_buckets, load_file, prepare_directory};
use super::revocations::restore_revocations;
use super::seals::post_seals;
use super::submit_operation;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// The most consecutive activations of one bucket that a provider can restore.
pub(super) const MAX_ACTIVATION_COUNT: usize = 4;
/// It is short enough for a running provider to confirm within the ledger's restoration period of 15 s.
const LOSS_POLL_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(600));

/// This file exists from a loss until the ledger has the epoch of every stored lookup.
fn get_marker_path(session: &Session) -> PathBuf {
    get_directory(session).join("ledger-loss")
}

/// Starts a comparison of all stored lookups with the ledger. Call it before the feed cursor moves.
pub(super) fn report_ledger_loss(session: &Session) {
    std::fs::File::create(get_marker_path(session)).ok();
    session.lookups.ledger_loss.notify_one();
}

/// Repeats the restoration if the ledger lacked `bucket` in the last one. Call it for each epoch in the feed.
pub(super) fn track_epoch(session: &Session, bucket: &BucketId) {
    if session.lookups.lost_buckets.lock().contains(bucket) {
        session.lookups.ledger_loss.notify_one();
    }
}

/// Returns the proofs of the activations that led to the record of `bucket` at `record_index`, the earliest first.
pub(super) async fn fetch_activations(
    session: &Session,
    bucket: BucketId,
    mut record_index: u64,
) -> Result<Vec<RecordProof>, LedgerError> {
    let (ledger, mut proofs) = (&session.node.ledger, Vec::new());
    while let Some(proof) = ledger.prove_record(record_index + 1).await?
        && let Record::Migration(MigrationRecord::Activated { seal, .. }) = &proof.record
    {
        let source_epoch = seal.checkpoint.epoch;
        proofs.insert(0, proof);
        if source_epoch == 0 || proofs.len() == MAX_ACTIVATION_COUNT {
            break;
        }
        let Some(source) = ledger.prove_epoch(bucket, source_epoch).await? else { break };
        record_index = source.index;
    }
    Ok(proofs)
}

fn get_closure_path(session: &Session, bucket: &BucketId) -> PathBuf {
    get_directory(session).join(format!("closed/{bucket}"))
}

/// Lists the closed buckets whose stored proofs the ledger no longer accepts, with each closure's history index. Blocks.
pub(super) fn list_outdated_closures(session: &Session) -> io::Result<Vec<(BucketId, u64)>> {
    let files = match std::fs::read_dir(get_directory(session).join("closed")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let read_closure = |file: io::Result<std::fs::DirEntry>| {
        let proof = decode::<Vec<RecordProof>>(&std::fs::read(file.ok()?.path()).ok()?).ok()?.pop()?;
        let Record::Migration(MigrationRecord::Closed { bucket }) = proof.record else { return None };
        (!proof.has_certificate()).then_some((bucket, proof.index))
    };
    Ok(files.filter_map(read_closure).collect())
}

/// Stores the proofs of the last activations of `bucket`, followed by that of its closure at `record_index`.
pub(super) async fn store_closure(session: &Arc<Session>, bucket: BucketId, record_index: u64) -> io::Result<()> {
    let ledger = &session.node.ledger;
    let closure = ledger.prove_record(record_index).await.map_err(io::Error::other)?;
    let closure = closure.filter(|proof| proof.record == Record::Migration(MigrationRecord::Closed { bucket }));
    let Some((closure, entry)) = closure.zip(ledger.get_bucket(bucket).await.map_err(io::Error::other)?) else {
        // The ledger has pruned or lost the record. If the bucket is still closed, the feed brings another one.
        return match submit_operation(&session.node, Operation::Recovery(RecoveryOperation::RepeatClosure { bucket }))
            .await
        {
            Ok(_) | Err(LedgerError::Rejected(_)) => Ok(()),
            Err(error) => Err(io::Error::other(error)),
        };
    };
    let mut proofs = fetch_activations(session, bucket, entry.record_index).await.map_err(io::Error::other)?;
    proofs.push(closure);
    write_proofs(session, get_closure_path(session, &bucket), proofs).await
}

pub(super) async fn write_proofs(session: &Arc<Session>, path: PathBuf, proofs: Vec<RecordProof>) -> io::Result<()> {
    let session = session.clone();
    run_blocking(move || {
        prepare_directory(&session, path.parent().expect("the file is in a directory"))?;
        replace_locked_file(&path, |mut file| file.write_all(&encode(&proofs))).map(drop)
    })
    .await
}

async fn restore_closure(session: &Arc<Session>, bucket: BucketId) -> io::Result<()> {
    let task_session = session.clone();
    let load_proofs = move || {
        let bytes = std::fs::read(get_closure_path(&task_session, &bucket)).ok()?;
        // A log shows that the owner has used the bucket again after the loss.
        task_session.store.get_checkpoint(&bucket).ok()?.is_none().then(|| decode::<Vec<RecordProof>>(&bytes).ok())?
    };
    let Some(proofs) = run_blocking(load_proofs).await else { return Ok(()) };
    if is_bucket_open(session, bucket).await? {
        tracing::warn!(%bucket, "restoring a deletion that the ledger has lost");
        for proof in proofs {
            submit_proof(session, proof).await?;
        }
        if is_bucket_open(session, bucket).await? {
            return Err(io::Error::other(format!("the ledger does not accept the closure of bucket {bucket}")));
        }
    }
    Ok(())
}

async fn is_bucket_open(session: &Session, bucket: BucketId) -> io::Result<bool> {
    let answer = session.node.ledger.query_market(&MarketQuery::Agreement(bucket)).await.map_err(io::Error::other)?;
    Ok(matches!(answer, MarketAnswer::Agreement(Some(agreement)) if !agreement.is_closed))
}

pub(super) async fn submit_proof(session: &Session, proof: RecordProof) -> io::Result<()> {
    let operation = Operation::Migration(MigrationOperation::Restore(Box::new(proof)));
    submit_operation(&session.node, operation).await.map(drop).map_err(io::Error::other)
}

pub(super) async fn restore_epochs(session: Arc<Session>) -> Result<(), SessionError> {
    if get_marker_path(&session).exists() {
        session.lookups.ledger_loss.notify_one();
    }
    loop {
        wait_for_loss(&session).await;
        let mut backoff = RETRY_BACKOFF;
        while let Err(error) = restore_buckets(&session).await {
            tracing::warn!(%error, "cannot restore every record that the ledger has lost; retrying");
            timeout(backoff.take_delay(), wait_for_loss(&session)).await.ok();
        }
        if session.lookups.lost_buckets.lock().is_empty() {
            std::fs::remove_file(get_marker_path(&session)).ok();
        }
    }
}

/// The feed shows a loss only if that includes one of its records, and the ledger needs every provider's confirmation.
async fn wait_for_loss(session: &Session) {
    let poll_ledger = async {
        sleep(LOSS_POLL_INTERVAL).await;
        while !matches!(fetch_unrestored_loss(session).await, Ok(Some(_))) {
            sleep(LOSS_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        () = session.lookups.ledger_loss.notified() => {}
        () = poll_ledger => {}
    }
}

async fn fetch_unrestored_loss(session: &Session) -> io::Result<Option<u64>> {
    let query = MarketQuery::UnrestoredLoss(session.id());
    match session.node.ledger.query_market(&query).await.map_err(io::Error::other)? {
        MarketAnswer::UnrestoredLoss(time_ms) => Ok(time_ms),
        _ => Err(io::Error::other("the ledger's answer does not match the query")),
    }
}

/// Continues after an error, and returns the first one. It confirms the restoration if the ledger has answered for every
/// proof, because a proof that it does not accept must not keep the devices of all other owners waiting.
async fn restore_buckets(session: &Arc<Session>) -> io::Result<()> {
    let (task_session, loss_time_ms) = (session.clone(), fetch_unrestored_loss(session).await?);
    // The reports precede the confirmation, so two former primaries never confirm for a bucket that has left them.
    let mut errors = report_activations(session).await;
    errors.extend(restore_revocations(session).await?);
    for bucket in run_blocking(move || list_stored_buckets(&task_session)).await? {
        errors.extend(restore_bucket(session, bucket).await.err());
        errors.extend(restore_closure(session, bucket).await.err());
        sleep(STEP_INTERVAL).await;
    }
    let is_unanswered = |error: &io::Error| {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<LedgerError>());
        cause.is_some_and(|cause| !matches!(cause, LedgerError::Rejected(_)))
    };
    if let Some(loss_time_ms) = loss_time_ms.filter(|_| !errors.iter().any(is_unanswered)) {
        post_seals(session).await?;
        let operation = Operation::Recovery(RecoveryOperation::ConfirmRestoration { loss_time_ms });
        submit_operation(&session.node, operation).await.map_err(io::Error::other)?;
    }
    errors.into_iter().next().map_or(Ok(()), Err)
}

async fn restore_bucket(session: &Arc<Session>, bucket: BucketId) -> io::Result<()> {
    let task_session = session.clone();
    let Some((epoch, file)) = run_blocking(move || load_file(&task_session, &bucket)).await else { return Ok(()) };
    let mut activations = file.activations.into_iter();
    let (ledger, lost_buckets) = (&session.node.ledger, &session.lookups.lost_buckets);
    // In this order, no creation falls between the query and the insertion.
    lost_buckets.lock().insert(bucket);
    while let Some(entry) = ledger.get_bucket(bucket).await.map_err(io::Error::other)? {
        lost_buckets.lock().remove(&bucket);
        if entry.record.epoch >= epoch {
            break;
        }
        let Some(proof) = activations.next() else {
            return Err(io::Error::other(format!("the ledger does not accept epoch {epoch} of bucket {bucket}")));
        };
        tracing::warn!(%bucket, epoch, "restoring a migration that the ledger has lost");
        let result = submit_proof(session, proof.clone()).await;
        // If the ledger has refused or ignored the proof, the seal keeps another migration from replacing the lost epoch.
        if let Record::Migration(MigrationRecord::Activated { seal, .. }) = proof.record {
            let operation = Operation::Migration(MigrationOperation::Report(vec![MigrationStep::PostSeal(seal)]));
            submit_operation(&session.node, operation).await.map_err(io::Error::other)?;
        }
        result?;
    }
    Ok(())
}
