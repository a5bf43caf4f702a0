//! The file that an export writes, which gets its final name only when it is complete and durable.

use std::cell::LazyCell;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::file::archive::{
    ArchiveError, ArchiveScanner, ArchiveSummary, ArchiveTrailer, ArchiveWriter, ArchivedLog, FrameReader, LogFrame,
    PartTable, RunFrame, is_archive, write_copies,
};
use bucketlog_proof::{BucketId, Digest, Entry, EntryHeader, EntryKind, Genesis, SigningKey};
use same_file::Handle;

use super::salvage::Page;
use super::{Archive, BUFFER_BYTES, to_archive_error, to_file_error};
use crate::{DestinationConflict, Error, InputError, LogEntry, Source, VerificationCause};

/// A background sync starts after this many bytes, so that the disk works while the next entries arrive.
const SYNC_INTERVAL_BYTES: usize = 32 << 20;

pub(super) struct PartialArchive {
    pub writer: ArchiveWriter<BufWriter<SyncingFile>>,
    genesis: Genesis,
    partial_path: PathBuf,
    final_path: PathBuf,
}

/// A complete archive that does not have its final name yet.
pub(super) struct FinishedArchive {
    output: BufWriter<SyncingFile>,
    summary: ArchiveSummary,
    partial_path: PathBuf,
    final_path: PathBuf,
}

/// What [`PartialArchive::visit_entries`] shows of an entry that is not collapsed.
pub(super) enum WrittenEntry<'a> {
    Policy(&'a EntryHeader, &'a [u8]),
    Other(&'a EntryHeader),
    Lost,
}

impl PartialArchive {
    /// Opens and locks `PATH.partial`, and keeps the entries that an earlier export of `bucket` left intact in it.
    pub fn open(path: &Path, genesis: Genesis, bucket: BucketId) -> Result<Self, Error> {
        Self::open_prefix(path, path.with_added_extension("partial"), genesis, bucket, u64::MAX)
    }

    /// Continues in `PATH.SIZE.partial`, for a log of `size` entries. This file stays, because no copy has its later entries.
    pub fn open_shorter(self, size: u64) -> Result<Self, Error> {
        let (bucket, partial_path) =
            (self.writer.log().bucket(), self.final_path.with_added_extension(format!("{size}.partial")));
        self.writer.into_output().flush().map_err(|error| to_file_error(&self.partial_path, error))?;
        Self::open_prefix(&self.final_path, partial_path, self.genesis, bucket, u64::MAX)
    }

    /// Keeps at most `max_size` entries.
    fn open_prefix(
        path: &Path,
        partial_path: PathBuf,
        genesis: Genesis,
        bucket: BucketId,
        max_size: u64,
    ) -> Result<Self, Error> {
        if fs::metadata(&partial_path).is_ok_and(|metadata| !metadata.is_file()) {
            return Err(
                InputError::Destination { path: partial_path, conflict: DestinationConflict::NotRegularFile }.into()
            );
        }
        let convert_error = |error| to_file_error(&partial_path, error);
        let options = File::options().read(true).write(true).create(true).truncate(false).clone();
        let mut file = options.open(&partial_path).map_err(convert_error)?;
        lock_file(&file, &partial_path).map_err(convert_error)?;
        let prefix = match ArchiveScanner::new(&file) {
            Ok(scanner) if !scanner.is_current_version() => {
                check_same_bucket(&partial_path, &scanner, &genesis, bucket).map(|()| None)?
            }
            Ok(scanner) => {
                check_same_bucket(&partial_path, &scanner, &genesis, bucket)?;
                file.rewind().map_err(convert_error)?;
                let source = BufReader::with_capacity(BUFFER_BYTES, RewritingReader(&file));
                let mut scanner =
                    ArchiveScanner::new(source).map_err(|error| to_archive_error(&partial_path, error))?;
                let mut offset = scanner.offset();
                while scanner.log().size() < max_size {
                    match scanner.verify_next() {
                        Ok(None) => offset = scanner.offset(),
                        Err(ArchiveError::Io(error)) => return Err(convert_error(error)),
                        Ok(Some(_)) | Err(ArchiveError::Invalid { .. }) => break,
                    }
                }
                Some((scanner.log().clone(), offset))
            }
            Err(ArchiveError::Invalid { .. }) if is_unfinished_header(&file).map_err(convert_error)? => None,
            Err(ArchiveError::Invalid { .. }) => {
                return Err(
                    InputError::Destination { path: partial_path, conflict: DestinationConflict::NotArchive }.into()
                );
            }
            Err(ArchiveError::Io(error)) => return Err(convert_error(error)),
        };
        // The copies are asked again for an entry that an earlier export gave up on, or could not confirm.
        if let Some(sequence) = prefix.as_ref().and_then(|(log, _)| log.first_lost_sequence().or(log.get_tail_start()))
        {
            drop(file);
            return Self::open_prefix(path, partial_path, genesis, bucket, sequence);
        }
        let offset = prefix.as_ref().map_or(0, |(_, offset)| *offset);
        file.set_len(offset).and_then(|()| file.seek(SeekFrom::Start(offset))).map_err(convert_error)?;
        let output = BufWriter::with_capacity(BUFFER_BYTES, SyncingFile { file, unsynced_bytes: 0, sync: None });
        let writer = match prefix {
            Some((log, offset)) => ArchiveWriter::resume(output, genesis.clone(), log, offset),
            None => ArchiveWriter::new(output, genesis.clone(), bucket).map_err(convert_error)?,
        };
        Ok(Self { writer, genesis, partial_path, final_path: path.to_owned() })
    }

    /// Appends `page`, which starts at the archive's end.
    pub fn write_page(mut self, page: Page) -> Result<Self, Error> {
        let entries = match page {
            Page::Entries(entries) => entries,
            Page::Lost(run) => {
                let result = self.writer.write_run(RunFrame { run, collapsed_by: None });
                return result.map_err(|error| to_archive_error(&self.partial_path, error)).map(|()| self);
            }
        };
        for LogEntry { sequence, header, blob, deleted_by, collapsed_run, .. } in entries {
            let size = self.writer.log().size();
            let result = match collapsed_run {
                Some(_) if sequence < size => Ok(()),
                // The run was collapsed after its first entries were exported, and it replaces them.
                Some(run) if run.bounds.sequences.start < size => {
                    self.writer.into_output().flush().map_err(|error| to_file_error(&self.partial_path, error))?;
                    return Self::open_prefix(
                        &self.final_path,
                        self.partial_path,
                        self.genesis,
                        header.bucket,
                        run.bounds.sequences.start,
                    );
                }
                Some(run) => self.writer.write_run(RunFrame { run: (*run).clone(), collapsed_by: deleted_by }),
                None => self.writer.write_entry(header, &blob, deleted_by),
            };
            result.map_err(|error| to_archive_error(&self.partial_path, error))?;
        }
        Ok(self)
    }

    /// Appends the entries of an unfinished round, if there are any.
    pub fn write_tail(mut self, entries: &[Entry], owner: &SigningKey) -> Result<Self, Error> {
        if !entries.is_empty() {
            self.writer.write_tail(entries, owner).map_err(|error| to_archive_error(&self.partial_path, error))?;
        }
        Ok(self)
    }

    /// Reads the entries so far from the file again, without their ciphertext.
    pub fn visit_entries(&mut self, mut visit: impl FnMut(WrittenEntry<'_>)) -> Result<(), Error> {
        let mut scan = || {
            self.writer.flush()?;
            let mut source = BufReader::new(File::open(&self.partial_path)?);
            let offset = ArchiveScanner::new(&mut source)?.offset();
            let mut frames = FrameReader::new(source, offset, 0);
            while frames.sequence() < self.writer.log().size() {
                match frames.read_log_frame()? {
                    LogFrame::Entry(frame) if frame.header.kind == EntryKind::Policy => {
                        visit(WrittenEntry::Policy(&frame.header, &frames.read_blob(&frame)?.unwrap_or_default()));
                    }
                    LogFrame::Entry(frame) => {
                        frames.skip_blob(&frame).map(|()| visit(WrittenEntry::Other(&frame.header)))?
                    }
                    LogFrame::Run(RunFrame { collapsed_by: None, .. }) => visit(WrittenEntry::Lost),
                    LogFrame::Run(_) => {}
                }
            }
            Ok(())
        };
        scan().map_err(|error| to_archive_error(&self.partial_path, error))
    }

    /// Recomputes the root, and writes the trailer and the copies.
    pub fn finish(
        self,
        trailer: ArchiveTrailer,
        is_metadata: impl Fn(&[u8]) -> bool,
    ) -> Result<FinishedArchive, Error> {
        let Self { writer, partial_path, final_path, genesis } = self;
        let log = writer.log();
        check_replaceable(&final_path, &genesis, log.bucket(), Some(log).filter(|_| !trailer.claims.is_fresh))?;
        let (mut output, summary) = writer.finish(trailer).map_err(|error| match error {
            ArchiveError::Io(error) => to_file_error(&partial_path, error),
            error => VerificationCause::PartialArchive { path: partial_path.clone(), error: Source::new(error) }.into(),
        })?;
        let archive = File::open(&partial_path).map_err(|error| to_file_error(&partial_path, error))?;
        write_copies(BufReader::new(archive), &mut output, is_metadata)
            .map_err(|error| to_archive_error(&partial_path, error))?;
        Ok(FinishedArchive { output, summary, partial_path, final_path })
    }
}

impl FinishedArchive {
    pub fn open_archive(&mut self) -> Result<Archive, Error> {
        self.output.flush().map_err(|error| to_file_error(&self.partial_path, error))?;
        Archive::open(&self.partial_path)
    }

    /// Moves the archives of `shares` to the file's end, syncs it and renames it. `are_shares_complete` is false if one lacks
    /// entries or is omitted. `shares` is `None` if the caller has not listed them.
    pub fn commit(self, shares: Option<&[(u32, PathBuf)]>, are_shares_complete: bool) -> Result<ArchiveSummary, Error> {
        let Self { mut output, summary, partial_path, final_path } = self;
        let is_complete = summary.lost_count == 0 && are_shares_complete;
        let (is_list_fresh, shares) = (summary.is_fresh && shares.is_some(), shares.unwrap_or_default());
        if fs::metadata(&final_path).is_ok_and(|metadata| metadata.len() > 0)
            && !(is_complete && covers_archived_shares(&final_path, shares, is_list_fresh)?)
        {
            return Err(
                InputError::Destination { path: final_path, conflict: DestinationConflict::LongerArchive }.into()
            );
        }
        let output = output.get_mut();
        let mut append_shares = || {
            let mut table = PartTable::default();
            table.add_part(0, output.file.stream_position()?)?;
            for (bucket_index, path) in shares {
                table.add_part(*bucket_index, io::copy(&mut File::open(path)?, &mut output.file)?)?;
                fs::remove_file(path)?;
            }
            output.file.write_all(&table.encode_blocks())
        };
        if !shares.is_empty() {
            append_shares().map_err(|error| to_file_error(&partial_path, error))?;
        }
        output.wait_for_sync().map_err(|error| to_file_error(&partial_path, error))?;
        let result = bucketlog_fs::commit_file(&output.file, &partial_path, &final_path);
        result.map(|()| summary).map_err(|error| to_file_error(&final_path, error))
    }
}

/// Checks that replacing `path` loses nothing: it is absent, empty, or an archive of `bucket`. If `salvaged` is given,
/// that archive must equal it, or end within its co-signed entries.
pub(super) fn check_replaceable(
    path: &Path,
    genesis: &Genesis,
    bucket: BucketId,
    salvaged: Option<&ArchivedLog>,
) -> Result<(), Error> {
    let refuse = |conflict| Error::from(InputError::Destination { path: path.into(), conflict });
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Err(error) => return Err(to_file_error(path, error)),
        Ok(metadata) if !metadata.is_file() => return Err(refuse(DestinationConflict::NotRegularFile)),
        Ok(metadata) if metadata.len() == 0 => return Ok(()),
        Ok(_) => {}
    }
    let file = File::open(path).map_err(|error| to_file_error(path, error))?;
    let scanner = ArchiveScanner::new(file).map_err(|_| refuse(DestinationConflict::NotArchive))?;
    check_same_bucket(path, &scanner, genesis, bucket)?;
    let is_covered = |log: &ArchivedLog| {
        let confirmed_size = log.get_tail_start().unwrap_or(log.size());
        Archive::open(path).is_ok_and(|existing| ends_within(&existing, confirmed_size, &log.compute_root_after([])))
    };
    if !salvaged.is_none_or(is_covered) {
        return Err(refuse(DestinationConflict::LongerArchive));
    }
    Ok(())
}

/// Returns true if the archives of `shares` lack no saved entry of the shared folders in the archive `path`. With
/// `is_list_fresh`, a folder that `shares` omits is deleted.
fn covers_archived_shares(path: &Path, shares: &[(u32, PathBuf)], is_list_fresh: bool) -> Result<bool, Error> {
    let file = File::open(path).map_err(|error| to_file_error(path, error))?;
    let table = PartTable::read(file, true).map_err(|error| to_archive_error(path, error))?;
    let existing = LazyCell::new(|| Archive::open(path).ok());
    for (bucket_index, _) in table.list_parts().skip(1) {
        let share = shares.iter().find(|(index, _)| get_first_index(*index) == get_first_index(bucket_index));
        let is_covered = match share.map(|(_, path)| Archive::open(path)).transpose()? {
            None => is_list_fresh,
            Some(share) if share.summary().is_fresh => true,
            Some(share) => {
                existing.as_ref().and_then(|archive| archive.open_share(bucket_index).ok()).is_some_and(|part| {
                    part.id() == share.id()
                        && ends_within(&part, share.summary().checkpoint.size, &share.checkpoint().root)
                })
            }
        };
        if !is_covered {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns true if `existing` equals the log with `root`, or ends within its first `confirmed_size` entries.
fn ends_within(existing: &Archive, confirmed_size: u64, root: &Digest) -> bool {
    existing.checkpoint().size <= confirmed_size || existing.checkpoint().root == *root
}

/// Locks `file`, unless the export that held the lock has renamed it from `path` to its final name.
fn lock_file(file: &File, path: &Path) -> io::Result<()> {
    match file.try_lock() {
        Err(TryLockError::Error(error)) => Err(error),
        Ok(()) if Handle::from_path(path).ok() == Some(Handle::from_file(file.try_clone()?)?) => Ok(()),
        _ => Err(io::Error::other("another export is writing to it")),
    }
}

/// Returns true if `file` is what an export leaves that is killed, or loses power, before its header is on disk.
fn is_unfinished_header(mut file: &File) -> io::Result<bool> {
    let mut start = Vec::new();
    file.rewind()?;
    file.take(BUFFER_BYTES as u64).read_to_end(&mut start)?;
    if is_archive(&start) {
        return Ok(true);
    }
    let mut bytes = BufReader::new(start.as_slice().chain(file)).bytes();
    Ok(bytes.find(|byte| !matches!(byte, Ok(0))).transpose()?.is_none())
}

fn check_same_bucket(
    path: &Path,
    scanner: &ArchiveScanner<impl io::Read>,
    genesis: &Genesis,
    bucket: BucketId,
) -> Result<(), Error> {
    let (other_bucket, other_network) = (scanner.log().bucket(), scanner.genesis().network_id());
    if (other_bucket, other_network) == (bucket, genesis.network_id()) {
        return Ok(());
    }
    let conflict = DestinationConflict::OtherBucket { bucket: other_bucket, network: other_network };
    Err(InputError::Destination { path: path.into(), conflict }.into())
}

/// Writes the bytes that it reads again. After a failed writeback, Linux keeps the pages readable but marks them clean,
/// so a later sync would succeed without them.
struct RewritingReader<'a>(&'a File);

impl Read for RewritingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.0.seek_relative(-(length as i64))?;
        self.0.write_all(&buffer[..length]).map(|()| length)
    }
}

pub(super) struct SyncingFile {
    file: File,
    unsynced_bytes: usize,
    sync: Option<JoinHandle<io::Result<()>>>,
}

impl SyncingFile {
    fn wait_for_sync(&mut self) -> io::Result<()> {
        self.sync.take().map_or(Ok(()), |sync| sync.join().expect("a sync does not panic"))
    }
}

impl Write for SyncingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES && self.sync.as_ref().is_none_or(JoinHandle::is_finished) {
            self.wait_for_sync()?;
            let file = self.file.try_clone()?;
            (self.sync, self.unsynced_bytes) = (Some(std::thread::Builder::new().spawn(move || file.sync_data())?), 0);
        }
        self.file.write(bytes).inspect(|length| self.unsynced_bytes += length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use bucketlog_proof::{PublicKey, WriteId};

    use super::*;

    fn count_written_bytes() -> usize {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    }

    #[test]
    fn file_that_another_export_has_finished_is_not_locked() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("archive.partial");
        let file = File::create(&path).unwrap();
        fs::rename(&path, directory.path().join("archive")).unwrap();
        assert!(lock_file(&file, &path).is_err());
    }

    #[test]
    fn resumed_export_writes_the_kept_entries_again() {
        let (directory, bucket) = (tempfile::tempdir().unwrap(), BucketId([1; 32]));
        let genesis = Genesis::default();
        let open = || PartialArchive::open(&directory.path().join("archive"), genesis.clone(), bucket).unwrap();
        let entry =
            Entry::new(bucket, EntryKind::Blob, WriteId([2; 16]), PublicKey([3; 32]), vec![4; 500_000].into()).unwrap();
        open().writer.write_entry(entry.header, &entry.blob, None).unwrap();
        let previous_bytes = count_written_bytes();
        assert_eq!(open().writer.log().size(), 1);
        assert!(count_written_bytes() - previous_bytes > entry.blob.len());
        assert_eq!(open().writer.log().size(), 1);
    }
}
