//! Detects a possible *substitution*: a file has moved, and its path has got a new one. `sync` and `put` store that as a
//! write with [`EditId::for_substitution`]. Release 0.4 does not, so only a copy in another bucket shows its move.
//! A save through a temporary file or an unrelated copy may match too, so a match never identifies a file.

use std::collections::HashMap;

use super::{Catalog, ContentId, Location, Presence, Version};
use crate::record::EditId;
use crate::{Timestamp, VaultPath};

/// The file system through which `sync` moves a file may round its time by this much.
const MAX_ROUNDING_SECONDS: u64 = 2;
/// The records of one `sync` in two buckets are taken to be at most this far apart.
const MAX_SYNC_SECONDS: u64 = 600;

/// The versions that one file has had under all of its paths.
#[derive(Default)]
pub struct FileVersions {
    /// The number and the modification time of each.
    by_contents: HashMap<ContentId, Vec<(u64, Timestamp)>>,
    pub overwrites: Vec<Overwrite>,
}

/// A write that has replaced a file's contents, or has the edit ID of a substitution.
pub struct Overwrite {
    pub number: u64,
    /// The [`Version::device`] and [`Version::time`], unless a compaction has dropped them.
    pub writer: Option<(u64, Timestamp)>,
    /// True if the write has the edit ID of a substitution, or the catalog cannot show that it has not.
    pub is_possible_substitution: bool,
    path: VaultPath,
    replaced_writer: Option<(u64, Timestamp)>,
}

impl Catalog {
    /// Returns the versions of the file of `start`, and its overwrites after that. It needs the history.
    pub fn list_file_versions(&self, start: &Location) -> FileVersions {
        let (mut file, mut location) = (FileVersions::default(), start.clone());
        while location.presence == Presence::Stored {
            let Location { path, version, .. } = &location;
            let end = self.list_removals(path, version.saturating_add(1)).first().copied();
            let summaries =
                self.list_summaries(path).into_iter().filter(|item| end.is_none_or(|end| item.number < end));
            let nodes = Vec::from_iter(summaries.filter_map(|summary| Some((summary.number, summary.node?))));
            for (number, node) in &nodes {
                file.by_contents.entry(node.content_id).or_default().push((*number, node.modified));
            }
            let find_version = |number: u64| {
                let versions = self.get_versions(path);
                let earlier = &versions[..versions.partition_point(|version| version.number <= number)];
                earlier.last().filter(|version| version.number == number)
            };
            let find_writer = |number: u64| find_version(number).map(|version| (version.device, version.time));
            let is_substitution = |version: &Version| {
                version.edit.map_or_else(|| path.has_ambiguous_conflict_paths(), EditId::is_substitution)
            };
            // A change of attributes keeps the edit ID of its base.
            let is_marked_write = |version: &Version| {
                version.write_number == version.number && version.edit.is_some_and(EditId::is_substitution)
            };
            let pairs = nodes.windows(2).filter(|pair| {
                let is_changed = pair[0].1.content_id != pair[1].1.content_id;
                pair[1].0 > *version && (is_changed || find_version(pair[1].0).is_some_and(is_marked_write))
            });
            file.overwrites.extend(pairs.map(|pair| Overwrite {
                number: pair[1].0,
                writer: find_writer(pair[1].0),
                is_possible_substitution: find_version(pair[1].0).is_none_or(is_substitution),
                path: path.clone(),
                replaced_writer: find_writer(pair[0].0),
            }));
            let next = end.map(|end| self.follow_path_until(&location, end, |_| false));
            let Some(next) = next.filter(|next| next.version > *version) else { break };
            location = next;
        }
        file
    }

    /// Returns true if this bucket has a version from the record `min_number` on that `sync` may have found moved from another
    /// one's `file`, whose path then got one of its overwrites. It needs the history.
    ///
    /// The overwriting device has written such a version, with the contents and the modification time of an earlier one of
    /// `file`, or under the same name at about the same time.
    pub fn has_possible_copy(&self, file: &FileVersions, min_number: u64) -> bool {
        let is_copy = |(path, version): (&VaultPath, &Version)| {
            let Some(node) = version.node() else { return false };
            let equal = file.by_contents.get(&node.content.compute_id()).into_iter().flatten();
            let equal = equal.filter(|(_, time)| time.seconds.abs_diff(node.modified.seconds) <= MAX_ROUNDING_SECONDS);
            let first_equal_number = equal.map(|(number, _)| *number).min();
            file.overwrites.iter().any(|overwrite| {
                let is_simultaneous =
                    |(_, time): (u64, Timestamp)| time.seconds.abs_diff(version.time.seconds) <= MAX_SYNC_SECONDS;
                let has_name = || {
                    path.name_bytes() == overwrite.path.name_bytes()
                        && overwrite.writer.is_some_and(is_simultaneous)
                        && !self.has_existed(path, version.number.saturating_sub(1))
                };
                // Two devices' clocks count only for a removed version, which a move into the folder leaves.
                let is_source = |(device, time): (u64, Timestamp)| {
                    version.time <= time
                        && (device == version.device || !self.list_removals(path, version.number).is_empty())
                };
                overwrite.writer.is_none_or(|(device, _)| device == version.device)
                    && (first_equal_number.is_some_and(|number| number < overwrite.number) || has_name())
                    && !overwrite.replaced_writer.is_some_and(is_source)
            })
        };
        let versions = self.versions.iter().flat_map(|(path, versions)| versions.iter().map(move |item| (path, item)));
        versions.filter(|(_, version)| version.number >= min_number).any(is_copy)
    }
}
