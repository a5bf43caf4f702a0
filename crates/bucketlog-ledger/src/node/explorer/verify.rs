//! The form that checks a proof, receipt or evidence file with the verifier of `bucketlog verify`.

use std::sync::Arc;

use axum::extract::multipart::{MultipartError, MultipartRejection};
use axum::extract::{Multipart, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use bucketlog_proof::limits::MAX_FILE_BYTES;
use bucketlog_proof::verify_file;
use bytes::Bytes;
use maud::{Markup, html};
use tokio::sync::Semaphore;

use super::layout::{Section, render_notice, render_page};
use crate::node::Node;

/// A file of the largest size, and the form's own bytes.
pub const MAX_FORM_BYTES: usize = MAX_FILE_BYTES + 4096;
/// The most uploads in progress. Further ones are refused, so that visitors cannot exhaust a ledger node.
static UPLOADS: Semaphore = Semaphore::const_new(8);
const UPLOAD_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

pub async fn show_form(State(node): State<Arc<Node>>) -> impl IntoResponse {
    render_page(&node, Section::Verify, &render_form(None))
}

pub async fn check_file(
    State(node): State<Arc<Node>>,
    form: Result<Multipart, MultipartRejection>,
) -> impl IntoResponse {
    let (status, notice) = match verify_form(node.clone(), form).await {
        Ok(Ok(summary)) => (StatusCode::OK, render_notice("good", "The file is valid", summary)),
        Ok(Err(reason)) => (StatusCode::UNPROCESSABLE_ENTITY, render_notice("bad", "The file is not valid", reason)),
        Err((status, reason)) => (status, render_notice("warning", "The file was not checked", reason)),
    };
    (status, render_page(&node, Section::Verify, &render_form(Some(notice))))
}

/// Returns the verifier's summary or error, or else why the verifier did not run.
async fn verify_form(
    node: Arc<Node>,
    form: Result<Multipart, MultipartRejection>,
) -> Result<Result<String, String>, (StatusCode, String)> {
    let report_overload = || (StatusCode::SERVICE_UNAVAILABLE, "The node is busy. Try again.".to_owned());
    let permit = UPLOADS.try_acquire().map_err(|_| report_overload())?;
    let form = form.map_err(|rejection| (rejection.status(), rejection.body_text()))?;
    let upload = tokio::time::timeout(UPLOAD_TIMEOUT, read_first_value(form)).await;
    let upload =
        upload.map_err(|_| (StatusCode::REQUEST_TIMEOUT, format!("The upload took over {UPLOAD_TIMEOUT:?}.")))?;
    let bytes = upload.map_err(|error| match error.status() {
        status @ StatusCode::PAYLOAD_TOO_LARGE => {
            (status, format!("It exceeds {MAX_FILE_BYTES} bytes. Check larger files with `bucketlog verify`."))
        }
        status => (status, error.body_text()),
    })?;
    let bytes = bytes.ok_or((StatusCode::BAD_REQUEST, "Choose a file, or paste its text.".to_owned()))?;
    let verify = move || {
        let _permit = permit;
        verify_file(&bytes, &node.genesis).map(|summary| summary.to_string()).map_err(|error| error.to_string())
    };
    tokio::task::spawn_blocking(verify).await.map_err(|_| report_overload())
}

/// Returns the first field that is not blank.
async fn read_first_value(mut form: Multipart) -> Result<Option<Bytes>, MultipartError> {
    while let Some(field) = form.next_field().await? {
        let bytes = field.bytes().await?;
        if !bytes.trim_ascii().is_empty() {
            return Ok(Some(bytes));
        }
    }
    Ok(None)
}

fn render_form(notice: Option<Markup>) -> Markup {
    html! {
        p.lead {
            "Check a proof, receipt or evidence file against this network's genesis file. The node keeps nothing. To \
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
