//! One host that calls the ledger as fast as it can, beside a provider and a device.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketlog_proof::market::{MarketQuery, Plan, Purchase};
use bucketlog_proof::{Credits, Transaction};
use bucketlog_rpc::{Connector, LedgerClient, Stream, TlsIdentity};
use futures::future::BoxFuture;
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, wait_until};

const BUCKET_COUNT: u32 = 2000;
const FLOOD_CALL_COUNT: usize = 512;

#[derive(Clone, Copy, Debug)]
enum Flood {
    ForgedRounds,
    RepeatedCreations,
    Lookups,
    CostQueries,
}

/// Connects from another loopback address than the other callers.
#[derive(Debug)]
struct OtherHost;

impl Connector for OtherHost {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let socket = TcpSocket::new_v4()?;
            socket.bind(([127, 0, 0, 2], 0).into())?;
            socket.connect(address.parse().unwrap()).await.map(Stream::from)
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flooding_host_is_limited_and_no_other_call_fails() {
    run_floods(10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement"]
async fn measure_isolation() {
    run_floods(600).await;
}

async fn run_floods(call_count: u64) {
    for flood in [
        None,
        Some(Flood::ForgedRounds),
        Some(Flood::RepeatedCreations),
        Some(Flood::Lookups),
        Some(Flood::CostQueries),
    ] {
        let mut cluster = Cluster::new(1, 6);
        cluster.has_disk_faults = false;
        cluster.configs[0].snapshot_interval_bytes = 16 << 20;
        cluster.start_network().await;
        let (parties, provider) = (&cluster.parties, cluster.connect_as_provider(0));
        cluster.client.submit(&parties.sign_creation(0..BUCKET_COUNT)).await.unwrap();
        let callers = flood.map(|flood| start_flood(&cluster, flood));
        let is_limited = async || {
            cluster.client.get_bucket(parties.get_bucket_id(0)).await.unwrap();
            let metrics = cluster.send_http_request(0, "/metrics").await.ok()?;
            (callers.is_none() || !metrics.contains("delayed_requests_total 0")).then_some(())
        };
        wait_until("the flood is limited", is_limited).await;
        let mut latencies = [Vec::new(), Vec::new()];
        for round in 1..=call_count {
            let (transaction, start_time) =
                (parties.sign_submissions(0, &[parties.build_value(0, round)]), Instant::now());
            provider.submit(&transaction).await.unwrap();
            latencies[0].push(start_time.elapsed());
            let start_time = Instant::now();
            cluster.client.lookup_bucket(parties.get_bucket_id(0)).await.unwrap().unwrap();
            latencies[1].push(start_time.elapsed());
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        let [decision, lookup] = latencies.map(|mut latencies| {
            latencies.sort_unstable();
            [50, 99].map(|percent| latencies[(latencies.len() - 1) * percent / 100])
        });
        println!("flood {flood:?}: p50 and p99 of a decision {decision:.1?}, and of a lookup {lookup:.1?}");
    }
}

fn start_flood(cluster: &Cluster, flood: Flood) -> JoinSet<()> {
    let parties = &cluster.parties;
    let values: Vec<_> = (0..64).map(|index| parties.build_value(index, 1)).collect();
    let forged = Transaction::sign(parties.sign_submissions(3, &values).operation, &parties.owner, &parties.network);
    let buckets: Vec<_> = (0..BUCKET_COUNT).map(|index| parties.get_bucket_id(index)).collect();
    let bucket = buckets[0];
    let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms: 0, max_cost: Credits::ZERO };
    let requests =
        Arc::new((forged, parties.sign_creation(0..16), MarketQuery::Cost(parties.owner.public_key(), purchase)));
    let connect = |_| {
        LedgerClient::with_connector(Arc::new(OtherHost), &TlsIdentity::generate(parties.network), &cluster.genesis)
    };
    let clients: Vec<_> = (0..8).map(connect).collect();
    let start_caller = |client: &LedgerClient| {
        let (client, requests) = (client.clone(), requests.clone());
        async move {
            loop {
                match flood {
                    Flood::ForgedRounds => _ = client.submit(&requests.0).await,
                    Flood::RepeatedCreations => _ = client.submit(&requests.1).await,
                    Flood::Lookups => _ = client.lookup_bucket(bucket).await,
                    Flood::CostQueries => _ = client.query_market(&requests.2).await,
                }
            }
        }
    };
    clients.iter().cycle().take(FLOOD_CALL_COUNT).map(start_caller).collect()
}
