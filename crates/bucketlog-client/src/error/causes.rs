//! The causes that an [`crate::Error`] carries.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use std::path::PathBuf;
use std::time::Duration;

use bucketlog_proof::{BucketId, Credits, Digest, NetworkId, Primaries, ProviderId, VerifyError};
use bucketlog_state::{Source, StateError};

use crate::{Error, ProviderFailures, Refusal};

/// Why an operation is worth retrying.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum UnavailableCause {
    #[error("the write was not confirmed as saved within {timeout:?}{failures:#}")]
    AppendTimeout { timeout: Duration, failures: ProviderFailures },
    /// Two primaries refuse the write. A third one may hold it, and would save it once `refusal` no longer applies.
    #[error("two primaries refuse the write, and provider {provider:.12} has not confirmed that: {refusal}")]
    UnconfirmedRefusal { refusal: Refusal, provider: ProviderId },
    #[error(
        "the primaries of bucket {bucket:.12} have not yet received its higher limits from the ledger; do not pay again"
    )]
    OutdatedLimits { bucket: BucketId },
    #[error("no verified answer for bucket {bucket:.12} within {timeout:?}{failures:#}")]
    ReadTimeout { bucket: BucketId, timeout: Duration, failures: ProviderFailures },
    /// Requests to named providers failed.
    #[error("{0}")]
    Provider(ProviderFailures),
    #[error(transparent)]
    Ledger(bucketlog_rpc::LedgerError),
    #[error("the client has reached max_pending_appends or max_pending_bytes")]
    ClientFull,
    #[error("{} has been locked for {timeout:?}; resume or end the process that holds it", path.display())]
    StoreLocked { path: PathBuf, timeout: Duration },
    #[error("the client has shut down")]
    Shutdown,
    #[error("{count} checkpoints of bucket {bucket:.12} await a consistency proof")]
    UnlinkedCheckpoints { bucket: BucketId, count: usize },
    #[error("the policy changed concurrently {attempt_count} times")]
    PolicyContention { attempt_count: usize },
    #[error("bucket {bucket:.12} is changing its primaries")]
    ChangingPrimaries { bucket: BucketId },
    #[error(
        "a bucket needs 3 operators with an active provider that has an offer, a stake and free capacity, and there \
         are {operator_count}"
    )]
    TooFewOperators { operator_count: usize },
    #[error("the migration to epoch {epoch} is still open, but made no progress for {timeout:?} ({state})")]
    MigrationStalled { epoch: u32, timeout: Duration, state: Box<MigrationStall> },
    #[error("challenge {case:.12} is still open after {timeout:?}")]
    ChallengeOpen { case: Digest, timeout: Duration },
    #[error("no reachable primary has the {size} entries of the partial archive")]
    PartialArchiveAhead { size: u64 },
    #[error("no reachable primary has the entry that deletes entry {sequence}")]
    DeleteEntryMissing { sequence: u64 },
    #[error("entry {sequence} was collapsed together with entries that the export has already returned; export again")]
    CollapsedDuringExport { sequence: u64 },
    #[error(
        "entry {expected} was saved as entry {actual} of bucket {bucket:.12}, because a primary reordered writes or \
         another device wrote; a retry starts over in a new bucket"
    )]
    ImportReordered { bucket: BucketId, expected: u64, actual: u64 },
    #[error("another device has changed or replaced bucket {bucket:.12} meanwhile")]
    ReplacementConflict { bucket: BucketId },
    #[error(
        "an import or a switch is replacing bucket {bucket:.12}; if it was interrupted, the owner's next command reopens \
         the bucket"
    )]
    BucketFenced { bucket: BucketId },
    #[error(
        "an import by an earlier release may have replaced bucket {bucket_index} with one of the \
         buckets {candidate_indexes:?}; select one with `bucketlog switch --bucket-index`"
    )]
    AmbiguousSuccessor { bucket_index: u32, candidate_indexes: Vec<u32> },
    #[error("entry {sequence}: {cause}")]
    AtEntry { sequence: u64, cause: Box<Self> },
    /// A failure of code that is built on the SDK. The SDK itself never returns it.
    #[error(transparent)]
    Application(Source),
}

/// What a migration that makes no progress was last seen waiting for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MigrationStall {
    /// For each new primary, the fewest entries that it has lacked, or `None` if it never answered.
    #[error(
        "entries that its primaries lack: {}",
        .0.map(|lag| lag.map_or("no answer".to_owned(), |lag| lag.to_string())).join(", ")
    )]
    Copying([Option<u64>; 3]),
    #[error(transparent)]
    Ledger(Error),
}

/// What failed verification.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum VerificationCause {
    /// Two primaries, or the pinned one, sent invalid answers.
    #[error("{0}")]
    Providers(ProviderFailures),
    #[error("ledger record: {0}")]
    LedgerRecord(VerifyError),
    #[error("the ledger's answer does not match the request")]
    LedgerMismatch,
    #[error("the ledger lacks record {index}")]
    LedgerRecordMissing { index: u64 },
    #[error("the ledger does not prove the activation of epoch {epoch}")]
    ActivationMissing { epoch: u32 },
    #[error("entry {sequence}: {error}")]
    Entry { sequence: u64, error: VerifyError },
    #[error("{}: {error}", path.display())]
    Archive { path: PathBuf, error: Source },
    #[error("{error}; remove {} to restart", path.display())]
    PartialArchive { path: PathBuf, error: Source },
    #[error("the exported entries do not form a valid archive: {0}")]
    ArchiveStream(Source),
    #[error("entry {sequence}: {cause}")]
    AtEntry { sequence: u64, cause: Box<Self> },
    /// A failure of code that is built on the SDK. The SDK itself never returns it.
    #[error(transparent)]
    Application(Source),
}

/// Which argument or setting is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum InputError {
    /// An entry, a policy or a deletion breaks a rule of its format.
    #[error(transparent)]
    Format(VerifyError),
    #[error("{name} is {value}, but must be from {min} to {max}")]
    Setting { name: &'static str, value: String, min: String, max: String },
    #[error("the genesis file lists no ledger nodes")]
    NoLedgerNodes,
    #[error("bucket {bucket} already exists with the primaries {:?}", primaries.0)]
    BucketExists { bucket: BucketId, primaries: Box<Primaries> },
    #[error("provider {provider} is not a primary of bucket {bucket} in epoch {epoch}")]
    NotPrimary { provider: ProviderId, bucket: BucketId, epoch: u32 },
    #[error("{}", crate::Failure::MissingPeaks)]
    MissingPeaks,
    #[error("only the owner of bucket {bucket} can migrate it")]
    NotOwner { bucket: BucketId },
    #[error("only the owner of bucket {bucket} can salvage its entries")]
    SalvageByOtherKey { bucket: BucketId },
    #[error(
        "this key cannot replace its user's key in bucket {bucket}; use the recovery phrase, or ask the owner to share it again"
    )]
    DelegateNotReplaceable { bucket: BucketId },
    #[error("epoch {epoch} of bucket {bucket} has never been active")]
    UnknownEpoch { bucket: BucketId, epoch: u32 },
    #[error("epoch 0 is a bucket's first, so no migration led to it")]
    FirstEpoch,
    #[error("record {index} is not a verdict on a challenge")]
    NotChallengeVerdict { index: u64 },
    #[error("the term of a quota of {byte_count} bytes costs {cost} credits, above the maximum of {max_cost}")]
    CostTooHigh { byte_count: u64, cost: Credits, max_cost: Credits },
    #[error(
        "the account {payer} renews this vault, and would not renew the new bucket; it must first pay a request for it"
    )]
    RequestRequired { payer: bucketlog_proof::PublicKey },
    #[error("{} {conflict}; choose another file name", path.display())]
    Destination { path: PathBuf, conflict: DestinationConflict },
    #[error("an archive is read-only; import it to change its files")]
    ReadOnlyArchive,
    #[error("an import has replaced the bucket with the owner's bucket {bucket_index}")]
    BucketReplaced { bucket_index: u32 },
    #[error("bucket {bucket:.12} holds an unfinished import; repeat that import to finish it")]
    UnfinishedImport { bucket: BucketId },
    #[error(
        "the ledger has lost the owner's bucket {index}, and this device does not know its providers; import on the device \
         that made the earlier imports, or with --roll-back if there is none"
    )]
    UnknownLostBucket { index: u32 },
    #[error("bucket {bucket:.12} is deleted, and cannot become the current one")]
    DeletedTarget { bucket: BucketId },
    #[error("the current bucket {bucket:.12} {conflict}")]
    ImportConflict { bucket: BucketId, conflict: ImportConflict },
    #[error(
        "entry {sequence} of bucket {bucket:.12} may have another key's signature than its writer's, which an import would make valid"
    )]
    ForgedEntry { bucket: BucketId, sequence: u64 },
    /// A failure of code that is built on the SDK. The SDK itself never returns it.
    #[error(transparent)]
    Application(Source),
}

/// Why only a rollback may replace a bucket with an archive.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ImportConflict {
    #[error("has an entry {sequence} that the archive lacks")]
    OtherEntry { sequence: u64 },
    #[error("has deleted blobs that the archive holds")]
    Deletion,
    #[error("has no majority, and a remaining copy may have writes that the archive lacks")]
    NoMajority,
    #[error("may have saved entries from {first_sequence} on that neither the archive nor a reachable primary has")]
    MissingEntries { first_sequence: u64 },
    #[error("has no primary that answers, so it may have writes that the archive lacks")]
    NoCopy,
    #[error("cannot confirm the archive's entries from {first_sequence} on, which a revoked device may have added")]
    UnconfirmedEntries { first_sequence: u64 },
}

/// Why an export may not replace a file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum DestinationConflict {
    #[error("is not a regular file")]
    NotRegularFile,
    #[error("exists and is not an archive")]
    NotArchive,
    #[error("may hold entries that the reachable primaries lack")]
    LongerArchive,
    #[error("holds bucket {bucket:.12} of network {network:.12}")]
    OtherBucket { bucket: BucketId, network: NetworkId },
}

/// How the [`crate::StateStore`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StoreError {
    #[error("cannot {action} {}: {error}", path.display())]
    File { action: &'static str, path: PathBuf, error: Source },
    #[error("cannot decode {key}: its checksum does not match; remove it to rebuild it from the network")]
    Checksum { key: String },
    #[error("cannot decode {key}: its format version is {version}, which this program does not read")]
    Version { key: String, version: u8 },
    #[error("cannot decode {key}: {error}")]
    Malformed { key: String, error: VerifyError },
    #[error("value {key} is missing")]
    Missing { key: String },
    #[error("receipts for {limit} entries are kept, which is the limit")]
    TooManyReceipts { limit: usize },
    #[error("the receipt has been released")]
    ReceiptReleased,
    /// The append succeeded, but its result is not stored.
    #[error("{cause} (the entry is saved at sequence {sequence})")]
    AfterSave { sequence: u64, cause: Box<Self> },
    /// Any other failure of the store, such as [`StateError::Full`].
    #[error(transparent)]
    State(StateError),
}
