//! Exports the provider's finances, capacity and penalties, which only the ledger knows, as metrics.
//! Its income also limits its hedges.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{Listing, MarketAnswer, MarketQuery};
use bucketlog_proof::{Credits, ProviderStatus};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::Metrics;
use tokio::time::sleep;

use crate::error::SessionError;
use crate::session::Session;

/// It starts again when the income has doubled, so that a new provider's budget for hedges keeps up with its buckets.
const REFRESH_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));

/// During an outage of the ledger, the metrics keep their last values.
pub(crate) async fn refresh_listing(session: Arc<Session>) -> Result<(), SessionError> {
    let (mut backoff, mut previous_income) = (REFRESH_BACKOFF, Credits::ZERO);
    loop {
        let answer = session.node.ledger.query_market(&MarketQuery::Listing(session.id())).await;
        if let Ok(MarketAnswer::Listing(Some(listing))) = answer {
            let income = listing.monthly_income;
            session.shards.stragglers.set_income(income, session.node.genesis.market.decision_fee);
            if income.0 / 2 > std::mem::replace(&mut previous_income, income).0 {
                backoff = REFRESH_BACKOFF;
            }
            *session.listing.lock() = Some(*listing);
        }
        sleep(backoff.take_delay()).await;
    }
}

pub(crate) fn collect_listing_metrics(session: &Session, metrics: &mut Metrics) {
    let Some(listing) = session.listing.lock().clone() else { return };
    let Listing { record, finances, track_record, faults, offer, .. } = &listing;
    let min_stake: Credits = session.node.genesis.market.min_stake;
    for (name, help, amount) in [
        ("stake", "The provider's stake", finances.stake),
        ("min_stake", "The stake that a provider needs to take a bucket", min_stake),
        ("earnings", "What the operator can withdraw", finances.earnings),
        ("monthly_income", "What the paid buckets earn in 30 days", listing.monthly_income),
        ("lifetime_earnings", "Everything that the provider has earned", finances.total_earned),
        ("lifetime_fees", "All decision fees that it was charged", finances.total_fees),
        ("lifetime_slashed", "All stake that it has lost to verdicts", finances.total_slashed),
    ] {
        metrics.add_credits(name, help, amount);
    }
    let has_status = |status| u64::from(record.status == status);
    for (name, help, value) in [
        ("capacity_bytes", "The capacity of its offer", offer.as_ref().map_or(0, |offer| offer.capacity_bytes)),
        ("reserved_bytes", "The sum of its buckets' quotas", listing.reserved_bytes),
        ("is_avoided", "1 while its track record keeps new buckets away", faults.is_avoided().into()),
        (
            "is_deprioritized",
            "1 while it leads no round because it missed some",
            has_status(ProviderStatus::Deprioritized),
        ),
        ("is_unreachable", "1 while no peer can connect to it", has_status(ProviderStatus::Unreachable)),
        ("is_evicted", "1 once a verdict has removed it", has_status(ProviderStatus::Evicted)),
    ] {
        metrics.add_gauge(name, help, value);
    }
    metrics.add_counter("verdicts", "Verdicts against the provider", track_record.verdict_count);
    metrics.add_counter("outages", "Times that the ledger counted the provider as offline", track_record.outage_count);
}
