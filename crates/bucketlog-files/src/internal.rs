//! What `bucketlog-sync` builds on, together with the hidden methods of [`Vault`]. It is no stable interface.

use futures::future::BoxFuture;

pub use crate::cache::get_version_2_name;
pub use crate::commit::{Change, Commit, CommitOptions, MAX_RECORD_CHANGES, Outcome, locate_uploaded_chunks};
pub use crate::error::{IoContext, MAX_ATTEMPTS, Result};
pub use crate::log::read_entry;
pub use crate::namespace::ShareHost;
pub use crate::packs::{ClaimedChunks, Pack, PackBuilder, Upload, add_pack_overhead, fetch_free_bytes, group_chunks};
pub use crate::vault::Shared;
pub use crate::window::run_transfers;
use crate::{Attachment, Vault, VaultPath};

/// Keeps other local state consistent with [`Vault::remove_tree`] and [`Vault::delete_tree`].
pub trait RemovalHooks: std::any::Any + Send + Sync {
    /// Runs before `root` is removed. An error stops the removal.
    fn prepare_removal<'a>(&'a self, vault: &'a Vault, root: &'a VaultPath) -> BoxFuture<'a, Result<()>>;

    /// Runs after `root` is removed.
    fn finish_removal<'a>(&'a self, vault: &'a Vault, root: &'a VaultPath) -> BoxFuture<'a, ()>;

    /// Runs after `root` is renamed or replaced.
    fn finish_rename<'a>(&'a self, vault: &'a Vault, root: &'a VaultPath) -> BoxFuture<'a, ()>;

    /// Runs when `share` is opened, which is the bucket of `attachment` in `vault`. It gives that its own hooks.
    fn prepare_share(&self, vault: &Vault, share: &Vault, attachment: &Attachment);
}
