//! The IndexedDB store.

use std::sync::Arc;

use bucketlog_state::conformance::{check_store, set_value};
use bucketlog_state::{Durability, IndexedDbStore, StateError, StateStore};
use bytes::Bytes;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub struct Store(Arc<dyn StateStore>);

#[wasm_bindgen]
pub async fn check_conformance(name: &str) -> Result<(), JsError> {
    check_store([Store::open(name).await?.0, Store::open(name).await?.0]).await;
    Ok(())
}

#[wasm_bindgen]
impl Store {
    pub async fn open(name: &str) -> Result<Store, JsError> {
        Ok(Self(Arc::new(IndexedDbStore::open(name).await?)))
    }

    pub async fn read_length(&self, key: &str) -> Result<Option<usize>, JsError> {
        Ok(self.0.read_value(key).await?.map(|value| value.len()))
    }

    /// The value is random, because the browser compresses it.
    pub async fn set_length(&self, key: &str, byte_count: usize) -> Result<(), JsError> {
        Ok(set_value(&*self.0, key, Some(generate_contents(byte_count))).await?)
    }

    /// Appends one byte in each of `transaction_count` transactions.
    pub async fn append_bytes(&self, key: &str, transaction_count: usize) -> Result<(), JsError> {
        let append_byte = |value: Result<Option<Bytes>, StateError>| {
            value.map(|value| Some([&value.unwrap_or_default()[..], &[1]].concat().into()))
        };
        for _ in 0..transaction_count {
            self.0.update_value(key, Durability::Strict, append_byte).await?;
        }
        Ok(())
    }
}

fn generate_contents(byte_count: usize) -> Bytes {
    std::iter::repeat_with(bucketlog_proof::random::generate_bytes::<4096>).flatten().take(byte_count).collect()
}
