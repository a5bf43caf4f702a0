//! The vault as the file system of one WebDAV request.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::http::Uri;
use bucketlog_vault::files::{Content, FileError, Item, Namespace, Node, Timestamp, VaultPath};
use dav_server::davpath::DavPath;
use dav_server::fs::{
    DavDirEntry, DavFile, DavFileSystem, DavMetaData, FsError, FsFuture, FsResult, FsStream, OpenOptions, ReadDirMeta,
};
use futures::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;

use super::contents::Download;

/// The end of the year 9999, which is the last time that HTTP can express.
const MAX_SECONDS: i64 = 253_402_300_799;

/// Lookups send no request, so the paths must be refreshed first.
#[derive(Clone)]
pub struct VaultFileSystem {
    pub namespace: Namespace,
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

/// Decodes and normalizes the path as the library does. `DavPath::from_uri` does neither.
pub fn parse_uri(uri: &Uri) -> Result<VaultPath, FileError> {
    parse_path(&DavPath::new(uri.path()).map_err(|_| FileError::InvalidInput(format!("{uri} has no valid path")))?)
}

impl VaultFileSystem {
    pub fn new(namespace: Namespace) -> Self {
        Self { namespace, items: Arc::default(), error: Arc::default() }
    }

    /// Returns the first error of the vault.
    pub fn take_error(&self) -> Option<FileError> {
        self.error.lock().take()
    }

    fn record_error(&self, error: FileError) -> FsError {
        self.error.lock().get_or_insert(error);
        FsError::GeneralFailure
    }

    fn parse_path(&self, path: &DavPath) -> FsResult<VaultPath> {
        parse_path(path).map_err(|error| self.record_error(error))
    }

    pub fn find_item(&self, path: &VaultPath) -> Option<Item> {
        if path.is_root() {
            let node = Node { content: Content::Directory, mode: 0, modified: Timestamp::default() };
            return Some(Item { path: path.clone(), version: 0, node: node.into() });
        }
        self.items.lock().entry(path.clone()).or_insert_with(|| self.namespace.get_item(path)).clone()
    }

    async fn open_file(&self, path: &DavPath, options: OpenOptions) -> FsResult<Box<dyn DavFile>> {
        let path = self.parse_path(path)?;
        let mut item = self.find_item(&path);
        // A lock of a missing path creates an empty file, unless another device has just stored one.
        if options.create && item.is_none() {
            let result = self.namespace.write_stream_if(&path, stream::empty(), None, None, None).await;
            result.map_err(|error| self.record_error(error))?;
            item = self.namespace.get_item(&path);
        }
        Ok(Box::new(Download::new(self.clone(), item.ok_or(FsError::NotFound)?)))
    }
}

impl DavFileSystem for VaultFileSystem {
    fn open<'a>(&'a self, path: &'a DavPath, options: OpenOptions) -> FsFuture<'a, Box<dyn DavFile>> {
        self.open_file(path, options).boxed()
    }

    fn read_dir<'a>(&'a self, path: &'a DavPath, _: ReadDirMeta) -> FsFuture<'a, FsStream<Box<dyn DavDirEntry>>> {
        let list_entries = |path| {
            let items = self.namespace.list_children(&path);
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
