//! Keeps the ledger's proof of the latest revocation of each owner's devices, and returns it after an accepted loss.
//!
//! The ledger sends a proof's record only once in each epoch, so the files are no cache. `BUCKET` has the proof, and
//! `BUCKET.index` the history index of a later record whose proof is not stored yet.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bucketlog_proof::devices::RevocationRecord;
use bucketlog_proof::{BucketId, Record, RecordProof, decode, encode};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::lookups::{RETRY_INTERVAL, prepare_directory};
use super::restoration::{submit_proof, write_proofs};
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

const INDEX_SUFFIX: &str = ".index";

#[derive(Default)]
pub(super) struct PendingRevocations {
    /// The contents of the index files.
    indexes: Mutex<BTreeMap<BucketId, u64>>,
    wakeup: Notify,
}

fn get_directory(session: &Session) -> PathBuf {
    session.node.config.data_directory.join("revocations")
}

fn get_path(session: &Session, bucket: &BucketId, suffix: &str) -> PathBuf {
    get_directory(session).join(format!("{bucket}{suffix}"))
}

/// Lists the buckets that have a file with `suffix`. Blocks.
fn list_buckets(session: &Session, suffix: &str) -> io::Result<Vec<BucketId>> {
    let files = match fs::read_dir(get_directory(session)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(files.iter().filter_map(|file| file.file_name().to_str()?.strip_suffix(suffix)?.parse().ok()).collect())
}

fn load_proof(path: &Path) -> Option<RecordProof> {
    decode::<Vec<RecordProof>>(&fs::read(path).ok()?).ok()?.pop()
}

fn get_record<'a>(proof: &'a RecordProof, bucket: &BucketId) -> Option<&'a RevocationRecord> {
    let Record::Revocation(record) = &proof.record else { return None };
    (record.bucket == *bucket).then_some(record)
}

/// Queues the record at `record_index`. Call it before the feed cursor passes that record.
pub(super) fn track_revocation(session: &Session, bucket: BucketId, record_index: u64) {
    let mut indexes = session.lookups.revocations.indexes.lock();
    indexes.insert(bucket, record_index);
    let write_index = |()| fs::write(get_path(session, &bucket, INDEX_SUFFIX), encode(&record_index));
    if let Err(error) = prepare_directory(session, &get_directory(session)).and_then(write_index) {
        tracing::warn!(%bucket, %error, "cannot store the index of a revocation");
    }
    session.lookups.revocations.wakeup.notify_one();
}

pub(super) async fn store_revocations(session: Arc<Session>) -> Result<(), SessionError> {
    let (pending, task_session) = (&session.lookups.revocations, session.clone());
    run_blocking(move || {
        for bucket in list_buckets(&task_session, INDEX_SUFFIX).unwrap_or_default() {
            if let Ok(Ok(index)) = fs::read(get_path(&task_session, &bucket, INDEX_SUFFIX)).map(|bytes| decode(&bytes))
            {
                task_session.lookups.revocations.indexes.lock().entry(bucket).or_insert(index);
            }
        }
    })
    .await;
    loop {
        let (indexes, mut has_failed) = (pending.indexes.lock().clone(), false);
        for (bucket, index) in indexes {
            if let Err(error) = store_proof(&session, bucket, index).await {
                tracing::debug!(%bucket, %error, "cannot store the proof of a revocation");
                has_failed = true;
                continue;
            }
            let mut indexes = pending.indexes.lock();
            if indexes.get(&bucket) == Some(&index) {
                indexes.remove(&bucket);
                fs::remove_file(get_path(&session, &bucket, INDEX_SUFFIX)).ok();
            }
        }
        if has_failed { sleep(RETRY_INTERVAL).await } else { pending.wakeup.notified().await }
    }
}

/// Has no effect if the ledger has lost the record at `record_index`, or a later revocation whose proof is stored.
async fn store_proof(session: &Arc<Session>, bucket: BucketId, record_index: u64) -> io::Result<()> {
    let Some(proof) = session.node.ledger.prove_record(record_index).await.map_err(io::Error::other)? else {
        return Ok(());
    };
    let path = get_path(session, &bucket, "");
    let stored_path = path.clone();
    let Some(record) = get_record(&proof, &bucket) else { return Ok(()) };
    if let Some(stored_proof) = run_blocking(move || load_proof(&stored_path)).await
        && let Some(stored) = get_record(&stored_proof, &bucket)
        && !stored.revoked_keys.iter().all(|key| record.revoked_keys.contains(key))
    {
        if record.revocation.version <= stored.revocation.version {
            return Ok(());
        }
        // The record may follow a loss of the stored revocation, whose only proof it replaces.
        submit_proof(session, stored_proof).await?;
    }
    write_proofs(session, path, vec![proof]).await
}

/// Submits the latest proofs first, because those are the lost ones. Returns the errors of the submissions.
pub(super) async fn restore_revocations(session: &Arc<Session>) -> io::Result<Vec<io::Error>> {
    let task_session = session.clone();
    let list_files = move || {
        let paths = list_buckets(&task_session, "")?.into_iter().map(|bucket| get_path(&task_session, &bucket, ""));
        let mut files = Vec::from_iter(paths.filter_map(|path| Some((Reverse(load_proof(&path)?.time_ms), path))));
        files.sort_unstable();
        io::Result::Ok(files)
    };
    let mut errors = Vec::new();
    for (_, path) in run_blocking(list_files).await? {
        if let Some(proof) = run_blocking(move || load_proof(&path)).await {
            errors.extend(submit_proof(session, proof).await.err());
        }
    }
    Ok(errors)
}
