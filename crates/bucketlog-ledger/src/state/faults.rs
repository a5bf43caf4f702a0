//! Counts each provider's faults, and decides which providers are avoided. See `docs/reference/accountability.md`.
//!
//! A bucket's other primaries can cause a verdict against an honest provider, and at times one of them suffices. So a
//! provider is avoided only once no two operators can have caused all of its recent verdicts.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::{Cause, CauseCount, DAY_MS, FaultRecord, MONTH_MS};
use bucketlog_proof::{BucketId, Primaries, ProviderId, PublicKey};

use super::store::{Table, TableId};
use super::{Ledger, Store, StoreError, View};

/// How long a verdict counts toward avoidance, and how long avoidance lasts after the latest one.
pub const AVOIDANCE_MS: u64 = MONTH_MS;
/// The most operator pairs that a provider's row keeps. Three can suffice for avoidance.
const MAX_PAIR_COUNT: usize = 32;
/// A provider is avoided while its recent downtime exceeds this. An offline provider is not audited.
pub const MAX_RECENT_DOWNTIME_MS: u64 = DAY_MS;
/// Recent downtime falls by the elapsed time divided by this.
const DOWNTIME_DECAY_DIVISOR: u64 = 30;

const FAULTS: Table<ProviderId, FaultRow> = Table::new(TableId::Faults);
/// The operators that are counted in a provider's row, for one cause and, under `None`, for all causes.
const FAULT_OPERATORS: Table<(ProviderId, Option<Cause>, PublicKey), ()> = Table::new(TableId::FaultOperators);
/// The ledger time until which each provider is avoided. It is one row, because each repair reads it.
const AVOIDED: Table<(), BTreeMap<ProviderId, u64>> = Table::new(TableId::AvoidedProviders);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct FaultRow {
    causes: Vec<CauseCount>,
    operator_count: u32,
    /// The sorted operators of the other primaries in each verdict that counts toward avoidance, with the ledger time
    /// of the latest such verdict. The oldest is first.
    pairs: VecDeque<([PublicKey; 2], u64)>,
    /// The ledger time at which the recent downtime reaches zero.
    downtime_end_ms: u64,
}

/// The bucket in which a fault occurred.
#[derive(Clone, Copy)]
pub(super) struct FaultContext {
    pub bucket: BucketId,
    pub primaries: Primaries,
    /// False if an outage, an overload or a crash that is already counted can explain the fault.
    pub counts_toward_avoidance: bool,
}

impl<S: Store> Ledger<S> {
    /// Adds a fault to the record of `provider`. `context` is `None` if the ledger does not know the bucket.
    pub(super) fn count_fault(
        &mut self,
        provider: &ProviderId,
        cause: Cause,
        context: Option<FaultContext>,
    ) -> Result<(), StoreError> {
        let mut row = FAULTS.get(&self.store, provider)?.unwrap_or_default();
        let index = row.causes.iter().position(|item| item.cause == cause).unwrap_or_else(|| {
            row.causes.push(CauseCount { cause, count: 0, operator_count: 0 });
            row.causes.len() - 1
        });
        row.causes[index].count += 1;
        let pair = context.and_then(|context| self.get_peer_operators(provider, &context.primaries));
        for operator in pair.into_iter().flatten() {
            row.causes[index].operator_count += u32::from(self.insert_operator((*provider, Some(cause), operator))?);
            row.operator_count += u32::from(self.insert_operator((*provider, None, operator))?);
        }
        // Until a primary confirms its copy, it may lack entries that the primaries of an earlier epoch withheld.
        if let Some((pair, context)) = pair.zip(context)
            && context.counts_toward_avoidance
            && !self.view().is_unconfirmed(&context.bucket, provider)?
        {
            let time_ms = self.summary.clock.time_ms;
            row.pairs.retain(|(other, other_time_ms)| *other != pair && time_ms < other_time_ms + AVOIDANCE_MS);
            if row.pairs.len() == MAX_PAIR_COUNT {
                row.pairs.pop_front();
            }
            row.pairs.push_back((pair, time_ms));
            if !has_vertex_cover(&row.pairs.iter().map(|(pair, _)| *pair).collect::<Vec<_>>(), 2) {
                self.avoid_provider(provider, time_ms + AVOIDANCE_MS)?;
            }
        }
        FAULTS.put(&mut self.store, provider, &row);
        Ok(())
    }

    /// Adds `duration_ms` to the recent downtime of `provider`.
    pub(super) fn count_downtime(&mut self, provider: &ProviderId, duration_ms: u64) -> Result<(), StoreError> {
        let (mut row, time_ms) = (FAULTS.get(&self.store, provider)?.unwrap_or_default(), self.summary.clock.time_ms);
        let tolerated_ms = MAX_RECENT_DOWNTIME_MS * DOWNTIME_DECAY_DIVISOR;
        let end_ms = row.downtime_end_ms.max(time_ms).saturating_add(duration_ms * DOWNTIME_DECAY_DIVISOR);
        row.downtime_end_ms = end_ms.min(time_ms + tolerated_ms + AVOIDANCE_MS);
        FAULTS.put(&mut self.store, provider, &row);
        if row.downtime_end_ms > time_ms + tolerated_ms {
            self.avoid_provider(provider, row.downtime_end_ms - tolerated_ms)?;
        }
        Ok(())
    }

    fn avoid_provider(&mut self, provider: &ProviderId, end_time_ms: u64) -> Result<(), StoreError> {
        let mut avoided = self.view().list_avoided_providers()?;
        let stored_time_ms = avoided.entry(*provider).or_default();
        *stored_time_ms = end_time_ms.max(*stored_time_ms);
        AVOIDED.put(&mut self.store, &(), &avoided);
        Ok(())
    }

    /// Returns false if the row already exists.
    fn insert_operator(&mut self, key: (ProviderId, Option<Cause>, PublicKey)) -> Result<bool, StoreError> {
        let is_new = FAULT_OPERATORS.get(&self.store, &key)?.is_none();
        if is_new {
            FAULT_OPERATORS.put(&mut self.store, &key, &());
        }
        Ok(is_new)
    }

    /// Returns `None` if `provider` is not one of `primaries`.
    fn get_peer_operators(&self, provider: &ProviderId, primaries: &Primaries) -> Option<[PublicKey; 2]> {
        let index = primaries.get_index(provider).ok()?;
        let [first, second] = [1, 2].map(|offset| self.providers.get(&primaries.0[(index + offset) % 3]));
        let mut pair = [first?.record.operator, second?.record.operator];
        pair.sort_unstable();
        Some(pair)
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the providers that are avoided now, each with the ledger time at which that ends.
    pub(super) fn list_avoided_providers(&self) -> Result<BTreeMap<ProviderId, u64>, StoreError> {
        let mut avoided = AVOIDED.get(self.store, &())?.unwrap_or_default();
        avoided.retain(|_, end_time_ms| *end_time_ms > self.summary.clock.time_ms);
        Ok(avoided)
    }

    pub(super) fn get_fault_record(&self, provider: &ProviderId) -> Result<FaultRecord, StoreError> {
        let row = FAULTS.get(self.store, provider)?.unwrap_or_default();
        Ok(FaultRecord {
            causes: row.causes,
            operator_count: row.operator_count,
            recent_downtime_ms: row.downtime_end_ms.saturating_sub(self.summary.clock.time_ms) / DOWNTIME_DECAY_DIVISOR,
            avoided_until_ms: self.list_avoided_providers()?.remove(provider),
        })
    }
}

/// Returns true if `max_count` operators exist of which each of `pairs` contains at least one.
fn has_vertex_cover(pairs: &[[PublicKey; 2]], max_count: u8) -> bool {
    let is_part_of_cover = |operator: &PublicKey| {
        let uncovered: Vec<_> = pairs.iter().filter(|pair| !pair.contains(operator)).copied().collect();
        has_vertex_cover(&uncovered, max_count - 1)
    };
    pairs.first().is_none_or(|first| max_count > 0 && first.iter().any(is_part_of_cover))
}
