//! Stores single files from memory.

use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::catalog::Catalog;
use super::commit::Change;
use super::envelope::PACK_BYTES;
use super::error::{FileError, Result, retry_after_collection};
use super::packs::{ClaimedChunks, PackBuilder};
use super::record::Operation;
use super::seen::SeenVersions;
use super::vault::Shared;
use super::{Content, Node, PutReport, Timestamp, Vault, VaultPath};

const NEW_FILE_MODE: u32 = 0o644;

impl Vault {
    /// Stores `contents` as the regular file `path`, and creates its missing ancestors.
    pub async fn write_file(&self, path: &VaultPath, contents: impl Into<Bytes>) -> Result<PutReport> {
        let contents = contents.into();
        retry_after_collection(|| self.try_write_file(path, contents.clone())).await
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
