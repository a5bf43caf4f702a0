//! Keeps a provider from answering reads until enough others have confirmed that its disk was not rolled back.
//!
//! Every round that it took part in was seen by both other primaries of the bucket, or by one of them and the ledger.
//! So a bucket needs the confirmations of one of those pairs. A peer's is the rollback check in its link's handshake,
//! which precedes any of its messages.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::Primaries;
use bucketlog_protocol::Storage;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::error::SessionError;
use crate::metadata;
use crate::node::run_blocking;
use crate::session::Session;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Whether the ledger's record of this provider has passed the rollback check in this session.
#[derive(Default)]
pub(crate) struct LedgerConfirmation(watch::Sender<bool>);

impl LedgerConfirmation {
    pub fn record_confirmation(&self) {
        self.0.send_replace(true);
    }

    pub async fn wait_for_confirmation(&self) {
        self.0.subscribe().wait_for(|is_confirmed| *is_confirmed).await.ok();
    }

    fn is_confirmed(&self) -> bool {
        *self.0.borrow()
    }
}

/// Lets the store write to its extra directories once the ledger has confirmed the data directory.
///
/// Peers may be equally old, so their confirmations suffice only if the provider would otherwise refuse writes.
pub(crate) async fn enable_extra_directories(session: Arc<Session>) -> Result<(), SessionError> {
    let store = session.store.clone();
    while store.has_disabled_directories()
        && timeout(SPACE_CHECK_INTERVAL, session.ledger_confirmation.wait_for_confirmation()).await.is_err()
    {
        if !store.has_free_space() {
            let providers = metadata::load_providers(&store)?;
            if providers.iter().filter(|record| session.peers.has_confirmed_disk(&record.provider)).count() >= 2 {
                break;
            }
        }
    }
    Ok(run_blocking(move || store.enable_extra_directories()).await?)
}

impl Session {
    /// Returns true if the provider may answer for a bucket of `primaries`. A shard applies the same rule to its votes.
    pub fn is_disk_confirmed(&self, primaries: &Primaries) -> bool {
        self.ledger_confirmation.is_confirmed()
            || primaries.0.iter().all(|primary| *primary == self.id() || self.peers.has_confirmed_disk(primary))
    }
}
