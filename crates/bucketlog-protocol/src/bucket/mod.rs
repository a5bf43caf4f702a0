//! One primary's state for one bucket.
//!
//! A write passes through `admission` (queue it), `proposing` (propose or forward it), `voting` (decide the round)
//! and `commit` (store the checkpoint and answer). `completion` finishes stalled rounds, `catch_up` copies missed
//! ones, `recovery` follows a loss of disk state, and `settle` holds reads until the bucket is current.

mod admission;
mod catch_up;
mod commit;
mod completion;
mod persistence;
mod proposing;
mod recovery;
mod settle;
mod validation;
mod voting;

use bucketlog_proof::{BucketId, Checkpoint, LogPosition, ProviderId, RoundValue, SignedCheckpoint, VerifyError};

use self::catch_up::CatchUp;
use self::proposing::Leadership;
use self::settle::ReadWaiter;
use crate::ballot::list_other_indexes;
use crate::context::{Context, HandlerError, Usage};
use crate::message::Offer;
use crate::peers::Peer;
use crate::queue::EntryQueue;
use crate::round::Round;
use crate::storage::{BucketInfo, JournalSequence};
use crate::{Message, Storage, StorageError};

pub(crate) struct Bucket {
    info: BucketInfo,
    own_index: usize,
    end: LogPosition,
    checkpoint: Checkpoint,
    /// The ledger's latest decision, if it is beyond `checkpoint`.
    decision: Option<RoundValue>,
    /// A verified checkpoint that the log has not reached. There is no `round` meanwhile.
    target: Option<Box<SignedCheckpoint>>,
    /// The round after `checkpoint`.
    round: Option<Box<Round>>,
    /// The journal record that must be durable before the next statement is signed.
    ballot_sequence: JournalSequence,
    queue: EntryQueue,
    leadership: Leadership,
    /// Offers, by sender index, that arrived before this primary could take part in their round.
    early_offers: Vec<(usize, Offer)>,
    read_waiters: Vec<ReadWaiter>,
    catch_up: Option<Box<CatchUp>>,
}

impl Bucket {
    pub fn handle_message(
        &mut self,
        context: &mut Context<impl Storage>,
        sender: &ProviderId,
        message: Message,
    ) -> Result<(), HandlerError> {
        let sender_index = self.get_peer_index(sender)?;
        match message {
            Message::Propose(offer) => self.handle_offer(context, sender_index, offer),
            Message::Support { value, support } => self.handle_support(context, sender_index, value, support),
            Message::Commit(commit) => self.handle_commit(context, sender_index, commit),
            Message::Cosign { checkpoint, cosignature, is_retry } => {
                self.handle_cosignature(context, sender_index, checkpoint, cosignature, is_retry)
            }
            Message::Checkpoint(signed) => self.handle_checkpoint(context, signed),
            Message::Forward { entries, .. } => Ok(self.handle_forward(context, entries)?),
            Message::Recover { incarnation, .. } => Ok(self.handle_recover(context, sender_index, incarnation)?),
            Message::Request(value) => Ok(self.handle_request(context, sender_index, value)?),
            Message::Report(report) => self.handle_report(context, sender_index, report),
        }
    }

    /// Takes every step that the bucket's state and the current time allow. It runs after each input.
    pub fn advance(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        self.finish_recovery(context)?;
        self.advance_round(context)?;
        self.handle_early_offers(context)?;
        self.answer_read_waiters(context);
        self.advance_catch_up(context);
        Ok(())
    }

    /// Returns the time at which `advance` and `advance_queue` have work to do without any input.
    pub fn get_deadline_us(&self, context: &Context<impl Storage>) -> Option<u64> {
        let deadlines = [
            self.get_round_deadline_us(context),
            self.get_queue_deadline_us(context),
            self.read_waiters.first().map(|waiter| waiter.expiry_us),
            self.catch_up.as_ref().map(|catch_up| catch_up.deadline_us),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns true if the bucket has no state that storage lacks, so it can leave memory.
    pub fn is_idle(&self) -> bool {
        self.round.is_none() && self.catch_up.is_none() && !self.has_waiting_work()
    }

    pub fn has_queued_entries(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn get_usage(&self) -> Usage {
        let candidates = self.round.iter().flat_map(|round| &round.candidates);
        Usage {
            queued_entries: self.queue.len(),
            queued_bytes: self.queue.byte_count(),
            candidate_bytes: candidates
                .filter(|candidate| candidate.sender_index != self.own_index)
                .map(|candidate| (candidate.checkpoint.byte_count - self.checkpoint.byte_count) as usize)
                .sum(),
            early_offer_bytes: self.early_offers.iter().map(|(_, offer)| offer.count_bytes()).sum(),
            catch_up_count: self.catch_up.iter().count(),
        }
    }

    pub fn get_next_round(&self) -> u64 {
        self.checkpoint.round + 1
    }

    /// Returns true if the bucket needs recovery, or lacks a round that is known to be decided.
    pub fn is_lagging(&self, context: &Context<impl Storage>) -> bool {
        let is_held = |value| self.round.as_ref().is_some_and(|round| round.find_candidate(value).is_some());
        self.is_recovering(context)
            || self.target.is_some()
            || self.decision.as_ref().is_some_and(|value| !is_held(value))
    }

    fn is_recovering(&self, context: &Context<impl Storage>) -> bool {
        self.info.incarnation < context.identity.incarnation
    }

    /// Returns true if this primary may sign statements for the round after its checkpoint.
    fn can_join_round(&self, context: &Context<impl Storage>) -> bool {
        !self.is_recovering(context)
            && self.target.is_none()
            && self.decision.is_none_or(|value| value.round == self.get_next_round())
    }

    fn has_waiting_work(&self) -> bool {
        !self.queue.is_empty() || !self.read_waiters.is_empty() || !self.early_offers.is_empty()
    }

    fn id(&self) -> BucketId {
        self.info.record.bucket
    }

    fn get_primary(&self, index: usize) -> ProviderId {
        self.info.record.primaries.0[index]
    }

    fn get_peer(&self, context: &Context<impl Storage>, index: usize) -> Peer {
        context.peers.get(&self.get_primary(index))
    }

    fn get_incarnations(&self, context: &Context<impl Storage>) -> [u32; 3] {
        context.peers.get_incarnations(&self.info.record.primaries)
    }

    /// Returns the peer that the ledger excludes, if it excludes exactly one of the three primaries.
    fn find_excluded_index(&self, context: &Context<impl Storage>) -> Option<usize> {
        let mut excluded = (0..3).filter(|index| !self.get_peer(context, *index).is_active);
        excluded.next().filter(|index| *index != self.own_index && excluded.next().is_none())
    }

    fn list_peer_indexes(&self) -> [usize; 2] {
        list_other_indexes(self.own_index)
    }

    fn get_peer_index(&self, peer: &ProviderId) -> Result<usize, VerifyError> {
        let index = self.info.record.primaries.get_index(peer)?;
        if index == self.own_index { Err(VerifyError::DuplicateSigner { signer: *peer }) } else { Ok(index) }
    }
}
