//! Replaces and removes the user's files.
//!
//! No system call unlinks a name only if it still has certain contents. A file is therefore first *displaced* to a name
//! that no editor saves to, and hashed there. It is unlinked only if it is unchanged and the bucket can restore it. A
//! changed or open file gets its name back, and an unrestorable one moves to [`KEPT_DIRECTORY_NAME`].
//!
//! The disk alone tells how to finish an interrupted displacement, so any profile can do that.

use std::ffi::OsStr;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_files::{ContentId, Node, VaultPath};
use rustix::fs::{OFlags, RenameFlags};

use super::disk::{
    create_directory, is_unchanged, open_parent, read_node, rename_to_copy, rename_to_unused, rename_with, unlink_path,
};
use super::lease::has_writer;
use super::link::was_linked;
use super::{LocalItem, OWNER_ACCESS, UnflushedPaths, check_fault, install_item, open_path, read_clock};
use crate::frames::{encode_frame, parse_frame};

/// Holds the replaced and removed files that the bucket cannot restore. It is never transferred.
pub(super) const KEPT_DIRECTORY_NAME: &str = ".bucketlog-kept";
/// Lists the unfinished [`Replacement`]s of a staging directory.
pub(super) const MANIFEST_NAME: &str = "replacements";
/// A file that is being removed has this prefix, its expected [`ContentId`] in hex, and its name. Unlike a staging
/// directory, that needs no free space.
const REMOVAL_PREFIX: &str = ".bucketlog-removed-";
/// Of the displaced file beside its staged replacement, on a file system that cannot exchange them.
const DISPLACED_EXTENSION: &str = "old";
const MAX_NAME_BYTES: usize = 255;

/// A local file that a transfer has renamed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalCopy {
    /// The path that the file had.
    pub path: PathBuf,
    /// Its new path.
    pub copy: PathBuf,
}

/// A staged file that may have been exchanged with the user's.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Replacement {
    /// Both paths are relative to the staging directory's parent, which their type cannot leave.
    pub staged_path: VaultPath,
    pub path: VaultPath,
    pub staged_id: ContentId,
    pub expected_id: ContentId,
    pub is_restorable: bool,
}

/// The displacements of one pass.
pub(crate) struct Displacer {
    /// The name of the pass's subdirectory of [`KEPT_DIRECTORY_NAME`].
    subdirectory_name: String,
    pub kept_files: Vec<LocalCopy>,
    /// True if a displaced file has returned to the tree, so that the scan is outdated.
    pub has_returned_file: bool,
}

impl Displacer {
    pub fn new() -> Self {
        Self { subdirectory_name: generate_subdirectory_name(), kept_files: Vec::new(), has_returned_file: false }
    }

    /// Lets the pass keep a second file of the same path.
    pub fn start_subdirectory(&mut self) {
        self.subdirectory_name = generate_subdirectory_name();
    }

    /// Removes the file or link `path` if it equals `expected`, and returns true if it did. With `kept_root`, an
    /// ancestor on the same mount, the file is kept there.
    pub fn remove_file(&mut self, path: &Path, expected: &Node, kept_root: Option<&Path>) -> io::Result<bool> {
        if !is_unchanged(path, Some(expected))? {
            return Ok(false);
        }
        let displaced_path = match kept_root {
            Some(root) => self.create_kept_path(root, path)?,
            None => get_removal_path(path, expected.content.compute_id()),
        };
        match rename_to_unused(path, &displaced_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            result => result?.then_some(()).ok_or(ErrorKind::AlreadyExists)?,
        }
        if may_have_changed(&displaced_path, expected) {
            return self.return_file(&displaced_path, path).map(|()| false);
        }
        match kept_root {
            Some(_) => self.kept_files.push(LocalCopy { path: path.into(), copy: displaced_path }),
            // Otherwise the next pass unlinks it.
            None => drop(unlink_path(&displaced_path, false)),
        }
        Ok(true)
    }

    /// Finishes an interrupted [`Self::remove_file`], if `displaced_path` is from one.
    pub fn finish_removal(&mut self, displaced_path: &Path) -> io::Result<()> {
        let Some((expected_id, name)) = displaced_path.file_name().and_then(parse_removal_name) else { return Ok(()) };
        match read_content_id(displaced_path)? {
            None => Ok(()),
            Some(content_id) if content_id == expected_id && !has_writer(displaced_path) => {
                unlink_path(displaced_path, false)
            }
            Some(_) => self.return_file(displaced_path, &displaced_path.with_file_name(name)),
        }
    }

    /// Moves the files that must not be unlinked out of `staging_directory`, and removes its manifest.
    pub fn finish_replacements(&mut self, staging_directory: &Path) -> io::Result<()> {
        let (manifest_path, mut bytes) = (staging_directory.join(MANIFEST_NAME), Vec::new());
        match LocalItem::open(&manifest_path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => return Ok(()),
            result => result?.read_to_end(&mut bytes)?,
        };
        // No replacement starts before the whole manifest is durable.
        let replacements: Vec<Replacement> = parse_frame(&bytes).map(|(value, _)| value).unwrap_or_default();
        let root = staging_directory.parent().unwrap_or(staging_directory);
        for Replacement { staged_path, path, staged_id, expected_id, is_restorable } in replacements {
            let [staged_path, path] = [staged_path, path].map(|path| root.join(OsStr::from_bytes(path.as_bytes())));
            let (mut displaced_path, mut content_id) = (staged_path.clone(), read_content_id(&staged_path)?);
            let is_staged = content_id == Some(staged_id);
            if is_staged || content_id.is_none() {
                displaced_path.set_extension(DISPLACED_EXTENSION);
                content_id = read_content_id(&displaced_path)?;
            }
            let is_installed = !is_staged || was_linked(&staged_path) || was_linked(&displaced_path);
            let has_parent = open_parent(&path).is_ok();
            match content_id {
                // The user has edited it under its other name, and may have renamed or deleted that.
                Some(id) if id != expected_id && was_linked(&displaced_path) => {
                    let has_other_name = displaced_path.symlink_metadata()?.nlink() > 1;
                    if !has_other_name {
                        self.keep_file(&displaced_path, root, &path)?;
                    }
                }
                Some(id) if id != expected_id && has_parent => {
                    self.return_file(&displaced_path, &path)?;
                }
                Some(id) if id != expected_id => self.keep_file(&displaced_path, root, &path)?,
                Some(_) if !is_installed && has_parent && install_item(&displaced_path, &path)? => {
                    self.has_returned_file = true;
                }
                Some(_) if !is_restorable => self.keep_file(&displaced_path, root, &path)?,
                _ => {}
            }
        }
        unlink_path(&manifest_path, false)
    }

    /// Renames `displaced_path` to `path`, or to a conflict copy if `path` exists.
    fn return_file(&mut self, displaced_path: &Path, path: &Path) -> io::Result<()> {
        if !install_item(displaced_path, path)? {
            rename_to_copy(displaced_path, path)?;
        }
        self.has_returned_file = true;
        Ok(())
    }

    fn keep_file(&mut self, displaced_path: &Path, root: &Path, path: &Path) -> io::Result<()> {
        let mut copy = self.create_kept_path(root, path)?;
        if !rename_to_unused(displaced_path, &copy)? {
            copy = rename_to_copy(displaced_path, &copy)?;
        }
        self.kept_files.push(LocalCopy { path: path.into(), copy });
        Ok(())
    }

    /// Returns where `path`, a descendant of `root`, is kept, after creating the ancestors.
    fn create_kept_path(&self, root: &Path, path: &Path) -> io::Result<PathBuf> {
        let mut kept_path = root.join(KEPT_DIRECTORY_NAME);
        for name in Path::new(&self.subdirectory_name).iter().chain(path.strip_prefix(root).map_err(io::Error::other)?)
        {
            match create_directory(&kept_path, OWNER_ACCESS) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => kept_path.push(name),
            }
        }
        Ok(kept_path)
    }
}

/// Stores the manifest of `staging_directory` durably. [`Displacer::finish_replacements`] must follow.
pub(crate) fn begin_replacements(staging_directory: &Path, replacements: &[Replacement]) -> io::Result<()> {
    let (path, mut unflushed_paths) = (staging_directory.join(MANIFEST_NAME), UnflushedPaths::default());
    check_fault()?;
    open_path(&path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?.write_all(&encode_frame(&replacements))?;
    unflushed_paths.add_path(&path);
    unflushed_paths.flush()
}

/// Replaces the file or link `path` if it equals `expected`, and returns true if it did. The manifest must list it.
pub(crate) fn replace_file(staged_path: &Path, path: &Path, expected: &Node, is_restorable: bool) -> io::Result<bool> {
    if !is_unchanged(path, Some(expected))? {
        return Ok(false);
    }
    let has_changed = |displaced_path: &Path| may_have_changed(displaced_path, expected);
    let exchange_files = || rename_with(staged_path, path, RenameFlags::EXCHANGE);
    let displaced_path = match exchange_files() {
        Ok(()) if has_changed(staged_path) => return Ok(exchange_files().is_err()),
        Ok(()) => staged_path.to_owned(),
        // NFS and some FUSE file systems lack the flag.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            let displaced_path = staged_path.with_extension(DISPLACED_EXTENSION);
            rename_with(path, &displaced_path, RenameFlags::empty())?;
            if has_changed(&displaced_path) {
                return install_item(&displaced_path, path).map(|_| false);
            }
            if !install_item(staged_path, path)? {
                return Ok(false);
            }
            displaced_path
        }
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        Err(error) => return Err(error),
    };
    if is_restorable {
        // Otherwise it is removed with the staging directory.
        unlink_path(&displaced_path, false).ok();
    }
    Ok(true)
}

/// Returns true if the item with `content_id` is no longer at `staged_path`, or was linked at `path`. A directory is never
/// exchanged.
pub(crate) fn is_installed(staged_path: &Path, path: &Path, content_id: ContentId) -> io::Result<bool> {
    Ok(read_inode(path).is_some_and(|inode| Some(inode) == read_inode(staged_path))
        || was_linked(staged_path)
        || read_node(staged_path)?.is_none_or(|node| !node.is_directory() && node.content.compute_id() != content_id))
}

/// Gives `path` back to the file that [`replace_file`] has displaced without installing `staged_path`, if there is one.
/// Returns false if the user has created another item there or removed the parent meanwhile.
pub(crate) fn undo_displacement(staged_path: &Path, path: &Path) -> io::Result<bool> {
    let displaced_path = staged_path.with_extension(DISPLACED_EXTENSION);
    match read_inode(&displaced_path) {
        Some(inode) if Some(inode) != read_inode(path) && !was_linked(&displaced_path) => {
            Ok(open_parent(path).is_ok() && install_item(&displaced_path, path)?)
        }
        _ => Ok(true),
    }
}

/// No program can open a displaced file any more, so it is final if it has no writer.
fn may_have_changed(displaced_path: &Path, expected: &Node) -> bool {
    has_writer(displaced_path) || !is_unchanged(displaced_path, Some(expected)).unwrap_or(false)
}

fn read_inode(path: &Path) -> Option<(u64, u64)> {
    path.symlink_metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

fn generate_subdirectory_name() -> String {
    format!("{}-{:08x}", read_clock().seconds, rand::random::<u32>())
}

fn read_content_id(path: &Path) -> io::Result<Option<ContentId>> {
    Ok(read_node(path)?.map(|node| node.content.compute_id()))
}

fn get_removal_path(path: &Path, content_id: ContentId) -> PathBuf {
    let prefix = format!("{REMOVAL_PREFIX}{:016x}", u64::from_be_bytes(content_id.0));
    let (name, max_length) = (path.file_name().unwrap_or_default().as_bytes(), MAX_NAME_BYTES - prefix.len());
    let length = str::from_utf8(name).map_or(name.len().min(max_length), |name| name.floor_char_boundary(max_length));
    path.with_file_name(OsStr::from_bytes(&[prefix.as_bytes(), &name[..length]].concat()))
}

/// Returns the expected contents and the original name of a file that is being removed.
pub(super) fn parse_removal_name(name: &OsStr) -> Option<(ContentId, &OsStr)> {
    let (digits, name) = name.as_bytes().strip_prefix(REMOVAL_PREFIX.as_bytes())?.split_at_checked(16)?;
    let content_id = ContentId(u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?.to_be_bytes());
    (!matches!(name, b"" | b"." | b"..")).then_some((content_id, OsStr::from_bytes(name)))
}
