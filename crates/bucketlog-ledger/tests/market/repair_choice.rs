//! Which provider a repair chooses, and how many reads a repair and a bucket's creation take.

use std::cell::RefCell;

use bucketlog_ledger::state::{
    Command, Ledger, MemoryStore, RowVisitor, Store, StoreError, VerifiedBucketRequest, VerifiedRegistration,
    list_bucket_keys,
};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::{MigrationStep, ProviderStatus, PublicKey};

use crate::harness::*;
use crate::management::create_delegation;

struct CountingStore {
    store: MemoryStore,
    read_keys: RefCell<Vec<Vec<u8>>>,
}

impl Store for CountingStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read_keys.borrow_mut().push(key.to_vec());
        self.store.get(key)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.store.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.store.delete(key);
    }

    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
        self.store.scan(first_key, last_key, visit_row)
    }
}

/// Returns the number of reads of `command`, without those of `ignored_keys`.
fn count_reads(harness: &Harness, command: &Command, ignored_keys: &[Vec<u8>]) -> usize {
    let store = CountingStore { store: harness.view().store.clone(), read_keys: RefCell::default() };
    let mut ledger = Ledger::open(store).unwrap();
    ledger.view().store.read_keys.take();
    ledger.apply(command, harness.time_ms).unwrap().result.unwrap();
    ledger.view().store.read_keys.take().iter().filter(|key| !ignored_keys.contains(key)).count()
}

fn build_exit(harness: &Harness) -> Command {
    harness.build_command(get_operator(0), MarketAction::Exit { provider: get_provider(0) })
}

#[test]
fn creation_reads_no_row_per_bucket_that_is_not_prefetched() {
    let mut harness = Harness::with_offers();
    (0..3).for_each(|index| harness.publish_offer(index, create_offer(1, 200)).unwrap());
    let create_request = |index| {
        let mut owner = OWNER;
        owner.0[0] = index;
        Ok(VerifiedBucketRequest { owner, bucket_index: 0, primaries: get_primaries([0, 1, 2]) })
    };
    let command = Command::CreateBuckets { payer: PAYER, requests: (0..200).map(create_request).collect() };
    let read_count = count_reads(&harness, &command, &list_bucket_keys(&command));
    assert!(read_count < 100, "200 buckets take {read_count} reads");
    harness.apply_command(&command).unwrap();
    assert_eq!(harness.get_custody(0).primary_count, 200);
}

#[test]
fn repair_step_reads_each_provider_without_a_stake_once() {
    let count_exit_reads = |free_provider_count: u8| {
        let mut harness = Harness::with_offers();
        harness.create_buckets(PAYER, 0..10, [0, 1, 2]);
        (3..6).for_each(|index| harness.publish_offer(index, create_offer(1, 0)).unwrap());
        for index in 0..free_provider_count {
            let mut provider = PublicKey([u8::MAX; 32]);
            provider.0[0] = index;
            let (operator, address) = (provider, "localhost:1".into());
            let registration =
                VerifiedRegistration { provider, operator, address, incarnation: 1, previous_record_index: None };
            harness.apply_command(&Command::RegisterProvider(registration)).unwrap();
        }
        count_reads(&harness, &build_exit(&harness), &[])
    };
    assert_eq!(count_exit_reads(250), count_exit_reads(0) + 250);
}

#[test]
fn repair_tries_every_destination_before_it_repeats_one() {
    for bucket_index in 0..8 {
        let mut harness = Harness::with_offers();
        harness.create_buckets(PAYER, bucket_index..bucket_index + 1, [0, 1, 2]);
        harness.apply_command(&build_exit(&harness)).unwrap();
        let mut destinations = [(); 3].map(|()| {
            let target = harness.get_entry(bucket_index).migration.target.unwrap();
            let destination = target.primaries.0[0];
            harness.report_step(destination, MigrationStep::Decline { bucket: target.bucket, epoch: target.epoch });
            harness.run_heartbeats(6_000, &[]);
            destination
        });
        destinations.sort_unstable();
        assert_eq!(destinations, [3, 4, 5].map(get_provider));
    }
}

#[test]
fn repair_retries_a_cheap_destination_for_the_repair_delay_before_it_takes_an_expensive_one() {
    let mut harness = Harness::with_bucket();
    harness.publish_offer(4, create_offer(50, 10)).unwrap();
    harness.publish_offer(5, create_offer(1, 0)).unwrap();
    harness.apply_command(&build_exit(&harness)).unwrap();
    let start_ms = harness.time_ms;
    while let Some(target) =
        harness.get_entry(0).migration.target.filter(|target| target.primaries.0[0] == get_provider(3))
    {
        assert!(harness.time_ms - start_ms < 31 * 60_000, "the full provider blocks the repair");
        harness.report_step(get_provider(3), MigrationStep::Decline { bucket: target.bucket, epoch: target.epoch });
        harness.run_heartbeats(6_000, &[]);
    }
    assert_eq!(harness.get_entry(0).migration.target.unwrap().primaries.0[0], get_provider(4));
    assert!(harness.time_ms - start_ms >= 30 * 60_000);
}

#[test]
fn repair_prefers_the_operators_that_the_delegation_lists() {
    let mut harness = Harness::with_offers();
    harness.create_buckets(PAYER, 0..6, [0, 1, 2]);
    (0..6).for_each(|index| harness.delegate_bucket(index, 1, create_delegation(Some(&[4]))).unwrap());
    harness.publish_offer(4, create_offer(1, 5)).unwrap();
    harness.apply_command(&build_exit(&harness)).unwrap();
    let is_listed = |index| harness.get_entry(index).migration.target.unwrap().primaries.0[0] == get_provider(4);
    assert_eq!([0, 1, 2, 3, 4, 5].map(is_listed), [true, true, true, true, true, false]);
}

fn build_report(harness: &Harness, index: u8, is_reachable: bool) -> Command {
    let provider = get_provider(index);
    let previous_record_index = harness.view().get_provider(&provider).unwrap().unwrap().record_index;
    Command::ReportReachability { provider, is_reachable, previous_record_index }
}

#[test]
fn unreachable_providers_get_no_new_or_repaired_bucket() {
    let mut harness = Harness::with_offers();
    harness.create_buckets(PAYER, 0..6, [0, 1, 2]);
    for index in [1, 3, 5] {
        harness.apply_command(&build_report(&harness, index, false)).unwrap();
    }
    harness.run_heartbeats(6_000, &[]);
    let rejection = harness.create_buckets(PAYER, 6..7, [2, 3, 4]).remove(0).unwrap();
    assert!(rejection.contains("its status is unreachable"), "{rejection}");
    harness.apply_command(&build_exit(&harness)).unwrap();
    for bucket_index in 0..6 {
        assert_eq!(harness.get_entry(bucket_index).migration.target.unwrap().primaries, get_primaries([4, 1, 2]));
    }
    harness.apply_command(&build_report(&harness, 3, true)).unwrap();
    assert_eq!(harness.create_buckets(PAYER, 6..7, [2, 3, 4]), [None]);
}

#[test]
fn reachability_reports_are_limited_and_neither_replay_nor_hide_another_status() {
    let mut harness = Harness::with_offers();
    let first_report = build_report(&harness, 1, false);
    for is_reachable in [false, true].repeat(256) {
        harness.apply_command(&build_report(&harness, 1, is_reachable)).unwrap();
    }
    for (report, expected) in
        [(first_report, "previous record index"), (build_report(&harness, 1, false), "unreachable periods")]
    {
        let rejection = harness.apply_command(&report).unwrap_err().to_string();
        assert!(rejection.contains(expected), "{rejection}");
    }
    assert_eq!(harness.get_listing(1).record.status, ProviderStatus::Active);

    harness.apply_command(&build_exit(&harness)).unwrap();
    for is_reachable in [false, true] {
        harness.apply_command(&build_report(&harness, 0, is_reachable)).unwrap();
        assert_eq!(harness.get_listing(0).record.status, ProviderStatus::Exiting);
    }
}
