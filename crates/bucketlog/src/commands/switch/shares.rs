//! The shared folders of a vault that `switch` selects. The vault records the bucket that each had when it was replaced.

use anyhow::{Context as _, Result};
use bucketlog_client::{Client, Error, UnavailableCause};

use crate::commands::files::{convert_error, open_namespace, open_replaced_vault};
use crate::context::Session;
use crate::output::print_diagnostic;

/// Makes the bucket of `session` and those of its own shared folders current. Returns the paths of the switched folders.
pub async fn switch_with_shares(client: &Client, session: &Session) -> Result<Vec<String>> {
    let bucket_index = session.access.bucket_index;
    let shares = list_replaced_shares(client, session).await;
    let (paths, indexes): (Vec<_>, Vec<_>) =
        shares.with_context(|| format!("cannot list the shared folders of bucket {bucket_index}"))?.into_iter().unzip();
    let result = client.switch_with_shares(session.keys.signing_key(), bucket_index, &indexes).await;
    let (vault, shares) = result.map_err(|error| match paths.is_empty() {
        true => anyhow::Error::from(error),
        false => anyhow::Error::from(error)
            .context(format!("the switch of the vault and of {} is not complete; repeat it", paths.join(", "))),
    })?;
    if !vault.has_grants {
        print_diagnostic(
            "warning: no other key has access, because the previous bucket's grants cannot be read or may be \
             outdated; repeat each `bucketlog grant`",
        );
    }
    for (path, _) in paths.iter().zip(shares).filter(|(_, share)| !share.has_grants) {
        print_diagnostic(&format!(
            "warning: {path} has no members, because its previous bucket cannot be read; repeat its `bucketlog share`"
        ));
    }
    Ok(paths)
}

/// Gives the current members and devices the file keys of the switched folders.
pub async fn share_folder_keys(session: &Session) {
    let admit_devices = async { open_namespace(session).await?.admit_devices().await.map_err(convert_error) };
    if let Err(error) = admit_devices.await {
        print_diagnostic(&format!("warning: a recent member can decrypt only after the next write: {error:#}"));
    }
}

/// Leaves the folders of other users that a revoked device may have attached to the vault of `session`, and names them.
pub async fn leave_reattached_folders(session: &Session) -> Result<()> {
    let result = async { open_namespace(session).await?.leave_reattached_folders().await.map_err(convert_error) }.await;
    let reason =
        "the vault is replaced, but may have a shared folder that a revoked device has accepted; repeat the command";
    for folder in result.context(reason)? {
        let (path, owner) = (folder.path.to_string(), folder.share.access.owner);
        print_diagnostic(&format!(
            "warning: left the shared folder {path:?} of {owner}, which a revoked device may have accepted; if you \
             expect it, accept its invitation again"
        ));
    }
    Ok(())
}

/// Lists the path and the recorded index of each own folder whose bucket was replaced, if that of `session` was.
async fn list_replaced_shares(client: &Client, session: &Session) -> Result<Vec<(String, u32)>> {
    let (Session { keys, access, .. }, mut shares) = (session, Vec::new());
    if !client.has_created_shares(&access.owner).await? {
        return Ok(shares);
    }
    // The current vault's records may precede an import of its folders.
    match client.follow_successors(&access.owner, access.bucket_index, keys.signing_key()).await {
        Ok(index) if index != access.bucket_index && !client.get_agreement(access.bucket()).await?.is_closed => {}
        Ok(_) | Err(Error::Unavailable(UnavailableCause::AmbiguousSuccessor { .. })) => return Ok(shares),
        Err(error) => return Err(error.into()),
    }
    let vault = open_replaced_vault(session).await?;
    vault.refresh().await.map_err(convert_error)?;
    for attachment in vault.list_shares() {
        let (path, share) = (attachment.path.to_string(), attachment.share.access);
        if share.owner != access.owner {
            continue;
        }
        let agreement = match client.get_agreement(share.bucket()).await {
            // The index is from the network on which the vault was exported.
            Err(Error::BucketNotFound { .. }) => continue,
            result => result?,
        };
        match agreement.successor_index.filter(|index| *index != share.bucket_index) {
            Some(_) if agreement.is_closed => print_diagnostic(&format!(
                "warning: {path} keeps its current files, because its earlier bucket is deleted"
            )),
            Some(_) => shares.push((path, share.bucket_index)),
            None => {}
        }
    }
    Ok(shares)
}
