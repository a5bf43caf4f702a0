//! `export`, and opening an archive without a network.

use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Archive, Error, ExportOptions, Exported, Source, UnavailableCause, VerificationCause};
use bucketlog_proof::Genesis;
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::file::archive::ArchiveSummary;
use bucketlog_proof::market::Agreement;
use bucketlog_vault::files::{Attachment, FileError, Namespace, OwnShare, Share, Vault, VaultOptions};
use bucketlog_vault::{BucketAccess, DeviceCredential, Keys, build_metadata_filter};
use tokio::time::timeout;

use super::files::open_namespace;
use super::files::shares::describe_own_share;
use super::switch::{open_current_session, open_selected_session, run_on_current_bucket, warn_if_replaced};
use crate::context::{Context, Session};
use crate::output::print_diagnostic;
use crate::progress::{create_byte_bar, set_copy_progress};

/// How long an export waits for the ledger to tell whether a shared folder is deleted.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);

/// An open archive, and the keys that decrypt it.
pub struct ArchiveSession {
    pub archive: Archive,
    pub access: BucketAccess,
    pub keys: Keys,
}

pub async fn export_bucket(context: &Context, path: &Path, options: ExportOptions) -> Result<()> {
    run_on_current_bucket(context, async || write_archive(context, path, options).await).await
}

async fn write_archive(context: &Context, path: &Path, options: ExportOptions) -> Result<()> {
    let session = match options.is_salvage {
        true => open_selected_session(context).await?,
        false => open_current_session(context).await.map_err(|error| match error.downcast_ref() {
            Some(Error::Unavailable(_) | Error::Verification(_)) => error.context(describe_failure(path, options)),
            _ => error,
        })?,
    };
    let bar = create_byte_bar("exporting", None);
    let report_progress = |progress| set_copy_progress(&bar, progress);
    let is_metadata = build_metadata_filter(&session.keys, &session.access);
    let (namespace, own_shares) = (open_namespace(&session).await?, OnceLock::new());
    let list_shares = async |salvage| {
        let shares = list_exported_shares(&session, &namespace, salvage, options).await?;
        let to_part = |OwnShare { access, bucket, .. }: &OwnShare| {
            (access.bucket_index, bucket.clone(), build_metadata_filter(&session.keys, access))
        };
        Ok(own_shares.get_or_init(|| shares).iter().map(to_part).collect())
    };
    let result =
        session.bucket.export_with_archived_shares(path, options, is_metadata, list_shares, report_progress).await;
    drop(bar);
    let is_local_error = matches!(result, Err(Error::File { .. } | Error::InvalidInput(_)));
    let Exported { summary, shares } = result.with_context(|| match is_local_error {
        true => format!("the export to {} is not complete", path.display()),
        false => describe_failure(path, options),
    })?;
    warn_unless_fresh(context, &summary);
    if summary.is_fresh {
        warn_if_replaced(&session).await;
    }
    let mut json = serde_json::to_value(summary)?;
    json["file"] = path.display().to_string().into();
    let (mut text, mut share_values) = (format!("Exported to {}.\n{summary}", path.display()), Vec::new());
    for (share, result) in own_shares.get().into_iter().flatten().zip(shares) {
        let (mut value, name) = describe_own_share(share);
        match result {
            Ok(summary) => {
                value["archive"] = serde_json::to_value(summary)?;
                text += &format!("\nThe {name}: {summary}");
            }
            Err(error) => print_diagnostic(&format!("warning: the archive lacks the {name}: {error}")),
        }
        share_values.push(value);
    }
    json["shares"] = share_values.into();
    context.print_result(json, &text)
}

/// Lists the folders that belong to the exported vault, whose archive is `salvage` if it may have no majority.
async fn list_exported_shares(
    session: &Session,
    namespace: &Namespace,
    salvage: Option<Archive>,
    options: ExportOptions,
) -> Result<Vec<OwnShare>, Error> {
    let (Session { keys, profile, network, .. }, client) = (session, session.bucket.client());
    let is_pinned = profile.is_pinned(network);
    let shares = match options.is_salvage || is_pinned || options.allows_lost_entries {
        true => namespace.list_own_shares(options.is_salvage).await,
        false => namespace.list_exported_shares().await,
    };
    let mut shares = shares.map_err(FileError::into_client_error)?;
    let attachments = match salvage {
        _ if keys.owner_key() != session.access.owner => return Ok(shares),
        Some(archive) => list_archived_shares(&archive, keys).await?,
        None if is_pinned || options.allows_lost_entries => list_attached_shares(namespace, keys).await?,
        None => return Ok(shares),
    };
    for Attachment { share: Share { access, .. }, path, .. } in attachments {
        let first_index = get_first_index(access.bucket_index);
        let position = shares.iter().position(|share| get_first_index(share.access.bucket_index) == first_index);
        // A replaced vault records the bucket that the folder had at that time. A current one may not know of an import yet.
        if let Some(position) = position.filter(|_| !is_pinned) {
            shares[position].path = Some(path);
            continue;
        }
        let agreement = timeout(LEDGER_TIMEOUT, client.get_agreement(access.bucket())).await;
        if matches!(agreement, Ok(Ok(Agreement { is_closed: true, .. }))) {
            continue;
        }
        match client.open_bucket(access.bucket(), keys.signing_key()).await {
            Ok(bucket) => {
                shares.retain(|share| get_first_index(share.access.bucket_index) != first_index);
                let is_lost = matches!(agreement, Ok(Err(Error::BucketNotFound { .. })));
                shares.push(OwnShare { path: Some(path), access, bucket, is_lost });
            }
            Err(error) if options.allows_lost_entries => {
                print_diagnostic(&format!("warning: the archive lacks the shared folder {path}: {error}"));
            }
            Err(error) => {
                let reason = format!("cannot open the shared folder {path}: {error}");
                return Err(UnavailableCause::Application(Source::new(reason)).into());
            }
        }
    }
    // A salvage takes no empty copy for an empty bucket, such as that of a `share` that was only requested.
    let mut exported = Vec::new();
    for share in shares {
        if !(options.is_salvage && share.path.is_none() && share.bucket.is_known_empty().await) {
            exported.push(share);
        }
    }
    Ok(exported)
}

/// Lists the own shared folders that the vault in `archive` has attached, as far as its metadata is readable.
pub async fn list_archived_shares(archive: &Archive, keys: &Keys) -> Result<Vec<Attachment>, Error> {
    let (archive, access) = (archive.clone().allow_damage(), keys.derive_owner_access());
    let vault = Vault::open(archive.clone(), keys, &access, VaultOptions::default()).await;
    let vault = vault.map_err(FileError::into_client_error)?;
    list_attached_shares(&Namespace::from_archive(vault, archive, keys.clone()), keys).await
}

async fn list_attached_shares(namespace: &Namespace, keys: &Keys) -> Result<Vec<Attachment>, Error> {
    // An export and an import copy ciphertext, so they also work for files that this device cannot decrypt.
    if let Err(FileError::Client(error)) = namespace.vault().refresh().await {
        return Err(error);
    }
    let is_own = |item: &Attachment| item.share.access.owner == keys.owner_key() && item.number.is_some();
    Ok(namespace.vault().list_shares().into_iter().filter(is_own).collect())
}

fn describe_failure(path: &Path, options: ExportOptions) -> String {
    let advice = match options {
        ExportOptions { is_salvage: false, .. } => " (if that persists, see --salvage and --allow-missing)",
        ExportOptions { allows_lost_entries: false, .. } => " (if that persists, see --allow-missing)",
        _ => "",
    };
    format!("the export to {} is not complete{advice}", path.display())
}

/// Opens `path` with the profile's keys, or else with a phrase from stdin. It opens no connection.
///
/// The archive is trusted if the user's own key exported it, or if it is of the selected network or one that the
/// profile has a bucket on.
pub fn open_archive(context: &Context, path: &Path) -> Result<ArchiveSession> {
    let archive = Archive::open(path)?;
    let &ArchiveSummary { network, owner, .. } = archive.summary();
    let find_device = || {
        let devices = context.get_profile()?.list_devices()?;
        anyhow::Ok(devices.iter().map(DeviceCredential::to_keys).max_by_key(|keys| keys.owner_key() == owner))
    };
    let keys = context.load_keys(&network)?.map_or_else(find_device, |keys| Ok(Some(keys)))?;
    check_archive(context, path, archive, keys, None)
}

/// Like [`open_archive`], with `keys` as the profile's. With `genesis`, it trusts that network and no other.
pub fn check_archive(
    context: &Context,
    path: &Path,
    archive: Archive,
    keys: Option<Keys>,
    genesis: Option<&Genesis>,
) -> Result<ArchiveSession> {
    let keys = keys
        .map_or_else(|| context.read_phrase().map(Keys::derive), Ok)
        .context("the profile has no key, so the archive's recovery phrase is expected on stdin")?;
    let &ArchiveSummary { network, owner, exporter, .. } = archive.summary();
    // A revoked device keeps the issuer key, with which it can sign an archive of a network that it has made up.
    if let Some(expected) = genesis.map(Genesis::network_id).filter(|expected| *expected != network) {
        let reason = format!("{} is of network {network:.12}, but --source-network is {expected:.12}", path.display());
        return Err(Error::Verification(VerificationCause::Application(Source::new(reason))).into());
    }
    let accesses = [Some(keys.derive_owner_access()), context.get_profile()?.load_access(&network)?];
    let is_known_network = accesses[1].is_some() || genesis.is_some();
    let access = accesses.into_iter().flatten().find(|access| access.owner == owner).with_context(|| {
        format!(
            "{} belongs to key {owner:.12}, which is another user's; a profile that has a key ignores stdin, so pass a \
             new --profile directory, and the archive's phrase on stdin",
            path.display()
        )
    })?;
    let is_trusted = [owner, keys.owner_key(), keys.derive_issuer_key()].contains(&exporter)
        || is_known_network
        || context.load_genesis().is_ok_and(|genesis| genesis.network_id() == network);
    let reason = format!(
        "key {exporter:.12}, which is not the owner's, exported {}, so --network must be the genesis file of its \
         network {network:.12}; to import it on another network, pass that file as --source-network",
        path.display()
    );
    ensure!(is_trusted, Error::Verification(VerificationCause::Application(Source::new(reason))));
    Ok(ArchiveSession { archive, access, keys })
}

/// The text result says the same on stdout.
pub fn warn_unless_fresh(context: &Context, summary: &ArchiveSummary) {
    if context.json && !summary.is_fresh {
        let size = summary.checkpoint.size;
        print_diagnostic(&format!("warning: freshness is not confirmed: entries from {size} on may be missing"));
    }
}
