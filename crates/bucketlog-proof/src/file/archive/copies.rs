//! The second copy of every frame and metadata blob, which follows the trailer.
//!
//! The root needs every frame, and many files can need one key entry, so damage to either would affect other entries.

use std::io::{self, BufRead, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::frame::{EntryFrame, Frame, MAX_COPY_BYTES, write_frame};
use super::{ArchiveError, FrameReader, to_malformed};
use crate::{Entry, EntryKind, decode};

/// [`write_copies`] selects a blob by this many bytes, and one more if its length is odd.
const BLOB_PREFIX_BYTES: u32 = 4096;
/// The length of a [`Frame::End`] with its length and checksum.
pub(super) const END_FRAME_BYTES: i64 = 17;
/// The length of a [`Frame::Copy`] up to its `bytes`: the frame's length, its tag, `offset` and the length of `bytes`.
const COPY_PREFIX_BYTES: usize = 17;
const COPY_TAG: u8 = 6;
/// The unit in which a disk fails to read.
pub const SECTOR_BYTES: u64 = 4096;

/// What an undamaged archive has at `offset`: a frame, and optionally its blob.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CopiedRange {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

/// Lets one pass compare the copies with their originals.
#[derive(Default)]
pub(super) struct RangeHasher(blake3::Hasher);

impl RangeHasher {
    pub fn add_range(&mut self, offset: u64, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        self.0.update(&offset.to_le_bytes()).update(&(length as u64).to_le_bytes());
        parts.iter().for_each(|part| _ = self.0.update(part));
    }
}

/// Writes to `output` the bytes that follow `archive`, which ends with its trailer.
///
/// It copies the blobs of policies, deletions and collapses, and those for whose prefix `is_metadata` returns true. That
/// prefix has up to 4,097 bytes, and an even length only if the blob has.
pub fn write_copies(
    archive: impl Read + Seek,
    mut output: impl Write,
    is_metadata: impl Fn(&[u8]) -> bool,
) -> Result<(), ArchiveError> {
    let mut frames = FrameReader::new(archive, 0, 0);
    frames.read_header()?;
    let bytes = [frames.get_magic(), frames.get_frame_bytes()].concat();
    write_frame(&mut output, &Frame::Copy(CopiedRange { offset: 0, bytes }))?;
    loop {
        let (offset, frame) = (frames.offset(), frames.read_frame()?);
        let mut bytes = frames.get_frame_bytes().to_vec();
        if let Frame::Entry(entry @ EntryFrame { header, deleted_by, .. }) = &frame {
            let prefix_length = header.blob_length.min(BLOB_PREFIX_BYTES + header.blob_length % 2);
            if deleted_by.is_none()
                && (header.kind != EntryKind::Blob || is_metadata(&frames.peek_bytes(prefix_length)?))
            {
                bytes.extend_from_slice(&frames.read_blob(entry)?.unwrap_or_default());
            } else {
                frames.skip_blob(entry)?;
            }
        }
        write_frame(&mut output, &Frame::Copy(CopiedRange { offset, bytes }))?;
        if matches!(frame, Frame::Trailer(_)) {
            write_frame(&mut output, &Frame::End { copies_offset: frames.offset() })?;
            return Ok(output.flush()?);
        }
    }
}

/// Checks that the trailer is followed by nothing, or by exactly the frames of `originals` with any of their blobs.
pub(super) fn verify_copies(frames: &mut FrameReader<impl Read>, originals: &RangeHasher) -> Result<(), ArchiveError> {
    let (start_offset, locate, mut copies) = (frames.offset(), frames.get_locator(), RangeHasher::default());
    loop {
        match frames.read_limited_frame(MAX_COPY_BYTES) {
            Ok(Frame::Copy(CopiedRange { offset, bytes })) => copies.add_range(offset, &[remove_intact_blob(&bytes)]),
            Ok(Frame::End { copies_offset })
                if copies_offset == start_offset && copies.0.finalize() == originals.0.finalize() =>
            {
                return frames.check_end();
            }
            Err(ArchiveError::Invalid { .. })
                if frames.offset() == start_offset && frames.get_frame_bytes().is_empty() =>
            {
                return Ok(());
            }
            Err(error) => return Err(error),
            Ok(_) => {
                return Err(locate(to_malformed("the bytes that follow the trailer are not a copy of its frames")));
            }
        }
    }
}

/// Returns the frame that `bytes` start with if its whole blob follows, and otherwise `bytes`.
fn remove_intact_blob(bytes: &[u8]) -> &[u8] {
    let split_frame = || {
        let (frame, blob) = bytes.split_at_checked((decode::<u32>(bytes.get(..4)?).ok()? as usize).checked_add(8)?)?;
        let Frame::Entry(EntryFrame { header, deleted_by: None, .. }) = decode(&frame[4..frame.len() - 4]).ok()? else {
            return None;
        };
        Entry { header, blob: blob.to_vec().into() }.verify_blob().ok().map(|()| frame)
    };
    split_frame().unwrap_or(bytes)
}

/// Returns true if `archive`, whose trailer ends at `trailer_end`, ends there or with the last frame of its own copies.
pub fn has_intact_end(mut archive: impl Read + Seek, trailer_end: u64) -> bool {
    archive.seek(SeekFrom::End(0)).is_ok_and(|length| length == trailer_end)
        || find_copies(archive).is_some_and(|copies| copies.start == trailer_end)
}

/// Returns the offsets of the copies, if `archive` ends with an intact [`Frame::End`].
fn find_copies(mut archive: impl Read + Seek) -> Option<Range<u64>> {
    let end_offset = archive.seek(SeekFrom::End(-END_FRAME_BYTES)).ok()?;
    let Ok(Frame::End { copies_offset }) = FrameReader::new(archive, end_offset, 0).read_frame() else { return None };
    Some(copies_offset..end_offset)
}

/// Calls `visit` with each copy that is readable and has its checksum. Only the root authenticates them.
pub fn visit_copies(mut archive: impl BufRead + Seek, mut visit: impl FnMut(CopiedRange)) {
    let Some(Range { start: mut offset, end: end_offset }) = find_copies(&mut archive) else { return };
    while offset < end_offset {
        // After damage, the next copy can start at any byte.
        offset = match read_copy(&mut archive, offset) {
            Ok(Some((copy, next_offset))) => {
                visit(copy);
                next_offset
            }
            Ok(None) => offset + 1,
            Err(_) => (offset + 1).next_multiple_of(SECTOR_BYTES),
        };
    }
}

/// Returns the copy that starts at `offset`, and the offset after it.
fn read_copy(archive: &mut (impl BufRead + Seek), offset: u64) -> io::Result<Option<(CopiedRange, u64)>> {
    let position = archive.stream_position()?;
    // A relative seek keeps the buffer.
    archive.seek_relative(offset.wrapping_sub(position) as i64)?;
    let mut prefix = [0; COPY_PREFIX_BYTES];
    archive.read_exact(&mut prefix)?;
    let is_plausible = decode::<(u32, u8, u64, u32)>(&prefix).is_ok_and(|(frame_length, tag, _, length)| {
        tag == COPY_TAG && frame_length as usize + 4 == length as usize + COPY_PREFIX_BYTES
    });
    if !is_plausible {
        return Ok(None);
    }
    let mut frames = FrameReader::new(prefix.chain(archive), offset, 0);
    match frames.read_limited_frame(MAX_COPY_BYTES) {
        Ok(Frame::Copy(copy)) => Ok(Some((copy, frames.offset()))),
        _ => Ok(None),
    }
}
