//! A machine in memory, whose disks tear writes, lose power, fail and fill up, and count what they are asked to do.
//!
//! It has no threads, its clock moves only when told, and one seed gives its randomness. So a run can be repeated.

mod handles;
mod inode;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::handles::{Handle, SimulatedDirectory};
use self::inode::{DirectoryInode, FileInode, Inode, list_sectors};
use super::{Directory, Platform};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;
/// The start of 2027.
const START_UNIX_TIME: Duration = Duration::from_secs(1_798_761_600);

/// What happens instead of one *step*, which is an operation that writes or syncs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// As [`SimulatedPlatform::cut_power`].
    PowerLoss,
    /// As [`SimulatedPlatform::kill_process`].
    Kill,
    /// The step fails with `EIO`. A write stores a prefix. A sync stores some sectors, and never writes the others.
    IoError,
    /// The step fails with `ENOSPC` if it needs space. A write stores a prefix.
    DiskFull,
}

/// The operations of one disk, as if it had no page cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IoCounts {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    /// Of files and of directories.
    pub sync_count: u64,
    /// Creations, renames, truncations and removals.
    pub metadata_count: u64,
}

/// Clones share one machine. Each top-level directory, such as `/first`, is a disk.
#[derive(Clone)]
pub struct SimulatedPlatform(Arc<Mutex<Machine>>);

struct Machine {
    disks: BTreeMap<String, SimulatedDisk>,
    random: StdRng,
    /// Handles and locks of an earlier process are void.
    process_id: u64,
    next_inode_id: u64,
    step_count: u64,
    /// By step number.
    faults: BTreeMap<u64, Fault>,
    read_error_percent: u32,
    start_time: Instant,
    elapsed_time: Duration,
}

struct SimulatedDisk {
    root: Arc<Mutex<DirectoryInode>>,
    capacity_bytes: u64,
    is_failed: bool,
    is_read_only: bool,
    counts: IoCounts,
}

impl SimulatedPlatform {
    /// Returns a machine with an empty disk of 1 TiB for each of `disk_names`.
    pub fn new(seed: u64, disk_names: &[&str]) -> Self {
        let roots = (0..).zip(disk_names).map(|(id, name)| (name.to_string(), DirectoryInode::new(id)));
        Self::from_roots(seed, roots.collect(), disk_names.len() as u64, Duration::ZERO)
    }

    /// Returns another machine, whose disks durably hold what reads return now. It has no faults, and no counts yet.
    pub fn copy_disks(&self, seed: u64) -> Self {
        let machine = self.0.lock();
        let roots = machine.disks.iter().map(|(name, disk)| (name.clone(), disk.root.lock().copy_contents()));
        Self::from_roots(seed, roots.collect(), machine.next_inode_id, machine.elapsed_time)
    }

    fn from_roots(
        seed: u64,
        roots: Vec<(String, Arc<Mutex<DirectoryInode>>)>,
        next_inode_id: u64,
        elapsed_time: Duration,
    ) -> Self {
        let (capacity_bytes, counts) = (DEFAULT_CAPACITY_BYTES, IoCounts::default());
        let disks = roots.into_iter().map(|(name, root)| {
            (name, SimulatedDisk { root, capacity_bytes, is_failed: false, is_read_only: false, counts })
        });
        Self(Arc::new(Mutex::new(Machine {
            disks: disks.collect(),
            random: StdRng::seed_from_u64(seed),
            process_id: 0,
            next_inode_id,
            step_count: 0,
            faults: BTreeMap::new(),
            read_error_percent: 0,
            start_time: Instant::now(),
            elapsed_time,
        })))
    }

    /// Voids all handles and locks. Unsynced changes stay in the page cache.
    pub fn kill_process(&self) {
        self.0.lock().process_id += 1;
    }

    /// Voids all handles and locks, and keeps a random part of the unsynced sectors, lengths and directory changes.
    pub fn cut_power(&self) {
        self.0.lock().cut_power();
    }

    /// Returns the number of steps so far, which is the number of the next one.
    pub fn get_step_count(&self) -> u64 {
        self.0.lock().step_count
    }

    pub fn schedule_fault(&self, step_number: u64, fault: Fault) {
        self.0.lock().faults.insert(step_number, fault);
    }

    pub fn clear_faults(&self) {
        self.0.lock().faults.clear();
    }

    pub fn advance_time(&self, duration: Duration) {
        self.0.lock().elapsed_time += duration;
    }

    /// Limits the disk to its current files and `free_bytes` more. Only the contents of files that have a name take space.
    pub fn set_free_bytes(&self, disk_name: &str, free_bytes: u64) {
        self.change_disk(disk_name, |disk| disk.capacity_bytes = disk.root.lock().count_bytes() + free_bytes);
    }

    /// Makes every operation on the disk fail with `EIO`, or ends that.
    pub fn set_failed(&self, disk_name: &str, is_failed: bool) {
        self.change_disk(disk_name, |disk| disk.is_failed = is_failed);
    }

    /// Makes every write and sync on the disk fail with `EROFS`, as ext4 does after an error.
    pub fn set_read_only(&self, disk_name: &str) {
        self.change_disk(disk_name, |disk| disk.is_read_only = true);
    }

    /// Makes a random `percent` of the reads of files fail with `EIO`, although their bytes are intact.
    pub fn set_read_error_percent(&self, percent: u32) {
        self.0.lock().read_error_percent = percent;
    }

    pub fn get_counts(&self, disk_name: &str) -> IoCounts {
        self.change_disk(disk_name, |disk| disk.counts)
    }

    /// Returns what reads return of each file, by its absolute path.
    pub fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let mut files = BTreeMap::new();
        for (name, disk) in &self.0.lock().disks {
            let mut add_file = |path: String, file: &FileInode| _ = files.insert(path.into(), file.bytes.clone());
            disk.root.lock().visit_files(&format!("/{name}"), &mut add_file);
        }
        files
    }

    /// Changes the stored bytes of the file at `path`, as silent corruption does.
    pub fn corrupt_file(&self, path: &Path, change_bytes: impl FnOnce(&mut [u8])) {
        self.change_file(path, |file| change_bytes(&mut file.bytes));
    }

    /// Makes reads of the sectors at `offsets` fail with `EIO`, until they are written.
    pub fn add_bad_sectors(&self, path: &Path, offsets: Range<usize>) {
        self.change_file(path, |file| file.bad_sectors.extend(list_sectors(offsets)));
    }

    fn change_file(&self, path: &Path, change_inode: impl FnOnce(&mut FileInode)) {
        let Ok((_, Inode::File(file))) = self.0.lock().find_inode(path) else { panic!("{path:?} is no file") };
        change_inode(&mut file.lock());
    }

    fn change_disk<T>(&self, name: &str, change_state: impl FnOnce(&mut SimulatedDisk) -> T) -> T {
        change_state(self.0.lock().disks.get_mut(name).unwrap_or_else(|| panic!("there is no disk {name:?}")))
    }
}

impl Machine {
    fn cut_power(&mut self) {
        self.process_id += 1;
        self.disks.values().for_each(|disk| disk.root.lock().lose_power(&mut self.random));
    }

    /// Returns the name of the disk, and the inode.
    fn find_inode(&self, path: &Path) -> io::Result<(String, Inode)> {
        let mut names =
            path.components().filter(|part| *part != Component::RootDir).map(|part| part.as_os_str().to_string_lossy());
        let disk_name = names.next().unwrap_or_default().into_owned();
        let root = Inode::Directory(self.disks.get(&disk_name).ok_or(io::ErrorKind::NotFound)?.root.clone());
        let inode = names.try_fold(root, |inode, name| match inode {
            Inode::Directory(directory) => directory.lock().entries.get(&*name).cloned().ok_or(io::ErrorKind::NotFound),
            Inode::File(_) => Err(io::ErrorKind::NotADirectory),
        })?;
        Ok((disk_name, inode))
    }
}

impl Platform for SimulatedPlatform {
    fn open_directory(&self, path: &Path) -> io::Result<Arc<dyn Directory>> {
        let machine = self.0.lock();
        let (disk_name, Inode::Directory(inode)) = machine.find_inode(path)? else {
            return Err(io::ErrorKind::NotADirectory.into());
        };
        let handle = Handle { machine: self.0.clone(), process_id: machine.process_id, disk_name: disk_name.into() };
        Ok(Arc::new(SimulatedDirectory { handle, path: path.to_owned(), inode }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let Err(error) = self.open_directory(path) else { return Ok(()) };
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(error)?;
        self.create_directory(parent)?;
        self.open_directory(parent)?.open_or_create_directory(&name.to_string_lossy()).map(drop)
    }

    fn get_monotonic_time(&self) -> Instant {
        let machine = self.0.lock();
        machine.start_time + machine.elapsed_time
    }

    fn get_unix_time(&self) -> Duration {
        START_UNIX_TIME + self.0.lock().elapsed_time
    }

    fn generate_random_bytes(&self) -> [u8; 32] {
        self.0.lock().random.random()
    }

    fn has_threads(&self) -> bool {
        false
    }
}

impl std::fmt::Debug for SimulatedPlatform {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SimulatedPlatform").finish_non_exhaustive()
    }
}
