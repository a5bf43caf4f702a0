//! `MKCOL`, `DELETE`, `COPY` and `MOVE`. Each checks everything first, and then commits once.
//!
//! If another device's change precedes the commit, that has no effect, and the request starts again with its checks.

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bucketlog_vault::files::{FileError, Item, MoveConditions, VaultPath};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

use super::error::{Result, refuse_request};
use super::locks::WriteScope;
use super::request::VaultRequest;

const MAX_ATTEMPTS: usize = 5;
const ENCODED_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');

impl VaultRequest {
    pub async fn create_directory(&self) -> Result<Response> {
        let _guard = self.commit_queue.acquire_trees(&[&self.path]).await;
        let files = self.refresh_paths().await?;
        self.check_preconditions(&files)?;
        if self.check_target(&files, &self.path)?.is_none() {
            match self.namespace.create_directory(&self.path).await {
                // Another device has created it.
                Err(FileError::InvalidInput(_)) if self.namespace.get_item(&self.path).is_some() => {}
                result => return Ok(result.map(|_| StatusCode::CREATED.into_response())?),
            }
        }
        refuse_request(StatusCode::METHOD_NOT_ALLOWED, format!("{} already exists", self.path))
    }

    pub async fn remove_tree(&self, headers: &HeaderMap) -> Result<Response> {
        let (namespace, path, is_shallow) = (&self.namespace, &self.path, has_depth_zero(headers)?);
        let _guard = self.commit_queue.acquire_trees(&[path]).await;
        for _ in 0..MAX_ATTEMPTS {
            let files = self.refresh_paths().await?;
            let item = self.get_item(&files)?;
            if is_shallow && !namespace.list_children(path).is_empty() {
                return refuse_request(StatusCode::BAD_REQUEST, "a directory with files needs Depth: infinity");
            }
            self.check_removable()?;
            self.check_preconditions(&files)?;
            self.check_locks(path, WriteScope::TreeAndParent)?;
            if namespace.remove_tree_if(path, item.version).await?.is_some() {
                let remaining = namespace.get_item(path).filter(|current| current.version == item.version);
                let mut kept = Vec::from_iter(remaining.map(|directory| directory.path));
                if !kept.is_empty() {
                    kept.extend(namespace.list_children(path).into_iter().map(|child| child.path));
                }
                self.remove_source_locks(&kept);
                return Ok(report_result(StatusCode::NO_CONTENT, &kept));
            }
        }
        Err(FileError::ChangingFolder { path: path.clone() })?
    }

    /// Runs a `COPY`, or with `is_rename` a `MOVE`.
    pub async fn transfer_tree(
        &self,
        headers: &HeaderMap,
        destination: &VaultPath,
        is_rename: bool,
    ) -> Result<Response> {
        let (namespace, source) = (&self.namespace, &self.path);
        let (is_shallow, may_overwrite) = (has_depth_zero(headers)?, parse_overwrite(headers)?);
        if is_rename && is_shallow {
            return refuse_request(StatusCode::BAD_REQUEST, "MOVE needs Depth: infinity");
        }
        let expects_source = self.preconditions.expects_contents(source);
        let is_strict = expects_source || !may_overwrite || self.preconditions.expects_contents(destination);
        let roots = if is_rename || expects_source { vec![destination, source] } else { vec![destination] };
        let _guard = self.commit_queue.acquire_trees(&roots).await;
        for _ in 0..MAX_ATTEMPTS {
            let files = self.refresh_paths().await?;
            let item = self.get_item(&files)?;
            self.check_preconditions(&files)?;
            let replaced = self.check_target(&files, destination)?;
            if replaced.is_some() && !may_overwrite {
                let message = format!("{destination} exists, and Overwrite is F");
                return refuse_request(StatusCode::PRECONDITION_FAILED, message);
            } else if is_shallow && item.node.is_directory() {
                return self.copy_directory_only(destination, replaced).await;
            }
            let destination_version = replaced.map(|replaced| replaced.version);
            let conditions = MoveConditions { source_version: item.version, destination_version, is_strict };
            let report = if is_rename {
                self.check_locks(source, WriteScope::TreeAndParent)?;
                namespace.rename_tree_if(source, destination, conditions).await?
            } else {
                self.check_readable_folders().await?;
                namespace.copy_tree_if(source, destination, conditions).await?
            };
            let Some(report) = report else { continue };
            // A lock of the destination itself continues, as an editor that saves through a temporary file expects.
            self.locks.remove_locks(|root| root.is_within(destination) && root != destination);
            if is_rename {
                self.remove_source_locks(&report.kept);
            }
            let status = if destination_version.is_some() { StatusCode::NO_CONTENT } else { StatusCode::CREATED };
            return Ok(report_result(status, &report.kept));
        }
        Err(FileError::ChangingFolder { path: source.clone() })?
    }

    /// Runs a `COPY` of a directory with `Depth: 0`.
    async fn copy_directory_only(&self, destination: &VaultPath, replaced: Option<Item>) -> Result<Response> {
        match replaced {
            None => {
                Ok(self.namespace.create_directory(destination).await.map(|_| StatusCode::CREATED.into_response())?)
            }
            Some(item) if item.node.is_directory() && self.namespace.list_children(destination).is_empty() => {
                Ok(StatusCode::NO_CONTENT.into_response())
            }
            Some(_) => {
                let message =
                    format!("a COPY of a directory with Depth: 0 cannot replace {destination}; remove it first");
                refuse_request(StatusCode::FORBIDDEN, message)
            }
        }
    }

    /// The removal of the user's own shared folder would empty that for all members, and keep its directory.
    fn check_removable(&self) -> Result<()> {
        let attachments = self.namespace.list_attachments(&self.path);
        if self.path.is_root() {
            refuse_request(StatusCode::FORBIDDEN, "the root cannot be removed")
        } else if let Some(own) = attachments.iter().find(|attachment| self.namespace.is_own(attachment)) {
            let message = format!("{} is a shared folder, which only `bucketlog rm` removes", own.path);
            refuse_request(StatusCode::FORBIDDEN, message)
        } else {
            Ok(())
        }
    }

    /// The shared folders of a source are copied after the rest, so one that is unreadable must fail the request first.
    async fn check_readable_folders(&self) -> Result<()> {
        if self.namespace.list_attachments(&self.path).is_empty() {
            return Ok(());
        }
        let mut failures = self.namespace.list_tree(&self.path, None).await?.failures;
        failures.pop().map_or(Ok(()), |(_, error)| Err(error.into()))
    }

    /// Ends the locks in the request's tree. With `kept` paths, those of the paths that still exist continue.
    fn remove_source_locks(&self, kept: &[VaultPath]) {
        let is_removed = |root: &VaultPath| kept.is_empty() || self.namespace.get_item(root).is_none();
        self.locks.remove_locks(|root| root.is_within(&self.path) && is_removed(root));
    }
}

fn has_depth_zero(headers: &HeaderMap) -> Result<bool> {
    match headers.get("depth") {
        Some(depth) if depth == "0" => Ok(true),
        Some(depth) if !depth.as_bytes().eq_ignore_ascii_case(b"infinity") => {
            refuse_request(StatusCode::BAD_REQUEST, "Depth must be 0 or infinity")
        }
        _ => Ok(false),
    }
}

fn parse_overwrite(headers: &HeaderMap) -> Result<bool> {
    match headers.get("overwrite").map(|value| value.as_bytes()) {
        None | Some(b"T" | b"t") => Ok(true),
        Some(b"F" | b"f") => Ok(false),
        Some(_) => refuse_request(StatusCode::BAD_REQUEST, "Overwrite must be T or F"),
    }
}

/// Returns `status`, or else a multi-status with the `kept` paths, which stay because of another device's change.
fn report_result(status: StatusCode, kept: &[VaultPath]) -> Response {
    if kept.is_empty() {
        return status.into_response();
    }
    let format_path = |path: &VaultPath| {
        let href = percent_encode(path.as_bytes(), ENCODED_BYTES);
        format!("<response><href>/{href}</href><status>HTTP/1.1 409 Conflict</status></response>")
    };
    let responses = String::from_iter(kept.iter().map(format_path));
    let body = format!(r#"<?xml version="1.0" encoding="utf-8"?><multistatus xmlns="DAV:">{responses}</multistatus>"#);
    (StatusCode::MULTI_STATUS, [(CONTENT_TYPE, "application/xml; charset=utf-8")], body).into_response()
}
