//! The keys of entry bodies, and their rotation.
//!
//! The first key derives from the data key, which every invitation carries. Before a device writes, it compares the
//! holders of the current key with the bucket's policy. If a holder was revoked, it creates a new key for the others.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Policy, PublicKey, decode, encode};

use super::envelope::Header;
use super::error::{FileError, Result};
use crate::keys::derive_key;
use crate::sealed::{SealedKey, SealingSecret};
use crate::{BlobCipher, BucketAccess, DataKey, Keys};

pub(super) type KeyId = [u8; 8];

/// Gives a key to `recipients`, and with it all earlier keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct KeyShare {
    key: KeyId,
    /// True if the key is new, and replaces the current one.
    is_rotation: bool,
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
    /// Everyone who may know the current key.
    holders: HashSet<PublicKey>,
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
            holders: HashSet::from([access.owner]),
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

    pub fn get_policy(&self) -> &Policy {
        &self.policy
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
        self.policy = policy;
        if !self.has_rotated() {
            self.holders.extend(self.list_members());
        }
    }

    pub fn apply_share(&mut self, share: &KeyShare) {
        let mut sealed_keys = share.recipients.iter().filter(|(recipient, _)| *recipient == self.secret.public_key());
        if let Some(key) = sealed_keys.find_map(|(_, sealed)| self.secret.unseal_key(sealed.as_ref()?)) {
            let earlier_keys = self.create_cipher(key.clone()).decrypt_blob(&share.earlier_keys).ok();
            let earlier_keys = earlier_keys.and_then(|bytes| decode::<Vec<[u8; 32]>>(&bytes).ok()).unwrap_or_default();
            let keys = earlier_keys.into_iter().map(DataKey).chain([key]);
            self.keys.extend(keys.map(|key| (derive_key_id(&key), key)));
        }
        if share.is_rotation {
            (self.current_key, self.holders) = (share.key, HashSet::new());
        }
        if share.key == self.current_key {
            self.holders.extend(share.recipients.iter().map(|(recipient, _)| *recipient));
        }
    }

    /// Returns the share after which exactly the policy's members hold the current key, if they do not already.
    pub fn prepare_share(&self) -> Option<KeyShare> {
        let members = self.list_members();
        let kept_key = self.keys.get(&self.current_key).filter(|_| self.holders.is_subset(&members));
        let is_recipient = |member: &&PublicKey| kept_key.is_none() || !self.holders.contains(member);
        let mut recipients = members.iter().filter(is_recipient).peekable();
        recipients.peek()?;
        let key = kept_key.cloned().unwrap_or_else(|| DataKey(rand::random()));
        let earlier_keys = encode(&self.keys.values().map(|key| key.0).collect::<Vec<_>>());
        Some(KeyShare {
            key: derive_key_id(&key),
            is_rotation: kept_key.is_none(),
            recipients: recipients.map(|recipient| (*recipient, SealedKey::seal(&key, recipient))).collect(),
            earlier_keys: self.create_cipher(key).encrypt_blob(&earlier_keys).unwrap_or_default(),
        })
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
