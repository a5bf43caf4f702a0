//! The primaries' rules for an owner's devices and for a member's delegate.

use bucketlog_proof::devices::{DeviceKeys, MemberKey, PolicyDevices, RevocationCheck};
use bucketlog_proof::policy::{KeyAccess, Member};
use bucketlog_proof::*;

const BUCKET: BucketId = BucketId([9; 32]);
const OWNER: PublicKey = PublicKey([1; 32]);
const IDENTITY: PublicKey = PublicKey([2; 32]);
const DELEGATE: PublicKey = PublicKey([3; 32]);
const GUEST: PublicKey = PublicKey([4; 32]);
const NEW_KEY: PublicKey = PublicKey([5; 32]);

fn create_shared_policy() -> Policy {
    let mut policy = Policy { writers: vec![GUEST], ..Policy::default() };
    policy.set_member_access(Member { identity: IDENTITY, delegate: DELEGATE, change_count: 0 }, Some(KeyAccess::Read));
    policy
}

fn create_policy_entry(policy: &Policy, writer: PublicKey, version: u64) -> Entry {
    Entry::new(BUCKET, EntryKind::Policy, WriteId::from_time(version, [0; 5]), writer, encode(policy).into()).unwrap()
}

#[test]
fn member_may_replace_only_its_own_delegate() {
    let policy = create_shared_policy();
    let replaced = policy.replace_delegate(&DELEGATE, NEW_KEY).unwrap();
    assert_eq!(Policy::from_blob(&encode(&replaced)).as_ref(), Ok(&replaced));
    assert_eq!([DELEGATE, NEW_KEY].map(|key| replaced.get_access(&key)), [None, Some(KeyAccess::Read)]);
    for (writer, version, expected) in
        [(DELEGATE, 8, true), (IDENTITY, 8, true), (GUEST, 8, false), (DELEGATE, 9, false)]
    {
        assert_eq!(policy.is_delegate_change(7, &create_policy_entry(&replaced, writer, version)), expected);
    }
    let changes: [fn(&mut Policy); 5] = [
        |policy| policy.writers.push(NEW_KEY),
        |policy| policy.writers.clear(),
        |policy| policy.members[0].change_count = 0,
        |policy| policy.members.clear(),
        |policy| policy.devices = Some(PolicyDevices { version: 9, group_key: NEW_KEY, keys: vec![NEW_KEY] }.into()),
    ];
    for change in changes {
        let mut other = replaced.clone();
        change(&mut other);
        assert!(!policy.is_delegate_change(7, &create_policy_entry(&other, DELEGATE, 8)), "{other:?}");
    }
    assert_eq!(policy.replace_delegate(&DELEGATE, GUEST), None);
    assert_eq!(policy.to_imported().replace_delegate(&DELEGATE, NEW_KEY), None);

    let mut revoked = replaced;
    revoked.set_access(IDENTITY, None);
    assert_eq!(revoked, Policy { writers: vec![GUEST], ..Policy::default() });
}

#[test]
fn delegate_cannot_use_up_the_changes_of_its_identity() {
    let (mut policy, mut change_count) = (create_shared_policy(), 0);
    while let Some(next) = policy.replace_delegate(&policy.members[0].delegate, PublicKey([100 + change_count; 32])) {
        (policy, change_count) = (next, change_count + 1);
    }
    assert_eq!(change_count, 16);
    assert!(policy.replace_delegate(&IDENTITY, NEW_KEY).is_some());
}

#[test]
fn grant_to_a_delegate_gives_its_member_nothing() {
    let mut policy = create_shared_policy();
    policy.set_access(DELEGATE, Some(KeyAccess::Delete));
    assert_eq!([IDENTITY, DELEGATE].map(|key| policy.get_access(&key)), [KeyAccess::Read, KeyAccess::Delete].map(Some));
    assert_eq!(policy.replace_delegate(&IDENTITY, NEW_KEY).unwrap().get_access(&DELEGATE), Some(KeyAccess::Delete));

    for (identity, delegate) in [(DELEGATE, NEW_KEY), (NEW_KEY, DELEGATE)] {
        let mut policy = create_shared_policy();
        policy.set_member_access(Member { identity, delegate, change_count: 0 }, Some(KeyAccess::Write));
        policy.set_access(IDENTITY, None);
        assert_eq!([identity, delegate].map(|key| policy.get_access(&key)), [Some(KeyAccess::Write); 2]);
    }
}

fn create_member_record(group_keys: &[PublicKey]) -> DeviceKeys {
    let to_member_key =
        |(version, group_key): (u32, &PublicKey)| MemberKey { identity: IDENTITY, group_key: *group_key, version };
    DeviceKeys { member_keys: (0..).zip(group_keys).map(to_member_key).collect(), ..DeviceKeys::default() }
}

#[test]
fn current_group_key_claims_the_grant_from_any_delegate() {
    let (stolen_key, record) = (PublicKey([6; 32]), create_member_record(&[DELEGATE, NEW_KEY]));
    let mut policy = create_shared_policy().replace_delegate(&DELEGATE, stolen_key).unwrap();
    policy.members[0].change_count = u8::MAX;
    let keys = [IDENTITY, GUEST, NEW_KEY, DELEGATE, stolen_key];
    assert_eq!(keys.map(|key| record.is_member_key(&policy, &key)), [false, false, true, false, false]);
    assert_eq!(keys.map(|key| record.is_outdated_member_key(&policy, &key)), [false, false, false, true, true]);

    let claimed = policy.claim_delegate(&record.member_keys[1]).unwrap();
    assert_eq!([NEW_KEY, stolen_key].map(|key| claimed.get_access(&key)), [Some(KeyAccess::Read), None]);
    for (writer, version, expected) in [(NEW_KEY, 8, true), (NEW_KEY, 9, false), (DELEGATE, 8, false)] {
        assert_eq!(record.is_delegate_claim(&policy, 7, &create_policy_entry(&claimed, writer, version)), expected);
    }
    let raised = Policy { deleters: vec![NEW_KEY], writers: vec![NEW_KEY], ..claimed.clone() };
    assert!(!record.is_delegate_claim(&policy, 7, &create_policy_entry(&raised, NEW_KEY, 8)));
    assert!(
        !record.is_member_key(&Policy::default(), &NEW_KEY) && !record.is_member_key(&policy.to_imported(), &NEW_KEY)
    );

    // A primary that lacks the latest record follows the log.
    let outdated = create_member_record(&[DELEGATE]);
    assert!(!outdated.is_member_key(&claimed, &DELEGATE) && !outdated.is_outdated_member_key(&claimed, &NEW_KEY));
    assert_eq!(claimed.claim_delegate(&record.member_keys[0]), None);
    let replaced = create_shared_policy().replace_delegate(&IDENTITY, NEW_KEY).unwrap();
    let reverted = replaced.claim_delegate(&record.member_keys[0]).unwrap();
    assert!(!record.is_delegate_claim(&replaced, 7, &create_policy_entry(&reverted, DELEGATE, 8)));
}

#[test]
fn device_keys_have_the_encoding_of_the_earliest_version() {
    let first = DeviceKeys { version: 3, keys: vec![GUEST], revoked_keys: vec![(NEW_KEY, 2)], ..DeviceKeys::default() };
    assert_eq!(encode(&first), encode(&(3u32, vec![GUEST], vec![(NEW_KEY, 2u32)])));
    for keys in [DeviceKeys { group_key: Some(DELEGATE), ..first.clone() }, create_member_record(&[DELEGATE]), first] {
        assert_eq!(decode(&encode(&keys)), Ok(keys));
    }
    assert!(decode::<DeviceKeys>(&[&[2, 0xff, 0xff, 0xff][..], &[0; 17]].concat()).is_err());
}

#[test]
fn only_a_bounded_sequence_of_policies_counts_as_revocations() {
    let create_policy = |group_key, writers: &[PublicKey]| Policy {
        writers: writers.into(),
        devices: Some(PolicyDevices { version: 3, group_key, keys: Vec::new() }.into()),
        ..Policy::default()
    };
    for (previous_key, group_key, writers, expected) in [
        (DELEGATE, NEW_KEY, &[GUEST][..], true),
        (DELEGATE, NEW_KEY, &[GUEST, IDENTITY], false),
        (DELEGATE, IDENTITY, &[GUEST], false),
        (NEW_KEY, NEW_KEY, &[GUEST], false),
        (NEW_KEY, NEW_KEY, &[], true),
        (NEW_KEY, DELEGATE, &[], false),
    ] {
        let entry = create_policy_entry(&create_policy(group_key, writers), OWNER, 8);
        assert_eq!(
            RevocationCheck::new(&create_policy(previous_key, &[GUEST]), Some(NEW_KEY)).is_revocation(&entry),
            expected
        );
    }
}

#[test]
fn revoked_device_loses_access_with_either_the_record_or_the_policy() {
    let [laptop, phone] = [GUEST, NEW_KEY];
    let before = DeviceKeys { version: 2, keys: vec![laptop, phone], ..DeviceKeys::default() };
    let after = DeviceKeys { version: 3, keys: vec![phone], revoked_keys: vec![(laptop, 3)], ..DeviceKeys::default() };
    let expired = DeviceKeys { revoked_keys: Vec::new(), ..after.clone() };
    let create_policy = |version, keys: &[PublicKey]| Policy {
        devices: Some(PolicyDevices { version, group_key: OWNER, keys: keys.into() }.into()),
        ..Policy::default()
    };
    for (record, policy, expected) in [
        (&before, Policy::default(), [true, true]),
        (&before, create_policy(3, &[phone]), [false, false]),
        (&after, create_policy(2, &[laptop, phone]), [false, true]),
        (&after, create_policy(3, &[phone]), [false, false]),
        // A policy that still lists the device has not logged its revocation.
        (&after, create_policy(u32::MAX, &[laptop, phone]), [false, true]),
        // A policy alone admits no key.
        (&expired, create_policy(u32::MAX, &[laptop, phone]), [false, false]),
    ] {
        assert_eq!(
            [record.is_current(&policy, &laptop), record.is_valid_writer(&policy, &laptop)],
            expected,
            "{policy:?}"
        );
        assert!(record.is_current(&policy, &phone));
    }
}

#[test]
fn only_the_owner_may_use_the_write_id_of_an_import() {
    let write_id = WriteId::from_time(5, WriteId::IMPORTED_OWNER_SUFFIX);
    let create_header =
        |writer| Entry::new(BUCKET, EntryKind::Blob, write_id, writer, Vec::new().into()).unwrap().header;
    assert_eq!(
        [OWNER, GUEST].map(|writer| create_shared_policy().may_append(&OWNER, &create_header(writer))),
        [true, false]
    );
}

#[test]
fn primary_keeps_a_revocation_that_the_ledger_has_lost() {
    let [laptop, phone, tablet] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
    let mut stored =
        DeviceKeys { version: 3, keys: vec![laptop], revoked_keys: vec![(phone, 3)], ..Default::default() };
    for version in [3, 4] {
        let mut received = DeviceKeys { version, keys: vec![laptop, phone, tablet], ..Default::default() };
        received.keep_revocations(&stored);
        assert_eq!((&received.keys[..], &received.revoked_keys[..]), (&[laptop, tablet][..], &[(phone, 3)][..]));
        stored = received;
    }
}
