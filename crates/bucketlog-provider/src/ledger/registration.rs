//! The provider's own record on the ledger.

use std::time::Duration;

use bucketlog_proof::Operation;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::recovery::{LaterIncarnations, RecoveryOperation};
use bucketlog_proof::transaction::Registration;
use bucketlog_protocol::Losses;
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::ProviderEntry;
use bucketlog_store::{Loss, Store};

use super::submit_operation;
use crate::blocking::run_blocking;
use crate::disk_consent::{remove_consent, save_consent};
use crate::error::SessionError;
use crate::node::Node;
use crate::session::Session;
use crate::{RunError, metadata};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Registers the incarnation after that of `entry`, for a disk that is new, has lost state or was superseded.
/// Waits for as long as the ledger is down.
pub(crate) async fn register_incarnation(
    node: &Node,
    store: &Store,
    entry: Option<ProviderEntry>,
) -> Result<u32, SessionError> {
    let incarnation = entry.as_ref().map_or(0, |entry| entry.record.incarnation).saturating_add(1);
    let position = entry.as_ref().and_then(|entry| entry.position);
    let (losses, last_incarnation) = (metadata::load_losses(store)?, metadata::load_last_incarnation(store)?);
    // After a crash before the disk has stored the registration, the disk looks superseded.
    save_consent(&node.config, store).await?;
    register_provider(node, incarnation, entry).await?;
    let mut later = Vec::new();
    for last_incarnation in losses.list_last_incarnations(last_incarnation) {
        later.push((last_incarnation, fetch_later_incarnations(node, last_incarnation).await));
    }
    let covers_position = |position: &_| store.covers_position(position);
    match (store.get_loss(), losses.to_successor(incarnation, position, later, covers_position)) {
        (Loss::Buckets(buckets), Some(losses)) => {
            let losses = declare_incarnation(node, incarnation, losses).await?;
            metadata::save_bucket_loss(store, incarnation, losses, buckets)?;
        }
        _ => {
            let losses = declare_incarnation(node, incarnation, Losses::from_total_loss(incarnation)).await?;
            metadata::save_total_loss(store, incarnation, &losses)?;
        }
    }
    let store = store.clone();
    run_blocking(move || store.acknowledge_lost_state()).await?;
    tracing::info!(incarnation, "registered on the ledger");
    Ok(incarnation)
}

/// Compares the disk with the ledger's record and last anchor, and updates the record's address.
pub(super) async fn check_registration(session: &Session) -> Result<(), SessionError> {
    let (node, incarnation) = (&*session.node, session.identity.incarnation);
    // Only an accepted loss removes registrations. They stay undeclared, because their claims may be lost too.
    let entry = loop {
        let mut known = get_own_entry(node).await;
        if let Some(entry) = known.take_if(|entry| entry.record.incarnation >= incarnation) {
            break entry;
        }
        let lost_incarnation = known.as_ref().map_or(0, |entry| entry.record.incarnation) + 1;
        tracing::warn!(incarnation = lost_incarnation, "repeating a registration that the ledger has lost");
        register_provider(node, lost_incarnation, known).await?;
    };
    if entry.record.incarnation > incarnation {
        let reason = format!("the disk has incarnation {incarnation}, the ledger {}", entry.record.incarnation);
        return Err(SessionError::Unconfirmed(reason));
    }
    if let Some(position) = &entry.position {
        session.check_position(position, "the ledger").map_err(|error| SessionError::Unconfirmed(error.to_string()))?;
    }
    remove_consent(&node.config, &session.store).await?;
    if entry.record.address != node.config.advertised_address {
        register_provider(node, incarnation, Some(entry)).await?;
    }
    Ok(())
}

/// Waits for as long as the ledger is down.
pub(crate) async fn get_own_entry(node: &Node) -> Option<ProviderEntry> {
    loop {
        match node.ledger.get_provider(node.key.public_key()).await {
            Ok(entry) => return entry,
            Err(error) => tracing::warn!(%error, "cannot read the provider's record"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Replaces `entry`, the provider's latest record.
async fn register_provider(node: &Node, incarnation: u32, mut entry: Option<ProviderEntry>) -> Result<(), RunError> {
    loop {
        let previous_record_index = entry.as_ref().map(|entry| entry.record_index);
        let (operator, address) = (node.config.operator, node.config.advertised_address.clone());
        let registration = Registration { operator, address, incarnation, previous_record_index };
        let Err(error) = submit_operation(node, Operation::RegisterProvider(registration)).await else { return Ok(()) };
        // A change of status also replaces the record, after which the same registration is worth repeating.
        entry = get_own_entry(node).await;
        if matches!(error, LedgerError::Rejected(_))
            && entry.as_ref().map(|entry| entry.record_index) == previous_record_index
        {
            return Err(RunError::Registration(error.to_string()));
        }
        tracing::warn!(%error, "retrying the registration");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn fetch_later_incarnations(node: &Node, last_incarnation: u32) -> LaterIncarnations {
    let query = MarketQuery::LaterIncarnations(node.key.public_key(), last_incarnation);
    match repeat_until_answered(|| node.ledger.query_market(&query)).await {
        Ok(MarketAnswer::LaterIncarnations(later)) => later,
        _ => LaterIncarnations::Undeclared,
    }
}

/// Returns `losses` with `is_declared` set.
async fn declare_incarnation(node: &Node, incarnation: u32, losses: Losses) -> Result<Losses, RunError> {
    let intact_incarnation = losses.intact_incarnation.unwrap_or(incarnation);
    let operation = Operation::Recovery(RecoveryOperation::DeclareIncarnation { incarnation, intact_incarnation });
    let result = repeat_until_answered(|| submit_operation(node, operation.clone())).await;
    result.map_err(|error| RunError::Registration(error.to_string()))?;
    Ok(Losses { is_declared: true, ..losses })
}

/// Returns the first result that is a success or a rejection.
async fn repeat_until_answered<T, F: Future<Output = Result<T, LedgerError>>>(
    call: impl Fn() -> F,
) -> Result<T, LedgerError> {
    loop {
        match call().await {
            result @ (Ok(_) | Err(LedgerError::Rejected(_))) => return result,
            Err(error) => tracing::warn!(%error, "retrying a ledger call of the registration"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
