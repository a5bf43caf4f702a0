//! What an application does before it has a session.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_api::{self as api, ClientConfig, DiskStore};

use crate::error::Result;
use crate::runtime::export_calls;
use crate::session::Session;

/// One network, as this device reaches it.
#[derive(uniffi::Object)]
pub struct Network(pub api::Network);

/// Returns the 24 words of a new recovery phrase.
#[uniffi::export]
pub fn generate_phrase() -> String {
    api::generate_phrase()
}

/// Returns the public key of `phrase`.
#[uniffi::export]
pub fn derive_public_key(phrase: &str) -> Result<String> {
    Ok(api::derive_public_key(phrase)?)
}

#[uniffi::export]
impl Network {
    /// `genesis` is the text of the genesis file. A request fails after `timeout_ms` without progress.
    #[uniffi::constructor(default(timeout_ms = None))]
    pub fn new(genesis: &str, state_directory: &str, timeout_ms: Option<u32>) -> Result<Self> {
        let store = DiskStore::open(state_directory).map_err(api::Error::from)?;
        let mut config = ClientConfig::default();
        if let Some(timeout) = timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into())) {
            (config.append_timeout, config.read_timeout) = (timeout, timeout);
        }
        Ok(Self(api::Network::new(genesis, config, Arc::new(store))?))
    }

    /// Verifies a proof, receipt or evidence file offline, and returns what it proves.
    pub fn verify_file(&self, contents: &str) -> Result<String> {
        Ok(self.0.verify_file(contents.as_bytes())?)
    }
}

export_calls!(Network {
    /// Returns the owner's consent to its first bucket, which a company pays for. `manager` may renew and move it.
    #[uniffi::method(default(manager = None))]
    fn create_sign_up_request(phrase: String, manager: Option<String>) -> String = (&phrase, manager.as_deref());
    /// Creates the owner's first bucket with the owner's own credits, and signs in.
    fn sign_up(phrase: String) -> Session = (&phrase);
    /// Opens the owner's vault with a device key or the phrase. Only the first sign-in on a device needs the network.
    fn sign_in(secret: String) -> Session = (&secret);
    /// Opens the bucket of an `invitation`. `owner` is the expected owner's key, from a source that the user trusts.
    fn join_bucket(phrase: String, invitation: String, owner: String) -> Session = (&phrase, &invitation, &owner);
});
