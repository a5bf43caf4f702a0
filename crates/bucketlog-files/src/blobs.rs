//! Encrypts an application's own blobs so that a revoked key cannot decrypt the later ones.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client::ErrorKind;
use bucketlog_runtime::time::timeout;
use bytes::Bytes;

use super::envelope::{BodyKind, PADDING_BLOB, is_file_entry};
use super::error::{FileError, Result};
use super::log::read_entry;
use super::writer::KeyConfirmation;
use super::{LogHead, Vault};
use crate::{CipherError, MAX_PLAINTEXT_BYTES, VaultError};

/// How long a blob waits for a fresh checkpoint. It must not fail instead, because a primary whose peers have just
/// stopped still issues a receipt for it.
const HEAD_TIMEOUT: Duration = Duration::from_secs(3);
/// How long such a blob then waits for the ledger, whose answer lets the owner's devices decrypt it at once.
const GROUP_KEY_TIMEOUT: Duration = Duration::from_millis(500);

/// The result of [`Vault::encrypt_blob`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncryptedBlob {
    /// The bytes to append, at once.
    pub blob: Bytes,
    /// True if the policy was not available, so no granted key but this one can decrypt the blob. Once it is saved,
    /// [`Vault::share_blob_keys`] or the next write of either gives the other members its key.
    pub is_private: bool,
}

impl Vault {
    /// Encrypts `plaintext` for the members of the current policy. The caller appends the blob.
    pub async fn encrypt_blob(&self, plaintext: &[u8]) -> Result<EncryptedBlob> {
        if plaintext.len() > MAX_PLAINTEXT_BYTES {
            return Err(CipherError::PlaintextTooLarge.into());
        }
        let confirmation = KeyConfirmation::start();
        let blob = match timeout(HEAD_TIMEOUT, self.0.log.fetch_head()).await {
            Ok(Ok(head)) => self.encrypt_for_members(confirmation, head, plaintext).await?,
            Ok(Err(error)) if error.kind() != ErrorKind::Unavailable => return Err(error.into()),
            _ => {
                let group_key = timeout(GROUP_KEY_TIMEOUT, self.0.log.fetch_first_group_key()).await.ok().flatten();
                let blob = self.0.initial_keyring.encrypt_group_blob(plaintext, group_key);
                return Ok(EncryptedBlob { blob, is_private: true });
            }
        };
        Ok(EncryptedBlob { blob, is_private: false })
    }

    /// Returns true if `blob` was [private](EncryptedBlob::is_private) when it was encrypted for this bucket.
    pub fn is_private_blob(&self, blob: &[u8]) -> bool {
        let keyring = &self.0.initial_keyring;
        // A blob under the owner key may have the same flag, but each later member gets that key.
        keyring.open_header(blob).is_some_and(|header| {
            matches!(&header.body_kind, BodyKind::Blob { is_private: true, recipients } if recipients.len() <= 2)
                && keyring.get_owner_key_id() != Some(header.key)
        })
    }

    /// Gives the granted keys and the owner's other devices the keys of the saved private blobs.
    pub async fn share_blob_keys(&self) -> Result<()> {
        let is_initial = self.0.log.fetch_head().await?.has_initial_policy();
        if is_initial
            && !self.0.initial_keyring.is_device()
            && !timeout(GROUP_KEY_TIMEOUT, self.0.log.may_have_devices()).await.unwrap_or(true)
        {
            return Ok(());
        }
        self.refresh().await?;
        if is_initial && !self.0.state.read().keyring.has_private_key() {
            return Ok(());
        }
        self.confirm_key().await
    }

    /// Decrypts the `blob` of entry `sequence`, which [`Self::encrypt_blob`] or [`crate::BlobCipher`] returned.
    pub async fn decrypt_blob(&self, sequence: u64, blob: &[u8]) -> Result<Vec<u8>> {
        if !is_file_entry(blob) {
            return Ok(self.0.data_cipher.decrypt_blob(blob)?);
        }
        let header = self.0.initial_keyring.open_header(blob).ok_or(CipherError::Authentication);
        if blob == PADDING_BLOB || !matches!(header?.body_kind, BodyKind::Blob { .. }) {
            let message = format!("entry {sequence} is part of the stored files; use `bucketlog ls` and `get`");
            return Err(FileError::InvalidInput(message));
        }
        let decrypt = || self.0.state.read().keyring.decrypt_entry(sequence, blob).map(|(_, plaintext)| plaintext);
        match decrypt() {
            Err(VaultError::MissingKey { .. }) => self.refresh().await.and_then(|_| Ok(decrypt()?)),
            result => Ok(result?),
        }
    }

    async fn encrypt_for_members(
        &self,
        confirmation: KeyConfirmation,
        head: LogHead,
        plaintext: &[u8],
    ) -> Result<Bytes> {
        // A bucket that was never shared needs no replay.
        if head.has_initial_policy()
            && let Some(blob) = self.0.initial_keyring.encrypt_owner_blob(plaintext, !self.has_owner_key(head).await)
        {
            return Ok(blob);
        }
        self.confirm_head(confirmation, head).await?;
        loop {
            self.confirm_key().await?;
            if let Some(blob) = self.0.state.read().keyring.encrypt_blob(plaintext) {
                return Ok(blob);
            }
        }
    }

    /// Returns true if a metadata entry is known to have the owner key, which another network cannot derive after an
    /// import. The first entry under that key is or follows such an entry, so any entry under it shows this.
    async fn has_owner_key(&self, head: LogHead) -> bool {
        let keyring = &self.0.initial_keyring;
        if let Some((key, sequence)) = keyring.get_owner_key_id().zip(head.size.checked_sub(1))
            && !self.0.has_owner_key.load(Ordering::Relaxed)
            && let Ok(Ok(entry)) = timeout(HEAD_TIMEOUT, read_entry(&*self.0.log, sequence)).await
            && keyring.open_header(&entry.blob).is_some_and(|header| header.key == key)
        {
            self.0.has_owner_key.store(true, Ordering::Relaxed);
            self.0.cache.mark_owner_key().await;
        }
        self.0.has_owner_key.load(Ordering::Relaxed)
    }
}
