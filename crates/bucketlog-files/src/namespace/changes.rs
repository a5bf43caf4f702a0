//! Waits for the changes of other devices and members.

mod late;

use std::time::Duration;

use bucketlog_runtime::time::sleep;
use futures::FutureExt;
use futures::future::select_all;

use super::{Mount, Namespace};
use crate::VaultPath;
use crate::error::Result;

/// The delay before a shared folder that has failed counts as changed, so that the caller tries it again.
const RETRY_DELAY: Duration = Duration::from_secs(15);

impl Namespace {
    /// Like [`crate::Vault::wait_for_change`], for the vault and the open shared folders that overlap `root`.
    pub async fn wait_for_change(&self, root: &VaultPath) -> Result<()> {
        let wait_for_share = |Mount { vault, .. }| async move {
            if vault.wait_for_change().await.is_err() || vault.refresh().await.is_err() {
                sleep(RETRY_DELAY).await;
            }
            Ok(())
        };
        let enclosing = self.find_attachment(root);
        let attachments = enclosing.map_or_else(|| self.list_attachments(root), |attachment| vec![attachment]);
        let shares = attachments.iter().filter_map(|attachment| self.find_open_share(attachment));
        let waits = shares.map(|mount| wait_for_share(mount).boxed()).chain([self.vault().wait_for_change().boxed()]);
        select_all(Vec::from_iter(waits)).await.0
    }
}
