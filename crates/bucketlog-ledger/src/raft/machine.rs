//! Applies committed entries to the ledger, and publishes the result to readers.

use std::io;
use std::sync::Arc;

use bucketlog_rpc::ledger::Outcome;
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, StoredMembership};
use parking_lot::Mutex;

use super::roster::LoggedRoster;
use super::snapshot::SnapshotData;
use super::types::{Entry, LogId, Payload, RaftTypes};
use crate::node::publisher::Publisher;
use crate::state::{Applied, Ledger, StoreError, list_bucket_keys};
use crate::storage::Monitor;
use crate::storage::batching::BatchingStore;
use crate::storage::log::Log;
use crate::storage::tree::TreeStore;

/// The most entries that one call to a blocking thread applies.
const MAX_APPLY_BATCH: usize = 1024;
/// Entries are applied and published in groups that read about this many rows.
const PREFETCH_KEY_COUNT: usize = 2048;

/// Applying an entry does not make it durable: after a crash, the log replays the entries since the last snapshot.
pub struct StateMachine {
    /// Only one task uses it. The lock lets that task lend it to a blocking thread.
    ledger: Arc<Mutex<Ledger<BatchingStore>>>,
    publisher: Arc<Publisher>,
    log: Log,
    monitor: Monitor,
}

/// A sealed memtable that is not yet flushed.
pub struct SnapshotBuilder {
    store: TreeStore,
    snapshot: Option<io::Result<SnapshotOf<RaftTypes, SnapshotData>>>,
    log: Log,
    monitor: Monitor,
}

impl StateMachine {
    pub fn new(ledger: Ledger<BatchingStore>, publisher: Arc<Publisher>, log: Log, monitor: Monitor) -> Self {
        Self { ledger: Arc::new(Mutex::new(ledger)), publisher, log, monitor }
    }

    /// Runs `prepare_store` on a blocking thread, and then opens a cursor over the published state.
    async fn create_snapshot(&self, prepare_store: fn(&TreeStore)) -> io::Result<SnapshotOf<RaftTypes, SnapshotData>> {
        let state = self.publisher.get_state();
        let (meta, store) = (describe_snapshot(state.id, &self.publisher.get_roster(&state)), state.store.clone());
        let create_cursor = move || {
            prepare_store(&store);
            Ok(store.create_cursor())
        };
        Ok(Snapshot { meta, snapshot: SnapshotData::Local(self.monitor.run_blocking(create_cursor).await?) })
    }
}

/// Returns the metadata of the state after entry `id`.
pub fn describe_snapshot(id: LogId, (roster_id, roster): &LoggedRoster) -> SnapshotMetaOf<RaftTypes> {
    let last_membership = StoredMembership::new(Some((*roster_id).into()), (&**roster).into());
    SnapshotMeta { last_log_id: Some(id.into()), last_membership }
}

fn apply_entries(
    ledger: &mut Ledger<BatchingStore>,
    publisher: &Publisher,
    log: &Log,
    entries: Vec<EntryResponder<RaftTypes>>,
) -> Result<(), StoreError> {
    let mut entries = entries.into_iter().peekable();
    while entries.peek().is_some() {
        let (mut group, mut keys) = (Vec::new(), Vec::new());
        while keys.len() < PREFETCH_KEY_COUNT
            && let Some(entry) = entries.next()
        {
            if let EntryPayload::Normal(stamped) = &entry.0.payload {
                keys.extend(list_bucket_keys(&stamped.command));
            }
            group.push(entry);
        }
        publisher.apply_timer.run_step(|| {
            ledger.store_mut().prefetch_rows(keys)?;
            apply_group(ledger, publisher, log, group)
        })?;
    }
    Ok(())
}

fn apply_group(
    ledger: &mut Ledger<BatchingStore>,
    publisher: &Publisher,
    log: &Log,
    group: Vec<EntryResponder<RaftTypes>>,
) -> Result<(), StoreError> {
    let (mut last_id, mut records, mut responses) = (publisher.get_state().id, Vec::new(), Vec::new());
    let mut roster = publisher.get_state().roster.clone();
    let was_step_pending = ledger.view().summary.clock.get_untrusted_step_ms() > 0;
    for (entry, responder) in group {
        let Entry { id, payload } = entry.into();
        let mut applied = match payload {
            Payload::Command(stamped) => {
                ledger.apply_with_boot_clocks(&stamped.command, stamped.timestamp_ms, &stamped.boot_clocks)?
            }
            Payload::Roster(next) => {
                ledger.view().store.tree.put_roster(roster.insert((id, next)));
                Applied { result: Ok(Outcome::Applied), records: Vec::new() }
            }
            Payload::Blank => {
                ledger.mark_outage();
                Applied { result: Ok(Outcome::Applied), records: Vec::new() }
            }
        };
        if !std::mem::replace(&mut last_id, id).has_same_leader(id) {
            ledger.view().store.tree.put_term_start(id);
        }
        records.append(&mut applied.records);
        responses.extend(responder.map(|responder| (responder, applied.result)));
    }
    if let (false, step_ms @ 1..) = (was_step_pending, ledger.view().summary.clock.get_untrusted_step_ms()) {
        tracing::warn!(step_ms, "the nodes' clocks are far ahead of ledger time; if they are wrong, correct them now");
    }
    for provider in ledger.store_mut().take_changed_providers() {
        match ledger.view().has_stake_or_custody(&provider)? {
            true => publisher.established_providers.write().insert(provider),
            false => publisher.established_providers.write().remove(&provider),
        };
    }
    ledger.store_mut().flush_writes();
    ledger.view().store.tree.put_applied_id(last_id);
    log.commits.update_commits(|commits| commits.own_id = commits.own_id.max(last_id))?;
    // Once a roster is published, operators may delete the keys that it removes, so no restart may wait for them.
    if roster.as_ref().is_some_and(|(id, _)| *id > publisher.get_state().id) {
        log.commits.sync_commits()?;
    }
    publisher.publish_state(ledger, last_id, roster, Some(records));
    responses.into_iter().for_each(|(responder, result)| responder.send(result));
    Ok(())
}

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<RaftTypes>>, StoredMembershipOf<RaftTypes>)> {
        let state = self.publisher.get_state();
        let meta = describe_snapshot(state.id, &self.publisher.get_roster(&state));
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_APPLY_BATCH);
        while let Some(batch) = batches.next().await {
            let (ledger, publisher, log) = (self.ledger.clone(), self.publisher.clone(), self.log.clone());
            let batch = batch.into_iter().collect::<io::Result<Vec<_>>>()?;
            let apply_batch = move || apply_entries(&mut ledger.lock(), &publisher, &log, batch);
            self.monitor.run_blocking(apply_batch).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let store = self.publisher.get_state().store.clone();
        SnapshotBuilder {
            store,
            snapshot: Some(self.create_snapshot(TreeStore::seal_memtable).await),
            log: self.log.clone(),
            monitor: self.monitor.clone(),
        }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<RaftTypes>, snapshot: SnapshotData) -> io::Result<()> {
        let SnapshotData::Received(store) = snapshot else {
            return Err(io::Error::other("a node cannot install its own state as a snapshot"));
        };
        // The removal of conflicting entries must be durable before the state is.
        self.log.sync_records().await?;
        let (ledger, publisher) = (self.ledger.clone(), self.publisher.clone());
        let replace_ledger = move || {
            let roster = store.get_roster()?;
            let (id, new_ledger) = (store.get_applied_id()?, Ledger::open_replicated(BatchingStore::new(store))?);
            let established_providers = new_ledger.view().list_established_providers()?;
            new_ledger.view().store.tree.make_current()?;
            *publisher.established_providers.write() = established_providers;
            publisher.publish_state(&new_ledger, id, roster, None);
            std::mem::replace(&mut *ledger.lock(), new_ledger).view().store.tree.retire();
            Ok(())
        };
        self.monitor.run_blocking(replace_ledger).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<RaftTypes, SnapshotData>>> {
        self.create_snapshot(|_| ()).await.map(Some)
    }
}

impl RaftSnapshotBuilder<RaftTypes> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<RaftTypes, SnapshotData>> {
        // A follower can apply an entry before the log has synced the removal of the entry that it replaced.
        self.log.sync_records().await?;
        let store = self.store.clone();
        self.monitor.run_blocking(move || store.flush_memtables()).await?;
        self.snapshot.take().ok_or_else(|| io::Error::other("the snapshot was already built"))?
    }
}
