//! The providers' addresses that a client knows.

use bucketlog_proof::{BucketLookup, ProviderId, Record};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::persistence::Persistence;
use super::stored::{Address, Addresses, Change};

#[derive(Default)]
pub(crate) struct Directory {
    addresses: Mutex<Addresses>,
    /// Set once the stored addresses are merged.
    stored_addresses: OnceCell<()>,
    /// Lets one caller at a time ask the ledger for a missing address.
    pub resolution_lock: tokio::sync::Mutex<()>,
}

impl Directory {
    /// Adopts the addresses in a verified `lookup`, and returns the change that stores them if any is new.
    pub fn apply_lookup(&self, lookup: &BucketLookup) -> Option<Change> {
        let addresses = lookup.providers.iter().filter_map(|proof| {
            let Record::Provider(record) = &proof.record else { return None };
            Some((record.provider, Address { text: record.address.clone(), record_index: Some(proof.index) }))
        });
        self.apply_addresses(Addresses(addresses.collect()))
    }

    pub fn apply_addresses(&self, addresses: Addresses) -> Option<Change> {
        self.addresses.lock().merge_addresses(&addresses).then_some(Change::InsertAddresses(addresses))
    }

    pub fn get_address(&self, provider: &ProviderId) -> Option<String> {
        Some(self.addresses.lock().0.get(provider)?.text.clone())
    }

    pub async fn load_stored_addresses(&self, persistence: &Persistence) {
        self.stored_addresses.get_or_init(|| self.merge_stored_addresses(persistence)).await;
    }

    pub async fn merge_stored_addresses(&self, persistence: &Persistence) {
        match persistence.load_addresses().await {
            Ok(mut addresses) => {
                let mut known = self.addresses.lock();
                addresses.merge_addresses(&known);
                *known = addresses;
            }
            Err(error) => tracing::warn!(%error, "ignoring the stored provider addresses"),
        }
    }
}
