//! The web explorer. Its pages are rendered on the server from this node's state, and contain no script.
//!
//! `maud` escapes every interpolated value, so text from operators and visitors stays text.

mod bucket;
mod components;
mod layout;
mod nodes;
mod overview;
mod providers;
mod verdicts;
mod verify;

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use maud::{Markup, html};

use self::components::render_notice;
use self::layout::{Section, render_page};
use super::Node;
use super::admission::Query;
use super::callers::Reader;
use super::service::Consistency;

pub fn create_explorer(node: Arc<Node>) -> Router {
    let verify = get(verify::show_form).post(verify::check_file).layer(DefaultBodyLimit::max(verify::MAX_FORM_BYTES));
    Router::new()
        .route("/", get(overview::show_overview))
        .route("/providers", get(providers::show_providers))
        .route("/buckets", get(bucket::show_bucket))
        .route("/verdicts", get(verdicts::show_verdicts))
        .route("/verdicts/{index}/evidence", get(verdicts::download_evidence))
        .route("/verify", verify)
        .route("/style.css", get(async || ([(header::CONTENT_TYPE, "text/css")], include_str!("style.css"))))
        .fallback(show_missing_page)
        .with_state(node)
}

/// Renders `query` as the page of `section`. A node that is behind shows no state, because it may be outdated.
async fn render_state(node: &Node, section: Section, query: impl Query<(StatusCode, Markup)>) -> Response {
    let (status, content) =
        node.query_state(&Reader::EXPLORER, Consistency::BoundedStaleness, query).await.unwrap_or_else(|_| {
            let advice =
                "It is catching up, has no leader, or is overloaded. Reload the page, or use another ledger node.";
            (
                StatusCode::SERVICE_UNAVAILABLE,
                html! { (render_notice("bad", "This node cannot answer now", advice)) (nodes::render_nodes(node)) },
            )
        });
    (status, render_page(node, section, &content)).into_response()
}

async fn show_missing_page(axum::extract::State(node): axum::extract::State<Arc<Node>>) -> impl IntoResponse {
    let content = html! { p { "Choose one of the sections above." } };
    (StatusCode::NOT_FOUND, render_page(&node, Section::Missing, &content))
}
