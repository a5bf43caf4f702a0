//! The changes of one device's disk that are not durable yet, and their loss when the power fails.
//!
//! It models ext4's ordered mode. Changes of names and attributes become durable in order, and all of them at any
//! `fsync` in the directory. The contents of a downloaded file need their own `fsync`. The profile is on another disk.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::rngs::StdRng;

use super::process::{DIRECTORY_NAME, PROFILE_NAME};
use super::user::MOUNT_NAME;

/// The length and the hash in front of a frame of a state file.
const FRAME_HEADER_BYTES: u64 = 8 + 32;

/// Seconds and nanoseconds.
pub(super) type ChangeTime = (i64, i64);

pub(super) struct WriteCache {
    home: PathBuf,
    random: StdRng,
    /// The state to which a power loss returns the directory, or `None` if the current one is durable.
    snapshot: Option<Snapshot>,
    /// The inodes of the directory's files whose contents are durable.
    durable_inodes: HashSet<u64>,
    /// By the inode of a state file or of its lock file.
    durable_lengths: HashMap<u64, u64>,
    /// The change times that the files had before the last power loss, by their inodes and change times after it.
    original_change_times: HashMap<(u64, ChangeTime), ChangeTime>,
}

struct Snapshot {
    /// Parents first, each with its contents if it is a file.
    items: Vec<(PathBuf, Metadata, Option<Vec<u8>>)>,
    /// The IDs of the user's later actions.
    action_ids: Vec<usize>,
}

impl WriteCache {
    pub fn new(home: &Path, random: StdRng) -> Self {
        let (durable_inodes, durable_lengths, original_change_times) = Default::default();
        Self { home: home.into(), random, snapshot: None, durable_inodes, durable_lengths, original_change_times }
    }

    pub fn get_change_time(&self, metadata: &Metadata) -> ChangeTime {
        let time = get_real_change_time(metadata);
        self.original_change_times.get(&(metadata.ino(), time)).copied().unwrap_or(time)
    }

    /// Precedes each change of the directory. The kernel may commit the earlier ones by itself.
    pub fn begin_change(&mut self) {
        if self.snapshot.is_none() || self.random.random_ratio(1, 8) {
            let read_item = |(path, metadata): (PathBuf, Metadata)| {
                let contents = metadata.is_file().then(|| fs::read(&path).unwrap());
                (path, metadata, contents)
            };
            let items = walk_directory(&self.home.join(DIRECTORY_NAME)).into_iter().map(read_item).collect();
            self.snapshot = Some(Snapshot { items, action_ids: Vec::new() });
        }
    }

    /// The contents of `written_path` become durable together with the action.
    pub fn record_action(&mut self, id: usize, written_path: Option<PathBuf>) {
        self.snapshot.as_mut().expect("begin_change precedes each action").action_ids.push(id);
        self.durable_inodes.extend(written_path.map(|path| path.metadata().unwrap().ino()));
    }

    /// Makes the user's actions durable, if there are any that are not.
    pub fn commit_actions(&mut self) {
        self.snapshot.take_if(|snapshot| !snapshot.action_ids.is_empty());
    }

    /// Records the `fsync` of `file`, or else a `syncfs` of the directory.
    pub fn record_flush(&mut self, file: Option<&File>) {
        let Some(file) = file else {
            let items = walk_directory(&self.home.join(DIRECTORY_NAME));
            self.durable_inodes = items.iter().map(|(_, metadata)| metadata.ino()).collect();
            return self.snapshot = None;
        };
        let metadata = file.metadata().unwrap();
        let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
        if path.starts_with(self.home.join(DIRECTORY_NAME)) {
            self.durable_inodes.insert(metadata.ino());
            self.snapshot = None;
        } else {
            self.durable_lengths.insert(metadata.ino(), metadata.len());
        }
    }

    /// Makes everything in `home`, which may be a new path, durable.
    pub fn flush_all(&mut self, home: &Path) {
        self.home = home.into();
        self.record_flush(None);
        let files = walk_directory(&home.join(PROFILE_NAME).join("trees"));
        self.durable_lengths = files.iter().map(|(_, metadata)| (metadata.ino(), metadata.len())).collect();
    }

    /// Reverts what is not durable, and returns the IDs of the reverted actions.
    ///
    /// It creates all items again, so it adds their original inode numbers to `original_inodes`.
    pub fn cut_power(&mut self, original_inodes: &mut HashMap<u64, u64>) -> Vec<usize> {
        self.begin_change();
        let (Snapshot { items, action_ids }, root) = (self.snapshot.take().unwrap(), self.home.join(DIRECTORY_NAME));
        // The ID of a mount point includes its creation time, which cannot be set.
        let mount_point = items.iter().map(|item| &item.0).find(|path| **path == root.join(MOUNT_NAME));
        for (path, metadata) in walk_directory(&root).iter().rev().filter(|item| Some(&item.0) != mount_point) {
            if metadata.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }.unwrap();
        }
        let mut first_paths = HashMap::new();
        for (path, metadata, contents) in &items {
            let first_path = *first_paths.entry(metadata.ino()).or_insert(path);
            match contents {
                _ if first_path != path => fs::hard_link(first_path, path),
                None => fs::create_dir_all(path),
                Some(contents) if self.durable_inodes.contains(&metadata.ino()) => fs::write(path, contents),
                Some(_) => fs::write(path, ""),
            }
            .unwrap();
            let file = File::open(path).unwrap();
            file.set_permissions(metadata.permissions()).unwrap();
            file.set_modified(metadata.modified().unwrap()).unwrap();
            let inode = original_inodes.get(&metadata.ino()).copied().unwrap_or(metadata.ino());
            original_inodes.insert(file.metadata().unwrap().ino(), inode);
        }
        let to_change_times = |(path, original, _): &(PathBuf, Metadata, _)| {
            let metadata = path.metadata().unwrap();
            ((metadata.ino(), get_real_change_time(&metadata)), self.get_change_time(original))
        };
        self.original_change_times = items.iter().map(to_change_times).collect();
        self.revert_profile();
        self.flush_all(&self.home.clone());
        action_ids
    }

    /// Empties some cached entries, and leaves a partial frame at the end of some state files.
    fn revert_profile(&mut self) {
        let (has_partial_frames, cache_period) = (self.random.random(), self.random.random_range(1..4));
        for (path, metadata) in walk_directory(&self.home.join(PROFILE_NAME)) {
            let Ok(mut file) = File::options().append(true).open(&path) else { continue };
            let durable_length = self.durable_lengths.get(&metadata.ino()).copied().unwrap_or(0);
            match path.file_name().unwrap().to_str().unwrap() {
                name if name.contains(".v3-") => {
                    // `replace_file` has flushed the first frame.
                    let first_length = u64::from_le_bytes(*fs::read(&path).unwrap().first_chunk().unwrap());
                    file.set_len(durable_length.clamp(FRAME_HEADER_BYTES + first_length, metadata.len())).unwrap();
                    file.write_all(if has_partial_frames { &[0; 50] } else { &[] }).unwrap();
                }
                name if name.ends_with(".lock") => file.set_len(durable_length).unwrap(),
                "replay-index.0" | "replay-index.1" | "device.0" if cache_period == 1 => file.set_len(0).unwrap(),
                name if name.parse().is_ok_and(|sequence: u64| sequence.is_multiple_of(cache_period)) => {
                    file.set_len(0).unwrap()
                }
                _ => {}
            }
        }
    }
}

pub(super) fn get_real_change_time(metadata: &Metadata) -> ChangeTime {
    (metadata.ctime(), metadata.ctime_nsec())
}

/// Lists everything below `root`, parents first.
pub(super) fn walk_directory(root: &Path) -> Vec<(PathBuf, Metadata)> {
    let mut items = Vec::new();
    for entry in root.read_dir().into_iter().flatten().map(Result::unwrap) {
        let (path, metadata) = (entry.path(), entry.metadata().unwrap());
        let descendants = if metadata.is_dir() { walk_directory(&path) } else { Vec::new() };
        items.extend([(path, metadata)].into_iter().chain(descendants));
    }
    items
}
