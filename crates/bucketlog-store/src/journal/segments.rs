//! The journal's files. Each is named after the position of its first byte, and ends where the next one starts.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use quick_cache::sync::Cache;

use super::file::{disable_read_ahead, prefetch_bytes};
use super::frame::Location;
use crate::directory::sync_directory;

const MAX_OPEN_FILES: usize = 64;

pub(crate) struct Segments {
    directory: PathBuf,
    /// In ascending order.
    starts: RwLock<Vec<u64>>,
    open_files: Cache<u64, Arc<File>>,
}

impl Segments {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        let mut starts = Vec::new();
        for entry in fs::read_dir(&directory)? {
            let name = entry?.file_name();
            let digits = name.to_str().and_then(|name| name.strip_suffix(".segment")).filter(|text| text.len() == 16);
            // Positions stay far below 2^63, so sums of positions and lengths cannot overflow.
            starts.extend(digits.and_then(|text| u64::from_str_radix(text, 16).ok()).filter(|start| start >> 63 == 0));
        }
        starts.sort_unstable();
        Ok(Self { directory, starts: RwLock::new(starts), open_files: Cache::new(MAX_OPEN_FILES) })
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_path(&self, start: u64) -> PathBuf {
        self.directory.join(format!("{start:016x}.segment"))
    }

    pub fn list_starts(&self) -> Vec<u64> {
        self.starts.read().clone()
    }

    pub fn find_next_start(&self, position: u64) -> Option<u64> {
        let starts = self.starts.read();
        starts.get(starts.partition_point(|&start| start <= position)).copied()
    }

    pub fn add_segment(&self, start: u64) {
        self.starts.write().push(start);
    }

    /// Removes the bytes of the last segment from position `end` on.
    pub fn truncate(&self, end: u64) -> io::Result<()> {
        let mut starts = self.starts.write();
        let Some(&start) = starts.last() else { return Ok(()) };
        self.open_files.clear();
        if end > start {
            let file = File::options().write(true).open(self.get_path(start))?;
            file.set_len(end - start)?;
            return file.sync_all();
        }
        starts.pop();
        fs::remove_file(self.get_path(start))?;
        sync_directory(&self.directory)
    }

    pub fn read_bytes(&self, location: Location) -> io::Result<Vec<u8>> {
        let (file, offset) = self.open_file(location.position)?;
        let mut bytes = vec![0; location.length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn prefetch_bytes(&self, location: Location) -> io::Result<()> {
        let (file, offset) = self.open_file(location.position)?;
        prefetch_bytes(&file, offset, location.length)
    }

    /// Returns the file that holds `position`, and the offset in it.
    fn open_file(&self, position: u64) -> io::Result<(Arc<File>, u64)> {
        let start = {
            let starts = self.starts.read();
            let earlier_count = starts.partition_point(|&start| start <= position);
            *starts[..earlier_count].last().ok_or(io::ErrorKind::NotFound)?
        };
        let file = self.open_files.get_or_insert_with(&start, || {
            let file = File::open(self.get_path(start))?;
            disable_read_ahead(&file).map(|()| Arc::new(file))
        })?;
        Ok((file, position - start))
    }
}
