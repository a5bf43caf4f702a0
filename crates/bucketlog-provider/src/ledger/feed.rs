//! Follows the provider's feed of ledger records, with a cursor that never passes a record whose effect can be lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_proof::{ProviderId, Record, decode, encode};
use bucketlog_protocol::Input;
use bucketlog_protocol::feed::{FeedStep, plan_steps, to_bucket_input};
use bucketlog_rpc::ledger::{FeedBatch, FeedCursor, FeedEvent, FeedRecord, LedgerClient};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::LEDGER_TIMEOUT;
use super::activations::track_activations;
use super::disputes::{restore_disputes, track_disputes};
use super::feed_confirmation::FeedConfirmation;
use super::lookups::track_lookups;
use super::missed_records::MissedRecordScan;
use super::restoration::report_ledger_loss;
use crate::error::SessionError;
use crate::session::Session;
use crate::{metadata, peer};

/// The silence after which the ledger counts as late: two of its keepalive intervals, and a margin.
const LATE_TIMEOUT: Duration = Duration::from_millis(450);

/// A feed cursor and the time of the record before it. It applies only while that cursor is the saved one.
const CURSOR_TIME_KEY: &str = "3/feed-cursor-time";

/// No further batch is merged into one that has this many records.
const MAX_MERGED_RECORD_COUNT: usize = 2048;

#[derive(Default)]
pub(crate) struct FeedState {
    /// Holds true while the feed is live and has no backlog. Receivers are notified after each batch of records.
    is_current: watch::Sender<bool>,
    /// The times of the first and the last batch since the latest silence of [`LEDGER_TIMEOUT`].
    batch_times: Mutex<Option<(Instant, Instant)>>,
    /// True from a failure of the feed's stream until the next batch.
    has_stream_failed: Arc<AtomicBool>,
    pub(super) confirmation: FeedConfirmation,
}

impl FeedState {
    pub fn is_current(&self) -> bool {
        *self.is_current.borrow()
    }

    /// Returns true if a batch has arrived within [`LEDGER_TIMEOUT`].
    pub fn is_connected(&self) -> bool {
        self.batch_times.lock().is_some_and(|(_, last)| last.elapsed() < LEDGER_TIMEOUT)
    }

    /// Returns true if the feed's stream has failed, or has been silent for [`LATE_TIMEOUT`] at `now`.
    pub fn is_late(&self, now: Instant) -> bool {
        self.has_stream_failed.load(Ordering::Relaxed)
            || self.batch_times.lock().is_none_or(|(_, last)| now >= last + LATE_TIMEOUT)
    }

    /// Returns true if the feed has a backlog, or may still be reading batches that were sent before this process paused.
    pub fn is_behind(&self) -> bool {
        !self.is_current() || self.batch_times.lock().is_none_or(|(first, last)| last < first + LATE_TIMEOUT)
    }

    /// Returns the batches of `provider`'s feed from `cursor` on. Polling them updates `has_stream_failed`.
    fn open_stream(
        &self,
        ledger: &LedgerClient,
        provider: ProviderId,
        cursor: FeedCursor,
        report_loss: impl Fn() + Send + 'static,
    ) -> BoxStream<'_, FeedBatch> {
        let has_stream_failed = self.has_stream_failed.clone();
        let batches = ledger.resume_feed(provider, cursor, move |event| match event {
            FeedEvent::RecordsLost => report_loss(),
            FeedEvent::StreamFailed => has_stream_failed.store(true, Ordering::Relaxed),
        });
        batches.inspect(|_| self.has_stream_failed.store(false, Ordering::Relaxed)).boxed()
    }

    fn record_batch(&self, now: Instant) {
        let mut times = self.batch_times.lock();
        *times = Some((times.filter(|(_, last)| now < *last + LEDGER_TIMEOUT).map_or(now, |(first, _)| first), now));
    }

    pub fn subscribe_progress(&self) -> watch::Receiver<bool> {
        self.is_current.subscribe()
    }
}

pub(crate) async fn follow_feed(session: Arc<Session>) -> Result<(), SessionError> {
    let cursor = load_cursor(&session)?;
    let task_session = session.clone();
    let report_loss = move || report_ledger_loss(&task_session);
    let mut batches = session.feed.open_stream(&session.node.ledger, session.id(), cursor, report_loss).peekable();
    // After an accepted loss, the feed continues before the cursor.
    let first_batch = std::pin::Pin::new(&mut batches).peek().await;
    let first_index = first_batch.map(|batch| batch.records.first().map_or(batch.next_index, |item| item.index));
    let cursor = cursor.next_index.min(first_index.unwrap_or(u64::MAX));
    restore_disputes(&session, cursor).await?;
    let mut scan = MissedRecordScan::load(&session);
    replay_damaged_buckets(&session, cursor, &mut scan).await?;
    let mut batches = batches.boxed();
    let mut is_connected = false;
    loop {
        let batch = timeout(LEDGER_TIMEOUT, receive_merged_batch(&mut batches)).await.ok().flatten();
        if let Some(batch) = &batch {
            scan.observe_batch(&session, batch)?;
            session.feed.record_batch(Instant::now());
        }
        if is_connected != batch.is_some() {
            is_connected = batch.is_some();
            tracing::info!(is_connected, "the ledger link changed");
            session.shards.broadcast_input(Input::LedgerLink { is_connected });
        }
        let FeedBatch { records, next_index, is_current, .. } = batch.unwrap_or_default();
        if !is_current {
            // The batch may end between the records of one command, such as an activation and the owner's devices.
            session.feed.is_current.send_if_modified(std::mem::take);
        }
        apply_records(&session, &records).await?;
        session
            .feed
            .is_current
            .send_if_modified(|state| std::mem::replace(state, is_current) != is_current || !records.is_empty());
        if is_current {
            session.feed.confirmation.record_applied(next_index);
            scan.advance(&session, next_index).await?;
        }
    }
}

fn load_cursor(session: &Session) -> Result<FeedCursor, SessionError> {
    let next_index = metadata::load_feed_cursor(&session.store)?;
    let saved = session.store.get_metadata(CURSOR_TIME_KEY).and_then(|bytes| decode::<(u64, u64)>(&bytes).ok());
    let last_time_ms = saved.filter(|(index, _)| *index == next_index).map(|(_, time_ms)| time_ms);
    Ok(FeedCursor { next_index, last_time_ms })
}

/// Applies the records before `cursor` again to the buckets whose damage may have undone them.
///
/// Those buckets recover only afterwards, when the feed reaches the provider's new incarnation.
async fn replay_damaged_buckets(
    session: &Session,
    cursor: u64,
    scan: &mut MissedRecordScan,
) -> Result<(), SessionError> {
    let buckets = metadata::load_replayed_buckets(&session.store)?;
    if buckets.is_empty() {
        return Ok(());
    }
    let (mut batches, mut next_index) = (session.node.ledger.follow(session.id(), 0), 0);
    while next_index < cursor
        && let Some(batch) = receive_merged_batch(&mut batches).await
    {
        scan.observe_batch(session, &batch)?;
        let inputs =
            batch.records.iter().filter(|item| item.index < cursor).filter_map(|item| to_bucket_input(&item.record));
        let inputs = inputs.filter_map(|(bucket, input)| buckets.contains(&bucket).then_some(input));
        session.shards.send_inputs(inputs.collect(), 0).await;
        next_index = batch.next_index;
    }
    session.shards.wait_until_handled().await;
    session.peers.link_plan.lock().request_pass();
    Ok(metadata::clear_replayed_buckets(&session.store)?)
}

/// Returns the next batch, merged with those that have already arrived.
///
/// The ledger sends one batch per commit, and applying one waits for a step of every shard. Without merging, the feed
/// falls behind for as long as commits are more frequent than steps. See journal/promise-check.md.
async fn receive_merged_batch(batches: &mut BoxStream<'_, FeedBatch>) -> Option<FeedBatch> {
    let mut merged = batches.next().await?;
    while merged.records.len() < MAX_MERGED_RECORD_COUNT
        && let Some(mut batch) = batches.next().now_or_never().flatten()
    {
        merged.records.append(&mut batch.records);
        merged = FeedBatch { records: merged.records, is_pruned: merged.is_pruned || batch.is_pruned, ..batch };
    }
    Some(merged)
}

async fn apply_records(session: &Arc<Session>, mut records: &[FeedRecord]) -> Result<(), SessionError> {
    let mut sequence = 0;
    let steps = plan_steps(&Vec::from_iter(records.iter().map(|item| (item.index, &item.record))));
    for step in steps {
        match step {
            FeedStep::Apply(inputs) => {
                for input in &inputs {
                    if let Input::Provider(record) = input {
                        peer::register_peer(session, record)?;
                    }
                }
                if matches!(inputs[0], Input::Provider(_)) {
                    peer::update_links(session, None);
                }
                session.shards.send_inputs(inputs, 0).await;
                session.shards.wait_until_handled().await;
            }
            FeedStep::Save { next_index, providers } => {
                let (applied, rest) = records.split_at(records.partition_point(|item| item.index < next_index));
                records = rest;
                for item in applied {
                    if let Record::Audit(record) = &item.record {
                        crate::audit::handle_record(session, record);
                    }
                }
                track_disputes(session, applied)?;
                track_activations(session, applied);
                track_lookups(session, applied);
                peer::track_partners(session, applied);
                sequence = metadata::save_feed_cursor(&session.store, next_index, &providers)?;
                let cursor_time = applied.last().map(|item| encode(&(next_index, item.time_ms)));
                session.store.write_metadata(&[(CURSOR_TIME_KEY, cursor_time.as_deref())])?;
            }
            FeedStep::Sync => session.store.wait_until_durable(sequence).await?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr};

    use bucketlog_ledger::{LedgerConfig, run_ledger};
    use bucketlog_proof::market::MarketConfig;
    use bucketlog_proof::{BucketId, Checkpoint, Genesis, LedgerNode, SigningKey};
    use bucketlog_rpc::TlsIdentity;
    use futures::stream;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn ledger_is_late_from_a_stream_failure_until_the_next_batch() {
        let (directory, key) = (tempfile::tempdir().unwrap(), SigningKey::generate());
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let [address, http_address] = [11_000, 11_001].map(|port| SocketAddr::from((host, port)));
        let ledger_nodes = vec![LedgerNode { key: key.public_key(), address: address.to_string() }];
        let genesis = Genesis { ledger_nodes, market: MarketConfig::for_test_network(), ..Genesis::default() };
        let ledger = LedgerClient::new(&TlsIdentity::generate(genesis.network_id()), &genesis);
        // Every check uses the time of the last batch, so `LATE_TIMEOUT` never applies.
        let (state, batch_time) = (FeedState::default(), Instant::now());
        state.record_batch(batch_time);
        let mut batches = state.open_stream(&ledger, key.public_key(), FeedCursor::default(), || ());
        let start_ledger_once_late = async {
            while !state.is_late(batch_time) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            run_ledger(LedgerConfig::new(directory.path().join("ledger"), address, http_address), key, genesis).await
        };
        tokio::select! {
            result = start_ledger_once_late => panic!("the ledger stopped with {result:?}"),
            batch = timeout(Duration::from_secs(120), batches.next()) => assert!(batch.unwrap().is_some()),
        }
        assert!(!state.is_late(batch_time));
    }

    #[tokio::test]
    async fn backlog_is_merged_in_order_up_to_the_limit_without_waiting() {
        let (limit, record) =
            (MAX_MERGED_RECORD_COUNT as u64, Record::Checkpoint(Checkpoint::initial(BucketId([0; 32]))));
        let create_batch = |index: u64| FeedBatch {
            records: vec![FeedRecord { index, time_ms: 0, record: record.clone() }],
            next_index: index + 1,
            is_current: index == limit + 9,
            is_pruned: false,
        };
        let mut batches = stream::iter(0..limit + 10).map(create_batch).chain(stream::pending()).boxed();
        for (indexes, is_current) in [(0..limit, false), (limit..limit + 10, true)] {
            let merged = receive_merged_batch(&mut batches).await.unwrap();
            assert_eq!((merged.next_index, merged.is_current), (indexes.end, is_current));
            assert!(merged.records.iter().map(|item| item.index).eq(indexes));
        }
    }
}
