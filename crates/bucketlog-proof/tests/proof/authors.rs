//! The authors of grants, which primaries enforce.

use std::collections::BTreeSet;

use bucketlog_proof::policy::{GrantOrigin, KeyAccess, MAX_GRANT_AUTHORS, Member, Successor};
use bucketlog_proof::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const OWNER: PublicKey = PublicKey([1; 32]);
const LAPTOP: PublicKey = PublicKey([2; 32]);
const STOLEN: PublicKey = PublicKey([3; 32]);
const GUEST: PublicKey = PublicKey([4; 32]);
const LEVELS: [KeyAccess; 4] = [KeyAccess::Audit, KeyAccess::Read, KeyAccess::Write, KeyAccess::Delete];

fn create_entry(policy: &Policy, writer: PublicKey, version: u64) -> Entry {
    let (bucket, write_id) = (BucketId::derive(&OWNER, 0), WriteId::from_time(version, [0; 5]));
    Entry::new(bucket, EntryKind::Policy, write_id, writer, encode(policy).into()).unwrap()
}

fn is_accepted(previous: &Policy, next: &Policy, writer: PublicKey) -> bool {
    previous.accepts_authors(7, &OWNER, &create_entry(next, writer, 8))
}

fn create_policy(access: KeyAccess, authors: &[PublicKey]) -> Policy {
    let mut policy = Policy::default();
    policy.set_access(GUEST, Some(access));
    policy.set_origin(GrantOrigin { key: GUEST, authors: authors.into(), delegate_version: 0 });
    policy
}

fn build_fence(grants: &Policy) -> Policy {
    let successor = Successor { replaced_bucket: BucketId::derive(&OWNER, 0), bucket_index: 0 };
    Policy { successor: Some(successor.into()), ..grants.to_inactive() }
}

#[test]
fn policy_has_version_4_only_with_origins() {
    let policy = create_policy(KeyAccess::Read, &[LAPTOP]);
    let fields = [&[0; 4][..], &encode(&vec![GUEST]), &[0; 10]].concat();
    let expected = [&[4, 0xff, 0xff, 0xff][..], &fields, &encode(&vec![(GUEST, vec![LAPTOP], 0u32)])].concat();
    assert_eq!((encode(&policy), Policy::from_blob(&expected)), (expected, Ok(policy)));
    assert!(Policy::from_blob(&[&[4, 0xff, 0xff, 0xff][..], &fields, &[0; 4]].concat()).is_err());
    assert!(Policy::from_blob(&encode(&create_policy(KeyAccess::Read, &[LAPTOP; MAX_GRANT_AUTHORS + 1]))).is_err());
}

#[test]
fn device_must_name_itself_in_each_grant_that_it_changes() {
    let previous = create_policy(KeyAccess::Read, &[LAPTOP]);
    for (access, authors, expected) in [
        (KeyAccess::Read, &[LAPTOP][..], true),
        (KeyAccess::Read, &[OWNER], false),
        (KeyAccess::Write, &[LAPTOP], false),
        (KeyAccess::Write, &[LAPTOP, STOLEN], true),
        (KeyAccess::Write, &[], true),
    ] {
        let next = create_policy(access, authors);
        assert_eq!([&next, &build_fence(&next)].map(|next| is_accepted(&previous, next, STOLEN)), [expected; 2]);
        assert_eq!(is_accepted(&build_fence(&previous), &next, STOLEN), expected);
        assert!(is_accepted(&previous, &next, OWNER));
    }
    assert!(!is_accepted(&create_policy(KeyAccess::Read, &[]), &previous, STOLEN));
    assert!(!previous.accepts_authors(7, &OWNER, &create_entry(&previous, STOLEN, 9)));
}

#[test]
fn grant_with_too_many_authors_has_none() {
    let mut grant = create_policy(KeyAccess::Read, &[STOLEN]).list_grants().remove(0);
    (10..30).for_each(|byte| grant.add_author(PublicKey([byte; 32])));
    assert_eq!(grant.origin.authors, []);
}

/// One bucket's policy, which an honest device, a stolen one and the members change.
struct Model {
    random: StdRng,
    policy: Policy,
    /// Each key with an access that the honest device or one of its members has chosen for it.
    legitimate: BTreeSet<(PublicKey, usize)>,
}

impl Model {
    fn draw_key(&mut self) -> PublicKey {
        let byte = self.random.random_range(10..16);
        PublicKey([if self.random.random_bool(0.1) { !byte } else { byte }; 32])
    }

    /// Follows the SDK's `change_policy`. Primaries must accept the result.
    fn run_honest_step(&mut self) {
        let (key, delegate, level) = (self.draw_key(), self.draw_key(), self.random.random_range(0..LEVELS.len()));
        let previous = self.policy.extract_grants(&OWNER).to_consistent();
        let (mut next, origin) = (previous.clone(), GrantOrigin { key, authors: vec![LAPTOP], delegate_version: 0 });
        let step = self.random.random_range(0..4);
        match step {
            0 if next.find_member(&key).is_none_or(|member| member.identity != key) => {
                next.set_access(key, Some(LEVELS[level]));
                next.set_origin(origin);
                self.legitimate.insert((key, level));
            }
            1 if !next.has_own_grant(&delegate) => {
                next.set_member_access(Member { identity: key, delegate, change_count: 0 }, Some(LEVELS[level]));
                next.set_origin(origin);
                self.legitimate.extend([(key, level), (delegate, level)]);
            }
            2 => next.set_access(key, None),
            _ => {}
        }
        next.record_authors(&previous, LAPTOP);
        let next = if step == 3 { build_fence(&next) } else { next };
        assert!(is_accepted(&self.policy, &next, LAPTOP), "{:?} to {next:?}", self.policy);
        self.policy = next;
    }

    fn run_member_step(&mut self) {
        let (writer, delegate) = (self.draw_key(), self.draw_key());
        let Some(next) = self.policy.replace_delegate(&writer, delegate) else { return };
        let level = LEVELS.iter().position(|level| next.get_access(&delegate) == Some(*level)).unwrap();
        if self.legitimate.contains(&(writer, level)) {
            self.legitimate.insert((delegate, level));
        }
        self.policy = next;
    }

    fn run_stolen_step(&mut self) {
        let mut next = self.policy.clone();
        for _ in 0..self.random.random_range(1..4) {
            let (key, delegate, access) = (self.draw_key(), self.draw_key(), LEVELS.choose(&mut self.random).copied());
            let member = Member { identity: key, delegate, change_count: 0 };
            let authors = Vec::from_iter([OWNER, LAPTOP, STOLEN].into_iter().filter(|_| self.random.random_bool(0.5)));
            match self.random.random_range(0..14) {
                0 => next.writers.push(key),
                1 => next.readers.push(key),
                2 => next.deleters.push(key),
                3 => next.members.push(member),
                4 => next.members.reverse(),
                5 => next.set_access(key, access),
                6 => next.set_member_access(member, access),
                7 => next = Policy { origins: next.origins.clone(), ..next.to_imported() },
                8 => next = next.to_inactive(),
                9 => next = build_fence(&next),
                10 => next.successor = None,
                11 => next.record_authors(&self.policy.extract_grants(&OWNER), STOLEN),
                _ => next.origins.insert(0, GrantOrigin { key, authors, delegate_version: 0 }),
            }
        }
        if Policy::from_blob(&encode(&next)).is_ok() && is_accepted(&self.policy, &next, STOLEN) {
            self.policy = next;
        }
    }

    /// Returns the number of keys that the revocation of the stolen device would keep.
    fn check_revocation(&self) -> usize {
        let (mut grants, mut kept) = (self.policy.extract_grants(&OWNER).list_grants(), Policy::default());
        grants.retain(|grant| !grant.origin.authors.is_empty() && !grant.origin.authors.contains(&STOLEN));
        kept.replace_grants(grants);
        assert!(is_accepted(&self.policy, &kept, LAPTOP));
        for key in kept.list_recipients() {
            let level = LEVELS.iter().position(|level| kept.get_access(&key) == Some(*level)).unwrap();
            assert!(self.legitimate.contains(&(key, level)), "{key} in {:?}", self.policy);
        }
        kept.list_recipients().count()
    }
}

#[test]
fn no_sequence_of_policies_attributes_a_stolen_devices_grant_to_others() {
    let mut kept_count = 0;
    for seed in 0..3000 {
        let mut model =
            Model { random: StdRng::seed_from_u64(seed), policy: Policy::default(), legitimate: BTreeSet::new() };
        for _ in 0..30 {
            match model.random.random_range(0..5) {
                0 => model.run_honest_step(),
                1 => model.run_member_step(),
                _ => model.run_stolen_step(),
            }
            kept_count += model.check_revocation();
        }
    }
    assert!(kept_count > 10_000, "{kept_count}");
}
