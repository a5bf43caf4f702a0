//! Providers' offers, and the prices of plans.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{GIB, MONTH_MS, Plan};
use crate::Credits;

/// The longest region name.
pub const MAX_REGION_BYTES: usize = 64;

/// The terms on which a provider accepts buckets. A change does not affect the terms that are already paid.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Offer {
    #[serde(flatten)]
    pub prices: Prices,
    /// The highest sum of its buckets' quotas.
    pub capacity_bytes: u64,
    /// Free text from the operator, which nobody has checked.
    pub region: String,
}

/// One provider's prices. A bucket pays each of its three primaries.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Prices {
    /// For one GiB of quota and one month.
    pub storage_price: Credits,
    /// For one GiB of write allowance.
    pub write_price: Credits,
}

impl Prices {
    pub fn get_monthly_cost(&self, plan: &Plan) -> Credits {
        let storage = self.storage_price.0.saturating_mul(plan.quota_bytes.into());
        let writes = self.write_price.0.saturating_mul(plan.monthly_write_bytes.into());
        Credits(storage.saturating_add(writes).div_ceil(GIB.into()))
    }

    /// Returns the cost of `plan` for one billing period of `period_ms`, rounded up.
    pub fn get_rate(&self, plan: &Plan, period_ms: u32) -> Credits {
        Credits(self.get_monthly_cost(plan).0.saturating_mul(period_ms.into()).div_ceil(MONTH_MS.into()))
    }
}
