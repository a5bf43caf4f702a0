//! The record of which peer has fetched entries of which bucket, from which a client learns what its audit shows,
//! and the ledger what a release challenge shows.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::audit::AuditOperation;
use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_protocol::audit::supply::FetchCounters;
use foldhash::quality::RandomState;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::submit_audit;
use crate::error::SessionError;
use crate::session::Session;

/// Pairs of a peer and a bucket share this many counters. A collision can make an audit slower, but never pass.
const SLOT_COUNT: usize = 1 << 14;
/// The pause after a report or a failed query. Each report covers many challenges.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct SupplyRecord {
    hasher: RandomState,
    supplied: Box<[AtomicU64]>,
    supplied_in_outage: Box<[AtomicU64]>,
    /// The fetches that `supplied_in_outage` has counted in all slots.
    outage_supply_count: AtomicU64,
    /// Notified when a report may be due, or `outage_supply_count` has changed.
    pub(super) report_trigger: Notify,
}

impl Default for SupplyRecord {
    fn default() -> Self {
        // No value repeats after a restart.
        let initial_value = rand::random();
        let create_counters = || (0..SLOT_COUNT).map(|_| AtomicU64::new(initial_value)).collect();
        Self {
            hasher: RandomState::default(),
            supplied: create_counters(),
            supplied_in_outage: create_counters(),
            outage_supply_count: AtomicU64::new(0),
            report_trigger: Notify::new(),
        }
    }
}

impl SupplyRecord {
    pub fn get_counters(&self, peer: ProviderId, bucket: BucketId) -> FetchCounters {
        let index = self.get_index(peer, bucket);
        FetchCounters {
            supplied: self.supplied[index].load(Ordering::SeqCst),
            supplied_in_outage: self.supplied_in_outage[index].load(Ordering::SeqCst),
        }
    }

    pub(super) fn record_supply(&self, peer: ProviderId, bucket: BucketId) {
        self.supplied[self.get_index(peer, bucket)].fetch_add(1, Ordering::SeqCst);
    }

    pub(super) fn record_outage_supply(&self, peer: ProviderId, bucket: BucketId) {
        self.supplied_in_outage[self.get_index(peer, bucket)].fetch_add(1, Ordering::SeqCst);
        self.outage_supply_count.fetch_add(1, Ordering::SeqCst);
        self.report_trigger.notify_one();
    }

    fn get_index(&self, peer: ProviderId, bucket: BucketId) -> usize {
        self.hasher.hash_one((peer, bucket)) as usize % SLOT_COUNT
    }
}

/// Tells the ledger, whenever a peer's release challenge awaits it, since when this provider has had no part in a supply
/// without the ledger. An earlier process may have had one, so that period starts after the session does.
pub(super) async fn submit_reports(session: Arc<Session>) -> Result<(), SessionError> {
    let SupplyRecord { outage_supply_count, report_trigger, .. } = &session.audits.supplies;
    let get_supply_count = || outage_supply_count.load(Ordering::SeqCst);
    let (mut supply_count, mut start_time_ms) = (get_supply_count(), None);
    loop {
        let result = session.node.ledger.get_audit_status(session.id(), None).await;
        if supply_count != get_supply_count() {
            (supply_count, start_time_ms) = (get_supply_count(), None);
        } else if let Ok(status) = result {
            let since_time_ms = *start_time_ms.get_or_insert(status.time_ms);
            let Some(end_index) = status.supply_report_index else {
                report_trigger.notified().await;
                continue;
            };
            let report = AuditOperation::ReportNoOutageSupply { since_time_ms, end_index };
            if let Err(error) = submit_audit(&session, report).await {
                tracing::debug!(%error, "cannot submit a supply report");
            }
        }
        sleep(REPORT_INTERVAL).await;
    }
}
