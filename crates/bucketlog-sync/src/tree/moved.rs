//! Translates bases between the states of two buckets. It performs no I/O.

use std::collections::BTreeMap;

use bucketlog_files::{Content, ContentId, Location, NodeSummary, Presence, Timestamp, VaultPath};
use bucketlog_proof::BucketId;
use bucketlog_vault_core::catalog::{Catalog, VersionSummary};

use super::bases::{find_summary, has_content};
use super::pass::Trees;
use super::synced::{Base, BaseOrigin, Intent, PathState, SyncedTree};
use crate::local::LocalTree;

/// The states that leave a bucket. Each base has its [`Base::origin`].
pub(super) type MovedStates = BTreeMap<VaultPath, PathState>;

impl Base {
    /// Returns true if the base is from another bucket, and precedes all versions of this one.
    pub fn is_moved(&self) -> bool {
        (self.version, self.content_version) == (0, u64::MAX)
    }

    /// Returns a base for which [`Self::is_moved`] is true.
    pub fn for_other_bucket(content_id: ContentId) -> Self {
        let summary = NodeSummary { content_id, mode: 0, modified: Timestamp::default() };
        Self { content_version: u64::MAX, ..Self::from_version(0, summary) }
    }

    /// Returns a foreign base that no item equals.
    pub fn for_foreign_addition() -> Self {
        let origin = Some(Box::new(BaseOrigin { share: None, version: 0 }));
        Self { origin, ..Self::for_other_bucket(ContentId([0; 8])) }
    }

    /// Like [`Self::for_foreign_addition`], for an item of a directory that only may be another folder's copy.
    pub fn for_possible_copy() -> Self {
        Self { content_id: ContentId([u8::MAX; 8]), ..Self::for_foreign_addition() }
    }
}

/// Returns the states of the tree `local`. `find_origin` is called for each base that belongs to the bucket of `synced`.
pub(super) fn export_states(
    local: &LocalTree,
    synced: &SyncedTree,
    find_origin: impl Fn(&VaultPath, &Base) -> BaseOrigin,
) -> MovedStates {
    let root = &local.mapping.remote;
    let export_state = |(path, state): (&VaultPath, &PathState)| {
        let add_origin = |base: Base| Base {
            origin: base.origin.clone().or_else(|| Some(Box::new(find_origin(path, &base)))),
            ..base
        };
        let is_portable = |intent: &Intent| matches!(intent, Intent::RestoredVersion(_) | Intent::ConfirmRemoval);
        let intent = state.intent.clone().filter(|intent| is_portable(intent));
        let mount = state.mount.clone().filter(|_| path != root);
        let state = PathState { base: state.base.clone().map(add_origin), intent, cache: state.cache.clone(), mount };
        (state.base.is_some() || state.intent.is_some()).then(|| (path.clone(), state))
    };
    let mut states: MovedStates = synced.walk_tree(root).filter_map(export_state).collect();
    // Only `sync` gives a base to the root of a bucket.
    if let Some(item) = local.items.get(root).filter(|_| root.is_root() && !states.contains_key(root)) {
        let base = Base::new(0, item.node.to_summary(), item);
        let base = Some(Base { origin: Some(Box::new(find_origin(root, &base))), ..base });
        states.insert(root.clone(), PathState { base, ..PathState::default() });
    }
    states
}

impl Trees {
    /// Like [`export_states`], for the vault, whose files enter only the folder that was created from them.
    ///
    /// `follow_path` is [`Catalog::follow_path`], and `destination` has the ID and path of the folder that holds the tree's
    /// path now. `is_same_directory` is true if the bases are known to describe the scanned directory.
    pub fn export_vault_states(
        &self,
        remote: &Catalog,
        follow_path: impl Fn(&Location) -> Location,
        destination: (BucketId, &VaultPath),
        is_same_directory: bool,
    ) -> MovedStates {
        let find_share = |path: &VaultPath, version| {
            follow_path(&Location { share: None, path: path.clone(), version, presence: Presence::Stored }).share
        };
        // Release 0.4 recorded no origin of a moved base.
        let find_origin = |path: &VaultPath, base: &Base| match find_share(path, base.version) {
            Some(share) if base.version > 0 || !base.is_moved() => BaseOrigin { share: Some(share), version: 0 },
            _ => BaseOrigin { share: None, version: base.version },
        };
        let mut states = export_states(&self.local, &self.state.tree, find_origin);
        // An `accept` at an empty directory keeps that directory, so it counts as a new one of the folder.
        let is_accepted_directory = |base: &Base| {
            !base.is_moved()
                && base.origin.as_ref().is_some_and(|origin| origin.share.is_none())
                && remote
                    .get_current(destination.1)
                    .is_some_and(|(version, _)| (version.write_number..=version.number).contains(&base.version))
        };
        if states.len() == 1
            && states.get(destination.1).and_then(|state| state.base.as_ref()).is_some_and(is_accepted_directory)
        {
            states.clear();
        }
        for (path, state) in &mut states {
            let Some(&Intent::RestoredVersion(content_id)) = state.intent.as_deref() else { continue };
            let is_restorable_here = |summary: VersionSummary| {
                summary.node.is_some_and(|node| node.content_id == content_id)
                    && find_share(destination.1, summary.number) == Some(destination.0)
            };
            if !remote.list_summaries(path).into_iter().any(is_restorable_here) {
                (state.base, state.intent) = (Some(Base::for_foreign_addition()), None);
            }
        }
        let is_unchanged_file = |(path, state): (&VaultPath, &PathState)| {
            let pair = self.local.items.get(path).zip(state.base.as_ref());
            pair.is_some_and(|(item, base)| !item.node.is_directory() && has_content(item, base))
        };
        // Such a directory may be new or on another disk, so it removes nothing.
        if !is_same_directory && !states.iter().any(is_unchanged_file) {
            let directory_id = Content::Directory.compute_id();
            states.retain(|path, state| {
                state.base.as_ref().is_none_or(|base| base.content_id != directory_id)
                    && (self.local.items.contains_key(path) || !self.local.is_known_absent(path, false))
            });
        }
        // The folder cannot restore an outdated version, which must not become a conflict copy there.
        for (path, state) in &mut states {
            let is_discarded = |base: &Base| !find_summary(remote, path, base).is_some_and(|item| item.is_restorable);
            if state.base.as_ref().is_some_and(|base| base.is_inferred && is_discarded(base)) {
                state.intent = Some(Box::new(Intent::ConfirmRemoval));
            }
        }
        states
    }

    /// Adds [`Self::moved_states`] to the state of the bucket `share`. It follows all corrections, which know nothing about
    /// the other bucket. An absent path keeps a foreign base only if `keeps_absent_paths`.
    pub fn import_states(&mut self, remote: &Catalog, share: Option<BucketId>, keeps_absent_paths: bool) {
        let (local, synced) = (&self.local, &mut self.state.tree);
        for (path, PathState { base, intent, mount, .. }) in std::mem::take(&mut self.moved_states) {
            let (item, stored) = (local.items.get(&path), synced.get_base(&path));
            let origin = base.as_ref().and_then(|base| base.origin.as_deref());
            let own_version = origin.filter(|origin| origin.share == share && (share.is_some() || origin.version > 0));
            let own_version = own_version.map(|origin| origin.version);
            let has_better_base = item.zip(stored).is_some_and(|(item, stored)| {
                has_content(item, stored)
                    && match &base {
                        Some(base) if base.is_inferred => true,
                        base => !stored.is_inferred && base.as_ref().is_some_and(|base| !has_content(item, base)),
                    }
            });
            let is_absent = item.is_none() && local.is_known_absent(&path, false);
            let is_restored = matches!(intent.as_deref(), Some(Intent::RestoredVersion(_)));
            if has_better_base && !is_restored || path.is_root() && own_version.is_some() {
                continue;
            }
            let translate_base = |base: Base| {
                let has_contents = |summary: &VersionSummary| {
                    own_version.is_some() && summary.node.is_some_and(|node| node.content_id == base.content_id)
                };
                let numbers =
                    remote.list_summaries(&path).into_iter().filter(has_contents).map(|summary| summary.number);
                let number = numbers.min_by_key(|number| Some(*number) != own_version);
                let (version, content_version) = number.map_or((0, u64::MAX), |number| (number, number));
                let origin = base.origin.clone().filter(|_| own_version.is_none());
                Base { version, content_version, is_inferred: false, is_unconfirmed: false, origin, ..base }
            };
            let base = base.filter(|_| own_version.is_some() || !is_absent || keeps_absent_paths);
            synced.set_base(&path, base.map(translate_base));
            synced.set_intent(&path, intent.map(|intent| *intent));
            mount.into_iter().for_each(|mount| synced.set_mount(&path, mount));
        }
    }
}
