//! The vault as the file system of one WebDAV request.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::http::Method;
use bucketlog_vault::files::{Content, FileError, FileVersion, Item, Namespace, Node, Timestamp, VaultPath};
use dav_server::davpath::DavPath;
use dav_server::fs::{
    DavDirEntry, DavFile, DavFileSystem, DavMetaData, FsError, FsFuture, FsResult, FsStream, OpenOptions, ReadDirMeta,
};
use futures::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;

use super::contents::{Download, Upload};

/// The end of the year 9999, which is the last time that HTTP can express.
const MAX_SECONDS: i64 = 253_402_300_799;

/// Lookups send no request, so the paths must be refreshed first.
#[derive(Clone)]
pub struct VaultFileSystem {
    pub namespace: Namespace,
    method: Method,
    /// The time that the client has sent for the file that it uploads.
    pub modified: Option<Timestamp>,
    /// The first lookup of each path. A write is based on the version that its preconditions have tested.
    items: Arc<Mutex<HashMap<VaultPath, Option<Item>>>>,
    /// The library's errors have no message, and none for an outage.
    error: Arc<Mutex<Option<FileError>>>,
}

/// A file, link or directory.
#[derive(Clone, Debug)]
pub struct Entry(pub Item);

pub fn parse_path(path: &DavPath) -> Result<VaultPath, FileError> {
    Ok(VaultPath::parse(OsStr::from_bytes(path.as_bytes()))?)
}

impl VaultFileSystem {
    pub fn new(namespace: Namespace, method: Method, modified: Option<Timestamp>) -> Self {
        Self { namespace, method, modified, items: Arc::default(), error: Arc::default() }
    }

    /// Returns the first error of the vault.
    pub fn take_error(&self) -> Option<FileError> {
        self.error.lock().take()
    }

    pub fn record_error(&self, error: FileError) -> FsError {
        self.error.lock().get_or_insert(error);
        FsError::GeneralFailure
    }

    /// Makes later lookups reflect the change that has `result`.
    pub fn finish_change<T>(&self, result: Result<T, FileError>) -> FsResult<()> {
        self.items.lock().clear();
        result.map(drop).map_err(|error| self.record_error(error))
    }

    fn parse_path(&self, path: &DavPath) -> FsResult<VaultPath> {
        parse_path(path).map_err(|error| self.record_error(error))
    }

    fn find_item(&self, path: &VaultPath) -> Option<Item> {
        if path.is_root() {
            let node = Node { content: Content::Directory, mode: 0, modified: Timestamp::default() };
            return Some(Item { path: path.clone(), version: 0, node: node.into() });
        }
        self.items.lock().entry(path.clone()).or_insert_with(|| self.namespace.get_item(path)).clone()
    }

    /// WebDAV creates no ancestors.
    fn check_parent(&self, path: &VaultPath) -> FsResult<()> {
        let parent = self.find_item(&path.parent().unwrap_or_default());
        parent.filter(|parent| parent.node.is_directory()).map(drop).ok_or(FsError::NotFound)
    }

    async fn open_file(&self, path: &DavPath, options: OpenOptions) -> FsResult<Box<dyn DavFile>> {
        let path = self.parse_path(path)?;
        let item = self.find_item(&path);
        if !options.write {
            return Ok(Box::new(Download::new(self.clone(), item.ok_or(FsError::NotFound)?)));
        }
        self.check_parent(&path)?;
        match &item {
            None if !options.create => return Err(FsError::NotFound),
            Some(_) if options.create_new => return Err(FsError::Exists),
            Some(item) if item.node.is_directory() => return Err(FsError::Forbidden),
            // A write of a range.
            Some(_) if !options.truncate => return Err(FsError::NotImplemented),
            _ => {}
        }
        let mut upload = Upload::start(self.clone(), path, item.as_ref().map(FileVersion::from), options.size);
        // A lock of a missing path creates an empty file, which the library does not flush.
        if self.method == "LOCK" {
            upload.flush().await?;
        }
        Ok(Box::new(upload))
    }

    /// Fails if another device's change keeps `path`.
    async fn remove_tree(&self, path: &DavPath) -> FsResult<()> {
        let path = self.parse_path(path)?;
        self.finish_change(self.namespace.remove_tree(&path).await)?;
        self.find_item(&path).map_or(Ok(()), |_| Err(FsError::Exists))
    }
}

impl DavFileSystem for VaultFileSystem {
    fn open<'a>(&'a self, path: &'a DavPath, options: OpenOptions) -> FsFuture<'a, Box<dyn DavFile>> {
        self.open_file(path, options).boxed()
    }

    fn read_dir<'a>(&'a self, path: &'a DavPath, _: ReadDirMeta) -> FsFuture<'a, FsStream<Box<dyn DavDirEntry>>> {
        // These methods list a directory only to remove its children, which `remove_dir` does in one record.
        let is_removal = self.method == Method::DELETE || self.method == "MOVE";
        let list_entries = |path| {
            let items = if is_removal { Vec::new() } else { self.namespace.list_children(&path) };
            let entries = items.into_iter().map(Entry).filter(|entry| !DavMetaData::is_symlink(entry));
            stream::iter(entries.map(|entry| Ok(Box::new(entry) as Box<dyn DavDirEntry>))).boxed()
        };
        future::ready(self.parse_path(path).map(list_entries)).boxed()
    }

    fn metadata<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, Box<dyn DavMetaData>> {
        let item = self.parse_path(path).and_then(|path| self.find_item(&path).ok_or(FsError::NotFound));
        future::ready(item.map(|item| Box::new(Entry(item)) as Box<dyn DavMetaData>)).boxed()
    }

    fn symlink_metadata<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, Box<dyn DavMetaData>> {
        self.metadata(path)
    }

    fn create_dir<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, ()> {
        Box::pin(async {
            let path = self.parse_path(path)?;
            self.check_parent(&path)?;
            if self.find_item(&path).is_some() {
                return Err(FsError::Exists);
            }
            match self.namespace.create_directory(&path).await {
                // A parallel request has created it.
                Err(FileError::InvalidInput(_)) if self.namespace.get_item(&path).is_some() => Err(FsError::Exists),
                result => self.finish_change(result),
            }
        })
    }

    fn remove_dir<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, ()> {
        self.remove_tree(path).boxed()
    }

    fn remove_file<'a>(&'a self, path: &'a DavPath) -> FsFuture<'a, ()> {
        self.remove_tree(path).boxed()
    }

    fn rename<'a>(&'a self, source: &'a DavPath, destination: &'a DavPath) -> FsFuture<'a, ()> {
        Box::pin(async {
            self.finish_change(
                self.namespace.rename_tree(&self.parse_path(source)?, &self.parse_path(destination)?).await,
            )
        })
    }

    fn copy<'a>(&'a self, source: &'a DavPath, destination: &'a DavPath) -> FsFuture<'a, ()> {
        Box::pin(async {
            self.finish_change(
                self.namespace.copy_tree(&self.parse_path(source)?, &self.parse_path(destination)?).await,
            )
        })
    }

    /// An upload has already stored its time, and no other request can set one.
    fn set_modified<'a>(&'a self, _: &'a DavPath, _: SystemTime) -> FsFuture<'a, ()> {
        let is_stored = self.method == Method::PUT && self.modified.is_some();
        future::ready(is_stored.then_some(()).ok_or(FsError::NotImplemented)).boxed()
    }
}

impl DavMetaData for Entry {
    fn len(&self) -> u64 {
        self.0.node.size()
    }

    fn modified(&self) -> FsResult<SystemTime> {
        Ok(UNIX_EPOCH + Duration::from_secs(self.0.node.modified.seconds.clamp(0, MAX_SECONDS).unsigned_abs()))
    }

    fn is_dir(&self) -> bool {
        self.0.node.is_directory()
    }

    fn is_symlink(&self) -> bool {
        matches!(self.0.node.content, Content::Symlink { .. })
    }

    /// A directory has none, because its version does not change with its children.
    fn etag(&self) -> Option<String> {
        (!self.0.node.is_directory()).then(|| hex::encode(self.0.node.content.compute_id().0))
    }
}

impl DavDirEntry for Entry {
    fn name(&self) -> Vec<u8> {
        self.0.path.name_bytes().to_vec()
    }

    fn metadata(&self) -> FsFuture<'_, Box<dyn DavMetaData>> {
        future::ok(Box::new(self.clone()) as Box<dyn DavMetaData>).boxed()
    }
}
