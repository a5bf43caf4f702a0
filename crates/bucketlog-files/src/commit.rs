//! Changes of paths. Each names the version that it is based on, and succeeds or fails by itself.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::Digest;
use bucketlog_proof::random::generate_u64;
use bucketlog_runtime::time::timeout;
use futures::StreamExt;
use tokio::sync::OwnedMutexGuard;

use super::catalog::{AppliedEdit, Catalog, ChunkLocation};
use super::error::{FileError, MAX_ATTEMPTS, Result, retry_after_collection};
use super::record::{CommitId, OWN_RECORD, Operation, hash_chunk};
use super::vault::Shared;
use super::window::run_transfers;
use super::{Conflict, EditId, Node, Timestamp, Vault, VaultPath};

/// The most changes in a record. A commit of fewer becomes visible at once.
#[doc(hidden)]
pub const MAX_RECORD_CHANGES: usize = 250_000;
/// How long a conditional commit waits for this handle's running appends. A full window of packs takes 10 s at 20 Mbit/s.
pub(super) const APPEND_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

/// A `base` is the [`super::Version::number`] that the change starts from, or `None` for a new path.
#[derive(Clone, Debug, PartialEq, Eq)]
#[doc(hidden)]
pub enum Change {
    Write { path: VaultPath, base: Option<u64>, node: Node },
    Remove { path: VaultPath, base: u64 },
    SetAttributes { path: VaultPath, base: u64, mode: u32, modified: Timestamp },
}

#[derive(Clone, Debug)]
#[doc(hidden)]
pub enum Outcome {
    /// A write with an outdated base also applies, and causes a [`Conflict`].
    Applied { version: u64 },
    /// The base of a removal or of new attributes is not the current version, or a removed directory has children.
    Outdated,
    /// A chunk of a write was never uploaded, or has been collected, or replay rejected the whole record. The
    /// change succeeds after another upload.
    ContentMissing,
    /// The providers refused the change.
    Failed(Arc<FileError>),
}

#[derive(Debug, Default)]
#[doc(hidden)]
pub struct Commit {
    /// One per change, in order.
    pub outcomes: Vec<Outcome>,
    pub conflicts: Vec<Conflict>,
    /// True if a write was ignored because a current version has a later edit ID of the same editor.
    pub has_superseded_edit: bool,
}

/// How [`Vault::commit_edit`] identifies its records.
#[derive(Clone, Copy, Default)]
#[doc(hidden)]
pub struct CommitOptions {
    /// The ID of the first record. Each further one takes the next index.
    pub id: Option<EditId>,
    /// If true, a write that lacks its contents holds back the other changes.
    pub is_atomic: bool,
    /// The time of the records, by which the caller can recognize them. The default is the time of each append.
    pub time: Option<Timestamp>,
}

impl Vault {
    /// Returns the next ID of this handle's editor of `path`. Its commit outdates each earlier one that is not saved yet.
    #[doc(hidden)]
    pub async fn lock_next_edit(&self, path: &VaultPath) -> OwnedMutexGuard<EditId> {
        let create_editor = || Arc::new(EditId { editor: generate_u64(), index: 0 }.into());
        let editor = self.0.editors.lock().entry(path.clone()).or_insert_with(create_editor).clone();
        let mut id = editor.lock_owned().await;
        id.index += 1;
        id
    }

    /// On return, the catalog reflects each commit up to `id` of that editor that will ever apply.
    #[doc(hidden)]
    pub async fn cancel_edit(&self, id: EditId) -> Result<()> {
        retry_after_collection(|| async {
            if self.0.find_applied_edit(id).is_none() {
                self.append_record(vec![self.0.to_commit_id(id).to_operation()]).await?;
            }
            // Replay rejects the record if the edit table has evicted commits that this device had not seen.
            self.0.find_applied_edit(id).map(drop).ok_or(FileError::ConcurrentCollection)
        })
        .await
    }

    /// Appends the `index` of an upload and `changes`, which apply in order. After an error, any of them may be saved.
    #[doc(hidden)]
    pub async fn commit_changes(
        &self,
        index: Vec<Operation>,
        changes: Vec<Change>,
        options: CommitOptions,
    ) -> Result<Commit> {
        self.commit_changes_with_edits(index, changes.into_iter().map(|change| (change, None)).collect(), options).await
    }

    /// Like [`Self::commit_changes`]. Each change has the [`super::Version::edit`] of its write.
    #[doc(hidden)]
    pub async fn commit_changes_with_edits(
        &self,
        index: Vec<Operation>,
        changes: Vec<(Change, Option<EditId>)>,
        options: CommitOptions,
    ) -> Result<Commit> {
        let commit = self.commit_edit(index, changes, options).await?;
        if commit.outcomes.iter().any(|outcome| matches!(outcome, Outcome::Applied { .. })) {
            self.store_snapshot_if_due().await;
        }
        Ok(commit)
    }

    /// Writes the current versions of the files `paths` again with the edit ID of a substitution, so that this user's open
    /// documents save no edit there. It replaces no concurrent change, and gives up after a refusal or [`MAX_ATTEMPTS`].
    #[doc(hidden)]
    pub async fn mark_substitutions(&self, paths: &[VaultPath]) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let to_write = |path: &VaultPath| {
                let catalog = &self.0.state.read().catalog;
                let (version, node) = catalog.get_current(path).filter(|(_, node)| !node.is_directory())?;
                // Another device's mark of the same contents must not hide this device's, or both would mark without end.
                let is_marked = (catalog.get_versions(path).iter().rev())
                    .take_while(|version| version.edit.is_some_and(EditId::is_substitution))
                    .take_while(|version| version.node().is_some_and(|other| other.content == node.content))
                    .any(|version| version.device == self.0.device);
                let change = Change::Write { path: path.clone(), base: Some(version.number), node: Node::clone(node) };
                (!is_marked && !path.has_ambiguous_conflict_paths() && catalog.can_reuse_content(node))
                    .then(|| (change, Some(EditId::for_substitution(generate_u64()))))
            };
            let writes = Vec::from_iter(paths.iter().filter_map(to_write).take(MAX_RECORD_CHANGES));
            if writes.is_empty() {
                break;
            }
            let is_expected = |catalog: &Catalog| {
                writes.iter().all(|(change, _)| {
                    let current = catalog.get_current(change.path()).map(|(version, _)| version.number);
                    matches!(change, Change::Write { base, .. } if *base == current)
                })
            };
            let id = EditId { editor: generate_u64(), index: 1 };
            match self.commit_whole_if(Vec::new(), writes.clone(), id, true, is_expected).await {
                Ok(Some(_)) => break,
                Ok(None) | Err(FileError::ChangingFolder { .. }) => {}
                Err(error) if error.is_refusal() => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Like [`Self::commit_changes_with_edits`], but stores no snapshot.
    pub(super) async fn commit_edit(
        &self,
        mut index: Vec<Operation>,
        changes: Vec<(Change, Option<EditId>)>,
        options: CommitOptions,
    ) -> Result<Commit> {
        let CommitOptions { mut id, is_atomic, time } = options;
        let (changes, edits): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        let uploaded = locate_uploaded_chunks(&index);
        self.check_reused_packs(&uploaded, &changes).await;
        let mut commit = Commit { outcomes: vec![Outcome::ContentMissing; changes.len()], ..Commit::default() };
        let mut changes = changes.into_iter().enumerate();
        while changes.len() > 0 || !index.is_empty() {
            let change_count = changes.len().min(MAX_RECORD_CHANGES);
            let mut batch: Vec<(usize, Operation)> = {
                let catalog = &self.0.state.read().catalog;
                let to_operation = |(index, change): (usize, Change)| {
                    Some((index, change.into_operation(catalog, &uploaded, edits[index])?))
                };
                changes.by_ref().take(MAX_RECORD_CHANGES).filter_map(to_operation).collect()
            };
            if is_atomic && batch.len() < change_count {
                batch.clear();
            }
            self.commit_batch(std::mem::take(&mut index), batch, id, None, time, &mut commit).await?;
            id = id.map(|id| EditId { index: id.index + 1, ..id });
        }
        Ok(commit)
    }

    /// Appends `extra` operations and all `changes` in one record, or nothing if a write lacks its contents.
    pub(super) async fn commit_whole(&self, extra: Vec<Operation>, changes: Vec<Change>, id: EditId) -> Result<Commit> {
        let uploaded = locate_uploaded_chunks(&extra);
        self.check_reused_packs(&uploaded, &changes).await;
        let mut commit = Commit { outcomes: vec![Outcome::ContentMissing; changes.len()], ..Commit::default() };
        let batch: Option<Vec<_>> = {
            let catalog = &self.0.state.read().catalog;
            changes.into_iter().map(|change| change.into_operation(catalog, &uploaded, None)).collect()
        };
        if let Some(batch) = batch {
            self.commit_batch(extra, batch.into_iter().enumerate().collect(), Some(id), None, None, &mut commit)
                .await?;
        }
        Ok(commit)
    }

    /// Like [`Self::commit_whole`], if the catalog `is_expected` at the record. Otherwise it returns `None`, and has
    /// changed nothing. Each change has the [`super::Version::edit`] of its write. With `is_strict`, a write with a base
    /// replaces the version that `is_expected` has accepted.
    ///
    /// A record has no effect if another entry precedes it, so each repeat first suspends this handle's other appends. If
    /// those of other devices precede every attempt, it fails with `is_strict`. Otherwise the last record has no condition,
    /// and its outcomes show a concurrent change.
    pub(super) async fn commit_whole_if(
        &self,
        extra: Vec<Operation>,
        changes: Vec<(Change, Option<EditId>)>,
        id: EditId,
        is_strict: bool,
        is_expected: impl Fn(&Catalog) -> bool,
    ) -> Result<Option<Commit>> {
        let (uploaded, (changes, edits)): (_, (Vec<_>, Vec<_>)) =
            (locate_uploaded_chunks(&extra), changes.into_iter().unzip());
        self.check_reused_packs(&uploaded, &changes).await;
        let mut commit = Commit { outcomes: vec![Outcome::ContentMissing; changes.len()], ..Commit::default() };
        let (mut shared_guard, mut exclusive_guard) = (Some(self.0.append_lock.read().await), None);
        // An appended pack is not replayed, so the log size lacks it.
        if extra.iter().any(|operation| matches!(operation, Operation::IndexPack { .. })) {
            self.refresh().await?;
        }
        for attempt in 1..=MAX_ATTEMPTS {
            let is_limited = is_strict || attempt < MAX_ATTEMPTS;
            if attempt == 2 {
                drop(shared_guard.take());
                exclusive_guard = timeout(APPEND_DRAIN_TIMEOUT, self.0.append_lock.write()).await.ok();
                self.refresh().await?;
            } else if !is_limited {
                drop(exclusive_guard.take());
            }
            self.confirm_key().await?;
            let (batch, log_size) = {
                let state = self.0.state.read();
                if !is_expected(&state.catalog) {
                    return Ok(None);
                }
                let to_operation = |(change, edit): (&Change, &Option<EditId>)| {
                    let mut change = change.clone();
                    if is_strict && let Change::Write { path, base: base @ Some(_), .. } = &mut change {
                        *base = state.catalog.get_current(path).map(|(version, _)| version.number);
                    }
                    change.into_operation(&state.catalog, &uploaded, *edit)
                };
                (changes.iter().zip(&edits).map(to_operation).collect::<Option<Vec<_>>>(), state.log_size)
            };
            let Some(batch) = batch else { return Ok(Some(commit)) };
            let (batch, log_size) = (batch.into_iter().enumerate().collect(), is_limited.then_some(log_size));
            self.commit_batch(extra.clone(), batch, Some(id), log_size, None, &mut commit).await?;
            if !is_limited || commit.outcomes.iter().any(|outcome| !matches!(outcome, Outcome::ContentMissing)) {
                return Ok(Some(commit));
            }
        }
        match is_expected(&self.0.state.read().catalog) {
            true => Err(FileError::ChangingFolder { path: VaultPath::default() }),
            false => Ok(None),
        }
    }

    /// Sets the outcomes of `batch`, whose items have an index into them. See [`Self::append_record_at`] for `log_size`.
    async fn commit_batch(
        &self,
        index: Vec<Operation>,
        batch: Vec<(usize, Operation)>,
        id: Option<EditId>,
        log_size: Option<u64>,
        time: Option<Timestamp>,
        commit: &mut Commit,
    ) -> Result<()> {
        let get_rejection = |operation: &Operation| match operation {
            Operation::Write { .. } => Outcome::ContentMissing,
            _ => Outcome::Outdated,
        };
        let rejections: Vec<_> = batch.iter().map(|(index, operation)| (*index, get_rejection(operation))).collect();
        let commit_id = id.filter(|_| !batch.is_empty()).map(|id| self.0.to_commit_id(id).to_operation());
        let operations: Vec<_> =
            batch.into_iter().map(|(_, operation)| operation).chain(index).chain(commit_id).collect();
        if operations.is_empty() {
            return Ok(());
        }
        let result = self.append_dated_record(operations, log_size, time).await;
        match result.and_then(|(version, outcome)| Ok((version, outcome.ok_or(FileError::ConcurrentCollection)?))) {
            Ok((_, outcome)) if outcome.is_rejected => {
                rejections.iter().for_each(|(index, _)| commit.outcomes[*index] = Outcome::ContentMissing);
            }
            Ok((version, outcome)) => {
                for (operation_index, (index, rejection)) in rejections.into_iter().enumerate() {
                    let is_rejected = outcome.rejected_indexes.binary_search(&operation_index).is_ok();
                    commit.outcomes[index] = if is_rejected { rejection } else { Outcome::Applied { version } };
                }
                commit.conflicts.extend(outcome.conflicts);
                commit.has_superseded_edit |= outcome.has_superseded_edit;
            }
            // The record's parts were collected or it followed `log_size`, so the outcomes stay `ContentMissing`.
            Err(FileError::ConcurrentCollection) if id.is_some_and(|id| self.0.find_applied_edit(id).is_none()) => {}
            Err(error) if error.is_refusal() => {
                let error = Arc::new(error);
                rejections.iter().for_each(|(index, _)| commit.outcomes[*index] = Outcome::Failed(error.clone()));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Reads each pack from which `changes` copy chunks, so that no write succeeds with contents that are lost.
    ///
    /// Edits and renames only keep the chunks of the versions that they replace, and a resumed upload its own.
    async fn check_reused_packs(&self, uploaded: &HashMap<Digest, ChunkLocation>, changes: &[Change]) {
        let mut samples = BTreeMap::new();
        {
            let catalog = &self.0.state.read().catalog;
            let replaced_nodes = changes.iter().filter_map(|change| catalog.get_current(change.path()));
            let kept: HashSet<&Digest> = replaced_nodes.flat_map(|(_, node)| node.chunks()).collect();
            for hash in changes
                .iter()
                .flat_map(Change::chunks)
                .filter(|hash| !uploaded.contains_key(hash) && !kept.contains(hash))
            {
                let location = catalog
                    .chunks
                    .get_reusable_location(hash)
                    .filter(|location| !catalog.chunks.is_resumable(location.pack));
                samples.extend(location.map(|location| (location.pack, (*hash, location))));
            }
        }
        let read_sample = |(hash, location)| self.clone().read_located_chunk(hash, location, false);
        run_transfers(samples.into_values().map(read_sample)).count().await;
    }
}

impl Shared {
    /// Returns the last applied commit of the editor of `id`.
    pub fn find_last_edit(&self, id: EditId) -> Option<AppliedEdit> {
        self.state.read().catalog.edits.get_last_edit(id.bind_signer(&self.signing_key.public_key()).editor)
    }

    /// Like [`Self::find_last_edit`], if that is `id` or a later one.
    pub fn find_applied_edit(&self, id: EditId) -> Option<AppliedEdit> {
        self.find_last_edit(id).filter(|last| last.index >= id.index)
    }

    fn to_commit_id(&self, edit: EditId) -> CommitId {
        CommitId { edit, log_size: self.state.read().log_size }
    }
}

#[doc(hidden)]
pub fn locate_uploaded_chunks(index: &[Operation]) -> HashMap<Digest, ChunkLocation> {
    let mut locations = HashMap::new();
    for operation in index {
        if let Operation::InlineChunk(chunk) = operation {
            locations
                .insert(hash_chunk(chunk), ChunkLocation { pack: OWN_RECORD, offset: 0, length: chunk.len() as u32 });
        } else if let Operation::IndexPack { sequence, chunks } = operation {
            let mut offset = 0;
            for &(hash, length) in chunks {
                locations.insert(hash, ChunkLocation { pack: *sequence, offset, length });
                offset += length;
            }
        }
    }
    locations
}

impl Change {
    pub fn path(&self) -> &VaultPath {
        let (Self::Write { path, .. } | Self::Remove { path, .. } | Self::SetAttributes { path, .. }) = self;
        path
    }

    pub(super) fn chunks(&self) -> &[Digest] {
        if let Self::Write { node, .. } = self { node.chunks() } else { &[] }
    }

    /// Returns `None` for a write with a chunk that is neither `uploaded` nor reusable.
    pub(super) fn into_operation(
        self,
        catalog: &Catalog,
        uploaded: &HashMap<Digest, ChunkLocation>,
        edit: Option<EditId>,
    ) -> Option<Operation> {
        Some(match self {
            Self::Write { path, base, node } => {
                let is_open = |location: &ChunkLocation| !catalog.chunks.closed.contains(&location.pack);
                let locate = |hash| {
                    uploaded.get(hash).copied().filter(is_open).or_else(|| catalog.chunks.get_reusable_location(hash))
                };
                let locations = node.chunks().iter().map(locate).collect::<Option<_>>()?;
                // Replay would remove the conflict copy of `base`. Such a base is outdated, so it has no other effect.
                let has_copy = || catalog.list_conflict_copies(&path).any(|(_, copy)| copy.source_number == base);
                let base = base.filter(|_| !(edit.is_some_and(EditId::is_substitution) && has_copy()));
                Operation::Write { path, base, node, locations, edit }
            }
            Self::Remove { path, base } => Operation::Remove { path, base },
            Self::SetAttributes { path, base, mode, modified } => {
                Operation::SetAttributes { path, base, mode, modified }
            }
        })
    }
}

impl Outcome {
    /// Returns the new version, or `None` for an outdated removal.
    pub fn into_result(self) -> Result<Option<u64>> {
        match self {
            Self::Applied { version } => Ok(Some(version)),
            Self::Outdated => Ok(None),
            Self::ContentMissing => Err(FileError::ConcurrentCollection),
            Self::Failed(error) => Err(FileError::clone(&error)),
        }
    }
}
