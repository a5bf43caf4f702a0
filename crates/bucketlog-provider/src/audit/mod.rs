//! Proves that this provider holds its blobs, and checks that its peers hold theirs. See `docs/reference/accountability.md`.

mod ages;
mod answer;
mod auditor;
mod challenges;
mod commitment;
mod declarations;
mod deletions;
mod escalation;
mod fetch_authorization;
mod hook;
mod possession;
mod recovery;
mod repair;
mod responder;
mod sample;
mod scrub;
mod supplies;

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::{AuditOperation, AuditRecord};
use bucketlog_proof::{BucketId, Operation};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::storage::BucketState;
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

pub(crate) use self::ages::record_copy;
pub(crate) use self::answer::build_answer;
pub(crate) use self::challenges::start_answer;
pub(crate) use self::deletions::serve_deletion;
pub(crate) use self::fetch_authorization::{limit_fetch, limit_fetch_locally, witness_supply};
pub(crate) use self::hook::limit_read;
pub use self::hook::{BlobHook, RepairMode};
pub(crate) use self::possession::is_payer_or_manager;
pub(crate) use self::recovery::report_refused_fetch;
pub(crate) use self::repair::repair_entry;
pub(crate) use self::responder::{PeerAudit, answer_peer_audit};
use crate::metrics::Counter;
use crate::reader::{ReadError, ReadThreads};
use crate::session::Session;
use crate::{ledger, service};

/// The period of the auditor, the scrubber and the recovery checks.
const TICK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Audits {
    pub counters: AuditCounters,
    pub supplies: supplies::SupplyRecord,
    pub claims: possession::PendingClaims,
    ages: ages::EntryAges,
    attempts: challenges::Attempts,
    declarations: declarations::Declarations,
    leases: fetch_authorization::Leases,
    recovery: recovery::RecoveryState,
    transfers: repair::Transfers,
}

#[derive(Default)]
pub(crate) struct AuditCounters {
    pub passed_samples: Counter,
    pub failed_audits: Counter,
    pub escalations: Counter,
    pub answered_challenges: Counter,
    pub declared_losses: Counter,
    pub refused_fetches: Counter,
    pub scrubbed_bytes: Counter,
}

pub(crate) fn spawn_tasks(session: &Arc<Session>) {
    session.spawn_task("recovery status", recovery::follow_period(session.clone()));
    session.spawn_task("recovery period", recovery::maintain_recovery(session.clone()));
    session.spawn_task("entry ages", ages::record_positions(session.clone()));
    session.spawn_task("possession claims", possession::submit_claims(session.clone()));
    session.spawn_task("supply reports", supplies::submit_reports(session.clone()));
    session.spawn_task("auditor", auditor::audit_peers(session.clone()));
    session.spawn_task("scrubber", scrub::scrub_store(session.clone()));
    for disk_index in 0..session.node.config.extra_data_directories.len() {
        session.spawn_task("bulk scrubber", scrub::scrub_bulk_disk(session.clone(), disk_index));
    }
    session.spawn_task("footers", scrub::write_footers(session.clone()));
    session.spawn_task("repairs", repair::repair_damage(session.clone()));
    session.spawn_task("foreign segments", recovery::remove_foreign_segments(session.clone()));
}

/// Handles a record of this provider's feed.
pub(crate) fn handle_record(session: &Arc<Session>, record: &AuditRecord) {
    match record {
        // The challenges in a backlog have probably ended. The reply to the next heartbeat has those that have not.
        AuditRecord::ChallengeStarted { case, challenge } if session.feed.is_current() => {
            start_answer(session, *case, challenge);
        }
        AuditRecord::RecoveryStarted { .. } => session.audits.recovery.period_change.notify_one(),
        AuditRecord::ChallengePassed { provider, .. } if *provider != session.id() => {
            session.audits.supplies.report_trigger.notify_one();
        }
        _ => {}
    }
}

/// Starts at a random phase, so that providers that start together do not tick together.
fn create_ticker() -> Interval {
    let mut ticker = interval_at(Instant::now() + TICK_INTERVAL.mul_f64(rand::random()), TICK_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticker
}

async fn submit_audit(session: &Session, operation: AuditOperation) -> Result<Outcome, LedgerError> {
    ledger::submit_operation(&session.node, Operation::Audit(operation)).await
}

/// Runs `read`, with repairs, once the bucket's stored checkpoint has reached `min_round`.
async fn read_at_round<T: Send + 'static>(
    session: &Arc<Session>,
    threads: &ReadThreads,
    (bucket, min_round): (BucketId, u64),
    read: impl FnOnce(&Session, BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
) -> Result<T, ReadError> {
    let read = move |session: &Session, state: BucketState| match state.checkpoint.round < min_round {
        true => Err(Refusal::CatchingUp.into()),
        false => read(session, state),
    };
    match threads.read_with_repair(session, bucket, read.clone()).await {
        Err(ReadError::Refused(Refusal::CatchingUp)) => {
            service::wait_for_round(session, bucket, min_round, false).await?;
            threads.read_with_repair(session, bucket, read).await
        }
        result => result,
    }
}
