//! Challenges that outlast their epoch, release challenges that a permission to fetch voids, and possession claims.

use bucketlog_ledger::state::{AuditAction, Command, MarketRejection};
use bucketlog_proof::audit::{ByteRange, ExonerationScope, Loss};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::{AnchorRecord, BatchPosition, Canonical, Digest, MigrationStep, ProviderStatus};
use bucketlog_rpc::ledger::AuditStatus;

use crate::harness::*;
use crate::migration::create_seal;
use crate::release::declare_disk_loss;

const POSITION: BatchPosition = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };

fn get_status(harness: &Harness, index: u8) -> AuditStatus {
    harness.view().get_audit_status(&get_provider(index), Some(get_bucket_id(0))).unwrap()
}

fn count_verdicts(harness: &Harness) -> usize {
    harness.view().list_verdicts(0).unwrap().len()
}

fn declare_loss(harness: &mut Harness, index: u8) {
    let loss = Loss { bucket: get_bucket_id(0), bytes: ByteRange { start: 0, end: 100 } };
    harness.execute_audit(get_provider(index), AuditAction::DeclareLoss(loss));
}

pub fn open_challenges(harness: &mut Harness, challenge_count: usize) {
    let mut signed = create_seal(&harness.get_entry(0).record);
    signed.checkpoint.byte_count = 100;
    (0..challenge_count).for_each(|_| harness.challenge_provider(0, &signed).unwrap());
}

/// Provider 0 is liable for `challenge_count` challenges, of which 16 run, and provider `exiting_index` is replaced.
fn exit_during_challenges(challenge_count: usize, exiting_index: u8) -> Harness {
    let mut harness = Harness::with_bucket();
    // Earlier challenges would postpone the exit of provider 0.
    harness.start_exit(exiting_index);
    open_challenges(&mut harness, challenge_count);
    harness.run_heartbeats(2_000, &[]);
    harness.finish_migration(0);
    harness.run_heartbeats(2_000, &[]);
    harness
}

#[test]
fn exit_does_not_cancel_a_liable_challenge() {
    let mut harness = exit_during_challenges(1, 0);
    harness.run_heartbeats(30_000, &[]);
    assert_eq!(count_verdicts(&harness), 1);
    let result = harness.execute_action(get_operator(0), MarketAction::Unstake { provider: get_provider(0) });
    assert_eq!(result, Err(MarketRejection::StillHoldsBuckets));
    harness.run_until_eviction();
    assert_eq!(harness.get_listing(0).record.status, ProviderStatus::Evicted);
}

#[test]
fn former_primary_is_released_once_it_has_passed_its_running_and_queued_challenges() {
    let mut harness = exit_during_challenges(17, 0);
    for expected_count in [16, 1] {
        assert_eq!(harness.get_custody(0).retained_count, 1);
        let challenges = get_status(&harness, 0).challenges;
        assert!(challenges.iter().all(|(_, challenge)| challenge.primaries == get_primaries([0, 1, 2])));
        assert_eq!(harness.pass_challenges(0), expected_count);
    }
    assert!(harness.get_custody(0).is_empty());
    assert_eq!(count_verdicts(&harness), 0);
}

#[test]
fn offline_former_primary_is_released_without_a_slash_after_the_repair_delay() {
    let mut harness = exit_during_challenges(1, 0);
    harness.run_heartbeats(40_000, &[0]);
    assert_eq!((count_verdicts(&harness), harness.get_custody(0).retained_count), (1, 1));
    harness.run_heartbeats(harness.view().summary.market.config.repair_delay_ms, &[0]);
    assert!(harness.get_custody(0).is_empty());
    assert_eq!(harness.get_listing(0).finances.stake, MIN_STAKE);
}

fn settle_challenge(harness: &mut Harness, scope: ExonerationScope) {
    let (case, challenge) = get_status(harness, 0).challenges.remove(0);
    let action = AuditAction::SettleOverdue { case, challenge: challenge.digest(), scope, has_samples: true };
    harness.execute_audit(get_provider(0), action);
    assert_eq!(get_status(harness, 0).challenges, []);
}

#[test]
fn continuing_primary_passes_a_running_challenge_with_its_later_epoch() {
    let mut harness = exit_during_challenges(1, 1);
    let primaries = harness.get_entry(0).record.primaries;
    settle_challenge(&mut harness, ExonerationScope { epoch: 1, primaries, losses: Vec::new() });
    harness.run_heartbeats(40_000, &[]);
    assert_eq!(count_verdicts(&harness), 0);
}

#[test]
fn loss_that_a_challenge_of_an_ended_epoch_finds_is_a_verdict() {
    let mut harness = exit_during_challenges(1, 1);
    declare_loss(&mut harness, 0);
    assert_eq!(count_verdicts(&harness), 1);
    let mut harness = exit_during_challenges(1, 0);
    let losses = vec![ByteRange { start: 0, end: 100 }];
    settle_challenge(&mut harness, ExonerationScope { epoch: 0, primaries: get_primaries([0, 1, 2]), losses });
    assert_eq!(count_verdicts(&harness), 1);
    assert!(harness.get_custody(0).is_empty());
}

/// Only provider 3, which has not confirmed its copy, must still pass its release challenge.
fn start_release() -> Harness {
    let mut harness = Harness::with_bucket();
    let mut seal = create_seal(&harness.get_entry(0).record);
    (seal.checkpoint.size, seal.checkpoint.byte_count) = (1, 100);
    harness.request_migration(1, Some([3, 1, 2])).unwrap();
    harness.activate_with_seal(0, seal);
    harness
}

fn confirm_copy(harness: &mut Harness) {
    harness.report_step(get_provider(3), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch: 1 });
}

fn assert_next_answer_releases(harness: &mut Harness) {
    assert_eq!(harness.get_custody(0).retained_count, 1);
    assert_eq!(harness.pass_challenges(3), 1);
    assert_eq!(harness.get_custody(0).retained_count, 0);
}

#[test]
fn migration_by_the_owner_is_proven_with_64_samples_of_the_confirmed_bytes() {
    let mut harness = start_release();
    assert_eq!(get_status(&harness, 3).confirmed_byte_count, 0);
    confirm_copy(&mut harness);
    let status = get_status(&harness, 3);
    assert_eq!((status.confirmed_byte_count, status.challenges[0].1.request.sample_count), (100, 64));
    let (case, challenge) = &status.challenges[0];
    assert_eq!(challenge.list_entry_positions(case).len(), 64);
}

#[test]
fn release_challenge_waits_until_a_declared_loss_has_expired() {
    let mut harness = start_release();
    declare_loss(&mut harness, 3);
    confirm_copy(&mut harness);
    harness.run_heartbeats(59_000, &[]);
    assert_eq!(harness.pass_challenges(3), 0);
    harness.run_heartbeats(2_000, &[]);
    assert_next_answer_releases(&mut harness);
}

#[test]
fn release_challenge_waits_for_the_recovery_of_a_copy_that_was_lost_after_the_activation() {
    let mut harness = start_release();
    declare_disk_loss(&mut harness, 3);
    confirm_copy(&mut harness);
    let status = get_status(&harness, 3);
    assert_eq!((status.confirmed_byte_count, status.challenges.len()), (0, 0));
    let record_index = status.recovery.unwrap().record_index;
    harness.execute_audit(get_provider(3), AuditAction::FinishRecovery { record_index });
    assert_next_answer_releases(&mut harness);
}

/// Returns the time at which the release challenge of provider 3 started. It has been answered a second later.
fn answer_release_challenge(harness: &mut Harness) -> u64 {
    harness.run_heartbeats(2_000, &[]);
    confirm_copy(harness);
    let start_time_ms = get_status(harness, 3).time_ms;
    harness.run_heartbeats(1_000, &[]);
    assert_eq!(harness.answer_challenges(3), 1);
    start_time_ms
}

fn report_no_supply(harness: &mut Harness, index: u8, since_time_ms: u64) {
    let end_index = get_status(harness, index).supply_report_index.unwrap();
    harness.execute_audit(get_provider(index), AuditAction::ReportNoOutageSupply { since_time_ms, end_index });
}

#[test]
fn release_challenge_that_overlaps_a_supply_in_an_outage_is_repeated_once() {
    // The second peer may be down.
    for reporting_indexes in [&[1, 2][..], &[1]] {
        let mut harness = start_release();
        let start_time_ms = answer_release_challenge(&mut harness);
        reporting_indexes.iter().for_each(|index| report_no_supply(&mut harness, *index, start_time_ms));
        assert_next_answer_releases(&mut harness);
    }
}

#[test]
fn false_report_of_one_peer_does_not_delay_the_release_or_repeat_challenges_after_it() {
    let mut harness = start_release();
    let start_time_ms = answer_release_challenge(&mut harness);
    report_no_supply(&mut harness, 1, u64::MAX);
    report_no_supply(&mut harness, 2, start_time_ms - 1);
    assert_eq!((harness.get_custody(0).retained_count, harness.answer_challenges(3)), (0, 1));
    report_no_supply(&mut harness, 1, u64::MAX);
    assert_eq!(harness.answer_challenges(3), 0);
    assert!((0..4).all(|index| get_status(&harness, index).supply_report_index.is_none()));
}

#[test]
fn only_a_report_that_a_peer_made_after_the_answer_releases() {
    let mut harness = start_release();
    answer_release_challenge(&mut harness);
    let history_size = get_status(&harness, 1).supply_report_index.unwrap();
    // These are the former primary, the challenged one, and reports of a peer that the network has delayed.
    for (index, end_index) in [(0, u64::MAX), (3, u64::MAX), (1, 0), (1, history_size - 1)] {
        harness.execute_audit(get_provider(index), AuditAction::ReportNoOutageSupply { since_time_ms: 0, end_index });
        assert_eq!(harness.get_custody(0).retained_count, 1);
    }
    report_no_supply(&mut harness, 1, 0);
    assert_eq!((harness.get_custody(0).retained_count, get_status(&harness, 2).supply_report_index), (0, None));
}

#[test]
fn answer_does_not_release_while_both_peers_are_offline() {
    let mut harness = start_release();
    harness.run_heartbeats(2_000, &[]);
    confirm_copy(&mut harness);
    // Providers 1 and 2 supply any entry while neither reaches the ledger.
    harness.run_heartbeats(20_000, &[1, 2]);
    assert_eq!(harness.get_custody(0).retained_count, 1);
    harness.pass_challenges(3);
    let retained_count = harness.get_custody(0).retained_count;
    assert_eq!(retained_count, 1, "the former primary was released while both peers were offline");
}

#[test]
fn possession_claim_lasts_until_a_declared_loss_a_restart_or_its_expiry() {
    let mut harness = Harness::with_bucket();
    harness.run_heartbeats(1_000, &[]);
    let claim_bytes = |harness: &mut Harness, position, byte_count| {
        let byte_counts = vec![(get_bucket_id(0), byte_count)];
        harness.execute_audit(get_provider(0), AuditAction::ClaimPossession { position, byte_counts });
        get_status(harness, 0).claims.pop()
    };
    let first = claim_bytes(&mut harness, POSITION, 100).unwrap();
    harness.run_heartbeats(1_000, &[]);
    assert_eq!(claim_bytes(&mut harness, POSITION, 50), Some(first));
    // The second declaration repeats a loss that is still listed.
    for _ in 0..2 {
        declare_loss(&mut harness, 0);
        assert_eq!(get_status(&harness, 0).claims, []);
        assert!(claim_bytes(&mut harness, POSITION, 100).unwrap().start_uptime_ms > first.start_uptime_ms);
    }
    harness.run_heartbeats(3_600_000, &[]);
    assert_eq!(get_status(&harness, 0).claims, []);
    claim_bytes(&mut harness, POSITION, 100).unwrap();
    let position = BatchPosition { boot_id: 2, ..POSITION };
    let anchor = AnchorRecord { provider: get_provider(0), position, checkpoint_count: 0, root: Digest([0; 32]) };
    harness.apply_command(&Command::PostAnchor(anchor)).unwrap();
    assert_eq!(claim_bytes(&mut harness, POSITION, 100), None);
}

#[test]
fn later_claims_end_no_earlier_one_and_only_a_complete_list_permits_a_lease() {
    let mut harness = Harness::with_offers();
    (0..3).for_each(|index| harness.publish_offer(index, create_offer(1, 1025)).unwrap());
    assert_eq!(harness.create_buckets(PAYER, 0..1025, [0, 1, 2]).into_iter().flatten().next(), None);
    let claim_buckets = |harness: &mut Harness, indexes: std::ops::Range<u32>| {
        let byte_counts = indexes.map(|index| (get_bucket_id(index), 100)).collect();
        harness.execute_audit(get_provider(0), AuditAction::ClaimPossession { position: POSITION, byte_counts });
    };
    let count_claims = |harness: &mut Harness| {
        harness.execute_audit(get_provider(0), AuditAction::DeclareLag);
        let status = get_status(harness, 0);
        (status.claims.len(), status.has_all_claims)
    };
    harness.run_heartbeats(1_000, &[]);
    claim_buckets(&mut harness, 0..1024);
    // The provider is not a primary of this bucket.
    claim_buckets(&mut harness, 2000..2001);
    assert_eq!(count_claims(&mut harness), (1024, true));
    harness.run_heartbeats(60_000, &[]);
    claim_buckets(&mut harness, 1023..1025);
    assert_eq!(count_claims(&mut harness), (1, false));
    for (duration_ms, expected_count) in [(3_550_000, 2), (60_000, 0)] {
        harness.run_heartbeats(duration_ms, &[]);
        assert_eq!(count_claims(&mut harness), (expected_count, true));
    }
}

#[test]
fn exonerated_former_primary_is_released_without_a_verdict() {
    let mut harness = exit_during_challenges(1, 0);
    let (case, challenge) = get_status(&harness, 0).challenges.remove(0);
    harness.execute_audit(get_provider(0), AuditAction::Exonerate { case, challenge: challenge.digest() });
    harness.run_heartbeats(60_000, &[]);
    assert_eq!((count_verdicts(&harness), harness.get_custody(0).retained_count), (0, 0));
    assert_eq!(harness.view().get_supply().unwrap().held, bucketlog_proof::Credits::ZERO);
}

/// Provider 0 has exonerated itself from a challenge, and then begun to exit.
fn exit_after_exoneration() -> Harness {
    let mut harness = Harness::with_bucket();
    open_challenges(&mut harness, 1);
    let (case, challenge) = get_status(&harness, 0).challenges.remove(0);
    harness.execute_audit(get_provider(0), AuditAction::Exonerate { case, challenge: challenge.digest() });
    harness.start_exit(0);
    harness
}

pub fn is_repair_open(harness: &Harness) -> bool {
    harness.get_entry(0).migration.target.is_some()
}

#[test]
fn exit_waits_for_the_verdict_of_an_earlier_challenge_without_liability() {
    for offline_indexes in [&[][..], &[0]] {
        let mut harness = exit_after_exoneration();
        harness.run_heartbeats(28_000, offline_indexes);
        assert!(!is_repair_open(&harness));
        harness.run_heartbeats(10_000, offline_indexes);
        assert_eq!((count_verdicts(&harness), is_repair_open(&harness)), (1, true));
    }
}

#[test]
fn exiting_primary_that_catches_up_gets_no_verdict_and_later_challenges_do_not_delay_it() {
    let mut harness = exit_after_exoneration();
    harness.run_heartbeats(20_000, &[]);
    assert_eq!((is_repair_open(&harness), harness.pass_challenges(0)), (false, 1));
    open_challenges(&mut harness, 1);
    harness.run_heartbeats(6_000, &[]);
    assert_eq!((count_verdicts(&harness), is_repair_open(&harness)), (0, true));
}

#[test]
fn exit_that_waits_for_a_replacement_also_waits_for_a_challenge_that_is_opened_meanwhile() {
    let mut harness = Harness::with_bucket();
    (3..6).for_each(|index| harness.publish_offer(index, create_offer(1, 0)).unwrap());
    harness.start_exit(0);
    harness.run_heartbeats(6_000, &[]);
    open_challenges(&mut harness, 1);
    let (case, challenge) = get_status(&harness, 0).challenges.remove(0);
    harness.execute_audit(get_provider(0), AuditAction::Exonerate { case, challenge: challenge.digest() });
    harness.publish_offer(3, create_offer(1, 10)).unwrap();
    harness.run_heartbeats(28_000, &[]);
    assert!(!is_repair_open(&harness));
    harness.run_heartbeats(10_000, &[]);
    assert_eq!((count_verdicts(&harness), is_repair_open(&harness)), (1, true));
}

#[test]
fn challenge_that_waits_for_a_recovery_does_not_delay_an_exit() {
    let mut harness = Harness::with_bucket();
    declare_disk_loss(&mut harness, 0);
    open_challenges(&mut harness, 1);
    harness.start_exit(0);
    assert_eq!((get_status(&harness, 0).queued_count, is_repair_open(&harness)), (1, true));
}
