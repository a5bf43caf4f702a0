//! What the removal of a path changes in the state of `put` and `sync`.

use std::any::Any;
use std::sync::Arc;

use bucketlog_files::internal::{RemovalHooks, Result};
use bucketlog_files::{Attachment, VaultPath};
use futures::future::BoxFuture;

use crate::Vault;
use crate::tree::StateStore;

pub(crate) struct Hooks {
    pub store: Arc<StateStore>,
}

impl Hooks {
    /// `files` must be from a [`Vault`], or a shared folder of one.
    pub fn from_vault(files: &bucketlog_files::Vault) -> &Self {
        let hooks = files.0.removal_hooks.get().and_then(|hooks| (&**hooks as &dyn Any).downcast_ref());
        hooks.expect("opening a vault installs its hooks")
    }
}

impl RemovalHooks for Hooks {
    fn prepare_removal<'a>(
        &'a self,
        files: &'a bucketlog_files::Vault,
        root: &'a VaultPath,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { Vault::from_parts(files.clone(), self.store.clone()).cancel_pending_passes(root).await })
    }

    fn finish_removal<'a>(&'a self, files: &'a bucketlog_files::Vault, root: &'a VaultPath) -> BoxFuture<'a, ()> {
        Box::pin(async move { Vault::from_parts(files.clone(), self.store.clone()).clear_put_state(root, false).await })
    }

    fn finish_rename<'a>(&'a self, files: &'a bucketlog_files::Vault, root: &'a VaultPath) -> BoxFuture<'a, ()> {
        Box::pin(async move { Vault::from_parts(files.clone(), self.store.clone()).clear_put_state(root, true).await })
    }

    fn prepare_share(&self, _: &bucketlog_files::Vault, files: &bucketlog_files::Vault, attachment: &Attachment) {
        let log = &files.0.log;
        let store = self.store.for_share(log.get_network_id(), log.get_bucket_id(), &attachment.share).into();
        files.0.removal_hooks.get_or_init(|| Box::new(Self { store }));
    }
}

impl Vault {
    /// Keeps an interrupted `put` or `sync` from restoring `root` after its removal.
    async fn cancel_pending_passes(&self, root: &VaultPath) -> Result<()> {
        let root = root.clone();
        for id in self.run_blocking(move |shared| shared.tree_states.list_pending_commits(&root)).await? {
            self.cancel_edit(id).await?;
        }
        Ok(())
    }

    /// Makes the next `put` store `root` and the paths below it again, after this profile has removed them.
    /// With `is_rename`, it affects only the trees in `root` that were the destination of a `put`.
    async fn clear_put_state(&self, root: &VaultPath, is_rename: bool) {
        let root = root.clone();
        // The put state may be that of an unrelated log.
        if self.run_blocking(|shared| shared.tree_states.has_put_state()).await && self.record_lineage().await.is_err()
        {
            return;
        }
        // Otherwise that `put` lists the paths as outdated.
        self.run_blocking(move |shared| shared.tree_states.clear_put_state(&root, is_rename)).await.ok();
    }
}
