//! Providers that can open connections and accept none.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client::{Client, ClientConfig, Connector, MemoryStore, Stream};
use bucketlog_proof::{ProviderStatus, SigningKey};
use bucketlog_rpc::bind_listener;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::copy_bidirectional;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, wait_until};
use crate::sdk::create_client;

/// Forwards each connection after `delay`.
pub fn forward_port(address: SocketAddr, target: SocketAddr, delay: Duration) -> JoinHandle<()> {
    let listener = bind_listener(address).unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                copy_bidirectional(&mut socket, &mut TcpStream::connect(target).await?).await
            });
        }
    })
}

async fn wait_for_state(cluster: &Cluster, index: usize, status: ProviderStatus, health_text: &str) {
    let check = async || {
        let entry = cluster.ledger.get_provider(cluster.keys[index].public_key()).await.unwrap()?;
        let health = cluster.get_http(index, "/health").await?;
        (entry.record.status == status && health.contains(health_text)).then_some(())
    };
    wait_until(&format!("provider {index} is {status}"), check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn provider_gets_new_buckets_only_while_its_port_is_forwarded() {
    let mut cluster = Cluster::new();
    let listen_address = cluster.configs[0].listen_address;
    let public_address = SocketAddr::new(listen_address.ip(), 11_030);
    cluster.configs[0].advertised_address = public_address.to_string();
    // This address accepts connections, but for another node.
    cluster.configs[1].advertised_address = cluster.genesis.ledger_nodes[0].address.clone();
    cluster.start_ledger();
    (0..3).for_each(|index| cluster.spawn_provider(index));
    let (client, owner, primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    let cause = format!("degraded: no peer can connect to advertised_address {public_address}");
    wait_for_state(&cluster, 0, ProviderStatus::Unreachable, &cause).await;
    wait_for_state(&cluster, 1, ProviderStatus::Unreachable, "no peer can connect").await;
    wait_for_state(&cluster, 2, ProviderStatus::Active, "200 OK").await;
    let error = client.create_bucket(&owner, 0, Some(primaries)).await.err().unwrap();
    assert!(error.to_string().contains("its status is unreachable"), "{error}");

    let forwarder = forward_port(public_address, listen_address, Duration::ZERO);
    cluster.stop_provider(1);
    cluster.configs[1].advertised_address = cluster.configs[1].listen_address.to_string();
    cluster.start_provider(1).await;
    for index in 0..3 {
        wait_for_state(&cluster, index, ProviderStatus::Active, "200 OK").await;
    }
    let bucket = client.create_bucket(&owner, 0, None).await.unwrap();

    // The provider's links survive, so only a new connection shows the change.
    forwarder.abort();
    wait_for_state(&cluster, 0, ProviderStatus::Unreachable, &cause).await;
    assert!(client.select_primaries().await.is_err());
    bucket.append("blob").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_with_an_unreachable_and_a_stopped_primary_migrates() {
    let mut cluster = Cluster::new();
    let listen_address = cluster.configs[0].listen_address;
    let public_address = SocketAddr::new(listen_address.ip(), 11_030);
    cluster.configs[0].advertised_address = public_address.to_string();
    let forwarder = forward_port(public_address, listen_address, Duration::ZERO);
    cluster.start_all().await;
    let (spare, _thread) = cluster.start_spare_provider(None).await;
    let (client, mut primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append("blob").await.unwrap();
    forwarder.abort();
    wait_for_state(&cluster, 0, ProviderStatus::Unreachable, "no peer can connect").await;
    cluster.stop_provider(1);

    primaries.0[1] = spare;
    bucket.migrate(primaries, |_| ()).await.unwrap();
    assert_eq!(bucket.pin_provider(spare).unwrap().read(0).await.unwrap().blob, "blob");
}

/// A device's network that cannot reach one address, and that loses the first connection to another.
#[derive(Debug)]
struct BlockedAddress(String, Mutex<Option<String>>);

impl Connector for BlockedAddress {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        if address == self.0 || self.1.lock().take_if(|slow_address| slow_address == address).is_some() {
            Box::pin(std::future::pending())
        } else {
            Box::pin(async move { TcpStream::connect(address).await.map(Stream::from) })
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn device_selects_the_providers_that_it_can_reach() {
    check_selection(None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn device_prefers_a_slow_provider_to_an_unreachable_one() {
    check_selection(Some(1)).await;
}

async fn check_selection(slow_index: Option<usize>) {
    let cluster = Cluster::start().await;
    let _spare = cluster.start_spare_provider(None).await;
    let get_address = |index: usize| cluster.configs[index].advertised_address.clone();
    let select_primaries = async |_| {
        let connector = Arc::new(BlockedAddress(get_address(0), slow_index.map(get_address).into()));
        let config = ClientConfig { connector, ..ClientConfig::default() };
        let client = Client::new(cluster.genesis.clone(), config, Arc::new(MemoryStore::default())).unwrap();
        let primaries = client.select_primaries().await.unwrap();
        let listings = client.list_listings().await.unwrap();
        (primaries, Vec::from_iter(listings.iter().map(|listing| listing.record.status)))
    };
    for (primaries, statuses) in futures::future::join_all((0..8).map(select_primaries)).await {
        assert!(!primaries.0.contains(&cluster.keys[0].public_key()), "the providers' statuses are {statuses:?}");
    }
}
