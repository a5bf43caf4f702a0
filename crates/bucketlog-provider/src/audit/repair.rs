//! Copies the entries that the store lacks from peers, whether a read, the scrub or a start has found them missing.
//!
//! A [`Transfer`] asks the other primaries, [declares](super::declarations) the loss if they refuse, and asks them again. An
//! entry starts one transfer at a time. That outlives the read that began it, which may time out first on a slow link.

use std::collections::hash_map;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_protocol::storage::Role;
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::Store;
use foldhash::HashMap;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::declarations::{declare_entry_loss, declare_large_damage};
use super::scrub::run_disk_step;
use super::{RepairMode, TICK_INTERVAL};
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::peer;
use crate::session::Session;

const CONCURRENT_TRANSFER_COUNT: usize = 16;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_mins(5));
const SOURCE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The check of the store continues without a transfer that takes longer.
const TRANSFER_TIMEOUT: Duration = Duration::from_mins(5);
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// By first entry. Each receiver gets the number of repaired entries.
#[derive(Default)]
pub(super) struct Transfers(Mutex<HashMap<(BucketId, u64), watch::Receiver<u64>>>);

/// The repair of as many of `sequences` as one response holds.
struct Transfer {
    session: Arc<Session>,
    bucket: BucketId,
    sequences: Range<u64>,
    /// True if a read waits for it, which may be that of a challenge.
    is_awaited: bool,
}

struct Source {
    peer: ProviderId,
    /// Held during a fetch, so that the second pass repeats none that is in transit.
    fetch_lock: tokio::sync::Mutex<()>,
}

/// The number of repaired entries and the length of their blobs, unless there is none.
type CopyResult = Result<Option<(u64, usize)>, StorageError>;

/// Repairs an entry that a read has found damaged. Returns false if no peer supplies it.
pub(crate) async fn repair_entry(session: &Arc<Session>, bucket: BucketId, sequence: u64) -> bool {
    Transfer { session: session.clone(), bucket, sequences: sequence..sequence + 1, is_awaited: true }.run().await > 0
}

/// Repairs all that the store lists as missing.
pub(super) async fn repair_damage(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        let step = run_disk_step(&session, Store::check_damage).await?;
        let Some(mut step) = step.filter(|_| get_repair_mode(&session) != RepairMode::None) else {
            if session.store.get_repair_progress().incomplete_range_count == 0 {
                session.audits.declarations.reset_permits();
            }
            sleep(TICK_INTERVAL).await;
            continue;
        };
        declare_large_damage(&session, &step).await;
        if session.peers.count_connected() == 0 {
            continue;
        }
        step.damaged.sort_unstable();
        step.damaged.dedup();
        let groups = step.damaged.chunk_by(|left, right| (left.0, left.1 + 1) == *right);
        let ranges = Vec::from_iter(groups.map(|group| (group[0].0, group[0].1..group[0].1 + group.len() as u64)));
        let repair = |(bucket, sequences)| repair_range(&session, bucket, sequences);
        stream::iter(ranges).for_each_concurrent(CONCURRENT_TRANSFER_COUNT, repair).await;
    }
}

/// A later check lists the entries that remain.
async fn repair_range(session: &Arc<Session>, bucket: BucketId, mut sequences: Range<u64>) {
    let mut is_previous_skipped = false;
    while !sequences.is_empty() && session.store.has_reserve() {
        while !session.store.has_copy_capacity() && session.store.has_free_space() {
            sleep(CAPACITY_POLL_INTERVAL).await;
        }
        let transfer = Transfer { session: session.clone(), bucket, sequences: sequences.clone(), is_awaited: false };
        let count = timeout(TRANSFER_TIMEOUT, transfer.run()).await.unwrap_or(0);
        // An entry that both peers lack must not hide the later ones. After two in a row they probably refuse all, so the
        // repair jumps ahead at random.
        sequences.start = match count {
            0 if is_previous_skipped => rand::random_range(sequences.start + 1..=sequences.end),
            _ => sequences.start + count.max(1),
        };
        is_previous_skipped = count == 0;
    }
}

fn get_repair_mode(session: &Session) -> RepairMode {
    session.node.config.blob_hook.as_ref().map_or(RepairMode::DeclareAndFetch, |hook| hook.get_repair_mode())
}

impl Transfer {
    /// Starts the transfer, unless one from the same entry is running. Returns the number of entries that it repairs.
    async fn run(self) -> u64 {
        let (session, key) = (self.session.clone(), (self.bucket, self.sequences.start));
        let (sender, mut receiver) = watch::channel(0);
        match session.audits.transfers.0.lock().entry(key) {
            hash_map::Entry::Occupied(entry) => receiver = entry.get().clone(),
            hash_map::Entry::Vacant(entry) => {
                entry.insert(receiver.clone());
                session.spawn_task("repair", async move {
                    let result = self.copy_from_primaries().await;
                    self.session.audits.transfers.0.lock().remove(&key);
                    // The store itself ends the session if it cannot continue.
                    sender.send_replace(
                        result.inspect_err(|error| tracing::warn!(%error, "a repair failed")).unwrap_or(0),
                    );
                    Ok(())
                });
            }
        }
        receiver.changed().await.map_or(0, |()| *receiver.borrow())
    }

    async fn copy_from_primaries(&self) -> Result<u64, StorageError> {
        let (session, bucket, sequence) = (&self.session, self.bucket, self.sequences.start);
        let (store, hook) = (session.store.clone(), session.node.config.blob_hook.as_ref());
        // An earlier transfer may have ended since the failed read. A hook only simulates damage.
        let may_be_intact = self.is_awaited && hook.is_none();
        let load_state = move || {
            let is_intact = may_be_intact && store.read_entries(&bucket, sequence..sequence + 1, 0).is_ok();
            store.load_bucket(&bucket).map(|state| (state, is_intact))
        };
        let (state, is_intact) = run_blocking(load_state).await?;
        let Some(state) = state.filter(|_| !is_intact && get_repair_mode(session) != RepairMode::None) else {
            return Ok(is_intact.into());
        };
        let record = if let Role::Joining { source } = state.info.role { source } else { state.info.record };
        let peers = record.primaries.0.into_iter().filter(|peer| *peer != session.id());
        let mut sources = Vec::from_iter(peers.map(|peer| Source { peer, fetch_lock: Default::default() }));
        if !self.is_awaited {
            rand::seq::SliceRandom::shuffle(&mut sources[..], &mut rand::rng());
            sources.sort_by_key(|source| session.peers.get_outbox(&source.peer).is_none());
        }
        let result = tokio::select! {
            result = self.run_passes(&sources) => result,
            result = self.retry_idle_sources(&sources) => result,
        };
        let Some((count, byte_count)) = result? else { return Ok(0) };
        tracing::debug!(%bucket, sequence, count, "repaired damaged entries");
        session.counters.repaired_entries.add(count as usize);
        session.counters.repaired_bytes.add(byte_count);

        hook.inspect(|hook| hook.handle_repair(&bucket, sequence));
        Ok(count)
    }

    /// Unless the entries are recent, peers supply them only after their loss is declared.
    async fn run_passes(&self, sources: &[Source]) -> CopyResult {
        let second_pass = async {
            if get_repair_mode(&self.session) != RepairMode::DeclareAndFetch {
                return Ok(None);
            }
            declare_entry_loss(&self.session, self.bucket, self.sequences.start, self.is_awaited).await;
            self.try_sources(sources, async { Ok(None) }.boxed()).await
        };
        self.try_sources(sources, second_pass.boxed()).await
    }

    /// Asks the sources that have failed again, for as long as a slow one keeps the transfer running.
    async fn retry_idle_sources(&self, sources: &[Source]) -> CopyResult {
        let is_idle = |source: &&Source| {
            source.fetch_lock.try_lock().is_ok() && self.session.peers.get_outbox(&source.peer).is_some()
        };
        let mut backoff = RETRY_BACKOFF;
        let mut delay = backoff.take_delay();
        loop {
            sleep(delay).await;
            delay = match sources.iter().find(is_idle) {
                Some(source) if let Some(counts) = self.run_passes(std::slice::from_ref(source)).await? => {
                    return Ok(Some(counts));
                }
                Some(_) => backoff.take_delay(),
                None => SOURCE_POLL_INTERVAL,
            };
        }
    }

    /// Tries each source and then `fallback`. One that is overdue continues beside the later ones.
    fn try_sources<'a>(
        &'a self,
        sources: &'a [Source],
        fallback: BoxFuture<'a, CopyResult>,
    ) -> BoxFuture<'a, CopyResult> {
        let Some((source, other_sources)) = sources.split_first() else { return fallback };
        Box::pin(async move {
            let mut first = self.copy_entries(source).boxed();
            let others = self.try_sources(other_sources, fallback);
            let (result, remaining) = tokio::select! {
                result = &mut first => (result, others),
                () = peer::wait_until_overdue(&self.session, &source.peer) => {
                    futures::future::select(first, others).await.into_inner()
                }
            };
            if let Ok(None) = result { remaining.await } else { result }
        })
    }

    /// Stores the source's copies, up to the first one that differs from the log's entry.
    async fn copy_entries(&self, source: &Source) -> CopyResult {
        let (store, bucket, sequences) = (self.session.store.clone(), self.bucket, self.sequences.clone());
        let _fetch_lock = source.fetch_lock.lock().await;
        let entries = peer::fetch_entries(&self.session, &source.peer, bucket, sequences.clone()).await;
        let store_entries = move || {
            let (mut count, mut byte_count) = (0, 0);
            for (sequence, entry) in sequences.zip(entries.iter().flatten()) {
                if !store.repair_entry(&bucket, sequence, entry)? {
                    break;
                }
                (count, byte_count) = (count + 1, byte_count + entry.blob.len());
            }
            Ok((count > 0).then_some((count, byte_count)))
        };
        run_blocking(store_entries).await
    }
}
