//! The provider's own record on the ledger.

use std::time::Duration;

use bucketlog_proof::Operation;
use bucketlog_proof::transaction::Registration;
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::ProviderEntry;
use bucketlog_store::{Loss, Store};

use super::submit_operation;
use crate::error::SessionError;
use crate::node::{Node, run_blocking};
use crate::session::Session;
use crate::{RunError, metadata};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Registers the next incarnation for a disk that is new, has lost state or was superseded.
/// Waits for as long as the ledger is down.
pub(crate) async fn register_incarnation(node: &Node, store: &Store) -> Result<u32, SessionError> {
    let entry = get_own_entry(node).await;
    let incarnation = entry.as_ref().map_or(0, |entry| entry.record.incarnation).saturating_add(1);
    // The new incarnation's anchors replace this position, so it is checked first.
    let position = entry.as_ref().and_then(|entry| entry.position);
    let is_current = metadata::load_losses(store)?.intact_incarnation.is_some_and(|intact_incarnation| {
        intact_incarnation < incarnation
            && position
                .is_none_or(|position| position.incarnation < intact_incarnation || store.covers_position(&position))
    });
    register_provider(node, incarnation, entry).await?;
    match store.get_loss() {
        Loss::Buckets(buckets) if is_current => metadata::save_bucket_loss(store, incarnation, buckets)?,
        _ => metadata::save_total_loss(store, incarnation)?,
    }
    let store = store.clone();
    run_blocking(move || store.acknowledge_lost_state()).await?;
    tracing::info!(incarnation, "registered on the ledger");
    Ok(incarnation)
}

/// Compares the disk with the ledger's record and last anchor, and updates the record's address.
pub(super) async fn check_registration(session: &Session) -> Result<(), SessionError> {
    let (node, incarnation) = (&*session.node, session.identity.incarnation);
    let Some(entry) = get_own_entry(node).await.filter(|entry| entry.record.incarnation >= incarnation) else {
        let reason = format!("the ledger does not know incarnation {incarnation}, which this disk registered");
        return Err(RunError::Registration(reason).into());
    };
    if entry.record.incarnation > incarnation {
        let reason = format!("the disk has incarnation {incarnation}, the ledger {}", entry.record.incarnation);
        return Err(SessionError::Superseded(reason));
    }
    if let Some(position) = &entry.position {
        session.check_position(position, "the ledger")?;
    }
    if entry.record.address != node.config.advertised_address {
        register_provider(node, incarnation, Some(entry)).await?;
    }
    Ok(())
}

async fn get_own_entry(node: &Node) -> Option<ProviderEntry> {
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
