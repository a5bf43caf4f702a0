//! The options of `account run`. Doc comments here are the `--help` text.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use bucketlog_proof::Credits;
use bucketlog_proof::market::MONTH_MS;
use clap::{Args, value_parser};

use crate::commands::market::arguments::{Criterion, parse_size, parse_term};

#[derive(Args, Clone)]
pub struct DaemonOptions {
    /// The most that the account pays on one UTC day for storage, audits and disputes, in all of its processes
    #[arg(long, value_name = "CREDITS")]
    pub daily_budget: Credits,
    /// Holds the access token, the open receipts and the evidence. It is created if it is missing
    #[arg(long, value_name = "DIR", default_value = "account-state")]
    pub state_dir: PathBuf,
    /// The address for sign-ups, receipts, /health and /metrics. It serves plain HTTP
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7450")]
    pub listen: SocketAddr,
    /// How often to look for buckets to renew or move
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_interval)]
    pub interval: u64,
    /// A renewal pays until this long from now. A bucket is renewed once half of that remains
    #[arg(long, value_name = "DURATION", default_value = "60d", value_parser = parse_term)]
    pub term: u64,
    /// Let the buckets in this file expire, one ID on each line. It is read again for each renewal
    #[arg(long, value_name = "FILE")]
    pub except: Option<PathBuf>,
    /// The most to pay for one bucket and month [default: as in `create-buckets` and `renew`]
    #[arg(long, value_name = "CREDITS")]
    pub max_monthly_cost: Option<Credits>,
    /// The largest quota to buy for an import [default: the network's initial quota]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub max_quota: Option<u64>,
    /// What the daily moves improve. Buckets always leave the providers that are avoided for their track record
    #[arg(long, value_enum, default_value_t = Criterion::Price)]
    pub move_by: Criterion,
    /// The percentage of the buckets that may move each day to improve that
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub daily_move_percent: u32,
    /// The time in which each provider is audited once
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_interval)]
    pub audit_period: u64,
    /// The random bytes that one audit checks, for 0.001 credits each. 0 turns the audits off
    #[arg(long, value_name = "N", default_value_t = 459, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub samples: u32,
}

/// Returns milliseconds.
fn parse_interval(text: &str) -> Result<u64> {
    let interval_ms = parse_term(text)?;
    ensure!((100..=MONTH_MS).contains(&interval_ms), "expected a duration from 100ms to 30d");
    Ok(interval_ms)
}
