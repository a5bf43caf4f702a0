//! The Raft log. Unpurged entries stay in memory, and one thread group-commits changes to disk.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::path::Path;
use std::sync::{Arc, mpsc};

use bucketlog_proof::NetworkId;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::archive::Archive;
use super::commit_file::CommitFile;
use super::restoration::LogDirectory;
use super::segments::{LogBounds, LogRecord, SegmentWriter};
use super::step_timer::StepTimer;
use super::{Monitor, OpenError};
use crate::raft::roster::LoggedRoster;
use crate::raft::types::{Entry, LogId, NodeIndex, Payload, RaftTypes, Vote};
use crate::state::{Command, RulesVersion, StoreError};

/// The memory that an entry takes beyond its encoded length.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// A replication request holds one entry, or as many as fit in this size.
const MAX_REPLICATION_BYTES: u64 = 1 << 20;
/// No real log reaches this index, and arithmetic on lower ones cannot overflow.
const MAX_INDEX: u64 = u64::MAX / 2;

/// The end of the durable records. The writer advances it before it acknowledges them.
pub type SyncedPosition = Arc<Mutex<(u64, u64)>>;

/// A handle to the log. The writer thread ends when the last clone is dropped.
#[derive(Clone)]
pub struct Log {
    pub directory: LogDirectory,
    pub synced_position: SyncedPosition,
    pub sync_timer: StepTimer,
    pub archive: Arc<Archive>,
    pub commits: Arc<CommitFile>,
    /// The last entry at the latest sync.
    synced_id: Arc<Mutex<LogId>>,
    contents: Arc<Mutex<Contents>>,
    /// The queue holds only entries that are also in `contents`, whose size the node limits.
    requests: mpsc::Sender<WriteRequest>,
}

#[derive(Default)]
struct Contents {
    bounds: LogBounds,
    /// Each entry, with the value of `appended_bytes` before it.
    entries: VecDeque<(Entry, u64)>,
    appended_bytes: u64,
    /// The rosters among `entries`.
    rosters: Vec<LoggedRoster>,
    /// The commands among `entries` on which the membership depends.
    membership_commands: Vec<(LogId, Arc<Command>)>,
}

/// The log after an entry, at one instant.
pub struct LogTail {
    pub bounds: LogBounds,
    pub last_id: LogId,
    pub rosters: Vec<LoggedRoster>,
    pub membership_commands: Vec<(LogId, Arc<Command>)>,
}

enum WriteRequest {
    Record(LogRecord),
    MarkVoter,
    /// Runs after all earlier requests are durable. After a failure it is dropped instead.
    Notify(Box<dyn FnOnce() + Send>),
}

impl Log {
    /// Opens the log, and returns whether [`Self::mark_voter`] was ever called for it.
    pub fn open(directory: &Path, network: NetworkId, monitor: Monitor) -> Result<(Self, bool), OpenError> {
        let mut contents = Contents::default();
        let writer = SegmentWriter::open(directory, network, |record| contents.apply_record(&record))?;
        let LogBounds { purged, last_index, .. } = contents.bounds;
        if last_index > MAX_INDEX {
            return Err(StoreError::Corrupt(format!("the log's last index {last_index} exceeds {MAX_INDEX}")).into());
        }
        if !contents.entries.iter().map(|(entry, _)| entry.id.index).eq(purged.index + 1..=last_index) {
            let reason = format!("the log lacks some of the entries {} to {last_index}", purged.index + 1);
            return Err(StoreError::Corrupt(reason).into());
        }
        let has_been_voter = writer.has_marker()?;
        let (commits, synced_id) = (CommitFile::open(directory)?, Arc::new(Mutex::new(contents.get_last_id())));
        let directory = LogDirectory(directory.to_owned());
        // Each release that writes the commit file has raised the segment's version before.
        let is_upgrade_undone =
            writer.previous_version < RulesVersion::V5 as u32 && commits.get_own_id() != LogId::default();
        if is_upgrade_undone || directory.has_rewritten_file()? {
            commits.mark_copied()?;
        }
        let (requests, receiver) = mpsc::channel();
        let synced_position = Arc::new(Mutex::new(writer.get_synced_position()));
        let sync_timer = StepTimer::default();
        let (writer_position, writer_id, writer_timer) =
            (synced_position.clone(), synced_id.clone(), sync_timer.clone());
        let thread = std::thread::Builder::new().name("ledger-log".to_owned()).spawn(move || {
            if let Err(error) = run_writer(writer, &receiver, &writer_position, &writer_id, &writer_timer) {
                monitor.report_failure(error.into());
            }
        });
        thread.map_err(|error| {
            io::Error::other(format!("cannot start the log's thread; raise the task limit: {error}"))
        })?;
        let (archive, contents) = (Arc::new(Archive::new(&directory.0)), Arc::new(Mutex::new(contents)));
        let commits = Arc::new(commits);
        Ok((
            Self { directory, synced_position, sync_timer, archive, commits, synced_id, contents, requests },
            has_been_voter,
        ))
    }

    /// Marks a log without a commit file as a copy if its files are newer than its commands and than `state_time_ms`.
    pub fn detect_copy_from_before_upgrade(&self, state_time_ms: u64) -> io::Result<()> {
        let get_timestamp = |(entry, _): &(Entry, u64)| match &entry.payload {
            Payload::Command(stamped) => Some(stamped.timestamp_ms),
            _ => None,
        };
        let time_ms = self.contents.lock().entries.iter().filter_map(get_timestamp).fold(state_time_ms, u64::max);
        if self.commits.is_new && time_ms > 0 && self.directory.is_created_after(time_ms)? {
            self.commits.mark_copied()?;
        }
        Ok(())
    }

    /// Returns the bounds and the last entry's ID, which need not be durable yet.
    pub fn get_bounds(&self) -> (LogBounds, LogId) {
        let contents = self.contents.lock();
        (contents.bounds, contents.get_last_id())
    }

    /// Lists the unpurged rosters after entry `index`.
    pub fn list_rosters_after(&self, index: u64) -> Vec<LoggedRoster> {
        self.contents.lock().list_rosters_after(index)
    }

    pub fn get_synced_id(&self) -> LogId {
        *self.synced_id.lock()
    }

    pub fn get_tail_after(&self, index: u64) -> LogTail {
        let contents = self.contents.lock();
        let commands = contents.membership_commands.iter().filter(|(id, _)| id.index > index);
        LogTail {
            bounds: contents.bounds,
            last_id: contents.get_last_id(),
            rosters: contents.list_rosters_after(index),
            membership_commands: commands.cloned().collect(),
        }
    }

    /// Returns true if a log that holds one of `ids` lacks an entry that this node has applied.
    pub fn contradicts_commits(&self, ids: impl Iterator<Item = LogId>) -> bool {
        let (committed_id, contents) = (self.commits.get_own_id(), self.contents.lock());
        let mut ids = ids.take_while(|id| id.index <= committed_id.index);
        ids.any(|id| id > committed_id || contents.find_id(id.index).is_some_and(|own_id| own_id != id))
    }

    /// Limits the commit file to an entry that this log holds, because a power loss can remove an applied one.
    pub fn reconcile_commits(&self, applied_id: LogId) -> io::Result<()> {
        let (id, contents) = (self.commits.get_own_id(), self.contents.lock());
        let held_id =
            contents.find_id(id.index.min(contents.bounds.last_index)).filter(|held| held.has_same_leader(id));
        self.commits.update_commits(|commits| commits.own_id = held_id.unwrap_or_default().max(applied_id))
    }

    /// Durably appends `payloads` as if node `leader` had won `term`. Raft must not be running.
    pub async fn append_without_election(
        &self,
        term: u64,
        leader: NodeIndex,
        payloads: impl Iterator<Item = Payload>,
    ) -> io::Result<()> {
        let (LogBounds { vote, last_index, .. }, _) = self.get_bounds();
        if term <= vote.term {
            return Err(io::Error::other(format!("term {term} does not exceed the log's term {}", vote.term)));
        }
        self.add_record(LogRecord::Vote(Vote { term, candidate: leader, is_committed: true }))?;
        for (index, payload) in (last_index + 1..).zip(payloads) {
            self.add_record(LogRecord::Entry(Entry { id: LogId { term, leader, index }, payload }))?;
        }
        self.sync_records().await
    }

    /// Returns the index of the first entry that precedes `committed_id` by index, and yet has a higher term.
    pub fn find_conflicting_index(&self, committed_id: LogId) -> Option<u64> {
        let contents = self.contents.lock();
        let (entry, _) =
            contents.entries.get(contents.entries.partition_point(|(entry, _)| entry.id <= committed_id))?;
        (entry.id.index < committed_id.index).then_some(entry.id.index)
    }

    /// Makes the log continue the state that ends at `applied_id`.
    ///
    /// A crash after a snapshot was installed can leave a log that lacks that entry. Each of its entries is then covered
    /// by the state, or conflicts with a committed one, whatever its term is.
    pub fn reconcile_with_state(&self, applied_id: LogId) -> Result<(), StoreError> {
        let purged = self.get_bounds().0.purged;
        let entries = self.read_entries(applied_id.index, applied_id.index.saturating_add(1), u64::MAX);
        if applied_id == purged || entries.first().is_some_and(|entry| entry.id == applied_id) {
            return Ok(());
        }
        if applied_id < purged || !(purged.index + 1..=MAX_INDEX).contains(&applied_id.index) {
            return Err(StoreError::Corrupt(format!(
                "the state ends at {applied_id:?}, but the log starts after {purged:?}"
            )));
        }
        self.add_record(LogRecord::Truncate(purged.index + 1))?;
        Ok(self.add_record(LogRecord::Purge(applied_id))?)
    }

    /// Returns the memory size of the unpurged entries after `index`.
    pub fn count_bytes_after(&self, index: u64) -> u64 {
        let contents = self.contents.lock();
        let first_entry = contents.entries.get(contents.get_position(index.saturating_add(1)));
        first_entry.map_or(0, |(_, offset)| contents.appended_bytes - offset)
    }

    /// Returns the index up to which entries must be purged to leave at most `byte_count` bytes.
    pub fn find_purge_index(&self, byte_count: u64) -> u64 {
        let contents = self.contents.lock();
        let count = contents.entries.partition_point(|(_, offset)| contents.appended_bytes - offset > byte_count);
        contents.bounds.purged.index + count as u64
    }

    /// Moves the entries up to `index`, which a durable snapshot must cover, to the archive. Blocks.
    ///
    /// They count as purged after a restart. Until then openraft can still replicate them.
    pub fn archive_entries(&self, index: u64) -> io::Result<()> {
        let mut last_id = self.get_bounds().0.purged;
        let read_group = || {
            let entries = self.read_entries(last_id.index + 1, index + 1, MAX_REPLICATION_BYTES);
            last_id = entries.last()?.id;
            Some(entries)
        };
        self.archive.add_groups(std::iter::from_fn(read_group))?;
        self.add_record(LogRecord::Purge(last_id))
    }

    /// Durably raises the vote to at least `vote`.
    pub async fn raise_vote(&self, vote: Vote) -> io::Result<()> {
        self.add_record(LogRecord::Vote(vote.max(self.get_bounds().0.vote)))?;
        self.sync_records().await
    }

    /// Durably records that this node has caught up with these files.
    pub async fn mark_voter(&self) -> io::Result<()> {
        self.sync_records().await?;
        self.send_request(WriteRequest::MarkVoter)?;
        self.sync_records().await
    }

    /// Returns once all earlier changes are durable.
    pub async fn sync_records(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.send_request(WriteRequest::Notify(Box::new(move || _ = sender.send(()))))?;
        receiver.await.map_err(|_| describe_stopped_writer())
    }

    fn add_record(&self, record: LogRecord) -> io::Result<()> {
        self.contents.lock().apply_record(&record);
        self.send_request(WriteRequest::Record(record))
    }

    fn send_request(&self, request: WriteRequest) -> io::Result<()> {
        self.requests.send(request).map_err(|_| describe_stopped_writer())
    }

    /// Returns the entries in `first_index..end_index` that start within `max_bytes` of the first.
    fn read_entries(&self, first_index: u64, end_index: u64, max_bytes: u64) -> Vec<Entry> {
        let contents = self.contents.lock();
        let first_position = contents.get_position(first_index);
        let entries = contents.entries.range(first_position..contents.get_position(end_index).max(first_position));
        let first_offset = contents.entries.get(first_position).map_or(0, |(_, offset)| *offset);
        entries.take_while(|(_, offset)| offset - first_offset < max_bytes).map(|(entry, _)| entry.clone()).collect()
    }
}

impl Contents {
    fn get_last_id(&self) -> LogId {
        self.entries.back().map_or(self.bounds.purged, |(entry, _)| entry.id)
    }

    fn find_id(&self, index: u64) -> Option<LogId> {
        let ids = self.entries.get(self.get_position(index)).map(|(entry, _)| entry.id).into_iter();
        ids.chain([self.bounds.purged]).find(|id| id.index == index)
    }

    fn list_rosters_after(&self, index: u64) -> Vec<LoggedRoster> {
        self.rosters.iter().filter(|(id, _)| id.index > index).cloned().collect()
    }

    fn apply_record(&mut self, record: &LogRecord) {
        self.bounds.apply_record(record);
        if let LogRecord::Entry(entry) = record {
            self.entries.push_back((entry.clone(), self.appended_bytes));
            self.appended_bytes += ENTRY_OVERHEAD_BYTES + borsh::object_length(entry).unwrap_or_default() as u64;
            match &entry.payload {
                Payload::Roster(roster) => self.rosters.push((entry.id, roster.clone())),
                Payload::Command(stamped)
                    if matches!(*stamped.command, Command::Membership(_) | Command::AdoptRules(_)) =>
                {
                    self.membership_commands.push((entry.id, stamped.command.clone()))
                }
                _ => {}
            }
        }
        let indexes = self.bounds.purged.index.saturating_add(1)..=self.bounds.last_index;
        self.rosters.retain(|(id, _)| indexes.contains(&id.index));
        self.membership_commands.retain(|(id, _)| indexes.contains(&id.index));
        while let Some((_, offset)) = self.entries.pop_back_if(|(entry, _)| entry.id.index > self.bounds.last_index) {
            self.appended_bytes = offset;
        }
        while self.entries.pop_front_if(|(entry, _)| entry.id.index <= self.bounds.purged.index).is_some() {}
    }

    /// Returns the position in `entries` of the first entry whose index is at least `index`.
    fn get_position(&self, index: u64) -> usize {
        index.saturating_sub(self.bounds.purged.index + 1).min(self.entries.len() as u64) as usize
    }
}

/// Serves requests until the first error, so nothing is acknowledged after a failed write or sync.
fn run_writer(
    mut writer: SegmentWriter,
    requests: &mpsc::Receiver<WriteRequest>,
    synced_position: &SyncedPosition,
    synced_id: &Mutex<LogId>,
    sync_timer: &StepTimer,
) -> io::Result<()> {
    let mut callbacks = Vec::new();
    let (mut has_unsynced_records, mut last_id) = (false, *synced_id.lock());
    while let Ok(first_request) = requests.recv() {
        for request in std::iter::once(first_request).chain(requests.try_iter()) {
            match request {
                WriteRequest::Record(record) => {
                    writer.add_record(&record);
                    has_unsynced_records = true;
                    if let LogRecord::Entry(entry) = record {
                        last_id = entry.id;
                    }
                }
                WriteRequest::MarkVoter => writer.create_marker()?,
                WriteRequest::Notify(callback) => callbacks.push(callback),
            }
        }
        if !callbacks.is_empty() {
            if std::mem::take(&mut has_unsynced_records) {
                sync_timer.run_step(|| writer.sync_records())?;
                *synced_position.lock() = writer.get_synced_position();
                *synced_id.lock() = last_id;
            }
            callbacks.drain(..).for_each(|callback| callback());
            sync_timer.run_step(|| writer.rotate_segments())?;
        }
    }
    Ok(())
}

fn describe_stopped_writer() -> io::Error {
    io::Error::other("the log writer stopped after an I/O error")
}

impl RaftLogReader<RaftTypes> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<RaftTypes>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let first_index = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end_index = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.read_entries(first_index, end_index, u64::MAX).into_iter().map(Into::into).collect())
    }

    /// Replication reads with this. Other readers need no archived entry.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<RaftTypes>>> {
        let mut entries = self.read_entries(start, end, MAX_REPLICATION_BYTES);
        // An entry is in the archive before it leaves memory.
        if entries.first().is_none_or(|entry| entry.id.index != start) {
            let archive = self.archive.clone();
            entries = spawn_blocking(move || archive.read_group(start)).await??;
        }
        Ok(entries.into_iter().take_while(|entry| entry.id.index < end).map(Into::into).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<RaftTypes>>> {
        Ok(Some(self.get_bounds().0.vote.into()))
    }
}

impl RaftLogStorage<RaftTypes> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let (bounds, last_id) = self.get_bounds();
        Ok(LogState { last_purged_log_id: Some(bounds.purged.into()), last_log_id: Some(last_id.into()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<RaftTypes>) -> io::Result<()> {
        self.add_record(LogRecord::Vote((*vote).into()))?;
        self.sync_records().await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<RaftTypes>> + Send,
    {
        for entry in entries {
            self.add_record(LogRecord::Entry(entry.into()))?;
        }
        self.send_request(WriteRequest::Notify(Box::new(move || callback.io_completed(Ok(())))))
    }

    async fn truncate_after(&mut self, last_id: Option<LogIdOf<RaftTypes>>) -> io::Result<()> {
        self.add_record(LogRecord::Truncate(last_id.map_or(0, |id| id.index + 1)))
    }

    /// The purge becomes durable with the next sync. If a crash comes first, the entries merely return.
    async fn purge(&mut self, id: LogIdOf<RaftTypes>) -> io::Result<()> {
        self.archive.remove_groups(id.index);
        self.add_record(LogRecord::Purge(id.into()))
    }
}
