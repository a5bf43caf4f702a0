//! `POST /sign-ups` and `POST /receipts`, which need the daemon's bearer token.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bucketlog::files::read_text_file;
use bucketlog_proof::Credits;
use bucketlog_proof::file::{FileSummary, ReceiptFile, verify_file};
use bucketlog_proof::market::{MONTH_MS, Plan, Purchase, SignUpRequest};
use serde_json::{Value, json};

use super::Daemon;
use super::budget::BudgetExhausted;
use super::receipts::MAX_OPEN_RECEIPT_COUNT;
use crate::commands::market::account::{parse_sign_up_request, parse_text_lines, submit_sign_ups};

/// It holds 1,000 sign-up requests that each allow 60 operators.
const MAX_BODY_BYTES: usize = 8 << 20;
const MIN_TOKEN_LENGTH: usize = 32;

/// The hash of the token. Hashes compare in constant time.
pub struct AccessToken(blake3::Hash);

/// An error whose status tells the caller whether to repeat the request.
struct HttpError(StatusCode, anyhow::Error);

impl AccessToken {
    pub fn load_or_create(path: &Path) -> Result<Self> {
        let create_file = || -> Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().context("it has no directory")?)?;
            writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
            file.as_file().sync_all()?;
            Ok(file.persist_noclobber(path).map(drop)?)
        };
        // Another process may create it at the same time.
        if !path.exists()
            && let Err(error) = create_file()
            && !path.exists()
        {
            return Err(error.context(format!("cannot create {}", path.display())));
        }
        let text = read_text_file(path)?;
        let token = text.trim();
        ensure!(
            token.len() >= MIN_TOKEN_LENGTH,
            "the token in {} has under {MIN_TOKEN_LENGTH} characters",
            path.display()
        );
        Ok(Self(blake3::hash(token.as_bytes())))
    }
}

impl From<anyhow::Error> for HttpError {
    fn from(error: anyhow::Error) -> Self {
        Self(
            if error.is::<BudgetExhausted>() { StatusCode::PAYMENT_REQUIRED } else { StatusCode::SERVICE_UNAVAILABLE },
            error,
        )
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        build_response(self.0, json!({ "error": format!("{:#}", self.1) }))
    }
}

pub(super) fn create_router(daemon: Arc<Daemon>) -> Router {
    Router::new()
        .route("/sign-ups", post(post_sign_ups))
        .route("/receipts", post(post_receipt))
        .route_layer(from_fn_with_state(daemon.clone(), check_token))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(daemon)
}

async fn check_token(State(daemon): State<Arc<Daemon>>, request: Request, next: Next) -> Response {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match value {
        Some((scheme, token))
            if scheme.eq_ignore_ascii_case("bearer") && blake3::hash(token.trim().as_bytes()) == daemon.token.0 =>
        {
            next.run(request).await
        }
        _ => {
            let error = HttpError(StatusCode::UNAUTHORIZED, anyhow!("send the header `Authorization: Bearer TOKEN`"));
            ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
        }
    }
}

async fn post_sign_ups(State(daemon): State<Arc<Daemon>>, body: Bytes) -> Result<Response, HttpError> {
    let requests = parse_text_lines(&body, "the body", parse_sign_up_request)
        .and_then(|requests| if requests.is_empty() { bail!("the body is empty") } else { Ok(requests) })
        .map_err(|error| HttpError(StatusCode::BAD_REQUEST, error))?;
    // A closed connection must not end the reservation before the payment.
    let task = tokio::spawn(async move { daemon.sign_up_users(&requests).await });
    Ok(build_response(StatusCode::OK, task.await.context("the sign-up has failed")??))
}

async fn post_receipt(State(daemon): State<Arc<Daemon>>, body: Bytes) -> Result<Response, HttpError> {
    let parse_receipt = || -> Result<ReceiptFile> {
        let summary = verify_file(&body, daemon.client.genesis())?;
        ensure!(matches!(summary, FileSummary::Receipt(_)), "the file is not a receipt");
        Ok(serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body))?)
    };
    let file = parse_receipt().map_err(|error| HttpError(StatusCode::BAD_REQUEST, error))?;
    let (bucket, account) = (file.entry.bucket, daemon.key.account_key());
    let status = daemon.client.get_bucket_status(bucket).await.context("cannot look up the bucket")?;
    if status.summary.agreement.payer != account && status.delegation.is_none_or(|item| item.manager != account) {
        return Err(HttpError(
            StatusCode::FORBIDDEN,
            anyhow!("this account neither pays for nor manages bucket {bucket}"),
        ));
    }
    if daemon.statistics.open_receipt_count.load(Ordering::Relaxed) >= MAX_OPEN_RECEIPT_COUNT {
        return Err(anyhow!("{MAX_OPEN_RECEIPT_COUNT} receipts are open; retry later").into());
    }
    daemon.store_receipt(&file).await?;
    Ok(build_response(StatusCode::ACCEPTED, json!({ "bucket": bucket, "entry_id": file.entry.id() })))
}

impl Daemon {
    async fn sign_up_users(&self, requests: &[SignUpRequest]) -> Result<Value> {
        let (client, max_quota) = (&self.client, self.options.max_quota);
        let mut max_monthly_cost = match self.options.max_monthly_cost {
            Some(limit) => limit,
            None => client.get_default_sign_up_limit().await?,
        };
        // A repeated request costs nothing.
        let mut buckets = Vec::new();
        for request in requests {
            buckets.push(client.find_requested_bucket(&request.creation).await?.1);
        }
        let statuses = client.get_bucket_statuses(&buckets).await?;
        let (listings, plan) = (client.list_listings().await?, client.genesis().market.initial_plan);
        let (mut paid_ms, mut offered_cost) = (0_u64, Credits::ZERO);
        for (request, status) in requests.iter().zip(statuses) {
            let purchase = client.plan_import_purchase(self.key.account_key(), request).await?;
            if status.is_none() || purchase.is_some() {
                paid_ms = paid_ms.saturating_add(self.count_initial_plan_ms(purchase).await?);
                let primaries = listings.iter().filter(|listing| request.creation.primaries.0.contains(&listing.id()));
                let costs =
                    primaries.filter_map(|listing| Some(listing.offer.as_ref()?.prices.get_monthly_cost(&plan)));
                offered_cost = offered_cost.max(if status.is_none() { costs.sum() } else { max_monthly_cost });
            }
        }
        let offered_cost = offered_cost.min(max_monthly_cost);
        let [min_cost, max_cost] =
            [offered_cost, max_monthly_cost].map(|monthly_cost| monthly_cost * paid_ms / MONTH_MS);
        let reservation = self.reserve_budget(min_cost, max_cost).await?;
        // The budget has no room for a price rise.
        if reservation.amount < max_cost {
            max_monthly_cost = offered_cost;
        }
        let (buckets, rejected) =
            submit_sign_ups(client, &self.key, requests, max_quota, Some(max_monthly_cost), |_| ()).await?;
        self.statistics.sign_ups.fetch_add(buckets.len() as u64, Ordering::Relaxed);
        Ok(json!({ "buckets": buckets, "rejected": rejected }))
    }

    /// Returns a time for which the network's initial plan costs at least as much as a sign-up with `purchase`.
    async fn count_initial_plan_ms(&self, purchase: Option<Purchase>) -> Result<u64> {
        let config = &self.client.genesis().market;
        let (initial, mut term_ms, mut factor) = (config.initial_plan, config.initial_term_ms, 1);
        if let Some(Purchase { min_plan, min_paid_until_ms, .. }) = purchase {
            // A request for a larger quota is rejected.
            let plan = min_plan.lower_to(Plan::for_quota(self.options.max_quota.unwrap_or(0))).raise_to(initial);
            let write_factor = plan.monthly_write_bytes.div_ceil(initial.monthly_write_bytes.max(1));
            factor = write_factor.max(plan.quota_bytes.div_ceil(initial.quota_bytes.max(1))).max(1);
            term_ms = term_ms.max(min_paid_until_ms.saturating_sub(self.client.get_ledger_time_ms().await?));
        }
        // The term starts and ends within a billing period.
        let term_ms = term_ms + 2 * u64::from(config.billing_period_ms.get());
        Ok(term_ms.saturating_mul(factor))
    }
}

fn build_response(status: StatusCode, body: Value) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], format!("{body}\n")).into_response()
}
