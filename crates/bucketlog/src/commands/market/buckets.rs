//! `account buckets` and `account renew`.

use std::collections::HashMap;
use std::pin::pin;

use anyhow::Result;
use bucketlog_client::{BucketStatus, Client};
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{BucketFilter, BucketSummary, Listing, Plan};
use bucketlog_proof::{BucketId, Checkpoint, Credits, ProviderId, ProviderStatus, PublicKey, SigningKey};
use bytesize::ByteSize;
use futures::TryStreamExt;
use serde_json::json;

use super::arguments::FundOptions;
use super::fund::fund_buckets;
use crate::context::Context;
use crate::output::{format_count, print_diagnostic, write_stdout};
use crate::progress::create_spinner;

/// The output is written in pieces of about this size, so that its memory does not grow with the buckets.
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;
const MAX_CONCURRENT_READS: usize = 256;
/// `renew` skips a bucket that lacks at most the term divided by this, so that a repeat does not renew all again.
const TERM_TOLERANCE_DIVISOR: u64 = 100;

pub async fn list_buckets(
    context: &Context,
    key: &SigningKey,
    provider: Option<ProviderId>,
    expiring_within_ms: Option<u64>,
    includes_usage: bool,
) -> Result<()> {
    let (client, account) = (context.create_transient_client()?, key.account_key());
    let listings = client.list_listings().await?.into_iter().map(|listing| (listing.id(), listing)).collect();
    let filter = BucketFilter { provider, ..build_filter(&client, account, expiring_within_ms).await? };
    let mut output = match context.json {
        true => r#"{"buckets":["#.to_owned(),
        false => {
            format_row(["BUCKET", "PAID UNTIL", "CREDITS/MONTH", "USED", "QUOTA", "HEALTH", "MANAGED", "PROVIDERS"])
        }
    };
    let read_head = async |status: BucketStatus| {
        let bucket = client.attach_bucket(status.summary.record, key.clone(), None);
        let head = if includes_usage { Some(bucket.head().await.map(|head| head.checkpoint)) } else { None };
        Ok((status, head))
    };
    let mut statuses = pin!(client.list_buckets(filter).map_ok(read_head).try_buffered(MAX_CONCURRENT_READS));
    let (mut bucket_count, mut total_cost) = (0, Credits::ZERO);
    while let Some((status, head)) = statuses.try_next().await? {
        output += if context.json && bucket_count > 0 { "," } else { "" };
        let health = get_health(&status.summary, &listings, head.as_ref().is_some_and(Result::is_err));
        output += &format_bucket(&status, head.and_then(Result::ok), health, &account, context.json);
        (bucket_count, total_cost) = (bucket_count + 1, total_cost + status.summary.agreement.get_monthly_cost());
        if output.len() >= OUTPUT_BUFFER_BYTES {
            write_stdout(std::mem::take(&mut output).as_bytes())?;
        }
    }
    if context.json {
        output += &format!("],\"bucket_count\":{bucket_count},\"monthly_cost\":\"{total_cost}\"}}\n");
        return write_stdout(output.as_bytes());
    }
    write_stdout(output.as_bytes())?;
    print_diagnostic(&format!("{}, {} credits a month", format_count(bucket_count, "bucket"), total_cost.round()));
    Ok(())
}

pub async fn renew_buckets(
    context: &Context,
    key: &SigningKey,
    expiring_within_ms: Option<u64>,
    skipped_buckets: Vec<BucketId>,
    options: &FundOptions,
) -> Result<()> {
    let term_ms = options.get_term_ms().filter(|_| options.get_min_plan() == Plan::default());
    let expiring_within_ms = expiring_within_ms.or(term_ms.map(|term_ms| term_ms - term_ms / TERM_TOLERANCE_DIVISOR));
    let (client, spinner) = (context.create_transient_client()?, create_spinner("listing the buckets"));
    let filter = build_filter(&client, key.account_key(), expiring_within_ms).await?;
    let unknown_buckets = list_unknown_buckets(&client, &skipped_buckets).await?;
    let RenewableBuckets { accepted, unaccepted, replaced_count } =
        list_renewable_buckets(&client, filter, skipped_buckets).await?;
    drop(spinner);
    if let Some(first) = unknown_buckets.first() {
        let count = format_count(unknown_buckets.len(), "unknown bucket");
        print_diagnostic(&format!("warning: --except lists {count}, such as {first}"));
    }
    if replaced_count > 0 {
        print_diagnostic(&format!(
            "Skipped {} that an import or a switch has replaced.",
            format_count(replaced_count, "bucket")
        ));
    }
    fund_buckets(context, key, accepted, &unaccepted, options).await
}

/// Returns those of `buckets` that the ledger does not have.
pub(super) async fn list_unknown_buckets(client: &Client, buckets: &[BucketId]) -> Result<Vec<BucketId>> {
    let statuses = client.get_bucket_statuses(buckets).await?;
    Ok(buckets.iter().zip(statuses).filter(|(_, status)| status.is_none()).map(|(bucket, _)| *bucket).collect())
}

/// The buckets of an account that match a filter.
pub(super) struct RenewableBuckets {
    pub accepted: Vec<BucketId>,
    /// Those that the account manages, but has never agreed to pay for.
    pub unaccepted: Vec<BucketId>,
    pub replaced_count: usize,
}

pub(super) async fn list_renewable_buckets(
    client: &Client,
    filter: BucketFilter,
    mut skipped_buckets: Vec<BucketId>,
) -> Result<RenewableBuckets> {
    let mut unaccepted = client.list_bucket_ids(filter).await?;
    let mut accepted = client.list_accepted_bucket_ids(filter).await?;
    skipped_buckets.sort_unstable();
    accepted.retain(|bucket| skipped_buckets.binary_search(bucket).is_err());
    unaccepted.retain(|bucket| [&accepted, &skipped_buckets].iter().all(|ids| ids.binary_search(bucket).is_err()));
    let (mut replaced_count, statuses) = (0, client.get_bucket_statuses(&unaccepted).await?);
    unaccepted.clear();
    for BucketSummary { record, agreement, .. } in statuses.into_iter().flatten().map(|status| status.summary) {
        // Another process may have renewed the bucket between the two listings.
        let is_due = filter.expires_before_ms.is_none_or(|time_ms| agreement.limits.paid_until_ms < time_ms);
        match agreement.successor_index {
            Some(_) => replaced_count += 1,
            None => unaccepted.extend((is_due && !agreement.is_closed).then_some(record.bucket)),
        }
    }
    Ok(RenewableBuckets { accepted, unaccepted, replaced_count })
}

async fn build_filter(client: &Client, account: PublicKey, expiring_within_ms: Option<u64>) -> Result<BucketFilter> {
    let time_ms = client.get_ledger_time_ms().await?;
    let expires_before_ms = expiring_within_ms.map(|duration_ms| time_ms + duration_ms);
    Ok(BucketFilter { expires_before_ms, ..BucketFilter::new(account) })
}

/// Returns the bucket's worst condition.
fn get_health(summary: &BucketSummary, listings: &HashMap<ProviderId, Listing>, is_unreadable: bool) -> &'static str {
    let primaries = summary.record.primaries.0.each_ref().map(|provider| listings.get(provider));
    let has_primary = |is_match: fn(&Listing) -> bool| primaries.into_iter().flatten().any(is_match);
    if is_unreadable {
        "unavailable"
    } else if summary.agreement.successor_index.is_some() {
        "replaced"
    } else if !summary.agreement.is_paid() {
        "unpaid"
    } else if has_primary(|listing| {
        matches!(listing.record.status, ProviderStatus::Offline | ProviderStatus::Unreachable | ProviderStatus::Evicted)
    }) {
        "degraded"
    } else if summary.target.is_some() {
        "moving"
    } else if has_primary(|listing| listing.faults.is_avoided()) {
        "avoided"
    } else {
        "healthy"
    }
}

fn format_bucket(
    BucketStatus { summary, delegation }: &BucketStatus,
    head: Option<Checkpoint>,
    health: &str,
    account: &PublicKey,
    is_json: bool,
) -> String {
    let BucketSummary { record, agreement, target, .. } = summary;
    let manager = delegation.as_ref().map(|delegation| delegation.manager);
    if is_json {
        let value = json!({
            "bucket": record.bucket,
            "owner": record.owner,
            "payer": agreement.payer,
            "manager": manager,
            "providers": record.primaries,
            "target": target,
            "plan": agreement.plan,
            "limits": agreement.limits,
            "live_bytes": head.map(|head| head.live_byte_count),
            "written_bytes": head.map(|head| head.byte_count),
            "entry_count": head.map(|head| head.size),
            "health": health,
            "monthly_cost": agreement.get_monthly_cost(),
            "paid_until_ms": agreement.limits.paid_until_ms,
            "kept_until_ms": agreement.kept_until_ms,
        });
        return value.to_string();
    }
    format_row([
        &record.bucket.to_string(),
        &format_time(agreement.limits.paid_until_ms),
        &agreement.get_monthly_cost().round().to_string(),
        &head.map_or("-".to_owned(), |head| ByteSize(head.live_byte_count).to_string()),
        &ByteSize(agreement.plan.quota_bytes).to_string(),
        health,
        if manager == Some(*account) { "yes" } else { "no" },
        &record.primaries.0.map(|provider| format!("{provider:.12}")).join(" "),
    ])
}

fn format_row([bucket, paid_until, cost, used, quota, health, is_managed, providers]: [&str; 8]) -> String {
    format!(
        "{bucket:64}  {paid_until:24}  {cost:13}  {used:10}  {quota:10}  {health:11}  {is_managed:7}  {providers}\n"
    )
}
