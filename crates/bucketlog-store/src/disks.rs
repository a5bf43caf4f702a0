//! The data directory and the extra ones, each on its own disk.
//!
//! Each extra directory holds a random ID, and the data directory lists the IDs in use. So a start notices a disk that
//! was replaced or removed. The list also says which disks are only [bulk disks](crate::bulk). Releases up to 0.3 put any
//! journal segment on them, the last one included, so their removal is lost state.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use crate::directory::{DataDirectory, Marker};
use crate::identity::DiskIdentity;
use crate::journal::listing::SegmentFile;
use crate::platform::{Directory, Platform, ignore_missing};
use crate::progress::{is_device_error, is_disk_full};
use crate::{OpenError, StoreConfig};

const MAX_EXTRA_DIRECTORIES: usize = 63;
/// Exceeds the time that a hard disk takes to spin up.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const ID_FILE_NAME: &str = "disk-id";
pub(crate) const JOURNAL_NAME: &str = "journal";
pub(crate) const BULK_NAME: &str = "bulk";
const LIST_FILE_NAME: &str = "disks";
/// Follows the listed ID of a disk whose only journal segments are spilled ones.
const BULK_ONLY_SUFFIX: &str = " bulk";

/// The data directory or an extra one.
#[derive(Clone)]
pub(crate) struct Disk {
    pub root: Arc<dyn Directory>,
    /// A new data directory has none until the store is activated, and a new extra one until a segment spills to it.
    journal: OnceLock<Arc<dyn Directory>>,
}

impl Disk {
    pub fn new(root: Arc<dyn Directory>) -> Self {
        Self { root, journal: OnceLock::new() }
    }

    pub fn find_journal(&self) -> io::Result<Option<&(dyn Directory + 'static)>> {
        if self.journal.get().is_none()
            && let Some(journal) = ignore_missing(self.root.open_directory(JOURNAL_NAME))?
        {
            self.journal.get_or_init(|| journal);
        }
        Ok(self.journal.get().map(|journal| &**journal))
    }

    /// Requires that the disk has a segment, or is the data directory of an active store.
    pub fn get_journal(&self) -> &(dyn Directory + 'static) {
        &**self.journal.get().expect("the journal directory is open")
    }

    /// Durably creates the subdirectory `name`, unless it exists.
    fn create_subdirectory(&self, platform: &dyn Platform, name: &str) -> io::Result<()> {
        let is_new = !self.root.contains_name(name)?;
        // Whoever created a new disk's directory may not have synced its name. An ancestor may be unreadable or read-only.
        for path in self.root.path().ancestors().skip(1).filter(|_| is_new) {
            match platform.open_directory(path).and_then(|ancestor| ancestor.sync()) {
                Err(error) if is_device_error(&error) => return Err(error),
                _ => (),
            }
        }
        self.root.open_or_create_directory(name).map(drop)
    }

    /// Fails if the path of the disk or of its journal no longer leads to the open directory.
    pub fn check_paths(&self, platform: &dyn Platform) -> Result<(), OpenError> {
        for directory in [&self.root].into_iter().chain(self.journal.get()) {
            let is_replaced = match platform.open_directory(directory.path()) {
                Ok(actual) => actual.id() != directory.id(),
                // Another error, such as a lack of descriptors, shows nothing about the path.
                Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
            };
            if is_replaced {
                return Err(OpenError::Changed { directory: directory.path().to_owned() });
            }
        }
        Ok(())
    }
}

/// The stored list of extra disks, compared with the configured ones.
pub(crate) struct DiskList {
    /// The ID of each extra directory, or `None` if it is new.
    pub ids: Vec<Option<String>>,
    text: String,
    /// True if a disk with journal segments is no longer configured.
    pub has_removed_disk: bool,
    /// The indexes of the bulk disks that were removed and have returned. The journal has continued without their segments.
    returned_indexes: Vec<usize>,
}

impl DiskList {
    /// Checks the extra directories against `directory`, which has `identity`, and locks those in use. Returns all disks,
    /// the data directory first. Reports lost state if a disk with journal segments is no longer configured.
    pub fn open_disks(
        config: &StoreConfig,
        directory: &DataDirectory,
        identity: Option<DiskIdentity>,
    ) -> Result<(Self, Vec<Disk>), OpenError> {
        let text = read_text(&*directory.root, LIST_FILE_NAME)?.unwrap_or_default();
        let (mut disks, mut present_ids) = (vec![Disk::new(directory.root.clone())], Vec::new());
        for path in &config.extra_directories {
            let refuse = |reason| Err(OpenError::ExtraDirectory { directory: path.clone(), reason });
            if present_ids.len() == MAX_EXTRA_DIRECTORIES {
                return refuse("exceeds the limit of 63 extra directories");
            }
            if !is_directory_responding(&config.platform, path, OPEN_TIMEOUT) {
                return refuse(
                    "has not answered for 30 s; repair its disk, or start without this directory in extra_data_directories",
                );
            }
            let root = match config.platform.open_directory(path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    return refuse("does not exist; mount its disk, or create it if the disk is new");
                }
                result => result.map_err(|error| io::Error::new(error.kind(), format!("{path:?}: {error}")))?,
            };
            if disks.iter().any(|disk| disk.root.id() == root.id()) {
                return refuse("is configured twice");
            }
            present_ids.push(read_text(&*root, ID_FILE_NAME)?);
            disks.push(Disk::new(root));
        }
        let is_missing = |id: &str| present_ids.iter().flatten().all(|present_id| present_id != id);
        let missing_disks = Vec::from_iter(parse_list(&text).filter(|(id, _)| is_missing(id)));
        let is_own_id = |id: &str| identity.is_some_and(|identity| id.starts_with(&identity.get_disk_id_prefix()));
        let (mut ids, mut returned_indexes) = (Vec::new(), Vec::new());
        for ((path, disk), id) in config.extra_directories.iter().zip(&disks[1..]).zip(&present_ids) {
            let refuse = |reason| Err(OpenError::ExtraDirectory { directory: path.clone(), reason });
            let unique_id = id.clone().filter(|_| !ids.contains(id));
            let listed_disk = parse_list(&text).find(|(listed_id, _)| Some(*listed_id) == unique_id.as_deref());
            let has_files = |name| {
                Ok::<_, io::Error>(match ignore_missing(disk.root.open_directory(name))? {
                    Some(directory) => !directory.list_names()?.is_empty(),
                    None => false,
                })
            };
            if let Some((_, is_bulk_only)) = listed_disk {
                if !disk.root.contains_name(if is_bulk_only { BULK_NAME } else { JOURNAL_NAME })? {
                    return refuse(
                        "lacks its bulk or journal directory; restore it, or if it is lost, start once without this \
                         directory in extra_data_directories",
                    );
                }
            } else if !missing_disks.is_empty() {
                // An empty mount point cannot be told from a new disk.
                return refuse(
                    "is not in use while a disk in use is missing; mount that disk, or if it is lost, start once without \
                     this directory in extra_data_directories",
                );
            } else if unique_id.as_deref().is_some_and(is_own_id)
                && SegmentFile::list(std::slice::from_ref(disk))?.iter().all(|file| file.segment.end.is_some())
            {
                returned_indexes.push(ids.len() + 1);
            } else if has_files(JOURNAL_NAME)?
                || id.as_deref().is_some_and(|id| !is_own_id(id))
                || (unique_id.is_none() && has_files(BULK_NAME)?)
            {
                return refuse(
                    "holds segments or a disk-id that the data directory does not list; mount the volume of \
                     data_directory, or if this disk's data is no longer needed, empty it to use it as a new disk",
                );
            }
            // A copy of the data directory lists the same disks.
            unique_id.iter().try_for_each(|_| directory.add_lock(&*disk.root, ID_FILE_NAME))?;
            // Another store must not take a new disk into use before this one is activated.
            directory.add_lock(&*disk.root, ".")?;
            // A disk that returns keeps its ID, and so its blobs.
            ids.push(unique_id);
        }
        for &(missing_id, is_bulk_only) in &missing_disks {
            if is_bulk_only {
                tracing::warn!(
                    missing_id,
                    "a bulk disk was removed from the configuration; peers supply its blobs, if any"
                );
            } else {
                tracing::error!(missing_id, "a disk with journal segments was removed, so its records are lost");
                directory.set_marker(Marker::LostState)?;
                directory.set_marker(Marker::RebuildIndex)?;
            }
        }
        let has_removed_disk = missing_disks.iter().any(|(_, is_bulk_only)| !is_bulk_only);
        Ok((Self { ids, has_removed_disk, returned_indexes, text }, disks))
    }

    /// Returns true if `file` is on a disk that has returned.
    pub fn has_returned(&self, file: &SegmentFile) -> bool {
        self.returned_indexes.contains(&file.segment.disk_index)
    }

    /// Takes the new ones of `disks`, which have `files`, into use. Returns the ID of each extra directory.
    pub fn save(
        &self,
        config: &StoreConfig,
        directory: &DataDirectory,
        disks: &[Disk],
        files: &[SegmentFile],
        identity: &DiskIdentity,
    ) -> Result<Vec<Option<String>>, OpenError> {
        disks[0].create_subdirectory(&*config.platform, JOURNAL_NAME)?;
        disks[0].find_journal()?;
        let generate_id = || {
            let [high, low] = [(); 2].map(|()| config.platform.generate_u64());
            format!("{}{high:016x}{low:016x}", identity.get_disk_id_prefix())
        };
        let (mut ids, mut lines) = (Vec::new(), Vec::new());
        for ((disk_index, disk), id) in disks.iter().enumerate().skip(1).zip(self.ids.clone()) {
            let id = id.unwrap_or_else(generate_id);
            if write_text(&*disk.root, ID_FILE_NAME, &id)? {
                directory.add_lock(&*disk.root, ID_FILE_NAME)?;
            }
            let listed_disk = parse_list(&self.text).find(|(listed_id, _)| *listed_id == id);
            if listed_disk.is_none() {
                disk.create_subdirectory(&*config.platform, BULK_NAME)?;
            }
            let is_bulk_only = listed_disk.is_none_or(|(_, is_bulk_only)| is_bulk_only)
                && files.iter().all(|file| file.segment.disk_index != disk_index || file.segment.end.is_some());
            lines.push(format!("{id}{}", if is_bulk_only { BULK_ONLY_SUFFIX } else { "" }));
            ids.push(Some(id));
        }
        write_text(&*directory.root, LIST_FILE_NAME, &lines.join("\n"))?;
        Ok(ids)
    }
}

/// Returns false if the first reads of the extra directory at `path` do not end within `timeout`.
fn is_directory_responding(platform: &Arc<dyn Platform>, path: &Path, timeout: Duration) -> bool {
    if !platform.has_threads() {
        return true;
    }
    let (platform, path, (sender, receiver)) = (platform.clone(), path.to_owned(), mpsc::channel::<()>());
    // The caller repeats the reads, and reports their errors. A failed spawn also drops `sender`.
    let _thread = thread::Builder::new().name("store-open".into()).spawn(move || {
        let _sender = sender;
        platform.open_directory(&path).and_then(|root| read_text(&*root, ID_FILE_NAME)).ok();
    });
    receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout)
}

/// Returns the IDs of `bulk_disks`. Refuses one that the store with `identity` has not used, which may be a mount point.
pub(crate) fn read_own_ids(bulk_disks: &[Disk], identity: &DiskIdentity) -> Result<Vec<String>, OpenError> {
    let read_id = |disk: &Disk| {
        let id = read_text(&*disk.root, ID_FILE_NAME)?.filter(|id| id.starts_with(&identity.get_disk_id_prefix()));
        id.ok_or_else(|| OpenError::ExtraDirectory {
            directory: disk.root.path().to_owned(),
            reason: "has no disk-id of this provider; mount its disk, or if that is lost or new, remove the directory \
                     from extra_data_directories until the journal is restored",
        })
    };
    bulk_disks.iter().map(read_id).collect()
}

/// Writes the list of the restored data directory `root`. The disks with `ids` hold only blobs and footers.
pub(crate) fn restore_list(root: &(dyn Directory + 'static), ids: &[String]) -> io::Result<()> {
    let lines = Vec::from_iter(ids.iter().map(|id| format!("{id}{BULK_ONLY_SUFFIX}")));
    write_text(root, LIST_FILE_NAME, &lines.join("\n")).map(drop)
}

/// Records in the data directory `root` that the disk with `id` has no journal segment. The caller excludes other writers.
pub(crate) fn mark_bulk_only(root: &(dyn Directory + 'static), id: &str) -> io::Result<()> {
    let text = read_text(root, LIST_FILE_NAME)?.unwrap_or_default();
    let lines = text.lines().map(|line| format!("{line}{}", if line == id { BULK_ONLY_SUFFIX } else { "" }));
    write_text(root, LIST_FILE_NAME, &Vec::from_iter(lines).join("\n"))?;
    // An earlier attempt may have replaced the file without a sync.
    root.sync()
}

/// Lists each ID, with true if its disk has no journal segment.
fn parse_list(text: &str) -> impl Iterator<Item = (&str, bool)> {
    text.lines().map(|line| line.strip_suffix(BULK_ONLY_SUFFIX).map_or((line, false), |id| (id, true)))
}

/// Returns the names of a small file's two copies, which one damaged sector does not both destroy.
pub(crate) fn list_copy_names(name: &str) -> [String; 2] {
    [name.to_owned(), format!("{name}.copy")]
}

/// Returns `None` if the file `name` does not exist, and its second copy if it is damaged.
fn read_text(directory: &(dyn Directory + 'static), name: &str) -> io::Result<Option<String>> {
    let is_text = |bytes: &Vec<u8>| bytes.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace());
    let [name, copy_name] = list_copy_names(name);
    let bytes = match ignore_missing(directory.read_file(&name)) {
        Ok(bytes) if bytes.as_ref().is_none_or(is_text) => bytes,
        result => directory.read_file(&copy_name).ok().filter(is_text).map_or(result, |bytes| Ok(Some(bytes)))?,
    };
    Ok(bytes.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
}

/// Replaces each copy of the file `name` that differs from `text`. Returns true if the first one did.
fn write_text(directory: &(dyn Directory + 'static), name: &str, text: &str) -> io::Result<bool> {
    let replace_copy = |name: &str| match ignore_missing(directory.read_file(name)) {
        Ok(bytes) if bytes.as_deref().unwrap_or_default() == text.as_bytes() => Ok(false),
        _ => directory.replace_file(name, text.as_bytes()).map(|()| true),
    };
    let [name, copy_name] = list_copy_names(name);
    match replace_copy(&copy_name) {
        // An earlier release wrote no second copy, and its disk may be full or read-only.
        Err(error) if !is_disk_full(&error) && error.kind() != ErrorKind::ReadOnlyFilesystem => Err(error),
        _ => replace_copy(&name),
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::stat::Mode;

    use super::*;
    use crate::platform::NativePlatform;

    #[test]
    fn directory_whose_read_hangs_is_not_responding() {
        let (directory, platform): (_, Arc<dyn Platform>) = (tempfile::tempdir().unwrap(), Arc::new(NativePlatform));
        assert!(is_directory_responding(&platform, directory.path(), Duration::from_hours(1)));
        // Opening a FIFO blocks until it has a writer.
        let path = directory.path().join(ID_FILE_NAME);
        nix::unistd::mkfifo(&path, Mode::S_IRWXU).unwrap();
        assert!(!is_directory_responding(&platform, directory.path(), Duration::from_millis(10)));
        std::fs::File::options().write(true).open(path).unwrap();
    }
}
