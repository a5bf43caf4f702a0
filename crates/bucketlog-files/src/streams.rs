//! Reads and writes one file as a stream of pieces, in bounded memory.

use bytes::Bytes;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};

use super::contents::{FileWrite, reject_type};
use super::envelope::PACK_BYTES;
use super::error::{FileError, Result};
use super::packs::{ClaimedChunks, add_pack_overhead, fetch_free_bytes};
use super::window::run_transfers;
use super::{Content, FileVersion, Timestamp, Vault, VaultPath, WriteReport};

/// One version of a regular file.
pub struct FileStream {
    /// The base of an edit.
    pub version: FileVersion,
    /// The file's length.
    pub byte_count: u64,
    /// The verified contents. It downloads ahead of its consumer by a bounded amount.
    pub chunks: BoxStream<'static, Result<Vec<u8>>>,
}

impl Vault {
    /// Opens the regular file `path`, as of the version number `version` or now.
    pub async fn read_stream(&self, path: &VaultPath, version: Option<u64>) -> Result<FileStream> {
        let (vault, item) = (self.clone(), self.find_file(path, version).await?);
        let Content::File { size: byte_count, chunks } = &item.node.content else { return Err(reject_type(path)) };
        let (version, byte_count, indexes) = (FileVersion::from(&item), *byte_count, 0..chunks.len());
        let chunks = run_transfers(indexes.map(move |index| vault.clone().read_chunk(item.clone(), index))).boxed();
        Ok(FileStream { version, byte_count, chunks })
    }

    /// Like [`Self::write_file`], for the concatenation of `pieces`. After an error of `pieces`, the file is unchanged.
    ///
    /// If `expected_bytes` exceeds the bucket's free space, it fails before the upload. It cannot read `pieces` again, so it
    /// fails with [`FileError::ConcurrentCollection`] if another device's garbage collection has deleted a part.
    pub async fn write_stream(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
    ) -> Result<WriteReport> {
        let mut chunks = cut_chunks(pieces).boxed().fuse();
        let first_chunk = chunks.try_next().await?.unwrap_or_default();
        if first_chunk.len() < PACK_BYTES {
            return self.write_file(path, first_chunk, base).await;
        }
        self.refresh_if_stale().await?;
        self.select_file_mode(path)?;
        if let Some(needed_bytes) = expected_bytes.map(add_pack_overhead) {
            let free_bytes = fetch_free_bytes(self.clone()).await;
            if needed_bytes > free_bytes {
                return Err(FileError::ExceedsFreeSpace { needed_bytes, free_bytes });
            }
        }
        let (claimed, mut size) = (ClaimedChunks::default(), 0);
        let jobs = stream::iter([Ok(first_chunk)]).chain(chunks).map(|chunk| {
            size += chunk.as_ref().map_or(0, Bytes::len) as u64;
            let (vault, claimed) = (self.clone(), claimed.clone());
            async move { vault.build_pack(claimed, chunk?).await }
        });
        let upload = self.upload_pack_stream(jobs.boxed(), true).await?;
        let base = self.resolve_base(path, base).await?;
        let (mode, id) = (self.select_file_mode(path)?, self.lock_next_edit(path).await);
        let write = FileWrite { path, base, id: *id, is_document: false, modified: Timestamp::now() };
        let report = self.commit_contents(write, mode, size, upload).await?;
        self.cache_saved_write().await;
        Ok(report)
    }
}

/// Returns chunks of [`PACK_BYTES`], as [`Vault::write_file`] cuts them, and a shorter one only at the end.
fn cut_chunks(pieces: impl Stream<Item = Result<Bytes>> + Send) -> impl Stream<Item = Result<Bytes>> + Send {
    stream::try_unfold((Box::pin(pieces.fuse()), Bytes::new()), |(mut pieces, mut rest)| async move {
        let mut chunk = Vec::with_capacity(PACK_BYTES);
        loop {
            chunk.extend_from_slice(&rest.split_to(rest.len().min(PACK_BYTES - chunk.len())));
            if chunk.len() == PACK_BYTES {
                break;
            }
            let Some(piece) = pieces.try_next().await? else { break };
            rest = piece;
        }
        Ok((!chunk.is_empty()).then(|| (chunk.into(), (pieces, rest))))
    })
}
