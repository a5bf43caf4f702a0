//! Stores files and trees.

use std::path::Path;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::catalog::Catalog;
use super::envelope::PACK_BYTES;
use super::error::{FileError, IoContext, Result, retry_after_collection};
use super::local::{LocalTree, PathMapping};
use super::record::Operation;
use super::seen::SeenVersions;
use super::upload::{ClaimedChunks, PackBuilder, ReadMode};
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
        self.prepare_upload().await?;
        let paths: Vec<VaultPath> = tree.items.keys().cloned().collect();
        let upload = self.read_files(&mut tree, &paths, ReadMode::Upload).await?;
        let mut report =
            PutReport { uploaded_bytes: upload.byte_count, skipped: tree.list_skipped(), ..PutReport::default() };
        let mut operations = upload.operations;
        let seen = self.load_seen_versions().await?;
        {
            let catalog = &self.0.state.read().catalog;
            for (path, _) in catalog.walk_tree(&remote).rev() {
                let is_missing = !tree.items.contains_key(path) && !tree.is_skipped(path);
                match catalog.get_current(path).filter(|_| is_missing) {
                    Some((current, _)) if seen.contains(path, current) => {
                        operations.push(Operation::Remove { path: path.clone(), base: current.number });
                        report.removed_count += 1;
                    }
                    Some(_) => report.unseen_count += 1,
                    None => {}
                }
            }
            for (path, item) in tree.items.into_iter().filter(|(path, _)| !path.is_root()) {
                operations.extend(plan_write(catalog, &seen, path, item.node, &mut report));
            }
        }
        self.finish_put(operations, PutReport { path: remote, ..report }).await
    }

    async fn try_write_file(&self, path: &VaultPath, contents: Bytes) -> Result<PutReport> {
        self.refresh().await?;
        if self.0.state.read().catalog.is_directory(path) {
            return Err(FileError::InvalidInput(format!("{path} is a directory; choose another path for the file")));
        }
        self.prepare_upload().await?;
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
        let mut report = PutReport { path: path.clone(), uploaded_bytes: upload.byte_count, ..PutReport::default() };
        let mut operations = upload.operations;
        let seen = self.load_seen_versions().await?;
        {
            let catalog = &self.0.state.read().catalog;
            let current_file =
                catalog.get_current(path).filter(|(_, node)| matches!(node.content, Content::File { .. }));
            let node = Node {
                content: Content::File { size: contents.len() as u64, chunks: upload.outputs },
                mode: current_file.map_or(NEW_FILE_MODE, |(_, node)| node.mode),
                modified: Timestamp::now(),
            };
            operations.extend(plan_write(catalog, &seen, path.clone(), node, &mut report));
        }
        self.finish_put(operations, report).await
    }

    async fn finish_put(&self, operations: Vec<Operation>, report: PutReport) -> Result<PutReport> {
        let (sequence, conflicts) = self.append_operations(operations).await?;
        let version = sequence.filter(|_| report.changed_count + report.removed_count > 0);
        Ok(PutReport { version, conflicts, ..report })
    }

    async fn load_seen_versions(&self) -> Result<SeenVersions> {
        self.run_blocking(|shared| shared.seen.access_versions(|seen| seen.clone())).await
    }
}

/// Counts `node` in `report`, and returns its write unless it is the current version.
fn plan_write(
    catalog: &Catalog,
    seen: &SeenVersions,
    path: VaultPath,
    node: Node,
    report: &mut PutReport,
) -> Option<Operation> {
    report.file_count += usize::from(!node.is_directory());
    report.byte_count += node.size();
    let current = catalog.get_current(&path);
    if current.is_some_and(|(_, current_node)| **current_node == node) {
        return None;
    }
    report.changed_count += 1;
    let base = current.filter(|(version, _)| seen.contains(&path, version)).map(|(version, _)| version.number);
    Some(Operation::Write { path, base, node })
}
