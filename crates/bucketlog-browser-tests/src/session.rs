//! A session of the API, as a binding opens it.

use std::sync::Arc;

use bucketlog_api::{ClientConfig, IndexedDbStore, Network, WebSocketConnector};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub struct Session(bucketlog_api::Session);

#[wasm_bindgen]
impl Session {
    pub async fn sign_in(genesis: &str, phrase: &str, relay_url: &str) -> Result<Session, JsError> {
        let config =
            ClientConfig { connector: Arc::new(WebSocketConnector::new([relay_url])), ..ClientConfig::default() };
        let network = Network::new(genesis, config, Arc::new(IndexedDbStore::open("session").await?))?;
        Ok(Self(network.sign_in(phrase).await?))
    }

    pub async fn set_text(&self, path: &str, text: String) -> Result<(), JsError> {
        Ok(self.0.open_document(path).await?.set_contents(text.into()).await?)
    }

    pub async fn wait_until_saved(&self, path: &str) -> Result<(), JsError> {
        let mut revision = 0;
        while !self.0.list_documents(path).await?.first().is_some_and(|document| document.is_saved) {
            revision = self.0.wait_for_status(revision).await.revision;
        }
        Ok(())
    }

    pub async fn count_passed_audits(&self) -> Result<usize, JsError> {
        Ok(self.0.audit_providers(false).await?.iter().filter(|audit| audit.failure.is_none()).count())
    }
}
