//! The copy of a record that a footer holds. Replay can use it in place of the record.
//!
//! The summary of a superseded update lacks its votes and its checkpoint's signatures. It expands to a valid update with an *unsigned*
//! checkpoint, which continues the log but proves nothing. The summary of any other record has its whole body.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BatchPosition, Checkpoint, Digest, InclusionPath, PublicKey, Signature, SignedCheckpoint, StatementSignature,
    encode,
};

use crate::index::Varint;
use crate::record::UpdateRecord;

/// Not a valid signer: the point has small order.
const NO_SIGNER: PublicKey = PublicKey([0; 32]);

/// A summary is an `Option` of this, followed by a record's body.
#[derive(BorshSerialize, BorshDeserialize)]
struct CheckpointSummary {
    /// The epoch, round, size, byte count and live byte count.
    counts: [Varint; 5],
    root: Digest,
    is_sealed: bool,
}

/// Returns the summary that expands to exactly `body`.
pub(crate) fn copy_record(body: &[u8]) -> Vec<u8> {
    [&encode(&None::<CheckpointSummary>), body].concat()
}

/// Returns the body in `summary`, unless that lacks signatures.
pub(crate) fn get_copied_body(mut summary: &[u8]) -> Option<&[u8]> {
    Option::<CheckpointSummary>::deserialize(&mut summary).ok()?.is_none().then_some(summary)
}

/// Returns the summary of an update whose votes and signatures are superseded.
pub(crate) fn summarize_update(mut record: UpdateRecord<'_>) -> Vec<u8> {
    let checkpoint = record.checkpoint.take().map(|signed| {
        let Checkpoint { epoch, round, size, byte_count, live_byte_count, root, is_sealed, .. } = signed.checkpoint;
        let counts = [epoch.into(), round, size, byte_count, live_byte_count].map(Varint);
        CheckpointSummary { counts, root, is_sealed }
    });
    encode(&(checkpoint, UpdateRecord { pending: None, ..record }))
}

/// Returns a body for the record of `summary`, which is no longer than the original one. Returns `None` if it is malformed.
pub(crate) fn expand_summary(mut summary: &[u8]) -> Option<Cow<'_, [u8]>> {
    let Some(CheckpointSummary { counts, root, is_sealed }) = Option::deserialize(&mut summary).ok()? else {
        return Some(summary.into());
    };
    let record: UpdateRecord = borsh::from_slice(summary).ok()?;
    let [epoch, round, size, byte_count, live_byte_count] = counts.map(|count| count.0);
    let (bucket, epoch) = (record.bucket, epoch.try_into().ok()?);
    let checkpoint = Checkpoint { bucket, epoch, round, size, byte_count, live_byte_count, root, is_sealed };
    let signature = StatementSignature {
        signer: NO_SIGNER,
        position: BatchPosition { incarnation: 0, boot_id: 0, journal_sequence: 0 },
        inclusion: InclusionPath { index: 0, size: 1, path: [].into() },
        signature: Signature([0; 64]),
    };
    let signed = SignedCheckpoint { checkpoint, signatures: [signature.clone(), signature], lock_key: None };
    Some(encode(&UpdateRecord { checkpoint: Some(Cow::Owned(signed)), ..record }).into())
}

/// Returns false if `signed` comes from a summary.
pub(crate) fn has_signatures(signed: &SignedCheckpoint) -> bool {
    signed.signatures[0].signer != NO_SIGNER
}
