//! Measures reads and bulk transfers, each beside a steady stream of small writes from another client.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketlog::cluster::Role;
use bucketlog_client::{Archive, Bucket, Client, ExportOptions, ImportOptions};
use bucketlog_proof::SigningKey;
use bytes::Bytes;
use clap::Args;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::cluster::{DEFAULT_WINDOW, TestCluster, run_on_three_providers};
use crate::faults::disk::list_files;
use crate::load::buckets::BucketTable;
use crate::load::trace::Placement;
use crate::options::{CommonOptions, parse_bounded};
use crate::progress::report_progress;
use crate::report::get_percentile_ms;
use crate::run::{create_client, list_providers};

/// The length and number of the blobs of the two buckets that are read.
const SMALL_BLOBS: (usize, f64) = (1 << 10, 100_000.0);
const LARGE_BLOBS: (usize, f64) = (256 << 10, 4_000.0);
const SINGLE_OPERATION_COUNT: f64 = 1_000.0;
const READ_CONCURRENCY: u64 = 256;
const UPLOAD_BYTES_IN_FLIGHT: usize = 32 << 20;
const MAX_UPLOADS_IN_FLIGHT: usize = 4096;
const SMALL_WRITE_INTERVAL: Duration = Duration::from_millis(5);
const SMALL_WRITE_BUCKET_COUNT: u64 = 1000;

#[derive(Args, Debug)]
pub struct ReadOptions {
    /// Multiplies the numbers of blobs and reads
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| parse_bounded(text, 100.0))]
    scale: f64,
    #[command(flatten)]
    pub common: CommonOptions,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    phase: &'static str,
    entries_per_second: f64,
    megabytes_per_second: f64,
    /// 0 in a phase that streams its entries.
    p50_ms: f64,
    p99_ms: f64,
    small_write_p50_ms: f64,
    small_write_p99_ms: f64,
}

/// The number of entries that a phase handled, and the latency of each one that was a request of its own.
type PhaseResult = Result<(u64, Vec<u64>)>;

/// Runs all phases on a new cluster of three providers.
pub async fn measure_reads(options: &ReadOptions, available_cpus: &[usize]) -> Result<Vec<PhaseReport>> {
    let measure = async |cluster: &TestCluster| run_phases(options, cluster).await;
    run_on_three_providers(DEFAULT_WINDOW, &options.common, available_cpus, measure).await
}

async fn run_phases(options: &ReadOptions, cluster: &TestCluster) -> Result<Vec<PhaseReport>> {
    let create_buckets = async |count: u64| {
        let client = create_client(cluster.cluster.genesis().clone(), &options.common)?;
        let providers = list_providers(&client, Some(cluster)).await?;
        BucketTable::create(client, None, providers, &Vec::from_iter(0..count), &Placement::new(), options.common.seed)
            .await
    };
    let (buckets, other_buckets) = (create_buckets(3).await?, create_buckets(SMALL_WRITE_BUCKET_COUNT).await?);
    let [small, large, followed] = [0, 1, 2].map(|index| buckets.attach_bucket(index, None));
    let scale_count = |count: f64| ((count * options.scale) as u64).max(1);
    let (small_count, large_count) = (scale_count(SMALL_BLOBS.1), scale_count(LARGE_BLOBS.1));
    let single_count = scale_count(SINGLE_OPERATION_COUNT);
    let mut phases = Phases { other_buckets, reports: Vec::new() };

    phases.run_phase("idle", 0, tokio::time::sleep(Duration::from_secs(1)).map(|()| Ok((0, Vec::new())))).await?;
    phases.run_phase("hot_bucket", SMALL_BLOBS.0, upload_blobs(&small, SMALL_BLOBS.0, small_count)).await?;
    phases.run_phase("large_upload", LARGE_BLOBS.0, upload_blobs(&large, LARGE_BLOBS.0, large_count)).await?;
    phases.run_phase("single_read", SMALL_BLOBS.0, read_randomly(&small, 0..small_count, 1, single_count)).await?;
    let reads = read_randomly(&small, 0..small_count, READ_CONCURRENCY, single_count.div_ceil(4));
    phases.run_phase("concurrent_reads", SMALL_BLOBS.0, reads).await?;
    let subscriber = buckets.attach_bucket(2, None);
    phases.run_phase("subscription", SMALL_BLOBS.0, follow_writes(&followed, &subscriber, single_count)).await?;
    phases.run_phase("small_range", SMALL_BLOBS.0, read_all(&small, small_count)).await?;
    phases.run_phase("large_range", LARGE_BLOBS.0, read_all(&large, large_count)).await?;
    let path = cluster.cluster.nodes()[0].directory.with_file_name("bucket.archive");
    for (bucket, blob_length, [export_phase, import_phase]) in [
        (&small, SMALL_BLOBS.0, ["small_export", "small_import"]),
        (&large, LARGE_BLOBS.0, ["large_export", "large_import"]),
    ] {
        phases.run_phase(export_phase, blob_length, export_bucket(bucket, &path)).await?;
        phases.run_phase(import_phase, blob_length, import_archive(buckets.client(), &path)).await?;
        std::fs::remove_file(&path)?;
    }

    restart_with_cold_caches(cluster).await?;
    let [small, large] = [0, 1].map(|index| buckets.attach_bucket(index, None));
    phases.run_phase("cold_small_restore", SMALL_BLOBS.0, read_all(&small, small_count)).await?;
    phases.run_phase("cold_large_restore", LARGE_BLOBS.0, read_all(&large, large_count)).await?;
    Ok(phases.reports)
}

struct Phases {
    other_buckets: Arc<BucketTable>,
    reports: Vec<PhaseReport>,
}

impl Phases {
    async fn run_phase(
        &mut self,
        phase: &'static str,
        blob_length: usize,
        work: impl Future<Output = PhaseResult>,
    ) -> Result<()> {
        report_progress!("measuring {phase}");
        let mut writes = JoinSet::new();
        let start_small_writes = async {
            let mut interval = tokio::time::interval(SMALL_WRITE_INTERVAL);
            loop {
                let scheduled_time = interval.tick().await.into_std();
                let bucket =
                    self.other_buckets.attach_bucket(rand::random_range(0..SMALL_WRITE_BUCKET_COUNT) as u32, None);
                writes.spawn(
                    async move { bucket.append(create_blob(256)).await.map(|_| get_elapsed_us(scheduled_time)) },
                );
            }
        };
        let start_time = Instant::now();
        let (entry_count, mut latencies_us) = tokio::select! {
            result = work => result.with_context(|| format!("phase {phase} failed"))?,
            never = start_small_writes => never,
        };
        let entries_per_second = entry_count as f64 / start_time.elapsed().as_secs_f64();
        let mut write_latencies_us = writes.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
        self.reports.push(PhaseReport {
            phase,
            entries_per_second,
            megabytes_per_second: entries_per_second * blob_length as f64 / 1e6,
            p50_ms: get_percentile_ms(&mut latencies_us, 500),
            p99_ms: get_percentile_ms(&mut latencies_us, 990),
            small_write_p50_ms: get_percentile_ms(&mut write_latencies_us, 500),
            small_write_p99_ms: get_percentile_ms(&mut write_latencies_us, 990),
        });
        Ok(())
    }
}

fn create_blob(length: usize) -> Bytes {
    let mut blob = vec![0; length];
    rand::fill(&mut blob[..]);
    blob.into()
}

fn get_elapsed_us(start_time: Instant) -> u64 {
    start_time.elapsed().as_micros() as u64
}

async fn upload_blobs(bucket: &Bucket, blob_length: usize, count: u64) -> PhaseResult {
    let upload_blob = |_| {
        let bucket = bucket.clone();
        tokio::spawn(async move {
            let start_time = Instant::now();
            bucket.append(create_blob(blob_length)).await.map(|_| get_elapsed_us(start_time))
        })
    };
    let concurrency = (UPLOAD_BYTES_IN_FLIGHT / blob_length).min(MAX_UPLOADS_IN_FLIGHT);
    let results: Vec<_> = stream::iter(0..count).map(upload_blob).buffer_unordered(concurrency).try_collect().await?;
    Ok((count, results.into_iter().collect::<Result<_, _>>()?))
}

/// Runs `reader_count` readers, each of which reads `read_count` entries one after another.
async fn read_randomly(bucket: &Bucket, sequences: Range<u64>, reader_count: u64, read_count: u64) -> PhaseResult {
    let start_reader = |_| {
        let (bucket, sequences) = (bucket.clone(), sequences.clone());
        tokio::spawn(async move {
            let mut latencies_us = Vec::new();
            for _ in 0..read_count {
                let start_time = Instant::now();
                bucket.read(rand::random_range(sequences.clone())).await?;
                latencies_us.push(get_elapsed_us(start_time));
            }
            anyhow::Ok(latencies_us)
        })
    };
    let results = try_join_all((0..reader_count).map(start_reader)).await?;
    Ok((reader_count * read_count, results.into_iter().collect::<Result<Vec<_>>>()?.concat()))
}

/// Measures the time from the start of each append until a subscriber has verified its entry.
async fn follow_writes(writer: &Bucket, subscriber: &Bucket, count: u64) -> PhaseResult {
    let (mut entries, mut latencies_us) = (subscriber.subscribe(0), Vec::new());
    for _ in 0..count {
        let (blob, start_time) = (create_blob(SMALL_BLOBS.0), Instant::now());
        let receive_entry = async { Ok((entries.try_next().await?, get_elapsed_us(start_time))) };
        let (_, (entry, latency_us)) = tokio::try_join!(writer.append(blob.clone()), receive_entry)?;
        ensure!(entry.is_some_and(|entry| entry.blob == blob), "the subscriber received another blob");
        latencies_us.push(latency_us);
    }
    Ok((count, latencies_us))
}

async fn read_all(bucket: &Bucket, expected_count: u64) -> PhaseResult {
    let count = bucket.read_range(..).try_fold(0, async |count, _| Ok(count + 1)).await?;
    ensure!(count == expected_count, "the bucket has {count} entries, expected {expected_count}");
    Ok((count, Vec::new()))
}

async fn export_bucket(bucket: &Bucket, path: &Path) -> PhaseResult {
    Ok((bucket.export_archive(path, ExportOptions::default(), |_| ()).await?.checkpoint.size, Vec::new()))
}

async fn import_archive(client: &Client, path: &Path) -> PhaseResult {
    let archive = tokio::task::block_in_place(|| Archive::open(path))?;
    client.import_archive(&archive, &SigningKey::generate(), ImportOptions::default(), |_| ()).await?;
    Ok((archive.checkpoint().size, Vec::new()))
}

/// Restarts the providers, and removes their files from the page cache.
async fn restart_with_cold_caches(TestCluster { cluster, .. }: &TestCluster) -> Result<()> {
    for node in cluster.get_nodes(Role::Provider) {
        cluster.stop_node(&node.name).await?;
    }
    cluster.start_all().await?;
    // This follows the start, which replays the end of the journal.
    for (path, _) in
        cluster.get_nodes(Role::Provider).flat_map(|node| list_files(&node.data_directory()).collect::<Vec<_>>())
    {
        // The provider may have deleted the file.
        if let Ok(file) = File::open(path) {
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
    }
    Ok(())
}

pub fn format_reports(reports: &[PhaseReport]) -> String {
    let mut text =
        "phase                entries/s     MB/s   p50 ms   p99 ms  small writes: p50 ms   p99 ms\n".to_owned();
    for report in reports {
        let PhaseReport { phase, entries_per_second, megabytes_per_second, p50_ms, p99_ms, .. } = report;
        text +=
            &format!("{phase:<20} {entries_per_second:>9.0} {megabytes_per_second:>8.1} {p50_ms:>8.2} {p99_ms:>8.2}");
        text += &format!(" {:>21.2} {:>8.2}\n", report.small_write_p50_ms, report.small_write_p99_ms);
    }
    text
}
