//! The fine and the suspension that version 1 of the rules imposed for a withheld entry. Only the replay of a log from
//! before version 2 runs this code.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::verdict::Sanction;
use bucketlog_proof::{Credits, Digest, ProviderId, PublicKey};

use crate::state::penalties::Demotion;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError, split_error};

const FINE: Credits = Credits::from_millis(10);
/// The uptime for which an operator's testimony counts.
const TESTIMONY_LIFETIME_MS: u64 = 3_600_000;
const MIN_OPERATOR_COUNT: usize = 3;

/// For each provider, the uptime at which each operator last testified that it withheld an entry.
const TESTIMONY_TIMES: Table<ProviderId, BTreeMap<PublicKey, u64>> = Table::new(TableId::TestimonyTimes);
/// The digests of the proposals for whose lapse the proposer has paid.
const PAID_PROPOSALS: Table<Digest, ()> = Table::new(TableId::PaidProposals);

impl<S: Store> Ledger<S> {
    /// Records the testimony of `peers` against `provider`. Returns true once a majority of the other operators that
    /// hold a bucket have given such testimony.
    pub(super) fn add_testimony_to_majority(
        &mut self,
        provider: &ProviderId,
        peers: &[ProviderId],
    ) -> Result<bool, StoreError> {
        let uptime_ms = self.summary.clock.uptime_ms;
        let mut times = TESTIMONY_TIMES.get(&self.store, provider)?.unwrap_or_default();
        times.retain(|_, time_ms| uptime_ms < *time_ms + TESTIMONY_LIFETIME_MS);
        let rows = peers.iter().filter_map(|peer| self.providers.get(peer));
        times.extend(rows.map(|row| (row.record.operator, uptime_ms)));
        TESTIMONY_TIMES.put(&mut self.store, provider, &times);
        let mut operators = BTreeSet::new();
        for row in self.providers.values().filter(|row| !row.penalties.is_evicted) {
            if self.view().get_custody(&row.record.provider)?.primary_count > 0 {
                operators.insert(row.record.operator);
            }
        }
        let majority_count = operators.len().saturating_sub(1) / 2 + 1;
        Ok(times.len() >= majority_count.max(MIN_OPERATOR_COUNT))
    }

    /// Takes the fine for `proposal`, once, from the operator's balance or else from the stake. Returns the held
    /// amount and the sanction.
    pub(super) fn take_fine(
        &mut self,
        provider: &ProviderId,
        proposal: &Digest,
    ) -> Result<(Credits, Sanction), StoreError> {
        let (Some(row), None) = (self.providers.get(provider), PAID_PROPOSALS.get(&self.store, proposal)?) else {
            return Ok((Credits::ZERO, Sanction::None));
        };
        let operator = row.record.operator;
        PAID_PROPOSALS.put(&mut self.store, proposal, &());
        let amount = match split_error(self.hold_credits(&operator, FINE))? {
            Ok(()) => FINE,
            Err(_) => self.slash_stake(provider, FINE)?,
        };
        let can_suspend = self.can_demote(provider, Demotion::Suspension);
        Ok((amount, if can_suspend { Sanction::Suspension } else { Sanction::None }))
    }
}
