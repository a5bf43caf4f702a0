//! The form that checks a proof, receipt, evidence file or archive with the verifiers of `bucketlog verify`.

use std::io::{self, Cursor, Read};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::multipart::{Field, MultipartError, MultipartRejection};
use axum::extract::{Multipart, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use bucketlog_proof::error::check_field;
use bucketlog_proof::file::archive::{ArchiveSummary, PartTable, is_archive, verify_archive};
use bucketlog_proof::limits::MAX_FILE_BYTES;
use bucketlog_proof::{BucketId, Genesis, verify_file};
use bytes::{Buf, Bytes};
use maud::{Markup, html};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::components::render_notice;
use super::layout::{Section, render_page};
use crate::node::Node;

/// It also limits the memory of an upload: an archive is buffered, because the table of its parts is at its end.
pub const MAX_FORM_BYTES: usize = 64 << 20;
/// The most uploads in progress. Further ones are refused, so that visitors cannot exhaust a ledger node.
static UPLOADS: Semaphore = Semaphore::const_new(4);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Why the verifier could not see all of its input, which says nothing about that input's validity.
type UploadFailure = (StatusCode, String);

/// Lets a blocking thread read one field of the form.
struct FieldReader<'a> {
    field: Field<'a>,
    chunk: Bytes,
    deadline: Instant,
    failure: Option<UploadFailure>,
}

pub async fn show_form(State(node): State<Arc<Node>>) -> impl IntoResponse {
    render_page(&node, Section::Verify, &render_form(None))
}

pub async fn check_file(
    State(node): State<Arc<Node>>,
    form: Result<Multipart, MultipartRejection>,
) -> impl IntoResponse {
    let report_overload = || (StatusCode::SERVICE_UNAVAILABLE, "The node is busy. Try again.".to_owned());
    let check_form = async {
        let permit = UPLOADS.try_acquire().map_err(|_| report_overload())?;
        let (form, node) = (form.map_err(|rejection| (rejection.status(), rejection.body_text()))?, node.clone());
        let verify = move || {
            let _permit = permit;
            verify_fields(form, &node.genesis)
        };
        tokio::task::spawn_blocking(verify).await.map_err(|_| report_overload())?
    };
    let (status, notices) = check_form
        .await
        .unwrap_or_else(|(status, reason)| (status, render_notice("warning", "The file was not checked", reason)));
    (status, render_page(&node, Section::Verify, &render_form(Some(notices))))
}

/// Returns one notice for each field that is not blank, because a browser may send an earlier file beside pasted text.
fn verify_fields(mut form: Multipart, genesis: &Genesis) -> Result<(StatusCode, Markup), UploadFailure> {
    let (deadline, mut status, mut notices) = (Instant::now() + UPLOAD_TIMEOUT, StatusCode::OK, Vec::new());
    for field_index in 0..2 {
        let mut result = wait_for_upload(deadline, form.next_field());
        // multer 3.1 reports an incomplete stream if the whole body arrives during its search for the first boundary.
        if field_index == 0 && matches!(result, Err((StatusCode::BAD_REQUEST, _))) {
            drop(result);
            result = wait_for_upload(deadline, form.next_field());
        }
        let Some(field) = result? else { break };
        let subject = if field.name() == Some("text") { "The pasted text" } else { "The file" };
        let mut reader = FieldReader { field, chunk: Bytes::new(), deadline, failure: None };
        let result = verify_input(&mut reader, genesis);
        // A browser shows no response until it has sent the whole form.
        _ = io::copy(&mut reader, &mut io::sink());
        match reader.failure.map_or(Ok(result), Err)? {
            Some(Ok(summary)) => notices.push(render_notice("good", &format!("{subject} is valid"), summary)),
            Some(Err(reason)) => {
                status = StatusCode::UNPROCESSABLE_ENTITY;
                notices.push(render_notice("bad", &format!("{subject} is not valid"), reason));
            }
            None => {}
        }
    }
    if notices.is_empty() {
        return Err((StatusCode::BAD_REQUEST, "Choose a file, or paste its text.".to_owned()));
    }
    Ok((status, html! { @for notice in notices { (notice) } }))
}

/// Returns the verifier's summary or error, or `None` if the input is blank or unreadable.
fn verify_input(mut input: impl Read, genesis: &Genesis) -> Option<Result<String, String>> {
    let mut bytes = Vec::new();
    input.by_ref().take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes).ok()?;
    if is_archive(&bytes) {
        input.read_to_end(&mut bytes).ok()?;
        return Some(verify_archive_parts(&bytes, genesis));
    }
    let verify = || verify_file(&bytes, genesis).map(|summary| summary.to_string()).map_err(|error| error.to_string());
    (!bytes.trim_ascii().is_empty()).then(verify)
}

/// Verifies the archive of a vault, and those of its shared folders. Returns their summaries or the first error.
fn verify_archive_parts(bytes: &[u8], genesis: &Genesis) -> Result<String, String> {
    let mut summaries: Vec<ArchiveSummary> = Vec::new();
    let table = PartTable::read(Cursor::new(bytes), false).map_err(|error| error.to_string())?;
    for (bucket_index, range) in table.list_parts() {
        // `PartTable::read` has checked that the parts end within `bytes`.
        let result = verify_archive(&bytes[range.start as usize..range.end as usize], genesis);
        let Some(vault) = summaries.first() else {
            summaries.push(result.map_err(|error| error.to_string())?);
            continue;
        };
        let summary = result.map_err(|error| format!("the shared folder at offset {}: {error}", range.start))?;
        let expected_bucket = BucketId::derive(&vault.owner, bucket_index);
        check_field("bucket of a shared folder", expected_bucket, summary.checkpoint.bucket)
            .map_err(|error| error.to_string())?;
        summaries.push(summary);
    }
    Ok(Vec::from_iter(summaries.iter().map(ToString::to_string)).join("\nShared folder: "))
}

impl Read for FieldReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.is_empty() && self.failure.is_none() {
            match wait_for_upload(self.deadline, self.field.chunk()) {
                Ok(Some(chunk)) => self.chunk = chunk,
                Ok(None) => break,
                Err(failure) => self.failure = Some(failure),
            }
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

fn wait_for_upload<T>(
    deadline: Instant,
    step: impl Future<Output = Result<T, MultipartError>>,
) -> Result<T, UploadFailure> {
    let advice = "Check it with `bucketlog verify`.";
    let result = Handle::current().block_on(timeout_at(deadline, step));
    let result = result
        .map_err(|_| (StatusCode::REQUEST_TIMEOUT, format!("The upload took over {UPLOAD_TIMEOUT:?}. {advice}")))?;
    result.map_err(|error| match error.status() {
        status @ StatusCode::PAYLOAD_TOO_LARGE => {
            (status, format!("It exceeds {} MiB. {advice}", MAX_FORM_BYTES >> 20))
        }
        status => (status, error.body_text()),
    })
}

fn render_form(notice: Option<Markup>) -> Markup {
    html! {
        p.lead {
            "Check a proof, receipt, evidence file or archive against this network's genesis file. The node keeps nothing. To \
             check a file without trusting this node, run " code { "bucketlog verify FILE" } "."
        }
        @if let Some(notice) = notice { (notice) }
        form.card.stack method="post" action="/verify" enctype="multipart/form-data" {
            label { "File" input type="file" name="file"; }
            label { "Or its text" textarea name="text" rows="9" spellcheck="false" {} }
            button { "Verify" }
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::extract::{FromRequest, Request};

    use super::*;

    #[tokio::test]
    async fn form_that_arrives_between_two_polls_is_verified() {
        let genesis =
            serde_json::from_str(include_str!("../../../../bucketlog-proof/tests/data/network.json")).unwrap();
        let body = futures::stream::once(async {
            tokio::task::yield_now().await;
            io::Result::Ok("--b\r\nContent-Disposition: form-data; name=\"text\"\r\n\r\n{}\r\n--b--\r\n")
        });
        let request = Request::builder().header("content-type", "multipart/form-data; boundary=b");
        let form = Multipart::from_request(request.body(Body::from_stream(body)).unwrap(), &()).await.unwrap();
        let result = tokio::task::spawn_blocking(move || verify_fields(form, &genesis)).await.unwrap();
        assert_eq!(result.map(|(status, _)| status), Ok(StatusCode::UNPROCESSABLE_ENTITY));
    }
}
