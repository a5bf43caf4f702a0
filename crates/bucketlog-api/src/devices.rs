//! A user's devices, and the password-protected form of the recovery phrase.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_client::Error as ClientError;
use bucketlog_files::FileError;
use bucketlog_files::devices::{self, DeviceInfo, Enrolled};
use bucketlog_files::pairing::{self, join_pairing};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::random::generate_bytes;
use bucketlog_runtime::run_blocking;
use bucketlog_runtime::time::timeout;
use bucketlog_state::Durability;
use bucketlog_vault_core::device::NameRequest;
use bucketlog_vault_core::{RecoveryKey, RecoveryPhrase};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::account::Account;
use crate::synchronizer::Synchronizer;
use crate::{Device, Error, ErrorKind, Network, Result, Session};

/// How long a history waits for the devices' names, before it shows their keys instead.
const NAME_TIMEOUT: Duration = Duration::from_secs(2);

/// An open pairing code. See [`Session::start_pairing`].
pub struct Pairing {
    code: String,
    pairing: Mutex<Option<pairing::Pairing>>,
    synchronizer: Arc<Synchronizer>,
}

/// Encrypts `phrase` under `password`, of at least 12 characters. Whoever stores the result can read it only by guessing
/// the password.
pub async fn create_recovery_key(phrase: &str, password: &str) -> Result<String> {
    let phrase: RecoveryPhrase = phrase.parse().map_err(|error| Error::from_argument("phrase", error))?;
    let password = password.to_owned();
    let key = run_blocking(move || RecoveryKey::create(&phrase, &password)).await;
    Ok(key.map_err(|error| Error::from_argument("password", error))?.to_string())
}

/// Returns the phrase in a result of [`create_recovery_key`].
pub async fn decrypt_recovery_key(recovery_key: &str, password: &str) -> Result<String> {
    let key: RecoveryKey = recovery_key.parse().map_err(|error| Error::from_argument("recovery_key", error))?;
    let password = password.to_owned();
    let phrase = run_blocking(move || key.decrypt_phrase(&password)).await;
    Ok(phrase.map_err(|error| Error::from_argument("password", error))?.expose_words())
}

impl Network {
    /// Enrolls this device for the owner of `phrase`, and returns its device key for [`Self::sign_in`]. The application
    /// keeps that instead of the phrase. If another device has `name`, this one gets a number after it. A repeat of a failed call
    /// enrolls no second device.
    pub async fn enroll_device(&self, phrase: &str, name: &str) -> Result<String> {
        let (account, name) = (self.create_account(phrase)?, parse_name(name)?);
        let bucket_index = account.find_bucket_index().await?;
        let bucket_index =
            bucket_index.ok_or(Error::new(ErrorKind::NotFound, "the phrase owns no bucket on this network"))?;
        let Account { client, keys, .. } = &account;
        // A failed call may have enrolled its key. A repeat derives the same one, which the store alone does not reveal.
        let id = hash_tagged("bucketlog/enrollment/5", &(client.network_id(), keys.owner_key(), name.name.as_str()));
        let (key, new_nonce) = (format!("enrollment-{id:.32}"), Bytes::from(generate_bytes::<32>().to_vec()));
        let keep_nonce = |stored: std::result::Result<Option<Bytes>, _>| {
            Ok::<_, FileError>(stored.unwrap_or_default().or(Some(new_nonce.clone())))
        };
        let nonce = self.store.update_value(&key, Durability::Strict, keep_nonce).await?.unwrap_or(new_nonce);
        let seed = hash_tagged("bucketlog/enrollment-seed/5", &(keys.derive_signing_seed(), &nonce[..])).0;
        let enrolled = devices::enroll_device(client, keys, bucket_index, (seed, &name), account.build_options()).await;
        // The ledger rejects a key that has been revoked meanwhile.
        if matches!(
            enrolled,
            Ok(Enrolled { read_error: None, .. }) | Err(FileError::Client(ClientError::LedgerRejected(_)))
        ) {
            self.store.update_value(&key, Durability::Strict, |_| Ok::<_, FileError>(None)).await?;
        }
        let Enrolled { credential, read_error, .. } = enrolled?;
        // The application would discard the phrase, which may be the only key of some files.
        read_error.map_or(Ok(credential.expose_text()), |error| Err(error.into()))
    }

    /// Like [`Self::enroll_device`], with the `code` that another device has got from [`Session::start_pairing`].
    pub async fn pair_device(&self, code: &str, name: &str) -> Result<String> {
        let code = code.parse().map_err(|error| Error::from_argument("code", error))?;
        Ok(join_pairing(&self.create_client()?, &code, generate_bytes(), &parse_name(name)?)
            .await?
            .credential
            .expose_text())
    }
}

impl Session {
    /// Lists the user's devices in the order of their enrollment.
    pub async fn list_devices(&self) -> Result<Vec<Device>> {
        let Account { client, keys, .. } = self.get_owner_account()?;
        let convert_device = |device: DeviceInfo| Device {
            name: device.name.to_string(),
            key: device.key.to_string(),
            enrolled_by: device.enrolled_by.map(|key| key.to_string()),
            time_ms: device.enrollment_time_ms,
            is_this_device: device.key == keys.device_key(),
        };
        let devices = devices::list_devices(client, keys).await?.into_iter();
        Ok(devices.filter(|device| !device.is_revoked).map(convert_device).collect())
    }

    /// Opens a code for [`Network::pair_device`], which is valid for one attempt within 10 minutes.
    pub async fn start_pairing(&self) -> Result<Pairing> {
        let Account { client, keys, .. } = self.get_owner_account()?;
        let pairing = pairing::Pairing::start(client, keys).await?;
        Ok(Pairing {
            code: pairing.code.to_string(),
            pairing: Some(pairing).into(),
            synchronizer: self.synchronizer.clone(),
        })
    }

    /// Revokes another device, by its name or key, and returns the names of the revoked devices. `with_enrolled` also
    /// revokes the devices that it has paired, and the keys and the manager that they have added. After an error, repeat
    /// the call.
    pub async fn revoke_device(&self, name: &str, with_enrolled: bool) -> Result<Vec<String>> {
        let Account { client, keys, .. } = self.get_owner_account()?;
        let revoked = devices::revoke_device(client, keys, name, with_enrolled).await?;
        let granters = Vec::from_iter(revoked.iter().map(|device| device.key).filter(|_| with_enrolled));
        let (bucket, namespace) = (self.get_bucket(), self.get_namespace());
        client.remove_managers_appointed_by(keys.signing_key(), &granters).await?;
        let (vault, shares) =
            tokio::join!(devices::finish_revocation(&bucket, &granters), namespace.finish_revocation(&granters));
        vault.and(shares)?;
        Ok(revoked.iter().map(|device| device.name.to_string()).collect())
    }

    /// Lists the current and revoked devices for their names, or none if the ledger is slow.
    pub(crate) async fn list_known_devices(&self) -> Vec<DeviceInfo> {
        let Ok(Account { client, keys, .. }) = self.get_owner_account() else { return Vec::new() };
        timeout(NAME_TIMEOUT, devices::list_devices(client, keys))
            .await
            .ok()
            .and_then(|result| result.ok())
            .unwrap_or_default()
    }

    pub(crate) fn get_owner_account(&self) -> Result<&Account> {
        let account =
            Some(&self.synchronizer.account).filter(|account| account.keys.owner_key() == account.access.owner);
        account.ok_or_else(|| Error::new(ErrorKind::Refused, "only the bucket's owner changes access"))
    }
}

impl Pairing {
    /// Returns the code to show to the user.
    pub fn get_code(&self) -> String {
        self.code.clone()
    }

    /// Waits for the device that enters the code, enrolls it, and returns its name. It can be called once.
    pub async fn wait_for_device(&self) -> Result<String> {
        let pairing =
            self.pairing.lock().take().ok_or_else(|| Error::new(ErrorKind::InvalidInput, "the code is used"))?;
        let (account, bucket_index) = (&self.synchronizer.account, self.synchronizer.get_current().bucket_index);
        Ok(pairing.finish(&account.client, &account.keys, bucket_index, account.build_options()).await?.to_string())
    }
}

fn parse_name(name: &str) -> Result<NameRequest> {
    Ok(NameRequest { name: name.parse().map_err(|error| Error::from_argument("name", error))?, allows_suffix: true })
}
