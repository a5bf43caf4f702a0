//! The archive's framing: `length || Frame || CRC-32`, and after an entry's frame its blob.

use std::io::{self, ErrorKind, Read, Seek, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{ArchiveError, ArchiveTrailer, CopiedRange, UnconfirmedTail, to_malformed};
use crate::devices::IssuerCertificate;
use crate::error::{check_field, check_limit};
use crate::limits::MAX_BLOB_BYTES;
use crate::{BucketId, CollapsedRun, Entry, EntryHeader, Genesis, VerifyError, decode};

/// The first bytes of an archive.
pub(super) const MAGIC: &[u8] = b"bucketlog/archive/4\n";
/// This version starts with [`Frame::Version3Header`], and its trailer has no certificate.
const VERSION_3_MAGIC: &[u8] = b"bucketlog/archive/3\n";
/// These versions start with [`Frame::EarlierHeader`], and have fewer kinds of frames.
const EARLIER_MAGICS: [&[u8]; 2] = [b"bucketlog/archive/1\n", b"bucketlog/archive/2\n"];
/// The largest frame other than the header. An entry's has 127 bytes, and a trailer a few thousand, and up to 500
/// more for each change of the ledger's nodes.
const MAX_FRAME_BYTES: usize = 128 << 10;
/// The header holds the genesis file, which has about 100 bytes per allocation.
const MAX_HEADER_BYTES: usize = 1 << 30;
/// The header's copy also has the magic, and the header's length and checksum.
pub(super) const MAX_COPY_BYTES: usize = MAX_HEADER_BYTES + 64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Frame {
    EarlierHeader(ArchiveHeader),
    Entry(EntryFrame),
    Trailer(Box<ArchiveTrailer>),
    Run(RunFrame),
    Tail(UnconfirmedTail),
    Version3Header(ArchiveHeader),
    Copy(CopiedRange),
    End {
        copies_offset: u64,
    },
    /// Its tag puts the version under a checksum.
    Header(ArchiveHeader),
    /// The tail of an archive that a device has exported.
    CertifiedTail(UnconfirmedTail, IssuerCertificate),
}

/// Entries of which the archive has only hashes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunFrame {
    pub run: CollapsedRun,
    /// `None` if the entries are lost: no primary returned them. Otherwise verification proves that some later entry
    /// collapses them, but not that this one does.
    pub collapsed_by: Option<u64>,
}

/// A frame between the header and the trailer.
#[derive(Clone, Debug)]
pub enum LogFrame {
    Entry(EntryFrame),
    Run(RunFrame),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ArchiveHeader {
    pub bucket: BucketId,
    pub genesis_json: String,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EntryFrame {
    pub sequence: u64,
    pub header: EntryHeader,
    /// Set if the blob is omitted. Verification proves that some later entry deletes it, but not that this one does.
    pub deleted_by: Option<u64>,
}

/// Returns the number of bytes written.
pub(super) fn write_frame(output: &mut impl Write, frame: &Frame) -> io::Result<u64> {
    let mut bytes = Vec::with_capacity(256);
    (0u32, frame).serialize(&mut bytes)?;
    let max_length = match frame {
        Frame::Header(_) => MAX_HEADER_BYTES,
        Frame::Copy(_) => MAX_COPY_BYTES,
        _ => MAX_FRAME_BYTES,
    };
    check_limit("frame length", bytes.len() - 4, max_length).map_err(io::Error::other)?;
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    output.write_all(&bytes).map(|()| bytes.len() as u64)
}

type CheckedBlob = Result<Option<Bytes>, (Bytes, ArchiveError)>;

/// Decodes frames and blobs, and checks their checksums, hashes and order. It does not check the root.
pub struct FrameReader<R> {
    source: R,
    offset: u64,
    /// The entry that is being read, or is next.
    sequence: u64,
    buffer: Vec<u8>,
    /// The first line, once the header has been read.
    magic: Vec<u8>,
}

impl<R: Read> FrameReader<R> {
    /// `source` must be positioned at `offset`, where the frame of entry `sequence` starts.
    pub fn new(source: R, offset: u64, sequence: u64) -> Self {
        Self { source, offset, sequence, buffer: Vec::new(), magic: Vec::new() }
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Returns the sequence number of the next entry.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Reads a run's or an entry's frame. [`Self::read_blob`] or [`Self::skip_blob`] must follow the latter.
    pub fn read_log_frame(&mut self) -> Result<LogFrame, ArchiveError> {
        let locate = self.get_locator();
        let frame = match self.read_frame()? {
            Frame::Tail(_) | Frame::CertifiedTail(..) => self.read_frame()?,
            frame => frame,
        };
        match frame {
            Frame::Entry(frame) => Ok(LogFrame::Entry(frame)),
            Frame::Run(frame) => Ok(LogFrame::Run(frame)),
            _ => Err(locate(to_malformed("the frame is not an entry"))),
        }
    }

    /// Reads and rehashes the blob that follows `frame`, unless it is deleted.
    pub fn read_blob(&mut self, frame: &EntryFrame) -> Result<Option<Bytes>, ArchiveError> {
        self.read_checked_blob(frame)?.map_err(|(_, error)| error)
    }

    /// Like [`Self::read_blob`], but returns a blob with a wrong hash beside its error, and can continue after it.
    pub fn read_checked_blob(&mut self, frame: &EntryFrame) -> Result<CheckedBlob, ArchiveError> {
        let mut result = Ok(None);
        if frame.deleted_by.is_none() {
            let locate = self.get_locator();
            let mut bytes = vec![0; frame.header.blob_length as usize];
            self.source.read_exact(&mut bytes).map_err(|error| convert_read_error(error, &locate))?;
            self.offset += bytes.len() as u64;
            let entry = Entry { header: frame.header.clone(), blob: bytes.into() };
            result = match entry.verify_blob() {
                Ok(()) => Ok(Some(entry.blob)),
                Err(cause) => Err((entry.blob, locate(cause))),
            };
        }
        self.sequence += 1;
        Ok(result)
    }

    /// Also returns true if the archive has the current version.
    pub(super) fn read_header(&mut self) -> Result<(Genesis, BucketId, bool), ArchiveError> {
        let locate = self.get_locator();
        self.buffer.clear();
        self.extend_buffer(MAGIC.len()).map_err(|error| convert_read_error(error, &locate))?;
        let (is_current, is_version_3) = (self.buffer == MAGIC, self.buffer == VERSION_3_MAGIC);
        if !is_current && !is_version_3 && !EARLIER_MAGICS.contains(&&*self.buffer) {
            return Err(locate(to_malformed(format!("it does not start with \"{}\"", MAGIC.escape_ascii()))));
        }
        self.magic.clone_from(&self.buffer);
        let header = match (self.read_limited_frame(MAX_HEADER_BYTES)?, is_current, is_version_3) {
            (Frame::Header(header), true, _)
            | (Frame::Version3Header(header), _, true)
            | (Frame::EarlierHeader(header), false, false) => header,
            _ => return Err(locate(to_malformed("it has no header of its version"))),
        };
        let to_error = |_| locate(to_malformed("genesis_json is not a genesis file"));
        Ok((serde_json::from_str(&header.genesis_json).map_err(to_error)?, header.bucket, is_current))
    }

    pub(super) fn get_magic(&self) -> &[u8] {
        &self.magic
    }

    pub(super) fn read_frame(&mut self) -> Result<Frame, ArchiveError> {
        self.read_limited_frame(MAX_FRAME_BYTES)
    }

    /// Returns the bytes of the last frame, with its length and checksum.
    pub(super) fn get_frame_bytes(&self) -> &[u8] {
        &self.buffer
    }

    pub(super) fn read_limited_frame(&mut self, max_length: usize) -> Result<Frame, ArchiveError> {
        let locate = self.get_locator();
        self.buffer.clear();
        self.extend_buffer(4).map_err(|error| convert_read_error(error, &locate))?;
        let length = decode::<u32>(&self.buffer).map_err(&locate)? as usize;
        check_limit("frame length", length, max_length).map_err(&locate)?;
        self.extend_buffer(length + 4).map_err(|error| convert_read_error(error, &locate))?;
        self.decode_frame().map_err(locate)
    }

    pub(super) fn check_end(&mut self) -> Result<(), ArchiveError> {
        let locate = self.get_locator();
        match self.extend_buffer(1) {
            Ok(()) => Err(locate(to_malformed("bytes follow the last frame"))),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn decode_frame(&mut self) -> Result<Frame, VerifyError> {
        let (bytes, checksum) = self.buffer.split_at(self.buffer.len() - 4);
        check_field("frame checksum", decode::<u32>(checksum)?, crc32fast::hash(bytes))?;
        let frame = decode(&bytes[4..])?;
        if let Frame::Entry(EntryFrame { sequence, header, .. }) = &frame {
            check_field("sequence", self.sequence, *sequence)?;
            check_limit("blob length", header.blob_length as usize, MAX_BLOB_BYTES)?;
        }
        if let Frame::Run(RunFrame { run, .. }) = &frame {
            check_field("sequence", self.sequence, run.bounds.sequences.start)?;
            // The bound keeps the sequence numbers of later entries from overflowing.
            check_field("end of a run", run.bounds.sequences.end.min(1 << 63), run.bounds.sequences.end)?;
            self.sequence = run.bounds.sequences.end;
        }
        Ok(frame)
    }

    fn extend_buffer(&mut self, length: usize) -> io::Result<()> {
        // The buffer grows only with the bytes that are present.
        if self.source.by_ref().take(length as u64).read_to_end(&mut self.buffer)? < length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.offset += length as u64;
        Ok(())
    }

    /// Returns a function that attributes an error to the current position.
    pub(super) fn get_locator(&self) -> impl Fn(VerifyError) -> ArchiveError + use<R> {
        let (offset, sequence) = (self.offset, self.sequence);
        move |cause| ArchiveError::Invalid { offset, sequence, cause }
    }
}

impl<R: Read + Seek> FrameReader<R> {
    /// Returns the next `length` bytes without consuming them.
    pub(super) fn peek_bytes(&mut self, length: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.source.read_exact(&mut bytes)?;
        self.source.seek_relative(-i64::from(length)).map(|()| bytes)
    }

    /// Moves past the blob that follows `frame`.
    pub fn skip_blob(&mut self, frame: &EntryFrame) -> Result<(), ArchiveError> {
        if frame.deleted_by.is_none() {
            self.source.seek_relative(frame.header.blob_length.into())?;
            self.offset += u64::from(frame.header.blob_length);
        }
        self.sequence += 1;
        Ok(())
    }
}

fn convert_read_error(error: io::Error, locate: impl Fn(VerifyError) -> ArchiveError) -> ArchiveError {
    match error.kind() {
        ErrorKind::UnexpectedEof => locate(to_malformed("it is truncated")),
        _ => error.into(),
    }
}
