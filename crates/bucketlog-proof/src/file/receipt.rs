//! The proof that a provider acknowledged a write.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{FileFormat, format_json, format_time, verify_bucket_record};
use crate::error::check_field;
use crate::membership::LedgerSigners;
use crate::{
    BucketId, Digest, DirectVerifier, EntryHeader, Genesis, NetworkId, ProviderId, Receipt, RecordProof, VerifyError,
};

/// Proves that a primary promised to include an entry in a bucket's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptFile {
    pub format: FileFormat,
    pub network: NetworkId,
    pub entry: EntryHeader,
    pub receipt: Receipt,
    /// The ledger's record of the bucket's primaries in the proposal's epoch.
    pub bucket_record: RecordProof,
}

impl ReceiptFile {
    /// Assembles a file without verifying it.
    pub fn new(network: NetworkId, entry: EntryHeader, receipt: Receipt, bucket_record: RecordProof) -> Self {
        Self { format: select_format(&bucket_record), network, entry, receipt, bucket_record }
    }

    /// Returns indented JSON that ends with a newline.
    pub fn to_json(&self) -> String {
        format_json(self)
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<ReceiptSummary, VerifyError> {
        check_field("format", select_format(&self.bucket_record), self.format)?;
        let proposal = &self.receipt.proposal;
        let bucket = self.entry.bucket;
        let (record, ledger_signers) =
            verify_bucket_record(&self.bucket_record, &self.network, (bucket, proposal.epoch), genesis)?;
        self.receipt.verify(&self.entry, &self.network, &record.primaries, &DirectVerifier)?;
        Ok(ReceiptSummary {
            bucket,
            entry_id: self.entry.id(),
            blob_length: self.entry.blob_length,
            blob_hash: self.entry.blob_hash,
            provider: proposal.proposer,
            epoch: proposal.epoch,
            round: proposal.round,
            time_ms: proposal.time_ms,
            ledger_signers,
        })
    }
}

/// What a valid [`ReceiptFile`] proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReceiptSummary {
    pub bucket: BucketId,
    pub entry_id: Digest,
    pub blob_length: u32,
    pub blob_hash: Digest,
    pub provider: ProviderId,
    pub epoch: u32,
    pub round: u64,
    /// The provider's clock, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    pub ledger_signers: LedgerSigners,
}

impl fmt::Display for ReceiptSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { bucket, entry_id, blob_length, blob_hash, provider, epoch, round, time_ms, ledger_signers } = self;
        writeln!(formatter, "Primary {provider:.12} acknowledged entry {entry_id:.12} for bucket {bucket}.")?;
        writeln!(formatter, "Its blob has {blob_length} bytes and the BLAKE3 hash {blob_hash}.")?;
        writeln!(formatter, "It signed in round {round} of epoch {epoch}, at {} by its clock.", format_time(*time_ms))?;
        writeln!(formatter, "{ledger_signers}")?;
        write!(formatter, "A receipt is a promise to save the entry. Only a proof shows that it is saved.")
    }
}

fn select_format(bucket_record: &RecordProof) -> FileFormat {
    if bucket_record.has_certificate() { FileFormat::ReceiptV3 } else { FileFormat::Receipt }
}
