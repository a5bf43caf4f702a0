//! Changes of paths. Each names the version that it is based on, and succeeds or fails by itself.

use std::sync::Arc;

use super::catalog::Catalog;
use super::error::{FileError, Result};
use super::record::Operation;
use super::{Conflict, Node, Timestamp, Vault, VaultPath, Version};

/// The most changes in a record. A commit of fewer becomes visible at once.
const MAX_RECORD_CHANGES: usize = 250_000;

/// A `base` is the [`super::Version::number`] that the change starts from, or `None` for a new path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Change {
    Write {
        path: VaultPath,
        base: Option<u64>,
        node: Node,
    },
    Remove {
        path: VaultPath,
        base: u64,
    },
    #[allow(dead_code)]
    SetAttributes {
        path: VaultPath,
        base: u64,
        mode: u32,
        modified: Timestamp,
    },
}

#[derive(Clone, Debug)]
pub(super) enum Outcome {
    /// A write with an outdated base also applies, and causes a [`Conflict`].
    Applied { version: u64 },
    /// The base of a removal or of new attributes is not the current version, or a removed directory has children.
    Outdated,
    /// A chunk of a write was never uploaded, or has been collected. The write succeeds after another upload.
    ContentMissing,
    /// The providers refused the change.
    Failed(Arc<FileError>),
}

#[derive(Debug, Default)]
pub(super) struct Commit {
    /// One per change, in order.
    pub outcomes: Vec<Outcome>,
    pub conflicts: Vec<Conflict>,
}

impl Vault {
    /// Appends the `index` of an upload and `changes`, which apply in order. After an error, any of them may be saved.
    pub(super) async fn commit_changes(&self, mut index: Vec<Operation>, changes: Vec<Change>) -> Result<Commit> {
        let mut commit = Commit { outcomes: vec![Outcome::ContentMissing; changes.len()], conflicts: Vec::new() };
        let changes: Vec<_> = changes.iter().enumerate().collect();
        let empty_batch = changes.is_empty().then_some(&[][..]);
        for batch in changes.chunks(MAX_RECORD_CHANGES).chain(empty_batch) {
            let refusal = self.commit_batch(std::mem::take(&mut index), batch.to_vec(), &mut commit).await?;
            let removals: Vec<_> = batch.iter().copied().filter(|(_, change)| change.is_removal()).collect();
            if refusal.is_some_and(|error| error.is_quota_exceeded()) {
                self.commit_batch(Vec::new(), removals, &mut commit).await?;
            }
        }
        Ok(commit)
    }

    /// Sets the outcomes of `batch`, whose items have an index into them. Returns the refusal of the record, if any.
    async fn commit_batch(
        &self,
        mut index: Vec<Operation>,
        mut batch: Vec<(usize, &Change)>,
        commit: &mut Commit,
    ) -> Result<Option<Arc<FileError>>> {
        loop {
            batch.retain(|(_, change)| change.has_content(&self.0.state.read().catalog));
            let is_freeing = index.is_empty() && batch.iter().all(|(_, change)| change.is_removal());
            let mut operations = std::mem::take(&mut index);
            operations.extend(batch.iter().map(|(_, change)| change.to_operation()));
            if operations.is_empty() {
                return Ok(None);
            }
            let result = match is_freeing {
                true => self.append_freeing_record(operations).await,
                false => self.append_record(operations).await.map(|(sequence, _)| sequence),
            };
            match result {
                Ok(sequence) => {
                    let catalog = &self.0.state.read().catalog;
                    batch
                        .iter()
                        .for_each(|(index, change)| commit.outcomes[*index] = change.get_outcome(catalog, sequence));
                    commit.conflicts.extend_from_slice(catalog.get_conflicts(sequence));
                    return Ok(None);
                }
                Err(FileError::ConcurrentCollection) => {}
                Err(error) if error.is_refusal() => {
                    let error = Arc::new(error);
                    batch.iter().for_each(|(index, _)| commit.outcomes[*index] = Outcome::Failed(error.clone()));
                    return Ok(Some(error));
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl Change {
    fn is_removal(&self) -> bool {
        matches!(self, Self::Remove { .. })
    }

    fn has_content(&self, catalog: &Catalog) -> bool {
        if let Self::Write { node, .. } = self { catalog.can_reuse_content(node) } else { true }
    }

    fn to_operation(&self) -> Operation {
        match self.clone() {
            Self::Write { path, base, node } => Operation::Write { path, base, node },
            Self::Remove { path, base } => Operation::Remove { path, base },
            Self::SetAttributes { path, base, mode, modified } => {
                Operation::SetAttributes { path, base, mode, modified }
            }
        }
    }

    fn get_outcome(&self, catalog: &Catalog, version: u64) -> Outcome {
        let (Self::Remove { path, .. } | Self::SetAttributes { path, .. }) = self else {
            return Outcome::Applied { version };
        };
        let is_result = |item: &Version| item.number == version && item.node().is_none() == self.is_removal();
        if catalog.get_versions(path).iter().rev().any(is_result) {
            Outcome::Applied { version }
        } else {
            Outcome::Outdated
        }
    }
}

impl Outcome {
    /// Returns the new version, or `None` for an outdated removal.
    pub fn into_result(self) -> Result<Option<u64>> {
        match self {
            Self::Applied { version } => Ok(Some(version)),
            Self::Outdated => Ok(None),
            Self::ContentMissing => Err(FileError::ConcurrentCollection),
            Self::Failed(error) => Err(error.clone_refusal()),
        }
    }
}
