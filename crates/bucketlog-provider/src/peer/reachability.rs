//! Finds out whether the provider's address accepts connections, by having peers connect to it.
//!
//! A provider whose port is closed still reaches the ledger and its peers, so nothing else shows it. One peer's success
//! outweighs any number of failures, because registering a peer that lies is free. See `journal/reachability.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_proof::{Operation, ProviderId, ProviderRecord, ProviderStatus, PublicKey};
use bucketlog_rpc::proto::replication_client::ReplicationClient;
use bucketlog_rpc::proto::{ProbeRequest, ProbeResponse};
use bucketlog_rpc::{LedgerError, connect, probe_node};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tonic::Status;

use crate::error::SessionError;
use crate::ledger::submit_operation;
use crate::session::Session;

/// A failed probe is always answered after this time, so that its caller learns nothing about the peer's own network.
const PROBE_DURATION: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_CALLS: usize = 32;
/// The pause after a check that has succeeded, and after any other.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Reachability {
    /// The provider's status at the feed's position.
    status: Mutex<Option<ProviderStatus>>,
    is_unreachable: AtomicBool,
}

/// The result of asking peers to connect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CheckResult {
    ReachedBy(ProviderId),
    /// At least one peer has answered, and none could connect.
    Failed,
    Unanswered,
}

/// Returns the cause and the remedy while no peer can connect to the provider.
pub(crate) fn describe_unreachability(session: &Session) -> Option<String> {
    let config = &session.node.config;
    session.peers.reachability.is_unreachable.load(Ordering::Relaxed).then(|| {
        format!(
            "no peer can connect to advertised_address {}, so the provider gets no new buckets; check that the address is \
             right, and that the firewall and any port forwarding pass it to listen_address {}",
            config.advertised_address, config.listen_address
        )
    })
}

/// Applies the provider's own record. The first one starts the checks.
pub(super) fn apply_own_record(session: &Arc<Session>, record: &ProviderRecord) {
    if session.peers.reachability.status.lock().replace(record.status).is_none() {
        session.spawn_task("reachability", watch_reachability(session.clone()));
    }
}

async fn watch_reachability(session: Arc<Session>) -> Result<(), SessionError> {
    let mut witness = None;
    loop {
        let result = if session.is_ready() { check_address(&session, witness).await } else { CheckResult::Unanswered };
        match result {
            CheckResult::ReachedBy(peer) => {
                witness = Some(peer);
                set_reachability(&session, true).await;
                sleep(CHECK_INTERVAL).await;
            }
            // An address that has worked must fail twice.
            CheckResult::Failed if witness.take().is_none() => set_reachability(&session, false).await,
            CheckResult::Failed | CheckResult::Unanswered => {}
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Asks `witness`, which connected last time, or else a random peer. If that fails, it asks all others.
async fn check_address(session: &Session, witness: Option<ProviderId>) -> CheckResult {
    let mut peers = session.peers.list_connected();
    peers.shuffle(&mut rand::rng());
    peers.sort_by_key(|(peer, _)| Some(*peer) != witness);
    let ask_peer = async |index: usize, (peer, address): (ProviderId, String)| {
        // The first peer usually succeeds before the others are due.
        if (1..MAX_CONCURRENT_CALLS).contains(&index) {
            sleep(RETRY_DELAY).await;
        }
        let mut client = ReplicationClient::new(connect(&session.node.tls, &address, peer));
        let request = ProbeRequest { address: session.node.config.advertised_address.clone() };
        match timeout(CALL_TIMEOUT, client.probe(request)).await {
            Ok(Ok(response)) if response.get_ref().is_reachable => CheckResult::ReachedBy(peer),
            Ok(Ok(_)) => CheckResult::Failed,
            _ => CheckResult::Unanswered,
        }
    };
    let calls = stream::iter(peers).enumerate().map(|(index, peer)| ask_peer(index, peer));
    combine_results(calls.buffer_unordered(MAX_CONCURRENT_CALLS)).await
}

async fn combine_results(mut results: impl futures::Stream<Item = CheckResult> + Unpin) -> CheckResult {
    let mut combined = CheckResult::Unanswered;
    while let Some(result) = results.next().await {
        match result {
            CheckResult::ReachedBy(_) => return result,
            CheckResult::Failed => combined = result,
            CheckResult::Unanswered => {}
        }
    }
    combined
}

async fn set_reachability(session: &Session, is_reachable: bool) {
    let state = &session.peers.reachability;
    if state.is_unreachable.swap(!is_reachable, Ordering::Relaxed) == is_reachable {
        match describe_unreachability(session) {
            Some(cause) => tracing::warn!("{cause}"),
            None => tracing::info!("a peer has connected to advertised_address"),
        }
    }
    let is_outdated = |status: ProviderStatus| match is_reachable {
        true => status == ProviderStatus::Unreachable,
        false => status.accepts_buckets(),
    };
    if state.status.lock().is_some_and(is_outdated)
        && let Err(error) = report_reachability(session, is_reachable).await
    {
        tracing::warn!(%error, is_reachable, "cannot report the provider's reachability");
    }
}

async fn report_reachability(session: &Session, is_reachable: bool) -> Result<(), LedgerError> {
    let Some(entry) = session.node.ledger.get_provider(session.id()).await? else { return Ok(()) };
    let operation = Operation::ReportReachability { is_reachable, previous_record_index: entry.record_index };
    submit_operation(&session.node, operation).await.map(drop)
}

/// Connects to the registered address of `caller`, which this provider's link dials anyway.
pub(super) async fn serve_probe(
    session: &Session,
    caller: PublicKey,
    request: ProbeRequest,
) -> Result<ProbeResponse, Status> {
    let peer = session.peers.get_peer(&caller).filter(|peer| *peer.address.borrow() == request.address);
    let peer = peer.ok_or_else(|| Status::failed_precondition("address is not the caller's registered one"))?;
    let _guard =
        peer.probe_lock.try_lock().map_err(|_| Status::resource_exhausted("the caller has a running probe"))?;
    let deadline = Instant::now() + PROBE_DURATION;
    let result = timeout_at(deadline, probe_node(&session.node.tls, &request.address, caller)).await;
    let is_reachable = matches!(result, Ok(Ok(())));
    if !is_reachable {
        tracing::debug!(peer = ?caller, ?result, "a probe has failed");
        sleep_until(deadline).await;
    }
    Ok(ProbeResponse { is_reachable })
}

#[cfg(test)]
mod tests {
    use super::CheckResult::{Failed, ReachedBy, Unanswered};
    use super::*;

    #[tokio::test]
    async fn one_success_outweighs_all_failures_and_silence_is_no_failure() {
        let success = ReachedBy(PublicKey([1; 32]));
        for (results, expected) in [
            ([vec![Failed; 4000], vec![success, Failed]].concat(), success),
            (vec![Unanswered, Failed, Unanswered], Failed),
            (vec![Unanswered; 2], Unanswered),
            (vec![], Unanswered),
        ] {
            assert_eq!(combine_results(stream::iter(results)).await, expected);
        }
    }
}
