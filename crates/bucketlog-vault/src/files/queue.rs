//! The directory of queued edits. It belongs to one owner's buckets on one network, so it survives an import.
//!
//! Each edit is one immutable file, which is removed once it is saved or a later edit of its editor is durable.
//! Replay ignores a repeated edit, so processes share the directory without locks.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, NetworkId, decode, encode};
use bytes::Bytes;

use super::cache::has_version_2_cache_of_other_owner;
use super::contents::compute_content_id;
use super::error::{FileError, IoContext, Result};
use super::record::hash_chunk;
use super::{ContentId, EditId, Timestamp, VaultOptions, VaultPath};
use crate::atomic_file::{PRIVATE_MODE, create_file, create_private_directory, sync_directory};
use crate::{BlobCipher, BucketAccess, ENVELOPE_OVERHEAD_BYTES, Keys, MAX_PLAINTEXT_BYTES};

const EDIT_EXTENSION: &str = "edit";
/// In version 2, an empty file with this extension shows that the edit of the same name may be saved already.
const ATTEMPT_EXTENSION: &str = "sent";
/// Exceeds every [`QueuedEdit::depth`] of version 2, whose file names have none.
const FIRST_DEPTH: u64 = 1 << 32;

pub(super) struct Queue {
    directory: PathBuf,
    /// The parent of `directory`, where version 2 kept the edits of all owners.
    shared_directory: PathBuf,
    cipher: BlobCipher,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct QueuedEdit {
    pub id: EditId,
    pub path: VaultPath,
    /// The contents that the editor opened. Unlike a version number, they have the same meaning after an import.
    pub base: Option<ContentId>,
    /// Exceeds that of each edit of `path` that was in the queue when this one was added.
    pub depth: u64,
    pub modified: Timestamp,
    /// `None` if the file is missing or removed.
    pub contents: Option<Bytes>,
    /// A bucket, and a size of its log that precedes the editor's first edit. Version 2 has none.
    pub origin: Option<(BucketId, u64)>,
    /// For a removal, the last contents that the editor had. Version 2 has none.
    pub removed: Option<ContentId>,
}

impl Queue {
    /// Returns `None` if `options` have no directory.
    pub fn open(
        options: &VaultOptions,
        keys: &Keys,
        access: &BucketAccess,
        network: Option<NetworkId>,
    ) -> Option<Self> {
        let shared_directory =
            options.tree_state_directory.as_ref().or(options.state_directory.as_ref())?.join("queue");
        let name = format!("{:.32}", hash_tagged("bucketlog/queue/3", &(network, access.owner)));
        Some(Self { directory: shared_directory.join(name), shared_directory, cipher: keys.create_local_cipher() })
    }

    /// Takes over the edits of version 2, unless `state_directory` shows that they may be for another owner's bucket.
    pub fn adopt_version_2_edits(&self, state_directory: Option<&Path>, access: &BucketAccess) -> Result<()> {
        let adopt_edits = || {
            let paths = list_edit_paths(&self.shared_directory, "")?;
            let is_ambiguous = |directory| has_version_2_cache_of_other_owner(directory, access);
            if paths.is_empty() || state_directory.map_or(Ok(false), is_ambiguous)? {
                return Ok(());
            }
            create_private_directory(&self.directory)?;
            for path in paths.into_iter().filter(|path| self.load_edit(path).is_ok()) {
                for path in [path.with_extension(ATTEMPT_EXTENSION), path] {
                    let name = path.file_name().expect("the path is of a directory entry");
                    ignore_missing_file(fs::rename(&path, self.directory.join(name)))?;
                }
            }
            sync_directory(&self.directory).and_then(|()| sync_directory(&self.shared_directory))
        };
        adopt_edits().with_path(&self.shared_directory)
    }

    /// Fails if [`Self::adopt_version_2_edits`] has left any.
    pub fn check_version_2_edits(&self) -> Result<()> {
        match list_edit_paths(&self.shared_directory, "").with_path(&self.shared_directory)?.first() {
            Some(path) => Err(FileError::InvalidInput(format!(
                "an earlier release queued {}, which is damaged or may be for another owner's bucket; move it to {} to \
                 save it in this one",
                path.display(),
                self.directory.display()
            ))),
            None => Ok(()),
        }
    }

    /// Adds `edit` durably after all queued edits of its path, and removes the earlier ones of its editor.
    pub fn store_edit(&self, edit: &mut QueuedEdit) -> Result<()> {
        let names = list_names(&self.directory, &get_name_prefix(&edit.path)).with_path(&self.directory)?;
        let parse_depth = |name: &String| u64::from_str_radix(name.split(['-', '.']).nth(3)?, 16).ok();
        edit.depth = names.iter().filter_map(parse_depth).max().map_or(FIRST_DEPTH, |depth| depth.saturating_add(1));
        let mut bytes = Vec::new();
        for piece in encode(edit).chunks(MAX_PLAINTEXT_BYTES) {
            bytes.extend(self.cipher.encrypt_blob(piece)?);
        }
        let path = self.get_path(edit);
        create_private_directory(&self.directory)
            .and_then(|()| create_file(&path, &bytes, PRIVATE_MODE))
            .with_path(&path)?;
        self.remove_files(&edit.get_editor_prefix(), |name| *name < *edit.get_file_name())
    }

    /// Returns the last edit of each editor of `path`, or of all paths. Those of one path are in the order of queueing.
    pub fn load_edits(&self, path: Option<&VaultPath>) -> Result<Vec<Result<QueuedEdit>>> {
        let prefix = path.map(get_name_prefix).unwrap_or_default();
        'listing: loop {
            let (mut edits, mut editors) = (Vec::new(), BTreeSet::new());
            for path in list_edit_paths(&self.directory, &prefix).with_path(&self.directory)?.into_iter().rev() {
                match self.load_edit(&path) {
                    Ok(edit) => edits.extend(editors.insert(edit.id.editor).then_some(Ok(edit))),
                    // A later edit may have replaced it since the listing.
                    Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => continue 'listing,
                    result => edits.push(result.with_path(&path)),
                }
            }
            edits.sort_by_key(|edit| edit.as_ref().ok().map(|edit| (edit.depth, edit.modified)));
            return Ok(edits);
        }
    }

    pub fn contains_edit(&self, edit: &QueuedEdit) -> Result<bool> {
        self.get_path(edit).try_exists().with_path(&self.directory)
    }

    /// Returns true if a program of version 2 has begun to save `edit`.
    pub fn has_version_2_attempt(&self, edit: &QueuedEdit) -> bool {
        self.get_path(edit).with_extension(ATTEMPT_EXTENSION).exists()
    }

    /// Durably removes `edit` and the earlier ones of its editor.
    pub fn remove_edit(&self, edit: &QueuedEdit) -> Result<()> {
        let last_name = edit.get_file_name();
        self.remove_files(&edit.get_editor_prefix(), |name| *name < *last_name || name.starts_with(&last_name))?;
        sync_directory(&self.directory).with_path(&self.directory)
    }

    /// Durably removes all edits of `path`.
    pub fn remove_edits(&self, path: &VaultPath) -> Result<()> {
        self.remove_files(&get_name_prefix(path), |_| true)?;
        ignore_missing_file(sync_directory(&self.directory)).with_path(&self.directory)
    }

    fn remove_files(&self, prefix: &str, is_selected: impl Fn(&str) -> bool) -> Result<()> {
        let names = list_names(&self.directory, prefix).with_path(&self.directory)?;
        let mut paths = names.iter().filter(|name| is_selected(name)).map(|name| self.directory.join(name));
        paths.try_for_each(|path| ignore_missing_file(fs::remove_file(&path)).with_path(&path))
    }

    fn get_path(&self, edit: &QueuedEdit) -> PathBuf {
        self.directory.join(edit.get_file_name()).with_extension(EDIT_EXTENSION)
    }

    fn load_edit(&self, path: &Path) -> io::Result<QueuedEdit> {
        let mut bytes = Vec::new();
        for blob in fs::read(path)?.chunks(MAX_PLAINTEXT_BYTES + ENVELOPE_OVERHEAD_BYTES) {
            bytes.extend(self.cipher.decrypt_blob(blob).map_err(io::Error::other)?);
        }
        // Version 2 ends before `origin` and `removed`, whose `None` is the byte 0.
        decode(&bytes).or_else(|_| decode(&[&bytes[..], &[0, 0]].concat())).map_err(io::Error::other)
    }
}

impl QueuedEdit {
    pub fn get_content_id(&self) -> Option<ContentId> {
        self.contents.as_ref().map(compute_content_id)
    }

    fn get_editor_prefix(&self) -> String {
        format!("{}{:016x}-", get_name_prefix(&self.path), self.id.editor)
    }

    /// The names of one path, and those of one editor, have a common prefix. An editor's later edits sort last.
    fn get_file_name(&self) -> String {
        let depth = self.origin.map(|_| format!("-{:x}", self.depth)).unwrap_or_default();
        format!("{}{:016x}{depth}", self.get_editor_prefix(), self.id.index)
    }
}

fn get_name_prefix(path: &VaultPath) -> String {
    format!("{:.16}-", hash_chunk(path.as_bytes()))
}

pub(super) fn list_names(directory: &Path, prefix: &str) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for file in directory.try_exists()?.then(|| fs::read_dir(directory)).transpose()?.into_iter().flatten() {
        names.extend(file?.file_name().into_string().ok().filter(|name| name.starts_with(prefix)));
    }
    Ok(names)
}

fn list_edit_paths(directory: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let names = list_names(directory, prefix)?.into_iter().filter(|name| name.ends_with(EDIT_EXTENSION));
    Ok(names.map(|name| directory.join(name)).collect())
}

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
