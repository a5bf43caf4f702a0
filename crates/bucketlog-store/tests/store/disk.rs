//! A data directory with an interceptor that injects faults.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_store::platform::{FileWriter, Interceptor, intercept_platform};
use bucketlog_store::{Store, StoreConfig};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

#[derive(Debug, Default)]
pub struct Faults {
    /// Syncs fail after this many more. Of the unsynced writes, only the sectors that `tear_seed` selects persist.
    pub remaining_sync_count: Option<u32>,
    pub tear_seed: Option<u64>,
    pub is_sync_blocked: bool,
    pub write_error: Option<io::ErrorKind>,
    pub available_bytes: Option<u64>,
    /// The directory whose disk has half of the required free space.
    pub full_disk: Option<PathBuf>,
    /// The directory in which each write stores its first half and then fails, although free space is reported.
    pub exhausted_disk: Option<PathBuf>,
}

/// Holds writes in memory until they are synced.
#[derive(Clone, Debug, Default)]
struct FaultLayer(Arc<Mutex<Faults>>);

impl Interceptor for FaultLayer {
    fn wrap_segment(&self, path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        Box::new(FaultFile { file, path: path.to_owned(), faults: self.0.clone(), writes: Vec::new() })
    }

    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64> {
        let faults = self.0.lock().unwrap();
        let is_full = faults.full_disk.as_ref().is_some_and(|path| directory.starts_with(path));
        Ok(if is_full { 1 << 29 } else { faults.available_bytes.unwrap_or(u64::MAX) })
    }
}

struct FaultFile {
    file: Box<dyn FileWriter>,
    path: PathBuf,
    faults: Arc<Mutex<Faults>>,
    writes: Vec<(Vec<u8>, u64)>,
}

impl FileWriter for FaultFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if let Some(kind) = self.faults.lock().unwrap().write_error {
            return Err(kind.into());
        }
        if self.faults.lock().unwrap().exhausted_disk.as_ref().is_some_and(|path| self.path.starts_with(path)) {
            self.file.write_at(&bytes[..bytes.len() / 2], offset)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.writes.push((bytes.to_vec(), offset));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        wait_until(|| !self.faults.lock().unwrap().is_sync_blocked);
        let mut faults = self.faults.lock().unwrap();
        if faults.remaining_sync_count != Some(0) {
            faults.remaining_sync_count = faults.remaining_sync_count.map(|count| count - 1);
            return self.writes.drain(..).try_for_each(|(bytes, offset)| self.file.write_at(&bytes, offset));
        }
        if let Some(mut random) = faults.tear_seed.map(StdRng::seed_from_u64) {
            let probability = [0.5, 0.95, 1.0][random.random_range(0..3)];
            for (bytes, offset) in &self.writes {
                for (index, sector) in bytes.chunks(512).enumerate().filter(|_| random.random_bool(probability)) {
                    self.file.write_at(sector, offset + 512 * index as u64)?;
                }
            }
        }
        self.writes.clear();
        Err(io::Error::other("injected sync failure"))
    }
}

pub struct TestDisk {
    pub config: StoreConfig,
    layer: FaultLayer,
    _directory: TempDir,
}

impl TestDisk {
    /// Uses small segments and frequent flushes.
    pub fn new() -> Self {
        let (directory, layer) = (TempDir::new().unwrap(), FaultLayer::default());
        let config = StoreConfig {
            segment_bytes: 128 << 10,
            memtable_bytes: 24 << 10,
            platform: intercept_platform(layer.clone()),
            ..StoreConfig::new(directory.path().join("data"), NetworkId([1; 32]), PublicKey([2; 32]))
        };
        Self { config, layer, _directory: directory }
    }

    /// Uses one segment for each boot, and never flushes the index.
    pub fn without_flushes() -> Self {
        let mut disk = Self::new();
        (disk.config.segment_bytes, disk.config.memtable_bytes) = (1 << 30, 1 << 30);
        disk
    }

    /// Compacts even a small journal, and moves its blobs to a second disk.
    pub fn with_eager_compaction() -> Self {
        let mut disk = Self::new();
        (disk.config.min_deleted_bytes, disk.config.min_garbage_bytes) = (16 << 10, 16 << 10);
        disk.config.move_window_bytes = 200 << 10;
        disk.add_disk("second");
        disk
    }

    /// Creates an extra directory, and returns its path.
    pub fn add_disk(&mut self, name: &str) -> PathBuf {
        let path = self.config.directory.with_file_name(name);
        fs::create_dir(&path).unwrap();
        self.config.extra_directories.push(path.clone());
        path
    }

    /// Lists the journal's files on all disks.
    pub fn list_segments(&self) -> Vec<PathBuf> {
        let directories = self.config.extra_directories.iter().chain([&self.config.directory]);
        let paths = directories.map(|directory| directory.join("journal")).filter(|path| path.exists());
        let is_spare = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("spare-");
        paths.flat_map(|path| list_files(&path)).filter(|path| !is_spare(path)).collect()
    }

    /// Puts the segment at `path` of a closed store on the extra disk at `directory`, as releases up to 0.3 did. It stays
    /// there, because the only extra disk then takes no blobs. Returns the new path.
    pub fn stripe_segment(&self, path: &Path, directory: &Path) -> PathBuf {
        let (list_path, new_path) = (self.get_path("disks"), directory.join("journal").join(path.file_name().unwrap()));
        fs::write(&list_path, fs::read_to_string(&list_path).unwrap().replace(" bulk", "")).unwrap();
        fs::write(directory.join("drain"), b"").and_then(|()| fs::create_dir_all(directory.join("journal"))).unwrap();
        fs::rename(path, &new_path).map(|()| new_path).unwrap()
    }

    /// Clears all faults and opens the store.
    pub fn open_store(&self) -> Store {
        *self.lock_faults() = Faults::default();
        Store::open(self.config.clone()).unwrap()
    }

    pub fn reopen_without_index(&self, store: Store) -> Store {
        drop(store);
        fs::remove_dir_all(self.get_path("index")).unwrap();
        self.open_store()
    }

    pub fn lock_faults(&self) -> MutexGuard<'_, Faults> {
        self.layer.0.lock().unwrap()
    }

    /// Stops `store` and discards all of its unsynced writes.
    pub fn cut_power(&self, store: &Store) {
        self.lock_faults().remaining_sync_count = Some(0);
        store.close();
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.config.directory.join(name)
    }

    /// Lists the files below `name`, in order.
    pub fn list_files(&self, name: &str) -> Vec<PathBuf> {
        list_files(&self.get_path(name))
    }

    /// Returns the contents of the files below `name`.
    pub fn back_up(&self, name: &str) -> Backup {
        let files = self.list_files(name).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
        Backup { directory: self.get_path(name), files }
    }

    pub fn contains_pattern(&self, pattern: &[u8]) -> bool {
        self.find_pattern(pattern).is_some()
    }

    /// Damages the last copy of `pattern` in the journal beyond correction.
    pub fn damage_pattern(&self, pattern: &[u8]) {
        let (offset, path) = self.find_pattern(pattern).unwrap();
        flip_two_bits(&path, offset, 0);
    }

    /// Flips one bit of the last copy of `pattern` in the journal.
    pub fn flip_bit_in_pattern(&self, pattern: &[u8]) {
        let (offset, path) = self.find_pattern(pattern).unwrap();
        flip_bit(&path, offset, 0);
    }

    /// Returns the offset and the file of the last copy of `pattern` in the journal.
    pub fn find_pattern(&self, pattern: &[u8]) -> Option<(usize, PathBuf)> {
        let find_pattern = |path: PathBuf| {
            Some((fs::read(&path).unwrap().windows(pattern.len()).rposition(|window| window == pattern)?, path))
        };
        self.list_files("journal").into_iter().rev().find_map(find_pattern)
    }
}

pub struct Backup {
    directory: PathBuf,
    files: Vec<(Vec<u8>, PathBuf)>,
}

impl Backup {
    pub fn restore(&self) {
        fs::remove_dir_all(&self.directory).unwrap();
        for (bytes, path) in &self.files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

/// Causes damage that a record's CRC cannot correct.
pub fn flip_two_bits(path: &Path, offset: usize, first_bit: u8) {
    [first_bit, (first_bit + 1) % 8].into_iter().for_each(|bit| flip_bit(path, offset, bit));
}

/// Deletes the parity of the store that has a file at `path`, so that damage to its journal has no second copy.
pub fn remove_parity(path: &Path) {
    let directories = path.ancestors().take(4).flat_map(|parent| fs::read_dir(parent.join("data/journal-parity")));
    directories.flatten().for_each(|entry| _ = fs::remove_file(entry.unwrap().path()));
}

pub fn flip_bit(path: &Path, offset: usize, bit: u8) {
    use std::os::unix::fs::FileExt;
    remove_parity(path);
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset as u64).unwrap();
}

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition did not hold within 120 s");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.to_owned()];
    }
    let mut paths: Vec<_> = fs::read_dir(path).unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect();
    paths.sort();
    paths
}
