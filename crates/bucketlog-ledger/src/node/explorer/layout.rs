//! The frame of every page, and the elements that pages share.

use std::fmt::Display;
use std::time::Duration;

use axum::http::header;
use axum::response::IntoResponse;
use bucketlog_proof::ProviderId;
use bucketlog_proof::file::format_time;
use maud::{DOCTYPE, Markup, Render, html};

use super::nodes::render_redundancy_warning;
use crate::node::Node;

const CONTENT_POLICY: &str =
    "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'";
const REFRESH_SECONDS: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    /// The overview that reloads itself.
    Overview,
    PausedOverview,
    Providers,
    Buckets,
    Verdicts,
    Verify,
    Missing,
}

const NAVIGATION: [(Section, &str, &str); 5] = [
    (Section::Overview, "/", "Overview"),
    (Section::Providers, "/providers", "Providers"),
    (Section::Buckets, "/buckets", "Buckets"),
    (Section::Verdicts, "/verdicts", "Verdicts"),
    (Section::Verify, "/verify", "Verify"),
];

pub fn render_page(node: &Node, section: Section, content: &Markup) -> impl IntoResponse + use<> {
    let is_reloaded = section == Section::Overview;
    let section = if section == Section::PausedOverview { Section::Overview } else { section };
    let title = NAVIGATION.iter().find(|item| item.0 == section).map_or("Page not found", |item| item.2);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if is_reloaded { meta http-equiv="refresh" content=(REFRESH_SECONDS); }
                title { (title) " · Bucketlog" }
                link rel="icon" href="data:,";
                link rel="stylesheet" href="/style.css";
            }
            body {
                header {
                    a.brand href="/" { "Bucketlog " span { "explorer" } }
                    nav {
                        @for (item, path, name) in NAVIGATION {
                            a href=(path) aria-current=[(item == section).then_some("page")] { (name) }
                        }
                    }
                }
                main {
                    h1 { (title) }
                    @if let Some(warning) = render_redundancy_warning(node) { (warning) }
                    (content)
                }
                footer {
                    "Network " (render_hash(node.network)) " · ledger node " (node.get_index())
                    @if node.genesis.market.is_test_network() { " · test credits" }
                }
            }
        }
    };
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, page)
}

/// `tone` is the class `good`, `warning` or `bad`.
pub fn render_notice(tone: &str, title: &str, text: impl Render) -> Markup {
    html! { section.notice.(tone) role="status" { h2 { (title) } p { (text) } } }
}

pub fn render_statistic(label: &str, value: impl Render, note: impl Render) -> Markup {
    html! { div.statistic { dt { (label) } dd { (value) } dd.note { (note) } } }
}

/// A heading that starts with `#` belongs to a numeric column, and is aligned right without that character.
pub fn render_table(headings: &[&str], rows: impl IntoIterator<Item = Markup>, empty_text: &str) -> Markup {
    let rows: Vec<Markup> = rows.into_iter().collect();
    html! {
        @if rows.is_empty() {
            p.card.empty { (empty_text) }
        } @else {
            div.card.scroll {
                table {
                    thead { tr { @for heading in headings {
                        th.number[heading.starts_with('#')] { (heading.trim_start_matches('#')) }
                    } } }
                    tbody { @for row in rows { (row) } }
                }
            }
        }
    }
}

/// Shows the first digits. The element holds all of them, and one click selects them.
pub fn render_hash(hash: impl Display) -> Markup {
    html! { code.hash title=(hash) { (hash) } }
}

pub fn render_provider_link(provider: &ProviderId) -> Markup {
    html! { a href={ "/providers#" (provider) } { (render_hash(provider)) } }
}

pub fn render_age(time_ms: u64, now_ms: u64) -> Markup {
    let age = humantime::format_duration(Duration::from_secs(now_ms.saturating_sub(time_ms) / 1000)).to_string();
    html! { time title=(format_time(time_ms)) { (age.split(' ').next().unwrap_or_default()) " ago" } }
}

/// Separates thousands with commas.
pub fn format_count(count: u64) -> String {
    match count / 1000 {
        0 => count.to_string(),
        thousands => format!("{},{:03}", format_count(thousands), count % 1000),
    }
}
