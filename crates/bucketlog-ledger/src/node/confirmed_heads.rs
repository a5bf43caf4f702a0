//! The latest head that a majority of the nodes has signed, and the calls that wait for a later one.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::LedgerHead;
use bucketlog_proof::membership::Certificate;
use bucketlog_rpc::LedgerError;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct SignedHead {
    pub head: LedgerHead,
    pub certificate: Certificate,
}

#[derive(Default)]
pub struct ConfirmedHeads {
    latest: watch::Sender<Option<Arc<SignedHead>>>,
    /// Signals that a call waits for a later head. One comparison serves all that wait.
    demand: Notify,
}

impl ConfirmedHeads {
    pub fn publish_head(&self, signed: SignedHead) {
        self.latest.send_replace(Some(Arc::new(signed)));
    }

    /// Returns once a call waits for a later head than the published one.
    pub async fn wait_for_demand(&self) {
        self.demand.notified().await;
    }

    pub fn has_head(&self) -> bool {
        self.latest.borrow().is_some()
    }

    /// Returns a head of at least `size` records, which the published state already has.
    pub async fn wait_for_head(&self, size: u64) -> Result<Arc<SignedHead>, LedgerError> {
        let mut receiver = self.latest.subscribe();
        let receive_head = async {
            loop {
                if let Some(signed) = receiver.borrow_and_update().clone().filter(|signed| signed.head.size >= size) {
                    return signed;
                }
                self.demand.notify_one();
                receiver.changed().await.expect("self holds the sender");
            }
        };
        let result = timeout(CONFIRMATION_TIMEOUT, receive_head).await;
        result.map_err(|_| LedgerError::Unavailable(format!("no majority has confirmed the first {size} records")))
    }
}
