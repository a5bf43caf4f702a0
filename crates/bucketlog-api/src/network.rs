//! What an application does before it has a session.

use std::sync::Arc;

use bucketlog_client::{Client, ClientConfig};
use bucketlog_proof::market::{Delegation, SignUpRequest};
use bucketlog_proof::{Genesis, PublicKey};
use bucketlog_state::StateStore;
use bucketlog_vault_core::{DeviceCredential, Invitation, InvitationError, Keys, RecoveryPhrase};

use crate::account::{Account, FILE_KEYS_SEPARATOR};
use crate::{Error, ErrorKind, Result, Session};

/// One network, as a device reaches it. It has no connection of its own.
pub struct Network {
    genesis: Genesis,
    config: ClientConfig,
    pub(crate) store: Arc<dyn StateStore>,
}

/// Returns the 24 words of a new recovery phrase. No store keeps it.
pub fn generate_phrase() -> String {
    RecoveryPhrase::generate().expose_words()
}

/// Returns the public key of `phrase`, which [`Session::grant_access`] and [`Network::join_bucket`] take.
pub fn derive_public_key(phrase: &str) -> Result<String> {
    Ok(derive_keys(phrase)?.signing_key().public_key().to_string())
}

fn derive_keys(phrase: &str) -> Result<Keys> {
    Ok(Keys::derive(&phrase.parse().map_err(|error| Error::from_argument("phrase", error))?))
}

impl Network {
    /// `genesis` is the text of the network's genesis file. `store` keeps the state of all accounts on this device.
    pub fn new(genesis: &str, config: ClientConfig, store: Arc<dyn StateStore>) -> Result<Self> {
        let genesis = serde_json::from_str(genesis.trim_start_matches('\u{feff}'));
        Ok(Self { genesis: genesis.map_err(|error| Error::from_argument("genesis", error))?, config, store })
    }

    /// Returns the owner's consent to its first bucket, which a company submits and pays for. [`Self::sign_in`] works
    /// after that. `manager` is the key of an account that may renew the bucket and move it.
    pub async fn create_sign_up_request(&self, phrase: &str, manager: Option<&str>) -> Result<String> {
        let manager = manager.map(str::parse).transpose().map_err(|error| Error::from_argument("manager", error))?;
        let delegation = manager.map(|manager| Delegation { manager, operators: None });
        let Account { client, keys, .. } = self.create_account(phrase)?;
        let primaries = client.select_primaries().await?;
        Ok(SignUpRequest::sign(keys.signing_key(), client.network_id(), 0, primaries, delegation).to_string())
    }

    /// Creates the owner's first bucket with the owner's own credits, unless it has one, and signs in.
    pub async fn sign_up(&self, phrase: &str) -> Result<Session> {
        let Account { client, keys, .. } = self.create_account(phrase)?;
        if client.find_current_bucket_index(keys.signing_key()).await?.is_none() {
            client.create_bucket(keys.signing_key(), 0, None).await?;
        }
        self.sign_in(phrase).await
    }

    /// Opens the owner's current bucket with a [device key](Self::enroll_device), or with the phrase, which cannot be
    /// revoked. Only the first sign-in on a device needs the network.
    pub async fn sign_in(&self, secret: &str) -> Result<Session> {
        if !DeviceCredential::has_prefix(secret) {
            return Session::open(self.create_account(secret)?).await;
        }
        let credential: DeviceCredential = secret.parse().map_err(|error| Error::from_argument("secret", error))?;
        if credential.secrets.network != self.genesis.network_id() {
            return Err(Error::from_argument("secret", "the device key is for another network"));
        }
        Session::open(self.build_account(credential.to_keys())?).await
    }

    /// Opens the bucket of an `invitation` for the key of `phrase`. The application keeps the invitation, and only the
    /// first call on a device needs the network.
    ///
    /// Anyone who knows a key can invite it, and then read what it stores. `owner` is therefore the expected owner's key,
    /// which must come from a source that the user trusts.
    pub async fn join_bucket(&self, phrase: &str, invitation: &str, owner: &str) -> Result<Session> {
        let owner: PublicKey = owner.parse().map_err(|error| Error::from_argument("owner", error))?;
        let account = self.create_account(phrase)?;
        let (invitation, file_keys) = invitation.split_once(FILE_KEYS_SEPARATOR).unwrap_or((invitation, ""));
        let accept_invitation = || {
            let file_keys = hex::decode(String::from_iter(file_keys.split_whitespace()));
            let access = invitation.parse::<Invitation>()?.accept(&account.keys, account.client.network_id())?;
            Ok((access, file_keys.or(Err(InvitationError::Malformed))?))
        };
        let (access, file_keys) =
            accept_invitation().map_err(|error: InvitationError| Error::from_argument("invitation", error))?;
        if access.owner != owner {
            return Err(Error::from_argument(
                "invitation",
                format!("it is from key {:.12}, not from {owner}", access.owner),
            ));
        }
        Session::open(Account { access, file_keys: Some(file_keys).filter(|keys| !keys.is_empty()), ..account }).await
    }

    /// Verifies a proof, receipt or evidence file offline, and returns what it proves in sentences.
    pub fn verify_file(&self, contents: &[u8]) -> Result<String> {
        let result = bucketlog_proof::file::verify_file(contents, &self.genesis);
        result.map(|summary| summary.to_string()).map_err(|error| Error::new(ErrorKind::Verification, error))
    }

    pub(crate) fn create_client(&self) -> Result<Client> {
        Ok(Client::new(self.genesis.clone(), self.config.clone(), self.store.clone())?)
    }

    pub(crate) fn create_account(&self, phrase: &str) -> Result<Account> {
        self.build_account(derive_keys(phrase)?)
    }

    fn build_account(&self, keys: Keys) -> Result<Account> {
        let client = self.create_client()?;
        Ok(Account { client, access: keys.derive_owner_access(), keys, file_keys: None, store: self.store.clone() })
    }
}
