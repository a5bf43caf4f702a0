//! Moves a manager's buckets to other providers: [`Client::plan_rebalance`], then [`Client::execute_moves`].

mod execution;
mod planner;

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::{BucketFilter, Listing};
use bucketlog_proof::{BucketId, Credits, Primaries, ProviderId, PublicKey};
use futures::TryStreamExt;

pub use self::execution::{MoveOptions, MoveOutcome};
use self::planner::Planner;
use crate::{Client, Error, Goal};

/// Which buckets move. By default only those on providers that are avoided for their track record.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct RebalanceOptions {
    /// Also moves buckets to the cheapest or the fastest quarter of the providers.
    pub goal: Option<Goal>,
    /// Further providers that all buckets leave.
    pub excluded_providers: Vec<ProviderId>,
    /// No move raises a bucket's cost per month above this.
    pub max_monthly_cost: Option<Credits>,
    /// The most moves. Those away from avoided and excluded providers come first.
    pub max_move_count: Option<usize>,
}

/// One bucket's change of primaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the names describe the fields")]
pub struct Move {
    pub bucket: BucketId,
    pub source: Primaries,
    pub target: Primaries,
    /// Both costs are at the current offers.
    pub source_monthly_cost: Credits,
    pub target_monthly_cost: Credits,
}

/// Why a bucket cannot leave an avoided or excluded provider.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum StuckReason {
    #[error("its owner has not made this account its manager")]
    NotManager,
    #[error("two of its primaries are offline")]
    PrimariesOffline,
    #[error("no provider that its delegation allows can take it")]
    NoReplacement,
    #[error("the move would exceed the maximum monthly cost")]
    TooExpensive,
}

/// The result of [`Client::plan_rebalance`]. Store it to resume its execution after an interruption.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RebalancePlan {
    /// At most one for each bucket.
    pub moves: Vec<Move>,
    /// The buckets that should leave a provider, and cannot.
    pub stuck_buckets: Vec<(BucketId, StuckReason)>,
}

impl Client {
    /// Chooses new primaries for the buckets that `manager` manages or pays for. It changes nothing.
    ///
    /// `report_progress` is called for each examined bucket.
    pub async fn plan_rebalance(
        &self,
        manager: PublicKey,
        options: &RebalanceOptions,
        mut report_progress: impl FnMut(),
    ) -> Result<RebalancePlan, Error> {
        let listings = self.list_listings().await?;
        let latencies = self.measure_latencies(&listings.iter().map(Listing::id).collect::<Vec<_>>()).await;
        let mut planner = Planner::new(&self.genesis().market, options, listings, latencies);
        let (mut plan, mut examined_buckets) = (RebalancePlan::default(), HashSet::new());
        let excluded_providers = planner.list_excluded_providers().into_iter().map(Some);
        for provider in excluded_providers.chain(options.goal.map(|_| None)) {
            let mut statuses = self.list_buckets(BucketFilter { provider, ..BucketFilter::new(manager) });
            while options.max_move_count.is_none_or(|max_count| plan.moves.len() < max_count)
                && let Some(status) = statuses.try_next().await?
            {
                let bucket = status.summary.record.bucket;
                if examined_buckets.contains(&bucket) {
                    continue;
                }
                examined_buckets.extend(provider.map(|_| bucket));
                let delegation = status.delegation.as_deref().filter(|delegation| delegation.manager == manager);
                match planner.plan_move(&status.summary, delegation) {
                    Ok(item) => plan.moves.extend(item),
                    Err(reason) => plan.stuck_buckets.push((bucket, reason)),
                }
                report_progress();
            }
        }
        Ok(plan)
    }
}
