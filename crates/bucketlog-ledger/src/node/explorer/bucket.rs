//! One bucket's agreement, epochs and checkpoints.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::Agreement;
use bucketlog_proof::{BucketId, BucketRecord, Checkpoint, MigrationRecord, Record};
use bytesize::ByteSize;
use maud::{Markup, html};
use serde::Deserialize;

use super::components::{
    format_count, render_age, render_hash, render_notice, render_provider_link, render_statistic, render_table,
};
use super::layout::Section;
use super::render_state;
use crate::node::Node;
use crate::state::{BucketEntry, EpochCause, FeedRecord, HEARTBEAT_TIMEOUT_MS, Store, StoreError, View};

/// The page lists this many of the latest epochs, and this many posted checkpoints.
const MAX_ROW_COUNT: usize = 50;

#[derive(Deserialize)]
pub struct Search {
    #[serde(default)]
    id: String,
}

/// A checkpoint, why the ledger holds it, and the ledger time of its record.
type CheckpointRow = (Checkpoint, &'static str, u64);

pub async fn show_bucket(State(node): State<Arc<Node>>, Query(Search { id }): Query<Search>) -> Response {
    let render = move |view: View<'_, _>| {
        let (status, result) = find_bucket(&view, &id)?;
        let content = html! {
            form method="get" action="/buckets" role="search" {
                input type="search" name="id" value=(id) placeholder="Bucket ID, from `bucketlog status`" aria-label="Bucket ID";
                button { "Show" }
            }
            (result)
        };
        Ok((status, content))
    };
    render_state(&node, Section::Buckets, render).await
}

fn find_bucket(view: &View<'_, impl Store>, id: &str) -> Result<(StatusCode, Markup), StoreError> {
    let bucket = match id.parse::<BucketId>() {
        Ok(bucket) => bucket,
        Err(_) if id.trim().is_empty() => return Ok((StatusCode::OK, html! {})),
        Err(error) => {
            return Ok((StatusCode::BAD_REQUEST, render_notice("bad", "This is not a bucket ID", error.to_string())));
        }
    };
    Ok(match view.get_bucket(&bucket)?.zip(view.get_agreement(&bucket)?) {
        Some((entry, agreement)) => (StatusCode::OK, render_bucket(view, &entry, &agreement)?),
        None => {
            let advice = "Check the ID, and that the bucket is on this network.";
            (StatusCode::NOT_FOUND, render_notice("warning", "The ledger has no such bucket", advice))
        }
    })
}

fn render_bucket(
    view: &View<'_, impl Store>,
    entry: &BucketEntry,
    agreement: &Agreement,
) -> Result<Markup, StoreError> {
    let (active, now_ms) = (entry.record, agreement.time_ms);
    let posted = view.list_posted_checkpoints(&active.bucket, MAX_ROW_COUNT)?.into_iter();
    let mut checkpoints: Vec<CheckpointRow> =
        posted.map(|(checkpoint, time_ms)| (checkpoint, "Posted", time_ms)).collect();
    let (mut offline_primaries, mut recovering_primaries) = (Vec::new(), Vec::new());
    for provider in active.primaries.0 {
        offline_primaries.extend((view.get_silence_ms(&provider)? > HEARTBEAT_TIMEOUT_MS).then_some(provider));
        let is_recovering = !agreement.is_closed && view.is_recovering_since(&provider, 0)?;
        recovering_primaries.extend(is_recovering.then_some(provider));
    }
    let (active_tone, active_state, consequence) = match offline_primaries.len() {
        _ if agreement.is_closed => ("neutral", "deleted", None),
        0 if !recovering_primaries.is_empty() => ("warning", "recovering", None),
        0 if find_successor(&active, agreement).is_some() => ("neutral", "replaced", None),
        0 => ("good", "active", None),
        1 => ("warning", "degraded", Some("Writes and fresh reads continue with the ledger's help.")),
        2 => ("bad", "unavailable", Some("No write is saved, and no read is fresh, until one returns.")),
        _ => ("bad", "unavailable", Some("Nothing can be read or written until they return.")),
    };
    let target = entry.migration.target.map(|target| render_epoch(view, &target, "warning", "copying", html! {}));
    let mut epochs = Vec::from_iter(target.transpose()?);
    for epoch in (0..=active.epoch).rev().take(MAX_ROW_COUNT) {
        let Some((record, index)) = view.find_epoch(&active.bucket, epoch)? else { continue };
        let records = view.list_records(index..index + 2)?;
        let started = records.first().map_or(html! {}, |item| render_age(item.time_ms, now_ms));
        let (tone, state) = if epoch == active.epoch { (active_tone, active_state) } else { ("neutral", "sealed") };
        epochs.push(render_epoch(view, &record, tone, state, started)?);
        if let Some(FeedRecord { record: Record::Migration(next), time_ms, .. }) = records.get(1)
            && let MigrationRecord::Activated { target, seal, first_checkpoint } = next
            && *target == record
        {
            checkpoints.push((first_checkpoint.checkpoint, "Start of the epoch", *time_ms));
            checkpoints.push((seal.checkpoint, "Seal", *time_ms));
        }
    }
    checkpoints.sort_by_key(|row| Reverse(row.0.round));
    let checkpoints = checkpoints.iter().map(|row| render_checkpoint(row, now_ms));
    let empty_text =
        "None is posted. Its checkpoints are covered by anchors; `bucketlog status --publish` posts the latest.";
    Ok(html! {
        @if let Some(consequence) = consequence {
            @let links = html! { @for provider in &offline_primaries { " " (render_provider_link(provider)) } };
            (render_notice(active_tone, &format!("{} of 3 primaries offline", offline_primaries.len()), html! { (consequence) " Offline:" (links) }))
        }
        @if !recovering_primaries.is_empty() {
            @let title = format!("{} of 3 primaries recovering from a disk loss", recovering_primaries.len());
            @let links = html! { @for provider in &recovering_primaries { " " (render_provider_link(provider)) } };
            (render_notice("warning", &title, html! { "They may not hold this bucket:" (links) }))
        }
        (render_agreement(&active, agreement))
        h2 { "Epochs" }
        (render_table(&["Epoch", "State", "Cause", "Primaries", "Started"], epochs, ""))
        h2 { "Checkpoints on the ledger" }
        (render_table(&["Recorded", "Kind", "Merkle root", "#Epoch", "#Round", "#Entries"], checkpoints, empty_text))
    })
}

/// A fenced bucket names itself.
fn find_successor(record: &BucketRecord, agreement: &Agreement) -> Option<BucketId> {
    Some(BucketId::derive(&record.owner, agreement.successor_index?)).filter(|successor| *successor != record.bucket)
}

fn render_agreement(record: &BucketRecord, agreement: &Agreement) -> Markup {
    let Agreement { plan, limits, payer, escrow, kept_until_ms, .. } = agreement;
    let format_minute = |time_ms| format!("{:.16} UTC", format_time(time_ms).replace('T', " "));
    let (state, term) = if agreement.is_closed {
        ("Deleted", "Its primaries no longer hold it".to_owned())
    } else if let Some(successor) = find_successor(record, agreement) {
        ("Replaced", format!("By bucket {successor:.12}; read-only, and kept until {}", format_minute(*kept_until_ms)))
    } else if agreement.is_paid() {
        ("Paid", format!("Until {}", format_minute(limits.paid_until_ms)))
    } else {
        ("Read-only", format!("Unpaid, and kept until {}", format_minute(*kept_until_ms)))
    };
    html! {
        dl.statistics {
            (render_statistic("Agreement", state, term))
            (render_statistic("Quota", ByteSize(plan.quota_bytes).to_string(), html! { (ByteSize(plan.monthly_write_bytes)) " of writes per month" }))
            (render_statistic("Credits per month", agreement.get_monthly_cost().round().to_string(), html! { (escrow.round()) " in escrow" }))
            (render_statistic("Owner", render_hash(record.owner), html! { "Paid by " (render_hash(payer)) }))
        }
    }
}

fn render_epoch(
    view: &View<'_, impl Store>,
    record: &BucketRecord,
    tone: &str,
    state: &str,
    started: Markup,
) -> Result<Markup, StoreError> {
    Ok(html! { tr {
        td { (record.epoch) }
        td { span.badge.(tone) { (state) } }
        td.cause { @match view.find_epoch_cause(&record.bucket, record.epoch)? {
            Some(EpochCause::OwnerMigration) => "Migration by the owner",
            Some(EpochCause::ManagerMigration) => "Migration by the manager",
            Some(EpochCause::Repair(provider)) => { "Repair, replacing " (render_provider_link(&provider)) }
            Some(EpochCause::Exit(provider)) => { "Exit of " (render_provider_link(&provider)) }
            Some(EpochCause::PlanReduction) => "Reduction of the plan",
            Some(EpochCause::Resumption) => "Resumption after a failed migration",
            None if record.epoch == 0 => "Creation",
            None => span.note { "Not recorded" },
        } }
        td { @for provider in &record.primaries.0 { (render_provider_link(provider)) } }
        td { (started) }
    } })
}

fn render_checkpoint((checkpoint, kind, time_ms): &CheckpointRow, now_ms: u64) -> Markup {
    html! { tr {
        td { (render_age(*time_ms, now_ms)) }
        td { (kind) }
        td { (render_hash(checkpoint.root)) }
        td.number { (checkpoint.epoch) }
        td.number { (format_count(checkpoint.round)) }
        td.number { (format_count(checkpoint.size)) }
    } }
}
