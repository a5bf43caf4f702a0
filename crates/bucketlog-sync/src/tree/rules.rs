//! Loads the ignore rules that a scan does not find: those of enclosing directories, and those that only the vault has.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bucketlog_client::ErrorKind;
use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Content, ContentId, FileError, Item, VaultPath};
use bucketlog_vault_core::catalog::Catalog;

use super::Command;
use super::pass::Trees;
use super::plan::Plan;
use super::state::SyncState;
use super::store::{StateFile, StateStore};
use super::synced::Update;
use crate::local::{
    IGNORE_FILE_NAME, IgnoreRules, MAX_IGNORE_FILE_BYTES, MAX_SAVE_TIME, PathMapping, is_ignore_file_name,
    load_ignore_file, parse_ignore_file, read_node,
};
use crate::{SkipReason, Vault};

/// The longest chain of stored links that leads to an ignore file.
const MAX_LINK_COUNT: usize = 8;

/// By the path of each stored ignore file, the file and then the targets of its links.
type StoredRules = BTreeMap<VaultPath, Vec<Item>>;

impl Vault {
    /// Also returns the stored ignore files that the rules account for.
    pub(super) async fn load_ignore_rules(
        &self,
        state: &SyncState,
        mapping: &PathMapping,
        command: Command,
    ) -> Result<(IgnoreRules, BTreeSet<(VaultPath, ContentId)>)> {
        let (mut rules, state_mapping) = (IgnoreRules::default(), &state.root.mapping);
        rules.shared_root = self.0.scope.attachment.as_ref().map(|_| VaultPath::default());
        // A corrected ignore file can always be stored.
        if is_ignore_file_name(mapping.remote.name()) {
            return Ok((rules, BTreeSet::new()));
        }
        let stored_rules = list_stored_rules(&self.0.state.read().catalog, state, &mapping.remote);
        let known_files = stored_rules.values().flatten().map(to_key).collect();
        for (path, items) in stored_rules {
            // The local file is either equal, or the user's later change.
            if items.iter().all(|item| is_base(state, item)) {
                continue;
            }
            // `put` never downloads a conflict copy, so the user could not merge it.
            if command == Command::Put && path.name() != IGNORE_FILE_NAME {
                continue;
            }
            let (item, mut bytes) = (&items[items.len() - 1], Vec::new());
            let local_path = state_mapping.to_local(&item.path);
            let result = match &item.node.content {
                Content::Symlink { target } => load_ignore_file(&local_path.with_file_name(OsStr::from_bytes(target))),
                Content::File { size: ..=MAX_IGNORE_FILE_BYTES, .. } => {
                    match self.copy_contents(item, &mut bytes).await {
                        Ok(()) => parse_ignore_file(&bytes),
                        Err(FileError::Client(error)) if error.kind() == ErrorKind::Unavailable => {
                            return Err(error.into());
                        }
                        Err(_)
                            if read_node(&local_path)
                                .ok()
                                .flatten()
                                .is_some_and(|node| node.content == item.node.content) =>
                        {
                            continue;
                        }
                        Err(error) => Err(io::Error::other(error)),
                    }
                }
                _ => Err(io::Error::other(format!("expected a file of at most {MAX_IGNORE_FILE_BYTES} bytes"))),
            };
            let describe_error = |error| {
                format!("cannot load {path} from the bucket: {error}; remove it with `bucketlog rm --keep-history`")
            };
            rules.add_stored_file(&path, result.map_err(describe_error));
        }
        let (mapping, state_root) = (mapping.clone(), state_mapping.remote.clone());
        let load_rules =
            move |_: &_| rules.load_ancestors(&mapping, &state_root).with_path(&mapping.local).map(|()| rules);
        Ok((self.run_blocking(load_rules).await?, known_files))
    }
}

impl Trees {
    /// Skips each directory whose ignore file the scan has missed because an editor had renamed it during a save. It
    /// expects the files that have a base, and those that an earlier scan has loaded.
    pub fn check_missing_ignore_files(&mut self, store: &StateStore) -> Result<()> {
        let (mut file, mut ignore_tree) = StateFile::load_ignore_state(store)?;
        let known_paths: BTreeSet<PathBuf> =
            ignore_tree.ignore_files().iter().map(|path| OsStr::from_bytes(path).into()).collect();
        let mut record_file = |path: &Path, exists| {
            ignore_tree.add_update(Update::IgnoreFile(path.as_os_str().as_bytes().into(), exists))
        };
        let (mapping, loaded_paths) = (self.local.mapping.clone(), self.local.list_ignore_files());
        let bases = self.state.tree.walk_bases(&mapping.remote).filter(|(path, _)| is_ignore_file_name(path.name()));
        let expected_paths = bases.map(|(path, _)| mapping.to_local(path)).chain(known_paths.iter().cloned());
        let missing_paths: BTreeSet<_> =
            expected_paths.filter(|path| !loaded_paths.contains(path) && self.local.covers_ignore_file(path)).collect();
        if !missing_paths.is_empty() {
            std::thread::sleep(MAX_SAVE_TIME);
        }
        for path in &missing_paths {
            if !path.exists() {
                record_file(path, false);
                continue;
            }
            let mut directories = self.local.items.keys();
            let is_covered = |directory: &&VaultPath| mapping.to_local(directory).starts_with(path.with_file_name(""));
            if let Some(directory) = directories.find(is_covered).cloned() {
                self.local.skip_path(directory, SkipReason::Changing);
            }
        }
        if !loaded_paths.is_subset(&known_paths) {
            let is_in_removed_directory = |path: &&PathBuf| !path.parent().is_some_and(Path::exists);
            known_paths.iter().filter(is_in_removed_directory).for_each(|path| record_file(path, false));
            loaded_paths.difference(&known_paths).for_each(|path| record_file(path, true));
        }
        file.save(&mut ignore_tree)
    }

    /// Returns true if another device has stored rules since the scan.
    pub fn has_outdated_rules(&self, remote: &Catalog) -> bool {
        let stored_rules = list_stored_rules(remote, &self.state, &self.local.mapping.remote);
        let is_known = |item: &Item| is_base(&self.state, item) || self.known_ignore_files.contains(&to_key(item));
        !stored_rules.values().flatten().all(is_known)
    }

    /// Cancels the removal of each ignore file without which the next pass would upload a local path.
    pub fn keep_used_ignore_files(&self, plan: &mut Plan) {
        let removed_files: BTreeSet<&VaultPath> =
            plan.local_removals.iter().filter(|path| is_ignore_file_name(path.name())).collect();
        let paths = self
            .local
            .list_required_ignore_files(&removed_files)
            .into_iter()
            .map(|path| self.local.mapping.to_local(&path));
        let kept_paths: BTreeSet<_> = paths.flat_map(|path| [path.canonicalize().ok(), Some(path)]).flatten().collect();
        let is_kept = |path: &mut VaultPath| kept_paths.contains(&self.local.mapping.to_local(path));
        plan.skipped
            .extend(plan.local_removals.extract_if(.., is_kept).map(|path| (path, SkipReason::IgnoresLocalPaths)));
    }

    /// Removes the bases of the absent ignored paths, whose absence must not count as a removal once their rule is gone.
    pub fn remove_ignored_bases(&mut self) {
        let directory_id = Content::Directory.compute_id();
        let bases = self.state.tree.walk_bases(&self.local.mapping.remote);
        let absent =
            bases.filter(|(path, base)| self.local.is_absent_and_ignored(path, base.content_id == directory_id));
        for path in absent.map(|(path, _)| path.clone()).collect::<Vec<_>>() {
            self.state.tree.set_base(&path, None);
        }
    }
}

/// Lists the ignore files below `root`, and those of its ancestors within the state's directory.
fn list_stored_rules(remote: &Catalog, state: &SyncState, root: &VaultPath) -> StoredRules {
    let state_root = &state.root.mapping.remote;
    let is_within = |path: &VaultPath, root: &VaultPath| path == root || root.get_descendant_range().contains(path);
    let is_relevant = |path: &&VaultPath| {
        is_ignore_file_name(path.name())
            && (is_within(path, root) || path.parent().is_some_and(|parent| is_within(root, &parent)))
    };
    let get_item = |path: VaultPath| {
        let (version, node) = remote.get_current(&path).filter(|_| is_within(&path, state_root))?;
        Some(Item { version: version.number, node: node.clone(), path })
    };
    let follow_link = |item: &Item| match &item.node.content {
        Content::Symlink { target } if !target.starts_with(b"/") => {
            let join_name = |path: VaultPath, name: &[u8]| match name {
                b"" | b"." => Some(path),
                b".." => path.parent(),
                name => path.join(name).ok(),
            };
            get_item(target.split(|byte| *byte == b'/').try_fold(item.path.parent()?, join_name)?)
        }
        _ => None,
    };
    let items = remote.walk_tree(state_root).map(|(path, _)| path).filter(is_relevant).cloned().filter_map(get_item);
    let list_targets = |item| std::iter::successors(Some(item), follow_link).take(MAX_LINK_COUNT + 1).collect();
    items.map(|item| (item.path.clone(), list_targets(item))).collect()
}

fn is_base(state: &SyncState, item: &Item) -> bool {
    state.tree.get_base(&item.path).is_some_and(|base| base.content_id == item.node.content.compute_id())
}

fn to_key(item: &Item) -> (VaultPath, ContentId) {
    (item.path.clone(), item.node.content.compute_id())
}
