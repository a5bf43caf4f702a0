//! The rules by which a record changes the catalog. They are part of the format: all devices must apply the same ones.

use std::sync::Arc;

use super::{Catalog, Conflict, Version, VersionState};
use crate::files::VaultPath;
use crate::files::record::{Content, Node, Operation, Record};

const IMPLICIT_DIRECTORY_MODE: u32 = 0o755;

impl Catalog {
    /// Applies the record at `sequence`, which must follow every record applied so far.
    pub fn apply_record(&mut self, sequence: u64, record: Record) {
        let Record { device, time, operations } = record;
        for operation in &operations {
            if let Operation::IndexPack { sequence: pack, chunks } = operation
                && *pack < sequence
            {
                self.chunks.index_pack(*pack, chunks);
            }
        }
        let lacks_content = |operation: &Operation| matches!(operation, Operation::Write { node, .. } if !self.chunks.has_content(node));
        if operations.iter().any(lacks_content) {
            self.rejected_records.insert(sequence);
            return;
        }
        let removal = Version { number: sequence, time, device, state: VersionState::Removed };
        let mut retired_packs = Vec::new();
        for operation in operations {
            match operation {
                Operation::IndexPack { .. } => {}
                Operation::AddReserve { sequence: reserve } => {
                    let is_valid = reserve < sequence && !self.chunks.is_known_entry(reserve);
                    self.chunks.reserves.extend(is_valid.then_some(reserve));
                }
                Operation::Write { path, base, node } => self.write_path(path, base, node, &removal),
                Operation::Remove { path, base } => self.remove_path(path, |number| number == base, &removal),
                Operation::SetAttributes { path, base, mode, modified } => {
                    if let Some((_, node)) = self.get_current(&path).filter(|(current, _)| current.number == base) {
                        self.write_path(
                            path,
                            Some(base),
                            Node { mode, modified, content: node.content.clone() },
                            &removal,
                        );
                    }
                }
                Operation::RemoveTree { path, log_size } => {
                    for path in self.list_paths(&path).into_iter().rev() {
                        self.remove_path(path, |number| number < log_size, &removal);
                    }
                }
                Operation::DiscardVersions { path, log_size, keep_count } => {
                    for path in self.list_paths(&path) {
                        self.discard_versions(&path, log_size, keep_count as usize);
                    }
                }
                Operation::RetirePack { sequence: pack } => retired_packs.extend((pack < sequence).then_some(pack)),
            }
        }
        // Last, so that the record's own writes protect their chunks.
        retired_packs.into_iter().for_each(|pack| self.chunks.retire_pack(pack));
    }

    /// `template` has the number, time and device of the new versions.
    fn write_path(&mut self, path: VaultPath, base: Option<u64>, node: Node, template: &Version) {
        let Some(parent) = path.parent() else { return };
        let missing: Vec<VaultPath> = parent.list_ancestors().take_while(|path| !self.is_directory(path)).collect();
        for ancestor in missing.into_iter().rev() {
            let directory =
                Node { content: Content::Directory, mode: IMPLICIT_DIRECTORY_MODE, modified: template.time };
            self.write_path(ancestor, None, directory, template);
        }
        let node = Arc::new(node);
        if let Some((current, current_node)) = self.get_current(&path)
            && current_node.content != node.content
        {
            if !current_node.is_directory() && base != Some(current.number) {
                self.add_conflict_copy(&path, current_node.clone(), template);
            } else if current_node.is_directory() && self.has_children(&path) {
                return self.add_conflict_copy(&path, node, template);
            }
        }
        self.add_version(path, Version { state: VersionState::Stored(node), ..template.clone() });
    }

    fn add_conflict_copy(&mut self, path: &VaultPath, node: Arc<Node>, template: &Version) {
        let mut copy = path.to_conflict_path(&template.number.to_string());
        let mut suffix = 1_u64;
        while self.get_current(&copy).is_some() {
            suffix += 1;
            copy = path.to_conflict_path(&format!("{}-{suffix}", template.number));
        }
        self.add_version(copy.clone(), Version { state: VersionState::Stored(node), device: 0, ..template.clone() });
        self.conflicts.entry(template.number).or_default().push(Conflict { path: path.clone(), copy });
    }

    fn remove_path(&mut self, path: VaultPath, was_seen: impl Fn(u64) -> bool, removal: &Version) {
        if self.get_current(&path).is_some_and(|(current, _)| was_seen(current.number)) && !self.has_children(&path) {
            self.add_version(path, removal.clone());
        }
    }

    fn add_version(&mut self, path: VaultPath, version: Version) {
        if let Some(node) = version.node() {
            self.chunks.add_references(node);
        }
        self.versions.entry(path).or_insert_with(|| Vec::with_capacity(1)).push(version);
    }

    fn discard_versions(&mut self, path: &VaultPath, log_size: u64, keep_count: usize) {
        let Some((_, old_versions)) = self.versions.get_mut(path).and_then(|versions| versions.split_last_mut()) else {
            return;
        };
        let is_file = |version: &&mut Version| version.node().is_some_and(|node| !node.chunks().is_empty());
        for version in old_versions.iter_mut().rev().filter(is_file).skip(keep_count) {
            if version.number < log_size
                && let VersionState::Stored(node) = std::mem::replace(&mut version.state, VersionState::Discarded)
            {
                self.chunks.remove_references(&node);
                self.discarded_nodes.insert((path.clone(), version.number), node.to_summary());
            }
        }
    }

    fn list_paths(&self, root: &VaultPath) -> Vec<VaultPath> {
        self.walk_tree(root).map(|(path, _)| path.clone()).collect()
    }
}
