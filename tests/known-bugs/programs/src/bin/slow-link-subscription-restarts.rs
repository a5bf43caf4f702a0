//! Receives one entry of 700 KB through a proxy, which gets the target address as the first line.
//! Usage: PROGRAM NETWORK_FILE PROXY_ADDRESS

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, Connector, MemoryStore};
use bucketlog_proof::{Genesis, SigningKey};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

#[derive(Debug)]
struct ProxyConnector(String);

impl Connector for ProxyConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, std::io::Result<TcpStream>> {
        async move {
            let mut stream = TcpStream::connect(&self.0).await?;
            stream.write_all(format!("{address}\n").as_bytes()).await.map(|()| stream)
        }
        .boxed()
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let (key, store) = (SigningKey::from_seed(&[7; 32]), Arc::new(MemoryStore::default()));
    let writer =
        Client::new(genesis.clone(), ClientConfig::default(), store.clone())?.create_bucket(&key, 0, None).await?;
    writer.append(vec![1]).await?;
    let config = ClientConfig { connector: Arc::new(ProxyConnector(arguments[2].clone())), ..Default::default() };
    let config = match std::env::var("CONTROL").as_deref() {
        Ok("1") => ClientConfig { subscription_check_interval: 2 * config.subscription_check_interval, ..config },
        _ => config,
    };
    let mut entries = Client::new(genesis, config, store)?.open_owned_bucket(&key, 0).await?.subscribe(0);
    entries.try_next().await?;
    let start_time = Instant::now();
    writer.append(vec![2; 700_000]).await?;
    let result = entries.try_next().await.map(drop);
    println!("result after {:.0?}: {:?}", start_time.elapsed(), result.map_err(|error| error.to_string()));
    Ok(())
}
