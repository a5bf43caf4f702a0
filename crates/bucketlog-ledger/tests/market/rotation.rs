//! Replacing the key of a payer and manager.

use bucketlog_ledger::state::MarketRejection;
use bucketlog_proof::market::{BucketFilter, Delegation, MarketAction};
use bucketlog_proof::{Credits, PublicKey};

use crate::harness::*;

const KEYS: [PublicKey; 3] = [PAYER, PublicKey([110; 32]), PublicKey([111; 32])];

#[test]
fn each_successor_gets_the_credits_and_roles_and_the_retired_keys_lose_them() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, Some(Delegation { manager: PAYER, operators: None })).unwrap();
    let (balance, bucket) = (harness.get_balance(PAYER), get_bucket_id(0));
    for (predecessor, successor) in [(KEYS[0], KEYS[1]), (KEYS[1], KEYS[2])] {
        harness.execute_action(predecessor, MarketAction::NameSuccessor { successor }).unwrap();
        harness.execute_action(successor, MarketAction::TakeOver { predecessor }).unwrap();
    }
    assert_eq!(KEYS.map(|key| harness.get_balance(key)), [Credits::ZERO, Credits::ZERO, balance]);
    let renewal = MarketAction::Purchase(create_purchase(0, 0, 90));
    for key in [KEYS[0], KEYS[1]] {
        harness.execute_action(OWNER, MarketAction::Transfer { recipient: key, amount: MIN_STAKE }).unwrap();
        assert_eq!(harness.list_buckets(BucketFilter::new(key)), []);
        assert_eq!(harness.execute_action(key, renewal.clone()), Err(MarketRejection::NotPayer { bucket }));
        assert!(harness.request_as(key, Some([3, 4, 5])).unwrap_err().contains("owner"));
        assert!(harness.create_buckets(key, 1..2, [0, 1, 2]).remove(0).unwrap().contains("retired"));
    }
    harness.execute_action(KEYS[1], MarketAction::TakeOver { predecessor: KEYS[0] }).unwrap_err();
    harness.execute_action(KEYS[2], MarketAction::TakeOver { predecessor: KEYS[0] }).unwrap();
    assert_eq!(KEYS.map(|key| harness.get_balance(key)), [Credits::ZERO, MIN_STAKE, balance + MIN_STAKE]);
    let balance = balance + MIN_STAKE;

    assert_eq!(harness.list_buckets(BucketFilter::new(KEYS[2])), [bucket]);
    harness.execute_action(KEYS[2], renewal).unwrap();
    harness.request_as(KEYS[2], Some([3, 4, 5])).unwrap();
    harness.delete_bucket(OWNER, 0).unwrap();
    assert!(harness.get_balance(KEYS[2]) > balance, "the refund includes the term that the first key paid");
}

#[test]
fn a_stolen_key_cannot_replace_the_successor() {
    let (mut harness, [predecessor, successor, thief]) = (Harness::with_bucket(), KEYS);
    let result = harness.execute_action(PAYER, MarketAction::NameSuccessor { successor: PAYER });
    assert_eq!(result, Err(MarketRejection::UsedSuccessor { key: PAYER }));
    harness.execute_action(predecessor, MarketAction::NameSuccessor { successor }).unwrap();
    let result = harness.execute_action(predecessor, MarketAction::NameSuccessor { successor: thief });
    assert_eq!(result, Err(MarketRejection::SuccessorExists { successor }));
    let result = harness.execute_action(thief, MarketAction::TakeOver { predecessor });
    assert_eq!(result, Err(MarketRejection::NotSuccessor { predecessor }));
    for _ in 0..2 {
        harness.execute_action(successor, MarketAction::TakeOver { predecessor }).unwrap();
        assert_eq!(harness.get_agreement(0).payer, successor);
    }
}

#[test]
fn successor_that_has_taken_over_another_account_can_be_replaced() {
    let (mut harness, [predecessor, successor, replacement]) = (Harness::with_bucket(), KEYS);
    for account in [predecessor, OWNER] {
        harness.execute_action(account, MarketAction::NameSuccessor { successor }).unwrap();
    }
    harness.execute_action(successor, MarketAction::TakeOver { predecessor }).unwrap();
    harness.execute_action(OWNER, MarketAction::Transfer { recipient: predecessor, amount: MIN_STAKE }).unwrap();
    let action = MarketAction::NameSuccessor { successor: replacement };
    assert_eq!(
        harness.execute_action(predecessor, action.clone()),
        Err(MarketRejection::SuccessorExists { successor })
    );
    harness.execute_action(OWNER, action).unwrap();
    harness.execute_action(replacement, MarketAction::TakeOver { predecessor: OWNER }).unwrap();
}

#[test]
fn open_migration_of_a_retired_key_is_aborted() {
    for is_copied in [true, false] {
        let (mut harness, [predecessor, successor, _]) = (Harness::with_bucket(), KEYS);
        harness.delegate_bucket(0, 1, Some(Delegation { manager: predecessor, operators: None })).unwrap();
        harness.execute_action(predecessor, MarketAction::NameSuccessor { successor }).unwrap();
        harness.request_as(predecessor, Some([3, 4, 5])).unwrap();
        harness.execute_action(successor, MarketAction::TakeOver { predecessor }).unwrap();
        if is_copied {
            harness.activate_target(0);
        } else {
            harness.run_heartbeats(10_000, &[]);
        }
        // A sealed bucket resumes on its own primaries.
        let (entry, primaries) = (harness.get_entry(0), get_primaries([0, 1, 2]));
        assert_eq!(entry.record.primaries, primaries);
        assert_eq!(entry.migration.target.map(|target| target.primaries), is_copied.then_some(primaries));
    }
}
