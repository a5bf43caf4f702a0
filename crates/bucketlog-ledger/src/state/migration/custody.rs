//! How many buckets each provider holds, and an index of the epochs that have named it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, ProviderId, PublicKey, Record};
use bucketlog_rpc::ledger::BucketCountsByRole;

use super::repair::RepairScan;
use super::{Cause, Migration};
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Ledger, Store, StoreError, View};

const CUSTODY: Table<ProviderId, (ProviderId, CustodyRow)> = Table::new(TableId::Custody);
/// The indexes of the `Record::Bucket`s that named a provider in one command, keyed by the last of them.
pub(in crate::state) const MEMBERSHIPS: Table<(ProviderId, OrderedIndex), Vec<u64>> = Table::new(TableId::Memberships);

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CustodyRow {
    pub counts: BucketCountsByRole,
    /// Those of `counts.repair_count` that count against the limit on open repairs.
    pub limited_repair_count: u64,
    /// Those of `counts.primary_count` whose copy the provider has not confirmed.
    pub unconfirmed_count: u64,
    pub scan: RepairScan,
}

/// A copy of the custody table.
#[derive(Clone, Debug, Default)]
pub(crate) struct CustodyTable(BTreeMap<ProviderId, CustodyRow>);

/// Selects one of a provider's counts.
type Counter = fn(&mut CustodyRow) -> &mut u64;

impl CustodyTable {
    pub fn load(store: &impl Store) -> Result<Self, StoreError> {
        let mut rows = BTreeMap::new();
        CUSTODY.scan(store, &PublicKey([0; 32]), &PublicKey([u8::MAX; 32]), |(provider, row)| {
            rows.insert(provider, row);
            ControlFlow::Continue(())
        })?;
        Ok(Self(rows))
    }

    pub fn get_counts(&self, provider: &ProviderId) -> BucketCountsByRole {
        self.get_row(provider).counts
    }

    pub(super) fn get_row(&self, provider: &ProviderId) -> CustodyRow {
        self.0.get(provider).copied().unwrap_or_default()
    }

    pub(super) fn update_row(
        &mut self,
        store: &mut impl Store,
        provider: ProviderId,
        update: impl FnOnce(&mut CustodyRow),
    ) {
        let row = self.0.entry(provider).or_default();
        update(row);
        CUSTODY.put(store, &provider, &(provider, *row));
    }

    /// Replaces one bucket's share of the counts. `index_memberships` counts a new epoch's primaries.
    pub(super) fn replace_shares(&mut self, store: &mut impl Store, old: &Migration, new: &Migration) {
        let (mut removed, added) = (list_shares(old), list_shares(new));
        if old.active.epoch != new.active.epoch {
            let counter: Counter = |row| &mut row.counts.primary_count;
            removed.extend(old.active.primaries.0.map(|provider| (provider, counter)));
        }
        for (shares, change) in [(&removed, -1), (&added, 1)] {
            for (provider, counter) in shares {
                let count = counter(self.0.entry(*provider).or_default());
                *count = count.wrapping_add_signed(change);
            }
        }
        let providers: BTreeSet<ProviderId> = removed.iter().chain(&added).map(|(provider, _)| *provider).collect();
        providers.into_iter().for_each(|provider| self.update_row(store, provider, |_| ()));
    }
}

fn list_shares(migration: &Migration) -> Vec<(ProviderId, Counter)> {
    let mut shares: Vec<(ProviderId, Counter)> = Vec::new();
    for provider in migration.list_joining() {
        shares.push((provider, |row| &mut row.counts.joining_count));
    }
    for provider in &migration.row.retained {
        shares.push((*provider, |row| &mut row.counts.retained_count));
    }
    for provider in &migration.row.unconfirmed {
        shares.push((*provider, |row| &mut row.unconfirmed_count));
    }
    if let Some(Cause::Repair(provider)) = migration.row.open.map(|open| open.cause) {
        shares.push((provider, |row| &mut row.counts.repair_count));
        if migration.row.timeout_count == 0 {
            shares.push((provider, |row| &mut row.limited_repair_count));
        }
    }
    shares
}

impl<S: Store> Ledger<S> {
    /// Counts and indexes the epochs that the current command started.
    pub(crate) fn index_memberships(&mut self) {
        let mut memberships: BTreeMap<ProviderId, Vec<u64>> = BTreeMap::new();
        for item in self.appended.iter().map(|appended| &appended.record) {
            if let Record::Bucket(record) = &item.record {
                record.primaries.0.iter().for_each(|id| memberships.entry(*id).or_default().push(item.index));
            }
        }
        for (provider, indexes) in memberships {
            // A restoration may name a departed provider, whose buckets would otherwise never be repaired.
            self.cancel_departure(&provider);
            MEMBERSHIPS.put(&mut self.store, &(provider, indexes[indexes.len() - 1].to_be_bytes()), &indexes);
            self.custody.update_row(&mut self.store, provider, |row| {
                // `replace_shares` may already have subtracted an epoch that started in the same command.
                row.counts.primary_count = row.counts.primary_count.wrapping_add(indexes.len() as u64);
            });
        }
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_custody(&self, provider: &ProviderId) -> Result<BucketCountsByRole, StoreError> {
        Ok(CUSTODY.get(self.store, provider)?.map_or_else(BucketCountsByRole::default, |(_, row)| row.counts))
    }

    /// Returns true if `epoch` is the active one of `bucket`, and `provider` has not yet proven its copy in it.
    pub(in crate::state) fn is_unproven(
        &self,
        bucket: &BucketId,
        epoch: u32,
        provider: &ProviderId,
    ) -> Result<bool, StoreError> {
        let migration = self.load_migration(bucket)?;
        Ok(migration.is_some_and(|item| item.active.epoch == epoch && item.row.unproven.contains(provider)))
    }

    /// Returns the first `max_count` history indexes, from `from_index` on, of the epochs that name `provider`.
    pub(super) fn list_memberships(
        &self,
        provider: ProviderId,
        from_index: u64,
        max_count: usize,
    ) -> Result<Vec<u64>, StoreError> {
        let mut indexes = Vec::new();
        MEMBERSHIPS.scan(self.store, &(provider, from_index.to_be_bytes()), &(provider, [u8::MAX; 8]), |row| {
            indexes.extend(row.into_iter().filter(|index| *index >= from_index));
            if indexes.len() >= max_count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        indexes.truncate(max_count);
        Ok(indexes)
    }
}
