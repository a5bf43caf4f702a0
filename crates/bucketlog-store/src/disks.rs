//! The directories, one for each disk, over which the journal's segments are spread.
//!
//! Each extra directory holds a random ID, and the data directory lists the IDs in use. So a start notices a disk that
//! was replaced or removed, and refuses one whose segments belong to an abandoned history.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bucketlog_fs::{create_directory, replace_locked_file};
use bucketlog_proof::random::generate_bytes;

use crate::directory::{Directory, Marker};
use crate::{OpenError, StoreConfig};

const MAX_EXTRA_DIRECTORIES: usize = 63;
const ID_FILE_NAME: &str = "disk-id";
const LIST_FILE_NAME: &str = "disks";

/// Returns the journal's directories, the data directory's first. Reports lost state if a disk in use is no longer configured.
pub(crate) fn open_disks(config: &StoreConfig, directory: &Directory) -> Result<Vec<PathBuf>, OpenError> {
    let list_path = config.directory.join(LIST_FILE_NAME);
    let list = read_text(&list_path)?.unwrap_or_default();
    let (mut ids, mut journal_paths) = (Vec::new(), vec![directory.get_journal_path()]);
    let read_id = |path: &PathBuf| read_text(&path.join(ID_FILE_NAME)).transpose();
    let present_ids = config.extra_directories.iter().filter_map(read_id).collect::<io::Result<Vec<_>>>()?;
    let missing_id = list.lines().find(|listed_id| present_ids.iter().all(|id| id != listed_id));
    for path in &config.extra_directories {
        let refuse = |reason| Err(OpenError::ExtraDirectory { directory: path.clone(), reason });
        if ids.len() == MAX_EXTRA_DIRECTORIES {
            return refuse("exceeds the limit of 63 extra directories");
        }
        if !path.is_dir() {
            return refuse("does not exist; mount its disk, or create it if the disk is new");
        }
        let journal_path = fs::canonicalize(path)?.join("journal");
        create_directory(&journal_path)?;
        if journal_paths.iter().any(|other| fs::canonicalize(other).is_ok_and(|other| other == journal_path)) {
            return refuse("is configured twice");
        }
        let id = match read_text(&path.join(ID_FILE_NAME))? {
            Some(id) if list.lines().any(|listed_id| listed_id == id) && !ids.contains(&id) => id,
            _ if fs::read_dir(&journal_path)?.next().is_some() => {
                return refuse(
                    "holds segments that the data directory does not list; empty it to use it as a new disk",
                );
            }
            // An empty mount point cannot be told from a new disk, and abandoning a disk cannot be undone.
            _ if missing_id.is_some() => {
                return refuse(
                    "is empty while a disk in use is missing; mount that disk, or if it is lost, start once without this \
                     directory in extra_data_directories",
                );
            }
            _ => {
                let id = format!("{:032x}", u128::from_le_bytes(generate_bytes()));
                write_text(&path.join(ID_FILE_NAME), &id)?;
                id
            }
        };
        ids.push(id);
        journal_paths.push(journal_path);
    }
    if let Some(missing_id) = missing_id {
        tracing::error!(missing_id, "a data disk was removed from the configuration, so its records are lost");
        directory.set_marker(Marker::LostState)?;
        directory.set_marker(Marker::RebuildIndex)?;
    }
    if ids.join("\n") != list {
        write_text(&list_path, &ids.join("\n"))?;
    }
    Ok(journal_paths)
}

fn read_text(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(String::from_utf8_lossy(&result?).into_owned())),
    }
}

/// Replaces the file at `path` atomically and durably.
fn write_text(path: &Path, text: &str) -> io::Result<()> {
    replace_locked_file(path, |mut file| file.write_all(text.as_bytes())).map(drop)
}
