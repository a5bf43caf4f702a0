//! `import`.

use std::path::Path;

use anyhow::{Result, ensure};
use bucketlog_client::{Error, ImportConflict, ImportOptions, InputError};
use bucketlog_vault::{BucketAccess, Keys};
use serde_json::json;

use super::archive::{ArchiveSession, open_archive, warn_unless_fresh};
use super::market::{RequestOptions, print_import_request};
use super::switch::adopt_bucket;
use crate::context::{Context, Session};
use crate::output::print_diagnostic;
use crate::progress::{create_byte_bar, set_copy_progress};

/// The profile switches to the new bucket only once it is complete.
pub async fn import_archive(
    context: &Context,
    path: &Path,
    options: ImportOptions,
    allows_damage: bool,
    request: RequestOptions,
) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    let ArchiveSession { archive, phrase, .. } = open_archive(context, path)?;
    let archive = if allows_damage { archive.allow_damage() } else { archive };
    let (keys, summary) = (Keys::derive(&phrase), *archive.summary());
    let owner = keys.signing_key().public_key();
    ensure!(summary.owner == owner, "only the bucket's owner, key {:.12}, can import its archive", summary.owner);
    if let Some(access) = profile.load_access(client.network_id())? {
        ensure!(access.owner == owner, "this profile has joined bucket {}; use another --profile", access.bucket());
    }
    profile.save_phrase(&phrase)?;
    if request.request {
        return print_import_request(context, keys.signing_key(), &archive, options, &request)
            .await
            .map_err(|error| add_advice(error, path));
    }
    let bar = create_byte_bar("importing", None);
    let result = client
        .import_archive(&archive, keys.signing_key(), options, |progress| set_copy_progress(&bar, progress))
        .await;
    drop(bar);
    let imported = result.map_err(|error| add_advice(error.into(), path))?;
    let access = BucketAccess { bucket_index: imported.bucket_index, ..keys.derive_owner_access() };
    let bucket = context.open_bucket(client.genesis().clone(), &profile, &keys, &access).await?;
    let session = Session { network: *client.network_id(), profile, keys, access, bucket };
    let (mut json, text) = adopt_bucket(&session, true).await?;
    let checkpoint = session.bucket.head().await?.checkpoint;
    for key in &imported.ungranted_keys {
        print_diagnostic(&format!(
            "warning: key {key} has no access, because it may have been revoked after the export; if it was not, \
             repeat its `bucketlog grant`"
        ));
    }

    warn_unless_fresh(context, &summary);
    (json["later_count"], json["replaced_bucket_index"]) =
        (imported.later_count.into(), json!(imported.replaced_index));
    (json["size"], json["root"]) = (checkpoint.size.into(), json!(checkpoint.root));
    (json["resumed_count"], json["source"]) = (imported.resumed_count.into(), json!(summary));
    (json["cost"], json["ungranted_keys"]) = (json!(imported.cost), json!(imported.ungranted_keys));
    let (size, later_count, cost) = (archive.checkpoint().size, imported.later_count, imported.cost);
    let mut text = format!(
        "{summary}\nImported {size} entries, and {later_count} later ones.\n{text}\nPaid for the plan and term: {cost} \
         credits\nThis profile now uses the new bucket."
    );
    if let Some(index) = imported.replaced_index {
        text += &format!(" It replaces this network's bucket {index}, whose devices follow at their next command.");
    }
    if summary.network != session.network {
        print_diagnostic(&format!(
            "warning: the archive's bucket on network {:.12} is not replaced: its devices still write there, and nothing \
             that they save after the export is copied; run `bucketlog init --recover` on each with this --network",
            summary.network
        ));
    }
    context.print_result(json, &text)
}

fn add_advice(error: anyhow::Error, path: &Path) -> anyhow::Error {
    let advice = match error.downcast_ref() {
        Some(Error::LedgerRejected(_) | Error::InvalidInput(InputError::CostTooHigh { .. })) => {
            " (if another account pays for your bucket, see --request; to buy less than its term and plan, see --term)"
        }
        Some(Error::InvalidInput(InputError::ImportConflict { conflict, .. })) => match conflict {
            ImportConflict::NoMajority => {
                " (import a new `export --salvage` to keep every write, or pass --roll-back to keep only this archive)"
            }
            ImportConflict::OtherEntry { .. } | ImportConflict::Deletion => {
                " (import a new `export` to keep the current contents, or pass --roll-back to keep only this archive)"
            }
            _ => " (wait for the primaries, or pass --roll-back to keep only this archive)",
        },
        _ => "",
    };
    error.context(format!("the import of {} is not complete{advice}", path.display()))
}
