//! The buckets for which a bulk command failed.

use std::fmt::Display;

use anyhow::{Result, ensure};
use bucketlog_ledger::state::MigrationRejection;
use bucketlog_proof::BucketId;
use serde::Serialize;

use crate::output::format_count;

/// The most failures that an error message names. The JSON result has all of them.
const MAX_PRINTED_COUNT: usize = 10;

#[derive(Default, Serialize)]
pub struct Failures(Vec<Failure>);

#[derive(Serialize)]
struct Failure {
    bucket: BucketId,
    reason: String,
}

impl Failures {
    pub fn add_failure(&mut self, bucket: BucketId, reason: impl Display) {
        self.0.push(Failure { bucket, reason: reason.to_string() });
    }

    /// Returns true if there are failures, and the ledger has rejected each bucket only until its repair ends.
    pub fn are_all_temporary(&self) -> bool {
        let repair_reason = MigrationRejection::RepairDue.to_string();
        !self.0.is_empty() && self.0.iter().all(|item| item.reason.contains(&repair_reason))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Fails with the first reasons, unless there is no failure. `action` is a verb, such as "renew".
    pub fn check_empty(&self, action: &str) -> Result<()> {
        let lines = self.0.iter().take(MAX_PRINTED_COUNT).map(|item| format!("\n  {}: {}", item.bucket, item.reason));
        let hint = if self.0.len() > MAX_PRINTED_COUNT { "\n  --json lists all of them" } else { "" };
        let count = format_count(self.0.len(), "bucket");
        ensure!(self.0.is_empty(), "cannot {action} {count}:{}{hint}", lines.collect::<String>());
        Ok(())
    }
}
