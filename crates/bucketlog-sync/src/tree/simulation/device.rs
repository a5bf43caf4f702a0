//! One device's directories, and the events that move or copy them.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use bucketlog_files::VaultPath;

use super::history::PassStart;
use super::machine::Machine;
use super::oracle::{Listing, list_tree};
use super::power::walk_directory;
use super::process::{DIRECTORY_NAME, Process};
use super::user::MOUNT_NAME;
use crate::frames::parse_frame;
use crate::local::Replacement;

const UNMOUNTED_DISK_NAME: &str = "unmounted";

/// Holds the files that the nested mount covers.
const COVERED_DIRECTORY_NAME: &str = "covered";

pub(super) struct Device {
    /// The running command, with [`Self::edit_count`] and the history at its start unless a disk was absent since.
    pub process: Option<(Process, Option<(usize, PassStart)>)>,
    /// A process between two commands.
    pub idle_process: Option<Process>,
    pub home: PathBuf,
    pub machine: Rc<Machine>,
    pub edit_count: Rc<Cell<usize>>,
    /// The number of edits that a complete `sync` has stored, or `None` if this directory has had no such `sync`.
    pub synced_edit_count: Option<usize>,
    /// The relative path of the mount point whose disk is absent.
    pub unmounted_path: Option<PathBuf>,
}

impl Device {
    pub fn create(home: PathBuf, machine: Machine, has_mount: bool) -> Self {
        let mount_point = home.join(DIRECTORY_NAME).join(MOUNT_NAME);
        fs::create_dir_all(&mount_point).unwrap();
        machine.mount_point.replace(has_mount.then_some(mount_point));
        // The new directory at the mount point is the first edit.
        let edit_count = Rc::new(Cell::new(1));
        Self {
            process: None,
            idle_process: None,
            home,
            machine: Rc::new(machine),
            edit_count,
            synced_edit_count: Some(0),
            unmounted_path: None,
        }
    }

    pub fn get_directory(&self) -> PathBuf {
        self.home.join(DIRECTORY_NAME)
    }

    pub fn list_directory(&self) -> Listing {
        list_tree(&self.get_directory())
    }

    /// Like [`Self::list_directory`], with the files that an interrupted pass has displaced and the next one returns.
    pub fn list_recovered_directory(&self) -> Listing {
        let (root, mut listing) = (self.get_directory(), self.list_directory());
        for (manifest_path, _) in walk_directory(&root).iter().filter(|(path, _)| path.ends_with("replacements")) {
            let replacements: Option<Vec<Replacement>> =
                parse_frame(&fs::read(manifest_path).unwrap()).map(|frame| frame.0);
            let to_local = |path: VaultPath| manifest_path.ancestors().nth(2).unwrap().join(path.to_string());
            for Replacement { staged_path, path, .. } in replacements.unwrap_or_default() {
                let (staged_path, path) = (to_local(staged_path), to_local(path));
                let displaced_path = staged_path.with_extension("old");
                let Some(metadata) = displaced_path.metadata().ok().filter(|_| staged_path.exists()) else { continue };
                if path.parent().unwrap().is_dir() {
                    let item = (Some(fs::read_to_string(displaced_path).unwrap()), metadata.mode() & 0o777);
                    listing.entry(path.strip_prefix(&root).unwrap().to_str().unwrap().into()).or_insert(item);
                }
            }
        }
        listing
    }

    pub fn has_unsynced_edit(&self) -> bool {
        self.edit_count.get() > self.synced_edit_count.unwrap_or(0)
    }

    pub fn kill_process(&mut self) {
        self.machine.is_killed.set(true);
        (self.process, self.idle_process) = (None, None);
    }

    /// Replaces the nested mount with the directory that it covers, or else the whole directory with an empty one.
    pub fn unmount_disk(&mut self, prefers_nested: bool) {
        self.machine.scheduled_action.take();
        let nested = self.machine.mount_point.borrow_mut().take_if(|_| prefers_nested);
        let path = nested.unwrap_or_else(|| self.get_directory());
        fs::rename(&path, self.home.join(UNMOUNTED_DISK_NAME)).unwrap();
        let covered = self.home.join(COVERED_DIRECTORY_NAME);
        if path.ends_with(MOUNT_NAME) && covered.exists() { fs::rename(covered, &path) } else { fs::create_dir(&path) }
            .unwrap();
        self.unmounted_path = Some(path.strip_prefix(&self.home).unwrap().to_owned());
        self.flush_disks();
    }

    pub fn mount_disk(&mut self) {
        let Some(path) = self.unmounted_path.take().map(|path| self.home.join(path)) else { return };
        self.process.iter_mut().for_each(|(_, start)| *start = None);
        let covered = self.home.join(COVERED_DIRECTORY_NAME);
        if path.ends_with(MOUNT_NAME) { fs::rename(&path, covered) } else { fs::remove_dir_all(&path) }.unwrap();
        fs::rename(self.home.join(UNMOUNTED_DISK_NAME), &path).unwrap();
        if path != self.get_directory() {
            self.machine.mount_point.replace(Some(path));
        }
        self.flush_disks();
    }

    pub fn flush_disks(&self) {
        self.machine.update_write_cache(|cache| cache.flush_all(&self.home));
    }

    /// Gives the directory and the profile new paths. A copy also has new inodes.
    pub fn move_home(&mut self, home: PathBuf, is_copy: bool) {
        if is_copy {
            copy_tree(&self.home, &home);
            self.edit_count.set(self.has_unsynced_edit().into());
            self.synced_edit_count = None;
        } else {
            fs::rename(&self.home, &home).unwrap();
        }
        (self.home, self.idle_process) = (home, None);
        if let Some(mount_point) = &mut *self.machine.mount_point.borrow_mut() {
            *mount_point = self.get_directory().join(MOUNT_NAME);
        }
        self.flush_disks();
    }
}

/// Like `cp -a`.
fn copy_tree(source: &Path, destination: &Path) {
    let metadata = source.metadata().unwrap();
    if metadata.is_dir() {
        fs::create_dir(destination).unwrap();
        fs::set_permissions(destination, metadata.permissions()).unwrap();
        for entry in source.read_dir().unwrap().map(Result::unwrap) {
            copy_tree(&entry.path(), &destination.join(entry.file_name()));
        }
    } else {
        fs::copy(source, destination).unwrap();
    }
    File::open(destination).unwrap().set_modified(metadata.modified().unwrap()).unwrap();
}
