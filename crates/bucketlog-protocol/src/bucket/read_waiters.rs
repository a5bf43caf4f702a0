//! Holds reads until the stored checkpoint is recent enough for them.

use super::Bucket;
use crate::api::Refusal;
use crate::context::Context;
use crate::relay::PEER_CONNECTION_ID;
use crate::timing::READ_INTERVAL_COUNT;
use crate::{Output, RequestToken, Storage};

const MAX_READ_WAITERS: usize = 1024;

pub(super) struct ReadWaiter {
    pub min_round: u64,
    pub expiry_us: u64,
    token: RequestToken,
    /// True until `min_round` has been raised to cover this primary's unfinished rounds.
    needs_fresh_round: bool,
}

impl Bucket {
    pub fn add_read_waiter(
        &mut self,
        context: &mut Context<impl Storage>,
        token: RequestToken,
        min_round: u64,
        is_fresh: bool,
    ) {
        let expiry_us = context.now_us() + READ_INTERVAL_COUNT * context.get_retry_interval_us();
        self.read_waiters.push(ReadWaiter { min_round, expiry_us, token, needs_fresh_round: is_fresh });
        // Anyone can wait for a round that never comes, so the most distant one is refused, and not the newest.
        if self.read_waiters.len() > MAX_READ_WAITERS
            && let Some(index) = (0..self.read_waiters.len()).max_by_key(|index| self.read_waiters[*index].min_round)
        {
            let token = self.read_waiters.remove(index).token;
            context.outputs.push(Output::RoundReached { token, result: Err(Refusal::Overloaded) });
        }
    }

    pub(super) fn answer_read_waiters(&mut self, context: &mut Context<impl Storage>) {
        if self.read_waiters.is_empty() {
            return;
        }
        // A joining primary has not voted in the active epoch, so it cannot vouch for freshness either.
        let is_recovering = self.is_recovering(context) || !self.is_active() || !self.is_disk_confirmed(context);
        let refusal = self.get_membership_refusal();
        let (stored_round, fresh_round) = (self.checkpoint.round, self.get_fresh_round());
        let unreachable_round =
            self.phase.target().filter(|_| !context.storage.has_free_space()).map(|target| target.checkpoint.round);
        self.read_waiters.retain_mut(|waiter| {
            let is_for_peer = waiter.token.connection_id == PEER_CONNECTION_ID;
            let answered_round = unreachable_round.filter(|_| is_for_peer).unwrap_or(stored_round);
            if !is_recovering && std::mem::take(&mut waiter.needs_fresh_round) {
                waiter.min_round = waiter.min_round.max(fresh_round);
            }
            let result = if let Some(refusal) = refusal.clone() {
                Err(refusal)
            } else if !is_recovering && answered_round >= waiter.min_round {
                Ok(())
            } else if waiter.expiry_us <= context.now_us() {
                Err(Refusal::CatchingUp)
            } else {
                return true;
            };
            context.outputs.push(Output::RoundReached { token: waiter.token, result });
            false
        });
    }

    /// Returns the latest round that this primary knows to be decided or may have helped to decide.
    pub(super) fn get_fresh_round(&self) -> u64 {
        let may_be_saved = self.phase.round().is_some_and(|round| round.may_be_saved());
        (self.checkpoint.round + u64::from(may_be_saved))
            .max(self.decision.map_or(0, |value| value.round))
            .max(self.phase.target().map_or(0, |target| target.checkpoint.round))
    }
}
