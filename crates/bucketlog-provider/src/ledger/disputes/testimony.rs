//! What this provider can say about a disputed entry that is not in its log.

use bucketlog_proof::dispute::{DisputedEntry, NonInclusionStatement};
use bucketlog_protocol::storage::Role;
use bucketlog_protocol::{LogReader, Storage, StorageError};

use crate::session::Session;

/// Returns `None` if the log has the entry, or may lack it only because this provider is behind. Blocks.
pub(super) fn build_non_inclusion_statement(
    session: &Session,
    promise: &DisputedEntry,
) -> Result<Option<NonInclusionStatement>, StorageError> {
    let (store, bucket) = (&session.store, &promise.entry.bucket);
    let Some(state) = store.load_bucket(bucket)? else { return Ok(None) };
    let is_behind = state.pending.as_ref().is_some_and(|pending| pending.get_target().is_some())
        || session.identity.needs_recovery(&state.info);
    if is_behind || store.find_entry(bucket, &promise.entry.id())?.is_some() {
        return Ok(None);
    }
    // A round that is stalled here, or a full disk, could have kept this provider from voting for the entry.
    let is_withheld = state.pending.is_none()
        && matches!(state.info.role, Role::Active { .. })
        && !state.checkpoint.is_sealed
        && store.has_capacity()
        && session.feed.is_current()
        && promise.proposal.proposer != session.id();
    Ok(Some(NonInclusionStatement { case: promise.id(), is_withheld }))
}
