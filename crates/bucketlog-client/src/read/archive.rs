//! An export archive as a stream of bytes, for platforms without files.

use std::io::{self, Write};
use std::sync::Arc;

use bucketlog_proof::file::archive::{ArchiveClaims, ArchiveError, ArchiveTrailer, ArchiveWriter, PartTable, RunFrame};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::clock::get_unix_ms;
use crate::{Bucket, Error, LogEntry, Source, UnavailableCause, VerificationCause, VerifiedHead};

/// The bucket index of one archive in a file, its length so far, and its remaining pieces.
type Part = (u32, u64, BoxStream<'static, Result<Vec<u8>, Error>>);
type RemainingShares = std::vec::IntoIter<(u32, Bucket)>;

struct ArchiveStream {
    bucket: Bucket,
    writer: ArchiveWriter<Output>,
    output: Output,
    head: VerifiedHead,
    time_ms: u64,
    pages: BoxStream<'static, Result<Vec<LogEntry>, Error>>,
}

/// The bytes that the stream has not returned yet. Clones share them.
#[derive(Clone, Default)]
struct Output(Arc<Mutex<Vec<u8>>>);

impl Bucket {
    /// Returns an archive of the whole log at a fresh [`Self::head`], in pieces and in bounded memory.
    ///
    /// The last piece has the trailer, and follows only if the recomputed root equals the checkpoint's. Unlike
    /// `export_archive`, it cannot resume, and the archive has no second copy of its frames, with which to repair damage.
    pub async fn stream_archive(&self) -> Result<BoxStream<'static, Result<Vec<u8>, Error>>, Error> {
        let (time_ms, head) = (get_unix_ms(), self.head().await?);
        let output = Output::default();
        let writer = ArchiveWriter::new(output.clone(), self.client.genesis().clone(), self.id());
        let (writer, pages) =
            (writer.map_err(|error| convert_error(error.into()))?, self.read_pages(0..head.checkpoint.size));
        let read_piece = async |archive: Option<ArchiveStream>| {
            let Some(mut archive) = archive else { return Ok(None) };
            Ok(Some(match archive.write_page().await? {
                true => (archive.output.take_bytes(), Some(archive)),
                false => (archive.write_trailer().await?, None),
            }))
        };
        Ok(stream::try_unfold(
            Some(ArchiveStream { bucket: self.clone(), writer, output, head, time_ms, pages }),
            read_piece,
        )
        .boxed())
    }

    /// Like [`Self::stream_archive`], and adds the buckets of `shares`, each with its index. It awaits them after the vault's
    /// checkpoint, so they include each folder that the archived vault has shared.
    pub async fn stream_with_shares(
        &self,
        shares: impl Future<Output = Result<Vec<(u32, Bucket)>, Error>>,
    ) -> Result<BoxStream<'static, Result<Vec<u8>, Error>>, Error> {
        let part = (0, 0, self.stream_archive().await?);
        let state = Some((part, shares.await?.into_iter(), PartTable::default()));
        let read_piece = |state: Option<(Part, RemainingShares, PartTable)>| async move {
            let Some(((bucket_index, length, mut pieces), mut shares, mut table)) = state else { return Ok(None) };
            if let Some(piece) = pieces.try_next().await? {
                let part = (bucket_index, length + piece.len() as u64, pieces);
                return Ok(Some((piece, Some((part, shares, table)))));
            }
            table.add_part(bucket_index, length).map_err(|error| convert_error(error.into()))?;
            let Some((bucket_index, share)) = shares.next() else { return Ok(Some((table.encode_blocks(), None))) };
            Ok(Some((Vec::new(), Some(((bucket_index, 0, share.stream_archive().await?), shares, table)))))
        };
        Ok(stream::try_unfold(state, read_piece).try_filter(|piece| std::future::ready(!piece.is_empty())).boxed())
    }
}

impl ArchiveStream {
    /// Returns false if the archive has all entries of `head`.
    async fn write_page(&mut self) -> Result<bool, Error> {
        let size = self.writer.log().size();
        if size >= self.head.checkpoint.size {
            let Some(sequence) = self.writer.log().find_uncovered_entry() else { return Ok(false) };
            // A blob was deleted during the export, so the archive must extend to the entry that deleted it.
            self.head = self.bucket.head().await?;
            if self.head.checkpoint.size <= size {
                return Err(UnavailableCause::DeleteEntryMissing { sequence }.into());
            }
            self.pages = self.bucket.read_pages(size..self.head.checkpoint.size);
        }
        let page = self.pages.try_next().await.map_err(|error| error.at_entry(size))?;
        let mut next_sequence = size;
        for LogEntry { sequence, header, blob, deleted_by, collapsed_run, .. } in
            page.ok_or_else(Error::from_shutdown)?
        {
            let size = self.writer.log().size();
            let result = match collapsed_run {
                Some(_) if sequence < size => Ok(()),
                Some(run) if run.bounds.sequences.start < size => {
                    return Err(UnavailableCause::CollapsedDuringExport { sequence }.into());
                }
                Some(run) => self.writer.write_run(RunFrame { run: (*run).clone(), collapsed_by: deleted_by }),
                None => self.writer.write_entry(header, &blob, deleted_by),
            };
            result.map_err(convert_error)?;
            next_sequence = sequence + 1;
        }
        // A collapsed run has taken the archive past the page.
        if self.writer.log().size() != next_sequence {
            self.pages = self.bucket.read_pages(self.writer.log().size()..self.head.checkpoint.size);
        }
        Ok(true)
    }

    async fn write_trailer(self) -> Result<Vec<u8>, Error> {
        let Self { bucket, writer, head, time_ms, .. } = self;
        let bucket_record = bucket.get_record_proof(head.checkpoint.epoch).await?;
        let claims =
            ArchiveClaims { bucket_record, checkpoint: head.signed, is_fresh: true, unavailable_size: 0, time_ms };
        let trailer = ArchiveTrailer::sign(claims, &bucket.key, bucket.client.network_id());
        writer.finish(trailer).map(|(output, _)| output.take_bytes()).map_err(convert_error)
    }
}

impl Output {
    fn take_bytes(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock())
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn convert_error(error: ArchiveError) -> Error {
    VerificationCause::ArchiveStream(Source::new(error)).into()
}
