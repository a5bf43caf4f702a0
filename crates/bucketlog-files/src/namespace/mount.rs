//! Translates paths and version numbers between a namespace and one of its buckets.

use bucketlog_client::Bucket;
use bucketlog_proof::policy::KeyAccess;
use futures::{StreamExt, TryStreamExt};

use crate::catalog::RENUMBERING_STEP;
use crate::error::FileError;
use crate::{Attachment, Conflict, FileStream, FileVersion, Item, Vault, VaultPath, Version, WriteReport};

/// One bucket of a [`super::Namespace`]. An *inner* path or version number is the bucket's, and an *outer* one the namespace's.
#[derive(Clone)]
pub struct Mount {
    /// The bucket's files.
    pub vault: Vault,
    /// `None` for the user's vault.
    pub attachment: Option<Attachment>,
    /// `None` for the user's vault, and in an archive.
    pub bucket: Option<Bucket>,
    pub(super) bucket_index: u32,
    pub(super) version_offset: u64,
}

impl Mount {
    pub(super) fn for_vault(vault: Vault) -> Self {
        Self { vault, attachment: None, bucket: None, bucket_index: 0, version_offset: 0 }
    }

    /// Returns the outer path of the bucket's root.
    pub fn get_root(&self) -> VaultPath {
        self.attachment.as_ref().map(|attachment| attachment.path.clone()).unwrap_or_default()
    }

    /// `path` must be within [`Self::get_root`].
    pub fn to_inner_path(&self, path: &VaultPath) -> VaultPath {
        path.strip_prefix(&self.get_root())
    }

    /// Reverses [`Self::to_inner_path`].
    pub fn to_outer_path(&self, path: &VaultPath) -> VaultPath {
        path.add_prefix(&self.get_root())
    }

    /// A number from before the folder was shared becomes 0, at which the bucket is empty. One from before a move has
    /// renumbered the folder keeps its meaning.
    pub fn to_inner_number(&self, number: u64) -> u64 {
        let earlier_offset = self.version_offset % RENUMBERING_STEP;
        number.checked_sub(self.version_offset).unwrap_or(number.saturating_sub(earlier_offset))
    }

    /// Reverses [`Self::to_inner_number`].
    pub fn to_outer_number(&self, number: u64) -> u64 {
        number.saturating_add(self.version_offset)
    }

    /// Translates both paths.
    pub fn to_outer_conflict(&self, Conflict { path, copy }: &Conflict) -> Conflict {
        Conflict { path: self.to_outer_path(path), copy: self.to_outer_path(copy) }
    }

    /// Translates the path and the version number in `error`.
    pub fn to_outer_error(&self, error: FileError) -> FileError {
        match error {
            FileError::NotFound { path } => FileError::NotFound { path: self.to_outer_path(&path) },
            FileError::ChangingFolder { path } if path.is_root() => FileError::ChangingFolder { path: self.get_root() },
            FileError::ContentDeleted { path, version } => {
                FileError::ContentDeleted { path: self.to_outer_path(&path), version: self.to_outer_number(version) }
            }
            error => self.convert_replacement(error),
        }
    }

    /// Callers take the index in a [`FileError::BucketReplaced`] for the vault's, so that of a share must not reach them.
    pub(super) fn convert_replacement(&self, error: FileError) -> FileError {
        match (error, &self.attachment) {
            (FileError::BucketReplaced { .. }, Some(attachment)) => {
                FileError::ShareReplaced { path: attachment.path.clone() }
            }
            (error, _) => error,
        }
    }

    /// Fails for a read-only member, as of the last replay.
    pub(super) fn check_write_access(&self) -> Result<(), FileError> {
        let access = self.vault.0.state.read().policy().get_access(&self.vault.0.signing_key.public_key());
        let is_read_only = self.attachment.is_some() && access == Some(KeyAccess::Read);
        if is_read_only { Err(FileError::ReadOnlyShare { path: self.get_root() }) } else { Ok(()) }
    }

    pub(super) fn to_outer_item(&self, Item { path, version, node }: Item) -> Item {
        Item { path: self.to_outer_path(&path), version: self.to_outer_number(version), node }
    }

    pub(super) fn to_outer_version(&self, (path, version): (VaultPath, Version)) -> (VaultPath, Version) {
        let [number, write_number] = [version.number, version.write_number].map(|number| self.to_outer_number(number));
        let source_number = version.source_number.map(|number| self.to_outer_number(number));
        (self.to_outer_path(&path), Version { number, write_number, source_number, ..version })
    }

    pub(super) fn to_outer_file_version(&self, version: FileVersion) -> FileVersion {
        FileVersion { number: self.to_outer_number(version.number), ..version }
    }

    /// A base from before the folder was shared becomes the current version, if that has its contents.
    pub(super) fn to_inner_base(&self, path: &VaultPath, base: Option<FileVersion>) -> Option<FileVersion> {
        let base = base?;
        match base.number.checked_sub(self.version_offset) {
            Some(number) => Some(FileVersion { number, ..base }),
            None => Some(FileVersion { number: self.vault.get_item(path)?.version, ..base }),
        }
    }

    pub(super) fn into_outer_stream(self, file: FileStream) -> FileStream {
        let version = self.to_outer_file_version(file.version);
        FileStream { version, chunks: file.chunks.map_err(move |error| self.to_outer_error(error)).boxed(), ..file }
    }

    pub(super) fn to_outer_report(&self, WriteReport { version, conflicts }: WriteReport) -> WriteReport {
        let conflicts = conflicts.iter().map(|conflict| self.to_outer_conflict(conflict)).collect();
        WriteReport { version: self.to_outer_file_version(version), conflicts }
    }
}
