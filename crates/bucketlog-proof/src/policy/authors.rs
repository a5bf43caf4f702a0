//! Records which of the owner's keys have made each grant, so that the revocation of a device can remove its grants.
//!
//! Primaries refuse a device's policy in which a grant has authors but not that device, unless the previous policy has
//! the same grant with no further author. Omitting the authors is always valid, and such a grant counts as any device's.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{IMPORT_MARKER, KeyAccess, Member, Policy};
use crate::{Entry, EntryKind, PublicKey};

/// The most authors of one grant. A grant that would exceed it loses them.
pub const MAX_GRANT_AUTHORS: usize = 8;

/// Where the grant of `key`, a guest or a member's identity, comes from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct GrantOrigin {
    pub key: PublicKey,
    /// The owner or device that has made the grant, and those that have since copied or modified it. Empty if unknown.
    pub authors: Vec<PublicKey>,
    /// The [`crate::devices::MemberKey::version`] that the member's delegate has at least.
    pub delegate_version: u32,
}

/// The access of one guest, or of both keys of one member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub origin: GrantOrigin,
    pub access: KeyAccess,
    pub member: Option<Member>,
}

impl Grant {
    /// Adds `author`, unless the authors are unknown.
    pub fn add_author(&mut self, author: PublicKey) {
        let authors = &mut self.origin.authors;
        if !authors.is_empty() && !authors.contains(&author) {
            authors.push(author);
        }
        if authors.len() > MAX_GRANT_AUTHORS {
            authors.clear();
        }
    }

    fn get_delegate(&self) -> Option<PublicKey> {
        self.member.map(|member| member.delegate)
    }

    fn has_same_terms(&self, other: &Self) -> bool {
        (self.access, self.get_delegate(), self.origin.delegate_version)
            == (other.access, other.get_delegate(), other.origin.delegate_version)
    }
}

impl Policy {
    /// Lists the grants of a result of [`Self::extract_grants`]. No key is part of two of them.
    ///
    /// A writer can encode lists that contradict each other. [`Self::replace_grants`] removes whatever this omits.
    pub fn list_grants(&self) -> Vec<Grant> {
        // The inversion of keys drops the marker.
        let is_usable = |key: &PublicKey| *key != IMPORT_MARKER && key.0 != IMPORT_MARKER.0.map(|byte| !byte);
        let is_identity = |key: &PublicKey| self.members.iter().any(|member| member.identity == *key);
        let mut members = Vec::<Member>::new();
        for &member @ Member { identity, delegate, .. } in &self.members {
            if self.get_access(&identity).is_some() && members.iter().all(|listed| listed.identity != identity) {
                let is_taken = is_identity(&delegate) || members.iter().any(|listed| listed.delegate == delegate);
                let delegate = if is_taken || !is_usable(&delegate) { identity } else { delegate };
                members.push(Member { delegate, ..member });
            }
        }
        let mut grants = Vec::<Grant>::new();
        for key in self.writers.iter().chain(&self.readers).filter(|key| is_usable(key)) {
            let member = members.iter().copied().find(|member| member.identity == *key || member.delegate == *key);
            if member.is_none_or(|member| member.identity == *key) && find_grant(&grants, key).is_none() {
                let origin = self.get_origin(key);
                grants.extend(self.get_access(key).map(|access| Grant { origin, access, member }));
            }
        }
        grants
    }

    /// Makes `grants`, which are from [`Self::list_grants`], the only ones.
    pub fn replace_grants(&mut self, grants: Vec<Grant>) {
        *self = Self { successor: self.successor.take(), devices: self.devices.take(), ..Self::default() };
        for Grant { origin, access, member } in grants {
            match member {
                Some(member) => self.set_member_access(member, Some(access)),
                None => self.set_key_access(origin.key, Some(access)),
            }
            self.set_origin(origin);
        }
    }

    /// Returns this policy without whatever [`Self::list_grants`] omits.
    pub fn to_consistent(&self) -> Self {
        let mut policy = self.clone();
        policy.replace_grants(self.list_grants());
        policy
    }

    /// Returns the origin of the grant of `key`, which has no authors if the policy records none.
    pub fn get_origin(&self, key: &PublicKey) -> GrantOrigin {
        let origin = self.origins.iter().find(|origin| origin.key == *key).cloned();
        origin.unwrap_or(GrantOrigin { key: *key, authors: Vec::new(), delegate_version: 0 })
    }

    /// Replaces the origin of the grant of `origin.key`.
    pub fn set_origin(&mut self, origin: GrantOrigin) {
        self.origins.retain(|listed| listed.key != origin.key);
        if !origin.authors.is_empty() || origin.delegate_version > 0 {
            self.origins.push(origin);
        }
    }

    /// Sets the authors with which `writer` appends these grants after those of `previous`. A modified grant keeps its
    /// earlier authors, unless the caller has made `writer` its only one.
    pub fn record_authors(&mut self, previous: &Self, writer: PublicKey) {
        let (mut grants, previous_grants) = (self.list_grants(), previous.list_grants());
        for grant in grants.iter_mut().filter(|grant| grant.origin.authors != [writer]) {
            let key = grant.origin.key;
            let previous = find_grant(&previous_grants, &key);
            let new_origin = GrantOrigin { key, authors: vec![writer], delegate_version: 0 };
            grant.origin = previous.map_or(new_origin, |previous| previous.origin.clone());
            if previous.is_some_and(|previous| !grant.has_same_terms(previous)) {
                grant.add_author(writer);
            }
        }
        self.replace_grants(grants);
    }

    /// Returns false if `entry` is a device's policy that attributes a change to others than its writer. This policy has
    /// `version`, in a bucket of `owner`.
    pub fn accepts_authors(&self, version: u64, owner: &PublicKey, Entry { header, blob }: &Entry) -> bool {
        if header.kind != EntryKind::Policy || header.writer == *owner {
            return true;
        }
        let Ok(next) = Self::from_blob(blob) else { return true };
        if next.origins.iter().all(|origin| origin.authors.is_empty()) {
            return true;
        }
        let (next, previous_grants) = (next.extract_grants(owner), self.extract_grants(owner).list_grants());
        let is_attributed = |grant: &Grant| {
            let authors = &grant.origin.authors;
            let is_inherited = |previous: &Grant| {
                grant.has_same_terms(previous)
                    && !previous.origin.authors.is_empty()
                    && previous.origin.authors.iter().all(|author| authors.contains(author))
            };
            authors.is_empty()
                || authors.contains(&header.writer)
                || find_grant(&previous_grants, &grant.origin.key).is_some_and(is_inherited)
        };
        // Any other policy entry then outdates this one, which is the defense of a primary that has promised it.
        header.get_policy_version() == version.saturating_add(1)
            && next.is_consistent()
            && next.list_grants().iter().all(is_attributed)
    }

    /// Returns true if [`Self::list_grants`] describes every listed key and member. Otherwise a member's change of its
    /// delegate, which keeps the authors, could activate a hidden one.
    fn is_consistent(&self) -> bool {
        let [expected, actual] =
            [self.to_consistent(), self.clone()].map(|Self { writers, readers, deleters, members, .. }| {
                let mut members = Vec::from_iter(members.iter().map(|member| (member.identity, member.delegate)));
                let mut lists = [writers, readers, deleters];
                lists.iter_mut().for_each(|keys| keys.sort_unstable());
                members.sort_unstable();
                (lists, members)
            });
        expected == actual
    }
}

fn find_grant<'a>(grants: &'a [Grant], key: &PublicKey) -> Option<&'a Grant> {
    grants.iter().find(|grant| grant.origin.key == *key)
}
