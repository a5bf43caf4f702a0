//! Shared folders whose logs are not on a network, as in tests of several users.

use futures::future::BoxFuture;

use super::{Namespace, ShareSource};
use crate::error::Result;
use crate::{BucketAccess, EntryLog, Keys, Vault};

/// Replaces the ledger and the providers of a [`Namespace`]'s shared folders. It also manages their members.
#[doc(hidden)]
pub trait ShareHost: Send + Sync + 'static {
    /// Returns true if the bucket of `access` was ever created.
    fn has_bucket(&self, access: &BucketAccess) -> bool;

    /// Creates the bucket of `access`, unless it was ever created.
    fn create_bucket(&self, access: &BucketAccess) -> BoxFuture<'_, Result<()>>;

    /// Deletes the bucket of `access`, if it exists.
    fn delete_bucket(&self, access: &BucketAccess) -> BoxFuture<'_, Result<()>>;

    /// Returns `None` unless the bucket of `access` exists and the user has access to it.
    fn open_log(&self, access: &BucketAccess) -> Option<Box<dyn EntryLog>>;
}

impl Namespace {
    /// Like [`Self::new`]. The methods for invitations, members and devices fail.
    #[doc(hidden)]
    pub fn with_host(vault: Vault, host: impl ShareHost, keys: Keys) -> Self {
        Self::with_source(vault, keys, ShareSource::Host(Box::new(host)))
    }
}
