//! Converts version 1 of the sync state: one file per synchronized directory, and the file `seen` for `put`.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use bucketlog_files::{Content, Timestamp, VaultPath};
use bucketlog_proof::{Digest, decode, encode};
use bucketlog_vault_core::catalog::Catalog;
use bucketlog_vault_core::record::hash_chunk;

use super::state::SyncState;
use super::synced::{Base, Update};
use crate::frames::{open_locked, read_frames};
use crate::local::{Fingerprint, PathMapping};

/// The file is the BLAKE3 hash of this value, and then the value.
#[derive(BorshDeserialize)]
struct DirectoryState {
    inode: u64,
    created: Option<Timestamp>,
    /// The version, node hash and fingerprint of each path.
    items: BTreeMap<VaultPath, (Option<u64>, Digest, Option<Fingerprint>)>,
}

#[derive(BorshDeserialize)]
enum SeenFrame {
    /// The profile has seen the versions with this device ID.
    Device(u64),
    /// The profile downloaded the tree at this log size.
    Tree(VaultPath, u64),
}

/// Returns the file of version 1 that the new `state` replaces, if there is one.
pub(super) fn find_version_1_file(state_directory: &Path, state: &SyncState) -> Option<PathBuf> {
    let PathMapping { local, remote } = &state.root.mapping;
    let hash = hash_chunk(&encode(&(local.as_os_str().as_encoded_bytes(), remote)));
    let path = state_directory.join(if state.is_put_state() { "seen".to_owned() } else { format!("sync-{hash:.32}") });
    (state.is_new && path.exists()).then_some(path)
}

/// Returns the latest [`find_version_1_file`] of a directory's `state` among the state directories in `parent`.
pub(super) fn find_other_bucket_file(parent: &Path, state: &SyncState) -> Option<PathBuf> {
    if !state.is_new || state.is_put_state() {
        return None;
    }
    let paths = parent.read_dir().ok()?.flatten().filter_map(|entry| find_version_1_file(&entry.path(), state));
    paths.max_by_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok())
}

/// Returns true if `catalog` has every version that the file at `path` names. A discarded one has no node to compare,
/// so at least one file must be stored.
pub(super) fn describes_log(path: &Path, state: &SyncState, catalog: &Catalog) -> bool {
    let mut has_equal_file = false;
    let is_in_log = |(path, number, hash): (VaultPath, u64, Digest)| {
        let version = catalog.get_versions(&path).iter().rfind(|version| version.number == number);
        let Some(node) = version.and_then(|version| version.node()) else {
            return catalog.find_content_id(&path, number).is_some();
        };
        let is_file = matches!(node.content, Content::File { .. });
        has_equal_file |= is_file;
        hash == hash_chunk(&if is_file { encode(&**node) } else { encode(&node.content) })
    };
    list_synced_items(path, state).is_ok_and(|items| items.into_iter().all(is_in_log)) && has_equal_file
}

/// Adds the bases of the file at `path` to `state`. A damaged file, or that of a replaced directory, has none.
///
/// `is_unconfirmed` is true for the file of another bucket.
pub(super) fn migrate_state(
    path: &Path,
    state: &mut SyncState,
    catalog: &Catalog,
    is_unconfirmed: bool,
) -> io::Result<()> {
    let versions = if state.is_put_state() {
        list_seen_versions(path, catalog)?
    } else {
        list_synced_items(path, state)?.into_iter().map(|(path, version, _)| (path, version)).collect()
    };
    let first_unsynced_version = versions.iter().map(|(_, version)| version.saturating_add(1)).max();
    let root = if state.is_put_state() { VaultPath::default() } else { state.root.mapping.remote.clone() };
    first_unsynced_version.inspect(|version| state.tree.add_update(Update::FirstUnsyncedVersion(root, *version)));
    for (path, version) in versions {
        let summary = catalog.list_summaries(&path).into_iter().rfind(|summary| summary.number == version);
        state.tree.set_base(
            &path,
            summary.and_then(|summary| Some(Base { is_unconfirmed, ..Base::from_version(version, summary.node?) })),
        );
    }
    Ok(())
}

fn list_synced_items(path: &Path, state: &SyncState) -> io::Result<Vec<(VaultPath, u64, Digest)>> {
    let bytes = std::fs::read(path)?;
    let payload = bytes.split_first_chunk().filter(|(hash, payload)| hash_chunk(payload).0 == **hash);
    let id = state.root.directory_id;
    let is_same_directory = |stored: &DirectoryState| {
        id.inode.is_none_or(|inode| inode == stored.inode) && (id.created.is_none() || id.created == stored.created)
    };
    let stored = payload.and_then(|(_, payload)| decode(payload).ok()).filter(is_same_directory);
    let items = stored.into_iter().flat_map(|stored| stored.items);
    Ok(items.filter_map(|(path, (version, hash, _))| Some((path, version?, hash))).collect())
}

fn list_seen_versions(path: &Path, catalog: &Catalog) -> io::Result<Vec<(VaultPath, u64)>> {
    let (mut device, mut log_sizes) = (None, BTreeMap::<VaultPath, u64>::new());
    for frame in read_frames(&mut open_locked(path)?, &mut 0)? {
        match frame {
            SeenFrame::Device(id) => device = Some(id),
            SeenFrame::Tree(root, log_size) => {
                let stored = log_sizes.entry(root).or_default();
                *stored = log_size.max(*stored);
            }
        }
    }
    let mut seen = Vec::new();
    for (path, versions) in catalog.walk_tree(&VaultPath::default()) {
        let log_size = path.list_ancestors().filter_map(|root| log_sizes.get(&root).copied()).max().unwrap_or(0);
        let version = versions.iter().rfind(|version| Some(version.device) == device || version.number < log_size);
        seen.extend(version.map(|version| (path.clone(), version.number)));
    }
    Ok(seen)
}

/// Decodes `bytes` as each format of the sync state. A tree of version 2 or 3 must survive its compaction.
#[cfg(feature = "fuzzing")]
pub fn decode_sync_state(bytes: &[u8]) {
    let compact = |updates: Vec<super::synced::Update>| {
        let mut tree = super::synced::SyncedTree::default();
        updates.into_iter().for_each(|update| tree.apply_update(update));
        tree.to_updates()
    };
    if let Ok(updates) = decode(bytes).map(compact) {
        assert_eq!(encode(&updates), encode(&compact(updates)));
    }
    let frame = crate::frames::encode_frame(&bytes);
    assert_eq!(crate::frames::parse_frame(&frame), Some((bytes.to_vec(), &[][..])));
    drop(crate::frames::parse_frame::<Vec<super::synced::Update>>(bytes));
    drop((decode::<DirectoryState>(bytes), decode::<SeenFrame>(bytes)));
}
