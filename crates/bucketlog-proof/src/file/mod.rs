//! Self-contained JSON files that anyone can verify offline with the genesis file. See `crates/bucketlog-proof/README.md`.

pub mod archive;
mod challenge;
mod continuity;
mod evidence;
mod fork;
mod proof;
mod receipt;

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::challenge::FailedChallengeEvidence;
pub use self::continuity::{ContinuityFile, ContinuitySummary, EpochCheckpoint};
pub use self::evidence::{EquivocationEvidence, Evidence, EvidenceFile, EvidenceSummary, LapsedReceiptEvidence};
pub use self::fork::ForkEvidence;
pub use self::proof::{AnchorProof, AnchorSummary, ProofFile, ProofSummary};
pub use self::receipt::{ReceiptFile, ReceiptSummary};
use crate::error::{check_field, check_limit};
use crate::limits::MAX_FILE_BYTES;
use crate::membership::LedgerSigners;
use crate::{BucketId, BucketRecord, Genesis, NetworkId, Record, RecordProof, VerifyError};

/// The value of a file's `format` key. A file has the lowest version that can express it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileFormat {
    #[serde(rename = "bucketlog/proof-file/1")]
    Proof,
    #[serde(rename = "bucketlog/receipt-file/1")]
    Receipt,
    #[serde(rename = "bucketlog/continuity-file/1")]
    Continuity,
    #[serde(rename = "bucketlog/evidence-file/1")]
    Evidence,
    #[serde(rename = "bucketlog/proof-file/2")]
    ProofV2,
    #[serde(rename = "bucketlog/continuity-file/2")]
    ContinuityV2,
    #[serde(rename = "bucketlog/evidence-file/2")]
    EvidenceV2,
    #[serde(rename = "bucketlog/proof-file/3")]
    ProofV3,
    #[serde(rename = "bucketlog/receipt-file/3")]
    ReceiptV3,
    #[serde(rename = "bucketlog/continuity-file/3")]
    ContinuityV3,
    #[serde(rename = "bucketlog/evidence-file/3")]
    EvidenceV3,
}

/// What a valid file proves. `Display` states it in sentences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FileSummary {
    Proof(ProofSummary),
    Receipt(ReceiptSummary),
    Continuity(ContinuitySummary),
    Evidence(EvidenceSummary),
}

impl fmt::Display for FileSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Proof(summary) => summary.fmt(formatter),
            Self::Receipt(summary) => summary.fmt(formatter),
            Self::Continuity(summary) => summary.fmt(formatter),
            Self::Evidence(summary) => summary.fmt(formatter),
        }
    }
}

/// Verifies a file of any [`FileFormat`], trusting only `genesis`.
///
/// Whitespace, key order and a UTF-8 byte order mark are ignored. Each value has one accepted form.
pub fn verify_file(bytes: &[u8], genesis: &Genesis) -> Result<FileSummary, VerifyError> {
    #[derive(Deserialize)]
    struct Preamble {
        format: FileFormat,
    }

    check_limit("file length", bytes.len(), MAX_FILE_BYTES)?;
    let text = str::from_utf8(bytes).map_err(to_malformed)?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    match serde_json::from_str::<Preamble>(text).map_err(to_malformed)?.format {
        FileFormat::Proof | FileFormat::ProofV2 | FileFormat::ProofV3 => {
            parse_canonical::<ProofFile>(text)?.verify(genesis).map(FileSummary::Proof)
        }
        FileFormat::Receipt | FileFormat::ReceiptV3 => {
            parse_canonical::<ReceiptFile>(text)?.verify(genesis).map(FileSummary::Receipt)
        }
        FileFormat::Continuity | FileFormat::ContinuityV2 | FileFormat::ContinuityV3 => {
            parse_canonical::<ContinuityFile>(text)?.verify(genesis).map(FileSummary::Continuity)
        }
        FileFormat::Evidence | FileFormat::EvidenceV2 | FileFormat::EvidenceV3 => {
            parse_canonical::<EvidenceFile>(text)?.verify(genesis).map(FileSummary::Evidence)
        }
    }
}

/// Parses `text` and rejects the alternative forms that serde accepts, such as uppercase hex or an omitted null.
fn parse_canonical<T: Serialize + DeserializeOwned>(text: &str) -> Result<T, VerifyError> {
    let file: T = serde_json::from_str(text).map_err(to_malformed)?;
    let actual: Value = serde_json::from_str(text).map_err(to_malformed)?;
    match find_difference(&serde_json::to_value(&file).map_err(to_malformed)?, &actual) {
        None => Ok(file),
        Some(pointer) => Err(to_malformed(format!("{pointer} is missing or not in canonical form (lowercase hex)"))),
    }
}

/// Returns the JSON pointer of the first value of `expected` that `actual` does not equal.
fn find_difference(expected: &Value, actual: &Value) -> Option<String> {
    if expected == actual {
        return None;
    }
    let compare_child = |key: &dyn fmt::Display, expected: &Value, actual: Option<&Value>| {
        let suffix = actual.map_or(Some(String::new()), |actual| find_difference(expected, actual))?;
        Some(format!("/{key}{suffix}"))
    };
    let pointer = match expected {
        Value::Object(fields) => fields.iter().find_map(|(key, value)| compare_child(key, value, actual.get(key))),
        Value::Array(items) => items.iter().enumerate().find_map(|(i, item)| compare_child(&i, item, actual.get(i))),
        _ => None,
    };
    Some(pointer.unwrap_or_default())
}

/// serde's messages quote the input, so control characters are escaped before they can reach a terminal.
fn to_malformed(reason: impl ToString) -> VerifyError {
    let escape = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    VerifyError::Malformed { format: "file", reason: reason.to_string().chars().map(escape).collect() }
}

fn format_json(file: &impl Serialize) -> String {
    serde_json::to_string_pretty(file).expect("a file has only string keys") + "\n"
}

/// Checks that `proof` is the record of `bucket` for `epoch` on the ledger of `network`, and returns that record.
fn verify_bucket_record(
    proof: &RecordProof,
    network: &NetworkId,
    (bucket, epoch): (BucketId, u32),
    genesis: &Genesis,
) -> Result<(BucketRecord, LedgerSigners), VerifyError> {
    check_field("network", genesis.network_id(), *network)?;
    let (Record::Bucket(record), signers) = proof.verify_in_file(genesis)? else {
        return Err(to_malformed("bucket_record does not contain a bucket record"));
    };
    check_field("bucket of bucket_record", bucket, record.bucket)?;
    check_field("epoch of bucket_record", epoch, record.epoch)?;
    Ok((*record, signers))
}

/// Formats a time as RFC 3339, or as a number if its year has more than four digits.
pub fn format_time(time_ms: u64) -> String {
    const YEAR_10000_MS: u64 = 253_402_300_800_000;
    if time_ms >= YEAR_10000_MS {
        return format!("{time_ms} ms after the Unix epoch");
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}
