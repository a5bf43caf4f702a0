//! Who may write and read a bucket.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::check_limit;
use crate::limits::MAX_POLICY_KEYS;
use crate::{EntryHeader, EntryKind, PublicKey, VerifyError, decode};

/// The keys that have access in addition to the owner's. A new bucket has the default, empty policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// Keys that may append and read blobs.
    pub writers: Vec<PublicKey>,
    /// Keys that may read blobs.
    pub readers: Vec<PublicKey>,
}

/// What a key other than the owner's may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyAccess {
    Write,
    Read,
}

impl Policy {
    /// Decodes the blob of a policy entry.
    pub fn from_blob(blob: &[u8]) -> Result<Self, VerifyError> {
        let policy: Self = decode(blob)?;
        check_limit("policy key count", policy.writers.len() + policy.readers.len(), MAX_POLICY_KEYS)?;
        Ok(policy)
    }

    /// Replaces the access of `key`. `None` revokes it.
    pub fn set_access(&mut self, key: PublicKey, access: Option<KeyAccess>) {
        self.writers.retain(|writer| *writer != key);
        self.readers.retain(|reader| *reader != key);
        match access {
            Some(KeyAccess::Write) => self.writers.push(key),
            Some(KeyAccess::Read) => self.readers.push(key),
            None => {}
        }
    }

    pub fn may_write(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        key == owner || self.writers.contains(key)
    }

    pub fn may_read(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        self.may_write(owner, key) || self.readers.contains(key)
    }
}

impl EntryHeader {
    /// Returns the version of a policy entry, which is the time in its write ID. 0 means that it has none.
    pub fn get_policy_version(&self) -> u64 {
        self.write_id.get_time_us()
    }

    /// Returns true for a policy entry that may not follow one of `current_version`. A primary can keep the entry of a
    /// change that timed out, and must not be able to undo a later revocation with it.
    pub fn is_outdated_policy(&self, current_version: u64) -> bool {
        self.kind == EntryKind::Policy && (1..=current_version).contains(&self.get_policy_version())
    }
}
