//! The `--findings` file: everything that the report only counts, for the analysis of a failed run.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::Result;
use bucketlog_proof::ProviderRecord;
use serde_json::json;

use crate::checker::MAX_DESCRIPTION_COUNT;
use crate::evidence::EvidenceReport;
use crate::verification::{CheckSummary, LateOperation};

/// Writes one JSON line for each provider, status change, violation, late operation and verdict.
pub fn write_findings(
    file: File,
    providers: &[ProviderRecord],
    checks: &CheckSummary,
    evidence: &EvidenceReport,
) -> Result<()> {
    let providers = providers.iter().enumerate().map(|(index, record)| json!({"index": index, "provider": record}));
    let changes = evidence.status_changes.iter().map(|change| json!({"status_change": change}));
    let violations = checks.violations.descriptions.iter().flat_map(|(kind, descriptions)| {
        descriptions.iter().map(move |description| json!({"violation": kind, "description": description}))
    });
    let late_operations =
        [("lapsed_receipt", &checks.lapsed_writes), ("timeout_with_quorum", &checks.timeouts_with_quorum)];
    let late_operations = late_operations.into_iter().flat_map(|(kind, operations)| {
        operations.iter().take(MAX_DESCRIPTION_COUNT).map(move |LateOperation { operation, provider_indexes }| {
            json!({
                "late": kind,
                "op": operation.kind,
                "result": operation.outcome,
                "start_us": operation.start_us,
                "receipt_latency_us": operation.receipt_latency_us,
                "end_us": operation.end_us,
                "primaries": provider_indexes,
            })
        })
    });
    let verdicts = evidence
        .verdicts
        .iter()
        .map(|item| json!({"index": item.index, "time_ms": item.time_ms, "record": item.record}));
    let mut writer = BufWriter::new(file);
    for line in providers.chain(changes).chain(violations).chain(late_operations).chain(verdicts) {
        writeln!(writer, "{line}")?;
    }
    Ok(writer.flush()?)
}
