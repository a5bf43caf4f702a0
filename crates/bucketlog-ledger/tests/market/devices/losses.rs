//! Seeded histories in which the ledger accepts the loss of revocations, and the primaries return in any order.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_ledger::state::{MembershipCommand, RulesVersion};
use bucketlog_proof::recovery::RecoveryOperation;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;

/// What the devices have learned in all histories.
#[derive(Default)]
struct Model {
    revoked_keys: BTreeSet<PublicKey>,
    /// By group key.
    holders: BTreeMap<PublicKey, BTreeSet<PublicKey>>,
}

impl Harness {
    fn accept_loss(&mut self) {
        self.time_ms += 60_000;
        let membership = Genesis::default().get_membership();
        let command = MembershipCommand::AcceptLoss { membership, retired_keys: Vec::new(), is_adopted: false };
        self.apply_command(&Command::Membership(command)).unwrap();
    }

    fn advance_uptime(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 500 {
            self.time_ms += 500;
            self.apply_command(&Command::Tick).unwrap();
        }
    }

    fn confirm_restoration(&mut self, index: u8, loss_time_ms: u64) -> Result<(), Rejection> {
        let operation = RecoveryOperation::ConfirmRestoration { loss_time_ms };
        self.apply_command(&Command::Recovery { sender: get_provider(index), operation }).map(drop)
    }

    fn find_confirmed_set(&self) -> Option<DeviceSet> {
        let answer = self.view().answer_market_query(&MarketQuery::ConfirmedDevices(OWNER)).unwrap();
        let MarketAnswer::ConfirmedDevices(result) = answer else { panic!("{answer:?}") };
        result.ok().map(|set| *set.unwrap())
    }

    fn list_revocation_records(&self) -> Vec<RevocationRecord> {
        let records = self.view().list_records(0..self.view().summary.frontier.size()).unwrap();
        let extract_record = |record| if let Record::Revocation(record) = record { Some(*record) } else { None };
        records.into_iter().filter_map(|item| extract_record(item.record)).collect()
    }

    fn transfer_as_device(&mut self, key: PublicKey) -> Result<(), Rejection> {
        self.execute_as_device(key, MarketAction::Transfer { recipient: PAYER, amount: Credits(1) })
    }
}

impl Model {
    /// Lets the owner or a device that the ledger lists enroll or revoke a device. With `is_revocation`, it revokes.
    fn change_devices(&mut self, harness: &mut Harness, random: &mut StdRng, is_revocation: bool) {
        let mut keys = harness.list_device_keys();
        self.record_holders(harness);
        let sender = *[&keys[..], &[OWNER]].concat().choose(random).unwrap();
        keys.shuffle(random);
        let removed_key = keys.pop_if(|_| is_revocation);
        let result = match removed_key {
            Some(_) => {
                let revocation = harness.build_revocation(&keys);
                harness.execute_device_operation(sender, revocation)
            }
            None => harness.enroll_device(sender, create_key(random.random())),
        };
        assert!(result.is_err() || !self.revoked_keys.contains(&sender), "a revoked device has changed the devices");
        self.revoked_keys.extend(removed_key.filter(|_| result.is_ok()));
        self.record_holders(harness);
    }

    fn record_holders(&mut self, harness: &Harness) {
        let PolicyDevices { group_key, keys, .. } = harness.get_device_set().to_policy_devices();
        self.holders.entry(group_key).or_default().extend(keys.into_iter().filter(|_| group_key != OWNER));
    }

    /// `resumed_group_key` is the group key of the state from which the ledger has resumed.
    fn check_invariants(&self, harness: &mut Harness, resumed_group_key: PublicKey) {
        for key in &self.revoked_keys {
            // A key whose enrollment is lost is an ordinary account, which has no credits.
            assert!(harness.transfer_as_device(*key).is_err(), "a revoked device has paid");
            assert!(harness.close_bucket(*key, 0).is_err(), "a revoked device has deleted the bucket");
        }
        let group_key = harness.get_device_set().group.key;
        let is_exposed = self.holders.get(&group_key).is_some_and(|keys| !keys.is_disjoint(&self.revoked_keys));
        assert!(!is_exposed || group_key == resumed_group_key, "a revoked device has a later group key");
        let Some(set) = harness.find_confirmed_set() else { return };
        assert!(self.revoked_keys.iter().all(|key| set.find_device(key).is_none()), "a revoked device is confirmed");
        assert!(!is_exposed, "a revoked device has the confirmed group key");
    }
}

fn run_model(seed: u64) {
    let build_history = |step_count| {
        let (mut model, mut harness, mut random) = (Model::default(), create_harness(), StdRng::seed_from_u64(seed));
        for _ in 0..step_count {
            let is_revocation = random.random_bool(0.4);
            model.change_devices(&mut harness, &mut random, is_revocation);
        }
        (model, harness)
    };
    let mut random = StdRng::seed_from_u64(!seed);
    let ((mut model, original), (_, mut harness)) = (build_history(8), build_history(random.random_range(0..8)));
    let (record, resumed_group_key) = (original.list_revocation_records().pop(), harness.get_device_set().group.key);
    harness.accept_loss();
    // One primary has no proof, or withholds it.
    let (mut absent_indexes, faulty_index) = (vec![0, 1, 2, 3], random.random_range(0..3));
    absent_indexes.shuffle(&mut random);
    while !absent_indexes.is_empty() {
        match random.random_range(0..4) {
            0 => {
                let index = absent_indexes.pop().unwrap();
                if let Some(record) = record.clone().filter(|_| index < 3 && index != faulty_index) {
                    harness
                        .apply_command(&Command::Migration(MigrationCommand::RestoreRevocation(record.into())))
                        .unwrap();
                }
                let loss_time_ms = harness.view().find_unrestored_loss(&get_provider(index)).unwrap().unwrap();
                harness.confirm_restoration(index, loss_time_ms).unwrap();
            }
            1 => harness.advance_uptime(8000),
            step => {
                harness.advance_uptime(500);
                model.change_devices(&mut harness, &mut random, step == 2);
            }
        }
        model.check_invariants(&mut harness, resumed_group_key);
    }
    for device in harness.find_confirmed_set().unwrap().devices {
        harness.transfer_as_device(device.key).unwrap();
    }
}

#[test]
fn no_accepted_loss_gives_a_revoked_device_authority_or_a_confirmed_group_key() {
    for seed in 0..300 {
        eprintln!("seed {seed}");
        run_model(seed);
    }
}

#[test]
fn two_primaries_confirm_the_devices_only_for_the_latest_loss_and_after_the_restoration_period() {
    let mut harness = create_harness();
    harness.accept_loss();
    let first_time_ms = harness.view().find_unrestored_loss(&get_provider(0)).unwrap().unwrap();
    (0..2).for_each(|index| harness.confirm_restoration(index, first_time_ms).unwrap());
    let unconfirmed = Err(DeviceRejection::Unconfirmed { bucket: get_bucket_id(0) }.into());
    assert_eq!(harness.transfer_as_device(PHONE), unconfirmed);
    harness.advance_uptime(16_000);
    harness.transfer_as_device(PHONE).unwrap();

    harness.accept_loss();
    harness.advance_uptime(16_000);
    assert!(harness.confirm_restoration(2, first_time_ms).is_err());
    assert_eq!(harness.transfer_as_device(PHONE), unconfirmed);
    // The owner can continue without the primaries, but not with any earlier device.
    for keys in [&[LAPTOP][..], &[]] {
        assert_eq!(harness.find_confirmed_set(), None);
        let revocation = harness.build_revocation(keys);
        harness.execute_device_operation(OWNER, revocation).unwrap();
    }
    harness.enroll_device(OWNER, create_key(1)).unwrap();
    assert_eq!(harness.find_confirmed_set(), Some(harness.get_device_set()));
    harness.transfer_as_device(create_key(1)).unwrap();
}

#[test]
fn upgrade_sends_the_record_of_an_earlier_revocation_to_the_primaries_of_each_bucket() {
    let mut harness = Harness::with_offers_under(RulesVersion::V4);
    assert_eq!(harness.create_buckets(OWNER, 0..2, [0, 1, 2]), [None, None]);
    harness.enroll_device(OWNER, PHONE).unwrap();
    let revocation = harness.build_revocation(&[]);
    harness.execute_device_operation(OWNER, revocation).unwrap();
    assert_eq!(harness.list_revocation_records(), []);
    harness.apply_command(&Command::AdoptRules(RulesVersion::V5)).unwrap();
    let records = harness.list_revocation_records().into_iter().map(|record| (record.bucket, record.revoked_keys));
    assert_eq!(Vec::from_iter(records), [0, 1].map(|index| (get_bucket_id(index), vec![PHONE])));
}

#[test]
fn lost_revocation_of_unlisted_devices_is_restored_once() {
    let (mut original, mut resumed) = (create_harness(), create_harness());
    let rotation = original.build_revocation(&[LAPTOP, PHONE]);
    original.execute_device_operation(LAPTOP, rotation).unwrap();
    let record = original.list_revocation_records().pop().unwrap();
    resumed.accept_loss();
    for _ in 0..2 {
        resumed.apply_command(&Command::Migration(MigrationCommand::RestoreRevocation(record.clone().into()))).unwrap();
        assert_eq!(resumed.get_device_set(), original.get_device_set());
    }
}

#[test]
fn only_an_owner_from_before_a_loss_or_its_next_30_days_may_have_unlisted_devices() {
    let mut earlier = create_harness();
    earlier.accept_loss();
    let [repeated, latest_repeated, later] = [0, 29, 31].map(|day_count| {
        let mut harness = Harness::with_offers();
        harness.accept_loss();
        harness.advance_uptime(500);
        (0..day_count).for_each(|_| harness.advance_days(1));
        assert_eq!(harness.create_buckets(OWNER, 0..1, [0, 1, 2]), [None]);
        harness
    });
    let ask_ledger =
        |harness: Harness| harness.view().answer_market_query(&MarketQuery::MayOmitDevices(OWNER)).unwrap();
    let expected = [true, true, true, false].map(MarketAnswer::MayOmitDevices);
    assert_eq!([earlier, repeated, latest_repeated, later].map(ask_ledger), expected);
}
