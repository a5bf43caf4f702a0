//! The Raft log's files: numbered segments, each a header followed by checksummed records.
//!
//! After each sync, the header receives the synced length. An invalid record below that length is corruption, and one
//! above it is a write that a crash interrupted and that was never acknowledged.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_fs::{replace_locked_file, sync_directory};
use bucketlog_proof::NetworkId;

use super::OpenError;
use super::files::{allow_missing, append_frame, list_numbered_files, read_frame};
use crate::raft::types::{Entry, LogId, Vote};
use crate::state::{RulesVersion, StoreError};

/// All versions have one decoder. The version keeps an earlier release, which would take later entries for corruption,
/// from opening the log.
const FORMAT_VERSION: u32 = RulesVersion::LATEST as u32;
/// The header has its own block, so rewriting it cannot tear a record.
const HEADER_BYTES: u64 = 4096;
/// A segment is closed once it is this long.
const SEGMENT_BYTES: u64 = 32 << 20;
/// Zeros written ahead of the records, so that most syncs need not update the file's length.
static PADDING: [u8; 256 << 10] = [0; _];
/// An empty file that exists once the node has caught up with this log.
pub(super) const MARKER_NAME: &str = "voter";

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// The first record of each segment, which makes earlier segments unnecessary once their entries are purged.
    Start(LogBounds),
    Vote(Vote),
    Entry(Entry),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
}

/// The log's state apart from its entries, which have the indexes `purged.index + 1..=last_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogBounds {
    pub vote: Vote,
    pub purged: LogId,
    pub last_index: u64,
}

impl LogBounds {
    pub fn apply_record(&mut self, record: &LogRecord) {
        match record {
            LogRecord::Start(bounds) => *self = *bounds,
            LogRecord::Vote(vote) => self.vote = *vote,
            LogRecord::Entry(entry) => self.last_index = entry.id.index,
            LogRecord::Truncate(index) => self.last_index = self.last_index.min(index.saturating_sub(1)),
            LogRecord::Purge(id) => self.purged = self.purged.max(*id),
        }
        self.last_index = self.last_index.max(self.purged.index);
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    version: u32,
    network: NetworkId,
    synced_length: u64,
    /// True once the next segment exists, which reveals the loss of that segment.
    is_sealed: bool,
    /// Version 1 stored inode numbers here.
    reserved: Option<[u8; 32]>,
}

/// Appends records to the log. After an error it must be dropped.
pub struct SegmentWriter {
    directory: PathBuf,
    /// The number and highest entry index of each segment. The last segment is open.
    segments: VecDeque<(u64, u64)>,
    file: File,
    file_length: u64,
    header: Header,
    /// The version that the last segment had before it was opened.
    pub previous_version: u32,
    bounds: LogBounds,
    /// Records that have not been written yet.
    buffer: Vec<u8>,
}

impl SegmentWriter {
    /// Opens or creates the log in `directory`, and passes each of its records, now durable, to `visit_record`.
    pub fn open(
        directory: &Path,
        network: NetworkId,
        mut visit_record: impl FnMut(LogRecord),
    ) -> Result<Self, OpenError> {
        let mut numbers = list_numbered_files(directory)?;
        if numbers.is_empty() {
            if directory.join(MARKER_NAME).try_exists()? {
                return Err(
                    StoreError::Corrupt(format!("every log segment in {} is missing", directory.display())).into()
                );
            }
            create_segment(directory, 0, network, LogBounds::default())?;
            numbers.push(0);
        }
        let mut segments = VecDeque::new();
        let mut bounds = None;
        let mut last_segment = None;
        for number in numbers {
            let path = directory.join(number.to_string());
            let segment = read_segment(&path, network, &mut bounds, &mut visit_record)?;
            segments.push_back((number, segment.highest_index));
            // A failure during a rotation can leave the previous segment unsealed.
            let previous = last_segment.replace((path, segment));
            if let Some((path, Segment { mut header, .. })) = previous.filter(|(_, segment)| !segment.header.is_sealed)
            {
                sync_directory(directory)?;
                seal_segment(&File::options().write(true).open(path)?, &mut header)?;
            }
        }
        let (path, Segment { mut header, unsynced_bytes, .. }) = last_segment.expect("there is at least one segment");
        if header.is_sealed {
            return Err(StoreError::Corrupt(format!("the log segment after {} is missing", path.display())).into());
        }
        let file = File::options().write(true).open(&path)?;
        let previous_version = std::mem::replace(&mut header.version, FORMAT_VERSION);
        // After a failed sync the page cache can hold bytes that the disk lacks, so they are written again.
        let file_length = header.synced_length + unsynced_bytes.len() as u64;
        file.set_len(file_length)?;
        let (directory, bounds) = (directory.to_owned(), bounds.unwrap_or_default());
        let mut writer =
            Self { directory, segments, file, file_length, header, previous_version, bounds, buffer: unsynced_bytes };
        writer.write_header()?;
        writer.sync_records()?;
        sync_directory(&writer.directory)?;
        Ok(writer)
    }

    pub fn has_marker(&self) -> io::Result<bool> {
        self.directory.join(MARKER_NAME).try_exists()
    }

    /// Returns the open segment's number and synced length, which never decrease on the same disk.
    pub fn get_synced_position(&self) -> (u64, u64) {
        (self.segments.back().map_or(0, |(number, _)| *number), self.header.synced_length)
    }

    pub fn create_marker(&self) -> io::Result<()> {
        let path = self.directory.join(MARKER_NAME);
        // Truncating the temporary file of an interrupted call would make the marker look restored.
        allow_missing(fs::remove_file(path.with_extension("temporary")))?;
        replace_locked_file(&path, |_| Ok(())).map(drop)
    }

    pub fn add_record(&mut self, record: &LogRecord) {
        append_frame(&mut self.buffer, record);
        self.bounds.apply_record(record);
        if let Some((_, highest_index)) = self.segments.back_mut() {
            *highest_index = self.bounds.last_index.max(*highest_index);
        }
    }

    /// Makes all added records durable.
    pub fn sync_records(&mut self) -> io::Result<()> {
        let end_offset = self.header.synced_length + self.buffer.len() as u64;
        self.file.write_all_at(&self.buffer, self.header.synced_length)?;
        if end_offset > self.file_length {
            self.file.write_all_at(&PADDING, end_offset)?;
            self.file_length = end_offset + PADDING.len() as u64;
        }
        self.file.sync_data()?;
        self.buffer.clear();
        self.header.synced_length = end_offset;
        self.write_header()
    }

    /// Starts a new segment if the open one is full, and deletes purged ones. Requires that all records are synced.
    pub fn rotate_segments(&mut self) -> io::Result<()> {
        if let Some(&(number, _)) = self.segments.back().filter(|_| self.header.synced_length >= SEGMENT_BYTES) {
            let (file, header) = create_segment(&self.directory, number + 1, self.header.network, self.bounds)?;
            seal_segment(&self.file, &mut self.header)?;
            (self.file_length, self.file, self.header) = (header.synced_length, file, header);
            self.segments.push_back((number + 1, 0));
        }
        while self.segments.len() > 1 && self.segments[0].1 <= self.bounds.purged.index {
            fs::remove_file(self.directory.join(self.segments[0].0.to_string()))?;
            sync_directory(&self.directory)?;
            self.segments.pop_front();
        }
        Ok(())
    }

    fn write_header(&self) -> io::Result<()> {
        write_frame(&self.file, &self.header, 0).map(drop)
    }
}

struct Segment {
    header: Header,
    highest_index: u64,
    /// The valid records after `header.synced_length`.
    unsynced_bytes: Vec<u8>,
}

/// Reads the segment that continues `bounds`, which is `None` before the first one.
fn read_segment(
    path: &Path,
    network: NetworkId,
    bounds: &mut Option<LogBounds>,
    visit_record: &mut impl FnMut(LogRecord),
) -> Result<Segment, OpenError> {
    let describe_corruption = |reason: String| StoreError::Corrupt(format!("log segment {}: {reason}", path.display()));
    let bytes = fs::read(path)?;
    let (header, _) = read_frame::<Header>(&bytes).ok_or_else(|| describe_corruption("invalid header".to_owned()))?;
    if !(1..=FORMAT_VERSION).contains(&header.version) || header.network != network {
        return Err(OpenError::Foreign { path: path.to_owned(), version: header.version, network: header.network });
    }
    let (mut offset, mut highest_index) = (HEADER_BYTES as usize, 0);
    while let Some((record, length)) = bytes.get(offset..).and_then(read_frame::<LogRecord>) {
        if matches!((&record, &bounds), (LogRecord::Start(start), Some(previous)) if start != previous) {
            return Err(describe_corruption("it does not continue the previous segment".to_owned()).into());
        }
        let bounds = bounds.get_or_insert_default();
        bounds.apply_record(&record);
        highest_index = highest_index.max(bounds.last_index);
        visit_record(record);
        offset += length;
    }
    let unsynced_bytes = bytes.get(header.synced_length as usize..offset).ok_or_else(|| {
        describe_corruption(format!("invalid record at offset {offset} of {} synced bytes", header.synced_length))
    })?;
    Ok(Segment { header, highest_index, unsynced_bytes: unsynced_bytes.to_vec() })
}

fn create_segment(directory: &Path, number: u64, network: NetworkId, bounds: LogBounds) -> io::Result<(File, Header)> {
    let mut header = Header { version: FORMAT_VERSION, network, synced_length: 0, is_sealed: false, reserved: None };
    let file = replace_locked_file(&directory.join(number.to_string()), |file| {
        header.synced_length = write_frame(file, &LogRecord::Start(bounds), HEADER_BYTES)?;
        write_frame(file, &header, 0).map(drop)
    })?;
    Ok((file, header))
}

/// Durably records that the next segment exists, which must be durable.
fn seal_segment(file: &File, header: &mut Header) -> io::Result<()> {
    header.is_sealed = true;
    write_frame(file, header, 0)?;
    file.sync_data()
}

/// Writes one frame and returns the offset after it.
fn write_frame(file: &File, value: &impl BorshSerialize, offset: u64) -> io::Result<u64> {
    let mut frame = Vec::with_capacity(128);
    append_frame(&mut frame, value);
    file.write_all_at(&frame, offset)?;
    Ok(offset + frame.len() as u64)
}
