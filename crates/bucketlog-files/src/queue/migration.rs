//! Moves the edits that releases 0.2 and 0.3 queued as files into the store.
//!
//! Version 3 has the file `queue/OWNER/PATH-EDITOR-INDEX-DEPTH.edit` per edit, with the ciphertext of a value of version 4.
//! Version 2 has `queue/PATH-EDITOR-INDEX.edit`. A file is removed only after its edit is durable in the store, so a
//! crash at most repeats a step.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use bucketlog_fs::{create_private_directory, sync_directory};
use bucketlog_proof::{BucketId, encode};
use bucketlog_runtime::run_blocking;
use itertools::Itertools;
use tokio::sync::OnceCell;

use super::{EARLIER_FORMAT_VERSION, Header, Queue, decrypt_edit};
use crate::VaultOptions;
use crate::cache::get_version_2_name;
use crate::error::{FileError, IoContext, Result};
use crate::{BlobCipher, BucketAccess};

const EDIT_EXTENSION: &str = "edit";
/// In version 2, an empty file with this extension shows that the edit of the same name may be saved already.
const ATTEMPT_EXTENSION: &str = "sent";
/// A cache of version 2 is recognized as the same owner's up to this many bucket indexes from the opened one.
const MAX_INDEX_DISTANCE: u32 = 256;

pub(super) struct Migration {
    directories: Directories,
    completion: OnceCell<()>,
}

#[derive(Clone)]
struct Directories {
    /// Where version 3 kept the edits of `access.owner`.
    version_3: PathBuf,
    /// Its parent, where version 2 kept the edits of all owners.
    version_2: PathBuf,
    /// It has the caches.
    state: Option<PathBuf>,
    access: BucketAccess,
}

impl Migration {
    /// Returns `None` if `options` have no directory. `prefix` is that of the keys of version 4.
    pub fn new(options: &VaultOptions, access: &BucketAccess, prefix: &str) -> Option<Self> {
        let root = options.get_queue_directory()?;
        let (version_3, version_2) = (root.join(prefix.trim_end_matches('/')), root.join("queue"));
        let directories =
            Directories { version_3, version_2, state: options.state_directory.clone(), access: access.clone() };
        Some(Self { directories, completion: OnceCell::new() })
    }

    /// Runs the migration, unless an earlier call has completed it.
    pub async fn move_edits(&self, queue: &Queue) -> Result<()> {
        let move_edits = async || {
            let (directories, cipher) = (self.directories.clone(), queue.cipher.clone());
            let list_files = move || {
                directories.adopt_version_2_edits(&cipher).with_path(&directories.version_2)?;
                list_edit_files(&directories.version_3).with_path(&directories.version_3)
            };
            let mut editors = BTreeMap::<String, Vec<(PathBuf, Header)>>::new();
            for path in run_blocking(list_files).await? {
                let (name, header) = parse_file_name(&path)?;
                editors.entry(format!("{}{name}", queue.earlier_prefix)).or_default().push((path, header));
            }
            for (key, files) in editors {
                move_last_edit(queue, &key, files).await?;
            }
            Ok(())
        };
        self.completion.get_or_try_init(move_edits).await.copied()
    }

    /// Fails if [`Self::move_edits`] has left an edit of version 2.
    pub async fn check_version_2_edits(&self) -> Result<()> {
        let directory = self.directories.version_2.clone();
        match run_blocking(move || list_edit_files(&directory).with_path(&directory)).await?.first() {
            Some(path) => Err(FileError::InvalidInput(format!(
                "an earlier release queued {}, which is damaged or may be for another owner's bucket; move it to {} and \
                 restart to save it in this one",
                path.display(),
                self.directories.version_3.display()
            ))),
            None => Ok(()),
        }
    }
}

impl Directories {
    /// Moves the edits of version 2 to `version_3`, unless the caches show that they may be for another owner's bucket.
    fn adopt_version_2_edits(&self, cipher: &BlobCipher) -> io::Result<()> {
        let paths = list_edit_files(&self.version_2)?;
        if paths.is_empty() || self.has_version_2_cache_of_other_owner()? {
            return Ok(());
        }
        create_private_directory(&self.version_3)?;
        let is_readable = |path: &PathBuf| {
            fs::read(path).is_ok_and(|bytes| decrypt_edit(cipher, EARLIER_FORMAT_VERSION, &bytes).is_some())
        };
        for path in paths.into_iter().filter(is_readable) {
            for path in [path.with_extension(ATTEMPT_EXTENSION), path] {
                let name = path.file_name().expect("the path is of a directory entry");
                allow_missing(fs::rename(&path, self.version_3.join(name)))?;
            }
        }
        sync_directory(&self.version_3).and_then(|()| sync_directory(&self.version_2))
    }

    fn has_version_2_cache_of_other_owner(&self) -> io::Result<bool> {
        let (Some(directory), BucketAccess { owner, bucket_index, .. }) = (&self.state, &self.access) else {
            return Ok(false);
        };
        let (mut names, name_length) =
            (list_names(directory, "cache-")?, get_version_2_name(&self.access.bucket()).len());
        names.retain(|name| name.len() == name_length);
        for index in bucket_index.saturating_sub(MAX_INDEX_DISTANCE)..=bucket_index.saturating_add(MAX_INDEX_DISTANCE) {
            names.remove(&get_version_2_name(&BucketId::derive(owner, index)));
        }
        Ok(!names.is_empty())
    }
}

/// Stores the last of one editor's `files` under `key`, also if it is damaged, and then removes them in order.
async fn move_last_edit(queue: &Queue, key: &str, files: Vec<(PathBuf, Header)>) -> Result<()> {
    let (paths, mut headers): (Vec<_>, Vec<_>) = files.into_iter().unzip();
    let Some((path, mut header)) = paths.last().cloned().zip(headers.pop()) else { return Ok(()) };
    let index = header.index;
    let read_value = move || -> Result<_> {
        // The marker is removed last, so it is read first.
        header.has_version_2_attempt = path.with_extension(ATTEMPT_EXTENSION).try_exists().with_path(&path)?;
        let ciphertext = allow_missing(fs::read(&path)).with_path(&path)?;
        Ok(ciphertext.map(|ciphertext| [encode(&header), ciphertext].concat()))
    };
    // Without the file, another process has moved the edit.
    if let Some(value) = run_blocking(read_value).await? {
        queue.insert_value(key, index, value.into()).await?;
    }
    let remove_files = |path: &PathBuf| {
        for path in [path.clone(), path.with_extension(ATTEMPT_EXTENSION)] {
            allow_missing(fs::remove_file(&path))?;
            sync_directory(path.parent().expect("the path is of a directory entry"))?;
        }
        Ok(())
    };
    run_blocking(move || paths.iter().try_for_each(|path| remove_files(path).with_path(path))).await
}

/// Returns `PATH-EDITOR`, and the header of the file's edit.
fn parse_file_name(path: &Path) -> Result<(String, Header)> {
    let parse_name = || {
        let words = path.file_stem()?.to_str()?.split('-').map(|word| u64::from_str_radix(word, 16).ok());
        let [path_hash, editor, index, depth] = words.pad_using(4, |_| Some(0)).collect_array()?;
        let header =
            Header { version: EARLIER_FORMAT_VERSION, index: index?, depth: depth?, has_version_2_attempt: false };
        Some((format!("{:016x}-{:016x}", path_hash?, editor?), header))
    };
    parse_name().ok_or_else(|| {
        FileError::InvalidInput(format!(
            "{} does not have the name of a queued edit; move it elsewhere",
            path.display()
        ))
    })
}

fn list_names(directory: &Path, prefix: &str) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for file in allow_missing(fs::read_dir(directory))?.into_iter().flatten() {
        names.extend(file?.file_name().into_string().ok().filter(|name| name.starts_with(prefix)));
    }
    Ok(names)
}

/// An editor's later edits sort last.
fn list_edit_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = list_names(directory, "")?.into_iter().map(|name| directory.join(name));
    Ok(paths.filter(|path| path.extension() == Some(EDIT_EXTENSION.as_ref())).collect())
}

fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}
