//! Keeps two primaries from proposing in one round while the ledger, which alone decides between them, is silent.
//!
//! A primary that has not heard from the ledger proposes only with a grant from each connected peer. Granting cancels the
//! primary's own request, so two primaries never hold each other's grants. None of this affects safety.
//!
//! The same applies during the hand-off at the start of a window. The previous leader's proposal may still be in transit
//! then, and the ledger may fail before it decides the round.

use super::Bucket;
use super::phase::Phase;
use crate::context::Context;
use crate::leader::{get_window_age_ms, has_precedence};
use crate::timing::MAX_HANDOFF_MS;
use crate::{Message, Storage, StorageError};

/// This primary's request to propose in the next round.
pub(super) struct Reservation {
    /// Differs between requests, so that a grant of a cancelled one is ignored.
    nonce: u64,
    /// When the request was last sent.
    sent_us: u64,
    pub is_granted: [bool; 3],
}

impl Bucket {
    /// Returns true if this primary may propose in the next round without the risk of an undecidable contest.
    ///
    /// A disconnected peer cannot grant, and without it the round waits for the ledger in any case. While the ledger is
    /// live, the same holds for a slow peer.
    pub(super) fn is_round_reserved(&self, context: &Context<impl Storage>) -> bool {
        // A censoring leader would withhold its grant from overdue work.
        if context.is_ledger_live() && (self.get_handoff_end_us(context).is_none() || self.has_overdue_work(context)) {
            return true;
        }
        let Phase::Reserving(reservation) = &self.phase else { return false };
        let is_awaited = |index: usize| {
            let peer = self.get_peer(context, index);
            !reservation.is_granted[index]
                && if context.is_ledger_live() { peer.is_responsive() } else { peer.is_connected }
        };
        !self.list_peer_indexes().into_iter().any(is_awaited)
    }

    /// Returns the end of the current hand-off, which limits the wait for grants while the ledger is live.
    /// A hand-off that does not outlast a round trip behind the queued entries is skipped.
    pub(super) fn get_handoff_end_us(&self, context: &Context<impl Storage>) -> Option<u64> {
        let window = &context.config.window;
        let handoff_ms = MAX_HANDOFF_MS.min(window.length_ms.get() / 4);
        let age_ms = get_window_age_ms(window, &self.id(), context.now.unix_ms);
        if age_ms >= handoff_ms {
            return None;
        }
        let link_delays =
            self.list_windows(context).map(|link| link.estimate_delay_us(self.queue.byte_count(), context.now_us()));
        let round_trip_us = context.timeouts.get_round_trip_us() + link_delays.max().unwrap_or(0);
        (round_trip_us < handoff_ms * 1000).then(|| context.now_us() + (handoff_ms - age_ms) * 1000)
    }

    /// Asks the peers that have not granted the next round, at most twice per retry interval.
    pub(super) fn request_reservation(&mut self, context: &mut Context<impl Storage>) {
        let (bucket, round, now_us) = (self.id(), self.get_next_round(), context.now_us());
        let (nonce, is_granted) = match &self.phase {
            Phase::Idle => (context.create_nonce(), [false; 3]),
            Phase::Reserving(reservation) if now_us >= reservation.sent_us + context.get_retry_interval_us() / 2 => {
                (reservation.nonce, reservation.is_granted)
            }
            _ => return,
        };
        self.phase = Phase::Reserving(Reservation { nonce, sent_us: now_us, is_granted });
        for index in self.list_peer_indexes().into_iter().filter(|index| !is_granted[*index]) {
            context.send_message(self.get_primary(index), Message::Reserve { bucket, round, nonce });
        }
    }

    pub(super) fn handle_reserve(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        round: u64,
        nonce: u64,
    ) -> Result<(), StorageError> {
        if round < self.get_next_round() {
            return self.send_checkpoint(context, sender_index);
        }
        let is_refused = match &self.phase {
            Phase::Voting(round) => round.is_joined(),
            Phase::Reserving(reservation) => {
                context.now_us() < reservation.sent_us + 2 * context.get_retry_interval_us()
                    && has_precedence(round, self.own_index, sender_index)
            }
            Phase::Idle | Phase::Behind(_) => false,
        };
        if is_refused && round == self.get_next_round() {
            return Ok(());
        }
        if let Phase::Reserving(_) = self.phase {
            self.phase = Phase::Idle;
        }
        if !context.is_ledger_live() {
            self.leadership.record_winner(sender_index, context.now_us());
        }
        context.send_message(self.get_primary(sender_index), Message::Grant { bucket: self.id(), nonce });
        Ok(())
    }

    pub(super) fn handle_grant(&mut self, context: &Context<impl Storage>, sender_index: usize, nonce: u64) {
        if let Phase::Reserving(reservation) = &mut self.phase
            && reservation.nonce == nonce
        {
            reservation.is_granted[sender_index] = true;
        }
        if !context.is_ledger_live() && self.is_round_reserved(context) {
            self.leadership.record_winner(self.own_index, context.now_us());
        }
    }
}
