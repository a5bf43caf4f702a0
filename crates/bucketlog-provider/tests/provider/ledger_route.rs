//! Providers that reach their peers, but not the ledger.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_rpc::open_tunnel;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};

/// Forwards connections to `target` while `is_open` holds, and closes all of them otherwise. Returns its address.
async fn start_proxy(target: String, is_open: watch::Receiver<bool>, forwarded_count: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let (target, mut is_open, forwarded_count) = (target.clone(), is_open.clone(), forwarded_count.clone());
            tokio::spawn(async move {
                let forward = async {
                    forwarded_count.fetch_add(1, Ordering::Relaxed);
                    copy_bidirectional(&mut socket, &mut TcpStream::connect(target).await?).await
                };
                tokio::select! {
                    biased;
                    _ = is_open.wait_for(|is_open| !is_open) => {}
                    _ = forward => {}
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn providers_reach_the_ledger_through_a_peer_until_their_own_route_returns() {
    let mut cluster = Cluster::new();
    let (is_open, forwarded_count) = (watch::Sender::new(true), Arc::new(AtomicUsize::new(0)));
    let ledger_address = cluster.genesis.ledger_nodes[0].address.clone();
    let proxy_address = start_proxy(ledger_address, is_open.subscribe(), forwarded_count.clone()).await;
    cluster.ledger_addresses[..2].fill(Some(proxy_address));
    cluster.start_all().await;

    is_open.send_replace(false);
    // Only the feed announces a bucket, and every round needs one of the two providers behind the proxy.
    let bucket = Bucket::create(&cluster).await;
    assert_eq!(bucket.append_blob(&cluster.connect_provider(2), "tunneled").await, 0);
    for index in 0..2 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }

    forwarded_count.store(0, Ordering::Relaxed);
    is_open.send_replace(true);
    // Each provider makes one probe, and then replaces its tunnel.
    wait_until("both routes are direct", async || (forwarded_count.load(Ordering::Relaxed) >= 4).then_some(())).await;
    cluster.stop_provider(2);
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "direct").await, 1);
}

#[tokio::test]
async fn tunnel_needs_a_registered_caller_and_a_ledger_node() {
    let cluster = Cluster::start().await;
    let (address, peer) = (&cluster.configs[0].advertised_address, cluster.keys[0].public_key());
    let registered = cluster.register_idle_provider().await;
    wait_until("a tunnel opens", async || open_tunnel(&registered, address, peer, 0).await.ok()).await;
    assert!(open_tunnel(&registered, address, peer, 1).await.is_err());
    assert!(open_tunnel(&cluster.identity, address, peer, 0).await.is_err());
}
