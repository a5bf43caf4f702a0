//! The files of one value.
//!
//! `KEY.0` and `KEY.1` each hold `generation: u64 || length: u32 || value || BLAKE3 hash of all that`, and the valid one
//! with the higher generation counts. A strict write overwrites and syncs `KEY.0`, and then `KEY.1`. A crash can
//! therefore tear only one of them, and the loss of either file loses no committed value. A relaxed write overwrites
//! only `KEY.0`. Both copies get their space first, so a write that fails on a full disk changes neither.
//!
//! The empty file `KEY.unsynced` exists while the names of new copies may not be durable.
//!
//! Release 0.1 kept the plain value in the file `KEY`, which counts while neither copy exists.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use bucketlog_fs::sync_directory;
use bytes::Bytes;

use super::lock::Lock;
use super::{allow_missing, create_file, get_directory, to_error};
use crate::{Condition, Durability, StateError, Transaction};

const COPY_EXTENSIONS: [&str; 2] = ["0", "1"];
const TEMPORARY_EXTENSIONS: [&str; 2] = ["temporary", "temporary-1"];
const MARKER_EXTENSION: &str = "unsynced";

/// The path of the value's files without their extensions.
pub(super) struct ValueFiles(pub PathBuf);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Version {
    generation: u64,
    value: Bytes,
}

/// The contents of the two copies, each `None` unless it is valid.
type Copies = [Option<Version>; 2];

/// Returns the key of the copy at the relative path `path`.
pub(super) fn parse_key(path: &str) -> Option<&str> {
    path.rsplit_once('.').filter(|(_, extension)| COPY_EXTENSIONS.contains(extension)).map(|(key, _)| key)
}

impl ValueFiles {
    pub fn read_value(&self) -> Result<Option<Bytes>, StateError> {
        let read_locked = || Lock::acquire_shared(&self.0.with_extension("lock")).and_then(|_lock| self.read_files().1);
        // The first attempt has no lock if a writer creates the value meanwhile.
        match read_locked() {
            Err(StateError::Damaged { .. }) => read_locked(),
            result => result,
        }
    }

    pub fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError> {
        let Transaction { condition, value, durability, .. } = transaction;
        let lock_path = self.0.with_extension("lock");
        let _lock = Lock::acquire_exclusive(&lock_path)?;
        let (copies, current) = self.read_files();
        let is_applicable = Condition::from_read(&current)? == condition;
        let result = match value {
            _ if !is_applicable => Ok(()),
            Some(value) => self.write_value(&copies, value, durability),
            None => self.remove_value(&copies, durability),
        };
        if !self.get_copy_paths().iter().any(|path| path.exists()) {
            fs::remove_file(lock_path).ok();
        }
        result.map(|()| is_applicable).map_err(|error| to_error("write", &self.0.with_extension("*"), error))
    }

    fn get_copy_paths(&self) -> [PathBuf; 2] {
        COPY_EXTENSIONS.map(|extension| self.0.with_extension(extension))
    }

    /// Returns the copies and the value. That is an error if a copy may exist and neither is valid.
    fn read_files(&self) -> (Copies, Result<Option<Bytes>, StateError>) {
        let contents = self.get_copy_paths().map(|path| read_file(&path));
        let copies = contents.each_ref().map(|bytes| Version::decode(bytes.as_ref().ok()?.as_ref()?));
        let value = match (copies.iter().flatten().max(), contents) {
            (Some(latest), _) => Ok(Some(latest.value.clone())),
            (None, [Err(error), _] | [_, Err(error)]) => Err(error),
            (None, [Ok(None), Ok(None)]) if self.0.is_dir() => Ok(None),
            (None, [Ok(None), Ok(None)]) => read_file(&self.0).map(|value| value.filter(|value| !is_marker(value))),
            (None, _) => Err(StateError::Damaged { location: self.0.with_extension("*").display().to_string() }),
        };
        (copies, value)
    }

    fn write_value(&self, copies: &Copies, value: Bytes, durability: Durability) -> io::Result<()> {
        let ([first, second], latest) = (copies, copies.iter().flatten().max());
        let (is_strict, marker_path) = (durability == Durability::Strict, self.0.with_extension(MARKER_EXTENSION));
        if is_strict && marker_path.exists() {
            sync_directory(get_directory(&self.0))?;
            fs::remove_file(&marker_path)?;
        }
        if latest.is_some_and(|latest| latest.value == value) && (first == second || !is_strict) {
            return Ok(());
        }
        let bytes =
            Version { generation: latest.map_or(0, |latest| latest.generation.saturating_add(1)), value }.encode();
        let paths = &self.get_copy_paths()[..if is_strict { 2 } else { 1 }];
        if first.is_some() && first >= second && (second.is_some() || !is_strict) {
            let files: Vec<_> = paths.iter().map(|path| extend_file(path, bytes.len())).collect::<io::Result<_>>()?;
            return files.into_iter().try_for_each(|file| write_file(file, &bytes, durability));
        }
        // A rename tears nothing, and leaves a bad sector behind.
        let temporary_paths = &TEMPORARY_EXTENSIONS.map(|extension| self.0.with_extension(extension))[..paths.len()];
        let replace_copies = || {
            for path in temporary_paths {
                write_file(create_file(path, File::options().write(true).truncate(true))?, &bytes, durability)?;
            }
            if is_strict {
                create_file(&marker_path, File::options().write(true))?;
            }
            temporary_paths.iter().zip(paths).try_for_each(|(source, path)| fs::rename(source, path))
        };
        replace_copies().inspect_err(|_| temporary_paths.iter().for_each(|path| drop(fs::remove_file(path))))?;
        if is_strict {
            sync_directory(get_directory(&self.0))?;
            [&marker_path, &self.0].into_iter().for_each(|path| drop(fs::remove_file(path)));
        }
        Ok(())
    }

    /// Removes the latest copy last, so that a crash brings no earlier value back.
    fn remove_value(&self, [first, second]: &Copies, durability: Durability) -> io::Result<()> {
        let mut paths = self.get_copy_paths();
        if first > second {
            paths.reverse();
        }
        let plain_path = self.0.is_file().then_some(&self.0);
        plain_path.into_iter().chain(&paths).try_for_each(|path| allow_missing(fs::remove_file(path)).map(drop))?;
        fs::remove_file(self.0.with_extension(MARKER_EXTENSION)).ok();
        if durability == Durability::Strict { sync_directory(get_directory(&self.0)) } else { Ok(()) }
    }
}

impl Version {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(8 + 4 + self.value.len() + blake3::OUT_LEN);
        bytes.extend(self.generation.to_le_bytes().into_iter().chain((self.value.len() as u32).to_le_bytes()));
        bytes.extend_from_slice(&self.value);
        bytes.extend_from_slice(blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Ignores the bytes after the hash, which remain of a longer value.
    fn decode(bytes: &Bytes) -> Option<Self> {
        let (generation, remainder) = bytes.split_first_chunk()?;
        let (length, remainder) = remainder.split_first_chunk()?;
        let (value, remainder) = remainder.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let is_intact = remainder.starts_with(blake3::hash(&bytes[..bytes.len() - remainder.len()]).as_bytes());
        is_intact.then(|| Self { generation: u64::from_le_bytes(*generation), value: bytes.slice_ref(value) })
    }
}

/// Returns true for what release 0.3 wrote to the file `KEY` in place of a value.
fn is_marker(contents: &[u8]) -> bool {
    contents.strip_suffix(&[2]) == Some(blake3::hash(&[2]).as_bytes())
}

fn read_file(path: &Path) -> Result<Option<Bytes>, StateError> {
    Ok(allow_missing(fs::read(path)).map_err(|error| to_error("read", path, error))?.map(Bytes::from))
}

/// Opens `path` at its start, after appending zeros up to `byte_count`. The file never shrinks, so its sync rarely has
/// metadata to write.
fn extend_file(path: &Path, byte_count: usize) -> io::Result<File> {
    let mut file = File::options().write(true).open(path)?;
    let length = file.seek(SeekFrom::End(0))?;
    file.write_all(&vec![0; (byte_count as u64).saturating_sub(length) as usize])?;
    file.rewind().map(|()| file)
}

fn write_file(mut file: File, bytes: &[u8], durability: Durability) -> io::Result<()> {
    file.write_all(bytes)?;
    if durability == Durability::Strict { file.sync_data() } else { Ok(()) }
}
