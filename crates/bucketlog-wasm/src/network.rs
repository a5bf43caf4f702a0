use std::sync::Arc;
use std::time::Duration;

use bucketlog_api::{ClientConfig, Error, IndexedDbStore, WebSocketConnector};
use wasm_bindgen::prelude::*;

use crate::convert::{Result, parse_argument, parse_text, reject_argument, run_until_aborted};
use crate::session::Session;
use crate::support::{Integer, Signal, Text, to_bytes};

/// One network, as this browser reaches it.
#[wasm_bindgen]
pub struct Network(pub(crate) bucketlog_api::Network);

/// `openNetwork` documents the arguments.
#[wasm_bindgen(js_name = createNetwork)]
pub async fn create_network(
    genesis: Text,
    #[wasm_bindgen(unchecked_param_type = "readonly string[]")] relays: JsValue,
    database: Text,
    timeout_ms: Option<Integer>,
) -> Result<Network> {
    let relays: Vec<String> = parse_argument("relays", relays)?;
    if relays.is_empty() {
        return Err(reject_argument("relays", "it is empty"));
    }
    let connector = Arc::new(WebSocketConnector::new(relays));
    let mut config = ClientConfig { connector, ..ClientConfig::default() };
    if let Some(timeout) = parse_argument::<Option<u64>>("timeoutMs", timeout_ms)?.map(Duration::from_millis) {
        (config.append_timeout, config.read_timeout) = (timeout, timeout);
    }
    let store = IndexedDbStore::open(&parse_text("database", database)?).await.map_err(Error::from)?;
    Ok(Network(bucketlog_api::Network::new(&parse_text("genesis", genesis)?, config, Arc::new(store))?))
}

#[wasm_bindgen]
impl Network {
    /// Returns the 24 words of a new recovery phrase. The database has no secret.
    #[wasm_bindgen(js_name = generatePhrase)]
    pub fn generate_phrase(&self) -> String {
        bucketlog_api::generate_phrase()
    }

    /// Returns the public key of `phrase`, which `grantAccess` and `joinBucket` take.
    #[wasm_bindgen(js_name = derivePublicKey)]
    pub fn derive_public_key(&self, phrase: Text) -> Result<String> {
        Ok(bucketlog_api::derive_public_key(&parse_text("phrase", phrase)?)?)
    }

    /// Returns the owner's consent to its first bucket, which a company submits and pays for. `signIn` works after that.
    /// `manager` is the key of an account that may renew the bucket and move it.
    #[wasm_bindgen(js_name = createSignUpRequest)]
    pub async fn create_sign_up_request(&self, phrase: Text, manager: Option<Text>) -> Result<String> {
        let manager: Option<String> = parse_argument("manager", manager)?;
        Ok(self.0.create_sign_up_request(&parse_text("phrase", phrase)?, manager.as_deref()).await?)
    }

    /// Creates the owner's first bucket with the owner's own credits, unless it has one, and signs in.
    #[wasm_bindgen(js_name = signUp)]
    pub async fn sign_up(&self, phrase: Text, signal: Option<Signal>) -> Result<Session> {
        run_until_aborted(signal, self.0.sign_up(&parse_text("phrase", phrase)?)).await.map(Session)
    }

    /// Opens the owner's current bucket with a device key from `enrollDevice` or `pairDevice`, or with the phrase, which
    /// cannot be revoked. Only the first sign-in in a browser needs the network.
    #[wasm_bindgen(js_name = signIn)]
    pub async fn sign_in(&self, secret: Text, signal: Option<Signal>) -> Result<Session> {
        run_until_aborted(signal, self.0.sign_in(&parse_text("secret", secret)?)).await.map(Session)
    }

    /// Opens the bucket of an `invitation` for the key of `phrase`. The application keeps the invitation. `owner` is the
    /// expected owner's public key, and must come from a source that the user trusts.
    #[wasm_bindgen(js_name = joinBucket)]
    pub async fn join_bucket(&self, phrase: Text, invitation: Text, owner: Text) -> Result<Session> {
        let (phrase, invitation) = (parse_text("phrase", phrase)?, parse_text("invitation", invitation)?);
        Ok(Session(self.0.join_bucket(&phrase, &invitation, &parse_text("owner", owner)?).await?))
    }

    /// Verifies a proof, receipt or evidence file offline, and returns what it proves in sentences.
    #[wasm_bindgen(js_name = verifyFile)]
    pub fn verify_file(
        &self,
        #[wasm_bindgen(unchecked_param_type = "string | Uint8Array")] contents: JsValue,
    ) -> Result<String> {
        Ok(self.0.verify_file(&to_bytes(contents)?.to_vec())?)
    }
}
