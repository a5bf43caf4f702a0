//! Repairs a delete or collapse entry of a former primary that must still answer a challenge. It gets no blob.

use std::sync::Arc;

use bucketlog_proof::audit::{Challenge, Exoneration, ExonerationGround, ExonerationScope};
use bucketlog_proof::{BucketRecord, DirectVerifier, EntryKind, MigrationRecord, PackedRange, ProviderId, Record};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::api::{FetchRequest, Refusal, read_range};
use bucketlog_rpc::encode_bytes;
use bytes::Bytes;

use super::answer::is_entry_lost;
use crate::peer;
use crate::reader::ReadError;
use crate::session::Session;

/// Replaces entry `sequence` with the first copy from a primary of `active` that matches the local leaf.
/// Returns false if none supplies one.
pub(super) async fn copy_deletion(
    session: &Arc<Session>,
    active: &BucketRecord,
    sequence: u64,
) -> Result<bool, ReadError> {
    let bucket = active.bucket;
    for primary in active.primaries.0.iter().filter(|primary| **primary != session.id()) {
        let Some(entry) = peer::fetch_entry(session, primary, bucket, sequence).await else { continue };
        let replace_entry = move |session: &Session| session.store.repair_entry(&bucket, sequence, &entry);
        if session.reader.challenge_threads.run_read(session, replace_entry).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns a verified exoneration for the lost delete or collapse entry `sequence`, if the primaries of `active` may
/// have collapsed it. A collapse entry increases the dead bytes of its epoch, so this searches for such an epoch.
pub(super) async fn prove_later_deletion(
    session: &Arc<Session>,
    challenge: &Challenge,
    active: &BucketRecord,
    sequence: u64,
) -> Option<(ExonerationScope, Exoneration)> {
    let (bucket, ledger) = (active.bucket, &session.node.ledger);
    let read_checkpoint = move |session: &Session| {
        let signed = session.store.get_checkpoint(&bucket).ok()??;
        is_entry_lost(session, &signed.checkpoint, sequence).ok()?.then_some(signed)
    };
    let stored = session.reader.challenge_threads.run_read(session, read_checkpoint).await?;
    let (mut epoch, mut last_checkpoints) = (active.epoch, Vec::new());
    for primary in &active.primaries.0 {
        last_checkpoints.extend(peer::fetch_checkpoint(session, primary, bucket).await.map(Box::new));
    }
    loop {
        let proof = ledger.prove_epoch(bucket, epoch).await.ok()??;
        let Record::Bucket(BucketRecord { primaries, .. }) = proof.record else { return None };
        let (first, previous_seal) = if epoch == stored.checkpoint.epoch {
            (stored.clone(), None)
        } else {
            match ledger.prove_record(proof.index + 1).await.ok()??.record {
                Record::Migration(MigrationRecord::Activated { seal, first_checkpoint, .. }) => {
                    (*first_checkpoint, Some(seal))
                }
                _ => return None,
            }
        };
        let scope = ExonerationScope { epoch, primaries, losses: Vec::new() };
        for ground in last_checkpoints.into_iter().map(ExonerationGround::LaterDeletion) {
            let exoneration = Exoneration { checkpoint: Some(first.clone()), ground };
            if exoneration.verify_in_scope(challenge, &scope, &session.identity.network, &DirectVerifier).is_ok() {
                return Some((scope, exoneration));
            }
        }
        let seal = previous_seal?;
        (epoch, last_checkpoints) = (seal.checkpoint.epoch, vec![seal]);
    }
}

/// Returns an encoded `FetchResponse<PackedRange>` with the first entry of `request`, for a `caller` that is no member.
/// A request beyond the log gets only the checkpoint.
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
            [] | [EntryKind::Delete | EntryKind::Collapse] => {
                Ok(encode_bytes(&response.convert_range::<PackedRange>()))
            }
            _ => Err(Refusal::Unauthorized.into()),
        }
    };
    session.reader.peer_threads.read_blobs(session, bucket, read).await
}
