//! Keeps two primaries from proposing in one round while the ledger, which alone decides between them, is silent.
//!
//! A primary that has not heard from the ledger proposes only with a grant from each connected peer. Granting cancels the
//! primary's own request, so two primaries never hold each other's grants. None of this affects safety.

use super::Bucket;
use crate::context::Context;
use crate::leader::has_precedence;
use crate::{Message, Storage, StorageError};

/// This primary's latest request to propose.
#[derive(Default)]
pub(super) struct Reservation {
    /// The requested round, or 0 after a cancellation.
    round: u64,
    /// Differs between requests, so that a grant of a cancelled one is ignored.
    nonce: u64,
    /// When the request was last sent.
    sent_us: u64,
    is_granted: [bool; 3],
}

impl Bucket {
    /// Returns true if this primary may propose in the next round without the risk of an undecidable contest.
    ///
    /// A disconnected peer cannot grant, and without it the round waits for the ledger in any case.
    pub(super) fn is_round_reserved(&self, context: &Context<impl Storage>) -> bool {
        context.is_ledger_live()
            || self.reservation.as_ref().is_some_and(|reservation| {
                let is_settled =
                    |index: usize| reservation.is_granted[index] || !self.get_peer(context, index).is_connected;
                reservation.round == self.get_next_round() && self.list_peer_indexes().into_iter().all(is_settled)
            })
    }

    /// Asks the peers that have not granted the next round, at most twice per retry interval.
    pub(super) fn request_reservation(&mut self, context: &mut Context<impl Storage>) {
        let (bucket, round, now_us) = (self.id(), self.get_next_round(), context.now_us());
        let peers = self.list_peer_indexes().map(|index| (index, self.get_primary(index)));
        let reservation = self.reservation.get_or_insert_default();
        if reservation.round != round {
            **reservation = Reservation { round, nonce: now_us.max(reservation.nonce + 1), ..Reservation::default() };
        } else if now_us < reservation.sent_us + context.get_retry_interval_us() / 2 {
            return;
        }
        reservation.sent_us = now_us;
        for (_, peer) in peers.into_iter().filter(|(index, _)| !reservation.is_granted[*index]) {
            context.send_message(peer, Message::Reserve { bucket, round, nonce: reservation.nonce }, true);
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
        let is_joined = round == self.get_next_round() && self.round.as_ref().is_some_and(|round| round.is_joined());
        let is_requesting = self.reservation.as_ref().is_some_and(|reservation| {
            reservation.round == round && context.now_us() < reservation.sent_us + 2 * context.get_retry_interval_us()
        });
        if is_joined || (is_requesting && has_precedence(round, self.own_index, sender_index)) {
            return Ok(());
        }
        if let Some(reservation) = &mut self.reservation {
            reservation.round = 0;
        }
        if !context.is_ledger_live() {
            self.leadership.record_winner(sender_index, context.now_us());
        }
        context.send_message(self.get_primary(sender_index), Message::Grant { bucket: self.id(), nonce }, true);
        Ok(())
    }

    pub(super) fn handle_grant(&mut self, context: &Context<impl Storage>, sender_index: usize, nonce: u64) {
        if let Some(reservation) = self.reservation.as_mut().filter(|reservation| reservation.nonce == nonce) {
            reservation.is_granted[sender_index] = true;
        }
        if !context.is_ledger_live() && self.is_round_reserved(context) {
            self.leadership.record_winner(self.own_index, context.now_us());
        }
    }
}
