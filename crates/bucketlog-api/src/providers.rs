//! Receipts and audits of a session's providers, and the move to others.

use bucketlog_client::{AuditOutcome, AuditScope, ProviderAudit};
use bucketlog_proof::{Primaries, ProviderId};

use crate::{AuditResult, Error, Goal, ProviderInfo, Result, Session};

impl Session {
    /// Lists the providers of the network.
    pub async fn list_providers(&self) -> Result<Vec<ProviderInfo>> {
        let bucket = self.get_bucket();
        let (record, providers) = tokio::try_join!(bucket.refresh_record(), bucket.client().list_providers())?;
        let mut folders = Vec::new();
        for share in self.get_namespace().list_own_shares(true).await? {
            if let Some(path) = share.path {
                folders.push((path.to_string(), share.bucket.refresh_record().await?.primaries));
            }
        }
        let list_folders = |provider: &ProviderId| {
            let stored = folders.iter().filter(|(_, primaries)| primaries.0.contains(provider));
            stored.map(|(path, _)| path.clone()).collect()
        };
        let describe_provider = |provider: bucketlog_client::ProviderInfo| ProviderInfo {
            id: provider.record.provider.to_string(),
            operator: provider.record.operator.to_string(),
            is_primary: record.primaries.0.contains(&provider.record.provider),
            folders: list_folders(&provider.record.provider),
            is_healthy: provider.is_healthy,
        };
        Ok(providers.into_iter().map(describe_provider).collect())
    }

    /// Returns the IDs of the three best providers for `goal`, which may be the current ones. It changes nothing.
    pub async fn select_providers(&self, goal: Goal) -> Result<Vec<String>> {
        let goal = match goal {
            Goal::Cheapest => bucketlog_client::Goal::Cheapest,
            Goal::Fastest => bucketlog_client::Goal::Fastest,
        };
        let bucket = self.get_bucket();
        let plan = bucket.client().plan_migration(bucket.id(), goal).await?;
        Ok(plan.proposed.primaries.0.iter().map(ToString::to_string).collect())
    }

    /// Moves the vault and then the user's own shared folders to three `providers`, and returns once that is verified. A bucket's
    /// move continues if the call ends, and a repeat moves the rest.
    ///
    /// The result is the proof file that the new providers continue the history, or `None` if the bucket has never moved.
    pub async fn migrate_bucket(&self, providers: Vec<String>) -> Result<Option<String>> {
        let parse_id = |id: &String| id.parse::<ProviderId>().map_err(|error| Error::from_argument("providers", error));
        let ids = providers.iter().map(parse_id).collect::<Result<Vec<_>>>()?;
        let report_count = |ids: Vec<_>| Error::from_argument("providers", format!("it has {} IDs, not 3", ids.len()));
        let primaries = Primaries(ids.try_into().map_err(report_count)?);
        let continuity = self.get_bucket().migrate(primaries, |_| {}).await?.continuity;
        for share in self.get_namespace().list_own_shares(false).await? {
            share.bucket.migrate(primaries, |_| {}).await?;
        }
        Ok(continuity.map(|proof| proof.to_json()))
    }

    /// Returns the receipt files of this device's writes that are late or were never saved. The session disputes them by
    /// itself, and reports the result in [`crate::Status::evidence`].
    pub async fn list_receipts(&self) -> Result<Vec<String>> {
        let mut files = Vec::new();
        for bucket in self.get_namespace().open_buckets_with_receipts(&self.get_bucket()).await? {
            for receipt in bucket.list_receipts().await? {
                files.push(bucket.export_receipt(&receipt).await?.to_json());
            }
        }
        Ok(files)
    }

    /// Checks random samples of the vault and of the user's own shared folders at each of their providers, or with `is_full`
    /// every byte. A failure is challenged on the ledger, which takes about 35 s.
    pub async fn audit_providers(&self, is_full: bool) -> Result<Vec<AuditResult>> {
        let shares = self.get_namespace().list_own_shares(true).await?.into_iter();
        let shares = shares.map(|share| {
            (Some(share.path.map_or(share.bucket.id().to_string(), |path| path.to_string())), share.bucket)
        });
        let mut results = Vec::new();
        for (folder, bucket) in Vec::from_iter([(None, self.get_bucket())].into_iter().chain(shares)) {
            let report = bucket.audit(if is_full { AuditScope::Full } else { AuditScope::default() }).await?;
            for ProviderAudit { provider, outcome, .. } in report.providers {
                let (failure, evidence) = match outcome {
                    AuditOutcome::Passed => (None, None),
                    AuditOutcome::Failed { reason, evidence } => (Some(reason), Some(evidence.to_json())),
                    AuditOutcome::Inconclusive { reason } => (Some(reason), None),
                };
                results.push(AuditResult { provider: provider.to_string(), folder: folder.clone(), failure, evidence });
            }
        }
        Ok(results)
    }
}
