//! The counts of a provider's faults, and when they lead to its avoidance.

use bucketlog_ledger::state::{AVOIDANCE_MS, Command, MAX_RECENT_DOWNTIME_MS};
use bucketlog_proof::audit::*;
use bucketlog_proof::market::{Cause, CauseCount, MarketAction, MarketOperation};
use bucketlog_proof::*;

use crate::audit_harness::*;
use crate::harness::ACCUSED;

/// Pairs of providers of which no two providers are in all.
const UNCOVERED_PAIRS: [[u32; 2]; 4] = [[1, 2], [2, 3], [1, 3], [4, 5]];

/// Creates a bucket of the accused provider and `peers`, and returns a checkpoint that `peers` have co-signed.
fn create_bucket(audits: &mut AuditHarness, peers: [u32; 2]) -> SignedCheckpoint {
    let (harness, parties) = (&audits.harness, audits.harness.parties.clone());
    let primaries = Primaries([ACCUSED, peers[0], peers[1]].map(|index| harness.get_id(index)));
    let bucket_index = harness.ledger.view().summary.frontier.size() as u32;
    let request = BucketRequest::sign(&parties.owner, &parties.network, bucket_index, primaries);
    let checkpoint = Checkpoint { bucket: request.bucket(), ..audits.checkpoint.checkpoint };
    let transaction = Transaction::sign(Operation::CreateBuckets(vec![request]), &parties.owner, &parties.network);
    audits.harness.execute_transaction(&transaction);
    audits.harness.sign_checkpoint(checkpoint, peers)
}

fn open_challenges(audits: &mut AuditHarness, pairs: &[[u32; 2]]) {
    for peers in pairs {
        let checkpoint = create_bucket(audits, *peers);
        audits
            .submit_requests(vec![ChallengeRequest { checkpoint, ..audits.build_request(ACCUSED, 1) }])
            .remove(0)
            .unwrap();
    }
}

fn is_avoided(audits: &AuditHarness) -> bool {
    audits.harness.get_listing(ACCUSED).faults.is_avoided()
}

#[test]
fn verdicts_without_a_penalty_are_counted_and_lead_to_avoidance_for_a_month() {
    let mut audits = AuditHarness::new();
    open_challenges(&mut audits, &UNCOVERED_PAIRS);
    audits.run_seconds(31);
    let listing = audits.harness.get_listing(ACCUSED);
    assert_eq!((listing.track_record.verdict_count, listing.finances.total_slashed), (4, Credits::ZERO));
    assert_eq!(listing.faults.causes, [CauseCount { cause: Cause::Uncommitted, count: 4, operator_count: 5 }]);
    assert!(listing.faults.is_avoided());
    audits.harness.time_ms += AVOIDANCE_MS;
    audits.run_seconds(1);
    assert!(!is_avoided(&audits));
}

#[test]
fn two_operators_cannot_cause_avoidance_in_any_number_of_buckets() {
    let mut audits = AuditHarness::new();
    let pairs = [[1, 2], [1, 3], [1, 4], [1, 5], [2, 3], [2, 4], [2, 5]];
    for _ in 0..3 {
        open_challenges(&mut audits, &pairs);
        audits.run_seconds(31);
    }
    assert_eq!((audits.list_failures().len(), is_avoided(&audits)), (21, false));
}

#[test]
fn one_outage_and_disk_loss_cause_no_avoidance_however_many_challenges_find_them() {
    let mut audits = AuditHarness::new();
    open_challenges(&mut audits, &UNCOVERED_PAIRS);
    audits.run_offline(ACCUSED, 40);
    audits.harness.declare_disk_loss(ACCUSED);
    let counts = audits.harness.get_listing(ACCUSED).faults.causes.into_iter().map(|item| (item.cause, item.count));
    assert_eq!(counts.collect::<Vec<_>>(), [(Cause::Offline, 4), (Cause::DiskLoss, 4)]);
    assert!(!is_avoided(&audits));
}

#[test]
fn disk_loss_after_each_challenge_causes_avoidance() {
    let mut audits = AuditHarness::new();
    for peers in UNCOVERED_PAIRS {
        assert!(!is_avoided(&audits));
        open_challenges(&mut audits, &[peers]);
        audits.harness.declare_disk_loss(ACCUSED);
        audits.finish_recovery(ACCUSED);
    }
    assert!(is_avoided(&audits));
}

#[test]
fn reports_of_undelivered_bytes_cause_avoidance_unless_a_partition_explains_them() {
    for is_partitioned in [false, true] {
        let mut audits = AuditHarness::new();
        let buckets = UNCOVERED_PAIRS.map(|peers| create_bucket(&mut audits, peers).checkpoint.bucket);
        audits.harness.stopped_indexes = (1..6).filter(|_| is_partitioned).collect();
        audits.run_seconds(10);
        audits.harness.stopped_indexes.clear();
        audits.run_seconds(100);
        for bucket in buckets {
            audits
                .execute_audit(ACCUSED, AuditOperation::ReportUndelivered(Loss { bucket, bytes: ALL_BYTES }))
                .unwrap();
        }
        assert_eq!(is_avoided(&audits), !is_partitioned);
    }
}

#[test]
fn provider_that_stays_offline_between_rare_heartbeats_is_avoided() {
    let mut audits = AuditHarness::new();
    let end_time_ms = audits.harness.time_ms + MAX_RECENT_DOWNTIME_MS;
    while !is_avoided(&audits) {
        for _ in 0..180 {
            audits.harness.time_ms += 1_500;
            audits.harness.ledger.apply(&Command::Tick, audits.harness.time_ms).unwrap();
        }
        audits.harness.run_ticks(500);
        assert!(audits.harness.time_ms < end_time_ms + MAX_RECENT_DOWNTIME_MS / 20);
    }
    assert!(audits.harness.time_ms > end_time_ms);
}

#[test]
fn repair_does_not_choose_an_avoided_provider() {
    let mut audits = AuditHarness::new();
    open_challenges(&mut audits, &UNCOVERED_PAIRS);
    audits.run_seconds(31);
    let parties = audits.harness.parties.clone();
    // These buckets are on providers 1 to 3.
    let bucket_indexes = (0..12).map(|index| 6_001 + 6 * index);
    bucket_indexes
        .clone()
        .for_each(|index| _ = audits.harness.execute_transaction(&parties.sign_creation(index..index + 1)));
    let action = MarketAction::Exit { provider: audits.harness.get_id(1) };
    let operation = Operation::Market(MarketOperation { nonce: 0, request_id: 0, action });
    audits.harness.execute_transaction(&parties.sign_operation(1, operation));
    audits.run_seconds(2);
    for bucket_index in bucket_indexes {
        let entry = audits.harness.ledger.view().get_bucket(&parties.get_bucket_id(bucket_index)).unwrap().unwrap();
        assert!(!entry.migration.target.unwrap().primaries.0.contains(&audits.harness.get_id(ACCUSED)));
    }
}

#[test]
fn entries_that_are_withheld_from_many_operators_cause_avoidance_and_no_fine() {
    let mut audits = AuditHarness::new();
    for (index, peers) in UNCOVERED_PAIRS.into_iter().chain([[1, 2]]).enumerate() {
        let bucket = create_bucket(&mut audits, peers).checkpoint.bucket;
        let harness = &mut audits.harness;
        let entry = Entry::new(bucket, EntryKind::Blob, WriteId([1; 16]), harness.writer, vec![1].into()).unwrap();
        let disputes = harness.sign_receipts(ACCUSED, &[entry], harness.time_ms - 30_000);
        harness.open_dispute(&disputes[0]).unwrap();
        peers.into_iter().for_each(|peer| harness.testify(peer, &disputes, true).unwrap());
        harness.run_ticks(11_000);
        let (verdict, lapse) = harness.get_verdict(&disputes[0]).unwrap();
        assert_eq!((verdict.get_cause(), verdict.is_penalty()), (Some(Cause::WithheldEntry), false));
        assert_eq!((is_avoided(&audits), lapse.exemption.is_none()), (index >= 3, index == 4));
        assert_eq!(audits.harness.get_provider(ACCUSED).status, ProviderStatus::Deprioritized);
    }
}

#[test]
fn uncommitted_verdicts_of_one_lag_period_a_month_lead_to_no_avoidance() {
    let mut audits = AuditHarness::new();
    for expected in [false, true] {
        audits.execute_audit(ACCUSED, AuditOperation::DeclareLag).unwrap();
        open_challenges(&mut audits, &UNCOVERED_PAIRS);
        audits.run_seconds(31);
        assert_eq!(is_avoided(&audits), expected);
        audits.finish_recovery(ACCUSED);
    }
}
