//! Audits the providers in turn, one in each slot of the audit period.

use std::fs;
use std::io::ErrorKind;
use std::sync::atomic::Ordering;

use anyhow::{Context as _, Result};
use bucketlog_client::AuditPlan;
use bucketlog_ledger::state::SAMPLE_DEPOSIT;
use bucketlog_proof::market::PeriodicJob;
use bucketlog_proof::{ProviderId, decode, encode};
use bucketlog_vault::atomic_file::{PRIVATE_MODE, replace_file};

use super::Daemon;
use crate::commands::audit::write_challenge_evidence;

/// An audit of buckets with deleted bytes takes up to this many times its samples.
const MAX_SAMPLE_FACTOR: u64 = 4;
/// A lease must still be in the future when the ledger applies it.
const MIN_LEASE_MS: u64 = 5_000;

impl Daemon {
    pub(super) async fn audit_due_provider(&self) -> Result<u64> {
        let (client, options) = (&self.client, &self.options);
        let listings = client.list_listings().await?;
        let mut providers: Vec<_> =
            listings.iter().filter(|listing| listing.custody.primary_count > 0).map(|listing| listing.id()).collect();
        providers.sort_unstable();
        if options.samples == 0 || providers.is_empty() {
            return Ok(options.interval);
        }
        let max_cost = SAMPLE_DEPOSIT * (MAX_SAMPLE_FACTOR * u64::from(options.samples));
        let slot_ms = options.audit_period.div_ceil(providers.len() as u64);
        let slot_index = client.get_ledger_time_ms().await? / slot_ms;
        let (end_ms, path) = ((slot_index + 1) * slot_ms, options.state_dir.join("audit-plan"));
        // The plan of an interrupted audit pays only for the challenges that it has not opened.
        let mut stored = fs::read(&path).ok().and_then(|bytes| decode::<(ProviderId, AuditPlan)>(&bytes).ok());
        if stored.is_some() || client.is_lease_available(self.key.account_key(), PeriodicJob::Audit).await? {
            let _reservation = self.reserve_budget(max_cost, max_cost).await?;
            if stored.is_none() {
                let provider = providers[(slot_index % providers.len() as u64) as usize];
                let plan = client.plan_audit(&self.key, provider, options.samples as usize).await?;
                // Planning takes time, and may end after the slot.
                let end_ms = end_ms.max(client.get_ledger_time_ms().await? + MIN_LEASE_MS);
                if client.acquire_lease(&self.key, PeriodicJob::Audit, end_ms).await? {
                    replace_file(&path, &encode(&(provider, &plan)), PRIVATE_MODE)
                        .with_context(|| format!("cannot write {}", path.display()))?;
                    stored = Some((provider, plan));
                }
            }
            if let Some((provider, plan)) = stored {
                self.execute_audit(&provider, &plan).await?;
                match fs::remove_file(&path) {
                    // Another process with this directory has finished the same plan.
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    result => result.with_context(|| format!("cannot remove {}", path.display()))?,
                }
            }
        }
        Ok(end_ms.saturating_sub(client.get_ledger_time_ms().await?).max(MIN_LEASE_MS))
    }

    async fn execute_audit(&self, provider: &ProviderId, plan: &AuditPlan) -> Result<()> {
        let audit = self.client.execute_audit(&self.key, plan, |_| ()).await;
        for (bucket, evidence) in &audit.evidence {
            let path = write_challenge_evidence(&self.options.state_dir.join("evidence"), provider, evidence)?;
            tracing::error!(%provider, %bucket, evidence = %path.display(), "the provider failed an audit");
        }
        let counter = match (audit.evidence.is_empty(), audit.errors.first()) {
            (false, _) => &self.statistics.failed_audits,
            (true, None) => &self.statistics.passed_audits,
            (true, Some((bucket, error))) => {
                tracing::warn!(%provider, %bucket, %error, "an audit is inconclusive");
                &self.statistics.inconclusive_audits
            }
        };
        counter.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}
