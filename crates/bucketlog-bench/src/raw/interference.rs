//! A load beside the measured one, from callers that take all that the benchmark's own providers give them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::Client;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::{ProviderRecord, ReadNonce, SignedEntry, WriteId};
use bucketlog_protocol::device::Request;
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use super::{FIRST_HOST_INDEX, RawConnection, Target, Transport};

/// The requests that each connection has in flight.
const BATCH_LENGTH: usize = 64;
const BLOB_LENGTH: usize = 256;
/// The interval between the writes that busy subscribers follow.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// Uploaders stand for ordinary users, and so wait after a refusal.
const UPLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);
const RECONNECT_DELAY: Duration = Duration::from_millis(10);

#[derive(Args, Clone, Debug)]
pub struct InterferenceOptions {
    /// A further load on every provider, whose effect on the real devices is measured
    #[arg(long, value_name = "KIND", requires = "has_devices", conflicts_with = "network")]
    pub interference: Option<InterferenceKind>,
    /// Connections of --interference to each provider [default: 1000 for subscribers, else 16]
    #[arg(long, value_name = "N", requires = "interference", value_parser = value_parser!(u32).range(1..=100_000))]
    pub interference_connections: Option<u32>,
    /// Transport of --interference
    #[arg(long, value_name = "NAME", default_value = "frames")]
    pub interference_transport: Transport,
}

/// Every kind other than `busy-subscribers` and `uploads` comes from one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum InterferenceKind {
    /// Appends with a wrong signature
    Invalid,
    /// The header of a saved 1 MiB append
    Repeated,
    /// New appends
    Valid,
    /// Reads of a 1 MiB entry
    Reads,
    FreshReads,
    /// A new connection for each read
    Connections,
    /// Subscribers of a 1 MiB entry that never read their sockets
    PausedSubscribers,
    /// Subscribers of one bucket with up to 50 writes a second
    BusySubscribers,
    /// Appends of 1 MiB, two at a time from each address
    Uploads,
}

#[derive(Debug, Default, Serialize)]
pub struct InterferenceReport<T = u64> {
    /// Requests and pushes that were served.
    pub served_count: T,
    pub refused_count: T,
    pub failed_connection_count: T,
}

/// Runs until it is dropped, on threads of its own, so that it does not delay the devices inside this process.
pub struct Interference {
    runtime: Option<Runtime>,
    counts: Arc<InterferenceReport<AtomicU64>>,
}

#[derive(Clone)]
struct Caller {
    kind: InterferenceKind,
    transport: Transport,
    target: Arc<Target>,
    saved_entry: SignedEntry,
    counts: Arc<InterferenceReport<AtomicU64>>,
}

impl Interference {
    /// Returns `None` if `options` ask for no interference.
    pub async fn start(
        options: &InterferenceOptions,
        client: &Client,
        providers: &[ProviderRecord],
    ) -> Result<Option<Self>> {
        use InterferenceKind::{BusySubscribers, PausedSubscribers};

        let Some(kind) = options.interference else { return Ok(None) };
        let targets = Target::create_all(client, providers, MAX_BLOB_BYTES).await?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let default_count = if matches!(kind, PausedSubscribers | BusySubscribers) { 1000 } else { 16 };
        let (transport, counts) = (options.interference_transport, Arc::<InterferenceReport<_>>::default());
        for (target, saved_entry) in targets {
            let caller = Caller { kind, transport, target, saved_entry, counts: counts.clone() };
            // Connection 0 of the busy subscribers is their writer.
            for index in u32::from(kind != BusySubscribers)..=options.interference_connections.unwrap_or(default_count)
            {
                runtime.spawn(caller.clone().run_connections(index));
            }
        }
        Ok(Some(Self { runtime: Some(runtime), counts }))
    }

    pub fn into_report(self) -> InterferenceReport {
        let InterferenceReport { served_count, refused_count, failed_connection_count } = &*self.counts;
        let [served_count, refused_count, failed_connection_count] =
            [served_count, refused_count, failed_connection_count].map(|count| count.load(Ordering::Relaxed));
        InterferenceReport { served_count, refused_count, failed_connection_count }
    }
}

impl Drop for Interference {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Caller {
    async fn run_connections(self, index: u32) {
        loop {
            if self.run_connection(index).await.is_err() {
                self.counts.failed_connection_count.fetch_add(1, Ordering::Relaxed);
                sleep(RECONNECT_DELAY).await;
            }
        }
    }

    async fn run_connection(&self, index: u32) -> Result<()> {
        let has_own_address = matches!(self.kind, InterferenceKind::BusySubscribers | InterferenceKind::Uploads);
        let host_index = FIRST_HOST_INDEX + if has_own_address { index } else { 0 };
        let mut connection = RawConnection::open(&self.target, self.transport, host_index, None).await?;
        match self.kind {
            InterferenceKind::Connections => self.call_all(&mut connection, 1).await,
            InterferenceKind::PausedSubscribers => {
                connection.start_subscription(self.target.build_query(0, u64::MAX)).await?;
                std::future::pending().await
            }
            InterferenceKind::BusySubscribers if index == 0 => loop {
                self.call_all(&mut connection, 1).await?;
                sleep(WRITE_INTERVAL).await;
            },
            InterferenceKind::BusySubscribers => {
                connection.start_subscription(self.target.build_query(1, u64::MAX)).await?;
                loop {
                    connection.receive_push().await?;
                    self.counts.served_count.fetch_add(1, Ordering::Relaxed);
                }
            }
            InterferenceKind::Uploads => loop {
                self.call_all(&mut connection, 2).await?;
            },
            _ => loop {
                self.call_all(&mut connection, BATCH_LENGTH).await?;
            },
        }
    }

    async fn call_all(&self, connection: &mut RawConnection, request_count: usize) -> Result<()> {
        let mut is_any_refused = false;
        let record_result = |is_served: bool| {
            is_any_refused |= !is_served;
            let count = if is_served { &self.counts.served_count } else { &self.counts.refused_count };
            count.fetch_add(1, Ordering::Relaxed);
        };
        connection.call_all((0..request_count).map(|_| self.build_request()).collect(), record_result).await?;
        if is_any_refused && self.kind == InterferenceKind::Uploads {
            sleep(UPLOAD_RETRY_DELAY).await;
        }
        Ok(())
    }

    fn build_request(&self) -> Request {
        let (target, max_bytes) = (&self.target, u32::MAX);
        match self.kind {
            InterferenceKind::Invalid => Request::Append(
                SignedEntry { signature: self.saved_entry.signature.clone(), ..target.sign_blob(BLOB_LENGTH) },
                Default::default(),
            ),
            InterferenceKind::Repeated => {
                let mut signed = self.saved_entry.clone();
                signed.entry.blob.clear();
                Request::Append(signed, Default::default())
            }
            InterferenceKind::Valid | InterferenceKind::BusySubscribers => {
                Request::Append(target.sign_blob(BLOB_LENGTH), Default::default())
            }
            InterferenceKind::Uploads => {
                let mut entry = self.saved_entry.entry.clone();
                entry.header.write_id = WriteId(rand::random());
                Request::Append(
                    SignedEntry::sign_entries(vec![entry], &target.key, &target.network).remove(0),
                    Default::default(),
                )
            }
            InterferenceKind::Reads => Request::Read { query: target.build_query(0, 1), max_bytes },
            InterferenceKind::FreshReads => {
                Request::FreshRead { query: target.build_query(0, 0), max_bytes, nonce: ReadNonce(rand::random()) }
            }
            InterferenceKind::Connections | InterferenceKind::PausedSubscribers => {
                Request::Read { query: target.build_query(0, 0), max_bytes }
            }
        }
    }
}
