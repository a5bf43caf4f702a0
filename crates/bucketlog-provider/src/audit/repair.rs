//! Copies the entries that the store lacks from peers, whether a sector, a segment or a disk has held them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::AuditOperation;
use bucketlog_proof::{BucketId, Entry};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_protocol::storage::Role;
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::Store;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::scrub::run_disk_step;
use super::{RepairMode, TICK_INTERVAL, submit_audit};
use crate::error::SessionError;
use crate::node::run_blocking;
use crate::peer;
use crate::session::Session;

/// Up to this many missing entries are declared one by one, for a fee. More start a recovery period.
pub(super) const MAX_DECLARED_ENTRY_COUNT: usize = 32;
const CONCURRENT_FETCH_COUNT: usize = 16;
/// Each declaration costs a fee or a part of the allowance, so one that did not help is repeated ever more rarely.
const DECLARATION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_hours(7 * 24));
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REMEMBERED_COUNT: usize = 4096;
const FETCH_TIMEOUT: Duration = Duration::from_mins(5);
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(10);

type EntryRange = (BucketId, Range<u64>);

/// When each entry, or with `None` the whole disk, may be declared again.
#[derive(Default)]
struct Declarations(HashMap<Option<(BucketId, u64)>, (Instant, Backoff)>);

impl Declarations {
    fn take_permit(&mut self, subject: Option<(BucketId, u64)>) -> bool {
        let now = Instant::now();
        if self.0.len() >= MAX_REMEMBERED_COUNT && subject.is_some() && !self.0.contains_key(&subject) {
            return false;
        }
        let (time, backoff) = self.0.entry(subject).or_insert((now, DECLARATION_BACKOFF));
        (*time <= now).then(|| *time = now + backoff.take_delay()).is_some()
    }
}

pub(super) async fn repair_damage(session: Arc<Session>) -> Result<(), SessionError> {
    let (hook, mut declarations) = (session.node.config.blob_hook.as_ref(), Declarations::default());
    // The first entry of each range that no peer has supplied during a recovery period.
    let mut failures = HashSet::default();
    loop {
        let step = run_disk_step(&session, Store::check_damage).await?;
        let Some(step) = step.filter(|_| hook.is_none_or(|hook| hook.get_repair_mode() != RepairMode::None)) else {
            if session.store.get_repair_progress().incomplete_range_count == 0 {
                (declarations, failures) = Default::default();
            }
            sleep(TICK_INTERVAL).await;
            continue;
        };
        if step.damaged.is_empty() {
            continue;
        }
        // The scrub finds a large damage in many steps.
        let new_count = step.damaged.iter().filter(|entry| !declarations.0.contains_key(&Some(**entry))).count();
        let is_large = declarations.0.len() + new_count > MAX_DECLARED_ENTRY_COUNT || step.is_disk_lost;
        if is_large && !session.audits.recovery.has_lost_disk() && declarations.take_permit(None) {
            declare_disk_damage(&session).await;
        }
        // A second transfer would share a slow link with the first. A later check finds the entry if that one fails.
        let mut damaged = step.damaged;
        damaged.retain(|&(bucket, sequence)| !session.reader.is_repairing(bucket, sequence));
        if damaged.is_empty() {
            sleep(TICK_INTERVAL).await;
            continue;
        }
        let remaining = copy_entries(&session, damaged).await?;
        if session.peers.count_connected() == 0 {
            continue;
        }
        if session.audits.recovery.has_lost_disk() {
            // Peers refuse a copy that was confirmed after the period began, until there is a new period.
            let is_repeated =
                remaining.iter().any(|(bucket, sequences)| failures.contains(&(*bucket, sequences.start)));
            if is_repeated && declarations.take_permit(None) {
                declare_disk_damage(&session).await;
                copy_entries(&session, list_entries(remaining).collect()).await?;
                continue;
            }
            if failures.len() >= MAX_REMEMBERED_COUNT {
                failures.clear();
            }
            failures.extend(remaining.iter().map(|(bucket, sequences)| (*bucket, sequences.start)));
            continue;
        }
        for (bucket, sequence) in list_entries(remaining).take(MAX_DECLARED_ENTRY_COUNT) {
            if declarations.take_permit(Some((bucket, sequence)))
                && !matches!(session.reader.background_threads.repair_entry(&session, bucket, sequence).await, Ok(true))
            {
                tracing::error!(%bucket, sequence, "no peer supplied a damaged entry; the repair retries");
            }
        }
    }
}

fn list_entries(ranges: Vec<EntryRange>) -> impl Iterator<Item = (BucketId, u64)> {
    ranges.into_iter().flat_map(|(bucket, sequences)| sequences.map(move |sequence| (bucket, sequence)))
}

pub(super) async fn declare_disk_damage(session: &Session) {
    let result = timeout(DECLARATION_TIMEOUT, submit_audit(session, AuditOperation::DeclareDiskDamage)).await;
    tracing::warn!(?result, "declared a damaged disk on the ledger");
    if let Ok(Ok(_)) = result {
        timeout(DECLARATION_TIMEOUT, super::recovery::update_period(session)).await.ok();
    }
}

/// Copies the entries that peers supply without a further declaration, and returns the others.
async fn copy_entries(
    session: &Arc<Session>,
    mut entries: Vec<(BucketId, u64)>,
) -> Result<Vec<EntryRange>, StorageError> {
    entries.sort_unstable();
    entries.dedup();
    let groups = entries.chunk_by(|left, right| (left.0, left.1 + 1) == *right);
    let ranges = Vec::from_iter(groups.map(|group| (group[0].0, group[0].1..group[0].1 + group.len() as u64)));
    let copies = stream::iter(ranges).map(|range| copy_range(session, range));
    copies.buffer_unordered(CONCURRENT_FETCH_COUNT).try_concat().await
}

/// Takes each entry from the first peer that has it, and returns the entries that remain.
async fn copy_range(
    session: &Arc<Session>,
    (bucket, mut sequences): EntryRange,
) -> Result<Vec<EntryRange>, StorageError> {
    let store = session.store.clone();
    let Some(state) = run_blocking(move || store.load_bucket(&bucket)).await? else { return Ok(Vec::new()) };
    let record = if let Role::Joining { source } = state.info.role { source } else { state.info.record };
    let mut peers = record.primaries.0.to_vec();
    peers.retain(|peer| *peer != session.id() && session.peers.get_outbox(peer).is_some());
    let (shift, mut remaining) = (rand::random_range(0..peers.len().max(1)), Vec::new());
    peers.rotate_left(shift);
    // An entry that both peers lack must not hide the later ones. After two in a row they probably refuse all, so
    // the copy jumps ahead at random, and the next check has another chance at the entries between.
    let mut is_previous_skipped = false;
    while !sequences.is_empty() {
        let start = sequences.start;
        for peer in &peers {
            while !session.store.has_copy_capacity() && session.store.has_free_space() {
                sleep(CAPACITY_POLL_INTERVAL).await;
            }
            if sequences.is_empty() || !session.store.has_reserve() {
                break;
            }
            let Ok(Some(entries)) =
                timeout(FETCH_TIMEOUT, peer::fetch_entries(session, peer, bucket, sequences.clone())).await
            else {
                continue;
            };
            let (store, range) = (session.store.clone(), sequences.clone());
            let (count, byte_count) = run_blocking(move || store_entries(&store, &bucket, range, &entries)).await?;
            session.counters.repaired_entries.add(count);
            session.counters.repaired_bytes.add(byte_count);
            sequences.start += count as u64;
        }
        let is_skipped = sequences.start == start;
        if is_skipped {
            sequences.start =
                if is_previous_skipped { rand::random_range(start + 1..=sequences.end) } else { start + 1 };
            remaining.push((bucket, start..sequences.start));
        }
        is_previous_skipped = is_skipped;
    }
    Ok(remaining)
}

/// Stores `entries` at `sequences` up to the first one that the log does not have there. Returns their number and length. Blocks.
fn store_entries(
    store: &Store,
    bucket: &BucketId,
    sequences: Range<u64>,
    entries: &[Entry],
) -> Result<(usize, usize), StorageError> {
    let (mut count, mut byte_count) = (0, 0);
    for (sequence, entry) in sequences.zip(entries) {
        if !store.repair_entry(bucket, sequence, entry)? {
            break;
        }
        (count, byte_count) = (count + 1, byte_count + entry.blob.len());
    }
    Ok((count, byte_count))
}
