//! Files and archives of any length, in bounded memory.

use bucketlog_files::FileError;
use bucketlog_runtime::{spawn, unwrap_task};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::sync::{Mutex, mpsc};

use crate::session::{convert_report, convert_version, parse_version};
use crate::{Error, ErrorKind, FileVersion, Result, Session, WrittenFile};

/// The verified bytes of a file or an archive. Dropping it ends the download.
pub struct ByteReader {
    /// After a failure it has the error, so that no later read takes the missing rest for the end.
    chunks: Mutex<Result<BoxStream<'static, Result<Vec<u8>>>>>,
}

/// The result of [`Session::open_file`].
pub struct OpenFile {
    /// The base for a write that replaces it.
    pub version: FileVersion,
    /// The length of the whole file.
    pub byte_count: u64,
    /// Its contents.
    pub reader: ByteReader,
}

/// An upload. The file changes only by [`Self::finish_file`], so dropping the writer before that cancels it.
pub struct FileWriter {
    /// `None` is the end of the file.
    sender: mpsc::Sender<Option<Bytes>>,
    result: Shared<BoxFuture<'static, Result<WrittenFile>>>,
}

impl Session {
    /// Like [`Self::read_file`], but returns the contents in pieces.
    pub async fn open_file(&self, path: &str, version: Option<u64>) -> Result<OpenFile> {
        self.open_range(path, version, 0, None).await
    }

    /// Like [`Self::open_file`], but downloads only the chunks of the `length` bytes from `offset`, or of all from there.
    /// The range ends with the file. Pass the first result's version number to read more of the same contents.
    pub async fn open_range(
        &self,
        path: &str,
        version: Option<u64>,
        offset: u64,
        length: Option<u64>,
    ) -> Result<OpenFile> {
        let range = offset..offset.saturating_add(length.unwrap_or(u64::MAX));
        let file = self.get_namespace().read_range(&path.parse()?, version, range).await?;
        let reader = ByteReader { chunks: Mutex::new(Ok(file.chunks.err_into().boxed())) };
        Ok(OpenFile { version: convert_version(file.version), byte_count: file.byte_count, reader })
    }

    /// Like [`Self::write_file`], but takes the contents in pieces. With `expected_bytes`, a file that does not fit in the
    /// bucket fails before its upload.
    pub fn create_file(
        &self,
        path: &str,
        base: Option<FileVersion>,
        expected_bytes: Option<u64>,
    ) -> Result<FileWriter> {
        let (namespace, path, base) = (self.get_namespace(), path.parse()?, base.map(parse_version).transpose()?);
        let (sender, receiver) = mpsc::channel::<Option<Bytes>>(1);
        let pieces = stream::try_unfold(receiver, |mut receiver| async move {
            let piece = receiver.recv().await.ok_or_else(|| FileError::InvalidInput("the writer was dropped".into()));
            Ok(piece?.map(|piece| (piece, receiver)))
        });
        let guard = self.synchronizer.start_upload();
        let upload = async move {
            let _guard = guard;
            Ok(convert_report(namespace.write_dated_stream(&path, pieces, expected_bytes, base, None).await?))
        };
        // The task outlasts a dropped writer, so that it deletes its packs.
        Ok(FileWriter { sender, result: unwrap_task(spawn(upload)).boxed().shared() })
    }

    /// Returns an archive of the vault and the user's own shared folders, as ciphertext with its proofs, for `bucketlog verify`
    /// and `bucketlog import`. Queued edits are not in it. It is complete and verified only if the reader reaches its end.
    pub async fn export_archive(&self) -> Result<ByteReader> {
        let shares = async {
            let shares = self.get_namespace().list_exported_shares().await.map_err(FileError::into_client_error)?;
            Ok(shares.into_iter().map(|share| (share.access.bucket_index, share.bucket)).collect())
        };
        let chunks = self.get_bucket().stream_with_shares(shares).await?;
        Ok(ByteReader { chunks: Mutex::new(Ok(chunks.err_into().fuse().boxed())) })
    }
}

impl ByteReader {
    /// Returns the next bytes, or `None` at the end.
    pub async fn read_chunk(&self) -> Result<Option<Vec<u8>>> {
        let mut chunks = self.chunks.lock().await;
        let result = chunks.as_mut().map_err(|error| error.clone())?.try_next().await;
        result.inspect_err(|error| *chunks = Err(error.clone()))
    }
}

impl FileWriter {
    /// Appends `bytes`. It waits while the upload is behind.
    pub async fn write_chunk(&self, bytes: Vec<u8>) -> Result<()> {
        if self.sender.send(Some(bytes.into())).await.is_ok() && self.result.peek().is_none() {
            return Ok(());
        }
        self.result.clone().await.and(Err(Error::new(ErrorKind::InvalidInput, "the file is already finished")))
    }

    /// Returns once the file is saved.
    pub async fn finish_file(&self) -> Result<WrittenFile> {
        // A closed channel means that the upload has its result.
        self.sender.send(None).await.ok();
        self.result.clone().await
    }
}
