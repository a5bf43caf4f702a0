//! The copy of the provider table in memory.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bucketlog_proof::error::check_limit;
use bucketlog_proof::{ProviderId, PublicKey, VerifyError};

use super::providers::{PROVIDERS, ProviderRow};
use super::{Store, StoreError};

/// The most providers that have not departed.
pub const MAX_PROVIDER_COUNT: usize = 4096;

/// Every command iterates over the providers, so only a lookup by ID finds one that has departed.
///
/// Its row stays, because it has the incarnation, the eviction and the operator that may still withdraw.
#[derive(Clone, Debug, Default)]
pub(super) struct Registry {
    current: BTreeMap<ProviderId, ProviderRow>,
    departed: BTreeMap<ProviderId, ProviderRow>,
}

impl Registry {
    pub fn load(store: &impl Store) -> Result<Self, StoreError> {
        let mut registry = Self::default();
        PROVIDERS.scan(store, &PublicKey([0; 32]), &PublicKey([u8::MAX; 32]), |row| {
            registry.insert(row);
            ControlFlow::Continue(())
        })?;
        Ok(registry)
    }

    pub fn get(&self, provider: &ProviderId) -> Option<&ProviderRow> {
        self.current.get(provider).or_else(|| self.departed.get(provider))
    }

    pub fn insert(&mut self, row: ProviderRow) {
        let Self { current, departed } = self;
        let (target, other) = if row.has_departed() { (departed, current) } else { (current, departed) };
        other.remove(&row.record.provider);
        target.insert(row.record.provider, row);
    }

    /// Checks that `provider` is current, or that the limit allows one more.
    pub fn check_room(&self, provider: &ProviderId) -> Result<(), VerifyError> {
        let count = self.len() + usize::from(!self.current.contains_key(provider));
        check_limit("provider count", count, MAX_PROVIDER_COUNT)
    }

    pub fn len(&self) -> usize {
        self.current.len()
    }

    pub fn keys(&self) -> impl Iterator<Item = &ProviderId> {
        self.current.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &ProviderRow> {
        self.current.values()
    }

    pub fn list_departed(&self) -> impl Iterator<Item = &ProviderId> {
        self.departed.keys()
    }
}
