//! The body of a `GET`, as a stream from the vault.

use std::fmt;
use std::io::SeekFrom;

use bucketlog_vault::files::{FileError, Item};
use bytes::{Buf, Bytes};
use dav_server::fs::{DavDirEntry, DavFile, DavMetaData, FsError, FsFuture};
use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt, future};
use parking_lot::Mutex;

use super::file_system::{Entry, VaultFileSystem};
use crate::output::print_diagnostic;

type Chunks = BoxStream<'static, Result<Vec<u8>, FileError>>;

/// One version of a file.
pub struct Download {
    file_system: VaultFileSystem,
    item: Item,
    offset: u64,
    /// The rest of the range that is being read. The mutex only makes it `Sync`.
    chunks: Mutex<Option<Chunks>>,
}

impl Download {
    pub fn new(file_system: VaultFileSystem, item: Item) -> Self {
        Self { file_system, item, offset: 0, chunks: Mutex::default() }
    }

    /// Returns the next bytes of a range of which `remaining_bytes` are left. The library would replace none by zeros.
    async fn read_chunk(&mut self, remaining_bytes: u64) -> Result<Bytes, FileError> {
        let range = self.offset..self.offset.saturating_add(remaining_bytes);
        let mut chunks = match self.chunks.get_mut().take() {
            Some(chunks) => chunks,
            None => self.file_system.namespace.read_item_range(self.item.clone(), range.clone())?.chunks,
        };
        let to_error = || FileError::ContentDeleted { path: self.item.path.clone(), version: self.item.version };
        let chunk = chunks.try_next().await?.ok_or_else(to_error)?;
        self.offset += chunk.len() as u64;
        *self.chunks.get_mut() = (self.offset < range.end).then_some(chunks);
        Ok(chunk.into())
    }
}

fn refuse_operation<'a, T: Send + 'a>() -> FsFuture<'a, T> {
    future::err(FsError::NotImplemented).boxed()
}

impl DavFile for Download {
    fn metadata(&mut self) -> FsFuture<'_, Box<dyn DavMetaData>> {
        Box::pin(async { Entry(self.item.clone()).metadata().await })
    }

    fn read_bytes(&mut self, count: usize) -> FsFuture<'_, Bytes> {
        Box::pin(async move {
            // The headers are sent, so the client sees only a body that ends early.
            self.read_chunk(count as u64).await.map_err(|error| {
                print_diagnostic(&format!("warning: the download of {} failed: {error}", self.item.path));
                FsError::GeneralFailure
            })
        })
    }

    fn seek(&mut self, position: SeekFrom) -> FsFuture<'_, u64> {
        let SeekFrom::Start(offset) = position else { return refuse_operation() };
        (self.offset, *self.chunks.get_mut()) = (offset, None);
        future::ok(offset).boxed()
    }

    fn write_buf(&mut self, _: Box<dyn Buf + Send>) -> FsFuture<'_, ()> {
        refuse_operation()
    }

    fn write_bytes(&mut self, _: Bytes) -> FsFuture<'_, ()> {
        refuse_operation()
    }

    fn flush(&mut self) -> FsFuture<'_, ()> {
        refuse_operation()
    }
}

impl fmt::Debug for Download {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Download of {} at {}", self.item.path, self.offset)
    }
}
