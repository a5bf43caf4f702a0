//! Tells whether a recovery period let a provider fetch blobs from its peers during an audit.

use std::time::Duration;

use bucketlog_proof::ProviderId;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_runtime::time::{Instant, sleep};

use crate::transaction::report_mismatch;
use crate::{Client, Error};

/// A peer remembers a recovery period for 5 s, and ledger time advances in steps of 0.5 s.
const RECOVERY_MEMORY_MS: u64 = 5_500;
/// How long an audit waits for the short recovery period that follows a restart.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Client {
    /// Waits briefly until none of `providers` is in a recovery period. Returns the ledger time at which to start an audit.
    pub(crate) async fn wait_for_recoveries(&self, providers: &[ProviderId]) -> Result<u64, Error> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        for provider in providers {
            while self.has_recovered_since(*provider, self.get_ledger_time_ms().await?).await?
                && Instant::now() < deadline
            {
                sleep(POLL_INTERVAL).await;
            }
        }
        self.get_ledger_time_ms().await
    }

    /// Returns why the answers of `provider` since `start_time_ms` do not show that it holds the blobs, if they do not.
    pub(crate) async fn find_fetch_permission(
        &self,
        provider: ProviderId,
        start_time_ms: Result<u64, Error>,
    ) -> Option<String> {
        let find_reason = async {
            let has_recovered = self.has_recovered_since(provider, start_time_ms?).await?;
            Ok::<_, Error>(has_recovered.then(|| "it was in a recovery period".to_owned()))
        };
        let reason = find_reason.await.unwrap_or_else(|error| Some(format!("the ledger did not answer ({error})")))?;
        Some(format!("it answered, but {reason}, so it could fetch blobs from its peers"))
    }

    async fn has_recovered_since(&self, provider: ProviderId, time_ms: u64) -> Result<bool, Error> {
        match self.ledger().query_market(&MarketQuery::RecoveryEnd(provider)).await? {
            MarketAnswer::Time(end_ms) => Ok(end_ms.saturating_add(RECOVERY_MEMORY_MS) > time_ms),
            _ => Err(report_mismatch()),
        }
    }
}
