//! Where a file is now. A path alone does not say that, because another file or a shared folder may have taken it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;

use super::{Catalog, ContentId, NodeSummary, Share, VersionState};
use crate::record::EditId;
use crate::{Content, Timestamp, VaultPath};

/// A file or directory at one point of one bucket's log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// The [`Share::get_id`] of its shared folder, or `None` for the user's vault.
    pub share: Option<BucketId>,
    /// The path in that bucket.
    pub path: VaultPath,
    /// A sequence number of that bucket after which `path` and `presence` were true, such as the file's version number.
    /// In a shared folder, 0 stands for the state at which it was attached.
    pub version: u64,
    /// Whether the bucket had the file then.
    pub presence: Presence,
}

/// Whether a bucket has the file of a [`Location`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Presence {
    /// It has the file.
    Stored,
    /// The file is not saved yet. It follows its nearest ancestor that exists.
    New,
    /// The file, or the ancestor of a new one, was removed. It follows its remaining ancestors, but never leaves its bucket.
    Removed,
}

/// The record at which the file of a [`Location`] has become [`Presence::Removed`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PathRemoval {
    /// The file's location before that record.
    pub location: Location,
    /// The file's path, or that of a new file's nearest ancestor.
    pub root: VaultPath,
    /// The record's sequence number.
    pub number: u64,
}

/// The version from which [`Catalog::follow_path`] follows a [`Location`]: that of its file, or of its nearest ancestor.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    path: VaultPath,
    node: NodeSummary,
}

impl Anchor {
    /// Returns the version's modification time.
    pub fn get_modified(&self) -> Timestamp {
        self.node.modified
    }
}

impl Catalog {
    /// Returns `None` if only the root existed at `location`. After a rollback, another log has another result for the same
    /// `location`. It needs the history, unless that version is current.
    pub fn find_anchor(&self, location: &Location) -> Option<Anchor> {
        let skipped_count = usize::from(location.presence != Presence::Stored);
        location.path.list_ancestors().skip(skipped_count).find_map(|path| {
            let last = self.get_versions(&path).last().filter(|last| last.number <= location.version);
            let node = match last.map(|last| &last.state) {
                Some(VersionState::Stored(node)) => node.to_summary(),
                _ => self.list_summaries(&path).into_iter().rfind(|summary| summary.number <= location.version)?.node?,
            };
            Some(Anchor { path, node })
        })
    }

    /// Applies the renames, removals and attachments after `location.version` to a `location` in this bucket. It needs
    /// the history, unless [`Self::is_unmoved`].
    ///
    /// The result is in a shared folder only if the folder `is_own`, and was created from the file's directory while that
    /// had the file. The caller then continues in that folder's catalog. Any other result is in this bucket, and cannot be
    /// written if its path [is attached](Self::is_attached).
    pub fn follow_path(&self, location: &Location, is_own: impl Fn(&Share) -> bool) -> Location {
        self.follow_path_until(location, u64::MAX, is_own)
    }

    /// Like [`Self::follow_path`], but ignores the records after the sequence number `end`.
    pub fn follow_path_until(&self, location: &Location, end: u64, is_own: impl Fn(&Share) -> bool) -> Location {
        self.trace_path(location, end, is_own).0
    }

    /// Like [`Self::follow_path_until`], and also returns the file's removal if that is among the records.
    pub fn trace_path(
        &self,
        location: &Location,
        end: u64,
        is_own: impl Fn(&Share) -> bool,
    ) -> (Location, Option<PathRemoval>) {
        let (mut location, mut path_removal) = (location.clone(), None);
        let origins = if location.share.is_none() { self.list_share_origins(is_own) } else { Vec::new() };
        loop {
            let Location { path, version, presence, .. } = &location;
            let is_present = |ancestor: &VaultPath| match (*version, location.share) {
                (0, Some(_)) => !self.list_transitions(ancestor).is_empty(),
                _ => self.has_existed(ancestor, *version),
            };
            let anchor = match presence {
                Presence::Stored => path.clone(),
                _ => path.list_ancestors().skip(1).find(is_present).unwrap_or_default(),
            };
            let find_rename =
                |number: u64| self.find_next_rename(&anchor, number - 1).filter(|item| item.1.number == number);
            // An editor may save a file by renaming another one to it.
            let is_replacement = |number: u64| {
                let is_file = |id: ContentId| id != Content::Directory.compute_id();
                *presence == Presence::Stored
                    && self.find_content_id(&anchor, number).is_some_and(is_file)
                    && self.find_removed_content_id(&anchor, number).is_some_and(is_file)
                    && find_rename(number).is_none()
                    && anchor.parent().is_none_or(|parent| !self.list_transitions(&parent).contains(&(number, false)))
            };
            let removals = self.list_transitions(&anchor).into_iter().filter(|(_, exists)| !exists);
            let mut numbers = removals.map(|(number, _)| number).filter(|number| number > version && *number <= end);
            let removal = numbers.find(|number| !is_replacement(*number));
            let entries = origins.iter().filter(|origin| {
                *presence != Presence::Removed
                    && anchor.is_within(origin.path)
                    && origin.number > *version
                    && origin.number <= end
                    && removal.is_none_or(|removal| origin.number <= removal)
            });
            if let Some(origin) = entries.min_by_key(|origin| origin.number) {
                let path = path.strip_prefix(origin.path);
                return (Location { share: Some(origin.id), path, version: 0, ..location }, None);
            }
            let Some(removal) = removal else { return (location, path_removal) };
            match find_rename(removal).and_then(|(destination, _)| path.rebase(&anchor, &destination).ok()) {
                Some(path) => location.path = path,
                None if *presence == Presence::Removed => {}
                None => {
                    path_removal = Some(PathRemoval { location: location.clone(), root: anchor, number: removal });
                    location.presence = Presence::Removed;
                }
            }
            location.version = removal;
        }
    }

    /// Lists the records from `min_number` on after which `path` or one of its ancestors had ceased to exist. A record that
    /// replaces a path is not among them.
    pub fn list_removals(&self, path: &VaultPath, min_number: u64) -> BTreeSet<u64> {
        let list_numbers = |path: VaultPath| {
            let mut transitions = self.list_transitions(&path);
            transitions.retain(|(number, _)| *number >= min_number);
            // The write of a record follows its removal.
            let states = BTreeMap::from_iter(transitions);
            states.into_iter().filter(|(_, exists)| !exists).map(|(number, _)| number)
        };
        path.list_ancestors().flat_map(list_numbers).collect()
    }

    /// Lists the records from `min_number` on that have removed any path without a known rename or may have substituted its
    /// file, and possibly others. It needs the history.
    pub fn list_unlinked_removals(&self, min_number: u64) -> BTreeSet<u64> {
        let summaries = self.summaries.values().flatten().filter(|summary| summary.node.is_none());
        let mut numbers = BTreeSet::from_iter(summaries.map(|summary| summary.number));
        for (path, versions) in &self.versions {
            let is_unlinked = |number: &u64| {
                self.find_next_rename(path, number.saturating_sub(1)).is_none_or(|(_, rename)| rename.number != *number)
            };
            let later = &versions[versions.partition_point(|version| version.number < min_number)..];
            let removals = later.iter().filter(|version| version.state == VersionState::Removed);
            numbers.extend(removals.map(|version| version.number).filter(is_unlinked));
            let substitutions = later.iter().filter(|version| version.edit.is_some_and(EditId::is_substitution));
            numbers.extend(substitutions.map(|version| version.number));
        }
        numbers.split_off(&min_number)
    }

    /// Lists the records that have removed or may have substituted a later file at any path that the file of `start`
    /// has had. An editor that keeps a backup saves by renaming the file and creating such a successor. It needs the history.
    pub fn list_successor_removals(&self, start: &Location) -> BTreeSet<u64> {
        let follow_rename = |location: &Location| {
            let end = *self.list_removals(&location.path, location.version.saturating_add(1)).first()?;
            let next = self.follow_path_until(location, end, |_| false);
            (next.presence == Presence::Stored && next.version > location.version).then_some(next)
        };
        let locations = std::iter::successors(Some(start.clone()), follow_rename);
        locations.flat_map(|location| self.list_successor_removals_at(&location)).collect()
    }

    /// Like [`Self::list_successor_removals`], for the path of `location` only.
    fn list_successor_removals_at(&self, location: &Location) -> BTreeSet<u64> {
        let transitions = self.list_transitions(&location.path);
        let creations = transitions.windows(2).filter(|pair| pair[0].0 > location.version && !pair[0].1 && pair[1].1);
        let list_numbers = |pair: &[(u64, bool)]| {
            let successor = Location { version: pair[1].0, presence: Presence::Stored, ..location.clone() };
            let removal = self.trace_path(&successor, u64::MAX, |_| false).1.map(|removal| removal.number);
            let overwrites = self.list_file_versions(&successor).overwrites.into_iter();
            overwrites.filter(|item| item.is_possible_substitution).map(|item| item.number).chain(removal)
        };
        creations.flat_map(list_numbers).collect()
    }

    /// Returns the last record that has written the root of `removal` back with the contents and a modification time that
    /// it had before. It needs the history.
    pub fn find_restoration(&self, removal: &PathRemoval) -> Option<u64> {
        let content_id = self.find_removed_content_id(&removal.root, removal.number)?;
        let summaries = self.list_summaries(&removal.root);
        let nodes = summaries.iter().filter_map(|summary| Some((summary.number, summary.node?)));
        let (earlier, later): (Vec<_>, Vec<_>) =
            nodes.filter(|(_, node)| node.content_id == content_id).partition(|(number, _)| *number < removal.number);
        let mut restorations = later.into_iter();
        let restoration = restorations.rfind(|(_, node)| earlier.iter().any(|(_, old)| old.modified == node.modified));
        restoration.map(|(number, _)| number)
    }

    /// Returns true if the current files show that [`Self::follow_path`] returns `location`.
    pub fn is_unmoved(&self, location: &Location) -> bool {
        let Location { path, version, presence, .. } = location;
        let anchor = if *presence == Presence::Stored { Some(path.clone()) } else { path.parent() };
        let is_unchanged = |anchor: VaultPath| {
            anchor.is_root() || self.get_current(&anchor).is_some_and(|(current, _)| current.number <= *version)
        };
        anchor.is_none_or(is_unchanged) && !self.is_attached(path)
    }
}
