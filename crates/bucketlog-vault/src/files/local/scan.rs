//! Lists a local tree without following symbolic links.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::identity::{Mount, is_within_resolution, read_clock};
use super::ignore::{IGNORE_FILE_NAME, IgnoreRules};
use super::staging::is_staging_name;
use super::{DirectoryId, Fingerprint, PathMapping, SkipReason, Skipped};
use crate::files::error::{IoContext, Result};
use crate::files::record::MODE_MASK;
use crate::files::{Content, Node, Timestamp, VaultPath};

#[derive(Clone)]
pub(in crate::files) struct LocalItem {
    /// A regular file's list of chunks is empty until the file is read.
    pub node: Node,
    pub fingerprint: Fingerprint,
    /// True for a regular file that cannot change without a new fingerprint, once it is flushed, and for a
    /// directory that can hold such files.
    pub is_cacheable: bool,
    /// Set for a mount point.
    pub mount: Option<Box<DirectoryId>>,
}

impl LocalItem {
    /// Returns `None` for a socket, pipe or device.
    pub fn read(path: &Path, metadata: &Metadata) -> io::Result<Option<Self>> {
        let content = if metadata.is_file() {
            Content::File { size: metadata.len(), chunks: Vec::new() }
        } else if metadata.is_dir() {
            Content::Directory
        } else if metadata.is_symlink() {
            Content::Symlink { target: fs::read_link(path)?.into_os_string().into_vec() }
        } else {
            return Ok(None);
        };
        let fingerprint = Fingerprint::new(metadata);
        let node = Node { content, mode: metadata.mode() & MODE_MASK, modified: fingerprint.modified };
        Ok(Some(Self { node, fingerprint, is_cacheable: false, mount: None }))
    }

    pub fn is_unread(&self) -> bool {
        self.node.size() > 0 && self.node.chunks().is_empty()
    }
}

/// The paths that a scan lists.
pub(in crate::files) enum Selection {
    /// All that no ignore rule matches.
    Unignored {
        includes_editor_rules: bool,
    },
    Paths(BTreeSet<VaultPath>),
}

pub(in crate::files) struct LocalTree {
    pub mapping: PathMapping,
    pub items: BTreeMap<VaultPath, LocalItem>,
    /// The staging directories of running or killed downloads.
    pub staging_paths: Vec<PathBuf>,
    /// The roots of the subtrees whose state is unknown. An ignored path has no reason.
    skipped: BTreeMap<VaultPath, Option<SkipReason>>,
    selection: Selection,
    rules: IgnoreRules,
}

impl LocalTree {
    /// Lists `mapping.local`, if it exists, and the selected paths below it.
    pub fn scan(mapping: &PathMapping, selection: Selection, excluded_directory: Option<&Path>) -> Result<Self> {
        let mut rules = IgnoreRules::default();
        rules.includes_editor_rules = matches!(selection, Selection::Unignored { includes_editor_rules: true });
        let (items, skipped, root) = (BTreeMap::new(), BTreeMap::new(), &mapping.local);
        let mut scan = Scan {
            tree: Self { mapping: mapping.clone(), items, staging_paths: Vec::new(), skipped, selection, rules },
            excluded: excluded_directory.and_then(|path| path.metadata().ok()).map(|item| (item.dev(), item.ino())),
            start_time: read_clock(),
            items: Vec::new(),
            directories: Vec::new(),
        };
        let parent_mount = Mount::read(root.parent().unwrap_or(root), None).with_path(root)?;
        scan.add_entry(mapping.remote.clone(), root, root.symlink_metadata(), parent_mount);
        while let Some((path, item, parent_mount)) = scan.directories.pop() {
            match scan.list_directory(&path, parent_mount) {
                Ok(mount) => scan.items.push((path, LocalItem { mount, ..item })),
                Err(error) => scan.tree.skip_path(path, SkipReason::from(error)),
            }
        }
        let tree = Self { items: scan.items.into_iter().collect(), ..scan.tree };
        tree.check_mounts().map(|()| tree)
    }

    /// Removes `path` and its descendants, and marks their state as unknown.
    pub fn skip_path(&mut self, path: VaultPath, reason: SkipReason) {
        self.items.remove(&path);
        self.items.extract_if(path.get_descendant_range(), |_, _| true).for_each(drop);
        self.skipped.insert(path, Some(reason));
    }

    /// Like [`Self::skip_path`] for a path without descendants, but nothing is reported.
    pub fn ignore_path(&mut self, path: VaultPath) {
        self.items.remove(&path);
        self.skipped.insert(path, None);
    }

    /// Lists the roots of the skipped and the ignored subtrees.
    pub fn list_unknown_paths(&self) -> impl Iterator<Item = &VaultPath> {
        self.skipped.keys()
    }

    /// Returns true if the scan shows that `path`, which is not among the items, does not exist and is not ignored.
    pub fn is_known_absent(&self, path: &VaultPath, is_directory: bool) -> bool {
        let is_missing = |ancestor: &VaultPath| ancestor == path || !self.items.contains_key(ancestor);
        !path.list_ancestors().take_while(is_missing).any(|ancestor| {
            self.skipped.contains_key(&ancestor) || !self.is_selected(&ancestor, is_directory || ancestor != *path)
        })
    }

    pub fn get_skip_reason(&self, path: &VaultPath) -> Option<&SkipReason> {
        self.skipped.get(path)?.as_ref()
    }

    pub fn list_skipped(&self) -> Vec<Skipped> {
        let to_skipped = |(path, reason): (_, &Option<SkipReason>)| {
            Some(Skipped { reason: reason.clone()?, path: self.mapping.to_local(path) })
        };
        self.skipped.iter().filter_map(to_skipped).collect()
    }

    /// The root and its ancestors sort first, and are always selected.
    fn is_selected(&self, path: &VaultPath, is_directory: bool) -> bool {
        *path <= self.mapping.remote
            || match &self.selection {
                Selection::Unignored { .. } => !self.rules.is_ignored(path, is_directory),
                Selection::Paths(paths) => paths.contains(path),
            }
    }

    /// Fails if a file system has been unmounted since the scan reached it.
    pub fn check_mounts(&self) -> Result<()> {
        let mut mounts = self.items.iter().filter_map(|(path, item)| Some((path, item.mount.as_ref()?)));
        mounts.try_for_each(|(path, id)| id.check_directory(&self.mapping.to_local(path)))
    }
}

impl From<io::Error> for SkipReason {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Self::Changing,
            _ => Self::Unreadable(error.to_string()),
        }
    }
}

struct Scan {
    tree: LocalTree,
    /// The device and inode numbers of the excluded directory.
    excluded: Option<(u64, u64)>,
    start_time: Timestamp,
    items: Vec<(VaultPath, LocalItem)>,
    /// The directories that are not listed yet, each with the mount of its parent.
    directories: Vec<(VaultPath, LocalItem, Mount)>,
}

impl Scan {
    /// Adds the children of `path`. Returns its ID if it is a mount point.
    fn list_directory(&mut self, path: &VaultPath, parent_mount: Mount) -> io::Result<Option<Box<DirectoryId>>> {
        let directory = self.tree.mapping.to_local(path);
        let mount = Mount::read(&directory, Some(parent_mount))?;
        let id = if mount.id == parent_mount.id { None } else { Some(Box::new(DirectoryId::read(&directory)?)) };
        let mut children = Vec::new();
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            let name = entry.file_name();
            if name == IGNORE_FILE_NAME && matches!(self.tree.selection, Selection::Unignored { .. }) {
                self.tree.rules.load_file(path, &entry.path())?;
            }
            match is_staging_name(&name) {
                true => self.tree.staging_paths.push(entry.path()),
                false => children.push((path.join(name.as_bytes()).map_err(io::Error::other)?, entry)),
            }
        }
        children.into_iter().for_each(|(child, entry)| self.add_entry(child, &entry.path(), entry.metadata(), mount));
        Ok(id)
    }

    fn add_entry(&mut self, path: VaultPath, local_path: &Path, metadata: io::Result<Metadata>, mount: Mount) {
        if !self.tree.is_selected(&path, metadata.as_ref().is_ok_and(Metadata::is_dir)) {
            self.tree.skipped.insert(path, None);
            return;
        }
        if metadata.as_ref().is_ok_and(|metadata| Some((metadata.dev(), metadata.ino())) == self.excluded) {
            return self.tree.skip_path(path, SkipReason::Excluded);
        }
        match metadata.and_then(|metadata| LocalItem::read(local_path, &metadata)) {
            Ok(Some(item)) if item.node.is_directory() => self.directories.push((path, item, mount)),
            Ok(Some(item)) => {
                let is_recent = is_within_resolution(item.fingerprint.changed, self.start_time);
                let is_cacheable = item.is_unread() && mount.has_writeback && !is_recent;
                self.items.push((path, LocalItem { is_cacheable, ..item }));
            }
            Ok(None) => self.tree.skip_path(path, SkipReason::UnsupportedType),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => self.tree.skip_path(path, error.into()),
        }
    }
}
