//! Keeps buckets that cannot finish a round from holding what other buckets need. See `journal/stalled-buckets.md`.
//!
//! A proposal stays in memory until its round ends, and nothing shows beforehand that the round will stall. So stalled
//! buckets have a budget of their own, and give up their requests. Once they use a part of that budget, no bucket admits
//! a blob if its quorum needs a peer that a stalled round awaits.

use bucketlog_proof::ProviderId;
use foldhash::HashMap;

use super::Bucket;
use super::phase::Phase;
use crate::api::QueuedCause;
use crate::context::{Context, Usage};
use crate::timing::STALLED_RETRY_COUNT;
use crate::{ShardConfig, Storage};

/// Stalled buckets may hold this many times the limits of the queue, which is the most that it admits. Any excess counts
/// against those limits.
const STALLED_BUDGET_FACTOR: usize = 2;
/// They give up their requests once they hold this fraction of the limits. Below it, a request gets its reply without a retry.
const REQUEST_RELEASE_DIVISOR: usize = 256;
/// Blobs that would probably stall are refused from this fraction on, and other entries at the limits themselves.
const BLOB_REFUSAL_DIVISOR: usize = 4;

pub(super) struct Stall {
    /// The round that does not finish.
    round: u64,
    /// The peers that have supported nothing in it.
    awaited_peers: [Option<ProviderId>; 2],
}

/// The number of stalled buckets that await each peer. It has no zero.
#[derive(Default)]
pub(crate) struct AwaitedPeers(HashMap<ProviderId, usize>);

impl AwaitedPeers {
    fn replace_stall(&mut self, old: Option<&Stall>, new: Option<&Stall>) {
        for peer in new.into_iter().flat_map(|stall| stall.awaited_peers).flatten() {
            *self.0.entry(peer).or_default() += 1;
        }
        for peer in old.into_iter().flat_map(|stall| stall.awaited_peers).flatten() {
            if self.0.get(&peer) == Some(&1) {
                self.0.remove(&peer);
            }
            self.0.entry(peer).and_modify(|count| *count -= 1);
        }
    }
}

/// The part of a [`Usage`] that stalled buckets hold.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StalledUsage {
    queued_entries: usize,
    queued_bytes: usize,
    candidate_bytes: usize,
}

impl StalledUsage {
    pub fn replace_share(&mut self, old: Self, new: Self) {
        self.queued_entries = self.queued_entries + new.queued_entries - old.queued_entries;
        self.queued_bytes = self.queued_bytes + new.queued_bytes - old.queued_bytes;
        self.candidate_bytes = self.candidate_bytes + new.candidate_bytes - old.candidate_bytes;
    }

    /// Returns true if it has reached a limit of the queue, divided by `divisor`.
    fn has_reached_fraction(&self, config: &ShardConfig, divisor: usize) -> bool {
        self.queued_entries * divisor >= config.max_queued_entries
            || self.queued_bytes.max(self.candidate_bytes) * divisor >= config.max_queued_bytes
    }
}

impl Usage {
    /// Returns the usage without what the budget of stalled buckets covers.
    pub fn exclude_stalled(&self, config: &ShardConfig) -> Self {
        let [entry_budget, byte_budget] =
            [config.max_queued_entries, config.max_queued_bytes].map(|limit| STALLED_BUDGET_FACTOR * limit);
        Self {
            queued_entries: self.queued_entries - self.stalled.queued_entries.min(entry_budget),
            queued_bytes: self.queued_bytes - self.stalled.queued_bytes.min(byte_budget),
            candidate_bytes: self.candidate_bytes - self.stalled.candidate_bytes.min(byte_budget),
            ..*self
        }
    }
}

impl Bucket {
    /// Records whether the bucket is stalled. If so, it refuses the waiting appends, whose entries stay queued.
    pub(super) fn update_stall(&mut self, context: &mut Context<impl Storage>) {
        let stall = self.is_stalled(context).then(|| Stall {
            round: self.get_next_round(),
            awaited_peers: self
                .list_peer_indexes()
                .map(|index| self.is_awaiting_peer(context, index).then(|| self.get_primary(index))),
        });
        if stall.is_none() && self.stall.is_none() {
            return;
        }
        context.awaited_peers.replace_stall(self.stall.as_deref(), stall.as_ref());
        self.stall = stall.map(Box::new);
        if self.stall.is_some() && context.usage.stalled.has_reached_fraction(&context.config, REQUEST_RELEASE_DIVISOR)
        {
            let refuser = self.get_waiter_refuser(context);
            for queued in self.queue.values_mut() {
                refuser.refuse_kept_entry(context, queued, QueuedCause::NoQuorum);
                queued.tokens.clear();
            }
        }
    }

    /// Returns the part of `usage`, which is this bucket's, that counts as stalled.
    pub(super) fn get_stalled_usage(&self, usage: &Usage) -> StalledUsage {
        let Usage { queued_entries, queued_bytes, candidate_bytes, .. } = *usage;
        let stalled = StalledUsage { queued_entries, queued_bytes, candidate_bytes };
        if self.stall.is_some() { stalled } else { StalledUsage::default() }
    }

    /// Returns true if a further entry would probably stall, and stalled buckets hold enough already.
    ///
    /// `is_deletion` is true for an entry that a full disk still votes for.
    pub(super) fn exceeds_stalled_budget(&self, context: &Context<impl Storage>, is_deletion: bool) -> bool {
        let divisor = if is_deletion { 1 } else { BLOB_REFUSAL_DIVISOR };
        let is_voting = |index| !context.awaited_peers.0.contains_key(&self.get_primary(index));
        context.usage.stalled.has_reached_fraction(&context.config, divisor)
            && (self.stall.is_some() || !self.has_quorum_among(context, is_voting))
    }

    /// Returns true if the bucket has waited for its next round through [`STALLED_RETRY_COUNT`] retries, and no transfer
    /// explains that. It stays so until the round ends, also if a later load lengthens the timeouts.
    fn is_stalled(&self, context: &Context<impl Storage>) -> bool {
        let now_us = context.now_us();
        if self.stall.as_ref().is_some_and(|stall| stall.round == self.get_next_round()) {
            return !self.queue.is_empty() || self.phase.round().is_some();
        }
        if let Some(round) = self.phase.round().filter(|_| !self.is_lagging(context)) {
            let is_in_transit = |index: usize| {
                let mut transmissions = round.candidates.iter().map(|candidate| &candidate.transmissions[index]);
                self.get_peer(context, index).is_connected && transmissions.any(|status| status.is_in_transit(now_us))
            };
            return round.retry_count >= STALLED_RETRY_COUNT
                && !self.list_peer_indexes().into_iter().any(is_in_transit);
        }
        let count_timeout_us =
            || (1..=STALLED_RETRY_COUNT).map(|count| context.timeouts.get_backoff_us(count.into())).sum::<u64>();
        !self.queue.is_empty()
            && self.get_waiting_start_us().is_some_and(|start_us| now_us >= start_us + count_timeout_us())
            && !self.list_windows(context).any(|window| window.is_congested(now_us))
    }

    fn is_awaiting_peer(&self, context: &Context<impl Storage>, index: usize) -> bool {
        match &self.phase {
            _ if self.is_lagging(context) => false,
            Phase::Reserving(reservation) => !reservation.is_granted[index],
            Phase::Voting(round) => {
                !round.candidates.is_empty()
                    && round.candidates.iter().all(|candidate| candidate.supports.get_support(index).is_none())
            }
            Phase::Idle | Phase::Behind(_) => false,
        }
    }
}
