//! Delegation to a manager, the listing of an account's buckets, and deletion by the owner.

use bucketlog_ledger::state::{
    Command, ManagementCommand, Outcome, Rejection, VerifiedDelegationRequest, VerifiedMigrationRequest,
};
use bucketlog_proof::market::*;
use bucketlog_proof::*;

use crate::harness::*;
use crate::migration::create_seal;
use crate::payer::MONTHLY_COST;

/// The account of operator 5, so that it has credits.
pub const MANAGER: PublicKey = PublicKey([55; 32]);

impl Harness {
    pub fn delegate_bucket(
        &mut self,
        bucket_index: u32,
        version: u32,
        delegation: Option<Delegation>,
    ) -> Result<(), String> {
        let requests =
            vec![Ok(VerifiedDelegationRequest { owner: OWNER, bucket: get_bucket_id(bucket_index), version })];
        match self.apply_command(&Command::Management(ManagementCommand::Delegate { delegation, requests })) {
            Ok(Outcome::Items(mut results)) => results.remove(0),
            result => panic!("unexpected result: {result:?}"),
        }
    }

    /// Deletes an empty bucket, whose primaries then report that.
    pub fn delete_bucket(&mut self, sender: PublicKey, bucket_index: u32) -> Result<Outcome, Rejection> {
        let outcome = self.close_bucket(sender, bucket_index)?;
        let BucketRecord { bucket, primaries, .. } = self.get_entry(bucket_index).record;
        for primary in primaries.0 {
            self.report_step(primary, MigrationStep::ReportUsage { bucket, checkpoint: None });
        }
        Ok(outcome)
    }

    pub fn close_bucket(&mut self, sender: PublicKey, bucket_index: u32) -> Result<Outcome, Rejection> {
        self.apply_command(&Command::Management(ManagementCommand::DeleteBucket {
            sender,
            bucket: get_bucket_id(bucket_index),
        }))
    }

    /// Requests the next epoch of bucket 0, or without `indexes` cancels the latest.
    pub fn request_as(&mut self, signer: PublicKey, indexes: Option<[u8; 3]>) -> Result<u32, String> {
        let epoch = self.get_entry(0).migration.latest_epoch + u32::from(indexes.is_some());
        let primaries = indexes.map(get_primaries);
        self.submit_request(VerifiedMigrationRequest { owner: signer, bucket: get_bucket_id(0), epoch, primaries })
    }

    pub fn list_buckets(&self, filter: BucketFilter) -> Vec<BucketId> {
        let (mut buckets, mut next_bucket) = (Vec::new(), Some(BucketId([0; 32])));
        while let Some(first_bucket) = next_bucket {
            let answer = self.view().answer_market_query(&MarketQuery::AccountBuckets(filter, first_bucket));
            let Ok(MarketAnswer::AccountBuckets(page)) = answer else { panic!("unexpected answer: {answer:?}") };
            buckets.extend(page.buckets);
            next_bucket = page.next_bucket;
        }
        buckets
    }
}

pub fn create_delegation(operator_indexes: Option<&[u8]>) -> Option<Delegation> {
    let operators = operator_indexes.map(|indexes| indexes.iter().copied().map(get_operator).collect());
    Some(Delegation { manager: MANAGER, operators })
}

fn sort_ids(bucket_indexes: impl IntoIterator<Item = u32>) -> Vec<BucketId> {
    let mut buckets: Vec<_> = bucket_indexes.into_iter().map(get_bucket_id).collect();
    buckets.sort_unstable();
    buckets
}

#[test]
fn manager_moves_only_to_allowed_operators_and_only_until_the_revocation() {
    let mut harness = Harness::with_bucket();
    assert!(harness.request_as(MANAGER, Some([3, 1, 2])).unwrap_err().contains("owner mismatch"));
    harness.delegate_bucket(0, 1, create_delegation(Some(&[3, 4]))).unwrap();
    assert!(harness.request_as(PAYER, Some([3, 1, 2])).unwrap_err().contains("owner mismatch"));
    assert!(harness.request_as(MANAGER, Some([3, 5, 2])).unwrap_err().contains("does not allow operator"));
    harness.request_as(MANAGER, Some([3, 1, 2])).unwrap();
    harness.finish_migration(0);

    harness.request_as(MANAGER, Some([3, 4, 2])).unwrap();
    harness.delegate_bucket(0, 2, None).unwrap();
    assert_eq!(harness.get_entry(0).migration.target, None);
    let replay = harness.delegate_bucket(0, 1, create_delegation(Some(&[3, 4])));
    assert!(replay.unwrap_err().contains("has since signed version 2"));
    assert!(harness.request_as(MANAGER, Some([3, 4, 2])).is_err());
}

#[test]
fn owner_overrides_its_manager_and_not_the_reverse() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    harness.request_as(MANAGER, Some([3, 1, 2])).unwrap();
    harness.request_as(OWNER, Some([4, 1, 2])).unwrap();
    assert!(harness.request_as(MANAGER, Some([3, 1, 2])).unwrap_err().contains("still open"));
    assert!(harness.request_as(MANAGER, None).unwrap_err().contains("may cancel"));
    harness.delegate_bucket(0, 2, None).unwrap();
    assert_eq!(harness.get_entry(0).migration.target.unwrap().primaries, get_primaries([4, 1, 2]));
}

#[test]
fn manager_cannot_spend_the_escrow_faster_than_twice_or_bring_the_deletion_forward() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    [(3, 4), (4, 2)]
        .into_iter()
        .for_each(|(index, factor)| harness.publish_offer(index, create_offer(factor, 10)).unwrap());
    harness.advance_days(1);
    harness.request_as(MANAGER, Some([3, 1, 2])).unwrap();
    harness.finish_migration(0);
    assert!(harness.request_as(MANAGER, Some([3, 4, 2])).unwrap_err().contains("only to 0.18"));
    assert_eq!(harness.get_end_day(0), 16);
    for (day_count, is_closed) in [(59, false), (1, true)] {
        harness.advance_days(day_count);
        let action = MarketAction::Close { provider: get_provider(3), buckets: vec![get_bucket_id(0)] };
        harness.execute_action(get_operator(3), action).unwrap();
        assert_eq!(harness.get_agreement(0).is_closed, is_closed);
    }
}

#[test]
fn manager_renews_from_its_own_account_within_its_limit() {
    let mut harness = Harness::with_bucket();
    let renew =
        |harness: &mut Harness, limit| harness.renew_buckets(MANAGER, create_purchase(0, 0, 61), limit).remove(0);
    assert!(renew(&mut harness, Some(MONTHLY_COST)).unwrap_err().contains("can pay for it"));
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    assert!(renew(&mut harness, None).unwrap_err().contains("--max-monthly-cost"));
    let balances = [MANAGER, PAYER].map(|account| harness.get_balance(account));
    renew(&mut harness, Some(MONTHLY_COST)).unwrap();
    assert_eq!([MANAGER, PAYER].map(|account| harness.get_balance(account)), [balances[0] - MONTHLY_COST, balances[1]]);
    assert_eq!(harness.get_end_day(0), 61);
}

#[test]
fn delegation_needs_the_owners_signature_of_exactly_those_terms() {
    let (network, owner, manager) = (NetworkId([1; 32]), SigningKey::generate(), SigningKey::generate());
    let signed = create_delegation(Some(&[3]));
    let request = DelegationRequest::sign(&owner, &network, get_bucket_id(0), 1, signed.as_ref());
    let altered = DelegationRequest { version: 2, ..request };
    for (delegation, request, expected) in [
        (create_delegation(None), request, "invalid signature"),
        (None, request, "invalid signature"),
        (signed.clone(), altered, "invalid signature"),
        (signed, request, "owner mismatch"),
    ] {
        let operation = Operation::Management(ManagementOperation::Delegate { delegation, requests: vec![request] });
        let command =
            Command::verify(&Transaction::sign(operation, &manager, &network), &network, &CachingVerifier::new(8));
        let outcome = Harness::with_bucket().apply_command(&command.unwrap());
        assert!(format!("{outcome:?}").contains(expected), "{outcome:?}");
    }
}

#[test]
fn listing_covers_several_pages_and_applies_its_filter() {
    const BUCKET_COUNT: u32 = 20_000;
    let mut harness = Harness::with_offers();
    (0..PROVIDER_COUNT).for_each(|index| harness.publish_offer(index, create_offer(1, 30_000)).unwrap());
    harness.create_buckets(PAYER, 4..BUCKET_COUNT, [0, 1, 2]);
    harness.create_buckets(PAYER, 2..4, [3, 1, 2]);
    harness.create_buckets(OWNER, 0..2, [3, 1, 2]);
    (1..3).for_each(|index| harness.delegate_bucket(index, 1, create_delegation(None)).unwrap());
    harness.delete_bucket(OWNER, 4).unwrap();
    harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(2, 0, 90))).unwrap();
    assert_eq!(harness.list_buckets(BucketFilter::new(PAYER)), sort_ids((2..4).chain(5..BUCKET_COUNT)));
    assert_eq!(harness.list_buckets(BucketFilter::new(MANAGER)), sort_ids(1..3));
    let filter = BucketFilter { provider: Some(get_provider(3)), ..BucketFilter::new(PAYER) };
    assert_eq!(harness.list_buckets(filter), sort_ids(2..4));
    let expires_before_ms = Some(START_TIME_MS + 90 * DAY_MS);
    assert_eq!(harness.list_buckets(BucketFilter { expires_before_ms, ..filter }), sort_ids([3]));
}

#[test]
fn only_the_owner_deletes_and_each_party_gets_its_payment_back() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 0, 100))).unwrap();
    for sender in [PAYER, MANAGER, get_operator(0)] {
        assert!(harness.delete_bucket(sender, 0).is_err());
    }
    (0..2).for_each(|_| _ = harness.delete_bucket(OWNER, 0).unwrap());
    assert!(harness.get_agreement(0).is_closed);
    assert_eq!(
        [PAYER, OWNER].map(|account| harness.get_balance(account)),
        [INITIAL_BALANCE - DAILY_RATE * 3, INITIAL_BALANCE]
    );
}

#[test]
fn deletion_during_a_migration_releases_every_provider() {
    let mut harness = Harness::with_bucket();
    harness.migrate_blobs();
    harness.request_as(OWNER, Some([3, 4, 5])).unwrap();
    let seal = create_seal(&harness.get_entry(0).record);
    harness.report_step(get_provider(4), MigrationStep::PostSeal(seal.clone()));
    harness.delete_bucket(OWNER, 0).unwrap();
    harness.report_step(get_provider(4), MigrationStep::PostSeal(seal));
    harness.run_heartbeats(70_000, &[]);
    assert_eq!((harness.get_entry(0).migration.target, harness.view().list_verdicts(0).unwrap()), (None, Vec::new()));
    for listing in harness.view().list_listings().unwrap() {
        assert!(listing.custody.is_empty() && listing.reserved_bytes == 0, "{listing:?}");
    }
}

#[test]
fn only_the_owner_names_a_buckets_successor() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    let steps = [(PAYER, Some(1), None), (OWNER, Some(1), Some(1)), (MANAGER, None, Some(1)), (OWNER, None, None)];
    for (sender, successor_index, expected) in steps {
        let action = MarketAction::SetSuccessor { bucket: get_bucket_id(0), successor_index };
        assert_eq!(harness.apply_command(&harness.build_command(sender, action)).is_ok(), sender == OWNER);
        assert_eq!(harness.get_agreement(0).successor_index, expected);
    }
}
