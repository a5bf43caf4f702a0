//! Lists a local tree without following the symbolic links in it.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::{Fingerprint, PARTIAL_FILE_PREFIX, PathMapping, SkipReason, Skipped};
use crate::files::error::{FileError, IoContext, Result};
use crate::files::record::MODE_MASK;
use crate::files::{Content, Node, VaultPath};

#[derive(Clone)]
pub(in crate::files) struct LocalItem {
    /// A regular file's list of chunks is empty until the file is read.
    pub node: Node,
    pub fingerprint: Fingerprint,
}

pub(in crate::files) struct LocalTree {
    pub mapping: PathMapping,
    pub items: BTreeMap<VaultPath, LocalItem>,
    skipped: BTreeMap<VaultPath, SkipReason>,
}

impl LocalTree {
    /// Lists `mapping.local`, which is followed if it is a link, and everything below it.
    pub fn scan(mapping: &PathMapping, excluded_directory: Option<&Path>) -> Result<Self> {
        let local = fs::canonicalize(&mapping.local).with_path(&mapping.local)?;
        let root_metadata = fs::metadata(&local).with_path(&local)?;
        let get_identity = |metadata: &Metadata| (metadata.dev(), metadata.ino());
        let excluded = excluded_directory.and_then(|path| fs::metadata(path).ok()).as_ref().map(get_identity);
        let mapping = PathMapping { local, remote: mapping.remote.clone() };
        let mut pending = vec![(mapping.remote.clone(), root_metadata)];
        let mut tree = Self { mapping, items: BTreeMap::new(), skipped: BTreeMap::new() };
        while let Some((path, metadata)) = pending.pop() {
            let result = match Some(get_identity(&metadata)) == excluded {
                true => Err(SkipReason::Excluded),
                false => tree.scan_path(&path, &metadata, &mut pending),
            };
            match result {
                Ok(node) => drop(tree.items.insert(path, LocalItem { node, fingerprint: Fingerprint::new(&metadata) })),
                Err(reason) if path == tree.mapping.remote => {
                    return Err(FileError::InvalidInput(format!(
                        "cannot store {}: {reason}",
                        tree.mapping.local.display()
                    )));
                }
                Err(reason) => tree.skip_path(path, reason),
            }
        }
        Ok(tree)
    }

    pub fn skip_path(&mut self, path: VaultPath, reason: SkipReason) {
        self.items.remove(&path);
        self.skipped.insert(path, reason);
    }

    /// Returns true if the local state of `path` is unknown, because it or an ancestor was skipped.
    pub fn is_skipped(&self, path: &VaultPath) -> bool {
        !self.skipped.is_empty() && path.list_ancestors().any(|path| self.skipped.contains_key(&path))
    }

    pub fn list_skipped(&self) -> Vec<Skipped> {
        let to_skipped =
            |(path, reason): (_, &SkipReason)| Skipped { path: self.mapping.to_local(path), reason: reason.clone() };
        self.skipped.iter().map(to_skipped).collect()
    }

    /// Returns the node of `path`, and adds its children to `pending`.
    fn scan_path(
        &self,
        path: &VaultPath,
        metadata: &Metadata,
        pending: &mut Vec<(VaultPath, Metadata)>,
    ) -> Result<Node, SkipReason> {
        let to_reason = |error: io::Error| SkipReason::Unreadable(error.to_string());
        let content = if metadata.is_file() {
            Content::File { size: metadata.len(), chunks: Vec::new() }
        } else if metadata.is_dir() {
            pending.extend(self.list_children(path).map_err(to_reason)?);
            Content::Directory
        } else if metadata.is_symlink() {
            let target = fs::read_link(self.mapping.to_local(path)).map_err(to_reason)?;
            Content::Symlink { target: target.into_os_string().into_vec() }
        } else {
            return Err(SkipReason::UnsupportedType);
        };
        Ok(Node { content, mode: metadata.mode() & MODE_MASK, modified: Fingerprint::new(metadata).modified })
    }

    fn list_children(&self, path: &VaultPath) -> io::Result<Vec<(VaultPath, Metadata)>> {
        let mut children = Vec::new();
        for entry in fs::read_dir(self.mapping.to_local(path))? {
            let entry = entry?;
            let name = entry.file_name();
            if name.as_bytes().starts_with(PARTIAL_FILE_PREFIX.as_bytes()) {
                continue;
            }
            match entry.metadata() {
                Ok(metadata) => children.push((path.join(name.as_bytes()).map_err(io::Error::other)?, metadata)),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(children)
    }
}
