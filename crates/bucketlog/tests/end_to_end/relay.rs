//! `relay`, with WebSocket clients on several loopback addresses.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use bucketlog::cluster::{ClusterOptions, Node, Relay, Role};
use bucketlog_rpc::DeviceConnector;
use futures::future::select_all;
use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::{TcpSocket, TcpStream};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use crate::harness::{LONG_TIMEOUT, TestCluster, block_on, wait_until};

fn start_cluster(options: ClusterOptions) -> (TestCluster, Relay, Node) {
    let mut cluster =
        TestCluster::create_stopped(ClusterOptions { provider_count: 3, ledger_node_count: 1, ..options });
    cluster.cluster.create_relays(1, None).unwrap();
    cluster.start_all();
    let (relay, provider) =
        (cluster.cluster.relays()[0].clone(), cluster.cluster.get_node("provider-0").unwrap().clone());
    (cluster, relay, provider)
}

/// The client's address is `127.0.0.HOST`.
async fn open_websocket(relay: &Relay, host: u8, address: impl std::fmt::Display) -> WebSocketStream<TcpStream> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
    let builder = ClientBuilder::new().uri(&format!("{}/relay?address={address}", relay.url())).unwrap();
    builder.connect_on(socket.connect(relay.address).await.unwrap()).await.unwrap().0
}

async fn read_close_reason(mut websocket: WebSocketStream<TcpStream>) -> String {
    let message = tokio::time::timeout(LONG_TIMEOUT, websocket.next()).await.unwrap();
    message.unwrap().unwrap().as_close().expect("the first message is a close frame").1.to_owned()
}

fn convert_to_stream(mut websocket: WebSocketStream<TcpStream>) -> DuplexStream {
    let (stream, mut other_end) = tokio::io::duplex(1 << 16);
    tokio::spawn(async move {
        loop {
            let mut bytes = Vec::new();
            tokio::select! {
                message = websocket.next() => other_end.write_all(message?.ok().filter(Message::is_binary)?.as_payload()).await.ok()?,
                length = other_end.read_buf(&mut bytes) => match length {
                    Ok(1..) => websocket.send(Message::binary(bytes)).await.ok()?,
                    _ => return Some(()),
                },
            }
        }
    });
    stream
}

/// Returns a device's connection, whose TLS handshake has proved the provider's key.
async fn connect_device(
    cluster: &TestCluster,
    host: u8,
    provider: &Node,
) -> std::io::Result<impl AsyncRead + Unpin + use<>> {
    let websocket = open_websocket(&cluster.cluster.relays()[0], host, provider.address).await;
    DeviceConnector::new(cluster.cluster.genesis().network_id())
        .connect(convert_to_stream(websocket), provider.id)
        .await
}

/// Returns once a node of the network answers a TLS handshake through the relay at `address`.
pub fn wait_for_route(cluster: &TestCluster, address: std::net::SocketAddr) {
    let probe_route = async || {
        let stream = convert_to_stream(open_websocket(&cluster.cluster.relays()[0], 1, address).await);
        bucketlog_rpc::check_network_identity(cluster.cluster.genesis().network_id(), stream).await.ok()
    };
    wait_until("the relay connects to the node", || block_on(probe_route()));
}

#[test]
fn relay_connects_only_to_nodes_and_survives_invalid_requests() {
    let (cluster, relay, provider) = start_cluster(ClusterOptions::default());
    let other_server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    other_server.set_nonblocking(true).unwrap();
    block_on(async {
        let reason = read_close_reason(open_websocket(&relay, 1, other_server.local_addr().unwrap()).await).await;
        assert!(reason.contains("not that of a node"), "{reason}");
        assert!(other_server.accept().is_err());

        let mut websocket = open_websocket(&relay, 1, provider.address).await;
        websocket.send(Message::text("text")).await.unwrap();
        assert!(read_close_reason(websocket).await.contains("only binary messages"));

        let long_request = format!("GET / HTTP/1.1\r\nCookie: {}", "x".repeat(32 << 10));
        for (request, expected) in [
            ("GET /relay HTTP/1.1\r\n\r\n", "expected a WebSocket request"),
            ("GET a<b HTTP/1.1\r\n\r\n", "400 Bad Request"),
            (&long_request[..32 << 10], "431 Request Header Fields Too Large"),
        ] {
            let (mut socket, mut response) = (TcpStream::connect(relay.address).await.unwrap(), String::new());
            socket.write_all(request.as_bytes()).await.unwrap();
            socket.read_to_string(&mut response).await.ok();
            assert!(response.contains(expected), "{response}");
        }
        connect_device(&cluster, 1, &provider).await.unwrap();

        cluster.cluster.kill_node(&provider.name).await.unwrap();
        let reason = read_close_reason(open_websocket(&relay, 1, provider.address).await).await;
        assert!(reason.contains("cannot reach the node"), "{reason}");
    });
}

#[test]
fn relay_that_restarts_without_the_ledger_reaches_the_providers() {
    let (cluster, relay, provider) = start_cluster(ClusterOptions::default());
    let directory = relay.to_process().directory;
    let has_file =
        || directory.read_dir().unwrap().any(|entry| entry.unwrap().path().extension() == Some("json".as_ref()));
    wait_until("the relay has stored the addresses", || has_file().then_some(()));
    cluster.cluster.get_nodes(Role::Ledger).for_each(|node| cluster.kill_node(&node.name));
    cluster.kill_node(&relay.name);
    block_on(async {
        cluster.cluster.start_node(&relay.name).await.unwrap();
        connect_device(&cluster, 1, &provider).await.unwrap();
    });
}

#[test]
fn client_address_at_its_connection_limit_keeps_no_other_out() {
    let (cluster, relay, provider) = start_cluster(ClusterOptions::default());
    block_on(async {
        let mut connections = Vec::new();
        for _ in 0..16 {
            connections.push(connect_device(&cluster, 2, &provider).await.unwrap());
        }
        let reason = read_close_reason(open_websocket(&relay, 2, provider.address).await).await;
        assert!(reason.contains("has 16 connections"), "{reason}");
        connect_device(&cluster, 3, &provider).await.unwrap();
        connect_device(&cluster, 2, cluster.cluster.get_node("provider-1").unwrap()).await.unwrap();

        connections.pop();
        let reconnect = async {
            while connect_device(&cluster, 2, &provider).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(LONG_TIMEOUT, reconnect).await.unwrap();
    });
}

/// A full node admits a connection only in place of one of an address that has more.
#[test]
fn provider_that_trusts_the_relay_admits_each_client_address_separately() {
    for (trusted_proxy, expected_is_admitted) in [("127.0.0.1", true), ("127.0.0.9", false)] {
        let provider_settings = toml::toml! { admission = { max_connections = 4, trusted_proxies = [trusted_proxy] } };
        let (cluster, _, provider) = start_cluster(ClusterOptions { provider_settings, ..ClusterOptions::default() });
        let wait_for_connection_count = async |count: usize| {
            let line = format!("\nbucketlog_client_connections {count}\n");
            while !cluster.fetch_page(&provider.name, "/metrics").contains(&line) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let exceed_limit = async {
            let mut connections = Vec::new();
            for count in 1..=4 {
                connections.push(connect_device(&cluster, 2, &provider).await.unwrap());
                wait_for_connection_count(count).await;
            }
            let mut new_connection = connect_device(&cluster, 3, &provider).await.unwrap();
            tokio::select! {
                _ = select_all(connections.iter_mut().map(|connection| Box::pin(connection.read_u8()))) => true,
                _ = new_connection.read_u8() => false,
            }
        };
        let is_admitted = block_on(async { tokio::time::timeout(LONG_TIMEOUT, exceed_limit).await.unwrap() });
        assert_eq!(is_admitted, expected_is_admitted, "{trusted_proxy}");
    }
}
