//! What callers can make a listener hold.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_rpc::{
    Metrics, Monitor, RaftClient, RaftService, Routes, Status, TlsIdentity, bind_listener, connect, create_raft_server,
    serve, serve_monitoring,
};
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::Code;

const NETWORK: NetworkId = NetworkId([1; 32]);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Reports each call, and never answers it.
struct SilentService(mpsc::UnboundedSender<()>);

impl RaftService for SilentService {
    async fn exchange(&self, _: PublicKey, _request: Bytes) -> Result<Bytes, Status> {
        self.0.send(()).unwrap();
        std::future::pending().await
    }
}

#[tokio::test]
async fn complete_requests_count_until_their_calls_end() {
    let (identity, listener) = (TlsIdentity::generate(NETWORK), bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let client = RaftClient::new(connect(&TlsIdentity::generate(NETWORK), &address, identity.public_key()));
    let (sender, mut arrivals) = mpsc::unbounded_channel();
    let routes = Routes::new(create_raft_server(Arc::new(SilentService(sender))));
    tokio::spawn(async move { serve(&listener, &identity, routes).await });

    let request = Bytes::from(vec![0; 15 << 20]);
    let mut start_call = async |calls: &mut JoinSet<_>| {
        let (client, request) = (client.clone(), request.clone());
        calls.spawn(async move { client.exchange(request).await });
        tokio::select! {
            _ = arrivals.recv() => Ok(()),
            Some(result) = calls.join_next() => Err(result.unwrap().unwrap_err().code()),
        }
    };
    let mut calls = JoinSet::new();
    for _ in 0..8 {
        assert_eq!(start_call(&mut calls).await, Ok(()));
    }
    assert_eq!(start_call(&mut calls).await, Err(Code::ResourceExhausted));
    calls.shutdown().await;
    timeout(TIMEOUT, async { while start_call(&mut calls).await.is_err() {} }).await.unwrap();
}

struct ReadyNode;

impl Monitor for ReadyNode {
    fn is_ready(&self) -> bool {
        true
    }

    fn collect_metrics(&self, _: &mut Metrics) {}
}

#[tokio::test]
async fn idle_http_connections_are_closed_and_do_not_block_a_health_check() {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_monitoring(listener, Arc::new(ReadyNode)));
    let mut idle_streams = Vec::new();
    for _ in 0..300 {
        idle_streams.push(TcpStream::connect(address).await.unwrap());
    }
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("200 OK"), "{response}");
    for stream in &mut idle_streams {
        assert_eq!(timeout(TIMEOUT, stream.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
}
