//! The eviction of a provider with an overdue challenge, and its reversal.

use bucketlog_ledger::state::{AuditAction, AuditCommand, Command, MarketRejection};
use bucketlog_proof::audit::{ByteRange, ExonerationScope};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::{Canonical, Digest, ProviderStatus};

use crate::harness::*;
use crate::migration::create_seal;

impl Harness {
    /// Lets the time from a challenge's verdict to its provider's eviction pass.
    pub fn run_until_eviction(&mut self) {
        self.run_heartbeats(self.view().summary.market.config.repair_delay_ms - 30_000, &[]);
    }
}

/// Provider 0 has just missed a challenge's deadline.
fn create_harness() -> Harness {
    let mut harness = Harness::with_bucket();
    let mut signed = create_seal(&harness.get_entry(0).record);
    signed.checkpoint.byte_count = 100;
    harness.challenge_provider(0, &signed).unwrap();
    harness.run_heartbeats(31_000, &[]);
    assert_eq!(harness.view().list_verdicts(0).unwrap().len(), 1);
    harness
}

#[test]
fn evicted_provider_keeps_the_challenged_copy_and_is_reinstated_by_its_answer() {
    let mut harness = create_harness();
    assert_eq!(harness.get_listing(0).record.status, ProviderStatus::Active);
    harness.run_until_eviction();
    harness.finish_migration(0);
    harness.run_heartbeats(10_000, &[]);
    assert_eq!(
        (harness.get_listing(0).record.status, harness.get_custody(0).retained_count),
        (ProviderStatus::Evicted, 1)
    );
    assert_eq!(harness.pass_challenges(0), 1);
    harness.run_heartbeats(1_000, &[]);
    let listing = harness.get_listing(0);
    assert_eq!((listing.record.status, listing.finances.stake), (ProviderStatus::Active, MIN_STAKE));
    assert!(listing.custody.is_empty());
}

#[test]
fn exit_does_not_free_the_stake_of_a_provider_with_an_overdue_challenge() {
    let (mut harness, provider) = (create_harness(), get_provider(0));
    harness.execute_action(get_operator(0), MarketAction::Exit { provider }).unwrap();
    harness.finish_migration(0);
    harness.run_heartbeats(10_000, &[]);
    harness.advance_days(8);
    let result = harness.execute_action(get_operator(0), MarketAction::Unstake { provider });
    assert_eq!(result, Err(MarketRejection::StillHoldsBuckets));
}

#[test]
fn new_epoch_does_not_void_an_overdue_challenge() {
    let mut harness = create_harness();
    harness.request_migration(1, Some([0, 1, 3])).unwrap();
    harness.finish_migration(0);
    harness.run_until_eviction();
    assert_eq!(harness.get_listing(0).record.status, ProviderStatus::Evicted);
}

/// Settles provider 0's overdue challenge with `loss_count` lost blobs of 1 MiB. Returns false if that is rejected.
fn settle_challenge(harness: &mut Harness, (epoch, indexes): (u32, [u8; 3]), loss_count: u64) -> bool {
    let (case, challenge) = harness.view().get_audit_status(&get_provider(0), None).unwrap().challenges.remove(0);
    let losses = (0..loss_count).map(|index| ByteRange { start: index << 20, end: (index + 1) << 20 }).collect();
    let scope = ExonerationScope { epoch, primaries: get_primaries(indexes), losses };
    let action = AuditAction::SettleOverdue { case, challenge: challenge.digest(), scope, has_samples: true };
    let command = AuditCommand { sender: get_provider(0), entropy: Digest([0; 32]), action };
    harness.apply_command(&Command::Audit(command)).is_ok()
}

#[test]
fn primary_settles_only_after_the_epoch_with_its_real_primaries_and_without_losses() {
    let mut harness = create_harness();
    assert!(!settle_challenge(&mut harness, (0, [0, 1, 2]), 0));
    harness.request_migration(1, Some([0, 1, 3])).unwrap();
    harness.finish_migration(0);
    for (scope, loss_count) in [((1, [0, 1, 4]), 0), ((2, [0, 1, 3]), 0), ((1, [0, 1, 3]), 1)] {
        assert!(!settle_challenge(&mut harness, scope, loss_count));
    }
    assert!(settle_challenge(&mut harness, (1, [0, 1, 3]), 0));
    harness.run_until_eviction();
    assert_eq!(harness.get_listing(0).record.status, ProviderStatus::Active);
}

#[test]
fn former_primary_is_slashed_only_for_more_losses_than_bad_blocks_explain() {
    for (loss_count, expected) in
        [(16, (ProviderStatus::Active, MIN_STAKE)), (17, (ProviderStatus::Evicted, MIN_STAKE / 2))]
    {
        let mut harness = create_harness();
        harness.run_until_eviction();
        harness.finish_migration(0);
        assert!(settle_challenge(&mut harness, (0, [0, 1, 2]), loss_count));
        harness.run_heartbeats(1_000, &[]);
        let listing = harness.get_listing(0);
        assert_eq!((listing.record.status, listing.finances.stake), expected);
    }
}
