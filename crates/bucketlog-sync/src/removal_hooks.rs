//! What the removal of a path changes in the state of `put` and `sync`.

use std::any::Any;
use std::sync::Arc;

use bucketlog_files::internal::{RemovalHooks, Result};
use bucketlog_files::{Attachment, VaultPath};
use futures::future::BoxFuture;

use crate::Vault;
use crate::tree::{EarlierLocation, StateStore};

pub(crate) struct Hooks {
    pub store: Arc<StateStore>,
    /// For a shared folder, the buckets that have held its path before, latest first.
    pub earlier_locations: Vec<EarlierLocation>,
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
        Box::pin(async move { Vault::from_parts(files.clone(), self.store.clone()).clear_put_state(root).await })
    }

    fn prepare_share(&self, vault: &bucketlog_files::Vault, files: &bucketlog_files::Vault, attachment: &Attachment) {
        let (network, Attachment { share, path, .. }) = (files.0.log.get_network_id(), attachment);
        let to_location = |store, other_root| EarlierLocation { store, other_root, own_root: VaultPath::default() };
        let replica = vault.0.state.read();
        let former = replica.catalog.attachments.list_former().rev();
        let former = former.filter(|former| former.path == *path && former.share.get_id() != share.get_id());
        let stores =
            former.map(|former| self.store.for_share(network, Some(former.share.access.bucket()), &former.share));
        let locations = stores.map(|store| to_location(store, VaultPath::default()));
        let earlier_locations = locations.chain([to_location(StateStore::clone(&self.store), path.clone())]).collect();
        let store = self.store.for_share(network, files.0.log.get_bucket_id(), share).into();
        files.0.removal_hooks.get_or_init(|| Box::new(Self { store, earlier_locations }));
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
    async fn clear_put_state(&self, root: &VaultPath) {
        let root = root.clone();
        // The put state may be that of an unrelated log.
        if self.run_blocking(|shared| shared.tree_states.has_put_state()).await && self.record_lineage().await.is_err()
        {
            return;
        }
        // Otherwise that `put` lists the paths as outdated.
        self.run_blocking(move |shared| shared.tree_states.clear_put_state(&root)).await.ok();
    }
}
