//! Decides whether the primaries' testimony attributes a lapse to the receipt's issuer.
//!
//! Two primaries that do not vote make the third one's receipt lapse, and can then both say that it withheld the entry.
//! A provider that does withhold is reported by whichever operators it shares buckets with.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::verdict::Exemption;
use bucketlog_proof::{ProviderId, PublicKey};

use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError};

/// The uptime for which an operator's testimony counts.
const WITNESS_MEMORY_MS: u64 = 3_600_000;
/// More operators than the other primaries of one bucket have.
const MIN_WITNESS_COUNT: usize = 3;

/// For each provider, the uptime at which each operator last testified that it withheld an entry.
const WITNESSES: Table<ProviderId, BTreeMap<PublicKey, u64>> = Table::new(TableId::Witnesses);

impl<S: Store> Ledger<S> {
    /// Counts the testimony of `witnesses`, both other primaries of a bucket, against `provider`. Returns `None` once a
    /// majority of the other operators have given such testimony.
    pub(super) fn weigh_testimony(
        &mut self,
        provider: &ProviderId,
        witnesses: &[ProviderId],
    ) -> Result<Option<Exemption>, StoreError> {
        let uptime_ms = self.summary.clock.uptime_ms;
        let mut times = WITNESSES.get(&self.store, provider)?.unwrap_or_default();
        times.retain(|_, time_ms| uptime_ms < *time_ms + WITNESS_MEMORY_MS);
        let rows = witnesses.iter().filter_map(|witness| self.providers.get(witness));
        times.extend(rows.map(|row| (row.record.operator, uptime_ms)));
        WITNESSES.put(&mut self.store, provider, &times);
        // A registration costs nothing, so only operators that hold a bucket count.
        let mut operators = BTreeSet::new();
        for row in self.providers.values().filter(|row| !row.standing.is_evicted) {
            if self.view().get_custody(&row.record.provider)?.primary_count > 0 {
                operators.insert(row.record.operator);
            }
        }
        let majority_count = operators.len().saturating_sub(1) / 2 + 1;
        Ok((times.len() < majority_count.max(MIN_WITNESS_COUNT)).then_some(Exemption::FewWitnesses))
    }
}
