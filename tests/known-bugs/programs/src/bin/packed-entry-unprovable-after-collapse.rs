//! Usage: PROGRAM NETWORK_FILE BUCKET_NUMBER COMMAND. Each command is one SDK call, and exits 1 if that fails.
//!
//! `append COUNT LENGTH` prints the end of the new sequence numbers. The others are `delete FIRST END`, `close`, `head`,
//! `read FIRST END [PROVIDER]`, `challenge PROVIDER`, `prove SEQUENCE`, and `append-untimed COUNT LENGTH`, which uses random write IDs.

use std::sync::Arc;

use anyhow::{Result, bail};
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::{SigningKey, WriteId};
use futures::TryStreamExt;

fn generate_blob(length: u64) -> bytes::Bytes {
    let mut blob = vec![0; length as usize];
    blake3::Hasher::new().update(&rand::random::<[u8; 16]>()).finalize_xof().fill(&mut blob);
    blob.into()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let parse_number = |index: usize| arguments[index].parse::<u64>();
    let genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let owner = SigningKey::from_seed(&[arguments[2].parse()?; 32]);
    let bucket = client.create_bucket(&owner, 0, None).await?;
    match arguments[3].as_str() {
        "append" => {
            let (mut remaining_count, length, mut end) = (parse_number(4)?, parse_number(5)?, 0);
            while remaining_count > 0 {
                let batch_count = remaining_count.min(((4 << 20) / length.max(1)).min(1000));
                let saved = bucket.append_batch((0..batch_count).map(|_| generate_blob(length)).collect()).await?;
                end = saved.iter().map(|saved| saved.sequence + 1).fold(end, u64::max);
                remaining_count -= batch_count;
            }
            println!("{end}");
        }
        "append-untimed" => {
            let length = parse_number(5)?;
            let blobs = (0..parse_number(4)?).map(|_| (WriteId(rand::random()), generate_blob(length))).collect();
            bucket.submit_batch(bucket.sign_blobs(blobs)?).await?;
        }
        "delete" => drop(bucket.delete([parse_number(4)?..parse_number(5)?]).await?),
        "prove" => drop(bucket.prove(parse_number(4)?).await?),
        "close" => client.delete_bucket(&owner, bucket.id()).await?,
        "head" => println!("{}", bucket.head().await?.checkpoint.size),
        "read" => {
            let bucket = match arguments.get(6) {
                Some(provider) => bucket.pin_provider(provider.parse()?)?,
                None => bucket,
            };
            let entries: Vec<_> = bucket.read_range(parse_number(4)?..parse_number(5)?).try_collect().await?;
            let blob = &entries[entries.len() - 1].blob;
            println!("{}", hex::encode(&blob[..blob.len().min(32)]));
        }
        "challenge" => println!("{}", serde_json::to_string(&bucket.challenge_provider(arguments[4].parse()?).await?)?),
        command => bail!("unknown command {command}"),
    }
    Ok(())
}
