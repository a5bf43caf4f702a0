//! Measures what a connection and each kind of request cost the providers, over frames and over gRPC.

use std::sync::Arc;

use anyhow::Result;
use bucketlog_proof::ReadNonce;
use bucketlog_protocol::device::Request;
use bucketlog_rpc::DeviceConnector;
use clap::{Args, value_parser};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::{FIRST_HOST_INDEX, RawConnection, SETUP_TIMEOUT, Target, Transport};
use crate::cluster::TestCluster;
use crate::options::CommonOptions;
use crate::resources::{Sample, Sampler};
use crate::retry::retry_for;
use crate::run::{create_client, list_providers};

const BLOB_LENGTH: usize = 1024;
/// The requests of each kind that one connection sends, one at a time.
const REQUESTS_PER_CONNECTION: u32 = 4;

#[derive(Args, Clone, Debug)]
pub struct TransportOptions {
    #[arg(long, value_name = "NAME", default_value = "frames")]
    pub transport: Transport,
    /// Connections to one provider, each from its own address and with one subscription
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = value_parser!(u32).range(1..=100_000))]
    pub connections: u32,
    /// Connections that have a request in flight
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    pub concurrency: u16,
    #[command(flatten)]
    pub common: CommonOptions,
}

/// CPU times are those of all three providers together.
#[derive(Debug, Serialize)]
pub struct TransportReport {
    transport: Transport,
    /// Resident memory, which excludes the kernel's.
    idle_connection_bytes: u64,
    /// Includes the subscription's first response.
    connection_cpu_us: u64,
    head_cpu_us: u64,
    /// The grant is in the provider's cache.
    read_cpu_us: u64,
    /// Over gRPC this is one primary's answer, of which a reader needs three.
    fresh_read_cpu_us: u64,
    append_cpu_us: u64,
    /// Like `connection_cpu_us`, with closing the previous connection. Frames resume its TLS session.
    reconnection_cpu_us: u64,
}

struct Meter<'a> {
    options: &'a TransportOptions,
    target: Arc<Target>,
    sampler: Sampler,
    sample: Sample,
    connections: Vec<RawConnection>,
}

pub async fn measure_transport(options: &TransportOptions, available_cpus: &[usize]) -> Result<TransportReport> {
    let cluster = TestCluster::create(3, Default::default(), &[], &options.common, available_cpus)?;
    let result = run_phases(options, &cluster).await;
    cluster.destroy().await.and(result)
}

async fn run_phases(options: &TransportOptions, cluster: &TestCluster) -> Result<TransportReport> {
    cluster.cluster.start_all().await?;
    let client = create_client(cluster.cluster.genesis().clone(), &options.common)?;
    let providers = retry_for(SETUP_TIMEOUT, || list_providers(&client, Some(cluster))).await?;
    let (target, _) = Target::create_all(&client, &providers, BLOB_LENGTH).await?.remove(0);
    let mut sampler = Sampler::new(Some(cluster.cluster.clone()), client);
    let initial = sampler.take_sample(0).await;
    let mut meter = Meter { options, target: target.clone(), sampler, sample: initial, connections: Vec::new() };
    let tickets = Vec::from_iter((0..options.connections).map(|_| DeviceConnector::new(target.network)));
    let (head, read) = (target.build_query(0, 0), target.build_query(0, 1));
    let build_fresh_read =
        || Request::FreshRead { query: head.clone(), max_bytes: 0, nonce: ReadNonce(rand::random()) };
    Ok(TransportReport {
        transport: options.transport,
        connection_cpu_us: meter.measure_connections(&tickets).await?,
        idle_connection_bytes: meter.sample.provider_rss_bytes.saturating_sub(initial.provider_rss_bytes)
            / u64::from(options.connections),
        head_cpu_us: meter.measure_requests(|| Request::Read { query: head.clone(), max_bytes: 0 }).await?,
        read_cpu_us: meter.measure_requests(|| Request::Read { query: read.clone(), max_bytes: 0 }).await?,
        fresh_read_cpu_us: meter.measure_requests(build_fresh_read).await?,
        reconnection_cpu_us: meter.measure_connections(&tickets).await?,
        append_cpu_us: meter.measure_appends().await?,
    })
}

impl Meter<'_> {
    /// Replaces the connections with new ones.
    async fn measure_connections(&mut self, tickets: &[DeviceConnector]) -> Result<u64> {
        self.connections.clear();
        let (target, transport) = (&self.target, self.options.transport);
        let subscribe = async |(tickets, host_index): (&DeviceConnector, u32)| {
            let mut connection = RawConnection::open(target, transport, host_index, Some(tickets.clone())).await?;
            connection.start_subscription(target.build_query(1, u64::MAX)).await?;
            connection.receive_push().await.map(|()| connection)
        };
        let connections = stream::iter(tickets.iter().zip(FIRST_HOST_INDEX..)).map(subscribe);
        self.connections = connections.buffer_unordered(self.options.concurrency.into()).try_collect().await?;
        Ok(self.take_cpu_us().await / u64::from(self.options.connections))
    }

    /// Uses connections without a subscription, so that no push is included.
    async fn measure_appends(&mut self) -> Result<u64> {
        let target = self.target.clone();
        for (connection, host_index) in self.connections.iter_mut().zip(FIRST_HOST_INDEX..) {
            *connection = RawConnection::open(&target, self.options.transport, host_index, None).await?;
        }
        // This opens the gRPC connections and streams.
        self.send_requests(|| Request::Append(target.sign_blob(BLOB_LENGTH), Default::default())).await?;
        self.take_cpu_us().await;
        self.measure_requests(|| Request::Append(target.sign_blob(BLOB_LENGTH), Default::default())).await
    }

    async fn measure_requests(&mut self, build_request: impl Fn() -> Request) -> Result<u64> {
        for _ in 0..REQUESTS_PER_CONNECTION {
            self.send_requests(&build_request).await?;
        }
        Ok(self.take_cpu_us().await / u64::from(REQUESTS_PER_CONNECTION * self.options.connections))
    }

    async fn send_requests(&mut self, build_request: impl Fn() -> Request) -> Result<()> {
        let call = async |connection: &mut RawConnection| connection.call_one(build_request()).await;
        stream::iter(&mut self.connections)
            .map(call)
            .buffer_unordered(self.options.concurrency.into())
            .try_collect()
            .await
    }

    /// Returns the providers' CPU time since the previous call.
    async fn take_cpu_us(&mut self) -> u64 {
        let previous = std::mem::replace(&mut self.sample, self.sampler.take_sample(0).await);
        self.sample.provider_cpu_us - previous.provider_cpu_us
    }
}
