//! What a bucket's owner may do for free, and others may not.

use bucketlog_ledger::state::Command;
use bucketlog_proof::market::{MAX_REGION_BYTES, MarketAction, MarketOperation, Offer};
use bucketlog_proof::*;

use crate::audit_harness::*;

#[test]
fn owners_challenges_cost_nothing_within_an_allowance() {
    let mut audits = AuditHarness::new();
    audits.challenger = audits.harness.parties.owner.clone();
    let balance = audits.harness.get_balance(&audits.challenger);
    audits.submit_requests(vec![audits.build_request(NON_SIGNER, 64)]).remove(0).unwrap();
    audits.run_seconds(31);
    for _ in 1..16 {
        audits.submit_requests(vec![audits.build_request(SIGNER, 64)]).remove(0).unwrap();
        audits.run_seconds(1);
        assert_eq!(audits.answer_challenges(SIGNER), 1);
    }
    assert_eq!((audits.harness.get_balance(&audits.challenger), audits.list_failures().len()), (balance, 1));
    audits.harness.check_supply();
    audits.open_challenge(SIGNER);
    assert!(audits.harness.get_balance(&audits.challenger) < balance);
}

#[test]
fn stranger_without_credits_cannot_post_a_checkpoint() {
    let AuditHarness { mut harness, checkpoint, .. } = AuditHarness::new();
    for (key, is_accepted) in [(harness.create_key_without_credits(), false), (harness.parties.owner.clone(), true)] {
        let (network, balance) = (harness.parties.network, harness.get_balance(&key));
        let transaction = Transaction::sign(Operation::PostCheckpoint(checkpoint.clone().into()), &key, &network);
        let command = Command::verify(&transaction, &network, &CachingVerifier::new(8)).unwrap();
        assert_eq!(harness.ledger.apply(&command, harness.time_ms).unwrap().result.is_ok(), is_accepted);
        assert_eq!(harness.get_balance(&key), balance);
    }
}

#[test]
fn oversized_market_operation_does_not_become_a_command() {
    let AuditHarness { harness, .. } = AuditHarness::new();
    let (provider, network) = (harness.get_id(0), harness.parties.network);
    let offer = Offer { region: "x".repeat(MAX_REGION_BYTES + 1), ..harness.get_listing(0).offer.unwrap() };
    let buckets = vec![BucketId([0; 32]); limits::MAX_BUCKETS_PER_TRANSACTION + 1];
    for action in [MarketAction::PublishOffer { provider, offer }, MarketAction::Close { provider, buckets }] {
        let operation = Operation::Market(MarketOperation { nonce: 0, request_id: 0, action });
        let transaction = Transaction::sign(operation, &harness.disputer, &network);
        assert!(Command::verify(&transaction, &network, &CachingVerifier::new(8)).is_err());
    }
}
