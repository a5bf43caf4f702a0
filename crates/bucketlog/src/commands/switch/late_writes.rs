//! Writes that this device saved in a bucket after an import had replaced it.
//!
//! An import that reaches no majority fences the bucket only on the ledger. Primaries need no ledger to save a write, so
//! those that a partition hides from it go on. The writer therefore checks for such writes before it leaves the bucket.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use bucketlog_client::Error;
use bucketlog_proof::EntryKind;
use bucketlog_vault::files::{Attachment, Conflict, FileError, Share, Vault, VaultOptions, VaultPath};
use tokio::time::{sleep, timeout};

use super::{LOOKUP_TIMEOUT, open_other_bucket};
use crate::commands::files::{build_vault_options, convert_error, open_vault};
use crate::context::{Context, Session};
use crate::output::print_diagnostic;

/// How long a device waits for a replaced bucket, which is often lost.
const REPLACED_BUCKET_TIMEOUT: Duration = Duration::from_secs(10);

/// Copies the files that this device has saved in the replaced bucket of `session` since its fence to the current bucket.
///
/// It does the same in the owner's shared folders, and fails if such a write remains only in a replaced bucket.
pub async fn copy_late_writes(context: &Context, session: &Session) -> Result<()> {
    let Session { network, profile, access, keys, bucket } = session;
    if keys.owner_key() != access.owner {
        return copy_guest_writes(context, session).await;
    }
    // A folder has the cache and the device ID of its vault.
    let options = build_vault_options(profile, network, bucket.id())?;
    let advice = format!("`bucketlog init --recover --bucket-index {}` reads the old files", access.bucket_index);
    let Some(vault) = copy_bucket_writes(context, session, &options, &advice).await? else { return Ok(()) };
    for Attachment { share: Share { access, .. }, path, .. } in vault.list_shares() {
        if access.owner != keys.owner_key() {
            continue;
        }
        match bucket.client().get_agreement(access.bucket()).await {
            Ok(agreement) if agreement.successor_index.is_some_and(|index| index != access.bucket_index) => {}
            Ok(_) | Err(Error::BucketNotFound { .. }) => continue,
            Err(error) => return Err(error.into()),
        }
        let bucket = bucket.client().open_bucket(access.bucket(), keys.signing_key()).await?;
        let folder = Session { network: *network, profile: profile.clone(), keys: keys.clone(), access, bucket };
        let result = copy_bucket_writes(context, &folder, &options, &advice).await;
        result.with_context(|| format!("the shared folder {path} has later writes"))?;
    }
    Ok(())
}

/// A guest cannot read a replaced bucket, so it copies the files that its cache has, and names the others.
async fn copy_guest_writes(context: &Context, session: &Session) -> Result<()> {
    let current = open_last_successor(context, session).await?;
    let (vault, replaced) = (open_vault(&current).await?, open_vault(session).await?);
    let (sequences, is_incomplete) = replaced.list_late_blobs(&current.bucket).await.map_err(convert_error)?;
    let result = copy_guest_files(&current, &vault, &replaced).await;
    if sequences.is_empty() {
        return result;
    }
    // A copy would have another sequence number than the one that `append` has reported.
    let message = format!(
        "the new bucket lacks the entries {sequences:?}{}, which this device saved after the import; append them again",
        if is_incomplete { " and possibly earlier ones" } else { "" }
    );
    Err(match result {
        Ok(()) => anyhow!(message),
        Err(error) => error.context(message),
    })
}

async fn copy_guest_files(current: &Session, vault: &Vault, replaced: &Vault) -> Result<()> {
    let (paths, conflicts) = match vault.copy_late_changes(&current.bucket, replaced).await {
        // An import that cannot read the old policy keeps no grant.
        Err(error) if error.is_unauthorized() => {
            let start = replaced.find_fence_time(current.bucket.client()).await?.map(|(start, _)| start);
            let paths =
                Vec::from_iter(replaced.list_own_changes(start.unwrap_or_default()).iter().map(ToString::to_string));
            bail!(
                "cannot copy {}, which this device saved after the import; ask the owner to repeat its `bucketlog grant`",
                if paths.is_empty() { "a deletion".to_owned() } else { paths.join(", ") }
            );
        }
        result => result.map_err(convert_error)?,
    };
    report_copies(paths, conflicts);
    Ok(())
}

fn report_copies(paths: Vec<VaultPath>, conflicts: Vec<Conflict>) {
    for path in paths {
        print_diagnostic(&format!("warning: {path} was changed after the import, and is now copied to the new bucket"));
    }
    for conflict in conflicts {
        print_diagnostic(&format!("warning: another version of {} is kept as {}", conflict.path, conflict.copy));
    }
}

/// Returns the files of the replaced bucket of `session`, unless it is known to have been fenced in time.
async fn copy_bucket_writes(
    context: &Context,
    session: &Session,
    options: &VaultOptions,
    advice: &str,
) -> Result<Option<Vault>> {
    let bucket = &session.bucket;
    let open_vault = async |Session { bucket, keys, access, .. }: &Session, allows_replaced_bucket| {
        let options = VaultOptions { allows_replaced_bucket, ..options.clone() };
        Vault::open(bucket.clone(), keys, access, options).await.map_err(convert_error)
    };
    let wait_for_copy = async {
        sleep(LOOKUP_TIMEOUT).await;
        has_imported_last_entry(context, session).await
    };
    let (policy, is_imported) = tokio::select! {
        result = timeout(REPLACED_BUCKET_TIMEOUT, bucket.get_policy()) => (result.ok().and_then(Result::ok), false),
        Ok(true) = wait_for_copy => (None, true),
    };
    // No write follows a fence in the log.
    if policy.as_ref().is_some_and(|policy| policy.get_successor_index(&bucket.id()).is_some()) {
        return Ok(None);
    }
    let vault = open_vault(session, true).await?;
    let Some((start, _)) = vault.find_fence_time(bucket.client()).await? else { return Ok(None) };
    if policy.is_none() && !is_imported && !has_imported_last_entry(context, session).await? {
        print_diagnostic(&format!(
            "warning: the new bucket lacks the last entries that this device has seen in the old one, which does not \
             answer; {advice}"
        ));
    }
    let fence_time_ms = start.seconds as u64 * 1000 + u64::from(start.nanoseconds) / 1_000_000;
    let (sequences, deleted_sequences) =
        if policy.is_some() { list_late_blobs(session, &vault, fence_time_ms).await } else { Default::default() };
    let paths = Vec::from_iter(vault.list_own_changes(start).iter().map(ToString::to_string));
    if sequences.is_empty() && deleted_sequences.is_empty() && paths.is_empty() {
        return Ok(Some(vault));
    }
    let current = open_last_successor(context, session).await?;
    if !deleted_sequences.is_empty() {
        let result = open_vault(&current, false).await?.copy_own_deletions(&vault, &deleted_sequences).await;
        let context = || format!("cannot repeat the `rm` that this device ran after the import; {advice}");
        for path in result.map_err(convert_error).with_context(context)? {
            print_diagnostic(&format!(
                "warning: {path} was deleted after the import, and is now removed from the new bucket; repeat its \
                 `bucketlog rm` to delete its history there"
            ));
        }
    }
    if !paths.is_empty() {
        let result = open_vault(&current, false).await?.copy_own_changes(&vault, start).await.map_err(convert_error);
        let (paths, conflicts) = result.with_context(|| {
            format!("cannot copy {}, which this device saved after the import; {advice}", paths.join(", "))
        })?;
        report_copies(paths, conflicts);
    }
    let mut missing = Vec::new();
    for sequence in sequences {
        let is_copied = match current.bucket.read(sequence).await {
            Err(Error::EntryNotFound { .. }) => false,
            result => result?.header.blob_hash == bucket.read(sequence).await?.header.blob_hash,
        };
        missing.extend((!is_copied).then_some(sequence));
    }
    // A copy would have another sequence number than the one that `append` has reported.
    ensure!(
        missing.is_empty(),
        "the new bucket lacks the entries {missing:?}, which this device saved after the import; {advice}"
    );
    Ok(Some(vault))
}

async fn open_last_successor(context: &Context, session: &Session) -> Result<Session> {
    let Session { access, keys, bucket, .. } = session;
    let index = bucket.client().follow_successors(&access.owner, access.bucket_index, keys.signing_key()).await?;
    open_other_bucket(context, session, index).await
}

/// Returns true if the current bucket has an imported entry at the last sequence number that this device has seen.
async fn has_imported_last_entry(context: &Context, session: &Session) -> Result<bool> {
    let Some(sequence) = session.bucket.get_known_checkpoint().size.checked_sub(1) else { return Ok(true) };
    match open_last_successor(context, session).await?.bucket.read(sequence).await {
        Err(Error::EntryNotFound { .. }) => Ok(false),
        result => Ok(result?.header.write_id.get_imported_sequence() == Some(sequence)),
    }
}

/// Lists the entries other than those of files that this device has appended since `start_time_ms`, and its entries of
/// that time that are deleted. `rm` deletes its own record, whose header stays.
async fn list_late_blobs(
    Session { bucket, keys, .. }: &Session,
    vault: &Vault,
    start_time_ms: u64,
) -> (Vec<u64>, BTreeSet<u64>) {
    let (mut sequences, mut deleted_sequences) = (Vec::new(), BTreeSet::new());
    for sequence in (0..bucket.get_known_checkpoint().size).rev() {
        // A damaged entry may be the reason for the import.
        let Ok(entry) = bucket.read(sequence).await else { break };
        if entry.header.kind == EntryKind::Policy {
            continue;
        } else if entry.header.write_id.get_time_us() / 1000 < start_time_ms {
            break;
        }
        let is_own = entry.header.writer == keys.signing_key().public_key() && entry.header.kind == EntryKind::Blob;
        if is_own && entry.deleted_by.is_some() {
            deleted_sequences.insert(sequence);
        } else if is_own && !matches!(vault.decrypt_blob(sequence, &entry.blob).await, Err(FileError::InvalidInput(_)))
        {
            sequences.insert(0, sequence);
        }
    }
    (sequences, deleted_sequences)
}
