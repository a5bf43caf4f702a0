//! Which provider a repair chooses, and how much work that takes.

use std::cell::Cell;

use bucketlog_ledger::state::{Command, Ledger, MemoryStore, RowVisitor, Store, StoreError, VerifiedRegistration};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::{MigrationStep, PublicKey};

use crate::harness::*;
use crate::management::create_delegation;

struct CountingStore {
    store: MemoryStore,
    read_count: Cell<u32>,
}

impl Store for CountingStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read_count.set(self.read_count.get() + 1);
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

fn build_exit(harness: &Harness) -> Command {
    harness.build_command(get_operator(0), MarketAction::Exit { provider: get_provider(0) })
}

#[test]
fn repair_step_reads_each_provider_without_a_stake_once() {
    let count_reads = |free_provider_count: u8| {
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
        let store = CountingStore { store: harness.view().store.clone(), read_count: Cell::new(0) };
        let mut ledger = Ledger::open(store).unwrap();
        ledger.view().store.read_count.set(0);
        ledger.apply(&build_exit(&harness), harness.time_ms).unwrap().result.unwrap();
        ledger.view().store.read_count.get()
    };
    assert_eq!(count_reads(250), count_reads(0) + 250);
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
fn repair_prefers_the_operators_that_the_delegation_lists() {
    let mut harness = Harness::with_offers();
    harness.create_buckets(PAYER, 0..6, [0, 1, 2]);
    (0..6).for_each(|index| harness.delegate_bucket(index, 1, create_delegation(Some(&[4]))).unwrap());
    harness.publish_offer(4, create_offer(1, 5)).unwrap();
    harness.apply_command(&build_exit(&harness)).unwrap();
    let is_listed = |index| harness.get_entry(index).migration.target.unwrap().primaries.0[0] == get_provider(4);
    assert_eq!([0, 1, 2, 3, 4, 5].map(is_listed), [true, true, true, true, true, false]);
}
