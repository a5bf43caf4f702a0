//! Verified reads. Each answer must extend every checkpoint that the handle has seen.

mod archive;
mod damaged;
mod evidence;
mod range;
mod subscription;

use std::pin::pin;

use bucketlog_client_core::{Answer, KnownCheckpoint, Query, Target, Task};
use bucketlog_runtime::time::Instant;
use futures::future::{Either, select, select_ok};
use futures::stream::BoxStream;

pub use self::damaged::DamagedEntry;
#[cfg(not(target_family = "wasm"))]
pub(crate) use self::range::resolve_bounds;
use crate::state::Change;
use crate::{Bucket, Error, Failure, LogEntry, UnavailableCause, VerifiedHead};

/// Consecutive verified entries. The stream ends at its first error.
pub type EntryStream = BoxStream<'static, Result<LogEntry, Error>>;

impl Bucket {
    /// Returns a checkpoint that includes every write that any device saw saved before this call.
    ///
    /// One primary relays the statements of all 3, or of 2 and the ledger. A pinned handle also uses any of them.
    pub async fn head(&self) -> Result<VerifiedHead, Error> {
        Ok(self.run_read(Task::FreshRead(Query::default()), Target::Primaries).await?.0)
    }

    /// Returns entry `sequence`. [`Error::EntryNotFound`] rests on a fresh [`Self::head`].
    pub async fn read(&self, sequence: u64) -> Result<LogEntry, Error> {
        Ok(self.read_page(sequence, 1, self.get_read_target()).await?.swap_remove(0))
    }

    /// Returns one primary's checkpoint. It includes every write that this handle saw, but may lack the latest writes
    /// of other devices. A handle that has seen no checkpoint returns a fresh one.
    pub async fn read_head(&self) -> Result<VerifiedHead, Error> {
        if self.get_known_checkpoint().round == 0 {
            let head = self.head().await?;
            if self.pinned_provider.is_none() {
                return Ok(head);
            }
        }
        self.read_any_head().await
    }

    /// Waits until any primary responds, even with a refusal, and learns its checkpoint if it sends one.
    ///
    /// It fails like an append if none is reachable within `append_timeout`, but leaves no write whose outcome is unknown.
    pub async fn wait_for_primary(&self) -> Result<(), Error> {
        let (start, timeout) = (Instant::now(), self.shared().config.append_timeout);
        let probe_target = async |target| loop {
            match self.run_read(Task::Read(Query::default()), target).await {
                Err(Error::Unavailable(UnavailableCause::ReadTimeout { failures, .. }))
                    if failures.0.iter().all(|(_, failure)| matches!(failure, Failure::Unreachable(_))) =>
                {
                    if start.elapsed() >= timeout {
                        return Err(Error::from(UnavailableCause::AppendTimeout { timeout, failures }));
                    }
                }
                _ => return Ok(()),
            }
        };
        // Failover can spend a short timeout on silent primaries. Only `Target::Primaries` follows a migration.
        let pinned_probes = self.record().primaries.0.map(|provider| Box::pin(probe_target(Target::Pinned(provider))));
        let (mut probe, pinned_probe) = (pin!(probe_target(Target::Primaries)), select_ok(pinned_probes));
        match select(probe.as_mut(), pinned_probe).await {
            Either::Left((result, _)) => result,
            Either::Right((Ok(_), _)) => Ok(()),
            Either::Right((Err(_), probe)) => probe.await,
        }
    }

    /// Returns one primary's checkpoint, even if the handle has seen none.
    pub(crate) async fn read_any_head(&self) -> Result<VerifiedHead, Error> {
        Ok(self.run_read(Task::Read(Query::default()), self.get_read_target()).await?.0)
    }

    /// Returns the last entry of a checkpoint as recent as [`Self::read_head`], or `None` if the bucket is empty.
    pub async fn read_latest(&self) -> Result<Option<LogEntry>, Error> {
        if let Some(sequence) = self.get_known_checkpoint().size.checked_sub(1) {
            // One request suffices unless another device has written.
            let entry = self.read(sequence).await?;
            if entry.checkpoint.size == sequence + 1 {
                return Ok(Some(entry));
            }
        } else {
            self.read_head().await?;
        }
        let checkpoint = self.get_known_checkpoint();
        let Some(sequence) = checkpoint.size.checked_sub(1) else { return Ok(None) };
        // The log may grow again meanwhile. The read proves that its own checkpoint extends `checkpoint`.
        Ok(Some(LogEntry { checkpoint, ..self.read(sequence).await? }))
    }

    /// Returns from 1 to `max_count` entries, starting with `first_sequence`.
    async fn read_page(&self, first_sequence: u64, max_count: u64, target: Target) -> Result<Vec<LogEntry>, Error> {
        loop {
            let (_, entries) =
                self.run_read(Task::Read(Query { first_sequence, max_count, min_round: 0 }), target).await?;
            if !entries.is_empty() {
                return Ok(entries);
            }
            // Once the entry is known to exist, an answer without it fails verification, so this repeats only once.
            self.confirm_entry(first_sequence).await?;
        }
    }

    /// Returns once the known checkpoint includes `sequence`. One primary's word that it does not is never enough.
    pub(crate) async fn confirm_entry(&self, sequence: u64) -> Result<(), Error> {
        if sequence < self.get_known_checkpoint().size {
            return Ok(());
        }
        let size = self.head().await?.checkpoint.size;
        if sequence < size { Ok(()) } else { Err(Error::EntryNotFound { sequence, size }) }
    }

    /// Adds a checkpoint that was verified outside the core, and returns once that is durable.
    pub(crate) async fn record_checkpoint(&self, checkpoint: KnownCheckpoint) -> Result<(), Error> {
        self.state.verified.insert_checkpoint(checkpoint.clone(), &[])?;
        let change = self.state.is_stored.then_some(Change::InsertCheckpoint(checkpoint, Vec::new()));
        self.shared().persistence.apply_changes(self.id(), Vec::from_iter(change)).await
    }

    async fn run_read(&self, task: Task, target: Target) -> Result<(VerifiedHead, Vec<LogEntry>), Error> {
        self.shared().merge_stored_state(&self.state).await?;
        let Answer::Read(head, entries) = self.run_task(task, target).await? else {
            unreachable!("the task is a read")
        };
        Ok((head, entries))
    }
}
