//! The bodies of `GET` and `PUT`, as streams from and to the vault.

use std::fmt;
use std::io::SeekFrom;

use bucketlog_vault::files::{FileError, FileVersion, Item, VaultPath, WriteReport};
use bytes::{Buf, Bytes};
use dav_server::fs::{DavDirEntry, DavFile, DavMetaData, FsError, FsFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, TryStreamExt, future};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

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

/// The file changes only by `flush`.
pub struct Upload {
    file_system: VaultFileSystem,
    /// `None` is the end of the file.
    sender: mpsc::Sender<Option<Bytes>>,
    task: AbortOnDropHandle<Result<WriteReport, FileError>>,
    byte_count: u64,
    expected_bytes: Option<u64>,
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

impl Upload {
    pub fn start(
        file_system: VaultFileSystem,
        path: VaultPath,
        base: Option<FileVersion>,
        expected_bytes: Option<u64>,
    ) -> Self {
        let (sender, receiver) = mpsc::channel::<Option<Bytes>>(1);
        let pieces = stream::try_unfold(receiver, |mut receiver| async move {
            let piece = receiver.recv().await.ok_or_else(|| FileError::InvalidInput("the request has ended".into()));
            Ok(piece?.map(|piece| (piece, receiver)))
        });
        let (namespace, modified) = (file_system.namespace.clone(), file_system.modified);
        let write_file =
            async move { namespace.write_dated_stream(&path, pieces, expected_bytes, base, modified).await };
        let task = AbortOnDropHandle::new(tokio::spawn(write_file));
        Self { file_system, sender, task, byte_count: 0, expected_bytes }
    }

    async fn wait_for_result(&mut self) -> Result<(), FsError> {
        self.file_system.finish_change((&mut self.task).await.map_err(|_| FsError::GeneralFailure)?)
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

impl DavFile for Upload {
    fn write_buf(&mut self, mut buffer: Box<dyn Buf + Send>) -> FsFuture<'_, ()> {
        self.write_bytes(buffer.copy_to_bytes(buffer.remaining()))
    }

    fn write_bytes(&mut self, bytes: Bytes) -> FsFuture<'_, ()> {
        self.byte_count += bytes.len() as u64;
        Box::pin(async {
            match self.sender.send(Some(bytes)).await {
                Ok(()) => Ok(()),
                Err(_) => self.wait_for_result().await.and(Err(FsError::GeneralFailure)),
            }
        })
    }

    /// Returns once the file is saved. The library checks the body's length only afterwards.
    fn flush(&mut self) -> FsFuture<'_, ()> {
        Box::pin(async {
            if let Some(expected_bytes) = self.expected_bytes.filter(|count| *count != self.byte_count) {
                let message = format!("the body does not have the announced {expected_bytes} bytes");
                return Err(self.file_system.record_error(FileError::InvalidInput(message)));
            }
            // A closed channel means that the upload has its result.
            self.sender.send(None).await.ok();
            self.wait_for_result().await
        })
    }

    fn metadata(&mut self) -> FsFuture<'_, Box<dyn DavMetaData>> {
        refuse_operation()
    }

    fn read_bytes(&mut self, _: usize) -> FsFuture<'_, Bytes> {
        refuse_operation()
    }

    fn seek(&mut self, _: SeekFrom) -> FsFuture<'_, u64> {
        refuse_operation()
    }
}

impl fmt::Debug for Download {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Download of {} at {}", self.item.path, self.offset)
    }
}

impl fmt::Debug for Upload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Upload at {}", self.byte_count)
    }
}
