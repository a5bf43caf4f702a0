//! Keeps CALL_COUNT gRPC `Append` calls of one delete entry each in flight at each primary for 70 s, from the address
//! 127.0.0.3. It waits 500 ms after each call. Usage: PROGRAM NETWORK_FILE CALL_COUNT

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, Connector, MemoryStore, generate_write_id};
use bucketlog_proof::{Deletion, SigningKey};
use bucketlog_rpc::provider::AppendRequest;
use bucketlog_rpc::{ProviderClient, TlsIdentity, connect_through};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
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
    let bucket = client.create_bucket(&SigningKey::from_seed(&[7; 32]), 0, None).await?;
    bucket.append_batch(vec![vec![1].into(); 4096]).await?;
    for info in client.list_providers().await? {
        let (record, identity) = (info.record, TlsIdentity::anonymous(*client.network_id()));
        let service = ProviderClient::new(connect_through(
            Arc::new(SourceConnector),
            &identity,
            &record.address,
            record.provider,
        ));
        for (service, bucket) in std::iter::repeat_n((service, bucket.clone()), arguments[2].parse()?) {
            tokio::spawn(async move {
                let deletion = Deletion::split_ranges([0..4096]).remove(0);
                tokio::time::sleep(Duration::from_millis(rand::random_range(0..2000))).await;
                while let Ok(entry) = bucket.sign_deletion(generate_write_id(), &deletion) {
                    let batch = vec![AppendRequest { request_id: 1, entry, is_takeover: false }];
                    if let Ok(replies) = service.append(stream::iter([batch])).await {
                        replies.count().await;
                    }
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            });
        }
    }
    println!("started");
    tokio::time::sleep(Duration::from_secs(70)).await;
    Ok(())
}
