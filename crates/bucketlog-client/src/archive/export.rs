//! Streams a bucket into an archive file.

use std::path::Path;

use bucketlog_proof::file::archive::{ArchiveClaims, ArchiveSummary, ArchiveTrailer};
use bucketlog_proof::{BucketId, Checkpoint};
use futures::TryStreamExt;
use futures::future::join_all;

use super::partial::{FinishedArchive, PartialArchive, check_replaceable};
use super::salvage::{Copies, OpenRound, Page, Tail};
use super::{Archive, CopyProgress, run_blocking, to_file_error};
use crate::clock::get_unix_ms;
use crate::{Bucket, DestinationConflict, Error, InputError, UnavailableCause, VerifiedHead};

/// The options of [`Bucket::export_archive`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ExportOptions {
    /// Accepts an archive that lacks later entries that are known to be saved. It is for a salvage
    /// from a last, lagging primary. [`ArchiveSummary::missing_count`] reports the loss.
    pub allows_missing_tail: bool,
    /// Accepts an archive that has only the hashes of entries that no copy can return. Only the owner can make one.
    /// [`ArchiveSummary::lost_count`] reports the loss.
    pub allows_lost_entries: bool,
    /// Accepts an archive whose freshness is not confirmed, and needs no ledger. For the owner, it reads the copies of
    /// current and former primaries whatever their state, with the entries of their unfinished round.
    pub is_salvage: bool,
}

/// The checkpoint at which an export aims, and a handle whose reads can reach it.
struct Source {
    bucket: Bucket,
    head: VerifiedHead,
    /// `None` if `head` is fresh.
    open_round: Option<OpenRound>,
    /// If set, the entries come from here instead.
    copies: Option<Copies>,
}

impl Bucket {
    /// Writes the whole log and its checkpoint to the archive `path`, in bounded memory.
    ///
    /// It writes to `PATH.partial`, where a later call resumes, and renames that file once the recomputed root equals
    /// the checkpoint's. It replaces only an empty file or an earlier archive of this bucket. It needs a fresh
    /// [`Self::head`], or [`ExportOptions::is_salvage`]. It discards the partial file of a bucket that this one has replaced.
    pub async fn export_archive(
        &self,
        path: &Path,
        options: ExportOptions,
        report_progress: impl FnMut(CopyProgress),
    ) -> Result<ArchiveSummary, Error> {
        self.export_with_metadata(path, options, |_| false, report_progress).await
    }

    /// Like [`Self::export_archive`], but stores a blob twice if `is_metadata` returns true for its prefix, so that damage to
    /// one copy affects no read. The prefix has up to 4,097 bytes, and an even length only if the blob has.
    pub async fn export_with_metadata(
        &self,
        path: &Path,
        options: ExportOptions,
        is_metadata: impl Fn(&[u8]) -> bool + Send + 'static,
        report_progress: impl FnMut(CopyProgress),
    ) -> Result<ArchiveSummary, Error> {
        let archive = self.write_archive(path, options, is_metadata, report_progress).await?;
        run_blocking(move || archive.commit(None, true)).await
    }

    /// Like [`Self::export_with_metadata`], but does not rename the file.
    pub(super) async fn write_archive(
        &self,
        path: &Path,
        options: ExportOptions,
        is_metadata: impl Fn(&[u8]) -> bool + Send + 'static,
        mut report_progress: impl FnMut(CopyProgress),
    ) -> Result<FinishedArchive, Error> {
        let time_ms = get_unix_ms();
        let mut source = self.select_source(options).await?;
        let (path, genesis, id) = (path.to_owned(), self.client.genesis().clone(), self.id());
        let check_destination = move || {
            // The archive replaces a symbolic link's target, and not the link.
            let path = if path.is_symlink() {
                path.canonicalize().map_err(|error| to_file_error(&path, error))?
            } else {
                path
            };
            check_replaceable(&path, &genesis, id, None).map(|()| (path, genesis))
        };
        let (path, genesis) = run_blocking(check_destination).await?;
        let open_partial = move || PartialArchive::open(&path, genesis, id);
        let mut partial = match run_blocking(open_partial.clone()).await {
            Err(Error::InvalidInput(InputError::Destination {
                path: other_path,
                conflict: DestinationConflict::OtherBucket { bucket, network },
            })) if network == *self.client.network_id()
                && is_incomplete_archive(&other_path).await
                && Box::pin(self.has_replaced(bucket)).await == Ok(true) =>
            {
                std::fs::remove_file(&other_path).map_err(|error| to_file_error(&other_path, error))?;
                run_blocking(open_partial).await?
            }
            result => result?,
        };
        // The size of a partial file that was left in place.
        let mut archived_size = None;
        loop {
            let failure;
            (partial, failure) = source.copy_entries(partial, options, &mut report_progress).await?;
            let (size, uncovered) = (partial.writer.log().size(), partial.writer.log().find_uncovered_entry());
            let is_complete = |source: &Source| size == source.head.checkpoint.size && uncovered.is_none();
            let error = match failure {
                None if is_complete(&source) => break,
                // A faulty copy can state a checkpoint and withhold its entries.
                Some(error) if source.select_shorter_copy(size).await == Ok(true) => error,
                Some(error) => return Err(error),
                None => {
                    // A blob was deleted during the export, so the archive must extend to the entry that deleted it.
                    let previous_size = source.head.checkpoint.size;
                    if options.is_salvage {
                        source = self.select_source(options).await?;
                    } else {
                        source.head = source.bucket.read_any_head().await?;
                    }
                    if source.head.checkpoint.size > previous_size {
                        continue;
                    }
                    Error::Unavailable(match uncovered {
                        Some(sequence) => UnavailableCause::DeleteEntryMissing { sequence },
                        None => UnavailableCause::PartialArchiveAhead { size },
                    })
                }
            };
            if is_complete(&source) {
                break;
            }
            if !(options.is_salvage && options.allows_missing_tail) || archived_size.replace(size).is_some() {
                return Err(error);
            }
            let shorter_size = source.head.checkpoint.size;
            partial = run_blocking(move || partial.open_shorter(shorter_size)).await?;
        }
        let (head, is_fresh) = (source.head, source.open_round.is_none());
        let (partial, tail) = match source.open_round {
            Some(mut round) => {
                round.set_archived_size(archived_size.unwrap_or(0));
                round.select_tail(partial).await?
            }
            None => (partial, Tail::default()),
        };
        if tail.unavailable_size > 0 && !options.allows_missing_tail {
            return Err(Error::MissingEntries { first_sequence: head.checkpoint.size, size: tail.unavailable_size });
        }
        let claims = ArchiveClaims {
            bucket_record: self.get_record_proof(head.checkpoint.epoch).await?,
            checkpoint: head.signed,
            is_fresh,
            unavailable_size: tail.unavailable_size,
            time_ms,
        };
        let (trailer, key) = (ArchiveTrailer::sign(claims, &self.key, self.client.network_id()), self.key.clone());
        run_blocking(move || partial.write_tail(&tail.entries, &key)?.finish(trailer, is_metadata)).await
    }

    /// Returns true if this bucket is the last successor of `other`.
    async fn has_replaced(&self, other: BucketId) -> Result<bool, Error> {
        let owner = self.record().owner;
        let Some(index) = self.client.find_bucket_index(&owner, other).await? else { return Ok(false) };
        Ok(BucketId::derive(&owner, self.client.follow_successors(&owner, index, &self.key).await?) == self.id())
    }

    async fn select_source(&self, options: ExportOptions) -> Result<Source, Error> {
        if !options.is_salvage {
            return Ok(Source { bucket: self.clone(), head: self.head().await?, open_round: None, copies: None });
        }
        if self.record().owner == self.key.account_key() {
            let (mut copies, head) = Copies::find(self).await?;
            if !options.allows_lost_entries
                && let Err(error) = copies.check_readiness()
                && !copies.is_intact_head(&head.checkpoint).await
            {
                return Err(error);
            }
            let (head, round) = copies.read_log_end().await?;
            return Ok(Source { bucket: self.clone(), head, open_round: Some(round), copies: Some(copies) });
        }
        // Other keys have only ordinary reads.
        let copies = Copies::query_ledger(self).await;
        let evidence = copies.read_evidence().await?;
        // A primary that is behind the known checkpoint refuses this handle, so a handle without state asks each one.
        let stateless = self.client.attach_bucket(self.record(), self.key.clone(), None);
        let read_head = |provider| {
            let pinned = stateless.pin_provider(provider);
            async move { pinned?.read_any_head().await }
        };
        let heads = join_all(self.record().primaries.0.map(read_head)).await;
        // An empty provider is never taken for an empty bucket.
        let signed_heads = heads.iter().flatten().filter(|head| head.signed.is_some());
        let Some(head) = signed_heads.max_by_key(|head| head.checkpoint.round).cloned() else {
            let error = heads.into_iter().find_map(Result::err);
            return Err(error.unwrap_or(InputError::SalvageByOtherKey { bucket: self.id() }.into()));
        };
        let open_round = Some(copies.build_open_round(evidence, head.checkpoint).await);
        if head.checkpoint.round < self.get_known_checkpoint().round {
            return Ok(Source { bucket: stateless, head, open_round, copies: None });
        }
        self.record_checkpoint(stateless.get_checkpoint_with_peaks()).await?;
        Ok(Source { bucket: self.clone(), head, open_round, copies: None })
    }
}

/// Returns false if `path` is a complete archive, or cannot be read.
async fn is_incomplete_archive(path: &Path) -> bool {
    let path = path.to_owned();
    matches!(run_blocking(move || Archive::open(&path)).await, Err(Error::Verification(_)))
}

impl Source {
    /// Aims an owner's salvage at the longest copy with at most `max_size` entries. Returns false if there is none.
    async fn select_shorter_copy(&mut self, max_size: u64) -> Result<bool, Error> {
        let (Some(copies), Some(round)) = (&mut self.copies, &mut self.open_round) else { return Ok(false) };
        let Some(head) = copies.select_head(max_size).await? else { return Ok(false) };
        (*round, self.head) = (copies.read_open_round(head.checkpoint).await?, head);
        Ok(true)
    }

    /// Appends the entries below the head that `partial` lacks. If the next one cannot be read, it returns that error too.
    async fn copy_entries(
        &mut self,
        mut partial: PartialArchive,
        options: ExportOptions,
        report_progress: &mut impl FnMut(CopyProgress),
    ) -> Result<(PartialArchive, Option<Error>), Error> {
        let checkpoint @ Checkpoint { size: total_size, byte_count: total_byte_count, .. } = self.head.checkpoint;
        // The sequence number at which the pages continue.
        let mut next_sequence = partial.writer.log().size();
        let mut pages = self.bucket.read_pages(next_sequence..total_size);
        loop {
            let (size, byte_count) = (partial.writer.log().size(), partial.writer.log().byte_count());
            report_progress(CopyProgress { size, byte_count, total_size, total_byte_count });
            if size >= total_size {
                return Ok((partial, None));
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
                Err(error) => return Ok((partial, Some(error.at_entry(size)))),
            };
            if let Page::Entries(entries) = &page {
                next_sequence = size + entries.len() as u64;
            }
            partial = run_blocking(move || partial.write_page(page)).await?;
        }
    }
}
