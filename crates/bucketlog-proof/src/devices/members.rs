//! The group keys of a bucket's members, which the ledger sends to the bucket's primaries.
//!
//! A stolen device has its user's group key, so only the ledger can tell which key has replaced that one.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::DeviceKeys;
use crate::limits::MAX_POLICY_KEYS;
use crate::{BucketId, Entry, EntryKind, Policy, PublicKey};

/// The most members of one bucket.
pub const MAX_MEMBERS: usize = MAX_POLICY_KEYS / 2;
/// The most buckets, other than deleted ones, that have registered one user as a member.
pub const MAX_MEMBER_BUCKETS: usize = 1024;

/// A group key that the user `identity` has or has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberKey {
    pub identity: PublicKey,
    pub group_key: PublicKey,
    /// The [`super::DeviceSet::revocation_version`] with which it became the group key.
    pub version: u32,
}

/// Tells the ledger the members of one of the sender's buckets. It gives them no access.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MemberRegistration {
    pub bucket: BucketId,
    /// The version of a saved policy. A member that `identities` lacks is removed only if it was registered with an
    /// earlier one, because its grant may be in flight otherwise.
    pub policy_version: u64,
    /// The members of that policy, and those that the sender is about to add.
    pub identities: Vec<PublicKey>,
}

impl DeviceKeys {
    /// Returns true if `key` is the current group key of a member of `policy`. It may read, so that it can claim the
    /// member's grant whoever the delegate is.
    pub fn is_member_key(&self, policy: &Policy, key: &PublicKey) -> bool {
        let mut listed = self.member_keys.iter().filter(|listed| listed.group_key == *key);
        listed.any(|listed| self.find_current_key(policy, &listed.identity) == Some(*key))
    }

    /// Returns true if `key` has no access but as a delegate or a group key that the ledger has replaced.
    ///
    /// Primaries refuse its requests, but its admitted entries stay valid until the log has the next delegate.
    pub fn is_outdated_member_key(&self, policy: &Policy, key: &PublicKey) -> bool {
        let is_replaced = || match policy.find_member(key) {
            Some(member) => member.identity != *key && self.find_current_key(policy, &member.identity).is_some(),
            None => self.member_keys.iter().any(|listed| listed.group_key == *key) && policy.get_access(key).is_none(),
        };
        !self.member_keys.is_empty() && is_replaced() && !self.is_member_key(policy, key)
    }

    /// Returns true if `entry` is the [claim](Policy::claim_delegate) of one of these keys in `policy`, which has
    /// `version`.
    pub fn is_delegate_claim(&self, policy: &Policy, version: u64, Entry { header, blob }: &Entry) -> bool {
        let is_claim = |key: &MemberKey| {
            // The identity can set a delegate without its version.
            let is_later_delegate = |listed: &MemberKey| {
                (listed.identity == key.identity && listed.version > key.version)
                    && policy.find_member(&key.identity).is_some_and(|member| member.delegate == listed.group_key)
            };
            key.group_key == header.writer
                && !self.member_keys.iter().any(is_later_delegate)
                && policy.claim_delegate(key).is_some_and(|claim| crate::encode(&claim) == *blob)
        };
        header.kind == EntryKind::Policy
            && header.get_policy_version() == version.saturating_add(1)
            && self.member_keys.iter().any(is_claim)
    }

    /// Returns the latest group key of the member `identity`, unless `policy` lacks that member or has a later key.
    fn find_current_key(&self, policy: &Policy, identity: &PublicKey) -> Option<PublicKey> {
        let latest = self.member_keys.iter().rfind(|listed| listed.identity == *identity)?;
        let is_current = policy.members.iter().any(|member| member.identity == *identity)
            && policy.successor.is_none()
            && policy.get_access(identity).is_some()
            && policy.get_origin(identity).delegate_version <= latest.version;
        is_current.then_some(latest.group_key)
    }
}
