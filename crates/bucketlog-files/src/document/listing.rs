//! Lists the saved files and the queued edits from the cache, with each edit at the current path of its file.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::Ordering;

use bucketlog_proof::BucketId;

use super::SaveState;
use super::resolution::Resolution;
use crate::catalog::PathRemoval;
use crate::error::{FileError, Result};
use crate::queue::{EditorState, Move, QueuedEdit};
use crate::{Content, ContentId, Location, Namespace, Vault, VaultPath, Version};

/// The content ID and the state of each path. A queued removal has no content ID.
type DocumentStates = BTreeMap<VaultPath, (Option<ContentId>, SaveState)>;

#[derive(Default)]
pub(super) struct LocatedEdits {
    /// In the order of queueing.
    pub edits: Vec<LocatedEdit>,
    /// The keys of the unreadable edits, and the causes.
    pub damaged: Vec<(String, FileError)>,
}

pub(super) struct LocatedEdit {
    pub key: String,
    pub edit: QueuedEdit,
    /// The file's path in the listing of the handle.
    pub path: VaultPath,
    /// Where an editor that opens this edit starts, if that is known.
    pub location: Option<Location>,
    /// The `EditorState::removal` that belongs to `location`.
    pub removal: Option<PathRemoval>,
    /// Likewise `EditorState::own_location`.
    pub own_location: Option<Location>,
    /// True if the handle's next flush resolves the edit.
    pub is_assigned: bool,
    is_acknowledged: bool,
}

/// The [`LocatedEdit::path`] by key, which for an editor without a stored state changes only with a catalog.
#[derive(Default)]
pub(crate) struct EditPaths {
    /// The queue's `replay_count` before the edits were located, and whether that included the shared folders.
    generation: (u64, bool),
    paths: HashMap<String, VaultPath>,
    /// True if one of the edits is in another bucket.
    has_shared_edit: bool,
}

/// The shared folders that one listing has opened.
struct OpenShares<'a> {
    namespace: Option<&'a Namespace>,
    vaults: BTreeMap<BucketId, Option<Vault>>,
}

impl Vault {
    /// Lists the regular files in the tree `root` as of the last [`Self::refresh`] and the queued edits.
    ///
    /// It sends a request only if the cache is new or damaged.
    pub async fn list_documents(&self, root: &VaultPath) -> Result<BTreeMap<VaultPath, ContentId>> {
        let states = self.list_document_states(root).await?;
        Ok(states.into_iter().filter_map(|(path, (content_id, _))| Some((path, content_id?))).collect())
    }

    /// Like [`Self::list_documents`], and adds the state of each path. A queued removal has no content ID.
    pub async fn list_document_states(&self, root: &VaultPath) -> Result<DocumentStates> {
        // An edit leaves the queue after it has reached the cache, so this order misses none.
        let queued = self.list_queued_states(root, None).await?;
        let mut documents = self.list_saved_states(root).await?;
        documents.extend(queued);
        Ok(documents)
    }

    /// Drops the queued edits of `path`, such as one that can never be saved because `path` has become a directory.
    /// For the root, it drops the damaged edits.
    ///
    /// An edit that a flush has already begun to send may still be saved.
    pub async fn discard_queued_edits(&self, path: &VaultPath) -> Result<()> {
        self.discard_edits(path, None).await
    }

    /// Returns one opaque key for each editor with a queued edit, in any bucket. It reads no edit.
    #[doc(hidden)]
    pub async fn list_queue_keys(&self) -> Result<BTreeSet<String>> {
        Ok(self.0.get_queue()?.list_keys(None).await?.into_iter().collect())
    }

    pub(crate) async fn discard_edits(&self, path: &VaultPath, namespace: Option<&Namespace>) -> Result<()> {
        let (queue, outer_path) = (self.0.get_queue()?, self.0.to_outer_path(path));
        let LocatedEdits { edits, damaged } = self.locate_edits(namespace).await?;
        let is_discarded = |(key, error): &(String, FileError)| {
            let is_damaged = matches!(error, FileError::Store(bucketlog_state::StateError::Damaged { .. }));
            is_damaged && outer_path.is_root() || queue.is_key_of_path(key, &outer_path)
        };
        let keys = edits.into_iter().filter(|located| located.path == *path).map(|located| located.key);
        for key in Vec::from_iter(keys.chain(damaged.into_iter().filter(is_discarded).map(|(key, _)| key))) {
            queue.remove_value(&key).await?;
        }
        Ok(())
    }

    pub(crate) async fn list_queued_paths(&self) -> Result<BTreeSet<VaultPath>> {
        Ok(self.locate_edits(None).await?.edits.into_iter().map(|located| located.path).collect())
    }

    /// Lists the paths of the edits that the handle of the shared folder `id` saves.
    pub(crate) async fn list_share_edits(
        &self,
        id: BucketId,
        namespace: Option<&Namespace>,
    ) -> Result<BTreeSet<VaultPath>> {
        let edits = self.locate_edits(namespace).await?.edits.into_iter();
        let edits = edits.filter(|located| !located.is_assigned && located.edit.get_share() == Some(id));
        Ok(edits.map(|located| located.path).collect())
    }

    pub(crate) async fn list_saved_states(&self, root: &VaultPath) -> Result<DocumentStates> {
        self.update_catalog().await?;
        let mut documents = BTreeMap::new();
        for (path, versions) in self.0.state.read().catalog.walk_tree(root) {
            let node =
                versions.last().and_then(Version::node).filter(|node| matches!(node.content, Content::File { .. }));
            documents.extend(node.map(|node| (path.clone(), (Some(node.content.compute_id()), SaveState::Saved))));
        }
        Ok(documents)
    }

    pub(crate) async fn list_queued_states(
        &self,
        root: &VaultPath,
        namespace: Option<&Namespace>,
    ) -> Result<DocumentStates> {
        let LocatedEdits { edits, damaged } = self.locate_edits(namespace).await?;
        if let Some((_, error)) = damaged.into_iter().next().filter(|_| self.0.get_share().is_none()) {
            return Err(error);
        }
        let describe_edit = |located: LocatedEdit| {
            let state = if located.is_acknowledged { SaveState::Acknowledged } else { SaveState::Unsaved };
            (located.path, (located.edit.get_content_id(), state))
        };
        Ok(edits.into_iter().filter(|located| located.path.is_within(root)).map(describe_edit).collect())
    }

    /// Resolves each edit as far as the cached catalogs allow. Only with `namespace` does that include other buckets.
    pub(super) async fn locate_edits(&self, namespace: Option<&Namespace>) -> Result<LocatedEdits> {
        self.locate_selected_edits(None, namespace).await
    }

    /// Like [`Self::locate_edits`], but neither reads nor returns the edits that an earlier call has found at other paths.
    pub(super) async fn locate_path_edits(
        &self,
        path: &VaultPath,
        namespace: Option<&Namespace>,
    ) -> Result<LocatedEdits> {
        let Some(queue) = &self.0.queue else { return Ok(LocatedEdits::default()) };
        let mut keys = queue.list_keys(None).await?;
        if keys.is_empty() {
            return Ok(LocatedEdits::default());
        }
        let has_shared_edit = self.0.edit_paths.lock().has_shared_edit;
        let mounts = namespace.filter(|_| has_shared_edit).map(Namespace::list_open_shares).unwrap_or_default();
        for vault in Vec::from_iter(mounts.into_iter().map(|mount| mount.vault).chain([self.clone()])) {
            vault.load_cache().await.ok();
        }
        let generation = (queue.replay_count.load(Ordering::Relaxed), namespace.is_some());
        let mut selected = queue.take_keys_with_state(&mut keys).await?;
        selected.extend(queue.take_keys_of_path(&mut keys, &self.0.to_outer_path(path)));
        {
            let mut known = self.0.edit_paths.lock();
            if known.generation != generation {
                *known = EditPaths { generation, ..EditPaths::default() };
            }
            selected.extend(keys.into_iter().filter(|key| known.paths.get(key).is_none_or(|other| other == path)));
        }
        let located = self.locate_selected_edits(Some(selected), namespace).await?;
        let mut known = self.0.edit_paths.lock();
        if known.generation == generation {
            known.paths.extend(located.edits.iter().map(|located| (located.key.clone(), located.path.clone())));
            known.has_shared_edit |= located.edits.iter().any(|located| {
                !located.is_assigned || located.location.as_ref().is_some_and(|location| location.share.is_some())
            });
        }
        Ok(located)
    }

    /// Like [`Self::locate_edits`], for the edits of `keys` or for all.
    async fn locate_selected_edits(
        &self,
        keys: Option<Vec<String>>,
        namespace: Option<&Namespace>,
    ) -> Result<LocatedEdits> {
        let Some(queue) = &self.0.queue else { return Ok(LocatedEdits::default()) };
        // A receipt is forgotten after its edit has left the queue.
        let mounts = namespace.map(Namespace::list_open_shares).unwrap_or_default();
        let mut acknowledged = BTreeSet::new();
        for vault in mounts.iter().map(|mount| &mount.vault).chain([self]) {
            acknowledged.extend(vault.0.flushed_edits.borrow().iter().filter(|item| *item.1).map(|item| *item.0));
        }
        let queued = match keys {
            Some(keys) => queue.load_selected_edits(keys).await?,
            None => queue.load_edits().await?,
        };
        let mut located = LocatedEdits::default();
        if queued.is_empty() {
            return Ok(located);
        }
        // The callers that need the catalog report its errors.
        self.load_cache().await.ok();
        let (moves, mut shares) = (queue.load_moves().await?, OpenShares::new(namespace));
        for (key, result) in queued {
            match result {
                Ok(edit) => {
                    let (is_assigned, is_acknowledged) = (self.0.is_assigned(&edit), acknowledged.contains(&edit.id));
                    if let Some((path, location, (removal, own_location))) =
                        self.locate_edit(&edit, &moves, &mut shares).await
                    {
                        located.edits.push(LocatedEdit {
                            key,
                            edit,
                            path,
                            location,
                            removal,
                            own_location,
                            is_assigned,
                            is_acknowledged,
                        });
                    }
                }
                Err(error) => located.damaged.push((key, error)),
            }
        }
        Ok(located)
    }

    async fn open_assigned_vault(&self, edit: &QueuedEdit, shares: &mut OpenShares<'_>) -> Option<Vault> {
        if self.0.is_assigned(edit) { Some(self.clone()) } else { shares.open_share(edit.get_share()?).await }
    }

    /// Returns [`LocatedEdit::path`], [`LocatedEdit::location`], and [`LocatedEdit::removal`] with [`LocatedEdit::own_location`].
    async fn locate_edit(
        &self,
        edit: &QueuedEdit,
        moves: &[Move],
        shares: &mut OpenShares<'_>,
    ) -> Option<(VaultPath, Option<Location>, (Option<PathRemoval>, Option<Location>))> {
        let (mut estimate, mut location) = (edit.clone(), edit.state.as_ref().map(|state| state.location.clone()));
        let get_departure = |state: &EditorState| (state.removal.clone(), state.own_location.clone());
        let mut departure = edit.state.as_ref().map(get_departure).unwrap_or_default();
        // A file changes buckets by a move, or once after each by `share` or by the end of a folder.
        for _ in 0..=2 * moves.len() + 2 {
            let Some(vault) = self.open_assigned_vault(&estimate, shares).await else { break };
            let Resolution { state, is_exact } = vault.0.resolve_editor(&estimate, moves);
            // Without the history, a file that was renamed long ago seems to be removed.
            let has_moved = |old: &Location| (old.share, &old.path) != (state.location.share, &state.location.path);
            if is_exact || location.as_ref().is_some_and(has_moved) {
                (location, departure) = (Some(state.location.clone()), get_departure(&state));
            }
            let has_left = state.location.share != vault.0.get_share();
            estimate.state = Some(state);
            if !has_left {
                break;
            }
        }
        Some((self.0.get_listed_path(edit, &estimate.state?.location)?, location, departure))
    }
}

impl<'a> OpenShares<'a> {
    fn new(namespace: Option<&'a Namespace>) -> Self {
        Self { namespace, vaults: BTreeMap::new() }
    }

    async fn open_share(&mut self, id: BucketId) -> Option<Vault> {
        let namespace = self.namespace?;
        if let Entry::Vacant(entry) = self.vaults.entry(id) {
            let attachment = namespace.vault().0.state.read().catalog.attachments.get_share(&id)?.clone();
            let mount = namespace.open_cached_share(&attachment).await;
            entry.insert(mount.map(|mount| mount.vault));
        }
        self.vaults[&id].clone()
    }
}
