//! Undo logs, which make a power loss discard unsynced writes.
//!
//! Before a node changes a file, it logs the old length and bytes. A completed sync cancels the records that were
//! logged before it began. The logs survive `kill`, as dirty pages do. The harness applies them after a power loss.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::faults::disk::{clear_directory, list_files};

const SECTOR_BYTES: u64 = 512;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Change {
        sequence: u64,
        old_length: u64,
        range: Range<u64>,
        old_bytes: Vec<u8>,
    },
    /// The changes below `end_sequence` are durable.
    Sync {
        end_sequence: u64,
    },
}

/// The undo logs of one node.
pub struct UndoLogs {
    directory: PathBuf,
    logs: Mutex<HashMap<String, Arc<Mutex<UndoLog>>>>,
}

struct UndoLog {
    path: PathBuf,
    /// `None` while the tracked file has no unsynced change.
    file: Option<File>,
    next_sequence: u64,
}

impl UndoLogs {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, logs: Mutex::default() }
    }

    /// Runs `change`, which modifies the file at `path` within the range that `get_range(file length)` returns.
    pub fn record_change<T>(
        &self,
        path: &Path,
        get_range: impl FnOnce(u64) -> Range<u64>,
        change: impl FnOnce() -> T,
    ) -> io::Result<T> {
        let file = File::open(path)?;
        let log = self.open_log(&file.metadata()?)?;
        let mut log = log.lock();
        let old_length = file.metadata()?.len();
        let range = get_range(old_length);
        let mut old_bytes = vec![0; range.end.min(old_length).saturating_sub(range.start) as usize];
        file.read_exact_at(&mut old_bytes, range.start)?;
        old_bytes.truncate(old_bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1));
        let sequence = log.next_sequence;
        log.next_sequence += 1;
        log.append_record(&Record::Change { sequence, old_length, range, old_bytes })?;
        Ok(change())
    }

    /// Runs `sync`, which returns true if it made the file at `path` durable.
    pub fn record_sync(&self, path: &Path, sync: impl FnOnce() -> bool) -> io::Result<()> {
        let log = self.open_log(&fs::metadata(path)?)?;
        let end_sequence = log.lock().next_sequence;
        if sync() {
            let mut log = log.lock();
            if log.next_sequence != end_sequence {
                log.append_record(&Record::Sync { end_sequence })?;
            } else if log.file.take().is_some() {
                fs::remove_file(&log.path)?;
            }
        }
        Ok(())
    }

    fn open_log(&self, metadata: &Metadata) -> io::Result<Arc<Mutex<UndoLog>>> {
        let name = get_log_name(metadata);
        let mut logs = self.logs.lock();
        if let Some(log) = logs.get(&name) {
            return Ok(log.clone());
        }
        let mut log = UndoLog { path: self.directory.join(&name), file: None, next_sequence: 0 };
        if log.path.exists() {
            // An earlier process was killed, perhaps while it appended a record.
            let (records, valid_length) = read_records(&log.path)?;
            let get_end = |record: &Record| match record {
                Record::Change { sequence, .. } => sequence + 1,
                Record::Sync { end_sequence } => *end_sequence,
            };
            log.next_sequence = records.iter().map(get_end).max().unwrap_or(0);
            log.file.insert(File::options().append(true).open(&log.path)?).set_len(valid_length)?;
        }
        Ok(logs.entry(name).or_insert(Arc::new(Mutex::new(log))).clone())
    }
}

impl UndoLog {
    fn append_record(&mut self, record: &Record) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(File::options().create(true).append(true).open(&self.path)?),
        };
        file.write_all(&borsh::to_vec(record)?)
    }
}

/// Names a file independently of its path. The creation time distinguishes the uses of one inode number.
fn get_log_name(metadata: &Metadata) -> String {
    let created = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    format!("{}-{}", metadata.ino(), created.unwrap_or_default().as_nanos())
}

/// Returns the complete records of a log, and their total length.
fn read_records(path: &Path) -> io::Result<(Vec<Record>, u64)> {
    let bytes = fs::read(path)?;
    let mut remaining = bytes.as_slice();
    let mut records = Vec::new();
    let mut valid_length = 0;
    while let Ok(record) = Record::deserialize(&mut remaining) {
        records.push(record);
        valid_length = (bytes.len() - remaining.len()) as u64;
    }
    Ok((records, valid_length))
}

/// Reverts the unsynced changes under `data_directory`, and returns the number of bytes reverted. If `is_torn`, a
/// random half of the sectors keep their new contents, and files keep their new length.
pub fn discard_unsynced_writes(data_directory: &Path, undo_directory: &Path, is_torn: bool) -> anyhow::Result<u64> {
    let hasher = RandomState::new();
    let mut reverted_bytes = 0;
    for (path, metadata) in list_files(data_directory) {
        let log_path = undo_directory.join(get_log_name(&metadata));
        if !log_path.exists() {
            continue;
        }
        let file = File::options().write(true).open(path)?;
        let mut durable_end = 0;
        for record in read_records(&log_path)?.0.into_iter().rev() {
            match record {
                Record::Sync { end_sequence } => durable_end = end_sequence.max(durable_end),
                Record::Change { sequence, .. } if sequence < durable_end => break,
                Record::Change { old_length, range, mut old_bytes, .. } => {
                    old_bytes.resize((range.end - range.start) as usize, 0);
                    for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
                        if !is_torn || hasher.hash_one(sector) % 2 == 0 {
                            let start = range.start.max(sector * SECTOR_BYTES);
                            let end = range.end.min((sector + 1) * SECTOR_BYTES);
                            file.write_all_at(
                                &old_bytes[(start - range.start) as usize..(end - range.start) as usize],
                                start,
                            )?;
                            reverted_bytes += end - start;
                        }
                    }
                    if !is_torn {
                        file.set_len(old_length)?;
                    }
                }
            }
        }
    }
    clear_directory(undo_directory)?;
    Ok(reverted_bytes)
}
