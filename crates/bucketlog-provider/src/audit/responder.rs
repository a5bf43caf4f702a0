//! The question and answer of an audit between primaries.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::MAX_SAMPLE_COUNT;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::{BucketId, Digest, ProviderId};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::storage::BucketState;

use super::answer::read_entry;
use super::read_at_round;
use crate::reader::ReadError;
use crate::session::Session;

/// The response has one [`PeerAudit::hash_blob`] for each sequence number.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerAudit {
    pub bucket: BucketId,
    /// A round whose checkpoint contains all of `sequences`.
    pub min_round: u64,
    pub nonce: Digest,
    pub sequences: Vec<u64>,
}

impl PeerAudit {
    /// The key names the responder, so relaying the audit to the third primary yields another hash.
    pub(super) fn hash_blob(&self, responder: &ProviderId, blob: &[u8]) -> Digest {
        let key = hash_tagged("bucketlog/peer-audit/1", &(self.nonce, responder));
        Digest(blake3::keyed_hash(&key.0, blob).into())
    }
}

/// Answers `caller`, which must be a primary of the bucket. A damaged entry is repaired first.
pub(crate) async fn answer_peer_audit(
    session: &Arc<Session>,
    caller: ProviderId,
    audit: PeerAudit,
) -> Result<Vec<Digest>, Refusal> {
    check_limit("sequence count", audit.sequences.len(), MAX_SAMPLE_COUNT.into())
        .map_err(|error| Refusal::Invalid(error.to_string()))?;
    let (bucket, min_round, threads) = (audit.bucket, audit.min_round, &session.reader.peer_threads);
    let read = move |session: &Session, BucketState { info, checkpoint, .. }| {
        if !info.record.primaries.0.contains(&caller) {
            return Err(Refusal::Unauthorized.into());
        }
        let hash_entry = |&sequence: &u64| {
            if sequence >= checkpoint.size {
                return Err(Refusal::CatchingUp.into());
            }
            Ok(audit.hash_blob(&session.id(), &read_entry(session, &checkpoint, sequence)?.entry.blob))
        };
        audit.sequences.iter().map(hash_entry).collect()
    };
    // A primary that is behind answers for the entries that it has, without catching up first.
    match threads.read_with_repair(session, bucket, read.clone()).await {
        Err(ReadError::Refused(Refusal::CatchingUp)) => {
            Ok(read_at_round(session, threads, (bucket, min_round), read).await?)
        }
        result => Ok(result?),
    }
}
