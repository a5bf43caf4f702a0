//! `account run`: the daemon that keeps a company's buckets paid, placed and audited. See `docs/company-guide.md`.
//!
//! It keeps no schedule and no account of its own. A renewal or a sign-up raises a value to a minimum, a lease on the
//! ledger admits each audit and each batch of moves once, and the ledger's statement counts the budget. So a process may
//! be killed at any point, and several may run at once.

mod audits;
mod budget;
mod http;
mod monitor;
mod moves;
mod options;
mod receipts;
mod renewal_plan;
mod renewals;

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Client, MemoryStore};
use bucketlog_proof::SigningKey;
use bucketlog_rpc::{serve_monitoring, wait_for_termination};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::sleep;

use self::budget::Budget;
use self::http::AccessToken;
use self::monitor::Statistics;
pub use self::options::DaemonOptions;
use crate::context::Context;

/// The wait after a job has failed, unless the interval is shorter.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// With fewer attempts between the time when a bucket is due and the end of its term, one failure could let it lapse.
const MIN_RENEWAL_ATTEMPT_COUNT: u64 = 2;

struct Daemon {
    client: Client,
    key: SigningKey,
    options: DaemonOptions,
    token: AccessToken,
    budget: Budget,
    statistics: Statistics,
    receipt_arrivals: Notify,
}

pub async fn run_daemon(context: &Context, key: SigningKey, options: DaemonOptions) -> Result<()> {
    ensure!(
        options.term / 2 >= MIN_RENEWAL_ATTEMPT_COUNT * options.interval,
        "--term must be at least {} times --interval, or buckets would lapse between two renewals",
        2 * MIN_RENEWAL_ATTEMPT_COUNT
    );
    renewals::read_skipped_buckets(&options)?;
    bucketlog::node::prepare_process()?;
    let directory = receipts::get_directory(&options);
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let token_file = options.state_dir.join("token");
    let token = AccessToken::load_or_create(&token_file)?;
    let listener = TcpListener::bind(options.listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {}; see --listen", options.listen))?;
    // A machine that has only a key file has no profile directory.
    let store = Arc::new(MemoryStore::default());
    let client = context.create_client_in(Some(&options.state_dir), context.load_genesis()?, store)?;
    let budget = Budget::new(options.daily_budget);
    let (statistics, receipt_arrivals) = Default::default();
    let daemon = Arc::new(Daemon { client, key, options, token, budget, statistics, receipt_arrivals });
    let url = format!("http://{}", listener.local_addr()?);
    let text = format!("Listening on {url}. Requests need the token in {}.", token_file.display());
    context.print_result(json!({ "url": url, "token_file": token_file }), &text)?;
    tokio::select! {
        never = daemon.repeat_job("renewal", async || daemon.renew_due_buckets().await) => match never {},
        never = daemon.repeat_job("move", async || daemon.move_due_buckets().await) => match never {},
        never = daemon.repeat_job("audit", async || daemon.audit_due_provider().await) => match never {},
        never = daemon.resolve_receipts() => match never {},
        never = serve_monitoring(listener, daemon.clone()) => match never {},
        result = wait_for_termination() => Ok(result?),
    }
}

impl Daemon {
    /// `run_job` returns the milliseconds until its next run.
    async fn repeat_job(&self, name: &'static str, run_job: impl AsyncFn() -> Result<u64>) -> Infallible {
        loop {
            let result = run_job().await;
            self.statistics.record_job_result(name, result.as_ref().err());
            sleep(result.map_or(self.get_retry_delay(), Duration::from_millis)).await;
        }
    }

    fn get_retry_delay(&self) -> Duration {
        RETRY_DELAY.min(Duration::from_millis(self.options.interval))
    }
}
