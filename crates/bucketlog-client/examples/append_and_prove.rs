//! Creates a bucket, appends to it, reads it back, writes a proof file, and times appends and reads.
//!
//! ```sh
//! bucketlog cluster up
//! cargo run --release --example append_and_prove -- ~/.local/share/bucketlog/cluster/network.json proof.json
//! bucketlog verify proof.json
//! ```

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail};
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::SigningKey;
use bucketlog_proof::random::generate_bytes;
use bytes::Bytes;
use futures::TryStreamExt;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [network_file, proof_file] = &arguments[..] else {
        bail!("usage: append_and_prove NETWORK_FILE PROOF_FILE");
    };
    let genesis_json =
        std::fs::read(network_file).context("cannot read NETWORK_FILE; `bucketlog cluster up` writes one")?;
    let genesis = serde_json::from_slice(&genesis_json).context("NETWORK_FILE is not a genesis file")?;
    // An application keeps its key, and uses a `DiskStore` so that it detects a rollback after a restart.
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let bucket = client.create_bucket(&SigningKey::from_seed(&generate_bytes()), 0, None).await?;

    // The SDK does not encrypt. `bucketlog-vault` does.
    let saved = bucket.append("ciphertext").await?;
    assert_eq!(bucket.read(saved.sequence).await?.blob, "ciphertext");
    std::fs::write(proof_file, bucket.prove(saved.sequence).await?.to_json())?;
    println!("saved entry {} of bucket {}; its proof is in {proof_file}", saved.sequence, bucket.id());

    for (blob_count, blob_length) in [(1, 4 << 10), (1000, 4 << 10), (32, 1 << 20)] {
        let start = Instant::now();
        let first_sequence = bucket.get_known_checkpoint().size;
        bucket.append_batch(vec![Bytes::from(vec![7; blob_length]); blob_count]).await?;
        let append_time = start.elapsed();
        let entries: Vec<_> = bucket.read_range(first_sequence..).try_collect().await?;
        assert_eq!(entries.len(), blob_count);
        let read_time = start.elapsed() - append_time;
        println!("{blob_count} x {blob_length} bytes: saved in {append_time:.1?}, read in {read_time:.1?}");
    }
    Ok(())
}
