//! Replaces a damaged entry with a peer's copy.
//!
//! An entry has one repair at a time. It outlives the read that began it, which may time out first on a slow link.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::backoff::Backoff;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use crate::audit::{self, RepairMode};
use crate::node::run_blocking;
use crate::peer;
use crate::reader::{ReadError, ReadThreads};
use crate::session::Session;

/// Each retry may declare the loss again, which costs a fee.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_mins(5));
const SOURCE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Repairs {
    /// Each receiver gets a value if its repair succeeds.
    running: Mutex<HashMap<(BucketId, u64), watch::Receiver<()>>>,
    write_lock: Mutex<()>,
}

struct Repair {
    session: Arc<Session>,
    bucket: BucketId,
    sequence: u64,
}

struct Source {
    peer: ProviderId,
    /// Held during a fetch, so that the second pass repeats none that is in transit.
    fetch_lock: tokio::sync::Mutex<()>,
}

impl super::Reader {
    /// Returns true while a read's repair of the entry is running.
    pub fn is_repairing(&self, bucket: BucketId, sequence: u64) -> bool {
        self.repairs.running.lock().contains_key(&(bucket, sequence))
    }
}

impl ReadThreads {
    /// Copies an entry from a peer. Unless it is recent, peers supply it only after its loss is declared.
    pub async fn repair_entry(
        &self,
        session: &Arc<Session>,
        bucket: BucketId,
        sequence: u64,
    ) -> Result<bool, ReadError> {
        let primaries = self.read_bucket(session, bucket, |_, state| Ok(state.info.record.primaries)).await?;
        let success = watch::Sender::new(());
        let running = match session.reader.repairs.running.lock().entry((bucket, sequence)) {
            Entry::Occupied(entry) => Some(entry.get().clone()),
            Entry::Vacant(entry) => {
                entry.insert(success.subscribe());
                None
            }
        };
        if let Some(mut success) = running {
            return Ok(success.changed().await.is_ok());
        }
        let peers = primaries.0.into_iter().filter(|primary| *primary != session.id());
        let sources = Vec::from_iter(peers.map(|peer| Source { peer, fetch_lock: Default::default() }));
        let (repair, (sender, receiver)) = (Repair { session: session.clone(), bucket, sequence }, oneshot::channel());
        session.spawn_task("repair", async move {
            let result = tokio::select! {
                result = repair.run_passes(&sources) => result,
                result = repair.retry_idle_sources(&sources) => result,
            };
            repair.session.reader.repairs.running.lock().remove(&(bucket, sequence));
            success.send_if_modified(|()| matches!(result, Ok(true)));
            sender.send(result).ok();
            Ok(())
        });
        // The task fails only with the session, which cancels the caller.
        match receiver.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }
}

impl Repair {
    async fn run_passes(&self, sources: &[Source]) -> Result<bool, ReadError> {
        let hook = self.session.node.config.blob_hook.as_ref();
        let mode = hook.map_or(RepairMode::DeclareAndFetch, |hook| hook.get_repair_mode());
        let second_pass = async {
            if mode != RepairMode::DeclareAndFetch {
                return Ok(false);
            }
            audit::declare_entry_loss(&self.session, self.bucket, self.sequence).await;
            self.try_sources(sources, async { Ok(false) }.boxed()).await
        };
        let is_repaired = mode != RepairMode::None && self.try_sources(sources, second_pass.boxed()).await?;
        if let Some(hook) = hook.filter(|_| is_repaired) {
            hook.handle_repair(&self.bucket, self.sequence);
        }
        Ok(is_repaired)
    }

    /// Asks the sources that have failed again, for as long as a slow one keeps the repair running.
    async fn retry_idle_sources(&self, sources: &[Source]) -> Result<bool, ReadError> {
        let is_idle = |source: &&Source| {
            source.fetch_lock.try_lock().is_ok() && self.session.peers.get_outbox(&source.peer).is_some()
        };
        let mut backoff = RETRY_BACKOFF;
        let mut delay = backoff.take_delay();
        loop {
            sleep(delay).await;
            delay = match sources.iter().find(is_idle) {
                Some(source) if self.run_passes(std::slice::from_ref(source)).await? => return Ok(true),
                Some(_) => backoff.take_delay(),
                None => SOURCE_POLL_INTERVAL,
            };
        }
    }

    /// Tries each source and then `fallback`. One that is overdue continues beside the later ones.
    fn try_sources<'a>(
        &'a self,
        sources: &'a [Source],
        fallback: BoxFuture<'a, Result<bool, ReadError>>,
    ) -> BoxFuture<'a, Result<bool, ReadError>> {
        let Some((source, other_sources)) = sources.split_first() else { return fallback };
        Box::pin(async move {
            let mut first = self.copy_entry(source).boxed();
            let others = self.try_sources(other_sources, fallback);
            let (result, remaining) = tokio::select! {
                result = &mut first => (result, others),
                () = peer::wait_until_overdue(&self.session, &source.peer) => {
                    futures::future::select(first, others).await.into_inner()
                }
            };
            Ok(result? || remaining.await?)
        })
    }

    /// Replaces the entry with the source's copy, if that matches the local leaf.
    async fn copy_entry(&self, source: &Source) -> Result<bool, ReadError> {
        let (session, bucket, sequence, peer) = (self.session.clone(), self.bucket, self.sequence, source.peer);
        let _fetch_lock = source.fetch_lock.lock().await;
        let Some(entry) = peer::fetch_entry(&session, &peer, bucket, sequence).await else { return Ok(false) };
        let replace_entry = move || {
            let _write_lock = session.reader.repairs.write_lock.lock();
            // An earlier repair may have ended since the failed read. A hook only simulates damage.
            let is_damaged = session.node.config.blob_hook.is_some()
                || session.store.read_entries(&bucket, sequence..sequence + 1, 0).is_err();
            let is_replaced = session.store.repair_entry(&bucket, sequence, &entry)?;
            if is_replaced && is_damaged {
                tracing::warn!(%bucket, sequence, %peer, "repaired a damaged entry");
                session.counters.repaired_entries.add(1);
                session.counters.repaired_bytes.add(entry.blob.len());
            }
            Ok(is_replaced)
        };
        run_blocking(replace_entry).await
    }
}
