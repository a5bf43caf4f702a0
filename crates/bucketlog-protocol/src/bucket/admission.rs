//! Accepts entries from clients and peers into a bucket's queue.

use bucketlog_proof::limits::MAX_ROUND_BYTES;
use bucketlog_proof::{Authenticators, Digest, Entry, EntryHeader, EntryKind, ProviderId, SignedEntry, VerifyError};

use super::Bucket;
use super::validation::{BlobEvidence, LogStatus};
use crate::api::{AppendReply, QueuedCause, Refusal, load_later_peaks, prove_sequence};
use crate::context::Context;
use crate::timing::STALLED_RETRY_COUNT;
use crate::verification::EntryCheck;
use crate::{DiskSpace, Message, RequestToken, Storage, StorageError};

/// The most requests that wait for one entry. A further one displaces the oldest.
const MAX_TOKENS_PER_ENTRY: usize = 4;
/// A primary that is at most this many rounds behind still queues entries. An adversary can keep it slightly behind.
const MAX_ADMITTED_LAG: u64 = 8;
/// A longer blob cannot take the last of the space that a deletion needs.
const MAX_DELETION_RECORD_BYTES: u32 = 64 << 10;

/// Who has sent an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Client,
    /// A primary of this provider's epoch, which has admitted the entry.
    Primary,
    /// Any other provider. It may be a former primary that holds a receipt, but anyone can register as a provider.
    OtherProvider,
}

enum Admission {
    Queued,
    Duplicate { sequence: u64 },
    Refused(Refusal, Entry),
}

impl Bucket {
    pub fn handle_append(
        &mut self,
        context: &mut Context<impl Storage>,
        token: RequestToken,
        (entry, authenticators): (SignedEntry, Authenticators),
        check: EntryCheck,
    ) -> Result<(), StorageError> {
        let kind = entry.entry.header.kind;
        match self.admit_entry(context, check, entry, authenticators, Origin::Client)? {
            Admission::Queued => self.add_waiter(context, &check.id(), token),
            Admission::Duplicate { sequence } => {
                let reply = self.prove_saved(context, sequence)?;
                context.send_reply(token, self.withhold_if_fenced(kind, reply));
            }
            Admission::Refused(refusal, entry) => self.refuse_request(context, token, (check.id(), entry), refusal),
        }
        Ok(())
    }

    pub fn is_queued(&self, id: &Digest) -> bool {
        self.queue.get(id).is_some()
    }

    /// Queues what it can. The sender keeps its own copy, and proposes it if nothing happens.
    pub(super) fn handle_forward(
        &mut self,
        context: &mut Context<impl Storage>,
        sender: &ProviderId,
        entries: Vec<SignedEntry>,
        authenticators: &[Authenticators],
        checks: &[EntryCheck],
    ) -> Result<(), StorageError> {
        let origin =
            if self.info.record.primaries.0.contains(sender) { Origin::Primary } else { Origin::OtherProvider };
        let mut resolved_ids = Vec::new();
        for (index, (entry, check)) in entries.into_iter().zip(checks).enumerate() {
            let authenticators = authenticators.get(index).copied().unwrap_or_default();
            match self.admit_entry(context, *check, entry, authenticators, origin)? {
                Admission::Refused(Refusal::Invalid(_), _) => {
                    context.statistics.invalid_message_count += 1;
                    break;
                }
                Admission::Duplicate { .. }
                | Admission::Refused(
                    Refusal::Unauthorized | Refusal::Limit(_) | Refusal::Expired { .. } | Refusal::Withdrawn,
                    _,
                ) => {
                    resolved_ids.push(check.id());
                }
                Admission::Queued | Admission::Refused(..) => {}
            }
        }
        // A primary sees the outcome in its own log.
        if !resolved_ids.is_empty() && origin == Origin::OtherProvider {
            context.send_message(*sender, Message::Resolved { bucket: self.id(), ids: resolved_ids });
        }
        Ok(())
    }

    /// Returns the final reply for an entry that is already in the log.
    pub(super) fn prove_saved(
        &self,
        context: &Context<impl Storage>,
        sequence: u64,
    ) -> Result<AppendReply, StorageError> {
        let signed = context.storage.get_checkpoint(&self.id())?;
        let Some(checkpoint) = signed.filter(|signed| sequence < signed.checkpoint.size) else {
            return Ok(AppendReply::Refused(Refusal::CatchingUp));
        };
        let proof = prove_sequence(&context.storage, &self.id(), sequence, checkpoint.checkpoint.size)?;
        let later_peaks = load_later_peaks(&context.storage, &self.id(), sequence, checkpoint.checkpoint.size)?;
        Ok(AppendReply::Saved { checkpoint, proof, later_peaks })
    }

    /// Returns true if this primary can expect a round to be decided, and so may issue receipts.
    pub(super) fn has_quorum(&self, context: &Context<impl Storage>) -> bool {
        self.has_quorum_among(context, |_| true)
    }

    /// Like [`Self::has_quorum`], with only the peers whose indexes satisfy `is_voting`.
    pub(super) fn has_quorum_among(&self, context: &Context<impl Storage>, is_voting: impl Fn(usize) -> bool) -> bool {
        let voting =
            self.list_peer_indexes().map(|index| self.get_peer(context, index).is_connected && is_voting(index));
        voting == [true; 2] || (voting.contains(&true) && context.is_ledger_connected)
    }

    fn admit_entry(
        &mut self,
        context: &mut Context<impl Storage>,
        check: EntryCheck,
        entry: SignedEntry,
        authenticators: Authenticators,
        origin: Origin,
    ) -> Result<Admission, StorageError> {
        let refuse = |refusal| Admission::Refused(refusal, entry.entry.clone());
        if let Some(refusal) = self.get_membership_refusal() {
            return Ok(refuse(refusal));
        }
        let id = check.id();
        // The ID covers only the header, so a repeated entry may have another blob or signature.
        let find_forgery =
            || self.verify_entry(context, &entry, check, BlobEvidence::Signature).err().map(to_refusal).map(refuse);
        if let Some(queued) = self.queue.get(&id) {
            if queued.entry != entry
                && let Some(refusal) = find_forgery()
            {
                return Ok(refusal);
            }
        } else {
            match self.find_in_log(context, &entry.entry.header, &id)? {
                LogStatus::Saved { sequence } => return Ok(find_forgery().unwrap_or(Admission::Duplicate { sequence })),
                LogStatus::Withdrawn => return Ok(find_forgery().unwrap_or_else(|| refuse(Refusal::Withdrawn))),
                LogStatus::Absent => {}
            }
            if let Err(refusal) = self.check_admission(context, &entry, check, origin) {
                return Ok(refuse(refusal));
            }
            if self.is_invalid_collapse(context, &entry.entry)? {
                return Ok(refuse(Refusal::Unauthorized));
            }
        }
        self.queue.acquire_capacity(&mut context.spare_queues);
        let queued = self.queue.insert(id, entry, context.now_us(), self.checkpoint.round);
        queued.is_delegated |= origin != Origin::Client;
        if !queued.has_authenticators() {
            queued.authenticators = authenticators;
        }
        Ok(Admission::Queued)
    }

    /// Runs the cheap checks first, so that refusing a write under overload costs no signature check.
    fn check_admission(
        &self,
        context: &Context<impl Storage>,
        entry: &SignedEntry,
        check: EntryCheck,
        origin: Origin,
    ) -> Result<(), Refusal> {
        if self.is_recovering(context) || self.get_fresh_round() > self.checkpoint.round + MAX_ADMITTED_LAG {
            return Err(Refusal::CatchingUp);
        }
        if !self.is_authorized(&entry.entry) {
            // The unfinished round or a missed one may be the one that authorizes the writer.
            let candidates = self.phase.round().into_iter().flat_map(|round| &round.candidates);
            let is_policy_pending =
                candidates.into_iter().any(|candidate| super::commit::find_policy(&candidate.list).is_some());
            // No round lowers the horizon.
            return Err(
                if !self.info.horizon.covers(&entry.entry.header) && (is_policy_pending || self.is_lagging(context)) {
                    Refusal::CatchingUp
                } else {
                    self.get_authorization_refusal(context, &entry.entry.header)
                },
            );
        }
        if origin != Origin::Primary && self.is_blocked_by_fence(&entry.entry) {
            return Err(if self.is_fenced_by_ledger() { Refusal::Fenced } else { Refusal::Unauthorized });
        }
        // A forwarded entry may have a receipt from before the end of the paid term.
        let time_ms = context.get_ledger_time_ms();
        let mut allowance =
            if origin == Origin::Client { self.get_allowance(time_ms) } else { self.get_round_allowance(time_ms) };
        if let Err(error) = allowance.add_entry(&entry.entry) {
            // A client acts on this refusal in a ledger outage too, such as by deleting.
            let is_final =
                !self.is_lagging(context) && (origin == Origin::Client || self.has_current_ledger_state(context));
            return Err(if is_final { error.into() } else { Refusal::CatchingUp });
        }
        let is_silent = |index: usize| self.get_peer(context, index).silent_until_us > context.now_us();
        let header = &entry.entry.header;
        let is_deletion = header.kind != EntryKind::Blob || header.precedes_deletion();
        let is_voting = |index| is_deletion || self.get_peer_disk_space(context, index) != DiskSpace::Full;
        if !self.has_quorum_among(context, is_voting)
            || self.list_peer_indexes().into_iter().all(is_silent)
            || self.exceeds_stalled_budget(context, is_deletion)
        {
            return Err(Refusal::NoQuorum);
        }
        // A peer has admitted a delegated entry already. After a refusal it would take over, and compete with this primary.
        let (factor, has_space) = if origin == Origin::Primary {
            (2, context.storage.has_reserve())
        } else {
            (1, context.storage.has_capacity())
        };
        // A queued blob may be unable to start a round, and an entry behind it would wait as long.
        let has_space = (has_space && self.has_room_for_queue(context, entry.entry.blob.len()))
            || fits_deletion_reserve(
                context,
                std::iter::once(entry).chain(self.queue.iter().map(|(_, queued)| &queued.entry)),
            );
        let usage = context.usage.exclude_stalled(&context.config);
        // A bucket's own queue counts twice, so that one bucket never takes more than half of the space.
        if usage.queued_entries + self.queue.len() >= factor * context.config.max_queued_entries
            || usage.queued_bytes + self.queue.byte_count() >= factor * context.config.max_queued_bytes
            || !has_space
            || self.exceeds_stalled_share(context)
        {
            return Err(Refusal::Overloaded);
        }
        self.verify_entry(context, entry, check, BlobEvidence::Signature).map_err(to_refusal)
    }

    /// Returns true if the bucket can save nothing now, and so must leave the second half of the shard's queue to others.
    fn exceeds_stalled_share(&self, context: &Context<impl Storage>) -> bool {
        let usage = context.usage.exclude_stalled(&context.config);
        let is_half_full = 2 * usage.queued_entries >= context.config.max_queued_entries
            || 2 * usage.queued_bytes >= context.config.max_queued_bytes;
        let is_round_stalled = self.phase.round().is_some_and(|round| round.retry_count >= STALLED_RETRY_COUNT);
        is_half_full && (is_round_stalled || self.is_lagging(context) || self.is_sealed())
    }

    fn add_waiter(&mut self, context: &mut Context<impl Storage>, id: &Digest, token: RequestToken) {
        let Some(queued) = self.queue.get_mut(id).filter(|queued| !queued.tokens.contains(&token)) else { return };
        let displaced =
            (queued.tokens.len() == MAX_TOKENS_PER_ENTRY).then(|| (queued.tokens.remove(0), queued.is_forwarded));
        queued.tokens.push(token);
        if let Some((token, is_forwarded)) = displaced {
            context.refuse_append(
                token,
                self.get_waiter_refuser(context).name_holders(is_forwarded, QueuedCause::Referral),
            );
        }
    }
}

/// Returns true if `entries` may use the space that is kept from ordinary blobs.
pub(super) fn fits_deletion_reserve<'a>(
    context: &Context<impl Storage>,
    mut entries: impl Iterator<Item = &'a SignedEntry>,
) -> bool {
    let (storage, mut rewritten_bytes) = (&context.storage, 0);
    let mut is_admitted = |header: &EntryHeader| {
        let is_blob = header.kind == EntryKind::Blob;
        if is_blob && header.blob_length > MAX_DELETION_RECORD_BYTES {
            rewritten_bytes += u64::from(header.blob_length);
        }
        !is_blob || header.precedes_deletion()
    };
    storage.has_deletion_reserve()
        && entries.all(|signed| is_admitted(&signed.entry.header))
        && (rewritten_bytes == 0
            || storage.has_rewrite_reserve() && storage.has_deletion_room(rewritten_bytes.min(MAX_ROUND_BYTES as u64)))
}

fn to_refusal(error: VerifyError) -> Refusal {
    Refusal::Invalid(error.to_string())
}
