//! Declares lost entries on the ledger: a few one by one, each for a fee, and more as a damaged disk.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_proof::audit::{AuditOperation, Loss};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_protocol::storage::BucketState;
use bucketlog_store::ScrubStep;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::answer::is_entry_lost;
use super::recovery::update_period;
use super::{Audits, submit_audit};
use crate::session::Session;

/// More lost entries than this within [`LOSS_WINDOW`] are declared as a damaged disk. It must stay below 16: the ledger
/// slashes a provider once challenges have found more damaged blobs than that, including those of earlier faults.
const MAX_DECLARED_ENTRY_COUNT: usize = 12;
const LOSS_WINDOW: Duration = Duration::from_mins(10);
/// Each declaration costs a fee or a part of the allowance, so one that did not help is repeated ever more rarely.
const DECLARATION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_hours(7 * 24));
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REMEMBERED_COUNT: usize = 4096;

type EntryKey = (BucketId, u64);

#[derive(Default)]
pub(super) struct Declarations {
    /// When each entry within the last [`LOSS_WINDOW`] was found lost.
    loss_times: Mutex<HashMap<EntryKey, Instant>>,
    /// When each entry, or with `None` the whole disk, may be declared again.
    permits: Mutex<HashMap<Option<EntryKey>, (Instant, Backoff)>>,
    /// Held while the disk is declared, so that no entry is declared meanwhile.
    disk_lock: tokio::sync::Mutex<()>,
}

impl Declarations {
    /// Ends all backoffs. Call it when no entry is missing.
    pub fn reset_permits(&self) {
        self.permits.lock().clear();
    }

    /// Counts each of `entries` once. Returns true if the count exceeds [`MAX_DECLARED_ENTRY_COUNT`].
    fn count_losses(&self, entries: &[EntryKey]) -> bool {
        let mut times = self.loss_times.lock();
        times.retain(|_, time| time.elapsed() < LOSS_WINDOW);
        for entry in entries {
            if times.len() > MAX_DECLARED_ENTRY_COUNT {
                break;
            }
            times.insert(*entry, Instant::now());
        }
        times.len() > MAX_DECLARED_ENTRY_COUNT
    }

    fn take_permit(&self, subject: Option<EntryKey>) -> bool {
        let (mut permits, now) = (self.permits.lock(), Instant::now());
        let is_busy = permits.values().filter(|(time, _)| *time > now).count() > MAX_DECLARED_ENTRY_COUNT;
        if subject.is_some() && (is_busy || (permits.len() >= MAX_REMEMBERED_COUNT && !permits.contains_key(&subject)))
        {
            return false;
        }
        let (time, backoff) = permits.entry(subject).or_insert((now, DECLARATION_BACKOFF));
        (*time <= now).then(|| *time = now + backoff.take_delay()).is_some()
    }
}

/// Declares a damaged disk if `step` and the earlier losses are too many to declare one by one.
pub(super) async fn declare_large_damage(session: &Session, step: &ScrubStep) {
    let Audits { declarations, recovery, .. } = &session.audits;
    if !step.damaged.is_empty()
        && !recovery.has_lost_disk()
        && (step.is_disk_lost || declarations.count_losses(&step.damaged))
    {
        declare_disk_damage(session).await;
    }
}

/// Declares that entry `sequence`, which the peers have not supplied, is lost, unless it may be intact.
///
/// If `is_awaited`, a challenge may depend on it, so neither a backoff nor a recovery period holds it back.
pub(super) async fn declare_entry_loss(session: &Arc<Session>, bucket: BucketId, sequence: u64, is_awaited: bool) {
    let Audits { declarations, recovery, .. } = &session.audits;
    let find_range = move |session: &Session, state: BucketState| {
        let bytes = session.store.get_entry_bytes(&bucket, sequence)?;
        Ok(is_entry_lost(session, &state.checkpoint, sequence)?.then_some(bytes))
    };
    // Peers refuse a copy that was confirmed after the period began, until there is a new period.
    let had_lost_disk = recovery.has_lost_disk();
    if had_lost_disk && (declare_disk_damage(session).await || !is_awaited) {
        return;
    }
    let result = session.reader.background_threads.read_bucket(session, bucket, find_range).await;
    // Peers supply empty blobs freely.
    let Some(bytes) = result.ok().flatten().filter(|bytes| bytes.get_length() > 0) else { return };
    if !had_lost_disk && declarations.count_losses(&[(bucket, sequence)]) {
        declare_disk_damage(session).await;
        if recovery.has_lost_disk() {
            return;
        }
    }
    if declarations.take_permit(Some((bucket, sequence))) || is_awaited {
        let result = submit_audit(session, AuditOperation::DeclareLoss(Loss { bucket, bytes })).await;
        tracing::warn!(%bucket, ?bytes, ?result, "declared a loss on the ledger");
        session.audits.counters.declared_losses.add(result.is_ok().into());
    }
}

/// Returns true if the ledger has accepted a new declaration.
async fn declare_disk_damage(session: &Session) -> bool {
    let _disk_lock = session.audits.declarations.disk_lock.lock().await;
    if !session.audits.declarations.take_permit(None) {
        return false;
    }
    let result = timeout(DECLARATION_TIMEOUT, submit_audit(session, AuditOperation::DeclareDiskDamage)).await;
    tracing::warn!(?result, "declared a damaged disk on the ledger");
    let is_declared = matches!(result, Ok(Ok(_)));
    if is_declared {
        timeout(DECLARATION_TIMEOUT, update_period(session)).await.ok();
        session.audits.declarations.loss_times.lock().clear();
    }
    is_declared
}
