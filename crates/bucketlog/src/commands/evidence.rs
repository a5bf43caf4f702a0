//! `prove`, `verify` and `receipts`.

use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Context as _, Result};
use bucketlog::files::read_bounded;
use bucketlog_client::{Bucket, KeptReceipt};
use bucketlog_proof::file::archive::{is_archive, verify_archive};
use bucketlog_proof::limits::MAX_FILE_BYTES;
use futures::future::join_all;
use serde_json::json;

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
        let input = create_byte_bar("verifying", path.metadata().ok().map(|metadata| metadata.len()))
            .wrap_read(bytes.as_slice().chain(input));
        let summary = verify_archive(BufReader::with_capacity(ARCHIVE_BUFFER_BYTES, input), &genesis)?;
        let mut json = serde_json::to_value(summary)?;
        json["type"] = "archive".into();
        Ok((json, summary.to_string()))
    };
    let (mut json, text) =
        verify().with_context(|| format!("{} is not valid on network {:.12}", path.display(), genesis.network_id()))?;
    json["valid"] = true.into();
    context.print_result(json, &format!("Valid.\n{text}"))
}

/// Lists the receipts even if the providers are unavailable, which is when they matter.
pub async fn list_receipts(context: &Context, export_directory: Option<&Path>) -> Result<()> {
    let buckets = context.open_session().await?.bucket.open_buckets_with_receipts().await?;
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
