//! Decides whether a primary's answers show that it holds the blobs, or a peer may have supplied them.
//!
//! If the audited primary is faulty, both peers are honest, but either may be unreachable. If it is honest, one peer
//! may report anything. `journal/conclusive-audits.md` has the argument.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::fetch_authorization::LEASE_DURATION;

const MARGIN: Duration = Duration::from_secs(1);
/// A possession claim binds every peer this long after the ledger has shown it.
pub const CLAIM_DELAY: Duration = LEASE_DURATION.saturating_add(MARGIN);

/// One provider's record of a peer's fetches in one bucket. Both values also change when the provider restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FetchCounters {
    /// Changes whenever the provider supplies the peer with entries.
    pub supplied: u64,
    /// Changes whenever the provider or the third primary does so without the ledger.
    pub supplied_in_outage: u64,
}

/// What an auditor knows about one primary of one bucket, before or after its answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SupplyObservation {
    /// The unverified reports of the two other primaries. `None` if one did not answer.
    pub counters: [Option<FetchCounters>; 2],
    /// The bucket's highest opened epoch, if the ledger shows that only its primaries hold a copy.
    pub settled_epoch: Option<u32>,
    /// The `start_uptime_ms` of the primary's possession claim. Before the answers, that claim must bind every peer.
    pub claim_uptime_ms: Option<u64>,
}

/// Why an auditor cannot rule out that a primary fetched the blobs with which it answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PossibleSupply {
    #[error("it answered, but may have fetched the blobs from a peer, and has not claimed on the ledger to hold them")]
    NoClaim,
    #[error("it answered, but restarted or declared a loss during the audit, or the ledger did not answer")]
    ClaimEnded,
    #[error("it answered, but neither peer ruled out that it fetched the blobs during an outage of the ledger")]
    Outage,
}

impl SupplyObservation {
    /// Returns true if the peers' reports alone can rule out a supply.
    pub fn has_all_reports(&self) -> bool {
        self.settled_epoch.is_some() && self.counters.iter().all(Option::is_some)
    }

    /// Checks that no honest provider has supplied the audited bytes between `self` and `end`.
    pub fn check_no_supply(&self, end: &Self) -> Result<(), PossibleSupply> {
        let count_unchanged = |get_value: fn(FetchCounters) -> u64| {
            let pairs = self.counters.into_iter().zip(end.counters).filter_map(|(start, end)| start.zip(end));
            pairs.filter(|(start, end)| get_value(*start) == get_value(*end)).count()
        };
        let is_settled = self.settled_epoch.is_some() && self.settled_epoch == end.settled_epoch;
        if is_settled && count_unchanged(|counters| counters.supplied) == 2 {
            Ok(())
        } else if self.claim_uptime_ms.is_none() {
            Err(PossibleSupply::NoClaim)
        } else if self.claim_uptime_ms != end.claim_uptime_ms {
            Err(PossibleSupply::ClaimEnded)
        } else if count_unchanged(|counters| counters.supplied_in_outage) == 0 {
            Err(PossibleSupply::Outage)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INITIAL: Option<FetchCounters> = Some(FetchCounters { supplied: 0, supplied_in_outage: 0 });
    const SUPPLIED: Option<FetchCounters> = Some(FetchCounters { supplied: 1, supplied_in_outage: 0 });
    const WITNESSED: Option<FetchCounters> = Some(FetchCounters { supplied: 0, supplied_in_outage: 1 });
    const SUPPLIED_IN_OUTAGE: Option<FetchCounters> = Some(FetchCounters { supplied: 1, supplied_in_outage: 1 });

    fn check_reports(counters: [Option<FetchCounters>; 2], claims: [Option<u64>; 2]) -> Result<(), PossibleSupply> {
        let start = SupplyObservation { counters: [INITIAL; 2], settled_epoch: Some(0), claim_uptime_ms: claims[0] };
        start.check_no_supply(&SupplyObservation { counters, claim_uptime_ms: claims[1], ..start })
    }

    #[test]
    fn no_report_of_one_peer_denies_a_pass_to_a_primary_with_a_claim() {
        for report in [None, SUPPLIED, WITNESSED, SUPPLIED_IN_OUTAGE] {
            assert_eq!(check_reports([report, INITIAL], [Some(1); 2]), Ok(()));
            assert_eq!(check_reports([INITIAL, report], [Some(1); 2]), Ok(()));
        }
    }

    #[test]
    fn silence_of_the_supplier_does_not_hide_a_fetch() {
        assert_eq!(check_reports([INITIAL; 2], [None; 2]), Ok(()));
        for report in [None, SUPPLIED] {
            assert_eq!(check_reports([report, INITIAL], [None, Some(1)]), Err(PossibleSupply::NoClaim));
            for end_claim in [None, Some(2)] {
                assert_eq!(check_reports([report, INITIAL], [Some(1), end_claim]), Err(PossibleSupply::ClaimEnded));
            }
        }
        for reports in [[None, WITNESSED], [SUPPLIED_IN_OUTAGE, WITNESSED], [SUPPLIED_IN_OUTAGE, None], [None; 2]] {
            assert_eq!(check_reports(reports, [Some(1); 2]), Err(PossibleSupply::Outage));
        }
    }

    #[test]
    fn reports_do_not_suffice_while_other_providers_hold_the_bucket() {
        let create = |settled_epoch| SupplyObservation { counters: [INITIAL; 2], settled_epoch, claim_uptime_ms: None };
        for (start, end) in [(None, None), (Some(0), None), (Some(0), Some(1))] {
            assert_eq!(create(start).check_no_supply(&create(end)), Err(PossibleSupply::NoClaim));
        }
    }
}
