//! The directories, one for each disk, over which the journal's segments are spread.
//!
//! Each extra directory holds a random ID, and the data directory lists the IDs in use. So a start notices a disk that
//! was replaced or removed, and refuses one whose segments belong to an abandoned history.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use crate::directory::{DataDirectory, Marker};
use crate::identity::DiskIdentity;
use crate::platform::{Directory, Platform, ignore_missing};
use crate::progress::is_device_error;
use crate::{OpenError, StoreConfig};

const MAX_EXTRA_DIRECTORIES: usize = 63;
pub(crate) const ID_FILE_NAME: &str = "disk-id";
pub(crate) const JOURNAL_NAME: &str = "journal";
const LIST_FILE_NAME: &str = "disks";

/// The data directory or an extra one.
#[derive(Clone)]
pub(crate) struct Disk {
    pub root: Arc<dyn Directory>,
    /// A new disk has none until the store is activated.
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

    /// Requires that the disk has a segment, or that the store is active.
    pub fn get_journal(&self) -> &(dyn Directory + 'static) {
        &**self.journal.get().expect("the journal directory is open")
    }

    pub fn create_journal(&self, platform: &dyn Platform) -> io::Result<()> {
        // Whoever created a new disk's directory may not have synced its name. An ancestor may be unreadable or read-only.
        for path in self.root.path().ancestors().skip(1).filter(|_| self.journal.get().is_none()) {
            match platform.open_directory(path).and_then(|ancestor| ancestor.sync()) {
                Err(error) if is_device_error(&error) => return Err(error),
                _ => (),
            }
        }
        let journal = self.root.open_or_create_directory(JOURNAL_NAME)?;
        self.journal.get_or_init(|| journal);
        Ok(())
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
    ids: Vec<Option<String>>,
    text: String,
    /// True if a disk in use is no longer configured.
    pub has_removed_disk: bool,
}

impl DiskList {
    /// Checks the extra directories against `directory`, which has `identity`, and locks those in use. Returns all disks,
    /// the data directory first. Reports lost state if a disk in use is no longer configured.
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
        let missing_id = text.lines().find(|listed_id| present_ids.iter().flatten().all(|id| id != listed_id));
        let is_own_id = |id: &str| identity.is_some_and(|identity| id.starts_with(&identity.get_disk_id_prefix()));
        let mut ids = Vec::new();
        for ((path, disk), id) in config.extra_directories.iter().zip(&disks[1..]).zip(&present_ids) {
            let refuse = |reason| Err(OpenError::ExtraDirectory { directory: path.clone(), reason });
            let is_in_use = text.lines().any(|listed_id| Some(listed_id) == id.as_deref()) && !ids.contains(id);
            let journal = disk.find_journal()?;
            if is_in_use {
                if journal.is_none() {
                    return refuse(
                        "has no journal directory; restore it, or if it is lost, start once without this directory in \
                         extra_data_directories",
                    );
                }
                // A copy of the data directory lists the same disks.
                directory.add_lock(&*disk.root, ID_FILE_NAME)?;
            } else if missing_id.is_some() {
                // An empty mount point cannot be told from a new disk, and abandoning a disk cannot be undone.
                return refuse(
                    "is not in use while a disk in use is missing; mount that disk, or if it is lost, start once without \
                     this directory in extra_data_directories",
                );
            } else if journal.map(Directory::list_names).transpose()?.is_some_and(|names| !names.is_empty())
                || id.as_deref().is_some_and(|id| !is_own_id(id))
            {
                return refuse(
                    "holds segments or a disk-id that the data directory does not list; mount the volume of \
                     data_directory, or if this disk's data is no longer needed, empty it to use it as a new disk",
                );
            }
            // Another store must not take a new disk into use before this one is activated.
            directory.add_lock(&*disk.root, ".")?;
            ids.push(id.clone().filter(|_| is_in_use));
        }
        if let Some(missing_id) = missing_id {
            tracing::error!(missing_id, "a data disk was removed from the configuration, so its records are lost");
            directory.set_marker(Marker::LostState)?;
            directory.set_marker(Marker::RebuildIndex)?;
        }
        Ok((Self { ids, has_removed_disk: missing_id.is_some(), text }, disks))
    }

    /// Takes the new ones of `disks` into use.
    pub fn save(
        self,
        config: &StoreConfig,
        directory: &DataDirectory,
        disks: &[Disk],
        identity: &DiskIdentity,
    ) -> Result<(), OpenError> {
        disks.iter().try_for_each(|disk| disk.create_journal(&*config.platform))?;
        let create_id = |disk: &Disk| {
            let [high, low] = [(); 2].map(|()| config.platform.generate_u64());
            let id = format!("{}{high:016x}{low:016x}", identity.get_disk_id_prefix());
            disk.root.replace_file(ID_FILE_NAME, id.as_bytes())?;
            directory.add_lock(&*disk.root, ID_FILE_NAME).map(|()| id)
        };
        let ids = disks[1..].iter().zip(self.ids).map(|(disk, id)| id.map_or_else(|| create_id(disk), Ok));
        let text = ids.collect::<Result<Vec<_>, _>>()?.join("\n");
        if text != self.text {
            directory.root.replace_file(LIST_FILE_NAME, text.as_bytes())?;
        }
        Ok(())
    }
}

fn read_text(directory: &(dyn Directory + 'static), name: &str) -> io::Result<Option<String>> {
    Ok(ignore_missing(directory.read_file(name))?.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
}
