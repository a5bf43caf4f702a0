//! Verdicts against providers, newest first, and their evidence files.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bucketlog_proof::Record;
use bucketlog_proof::file::{
    EquivocationEvidence, Evidence, EvidenceFile, FailedChallengeEvidence, LapsedReceiptEvidence,
};
use bucketlog_proof::market::Cause;
use bucketlog_proof::verdict::{Fault, Sanction, Verdict};
use bucketlog_rpc::LedgerError;
use maud::{Markup, html};
use serde::Deserialize;

use super::components::{format_count, render_age, render_hash, render_notice, render_provider_link, render_table};
use super::layout::{Section, render_page};
use super::render_state;
use crate::node::Node;
use crate::node::callers::Reader;
use crate::node::service::Consistency;
use crate::state::{FeedRecord, Store, StoreError, View};

const PAGE_LENGTH: usize = 100;
const HEADINGS: [&str; 8] = ["Time", "Provider", "Fault", "Sanction", "#Credits paid", "Case", "Evidence", "#Record"];

#[derive(Deserialize)]
pub struct Page {
    /// The highest history index on the page.
    until: Option<u64>,
}

pub async fn show_verdicts(State(node): State<Arc<Node>>, Query(page): Query<Page>) -> Response {
    let render = move |view: View<'_, _>| {
        let records = view.list_latest_verdicts(page.until.unwrap_or(u64::MAX), PAGE_LENGTH + 1)?;
        let mut rows = Vec::new();
        for item in records.iter().take(PAGE_LENGTH) {
            let Record::Verdict(verdict) = &item.record else { continue };
            rows.push(render_verdict(&view, item, verdict)?);
        }
        let content = html! {
            p.lead { "The ledger issues a verdict when a promise was broken. It charges a provider only if the provider's own signature shows that it is to blame." }
            (render_table(&HEADINGS, rows, "The ledger has issued no verdict."))
            @if let Some(next) = records.get(PAGE_LENGTH) {
                p { a href={ "/verdicts?until=" (next.index) } { "Older verdicts" } }
            }
        };
        Ok((StatusCode::OK, content))
    };
    render_state(&node, Section::Verdicts, render).await
}

fn render_verdict(view: &View<'_, impl Store>, item: &FeedRecord, verdict: &Verdict) -> Result<Markup, StoreError> {
    // The first release stored no receipts.
    let has_evidence =
        !matches!(verdict.fault, Fault::LapsedReceipt(_)) || view.find_disputed_receipt(&verdict.case)?.is_some();
    let fault = match verdict.fault {
        Fault::LapsedReceipt(_) => "A receipt was not checkpointed in time",
        Fault::Equivocation(_) => "Signed two conflicting statements",
        Fault::FailedChallenge(_) => "Failed a storage challenge",
    };
    let (tone, sanction) = match verdict.sanction {
        Sanction::None => ("neutral", "none"),
        Sanction::Suspension => ("warning", "suspended"),
        Sanction::Eviction => ("bad", "evicted"),
    };
    Ok(html! { tr {
        td { (render_age(item.time_ms, view.summary.clock.time_ms)) }
        td { (render_provider_link(&verdict.provider)) }
        td.sentence { (fault) div.note { (verdict.get_cause().map_or("A proof of a timely save may have been lost, so this counts against nobody", describe_cause)) } }
        td { span.badge.(tone) { (sanction) } }
        td.number { (verdict.amount) }
        td { (render_hash(verdict.case)) }
        td { @if has_evidence { a href={ "/verdicts/" (item.index) "/evidence" } { "Download" } } @else { span.note { "Only the disputer has it" } } }
        td.number { (format_count(item.index)) }
    } })
}

pub fn describe_cause(cause: Cause) -> &'static str {
    match cause {
        Cause::WithheldEntry => "Both other primaries testified that it withheld the entry",
        Cause::LapsedReceipt => "The entry was not saved, which need not be this provider's fault",
        Cause::LateSave => "The entry was saved after its deadline",
        Cause::Equivocation => "Its own signatures exclude each other",
        Cause::Unanswered => "It was online, and did not prove data that it had signed for",
        Cause::DeclaredLoss => "It declared that it had lost the data",
        Cause::Offline => "It was offline",
        Cause::DiskLoss => "It declared the loss of its disk",
        Cause::Uncommitted => "It did not prove data that its peers may have withheld",
        Cause::Interrupted => "It restarted before each deadline",
        Cause::Undelivered => "It reported that it had not received saved entries",
    }
}

pub async fn download_evidence(State(node): State<Arc<Node>>, Path(index): Path<u64>) -> Response {
    let (status, reason) = match collect_evidence(&node, index).await {
        Ok(Some(evidence)) => {
            let disposition = format!("attachment; filename=\"evidence-{index}.json\"");
            let headers = [(header::CONTENT_TYPE, "application/json"), (header::CONTENT_DISPOSITION, &disposition)];
            return (headers, EvidenceFile::new(node.network, evidence).to_json()).into_response();
        }
        Ok(None) => {
            (StatusCode::NOT_FOUND, format!("Record {index} is no verdict, or only the disputer has its receipt."))
        }
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    };
    (status, render_page(&node, Section::Verdicts, &render_notice("warning", "No evidence file is available", reason)))
        .into_response()
}

async fn collect_evidence(node: &Node, index: u64) -> Result<Option<Evidence>, LedgerError> {
    let Some(proof) = node.prove_record(&Reader::EXPLORER, index).await? else { return Ok(None) };
    let Record::Verdict(verdict) = proof.record.clone() else { return Ok(None) };
    let (case, provider) = (verdict.case, verdict.provider);
    Ok(match verdict.fault {
        Fault::Equivocation(statements) => {
            Some(Evidence::Equivocation(EquivocationEvidence { statements: *statements, verdict: Some(proof) }.into()))
        }
        Fault::FailedChallenge(failed) => {
            node.prove_record(&Reader::EXPLORER, failed.bucket_record_index).await?.map(|bucket_record| {
                Evidence::FailedChallenge(FailedChallengeEvidence { provider, bucket_record, verdict: proof }.into())
            })
        }
        Fault::LapsedReceipt(_) => {
            let found = node.query_state(&Reader::EXPLORER, Consistency::BoundedStaleness, move |view| {
                view.find_disputed_receipt(&case)
            });
            let Some((entry, receipt)) = found.await? else { return Ok(None) };
            node.prove_epoch(&Reader::EXPLORER, receipt.proposal.bucket, receipt.proposal.epoch).await?.map(
                |bucket_record| {
                    Evidence::LapsedReceipt(
                        LapsedReceiptEvidence { entry, receipt, bucket_record, verdict: proof }.into(),
                    )
                },
            )
        }
    })
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::verdict::LapsedReceipt;
    use bucketlog_proof::{Credits, Digest, PublicKey};

    use super::*;
    use crate::state::{Ledger, MemoryStore};

    #[test]
    fn verdict_without_a_stored_receipt_has_no_download_link() {
        let fault = Fault::LapsedReceipt(LapsedReceipt { start_time_ms: 0, is_saved_late: false, exemption: None });
        let (case, provider) = (Digest([1; 32]), PublicKey([2; 32]));
        let verdict = Verdict { case, provider, fault, amount: Credits::ZERO, sanction: Sanction::None };
        let item = FeedRecord { index: 0, time_ms: 0, record: Record::Verdict(verdict.clone().into()) };
        let ledger = Ledger::open(MemoryStore::default()).unwrap();
        let row = render_verdict(&ledger.view(), &item, &verdict).unwrap().into_string();
        assert!(row.contains("Only the disputer has it") && !row.contains("/evidence"), "{row}");
    }
}
