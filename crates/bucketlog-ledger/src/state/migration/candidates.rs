//! The providers that a repair can move a bucket to.
//!
//! Registration is free, so the work for each bucket must not grow with the providers that have no stake.

use bucketlog_proof::market::Offer;
use bucketlog_proof::{BucketId, ProviderId};

use crate::state::market::{PriceLimit, get_max_repair_cost};
use crate::state::{Ledger, RulesVersion, Store, StoreError};

/// An active provider with the minimum stake and an offer.
#[derive(Clone, Debug)]
pub(in crate::state) struct RepairCandidate {
    provider: ProviderId,
    offer: Offer,
    reserved_bytes: u64,
}

impl<S: Store> Ledger<S> {
    /// Lists the providers that had capacity for `bucket`, within `price_limit`, when the candidates were loaded.
    pub(super) fn list_destinations(
        &mut self,
        bucket: &BucketId,
        price_limit: PriceLimit,
    ) -> Result<Vec<ProviderId>, StoreError> {
        if self.summary.rules < RulesVersion::V3 {
            return Ok(self.providers.keys().copied().collect());
        }
        if self.repair_candidates.is_none() {
            self.repair_candidates = Some(self.load_candidates()?);
        }
        let Some(agreement) = self.view().get_agreement(bucket)? else { return Ok(Vec::new()) };
        let (plan, max_cost) = (agreement.plan, get_max_repair_cost(&agreement.prices, &agreement.plan));
        let is_eligible = |RepairCandidate { offer, reserved_bytes, .. }: &&RepairCandidate| {
            offer.check_capacity(*reserved_bytes, plan.quota_bytes).is_ok()
                && (price_limit != PriceLimit::Repair || offer.prices.get_monthly_cost(&plan) <= max_cost)
        };
        Ok(self.repair_candidates.iter().flatten().filter(is_eligible).map(|candidate| candidate.provider).collect())
    }

    /// Keeps this command's further repairs from choosing the capacity that the open migration will need.
    pub(super) fn count_planned_quota(&mut self, migration: &super::Migration) -> Result<(), StoreError> {
        let Some(agreement) = self.view().get_agreement(&migration.active.bucket)? else { return Ok(()) };
        let joining = migration.list_joining();
        for candidate in self.repair_candidates.iter_mut().flatten().filter(|item| joining.contains(&item.provider)) {
            candidate.reserved_bytes = candidate.reserved_bytes.saturating_add(agreement.plan.quota_bytes);
        }
        Ok(())
    }

    fn load_candidates(&self) -> Result<Vec<RepairCandidate>, StoreError> {
        let (view, mut candidates) = (self.view(), Vec::new());
        let rows = self.providers.values().filter(|row| row.record.status.accepts_buckets());
        for provider in rows.map(|row| row.record.provider) {
            if let Some(offer) = view.get_staked_offer(&provider)? {
                candidates.push(RepairCandidate {
                    provider,
                    offer,
                    reserved_bytes: view.get_reserved_bytes(&provider)?,
                });
            }
        }
        Ok(candidates)
    }
}
