//! The keys of entry bodies, and their rotation.
//!
//! The first key derives from the data key, which every invitation carries. After each policy entry, the next device
//! that writes creates a new key for the policy's members. It does not work out whether a key was revoked, because that
//! key's own entries could hide its grant.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{Policy, PublicKey, decode, encode};

use super::envelope::Header;
use super::error::{FileError, Result};
use crate::keys::derive_key;
use crate::sealed::{SealedKey, SealingSecret};
use crate::{BlobCipher, BucketAccess, DataKey, Keys};

pub(super) type KeyId = [u8; 8];

/// A share with this many earlier keys takes half of an entry.
const MAX_KEY_COUNT: usize = 16_384;

/// Replaces the current key. It gives `recipients` the new one, and with it all earlier keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct KeyShare {
    key: KeyId,
    /// A policy may name a key that is not a valid curve point, and to which nothing can be encrypted.
    recipients: Vec<(PublicKey, Option<SealedKey>)>,
    /// A list of keys, encrypted under the shared key.
    earlier_keys: Vec<u8>,
}

#[derive(Clone)]
pub(super) struct Keyring {
    access: BucketAccess,
    secret: Arc<SealingSecret>,
    keys: HashMap<KeyId, DataKey>,
    first_key: KeyId,
    current_key: KeyId,
    /// The recipients of the current key, or `None` if a policy entry has followed it.
    holders: Option<HashSet<PublicKey>>,
    policy: Policy,
}

impl Keyring {
    pub fn new(keys: &Keys, access: &BucketAccess) -> Self {
        let key = DataKey(derive_key(&access.data_key.0, &[], &[b"bucketlog/file-key/1"]));
        let id = derive_key_id(&key);
        Self {
            access: access.clone(),
            secret: Arc::new(SealingSecret::new(keys)),
            keys: HashMap::from([(id, key)]),
            first_key: id,
            current_key: id,
            holders: Some(HashSet::from([access.owner])),
            policy: Policy::default(),
        }
    }

    pub fn create_header_cipher(&self) -> BlobCipher {
        self.create_cipher(DataKey(derive_key(&self.access.data_key.0, &[], &[b"bucketlog/file-header-key/1"])))
    }

    /// Returns the key of [`KeyShare`] entries, which every device has.
    pub fn get_first_key(&self) -> KeyId {
        self.first_key
    }

    pub fn get_current_key(&self) -> KeyId {
        self.current_key
    }

    pub fn has_rotated(&self) -> bool {
        self.current_key != self.first_key
    }

    /// Returns the cipher for the body of the entry `sequence`.
    pub fn get_cipher(&self, key: &KeyId, sequence: u64) -> Result<BlobCipher> {
        Ok(self.create_cipher(self.keys.get(key).ok_or(FileError::MissingKey { sequence })?.clone()))
    }

    pub fn decrypt_body(&self, sequence: u64, header: &Header, body: &[u8]) -> Result<Vec<u8>> {
        let plaintext = self.get_cipher(&header.key, sequence)?.decrypt_blob(body);
        plaintext.map_err(|error| FileError::Malformed { sequence, reason: error.to_string() })
    }

    pub fn apply_policy(&mut self, policy: Policy) {
        (self.policy, self.holders) = (policy, None);
    }

    pub fn apply_share(&mut self, share: &KeyShare) {
        let mut sealed_keys = share.recipients.iter().filter(|(recipient, _)| *recipient == self.secret.public_key());
        if let Some(key) = sealed_keys.find_map(|(_, sealed)| self.secret.unseal_key(sealed.as_ref()?)) {
            let earlier_keys = self.create_cipher(key.clone()).decrypt_blob(&share.earlier_keys).ok();
            let earlier_keys = earlier_keys.and_then(|bytes| decode::<Vec<[u8; 32]>>(&bytes).ok()).unwrap_or_default();
            let keys = earlier_keys.into_iter().map(DataKey).chain([key]);
            self.keys.extend(keys.map(|key| (derive_key_id(&key), key)));
        }
        self.current_key = share.key;
        self.holders = Some(share.recipients.iter().map(|(recipient, _)| *recipient).collect());
    }

    /// Returns a new key for the policy's members, unless exactly they hold the current one.
    pub fn prepare_share(&self) -> Result<Option<KeyShare>> {
        let members = self.list_members();
        if self.holders.as_ref() == Some(&members) && self.keys.contains_key(&self.current_key) {
            return Ok(None);
        }
        if self.keys.len() >= MAX_KEY_COUNT {
            let message = format!("the files have {MAX_KEY_COUNT} keys, which is the limit; copy them to a new bucket");
            return Err(FileError::InvalidInput(message));
        }
        let key = DataKey(generate_bytes());
        let earlier_keys = encode(&self.keys.values().map(|key| key.0).collect::<Vec<_>>());
        Ok(Some(KeyShare {
            key: derive_key_id(&key),
            recipients: members.iter().map(|member| (*member, SealedKey::seal(&key, member))).collect(),
            earlier_keys: self.create_cipher(key).encrypt_blob(&earlier_keys).expect("the keys fit in one blob"),
        }))
    }

    fn list_members(&self) -> HashSet<PublicKey> {
        self.policy.writers.iter().chain(&self.policy.readers).chain([&self.access.owner]).copied().collect()
    }

    fn create_cipher(&self, data_key: DataKey) -> BlobCipher {
        BlobCipher::new(&BucketAccess { data_key, ..self.access.clone() })
    }
}

fn derive_key_id(key: &DataKey) -> KeyId {
    *derive_key(&key.0, &[], &[b"bucketlog/file-key-id/1"]).first_chunk().expect("a key has 32 bytes")
}
