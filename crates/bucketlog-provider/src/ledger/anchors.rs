//! Posts an anchor, or a heartbeat if there is no new checkpoint, once a second, and reads the ledger's clock.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::mmr::get_empty_root;
use bucketlog_proof::{AnchorRecord, BatchPosition, Operation};
use bucketlog_protocol::{Input, Storage, StorageError};
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;
use bucketlog_store::{Anchor, Store};
use futures::FutureExt;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::peer_positions::post_peer_positions;
use super::registration::check_registration;
use super::submit_operation;
use crate::audit;
use crate::blocking::run_blocking;
use crate::disk_confirmation::LedgerTime;
use crate::error::SessionError;
use crate::node::Node;
use crate::session::{Session, StartupCheck};

const ANCHOR_INTERVAL: Duration = Duration::from_secs(1);
const CLOCK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn post_anchors(session: Arc<Session>, startup_check: StartupCheck) -> Result<(), SessionError> {
    // The first heartbeat would overwrite the position that this check needs.
    if let Err(error) = tokio::try_join!(check_registration(&session), read_ledger_clock(&session).map(Ok)) {
        session.report_error(error);
        return Ok(());
    }
    session.spawn_task("ledger clock", follow_ledger_clock(session.clone()));
    session.ledger_confirmation.record_registration();
    let mut startup_check = Some(startup_check);
    let store = &session.store;
    let backlog = Arc::new(Notify::new());
    session.spawn_task("peer positions", post_peer_positions(session.clone(), backlog.clone()));
    // `may_have_backlog` holds from a start, a failure or a delay until the first anchor sealed after it is posted.
    let (mut is_failing, mut may_have_backlog) = (false, true);
    loop {
        let start_time = Instant::now();
        let is_repeated = !store.list_unconfirmed_anchors().is_empty();
        let anchor = prepare_anchor(store).await?;
        let is_empty = anchor.is_none() && session.position_claim.is_unclaimed();
        let record = AnchorRecord {
            provider: session.id(),
            position: BatchPosition {
                incarnation: session.identity.incarnation,
                boot_id: session.identity.boot_id,
                journal_sequence: if is_empty { 0 } else { store.get_durable_sequence() },
            },
            checkpoint_count: anchor.as_ref().map_or(0, |anchor| anchor.checkpoint_count),
            root: anchor.as_ref().map_or_else(get_empty_root, |anchor| anchor.root),
        };
        let result = submit_operation(&session.node, Operation::PostAnchor(record)).await;
        // The ledger now refuses each copy of the disk from before this start.
        drop(startup_check.take());
        if let Err(error) = &result
            && !is_failing
        {
            tracing::warn!(%error, "cannot post anchors");
        }
        if let Ok(Outcome::Challenges(challenges)) = &result {
            challenges.iter().for_each(|(case, challenge)| audit::start_answer(&session, *case, challenge));
        }
        is_failing = result.is_err();
        // A submission retries, so it succeeds after an outage that is shorter than its timeout.
        let is_delayed = start_time.elapsed() > ANCHOR_INTERVAL;
        if (may_have_backlog || is_delayed) && !is_failing && anchor.is_some() {
            backlog.notify_one();
        }
        may_have_backlog = is_failing || is_delayed || (may_have_backlog && is_repeated);
        if !is_failing && !is_empty {
            session.position_claim.confirm_claim(store)?;
        }
        match result {
            Ok(_) if anchor.is_some() => {
                store.confirm_anchor(&record.root)?;
                session.counters.anchors.add(1);
                if !store.list_unconfirmed_anchors().is_empty() {
                    continue;
                }
            }
            Err(LedgerError::Rejected(_)) => check_registration(&session).await?,
            _ => {}
        }
        tokio::select! {
            () = sleep_until(start_time + ANCHOR_INTERVAL) => {}
            () = session.position_claim.wait_for_request(), if is_empty => {}
        }
    }
}

async fn follow_ledger_clock(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        sleep(CLOCK_INTERVAL).await;
        // Several delayed readings in a row would backdate receipts.
        _ = timeout(CLOCK_INTERVAL, read_ledger_clock(&session)).await;
    }
}

/// Passes the ledger's time to the shards, which date their receipts by it, unless the query fails.
async fn read_ledger_clock(session: &Session) {
    let request_us = session.shards.clock_origin.elapsed().as_micros() as u64;
    let Some(time_ms) = fetch_ledger_time(&session.node).await else { return };
    *session.ledger_confirmation.time.lock() = LedgerTime::new(time_ms);
    session.node.ledger_route.record_answer();
    session.shards.broadcast_input(Input::LedgerTime { time_ms });
    session.shards.broadcast_input(Input::LedgerTimeBound { time_ms, request_us });
}

pub(crate) async fn fetch_ledger_time(node: &Node) -> Option<u64> {
    let Ok(MarketAnswer::Time(time_ms)) = node.ledger.query_market(&MarketQuery::Time).await else { return None };
    Some(time_ms)
}

/// Returns the oldest anchor that the ledger has not confirmed, or else a new one. It is durable on return.
async fn prepare_anchor(store: &Store) -> Result<Option<Anchor>, StorageError> {
    let anchor = match store.list_unconfirmed_anchors().into_iter().next() {
        Some(anchor) => Some(anchor),
        None => {
            let store = store.clone();
            run_blocking(move || store.seal_anchor()).await?
        }
    };
    if let Some(anchor) = &anchor {
        store.wait_until_durable(anchor.sequence).await?;
    }
    Ok(anchor)
}
