//! Moves queued entries into rounds: proposes them, or forwards them to the leader.

use bucketlog_proof::limits::{MAX_ROUND_BYTES, MAX_ROUND_DELETION_SEQUENCES, MAX_ROUND_ENTRIES};
use bucketlog_proof::{Canonical, Proposal, SignedEntry, Statement, SupportKind};

use super::Bucket;
use super::admission::fits_deletion_reserve;
use super::pacing::is_bulk_entry;
use super::quota::count_deleted_sequences;
use crate::api::{QueuedCause, Refusal};
use crate::ballot::Ballot;
use crate::candidate::{Candidate, EntryList};
use crate::context::Context;
use crate::leader::rank_primaries;
use crate::link_frames::MessageClass;
use crate::message::count_entry_bytes;
use crate::send_window::TransmissionStatus;
use crate::timing::{
    LEADER_MEMORY_US, MAX_OVERDUE_US, MAX_WINDOW_POLL_US, MIN_WINDOW_POLL_US, OVERDUE_INTERVAL_COUNT, QUEUE_EXPIRY_US,
};
use crate::{Message, Storage, StorageError};

/// A `Forward` takes no further bulk entry once it has this many bytes, because votes wait behind it.
const MAX_BULK_FORWARD_BYTES: usize = 1 << 20;

/// Recent history that keeps two primaries from proposing at once.
#[derive(Default)]
pub(super) struct Leadership {
    /// The proposer of the latest round, and the time of its checkpoint.
    last_round: Option<(usize, u64)>,
    /// The winner of the latest contested round or reservation, and when it won.
    last_contest: Option<(usize, u64)>,
    /// The earliest time to forward an overdue entry again.
    next_spread_us: u64,
    /// The time and number of the latest round that saved the oldest queued entry.
    pub oldest_saved: (u64, u64),
    /// When the queue was last examined.
    last_visit_us: u64,
    /// True if a full send window held back entries then.
    is_window_full: bool,
    /// The latest `Forward` with bulk entries to each primary.
    bulk_forwards: [TransmissionStatus; 3],
    /// The latest `Forward` to each primary in the link's queue of small messages, and in that of bulk messages.
    pub latest_forwards: Option<Box<[[TransmissionStatus; 2]; 3]>>,
}

impl Leadership {
    pub fn record_round(&mut self, proposer_index: usize, is_contested: bool, now_us: u64) {
        self.last_round = Some((proposer_index, now_us));
        if is_contested {
            self.record_winner(proposer_index, now_us);
        }
    }

    pub fn record_winner(&mut self, index: usize, now_us: u64) {
        self.last_contest = Some((index, now_us));
    }
}

fn get_recent_index(event: Option<(usize, u64)>, context: &Context<impl Storage>) -> Option<usize> {
    // It must outlast one round, or the leader of a slow bucket would change in each.
    let lifetime_us = LEADER_MEMORY_US.max(2 * context.get_vote_timeout_us());
    event.filter(|(_, time_us)| context.now_us() < time_us + lifetime_us).map(|(index, _)| index)
}

impl Bucket {
    /// Proposes or forwards queued entries. It runs once per step, so entries that arrive together share a round.
    pub fn advance_queue(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        (self.leadership.last_visit_us, self.leadership.is_window_full) = (context.now_us(), false);
        self.cancel_seal_without_ledger(context);
        self.expire_entries(context);
        self.refuse_entries_over_limits(context);
        if !self.has_unproposed_work() || !self.is_active() || self.is_sealed() {
            return Ok(());
        }
        let is_overdue = self.has_overdue_work(context);
        if is_overdue {
            self.spread_overdue_entries(context);
        }
        if self.is_proposing() {
            return Ok(());
        }
        if context.usage.attempts.is_bulk() && self.is_lagging(context) {
            self.yield_leadership(context);
        }
        // Uploading a large blob again costs more than this primary's delay, and a later entry must not overtake it.
        if self.is_deferring_to_peers(context) && !self.queue.iter().any(|(_, queued)| is_bulk_entry(&queued.entry)) {
            self.refuse_waiting_appends(context);
        }
        let leader_index = self.select_leader(context);

        let should_propose =
            leader_index == self.own_index || is_overdue || self.should_take_over(context, leader_index);
        if should_propose && self.is_round_open(context) {
            if self.is_round_reserved(context) {
                return self.propose_entries(context);
            }
            self.request_reservation(context);
        }
        // Before the first round, the leader may not have known the bucket and so discarded the forwarded entries.
        let may_overtake = self.checkpoint.round == 0
            && self.queue.get_oldest().is_some_and(|oldest| oldest.is_forwarded[leader_index]);
        if leader_index != self.own_index && !may_overtake {
            self.forward_entries(context, leader_index);
        }
        Ok(())
    }

    pub(super) fn get_queue_deadline_us(&self, context: &Context<impl Storage>) -> Option<u64> {
        let interval_us = context.get_retry_interval_us();
        let (start_us, last_visit_us) = (self.get_waiting_start_us()?, self.leadership.last_visit_us);
        if self.leadership.is_window_full {
            return Some(
                last_visit_us
                    + (last_visit_us.saturating_sub(start_us) / 4).clamp(MIN_WINDOW_POLL_US, MAX_WINDOW_POLL_US),
            );
        }
        let takeover_us = start_us + self.get_takeover_timeout_us(context);
        Some(if takeover_us <= last_visit_us {
            last_visit_us + interval_us
        } else if self.is_proposing() {
            takeover_us
        } else {
            // A round of another bucket may show before the takeover that the awaited peer is slow.
            takeover_us.min(last_visit_us.max(start_us) + context.get_vote_timeout_us() / 2)
        })
    }

    /// Returns true if the oldest queued entry was forwarded to primary `index`, and the takeover was due at `time_us`.
    pub(super) fn has_forward_timed_out(&self, context: &Context<impl Storage>, index: usize, time_us: u64) -> bool {
        let is_due = |start_us| start_us + self.get_takeover_timeout_us(context) <= time_us;
        self.queue.get_oldest().is_some_and(|oldest| oldest.is_forwarded[index])
            && self.get_waiting_start_us().is_some_and(is_due)
    }

    pub(super) fn get_takeover_timeout_us(&self, context: &Context<impl Storage>) -> u64 {
        let peers = self.list_peer_indexes().map(|index| self.get_peer(context, index));
        context.timeouts.get_takeover_us(peers.each_ref().map(|peer| &peer.delay))
    }

    /// Returns true if rounds keep omitting the seal or the oldest queued entry.
    pub(super) fn has_overdue_work(&self, context: &Context<impl Storage>) -> bool {
        let oldest = self.queue.get_oldest().map(|oldest| (oldest.arrival_us, oldest.arrival_round));
        let is_omitted =
            |deadline_us, start_round| context.now_us() >= deadline_us && self.checkpoint.round >= start_round + 2;
        oldest.into_iter().chain(self.get_seal_request()).any(|(start_us, start_round)| {
            let (saved_us, saved_round) = self.leadership.oldest_saved;
            is_omitted(start_us + OVERDUE_INTERVAL_COUNT * context.get_retry_interval_us(), start_round)
                || is_omitted(start_us.max(saved_us) + MAX_OVERDUE_US, start_round.max(saved_round))
        })
    }

    pub(super) fn can_propose(&self, context: &Context<impl Storage>) -> bool {
        self.is_round_open(context) && self.is_round_reserved(context)
    }

    fn is_round_open(&self, context: &Context<impl Storage>) -> bool {
        self.can_join_round(context)
            && !context.receipt_clock.is_unconfirmed
            && self.decision.is_none()
            && self.phase.round().is_none_or(|round| round.ballot == Ballot::Open)
            && self.has_quorum(context)
            && (context.storage.has_reserve() && self.has_room_for_queue(context, 0)
                || fits_deletion_reserve(context, self.queue.iter().map(|(_, queued)| &queued.entry)))
    }

    /// Starts a seal round if one is due, or else a round with the oldest queued entries.
    pub(super) fn propose_entries(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        self.cancel_seal_without_ledger(context);
        let mut budget = RoundBudget::default();
        let is_seal = self.get_seal_request().is_some();
        self.refuse_entries_over_limits(context);
        let mut allowance = self.get_round_allowance(context.get_ledger_time_ms());
        let mut is_admitted =
            |signed: &SignedEntry| budget.try_add(signed) && allowance.add_entry(&signed.entry).is_ok();
        let mut entry_count = 0;
        let mut capacity = self.get_round_capacity(context);
        let mut promised_count = self.queue.iter().filter(|(_, queued)| queued.is_promised).count();
        let is_repetition = promised_count > 0;
        for queued in self.queue.values_mut().take_while(|queued| !is_seal && is_admitted(&queued.entry)) {
            // This proposal replaces a lost one on disk, so it must repeat all of its entries. It takes no further ones,
            // with which those that have early receipts could wait behind other buckets' blobs.
            if promised_count == 0 && (is_repetition || !capacity.try_add(&queued.entry)) {
                self.leadership.is_window_full = entry_count == 0;
                break;
            }
            promised_count -= usize::from(queued.is_promised);
            queued.is_promised = true;
            entry_count += 1;
            if queued.entry.entry.header.kind.ends_round() {
                break;
            }
        }
        if entry_count == 0 && !is_seal {
            return Ok(());
        }
        let ids = self.queue.iter().take(entry_count).map(|(id, _)| *id).collect();
        let list = EntryList::with_ids(self.queue.clone_oldest_entries(entry_count), ids);
        let proposal = Proposal {
            bucket: self.id(),
            epoch: self.info.record.epoch,
            round: self.get_next_round(),
            proposer: self.get_primary(self.own_index),
            parent: self.checkpoint.digest(),
            entry_count: entry_count as u32,
            entries_root: list.root,
            time_ms: context.get_ledger_time_ms(),
        };
        let staged = context.storage.stage_entries(&self.id(), &list.entries)?;
        let live_byte_count = self.count_live_bytes_after(context, &list)?;
        let value = proposal.to_value();
        let mut candidate =
            Candidate::new((proposal, value), self.own_index, self.own_index, list, staged, &self.end, live_byte_count);
        candidate.own_kind = Some(SupportKind::Vote);
        let byte_count = count_entry_bytes(&candidate.list.entries);
        let reserved_transmissions = std::array::from_fn(|index| {
            let has_capacity = index != self.own_index && self.get_link_capacity(context, index).total_bytes > 0;
            has_capacity.then(|| context.peers.get_window(self.peer_keys[index]).reserve_bytes(byte_count))
        });
        let round = self.phase.join_round(context);
        round.reserved_transmissions = reserved_transmissions;
        assert!(round.ballot.propose(value.proposal), "propose_entries requires an open ballot");
        // A candidate from before a recovery may be identical.
        round.candidates.retain(|other| other.value != value);
        round.candidates.push(candidate);
        self.write_ballot(context)?;
        self.sign_when_durable(context, Statement::Vote(value));
        Ok(())
    }

    /// Lets a peer save the queued entries and answer their clients, which would otherwise wait for this primary's fetch.
    fn yield_leadership(&mut self, context: &mut Context<impl Storage>) {
        let is_responsive = |index: &usize| self.get_peer(context, *index).is_responsive();
        // Without both peers, the next round needs this primary in any case.
        if !self.list_peer_indexes().iter().all(is_responsive) {
            return;
        }
        if self.select_leader(context) == self.own_index {
            self.leadership.record_winner(self.list_peer_indexes()[0], context.now_us());
        }
        self.refuse_waiting_appends(context);
    }

    /// Sends the waiting clients to another primary. Their entries stay queued, so a client that reaches no other one still
    /// gets them saved.
    fn refuse_waiting_appends(&mut self, context: &mut Context<impl Storage>) {
        let refuser = self.get_waiter_refuser(context);
        for queued in self.queue.values_mut() {
            refuser.refuse_kept_entry(context, queued, QueuedCause::Referral);
            queued.tokens.clear();
            queued.is_delegated = false;
        }
    }

    /// Returns true if its peers or the ledger have found this primary slow, or it cannot date proposals, and a peer can lead.
    /// Clients do not know that, so only a refusal makes them stop waiting for this primary's steps. See `journal/slow-leaders.md`.
    fn is_deferring_to_peers(&self, context: &Context<impl Storage>) -> bool {
        let own = self.get_peer(context, self.own_index);
        (own.is_deprioritized || own.is_deferring || context.receipt_clock.is_unconfirmed)
            && self.list_peer_indexes().into_iter().any(|index| self.get_peer(context, index).can_lead())
    }

    fn select_leader(&self, context: &Context<impl Storage>) -> usize {
        let record = &self.info.record;
        let ranking = rank_primaries(&context.config.window, &record.bucket, &record.primaries, context.now.unix_ms);
        let ranked_indexes = ranking.iter().filter_map(|primary| record.primaries.get_index(primary).ok());
        let is_deferring = self.is_deferring_to_peers(context);
        let is_available = |index: &usize| {
            let peer = self.get_peer(context, *index);
            match is_deferring {
                // Every peer's votes seem late to a slow primary.
                true => peer.can_lead(),
                false => *index == self.own_index || (peer.is_responsive() && peer.can_lead()),
            }
        };
        let contest_winner = get_recent_index(self.leadership.last_contest, context);
        contest_winner.into_iter().chain(ranked_indexes).find(is_available).unwrap_or(self.own_index)
    }

    fn should_take_over(&self, context: &Context<impl Storage>, leader_index: usize) -> bool {
        let is_leader_silent = self
            .get_waiting_start_us()
            .is_some_and(|start_us| context.now_us() >= start_us + self.get_takeover_timeout_us(context));
        let is_leader_active = get_recent_index(self.leadership.last_round, context) == Some(leader_index);
        is_leader_silent || (!is_leader_active && self.queue.iter().any(|(_, queued)| queued.is_delegated))
    }

    /// Returns the time since which an entry has been queued and no round has finished.
    pub(super) fn get_waiting_start_us(&self) -> Option<u64> {
        let last_round_us = self.leadership.last_round.map_or(0, |(_, time_us)| time_us);
        let arrival_us = self.queue.get_oldest().map(|oldest| oldest.arrival_us);
        let seal_us = self.get_seal_request().map(|(time_us, _)| time_us);
        Some(arrival_us.into_iter().chain(seal_us).min()?.max(last_round_us))
    }

    /// Forwards the queue to both peers. An honest one then stops following a leader that censors the entries.
    fn spread_overdue_entries(&mut self, context: &mut Context<impl Storage>) {
        // The message may have been lost or refused. Repeating the oldest entry is enough.
        if context.now_us() >= self.leadership.next_spread_us {
            self.leadership.next_spread_us =
                context.now_us() + OVERDUE_INTERVAL_COUNT * context.get_retry_interval_us();
            self.queue.values_mut().take(1).for_each(|oldest| oldest.is_forwarded = [false; 3]);
        }
        self.list_peer_indexes().into_iter().for_each(|index| self.forward_entries(context, index));
    }

    /// Sends primary `index` the queued entries that it has not been sent, as far as its window allows. They stay queued here.
    fn forward_entries(&mut self, context: &mut Context<impl Storage>, index: usize) {
        let (bucket, peer) = (self.id(), self.get_primary(index));
        let mut budget = RoundBudget::default();
        let (mut capacity, mut entries) = (self.get_link_capacity(context, index), Vec::new());
        let mut authenticators = Vec::new();
        // The leader often has these entries from their client too, so they must leave most of a slow link to rounds.
        let is_in_transit = self.leadership.bulk_forwards[index].is_in_transit(context.now_us());
        capacity.bulk_bytes = if is_in_transit { 0 } else { capacity.bulk_bytes.min(MAX_BULK_FORWARD_BYTES) };
        for (_, queued) in self.queue.iter().filter(|(_, queued)| !queued.is_forwarded[index]) {
            if !capacity.try_add(&queued.entry) || !budget.try_add(&queued.entry) {
                self.leadership.is_window_full = true;
                break;
            }
            if queued.has_authenticators() {
                authenticators.resize(entries.len(), Default::default());
                authenticators.push(queued.authenticators);
            }
            entries.push(queued.entry.clone());
        }
        if entries.is_empty() {
            return;
        }
        let (entry_count, has_bulk_entry) = (entries.len(), entries.iter().any(is_bulk_entry));
        let message = Message::Forward { bucket, entries, authenticators };
        let is_bulk_message = MessageClass::from_entry_bytes(message.count_entry_bytes()) == MessageClass::Bulk;
        if self.may_reorder_writes(index, entry_count, is_bulk_message) {
            self.leadership.is_window_full = true;
            return;
        }
        let unforwarded = self.queue.values_mut().filter(|queued| !queued.is_forwarded[index]);
        unforwarded.take(entry_count).for_each(|queued| queued.is_forwarded[index] = true);
        let status = context.send_entries(peer, message, None);
        if has_bulk_entry {
            self.leadership.bulk_forwards[index] = status.clone();
        }
        self.leadership.latest_forwards.get_or_insert_default()[index][usize::from(is_bulk_message)] = status;
    }

    /// Returns true if a `Forward` of the next `entry_count` entries could overtake an earlier entry of one of their writers.
    /// A link keeps the order only within each [`MessageClass`].
    fn may_reorder_writes(&self, index: usize, entry_count: usize, is_bulk_message: bool) -> bool {
        let latest = self.leadership.latest_forwards.as_ref();
        if !latest.is_some_and(|latest| latest[index][usize::from(!is_bulk_message)].is_queued()) {
            return false;
        }
        let list_writers = |is_forwarded: bool| {
            let entries = self.queue.iter().filter(move |(_, queued)| queued.is_forwarded[index] == is_forwarded);
            entries.map(|(_, queued)| &queued.entry.entry.header.writer)
        };
        let earlier_writers: foldhash::HashSet<_> = list_writers(true).collect();
        list_writers(false).take(entry_count).any(|writer| earlier_writers.contains(writer))
    }

    fn expire_entries(&mut self, context: &mut Context<impl Storage>) {
        let is_expired = |arrival_us: u64, now_us: u64| now_us >= arrival_us + QUEUE_EXPIRY_US;
        if self.queue.get_oldest().is_some_and(|oldest| is_expired(oldest.arrival_us, context.now_us())) {
            let has_recent_round =
                self.leadership.last_round.is_some_and(|(_, time_us)| !is_expired(time_us, context.now_us()));
            let refusal = if has_recent_round { Refusal::Overloaded } else { Refusal::NoQuorum };
            let refuser = self.get_waiter_refuser(context);
            self.queue.retain(|id, queued| {
                let is_kept = queued.is_promised || !is_expired(queued.arrival_us, context.now_us());
                if !is_kept {
                    refuser.refuse_dropped_entry(context, (id, queued), &refusal);
                }
                is_kept
            });
        }
    }
}

/// Counts entries against the limits of one round.
#[derive(Default)]
struct RoundBudget {
    entry_count: usize,
    byte_count: usize,
    deleted_count: usize,
}

impl RoundBudget {
    fn try_add(&mut self, signed: &SignedEntry) -> bool {
        self.entry_count += 1;
        self.byte_count += signed.entry.blob.len();
        self.deleted_count += count_deleted_sequences(&signed.entry);
        self.entry_count <= MAX_ROUND_ENTRIES
            && self.deleted_count <= MAX_ROUND_DELETION_SEQUENCES
            && self.byte_count <= MAX_ROUND_BYTES
    }
}
