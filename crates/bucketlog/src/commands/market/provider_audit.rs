//! `account audit`.

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{AuditPlan, Client, Error, Source, UnavailableCause, VerificationCause};
use bucketlog_ledger::state::SAMPLE_DEPOSIT;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::market::BucketFilter;
use bucketlog_proof::{SigningKey, decode, encode};
use serde_json::json;

use super::arguments::ProviderAuditOptions;
use super::failures::Failures;
use super::plan_file::PlanFile;
use crate::commands::audit::write_challenge_evidence;
use crate::context::Context;
use crate::output::{format_count, print_diagnostic};
use crate::progress::{create_count_bar, create_spinner};

/// An older audit is not resumed, because its passed challenges say nothing about what the provider holds now.
pub(super) const MAX_PLAN_AGE_MS: u64 = 3_600_000;

pub async fn audit_provider(context: &Context, key: &SigningKey, options: ProviderAuditOptions) -> Result<()> {
    let (client, provider) = (context.create_transient_client()?, options.provider);
    let is_registered = client.list_listings().await?.iter().any(|listing| listing.id() == provider);
    ensure!(is_registered, "{provider} is not a provider; `bucketlog providers` lists them");
    if options.dry_run {
        let filter = BucketFilter { provider: Some(provider), ..BucketFilter::new(key.account_key()) };
        let (bucket_count, cost) =
            (client.list_bucket_ids(filter).await?.len(), SAMPLE_DEPOSIT * options.samples.into());
        let text = format!(
            "This would sample {} for {cost} credits, or up to 4 times that if they have deleted bytes.",
            format_count(bucket_count, "bucket")
        );
        return context.print_result(json!({ "bucket_count": bucket_count, "cost": cost }), &text);
    }
    let (plan, file) = load_or_create_plan(context, &client, key, &options).await?;
    let bar = create_count_bar("auditing", options.samples as usize);
    let audit = client.execute_audit(key, &plan, |count| bar.inc(count.into())).await;
    drop(bar);
    let (mut paths, mut failures) = (Vec::new(), Failures::default());
    let count = format_count(audit.bucket_count, "bucket");
    let mut text = format!("Provider {provider} passed {} samples of {count}.", audit.passed_sample_count);
    for (bucket, evidence) in &audit.evidence {
        let path = write_challenge_evidence(&options.evidence_dir, &provider, evidence)?;
        text += &format!("\nFAILED in bucket {bucket}; evidence: {}", path.display());
        paths.push(path);
    }
    if !audit.is_interrupted() {
        file.remove_plan()?;
    }
    audit.errors.iter().for_each(|(bucket, error)| failures.add_failure(*bucket, error));
    let json = json!({
        "provider": provider,
        "passed": paths.is_empty() && audit.errors.is_empty(),
        "bucket_count": audit.bucket_count,
        "passed_sample_count": audit.passed_sample_count,
        "evidence": paths,
        "inconclusive": failures,
    });
    context.print_result(json, &text)?;
    let reason = "the provider failed the audit; `account rebalance --exclude ID` moves all buckets away from it";
    ensure!(paths.is_empty(), Error::from(VerificationCause::Application(Source::new(reason.to_owned()))));
    let to_unavailable =
        |error: anyhow::Error| Error::from(UnavailableCause::Application(Source::new(error.to_string())));
    failures.check_empty("audit").map_err(to_unavailable).context("the audit is incomplete")
}

async fn load_or_create_plan(
    context: &Context,
    client: &Client,
    key: &SigningKey,
    &ProviderAuditOptions { provider, samples, .. }: &ProviderAuditOptions,
) -> Result<(AuditPlan, PlanFile)> {
    let digest = hash_tagged("bucketlog/audit-plan/1", &(key.account_key(), provider, samples));
    let file = PlanFile::new(context, client, &format!("audit-plan-{digest:.16}"), digest)?;
    let now_ms = client.get_ledger_time_ms().await?;
    let stored = file.read_plan().and_then(|bytes| decode::<(u64, AuditPlan)>(&bytes).ok());
    if let Some((_, plan)) = stored.filter(|(time_ms, _)| now_ms.saturating_sub(*time_ms) < MAX_PLAN_AGE_MS) {
        print_diagnostic("Resuming an interrupted audit.");
        return Ok((plan, file));
    }
    let _spinner = create_spinner("choosing the buckets");
    let plan = client.plan_audit(key, provider, samples as usize).await?;
    file.write_plan(&encode(&(now_ms, &plan)))?;
    Ok((plan, file))
}
