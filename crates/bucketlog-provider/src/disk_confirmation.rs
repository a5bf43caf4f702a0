//! Keeps a provider from answering reads until enough others have confirmed that its disk was not rolled back.
//!
//! Every round that it took part in was seen by both other primaries of the bucket, or by one of them and the ledger.
//! So a bucket needs the confirmations of one of those pairs. A peer's is the rollback check in its link's handshake,
//! which precedes any of its messages.

use bucketlog_proof::Primaries;
use tokio::sync::watch;

use crate::session::Session;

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

impl Session {
    /// Returns true if the provider may answer for a bucket of `primaries`. A shard applies the same rule to its votes.
    pub fn is_disk_confirmed(&self, primaries: &Primaries) -> bool {
        self.ledger_confirmation.is_confirmed()
            || primaries.0.iter().all(|primary| *primary == self.id() || self.peers.has_confirmed_disk(primary))
    }
}
