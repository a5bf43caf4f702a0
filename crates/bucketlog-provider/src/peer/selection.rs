//! Keeps a dialer running for each provider that the `LinkPlan` selects.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_rpc::ledger::FeedRecord;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::link::maintain_link;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::{Session, StartupCheck};

const PAGE_BUCKET_COUNT: usize = 256;
const PAGE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 10;

/// Starts and stops dialers. One that stops closes its link.
pub(crate) fn update_links(session: &Arc<Session>, startup_check: Option<&StartupCheck>) {
    // Holding the lock keeps an older selection from being applied after a newer one.
    let plan = session.peers.link_plan.lock();
    let selected = plan.select_peers();
    for peer in session.peers.peers.read().values() {
        let mut dialer = peer.dialer.lock();
        if !selected.contains(&peer.id) {
            *dialer = None;
        } else if dialer.is_none() {
            let cancellation = CancellationToken::new();
            *dialer = Some(cancellation.clone().drop_guard());
            let task = maintain_link(session.clone(), peer.clone(), cancellation, startup_check.cloned());
            session.spawn_task("dialer", task);
        }
    }
}

/// Requires that the shards have handled `records`.
pub(crate) fn track_partners(session: &Arc<Session>, records: &[FeedRecord]) {
    let mut plan = session.peers.link_plan.lock();
    if records.iter().fold(false, |is_changed, item| plan.apply_record(&item.record) | is_changed) {
        drop(plan);
        update_links(session, None);
    }
}

/// Starts the first pass over the buckets, and the task that continues it. A provider with few buckets ends it here.
pub(crate) async fn start_partner_passes(session: &Arc<Session>) -> Result<(), StorageError> {
    session.peers.link_plan.lock().start_pass();
    let cursor = scan_page(session, None).await?;
    session.spawn_task("partner passes", repeat_passes(session.clone(), cursor));
    Ok(())
}

async fn repeat_passes(session: Arc<Session>, mut cursor: Option<BucketId>) -> Result<(), SessionError> {
    loop {
        let start_time = Instant::now();
        while cursor.is_some() {
            sleep(PAGE_INTERVAL).await;
            cursor = scan_page(&session, cursor).await?;
            update_links(&session, None);
        }
        sleep(PAGE_INTERVAL + start_time.elapsed() * PAUSE_FACTOR).await;
        if session.peers.link_plan.lock().start_pass() {
            cursor = scan_page(&session, None).await?;
            update_links(&session, None);
        }
    }
}

/// Examines the buckets that follow `cursor`, and returns the next cursor unless the pass has ended.
async fn scan_page(session: &Arc<Session>, cursor: Option<BucketId>) -> Result<Option<BucketId>, StorageError> {
    let session = session.clone();
    run_blocking(move || {
        let buckets = session.store.list_buckets(cursor.as_ref(), PAGE_BUCKET_COUNT)?;
        // The partners of a bucket that cannot be read still dial this provider.
        let states = Vec::from_iter(buckets.iter().filter_map(|bucket| session.store.load_bucket(bucket).ok()?));
        let mut plan = session.peers.link_plan.lock();
        states.iter().for_each(|state| plan.observe_bucket(state));
        let cursor = buckets.get(PAGE_BUCKET_COUNT - 1).copied().filter(|_| !plan.are_all_partners_confirmed());
        if cursor.is_none() {
            plan.finish_pass();
        }
        Ok(cursor)
    })
    .await
}
