//! `fund` and `account fund`.

use anyhow::{Result, ensure};
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{MONTH_MS, Plan, Purchase};
use bucketlog_proof::{BucketId, Credits, SigningKey};
use serde_json::json;

use super::arguments::FundOptions;
use crate::context::Context;

pub async fn fund_own_bucket(context: &Context, options: &FundOptions) -> Result<()> {
    let session = context.open_session().await?;
    fund_buckets(context, session.keys.signing_key(), vec![session.bucket.id()], options).await
}

/// `buckets` is not empty.
pub async fn fund_buckets(
    context: &Context,
    key: &SigningKey,
    buckets: Vec<BucketId>,
    options: &FundOptions,
) -> Result<()> {
    let client = context.create_transient_client()?;
    let (bucket_count, time_ms) = (buckets.len(), client.get_agreement(buckets[0]).await?.time_ms);
    let min_plan = Plan { quota_bytes: options.quota.unwrap_or(0), monthly_write_bytes: options.writes.unwrap_or(0) };
    let term_ms = options.term.or((min_plan == Plan::default()).then_some(MONTH_MS));
    let min_paid_until_ms = term_ms.map_or(0, |term_ms| time_ms + term_ms);
    let mut purchase = Purchase { buckets, min_plan, min_paid_until_ms, max_cost: Credits::ZERO };
    let cost = client.quote_purchase(key.public_key(), &purchase).await?;
    let mut json = json!({ "cost": cost, "bucket_count": bucket_count, "is_paid": !options.dry_run });
    if options.dry_run {
        return context.print_result(json, &format!("This would cost {cost} credits."));
    }
    purchase.max_cost = options.max_cost.unwrap_or(cost + cost / 50);
    ensure!(cost <= purchase.max_cost, "the cost of {cost} credits exceeds --max-cost; nothing was paid");
    client.fund_buckets(key, &purchase).await?;
    let mut text = match cost {
        Credits::ZERO => "There was nothing to pay. To buy more, pass a longer --term, such as 90d.".to_owned(),
        _ => format!("Paid {cost} credits."),
    };
    if let [bucket] = purchase.buckets[..] {
        let limits = client.get_agreement(bucket).await?.limits;
        text += &format!(" The bucket is paid until {}.", format_time(limits.paid_until_ms));
        json["limits"] = json!(limits);
    }
    context.print_result(json, &text)
}
