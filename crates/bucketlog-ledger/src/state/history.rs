//! The record history: a Merkle Mountain Range over records, and an index of each provider's feed.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use bucketlog_proof::mmr::{hash_node, prove_inclusion};
use bucketlog_proof::{Digest, Frontier, NodeId, Primaries, ProviderId, Record};

use super::store::{OrderedIndex, Table, TableId};
use super::{FeedBatch, FeedRecord, Ledger, Store, StoreError, View};

/// Lower tree nodes are recomputed from their 8 or fewer records, which saves 15 of every 16 stored hashes.
const LOWEST_STORED_LEVEL: u8 = 4;

/// Each record with its ledger time.
const HISTORY: Table<OrderedIndex, (u64, Record)> = Table::new(TableId::History);
const NODES: Table<(u8, OrderedIndex), Digest> = Table::new(TableId::HistoryNodes);
/// The record indexes that one command added to a feed, keyed by the last of them. `None` is every provider's feed.
const FEEDS: Table<(Option<ProviderId>, OrderedIndex), Vec<u64>> = Table::new(TableId::Feeds);

/// The providers whose feeds include a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Audience {
    Nobody,
    Primaries(Primaries),
    /// The primaries of a migration's source and target.
    Handover([Primaries; 2]),
    Provider(ProviderId),
    AllProviders,
}

impl Audience {
    pub fn contains(&self, provider: &ProviderId) -> bool {
        *self == Self::AllProviders || self.list_named().any(|named| named == provider)
    }

    /// Lists, once each, the providers that the audience names. `AllProviders` names none.
    pub fn list_named(&self) -> impl Iterator<Item = &ProviderId> {
        let (first, second): (&[ProviderId], &[ProviderId]) = match self {
            Self::Nobody | Self::AllProviders => (&[], &[]),
            Self::Primaries(primaries) => (&primaries.0, &[]),
            Self::Handover([source, target]) => (&source.0, &target.0),
            Self::Provider(provider) => (std::slice::from_ref(provider), &[]),
        };
        first.iter().chain(second.iter().filter(|provider| !first.contains(provider)))
    }
}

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

    /// Adds the current command's records to the feeds, with one row for each feed.
    pub(super) fn index_feeds(&mut self) {
        let mut feeds: BTreeMap<Option<ProviderId>, Vec<u64>> = BTreeMap::new();
        for AppendedRecord { record, audience } in &self.appended {
            let shared_feed = (*audience == Audience::AllProviders).then_some(None);
            for feed in audience.list_named().copied().map(Some).chain(shared_feed) {
                feeds.entry(feed).or_default().push(record.index);
            }
        }
        for (feed, indexes) in feeds {
            FEEDS.put(&mut self.store, &(feed, indexes[indexes.len() - 1].to_be_bytes()), &indexes);
        }
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the root of the first `size` records. Requires that they exist.
    pub fn compute_root(&self, size: u64) -> Result<Digest, StoreError> {
        Ok(load_frontier(self.store, size)?.root())
    }

    /// Returns record `index` and its path to [`super::Summary::get_head`], or `None` if it does not exist yet.
    pub fn prove_record(&self, index: u64) -> Result<Option<(FeedRecord, Vec<Digest>)>, StoreError> {
        self.prove_record_in_prefix(index, self.summary.frontier.size())
    }

    /// Like [`Self::prove_record`], for the head of the first `size` records. Requires that they exist.
    pub fn prove_record_in_prefix(
        &self,
        index: u64,
        size: u64,
    ) -> Result<Option<(FeedRecord, Vec<Digest>)>, StoreError> {
        if index >= size {
            return Ok(None);
        }
        let path = prove_inclusion(index, size, |node| get_node(self.store, node))?;
        Ok(Some((get_record(self.store, index)?, path)))
    }

    /// Returns the records that exist at `indexes`.
    pub fn list_records(&self, indexes: Range<u64>) -> Result<Vec<FeedRecord>, StoreError> {
        let (mut records, end) = (Vec::new(), indexes.end.min(self.summary.frontier.size()));
        if indexes.start < end {
            HISTORY.scan(self.store, &indexes.start.to_be_bytes(), &(end - 1).to_be_bytes(), |(time_ms, record)| {
                records.push(FeedRecord { index: indexes.start + records.len() as u64, time_ms, record });
                ControlFlow::Continue(())
            })?;
        }
        Ok(records)
    }

    /// Returns the first `max_count` records of `provider`'s feed whose index is at least `from_index`.
    pub fn read_feed(&self, provider: &ProviderId, from_index: u64, max_count: usize) -> Result<FeedBatch, StoreError> {
        let mut indexes = Vec::new();
        for feed in [None, Some(*provider)] {
            let stop_length = indexes.len().saturating_add(max_count);
            FEEDS.scan(self.store, &(feed, from_index.to_be_bytes()), &(feed, u64::MAX.to_be_bytes()), |row| {
                indexes.extend(row.into_iter().filter(|index| *index >= from_index));
                if indexes.len() > stop_length { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
        }
        let size = self.summary.frontier.size();
        indexes.sort_unstable();
        let next_index = indexes.get(max_count).copied().unwrap_or(size.max(from_index));
        let records = indexes.into_iter().take(max_count).map(|index| get_record(self.store, index));
        Ok(FeedBatch { records: records.collect::<Result<_, _>>()?, next_index, is_current: next_index >= size })
    }
}

pub(super) fn get_record(store: &impl Store, index: u64) -> Result<FeedRecord, StoreError> {
    let (time_ms, record) = HISTORY.get_required(store, &index.to_be_bytes())?;
    Ok(FeedRecord { index, time_ms, record })
}

fn get_node(store: &impl Store, NodeId { level, index }: NodeId) -> Result<Digest, StoreError> {
    match level {
        0 => get_record(store, index).map(|row| row.record.hash_leaf(row.time_ms)),
        LOWEST_STORED_LEVEL.. => NODES.get_required(store, &(level, index.to_be_bytes())),
        _ => {
            let get_child = |offset| get_node(store, NodeId { level: level - 1, index: 2 * index + offset });
            Ok(hash_node(&get_child(0)?, &get_child(1)?))
        }
    }
}

pub(super) fn load_frontier(store: &impl Store, size: u64) -> Result<Frontier, StoreError> {
    Frontier::load(size, |node| get_node(store, node))
}
