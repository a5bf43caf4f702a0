//! Reads and writes one file as a stream of pieces, in bounded memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};

use super::contents::{FileWrite, reject_type};
use super::envelope::PACK_BYTES;
use super::error::{FileError, Result};
use super::packs::{ClaimedChunks, add_pack_overhead, fetch_free_bytes};
use super::window::run_transfers;
use super::{Content, FileVersion, Item, Timestamp, Vault, VaultPath, WriteReport};

/// One version of a regular file.
pub struct FileStream {
    /// The base of an edit.
    pub version: FileVersion,
    /// The file's length.
    pub byte_count: u64,
    /// The verified contents of the requested range. It downloads ahead of its consumer by a bounded amount.
    pub chunks: BoxStream<'static, Result<Vec<u8>>>,
}

impl Vault {
    /// Opens the regular file `path`, as of the version number `version` or now.
    pub async fn read_stream(&self, path: &VaultPath, version: Option<u64>) -> Result<FileStream> {
        self.read_range(path, version, 0..u64::MAX).await
    }

    /// Like [`Self::read_stream`], but downloads only the chunks that hold the bytes `range`, which ends with the file.
    pub async fn read_range(&self, path: &VaultPath, version: Option<u64>, range: Range<u64>) -> Result<FileStream> {
        self.read_item_range(self.find_file(path, version).await?, range)
    }

    /// Like [`Self::read_range`], for a result of [`Self::list_tree`]. It needs no fresh checkpoint.
    pub fn read_item_range(&self, item: Item, range: Range<u64>) -> Result<FileStream> {
        let Content::File { size: byte_count, chunks } = &item.node.content else {
            return Err(reject_type(&item.path));
        };
        let (mut slices, mut offset) = (Vec::new(), 0);
        for (index, hash) in chunks.iter().enumerate() {
            if offset >= range.end {
                break;
            }
            let location = self.0.state.read().catalog.chunks.get_location(hash);
            let to_error = || FileError::ContentDeleted { path: item.path.clone(), version: item.version };
            let length = u64::from(location.ok_or_else(to_error)?.length);
            let [start, end] = [range.start, range.end].map(|bound| bound.saturating_sub(offset).min(length) as usize);
            slices.extend((start < end).then_some((index, start..end)));
            offset += length;
        }
        let (vault, version, byte_count) = (self.clone(), FileVersion::from(&item), *byte_count);
        let read_slice = move |(index, slice): (usize, Range<usize>)| {
            let (vault, item) = (vault.clone(), item.clone());
            async move {
                let sequence = item.version;
                let mut chunk = vault.read_chunk(item, index).await?;
                if chunk.len() < slice.end {
                    return Err(FileError::Malformed { sequence, reason: format!("its chunk {index} is too short") });
                }
                chunk.truncate(slice.end);
                chunk.drain(..slice.start);
                Ok(chunk)
            }
        };
        Ok(FileStream { version, byte_count, chunks: run_transfers(slices.into_iter().map(read_slice)).boxed() })
    }

    /// Like [`Self::write_file`], for the concatenation of `pieces`. After an error of `pieces`, the file is unchanged.
    ///
    /// If `expected_bytes` exceeds the bucket's free space, it fails before the upload. It cannot read `pieces` again, so it
    /// fails with [`FileError::ConcurrentCollection`] if a collection of unfinished uploads has deleted a part. Unless the
    /// cause is an outage, a failed call deletes what it has uploaded if less than that or `expected_bytes` is free, and if this key may delete.
    pub async fn write_stream(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
    ) -> Result<WriteReport> {
        self.write_dated_stream(path, pieces, expected_bytes, base, None).await
    }

    /// Like [`Self::write_stream`], with the file's modification time. The default is the end of the upload.
    pub async fn write_dated_stream(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
    ) -> Result<WriteReport> {
        let report = self.write_pieces(path, pieces, expected_bytes, base, modified, false).await?;
        Ok(report.expect("there is no condition"))
    }

    /// Like [`Self::write_dated_stream`]. With `is_conditional`, it returns `None` in place of causing a conflict copy.
    pub(super) async fn write_pieces(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
        is_conditional: bool,
    ) -> Result<Option<WriteReport>> {
        let mut chunks = cut_chunks(pieces).boxed().fuse();
        let first_chunk = chunks.try_next().await?.unwrap_or_default();
        if first_chunk.len() < PACK_BYTES {
            let modified = modified.unwrap_or_else(Timestamp::now);
            return match is_conditional {
                true => self.write_bytes_if(path, first_chunk, base, modified).await,
                false => self.write_bytes(path, first_chunk, base, modified).await.map(Some),
            };
        }
        self.refresh_if_stale().await?;
        self.select_file_mode(path)?;
        if let Some(needed_bytes) = expected_bytes.map(add_pack_overhead) {
            let free_bytes = fetch_free_bytes(self.clone()).await;
            if needed_bytes > free_bytes {
                return Err(FileError::ExceedsFreeSpace { needed_bytes, free_bytes });
            }
        }
        let (claimed, start) = (ClaimedChunks::default(), self.0.state.read().log_size);
        {
            let mut streams = self.0.running_streams.lock();
            streams.retain(|stream| stream.strong_count() > 0);
            streams.push(Arc::downgrade(&claimed.0));
        }
        let chunks = stream::iter([Ok(first_chunk)]).chain(chunks);
        let result = self.write_chunks(path, chunks, &claimed, base, modified, is_conditional).await;
        let is_final = match &result {
            // After an outage the record may still be saved, and a repeat reuses the packs.
            Err(error @ FileError::Client(_)) => error.is_refusal(),
            result => !matches!(result, Ok(Some(_))),
        };
        // Another device's stream may reuse the packs, so they stay unless the room is needed.
        let claimed_bytes = (claimed.0.lock().len() * PACK_BYTES) as u64;
        let needed_bytes = expected_bytes.map_or(0, add_pack_overhead).max(claimed_bytes);
        let is_full = result.as_ref().is_err_and(FileError::is_quota_exceeded);
        if is_final
            && (is_full || fetch_free_bytes(self.clone()).await < needed_bytes)
            && let Err(error) = Box::pin(self.delete_stream_packs(claimed, start)).await
        {
            tracing::debug!(%error, "cannot delete the packs of a failed stream");
        }
        result
    }

    /// Uploads and commits the `chunks` of [`Self::write_pieces`].
    async fn write_chunks(
        &self,
        path: &VaultPath,
        chunks: impl Stream<Item = Result<Bytes>> + Send,
        claimed: &ClaimedChunks,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
        is_conditional: bool,
    ) -> Result<Option<WriteReport>> {
        let mut size = 0;
        let jobs = chunks.map(|chunk| {
            size += chunk.as_ref().map_or(0, Bytes::len) as u64;
            let (vault, claimed) = (self.clone(), claimed.clone());
            async move { vault.build_pack(claimed, chunk?).await }
        });
        let upload = self.upload_pack_stream(jobs.boxed(), true).await?;
        let (expected, base) = (base, self.resolve_base(path, base).await?);
        let (mode, id) = (self.select_file_mode(path)?, self.lock_next_edit(path).await);
        let modified = modified.unwrap_or_else(Timestamp::now);
        let write = FileWrite { path, base, id: *id, is_document: false, modified, resolved_size: None };
        let report = match is_conditional {
            true => self.commit_contents_if(write, mode, size, upload, expected).await?,
            false => Some(self.commit_contents(write, mode, size, upload).await?),
        };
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
