//! The directories, one for each disk, over which the journal's segments are spread.
//!
//! Each extra directory holds a random ID, and the data directory lists the IDs in use. So a start notices a disk that
//! was replaced or removed, and refuses one whose segments belong to an abandoned history.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bucketlog_fs::{create_directory, replace_locked_file};
use bucketlog_proof::random::generate_bytes;

use crate::directory::{Directory, DiskIdentity, Marker};
use crate::{OpenError, StoreConfig};

const MAX_EXTRA_DIRECTORIES: usize = 63;
pub(crate) const ID_FILE_NAME: &str = "disk-id";
const LIST_FILE_NAME: &str = "disks";

/// The configured directories, which have passed every check.
pub(crate) struct Disks {
    /// The data directory's is first.
    pub journal_paths: Vec<PathBuf>,
    /// The ID of each extra directory, or `None` if it is new.
    ids: Vec<Option<String>>,
    list: String,
    /// A disk in use that is no longer configured.
    missing_id: Option<String>,
}

impl Disks {
    /// Checks the extra directories against the data directory, which has `identity`, and locks those in use. Changes nothing.
    pub fn check_directories(
        config: &StoreConfig,
        directory: &Directory,
        identity: Option<DiskIdentity>,
    ) -> Result<Self, OpenError> {
        let list = read_text(&config.directory.join(LIST_FILE_NAME))?.unwrap_or_default();
        let (mut ids, mut journal_paths) = (Vec::new(), vec![fs::canonicalize(directory.get_journal_path())?]);
        let read_id = |path: &PathBuf| read_text(&path.join(ID_FILE_NAME));
        let present_ids = config.extra_directories.iter().map(read_id).collect::<io::Result<Vec<_>>>()?;
        let missing_id = list.lines().find(|listed_id| present_ids.iter().flatten().all(|id| id != listed_id));
        let is_own_id = |id: &str| identity.is_some_and(|identity| id.starts_with(&identity.get_disk_id_prefix()));
        for (path, id) in config.extra_directories.iter().zip(&present_ids) {
            let refuse = |reason| Err(OpenError::ExtraDirectory { directory: path.clone(), reason });
            if ids.len() == MAX_EXTRA_DIRECTORIES {
                return refuse("exceeds the limit of 63 extra directories");
            }
            if !path.is_dir() {
                return refuse("does not exist; mount its disk, or create it if the disk is new");
            }
            let journal_path = fs::canonicalize(path)?.join("journal");
            if journal_paths.contains(&journal_path) {
                return refuse("is configured twice");
            }
            let is_in_use = list.lines().any(|listed_id| Some(listed_id) == id.as_deref()) && !ids.contains(id);
            if !is_in_use {
                // An empty mount point cannot be told from a new disk, and abandoning a disk cannot be undone.
                if missing_id.is_some() {
                    return refuse(
                        "is not in use while a disk in use is missing; mount that disk, or if it is lost, start once without \
                         this directory in extra_data_directories",
                    );
                }
                let has_segments = journal_path.try_exists()? && fs::read_dir(&journal_path)?.next().is_some();
                if has_segments || id.as_deref().is_some_and(|id| !is_own_id(id)) {
                    return refuse(
                        "holds segments or a disk-id that the data directory does not list; mount the volume of \
                         data_directory, or if this disk's data is no longer needed, empty it to use it as a new disk",
                    );
                }
            }
            if is_in_use {
                if !journal_path.is_dir() {
                    return refuse(
                        "has no journal directory; restore it, or if it is lost, start once without this directory in \
                         extra_data_directories",
                    );
                }
                // A copy of the data directory lists the same disks.
                directory.add_lock(path, fs::File::options().write(true).open(path.join(ID_FILE_NAME))?)?;
            }
            ids.push(id.clone().filter(|_| is_in_use));
            journal_paths.push(journal_path);
        }
        Ok(Self { journal_paths, ids, missing_id: missing_id.map(str::to_owned), list })
    }

    pub fn has_removed_disk(&self) -> bool {
        self.missing_id.is_some()
    }

    /// Takes the new directories into use. Reports lost state if a disk in use is no longer configured.
    pub fn save_list(
        self,
        config: &StoreConfig,
        directory: &Directory,
        identity: &DiskIdentity,
    ) -> Result<(), OpenError> {
        self.journal_paths.iter().try_for_each(|path| create_directory(path))?;
        let create_id = |path: &Path| {
            let id = format!("{}{:032x}", identity.get_disk_id_prefix(), u128::from_le_bytes(generate_bytes()));
            directory.add_lock(path, write_text(&path.join(ID_FILE_NAME), &id)?).map(|()| id)
        };
        let ids =
            config.extra_directories.iter().zip(self.ids).map(|(path, id)| id.map_or_else(|| create_id(path), Ok));
        let list = ids.collect::<Result<Vec<_>, _>>()?.join("\n");
        if let Some(missing_id) = self.missing_id {
            tracing::error!(missing_id, "a data disk was removed from the configuration, so its records are lost");
            directory.set_marker(Marker::LostState)?;
            directory.set_marker(Marker::RebuildIndex)?;
        }
        if list != self.list {
            write_text(&config.directory.join(LIST_FILE_NAME), &list)?;
        }
        Ok(())
    }
}

fn read_text(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(String::from_utf8_lossy(&result?).into_owned())),
    }
}

/// Replaces the file at `path` atomically and durably.
fn write_text(path: &Path, text: &str) -> io::Result<fs::File> {
    replace_locked_file(path, |mut file| file.write_all(text.as_bytes()))
}
