//! One device on shaped links: round trips of a first append, bulk transfers against plain TLS, and notes beside them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bucketlog_client::{Bucket, Client, ClientConfig, Connector, MemoryStore, generate_write_id};
use bucketlog_proof::{BucketId, Genesis, SigningKey};
use bucketlog_rpc::{TlsIdentity, accept_device};
use bytes::Bytes;
use bytesize::ByteSize;
use clap::Args;
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use crate::cluster::{TestCluster, run_on_three_providers};
use crate::devices::link::{DeviceConnector, LinkShape, Traffic};
use crate::options::CommonOptions;
use crate::report::get_percentile_ms;

const BLOB_BYTES: usize = 256 << 10;
const NOTE_BYTES: usize = 4 << 10;
const NOTE_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Args, Debug)]
pub struct LinkOptions {
    /// A link to measure. Repeat the option for several, which run at the same time
    #[arg(long, value_name = "RATE,ROUND_TRIP[,QUEUE]", default_value = "1Mbit,100ms,200ms")]
    link: Vec<LinkShape>,
    /// The length of each transfer
    #[arg(long, default_value = "3MB")]
    size: ByteSize,
    /// The length of a leader window
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    window: Duration,
    /// Connect to each new leader, instead of having appends forwarded
    #[arg(long)]
    follow_leader: bool,
    #[command(flatten)]
    pub common: CommonOptions,
}

#[derive(Debug, Serialize)]
pub struct LinkReport {
    bits_per_second: u64,
    round_trip_ms: u64,
    /// From creating a client until it has a fresh head and a saved append, divided by the link's round trip.
    /// Transmission and the providers' own time are included.
    first_append_round_trips: f64,
    stateless_first_append_round_trips: f64,
    upload: Comparison,
    download: Comparison,
    notes_alone: NoteReport,
    notes_during_upload: NoteReport,
    notes_during_download: NoteReport,
}

/// A transfer by a new client with stored state, against the same bytes on a new TLS connection.
#[derive(Debug, Serialize)]
struct Comparison {
    seconds: f64,
    /// Against the time of plain TLS plus two round trips.
    time_ratio: f64,
    /// TCP payload in both directions.
    byte_ratio: f64,
    connection_count: u64,
}

#[derive(Debug, Serialize)]
struct NoteReport {
    count: usize,
    p50_ms: f64,
    max_ms: f64,
    connection_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Upload,
    Download,
}

/// Runs every measurement of every link at once, each with its own bucket and its own instance of the link.
pub async fn measure_links(options: &LinkOptions, available_cpus: &[usize]) -> Result<Vec<LinkReport>> {
    ensure!((1..=1 << 30).contains(&options.size.0), "--size is {}, but must be from 1 B to 1 GiB", options.size);
    ensure!(options.window.as_millis() > 0, "--window must be at least 1ms");
    let (contents, host_count) = (generate_bytes(options.size.0 as usize), AtomicU32::new(0));
    let measure_all = async |cluster: &TestCluster| {
        let genesis = cluster.cluster.genesis();
        let build_test = |shape| LinkTest { genesis, shape, options, contents: &contents, host_count: &host_count };
        try_join_all(options.link.iter().map(|shape| build_test(*shape).measure_link())).await
    };
    run_on_three_providers(options.window, &options.common, available_cpus, measure_all).await
}

struct LinkTest<'a> {
    genesis: &'a Genesis,
    shape: LinkShape,
    options: &'a LinkOptions,
    contents: &'a Bytes,
    host_count: &'a AtomicU32,
}

/// A bucket's key, and the stored state of a device that has used it.
struct User {
    key: SigningKey,
    store: Arc<MemoryStore>,
}

impl LinkTest<'_> {
    async fn measure_link(self) -> Result<LinkReport> {
        let user = self.create_user(None).await?;
        let first_append_round_trips = self.measure_first_append(&user).await?;
        let stateless_first_append_round_trips =
            self.measure_first_append(&User { store: Arc::default(), ..user }).await?;
        let (upload, download, notes_alone, notes_during_upload, notes_during_download) = tokio::try_join!(
            self.compare_transfer(Direction::Upload),
            self.compare_transfer(Direction::Download),
            self.measure_notes(None),
            self.measure_notes(Some(Direction::Upload)),
            self.measure_notes(Some(Direction::Download)),
        )?;
        Ok(LinkReport {
            bits_per_second: self.shape.bits_per_second,
            round_trip_ms: self.shape.round_trip.as_millis() as u64,
            first_append_round_trips,
            stateless_first_append_round_trips,
            upload,
            download,
            notes_alone,
            notes_during_upload,
            notes_during_download,
        })
    }

    async fn measure_first_append(&self, user: &User) -> Result<f64> {
        let start = Instant::now();
        let (bucket, _) = self.open_bucket(user).await?;
        tokio::try_join!(bucket.head(), bucket.append(generate_bytes(64)))?;
        Ok(start.elapsed().div_duration_f64(self.shape.round_trip))
    }

    async fn compare_transfer(&self, direction: Direction) -> Result<Comparison> {
        let user = self.create_user(Some(direction)).await?;
        let measure_transfer = async {
            let start = Instant::now();
            let (bucket, traffic) = self.open_bucket(&user).await?;
            self.transfer_contents(&bucket, direction).await?;
            Ok((start.elapsed(), traffic))
        };
        let ((time, traffic), (tls_time, tls_traffic)) =
            tokio::try_join!(measure_transfer, self.measure_tls(direction))?;
        let count_bytes = |traffic: &Traffic| {
            (traffic.sent_bytes.load(Ordering::Relaxed) + traffic.received_bytes.load(Ordering::Relaxed)) as f64
        };
        Ok(Comparison {
            seconds: time.as_secs_f64(),
            time_ratio: time.div_duration_f64(tls_time + 2 * self.shape.round_trip),
            byte_ratio: count_bytes(&traffic) / count_bytes(&tls_traffic),
            connection_count: traffic.connection_count.load(Ordering::Relaxed),
        })
    }

    /// Saves notes during a transfer, or for as long as one would take.
    async fn measure_notes(&self, direction: Option<Direction>) -> Result<NoteReport> {
        let (bucket, traffic) = self.open_bucket(&self.create_user(direction).await?).await?;
        let (end, mut latencies_us) = (tokio_util::sync::CancellationToken::new(), Vec::new());
        let transfer = async {
            let _guard = end.clone().drop_guard();
            let Some(direction) = direction else {
                sleep(Duration::from_secs_f64(8.0 * self.contents.len() as f64 / self.shape.bits_per_second as f64))
                    .await;
                return Ok(());
            };
            self.transfer_contents(&bucket, direction).await
        };
        let save_notes = async {
            // The handshake is part of `first_append_round_trips`, and not of a note's latency.
            bucket.read_head().await?;
            while latencies_us.is_empty() || !end.is_cancelled() {
                let start = Instant::now();
                bucket.append(generate_bytes(NOTE_BYTES)).await?;
                latencies_us.push(start.elapsed().as_micros() as u64);
                sleep(NOTE_INTERVAL).await;
            }
            Ok(())
        };
        tokio::try_join!(transfer, save_notes)?;
        let [p50_ms, max_ms] = [500, 1000].map(|per_mille| get_percentile_ms(&mut latencies_us, per_mille));
        let connection_count = traffic.connection_count.load(Ordering::Relaxed);
        Ok(NoteReport { count: latencies_us.len(), p50_ms, max_ms, connection_count })
    }

    /// Appends the contents, or reads and checks them. They follow the bucket's first entry.
    async fn transfer_contents(&self, bucket: &Bucket, direction: Direction) -> Result<()> {
        let blobs = self.contents.chunks(BLOB_BYTES).map(|chunk| self.contents.slice_ref(chunk));
        if direction == Direction::Download {
            let entries: Vec<_> = bucket.read_range(1..=blobs.len() as u64).try_collect().await?;
            ensure!(entries.into_iter().map(|entry| entry.blob).eq(blobs), "the download differs from the upload");
            return Ok(());
        }
        let mut appends = Vec::new();
        for blob in blobs {
            appends.push(bucket.submit(bucket.sign_blob(generate_write_id(), blob)?).await?);
        }
        Ok(try_join_all(appends).await.map(drop)?)
    }

    /// Sends the contents one way and one byte the other, as a request and its response.
    async fn measure_tls(&self, direction: Direction) -> Result<(Duration, Arc<Traffic>)> {
        let (listener, network) = (TcpListener::bind("127.0.0.1:0").await?, self.genesis.network_id());
        let (identity, address) = (TlsIdentity::generate(network), listener.local_addr()?.to_string());
        let mut messages = [&self.contents[..], &[0]];
        messages.rotate_left(usize::from(direction == Direction::Download));
        let [request, response] = messages;
        let serve = async {
            let (stream, _) = listener.accept().await?;
            stream.set_nodelay(true)?;
            let mut stream = accept_device(&identity, stream).await?;
            stream.read_exact(&mut vec![0; request.len()]).await?;
            stream.write_all(response).await?;
            stream.flush().await.map(|()| stream)
        };
        let ((connector, traffic), start) = (self.create_connector(), Instant::now());
        let call = async {
            let stream = connector.open_stream(&address).await?;
            stream.get_socket().set_nodelay(true)?;
            let mut stream =
                bucketlog_rpc::DeviceConnector::new(network).connect(stream, identity.public_key()).await?;
            stream.write_all(request).await?;
            stream.flush().await?;
            stream.read_exact(&mut vec![0; response.len()]).await
        };
        tokio::try_join!(serve, call)?;
        Ok((start.elapsed(), traffic))
    }

    /// Creates a bucket with one entry, over an unshaped link. For a download, the contents follow that entry.
    async fn create_user(&self, direction: Option<Direction>) -> Result<User> {
        let user = User { key: SigningKey::generate(), store: Arc::default() };
        let connector = DeviceConnector::new(self.host_count.fetch_add(1, Ordering::Relaxed), None, Arc::default());
        let config = ClientConfig { connector: Arc::new(connector), ..ClientConfig::default() };
        let bucket =
            Client::new(self.genesis.clone(), config, user.store.clone())?.create_bucket(&user.key, 0, None).await?;
        bucket.append(generate_bytes(NOTE_BYTES)).await?;
        for chunk in self.contents.chunks(BLOB_BYTES).filter(|_| direction == Some(Direction::Download)) {
            bucket.append(self.contents.slice_ref(chunk)).await?;
        }
        Ok(user)
    }

    /// Opens the user's bucket in a new client with default timeouts, on a new instance of the link.
    async fn open_bucket(&self, user: &User) -> Result<(Bucket, Arc<Traffic>)> {
        let (connector, traffic) = self.create_connector();
        let config =
            ClientConfig { connector, is_following_leader: self.options.follow_leader, ..ClientConfig::default() };
        let client = Client::new(self.genesis.clone(), config, user.store.clone())?;
        Ok((client.open_bucket(BucketId::derive(&user.key.public_key(), 0), &user.key).await?, traffic))
    }

    fn create_connector(&self) -> (Arc<DeviceConnector>, Arc<Traffic>) {
        let (host_index, traffic) = (self.host_count.fetch_add(1, Ordering::Relaxed), Arc::<Traffic>::default());
        (Arc::new(DeviceConnector::new(host_index, Some(self.shape), traffic.clone())), traffic)
    }
}

fn generate_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

pub fn format_reports(reports: &[LinkReport]) -> String {
    let format_report = |report: &LinkReport| {
        let mut text = format!(
            "{} kbit/s, {} ms\n  first append: {:.2} round trips with stored state, {:.2} without\n",
            report.bits_per_second / 1000,
            report.round_trip_ms,
            report.first_append_round_trips,
            report.stateless_first_append_round_trips
        );
        for (name, comparison) in [("upload", &report.upload), ("download", &report.download)] {
            let Comparison { seconds, time_ratio, byte_ratio, connection_count } = comparison;
            text += &format!(
                "  {name}: {seconds:.1} s, time {time_ratio:.3}x, bytes {byte_ratio:.3}x, connections {connection_count}\n"
            );
        }
        let notes = [
            ("alone", &report.notes_alone),
            ("during upload", &report.notes_during_upload),
            ("during download", &report.notes_during_download),
        ];
        for (name, NoteReport { count, p50_ms, max_ms, connection_count }) in notes {
            text += &format!(
                "  {count} notes {name}: p50 {p50_ms:.0} ms, max {max_ms:.0} ms, connections {connection_count}\n"
            );
        }
        text
    };
    reports.iter().map(format_report).collect()
}
