//! The rules by which a record changes the catalog. They are part of the format: all devices must apply the same ones.
//!
//! In version 2, the effect on the current files never depends on old versions, which a device may not have loaded.

use std::sync::Arc;

use bucketlog_proof::Digest;

use super::chunks::Placement;
use super::{AppliedEdit, Catalog, ChunkLocation, Conflict, Rename, Version, VersionState};
use crate::VaultPath;
use crate::record::{Content, Node, OWN_RECORD, Operation, Record, clip_ranges};

pub(super) const IMPLICIT_DIRECTORY_MODE: u32 = 0o755;

/// What the log says about a record.
#[derive(Clone, Copy, Debug)]
pub struct RecordOrigin {
    pub sequence: u64,
    pub is_version_1: bool,
    /// True if the record's author may delete.
    pub is_privileged: bool,
    /// True if this device trusts the author. No outcome depends on it, because devices differ in that.
    pub is_trusted: bool,
    /// The result of [`Record::take_inline_chunk`].
    pub inline_chunk: Option<(Digest, u32)>,
}

/// What a record did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordOutcome {
    /// The ascending indexes of the writes, removals and attribute changes that had no effect.
    pub rejected_indexes: Vec<usize>,
    pub conflicts: Vec<Conflict>,
    pub removed_count: usize,
    /// True if the record has a commit ID and changed no path, because that ID is not new or a write is impossible.
    pub is_rejected: bool,
    /// True if a write was ignored because a current version has a later edit ID of the same editor.
    pub has_superseded_edit: bool,
}

impl Catalog {
    /// Applies `record`, which must follow every record applied so far.
    pub fn apply_record(&mut self, origin: RecordOrigin, record: Record) -> RecordOutcome {
        let commit = record.find_commit_id();
        let (Record { device, time, operations }, mut outcome) = (record, RecordOutcome::default());
        // A program that writes version 1 fails at the first entry of version 2, so it has not reported this as saved.
        if origin.is_version_1 && self.has_version_2_record {
            return outcome;
        }
        self.has_version_2_record = !origin.is_version_1;
        self.index_packs(origin, &operations);
        let lacks_content = |operation: &Operation| matches!(operation, Operation::WriteVersion1 { node, .. } if !self.chunks.has_content(node));
        if origin.is_version_1 && operations.iter().any(lacks_content) {
            return outcome;
        }
        let (sequence, state) = (origin.sequence, VersionState::Removed);
        let has_closed_location = |operation: &Operation| matches!(operation, Operation::Write { node, locations, .. } if !self.has_open_locations(node, locations, sequence));
        let is_attached =
            |operation: &Operation| matches!(operation, Operation::Write { path, .. } if self.is_attached(path));
        let is_unwritable = |operation| has_closed_location(operation) || is_attached(operation);
        if commit.is_some_and(|commit| !self.edits.is_new(commit) || operations.iter().any(is_unwritable)) {
            return RecordOutcome { is_rejected: true, ..outcome };
        }
        // A device that starts from this snapshot lacks the earlier commits, and all devices must agree.
        if let [Operation::Snapshot(snapshot), rest @ ..] = &operations[..]
            && !rest.iter().any(Operation::is_edit_table_marker)
        {
            self.edits.restart_at(snapshot.log_size.min(sequence));
        }
        let is_single_removal = matches!(operations[..], [Operation::Remove { .. }, _]);
        let template =
            Version { number: sequence, write_number: sequence, time, device, state, edit: None, source_number: None };
        let mut retired_packs = Vec::new();
        for (index, operation) in operations.into_iter().enumerate() {
            let mut is_applied = true;
            match operation {
                Operation::AddReserve { sequence: reserve } => {
                    let is_valid = reserve < sequence && !self.chunks.is_known_entry(reserve);
                    self.chunks.reserves.extend(is_valid.then_some(reserve));
                }
                Operation::WriteVersion1 { path, base, node } if origin.is_version_1 => {
                    self.write_path(path, base, node, &template, &mut outcome);
                }
                Operation::Write { path, .. } if self.is_attached(&path) => is_applied = false,
                Operation::Write { path, base, node, locations, edit } => {
                    is_applied = self.add_locations(&node, locations, sequence);
                    let template = Version { edit, ..template.clone() };
                    let includes_edit = |current: &Version| {
                        current.edit == edit && current.node().is_some_and(|current| current.content == node.content)
                    };
                    let is_superseded = self.has_edit(&path, &template, |current| current.follows_edit_of(&template));
                    outcome.has_superseded_edit |= is_superseded;
                    if is_applied && !is_superseded && !self.has_edit(&path, &template, includes_edit) {
                        self.remove_superseded_copies(&path, base, &template);
                        let base = base.map(|base| self.resolve_base(&path, base));
                        self.write_path(path, base, node, &template, &mut outcome);
                    }
                }
                Operation::SetAttributes { path, base, mode, modified } => {
                    let base = self.resolve_base(&path, base);
                    match self.get_current(&path).filter(|(current, _)| current.number == base) {
                        Some((current, node)) => {
                            let node = Arc::new(Node { mode, modified, content: node.content.clone() });
                            let (state, edit) = (VersionState::Stored(node), current.edit);
                            self.add_version(
                                path,
                                Version { state, edit, write_number: current.write_number, ..template.clone() },
                            );
                        }
                        None => is_applied = false,
                    }
                }
                Operation::Remove { path, base } => {
                    let base = self.resolve_base(&path, base);
                    is_applied = self.remove_path(path, |number| number == base, &template)
                }
                Operation::RemoveTree { path, log_size } => {
                    for path in self.list_paths(&path).into_iter().rev() {
                        let is_removed = self.remove_path(path, |number| number < log_size, &template);
                        outcome.removed_count += usize::from(is_removed);
                    }
                }
                Operation::DiscardVersions { path, log_size, keep_count } if origin.is_privileged => {
                    for path in self.list_paths(&path) {
                        let is_deleted = !origin.is_version_1 && keep_count == 0 && self.get_current(&path).is_none();
                        self.discard_versions(&path, log_size, keep_count as usize, is_deleted);
                    }
                }
                Operation::DiscardVersion { path, number } if origin.is_privileged => {
                    let old_versions = self.get_versions(&path).split_last().map_or(&[][..], |(_, old)| old);
                    let [start, end] = [number, number.saturating_add(1)]
                        .map(|bound| old_versions.partition_point(|version| version.number < bound));
                    let indexes = Vec::from_iter((start..end).filter(|index| old_versions[*index].node().is_some()));
                    indexes.into_iter().for_each(|index| self.discard_version(&path, index));
                }
                Operation::Rename { source, destination } if !origin.is_version_1 => {
                    let (is_privileged, is_complete) = (origin.is_privileged, Default::default());
                    self.add_rename(source, Rename { number: sequence, destination, is_privileged, is_complete });
                }
                ref operation if origin.is_privileged && operation.decode_renumbering().is_some() => {
                    operation
                        .decode_renumbering()
                        .into_iter()
                        .for_each(|id| self.attachments.renumber_share(id, sequence));
                }
                Operation::CloseEntries { ranges } if origin.is_privileged => {
                    clip_ranges(&ranges, sequence).for_each(|range| self.chunks.close_entries(range));
                }
                Operation::ChangeAttachment(change) => {
                    is_applied = origin.is_privileged && self.change_attachment(change, &template);
                }
                Operation::RetirePack { sequence: pack } if origin.is_version_1 && pack < sequence => {
                    retired_packs.push(pack)
                }
                _ => {}
            }
            outcome.rejected_indexes.extend((!is_applied).then_some(index));
        }
        // In these cases nothing has changed, and the writer may repeat the commit with other operations.
        let is_repeatable = outcome.has_superseded_edit || (is_single_removal && !outcome.rejected_indexes.is_empty());
        if let Some(commit) = commit.filter(|_| !is_repeatable) {
            self.edits.insert_edit(commit.edit.editor, AppliedEdit { index: commit.edit.index, sequence });
        }
        // Last, so that the record's own writes protect their chunks.
        retired_packs.into_iter().for_each(|pack| self.chunks.retire_pack(pack));
        outcome
    }

    fn index_packs(&mut self, origin: RecordOrigin, operations: &[Operation]) {
        let placement = match origin {
            RecordOrigin { is_privileged: true, .. } => Placement::Replace,
            // Any writer could move chunks in version 1, and then deleted their earlier packs.
            RecordOrigin { is_version_1: true, .. } => Placement::First,
            _ => Placement::Last,
        };
        for operation in operations {
            if let Operation::IndexPack { sequence, chunks } = operation
                && *sequence < origin.sequence
            {
                self.chunks.index_pack(*sequence, chunks, placement, origin);
                if origin.is_privileged && !origin.is_version_1 {
                    self.chunks.authenticated.insert(*sequence..sequence + 1);
                }
            }
        }
        // A device that deletes has computed this hash itself, so the location cannot be false.
        if let Some(chunk) = origin.inline_chunk {
            self.chunks.index_pack(origin.sequence, &[chunk], Placement::Replace, origin);
        }
    }

    /// Returns false unless `locations` are in open packs up to the record `sequence`, and add up to the node's size.
    fn has_open_locations(&self, node: &Node, locations: &[ChunkLocation], sequence: u64) -> bool {
        let is_open = |(hash, location): (_, &ChunkLocation)| match location.pack {
            OWN_RECORD => self.chunks.list_locations(hash).contains(&ChunkLocation { pack: sequence, ..*location }),
            pack => pack < sequence && !self.chunks.closed.contains(&pack),
        };
        locations.len() == node.chunks().len()
            && node.chunks().iter().zip(locations).all(is_open)
            && locations.iter().map(|location| u64::from(location.length)).sum::<u64>() == node.size()
    }

    /// Returns false, and adds nothing, unless [`Self::has_open_locations`].
    fn add_locations(&mut self, node: &Node, locations: Vec<ChunkLocation>, sequence: u64) -> bool {
        let is_valid = self.has_open_locations(node, &locations, sequence);
        for (hash, location) in node.chunks().iter().zip(locations).filter(|item| is_valid && item.1.pack != OWN_RECORD)
        {
            self.chunks.add_location(*hash, location, Placement::Last);
        }
        is_valid
    }

    /// Returns true if `template` is an edit, and the current version of `path` or of a conflict copy `is_match`.
    fn has_edit(&self, path: &VaultPath, template: &Version, is_match: impl Fn(&Version) -> bool) -> bool {
        let has_match = |path: &VaultPath| self.get_current(path).is_some_and(|(current, _)| is_match(current));
        template.edit.is_some() && (has_match(path) || self.list_conflict_copies(path).any(|copy| has_match(copy.0)))
    }

    /// Removes the unchanged conflict copies that an editor's write continues, so that two editors leave one copy.
    fn remove_superseded_copies(&mut self, path: &VaultPath, base: Option<u64>, template: &Version) {
        if template.edit.is_some() {
            let is_superseded = |copy: &Version| copy.source_number == base || template.follows_edit_of(copy);
            let copies = self.list_conflict_copies(path).filter(|(_, copy)| is_superseded(copy));
            for copy in copies.map(|(path, _)| path.clone()).collect::<Vec<_>>() {
                self.add_version(copy, Version { edit: None, ..template.clone() });
            }
        }
    }

    /// Lists the unchanged conflict copies of `path`, and of other paths whose names are shortened to the same.
    pub fn list_conflict_copies(&self, path: &VaultPath) -> impl Iterator<Item = (&VaultPath, &Version)> {
        let current = self
            .versions
            .range(path.get_conflict_range())
            .filter_map(|(copy, versions)| Some((copy, versions.last()?)));
        current.filter(move |(copy, version)| {
            version.source_number.is_some() && **copy == path.to_conflict_path(&version.number.to_string())
        })
    }

    /// `template` has all fields of the new version except its state.
    pub(super) fn write_path(
        &mut self,
        path: VaultPath,
        base: Option<u64>,
        node: Node,
        template: &Version,
        outcome: &mut RecordOutcome,
    ) {
        let Some(parent) = path.parent() else { return };
        let missing: Vec<VaultPath> = parent.list_ancestors().take_while(|path| !self.is_directory(path)).collect();
        for ancestor in missing.into_iter().rev() {
            let directory =
                Node { content: Content::Directory, mode: IMPLICIT_DIRECTORY_MODE, modified: template.time };
            self.write_path(ancestor, None, directory, &Version { edit: None, ..template.clone() }, outcome);
        }
        let node = Arc::new(node);
        let version = Version { state: VersionState::Stored(node.clone()), ..template.clone() };
        if let Some((current, current_node)) = self.get_current(&path)
            && current_node.content != node.content
        {
            let is_base = base.is_some_and(|base| (current.write_number..=current.number).contains(&base));
            if !current_node.is_directory() && !is_base && !version.follows_edit_of(current) {
                outcome.conflicts.push(self.add_conflict_copy(&path, current.clone(), template));
            } else if current_node.is_directory() && self.has_children(&path) {
                return outcome.conflicts.push(self.add_conflict_copy(&path, version, template));
            }
        }
        self.add_version(path, version);
    }

    fn add_conflict_copy(&mut self, path: &VaultPath, source: Version, template: &Version) -> Conflict {
        let Version { number, time, .. } = *template;
        let mut copy = path.to_conflict_path(&number.to_string());
        let mut suffix = 1_u64;
        while self.get_current(&copy).is_some() {
            suffix += 1;
            copy = path.to_conflict_path(&format!("{number}-{suffix}"));
        }
        self.add_version(
            copy.clone(),
            Version { number, write_number: number, time, device: 0, source_number: Some(source.number), ..source },
        );
        Conflict { path: path.clone(), copy }
    }

    pub(super) fn remove_path(&mut self, path: VaultPath, was_seen: impl Fn(u64) -> bool, removal: &Version) -> bool {
        let is_removable = self.get_current(&path).is_some_and(|(current, _)| was_seen(current.number))
            && !self.has_children(&path)
            && !self.is_attached(&path);
        if is_removable {
            self.add_version(path, removal.clone());
        }
        is_removable
    }

    /// With `is_deleted`, it also discards the versions without chunks, so that a compaction drops the name.
    fn discard_versions(&mut self, path: &VaultPath, log_size: u64, keep_count: usize, is_deleted: bool) {
        let is_selected = |(_, version): &(usize, &Version)| {
            // In version 2 only the versions that the author saw count, so that a replayed record discards no others.
            (version.number < log_size || !self.has_version_2_record)
                && version.node().is_some_and(|node| is_deleted || !node.chunks().is_empty())
        };
        let selected = self.get_versions(path).iter().enumerate().rev().skip(1).filter(is_selected).skip(keep_count);
        let indexes: Vec<usize> = selected.filter(|item| item.1.number < log_size).map(|item| item.0).collect();
        indexes.into_iter().rev().for_each(|index| self.discard_version(path, index));
    }

    pub(super) fn list_paths(&self, root: &VaultPath) -> Vec<VaultPath> {
        self.walk_tree(root).map(|(path, _)| path.clone()).collect()
    }
}

impl Version {
    fn follows_edit_of(&self, other: &Self) -> bool {
        self.edit.zip(other.edit).is_some_and(|(edit, other)| edit.editor == other.editor && edit.index > other.index)
    }
}
