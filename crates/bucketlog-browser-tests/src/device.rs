//! A client and a vault, as a notes app opens them.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_client::{Bucket, Client, ClientConfig, IndexedDbStore, WebSocketConnector};
use bucketlog_runtime::time::timeout;
use bucketlog_vault::Keys;
use bucketlog_vault::files::{Vault, VaultOptions, VaultPath};
use wasm_bindgen::prelude::*;

use crate::store::generate_contents;

#[wasm_bindgen]
pub struct Device {
    bucket: Bucket,
    vault: Vault,
}

#[wasm_bindgen]
impl Device {
    pub async fn open(genesis: &str, phrase: &str, relay_url: &str) -> Result<Device, JsError> {
        let (keys, store) = (Keys::derive(&phrase.parse()?), Arc::new(IndexedDbStore::open("device").await?));
        let config =
            ClientConfig { connector: Arc::new(WebSocketConnector::new([relay_url])), ..ClientConfig::default() };
        let client = Client::new(serde_json::from_str(genesis)?, config, store.clone())?;
        let bucket = client.open_owned_bucket(keys.signing_key(), 0).await?;
        let options = VaultOptions { store: Some(store), ..VaultOptions::default() };
        let vault = Vault::open(bucket.clone(), &keys, &keys.derive_owner_access(), options).await?;
        Ok(Self { bucket, vault })
    }

    pub async fn read_note(&self, path: &str) -> Result<Option<String>, JsError> {
        let document = self.vault.open_document(&path.parse()?).await?;
        Ok(document.contents().map(|contents| String::from_utf8_lossy(contents).into()))
    }

    pub async fn queue_note(&self, path: &str, text: String) -> Result<(), JsError> {
        Ok(self.vault.open_document(&path.parse()?).await?.queue_contents(text).await?)
    }

    pub async fn queue_random_note(&self, path: &str, byte_count: usize) -> Result<(), JsError> {
        Ok(self.vault.create_document(&path.parse()?).queue_contents(generate_contents(byte_count)).await?)
    }

    /// Returns the number of edits that left the queue.
    pub async fn flush_queue(&self) -> Result<usize, JsError> {
        let results = self.vault.flush_queue().await?.into_iter().map(|edit| edit.result);
        Ok(results.collect::<Result<Vec<_>, _>>()?.len())
    }

    pub async fn receive_change(&self) -> Result<(), JsError> {
        self.vault.wait_for_change().await?;
        Ok(self.vault.refresh().await.map(drop)?)
    }

    pub async fn copy_file(&self, source: &str, destination: &str) -> Result<(), JsError> {
        // Inverted, so that every chunk is uploaded.
        let contents =
            Vec::from_iter(self.vault.read_file(&source.parse()?, None).await?.into_iter().map(|byte| !byte));
        Ok(self.vault.write_file(&destination.parse()?, contents, None).await.map(drop)?)
    }

    pub async fn delete_file(&self, path: &str) -> Result<(), JsError> {
        Ok(self.vault.delete_tree(&VaultPath::parse(path)?).await.map(drop)?)
    }

    pub async fn prove_last_entry(&self) -> Result<String, JsError> {
        Ok(self.bucket.prove(self.bucket.head().await?.checkpoint.size - 1).await?.to_json())
    }

    /// Asks the ledger. Returns `None` after cancelling the call at `timeout_ms`.
    pub async fn count_providers(&self, timeout_ms: u32) -> Result<Option<usize>, JsError> {
        let result = timeout(Duration::from_millis(timeout_ms.into()), self.bucket.client().list_providers()).await;
        Ok(result.ok().transpose()?.map(|providers| providers.len()))
    }
}
