//! What a relay cannot change in the proof of a fresh read.

use bucketlog_proof::fresh::{FreshStatement, FreshnessProof, SignedFreshStatement};
use bucketlog_proof::*;

use crate::fixture::{Fixture, derive_key};

const NONCE: ReadNonce = ReadNonce([1; 16]);
const POLICY_HASH: Digest = Digest([2; 32]);

fn sign_statement(fixture: &Fixture, key: &SigningKey, change: fn(&mut FreshStatement)) -> SignedFreshStatement {
    let mut statement = FreshStatement { nonce: NONCE, checkpoint: fixture.checkpoint, policy_hash: POLICY_HASH };
    change(&mut statement);
    SignedFreshStatement { statement, signature: fixture.sign_statement(Statement::Fresh(statement), key) }
}

fn verify_proof(fixture: &Fixture, proof: FreshnessProof) -> Result<Option<Digest>, VerifyError> {
    Ok(proof.verify(&NONCE, &fixture.checkpoint, &fixture.record, &fixture.genesis, &DirectVerifier)?.policy_hash)
}

#[test]
fn three_statements_must_be_new_reached_unsealed_and_from_all_primaries() {
    let fixture = Fixture::new();
    let [first, second, third] = fixture.providers.each_ref().map(|key| sign_statement(&fixture, key, |_| ()));
    let verify_with = |third| verify_proof(&fixture, FreshnessProof::Primaries([first.clone(), second.clone(), third]));
    let sign_third = |change| sign_statement(&fixture, &fixture.providers[2], change);
    assert_eq!(verify_with(third.clone()), Ok(Some(POLICY_HASH)));
    assert_eq!(verify_with(sign_third(|statement| statement.checkpoint.round = 0)), Ok(Some(POLICY_HASH)));
    assert_eq!(verify_with(sign_third(|statement| statement.policy_hash.0[0] ^= 1)), Ok(None));

    let mut altered = third;
    altered.statement.checkpoint.round = 0;
    for (index, third) in [
        sign_third(|statement| statement.nonce.0[0] ^= 1),
        sign_third(|statement| statement.checkpoint.bucket.0[0] ^= 1),
        sign_third(|statement| statement.checkpoint.round += 1),
        sign_third(|statement| statement.checkpoint.epoch += 1),
        sign_third(|statement| statement.checkpoint.is_sealed = true),
        sign_statement(&fixture, &derive_key(99), |_| ()),
        second.clone(),
        altered,
    ]
    .into_iter()
    .enumerate()
    {
        assert!(verify_with(third).is_err(), "statement {index} was accepted");
    }
}

#[test]
fn two_statements_must_reach_the_round_that_the_ledger_gave_for_this_read_and_epoch() {
    let fixture = Fixture::new();
    let [first, second, _] = fixture.providers.each_ref().map(|key| sign_statement(&fixture, key, |_| ()));
    let verify_with = |second: &SignedFreshStatement, query, epoch, decided_round| {
        let answers = [(query, BucketProgress { epoch, decided_round })];
        let [(query, progress)] = answers;
        let sign_batch =
            |index| ProgressBatch::sign(&[query], vec![Some(progress)], (index, &derive_key(index)), &fixture.network);
        let batches = [1, 3, 4].map(sign_batch).into();
        let progress = SignedProgress::combine_batches(&[query], batches, &Default::default()).remove(0).unwrap();
        verify_proof(&fixture, FreshnessProof::Ledger([first.clone(), second.clone()], progress))
    };
    let query = ProgressQuery { nonce: NONCE, bucket: fixture.record.bucket };
    assert_eq!(verify_with(&second, query, 0, 1), Ok(Some(POLICY_HASH)));
    assert!(verify_with(&second, query, 0, 2).is_err());
    assert!(verify_with(&second, query, 1, 1).is_err());
    assert!(verify_with(&first, query, 0, 1).is_err());
    assert!(verify_with(&second, ProgressQuery { nonce: ReadNonce([9; 16]), ..query }, 0, 1).is_err());
    assert!(verify_with(&second, ProgressQuery { bucket: BucketId([9; 32]), ..query }, 0, 1).is_err());
    // Its signer may be the only honest one, and the round that it lacks may have revoked a key.
    let lagging = sign_statement(&fixture, &fixture.providers[1], |statement| statement.checkpoint.round = 0);
    assert!(verify_with(&lagging, query, 0, 1).is_err());
}
