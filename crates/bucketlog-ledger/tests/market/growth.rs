//! The size of the ledger's state under steady load, and under operations that cost nothing.

use std::ops::ControlFlow;

use bucketlog_ledger::state::{
    AuditAction, AuditCommand, Command, OPERATION_FEE, Rejection, Store, VerifiedRegistration, VerifiedSubmission,
};
use bucketlog_proof::market::{MarketAction, Purchase};
use bucketlog_proof::{
    AnchorRecord, BatchPosition, Checkpoint, Credits, Digest, MigrationRecord, MigrationStep, PublicKey, Record,
    RoundValue,
};

use crate::harness::*;
use crate::migration::{create_seal, label_checkpoint};

const RETENTION_MS: u64 = 10_000;

fn create_key(number: u64) -> PublicKey {
    PublicKey(blake3::hash(&number.to_le_bytes()).into())
}

impl Harness {
    fn count_stored_bytes(&self) -> usize {
        let mut byte_count = 0;
        let mut count_row = |key: &[u8], value: &[u8]| {
            byte_count += key.len() + value.len();
            Ok(ControlFlow::Continue(()))
        };
        self.view().store.scan(&[], &[u8::MAX; 2], &mut count_row).unwrap();
        byte_count
    }

    fn post_anchor(&mut self, provider: PublicKey) -> Result<(), Rejection> {
        let position = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };
        let root = Digest(create_key(self.view().summary.frontier.size()).0);
        let command = Command::PostAnchor(AnchorRecord { provider, position, checkpoint_count: 1, root });
        self.ledger.apply(&command, self.time_ms).unwrap().result.map(drop)
    }

    fn post_anchors(&mut self, second_count: u64) {
        for _ in 0..second_count {
            self.time_ms += 1000;
            (0..PROVIDER_COUNT).for_each(|index| self.post_anchor(get_provider(index)).unwrap());
        }
    }
}

#[test]
fn the_state_stops_growing_under_anchors_decisions_purchases_and_challenges() {
    let mut harness = Harness::with_bucket();
    harness.apply_command(&Command::SetRetention { retention_ms: RETENTION_MS }).unwrap();
    let (bucket, signers) = (get_bucket_id(0), [0, 1].map(get_provider));
    let mut sizes = Vec::new();
    for round in 1..=2000 {
        harness.post_anchors(1);
        let value = RoundValue { bucket, epoch: 0, round, proposal: Digest([1; 32]) };
        let submissions = vec![VerifiedSubmission { value, supporters: Some(signers.map(|signer| (signer, 1))) }];
        harness.apply_command(&Command::SubmitRounds { sender: signers[0], submissions }).unwrap();
        let checkpoint = Checkpoint { round, size: 1, byte_count: 100, ..Checkpoint::initial(bucket) };
        if round % 10 == 0 {
            harness.apply_command(&Command::PostCheckpoint { checkpoint, signers }).unwrap();
        }
        harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 1, 31 + round))).unwrap();
        harness.challenge_provider(0, &label_checkpoint(checkpoint, signers)).unwrap();
        assert_eq!(harness.pass_challenges(0), 1);
        sizes.extend((round % 500 == 0).then(|| harness.count_stored_bytes()));
    }
    println!("stored bytes: {sizes:?}; history bytes: {}", harness.view().summary.history_bytes);
    // Only the number of the tree's peaks varies.
    assert!(sizes.iter().all(|size| size.abs_diff(sizes[0]) < 600), "{sizes:?}");
}

#[test]
fn pruning_the_agreements_that_a_large_renewal_has_replaced_is_spread_over_many_commands() {
    const BUCKET_COUNT: u32 = 2000;
    let mut harness = Harness::with_offers();
    harness.apply_command(&Command::SetRetention { retention_ms: RETENTION_MS }).unwrap();
    (0..3).for_each(|index| harness.publish_offer(index, create_offer(1, BUCKET_COUNT.into())).unwrap());
    harness.create_buckets(PAYER, 0..BUCKET_COUNT, [0, 1, 2]);
    harness.post_anchors(30);
    let first_index = harness.view().summary.frontier.size();
    let purchase = Purchase { buckets: (0..BUCKET_COUNT).map(get_bucket_id).collect(), ..create_purchase(0, 0, 60) };
    harness.execute_action(PAYER, MarketAction::Purchase(purchase)).unwrap();
    harness.post_anchors(9);
    let mut pruned_counts = Vec::new();
    for _ in 0..300 {
        harness.time_ms += 20;
        harness.apply_command(&Command::Tick).unwrap();
        pruned_counts
            .push(harness.view().summary.pruning.next_index.saturating_sub(first_index).min(BUCKET_COUNT.into()));
    }
    let get_max_count =
        |step_count| pruned_counts.windows(step_count + 1).map(|counts| counts[step_count] - counts[0]).max();
    assert!(get_max_count(1) <= Some(43) && get_max_count(50) <= Some(700), "{pruned_counts:?}");
    assert_eq!(pruned_counts.last(), Some(&BUCKET_COUNT.into()));
}

#[test]
fn a_migration_leaves_less_than_the_documented_size() {
    const MIGRATION_COUNT: u32 = 64;
    let mut harness = Harness::with_bucket();
    harness.apply_command(&Command::SetRetention { retention_ms: 3 * RETENTION_MS }).unwrap();
    harness.post_anchors(40);
    let initial_size = harness.count_stored_bytes();
    // 180 anchors per migration, as with 60 providers and 30,000 migrations a day.
    for epoch in 1..=MIGRATION_COUNT {
        let indexes = if epoch % 2 == 1 { [3, 4, 5] } else { [0, 1, 2] };
        harness.request_migration(epoch, Some(indexes)).unwrap();
        harness.post_anchors(7);
        let mut seal = create_seal(&harness.get_entry(0).record);
        (seal.checkpoint.size, seal.checkpoint.byte_count) = (1, 100);
        let target = harness.activate_with_seal(0, seal);
        harness.post_anchors(8);
        harness.report_step(target.primaries.0[0], MigrationStep::Confirm { bucket: target.bucket, epoch });
        harness.post_anchors(7);
        assert_eq!(indexes.map(|index| harness.pass_challenges(index)), [1; 3]);
        harness.post_anchors(8);
    }
    harness.post_anchors(40);
    let byte_count = (harness.count_stored_bytes() - initial_size) / MIGRATION_COUNT as usize;
    println!("{byte_count} bytes per migration");
    assert!(byte_count < 2000, "{byte_count}");
    let (view, mut others) = (harness.view(), Vec::new());
    for item in view.list_records(0..view.summary.pruning.next_index).unwrap() {
        match item.record {
            Record::Provider(_) | Record::Bucket(_) | Record::Migration(MigrationRecord::Activated { .. }) => {}
            record => others.push(record),
        }
    }
    assert!(matches!(others[..], [Record::Agreement(_)]), "{others:?}");
    // Each feed has the providers' records, and a primary's also has the last activation and the agreement.
    let lengths = [0, 3].map(|index| view.read_feed(&get_provider(index), 0, usize::MAX).unwrap().records.len());
    assert_eq!(lengths, [2, 0].map(|length| length + usize::from(PROVIDER_COUNT)));
}

#[test]
fn a_key_without_credits_adds_nothing() {
    let mut harness = Harness::with_bucket();
    let checkpoint = Checkpoint { round: 1, size: 1, byte_count: 100, ..Checkpoint::initial(get_bucket_id(0)) };
    harness.challenge_provider(0, &label_checkpoint(checkpoint, [0, 1].map(get_provider))).unwrap();
    let request = harness.view().get_audit_status(&get_provider(0), None).unwrap().challenges.remove(0).1.request;
    let (initial_size, sender) = (harness.count_stored_bytes(), create_key(0));
    for action in [
        MarketAction::Transfer { recipient: create_key(1), amount: Credits::ZERO },
        MarketAction::Transfer { recipient: PAYER, amount: Credits::ZERO },
        MarketAction::Purchase(Purchase { buckets: Vec::new(), ..create_purchase(0, 0, 0) }),
        MarketAction::Purchase(create_purchase(0, 0, 0)),
        MarketAction::Stake { provider: get_provider(0), amount: Credits::ZERO },
    ] {
        harness.apply_command(&harness.build_command(sender, action)).unwrap_err();
    }
    assert!(harness.create_buckets(sender, 1..2, [0, 1, 2])[0].is_some());
    harness.create_buckets(sender, 0..1, [0, 1, 2]);
    let action = AuditAction::OpenChallenges(vec![(request.clone(), true), (request, false)]);
    harness.apply_command(&Command::Audit(AuditCommand { sender, entropy: Digest([0; 32]), action })).unwrap();
    assert_eq!(harness.count_stored_bytes(), initial_size);
}

#[test]
fn a_provider_without_a_stake_and_an_owner_are_limited_to_their_allowances() {
    let mut harness = Harness::with_bucket();
    let (provider, operator) = (create_key(0), create_key(1));
    let mut register_provider = |port: &u16| {
        let previous_record_index = harness.view().get_provider(&provider).unwrap().map(|entry| entry.record_index);
        let registration = VerifiedRegistration {
            provider,
            operator,
            address: format!("localhost:{port}"),
            incarnation: 1,
            previous_record_index,
        };
        harness.apply_command(&Command::RegisterProvider(registration)).is_ok()
    };
    assert_eq!((0..5000).filter(|port| register_provider(port)).count(), 1024);
    assert_eq!((0..5000).filter(|_| harness.post_anchor(provider).is_ok()).count(), 256);
    let publish_offer = MarketAction::PublishOffer { provider, offer: create_offer(1, 1) };
    assert_eq!((0..5000).filter(|_| harness.execute_action(operator, publish_offer.clone()).is_ok()).count(), 256);

    for epoch in 1..=256 {
        harness.request_migration(epoch, Some([3, 4, 5])).unwrap();
        harness.request_migration(epoch, None).unwrap();
    }
    assert!(harness.request_migration(257, Some([3, 4, 5])).unwrap_err().contains("too many migrations"));
    harness.run_heartbeats(6 * 3_600_000, &[]);
    harness.request_migration(257, Some([3, 4, 5])).unwrap();
}

#[test]
fn an_account_pays_for_each_successful_operation_beyond_its_allowance() {
    let mut harness = Harness::new();
    let build_transfer = |amount| MarketAction::Transfer { recipient: PAYER, amount };
    (0..300).for_each(|_| harness.execute_action(PAYER, build_transfer(Credits(1))).unwrap());
    harness.execute_action(PAYER, build_transfer(INITIAL_BALANCE)).unwrap_err();
    assert_eq!(harness.get_balance(PAYER), INITIAL_BALANCE - OPERATION_FEE * (300 - 256));
}
