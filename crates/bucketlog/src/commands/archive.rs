//! `export` and `import`, and opening an archive without a network.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Archive, Error, ExportOptions, ImportOptions, Source, VerificationCause};
use bucketlog_proof::file::archive::ArchiveSummary;
use bucketlog_vault::{BucketAccess, Keys, RecoveryPhrase};
use serde_json::json;

use super::init::{describe_bucket, read_phrase};
use super::market::{RequestOptions, print_import_request};
use super::switch::{replace_other_buckets, warn_if_replaced};
use crate::context::Context;
use crate::output::print_diagnostic;
use crate::progress::{create_byte_bar, set_copy_progress};

/// An open archive, and the keys that decrypt it.
pub struct ArchiveSession {
    pub archive: Archive,
    pub access: BucketAccess,
    pub phrase: RecoveryPhrase,
}

pub async fn export_bucket(context: &Context, path: &Path, options: ExportOptions) -> Result<()> {
    let session = context.open_session().await?;
    let bar = create_byte_bar("exporting", None);
    let report_progress = |progress| set_copy_progress(&bar, progress);
    let result = session.bucket.export_archive(path, options, report_progress).await;
    drop(bar);
    let is_local_error = matches!(result, Err(Error::File { .. } | Error::InvalidInput(_)));
    let summary = result.with_context(|| {
        let advice = match options {
            _ if is_local_error => "",
            ExportOptions { is_salvage: false, .. } => " (if that persists, see --salvage and --allow-missing)",
            ExportOptions { allows_lost_entries: false, .. } => " (if that persists, see --allow-missing)",
            _ => "",
        };
        format!("the export to {} is not complete{advice}", path.display())
    })?;
    warn_unless_fresh(context, &summary);
    if summary.is_fresh {
        warn_if_replaced(&session).await;
    }
    let mut json = serde_json::to_value(summary)?;
    json["file"] = path.display().to_string().into();
    context.print_result(json, &format!("Exported to {}.\n{summary}", path.display()))
}

/// The profile switches to the new bucket only once it is complete.
pub async fn import_archive(
    context: &Context,
    path: &Path,
    options: ImportOptions,
    request: RequestOptions,
) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    let ArchiveSession { archive, phrase, .. } = open_archive(context, path)?;
    let (keys, summary) = (Keys::derive(&phrase), *archive.summary());
    let owner = keys.signing_key().public_key();
    ensure!(summary.owner == owner, "only the bucket's owner, key {:.12}, can import its archive", summary.owner);
    if let Some(access) = profile.load_access(client.network_id())? {
        ensure!(access.owner == owner, "this profile has joined bucket {}; use another --profile", access.bucket());
    }
    profile.save_phrase(&phrase)?;
    if request.request {
        return print_import_request(context, keys.signing_key(), &summary, options.primaries, &request).await;
    }
    let bar = create_byte_bar("importing", None);
    let result = client
        .import_archive(&archive, keys.signing_key(), options, |progress| set_copy_progress(&bar, progress))
        .await;
    drop(bar);
    let is_rejected = matches!(result, Err(Error::LedgerRejected(_)));
    let advice = if is_rejected { " (if another account pays for your bucket, see --request)" } else { "" };
    let imported = result.with_context(|| format!("the import of {} is not complete{advice}", path.display()))?;
    let access = BucketAccess { bucket_index: imported.bucket_index, ..keys.derive_owner_access() };
    let bucket = context.open_bucket(client.genesis().clone(), &profile, &keys, &access).await?;
    let checkpoint = bucket.head().await?.checkpoint;
    profile.save_access(client.network_id(), &access)?;
    profile.set_pinned(client.network_id(), false)?;
    replace_other_buckets(&client, keys.signing_key(), imported.bucket_index, imported.bucket_index).await?;
    for key in &imported.ungranted_keys {
        print_diagnostic(&format!(
            "warning: key {key} has no access, because it may have been revoked after the export; if it was not, \
             repeat its `bucketlog grant`"
        ));
    }

    warn_unless_fresh(context, &summary);
    let (mut json, text) = describe_bucket(&bucket);
    json["bucket_index"] = imported.bucket_index.into();
    (json["size"], json["root"]) = (checkpoint.size.into(), json!(checkpoint.root));
    (json["resumed_count"], json["source"]) = (imported.resumed_count.into(), json!(summary));
    (json["cost"], json["ungranted_keys"]) = (json!(imported.cost), json!(imported.ungranted_keys));
    let text = format!("{text}\nPaid for a larger plan: {} credits", imported.cost);
    let advice = "This profile now uses the new bucket. The old one is read-only, and other devices follow at their next command.";
    context.print_result(json, &format!("{summary}\nImported {} entries.\n{text}\n{advice}", summary.checkpoint.size))
}

/// Opens `path` with the profile's phrase, or else with one from stdin. It opens no connection.
///
/// The archive is trusted if the phrase's own key exported it, or if it is of the selected network.
pub fn open_archive(context: &Context, path: &Path) -> Result<ArchiveSession> {
    let (archive, profile) = (Archive::open(path)?, context.get_profile()?);
    let phrase = profile
        .load_phrase()?
        .map_or_else(read_phrase, Ok)
        .context("the profile has no recovery phrase, so the archive's phrase is expected on stdin")?;
    let (keys, &ArchiveSummary { network, owner, exporter, .. }) = (Keys::derive(&phrase), archive.summary());
    let accesses = [Some(keys.derive_owner_access()), profile.load_access(&network)?];
    let access = accesses.into_iter().flatten().find(|access| access.owner == owner).with_context(|| {
        format!(
            "{} belongs to key {owner:.12}, which is not that of this recovery phrase; pass a new --profile \
             directory, and the archive's phrase on stdin",
            path.display()
        )
    })?;
    let is_trusted = [owner, keys.signing_key().public_key()].contains(&exporter)
        || context.load_genesis().is_ok_and(|genesis| genesis.network_id() == network);
    let reason = format!(
        "key {exporter:.12}, which is not the owner's, exported {}, so --network must be the genesis file of its \
         network {network:.12}",
        path.display()
    );
    ensure!(is_trusted, Error::Verification(VerificationCause::Application(Source::new(reason))));
    Ok(ArchiveSession { archive, access, phrase })
}

/// The text result says the same on stdout.
fn warn_unless_fresh(context: &Context, summary: &ArchiveSummary) {
    if context.json && !summary.is_fresh {
        let size = summary.checkpoint.size;
        print_diagnostic(&format!("warning: freshness is not confirmed: entries from {size} on may be missing"));
    }
}
