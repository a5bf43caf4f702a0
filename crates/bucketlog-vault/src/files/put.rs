//! Stores files and trees.

use std::path::Path;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::catalog::Catalog;
use super::commit::Change;
use super::envelope::PACK_BYTES;
use super::error::{FileError, IoContext, Result, retry_after_collection};
use super::local::{LocalTree, PathMapping};
use super::packs::{ClaimedChunks, PackBuilder};
use super::record::Operation;
use super::seen::SeenVersions;
use super::upload::ReadMode;
use super::vault::Shared;
use super::{Conflict, Content, Node, Skipped, Timestamp, Vault, VaultPath};

/// The most operations in a record. A change of fewer paths is atomic.
const MAX_RECORD_OPERATIONS: usize = 250_000;
const NEW_FILE_MODE: u32 = 0o644;

/// What [`Vault::put_tree`] or [`Vault::write_file`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PutReport {
    /// Where the file or tree is stored.
    pub path: VaultPath,
    /// The number of the new versions, or `None` if nothing changed.
    pub version: Option<u64>,
    /// Regular files and symbolic links, whether changed or not.
    pub file_count: usize,
    /// Their total length.
    pub byte_count: u64,
    /// The compressed length of the chunks that the vault lacked.
    pub uploaded_bytes: u64,
    /// Paths that have a new version.
    pub changed_count: usize,
    /// Paths that were removed because the local tree lacks them. Their history stays.
    pub removed_count: usize,
    /// Paths that the local tree lacks, and that stay because this profile has not seen their current version.
    pub unseen_count: usize,
    /// Versions of other devices that this profile had not seen, and that were kept under another name.
    pub conflicts: Vec<Conflict>,
    /// Local paths that were not stored.
    pub skipped: Vec<Skipped>,
}

impl Vault {
    /// Makes `remote` equal to the file or tree `local`. A file goes into `remote` if that is a directory.
    ///
    /// Nothing is visible until all contents are saved. After an interruption, a new call reuses the saved chunks.
    pub async fn put_tree(&self, local: &Path, remote: &VaultPath) -> Result<PutReport> {
        retry_after_collection(|| self.try_put_tree(local, remote)).await
    }

    /// Stores `contents` as the regular file `path`, and creates its missing ancestors.
    pub async fn write_file(&self, path: &VaultPath, contents: impl Into<Bytes>) -> Result<PutReport> {
        let contents = contents.into();
        retry_after_collection(|| self.try_write_file(path, contents.clone())).await
    }

    /// Appends `operations` in as few records as possible. Returns the last one's sequence number, and all conflicts.
    pub(super) async fn append_operations(&self, operations: Vec<Operation>) -> Result<(Option<u64>, Vec<Conflict>)> {
        let (mut last_sequence, mut all_conflicts) = (None, Vec::new());
        let mut operations = operations.into_iter();
        while operations.len() > 0 {
            let batch = operations.by_ref().take(MAX_RECORD_OPERATIONS).collect();
            let (sequence, conflicts) = self.append_record(batch).await?;
            last_sequence = Some(sequence);
            all_conflicts.extend(conflicts);
        }
        Ok((last_sequence, all_conflicts))
    }

    pub(super) async fn scan_tree(&self, mapping: PathMapping) -> Result<LocalTree> {
        self.run_blocking(move |shared| LocalTree::scan(&mapping, shared.options.excluded_directory.as_deref())).await
    }

    async fn try_put_tree(&self, local: &Path, remote: &VaultPath) -> Result<PutReport> {
        self.refresh().await?;
        let mut remote = remote.clone();
        if !local.metadata().with_path(local)?.is_dir() && self.0.state.read().catalog.is_directory(&remote) {
            remote = remote.join(local.file_name().unwrap_or_default().as_encoded_bytes())?;
        }
        let mut tree = self.scan_tree(PathMapping { local: local.into(), remote: remote.clone() }).await?;
        let has_descendants = self.0.state.read().catalog.has_children(&remote);
        if tree.items.len() == 1 && has_descendants {
            return Err(FileError::InvalidInput(format!(
                "{} is empty, but {remote} is not; check that its disk is mounted, or delete the files with `bucketlog rm`",
                local.display()
            )));
        }
        let paths: Vec<VaultPath> = tree.items.keys().cloned().collect();
        let upload = self.read_files(&mut tree, &paths, ReadMode::Upload).await?;
        let report = PutReport {
            path: remote,
            uploaded_bytes: upload.byte_count,
            skipped: tree.list_skipped(),
            ..PutReport::default()
        };
        upload.refusal.map_or(Ok(()), |refusal| Err(refusal.clone_refusal()))?;
        self.commit_plan(upload.operations, report, |plan| {
            plan.remove_missing_paths(&tree);
            tree.items.into_iter().for_each(|(path, item)| plan.write_node(path, item.node));
        })
        .await
    }

    async fn try_write_file(&self, path: &VaultPath, contents: Bytes) -> Result<PutReport> {
        self.refresh().await?;
        if self.0.state.read().catalog.is_directory(path) {
            return Err(FileError::InvalidInput(format!("{path} is a directory; choose another path for the file")));
        }
        self.0.total_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
        let claimed = ClaimedChunks::default();
        let create_job = |offset: usize| {
            let (vault, claimed) = (self.clone(), claimed.clone());
            let chunk = contents.slice(offset..contents.len().min(offset + PACK_BYTES));
            let build_pack = move |shared: &Shared| {
                let mut pack = PackBuilder::default();
                (claimed.add_chunk(shared, &mut pack, &chunk), pack, chunk.len())
            };
            async move { Ok(vault.run_blocking(build_pack).await) }
        };
        let upload = self.upload_packs((0..contents.len()).step_by(PACK_BYTES).map(create_job)).await?;
        let report = PutReport { path: path.clone(), uploaded_bytes: upload.byte_count, ..PutReport::default() };
        let (path, content) = (path.clone(), Content::File { size: contents.len() as u64, chunks: upload.outputs });
        upload.refusal.map_or(Ok(()), |refusal| Err(refusal.clone_refusal()))?;
        self.commit_plan(upload.operations, report, |plan| {
            let current =
                plan.catalog.get_current(&path).filter(|(_, node)| matches!(node.content, Content::File { .. }));
            let mode = current.map_or(NEW_FILE_MODE, |(_, node)| node.mode);
            plan.write_node(path, Node { content, mode, modified: Timestamp::now() });
        })
        .await
    }

    /// Appends `operations` and those that `plan_changes` adds.
    async fn commit_plan(
        &self,
        operations: Vec<Operation>,
        report: PutReport,
        plan_changes: impl FnOnce(&mut PutPlan<'_>) + Send + 'static,
    ) -> Result<PutReport> {
        let build_plan = |shared: &Shared| {
            let (seen, state) = (shared.load_seen_versions()?, shared.state.read());
            let mut plan = PutPlan { catalog: &state.catalog, seen: &seen, operations: Vec::new(), report };
            plan_changes(&mut plan);
            Ok::<_, FileError>((plan.operations, plan.report))
        };
        let (changes, mut report) = self.run_blocking(build_plan).await?;
        let commit = self.commit_changes(operations, changes).await?;
        for outcome in commit.outcomes {
            report.version = report.version.max(outcome.into_result()?);
        }
        Ok(PutReport { conflicts: commit.conflicts, ..report })
    }
}

struct PutPlan<'a> {
    catalog: &'a Catalog,
    seen: &'a SeenVersions,
    operations: Vec<Change>,
    report: PutReport,
}

impl PutPlan<'_> {
    fn remove_missing_paths(&mut self, tree: &LocalTree) {
        for (path, _) in self.catalog.walk_tree(&tree.mapping.remote).rev() {
            let is_missing = !tree.items.contains_key(path) && !tree.is_skipped(path);
            match self.catalog.get_current(path).filter(|_| is_missing) {
                Some((current, _)) if self.seen.contains(path, current) => {
                    self.operations.push(Change::Remove { path: path.clone(), base: current.number });
                    self.report.removed_count += 1;
                }
                Some(_) => self.report.unseen_count += 1,
                None => {}
            }
        }
    }

    /// Counts `node`, and writes it unless it is the current version.
    fn write_node(&mut self, path: VaultPath, node: Node) {
        self.report.file_count += usize::from(!node.is_directory());
        self.report.byte_count += node.size();
        let current = self.catalog.get_current(&path);
        if !path.is_root() && current.is_none_or(|(_, current_node)| **current_node != node) {
            let base = current.map(|(version, _)| version).filter(|version| self.seen.contains(&path, version));
            self.operations.push(Change::Write { base: base.map(|version| version.number), path, node });
            self.report.changed_count += 1;
        }
    }
}
