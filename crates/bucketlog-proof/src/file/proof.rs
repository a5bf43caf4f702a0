//! The proof that an entry is saved.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{FileFormat, format_json, format_time, to_malformed, verify_bucket_record};
use crate::error::check_field;
use crate::membership::LedgerSigners;
use crate::mmr::{check_root, hash_leaf};
use crate::{
    BucketId, Canonical, Digest, DirectVerifier, EntryHeader, EntryProof, Genesis, InclusionPath, Leaf, NetworkId,
    ProviderId, Record, RecordProof, SignedCheckpoint, VerifyError,
};

/// Proves that a checkpoint co-signed by two primaries contains an entry.
///
/// `leaf`, `index`, `size`, `root` and `path` alone are an RFC 6962 inclusion proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofFile {
    pub format: FileFormat,
    pub network: NetworkId,
    /// The encoded [`Leaf`].
    #[serde(with = "hex")]
    pub leaf: Vec<u8>,
    pub index: u64,
    pub size: u64,
    pub root: Digest,
    pub path: Vec<Digest>,
    pub entry: EntryHeader,
    pub checkpoint: SignedCheckpoint,
    /// The ledger's record of the bucket's primaries in the checkpoint's epoch.
    pub bucket_record: RecordProof,
    pub anchor: Option<AnchorProof>,
}

impl ProofFile {
    /// Assembles a file without verifying it.
    pub fn new(
        network: NetworkId,
        entry: EntryHeader,
        proof: EntryProof,
        checkpoint: SignedCheckpoint,
        bucket_record: RecordProof,
        anchor: Option<AnchorProof>,
    ) -> Self {
        Self {
            format: select_format(&checkpoint, &bucket_record, anchor.as_ref()),
            network,
            leaf: proof.to_leaf(&entry).to_bytes(),
            index: proof.sequence,
            size: checkpoint.checkpoint.size,
            root: checkpoint.checkpoint.root,
            path: proof.path,
            entry,
            checkpoint,
            bucket_record,
            anchor,
        }
    }

    /// Returns indented JSON that ends with a newline.
    pub fn to_json(&self) -> String {
        format_json(self)
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<ProofSummary, VerifyError> {
        check_field("format", select_format(&self.checkpoint, &self.bucket_record, self.anchor.as_ref()), self.format)?;
        let checkpoint = self.checkpoint.checkpoint;
        let bucket = self.entry.bucket;
        let (record, signers) =
            verify_bucket_record(&self.bucket_record, &self.network, (bucket, checkpoint.epoch), genesis)?;
        let verified = self.checkpoint.clone().verify(&self.network, &bucket, &record.primaries, &DirectVerifier)?;
        check_field("size", checkpoint.size, self.size)?;
        check_root(&checkpoint.root, self.root)?;
        let leaf = Leaf::from_bytes(&self.leaf)?;
        check_field("index", leaf.sequence, self.index)?;
        check_field("entry ID", leaf.entry_id, self.entry.id())?;
        verified.verify_leaf(&leaf, &self.path)?;
        let anchor = self.anchor.as_ref().map(|anchor| anchor.verify(&self.checkpoint, genesis)).transpose()?;
        Ok(ProofSummary {
            bucket,
            sequence: leaf.sequence,
            entry_id: leaf.entry_id,
            blob_length: self.entry.blob_length,
            blob_hash: self.entry.blob_hash,
            epoch: checkpoint.epoch,
            size: checkpoint.size,
            root: checkpoint.root,
            signers: self.checkpoint.signatures.each_ref().map(|signature| signature.signer),
            anchor,
            ledger_signers: anchor.map_or(signers, |anchor| signers.select_weaker(anchor.ledger_signers)),
        })
    }
}

/// Proves that a signed checkpoint existed when the ledger committed an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorProof {
    /// The signed checkpoint's path to the anchor's root.
    pub inclusion: InclusionPath,
    /// The ledger's proof of the [`crate::AnchorRecord`].
    pub record: RecordProof,
}

impl AnchorProof {
    /// Checks that the anchor contains `checkpoint`, including its signatures, which the caller verifies.
    pub fn verify(&self, checkpoint: &SignedCheckpoint, genesis: &Genesis) -> Result<AnchorSummary, VerifyError> {
        let (Record::Anchor(anchor), ledger_signers) = self.record.verify_in_file(genesis)? else {
            return Err(to_malformed("anchor does not contain an anchor record"));
        };
        check_field("checkpoint count", anchor.checkpoint_count, self.inclusion.size)?;
        check_root(&anchor.root, self.inclusion.compute_root(hash_leaf(&checkpoint.digest().0))?)?;
        Ok(AnchorSummary {
            provider: anchor.provider,
            record_index: self.record.index,
            time_ms: self.record.time_ms,
            ledger_signers,
        })
    }
}

/// What a valid [`ProofFile`] proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProofSummary {
    pub bucket: BucketId,
    pub sequence: u64,
    pub entry_id: Digest,
    pub blob_length: u32,
    pub blob_hash: Digest,
    pub epoch: u32,
    pub size: u64,
    pub root: Digest,
    pub signers: [ProviderId; 2],
    pub anchor: Option<AnchorSummary>,
    pub ledger_signers: LedgerSigners,
}

/// What a valid [`AnchorProof`] proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AnchorSummary {
    pub provider: ProviderId,
    pub record_index: u64,
    /// Ledger time, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    #[serde(skip)]
    pub ledger_signers: LedgerSigners,
}

impl fmt::Display for ProofSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { bucket, sequence, blob_length, blob_hash, epoch, size, root, signers: [first, second], .. } = self;
        writeln!(formatter, "Entry {sequence} of bucket {bucket} is saved.")?;
        writeln!(formatter, "Its blob has {blob_length} bytes and the BLAKE3 hash {blob_hash}.")?;
        writeln!(formatter, "It is in the checkpoint of size {size} with root {root}.")?;
        writeln!(formatter, "Primaries {first:.12} and {second:.12} of epoch {epoch} signed that checkpoint.")?;
        writeln!(formatter, "{}", self.ledger_signers)?;
        match self.anchor {
            Some(AnchorSummary { record_index, time_ms, .. }) => {
                write!(formatter, "The ledger anchored it at {} in record {record_index}.", format_time(time_ms))
            }
            None => write!(formatter, "The file contains no ledger anchor, so it does not prove a time."),
        }
    }
}

fn select_format(signed: &SignedCheckpoint, bucket_record: &RecordProof, anchor: Option<&AnchorProof>) -> FileFormat {
    if bucket_record.has_certificate() || anchor.is_some_and(|anchor| anchor.record.has_certificate()) {
        return FileFormat::ProofV3;
    }
    if signed.lock_key.is_some() { FileFormat::ProofV2 } else { FileFormat::Proof }
}
