//! `providers`.

use std::time::Duration;

use anyhow::Result;
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{CauseCount, FaultRecord, Listing, MarketConfig, Offer};
use bytesize::ByteSize;
use serde_json::{Value, json};

use crate::context::Context;
use crate::output::{format_count, format_table};

const HEADER: [&str; 11] =
    ["ID", "OPERATOR", "STATUS", "STORAGE", "WRITE", "FREE", "STAKE", "VERDICTS", "OUTAGES", "LATENCY", "REGION"];

pub async fn list_providers(context: &Context) -> Result<()> {
    let client = context.create_transient_client()?;
    let (listings, config) = (client.list_listings().await?, &client.genesis().market);
    let latencies = client.measure_latencies(&listings.iter().map(Listing::id).collect::<Vec<_>>()).await;
    let (mut providers, mut rows) = (Vec::new(), Vec::new());
    for (listing, latency) in listings.iter().zip(latencies) {
        let mut json = listing_to_json(listing, config);
        json["latency_ms"] = json!(latency.map(to_milliseconds));
        providers.push(json);
        let describe = |describe: &dyn Fn(&Offer) -> String| listing.offer.as_ref().map_or("-".to_owned(), describe);
        rows.push([
            listing.id().to_string(),
            format!("{:.8}", listing.record.operator),
            describe_status(listing),
            describe(&|offer| offer.prices.storage_price.to_string()),
            describe(&|offer| offer.prices.write_price.to_string()),
            describe(&|offer| ByteSize(offer.capacity_bytes.saturating_sub(listing.reserved_bytes)).to_string()),
            listing.finances.stake.round().to_string(),
            listing.track_record.verdict_count.to_string(),
            listing.track_record.outage_count.to_string(),
            format_latency(latency),
            describe(&|offer| offer.region.clone()),
        ]);
    }
    let legend = "STORAGE is in credits per GiB-month, and WRITE in credits per GiB. A bucket pays three providers.";
    let mut text = format!("{}\n\n{legend}", format_table(HEADER, rows));
    for listing in listings.iter().filter(|item| !item.faults.causes.is_empty() || item.faults.is_avoided()) {
        text += &format!("\n{:.12}: {}", listing.id(), describe_faults(&listing.faults));
    }
    context.print_result(json!({ "providers": providers }), &text)
}

pub fn describe_status(listing: &Listing) -> String {
    format!("{}{}", listing.record.status, if listing.faults.is_avoided() { ",AVOIDED" } else { "" })
}

pub fn describe_faults(faults: &FaultRecord) -> String {
    let describe_cause = |item: &CauseCount| {
        format!(
            "{} {} in buckets of {}",
            item.count,
            item.cause,
            format_count(item.operator_count as usize, "other operator")
        )
    };
    let mut parts: Vec<String> = faults.causes.iter().map(describe_cause).collect();
    parts.push(format!("{} min of recent downtime", faults.recent_downtime_ms / 60_000));
    parts.extend(faults.avoided_until_ms.map(|time_ms| format!("AVOIDED until {}", format_time(time_ms))));
    parts.join("; ")
}

pub fn listing_to_json(listing: &Listing, config: &MarketConfig) -> Value {
    let record = &listing.record;
    json!({
        "id": record.provider,
        "operator": record.operator,
        "address": record.address,
        "status": record.status,
        "incarnation": record.incarnation,
        "offer": listing.offer,
        "is_accepting": listing.quote_prices(config, &config.initial_plan).is_ok(),
        "reserved_bytes": listing.reserved_bytes,
        "bucket_count": listing.custody.primary_count,
        "is_vacant": listing.custody.is_empty(),
        "monthly_income": listing.monthly_income,
        "finances": listing.finances,
        "record": listing.track_record,
        "faults": listing.faults,
        "is_avoided": listing.faults.is_avoided(),
    })
}

pub fn to_milliseconds(latency: Duration) -> f64 {
    latency.as_secs_f64() * 1000.0
}

pub fn format_latency(latency: Option<Duration>) -> String {
    latency.map_or("no answer".into(), |latency| format!("{:.1} ms", to_milliseconds(latency)))
}
