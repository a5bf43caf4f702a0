//! `audit`, and the profile's record of the last one.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context as _, Result};
use bucketlog_client::{
    AuditOutcome, AuditScope, Bucket, Error, ProviderAudit, Source, UnavailableCause, VerificationCause,
};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{BucketId, NetworkId, ProviderId};
use bucketlog_vault::Profile;
use bucketlog_vault::atomic_file::{PRIVATE_MODE, PUBLIC_MODE, replace_file};
use bucketlog_vault::files::OwnShare;
use bucketlog_vault::files::devices::load_member_keys;
use clap::Args;
use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use super::files::convert_error;
use super::files::shares::{describe_own_share, list_own_shares};
use super::switch::open_selected_session;
use crate::context::Context;
use crate::output::format_table;

const MAX_SAMPLE_COUNT: i64 = 10_000_000;
/// The most shared folders that are audited at once.
const SHARE_CONCURRENCY: usize = 4;

#[derive(Args)]
pub struct AuditOptions {
    /// Check every byte at each primary, which downloads the bucket three times
    #[arg(long)]
    full: bool,
    /// The random bytes to check at each primary: 459 find a 1% loss with 99% probability, 4603 a 0.1% loss
    #[arg(long, value_name = "N", default_value_t = 459, conflicts_with = "full")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_SAMPLE_COUNT))]
    samples: u32,
    /// Where to write the evidence of each failure, for `verify` [default: `evidence` in the profile]
    #[arg(long, value_name = "DIR")]
    evidence_dir: Option<PathBuf>,
    /// Audit another owner's bucket, after `grant --auditor` for this profile's key
    #[arg(long, value_name = "ID")]
    bucket: Option<BucketId>,
}

/// The command's JSON result, which the profile also keeps.
#[derive(Serialize, Deserialize)]
pub struct AuditSummary {
    pub bucket: BucketId,
    /// RFC 3339, on this machine's clock.
    pub time: String,
    pub is_full: bool,
    pub size: u64,
    pub passed: bool,
    pub providers: Vec<ProviderSummary>,
}

#[derive(Serialize, Deserialize)]
pub struct ProviderSummary {
    pub id: ProviderId,
    pub passed: bool,
    /// Samples, or entries in a full audit.
    pub verified_count: u64,
    pub reason: Option<String>,
    pub evidence: Option<PathBuf>,
}

pub async fn audit_bucket(context: &Context, options: AuditOptions) -> Result<()> {
    let (profile, network) = (context.get_profile()?, context.load_genesis()?.network_id());
    let (bucket, shares) = open_audited_buckets(context, options.bucket).await?;
    let scope = if options.full { AuditScope::Full } else { AuditScope::Samples { count: options.samples } };
    let evidence_directory = options.evidence_dir.unwrap_or_else(|| profile.directory().join("evidence"));
    let run_audit = async |bucket: &Bucket| {
        let report = bucket.audit(scope).await?;
        let providers = report.providers.into_iter().map(|audit| summarize_provider(audit, &evidence_directory));
        let providers = providers.collect::<Result<Vec<_>>>()?;
        let summary = AuditSummary {
            bucket: bucket.id(),
            time: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
            is_full: options.full,
            size: report.checkpoint.size,
            passed: providers.iter().all(|provider| provider.passed),
            providers,
        };
        let path = get_summary_path(&profile, &network, &summary.bucket)?;
        replace_file(&path, &serde_json::to_vec(&summary)?, PRIVATE_MODE)
            .with_context(|| format!("cannot write {}", path.display()))?;
        anyhow::Ok(summary)
    };
    let progress = crate::progress::create_spinner("auditing; a primary that fails has 30 s to answer on the ledger");
    let share_audits = stream::iter(&shares).map(|share| run_audit(&share.bucket)).buffered(SHARE_CONCURRENCY);
    let (summary, share_results) = futures::join!(run_audit(&bucket), share_audits.collect::<Vec<_>>());
    drop(progress);

    let mut summaries = vec![summary?];
    let (mut json, mut text) = (serde_json::to_value(&summaries[0])?, summaries[0].format_providers());
    let (mut share_values, mut first_error) = (Vec::new(), None);
    for (share, result) in shares.iter().zip(share_results) {
        let (mut value, name) = describe_own_share(share);
        match result {
            Ok(summary) => {
                (value["audit"], text) =
                    (serde_json::to_value(&summary)?, format!("{text}\n\nThe {name}:\n{}", summary.format_providers()));
                summaries.push(summary);
            }
            Err(error) => _ = first_error.get_or_insert(error.context(format!("cannot audit the {name}"))),
        }
        share_values.push(value);
    }
    if !shares.is_empty() {
        json["shares"] = share_values.into();
        json["passed"] = (first_error.is_none() && summaries.iter().all(|summary| summary.passed)).into();
    }
    context.print_result(json, &text)?;

    let count_providers = |is_counted: fn(&&ProviderSummary) -> bool| {
        summaries.iter().flat_map(|summary| &summary.providers).filter(is_counted).count()
    };
    let total = count_providers(|_| true);
    match (count_providers(|provider| provider.evidence.is_some()), count_providers(|provider| !provider.passed)) {
        (0, 0) => first_error.map_or(Ok(()), Err),
        (0, count) => {
            let reason = format!("{count} of {total} primaries could not be audited");
            Err(Error::Unavailable(UnavailableCause::Application(Source::new(reason))).into())
        }
        (count, _) => {
            let reason =
                format!("{count} of {total} primaries failed the audit; `bucketlog verify` checks the evidence");
            Err(Error::Verification(VerificationCause::Application(Source::new(reason))).into())
        }
    }
}

/// Returns the result of the profile's last audit of `bucket`.
pub fn load_last_audit(profile: &Profile, network: &NetworkId, bucket: &BucketId) -> Result<Option<AuditSummary>> {
    let path = get_summary_path(profile, network, bucket)?;
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .with_context(|| format!("cannot read {}; `bucketlog audit` replaces it", path.display())),
    }
}

fn get_summary_path(profile: &Profile, network: &NetworkId, bucket: &BucketId) -> Result<PathBuf> {
    Ok(profile.create_state_directory(network)?.join(format!("audit-{bucket}.json")))
}

/// Returns `bucket`, or else the profile's with the user's own shared folders.
async fn open_audited_buckets(context: &Context, bucket: Option<BucketId>) -> Result<(Bucket, Vec<OwnShare>)> {
    if let Some(bucket) = bucket {
        return Ok((open_other_bucket(context, bucket).await?, Vec::new()));
    }
    let session = open_selected_session(context).await?;
    Ok((session.bucket.clone(), list_own_shares(&session, true).await?))
}

async fn open_other_bucket(context: &Context, bucket: BucketId) -> Result<Bucket> {
    let client = context.create_transient_client()?;
    let keys = context.load_keys(client.network_id())?;
    let keys = keys.context("this profile has no key; run `bucketlog key`, or check --profile")?;
    let handle = client.open_bucket(bucket, keys.signing_key()).await?;
    if !keys.is_device() || handle.record().owner == keys.owner_key() {
        return Ok(handle);
    }
    let member_keys = load_member_keys(&client, &keys).await.map_err(convert_error)?;
    Ok(client.open_bucket(bucket, member_keys.signing_key()).await?)
}

/// Writes the audit's evidence, if it has any.
fn summarize_provider(audit: ProviderAudit, directory: &Path) -> Result<ProviderSummary> {
    let ProviderAudit { provider: id, verified_count, outcome } = audit;
    let (reason, evidence) = match outcome {
        AuditOutcome::Passed => (None, None),
        AuditOutcome::Inconclusive { reason } => (Some(reason), None),
        AuditOutcome::Failed { reason, evidence } => {
            (Some(reason), Some(write_challenge_evidence(directory, &id, &evidence)?))
        }
    };
    Ok(ProviderSummary { id, passed: reason.is_none(), verified_count, reason, evidence })
}

/// Writes `evidence` against `provider` to a new file in `directory`, and returns its path.
pub fn write_challenge_evidence(directory: &Path, provider: &ProviderId, evidence: &EvidenceFile) -> Result<PathBuf> {
    let json = evidence.to_json();
    let path = directory.join(format!("challenge-{provider:.12}-{:.12}.json", hash_leaf(json.as_bytes())));
    fs::create_dir_all(directory)
        .and_then(|()| replace_file(&path, json.as_bytes(), PUBLIC_MODE))
        .with_context(|| format!("cannot write the evidence against provider {provider} to {}", path.display()))?;
    Ok(path)
}

impl AuditSummary {
    /// Returns the result in one line.
    pub fn describe(&self) -> String {
        let passed_count = self.providers.iter().filter(|provider| provider.passed).count();
        let scope = if self.is_full { "every byte" } else { "samples" };
        format!("{}, {passed_count} of 3 primaries passed on {scope} of {} entries", self.time, self.size)
    }

    fn format_providers(&self) -> String {
        let unit = if self.is_full { "entries" } else { "samples" };
        let rows = self.providers.iter().map(|provider| {
            let result = match (&provider.reason, &provider.evidence) {
                (None, _) => "passed".to_owned(),
                (Some(reason), None) => format!("inconclusive: {reason}"),
                (Some(reason), Some(path)) => format!("FAILED: {reason}; evidence: {}", path.display()),
            };
            [provider.id.to_string(), format!("{} {unit}", provider.verified_count), result]
        });
        format_table(["PROVIDER", "VERIFIED", "RESULT"], rows)
    }
}
