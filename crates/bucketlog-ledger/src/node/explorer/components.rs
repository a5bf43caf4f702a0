//! The fragments of markup that several pages use.

use std::fmt::Display;
use std::time::Duration;

use bucketlog_proof::ProviderId;
use bucketlog_proof::file::format_time;
use maud::{Markup, Render, html};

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
