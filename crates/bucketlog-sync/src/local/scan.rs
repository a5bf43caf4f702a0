//! Lists a local tree without following symbolic links.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Content, Node, Timestamp, VaultPath};
use bucketlog_vault_core::record::MODE_MASK;
use ignore::gitignore::Gitignore;
use rayon::prelude::*;

use super::displace::KEPT_DIRECTORY_NAME;
use super::identity::{Mount, is_within_resolution, read_clock};
use super::ignore::IgnoreRules;
use super::staging::is_temporary_name;
use super::{DirectoryId, Fingerprint, PathMapping, SkipReason, Skipped};

/// Fewer directories or entries than these are read without other threads.
const DIRECTORIES_PER_TASK: usize = 16;
const ENTRIES_PER_TASK: usize = 512;

#[derive(Clone)]
pub(crate) struct LocalItem {
    /// A regular file's list of chunks is empty until the file is read.
    pub node: Node,
    pub fingerprint: Fingerprint,
    /// True for a regular file that cannot change without a new fingerprint, once it is flushed, and for a
    /// directory that can hold such files.
    pub is_cacheable: bool,
    /// True if the mode may be one that the mount gives to all items.
    pub may_lack_mode: bool,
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
        Ok(Some(Self { node, fingerprint, is_cacheable: false, may_lack_mode: false, mount: None }))
    }

    pub fn is_unread(&self) -> bool {
        self.node.size() > 0 && self.node.chunks().is_empty()
    }
}

/// The paths that a scan lists.
#[derive(Clone)]
pub(crate) enum Selection {
    /// All that no ignore rule matches.
    Unignored {
        includes_editor_rules: bool,
    },
    Paths(BTreeSet<VaultPath>),
    /// All that a state can describe, for the relocation of its bases.
    All,
}

pub(crate) struct LocalTree {
    pub mapping: PathMapping,
    pub items: BTreeMap<VaultPath, LocalItem>,
    /// The staging directories and displaced files of running or killed passes.
    pub staging_paths: Vec<PathBuf>,
    /// The roots of the subtrees whose state is unknown. An ignored path has no reason.
    skipped: BTreeMap<VaultPath, Option<SkipReason>>,
    selection: Selection,
    rules: IgnoreRules,
    /// The shared folders, which are not listed.
    attached_paths: Vec<VaultPath>,
}

impl LocalTree {
    /// Lists `mapping.local`, if it exists, and the selected paths below it.
    pub fn scan(
        mapping: &PathMapping,
        selection: Selection,
        mut rules: IgnoreRules,
        attached_paths: &[VaultPath],
        excluded_directory: Option<&Path>,
    ) -> Result<Self> {
        rules.includes_editor_rules = matches!(selection, Selection::Unignored { includes_editor_rules: true });
        let (items, skipped, root) = (BTreeMap::new(), BTreeMap::new(), &mapping.local);
        let mut tree = Self {
            mapping: mapping.clone(),
            items,
            staging_paths: Vec::new(),
            skipped,
            selection,
            rules,
            attached_paths: attached_paths.to_vec(),
        };
        let excluded = excluded_directory.and_then(|path| path.metadata().ok()).map(|item| (item.dev(), item.ino()));
        let reader = DirectoryReader { excluded, start_time: read_clock() };
        let mount = Mount::read(root.parent().unwrap_or(root), None).with_path(root)?;
        let (mut items, mut directories) = (Vec::new(), Vec::new());
        let root_entry = reader.read_entry(mapping.remote.clone(), root, root.symlink_metadata(), mount);
        tree.add_entries(root_entry.into_iter().collect(), mount, &mut items, &mut directories);
        // A single file is staged beside its destination.
        if directories.is_empty() && matches!(tree.selection, Selection::Paths(_)) {
            let siblings = root.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
            tree.staging_paths
                .extend(siblings.filter(|entry| is_temporary_name(&entry.file_name())).map(|entry| entry.path()));
        }
        while !directories.is_empty() {
            let level = std::mem::take(&mut directories);
            let list_directory = |(path, _, mount): &UnlistedDirectory| reader.list_directory(&tree, path, *mount);
            let listings: Vec<_> = level.par_iter().with_min_len(DIRECTORIES_PER_TASK).map(list_directory).collect();
            for ((path, item, _), listing) in level.into_iter().zip(listings) {
                match listing {
                    Ok(Listing { mount, mount_point_id, rules, staging_paths, entries }) => {
                        rules.into_iter().for_each(|(path, rules)| tree.rules.add_local_file(path, rules));
                        tree.staging_paths.extend(staging_paths);
                        items.push((
                            path,
                            LocalItem {
                                mount: mount_point_id,
                                is_cacheable: mount.has_fingerprints,
                                may_lack_mode: mount.may_lack_modes,
                                ..item
                            },
                        ));
                        tree.add_entries(entries, mount, &mut items, &mut directories);
                    }
                    Err(error) => tree.skip_path(path, error.into()),
                }
            }
        }
        tree.items = items.into_iter().collect();
        for path in attached_paths {
            if tree.is_known_absent(path, true) {
                tree.skip_path(path.clone(), SkipReason::SharedFolder(path.clone()));
            }
        }
        tree.check_mounts().map(|()| tree)
    }

    /// Returns true for a scan of [`Selection::All`].
    pub fn is_complete(&self) -> bool {
        matches!(self.selection, Selection::All)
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
        self.skipped.entry(path).or_default();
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

    /// Returns true if the scan shows that `path` does not exist, and a rule ignores it or an ancestor.
    pub fn is_absent_and_ignored(&self, path: &VaultPath, is_directory: bool) -> bool {
        matches!(self.selection, Selection::Unignored { .. })
            && !self.items.contains_key(path)
            && !self.is_known_absent(path, is_directory)
            && !path.list_ancestors().any(|ancestor| self.skipped.contains_key(&ancestor))
    }

    /// Lists the local paths of the ignore files that the scan has applied.
    pub fn list_ignore_files(&self) -> BTreeSet<PathBuf> {
        let paths =
            self.rules.list_local_files().filter(|path| self.mapping.remote.get_descendant_range().contains(path));
        let ancestor_files = self.rules.ancestor_files.iter().filter(|(_, has_file)| **has_file);
        paths.map(|path| self.mapping.to_local(path)).chain(ancestor_files.map(|(path, _)| path.clone())).collect()
    }

    /// Returns true if the scan would have loaded an ignore file at the local `path`.
    pub fn covers_ignore_file(&self, path: &Path) -> bool {
        let find_parent = || {
            let mut names = path.parent()?.strip_prefix(&self.mapping.local).ok()?.iter();
            self.items.get(&names.try_fold(self.mapping.remote.clone(), |path, name| path.join(name.as_bytes()).ok())?)
        };
        self.rules.ancestor_files.contains_key(path) || find_parent().is_some_and(|item| item.node.is_directory())
    }

    /// Lists those of `removed_files` without which an existing path would not be ignored, also in a shared folder.
    pub fn list_required_ignore_files(&self, removed_files: &BTreeSet<&VaultPath>) -> BTreeSet<VaultPath> {
        let mut required_files = BTreeSet::new();
        for (path, reason) in self.skipped.iter().filter(|_| !removed_files.is_empty()) {
            let local = self.mapping.to_local(path);
            let is_directory = local.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
            required_files
                .extend(self.rules.list_required_files(path, is_directory, removed_files).into_iter().cloned());
            let is_inherited = |file: &&&VaultPath| file.parent().is_some_and(|parent| path.is_within(&parent));
            let mut inherited_files = removed_files.iter().filter(is_inherited).map(|file| (*file).clone()).peekable();
            if !matches!(reason, Some(SkipReason::SharedFolder(_))) || !is_directory || inherited_files.peek().is_none()
            {
                continue;
            }
            let (mapping, mut rules) = (PathMapping { local, remote: path.clone() }, self.rules.clone());
            rules.shared_root = Some(path.clone());
            match Self::scan(&mapping, self.selection.clone(), rules, &[], None) {
                Ok(folder) if folder.items.contains_key(path) => {
                    required_files.extend(folder.list_required_ignore_files(removed_files));
                }
                _ => required_files.extend(inherited_files),
            }
        }
        required_files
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

    /// Sorts the `entries` of one directory into `items`, `directories` and the skipped paths.
    fn add_entries(
        &mut self,
        entries: Vec<Entry>,
        mount: Mount,
        items: &mut Vec<(VaultPath, LocalItem)>,
        directories: &mut Vec<UnlistedDirectory>,
    ) {
        for Entry { path, is_directory, item } in entries {
            match item {
                _ if !self.is_selected(&path, is_directory) => {
                    let is_hidden = matches!(self.selection, Selection::Unignored { .. })
                        && !self.rules.has_local_rule(&path, is_directory);
                    self.skipped.insert(path, is_hidden.then_some(SkipReason::IgnoredByOtherRules));
                }
                _ if self.attached_paths.contains(&path) => {
                    self.skip_path(path.clone(), SkipReason::SharedFolder(path))
                }
                Ok(item) if is_directory => directories.push((path, item, mount)),
                Ok(item) => items.push((path, item)),
                Err(reason) => self.skip_path(path, reason),
            }
        }
    }

    /// The root and its ancestors sort first, and are always selected.
    fn is_selected(&self, path: &VaultPath, is_directory: bool) -> bool {
        *path <= self.mapping.remote
            || match &self.selection {
                Selection::Unignored { .. } => !self.rules.is_ignored(path, is_directory),
                Selection::Paths(paths) => paths.contains(path),
                Selection::All => path.name() != KEPT_DIRECTORY_NAME,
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

/// A directory, and the mount of its parent.
type UnlistedDirectory = (VaultPath, LocalItem, Mount);

struct Entry {
    path: VaultPath,
    is_directory: bool,
    item: Result<LocalItem, SkipReason>,
}

struct Listing {
    mount: Mount,
    mount_point_id: Option<Box<DirectoryId>>,
    rules: Vec<(VaultPath, Gitignore)>,
    staging_paths: Vec<PathBuf>,
    entries: Vec<Entry>,
}

struct DirectoryReader {
    /// The device and inode numbers of the excluded directory.
    excluded: Option<(u64, u64)>,
    start_time: Timestamp,
}

impl DirectoryReader {
    fn list_directory(&self, tree: &LocalTree, path: &VaultPath, parent_mount: Mount) -> io::Result<Listing> {
        let directory = tree.mapping.to_local(path);
        let mount = Mount::read(&directory, Some(parent_mount))?;
        let mount_point_id =
            (mount.id != parent_mount.id).then(|| DirectoryId::read(&directory).map(Box::new)).transpose()?;
        tree.rules.check_directory(path)?;
        let (mut rules, mut staging_paths, mut children) = (Vec::new(), Vec::new(), Vec::new());
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            let child = path.join(entry.file_name().as_bytes()).map_err(io::Error::other)?;
            if is_temporary_name(child.name()) {
                staging_paths.push(entry.path());
                continue;
            }
            if matches!(tree.selection, Selection::Unignored { .. })
                && let Some(file) = tree.rules.load_local_file(&child, &entry.path())?
            {
                rules.push((child.clone(), file));
            }
            children.push((child, entry));
        }
        children.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let children = children.into_par_iter().with_min_len(ENTRIES_PER_TASK);
        let entries =
            children.filter_map(|(child, entry)| self.read_entry(child, &entry.path(), entry.metadata(), mount));
        Ok(Listing { mount, mount_point_id, rules, staging_paths, entries: entries.collect() })
    }

    /// Returns `None` if the path no longer exists.
    fn read_entry(
        &self,
        path: VaultPath,
        local_path: &Path,
        metadata: io::Result<Metadata>,
        mount: Mount,
    ) -> Option<Entry> {
        let is_directory = metadata.as_ref().is_ok_and(Metadata::is_dir);
        let is_excluded =
            metadata.as_ref().is_ok_and(|metadata| Some((metadata.dev(), metadata.ino())) == self.excluded);
        let item = match metadata.and_then(|metadata| LocalItem::read(local_path, &metadata)) {
            _ if is_excluded => Err(SkipReason::Excluded),
            Ok(Some(item)) => {
                let is_recent = is_within_resolution(item.fingerprint.changed, self.start_time);
                Ok(LocalItem {
                    is_cacheable: item.is_unread() && mount.has_fingerprints && !is_recent,
                    may_lack_mode: mount.may_lack_modes,
                    ..item
                })
            }
            Ok(None) => Err(SkipReason::UnsupportedType),
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            Err(error) => Err(error.into()),
        };
        Some(Entry { path, is_directory, item })
    }
}
