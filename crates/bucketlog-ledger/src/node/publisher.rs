//! The latest applied state, and the most recent feed records, shared with readers.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use bucketlog_proof::ProviderId;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::raft::roster::{LoggedRoster, Roster};
use crate::raft::types::LogId;
use crate::state::{AppendedRecord, Audience, FeedBatch, Ledger, Summary, View};
use crate::storage::Storage;
use crate::storage::batching::BatchingStore;
use crate::storage::step_timer::StepTimer;
use crate::storage::tree::TreeStore;

/// A feed that is at most this many records behind is served from memory.
const RECENT_RECORD_COUNT: usize = 65_536;

/// The state after entry `id`.
pub struct AppliedState {
    /// The tree, which later commands continue to change.
    pub store: TreeStore,
    /// The rows at `id`. A query that saw part of a later command would take a missing row for corruption.
    pinned_store: TreeStore,
    pub summary: Summary,
    pub id: LogId,
    /// `None` if the log has had no roster. See [`Publisher::get_roster`].
    pub roster: Option<LoggedRoster>,
}

impl AppliedState {
    fn new(ledger: &Ledger<BatchingStore>, id: LogId, roster: Option<LoggedRoster>) -> Arc<Self> {
        let View { store, summary } = ledger.view();
        Arc::new(Self {
            store: store.tree.clone(),
            pinned_store: store.tree.pin_rows(),
            summary: summary.clone(),
            id,
            roster,
        })
    }

    pub fn view(&self) -> View<'_, TreeStore> {
        View { store: &self.pinned_store, summary: &self.summary }
    }
}

pub struct Publisher {
    /// Times the entries whose state is published next.
    pub apply_timer: StepTimer,
    /// The providers with a stake or a bucket. The runtime's threads classify callers by it, and must not read the disk:
    /// one that blocks can stop all of the node's timers and sockets.
    pub established_providers: RwLock<HashSet<ProviderId>>,
    /// The roster of the implicit entry 0.
    initial_roster: Arc<Roster>,
    published: Mutex<Published>,
}

struct Published {
    state: Arc<AppliedState>,
    /// The last records of `state`'s history, without gaps.
    recent_records: VecDeque<AppendedRecord>,
    /// Dropping a sender wakes the feeds that wait for a record.
    waiting_feeds: HashMap<ProviderId, watch::Sender<()>>,
}

pub enum RecentFeed {
    /// The feed starts before the records in memory, so it must be read from this state.
    TooOld(Arc<AppliedState>),
    Records(FeedBatch),
    /// The feed has no records before the index. The channel closes when it gets one.
    Empty(u64, watch::Receiver<()>),
}

impl Publisher {
    pub fn new(storage: &Storage, initial_roster: Arc<Roster>) -> Self {
        let state = AppliedState::new(&storage.ledger, storage.applied_id, storage.roster.clone());
        let published = Published { state, recent_records: VecDeque::new(), waiting_feeds: HashMap::new() };
        Self {
            apply_timer: StepTimer::default(),
            established_providers: storage.established_providers.clone().into(),
            initial_roster,
            published: Mutex::new(published),
        }
    }

    pub fn get_state(&self) -> Arc<AppliedState> {
        self.published.lock().state.clone()
    }

    pub fn get_roster(&self, state: &AppliedState) -> LoggedRoster {
        self.complete_roster(state.roster.clone())
    }

    pub fn complete_roster(&self, roster: Option<LoggedRoster>) -> LoggedRoster {
        roster.unwrap_or_else(|| (LogId::default(), self.initial_roster.clone()))
    }

    /// Publishes the state after entry `id`, which appended `records`. They are `None` for an installed snapshot.
    pub fn publish_state(
        &self,
        ledger: &Ledger<BatchingStore>,
        id: LogId,
        roster: Option<LoggedRoster>,
        records: Option<Vec<AppendedRecord>>,
    ) {
        let state = AppliedState::new(ledger, id, roster);
        let published = &mut *self.published.lock();
        published.state = state;
        let Some(records) = records else {
            published.recent_records.clear();
            return published.waiting_feeds.clear();
        };
        for record in &records {
            if record.audience == Audience::AllProviders {
                published.waiting_feeds.clear();
            }
            record.audience.list_named().for_each(|provider| drop(published.waiting_feeds.remove(provider)));
        }
        let recent_records = &mut published.recent_records;
        let excess_count = (recent_records.len() + records.len()).saturating_sub(RECENT_RECORD_COUNT);
        recent_records.drain(..excess_count.min(recent_records.len()));
        recent_records.extend(records);
    }

    /// Reads up to `max_count` records of `provider`'s feed from memory.
    pub fn read_recent_feed(&self, provider: &ProviderId, from_index: u64, max_count: usize) -> RecentFeed {
        let published = &mut *self.published.lock();
        let size = published.state.summary.frontier.size();
        let unread_count = size.saturating_sub(from_index);
        let Some(position) = (published.recent_records.len() as u64).checked_sub(unread_count) else {
            return RecentFeed::TooOld(published.state.clone());
        };
        let unread = published.recent_records.range(position as usize..);
        let mut matches = unread.filter(|item| item.audience.contains(provider)).map(|item| &item.record);
        let records: Vec<_> = matches.by_ref().take(max_count).cloned().collect();
        let next_index = matches.next().map_or(size.max(from_index), |record| record.index);
        if records.is_empty() {
            return RecentFeed::Empty(next_index, published.waiting_feeds.entry(*provider).or_default().subscribe());
        }
        RecentFeed::Records(FeedBatch { records, next_index, is_current: next_index >= size, is_pruned: false })
    }

    /// Forgets the providers whose feeds have closed.
    pub fn remove_closed_feeds(&self) {
        self.published.lock().waiting_feeds.retain(|_, sender| !sender.is_closed());
    }
}
