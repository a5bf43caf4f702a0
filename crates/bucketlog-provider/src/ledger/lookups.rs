//! Stores the ledger's signed lookup of each bucket that has moved, for devices that ask during a ledger outage.
//!
//! The files are a cache: a lookup is verified when it is loaded, and a missing directory is filled again.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_fs::{create_directory, replace_locked_file};
use bucketlog_proof::migration::MigrationRecord;
use bucketlog_proof::{BucketId, BucketLookup, DirectVerifier, Record, RecordProof, decode, encode};
use bucketlog_protocol::storage::{LogReader, Role};
use bucketlog_rpc::ledger::FeedRecord;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::restoration::{fetch_activations, list_outdated_closures, restore_epochs, store_closure, track_epoch};
use super::revocations::{PendingRevocations, store_revocations, track_revocation};
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// The pause after each lookup and each page of the scan, which bounds the load on the ledger and the disk.
pub(super) const STEP_INTERVAL: Duration = Duration::from_millis(10);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const SCAN_PAGE_LENGTH: usize = 256;

#[derive(Default)]
pub(crate) struct StoredLookups {
    /// The buckets whose files are outdated, each with the history index of its closure, if any.
    outdated: Mutex<BTreeMap<BucketId, Option<u64>>>,
    pub(super) revocations: PendingRevocations,
    /// Set if a provider's address has changed since the files were last scanned.
    has_new_address: AtomicBool,
    wakeup: Notify,
    pub(super) ledger_loss: Notify,
    /// The buckets with a stored lookup whose creation the ledger has lost. A repeated sign-up creates them again.
    pub(super) lost_buckets: Mutex<BTreeSet<BucketId>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LookupFile {
    lookup: BucketLookup,
    pub activations: Vec<RecordProof>,
}

pub(super) fn get_directory(session: &Session) -> PathBuf {
    session.node.config.data_directory.join("lookups")
}

/// Creates `directory`, which is in the data directory, unless a volume has been mounted over the data directory. Blocks.
pub(super) fn prepare_directory(session: &Session, directory: &Path) -> io::Result<()> {
    session.store.check_directories().map_err(io::Error::other)?;
    create_directory(directory)
}

/// This file exists while no lookup is outdated. Without it, the next start scans the buckets. Releases up to 0.4, which
/// can leave proofs with a single signature, used other names.
fn get_marker_path(session: &Session) -> PathBuf {
    get_directory(session).join("complete-3")
}

fn get_lookup_path(session: &Session, bucket: &BucketId) -> PathBuf {
    get_directory(session).join(format!("{bucket:.2}/{bucket}"))
}

/// Queues the buckets that `records` activate or close, and their revocations. Call it before the feed cursor passes them.
pub(super) fn track_lookups(session: &Session, records: &[FeedRecord]) {
    for item in records {
        let (bucket, closure_index) = match &item.record {
            Record::Bucket(record) => {
                track_epoch(session, &record.bucket);
                continue;
            }
            Record::Migration(MigrationRecord::Activated { target, .. }) => {
                track_epoch(session, &target.bucket);
                (target.bucket, None)
            }
            Record::Migration(MigrationRecord::Closed { bucket }) => (*bucket, Some(item.index)),
            Record::Revocation(record) => {
                track_revocation(session, record.bucket, item.index);
                continue;
            }
            _ => continue,
        };
        let mut outdated = session.lookups.outdated.lock();
        if outdated.is_empty() {
            std::fs::remove_file(get_marker_path(session)).ok();
        }
        outdated.insert(bucket, closure_index);
        session.lookups.wakeup.notify_one();
    }
}

/// Requests a scan for lookups with a provider's former address. Call it before the feed cursor passes the change.
pub(crate) fn track_address_change(session: &Session) {
    let _guard = session.lookups.outdated.lock();
    std::fs::remove_file(get_marker_path(session)).ok();
    session.lookups.has_new_address.store(true, Ordering::Relaxed);
    session.lookups.wakeup.notify_one();
}

/// Returns the stored lookup of `bucket` and its epoch, unless it is missing or damaged. Blocks.
pub(crate) fn load_lookup(session: &Session, bucket: &BucketId) -> Option<(u32, BucketLookup)> {
    load_file(session, bucket).map(|(epoch, file)| (epoch, file.lookup))
}

pub(super) fn load_file(session: &Session, bucket: &BucketId) -> Option<(u32, LookupFile)> {
    let file: LookupFile = decode(&std::fs::read(get_lookup_path(session, bucket)).ok()?).ok()?;
    let (record, _) = file.lookup.verify(bucket, &session.node.genesis, &DirectVerifier).ok()?;
    Some((record.epoch, file))
}

/// Lists the buckets that have a file. Blocks.
pub(super) fn list_stored_buckets(session: &Session) -> io::Result<Vec<BucketId>> {
    let mut buckets = Vec::new();
    prepare_directory(session, &get_directory(session))?;
    for entry in std::fs::read_dir(get_directory(session))? {
        let path = entry?.path();
        for file in path.is_dir().then(|| std::fs::read_dir(path)).transpose()?.into_iter().flatten() {
            buckets.extend(file?.file_name().to_str().and_then(|name| name.parse::<BucketId>().ok()));
        }
    }
    Ok(buckets)
}

pub(crate) async fn store_lookups(session: Arc<Session>) -> Result<(), SessionError> {
    session.spawn_task("lost migrations", restore_epochs(session.clone()));
    session.spawn_task("revocations", store_revocations(session.clone()));
    let (lookups, has_marker) = (&session.lookups, get_marker_path(&session).exists());
    lookups.has_new_address.fetch_or(!has_marker, Ordering::Relaxed);
    let is_complete = has_marker || (scan_buckets(&session).await & scan_closures(&session).await);
    loop {
        if lookups.has_new_address.swap(false, Ordering::Relaxed) {
            scan_addresses(&session).await;
        }
        let next = lookups.outdated.lock().pop_first();
        let Some((bucket, closure_index)) = next else {
            if is_complete {
                write_marker(&session).await;
            }
            lookups.wakeup.notified().await;
            continue;
        };
        if let Err(error) = update_file(&session, bucket, closure_index).await {
            tracing::debug!(%bucket, %error, "cannot store a bucket lookup");
            lookups.outdated.lock().entry(bucket).or_insert(closure_index);
            sleep(RETRY_INTERVAL).await;
        } else if closure_index.is_none() {
            sleep(STEP_INTERVAL).await;
        }
    }
}

/// A failure only costs a scan at the next start.
async fn write_marker(session: &Arc<Session>) {
    let session = session.clone();
    run_blocking(move || {
        if prepare_directory(&session, &get_directory(&session)).is_err() {
            return;
        }
        let outdated = session.lookups.outdated.lock();
        let is_current = outdated.is_empty() && !session.lookups.has_new_address.load(Ordering::Relaxed);
        is_current.then(|| std::fs::File::create(get_marker_path(&session)));
    })
    .await
}

async fn update_file(session: &Arc<Session>, bucket: BucketId, closure_index: Option<u64>) -> io::Result<()> {
    let path = get_lookup_path(session, &bucket);
    if let Some(closure_index) = closure_index {
        let store = session.store.clone();
        run_blocking(move || store.check_directories().is_ok() && std::fs::remove_file(path).is_ok()).await;
        return store_closure(session, bucket, closure_index).await;
    }
    let Some(lookup) = session.node.ledger.lookup_bucket(bucket).await.map_err(io::Error::other)? else {
        return Ok(());
    };
    let activations = fetch_activations(session, bucket, lookup.bucket.index).await.map_err(io::Error::other)?;
    let session = session.clone();
    run_blocking(move || {
        // The ledger may have lost the stored epoch.
        if let Record::Bucket(record) = &lookup.bucket.record
            && load_file(&session, &bucket).is_some_and(|(epoch, _)| epoch > record.epoch)
        {
            return Ok(());
        }
        prepare_directory(&session, path.parent().expect("the file is in a directory"))?;
        replace_locked_file(&path, |mut file| file.write_all(&encode(&LookupFile { lookup, activations }))).map(drop)
    })
    .await
}

/// Queues each bucket that may have moved and lacks a current lookup. Returns false if the store failed.
async fn scan_buckets(session: &Arc<Session>) -> bool {
    let mut after = None;
    loop {
        let session = session.clone();
        let scan_page = move || {
            let buckets = session.store.list_buckets(after.as_ref(), SCAN_PAGE_LENGTH)?;
            for bucket in &buckets {
                let Some(state) = session.store.load_bucket(bucket)? else { continue };
                let min_epoch = state.info.record.epoch + u32::from(matches!(state.info.role, Role::Retired));
                if min_epoch > 0 && load_lookup(&session, bucket).is_none_or(|(epoch, _)| epoch < min_epoch) {
                    session.lookups.outdated.lock().entry(*bucket).or_insert(None);
                }
            }
            Ok::<_, bucketlog_protocol::StorageError>(buckets.last().copied())
        };
        match run_blocking(scan_page).await {
            Ok(Some(last)) => after = Some(last),
            result => return result.is_ok(),
        }
        sleep(STEP_INTERVAL).await;
    }
}

/// Queues each closure whose stored proof has a single signature. Returns false if the files cannot be listed.
async fn scan_closures(session: &Arc<Session>) -> bool {
    let task_session = session.clone();
    let Ok(closures) = run_blocking(move || list_outdated_closures(&task_session)).await else { return false };
    session.lookups.outdated.lock().extend(closures.into_iter().map(|(bucket, index)| (bucket, Some(index))));
    true
}

/// Queues each bucket whose stored lookup has a peer's former address.
async fn scan_addresses(session: &Arc<Session>) {
    for prefix in 0..=u8::MAX {
        let session = session.clone();
        run_blocking(move || {
            let is_outdated = |proof: &RecordProof| {
                matches!(&proof.record, Record::Provider(record) if session.peers.has_other_address(record))
            };
            let files = std::fs::read_dir(get_directory(&session).join(format!("{prefix:02x}"))).into_iter().flatten();
            for bucket in files.filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok()) {
                if load_lookup(&session, &bucket).is_some_and(|(_, lookup)| lookup.providers.iter().any(is_outdated)) {
                    session.lookups.outdated.lock().entry(bucket).or_insert(None);
                }
            }
        })
        .await;
    }
}
