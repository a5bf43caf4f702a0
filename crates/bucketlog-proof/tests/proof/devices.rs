//! The primaries' rules for an owner's devices and for a member's delegate.

use bucketlog_proof::devices::{DeviceKeys, PolicyDevices};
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
fn revoked_device_loses_access_with_either_the_record_or_the_policy() {
    let [laptop, phone] = [GUEST, NEW_KEY];
    let before = DeviceKeys { version: 2, keys: vec![laptop, phone], revoked_keys: Vec::new() };
    let after = DeviceKeys { version: 3, keys: vec![phone], revoked_keys: vec![(laptop, 3)] };
    let create_policy = |version, keys: &[PublicKey]| Policy {
        devices: Some(PolicyDevices { version, group_key: OWNER, keys: keys.into() }.into()),
        ..Policy::default()
    };
    for (record, policy, expected) in [
        (&before, Policy::default(), [true, true]),
        (&before, create_policy(3, &[phone]), [false, false]),
        (&after, create_policy(2, &[laptop, phone]), [false, true]),
        (&after, create_policy(3, &[phone]), [false, false]),
        // A policy alone admits no key.
        (&after, create_policy(u32::MAX, &[laptop, phone]), [false, false]),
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
