//! Command-line options.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog::cluster::MAX_PROVIDERS;
use bucketlog_proof::limits::{MAX_BLOB_BYTES, MAX_LEDGER_NODES};
use clap::{Args, value_parser};

use crate::devices::options::DeviceOptions;

pub const MAX_DURATION: Duration = Duration::from_secs(24 * 3600);
pub const MAX_BUCKET_COUNT: u32 = 30_000_000;
/// The most operations in flight. An open loop drops the arrivals beyond it.
pub const MAX_IN_FLIGHT_COUNT: u32 = 500_000;
const MAX_CPU_INDEX: usize = 1023;

/// Options that `run` and `scenario` share.
#[derive(Args, Clone, Debug)]
pub struct CommonOptions {
    /// Parent of the cluster's temporary directory [default: $TMPDIR or /var/tmp]
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Keep the cluster's directory, with its logs, after the nodes have stopped
    #[arg(long)]
    pub keep: bool,
    /// Seed of arrivals, sizes, placement and random faults. Keys and blob contents are always new
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Write every operation to FILE as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Write every violation, verdict and change of a provider's status to FILE as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub findings: Option<PathBuf>,
    /// Number of ledger nodes
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u16).range(1..=MAX_LEDGER_NODES as i64))]
    pub ledger_nodes: u16,
    /// A TOML setting for every provider, such as threads=4; repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    pub provider_setting: Vec<toml::Table>,
    /// Make the subdirectories of DIR/provider-N the bulk disks of provider N
    #[arg(long, value_name = "DIR")]
    pub bulk_disks: Option<PathBuf>,
    /// A TOML setting for every ledger node; repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    pub ledger_setting: Vec<toml::Table>,
    /// CPUs of the nodes, such as 0-23
    #[arg(long, value_name = "LIST")]
    pub server_cpus: Option<CpuList>,
    /// CPUs of the ledger nodes [default: --server-cpus]
    #[arg(long, value_name = "LIST")]
    pub ledger_cpus: Option<CpuList>,
    /// Give each provider its own equal share of --server-cpus
    #[arg(long, requires = "server_cpus")]
    pub pin_providers: bool,
    /// CPUs of the load generator, such as 24-31
    #[arg(long, value_name = "LIST")]
    pub generator_cpus: Option<CpuList>,
    /// Threads that sign requests, and as many that run the SDK [default: all of --generator-cpus, or CPUs / 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=256))]
    pub generator_threads: Option<u16>,
    /// SDK clients that the simulated devices share. One client handles about 35,000 writes/s of one bucket
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..=256))]
    pub clients: u16,
    /// Fraction of operations that are verified without the signature cache that the simulated clients share
    #[arg(long, value_name = "F", default_value_t = 0.01, value_parser = parse_fraction)]
    pub uncached_fraction: f64,
    /// Fraction of the appends, or of the real devices with stored state, that lack writer keys [default: 0.1, or 0]
    #[arg(long, value_name = "F", value_parser = parse_fraction)]
    pub keyless_fraction: Option<f64>,
    /// Time after which a client gives up an operation
    #[arg(long, value_name = "DURATION", default_value = "45s", value_parser = parse_positive_duration)]
    pub timeout: Duration,
    /// Do not count a timeout in a bucket with a quorum as a violation, because the load exceeds the network's capacity
    #[arg(long)]
    pub overload: bool,
    /// Audits of random buckets that start per second, after the warm-up
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(0..=1000))]
    pub audit_rate: u32,
    /// Time offline after which the ledger moves a provider's buckets [default: 5m, and 10s in scenario repair]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub repair_delay: Option<Duration>,
    /// Overrides the test network's `unbonding_period_ms`. Only scenarios set it.
    #[arg(skip)]
    pub unbonding_period: Option<Duration>,
    /// End the load when the cluster occupies this much disk, such as 20GB [default: 70% of the free space]
    #[arg(long, value_name = "SIZE")]
    pub max_disk: Option<bytesize::ByteSize>,
    /// Most buckets to read back from all three primaries [default: all with faults, else 20000]
    #[arg(long, value_name = "N")]
    pub read_back_limit: Option<usize>,
}

#[derive(Args, Clone, Debug)]
pub struct RunOptions {
    /// Use the running network of this genesis file instead of starting a cluster
    #[arg(long, value_name = "FILE", env = "BUCKETLOG_NETWORK")]
    pub network: Option<PathBuf>,
    /// Number of providers
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u16).range(3..=MAX_PROVIDERS as i64))]
    pub providers: u16,
    /// Number of buckets [default: 1000, or those that --trace and --placement name]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_BUCKET_COUNT)))]
    pub buckets: Option<u32>,
    /// Number of this generator's first bucket. With --trace, replay only buckets N to N + --buckets - 1
    #[arg(long, value_name = "N", requires = "buckets")]
    pub first_bucket: Option<u32>,
    /// Length of a leader's window
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_positive_duration)]
    pub window: Duration,
    /// Make all buckets change leader at the same instant, and start the load at such an instant
    #[arg(long)]
    pub aligned_windows: bool,
    /// Operations per second, as open-loop Poisson arrivals [default: 1000]
    #[arg(long, value_name = "N", group = "load", value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub rate: Option<u32>,
    /// Operations in flight, as a closed loop
    #[arg(long, value_name = "N", group = "load", value_parser = value_parser!(u32).range(1..=i64::from(MAX_IN_FLIGHT_COUNT)))]
    pub concurrency: Option<u32>,
    /// Replay CSV time_us,op,bucket,device,size as an open loop
    #[arg(long, value_name = "FILE", group = "load")]
    pub trace: Option<PathBuf>,
    /// Length of the measured load [default: 10s, or the whole trace]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub duration: Option<Duration>,
    /// Length of the load before the measurement. Its operations are checked too
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    pub warm_up: Duration,
    /// Start the load at this Unix time in seconds, so that several generators start together
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u32>,
    /// Once prepared, wait until FILE holds the value of --start-at
    #[arg(long, value_name = "FILE", requires = "network", conflicts_with = "start_at")]
    pub start_file: Option<PathBuf>,
    /// Blob size in bytes, log-uniform
    #[arg(long, value_name = "MIN..MAX", default_value = "64..4096", value_parser = parse_size_range)]
    pub blob_size: RangeInclusive<u32>,
    /// Zipf exponent of bucket popularity; 0 is uniform
    #[arg(long, value_name = "S", default_value_t = 0.0, value_parser = |text: &str| parse_bounded(text, 10.0))]
    pub zipf: f64,
    /// Fraction of operations that are reads
    #[arg(long, value_name = "F", default_value_t = 0.0, value_parser = parse_fraction)]
    pub read_fraction: f64,
    /// Turns each append to a bucket that has N live blobs into the deletion of a random one
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub max_live_blobs: Option<u32>,
    /// Devices per bucket, each with its own client state
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u32).range(1..))]
    pub devices: u32,
    /// Number of migrations to random providers, evenly spaced over --duration
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(0..=i64::from(MAX_BUCKET_COUNT)))]
    pub migrations: u32,
    /// After --warm-up, a manager moves N buckets to cheaper providers, renews all buckets, and ends the load
    #[arg(long, value_name = "N", conflicts_with = "migrations")]
    pub manager_moves: Option<usize>,
    /// Make the account of this secret key the buckets' payer and manager, for `bucketlog account run`
    #[arg(long, value_name = "FILE", requires = "network")]
    pub manager_key: Option<PathBuf>,
    /// CSV bucket,providers. Other buckets are placed at random
    #[arg(long, value_name = "FILE")]
    pub placement: Option<PathBuf>,
    /// CSV time_ms,action,target,argument
    #[arg(long, value_name = "FILE", conflicts_with = "network")]
    pub faults: Option<PathBuf>,
    /// CSV start_ms,end_ms,action,address,argument: the faults that you injected. The checks wait until FILE exists
    #[arg(long, value_name = "FILE", requires = "network")]
    pub external_faults: Option<PathBuf>,
    /// Inject random faults, chosen by --seed, within the fault model
    #[arg(long, conflicts_with_all = ["network", "faults"])]
    pub random_faults: bool,
    #[command(flatten)]
    pub real: DeviceOptions,
    #[command(flatten)]
    pub common: CommonOptions,
}

impl CommonOptions {
    pub fn get_thread_count(&self) -> usize {
        let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default = self.generator_cpus.as_ref().map_or(cpu_count.div_ceil(4), |cpus| cpus.0.len());
        self.generator_threads.map_or(default, usize::from)
    }
}

/// CPU indexes in the syntax of `taskset --cpu-list`, such as `0-3,8`.
#[derive(Clone, Debug, PartialEq)]
pub struct CpuList(pub Vec<usize>);

impl FromStr for CpuList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cpus = std::collections::BTreeSet::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last): (usize, usize) = (first.trim().parse()?, last.trim().parse()?);
            ensure!(
                first <= last && last <= MAX_CPU_INDEX,
                "expected FIRST-LAST within 0-{MAX_CPU_INDEX}, not {part:?}"
            );
            cpus.extend(first..=last);
        }
        Ok(Self(cpus.into_iter().collect()))
    }
}

/// Parses a duration such as `1m30s`. A plain number is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(duration <= MAX_DURATION, "expected at most {} s", MAX_DURATION.as_secs());
    Ok(duration)
}

fn parse_positive_duration(text: &str) -> Result<Duration> {
    Some(parse_duration(text)?).filter(|duration| duration.as_millis() > 0).context("expected at least 1 ms")
}

pub fn parse_fraction(text: &str) -> Result<f64> {
    parse_bounded(text, 1.0)
}

pub fn parse_bounded(text: &str, max: f64) -> Result<f64> {
    Some(text.parse()?).filter(|value| (0.0..=max).contains(value)).with_context(|| format!("expected 0 to {max}"))
}

pub fn parse_size_range(text: &str) -> Result<RangeInclusive<u32>> {
    let (min, max) = text.split_once("..").unwrap_or((text, text));
    let (min, max): (u32, u32) = (min.trim().parse()?, max.trim().parse()?);
    ensure!(min <= max && max as usize <= MAX_BLOB_BYTES, "expected MIN <= MAX <= {MAX_BLOB_BYTES}");
    Ok(min..=max)
}
