//! Stores the ledger's latest nodes. A damaged value is replaced, because the ledger supplies it again.

use std::sync::Arc;

use bucketlog_proof::{Membership, NetworkId};
use bucketlog_rpc::ledger::MembershipStore;
use bucketlog_state::{Durability, StateError};
use bytes::Bytes;
use futures::future::BoxFuture;

use super::stored::StoredValue;
use crate::{Error, StateStore};

pub(crate) struct StoredMembership {
    store: Arc<dyn StateStore>,
    key: String,
}

impl StoredMembership {
    pub fn new(store: Arc<dyn StateStore>, network: NetworkId) -> Self {
        Self { store, key: format!("{network:.16}-ledger") }
    }

    fn decode_membership(&self, value: Result<Option<Bytes>, StateError>) -> Option<Membership> {
        Membership::decode_value(&self.key, &value.ok()??).ok()
    }
}

impl MembershipStore for StoredMembership {
    fn load_membership(&self) -> BoxFuture<'_, Option<Membership>> {
        Box::pin(async { self.decode_membership(self.store.read_value(&self.key).await) })
    }

    fn save_membership<'a>(&'a self, membership: &'a Membership) -> BoxFuture<'a, ()> {
        let keep_latest = |value| -> Result<_, Error> {
            let later = self.decode_membership(value).filter(|stored| stored.get_number() > membership.get_number());
            Ok(Some(later.as_ref().unwrap_or(membership).encode_value().into()))
        };
        Box::pin(async move {
            if let Err(error) = self.store.update_value(&self.key, Durability::Strict, keep_latest).await {
                tracing::warn!(%error, "cannot store the ledger's nodes");
            }
        })
    }
}
