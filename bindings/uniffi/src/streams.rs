//! Files and archives of any length, in bounded memory.

use std::sync::Arc;

use bucketlog_api::{self as api, FileVersion, WrittenFile};
use tokio::sync::Mutex;

use crate::error::{BucketlogError, Result};
use crate::runtime::{export_calls, run_call};

/// The verified bytes of a file or an archive.
#[derive(uniffi::Object)]
pub struct ByteReader {
    reader: api::ByteReader,
    /// The latest chunk, after its offset. An application can cancel a call whose result is ready, and never see it.
    latest: Mutex<(u64, Vec<u8>)>,
}

#[derive(uniffi::Record)]
pub struct OpenFile {
    pub version: FileVersion,
    /// The length of the whole file.
    pub byte_count: u64,
    pub reader: Arc<ByteReader>,
}

/// An upload. The file changes only by `finish_file`. Discard the writer after a cancelled call.
#[derive(uniffi::Object)]
pub struct FileWriter(pub api::FileWriter);

impl From<api::ByteReader> for ByteReader {
    fn from(reader: api::ByteReader) -> Self {
        Self { reader, latest: Mutex::default() }
    }
}

impl From<api::OpenFile> for OpenFile {
    fn from(api::OpenFile { version, byte_count, reader }: api::OpenFile) -> Self {
        Self { version, byte_count, reader: Arc::new(reader.into()) }
    }
}

#[uniffi::export]
impl ByteReader {
    /// Returns the bytes after the `received_bytes` that this reader has returned so far, or nothing at the end.
    pub async fn read_chunk(self: Arc<Self>, received_bytes: u64) -> Result<Option<Vec<u8>>> {
        run_call(async move {
            let (offset, chunk) = &mut *self.latest.lock().await;
            while received_bytes == *offset + chunk.len() as u64 {
                let Some(next_chunk) = self.reader.read_chunk().await? else { return Ok(None) };
                (*offset, *chunk) = (received_bytes, next_chunk);
            }
            let expected = *offset + chunk.len() as u64;
            let reject =
                || BucketlogError::InvalidInput(format!("received_bytes is {received_bytes}, expected {expected}"));
            (received_bytes == *offset).then(|| Some(chunk.clone())).ok_or_else(reject)
        })
        .await
    }
}

export_calls!(FileWriter, run_ordered_call {
    /// Appends `contents`. It waits while the upload is behind.
    fn write_chunk(contents: Vec<u8>) -> () = (contents);
    /// Returns once the file is saved.
    fn finish_file() -> WrittenFile = ();
});
