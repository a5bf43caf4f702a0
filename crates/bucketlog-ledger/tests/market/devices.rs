//! An owner's devices: what they may do in its name, their revocation, and the messages of a pairing.

mod losses;

use bucketlog_ledger::state::{
    Command, DeviceRejection, ManagementCommand, MigrationCommand, Rejection, VerifiedDelegationRequest,
};
use bucketlog_proof::devices::*;
use bucketlog_proof::market::*;
use bucketlog_proof::*;

use crate::harness::*;

const LAPTOP: PublicKey = PublicKey([201; 32]);
const PHONE: PublicKey = PublicKey([202; 32]);

fn create_group(number: u32) -> GroupKey {
    GroupKey { key: create_key(number), sealed_secret: Vec::new(), earlier_secrets: Vec::new() }
}

fn create_key(number: u32) -> PublicKey {
    PublicKey(BucketId::derive(&OWNER, number).0)
}

fn create_harness() -> Harness {
    let mut harness = Harness::with_offers();
    assert_eq!(harness.create_buckets(OWNER, 0..1, [0, 1, 2]), [None]);
    harness.enroll_device(OWNER, LAPTOP).unwrap();
    harness.enroll_device(LAPTOP, PHONE).unwrap();
    harness
}

impl Harness {
    fn execute_device_operation(&mut self, sender: PublicKey, operation: DeviceOperation) -> Result<(), Rejection> {
        self.apply_command(&Command::Devices { sender, operation }).map(drop)
    }

    fn get_device_set(&self) -> DeviceSet {
        self.view().get_device_set(&OWNER).unwrap().unwrap()
    }

    fn list_device_keys(&self) -> Vec<PublicKey> {
        self.get_device_set().to_policy_devices().keys
    }

    fn enroll_device(&mut self, sender: PublicKey, key: PublicKey) -> Result<(), Rejection> {
        let group = self.view().get_device_set(&OWNER).unwrap().map_or(create_group(0), |set| set.group);
        let consent = DeviceConsent { owner: OWNER, key, signature: Signature([0; 64]) };
        let enrollment = Enrollment { consent, encrypted_name: Vec::new(), sealed_secret: Vec::new(), group };
        self.execute_device_operation(sender, DeviceOperation::Enroll(enrollment.into()))
    }

    /// Returns the operation that keeps only `keys`. Each has another group key.
    fn build_revocation(&mut self, keys: &[PublicKey]) -> DeviceOperation {
        self.time_ms += 1;
        let (version, group) = (self.get_device_set().version, create_group(self.time_ms as u32));
        let sealed_secrets = keys.iter().map(|key| (*key, Vec::new())).collect();
        DeviceOperation::Revoke(Revocation { version, group, sealed_secrets }.into())
    }

    /// Applies `action` with the owner's nonce, and without the check that only the sender pays.
    fn execute_as_device(&mut self, sender: PublicKey, action: MarketAction) -> Result<(), Rejection> {
        let Command::Market { operation, .. } = self.build_command(OWNER, action) else { unreachable!() };
        self.ledger.apply(&Command::Market { sender, operation }, self.time_ms).unwrap().result.map(drop)
    }

    fn list_device_records(&self, bucket_index: u32) -> Vec<DeviceKeys> {
        let records = self.view().list_records(0..self.view().summary.frontier.size()).unwrap();
        let extract_keys = |record| match record {
            Record::Devices(record) if record.bucket == get_bucket_id(bucket_index) => Some(*record.devices),
            _ => None,
        };
        records.into_iter().filter_map(|item| extract_keys(item.record)).collect()
    }

    fn post_message(&mut self, sender: PublicKey, step: u8, byte: u8) -> Result<(), Rejection> {
        let message = PairingMessage { channel: 7, step, bytes: vec![byte] };
        self.execute_device_operation(sender, DeviceOperation::PostMessage(message))
    }
}

#[test]
fn device_acts_for_its_owner_until_it_is_revoked() {
    let mut harness = create_harness();
    let (balance, amount) = (harness.get_balance(OWNER), Credits::from_whole(1));
    let transfer = MarketAction::Transfer { recipient: PAYER, amount };
    harness.execute_as_device(PHONE, transfer.clone()).unwrap();
    assert_eq!(harness.get_balance(OWNER), balance - amount);
    assert_eq!(harness.request_as(PHONE, Some([0, 1, 3])), Ok(1));
    let successor = MarketAction::SetSuccessor { bucket: get_bucket_id(0), successor_index: Some(9) };
    for action in [MarketAction::NameSuccessor { successor: PAYER }, successor] {
        assert_eq!(harness.execute_as_device(PHONE, action), Err(DeviceRejection::NeedsOwner.into()));
    }

    let revocation = harness.build_revocation(&[LAPTOP]);
    harness.execute_device_operation(LAPTOP, revocation).unwrap();
    let rejection = Rejection::from(DeviceRejection::Revoked { key: PHONE });
    assert_eq!(harness.execute_as_device(PHONE, transfer), Err(rejection.clone()));
    assert_eq!(harness.close_bucket(PHONE, 0), Err(rejection.clone()));
    assert_eq!(harness.enroll_device(PHONE, create_key(1)), Err(rejection));
    assert!(harness.request_as(PHONE, None).is_err());
    assert_eq!(harness.enroll_device(OWNER, PHONE), Err(DeviceRejection::UsedKey { key: PHONE }.into()));
    assert!(harness.enroll_device(PAYER, create_key(1)).is_err());
    assert_eq!(harness.list_device_keys(), [LAPTOP]);
}

#[test]
fn device_cannot_use_up_the_delegation_versions() {
    let mut harness = create_harness();
    let delegation = Some(Delegation { manager: PAYER, operators: None });
    for version in [u32::MAX, 3, 2] {
        let requests = vec![Ok(VerifiedDelegationRequest { owner: PHONE, bucket: get_bucket_id(0), version })];
        let command = ManagementCommand::Delegate { delegation: delegation.clone(), requests };
        harness.apply_command(&Command::Management(command)).unwrap();
        assert_eq!(harness.view().get_delegation(&get_bucket_id(0)).unwrap().is_some(), version == 2);
    }
    harness.delegate_bucket(0, 3, None).unwrap();
}

#[test]
fn restored_revocation_applies_only_if_the_ledger_has_lost_it() {
    let (mut original, mut resumed) = (create_harness(), create_harness());
    for keys in [&[LAPTOP][..], &[LAPTOP]] {
        let revocation = original.build_revocation(keys);
        original.execute_device_operation(LAPTOP, revocation).unwrap();
    }
    let records = original.view().list_records(0..original.view().summary.frontier.size()).unwrap();
    let build_command = |record| match record {
        Record::Revocation(record) => Some(Command::Migration(MigrationCommand::RestoreRevocation(record))),
        _ => None,
    };
    let commands = Vec::from_iter(records.into_iter().filter_map(|item| build_command(item.record)));
    let expected = original.get_device_set();
    resumed.enroll_device(PHONE, create_key(1)).unwrap();
    for harness in [&mut original, &mut resumed] {
        for index in [1, 0, 1] {
            harness.apply_command(&commands[index]).unwrap();
            let set = harness.get_device_set();
            assert_eq!((set.to_policy_devices(), &set.group), (expected.to_policy_devices(), &expected.group));
        }
    }
    assert_eq!(resumed.close_bucket(PHONE, 0), Err(DeviceRejection::Revoked { key: PHONE }.into()));
}

#[test]
fn restored_revocation_replaces_the_group_key_of_a_device_whose_enrollment_is_lost() {
    let (mut original, mut resumed, tablet) = (create_harness(), create_harness(), create_key(1));
    original.enroll_device(LAPTOP, tablet).unwrap();
    let revocation = original.build_revocation(&[LAPTOP, PHONE]);
    original.execute_device_operation(LAPTOP, revocation).unwrap();
    let records = original.view().list_records(0..original.view().summary.frontier.size()).unwrap();
    let mut records = records.into_iter().map(|item| item.record);
    let Some(Record::Revocation(record)) = records.rfind(|record| matches!(record, Record::Revocation(_))) else {
        panic!()
    };
    let command = Command::Migration(MigrationCommand::RestoreRevocation(record));
    resumed.apply_command(&command).unwrap();
    assert_eq!(resumed.get_device_set().group, original.get_device_set().group);
    assert_eq!(resumed.enroll_device(LAPTOP, tablet), Err(DeviceRejection::UsedKey { key: tablet }.into()));
    // A repetition does not revoke a later device.
    resumed.enroll_device(LAPTOP, create_key(2)).unwrap();
    resumed.apply_command(&command).unwrap();
    assert_eq!(resumed.list_device_keys(), [LAPTOP, PHONE, create_key(2)]);
}

#[test]
fn late_restoration_publishes_no_group_key_that_a_revoked_device_has() {
    let (mut original, mut resumed, tablet) = (create_harness(), create_harness(), create_key(1));
    for (harness, kept_key) in [(&mut original, PHONE), (&mut resumed, tablet)] {
        harness.enroll_device(LAPTOP, tablet).unwrap();
        harness.time_ms += u64::from(kept_key == tablet);
        let revocation = harness.build_revocation(&[LAPTOP, kept_key]);
        harness.execute_device_operation(LAPTOP, revocation).unwrap();
    }
    let records = original.view().list_records(0..original.view().summary.frontier.size()).unwrap();
    let mut records = records.into_iter().map(|item| item.record);
    let Some(Record::Revocation(record)) = records.rfind(|record| matches!(record, Record::Revocation(_))) else {
        panic!()
    };
    let command = Command::Migration(MigrationCommand::RestoreRevocation(record));
    resumed.apply_command(&command).unwrap();
    assert_eq!((resumed.list_device_keys(), resumed.get_device_set().group.key), (vec![LAPTOP], OWNER));
    assert_eq!(resumed.list_device_records(0).pop().unwrap().group_key, Some(OWNER));
    // A repetition does not undo the rotation.
    let rotation = resumed.build_revocation(&[LAPTOP]);
    resumed.execute_device_operation(LAPTOP, rotation).unwrap();
    let expected = resumed.get_device_set();
    resumed.apply_command(&command).unwrap();
    assert_eq!(resumed.get_device_set(), expected);
}

#[test]
fn only_one_of_two_devices_that_revoke_each_other_succeeds() {
    let mut harness = create_harness();
    let [first, second] = [LAPTOP, PHONE].map(|key| harness.build_revocation(&[key]));
    harness.execute_device_operation(LAPTOP, first.clone()).unwrap();
    harness.execute_device_operation(LAPTOP, first).unwrap();
    assert_eq!(harness.execute_device_operation(PHONE, second), Err(DeviceRejection::Revoked { key: PHONE }.into()));
    assert_eq!(harness.list_device_keys(), [LAPTOP]);
}

#[test]
fn no_device_can_block_or_replay_a_revocation_by_the_owner() {
    let mut harness = create_harness();
    let revocation = harness.build_revocation(&[PHONE]);
    // The laptop empties the account, and uses up the allowance, the device limit and the version.
    let amount = harness.get_balance(OWNER);
    harness.execute_as_device(LAPTOP, MarketAction::Transfer { recipient: PAYER, amount }).unwrap();
    let enrolled_count = (0..).take_while(|number| harness.enroll_device(LAPTOP, create_key(*number)).is_ok()).count();
    assert_eq!(enrolled_count, MAX_DEVICES - 2);
    let rejection = loop {
        let rotation = harness.build_revocation(&harness.list_device_keys());
        if let Err(rejection) = harness.execute_device_operation(LAPTOP, rotation) {
            break rejection;
        }
    };
    assert!(matches!(rejection, Rejection::RateLimited { .. }), "{rejection}");

    harness.execute_device_operation(OWNER, revocation.clone()).unwrap();
    assert_eq!(harness.list_device_keys(), [PHONE]);
    let tablet = PublicKey([203; 32]);
    harness.enroll_device(OWNER, tablet).unwrap();
    let later = harness.build_revocation(&[tablet]);
    harness.execute_device_operation(tablet, later).unwrap();
    assert_eq!(harness.execute_device_operation(OWNER, revocation), Err(DeviceRejection::Outdated.into()));
    assert_eq!(harness.list_device_keys(), [tablet]);
}

#[test]
fn primaries_of_every_bucket_of_the_owner_get_each_change() {
    let mut harness = Harness::with_offers();
    let share_index = FIRST_SHARED_BUCKET_INDEX + SHARED_BUCKET_STRIDE as u32;
    for first_index in [0, FIRST_SHARED_BUCKET_INDEX, share_index] {
        assert_eq!(harness.create_buckets(OWNER, first_index..first_index + 2, [0, 1, 2]), [None, None]);
    }
    harness.enroll_device(OWNER, LAPTOP).unwrap();
    assert_eq!(harness.create_buckets(OWNER, 77..78, [3, 4, 5]), [None]);
    harness.delete_bucket(OWNER, 1).unwrap();
    let revocation = harness.build_revocation(&[]);
    harness.execute_device_operation(OWNER, revocation).unwrap();

    let enrolled = DeviceKeys { version: 1, keys: vec![LAPTOP], ..DeviceKeys::default() };
    let group_key = Some(harness.get_device_set().group.key);
    let revoked = DeviceKeys { version: 2, revoked_keys: vec![(LAPTOP, 2)], group_key, ..DeviceKeys::default() };
    for bucket_index in [0, 77, FIRST_SHARED_BUCKET_INDEX, share_index + 1] {
        assert_eq!(harness.list_device_records(bucket_index), [enrolled.clone(), revoked.clone()], "{bucket_index}");
    }
    assert_eq!(harness.list_device_records(1), [enrolled]);
}

impl Harness {
    fn register_members(
        &mut self,
        sender: PublicKey,
        bucket: BucketId,
        policy_version: u64,
        identities: &[PublicKey],
    ) -> Result<(), Rejection> {
        let registration = MemberRegistration { bucket, policy_version, identities: identities.into() };
        self.execute_device_operation(sender, DeviceOperation::RegisterMembers(registration))
    }

    fn get_member_keys(&self, bucket: BucketId) -> Vec<PublicKey> {
        let records = self.view().list_records(0..self.view().summary.frontier.size()).unwrap();
        let extract_keys = |record| match record {
            Record::Devices(record) if record.bucket == bucket => Some(record.devices.member_keys),
            _ => None,
        };
        let keys = records.into_iter().rev().find_map(|item| extract_keys(item.record));
        keys.unwrap_or_default().iter().map(|key| key.group_key).collect()
    }
}

#[test]
fn primaries_get_each_group_key_of_a_registered_member() {
    let mut harness = Harness::with_offers();
    assert_eq!(harness.create_buckets(OWNER, 0..2, [0, 1, 2]), [None, None]);
    let bucket = get_bucket_id(1);
    assert!(harness.register_members(PAYER, bucket, 0, &[OWNER]).is_err());
    assert_eq!(harness.view().list_members(&bucket).unwrap(), None);
    harness.register_members(OWNER, bucket, 0, &[OWNER, PAYER]).unwrap();
    assert_eq!(harness.view().list_member_buckets(&PAYER).unwrap(), [bucket]);
    harness.enroll_device(OWNER, LAPTOP).unwrap();
    let mut expected = vec![harness.get_device_set().group.key];
    for _ in 0..20 {
        assert_eq!(harness.get_member_keys(bucket), expected[expected.len().saturating_sub(17)..]);
        let revocation = harness.build_revocation(&[LAPTOP]);
        harness.execute_device_operation(LAPTOP, revocation).unwrap();
        expected.push(harness.get_device_set().group.key);
    }
    assert_eq!(harness.get_member_keys(get_bucket_id(0)), []);

    harness.register_members(LAPTOP, bucket, 1, &[PAYER]).unwrap();
    assert_eq!(harness.get_member_keys(bucket), []);
    assert_eq!(harness.view().list_member_buckets(&OWNER).unwrap(), []);
    harness.delete_bucket(OWNER, 1).unwrap();
    assert_eq!(harness.view().list_member_buckets(&PAYER).unwrap(), []);
}

#[test]
fn registration_removes_only_members_of_earlier_policies() {
    let (mut harness, bucket, [first, second]) = (create_harness(), get_bucket_id(0), [1, 2].map(create_key));
    for (version, identities, expected) in [
        (5, &[first][..], &[first][..]),
        (5, &[second], &[first, second]),
        (4, &[], &[first, second]),
        (u64::MAX, &[second], &[second]),
    ] {
        harness.register_members(PHONE, bucket, version, identities).unwrap();
        assert_eq!(harness.view().list_members(&bucket).unwrap().unwrap(), expected);
    }
    let identities = Vec::from_iter((3..3 + MAX_MEMBERS as u32).map(create_key));
    assert!(harness.register_members(PHONE, bucket, 7, &identities).is_err());

    let revocation = harness.build_revocation(&[LAPTOP]);
    harness.execute_device_operation(LAPTOP, revocation).unwrap();
    assert!(harness.register_members(PHONE, bucket, 7, &[]).is_err());
    harness.register_members(LAPTOP, bucket, 7, &identities).unwrap();
    assert_eq!(harness.view().list_members(&bucket).unwrap().unwrap(), identities);
}

#[test]
fn pairing_channel_accepts_each_step_once_and_expires() {
    let mut harness = create_harness();
    let (new_device, unavailable) = (create_key(1), Err(DeviceRejection::UnavailableChannel.into()));
    assert_eq!(harness.post_message(new_device, 0, 0), Err(DeviceRejection::UnknownOwner { owner: new_device }.into()));
    assert_eq!(harness.post_message(new_device, 1, 1), unavailable);
    for (sender, step) in [(LAPTOP, 0), (new_device, 1)] {
        harness.post_message(sender, step, step).unwrap();
        harness.post_message(sender, step, step).unwrap();
        assert_eq!(harness.post_message(sender, step, 9), unavailable);
    }
    assert_eq!(harness.post_message(new_device, 2, 2), unavailable);
    harness.post_message(LAPTOP, 2, 2).unwrap();
    assert_eq!(harness.view().list_pairing_messages(7).unwrap(), [[0], [1], [2]]);

    for _ in 0..=PAIRING_TIMEOUT_MS / 500 {
        harness.time_ms += 500;
        harness.apply_command(&Command::Tick).unwrap();
    }
    assert!(harness.view().list_pairing_messages(7).unwrap().is_empty());
}
