//! Keeps a fixed number of writes in flight to a running cluster and prints the result as JSON. `compare.py` runs it.

mod etcd;
mod nats;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, ValueEnum)]
enum System {
    Nats,
    Etcd,
}

#[derive(Parser)]
struct Options {
    system: System,
    /// The servers' client addresses, as `host:port`.
    #[arg(long, required = true, num_args = 1..)]
    addresses: Vec<String>,
    /// The servers' process IDs, whose CPU time is reported.
    #[arg(long, required = true, num_args = 1..)]
    pids: Vec<i32>,
    /// The number of connections. For NATS, each connection has its own stream.
    #[arg(long)]
    connections: usize,
    #[arg(long)]
    concurrency: usize,
    #[arg(long)]
    keys: usize,
    #[arg(long)]
    payload_bytes: usize,
    #[arg(long)]
    warmup_seconds: u64,
    #[arg(long)]
    duration_seconds: u64,
}

trait Writer: Send + Sync + 'static {
    /// Returns when the cluster has acknowledged the write.
    fn write_value(&self, key: usize, value: Bytes) -> impl Future<Output = Result<()>> + Send;
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Arc::new(Options::parse());
    match options.system {
        System::Nats => {
            run_load(nats::NatsWriter::connect(&options.addresses, options.connections).await?, options).await
        }
        System::Etcd => {
            run_load(etcd::EtcdWriter::connect(&options.addresses, options.connections).await?, options).await
        }
    }
}

async fn run_load(writer: impl Writer, options: Arc<Options>) -> Result<()> {
    let writer = Arc::new(writer);
    let start = Instant::now() + Duration::from_secs(options.warmup_seconds);
    let interval = start..start + Duration::from_secs(options.duration_seconds);
    let workers: JoinSet<_> =
        (0..options.concurrency).map(|_| run_worker(writer.clone(), options.clone(), interval.clone())).collect();
    let pid_groups = [&options.pids[..], &[std::process::id() as i32]];
    sleep_until(interval.start).await;
    let [server_start, client_start] = pid_groups.map(read_cpu_us);
    sleep_until(interval.end).await;
    let [server_end, client_end] = pid_groups.map(read_cpu_us);

    let mut latencies = workers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    ensure!(!latencies.is_empty(), "no write completed in {} s", options.duration_seconds);
    latencies.sort_unstable();
    let write_count = latencies.len() as f64;
    let report = serde_json::json!({
        "saved_per_second": write_count / options.duration_seconds as f64,
        "saved_p50_ms": latencies[latencies.len() / 2].as_secs_f64() * 1e3,
        "saved_p99_ms": latencies[latencies.len() * 99 / 100].as_secs_f64() * 1e3,
        "server_cpu_us_per_write": (server_end? - server_start?) / write_count,
        "client_cpu_us_per_write": (client_end? - client_start?) / write_count,
    });
    println!("{report}");
    Ok(())
}

/// Writes new random values to uniformly random keys. Returns the latencies of those that completed in `interval`.
async fn run_worker(
    writer: Arc<impl Writer>,
    options: Arc<Options>,
    interval: Range<Instant>,
) -> Result<Vec<Duration>> {
    let (mut rng, mut latencies) = (SmallRng::seed_from_u64(rand::random()), Vec::new());
    while Instant::now() < interval.end {
        let mut value = vec![0; options.payload_bytes];
        rng.fill_bytes(&mut value);
        let start = Instant::now();
        writer.write_value(rng.random_range(0..options.keys), value.into()).await?;
        let end = Instant::now();
        latencies.extend(interval.contains(&end).then(|| end - start));
    }
    Ok(latencies)
}

fn read_cpu_us(pids: &[i32]) -> Result<f64> {
    let read_process_cpu_us = |pid: &i32| {
        let stat = procfs::process::Process::new(*pid)?.stat()?;
        Ok((stat.utime + stat.stime) as f64 * 1e6 / procfs::ticks_per_second() as f64)
    };
    pids.iter().map(read_process_cpu_us).sum()
}

/// Repeats `attempt` until it succeeds, while the cluster starts and elects its leaders.
async fn retry_setup<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + SETUP_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
            result => return result.with_context(|| format!("cluster is not ready after {SETUP_TIMEOUT:?}")),
        }
    }
}
