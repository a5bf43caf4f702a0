//! Lets a data volume return after the provider was started without it.
//!
//! An empty disk's heartbeats claim no position, so the ledger keeps the one that the volume covers. The volume is
//! trusted for as long as that holds, so no signature may leave the provider before the ledger has the new disk's position.

use bucketlog_protocol::StorageError;
use bucketlog_store::Store;
use tokio::sync::watch;

use crate::metadata::UNCLAIMED_KEY;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ClaimState {
    Unclaimed,
    Requested,
    Claimed,
}

pub(crate) struct PositionClaim(watch::Sender<ClaimState>);

impl PositionClaim {
    pub fn load(store: &Store) -> Self {
        let state = store.get_metadata(UNCLAIMED_KEY).map_or(ClaimState::Claimed, |_| ClaimState::Unclaimed);
        Self(watch::Sender::new(state))
    }

    /// Requests a heartbeat with a position, and waits until the ledger has one.
    pub async fn wait_until_claimed(&self) {
        self.0.send_modify(|state| *state = ClaimState::Requested.max(*state));
        self.wait_for_state(ClaimState::Claimed).await;
    }

    pub(super) fn is_unclaimed(&self) -> bool {
        *self.0.borrow() == ClaimState::Unclaimed
    }

    pub(super) async fn wait_for_request(&self) {
        self.wait_for_state(ClaimState::Requested).await;
    }

    /// Records that the ledger has accepted a heartbeat with a position.
    pub(super) fn confirm_claim(&self, store: &Store) -> Result<(), StorageError> {
        if self.0.send_replace(ClaimState::Claimed) != ClaimState::Claimed {
            store.write_metadata(&[(UNCLAIMED_KEY, None)])?;
        }
        Ok(())
    }

    async fn wait_for_state(&self, expected: ClaimState) {
        self.0.subscribe().wait_for(|state| *state == expected).await.ok();
    }
}
