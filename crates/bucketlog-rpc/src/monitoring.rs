//! What every node offers its operator: `/health`, `/metrics` and a clean exit on a signal.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::server::{RecentTasks, accept_stream};

/// These connections share the process's file descriptors with its store.
const MAX_CONNECTIONS: usize = 256;
/// The longest wait for a request's header, which also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// A node's state, read at each HTTP request.
pub trait Monitor: Send + Sync + 'static {
    fn is_ready(&self) -> bool;

    fn collect_metrics(&self, metrics: &mut Metrics);

    /// Returns further pages for the same listener.
    fn create_pages(self: Arc<Self>) -> Router {
        Router::new()
    }
}

/// The values of one scrape. Every name gets the prefix `bucketlog_`.
pub struct Metrics(Registry);

impl Metrics {
    /// Adds the counter `bucketlog_{name}_total`.
    pub fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub fn add_gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value));
    }
}

/// Serves plain HTTP until the future is dropped. `/health` answers 200 while the node is ready, and 503 otherwise.
pub async fn serve_monitoring(listener: TcpListener, monitor: Arc<dyn Monitor>) -> Infallible {
    let router = Router::new().route("/health", get(get_health)).route("/metrics", get(get_metrics));
    let service = TowerToHyperService::new(router.with_state(monitor.clone()).merge(monitor.create_pages()));
    // `axum::serve` has neither a connection limit nor a timer, without which hyper applies no header timeout.
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    let mut connections = RecentTasks::new(MAX_CONNECTIONS);
    loop {
        tokio::select! {
            (stream, _) = accept_stream(&listener) => {
                connections.spawn_task(builder.serve_connection(TokioIo::new(stream), service.clone()));
            }
            Some(_) = connections.join_next() => {}
        }
    }
}

/// Returns when the process receives SIGTERM or SIGINT.
pub async fn wait_for_termination() -> io::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

async fn get_health(State(monitor): State<Arc<dyn Monitor>>) -> impl IntoResponse {
    if monitor.is_ready() { (StatusCode::OK, "ready\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "not ready\n") }
}

async fn get_metrics(State(monitor): State<Arc<dyn Monitor>>) -> impl IntoResponse {
    let mut metrics = Metrics(Registry::with_prefix("bucketlog"));
    monitor.collect_metrics(&mut metrics);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &metrics.0).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
