//! Other keys' access to a bucket.

use bucketlog_proof::PublicKey;
use bucketlog_vault_core::Invitation;

use crate::account::FILE_KEYS_SEPARATOR;
use crate::{Access, Error, Grant, Result, Session};

impl Session {
    /// Gives `key` access to the whole bucket, and returns its invitation for [`crate::Network::join_bucket`]. Only that
    /// key can use the invitation, so any channel may carry it.
    pub async fn grant_access(&self, key: &str, access: Access) -> Result<String> {
        let (key, keys) = (self.parse_guest_key(key)?, &self.synchronizer.account.keys);
        let current = self.synchronizer.get_current();
        let invitation = Invitation::create(keys, current.bucket_index, current.bucket.client().network_id(), key);
        let invitation = invitation.map_err(|error| Error::from_argument("key", error))?;
        current.bucket.set_access(key, Some(access.into())).await?;
        if access == Access::Audit {
            return Ok(String::new());
        }
        match current.vault.share_file_key().await {
            // A full or unpaid bucket accepts a policy but no key entry.
            Err(error) if error.is_refused_by_majority() => {
                Ok(format!("{invitation}{FILE_KEYS_SEPARATOR}{}", hex::encode(current.vault.seal_file_keys().await?)))
            }
            result => Ok(result.map(|()| invitation.to_string())?),
        }
    }

    /// Ends the access of `key`. It cannot decrypt what is written after this returns.
    pub async fn revoke_access(&self, key: &str) -> Result<()> {
        Ok(self.get_bucket().revoke_key(self.parse_guest_key(key)?).await.map(drop)?)
    }

    /// Lists the keys other than the owner's that have access.
    pub async fn list_grants(&self) -> Result<Vec<Grant>> {
        let bucket = self.get_bucket();
        let (policy, owner) = (bucket.get_grants().await?, bucket.record().owner);
        let describe_grant = |key: &PublicKey| {
            let access = match () {
                () if policy.may_delete(&owner, key) => Access::Delete,
                () if policy.may_write(&owner, key) => Access::Write,
                () if policy.is_auditor(&owner, key) => Access::Audit,
                () => Access::Read,
            };
            Grant { key: key.to_string(), access }
        };
        Ok(policy.writers.iter().chain(&policy.readers).map(describe_grant).collect())
    }

    /// Fails unless this session is the owner's and `key` is another.
    fn parse_guest_key(&self, key: &str) -> Result<PublicKey> {
        let key = key.parse().map_err(|error| Error::from_argument("key", error))?;
        if key == self.get_owner_account()?.access.owner {
            return Err(Error::from_argument("key", "it is the owner's, which always has access"));
        }
        Ok(key)
    }
}
