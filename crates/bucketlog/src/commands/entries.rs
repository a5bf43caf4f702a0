//! `append`, `read` and `head`.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog_client::{Error, KeptReceipt, generate_write_id};
use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::{EntryKind, Policy, ProviderId};
use bucketlog_vault::files::{EncryptedBlob, FileError, Vault, VaultOptions, is_file_entry};
use bucketlog_vault::{BlobCipher, CipherError, Keys, MAX_PLAINTEXT_BYTES, UnconfirmedWrite};
use serde_json::json;

use super::archive::open_archive;
use super::evidence::write_receipt_file;
use super::files::{convert_error, open_vault};
use super::init::describe_bucket;
use super::switch::{check_not_replaced, run_on_current_bucket};
use super::{SignalGuard, read_input};
use crate::context::Context;
use crate::output::{print_diagnostic, write_data};

const MIN_POLICY_TIMEOUT: Duration = Duration::from_secs(1);

/// After a timeout or a crash the entry may still be saved. The profile keeps it until the result is printed, and the
/// next append of the same plaintext submits that entry again, so a retry does not duplicate it.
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
    let (locked, is_retry, is_private) = match session.profile.lock_unconfirmed_write(&session.network, &fingerprint)? {
        Some(locked) => (locked, true, true),
        None => {
            let encrypt = async { vault.encrypt_blob(plaintext).await.map_err(convert_error) };
            let EncryptedBlob { blob, is_private } =
                signals.run_until_signal(encrypt).await.context("the write is not confirmed")?;
            let write = UnconfirmedWrite { write_id: generate_write_id(), blob: blob.into() };
            (session.profile.store_unconfirmed_write(&session.network, &fingerprint, write)?, false, is_private)
        }
    };
    let entry = session.bucket.sign_blob(locked.write.write_id, locked.write.blob.clone().into())?;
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
    if !is_retry && result.as_ref().is_err_and(is_refused) {
        locked.remove_file()?;
    }
    if result.as_ref().is_err_and(is_refused)
        && let Err(error) = check_not_replaced(&session).await
        && error.is::<FileError>()
    {
        return Err(error);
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
    if is_private && let Err(error) = signals.run_until_signal(async { Ok(vault.share_blob_keys().await?) }).await {
        print_diagnostic(&format!("warning: other keys can decrypt this entry only after the next write: {error:#}"));
    }
    let (sequence, checkpoint) = (saved.sequence, saved.checkpoint.checkpoint());
    let json =
        json!({ "sequence": sequence, "size": checkpoint.size, "root": checkpoint.root, "receipt": receipt_path });
    let text = format!("Saved as entry {sequence}.\nCheckpoint: size {}, root {}", checkpoint.size, checkpoint.root);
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
            let (entry, keys) = (session.archive.read(sequence).await?, Keys::derive(&session.phrase));
            if is_file_entry(&entry.blob) {
                vault = Some(Vault::open(session.archive, &keys, &session.access, VaultOptions::default()).await?);
            }
            (entry, session.access)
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
                && let Ok(Err(error)) =
                    tokio::time::timeout(start.elapsed().max(MIN_POLICY_TIMEOUT), check_not_replaced(&session)).await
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
