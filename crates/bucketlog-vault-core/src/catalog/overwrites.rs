//! Detects a possible move out of a shared folder whose source path has got a new file. `sync` stores that as a write in
//! one log and an unrelated new file in the other. An unrelated file may match too, so a match never identifies a file.

use super::{Catalog, ContentId, NodeSummary, Version};
use crate::{Node, Timestamp, VaultPath};

/// The file system through which `sync` moves a file may round its time by this much.
const MAX_ROUNDING_SECONDS: u64 = 2;
/// The records of one `sync` in two buckets are taken to be at most this far apart.
const MAX_SYNC_SECONDS: u64 = 600;

/// A write that has replaced a file's contents.
#[derive(Clone, Copy)]
pub struct Overwrite {
    pub number: u64,
    /// The [`Version::device`] and [`Version::time`], unless a compaction has dropped them.
    pub writer: Option<(u64, Timestamp)>,
    replaced_id: ContentId,
    replaced_writer: Option<(u64, Timestamp)>,
}

impl Catalog {
    /// Lists each write after the record `version` that has given the file `path` other contents. It needs the history.
    pub fn list_overwrites(&self, path: &VaultPath, version: u64) -> Vec<Overwrite> {
        let summaries = self.list_summaries(path);
        let nodes = Vec::from_iter(summaries.iter().filter_map(|summary| Some((summary.number, summary.node?))));
        let find_writer = |number: u64| {
            let versions = self.get_versions(path);
            let index = versions.binary_search_by_key(&number, |version| version.number).ok()?;
            Some((versions[index].device, versions[index].time))
        };
        let pairs = nodes.windows(2).filter(|pair| pair[1].0 > version && pair[0].1.content_id != pair[1].1.content_id);
        let describe_pair = |pair: &[(u64, NodeSummary)]| Overwrite {
            number: pair[1].0,
            writer: find_writer(pair[1].0),
            replaced_id: pair[0].1.content_id,
            replaced_writer: find_writer(pair[0].0),
        };
        pairs.map(describe_pair).collect()
    }

    /// Returns true if this bucket has a file from the record `min_number` on that `sync` may have found moved from another
    /// one's path `source`, which then got one of the `overwrites`. `source_nodes` are the versions of that path. It needs the
    /// history.
    ///
    /// The overwriting device has written such a file, with the replaced contents and one of their modification times, or
    /// under the same name at about the same time.
    pub fn has_possible_copy(
        &self,
        (source, source_nodes): (&VaultPath, &[NodeSummary]),
        overwrites: &[Overwrite],
        min_number: u64,
    ) -> bool {
        let is_copy = |path: &VaultPath, version: &Version, overwrite: &Overwrite| {
            let has_time = |node: &Node| {
                let mut nodes = source_nodes.iter().filter(|other| other.content_id == overwrite.replaced_id);
                nodes.any(|other| other.modified.seconds.abs_diff(node.modified.seconds) <= MAX_ROUNDING_SECONDS)
            };
            let is_source = overwrite
                .replaced_writer
                .is_some_and(|(device, time)| device == version.device && version.time <= time);
            let is_simultaneous =
                |(_, time): (u64, Timestamp)| time.seconds.abs_diff(version.time.seconds) <= MAX_SYNC_SECONDS;
            let has_name = path.name_bytes() == source.name_bytes()
                && overwrite.writer.is_some_and(is_simultaneous)
                && !self.has_existed(path, version.number.saturating_sub(1));
            overwrite.writer.is_none_or(|(device, _)| device == version.device)
                && !is_source
                && version.node().is_some_and(|node| {
                    has_name || has_time(node) && node.content.compute_id() == overwrite.replaced_id
                })
        };
        let versions = self.versions.iter().flat_map(|(path, versions)| versions.iter().map(move |item| (path, item)));
        let mut later = versions.filter(|(_, version)| version.number >= min_number);
        later.any(|(path, version)| overwrites.iter().any(|overwrite| is_copy(path, version, overwrite)))
    }
}
