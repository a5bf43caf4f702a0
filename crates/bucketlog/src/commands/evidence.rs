//! `prove`, `verify` and `receipts`.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context as _, Result};
use bucketlog::files::read_bounded;
use bucketlog_client::{Bucket, KeptReceipt};
use bucketlog_proof::error::check_field;
use bucketlog_proof::file::archive::{ArchiveSummary, PartTable, is_archive, verify_archive};
use bucketlog_proof::limits::MAX_FILE_BYTES;
use bucketlog_proof::{BucketId, Genesis};
use futures::future::join_all;
use serde_json::{Value, json};

use super::files::shares::open_buckets_with_receipts;
use super::open_input;
use super::switch::open_selected_session;
use crate::context::Context;
use crate::output::{format_table, print_diagnostic, write_stdout};
use crate::progress::create_byte_bar;

const ARCHIVE_BUFFER_BYTES: usize = 128 << 10;

pub async fn prove_entry(context: &Context, sequence: u64) -> Result<()> {
    let session = open_selected_session(context).await?;
    write_stdout(session.bucket.prove(sequence).await?.to_json().as_bytes())
}

pub fn verify_file(context: &Context, path: &Path) -> Result<()> {
    let genesis = context.load_genesis()?;
    let mut input = open_input(path)?;
    let bytes = read_bounded(&mut input, MAX_FILE_BYTES).with_context(|| format!("cannot read {}", path.display()))?;
    let verify = || -> Result<_> {
        if !is_archive(&bytes) {
            let summary = bucketlog_proof::file::verify_file(&bytes, &genesis)?;
            return Ok((serde_json::to_value(&summary)?, summary.to_string()));
        }
        // The table of an archive's shared folders is at its end, so a pipe is stored first.
        let file = if path != Path::new("-") && path.is_file() {
            File::open(path)?
        } else {
            let mut file = tempfile::tempfile()?;
            io::copy(&mut bytes.as_slice().chain(input), &mut file).map(|_| file)?
        };
        verify_archives(&file, &genesis)
    };
    let (mut json, text) =
        verify().with_context(|| format!("{} is not valid on network {:.12}", path.display(), genesis.network_id()))?;
    json["valid"] = true.into();
    context.print_result(json, &format!("Valid.\n{text}"))
}

/// Verifies the archive of a vault, and those of its shared folders.
fn verify_archives(mut file: &File, genesis: &Genesis) -> Result<(Value, String)> {
    let (bar, mut summaries) = (create_byte_bar("verifying", Some(file.metadata()?.len())), Vec::new());
    for (bucket_index, range) in PartTable::read(file, false)?.list_parts() {
        file.seek(SeekFrom::Start(range.start))?;
        let input = BufReader::with_capacity(ARCHIVE_BUFFER_BYTES, bar.wrap_read(file.take(range.end - range.start)));
        let Some(&ArchiveSummary { owner, .. }) = summaries.first() else {
            summaries.push(verify_archive(input, genesis)?);
            continue;
        };
        let summary =
            verify_archive(input, genesis).with_context(|| format!("the shared folder at offset {}", range.start))?;
        check_field("bucket of a shared folder", BucketId::derive(&owner, bucket_index), summary.checkpoint.bucket)?;
        summaries.push(summary);
    }
    let mut json = serde_json::to_value(summaries[0])?;
    (json["type"], json["shares"]) = ("archive".into(), json!(summaries[1..]));
    Ok((json, Vec::from_iter(summaries.iter().map(ToString::to_string)).join("\nShared folder: ")))
}

/// Lists the receipts even if the providers are unavailable, which is when they matter.
pub async fn list_receipts(context: &Context, export_directory: Option<&Path>) -> Result<()> {
    let buckets = open_buckets_with_receipts(&context.open_session().await?).await?;
    for error in join_all(buckets.iter().map(Bucket::release_saved_receipts)).await.into_iter().filter_map(Result::err)
    {
        print_diagnostic(&format!("warning: cannot check which of these writes are saved by now: {error}"));
    }
    if let Some(directory) = export_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let (mut receipts, mut rows) = (Vec::new(), Vec::new());
    for (bucket, kept) in collect_receipts(&buckets).await? {
        let (entry_id, proposal) = (kept.header.id(), &kept.receipt.proposal);
        let name = format!("receipt-{entry_id:.16}-{:.16}.json", proposal.proposer);
        let path = export_directory.map(|directory| directory.join(name));
        if let Some(path) = &path {
            write_receipt_file(bucket, &kept, path).await?;
        }
        let path = path.map(|path| path.display().to_string());
        receipts.push(json!({
            "entry_id": entry_id,
            "provider": proposal.proposer,
            "time_ms": proposal.time_ms,
            "blob_length": kept.header.blob_length,
            "file": path,
        }));
        let length = kept.header.blob_length.to_string();
        rows.push([format!("{entry_id:.16}"), proposal.proposer.to_string(), length, path.unwrap_or("-".into())]);
    }
    let text = match rows.is_empty() {
        true => "No receipts are kept: every acknowledged write is saved.".into(),
        false => format_table(["ENTRY", "PROVIDER", "BYTES", "FILE"], rows),
    };
    context.print_result(json!({ "receipts": receipts }), &text)
}

/// Returns the kept receipts of `buckets`, each with its bucket.
pub async fn collect_receipts(buckets: &[Bucket]) -> Result<Vec<(&Bucket, KeptReceipt)>> {
    let mut receipts = Vec::new();
    for bucket in buckets {
        receipts.extend(bucket.list_receipts().await?.into_iter().map(|kept| (bucket, kept)));
    }
    Ok(receipts)
}

pub async fn write_receipt_file(bucket: &Bucket, kept: &KeptReceipt, path: &Path) -> Result<()> {
    let text = bucket.export_receipt(kept).await?.to_json();
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
