//! The keys of entry bodies, and their rotation.
//!
//! The first key derives from the data key, which every invitation carries and which is equal in all of an owner's
//! buckets. It encrypts only key shares, and the contents that earlier releases wrote. Before the first file and after
//! each policy entry, the next device that writes shares a key with the policy's members. It does so after a grant too,
//! because an imported log can lack the policy entries that would show a revocation.
//!
//! Until the first policy entry, only the owner and its devices can write, so every writer has the owner's authority. From
//! then on, a device has it while the policy lists it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, EntryKind, NetworkId, Policy, PublicKey, decode, encode};
use bytes::Bytes;

use crate::derivation::derive_key;
use crate::envelope::{BodyKind, Header, Link, MAX_KEY_ENTRIES, open_header, seal_header};
use crate::error::{Result, VaultError};
use crate::replica::{Author, StoredEntry};
use crate::sealed::{SealedKey, SealingSecret};
use crate::{BlobCipher, BlobKey, BucketAccess, CipherError, DataKey, Keys};

pub type KeyId = [u8; 8];

/// A share with this many earlier keys takes half of an entry.
const MAX_KEY_COUNT: usize = 16_384;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recipient {
    public_key: PublicKey,
    /// `None` for an auditor, and for a key that is not a valid curve point. A program of version 2 would replace a key
    /// whose share does not list every auditor.
    sealed_key: Option<SealedKey>,
}

/// Replaces the current key. It gives `recipients` the new one, and with it all earlier keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct KeyShare {
    key: KeyId,
    recipients: Vec<Recipient>,
    /// A list of keys, encrypted under the shared key.
    earlier_keys: Vec<u8>,
}

#[derive(Clone)]
pub struct Keyring {
    access: BucketAccess,
    public_key: PublicKey,
    /// True on a device of the bucket's owner.
    is_device: bool,
    secrets: Arc<[SealingSecret]>,
    header_cipher: BlobCipher,
    keys: Arc<HashMap<KeyId, DataKey>>,
    /// On the owner's devices, the keys that they have without the log: those that the phrase gives for this bucket and
    /// earlier ones, and those that a device has received at its enrollment.
    owner_keys: Arc<HashMap<KeyId, DataKey>>,
    /// The one of `owner_keys` that encrypts this bucket until its first policy entry, so that the loss of another entry
    /// makes nothing undecryptable.
    bucket_key: Option<KeyId>,
    first_key: KeyId,
    current_key: KeyId,
    /// True if exactly the policy's members hold the current key, and they have every key of this keyring.
    is_shared: bool,
    has_private_key: bool,
    /// The keys that valid shares have given to the members since the last policy entry.
    member_keys: Arc<BTreeSet<KeyId>>,
    policy: Arc<Policy>,
    policy_entry: Option<u64>,
    /// Whether the log had no policy entry at a fresh checkpoint, if `policy` is from one and not from replay.
    is_fresh_and_initial: Option<bool>,
    /// The key shares since the last one that carried every key.
    share_entries: Vec<u64>,
}

impl Keyring {
    pub fn new(keys: &Keys, access: &BucketAccess) -> Self {
        let derive_data_key = |label: &[u8]| DataKey(derive_key(&access.data_key.0, &[], &[label]));
        let (key, data_key) =
            (derive_data_key(b"bucketlog/file-key/1"), derive_data_key(b"bucketlog/file-header-key/1"));
        let id = derive_key_id(&key);
        Self {
            access: access.clone(),
            public_key: keys.signing_key().public_key(),
            is_device: keys.is_device() && keys.owner_key() == access.owner,
            secrets: keys.list_sealing_secrets().into(),
            header_cipher: BlobCipher::new(&BucketAccess { data_key, ..access.clone() }),
            keys: Arc::new(HashMap::from([(id, key)])),
            owner_keys: Arc::default(),
            bucket_key: None,
            first_key: id,
            current_key: id,
            is_shared: false,
            has_private_key: false,
            member_keys: Arc::default(),
            policy: Arc::default(),
            policy_entry: None,
            is_fresh_and_initial: None,
            share_entries: Vec::new(),
        }
    }

    /// Like [`Self::new`], for the log `bucket` on `network`. If `keys` are the owner's, it derives the owner keys.
    pub fn for_bucket(keys: &Keys, access: &BucketAccess, network: &NetworkId, bucket: BucketId) -> Self {
        let mut keyring = Self::new(keys, access);
        // Each share has these keys, so a bucket with its own data key, whose members are others, must not get them.
        if keys.owner_key() == access.owner && keys.derive_owner_access().data_key == access.data_key {
            let owner_keys = keys.list_owner_keys(network, access.bucket_index, bucket);
            keyring.bucket_key = owner_keys.iter().find(|(id, _)| *id == bucket).map(|(_, key)| derive_key_id(key));
            let all_keys = owner_keys.into_iter().map(|(_, key)| key).chain(keys.file_keys.iter().cloned());
            keyring.owner_keys = Arc::new(all_keys.map(|key| (derive_key_id(&key), key)).collect());
        }
        keyring
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    pub fn has_rotated(&self) -> bool {
        self.current_key != self.first_key || self.keys.len() > 1
    }

    /// Returns true if this device may rely on the links and snapshots of `author`: its own key, or one that may delete.
    pub fn is_trusted(&self, author: Author) -> bool {
        match author {
            Author::Owner => true,
            Author::Granted(key) => {
                key == self.public_key || self.is_listed_deleter(&key) || self.is_fresh_and_initial()
            }
            Author::Unknown => false,
        }
    }

    /// Like [`Self::is_trusted`], for the entry that follows those that this keyring has applied.
    pub fn is_trusted_in_replay(&self, author: Author) -> bool {
        self.is_trusted(author) || author != Author::Unknown && self.has_initial_policy()
    }

    /// Returns false if `signer` cannot be `author`, who has then copied the signed record from another entry or bucket.
    pub fn may_be_author(&self, signer: &PublicKey, author: Author) -> bool {
        match author {
            Author::Granted(key) => key == *signer,
            Author::Owner => self.is_owner(signer) || self.policy.has_device(signer) || self.has_initial_policy(),
            Author::Unknown => !self.is_owner(signer),
        }
    }

    /// Returns a copy in which the fresh `policy` is in force. `is_initial` is true if the log has no policy entry.
    pub fn with_policy(&self, policy: Policy, is_initial: bool) -> Self {
        Self { policy: Arc::new(policy), is_fresh_and_initial: Some(is_initial), is_shared: false, ..self.clone() }
    }

    pub fn is_owner(&self, key: &PublicKey) -> bool {
        *key == self.access.owner
    }

    /// Returns true if a record that `key` has saved at this position is privileged.
    pub fn may_delete(&self, key: &PublicKey) -> bool {
        self.is_listed_deleter(key) || self.has_initial_policy()
    }

    /// Returns true on a device that must append a policy that lists it, before it writes.
    pub fn is_unlisted_device(&self) -> bool {
        let has_initial_key = self.has_initial_policy() && self.bucket_key.is_some();
        self.is_device && !has_initial_key && !self.policy.has_device(&self.public_key)
    }

    /// Returns true if this device has the key of a private blob that the owner's other devices lack.
    pub fn has_private_key(&self) -> bool {
        self.has_private_key
    }

    /// Returns true on a device of the bucket's owner.
    pub fn is_device(&self) -> bool {
        self.is_device
    }

    /// Lists the keys that the log has given to this keyring.
    pub fn list_file_keys(&self) -> Vec<DataKey> {
        self.keys.iter().filter(|(id, _)| **id != self.first_key).map(|(_, key)| key.clone()).collect()
    }

    /// Returns true for a result of [`Self::with_policy`] with `is_initial`.
    pub fn is_fresh_and_initial(&self) -> bool {
        self.is_fresh_and_initial == Some(true)
    }

    fn has_initial_policy(&self) -> bool {
        self.is_fresh_and_initial.unwrap_or(self.policy_entry.is_none())
    }

    fn is_listed_deleter(&self, key: &PublicKey) -> bool {
        self.policy.may_delete(&self.access.owner, key) || self.policy.has_device(key)
    }

    fn find_key(&self, id: &KeyId) -> Option<&DataKey> {
        self.keys.get(id).or_else(|| self.owner_keys.get(id))
    }

    fn get_bucket_key(&self) -> Option<&DataKey> {
        self.owner_keys.get(&self.bucket_key?)
    }

    /// Lists the entries from which a new keyring reaches this state, in order. It has at most five shares.
    pub fn list_key_entries(&self) -> Vec<u64> {
        let shares = self.share_entries.iter().rev().take(MAX_KEY_ENTRIES - 1).copied();
        BTreeSet::from_iter(shares.chain(self.policy_entry)).into_iter().collect()
    }

    /// Returns true for a record that the policy's members can decrypt, and that this revoked or new device cannot.
    pub fn is_excluded_from(&self, entry: &StoredEntry) -> bool {
        let lacks_key = |header: Header| {
            matches!(header.body_kind, BodyKind::Record { .. }) && self.find_key(&header.key).is_none()
        };
        !self.is_member() && self.open_header(&entry.blob).is_some_and(lacks_key)
    }

    /// Returns true if this device has every key that a correct writer has used for files.
    fn is_member(&self) -> bool {
        // A writer that shares an invalid key must not block the owner's devices, which replace that key.
        let is_keyed_device = self.is_device && !self.is_unlisted_device() && self.keys.len() > 1;
        self.public_key == self.access.owner || is_keyed_device || self.keys.contains_key(&self.current_key)
    }

    /// Returns `None` if the blob is deleted or not a vault's.
    pub fn open_header(&self, blob: &[u8]) -> Option<Header> {
        Some(open_header(&self.header_cipher, blob)?.0)
    }

    pub fn decrypt_entry(&self, sequence: u64, blob: &[u8]) -> Result<(Header, Vec<u8>)> {
        let (header, key, body) = self.split_entry(sequence, blob)?;
        let to_error = |error: CipherError| VaultError::Malformed { sequence, reason: error.to_string() };
        Ok((header, key.decrypt_body(body).map_err(to_error)?))
    }

    /// Like [`Self::decrypt_entry`], but returns the body's key and its ciphertext.
    pub fn split_entry<'a>(&self, sequence: u64, blob: &'a [u8]) -> Result<(Header, BlobKey, &'a [u8])> {
        let to_error = |reason| VaultError::Malformed { sequence, reason };
        let opened = open_header(&self.header_cipher, blob);
        let (header, body) = opened.ok_or_else(|| to_error("its header does not decrypt".to_owned()))?;
        let key = self.find_key(&header.key).cloned().or_else(|| match &header.body_kind {
            BodyKind::Blob { recipients, .. } => self.unseal_key(recipients),
            _ => None,
        });
        let parts = self.create_cipher(key.ok_or(VaultError::MissingKey { sequence })?).split_blob(body);
        parts.map(|(key, body)| (header, key, body)).map_err(|error| to_error(error.to_string()))
    }

    /// Encrypts `body` under the current key. Returns `None` if [`Self::encrypt_share`] has to replace that first.
    pub fn encrypt_entry(&self, link: Link, body_kind: BodyKind, body: &[u8]) -> Option<Bytes> {
        Some(self.encrypt_with_key(self.get_shared_key()?, link, body_kind, body))
    }

    /// Like [`Self::encrypt_entry`], but leaves the body to the caller, who appends its blob under the returned key.
    pub fn start_entry(&self, link: Link, body_kind: BodyKind, body_length: usize) -> Option<(Vec<u8>, BlobKey)> {
        Some(self.start_with_key(self.get_shared_key()?, link, body_kind, body_length))
    }

    /// Encrypts `plaintext` under a new key that only the owner and this device get, so the policy need not be known.
    pub fn encrypt_private_blob(&self, plaintext: &[u8]) -> Bytes {
        self.encrypt_group_blob(plaintext, None)
    }

    /// Like [`Self::encrypt_private_blob`], and also for `group_key`, which the ledger has just confirmed.
    pub fn encrypt_group_blob(&self, plaintext: &[u8], group_key: Option<PublicKey>) -> Bytes {
        let key = DataKey(generate_bytes());
        let recipients =
            self.seal_key(&key, [self.access.owner, self.public_key].into_iter().chain(group_key).collect());
        self.encrypt_with_key(&key, Link::default(), BodyKind::Blob { recipients, is_private: true }, plaintext)
    }

    /// Like [`Self::encrypt_entry`]. The owner can decrypt the blob even if an application deletes all other entries.
    pub fn encrypt_blob(&self, plaintext: &[u8]) -> Option<Bytes> {
        Some(self.seal_blob(self.get_shared_key()?, false, plaintext))
    }

    /// Returns the ID of this bucket's owner key, if this device has it.
    pub fn get_owner_key_id(&self) -> Option<KeyId> {
        self.bucket_key
    }

    /// Encrypts `plaintext` under the owner key, for a bucket without a policy entry. With `is_private`, replay adds
    /// that key to the keyring.
    pub fn encrypt_owner_blob(&self, plaintext: &[u8], is_private: bool) -> Option<Bytes> {
        self.get_bucket_key().map(|key| self.seal_blob(key, is_private, plaintext))
    }

    /// Returns an entry with a new key for the policy's members, unless exactly they hold the current one.
    pub fn encrypt_share(&self, link: Link) -> Result<Option<Bytes>> {
        (!self.is_shared).then(|| self.encrypt_full_share(link)).transpose()
    }

    /// Returns an entry that gives the policy's members a new key, and all keys of this keyring.
    pub fn encrypt_full_share(&self, link: Link) -> Result<Bytes> {
        if self.keys.len() >= MAX_KEY_COUNT {
            let message = format!("the files have {MAX_KEY_COUNT} keys, which is the limit; copy them to a new bucket");
            return Err(VaultError::InvalidInput(message));
        }
        let owner_key = self.get_bucket_key().filter(|_| self.policy_entry.is_none());
        let key = owner_key.map_or_else(|| DataKey(generate_bytes()), DataKey::clone);
        let earlier_keys = self.keys.values().chain(self.owner_keys.values());
        let earlier_keys = encode(&earlier_keys.map(|key| key.0).collect::<BTreeSet<_>>());
        let share = KeyShare {
            key: derive_key_id(&key),
            recipients: self.seal_key(&key, self.list_members()),
            earlier_keys: self.create_cipher(key).encrypt_blob(&earlier_keys).expect("the keys fit in one blob"),
        };
        Ok(self.encrypt_with_first_key(link, BodyKind::Keys, &encode(&share)))
    }

    /// Encrypts `body` for everyone who has ever had the data key, including revoked keys.
    pub fn encrypt_with_first_key(&self, link: Link, body_kind: BodyKind, body: &[u8]) -> Bytes {
        self.encrypt_with_key(&self.keys[&self.first_key], link, body_kind, body)
    }

    /// Applies a policy, a key share or a private blob, and ignores any other entry.
    pub fn apply_entry(&mut self, entry: &StoredEntry) {
        if entry.kind == EntryKind::Policy {
            self.policy = Arc::new(Policy::from_blob(&entry.blob).unwrap_or_default());
            (self.policy_entry, self.is_fresh_and_initial, self.is_shared) = (Some(entry.sequence), None, false);
            self.member_keys = Arc::default();
            return;
        }
        match self.open_header(&entry.blob).map(|header| (header.body_kind, header.key)) {
            Some((BodyKind::Keys, _)) => {
                let body = self.decrypt_entry(entry.sequence, &entry.blob).ok();
                if let Some(share) = body.and_then(|(_, body)| decode(&body).ok()) {
                    self.apply_share(entry, &share);
                }
            }
            // Its recipients can decrypt the blob anyway, and the rest of the limit is left for rotations.
            Some((BodyKind::Blob { recipients, is_private: true }, id)) if self.keys.len() < MAX_KEY_COUNT / 2 => {
                if let Some(key) = self.owner_keys.get(&id).cloned().or_else(|| self.unseal_key(&recipients)) {
                    self.has_private_key |= recipients.len() <= 2 && !self.owner_keys.contains_key(&id);
                    self.is_shared &= Arc::make_mut(&mut self.keys).insert(derive_key_id(&key), key).is_some();
                }
            }
            _ => {}
        }
    }

    /// Takes the keys of a result of [`Self::encrypt_full_share`] that is not in the log. None becomes the current key.
    pub fn add_shared_keys(&mut self, blob: Bytes) {
        let mut later = self.clone();
        later.apply_entry(&StoredEntry { sequence: 0, kind: EntryKind::Blob, blob, author: Author::Unknown });
        self.copy_keys(&later);
    }

    /// Takes the keys of `later`, which is this keyring after more entries.
    pub fn copy_keys(&mut self, later: &Self) {
        self.keys = later.keys.clone();
    }

    fn apply_share(&mut self, entry: &StoredEntry, share: &KeyShare) {
        let (mut shared_keys, mut has_valid_recipients) = (HashMap::new(), false);
        let key = self.unseal_key(&share.recipients).or_else(|| self.owner_keys.get(&share.key).cloned());
        if let Some(key) = key.filter(|key| derive_key_id(key) == share.key) {
            // A member with an invalid sealed key could not decrypt the records that the others write under `key`.
            let is_valid = |item: &Recipient| SealedKey::is_valid_for(item.sealed_key.as_ref(), &key, &item.public_key);
            has_valid_recipients = share.recipients.iter().all(|item| match self.is_auditor(&item.public_key) {
                true => item.sealed_key.is_none(),
                false => entry.author == Author::Owner || is_valid(item),
            });
            let earlier_keys = self.create_cipher(key.clone()).decrypt_blob(&share.earlier_keys).ok();
            let earlier_keys = earlier_keys.and_then(|bytes| decode::<Vec<[u8; 32]>>(&bytes).ok()).unwrap_or_default();
            shared_keys
                .extend(earlier_keys.into_iter().map(DataKey).chain([key]).map(|key| (derive_key_id(&key), key)));
        }
        let recipients: BTreeSet<_> = share.recipients.iter().map(|recipient| recipient.public_key).collect();
        let is_valid = has_valid_recipients && recipients == self.list_members();
        // Concurrent shares lack each other's keys. Requiring one share with all keys would make their authors repeat
        // them for as long as any two overlap.
        Arc::make_mut(&mut self.member_keys).extend(shared_keys.keys().filter(|_| is_valid));
        self.is_shared = is_valid && self.keys.keys().all(|id| self.member_keys.contains(id));
        self.has_private_key &= !self.is_shared;
        if is_valid && self.keys.keys().all(|id| shared_keys.contains_key(id)) {
            self.share_entries.clear();
        }
        self.share_entries.push(entry.sequence);
        self.current_key = share.key;
        Arc::make_mut(&mut self.keys).extend(shared_keys);
    }

    fn get_shared_key(&self) -> Option<&DataKey> {
        self.keys.get(&self.current_key).filter(|_| self.is_shared)
    }

    /// The blob has no link, because the application may append it to another log, as after an import.
    fn seal_blob(&self, key: &DataKey, is_private: bool, plaintext: &[u8]) -> Bytes {
        let recipients = self.seal_key(key, [self.access.owner, self.public_key].into());
        self.encrypt_with_key(key, Link::default(), BodyKind::Blob { recipients, is_private }, plaintext)
    }

    fn unseal_key(&self, recipients: &[Recipient]) -> Option<DataKey> {
        self.secrets.iter().find_map(|secret| {
            let recipient = recipients.iter().find(|recipient| recipient.public_key == secret.public_key())?;
            secret.unseal_key(recipient.sealed_key.as_ref()?)
        })
    }

    fn encrypt_with_key(&self, key: &DataKey, link: Link, body_kind: BodyKind, body: &[u8]) -> Bytes {
        let (mut entry, blob_key) = self.start_with_key(key, link, body_kind, body.len());
        blob_key.append_blob(body, &mut entry);
        entry.into()
    }

    fn start_with_key(&self, key: &DataKey, link: Link, body_kind: BodyKind, body_length: usize) -> (Vec<u8>, BlobKey) {
        let header = Header { link, key: derive_key_id(key), body_kind, padding: None, is_version_1: false };
        (seal_header(&self.header_cipher, header, body_length), self.create_cipher(key.clone()).generate_blob_key())
    }

    fn seal_key(&self, key: &DataKey, recipients: BTreeSet<PublicKey>) -> Vec<Recipient> {
        let seal_to = |public_key| {
            let sealed_key = SealedKey::seal_verifiably(key, &public_key).filter(|_| !self.is_auditor(&public_key));
            Recipient { public_key, sealed_key }
        };
        recipients.into_iter().map(seal_to).collect()
    }

    fn is_auditor(&self, key: &PublicKey) -> bool {
        self.policy.is_auditor(&self.access.owner, key)
    }

    fn list_members(&self) -> BTreeSet<PublicKey> {
        self.policy.list_recipients().chain([self.access.owner]).collect()
    }

    fn create_cipher(&self, data_key: DataKey) -> BlobCipher {
        BlobCipher::new(&BucketAccess { data_key, ..self.access.clone() })
    }
}

fn derive_key_id(key: &DataKey) -> KeyId {
    *derive_key(&key.0, &[], &[b"bucketlog/file-key-id/1"]).first_chunk().expect("a key has 32 bytes")
}
