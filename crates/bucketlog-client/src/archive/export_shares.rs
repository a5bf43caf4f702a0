//! Exports a vault together with the buckets of its shared folders.

use std::path::Path;

use bucketlog_proof::file::archive::ArchiveSummary;

use super::{Archive, ExportOptions, run_blocking, to_file_error};
use crate::{Bucket, CopyProgress, Error};

/// The result of [`Bucket::export_with_shares`].
#[derive(Debug)]
pub struct Exported {
    /// The vault's archive.
    pub summary: ArchiveSummary,
    /// That of each shared folder, in order. Only [`ExportOptions::allows_lost_entries`] omits one, with its error.
    pub shares: Vec<Result<ArchiveSummary, Error>>,
}

impl Bucket {
    /// Like [`Self::export_with_metadata`], and adds the buckets of `shares` to the file, each with its index and its filter.
    ///
    /// It awaits `shares` after the vault's checkpoint, so they include each folder that the archived vault has shared. It
    /// exports each to `PATH.share-INDEX` first.
    pub async fn export_with_shares<Filter: Fn(&[u8]) -> bool + Send + 'static>(
        &self,
        path: &Path,
        options: ExportOptions,
        is_metadata: Filter,
        shares: impl Future<Output = Result<Vec<(u32, Bucket, Filter)>, Error>>,
        report_progress: impl FnMut(CopyProgress),
    ) -> Result<Exported, Error> {
        self.export_with_archived_shares(path, options, is_metadata, |_| shares, report_progress).await
    }

    /// Like [`Self::export_with_shares`], but `list_shares` gets the vault's new archive if that is a salvage. In an outage,
    /// only that names all folders.
    pub async fn export_with_archived_shares<Filter, Shares>(
        &self,
        path: &Path,
        options: ExportOptions,
        is_metadata: Filter,
        list_shares: impl FnOnce(Option<Archive>) -> Shares,
        mut report_progress: impl FnMut(CopyProgress),
    ) -> Result<Exported, Error>
    where
        Filter: Fn(&[u8]) -> bool + Send + 'static,
        Shares: Future<Output = Result<Vec<(u32, Bucket, Filter)>, Error>>,
    {
        let mut archive = Box::pin(self.write_archive(path, options, is_metadata, &mut report_progress)).await?;
        let open_salvage = move || Ok((options.is_salvage.then(|| archive.open_archive()).transpose()?, archive));
        let (salvage, archive) = run_blocking(open_salvage).await?;
        let (mut results, mut parts) = (Vec::new(), Vec::new());
        for (bucket_index, bucket, is_metadata) in list_shares(salvage).await? {
            let part_path = path.with_added_extension(format!("share-{bucket_index}"));
            // An interrupted call has left an earlier state of the bucket, which may be longer than a salvage.
            let is_outdated =
                |part: Archive| part.id() == bucket.id() && !(options.is_salvage && part.summary().is_fresh);
            if Archive::open(&part_path).is_ok_and(is_outdated) {
                std::fs::remove_file(&part_path).map_err(|error| to_file_error(&part_path, error))?;
            }
            let export = bucket.export_with_metadata(&part_path, options, is_metadata, &mut report_progress);
            let result = match Box::pin(export).await {
                Err(error @ Error::Unavailable(_)) if options.allows_lost_entries => Err(error),
                result => Ok(result?),
            };
            parts.extend(result.is_ok().then_some((bucket_index, part_path)));
            results.push(result);
        }
        let is_complete = results.iter().all(|result| result.as_ref().is_ok_and(|part| part.lost_count == 0));
        let summary = run_blocking(move || archive.commit(Some(&parts), is_complete)).await?;
        Ok(Exported { summary, shares: results })
    }
}
