//! Audits the providers in turn, one in each slot of the audit period.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::Ordering;

use anyhow::{Context as _, Result};
use bucketlog_client::AuditPlan;
use bucketlog_ledger::state::SAMPLE_DEPOSIT;
use bucketlog_proof::market::{DAY_MS, PeriodicJob};
use bucketlog_proof::{ProviderId, PublicKey, decode, encode};
use bucketlog_vault::atomic_file::{PRIVATE_MODE, replace_file};

use super::Daemon;
use crate::commands::audit::write_challenge_evidence;
use crate::commands::market::provider_audit::MAX_PLAN_AGE_MS;

/// An audit of buckets with deleted bytes takes up to this many times its samples.
const MAX_SAMPLE_FACTOR: u64 = 4;
/// A lease must still be in the future when the ledger applies it.
const MIN_LEASE_MS: u64 = 5_000;

/// A started audit, with its account and its ledger time. Another execution pays only for the unopened challenges.
type StoredAudit = (PublicKey, u64, ProviderId, AuditPlan);

impl Daemon {
    pub(super) async fn audit_due_provider(&self) -> Result<u64> {
        let (client, options, account) = (&self.client, &self.options, self.key.account_key());
        let listings = client.list_listings().await?;
        let mut providers: Vec<_> =
            listings.iter().filter(|listing| listing.custody.primary_count > 0).map(|listing| listing.id()).collect();
        providers.sort_unstable();
        if options.samples == 0 || providers.is_empty() {
            return Ok(options.interval);
        }
        let lease_end_ms = client.get_lease_end_ms(account, PeriodicJob::Audit).await?;
        let (time_ms, path) = (client.get_ledger_time_ms().await?, options.state_dir.join("audit-plan"));
        let stored = fs::read(&path).ok().and_then(|bytes| decode::<StoredAudit>(&bytes).ok());
        let is_resumable =
            |(key, start_ms, ..): &StoredAudit| *key == account && time_ms.saturating_sub(*start_ms) < MAX_PLAN_AGE_MS;
        let mut is_finished = true;
        if let Some((_, _, provider, plan)) = stored.filter(is_resumable) {
            let cost = SAMPLE_DEPOSIT * plan.count_samples();
            let _reservation = self.reserve_budget(cost, cost).await?;
            is_finished = self.execute_audit(&provider, &plan, &path).await?;
        } else if lease_end_ms <= time_ms {
            let (index, end_ms) = find_slot(time_ms, options.audit_period, providers.len() as u64);
            let daily_count = (DAY_MS * providers.len() as u64).div_ceil(options.audit_period);
            let (min_cost, share) =
                (SAMPLE_DEPOSIT * MAX_SAMPLE_FACTOR, self.budget.get_daily_audit_limit() / daily_count);
            let reservation =
                self.reserve_budget(min_cost, share.clamp(min_cost, min_cost * options.samples.into())).await?;
            let (provider, max_sample_count) = (providers[index], (reservation.amount.0 / SAMPLE_DEPOSIT.0) as u64);
            let plan = self.plan_affordable_audit(provider, max_sample_count).await?;
            // Planning takes time. It may end after the slot, and after another process's lease of it.
            let time_ms = client.get_ledger_time_ms().await?;
            if client.get_lease_end_ms(account, PeriodicJob::Audit).await? == lease_end_ms
                && client.acquire_lease(&self.key, PeriodicJob::Audit, end_ms.max(time_ms + MIN_LEASE_MS)).await?
            {
                replace_file(&path, &encode(&(account, time_ms, provider, &plan)), PRIVATE_MODE)
                    .with_context(|| format!("cannot write {}", path.display()))?;
                is_finished = self.execute_audit(&provider, &plan, &path).await?;
            }
        }
        let lease_end_ms = if is_finished { client.get_lease_end_ms(account, PeriodicJob::Audit).await? } else { 0 };
        Ok(lease_end_ms.saturating_sub(client.get_ledger_time_ms().await?).max(MIN_LEASE_MS))
    }

    /// Returns a plan with at most `max_sample_count` samples, which is at least [`MAX_SAMPLE_FACTOR`].
    async fn plan_affordable_audit(&self, provider: ProviderId, max_sample_count: u64) -> Result<AuditPlan> {
        let mut sample_count = max_sample_count.min(self.options.samples.into());
        let mut plan = self.client.plan_audit(&self.key, provider, sample_count as usize).await?;
        if plan.count_samples() > max_sample_count {
            sample_count = max_sample_count / MAX_SAMPLE_FACTOR;
            plan = self.client.plan_audit(&self.key, provider, sample_count as usize).await?;
        }
        if sample_count < self.options.samples.into() {
            tracing::warn!(%provider, sample_count, "--daily-budget pays for fewer samples than --samples");
        }
        Ok(plan)
    }

    /// Returns true once the result of each challenge is known, and then removes the stored `plan` at `path`.
    async fn execute_audit(&self, provider: &ProviderId, plan: &AuditPlan, path: &Path) -> Result<bool> {
        let audit = self.client.execute_audit(&self.key, plan, |_| ()).await;
        for (bucket, evidence) in &audit.evidence {
            let path = write_challenge_evidence(&self.options.state_dir.join("evidence"), provider, evidence)?;
            tracing::error!(%provider, %bucket, evidence = %path.display(), "the provider failed an audit");
        }
        if audit.is_interrupted() {
            tracing::warn!(%provider, "the ledger has not decided all challenges of an audit yet");
            return Ok(false);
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
        match fs::remove_file(path) {
            // Another process with this directory has finished the same plan.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
            result => result.map(|()| true).with_context(|| format!("cannot remove {}", path.display())),
        }
    }
}

/// Returns the index of the provider whose slot contains `time_ms`, and the slot's end.
///
/// Each period starts with the first provider, so one that joins or leaves shifts the others' slots by at most one.
fn find_slot(time_ms: u64, period_ms: u64, provider_count: u64) -> (usize, u64) {
    let index = time_ms % period_ms * provider_count / period_ms;
    (index as usize, time_ms - time_ms % period_ms + ((index + 1) * period_ms).div_ceil(provider_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_of_the_provider_count_skips_at_most_one_index_of_a_period() {
        let period_ms = 7 * DAY_MS;
        for change_index in 0..60 {
            let (mut time_ms, mut indexes) = (2900 * period_ms, Vec::new());
            while time_ms < 2901 * period_ms {
                let (index, end_ms) = find_slot(time_ms, period_ms, if indexes.len() < change_index { 60 } else { 61 });
                indexes.push(index);
                time_ms = end_ms;
            }
            assert!((0..60).filter(|index| !indexes.contains(index)).count() <= 1, "{indexes:?}");
        }
    }
}
