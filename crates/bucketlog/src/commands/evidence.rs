//! `prove`, `verify` and `receipts`.

use std::path::Path;

use anyhow::{Context as _, Result};
use bucketlog_client::{Bucket, KeptReceipt};
use bucketlog_proof::limits::MAX_FILE_BYTES;
use serde_json::json;

use super::read_input;
use crate::context::Context;
use crate::output::{format_table, print_diagnostic, write_stdout};

pub async fn prove_entry(context: &Context, sequence: u64) -> Result<()> {
    let session = context.open_session().await?;
    write_stdout(session.bucket.prove(sequence).await?.to_json().as_bytes())
}

pub fn verify_file(context: &Context, path: &Path) -> Result<()> {
    let genesis = context.load_genesis()?;
    let summary = bucketlog_proof::file::verify_file(&read_input(path, MAX_FILE_BYTES)?, &genesis)
        .with_context(|| format!("{} is not valid on network {:.12}", path.display(), genesis.network_id()))?;
    let mut json = serde_json::to_value(&summary)?;
    json["valid"] = true.into();
    context.print_result(json, &format!("Valid.\n{summary}"))
}

/// Lists the receipts even if the providers are unavailable, which is when they matter.
pub async fn list_receipts(context: &Context, export_directory: Option<&Path>) -> Result<()> {
    let session = context.open_session().await?;
    let bucket = &session.bucket;
    if !bucket.list_receipts().await?.is_empty()
        && let Err(error) = bucket.release_saved_receipts().await
    {
        print_diagnostic(&format!("warning: cannot check which of these writes are saved by now: {error}"));
    }
    if let Some(directory) = export_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let (mut receipts, mut rows) = (Vec::new(), Vec::new());
    for kept in bucket.list_receipts().await? {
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

pub async fn write_receipt_file(bucket: &Bucket, kept: &KeptReceipt, path: &Path) -> Result<()> {
    let text = bucket.export_receipt(kept).await?.to_json();
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
