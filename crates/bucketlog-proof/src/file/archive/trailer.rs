//! The archive's last frame, which authenticates all entries before it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::{ArchivedLog, to_malformed};
use crate::devices::IssuerCertificate;
use crate::encoding::hash_tagged;
use crate::file::{format_time, verify_bucket_record};
use crate::membership::LedgerSigners;
use crate::{
    Canonical, Checkpoint, Digest, DirectVerifier, Genesis, NetworkId, Primaries, PublicKey, RecordProof, Signature,
    SignatureVerifier, SignedCheckpoint, SignedDigest, SigningKey, VerifyError,
};

/// What the exporter states. The signatures inside prove the checkpoint; the other fields are the exporter's word.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchiveClaims {
    /// `None` for a bucket before its first round.
    pub checkpoint: Option<SignedCheckpoint>,
    /// The ledger's record of the bucket's primaries in the checkpoint's epoch.
    pub bucket_record: RecordProof,
    /// True if the checkpoint includes every write that was saved before the export started.
    pub is_fresh: bool,
    /// The size of the highest checkpoint that the exporter knew and could not obtain, or 0.
    pub unavailable_size: u64,
    /// The exporter's clock when the export started, in milliseconds since the Unix epoch.
    pub time_ms: u64,
}

impl Canonical for ArchiveClaims {
    const DOMAIN: &'static str = "bucketlog/archive/1";
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchiveTrailer {
    pub claims: ArchiveClaims,
    pub exporter: PublicKey,
    pub signature: Signature,
}

/// Precedes entries that a primary held after its last co-signed checkpoint. They may or may not have been saved.
///
/// Only the owner's signature authenticates them, so nobody else can add entries to an archive.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct UnconfirmedTail {
    /// The root of the log with these entries.
    pub root: Digest,
    pub signature: Signature,
    /// Set if the owner's issuer key has signed. The frame stores it.
    #[borsh(skip)]
    pub certificate: Option<IssuerCertificate>,
}

impl UnconfirmedTail {
    pub(super) fn sign(root: Digest, owner: &SigningKey, network: &NetworkId) -> Self {
        let (issuer, certificate) = owner.get_issuer();
        Self { root, signature: issuer.sign_digest(&hash_tail(network, &root)), certificate }
    }
}

fn hash_tail(network: &NetworkId, root: &Digest) -> Digest {
    hash_tagged("bucketlog/archive-tail/1", &(network, root))
}

impl ArchiveTrailer {
    pub fn sign(claims: ArchiveClaims, exporter: &SigningKey, network: &NetworkId) -> Self {
        let (exporter, _) = exporter.get_issuer();
        let signature = exporter.sign_digest(&claims.signing_digest(network));
        Self { claims, exporter: exporter.public_key(), signature }
    }

    pub(super) fn verify(&self, genesis: &Genesis, log: &ArchivedLog) -> Result<ArchiveSummary, VerifyError> {
        let (Self { claims, exporter, signature }, network, bucket) = (self, genesis.network_id(), log.bucket());
        let digest = claims.signing_digest(&network);
        DirectVerifier.verify_signature(&SignedDigest { signer: *exporter, digest, signature: *signature })?;
        let checkpoint = claims.checkpoint.as_ref().map_or(Checkpoint::initial(bucket), |signed| signed.checkpoint);
        let (record, ledger_signers) =
            verify_bucket_record(&claims.bucket_record, &network, (bucket, checkpoint.epoch), genesis)?;
        if let Some(signed) = &claims.checkpoint {
            signed.clone().verify(&network, &bucket, &record.primaries, &DirectVerifier)?;
        }
        log.check_complete(&checkpoint)?;
        if let Some(&UnconfirmedTail { root, signature, certificate }) = log.get_tail() {
            if claims.is_fresh {
                return Err(to_malformed("a fresh archive has unconfirmed entries, which were added after its export"));
            }
            let (digest, signer) = (hash_tail(&network, &root), certificate.map_or(record.owner, |item| item.key));
            certificate
                .iter()
                .try_for_each(|item| DirectVerifier.verify_signature(&item.to_signed_digest(record.owner)))?;
            DirectVerifier.verify_signature(&SignedDigest { signer, digest, signature })?;
        }
        Ok(ArchiveSummary {
            network,
            owner: record.owner,
            primaries: record.primaries,
            checkpoint,
            unconfirmed_count: log.size() - checkpoint.size,
            deleted_count: log.deleted_count(),
            lost_count: log.lost_count(),
            first_lost_sequence: log.first_lost_sequence(),
            stored_byte_count: log.stored_byte_count(),
            exporter: *exporter,
            time_ms: claims.time_ms,
            is_fresh: claims.is_fresh,
            missing_count: claims.unavailable_size.saturating_sub(checkpoint.size),
            ledger_signers,
        })
    }
}

/// What a valid archive contains. `Display` states it in sentences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ArchiveSummary {
    pub network: NetworkId,
    pub owner: PublicKey,
    /// The primaries of the checkpoint's epoch.
    #[serde(skip)]
    pub primaries: Primaries,
    /// The archive holds this co-signed checkpoint's entries.
    #[serde(flatten)]
    pub checkpoint: Checkpoint,
    /// The number of further entries, which a primary held without a proof that they were saved.
    pub unconfirmed_count: u64,
    /// The number of entries whose blobs a later entry deletes, and which the archive omits.
    pub deleted_count: u64,
    /// The number of entries below `checkpoint` that no primary returned. The archive has only their hashes.
    pub lost_count: u64,
    pub first_lost_sequence: Option<u64>,
    /// The total length of the blobs that the archive holds.
    pub stored_byte_count: u64,
    /// The key that states `time_ms`, `is_fresh` and `missing_count`.
    pub exporter: PublicKey,
    pub time_ms: u64,
    pub is_fresh: bool,
    /// The number of entries after `checkpoint` that are known to be saved, and that no primary returned.
    pub missing_count: u64,
    pub ledger_signers: LedgerSigners,
}

impl fmt::Display for ArchiveSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Checkpoint { bucket, epoch, size, root, .. } = self.checkpoint;
        match (size.checked_sub(1), self.first_lost_sequence) {
            (Some(last), Some(first)) => writeln!(
                formatter,
                "Of entries 0 to {last} of bucket {bucket}, {} ARE MISSING: no primary returned them. The first is entry {first}.",
                self.lost_count
            )?,
            (Some(last), None) => {
                writeln!(formatter, "Entries 0 to {last} of bucket {bucket} are present, with no gap.")?
            }
            (None, _) => writeln!(formatter, "The archive holds no entries of bucket {bucket}.")?,
        }
        if self.deleted_count > 0 {
            writeln!(formatter, "The blobs of {} of them are deleted by later entries.", self.deleted_count)?;
        }
        writeln!(formatter, "Checkpoint: epoch {epoch}, size {size}, root {root}")?;
        writeln!(formatter, "{}", self.ledger_signers)?;
        let role = if self.exporter == self.owner { "the owner" } else { "a device of the owner, or another user" };
        writeln!(formatter, "Key {:.12} ({role}) exported it at {}.", self.exporter, format_time(self.time_ms))?;
        if self.missing_count > 0 {
            let last = size + (self.missing_count - 1);
            writeln!(formatter, "Entries {size} to {last} were saved and ARE MISSING: no primary returned them.")?;
        }
        if self.unconfirmed_count > 0 {
            let last = size + (self.unconfirmed_count - 1);
            writeln!(
                formatter,
                "It also holds entries {size} to {last} of an unfinished round, which may have been saved."
            )?;
        }
        if self.is_fresh {
            let writes = if self.lost_count == 0 { "every write" } else { "every other write" };
            return write!(formatter, "It confirmed that the archive includes {writes} saved before then.");
        }
        let first = size + self.missing_count;
        write!(formatter, "Freshness is NOT confirmed: entries from {first} on may have been saved and are missing.")
    }
}
