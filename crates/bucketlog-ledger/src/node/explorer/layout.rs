//! The frame of every page, and the elements that pages share.

use axum::http::header;
use axum::response::IntoResponse;
use maud::{DOCTYPE, Markup, html};

use super::components::render_hash;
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
