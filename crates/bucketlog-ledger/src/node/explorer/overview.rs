//! The start page: totals, throughput and the latest anchors.

use std::sync::Arc;

use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::response::Response;
use bucketlog_proof::{AnchorRecord, Credits, Record};
use maud::{Markup, html};

use super::components::{format_count, render_age, render_hash, render_provider_link, render_statistic, render_table};
use super::layout::Section;
use super::nodes::render_nodes;
use super::render_state;
use crate::node::Node;
use crate::state::{FeedRecord, Store, StoreError, View};

/// The most records that one page load reads. It covers the chart unless buckets or decisions dominate the history.
const MAX_RECORD_COUNT: u64 = 16_384;
const CHART_SECONDS: u64 = 60;
/// The headline rate is the mean over this many seconds, or over the whole chart if that mean is below 1.
const RATE_SECONDS: usize = 10;
const LISTED_ANCHOR_COUNT: usize = 10;
/// Each primary anchors each checkpoint.
const ANCHORS_PER_CHECKPOINT: f64 = 3.0;

pub async fn show_overview(State(node): State<Arc<Node>>, RawQuery(query): RawQuery) -> Response {
    let (section, lead) = match query.as_deref() {
        Some("paused") => (Section::PausedOverview, html! { "Reloading is paused. " a href="/" { "Resume" } }),
        _ => (Section::Overview, html! { "This page reloads itself. " a href="/?paused" { "Pause" } }),
    };
    let nodes = render_nodes(&node);
    let render =
        move |view: View<'_, _>| Ok((StatusCode::OK, html! { p.lead { (lead) } (render_overview(&view, nodes)?) }));
    render_state(&node, section, render).await
}

fn render_overview(view: &View<'_, impl Store>, nodes: Markup) -> Result<Markup, StoreError> {
    let size = view.summary.frontier.size();
    let (listings, records) = (view.list_listings()?, view.list_records(size.saturating_sub(MAX_RECORD_COUNT)..size)?);
    let now_ms = view.summary.clock.time_ms;
    let rates = count_checkpoints_per_second(&records, now_ms);
    let compute_mean = |rates: &[f64]| rates.iter().sum::<f64>() / rates.len().max(1) as f64;
    let recent_rates = &rates[rates.len().saturating_sub(RATE_SECONDS)..];
    let averaged_rates = if compute_mean(recent_rates) < 1.0 { &rates } else { recent_rates };
    let (rate, rate_note) = (compute_mean(averaged_rates), format!("Mean of the last {} s", averaged_rates.len()));
    let serving_count = listings.iter().filter(|listing| listing.record.status.is_serving()).count();
    let bucket_count = listings.iter().map(|listing| listing.custody.primary_count).sum::<u64>() / 3;
    let stake: Credits = listings.iter().map(|listing| listing.finances.stake).sum();
    let render_anchor = |(item, anchor): (&FeedRecord, &AnchorRecord)| {
        html! { tr {
            td { (render_age(item.time_ms, now_ms)) }
            td { (render_provider_link(&anchor.provider)) }
            td { (render_hash(anchor.root)) }
            td.number { (format_count(anchor.checkpoint_count.into())) }
            td.number { (format_count(item.index)) }
        } }
    };
    let anchors = list_anchors(&records).rev().take(LISTED_ANCHOR_COUNT).map(render_anchor);
    Ok(html! {
        dl.statistics {
            (render_statistic("Checkpoints per second", format_rate(rate), rate_note))
            (render_statistic("Providers in service", html! { (serving_count) " of " (listings.len()) }, html! { (format_count(stake.to_whole())) " credits staked" }))
            (render_statistic("Buckets", format_count(bucket_count), "Three primaries each"))
            (render_statistic("Ledger records", format_count(size), html! { "Rounds decided by the ledger: " (format_count(view.summary.decision_count)) }))
        }
        h2 { "Checkpoints per second" }
        (render_chart(&rates))
        (nodes)
        h2 { "Latest anchors" }
        div #anchors { (render_table(&["Time", "Provider", "Merkle root", "#Checkpoints", "#Record"], anchors, "No provider has anchored a checkpoint recently.")) }
    })
}

fn list_anchors(records: &[FeedRecord]) -> impl DoubleEndedIterator<Item = (&FeedRecord, &AnchorRecord)> {
    records
        .iter()
        .filter_map(|item| if let Record::Anchor(anchor) = &item.record { Some((item, anchor)) } else { None })
}

/// Returns a count for each recent second that has ended and that `records` cover entirely, oldest first.
fn count_checkpoints_per_second(records: &[FeedRecord], now_ms: u64) -> Vec<f64> {
    let end_second = now_ms / 1000;
    let covered_second = records.first().filter(|item| item.index > 0).map_or(0, |item| item.time_ms / 1000 + 1);
    let first_second = covered_second.max(end_second.saturating_sub(CHART_SECONDS));
    let mut counts = vec![0; end_second.saturating_sub(first_second) as usize];
    for (item, anchor) in list_anchors(records) {
        let offset = (item.time_ms / 1000).checked_sub(first_second);
        if let Some(count) = offset.and_then(|offset| counts.get_mut(offset as usize)) {
            *count += u64::from(anchor.checkpoint_count);
        }
    }
    counts.into_iter().map(|count| count as f64 / ANCHORS_PER_CHECKPOINT).collect()
}

/// Keeps two decimals of a low rate, so that one checkpoint a minute does not read 0.
fn format_rate(rate: f64) -> String {
    if rate > 0.0 && rate < 10.0 { format!("{rate:.2}") } else { format_count(rate.round() as u64) }
}

fn render_chart(rates: &[f64]) -> Markup {
    let peak = rates.iter().copied().fold(0.0, f64::max);
    html! {
        figure.card {
            div.axis { span { "Peak " (format_rate(peak)) } span { "Each saves one or more writes" } }
            svg viewBox={ "0 0 " (10 * CHART_SECONDS) " 100" } preserveAspectRatio="none" role="img" aria-label="Checkpoints in each of the last 60 seconds" {
                @for (position, rate) in (CHART_SECONDS - rates.len() as u64..).zip(rates) {
                    @let height = (100.0 * (rate / peak)).ceil() as u64;
                    rect x=(10 * position + 1) y=(100 - height) width="8" height=(height) { title { (format_rate(*rate)) } }
                }
            }
            div.axis { span { (CHART_SECONDS) " s ago" } span { "now" } }
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BatchPosition, Digest, PublicKey};

    use super::*;

    #[test]
    fn partly_covered_seconds_are_omitted() {
        let build_anchor = |(index, (time_ms, checkpoint_count))| {
            let position = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };
            let anchor =
                AnchorRecord { provider: PublicKey([0; 32]), position, checkpoint_count, root: Digest([0; 32]) };
            FeedRecord { index, time_ms, record: Record::Anchor(anchor) }
        };
        let anchors = [(96_500, 900), (97_000, 30), (97_999, 60), (99_100, 3), (100_100, 900)];
        let records: Vec<FeedRecord> = (7..).zip(anchors).map(build_anchor).collect();
        assert_eq!(count_checkpoints_per_second(&records, 100_200), [30.0, 0.0, 1.0]);
        assert_eq!(count_checkpoints_per_second(&[], 100_200), [0.0; 60]);
    }
}
