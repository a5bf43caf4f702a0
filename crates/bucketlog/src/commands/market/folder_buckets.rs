//! Finds the shared folders that a change of the vault's manager or term has missed.

use anyhow::Result;
use bucketlog_client::Client;
use bucketlog_proof::BucketId;
use bucketlog_proof::file::format_time;
use bucketlog_vault::files::VaultPath;

use crate::commands::files::shares::list_own_shares;
use crate::context::Session;
use crate::output::print_diagnostic;

/// Lists the current buckets of the user's shared folders, or of `folder`, that are not among `changed_buckets`.
///
/// A new folder copies the vault's manager and term after its creation, so it either has a change of them or is listed
/// after it. An import copies them between its fence and its commit, so this waits for the end of each fence.
pub async fn list_missed_folders(
    session: &Session,
    folder: Option<&VaultPath>,
    changed_buckets: &[BucketId],
) -> Result<Vec<BucketId>> {
    let mut buckets = Vec::new();
    for share in list_own_shares(session, false).await? {
        if share.is_lost || folder.is_some() && share.path.as_ref() != folder {
            continue;
        }
        let (state, agreement) = share.bucket.client().get_replacement_state(share.bucket.id()).await?;
        let may_be_replaced = state.fence_expiry_ms > Some(0) || agreement.successor_index.is_some();
        let successor_index = if may_be_replaced { share.bucket.get_successor_index().await? } else { None };
        let bucket = successor_index.map_or(share.bucket.id(), |index| BucketId::derive(&share.access.owner, index));
        buckets.extend((!changed_buckets.contains(&bucket)).then_some(bucket));
    }
    Ok(buckets)
}

/// Warns if the new `bucket` of a folder or an import lacks a term that a manager has prepaid for `source`.
pub async fn warn_of_shorter_term(client: &Client, source: BucketId, bucket: BucketId) {
    if let Ok(Some((account, paid_until_ms))) = client.find_longer_prepayment(source, bucket).await {
        print_diagnostic(&format!(
            "warning: the new bucket {bucket} is paid only until {}; the account {account}, which has prepaid a longer \
             term for you, can extend it with `bucketlog account fund`",
            format_time(paid_until_ms)
        ));
    }
}
