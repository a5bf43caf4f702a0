//! One audit of the other primaries, and its failures.

use std::time::Duration;

use bucketlog_proof::audit::ByteRange;
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, Digest, ProviderId};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::storage::{BucketState, Role};
use foldhash::HashMap;
use tokio::time::timeout;

use super::PeerAudit;
use super::answer::read_entry;
use crate::peer;
use crate::reader::ReadError;
use crate::session::Session;

/// Allows the peer to catch up, or to declare a loss and repair it.
pub(super) const AUDIT_TIMEOUT: Duration = Duration::from_secs(5);

/// An audit of some entries, with their expected hashes from each of the other primaries.
pub(super) struct PreparedAudit {
    pub audit: PeerAudit,
    pub entry_bytes: Vec<ByteRange>,
    pub expected_hashes: HashMap<ProviderId, Vec<Digest>>,
}

impl PreparedAudit {
    /// Leaves out deleted entries. Requires that `sequences` lie below the stored checkpoint. Blocks.
    pub fn new(session: &Session, state: &BucketState, sequences: Vec<u64>) -> Result<Self, ReadError> {
        let (checkpoint, record) = (&state.checkpoint, &state.info.record);
        if !matches!(state.info.role, Role::Active { .. }) || checkpoint.epoch != record.epoch || checkpoint.is_sealed {
            return Err(Refusal::CatchingUp.into());
        }
        let nonce = Digest(generate_bytes());
        let mut audit = PeerAudit { bucket: record.bucket, min_round: checkpoint.round, nonce, sequences: Vec::new() };
        let (mut entry_bytes, mut expected_hashes) = (Vec::new(), HashMap::<_, Vec<_>>::default());
        for sequence in sequences {
            let stored = read_entry(session, checkpoint, sequence)?;
            if stored.deleted_by.is_some() {
                continue;
            }
            audit.sequences.push(sequence);
            let end = stored.byte_offset + u64::from(stored.entry.header.blob_length);
            entry_bytes.push(ByteRange { start: stored.byte_offset, end });
            for peer in record.primaries.0.into_iter().filter(|primary| *primary != session.id()) {
                expected_hashes.entry(peer).or_default().push(audit.hash_blob(&peer, &stored.entry.blob));
            }
        }
        Ok(Self { audit, entry_bytes, expected_hashes })
    }

    /// Returns `None` if `peer` passes within `answer_timeout`.
    pub async fn audit_peer(
        &self,
        session: &Session,
        peer: ProviderId,
        answer_timeout: Duration,
    ) -> Option<AuditFailure> {
        let (expected_hashes, PeerAudit { bucket, sequences, .. }) = (self.expected_hashes.get(&peer)?, &self.audit);
        let counters = &session.audits.counters;
        let hashes = timeout(answer_timeout, peer::call_audit(session, &peer, &self.audit)).await.ok().flatten();
        let hashes = hashes.unwrap_or_default();
        let failed_indexes = (0..sequences.len()).filter(|index| hashes.get(*index) != Some(&expected_hashes[*index]));
        let entries: Vec<_> = failed_indexes.map(|index| (sequences[index], self.entry_bytes[index])).collect();
        counters.passed_samples.add(sequences.len() - entries.len());
        counters.failed_audits.add(usize::from(!entries.is_empty()));
        (!entries.is_empty()).then_some(AuditFailure { peer, bucket: *bucket, entries })
    }
}

/// The entries for which a peer did not return the expected hash.
pub(super) struct AuditFailure {
    pub peer: ProviderId,
    pub bucket: BucketId,
    /// Each entry's sequence number and bytes. A peer that answers nothing fails all of them.
    pub entries: Vec<(u64, ByteRange)>,
}
