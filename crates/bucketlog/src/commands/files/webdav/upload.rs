//! `PUT`. Its checks run before the body, and again between the body's end and the commit.

use std::str::FromStr;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bucketlog_vault::files::{FileError, FileVersion, Item, Timestamp, WriteReport};
use dav_server::fs::DavMetaData;
use futures::{StreamExt, stream};
use headers::{HeaderMapExt, LastModified};
use parking_lot::Mutex;

use super::commit_queue::CommitGuard;
use super::error::{Result, refuse_request};
use super::file_system::{Entry, VaultFileSystem};
use super::request::VaultRequest;

const MODIFIED_HEADER: &str = "x-oc-mtime";
/// macOS announces the length of a chunked body in it.
const EXPECTED_LENGTH_HEADER: &str = "x-expected-entity-length";

impl VaultRequest {
    pub async fn write_file(&self, headers: &HeaderMap, body: Body) -> Result<Response> {
        if headers.contains_key(CONTENT_RANGE) {
            return refuse_request(StatusCode::NOT_IMPLEMENTED, "a PUT with Content-Range is not supported");
        }
        let expected_bytes =
            parse_number(headers, CONTENT_LENGTH.as_str())?.or(parse_number(headers, EXPECTED_LENGTH_HEADER)?);
        let modified = parse_number(headers, MODIFIED_HEADER)?.map(|seconds| Timestamp { seconds, nanoseconds: 0 });
        let base = self.check_upload(&self.refresh_paths().await?)?.as_ref().map(FileVersion::from);
        let find_share = || self.namespace.find_attachment(&self.path).map(|item| (item.share.get_id(), item.path));
        let (share, final_check) = (find_share(), Mutex::new(None));
        let (share, find_share, stored_check) = (&share, &find_share, &final_check);

        // An error of the stream leaves the file unchanged, and its end starts the commit.
        let pieces = stream::try_unfold((body.into_data_stream(), 0), |(mut body, byte_count)| async move {
            let result = match body.next().await {
                Some(Ok(piece)) if expected_bytes.is_none_or(|limit| byte_count + piece.len() as u64 <= limit) => {
                    let byte_count = byte_count + piece.len() as u64;
                    return Ok(Some((piece, (body, byte_count))));
                }
                None if expected_bytes.is_none_or(|expected_bytes| byte_count == expected_bytes) => {
                    match self.prepare_commit().await {
                        // The upload has selected the bucket that had the path at its start.
                        Ok(_) if find_share() != *share => {
                            Err(FileError::ChangingFolder { path: self.path.clone() }.into())
                        }
                        result => result,
                    }
                }
                _ => refuse_request(StatusCode::BAD_REQUEST, "the body is incomplete or longer than announced"),
            };
            let is_accepted = result.is_ok();
            *stored_check.lock() = Some(result);
            is_accepted.then_some(None).ok_or_else(|| FileError::InvalidInput("the request is refused".into()))
        });
        let result = match self.preconditions.expects_contents(&self.path) {
            true => self.namespace.write_stream_if(&self.path, pieces, expected_bytes, base, modified).await,
            false => {
                self.namespace.write_dated_stream(&self.path, pieces, expected_bytes, base, modified).await.map(Some)
            }
        };
        let final_check = final_check.into_inner().transpose()?;
        let Some(WriteReport { version, .. }) = result? else {
            return refuse_request(
                StatusCode::PRECONDITION_FAILED,
                format!("{} has changed during the upload", self.path),
            );
        };

        let status =
            if matches!(final_check, Some((_, Some(_)))) { StatusCode::NO_CONTENT } else { StatusCode::CREATED };
        // The catalog may already have another device's later version.
        let mut response = (status, [(ETAG, format!("\"{}\"", hex::encode(version.content_id.0)))]).into_response();
        let saved = self.namespace.get_item(&self.path).filter(|item| item.version == version.number);
        if let Some(time) = saved.and_then(|item| Entry(item).modified().ok()) {
            response.headers_mut().typed_insert(LastModified::from(time));
        }
        if modified.is_some() {
            response.headers_mut().insert(MODIFIED_HEADER, HeaderValue::from_static("accepted"));
        }
        Ok(response)
    }

    /// Repeats the checks, and excludes this server's other requests from the path. Returns the replaced file.
    async fn prepare_commit(&self) -> Result<(CommitGuard, Option<Item>)> {
        let guard = self.commit_queue.acquire_trees(&[&self.path]).await;
        // The catalog has this server's commits, and the write itself detects those of other devices.
        Ok((guard, self.check_upload(&VaultFileSystem::new(self.namespace.clone()))?))
    }

    /// Returns the file that the upload replaces.
    fn check_upload(&self, files: &VaultFileSystem) -> Result<Option<Item>> {
        self.check_preconditions(files)?;
        match self.check_target(files, &self.path)? {
            Some(item) if item.node.is_directory() => {
                refuse_request(StatusCode::FORBIDDEN, format!("{} is a directory", self.path))
            }
            item => Ok(item),
        }
    }
}

/// Returns `None` if the header `name` is absent.
fn parse_number<T: FromStr>(headers: &HeaderMap, name: &str) -> Result<Option<T>> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        None => refuse_request(StatusCode::BAD_REQUEST, format!("{name} must be an integer")),
        number => Ok(number),
    }
}
