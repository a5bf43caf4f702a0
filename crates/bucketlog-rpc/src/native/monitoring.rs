//! What every node offers its operator: `/health`, `/metrics` and a clean exit on a signal.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use bucketlog_proof::Credits;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::time::Instant;

use crate::native::admission::get_descriptor_limit;
use crate::native::server::{RecentTasks, accept_stream};
use crate::{Admission, Pacer, Source, wait_unless_zero};

/// These connections share the process's file descriptors with its store, and get a thirty-second of them at most.
const MAX_CONNECTIONS: usize = 256;
/// The estimated CPU time of one request.
const REQUEST_COST: Duration = Duration::from_micros(500);
/// The share of one thread that each address may use. It applies even to a single address, because the port's work
/// delays the users of the node's other port.
const SOURCE_CPU_SHARE: f64 = 0.1;
/// A request that would wait longer for its address's share is refused, after this delay.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(1);
/// The longest wait for a request's header, which also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// A node's state, read at each HTTP request.
pub trait Monitor: Send + Sync + 'static {
    fn is_ready(&self) -> bool;

    /// Returns what a node that is not ready waits for, which `/health` then includes.
    fn get_wait_reason(&self) -> Option<String> {
        None
    }

    /// Returns the work that a ready node cannot complete. `/health` then answers 503 and includes it.
    fn get_degradation(&self) -> Option<String> {
        None
    }

    fn collect_metrics(&self, metrics: &mut Metrics);

    /// Returns the admission of the node's main port, whose refusals and usage `/health` and `/metrics` then include.
    fn get_admission(&self) -> Option<&Admission> {
        None
    }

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

    pub fn add_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.0.register(name, help, histogram.clone());
    }

    /// Adds the gauge `bucketlog_{name}_credits`.
    pub fn add_credits(&mut self, name: &str, help: &str, amount: Credits) {
        let value = amount.0 as f64 / Credits::from_whole(1).0 as f64;
        self.0.register(format!("{name}_credits"), help, ConstGauge::new(value));
    }
}

/// Serves plain HTTP until the future is dropped. `/health` answers 200 while the node is ready and not degraded.
pub async fn serve_monitoring(listener: TcpListener, monitor: Arc<dyn Monitor>) -> Infallible {
    let router = Router::new().route("/health", get(get_health)).route("/metrics", get(get_metrics));
    let service = TowerToHyperService::new(router.with_state(monitor.clone()).merge(monitor.create_pages()));
    // `axum::serve` has neither a connection limit nor a timer, without which hyper applies no header timeout.
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    let max_connections = MAX_CONNECTIONS.min(get_descriptor_limit() / 32);
    let mut connections = RecentTasks::new(max_connections);
    // Addresses that hash to the same pacer share it, which bounds the memory for any number of them.
    let (pacers, hasher) = (Arc::new(Mutex::new([Pacer::default(); 1024])), RandomState::new());
    loop {
        tokio::select! {
            (stream, address) = accept_stream(&listener) => {
                let source_hash = hasher.hash_one(Source::from_address(address.ip())) as usize;
                let (pacers, service) = (pacers.clone(), service.clone());
                let paced_service = service_fn(move |request| {
                    let delay = schedule_request(&mut *pacers.lock(), source_hash);
                    let response = service.call(request);
                    async move {
                        wait_unless_zero(delay.unwrap_or(MAX_REQUEST_DELAY)).await;
                        let refusal = (StatusCode::TOO_MANY_REQUESTS, "this address has sent too many requests\n");
                        if delay.is_some() { response.await } else { Ok(refusal.into_response()) }
                    }
                });
                connections.spawn_task(builder.serve_connection(TokioIo::new(stream), paced_service)).await;
            }
            Some(_) = connections.join_next() => {}
        }
    }
}

/// Returns when the process receives SIGTERM or SIGINT.
#[cfg(unix)]
pub async fn wait_for_termination() -> std::io::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};

    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

/// Returns the delay of a request, or `None` if it is refused.
fn schedule_request(pacers: &mut [Pacer], source_hash: usize) -> Option<Duration> {
    let (pacer, now) = (&mut pacers[source_hash % pacers.len()], Instant::now());
    let delay = Some(pacer.get_delay(now)).filter(|delay| *delay <= MAX_REQUEST_DELAY)?;
    pacer.add_work(REQUEST_COST, SOURCE_CPU_SHARE, now);
    Some(delay)
}

async fn get_health(State(monitor): State<Arc<dyn Monitor>>) -> impl IntoResponse {
    let (status, state) = match (monitor.is_ready(), monitor.get_degradation()) {
        (true, None) => (StatusCode::OK, "ready".to_owned()),
        (true, Some(cause)) => (StatusCode::SERVICE_UNAVAILABLE, format!("degraded: {cause}")),
        (false, _) => (StatusCode::SERVICE_UNAVAILABLE, "not ready".to_owned()),
    };
    let causes = monitor.get_admission().map(Admission::list_recent_causes).unwrap_or_default();
    let reason = monitor.get_wait_reason().map(|reason| format!("waiting: {reason}\n")).unwrap_or_default();
    (status, causes.iter().fold(format!("{state}\n{reason}"), |text, cause| format!("{text}refusing: {cause}\n")))
}

async fn get_metrics(State(monitor): State<Arc<dyn Monitor>>) -> impl IntoResponse {
    let mut metrics = Metrics(Registry::with_prefix("bucketlog"));
    monitor.collect_metrics(&mut metrics);
    monitor.get_admission().inspect(|admission| admission.collect_metrics(&mut metrics));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &metrics.0).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
