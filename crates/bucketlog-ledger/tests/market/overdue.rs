//! The eviction of a provider with an overdue challenge, and its reversal.

use bucketlog_ledger::state::MarketRejection;
use bucketlog_proof::ProviderStatus;
use bucketlog_proof::market::MarketAction;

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
