//! Moves the bases of a local tree to the state of the bucket that holds its path now.
//!
//! Before any transfer, one bucket's state describes each local path. A *relocation* precedes the pass in three steps,
//! each with the lock of only one state: it corrects the source's bases against the source's history, saves them in the
//! destination, and clears the source. No file changes in between, so an interrupted relocation can be repeated.

use std::collections::BTreeSet;
use std::path::Path;

use bucketlog_files::internal::Result;
use bucketlog_files::{FileError, Mount, Share, VaultPath};
use bucketlog_proof::BucketId;
use futures::FutureExt;

use super::Command;
use super::attached::{list_attached_paths, was_absent};
use super::disks::{has_files, is_replaced_directory};
use super::moved::{MovedStates, export_states};
use super::pass::{Pass, Trees};
use super::state::SyncState;
use super::store::StateStore;
use super::synced::{Base, BaseOrigin, Intent, RootAttributes, SyncedTree, Update};
use crate::Vault;
use crate::local::{DirectoryId, IgnoreRules, LocalTree, PathMapping, Selection};
use crate::vault::Shared;

/// A local tree that another bucket's state may describe.
#[derive(Clone)]
pub(super) struct Source {
    /// `None` for the vault.
    share: Option<Share>,
    store: StateStore,
    /// Maps the tree to its path in that bucket.
    mapping: PathMapping,
    /// Its path in the bucket of the pass.
    destination: VaultPath,
}

/// The result of the first step.
struct Export {
    /// By their paths in the source.
    states: MovedStates,
    store: StateStore,
    /// The trees that stay in the source's put state, because they were stored from another directory.
    retained_roots: BTreeSet<VaultPath>,
    /// True if the tree has or would get [`Intent::NewDirectory`].
    is_new_directory: bool,
}

/// Lists the sources for a pass of `command` over `mapping`, whose state is `state`. The latest ones come first.
pub(super) fn list_sources(
    shared: &Shared,
    state: &SyncState,
    mapping: &PathMapping,
    command: Command,
    version: Option<u64>,
) -> Result<Vec<Source>> {
    let (vault, attachment) = (shared.get_root_vault(), shared.scope.attachment.as_ref());
    let prefix = attachment.map(|attachment| attachment.path.clone()).unwrap_or_default();
    let outer_root = mapping.remote.add_prefix(&prefix);
    let create_source = |share: Option<Share>, source_prefix: &VaultPath, root: &VaultPath| {
        let (store, destination) = (&vault.0.tree_states, root.strip_prefix(&prefix));
        let open_store =
            |share: &Share| store.for_share(shared.log.get_network_id(), Some(share.access.bucket()), share);
        let store = share.as_ref().map_or_else(|| StateStore::clone(store), open_store);
        let mapping = PathMapping { local: mapping.to_local(&destination), remote: root.strip_prefix(source_prefix) };
        Source { share, store, mapping, destination }
    };
    let mut candidates = Vec::new();
    {
        let catalog = &vault.0.state.read().catalog;
        let attachments = &catalog.attachments;
        for other in
            attachments.list_shares().filter(|item| item.number.is_some()).chain(attachments.list_former().rev())
        {
            let (id, root) = (other.share.get_id(), Ord::max(&outer_root, &other.path));
            let is_in_pass = || match attachment {
                Some(attachment) => (id, &other.path) != (attachment.share.get_id(), &attachment.path),
                None => !list_attached_paths(catalog, &outer_root, version).iter().any(|path| root.is_within(path)),
            };
            if root.is_within(&outer_root) && root.is_within(&other.path) && is_in_pass() {
                let share = attachments.get_share(&id).unwrap_or(other).share.clone();
                candidates.push(create_source(Some(share), &other.path, root));
            }
        }
    }
    // The vault's state may be large, so a shared folder reads it only where it has no state of its own.
    let mut new_roots = if attachment.is_some() { state.tree.list_unsynced_roots(&mapping.remote) } else { Vec::new() };
    let is_new_put_source = state.is_put_state() && !state.is_same_source() && !new_roots.contains(&mapping.remote);
    if attachment.is_some() && is_new_put_source {
        new_roots = vec![mapping.remote.clone()];
    }
    let to_vault_source = |root: &VaultPath| create_source(None, &VaultPath::default(), &root.add_prefix(&prefix));
    candidates.extend(new_roots.iter().map(to_vault_source));
    let mut sources = Vec::new();
    for source in candidates {
        let PathMapping { local, remote } = &source.mapping;
        let Ok(metadata) = local.symlink_metadata() else { continue };
        if local.ancestors().skip(1).any(Path::is_symlink) || remote.is_root() && !metadata.is_dir() {
            continue;
        }
        // The vault's history has the bases of a directory that is a copy.
        let may_be_copy = source.share.is_none() && !is_new_put_source && metadata.is_dir() && has_files(local);
        if may_be_copy || SyncState::has_bases(&source.store, &source.mapping, command, source.share.is_none())? {
            sources.push(source);
        }
    }
    Ok(sources)
}

impl Vault {
    /// Relocates the bases of `sources` for a pass of `command` at `root`. Returns the trees below `root` that have failed,
    /// and the [`SyncState::new_directories`].
    pub(super) async fn relocate_bases(
        &self,
        sources: Vec<Source>,
        root: &VaultPath,
        command: Command,
    ) -> Result<(Vec<(VaultPath, FileError)>, Vec<VaultPath>)> {
        let (mut failures, mut new_directories) = (Vec::new(), Vec::new());
        for source in sources {
            match self.relocate_tree(&source, command).boxed().await {
                Err(error) if source.destination == *root || source.share.is_none() => return Err(error),
                Err(error) => failures.push((source.destination, error)),
                Ok(is_new_directory) => new_directories.extend(is_new_directory.then_some(source.destination)),
            }
        }
        Ok((failures, new_directories))
    }

    /// Returns [`Export::is_new_directory`].
    async fn relocate_tree(&self, source: &Source, command: Command) -> Result<bool> {
        let Export { states, store, retained_roots, is_new_directory } = self.export_source(source, command).await?;
        let PathMapping { local, remote: root } = source.mapping.clone();
        let move_state =
            |(path, state): (VaultPath, _)| (path.strip_prefix(&root).add_prefix(&source.destination), state);
        let states: MovedStates = states.into_iter().map(move_state).collect();
        if !states.is_empty() {
            let pass =
                self.start_relocation(command, PathMapping { local, remote: source.destination.clone() }).await?;
            pass.run_step(|trees, shared| trees.prepare_import(shared, states)).await?;
            pass.prepare_trees().await?;
            pass.run_step(move |trees, shared| {
                let replica = shared.state.read();
                trees.import_states(&replica.catalog, shared.get_share_id(), command == Command::GetVersion);
                let root = trees.local.mapping.remote.clone();
                trees.state.tree.add_update(Update::FirstUnsyncedVersion(root, replica.log_size));
                drop(replica);
                trees.state.finish_pass()
            })
            .await?;
        }
        let mapping = source.mapping.clone();
        self.run_blocking(move |_| {
            let mut state = open_source_state(&store, &mapping, command)?;
            let mut retained = SyncedTree::default();
            retained_roots.iter().for_each(|root| retained.copy_tree(&state.tree, root));
            state.tree.copy_tree(&SyncedTree::default(), &root);
            state.tree.lower_first_unsynced_version(&root, 0);
            retained_roots.iter().for_each(|root| state.tree.copy_tree(&retained, root));
            state.save().map(|()| is_new_directory)
        })
        .await
    }

    async fn export_source(&self, source: &Source, command: Command) -> Result<Export> {
        let (vault, destination) = (self.0.get_root_vault(), self.0.scope.attachment.as_ref());
        let destination = destination.map(|attachment| (attachment.share.get_id(), attachment.path.clone()));
        let Some(id) = source.share.as_ref().map(Share::get_id) else {
            return vault.export_tree(source, command, destination).await;
        };
        let attachment =
            vault.list_shares().into_iter().find(|item| item.share.get_id() == id && item.number.is_some());
        if let Some((namespace, attachment)) = self.0.scope.namespace.as_ref().zip(attachment) {
            let destination = &destination;
            let export_tree = |mount: Mount| async move {
                mount.vault.refresh().await?;
                Self::from_mount(namespace, mount, None).export_tree(source, command, destination.clone()).await
            };
            match namespace.run_in_share(&attachment, export_tree).boxed().await {
                Err(FileError::ShareEnded { .. }) => {}
                // A restore from the vault needs no other bucket.
                Err(_) if command == Command::GetVersion => {}
                result => return result,
            }
        }
        let source = source.clone();
        self.run_blocking(move |shared| export_stored_states(shared, source, id, command)).await
    }

    /// `destination` has the ID and path of the shared folder that gets the bases, unless the vault does.
    async fn export_tree(
        &self,
        source: &Source,
        command: Command,
        destination: Option<(BucketId, VaultPath)>,
    ) -> Result<Export> {
        let pass = self.start_relocation(command, source.mapping.clone()).await?;
        let (intent, first_unsynced_version) = {
            let (synced, root) = (&pass.trees.lock().state.tree, &source.mapping.remote);
            (synced.get_intent(root).cloned(), synced.get_first_unsynced_version(root))
        };
        let (is_same_source, is_same_directory, mut retained_roots) = pass.run_step(Trees::prepare_export).await?;
        pass.prepare_trees().await?;
        Ok(pass
            .run_step(move |trees, shared| {
                let catalog = &shared.state.read().catalog;
                let mut states = match (shared.get_share_id(), &destination) {
                    (None, Some((id, path))) => {
                        let follow_path =
                            |location: &_| catalog.follow_path(location, |share| shared.files.is_own_share(share));
                        trees.export_vault_states(catalog, follow_path, (*id, path), is_same_directory)
                    }
                    (share, _) => export_states(&trees.local, &trees.state.tree, |_, base| BaseOrigin {
                        share,
                        version: base.version,
                    }),
                };
                states.retain(|path, _| !path.list_ancestors().any(|root| retained_roots.contains(&root)));
                if !is_same_source {
                    retained_roots.extend(remove_foreign_states(&mut states, destination.map(|(id, _)| id)));
                }
                let is_unmarked =
                    || intent.is_none() && was_absent(catalog, &trees.local.mapping.remote, first_unsynced_version);
                let is_new_directory = is_same_source
                    && shared.get_share_id().is_none()
                    && (intent == Some(Intent::NewDirectory) || is_unmarked());
                Export { states, store: StateStore::clone(&shared.tree_states), retained_roots, is_new_directory }
            })
            .await)
    }

    /// Scans all of `mapping`, whatever part the command transfers.
    async fn start_relocation(&self, command: Command, mapping: PathMapping) -> Result<Pass> {
        let is_directory = mapping.local.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
        let state = Pass::open_bucket_state(self, select_state_command(command), &mapping, is_directory).await?;
        let command = if command == Command::Put { command } else { Command::Sync };
        Pass::start(self, command, mapping, state, Selection::All, None).await
    }
}

impl Trees {
    /// Release 0.4 cleared a moved folder's state only after the vault's pass had removed the files at its former path. This
    /// removes each base of an absent path that the vault's state has taken over, so that its absence is no removal.
    pub fn remove_interrupted_relocation(&mut self, shared: &Shared) -> Result<()> {
        let (Some(id), local, synced) = (shared.get_share_id(), &self.local, &mut self.state.tree) else {
            return Ok(());
        };
        let (vault, PathMapping { local: directory, remote: root }) = (shared.get_root_vault(), &local.mapping);
        let former_paths: BTreeSet<_> = {
            let attachments = &vault.0.state.read().catalog.attachments;
            attachments.list_former().filter(|item| item.share.get_id() == id).map(|item| item.path.clone()).collect()
        };
        let is_absent = |path: &VaultPath| !local.items.contains_key(path) && local.is_known_absent(path, false);
        for prefix in former_paths {
            let absent = synced.walk_bases(root).filter(|(path, _)| is_absent(path));
            let absent = Vec::from_iter(absent.map(|(path, base)| (path.clone(), base.local_identity)));
            if absent.is_empty() || !directory.is_dir() {
                break;
            }
            let mapping = PathMapping { local: directory.clone(), remote: root.add_prefix(&prefix) };
            let vault_tree = SyncState::read_tree(&vault.0.tree_states, &mapping)?;
            for (path, identity) in absent {
                let copy = vault_tree.get_base(&path.add_prefix(&prefix));
                if copy
                    .is_some_and(|copy| copy.origin.is_none() && identity.is_some() && copy.local_identity == identity)
                {
                    synced.set_base(&path, None);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the bases are from this source of `put` and from this directory, and the trees of other sources.
    fn prepare_export(&mut self, shared: &Shared) -> Result<(bool, bool, BTreeSet<VaultPath>)> {
        self.check_root()?;
        let (mapping, is_same_source) = (self.local.mapping.clone(), self.state.is_same_source());
        let id = DirectoryId::read(&mapping.local).ok().filter(DirectoryId::is_unique);
        let is_state_root = !self.state.is_put_state() && self.state.root.mapping.remote == mapping.remote;
        let is_same_directory =
            id.is_some_and(|id| is_state_root || is_replaced_directory(&mapping, &self.state.tree, id) == Some(false));
        let other_roots = self.select_put_source(shared)?;
        // The passes of an enclosing directory have left the tree out.
        if shared.get_share_id().is_none()
            && mapping.local.is_dir()
            && self.state.tree.get_base(&mapping.remote).is_none()
        {
            self.state.tree.add_update(Update::FirstUnsyncedVersion(mapping.remote, 0));
        }
        Ok((is_same_source, is_same_directory, other_roots))
    }

    /// Sets [`Self::moved_states`]. Where a shared folder has a state already, `states` are the outdated remains of an
    /// interrupted relocation, or those of another source of `put`.
    fn prepare_import(&mut self, shared: &Shared, mut states: MovedStates) -> Result<()> {
        self.check_root()?;
        let (local, synced, is_same_source) = (&self.local, &self.state.tree, self.state.is_same_source());
        states.retain(|path, state| {
            shared.get_share_id().is_none()
                || synced.get_first_unsynced_version(path) == 0
                || !is_same_source
                    && synced.get_base(path).is_none()
                    && local.items.contains_key(path)
                    && state.base.as_ref().is_some_and(|base| !base.is_inferred)
        });
        let is_of_folder = |base: &&Base| {
            !base.is_inferred && base.origin.as_ref().is_some_and(|origin| origin.share == shared.get_share_id())
        };
        let root_base = states.get(&VaultPath::default()).and_then(|state| state.base.as_ref()).filter(is_of_folder);
        if let Some(&Base { remote_mode, local_mode, local_modified, .. }) = root_base
            && shared.get_share_id().is_some()
            && synced.root_attributes().is_none()
        {
            self.state.tree.add_update(Update::RootAttributes(RootAttributes {
                remote_mode,
                local_mode,
                local_modified,
            }));
        }
        self.select_put_source(shared)?;
        for (path, state) in &mut states {
            state.cache.take().into_iter().for_each(|cache| self.state.tree.set_cache(path, Some(cache)));
        }
        self.moved_states = states;
        Ok(())
    }
}

/// Exports the bases of the shared folder `id`, which cannot be read. Without its history, an absent path shows nothing.
fn export_stored_states(shared: &Shared, source: Source, id: BucketId, command: Command) -> Result<Export> {
    let Source { store, mapping, .. } = source;
    let mut state = open_source_state(&store, &mapping, command)?;
    state.recover_downloads(true)?;
    let excluded_directory = shared.options.excluded_directory.as_deref();
    let local = LocalTree::scan(&mapping, Selection::All, IgnoreRules::default(), &[], excluded_directory)?;
    state.merge_nested_states(None, &local)?;
    state.save()?;
    let find_origin = |_: &_, base: &Base| BaseOrigin { share: Some(id), version: base.version };
    let mut states = export_states(&local, &state.tree, find_origin);
    states.retain(|path, _| local.items.contains_key(path) || !local.is_known_absent(path, false));
    let destination = shared.get_share_id().filter(|_| !state.is_same_source());
    let retained_roots = remove_foreign_states(&mut states, destination);
    Ok(Export { states, store, retained_roots, is_new_directory: false })
}

/// Removes the states that would be foreign in the shared folder `destination`, and returns their paths.
fn remove_foreign_states(states: &mut MovedStates, destination: Option<BucketId>) -> BTreeSet<VaultPath> {
    let is_foreign = |base: &Base| base.origin.as_ref().is_some_and(|origin| origin.share != destination);
    let removed =
        states.extract_if(.., |_, state| destination.is_some() && state.base.as_ref().is_some_and(is_foreign));
    removed.map(|(path, _)| path).collect()
}

fn open_source_state(store: &StateStore, mapping: &PathMapping, command: Command) -> Result<SyncState> {
    let is_directory = mapping.local.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
    SyncState::open(store, mapping, is_directory, select_state_command(command))
}

/// `Get` selects the same state as `Sync`, and does not record the directory as synchronized.
fn select_state_command(command: Command) -> Command {
    if command == Command::Put { command } else { Command::Get }
}
