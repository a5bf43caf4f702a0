//! The `--findings` file: everything that the report only counts, for the analysis of a failed run.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::Result;
use bucketlog_proof::ProviderRecord;
use serde_json::json;

use crate::checker::Violations;
use crate::evidence::EvidenceReport;

/// Writes one JSON line for each provider, status change, violation and verdict.
pub fn write_findings(
    file: File,
    providers: &[ProviderRecord],
    violations: &Violations,
    evidence: &EvidenceReport,
) -> Result<()> {
    let providers = providers.iter().enumerate().map(|(index, record)| json!({"index": index, "provider": record}));
    let changes = evidence.status_changes.iter().map(|change| json!({"status_change": change}));
    let violations = violations.descriptions.iter().flat_map(|(kind, descriptions)| {
        descriptions.iter().map(move |description| json!({"violation": kind, "description": description}))
    });
    let verdicts = evidence
        .verdicts
        .iter()
        .map(|item| json!({"index": item.index, "time_ms": item.time_ms, "record": item.record}));
    let mut writer = BufWriter::new(file);
    for line in providers.chain(changes).chain(violations).chain(verdicts) {
        writeln!(writer, "{line}")?;
    }
    Ok(writer.flush()?)
}
