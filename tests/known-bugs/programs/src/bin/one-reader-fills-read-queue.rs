//! Creates a bucket of 64 MiB, and keeps WINDOW gRPC `Sample` calls in flight at each primary for 40 s, from
//! the address 127.0.0.3. It waits 500 ms after a refusal. Usage: PROGRAM NETWORK_FILE WINDOW

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, Connector, MemoryStore};
use bucketlog_proof::audit::{ByteRange, Challenge, ChallengeRequest};
use bucketlog_proof::{Digest, ReadGrant, SigningKey};
use bucketlog_rpc::provider::SampleRequest;
use bucketlog_rpc::{ProviderClient, TlsIdentity, connect_through};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::net::{TcpSocket, TcpStream};

#[derive(Debug)]
struct SourceConnector;

impl Connector for SourceConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, std::io::Result<TcpStream>> {
        async move {
            let socket = TcpSocket::new_v4()?;
            socket.bind(([127, 0, 0, 3], 0).into())?;
            socket.connect(address.parse().map_err(std::io::Error::other)?).await
        }
        .boxed()
    }
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let (key, network) = (SigningKey::from_seed(&[7; 32]), *client.network_id());
    let bucket = client.create_bucket(&key, 0, None).await?;
    let saved = bucket.append_batch(vec![vec![1; 1 << 20].into(); 64]).await?;
    for info in client.list_providers().await? {
        let (provider, identity) = (info.record.provider, TlsIdentity::anonymous(network));
        let service =
            ProviderClient::new(connect_through(Arc::new(SourceConnector), &identity, &info.record.address, provider));
        let (checkpoint, bytes) = (saved[63].checkpoint.signed().clone(), ByteRange { start: 0, end: 64 << 20 });
        let request = ChallengeRequest { provider, checkpoint, bytes, sample_count: 64, nonce: 0, vote: None };
        let request = SampleRequest {
            grant: ReadGrant::sign_for_provider(&key, &network, &bucket.id(), &provider),
            challenge: Challenge { request, primaries: bucket.record().primaries, seed: Digest([1; 32]) },
        };
        for (service, request) in std::iter::repeat_n((service, request), arguments[2].parse()?) {
            tokio::spawn(async move {
                loop {
                    if service.sample(request.clone()).await.is_err() {
                        tokio::time::sleep(Duration::from_millis(500)).await;
                    }
                }
            });
        }
    }
    println!("started");
    tokio::time::sleep(Duration::from_secs(40)).await;
    Ok(())
}
