//! Verdicts against providers, newest first.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use bucketlog_proof::Record;
use bucketlog_proof::verdict::{Fault, Sanction};
use maud::{Markup, html};
use serde::Deserialize;

use super::layout::{Section, format_count, render_age, render_hash, render_provider_link, render_table};
use super::render_state;
use crate::node::Node;
use crate::state::{FeedRecord, View};

const PAGE_LENGTH: usize = 100;
const HEADINGS: [&str; 7] = ["Time", "Provider", "Fault", "Sanction", "#Credits paid", "Case", "#Record"];

#[derive(Deserialize)]
pub struct Page {
    /// The highest history index on the page.
    until: Option<u64>,
}

pub async fn show_verdicts(State(node): State<Arc<Node>>, Query(page): Query<Page>) -> Response {
    let render = move |view: View<'_, _>| {
        let records = view.list_latest_verdicts(page.until.unwrap_or(u64::MAX), PAGE_LENGTH + 1)?;
        let rows = records.iter().take(PAGE_LENGTH).filter_map(|item| render_verdict(item, view.summary.clock.time_ms));
        let content = html! {
            p.lead { "The ledger issues a verdict when a provider is shown to have broken a promise." }
            (render_table(&HEADINGS, rows, "The ledger has issued no verdict."))
            @if let Some(next) = records.get(PAGE_LENGTH) {
                p { a href={ "/verdicts?until=" (next.index) } { "Older verdicts" } }
            }
        };
        Ok((StatusCode::OK, content))
    };
    render_state(&node, Section::Verdicts, render).await
}

fn render_verdict(item: &FeedRecord, now_ms: u64) -> Option<Markup> {
    let Record::Verdict(verdict) = &item.record else { return None };
    let fault = match verdict.fault {
        Fault::LapsedReceipt(_) => "A receipt was not checkpointed in time",
        Fault::Equivocation(_) => "Signed two conflicting statements",
        Fault::FailedChallenge(_) => "Failed a storage challenge",
    };
    let (tone, sanction) = match verdict.sanction {
        Sanction::None => ("neutral", "none"),
        Sanction::Suspension => ("warning", "suspended"),
        Sanction::Eviction => ("bad", "evicted"),
    };
    Some(html! { tr {
        td { (render_age(item.time_ms, now_ms)) }
        td { (render_provider_link(&verdict.provider)) }
        td.sentence { (fault) }
        td { span.badge.(tone) { (sanction) } }
        td.number { (verdict.amount) }
        td { (render_hash(verdict.case)) }
        td.number { (format_count(item.index)) }
    } })
}
