//! Repairs a delete or collapse entry of a former primary that must still answer a challenge. It gets no blob.

use std::sync::Arc;

use bucketlog_proof::{BucketRecord, EntryKind, PackedRange, ProviderId};
use bucketlog_protocol::api::{FetchRequest, Refusal, read_range};
use bucketlog_rpc::encode_bytes;
use bytes::Bytes;

use crate::peer;
use crate::reader::ReadError;
use crate::session::Session;

/// Replaces entry `sequence` with the first copy from a primary of `active` that matches the local leaf.
pub(super) async fn copy_deletion(
    session: &Arc<Session>,
    active: &BucketRecord,
    sequence: u64,
) -> Result<(), ReadError> {
    let bucket = active.bucket;
    for primary in active.primaries.0.iter().filter(|primary| **primary != session.id()) {
        let Some(entry) = peer::fetch_entry(session, primary, bucket, sequence).await else { continue };
        let replace_entry = move |session: &Session| session.store.repair_entry(&bucket, sequence, &entry);
        if session.reader.challenge_threads.run_read(session, replace_entry).await? {
            break;
        }
    }
    Ok(())
}

/// Returns an encoded `FetchResponse<PackedRange>` with the first entry of `request`, for a `caller` that is no member.
pub(crate) async fn serve_deletion(
    session: &Arc<Session>,
    caller: ProviderId,
    FetchRequest { bucket, first_sequence, .. }: FetchRequest,
) -> Result<Bytes, ReadError> {
    let status = session.node.ledger.get_audit_status(caller, None).await;
    if !status.is_ok_and(|status| status.challenges.iter().any(|(_, item)| item.request.bucket() == bucket)) {
        return Err(Refusal::Unauthorized.into());
    }
    let read = move |session: &Session, _| {
        let response = read_range(&session.store, &bucket, first_sequence, 1)?;
        let kinds = response.range.iter().flat_map(|range| &range.entries).map(|entry| entry.header.kind);
        match Vec::from_iter(kinds)[..] {
            [EntryKind::Delete | EntryKind::Collapse] => Ok(encode_bytes(&response.convert_range::<PackedRange>())),
            _ => Err(Refusal::Unauthorized.into()),
        }
    };
    session.reader.peer_threads.read_bucket(session, bucket, read).await
}
