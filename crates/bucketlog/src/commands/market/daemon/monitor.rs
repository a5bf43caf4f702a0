//! The daemon's `/health` and `/metrics`.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::Router;
use bucketlog_proof::{BucketId, Credits};
use bucketlog_rpc::{Metrics, Monitor};
use parking_lot::Mutex;

use super::Daemon;

/// The counters count from the start of the process.
#[derive(Default)]
pub struct Statistics {
    pub renewals: AtomicU64,
    pub moves: AtomicU64,
    pub failed_moves: AtomicU64,
    pub passed_audits: AtomicU64,
    pub failed_audits: AtomicU64,
    pub inconclusive_audits: AtomicU64,
    pub sign_ups: AtomicU64,
    pub resolved_receipts: AtomicU64,
    pub lapsed_receipts: AtomicU64,
    pub bucket_count: AtomicU64,
    pub unmovable_bucket_count: AtomicU64,
    pub open_receipt_count: AtomicU64,
    pub expiring_buckets: ReportedBuckets,
    pub unaccepted_buckets: ReportedBuckets,
    /// Those of `--except` that do not exist.
    pub unknown_buckets: ReportedBuckets,
    /// `None` until the ledger has answered.
    pub balance_and_spending: Mutex<Option<[Credits; 2]>>,
    /// The error of each job whose latest run has failed.
    job_errors: Mutex<BTreeMap<&'static str, String>>,
}

/// The buckets for which the latest pass has found some condition.
#[derive(Default)]
pub struct ReportedBuckets(Mutex<HashSet<BucketId>>);

impl ReportedBuckets {
    /// Returns those of `buckets` that the previous pass has not found.
    pub fn replace_buckets(&self, buckets: HashSet<BucketId>) -> Vec<BucketId> {
        let mut current = self.0.lock();
        let added = buckets.difference(&current).copied().collect();
        *current = buckets;
        added
    }
}

impl Statistics {
    /// Logs `error` unless the job's previous run had the same one.
    pub fn record_job_result(&self, job: &'static str, error: Option<&anyhow::Error>) {
        let mut errors = self.job_errors.lock();
        let Some(error) = error.map(|error| format!("{error:#}")) else { return drop(errors.remove(job)) };
        if errors.get(job) != Some(&error) {
            tracing::warn!("the {job} has failed: {error}");
        }
        errors.insert(job, error);
    }
}

impl Monitor for Daemon {
    fn is_ready(&self) -> bool {
        true
    }

    fn get_degradation(&self) -> Option<String> {
        let errors = self.statistics.job_errors.lock();
        let causes = errors.iter().map(|(job, error)| format!("the {job} has failed: {error}"));
        causes.reduce(|first, second| format!("{first}; {second}"))
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        let values = &self.statistics;
        for (name, help, counter) in [
            ("account_renewals", "Renewed buckets", &values.renewals),
            ("account_moves", "Moved buckets", &values.moves),
            ("account_failed_moves", "Moves that the ledger rejected or aborted", &values.failed_moves),
            ("account_passed_audits", "Audits that a provider passed", &values.passed_audits),
            ("account_failed_audits", "Audits that produced evidence", &values.failed_audits),
            ("account_inconclusive_audits", "Audits with neither a pass nor evidence", &values.inconclusive_audits),
            ("account_sign_ups", "Accepted sign-up requests, repeated ones included", &values.sign_ups),
            ("account_resolved_receipts", "Receipts that are no longer open", &values.resolved_receipts),
            ("account_lapsed_receipts", "Receipts that became evidence", &values.lapsed_receipts),
        ] {
            metrics.add_counter(name, help, counter.load(Ordering::Relaxed));
        }
        for (name, help, gauge) in [
            ("account_buckets", "Buckets that the account pays for or manages", &values.bucket_count),
            (
                "account_unmovable_buckets",
                "Buckets that cannot leave an avoided provider",
                &values.unmovable_bucket_count,
            ),
            ("account_open_receipts", "Receipts that wait for their result", &values.open_receipt_count),
        ] {
            metrics.add_gauge(name, help, gauge.load(Ordering::Relaxed));
        }
        for (name, help, buckets) in [
            (
                "account_expiring_buckets",
                "Buckets that the latest renewal left close to their end",
                &values.expiring_buckets,
            ),
            (
                "account_unaccepted_buckets",
                "Due buckets that the account manages but has not accepted",
                &values.unaccepted_buckets,
            ),
        ] {
            metrics.add_gauge(name, help, buckets.0.lock().len() as u64);
        }
        let failed_count = values.job_errors.lock().len() as u64;
        metrics.add_gauge("account_failed_jobs", "Jobs whose latest run has failed; /health names them", failed_count);
        metrics.add_credits("account_daily_budget", "The value of --daily-budget", self.options.daily_budget);
        if let Some([balance, spending]) = *values.balance_and_spending.lock() {
            metrics.add_credits("account_balance", "The account's balance", balance);
            metrics.add_credits("account_daily_spending", "Today's payments that count toward the budget", spending);
        }
    }

    fn create_pages(self: Arc<Self>) -> Router {
        super::http::create_router(self)
    }
}
