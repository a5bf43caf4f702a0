//! What the removal of a path changes in the state of `put` and `sync`.

use super::error::Result;
use super::{Vault, VaultPath};

impl Vault {
    /// Keeps an interrupted `put` or `sync` from restoring `root` after its removal.
    pub(super) async fn cancel_pending_passes(&self, root: &VaultPath) -> Result<()> {
        let root = root.clone();
        for id in self.run_blocking(move |shared| shared.tree_states.list_pending_commits(&root)).await? {
            self.cancel_edit(id).await?;
        }
        Ok(())
    }

    /// Makes the next `put` store `root` and the paths below it again, after this profile has removed them.
    pub(super) async fn clear_put_state(&self, root: &VaultPath) {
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
