//! Streams a bucket into an archive file.

use std::path::Path;

use bucketlog_proof::Checkpoint;
use bucketlog_proof::file::archive::{ArchiveClaims, ArchiveSummary, ArchiveTrailer};
use futures::TryStreamExt;
use futures::future::join_all;

use super::partial::{PartialArchive, check_replaceable};
use super::salvage::{Copies, Page};
use super::{CopyProgress, run_blocking};
use crate::client::get_unix_ms;
use crate::{Bucket, Error, UnavailableCause, VerifiedHead};

/// The options of [`Bucket::export_archive`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ExportOptions {
    /// Accepts an archive that ends before the known checkpoint if no reachable primary has more. It is for restoring
    /// from a last, lagging primary. [`ArchiveSummary::missing_count`] reports the loss.
    pub allows_missing_tail: bool,
    /// Accepts an archive that has only the hashes of entries that no copy can return. Only the owner can make one.
    /// [`ArchiveSummary::lost_count`] reports the loss.
    pub allows_lost_entries: bool,
    /// Reads the copies of current and former primaries whatever their state, and needs no ledger. It is for the owner of
    /// a bucket that no primary serves. The archive is never fresh.
    pub is_salvage: bool,
}

/// The checkpoint at which an export aims, and a handle whose reads can reach it.
struct Source {
    bucket: Bucket,
    head: VerifiedHead,
    is_fresh: bool,
    /// If set, the entries come from here instead.
    copies: Option<Copies>,
}

impl Bucket {
    /// Writes the whole log and its checkpoint to the archive `path`, in bounded memory.
    ///
    /// It writes to `PATH.partial`, where a later call resumes, and renames that file once the recomputed root equals
    /// the checkpoint's. It replaces only an empty file or an earlier archive of this bucket. If no fresh
    /// [`Self::head`] is available, it exports what any primary has, and [`ArchiveSummary::is_fresh`] is false.
    pub async fn export_archive(
        &self,
        path: &Path,
        options: ExportOptions,
        mut report_progress: impl FnMut(CopyProgress),
    ) -> Result<ArchiveSummary, Error> {
        let time_ms = get_unix_ms();
        let known_size = self.get_known_checkpoint().size;
        let mut source = self.select_source(options).await?;
        let is_fresh = source.is_fresh;
        let (path, genesis, id) = (path.to_owned(), self.client.genesis().clone(), self.id());
        let max_size = (!is_fresh).then_some(source.head.checkpoint.size);
        let mut partial = run_blocking(move || {
            check_replaceable(&path, &genesis, id, max_size)?;
            PartialArchive::open(&path, genesis, id)
        })
        .await?;
        loop {
            partial = source.copy_entries(partial, options, &mut report_progress).await?;
            let (size, uncovered) = (partial.writer.log().size(), partial.writer.log().find_uncovered_entry());
            if size == source.head.checkpoint.size && uncovered.is_none() {
                break;
            }
            // A blob was deleted during the export, so the archive must extend to the entry that deleted it.
            let head =
                if options.is_salvage { Copies::find(self).await?.1 } else { source.bucket.read_any_head().await? };
            let previous = std::mem::replace(&mut source.head, head);
            if source.head.checkpoint.size <= previous.checkpoint.size {
                return Err(Error::Unavailable(match uncovered {
                    Some(sequence) => UnavailableCause::DeleteEntryMissing { sequence },
                    None => UnavailableCause::PartialArchiveAhead { size },
                }));
            }
        }
        let head = source.head;
        let claims = ArchiveClaims {
            bucket_record: self.get_record_proof(head.checkpoint.epoch).await?,
            checkpoint: head.signed,
            is_fresh,
            unavailable_size: if known_size > head.checkpoint.size { known_size } else { 0 },
            time_ms,
        };
        let trailer = ArchiveTrailer::sign(claims, &self.key, self.client.network_id());
        run_blocking(move || partial.finish(trailer)).await
    }

    async fn select_source(&self, options: ExportOptions) -> Result<Source, Error> {
        if options.is_salvage {
            let (copies, head) = Copies::find(self).await?;
            let (size, known_size) = (head.checkpoint.size, self.get_known_checkpoint().size);
            if size < known_size && !options.allows_missing_tail {
                return Err(Error::MissingEntries { first_sequence: size, size: known_size });
            }
            return Ok(Source { bucket: self.clone(), head, is_fresh: false, copies: Some(copies) });
        }
        let head_error = match self.head().await {
            Ok(head) => return Ok(Source { bucket: self.clone(), head, is_fresh: true, copies: None }),
            Err(error @ Error::Fork { .. }) => return Err(error),
            Err(error) => error,
        };
        // A primary that is behind the known checkpoint refuses this handle, so a handle without state asks each one.
        let stateless = self.client.attach_bucket(self.record(), self.key.clone(), None);
        let read_head = |provider| {
            let pinned = stateless.pin_provider(provider);
            async move { pinned?.read_any_head().await }
        };
        let heads = join_all(self.record().primaries.0.map(read_head)).await;
        let highest = heads.into_iter().flatten().max_by_key(|head| head.checkpoint.round);
        // An empty provider is never taken for an empty bucket.
        let head = highest.filter(|head| head.signed.is_some()).ok_or(head_error)?;
        let (size, known) = (head.checkpoint.size, self.get_known_checkpoint());
        if head.checkpoint.round >= known.round {
            self.record_checkpoint(stateless.get_checkpoint_with_peaks()).await?;
            return Ok(Source { bucket: self.clone(), head, is_fresh: false, copies: None });
        }
        if size < known.size && !options.allows_missing_tail {
            return Err(Error::MissingEntries { first_sequence: size, size: known.size });
        }
        Ok(Source { bucket: stateless, head, is_fresh: false, copies: None })
    }
}

impl Source {
    /// Appends the entries below the head that `partial` lacks.
    async fn copy_entries(
        &mut self,
        mut partial: PartialArchive,
        options: ExportOptions,
        report_progress: &mut impl FnMut(CopyProgress),
    ) -> Result<PartialArchive, Error> {
        let checkpoint @ Checkpoint { size: total_size, byte_count: total_byte_count, .. } = self.head.checkpoint;
        // The sequence number at which the pages continue.
        let mut next_sequence = partial.writer.log().size();
        let mut pages = self.bucket.read_pages(next_sequence..total_size);
        loop {
            let (size, byte_count) = (partial.writer.log().size(), partial.writer.log().byte_count());
            report_progress(CopyProgress { size, byte_count, total_size, total_byte_count });
            if size >= total_size {
                return Ok(partial);
            }
            // A collapsed run has taken the archive past the last page.
            if size != next_sequence {
                pages = self.bucket.read_pages(size..total_size);
            }
            let result = match &mut self.copies {
                Some(copies) => copies.read_page(size, &checkpoint).await,
                None => {
                    pages.try_next().await.and_then(|page| page.map(Page::Entries).ok_or_else(Error::from_shutdown))
                }
            };
            let page = match result {
                Ok(Page::Lost(_)) if !options.allows_lost_entries => return Err(Error::EntryLost { sequence: size }),
                Ok(page) => page,
                Err(Error::Unavailable(_) | Error::Verification(_))
                    if options.allows_lost_entries && self.copies.is_none() =>
                {
                    self.copies = Some(Copies::find(&self.bucket).await.map_err(|error| error.at_entry(size))?.0);
                    continue;
                }
                Err(error) => return Err(error.at_entry(size)),
            };
            if let Page::Entries(entries) = &page {
                next_sequence = size + entries.len() as u64;
            }
            partial = run_blocking(move || partial.write_page(page)).await?;
        }
    }
}
