//! Removes files and frees the providers' space.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

use bucketlog_proof::Digest;
use bucketlog_proof::deletion::merge_ranges;
use futures::TryStreamExt;

use super::catalog::{ChunkLocation, PackUsage};
use super::envelope::{BodyKind, open_header};
use super::error::{FileError, Result, retry_after_collection};
use super::packs::{Pack, PackBuilder, group_chunks};
use super::record::Operation;
use super::vault::Shared;
use super::{Vault, VaultPath};

/// The most packs that one record retires. Such a record is small enough for a bucket that has reached its quota.
const MAX_RETIREMENTS_PER_RECORD: usize = 1024;

/// What [`Vault::collect_garbage`] deletes in addition to the chunks that no version uses.
#[derive(Clone, Debug, Default)]
pub struct GarbageOptions {
    /// The tree whose old versions are discarded.
    pub path: VaultPath,
    /// The number of old versions of each file that stay restorable, or `None` for all.
    pub keep_count: Option<u32>,
    /// Also deletes the packs of uploads that have not finished. One that is still running then uploads them again.
    pub includes_unfinished: bool,
}

/// What [`Vault::collect_garbage`] or [`Vault::delete_tree`] freed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GarbageReport {
    /// Packs that the providers were told to delete.
    pub deleted_pack_count: usize,
    /// The compressed length of the chunks that were moved out of those packs.
    pub rewritten_bytes: u64,
    /// Packs that stay because they belong to an upload that is running or was interrupted.
    pub unfinished_pack_count: usize,
    /// True if partly used packs stay, with their deleted contents, because the quota leaves no room to rewrite them.
    pub lacks_quota: bool,
}

impl Vault {
    /// Removes `path` and everything below it, and keeps their history. Returns the number of removed paths.
    ///
    /// A path that another device changes concurrently stays.
    pub async fn remove_tree(&self, path: &VaultPath) -> Result<usize> {
        self.remove_paths(path, false).await
    }

    /// Removes `path` and everything below it with all their versions, and frees the space. It cannot be undone.
    pub async fn delete_tree(&self, path: &VaultPath) -> Result<(usize, GarbageReport)> {
        let removed_count = self.remove_paths(path, true).await?;
        Ok((removed_count, self.collect_garbage(&GarbageOptions::default()).await?))
    }

    /// Deletes the packs that no version uses, and rewrites those that are partly used, so that no deleted contents
    /// stay readable.
    ///
    /// It is safe while other devices read, write or collect, and continues where an interrupted call stopped.
    pub async fn collect_garbage(&self, options: &GarbageOptions) -> Result<GarbageReport> {
        let log_size = self.refresh().await?;
        if let Some(&sequence) = self.list_unreadable_entries().first() {
            let reason = "it is unreadable, so the chunks that it uses are unknown and none is deleted".to_owned();
            return Err(FileError::Malformed { sequence, reason });
        }
        if let Some(keep_count) = options.keep_count {
            self.list_history(&options.path).await?;
            self.append_freeing_record(vec![Operation::DiscardVersions {
                path: options.path.clone(),
                log_size,
                keep_count,
            }])
            .await?;
        }
        let is_collectable = |pack: &PackUsage| options.includes_unfinished || !pack.is_uncommitted;
        let is_unused = |pack: &PackUsage| pack.live_chunks.is_empty() && is_collectable(pack);
        let mut unused = self.list_packs(is_unused, |pack| pack.sequence);
        if options.includes_unfinished {
            unused.extend(self.find_unindexed_packs(log_size).await?);
        }
        // Deleting comes first, because rewriting needs free quota.
        let mut report = GarbageReport { deleted_pack_count: self.delete_packs(unused).await?, ..Default::default() };
        match retry_after_collection(|| self.rewrite_partly_used_packs()).await {
            Ok((rewritten, byte_count)) => {
                report.rewritten_bytes = byte_count;
                report.deleted_pack_count += self.delete_packs(rewritten).await?;
            }
            Err(error) if error.is_quota_exceeded() => report.lacks_quota = true,
            Err(error) => return Err(error),
        }
        report.unfinished_pack_count = self.list_packs(|pack| pack.is_uncommitted, drop).len();
        Ok(report)
    }

    async fn remove_paths(&self, path: &VaultPath, discards_versions: bool) -> Result<usize> {
        if path.is_root() {
            return Err(FileError::InvalidInput(
                "the root cannot be removed; name the paths that `bucketlog ls` lists".into(),
            ));
        }
        let log_size = self.refresh().await?;
        let mut operations = vec![Operation::RemoveTree { path: path.clone(), log_size }];
        // Deleting also applies to the history of a path that is already removed.
        if discards_versions {
            self.list_history(path).await?;
            operations.push(Operation::DiscardVersions { path: path.clone(), log_size, keep_count: 0 });
        } else {
            self.0.state.read().catalog.list_tree(path, None)?;
        }
        let sequence = self.append_freeing_record(operations).await?;
        self.clear_put_state(path).await;
        let catalog = &self.0.state.read().catalog;
        Ok(catalog.walk_tree(path).filter(|(_, versions)| versions.iter().any(|item| item.number == sequence)).count())
    }

    fn list_packs<T>(&self, is_selected: impl Fn(&PackUsage) -> bool, convert: impl Fn(PackUsage) -> T) -> Vec<T> {
        self.0.state.read().catalog.chunks.list_pack_usage().filter(is_selected).map(convert).collect()
    }

    /// Retires `packs`, and deletes every pack whose retirement took effect. Returns their number.
    async fn delete_packs(&self, packs: Vec<u64>) -> Result<usize> {
        let mut deleted_count = self.delete_retired_packs().await?;
        for batch in packs.chunks(MAX_RETIREMENTS_PER_RECORD) {
            self.append_freeing_record(batch.iter().map(|&sequence| Operation::RetirePack { sequence }).collect())
                .await?;
            deleted_count += self.delete_retired_packs().await?;
        }
        Ok(deleted_count)
    }

    async fn delete_retired_packs(&self) -> Result<usize> {
        let retired = self.0.state.read().catalog.chunks.list_retired_packs();
        if !retired.is_empty() {
            self.0.log.delete_entries(merge_into_ranges(&retired)).await?;
            self.refresh().await?;
        }
        Ok(retired.len())
    }

    /// Copies the live chunks of partly used packs into new ones. Returns the old packs and the bytes written.
    async fn rewrite_partly_used_packs(&self) -> Result<(Vec<u64>, u64)> {
        self.refresh().await?;
        self.share_keys().await?;
        let get_live_bytes =
            |pack: &PackUsage| pack.live_chunks.iter().map(|chunk| u64::from(chunk.1.length)).sum::<u64>();
        let is_partly_used = |pack: &PackUsage| (1..pack.byte_count).contains(&get_live_bytes(pack));
        let packs = self.list_packs(is_partly_used, |pack| pack);
        self.0.total_bytes.fetch_add(packs.iter().map(get_live_bytes).sum(), Ordering::Relaxed);
        let sequences = packs.iter().map(|pack| pack.sequence).collect();
        let chunks: Vec<_> = packs.into_iter().flat_map(|pack| pack.live_chunks).collect();
        let groups: Vec<_> = group_chunks(chunks.into_iter(), |chunk| chunk.1.length as usize).collect();
        let upload = self.upload_packs(groups.into_iter().map(|group| self.clone().copy_chunks(group))).await?;
        self.commit_changes(upload.operations, Vec::new()).await?;
        if let Some(refusal) = upload.refusal {
            return Err(refusal.clone_refusal());
        }
        Ok((sequences, upload.byte_count))
    }

    async fn copy_chunks(self, chunks: Vec<(Digest, ChunkLocation)>) -> Result<((), PackBuilder, usize)> {
        let mut builder = PackBuilder::default();
        let runs: Vec<Vec<_>> = chunks.chunk_by(|left, right| left.1.pack == right.1.pack).map(<[_]>::to_vec).collect();
        for run in runs {
            let sequence = run[0].1.pack;
            let copy_run = move |_: &Shared, pack: Pack| {
                for (hash, location) in run {
                    builder.push_chunk(hash, pack.get_chunk(&hash, location)?);
                }
                Ok(builder)
            };
            builder = self.clone().read_pack(sequence, copy_run).await?;
        }
        Ok(((), builder, chunks.iter().map(|chunk| chunk.1.length as usize).sum()))
    }

    /// Finds the packs that were saved after their upload's last index. It reads every entry that no record explains.
    async fn find_unindexed_packs(&self, log_size: u64) -> Result<Vec<u64>> {
        let unknown: Vec<u64> = {
            let state = self.0.state.read();
            let metadata: BTreeSet<_> = state.metadata_sequences.iter().collect();
            (0..log_size)
                .filter(|item| !metadata.contains(item) && !state.catalog.chunks.is_known_entry(*item))
                .collect()
        };
        let mut packs = Vec::new();
        for range in merge_into_ranges(&unknown) {
            let mut entries = self.0.log.read_entries(range);
            while let Some(entry) = entries.try_next().await? {
                let header = open_header(&self.0.header_cipher, &entry.blob);
                packs.extend(header.filter(|(header, _)| header.body_kind == BodyKind::Pack).map(|_| entry.sequence));
            }
        }
        Ok(packs)
    }
}

fn merge_into_ranges(sequences: &[u64]) -> Vec<Range<u64>> {
    merge_ranges(sequences.iter().map(|sequence| *sequence..sequence + 1))
}
