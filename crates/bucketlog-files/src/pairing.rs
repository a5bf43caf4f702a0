//! Enrolls a device without the recovery phrase. The ledger relays the messages of [`bucketlog_vault_core::pairing`].

use std::time::Duration;

use bucketlog_client::{Client, Error, ErrorKind, Source, UnavailableCause};
use bucketlog_proof::SigningKey;
use bucketlog_proof::devices::{DeviceConsent, DeviceOperation, MAX_PAIRING_BYTES, PAIRING_TIMEOUT_MS, PairingMessage};
use bucketlog_runtime::time::{sleep, timeout};
use bucketlog_vault_core::device::{NameRequest, Seed};
pub use bucketlog_vault_core::pairing::{PairingCode, PairingError};
use bucketlog_vault_core::pairing::{PairingOffer, PairingResult};
use bucketlog_vault_core::{DeviceCredential, DeviceName, Keys};

use crate::devices::{Admitted, admit_device};
use crate::error::{FileError, Result};
use crate::{BucketAccess, Namespace, Vault, VaultOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the new device waits for the enrolled one, which polls while it shows the code.
const RESULT_TIMEOUT: Duration = Duration::from_secs(60);

/// An open pairing code of an enrolled device.
pub struct Pairing {
    /// What the user enters on the new device.
    pub code: PairingCode,
    offer: PairingOffer,
}

/// The result of [`join_pairing`].
pub struct Paired {
    /// What the device stores.
    pub credential: DeviceCredential,
    /// The name that it has got.
    pub name: DeviceName,
    /// The index of the bucket that the other device uses.
    pub bucket_index: u32,
}

impl Pairing {
    /// Opens a code, which is valid for one attempt within 10 minutes.
    pub async fn start(client: &Client, keys: &Keys) -> Result<Self> {
        let code = PairingCode::generate();
        let (offer, message) = code.start_offer(client.network_id(), keys.owner_key());
        post_message(client, keys.signing_key(), &code, 0, message).await.map(|()| Self { code, offer })
    }

    /// Waits for a device that has the code, enrolls it, and returns its name.
    pub async fn finish(
        self,
        client: &Client,
        keys: &Keys,
        bucket_index: u32,
        options: VaultOptions,
    ) -> Result<DeviceName> {
        let request = wait_for_message(client, &self.code, 1, Duration::from_millis(PAIRING_TIMEOUT_MS)).await?;
        let post_result = |message| post_message(client, keys.signing_key(), &self.code, 2, message);
        let (channel, consent, name) = match self.offer.open_request(&request) {
            Ok(opened) => opened,
            Err(error) => return post_result(Vec::new()).await.and(Err(error.into())),
        };
        let result =
            admit_with_keys(client, keys, bucket_index, (consent, &name), options).await.and_then(|admitted| {
                let (name, secrets) = (admitted.name.to_string(), admitted.secrets);
                let message = channel.encrypt_result(&Ok(PairingResult { secrets, bucket_index, name }));
                let reason = "the bucket has too many file keys for a pairing; use the recovery phrase";
                let is_short = message.len() <= MAX_PAIRING_BYTES;
                is_short.then_some((admitted.name, message)).ok_or_else(|| FileError::InvalidInput(reason.to_owned()))
            });
        match result {
            Ok((name, message)) => post_result(message).await.map(|()| name),
            Err(error) => {
                post_result(channel.encrypt_result(&Err(error.to_string()))).await.ok();
                Err(error)
            }
        }
    }
}

/// Like [`admit_device`], but with the recovery phrase's `keys` it fails unless the device gets the keys of all files.
///
/// Before an owner's first device, only the phrase has those keys. A device has them through its group.
async fn admit_with_keys(
    client: &Client,
    keys: &Keys,
    bucket_index: u32,
    request: (DeviceConsent, &NameRequest),
    options: VaultOptions,
) -> Result<Admitted> {
    if keys.is_device() {
        return admit_device(client, keys, bucket_index, request, options).await;
    }
    let access = BucketAccess { bucket_index, ..keys.derive_owner_access() };
    let bucket = client.open_bucket(access.bucket(), keys.signing_key()).await?;
    let vault_options = VaultOptions { allows_replaced_bucket: true, ..options.clone() };
    let vault = Vault::open(bucket, keys, &access, vault_options).await?;
    // An outage then enrolls no device.
    vault.refresh().await?;
    let mut admitted = Box::pin(admit_device(client, keys, bucket_index, request, options)).await?;
    admitted.read_error.take().map_or(Ok(()), Err)?;
    Box::pin(Namespace::new(vault, client.clone(), keys.clone()).admit_devices()).await.map(|()| admitted)
}

/// Asks the device that shows `code` to enroll the key of `seed`. A repeat with the same `seed` enrolls no other device.
pub async fn join_pairing(client: &Client, code: &PairingCode, seed: Seed, name: &NameRequest) -> Result<Paired> {
    join_pairing_within(client, code, seed, name, None).await
}

/// Like [`join_pairing`], and waits for the other device for `result_timeout` instead of 60 s.
pub async fn join_pairing_within(
    client: &Client,
    code: &PairingCode,
    seed: Seed,
    name: &NameRequest,
    result_timeout: Option<Duration>,
) -> Result<Paired> {
    let messages = client.list_pairing_messages(code.get_channel()).await?;
    let [offer] = &messages[..] else {
        let reason = "the pairing code is unknown, expired or already used; check it, or get a new one";
        return Err(FileError::InvalidInput(reason.to_owned()));
    };
    let key = SigningKey::from_seed(&seed);
    let (channel, request) = code.answer_offer(client.network_id(), offer, &key, name)?;
    post_message(client, &key, code, 1, request).await?;
    let message = wait_for_message(client, code, 2, result_timeout.unwrap_or(RESULT_TIMEOUT)).await?;
    let result = channel.decrypt_result(&message)?;
    let PairingResult { secrets, bucket_index, name: selected_name } = result;
    let credential = DeviceCredential { seed, secrets };
    client.open_owned_bucket(credential.to_keys().signing_key(), bucket_index).await?.wait_for_enrollment().await;
    Ok(Paired { credential, name: selected_name.parse().unwrap_or_else(|_| name.name.clone()), bucket_index })
}

impl From<PairingError> for FileError {
    fn from(error: PairingError) -> Self {
        Self::InvalidInput(error.to_string())
    }
}

async fn post_message(
    client: &Client,
    sender: &SigningKey,
    code: &PairingCode,
    step: u8,
    bytes: Vec<u8>,
) -> Result<()> {
    let message = PairingMessage { channel: code.get_channel(), step, bytes };
    Ok(client.execute_device_operation(sender, DeviceOperation::PostMessage(message)).await?)
}

/// It outlasts an outage of the ledger, because a failure would use up the code.
async fn wait_for_message(client: &Client, code: &PairingCode, step: usize, duration: Duration) -> Result<Vec<u8>> {
    let poll_ledger = async {
        loop {
            match client.list_pairing_messages(code.get_channel()).await {
                Ok(mut messages) if messages.len() > step => return Ok(messages.swap_remove(step)),
                Err(error) if error.kind() != ErrorKind::Unavailable => return Err(error),
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    };
    let reason = format!("the other device has not answered within {} s; start the pairing again", duration.as_secs());
    let report_timeout = |_| Error::Unavailable(UnavailableCause::Application(Source::new(reason)));
    Ok(timeout(duration, poll_ledger).await.map_err(report_timeout)??)
}
