//! `dispute`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result};
use bucketlog_client::{Bucket, Error, ReceiptOutcome};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::{Digest, ProviderId, Record};
use bucketlog_vault::atomic_file::{PUBLIC_MODE, replace_file};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::evidence::collect_receipts;
use super::files::shares::open_buckets_with_receipts;
use crate::context::Context;
use crate::output::print_diagnostic;

/// How long the primaries get to show that receipts were honored, before the command waits for their deadlines.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_QUERY_COUNT: usize = 8;

/// Resolves every kept receipt, and writes all evidence against the bucket's current and former primaries to `directory`.
pub async fn dispute_receipts(context: &Context, directory: &Path) -> Result<()> {
    let buckets = open_buckets_with_receipts(&context.open_session().await?).await?;
    let receipts = collect_receipts(&buckets).await?;
    // Only a receipt that this does not release has to wait for its deadline.
    timeout(RELEASE_TIMEOUT, join_all(buckets.iter().map(Bucket::release_saved_receipts))).await.ok();
    let open_receipts = collect_receipts(&buckets).await?;
    if !open_receipts.is_empty() {
        let count = open_receipts.len();
        print_diagnostic(&format!("Receipts to resolve: {count}. A verdict takes about 40 s from the receipt."));
    }
    let outcomes = join_all(open_receipts.iter().map(|(bucket, kept)| bucket.resolve_receipt(kept))).await;
    let (mut written, mut first_error) = (Vec::new(), None);
    let (mut honored_count, mut invalidated_count, mut expired_count) =
        (receipts.len().saturating_sub(open_receipts.len()), 0, 0);
    for ((bucket, kept), outcome) in open_receipts.iter().zip(outcomes) {
        match outcome {
            Ok(ReceiptOutcome::Honored) => honored_count += 1,
            Ok(ReceiptOutcome::Invalidated) => invalidated_count += 1,
            Ok(ReceiptOutcome::Expired) => expired_count += 1,
            Ok(ReceiptOutcome::Lapsed(file)) => {
                written.push(write_evidence(bucket, &file, directory)?);
                bucket.release_receipt(kept).await?;
            }
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    let bucket = &buckets[0];
    let mut providers = BTreeSet::from_iter(buckets.iter().flat_map(|bucket| bucket.record().primaries.0));
    match list_former_primaries(&buckets).await {
        Ok(former_primaries) => providers.extend(former_primaries),
        Err(error) => first_error = first_error.or(Some(error)),
    }
    for provider in providers {
        match bucket.client().fetch_equivocation_evidence(&provider).await {
            Ok(file) => written.extend(file.map(|file| write_evidence(bucket, &file, directory)).transpose()?),
            Err(error) => {
                first_error = first_error.or(Some(error));
                break;
            }
        }
    }
    let (items, mut paragraphs): (Vec<_>, Vec<_>) = written.into_iter().unzip();
    paragraphs.push(format!(
        "Evidence files: {}. Receipts honored: {honored_count}, made invalid by the owner: {invalidated_count}, too old \
         to dispute: {expired_count}.",
        items.len()
    ));
    let json = json!({
        "evidence": items,
        "honored_count": honored_count,
        "invalidated_count": invalidated_count,
        "expired_count": expired_count,
    });
    context.print_result(json, &paragraphs.join("\n\n"))?;
    first_error
        .map_or(Ok(()), |error| Err(error).context("not every dispute is resolved; run `bucketlog dispute` again"))
}

/// Returns the primaries of the earlier epochs of `buckets`. A conviction starts a repair, which replaces its provider.
async fn list_former_primaries(buckets: &[Bucket]) -> Result<BTreeSet<ProviderId>, Error> {
    let mut providers = BTreeSet::new();
    for bucket in buckets {
        let prove_epoch = |epoch| bucket.client().ledger().prove_epoch(bucket.id(), epoch);
        let mut proofs = stream::iter(0..bucket.record().epoch).map(prove_epoch).buffered(CONCURRENT_QUERY_COUNT);
        while let Some(proof) = proofs.try_next().await? {
            // An aborted epoch has no record.
            if let Some(Record::Bucket(record)) = proof.map(|proof| proof.record) {
                providers.extend(record.primaries.0);
            }
        }
    }
    Ok(providers)
}

/// Returns the file's description as JSON and as text.
pub fn write_evidence(bucket: &Bucket, file: &EvidenceFile, directory: &Path) -> Result<(Value, String)> {
    let summary = file.verify(bucket.client().genesis())?;
    let subject = Digest(summary.provider.map_or(summary.bucket.0, |provider| provider.0));
    let case = summary.verdict.as_ref().map_or(subject, |verdict| verdict.case);
    let path = directory.join(format!("{}-{case:.16}.json", summary.kind.replace('_', "-")));
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    replace_file(&path, file.to_json().as_bytes(), PUBLIC_MODE)
        .with_context(|| format!("cannot write {}", path.display()))?;
    let json = json!({ "file": path.display().to_string(), "kind": summary.kind, "provider": summary.provider });
    Ok((json, format!("{}\n{summary}", path.display())))
}
