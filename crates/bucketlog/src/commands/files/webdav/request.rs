//! The parsed headers of one request, and their evaluation against the current files and locks.

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use bucketlog_vault::files::{FileError, Item, Namespace, VaultPath};
use itertools::Itertools;

use super::commit_queue::CommitQueue;
use super::error::{Result, refuse_request};
use super::file_system::{Entry, VaultFileSystem, parse_uri};
use super::locks::{LockTable, WriteScope};
use super::preconditions::Preconditions;

pub struct VaultRequest {
    pub namespace: Namespace,
    pub locks: LockTable,
    pub commit_queue: CommitQueue,
    pub path: VaultPath,
    /// Only a `COPY` or `MOVE` has one.
    pub destination: Option<VaultPath>,
    pub preconditions: Preconditions,
}

impl VaultRequest {
    pub fn parse_head(namespace: Namespace, locks: LockTable, commit_queue: CommitQueue, head: &Parts) -> Result<Self> {
        let is_server_wide = head.method == Method::OPTIONS && head.uri == "*";
        let path = if is_server_wide { VaultPath::default() } else { parse_uri(&head.uri)? };
        let has_destination = head.method == "COPY" || head.method == "MOVE";
        let destination = has_destination.then(|| parse_destination(&head.headers, &path)).transpose()?;
        let preconditions = Preconditions::parse_headers(&head.headers)?;
        Ok(Self { namespace, locks, commit_queue, path, destination, preconditions })
    }

    /// Replays the buckets of the request's paths up to fresh checkpoints, so that the response reflects every write
    /// that any device saw saved. Returns a new cache of lookups.
    pub async fn refresh_paths(&self) -> Result<VaultFileSystem> {
        self.namespace.refresh_path(&self.path).await?;
        let find_folder = |path| self.namespace.find_attachment(path).map(|attachment| attachment.path);
        let paths = [&self.path].into_iter().chain(&self.destination).chain(self.preconditions.list_paths());
        let other_paths = Vec::from_iter(paths.unique_by(|path| find_folder(path)).skip(1));
        for path in other_paths.into_iter().filter(|path| find_folder(path).is_some()) {
            self.namespace.refresh_path(path).await?;
        }
        Ok(VaultFileSystem::new(self.namespace.clone()))
    }

    /// Evaluates the `If` header.
    pub fn check_if_header(&self, files: &VaultFileSystem) -> Result<()> {
        let find_entry = |path: Option<&VaultPath>| files.find_item(path.unwrap_or(&self.path)).map(Entry);
        let has_lock = |path: Option<&VaultPath>, token: &str| match path {
            Some(path) => self.locks.protects_path(token, path),
            None => [&self.path].into_iter().chain(&self.destination).any(|path| self.locks.protects_path(token, path)),
        };
        self.preconditions.check_lists(find_entry, has_lock)
    }

    /// Evaluates all conditional headers of a modifying request.
    pub fn check_preconditions(&self, files: &VaultFileSystem) -> Result<()> {
        self.preconditions.check_entry(files.find_item(&self.path).map(Entry).as_ref())?;
        self.check_if_header(files)
    }

    pub fn check_locks(&self, root: &VaultPath, scope: WriteScope) -> Result<()> {
        self.locks.check_write(root, scope, &self.preconditions.list_tokens())
    }

    /// Fails unless the request may create or replace `path`. Returns what that replaces.
    pub fn check_target(&self, files: &VaultFileSystem, path: &VaultPath) -> Result<Option<Item>> {
        let (parent, item) = (path.parent().unwrap_or_default(), files.find_item(path));
        if !files.find_item(&parent).is_some_and(|parent| parent.node.is_directory()) {
            return refuse_request(StatusCode::CONFLICT, format!("the parent directory {parent} does not exist"));
        }
        self.check_locks(path, if item.is_some() { WriteScope::Tree } else { WriteScope::TreeAndParent })?;
        Ok(item)
    }

    /// Returns the item at the request's path, which must exist.
    pub fn get_item(&self, files: &VaultFileSystem) -> Result<Item> {
        let refuse_missing = || refuse_request(StatusCode::NOT_FOUND, format!("{} does not exist", self.path));
        files.find_item(&self.path).map_or_else(refuse_missing, Ok)
    }
}

fn parse_destination(headers: &HeaderMap, source: &VaultPath) -> Result<VaultPath> {
    // Parsers of URLs differ in whether these are part of a name.
    let text =
        headers.get("destination").and_then(|value| value.to_str().ok()).filter(|text| !text.contains(['\\', '#']));
    let Some(uri) = text.and_then(|text| Uri::try_from(text).ok()) else {
        return refuse_request(StatusCode::BAD_REQUEST, "Destination must be a URL with a percent-encoded path");
    };
    let destination = parse_uri(&uri)?;
    if source.is_within(&destination) || destination.is_within(source) {
        Err(FileError::InvalidInput("Destination must be outside the source and not above it".into()))?;
    }
    Ok(destination)
}
