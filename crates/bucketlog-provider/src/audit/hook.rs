//! The seam through which tests make a provider behave as if it had discarded or altered blobs.

use std::fmt::Debug;

use bucketlog_proof::audit::{Exoneration, ExonerationGround};
use bucketlog_proof::{BucketId, Checkpoint, LogRange};
use bucketlog_protocol::api::MAX_RANGE_ENTRIES;
use bucketlog_protocol::{LogReader, StorageError};

use crate::session::Session;

/// Applies to every read of a blob for a client, a peer, an audit or a challenge.
pub trait BlobHook: Debug + Send + Sync {
    /// Returns false to make entry `sequence` of the log that ends at `checkpoint` read as damaged.
    fn is_blob_available(&self, checkpoint: &Checkpoint, sequence: u64) -> bool;

    /// May change a range that a peer is about to copy.
    fn intercept_range(&self, _range: &mut LogRange) {}

    fn get_repair_mode(&self) -> RepairMode;

    /// Returns true to keep every recovery period open, and to claim a later deletion against every challenge.
    fn is_evasive(&self) -> bool {
        false
    }

    /// Called after a peer has supplied the entry.
    fn handle_repair(&self, bucket: &BucketId, sequence: u64);
}

/// What a provider does about an entry that it cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "test-hooks"), expect(dead_code, reason = "only a hook selects the other modes"))]
pub enum RepairMode {
    None,
    FetchOnly,
    /// Fetches the entry, and declares its loss if no peer supplies it. A provider without a hook does this.
    DeclareAndFetch,
}

/// Returns how many of `max_count` entries from `first_sequence` on the hook allows to be read.
pub(crate) fn limit_read(
    session: &Session,
    checkpoint: &Checkpoint,
    first_sequence: u64,
    max_count: u64,
) -> Result<u64, StorageError> {
    let Some(hook) = &session.node.config.blob_hook else { return Ok(max_count) };
    let mut sequences = (first_sequence..checkpoint.size).take(max_count.min(MAX_RANGE_ENTRIES) as usize);
    match sequences.position(|sequence| !hook.is_blob_available(checkpoint, sequence)) {
        None => Ok(max_count),
        Some(0) => Err(StorageError::DamagedEntry { bucket: checkpoint.bucket, sequence: first_sequence }),
        Some(count) => Ok(count as u64),
    }
}

pub(super) fn is_evasive(session: &Session) -> bool {
    session.node.config.blob_hook.as_ref().is_some_and(|hook| hook.is_evasive())
}

/// Returns the claim that the provider has copied only a part of the last round of `bucket`. Blocks.
pub(super) fn claim_later_deletion(session: &Session, bucket: &BucketId) -> Option<Exoneration> {
    let later = session.store.get_checkpoint(bucket).ok()??;
    let held = session.store.find_earliest_checkpoint(bucket, later.checkpoint.size.checked_sub(2)?).ok()??;
    Some(Exoneration { checkpoint: Some(held.signed), ground: ExonerationGround::LaterDeletion(Box::new(later)) })
}
