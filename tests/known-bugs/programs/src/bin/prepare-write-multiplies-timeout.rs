//! Runs one document call per line of stdin: `open PATH`, `queue PATH TEXT`, `remove PATH`, `peek PATH`, `flush`,
//! `spawn_flush` or `keystroke`. Usage: PROGRAM NETWORK_FILE PROFILE_DIRECTORY

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bucketlog_client::{Client, ClientConfig, DiskStore};
use bucketlog_proof::Genesis;
use bucketlog_vault::files::{Document, Vault, VaultOptions, VaultPath};
use bucketlog_vault::{Keys, Profile};
use tokio::io::{AsyncBufReadExt, BufReader};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let (profile, network) = (Profile::new(arguments[2].clone().into()), genesis.network_id());
    let keys = Keys::derive(&profile.load_phrase()?.context("the profile has no phrase")?);
    let access = profile.load_access(&network)?.context("the profile has no bucket")?;
    let state_directory = profile.create_state_directory(&network)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(DiskStore::open(&state_directory)?))?;
    let bucket = client.open_bucket(access.bucket(), keys.signing_key()).await?;
    let options = VaultOptions { state_directory: Some(state_directory.with_file_name("notes")), ..Default::default() };
    let vault = Vault::open(bucket, &keys, &access, options).await?;
    let mut documents = HashMap::<String, Document>::new();
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let mut result = String::new();
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["open", path] => drop(documents.insert(path.into(), vault.open_document(&VaultPath::parse(path)?).await?)),
            ["peek", path] => {
                let document = vault.open_document(&VaultPath::parse(path)?).await;
                result = format!("{:?}", document.map(|document| document.contents().cloned()));
            }
            ["queue", path, text] => {
                documents.get_mut(path).context("not open")?.queue_contents(text.to_owned()).await?
            }
            ["remove", path] => documents.get_mut(path).context("not open")?.queue_removal().await?,
            ["flush"] => result = format!("{:?}", vault.flush_queue().await),
            ["spawn_flush"] => {
                let vault = vault.clone();
                tokio::spawn(async move { println!("spawned flush: {:?}", vault.flush_queue().await) });
            }
            ["keystroke"] => {
                let vault = vault.clone();
                tokio::spawn(async move { vault.prepare_write().await });
            }
            _ => bail!("unknown command {line:?}"),
        }
        println!("done {line} {result}");
    }
    Ok(())
}
