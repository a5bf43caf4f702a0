//! Stores the ledger's latest nodes, so that a provider restarts after all those of its genesis file have left.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{Membership, decode, encode};
use bucketlog_store::Store;
use tokio::time::{Instant, sleep};

use crate::error::SessionError;
use crate::node::Node;
use crate::session::Session;

const MEMBERSHIP_KEY: &str = "4/ledger-membership";
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// Every answer of an honest node announces a change. This bounds the time for which a retired key can hide one.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(60);
/// Replaces [`CONFIRMATION_INTERVAL`] in an outage, so that the nodes know the latest configuration before they resume.
const OUTAGE_CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

fn load_membership(store: &Store) -> Membership {
    store.get_metadata(MEMBERSHIP_KEY).and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
}

pub(crate) fn restore_membership(node: &Node, store: &Store) {
    node.ledger_route.directory.adopt_membership(load_membership(store));
}

pub(super) async fn track_membership(session: Arc<Session>) -> Result<(), SessionError> {
    let (ledger, store) = (&session.node.ledger, &session.store);
    let (mut saved_number, mut confirmation_time) = (load_membership(store).get_number(), Instant::now());
    let (directory, mut has_seen_outage) = (&session.node.ledger_route.directory, false);
    loop {
        sleep(SAVE_INTERVAL).await;
        has_seen_outage |= !session.feed.is_connected();
        if confirmation_time.elapsed()
            > if has_seen_outage { OUTAGE_CONFIRMATION_INTERVAL } else { CONFIRMATION_INTERVAL }
        {
            has_seen_outage = !session.feed.is_connected();
            directory.reload_genesis(session.node.config.genesis_source.as_ref()).await;
            ledger.confirm_membership().await;
            confirmation_time = Instant::now();
        }
        let membership = directory.get_signed_membership();
        if membership.get_number() > saved_number && store.is_active() {
            let sequence = store.write_metadata(&[(MEMBERSHIP_KEY, Some(&encode(&*membership)))])?;
            store.wait_until_durable(sequence).await?;
            saved_number = membership.get_number();
            tracing::info!(number = saved_number, "stored the ledger's nodes");
        }
    }
}
