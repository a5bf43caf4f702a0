//! Deprioritization of a provider that is absent from the rounds that the ledger decides.

use bucketlog_ledger::state::{
    ABSENCE_INTERVAL_MS, Command, MIN_ABSENT_INTERVAL_COUNT, MIN_ABSENT_ROUND_COUNT, SUSPENSION_MS, VerifiedSubmission,
};
use bucketlog_proof::ProviderStatus;

use crate::harness::{Harness, PROVIDER_COUNT};

/// For `interval_count` intervals, has rounds of each bucket of `bucket_indexes` decided without its first primary.
/// `sender_offsets` select the primaries that submit them.
fn decide_rounds(harness: &mut Harness, bucket_indexes: &[u32], sender_offsets: &[u32], interval_count: u32) {
    for _ in 0..interval_count {
        for (round_index, &bucket_index) in
            (0..MIN_ABSENT_ROUND_COUNT).flat_map(|round| bucket_indexes.iter().map(move |bucket| (round, bucket)))
        {
            let value = harness.parties.build_value(bucket_index, harness.time_ms + u64::from(round_index));
            let supporters = Some([1, 2].map(|offset| (harness.get_id(bucket_index + offset), 1)));
            let sender = harness.get_id(bucket_index + sender_offsets[round_index as usize % sender_offsets.len()]);
            let command = Command::SubmitRounds { sender, submissions: vec![VerifiedSubmission { value, supporters }] };
            harness.ledger.apply(&command, harness.time_ms).unwrap();
        }
        harness.run_ticks(ABSENCE_INTERVAL_MS);
    }
}

#[test]
fn lasting_absence_deprioritizes_for_twice_as_long_each_time() {
    let mut harness = Harness::new();
    for duration_ms in [SUSPENSION_MS, 2 * SUSPENSION_MS] {
        decide_rounds(&mut harness, &[0], &[1, 2], MIN_ABSENT_INTERVAL_COUNT);
        harness.run_ticks(duration_ms - ABSENCE_INTERVAL_MS - 500);
        assert_eq!(harness.get_provider(0).status, ProviderStatus::Deprioritized);
        assert!(harness.get_provider(0).status.accepts_buckets());
        harness.run_ticks(500);
        assert_eq!(harness.get_provider(0).status, ProviderStatus::Active);
    }
    assert_eq!(harness.ledger.view().list_verdicts(0).unwrap(), []);
}

#[test]
fn one_operator_a_short_absence_or_a_restart_deprioritizes_nobody() {
    let mut harness = Harness::new();
    decide_rounds(&mut harness, &[0], &[1], 2 * MIN_ABSENT_INTERVAL_COUNT);
    decide_rounds(&mut harness, &[0], &[1, 2], MIN_ABSENT_INTERVAL_COUNT - 1);
    harness.run_ticks(ABSENCE_INTERVAL_MS);
    harness.stopped_indexes = vec![0];
    decide_rounds(&mut harness, &[0], &[1, 2], MIN_ABSENT_INTERVAL_COUNT);
    harness.stopped_indexes.clear();
    decide_rounds(&mut harness, &[0], &[1, 2], MIN_ABSENT_INTERVAL_COUNT - 1);
    assert_eq!(harness.get_provider(0).status, ProviderStatus::Active);
}

#[test]
fn general_overload_deprioritizes_at_most_a_third_of_the_providers() {
    let mut harness = Harness::new();
    harness.execute_transaction(&harness.parties.sign_creation(1..PROVIDER_COUNT));
    decide_rounds(&mut harness, &Vec::from_iter(0..PROVIDER_COUNT), &[1, 2], 2 * MIN_ABSENT_INTERVAL_COUNT);
    let is_deprioritized = |index: &u32| harness.get_provider(*index).status == ProviderStatus::Deprioritized;
    assert_eq!((0..PROVIDER_COUNT).filter(is_deprioritized).count(), 2);
}

#[test]
fn absence_must_be_an_eighth_of_the_median_providers_rounds() {
    let busy_count = 8 * (MIN_ABSENT_ROUND_COUNT + 1);
    for (checkpoint_counts, expected) in [
        ([busy_count; PROVIDER_COUNT as usize], ProviderStatus::Active),
        ([u32::MAX, 160, 160, 160, 160, 160], ProviderStatus::Deprioritized),
    ] {
        let mut harness = Harness::new();
        for _ in 0..2 * MIN_ABSENT_INTERVAL_COUNT {
            for (index, checkpoint_count) in (0..).zip(checkpoint_counts) {
                let anchor = harness.parties.build_anchor(index, checkpoint_count);
                harness.ledger.apply(&Command::PostAnchor(anchor), harness.time_ms).unwrap();
            }
            decide_rounds(&mut harness, &[0], &[1, 2], 1);
        }
        assert_eq!(harness.get_provider(0).status, expected);
    }
}
