//! Builds a catalog from the pages that remain after a loss of entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;

use super::replay::IMPLICIT_DIRECTORY_MODE;
use super::snapshot::Row;
use super::summary::hash_path;
use super::{Catalog, Version, VersionState};
use crate::envelope::PACK_BYTES;
use crate::{Content, Node, VaultPath};

impl Catalog {
    /// Decodes any subset of the pages of a compaction at `log_size`.
    ///
    /// A path whose current version is lost returns to its last state that is not discarded, as after a rollback. A
    /// removal instead would make `sync` delete the path's local copies.
    pub fn recover_pages(pages: &[Vec<u8>], log_size: u64) -> Self {
        let mut catalog = Self { has_version_2_record: true, recovered_size: log_size, ..Self::default() };
        catalog.edits.restart_at(log_size);
        let mut latest_versions = BTreeMap::<VaultPath, Version>::new();
        let (mut rows, mut last_numbers) = (decode_intact_rows(pages), BTreeMap::new());
        for row in &rows {
            if let Row::Version { path, version, .. } = row
                && version.state != VersionState::Discarded
                && latest_versions.get(path).is_none_or(|other| get_sort_key(other) <= get_sort_key(version))
            {
                latest_versions.insert(path.clone(), version.clone());
            }
            if let Row::Version { path, .. } = row {
                last_numbers.insert(hash_path(path), latest_versions.get(path).map(|version| version.number));
            }
        }
        let is_retained = |hash, number| last_numbers.get(&hash).is_none_or(|last| Some(number) <= *last);
        rows.retain(|row| match row {
            Row::Version { path, version, .. } => is_retained(hash_path(path), version.number),
            Row::Summary(hash, summary) => is_retained(*hash, summary.number),
            // A version that this catalog lacks may have been current.
            Row::LostHistorySize(_) => false,
            _ => true,
        });
        for (path, version) in latest_versions.into_iter().filter(|(_, version)| version.node().is_some()) {
            let missing = Vec::from_iter(path.list_ancestors().skip(1).filter(|path| !catalog.is_directory(path)));
            for ancestor in missing {
                let node = Node { content: Content::Directory, mode: IMPLICIT_DIRECTORY_MODE, modified: version.time };
                let state = VersionState::Stored(Arc::new(node));
                catalog.add_version(ancestor, Version { state, edit: None, source_number: None, ..version });
            }
            catalog.add_version(path, version);
        }
        catalog.merge_rows(rows);
        catalog
    }

    /// Adds the old versions, summaries and packs of `pages` that the catalog lacks. The current files stay as they are.
    pub fn merge_history(&mut self, pages: &[Vec<u8>]) {
        let mut rows = decode_intact_rows(pages);
        rows.retain(|row| !matches!(row, Row::Attachment(_) | Row::FormerAttachment(_)));
        self.merge_rows(rows);
    }

    fn merge_rows(&mut self, mut rows: Vec<Row>) {
        // A summary shows that a version is discarded, so the versions come last.
        rows.sort_by_key(|row| matches!(row, Row::Version { .. }));
        let mut old_versions = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            let Row::Version { path, mut version, locations } = row else {
                self.apply_row(row).ok();
                continue;
            };
            self.restore_locations(&version, locations);
            let mut summaries = self.summaries.get(&hash_path(&path)).into_iter().flatten();
            if version.node().is_some() && summaries.any(|item| item.number == version.number && item.node.is_some()) {
                version.state = VersionState::Discarded;
            }
            old_versions.entry(path).or_default().push(version);
        }
        old_versions.into_iter().for_each(|(path, versions)| self.insert_old_versions(path, versions));
        for summaries in self.summaries.values_mut() {
            summaries.sort_by_key(|summary| (summary.number, summary.node.is_some()));
            summaries.dedup();
        }
        self.chunks.deleted.clone().into_iter().for_each(|range| self.chunks.mark_deleted(range));
        // The packs of the lost versions are not indexed any more.
        self.collected_size = 0;
    }

    /// Returns the current version's number if `base` is a lost version of `path` that it replaces, and otherwise `base`.
    pub(super) fn resolve_base(&self, path: &VaultPath, base: u64) -> u64 {
        let current = (base < self.recovered_size).then(|| self.get_current(path)).flatten();
        current.map_or(base, |(current, _)| current.number.min(base))
    }

    /// Returns true if both catalogs have the same current version of every path.
    pub fn has_same_files(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|catalog| {
            let latest_versions = catalog.versions.iter().filter_map(|(path, versions)| Some((path, versions.last()?)));
            latest_versions.filter_map(|(path, version)| Some((path, version.number, version.node()?)))
        });
        left.eq(right)
    }

    fn insert_old_versions(&mut self, path: VaultPath, old_versions: Vec<Version>) {
        let current_key = self.get_current(&path).map(|(current, _)| get_sort_key(current));
        let mut versions = self.versions.remove(&path).unwrap_or_default();
        for version in old_versions {
            let key = get_sort_key(&version);
            let index = versions.partition_point(|other| get_sort_key(other) < key);
            if versions.get(index).map(get_sort_key) != Some(key) && current_key.is_none_or(|current| key < current) {
                version.node().into_iter().for_each(|node| self.chunks.add_references(node));
                versions.insert(index, version);
            }
        }
        if let Some(last) = versions.last().filter(|last| current_key.is_none() && last.state != VersionState::Removed)
        {
            let (number, state) = (last.number.saturating_add(1), VersionState::Removed);
            versions.push(Version { number, write_number: number, state, edit: None, source_number: None, ..*last });
        }
        self.versions.insert(path, versions);
    }
}

/// A record that replaces a directory by a file first removes it.
fn get_sort_key(version: &Version) -> (u64, bool) {
    (version.number, version.state != VersionState::Removed)
}

/// Returns the rows of `pages` that decode. A lost page is absent or empty.
fn decode_intact_rows(pages: &[Vec<u8>]) -> Vec<Row> {
    let decode_group = |group: &[Vec<u8>]| {
        let bytes = group.concat();
        if let (rows, true) = decode_leading_rows(&bytes) {
            return rows;
        }
        // The bytes may start inside a row. Only a version has enough structure to show where the next one starts.
        let start = (0..bytes.len()).find(|start| starts_with_version(&bytes[*start..]));
        start.map(|start| decode_leading_rows(&bytes[start..]).0).unwrap_or_default()
    };
    // Only a full page can end inside a row.
    pages.split_inclusive(|page| page.len() < PACK_BYTES).flat_map(decode_group).collect()
}

/// Returns true if `bytes` start with a plausible [`Row::Version`], whose tag is 0.
fn starts_with_version(mut bytes: &[u8]) -> bool {
    // The high bytes of the path's length are 0, which spares most offsets an allocation.
    matches!(bytes, [0, _, _, 0, 0, 1..=255, ..])
        && matches!(Row::deserialize(&mut bytes), Ok(Row::Version { path, version, locations })
            if !path.is_root()
                && (1..=version.number).contains(&version.write_number)
                && version.time.nanoseconds < 1_000_000_000
                && locations.len() == version.node().map_or(0, |node| node.chunks().len()))
}

/// Also returns true if the rows take all of `bytes`.
fn decode_leading_rows(mut bytes: &[u8]) -> (Vec<Row>, bool) {
    let mut rows = Vec::new();
    while !bytes.is_empty() {
        match Row::deserialize(&mut bytes) {
            Ok(row) if !matches!(&row, Row::Version { path, .. } if path.is_root()) => rows.push(row),
            _ => return (rows, false),
        }
    }
    (rows, true)
}
