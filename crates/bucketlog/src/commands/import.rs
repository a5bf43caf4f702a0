//! `import`.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Error, ImportOptions};
use bucketlog_vault::{BucketAccess, Keys};
use serde_json::json;

use super::archive::{ArchiveSession, open_archive, warn_unless_fresh};
use super::init::describe_bucket;
use super::market::{RequestOptions, print_import_request};
use super::switch::replace_other_buckets;
use crate::context::Context;
use crate::output::print_diagnostic;
use crate::progress::{create_byte_bar, set_copy_progress};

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
