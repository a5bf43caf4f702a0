//! `import`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use bucketlog::files::load_genesis;
use bucketlog_client::{
    Archive, DiskStore, Error, ImportConflict, ImportOptions, Imported, InputError, Source, VerificationCause,
};
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::{BucketId, NetworkId};
use bucketlog_vault::files::{Attachment, FileError, Vault, VaultOptions, import_files};
use bucketlog_vault::{BucketAccess, Keys, RecoveryPhrase};
use serde_json::{Value, json};

use super::archive::{ArchiveSession, check_archive, list_archived_shares, warn_unless_fresh};
use super::files::{convert_error, open_namespace};
use super::init::enroll_profile;
use super::market::{RequestOptions, print_import_request, warn_of_shorter_term};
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
    source_network: Option<&Path>,
    request: RequestOptions,
) -> Result<()> {
    let (genesis, profile) = (context.load_genesis()?, context.get_profile()?);
    let source_genesis = source_network.map(load_genesis).transpose().context("cannot load --source-network")?;
    let archive = Archive::open(path)?;
    let (keys, phrase) = select_keys(context, &genesis.network_id(), &archive).await?;
    let ArchiveSession { archive, keys, .. } =
        check_archive(context, path, archive, Some(keys), source_genesis.as_ref())?;
    let archive = if allows_damage { archive.allow_damage() } else { archive };
    let (owner, summary) = (keys.owner_key(), *archive.summary());
    ensure!(summary.owner == owner, "only the bucket's owner, key {:.12}, can import its archive", summary.owner);
    if let Some(access) = profile.load_access(&genesis.network_id())? {
        ensure!(access.owner == owner, "this profile has joined bucket {}; use another --profile", access.bucket());
    }
    if request.request {
        return print_import_request(context, keys.signing_key(), &archive, options, &request)
            .await
            .map_err(|error| add_advice(error, path));
    }
    // The profile's checkpoint of the replaced bucket shows writes that its remaining primaries may have forgotten.
    let store = DiskStore::open(profile.create_state_directory(&genesis.network_id())?)?;
    let client = context.create_client(genesis, Arc::new(store))?;
    let bar = create_byte_bar("importing", None);
    let result = import_files(&client, &archive, &keys, options, |progress| set_copy_progress(&bar, progress)).await;
    drop(bar);
    let imported = result.map_err(|error| add_advice(error.into(), path))?;
    if let Some(phrase) = &phrase {
        enroll_profile(&client, &profile, phrase, imported.bucket_index, &Default::default()).await?;
    }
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

    warn_of_omitted_tail(&imported, "the archive");
    if let Some(index) = imported.replaced_index.filter(|_| options.term_ms.is_none()) {
        warn_of_shorter_term(&client, BucketId::derive(&owner, index), imported.bucket.id()).await;
    }
    if let Some(payer) = imported.former_payer {
        print_diagnostic(&format!(
            "warning: the account {payer} does not pay for the new bucket; renew it yourself with `bucketlog fund`"
        ));
    }
    warn_unless_fresh(context, &summary);
    let options =
        ImportOptions { max_cost: options.max_cost.map(|limit| limit.saturating_sub(imported.cost)), ..options };
    let (shares, share_text) =
        import_shares(&session, &archive, options, allows_damage).await.map_err(|error| add_advice(error, path))?;
    json["shares"] = shares;
    (json["later_count"], json["replaced_bucket_index"]) =
        (imported.later_count.into(), json!(imported.replaced_index));
    (json["size"], json["root"]) = (checkpoint.size.into(), json!(checkpoint.root));
    (json["resumed_count"], json["source"]) = (imported.resumed_count.into(), json!(summary));
    (json["cost"], json["ungranted_keys"]) = (json!(imported.cost), json!(imported.ungranted_keys));
    let (size, later_count, cost) =
        (archive.checkpoint().size - imported.omitted_unconfirmed_count, imported.later_count, imported.cost);
    (json["omitted_ranges"], json["is_repeated"]) = (json!(imported.omitted_ranges), imported.is_repeated.into());
    if !imported.omitted_ranges.is_empty() {
        let ranges = imported.omitted_ranges.iter().map(|range| format!("{} to {}", range.start, range.end - 1));
        print_diagnostic(&format!(
            "warning: the new bucket lacks the entries that are lost or damaged in the archive: {}",
            Vec::from_iter(ranges).join(", ")
        ));
    }
    let mut text = if imported.is_repeated {
        format!("{summary}\nNothing was changed: an earlier import of this archive made the current bucket.\n{text}")
    } else {
        format!(
            "{summary}\nImported {size} entries, and {later_count} later ones.\n{text}\nPaid for the plan and term: {cost} \
         credits\nThis profile now uses the new bucket."
        )
    };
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
    context.print_result(json, &(text + &share_text))
}

/// Imports each shared folder of `archive` that the imported vault has. A repeat skips those that are complete.
async fn import_shares(
    session: &Session,
    archive: &Archive,
    mut options: ImportOptions,
    allows_damage: bool,
) -> Result<(Value, String)> {
    let (mut values, mut text) = (Vec::new(), String::new());
    let missing_paths = list_missing_shares(session, archive, options.is_rollback).await?;
    let check_completeness = || {
        let message = format!("the archive lacks the shared folders {}", missing_paths.join(", "));
        if allows_damage && !missing_paths.is_empty() {
            print_diagnostic(&format!("warning: {message}"));
        }
        let advice =
            "so it is truncated or incomplete; import another copy, or pass --allow-missing to go without them";
        let cause = VerificationCause::Application(Source::new(format!("{message}, {advice}")));
        ensure!(allows_damage || missing_paths.is_empty(), Error::Verification(cause));
        Ok(())
    };
    if archive.list_share_indexes().is_empty() {
        check_completeness()?;
        return Ok((values.into(), text));
    }
    let namespace = open_namespace(session).await?;
    namespace.vault().refresh().await.map_err(convert_error)?;
    for index in archive.list_share_indexes() {
        let id = BucketId::derive(&session.access.owner, get_first_index(index));
        let Some(attachment) = namespace.vault().list_shares().into_iter().find(|item| item.share.get_id() == id)
        else {
            continue;
        };
        let (path, bar) = (attachment.path.to_string(), create_byte_bar("importing", None));
        let import_share = async {
            let (share, options) =
                (archive.open_share(index)?, ImportOptions { replaced_index: Some(index), ..options });
            import_files(session.bucket.client(), &share, &session.keys, options, |progress| {
                set_copy_progress(&bar, progress)
            })
            .await
        };
        let result = import_share.await;
        // The copy's error has the cause if both fail.
        let removal = namespace.delete_removed_share(&attachment).await.map_err(convert_error);
        if result.is_ok() && removal.is_err() || matches!(removal, Ok(true)) {
            removal.with_context(|| {
                format!("cannot check whether the shared folder {path} still exists; repeat the command")
            })?;
            print_diagnostic(&format!("warning: the shared folder {path} was removed during the import"));
            continue;
        }
        let imported = result
            .with_context(|| format!("the vault is imported, but its shared folder {path} is not; repeat the command, with --use-phrase if a key is missing"))?;
        drop(bar);
        options.max_cost = options.max_cost.map(|limit| limit.saturating_sub(imported.cost));
        warn_of_omitted_tail(&imported, &path);
        if !imported.ungranted_keys.is_empty() {
            print_diagnostic(&format!(
                "warning: {path} has no members, because any may have been removed after the export; repeat its `bucketlog share`"
            ));
        }
        if !imported.omitted_ranges.is_empty() {
            print_diagnostic(&format!("warning: {path} lacks the entries that are lost or damaged in the archive"));
        }
        text += &format!(
            "\nImported the shared folder {path} into bucket {}, for {} credits.",
            imported.bucket.id(),
            imported.cost
        );
        values.push(json!({
            "path": path,
            "bucket": imported.bucket.id(),
            "replaced_bucket": imported.replaced_index.map(|index| BucketId::derive(&session.access.owner, index)),
            "cost": imported.cost,
            "ungranted_keys": imported.ungranted_keys,
            "omitted_ranges": imported.omitted_ranges,
        }));
    }
    // This also records the new buckets in the vault.
    namespace
        .admit_devices()
        .await
        .map_err(convert_error)
        .context("the import is complete, but not the new keys of its shared folders")?;
    check_completeness().map(|()| (values.into(), text))
}

/// Lists the own folders that the vault in `archive` has attached, and that the file lacks although they may have existed
/// at its export. It warns of the other ones that it lacks, unless the ledger's state explains them.
async fn list_missing_shares(session: &Session, archive: &Archive, is_rollback: bool) -> Result<Vec<String>> {
    let (client, owner, mut paths) = (session.bucket.client(), &session.access.owner, Vec::new());
    let indexes = Vec::from_iter(archive.list_share_indexes().into_iter().map(get_first_index));
    for Attachment { share, path, .. } in list_archived_shares(archive, &session.keys).await? {
        let first_index = get_first_index(share.access.bucket_index);
        if indexes.contains(&first_index) {
            continue;
        }
        // An export omits a folder whose bucket is deleted.
        let is_open =
            client.list_share_indexes(owner).await?.into_iter().any(|index| get_first_index(index) == first_index);
        if !is_open && !is_rollback && client.ledger().get_bucket(BucketId::derive(owner, first_index)).await?.is_some()
        {
            continue;
        } else if is_open || !archive.has_intact_end() {
            paths.push(path.to_string());
        } else {
            print_diagnostic(&format!(
                "warning: the archive lacks the shared folder {path}, which was deleted or unavailable at the export"
            ));
        }
    }
    Ok(paths)
}

fn warn_of_omitted_tail(imported: &Imported, name: &str) {
    if let count @ 1.. = imported.omitted_unconfirmed_count {
        print_diagnostic(&format!(
            "warning: {count} unconfirmed entries of {name} are left out, because the bucket has not saved them and a \
             revoked device may have added them"
        ));
    }
}

/// Returns the keys that import `archive`. If they are not the profile's, it also returns their phrase, with which the
/// profile's device gets the keys of the imported files.
async fn select_keys(
    context: &Context,
    network: &NetworkId,
    archive: &Archive,
) -> Result<(Keys, Option<RecoveryPhrase>)> {
    let phrase = match context.load_keys(network)? {
        Some(keys) if !context.use_phrase => {
            let summary = archive.summary();
            if !keys.is_device() || summary.network == *network || summary.owner != keys.owner_key() {
                return Ok((keys, None));
            }
            // A device has the keys of another network's files only after an earlier import of them.
            let vault =
                Vault::open(archive.clone(), &keys, &keys.derive_owner_access(), VaultOptions::default()).await?;
            if !matches!(vault.refresh().await, Err(FileError::MissingKey { .. })) {
                return Ok((keys, None));
            }
            context.get_profile()?.load_phrase()?.filter(|phrase| Keys::derive(phrase).owner_key() == summary.owner)
        }
        _ => None,
    };
    let phrase = phrase.map_or_else(|| context.read_phrase().cloned(), Ok);
    let phrase =
        phrase.context("the profile has no key for this archive here, so its recovery phrase is expected on stdin")?;
    Ok((Keys::derive(&phrase), Some(phrase)))
}

fn add_advice(error: anyhow::Error, path: &Path) -> anyhow::Error {
    let advice = match error.downcast_ref() {
        Some(Error::LedgerRejected(_) | Error::InvalidInput(InputError::CostTooHigh { .. })) => {
            " (if another account pays for your bucket, see --request; to buy less than its term and plan, see --term)"
        }
        Some(Error::InvalidInput(InputError::RequestRequired { .. })) => {
            " (see --request; to pay for your buckets yourself from now on, first run `bucketlog manager revoke`)"
        }
        Some(Error::InvalidInput(InputError::ImportConflict { conflict, .. })) => match conflict {
            ImportConflict::NoMajority => {
                " (import a new `export --salvage` to keep every write, or pass --roll-back to keep only this archive)"
            }
            ImportConflict::OtherEntry { .. } | ImportConflict::Deletion => {
                " (import a new `export` to keep the current contents, or pass --roll-back to keep only this archive)"
            }
            ImportConflict::UnconfirmedEntries { .. } => {
                " (pass --roll-back if no revoked device can have changed the file)"
            }
            _ => " (wait for the primaries, or pass --roll-back to keep only this archive)",
        },
        Some(Error::InvalidInput(InputError::ForgedEntry { .. })) => {
            " (run `bucketlog gc` and import a new `export`; if that bucket is lost, pass --allow-missing to omit the entry)"
        }
        _ => "",
    };
    error.context(format!("the import of {} is not complete{advice}", path.display()))
}
