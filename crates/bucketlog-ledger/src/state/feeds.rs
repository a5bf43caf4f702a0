//! The index of each provider's feed.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use bucketlog_proof::{Primaries, ProviderId};

use super::history::get_record;
use super::store::{OrderedIndex, Table, TableId};
use super::{AppendedRecord, FeedBatch, Ledger, Store, StoreError, View};

/// A provider's own feed, or `None` for the part that every feed includes.
pub(super) type FeedId = Option<ProviderId>;

/// The unpruned indexes among those that one command added to a feed, keyed by the last that it added.
pub(super) const FEEDS: Table<(FeedId, OrderedIndex), Vec<u64>> = Table::new(TableId::Feeds);

/// The providers whose feeds include a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Audience {
    Nobody,
    Primaries(Primaries),
    /// The primaries of a migration's source and target.
    Handover([Primaries; 2]),
    /// The primaries of a receipt's epoch, of its dispute's opening, and of an epoch that began during the dispute.
    Epochs([Primaries; 3]),
    Provider(ProviderId),
    AllProviders,
}

impl Audience {
    pub fn contains(&self, provider: &ProviderId) -> bool {
        *self == Self::AllProviders || self.list_named().any(|named| named == provider)
    }

    /// Lists, once each, the providers that the audience names. `AllProviders` names none.
    pub fn list_named(&self) -> impl Iterator<Item = &ProviderId> {
        let [first, second, third]: [&[ProviderId]; 3] = match self {
            Self::Nobody | Self::AllProviders => [&[]; 3],
            Self::Primaries(primaries) => [&primaries.0, &[], &[]],
            Self::Handover([source, target]) => [&source.0, &target.0, &[]],
            Self::Epochs([first, second, third]) => [&first.0, &second.0, &third.0],
            Self::Provider(provider) => [std::slice::from_ref(provider), &[], &[]],
        };
        let later = second.iter().chain(third.iter().filter(|provider| !second.contains(provider)));
        first.iter().chain(later.filter(|provider| !first.contains(provider)))
    }
}

impl<S: Store> Ledger<S> {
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

    /// Returns the feeds that include each of the records at `indexes`.
    pub(super) fn find_feeds(&self, indexes: Range<u64>) -> Result<BTreeMap<u64, Vec<FeedId>>, StoreError> {
        let mut feeds: BTreeMap<u64, Vec<FeedId>> = BTreeMap::new();
        for feed in self.providers.keys().chain(self.providers.list_departed()).copied().map(Some).chain([None]) {
            let rows = self.list_feed_rows(feed, indexes.start, indexes.end - 1)?;
            for index in rows.into_iter().flat_map(|(_, row)| row).filter(|index| indexes.contains(index)) {
                feeds.entry(index).or_default().push(feed);
            }
        }
        Ok(feeds)
    }

    /// Returns the rows of `feed` that can hold an index in `first_index..=last_index`.
    fn list_feed_rows(
        &self,
        feed: FeedId,
        first_index: u64,
        last_index: u64,
    ) -> Result<Vec<(OrderedIndex, Vec<u64>)>, StoreError> {
        let mut rows = Vec::new();
        FEEDS.scan_rows(&self.store, &(feed, first_index.to_be_bytes()), &(feed, [u8::MAX; 8]), |(_, key), row| {
            rows.push((key, row));
            if key < last_index.to_be_bytes() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(rows)
    }
}

impl<S: Store> View<'_, S> {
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
        Ok(FeedBatch {
            records: records.collect::<Result<_, _>>()?,
            next_index,
            is_current: next_index >= size,
            is_pruned: from_index < self.summary.pruning.next_index,
        })
    }
}
