//! Runs openraft's storage test suite against the log.
//!
//! The suite needs 64-bit node IDs and a log that starts at index 0. Ours has an implicit entry 0, so [`SuiteLog`] converts
//! the types and adds 1 to each index. Raft leaves no gap in a log, but the suite does, so it also fills gaps with entries
//! that it hides. The state machine is the suite's counterpart only, and is not under test.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;

use bucketlog_proof::{Member, NetworkId, PublicKey};
use futures::{Stream, StreamExt};
use openraft::impls::leader_id_adv::LeaderId;
use openraft::storage::*;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::{EmptyNode, EntryPayload, Membership, StorageError, StoredMembership};
use tempfile::TempDir;

use super::log::Log;
use super::{Monitor, lock_directory};
use crate::raft::roster::Roster;
use crate::raft::types::{Entry, LogId, Payload, RaftEntry, Vote};

openraft::declare_raft_types!(Types: D = String, R = (), NodeId = u64, Node = EmptyNode);

/// The leader of the entries that fill a gap.
const FILLER: u8 = u8::MAX;

#[derive(Clone)]
struct SuiteLog(Log);

#[derive(Clone, Default)]
struct SuiteMachine {
    applied: SnapshotMetaOf<Types>,
    snapshot: std::sync::Arc<parking_lot::Mutex<Option<SnapshotMetaOf<Types>>>>,
}

struct Builder;

fn import_id(id: LogIdOf<Types>) -> LogId {
    LogId { term: id.leader_id.term, leader: id.leader_id.node_id.try_into().unwrap(), index: id.index + 1 }
}

fn export_id(id: impl Into<LogId>) -> Option<LogIdOf<Types>> {
    let LogId { term, leader, index } = id.into();
    let index = index.checked_sub(1).filter(|_| leader != FILLER)?;
    Some(LogIdOf::<Types>::new(LeaderId { term, node_id: leader.into() }, index))
}

fn import_entry(entry: EntryOf<Types>) -> RaftEntry {
    let to_member =
        |id: u64| Member { index: id as u8, key: PublicKey([0; 32]), address: String::new(), address_version: 0 };
    let payload = match entry.payload {
        EntryPayload::Membership(nodes) => {
            Payload::Roster(Roster::from_voters(nodes.voter_ids().map(to_member).collect()).into())
        }
        _ => Payload::Blank,
    };
    Entry { id: import_id(entry.log_id), payload }.into()
}

fn export_entry(entry: RaftEntry) -> Option<EntryOf<Types>> {
    let payload = match entry.payload {
        EntryPayload::Membership(nodes) => {
            let voters: BTreeSet<u64> = nodes.voter_ids().map(u64::from).collect();
            EntryPayload::Membership(Membership::new_with_defaults(vec![voters], []))
        }
        _ => EntryPayload::Blank,
    };
    Some(EntryOf::<Types> { log_id: export_id(entry.log_id)?, payload })
}

impl RaftLogReader<Types> for SuiteLog {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let [start, end] =
            [range.start_bound(), range.end_bound()].map(|bound| bound.map(|index| index.saturating_add(1)));
        Ok(self.0.try_get_log_entries((start, end)).await?.into_iter().filter_map(export_entry).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.0.limited_get_log_entries(start + 1, end + 1).await?.into_iter().filter_map(export_entry).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        let vote = self.0.read_vote().await?.map(Vote::from).filter(|vote| *vote != Vote::default());
        Ok(vote.map(|vote| VoteOf::<Types> {
            leader_id: LeaderId { term: vote.term, node_id: vote.candidate.into() },
            committed: vote.is_committed,
        }))
    }
}

impl RaftLogStorage<Types> for SuiteLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let LogState { last_purged_log_id, last_log_id } = self.0.get_log_state().await?;
        Ok(LogState {
            last_purged_log_id: last_purged_log_id.and_then(export_id),
            last_log_id: last_log_id.and_then(export_id),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let LeaderId { term, node_id } = vote.leader_id;
        self.0
            .save_vote(&Vote { term, candidate: node_id.try_into().unwrap(), is_committed: vote.committed }.into())
            .await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        for entry in Vec::from_iter(entries.into_iter().map(import_entry)) {
            let build_filler =
                |index| Entry { id: LogId { term: 0, leader: FILLER, index }, payload: Payload::Blank }.into();
            let fillers = (self.0.get_bounds().1.index + 1..entry.log_id.index).map(build_filler);
            self.0.append(fillers.chain([entry]), IOFlushed::noop()).await?;
        }
        callback.io_completed(self.0.sync_records().await);
        Ok(())
    }

    async fn truncate_after(&mut self, last_id: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.0.truncate_after(Some(last_id.map(import_id).unwrap_or_default().into())).await
    }

    async fn purge(&mut self, id: LogIdOf<Types>) -> io::Result<()> {
        self.0.purge(import_id(id).into()).await
    }
}

impl RaftStateMachine<Types> for SuiteMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.next().await.transpose()? {
            self.applied.last_log_id = Some(entry.log_id);
            if let EntryPayload::Membership(membership) = entry.payload {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        self.applied = meta.clone();
        self.build_snapshot().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(self.snapshot.lock().clone().map(|meta| Snapshot { meta, snapshot: () }))
    }
}

impl RaftSnapshotBuilder<Types> for SuiteMachine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(Snapshot { meta: self.snapshot.lock().insert(self.applied.clone()).clone(), snapshot: () })
    }
}

impl StoreBuilder<Types, SuiteLog, SuiteMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, SuiteLog, SuiteMachine), StorageError<Types>> {
        let directory = tempfile::tempdir().unwrap();
        let (monitor, _) = Monitor::new(lock_directory(directory.path()).unwrap().into());
        let (log, _) = Log::open(directory.path(), NetworkId([1; 32]), monitor).unwrap();
        Ok((directory, SuiteLog(log), SuiteMachine::default()))
    }
}

#[tokio::test]
async fn log_passes_openrafts_storage_suite() {
    Suite::test_all(Builder).await.unwrap();
}
