//! Reads packs, and writes their chunks into local files. Each pack is downloaded once per restore.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_proof::Digest;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::catalog::ChunkLocation;
use super::error::{FileError, IoContext, Result};
use super::local::{Overwrite, PartialFile, PathMapping, create_directory, create_symlink, set_attributes};
use super::packs::Pack;
use super::vault::Shared;
use super::window::run_transfers;
use super::{Content, Item, Vault};

/// The empty files and links that one task creates.
const ITEMS_PER_TASK: usize = 256;
const MAX_TASK_COUNT: usize = 16;

struct ChunkWrite {
    item_index: usize,
    file: Arc<PartialFile>,
    file_offset: u64,
    hash: Digest,
    location: ChunkLocation,
}

impl Vault {
    /// Creates `items`, and returns the indexes of those that their [`Overwrite`] allowed.
    ///
    /// `items` lists parents first. The parent of each is in the list, or is a directory that no link leads to. All
    /// directories are created before any link, so no write can pass through a restored link.
    pub(super) async fn restore_items(
        &self,
        mapping: &PathMapping,
        items: Vec<(Item, Overwrite)>,
    ) -> Result<Vec<usize>> {
        let restore = Arc::new(Restore { mapping: mapping.clone(), items });
        let run_step = async |step: fn(&Restore, &Shared) -> Result<Vec<usize>>| {
            let restore = restore.clone();
            self.run_blocking(move |shared| step(&restore, shared)).await
        };
        let planned = restore.clone();
        let writes = self.run_blocking(move |shared| planned.plan_writes(shared)).await?;
        let mut restored = run_step(|restore, _| restore.create_directories()).await?;

        let write_pack = |(sequence, writes): (u64, Vec<ChunkWrite>)| {
            let restore = restore.clone();
            let consume = move |shared: &Shared, pack| restore.write_chunks(shared, &pack, writes);
            self.clone().read_pack(sequence, consume)
        };
        restored.extend(run_transfers(writes.into_iter().map(write_pack)).try_concat().await?);

        let create_batch = |first_index: usize| {
            let restore = restore.clone();
            self.run_blocking(move |_| restore.create_chunkless_items(first_index))
        };
        let first_indexes = stream::iter((0..restore.items.len()).step_by(ITEMS_PER_TASK));
        restored.extend(first_indexes.map(create_batch).buffer_unordered(MAX_TASK_COUNT).try_concat().await?);
        run_step(|restore, _| restore.set_directory_attributes().map(|()| Vec::new())).await?;
        Ok(restored)
    }
}

impl Shared {
    /// Returns the hash and location of each chunk of `item`, in order.
    pub fn locate_chunks(&self, item: &Item) -> Result<Vec<(Digest, ChunkLocation)>> {
        let index = &self.state.read().catalog.chunks;
        let locations = item.node.chunks().iter().map(|hash| Some((*hash, index.get_location(hash)?)));
        let locations = index.has_content(&item.node).then(|| locations.collect()).flatten();
        locations.ok_or_else(|| FileError::ContentDeleted { path: item.path.clone(), version: item.version })
    }
}

struct Restore {
    mapping: PathMapping,
    items: Vec<(Item, Overwrite)>,
}

impl Restore {
    /// Returns the writes of each pack.
    fn plan_writes(&self, shared: &Shared) -> Result<BTreeMap<u64, Vec<ChunkWrite>>> {
        let mut writes = BTreeMap::<u64, Vec<ChunkWrite>>::new();
        for (item_index, (item, overwrite)) in
            self.items.iter().enumerate().filter(|(_, (item, _))| item.node.size() > 0)
        {
            let file = Arc::new(PartialFile::new(self.mapping.to_local(&item.path), *overwrite));
            let mut file_offset = 0;
            for (hash, location) in shared.locate_chunks(item)?.into_iter().filter(|chunk| chunk.1.length > 0) {
                let write = ChunkWrite { item_index, file: file.clone(), file_offset, hash, location };
                writes.entry(location.pack).or_default().push(write);
                file_offset += u64::from(location.length);
            }
            shared.total_bytes.fetch_add(file_offset, Ordering::Relaxed);
        }
        Ok(writes)
    }

    fn list_directories(&self) -> impl DoubleEndedIterator<Item = (usize, &Item)> {
        self.items.iter().map(|(item, _)| item).enumerate().filter(|(_, item)| item.node.is_directory())
    }

    fn create_directories(&self) -> Result<Vec<usize>> {
        let create = |(index, item): (usize, &Item)| {
            let path = self.mapping.to_local(&item.path);
            create_directory(&path).with_path(&path).map(|()| index)
        };
        self.list_directories().map(create).collect()
    }

    fn write_chunks(&self, shared: &Shared, pack: &Pack, writes: Vec<ChunkWrite>) -> Result<Vec<usize>> {
        let mut completed = Vec::new();
        for ChunkWrite { item_index, file, file_offset, hash, location } in writes {
            let (node, chunk) = (&self.items[item_index].0.node, pack.get_chunk(&hash, location)?);
            completed.extend(file.write_chunk(node, file_offset, chunk).with_path(&file.path)?.then_some(item_index));
            shared.completed_bytes.fetch_add(location.length.into(), Ordering::Relaxed);
        }
        Ok(completed)
    }

    /// Creates the empty files and the links among the [`ITEMS_PER_TASK`] items from `first_index` on.
    fn create_chunkless_items(&self, first_index: usize) -> Result<Vec<usize>> {
        let mut created = Vec::new();
        for (index, (item, overwrite)) in self.items.iter().enumerate().skip(first_index).take(ITEMS_PER_TASK) {
            let get_path = || self.mapping.to_local(&item.path);
            let result = match &item.node.content {
                Content::File { size: 0, .. } => {
                    PartialFile::new(get_path(), *overwrite).write_chunk(&item.node, 0, &[])
                }
                Content::Symlink { target } => create_symlink(&get_path(), &item.node, target, *overwrite),
                _ => continue,
            };
            created.extend(result.with_path(&get_path())?.then_some(index));
        }
        Ok(created)
    }

    /// Children come first, because a directory's mode may deny access to them.
    fn set_directory_attributes(&self) -> Result<()> {
        self.list_directories().rev().try_for_each(|(_, item)| {
            let path = self.mapping.to_local(&item.path);
            set_attributes(&path, &item.node).with_path(&path)
        })
    }
}
