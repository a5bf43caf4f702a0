//! Gives the put state the bases of a target inside a source of `put`.
//!
//! The name of the target's state derives from its directory's identity, so no later command could find it once the
//! directory is deleted. A pass therefore stores a [`NestedPass`] before its first change, and removes it after it has
//! updated the put state. If it is interrupted, the profile's next pass does both.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_files::VaultPath;
use bucketlog_files::internal::Result;
use bucketlog_proof::Digest;

use super::state::merge_nested_tree;
use super::store::{StateFile, StateStore};
use super::synced::{Intent, PathState, SyncedTree};

/// A pass whose state describes the part `root` of the source that `put` has stored as `source_root`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct NestedPass {
    pub root: VaultPath,
    pub source_root: VaultPath,
    pub source_key: Digest,
}

impl NestedPass {
    /// Merges `tree` into the put state, unless another source has replaced this one.
    pub fn update_put_state(&self, store: &StateStore, tree: &SyncedTree) -> Result<()> {
        let (mut file, mut put_tree) = StateFile::load_put_state(store)?;
        if put_tree.get_put_source(&self.source_root).is_none_or(|source| source.state_key != self.source_key) {
            return Ok(());
        }
        merge_nested_tree(&mut put_tree, tree, &self.root);
        // Only the target's own state can find the staged file of a download.
        let is_download =
            |(_, state): &(&VaultPath, &PathState)| matches!(state.intent.as_deref(), Some(Intent::Download { .. }));
        let paths = Vec::from_iter(put_tree.walk_tree(&self.root).filter(is_download).map(|(path, _)| path.clone()));
        paths.iter().for_each(|path| put_tree.set_intent(path, None));
        file.save(&mut put_tree)
    }
}

/// Updates the put state for all interrupted passes. It waits for the running ones at and below `target`.
pub(super) fn finish_interrupted_passes(store: &StateStore, target: &VaultPath) -> Result<()> {
    for name in store.list_nested_states() {
        let Some((_, pass)) = store.load_nested_pass(&name) else { continue };
        let is_in_target = pass.root.list_ancestors().any(|path| path == *target);
        if let Some(_lock) = if is_in_target { store.lock(&name)? } else { store.try_lock(&name) } {
            finish_interrupted_pass(store, &name)?;
        }
    }
    Ok(())
}

/// Updates the put state for an interrupted pass of the state `name`, whose lock the caller holds, if there is one.
pub(super) fn finish_interrupted_pass(store: &StateStore, name: &str) -> Result<()> {
    let Some((store, pass)) = store.load_nested_pass(name) else { return Ok(()) };
    let tree = store.read_tree(name)?;
    // Otherwise the pass ended before its first save.
    if store.contains_for_log(name) && tree.enclosing_state().is_none() {
        pass.update_put_state(&store, &tree)?;
    }
    store.set_nested_pass(name, None)
}
