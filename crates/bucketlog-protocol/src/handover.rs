//! A primary's progress toward the activation of an open migration. Repeated messages rebuild it after a restart.
//!
#![cfg_attr(doc, doc = include_str!("handover.md"))]

use bucketlog_proof::{Checkpoint, ProviderId, SignedCheckpoint, StatementSignature};

use crate::peers::PeerTable;
use crate::storage::BucketInfo;
use crate::timing::{MAX_BACKOFF_US, MAX_COPY_PAUSE_DOUBLINGS, Timeouts};

/// It allocates nothing until a migration makes progress.
#[derive(Default)]
pub(crate) struct Handover(Option<Box<State>>);

#[derive(Default)]
struct State {
    /// Whether each next primary has sent `Ready`.
    is_ready: [bool; 3],
    /// True once another active primary has heard from all joining ones.
    is_peer_ready: bool,
    /// Since when the seal is due, and the round at that time.
    all_ready: Option<(u64, u64)>,
    /// The time of the next retry, once the epoch is sealed.
    retry_us: Option<u64>,
    attempt_count: u64,
    /// The next primaries' latest co-signatures in their epoch. One may arrive before this primary has the seal.
    cosignatures: [Option<(Checkpoint, StatementSignature)>; 3],
    is_submitted: bool,
    /// Whether each primary of a lost migration's target has sent `ReportInactive`.
    is_inactive: [bool; 3],
    /// How often in a row this joining primary has found its copy complete and unchanged.
    idle_count: u32,
    /// The log's size when the copy was last complete.
    copied_size: u64,
    /// When this joining primary next compares its copy with the sources.
    next_copy_us: Option<u64>,
}

/// An attempt to activate the epoch after a seal.
pub(crate) struct ActivationAttempt {
    pub is_retry: bool,
    /// True once the activation has taken longer than the ledger's own resumption does.
    pub is_overdue: bool,
}

impl Handover {
    pub fn is_started(&self) -> bool {
        self.0.is_some()
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        self.0.as_ref().and_then(|state| state.retry_us.or(state.next_copy_us))
    }

    /// Records that a joining primary's copy is complete at `size` entries, and schedules the next.
    pub fn record_complete_copy(&mut self, size: u64, timeouts: &Timeouts, now_us: u64) {
        let state = self.0.get_or_insert_default();
        let is_unchanged = std::mem::replace(&mut state.copied_size, size) == size;
        state.idle_count = if is_unchanged { MAX_COPY_PAUSE_DOUBLINGS.min(state.idle_count + 1) } else { 0 };
        // A primary that has missed `Ready` accepts no seal until the next one.
        let pause_us = (timeouts.get_vote_us() << state.idle_count).min(MAX_BACKOFF_US);
        state.next_copy_us = Some(now_us + pause_us);
    }

    /// Returns true if a joining primary's next copy is due, and then keeps a timer in case that one fails.
    pub fn start_due_copy(&mut self, timeouts: &Timeouts, now_us: u64) -> bool {
        let next_copy_us = self.0.as_mut().and_then(|state| state.next_copy_us.as_mut());
        let Some(next_copy_us) = next_copy_us.filter(|time_us| **time_us <= now_us) else { return false };
        *next_copy_us = now_us + 2 * timeouts.get_retry_us();
        true
    }

    /// Records the `Ready` of the next epoch's primary `next_index`.
    pub fn record_joiner_ready(&mut self, next_index: usize) {
        self.0.get_or_insert_default().is_ready[next_index] = true;
    }

    /// Records the `Ready` of another active primary.
    pub fn record_peer_ready(&mut self) {
        self.0.get_or_insert_default().is_peer_ready = true;
    }

    /// Returns true unless a joining primary of the open migration in `info` has yet to send `Ready`.
    pub fn are_joiners_ready(&self, info: &BucketInfo) -> bool {
        let is_ready = self.0.as_ref().map_or([false; 3], |state| state.is_ready);
        let mut members = info.get_successor().into_iter().flat_map(|next| next.primaries.0).zip(is_ready);
        members.all(|(next, is_ready)| is_ready || info.record.primaries.0.contains(&next))
    }

    /// Makes the seal due after `round`, if another active primary is ready too.
    pub fn request_seal(&mut self, round: u64, now_us: u64) {
        // A joining adversary could tell one primary alone, whose seal the others would refuse in every round.
        if let Some(state) = self.0.as_mut().filter(|state| state.is_peer_ready) {
            state.all_ready.get_or_insert((now_us, round));
        }
    }

    pub fn cancel_seal(&mut self) {
        self.0.iter_mut().for_each(|state| state.all_ready = None);
    }

    /// Returns the time and round since which the seal is due.
    pub fn get_seal_request(&self) -> Option<(u64, u64)> {
        self.0.as_ref()?.all_ready
    }

    /// Returns the attempt that is due in a sealed epoch, and schedules the next.
    pub fn start_due_activation(&mut self, timeouts: &Timeouts, now_us: u64) -> Option<ActivationAttempt> {
        let state = self.0.get_or_insert_default();
        if state.retry_us.is_some_and(|retry_us| retry_us > now_us) {
            return None;
        }
        state.attempt_count += 1;
        state.retry_us = Some(now_us + timeouts.get_backoff_us(state.attempt_count));
        state.is_submitted = false;
        Some(ActivationAttempt { is_retry: state.attempt_count > 1, is_overdue: state.attempt_count > 4 })
    }

    /// Records the `ReportInactive` of the next epoch's primary `next_index`. Returns true once all three have sent one.
    pub fn record_inactive(&mut self, next_index: usize) -> bool {
        let is_inactive = &mut self.0.get_or_insert_default().is_inactive;
        is_inactive[next_index] = true;
        *is_inactive == [true; 3]
    }

    /// Records a verified co-signature by the next epoch's primary `next_index`.
    pub fn record_cosignature(&mut self, next_index: usize, checkpoint: Checkpoint, cosignature: StatementSignature) {
        self.0.get_or_insert_default().cosignatures[next_index] = Some((checkpoint, cosignature));
    }

    /// Returns the next epoch's first `checkpoint` with two co-signatures, if `own_id` must submit it now. That is at most
    /// once per attempt.
    pub fn take_activation(
        &mut self,
        checkpoint: Checkpoint,
        own_id: &ProviderId,
        peers: &PeerTable,
    ) -> Option<SignedCheckpoint> {
        let state = self.0.as_mut()?;
        // The ledger refuses a signature of any incarnation but the current one.
        let is_current = |item: &&StatementSignature| item.position.incarnation == peers.get(&item.signer).incarnation;
        let matching = state.cosignatures.iter().flatten().filter(|(signed, _)| *signed == checkpoint);
        let mut cosignatures = matching.map(|(_, cosignature)| cosignature).filter(is_current).cloned();
        let signatures = [cosignatures.next()?, cosignatures.next()?];
        // At first only the signer with the lowest index submits, so the ledger usually gets one activation.
        let is_submitter = state.attempt_count > 1 || signatures[0].signer == *own_id;
        (is_submitter && !std::mem::replace(&mut state.is_submitted, true)).then_some(SignedCheckpoint {
            checkpoint,
            signatures,
            lock_key: None,
        })
    }
}
