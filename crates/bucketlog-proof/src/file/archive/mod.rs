//! The export archive: a whole log and the checkpoint that proves it, as one stream. See
//! `crates/bucketlog-client/src/archive/README.md`.
//!
//! Checksums locate accidental damage. Authenticity rests on the root, which is recomputed from every entry.

mod copies;
mod frame;
mod log;
mod parts;
mod trailer;

use std::io::{self, Read, Seek, Write};

pub use self::copies::{CopiedRange, SECTOR_BYTES, has_intact_end, visit_copies, write_copies};
use self::copies::{RangeHasher, verify_copies};
use self::frame::{ArchiveHeader, Frame, MAGIC, write_frame};
pub use self::frame::{EntryFrame, FrameReader, LogFrame, RunFrame};
pub use self::log::ArchivedLog;
pub use self::parts::{MAX_PART_COUNT, PartTable};
pub use self::trailer::{ArchiveClaims, ArchiveSummary, ArchiveTrailer, UnconfirmedTail};
use crate::error::check_field;
use crate::{BucketId, Entry, EntryHeader, EntryKind, Genesis, SigningKey, VerifyError};

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// `offset` is the start of the frame or blob that is invalid, and `sequence` is the entry that is expected there.
    #[error("invalid archive at offset {offset}, entry {sequence}: {cause}")]
    Invalid { offset: u64, sequence: u64, cause: VerifyError },
}

/// Returns true if a file that starts with `bytes` is meant to be an archive, even one whose magic is damaged or cut.
pub fn is_archive(bytes: &[u8]) -> bool {
    let difference_count = bytes.iter().zip(MAGIC).filter(|(actual, expected)| actual != expected).count();
    difference_count <= bytes.len().min(MAGIC.len()) / 4 && !bytes.is_empty()
}

/// Verifies every byte of an archive in one pass. `genesis` is the only trusted input.
pub fn verify_archive(source: impl Read, genesis: &Genesis) -> Result<ArchiveSummary, ArchiveError> {
    let mut scanner = ArchiveScanner::new(source)?;
    check_field("network", genesis.network_id(), scanner.genesis().network_id())
        .map_err(|cause| ArchiveError::Invalid { offset: MAGIC.len() as u64, sequence: 0, cause })?;
    scanner.genesis.requires_majority = genesis.requires_majority;
    loop {
        if let Some(summary) = scanner.verify_next()? {
            return Ok(summary);
        }
    }
}

/// Reads an archive from its start, and checks it against the genesis parameters that it contains.
pub struct ArchiveScanner<R> {
    frames: FrameReader<R>,
    genesis: Genesis,
    log: ArchivedLog,
    originals: RangeHasher,
    is_current_version: bool,
}

enum ScannedBlob {
    /// `None` if it is deleted or skipped.
    Intact(Option<bytes::Bytes>),
    Damaged,
}

impl<R: Read> ArchiveScanner<R> {
    pub fn new(source: R) -> Result<Self, ArchiveError> {
        let mut frames = FrameReader::new(source, 0, 0);
        let (genesis, bucket, is_current_version) = frames.read_header()?;
        let mut originals = RangeHasher::default();
        originals.add_range(0, &[frames.get_magic(), frames.get_frame_bytes()]);
        Ok(Self { frames, genesis, log: ArchivedLog::new(bucket), originals, is_current_version })
    }

    /// Returns true if the archive has the version that [`ArchiveWriter`] writes and can resume.
    pub fn is_current_version(&self) -> bool {
        self.is_current_version
    }

    /// Returns the archive's own, untrusted genesis parameters.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the entries so far. An entry that failed a check is not among them.
    pub fn log(&self) -> &ArchivedLog {
        &self.log
    }

    /// Returns the number of bytes that have been consumed.
    pub fn offset(&self) -> u64 {
        self.frames.offset()
    }

    /// Checks the next entry, or else the trailer and the end of the archive, after which it returns the summary.
    pub fn verify_next(&mut self) -> Result<Option<ArchiveSummary>, ArchiveError> {
        let offset = self.offset();
        let summary = self.scan_frame(|frames, frame| frames.read_blob(frame).map(ScannedBlob::Intact))?;
        self.originals.add_range(offset, &[self.frames.get_frame_bytes()]);
        summary.map(|summary| verify_copies(&mut self.frames, &self.originals).map(|()| summary)).transpose()
    }

    fn scan_frame(
        &mut self,
        pass_blob: impl FnOnce(&mut FrameReader<R>, &EntryFrame) -> Result<ScannedBlob, ArchiveError>,
    ) -> Result<Option<ArchiveSummary>, ArchiveError> {
        let (offset, sequence) = (self.offset(), self.log.size());
        let locate = |cause| ArchiveError::Invalid { offset, sequence, cause };
        match self.frames.read_frame()? {
            Frame::Entry(frame) => match pass_blob(&mut self.frames, &frame)? {
                ScannedBlob::Intact(blob) => self.log.append_entry(&frame, blob.as_deref()),
                ScannedBlob::Damaged => self.log.append_damaged_entry(&frame),
            }
            .map(|()| None)
            .map_err(locate),
            Frame::CertifiedTail(tail, certificate) => self
                .log
                .start_tail(UnconfirmedTail { certificate: Some(certificate), ..tail })
                .map(|()| None)
                .map_err(locate),
            Frame::Tail(tail) => self.log.start_tail(tail).map(|()| None).map_err(locate),
            Frame::Run(frame) => self.log.append_run(&frame).map(|()| None).map_err(locate),
            Frame::Trailer(trailer) => trailer.verify(&self.genesis, &self.log).map(Some).map_err(locate),
            Frame::Copy(_) | Frame::End { .. } => Err(locate(to_malformed("a copy precedes the trailer"))),
            Frame::Header(_) | Frame::Version3Header(_) | Frame::EarlierHeader(_) => {
                Err(locate(to_malformed("it has a second header")))
            }
        }
    }
}

impl<R: Read + Seek> ArchiveScanner<R> {
    /// Like [`Self::verify_next`], but skips ciphertext, damaged blobs and the copies. The blobs' hashes are still authenticated.
    ///
    /// The caller must treat the entries for which [`ArchivedLog::is_uncovered`] remains true as damaged.
    pub fn skip_next(&mut self) -> Result<Option<ArchiveSummary>, ArchiveError> {
        self.scan_frame(|frames, frame| match frame.header.kind {
            EntryKind::Blob => frames.skip_blob(frame).map(|()| ScannedBlob::Intact(None)),
            _ => Ok(frames.read_checked_blob(frame)?.map_or(ScannedBlob::Damaged, ScannedBlob::Intact)),
        })
    }
}

/// Writes an archive. It writes a trailer only if the result passes [`verify_archive`], given valid blobs.
pub struct ArchiveWriter<W> {
    output: W,
    genesis: Genesis,
    log: ArchivedLog,
    offset: u64,
}

impl<W: Write> ArchiveWriter<W> {
    pub fn new(mut output: W, genesis: Genesis, bucket: BucketId) -> io::Result<Self> {
        output.write_all(MAGIC)?;
        let header = ArchiveHeader { bucket, genesis_json: serde_json::to_string(&genesis)? };
        let offset = MAGIC.len() as u64 + write_frame(&mut output, &Frame::Header(header))?;
        Ok(Self { output, genesis, log: ArchivedLog::new(bucket), offset })
    }

    /// Continues after the first `offset` bytes of an archive, which hold exactly the entries of `log`.
    pub fn resume(output: W, genesis: Genesis, log: ArchivedLog, offset: u64) -> Self {
        Self { output, genesis, log, offset }
    }

    pub fn log(&self) -> &ArchivedLog {
        &self.log
    }

    /// Appends the next entry. Unless it is deleted, the caller has verified the hash of `blob`.
    pub fn write_entry(
        &mut self,
        header: EntryHeader,
        blob: &[u8],
        deleted_by: Option<u64>,
    ) -> Result<(), ArchiveError> {
        let blob = deleted_by.is_none().then_some(blob);
        let frame = EntryFrame { sequence: self.log.size(), header, deleted_by };
        self.log.append_entry(&frame, blob).map_err(|cause| self.locate_error(cause))?;
        let blob = blob.unwrap_or_default();
        self.offset += write_frame(&mut self.output, &Frame::Entry(frame))? + blob.len() as u64;
        Ok(self.output.write_all(blob)?)
    }

    /// Appends the next entries as hashes.
    pub fn write_run(&mut self, frame: RunFrame) -> Result<(), ArchiveError> {
        self.log.append_run(&frame).map_err(|cause| self.locate_error(cause))?;
        self.offset += write_frame(&mut self.output, &Frame::Run(frame))?;
        Ok(())
    }

    /// Appends `entries` after those of the checkpoint, on the word of the bucket's `owner`.
    pub fn write_tail(&mut self, entries: &[Entry], owner: &SigningKey) -> Result<(), ArchiveError> {
        let root = self.log.compute_root_after(entries.iter().map(|entry| &entry.header));
        let tail = UnconfirmedTail::sign(root, owner, &self.genesis.network_id());
        self.log.start_tail(tail).map_err(|cause| self.locate_error(cause))?;
        let frame = tail.certificate.map_or(Frame::Tail(tail), |certificate| Frame::CertifiedTail(tail, certificate));
        self.offset += write_frame(&mut self.output, &frame)?;
        entries.iter().try_for_each(|entry| self.write_entry(entry.header.clone(), &entry.blob, None))
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }

    /// Returns the output, which is not flushed.
    pub fn into_output(self) -> W {
        self.output
    }

    /// Writes the trailer, and returns the flushed output. [`write_copies`] can follow.
    pub fn finish(mut self, trailer: ArchiveTrailer) -> Result<(W, ArchiveSummary), ArchiveError> {
        let summary = trailer.verify(&self.genesis, &self.log).map_err(|cause| self.locate_error(cause))?;
        write_frame(&mut self.output, &Frame::Trailer(Box::new(trailer)))?;
        self.output.flush()?;
        Ok((self.output, summary))
    }

    fn locate_error(&self, cause: VerifyError) -> ArchiveError {
        ArchiveError::Invalid { offset: self.offset, sequence: self.log.size(), cause }
    }
}

fn to_malformed(reason: impl ToString) -> VerifyError {
    VerifyError::Malformed { format: "archive", reason: reason.to_string() }
}
