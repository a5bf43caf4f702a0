//! Keeps a provider from voting or answering until enough others have confirmed that its disk was not rolled back.
//!
//! Every round that it took part in was seen by both other primaries of the bucket, or by one of them and the ledger.
//! So a bucket needs the same witnesses. A peer is one once its link's handshake has passed the rollback check, which
//! precedes any of its messages.

use bucketlog_proof::Primaries;
use bucketlog_protocol::{Input, LogReader};
use tokio::sync::watch;

use crate::session::Session;

/// Whether the ledger's record of this provider has passed the rollback check in this session.
#[derive(Default)]
pub(crate) struct LedgerWitness(watch::Sender<bool>);

impl LedgerWitness {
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
    /// Returns true if the provider may answer for a bucket of `primaries`, and handle the messages of its peers.
    pub fn is_disk_confirmed(&self, primaries: &Primaries) -> bool {
        self.ledger_witness.is_confirmed()
            || primaries.0.iter().all(|primary| *primary == self.id() || self.peers.is_witness(primary))
    }

    /// Drops the messages that could make the provider vote from an unconfirmed disk. Their senders repeat them.
    ///
    /// Appends need no check: a shard accepts them only with both links up, or with one and the ledger's feed, which
    /// starts after the ledger's confirmation.
    pub fn drop_unconfirmed_messages(&self, inputs: &mut Vec<Input>) {
        if self.ledger_witness.is_confirmed() {
            return;
        }
        inputs.retain(|input| {
            let Input::Message { message, .. } = input else { return true };
            // The shard reports a storage error when it meets the same one.
            let state = self.store.load_bucket(&message.bucket()).ok().flatten();
            state.is_none_or(|state| self.is_disk_confirmed(&state.info.record.primaries))
        });
    }
}
