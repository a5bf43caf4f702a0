//! Providers with their offers and track records.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use bucketlog_proof::ProviderStatus;
use bucketlog_proof::market::Listing;
use bytesize::ByteSize;
use maud::{Markup, html};

use super::components::{format_count, render_hash, render_table};
use super::layout::Section;
use super::render_state;
use super::verdicts::describe_cause;
use crate::node::Node;
use crate::state::View;

const HEADINGS: [&str; 11] = [
    "Provider",
    "Operator",
    "Status",
    "Region",
    "#Storage",
    "#Write",
    "#Capacity",
    "#Buckets",
    "#Stake",
    "#Verdicts",
    "#Outages",
];

pub async fn show_providers(State(node): State<Arc<Node>>) -> Response {
    let render = |view: View<'_, _>| {
        let content = html! {
            p.lead {
                "The cheapest come first. Storage prices are in credits per GiB of quota and 30 days, and write prices \
                 in credits per GiB. A bucket pays three providers."
            }
            (render_table(&HEADINGS, view.list_listings()?.iter().map(render_listing), "No provider has registered yet."))
        };
        Ok((StatusCode::OK, content))
    };
    render_state(&node, Section::Providers, render).await
}

fn render_listing(listing: &Listing) -> Markup {
    let Listing { record, offer, finances, track_record, .. } = listing;
    let tone = match record.status {
        ProviderStatus::Active => "good",
        ProviderStatus::Evicted => "bad",
        _ => "warning",
    };
    html! {
        tr id=(record.provider) {
            td { (render_hash(record.provider)) div.note.text { (record.address) } }
            td { (render_hash(record.operator)) }
            td { span.badge.(tone) { (record.status) } @if listing.faults.is_avoided() { div.note { "Avoided for its record" } } }
            @if let Some(offer) = offer {
                td.text { bdi { (offer.region) } }
                td.number { (offer.prices.storage_price) }
                td.number { (offer.prices.write_price) }
                td.number { (ByteSize(offer.capacity_bytes)) div.note { (ByteSize(listing.reserved_bytes)) " reserved" } }
            } @else {
                td.note colspan="4" { "No offer" }
            }
            td.number { (format_count(listing.custody.primary_count)) }
            td.number { (format_count(finances.stake.to_whole())) }
            td.number {
                (format_count(track_record.verdict_count))
                @for item in &listing.faults.causes {
                    div.note title={ (describe_cause(item.cause)) ", in buckets shared with " (item.operator_count) " operators" } {
                        (format_count(item.count)) " " (item.cause.to_string().replace('_', " "))
                    }
                }
            }
            td.number { (format_count(track_record.outage_count)) }
        }
    }
}
