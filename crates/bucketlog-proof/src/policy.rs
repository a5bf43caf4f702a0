//! Who may write and read a bucket.

mod authors;

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::authors::{Grant, GrantOrigin, MAX_GRANT_AUTHORS};
use crate::devices::{MAX_DEVICES, MAX_MEMBERS, MemberKey, PolicyDevices};
use crate::error::check_limit;
use crate::limits::MAX_POLICY_KEYS;
use crate::{BucketId, Entry, EntryHeader, EntryKind, PublicKey, VerifyError, decode};

/// Starts a version 2 encoding. Version 1 starts with the number of writers, which is never this high.
const VERSION_2_PREFIX: [u8; 4] = [2, 0xff, 0xff, 0xff];
const VERSION_3_PREFIX: [u8; 4] = [3, 0xff, 0xff, 0xff];
const VERSION_4_PREFIX: [u8; 4] = [4, 0xff, 0xff, 0xff];

/// Marks the result of [`Policy::to_inactive`]. No bucket has this ID.
const INACTIVE_MARKER: Successor = Successor { replaced_bucket: BucketId([0; 32]), bucket_index: 0 };
/// The last deleter in the result of [`Policy::to_imported`]. A program of format version 2 can leave [`INACTIVE_MARKER`] in
/// a live bucket's policy and grant keys there, so that alone must not refuse them.
const IMPORT_MARKER: PublicKey = PublicKey(*b"bucketlog/imported-policy-key/3\0");

/// The limit of [`Member::change_count`] for the delegate. The identity has twice as many, so a delegate cannot use them up.
const MAX_DELEGATE_CHANGE_COUNT: u8 = 16;

/// The keys that have access in addition to the owner's. A new bucket has the default, empty policy.
///
/// It has one encoding: that of the earliest version that has all of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Policy {
    /// Keys that may append and read blobs.
    pub writers: Vec<PublicKey>,
    /// Keys that may read blobs.
    pub readers: Vec<PublicKey>,
    /// Those of `writers` that may also delete blobs. One of `readers` in this list is an [auditor](KeyAccess::Audit),
    /// so that providers, which treat it like any reader, need no other encoding.
    pub deleters: Vec<PublicKey>,
    /// Set once an import has replaced the bucket, which then accepts no blobs.
    pub successor: Option<Box<Successor>>,
    /// The owner's devices when the entry was written. Writers give them the file keys.
    pub devices: Option<Box<PolicyDevices>>,
    /// The granted users that have devices.
    pub members: Vec<Member>,
    /// Who has made each grant. The SDK sets them.
    pub origins: Vec<GrantOrigin>,
}

/// Two keys of one user, which have the same access. Either may replace `delegate` with a policy that changes nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The key of the user's recovery phrase.
    pub identity: PublicKey,
    /// The [group key](crate::devices::GroupKey) of the user's devices, or `identity` while there are none.
    pub delegate: PublicKey,
    /// The number of replacements since the owner's last policy entry. Its limit keeps a member from outdating the entry
    /// that revokes it, and from using up the bucket's entries.
    pub change_count: u8,
}

/// The owner's bucket that replaces another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Successor {
    /// An import copies policy entries, and the copy has no effect in any other bucket than this one.
    pub replaced_bucket: BucketId,
    pub bucket_index: u32,
}

/// What a key other than the owner's may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyAccess {
    /// Append and read.
    Write,
    Read,
    /// Append, read and permanently delete.
    Delete,
    /// Read ciphertext, and receive no key for it.
    Audit,
}

impl Policy {
    /// Decodes the blob of a policy entry.
    pub fn from_blob(blob: &[u8]) -> Result<Self, VerifyError> {
        let policy: Self = decode(blob)?;
        check_limit("policy key count", policy.writers.len() + policy.readers.len(), MAX_POLICY_KEYS)?;
        check_limit("policy deleter count", policy.deleters.len(), MAX_POLICY_KEYS)?;
        check_limit("policy member count", policy.members.len(), MAX_MEMBERS)?;
        check_limit("policy origin count", policy.origins.len(), MAX_POLICY_KEYS)?;
        for origin in &policy.origins {
            check_limit("author count of a grant", origin.authors.len(), MAX_GRANT_AUTHORS)?;
        }
        check_limit("policy device count", policy.devices.as_ref().map_or(0, |item| item.keys.len()), MAX_DEVICES)?;
        Ok(policy)
    }

    /// Replaces the access of `key`, and of its delegate if it is a member's identity. `None` revokes it, and the whole
    /// member if it is a delegate.
    ///
    /// A member chooses its delegate without that key's consent, so a grant to a delegate separates it from the member.
    pub fn set_access(&mut self, key: PublicKey, access: Option<KeyAccess>) {
        match self.find_member(&key) {
            Some(member) if member.identity == key || access.is_none() => self.set_member_access(member, access),
            _ => {
                self.detach_delegate(&key);
                self.set_key_access(key, access);
            }
        }
    }

    /// Replaces the delegate and the access of `member.identity`. `None` revokes both keys. Another member that has either
    /// key as its delegate loses that.
    pub fn set_member_access(&mut self, member: Member, access: Option<KeyAccess>) {
        if let Some(index) = self.members.iter().position(|listed| listed.identity == member.identity) {
            let previous = self.members.remove(index);
            if previous.delegate != member.identity {
                self.set_key_access(previous.delegate, None);
            }
        }
        self.detach_delegate(&member.identity);
        self.set_key_access(member.identity, access);
        if access.is_some() {
            self.detach_delegate(&member.delegate);
            self.set_key_access(member.delegate, access);
            self.members.push(member);
        }
    }

    /// Returns the member that has `key` as its identity, or else as its delegate.
    pub fn find_member(&self, key: &PublicKey) -> Option<Member> {
        let members = || self.members.iter().copied();
        members().find(|member| member.identity == *key).or_else(|| members().find(|member| member.delegate == *key))
    }

    /// Returns true if `key` has access other than as a member's delegate.
    pub fn has_own_grant(&self, key: &PublicKey) -> bool {
        self.get_access(key).is_some() && self.find_member(key).is_none_or(|member| member.identity == *key)
    }

    /// Returns the access that this policy grants to `key`.
    pub fn get_access(&self, key: &PublicKey) -> Option<KeyAccess> {
        match (self.writers.contains(key), self.readers.contains(key), self.deleters.contains(key)) {
            (true, _, true) => Some(KeyAccess::Delete),
            (true, _, false) => Some(KeyAccess::Write),
            (false, true, true) => Some(KeyAccess::Audit),
            (false, true, false) => Some(KeyAccess::Read),
            (false, false, _) => None,
        }
    }

    /// Returns the only policy with which the member of `writer` may make `delegate` its delegate, if there is one.
    /// The key of another grant is refused, because a later replacement would revoke that grant.
    pub fn replace_delegate(&self, writer: &PublicKey, delegate: PublicKey) -> Option<Self> {
        let Member { identity, change_count, .. } = self.find_member(writer)?;
        let max_count = if *writer == identity { 2 * MAX_DELEGATE_CHANGE_COUNT } else { MAX_DELEGATE_CHANGE_COUNT };
        let access = self.get_access(&identity).filter(|_| change_count < max_count && self.successor.is_none())?;
        (self.get_access(&delegate).is_none() && self.find_member(&delegate).is_none()).then(|| {
            let mut policy = self.clone();
            policy.set_member_access(Member { identity, delegate, change_count: change_count + 1 }, Some(access));
            policy
        })
    }

    /// Returns the only policy with which `key`, if the ledger confirms it, may make itself its member's delegate.
    ///
    /// It has no limit of its own, because each claim needs a revocation on the ledger or follows a replacement.
    pub fn claim_delegate(&self, &MemberKey { identity, group_key, version }: &MemberKey) -> Option<Self> {
        let member = self.find_member(&identity).filter(|member| member.identity == identity)?;
        let (access, origin) = (self.get_access(&identity)?, self.get_origin(&identity));
        let is_new = member.delegate != group_key && origin.delegate_version <= version;
        (is_new && self.successor.is_none() && !self.has_own_grant(&group_key)).then(|| {
            let mut policy = self.clone();
            policy.set_member_access(Member { delegate: group_key, ..member }, Some(access));
            policy.set_origin(GrantOrigin { delegate_version: version, ..origin });
            policy
        })
    }

    /// Returns true if `entry` is a member's replacement of its own delegate in this policy, which has `version`.
    pub fn is_delegate_change(&self, version: u64, Entry { header, blob }: &Entry) -> bool {
        let verify_change = || {
            let policy = self.find_member(&header.writer).and_then(|_| Self::from_blob(blob).ok())?;
            Some(self.replace_delegate(&header.writer, policy.members.last()?.delegate)? == policy)
        };
        header.kind == EntryKind::Policy
            && header.get_policy_version() == version.saturating_add(1)
            && verify_change() == Some(true)
    }

    /// Returns [`Self::devices`], unless an import has copied this policy from another log.
    pub fn get_active_devices(&self) -> Option<&PolicyDevices> {
        self.devices.as_deref().filter(|_| self.successor.as_deref() != Some(&INACTIVE_MARKER))
    }

    /// Returns true if [`Self::devices`] lists `key`.
    pub fn has_device(&self, key: &PublicKey) -> bool {
        self.devices.as_ref().is_some_and(|devices| devices.keys.contains(key))
    }

    /// Lists the keys other than the owner's to which writers seal a file key, and the auditors.
    pub fn list_recipients(&self) -> impl Iterator<Item = PublicKey> {
        let devices = self.devices.iter().flat_map(|devices| devices.keys.iter().chain([&devices.group_key]));
        self.writers.iter().chain(&self.readers).chain(devices).copied()
    }

    fn detach_delegate(&mut self, key: &PublicKey) {
        for member in self.members.iter_mut().filter(|member| member.delegate == *key) {
            member.delegate = member.identity;
        }
    }

    fn set_key_access(&mut self, key: PublicKey, access: Option<KeyAccess>) {
        self.origins.retain(|origin| origin.key != key || access.is_some());
        for keys in [&mut self.writers, &mut self.readers, &mut self.deleters] {
            keys.retain(|listed| *listed != key);
        }
        self.writers.extend(matches!(access, Some(KeyAccess::Write | KeyAccess::Delete)).then_some(key));
        self.readers.extend(matches!(access, Some(KeyAccess::Read | KeyAccess::Audit)).then_some(key));
        self.deleters.extend(matches!(access, Some(KeyAccess::Delete | KeyAccess::Audit)).then_some(key));
    }

    /// Returns true if `key` has [`KeyAccess::Audit`].
    pub fn is_auditor(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        self.readers.contains(key) && self.deleters.contains(key) && !self.may_write(owner, key)
    }

    /// Returns true if writers give `key` the keys of their ciphertext.
    pub fn may_decrypt(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        self.may_read(owner, key) && !self.is_auditor(owner, key)
            || self.devices.as_ref().is_some_and(|devices| devices.group_key == *key || devices.keys.contains(key))
    }

    /// Returns the form in which an import copies an outdated policy. It grants nothing, because each key is inverted.
    pub fn to_inactive(&self) -> Self {
        Self { successor: Some(INACTIVE_MARKER.into()), ..self.to_original().invert_keys() }
    }

    /// Like [`Self::to_inactive`], but primaries refuse the inverted keys too, unless the limit of deleters is reached.
    /// It has no origins, which the importing device could not justify.
    pub fn to_imported(&self) -> Self {
        let mut policy = Self { origins: Vec::new(), ..self.to_inactive() };
        let is_marked = !self.has_same_grants(&Self::default()) && policy.deleters.len() < MAX_POLICY_KEYS;
        policy.deleters.extend(is_marked.then_some(IMPORT_MARKER));
        policy
    }

    /// Reverses [`Self::to_inactive`] and [`Self::to_imported`], and returns any other policy unchanged.
    pub fn to_original(&self) -> Self {
        if self.successor.as_deref() == Some(&INACTIVE_MARKER) { self.invert_keys() } else { self.clone() }
    }

    /// Returns true for an imported policy and for a fence, in a bucket of `owner`. Primaries then admit only the owner,
    /// because the inverse of a granted key can be a key that somebody holds.
    pub fn has_inverted_keys(&self, owner: &PublicKey) -> bool {
        self.successor.as_deref().is_some_and(|successor| {
            *successor == INACTIVE_MARKER && self.deleters.contains(&IMPORT_MARKER)
                || BucketId::derive(owner, successor.bucket_index) == successor.replaced_bucket
        })
    }

    /// Returns the grants that this policy, of a bucket of `owner`, has in force or behind a fence, and its devices.
    pub fn extract_grants(&self, owner: &PublicKey) -> Self {
        match self.successor.as_deref() {
            Some(successor) if BucketId::derive(owner, successor.bucket_index) == successor.replaced_bucket => {
                self.invert_keys()
            }
            _ if self.has_inverted_keys(owner) => Self::default(),
            _ => Self { successor: None, ..self.clone() },
        }
    }

    /// Returns true if both policies give the same keys the same access.
    pub fn has_same_grants(&self, other: &Self) -> bool {
        (&self.writers, &self.readers, &self.deleters) == (&other.writers, &other.readers, &other.deleters)
    }

    fn invert_keys(&self) -> Self {
        let invert = |keys: &Vec<PublicKey>| {
            keys.iter().filter(|key| **key != IMPORT_MARKER).map(|key| PublicKey(key.0.map(|byte| !byte))).collect()
        };
        let [writers, readers, deleters] = [&self.writers, &self.readers, &self.deleters].map(invert);
        Self {
            writers,
            readers,
            deleters,
            successor: None,
            devices: self.devices.clone(),
            members: self.members.clone(),
            origins: self.origins.clone(),
        }
    }

    /// Returns true if the header's writer may append an entry of its kind. It does not apply to saved entries.
    ///
    /// For an entry of a device, `owner` is that device. It refuses a [change of a delegate](Self::is_delegate_change).
    pub fn may_append(&self, owner: &PublicKey, header: &EntryHeader) -> bool {
        match header.kind {
            // Readers take such an entry for the owner's.
            _ if header.writer != *owner && header.write_id.get_imported_sequence().is_some() => false,
            EntryKind::Blob => {
                self.may_write(owner, &header.writer) && self.get_successor_index(&header.bucket).is_none()
            }
            EntryKind::Delete => self.may_delete(owner, &header.writer),
            EntryKind::Policy => header.writer == *owner,
            // Primaries write these without the policy's permission, and promise them to nobody.
            EntryKind::Collapse => false,
        }
    }

    /// Returns the index of the owner's bucket that replaces `bucket`, whose policy this is.
    pub fn get_successor_index(&self, bucket: &BucketId) -> Option<u32> {
        let successor = self.successor.as_ref().filter(|successor| successor.replaced_bucket == *bucket);
        successor.map(|successor| successor.bucket_index)
    }

    pub fn may_delete(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        key == owner || (self.writers.contains(key) && self.deleters.contains(key))
    }

    pub fn may_write(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        key == owner || self.writers.contains(key)
    }

    pub fn may_read(&self, owner: &PublicKey, key: &PublicKey) -> bool {
        key == owner || !self.has_inverted_keys(owner) && (self.writers.contains(key) || self.readers.contains(key))
    }
}

impl BorshSerialize for Policy {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { writers, readers, deleters, successor, devices, members, origins } = self;
        if !origins.is_empty() {
            (VERSION_4_PREFIX, writers, readers, deleters, successor, devices, members, origins).serialize(writer)
        } else if devices.is_some() || !members.is_empty() {
            (VERSION_3_PREFIX, writers, readers, deleters, successor, devices, members).serialize(writer)
        } else if deleters.is_empty() && successor.is_none() {
            (writers, readers).serialize(writer)
        } else {
            (VERSION_2_PREFIX, writers, readers, deleters, successor).serialize(writer)
        }
    }
}

impl BorshDeserialize for Policy {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        if ![VERSION_2_PREFIX, VERSION_3_PREFIX, VERSION_4_PREFIX].contains(&prefix) {
            let (writers, readers) = BorshDeserialize::deserialize_reader(&mut prefix.as_slice().chain(reader))?;
            return Ok(Self { writers, readers, ..Self::default() });
        }
        let (writers, readers, deleters, successor) = BorshDeserialize::deserialize_reader(reader)?;
        let mut policy = Self { writers, readers, deleters, successor, ..Self::default() };
        let mut has_earlier_encoding = policy.deleters.is_empty() && policy.successor.is_none();
        if prefix != VERSION_2_PREFIX {
            (policy.devices, policy.members) = BorshDeserialize::deserialize_reader(reader)?;
            has_earlier_encoding = policy.devices.is_none() && policy.members.is_empty();
        }
        if prefix == VERSION_4_PREFIX {
            policy.origins = BorshDeserialize::deserialize_reader(reader)?;
            has_earlier_encoding = policy.origins.is_empty();
        }
        if has_earlier_encoding {
            let reason = "a policy must have the encoding of the earliest version that has all of its fields";
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        Ok(policy)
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
