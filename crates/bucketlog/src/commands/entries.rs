//! `append`, `read` and `head`.

use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog_client::{Bucket, Error, KeptReceipt, Refusal, generate_write_id};
use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::{Checkpoint, Deletion, EntryHeader, EntryKind, Policy, ProviderId, PublicKey};
use bucketlog_vault::files::{EncryptedBlob, FileError, Vault, is_file_entry};
use bucketlog_vault::{BlobCipher, CipherError, LockedWrite, MAX_PLAINTEXT_BYTES, Profile, UnconfirmedWrite};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use serde_json::json;

use super::archive::open_archive;
use super::evidence::write_receipt_file;
use super::files::{convert_error, open_archived_vault, open_vault};
use super::init::describe_bucket;
use super::switch::{check_ledger_successor, check_not_replaced, check_not_replaced_within, run_on_current_bucket};
use super::{SignalGuard, read_input};
use crate::context::{Context, Session};
use crate::output::{print_diagnostic, write_data};

const MIN_POLICY_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, an `append` of an unconfirmed write's bytes is as likely to be a new write as a retry.
const MAX_RETRY_AGE: Duration = Duration::from_secs(24 * 60 * 60);
const HEADER_READ_CONCURRENCY: usize = 64;

/// After a timeout, a refusal or a crash the entry may still be saved. The profile keeps it until the result is printed,
/// and the next append of the same plaintext submits that entry again, so a retry does not duplicate it.
pub async fn append_file(context: &Context, file: &Path, receipt_file: Option<&Path>) -> Result<()> {
    let plaintext = read_input(file, MAX_PLAINTEXT_BYTES)?;
    ensure!(plaintext.len() <= MAX_PLAINTEXT_BYTES, CipherError::PlaintextTooLarge);
    run_on_current_bucket(context, async || append_plaintext(context, &plaintext, receipt_file).await).await
}

async fn append_plaintext(context: &Context, plaintext: &[u8], receipt_file: Option<&Path>) -> Result<()> {
    let session = context.open_session().await?;
    let vault = open_vault(&session).await?;
    let fingerprint = BlobCipher::new(&session.access).compute_fingerprint(plaintext);
    let mut signals = SignalGuard::install()?;
    let known_size = session.bucket.get_known_checkpoint().size;
    let earlier = session.profile.lock_unconfirmed_write(&session.network, &fingerprint)?;
    let is_other_bucket = |write: &UnconfirmedWrite| write.origin.is_some_and(|(id, _)| id != session.bucket.id());
    let mut retried_write = None;
    if let Some(locked) = &earlier {
        retried_write = locked.writes.iter().rfind(|write| !is_other_bucket(write)).cloned();
        // An import gives its copies new write IDs, so the primaries of another bucket do not recognize a retry.
        let may_be_imported = (locked.writes.last())
            .is_some_and(|write| is_other_bucket(write) || write.origin.is_none() && session.access.bucket_index > 0);
        // An entry's ID includes its writer, and the profile may have had another key at the earlier attempt.
        let may_be_imported = may_be_imported || session.keys.is_device() && is_before_enrollment(&session, locked);
        let inspect_log = async {
            if let Some(write) = &retried_write
                && has_revoked_member(&session, &vault, write).await?
            {
                if let SearchResult::Found(position) = search_log(&session, locked).await? {
                    return Ok((true, Some(position)));
                }
                // The bytes need another key, and a primary that holds this entry must not save it afterwards.
                withdraw_write(&session.bucket, write).await?;
                return Ok((true, find_write(&session, locked).await?));
            }
            Ok((false, if may_be_imported { find_write(&session, locked).await? } else { None }))
        };
        match signals.run_until_signal(inspect_log).await.context("the write is not confirmed")? {
            (_, Some(position)) => {
                return report_append(context, &vault, locked, position, Some(known_size), None).await;
            }
            (true, None) => retried_write = None,
            (false, None) => {}
        }
    }
    let is_retry = retried_write.is_some();
    let write = match retried_write {
        Some(write) => write,
        None => {
            let write = signals.run_until_signal(create_write(&session, &vault, plaintext)).await;
            write.context("the write is not confirmed")?
        }
    };
    let may_be_private = is_retry || write.members.is_none();
    let locked = match earlier {
        Some(locked) if is_retry => locked,
        Some(mut locked) => locked.add_write(write.clone()).map(|()| locked)?,
        None => session.profile.store_unconfirmed_write(&session.network, &fingerprint, write.clone())?,
    };
    let entry = session.bucket.sign_blob(write.write_id, write.blob.into())?;
    let header = entry.entry.header.clone();
    let mut receipt = None;
    let result = signals
        .run_until_signal(async {
            let mut pending = session.bucket.submit(entry).await?;
            receipt = pending.wait_for_receipt().await;
            Ok(pending.await?)
        })
        .await;
    let is_refused = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Refused { .. }));
    // A replaced bucket still confirms a retry, although its successor may lack the entry.
    let replacement_error = match result.as_ref().map_or_else(is_refused, |_| is_retry) {
        true => check_not_replaced(&session).await.err().filter(anyhow::Error::is::<FileError>),
        false => None,
    };
    let is_expired = |error: &anyhow::Error| {
        matches!(
            error.downcast_ref(),
            Some(Error::Refused { refusal: Refusal::Expired { .. } | Refusal::Withdrawn, .. })
        )
    };
    // After any other refusal, a primary may hold the entry, and save it once a purchase or a grant allows that.
    // A salvage may also have copied it to the successor.
    if !is_retry && replacement_error.is_none() && result.as_ref().is_err_and(is_expired) {
        locked.remove_file()?;
    }
    if let Some(error) = replacement_error {
        return Err(error);
    }
    // No primary saves the write ID any more, so the bytes need a new one unless the log has them.
    if is_retry && result.as_ref().is_err_and(is_expired) {
        let found = signals.run_until_signal(find_write(&session, &locked)).await;
        if let Some(position) = found.context("the write is not confirmed")? {
            return report_append(context, &vault, &locked, position, Some(known_size), None).await;
        }
        locked.remove_file()?;
        drop(signals);
        return Box::pin(append_plaintext(context, plaintext, receipt_file)).await;
    }

    // The exit code reports the append alone: a failure here must not cause a retry of a saved write.
    let mut receipt_path = None;
    if let Some(path) = receipt_file {
        let export = async {
            let receipt = receipt.context("no primary sent one")?;
            write_receipt_file(&session.bucket, &KeptReceipt::new(header, receipt), path).await
        };
        match signals.run_until_signal(export).await {
            Ok(()) => receipt_path = Some(path.display().to_string()),
            Err(error) => print_diagnostic(&format!("warning: no receipt was written: {error:#}")),
        }
    }

    let saved = result.context("the write is not confirmed")?;
    if may_be_private && let Err(error) = signals.run_until_signal(async { Ok(vault.share_blob_keys().await?) }).await {
        print_diagnostic(&format!("warning: other keys can decrypt this entry only after the next write: {error:#}"));
    }
    let position = (saved.sequence, *saved.checkpoint.checkpoint());
    report_append(context, &vault, &locked, position, is_retry.then_some(known_size), receipt_path).await
}

/// Encrypts `plaintext`. Fails with [`FileError::BucketReplaced`] if the bucket is known to have a successor.
async fn create_write(session: &Session, vault: &Vault, plaintext: &[u8]) -> Result<UnconfirmedWrite> {
    let EncryptedBlob { blob, is_private } = vault.encrypt_blob(plaintext).await.map_err(convert_error)?;
    if is_private {
        check_ledger_successor(session).await?;
        // `find_write` suspects each deleted entry after the origin, which is therefore recent even without a majority.
        session.bucket.wait_for_primary().await?;
    }
    Ok(UnconfirmedWrite {
        write_id: generate_write_id(),
        blob: blob.into(),
        origin: Some((session.bucket.id(), session.bucket.get_known_checkpoint().size)),
        members: (!is_private).then(|| list_members(&vault.get_known_policy(), &session.access.owner)),
    })
}

/// Withdraws the profile's unconfirmed appends in `bucket`, whose key the profile is about to lose. Their retries will have
/// another writer, so a primary that still holds one of the entries would save its plaintext twice.
pub async fn withdraw_unconfirmed_writes(profile: &Profile, bucket: &Bucket) -> Result<()> {
    for write in profile.list_unconfirmed_writes(bucket.client().network_id())? {
        if write.origin.is_none_or(|(id, _)| id == bucket.id()) {
            withdraw_write(bucket, &write).await?;
        }
    }
    Ok(())
}

async fn withdraw_write(bucket: &Bucket, write: &UnconfirmedWrite) -> Result<()> {
    match bucket.withdraw_write(write.write_id).await {
        Ok(_) | Err(Error::Refused { refusal: Refusal::Expired { .. }, .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Returns true if the device's key may be newer than the first attempt of `locked`.
fn is_before_enrollment(session: &Session, locked: &LockedWrite) -> bool {
    let modified = session.profile.get_device_path(&session.network).metadata().and_then(|file| file.modified());
    let attempt_time = UNIX_EPOCH + Duration::from_micros(locked.writes[0].write_id.get_time_us());
    modified.ok().is_none_or(|time| time >= attempt_time)
}

/// Returns true if a key that can decrypt `write` has lost that access.
async fn has_revoked_member(session: &Session, vault: &Vault, write: &UnconfirmedWrite) -> Result<bool> {
    let (bucket, owner) = (&session.bucket, &session.access.owner);
    if vault.is_private_blob(&write.blob)
        || bucket.head().await?.policy_hash == Some(hash_policy(&Policy::default(), 0))
    {
        return Ok(false);
    }
    // A replaced bucket has no grants, although its successor may have them all.
    check_not_replaced(session).await?;
    let (grants, start) = (bucket.get_grants().await?, write.origin.map_or(0, |(_, size)| size));
    // A key that is granted later gets the earlier file keys too.
    let mut sequences: Vec<_> = find_policies(bucket, start..bucket.get_known_checkpoint().size).try_collect().await?;
    // Releases before 0.4 stored the members only after a refusal.
    if write.members.is_none() && !sequences.is_empty() {
        sequences.extend(pin!(find_policies(bucket, (0..start).rev())).try_next().await?);
    }
    let mut members = write.members.clone().unwrap_or_default();
    // Before the first policy entry, every device has the key and no policy lists them.
    let is_initial = members.is_empty() && sequences.iter().all(|sequence| *sequence >= start);
    if is_initial && grants.devices.is_some() && !sequences.is_empty() {
        return Ok(true);
    }
    for sequence in sequences {
        members.extend(list_members(&Policy::from_blob(&bucket.read(sequence).await?.blob)?, owner));
    }
    Ok(members.iter().any(|key| !grants.may_decrypt(owner, key)))
}

/// Yields those of `sequences` that are policy entries.
fn find_policies(bucket: &Bucket, sequences: impl Iterator<Item = u64>) -> impl Stream<Item = Result<u64, Error>> {
    read_headers(bucket, sequences)
        .try_filter_map(async |(sequence, header)| Ok((header.kind == EntryKind::Policy).then_some(sequence)))
}

/// Lists the granted keys and the devices that may decrypt. A fence has no granted keys.
fn list_members(policy: &Policy, owner: &PublicKey) -> Vec<PublicKey> {
    policy.list_recipients().filter(|key| policy.may_decrypt(owner, key)).collect()
}

fn read_headers(
    bucket: &Bucket,
    sequences: impl Iterator<Item = u64>,
) -> impl Stream<Item = Result<(u64, EntryHeader), Error>> {
    let read_header = move |sequence| async move { Ok((sequence, bucket.read_header_or_zeros(sequence).await?)) };
    stream::iter(sequences).map(read_header).buffered(HEADER_READ_CONCURRENCY)
}

enum SearchResult {
    /// The entry's sequence number, and a checkpoint that includes it.
    Found((u64, Checkpoint)),
    /// The write may be a deleted entry whose hash is gone.
    MayBeDeleted,
    Absent,
}

/// Like [`search_log`], but fails and removes the write from the profile if it may be deleted.
async fn find_write(session: &Session, locked: &LockedWrite) -> Result<Option<(u64, Checkpoint)>> {
    match search_log(session, locked).await? {
        SearchResult::Found(position) => Ok(Some(position)),
        SearchResult::Absent => Ok(None),
        SearchResult::MayBeDeleted => {
            locked.remove_file()?;
            bail!(
                "nothing was appended: an unconfirmed `append` of the same bytes may have been saved and then deleted; \
                 to append them as a new entry, run the command again"
            );
        }
    }
}

/// Searches a fresh checkpoint's log for an entry with a blob of `locked`.
async fn search_log(session: &Session, locked: &LockedWrite) -> Result<SearchResult> {
    check_not_replaced(session).await?;
    let (bucket, writes) = (&session.bucket, &locked.writes);
    let checkpoint = bucket.head().await?.checkpoint;
    let hash_blob = |blob| bucket.sign_blob(generate_write_id(), blob).map(|signed| signed.entry.header.blob_hash);
    let blob_hashes: Vec<_> =
        writes.iter().map(|write| hash_blob(write.blob.clone().into())).collect::<Result<_, _>>()?;
    let placeholder_hash = hash_blob(Deletion::default().to_blob())?;
    let start = writes.iter().map(|write| write.origin.map_or(0, |(_, size)| size)).min().unwrap_or(0);
    let mut headers = read_headers(bucket, start..checkpoint.size);
    let mut may_be_deleted = false;
    while let Some((sequence, header)) = headers.next().await.transpose()? {
        if blob_hashes.contains(&header.blob_hash) {
            return Ok(SearchResult::Found((sequence, checkpoint)));
        }
        // An import copies a deleted blob as an empty one, and a collapsed entry as an empty deletion.
        may_be_deleted |= header.blob_length == 0 || header.blob_hash == placeholder_hash;
    }
    Ok(if may_be_deleted { SearchResult::MayBeDeleted } else { SearchResult::Absent })
}

/// Prints the result and removes the write from the profile. For a retry, `retry_size` is the log size that the profile
/// knew before the command.
async fn report_append(
    context: &Context,
    vault: &Vault,
    locked: &LockedWrite,
    (sequence, checkpoint): (u64, Checkpoint),
    retry_size: Option<u64>,
    receipt_path: Option<String>,
) -> Result<()> {
    let time_us = locked.writes.iter().map(|write| write.write_id.get_time_us()).max().unwrap_or(0);
    let age_us = generate_write_id().get_time_us().saturating_sub(time_us);
    if retry_size.is_some_and(|size| size > sequence + 1) && Duration::from_micros(age_us) > MAX_RETRY_AGE {
        locked.remove_file()?;
        bail!(
            "nothing was appended: an unconfirmed `append` of the same bytes, over a day ago, is already saved as entry \
             {sequence}; if this is a new write and not its retry, run the command again"
        );
    }
    vault.record_own_blob(sequence).await;
    let (Checkpoint { size, root, .. }, is_retry) = (checkpoint, retry_size.is_some());
    let json =
        json!({ "sequence": sequence, "size": size, "root": root, "receipt": receipt_path, "is_retry": is_retry });
    let mut text = format!("Saved as entry {sequence}.\nCheckpoint: size {size}, root {root}");
    if is_retry {
        text +=
            "\nThis is the entry of an earlier, unconfirmed `append` of the same bytes. Run it again to add another.";
    }
    context.print_result(json, &text).with_context(|| format!("the write is saved as entry {sequence}"))?;
    locked.remove_file().with_context(|| format!("the write is saved as entry {sequence}"))
}

pub async fn read_entry(context: &Context, sequence: u64, provider: Option<ProviderId>) -> Result<()> {
    run_on_current_bucket(context, async || print_plaintext(context, sequence, provider).await).await
}

async fn print_plaintext(context: &Context, sequence: u64, provider: Option<ProviderId>) -> Result<()> {
    // Only a blob under a file key needs the vault, whose cache takes time to load.
    let mut vault = None;
    let (entry, access) = match (&context.archive, provider) {
        (Some(path), None) => {
            let session = open_archive(context, path)?;
            let (entry, access) = (session.archive.read(sequence).await?, session.access.clone());
            if is_file_entry(&entry.blob) {
                vault = Some(open_archived_vault(context, session).await?);
            }
            (entry, access)
        }
        _ => {
            let session = context.open_session().await?;
            let (bucket, start) = (&session.bucket, Instant::now());
            if provider.is_some_and(|provider| !bucket.record().primaries.0.contains(&provider)) {
                bucket.refresh_record().await?;
            }
            let entry =
                provider.map_or(Ok(bucket.clone()), |provider| bucket.pin_provider(provider))?.read(sequence).await;
            // A read needs only one primary, so it does not wait long for a fresh policy.
            if provider.is_none()
                && let Err(error) = check_not_replaced_within(&session, start.elapsed().max(MIN_POLICY_TIMEOUT)).await
                && error.is::<FileError>()
            {
                return Err(error);
            }
            let entry = entry?;
            if is_file_entry(&entry.blob) {
                vault = Some(open_vault(&session).await?);
            }
            (entry, session.access)
        }
    };
    ensure!(entry.header.kind != EntryKind::Delete, "entry {sequence} deletes earlier entries and has no plaintext");
    ensure!(!entry.header.is_withdrawal(), "entry {sequence} withdraws an unconfirmed write and has no plaintext");
    if let Some(deleting_sequence) = entry.deleted_by {
        bail!("entry {sequence} was deleted by entry {deleting_sequence}");
    }
    ensure!(
        entry.header.kind == EntryKind::Blob,
        "entry {sequence} is a change of access and has no plaintext; `bucketlog grants` shows the current access"
    );
    let plaintext = match vault {
        Some(vault) => vault.decrypt_blob(sequence, &entry.blob).await.map_err(convert_error),
        None => BlobCipher::new(&access).decrypt_blob(&entry.blob).map_err(Into::into),
    };
    write_data(&plaintext.with_context(|| format!("cannot decrypt entry {sequence} of key {}", entry.header.writer))?)
}

pub async fn print_head(context: &Context) -> Result<()> {
    let fetch_head = async || {
        let session = context.open_session().await?;
        let head = session.bucket.head().await?;
        if head.policy_hash != Some(hash_policy(&Policy::default(), 0)) {
            check_not_replaced(&session).await?;
        }
        Ok((session, head.checkpoint))
    };
    let (session, checkpoint) = run_on_current_bucket(context, fetch_head).await?;
    let (mut json, text) = describe_bucket(&session.bucket);
    json["epoch"] = checkpoint.epoch.into();
    json["size"] = checkpoint.size.into();
    json["root"] = json!(checkpoint.root);
    json["byte_count"] = checkpoint.byte_count.into();
    json["live_byte_count"] = checkpoint.live_byte_count.into();
    let text = format!(
        "{text}\nEpoch: {}\nSize: {} entries, {} bytes\nRoot: {}",
        checkpoint.epoch, checkpoint.size, checkpoint.byte_count, checkpoint.root
    );
    context.print_result(json, &text)
}
