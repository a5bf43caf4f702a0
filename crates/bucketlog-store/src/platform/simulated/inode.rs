//! Files and directories, with the changes that a power loss can still undo.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;

/// The unit that a disk writes atomically.
pub(super) const SECTOR_BYTES: usize = 512;

type Sector = [u8; SECTOR_BYTES];

#[derive(Clone)]
pub(super) enum Inode {
    File(Arc<Mutex<FileInode>>),
    Directory(Arc<Mutex<DirectoryInode>>),
}

#[derive(Clone, Default)]
pub(super) struct FileInode {
    /// What reads return.
    pub bytes: Vec<u8>,
    durable_length: usize,
    /// What the disk holds of each sector that the page cache has changed.
    durable_sectors: BTreeMap<usize, Sector>,
    /// The sectors that the next sync writes. A failed sync clears it too, as Linux does.
    dirty_sectors: BTreeSet<usize>,
    /// Their reads fail until they are written.
    pub bad_sectors: BTreeSet<usize>,
    /// The process that holds the lock.
    pub lock_owner: Option<u64>,
}

impl FileInode {
    pub fn write_at(&mut self, bytes: &[u8], offset: usize) {
        let end = offset + bytes.len();
        self.mark_dirty(offset..end);
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
        let length = self.bytes.len();
        self.bad_sectors.retain(|index| index * SECTOR_BYTES < offset || length.min((index + 1) * SECTOR_BYTES) > end);
    }

    pub fn set_length(&mut self, length: usize) {
        self.mark_dirty(length..self.bytes.len());
        self.bytes.resize(length, 0);
    }

    pub fn sync(&mut self) {
        self.write_back(|| true);
        self.durable_length = self.bytes.len();
    }

    /// Writes a random part of the changes, and forgets that the others are unwritten.
    pub fn sync_partially(&mut self, random: &mut StdRng) {
        let probability = draw_probability(random);
        self.write_back(|| random.random_bool(probability));
        let (old, new) = (self.durable_length, self.bytes.len());
        let intermediate = random.random_range(old.min(new)..=old.max(new)).next_multiple_of(SECTOR_BYTES);
        self.durable_length = [old, new, new, intermediate.min(old.max(new))][random.random_range(0..4)];
    }

    /// Makes the clean sectors read as the disk holds them.
    pub fn evict_pages(&mut self) {
        for (index, sector) in self.durable_sectors.extract_if(.., |index, _| !self.dirty_sectors.contains(index)) {
            self.bytes.iter_mut().skip(index * SECTOR_BYTES).zip(sector).for_each(|(byte, durable)| *byte = durable);
        }
    }

    fn lose_power(&mut self, random: &mut StdRng) {
        self.sync_partially(random);
        self.bytes.resize(self.durable_length, 0);
        self.evict_pages();
    }

    fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        for index in std::mem::take(&mut self.dirty_sectors).into_iter().filter(|_| is_written()) {
            self.durable_sectors.remove(&index);
        }
    }

    fn mark_dirty(&mut self, offsets: Range<usize>) {
        for index in list_sectors(offsets) {
            self.dirty_sectors.insert(index);
            self.durable_sectors.entry(index).or_insert_with(|| {
                let stored = self.bytes.get(index * SECTOR_BYTES..).unwrap_or_default();
                let (mut sector, length) = ([0; SECTOR_BYTES], stored.len().min(SECTOR_BYTES));
                sector[..length].copy_from_slice(&stored[..length]);
                sector
            });
        }
    }
}

pub(super) fn list_sectors(offsets: Range<usize>) -> Range<usize> {
    if offsets.is_empty() { 0..0 } else { offsets.start / SECTOR_BYTES..offsets.end.div_ceil(SECTOR_BYTES) }
}

/// One atomic operation: each name with its new inode, or `None` for a removal.
pub(super) type DirectoryChange = Vec<(String, Option<Inode>)>;

#[derive(Default)]
pub(super) struct DirectoryInode {
    pub id: u64,
    pub entries: BTreeMap<String, Inode>,
    durable_entries: BTreeMap<String, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
    pub lock_owner: Option<u64>,
}

impl DirectoryInode {
    pub fn new(id: u64) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { id, ..Self::default() }))
    }

    pub fn change_entries(&mut self, change: DirectoryChange) {
        apply_change(&mut self.entries, &change);
        self.unsynced_changes.push(change);
    }

    pub fn sync(&mut self) {
        self.unsynced_changes.drain(..).for_each(|change| apply_change(&mut self.durable_entries, &change));
    }

    /// Keeps any subset of the unsynced changes, which is all that POSIX promises.
    pub fn lose_power(&mut self, random: &mut StdRng) {
        let probability = draw_probability(random);
        self.unsynced_changes.retain(|_| random.random_bool(probability));
        self.sync();
        self.entries.clone_from(&self.durable_entries);
        for inode in self.entries.values() {
            match inode {
                Inode::File(file) => file.lock().lose_power(random),
                Inode::Directory(directory) => directory.lock().lose_power(random),
            }
        }
    }

    /// Returns an independent and durable copy of what reads return.
    pub fn copy_contents(&self) -> Arc<Mutex<Self>> {
        let copy_inode = |inode: &Inode| match inode {
            Inode::Directory(directory) => Inode::Directory(directory.lock().copy_contents()),
            Inode::File(file) => {
                let bytes = file.lock().bytes.clone();
                Inode::File(Arc::new(Mutex::new(FileInode {
                    durable_length: bytes.len(),
                    bytes,
                    ..Default::default()
                })))
            }
        };
        let entries = BTreeMap::from_iter(self.entries.iter().map(|(name, inode)| (name.clone(), copy_inode(inode))));
        Arc::new(Mutex::new(Self { id: self.id, durable_entries: entries.clone(), entries, ..Self::default() }))
    }

    /// Visits the files below this directory, with their paths relative to it.
    pub fn visit_files(&self, prefix: &str, visit_file: &mut dyn FnMut(String, &FileInode)) {
        for (name, inode) in &self.entries {
            match inode {
                Inode::File(file) => visit_file(format!("{prefix}/{name}"), &file.lock()),
                Inode::Directory(directory) => directory.lock().visit_files(&format!("{prefix}/{name}"), visit_file),
            }
        }
    }

    pub fn count_bytes(&self) -> u64 {
        let count_inode = |inode: &Inode| match inode {
            Inode::File(file) => file.lock().bytes.len() as u64,
            Inode::Directory(directory) => directory.lock().count_bytes(),
        };
        self.entries.values().map(count_inode).sum()
    }
}

fn apply_change(entries: &mut BTreeMap<String, Inode>, change: &DirectoryChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => entries.insert(name.clone(), inode.clone()),
            None => entries.remove(name),
        };
    }
}

/// Returns the share of one inode's unsynced changes that reach the disk.
fn draw_probability(random: &mut StdRng) -> f64 {
    [0.0, 0.5, 0.95, 1.0][random.random_range(0..4)]
}
