//! Drives [`Startup`] over a read-only store, and activates the store once its disk is confirmed.

use std::pin::pin;
use std::time::Duration;

use bucketlog_protocol::startup::{Decision, DiskState, LedgerAnswer, Startup, StartupInput};
use bucketlog_store::{OpenError, Store};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{interval, sleep};

use crate::blocking::run_blocking;
use crate::disk_confirmation::{LedgerConfirmation, LedgerTime};
use crate::disk_consent::{get_consent_file, has_consent};
use crate::error::SessionError;
use crate::ledger::{fetch_ledger_time, get_own_entry, register_incarnation};
use crate::node::Node;
use crate::peer::witness::{get_clock_offset, poll_peers};
use crate::worker::get_unix_ms;
use crate::{RunError, metadata};

/// How long the provider waits for the ledger before witnesses may replace it.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between two polls of the peers, and between two checks of the directories.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Every start waits for the first poll. Each later one has twice the timeout, so that distant peers also answer.
const FIRST_POLL_TIMEOUT: Duration = Duration::from_millis(800);
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(13);

/// Returns the incarnation in which `store`, which is active on return, may serve.
///
/// If `requires_ledger`, no witness replaces the ledger.
pub(crate) async fn activate_store(
    node: &Node,
    store: &Store,
    requires_ledger: bool,
) -> Result<(u32, LedgerConfirmation), SessionError> {
    let disk = inspect_disk(node, store)?;
    let has_consent = disk.has_consent;
    let mut startup = Startup::new(disk, |position| store.covers_position(position));
    let providers = &metadata::load_providers(store).unwrap_or_default();
    let mut polls = pin!(stream::unfold((Duration::ZERO, FIRST_POLL_TIMEOUT), async |(delay, poll_timeout)| {
        sleep(delay).await;
        let answers = poll_peers(node, providers, poll_timeout).await;
        Some((answers, (POLL_INTERVAL, MAX_POLL_TIMEOUT.min(2 * poll_timeout))))
    }));
    let mut ledger_call = pin!(async { tokio::join!(get_own_entry(node), fetch_clock_offset(node)) }.fuse());
    let mut ledger_timeout = pin!(sleep(LEDGER_TIMEOUT).fuse());
    let (mut entry, mut directory_checks) = (None, interval(POLL_INTERVAL));
    let decision = loop {
        if let Some(decision) = startup.get_decision() {
            break decision;
        }
        tokio::select! {
            (own_entry, clock_offset_ms) = &mut ledger_call => {
                entry = own_entry;
                let incarnation = entry.as_ref().map(|entry| entry.record.incarnation);
                let position = entry.as_ref().and_then(|entry| entry.position);
                startup.handle_input(StartupInput::Ledger(LedgerAnswer { incarnation, position, clock_offset_ms }));
            }
            () = &mut ledger_timeout => {
                tracing::warn!("waiting until the ledger or two peers confirm data_directory; only salvages are served");
                if !requires_ledger {
                    startup.handle_input(StartupInput::LedgerTimeout);
                }
            }
            Some(answers) = polls.next() => startup.handle_input(StartupInput::Peers(answers)),
            _ = directory_checks.tick() => check_store(store)?,
        }
    };
    check_store(store)?;
    let is_time_confirmed = !matches!(decision, Decision::Serve { is_time_confirmed: false, .. });
    let (incarnation, is_rolled_back, is_ledger_confirmed, clock_offset_ms) = match decision {
        Decision::Refuse(reason) => {
            return Err(RunError::UnacceptedDisk { reason, consent_file: get_consent_file(&node.config) }.into());
        }
        Decision::Serve { incarnation, is_ledger_confirmed, clock_offset_ms, .. } => {
            (Some(incarnation), false, is_ledger_confirmed, clock_offset_ms)
        }
        Decision::Register { is_rolled_back, clock_offset_ms } => (None, is_rolled_back, true, clock_offset_ms),
    };
    let time = LedgerTime::new(get_unix_ms().saturating_add_signed(clock_offset_ms));
    let task_store = store.clone();
    let needs_rebuild = run_blocking(move || {
        if is_rolled_back {
            task_store.report_lost_state()?;
        }
        let needs_rebuild = task_store.needs_index_rebuild();
        task_store.activate(has_consent).map(|()| needs_rebuild).map_err(convert_open_error)
    })
    .await?;
    if needs_rebuild {
        return Err(SessionError::Unconfirmed("the index is older than the segments on the bulk disks".into()));
    }
    let incarnation = match incarnation {
        // The activation itself can find damage.
        Some(_) if store.has_lost_state() => return Err(SessionError::Unconfirmed("the disk has lost state".into())),
        Some(incarnation) => incarnation,
        None => register_incarnation(node, store, entry).await?,
    };
    Ok((incarnation, LedgerConfirmation::new(is_ledger_confirmed, time, is_time_confirmed)))
}

fn inspect_disk(node: &Node, store: &Store) -> Result<DiskState, RunError> {
    let load_state = || {
        let last_incarnation = metadata::load_last_incarnation(store)?;
        Ok(DiskState {
            last_incarnation,
            is_superseded: metadata::load_incarnation(store)? != last_incarnation,
            losses: metadata::load_losses(store)?,
            has_lost_state: store.has_lost_state(),
            is_inconsistent: store.check_journal().inspect_err(|error| tracing::error!(%error)).is_err(),
            has_consent: has_consent(&node.config),
        })
    };
    load_state().map_err(RunError::Storage)
}

/// Fails if the store must be opened again, because a volume was mounted or a salvage has found damage.
fn check_store(store: &Store) -> Result<(), SessionError> {
    store.check_directories().map_err(convert_open_error)?;
    store.get_failure().map_or(Ok(()), |error| Err(error.into()))
}

fn convert_open_error(error: OpenError) -> SessionError {
    match error {
        OpenError::Changed { .. } => SessionError::Changed(error),
        OpenError::Storage(error) => error.into(),
        error => RunError::Open(error).into(),
    }
}

/// Waits for as long as the ledger is down.
async fn fetch_clock_offset(node: &Node) -> i64 {
    loop {
        if let Some(time_ms) = fetch_ledger_time(node).await {
            return get_clock_offset(time_ms);
        }
        sleep(POLL_INTERVAL).await;
    }
}
