//! The proof that a migration continued a bucket's history exactly.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{FileFormat, format_json, format_time, to_malformed, verify_bucket_record};
use crate::error::check_field;
use crate::membership::LedgerSigners;
use crate::mmr::check_root;
use crate::{
    BucketId, BucketRecord, Digest, DirectVerifier, Genesis, NetworkId, Primaries, RecordProof, SignedCheckpoint,
    VerifyError,
};

/// Proves that the first checkpoint of an epoch has exactly the final size and root of the epoch before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContinuityFile {
    pub format: FileFormat,
    pub network: NetworkId,
    /// The old primaries' last checkpoint.
    pub seal: EpochCheckpoint,
    /// The new primaries' first checkpoint.
    pub first: EpochCheckpoint,
}

/// A checkpoint, and the ledger's record of the primaries in its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochCheckpoint {
    pub checkpoint: SignedCheckpoint,
    pub bucket_record: RecordProof,
}

impl ContinuityFile {
    /// Assembles a file without verifying it.
    pub fn new(network: NetworkId, seal: EpochCheckpoint, first: EpochCheckpoint) -> Self {
        Self { format: select_format([&seal, &first]), network, seal, first }
    }

    /// Returns indented JSON that ends with a newline.
    pub fn to_json(&self) -> String {
        format_json(self)
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<ContinuitySummary, VerifyError> {
        check_field("format", select_format([&self.seal, &self.first]), self.format)?;
        let (source, source_signers) = self.seal.verify(&self.network, genesis)?;
        let (target, target_signers) = self.first.verify(&self.network, genesis)?;
        let (seal, first) = (self.seal.checkpoint.checkpoint, self.first.checkpoint.checkpoint);
        let successor = seal.to_successor(first.epoch);
        let successor = successor.ok_or_else(|| to_malformed("seal is not a sealed checkpoint of an earlier epoch"))?;
        check_field("size of the first checkpoint", seal.size, first.size)?;
        check_root(&seal.root, first.root)?;
        check_field("first checkpoint", successor, first)?;
        Ok(ContinuitySummary {
            bucket: first.bucket,
            size: first.size,
            root: first.root,
            previous_epoch: source.epoch,
            previous_providers: source.primaries,
            epoch: target.epoch,
            providers: target.primaries,
            time_ms: self.first.bucket_record.time_ms,
            ledger_signers: source_signers.select_weaker(target_signers),
        })
    }
}

fn select_format(parts: [&EpochCheckpoint; 2]) -> FileFormat {
    if parts.iter().any(|part| part.bucket_record.has_certificate()) {
        return FileFormat::ContinuityV3;
    }
    let has_lock = parts.iter().any(|part| part.checkpoint.lock_key.is_some());
    if has_lock { FileFormat::ContinuityV2 } else { FileFormat::Continuity }
}

impl EpochCheckpoint {
    pub(super) fn verify(
        &self,
        network: &NetworkId,
        genesis: &Genesis,
    ) -> Result<(BucketRecord, LedgerSigners), VerifyError> {
        let (bucket, epoch) = (self.checkpoint.checkpoint.bucket, self.checkpoint.checkpoint.epoch);
        let (record, signers) = verify_bucket_record(&self.bucket_record, network, (bucket, epoch), genesis)?;
        self.checkpoint.clone().verify(network, &bucket, &record.primaries, &DirectVerifier).map(|_| (record, signers))
    }
}

/// What a valid [`ContinuityFile`] proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ContinuitySummary {
    pub bucket: BucketId,
    pub size: u64,
    pub root: Digest,
    pub previous_epoch: u32,
    pub previous_providers: Primaries,
    pub epoch: u32,
    pub providers: Primaries,
    /// The ledger time of the activation, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    pub ledger_signers: LedgerSigners,
}

impl fmt::Display for ContinuitySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { bucket, size, root, previous_epoch, epoch, .. } = self;
        let [old, new] = [self.previous_providers, self.providers]
            .map(|primaries| primaries.0.map(|provider| format!("{provider:.12}")).join(", "));
        writeln!(formatter, "Bucket {bucket} moved at {}.", format_time(self.time_ms))?;
        writeln!(formatter, "Epoch {previous_epoch} ({old}) ended at size {size} with root {root}.")?;
        writeln!(formatter, "Epoch {epoch} ({new}) started with exactly that size and root.")?;
        self.ledger_signers.fmt(formatter)
    }
}
