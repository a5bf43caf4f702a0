//! The record history: a Merkle Mountain Range over records, in which pruned subtrees keep only their roots.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use bucketlog_proof::mmr::{hash_node, prove_inclusion};
use bucketlog_proof::{Digest, Frontier, NodeId, Record};

use super::store::{OrderedIndex, Table, TableId};
use super::{Audience, FeedRecord, Ledger, Store, StoreError, View};

/// Lower tree nodes are recomputed from their 8 or fewer records, which saves 15 of every 16 stored hashes.
const LOWEST_STORED_LEVEL: u8 = 4;

/// Each record with its ledger time.
const HISTORY: Table<OrderedIndex, (u64, Record)> = Table::new(TableId::History);
const NODES: Table<(u8, OrderedIndex), Digest> = Table::new(TableId::HistoryNodes);
/// The root of each largest subtree whose records are all pruned. Nothing below it is stored.
const PRUNED_NODES: Table<(u8, OrderedIndex), Digest> = Table::new(TableId::PrunedNodes);

/// Hashes of one history, by level and index. A complete subtree's hash never changes.
pub type NodeCache = quick_cache::sync::Cache<(u8, u64), Digest>;

/// A record that a command appended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppendedRecord {
    pub record: FeedRecord,
    pub audience: Audience,
}

impl<S: Store> Ledger<S> {
    /// Appends `record` to the history and returns its index.
    pub(super) fn append_record(&mut self, record: Record, audience: Audience) -> u64 {
        let (index, time_ms) = (self.summary.frontier.size(), self.summary.clock.time_ms);
        self.summary.frontier.append_leaf(record.hash_leaf(time_ms), |node, hash| {
            if node.level >= LOWEST_STORED_LEVEL {
                NODES.put(&mut self.store, &(node.level, node.index.to_be_bytes()), &hash);
            }
        });
        let row = (time_ms, record);
        self.summary.history_bytes += HISTORY.put(&mut self.store, &index.to_be_bytes(), &row) as u64;
        self.appended.push(AppendedRecord { record: FeedRecord { index, time_ms, record: row.1 }, audience });
        index
    }

    /// Deletes `records`, and every hash that the proofs of the remaining records do not need.
    pub(super) fn remove_records(&mut self, records: &[FeedRecord]) -> Result<(), StoreError> {
        records.iter().for_each(|item| HISTORY.delete(&mut self.store, &item.index.to_be_bytes()));
        let mut nodes: BTreeMap<(u8, u64), Digest> =
            records.iter().map(|item| ((0, item.index), item.record.hash_leaf(item.time_ms))).collect();
        while let Some(((level, index), hash)) = nodes.pop_first() {
            if level >= LOWEST_STORED_LEVEL {
                NODES.delete(&mut self.store, &(level, index.to_be_bytes()));
            }
            let sibling_key = (level, (index ^ 1).to_be_bytes());
            let sibling = match nodes.remove(&(level, index ^ 1)) {
                None => PRUNED_NODES
                    .get(&self.store, &sibling_key)?
                    .inspect(|_| PRUNED_NODES.delete(&mut self.store, &sibling_key)),
                sibling => sibling,
            };
            match sibling {
                Some(sibling) if index % 2 == 0 => _ = nodes.insert((level + 1, index / 2), hash_node(&hash, &sibling)),
                Some(sibling) => _ = nodes.insert((level + 1, index / 2), hash_node(&sibling, &hash)),
                None => _ = PRUNED_NODES.put(&mut self.store, &(level, index.to_be_bytes()), &hash),
            }
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the root of the first `size` records, unless there are fewer, or pruning has passed `size`.
    pub fn compute_root(&self, size: u64) -> Result<Option<Digest>, StoreError> {
        self.has_prefix(size).then(|| Ok(load_frontier(self.store, size)?.root())).transpose()
    }

    /// Returns record `index` and its path to [`super::Summary::get_head`], unless it is pruned or does not exist yet.
    pub fn prove_record(&self, index: u64) -> Result<Option<(FeedRecord, Vec<Digest>)>, StoreError> {
        self.prove_record_in_prefix(index, self.summary.frontier.size(), None)
    }

    /// Like [`Self::prove_record`], for the root of [`Self::compute_root`].
    pub fn prove_record_in_prefix(
        &self,
        index: u64,
        size: u64,
        cache: Option<&NodeCache>,
    ) -> Result<Option<(FeedRecord, Vec<Digest>)>, StoreError> {
        let Some(record) = self.find_record(index)?.filter(|_| index < size && self.has_prefix(size)) else {
            return Ok(None);
        };
        let get_cached_node = |node: NodeId| match cache {
            Some(cache) => cache.get_or_insert_with(&(node.level, node.index), || get_node(self.store, node)),
            None => get_node(self.store, node),
        };
        Ok(Some((record, prove_inclusion(index, size, get_cached_node)?)))
    }

    pub fn find_record(&self, index: u64) -> Result<Option<FeedRecord>, StoreError> {
        Ok(HISTORY.get(self.store, &index.to_be_bytes())?.map(|(time_ms, record)| FeedRecord {
            index,
            time_ms,
            record,
        }))
    }

    /// Returns the unpruned records at `indexes`.
    pub fn list_records(&self, indexes: Range<u64>) -> Result<Vec<FeedRecord>, StoreError> {
        let mut records = Vec::new();
        if !indexes.is_empty() {
            HISTORY.scan_rows(
                self.store,
                &indexes.start.to_be_bytes(),
                &(indexes.end - 1).to_be_bytes(),
                |key, (time_ms, record)| {
                    records.push(FeedRecord { index: u64::from_be_bytes(key), time_ms, record });
                    ControlFlow::Continue(())
                },
            )?;
        }
        Ok(records)
    }

    fn has_prefix(&self, size: u64) -> bool {
        (self.summary.pruning.next_index..=self.summary.frontier.size()).contains(&size)
    }
}

pub(super) fn get_record(store: &impl Store, index: u64) -> Result<FeedRecord, StoreError> {
    let (time_ms, record) = HISTORY.get_required(store, &index.to_be_bytes())?;
    Ok(FeedRecord { index, time_ms, record })
}

fn get_node(store: &impl Store, NodeId { level, index }: NodeId) -> Result<Digest, StoreError> {
    let key = (level, index.to_be_bytes());
    let stored = match level {
        0 => HISTORY.get(store, &key.1)?.map(|(time_ms, record)| record.hash_leaf(time_ms)),
        LOWEST_STORED_LEVEL.. => NODES.get(store, &key)?,
        _ => {
            let get_child = |offset| get_node(store, NodeId { level: level - 1, index: 2 * index + offset });
            return PRUNED_NODES.get(store, &key)?.map_or_else(|| Ok(hash_node(&get_child(0)?, &get_child(1)?)), Ok);
        }
    };
    stored.map_or_else(|| PRUNED_NODES.get_required(store, &key), Ok)
}

pub(super) fn load_frontier(store: &impl Store, size: u64) -> Result<Frontier, StoreError> {
    Frontier::load(size, |node| get_node(store, node))
}
